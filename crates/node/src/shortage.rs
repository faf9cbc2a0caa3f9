//! How much memory the machine lacks of what is to stay free. A control group's limit counts as the machine's size.

use crate::plan::Plan;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::Time;
use lockclock_protocol::job::Shortage;
use std::fs::read_to_string;
use std::num::NonZeroU64;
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
/// Under `restart`, so much is left for checkpoints. Whatever the warden has of that, half as much stays free for the next.
const CHECKPOINTS_SHARE: u64 = 4;
/// The job ends when less than one part in this many is free, but not while so many bytes are.
const FATAL_SHARE: u64 = 32;
const FATAL_BYTES: u64 = 512 << 20;
const GROUPS: &str = "/sys/fs/cgroup";

/// Looks at the memory that this process could still have.
pub struct Gauge {
    keep_free: Option<u64>,
    /// How many times the job keeps what its program has written, in its nodes and in its wardens.
    copies: u8,
    checkpoint_copies: u8,
    /// The control groups around this process that have a limit, each with that limit.
    groups: Vec<(PathBuf, u64)>,
    due: Time,
}

impl Gauge {
    /// A warden's, which may take all but the usual share.
    pub fn of_warden() -> Self {
        let listed = read_to_string("/proc/self/cgroup").unwrap_or_default();
        let own = listed.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
        let limited = |group: &Path| {
            let folder = Path::new(GROUPS).join(group);
            number_in(&folder.join("memory.max")).map(|limit| (folder, limit))
        };
        let groups = Path::new(own).ancestors().filter_map(limited).collect();
        Self { keep_free: None, copies: 1, checkpoint_copies: 0, groups, due: Time(0) }
    }

    /// A node's.
    pub fn of_node(plan: &Plan) -> Self {
        let Plan { keep_free, checkpoint_copies, .. } = *plan;
        let copies = if plan.job.runs_ahead() { 1 } else { plan.job.copies };
        Self { keep_free, copies, checkpoint_copies, ..Self::of_warden() }
    }

    /// What is lacking, if it is time to look again.
    pub fn poll(&mut self, now: Time) -> Option<Shortage> {
        if now < self.due {
            return None;
        }
        let (size, free) = self.room();
        let margin = self.margin(size, free);
        let lasts = Duration::from_secs_f64(free.saturating_sub(margin) as f64 / FASTEST_FILL);
        self.due = now + lasts.clamp(GAP, LONGEST_GAP);
        let fatal = (size / FATAL_SHARE).min(FATAL_BYTES).min(margin / 2);
        if free < fatal && free + free_swap() < fatal {
            let capacity =
                (size - size / CHECKPOINTS_SHARE) / u64::from(self.copies + self.checkpoint_copies);
            return Some(Shortage::Fatal { capacity: NonZeroU64::new(capacity)? });
        }
        Some(Shortage::Pages(margin.saturating_sub(free) as usize / PAGE_SIZE))
    }

    /// The bytes that can be had beyond what is to stay free.
    pub fn spare(&self) -> u64 {
        let (size, free) = self.room();
        free.saturating_sub(self.margin(size, free))
    }

    /// The bytes that are to stay free.
    fn margin(&self, size: u64, free: u64) -> u64 {
        let set_aside = size / CHECKPOINTS_SHARE;
        match self.keep_free {
            Some(bytes) => bytes,
            None if self.checkpoint_copies == 0 => size / FREE_SHARE,
            None if free > set_aside => set_aside,
            None => set_aside - wardens_bytes().unwrap_or(0).min(set_aside / 2),
        }
    }

    /// That of the machine or of a control group, whichever has least left.
    fn room(&self) -> (u64, u64) {
        let rooms = self.groups.iter().filter_map(|(folder, limit)| room_in_group(folder, *limit));
        rooms.chain(room_in_machine()).min_by_key(|&(_, free)| free).unwrap_or((0, u64::MAX))
    }
}

/// A node's warden is its parent.
fn wardens_bytes() -> Option<u64> {
    let text = read_to_string(format!("/proc/{}/status", std::os::unix::process::parent_id())).ok()?;
    Some(number_after(&text, "VmRSS:")? << 10)
}

fn free_swap() -> u64 {
    read_to_string("/proc/meminfo").ok().and_then(|text| number_after(&text, "SwapFree:")).unwrap_or(0) << 10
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
