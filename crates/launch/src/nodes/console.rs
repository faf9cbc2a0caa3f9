//! The launcher's own standard output and error, where the workers' lines end up.

use super::output::Stream;
use crate::event::{Event, Interrupted};
use crate::signals;
use crate::step_reports;
use crate::terminal::say;
use lockclock_node::claim;
use lockclock_protocol::job::Ending;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, fstat};
use signal_hook::consts::SIGPIPE;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::fd::{AsFd, FromRawFd};
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

static HAS_DROPPED: AtomicBool = AtomicBool::new(false);

/// Writes to standard output, and tells whether it could. A failure is explained, unless the reader has merely left.
pub fn write_output(bytes: &[u8]) -> bool {
    // The standard library would write an unfinished line by itself, which takes a second place in a pipe.
    let _turn = io::stdout().lock();
    // SAFETY: it stays open, and is not closed here.
    let file = std::mem::ManuallyDrop::new(unsafe { File::from_raw_fd(libc::STDOUT_FILENO) });
    let result = match step_reports::has_commands_streams() && !is_file() {
        true => step_reports::atomic_pieces(bytes).try_for_each(|it| super::layout::write(&file, it)),
        false => super::layout::write(&file, bytes),
    };
    if let Err(error) = &result
        && error.kind() != ErrorKind::BrokenPipe
    {
        say(format_args!("cannot write the program's output: {error}"));
    }
    result.is_ok()
}

/// Whether output that cannot be written is to be dropped. The signal that has ended its reader, or its terminal, has reached the
/// program too, which may be saving its work.
pub fn outlives_reader() -> bool {
    let drops = signals::is_asked_to_end() && !is_file();
    HAS_DROPPED.fetch_or(drops, Relaxed);
    drops
}

/// Keeps a job that has dropped any from ending well.
pub fn admit_loss(ending: &mut Ending) {
    if HAS_DROPPED.load(Relaxed) && ending.status == 0 {
        say(
            "the program has ended with 0, but some of its output is lost, since the reader of that had gone",
        );
        ending.status = Interrupted(SIGPIPE).status();
    }
}

fn is_file() -> bool {
    fstat(io::stdout()).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file())
}

/// Why not all of some output has been written.
pub enum Cut {
    /// Its reader has gone, or its disk is full, after so many bytes.
    Broken(usize),
    /// The job is stopping, and the reader has taken only so many bytes.
    Stalled(usize),
}

/// The same, but before each wait for the reader of a pipe, `note` is told how many bytes are out. Once the job `is_stopping`, a
/// reader that takes nothing is given up.
pub fn write_output_in_steps(
    bytes: &[u8],
    note: impl Fn(usize),
    is_stopping: impl Fn() -> bool,
) -> Result<(), Cut> {
    /// A pipe that has any room takes so many at once.
    const STEP_BYTES: usize = libc::PIPE_BUF;
    const PATIENCE_SECONDS: i64 = 2;
    // Any other error in waiting shows again in the write.
    let has_room = |tv_sec| {
        let patience = Timespec { tv_sec, tv_nsec: 0 };
        !matches!(
            poll(&mut [PollFd::new(&io::stdout(), PollFlags::OUT)], Some(&patience)),
            Ok(0) | Err(rustix::io::Errno::INTR)
        )
    };
    let step_bytes = if is_file() { usize::MAX } else { STEP_BYTES };
    let write_step = |count, step: &[u8]| {
        if !has_room(0) {
            note(count);
            while let was_stopping = is_stopping()
                && !has_room(PATIENCE_SECONDS)
            {
                if was_stopping {
                    return Err(Cut::Stalled(count));
                }
            }
        }
        write_output(step).then_some(count + step.len()).ok_or(Cut::Broken(count))
    };
    bytes.chunks(step_bytes).try_fold(0, write_step).map(drop)
}

/// Makes what has been written to standard output durable, if that is a file. An error says why the job must stop.
pub fn sync_output() -> Result<(), String> {
    static IS_NAMED_ON_DISK: AtomicBool = AtomicBool::new(false);
    let sync = || {
        let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        if !file.metadata()?.is_file() {
            return Ok(());
        }
        claim::sync(&file)?;
        // The shell may just have made the file. If its directory cannot be opened here, nothing can be done for that.
        let directory = || File::open(std::fs::read_link("/proc/self/fd/1").ok()?.parent()?).ok();
        let directory = if IS_NAMED_ON_DISK.swap(true, Relaxed) { None } else { directory() };
        directory.as_ref().map_or(Ok(()), claim::sync)
    };
    sync().map_err(|error: io::Error| format!("the program's output cannot be synced to its disk: {error}"))
}

/// Shows the workers' output.
pub struct Console {
    events: Sender<Event>,
    /// When the last write ended. It is locked during a write.
    written: Mutex<Instant>,
}

impl Console {
    pub fn new(events: Sender<Event>) -> Self {
        Self { events, written: Mutex::new(Instant::now()) }
    }

    /// Waits for as long as the reader does. Output that cannot be written ends the job, as a broken pipe would.
    pub fn write(&self, stream: Stream, bytes: &[u8]) {
        let mut written = self.written.lock().expect("a panic aborts");
        match stream {
            Stream::Out if !write_output(bytes) && !outlives_reader() => {
                drop(self.events.send(Event::Signal(SIGPIPE)))
            }
            Stream::Out => {}
            Stream::Err if step_reports::has_commands_streams() => {
                drop(step_reports::atomic_pieces(bytes).try_for_each(|it| io::stderr().write_all(it)))
            }
            Stream::Err => drop(io::stderr().write_all(bytes)),
        }
        *written = Instant::now();
    }

    /// How long it is since anything was being written.
    pub fn idle(&self) -> Duration {
        self.written.try_lock().map_or(Duration::ZERO, |written| written.elapsed())
    }
}
