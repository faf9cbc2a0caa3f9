//! Unmodified OpenMP programs on four nodes, each compared with a native run of the same binary.

use lockclock_tests::{Finished, Running, Sandbox, installed};
use std::path::PathBuf;
use std::process::Command;

/// A compiled program, with the variables that it is to be run with.
struct Program {
    sandbox: Sandbox,
    path: PathBuf,
    variables: &'static str,
}

impl Program {
    /// One of `tests/programs/openmp`.
    fn new(source: &str) -> Self {
        Self::with_flags(&format!("tests/programs/openmp/{source}"), &[])
    }

    fn with_flags(source: &str, flags: &[&str]) -> Self {
        let sandbox = Sandbox::new();
        let path = sandbox.compile(source, &[&["-fopenmp"], flags].concat());
        Self { sandbox, path, variables: "OMP_NUM_THREADS=6 OMP_WAIT_POLICY=passive" }
    }

    fn finish(&self, command: &mut Command, arguments: &str) -> Finished {
        command.env_remove("OMP_NUM_THREADS");
        command.envs(self.variables.split_whitespace().map(|setting| setting.split_once('=').unwrap()));
        Running::start(command.args(arguments.split_whitespace())).finish()
    }

    fn run(&self, options: &str, arguments: &str) -> Finished {
        self.finish(self.sandbox.lockclock(&format!("run --nodes 4 {options} --")).arg(&self.path), arguments)
    }

    fn run_natively(&self, arguments: &str) -> Finished {
        self.finish(&mut self.sandbox.command(&self.path), arguments)
    }

    /// Asserts that the job prints and exits as the native run does.
    #[track_caller]
    fn compare(&self, options: &str, arguments: &str) -> Finished {
        let (native, job) = (self.run_natively(arguments), self.run(options, arguments));
        let context = format!("{} {options}: {}", self.variables, job.stderr);
        assert_eq!((job.status, &job.stdout), (native.status, &native.stdout), "{context}");
        job
    }

    #[track_caller]
    fn is_right(&self) {
        for workers in [1, 3] {
            self.compare(&format!("--workers-per-node {workers}"), "").success();
        }
    }

    /// How many critical sections a run has that gives the native answer.
    #[track_caller]
    fn count_sections(&self, arguments: &str) -> u64 {
        self.compare("--report report.json", arguments).success();
        let report = std::fs::read(self.sandbox.path("report.json")).unwrap();
        serde_json::from_slice::<serde_json::Value>(&report).unwrap()["sections"].as_u64().unwrap()
    }

    #[track_caller]
    fn is_stopped(&self, options: &str, arguments: &str, reason: &str) {
        let complaint = self.run(options, arguments).failure();
        assert!(complaint.contains(reason), "{arguments}: {complaint}");
    }
}

#[test]
fn regions_change_size_and_nest() {
    Program::new("regions.c").is_right();
}

#[test]
fn the_serial_part_takes_no_lock_in_earnest_after_a_command() {
    assert_eq!(Program::new("after_a_shell.c").run("--link 2ms", "").success(), "3000000\n");
}

#[test]
fn the_serial_part_takes_no_lock_in_earnest_after_it_has_unblocked_a_signal() {
    assert_eq!(Program::new("after_a_mask.c").run("--link 2ms", "").success(), "3000000\n");
}

#[test]
fn a_combiner_sees_what_other_threads_wrote_in_its_loop() {
    Program::new("combiners.c").is_right();
}

#[test]
fn a_team_follows_what_any_member_sets_for_the_whole_process() {
    if !installed(&["c++"]) {
        return;
    }
    let program = Program::new("process_wide.cpp");
    program.is_right();
    program.compare("--on-failure restart", "").success();
}

#[test]
fn fortrans_library_gives_every_thread_its_arguments_and_random_numbers() {
    if installed(&["gfortran"]) {
        Program::new("library.f90").compare("", "first second").success();
    }
}

