//! A warden's life: it beats, serves in each incarnation that it is a member of, and votes when that fails.
//!
//! One that is no member waits as a spare, and is taken into the next.

use super::folder::Folder;
use super::label::Label;
use super::network::{Hearer, Message, Network};
use super::outage::{self, Outage, Step};
use super::state::{Reporter, State, Term, Warden};
use super::streams::{Down, Start, Streams, Up, tell};
use super::{budget, dismissals, files, host, input, nodes, offsets};
use anyhow::Context;
use lockclock_launch::cluster::Role;
use lockclock_launch::event::Interrupted;
use lockclock_launch::nodes::leftovers::Leftovers;
use lockclock_launch::report::Outcome;
use lockclock_launch::setting::Setting;
use lockclock_launch::stdin;
use lockclock_launch::terminal::say;
use lockclock_launch::threads;
use lockclock_node::seal::{fingerprint, random};
use lockclock_node::shortage::Gauge;
use lockclock_node::standing::{Standing, overtaken_by};
use lockclock_protocol::job::Ending;
use lockclock_protocol::node::STRANDED_PATIENCE;
use lockclock_protocol::restart::{Agreement, Beat, Driver, Entry, Note, Peer, Showing, Termination};
use serde_bytes::ByteBuf;
use signal_hook::consts::SIGTERM;
use signal_hook::iterator::SignalsInfo;
use signal_hook::iterator::exfiltrator::WithRawSiginfo;
use std::collections::BTreeSet;
use std::io::{self, Read};
use std::ops::ControlFlow;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

/// The time between two tries, or two looks at the disk.
const RETRY_GAP: Duration = Duration::from_millis(250);
/// How long the machines may take to start before it says which are missing.
const FORMING_REMARK: Duration = Duration::from_secs(8);
/// How long it stays to tell the others of the job's end.
const FAREWELL_PATIENCE: Duration = Duration::from_secs(2);
const LAST_BEAT_TIME: Duration = Duration::from_millis(20);
/// How long a write to `--data` may make no progress: so many failure timeouts, and at least so long.
const DISK_TIMEOUTS: u32 = 6;
const MIN_DISK_PATIENCE: Duration = Duration::from_secs(30);
/// How long a port is tried that a warden which was killed may still hold.
const PORT_PATIENCE: Duration = Duration::from_secs(3);

