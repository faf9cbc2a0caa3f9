//! A warden's end of its workers' sockets. Each has a thread, which answers what it can and notes the rest.

use super::calls::Calls;
use super::files::{Recorder, inodes, looks, resolve, sections};
use super::lineage::bears_mark;
use super::logging::{await_lease, hasten_readings, record};
use super::network::ACCEPT_GAP;
use super::process::{self, hash_of};
use super::run::{Phase, Worker, WorkerState};
use super::state::{Term, complete};
use super::vdso;
use super::{attempts, beginnings, inquiries, offsets, watcher};
use lockclock_launch::threads;
use lockclock_node::seal::random;
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{Attempt, Draw, Driver, Over, Place, Record, Was};
use lockclock_sys::descendants::children_of;
use lockclock_sys::warden::{self, Change, FromWorker, KILLED_ITSELF, Name, ToWorker, encode};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::sockopt::socket_peercred;
use rustix::process::Pid;
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

/// How often the children of a worker that ignores their ends are looked for.
const CHILDREN_POLL: Duration = Duration::from_millis(100);
/// How often it is asked whether there are inputs to hash, and how many times longer than each piece took the next waits.
const HASHING_POLL: Duration = Duration::from_millis(100);
const HASHING_REST: u32 = 3;
/// How often it looks which locks on files have been given up. One that is taken again sooner needs no new record.
const LOCKS_POLL: Duration = Duration::from_millis(100);
/// How many times longer than it took to list what a lock guards the next listing waits.
const LISTING_REST: u32 = 100;

/// Where one incarnation's workers find their warden. Dropping this closes it.
pub struct Door {
    pub name: String,
    listener: UnixListener,
    for_children: UnixListener,
}

impl Door {
    pub fn open(term: &Term) -> io::Result<Self> {
        let name = format!("lockclock-warden/{:016x}", u64::from_le_bytes(random()));
        let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(&name)?)?;
        let childrens = format!("{name}/children");
        let for_children = UnixListener::bind_addr(&SocketAddr::from_abstract_name(&childrens)?)?;
        term.with(|state| state.run.workers.childrens_door = childrens)
            .map_err(|Over| io::ErrorKind::Interrupted)?;
        let (watching, door) = (term.clone(), for_children.try_clone()?);
        threads::spawn(move || watcher::admit(&watching, &door));
        let (term, accepting) = (term.clone(), listener.try_clone()?);
        for chore in [hash_inputs, watch_locks, watch_looks, super::user_signals::pass_on] {
            let term = term.clone();
            threads::spawn(move || chore(&term));
        }
        threads::spawn(move || {
            for socket in accepting.incoming() {
                match socket {
                    Ok(socket) if is_own_users(&socket) => {
                        let term = term.clone();
                        threads::spawn(move || serve(&term, &Arc::new(socket)));
                    }
                    Ok(_) => {}
                    // The door has been shut.
                    Err(error) if error.kind() == io::ErrorKind::InvalidInput => return,
                    Err(_) => thread::sleep(ACCEPT_GAP),
                }
            }
        });
        Ok(Self { name, listener, for_children })
    }
}

impl Drop for Door {
    fn drop(&mut self) {
        for listener in [&self.listener, &self.for_children] {
            let _ = rustix::net::shutdown(listener, rustix::net::Shutdown::Both);
        }
    }
}

/// Whether a worker may copy a large temporary file into its memory. Only the last checkpoint is worth that, since the job
/// then has no other use for the time or the room.
fn admit_file(term: &Term, bytes: u64) -> Result<bool, Over> {
    if !term.with(|state| state.logic.run.is_adjourning())? {
        return Ok(false);
    }
    let room = super::budget::room() / (1 + u64::from(term.warden.setting.job.copies));
    term.with(|state| {
        let copied = &mut state.run.workers.copied;
        copied.checked_add(bytes).filter(|&sum| sum <= room).map(|sum| *copied = sum).is_some()
    })
}

fn is_own_users(socket: &UnixStream) -> bool {
    socket_peercred(socket).is_ok_and(|peer| peer.uid == rustix::process::geteuid())
}

