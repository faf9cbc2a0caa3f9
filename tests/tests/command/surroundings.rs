//! Jobs in ordinary surroundings: odd paths, inherited signals, a terminal's job control, and a scheduler's suspension.

use crate::support::*;
use lockclock_tests::{Running, Sandbox, Signal, eventually, is_alive, repository};
use rustix::process::{Pid, kill_process_group};
use std::fs;
use std::os::unix::process::CommandExt;
use std::time::Duration;

fn hesitant() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/hesitant.c", &[]);
    sandbox.write_key("key", sandbox.job_name());
    sandbox
}

/// Starts `./hesitant` in a process group of its own, and waits until it is ready.
fn start_group(sandbox: &Sandbox, options: &str, command: &str) -> (Running, Pid) {
    let mut run = sandbox.command("env");
    run.args(["--default-signal", "./lockclock", "run"]).args(options.split_whitespace());
    let job = Running::start(run.args(["--", "./hesitant", command]).process_group(0));
    eventually("the program", || fs::remove_file(sandbox.path("ready")).ok());
    let group = Pid::from_raw(job.pid() as i32).unwrap();
    (job, group)
}

#[test]
fn lockclock_may_be_installed_under_a_path_with_a_space() {
    let sandbox = Sandbox::new();
    let script =
        "mkdir 'my apps' a:b; cp lockclock liblockclock.so 'my apps'; mv lockclock liblockclock.so a:b
        'my apps/lockclock' run -- cat /proc/self/maps";
    assert!(sandbox.shell(script).finish().success().contains("my apps/liblockclock.so"));
    assert_one_message(sandbox.shell("a:b/lockclock run -- true").finish(), &["install lockclock elsewhere"]);
}

#[test]
fn the_working_directory_need_not_be_named_in_utf8() {
    let sandbox = hesitant();
    for options in ["--on-failure restart --data kept", "--ranks 2 --data saved", REMOTE] {
        let enter = r"mkdir -p $'donn\xe9es'; cp remote_shell.sh $'donn\xe9es'; cd $'donn\xe9es'; touch go";
        let script = format!("{enter}; ../lockclock run {options} -- ../hesitant < go > out; head -1 out");
        assert_eq!(remote_shell(&sandbox, &script).finish().success(), "done\n");
    }
}

#[test]
fn options_that_contradict_each_other_give_the_status_of_a_bad_option() {
    let sandbox = Sandbox::new();
    let status = |words: &str| sandbox.run(&format!("run {words}")).status.code();
    for options in [
        "--no-such-option",
        "--run-ahead --on-failure continue",
        "--checkpoint-every 1s",
        "--copies 5",
        "--random-addresses --on-failure restart",
        "--hosts 127.0.0.1,127.0.0.2 --host-index 2 --key-file key",
    ] {
        assert_eq!(status(&format!("{options} -- true")), Some(2), "{options}");
    }
    assert_eq!(["-- ./missing", "--key-file missing -- true"].map(status), [Some(1); 2]);
}

#[test]
fn a_job_ends_though_its_command_inherits_an_ignored_sigchld() {
    let sandbox = Sandbox::new();
    for options in ["", "--on-failure restart"] {
        let script = format!("env --ignore-signal=CHLD ./lockclock run {options} -- false");
        assert_eq!(sandbox.shell(&script).finish().status.code(), Some(1));
    }
}

#[test]
fn a_job_goes_on_after_ctrl_z_and_bg() {
    for options in ["--on-failure restart", REMOTE] {
        let sandbox = hesitant();
        fs::copy(repository().join("tests/scripts/job_control.py"), sandbox.path("job_control.py")).unwrap();
        let script = format!("/usr/bin/python3 job_control.py ./lockclock run {options} -- ./hesitant");
        assert_eq!(remote_shell(&sandbox, &script).finish().success(), "done\n");
    }
}

