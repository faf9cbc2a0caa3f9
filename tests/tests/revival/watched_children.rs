//! What a child does is seen, under `--rerun-children` and once the program has lost its process id. None of it takes a privilege.

use super::*;

const RERUN: &str = "--checkpoint-every 1h --rerun-children";

/// Starts a job that takes these `steps` of `commands.c`. Its `script` has `RUN` for the command.
fn start(script: &str, options: &str, steps: &[&str]) -> Play {
    let sandbox = stage_of("tests/programs/commands.c");
    fs::write(sandbox.path("steps"), steps.join("\n")).unwrap();
    if script.contains("listened_to") {
        sandbox.compile("tests/programs/listened_to.c", &[]);
    }
    let run = format!("./lockclock run --name {} {RESTART} {options} -- ./relapses", sandbox.job_name());
    Play { job: sandbox.shell(&script.replace("RUN", &run)), sandbox }
}

/// The same, and returns at its gate `one`.
fn play(script: &str, options: &str, steps: &[&str]) -> Play {
    let play = start(script, options, steps);
    await_words(&play.job, "at one");
    play
}

fn finish(play: Play) -> (lockclock_tests::Finished, Sandbox) {
    play.open("one");
    (play.job.finish(), play.sandbox)
}

#[test]
fn an_input_of_a_child_that_a_rank_has_forked_must_be_the_same() {
    let play = play("echo 1500 > model; exec RUN", &format!("{RERUN} --ranks 1"), &["fork model", "at one"]);
    fs::write(play.sandbox.path("model"), "3000").unwrap();
    play.assert_cannot_go_back("model has changed");
}

#[test]
fn so_must_one_that_a_child_has_moved() {
    let steps = ["run mv shot taken", "show taken", "at one"];
    play("echo 1 > shot; exec RUN", RERUN, &steps).assert_cannot_go_back("shot has changed");
}

#[test]
fn a_loop_that_removes_or_renames_what_its_children_make_goes_back() {
    for end in ["remove result", "keep kept-N"] {
        let turns =
            ["1", "22", "333"].map(|it| format!("run echo N > result\nshow result\n{end}").replace('N', it));
        let play = play("exec RUN", RERUN, &[&turns.join("\n"), "at one"]);
        play.go_back();
        assert_eq!(finish(play).0.success(), "1\n22\n333\n");
    }
}

#[test]
fn what_a_child_has_half_made_is_not_taken_for_done() {
    let play = play("exec RUN", RERUN, &["unless made", "show made"]);
    play.go_back();
    assert_eq!(finish(play).0.success(), "whole\n");
}

#[test]
fn nor_is_it_after_another_child_has_run() {
    let play = play("exec RUN", RERUN, &["run :", "unless made", "show made"]);
    play.go_back();
    assert_eq!(finish(play).0.success(), "whole\n");
}

#[test]
fn a_child_finds_nothing_that_later_children_had_made() {
    let steps = [
        "run mkdir parts; echo 1 > parts/1; echo a > p1; cat parts/* p? > sum",
        "run echo 2 > parts/2; mkdir draft; echo b > draft/p; mv draft/p p2; mv draft parts/3",
        "at one",
        "show sum",
    ];
    let play = play("exec RUN", RERUN, &steps);
    play.go_back();
    play.await_times("at one", 2);
    play.go_back();
    let (finished, sandbox) = finish(play);
    assert_eq!(finished.success(), "1\na\n");
    assert_eq!(sandbox.shell("find . -name '*aside*'; ls parts").finish().success(), "1\n2\n3\n");
}

#[test]
fn an_older_file_that_a_child_has_half_replaced_is_shown_as_it_was() {
    let tool =
        "renew echo half > table; echo at one >&2; until [ -e one ]; do sleep 0.02; done; echo whole > table";
    let steps = ["run echo > result", "keep kept", tool, "show table"];
    let play = play("touch -d @0 table; exec RUN", RERUN, &steps);
    play.go_back();
    assert_eq!(finish(play).0.success(), "whole\n");
}

#[test]
fn a_log_that_a_child_has_begun_by_appending_stays_where_it_is() {
    let tool = "run echo own >> log; echo at one >&2; until [ -e one ]; do sleep 0.02; done";
    let play = play("exec RUN", RERUN, &[tool]);
    play.sandbox.shell("echo other >> log").finish().success();
    play.go_back();
    let (finished, sandbox) = finish(play);
    finished.success();
    assert_eq!(fs::read_to_string(sandbox.path("log")).unwrap(), "own\nother\nown\n");
}

