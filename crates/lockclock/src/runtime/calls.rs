//! Sees a call through, for the program or for one of the runtime's handlers.

use super::driver::{Progress, Turn};
use super::inside::putting_off;
use super::marks::Origin;
use super::space::FRONTIER;
use super::state::{on_private_stack, runtime, with_driver};
use super::{cancellation, census, handlers, ordering, pause, signals, site, turns};
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Answer, Call, Outcome, Question, Refusal};
use lockclock_protocol::job::SHARED_BASE;
use lockclock_sys::corner;
use lockclock_sys::futex::Deadline;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// The least time that a timed lock allows for learning whether its mutex is free.
const REACH_TIME: Duration = Duration::from_secs(1);
/// More than a node takes to give up a wait.
const LATENESS: Duration = Duration::from_millis(10);
/// A deadline may be too far off to add to.
const LONGEST_WAIT: Duration = Duration::from_secs(1 << 32);

/// How long a rank's thread is blocked before it first looks to the others, and between later looks.
const FIRST_LOOK: Duration = Duration::from_millis(20);
const NEXT_LOOK: Duration = Duration::from_secs(1);

/// The program has said so, and the job has yet to be told.
pub(super) static HANDLES_DEATHS: AtomicBool = AtomicBool::new(false);

pub(super) fn tell_of_handling() {
    if HANDLES_DEATHS.load(Relaxed) && HANDLES_DEATHS.swap(false, Relaxed) {
        make_from(None, Call::Ask(Question::HandlesDeaths), None).expect("any program may say so");
    }
}

pub(super) fn make(call: Call, deadline: Option<Deadline>) -> Outcome {
    tell_of_handling();
    let size = match call {
        Call::Ask(Question::Region { bytes, .. } | Question::Scratch { bytes, .. }) => bytes,
        _ => 0,
    };
    let outcome =
        turns::in_turn(call, deadline, |call, deadline| make_from(site::origin_of(&call), call, deadline));
    if let Ok(Answer::Address(start)) = outcome {
        FRONTIER.fetch_max(start.0 + size, Relaxed);
        site::note_allocation(start.0 as usize..(start.0 + size) as usize);
    }
    outcome
}

/// `origin` is for a profile.
pub(super) fn make_from(origin: Option<Origin>, call: Call, deadline: Option<Deadline>) -> Outcome {
    signals::refuse_unsafe_handler();
    let make = move |call| {
        if let Some(origin) = origin {
            with_driver(|driver| driver.marks().map(|(marks, _)| marks.expect(origin)));
        }
        match (call, deadline) {
            (Call::Lock(lock), Some(deadline)) if deadline.left() < REACH_TIME => lock_soon(lock, deadline),
            (Call::Lock(lock), Some(deadline)) => lock_by(lock, Call::Lock(lock), deadline),
            (call, _) => see_through(Turn::Waiting(call, deadline)),
        }
    };
    on_private_stack(move || match call {
        Call::Touch { .. } | Call::Alive(_) | Call::Stay => ordering::around(call, make),
        _ => {
            let may_wait = matches!(call, Call::Lock(_) | Call::Wait { .. } | Call::Sleep(_) | Call::Ask(_));
            handlers::around_call(may_wait, || ordering::around(call, make))
        }
    })
}

/// Whether a shared address belongs to anything. It may lie in a region that only other workers have named.
pub(super) fn is_dealt(Address(address): Address) -> bool {
    let space_ends = SHARED_BASE.0 + runtime().welcome.job.memory;
    if !(FRONTIER.load(Relaxed)..space_ends).contains(&address) {
        return true;
    }
    matches!(make(Call::Ask(Question::Frontier), None), Ok(Answer::Address(frontier)) if address < frontier.0)
}

/// A free mutex must be taken however near the deadline is, though that may take a few messages.
fn lock_soon(lock: LockId, deadline: Deadline) -> Outcome {
    match lock_by(lock, Call::TryLock(lock), Deadline::after(REACH_TIME)) {
        Err(Refusal::Busy) => see_through(Turn::Waiting(Call::Lock(lock), Some(deadline))),
        outcome => outcome,
    }
}

/// A wait for a lock ends at its deadline. A call that ends later was still publishing, and has not asked for the lock at all.
fn lock_by(lock: LockId, call: Call, deadline: Deadline) -> Outcome {
    let late = Deadline::after(deadline.left().min(LONGEST_WAIT) + LATENESS);
    match see_through(Turn::Waiting(call, Some(deadline))) {
        Err(Refusal::TimedOut) if late.has_passed() => {
            see_through(Turn::Waiting(Call::TryLock(lock), Some(Deadline::after(REACH_TIME))))
                .or(Err(Refusal::TimedOut))
        }
        outcome => outcome,
    }
}

/// For a rank's thread that has been blocked for a while. The others may have calls to make, and may yet end its wait.
fn look_to_other_threads(turn: &Turn) {
    let &Turn::Begun(number) = turn else { return };
    if with_driver(|driver| driver.open_barrier(number)) {
        turns::leave_to_others();
    }
    if with_driver(|driver| driver.is_long_wait(number)) {
        // It closes files, at which libc would act.
        let may_end = cancellation::put_off(|_| census::may_another_go_on());
        with_driver(|driver| driver.show_wait(number, may_end));
    }
}

fn see_through(mut turn: Turn) -> Outcome {
    turns::stand_aside();
    pause::within(1, || {
        let mut look = None;
        loop {
            pause::take_chance();
            // The thread that ends the rank gives up the call that it finds. A later one would never be answered.
            let advanced = with_driver(|it| {
                let progress = (!turns::must_stand_aside()).then(|| it.advance(&mut turn))?;
                // A second arrival must sleep with no deadline, or it would pass for a thread that may yet end the first.
                Some((progress, it.is_blocked() && !it.is_second_arrival(&turn), it.turn_cores()))
            });
            turns::stand_aside();
            let Some((progress, is_blocked, turn_cores)) = advanced else { continue };
            match progress {
                Progress::Done(outcome) => {
                    corner::leave();
                    return outcome;
                }
                Progress::Sleep(ticket, deadline) if is_blocked && census::may_be_several() => {
                    let due = *look.get_or_insert_with(|| Deadline::after(FIRST_LOOK));
                    let end = deadline.filter(|it| it.left() < due.left()).unwrap_or(due);
                    putting_off(false, || ticket.wait(Some(end)));
                    if cancellation::is_wanted() {
                        with_driver(|driver| driver.make_way());
                    }
                    if due.has_passed() {
                        look_to_other_threads(&turn);
                        look = Some(Deadline::after(NEXT_LOOK));
                    }
                }
                Progress::Sleep(ticket, deadline) if is_blocked => {
                    putting_off(false, || runtime().offer().during(turn_cores, || ticket.wait(deadline)))
                }
                Progress::Sleep(ticket, deadline) => ticket.wait(deadline),
            }
        }
    })
}
