//! The children that a program has left running. The command returns without them, as the program would have.
//!
//! They still write to the job's sockets, so processes are left behind that show that. Where the output travels over a
//! connection, the far end becomes a [`send`]er, and the head leaves a process that will [`show`] what comes.

use super::output::Stream;
use crate::terminal::say;
use crate::threads;
use lockclock_node::control;
use lockclock_sys::descendants::{children, children_of, end_descendants, numbered};
use lockclock_sys::spool::{is_for_errors, is_spool, path_of};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FallocateFlags, OFlags, fallocate};
use rustix::process::{Pid, getpid};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::fs::{self, File};
use std::io::{self, PipeReader, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::thread;
use std::time::Duration;

/// The hidden subcommands.
pub const SEND_COMMAND: &str = "send-rest";
pub const SHOW_COMMAND: &str = "show-rest";
pub const HOLD_COMMAND: &str = "hold-input";
pub const ANSWER_COMMAND: &str = "answer-calls";
const PIECE_BYTES: usize = 64 << 10;
const SPOOL_POLL: Duration = Duration::from_secs(1);

/// Those of one machine.
pub struct Leftovers {
    /// Where their output and their errors come, unless both streams are one or none of them has those open.
    pub sockets: Vec<(Stream, OwnedFd)>,
    /// This process's children from before the job.
    pub strangers: Vec<Pid>,
}

/// The last message of a far end that leaves some.
#[derive(Serialize, Deserialize)]
pub struct Farewell {
    /// Their ids. On the head's own machine it is about to adopt them.
    pub processes: Vec<i32>,
    /// Whether a [`send`]er follows on the connection.
    pub has_output: bool,
}

impl Leftovers {
    fn processes(&self) -> Vec<i32> {
        children().into_iter().filter(|it| !self.strangers.contains(it)).map(Pid::as_raw_pid).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.sockets.is_empty() && self.processes().is_empty()
    }

    /// Kills them, since the job has not ended well after all.
    pub fn end(self) {
        end_descendants(&self.strangers);
    }

    /// Has their output shown on this process's own streams.
    pub fn show_here(self) {
        for (stream, socket) in self.sockets {
            let place = if stream == Stream::Out { Stdio::from(io::stdout()) } else { io::stderr().into() };
            if is_spool(socket.as_fd()) || is_for_errors(socket.as_fd()) {
                // `cat` would stop at its present end.
                let mut sender = own_command(SEND_COMMAND);
                match stream {
                    Stream::Out => sender.stdin(socket).stderr(Stdio::null()),
                    Stream::Err => sender.stdin(Stdio::null()).stderr(socket),
                };
                sender.stdout(Stdio::piped());
                leave(&mut sender).and_then(|it| it.stdout).into_iter().for_each(leave_to_show);
            } else {
                leave(outlasting("cat").stdin(socket).stdout(place).stderr(Stdio::null()));
            }
        }
    }

    /// Tells the head of them, in a `message`. If they may yet write, this process then becomes their sender, which
    /// frees all that it holds, such as its ports.
    pub fn send_on<M: Serialize>(self, message: fn(Farewell) -> M) -> io::Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        // No other thread may speak after that.
        let mut connection = std::mem::ManuallyDrop::new(io::stdout().lock());
        let has_output = !self.sockets.is_empty();
        control::send(&mut *connection, &message(Farewell { processes: self.processes(), has_output }))?;
        if !has_output {
            return Ok(());
        }
        let mut sender = own_command(SEND_COMMAND);
        sender.stdin(Stdio::null()).stderr(File::open("/dev/null")?);
        for (stream, socket) in self.sockets {
            if stream == Stream::Out {
                sender.stdin(socket)
            } else {
                sender.stderr(socket)
            };
        }
        Err(sender.exec())
    }
}

/// Whether more may yet be written to a pipe, and a descendant of this process has it open.
pub fn is_awaiting_input(pipe: &PipeReader, strangers: &[Pid]) -> bool {
    let name = name_of(pipe);
    let holds = |process| entries(process, "fd").any(|file| leads_to(&file, &name));
    let mut state = [PollFd::new(pipe, PollFlags::IN)];
    let is_complete =
        poll(&mut state, Some(&Timespec::default())).is_ok() && state[0].revents().contains(PollFlags::HUP);
    !is_complete && any_descendant(strangers, &holds)
}

