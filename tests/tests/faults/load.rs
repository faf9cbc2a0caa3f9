//! Work is no fault: however much there is of it, nobody is dropped.

use lockclock_tests::{Sandbox, eventually};
use lockclock_workloads::chaos::{Cluster, Network};
use std::rc::Rc;

#[test]
fn a_node_that_is_busy_with_a_huge_section_is_not_taken_for_dead() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/bulky.c");
    assert_eq!(sandbox.run("run --ranks 3 --on-failure continue -- ./bulky").success(), "7 7\n");
}

#[test]
fn a_machine_whose_link_is_flooded_by_the_job_is_not_taken_for_dead() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/flood.c");
    let (lockclock, folder) = (sandbox.path("lockclock"), sandbox.path(""));
    let network = Network::isolated(6, Rc::new(move |program| sandbox.command(program)))
        .expect("this test needs user namespaces");
    network.use_jumbo_frames().unwrap();
    network.narrow(5, 60).expect("this test needs the kernel's tbf queue");
    let arguments =
        "--nodes-per-host 4 --ranks 96 --on-failure continue -- ./flood".split(' ').map(Into::into);
    lockclock_tests::note_fault();
    let mut cluster =
        Cluster::start(Rc::new(network), &lockclock, &folder, arguments.collect(), false).unwrap();
    for machine in 0..6 {
        let status = eventually("the job to end", || cluster.exit_status(machine));
        assert!(status.success(), "{}", cluster.log(machine));
    }
    assert!(cluster.log(0).contains("all are here"));
}
