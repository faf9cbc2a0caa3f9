//! A warden's side of its head: it obeys that, and over ssh outlives it, until `lockclock attach` brings another.
//!
//! The head is at the far end of the warden's standard streams. Without one the warden is *detached*: those lead to files in memory,
//! and the initiator leaves the job's output in its checkpoints. A new head's streams then take their places.
//!
//! Why it is safe. A head that ends a job says so first. A warden that has lost only its own connection is shunned by the others,
//! and exits when it hears that they go on without it. Output counts as shown only on a head's word, and is offered again to the next.

use super::state::{Attachment, State, Warden};
use super::streams::{self, Down, Start, Up, tell};
use anyhow::{Context, anyhow};
use lockclock_launch::nodes::relay::GREETING;
use lockclock_launch::nodes::ssh;
use lockclock_launch::nodes::tether::{BEAT_GAP, Tether};
use lockclock_launch::signals::Stage;
use lockclock_launch::status::socket;
use lockclock_launch::threads;
use lockclock_node::control;
use lockclock_sys::descendants::end_descendants;
use lockclock_sys::descriptor::{receive_file, send_file};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

/// The hidden subcommand by which a new head reaches a warden.
pub const COMMAND: &str = "reach-warden";
/// How the names of the sockets begin at which wardens wait for that.
const KIND: &str = "lockclock-attaching";
/// A head that has been silent for so long gives way to another.
pub const TAKEOVER_SILENCE: Duration = Duration::from_secs(5);
/// How long the output and the status of a program that has ended wait for a head.
const KEEPING_TIME: Duration = Duration::from_secs(24 * 3600);

/// What a new head says first.
#[derive(Serialize, Deserialize)]
pub struct Call {
    pub name: String,
    /// As in [`Setting::id`](lockclock_launch::setting::Setting::id), if that is known.
    pub job: Option<u128>,
    /// The machine whose warden is to take its streams. If there is none, any is to give a [`Description`].
    pub machine: Option<u16>,
}

/// What it needs to know of the job.
#[derive(Serialize, Deserialize)]
pub struct Description {
    pub start: Start,
    pub members: Vec<u16>,
    pub drained: Vec<u16>,
    pub shown: u64,
}

/// Takes a head's messages.
type Obey = fn(&Arc<Warden>, &mut State, Down);

/// Tells the head that this warden listens, and has its messages obeyed from now on.
pub fn attend(warden: &Arc<Warden>, start: Start, obey: Obey) -> io::Result<()> {
    listen(
        warden,
        io::stdin().as_fd().try_clone_to_owned()?.into(),
        std::env::var("SSH_CONNECTION").ok(),
        obey,
    );
    if !warden.setting.is_remote {
        return Ok(());
    }
    let (called, start) = (warden.clone(), Arc::new(start));
    let accept = move |stream| {
        let (warden, start) = (called.clone(), start.clone());
        threads::spawn(move || answer(&warden, &start, stream, obey));
    };
    socket::listen_as(KIND, &warden.setting.name, accept).map(drop)
}

fn listen(warden: &Arc<Warden>, input: File, connection: Option<String>, obey: Obey) {
    tell(&Up::Output(0, ByteBuf::new()));
    let (warden, number) = (warden.clone(), warden.with(|state| state.attachment.number));
    threads::spawn(move || {
        let (own, lost) = (warden.clone(), warden.clone());
        let is_waiting = move || own.with(|state| !state.logic.agreement.hears_majority(own.now()));
        let (patience, beat) = (ssh::patience(warden.setting.patience()), || tell(&Up::Beat));
        let tether = Tether::of(connection, patience, beat, is_waiting, move || lose_path(&lost, number));
        for down in control::messages(input) {
            tether.note_heard();
            warden.with(|state| match down {
                _ if state.attachment.number != number => {}
                Down::Quit if state.spares_leftovers => {}
                Down::Quit => quit(),
                down @ Down::End(_) => {
                    state.attachment.knows_end = true;
                    obey(&warden, state, down)
                }
                down => {
                    state.attachment.heard = warden.now();
                    obey(&warden, state, down)
                }
            });
        }
        drop(tether);
        lose_head(&warden, number);
    });
}

fn quit() -> ! {
    end_descendants(&[]);
    std::process::exit(1)
}

/// That head is out of reach. If it lives, it may not find that for long, and the job's output would wait for this machine.
fn lose_path(warden: &Warden, number: u32) {
    warden.with(|state| {
        if state.attachment.number == number && state.logic.agreement.is_head_heard_elsewhere(warden.now()) {
            quit();
        }
    });
    lose_head(warden, number);
}

