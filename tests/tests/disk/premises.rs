//! `--resume` never mixes two times: of a program's scripts, inputs and variables, or of its files.

use crate::stoppable::{NO_CHECKPOINTS, Stoppable, assert_stopped_at, black_out};
use lockclock_tests::{Running, Sandbox, Signal, installed, signal};

const SCRIPT: &str = r#"
import os, sys, time, model
shot, depth = os.environ["SHOT"], open(sys.argv[1]).read().strip()
open(sys.argv[2], "w").write("begun")
os.write(2, b"resting\n")
while not os.path.exists("go"):
    time.sleep(0.02)
print(shot, depth, model.VELOCITY * 1)
"#;

fn start(sandbox: &Sandbox, variables: &str, options: &str) -> Running {
    sandbox.shell(&format!(
        "exec env {variables} ./lockclock run --name {} --on-failure restart --failure-timeout 30s --data data \
         {NO_CHECKPOINTS} {options} -- /usr/bin/python3 shot.py depth result",
        sandbox.job_name()
    ))
}

fn stop(job: Running, checkpoint: u32) {
    signal(job.pid(), Signal::TERM);
    assert_stopped_at(job.finish(), checkpoint);
}

#[test]
fn a_changed_script_module_input_or_variable_is_named() {
    if !installed(&["/usr/bin/python3"]) {
        return;
    }
    let sandbox = Sandbox::new();
    let shell = |script: &str| sandbox.shell(script).finish().success();
    shell(&format!(
        "cat > shot.py <<'END'\n{SCRIPT}\nEND\necho VELOCITY = 1500 > model.py; echo 40 > depth
        /usr/bin/python3 -m py_compile model.py"
    ));
    let job = start(&sandbox, "SHOT=1 LOGIN_NUMBER=1", "");
    job.eventually("the program to rest", || job.stderr().contains("resting").then_some(()));
    stop(job, 1);
    shell("touch go");
    for (file, edit) in [("shot.py", "s/[*] 1/* 2/"), ("model.py", "s/15/25/"), ("depth", "s/4/5/")] {
        shell(&format!("sed -i.old '{edit}' {file}"));
        let said = start(&sandbox, "SHOT=1", "--resume").finish().failure();
        assert!(said.contains(&format!("{file} has changed since the program read it")), "{said}");
        shell(&format!("cp {file}.old {file}"));
    }
    for variables in ["SHOT=2", ""] {
        let said = start(&sandbox, variables, "--resume").finish().failure();
        assert!(said.contains("the variable SHOT is not as it was"), "{said}");
    }
    // The files have other times now. The program has no use for one variable, and the other is the session's.
    let job = start(&sandbox, "SHOT=1 LOGIN_NUMBER=2 TERM=other", "--resume");
    assert_eq!(job.finish().success(), "1 40 1500\n");
}

#[test]
fn a_backup_is_not_resumed_with_a_file_that_has_since_been_changed_in_place() {
    let job = Stoppable::stopped("20");
    job.shell("cp -a data backup; cp -r cluster files");
    job.assert_resumes("");
    job.shell("rm -r data; mv backup data; mv cluster/table later; rm cluster/*; cp files/* cluster; cp later cluster/table");
    job.assert_refused("--resume", "table has been modified since the checkpoint");
    job.shell("cp files/table cluster");
    job.assert_resumes("");
}

fn stopped_script(script: &str, setup: &str, variables: &str) -> Sandbox {
    stopped_after(script, setup, variables, "true")
}

/// A job of the script that has begun after `setup`, and has been stopped after `change`.
fn stopped_after(script: &str, setup: &str, variables: &str, change: &str) -> Sandbox {
    stopped_with("", script, setup, variables, change)
}

/// The same for a job whose children are watched.
fn watched(script: &str, setup: &str, change: &str) -> Sandbox {
    stopped_with("--rerun-children", script, setup, "SHOT=1", change)
}

fn stopped_with(options: &str, script: &str, setup: &str, variables: &str, change: &str) -> Sandbox {
    let sandbox = Sandbox::new();
    let files = format!("cat > shot.py <<'END'\n{script}\nEND\necho VELOCITY = 1500 > model.py; {setup}");
    sandbox.shell(&files).finish().success();
    let job = start(&sandbox, variables, options);
    job.eventually("the program to rest", || job.stderr().contains("resting").then_some(()));
    sandbox.shell(change).finish().success();
    signal(job.pid(), Signal::TERM);
    let finished = job.finish();
    assert_eq!(finished.status.code(), Some(143), "{finished:?}");
    sandbox.shell("touch go").finish().success();
    sandbox
}