/// What a child does to wait at the gate `one`.
const WAIT: &str = "echo at one >&2; until [ -e one ]; do sleep 0.02; done";

#[test]
fn what_another_program_has_added_to_a_running_childs_new_file_stays_in_it() {
    let tools =
        ["[ -e list ] || echo own > list", "(set -C; echo own > list)", "echo own > draft; mv draft list"];
    for (options, tool) in tools.map(|it| ("", it)).into_iter().chain([("--data data", tools[0])]) {
        let play = play("exec RUN", &format!("{RERUN} {options}"), &[&format!("run {tool}; {WAIT}")]);
        let list = play.sandbox.path("list");
        play.sandbox.shell("echo other >> list").finish().success();
        play.kill_a_node();
        let (finished, _sandbox) = (play.job.finish(), play.sandbox);
        assert!(finished.failure().contains("list since a child made it"), "{tool}");
        assert_eq!(fs::read_to_string(list).unwrap(), "own\nother\n");
    }
}

#[test]
fn nor_does_it_become_the_childs_when_that_adds_more() {
    let tool = format!("run echo own > list; {WAIT}; echo more >> list");
    let play = play("exec RUN", RERUN, &[&tool, "at two"]);
    play.sandbox.shell("echo other >> list").finish().success();
    play.open("one");
    await_words(&play.job, "at two");
    play.assert_cannot_go_back("list after another program had");
}

#[test]
fn a_childs_own_later_writes_are_not_taken_for_another_programs() {
    let tools = [
        "echo 1 > made; echo 2 >> made",
        "exec 3> made; (echo 1 >&3); exec 4>&3 3>&-; : < steps; echo 2 >&4",
        "({ echo 1; until [ -e parted ]; do sleep 0.02; done; echo 2; : > done; } &) > made; : > parted; until [ -e done ]; do sleep 0.02; done",
        "seq 2 > made; touch -c -d tomorrow made; chmod 600 made",
        "seq 2 > plain; gzip plain; gunzip < plain.gz > copy; mkdir -p a/b; cp -p copy a/b; mv a/b/copy made",
    ];
    for tool in tools {
        let play =
            play("exec RUN", RERUN, &[&format!("run [ -e made ] && exit 1; {tool}; {WAIT}"), "show made"]);
        play.go_back();
        assert_eq!(finish(play).0.success(), "1\n2\n", "{tool}");
    }
}

#[test]
fn a_scratch_file_of_a_child_that_is_cut_short_is_left_as_a_crash_leaves_it() {
    let tool = format!("run scratch=$(mktemp); echo half > $scratch; {WAIT}; rm $scratch");
    let play = play("mkdir scratch; TMPDIR=$PWD/scratch exec RUN", RERUN, &[&tool]);
    play.go_back();
    let (finished, sandbox) = finish(play);
    finished.success();
    assert_eq!(sandbox.shell("find . -name '*aside*'; cat scratch/*").finish().success(), "half\n");
}

/// Its second run finds a table that is newer than its source.
#[test]
fn an_older_file_that_a_child_has_half_renewed_is_not_used() {
    let (half, whole) = (format!("echo half > table; {WAIT}; echo whole >> table"), "[ table -nt steps ] ||");
    let scenes = [
        (format!("run {whole} {{ {half}; }}"), "run echo used"),
        (format!("run {whole} {{ rm table; {half}; }}"), "show table"),
        (format!("run [ -s table ] || {{ echo half >> table; {WAIT}; }}"), "run echo used"),
    ];
    for (tool, usage) in scenes {
        let play = play("touch -d @0 table; exec RUN", RERUN, &[&tool, usage]);
        play.go_back();
        let finished = finish(play).0;
        assert_eq!(finished.stdout, "");
        assert!(finished.failure().contains("table may be half written"), "{tool}");
    }
}

#[test]
fn but_one_that_it_writes_again_is() {
    let tool = format!("run cp new table; echo more >> log; : >> lock; {WAIT}");
    let script = "echo whole > new; touch -d @0 table log lock; exec RUN";
    let play = play(script, RERUN, &["run test -e lock", &tool, "show table"]);
    play.go_back();
    assert_eq!(finish(play).0.success(), "whole\n");
}

