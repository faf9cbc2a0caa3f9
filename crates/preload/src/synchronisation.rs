//! The one way by which the program synchronises.
//!
//! Many parts of the runtime have something to do at that moment, and some of them synchronise in their turn. So none is
//! named here. [`duties`](crate::duties) lists them all, and hands that list down before the program runs.

use crate::base::context::{Flag, in_program, is_alone, me};
use crate::base::{commons, cuts, single_thread};
use lockclock::runtime::{self, Deadline};
use lockclock_protocol::call::{Call, Outcome};
use lockclock_protocol::{CondId, LockId};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// What the program's thread must do at each kind of moment.
pub struct Duties {
    /// Before a call, and once it has been answered.
    pub before: fn(&Call),
    pub after: fn(),
    /// What makes it in between.
    pub make: fn(Call, Option<Deadline>) -> Outcome,
    /// When it may have been told something by a pipe or a signal, and so is [refreshed](refresh).
    pub told: fn(),
    /// Before a publication that is made [in passing](publish_in_passing).
    pub in_passing: fn(),
    /// Before an atomic that joins a run, and is published with that.
    pub in_run: fn(),
    /// Before it sleeps until another process has done something for it.
    pub before_rpc: fn(),
    /// The same, if that process will not wait for anything. The program learns nothing by it.
    pub before_brief_rpc: fn(),
    /// Before `main` lets a thread that has slept go on. It may be anywhere in the program.
    pub before_company: fn(),
    /// Before this block of the heap is freed.
    pub before_free: fn(usize),
    /// Before an instruction that may have to wait for bytes that another thread holds back. It is given a test of whether that must.
    pub before_watch: fn(&dyn Fn() -> bool),
    /// Before it changes the environment.
    pub before_environment: fn(),
}

static DUTIES: OnceLock<Duties> = OnceLock::new();
/// The call by which the program's thread is synchronising: 0 for none, [`A_WAIT`], or else its number.
pub static PRESENT_CALL: AtomicU64 = AtomicU64::new(0);
/// Whether the program may have heard from another thread by a call, a pipe or a signal, since that was last cleared.
pub static HAS_HEARD: Flag = Flag::new();
static NEXT_NUMBER: AtomicU64 = AtomicU64::new(1);
/// Stands for any call that is made in order to wait for others, as a join is. Taking a mutex need not be.
pub const A_WAIT: u64 = u64::MAX;

pub fn impose(duties: Duties) {
    runtime::before_waiting(duties.before_watch);
    DUTIES.get_or_init(|| duties);
}

/// Ranks have none, and nor has the runtime's own code.
fn duties() -> Option<&'static Duties> {
    if in_program() { DUTIES.get() } else { None }
}

/// Makes a call by which the program synchronises.
pub fn synchronise(call: Call) -> Outcome {
    synchronise_until(call, None)
}

/// Makes a call that the runtime has no reason to refuse, such as for a lock that only our own code takes.
pub fn insist(call: Call) {
    synchronise(call).expect(
        "the runtime's own locks are taken and given up in turn, and no barrier of its has lost a member",
    );
}

pub fn publish() {
    insist(Call::Publish);
}

/// The same, and saves the section so far of a lock of the runtime's own, if that is held. It may lie within the program's.
pub fn publish_with(lock: LockId) {
    if is_within_discardable(lock) {
        insist(Call::PublishSection(lock));
    }
    publish();
}

/// The same where the program's own code has run under that lock, as [`cuts::end_initialiser`] says.
pub fn publish_initialiser(lock: LockId, exempt: &[Range<usize>]) {
    if is_within_discardable(lock) {
        duties().inspect(|duties| (duties.before)(&Call::PublishSection(lock)));
        cuts::end_initialiser(lock, exempt);
    }
    publish();
}

fn is_within_discardable(lock: LockId) -> bool {
    runtime::welcome().job.outlives(me()) && runtime::inspect(move |worker| worker.holds(lock))
}

/// Runs `work` in a section of a lock of the runtime's own. No handler may take the same lock meanwhile.
pub fn locked<R>(lock: LockId, work: impl FnOnce() -> R) -> R {
    insist(Call::Lock(lock));
    let result = work();
    insist(Call::UnlockOwn(lock));
    result
}

/// Wakes those who wait under such a lock.
pub fn signal(cond: CondId, all: bool) {
    insist(Call::Signal { cond, all, publishes: false });
}

pub fn synchronise_until(call: Call, deadline: Option<Deadline>) -> Outcome {
    if let Some(outcome) = single_thread::elide(&call) {
        return outcome;
    }
    let Some(duties) = duties() else { return runtime::call_until(call, deadline) };
    if !single_thread::RELIES.get() {
        single_thread::take_in_earnest(duties.before);
    }
    (duties.before)(&call);
    let is_wait = matches!(call, Call::Wait { .. } | Call::Ask(_));
    let ends_section =
        matches!(call, Call::Unlock(lock) | Call::UnlockOwn(lock) if commons::is_programs(lock));
    let outer = PRESENT_CALL.swap(if is_wait { A_WAIT } else { NEXT_NUMBER.fetch_add(1, Relaxed) }, Relaxed);
    let outcome = (duties.make)(call, deadline);
    PRESENT_CALL.store(outer, Relaxed);
    HAS_HEARD.set(true);
    (duties.after)();
    if ends_section && outcome.is_ok() {
        single_thread::begin_again();
    }
    outcome
}

/// Publishes for a thread that is about to tell another something by a pipe or a signal, perhaps from the middle of libc.
///
/// A handler may have interrupted any of the services, so it passes on only its stores. If those are ordered, it has already.
pub fn publish_in_passing() {
    if single_thread::has_nobody_to_wake() || is_alone() {
    } else if !runtime::in_handler() {
        if let Some(duties) = duties() {
            (duties.in_passing)();
        }
        runtime::call(Call::Publish).expect("a publication is never refused");
    } else if runtime::handlers::may_call() && !runtime::ordering::is_on() {
        runtime::call(Call::PublishAroundSections).expect("a publication is never refused");
    }
}

/// Does so after a change of a setting, if stores are [ordered](runtime::ordering). Any plain store may then tell another thread to go on.
pub fn pass_on_if_ordered() {
    if runtime::ordering::is_on() && in_program() {
        publish_in_passing();
    }
}

/// Shows a thread that may have been told something what others have published.
pub fn refresh() {
    HAS_HEARD.set(true);
    if !is_alone() && !runtime::in_handler() {
        let _ = runtime::call(Call::Alive(me()));
        if let Some(duties) = duties() {
            (duties.told)();
            (duties.after)();
        }
    }
}

pub fn before_joining_run() {
    if let Some(duties) = duties() {
        (duties.in_run)();
    }
}

pub fn before_rpc() {
    if let Some(duties) = duties() {
        (duties.before_rpc)();
    }
}

pub fn before_brief_rpc() {
    if let Some(duties) = duties() {
        (duties.before_brief_rpc)();
    }
}

pub fn before_company() {
    if let Some(duties) = duties() {
        (duties.before_company)();
    }
}

pub fn before_free(block: usize) {
    if let Some(duties) = duties() {
        (duties.before_free)(block);
    }
}

pub fn before_environment() {
    if let Some(duties) = duties() {
        (duties.before_environment)();
    }
}
