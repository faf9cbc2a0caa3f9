//! Whether other programs want the cores that a job counts on.
//!
//! Spinning pays only on a core that nobody else wants. So a node watches how long it waits for a core. That alone
//! proves little, since the job's own tasks take turns too, and a virtual machine piles them up beside idle cores.
//! The machine is *crowded* if the node waits, and more tasks can run than both the cores and the job account for.

use lockclock_protocol::Time;
use procfs_core::process::Schedstat;
use procfs_core::{FromRead, LoadAverage};
use std::time::Duration;

/// The time between two looks.
const SPAN: Duration = Duration::from_millis(50);
/// A node is kept waiting if it has waited for a core for more than this part of the time that it has had one.
const WAITING_PART: u32 = 5;
/// So many crowded looks in a row make a crowd, and so many others in a row end it.
const LOOKS_TO_BEGIN: u32 = 2;
const LOOKS_TO_END: u32 = 10;

/// What the scheduler says of this thread and its machine.
#[derive(Clone, Copy, Default)]
struct Look {
    ran: Duration,
    waited: Duration,
    runnable: usize,
}

impl Look {
    /// `None` if the kernel keeps no such figures, or no descriptor is free.
    fn take() -> Option<Self> {
        let thread = Schedstat::from_file("/proc/thread-self/schedstat").ok()?;
        Some(Self {
            ran: Duration::from_nanos(thread.sum_exec_runtime),
            waited: Duration::from_nanos(thread.run_delay),
            runnable: LoadAverage::from_file("/proc/loadavg").ok()?.cur as usize,
        })
    }
}

/// One node's experience of its machine.
#[derive(Default)]
pub struct Crowd {
    is_there: bool,
    /// The looks in a row that have said otherwise.
    doubts: u32,
    last: Look,
    next_look: Option<Time>,
}

impl Crowd {
    pub fn is_there(&self) -> bool {
        self.is_there
    }

    /// `explained` tasks may be runnable without a crowd.
    pub fn look_if_due(&mut self, explained: usize, now: Time) {
        if self.next_look.is_none_or(|due| now >= due) {
            self.next_look = Some(now + SPAN);
            if let Some(look) = Look::take() {
                self.handle_look(look, explained);
            }
        }
    }

    fn handle_look(&mut self, look: Look, explained: usize) {
        let last = std::mem::replace(&mut self.last, look);
        let is_kept_waiting = (look.waited - last.waited) * WAITING_PART > look.ran - last.ran;
        let is_crowded = is_kept_waiting && look.runnable > explained;
        self.doubts = if is_crowded == self.is_there { 0 } else { self.doubts + 1 };
        if self.doubts == if self.is_there { LOOKS_TO_END } else { LOOKS_TO_BEGIN } {
            (self.is_there, self.doubts) = (is_crowded, 0);
            tracing::debug!(is_crowded, look.runnable, "the machine's load has changed");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXPLAINED: usize = 8;

    fn after(crowd: &mut Crowd, looks: u32, waited_ms: u64, runnable: usize) -> bool {
        for _ in 0..looks {
            let ran = crowd.last.ran + Duration::from_millis(25);
            let waited = crowd.last.waited + Duration::from_millis(waited_ms);
            crowd.handle_look(Look { ran, waited, runnable }, EXPLAINED);
        }
        crowd.is_there()
    }

    #[test]
    fn the_jobs_own_tasks_are_no_crowd() {
        assert!(!after(&mut Crowd::default(), 100, 25, EXPLAINED));
    }

    #[test]
    fn nor_are_tasks_on_other_cores() {
        assert!(!after(&mut Crowd::default(), 100, 1, 100));
    }

    #[test]
    fn a_crowd_comes_and_goes_only_if_it_lasts() {
        let crowd = &mut Crowd::default();
        assert!(!after(crowd, LOOKS_TO_BEGIN - 1, 25, 100) && !after(crowd, 1, 0, 1));
        assert!(after(crowd, LOOKS_TO_BEGIN, 25, 100));
        assert!(after(crowd, LOOKS_TO_END - 1, 0, 1) && after(crowd, 1, 25, 100));
        assert!(!after(crowd, LOOKS_TO_END, 0, 1));
    }
}
