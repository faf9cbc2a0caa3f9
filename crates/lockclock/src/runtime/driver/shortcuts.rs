//! The driver's part in [shortcuts](crate::runtime::shortcuts).

use super::Driver;
use lockclock_memory::Address;
use lockclock_protocol::call::Access;
use lockclock_protocol::types::permit::PermitWords;
use lockclock_protocol::worker::Shortcut;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// That of the shortcuts which are good. To raise it ends them all.
pub static GENERATION: AtomicU64 = AtomicU64::new(1);

/// With more private copies than this, guarding them costs more than a shortcut is likely to save.
const MOST_GUARDED: usize = 8;

impl Driver {
    /// A shortcut that allows this access. It allows updates only if they are asked for, or have been.
    pub fn shortcut(
        &mut self,
        word: &Range<Address>,
        access: Access,
    ) -> Option<(Shortcut, PermitWords<'static>)> {
        if self.is_in_call() || self.has_set_aside() {
            return None;
        }
        let mut shortcut = self.worker.shortcut(word, access, &mut self.memory)?;
        if access == Access::Write && shortcut.may_update && !self.guards_copies {
            self.guards_copies = self.worker.copies() <= MOST_GUARDED && !self.has_private_stores();
            if self.guards_copies {
                self.worker.guard_for_shortcuts(true, &mut self.memory);
            }
        }
        shortcut.may_update &= self.guards_copies;
        let words = shortcut.slot.words(|word| self.memory.image.lasting_word(word));
        ((shortcut.may_update || access == Access::Read) && !words.has_notices()).then_some((shortcut, words))
    }

    /// To be called before anything changes the worker's pages.
    pub(super) fn end_shortcuts(&mut self) {
        GENERATION.fetch_add(1, Relaxed);
        if std::mem::take(&mut self.guards_copies) {
            self.worker.guard_for_shortcuts(false, &mut self.memory);
        }
    }
}
