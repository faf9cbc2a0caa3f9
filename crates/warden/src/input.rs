//! `main`'s standard input: the job's own file if it was given one, and otherwise a pipe that its warden fills.

use super::run::{Feed, SIGNALLING_TIME};
use super::state::{State, Term, Warden};
use super::streams::{PIECE_BYTES, Streams, Up, tell};
use lockclock_launch::ends::InputFile;
use lockclock_launch::setting::Setting;
use lockclock_launch::stdin::{self, Appetite};
use lockclock_launch::threads;
use lockclock_protocol::restart::{Driver, Note, Over, Record, Rest, Source};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use serde_bytes::ByteBuf;
use signal_hook::consts::SIGTERM;
use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Seek, SeekFrom, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

/// The most that is kept. A program that wants more is stopped, unless its job can give up going back.
const MAX_BYTES: usize = 256 << 20;
/// How long input that is lost is waited for, in case another member had more of it.
const LOSS_PATIENCE: Duration = Duration::from_secs(2);
/// How often a warden looks whether the program has taken the first piece, after which its head reads on.
const USE_POLL: Duration = Duration::from_millis(20);
const IS_LOST: &str = "the rest of standard input was lost with the first machine";
/// This follows "the program".
pub const HAS_OVERFLOWED: &str = "has read more standard input than is kept";

/// How far this process has read its input, once it has read all that is kept.
static BEYOND: Mutex<Option<usize>> = Mutex::new(None);

fn too_long() -> String {
    format!(
        "a job that restarts keeps {} MB of standard input; redirect it from a file that every machine has",
        MAX_BYTES >> 20
    )
}

/// Hands this process's standard input to `take`, piece by piece, from a thread of its own.
///
/// If the job `adjourns` at SIGTERM, that may have reached the input's producers first. What they then write, as a `sort`
/// does whose own input has ended, is as false as their end. So all that comes from a pipe or socket is [`delayed`].
pub fn read(
    file: Option<&InputFile>,
    appetite: Appetite,
    adjourns: bool,
    take: impl Fn(usize, &[u8], Rest) + Send + 'static,
) {
    if let Some(file) = file {
        stdin::give_whole_file(file.start);
    }
    if stdin::is_write_only() {
        take(0, &[], Rest::Nothing)
    } else if adjourns && stdin::has_producer() {
        read_on(appetite, delayed(take))
    } else {
        read_on(appetite, take)
    }
}

/// Holds each piece back until a SIGTERM that has caused it would have come here. If one does come, no more is passed on.
fn delayed(take: impl Fn(usize, &[u8], Rest) + Send + 'static) -> impl Fn(usize, &[u8], Rest) + Send {
    let (is_signalled, (sender, pieces)) =
        (Arc::<AtomicBool>::default(), mpsc::channel::<(Instant, _, Vec<u8>, _)>());
    signal_hook::flag::register(SIGTERM, is_signalled.clone()).expect("it can be handled");
    threads::spawn(move || {
        for (came, offset, bytes, rest) in pieces {
            thread::sleep(SIGNALLING_TIME.saturating_sub(came.elapsed()));
            if !is_signalled.load(Relaxed) {
                take(offset, &bytes, rest);
            }
        }
    });
    move |offset, bytes, rest| {
        sender.send((Instant::now(), offset, bytes.to_vec(), rest)).expect("the thread takes all")
    }
}

fn read_on(appetite: Appetite, take: impl Fn(usize, &[u8], Rest) + Send + 'static) {
    threads::spawn(move || {
        let (mut buffer, mut offset) = (vec![0; PIECE_BYTES], 0);
        let rest = loop {
            match stdin::read(&mut buffer, appetite) {
                Ok(0) => break Rest::Nothing,
                Ok(count) => {
                    take(offset, &buffer[..count], Rest::Awaited);
                    offset += count;
                    if offset > MAX_BYTES {
                        *BEYOND.lock().expect("a panic aborts") = Some(offset);
                        break Rest::Unkept;
                    }
                }
                Err(error) => break Rest::Unreadable(format!("cannot read standard input: {error}")),
            }
        };
        take(offset, &[], rest);
    });
}

