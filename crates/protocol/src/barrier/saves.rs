//! Promise 4 for a write that no member of a barrier has heard of: while any may be missing from its page, all barriers have rounds.
//!
//! Why it is safe. An unlock that has written returns only while its node *may save*. The coordinator allows that only once
//! every node has answered that its barriers will ask for rounds, and has closed its seats. A barrier's round takes the
//! permission back in its flush, so it writes back all that was saved under it. Only then do barriers do without rounds again.
//!
//! A job begins with the permission, so one that has no barriers never asks. Where unlocks run ahead, none of this is used.

use crate::context::Context;
use crate::wire::{FromCoordinator, Message, ToCoordinator};

/// A node's side.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Permission {
    #[default]
    Given,
    Withdrawn,
    Asked,
}

impl Permission {
    /// Whether an unlock that has written may return. If not, the coordinator is asked.
    pub fn is_given(&mut self, cx: &mut Context) -> bool {
        planted::bug!(SavedBehindBarriers => return true);
        if *self == Self::Withdrawn {
            *self = Self::Asked;
            cx.tell_coordinator(ToCoordinator::WantToSave);
        }
        *self == Self::Given
    }
}

/// The coordinator's side. A new one cannot know what the last had allowed.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Saves {
    /// Any node may have the permission.
    #[default]
    Unknown,
    /// It is given once so many more nodes have answered.
    Announcing(usize),
    Allowed,
    /// The round that is under way has taken it back.
    Ending,
    /// No node has it, and no saved write is missing from its page.
    None,
}

impl Saves {
    pub fn handle_wish(&mut self, cx: &mut Context) {
        if !matches!(self, Self::Announcing(_) | Self::Allowed) {
            *self = Self::Announcing(cx.view.members.len());
            cx.broadcast(&Message::FromCoordinator(FromCoordinator::ExpectSaves));
        }
    }

    pub fn handle_answer(&mut self, cx: &mut Context) {
        let Self::Announcing(unheard) = self else { unreachable!("only an announcement is answered") };
        *unheard -= 1;
        if *unheard == 0 {
            *self = Self::Allowed;
            cx.broadcast(&Message::FromCoordinator(FromCoordinator::MaySave));
        }
    }

    /// A barrier's round begins. Tells whether it takes the permission back.
    pub fn withdraw(&mut self, cx: &Context) -> bool {
        let withdraws = matches!(self, Self::Unknown | Self::Allowed) && !cx.job.runs_ahead();
        if withdraws {
            *self = Self::Ending;
        }
        withdraws
    }

    pub fn end_round(&mut self, cx: &mut Context) {
        if *self == Self::Ending {
            *self = Self::None;
            cx.broadcast(&Message::FromCoordinator(FromCoordinator::AllWrittenBack));
        }
    }
}
