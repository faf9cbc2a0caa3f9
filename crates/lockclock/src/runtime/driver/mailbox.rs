//! Mail that has been taken from the line. Whichever thread has the driver may put it here.

use lockclock_protocol::WorkerId;
use lockclock_protocol::wire::{Mail, Peer};
use std::collections::{BTreeSet, VecDeque};

#[derive(Default)]
pub struct Mailbox {
    pub requests: VecDeque<(Peer, Mail)>,
    /// The workers that were last sent a request, and those of their responses that have not been taken.
    awaited: BTreeSet<WorkerId>,
    pub responses: VecDeque<(WorkerId, Mail)>,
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
        if self.awaited.contains(&from.worker) {
            self.responses.push_back((from.worker, mail));
        }
    }

    pub fn expect(&mut self, workers: BTreeSet<WorkerId>) {
        self.responses.retain(|(from, _)| workers.contains(from));
        self.awaited = workers;
    }
}
