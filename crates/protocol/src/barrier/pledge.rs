//! A node's pledge to have every circle wound up before its next lock call.
//!
//! A circle's barriers have no rounds, and their writes are not at home. That is right only while no lock is used:
//! an unlock must be seen after any later barrier, and an acquire must show every earlier publication. It is enough
//! to ask one node of each circle, since no meeting is passed without it, and it is wound up only when all are.

use crate::NodeId;
use crate::context::Context;
use crate::registry::Ask;
use crate::wire::{Message, ToCoordinator};
use std::collections::BTreeSet;

#[derive(Default)]
pub(crate) struct Pledge {
    /// The nodes of each circle that may exist.
    circles: BTreeSet<Vec<NodeId>>,
    stage: Stage,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Standing,
    /// So many nodes have yet to say that their circles are wound up.
    Asking(usize),
    /// The circles are of an earlier epoch, and so are wound up when this one is settled.
    Unsettled,
}

impl Pledge {
    /// Refuses while earlier circles are being ended.
    pub fn give(&mut self, circles: Vec<Vec<NodeId>>) -> bool {
        let gives = self.stage == Stage::Standing;
        if gives {
            self.circles.extend(circles);
        }
        gives
    }

    /// Whether a lock call may go on. If not, has the circles ended.
    pub fn is_redeemed(&mut self, cx: &mut Context) -> bool {
        if self.stage == Stage::Standing && !self.circles.is_empty() {
            let asked: BTreeSet<NodeId> = self.circles.iter().map(|nodes| nodes[0]).collect();
            self.stage = Stage::Asking(asked.len());
            asked.into_iter().for_each(|node| cx.send(node, Message::Recess));
        }
        self.stage == Stage::Standing
    }

    pub fn is_asking(&self) -> bool {
        matches!(self.stage, Stage::Asking(_))
    }

    pub fn handle_recessed(&mut self) {
        match self.stage {
            Stage::Asking(1) => *self = Self::default(),
            Stage::Asking(unheard) => self.stage = Stage::Asking(unheard - 1),
            _ => unreachable!("only a call for a recess is answered"),
        }
    }

    /// A node that has just joined cannot know what circles there were.
    pub fn enter(&mut self, has_joined: bool, cx: &mut Context) {
        if has_joined || !self.circles.is_empty() {
            self.stage = Stage::Unsettled;
        }
        if let Some(nodes) = self.circles.iter().find(|nodes| !nodes.iter().any(|&node| cx.view.has(node))) {
            let machines: BTreeSet<u16> =
                nodes.iter().map(|&node| cx.job.machine_of(cx.job.slot_of(node)).0).collect();
            cx.tell_coordinator(ToCoordinator::Asks(vec![Ask::Stop(format!(
                "data was lost: every copy of a team's latest writes may have gone with machines {machines:?} before \
                 it could be repaired; use a larger --copies to survive that"
            ))]));
        }
    }

    pub fn handle_settled(&mut self) {
        if self.stage == Stage::Unsettled {
            *self = Self::default();
        }
    }
}