/// The piece of this process's input that begins at `offset`, beyond what is kept. It is empty at the end, and can be had only once.
pub fn read_beyond(offset: usize) -> Result<ByteBuf, String> {
    let mut beyond = BEYOND.lock().expect("a panic aborts");
    let (next, mut piece) =
        (beyond.as_mut().filter(|it| **it == offset).ok_or(IS_LOST)?, vec![0; PIECE_BYTES]);
    let count =
        stdin::read(&mut piece, Appetite::Eager).map_err(|it| format!("cannot read standard input: {it}"))?;
    piece.truncate(count);
    *next += count;
    Ok(piece.into())
}

/// To be told as `main` begins to read. If nothing is there, whoever writes the input may be waiting for the job's output.
pub fn note_reading(term: &Term) -> Result<(), Over> {
    let (setting, ends) = (&term.warden.setting, &term.warden.setting.ends);
    let may_converse = setting.is_best_effort() && !ends.is_terminal && ends.output_file.is_none();
    term.with(|state| {
        let (feed, input) = (&mut state.run.workers.feed, &state.logic.input);
        feed.is_starving = true;
        state.logic.run.awaits_input |= may_converse
            && feed.pipe.is_some()
            && *input.rest() == Rest::Awaited
            && feed.read() >= input.bytes().len();
    })
}

/// Takes the standard input of this warden's command for the job's.
pub fn note_source(warden: &Warden) {
    let file = &warden.setting.ends.input;
    let description = postcard::to_stdvec(file).unwrap_or_default();
    let stamp = file.as_ref().filter(|it| it.length > MAX_BYTES as u64).map(InputFile::stamp);
    let is_typed = warden.setting.ends.is_typed;
    warden.with(|state| state.logic.input.source = Some(Source { description, stamp, is_typed }));
}

/// How a command's own input is read. A job that resumes must compare it with the checkpoint's before the program can ask for any.
pub fn appetite(setting: &Setting) -> Appetite {
    if setting.data.as_ref().is_some_and(|it| it.resume) { Appetite::Eager } else { Appetite::Sparing }
}

/// Whether a warden without a head leaves in its input what the program has not read.
fn is_peering(setting: &Setting) -> bool {
    setting.ends.are_commands && appetite(setting) == Appetite::Sparing
}

/// Makes this warden's standard input the job's.
pub fn keep_own(warden: &Arc<Warden>) {
    note_source(warden);
    let keeper = warden.clone();
    read(
        warden.setting.ends.input.as_ref(),
        if is_peering(&warden.setting) { Appetite::Peering } else { Appetite::Eager },
        warden.folder.is_some(),
        move |offset, bytes, rest| keeper.with(|state| state.logic.input.add(offset, bytes, rest)),
    );
}

/// Sends the head all that this warden has, which is all that it will ever have.
pub fn give_to_head(warden: &Warden) {
    let (length, rest) =
        warden.with(|state| (state.logic.input.bytes().len(), state.logic.input.rest().clone()));
    for offset in (0..length).step_by(PIECE_BYTES) {
        let piece =
            warden.with(|state| state.logic.input.bytes()[offset..length.min(offset + PIECE_BYTES)].to_vec());
        tell(&Up::Input(offset, piece.into(), Rest::Awaited));
    }
    tell(&Up::Input(length, Vec::new().into(), rest));
}

/// Sends all that this member has, or comes to have, to every other.
pub fn spread(term: &Term) -> Result<(), Over> {
    if term.warden.streams == Streams::Own {
        let source = term.wait(|state| state.logic.input.source.clone())?;
        term.broadcast(Note::InputSource(source.clone()))?;
    }
    let mut offset = 0;
    loop {
        let (piece, rest) = term.wait(|state| {
            let (bytes, rest) = (state.logic.input.bytes(), state.logic.input.rest());
            match &bytes[offset..bytes.len().min(offset + PIECE_BYTES)] {
                [] if *rest == Rest::Awaited => None,
                [] => Some((Vec::new(), rest.clone())),
                piece => Some((piece.to_vec(), Rest::Awaited)),
            }
        })?;
        term.broadcast(Note::Input(offset, piece.clone().into(), rest.clone()))?;
        offset += piece.len();
        if rest != Rest::Awaited {
            return Ok(());
        }
    }
}