/// Serves until the job has ended, for the `head` that has sent this if there is one. Gives how, with the last picture of it that was taken here, and what it has left running.
pub fn run(
    setting: Setting,
    head: Option<Start>,
    report: Reporter,
) -> anyhow::Result<(Outcome, Option<Leftovers>)> {
    let warden = start(setting, head, report)?;
    let streams = warden.streams;
    let (mut served, mut picture, mut shown_at_first) = (None, None, None);
    let shown = || warden.with(|state| state.logic.agreement.shown());
    nodes::listen_for_status(&warden)?;
    super::steering::attend(&warden)?;
    warden.read_folder();
    let mut ending = loop {
        let next = warden.wait(Duration::MAX, |state| match state.logic.agreement.ending() {
            None => (state.logic.number() != served).then_some(None),
            ending => Some(ending.cloned()),
        });
        if let Some(ending) = next.flatten() {
            break ending;
        }
        let term = warden.term().expect("there is a new one");
        lockclock_launch::record::note_formed();
        if served.is_none() && streams == Streams::Own && term.incarnation.founder == warden.me {
            input::keep_own(&warden);
        } else if served.is_none() && matches!(warden.setting.cluster.role, Role::Task(_)) {
            stdin::drain();
        }
        served = Some(term.incarnation.number);
        if let Some(why) = warden.with(|state| state.disk_error.take())
            && term.incarnation.place_of(warden.me).is_none()
        {
            say(format_args!("{why}, so that machine leaves the job"));
        }
        if term.incarnation.place_of(warden.me).is_some() {
            shown_at_first.get_or_insert_with(shown);
            picture = host::serve(term.clone()).or(picture);
            warden.with(offsets::let_go);
            if warden.with(|state| state.logic.agreement.ending().is_none()) {
                nodes::note_stage(&term, lockclock_launch::signals::Stage::Absent);
            }
            let room = budget::room();
            warden.with(|state| state.logic.vote(&term.incarnation, room, warden.now()));
        } else {
            warden.with(|state| state.has_been_spare = true);
            warden.end_leftovers();
            match (streams, warden.with(|state| state.logic.is_dismissed)) {
                (Streams::Own, false) => {
                    say("the job is running without this machine, and will take it in once it can")
                }
                (Streams::Heads, true) => tell(&Up::Leaving),
                _ => {}
            }
        }
    };
    let is_dismissed = warden.with(|state| state.logic.may_go() && !state.has_notice);
    if is_dismissed && streams == Streams::Heads {
        tell(&Up::Dismissed);
    }
    warden.wait(Duration::MAX, |state| (state.unanswered == 0).then_some(()));
    if ending.reason.is_some() {
        warden.end_leftovers();
    }
    let has_left = warden.with(|state| state.logic.agreement.has_given_up());
    if !has_left {
        warden.remove_stashes();
        let is_searching =
            ending.status != 0 && warden.folder.iter().any(|it| it.search().is_open(&warden.setting));
        // The initiator has the count on its disk, but the job may be resumed without that. A refusal changes nothing.
        let is_new = ending.status != Ending::FAILED && shown_at_first.is_some_and(|it| it < shown());
        let is_settled = warden.with(|state| matches!(state.logic.showing(), Showing::Settled(_)));
        if let Some(term) = warden.term()
            && let Some(place) = term.incarnation.place_of(warden.me)
            && (is_settled || is_new && (place > 0 || is_searching))
        {
            term.keep(Entry::Shown(shown())).unwrap_or_else(say);
        }
    }
    if has_left && ending.status != 0 && dismissals::is_dismissed(&warden) {
        ending = Ending {
            status: 0,
            reason: ending.reason.map(|it| format!("{it}; the job has gone on without this machine")),
        };
    }
    // A head tells the others itself. They may be going on without a warden that has given up, so that is no end to tell.
    if streams == Streams::Own {
        warden
            .wait(FAREWELL_PATIENCE, |state| state.logic.agreement.is_end_known(warden.now()).then_some(()));
        thread::sleep(LAST_BEAT_TIME);
        offsets::adopt(&warden);
        if warden.with(|state| state.logic.agreement.has_given_up()) {
            super::extended::move_to_ends();
        }
    } else if is_dismissed {
        std::process::exit(0);
    } else if has_left {
        anyhow::bail!(ending.reason.unwrap_or_default());
    } else if let Some(term) = warden.term() {
        super::attachment::await_head(&warden);
        tell(&Up::Members(term.incarnation.members.iter().map(|member| member.machine).collect()));
    }
    let leftovers = warden.with(|state| {
        state.spares_leftovers = state.leftovers.is_some();
        state.leftovers.take()
    });
    if leftovers.is_some() {
        super::watcher::hand_over(&warden);
    }
    Ok((Outcome { ending, picture, has_left }, leftovers))
}

/// A connection that cannot be taken for want of a descriptor would wait for ever.
fn afford_connections(machine: u16, machines: usize) -> anyhow::Result<()> {
    /// A monitor has a connection for beats to each machine, and one from each. It has them for notes with up to so many.
    const NOTE_PARTNERS: usize = 48;
    /// Its streams, its listeners and its node's pipes take at least so many.
    const BESIDES: u64 = 8;
    lockclock_launch::nodes::local::raise_descriptor_limit();
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
    anyhow::ensure!(
        machine > 0 || limit >= 2 * (machines + machines.min(NOTE_PARTNERS)) as u64 + BESIDES,
        "a limit of {limit} open files is too low for {machines} machines; raise `ulimit -n`"
    );
    Ok(())
}

