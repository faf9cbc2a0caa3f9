//! Unmodified OpenMP programs on four nodes, each compared with a native run of the same binary.

use lockclock_tests::{Finished, Running, Sandbox, installed, repository};
use std::path::PathBuf;
use std::process::Command;

const USUAL_VARIABLES: &str = "OMP_NUM_THREADS=6 OMP_WAIT_POLICY=passive";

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
        Self { sandbox, path, variables: USUAL_VARIABLES }
    }

    /// The same source, built by clang. A test's expected output comes from GCC's build, since LLVM's runtime has bugs of its own.
    fn by_clang(source: &str, flags: &str) -> Self {
        let (sandbox, source) = (Sandbox::new(), repository().join("tests/programs/openmp").join(source));
        let compiler = if source.extension().is_some_and(|it| it == "c") { "clang" } else { "clang++" };
        let build =
            format!("./lockclock cc -fno-atomic-volatile -fopenmp -DFOR_CLANG {flags} {source:?} -o program");
        let mut command = Command::new("sh");
        command.args(["-c", &build]).current_dir(sandbox.path("")).env("LOCKCLOCK_CC", compiler);
        Running::start(command.env("XDG_CACHE_HOME", sandbox.path(""))).finish().success();
        Self { path: sandbox.path("program"), sandbox, variables: USUAL_VARIABLES }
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
    assert!(
        run(restarting, "output > file 2>&1 || cat file")
            .success()
            .contains("tried to seek in standard output")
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
fn threads_halt_together_when_the_program_ends() {
    let mut program = Program::new("empty.c");
    let [few, many] = ["OMP_NUM_THREADS=4", "OMP_NUM_THREADS=36"].map(|variables| {
        program.variables = variables;
        program.run("--run-ahead --link 10ms --report report.json", "").success();
        let report = std::fs::read(program.sandbox.path("report.json")).unwrap();
        serde_json::from_slice::<serde_json::Value>(&report).unwrap()["round_trips"].as_u64().unwrap()
    });
    // A strict job's threads also take turns at their pages as they start.
    assert!(
        lockclock_tests::builds_are_plain() || many < few + 80,
        "{many} round trips for 36 threads, and {few} for 4"
    );
}

#[test]
fn idle_threads_steal_chunks() {
    let program = Program::new("stealing.c");
    program.is_right();
    program
        .compare("--workers-per-node 2 --link 2ms --on-failure restart --checkpoint-every 100ms", "")
        .success();
}

#[test]
fn long_chunks_go_to_whoever_is_free_and_short_monotonic_ones_stay() {
    for schedule in ["-DSCHEDULE=monotonic:dynamic", "-DSCHEDULE=dynamic"] {
        Program::with_flags("tests/programs/openmp/dealing.c", &[schedule]).run("", "").success();
    }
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
fn a_critical_section_that_only_counts_publishes_nothing_and_its_results_cross_once() {
    const RESULT_BYTES: u64 = 600 * 6 * 20 * 4;
    let program = Program::new("counting.c");
    program.compare("--on-failure restart --checkpoint-every 1h --report report.json", "plain").success();
    // A strict job publishes at every call.
    if lockclock_tests::builds_are_plain() {
        return;
    }
    let report = std::fs::read(program.sandbox.path("report.json")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    assert!(report["counters"]["publications"].as_u64().unwrap() < 6 * 20 / 2, "{report}");
    assert!(report["wire_bytes"].as_u64().unwrap() < 5 * RESULT_BYTES, "{report}");
}

#[test]
fn whoever_learns_from_such_a_count_sees_all_that_was_counted() {
    let program = Program::new("counting.c");
    for way in ["watched", "ticket", "own", "plain verbose"] {
        for options in ["--run-ahead", "--on-failure restart --consistency auto --workers-per-node 2"] {
            program.compare(options, way).success();
        }
    }
}

#[test]
fn a_section_that_follows_the_word_that_it_changes_sees_what_that_leads_to() {
    assert_eq!(Program::new("cursor.c").compare("--run-ahead", "").success(), "7\n");
}

#[test]
fn locks_exclude_and_pass_on_every_write_under_any_consistency() {
    let program = Program::new("exclusion.c");
    for consistency in ["entry", "auto", "release"] {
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

#[test]
fn tasks_obey_their_clauses() {
    Program::new("tasks.c").is_right();
}

#[test]
fn tasks_run_on_all_threads_and_few_short_ones_are_offered() {
    let program = Program::new("shared_tasks.c");
    // It makes over 40,000.
    let sections = program.count_sections("");
    assert!(sections < 10_000, "{sections}");
    program.compare("--workers-per-node 2 --on-failure restart --consistency entry", "").success();
}

#[test]
fn the_constructs_work_in_cpp() {
    if installed(&["c++"]) {
        Program::new("objects.cpp").is_right();
    }
}

#[test]
fn threads_may_read_each_others_stacks_under_a_profile() {
    let program = Program::with_flags("tests/programs/openmp/peek.c", &[]);
    for option in ["--profile", "--check"] {
        assert_eq!(program.sandbox.run(&format!("run --nodes 3 {option} -- ./peek")).success(), "3\n");
    }
}

#[test]
fn an_error_stop_in_a_thread_ends_the_job_though_libgfortran_is_linked_in() {
    if installed(&["gfortran"]) {
        let program = Program::with_flags("tests/programs/openmp/error_stop.f90", &["-static-libgfortran"]);
        let job = program.sandbox.run("run --nodes 3 -- ./error_stop");
        assert!(job.status.code() == Some(7) && !job.stderr.contains("Backtrace"), "{}", job.stderr);
        assert_eq!(
            std::fs::read_to_string(program.sandbox.path("result")).unwrap(),
            "the matrix is singular\n"
        );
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
    for consistency in ["entry", "auto", "release"] {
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
    program.is_stopped("", "generated", "no code can run");
    program.is_stopped("", "detach", "`detach`");
    program.is_stopped("--on-failure continue", "return", "without --on-failure continue");
    Program::new("foreign.c").is_stopped("", "", "`target`");
    Program::with_flags("tests/programs/openmp/foreign.c", &["-DLLVM"]).is_stopped(
        "",
        "",
        "__kmpc_barrier_master",
    );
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
fn a_teams_record_is_freed_when_its_leader_ends() {
    Program::new("short_lives.c").compare("--memory 2M", "").success();
}

#[test]
fn atomic_updates_reach_the_stack_of_any_member() {
    Program::new("members_stack.c").is_right();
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
    program.compare("--consistency auto", "sent").success();
}

#[test]
fn a_task_knows_that_it_is_explicit() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/openmp/explicit_tasks.c", &["-fopenmp"]);
    assert_eq!(sandbox.run("run -- ./explicit_tasks").success(), "0 1 0\n");
}

#[test]
fn posted_updates_are_made_once_and_nobody_can_tell_when() {
    for level in ["-O0", "-O2"] {
        let program = Program::with_flags("tests/programs/openmp/posted.c", &[level]);
        // A plain build would trap each of the handlers' cases' millions of updates.
        let long: &[_] =
            if lockclock_tests::builds_are_plain() { &[] } else { &["interruptions", "interrupted_merges"] };
        for name in ["own", "handing_over", "polling", "beneath"].iter().chain(long) {
            program.compare("--workers-per-node 2", &format!("{name} 3")).success();
        }
    }
}

#[test]
fn a_members_first_signal_comes_among_merges_and_its_update_is_kept() {
    Program::new("first_signal.c").compare("", "").success();
}

#[test]
fn reductions_and_updates_in_inner_loops_ride_on_the_barrier() {
    let program = Program::with_flags("tests/programs/openmp/posted.c", &["-O2"]);
    if lockclock_tests::builds_are_plain() {
        program.compare("", "scalars 2").success();
        return;
    }
    // The heap takes a few locks of its own, and a thread would take one for each reduction.
    assert!(program.count_sections("scalars 30") < program.count_sections("empty 1") + 30);
    assert!(program.count_sections("stacking 4") < 100);
}

#[test]
fn updates_that_cannot_wait_for_the_barrier_are_made_in_batches() {
    if lockclock_tests::builds_are_plain() {
        return;
    }
    let program = Program::with_flags("tests/programs/openmp/posted.c", &["-O2"]);
    program.compare("--workers-per-node 2 --report report.json", "unfinished 3").success();
    let report = std::fs::read(program.sandbox.path("report.json")).unwrap();
    let counters = &serde_json::from_slice::<serde_json::Value>(&report).unwrap()["counters"];
    // The image has 150,000 words in 293 pages and 5 blocks, and is flushed about 20 times.
    assert!(counters["atomic_tokens"].as_u64().unwrap() < 1000, "{counters}");
}

#[test]
fn a_table_that_main_keeps_rewriting_is_not_sent_to_each_reader_as_a_diff() {
    let program = Program::with_flags("tests/programs/openmp/inversion.c", &["-O2"]);
    program.compare("--run-ahead --report report.json", "12").success();
    let report = std::fs::read(program.sandbox.path("report.json")).unwrap();
    let counters = &serde_json::from_slice::<serde_json::Value>(&report).unwrap()["counters"];
    // Ten rounds of diffs for three nodes would be 240 MB.
    let is_relayed = counters["published_bytes"].as_u64().unwrap() < 100 << 20;
    assert!(is_relayed || lockclock_tests::builds_are_plain(), "{counters}");
}

#[test]
fn updates_before_a_count_of_progress_are_seen_by_a_thread_that_reads_that() {
    let program = Program::with_flags("tests/programs/openmp/posted.c", &["-O2"]);
    program.compare("--workers-per-node 2 --on-failure restart", "progress 3").success();
}

mod clang {
    use super::*;

    /// Asserts that clang's build prints in a job what GCC's does natively.
    #[track_caller]
    fn agrees_with_gcc(source: &str, flags: &str) {
        if installed(&["clang", "c++"]) {
            let macros =
                Vec::from_iter(flags.split(' ').filter(|it| it.starts_with("-D")).chain(["-DFOR_CLANG"]));
            let native =
                Program::with_flags(&format!("tests/programs/openmp/{source}"), &macros).run_natively("");
            let job = Program::by_clang(source, flags).run("--workers-per-node 2", "");
            assert_eq!(job.success(), native.success(), "{source} {flags}");
        }
    }

    #[test]
    fn regions_and_objects() {
        agrees_with_gcc("regions.c", "-O0 -g");
        agrees_with_gcc("objects.cpp", "-O1");
    }

    #[test]
    fn loops() {
        agrees_with_gcc("loops.c", "-O1");
        agrees_with_gcc("wavefront.c", "-O2");
    }

    #[test]
    fn locks_and_reductions() {
        agrees_with_gcc("exclusion.c", "-O2");
        agrees_with_gcc("combiners.c", "-O2");
    }

    #[test]
    fn threadprivate_data_is_thread_local_or_the_runtimes() {
        agrees_with_gcc("threadprivate.c", "-O2");
        agrees_with_gcc("threadprivate.c", "-O2 -fnoopenmp-use-tls -DWITHOUT_TLS");
    }

    #[test]
    fn tasks() {
        agrees_with_gcc("tasks.c", "-O2");
        agrees_with_gcc("shared_tasks.c", "-O2");
    }

    #[test]
    fn reductions_and_updates_ride_on_the_barrier() {
        if installed(&["clang"]) {
            let program = Program::by_clang("posted.c", "-O2 -g");
            assert!(program.count_sections("scalars 30") < program.count_sections("empty 1") + 30);
            assert!(program.count_sections("stacking 4") < 100);
            for name in ["own", "handing_over", "polling", "beneath"] {
                program.compare("--workers-per-node 2", &format!("{name} 3")).success();
            }
        }
    }

    #[test]
    fn a_rank_keeps_llvms_own_threads() {
        if installed(&["clang"]) {
            assert_eq!(Program::by_clang("rank.c", "-llockclock").run("--ranks 2", "").success(), "4950\n");
        }
    }
}
