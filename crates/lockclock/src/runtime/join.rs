//! How a process becomes a worker: at its first call, it takes up the line that its node left for it.

use super::driver::{Driver, take_line};
use super::fatal::fatal;
use super::inside::privately;
use super::memory::SharedMemory;
use super::state::{RUNTIME, Runtime, disown};
use super::{alarm, fault, handlers, lookahead, signals};
use lockclock_memory::Image;
use lockclock_sys::address_space;
use lockclock_sys::channel::LINE_VARIABLE;
use lockclock_sys::stack::Stack;
use rustix::process::getpid;
use std::io;
use std::sync::Mutex;

/// Joins the job, if this process has not yet.
pub(super) fn ensure() {
    if RUNTIME.get().is_none() {
        privately(|| RUNTIME.get_or_init(join));
    }
}

fn join() -> Runtime {
    let Ok(description) = std::env::var(LINE_VARIABLE) else {
        let program = std::env::args_os().next().unwrap_or_else(|| "PROGRAM".into());
        fatal(format_args!("start this program with `lockclock run --ranks N -- {}`", program.display()));
    };
    address_space::lift_limits();
    set_up(&description).unwrap_or_else(|error| {
        let obstacle = (error.kind() == io::ErrorKind::OutOfMemory).then(address_space::obstacle);
        fatal(format_args!("cannot join the job: {error}{}", obstacle.unwrap_or_default()))
    })
}

fn set_up(description: &str) -> io::Result<Runtime> {
    let (line, image, welcome) = take_line(description)?;
    let clock_words = std::ptr::from_ref(image.clock_words()).cast_mut().into();
    let memory = SharedMemory::new(&welcome.job, image)?;
    if welcome.job.outlives_workers() {
        lookahead::find_libc();
    }
    super::prologue::find_vdso();
    signals::take_over(fault::handle, handlers::run, handlers::after_jump)?;
    // SAFETY: the handler only stores to atomics.
    unsafe { libc::pthread_atfork(None, None, Some(disown)) };
    // SAFETY: this one only stores to thread-local data.
    unsafe { libc::pthread_atfork(None, None, Some(alarm::forget)) };
    Ok(Runtime {
        offer: std::ptr::from_ref(line.offer()).cast_mut().into(),
        news: std::ptr::from_ref(line.news()).cast_mut().into(),
        clock_words,
        driver: Mutex::new(Driver::new(&welcome, line, memory)),
        welcome,
        stack: Stack::new()?,
        process: getpid().as_raw_pid().into(),
    })
}
