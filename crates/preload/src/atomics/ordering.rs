//! Decides whether the program's stores are [ordered](runtime::ordering), as release stores and spin locks need.
//!
//! Neither a release store nor an acquire load can be told from a plain one, so under `--consistency release` they always are. Whoever
//! has chosen less for the sake of speed gets it only for a sign: data that is handed over by a flag is nearly always waited for in a
//! loop. If the executable has such a [loop](super::polls), stores are ordered from its first thread on. Otherwise they are once a
//! thread is found polling, which may be too late for what it is then waiting for.

use crate::base::commons::{Place, Record};
use crate::base::context::{Flag, is_alone};
use crate::base::{single_thread, stop};
use lockclock::runtime::{self, ordering};
use lockclock_protocol::call::Call;
use lockclock_protocol::job::Consistency;
use serde::{Deserialize, Serialize};

/// The user's own choice: `ordered` or `unordered`.
const VARIABLE: &str = "LOCKCLOCK_STORES";

// SAFETY: zero is false.
static HAS_POLLED: Record<bool> = unsafe { Record::at(Place::Polling) };
static IS_RULED_OUT: Flag = Flag::new();

/// What a new thread is told.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Stores {
    Ordered,
    UnorderedSoFar,
    Unordered,
}

/// For a thread that is about to create another. `may_poll` says whether the executable has a loop that polls.
pub fn choose(may_poll: bool) -> Stores {
    if is_alone() {
        let choice = runtime::privately(|| std::env::var(VARIABLE).unwrap_or_default());
        adopt(match choice.as_str() {
            "unordered" => Stores::Unordered,
            "ordered" => Stores::Ordered,
            "" if may_poll || runtime::welcome().job.consistency == Consistency::Release => Stores::Ordered,
            "" => Stores::UnorderedSoFar,
            other => stop(format_args!("has {VARIABLE}={other}; set it to ordered or unordered")),
        });
    }
    match (ordering::has_begun(), IS_RULED_OUT.get()) {
        (true, _) => Stores::Ordered,
        (_, false) => Stores::UnorderedSoFar,
        (_, true) => Stores::Unordered,
    }
}

/// For a rank, whose executable `may_poll` a region.
pub(super) fn is_chosen(may_poll: bool) -> bool {
    let choice = runtime::privately(|| std::env::var(VARIABLE).unwrap_or_default());
    match choice.as_str() {
        "unordered" => false,
        "ordered" => true,
        "" => may_poll || runtime::welcome().job.consistency == Consistency::Release,
        other => stop(format_args!("has {VARIABLE}={other}; set it to ordered or unordered")),
    }
}

pub fn adopt(stores: Stores) {
    match stores {
        Stores::Ordered => ordering::begin(),
        Stores::UnorderedSoFar => {}
        Stores::Unordered => IS_RULED_OUT.set(true),
    }
}

fn is_undecided() -> bool {
    !ordering::has_begun() && !IS_RULED_OUT.get() && !is_alone()
}

/// To be told when this thread is found polling. The publication that follows interrupts all others.
pub fn note_polling() {
    if is_undecided() && super::is_worker() && !single_thread::is_single() && !runtime::in_handler() {
        HAS_POLLED.with(|has| *has = true);
        ordering::begin();
        runtime::call(Call::Publish).expect("a publication is never refused");
    }
}

/// To be called after each interrupt.
pub fn follow() {
    if is_undecided() && HAS_POLLED.glance_at(|&has| has) {
        ordering::begin();
    }
}
