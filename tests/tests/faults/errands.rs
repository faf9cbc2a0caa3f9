//! Threads that use each other's files while machines die.

use crate::stage::CONTINUE;
use lockclock_tests::{Sandbox, eventually};
use lockclock_workloads::chaos::{Cluster, Network};
use std::rc::Rc;

fn await_line(cluster: &mut Cluster, line: &str) {
    eventually(line, || {
        let has_ended = cluster.exit_status(0).is_some();
        let log = cluster.log(0);
        assert!(log.contains(line) || !has_ended, "{log}");
        log.contains(line).then_some(())
    });
}

#[test]
fn a_write_through_another_threads_file_is_made_once_whoever_dies() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/errands.c", &[]);
    let (lockclock, folder) = (sandbox.path("lockclock"), sandbox.path(""));
    let network = Rc::new(Network::loopback(5, Rc::new(move |program| sandbox.command(program))));
    let arguments = format!("{CONTINUE} --count-main -- ./errands").split(' ').map(Into::into).collect();
    lockclock_tests::note_fault();
    let mut cluster = Cluster::start(network, &lockclock, &folder, arguments, false).unwrap();
    await_line(&mut cluster, "writer 0 is busy");
    // The caller that holds the stream's lock dies, and then the owner of the descriptor.
    cluster.kill(2);
    await_line(&mut cluster, "writer 1 is busy");
    eventually("repair", || cluster.is_repaired().then_some(()));
    cluster.kill(1);
    await_line(&mut cluster, "every record is there once");
}
