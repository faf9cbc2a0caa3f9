//! Lets `main` be [single](single_thread) again while every other thread sleeps or has ended, as a progress bar's monitor or a library's
//! pool does for nearly all its life.
//!
//! When `main` has paid for some sections, it takes a *census*: each thread that is asleep is *bound* to ask before it does anything more.
//! If all are, `main` *relies* on that. Its locks are elided, and its atomics are plain. It stops relying before anything that may last, and
//! within a tick of its timer once a thread has asked. It needs no new census to rely again, unless one has.
//!
//! Python's threads run one at a time, so each of them does all this too, with `main` among its sleepers. Other programs' threads would
//! only ask each other in vain.
//!
//! A team's reduction needs no lock either while all are bound. One that does take it sends its pages home for good, which slows every
//! later step. So the first reduction that finds a thread unbound takes a census, and waits a little for that thread to sleep again.
//!
//! Why it is safe. A bound thread runs none of the program's code, not even a handler, until `main`'s process has answered that it does not
//! rely. By then `main` has published, and has taken in earnest the locks that it holds. In the census `main` takes the lock that each
//! sleeper gave up last, so it sees all that any of their unlocks could have shown it, and the sleeper is in its queue. No sleeper holds
//! another lock, and a signal to one's condition variable is never elided. An elided call still has all its [duties](crate::duties).
//!
//! That takes POSIX's ordering, and a job that no death of `main` leaves running.

use crate::base::context::{Flag, MAIN, ProcessWide, Solo, in_program, is_alone, is_child, is_posix, me};
use crate::base::layout::GENERATED_SHORTCUTS;
use crate::base::single_thread::{self, RELIES};
use crate::base::{commons, image};
use crate::synchronisation;
use lockclock::runtime::{self, Deadline, ordering};
use lockclock_protocol::call::{Answer, Call, Outcome, Question};
use lockclock_protocol::{CondId, LockId, WorkerId};
use lockclock_sys::clock;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::time::Duration;

/// `main` pays for so many sections before a census. That doubles after each that was in vain, so threads that are busy are seldom asked.
const LEAST_PATIENCE: usize = 8;
const MOST_PATIENCE: usize = 64;
const MOST_PATIENCE_PER_THREAD: usize = 8;
/// A thread asks again after so long, and twice as long each time. It waits for no response meanwhile, which would bar a checkpoint.
const FIRST_REST: Duration = Duration::from_micros(100);
const LONGEST_REST: Duration = Duration::from_millis(20);
/// A reduction waits for threads to sleep for one part in so many of the time since one last did, and no longer than this.
const WAITING_SHARE: u32 = 16;
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// What this thread's own census has come to: the bits that follow.
static STATE: AtomicU8 = AtomicU8::new(0);
/// No thread has asked since the latest census began, and that has not failed.
const ALL_BOUND: u8 = 1;
/// A thread that asks must wait, since `main` is trying the sleepers' locks or applying its team's updates, or else since it relies.
const CHECKING: u8 = 2;
const RELYING: u8 = 4;

/// Whether a timer will make `main` look for threads that have asked, and the program has not begun to end.
static MAY_RELY: Flag = Flag::new();
/// Whether this is one of Python's threads.
pub static TAKES_TURNS: Flag = Flag::new();
/// Whether a reduction in the present region has found them not all bound.
static HAS_MISSED_THEM: Flag = Flag::new();
static CENSUS: Solo<Census> = Solo::new();

static OWN: ProcessWide<Own> =
    ProcessWide::new(Own { sleep: None, is_pools: false, is_in_handler: false, binders: BTreeSet::new() });
/// False only if this thread has no [`Own::sleep`].
static MAY_BE_ASLEEP: Flag = Flag::new();
/// The name of the last of the program's locks that it has given up, or zero.
static LAST_UNLOCKED: AtomicU64 = AtomicU64::new(0);

