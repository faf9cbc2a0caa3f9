//! What several of these tests need.

use lockclock_tests::{Finished, Running, Sandbox, Signal, eventually, repository, signal};
use lockclock_workloads::chaos::Network;
use serde_json::Value;
use std::fmt::Display;
use std::fs;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::process::Command;
use std::rc::Rc;

/// A sandbox with `./counter`, `./trouble`, and a key in `./key`.
pub fn furnished() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/counter.c");
    sandbox.compile_ranks("tests/programs/trouble.c");
    sandbox.write_key("key", sandbox.job_name());
    sandbox
}

/// Makes `./other`, a copy of the command with another build ID, and gives what `--version` says of both builds.
pub fn another_build(sandbox: &Sandbox) -> [String; 2] {
    /// How the ELF note begins that holds a build ID of 20 bytes.
    const NOTE: &[u8] = b"\x04\0\0\0\x14\0\0\0\x03\0\0\0GNU\0";
    let mut bytes = fs::read(sandbox.path("lockclock")).unwrap();
    let id = bytes.windows(NOTE.len()).position(|window| window == NOTE).unwrap() + NOTE.len();
    bytes[id] ^= 0xFF;
    // Another test's fork could keep a file that this process wrote open, and so unrunnable.
    fs::write(sandbox.path("other.bytes"), bytes).unwrap();
    let versions = sandbox.shell("install other.bytes other; ./lockclock --version; ./other --version");
    let versions = versions.finish().success();
    [1, 3].map(|index| versions.split(['(', ')']).nth(index).unwrap().into())
}

/// The first of ten ports that are free, and outside the ranges that jobs and the kernel choose from.
pub fn free_ports() -> u16 {
    // Binding a port to try it would lend it to whatever another test is forking at that moment.
    let tables = ["tcp", "udp", "tcp6", "udp6"].map(|name| fs::read_to_string(format!("/proc/net/{name}")));
    let sockets: String = tables.into_iter().flatten().collect();
    let is_free = |&first: &u16| (first..first + 10).all(|port| !sockets.contains(&format!(":{port:04X} ")));
    // The claim lasts as long as this process, and other runs of these tests respect it.
    let claim = |&first: &u16| {
        let name = SocketAddr::from_abstract_name(format!("lockclock-test-ports-{first}")).unwrap();
        UnixDatagram::bind_addr(&name).map(std::mem::forget).is_ok()
    };
    (20_000..32_000).step_by(10).filter(is_free).find(claim).unwrap()
}

/// Loopback addresses that no other job has, for as long as the network is kept. Launchers that are apart and
/// get no `--port` derive one and cannot try another, while every emulated job takes a random one at 127.0.0.1.
pub fn own_addresses(machines: usize) -> (Network, String) {
    let network = Network::loopback(machines, Rc::new(|program| Command::new(program)));
    let list = Vec::from_iter(network.addresses().iter().map(ToString::to_string)).join(",");
    (network, list)
}

/// Starts one of `tests/scripts`, which the sandbox's user may not be able to read where it lies.
pub fn start_script(sandbox: &Sandbox, name: &str, arguments: impl Display) -> Running {
    fs::copy(repository().join("tests/scripts").join(name), sandbox.path(name)).unwrap();
    sandbox.shell(&format!("exec bash {name} {arguments}"))
}

/// Runs a script in a network namespace of its own, whose loopback has Ethernet's MTU.
pub fn isolated(sandbox: &Sandbox, script: &str) -> Finished {
    let script = format!("ip link set lo up mtu 1500\n{script}");
    Running::start(sandbox.command("unshare").args(["-rn", "bash", "-ec", &script])).finish()
}

/// The job's status, once all its nodes are up and this many workers run.
pub fn await_workers(sandbox: &Sandbox, count: usize) -> Value {
    eventually("the workers to start", || {
        let status = sandbox.status()?;
        let all_up = status["nodes"].as_array()?.iter().all(|node| node["state"] == "up");
        (all_up && status["under_replicated"] == 0 && status["activity"].as_array()?.len() == count)
            .then_some(status)
    })
}

