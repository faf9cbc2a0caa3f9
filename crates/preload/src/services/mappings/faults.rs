//! A thread's first use of a view, and what is done for one whose file it cannot open: that is on another machine's own disk, or has
//! no name. A small view then becomes a copy, of which each node has one for all its threads. A large one is fetched in pieces.

use super::files::{is_worth_copying, with_claim};
use super::transfers::folder_at;
use super::views::{self, Role};
use super::windows::{self, Claim, Window, may_fill};
use super::{addresses, copies};
use crate::base::context::{IS_PROGRAMS, is_child, me};
use crate::base::layout::VIEWS;
use crate::base::stop;
use crate::base::system_call::SystemCall;
use crate::remote::mapped::{MAPPED, Mapped};
use crate::restart;
use lockclock::runtime;
use rustix::fs::{AtFlags, statat};

/// Serves a fault on a window that is or has been a view. False if it is the program's own.
#[inline]
pub fn reach(address: usize) -> bool {
    VIEWS.contains(&address) && serve(address)
}

#[cold]
fn serve(address: usize) -> bool {
    let may_serve = IS_PROGRAMS.get() && runtime::may_fault() && !is_child();
    if !may_serve || runtime::is_shared(address) || views::was_present(address) {
        return false;
    }
    // The thread may be in the middle of anything.
    runtime::privately(|| {
        copies::adopt_now();
        let Some(listed) = windows::around(address) else { return false };
        let window = Window::of(&listed);
        if !window.locked(|it| !it.state.is_view || it.attach()) {
            if !window.locked(|it| it.state.is_fetched) {
                with_claim(address, Claim::copy_or_lend);
            }
            window.fetch(address);
        }
        true
    })
}

impl Window {
    /// False if this process cannot open the file. The window must be locked.
    fn attach(&mut self) -> bool {
        self.add_user(me());
        let attach = |trail| views::attach_by((trail, (self.range.clone(), self.offset, Role::Viewer)));
        attach(self.trail.get()) || self.reach().latest_trail().is_some_and(attach)
    }

    /// Fetches the piece around `address`, if it is still a view.
    fn fetch(&mut self, address: usize) {
        let (range, offset) = (self.range.clone(), self.offset);
        let fetch = |start: usize, into: &mut [u8]| {
            let Some(reach) = self.locked(|it| it.state.is_view.then(|| it.reach())) else { return Ok(0) };
            reach.read(None, offset + (start - range.start) as u64, into)
        };
        if !runtime::is_shared(address)
            && let Err(error) = views::fetch_piece(&range, address, fetch)
        {
            stop(format_args!(
                "cannot read the mapped file {:?} ({error}); every machine needs that file",
                self.locked(|it| it.trail.get()).path
            ));
        }
    }
}

impl Claim {
    /// Makes it a copy, if that costs little. False if it is still a view.
    pub fn copy_if_small(&mut self) -> bool {
        let (is_view, bytes) = self.locked(|window| (window.state.is_view, window.runs.bytes()));
        let is_cheap = || is_worth_copying(bytes) && may_fill() && addresses::are_few_retired();
        !is_view || is_cheap() && self.take_over(None).is_ok()
    }

    fn copy_or_lend(mut self) {
        if !self.copy_if_small() {
            self.follow();
            self.locked(|window| window.state.is_fetched = true);
        }
    }
}

/// To be told of each call. If it takes the last name of a view's file, no checkpoint could bring that back, and a file server would
/// take it from the other machines.
pub fn before_removal(call: SystemCall) {
    let Some((folder, path)) = call.lost_name().filter(|_| !runtime::in_handler()) else { return };
    let is_at_risk = |it: &&Mapped| VIEWS.contains(&it.start) && (restart::is_active() || it.is_followed);
    if !MAPPED.glance_at(|list| list.iter().any(|it| is_at_risk(&it))) {
        return;
    }
    copies::adopt();
    let path = path.to_owned();
    let status =
        runtime::on_private_stack(move || statat(folder_at(folder), path, AtFlags::SYMLINK_NOFOLLOW));
    // Without a file there, nothing is lost.
    let Ok(status) = status else { return };
    let is_its = |it: &&Mapped| is_at_risk(it) && it.file.inode == status.st_ino;
    for start in MAPPED.with(|list| Vec::from_iter(list.iter().filter(is_its).map(|it| it.start))) {
        runtime::privately(|| with_claim(start, |mut claim| claim.copy_if_small()));
        // A client of NFS keeps a file that it removes while it has that mapped.
        reach(start);
    }
}

/// Passes `MADV_WILLNEED` on a view to the kernel. It is only a hint, so it may fail.
pub fn read_ahead(call: SystemCall) {
    let start = call.arguments[0];
    reach(start);
    if VIEWS.contains(&start) && !runtime::is_shared(start) {
        _ = call.make_raw();
    }
}