fn serve(term: &Term, socket: &Arc<UnixStream>) -> Result<(), Over> {
    let peer = socket_peercred(socket).map_err(|_| Over)?;
    let pid = peer.pid.as_raw_pid() as u32;
    let id = term.wait(|state| state.run.nodes.workers.get(&pid).copied())?;
    let go = || warden::send(socket, &encode(&ToWorker::Go)).map_err(|_| Over);
    let grant = || warden::send(socket, &encode(&ToWorker::Lease(await_lease(term)?))).map_err(|_| Over);
    let enter =
        |phase| term.with(|state| state.run.workers.all.get_mut(&id).map(|it| it.phase = phase)).map(drop);
    let hides = term.with(|state| state.logic.heritage.iter().any(|it| it.undo.any_spared().is_some()))?;
    let settle = |is_settled: bool| match is_settled || has_more_to_say(socket) {
        true => Ok(()),
        false => record(term, Recorder::settle).map(drop),
    };
    let recorder = term.with(|state| state.run.workers.recorder.clone())?;
    // Most looks need nothing of the warden's other threads, and do not wake them.
    let settle_looks = || {
        let is_due = recorder.lock().expect("a panic aborts").is_due();
        if is_due {
            record(term, Recorder::take_records)?;
        }
        let is_settled = recorder.lock().expect("a panic aborts").is_settled();
        settle(is_settled)
    };
    let mut calls = Calls::new(term, id, pid);
    let (machine, founder) = term.command();
    let draw = |number, has_ended| Draw { machine, number, founder, has_ended };
    let (mut is_watching, connection) = (false, u64::from_le_bytes(random()));
    loop {
        match warden::receive(socket).map_err(|_| Over)? {
            FromWorker::Hello => greet(term, id, pid, socket)?,
            FromWorker::Change(change)
            | FromWorker::Write(change, ..)
            | FromWorker::Attempt { change, .. }
                if hides && is_hidden(term, pid, &change)? =>
            {
                warden::send(socket, &encode(&ToWorker::Hidden)).map_err(|_| Over)?
            }
            FromWorker::Attempt { change: Change::Directory(name), .. }
                if hides && remake(term, pid, &name)? =>
            {
                warden::send(socket, &encode(&ToWorker::Made)).map_err(|_| Over)?
            }
            FromWorker::Write(change, writer) => {
                let answer = if calls.begin(change, writer)? { ToWorker::Flush } else { ToWorker::Lease };
                warden::send(socket, &encode(&answer(await_lease(term)?))).map_err(|_| Over)?
            }
            FromWorker::Wrote(thread, ending, outcome) => {
                calls.end(&recorder, thread, ending, outcome)?;
                settle_looks()?;
                calls.send_unless(|| has_more_to_say(socket))
            }
            FromWorker::Change(Change::Irreversible(what))
                if what == KILLED_ITSELF && !term.warden.setting.is_best_effort() =>
            {
                grant()?
            }
            FromWorker::Change(change) => {
                if let Change::InheritedOffset(file) = change {
                    offsets::before_use(term, id, pid, file)?;
                    offsets::note_use(term, id, pid, file)?;
                    super::extended::note_use(term, pid, file);
                }
                let is_settled = record(term, |recorder| recorder.prepare(id, pid, change))?;
                grant()?;
                settle(is_settled)?;
            }
            FromWorker::Attempt { number, change, can_mark, flags } => {
                let answer = attempts::answer(
                    term,
                    Attempt { connection, number },
                    (id, pid),
                    &change,
                    can_mark,
                    flags,
                )?;
                warden::send(socket, &encode(&answer)).map_err(|_| Over)?;
                if matches!(answer, ToWorker::Took(_)) {
                    settle_looks()?;
                }
            }
            FromWorker::Kept(number) => settle(record(term, |it| it.keep(Attempt { connection, number }))?)?,
            FromWorker::Refused(number) => {
                let is_settled = attempts::withdraw(term, Attempt { connection, number })?;
                grant()?;
                settle(is_settled)?;
            }
            FromWorker::Unfenced(number) => recorder
                .lock()
                .expect("a panic aborts")
                .note_unfenced(term.me().boot, Attempt { connection, number }),
            FromWorker::Returned(number) => {
                settle(record(term, |it| it.note_returned(Attempt { connection, number }))?)?
            }
            FromWorker::AskGate(name) => {
                let gate =
                    resolve(pid, &name).and_then(|it| recorder.lock().expect("a panic aborts").gate_for(&it));
                warden::send(socket, &encode(&ToWorker::Gate(gate.map(Into::into)))).map_err(|_| Over)?
            }
            FromWorker::AskWay(name) => {
                warden::send(socket, &encode(&attempts::way_to(term, pid, &name)?)).map_err(|_| Over)?
            }
            FromWorker::Signalled(time) => term.with(|state| state.note_sigterm(time)).and_then(|()| go())?,
            FromWorker::Board(address) => {
                let (steps, deadline) = super::user_signals::greet(term, id, pid, address)?;
                warden::send(socket, &encode(&ToWorker::Steps(steps, deadline))).map_err(|_| Over)?
            }
            FromWorker::ChildFailed(suspicion, time) => {
                // A job that can go back behind its children loses little by the longer doubt. Any other would lose all its work.
                let can_go_back = term.warden.setting.checkpoints.is_some_and(|it| it.reruns_children);
                let suspicion =
                    if can_go_back { suspicion.max(warden::Suspicion::Strong) } else { suspicion };
                term.with(|state| state.run.failures.note(suspicion, time)).and_then(|()| grant())?
            }
            FromWorker::UnwatchedChild => {
                if !std::mem::replace(&mut is_watching, true) {
                    let (term, socket) = (term.clone(), Arc::downgrade(socket));
                    threads::spawn(move || watch_children(&term, peer.pid, || socket.strong_count() > 0));
                }
                term.with(|state| state.run.failures.note_look(pid, true)).and_then(|()| grant())?
            }
            FromWorker::Copies(copies) => {
                let disks = Some(term.me().disks);
                let describe = |(path, inodes)| Record::Copied(Place { disks, path }, inodes);
                record(term, |_| copies.into_iter().map(describe).collect()).and_then(|_| go())?
            }
            FromWorker::AskCopies => {
                let copies = term.with(|state| {
                    let copies = state.logic.heritage.iter().flat_map(|it| it.undo.copies());
                    copies.map(|(place, inode)| (place.path.clone(), inode)).collect()
                })?;
                warden::send(socket, &encode(&ToWorker::Copies(copies))).map_err(|_| Over)?
            }
            FromWorker::AskLossless => {
                let is_lossless = term.incarnation.changes.is_lossless;
                let answer = ToWorker::Lossless(term.with(|state| {
                    state
                        .logic
                        .heritage
                        .iter()
                        .all(|it| super::files::may_open_files_change(&it.undo, is_lossless))
                })?);
                warden::send(socket, &encode(&answer)).map_err(|_| Over)?
            }
            FromWorker::AskInodes => {
                let all = term.with(|state| {
                    Vec::from_iter(state.logic.heritage.iter().flat_map(|it| it.undo.renumberings()).cloned())
                })?;
                warden::send(socket, &encode(&ToWorker::Inodes(inodes::shown(&all)))).map_err(|_| Over)?
            }
            FromWorker::Drawn(number, has_ended) => {
                record(term, |_| vec![Record::Drawn(draw(number, has_ended))]).and_then(|_| grant())?
            }
            FromWorker::Parted(command, number) => {
                offsets::before_parting(term, id, (command, number)).and_then(|()| grant())?
            }
            FromWorker::AskOffsets => {
                let answer = ToWorker::Offsets(offsets::are_logged(term)?);
                warden::send(socket, &encode(&answer)).map_err(|_| Over)?
            }
            FromWorker::Inherited { number, is_used, is_shared } => {
                offsets::receive(term, socket, number, is_used, is_shared).and_then(|()| go())?
            }
            FromWorker::AskDrawn(number) => {
                let now = draw(number, false);
                let before = term.with(|state| state.logic.heritage.as_ref()?.undo.drawn_before(now))?;
                warden::send(socket, &encode(&ToWorker::DrawnBefore(before))).map_err(|_| Over)?
            }
            FromWorker::AskWatch(former, reopened) => {
                let parted = offsets::note_parted(term, id, pid, reopened)?;
                let (plain, guarded) = watcher::plans(term, pid, former, &parted)?;
                warden::send(socket, &encode(&ToWorker::Watch { plain, guarded })).map_err(|_| Over)?
            }
            FromWorker::Publishing => hasten_readings(term, &recorder).and_then(|()| grant())?,
            FromWorker::Reaped => watcher::note_ends(term).and_then(|()| grant())?,
            FromWorker::Spawning(thread) => {
                term.with(|state| state.run.workers.lineage.clone())?.follow(thread);
                grant()?
            }
            FromWorker::AskDescent(sender) => {
                let lineage = term.with(|state| state.run.workers.lineage.clone())?;
                let descends =
                    if bears_mark(sender, founder) { Some(true) } else { lineage.descends(sender) };
                warden::send(socket, &encode(&ToWorker::Descends(descends))).map_err(|_| Over)?
            }
            FromWorker::Inquiry(inquiry) => {
                let showing = inquiries::answer(term, id, &inquiry)?;
                warden::send(socket, &encode(&ToWorker::Show(showing))).map_err(|_| Over)?;
                settle_looks()?
            }
            FromWorker::Found(inquiry, found) => {
                recorder.lock().expect("a panic aborts").note_look(id, &inquiry, looks::answer_of(found));
                settle_looks()?
            }
            FromWorker::Locking(inode, time) => {
                recorder.lock().expect("a panic aborts").sections.note_request(id, inode, time);
                settle_looks()?
            }
            FromWorker::Contending(stake) => {
                let showing = inquiries::note_stake(term, stake)?;
                warden::send(socket, &encode(&ToWorker::Show(showing))).map_err(|_| Over)?
            }
            FromWorker::Flush => {
                // Whoever reads what it prints may go on to signal it too.
                super::user_signals::read_boards(term)?;
                record(term, Recorder::flush_readings).and_then(|_| grant())?
            }
            FromWorker::KnowsId(id) => {
                record_id(term, Record::KnowsId(id), |known| known != id).and_then(|()| go())?
            }
            FromWorker::Variables(marks) => {
                if term.warden.folder.is_some() {
                    record(term, |_| vec![Record::Asked(marks)])?;
                }
                go()?
            }
            FromWorker::OffersId(id) => {
                record_id(term, Record::NewId(id), |known| known == id).and_then(|()| go())?
            }
            FromWorker::AskId => {
                let id = term.with(|state| state.logic.heritage.as_ref()?.undo.new_id())?;
                warden::send(socket, &encode(&ToWorker::Id(id))).map_err(|_| Over)?
            }
            FromWorker::AskOutputFile => {
                let file = super::output::identity(term)?;
                warden::send(socket, &encode(&ToWorker::OutputFile(file))).map_err(|_| Over)?
            }
            FromWorker::Gather(occasion) => {
                let held = super::output::gather(term, id, occasion)?;
                warden::send(socket, &encode(&ToWorker::Gathered(held))).map_err(|_| Over)?
            }
            FromWorker::BorrowOutput => super::output::lend(term, id, socket)?,
            FromWorker::MeasureOutput => {
                warden::send(socket, &encode(&super::output::measure(term, id)?)).map_err(|_| Over)?
            }
            FromWorker::Renew => grant()?,
            FromWorker::Starving => super::input::note_reading(term)?,
            FromWorker::Settling(true) => term.with(|state| _ = state.run.workers.settling.insert(id))?,
            FromWorker::Settling(false) => term.with(|state| _ = state.run.workers.settling.remove(&id))?,
            FromWorker::Paused(standing) => term.with(|state| {
                let WorkerState { all, is_pausing, settling, .. } = &mut state.run.workers;
                settling.remove(&id);
                match all.get_mut(&id) {
                    Some(worker) if *is_pausing => worker.phase = Phase::Paused(standing),
                    _ => drop(go()),
                }
            })?,
            FromWorker::AskRoom(bytes) => {
                let has_room = admit_file(term, bytes)?;
                warden::send(socket, &encode(&ToWorker::Room(has_room))).map_err(|_| Over)?
            }
            FromWorker::Prepared(outcome) => enter(Phase::Prepared(outcome))?,
            FromWorker::Running(thread) => term.with(|state| {
                let worker = state.run.workers.all.get_mut(&id).expect("it has said hello");
                worker.thread = Some(thread);
                match worker.phase {
                    Phase::Unborn(_) => {
                        worker.phase = Phase::Restored;
                        if let Some(spool) = state.run.nodes.spool.as_ref().filter(|_| id == WorkerId(0)) {
                            let heritage = state.logic.heritage.as_ref();
                            spool.note_restored(heritage.and_then(|it| it.manifest.rewrites.last()));
                        }
                    }
                    _ => drop(go()),
                }
            })?,
            FromWorker::Ending => {
                term.with(|state| state.run.workers.is_ending = true).and_then(|()| go())?
            }
            FromWorker::Leaving(tally) => {
                term.with(|state| {
                    let workers = &mut state.run.workers;
                    workers.all.remove(&id);
                    workers.departed.add_passes(&tally.passes);
                    workers.written.add(tally.written.blocks());
                })?;
                go()?;
            }
        }
    }
}

