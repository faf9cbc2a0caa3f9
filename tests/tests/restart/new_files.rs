//! Files that a job makes, and large ones that it overwrites: they cost few rounds, and going back still undoes them.

use super::{NO_CHECKPOINTS, RESTART, await_status, kill_mains_machine};
use lockclock_tests::{Sandbox, eventually};
use std::fs;

#[test]
fn new_files_do_not_each_wait_for_the_other_machines() {
    let sandbox = Sandbox::new();
    if rustix::fs::setxattr(sandbox.path(""), "user.probe", b"", rustix::fs::XattrFlags::empty()).is_err() {
        return;
    }
    sandbox.compile("tests/programs/prolific.c", &[]);
    let run =
        format!("LOCKCLOCK_LOG=debug ./lockclock run --on-failure restart {NO_CHECKPOINTS} -- ./prolific 12");
    let finished = sandbox.shell(&run).finish();
    let waits = finished.stderr.matches("waiting for the undo log").count();
    finished.success();
    assert!((1..24).contains(&waits), "{waits} rounds for 24 directories and 72 files");
}

#[test]
fn going_back_removes_the_files_whose_records_died_with_their_machine() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/prolific.c", &[]);
    let options = format!("--nodes 4 --link 20ms --name {} {RESTART} {NO_CHECKPOINTS}", sandbox.job_name());
    let job = sandbox.shell(&format!("mkdir out; cd out; exec ../lockclock run {options} -- ../prolific"));
    eventually("files", || job.stderr().contains("under way").then_some(()));
    kill_mains_machine(&await_status(&sandbox, "main", |_| true));
    eventually("files again", || (job.stderr().matches("under way").count() > 1).then_some(()));
    fs::write(sandbox.path("go"), "").unwrap();
    job.finish().success();
    assert_eq!(fs::read_dir(sandbox.path("out")).unwrap().count(), 0);
    let mut attributes = [0; 1024];
    rustix::fs::listxattr(sandbox.path("out"), &mut attributes[..]).unwrap();
    assert!(!String::from_utf8_lossy(&attributes).contains("lockclock"));
}

#[test]
fn snapshots_that_a_job_has_replaced_wait_on_their_own_disk_and_come_back() {
    const MAKE: &str = "seq 3000000 >snapshots; truncate -s 64M snapshots; seq 99999 >>snapshots";
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/next_shot.c", &[]);
    let native = sandbox.shell(&format!("{MAKE}; touch go; ./next_shot; rm go")).finish().success();
    let options = format!("--nodes 4 --name {} {RESTART} {NO_CHECKPOINTS}", sandbox.job_name());
    let job = sandbox.shell(&format!("{MAKE}; exec ./lockclock run {options} -- ./next_shot"));
    eventually("the next shot", || job.stderr().contains("replaced").then_some(()));
    let stashed: u64 =
        sandbox.shell("stat -c %s .lockclock-stash-*").finish().success().trim().parse().unwrap();
    assert!(stashed >= 56 << 20, "{stashed}");
    kill_mains_machine(&await_status(&sandbox, "main", |_| true));
    eventually("a restart", || job.stderr().contains("restart 1").then_some(()));
    fs::write(sandbox.path("go"), "").unwrap();
    assert_eq!(job.finish().success(), native);
    assert!(!sandbox.shell("ls -A").finish().success().contains("stash"));
}
