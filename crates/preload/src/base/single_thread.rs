//! Synchronisation that costs nothing while only `main` can run: before a program's first thread, and between the
//! regions of an OpenMP program. An interpreter takes its locks many thousands of times just to start.
//!
//! Why it is safe. The barrier that ended the last region showed `main` every write, so taking a lock has nothing to
//! add. What it writes counts as written outside any lock, and whatever lets another thread run publishes that first.
//! The locks that it then holds are taken in earnest beforehand, and nobody else can be holding them: a thread that
//! leaves a region with a lock held [says so](before_idling), and nothing is elided after that. If `main` dies
//! the job ends, so no section of its need be saved or discarded. But its pages may move to a machine that the job can
//! do without, so the registry is told that any of them may have a saved write.
//!
//! An idle thread can run a signal's handler. So all this [ends](end_for_handlers) before a signal can reach one. If `main` has
//! only blocked a signal for a while, and none was offered to another thread, no other has run, and it [begins again](begin_again).
//!
//! After that, and once the program has threads of its own, `main` is single only while it [relies](RELIES) on their being asleep.

use super::commons::{self, Place, Record};
use super::context::{Flag, MAIN, ProcessWide, Solo, in_program, is_alone, me};
use super::signal_set::{SIGNALS, Signals};
use lockclock::runtime;
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Answer, Call, Outcome, Question};
use lockclock_protocol::job::Regime;

/// What may run between regions, as threads other than `main` have announced too.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
#[repr(u8)]
enum Rivals {
    #[expect(dead_code, reason = "the record begins so")]
    None,
    Threads,
    /// Those, and handlers in threads that are idle.
    Handlers,
}

// SAFETY: zero is the first.
static RIVALS: Record<Rivals> = unsafe { Record::at(Place::OwnThreads) };
/// Whether this worker is leading a region, or has learnt that the program has threads of its own.
static IN_COMPANY: Flag = Flag::new();
/// In `main`'s process: whether an idle thread may be given a signal.
static HAS_IDLE_HANDLERS: Flag = Flag::new();
/// The same, but only because `main` has had one blocked.
static IS_DEAF: Flag = Flag::new();
/// Whether one has ever been offered to the others. `main` becomes single again only under this lock.
static HAS_OFFERED: ProcessWide<bool> = ProcessWide::new(false);
/// Whether `main` relies on no handler's running in another thread.
static EXCLUDES_OFFERS: Flag = Flag::new();
static IS_LEADING: Flag = Flag::new();
/// The locks that `main` holds without the job's knowledge.
static ELIDED: Solo<Vec<LockId>> = Solo::new();

/// Whether the program has unlocked one of those.
static HAS_SAVED: Flag = Flag::new();
static HAS_TOLD: Flag = Flag::new();

/// Whether this thread, which is `main` or one of Python's, relies on all others' being [asleep](crate::remote::sleepers).
pub static RELIES: Flag = Flag::new();

/// Whether it has been found [single](is_single), and still is. Code that cannot ask reads this.
pub static WAS_FOUND_SINGLE: Flag = Flag::new();

/// Sets that, if it is so.
pub fn note_if_single() {
    WAS_FOUND_SINGLE.set(true);
    if !is_single() {
        WAS_FOUND_SINGLE.set(false);
    }
}

/// Whether the caller is `main`, and no other thread can be running the program's code.
pub fn is_single() -> bool {
    RELIES.get() && in_program() || has_nobody_to_wake()
}

/// The same within the runtime, for a caller that has left the program since the last call or region.
pub fn was_single() -> bool {
    RELIES.get() || me() == MAIN && !IN_COMPANY.get() && !IS_DEAF.get() && !has_ended_for_good()
}

/// The same, and none will before `main` has let it.
pub fn has_nobody_to_wake() -> bool {
    if IN_COMPANY.get() || !in_program() {
        return false;
    }
    let is_single = me() == MAIN && !IS_DEAF.get() && !has_ended_for_good();
    IN_COMPANY.set(!is_single);
    is_single
}

fn has_ended_for_good() -> bool {
    HAS_IDLE_HANDLERS.get() || may_have_own_threads()
}

/// False only if the program has never called `pthread_create`, as far as that has been published to the caller.
pub fn may_have_own_threads() -> bool {
    RIVALS.glance_at(|&rivals| rivals >= Rivals::Threads)
}

/// Whether this worker is leading a region.
pub fn is_leading() -> bool {
    IS_LEADING.get()
}

/// To be called before any `pthread_create`, which passes the news on.
pub fn end() {
    announce(Rivals::Threads);
}

fn announce(new: Rivals) {
    if RIVALS.glance_at(|&rivals| rivals < new) {
        RIVALS.announce(|rivals| *rivals = if *rivals < new { new } else { *rivals });
    }
}

/// To be called before a signal is sent to another thread, or a thread other than `main` asks for one.
pub fn end_for_handlers() {
    if is_alone() || !in_program() || runtime::in_handler() && !runtime::handlers::may_call() {
        return;
    } else if me() != MAIN {
        return announce(Rivals::Handlers);
    }
    end_because(&HAS_IDLE_HANDLERS);
}

fn end_because(reason: &Flag) {
    runtime::holding_handlers(|| {
        if has_nobody_to_wake() {
            runtime::ordering::resume();
            runtime::call(Call::PublishAroundSections).expect("a publication is never refused");
        }
        reason.set(true);
        WAS_FOUND_SINGLE.set(false);
        IN_COMPANY.set(true);
    });
}

