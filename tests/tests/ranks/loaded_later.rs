//! Ranks that load lockclock themselves, so that the loader binds no other file to it.

use lockclock_tests::{Finished, Sandbox, installed, repository};

/// `None` if there is no Python.
fn run_kernels(mode: &str, case: &str) -> Option<Finished> {
    let sandbox = installed(&["/usr/bin/python3"]).then(Sandbox::new)?;
    sandbox.compile_marked("tests/programs/ranks/kernels.c", &["-fopenmp", "-shared", "-fPIC"]);
    std::fs::copy(repository().join("tests/programs/ranks/kernels.py"), sandbox.path("rank.py")).unwrap();
    let options = format!("--ranks 3 --on-failure {mode} --failure-timeout 1h");
    Some(sandbox.run(&format!("run {options} -- /usr/bin/python3 rank.py {case}")))
}

#[test]
fn a_kernels_openmp_locks_and_wide_atomics_keep_other_ranks_out() {
    for job in ["stop", "continue"].into_iter().filter_map(|mode| run_kernels(mode, "count")) {
        assert_eq!(job.success(), "60 3000\n".repeat(3));
    }
}

#[test]
fn so_do_the_locks_that_are_looked_up_in_libgomp() {
    for job in ["stop", "restart"].into_iter().filter_map(|mode| run_kernels(mode, "count_by_libgomps_own")) {
        assert_eq!(job.success(), "60\n".repeat(3));
    }
}

#[test]
fn a_kernels_atomic_flag_hands_data_over() {
    for job in ["stop", "continue", "restart"].into_iter().filter_map(|mode| run_kernels(mode, "hand_over")) {
        assert_eq!(job.success(), "0\n".repeat(3));
    }
}

#[test]
fn libcs_own_mutex_stops_the_rank_though_its_page_is_open() {
    let Some(job) = run_kernels("stop", "lock_after_a_store") else { return };
    assert_eq!((job.status.code(), &*job.stdout), (Some(70), ""), "{job:?}");
    assert!(job.stderr.contains("libc's own function for a lock in a region"), "{job:?}");
}

#[test]
fn private_locks_go_on_working_while_the_first_region_is_made() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/ranks/busy_at_first_region.c", &["-ldl"]);
    assert_eq!(sandbox.run("run --ranks 3 -- ./busy_at_first_region").success(), "ok\n".repeat(3));
}
