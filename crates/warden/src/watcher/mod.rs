//! The watching of the program's children, under `--rerun-children`, once the program has lost its process id or a file its inode, and if one has a
//! [`stand_in`] for a file, or inherits one whose offset is [`Parted`].
//!
//! Why it is safe. A child hands its warden a [`Listener`] before it runs anything of the program's, and all its descendants have
//! that filter. A call that changes a name waits until every member has the record, and the warden its lease. What is read is
//! recorded as the program's own inputs are. A child that cannot be watched, or seen into, cannot be undone.

mod calls;
mod former_id;
mod given;
mod openings;
mod renumbering;
mod writes;

use super::files::{Recorder, TRUST_VARIABLE, inodes, products, resolve, sight};
use super::logging::{hasten_readings, record};
use super::network::ACCEPT_GAP;
use super::run::{Family, Parted};
use super::state::{State, Term, Warden};
use super::{extended, offsets};
use calls::Use;
use former_id::FormerId;
use given::Given;
use lockclock_launch::nodes::leftovers::leave_to_answer;
use lockclock_launch::nodes::{guard, privileges};
use lockclock_launch::threads;
use lockclock_protocol::WorkerId;
use lockclock_protocol::job::Mode;
use lockclock_protocol::restart::{ChildsDeed, Driver, Over, Record, Seen};
use lockclock_sys::ancestry::line_of;
use lockclock_sys::descriptor::FIRST_PRIVATE;
use lockclock_sys::stand_in;
use lockclock_sys::warden::{Change, Name};
use lockclock_sys::watcher::renewal::Renewal;
use lockclock_sys::watcher::{Arrival, Call, Listener, News, Plan, locks};
use openings::Openings;
use renumbering::Renumbering;
use rustix::io::Errno;
use std::cell::RefCell;
use std::io;
use std::os::fd::{AsFd, RawFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;
use writes::Write;

const UNSEEN: &str = "ran a child that could not be watched";

/// The thread that sees to one [`Family`].
struct Watcher<'a> {
    term: &'a Term,
    recorder: Arc<Mutex<Recorder>>,
    /// The child's parent, and that one's process.
    worker: WorkerId,
    parent: u32,
    /// The process of its node.
    node: Option<u32>,
    child: u32,
    former_id: Option<FormerId>,
    given: Vec<Given>,
    parted: Vec<Parted>,
    openings: RefCell<Openings>,
    renumbering: Renumbering,
}

fn reruns_children(term: &Term) -> bool {
    term.warden.setting.checkpoints.is_some_and(|it| it.reruns_children)
}

fn renumbering(term: &Term) -> Result<Renumbering, Over> {
    let all = term.with(|state| {
        Vec::from_iter(state.logic.heritage.iter().flat_map(|it| it.undo.renumberings()).cloned())
    })?;
    Ok(Renumbering(inodes::shown(&all)))
}

/// The process of a threads program's `main`, if that runs here.
fn mains_process(term: &Term) -> Result<Option<u32>, Over> {
    let has_main = !matches!(term.warden.setting.job.mode, Mode::Ranks(_));
    term.with(|state| {
        state.run.nodes.workers.iter().find(|it| has_main && *it.1 == WorkerId(0)).map(|it| *it.0)
    })
}

/// For the next child of this `parent`, to whom the program may be known by a `former` id, and who inherits these `parted`
/// descriptors. The first is none if that need not be watched. The second is for one that is given a stand-in.
pub fn plans(
    term: &Term,
    parent: u32,
    former: Option<u32>,
    parted: &[RawFd],
) -> Result<(Option<Plan>, Plan), Over> {
    let former = if former.is_none() || former == mains_process(term)? { None } else { former };
    let mut rules = Vec::from_iter(former.map(FormerId).into_iter().flat_map(FormerId::rules));
    if reruns_children(term) {
        let others = given::all().into_iter().map(|it| it.number).filter(|it| !parted.contains(it));
        rules.extend(calls::rules_for_files(&Vec::from_iter(others)));
        let recorder = term.with(|state| state.run.workers.recorder.clone())?;
        if !recorder.lock().expect("a panic aborts").drafts.is_empty() {
            rules.extend(calls::rules_for_looks());
        }
    }
    if !renumbering(term)?.0.is_empty() {
        rules.extend(renumbering::rules());
    }
    rules.extend(calls::rules_for_descriptors(parted));
    let door = term.with(|state| state.run.workers.childrens_door.clone())?;
    let plan = |rules| Plan::new(door.clone(), [parent, former.unwrap_or(0)], rules);
    let guarded = plan(Vec::from_iter(rules.iter().copied().chain(stand_in::rules())));
    Ok(((!rules.is_empty()).then(|| plan(rules)), guarded))
}

