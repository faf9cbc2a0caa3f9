//! When launchers leave and heed [notes](crate::dismissals) that the job has gone on without a node.
//!
//! Why it is safe. A note is left only for a node that a later view lacks, or by a launcher that gives the job's status itself.
//! So if none does that, the machines of the last view find no note, and fail.

use crate::cluster::Role;
use crate::dismissals::{leave, note_for, take};
use crate::setting::Setting;
use crate::turns::key_of;
use lockclock_protocol::Slot;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

/// How long the file server is waited for.
const PATIENCE: Duration = Duration::from_secs(5);

/// One launcher's part.
pub struct Dismissals<'a> {
    setting: &'a Setting,
    left: BTreeMap<Slot, Receiver<()>>,
}

impl<'a> Dismissals<'a> {
    pub fn new(setting: &'a Setting) -> Self {
        Self { setting, left: BTreeMap::new() }
    }

    /// Slurm's numbers may come again, on another cluster with the same home directory. The port of `srun` is unlikely to.
    fn note(&self, slot: Slot) -> Option<PathBuf> {
        matches!(self.setting.cluster.role, Role::Task(_)).then_some(())?;
        let port = self.setting.variable("SLURM_STEP_LAUNCHER_PORT");
        note_for(self.setting, key_of(&(self.setting.plan().ok()?.identity, port, slot)))
    }

    pub fn announce(&mut self, slot: Slot) {
        if let Some(note) = self.note(slot) {
            self.left.entry(slot).or_insert_with(|| leave(note, 0));
        }
    }

    /// Whether others will give the job's status in place of all this launcher's nodes.
    pub fn is_dismissed(&self) -> bool {
        let is_dismissed = |slot| self.note(Slot(slot)).and_then(|it| take(it, PATIENCE)).is_some();
        self.setting.own_slots().all(is_dismissed)
    }

    /// Waits until its notes have been written.
    pub fn finish(self) {
        let start = Instant::now();
        self.left.values().for_each(|done| _ = done.recv_timeout(PATIENCE.saturating_sub(start.elapsed())));
    }
}