/// What `main` is to read. A pipe begins at `position`, and in a file a revived `main` finds its own place.
pub fn open(term: &Term, position: usize) -> io::Result<OwnedFd> {
    let is_jobs = term.warden.streams == Streams::Heads || term.incarnation.founder == term.warden.me;
    if is_jobs && term.warden.setting.ends.is_write_only {
        return Ok(File::create("/dev/null")?.into());
    }
    let Some(input) = file_of_job(term) else { return Ok(pipe(term, position)?.into()) };
    let mut file = match input.open() {
        None if input.length > MAX_BYTES as u64 && term.warden.setting.is_best_effort() => {
            return Ok(pipe(term, position.max(input.start as usize))?.into());
        }
        file => file.map_or_else(|| copy(term), Ok)?,
    };
    file.seek(SeekFrom::Start(input.start))?;
    let shared = file.try_clone()?;
    // If the incarnation is over, nobody will ask.
    let _ = term.with(|state| state.run.workers.feed.file = Some(shared));
    Ok(file.into())
}

/// Tells the command whose input it is how much of that `main` has read.
pub fn report_use(term: &Term) -> Result<(), Over> {
    let used = term.with(|state| state.run.workers.feed.used())?;
    match term.warden.streams {
        Streams::Heads => tell(&Up::InputUsed(used)),
        Streams::Own if term.incarnation.founder == term.warden.me => stdin::note_used(used),
        Streams::Own => stdin::note_used_elsewhere(used),
    }
    Ok(())
}

/// The file from which the job's input was redirected. Without a head that is the first machine's, whatever this one's is.
fn file_of_job(term: &Term) -> Option<InputFile> {
    if term.warden.streams != Streams::Own {
        return term.warden.setting.ends.input.clone();
    }
    let source = |state: &mut State| state.logic.input.source.clone();
    let source =
        if is_cut_off(term) { term.wait_for(LOSS_PATIENCE, source).ok()? } else { term.wait(source).ok() };
    postcard::from_bytes(&source?.description).ok()?
}

/// A file in memory with all of the input, for a machine that lacks the job's own.
fn copy(term: &Term) -> io::Result<File> {
    let mut file = File::from(memfd_create("standard input", MemfdFlags::CLOEXEC)?);
    let written = term.wait(|state| match state.logic.input.rest() {
        Rest::Awaited if is_cut_off(term) => Some(Err(io::Error::other(IS_LOST))),
        Rest::Awaited => None,
        Rest::Nothing => Some(file.write_all(state.logic.input.bytes())),
        Rest::Unkept => Some(Err(io::Error::other(too_long()))),
        Rest::Unreadable(reason) => Some(Err(io::Error::other(reason.clone()))),
    });
    written.unwrap_or(Ok(()))?;
    File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))
}

fn is_being_read(term: &Term) -> Result<bool, Over> {
    let pipe = term.with(|state| state.run.workers.feed.pipe.as_ref()?.try_clone().ok())?;
    Ok(pipe.is_some_and(|it| lockclock_launch::nodes::leftovers::is_being_read(&it, &[])))
}

/// Whether the warden that had the job's own input is gone.
fn is_cut_off(term: &Term) -> bool {
    term.warden.streams == Streams::Own && term.incarnation.place_of(term.incarnation.founder).is_none()
}

fn pipe(term: &Term, position: usize) -> io::Result<PipeReader> {
    let (reader, writer) = io::pipe()?;
    rustix::io::ioctl_fionbio(&writer, true)?;
    let feed = Feed { position, pipe: Some(reader.try_clone()?), ..Feed::default() };
    let _ = term.with(|state| state.run.workers.feed = feed);
    let term = term.clone();
    threads::spawn(move || {
        let outcome = fill(&term, &writer);
        // If the input is not at its end, `main` must be dead before the pipe says that it is.
        if outcome.is_err() {
            thread::sleep(term.warden.network.timeout + LOSS_PATIENCE);
        }
    });
    Ok(reader)
}