/// Watches each child that comes to this door, until it is shut.
pub fn admit(term: &Term, door: &UnixListener) {
    for socket in door.incoming() {
        match socket {
            Ok(socket) => {
                let term = term.clone();
                threads::spawn(move || watch(&term, socket));
            }
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => return,
            Err(_) => std::thread::sleep(ACCEPT_GAP),
        }
    }
}

fn watch(term: &Term, socket: UnixStream) -> Result<(), Over> {
    // It is a stranger, or has been killed.
    let Ok(mut arrival) = Arrival::read(socket.into()) else { return Ok(()) };
    let renewal = arrival.renewal.take();
    let (child, [parent, former]) = (arrival.process, arrival.ticket);
    let (worker, recorder) = term
        .with(|state| (state.run.nodes.workers.get(&parent).copied(), state.run.workers.recorder.clone()))?;
    let (former_id, given) = ((former != 0).then_some(FormerId(former)), given::all());
    // Its parent may have ended the program meanwhile.
    let worker = worker.unwrap_or(WorkerId(0));
    let parted = term.with(|state| state.run.workers.parted.get(&parent).cloned().unwrap_or_default())?;
    let (openings, renumbering) = (RefCell::default(), renumbering(term)?);
    let node = line_of(parent as i32).nth(1).map(|it| it as u32);
    let watcher = Watcher {
        term,
        recorder,
        worker,
        parent,
        node,
        child,
        former_id,
        given,
        parted,
        openings,
        renumbering,
    };
    match arrival.listener {
        Some(_) => watcher.look_at_descriptors(child)?,
        None => watcher.note(child, Change::Irreversible(UNSEEN.into()))?,
    }
    if guard::needs_tracing(&arrival) {
        guard::trace(arrival, |reason| {
            let Over = term.stop(reason);
        });
        return Ok(());
    }
    let Some(listener) = arrival.admit() else { return Ok(()) };
    let family =
        Arc::new(Family { child, listener, held: Mutex::new(Some(Vec::new())), followed: OnceLock::new() });
    term.warden.with(|state| state.families.push(family.clone()));
    watcher.follow(&family, renewal);
    family.followed.get_or_init(|| ());
    let outcome = note_end(term, child);
    term.warden.with(|state| state.families.retain(|it| !Arc::ptr_eq(it, &family)));
    outcome
}

fn note_end(term: &Term, child: u32) -> Result<(), Over> {
    record(term, |recorder| recorder.note_end_of(child)).map(drop)
}

/// For a worker that has waited for a child, and may tell others so: the log must have what that has read, and how it has left its files.
pub fn note_ends(term: &Term) -> Result<(), Over> {
    let families = term.with(|state| state.families.clone())?;
    let mut ended = families.iter().filter(|it| it.listener.wait(Some(Duration::ZERO)) == News::End);
    ended.try_for_each(|it| {
        // The watcher's last look would take what the worker writes next for another program's.
        it.followed.wait();
        note_end(term, it.child)
    })?;
    if families.is_empty() { Ok(()) } else { record(term, Recorder::flush_readings).map(drop) }
}

