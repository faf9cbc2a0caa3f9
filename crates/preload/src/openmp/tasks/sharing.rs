//! Drives a team's [`Board`]. That is *open* from a [summons](super::summons) until the program's next barrier, at which members run
//! tasks until none is left.
//!
//! Why it is safe. A thread publishes before it offers a task and before it reports one's end, and whoever learns of either has taken the
//! team's lock since. So a task sees all that its maker and its predecessors wrote, and a wait shows all that the awaited tasks did.

use super::{Clauses, Dependence, pacing, summons};
use crate::base::context::Solo;
use crate::openmp::exports::{call_site, set_call_site};
use crate::openmp::settings::Settings;
use crate::openmp::task_reductions::Reductions;
use crate::openmp::team::Team;
use crate::openmp::{Body, Task, allocate, free, with_task};
use crate::posted::{self, riding};
use crate::services::stacks;
use crate::{heap, synchronisation};
use lockclock::runtime::own_time;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::tasks::{
    Board, Head, MAX_PREDECESSORS, Offer, SLOTS_PER_MEMBER, Seat, Slot, Step, Ticket, Want,
};
use lockclock_sys::clock;
use std::slice::from_raw_parts_mut;
use std::time::Duration;

/// What a task inherits, in the shared heap.
#[derive(Clone, Copy)]
struct Envelope {
    body: Body,
    settings: Settings,
    reductions: Reductions,
    is_final: bool,
}

/// A task with a `depend` clause, which this thread has offered. All its siblings are made by this thread too.
struct Sibling {
    team: u64,
    /// The serial of the task that has made it.
    parent: u64,
    ticket: Ticket,
    dependences: Vec<Dependence>,
}

#[derive(Default)]
struct Sharing {
    /// Those that it has not seen to be over.
    siblings: Vec<Sibling>,
    offers: u64,
    /// How much of its own time has gone on offers, waits, and the tasks run in those.
    uncounted: Duration,
}

static SHARING: Solo<Sharing> = Solo::new();

/// How many tasks this thread has offered.
pub fn offers() -> u64 {
    SHARING.with(|it| it.offers)
}

/// A clock that runs only while the running task does its own work.
fn work_time() -> Duration {
    own_time().saturating_sub(SHARING.with(|it| it.uncounted))
}

fn set_work_time(time: Duration) {
    let uncounted = own_time().saturating_sub(time);
    SHARING.with(|it| it.uncounted = uncounted);
}

fn is_open(team: Team) -> bool {
    team.history(|history| history.is_board_open)
}

/// Opens the board if need be. False if the team cannot be had within `patience`.
pub fn try_to_open(team: Team, patience: Duration) -> bool {
    is_open(team) || summons::summon(team, patience).then(|| open(team)).is_some()
}

/// For all members, after a summons. It is a second barrier, which those have promised that [stay](lockclock_protocol::call::Call::Stay).
fn open(team: Team) {
    let bytes =
        size_of::<Head>() + team.size as usize * (size_of::<Seat>() + SLOTS_PER_MEMBER * size_of::<Slot>());
    let board = team.broadcast(|| team.history(|it| it.board).unwrap_or_else(|| allocate(bytes, PAGE_SIZE)));
    team.history(|history| (history.board, history.is_board_open) = (Some(board), true));
}

/// Tries `attempt` on the board until it gives something. Between tries it sleeps until it is woken.
fn when<R>(team: Team, mut attempt: impl FnMut(&mut Board) -> Option<R>) -> R {
    let (head, members) =
        (team.history(|it| it.board).expect("it is open").cast::<Head>(), team.size as usize);
    team.when(|_| {
        // SAFETY: the block has room for the three parts, zeroes are valid for each, and we hold their lock.
        let mut board = unsafe {
            let seats = head.add(1).cast::<Seat>();
            let slots = from_raw_parts_mut(seats.add(members).cast(), SLOTS_PER_MEMBER * members);
            Board { head: &mut *head, seats: from_raw_parts_mut(seats, members), slots }
        };
        let result = attempt(&mut board);
        let mut siblings = SHARING.with(|it| std::mem::take(&mut it.siblings));
        siblings.retain(|it| it.team != team.instance() || board.has(it.ticket));
        SHARING.with(|it| it.siblings = siblings);
        board.poll_wakeups().into_iter().for_each(|member| team.wake(member));
        result
    })
}