#[test]
fn a_turned_link_is_named_but_no_variable_that_is_only_a_word_of_the_interpreter() {
    if !installed(&["/usr/bin/python3"]) {
        return;
    }
    let sandbox = stopped_script(SCRIPT, "echo 40 > old; echo 50 > new; ln -s old depth", "SHOT=1 LESS=-R");
    sandbox.shell("ln -sf new depth").finish().success();
    let said = start(&sandbox, "SHOT=1", "--resume").finish().failure();
    assert!(said.contains("depth has changed since the program read it"), "{said}");
    sandbox.shell("ln -sf old depth").finish().success();
    assert_eq!(start(&sandbox, "SHOT=1", "--resume").finish().success(), "1 40 1500\n");
}

#[test]
fn the_jobs_own_child_may_have_changed_an_input() {
    if !installed(&["/usr/bin/python3"]) {
        return;
    }
    for edit in ["sed -i s/4/5/ depth", "echo 50 > depth"] {
        let script = SCRIPT.replace("os.write(2", &format!("os.system('{edit}')\nos.write(2"));
        let unwatched = stopped_script(&script, "echo 40 > depth", "SHOT=1");
        assert!(start(&unwatched, "SHOT=1", "--resume").finish().failure().contains("depth has changed"));
        let sandbox = watched(&script, "echo 40 > depth", "true");
        sandbox.shell("echo 60 > depth").finish().success();
        let said = start(&sandbox, "SHOT=1", "--resume").finish().failure();
        assert!(said.contains("depth has changed since the program read it"), "{said}");
        sandbox.shell("echo 50 > depth").finish().success();
        assert_eq!(start(&sandbox, "SHOT=1", "--resume").finish().success(), "1 40 1500\n");
    }
}

