//! `--host-index`: one launcher for each machine, with nothing between them but the job's own traffic.

use crate::support::*;
use lockclock_tests::{Running, Sandbox, Signal, eventually, installed, signal};
use serde_json::Value;
use std::fs;
use std::net::UdpSocket;
use std::time::Duration;

const HOSTS: &str = "--hosts 127.0.0.1,127.0.0.2,127.0.0.3";

fn machine(sandbox: &Sandbox, port: u16, index: usize, rest: &str) -> Running {
    sandbox.start(&format!(
        "run --name {} {HOSTS} --host-index {index} --port {port} {rest}",
        sandbox.job_name()
    ))
}

/// A command that closes the third machine's port 7000.
fn block(protocol: &str) -> String {
    format!(
        "nft 'add table ip t; add chain ip t c {{ type filter hook input priority 0; }}
            add rule ip t c ip daddr 127.0.0.3 {protocol} dport 7000 drop'"
    )
}

#[test]
fn the_first_machines_report_covers_the_job() {
    let (sandbox, (_network, hosts)) = (furnished(), own_addresses(3));
    let rest = |index| {
        format!("--host-index {index} --key-file key --nodes-per-host 2 --report {index}.json --ranks 6")
    };
    let name = sandbox.job_name();
    let jobs = [2, 1, 0].map(|index| {
        sandbox.start(&format!("run --name {name} --hosts {hosts} {} -- ./counter 50", rest(index)))
    });
    assert_eq!(jobs.map(|job| job.finish().success()), ["", "", "total 300\n"]);
    let report: Value = serde_json::from_slice(&fs::read(sandbox.path("0.json")).unwrap()).unwrap();
    assert_eq!(report["sections"], 300);
}

#[test]
fn an_openmp_team_has_the_cores_of_every_machine() {
    let (sandbox, port) = (furnished(), free_ports());
    sandbox.compile("tests/programs/openmp/settings.c", &["-fopenmp"]);
    let jobs = [0, 1, 2].map(|index| machine(&sandbox, port, index, "--key-file key -- ./settings 0"));
    let [output, ..] = jobs.map(|job| job.finish().success());
    let cores: usize = sandbox.shell("nproc").finish().success().trim().parse().unwrap();
    assert!(output.contains(&format!("threads {} of", 3 * cores)), "{output}");
}

#[test]
fn every_machine_exits_as_the_program_did() {
    let (sandbox, port) = (furnished(), free_ports());
    let jobs = [0, 1, 2].map(|index| machine(&sandbox, port, index, "--key-file key --ranks 1 -- ./counter"));
    assert_eq!(jobs.map(|job| job.finish().status.code()), [Some(2); 3]);
}

#[test]
fn the_same_command_rejoins_and_runs_no_rank_again() {
    let (sandbox, port) = (furnished(), free_ports());
    let start = |index| {
        machine(
            &sandbox,
            port,
            index,
            "--key-file key --rejoin --ranks 3 --on-failure continue -- ./counter stop",
        )
    };
    let [first, second, third] = [0, 1, 2].map(start);
    first.await_output("rank 0 is running");
    let before = await_workers(&sandbox, 3);
    signal(first.pid(), Signal::KILL);
    drop(first);
    eventually("the loss", || sandbox.status().filter(|status| status["nodes"][0]["state"] == "down"));
    let again = start(0);
    let after = await_workers(&sandbox, 2);
    assert_ne!(after["nodes"][0]["id"], before["nodes"][0]["id"]);
    assert_ne!(node_pid(&after, 0), node_pid(&before, 0));
    stop(&sandbox);
    assert_eq!(again.finish().success(), "");
    assert!(second.finish().success().contains("total "));
    third.finish().success();
}

