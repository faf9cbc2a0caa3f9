//! Cores that a busy node has to itself, while its workers outnumber the cores and mostly wait for it.
//!
//! Such workers take turns by yielding, so the scheduler spreads them over every core, the node's too. Each section then waits for a node
//! that has part of a core and a cold cache. So the node keeps to two cores of its share, and they wait in the [`Corner`] that is left.

use lockclock_protocol::Time;
use lockclock_sys::corner::Corner;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::time::Duration;

/// One for the event loop, and one for the send thread.
const RESERVED: usize = 2;
/// The workers must be left as many.
const LEAST_CORES: usize = 2 * RESERVED;
/// The time between two decisions.
pub const SPAN: Duration = Duration::from_millis(50);
/// A node that is asked for fewer locks in that time is not busy.
const LEAST_ACQUIRES: u32 = 100;
/// How many workers may wait for a core on average. One more may before any is reserved, since some then wait behind the node.
const MOST_QUEUED: f64 = 2.0;
/// Reserved cores are kept until this part of the workers run. With fewer, more of their time is spent waiting for nodes than a core would gain.
const MOST_RUNNING: f64 = 0.7;
/// The weight of the last span in that average.
const WEIGHT: f64 = 0.25;
/// Once the workers have needed the cores, none is reserved for so long.
const REST: Duration = Duration::from_secs(1);

/// How much a node's workers run, as against wait for its answers.
#[derive(Default)]
struct Load {
    /// Since the span began: the locks that they have asked for, and the time that they have run, all together, up to `counted`.
    began: Time,
    acquires: u32,
    ran: Duration,
    counted: Time,
    running: u32,
    /// How many have run at once, over the last few busy spans.
    average: Option<f64>,
}

impl Load {
    fn note(&mut self, running: u32, now: Time) {
        self.ran += (now - self.counted) * self.running;
        (self.counted, self.running) = (now.max(self.counted), running);
    }

    /// Gives that average, if the span was busy.
    fn end_span(&mut self, now: Time) -> Option<f64> {
        self.note(self.running, now);
        let latest =
            std::mem::take(&mut self.ran).div_duration_f64(now - std::mem::replace(&mut self.began, now));
        let is_busy = std::mem::take(&mut self.acquires) >= LEAST_ACQUIRES;
        self.average =
            is_busy.then(|| self.average.map_or(latest, |earlier| earlier + WEIGHT * (latest - earlier)));
        self.average
    }
}

/// The cores that all may use at other times, and those of the node and of its workers meanwhile.
struct Cores {
    allowed: CpuSet,
    loops: CpuSet,
    send_threads: CpuSet,
    workers: Corner,
    workers_count: u32,
}

/// One node's.
#[derive(Default)]
pub struct Reserve {
    /// `None` if no core can be spared.
    cores: Option<Cores>,
    is_on: bool,
    /// For tests: the spans so far, if the load is not looked at.
    feigned_spans: Option<u32>,
    rests_until: Time,
    load: Load,
}

pub fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}

/// A task that the user has given other cores keeps those.
pub fn move_task(task: Option<Pid>, from: &CpuSet, to: &CpuSet) {
    if sched_getaffinity(task).is_ok_and(|own| own == *from) {
        // Where this is not allowed, the job is only slower.
        let _ = sched_setaffinity(task, to);
    }
}

impl Reserve {
    /// For a node that has this `share` of the cores that are `allowed`.
    pub fn new(allowed: CpuSet, share: &[usize]) -> Self {
        let cores = || Cores {
            allowed,
            loops: set_of(&share[..1]),
            send_threads: set_of(&share[1..RESERVED]),
            workers: Corner { first: share[RESERVED] as u16, end: share[share.len() - 1] as u16 + 1 },
            workers_count: (share.len() - RESERVED) as u32,
        };
        Self { cores: (share.len() >= LEAST_CORES).then(cores), ..Self::default() }
    }

    /// For tests: has it be on in three spans of four, even with no core to spare.
    pub fn feign_load(&mut self) {
        self.feigned_spans = Some(0);
    }

    pub fn is_feigned(&self) -> bool {
        self.feigned_spans.is_some()
    }

