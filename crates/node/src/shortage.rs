//! Reads the machine's [`Ledger`]. A control group's limit counts as the machine's size.

use crate::plan::Plan;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::Time;
use lockclock_protocol::job::{Lack, OnFailure, Shortage};
use lockclock_protocol::restart::{Claim, Ledger};
use lockclock_sys::descendants::children;
use std::fs::read_to_string;
use std::num::NonZeroU64;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::parent_id;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// A thread fills some tens of megabytes in this time.
const GAP: Duration = Duration::from_millis(20);
/// A look holds up the node, and with it every lock that is there. So a machine with much to spare is looked at only as
/// often as that could be used up at this rate, in bytes a second, and at least this often.
const FASTEST_FILL: f64 = 32e9;
const LONGEST_GAP: Duration = Duration::from_millis(500);
/// On a small machine that is nearly full, the gap is what its free memory would last at this rate, and at least this.
const USUAL_FILL: f64 = 8e9;
const LEAST_GAP: Duration = Duration::from_millis(4);
/// First touches wait so long for a warden to make room. It may be waiting for one of them, or for the reader of the job's output.
const LONGEST_HOLD: Duration = Duration::from_secs(30);
/// With `continue` or `restart` it ends only if it may have at least one part in this many of what is used there.
const BLAMED_SHARE: u64 = 2;
const GROUPS: &str = "/sys/fs/cgroup";

