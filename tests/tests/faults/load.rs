//! Work is no fault: however much there is of it, nobody is dropped.

use lockclock_tests::Sandbox;

#[test]
fn a_node_that_is_busy_with_a_huge_section_is_not_taken_for_dead() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/bulky.c");
    assert_eq!(sandbox.run("run --ranks 3 --on-failure continue -- ./bulky").success(), "7 7\n");
}
