//! Fetches a team's idle members from the barrier at which they wait, once a [roll call](lockclock_protocol::tasks::RollCall) allows it.
//!
//! So a barrier costs a team that has no tasks nothing more. A member only notes where it waits, in private memory, and a maker asks by an RPC.

use crate::base::context::ProcessWide;
use crate::openmp::members::Members;
use crate::openmp::team::Team;
use crate::openmp::with_task;
use crate::remote::{self, Carried};
use lockclock::runtime::{self, Deadline};
use std::ops::Range;
use std::time::Duration;

/// A member that computes for so long while it is awaited is not just on its way.
const BUSY: Duration = Duration::from_millis(50);
/// The sleep between two looks doubles from the first of these to the second.
const SLEEPS: [Duration; 2] = [Duration::from_micros(200), Duration::from_millis(20)];
/// So many times as many members are asked at once as have been found waiting.
const FAN_OUT: u32 = 8;
/// A member answers unless its machine is lost, which ends the job.
const FOR_EVER: Duration = Duration::from_secs(1 << 30);

#[derive(Default)]
struct Waiter {
    /// The team's instance, and the number of its barrier.
    at: (u64, u64),
    is_summoned: bool,
}

static WAITER: ProcessWide<Waiter> = ProcessWide::new(Waiter { at: (0, 0), is_summoned: false });

/// Passes the team's next barrier by `wait`. `None` if that proves to be a summons.
pub fn unless_summoned<T>(team: Team, wait: impl FnOnce() -> T) -> Option<T> {
    let at = (team.instance(), team.next_barrier());
    WAITER.with(move |waiter| waiter.at = at);
    let result = wait();
    (!WAITER.with(std::mem::take).is_summoned).then_some(result)
}

/// In a member's process: `None` if it waits at that barrier, and otherwise how long it has computed.
fn answer(at: (u64, u64)) -> Option<Duration> {
    WAITER.with(|waiter| waiter.at != at).then(|| {
        let used = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        Duration::new(used.tv_sec as u64, used.tv_nsec as u32)
    })
}

/// Has the members call `work` that are so many places after this one, round the team.
fn ask<A: Carried, R: Carried>(
    team: Team,
    places: Range<u32>,
    work: fn(A) -> R,
    argument: A,
) -> Option<Vec<R>> {
    let members = Members::of(team, with_task(|task| task.lineage.active_level) - 1)?;
    let workers: Vec<_> =
        places.map(|it| members.worker((team.number + it) % team.size)).collect::<Option<_>>()?;
    let mut answers = remote::ask_each(workers.iter().copied(), work, argument, Deadline::after(FOR_EVER));
    runtime::pause::catch_up();
    workers.iter().map(|worker| answers.remove(worker)?).collect()
}

/// Passes a barrier with the whole team, if all the others wait at one or do the same before `patience` runs out.
pub fn summon(team: Team, patience: Duration) -> bool {
    let Some(present) = call_roll(team, Deadline::after(patience)) else { return false };
    let tell = |()| WAITER.with(|waiter| waiter.is_summoned = true);
    // A waiter that was not told would take the barrier for the program's. One cannot be only while the job is ending.
    while ask(team, 1..present, tell, ()).is_none() {
        Deadline::after(SLEEPS[1]).sleep();
    }
    team.barrier();
    true
}

/// If the roll becomes full: how many members this one has answered for, with itself.
fn call_roll(team: Team, deadline: Deadline) -> Option<u32> {
    let (barrier, mut sleep) = (team.next_barrier(), SLEEPS[0]);
    // The first member that does not wait, and how long that had computed when it was first asked.
    let (mut answered, mut present, mut awaited) = (0, 1, (0, Duration::ZERO));
    loop {
        let mut used = None;
        while used.is_none() && present < team.size {
            let end = team.size.min(if present == 1 { 2 } else { FAN_OUT * present });
            let answers = ask(team, present..end, answer, (team.instance(), barrier))
                .unwrap_or(vec![Some(Duration::ZERO)]);
            present += answers.iter().take_while(|it| it.is_none()).count() as u32;
            used = answers.into_iter().flatten().next();
        }
        if answered == 0 && present == team.size {
            return Some(present);
        } else if awaited.0 != present {
            awaited = (present, used.unwrap_or_default());
        }
        let gives_up = deadline.has_passed() || used > Some(awaited.1 + BUSY);
        let counts = [std::mem::replace(&mut answered, present), present];
        if let Some(is_full) = team.when(|it| Some(it.roll_call.answer(barrier, counts, team.size, gives_up)))
        {
            return is_full.then_some(present);
        }
        Deadline::after(sleep).sleep();
        sleep = SLEEPS[1].min(2 * sleep);
    }
}