#[test]
fn a_file_that_the_program_and_its_children_fill_by_turns_is_made_again() {
    let slow = "into echo 1; echo at one >&2; until [ -e one ]; do sleep 0.02; done; echo 2";
    let scenes: [(&[&str], &str); 6] = [
        (&[slow, "show result"], "1\n2\n"),
        (&["into echo 1", "show result", "into echo 22", "add 3", "at one", "show result"], "1\n22\n3\n"),
        (&["into echo 1", "keep kept", "at one", "show kept"], "1\n"),
        (&["into echo 1", "show result", "remove result", "at one"], "1\n"),
        (&["write 1", "remove result", "run echo 2 > result", "at one", "show result"], "2\n"),
        (&["run echo 1 > result", "write 22", "run echo 333 > result", "at one", "show result"], "333\n"),
    ];
    for (script, (steps, output)) in
        ["exec RUN", "seq 3000 > result; exec RUN"].into_iter().flat_map(|it| scenes.map(|scene| (it, scene)))
    {
        let play = play(script, RERUN, steps);
        play.go_back();
        assert_eq!(finish(play).0.success(), output, "{script}: {steps:?}");
    }
}

#[test]
fn what_such_a_file_held_before_comes_back() {
    for steps in [["into echo new", "add more"], ["remove result", "run echo new > result"]] {
        let play = play(
            "seq 3000 | tee old > result; exec RUN",
            RERUN,
            &["run cmp old result", steps[0], steps[1], "at one"],
        );
        play.go_back();
        finish(play).0.success();
    }
}

#[test]
fn but_not_over_what_another_program_has_added_since_the_child_ended() {
    let play = play("exec RUN", RERUN, &["into echo own", "at one"]);
    play.sandbox.shell("echo other >> result").finish().success();
    play.assert_cannot_go_back("another program has added to");
}

#[test]
fn a_childs_file_that_another_program_has_added_to_stays_where_it_is() {
    let play = play("exec RUN", RERUN, &["mkdir new", "run echo own >> new/table", "at one"]);
    play.sandbox.shell("echo other >> new/table").finish().success();
    play.go_back();
    let (finished, sandbox) = finish(play);
    finished.success();
    assert_eq!(fs::read_to_string(sandbox.path("new/table")).unwrap(), "own\nother\nown\n");
}

#[test]
fn what_a_child_has_taken_from_an_inherited_pipe_is_not_gone_back_over() {
    for command in ["run read shot <&3", "run head -c 2 /dev/fd/3"] {
        play("exec RUN 3< <(seq 9)", RERUN, &[command, "at one"])
            .assert_cannot_go_back("inherited descriptor 3");
    }
}

#[test]
fn nor_is_a_child_that_could_not_be_watched() {
    play("exec ./listened_to RUN", RERUN, &["run cat steps", "at one"])
        .assert_cannot_go_back("could not be watched");
}

#[test]
fn a_child_that_outlives_the_job_can_still_open_files() {
    let late = "run (until [ -e one ]; do : > busy; rm busy; done; cp steps draft && mv draft copy) > /dev/null 2>&1 &";
    for options in ["", "--data data"] {
        let Play { job, sandbox } = start("exec RUN", &format!("{RERUN} {options}"), &[late]);
        eventually("the command to end", || (!is_alive(job.pid())).then_some(()));
        fs::write(sandbox.path("one"), "").unwrap();
        eventually("the child's copy", || sandbox.path("copy").exists().then_some(()));
        job.finish().success();
    }
}

/// Without `SA_RESTART`, about one `cd` in 200 failed.
#[test]
fn the_end_of_a_background_command_fails_no_call_of_its_shell() {
    let script = "run for i in $(seq 200); do true & for j in 1 2 3 4 5; do cd . && set step* && [ $1 = steps ] || exit; done; done; wait";
    start("exec RUN", RERUN, &[script]).job.finish().success();
}

#[test]
fn a_setuid_program_is_not_run_without_its_privilege() {
    let finished = start("exec RUN", RERUN, &["run su --version"]).job.finish();
    assert_eq!(finished.stdout, "");
    assert!(finished.failure().contains("su, which needs privileges"));
}

