//! Threads that poll with plain loads, as atomic loads are too.
//!
//! Nothing tells a worker of others' writes while it only computes, so such a loop would never end. A timer therefore
//! looks at the thread's registers now and then. If they are just as they were before, it is getting nowhere: it is
//! made to pass on its own writes, and is shown the news. That ends the loop if the store that it awaits has been
//! published. If the loop goes on for long, the user is told where it is.
//!
//! A loop that counts or computes as it polls looks like any other work. So a thread that has not synchronised for a while
//! is shown the news too, and more rarely made to pass on its writes. Most such threads only compute. So the more one has
//! written, the longer it is left alone, which keeps both to about a hundredth of its time.
//!
//! The timer shares its signal with the [interrupts](runtime::interrupts) of other threads' atomics.

use super::foresight::Caller;
use super::source::place_of;
use super::unblocking::SIGSETXID;
use super::{code, is_worker, kept, posted, refresh, runs, sites, ticks};
use crate::base::context::{Flag, Solo, in_program, is_alone, me};
use crate::base::signal_set::Signals;
use crate::base::{actions, commons, signals, single_thread, stop};
use crate::remote::sleepers;
use crate::services::mappings::routine;
use crate::services::{output, settings, streams};
use crate::trust::{reentry, strict};
use crate::{heap, restart};
use libc::{REG_RIP, REG_RSP, c_int, siginfo_t, ucontext_t};
use lockclock::runtime::{self, Deadline};
use lockclock_protocol::call::Call;
use lockclock_sys::channel::INTERRUPT_SIGNAL;
use lockclock_sys::process::JOB_ENDED;
use lockclock_sys::warden::PAUSE_SIGNAL;
use rustc_hash::FxBuildHasher;
use std::hash::{BuildHasher, Hash};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

pub const TICK: c_int = INTERRUPT_SIGNAL;
/// A thread that does not synchronise is shown the news after so many ticks, and passes on its writes after so many.
const TICKS_PER_REFRESH: u32 = 16;
const TICKS_PER_PUBLICATION: u32 = 256;
/// Both grow with the megabytes that it may have written. The news then comes at least every 16 s.
const MOST_MEGABYTES_FOR_NEWS: usize = 256;
/// A loop has several instructions, and a tick may come at any of them.
const STATES_KEPT: usize = 32;
/// A thread has stopped spinning when so many ticks in a row have found it in a new state.
const FRESH_STATES: u32 = 8;
/// It is polling once it has been found in an old state so often.
const REPEATS_OF_A_POLL: u32 = 32;
/// How long a thread may spin before it is named.
const PATIENCE: Duration = Duration::from_secs(3);
/// And how often it must have been seen to, since on a crowded machine it may hardly have run in that time.
const SIGHTINGS: u32 = 200;
/// A thread is polling if it comes to a fence so often in a row, with the same registers and the same top of its stack.
const FENCES_OF_A_POLL: u32 = 4;
const TOP_OF_STACK: usize = 256;

static IS_WATCHED: Flag = Flag::new();
/// Whether the thread has not synchronised since it last slept or yielded, or was found spinning.
static IS_POLLING: Flag = Flag::new();
/// Whether it has made an atomic load since it last came to a fence, or was found spinning.
static HAS_LOADED: Flag = Flag::new();
/// How often in a row it has come to a fence in one state, with no other call between.
static SAME_FENCES: AtomicU32 = AtomicU32::new(0);
/// The ticks since it last synchronised, or passed on its writes.
static QUIET_TICKS: AtomicU32 = AtomicU32::new(0);
/// The ticks in a row that have found it in a handler, since that last passed its stores on.
static HANDLERS_TICKS: AtomicU32 = AtomicU32::new(0);
static STATE_AT_FENCE: AtomicU64 = AtomicU64::new(0);

#[derive(Default)]
struct Watch {
    /// Hashes of the registers at the latest ticks.
    states: [u64; STATES_KEPT],
    fresh_states: u32,
    /// The ticks that have found it in an old one, since it last stopped spinning.
    repeats: u32,
    /// When to name the thread, if it is spinning, and how often it has been seen to.
    deadline: Option<(Deadline, u32)>,
    is_named: bool,
}

static WATCH: Solo<Watch> = Solo::new();

/// Starts the calling thread's timer. If there is none to be had, the thread goes unwatched.
pub fn start() {
    actions::keep_signal(TICK, take_signal, libc::SA_RESTART);
    // A handler of the program's that began on top of this one would find an interrupt taken and not served, or jump out of it.
    let programs = Signals::ALL_BUT_TRAPS.without(JOB_ENDED).without(SIGSETXID);
    let programs = if restart::is_active() { programs.without(PAUSE_SIGNAL) } else { programs };
    actions::change_action(TICK, |action| action.blocked = programs.0);
    // It would cut system calls short, and close the pages that they use.
    actions::hold_off(TICK, libc::SIGSYS);
    runtime::ordering::before_showing(output::before_showing);
    runtime::ordering::before_ceding(settings::deposit_changes);
    runtime::ordering::while_showing(output::parked::post);
    runtime::handlers::begin(|| _ = Signals(0).with(TICK).change_mask(libc::SIG_UNBLOCK));
    runtime::interrupts::accept(|| {
        if is_worker() {
            streams::note_news();
            refresh();
            strict::follow();
            settings::note_interrupt();
            reentry::expect();
        }
    });
    IS_WATCHED.set(ticks::start());
    sleepers::start(IS_WATCHED.get());
}

