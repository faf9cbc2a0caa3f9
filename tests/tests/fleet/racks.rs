//! Racks that fail as one.

use crate::support::{Fleet, kill, nodes};
use lockclock_tests::Sandbox;

#[test]
fn a_job_goes_back_when_mains_rack_is_lost() {
    let mut fleet = Fleet::start("--nodes 9 --racks 3");
    kill(&fleet.advance(), &[1, 2, 3]);
    assert_eq!(nodes(&fleet.advance()).len(), 6);
    assert!(fleet.finish().contains("127.0.0.3 were lost; going back to checkpoint"));
}

#[test]
fn so_it_does_when_neighbours_in_the_list_are_and_no_rack_has_been_named() {
    let mut fleet = Fleet::start("--nodes 7");
    kill(&fleet.advance(), &[3, 4]);
    assert!(fleet.finish().contains("127.0.0.4 were lost; going back to checkpoint"));
}

#[test]
fn racks_that_cannot_be_are_refused() {
    let sandbox = Sandbox::new();
    std::fs::write(sandbox.path("some"), "127.0.0.1 rack=a\n127.0.0.[2-3]\n").unwrap();
    std::fs::write(sandbox.path("all"), "127.0.0.1 rack=a\n127.0.0.[2-3] rack=b\n").unwrap();
    for (options, reason) in [
        ("--nodes 4 --racks 2", "--racks"),
        ("--nodes 4 --racks 3", "4 machines do not fill 3 racks"),
        ("--hosts @some", "and not that of 127.0.0.2"),
        ("--hosts @all --racks 3", "leave out --racks"),
    ] {
        let refused = sandbox.run(&format!("run {options} -- true"));
        assert!(refused.status.code() == Some(2) && refused.stderr.contains(reason), "{refused:?}");
    }
}