/// Whether a descendant of this process has a spool open.
pub fn is_held(spool: BorrowedFd, strangers: &[Pid]) -> bool {
    // One look can miss a process whose parent is just ending.
    (0..2).any(|_| any_descendant(strangers, &|process| holds(process, spool)))
}

fn holds(process: Pid, spool: BorrowedFd) -> bool {
    fs::read_link(path_of(spool)).is_ok_and(|name| entries(process, "fd").any(|file| leads_to(&file, &name)))
}

/// Whether this is a spool, and another process may yet write to it.
fn may_grow(file: BorrowedFd) -> bool {
    let others = || numbered(c"/proc").into_iter().filter_map(Pid::from_raw).filter(|&it| it != getpid());
    (is_spool(file) || is_for_errors(file)) && (0..2).any(|_| others().any(|process| holds(process, file)))
}

/// Whether a descendant of this process waits in a call that reads a pipe.
pub fn is_being_read(pipe: &PipeReader, strangers: &[Pid]) -> bool {
    fn file_read_by(thread: &Path) -> Option<PathBuf> {
        // The thread may have ended, or be running.
        let call = fs::read_to_string(thread.join("syscall")).ok()?;
        let mut words = call.split(' ');
        let number = words.next()?.parse().ok()?;
        let file = u64::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok()? as u32;
        let reads = [libc::SYS_read, libc::SYS_readv, libc::SYS_splice].contains(&number);
        reads.then(|| thread.join(format!("fd/{file}")))
    }
    let name = name_of(pipe);
    any_descendant(strangers, &|process| {
        entries(process, "task").filter_map(|thread| file_read_by(&thread)).any(|file| leads_to(&file, &name))
    })
}

fn any_descendant(strangers: &[Pid], test: &dyn Fn(Pid) -> bool) -> bool {
    fn any(process: Pid, test: &dyn Fn(Pid) -> bool) -> bool {
        test(process) || children_of(process).into_iter().any(|child| any(child, test))
    }
    children().into_iter().any(|child| !strangers.contains(&child) && any(child, test))
}

/// A process that cannot be looked into has ended, or has become another user's.
fn entries(process: Pid, folder: &str) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(format!("/proc/{process}/{folder}")).into_iter().flatten().flatten().map(|it| it.path())
}

fn name_of(pipe: &PipeReader) -> PathBuf {
    format!("pipe:[{}]", rustix::fs::fstat(pipe).expect("it is open").st_ino).into()
}

fn leads_to(link: &Path, name: &Path) -> bool {
    fs::read_link(link).is_ok_and(|it| it == name)
}

/// Leaves a process that will [`hold`] a pipe open for writing, so that no child takes our going for the input's end.
pub fn leave_to_hold(pipe: &PipeReader) -> io::Result<()> {
    let writer = File::options().write(true).open(format!("/proc/self/fd/{}", pipe.as_raw_fd()))?;
    own_command(HOLD_COMMAND).stdin(writer).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(drop)
}

/// Leaves a process that copies a file to standard output. It ends when the reader goes, so it must not be a reader itself.
pub fn leave_to_copy(file: File) -> io::Result<()> {
    let is_reader = rustix::fs::fcntl_getfl(io::stdout())?.contains(OFlags::RDWR)
        && rustix::fs::FileType::from_raw_mode(rustix::fs::fstat(io::stdout())?.st_mode).is_fifo();
    let output = if is_reader {
        File::options().write(true).open("/proc/self/fd/1")?.into()
    } else {
        Stdio::inherit()
    };
    outlasting("cat").stdin(file).stdout(output).stderr(Stdio::null()).spawn().map(drop)
}

/// Waits until nobody can read the pipe whose writing end is descriptor 0.
pub fn hold() -> anyhow::Result<u8> {
    rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&io::stdin(), PollFlags::empty())], None))?;
    Ok(0)
}