#[test]
fn a_seek_in_a_standard_stream_works_or_stops_the_job() {
    if !installed(&["c++"]) {
        return;
    }
    let program = Program::new("seeks.cpp");
    let run = |launcher: &str, words: &str| {
        program.sandbox.shell(&format!("seq 100 3000 > data; {launcher} ./seeks {words}")).finish()
    };
    let job = "./lockclock run --nodes 4 --";
    assert_eq!(run(job, "input < data").success(), run("", "input < data").success());
    assert_eq!(
        run(job, "output > file && cat file").success(),
        run("", "output > file && cat file").success()
    );
    let restarting = "./lockclock run --nodes 4 --on-failure restart --";
    assert_eq!(
        run(restarting, "output > file && cat file").success(),
        run("", "output > file && cat file").success()
    );
    assert_eq!(
        run(restarting, "output > file 2>&1 && cat file").success(),
        run("", "output > file 2>&1 && cat file").success()
    );
    assert!(run(job, "unsynced < data").failure().contains("sync_with_stdio(false)"));
    // These fail without lockclock too.
    assert_eq!(run(job, "output | cat").success(), run("", "output | cat").success());
}

#[test]
fn records_that_threads_write_to_standard_output_at_once_stay_whole() {
    let program = Program::new("traces.c");
    for options in ["", "--on-failure restart"] {
        let job = format!("./lockclock run --nodes 4 {options} -- ./traces");
        for script in [format!("{job} write > file"), format!("{job} reopen")] {
            let script = format!("rm -f file; {script}; ./traces read < file");
            assert_eq!(program.sandbox.shell(&script).finish().success(), "1200 whole traces\n");
        }
    }
}

#[test]
fn a_team_fills_the_nodes_in_order_and_an_inner_team_stays_on_one() {
    let mut program = Program::new("places.c");
    for (variables, nodes) in
        [("OMP_NUM_THREADS=7", "a a a b b b c \n"), ("OMP_NUM_THREADS=4,3", "aaa bbb ccc ddd \n")]
    {
        program.variables = variables;
        assert_eq!(program.run("--workers-per-node 3", "").success(), nodes);
    }
}

#[test]
fn every_schedule_runs_every_iteration_once() {
    let mut program = Program::new("loops.c");
    program.is_right();
    program.variables = "OMP_NUM_THREADS=1";
    program.is_right();
}

#[test]
fn long_chunks_are_dealt_and_short_ones_stay() {
    Program::new("dealing.c").run("", "").success();
}

#[test]
fn no_chunk_is_set_aside_for_a_master_that_waits_for_it() {
    Program::new("polling_master.c").compare("", "").success();
}

#[test]
fn chunks_and_fresh_blocks_take_no_lock() {
    let program = Program::new("quiet.c");
    let (busy, idle) = (program.count_sections("busy"), program.count_sections(""));
    assert!(busy <= idle + 6, "{busy} sections, and {idle} with neither");
}

#[test]
fn an_image_that_threads_add_to_is_right_and_is_never_released_where_unlocks_run_ahead() {
    const IMAGE_BYTES: u64 = 700 * 300 * 4;
    let program = Program::new("stacking.c");
    program.compare("", "").success();
    for options in ["--run-ahead --workers-per-node 2", "--on-failure restart --consistency entry"] {
        program.compare(&format!("{options} --report report.json"), "").success();
        let report = std::fs::read(program.sandbox.path("report.json")).unwrap();
        let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
        assert!(report["changed_bytes"].as_u64().unwrap() < IMAGE_BYTES, "{options}: {report}");
    }
}

#[test]
fn locks_exclude_and_pass_on_every_write_under_any_consistency() {
    let program = Program::new("exclusion.c");
    for consistency in ["entry", "release"] {
        program.compare(&format!("--consistency {consistency}"), "").success();
    }
}

#[test]
fn floating_updates_share_a_section_and_other_atomics_are_still_fences() {
    let program = Program::new("runs.c");
    program.is_right();
    let sections = program.count_sections("scatter");
    assert!(sections < 8000 / 4, "{sections}");
}

#[test]
fn updates_that_come_just_before_a_barrier_are_all_made() {
    for (flags, options) in [
        (&["-O0"][..], "--workers-per-node 2"),
        (&["-O2", "-fno-plt", "-fstack-protector-all"], "--on-failure restart"),
        (&["-O3", "-march=native", "-fcf-protection"], ""),
    ] {
        Program::with_flags("tests/programs/openmp/reductions.c", flags).compare(options, "").success();
    }
}

#[test]
fn what_main_sets_up_survives_a_machine_that_is_always_short_of_memory() {
    Program::new("set_up.c").compare("--keep-free 1000T", "").success();
}

#[test]
fn threadprivate_data_is_kept_and_copied() {
    Program::new("threadprivate.c").is_right();
}

/// Natively libgomp 12 has no pinned memory.
#[test]
fn an_allocators_blocks_pass_between_threads_and_its_pool_is_the_jobs() {
    assert_eq!(Program::new("allocators.c").run("", "").success(), "2\n2\n");
}

