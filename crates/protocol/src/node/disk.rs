//! A node of a job with `--data`, as its driver sees it.

use super::Node;
use crate::disk::{DiskTask, Done};

#[derive(Clone, Copy)]
pub(super) struct Data {
    pub resume: bool,
    pub boot: u64,
}

impl Node {
    /// Makes a new node keep what it saves on disk. Either all nodes of a job do, or none.
    #[must_use]
    pub fn with_disk(self, resume: bool, boot: u64) -> Self {
        Self { data: Some(Data { resume, boot }), ..self }
    }

    /// The next disk task for the disk, once the last is done. Ask after each batch of inputs and events.
    pub fn poll_disk_task(&mut self) -> Option<DiskTask> {
        if !self.is_active() {
            return None;
        }
        self.service.as_mut()?.engine.poll_disk_task()
    }

    /// Learns how the last disk task went.
    pub fn handle_done(&mut self, done: Done) {
        self.service.as_mut().expect("only a member has disk tasks").engine.handle_done(done);
    }
}
