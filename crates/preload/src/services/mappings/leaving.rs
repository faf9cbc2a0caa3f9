//! A thread that ends takes its descriptors and its views with it, though its mappings last.

use super::access::File;
use super::contents::Occasion;
use super::files::with_claim;
use super::kept;
use super::views::{self, Role};
use super::windows::{self, Claim, Window};
use crate::base::context::{MAIN, me};
use crate::base::system_call::borrow;
use crate::remote::mapped::Mapped;
use crate::{remote, restart};

/// Whether another thread's use of a mapping needs this process to stay.
pub fn are_any_lent() -> bool {
    kept::are_any_lent() || !views::homes().is_empty()
}

/// Leaves the latest names of the files that this thread has mapped, for whoever writes those back.
pub fn note_names() {
    let own = kept::windows();
    if !own.is_empty() {
        windows::for_each(|it| own.contains(&it.start), |window| _ = window.locked(Window::note_name));
    }
}

pub fn before_leaving() {
    views::homes().into_iter().for_each(|start| _ = with_claim(start, Claim::move_home));
    kept::windows().into_iter().for_each(|start| _ = with_claim(start, Claim::give_descriptor_up));
}

impl Window {
    /// Notes where this process's descriptor leads, unless other workers go by another's. Gives whether the file has a name.
    fn note_name(&mut self) -> Option<bool> {
        self.state.kept.is_none_or(|holder| holder.worker == me()).then_some(())?;
        let own = File::Here(borrow(kept::number_of(self.range.start)?));
        self.trail.set(own.trail().ok()?);
        Some(own.facts().ok()?.is_linked)
    }
}

impl Claim {
    /// Makes `main` the window's home. If that cannot open the file, a copy does without one, and for a large view this process stays.
    fn move_home(mut self) {
        let is_moved = self.locked(|window| {
            let Some(trail) = views::trail(window.range.start) else { return false };
            window.trail.set_path(trail.path.clone());
            let role = if window.state.is_view { Role::Home } else { Role::HomeOfCopy };
            window.add_user(MAIN);
            remote::try_ask(MAIN, views::attach_by, (trail, (window.range.clone(), window.offset, role)))
                == Some(true)
        });
        if is_moved || self.copy_if_small() {
            self.locked(|window| window.state.home = is_moved.then_some(MAIN));
            views::detach(self.range.clone());
        }
    }

    /// Nothing else leads to a file that has no name, so this process stays for that, unless nobody could ever look at it again.
    fn give_descriptor_up(mut self) {
        let range = self.range.clone();
        if self.listed.is_writable {
            self.write_back(range.clone(), Occasion::Reading);
        }
        let is_forsaken = self.locked(|window| {
            match window.note_name() {
                _ if window.state.is_lent => {}
                None => {}
                Some(true) => window.state.kept = None,
                // A process that stays puts every checkpoint off.
                Some(false) if restart::is_active() && kept::is_last_use(range.start) => {
                    kept::close(range.start);
                    (window.state.kept, window.state.is_forsaken) = (None, true);
                }
                Some(false) => (window.state.kept, window.state.is_lent) = (kept::lend(range.start), true),
            }
            window.state.is_forsaken
        });
        if is_forsaken {
            self.relist(|it| {
                *it = Mapped { is_followed: false, is_writable: false, is_joinable: false, ..*it }
            });
        }
    }
}
