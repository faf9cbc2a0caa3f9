//! `alarm`, `setitimer` and the timers of `timer_create`, which any thread may read, change or call off.
//!
//! A timer runs in the process of the thread that has set or made it, and its signal goes to that thread. The program has one
//! real-time interval timer, so whoever sets that first takes it from the thread that had it. If the job outlives its threads, that stays with `main`,
//! unless `main` has blocked its signal. Then `main`'s process is told of each setting, and goes on with the timer if its keeper dies.

use crate::base::commons::{List, Place, Record};
use crate::base::context::{Flag, MAIN, ProcessWide, is_alone, me};
use crate::base::dispositions::Disposition;
use crate::base::stop;
use crate::base::system_call::{Emulated, SystemCall};
use crate::remote::{self, descriptors};
use crate::trap::{delivery, first_thread, forward, processor_timers, strays};
use libc::c_int;
use lockclock_protocol::WorkerId;
use lockclock_sys::clock;
use rustix::io::Errno;
use std::time::Duration;

/// The numbers from here on stand for the timers that threads other than `main` have made.
const FIRST_NUMBER: usize = 1 << 30;
const MAX_TIMERS: usize = 1 << 24;
/// The clock of the whole program's processor time, and the name by which libc passes that on.
const PROGRAMS_CLOCK: [c_int; 2] = [libc::CLOCK_PROCESS_CPUTIME_ID, -6];
const REAL: usize = libc::ITIMER_REAL as usize;

/// An `itimerval`: the seconds and microseconds of a period, and of the time that is left.
type Times = [usize; 4];

// SAFETY: zero is `main`.
static KEEPER: Record<WorkerId> = unsafe { Record::at(Place::IntervalTimer) };
// SAFETY: zeroes are an empty list.
static MADE: Record<List<(WorkerId, c_int), MAX_TIMERS>> = unsafe { Record::at(Place::Timers) };
/// This process's numbers for the timers that its thread has made, and that would go on without it.
static LASTING: ProcessWide<Vec<c_int>> = ProcessWide::new(Vec::new());
/// Whether this process has taken the interval timer, or had it taken. So a handler that winds it up again needs no lock.
static HAS_TAKEN: Flag = Flag::new();
static HAS_LOST: Flag = Flag::new();

/// In `main`'s process: the last setting of a keeper that may die, and when that was made.
static BEQUEST: ProcessWide<Option<(WorkerId, Times, Duration)>> = ProcessWide::new(None);

/// Does a call that is about one of the program's timers, unless that is plainly this process's.
pub fn emulate(call: SystemCall) -> Emulated {
    use libc::*;
    let is_real = call.arguments[0] as c_int == ITIMER_REAL;
    if [SYS_timer_settime, SYS_timer_delete].contains(&call.number)
        && let Some((maker, own)) = maker_of(call.arguments[0] as c_int)
    {
        remote::try_ask(maker, lockclock::runtime::forget_skipped, own);
    }
    let is_processors = [ITIMER_VIRTUAL, ITIMER_PROF].contains(&(call.arguments[0] as c_int));
    if call.number == SYS_setitimer && is_processors {
        remote::try_ask(MAIN, |()| processor_timers::before_setting(), ());
    }
    match call.number {
        SYS_timer_getoverrun => Some(count_overruns(call)),
        SYS_timer_create if PROGRAMS_CLOCK.contains(&(call.arguments[0] as c_int)) => {
            processor_timers::before_creating();
            None
        }
        _ if is_alone() => None,
        SYS_setitimer | SYS_getitimer if is_processors && me() != MAIN => forward::make_in(MAIN, call),
        SYS_alarm | SYS_setitimer if (is_real || call.number == SYS_alarm) && !is_keeper() => {
            if stays_with_main() {
                return set_in_main(call);
            }
            take_over();
            set_and_bequeath(call)
        }
        SYS_alarm | SYS_setitimer if is_real || call.number == SYS_alarm => set_and_bequeath(call),
        SYS_getitimer if is_real && !is_keeper() => forward::make_in(KEEPER.with(|keeper| *keeper), call)
            .or_else(|| (me() != MAIN).then(|| forward::make_in(MAIN, call))?),
        SYS_timer_create if me() != MAIN => Some(create(call)),
        SYS_timer_settime | SYS_timer_gettime | SYS_timer_delete => on_timer(call),
        _ => None,
    }
}

