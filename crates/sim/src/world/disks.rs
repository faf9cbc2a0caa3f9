//! The disk thread's part: does a node's disk tasks after a while, and is cut short with the node.

use super::{Event, World};
use crate::platter::Platter;
use crate::{Oracle, trace};
use lockclock_protocol::disk::{DiskTask, Log, Opening};
use lockclock_protocol::job::Ending;
use lockclock_protocol::{Machine, Slot};
use std::time::Duration;

/// A job's `--data`.
pub struct Data {
    /// One for each slot.
    pub platters: Vec<Platter>,
    /// The judge of the jobs before, if this one resumes them.
    pub earlier: Option<Oracle>,
    /// Whether it has `--repair`.
    pub repairs: bool,
    /// See [`Log::new`].
    pub slack: usize,
    /// The most that a disk task usually takes.
    pub latency: Duration,
    /// Disk tasks that are begun before all machines stop.
    pub fuse: u64,
}

/// The disks of a running job.
pub(super) struct Disks {
    pub opening: Opening,
    data: Data,
    /// The log of each node, with the disk task that it is doing.
    logs: Vec<(Log<Platter>, Option<DiskTask>)>,
}

impl Disks {
    pub fn new(data: Data, resume: bool) -> Self {
        let logs = data
            .platters
            .iter()
            .map(|platter| (Log::new(platter.clone(), data.slack).audited(), None))
            .collect();
        let opening = Opening { resume, may_be_new: false, repair: data.repairs };
        Self { opening, data, logs }
    }
}

impl World {
    /// Whether the job has `--data`.
    pub fn has_disks(&self) -> bool {
        self.disks.is_some()
    }

    /// Whether all machines were stopped at once, and if so, whether one disk could then be spared.
    pub fn blackout(&self) -> Option<bool> {
        self.blackout
    }

    pub(super) fn begin_disk_task(&mut self, slot: Slot) {
        let (Some(disks), Some(node)) = (&mut self.disks, &mut self.hosts[slot.index()].node) else { return };
        let Some(disk_task) = node.poll_disk_task() else { return };
        assert!(
            disks.logs[slot.index()].1.replace(disk_task).is_none(),
            "a disk has one disk task at a time"
        );
        let longest = disks.data.latency * if self.dice.chance(3) { 20 } else { 1 };
        self.agenda.after(self.dice.up_to(longest), Event::DiskTask(slot));
        disks.data.fuse = disks.data.fuse.wrapping_sub(1);
        if disks.data.fuse == 0 {
            self.agenda.after(self.dice.up_to(disks.data.latency), Event::Blackout);
        }
    }

    pub(super) fn finish_disk_task(&mut self, slot: Slot) {
        let (log, disk_task) =
            &mut self.disks.as_mut().expect("only disks have disk tasks").logs[slot.index()];
        if let Some(done) = disk_task.take().map(|disk_task| log.perform(disk_task)) {
            self.input(slot, |node, _| node.handle_done(done));
        }
    }

    /// The slot's node has gone, perhaps in the middle of a disk task, and perhaps with its machine's power.
    pub(super) fn stop_disk(&mut self, slot: Slot) {
        let Some(Disks { data, logs, .. }) = &mut self.disks else { return };
        let platter = &data.platters[slot.index()];
        let fresh = (Log::new(platter.clone(), data.slack).audited(), None);
        if let (mut log, Some(disk_task)) = std::mem::replace(&mut logs[slot.index()], fresh) {
            platter.fuse.set(Some(self.dice.pick(&[0, 1, 1, 1, 2, 2, 3, 4, 5, 6, 7, 8, 9])));
            // If it ends at a sync, the failure of that may be what has ended it.
            platter.forgets.update(|is_failing| is_failing || self.dice.chance(50));
            log.perform(disk_task);
        }
        platter.fuse.set(None);
        platter.forgets.set(false);
        if self.dice.chance(70) {
            platter.contents.borrow_mut().lose_power(&mut self.dice);
        }
    }

    /// The disks of a machine soon refuse every write, until its nodes have stopped.
    pub fn fill_disks(&mut self, machine: Machine) {
        self.note_fault(format_args!("the disks of {machine:?} fill up"));
        for slot in self.slots_of(machine) {
            let disks = self.disks.as_ref().expect("the job has disks");
            let platter = &disks.data.platters[slot.index()];
            platter.fuse.set(Some(self.dice.roll(0..=6)));
            platter.forgets.set(true);
        }
    }

    /// Stops all machines at once.
    pub fn black_out(&mut self) {
        trace::set_actor(trace::Actor::Fate);
        tracing::info!("all machines stop");
        if self.ending.is_none() {
            self.blackout = Some(!self.processes.is_empty() && !self.has_suspects() && self.is_healthy());
            self.ending = Some(Ending { status: Ending::FAILED, reason: None });
        }
        (0..self.job().slots()).map(Slot).for_each(|slot| self.halt(slot));
    }

    /// Stops whatever still runs, and gives the judge for a job that resumes this one.
    pub fn into_oracle(mut self) -> Oracle {
        self.black_out();
        let mut oracle = self.oracle.replace(Oracle::new(self.job()));
        oracle.resume();
        oracle
    }
}