/// Lets a new worker begin, or sends it the process that it is to become.
fn greet(term: &Term, id: WorkerId, pid: u32, socket: &Arc<UnixStream>) -> Result<(), Over> {
    let share = term.wait(|state| {
        let WorkerState { all, may_revive, .. } = &mut state.run.workers;
        let worker = all.entry(id).or_insert(Worker { phase: Phase::Running, line: None, thread: None });
        worker.line = Some((pid, socket.clone()));
        if let Phase::Unborn(share) = &worker.phase {
            may_revive.then(|| Some(share.clone()))
        } else {
            Some(None)
        }
    })?;
    let send = |bytes: &[u8]| warden::send(socket, bytes).map_err(|_| Over);
    let Some(share) = share else {
        // A checkpoint has these hashes itself. What cannot be read here has been replaced, or is of a process that has died.
        if term.with(|state| state.logic.heritage.as_ref().is_some_and(|it| it.manifest.roster.is_none()))? {
            beginnings::note_start(term, id)?;
            record(term, |recorder| recorder.note_given(term.me().machine))?;
            let paths = process::code_of(pid).unwrap_or_default();
            record(term, |recorder| {
                let code = recorder.note_code(paths, |path| hash_of(path).ok());
                code.into_iter().chain(recorder.note_beginning(pid)).collect()
            })?;
        }
        return send(&encode(&ToWorker::Go));
    };
    let (mut blueprint, host) = (process::blueprint(id, &share), term.host(term.warden.me));
    let stop = |what| term.stop(format!("the job cannot go back to its checkpoint: {what} on {host}"));
    process::check_backing(&blueprint, |_| true).map_err(stop)?;
    let vdso = vdso::transplant(&mut blueprint, process::kernels_ranges(pid).map_err(|_| Over)?)
        .map_err(|error| stop(format!("another kernel's vDSO cannot be read ({error})")))?;
    send(&encode(&ToWorker::Become(blueprint)))?;
    share.of(Some(id)).try_for_each(|(_, bytes)| send(&bytes[..]))?;
    send(&vdso)
}

