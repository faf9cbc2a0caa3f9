//! Random programs, in every mode and placement. `crates/random` makes them.

use lockclock_tests::{Running, Sandbox, installed, seed};

fn run(arguments: &str) {
    run_from(seed(), arguments);
}

fn run_from(first: u64, arguments: &str) {
    let sandbox = Sandbox::new();
    sandbox.install("lockclock-random");
    let mut command = sandbox.command(sandbox.path("lockclock-random"));
    command.args(arguments.split(' ')).args([
        "--seed",
        &first.to_string(),
        "--failures",
        "1",
        "--patience",
        "200",
    ]);
    Running::start(&mut command).finish().success();
}

#[test]
fn threads_that_hand_data_on_in_every_way_read_what_the_model_says() {
    run("24 --only threads");
}

#[test]
fn so_do_solvers_on_a_grid() {
    run("18 --only openmp,stencil");
}

#[test]
fn so_do_threads_that_use_blocks_and_stacks_again() {
    run("12 --only lives");
}

#[test]
fn so_do_reductions_with_combiners_of_their_own() {
    run(if installed(&["clang"]) { "24 --only combiners" } else { "24 --only combiners --without clang" });
}