fn is_keeper() -> bool {
    HAS_TAKEN.get() || me() == MAIN && !HAS_LOST.get()
}

/// Sets this process's interval timer, and gives what that was.
fn swap(times: Times) -> Times {
    let mut old = Times::default();
    let arguments = [REAL, times.as_ptr().expose_provenance(), old.as_mut_ptr().expose_provenance()];
    // SAFETY: both are whole, and private.
    unsafe { SystemCall::new(libc::SYS_setitimer, arguments) }
        .make_raw()
        .expect("the kernel gave those times");
    old
}

/// What to set so that a timer which reads as `times` goes on. Linux winds a repeating one up again only when its signal is taken, and
/// until then it has no time left. To set that would call it off.
pub fn to_set_again(times: Times) -> Times {
    match times {
        [seconds, microseconds, 0, 0] => [seconds, microseconds, seconds, microseconds],
        _ => times,
    }
}

fn give_up((): ()) -> Times {
    HAS_TAKEN.set(false);
    HAS_LOST.set(true);
    to_set_again(swap(Times::default()))
}

/// Sets the timer of a keeper that the job may outlive.
fn set_and_bequeath(call: SystemCall) -> Emulated {
    if me() == MAIN || !lockclock::runtime::welcome().job.outlives_workers() {
        return None;
    }
    let times = match call.number {
        libc::SYS_alarm => [0, 0, call.arguments[0] as u32 as usize, 0],
        _ => call.words::<4>(1).unwrap_or_default().map(|word| word as usize),
    };
    let note = |(keeper, times)| BEQUEST.with(|it| *it = Some((keeper, times, clock::now())));
    // A handler that winds a fast timer up again could not afford the RPC.
    let result = call.make_staged();
    if result.is_ok() && !(lockclock::runtime::in_handler() && times[2] == 0 && times[3] > 0) {
        remote::try_ask(MAIN, note, (me(), times));
    }
    Some(result)
}

/// To be told when a thread's process has gone. If that had the timer, it goes on here.
pub fn inherit_from(dead: WorkerId) {
    let Some((_, times, set_at)) = BEQUEST.with(|it| it.take_if(|it| it.0 == dead)) else { return };
    let [period, first] = [0, 2].map(|at| times[at] as u128 * 1_000_000 + times[at + 1] as u128);
    let left = match clock::now().saturating_sub(set_at).as_micros() {
        passed if passed < first => first - passed,
        passed if first > 0 && period > 0 => period - (passed - first) % period,
        _ => 0,
    };
    receive([times[0], times[1], (left / 1_000_000) as usize, (left % 1_000_000) as usize]);
}

fn receive(times: Times) {
    BEQUEST.with(|it| *it = None);
    HAS_TAKEN.set(true);
    swap(times);
}

/// A signal that `main` has blocked would reach another thread only late.
fn stays_with_main() -> bool {
    let is_willing = |()| is_keeper() && delivery::accepts(libc::SIGALRM);
    lockclock::runtime::welcome().job.outlives_workers()
        && remote::try_ask(MAIN, is_willing, ()) == Some(true)
}

fn set_in_main(call: SystemCall) -> Emulated {
    strays::expect(libc::SIGALRM);
    // `main` may not have followed this thread's choice of a handler yet.
    remote::try_ask(MAIN, |disposition: Disposition| disposition.adopt(), Disposition::of(libc::SIGALRM));
    crate::synchronisation::publish_in_passing();
    forward::make_in(MAIN, call)
}

/// Moves the interval timer here, as it stands.
fn take_over() {
    strays::expect(libc::SIGALRM);
    KEEPER.with(|keeper| {
        let former = std::mem::replace(keeper, me());
        let from_heir = || remote::try_ask(MAIN, |former| (inherit_from(former), give_up(())).1, former);
        let times = remote::try_ask(former, give_up, ()).or_else(from_heir);
        receive(times.unwrap_or_default());
    });
}

