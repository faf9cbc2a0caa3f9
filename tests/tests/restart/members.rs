//! Machines that are drained, added or starved, and more deaths than a checkpoint has copies.

use super::{CHECKPOINTS, NO_CHECKPOINTS, RESTART, assert_as_native, await_status, parent};
use lockclock_tests::{Finished, Running, Sandbox, Signal, eventually, repository, signal};
use serde_json::Value;
use std::fs;
use std::os::unix::fs::FileExt;

/// Gives `unwary` a line now and then, so that it cannot end before the file `go` is there.
const FEEDER: &str =
    "{ n=1; until [ -e ../go ]; do [ $n -lt 50 ] && echo $n && n=$((n+1)); sleep .1; done; seq $n 60; }";
/// No planned change waits for this.
const PATIENT: &str = "--on-failure restart --failure-timeout 20s";

fn prepare() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/unwary.c", &[]);
    let native =
        "mkdir native cluster; for to in native cluster; do seq 99999 > $to/table; echo old > $to/log; done
                  cd native; seq 60 | ../unwary 60 > output || true";
    sandbox.shell(native).finish().success();
    sandbox
}

fn start(sandbox: &Sandbox, options: &str) -> Running {
    let shell = repository().join("tests/scripts/remote_shell.sh");
    let run = format!(
        "LOCKCLOCK_SSH='env -C .. bash shell' ../lockclock run --name {} {options}",
        sandbox.job_name()
    );
    fs::copy(shell, sandbox.path("shell")).unwrap();
    let job = sandbox.shell(&format!("cd cluster; {FEEDER} | {run} -- ../unwary 60 > output"));
    await_steps(sandbox);
    job
}

fn await_steps(sandbox: &Sandbox) {
    eventually("files to change", || sandbox.path("cluster/latest").exists().then_some(()));
}

fn finish(sandbox: &Sandbox, job: Running) -> String {
    fs::write(sandbox.path("go"), "").unwrap();
    assert_as_native(sandbox, job, 3)
}

fn ask(sandbox: &Sandbox, request: &str) -> Finished {
    sandbox.run(&format!("{request} --name {}", sandbox.job_name()))
}

fn node_on(sandbox: &Sandbox, host: &str) -> Value {
    let is_its = |node: &&Value| node["host"] == host && node["pid"].is_u64() && node["workers"][0].is_u64();
    eventually("workers on that machine", || {
        sandbox.status()?["nodes"].as_array()?.iter().find(is_its).cloned()
    })
}

fn warden_on(sandbox: &Sandbox, host: &str) -> u32 {
    parent(node_on(sandbox, host)["pid"].as_u64().unwrap() as u32)
}

fn replace_every_machine(options: &str) {
    let sandbox = prepare();
    let job = start(&sandbox, &format!("{options} {PATIENT} {NO_CHECKPOINTS}"));
    for machine in 1..=3 {
        ask(&sandbox, &format!("add 127.0.1.{machine}")).success();
        node_on(&sandbox, &format!("127.0.1.{machine}"));
        ask(&sandbox, &format!("drain 127.0.0.{machine}")).success();
    }
    assert!(ask(&sandbox, "drain 127.0.0.1").failure().contains("does not run on it"));
    ask(&sandbox, "add 127.0.0.1").success();
    let said = finish(&sandbox, job);
    assert!(said.contains("127.0.0.1 joins; going on from checkpoint 7, on 4 machines"), "{said}");
    assert!(!said.contains("going back"), "{said}");
}

#[test]
fn every_posed_machine_is_replaced_and_no_work_is_lost() {
    replace_every_machine("--nodes 3");
}

#[test]
fn so_is_every_machine_behind_ssh_though_each_has_the_only_copy_of_its_shares() {
    replace_every_machine("--hosts 127.0.0.1,127.0.0.2,127.0.0.3 --copies 1");
}

#[test]
fn sigterm_to_one_machine_drains_it() {
    for data in ["", "--data ../data"] {
        let sandbox = prepare();
        let job = start(&sandbox, &format!("--nodes 3 {PATIENT} {NO_CHECKPOINTS} {data}"));
        signal(warden_on(&sandbox, "127.0.0.1"), Signal::TERM);
        eventually("a restart", || job.stderr().contains("restart 1").then_some(()));
        let said = finish(&sandbox, job);
        assert!(
            said.contains("127.0.0.1 has had SIGTERM; going on from checkpoint 1, on 2 machines"),
            "{said}"
        );
    }
}

/// Starts one machine's own command.
fn start_machine(sandbox: &Sandbox, net: u8, index: &str, program: &str) -> Running {
    let hosts =
        format!("--hosts 127.0.{net}.1,127.0.{net}.2,127.0.{net}.3 --key-file key --host-index {index}");
    let name = sandbox.job_name();
    sandbox.shell(&format!("exec ./lockclock run --name {name} {hosts} {PATIENT} -- {program} < /dev/null"))
}

