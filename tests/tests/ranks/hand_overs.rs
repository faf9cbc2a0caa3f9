//! Under `release`, ranks may hand a region's data over by a pipe, a socket, a signal or a file.

use super::{MECHANISMS, run};
use lockclock_tests::Sandbox;

const JOB: &str = "--ranks 2 --consistency release --failure-timeout 1h";
const MODES: [&str; 4] =
    ["--on-failure stop", "--on-failure continue", "--workers-per-node 2", "--on-failure restart"];

fn passes_under(modes: &[&str], case: &str) {
    for (mode, mechanism) in modes.iter().zip(MECHANISMS.iter().cycle()) {
        assert_eq!(
            run("hand_overs", case, &format!("{JOB} {mode}"), mechanism).success(),
            "ok\nok\n",
            "{mode}"
        );
    }
}

#[test]
fn in_any_thread() {
    passes_under(&MODES, "by_pipes_sockets_signals_and_files");
    passes_under(&MODES[..3], "by_pipes_sockets_signals_and_files 1");
}

#[test]
fn by_a_child_of_fork() {
    passes_under(&MODES, "by_a_child");
}

#[test]
fn by_a_child_of_vfork() {
    passes_under(&MODES, "by_a_child 1");
}

#[test]
fn by_the_length_of_a_log_that_nobody_reads() {
    passes_under(&MODES, "by_a_logs_length");
}

#[test]
fn in_rust() {
    for mode in MODES {
        let sandbox = Sandbox::new();
        sandbox.install("examples/by_file");
        assert_eq!(sandbox.run(&format!("run {JOB} {mode} -- ./by_file")).success(), "20\n20\n", "{mode}");
    }
}

#[test]
fn a_log_saves_no_part_of_a_section_where_ranks_are_outlived() {
    passes_under(&[MODES[1]], "an_exit_after_a_line_to_a_log");
}

#[test]
fn elsewhere_an_exit_then_leaves_its_lock_locked() {
    passes_under(&[MODES[0], MODES[2], MODES[3]], "an_exit_after_a_line_to_a_log 1");
}

#[test]
fn under_entry_or_continue_closing_a_log_saves_nothing_even_after_a_kernels_lock() {
    let case = "do_not_make_closing_a_log_a_publication";
    for options in ["--nodes 2 --ranks 2 --consistency entry", &format!("{JOB} {}", MODES[1])] {
        for mechanism in MECHANISMS {
            assert_eq!(run("kernel_locks", case, options, mechanism).success(), "ok\nok\n", "{options}");
        }
    }
}
