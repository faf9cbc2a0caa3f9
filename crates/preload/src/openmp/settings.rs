//! What OpenMP calls the internal control variables, and the `OMP_` variables that they start from.

use super::allocators::Handle;
use super::exports::is_llvms;
use super::lineage::{Lineage, MAX_ACTIVE_LEVELS};
use super::schedule::{Kind, Schedule};
use super::variables::{self, boolean, positive, read, schedule};
use crate::base::context::MAIN;
use crate::base::cores::{cores, processors};
use crate::base::program::program;
use lockclock::runtime;
use lockclock_protocol::job::Welcome;

/// Each task has its own, and passes them on to the regions and tasks that it makes.
#[derive(Clone, Copy)]
pub struct Settings {
    /// The size of a team, at this level of nesting and at each below it.
    pub threads: [u32; MAX_ACTIVE_LEVELS],
    /// Whether the program or the environment has given those. If not, an inner team has the cores of its one machine.
    pub has_sizes: bool,
    pub thread_limit: u32,
    pub max_active_levels: usize,
    /// Whether a team may be smaller than was asked. It never is.
    pub dynamic: bool,
    pub displays_affinity: bool,
    /// For `schedule(runtime)`.
    pub schedule: Schedule,
    pub stack_bytes: Option<usize>,
    /// What `omp_set_default_allocator` or `OMP_ALLOCATOR` has given.
    pub allocator: Handle,
    /// What a `teams` construct has unless it says otherwise: how many, and the thread limit of each. 0 if not set.
    pub max_teams: u32,
    pub teams_thread_limit: u32,
    /// Within a `teams` construct: which team this is, and of how many.
    pub team_number: u32,
    pub teams: u32,
}

impl Settings {
    pub fn from_environment() -> Self {
        let sizes = read("OMP_NUM_THREADS", variables::sizes);
        let nesting = read("OMP_NESTED", boolean);
        let has_lists =
            || sizes.as_ref().is_some_and(|sizes| sizes.len() > 1) || variables::binds_several_levels();
        let is_nested = nesting.unwrap_or_else(has_lists);
        // libomp lets a false `OMP_NESTED` overrule this.
        let levels = read("OMP_MAX_ACTIVE_LEVELS", |text| text.parse().ok())
            .filter(|&levels| levels == 0 || nesting != Some(false) || !is_llvms());
        let has_sizes = sizes.is_some();
        sizes.iter().filter(|_| !is_nested).for_each(|sizes| warn_of_idle_machines(sizes[0]));
        let sizes = sizes.unwrap_or_else(|| vec![processors()]);
        if read("OMP_CANCELLATION", boolean) == Some(true) {
            runtime::warn(format_args!("OMP_CANCELLATION is ignored, so `cancel` constructs do nothing"));
        }
        Self {
            threads: std::array::from_fn(|level| sizes[level.min(sizes.len() - 1)]),
            has_sizes,
            thread_limit: read("OMP_THREAD_LIMIT", positive).unwrap_or(i32::MAX as u32),
            max_active_levels: levels
                .unwrap_or(if is_nested { usize::MAX } else { 1 })
                .min(MAX_ACTIVE_LEVELS),
            dynamic: read("OMP_DYNAMIC", boolean).unwrap_or(false),
            displays_affinity: read("OMP_DISPLAY_AFFINITY", boolean).unwrap_or(false),
            schedule: read("OMP_SCHEDULE", schedule).unwrap_or_else(usual_schedule),
            stack_bytes: variables::stack_bytes(),
            allocator: read("OMP_ALLOCATOR", Handle::named).unwrap_or(Handle::DEFAULT_MEMORY),
            max_teams: read("OMP_NUM_TEAMS", positive).unwrap_or(0),
            teams_thread_limit: read("OMP_TEAMS_THREAD_LIMIT", positive).unwrap_or(0),
            team_number: 0,
            teams: 1,
        }
    }

    /// How many threads a region gets that has `asked` for so many, or for 0.
    pub fn team_size(&self, asked: u32, lineage: &Lineage) -> u32 {
        if lineage.active_level >= self.max_active_levels {
            return 1;
        }
        let wanted = match asked {
            0 if !self.has_sizes && lineage.active_level > 0 => cores(),
            0 => self.threads[0],
            asked => asked,
        };
        wanted.min(self.thread_limit / lineage.threads()).max(1)
    }

    /// Those that a region's threads start with.
    pub fn one_level_down(mut self) -> Self {
        self.threads.copy_within(1.., 0);
        self
    }

    /// Those of the first team of a `teams` construct, whose clauses are 0 if it has none.
    pub fn first_team(self, teams: u32, thread_limit: u32) -> Self {
        let first_set =
            |choices: [u32; 2], default| choices.into_iter().find(|&it| it > 0).unwrap_or(default);
        let teams = first_set([teams, self.max_teams], 1);
        let thread_limit = first_set([thread_limit, self.teams_thread_limit], self.thread_limit);
        Self { team_number: 0, teams, thread_limit, ..self }
    }

    /// What `omp_set_num_threads` does. Levels below follow, unless they were given sizes of their own.
    pub fn set_threads(&mut self, threads: u32) {
        let is_uniform = self.threads.iter().all(|&size| size == self.threads[0]);
        self.threads[..if is_uniform { MAX_ACTIVE_LEVELS } else { 1 }].fill(threads);
        self.has_sizes = true;
    }
}

/// That which the program's own runtime has for `schedule(runtime)`.
fn usual_schedule() -> Schedule {
    Schedule::new(if is_llvms() { Kind::Static } else { Kind::Dynamic }, 0)
}

/// A script that was written for one machine sets the variable to that machine's cores. A team of one is asked for on purpose.
fn warn_of_idle_machines(threads: u32) {
    let (Welcome { job, worker, .. }, machines) = (runtime::welcome(), program().machines);
    if *worker != MAIN || machines == 1 || threads == 1 {
        return;
    }
    let places = job.places();
    if threads <= places / 2 {
        runtime::warn(format_args!(
            "OMP_NUM_THREADS={threads} leaves half of the {machines} machines idle, or more; unset it, or set it to {places}"
        ));
    }
}