fn start(setting: Setting, head: Option<Start>, report: Reporter) -> anyhow::Result<Arc<Warden>> {
    let streams = if head.is_some() { Streams::Heads } else { Streams::Own };
    let machine = setting.cluster.own_machine().expect("a warden is one machine's");
    let terminations =
        setting.data.as_ref().map(|_| SignalsInfo::<WithRawSiginfo>::new([SIGTERM])).transpose()?;
    let network = Network::of(&setting, machine)?;
    let address = network.own_address();
    afford_connections(machine, setting.job.machines.into())?;
    std::sync::LazyLock::force(&super::files::STARTED);
    std::sync::LazyLock::force(&super::files::FIRST_DIRECTORY);
    let (disks, rack) = (name_of_disks(setting.data.is_some()), setting.rack_of(machine));
    let me = Peer { machine, boot: u64::from_le_bytes(random()), disks, rack };
    let folder = setting.data.as_ref().map(|data| Folder::open(&data.path, machine, Label::of(&setting)));
    let folder = folder.transpose()?.inspect(|_| files::note_sound_disks());
    let warden = Arc::new(Warden::new(setting, me, network, streams, report, folder));
    let listen = || {
        let listener = warden.clone();
        warden.network.listen(move || hearer(listener.clone()))
    };
    while let Err(error) = listen() {
        if error.kind() != io::ErrorKind::AddrInUse || warden.now() > PORT_PATIENCE {
            return Err(error)
                .with_context(|| format!("cannot listen at {address}; check --hosts and --port"));
        }
        thread::sleep(RETRY_GAP);
    }
    if let Some(start) = head {
        input::note_source(&warden);
        super::attachment::attend(&warden, start, obey_head)?;
    } else {
        super::user_signals::start_sharing(warden.clone());
    }
    if let Some(mut signals) = terminations {
        let warden = warden.clone();
        threads::spawn(move || {
            for signal in signals.forever() {
                // SAFETY: this signal always has a sender.
                let sender = unsafe { signal.si_pid() } as u32;
                warden.with(|state| {
                    state.note_sigterm(lockclock_sys::warden::since_boot());
                    state.is_machine_signalled |= !state.run.nodes.workers.contains_key(&sender);
                });
                adjourn(&warden);
            }
        });
    }
    let beater = warden.clone();
    threads::spawn(move || beat(&beater));
    Ok(warden)
}

/// The same for all processes under one running kernel. A disk that has lost power may have lost writes too, unless
/// each checkpoint has them `synced`.
fn name_of_disks(synced: bool) -> u64 {
    let read = |path| std::fs::read(path).unwrap_or_default();
    let kernel = read(if synced { "/etc/machine-id" } else { "/proc/sys/kernel/random/boot_id" });
    let hash = fingerprint(&[kernel, read("/proc/sys/kernel/hostname")].concat());
    u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer"))
}

/// Asks for a last checkpoint, in whichever incarnation can take one, until the process ends.
fn adjourn(warden: &Arc<Warden>) {
    static IS_ASKING: AtomicBool = AtomicBool::new(false);
    if IS_ASKING.swap(true, Relaxed) {
        return;
    } else if warden.streams == Streams::Own {
        lockclock_launch::signals::note_adjourning();
    }
    let warden = warden.clone();
    threads::spawn(move || {
        loop {
            let termination = warden.with(|state| match state.is_machine_signalled {
                _ if state.asked_to_stop.is_some() || !warden.setting.is_remote => Termination::Command,
                true => Termination::Machine,
                false => Termination::Workers,
            });
            match warden.term() {
                Some(term) if term.incarnation.place_of(warden.me).is_none() => leave_as_spare(&warden),
                term => _ = term.map(|term| term.send(term.initiator(), Note::Adjourn(termination))),
            }
            thread::sleep(RETRY_GAP);
        }
    });
}

/// A spare has nothing to save. If SIGTERM has reached the head, that is about to tell of the job's end.
fn leave_as_spare(warden: &Warden) {
    let reason = Some("a machine that is only a spare has had SIGTERM, so it leaves the job".into());
    warden.with(|state| {
        if state.asked_to_stop.is_none() && !state.logic.is_dismissed {
            state.logic.agreement.give_up(Ending { status: Interrupted(SIGTERM).status(), reason });
        }
    });
}

