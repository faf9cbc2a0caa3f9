//! How much memory the machine lacks of what is to stay free. A control group's limit counts as the machine's size.

use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::Time;
use std::fs::read_to_string;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A thread fills some tens of megabytes in this time.
const GAP: Duration = Duration::from_millis(20);
/// Unless the user has said, one part in this many of the memory is to stay free.
const FREE_SHARE: u64 = 16;
const GROUPS: &str = "/sys/fs/cgroup";

pub struct Gauge {
    keep_free: Option<u64>,
    /// The control groups around this process that have a limit, each with that limit.
    groups: Vec<(PathBuf, u64)>,
    due: Time,
}

impl Gauge {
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
            self.due = now + GAP;
            let rooms = self.groups.iter().filter_map(|(folder, limit)| room_in_group(folder, *limit));
            let lack =
                |(size, free): (u64, u64)| self.keep_free.unwrap_or(size / FREE_SHARE).saturating_sub(free);
            rooms.chain(room_in_machine()).map(lack).max().unwrap_or(0) as usize / PAGE_SIZE
        })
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
