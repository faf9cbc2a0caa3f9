//! A machine that comes back to a running job brings a disk.

use crate::bank::{Bank, confirmed};
use lockclock_tests::eventually;
use lockclock_workloads::chaos::{Cluster, Network};
use std::rc::Rc;

#[test]
fn it_catches_up_unless_the_disk_is_another_job_s() {
    let bank = Rc::new(Bank::used());
    let starter = bank.clone();
    let network = Rc::new(Network::loopback(3, Rc::new(move |program| starter.sandbox.command(program))));
    let arguments = "--on-failure continue --failure-timeout 2s --ranks 6 -- ./bank work".split(' ');
    let (lockclock, folder) = (bank.sandbox.path("lockclock"), bank.sandbox.path(""));
    lockclock_tests::note_fault();
    let mut cluster =
        Cluster::start(network, &lockclock, &folder, arguments.map(Into::into).collect(), true).unwrap();
    let go_on = |cluster: &mut Cluster| {
        eventually("the job to be whole", || cluster.is_repaired().then_some(()));
        let before = confirmed(&cluster.log(0));
        eventually("the count to go on", || (confirmed(&cluster.log(0)) > before + 100).then_some(()));
    };
    go_on(&mut cluster);

    cluster.kill(2);
    bank.shell("mv disk-2/node-2 own; cp -r data/node-2 disk-2");
    cluster.restart(2).unwrap();
    assert!(!eventually("the machine to leave", || cluster.exit_status(2)).success());
    assert!(cluster.log(2).contains("belongs to another job"), "{}", cluster.log(2));
    bank.shell("diff -r data/node-2 disk-2/node-2; rm -r disk-2/node-2; mv own disk-2/node-2");
    go_on(&mut cluster);

    cluster.restart(2).unwrap();
    go_on(&mut cluster);
    cluster.kill_all();
    bank.shell("rm -r data/*; mv disk-1/node-1 disk-2/node-2 data");
    assert!(bank.count("") >= confirmed(&cluster.log(0)));
}