#[test]
fn the_second_machine_tells_of_every_node_of_the_first_as_it_goes_and_returns() {
    let (sandbox, port) = (furnished(), free_ports());
    let rest = "--key-file key --rejoin --nodes-per-host 3 --ranks 9 --on-failure continue -- ./counter stop";
    let start = |index| machine(&sandbox, port, index, rest);
    let [first, second, third] = [0, 1, 2].map(start);
    await_workers(&sandbox, 9);
    signal(first.pid(), Signal::KILL);
    drop(first);
    let told = |job: &Running, news| job.stderr().matches(news).count();
    eventually("word of the losses", || (told(&second, "was dropped") >= 3).then_some(()));
    let again = start(0);
    eventually("word of the returns", || (told(&second, "has rejoined") >= 3).then_some(()));
    await_workers(&sandbox, 6);
    for news in ["was dropped", "has rejoined"] {
        assert_eq!([&again, &second, &third].map(|job| told(job, news)), [0, 3, 0], "{}", second.stderr());
    }
    stop(&sandbox);
    [again, second, third].into_iter().for_each(|job| drop(job.finish().success()));
}

#[test]
fn a_wrong_key_or_other_options_are_named_on_every_machine() {
    let sandboxes = [furnished(), furnished()];
    sandboxes[0].write_key("other", [7; 32]);
    let mistakes = [("--key-file other", "--key-file"), ("--key-file key --copies 3", "same command")];
    let jobs = [0, 1].map(|case| {
        let (port, options) = (free_ports(), ["--key-file key", "--key-file key", mistakes[case].0]);
        [0, 1, 2].map(|index| {
            machine(&sandboxes[case], port, index, &format!("{} --ranks 3 -- true", options[index]))
        })
    });
    for (jobs, (_, remedy)) in jobs.into_iter().zip(mistakes) {
        jobs.into_iter().for_each(|job| assert_one_message(job.finish(), &["127.0.0.3", remedy]));
    }
    sandboxes.iter().for_each(assert_nothing_left);
}

#[test]
fn commands_whose_program_has_other_arguments_do_not_form_a_job() {
    let (sandbox, port) = (furnished(), free_ports());
    let start = |(index, count)| {
        machine(&sandbox, port, index, &format!("--key-file key --ranks 3 -- ./counter {count}"))
    };
    for job in [(0, 10), (1, 10), (2, 1000)].map(start) {
        assert_one_message(job.finish(), &["127.0.0.3", "arguments"]);
    }
}

#[test]
fn two_builds_do_not_form_a_job_and_every_machine_names_both() {
    let (sandbox, (_network, hosts)) = (furnished(), own_addresses(3));
    let [usual, other] = another_build(&sandbox);
    let jobs = [(0, "lockclock"), (1, "lockclock"), (2, "other")].map(|(index, command)| {
        let job = format!("--name {} --hosts {hosts} --key-file key --ranks 3", sandbox.job_name());
        sandbox.shell(&format!("exec ./{command} run {job} --host-index {index} -- ./counter 1"))
    });
    let odd_one = hosts.rsplit(',').next().unwrap();
    for job in jobs {
        assert_one_message(job.finish(), &["different builds", odd_one, &usual, &other]);
    }
    assert_nothing_left(&sandbox);
}

#[test]
fn a_job_that_restarts_names_all_three_too() {
    let sandbox = furnished();
    another_build(&sandbox);
    sandbox.write_key("wrong", [7; 32]);
    let usual = "lockclock run --key-file key";
    let mistakes = [
        ("lockclock run --key-file wrong", "wrong key"),
        ("lockclock run --key-file key --memory 8G", "different options"),
        ("other run --key-file key", "different builds"),
    ];
    let jobs = mistakes.map(|(odd, words)| {
        let rest = format!("{HOSTS} --port {} --on-failure restart -- true", free_ports());
        let start =
            |(index, command)| sandbox.shell(&format!("exec ./{command} --host-index {index} {rest}"));
        [(0, usual), (1, usual), (2, odd)].map(start).map(|job| (job, words))
    });
    for (job, words) in jobs.as_flattened() {
        job.eventually(words, || {
            job.stderr().lines().any(|it| it.contains(words) && it.contains("127.0.0.3")).then_some(())
        });
    }
}

