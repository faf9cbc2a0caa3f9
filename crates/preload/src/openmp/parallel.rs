//! `parallel` regions: one barrier to begin, which carries what is to be done, and one to end.

use super::exports::exports;
use super::lineage::Lineage;
use super::region::Region;
use super::settings::Settings;
use super::task_reductions::Reductions;
use super::team::Team;
use super::{Body, Function, Task, pool, thread_locals, with_task};
use crate::base::context::MAIN;
use crate::base::single_thread;
use crate::libraries::refuse_private_routine;
use crate::remote::sleepers;
use crate::trap::delivery;
use crate::trust;
use libc::c_void;
use lockclock::runtime::{self, Note};
use lockclock_memory::PAGE_SIZE;
use std::hint::black_box;
use std::mem::MaybeUninit;

impl Region {
    /// `threads` is what the `num_threads` clause asks for, or 0.
    pub fn new(body: Body, threads: u32) -> Self {
        let (settings, lineage) = with_task(|task| (task.settings, task.lineage));
        let team = match settings.team_size(threads, &lineage) {
            1 => Team::ALONE,
            size => {
                trust::before_team(body.0 as usize);
                pool::team_of(size, lineage.active_level, &settings)
            }
        };
        Self {
            body,
            call: Body::run,
            team,
            settings: settings.one_level_down(),
            lineage: Lineage { thread_locals: thread_locals::own(), ..lineage },
            first_loop: None,
            reductions: Reductions::NONE,
        }
    }

    /// Runs it, as its leader.
    pub fn lead(self) {
        if self.team.is_alone() {
            return self.take_part(0, false, pool::summon);
        }
        refuse_private_routine(self.address());
        runtime::note_region(self.address(), true);
        sleepers::stop_relying();
        further_down(|| {
            single_thread::in_company(|| {
                trust::before_company();
                pool::fork(self, self.lineage.active_level);
                self.take_part(0, false, pool::summon);
            })
        });
        single_thread::begin_again();
        sleepers::after_region();
        single_thread::end_if_deaf(delivery::usual_mask);
        runtime::holding_handlers(|| {
            if single_thread::is_single() && !runtime::in_handler() {
                runtime::ordering::suspend();
            }
        });
        runtime::note(Note::RegionEnd);
    }
}

/// Every thread reads the region's variables from the leader's stack. Were the leader's own frames on the same
/// page, it would be sent to every machine at every barrier. `main` has the room to keep them beyond what is read ahead, too.
fn further_down(work: impl FnOnce()) {
    if runtime::welcome().worker == MAIN {
        below::<{ 16 * PAGE_SIZE }>(work)
    } else {
        below::<PAGE_SIZE>(work)
    }
}

#[inline(never)]
fn below<const GAP: usize>(work: impl FnOnce()) {
    #[inline(never)]
    fn in_its_own_frame(work: impl FnOnce()) {
        work()
    }
    let gap = MaybeUninit::<[u8; GAP]>::uninit();
    in_its_own_frame(work);
    black_box(&gap);
}

extern "C" fn parallel(function: Function, data: *mut c_void, threads: u32) {
    Region::new(Body(function, data), threads).lead();
}

/// A `teams` construct outside `target`. Its teams may not synchronise, so they run one after another.
pub fn run_teams(count: u32, thread_limit: u32, body: impl Fn()) {
    let outer = with_task(|task| *task);
    let first = outer.settings.first_team(count, thread_limit);
    for team_number in 0..first.teams {
        Task { settings: Settings { team_number, ..first }, ..outer }.run(&body);
    }
}

extern "C" fn teams(function: Function, data: *mut c_void, count: u32, thread_limit: u32) {
    run_teams(count, thread_limit, || Body(function, data).run());
}

/// A region's reductions come first among its variables. It gives the size of the team, for the merging.
unsafe extern "C" fn parallel_with_reductions(function: Function, data: *mut c_void, threads: u32) -> u32 {
    let mut region = Region::new(Body(function, data), threads);
    // SAFETY: the compiler has put them there.
    region.reductions = unsafe { data.cast::<Reductions>().read() };
    region.reductions.register(region.team.size, Team::ALONE);
    region.lead();
    region.team.size
}

exports! {
    parallel: GOMP_parallel;
    parallel_with_reductions: GOMP_parallel_reductions;
    teams: GOMP_teams_reg;
}
