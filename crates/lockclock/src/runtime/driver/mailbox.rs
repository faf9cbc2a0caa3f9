//! Mail that has been taken from the line. Whichever thread has the driver may put it here.

use lockclock_protocol::WorkerId;
use lockclock_protocol::wire::{Mail, Peer};
use std::collections::VecDeque;

#[derive(Default)]
pub struct Mailbox {
    pub requests: VecDeque<(Peer, Mail)>,
    /// The worker that was last sent a request, and those of its responses that have not been taken.
    awaited: Option<WorkerId>,
    pub responses: VecDeque<Mail>,
    /// Whether this worker's interrupt has reached all others. An RPC may be on its way meanwhile.
    pub has_interrupted: bool,
}

impl Mailbox {
    pub fn put(&mut self, from: Peer, mail: Mail) {
        match mail {
            Mail::Request(_) => return self.requests.push_back((from, mail)),
            Mail::Gone => self.requests.push_back((from, Mail::Gone)),
            Mail::Response(ref bytes) if bytes.is_empty() => return self.has_interrupted = true,
            Mail::Response(_) => {}
        }
        if self.awaited == Some(from.worker) {
            self.responses.push_back(mail);
        }
    }

    pub fn expect(&mut self, worker: WorkerId) {
        if self.awaited.replace(worker) != Some(worker) {
            self.responses.clear();
        }
    }
}