#[test]
fn and_a_program_that_is_missing() {
    let (sandbox, port) = (furnished(), free_ports());
    for _ in 0..5 {
        let start = |index| machine(&sandbox, port, index, "--key-file key --on-failure restart -- ./absent");
        for finished in [0, 1, 2].map(start).map(Running::finish) {
            assert_one_message(finished, &["cannot find the program"]);
        }
    }
}

#[test]
fn a_machine_that_is_late_is_waited_for_and_named() {
    let (sandbox, port) = (furnished(), free_ports());
    let start = |index| machine(&sandbox, port, index, "--key-file key --ranks 3 -- ./counter 10");
    let [first, second] = [0, 1].map(start);
    first.eventually("the remark", || first.stderr().contains("still waiting for 127.0.0.3").then_some(()));
    assert_eq!([start(2), second, first].map(|job| job.finish().success()), ["", "", "total 30\n"]);
}

#[test]
fn a_port_that_the_last_run_still_has_is_waited_for() {
    let (sandbox, port) = (furnished(), free_ports());
    let dying = UdpSocket::bind(("127.0.0.3", port)).unwrap();
    let jobs =
        [2, 1, 0].map(|index| machine(&sandbox, port, index, "--key-file key --ranks 3 -- ./counter 10"));
    std::thread::sleep(Duration::from_millis(200));
    drop(dying);
    assert_eq!(jobs.map(|job| job.finish().success()), ["", "", "total 30\n"]);
}

#[test]
fn a_machine_that_cannot_rejoin_yet_waits_and_harms_nothing() {
    let (sandbox, port) = (furnished(), free_ports());
    let start = |index| {
        machine(&sandbox, port, index, "--key-file key --rejoin --ranks 1 --failure-timeout 1h -- sleep 1000")
    };
    let [first, _second, third] = [0, 1, 2].map(start);
    signal(node_pid(&await_workers(&sandbox, 1), 1), Signal::STOP);
    signal(third.pid(), Signal::TERM);
    third.finish();
    let again = start(2);
    again.eventually("the remark", || again.stderr().contains("waiting to rejoin").then_some(()));
    assert_eq!(first.stderr(), "");
}

#[test]
fn one_that_is_still_waiting_when_the_job_ends_says_so() {
    let (sandbox, port) = (furnished(), free_ports());
    let start = |index| {
        machine(&sandbox, port, index, "--key-file key --rejoin --ranks 1 --failure-timeout 1h -- sleep 1000")
    };
    let [first, second, third] = [0, 1, 2].map(start);
    signal(node_pid(&await_workers(&sandbox, 1), 1), Signal::STOP);
    signal(third.pid(), Signal::KILL);
    third.finish();
    let again = start(2);
    again.eventually("the remark", || again.stderr().contains("waiting to rejoin").then_some(()));
    [&first, &second].iter().for_each(|job| signal(job.pid(), Signal::KILL));
    assert!(again.finish().failure().contains("the job has ended before this machine could rejoin it"));
}

#[test]
fn a_blocked_tcp_port_is_named() {
    if !installed(&["ip", "nft"]) {
        return;
    }
    let script = "./lockclock bench stencil --workers 3 --size 16M --port 7000 2>log &
        until grep 'open that port for TCP' log; do kill -0 $!; sleep 0.1; done; kill $!";
    assert!(
        isolated(&furnished(), &format!("{}; {script}", block("tcp"))).success().contains("127.0.0.3:7000")
    );
}