pub fn parent(pid: u32) -> u32 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    status.lines().find_map(|line| line.strip_prefix("PPid:\t")).unwrap().parse().unwrap()
}

pub fn node_pid(status: &Value, slot: usize) -> u32 {
    status["nodes"][slot]["pid"].as_u64().unwrap() as u32
}

/// Lets `./counter stop` finish.
pub fn stop(sandbox: &Sandbox) {
    fs::write(sandbox.path("stop"), "").unwrap();
}

#[track_caller]
pub fn assert_nothing_left(sandbox: &Sandbox) {
    eventually("every process to end", || sandbox.processes().is_empty().then_some(()));
}

/// Asserts that the command failed with one line, which has all these words, and printed nothing else.
#[track_caller]
pub fn assert_one_message(finished: Finished, words: &[&str]) {
    assert_eq!(finished.stdout, "");
    let message = finished.failure();
    assert_eq!(message.lines().count(), 1, "{message}");
    assert!(words.iter().all(|word| message.contains(word)), "{words:?} are not all in: {message}");
}

/// The imaging job as four ranks, and how many workers that makes.
pub const RANKS: (&str, usize) = ("--ranks 4 -- ./rtm", 4);
/// The same as an unmodified program of four threads.
pub const THREADS: (&str, usize) = ("--count-main -- ./rtm_threads --threads 4", 5);

/// Runs the imaging job by `launch`, which gets the command's arguments. One process is killed after the
/// first shot: the one that `victim` picks from the job's status. The image must be a sequential run's.
pub fn image_despite_a_death(
    sandbox: &Sandbox,
    (program, workers): (&str, usize),
    launch: impl Fn(&str) -> Running,
    victim: fn(&Value) -> u32,
) {
    const SURVEY: &str = "--width 320 --depth 128 --shots 12";
    sandbox.compile("examples/rtm.c", &["-O3", "-llockclock", "-lm"]);
    sandbox.compile("examples/rtm_threads.c", &["-O3", "-lm"]);
    let native = format!("rm -f rtm.png; ./rtm_threads {SURVEY} --threads 1 --out native.png");
    let digest = sandbox.shell(&native).finish().success();
    let name = sandbox.job_name();
    let job = launch(&format!("--name {name} --on-failure continue {program} {SURVEY} --team 2 --progress"));
    let victim = victim(&await_workers(sandbox, workers));
    job.eventually("the first shot", || job.stderr().contains("/12 shots").then_some(()));
    signal(victim, Signal::KILL);
    let finished = job.finish();
    assert!(finished.stderr.contains("lockclock: node"), "nothing died: {}", finished.stderr);
    assert_eq!(finished.success(), digest);
    assert!(fs::read(sandbox.path("rtm.png")).unwrap() == fs::read(sandbox.path("native.png")).unwrap());
}

/// The machines that [`remote_shell`] reaches.
pub const REMOTE: &str = "--hosts 127.0.0.1,127.0.0.2,127.0.0.3";

/// Has `script` run with `tests/scripts/remote_shell.sh` in place of ssh.
pub fn remote_shell(sandbox: &Sandbox, script: &str) -> Running {
    fs::copy(repository().join("tests/scripts/remote_shell.sh"), sandbox.path("remote_shell.sh")).unwrap();
    sandbox.shell(&format!("set -o pipefail; export LOCKCLOCK_SSH='bash remote_shell.sh'; {script}"))
}

/// The process that carries one direction, `up` or `down`, of such a connection to this machine.
pub fn wire(sandbox: &Sandbox, direction: &str, machine: usize) -> u32 {
    let path = sandbox.path(&format!("{direction}-127.0.0.{}", machine + 1));
    eventually("a connection", || fs::read_to_string(&path).ok()?.trim().parse().ok())
}