/// Its program has run a child, so it could not even go back.
#[test]
fn a_job_that_restarts_takes_no_harm_from_being_suspended() {
    let sandbox = hesitant();
    let (job, group) = start_group(&sandbox, "--on-failure restart --checkpoint-every 1h", "true");
    kill_process_group(group, Signal::STOP).unwrap();
    std::thread::sleep(Duration::from_secs(33));
    kill_process_group(group, Signal::CONT).unwrap();
    fs::write(sandbox.path("go"), "").unwrap();
    assert_eq!(job.finish().success(), "done\n");
}

#[test]
fn a_terminals_signals_leave_no_child_of_a_worker() {
    let (sandbox, port) = (hesitant(), free_ports());
    let alone = format!(
        "--hosts 127.0.0.1 --port {port} --host-index 0 --key-file key --copies 1 --on-failure restart"
    );
    for (options, signal) in [(&*alone, Signal::INT), ("", Signal::QUIT), ("", Signal::HUP)] {
        let (job, group) =
            start_group(&sandbox, options, "trap '' HUP; sleep 1000 >&- 2>&- & echo $! > child");
        let child = fs::read_to_string(sandbox.path("child")).unwrap().trim().parse().unwrap();
        kill_process_group(group, signal).unwrap();
        job.finish().failure();
        eventually("the child to end", || (!is_alive(child)).then_some(()));
    }
}

/// Runs a job while others have claimed all ports below `free`. Gives the ports that it listens at, and all claims.
fn beside_claims(free: u16, options: &str) -> (Vec<u16>, Vec<u16>) {
    let sandbox = Sandbox::new();
    let others = format!(
        "import socket, subprocess, sys
names = {{port: socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for port in range(10240, {free}, 8)}}
for port, name in names.items():
    name.bind(f'\\0lockclock-ports-{{port}}')
sys.exit(subprocess.call(sys.argv[1:]))"
    );
    fs::write(sandbox.path("others.py"), others).unwrap();
    let run = format!("./lockclock run --nodes 3 --name {} {options}", sandbox.job_name());
    let script = format!("/usr/bin/python3 others.py {run} -- cat /proc/net/tcp /proc/net/unix");
    let tables = isolated(&sandbox, &script).success();
    let listening =
        tables.lines().map(|row| Vec::from_iter(row.split_whitespace())).filter(|row| row[3] == "0A");
    let ports = listening.map(|row| u16::from_str_radix(row[1].split_once(':').unwrap().1, 16).unwrap());
    let claims = tables.lines().filter_map(|row| row.split_once("@lockclock-ports-")?.1.parse().ok());
    (ports.collect(), claims.collect())
}

#[test]
fn jobs_that_start_together_choose_different_ports() {
    let (ports, _) = beside_claims(15_872, "");
    assert!(!ports.is_empty() && ports.iter().all(|&port| port >= 15_872), "{ports:?}");
    let (ports, claims) = beside_claims(15_872, "--on-failure restart");
    let is_its_own = |&port: &u16| port >= 15_872 && claims.contains(&(port / 8 * 8));
    assert!(!ports.is_empty() && ports.iter().all(is_its_own), "{ports:?}");
}

#[test]
fn a_job_starts_though_all_ports_have_been_claimed() {
    for options in ["", "--on-failure restart"] {
        assert!(!beside_claims(16_008, options).0.is_empty());
    }
}

#[test]
fn threads_have_different_ids_though_their_machines_deal_the_same() {
    let (sandbox, (_network, hosts)) = (Sandbox::new(), own_addresses(3));
    sandbox.compile("tests/programs/threads/own_ids.c", &[]);
    sandbox.write_key("key", "a secret that is long enough");
    let start = |index| {
        sandbox.shell(&format!(
            "exec unshare --map-current-user --pid --mount-proc --kill-child ./lockclock run --hosts {hosts} --host-index {index} \
             --key-file key --workers-per-node 8 -- ./own_ids"
        ))
    };
    [0, 1, 2].map(start).into_iter().for_each(|job| _ = job.finish().success());
}