/// The running task's children that one with these dependences must follow, as far as they may not be over.
pub fn predecessors(dependences: &[Dependence]) -> Vec<Ticket> {
    let parent = with_task(|task| task.serial);
    let conflicts = |earlier: &Dependence| dependences.iter().any(|it| it.must_follow(*earlier));
    SHARING.with(|sharing| {
        let earlier =
            sharing.siblings.iter().filter(|it| it.parent == parent && it.dependences.iter().any(conflicts));
        earlier.map(|it| it.ticket).collect()
    })
}

/// Offers a child of the running task. False if the board has no room.
pub fn offer(task: &Task, body: Body, Clauses { site, dependences, .. }: Clauses) -> bool {
    let (team, parent, before) = (task.team, with_task(|it| it.name()), predecessors(dependences));
    let (awaited, listed) = before.split_at(before.len().saturating_sub(MAX_PREDECESSORS));
    awaited.iter().for_each(|&ticket| wait(team, |_| Want::Child(parent, ticket)));

    // Most tasks use their maker's variables, and another thread would need several round trips to take its stack.
    stacks::share_own();
    let (began, stopped_at) = (clock::now(), work_time());
    let Task { settings, reductions, is_final, group, ancestor, .. } = *task;
    let envelope = heap::copy_of(&[Envelope { body, settings, reductions, is_final }]).expose_provenance();
    let predecessors = std::array::from_fn(|index| listed.get(index).copied().unwrap_or_default());
    let offer = Offer {
        envelope,
        site,
        parent,
        group,
        is_nested: with_task(|it| it.is_explicit),
        ancestor,
        predecessors,
        cost: pacing::cost().as_micros() as u32,
    };
    synchronisation::publish();
    let answer = when(team, |board| Some(board.offer(offer)));
    set_work_time(stopped_at);
    pacing::note_cost(clock::now().saturating_sub(began));
    pacing::note_answer(site, answer.is_some_and(|(_, is_welcome)| is_welcome));
    match answer {
        Some((ticket, _)) => note_offer(Sibling {
            team: team.instance(),
            parent: with_task(|it| it.serial),
            ticket,
            dependences: dependences.into(),
        }),
        None => free(envelope as _),
    }
    answer.is_some()
}

fn note_offer(offered: Sibling) {
    with_task(|task| task.has_offered = true);
    SHARING.with(|sharing| {
        sharing.offers += 1;
        // Whoever follows a writer follows all that it does, so a long chain gives each task one predecessor.
        let is_rewritten =
            |old: &Dependence| offered.dependences.iter().any(|it| it.writes && it.address == old.address);
        let earlier = sharing.siblings.iter_mut().filter(|it| it.parent == offered.parent);
        earlier.for_each(|it| it.dependences.retain(|old| !is_rewritten(old)));
        sharing.siblings.push(offered);
        sharing.siblings.retain(|it| !it.dependences.is_empty());
    });
}

/// Runs tasks, or sleeps, until a want is met.
pub fn wait(team: Team, wanted: impl Fn(&mut Board) -> Want) {
    if !is_open(team) {
        return;
    }
    let (site, stopped_at, mut want, mut ended) = (call_site(), work_time(), None, None);
    while let Step::Run(ticket, envelope, group) = when(team, |board| {
        ended.take().inspect(|&(ticket, worked)| board.finish(ticket, worked));
        let want = *want.get_or_insert_with(|| wanted(board));
        Some(board.poll(team.number, want)).filter(|step| *step != Step::Sleep)
    }) {
        // SAFETY: its maker has published it, and only this thread has been given it.
        let Envelope { body, settings, reductions, is_final } = unsafe { *(envelope as *const Envelope) };
        free(envelope as _);
        let began = work_time();
        super::run(
            Task { settings, reductions, is_final, group, ancestor: ticket, ..super::child(false) },
            body,
        );
        ended = Some((ticket, work_time().saturating_sub(began)));
        set_call_site(site);
        synchronisation::publish();
    }
    set_work_time(stopped_at);
}

/// Passes one of the program's barriers, by `pass`, once all the team's tasks are over.
pub fn finishing_all<T>(team: Team, pass: impl Fn() -> T) -> T {
    if team.is_alone() {
        return pass();
    } else if !is_open(team) {
        match summons::unless_summoned(team, &pass) {
            Some(result) => return result,
            None => open(team),
        }
    }
    riding::recall_own();
    synchronisation::publish();
    posted::in_team(|| wait(team, |board| board.arrive()));
    team.history(|history| history.is_board_open = false);
    pass()
}
