//! A thread may hear from another thread's child: by that one's pipe, a socket, a signal or a name. It must then see what the child
//! has written, though nobody has waited for that.
//!
//! Why it is safe. A parent enrols with the manager before it starts a child, and stays until all caches have been renewed after its
//! last. A thread that has been told that there are none is told again before the next starts. Any other asks between a call that can
//! bring word and its next read or publication.

use super::caches::Subject;
use super::{post, privately};
use crate::base::context::{MAIN, me};
use crate::base::system_call::SystemCall;
use crate::base::system_calls::Deed;
use crate::remote::{descriptors, try_ask};
use lockclock_sys::{clock, holds};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI32, AtomicU64};

const NOTHING: i32 = -1;
const ANYTHING: i32 = -2;
const MAY_BE_ANY: u64 = u64::MAX;

/// What this thread may have heard by since it last asked. If that is only one descriptor of another's, its number.
static HEARD_BY: AtomicI32 = AtomicI32::new(NOTHING);
/// The count of this process's moves when it was told that no other has a child.
static NONE_AT: AtomicU64 = AtomicU64::new(MAY_BE_ANY);

/// To be called before a child is started.
pub fn enrol() {
    let enrol = |parent| post::with_manager(None, |it| it.parents.enrol(parent));
    for unaware in try_ask(MAIN, enrol, me()).unwrap_or_default() {
        try_ask(unaware, |()| NONE_AT.store(MAY_BE_ANY, SeqCst), ());
    }
}

pub fn strike_off(parent: lockclock_protocol::WorkerId) {
    try_ask(MAIN, |parent| post::with_manager(None, |it| it.parents.strike_off(parent)), parent);
}

/// False only if no other thread has a child.
pub fn may_be_any() -> bool {
    NONE_AT.load(SeqCst) != u64::from(clock::moves())
}

/// To be told of each of the program's calls. True if it reads a file, and [`take_news`] is due first.
pub fn is_due_before(call: SystemCall) -> bool {
    let is_by_name = call.names().any(|name| !name.path.is_empty());
    let reads =
        matches!(call.deed(), Deed::Read { .. } | Deed::Copy | Deed::Seek | Deed::Examine) && !is_by_name;
    let heard_by = HEARD_BY.load(SeqCst);
    let is_file = |number| {
        number != heard_by
            && (descriptors::owner_of(number).is_some()
                || privately(move || Subject::of_descriptor(number).regular().is_some()))
    };
    reads && heard_by != NOTHING && call.descriptors().any(is_file)
}

/// To be told of each of them after that.
pub fn note(call: SystemCall) {
    let is_look =
        matches!(call.deed(), Deed::Open | Deed::Examine) && call.names().any(|name| !name.path.is_empty());
    let way = match call.inlet() {
        Some(number) if descriptors::owner_of(number).is_some() => number,
        Some(number) if descriptors::is_channel(number) => ANYTHING,
        _ if is_look
            || call.sleeps()
            || call.awaits_event()
            || matches!(call.deed(), Deed::Lock | Deed::Meet) =>
        {
            ANYTHING
        }
        _ => return,
    };
    HEARD_BY.store(if [NOTHING, way].contains(&HEARD_BY.load(SeqCst)) { way } else { ANYTHING }, SeqCst);
}

/// Whether another thread's child may have told this one of changes since this was last asked. The servers then have what it has written.
pub fn take_news() -> bool {
    if HEARD_BY.swap(NOTHING, SeqCst) == NOTHING || !may_be_any() {
        return false;
    }
    // A parent that enrols from now on may answer before the manager does.
    NONE_AT.store(clock::moves().into(), SeqCst);
    let list = |asker| post::with_manager(None, |it| it.parents.others_than(asker));
    let parents = try_ask(MAIN, list, me()).unwrap_or_default();
    for &parent in &parents {
        NONE_AT.store(MAY_BE_ANY, SeqCst);
        if try_ask(parent, |()| privately(holds::flush_descendants), ()).is_none() {
            strike_off(parent);
        }
    }
    !parents.is_empty()
}
