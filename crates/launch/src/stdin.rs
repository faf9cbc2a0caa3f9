//! The command's standard input, where it is read on the program's behalf and passed on.
//!
//! What the program does not read belongs to whoever reads next, such as a shell's loop. So a file is read without moving
//! its offset, and the first piece of a pipe or socket is only looked at, until the program has taken all of that.

use crate::step_reports::{self, Report};
use crate::threads;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, Mode, OFlags, SeekFrom, fcntl_getfl, fstat, seek, tell};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use rustix::pipe::{SpliceFlags, tee};
use std::io::{self, IsTerminal};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

/// How often a command in the background looks whether it has been brought back.
const BACKGROUND_GAP: Duration = Duration::from_millis(200);

static WAS_CLOSED: AtomicBool = AtomicBool::new(false);

/// Rust opens `/dev/null` in the place of a closed stream before it calls `main`, so this looks sooner.
#[used]
#[unsafe(link_section = ".init_array")]
static LOOK: extern "C" fn() = {
    extern "C" fn look() {
        // SAFETY: it takes no pointer.
        WAS_CLOSED.store(unsafe { libc::fcntl(libc::STDIN_FILENO, libc::F_GETFD) } < 0, Relaxed);
    }
    look
};

/// Whether the command was started without one.
pub fn was_closed() -> bool {
    WAS_CLOSED.load(Relaxed)
}

/// Whether the descriptor is open only for writing, as `nohup` leaves it.
pub fn is_write_only() -> bool {
    fcntl_getfl(io::stdin()).is_ok_and(|flags| flags & OFlags::RWMODE == OFlags::WRONLY)
}

/// Whether reading can succeed at all.
pub fn is_readable() -> bool {
    !is_write_only()
        && fstat(io::stdin()).is_ok_and(|status| !FileType::from_raw_mode(status.st_mode).is_dir())
}

/// Whether it is `/dev/null`. Some programs do otherwise with that than with an empty pipe.
pub fn is_null() -> bool {
    const DEV_NULL: (u32, u32) = (1, 3);
    rustix::fs::fstat(rustix::stdio::stdin()).is_ok_and(|status| {
        rustix::fs::FileType::from_raw_mode(status.st_mode).is_char_device()
            && (rustix::fs::major(status.st_rdev), rustix::fs::minor(status.st_rdev)) == DEV_NULL
    })
}

/// Whether it is a pipe or a socket, which ends when another process does.
pub fn has_producer() -> bool {
    fstat(io::stdin())
        .map(|it| FileType::from_raw_mode(it.st_mode))
        .is_ok_and(|it| it.is_fifo() || it.is_socket())
}

/// For a task of Slurm's whose input is not the job's. `srun` sends its own to every task, at the pace of the slowest.
pub fn drain() {
    if has_producer() {
        // After an error there is nothing more to hold `srun` up.
        threads::spawn(|| {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(1..) = patiently(|| rustix::io::read(io::stdin(), &mut buffer[..])) {}
        });
    }
}

/// Whether reads may take more than the program has asked for, as they must where this command may be lost first.
#[derive(Clone, Copy, PartialEq)]
pub enum Appetite {
    Sparing,
    /// The same, but all that a pipe holds is passed on, and so is its end. The job may outlive this process.
    Peering,
    Eager,
}

/// How the input is being read.
#[derive(Clone, Copy)]
enum Place {
    Untouched,
    /// A file whose offset was at `start`. So many bytes have been given out, from the `first` on.
    File {
        start: u64,
        first: u64,
        given: u64,
    },
    /// So many bytes have been given out, and are still in the pipe or socket.
    Peeked(u64),
    /// What is given out is gone.
    Taken,
}

struct Progress {
    place: Place,
    /// How much the program has read.
    used: u64,
}

static PROGRESS: Mutex<Progress> = Mutex::new(Progress { place: Place::Untouched, used: 0 });
static USED_MORE: Condvar = Condvar::new();

fn progress() -> MutexGuard<'static, Progress> {
    PROGRESS.lock().expect("a panic aborts")
}