#[test]
fn a_blocked_udp_port_is_named() {
    if !installed(&["ip", "nft"]) {
        return;
    }
    let sandbox = furnished();
    let block = block("udp");
    let run = "./lockclock run --port 7000 --ranks 3";
    let apart = format!(
        "{block}; for i in 1 2; do {run} {HOSTS} --host-index $i --key-file key -- true 2>/dev/null & done
        trap wait EXIT; {run} {HOSTS} --host-index 0 --key-file key -- true"
    );
    std::thread::scope(|scope| {
        for script in [apart, format!("{block}; {run} -- true")] {
            let sandbox = &sandbox;
            scope.spawn(move || {
                assert_one_message(isolated(sandbox, &script), &["UDP", "127.0.0.3", "7000", "firewall"])
            });
        }
    });
    assert_nothing_left(&sandbox);
}

#[test]
fn a_threads_program_that_differs_between_machines_is_stopped() {
    let (sandbox, port) = (furnished(), free_ports());
    fs::rename(sandbox.compile("tests/programs/threads/many.c", &["-O0"]), sandbox.path("other")).unwrap();
    sandbox.compile("tests/programs/threads/many.c", &[]);
    let jobs = [(2, "other"), (1, "many"), (0, "many")]
        .map(|(index, program)| machine(&sandbox, port, index, &format!("--key-file key -- ./{program} 4")));
    let [.., first] = jobs.map(|job| job.finish().failure());
    assert!(first.contains("the program differs"), "{first}");
}

#[test]
fn builds_that_differ_in_one_constant_and_have_no_build_id_do_not_run_together() {
    let sandbox = furnished();
    let build = |name, digit| {
        let program = sandbox.compile("tests/programs/threads/many.c", &["-Wl,--build-id=none"]);
        let mut bytes = fs::read(program).unwrap();
        let constant = bytes.windows(8).position(|it| it == b"common.h").unwrap();
        bytes[constant] = digit;
        fs::write(sandbox.path("bytes"), bytes).unwrap();
        sandbox.shell(&format!("install bytes {name}")).finish().success();
    };
    build("one", b'1');
    build("two", b'2');
    for (options, complaint) in [("", "the program differs"), ("--ranks 3", "another build of the program")] {
        let port = free_ports();
        let jobs = [(2, "two"), (1, "one"), (0, "one")].map(|(index, program)| {
            machine(&sandbox, port, index, &format!("--key-file key {options} -- ./{program} 4"))
        });
        let [.., first] = jobs.map(|job| job.finish().failure());
        assert!(first.contains(complaint), "{first}");
    }
}

#[test]
fn a_slow_reader_sees_output_once_though_the_job_restarts_while_it_waits() {
    let (sandbox, (_network, hosts)) = (furnished(), own_addresses(3));
    sandbox.compile("tests/programs/talker.c", &[]);
    let options =
        format!("--name {} --hosts {hosts} --key-file key --on-failure restart", sandbox.job_name());
    let run =
        |index| format!("./lockclock run {options} --checkpoint-every 1s --host-index {index} -- ./talker");
    let reader = "{ until test -e go; do sleep 0.05; done; cat; }";
    let jobs = [0, 1, 2].map(|index| sandbox.shell(&format!("{} | {reader}", run(index))));
    let main = eventually("a checkpoint", || {
        let status =
            sandbox.status().filter(|status| status["restart"]["checkpoints"].as_u64() >= Some(1))?;
        status["nodes"][0]["workers"][0].as_u64()
    });
    signal(main as u32, Signal::KILL);
    eventually("a restart", || jobs[0].stderr().contains("restart 1").then_some(()));
    fs::write(sandbox.path("go"), "").unwrap();
    let lines = jobs.map(|job| job.finish().success().lines().count());
    assert_eq!(lines, [50_000, 0, 0]);
}

/// Starts three machines that have been up for so many days, each in a time namespace.
fn machines_of_ages(sandbox: &Sandbox, hosts: &str, days: [u64; 3], rest: &str) -> [Running; 3] {
    [0, 1, 2].map(|index| {
        let (name, seconds) = (sandbox.job_name(), days[index] * 86_400);
        sandbox.shell(&format!(
            "exec unshare -cT --monotonic {seconds} --boottime {seconds} -f --kill-child ./lockclock run --name {name} \
             --hosts {hosts} --host-index {index} --key-file key --workers-per-node 1 {rest}"
        ))
    })
}

