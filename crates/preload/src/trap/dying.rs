//! A program that a signal kills first flushes, and writes its mappings back. Natively it would wait for nobody, so it gives up
//! on a reader that takes nothing, and on a machine that has frozen.

use crate::base::context::Flag;
use crate::base::signals::programs_thread;
use lockclock::runtime;
use lockclock_sys::descriptor::{is_output_full, widen_output};
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

/// For how many looks in a row its output may be full, and it may be idle.
const LOOKS_UNREAD: u32 = 30;
const LOOKS_IDLE: u32 = 80;
/// It is idle if it has used less of the processor since the last look.
const LEAST_WORK: Duration = Duration::from_millis(10);

/// The room that its last output is given, in each look that finds none.
const ROOM_PER_LOOK: usize = 32 << 10;
const MOST_ROOM: usize = 256 << 10;

/// Whether this process's thread is ending the program by `_exit` or a signal.
pub static IS_SUDDEN: Flag = Flag::new();

/// What the thread that looks in `main`'s process has seen of that.
#[derive(Default)]
pub struct Dying {
    unread: u32,
    idle: u32,
    used: Duration,
    faults: u64,
}

impl Dying {
    pub fn look(&mut self) {
        let request = runtime::fatal_request();
        let is_ending = IS_SUDDEN.get() || request.is_some();
        self.unread = if is_ending && is_output_full() { self.unread + 1 } else { 0 };
        if self.unread > 0 {
            widen_output(MOST_ROOM.min(self.unread as usize * ROOM_PER_LOOK));
        }
        let Some(signal) = request else { return };
        let used = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("it is not negative");
        let work = used.saturating_sub(std::mem::replace(&mut self.used, used));
        self.idle = if work < LEAST_WORK && !self.is_writing_back() { self.idle + 1 } else { 0 };
        if self.idle > LOOKS_IDLE || self.unread > LOOKS_UNREAD {
            runtime::die(signal);
        }
    }

    /// Whether the program's thread has touched a new page since the last look, or waits for a disk. A slow network or disk makes it look idle.
    fn is_writing_back(&mut self) -> bool {
        /// Counted from the state, in proc(5).
        const FAULTS: usize = 7;
        let status = std::fs::read_to_string(format!("/proc/self/task/{}/stat", programs_thread()));
        let status = status.unwrap_or_default();
        let fields = Vec::from_iter(status.rsplit(") ").take(1).flat_map(|it| it.split(' ')));
        let faults = fields.get(FAULTS).and_then(|it| it.parse().ok()).unwrap_or(0);
        std::mem::replace(&mut self.faults, faults) != faults || fields[0] == "D"
    }
}
