//! OpenMP programs that clang has built, and so use the interface of LLVM's and Intel's runtimes. Each must print what GCC's build does
//! natively, since clang and libomp have faults of their own.

use lockclock_tests::{Constructs, Finished, Running, Sandbox, installed};
use std::process::Command;

fn finish(command: &mut Command) -> Finished {
    Running::start(command.env("OMP_NUM_THREADS", "6").env("OMP_WAIT_POLICY", "passive")).finish()
}

/// Those of the last job that had `--report report.json`.
fn sections(sandbox: &Sandbox) -> u64 {
    let report = std::fs::read(sandbox.path("report.json")).unwrap();
    serde_json::from_slice::<serde_json::Value>(&report).unwrap()["sections"].as_u64().unwrap()
}

#[track_caller]
fn is_right(source: &str, flags: &[&str], options: &str) {
    if !installed(&["clang"]) {
        return;
    }
    let (sandbox, source) = (Sandbox::new(), format!("tests/programs/openmp/{source}"));
    let native = finish(&mut sandbox.command(sandbox.compile_plain(&source, &["-fopenmp", "-lm"]))).success();
    let program = sandbox.compile_by_clang(&source, &[&["-fopenmp", "-lm", "-w"], flags].concat());
    let job = finish(sandbox.lockclock(&format!("run --nodes 3 {options} --")).arg(program));
    assert!(!job.stderr.contains("strict"), "{}", job.stderr);
    assert_eq!(job.success(), native);
}

#[test]
fn what_clang_makes_otherwise_than_gcc_is_right() {
    is_right("llvm.c", &[], "");
    is_right("llvm.c", &["-O0", "-fnoopenmp-use-tls", "-no-pie", "-fno-pie"], "--workers-per-node 2");
}

/// The two runtimes differ, so each build is compared with its own native run.
#[test]
fn the_variables_mean_what_they_mean_to_the_programs_own_runtime() {
    if !installed(&["clang"]) {
        return;
    }
    let (sandbox, source) = (Sandbox::new(), "tests/programs/openmp/variables.c");
    let compare = |variables: &str, megabytes: u32| {
        let output = |launcher| {
            let script = format!(
                "OMP_WAIT_POLICY=passive OMP_NUM_THREADS=2 {variables} {launcher} ./variables {megabytes}"
            );
            sandbox.shell(&script).finish().success()
        };
        assert_eq!(output("./lockclock run --nodes 2 --"), output(""), "{variables}");
    };
    sandbox.compile_by_clang(source, &["-fopenmp", "-fno-atomic-volatile"]);
    for variables in [
        "OMP_NESTED=1 OMP_NUM_THREADS=3,",
        "OMP_NESTED=.TRUE.",
        "OMP_NESTED=off OMP_NUM_THREADS=2,3 OMP_MAX_ACTIVE_LEVELS=3",
        "OMP_PROC_BIND=spread,close",
        "OMP_ALLOCATOR=omp_default_mem_space:alignment=4096,pool_size=100000,fallback=null_fb",
    ] {
        compare(variables, 0);
    }
    compare("OMP_STACKSIZE=24MB", 16);
    compare("KMP_STACKSIZE=25000000 OMP_STACKSIZE=1M", 16);
    sandbox.compile_marked(source, &["-fopenmp", "-fno-atomic-volatile"]);
    compare("OMP_NESTED=1 OMP_ALLOCATOR=omp_large_cap_mem_alloc", 0);
    compare("OMP_PROC_BIND=spread,close KMP_STACKSIZE=1M OMP_STACKSIZE=24M", 16);
}

#[test]
fn regions_change_size_and_nest() {
    is_right("regions.c", &[], "");
}

#[test]
fn reductions_and_their_combiners_are_right() {
    is_right("reductions.c", &[], "");
    is_right("combiners.c", &[], "");
}

#[test]
fn a_combiner_may_load_what_it_updates_and_have_a_reduction_of_its_own() {
    is_right("posted_mean.c", &[], "");
    is_right("posted_lists.c", &["-DEND=offset"], "");
    is_right("nested_combiner.c", &[], "");
}

#[test]
fn a_product_is_fused_with_a_posted_sum_as_without_the_wrapper() {
    if !installed(&["clang"]) || !is_x86_feature_detected!("fma") {
        return;
    }
    let sandbox = Sandbox::new();
    for option in ["-ffp-contract=on", "-ffp-contract=fast", "-ffast-math"] {
        sandbox.compile_by_clang("tests/programs/openmp/posted_product.c", &["-fopenmp", "-mfma", option]);
        let job = finish(&mut sandbox.lockclock("run --nodes 3 -- ./posted_product 1.000000001 0.999999999"));
        assert_eq!(job.success(), "fused\n", "{option}");
    }
}

#[test]
fn threadprivate_data_is_kept_and_copied() {
    is_right("threadprivate.c", &[], "");
}

