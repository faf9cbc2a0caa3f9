//! How much memory the machine lacks of what is to stay free. A control group's limit counts as the machine's size.

use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::Time;
use std::fs::read_to_string;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A thread fills some tens of megabytes in this time.
const GAP: Duration = Duration::from_millis(20);
/// A look holds up the node, and with it every lock that is there. So a machine with much to spare is looked at only as
/// often as that could be used up at this rate, in bytes a second, and at least this often.
const FASTEST_FILL: f64 = 32e9;
const LONGEST_GAP: Duration = Duration::from_millis(500);
/// Unless the user has said, one part in this many of the memory is to stay free.
const FREE_SHARE: u64 = 16;
const GROUPS: &str = "/sys/fs/cgroup";

/// Looks at the memory that this process could still have.
pub struct Gauge {
    keep_free: Option<u64>,
    /// The control groups around this process that have a limit, each with that limit.
    groups: Vec<(PathBuf, u64)>,
    due: Time,
}

impl Gauge {
    /// So many bytes are to stay free, or else a share of all.
    pub fn new(keep_free: Option<u64>) -> Self {
        let listed = read_to_string("/proc/self/cgroup").unwrap_or_default();
        let own = listed.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
        let limited = |group: &Path| {
            let folder = Path::new(GROUPS).join(group);
            number_in(&folder.join("memory.max")).map(|limit| (folder, limit))
        };
        Self { keep_free, groups: Path::new(own).ancestors().filter_map(limited).collect(), due: Time(0) }
    }

    /// The pages that are lacking, if it is time to look again.
    pub fn poll(&mut self, now: Time) -> Option<usize> {
        (now >= self.due).then(|| {
            let surplus = self.surplus();
            let lasts = Duration::from_secs_f64(surplus.max(0) as f64 / FASTEST_FILL);
            self.due = now + lasts.clamp(GAP, LONGEST_GAP);
            surplus.min(0).unsigned_abs() as usize / PAGE_SIZE
        })
    }

    /// The bytes that can be had beyond what is to stay free.
    pub fn spare(&self) -> u64 {
        self.surplus().max(0) as u64
    }

    fn surplus(&self) -> i64 {
        let rooms = self.groups.iter().filter_map(|(folder, limit)| room_in_group(folder, *limit));
        let surplus =
            |(size, free): (u64, u64)| free.checked_signed_diff(self.keep_free.unwrap_or(size / FREE_SHARE));
        rooms.chain(room_in_machine()).map(|room| surplus(room).unwrap_or(i64::MIN)).min().unwrap_or(i64::MAX)
    }
}

/// These two give a size, and how much of it could still be had.
fn room_in_machine() -> Option<(u64, u64)> {
    let text = read_to_string("/proc/meminfo").ok()?;
    Some((number_after(&text, "MemTotal:")? << 10, number_after(&text, "MemAvailable:")? << 10))
}

fn room_in_group(folder: &Path, limit: u64) -> Option<(u64, u64)> {
    let statistics = read_to_string(folder.join("memory.stat")).ok()?;
    let cache = number_after(&statistics, "active_file ")? + number_after(&statistics, "inactive_file ")?;
    Some((limit, (limit + cache).saturating_sub(number_in(&folder.join("memory.current"))?)))
}

fn number_in(file: &Path) -> Option<u64> {
    read_to_string(file).ok()?.trim().parse().ok()
}

fn number_after(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.parse().ok()
}