fn fill(term: &Term, pipe: &PipeWriter) -> Result<(), Over> {
    let mut head_waits = term.warden.streams == Streams::Heads || is_peering(&term.warden.setting);
    loop {
        let has_more = |state: &mut State| {
            let input = &state.logic.input;
            (input.bytes().len() > state.run.workers.feed.position || *input.rest() == Rest::Nothing)
                .then_some(())
        };
        // A program that has taken all that came wants more, by whatever call it reads.
        let was_starving = term.with(|state| state.run.workers.feed.is_starving)?;
        let has_taken_all = term.with(|state| {
            state.run.workers.feed.read() == state.logic.input.bytes().len()
                && state.run.workers.feed.position > 0
        })?;
        if has_taken_all && head_waits {
            // A warden that peers may have passed more on just now, and then waits for that to be taken too.
            head_waits = term.warden.streams == Streams::Own;
            report_use(term)?;
        }
        let is_first_unread =
            head_waits && !has_taken_all && term.with(|state| state.run.workers.feed.position > 0)?;
        if term.wait_for(if is_first_unread { USE_POLL } else { LOSS_PATIENCE }, has_more)?.is_none() {
            match term.with(|state| state.logic.input.rest().clone())? {
                _ if is_first_unread => continue,
                Rest::Unkept if (was_starving || has_taken_all) && term.warden.setting.is_best_effort() => {
                    return overflow(term, pipe);
                }
                Rest::Unkept if was_starving || has_taken_all => return Err(term.stop(too_long())),
                Rest::Unreadable(reason) if was_starving || has_taken_all => return Err(term.stop(reason)),
                _ if term.with(|state| state.has_lost_input)? && is_being_read(term)? => {
                    return Err(
                        term.stop("the rest of standard input was lost with the job's command".into())
                    );
                }
                _ if was_starving && is_cut_off(term) => return Err(term.stop(IS_LOST.into())),
                _ => continue,
            }
        }
        await_room(pipe);
        let is_at_end = term.with(|state| {
            let (input, feed) = (&state.logic.input, &mut state.run.workers.feed);
            let rest = input.bytes().get(feed.position..).unwrap_or_default();
            feed.position += rustix::io::write(pipe, rest).unwrap_or(0);
            feed.is_starving = false;
            *input.rest() == Rest::Nothing && feed.position >= input.bytes().len()
        })?;
        if is_at_end {
            return Ok(());
        }
    }
}

/// Gives up going back for good, and passes the rest of the input on as `main` takes it.
fn overflow(term: &Term, pipe: &PipeWriter) -> Result<(), Over> {
    // A checkpoint that has begun would forget the record.
    term.wait(|state| {
        state.run.workers.feed.has_overflowed = true;
        (!state.run.workers.is_pausing).then_some(())
    })?;
    super::logging::record(term, |_| vec![Record::Irreversible(HAS_OVERFLOWED.into())])?;
    loop {
        let offset = term.with(|state| state.run.workers.feed.position)?;
        let piece = match term.warden.streams {
            Streams::Own => read_beyond(offset),
            Streams::Heads => {
                tell(&Up::WantsInput(offset));
                let is_lost = |state: &State| state.has_lost_input.then(|| Err(IS_LOST.into()));
                term.wait(|state| state.run.workers.feed.more.take().or(is_lost(state)))?
            }
        };
        let piece = piece.map_err(|why| term.stop(why))?;
        if piece.is_empty() {
            return Ok(());
        }
        let mut rest = &piece[..];
        while !rest.is_empty() {
            await_room(pipe);
            term.with(|state| {
                // This process keeps a reader of the pipe, so it can only be full.
                let count = rustix::io::write(pipe, rest).unwrap_or(0);
                state.run.workers.feed.position += count;
                rest = &rest[count..];
            })?;
        }
    }
}

/// It may return too soon, as after an error.
fn await_room(pipe: &PipeWriter) {
    let _ = poll(&mut [PollFd::new(pipe, PollFlags::OUT)], Some(&Timespec { tv_sec: 1, tv_nsec: 0 }));
}
