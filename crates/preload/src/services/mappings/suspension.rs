//! Comparing a copy with its twin does not tell the order of the stores. So that no child finds a flag before the data that it guards,
//! all are suspended while a write-back changes the file.

use crate::base::actions;
use crate::base::context::{Flag, IS_PROGRAMS, is_child, me};
use crate::base::neighbours::neighbours;
use crate::remote;
use lockclock::runtime;
use lockclock_sys::suspension::Suspension;
use std::cell::Cell;

/// A suspension would fail the `semop` that a child is just entering. Such a child takes turns, and needs none.
pub static USES_SEMOP: Flag = Flag::new();

thread_local! {
    /// In a deputy, which ends if its caller dies.
    static FOR_CALLER: Cell<Option<Suspension>> = const { Cell::new(None) };
}

/// Runs `work`, which changes a mapped file, so that no child sees it half done.
pub fn around<R>(work: impl FnOnce() -> R) -> R {
    let is_programs = IS_PROGRAMS.get() && !is_child();
    if !is_programs || runtime::in_handler() || USES_SEMOP.get() || !(neighbours().may_have_children)() {
        return work();
    }
    let others = Vec::from_iter((neighbours().parents)().into_iter().filter(|&parent| parent != me()));
    others.iter().for_each(|&parent| _ = remote::try_ask(parent, |()| FOR_CALLER.set(Some(suspend())), ()));
    let own = suspend();
    let result = work();
    drop(own);
    others.iter().for_each(|&parent| _ = remote::try_ask(parent, |()| FOR_CALLER.set(None), ()));
    result
}

fn suspend() -> Suspension {
    actions::overlook_stopped_children();
    runtime::on_private_stack(Suspension::of_descendants)
}
