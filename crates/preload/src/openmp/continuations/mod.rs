//! Reductions without a lock: the leader finishes each member's work for it, after the barrier.
//!
//! A compiler merges a reduction with an atomic instruction or under a lock, in the last few instructions before a
//! barrier. Programmers do the same by hand. Done as written, that takes a lock to every thread in turn, and the barrier then
//! needs a round. So a member that comes to such a [`tail`] stops there. It leaves a [`snapshot`] of itself on a page of its
//! own, and goes to the barrier at once. The leader then runs every member's *continuation*, and last its own, as ordinary code
//! on one machine. After a barrier within a region, a second one shows all the result.
//!
//! Why it is safe. It is as if each member had been slow to run its tail. A member's tail makes no call and cannot wait, so nothing but
//! its stores could tell. The barrier has shown the leader all that was written before, and while it runs the tails, every
//! other thread stands still. A member that waits for one of those stores would never come to the barrier. So one that
//! [seems to](note_polling) goes there early and *objects*, after which each member runs its own tails in that region.

mod snapshot;
mod tail;

use super::exports::{call_site, set_call_site};
use super::team::{Flag, Team};
use super::{Body, loops};
use crate::atomics;
use crate::base::context::Solo;
use crate::base::single_thread;
use crate::services::settings;
use libc::{REG_RIP, REG_RSP, ucontext_t};
use lockclock::runtime;
use lockclock_protocol::call::Call;
use rustix::time::{ClockId, clock_gettime};
use std::arch::naked_asm;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tail::{End, Start};

/// A thread that polls looks for waiting continuations after so many polls, and no more often than this. It objects if
/// it finds some twice running.
const POLLS_PER_LOOK: u32 = 8;
const BETWEEN_LOOKS: Duration = Duration::from_millis(300);

/// A long tail runs after the others' work, and no longer beside it. That pays if it takes less of the processor than this.
const LONGEST_WORK: Duration = Duration::from_millis(50);

/// This thread's part in its innermost region.
#[derive(Clone, Copy)]
struct Part {
    team: Team,
    /// The address of the region's body.
    body: usize,
    /// It will next wait for its orders at this team's barrier.
    stays: bool,
    /// The same in all members.
    may_defer: bool,
    /// The number of the barrier that it has passed before the program called for it.
    passed_early: Option<u64>,
    /// Where its last barrier was called for, or else the body.
    latest_site: usize,
    lap: Lap,
}

/// What a thread has done since the last barrier.
#[derive(Clone, Copy, Default)]
struct Lap {
    /// The long tail that it is running, and the processor time that it had used by then.
    long_tail: Option<(Start, Duration)>,
    polls: u32,
    last_look: Option<Instant>,
    has_found: bool,
}

static PART: Solo<Option<Part>> = Solo::new();
/// False only if the part may not defer. Every lock asks.
static MAY_DEFER: AtomicBool = AtomicBool::new(false);

fn part() -> Option<Part> {
    PART.with(|part| *part)
}

fn set_part(part: Option<Part>) {
    PART.with(|own| *own = part);
    MAY_DEFER.store(part.is_some_and(|part| part.may_defer), Relaxed);
}

/// Runs a region's body, and passes its last barrier. Tails are deferred only if `main` [was single-threaded](single_thread) as it began.
pub(super) fn run(body: Body, team: Team, was_single: bool, stays: bool) {
    let (outer, address) = (part(), body.0 as usize);
    let may_defer = was_single && !team.is_alone() && team.history(|it| !it.objections.contains(&address));
    let (latest_site, lap) = (address, Lap::default());
    set_part(Some(Part { team, body: address, stays, may_defer, passed_early: None, latest_site, lap }));
    if may_defer && !team.is_leader() {
        snapshot::run_body(body);
    } else {
        body.run();
    }
    // The last barrier has no call of its own, and is named as if by one at the body's first byte.
    set_call_site(address + 1);
    pass(End::Region);
    set_part(outer);
}

/// A barrier that the program calls for. It ends a continuation, if the leader is running one.
#[unsafe(naked)]
pub unsafe extern "C" fn barrier() {
    /// It tells the forms that can be cancelled that they have not been.
    extern "C" fn in_earnest() -> bool {
        pass(End::Barrier);
        false
    }
    naked_asm!(
        "cmp byte ptr [rip + {is_visiting}], 0", "jne {switch}", "jmp {in_earnest}",
        is_visiting = sym snapshot::IS_VISITING, switch = sym snapshot::switch, in_earnest = sym in_earnest,
    )
}

fn pass(end: End) {
    let Some(Part { team, passed_early, .. }) = part().filter(|part| !part.team.is_alone()) else { return };
    let number = passed_early.or_else(|| meet(end)).or_else(|| meet(end)).expect("one objection is the last");
    let Some(part) = part().filter(|part| part.may_defer) else { return };
    if let Some((start, began)) = part.lap.long_tail
        && processor_time() - began > LONGEST_WORK
    {
        tail::rule_out(start, part.body);
    }
    if team.is_raised(Flag::Deferred, number) {
        if team.is_leader() && passed_early.is_none() {
            run_continuations(part, number, end);
        }
        if end == End::Barrier {
            single_thread::set_company(true);
            wait(team);
        }
    }
    let (latest_site, lap) = (call_site(), Lap::default());
    set_part(Some(Part { passed_early: None, latest_site, lap, ..part }));
}

fn processor_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative")
}