/// Set during `system`, which blocks `SIGCHLD` only until its child has ended, and then takes that itself.
pub static IS_RUNNING_SHELL: Flag = Flag::new();

/// Ends it if `main` has `blocked` a signal that the program handles, since another thread is to take that. libc blocks all for moments,
/// so it is asked only where the mask may last.
pub fn end_if_deaf(blocked: impl FnOnce() -> Signals) {
    if !is_alone() && !runtime::in_handler() && has_nobody_to_wake() && has_handled(blocked()) {
        end_because(&IS_DEAF);
    }
}

fn has_handled(blocked: Signals) -> bool {
    let lasts = |signal| signal != libc::SIGCHLD || !IS_RUNNING_SHELL.get();
    SIGNALS
        .filter(|&it| blocked.has(it) && lasts(it))
        .any(|it| runtime::action_of(it).sa_sigaction > libc::SIG_IGN)
}

/// Undoes [`end_if_deaf`], if `main` has unblocked the signal. To be called just after a call that has shown its stores.
pub fn begin_again() {
    if !IS_DEAF.get() || RELIES.get() || IS_LEADING.get() || runtime::in_handler() || has_ended_for_good() {
        return;
    }
    let unless_offered = |&mut has_offered: &mut bool| {
        IS_DEAF.set(has_offered);
        IN_COMPANY.set(has_offered);
    };
    runtime::holding_handlers(|| {
        if !has_handled(Signals(0).change_mask(libc::SIG_BLOCK)) {
            HAS_OFFERED.with(unless_offered);
            if is_single() {
                runtime::ordering::suspend();
            }
        }
    });
}

/// For any thread of `main`'s process: whether another worker may now run a handler.
pub fn allows_handlers() -> bool {
    IN_COMPANY.get()
}

/// The same, for the moment at which a signal is to be offered. If it may be, `main` does not [begin again](begin_again).
pub fn allows_offer() -> bool {
    HAS_OFFERED.with(|has_offered| {
        let allows = allows_handlers() && !EXCLUDES_OFFERS.get();
        *has_offered |= allows;
        allows
    })
}

/// For `main`, whose whole team is at a barrier: whether no other thread can run a handler, from now until [`allow_offers`].
pub fn exclude_handlers() -> bool {
    let has_offered = HAS_OFFERED.with(|has_offered| {
        EXCLUDES_OFFERS.set(true);
        *has_offered
    });
    !has_offered && !HAS_IDLE_HANDLERS.get() && RIVALS.glance_at(|&rivals| rivals < Rivals::Handlers)
}

pub fn allow_offers() {
    EXCLUDES_OFFERS.set(false);
}

/// For a thread of a team, before the last barrier of a region, which passes the news on. Tells whether it holds a lock.
pub fn before_idling() -> bool {
    let holds_lock = runtime::inspect(|worker| worker.held().any(commons::is_programs));
    if holds_lock {
        end();
    }
    holds_lock
}

/// Runs `region`, which has other threads work for this one and leaves them idle again.
pub fn in_company(region: impl FnOnce()) {
    IS_LEADING.during(|| IN_COMPANY.during(region));
}

/// Whether this worker holds the lock, in earnest or not.
pub fn holds(lock: LockId) -> bool {
    let is_elided = in_program() && ELIDED.with(|elided| elided.contains(&lock));
    is_elided || runtime::inspect(move |worker| worker.holds(lock)) && runtime::is_own(lock)
}

/// To be called before any call that is not elided. Each lock is taken as the program's call would have taken it.
pub fn take_in_earnest(before: fn(&Call)) {
    WAS_FOUND_SINGLE.set(false);
    runtime::holding_handlers(|| {
        if HAS_SAVED.get() && !HAS_TOLD.replace(true) && runtime::welcome().job.regime == Regime::Stop {
            runtime::call(Call::Ask(Question::SavedPrivately)).expect("it is never refused");
        }
        for lock in ELIDED.with(std::mem::take) {
            before(&Call::Lock(lock));
            runtime::call(Call::Lock(lock)).expect("no other thread can have taken it");
        }
    });
}

/// The outcome of a call that need not be made.
pub fn elide(call: &Call) -> Option<Outcome> {
    if has_nobody_to_wake() { elide_in_any_case(call) } else { None }
}

/// The same if `main` [relies](RELIES). A tick or a handler may end that at any moment.
pub fn elide_beside_sleepers(call: &Call) -> Option<Outcome> {
    let is_held = matches!(*call, Call::Lock(lock) | Call::TryLock(lock) if holds(lock));
    let call = call.clone();
    runtime::privately(move || if RELIES.get() && !is_held { elide_in_any_case(&call) } else { None })
}

fn elide_in_any_case(call: &Call) -> Option<Outcome> {
    match *call {
        Call::Lock(lock) | Call::TryLock(lock) if !holds(lock) => ELIDED.with(|elided| elided.push(lock)),
        Call::Unlock(lock) | Call::UnlockOwn(lock) => ELIDED.with(|elided| {
            elided.iter().rposition(|&held| held == lock).map(|index| _ = elided.remove(index))
        })?,
        Call::Signal { .. } | Call::SignalNobody(_) | Call::Publish => {}
        _ => return None,
    }
    if let Call::Unlock(_) = call {
        HAS_SAVED.set(true);
    }
    Some(Ok(Answer::Done))
}
