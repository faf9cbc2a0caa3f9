//! The job's standard input and output. If a head started the wardens, they are the head's, and travel in messages
//! over each warden's own.

use lockclock_launch::nodes::leftovers::Farewell;
use lockclock_launch::report::Progress;
use lockclock_launch::setting::Setting;
use lockclock_launch::signals::Stage;
use lockclock_launch::surroundings::Surroundings;
use lockclock_launch::threads;
use lockclock_node::control;
use lockclock_protocol::job::Ending;
use lockclock_protocol::restart::{Rest, Rewrite};
use lockclock_sys::user_signal::UserSignal;
use rustix::fs::{MemfdFlags, OFlags, fstat, memfd_create};
use rustix::stdio::{dup2_stderr, dup2_stdout, stderr, stdout};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The most input or output in one message.
pub const PIECE_BYTES: usize = 1 << 20;
/// A warden that has no head keeps so much of each stream that is not held for a checkpoint. The program then waits, as for any reader.
const MAX_MISSED_BYTES: i64 = 64 << 20;

/// Whether this process's streams lead to files in memory.
static IS_DETACHED: AtomicBool = AtomicBool::new(false);

/// The head's first message to a warden.
#[derive(Clone, Serialize, Deserialize)]
pub struct Start {
    pub setting: Setting,
    pub surroundings: Surroundings,
}

/// Whose standard input and output are the job's.
#[derive(Clone, Copy, PartialEq)]
pub enum Streams {
    /// The input of the first machine's first warden, and the output of whichever warden conducts.
    Own,
    /// Those of the head, which speaks over this warden's.
    Heads,
}

/// From the head to a warden, once that has started.
#[derive(Clone, Serialize, Deserialize)]
pub enum Down {
    Input(usize, ByteBuf, Rest),
    /// Send what you have of the input, by [`Up::Input`]. A head that has taken over has none for the machines that it adds.
    GiveInput,
    /// No more will come, since the head that had it is lost.
    InputLost,
    /// The answer to [`Up::WantsInput`].
    MoreInput(Result<ByteBuf, String>),
    Shown(u64),
    /// The job had begun before this warden was started.
    Begun,
    /// The answer to this incarnation's [`Up::Rewrite`].
    Rewritten(u32),
    Adjourn,
    /// Since then, the output's reader has gone. This says whether it has been given no more than has been [shown](Self::Shown).
    OutputCut(bool),
    /// Or else it takes no more than so many bytes.
    OutputStalled(u64),
    /// For the program.
    Signal(UserSignal),
    /// Another warden has reported this end.
    End(Ending),
    /// The connection to this machine is lost, so the job must do without it.
    Shun(u16),
    /// This machine, which the job has started without, has answered after all.
    Admit(u16),
    /// Have your machine drained, or taken in, and answer with [`Up::Steered`].
    Leave,
    Join,
    /// This host has taken the place of one that is gone.
    Replace(u16, lockclock_launch::cluster::Host),
    /// The machines that no later head is to try again by itself.
    Drained(Vec<u16>),
    /// Someone on the head's machine wants a picture of the job.
    Query,
    Beat,
    /// The command is ending, and the job with it.
    Quit,
}

/// From a warden to the head.
#[derive(Serialize, Deserialize)]
pub enum Up {
    /// Output, from this offset on.
    Output(u64, ByteBuf),
    /// To a new head: earlier ones may have shown the output up to here.
    Offered(u64),
    /// Output for a terminal, which has waited for no checkpoint.
    Unheld(ByteBuf),
    /// Errors for a file, which no other machine's may come into.
    Errors(ByteBuf),
    /// Changes to the output's file, from this incarnation.
    Rewrite(u32, Rewrite),
    Progress(Progress),
    /// The program has come so far on this machine.
    Stage(u32, Stage),
    /// A piece of the answer to [`Down::GiveInput`]. The last is empty.
    Input(usize, ByteBuf, Rest),
    /// The workers of this incarnation run, on these machines.
    Runs(u32, Vec<u16>),
    /// The program has read so many bytes of its input.
    InputUsed(u64),
    /// It has read more than is kept, and wants what follows this offset.
    WantsInput(usize),
    /// The program has ended, and has left children on this machine. [`Up::Left`] is to be waited for.
    HasChildren,
    /// The answer to [`Down::Query`], as JSON. It is empty if this warden has none.
    Picture(ByteBuf),
    Beat,
    Steered(lockclock_launch::steering::Answer),
    /// This machine has left in good order, and is not to be started again unasked.
    Dismissed,
    /// It is about to leave so.
    Leaving,
    /// This file is to be removed when the job has ended.
    Stash(std::ffi::OsString),
    /// The machines of the last incarnation, whose last errors may still be on their way.
    Members(Vec<u16>),
    /// With the job's last picture, as JSON.
    Ended(Ending, Option<String>),
    /// The last message of a warden that leaves the program's children running.
    Left(Farewell),
}

/// Tells the head something.
pub fn tell(message: &Up) {
    let connection = io::stdout().lock();
    if !IS_DETACHED.load(Relaxed) || matches!(message, Up::Unheld(_) | Up::Errors(_) | Up::Stash(_)) {
        // The thread that reads the connection finds that the head has gone.
        let _ = control::send(connection, message);
    }
}

/// Whether so much waits for a head that the program must wait too.
pub fn is_backed_up() -> bool {
    IS_DETACHED.load(Relaxed)
        && [stdout(), stderr()].into_iter().flat_map(fstat).any(|it| it.st_size > MAX_MISSED_BYTES)
}

/// Has what a head must hear kept for the next.
pub fn detach() -> io::Result<()> {
    [stdout(), stderr()].into_iter().try_for_each(release_writers)?;
    let new = || {
        let file = memfd_create("missed", MemfdFlags::CLOEXEC)?;
        rustix::fs::fcntl_setfl(&file, OFlags::APPEND).map(|()| file)
    };
    // No message may begin in the old stream, and end in the new.
    let mut connection = io::stdout().lock();
    dup2_stdout(File::create("/dev/null")?)?;
    connection.flush()?;
    dup2_stdout(new()?)?;
    dup2_stderr(new()?)?;
    IS_DETACHED.store(true, Relaxed);
    Ok(())
}

/// A connection whose far end has crashed takes nothing, and a thread may be waiting to write to it.
fn release_writers(stream: BorrowedFd) -> io::Result<()> {
    let is_pipe = rustix::fs::FileType::from_raw_mode(fstat(stream)?.st_mode).is_fifo();
    if rustix::net::shutdown(stream, rustix::net::Shutdown::Write).is_err()
        && is_pipe
        && let Ok(mut reader) = File::open(lockclock_sys::spool::path_of(stream))
    {
        threads::spawn(move || io::copy(&mut reader, &mut io::sink()));
    }
    Ok(())
}

/// Passes on to a new head what has been kept, and all that follows.
pub fn attach(output: OwnedFd, errors: OwnedFd) -> io::Result<()> {
    let (mut connection, mut complaints) = (io::stdout().lock(), io::stderr().lock());
    let mut missed = [
        File::from(connection.as_fd().try_clone_to_owned()?),
        complaints.as_fd().try_clone_to_owned()?.into(),
    ];
    dup2_stdout(output)?;
    dup2_stderr(errors)?;
    IS_DETACHED.store(false, Relaxed);
    let streams: [&mut dyn Write; 2] = [&mut connection, &mut complaints];
    missed.iter_mut().zip(streams).try_for_each(|(missed, stream)| {
        missed.rewind()?;
        io::copy(missed, stream)?;
        stream.flush()
    })
}
