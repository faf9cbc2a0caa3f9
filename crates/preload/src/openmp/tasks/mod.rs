//! Tasks. One that seems worth it is [offered](sharing) to the team, whose idle members are [summoned](summons) for that. Any other runs at once,
//! in the thread that makes it, and takes no message.

mod gcc;
mod grain;
mod pacing;
mod sharing;
mod summons;

pub use grain::Grain;
pub use sharing::finishing_all;

use super::{Body, Task, with_task};
use crate::base::context::Solo;
use crate::base::{commons, stop};
use lockclock::runtime;
use lockclock_protocol::tasks::Want;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A stack that overflows within so many tasks has probably been filled by those.
const DEEP: usize = 100;

/// How many tasks this thread is within.
static DEPTH: AtomicUsize = AtomicUsize::new(0);
/// For each `taskgroup` that it is within: the name of the one around that, and how many tasks it had offered before.
static GROUPS: Solo<Vec<(u64, u64)>> = Solo::new();

/// An item of a `depend` clause.
#[derive(Clone, Copy)]
pub struct Dependence {
    pub address: usize,
    pub writes: bool,
}

impl Dependence {
    pub const ALL_MEMORY: Self = Self { address: 0, writes: true };

    fn must_follow(self, earlier: Self) -> bool {
        let is_all = |it: Self| it.writes && it.address == Self::ALL_MEMORY.address;
        is_all(self) || is_all(earlier) || self.address == earlier.address && (self.writes || earlier.writes)
    }
}

/// What the program says of a task.
#[derive(Clone, Copy)]
pub struct Clauses<'a> {
    /// The address of its code.
    pub site: usize,
    pub may_defer: bool,
    pub is_final: bool,
    pub dependences: &'a [Dependence],
}

/// To be told when the thread's stack has overflowed.
pub fn explain_overflow() {
    if let depth @ DEEP.. = DEPTH.load(Relaxed) {
        stop(format_args!(
            "ran out of stack within {depth} OpenMP tasks, which ran at once in the tasks that made them; make them \
             in a loop, or raise `ulimit -s` and OMP_STACKSIZE"
        ));
    }
}

pub extern "C" fn refuse_detach() -> ! {
    stop(format_args!(
        "made an OpenMP task with `detach`, which is not served; wait for the event inside the task"
    ))
}

/// Makes a task. `prepare` is told whether it must outlast this call.
pub fn make(clauses: Clauses, prepare: impl FnOnce(bool) -> Body) {
    let is_shared = clauses.may_defer && may_offer(clauses.site);
    let (body, task) = (prepare(is_shared), child(clauses.is_final));
    if !(is_shared && sharing::offer(&task, body, clauses)) {
        await_dependences(clauses.dependences);
        run(task, body);
    }
}

/// A thread that holds a lock makes no offer, since the team may be waiting for that.
fn may_offer(site: usize) -> bool {
    let occasion = runtime::privately(|| {
        let team = with_task(|task| Some(task.team).filter(|team| !team.is_alone() && !task.is_final))?;
        Some((team, pacing::patience_at(site)?))
    });
    let Some((team, patience)) = occasion else { return false };
    let is_open =
        !commons::is_in_programs_section() && !runtime::in_handler() && sharing::try_to_open(team, patience);
    if !is_open {
        pacing::note_answer(site, false);
    }
    is_open
}

#[inline(always)]
fn child(is_final: bool) -> Task {
    with_task(|parent| Task {
        is_final: parent.is_final || is_final,
        is_explicit: true,
        has_offered: false,
        ..*parent
    })
}

#[inline(always)]
fn run(task: Task, body: Body) {
    DEPTH.store(DEPTH.load(Relaxed) + 1, Relaxed);
    task.run(|| body.run());
    DEPTH.store(DEPTH.load(Relaxed) - 1, Relaxed);
}

/// Begins a task whose body the program calls by itself.
pub fn begin_undeferred(is_final: bool) {
    DEPTH.fetch_add(1, Relaxed);
    child(is_final).begin();
}

pub fn end_undeferred() {
    Task::end();
    DEPTH.fetch_sub(1, Relaxed);
}

pub extern "C" fn await_children() {
    if with_task(|task| std::mem::take(&mut task.has_offered)) {
        wait(Want::Children);
    }
}

/// Waits for the running task's children that one with these dependences would follow.
pub fn await_dependences(dependences: &[Dependence]) {
    if !dependences.is_empty() && with_task(|task| task.has_offered) {
        while let Some(ticket) = sharing::predecessors(dependences).pop() {
            wait(|name| Want::Child(name, ticket));
        }
    }
}

pub extern "C" fn begin_group() {
    let outer = with_task(|task| {
        let name = task.name_for(Task::next_serial());
        std::mem::replace(&mut task.group, name)
    });
    let offers = sharing::offers();
    GROUPS.with(|groups| groups.push((outer, offers)));
}

pub extern "C" fn end_group() {
    let (outer, offers) = GROUPS.with(Vec::pop).expect("the compiler pairs its calls");
    let group = with_task(|task| std::mem::replace(&mut task.group, outer));
    if sharing::offers() > offers {
        wait(|name| Want::Group(name, group));
    }
}

/// `want` is given the running task's name.
fn wait(want: impl Fn(u64) -> Want) {
    let (team, name) = with_task(|task| (task.team, task.name()));
    sharing::wait(team, |_| want(name));
}

/// Runs `work` in a `taskgroup`, if one is wanted.
pub fn in_group_if(is_wanted: bool, work: impl FnOnce()) {
    if is_wanted {
        begin_group();
    }
    work();
    if is_wanted {
        end_group();
    }
}
