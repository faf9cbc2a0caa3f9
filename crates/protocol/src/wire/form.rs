//! Whether a message makes sense in itself: no sum with its numbers overflows, and its parts agree.

use super::{
    Discarding, Extent, Fetched, FromCoordinator, HoldingBack, LockUpdate, Message, Op, Outlook, Piece,
    ReleaseBatch, Reservation, Seq, ToArbiter, ToCoordinator, ToCopy, ToLockHome, ToLockUser, ToPageHome,
    ToPageUser, ToSharer, ToWriter, Want,
};
use crate::registry::Ask;
use crate::types::call::Question;
use crate::types::cell::{Booking, Cell, Inquiry, MOST_LOCKS};
use lockclock_memory::{Block, Changes, Clock, EncodedDiff, Page, PageMap, Stamp};
use std::ops::Range;

/// No clock, stamp or log gets this far. It is well above the stamps that a node takes from its own workers.
const LAST_COUNT: u64 = u64::MAX / 4 * 3;

/// Something that can be checked without knowing the receiver's state.
pub(crate) trait WellFormed {
    fn is_well_formed(&self) -> bool;
}

impl WellFormed for Message {
    fn is_well_formed(&self) -> bool {
        match self {
            Self::LockHome(_, message) => message.is_well_formed(),
            Self::LockUser(_, message) => message.is_well_formed(),
            Self::PageHome(block, message) => block.is_well_formed() && message.stays_in(*block),
            Self::PageUser(block, message) => block.is_well_formed() && message.stays_in(*block),
            Self::Discard(_, Discarding::Freeze(pages)) => pages.iter().all(Range::is_well_formed),
            Self::Discard(_, Discarding::Frozen(time) | Discarding::Thaw(time)) => time.is_well_formed(),
            Self::Reported { tombstones, .. } | Self::ReportedByProxy { tombstones, .. } => {
                tombstones.iter().all(|(pages, time)| pages.is_well_formed() && time.is_well_formed())
            }
            Self::HeldBack(_, HoldingBack::Changed(pages) | HoldingBack::All(pages)) => {
                pages.iter().all(|(page, held)| {
                    page.is_well_formed()
                        && held.written.as_ref().is_none_or(|it| it.latest().is_well_formed())
                })
            }
            Self::Arbiter(ToArbiter::Want(want)) | Self::Writer(ToWriter::Recall(want)) => {
                want.is_well_formed()
            }
            Self::Arbiter(ToArbiter::Holding(pages) | ToArbiter::Return(pages))
            | Self::Writer(ToWriter::Granted(pages))
            | Self::Reservation(
                Reservation::Ask(_, pages)
                | Reservation::Made(_, pages)
                | Reservation::Assumed(pages)
                | Reservation::Cancel(_, pages),
            ) => pages.is_well_formed(),
            Self::Coordinator(ToCoordinator::Raced(race)) => race.page < Page::END && race.clash.is_sound(),
            Self::Time(time) => time.is_well_formed(),
            Self::Witness { release, .. } => release.is_well_formed(),
            Self::Copy(_, message) => message.is_well_formed(),
            Self::Coordinator(ToCoordinator::RoundDone { time, .. })
            | Self::FromCoordinator(
                FromCoordinator::Facts { time, .. } | FromCoordinator::Round { time, .. },
            ) => time.is_well_formed(),
            _ => true,
        }
    }
}

impl WellFormed for Want {
    fn is_well_formed(&self) -> bool {
        let Self { wish, taken, .. } = self;
        wish.page < Page::END
            && taken.contains(&wish.page)
            && taken.end <= Page::END
            && taken.end.0 - taken.start.0 <= 256
    }
}

impl WellFormed for ToLockHome {
    fn is_well_formed(&self) -> bool {
        match self {
            Self::Submit(batch) | Self::Deposit { batch, .. } => batch.is_well_formed(),
            Self::Return { clock, loose, .. } => loose <= clock,
            Self::Holding { since, .. } => since.is_well_formed(),
            Self::Read { block, .. } => block.is_well_formed(),
            _ => true,
        }
    }
}

impl WellFormed for Outlook {
    fn is_well_formed(&self) -> bool {
        match self {
            Self::Unknown | Self::Small => true,
            Self::Usual(pages) => {
                pages.len() <= crate::store::MOST_USUAL_PAGES && pages.iter().all(Page::is_well_formed)
            }
            Self::Large(pages) => pages.is_well_formed(),
        }
    }
}

impl WellFormed for ToLockUser {
    fn is_well_formed(&self) -> bool {
        match self {
            Self::Token { lock_update, loose, outlook, .. } => {
                lock_update.is_well_formed() && *loose <= lock_update.clock && outlook.is_well_formed()
            }
            Self::CatchUp(lock_update) => lock_update.is_well_formed(),
            Self::Debts(debts) => debts.iter().all(|debt| {
                let is_owed = |it: &Extent| it.block.is_well_formed() && it.through <= debt.through;
                debt.through > Clock::ZERO && debt.through.is_well_formed() && debt.pages.iter().all(is_owed)
            }),
            Self::Bytes(bytes) => bytes.block.is_well_formed() && bytes.changes.is_well_formed(),
            _ => true,
        }
    }
}

