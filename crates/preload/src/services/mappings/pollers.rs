//! Children that poll the bytes of a mapped file, so that no call of the program's tells them when to look.
//!
//! While a child runs, a thread therefore also writes back before it waits, and by its timer while it computes.
//!
//! Why it is safe. The timer acts only where the thread could as well have called `msync`: outside the runtime and libc, and in no
//! section or handler. An early write-back hides no other program's change, since it first looks for one.

use super::outsiders::{self, Moment};
use crate::base::context::{Flag, Solo, is_alone};
use crate::base::{commons, errors, image};
use crate::remote::mapped::MAPPED;
use lockclock::runtime;
use lockclock_sys::clock;
use std::ops::Range;
use std::time::Duration;

/// After a write-back by the timer the thread computes so many times as long as that took, and at least for so long.
const RESTS_PER_PASS: u32 = 50;
const SHORTEST_REST: Duration = Duration::from_millis(20);

/// The code of libc, its loader and this library. The timer does nothing until that is known.
static RUNTIMES_CODE: Solo<Vec<Range<usize>>> = Solo::new();
static IS_READY: Flag = Flag::new();
static REST: Solo<Range<Duration>> = Solo::new();
/// What the last such write-back took. The lesser of two counts, so that one which was held up does not put the next off for minutes.
static COST: Solo<Duration> = Solo::new();

/// To be called before the thread's timer is started.
pub fn prepare() {
    if !IS_READY.get() {
        let is_runtimes = |it: &&image::Object| {
            let stem = image::stem(it.file_name());
            it.is_this_library() || [&b"libc"[..], b"ld", b"linux-vdso"].contains(&stem)
        };
        let code = || image::objects().iter().filter(is_runtimes).map(|it| it.extent()).collect();
        RUNTIMES_CODE.with(|it| *it = runtime::privately(code));
        IS_READY.set(true);
    }
}

/// To be told of each tick of the thread's timer, with the instruction that it has interrupted.
pub fn tick(site: usize) {
    if !IS_READY.get() || runtime::inside() {
        return;
    }
    let is_in_runtime = RUNTIMES_CODE.with(|code| code.iter().any(|it| it.contains(&site)));
    if is_in_runtime || !MAPPED.glance_at(|list| list.iter().any(|it| it.is_writable)) {
        return;
    }
    let (began, error) = (clock::now(), errors::last_error());
    if REST.with(|rest| rest.contains(&began)) {
        return;
    }
    runtime::on_private_stack(|| {
        if outsiders::may_share() && (is_alone() || !commons::is_in_programs_section()) {
            outsiders::keep_in_step(Moment::Computing);
        }
    });
    let cost = clock::now().saturating_sub(began);
    let rest = SHORTEST_REST.max(cost.min(COST.with(|last| std::mem::replace(last, cost))) * RESTS_PER_PASS);
    REST.with(|it| *it = began..began + rest);
    lockclock::interpose::fail(error);
}