/// Leaves a process that will [`answer`] the calls of children that have been watched.
pub fn leave_to_answer(listener: BorrowedFd) {
    let mut command = own_command(ANSWER_COMMAND);
    command.stdout(Stdio::null()).stderr(Stdio::null());
    if let Err(error) = listener.try_clone_to_owned().and_then(|it| command.stdin(it).spawn()) {
        say(format_args!(
            "the program's children will not be able to open or lock files, or to run programs, any more: {error}"
        ));
    }
}

/// Lets every call proceed that comes to the listener which is descriptor 0, but a lock on a stand-in. It outlives any signal that those children may.
pub fn answer() -> anyhow::Result<u8> {
    // SAFETY: all ones is a valid set, and nothing here uses the descriptors that the job's command was given.
    unsafe {
        let all: libc::sigset_t = std::mem::transmute([u8::MAX; size_of::<libc::sigset_t>()]);
        libc::sigprocmask(libc::SIG_BLOCK, &all, std::ptr::null_mut());
        lockclock_sys::descriptor::passed_on().for_each(|it| rustix::io::close(it.as_raw_fd()));
    }
    let listener = lockclock_sys::watcher::Listener::new(io::stdin().as_fd().try_clone_to_owned()?);
    listener
        .answer_all(|call| lockclock_sys::stand_in::is_locked_by(call).then_some(rustix::io::Errno::NOLCK));
    Ok(0)
}

fn own_command(subcommand: &str) -> Command {
    let mut command = outlasting("/proc/self/exe");
    command.arg0("lockclock").arg(subcommand);
    command
}

/// A program that outlives the job, and so has nobody to leave signals to.
fn outlasting(program: &str) -> Command {
    let mut command = Command::new(program);
    let take_signals = || {
        lockclock_sys::user_signal::block_only(&[]);
        Ok(())
    };
    // SAFETY: between fork and exec it only makes system calls.
    unsafe { command.pre_exec(take_signals) };
    command
}

fn leave(command: &mut Command) -> Option<Child> {
    let started = command.spawn();
    let explain = |error| {
        say(format_args!(
            "the output of the program's children will be lost: cannot start {command:?} ({error})"
        ))
    };
    started.map_err(explain).ok()
}

/// At the head: has the rest of a connection shown, which a [`Farewell`] has announced.
pub fn leave_to_show(connection: ChildStdout) {
    leave(own_command(SHOW_COMMAND).stdin(connection));
}

/// Sends the head the output that it reads on descriptor 0, and the errors that it reads on descriptor 2.
pub fn send() -> anyhow::Result<u8> {
    fn copy(socket: impl AsFd, stream: Stream) -> io::Result<()> {
        let mut buffer = vec![0; PIECE_BYTES];
        loop {
            let may_grow = may_grow(socket.as_fd());
            while let count @ 1.. = rustix::io::retry_on_intr(|| rustix::io::read(&socket, &mut buffer[..]))?
            {
                control::send(io::stdout().lock(), &(stream, ByteBuf::from(&buffer[..count])))?;
            }
            if !may_grow {
                return Ok(());
            }
            if let sent @ 1.. = rustix::fs::tell(&socket)? {
                fallocate(&socket, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, sent)?;
            }
            thread::sleep(SPOOL_POLL);
        }
    }
    let errors = threads::spawn(|| copy(io::stderr(), Stream::Err));
    let outcome = copy(io::stdin(), Stream::Out).and_then(|()| errors.join().expect("a panic aborts"));
    // There is nowhere to tell of a failure. The children find their output closed.
    Ok(u8::from(outcome.is_err()))
}

/// Shows what a [`send`]er says on standard input.
pub fn show() -> anyhow::Result<u8> {
    for (stream, bytes) in control::messages::<(Stream, ByteBuf)>(io::stdin()) {
        match stream {
            Stream::Out if !super::console::write_output(&bytes) => return Ok(1),
            Stream::Out => {}
            // There is nowhere to tell of a failure to write errors.
            Stream::Err => drop(io::stderr().write_all(&bytes)),
        }
    }
    Ok(0)
}