/// Looks at the memory that this process could still have.
pub struct Gauge {
    keep_free: Option<u64>,
    /// How many times the job keeps what its program has written, in its nodes and in its wardens.
    copies: u8,
    checkpoint_copies: u8,
    /// That of a node's warden, which is its parent.
    claim: Claim,
    /// Whether the last look has found that checkpoints must make way.
    pub(crate) is_crowded: bool,
    crowded_since: Option<Time>,
    /// Where a node's image is.
    image: PathBuf,
    outlives_workers: bool,
    /// How many nodes share a warden.
    nodes_per_host: u64,
    /// How many nodes share this machine, if the job can go on without it.
    expendable: Option<u64>,
    /// The control groups around this process that have a limit, each with that limit.
    groups: Vec<(PathBuf, u64)>,
    last_look: Time,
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
        Self {
            keep_free: None,
            copies: 1,
            checkpoint_copies: 0,
            claim: Claim::default(),
            is_crowded: false,
            crowded_since: None,
            image: PathBuf::new(),
            outlives_workers: false,
            nodes_per_host: 1,
            expendable: None,
            groups,
            last_look: Time(0),
            due: Time(0),
        }
    }

    /// A node's.
    pub fn of_node(plan: &Plan, image: &Path) -> Self {
        let Plan { keep_free, checkpoint_copies, is_best_effort, .. } = *plan;
        let copies = if plan.job.runs_ahead() { 1 } else { plan.job.copies };
        let is_posed = plan.addresses.iter().all(|it| it.ip().is_loopback());
        let sharing = if is_posed { plan.job.slots() } else { plan.job.nodes_per_host };
        let goes_on = plan.job.on_failure() == OnFailure::Continue || checkpoint_copies > 0;
        Self {
            keep_free,
            copies,
            checkpoint_copies,
            claim: if checkpoint_copies > 0 { Claim::first(is_best_effort) } else { Claim::default() },
            image: image.into(),
            outlives_workers: plan.job.outlives_workers(),
            nodes_per_host: plan.job.nodes_per_host.into(),
            expendable: goes_on.then_some(sharing.into()),
            ..Self::of_warden()
        }
    }

    /// What is lacking, if it is time to look again.
    pub fn poll(&mut self, now: Time) -> Option<Shortage> {
        if now < self.due {
            return None;
        }
        let (ledger, claim) = (self.ledger(), self.claim);
        let lasts = |bytes: u64, rate: f64| Duration::from_secs_f64(bytes as f64 / rate);
        let least = lasts(ledger.free, USUAL_FILL).clamp(LEAST_GAP, GAP);
        let most = if claim.throttle.is_some() { GAP } else { LONGEST_GAP };
        self.due =
            now + lasts(ledger.free.saturating_sub(ledger.goal(claim)), FASTEST_FILL).clamp(least, most);
        let passed = (now - std::mem::replace(&mut self.last_look, now)).min(LONGEST_GAP).as_secs_f64();
        let allowance = claim.throttle.map(|rate| ((rate as f64 * passed) as usize).div_ceil(PAGE_SIZE));
        let is_blamed = || !self.is_blameless(ledger.size.saturating_sub(ledger.free));
        let is_crowded = ledger.is_crowded(claim) && is_blamed();
        let since = is_crowded.then(|| self.crowded_since.unwrap_or(now));
        let holds = since.is_some_and(|it| now < it + LONGEST_HOLD);
        let is_fatal = !holds && ledger.is_exhausted(free_swap) && is_blamed();
        (self.is_crowded, self.crowded_since) = (is_crowded, since);
        if is_fatal {
            let capacity = ledger.capacity() / u64::from(self.copies + self.checkpoint_copies);
            return Some(Shortage::Fatal { capacity: NonZeroU64::new(capacity)? });
        }
        let lack = ledger.lack(Claim { can_yield: claim.can_yield && holds == is_crowded, ..claim }, holds);
        Some(Shortage::Pages(Lack { allowance, ..lack }))
    }

    /// Goes by this from the next turn on.
    pub(crate) fn set_claim(&mut self, claim: Claim) {
        (self.claim, self.due) = (claim, Time(0));
    }

    /// Whether others have filled a machine that the job can do without. If the kernel then kills something, the job goes on.
    fn is_blameless(&self, used: u64) -> bool {
        let (Some(nodes), Ok(image)) = (self.expendable, self.image.metadata()) else { return false };
        let workers = children().into_iter().map(|child| child.as_raw_pid().cast_unsigned());
        let heaps: u64 = workers.chain([std::process::id()]).filter_map(heap_of).sum();
        let checkpoints = heap_of(parent_id()).filter(|_| self.checkpoint_copies > 0).unwrap_or(0);
        nodes * (image.blocks() * 512 + heaps + checkpoints / self.nodes_per_host) < used / BLAMED_SHARE
    }

    /// The bytes that this process could have if nothing else ran.
    pub fn size(&self) -> u64 {
        self.groups.iter().map(|it| it.1).chain(room_in_machine().map(|it| it.0)).min().unwrap_or(0)
    }

    /// The bytes that can be had beyond what is to stay free.
    pub fn spare(&self) -> u64 {
        self.ledger().spare()
    }

    fn ledger(&self) -> Ledger {
        let ((size, free), owed) = (self.room(), self.owed_to_frames().unwrap_or(0));
        let ledger = Ledger { size, free, keep_free: self.keep_free, owed, wardens: 0 };
        if self.checkpoint_copies == 0 || !ledger.is_tight() {
            return ledger;
        }
        // Machines that are only posed have one memory, and their wardens much the same.
        let count = self.expendable.map_or(1, |nodes| nodes / self.nodes_per_host);
        Ledger { wardens: count * heap_of(parent_id()).unwrap_or(0), ..ledger }
    }

    /// Where a job outlives its workers, a publication makes a frame on the heap for each page that was written, and some
    /// go to homes there too. Its worker cannot give up any page meanwhile, so there must be room for that beforehand.
    fn owed_to_frames(&self) -> Option<u64> {
        let image = self.outlives_workers.then(|| self.image.metadata())?.ok()?.blocks() * 512;
        Some((2 * image).saturating_sub(heap_of(std::process::id())?))
    }

    /// That of the machine or of a control group, whichever has least left.
    fn room(&self) -> (u64, u64) {
        let rooms = self.groups.iter().filter_map(|(folder, limit)| room_in_group(folder, *limit));
        rooms.chain(room_in_machine()).min_by_key(|&(_, free)| free).unwrap_or((0, u64::MAX))
    }
}

fn heap_of(process: u32) -> Option<u64> {
    Some(number_after(&read_to_string(format!("/proc/{process}/status")).ok()?, "RssAnon:")? << 10)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_can_do_without_a_machine_is_not_blamed_for_its_neighbours() {
        let gauge = |expendable| Gauge { image: "/dev/null".into(), expendable, ..Gauge::of_warden() };
        assert!(gauge(Some(1)).is_blameless(1 << 40));
        assert!(!gauge(Some(1)).is_blameless(1 << 10) && !gauge(None).is_blameless(1 << 40));
    }
}