/// GCC constructs a thread's `threadprivate` strings after `copyin` has filled them.
#[test]
fn the_constructs_work_in_cpp() {
    if !installed(&["clang++"]) {
        return;
    }
    let words = |thread: usize| {
        let more = ["first", " and more"].get(thread).unwrap_or(&"");
        format!(
            "{thread} firstshort{}a string too long to lie within its object{more}\n",
            "x".repeat(40 - thread)
        )
    };
    let expected =
        format!("143 994 998001 0 1 4 9 16 25 36 49 64\n{}1 12\n", String::from_iter((0..6).map(words)));
    let sandbox = Sandbox::new();
    for storage in ["-fopenmp", "-fnoopenmp-use-tls"] {
        sandbox.compile_by_clang("tests/programs/openmp/objects.cpp", &["-std=c++17", "-fopenmp", storage]);
        assert_eq!(finish(&mut sandbox.lockclock("run --nodes 3 -- ./objects")).success(), expected);
    }
}

#[test]
fn a_single_may_wait_for_a_later_one() {
    is_right("singles.c", &[], "");
}

#[test]
fn the_format_that_main_sets_describes_every_thread() {
    is_right("affinity_format.c", &[], "");
}

#[test]
fn locks_hold_within_and_between_regions() {
    is_right("claims.c", &[], "");
}

#[test]
fn what_is_not_served_stops_the_job_with_its_name() {
    if installed(&["clang"]) {
        let sandbox = Sandbox::new();
        sandbox.compile_by_clang("tests/programs/openmp/llvm.c", &["-fopenmp", "-w"]);
        assert!(sandbox.run("run -- ./llvm unserved").failure().contains("called kmp_get_affinity_max_proc"));
        assert!(sandbox.run("run --on-failure continue -- ./llvm").failure().contains("uses OpenMP"));
    }
}

#[test]
fn a_rank_keeps_libomps_own_threads() {
    if installed(&["clang"]) {
        let sandbox = Sandbox::new();
        sandbox.compile_by_clang(
            "tests/programs/openmp/rank.c",
            &["-fopenmp", "-Wl,--as-needed", "-llockclock"],
        );
        assert_eq!(finish(&mut sandbox.lockclock("run --ranks 2 -- ./rank")).success(), "4950\n");
    }
}

#[test]
fn every_form_of_posted_update_gives_gccs_bits() {
    is_right("posted_forms.c", &["-no-pie", "-fno-pie"], "--workers-per-node 2");
    is_right("llvm_posted.c", &["-O0"], "");
    is_right("llvm_posted.c", &["-O3", "-march=native"], "");
    is_right("posted_forms.cpp", &["-std=c++17"], "--workers-per-node 2");
}

#[test]
fn a_program_that_tests_for_exceptions_finds_them() {
    for flag in ["-DINTRINSIC", "-DASSEMBLY"] {
        is_right("posted_overflow.c", &[flag], "");
    }
}

/// Each of its 600 iterations would otherwise take two locks, and that of atomics. It reads MXCSR, but only to flush denormals.
#[test]
fn extremes_and_fused_updates_take_no_lock() {
    if installed(&["clang"]) {
        let sandbox = Sandbox::new();
        sandbox.compile_by_clang("tests/programs/openmp/llvm_posted.c", &["-fopenmp", "-march=native"]);
        finish(&mut sandbox.lockclock("run --nodes 3 --report report.json -- ./llvm_posted proved"))
            .success();
        assert!(sections(&sandbox) < 300, "{}", sections(&sandbox));
    }
}

#[test]
fn sections_that_load_shared_memory_are_posted_or_run_again() {
    if !installed(&["clang"]) {
        return;
    }
    let sandbox = Sandbox::new();
    sandbox.compile_by_clang("tests/programs/openmp/posted_readers.c", &["-fopenmp", "-w", "-march=native"]);
    let run = |story| {
        let job = format!(
            "run --nodes 3 --workers-per-node 2 --run-ahead --report report.json -- ./posted_readers {story}"
        );
        assert_eq!(finish(&mut sandbox.lockclock(&job)).success(), "right\n", "{story}");
    };
    for story in ["images", "rows_and_a_misfit"] {
        run(story);
        assert!(sections(&sandbox) < 50, "{story} had {}", sections(&sandbox));
    }
    ["crossed", "tangled", "endless", "counted", "swapped", "nested", "private_target"]
        .into_iter()
        .for_each(run);
}

#[test]
fn reductions_and_posted_counters_take_no_turns() {
    if installed(&["clang"]) {
        Constructs::by_clang("reductions.c", &[]).take_at_most(&[
            ("one_double", 2),
            ("several", 2),
            ("within_region", 2),
            ("array", 6),
            ("atomic_counter", 2),
            ("critical_counter", 2),
        ]);
    }
}