#[test]
fn tasks_run_at_once() {
    Program::new("tasks.c").is_right();
}

#[test]
fn the_constructs_work_in_cpp() {
    if installed(&["c++"]) {
        Program::new("objects.cpp").is_right();
    }
}

#[test]
fn the_constructs_work_in_fortran() {
    if installed(&["gfortran"]) {
        for flags in [&["-O3"][..], &["-O0", "-no-pie", "-fno-pie"], &["-O0", "-fcf-protection"]] {
            Program::with_flags("tests/programs/openmp/constructs.f90", flags).is_right();
        }
    }
}

#[test]
fn the_examples_draw_what_they_draw_natively() {
    Program::with_flags("examples/openmp/slits.c", &["-lm"]).compare("", "96").success();
    if installed(&["gfortran"]) {
        Program::with_flags("examples/openmp/quake.f90", &[]).compare("", "192").success();
    }
}

#[test]
fn the_variables_are_obeyed_but_no_worker_is_bound() {
    let mut program = Program::new("settings.c");
    for (variables, megabytes) in [
        ("", "0"),
        ("OMP_NUM_THREADS=2,3 OMP_SCHEDULE=guided,7 OMP_STACKSIZE=40M", "30"),
        ("OMP_NUM_THREADS=2 OMP_NESTED=TRUE OMP_SCHEDULE=static", "0"),
        (
            "OMP_NUM_THREADS=4,4 OMP_MAX_ACTIVE_LEVELS=1 OMP_THREAD_LIMIT=3 OMP_SCHEDULE=monotonic:dynamic",
            "0",
        ),
        ("OMP_NUM_THREADS=2 OMP_PROC_BIND=true OMP_PLACES=threads", "0"),
    ] {
        program.variables = variables;
        let job = program.compare("", megabytes);
        assert!(!job.stderr.contains("bound"), "{variables}: {}", job.stderr);
        job.success();
    }
}

#[test]
fn a_program_ends_while_its_pool_lives() {
    let program = Program::new("endings.c");
    for ending in ["return", "exit"] {
        program.compare("", ending);
    }
    assert_eq!(program.run("", "pthread_exit").success(), "begun\n");
}

#[test]
fn polling_a_plain_flag_with_flush_needs_a_strict_job() {
    let mut program = Program::new("pipeline.c");
    program.path = program.sandbox.compile_marked("tests/programs/openmp/pipeline.c", &["-fopenmp"]);
    for consistency in ["entry", "release"] {
        program.is_stopped(
            &format!("--consistency {consistency}"),
            "",
            "in a loop with `flush`, at pipeline.c:",
        );
    }
    for writer in ["", "first"] {
        assert_eq!(program.run("--strict", writer).success(), "stale 0 of 300\n");
    }
}

#[test]
fn what_cannot_work_stops_the_job_with_its_reason() {
    let program = Program::new("endings.c");
    program.is_stopped("", "killed", "thread 2");
    program.is_stopped("", "unset", "does not hold");
    program.is_stopped("", "store", "thread-local data");
    if !lockclock_tests::builds_are_plain() {
        program.is_stopped("", "flush", "in a loop with `flush`, at endings.c:");
    }
    program.is_stopped("", "generated", "just-in-time");
    program.is_stopped("", "detach", "`detach`");
    program.is_stopped("--on-failure continue", "return", "without --on-failure continue");
    Program::new("foreign.c").is_stopped("", "", "`target`");
    Program::with_flags("tests/programs/openmp/tasks.c", &["-l:libgomp.a"]).is_stopped("", "", "own copy");
}

#[test]
fn a_rank_keeps_libgomps_own_threads() {
    let program = Program::with_flags("tests/programs/openmp/rank.c", &["-Wl,--as-needed", "-llockclock"]);
    assert_eq!(program.run("--ranks 2", "").success(), "4950\n");
}

#[test]
fn locks_taken_between_regions_hold_within_them() {
    Program::new("solitude.c").is_right();
}

#[test]
fn each_thread_makes_its_own_last_update() {
    let program = Program::new("last_updates.c");
    for story in ["floating-mode", "ordered", "locked-poller", "sleeper", "own-data"] {
        program.compare("", story).success();
    }
}

#[test]
fn locks_that_a_team_keeps_hold_between_regions() {
    Program::new("claims.c").is_right();
}