/// Leaves the interval timer to `main`, if this thread has it as it ends.
pub fn before_leaving() {
    if HAS_TAKEN.get() {
        KEEPER.with(|keeper| {
            if *keeper == me() {
                *keeper = MAIN;
                // `main` may not have followed this thread's choice of a handler yet.
                let inherit =
                    |(times, disposition): (Times, Disposition)| (disposition.adopt(), receive(times)).1;
                remote::try_ask(MAIN, inherit, (give_up(()), Disposition::of(libc::SIGALRM)));
            }
        });
    }
}

/// Whether this process must stay for a timer, though its thread has ended.
pub fn are_any_armed() -> bool {
    let is_armed = |&timer: &c_int| {
        let mut times = Times::default();
        // SAFETY: those are the words of an `itimerspec`. It fails for a timer that has been deleted.
        let get = unsafe {
            SystemCall::new(libc::SYS_timer_gettime, [timer as usize, times.as_mut_ptr().expose_provenance()])
        };
        get.make_raw().is_ok() && times[2..] != [0, 0]
    };
    LASTING.with(|lasting| lasting.iter().any(is_armed))
}

fn create(call: SystemCall) -> Result<usize, Errno> {
    first_thread::create_timer(call).unwrap_or_else(|| call.make_staged())?;
    let place = call.arguments[2] as *mut c_int;
    // SAFETY: the kernel has just written the timer's number there.
    let own = unsafe { *place };
    // SAFETY: the kernel has just read it.
    let event = unsafe { (call.arguments[1] as *const libc::sigevent).as_ref() };
    let (manner, signal) =
        event.map_or((libc::SIGEV_SIGNAL, libc::SIGALRM), |it| (it.sigev_notify, it.sigev_signo));
    if manner == libc::SIGEV_SIGNAL {
        strays::expect(signal);
    }
    let is_processors = |clock| clock < 0 || clock == libc::CLOCK_THREAD_CPUTIME_ID;
    if manner != libc::SIGEV_THREAD_ID && !is_processors(call.arguments[0] as c_int) {
        LASTING.with(move |lasting| lasting.push(own));
    }
    let index =
        MADE.announce(|made| made.try_push((me(), own)).map(|()| made.len() - 1)).or(Err(Errno::AGAIN))?;
    // SAFETY: as above.
    unsafe { *place = (FIRST_NUMBER + index) as c_int };
    Ok(0)
}

/// The worker that has made a timer, and its number there.
fn maker_of(number: c_int) -> Option<(WorkerId, c_int)> {
    match (number as usize).checked_sub(FIRST_NUMBER) {
        None => Some((MAIN, number)),
        Some(index) => MADE.glance_at(|made| made.get(index).copied()),
    }
}

/// The kernel's clock in the process that has the timer which this call sets. `None` if there is no such timer.
pub fn kernels_clock_for(call: SystemCall) -> Option<Duration> {
    let number = call.arguments[0] as c_int;
    if call.number == libc::SYS_timer_settime {
        return remote::try_ask(maker_of(number)?.0, |()| clock::kernels(), ());
    }
    let read = |number| descriptors::is_own(number).then(clock::kernels);
    descriptors::with_owners(|| remote::try_ask(descriptors::owner_of(number).unwrap_or(me()), read, number)?)
}

/// The kernel does not know of the periods for which the runtime has postponed a timer.
fn count_overruns(call: SystemCall) -> Result<usize, rustix::io::Errno> {
    let number = call.arguments[0] as c_int;
    let made = if is_alone() { None } else { maker_of(number) };
    let counted = made.and_then(|_| on_timer(call)).unwrap_or_else(|| call.make_staged())?;
    let (maker, own) = made.unwrap_or((me(), number));
    Ok(counted + if maker == me() { lockclock::runtime::skipped_periods(own) as usize } else { 0 })
}

fn on_timer(call: SystemCall) -> Emulated {
    let (maker, own) = maker_of(call.arguments[0] as c_int)?;
    // SAFETY: it names the same timer, as its process does.
    let call = unsafe { call.with(0, own as usize) };
    if maker == me() {
        return Some(call.make_staged());
    }
    match forward::make_in(maker, call) {
        None if call.number == libc::SYS_timer_delete => Some(Ok(0)),
        None => {
            stop(format_args!("used a timer whose thread has ended, and taken it along; make it in main"))
        }
        result => result,
    }
}
