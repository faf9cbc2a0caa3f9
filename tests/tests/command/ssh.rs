//! `--hosts` over OpenSSH's real client and server, on loopback.

use crate::support::*;
use crate::trace;
use lockclock_tests::{Running, Sandbox, Signal, eventually, installed, signal};
use serde_json::Value;
use std::fs;
use std::net::{TcpListener, TcpStream};

const HOSTS: &str = "--hosts 127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4";

struct Site {
    _server: Running,
    sandbox: Sandbox,
    port: u16,
}

impl Site {
    fn new() -> Option<Self> {
        installed(&["ssh", "sshd"]).then_some(())?;
        let (sandbox, port) = (furnished(), free_ports());
        let _server = start_script(&sandbox, "sshd.sh", port);
        eventually("sshd to listen", || TcpStream::connect(("127.0.0.1", port)).ok());
        Some(Self { _server, sandbox, port })
    }

    fn shell(&self, script: &str) -> Running {
        self.sandbox.shell(&format!("export LOCKCLOCK_SSH='ssh -F ssh/config'; {script}"))
    }

    fn run(&self, arguments: &str) -> Running {
        self.shell(&format!("exec ./lockclock run {arguments}"))
    }
}

#[test]
fn input_output_arguments_environment_and_status_cross_the_connection() {
    let Some(site) = Site::new() else { return };
    let total = site.run(&format!("{HOSTS} --nodes-per-host 2 --ranks 16 -- ./counter 20")).finish();
    assert_eq!(total.success(), "total 320\n");
    let script = format!(
        r#"seq 500000 | WORD='a  b' ./lockclock run {HOSTS} --ranks 2 -- sh -c 'echo "$(wc -l) $WORD $0"' "it's" | sort"#
    );
    assert_eq!(site.shell(&script).finish().success(), "0 a  b it's\n500000 a  b it's\n");
    let finished =
        site.run(&format!("{HOSTS} --ranks 1 --tag-output -- sh -c 'echo oops >&2; exit 9'")).finish();
    assert!(finished.status.code() == Some(9) && finished.stderr.starts_with("[0] oops\n"), "{finished:?}");
    assert_nothing_left(&site.sandbox);
}

#[test]
fn what_the_user_trusts_reaches_every_machine() {
    let Some(site) = Site::new() else { return };
    site.sandbox.compile_plain("tests/programs/counter.c", &["-llockclock"]);
    for on_failure in ["stop", "restart"] {
        let job = site.run(&format!("{HOSTS} --on-failure {on_failure} --failure-timeout 60s --trust counter --ranks 4 -- ./counter 20"));
        assert_eq!(job.finish().success(), "total 80\n");
    }
}

#[test]
fn an_input_of_dev_null_is_not_made_a_pipe() {
    let Some(site) = Site::new() else { return };
    let job = site.run(&format!("{HOSTS} --ranks 1 -- sh -c 'cat; stat -L -c %F /dev/stdin' </dev/null"));
    assert_eq!(job.finish().success(), "character special file\n");
}

#[test]
fn one_trace_and_one_log_cover_every_machine() {
    let Some(site) = Site::new() else { return };
    let script =
        format!("LOCKCLOCK_LOG=info ./lockclock run {HOSTS} --ranks 4 --trace t -- ./counter 20 cold");
    let finished = site.shell(&script).finish();
    assert!(finished.stderr.contains("node 2 lockclock_node"), "{finished:?}");
    finished.success();
    trace::assert_shows_counter(&trace::rows(&site.sandbox, &["t"]), 4, 20);
}

#[test]
fn the_key_is_on_no_command_line_and_the_end_of_the_launcher_reaches_everything() {
    let Some(site) = Site::new() else { return };
    let secret = "a secret that nobody may see";
    site.sandbox.write_key("key", secret);
    for end in [Signal::INT, Signal::KILL] {
        let job = site.run(&format!(
            "{HOSTS} --name {} --key-file key --ranks 4 -- sleep 1000",
            site.sandbox.job_name()
        ));
        await_workers(&site.sandbox, 4);
        for (pid, file) in
            site.sandbox.processes().iter().flat_map(|pid| [(pid, "cmdline"), (pid, "environ")])
        {
            assert!(!fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default().contains(secret));
        }
        signal(job.pid(), end);
        assert_eq!(job.finish().failure(), "");
        assert_nothing_left(&site.sandbox);
    }
}

