//! Tells a process that ran out of memory from one that failed in another way.

use crate::threads;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

/// The exit status of this command, in any of its roles, when it cannot allocate: `EX_OSERR`.
pub const EXHAUSTED: i32 = 71;
/// What to do about it.
pub const REMEDY: &str = "use more machines, or raise the memory limit";

/// A large process may take so long to die. A kill is remembered for between once and twice that.
const DYING_TIME: Duration = Duration::from_secs(6);

/// The count of kills that are too old to be the cause of a death that is noticed now.
static OLD_KILLS: LazyLock<Arc<AtomicU64>> = LazyLock::new(|| {
    let old = Arc::new(AtomicU64::new(kills()));
    let own = old.clone();
    // Without a free thread, every kill since the start counts.
    let _is_watched = threads::spawn_within(Duration::ZERO, move || {
        loop {
            let count = kills();
            std::thread::sleep(DYING_TIME);
            own.store(count, Relaxed);
        }
    });
    old
});

/// Begins to count. Do that before starting what may be killed.
pub fn watch() {
    LazyLock::force(&OLD_KILLS);
}

/// Whether the kernel has just killed a process of this machine's for want of memory.
pub fn has_struck() -> bool {
    kills() > OLD_KILLS.load(Relaxed)
}

fn kills() -> u64 {
    let counters = std::fs::read_to_string("/proc/vmstat").unwrap_or_default();
    counters.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok()).unwrap_or(0)
}
