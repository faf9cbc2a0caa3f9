//! A job that has gone back leaves its script's descriptors where the native program would.

use super::*;

const PROGRAM: &str = "tests/programs/inherited_offsets.c";

/// A child reads the first shot of a list before a checkpoint. The script goes on with `rest`.
fn read_first_shot(second_child: &str, rest: &str) -> (Play, Value) {
    let sandbox = stage_of(PROGRAM);
    let run = format!("./lockclock run --name {} {RESTART} {OFTEN} --rerun-children", sandbox.job_name());
    let job = sandbox.shell(&format!(
        "seq 9 >shots; exec 3<shots; {run} -- ./relapses 'read shot <&3' '{second_child}' & {rest}"
    ));
    await_words(&job, "at one");
    let status = await_checkpoint(&sandbox);
    (Play { job, sandbox }, status)
}

#[test]
fn a_list_that_has_once_moved_while_a_child_ran_is_not_rewound_under_the_script() {
    let rest = "until [ -e go ]; do sleep 0.01; done; read a <&3; echo gone on >&2; wait $! && read b <&3 && echo $a $b";
    let (play, status) = read_first_shot(":", rest);
    // No further checkpoint can be taken.
    signal(status["nodes"][0]["workers"][0].as_u64().unwrap() as u32, Signal::STOP);
    play.open("go");
    await_words(&play.job, "gone on");
    signal(status["nodes"][0]["pid"].as_u64().unwrap() as u32, Signal::KILL);
    await_words(&play.job, "going back");
    play.open("one");
    assert_eq!(play.job.finish().success(), "2 3\n");
}

#[test]
fn it_is_rewound_for_a_child_that_was_still_running() {
    let child = "read shot <&3; echo at two >&2; until [ -e two ]; do sleep 0.01; done; echo $shot";
    let (play, _) = read_first_shot(child, "wait $!");
    play.open("one");
    await_words(&play.job, "at two");
    play.go_back();
    play.await_times("at two", 2);
    play.open("two");
    assert_eq!(play.job.finish().success(), "2\n");
}

/// Gives what starts the script of one of three machines. That has `RUN` for the command.
fn machines(sandbox: &Sandbox, checkpoints: &str) -> impl Fn(u32, &str) -> Running {
    let name = sandbox.job_name();
    sandbox.write_key("key", format!("the key of {name}"));
    // No other test is dealt this port meanwhile.
    let claim = std::net::TcpListener::bind("127.0.37.9:0").unwrap();
    move |index, script| {
        let hosts = format!("127.0.37.1,127.0.37.2,127.0.37.3 --port {}", claim.local_addr().unwrap().port());
        let options = format!("--host-index {index} --rejoin --key-file key --name {name} {checkpoints}");
        let run = format!("./lockclock run --hosts {hosts} {options} --on-failure restart -- ./relapses");
        sandbox.shell(&script.replace("RUN", &run))
    }
}

/// Loses the first machine when the program is at its gate, after a checkpoint unless there are none.
fn lose(first: Running, sandbox: &Sandbox, checkpoints: &str, others: &[Running]) {
    await_words(&first, "at one");
    if checkpoints.starts_with(OFTEN) {
        await_checkpoint(sandbox);
    }
    drop(first);
    eventually("a restart", || others.iter().any(|it| it.stderr().contains("going back")).then_some(()));
}

/// Runs a job whose first machine is lost and comes back, with its two scripts and that of the others.
fn move_main(checkpoints: &str, [before, after, elsewhere]: [&str; 3]) -> Sandbox {
    let sandbox = stage_of(PROGRAM);
    let start = machines(&sandbox, checkpoints);
    let (lost, others) = (start(0, before), [1, 2].map(|index| start(index, elsewhere)));
    lose(lost, &sandbox, checkpoints, &others);
    let first = start(0, after);
    await_words(&first, "running without this machine");
    fs::write(sandbox.path("one"), "").unwrap();
    others.into_iter().chain([first]).for_each(|it| drop(it.finish().success()));
    drop(start);
    sandbox
}

