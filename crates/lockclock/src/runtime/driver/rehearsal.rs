//! Warms the code of a section, for a worker that has slept and whose turn at a lock is near.
//!
//! Its pages of code and heap have all left the TLB, and each costs a walk through two levels of page tables in a virtual machine.
//! That is a third of a short turn, for which the whole line waits. So it first takes and gives up a lock that is nobody's.
//!
//! Why it is safe. That is done by a second copy of the page logic, which has no pages and so touches none. Its requests go nowhere.

use crate::runtime::memory::SharedMemory;
use lockclock_memory::{PAGE_SIZE, PageDiff, Stamp};
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use lockclock_protocol::job::{SHARED_BASE, Welcome};
use lockclock_protocol::request::{Done, Reply, Request};
use lockclock_protocol::worker::Worker;
use lockclock_sys::channel::Line;

const LOCK: LockId = LockId(SHARED_BASE);

pub(super) struct Rehearsal {
    worker: Box<Worker>,
    /// A page before and after a section.
    pages: Box<[[u8; PAGE_SIZE]; 2]>,
}

impl Rehearsal {
    pub fn new(welcome: &Welcome) -> Self {
        Self {
            worker: Box::new(Worker::new(welcome.worker, &welcome.job)),
            pages: Box::new([[0; PAGE_SIZE]; 2]),
        }
    }

    pub fn run(&mut self, line: &Line, memory: &mut SharedMemory) {
        for call in [Call::Lock(LOCK), Call::Unlock(LOCK)] {
            self.worker.begin(call, memory);
            while let Some(mut request) = self.worker.poll_request(memory) {
                let mut done = Done::default();
                match &mut request {
                    Request::Release(release) => release.changes.add(SHARED_BASE.page(), &self.change()),
                    _ => done.predicted = [SHARED_BASE.page()].into_iter().collect(),
                }
                self.worker.handle_reply(line.rehearse(&request, &Reply::Done(done)), memory);
            }
            self.worker.poll_outcome().expect("every request is answered").expect("none is refused");
        }
    }

    fn change(&mut self) -> PageDiff {
        let [before, after] = &mut *self.pages;
        after[0] = !after[0];
        let diff = PageDiff::diff(before, after, Stamp::ZERO);
        diff.write_to(before);
        diff
    }
}