#[test]
fn the_image_is_right_although_a_node_is_killed_or_a_connection_lost() {
    let Some(site) = Site::new() else { return };
    let node = |status: &Value| node_pid(status, 0);
    let its_sshd = |status: &Value| parent(parent(node_pid(status, 2)));
    for (program, victim) in [RANKS, THREADS].into_iter().zip([node, its_sshd]) {
        image_despite_a_death(
            &site.sandbox,
            program,
            |arguments| site.run(&format!("{HOSTS} {arguments}")),
            victim,
        );
        assert_nothing_left(&site.sandbox);
    }
}

#[test]
fn a_machine_that_hangs_with_its_connection_open_does_not_keep_the_launcher() {
    let Some(site) = Site::new() else { return };
    let name = site.sandbox.job_name();
    let job = site.run(&format!("{HOSTS} --name {name} --ranks 4 --on-failure continue -- ./counter stop"));
    job.await_output("rank 3 is running");
    let node = node_pid(&await_workers(&site.sandbox, 4), 3);
    let machine = [node, parent(node)];
    machine.into_iter().for_each(|pid| signal(pid, Signal::STOP));
    stop(&site.sandbox);
    assert!(job.finish().success().contains("total "));
    machine.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    assert_nothing_left(&site.sandbox);
}

#[test]
fn a_host_that_refuses_keeps_silent_or_lacks_the_command_is_named() {
    let Some(site) = Site::new() else { return };
    let _mute = TcpListener::bind(("127.0.0.11", site.port)).unwrap();
    let cases = [
        ("127.0.0.10", "`ssh 127.0.0.10 true`"),
        ("127.0.0.11", "`ssh 127.0.0.11 true`"),
        ("127.0.0.9", "install it"),
    ];
    let jobs = cases.map(|(host, _)| site.run(&format!("{HOSTS},{host} --ranks 2 -- ./counter 1")));
    for (job, (host, remedy)) in jobs.into_iter().zip(cases) {
        assert_one_message(job.finish(), &[host, remedy]);
    }
    assert_nothing_left(&site.sandbox);
}

#[test]
fn a_host_with_another_build_is_named() {
    let Some(site) = Site::new() else { return };
    let [usual, other] = another_build(&site.sandbox);
    let job = site.run(&format!("{HOSTS},127.0.0.8 --ranks 2 -- ./counter 1"));
    assert_one_message(job.finish(), &["127.0.0.8", "different builds", &usual, &other]);
    assert_nothing_left(&site.sandbox);
}

#[test]
fn the_doctor_tries_every_machine_and_the_paths_between_them() {
    let Some(site) = Site::new() else { return };
    let doctor = |hosts| site.shell(&format!("./lockclock doctor --port {} {hosts}", site.port + 1)).finish();
    let healthy = doctor(HOSTS.to_owned()).success();
    assert!(
        healthy.contains("ok    UDP: reaches 127.0.0.2") && healthy.contains("ok    path MTU"),
        "{healthy}"
    );
    let ailing = doctor(format!("{HOSTS},127.0.0.9"));
    assert!(ailing.stdout.contains("127.0.0.9\n  FAULT ssh") && !ailing.status.success(), "{ailing:?}");
}

#[test]
fn a_job_that_restarts_outlives_the_first_machine() {
    let Some(site) = Site::new() else { return };
    site.sandbox.compile("tests/programs/tethered.c", &[]);
    let options = format!("--on-failure restart --checkpoint-every 200ms --name {}", site.sandbox.job_name());
    let job = site.run(&format!("{HOSTS} {options} --failure-timeout 2s -- ./tethered nothing"));
    job.await_output("begun");
    let node = eventually("main's node", || site.sandbox.status()?["nodes"][0]["pid"].as_u64());
    signal(parent(node as u32), Signal::KILL);
    let finished = job.finish();
    assert!(finished.stderr.contains("127.0.0.1 was lost; going back to checkpoint"), "{finished:?}");
    assert_eq!(finished.success(), "begun\ndone\n");
}