/// For a warden that leaves children running. Their calls would fail without a listener.
pub fn hand_over(warden: &Warden) {
    for family in warden.with(|state| state.families.clone()) {
        let held = family.held.lock().expect("a panic aborts").take();
        let outcome = |call| stand_in::is_locked_by(call).then_some(Err(Errno::NOLCK));
        held.iter().flatten().for_each(|call| family.listener.answer(call, outcome(call)));
        leave_to_answer(family.listener.as_fd());
    }
}

impl Watcher<'_> {
    /// Returns once the family has ended, or has been handed over.
    fn follow(&self, family: &Family, mut renewal: Option<Renewal>) {
        let mut is_settled = true;
        loop {
            match family.listener.wait((!is_settled).then_some(Recorder::SETTLING_TIME)) {
                News::End => {
                    let (Ok(()) | Err(Over)) = self.note_left(None, None);
                    return;
                }
                // It has paused, so the log gets its last readings. None are needed once the incarnation is over.
                News::Nothing => {
                    let (Ok(_) | Err(Over)) =
                        self.note_left(None, None).and_then(|()| record(self.term, Recorder::flush_readings));
                    is_settled = self.openings.borrow().is_empty();
                }
                News::Call => {
                    let mut held = family.held.lock().expect("a panic aborts");
                    let Some(held) = held.as_mut() else { return };
                    let Some(call) = family.listener.take() else { continue };
                    renewal.iter_mut().for_each(|it| it.prepare(&call));
                    match self.consider(&call, &family.listener) {
                        Ok(outcome) => family.listener.answer(&call, outcome),
                        // The caller is about to be killed, unless the program's end stands.
                        Err(Over) => held.push(call),
                    }
                    is_settled = false;
                }
            }
        }
    }

    /// Gives the call's outcome, unless the kernel is to make it.
    fn consider(&self, call: &Call, listener: &Listener) -> Result<Option<Result<i64, Errno>>, Over> {
        if stand_in::is_locked_by(call) {
            return Err(self.term.stop(stand_in::REFUSAL.into()));
        }
        match locks::objection(call, listener, self.parent, self.child) {
            Ok(None) => {}
            Ok(Some(reason)) => return Err(self.term.stop(reason)),
            Err(error) => return Ok(Some(Err(error))),
        }
        let write = Write::by(call, |path| self.recorder().is_at_stake(path));
        self.note_left(Some(call), write.as_ref())?;
        write.iter().try_for_each(|write| self.note_write(call, write))?;
        let names = match calls::names(call) {
            Ok(names) if !calls::is_blinding(call) => names,
            // A `stat` of a descriptor needs no path.
            Err(Errno::FAULT) => return Ok(self.renumbering.answer(call).map(Ok)),
            _ if !listener.is_waiting(call) => return Ok(None),
            _ => return self.note(call.thread, Change::Irreversible(UNSEEN.into())).map(|()| None),
        };
        match self.former_id.and_then(|it| Some((it.0, it.use_by(call, &names, self.parent)?))) {
            None => {}
            Some((_, former_id::Use::Signals(signal))) => {
                let process = mains_process(self.term)?.unwrap_or(self.parent);
                return Ok(Some(former_id::pass_on(signal, call.thread, process)));
            }
            Some((_, former_id::Use::Lists))
                if self.term.warden.setting.variable(TRUST_VARIABLE).is_some() => {}
            Some((id, former_id::Use::Lists)) => {
                return Err(self.term.stop(format!(
                    "a child lists all processes, and would miss process {id}, which the program was before it went back; have the child \
                     read /proc/$PPID, or set {TRUST_VARIABLE}=1 if nobody looks for that id"
                )));
            }
            Some((id, former_id::Use::Other)) => {
                return Err(self.term.stop(format!(
                    "a child looks for process {id}, which the program was before it went back; have the child use $PPID"
                )));
            }
        }
        if let [(name, Use::Runs)] = &names[..] {
            self.before_running(call.thread, name)?;
        }
        for file in calls::descriptors(call).filter(|_| !calls::spares_offsets(call)) {
            offsets::before_childs_use(self.term, &self.parted, self.parent, call.thread, file)?;
        }
        if reruns_children(self.term) {
            // Every write is reported, but one under another number follows a call that has been noted.
            let is_new = |number: &RawFd| {
                writes::descriptor(call).is_none() || self.given.iter().any(|it| it.number == *number)
            };
            calls::descriptors(call)
                .filter(is_new)
                .try_for_each(|number| self.note_use(call.thread, number))?;
            self.note_names(call, &names)?;
        }
        Ok(self.renumbering.answer(call).map(Ok))
    }

    /// Logs how the family has left the files that rest, that it has closed, or that it is about to close by this `call`.
    fn note_left(&self, call: Option<&Call>, write: Option<&Write>) -> Result<(), Over> {
        // A node adopts them.
        let orphans = || {
            let mut all = Vec::from_iter(self.node.into_iter().flat_map(openings::children));
            self.term.warden.with(|state| all.retain(|it| !state.run.nodes.workers.contains_key(it)));
            all
        };
        let (closing, writing) = (call.and_then(calls::closed_by), write.map(|it| it.path.as_path()));
        let all = self.openings.borrow_mut().take_left(call, closing, writing, orphans);
        if all.is_empty() {
            return Ok(());
        }
        for left in all {
            if left.is_disturbed {
                self.note_disturbance(&left.path)?;
            }
            self.recorder().note_closing(self.child, &left.path, left.trace);
        }
        hasten_readings(self.term, &self.recorder)
    }

    /// The log must have it, unless it follows another before the file has rested.
    fn note_write(&self, call: &Call, write: &Write) -> Result<(), Over> {
        let (path, is_logged) = (&write.path, self.openings.borrow().has(&write.path));
        let is_disturbed = match is_logged {
            true => self.openings.borrow().is_disturbed(path),
            false => self.recorder().has_changed_since_closing(path),
        };
        if !is_logged {
            let changes = vec![(ChildsDeed::Alters, path.clone())];
            self.log(|recorder| {
                recorder.prepare_childs_changes(self.child, call.thread, [].iter(), changes)
            })?;
        }
        if is_disturbed {
            self.note_disturbance(path)?;
        }
        self.openings.borrow_mut().note_write(call, write);
        Ok(())
    }

    /// For a change that is not the family's, to a file that it has open. That would pass for its own from now on.
    fn note_disturbance(&self, path: &Path) -> Result<(), Over> {
        if self.recorder().is_crowded(path) {
            return Ok(());
        }
        let what = format!("ran a child that had {} open while another process wrote to it", path.display());
        self.note(self.parent, Change::Irreversible(what))
    }

    fn recorder(&self) -> MutexGuard<'_, Recorder> {
        self.recorder.lock().expect("a panic aborts")
    }

    /// For a call that keeps the bytes of this file. Another program's would pass for the child's from then on.
    fn before_keeping(&self, thread: u32, path: &Path) -> Result<(), Over> {
        let is_shared = |state: &mut State| {
            state.logic.heritage.iter().any(|it| products::has_others_change(&it.undo, path))
        };
        if self.openings.borrow().is_disturbed(path) {
            return self.note_disturbance(path);
        }
        let has_changed = self.recorder().has_changed_since_closing(path);
        if has_changed && self.term.with(is_shared)? {
            let what = format!("ran a child that changed {} after another program had", path.display());
            self.note(thread, Change::Irreversible(what))?;
        }
        Ok(())
    }

    fn before_running(&self, thread: u32, name: &Name) -> Result<(), Over> {
        if privileges::would_be_denied(&sight::as_seen_by(thread, name), thread, self.parent) {
            return Err(self.term.stop(privileges::refusal(name.path.as_ref())));
        }
        if thread == self.child { self.look_at_descriptors(thread) } else { Ok(()) }
    }

    /// Sees to those that the child has from the program, and whose use the filter does not report.
    fn look_at_descriptors(&self, child: u32) -> Result<(), Over> {
        for number in
            sight::descriptors_of(child).filter(|&it| reruns_children(self.term) && it < FIRST_PRIVATE)
        {
            if self.given.iter().all(|it| it.number != number) {
                self.note_use(child, number)?;
            }
            self.log(|recorder| recorder.note_childs_descriptor(child, number))?;
        }
        Ok(())
    }

    /// The child uses a descriptor, which may be one that the job's command was given.
    fn note_use(&self, thread: u32, number: RawFd) -> Result<(), Over> {
        let Some(given) =
            (!self.given.is_empty()).then(|| given::find(&self.given, thread, number)).flatten()
        else {
            return Ok(());
        };
        if given.is_file {
            offsets::before_use(self.term, self.worker, thread, number)?;
            offsets::note_use(self.term, self.worker, thread, number)?;
            extended::note_use(self.term, thread, number);
        }
        self.note(thread, given.change(number))
    }

    fn note(&self, thread: u32, change: Change) -> Result<(), Over> {
        self.log(|recorder| recorder.prepare_for_child(self.worker, thread, change))
    }

    fn log(&self, finds: impl FnOnce(&mut Recorder) -> Vec<Record>) -> Result<(), Over> {
        record(self.term, finds)?;
        self.term.wait(|state| state.logic.agreement.lease_left(self.term.now())).map(drop)
    }

    fn note_names(&self, call: &Call, names: &[(Name, Use)]) -> Result<(), Over> {
        let (thread, mut changes) = (call.thread, Vec::new());
        for (name, how) in names {
            let flags = match *how {
                Use::Looks => {
                    self.note_look(thread, name);
                    continue;
                }
                Use::Touches => {
                    let path = resolve(thread, name).filter(|it| self.recorder().is_at_stake(it));
                    changes.extend(path.map(|it| (ChildsDeed::Alters, it)));
                    continue;
                }
                // The new name is set aside, so a second run needs the old one.
                Use::Runs | Use::Links => libc::O_RDONLY,
                Use::Opens(flags) => flags,
                Use::Makes => libc::O_WRONLY | libc::O_CREAT | libc::O_EXCL,
                Use::Removes | Use::Moves => libc::O_WRONLY | libc::O_TRUNC,
                Use::Receives => libc::O_WRONLY | libc::O_CREAT | libc::O_TRUNC,
            };
            if let Some(number) = descriptor_named(name)
                && given::find(&self.given, thread, number).is_some_and(|it| !it.is_file)
            {
                self.note_use(thread, number)?;
            }
            if flags & (libc::O_PATH | libc::O_EXCL) != 0 {
                self.note_look(thread, name);
            }
            if flags & libc::O_PATH != 0 {
                self.recorder().note_childs_links(thread, name);
                continue;
            } else if flags & libc::O_ACCMODE != libc::O_WRONLY && flags & (libc::O_TRUNC | libc::O_EXCL) == 0
            {
                self.note_read(thread, name)?;
            }
            if flags & (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) != 0 {
                changes.extend(
                    resolve(thread, name)
                        .and_then(|path| Some((deed_of(&path, flags, self.term.me().disks)?, path))),
                );
            }
        }
        // What a rename that is about to fail would have replaced must not pass for the child's product.
        if let [(from, Use::Moves), (to, _)] = names
            && is_vain_rename(call, from, to)
        {
            return Ok(());
        }
        if let ([(_, Use::Moves), _], [(_, from), (deed, to)]) = (names, &changes[..]) {
            let (from, deed, to) = (from.clone(), *deed, to.clone());
            let parts = below(&from);
            // A second run would need what is moved to be where it was.
            for path in parts.iter().map(|it| from.join(it)).chain([from.clone()]) {
                if !self.recorder().note_childs_move(&path) {
                    let name = Name { directory: libc::AT_FDCWD, path: path.into(), follows: false };
                    self.note_read(thread, &name)?;
                }
            }
            changes.extend(
                parts.iter().flat_map(|it| [(ChildsDeed::Replaces, from.join(it)), (deed, to.join(it))]),
            );
        }
        if changes.is_empty() {
            return Ok(());
        }
        let is_move = matches!(names, [(_, Use::Moves), _]);
        for (_, path) in changes.iter().filter(|it| is_move || it.0 == ChildsDeed::Alters) {
            self.before_keeping(thread, path)?;
        }
        let paths = Vec::from_iter(changes.iter().map(|it| it.1.clone()));
        self.log(|recorder| {
            if let [(_, Use::Opens(_))] = names {
                recorder.note_childs_writing(self.child, &paths[0]);
            }
            recorder.prepare_childs_changes(self.child, thread, names.iter().map(|it| &it.0), changes)
        })?;
        for path in paths.into_iter().filter(|it| self.recorder().is_at_stake(it)) {
            self.openings.borrow_mut().note_call(call, path);
        }
        Ok(())
    }

    fn note_look(&self, thread: u32, name: &Name) {
        let mut recorder = self.recorder();
        if let Some(path) = (!recorder.drafts.is_empty()).then(|| resolve(thread, name)).flatten() {
            recorder.drafts.note_look(self.child, path);
        }
    }

    /// Most need nothing of the warden's other threads, and do not wake them.
    fn note_read(&self, thread: u32, name: &Name) -> Result<(), Over> {
        let mut recorder = self.recorder();
        recorder.note_childs_read(self.worker, thread, name);
        let is_due = recorder.is_due() || recorder.objection.is_some();
        drop(recorder);
        if is_due {
            record(self.term, Recorder::take_records)?;
        }
        // The child's prints are not seen.
        hasten_readings(self.term, &self.recorder)
    }
}

