//! `--resume` never mixes two times: of a program's scripts, inputs and variables, or of its files.

use crate::stoppable::{NO_CHECKPOINTS, Stoppable, assert_stopped_at};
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