/// Logs a record, if the program knows no process id, or one for which it `is_due`.
fn record_id(term: &Term, new: Record, is_due: impl FnOnce(i32) -> bool) -> Result<(), Over> {
    let known = term.with(|state| state.logic.heritage.as_ref()?.undo.known_id())?;
    record(term, |_| Vec::from_iter(known.is_none_or(is_due).then_some(new))).map(drop)
}

/// Hashes the large files that the job reads, until the incarnation is over.
fn hash_inputs(term: &Term) -> Result<(), Over> {
    loop {
        let (mut rest, start) = (HASHING_POLL, Instant::now());
        let recorder = term.with(|state| state.run.workers.recorder.clone())?;
        if recorder.lock().expect("a panic aborts").has_unhashed() {
            record(term, Recorder::hash_more)?;
            rest = start.elapsed() * HASHING_REST;
        } else if recorder.lock().expect("a panic aborts").finds_vast_input_touched() {
            record(term, |_| vec![Record::Exposed])?;
        }
        thread::sleep(rest);
    }
}

/// Tells the log of the locks that have been given up and the bursts that have ended, until the incarnation is over.
fn watch_locks(term: &Term) -> Result<(), Over> {
    loop {
        let recorder = term.with(|state| state.run.workers.recorder.clone())?;
        if recorder.lock().expect("a panic aborts").has_locks() {
            record(term, Recorder::strike_off_locks)?;
        }
        if !recorder.lock().expect("a panic aborts").is_settled() {
            record(term, Recorder::end_idle_bursts)?;
        }
        thread::sleep(LOCKS_POLL);
    }
}

