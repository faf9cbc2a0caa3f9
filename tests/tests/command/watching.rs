//! `status`, `top`, `metrics`, `doctor`, and a stuck job's own account of itself.

use crate::support::*;
use lockclock_tests::{Running, Sandbox, Signal, eventually, installed, is_alive, signal};
use std::io::{self, Write};
use std::net::TcpStream;

fn counting(sandbox: &Sandbox) -> Running {
    sandbox.start(&format!("run --name {} --nodes 4 --ranks 8 -- ./counter stop", sandbox.job_name()))
}

#[test]
fn status_names_every_process_even_while_a_node_is_stopped() {
    let sandbox = furnished();
    let job = counting(&sandbox);
    let first = node_pid(&await_workers(&sandbox, 8), 0);
    signal(first, Signal::STOP);
    let status = sandbox.status().unwrap();
    assert!(status["under_replicated"].as_u64() > Some(0));
    for (slot, node) in status["nodes"].as_array().unwrap().iter().enumerate() {
        assert_eq!((&node["id"], &node["host"]), (&slot.into(), &format!("127.0.0.{}", slot + 1).into()));
        let workers = node["workers"].as_array().unwrap();
        assert!(workers.len() == 2 && workers.iter().all(|pid| is_alive(pid.as_u64().unwrap() as u32)));
    }
    assert!(sandbox.run(&format!("status --name {}", sandbox.job_name())).success().contains("silent"));
    signal(first, Signal::CONT);
    stop(&sandbox);
    job.finish().success();
}

#[test]
fn a_deadlock_is_shown_and_then_stopped() {
    let sandbox = furnished();
    let name = sandbox.job_name();
    let job = sandbox.start(&format!("run --name {name} --ranks 4 -- ./trouble embrace"));
    let explains = |text: &str| {
        let lines = [
            "rank 0 holds 0x200000000000 and waits for lock 0x200000000028, held by rank 1",
            "rank 1 holds 0x200000000028 and waits for lock 0x200000000000, held by rank 0",
            "rank 2, rank 3 wait at a barrier",
        ];
        lines.iter().all(|line| text.contains(line))
    };
    eventually("status to show it", || {
        explains(&sandbox.run(&format!("status --name {name}")).stdout).then_some(())
    });
    let message = job.finish().failure();
    assert!(message.contains("deadlock") && explains(&message), "{message}");
}

#[test]
fn a_deadlock_is_stopped_on_every_machine() {
    let (sandbox, port) = (furnished(), free_ports());
    let options =
        format!("--hosts 127.0.0.1,127.0.0.2 --port {port} --key-file key --ranks 2 -- ./trouble embrace");
    for job in [0, 1].map(|index| sandbox.start(&format!("run --host-index {index} {options}"))) {
        assert!(job.finish().failure().contains("held by rank 1"));
    }
}

#[test]
fn neither_a_wait_with_a_deadline_nor_an_allowed_deadlock_is_stopped() {
    let sandbox = furnished();
    let allowed = sandbox.start("run --ranks 3 --allow-deadlock -- ./trouble embrace");
    sandbox.run("run --ranks 3 -- ./trouble embrace 18").success();
    assert!(is_alive(allowed.pid()), "{}", allowed.stderr());
}

#[test]
fn top_shows_a_job_in_a_real_terminal() {
    if !installed(&["tmux"]) {
        return;
    }
    let sandbox = furnished();
    let job = counting(&sandbox);
    await_workers(&sandbox, 8);
    let tmux = |command: &str| {
        sandbox.shell(&format!("SHELL=/bin/sh tmux -u -S ./tmux {command}")).finish().success()
    };
    let shows = |words: &[&str]| {
        let screen = tmux("capture-pane -p");
        words.iter().all(|word| screen.contains(word)).then_some(())
    };
    tmux(&format!(
        "new -d -x 100 -y 32 './lockclock top --name {}; echo left with $?; timeout 300 cat'",
        sandbox.job_name()
    ));
    let panels = ["4 of 4 nodes up", "sections/s", "acquire", "replication", "counter.c:", "3 127.0.0.4"];
    eventually("every panel", || shows(&panels));
    tmux("resize-window -x 12 -y 3 \\; resize-window -x 100 -y 32");
    eventually("the panels again", || shows(&panels));
    tmux("send-keys q");
    eventually("top to leave", || shows(&["left with 0"]));
    tmux("kill-server");
    stop(&sandbox);
    job.finish().success();
}