#[test]
fn threads_have_one_monotonic_clock_whenever_their_machines_were_booted() {
    let (sandbox, (_network, hosts)) = (furnished(), own_addresses(3));
    sandbox.compile("tests/programs/threads/deadlines.c", &[]);
    let jobs = machines_of_ages(&sandbox, &hosts, [1, 2, 0], "-- ./deadlines");
    assert_eq!(jobs.map(|job| job.finish().success()).concat(), "one clock\n");
}

#[test]
fn clocks_and_waits_go_on_when_a_restart_moves_threads_to_other_machines() {
    for days in [[2, 1, 0], [0, 1, 2]] {
        let (sandbox, (_network, hosts)) = (furnished(), own_addresses(3));
        sandbox.compile("tests/programs/threads/deadlines.c", &[]);
        let rest = "--on-failure restart --failure-timeout 3s --checkpoint-every 200ms -- ./deadlines again";
        let [first, others @ ..] = machines_of_ages(&sandbox, &hosts, days, rest);
        let checkpoints = || sandbox.status().and_then(|status| status["restart"]["checkpoints"].as_u64());
        await_workers(&sandbox, 7);
        let before = eventually("its checkpoints", checkpoints);
        eventually("two more", || checkpoints().filter(|&count| count >= before + 2));
        drop(first);
        let said = || others.iter().map(Running::stderr).collect::<String>();
        eventually("a restart", || said().contains("going back to checkpoint").then_some(()));
        fs::write(sandbox.path("enough"), "").unwrap();
        assert_eq!(others.map(|job| job.finish().success()).concat(), "one clock\n");
    }
}

#[test]
fn omp_get_max_threads_is_the_same_within_a_region() {
    let (sandbox, (_network, hosts)) = (furnished(), own_addresses(2));
    sandbox.compile("tests/programs/openmp/stride.c", &["-fopenmp"]);
    let jobs = [0, 1].map(|index| {
        let core = "$(grep Cpus_allowed_list /proc/self/status | grep -o '[0-9]*$')";
        let run =
            format!("run --name {} --hosts {hosts} --host-index {index} --key-file key", sandbox.job_name());
        sandbox.shell(&format!("unset OMP_NUM_THREADS; exec taskset -c {core} ./lockclock {run} -- ./stride"))
    });
    assert_eq!(jobs.map(|job| job.finish().success()), ["", ""]);
}

/// A job whose second machine's script runs on until there is a file `stop`, and then fails.
fn with_a_lingering_script(sandbox: &Sandbox) -> [Running; 3] {
    let script = "./counter 5; [ $MACHINE = 1 ] || exit 0; until [ -e stop ]; do sleep 0.05; done; exit 3";
    let port = free_ports();
    let options =
        format!("{HOSTS} --port {port} --key-file key --report report --failure-timeout 5s --ranks 3");
    [0, 1, 2].map(|index| {
        sandbox.shell(&format!(
            "MACHINE={index} exec ./lockclock run {options} --host-index {index} -- sh -c '{script}'"
        ))
    })
}

#[test]
fn every_machine_waits_for_a_ranks_script_and_exits_as_that_did() {
    let sandbox = furnished();
    let jobs = with_a_lingering_script(&sandbox);
    jobs[0].await_output("total 15");
    // Long enough for commands that do not wait to have returned. Those that do pass after any time.
    std::thread::sleep(Duration::from_secs(2));
    stop(&sandbox);
    assert_eq!(jobs.map(|job| job.finish().status.code()), [Some(3); 3]);
    let report: Value = serde_json::from_slice(&fs::read(sandbox.path("report")).unwrap()).unwrap();
    assert_eq!(report["exit_status"], 3);
}
