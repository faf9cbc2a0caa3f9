//! Posted updates: reductions, relaxed atomics and additive sections of marked OpenMP programs.

use lockclock_tests::{Running, Sandbox, installed};
use std::path::{Path, PathBuf};

const THREADS: u32 = 6;

fn compile(sandbox: &Sandbox, source: &str, flags: &str) -> PathBuf {
    let flags = Vec::from_iter(flags.split_whitespace().chain(["-fopenmp"]));
    sandbox.compile_marked(&format!("tests/programs/openmp/{source}"), &flags)
}

/// What a program prints, natively if there are no `options`.
fn output(sandbox: &Sandbox, options: Option<&str>, program: &Path, argument: &str) -> String {
    let mut command = match options {
        Some(options) => sandbox.lockclock(&format!("run --nodes 3 --workers-per-node 2 {options} --")),
        None => sandbox.command("env"),
    };
    command.arg(program).args(argument.split_whitespace());
    command
        .env("OMP_NUM_THREADS", THREADS.to_string())
        .env("OMP_STACKSIZE", "16M")
        .env("OMP_WAIT_POLICY", "passive");
    Running::start(&mut command).finish().success()
}

/// Asserts that a job prints what the plain compiler's program does natively.
#[track_caller]
fn compare(source: &str, flags: &str, arguments: &[&str]) {
    let (plain, marked) = (Sandbox::new(), Sandbox::new());
    let all_flags = Vec::from_iter(flags.split_whitespace().chain(["-fopenmp"]));
    let reference = plain.compile_plain(&format!("tests/programs/openmp/{source}"), &all_flags);
    let program = compile(&marked, source, flags);
    for argument in arguments {
        let expected = output(&plain, None, &reference, argument);
        assert_eq!(output(&marked, None, &program, argument), expected, "natively, with {flags}");
        assert_eq!(output(&marked, Some("--run-ahead"), &program, argument), expected, "with {flags}");
    }
}

#[test]
fn every_form_of_update_gives_the_native_bits() {
    for flags in ["-O0", "-O2 -no-pie -fno-pie", "-Os -fPIC -g", "-O3 -march=native"] {
        compare("posted_forms.c", flags, &["", "unproved"]);
    }
}

#[test]
fn so_it_does_in_cpp_and_fortran() {
    for flags in ["-O2", "-O3 -march=native -ffast-math"] {
        if installed(&["c++"]) {
            compare("posted_forms.cpp", flags, &[""]);
        }
        if installed(&["gfortran"]) {
            compare("posted_forms.f90", flags, &[""]);
        }
    }
}

#[test]
fn a_program_that_tests_for_exceptions_finds_them() {
    for flags in ["-O2 -lm", "-O0 -DINTRINSIC", "-O2 -flto -DINTRINSIC", "-O2 -DASSEMBLY"] {
        compare("posted_overflow.c", flags, &[""]);
    }
}

#[test]
fn a_combiner_that_loads_what_it_updates_takes_the_lock() {
    compare("posted_lists.c", "-DEND=offset", &[""]);
    compare("posted_mean.c", "-lm", &[""]);
    compare("posted_twins.c", "", &[""]);
}

#[test]
fn a_shared_local_array_is_not_private_for_sharing_its_place_in_the_frame() {
    compare("posted_slot.c", "", &[""]);
}

#[test]
fn a_section_of_main_between_regions_excludes_a_thread_that_wakes_within_it() {
    let sandbox = Sandbox::new();
    let printed = output(&sandbox, Some(""), &compile(&sandbox, "posted_sleeper.c", ""), "");
    assert!(printed.starts_with("RIGHT"), "{printed}");
}

#[test]
fn the_options_of_a_link_regroup_no_sums() {
    let sandbox = Sandbox::new();
    let exact = sandbox.path("exact.o");
    std::fs::rename(compile(&sandbox, "posted_exact.c", "-c -flto -ffast-math -fno-fast-math"), &exact)
        .unwrap();
    let program = compile(&sandbox, "posted_exact.c", &format!("-flto -ffast-math {}", exact.display()));
    assert_eq!(output(&sandbox, Some(""), &program, ""), "16777216\n");
}

#[track_caller]
fn are_right(flags: &str, options: &[&str], stories: &[&str]) {
    let sandbox = Sandbox::new();
    let program = compile(&sandbox, "posted_stories.c", flags);
    for (options, story) in
        options.iter().flat_map(|options| stories.iter().map(move |story| (options, story)))
    {
        assert_eq!(output(&sandbox, Some(options), &program, story), "right\n", "{story} with {options}");
    }
}

const MODES: [&str; 2] = ["--run-ahead", "--on-failure stop --consistency entry"];

#[test]
fn a_thread_finds_its_own_updates_and_the_next_user_of_a_block_finds_none() {
    are_right("", &MODES, &["own_words", "freed"]);
}

#[test]
fn an_update_that_is_awaited_takes_effect_after_its_threads_writes() {
    are_right("", &MODES, &["awaited"]);
}

#[test]
fn a_master_that_polls_in_any_way_does_not_wait_for_the_longest_delay() {
    are_right("", &MODES[..1], &["watched_plainly", "watched_word_by_word", "watched_in_sections"]);
}

