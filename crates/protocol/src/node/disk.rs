//! A node of a job with `--data`, as its driver sees it.

use super::Node;
use crate::disk::{Chore, Done};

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

    /// The next chore for the disk, once the last is done. Ask after each batch of inputs and events.
    pub fn poll_chore(&mut self) -> Option<Chore> {
        let is_active = self.is_active();
        self.service.as_mut().filter(|_| is_active)?.engine.poll_chore()
    }

    /// Learns how the last chore went.
    pub fn handle_done(&mut self, done: Done) {
        self.service.as_mut().expect("only a member has chores").engine.handle_done(done);
    }
}