    pub fn is_possible(&self) -> bool {
        self.cores.is_some() || self.is_feigned()
    }

    pub fn is_on(&self) -> bool {
        self.is_on
    }

    pub fn note_acquire(&mut self) {
        self.load.acquires = self.load.acquires.saturating_add(1);
    }

    /// So many workers wait for no answer from now on.
    pub fn note_running(&mut self, running: usize, now: Time) {
        self.load.note(running as u32, now);
    }

    /// Now and then, decides anew. Tells whether that has changed anything, which must then be [applied](Self::apply).
    pub fn decide_if_due(&mut self, is_wanted: bool, workers: usize, now: Time) -> bool {
        if now < self.load.began + SPAN {
            return false;
        }
        if let Some(spans) = &mut self.feigned_spans {
            (*spans, self.load.began) = (spans.wrapping_add(1), now);
            let is_on = !spans.is_multiple_of(4);
            return std::mem::replace(&mut self.is_on, is_on) != is_on;
        }
        let Some(cores) = &self.cores else { return false };
        let few = f64::from(cores.workers_count) + MOST_QUEUED;
        let most = if self.is_on { few.max(MOST_RUNNING * workers as f64) } else { few + 1.0 };
        let running = self.load.end_span(now);
        if self.is_on && running.is_some_and(|running| running > most) {
            self.rests_until = now + REST;
        }
        let is_on = is_wanted && now >= self.rests_until && running.is_some_and(|running| running <= most);
        std::mem::replace(&mut self.is_on, is_on) != is_on
    }

    /// Moves the calling thread and the send thread, and gives where the workers are to wait. Each has a core of its own, since a virtual
    /// machine would wake the one on the other's. Threads that the caller has started meanwhile are set free with it.
    pub fn apply(&self, send_thread: Option<Pid>) -> Corner {
        let Some(cores) = &self.cores else { return Corner::NONE };
        if self.is_on {
            move_task(None, &cores.allowed, &cores.loops);
            send_thread.inspect(|&it| move_task(Some(it), &cores.allowed, &cores.send_threads));
            return cores.workers;
        }
        send_thread.inspect(|&it| move_task(Some(it), &cores.send_threads, &cores.allowed));
        set_free(&cores.loops, &cores.allowed);
        Corner::NONE
    }
}

/// Moves the calling thread, and those that it has started while it kept to these cores.
pub fn set_free(kept: &CpuSet, allowed: &CpuSet) {
    // This needs no descriptor, of which none may be free.
    move_task(None, kept, allowed);
    own_threads().for_each(|thread| move_task(Some(thread), kept, allowed));
}

fn own_threads() -> impl Iterator<Item = Pid> {
    let entries = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn on_four_cores() -> (Reserve, Time) {
        (Reserve::new(set_of(&[0, 1, 2, 3]), &[0, 1, 2, 3]), Time(0))
    }

    /// Whether cores are reserved after so many spans, in each of which about so many workers run.
    fn after((reserve, now): &mut (Reserve, Time), spans: u32, running: usize, acquires: u32) -> bool {
        for _ in 0..spans {
            (0..acquires).for_each(|_| reserve.note_acquire());
            reserve.note_running(running, *now);
            *now = *now + SPAN;
            reserve.decide_if_due(true, 8, *now);
        }
        reserve.is_on()
    }

    #[test]
    fn a_node_has_cores_while_it_is_busy() {
        let node = &mut on_four_cores();
        assert!(!after(node, 10, 2, 5));
        assert!(after(node, 1, 2, 500));
        assert!(!after(node, 1, 2, 5));
    }

    #[test]
    fn workers_that_compute_get_them_back_and_keep_them_for_a_while() {
        let node = &mut on_four_cores();
        assert!(after(node, 10, 2, 500));
        assert!(!after(node, 4, 8, 500) && !after(node, 10, 2, 500));
        assert!(after(node, 10, 2, 500));
        assert!(!after(node, 100, 8, 500));
    }

    #[test]
    fn a_small_share_has_none_to_spare() {
        assert!(!after(&mut (Reserve::new(set_of(&[0, 1, 2]), &[0, 1, 2]), Time(0)), 10, 1, 500));
    }
}
