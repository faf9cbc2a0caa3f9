//! How a process becomes a worker: at its first call, it takes up the line that its node left for it.

use super::driver::Driver;
use super::memory::SharedMemory;
use super::{exit, fatal, privately, signals, space};
use lockclock_protocol::job::Welcome;
use lockclock_sys::channel::{LINE_VARIABLE, Line};
use lockclock_sys::pages::Mechanism;
use lockclock_sys::stack::Stack;
use rustix::process::{Pid, Signal, getpid, set_parent_process_death_signal};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};

pub(super) struct Runtime {
    pub welcome: Welcome,
    pub driver: Mutex<Driver>,
    pub mechanism: Mechanism,
    /// For calls made on a shared stack.
    pub stack: Stack,
    /// Tells the worker from a child of `vfork`, which has the same memory.
    pub process: Pid,
}

static RUNTIME: OnceLock<Runtime> = OnceLock::new();
static FORKED: AtomicBool = AtomicBool::new(false);

/// What the node told this worker. Joins the job, if this process has not yet.
pub fn welcome() -> &'static Welcome {
    &runtime().welcome
}

/// Whether this process is a worker. Until it is, the runtime leaves it entirely alone.
pub fn joined() -> bool {
    RUNTIME.get().is_some() && !FORKED.load(Relaxed)
}

pub(super) fn runtime() -> &'static Runtime {
    if FORKED.load(Relaxed) {
        fatal(format_args!("a child made by fork is no part of the job, and cannot use its shared memory"));
    }
    RUNTIME.get().unwrap_or_else(|| privately(|| RUNTIME.get_or_init(join)))
}

fn join() -> Runtime {
    let Ok(description) = std::env::var(LINE_VARIABLE) else {
        let program = std::env::args_os().next().unwrap_or_else(|| "PROGRAM".into());
        fatal(format_args!("start this program with `lockclock run --ranks N -- {}`", program.display()));
    };
    set_up(&description).unwrap_or_else(|error| fatal(format_args!("cannot join the job: {error}")))
}

fn set_up(description: &str) -> io::Result<Runtime> {
    // SAFETY: the node left those descriptors for this, and it happens once.
    let mut line = unsafe { Line::inherit(description) }?;
    // The node has asked the same for its own child, but that may be a script which started us.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let welcome: Welcome = loop {
        let ticket = line.news().ticket();
        match line.receive().map_err(io::Error::other)? {
            Some(welcome) => break welcome,
            None => ticket.wait(None),
        }
    };
    let memory = SharedMemory::new(&welcome.job)?;
    signals::take_over()?;
    exit::watch();
    // SAFETY: the handler only stores to atomics.
    unsafe { libc::pthread_atfork(None, None, Some(disown)) };
    Ok(Runtime {
        mechanism: memory.mechanism(),
        driver: Mutex::new(Driver::new(&welcome, line, memory)),
        welcome,
        stack: Stack::new()?,
        process: getpid(),
    })
}

extern "C" fn disown() {
    FORKED.store(true, Relaxed);
    space::clear();
}