/// Has a file given out from its first byte, since the program may seek there. What lies before `start` counts as read.
pub fn give_whole_file(start: u64) {
    *progress() = Progress { place: Place::File { start, first: 0, given: 0 }, used: start };
}

/// Notes how many bytes the program has read in all.
pub fn note_used(bytes: u64) {
    progress().used = bytes;
    USED_MORE.notify_all();
}

/// At the job's end: leaves the input where the program has left off, as far as that can be done.
pub fn leave_rest() -> io::Result<()> {
    let progress = progress();
    let outcome = match progress.place {
        // A script that runs the job in the background may have read on meanwhile.
        Place::File { start, first, .. }
            if first + progress.used == start || tell(io::stdin()) != Ok(start) =>
        {
            Ok(())
        }
        Place::File { first, .. } => seek(io::stdin(), SeekFrom::Start(first + progress.used)).map(drop),
        Place::Peeked(given) => discard(given.min(progress.used)),
        Place::Untouched | Place::Taken => Ok(()),
    };
    // The thread that reads must take no more.
    std::mem::forget(progress);
    Ok(outcome?)
}

/// Takes away bytes that have been looked at, unless another process has taken them.
fn discard(bytes: u64) -> rustix::io::Result<()> {
    let mut buffer = vec![0; bytes.min(rustix::io::ioctl_fionread(io::stdin())?) as usize];
    let mut rest = &mut buffer[..];
    while !rest.is_empty()
        && let count @ 1.. = rustix::io::retry_on_intr(|| rustix::io::read(io::stdin(), &mut *rest))?
    {
        rest = &mut rest[count..];
    }
    Ok(())
}

/// Waits for some input, and gives 0 only at its end. Only one thread may call it.
pub fn read(buffer: &mut [u8], appetite: Appetite) -> io::Result<usize> {
    let count = read_piece(buffer, appetite)?;
    if count == 0 && has_producer() {
        super::signals::let_overtake();
    }
    Ok(count)
}

fn read_piece(buffer: &mut [u8], appetite: Appetite) -> io::Result<usize> {
    let kind = FileType::from_raw_mode(fstat(io::stdin())?.st_mode);
    let mut place = progress().place;
    if let (Place::Untouched, FileType::RegularFile, Ok(start)) = (place, kind, tell(io::stdin())) {
        place = Place::File { start, first: start, given: 0 };
        progress().place = place;
    }
    let (count, place) = match place {
        Place::File { start, first, given } => {
            let count = patiently(|| rustix::io::pread(io::stdin(), &mut *buffer, first + given))?;
            (count, Place::File { start, first, given: given + count as u64 })
        }
        Place::Untouched if appetite != Appetite::Eager && has_producer() => {
            let count = if kind.is_fifo() {
                peek_at_pipe(buffer)?
            } else {
                patiently(|| Ok(recv(io::stdin(), &mut *buffer, RecvFlags::PEEK)?.0))?
            };
            (count, Place::Peeked(count as u64))
        }
        Place::Peeked(given)
            if appetite == Appetite::Peering
                && kind.is_fifo()
                && let Some(count) = peek_beyond(given, buffer)? =>
        {
            (count, Place::Peeked(given + count as u64))
        }
        Place::Peeked(given) => {
            let mut progress =
                USED_MORE.wait_while(progress(), |it| it.used < given).expect("a panic aborts");
            progress.place = Place::Taken;
            step_reports::report(&Report::InputTaken);
            discard(given)?;
            drop(progress);
            return read_piece(buffer, appetite);
        }
        Place::Untouched | Place::Taken => {
            if matches!(place, Place::Untouched) && step_reports::has_commands_streams() {
                step_reports::report(&Report::InputTaken);
            }
            let (stdin, terminal) = (io::stdin(), own_terminal());
            let source = terminal.as_ref().map_or(stdin.as_fd(), AsFd::as_fd);
            (patiently(|| rustix::io::read(source, &mut *buffer))?, Place::Taken)
        }
    };
    progress().place = place;
    Ok(count)
}