#[test]
fn a_worker_that_has_moved_stops_before_it_uses_its_scripts_offset() {
    for (checkpoints, left) in [(OFTEN, "first\n"), (NEVER, "")] {
        for (variable, ranks) in [("", ""), ("HAS_RANKS=1", " --ranks 2")] {
            let (sandbox, options) = (stage_of(PROGRAM), format!("{checkpoints}{ranks}"));
            let start = machines(&sandbox, &options);
            let [first, others @ ..] =
                [0, 1, 2].map(|index| start(index, &format!("{variable} exec RUN 3<>table")));
            lose(first, &sandbox, checkpoints, &others);
            fs::write(sandbox.path("one"), "").unwrap();
            let ends = others.map(Running::finish);
            assert!(ends.iter().all(|it| it.status.code() == Some(70)), "{options}");
            assert!(ends.iter().any(|it| it.stderr.contains("open that with >>")), "{options}");
            assert_eq!(fs::read_to_string(sandbox.path("table")).unwrap(), left, "{options}");
        }
    }
}

#[test]
fn but_it_goes_on_in_a_file_that_is_open_for_appending() {
    for checkpoints in [OFTEN, NEVER] {
        let plain = "exec RUN 3>>table";
        let sandbox = move_main(checkpoints, [plain, "exec 3>>table; RUN && echo end >&3", plain]);
        let table = fs::read_to_string(sandbox.path("table")).unwrap();
        assert_eq!(table, "first\nsecond\nend\n", "{checkpoints}");
    }
}

#[test]
fn if_files_are_trusted_the_first_machines_script_goes_on_where_main_has_ended_on_another() {
    for checkpoints in [OFTEN, NEVER] {
        let plain = "LOCKCLOCK_TRUST_FILES=1 exec RUN 3<>table";
        let after = "exec 3<>table; LOCKCLOCK_TRUST_FILES=1 RUN && echo end >&3";
        let sandbox = move_main(checkpoints, [plain, after, plain]);
        let table = fs::read_to_string(sandbox.path("table")).unwrap();
        assert_eq!(table, "first\nsecond\nend\n", "{checkpoints}");
    }
}

#[test]
fn and_where_the_first_of_several_ranks_has() {
    for checkpoints in [OFTEN, NEVER] {
        let plain = "LOCKCLOCK_TRUST_FILES=1 HAS_RANKS=1 exec RUN 3<>table";
        let after = "exec 3<>table; LOCKCLOCK_TRUST_FILES=1 HAS_RANKS=1 RUN && echo end >&3";
        let sandbox = move_main(&format!("{checkpoints} --ranks 2"), [plain, after, plain]);
        let table = fs::read_to_string(sandbox.path("table")).unwrap();
        assert_eq!(table, "first\nsecond\nend\n", "{checkpoints}");
    }
}

#[test]
fn but_not_in_a_list_that_has_moved_only_while_a_child_ran() {
    let run = "RUN 'touch started; until [ -e taken ]; do sleep 0.01; done' :";
    let read = "until [ -e started ]; do sleep 0.01; done; read a <&3; touch taken";
    let before = format!("seq 3 > shots; exec 3< shots; ({read}) & exec {run}");
    let after = format!("exec 3< shots; read a <&3; read b <&3; {run}; cat <&3 > rest");
    let sandbox = move_main(OFTEN, [&before, &after, &format!("exec {run}")]);
    assert_eq!(fs::read_to_string(sandbox.path("rest")).unwrap(), "3\n");
}

/// The first machine hears nothing of the others, so the test adds what `main` would have added there.
#[test]
fn a_first_machine_that_leaves_the_job_has_its_script_go_on_at_the_end_of_a_table() {
    for opening in ["3>", "3<>"] {
        let sandbox = stage_of(PROGRAM);
        let start = machines(&sandbox, NEVER);
        let run = "env --default-signal=QUIT RUN & echo $! >pid; wait";
        let first = start(
            0,
            &format!(
                "ulimit -c 0; exec {opening}table 4<>list 5>spare; {run}; echo end >&3; cat <&4; echo new >&5"
            ),
        );
        let others = [1, 2].map(|index| start(index, "exec RUN 3<>table 4<>list"));
        await_words(&first, "at one");
        let pid = eventually("its id", || fs::read_to_string(sandbox.path("pid")).ok()?.trim().parse().ok());
        others.iter().for_each(|it| signal(it.pid(), Signal::STOP));
        sandbox.shell("echo second >>table; echo unused >>list; echo old >>spare").finish().success();
        signal(pid, Signal::QUIT);
        assert_eq!(first.finish().success(), "unused\n");
        assert_eq!(fs::read_to_string(sandbox.path("table")).unwrap(), "first\nsecond\nend\n");
        assert_eq!(fs::read_to_string(sandbox.path("spare")).unwrap(), "new\n");
    }
}
