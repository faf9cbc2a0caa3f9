//! Jobs in which not every warden hears every other, nor gets its orders from the first.

use crate::support::{Fleet, kill, nodes, warden};

#[test]
fn a_warden_has_no_thread_for_each_machine_and_orders_pass_down_a_tree() {
    const MACHINES: u8 = 24;
    let mut fleet = Fleet::start(&format!("--nodes {MACHINES} --racks 6"));
    let status = fleet.advance();
    let threads = |host| std::fs::read_dir(format!("/proc/{}/task", warden(&status, host))).unwrap().count();
    // Those that answer `status` come and go. With a thread for each connection there were over 100.
    let fewest = (1..=MACHINES).map(threads).min().unwrap();
    assert!(fewest < 40, "a warden has {fewest} threads");

    kill(&status, &[1, 2, 3, 4]);
    assert_eq!(nodes(&fleet.advance()).len(), 20);
    assert!(fleet.finish().contains("127.0.0.4 were lost; going back to checkpoint"));
}

/// The monitors are the first of each of five racks.
#[test]
fn a_job_goes_back_when_all_its_monitors_are_lost() {
    let mut fleet = Fleet::start("--nodes 15 --racks 5 --copies 6");
    kill(&fleet.advance(), &[1, 4, 7, 10, 13]);
    assert!(fleet.finish().contains("127.0.0.13 were lost; going back to checkpoint"));
}