/// What `main` knows of the others.
#[derive(Default)]
struct Census {
    /// What they wait for.
    conds: BTreeSet<CondId>,
    /// One that was awake the last time, and so is asked first.
    busy: Option<WorkerId>,
    patience: usize,
    /// Its sections since then.
    paid: usize,
    elided: usize,
    is_under_way: bool,
    /// Whether the latest reduction had to take the lock, and when one last took a census.
    was_reduction_locked: bool,
    awaited_at: Option<Duration>,
    own_code: Range<usize>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Sleep {
    /// A condition variable and its mutex, which is held as the wait begins and as it ends.
    wait: Option<(CondId, LockId)>,
    last_unlocked: Option<LockId>,
}

struct Own {
    sleep: Option<Sleep>,
    /// A thread of an OpenMP pool runs only while some leader is awake, so it need ask only before a handler.
    is_pools: bool,
    is_in_handler: bool,
    /// Those whose censuses count on it.
    binders: BTreeSet<WorkerId>,
}

/// To be called when the thread's timer has been started, or could not be.
pub fn start(has_timer: bool) {
    runtime::handlers::surround(around_handler);
    MAY_RELY.set(has_timer && (me() == MAIN || TAKES_TURNS.get()) && is_posix());
}

/// Makes a call by which the program synchronises, once its duties are done.
pub fn make(call: Call, deadline: Option<Deadline>) -> Outcome {
    if MAY_BE_ASLEEP.get() {
        wake();
    }
    if MAY_RELY.get() { make_unless_elided(call, deadline) } else { make_in_earnest(call, deadline) }
}

fn make_in_earnest(call: Call, deadline: Option<Deadline>) -> Outcome {
    match call {
        Call::Wait { cond, lock, .. } => asleep(Some((cond, lock)), || {
            note_unlock(lock);
            runtime::call_until(call, deadline)
        }),
        Call::Ask(Question::Join(_)) => asleep(None, || runtime::call_until(call, deadline)),
        Call::Unlock(lock) | Call::UnlockOwn(lock) => {
            note_unlock(lock);
            runtime::call_until(call, deadline)
        }
        _ => runtime::call_until(call, deadline),
    }
}

fn note_unlock(lock: LockId) {
    if commons::is_programs(lock) {
        LAST_UNLOCKED.store(lock.0.0, Relaxed);
    }
}

/// Runs `work`, in which the thread may sleep in the kernel.
pub fn in_kernel<R>(work: impl FnOnce() -> R) -> R {
    asleep(None, work)
}

fn asleep<R>(wait: Option<(CondId, LockId)>, work: impl FnOnce() -> R) -> R {
    // A leader's team may be running.
    if is_alone()
        || RELIES.get()
        || single_thread::is_leading()
        || OWN.with(|own| own.is_pools || own.is_in_handler)
    {
        return work();
    }
    MAY_BE_ASLEEP.set(true);
    OWN.with(|own| own.sleep = Some(Sleep { wait, last_unlocked: None }));
    let result = work();
    wake();
    result
}

/// Says whether the calling thread is one of an OpenMP pool's.
pub fn set_pools(is_pools: bool) {
    OWN.with(|own| own.is_pools = is_pools);
    wake();
}

/// To be called before the thread does what no census allows for.
pub fn before_surprise() {
    release_others();
    wake();
}

fn release_others() {
    STATE.fetch_and(!ALL_BOUND, SeqCst);
    stop_relying();
}

/// Returns once no census counts on this thread, and nobody relies on that.
fn wake() {
    let call = |call| _ = runtime::call(call).expect("the mutex of a wait is given up and taken in turn");
    let next_binder = || {
        OWN.with(|own| {
            own.sleep = None;
            own.binders.first().copied()
        })
    };
    let (mut rest, mut was_bound, mut given_up) = (FIRST_REST, false, None);
    while let Some(binder) = next_binder() {
        was_bound = true;
        let ask = |()| STATE.fetch_and(!ALL_BOUND, SeqCst) & !ALL_BOUND;
        let Some(state @ 1..) = super::ask_briefly(binder, ask, ()) else {
            OWN.with(|own| own.binders.remove(&binder));
            continue;
        };
        // That one has had the mutex since this thread was bound. So the wait is over, and has taken it behind that one's back.
        if state == RELYING
            && may_call()
            && let Some(lock) = runtime::inspect(|worker| worker.held().next())
        {
            call(Call::UnlockOwn(lock));
            given_up = Some(lock);
        }
        ordering::aside(|| Deadline::after(rest).sleep());
        runtime::pause::catch_up();
        rest = LONGEST_REST.min(2 * rest);
    }
    MAY_BE_ASLEEP.set(false);
    if was_bound && may_call() {
        call(given_up.map_or(Call::Alive(me()), Call::Lock));
    }
}

fn may_call() -> bool {
    !runtime::in_handler() || runtime::handlers::may_call()
}

fn around_handler(handler: &dyn Fn()) {
    if !in_program() || is_child() {
        return handler();
    }
    let before = OWN.with(|own| (own.sleep, std::mem::replace(&mut own.is_in_handler, true)));
    wake();
    handler();
    MAY_BE_ASLEEP.set(before.0.is_some());
    OWN.with(|own| (own.sleep, own.is_in_handler) = before);
}

/// For a thread that is about to end, or to end the program.
pub fn before_ending() {
    MAY_RELY.set(false);
    if !is_alone() {
        before_surprise();
    }
}

/// The RPC of a census.
fn bind(binder: WorkerId) -> Option<Sleep> {
    OWN.with(|own| {
        let sleep = own.sleep.or((own.is_pools && !own.is_in_handler).then(Sleep::default))?;
        let mutex = sleep.wait.map(|(_, lock)| lock);
        runtime::inspect(move |worker| worker.held().all(|lock| Some(lock) == mutex)).then_some(())?;
        own.binders.insert(binder);
        // That one may go on to do anything.
        STATE.fetch_and(!ALL_BOUND, SeqCst);
        let last = LockId(lockclock_memory::Address(LAST_UNLOCKED.load(Relaxed)));
        Some(Sleep { last_unlocked: Some(last).filter(|last| last.0.0 != 0), ..sleep })
    })
}

fn make_unless_elided(call: Call, deadline: Option<Deadline>) -> Outcome {
    match call {
        Call::Lock(lock) | Call::TryLock(lock) if commons::is_programs(lock) => rely_again(),
        Call::Signal { cond, .. } | Call::SignalNobody(cond)
            if CENSUS.with(|census| census.conds.contains(&cond)) =>
        {
            release_others()
        }
        _ => {}
    }
    let ends_section =
        matches!(call, Call::Unlock(lock) | Call::UnlockOwn(lock) if commons::is_programs(lock));
    if RELIES.get()
        && !is_asked()
        && let Some(outcome) = single_thread::elide_beside_sleepers(&call)
    {
        CENSUS.with(|census| census.elided += usize::from(ends_section));
        runtime::pause::catch_up();
        return outcome;
    }
    stop_relying();
    let outcome = make_in_earnest(call, deadline);
    if ends_section {
        note_cost();
    }
    outcome
}

/// Whether a thread is waiting for `main`, if that relies.
pub fn is_asked() -> bool {
    STATE.load(SeqCst) & ALL_BOUND == 0
}

/// To be told of each tick of the timer, and where it has found the thread. This library's own code may be about to act on being single.
pub fn tick(site: usize) {
    let is_own = || GENERATED_SHORTCUTS.contains(&site) || CENSUS.with(|it| it.own_code.contains(&site));
    if RELIES.get() && is_asked() && !is_own() {
        stop_relying();
    }
}

/// To be called before `main` does what may last until another thread has run.
pub fn stop_relying() {
    if RELIES.get() && in_program() && !is_child() && may_call() {
        runtime::holding_handlers(|| {
            if RELIES.replace(false) {
                ordering::resume();
                synchronisation::before_company();
                runtime::call(Call::Publish).expect("a publication is never refused");
                single_thread::take_in_earnest(|_| {});
                STATE.fetch_and(!RELYING, SeqCst);
            }
        });
    }
}

fn could_rely() -> bool {
    !single_thread::is_leading() && could_take_census()
}

fn could_take_census() -> bool {
    MAY_RELY.get()
        && !runtime::in_handler()
        && !is_child()
        && !single_thread::is_single()
        && !CENSUS.with(|census| census.is_under_way)
        && runtime::inspect(|worker| worker.held().next().is_none())
}

fn rely_again() {
    if STATE.load(SeqCst) == ALL_BOUND && could_rely() {
        runtime::holding_handlers(|| {
            ordering::show();
            if STATE.compare_exchange(ALL_BOUND, ALL_BOUND | RELYING, SeqCst, SeqCst).is_ok() {
                ordering::suspend();
                RELIES.set(true);
            }
        });
    }
}

/// For `main`, whose whole team is at a barrier: whether no other code of the program's can run, from now until [`admit_others`].
pub fn exclude_others() -> bool {
    let excludes_threads = || {
        let are_bound = hold_sleepers() || !CENSUS.with(|it| it.was_reduction_locked) && await_sleepers();
        HAS_MISSED_THEM.set(!are_bound);
        CENSUS.with(|census| {
            census.elided += usize::from(are_bound);
            census.was_reduction_locked = !are_bound;
        });
        are_bound
    };
    single_thread::exclude_handlers() && (!single_thread::may_have_own_threads() || excludes_threads())
}

/// If all are bound, has any that asks wait.
fn hold_sleepers() -> bool {
    STATE.compare_exchange(ALL_BOUND, ALL_BOUND | CHECKING, SeqCst, SeqCst).is_ok()
}

/// Takes censuses until [`hold_sleepers`] succeeds, or that has taken its share of the time.
fn await_sleepers() -> bool {
    // The clock is another machine's if the job has gone back.
    let since = CENSUS.with(|it| it.awaited_at).map_or(Duration::ZERO, |last| clock::now().abs_diff(last));
    let (deadline, mut rest) = (Deadline::after(LONGEST_WAIT.min(since / WAITING_SHARE)), FIRST_REST);
    while could_take_census() && STATE.load(SeqCst) == 0 {
        take_census();
        CENSUS.with(|census| census.awaited_at = Some(clock::now()));
        if hold_sleepers() {
            return true;
        } else if deadline.has_passed() {
            break;
        }
        ordering::aside(|| Deadline::after(rest).sleep());
        rest = LONGEST_REST.min(2 * rest);
    }
    false
}

pub fn admit_others() {
    STATE.fetch_and(!CHECKING, SeqCst);
    single_thread::allow_offers();
}

/// To be called when `main` has ended a region.
pub fn after_region() {
    if HAS_MISSED_THEM.replace(false) {
        note_cost();
    }
}

/// To be told of each atomic update that was contested, and of its like.
pub fn after_update() {
    note_cost();
    rely_again();
}

/// To be told of each section, update or reduction that might have been spared its lock.
fn note_cost() {
    if !could_rely() {
        return;
    }
    let is_due = |census: &mut Census| {
        census.paid += 1;
        census.paid >= census.patience.max(LEAST_PATIENCE)
    };
    if STATE.load(SeqCst) == 0 && CENSUS.with(is_due) {
        take_census();
    }
}

fn take_census() {
    runtime::holding_handlers(|| {
        let mut census = CENSUS.with(std::mem::take);
        CENSUS.with(|it| it.is_under_way = true);
        census.take();
        CENSUS.with(|it| *it = census);
    });
}

impl Census {
    fn take(&mut self) {
        STATE.store(ALL_BOUND, SeqCst);
        let mut asked = BTreeSet::new();
        let sleeps = runtime::privately(|| self.bind_all(&mut asked));
        let is_free =
            |lock| runtime::call(Call::TryLock(lock)).is_ok() && runtime::call(Call::UnlockOwn(lock)).is_ok();
        let is_quiet = sleeps.is_some_and(|sleeps| {
            let locks_of = |it: &Sleep| [it.wait.map(|(_, lock)| lock), it.last_unlocked];
            let locks = runtime::privately(|| {
                self.conds = sleeps.iter().filter_map(|it| Some(it.wait?.0)).collect();
                BTreeSet::from_iter(sleeps.iter().flat_map(locks_of).flatten())
            });
            // No thread's own try may find one of these taken.
            STATE.fetch_or(CHECKING, SeqCst) == ALL_BOUND && locks.into_iter().all(is_free)
        });
        // That shows it what the threads that have ended wrote.
        runtime::call(Call::Alive(me())).expect("it is never refused");
        STATE.fetch_and(if is_quiet { ALL_BOUND } else { 0 }, SeqCst);

        let most = MOST_PATIENCE + MOST_PATIENCE_PER_THREAD * asked.len();
        let was_in_vain = self.elided < self.patience;
        self.patience = if was_in_vain { most.min(2 * self.patience) } else { LEAST_PATIENCE };
        (self.paid, self.elided) = (0, 0);
        if self.own_code.is_empty() {
            self.own_code = runtime::privately(|| image::code_around((bind as *const ()).addr()));
        }
    }

    /// A thread may have created another just before it slept, so this goes on until there is no new one.
    fn bind_all(&mut self, asked: &mut BTreeSet<WorkerId>) -> Option<Vec<Sleep>> {
        let is_alive = |&thread: &WorkerId| runtime::call(Call::Alive(thread)) == Ok(Answer::Alive(true));
        let first = self.busy.take().or(Some(MAIN).filter(|&main| main != me()));
        let (mut threads, mut sleeps) = (BTreeSet::from_iter(first.filter(is_alive)), Vec::new());
        loop {
            asked.extend(&threads);
            for (thread, answer) in super::ask_all(threads, bind, me(), None) {
                match answer {
                    Some(Some(sleep)) => sleeps.push(sleep),
                    None if !is_alive(&thread) => {}
                    _ => self.busy = Some(thread),
                }
            }
            if self.busy.is_some() {
                return None;
            }
            threads = &super::others() - asked;
            if threads.is_empty() {
                return Some(sleeps);
            }
        }
    }
}