/// Tells the log of the names that change while the job is still in the sections of its last checkpoint.
fn watch_looks(term: &Term) -> Result<(), Over> {
    loop {
        let recorder = term.with(|state| state.run.workers.recorder.clone())?;
        let open = Some(recorder.lock().expect("a panic aborts"))
            .filter(|it| it.sections.may_be_open())
            .map(|it| it.interval);
        let mut rest = LOCKS_POLL;
        if let Some(interval) = open {
            // Only a whole checkpoint has every machine's sections.
            let guarded = term.with(|state| {
                let heritage = state.logic.heritage.as_ref().filter(|it| it.manifest.id == interval)?;
                Some(sections::guarded(&heritage.undo, interval, term.me().disks))
            })?;
            if let Some((count, looks)) = guarded {
                let (start, names) = (Instant::now(), sections::changed_in(&looks));
                rest = rest.max(start.elapsed() * LISTING_REST);
                // With nothing to watch, it is as if the sections had ended.
                let count = if looks.is_empty() { 0 } else { count };
                record(term, |it| {
                    if it.interval == interval { it.sections.note_changed(count, names) } else { Vec::new() }
                })?;
            }
        }
        thread::sleep(rest);
    }
}

/// Whether a change needs a directory which going back has spared, and which the program has yet to make again.
fn is_hidden(term: &Term, pid: u32, change: &Change) -> Result<bool, Over> {
    // Making that directory itself needs only those above it.
    let (names, skipped) = match change {
        Change::Directory(name) | Change::Creation(name) => (vec![name], 1),
        Change::Look(name) | Change::Mode(name) | Change::Removal(name) => (vec![name], 0),
        Change::Move(from, to) | Change::Link(from, to) => (vec![from, to], 1),
        _ => return Ok(false),
    };
    let paths = Vec::from_iter(names.into_iter().filter_map(|name| resolve(pid, name)));
    let needs = |directory: &Path| {
        paths.iter().any(|path| path.ancestors().skip(skipped).any(|it| it == directory))
            && directory.is_dir()
    };
    let hidden = term
        .with(|state| Vec::from_iter(state.logic.heritage.iter().flat_map(|it| it.undo.hidden()).cloned()))?;
    Ok(hidden.iter().any(|place| needs(place.path())))
}

