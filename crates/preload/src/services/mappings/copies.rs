//! Windows whose files were removed after a checkpoint and have come back as copies, or have been restored from a backup.
//!
//! A window knows its file by its identity, which a copy lacks. No lock can be taken while workers are brought back, so
//! each sees to this before it next uses a mapped file. The window's home or keeper has the copy open by then.

use super::access::File;
use super::kept;
use super::windows::Window;
use crate::base::context::in_program;
use crate::base::system_call::borrow;
use crate::remote;
use crate::remote::mapped::{MAPPED, Mapped};
use crate::remote::opened::{Holder, Trail};
use crate::restart::{self, files};
use lockclock::runtime;

/// Ties each such window to the copy.
pub fn adopt() {
    if in_program() && !runtime::in_handler() {
        adopt_now();
    }
}

/// The same for a thread that is about to lock the list in any case.
pub fn adopt_now() {
    if !restart::is_active()
        || restart::KNOWS_COPIES.get()
        || MAPPED.glance_at(|it| it.iter().next().is_none())
    {
        return;
    }
    restart::KNOWS_COPIES.set(true);
    let copies = files::copies();
    let is_copied = |it: &Mapped| copies.iter().any(|(_, [old, _])| *old == it.file.inode);
    if !copies.is_empty() {
        MAPPED.with(|list| {
            for listed in Vec::from_iter(list.iter().copied().filter(is_copied)) {
                list.put(Mapped { file: Window::of(&listed).locked(Window::retie).identity, ..listed });
            }
        });
    }
}

impl Window {
    /// Ties it to a copy, for a thread that a checkpoint has caught after it had [looked for those](adopt). It must be locked.
    pub(super) fn has_found_copy(&mut self) -> bool {
        let before = self.trail.get().identity;
        restart::is_active() && self.retie().identity != before
    }

    fn retie(&mut self) -> Trail {
        let of_kept = |start| File::Here(borrow(kept::number_of(start)?)).trail().ok();
        let kept = self.state.kept.and_then(|it| remote::try_ask(it.worker, of_kept, self.range.start)?);
        if let Some(trail) = kept.or_else(|| self.reach().latest_trail()) {
            self.state.kept = self.state.kept.map(|holder| Holder { identity: trail.identity, ..holder });
            self.trail.set(trail);
        }
        self.trail.get()
    }
}