/// The leader is then single-threaded, until it next lets the others go.
fn run_continuations(Part { team, latest_site, .. }: Part, number: u64, end: End) {
    let site = call_site();
    single_thread::set_company(false);
    snapshot::visit_all(team.members().skip(1).filter(|&member| snapshot::is_for(member, number)), end);
    set_call_site(site);
    let were_any = team.members().any(|member| snapshot::is_for(member, number));
    team.history(
        |it| if were_any { it.heralds.insert(latest_site) } else { it.heralds.remove(&latest_site) },
    );
}

/// In the leader, before the barrier or the region at `site`: raises the flag for the barrier of that `number`, which comes next,
/// if the members will probably want to. A page that several machines write would cost that barrier another round trip.
pub(super) fn foretell(team: Team, site: usize, number: u64) {
    if team.history(|history| history.heralds.contains(&site)) {
        team.raise(Flag::Deferred, number);
    }
}

fn wait(team: Team) -> u64 {
    foretell(team, call_site(), team.next_barrier() + 1);
    team.barrier()
}

/// Passes the team's barrier, and gives its number. `None` if a member came only to object, so that it is still to be passed.
fn meet(end: End) -> Option<u64> {
    let part = part().expect("it is in a region");
    let team = part.team;
    let number = if end == End::Region && part.stays {
        runtime::call(Call::Stay).expect("a promise is never refused");
        settings::putting_off(|| team.barrier())
    } else {
        wait(team)
    };
    if !(part.may_defer && team.is_raised(Flag::Objection, number)) {
        return Some(number);
    }
    // Those that stay are let go only by a second meeting.
    team.barrier();
    team.history(|history| history.objections.insert(part.body));
    set_part(Some(Part { may_defer: false, ..part }));
    None
}

/// Goes on to the function in `r11`, which takes a lock. First it traps, if a tail may begin here.
#[unsafe(naked)]
pub unsafe extern "C" fn gate() {
    naked_asm!("cmp byte ptr [rip + {}], 0", "jne {}", "jmp r11", sym MAY_DEFER, sym trap_at_gate)
}

#[unsafe(naked)]
unsafe extern "C" fn trap_at_gate() {
    naked_asm!("hlt", "jmp r11")
}

/// To be shown each trap before [`atomics`] is. True if it has been served.
pub fn serve(context: &mut ucontext_t) -> bool {
    let registers = &mut context.uc_mcontext.gregs;
    let (address, stack) =
        (registers[REG_RIP as usize] as usize, registers[REG_RSP as usize] as *const usize);
    if address == (trap_at_gate as *const ()).addr() {
        registers[REG_RIP as usize] += 1;
        // SAFETY: the program has just made a call.
        defer(Start::AfterLock(unsafe { *stack }), context);
        return true;
    }
    snapshot::serve(context) || MAY_DEFER.load(Relaxed) && defer(Start::Atomic(address), context)
}

/// Passes the barrier now, if what lies between here and there is a tail. True if the thread is to go on from beyond it.
fn defer(start: Start, context: &mut ucontext_t) -> bool {
    if !atomics::is_worker() || snapshot::IS_VISITING.load(Relaxed) {
        return false;
    }
    let Some(part @ Part { team, may_defer: true, passed_early: None, .. }) = part() else { return false };
    let Some(tail) = tail::from(start, part.body, team.is_leader()) else { return false };
    if !is_free_to_meet() || !snapshot::take(team, &tail, context) {
        return false;
    }
    team.raise(Flag::Deferred, team.next_barrier());
    set_call_site(start.address());
    let Some(number) = meet(tail.end) else { return false };
    if team.is_leader() {
        run_continuations(part, number, tail.end);
        let long_tail = if tail.is_long { Some((start, processor_time())) } else { None };
        set_part(Some(Part { passed_early: Some(number), lap: Lap { long_tail, ..part.lap }, ..part }));
        return false;
    }
    match tail.end {
        End::Region => {
            set_part(Some(Part { passed_early: Some(number), ..part }));
            snapshot::skip_to_end(context);
        }
        End::Barrier => {
            team.barrier();
            set_part(Some(Part { lap: Lap::default(), ..part }));
            snapshot::take_over(team, context);
        }
    }
    true
}

/// Whether the caller can wait at the barrier without holding another member up.
fn is_free_to_meet() -> bool {
    atomics::is_worker()
        && !runtime::in_handler()
        && runtime::inspect(|worker| worker.held().next().is_none())
        && !loops::is_in_ordered_chunk()
}

/// To be told whenever the thread sleeps, spins, fences or takes a lock, as it does if it is waiting for a store.
pub fn note_polling() {
    if !MAY_DEFER.load(Relaxed) || snapshot::IS_VISITING.load(Relaxed) {
        return;
    }
    let Some(mut part @ Part { team, passed_early: None, .. }) = part() else { return };
    let Lap { polls, last_look, has_found, .. } = &mut part.lap;
    *polls += 1;
    let is_due =
        *polls >= POLLS_PER_LOOK && last_look.get_or_insert_with(Instant::now).elapsed() >= BETWEEN_LOOKS;
    let mut objects = false;
    if is_due && is_free_to_meet() {
        let number = team.next_barrier();
        let finds =
            team.is_raised(Flag::Deferred, number) && team.members().any(|it| snapshot::is_for(it, number));
        objects = finds && *has_found;
        (*polls, *last_look, *has_found) = (0, Some(Instant::now()), finds);
    }
    set_part(Some(part));
    if objects {
        team.raise(Flag::Objection, team.next_barrier());
        meet(End::Barrier);
    }
}