/// The head that has this number is gone. Returns when there is another, if the job can go on without one.
fn lose_head(warden: &Warden, number: u32) {
    let (mut ended, mut is_first) = (None, true);
    loop {
        let is_over = warden.with(|state| {
            // The head hangs up as soon as it has heard of the program's last children, which may be before this process has gone.
            if state.attachment.number != number + u32::from(!is_first) || state.spares_leftovers {
                return true;
            }
            let (logic, now) = (&state.logic, warden.now());
            if logic.run.ending.is_some() || logic.agreement.ending().is_some() {
                ended.get_or_insert(now);
            }
            let is_member = logic.agreement.current().is_some_and(|it| it.place_of(warden.me).is_some());
            let is_wanted = warden.setting.is_remote
                && is_member
                && !state.attachment.knows_end
                && ended.is_none_or(|it| now < it + KEEPING_TIME);
            if !is_wanted || std::mem::take(&mut is_first) && detach(state).is_err() {
                quit();
            }
            false
        });
        if is_over {
            return;
        }
        std::thread::sleep(BEAT_GAP);
    }
}

fn detach(state: &mut State) -> io::Result<()> {
    (state.attachment.number, state.attachment.courier) = (state.attachment.number + 1, None);
    state.logic.lose_reader();
    state.has_lost_input = true;
    streams::detach()
}

/// Returns once there is a head to be told of the job's end.
pub fn await_head(warden: &Warden) {
    warden.wait(Duration::MAX, |state| (!state.logic.outlet.is_unattended()).then_some(()));
}

/// Serves one process that has [reached](reach) this warden. If that goes, so does the head that it stands for.
fn answer(warden: &Arc<Warden>, start: &Start, mut stream: UnixStream, obey: Obey) -> Option<()> {
    let (call, connection): (Call, Option<String>) = control::receive(&mut stream)?;
    if call.job.is_some_and(|it| it != warden.setting.id())
        || call.machine.is_some_and(|it| it != warden.me.machine)
    {
        return None;
    }
    let is_free = |state: &mut State| state.logic.outlet.is_unattended().then_some(());
    warden.wait(TAKEOVER_SILENCE, is_free);
    let (is_silent, number) = warden
        .with(|state| (warden.now() >= state.attachment.heard + TAKEOVER_SILENCE, state.attachment.number));
    if is_silent && warden.with(is_free).is_none() {
        let warden = warden.clone();
        threads::spawn(move || lose_head(&warden, number));
    }
    let description = warden.wait(if is_silent { BEAT_GAP } else { Duration::ZERO }, |state| {
        is_free(state)?;
        let members = state.logic.agreement.current()?.members.iter().map(|it| it.machine).collect();
        Some(Description {
            start: start.clone(),
            members,
            drained: state.drained.clone(),
            shown: state.logic.agreement.shown(),
        })
    });
    let is_taken = description.is_some() && call.machine.is_some();
    control::send(&stream, &description.ok_or("the job still has its command")).ok()?;
    is_taken.then_some(())?;
    let file = || receive_file(&stream, &mut [0]);
    let (input, output, errors) = (file()?, file()?, file()?);
    let (stage, doubt) = warden.with(|state| {
        is_free(state)?;
        state.attachment = Attachment {
            number: state.attachment.number + 1,
            heard: warden.now(),
            courier: Some(stream),
            knows_end: false,
        };
        Some((state.logic.number()?, state.logic.outlet.offered()))
    })?;
    // If that fails, so does the connection, and the warden is detached again.
    streams::attach(output, errors).unwrap_or_else(|error| tracing::warn!("a new head is lost: {error}"));
    tell(&Up::Offered(doubt));
    tell(&Up::Stage(stage, Stage::Running));
    warden.with(|state| state.logic.outlet.gain_reader());
    listen(warden, input.into(), connection, obey);
    Some(())
}

/// Takes a [`Call`] on standard input, and describes each job that it may mean, or gives the three streams to a warden of this machine.
pub fn reach() -> anyhow::Result<u8> {
    io::stdout().write_all(GREETING.as_bytes())?;
    let call: Call = lockclock_sys::warden::receive(io::stdin()).context("this is for `lockclock attach`")?;
    let (sockets, connection) =
        (socket::find_as(KIND, Some(&call.name))?, std::env::var("SSH_CONNECTION").ok());
    let mut refusal = format!("no job of yours called {} runs here", call.name);
    let mut described = std::collections::BTreeSet::new();
    for mut stream in socket::connect_to_own(&sockets) {
        let answer =
            control::send(&stream, &(&call, &connection)).ok().and_then(|()| control::receive(&mut stream));
        match answer {
            None => {}
            Some(Err(why)) => refusal = why,
            Some(Ok::<Description, _>(description)) if call.machine.is_none() => {
                let is_new = described.insert(description.start.setting.id());
                is_new.then(|| control::send(io::stdout(), &description)).transpose()?;
            }
            Some(Ok(_)) => {
                let streams = [rustix::stdio::stdin(), rustix::stdio::stdout(), rustix::stdio::stderr()];
                streams.into_iter().try_for_each(|it| send_file(stream.as_fd(), it))?;
                return Ok(stream.read_to_end(&mut Vec::new()).map(|_| 0)?);
            }
        }
    }
    if described.is_empty() { Err(anyhow!(refusal)) } else { Ok(0) }
}
