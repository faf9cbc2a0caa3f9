//! Jobs with a worker on every core, so that their nodes have none of their own.

use crate::support::allowed_cores;
use lockclock_tests::Sandbox;

/// Runs a program of six threads on six cores, natively and as two nodes. A computer with fewer gives nothing.
fn outputs(source: &str, variables: &str, command: &str) -> Option<[String; 2]> {
    let (sandbox, cores) = (Sandbox::new(), allowed_cores().get(..6)?.join(","));
    sandbox.compile_marked(source, &["-fopenmp", "-lm"]);
    let job = format!("env {variables} ./lockclock run --nodes 2 --workers-per-node 3 --");
    let run = |launcher| format!("OMP_NUM_THREADS=6 exec taskset -c {cores} {launcher} {command}");
    Some(["env OMP_WAIT_POLICY=passive", &job].map(|it| sandbox.shell(&run(it)).finish().success()))
}

#[test]
fn halos_of_several_blocks_arrive_whole() {
    let Some(outputs) = outputs("benchmarks/halos.c", "", "./halos --kb 1100 --steps 30") else { return };
    let [native, ours] = outputs.map(|it| it.split_once("digest").unwrap().1.to_owned());
    assert_eq!(ours, native);
}

#[test]
fn an_array_crosses_both_ways() {
    outputs("benchmarks/bulk.c", "", "./bulk --mb 64").inspect(|[_, ours]| assert!(ours.contains("gather")));
}

#[test]
fn every_thread_may_use_every_core() {
    for variables in ["", "OMP_PROC_BIND=true"] {
        let Some([native, ours]) = outputs("tests/programs/openmp/free_cores.c", variables, "./free_cores")
        else {
            return;
        };
        assert_eq!(ours, native, "{variables}");
    }
}