/// Takes a message of the head's.
fn obey_head(warden: &Arc<Warden>, state: &mut State, down: Down) {
    match down {
        Down::Input(offset, bytes, rest) => state.logic.input.add(offset, &bytes, rest),
        Down::GiveInput => {
            let warden = warden.clone();
            threads::spawn(move || input::give_to_head(&warden));
        }
        Down::InputLost => state.has_lost_input = true,
        Down::MoreInput(piece) => state.run.workers.feed.more = Some(piece),
        Down::Adjourn => {
            state.asked_to_stop.get_or_insert(lockclock_sys::warden::since_boot());
            adjourn(warden)
        }
        Down::OutputCut(is_exact) => state.logic.outlet.cut(is_exact),
        Down::Beat | Down::Quit => {}
        Down::Rewritten(number) => state.run.nodes.is_rewritten = state.logic.number() == Some(number),
        Down::OutputStalled(shown) => {
            let warden = warden.clone();
            threads::spawn(move || warden.term().inspect(|term| term.cut_output(shown, true)));
        }
        Down::Signal(signal) => super::user_signals::add(signal),
        Down::Leave => super::steering::obey(warden, false),
        Down::Join => super::steering::obey(warden, true),
        Down::Replace(machine, host) => warden.setting.replacements.insert(machine, host),
        Down::Drained(machines) => state.drained = machines,
        Down::Query => describe(state),
        Down::Begun => state.logic.agreement.note_begun(),
        Down::Shun(machine) => state.logic.agreement.note_gone(machine),
        Down::Admit(machine) => state.logic.agreement.note_late(machine),
        Down::End(ending) => state.logic.agreement.end(ending),
        Down::Shown(bytes) => state.logic.agreement.note_shown(bytes),
    }
}

/// Sends the head a picture of the job, as `status` would get it here.
fn describe(state: &State) {
    let answer = UnixStream::pair().map(|(asker, answer)| {
        nodes::pass_query(state, asker);
        answer
    });
    // The state is locked, so this must not wait. With no answer the head soon asks another warden.
    let _ = threads::spawn_within(Duration::ZERO, move || {
        let mut json = Vec::new();
        // With no picture from here, the head asks another warden.
        let is_whole = answer.and_then(|mut answer| answer.read_to_end(&mut json)).is_ok();
        tell(&Up::Picture(if is_whole { json.into() } else { ByteBuf::new() }));
    });
}

/// Takes what comes over one connection.
fn hearer(warden: Arc<Warden>) -> Hearer {
    // The incarnation whose notes it may carry.
    let mut sender: Option<Term> = None;
    Box::new(move |message| {
        match (message, &sender) {
            (Message::Beat(beat), _) if is_too_late(&warden, &beat) => return ControlFlow::Break(()),
            (Message::Beat(beat), _) => {
                let (from, number) = (beat.from, Beat::incarnation(&beat));
                warden.with(|state| state.logic.agreement.handle_beat(*beat, warden.now()));
                let is_its = |term: &Term| {
                    Some(term.incarnation.number) == number && term.incarnation.place_of(from).is_some()
                };
                sender = warden.term().filter(is_its);
            }
            (Message::Note(letter), Some(term)) => _ = term.with(|state| state.logic.handle_letter(*letter)),
            (Message::Note(_), None) => return ControlFlow::Break(()),
            (Message::Standing(machine, theirs), _) if !is_in_step(&warden, machine, theirs) => {
                return ControlFlow::Break(());
            }
            (Message::Standing(..), _) => {}
            (Message::Signalled(machine, claim, name), _) => super::user_signals::hear(machine, claim, name),
            (Message::Offsets(last), _) => warden.with(|state| state.last_offsets = Some(last)),
            (Message::SignalTaken(taken), _) => super::user_signals::add_taken(taken),
        }
        ControlFlow::Continue(())
    })
}

/// Whether this command and that of `machine` may be of one job. The one that is behind gives up.
fn is_in_step(warden: &Warden, machine: u16, theirs: Standing) -> bool {
    let own = warden.setting.standing;
    warden.with(|state| {
        if state.logic.agreement.current().is_none() && own.is_behind(theirs) {
            state.logic.agreement.give_up(Ending::failed(overtaken_by(machine)));
        }
    });
    !own.is_behind(theirs) && !theirs.is_behind(own)
}

/// Whether a beat is of a running job that this command has not founded, and may not join. It then gives up.
fn is_too_late(warden: &Warden, beat: &Beat) -> bool {
    warden.setting.standing != Standing::Any
        && warden.with(|state| {
            let is_late = state.logic.agreement.current().is_none() && beat.runs_without(warden.me);
            if is_late {
                state.logic.agreement.give_up(Ending::failed(Ending::RUNS_ALREADY.into()));
            }
            is_late
        })
}

