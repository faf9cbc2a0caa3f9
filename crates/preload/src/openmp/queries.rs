//! The `omp_` functions that read and change the running task's settings.
//!
//! Fortran's names end in `_`, and take their arguments by reference. Those that end in `_8_` take 64-bit integers.
//! Functions that do not depend on teams, such as `omp_get_wtime`, are left to the program's own runtime.

use super::exports::exports;
use super::lineage::{Ancestor, MAX_ACTIVE_LEVELS};
use super::schedule::{MONOTONIC, Schedule};
use super::{Task, with_task};
use crate::base::cores::processors;
use libc::c_int;

/// Defines functions of the task alone, under their names in C and in Fortran.
macro_rules! getters {
    ($($c:ident, $fortran:ident: |$task:pat_param| $value:expr;)*) => {$(
        pub(super) extern "C" fn $c() -> c_int {
            with_task(|$task: &mut Task| $value as c_int)
        }
        exports! { $c: $c, $fortran; }
    )*};
}

/// The same for functions of the task and one integer.
macro_rules! with_integer {
    ($($c:ident, $fortran:ident, $wide:ident: |$task:ident, $integer:ident| $(-> $result:ty)? $body:block)*) => {$(
        pub(super) extern "C" fn $c($integer: c_int) $(-> $result)? {
            with_task(|$task| $body)
        }
        extern "C" fn $fortran(integer: &c_int) $(-> $result)? {
            $c(*integer)
        }
        extern "C" fn $wide(integer: &i64) $(-> $result)? {
            $c(narrow(*integer))
        }
        exports! { $c: $c; $fortran: $fortran; $wide: $wide; }
    )*};
}

getters! {
    omp_get_thread_num, omp_get_thread_num_: |task| task.team.number;
    omp_get_num_threads, omp_get_num_threads_: |task| task.team.size;
    omp_get_max_threads, omp_get_max_threads_: |task| task.settings.threads[0];
    omp_get_thread_limit, omp_get_thread_limit_: |task| task.settings.thread_limit;
    omp_get_num_procs, omp_get_num_procs_: |_| processors();
    omp_get_dynamic, omp_get_dynamic_: |task| task.settings.dynamic;
    omp_get_cancellation, omp_get_cancellation_: |_| false;
    omp_in_parallel, omp_in_parallel_: |task| (task.lineage.active_level > 0);
    omp_pause_resource, omp_pause_resource_: |task| -c_int::from(task.lineage.level > 0);
    omp_pause_resource_all, omp_pause_resource_all_: |task| -c_int::from(task.lineage.level > 0);
    omp_in_final, omp_in_final_: |task| task.is_final;
    omp_in_explicit_task, omp_in_explicit_task_: |task| task.is_explicit;
    omp_get_level, omp_get_level_: |task| task.lineage.level;
    omp_get_active_level, omp_get_active_level_: |task| task.lineage.active_level;
    omp_get_nested, omp_get_nested_: |task| (task.settings.max_active_levels > task.lineage.active_level.max(1));
    omp_get_max_active_levels, omp_get_max_active_levels_: |task| task.settings.max_active_levels;
    omp_get_supported_active_levels, omp_get_supported_active_levels_: |_| MAX_ACTIVE_LEVELS;
    omp_get_team_num, omp_get_team_num_: |task| task.settings.team_number;
    omp_get_num_teams, omp_get_num_teams_: |task| task.settings.teams;
    omp_get_max_teams, omp_get_max_teams_: |task| task.settings.max_teams;
    omp_get_teams_thread_limit, omp_get_teams_thread_limit_: |task| task.settings.teams_thread_limit;
}

with_integer! {
    omp_set_num_threads, omp_set_num_threads_, omp_set_num_threads_8_: |task, threads| {
        task.settings.set_threads(threads.max(1) as u32)
    }
    omp_set_dynamic, omp_set_dynamic_, omp_set_dynamic_8_: |task, dynamic| {
        task.settings.dynamic = dynamic != 0
    }
    omp_set_nested, omp_set_nested_, omp_set_nested_8_: |task, nested| {
        let levels = &mut task.settings.max_active_levels;
        *levels = if nested != 0 { MAX_ACTIVE_LEVELS } else { 1.min(*levels) }
    }
    omp_set_max_active_levels, omp_set_max_active_levels_, omp_set_max_active_levels_8_: |task, wanted| {
        let levels = &mut task.settings.max_active_levels;
        *levels = usize::try_from(wanted).unwrap_or(*levels).min(MAX_ACTIVE_LEVELS)
    }
    omp_set_num_teams, omp_set_num_teams_, omp_set_num_teams_8_: |task, teams| {
        task.settings.max_teams = teams.max(0) as u32
    }
    omp_set_teams_thread_limit, omp_set_teams_thread_limit_, omp_set_teams_thread_limit_8_: |task, limit| {
        task.settings.teams_thread_limit = limit.max(0) as u32
    }
    omp_get_ancestor_thread_num, omp_get_ancestor_thread_num_, omp_get_ancestor_thread_num_8_: |task, level| -> c_int {
        ancestor(task, level).map_or(-1, |ancestor| ancestor.number as c_int)
    }
    omp_get_team_size, omp_get_team_size_, omp_get_team_size_8_: |task, level| -> c_int {
        ancestor(task, level).map_or(-1, |ancestor| ancestor.size as c_int)
    }
}

fn ancestor(task: &Task, level: c_int) -> Option<Ancestor> {
    task.lineage.at(level.try_into().ok()?)
}

fn narrow(integer: i64) -> c_int {
    integer.clamp(c_int::MIN.into(), c_int::MAX.into()) as c_int
}

pub(super) extern "C" fn set_schedule(kind: u32, chunk: c_int) {
    if let Some(schedule) = Schedule::numbered(kind, chunk.max(0) as u64) {
        with_task(|task| task.settings.schedule = schedule);
    }
}

extern "C" fn set_schedule_in_fortran<T: Copy + Into<i64>>(kind: &u32, chunk: &T) {
    set_schedule(*kind, narrow((*chunk).into()));
}

/// Only C is told whether the schedule is monotonic.
extern "C" fn get_schedule<T: From<c_int>, const IN_C: bool>(kind: &mut u32, chunk: &mut T) {
    let schedule = with_task(|task| task.settings.schedule);
    *kind = schedule.kind as u32 | if schedule.monotonic && IN_C { MONOTONIC } else { 0 };
    *chunk = (schedule.chunk as c_int).into();
}

exports! {
    set_schedule: omp_set_schedule;
    set_schedule_in_fortran::<i32>: omp_set_schedule_;
    set_schedule_in_fortran::<i64>: omp_set_schedule_8_;
    get_schedule::<i32, true>: omp_get_schedule;
    get_schedule::<i32, false>: omp_get_schedule_;
    get_schedule::<i64, false>: omp_get_schedule_8_;
}
