//! Bad input gets one clear message, and leaves nothing behind.

use crate::support::*;
use lockclock_tests::Sandbox;
use std::fs;
use std::net::{TcpListener, UdpSocket};

#[test]
fn each_mistake_is_named() {
    let sandbox = furnished();
    fs::write(sandbox.path("empty"), "").unwrap();
    sandbox.write_key("short", "a");
    fs::write(sandbox.path("open"), [7; 32]).unwrap();
    let two = "--hosts 127.0.0.1,127.0.0.2";
    let cases = [
        ("run -- ./absent".into(), "cannot find the program ./absent"),
        ("run -- ./key".into(), "not an executable"),
        ("run --nodes 1 -- true".into(), "--copies 1"),
        ("run --nodes 4000 --nodes-per-host 4 -- true".into(), "at most"),
        ("run --memory 100T -- true".into(), "--memory"),
        ("run --report /absent/r.json -- true".into(), "cannot write the report"),
        ("run --key-file absent -- true".into(), "cannot read the key file"),
        ("run --key-file empty -- true".into(), "is empty"),
        ("run --key-file short -- true".into(), "fewer than 16 bytes"),
        ("run --key-file open -- true".into(), "open to other users"),
        ("run --ranks 2 --random-addresses --on-failure restart -- true".into(), "--random-addresses"),
        ("run --hosts @absent -- true".into(), "host file"),
        ("run --hosts @empty -- true".into(), "no machine"),
        ("run --port 65535 --nodes-per-host 2 -- true".into(), "lower --port"),
        (format!("run {two} --host-index 2 --key-file key -- true"), "from 0 to 1"),
        (
            format!("run {two} --host-index 1 --key-file key -- ./absent"),
            "on 127.0.0.2: cannot find the program",
        ),
        (format!("status --name {}", sandbox.job_name()), "no job"),
        (String::from("top"), "needs a terminal"),
    ];
    for (arguments, words) in cases {
        assert_one_message(sandbox.run(&arguments), &[words]);
    }
    for arguments in ["run --frobnicate -- true", "run", "run --ranks 0 -- true", "run --memory lots -- true"]
    {
        assert!(sandbox.run(arguments).failure().starts_with("error: "));
    }
    assert_nothing_left(&sandbox);
}

#[test]
fn a_port_in_use() {
    let (sandbox, port) = (Sandbox::new(), free_ports());
    let _taken =
        (UdpSocket::bind(("127.0.0.2", port)).unwrap(), TcpListener::bind(("127.0.0.3", port + 1)).unwrap());
    for (port, host) in [(port, "127.0.0.2"), (port + 1, "127.0.0.3")] {
        assert_one_message(
            sandbox.run(&format!("run --port {port} --ranks 1 -- true")),
            &[host, "in use", "--port"],
        );
    }
    assert_nothing_left(&sandbox);
}

#[test]
fn a_full_address_space() {
    let finished = furnished().run("run --memory 1G --ranks 3 --on-failure continue -- ./trouble fill");
    assert_eq!(finished.status.code(), Some(12), "{finished:?}");
    let about_memory: Vec<_> =
        finished.stderr.lines().filter(|line| line.contains("raise --memory")).collect();
    assert!(matches!(about_memory[..], [line] if line.contains("on 127.0.0.")), "{}", finished.stderr);
}

#[test]
fn a_node_out_of_memory() {
    let sandbox = furnished();
    let job = sandbox.start(&format!("run --name {} --ranks 3 -- ./trouble fill", sandbox.job_name()));
    let node = node_pid(&await_workers(&sandbox, 3), 1);
    sandbox.shell(&format!("prlimit --pid {node} --data={}; touch go", 64 << 20)).finish().success();
    assert_one_message(job.finish(), &["127.0.0.2", "out of memory", "use more machines"]);
    assert_nothing_left(&sandbox);
}

#[test]
fn an_empty_standing_key_is_refused_under_slurm() {
    let script = "mkdir -p .config/lockclock; (umask 077; : > .config/lockclock/key)
        printf '#!/bin/sh\n' > scontrol; chmod +x scontrol
        export PATH=$PWD:$PATH SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_STEP_NODELIST=127.0.0.1 SLURM_NODEID=0 SLURM_LOCALID=0
        ./lockclock run --copies 1 -- true";
    assert_one_message(Sandbox::new().shell(script).finish(), &[".config/lockclock/key is empty"]);
}

#[test]
fn a_library_that_is_cut_short_is_refused() {
    let script = "head -c 100 liblockclock.so > part; mv part liblockclock.so; ./lockclock run -- true";
    let said = Sandbox::new().shell(script).finish().failure();
    assert!(said.contains("is cut short"), "{said}");
}

#[test]
fn a_site_that_kills_a_step_at_a_failure_is_warned_of() {
    let (_network, host) = own_addresses(1);
    let script = format!(
        "printf '#!/bin/sh\n[ $2 = config ] && echo KillOnBadExit = 1\n' > scontrol; chmod +x scontrol
        export PATH=$PWD:$PATH SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_STEP_NODELIST={host} SLURM_NODEID=0 SLURM_LOCALID=0
        ./lockclock run --copies 1 --on-failure restart -- true"
    );
    let finished = Sandbox::new().shell(&script).finish();
    assert!(finished.stderr.contains("give srun --kill-on-bad-exit=0"), "{finished:?}");
}

#[test]
fn a_wrapper_that_would_leave_the_program_outside_the_job_is_named() {
    let sandbox = Sandbox::new();
    let is_named = |command| sandbox.run(&format!("run -- {command}")).stderr.contains("put it in front");
    assert_eq!(
        ["timeout 50 true", "env A=1 /bin/true", "env A=1", "echo true"].map(is_named),
        [true, true, false, false]
    );
}

#[test]
fn a_rank_with_the_runtime_of_an_older_release_is_told_to_be_built_again() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/older_runtime.c");
    let job = sandbox.run("run --ranks 1 --on-failure restart -- ./older_runtime");
    assert!(job.status.code() == Some(70) && job.stderr.contains("build the program again"), "{job:?}");
}