#[test]
fn a_job_outlives_sigterm_to_its_connections_and_is_resumed_only_by_its_own_program() {
    let Some(site) = Site::new() else { return };
    site.sandbox.compile("tests/programs/patient.c", &[]);
    site.shell("mkdir one two; cp patient one/solver; cp /bin/true two/solver").finish().success();
    let start = |folder: &str, more: &str| {
        let options = format!(
            "{HOSTS} --on-failure restart --failure-timeout 30s --checkpoint-every 1h --data data {more}"
        );
        site.shell(&format!("PATH=$PWD/{folder}:$PATH exec ./lockclock run {options} -- solver"))
    };
    let job = start("one", "");
    job.eventually("the program to begin", || job.stderr().contains("ready").then_some(()));
    let threads = fs::read_dir(format!("/proc/{}/task", job.pid())).unwrap().flatten();
    let clients: String = threads.flat_map(|it| fs::read_to_string(it.path().join("children"))).collect();
    clients
        .split_whitespace()
        .map(|it| it.parse().unwrap())
        .chain([job.pid()])
        .for_each(|it| signal(it, Signal::TERM));
    let said = job.finish().failure();
    assert!(said.contains("stopped at checkpoint 1;"), "{said}");
    let said = start("two", "--resume").finish().failure();
    assert!(said.contains("another program"), "{said}");
}

#[test]
fn the_end_of_a_job_leaves_another_alone_though_the_user_shares_connections() {
    let Some(site) = Site::new() else { return };
    let settings = "ControlMaster auto\nControlPath ssh/master-%h\nControlPersist 20";
    site.shell(&format!("echo '{settings}' >> ssh/config")).finish().success();
    site.sandbox.compile("tests/programs/patient.c", &[]);
    let [first, second] = ["first", "second"].map(|folder| {
        let run =
            format!("../lockclock run {HOSTS} --on-failure restart --failure-timeout 30s -- ../patient");
        let job = site.shell(&format!("mkdir {folder}; cd {folder}; ln -s ../ssh; exec {run}"));
        job.eventually("the program to begin", || job.stderr().contains("ready").then_some(()));
        job
    });
    for (job, gate) in [(first, "first/stop"), (second, "second/stop")] {
        fs::write(site.sandbox.path(gate), "").unwrap();
        assert_eq!(job.finish().success(), "begun\ndone\n");
    }
}

#[test]
fn the_hosts_of_a_pbs_or_lsf_job_are_used() {
    let Some(site) = Site::new() else { return };
    fs::write(site.sandbox.path("allocated"), "127.0.0.[1-4]\n").unwrap();
    for variable in ["PBS_NODEFILE", "LSB_DJOB_HOSTFILE"] {
        let job =
            site.shell(&format!("{variable}=allocated ./lockclock run --summary --ranks 4 -- ./counter 20"));
        let finished = job.finish();
        assert!(finished.stderr.contains("on 4 nodes"), "{finished:?}");
        assert_eq!(finished.success(), "total 80\n");
    }
}

/// Stands between the client and the server. As a jump host does, it turns connections away while ten have yet to log in.
const JUMP_HOST: &str = r#"
touch "logins/$1"
[ "$(ls logins | wc -l)" -le 10 ] || exit 1
sleep "$3"
rm "logins/$1"
exec 3<> "/dev/tcp/127.0.0.1/$2"
# Either side may hang up first, and what this script would say of that is not the job's.
exec 2> /dev/null
cat <&3 &
cat >&3
kill $!
"#;

#[test]
fn many_hosts_are_started_through_a_jump_host() {
    let Some(site) = Site::new() else { return };
    fs::write(site.sandbox.path("jump"), JUMP_HOST).unwrap();
    site.shell("mkdir logins; echo 'ProxyCommand bash jump %h %p 1' >> ssh/config").finish().success();
    for mode in ["stop", "restart"] {
        let options = format!("--hosts 127.0.0.[1-14] --on-failure {mode} --failure-timeout 60s");
        let finished = site.run(&format!("{options} --ranks 14 -- ./counter 20")).finish();
        assert_eq!(finished.stderr, "");
        assert_eq!(finished.success(), "total 280\n");
    }
}

#[test]
fn logins_that_are_all_slow_are_waited_for() {
    let Some(site) = Site::new() else { return };
    let options = "PermitLocalCommand yes\nLocalCommand until [ -e login ]; do sleep 0.1; done";
    site.shell(&format!("echo '{options}' >> ssh/config")).finish().success();
    let jobs = ["stop", "restart"].map(|mode| {
        site.run(&format!("{HOSTS} --on-failure {mode} --failure-timeout 60s --ranks 4 -- ./counter 20"))
    });
    for job in &jobs {
        job.eventually("a remark", || job.stderr().contains("still logging in to").then_some(()));
    }
    fs::write(site.sandbox.path("login"), "").unwrap();
    assert_eq!(jobs.map(|it| it.finish().success()), ["total 80\n"; 2]);
}
