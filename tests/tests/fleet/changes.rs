//! `drain`, `add`, and a SIGTERM for one machine.

use crate::support::{Fleet, await_status, kill, members, warden};
use lockclock_tests::{Sandbox, Signal, eventually, is_alive, signal};
use serde_json::Value;
use std::fs;
use std::os::unix::fs::FileExt;

fn hosts(status: &Value) -> Vec<u8> {
    members(status).into_iter().map(|it| it.0).collect()
}

#[test]
fn mains_machine_is_drained_and_added_again_and_no_work_is_lost() {
    let mut fleet = Fleet::start("--nodes 4");
    let leaver = warden(&fleet.advance(), 1);
    fleet.steer("drain", 1).success();
    eventually("its warden to go", || (!is_alive(leaver)).then_some(()));
    assert_eq!(hosts(&fleet.advance()), [2, 3, 4]);
    fleet.steer("add", 1).success();
    let after = members(&fleet.advance());
    assert!(after.len() == 4 && after.iter().all(|it| it.1 > 0), "{after:?}");
    let said = fleet.finish();
    assert!(said.contains("restart 1: 127.0.0.1 has left; going on from checkpoint"), "{said}");
    assert!(said.contains("127.0.0.1 has joined") && !said.contains("going back"), "{said}");
}

#[test]
fn every_machine_is_replaced_by_a_new_one() {
    let mut fleet = Fleet::start("--nodes 3");
    fleet.advance();
    assert!(fleet.steer("add", 9).failure().contains("drain one first"));
    for host in 1..=3 {
        fleet.steer("drain", host).success();
        assert!(
            fleet.steer("drain", host % 3 + 1 + host / 3 * 10).failure().contains("at least two machines")
        );
        fleet.steer("add", 10 + host).success();
        fleet.advance();
    }
    assert_eq!(hosts(&fleet.advance()), [11, 12, 13]);
    assert!(!fleet.finish().contains("going back"));
}

#[test]
fn a_lost_machine_is_added_again_and_the_job_then_outlives_another() {
    let mut fleet = Fleet::start("--nodes 3");
    kill(&fleet.advance(), &[2]);
    fleet.advance();
    fleet.steer("add", 2).success();
    kill(&fleet.advance(), &[1]);
    assert_eq!(hosts(&fleet.advance()), [2, 3]);
    fleet.finish();
}

#[test]
fn sigterm_drains_machines_that_have_both_copies_of_a_share() {
    let mut fleet = Fleet::start("--nodes 5");
    let status = fleet.advance();
    let wardens = [1, 2].map(|host| warden(&status, host));
    wardens.iter().for_each(|&it| signal(it, Signal::TERM));
    eventually("them to go", || wardens.iter().all(|&it| !is_alive(it)).then_some(()));
    assert_eq!(hosts(&fleet.advance()), [3, 4, 5]);
    let said = fleet.finish();
    assert!(said.contains(" left; going on") && !said.contains("was lost"), "{said}");
}

#[test]
fn a_new_machine_waits_for_the_place_of_one_that_is_leaving() {
    let mut fleet = Fleet::start("--nodes 4");
    signal(warden(&fleet.advance(), 2), Signal::TERM);
    fleet.job.eventually("it to leave", || fleet.job.stderr().contains("has left").then_some(()));
    fleet.steer("add", 9).success();
    assert_eq!(hosts(&fleet.advance()), [1, 3, 4, 9]);
    fleet.finish();
}

#[test]
fn a_machine_whose_every_process_has_had_sigterm_leaves_without_a_timeout() {
    let mut fleet = Fleet::start("--nodes 4");
    let status = fleet.advance();
    let node = &status["nodes"][0];
    let others = [&node["pid"], &node["workers"][0]].map(|it| it.as_u64().unwrap() as u32);
    [warden(&status, 1)].into_iter().chain(others).for_each(|it| signal(it, Signal::TERM));
    assert_eq!(hosts(&fleet.advance()), [2, 3, 4]);
    let said = fleet.finish();
    assert!(said.contains("restart 1: 127.0.0.1 has had SIGTERM; going back"), "{said}");
}

