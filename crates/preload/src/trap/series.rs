//! A series of writes to another thread's regular file, with nothing between them. The later ones are sent [`ahead`].
//!
//! The first few are made as usual, which shows that the descriptor is good. It stays so, since no other thread can
//! know that the series is over until this one synchronises or makes another system call.

use super::forwarded::Forwarded;
use crate::base::context::{Flag, Solo};
use crate::base::system_call::{Emulated, SystemCall};
use crate::remote::ahead;
use crate::remote::opened::Opened;
use crate::services::mappings::transfers;
use libc::c_int;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use std::collections::BTreeMap;

/// Asking what kind of file it is takes a round trip, which so few writes would not make up for.
const USUAL_WRITES: u32 = 3;

#[derive(Clone, Copy)]
enum Progress {
    Usual(u32),
    Ahead(WorkerId),
}

static SERIES: Solo<BTreeMap<c_int, Progress>> = Solo::new();
/// False only if there is none. Every call and system call asks.
static MAY_HAVE_ANY: Flag = Flag::new();

fn may_be_part(call: SystemCall) -> bool {
    [libc::SYS_write, libc::SYS_pwrite64, libc::SYS_writev, libc::SYS_pwritev].contains(&call.number)
        && call.arguments[0] as c_int > libc::STDERR_FILENO
        && !runtime::in_handler()
        && ahead::is_allowed()
        && transfers::are_surely_none()
}

/// To be told of each system call that has succeeded on a descriptor of `owner`'s.
pub fn note(owner: WorkerId, call: SystemCall) {
    if may_be_part(call) {
        let descriptor = call.arguments[0] as c_int;
        let progress = match SERIES.with(|series| series.get(&descriptor).copied()) {
            Some(Progress::Usual(count)) if count + 1 == USUAL_WRITES && Opened::of(descriptor).is_some() => {
                Progress::Ahead(owner)
            }
            Some(Progress::Usual(count)) => Progress::Usual(count.saturating_add(1)),
            _ => Progress::Usual(1),
        };
        SERIES.with(|series| series.insert(descriptor, progress));
        MAY_HAVE_ANY.set(true);
    }
}

/// To be shown each of the program's system calls. Sends it ahead, or else waits for all that has been.
pub fn go_on(call: SystemCall) -> Emulated {
    let progress = if MAY_HAVE_ANY.get() && may_be_part(call) {
        SERIES.with(|series| series.get(&(call.arguments[0] as c_int)).copied())
    } else {
        end();
        return None;
    };
    let Some(Progress::Ahead(owner)) = progress else {
        ahead::finish();
        return None;
    };
    Some(Ok(Forwarded::pack(call, vec![call.arguments[0] as c_int]).send_ahead(owner)))
}

/// Waits for all that has been sent ahead.
pub fn end() {
    ahead::finish();
    if MAY_HAVE_ANY.get() && !runtime::in_handler() {
        MAY_HAVE_ANY.set(false);
        transfers::after_unwatched_writes(SERIES.with(std::mem::take).into_keys());
    }
}