/// A descriptor of standard input whose reads do not wait, if that is the command's terminal.
///
/// A line goes to whoever has first begun to wait in `read`. That must be the program, if it asks `/dev/tty` for a password.
fn own_terminal() -> Option<OwnedFd> {
    // SAFETY: neither takes a pointer. Both give 0 for a session that has begun in another process namespace.
    let is_own = unsafe { libc::tcgetsid(libc::STDIN_FILENO) == libc::getsid(0) };
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    is_own.then(|| rustix::fs::open("/dev/tty", flags, Mode::empty()).ok()).flatten()
}

/// Looks at what follows the `given` bytes in the pipe, or finds its end. Gives nothing once the program has taken those.
fn peek_beyond(given: u64, buffer: &mut [u8]) -> io::Result<Option<usize>> {
    const LOOK_GAP: Duration = Duration::from_millis(10);
    loop {
        let stdin = io::stdin();
        let mut ends = [PollFd::new(&stdin, PollFlags::empty())];
        let has_ended = poll(&mut ends, Some(&Default::default())) == Ok(1);
        let held = rustix::io::ioctl_fionread(&stdin)?;
        if held > given {
            // A pipe that has been widened may hold more than one look shows.
            let mut all = vec![0; held.min(given + buffer.len() as u64) as usize];
            let count = peek_at_pipe(&mut all)?;
            if let Some(new @ [_, ..]) = all.get(given as usize..count) {
                buffer[..new.len()].copy_from_slice(new);
                return Ok(Some(new.len()));
            }
        } else if has_ended {
            return Ok(Some(0));
        }
        let is_unused = |it: &mut Progress| it.used < given;
        if !USED_MORE
            .wait_timeout_while(progress(), LOOK_GAP, is_unused)
            .expect("a panic aborts")
            .1
            .timed_out()
        {
            return Ok(None);
        }
    }
}

/// For a command whose task has left the job while it looked at the input: leaves that where the program has left off.
pub(crate) fn move_on(used: u64) -> io::Result<()> {
    match has_producer() {
        true => Ok(discard(used)?),
        false if tell(io::stdin()).is_ok() => Ok(seek(io::stdin(), SeekFrom::Start(used)).map(drop)?),
        false => Ok(()),
    }
}

/// Notes how far the program has come in the input of another machine's task.
pub fn note_used_elsewhere(bytes: u64) {
    step_reports::report(&Report::InputAt(bytes));
}

fn peek_at_pipe(buffer: &mut [u8]) -> io::Result<usize> {
    let (mut reader, writer) = io::pipe()?;
    let count = patiently(|| tee(io::stdin(), &writer, buffer.len(), SpliceFlags::empty()))?;
    io::Read::read_exact(&mut reader, &mut buffer[..count]).map(|()| count)
}

/// Makes a read until it gives something.
///
/// The program may never want what is read here. So a command in the background must not be stopped for reading its
/// terminal: it waits until it is in the foreground again.
fn patiently(mut read: impl FnMut() -> rustix::io::Result<usize>) -> io::Result<usize> {
    let is_terminal = io::stdin().is_terminal();
    if is_terminal {
        refuse_to_stop();
    }
    loop {
        match read() {
            Err(Errno::INTR) => {}
            Err(Errno::AGAIN) => match poll(&mut [PollFd::new(&io::stdin(), PollFlags::IN)], None) {
                Ok(_) | Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            },
            // A terminal that has hung up gives this once, and then its end.
            Err(Errno::IO) if is_terminal => std::thread::sleep(BACKGROUND_GAP),
            outcome => return Ok(outcome?),
        }
    }
}

/// Blocks `SIGTTIN` in this thread, so that a read from the background fails instead.
fn refuse_to_stop() {
    // SAFETY: the set is initialised before it is used, and only this thread's mask changes.
    unsafe {
        let mut set = std::mem::zeroed();
        libc::sigemptyset(&raw mut set);
        libc::sigaddset(&raw mut set, libc::SIGTTIN);
        libc::pthread_sigmask(libc::SIG_BLOCK, &raw const set, std::ptr::null_mut());
    }
}
