//! Standard input, which every member keeps, so that `main` can read it again on any machine.

use super::run::Feed;
use super::state::{State, Term, Warden};
use super::streams::{PIECE_BYTES, Streams};
use lockclock_protocol::restart::{Driver, Input, Note, Over};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::io::{self, PipeReader, PipeWriter, Read};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

/// The most that is kept. A program that wants more is stopped.
const MAX_BYTES: usize = 256 << 20;
/// How long input that is lost is waited for, in case another member had more of it.
const LOSS_PATIENCE: Duration = Duration::from_secs(2);

/// Hands this process's standard input to `take`, piece by piece, from a thread of its own.
pub fn read(take: impl Fn(usize, &[u8], bool) + Send + 'static) {
    // Reading the terminal from the background would stop the whole command.
    if rustix::termios::tcgetpgrp(io::stdin()).is_ok_and(|group| group != rustix::process::getpgrp()) {
        return;
    }
    thread::spawn(move || {
        let (mut buffer, mut offset) = (vec![0; PIECE_BYTES], 0);
        while offset < MAX_BYTES {
            let count = io::stdin().read(&mut buffer).unwrap_or(0);
            take(offset, &buffer[..count], count == 0);
            offset = if count == 0 { MAX_BYTES } else { offset + count };
        }
    });
}

/// Makes this warden's standard input the job's.
pub fn keep_own(warden: &Arc<Warden>) {
    let warden = warden.clone();
    read(move |offset, bytes, is_whole| warden.with(|state| state.logic.input.add(offset, bytes, is_whole)));
}

/// Sends all that this member has, or comes to have, to every other.
pub fn spread(term: &Term) -> Result<(), Over> {
    let mut offset = 0;
    loop {
        let (piece, is_whole) = term.wait(|state| {
            let Input { bytes, is_whole } = &state.logic.input;
            let end = bytes.len().min(offset + PIECE_BYTES);
            (end > offset || *is_whole)
                .then(|| (bytes[offset..end].to_vec(), *is_whole && end == bytes.len()))
        })?;
        term.broadcast(|| Note::Input(offset, piece.clone().into(), is_whole))?;
        offset += piece.len();
        if is_whole {
            return Ok(());
        }
    }
}

/// A pipe that gives the input from `position` on.
pub fn pipe(term: &Term, position: usize) -> io::Result<PipeReader> {
    let (reader, writer) = io::pipe()?;
    rustix::io::ioctl_fionbio(&writer, true)?;
    let feed = Feed { position, is_starving: false, pipe: Some(reader.try_clone()?) };
    let _ = term.with(|state| state.run.workers.feed = feed);
    let term = term.clone();
    thread::spawn(move || {
        let outcome = fill(&term, &writer);
        // If the input is not at its end, `main` must be dead before the pipe says that it is.
        if outcome.is_err() {
            thread::sleep(term.warden.network.timeout + LOSS_PATIENCE);
        }
    });
    Ok(reader)
}

fn fill(term: &Term, pipe: &PipeWriter) -> Result<(), Over> {
    let incarnation = &term.incarnation;
    let is_cut_off =
        term.warden.streams == Streams::Own && incarnation.place_of(incarnation.founder).is_none();
    loop {
        let has_more = |state: &mut State| {
            (state.logic.input.bytes.len() > state.run.workers.feed.position || state.logic.input.is_whole)
                .then_some(())
        };
        let was_starving = term.with(|state| state.run.workers.feed.is_starving)?;
        if term.wait_for(LOSS_PATIENCE, has_more)?.is_none() {
            if was_starving && term.with(|state| state.logic.input.bytes.len() >= MAX_BYTES)? {
                return Err(term.stop(format!(
                    "a job that restarts can read {} MB of standard input; use a file",
                    MAX_BYTES >> 20
                )));
            } else if was_starving && is_cut_off {
                return Err(term.stop("the rest of standard input was lost with the first machine".into()));
            }
            continue;
        }
        if term.with(|state| state.logic.input.bytes.len() < state.run.workers.feed.position)? {
            return Err(
                term.stop("standard input is shorter than what the job had read; give it the same".into())
            );
        }
        let _ = poll(&mut [PollFd::new(pipe, PollFlags::OUT)], Some(&Timespec { tv_sec: 1, tv_nsec: 0 }));
        let is_at_end = term.with(|state| {
            let (input, feed) = (&state.logic.input, &mut state.run.workers.feed);
            let rest = input.bytes.get(feed.position..).unwrap_or_default();
            feed.position += rustix::io::write(pipe, rest).unwrap_or(0);
            feed.is_starving = false;
            input.is_whole && feed.position >= input.bytes.len()
        })?;
        if is_at_end {
            return Ok(());
        }
    }
}