/// Whether its file is missing, or its new name is taken and is not to be replaced, as by `mv -n`.
fn is_vain_rename(call: &Call, from: &Name, to: &Name) -> bool {
    let look = |name| sight::as_seen_by(call.thread, name).symlink_metadata();
    let spares =
        call.number == Some(libc::SYS_renameat2) && call.arguments[4] as u32 & libc::RENAME_NOREPLACE != 0;
    look(from).is_err_and(|it| it.kind() == io::ErrorKind::NotFound) || spares && look(to).is_ok()
}

/// The number in a name such as `/dev/fd/63`.
fn descriptor_named(name: &Name) -> Option<RawFd> {
    let rest =
        ["/dev/fd", "/proc/self/fd"].iter().find_map(|it| Path::new(&name.path).strip_prefix(it).ok())?;
    rest.to_str()?.parse().ok()
}

/// What a call does that has these flags of `open`, or acts as if it had. None if it is about to fail, or changes no file.
fn deed_of(path: &Path, flags: i32, disks: u64) -> Option<ChildsDeed> {
    let has = |bits| flags & bits == bits;
    match path.symlink_metadata() {
        _ if lockclock_sys::warden::is_systems(path) || has(libc::O_TMPFILE) => None,
        Err(_) if !has(libc::O_CREAT) => None,
        Err(error)
            if error.kind() == std::io::ErrorKind::NotFound
                && (!has(libc::O_APPEND) || has(libc::O_EXCL)) =>
        {
            let seen = Seen { disks, time: std::time::SystemTime::now() };
            Some(ChildsDeed::Makes(seen))
        }
        Err(_) => Some(ChildsDeed::Replaces),
        Ok(_) if has(libc::O_CREAT | libc::O_EXCL) => None,
        Ok(_) if has(libc::O_TRUNC) => Some(ChildsDeed::Replaces),
        Ok(_) => Some(ChildsDeed::Alters),
    }
}

/// The relative names of all that is in a directory, however deep. What cannot be listed here, the child has not made.
fn below(directory: &Path) -> Vec<std::path::PathBuf> {
    let entries =
        (!directory.is_symlink()).then(|| directory.read_dir()).into_iter().flatten().flatten().flatten();
    let with_parts = |entry: std::fs::DirEntry| {
        let name = std::path::PathBuf::from(entry.file_name());
        Vec::from_iter(below(&entry.path()).into_iter().map(|it| name.join(it)).chain([name.clone()]))
    };
    entries.flat_map(with_parts).collect()
}