#[test]
fn metrics_are_served_over_http() {
    let (sandbox, port) = (furnished(), free_ports());
    let _job = counting(&sandbox);
    await_workers(&sandbox, 8);
    let name = sandbox.job_name();
    let listen = |port| format!("metrics --name {name} --listen 127.0.0.1:{port}");
    assert!(sandbox.run(&listen(port)).failure().contains("needs --token-file, or --open"));
    sandbox.write_key("token", "sixteen-characters\n");
    let _servers = [(port, "--token-file token"), (port + 1, "--open")]
        .map(|(port, option)| sandbox.start(&format!("{} {option}", listen(port))));
    let get = |port: u16, header: &str| {
        let mut stream = eventually("the server", || TcpStream::connect(("127.0.0.1", port)).ok());
        stream.write_all(format!("GET /metrics HTTP/1.0\r\n{header}\r\n").as_bytes()).unwrap();
        io::read_to_string(stream).unwrap()
    };
    for header in ["", "Authorization: Bearer sixteen-character\r\n"] {
        let page = get(port, header);
        assert!(page.starts_with("HTTP/1.0 401") && !page.contains("lockclock_"), "{page}");
    }
    assert!(get(port + 1, "").contains("lockclock_sections_total"));
    let page = get(port, "Authorization: Bearer sixteen-characters\r\n");
    for line in [
        "# TYPE lockclock_sections_total counter\n".into(),
        format!("lockclock_node_workers{{name=\"{name}\",node=\"3\",host=\"127.0.0.4\"}} 2\n"),
        format!("lockclock_wait_seconds_bucket{{name=\"{name}\",kind=\"acquire\",le=\"+Inf\"}} "),
    ] {
        assert!(page.contains(&line), "no {line} in {page}");
    }
}

#[test]
fn the_doctor_passes_this_machine_and_finds_what_is_taken_from_it() {
    let sandbox = Sandbox::new();
    let port = free_ports();
    assert!(sandbox.run(&format!("doctor --port {port}")).success().ends_with("Jobs will run.\n"));
    let finished = sandbox
        .shell(&format!("rm liblockclock.so; ulimit -n 200; ./lockclock doctor --port {port}"))
        .finish();
    assert!(
        finished.stdout.contains("FAULT library") && finished.stdout.contains("ulimit -H -n"),
        "{finished:?}"
    );
    finished.failure();
}

#[test]
fn the_log_has_the_chosen_modules_of_every_process_and_is_off_unless_asked_for() {
    let sandbox = furnished();
    let run = |choice: &str| {
        sandbox.shell(&format!("LOCKCLOCK_LOG={choice} ./lockclock run --ranks 3 -- ./counter 5")).finish()
    };
    assert_eq!(run("").stderr, "");
    let chosen = run("info,lockclock_protocol::lock=debug");
    for words in
        ["INFO  launcher lockclock::launch", "node 2 lockclock_node", "raft: became leader", "granting"]
    {
        assert!(chosen.stderr.contains(words), "no {words:?} in {}", chosen.stderr);
    }
    assert!(chosen.stderr.lines().all(|line| !line.contains("DEBUG") || line.contains("protocol::lock")));
    assert_eq!(chosen.success(), "total 15\n");
    assert_one_message(run("loud"), &["LOCKCLOCK_LOG=loud", "debug"]);
}