/// The same, unless it has one.
pub fn ensure() {
    if !is_watched() {
        start();
    }
}

/// Starts it again in a copy of the process, if it was running.
pub fn restart() {
    super::ranks::restart();
    if IS_WATCHED.replace(false) || !is_alone() {
        start();
    }
}

/// Whether the thread's timer is running.
pub fn is_watched() -> bool {
    IS_WATCHED.get()
}

/// To be told of each call that the program's synchronisation makes.
pub fn note_progress() {
    QUIET_TICKS.store(0, Relaxed);
    SAME_FENCES.store(0, Relaxed);
    if IS_POLLING.replace(false) {
        WATCH.with(|watch| watch.deadline = None);
    }
}

/// Makes the `fence` at `site`, unless an OpenMP thread is polling a plain variable with it, and the job is not strict. Such loops date from
/// before OpenMP had atomic loads and stores. Their writers often flush only after the store, which one machine forgives, and nothing here
/// tells which do.
fn around_fence(site: usize, registers: impl Hash, stack: usize, fence: impl FnOnce()) {
    // SAFETY: that is the thread's stack, which has the runtime's frames above the program's.
    let top = unsafe { code::bytes(stack..stack + TOP_OF_STACK) };
    let state = FxBuildHasher.hash_one((site, registers, top));
    let is_again = (STATE_AT_FENCE.swap(state, Relaxed) == state) & !HAS_LOADED.replace(false);
    let count = if is_again { SAME_FENCES.load(Relaxed) + 1 } else { 1 };
    if count == FENCES_OF_A_POLL && runs::have_one_lock() && !runtime::ordering::has_begun() {
        stop(format_args!(
            "waits for a flag in a loop with `flush`, at {}. Across machines a plain store to the flag can overtake the \
             data that it guards. Use `omp atomic read` and `omp atomic write` for the flag, or give --strict",
            place_of(site)
        ));
    }
    fence();
    SAME_FENCES.store(count, Relaxed);
}

/// The same for a fence that has trapped.
pub fn around_trapped_fence(context: &ucontext_t, fence: impl FnOnce()) {
    let register = |name| context.uc_mcontext.gregs[name as usize] as usize;
    around_fence(register(REG_RIP), state_of(context), register(REG_RSP), fence);
}

/// The same for one that has been called.
pub fn around_called_fence(caller: &Caller, fence: impl FnOnce()) {
    around_fence(caller.next - 1, caller.kept, caller.stack(), fence);
}

/// To be told of each atomic load of marked code. A thread that polls with those sees each store as it is made.
#[inline]
pub fn note_atomic_load() {
    if !HAS_LOADED.get() {
        HAS_LOADED.set(true);
    }
}

/// To be told of each sleep and yield. Such a thread is often waiting for news, and its node may have some.
///
/// One that rests twice in a row may be waiting for the answer to a store of its own. But one that only rests between
/// critical sections should not have to publish them.
pub fn rest() {
    if !is_alone() && IS_POLLING.replace(true) {
        posted::note_poller();
        pass_on_stores();
    }
    refresh();
    streams::discard_all();
}

/// To be told of each `sched_yield` before that. libc's function has no frame, so its caller is on top of the stack.
pub fn note_yield(context: &ucontext_t) {
    let register = |name| context.uc_mcontext.gregs[name as usize] as usize;
    let site = match register(REG_RIP) {
        site if sites::is_programs_code(site) => site,
        // SAFETY: that is the thread's stack.
        _ => unsafe { *(register(REG_RSP) as *const usize) }.wrapping_sub(1),
    };
    if IS_POLLING.get() {
        note_spin(site);
    }
}

/// For a thread that is about to wait for others, who may be polling for what it has written.
fn pass_on_stores() {
    runtime::ordering::show();
    if !is_alone() && !commons::is_in_programs_section() {
        heap::before(&Call::Publish);
        runtime::call(Call::PublishAroundSections).expect("a publication is never refused");
    }
}

extern "C" fn take_signal(_: c_int, info: &siginfo_t, context: &mut ucontext_t) {
    signals::during_tick(context.uc_sigmask.into(), || runtime::leaving_deferred(|| tick(info, context)));
}