#[test]
fn a_childs_signal_reaches_the_program_by_the_id_that_it_has_lost() {
    for (options, way) in [(OFTEN, "run"), (RANK, "run"), (&format!("{OFTEN} --count-main"), "thread")] {
        let steps = ["id", "at one", &format!("{way} kill -USR1 $ID"), "signal", "run echo right"];
        play("exec RUN", options, &steps).go_back_to_a_checkpoint().assert_right();
    }
}

#[test]
fn any_other_use_of_that_id_stops_the_job() {
    for command in
        ["run test -e /proc/$ID/status || :", "run ps -p $ID || :", "run taskset -p $ID || :", "run ls /proc"]
    {
        let play = play("exec RUN", OFTEN, &["id", "at one", command]).go_back_to_a_checkpoint();
        assert!(finish(play).0.failure().contains("which the program was before it went back"), "{command}");
    }
}

#[test]
fn a_child_may_still_read_the_rest_of_proc_and_list_it_if_trusted() {
    for (script, command) in
        [("exec RUN", "lscpu; ls /proc/self/"), ("LOCKCLOCK_TRUST_FILES=1 exec RUN", "ps -e")]
    {
        let steps = ["id", "at one", &format!("run ({command}) > /dev/null && echo right")];
        play(script, OFTEN, &steps).go_back_to_a_checkpoint().assert_right();
    }
}

#[test]
fn a_child_is_shown_the_old_inode_of_a_file_that_has_come_back() {
    let look = "run for it in $(stat -c %i task) $(stat -c %i - < task) $(ls -i task) $(find . -name task -printf %i); do echo $it; done";
    let script = "echo 1 > task; stat -c %i task > inode; exec RUN";
    let options = format!("{RERUN} --data data");
    let sandbox = play(script, &options, &["at one", look, "remove task", "at two"]).adjourn();
    let play = Play::resume(sandbox, &options, "");
    // While this is open, its copy cannot get the same inode.
    let _held = fs::File::open(play.sandbox.path("task")).unwrap();
    play.open("one");
    await_words(&play.job, "at two");
    play.go_back();
    play.open("two");
    let (finished, sandbox) = finish(play);
    let inode = fs::read_to_string(sandbox.path("inode")).unwrap();
    assert_eq!(finished.success(), format!("{inode}{inode}{inode}task\n{inode}"));
}

#[test]
fn devito_goes_back_while_its_compiler_runs() {
    let python =
        std::env::var("DEVITO_PYTHON").unwrap_or("a Python with Devito, named by DEVITO_PYTHON".into());
    if !lockclock_tests::installed(&[&python]) {
        return;
    }
    let sandbox = Sandbox::new();
    sandbox.install_compiler();
    fs::copy(lockclock_tests::repository().join("examples/devito/shot.py"), sandbox.path("shot.py")).unwrap();
    // It waits once it has linked the kernel, and before Devito has been told so.
    let compiler = r#"#!/bin/sh
        "$(dirname "$0")/lockclock-cc" "$@" || exit
        case "$*" in *-shared*) touch "$(dirname "$0")/linked"; until [ -e "$(dirname "$0")/one" ]; do sleep 0.05; done; esac"#;
    sandbox.shell(&format!("cat > slow-gcc <<'END'\n{compiler}\nEND\nchmod +x slow-gcc")).finish().success();
    let start = |folder: &str, run: &str| {
        let variables =
            format!("TMPDIR=$PWD/{folder} CC=$PWD/slow-gcc DEVITO_LANGUAGE=openmp OMP_NUM_THREADS=3");
        sandbox.shell(&format!("mkdir {folder}; {variables} exec {run} {python} shot.py 48 80"))
    };
    let job = start("own", &format!("./lockclock run --name {} {RESTART} {RERUN} --", sandbox.job_name()));
    job.eventually("the compiler", || sandbox.path("linked").exists().then_some(()));
    signal(
        await_restart_status(&sandbox, |_| true)["nodes"][1]["pid"].as_u64().unwrap() as u32,
        Signal::KILL,
    );
    await_words(&job, "restart 1:");
    fs::write(sandbox.path("one"), "").unwrap();
    let finished = job.finish();
    assert!(!finished.stderr.contains("remove it"), "{finished:?}");
    assert_eq!(finished.success(), start("native", "").finish().success());
}
