//! A warden's part in `drain` and `add`, and in leaving when its machine is given notice by SIGTERM.

use super::state::{State, Warden};
use super::streams::{Streams, Up, tell};
use lockclock_launch::steering::{self, Answer, Request};
use lockclock_launch::{signals, threads};
use lockclock_protocol::restart::{Draining, Driver, HAS_ENDED, Note};
use lockclock_sys::descendants::children;
use signal_hook::consts::SIGTERM;
use std::io;
use std::sync::Arc;
use std::time::Duration;

/// How often it looks at how a request stands.
const LOOK_GAP: Duration = Duration::from_millis(50);
/// How long a machine that has had SIGTERM waits for its workers to be saved. Slurm and Kubernetes allow 30 s in all.
const NOTICE: Duration = Duration::from_secs(20);

/// Has requests taken, by the socket of a warden that has no head, and by SIGTERM.
pub fn attend(warden: &Arc<Warden>) -> io::Result<()> {
    let (asked, signalled) = (warden.clone(), warden.clone());
    signals::on_notice(move |release| take_notice(&signalled, release));
    if warden.streams == Streams::Heads {
        return Ok(());
    }
    steering::listen(&warden.setting.name, move |request, asker| {
        match request {
        Request::Drain(host) => {
            let work = move |warden: &Arc<Warden>| drain(warden, warden.setting.machine_named(&host)?, Duration::MAX);
            answer_later(&asked, work, |answer| asker.answer(answer))
        }
        Request::Add(host) => asker.answer(Err(format!(
            "each machine of this job has its own command; run that on {host}, with --rejoin, and the job takes it in"
        ))),
    }
    })
}

/// For a head that wants this machine to leave, or to be taken in.
pub fn obey(warden: &Arc<Warden>, joins: bool) {
    let work = move |warden: &Arc<Warden>| {
        if joins { join(warden) } else { drain(warden, warden.me.machine, Duration::MAX) }
    };
    answer_later(warden, work, |answer| tell(&Up::Steered(answer)));
}

/// The warden stays until it has answered.
fn answer_later(
    warden: &Arc<Warden>,
    work: impl FnOnce(&Arc<Warden>) -> Answer + Send + 'static,
    answer: impl FnOnce(Answer) + Send + 'static,
) {
    let warden = warden.clone();
    threads::spawn(move || {
        warden.with(|state| state.unanswered += 1);
        answer(work(&warden));
        warden.with(|state| state.unanswered -= 1);
    });
}

fn has_ended(state: &State) -> bool {
    state.logic.agreement.ending().is_some()
}

fn drain(warden: &Arc<Warden>, machine: u16, patience: Duration) -> Answer {
    let (start, asked_in, has_head) =
        (warden.now(), warden.with(|it| it.logic.number()), warden.streams == Streams::Heads);
    let mut told = None;
    while warden.now() - start < patience {
        let term = warden.term();
        match warden.with(|state| (state.logic.poll_drain(machine, asked_in, has_head), has_ended(state))) {
            (Draining::Done, _) => return Ok(()),
            (Draining::Refused(why), _) => return Err(why),
            (_, true) => return Err(HAS_ENDED.into()),
            (Draining::Asks(member), _) => {
                let term = term.filter(|it| told != Some(it.incarnation.number));
                let sent = term.filter(|term| term.send(term.initiator(), Note::Drain(member)).is_ok());
                told = sent.map(|it| it.incarnation.number).or(told);
            }
            (Draining::Waits, _) => {}
        }
        std::thread::sleep(LOOK_GAP);
    }
    Err("no checkpoint could be taken in time".into())
}

fn join(warden: &Arc<Warden>) -> Answer {
    let asked_in = warden.with(|state| state.logic.number());
    let poll = |state: &mut State| match state.disk_error.clone() {
        Some(why) => {
            state.logic.withdraw_join();
            Some(Err(why))
        }
        None => state.logic.poll_join(asked_in),
    };
    loop {
        match warden.with(|state| (poll(state), has_ended(state))) {
            (Some(answer), _) => return answer,
            (None, true) => return Err(HAS_ENDED.into()),
            (None, false) => std::thread::sleep(LOOK_GAP),
        }
    }
}

/// Hands this machine's work over, as far as that can be done. The process then dies of its signal. Until `release` is called, nothing
/// that the workers have done is committed.
fn take_notice(warden: &Arc<Warden>, release: &dyn Fn()) {
    let (me, host) = (warden.me.machine, &warden.setting.machine(warden.me.machine).name);
    let leave_at_once = || warden.with(|state| state.logic.leave_at_once(format!("{host} has had SIGTERM")));
    let (may_leave, has_program_ended) = warden.with(|state| {
        (state.unanswered, state.has_notice) = (state.unanswered + 1, true);
        let is_member =
            matches!(state.logic.poll_drain(me, None, warden.streams == Streams::Heads), Draining::Asks(_));
        (is_member, state.logic.run.ending.is_some())
    });
    if !may_leave {
        return;
    }
    if warden.streams == Streams::Heads {
        tell(&Up::Leaving);
    }
    // A machine that shuts down signals every process, and what the program makes of that must be undone.
    if has_program_ended || children().into_iter().any(|node| is_pending(node.as_raw_pid())) {
        leave_at_once();
    }
    release();
    let start = warden.now();
    if drain(warden, me, NOTICE).is_err() && warden.now() - start >= NOTICE {
        leave_at_once();
        // If this fails too, the others find it silent.
        let _has_left = drain(warden, me, warden.network.timeout);
    }
}

/// Whether a process has been sent a SIGTERM that it blocks, as nodes do.
fn is_pending(process: i32) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).unwrap_or_default();
    let set =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
    set.is_some_and(|set| set >> (SIGTERM - 1) & 1 != 0)
}
