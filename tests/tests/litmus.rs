//! Litmus tests of atomics on real processes. `LITMUS_ROUNDS` makes a longer run, of up to 4096 rounds.

use lockclock_tests::Sandbox;

const SOURCE: &str = "tests/programs/litmus.c";
/// Each runs outside sections and inside.
const TESTS: usize = 9;
const ROUNDS: &str = "4";
/// The four workers are each on a node of their own, in pairs, or all on one.
const PLACEMENTS: [u32; 3] = [1, 2, 4];

const CONTINUE: &str = "--on-failure continue --failure-timeout 1h";
const RESTART: &str = "--on-failure restart --checkpoint-every 500ms --failure-timeout 1h";

fn check(sandbox: &Sandbox, options: &str, arguments: &str) {
    let rounds = std::env::var("LITMUS_ROUNDS").unwrap_or(ROUNDS.to_owned());
    for workers in PLACEMENTS {
        let job =
            format!("run --nodes 4 --workers-per-node {workers} {options} -- ./litmus {rounds} {arguments}");
        let output = sandbox.run(&job).success();
        assert_eq!(output.matches(": 0 forbidden\n").count(), 2 * TESTS, "{job}:\n{output}");
    }
}

fn marked_threads(options: &str) {
    let sandbox = Sandbox::new();
    sandbox.compile_marked(SOURCE, &[]);
    check(&sandbox, &format!("--count-main {options}"), "");
}

fn plain_threads(options: &str) {
    let sandbox = Sandbox::new();
    sandbox.compile_plain(SOURCE, &[]);
    check(&sandbox, &format!("--count-main {options}"), "");
}

/// Its relaxed stores may share a section.
fn team(options: &str) {
    let sandbox = Sandbox::new();
    sandbox.compile_marked(SOURCE, &["-fopenmp"]);
    check(&sandbox, options, "");
}

fn ranks(options: &str, arguments: &str) {
    let sandbox = Sandbox::new();
    sandbox.compile_marked(SOURCE, &["-DRANKS", "-llockclock"]);
    check(&sandbox, &format!("--ranks 4 {options}"), arguments);
}

macro_rules! modes {
    ($($name:ident: $check:expr;)*) => {$(
        #[test]
        fn $name() {
            $check;
        }
    )*};
}

modes! {
    threads_under_release: marked_threads("--consistency release");
    threads_under_entry: marked_threads("--consistency entry");
    threads_that_run_ahead: marked_threads("--run-ahead");
    threads_under_restart: marked_threads(RESTART);
    threads_under_continue: marked_threads(CONTINUE);
    threads_under_continue_and_release: marked_threads(&format!("{CONTINUE} --consistency release"));
    marked_threads_in_a_strict_job: marked_threads("--strict");
    plain_threads_under_release: plain_threads("--consistency release");
    plain_threads_under_entry: plain_threads("--consistency entry");
    plain_threads_under_restart: plain_threads(RESTART);
    an_openmp_team: team("--consistency release");
    an_openmp_team_under_restart: team(RESTART);
    an_openmp_team_in_a_strict_job: team("--strict");
    ranks_under_release: ranks("--consistency release", "");
    ranks_under_entry: ranks("--consistency entry", "");
    ranks_under_restart: ranks(RESTART, "");
    ranks_under_continue: ranks(CONTINUE, "");
    second_threads_of_ranks: ranks("", "second");
    second_threads_of_ranks_under_continue: ranks(CONTINUE, "second");
}
