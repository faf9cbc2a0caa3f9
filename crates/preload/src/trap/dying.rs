//! A program that a signal kills first flushes, and writes its mappings back. Natively it would wait for nobody, so it gives up
//! on a reader that takes nothing, and on a machine that has frozen.

use lockclock::runtime;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

/// For how many looks in a row its output may be full, and it may be idle.
const LOOKS_UNREAD: u32 = 30;
const LOOKS_IDLE: u32 = 80;
/// It is idle if it has used less of the processor since the last look.
const LEAST_WORK: Duration = Duration::from_millis(10);

/// What the thread that looks in `main`'s process has seen of that.
#[derive(Default)]
pub struct Dying {
    unread: u32,
    idle: u32,
    used: Duration,
}

impl Dying {
    pub fn look(&mut self) {
        let Some(signal) = runtime::fatal_request() else { return };
        let used = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("it is not negative");
        let work = used.saturating_sub(std::mem::replace(&mut self.used, used));
        self.idle = if work < LEAST_WORK { self.idle + 1 } else { 0 };
        self.unread = if is_output_full() { self.unread + 1 } else { 0 };
        if self.idle > LOOKS_IDLE || self.unread > LOOKS_UNREAD {
            runtime::die(signal);
        }
    }
}

fn is_output_full() -> bool {
    let is_full =
        |stream| poll(&mut [PollFd::new(&stream, PollFlags::OUT)], Some(&Timespec::default())) == Ok(0);
    [rustix::stdio::stdout(), rustix::stdio::stderr()].into_iter().any(is_full)
}