#[test]
fn a_machine_with_its_own_command_is_drained_and_is_taken_in_when_that_is_run_again() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/harness/count_until_told.c", &[]);
    sandbox.write_key("key", [7; 32]);
    let name = sandbox.job_name();
    let options = format!(
        "--hosts 127.0.236.[1-3] --rejoin --key-file key --name {name} --on-failure restart --failure-timeout 20s"
    );
    let start = |index| sandbox.start(&format!("run {options} --host-index {index} -- ./count_until_told"));
    let [first, second, third] = [0, 1, 2].map(start);
    await_status(&sandbox, &first, |_| true);
    sandbox.run(&format!("drain --name {name} 127.0.236.2")).success();
    second.finish().success();
    assert!(sandbox.run(&format!("add --name {name} 127.0.236.2")).failure().contains("--rejoin"));
    let again = start(1);
    first.eventually("it to join", || first.stderr().contains("127.0.236.2 has joined").then_some(()));
    fs::write(sandbox.path("finish"), "").unwrap();
    assert_eq!([first, again, third].map(|it| it.finish().success()).concat(), "sum is right\n");
}

#[test]
fn what_cannot_be_drained_is_refused() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/harness/count_until_told.c", &[]);
    let name = sandbox.job_name();
    let drain = |host| sandbox.run(&format!("drain --name {name} {host}")).failure();
    assert!(drain("127.0.0.2").contains("no job of yours"));
    for (mode, host, reason) in
        [("stop", "127.0.0.2", "--on-failure restart"), ("restart", "127.0.0.7", "no such machine")]
    {
        let job = sandbox.start(&format!("run --name {name} --on-failure {mode} -- ./count_until_told"));
        await_status(&sandbox, &job, |_| true);
        assert!(drain(host).contains(reason));
        fs::write(sandbox.path("finish"), "").unwrap();
        job.finish().success();
        fs::remove_file(sandbox.path("finish")).unwrap();
    }
}

/// Each machine has a `/proc/meminfo` of its own. The third has far less memory than the others, and then almost none of it free.
#[test]
fn a_machine_that_is_too_small_is_dropped() {
    let sandbox = Sandbox::new();
    sandbox.compile("benchmarks/hoard.c", &["-lm"]);
    sandbox.write_key("key", [7; 32]);
    let meminfo = |total: u64, free: u64| format!("MemTotal: {total} kB\nMemAvailable: {free:12} kB\n");
    let run = format!(
        "./lockclock run --hosts 127.0.237.[1-4] --key-file key --name {} --on-failure restart --failure-timeout 20s",
        sandbox.job_name()
    );
    let commands = [4 << 20, 4 << 20, 65536, 4 << 20].into_iter().zip(0..).map(|(total, index)| {
        fs::write(sandbox.path(&format!("meminfo{index}")), meminfo(total, total)).unwrap();
        sandbox.shell(&format!(
            "exec unshare -cm --keep-caps sh -c 'mount --bind meminfo{index} /proc/meminfo && \
             exec {run} --host-index {index} -- ./hoard --megabytes 256 --steps 50 --rest-ms 100' < /dev/null"
        ))
    });
    let commands = Vec::from_iter(commands);
    await_status(&sandbox, &commands[0], |it| it["nodes"][2]["workers"][0].is_u64());
    let file = fs::File::options().write(true).open(sandbox.path("meminfo2")).unwrap();
    file.write_all_at(meminfo(65536, 100).as_bytes(), 0).unwrap();
    let finished = Vec::from_iter(commands.into_iter().map(|it| it.finish()));
    assert!(finished[0].stderr.contains("127.0.237.3 has too little memory for its part"), "{finished:?}");
    assert!(String::from_iter(finished.into_iter().map(|it| it.success())).contains("\"ok\":true"));
}

#[test]
fn with_disks_a_rack_that_is_shut_down_leaves_without_a_timeout() {
    let mut fleet = Fleet::start("--hosts 127.0.0.[1-6] --racks 3 --data ../data");
    let status = fleet.advance();
    let wardens = [1, 2].map(|host| warden(&status, host));
    wardens.iter().for_each(|&it| signal(it, Signal::TERM));
    eventually("them to go", || wardens.iter().all(|&it| !is_alive(it)).then_some(()));
    assert_eq!(hosts(&fleet.advance()), [3, 4, 5, 6]);
    let said = fleet.finish();
    assert!(said.contains(" left; going on") && !said.contains("was lost"), "{said}");
}
