//! A node's part in a checkpoint: acting as [the checkpointer](WorkerId::CHECKPOINTER), on its warden's orders.
//!
//! No page passes through here. The checkpointer has pages granted, and the warden then reads or writes the image itself.

use super::Masters;
use crate::call::Access;
use crate::job::Exit;
use crate::node::Node;
use crate::registry::Roster;
use crate::request::{Reply, Request, Within, WriteBack};
use crate::{Time, WorkerId};
use lockclock_memory::PageMap;
use serde::{Deserialize, Serialize};

/// What a node does, once it is a member, for a checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Chore {
    /// Pass on all that has been written here, and have every lock written back.
    Publish,
    /// Make these pages of the image fit for that access.
    Hold(PageMap, Access),
    /// Forget those pages again.
    LetGo,
    /// Only answer.
    ReadRoster,
    /// Say where the master copies of its shards' pages are, and which pages have been discarded.
    Locate,
    /// Say which pages have been spilled.
    TakeSpilled,
    /// Of those that are to be spilled, send these first.
    Expedite(PageMap),
    /// Start a checkpoint's threads.
    Reinstate(Roster),
}

/// What a node says after each [`Chore`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// The job's workers, if this node is the one that knows.
    pub roster: Option<Roster>,
    /// What [`Chore::Locate`] has found.
    pub masters: Masters,
    /// The pages that it has found discarded since the last time.
    pub discarded: PageMap,
    /// Those that it has spilled since it last said.
    pub spilled: PageMap,
    /// Those that it is going to spill.
    pub leaving: PageMap,
    /// Those that its workers can write.
    pub open: PageMap,
}

/// Takes one node through one chore at a time. Each function gives the findings if the chore is now done.
#[derive(Default)]
pub struct Chores(Option<Gathering>);

/// The pages that the checkpointer is to hold, and those of them that it lacks.
struct Gathering {
    wanted: PageMap,
    lacking: PageMap,
    access: Access,
}

impl Chores {
    /// Begins a chore. The node must be a member.
    pub fn begin(&mut self, chore: Chore, node: &mut Node, now: Time) -> Option<Findings> {
        match chore {
            Chore::Publish => {
                let request = Request::Publish { write_back: WriteBack::Nothing, within: Within::Anywhere };
                node.handle_request(WorkerId::CHECKPOINTER, request, now);
                return None;
            }
            Chore::Hold(wanted, access) => {
                node.engine_mut().read_ahead(&wanted);
                self.0 = Some(Gathering { lacking: wanted.clone(), wanted, access })
            }
            Chore::LetGo => node.handle_exit(WorkerId::CHECKPOINTER, Exit::Status(0), now),
            Chore::ReadRoster => {}
            Chore::Locate => {
                let (masters, discarded) = (node.engine()?.masters(), node.engine_mut().take_discarded());
                return Some(Findings {
                    masters,
                    discarded,
                    spilled: node.engine_mut().take_spilled(),
                    leaving: node.engine()?.leaving_pages(),
                    open: node.engine()?.open_pages(),
                    ..Findings::default()
                });
            }
            Chore::TakeSpilled => {
                return Some(Findings { spilled: node.engine_mut().take_spilled(), ..Findings::default() });
            }
            Chore::Expedite(pages) => node.engine_mut().expedite(&pages),
            Chore::Reinstate(roster) => node.engine_mut().reinstate(roster),
        }
        self.advance(node, now)
    }

    /// Takes the node's reply to the checkpointer.
    pub fn handle_reply(&mut self, reply: Reply, node: &mut Node, now: Time) -> Option<Findings> {
        let Reply::Done(done) = reply else { return None };
        if let Some(Gathering { wanted, lacking, access }) = &mut self.0 {
            let closed = if *access == Access::Write { &done.closed[..] } else { &[] };
            lacking.add(
                done.stale.iter().chain(closed).map(|&(block, pages)| (block, pages & wanted.of(block))),
            );
            let enough =
                done.granted.iter().filter(|grant| grant.access == Access::Write || *access == Access::Read);
            lacking.remove(enough.map(|grant| (grant.block, grant.pages)));
        }
        self.advance(node, now)
    }

    fn advance(&mut self, node: &mut Node, now: Time) -> Option<Findings> {
        let next = self.0.as_ref().and_then(|it| Some((it.lacking.pages().next()?, it.access)));
        if let Some((page, access)) = next {
            let request =
                Request::Fetch { address: page.start(), access, takes_window: false, operand: None };
            node.handle_request(WorkerId::CHECKPOINTER, request, now);
            return None;
        }
        self.0 = None;
        let engine = node.engine()?;
        Some(Findings { roster: engine.roster(), ..Findings::default() })
    }
}