fn tick(info: &siginfo_t, context: &mut ucontext_t) {
    restart::REQUESTS.fetch_add(1, Relaxed);
    if info.si_code != libc::SI_TIMER {
        return runtime::interrupts::handle();
    }
    ticks::unless_overrun(|| look_at_thread(context));
}

fn look_at_thread(context: &mut ucontext_t) {
    let site = context.uc_mcontext.gregs[REG_RIP as usize] as usize;
    if in_program() {
        if runtime::may_be_in_handler() && sites::is_programs_code(site) {
            runtime::note_programs_stack(context.uc_mcontext.gregs[REG_RSP as usize] as usize);
        }
        runtime::ordering::give_way();
    }
    if !in_program() || runtime::deferred().next().is_some() {
        return;
    }
    sleepers::tick(site);
    if runtime::in_handler() {
        return tick_in_handler(site);
    }
    HANDLERS_TICKS.store(0, Relaxed);
    let quiet_ticks = QUIET_TICKS.fetch_add(1, Relaxed).wrapping_add(1);
    if quiet_ticks.is_multiple_of(TICKS_PER_REFRESH) && is_worker() && !single_thread::is_single() {
        if is_refresh_due(quiet_ticks) {
            runtime::interrupts::serve_soon();
        }
        // A store that is ordered is not even seen on its own node until then.
        runtime::ordering::show_in_passing();
    }
    if is_alone() {
        routine::tick(|| {});
    }
    if !sites::is_programs_code(site) {
        return;
    }
    kept::tick();
    posted::tick();
    routine::tick(super::finish_quietly);
    single_thread::end_if_deaf(|| context.uc_sigmask.into());
    if quiet_ticks >= TICKS_PER_PUBLICATION
        && !runtime::ordering::has_grace()
        && is_worker()
        && !single_thread::is_single()
        && is_publication_due(quiet_ticks)
    {
        QUIET_TICKS.store(0, Relaxed);
        pass_on_stores();
    }
    if WATCH.with(|watch| watch.has_seen(state_of(context))) {
        posted::settle_in_order();
        if WATCH.with(|watch| watch.repeats >= REPEATS_OF_A_POLL) {
            posted::note_poller();
        }
        pass_on_stores();
        refresh();
        IS_POLLING.set(true);
        note_spin(site);
    }
}

/// Each stale page that it gives up and still writes must be fetched again. Where stores are ordered, a plain load may be an atomic one.
fn is_refresh_due(quiet_ticks: u32) -> bool {
    let periods = ticks::megabytes_written().min(MOST_MEGABYTES_FOR_NEWS).next_power_of_two();
    runtime::ordering::has_begun() || ((quiet_ticks / TICKS_PER_REFRESH) as usize).is_multiple_of(periods)
}

fn is_publication_due(quiet_ticks: u32) -> bool {
    u64::from(quiet_ticks / TICKS_PER_PUBLICATION) >= ticks::least_rest().as_secs()
}

/// A handler that runs for long may be waiting for the answer to a store of its own.
fn tick_in_handler(site: usize) {
    let is_due = HANDLERS_TICKS.fetch_add(1, Relaxed) >= TICKS_PER_REFRESH;
    if is_due && sites::is_programs_code(site) && is_worker() && !single_thread::is_single() {
        HANDLERS_TICKS.store(0, Relaxed);
        runtime::handlers::catch_up();
    }
}

fn state_of(context: &ucontext_t) -> u64 {
    // SAFETY: the kernel saves these with every signal.
    let floating = unsafe { &*context.uc_mcontext.fpregs };
    let numbers = (floating._xmm.map(|it| it.element), floating._st.map(|it| it.significand));
    FxBuildHasher.hash_one((&context.uc_mcontext.gregs[..=REG_RIP as usize], numbers))
}

impl Watch {
    fn has_seen(&mut self, state: u64) -> bool {
        let is_seen = self.states.contains(&state);
        self.states.rotate_right(1);
        self.states[0] = state;
        self.fresh_states = if is_seen { 0 } else { self.fresh_states.saturating_add(1) };
        self.repeats =
            if self.fresh_states >= FRESH_STATES { 0 } else { self.repeats.saturating_add(is_seen.into()) };
        self.deadline.take_if(|_| self.fresh_states >= FRESH_STATES);
        is_seen
    }
}

fn note_spin(site: usize) {
    if HAS_LOADED.replace(false) {
        return;
    }
    WATCH.with(|watch| {
        let (deadline, sightings) = watch.deadline.get_or_insert_with(|| (Deadline::after(PATIENCE), 0));
        *sightings = sightings.saturating_add(1);
        if deadline.has_passed() && *sightings >= SIGHTINGS && !watch.is_named {
            watch.is_named = true;
            runtime::warn(format_args!(
                "{} has been spinning at {} for {PATIENCE:?}. If it waits for a plain store, that reaches it \
                 only when the storing thread next publishes; make the variable atomic, or give --strict",
                runtime::welcome().job.name_of(me()),
                place_of(site)
            ));
        }
    });
}