impl ToPageHome {
    fn stays_in(&self, block: Block) -> bool {
        match self {
            Self::Publish(_, changes, _) | Self::WriteBack(changes) => is_of(block, changes),
            Self::Surrender(_, surrender) => surrender.contents.is_sound(),
            Self::Propose(proposals) => {
                proposals.iter().all(|it| it.page.block() == block && it.span.is_sound())
            }
            Self::Inquire(Inquiry { known, booking, .. }) => {
                let is_sound = |it: &Booking| it.span.is_sound() && it.held.len() <= MOST_LOCKS;
                known.iter().is_sorted_by(|one, next| one.0 < next.0) && booking.iter().all(is_sound)
            }
            Self::FirstUse(proposal) => proposal.page.block() == block && proposal.span.is_sound(),
            _ => true,
        }
    }
}

impl ToPageUser {
    fn stays_in(&self, block: Block) -> bool {
        match self {
            Self::Lent(lent) => lent.contents.is_sound() && lent.time.is_well_formed(),
            Self::Relay { time, .. } => time.is_well_formed(),
            Self::Sharing(ToSharer::Update(_, update)) => {
                is_of(block, &update.diff)
                    && update.time.is_well_formed()
                    && update.beneath.iter().all(|it| is_of(block, &it.words))
            }
            Self::Sharing(ToSharer::Resume(resume)) => resume.time.is_well_formed(),
            Self::Claimed(claimed) => claimed.time.is_well_formed(),
            Self::Fetched(Fetched { changes, bindings, .. }) => {
                is_of(block, changes)
                    && bindings.iter().all(|binding| binding.span.is_sound() || binding.is_seal())
            }
            Self::Cells(_, news) => news.iter().flat_map(|it| &it.cells).all(Cell::is_sound),
            Self::Lost { page, .. } => page.block() == block,
            _ => true,
        }
    }
}

fn is_of(block: Block, changes: &EncodedDiff) -> bool {
    changes.latest().is_well_formed() && changes.pages().all(|page| page.block() == block)
}

impl WellFormed for ToCopy {
    fn is_well_formed(&self) -> bool {
        match self {
            Self::Append(seq, op) | Self::Deposit(seq, op) => seq.is_well_formed() && op.is_well_formed(),
            Self::Seed(seq, registry) => seq.is_well_formed() && registry.is_consistent(),
            Self::Fill { pieces, .. } => pieces.iter().all(Piece::is_well_formed),
            Self::Confirmed(_) | Self::More | Self::Synced(_) => true,
        }
    }
}

impl WellFormed for Op {
    fn is_well_formed(&self) -> bool {
        match self {
            Self::Save(_, batch, _) => batch.is_well_formed(),
            Self::Write(write) => write.block.is_well_formed() && is_of(write.block, &write.changes),
            Self::Own(block, ..) => block.is_well_formed(),
            // The coordinator chooses a new thread's node before it logs the question.
            Self::Register(asks) => {
                !asks.iter().any(|ask| matches!(ask, Ask::Question(.., Question::Spawn { .. })))
            }
            Self::Forget(_) | Self::Mark => true,
        }
    }
}

impl WellFormed for Piece {
    fn is_well_formed(&self) -> bool {
        match self {
            Self::Lock(_, state) => {
                state.clock().is_well_formed() && state.changes().is_well_formed() && state.is_consistent()
            }
            Self::Block(block, home_block) => {
                let mut diffs = home_block.diffs();
                block.is_well_formed()
                    && diffs.all(|(page, it)| page.block() == *block && it.latest().is_well_formed())
            }
        }
    }
}

impl WellFormed for LockUpdate {
    fn is_well_formed(&self) -> bool {
        self.saved <= self.clock
            && self.clock.is_well_formed()
            && self.changes.is_well_formed()
            && self.lazy.iter().all(|extent| extent.block.is_well_formed())
    }
}

/// Declares the types that have one short rule each, as `type: pattern => rule;`.
macro_rules! rules {
    ($($type:ty: $value:pat => $rule:expr;)*) => {
        $(impl WellFormed for $type {
            fn is_well_formed(&self) -> bool {
                let $value = self;
                $rule
            }
        })*
    };
}

rules! {
    Clock: Clock(count) => *count <= LAST_COUNT;
    Stamp: Stamp(count) => *count <= LAST_COUNT;
    Seq: Seq(count) => *count <= LAST_COUNT;
    Page: page => *page < Page::END;
    Block: block => *block < Page::END.block();
    Range<Page>: Range { start, end } => start < end && end.is_well_formed();
    PageMap: pages => pages.blocks().all(|(block, _)| block.is_well_formed());
    Changes: all => all.iter().all(|(page, diff)| page.is_well_formed() && diff.latest().is_well_formed());
    ReleaseBatch: it => it.after <= it.through && it.through.is_well_formed() && it.changes.is_well_formed();
}