#[test]
fn a_backup_may_keep_only_the_seconds_of_a_large_files_time() {
    if !installed(&["/usr/bin/python3"]) {
        return;
    }
    let sandbox =
        stopped_script(&SCRIPT.replace(r#""begun""#, r#""begun" * 100000"#), "echo 40 > depth", "SHOT=1");
    sandbox.shell("tar -H gnu -cf all.tar data result; touch -d tomorrow result").finish().success();
    let said = start(&sandbox, "SHOT=1", "--resume").finish().failure();
    assert!(said.contains("result has been modified since the checkpoint"), "{said}");
    sandbox.shell("rm -r data result; tar -xf all.tar").finish().success();
    assert_eq!(start(&sandbox, "SHOT=1", "--resume").finish().success(), "1 40 1500\n");
}

#[test]
fn a_job_keeps_its_stack_limit_whatever_the_shell_has_that_resumes_it() {
    let job = Stoppable::new("20");
    let start = |limit: &str, options: &str| {
        job.sandbox
            .shell(&format!("cd cluster; ulimit -S -s {limit}; exec {} >> output", job.command(options)))
    };
    let first = start("unlimited", NO_CHECKPOINTS);
    job.await_rest(&first);
    stop(first, 1);
    job.shell("touch go");
    start("8192", "--resume").finish().success();
    job.shell("diff -r native cluster");
}

#[test]
fn no_output_comes_twice_though_the_first_machines_folder_is_lost() {
    let job = Stoppable::stopped("20");
    job.shell("rm -r data/machine-0; touch go");
    // A file's length would tell how much has been shown.
    job.shell(&format!("cd cluster; {} | cat >> output", job.command("--resume")));
    job.shell("diff -r native cluster");
}

#[test]
fn a_users_change_while_the_job_ran_is_not_put_down_to_an_earlier_child() {
    if !installed(&["/usr/bin/python3"]) {
        return;
    }
    // The socket puts checkpoints off until the change has been made.
    let child = "import socket\nwith socket.create_server(('127.0.0.1', 0)):\n    os.system('true')\n    os.write(2, b'resting')\n    \
                 while not os.path.exists('changed'): time.sleep(0.02)\nos.write(2";
    for change in ["echo 50 > old", "ln -sf new depth"] {
        let (script, setup) =
            (SCRIPT.replace("os.write(2", child), "echo 40 > old; echo 50 > new; ln -s old depth");
        let sandbox = stopped_after(&script, setup, "SHOT=1", &format!("{change}; touch changed"));
        let said = start(&sandbox, "SHOT=1", "--resume").finish().failure();
        assert!(said.contains("has changed since the program read it"), "{said}");
    }
}

#[test]
fn the_job_itself_may_have_turned_a_link_on_the_way_to_an_input() {
    if !installed(&["/usr/bin/python3"]) {
        return;
    }
    let script = SCRIPT.replace("os.write(2", "os.remove('now'); os.symlink('b', 'now')\nos.write(2");
    let setup = "mkdir a b; echo 40 > a/it; echo 50 > b/it; ln -s a now; ln -s now/it depth";
    let sandbox = stopped_script(&script, setup, "SHOT=1");
    assert_eq!(start(&sandbox, "SHOT=1", "--resume").finish().success(), "1 40 1500\n");
}

#[test]
fn a_change_during_a_childs_life_is_its_own_only_if_it_has_made_that() {
    if !installed(&["/usr/bin/python3"]) {
        return;
    }
    let running =
        |command: &str| SCRIPT.replace("os.write(2", &format!("os.system('{command}')\nos.write(2"));
    let setup = r#"echo 40 > depth; echo 'sh inner.sh' > outer.sh; echo 'echo 50 > "$PWD/depth"' > inner.sh"#;
    for command in ["sh outer.sh", "sed -i s/4/5/ dep*"] {
        let sandbox = watched(&running(command), setup, "true");
        assert_eq!(start(&sandbox, "SHOT=1", "--resume").finish().success(), "1 40 1500\n");
    }
    let script = running("echo resting >&2; until [ -e changed ]; do sleep 0.02; done")
        .replace("while not", "open('reaped', 'w')\nwhile not");
    let change = "echo 50 > depth; touch changed; until [ -e reaped ]; do sleep 0.02; done";
    let said = start(&watched(&script, setup, change), "SHOT=1", "--resume").finish().failure();
    assert!(said.contains("depth has changed since the program read it"), "{said}");
}

#[test]
fn an_input_that_no_argument_names_counts_unless_others_keep_it_up() {
    if !installed(&["/usr/bin/python3"]) {
        return;
    }
    let script = SCRIPT
        .replace("os.write(2", "[open(it).read() for it in ('shot.par', 'list', 'orders')]\nos.write(2");
    let sandbox =
        stopped_after(&script, "echo 40 | tee depth shot.par list orders", "SHOT=1", "echo stop > orders");
    sandbox.shell("echo go > orders; echo 41 >> list; echo 50 > shot.par").finish().success();
    let said = start(&sandbox, "SHOT=1", "--resume").finish().failure();
    assert!(said.contains("shot.par has changed since the program read it"), "{said}");
    sandbox.shell("echo 40 > shot.par").finish().success();
    assert_eq!(start(&sandbox, "SHOT=1", "--resume").finish().success(), "1 40 1500\n");
}

#[test]
fn an_input_counts_though_it_is_read_again_or_hidden_or_young_or_one_of_many_or_follows_a_child() {
    if !installed(&["/usr/bin/python3"]) {
        return;
    }
    let script = r#"
import os, time
[open(f"shots/{it}").read() for it in range(1500)]
open("again").read(), open(".hidden").read(), open("touched").read(), open("linked").read()
os.write(2, b"begun\n")
while not os.path.exists("later"):
    time.sleep(0.02)
open("again").read(), open("young").read()
os.system("true")
open("after").read()
os.write(2, b"resting\n")
while not os.path.exists("go"):
    time.sleep(0.02)
"#;
    let sandbox = Sandbox::new();
    let shell = |script: &str| sandbox.shell(script).finish().success();
    shell(&format!(
        "cat > shot.py <<'END'\n{script}\nEND\nmkdir shots; echo 40 | tee again .hidden touched after old; echo 50 > new; ln -s old linked
        for shot in $(seq 0 1499); do echo 40 > shots/$shot; done"
    ));
    let job = start(&sandbox, "", "");
    job.eventually("the program to begin", || job.stderr().contains("begun").then_some(()));
    stop(job, 1);
    let job = start(&sandbox, "", "--resume");
    job.eventually("the job to go on", || job.stderr().contains("going back").then_some(()));
    shell("echo 40 > young; touch touched later");
    job.eventually("the program to rest", || job.stderr().contains("resting").then_some(()));
    stop(job, 2);
    shell("touch go");
    for file in ["again", ".hidden", "touched", "young", "after", "shots/1499"] {
        shell(&format!("echo 50 > {file}"));
        let said = start(&sandbox, "", "--resume=if-any").finish().failure();
        assert!(said.contains(&format!("{file} has changed since the program read it")), "{said}");
        shell(&format!("echo 40 > {file}"));
    }
    shell("ln -sf new linked");
    assert!(start(&sandbox, "", "--resume").finish().failure().contains("linked has changed"));
    shell("ln -sf old linked");
    start(&sandbox, "", "--resume").finish().success();
}

#[test]
fn a_job_that_was_killed_is_resumed_from_a_backup_by_tar() {
    if !installed(&["/usr/bin/python3"]) {
        return;
    }
    // A new name ends every burst of writes. In the second job one goes on until the kill.
    let ended = SCRIPT.replace("os.write(2", "os.mkdir('made')\nos.write(2");
    let endless = SCRIPT
        .replace("os.write(2", "file = os.open('result', os.O_WRONLY)\nos.write(2")
        .replace("time.sleep(0.02)", "os.pwrite(file, b'b', 0)");
    for script in [ended, endless] {
        let sandbox = Sandbox::new();
        let shell = |script: &str| sandbox.shell(script).finish().success();
        shell(&format!(
            "cat > shot.py <<'END'\n{script}\nEND\necho VELOCITY = 1500 > model.py; echo 40 > depth"
        ));
        let job = start(&sandbox, "SHOT=1", "");
        job.eventually("the program to rest", || job.stderr().contains("resting").then_some(()));
        black_out(job);
        shell("tar -H gnu -cf all.tar data result; rm -r data result; tar -xf all.tar; touch go");
        assert_eq!(start(&sandbox, "SHOT=1", "--resume").finish().success(), "1 40 1500\n");
    }
}

#[test]
fn a_variable_counts_though_its_name_is_computed() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/computed_variable.c", &[]);
    let start = |variables: &str, options: &str| {
        sandbox.shell(&format!(
            "exec env {variables} ./lockclock run --on-failure restart --failure-timeout 30s --data data \
             {NO_CHECKPOINTS} {options} -- ./computed_variable"
        ))
    };
    for (options, sign) in [("", "resting"), ("--resume", "going back")] {
        let job = start("SHOT_7=40", options);
        job.eventually("the program", || job.stderr().contains(sign).then_some(()));
        signal(job.pid(), Signal::TERM);
        assert_eq!(job.finish().status.code(), Some(143));
    }
    sandbox.shell("touch go").finish().success();
    assert!(start("SHOT_7=50", "--resume").finish().failure().contains("the variable SHOT_7 is not"));
    assert_eq!(
        start("SHOT_7=40 SHOT_8=1 SHOT_NUM_THREADS=2 SHOT_TMPDIR=.", "--resume").finish().success(),
        "40\n"
    );
}

#[test]
fn a_here_document_may_be_left_out_but_not_changed() {
    if !installed(&["/usr/bin/python3"]) {
        return;
    }
    let script = format!("{SCRIPT}print(open('/dev/fd/9').read())");
    let given = r#"SHOT=1 sh -c 'exec 9< list; rm list; exec "$@"' sh"#;
    let sandbox = stopped_script(&script, "echo 40 > depth; printf text > list", given);
    sandbox.shell("printf next > list").finish().success();
    assert!(start(&sandbox, given, "--resume").finish().failure().contains("descriptor 9 has changed"));
    assert_eq!(start(&sandbox, "SHOT=1", "--resume").finish().success(), "1 40 1500\ntext\n");
}

#[test]
fn nor_after_a_run_that_has_left_it_out() {
    if !installed(&["/usr/bin/python3"]) {
        return;
    }
    let given = r#"SHOT=1 sh -c 'exec 9< list; rm list; exec "$@"' sh"#;
    for (first, rest) in [("''", "open('/dev/fd/9').read()"), ("os.read(9, 2).decode()", "open(9).read()")] {
        let rests = "os.write(2, b'waiting on')\nwhile not os.path.exists('end'): time.sleep(0.02)";
        let script = format!("{SCRIPT}first = {first}\n{rests}\nprint(first + {rest})");
        let sandbox = stopped_script(&script, "echo 40 > depth; printf text > list", given);
        let job = start(&sandbox, "SHOT=1", "--resume");
        job.eventually("the program to rest", || job.stderr().contains("waiting on").then_some(()));
        stop(job, 2);
        sandbox.shell("touch end; printf next > list").finish().success();
        assert!(start(&sandbox, given, "--resume").finish().failure().contains("descriptor 9 has changed"));
        sandbox.shell("printf text > list").finish().success();
        assert_eq!(start(&sandbox, given, "--resume").finish().success().lines().last(), Some("text"));
    }
}
