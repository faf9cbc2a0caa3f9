//! The node's part in a checkpoint: acting as [the scribe](WorkerId::SCRIBE), on its launcher's orders.
//!
//! No page passes through here. The scribe has pages granted, and the launcher then reads or writes the image itself.

use super::Daemon;
use crate::clock::now;
use crate::control::{Chore, Findings, Notice};
use lockclock_memory::PageMap;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::Access;
use lockclock_protocol::job::Exit;
use lockclock_protocol::request::{Reply, Request, Within, WriteBack};

/// The pages that the scribe is to hold, and those of them that it lacks.
pub struct Gathering {
    wanted: PageMap,
    lacking: PageMap,
    access: Access,
}

impl Daemon<'_> {
    pub(super) fn begin_chore(&mut self, chore: Chore) {
        match chore {
            Chore::Publish => {
                return self.node.handle_request(
                    WorkerId::SCRIBE,
                    Request::Publish { write_back: WriteBack::Nothing, within: Within::Anywhere },
                    now(),
                );
            }
            Chore::Hold(wanted, access) => {
                self.gathering = Some(Gathering { lacking: wanted.clone(), wanted, access })
            }
            Chore::LetGo => self.node.handle_exit(WorkerId::SCRIBE, Exit::Status(0), now()),
            Chore::ReadRoster => {}
            Chore::Reinstate(roster) => self.node.reinstate(roster),
        }
        self.advance_chore();
    }

    pub(super) fn answer_scribe(&mut self, reply: Reply) {
        let Reply::Done(done) = reply else { return };
        if let Some(Gathering { wanted, lacking, access }) = &mut self.gathering {
            let closed = done.closed.iter().filter(|_| *access == Access::Write);
            lacking.add(
                done.stale.iter().chain(closed).map(|&(block, pages)| (block, pages & wanted.of(block))),
            );
            let enough =
                done.granted.iter().filter(|grant| grant.2 == Access::Write || *access == Access::Read);
            lacking.remove(enough.map(|&(block, pages, _)| (block, pages)));
        }
        self.advance_chore();
    }

    fn advance_chore(&mut self) {
        let next = self.gathering.as_ref().and_then(|it| Some((it.lacking.pages().next()?, it.access)));
        if let Some((page, access)) = next {
            return self.node.handle_request(WorkerId::SCRIBE, Request::Fetch { page, access }, now());
        }
        self.gathering = None;
        let engine = self.node.engine().expect("chores are for members");
        self.launcher.tell(Notice::ChoreDone(Findings {
            image: self.image_path.clone(),
            roster: engine.roster(),
            has_unregistered_threads: engine.has_unregistered_threads(),
        }));
    }
}
