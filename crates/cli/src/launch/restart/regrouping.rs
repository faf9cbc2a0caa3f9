//! A warden's part in draining a machine or adding one, and in leaving at SIGTERM.

use super::requests::{self, Answer, Asker, Request};
use super::state::{State, Warden};
use super::streams::{Streams, Up, tell};
use lockclock_protocol::restart::{Departure, Driver, HAS_ENDED, Incarnation, Note};
use std::sync::{Arc, RwLock};
use std::time::Duration;
use std::{io, thread};

/// The time between two looks.
const POLL: Duration = Duration::from_millis(20);
/// How long a machine may take to be taken in.
const JOINING_PATIENCE: Duration = Duration::from_secs(600);

/// Held for reading while a request is owed its answer.
static ANSWERING: RwLock<()> = RwLock::new(());

/// A warden without a head takes requests itself.
pub fn listen(warden: &Arc<Warden>) -> io::Result<()> {
    let own = warden.clone();
    let accept = move |asker: Asker| {
        let _answering = ANSWERING.read();
        let answer = carry_out(&own, asker.request, &asker.host);
        asker.answer(&answer);
    };
    match warden.streams {
        Streams::Own => requests::listen(&warden.setting.name, warden.host(warden.me.machine), accept),
        Streams::Heads => Ok(()),
    }
}

/// Carries out the head's request for this machine.
pub fn obey(warden: Arc<Warden>, request: Request) {
    thread::spawn(move || {
        let _answering = ANSWERING.read();
        tell(&Up::Answer(request, carry_out(&warden, request, warden.host(warden.me.machine))));
    });
}

/// For a warden that is about to exit.
pub fn await_answers() {
    drop(ANSWERING.write());
}

fn carry_out(warden: &Arc<Warden>, request: Request, host: &str) -> Answer {
    match request {
        Request::Drain => drain(warden, host, Departure::Drain),
        Request::Add => add(warden, host),
    }
}

/// Why a change that was asked for in incarnation `since` will not be made.
fn refusal(warden: &Warden, State { logic, .. }: &State, host: &str, since: Option<u32>) -> Option<String> {
    let later = logic.run.incarnation.as_ref().filter(|it| since.is_some_and(|since| it.number > since));
    let named = logic.run.refusals.iter().find(|(peer, _)| warden.host(peer.machine) == host);
    let ending = logic.agreement.ending().map(|it| it.reason.clone().unwrap_or(HAS_ENDED.into()));
    later.and_then(|it| it.refusal.clone()).or(named.map(|it| it.1.clone())).or(ending)
}

/// Forgets earlier refusals, and gives the current incarnation's number.
fn begin(warden: &Warden, host: &str, departure: Option<Departure>) -> Option<u32> {
    warden.with(|State { logic, .. }| {
        logic.run.refusals.retain(|peer, _| warden.host(peer.machine) != host);
        if warden.host(warden.me.machine) == host {
            logic.redirect_spare(departure);
        }
        logic.number()
    })
}

fn drain(warden: &Arc<Warden>, host: &str, departure: Departure) -> Answer {
    let (since, mut asked) = (begin(warden, host, Some(departure)), None);
    let member_of = |it: &Incarnation| it.members.iter().copied().find(|it| warden.host(it.machine) == host);
    loop {
        let term = warden.term().ok_or("the job has not begun")?;
        match member_of(&term.incarnation) {
            None if asked.is_none() && warden.host(warden.me.machine) != host => {
                return Err("the job does not run on it".into());
            }
            // If the incarnation is over, the next is asked.
            Some(member) if asked.replace(term.incarnation.number) != Some(term.incarnation.number) => {
                _ = term.send(term.initiator(), Note::Drain(member, departure))
            }
            _ => {}
        }
        let answer = warden.with(|state| {
            let logic = &state.logic;
            let is_done = logic.agreement.is_running()
                && logic.run.incarnation.as_deref().and_then(member_of).is_none();
            let is_intact =
                logic.works_for(&term.incarnation) && logic.run.ending.is_none() && !state.has_seen_sigterm();
            let is_too_late = departure == Departure::Notice && !is_intact && logic.departure().is_none();
            let why =
                refusal(warden, state, host, since).or(is_too_late.then(|| "its workers have ended".into()));
            if is_done { Some(Ok(())) } else { why.map(Err) }
        });
        match answer {
            Some(answer) => return answer,
            None => thread::sleep(POLL),
        }
    }
}

fn add(warden: &Warden, host: &str) -> Answer {
    let since = begin(warden, host, None);
    let outcome = warden.wait(JOINING_PATIENCE, |state| {
        let mut members = state.logic.run.incarnation.iter().flat_map(|it| &it.members);
        let is_done = state.logic.agreement.is_running() && members.any(|it| warden.host(it.machine) == host);
        is_done.then_some(Ok(())).or_else(|| refusal(warden, state, host, since).map(Err))
    });
    outcome.unwrap_or(Err("it has not joined; check that the job's command runs there".into()))
}

/// In a job without `--data`, drains this machine for a SIGTERM. If that fails, the warden is to die of the signal.
///
/// Such a job's workers get their signals themselves. A handler may have cut the program's work short, which no checkpoint must keep.
pub fn leave_at_sigterm(warden: &Arc<Warden>) -> Answer {
    warden.with(|state| state.is_machine_signalled = true);
    drain(warden, warden.host(warden.me.machine), Departure::Notice)
}