/// Each would have all other threads fetch their stale pages again. A job that outlasts the longest delay must apply them.
#[test]
fn counts_that_nobody_watches_interrupt_no_straggler() {
    const LONGEST_DELAY_S: f64 = 64.0;
    let sandbox = Sandbox::new();
    let report = report_of_story(&sandbox, &compile(&sandbox, "posted_stories.c", ""), "unwatched");
    let interrupts = report["counters"]["interrupts_sent"].as_u64().unwrap();
    assert!(interrupts == 0 || report["elapsed_s"].as_f64().unwrap() >= LONGEST_DELAY_S, "{interrupts}");
}

#[test]
fn no_update_is_lost_beside_real_sections_outsiders_and_other_teams() {
    are_right("", &MODES, &["mixed_sections", "outsider", "nested"]);
}

#[test]
fn nor_beside_signal_handlers() {
    are_right("", &MODES[..1], &["handlers", "handlers_in_sections"]);
}

#[test]
fn an_image_is_stacked_in_slices_and_in_shadows() {
    are_right("", &MODES, &["image"]);
    are_right("-O3 -ffast-math", &MODES[..1], &["image"]);
}

#[track_caller]
fn report_of_story(sandbox: &Sandbox, program: &Path, story: &str) -> serde_json::Value {
    assert_eq!(
        output(sandbox, Some("--run-ahead --report report.json"), program, story),
        "right\n",
        "{story}"
    );
    report_in(sandbox)
}

fn report_in(sandbox: &Sandbox) -> serde_json::Value {
    serde_json::from_slice(&std::fs::read(sandbox.path("report.json")).unwrap()).unwrap()
}

/// Gives how many sections the job has had under locks.
#[track_caller]
fn sections_of_story(sandbox: &Sandbox, program: &Path, story: &str) -> u64 {
    report_of_story(sandbox, program, story)["sections"].as_u64().unwrap()
}

/// Under its lock each would be 72 sections.
#[test]
fn images_are_added_under_critical_without_the_lock() {
    for flags in ["-O2", "-O3 -march=native", "-O3 -march=native -mprefer-vector-width=512"] {
        let sandbox = Sandbox::new();
        let program = compile(&sandbox, "posted_readers.c", flags);
        for story in ["images", "rows_and_a_misfit"] {
            let sections = sections_of_story(&sandbox, &program, story);
            assert!(sections < 50, "{story} with {flags} had {sections}");
        }
    }
}

#[test]
fn a_section_that_loads_what_another_changes_gives_a_native_answer() {
    let stories = [
        "crossed",
        "tangled",
        "endless",
        "counted",
        "swapped",
        "nested",
        "private_target",
        "divided",
        "torn",
    ];
    for (flags, mode) in ["-O2", "-O3 -march=native"].into_iter().zip(MODES) {
        let sandbox = Sandbox::new();
        let program = compile(&sandbox, "posted_readers.c", flags);
        for story in stories {
            assert_eq!(output(&sandbox, Some(mode), &program, story), "right\n", "{story} with {flags}");
        }
    }
}

/// Each of its 16 million atomics would otherwise be made under a lock, 256 to a section. It reads MXCSR, but only to flush denormals.
#[test]
fn a_stack_by_atomics_takes_few_sections() {
    let sandbox = Sandbox::new();
    let program = compile(&sandbox, "posted_stories.c", "-DFLUSHES");
    let sections = sections_of_story(&sandbox, &program, "image");
    assert!(sections < 1000, "{sections}");
}

/// Gives how many sections each story of `posted_merges.c` has had under locks.
#[track_caller]
fn merges(compile: fn(&Sandbox, &str, &[&str]) -> PathBuf, stories: &[&str]) -> Vec<u64> {
    let sandbox = Sandbox::new();
    compile(&sandbox, "tests/programs/openmp/posted_merges.c", &["-fopenmp"]);
    let sections = |story| {
        let job = sandbox.shell(&format!(
            "ulimit -s 81920; export OMP_NUM_THREADS={THREADS} OMP_STACKSIZE=80M
             exec ./lockclock run --nodes 3 --workers-per-node 2 --report report.json -- ./posted_merges {story}"
        ));
        assert_eq!(job.finish().success(), "right\n", "{story}");
        report_in(&sandbox)["sections"].as_u64().unwrap()
    };
    stories.iter().map(sections).collect()
}

/// Under the lock each thread would add a section at least.
#[test]
fn a_large_array_is_reduced_in_little_memory_and_without_the_lock() {
    let by_clang = installed(&["clang"]).then_some(Sandbox::compile_by_clang as _);
    for compile in [Sandbox::compile_marked as _].into_iter().chain(by_clang) {
        let sections = merges(compile, &["lean", "within"]);
        assert!(sections.iter().all(|&it| it <= u64::from(THREADS)), "{sections:?}");
    }
}

#[test]
fn its_rounds_do_without_a_thread_that_is_late_or_waits_or_takes_the_lock() {
    merges(Sandbox::compile_marked, &["straggler", "awaited", "locked"]);
}

#[test]
fn they_go_on_beside_handlers_and_other_teams() {
    merges(Sandbox::compile_marked, &["handlers", "nested"]);
}