#[test]
fn floating_updates_are_seen_after_what_was_written_before_them() {
    Program::new("progress.c").compare("", "").success();
}

#[test]
fn fortran_statements_name_files_from_their_own_threads_directory() {
    if !installed(&["gfortran"]) {
        return;
    }
    let program = Program::new("folders.f90");
    for options in ["", "--on-failure restart"] {
        let script = format!(
            "rm -rf shot?; for i in 1 2 3 4; do mkdir shot$i; echo $i > shot$i/source; done
             OMP_NUM_THREADS=4 ./lockclock run --nodes 4 {options} -- ./folders; cat shot?/fort.20"
        );
        assert_eq!(program.sandbox.shell(&script).finish().success(), " 1 2 3 4\n1\n2\n3\n4\n");
    }
}

#[test]
fn reductions_are_found_however_the_program_was_linked() {
    for flags in [
        &["-rdynamic"][..],
        &["-Wl,--no-eh-frame-hdr"],
        &["-Wl,--no-eh-frame-hdr", "-no-pie", "-fno-pie"],
        &["-fno-asynchronous-unwind-tables", "-Wl,-z,noseparate-code"],
    ] {
        Program::with_flags("tests/programs/openmp/embedding.c", flags).compare("", "").success();
    }
}

#[test]
fn a_static_loop_whose_iterations_depend_on_each_other_is_dealt_like_any_other() {
    Program::new("wavefront.c").is_right();
}

#[test]
fn directives_that_only_move_data_to_a_device_leave_it_on_the_host() {
    Program::new("target_data.c").compare("", "").success();
}

#[test]
fn a_teams_record_is_freed_when_its_leader_ends() {
    Program::new("short_lives.c").compare("--memory 2M", "").success();
}

#[test]
fn a_chain_of_tasks_that_fills_the_stack_stops_the_job_with_the_reason() {
    Program::new("short_lives.c").is_stopped("", "100000000", "OpenMP tasks");
}

/// The executable names `stdin`, and so has that variable among its shared globals.
#[test]
fn any_fortran_thread_can_seed_the_program_read_its_input_and_run_a_command() {
    if !installed(&["gfortran"]) {
        return;
    }
    let sandbox = Sandbox::new();
    sandbox
        .shell("echo '#include <stdio.h>\nint peek(void) { return getc(stdin); }' | $CC -c -xc - -o peek.o")
        .finish()
        .success();
    sandbox.compile(
        "tests/programs/openmp/elsewhere.f90",
        &["-fopenmp", sandbox.path("peek.o").to_str().unwrap()],
    );
    let run = |launcher| sandbox.shell(&format!("seq 20 | {launcher} ./elsewhere")).finish().success();
    assert_eq!(run("./lockclock run --nodes 3 --"), run(""));
}

#[test]
fn a_single_may_wait_for_a_later_one() {
    Program::new("singles.c").compare("", "").success();
}

#[test]
fn a_section_may_wait_for_a_later_one() {
    Program::new("neighbours.c").is_right();
}

#[test]
fn the_leaders_own_data_is_read_afresh_after_a_pipe() {
    Program::new("neighbours.c").compare("", "pipe").success();
}

#[test]
fn an_idle_threads_handler_sees_what_main_has_stored_since_the_last_region() {
    let program = Program::new("idle_handlers.c");
    for story in ["sent", "forwarded", "blocked_in_loop", "blocked_in_sleep", "threads_timer"] {
        program.compare("--consistency release", story).success();
    }
    program.compare("", "sent").success();
}

#[test]
fn a_task_knows_that_it_is_explicit() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/openmp/explicit_tasks.c", &["-fopenmp"]);
    assert_eq!(sandbox.run("run -- ./explicit_tasks").success(), "0 1 0\n");
}

#[test]
fn each_thread_displays_where_it_runs_once() {
    let mut program = Program::new("singles.c");
    program.variables = "OMP_NUM_THREADS=4 OMP_DISPLAY_AFFINITY=true OMP_AFFINITY_FORMAT=is:%0.2n/%N";
    let job = program.run("", "");
    let mut lines = Vec::from_iter(job.stderr.lines().filter(|line| line.starts_with("is:")));
    lines.sort();
    assert_eq!(lines, ["is:00/4", "is:01/4", "is:02/4", "is:03/4"]);
}

#[test]
fn the_format_that_main_sets_describes_every_thread() {
    Program::new("affinity_format.c").compare("", "").success();
}