#[test]
fn machines_with_their_own_commands_join_leave_and_come_back_and_all_end_at_sigterm() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/lockstep.c", &[]);
    sandbox.write_key("key", [7; 32]);
    let start = |index| start_machine(&sandbox, 156, index, "./lockstep 4 1000");
    let [first, second, third] = ["0", "1", "2"].map(start);
    node_on(&sandbox, "127.0.156.3");
    let fourth = start("3 --added-as 127.0.156.9");
    ask(&sandbox, "add 127.0.156.9").success();
    node_on(&sandbox, "127.0.156.9");
    signal(first.pid(), Signal::TERM);
    first.finish().success();
    ask(&sandbox, "drain 127.0.156.2").success();
    second.finish().success();
    let first = start("0");
    ask(&sandbox, "add 127.0.156.1").success();
    let machines = [first, third, fourth];
    machines.iter().for_each(|it| signal(it.pid(), Signal::TERM));
    for finished in machines.map(Running::finish) {
        assert_eq!(std::os::unix::process::ExitStatusExt::signal(&finished.status), Some(15), "{finished:?}");
    }
}

#[test]
fn a_machine_with_another_program_is_turned_away_and_the_job_goes_on() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/lockstep.c", &[]);
    sandbox.write_key("key", [7; 32]);
    let machines = ["0", "1", "2"].map(|index| start_machine(&sandbox, 157, index, "./lockstep 4 1000"));
    node_on(&sandbox, "127.0.157.3");
    sandbox.compile("tests/programs/unwary.c", &[]);
    start_machine(&sandbox, 157, "3 --added-as 127.0.157.9", "./unwary 4 1000").finish().failure();
    fs::write(sandbox.path("go"), "").unwrap();
    assert_eq!(machines.map(|it| it.finish().success()).concat(), "right\n");
}

/// Kills two of five machines that have each other's copies, once output has been shown. Gives what the job said.
fn lose_both_copies(options: &str) -> String {
    let sandbox = prepare();
    let job = start(&sandbox, &format!("--nodes 5 {RESTART} {CHECKPOINTS} {options}"));
    eventually("output", || fs::read_to_string(sandbox.path("cluster/output")).ok()?.find("step 6"));
    await_status(&sandbox, "main to run", |_| true);
    let wardens = ["127.0.0.1", "127.0.0.3"].map(|host| warden_on(&sandbox, host));
    wardens.into_iter().for_each(|warden| signal(warden, Signal::KILL));
    finish(&sandbox, job)
}

#[test]
fn two_deaths_together_send_the_job_back_to_its_start() {
    let said = lose_both_copies("");
    assert!(said.contains("going back to the start, since a part of the checkpoint is lost"), "{said}");
}

#[test]
fn with_data_they_send_it_back_to_its_checkpoint_on_disk() {
    let said = lose_both_copies("--data ../data");
    assert!(said.contains("were lost; going back to checkpoint"), "{said}");
}

/// The job has a mount namespace of its own, in which its threads' scheduler statistics are files of the test's.
#[test]
fn a_starved_machine_is_named_and_set_aside() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/lockstep.c", &[]);
    let run =
        format!("./lockclock run --nodes 4 --name {} {PATIENT} -- ./lockstep 4 1000000", sandbox.job_name());
    let script = format!("{run} & until [ -e mounts ]; do sleep .1; done; sh -e mounts; wait $!");
    let job = sandbox.shell(&format!("exec unshare -cm --keep-caps sh -c '{script}'"));
    let files = ["usual", "starved"].map(|name| fs::File::create(sandbox.path(name)).unwrap());
    let mounts = eventually("every thread to run", || {
        let mut mounts = Vec::new();
        for node in sandbox.status()?["nodes"].as_array()? {
            let name = if node["host"] == "127.0.0.3" { "starved" } else { "usual" };
            mounts.extend(node["workers"].as_array()?.iter().map(|worker| {
                format!("for file in /proc/{worker}/task/*/schedstat; do mount --bind {name} $file; done\n")
            }));
        }
        (mounts.len() == 5 && job.stderr().contains("step ")).then_some(mounts)
    });
    fs::write(sandbox.path("draft"), mounts.concat()).unwrap();
    fs::rename(sandbox.path("draft"), sandbox.path("mounts")).unwrap();
    let start = std::time::Instant::now();
    eventually("a restart", || {
        let tenth = start.elapsed().as_nanos() / 10;
        for (file, waited) in files.iter().zip([0, 9 * tenth]) {
            file.write_all_at(format!("{tenth:20} {waited:20}").as_bytes(), 0).unwrap();
        }
        job.stderr().contains("restart 1").then_some(())
    });
    ask(&sandbox, "add 127.0.0.3").success();
    fs::write(sandbox.path("go"), "").unwrap();
    let finished = job.finish();
    for words in ["127.0.0.3 holds the job back", "127.0.0.3 is set aside", "127.0.0.3 joins"] {
        assert!(finished.stderr.contains(words), "{finished:?}");
    }
    assert_eq!(finished.success(), "right\n");
}
