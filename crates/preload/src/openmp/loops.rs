//! One thread's way through a loop that the runtime schedules. Plain static loops never come here.

use super::dealer::{self, Hand};
use super::decks::{Name, Shape};
use super::ordered::Queue;
use super::schedule::{Chunks, Iterations, Schedule};
use super::team::Team;
use super::{team, with_task};
use std::ops::Range;

/// What the iterations of a loop need of each other.
#[derive(Clone, Copy, PartialEq)]
pub enum Ordering {
    Independent,
    /// They are `sections`, one of which may wait for a later one. So each goes to whoever is free, however short they are.
    Sections,
    /// It has an `ordered` block.
    Ordered,
    /// Iterations wait for one another, by `depend(sink)`. One thread runs them sooner than machines could take turns, so
    /// it does, unless the schedule says which thread is to run each. Then each chunk waits until the one before has ended.
    Dependent,
}

/// A loop, as the program describes it.
#[derive(Clone, Copy)]
pub struct Plan {
    iterations: Iterations,
    schedule: Schedule,
    ordering: Ordering,
}

impl Plan {
    /// With no `schedule`, it has that of `omp_set_schedule`.
    pub fn new(iterations: Iterations, schedule: Option<Schedule>, ordering: Ordering) -> Self {
        let schedule = schedule.unwrap_or_else(|| with_task(|task| task.settings.schedule));
        Self { iterations, schedule, ordering }
    }
}

/// Where a thread's next chunks come from.
#[derive(Clone, Copy)]
enum Source {
    /// This one, and then every one that is a team's size further on.
    RoundRobin(u64),
    /// These, all at once.
    Block(u64, u64),
    Dealt(Hand),
}

#[derive(Clone, Copy)]
pub struct Loop {
    chunks: Chunks,
    source: Source,
    queue: Option<Queue>,
    /// Whether a chunk waits for its turn before it begins.
    is_serial: bool,
    /// The bounds of what [`next_one`] has taken and not yet given out.
    rest: [u64; 2],
}

impl Loop {
    fn new(Plan { iterations, schedule, ordering }: Plan, team: Team) -> Self {
        let chunks = Chunks { iterations, size: schedule.chunk, threads: team.size.into() };
        let count = chunks.count();
        let block = |chunks: Range<u64>| Source::Block(chunks.start, chunks.end);
        let source = match ordering {
            _ if team.is_alone() => block(0..count),
            Ordering::Dependent if schedule.is_free() => block(0..if team.is_leader() { count } else { 0 }),
            Ordering::Independent | Ordering::Sections if schedule.is_free() && count > 0 => {
                let (region, is_later) =
                    with_task(|task| (task.region, std::mem::replace(&mut task.has_met_loop, true)));
                let shape = match ordering {
                    _ if count <= team.size.into() => Shape::Few,
                    Ordering::Sections => Shape::Sections,
                    _ => Shape::Many,
                };
                let name = Name { region, chunks: is_later.then_some(count), shape };
                Hand::new(team, name, count).map_or(block(dealer::block(team, count)), Source::Dealt)
            }
            _ => Source::RoundRobin(team.number.into()),
        };
        let is_serial = ordering == Ordering::Dependent && !schedule.is_free();
        let takes_turns = (is_serial || ordering == Ordering::Ordered) && !team.is_alone();
        let queue = takes_turns.then(|| Queue::new(team, count));
        Self { chunks, source, queue, is_serial, rest: [0; 2] }
    }

    fn next_chunks(&mut self, team: Team) -> Range<u64> {
        let count = self.chunks.count();
        let last = match &mut self.source {
            Source::RoundRobin(next) => {
                let chunk = std::mem::replace(next, next.saturating_add(team.size.into()));
                return chunk..count.min(chunk.saturating_add(1));
            }
            Source::Block(start, end) => *start..*end,
            Source::Dealt(hand) => match hand.draw(team, count) {
                (chunks, true) => return chunks,
                (chunks, false) => chunks,
            },
        };
        self.source = Source::Block(0, 0);
        last
    }
}

pub fn begin(plan: Plan) {
    let begun = Loop::new(plan, team());
    with_task(|task| task.current_loop = Some(begun));
}

/// Runs `work`, which may synchronise, on the loop that this thread is in.
fn with_loop<R>(work: impl FnOnce(&mut Loop, Team) -> R) -> Option<R> {
    let (mut current, team) = with_task(|task| task.current_loop.map(|current| (current, task.team)))?;
    let result = work(&mut current, team);
    with_task(|task| task.current_loop = Some(current));
    Some(result)
}

/// The bounds of the iterations that this thread is to run next.
pub fn next() -> Option<[u64; 2]> {
    with_loop(|current, team| {
        if let Some(queue) = &mut current.queue {
            queue.end(team);
        }
        let chunks = Some(current.next_chunks(team)).filter(|chunks| !chunks.is_empty())?;
        if let Some(queue) = &mut current.queue {
            queue.begin(chunks.start);
            if current.is_serial {
                queue.await_turn(team);
            }
        }
        Some(current.chunks.bounds(chunks))
    })?
}

/// All those of the loop that this thread is in.
pub fn iterations() -> Option<Iterations> {
    with_task(|task| Some(task.current_loop.as_ref()?.chunks.iterations))
}

/// As [`next`], one iteration at a time, in a loop whose step is 1.
pub fn next_one() -> Option<u64> {
    let [first, end] =
        with_loop(|current, _| current.rest).filter(|[first, end]| first < end).or_else(next)?;
    with_loop(|current, _| current.rest = [first + 1, end]);
    Some(first)
}

/// The start of an `ordered` block.
pub extern "C" fn await_turn() {
    with_loop(|current, team| current.queue.as_mut().map(|queue| queue.await_turn(team)));
}
