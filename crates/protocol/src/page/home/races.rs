//! The data races that a block's home can prove, under `release`.
//!
//! Why it is safe. A publication says the latest stamp that its stores were written over. Another's store to the same byte with a
//! later stamp than that was not in the writer's copy, so it is not ordered before them. Nor is it ordered after them, since
//! their publication is not complete. The stamps only tell what the writer had seen: they cannot show by themselves that two
//! stores are unordered. Those that a collapse may have raised tell nothing.

use super::AtBlock;
use crate::NodeId;
use crate::wire::Op;
use lockclock_memory::{EncodedDiff, PageDiff, Stamp};

impl AtBlock<'_> {
    /// Looks for races with a publication that has yet to be logged, whose writer had `seen` no later stamp on its bytes.
    pub(super) fn find_unseen(&mut self, writer: NodeId, changes: &EncodedDiff, seen: Stamp) {
        let exact_after = self.cx.low_watermark.max(self.home.inherited_through);
        planted::bug!(CollapsedStampsTakenForProof => let exact_after = Stamp::ZERO);
        planted::bug!(SeenStampsIgnored => let seen = Stamp::ZERO);
        planted::bug!(HomeFindsNoRace => return);
        let (block, seen) = (self.block, seen.max(exact_after));
        let stored = self.chains.store(self.shard).home_block(block);
        let logged = Vec::from_iter(self.chains.unconfirmed(self.shard).filter_map(|op| match op {
            Op::Write(write) if write.block == block && write.changes.latest() > seen => {
                Some(&*write.changes)
            }
            _ => None,
        }));
        let later = |page| stored.page(page).filter(|diff| diff.latest() > seen);
        if logged.is_empty() && changes.pages().all(|page| later(page).is_none()) {
            return;
        }
        changes.for_each(|page, diff| {
            let mut compare = |other: &PageDiff| {
                if other.latest_beneath(diff) > seen {
                    // The writer's own publications can overtake each other, while one waits for an owned page.
                    let unseen = other.stamped(|stamp| stamp > seen && !writer.may_have_stamped(stamp));
                    self.cx.note_clash(page, unseen.clash(diff));
                }
            };
            later(page).into_iter().for_each(&mut compare);
            logged.iter().filter_map(|changes| changes.get(page)).for_each(|other| compare(&other));
        });
    }
}
