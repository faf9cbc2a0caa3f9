//! Jobs are sealed from the network, from each other, from other users, and from their own broken workers.

use crate::support::*;
use lockclock_tests::{Running, installed};
use serde_json::Value;
use std::fs;
use std::os::unix::process::CommandExt;

/// A user who is not the sandbox's. Only root can be two users; otherwise both are the tester.
const OTHER_USER: u32 = 65_533;

#[test]
fn garbage_replays_and_idle_connections_change_nothing() {
    if !installed(&["ip"]) {
        return;
    }
    let sandbox = furnished();
    sandbox.compile("tests/programs/pest.c", &[]);
    let script = "{ ./pest; touch stop; } &
        until [ -e listening ] || [ -e stop ]; do sleep 0.05; done
        ./lockclock run --ranks 6 --report r.json -- ./counter stop";
    let finished = isolated(&sandbox, script);
    assert_eq!(finished.stderr, "");
    assert!(finished.success().contains("total "));
    let report: Value = serde_json::from_slice(&fs::read(sandbox.path("r.json")).unwrap()).unwrap();
    assert!(report["counters"]["refused_packets"].as_u64() > Some(5_000), "{}", report["counters"]);
    assert_eq!(report["epoch"], 1);
}

#[test]
fn a_worker_that_scribbles_on_its_ring_brings_down_only_itself() {
    let finished = furnished().run("run --nodes 2 --ranks 17 --on-failure continue -- ./trouble scribble");
    assert!(!finished.stderr.contains("lockclock: node"), "{}", finished.stderr);
    assert_eq!(finished.success(), "rank 0 went on\n");
}

#[test]
fn ten_jobs_of_two_users_run_at_once_and_neither_sees_the_others() {
    let sandbox = furnished();
    let is_root = rustix::process::geteuid().is_root();
    let start = |as_other: bool, arguments: &str| {
        let mut command = sandbox.lockclock(arguments);
        Running::start(if as_other && is_root { command.uid(OTHER_USER) } else { &mut command })
    };
    let name = |job: usize| format!("{}-{job}", sandbox.job_name());
    let run =
        |job| start(job % 2 == 1, &format!("run --name {} --ranks {} -- ./counter stop", name(job), job + 1));
    let jobs: Vec<_> = (0..10).map(run).collect();
    jobs.iter().for_each(|job| job.await_output("rank 0 is running"));
    for job in [0, 1] {
        let status = |as_other| start(as_other, &format!("status --name {}", name(job))).finish();
        assert!(status(job == 1).success().starts_with(&name(job)));
        assert_eq!(status(job == 0).status.success(), !is_root);
    }
    stop(&sandbox);
    jobs.into_iter().for_each(|job| assert!(job.finish().success().contains("total ")));
}

#[test]
fn the_status_socket_tells_another_user_nothing() {
    if !rustix::process::geteuid().is_root() || !installed(&["perl"]) {
        return;
    }
    let sandbox = furnished();
    let job =
        sandbox.shell("exec ./lockclock run --ranks 1 -- sh -c 'echo $LOCKCLOCK_STATUS; exec sleep 1000'");
    job.await_output("\n");
    let script =
        r#"socket S, AF_UNIX, SOCK_STREAM, 0; connect S, pack_sockaddr_un "\0$ARGV[0]" or die; print <S>"#;
    let mut command = sandbox.command("perl");
    command.args(["-MSocket", "-e", script, job.stdout().trim()]);
    assert!(Running::start(&mut command).finish().success().contains("under_replicated"));
    assert_eq!(Running::start(command.uid(OTHER_USER)).finish().success(), "");
}

#[test]
fn strangers_cannot_use_up_a_wardens_descriptors() {
    let (sandbox, port) = (furnished(), crate::support::free_ports());
    let options =
        format!("--name {} --port {port} --on-failure restart --failure-timeout 1m", sandbox.job_name());
    let job = sandbox.start(&format!("run {options} --ranks 3 -- ./counter stop"));
    let warden = parent(node_pid(&await_workers(&sandbox, 3), 1));
    let connect = |_| std::net::TcpStream::connect(("127.0.0.2", port + 1)).unwrap();
    let strangers = Vec::from_iter((0..500).map(connect));
    // The oldest is closed to make room, long before its handshake would time out.
    strangers[0].set_read_timeout(Some(std::time::Duration::from_secs(40))).unwrap();
    assert_eq!(std::io::Read::read(&mut &strangers[0], &mut [0]).unwrap(), 0);
    let descriptors = || std::fs::read_dir(format!("/proc/{warden}/fd")).unwrap().count();
    lockclock_tests::eventually("the oldest to be closed", || (descriptors() < 350).then_some(()));
    stop(&sandbox);
    assert!(job.finish().success().contains("total "));
}