/// Nobody can learn how the children of this worker end, so the warden looks when they do.
fn watch_children(term: &Term, worker: Pid, lives: impl Fn() -> bool) -> Result<(), Over> {
    let note = |has_children| {
        term.with(|state| state.run.failures.note_look(worker.as_raw_pid() as u32, has_children))
    };
    while lives() {
        note(!children_of(worker).is_empty())?;
        thread::sleep(CHILDREN_POLL);
    }
    note(false)
}

/// Whether a `mkdir` of this name is the one that makes again a directory which going back has spared.
fn remake(term: &Term, pid: u32, name: &Name) -> Result<bool, Over> {
    let Some(path) = resolve(pid, name).filter(|path| path.is_dir()) else { return Ok(false) };
    let spared = || {
        term.with(|state| {
            let (place, maker) = state.logic.heritage.as_ref()?.undo.spared(&path)?;
            Some((place.clone(), maker))
        })
    };
    let (recorder, machine) = (term.with(|state| state.run.workers.recorder.clone())?, term.me().machine);
    let recorder = recorder.lock().expect("a panic aborts");
    let Some((place, None)) = spared()? else { return Ok(false) };
    let records = vec![Record::Name(place.clone(), Was::Nothing), Record::Remade(place, machine)];
    complete(term.log(recorder.interval, records))?;
    Ok(spared()?.is_some_and(|(_, maker)| maker == Some(machine)))
}

/// Whether a worker's next message comes soon. If not, its flood of appends is over.
fn has_more_to_say(socket: &UnixStream) -> bool {
    let (mut ready, patience) =
        ([PollFd::new(socket, PollFlags::IN)], Recorder::SETTLING_TIME.try_into().ok());
    poll(&mut ready, patience.as_ref()).is_ok() && ready[0].revents() == PollFlags::IN
}