/// A warden whose disk hangs would keep every checkpoint waiting. It falls silent, so that the job goes on without it.
fn wait_while_disk_hangs(warden: &Warden) {
    let patience = MIN_DISK_PATIENCE.max(warden.network.timeout.saturating_mul(DISK_TIMEOUTS));
    let hangs = || warden.folder.as_ref().is_some_and(|folder| folder.writes.stall() > patience);
    if hangs() {
        let host = &warden.setting.machine(warden.me.machine).name;
        say(format_args!("the disk of --data on {host} does not answer, so that machine leaves the job"));
    }
    while hangs() {
        thread::sleep(RETRY_GAP);
    }
}

/// Whether the members that can write and are heard are fewer than half.
fn is_indispensable(agreement: &Agreement, unwritable: &BTreeSet<Peer>, now: Duration) -> bool {
    let missing = agreement.missing(now);
    agreement.current().is_some_and(|current| {
        let sound =
            current.members.iter().filter(|it| !unwritable.contains(it) && !missing.contains(&it.machine));
        2 * sound.count() < current.members.len()
    })
}

/// Beats for ever, and gives up when too few machines answer.
fn beat(warden: &Warden) {
    let network = &warden.network;
    let (mut outage, mut has_remarked) = (Outage::new(), false);
    let names = |machines: Vec<u16>| {
        Vec::from_iter(machines.into_iter().map(|it| &*warden.setting.machine(it).name)).join(", ")
    };
    // The incarnation after which it has last told of a wait for other machines.
    let mut told = None;
    let mut was_unwritable = false;
    loop {
        wait_while_disk_hangs(warden);
        warden.with(|state| {
            let last_offsets = offsets::last(state);
            let (agreement, now) = (&mut state.logic.agreement, warden.now());
            agreement.note_refusals(network.refusals());
            agreement.note_head(now < state.attachment.heard + super::attachment::TAKEOVER_SILENCE);
            agreement.renew_offer(|| Gauge::of_warden().spare());
            // A last beat tells how much output it has shown.
            let is_unwritable =
                state.logic.run.unwritable.contains(&warden.me) && agreement.ending().is_none();
            let is_silent = std::mem::replace(&mut was_unwritable, is_unwritable) && is_unwritable;
            if let Some(last) = last_offsets.filter(|_| warden.me.machine != 0) {
                network.send(0, Message::Offsets(last));
            }
            for (machine, beat) in agreement.poll_beats(now).into_iter().filter(|_| !is_silent) {
                network.send(machine, Message::Beat(Box::new(beat)));
            }
            // The others would take its silence for an outage.
            if let Some(why) = state
                .disk_error
                .as_ref()
                .filter(|_| is_silent && is_indispensable(agreement, &state.logic.run.unwritable, now))
            {
                agreement.give_up(Ending::failed(format!("{why}, and too few other machines answer")));
            }
            let missing = || names(agreement.missing(now));
            let (awaited, number) = (agreement.awaited(now), agreement.current().map(|it| it.number));
            if !awaited.is_empty() && std::mem::replace(&mut told, number) != number {
                say(format_args!(
                    "waiting up to {} s for {}, since no other machine has a part of the checkpoint",
                    STRANDED_PATIENCE.as_secs(),
                    names(awaited)
                ));
            }
            match outage.next_step(warden, agreement) {
                Step::Wait => {}
                Step::Remark => say(format_args!(
                    "the network may be down, so this machine waits up to {} minutes for {}",
                    outage::PATIENCE.as_secs() / 60,
                    missing()
                )),
                Step::GiveUp => {
                    let reason = match outage.mismatch.take().filter(|_| number.is_none()) {
                        Some(why) => format!("giving up: {why}"),
                        None if missing().is_empty() => {
                            "giving up, since too many machines do not answer".into()
                        }
                        None => format!("giving up, since too many machines do not answer: {}", missing()),
                    };
                    agreement.give_up(Ending { status: Ending::FAILED, reason: Some(reason) });
                }
            }
            if number.is_none()
                && outage.mismatch.is_none()
                && now > FORMING_REMARK
                && !std::mem::replace(&mut has_remarked, true)
            {
                say(format_args!(
                    "still waiting for {}: check that the same command and key are used there",
                    names(agreement.missing(now))
                ));
            }
        });
        let due = |state: &mut State| state.logic.agreement.poll_timeout();
        let mut time = warden.wait(Duration::ZERO, |state| Some(due(state))).unwrap_or_default();
        while let Some(sooner) =
            warden.wait(time.saturating_sub(warden.now()), |state| Some(due(state)).filter(|&it| it < time))
        {
            time = sooner;
        }
    }
}
