//! A lock on a file puts off no checkpoint, and is taken again after going back.

use super::*;
use lockclock_tests::installed;
use rustix::fs::{FlockOperation, fcntl_lock, flock};

fn hold(options: &str, how: &str) -> Play {
    let sandbox = stage_of("tests/programs/locked_files.c");
    sandbox.shell("printf 0000 > data").finish().success();
    Play::on(sandbox, options, how)
}

/// The file, if the test can lock it in the job's manner.
fn rival(sandbox: &Sandbox, how: &str, operation: FlockOperation) -> Option<fs::File> {
    let file = fs::File::options().read(true).write(true).open(sandbox.path("data")).unwrap();
    let outcome = if how.contains("flock") { flock(&file, operation) } else { fcntl_lock(&file, operation) };
    outcome.ok().map(|()| file)
}

fn assert_holds_to_its_end(play: Play, how: &str) {
    play.await_times("at two", 1);
    assert!(rival(&play.sandbox, how, FlockOperation::NonBlockingLockExclusive).is_none(), "{how}");
    let is_shared = rival(&play.sandbox, how, FlockOperation::NonBlockingLockShared).is_some();
    assert_eq!(is_shared, how.contains("shared"), "{how}");
    play.open("two");
    assert_eq!(fs::read_to_string(play.assert_right().path("data")).unwrap(), "0010", "{how}");
}

#[test]
fn each_kind_of_lock_is_held_again_after_going_back() {
    let threads = ["flock", "flock,shared", "flock,mapped", "ofd,thread", "posix", "posix,thread"];
    for (options, how) in threads.map(|it| (OFTEN, it)).into_iter().chain([(RANK, "flock"), (RANK, "posix")])
    {
        let play = hold(options, how).go_back_to_a_checkpoint().go_back_to_a_checkpoint();
        await_checkpoint(&play.sandbox);
        play.open("one");
        assert_holds_to_its_end(play, how);
    }
}

#[test]
fn and_after_resume() {
    for (mode, how) in [("", "flock"), ("", "posix,thread"), ("--ranks 1", "ofd")] {
        let options = format!("{NEVER} --data saved {mode}");
        let play = Play::resume(hold(&options, how).adjourn(), &options, how);
        play.open("one");
        assert_holds_to_its_end(play, how);
    }
}

#[test]
fn another_programs_lock_is_waited_for_and_the_job_stops_if_that_has_changed_the_file() {
    let options = format!("{NEVER} --data saved");
    for (how, changes) in [("flock", false), ("flock", true), ("posix", false), ("posix", true)] {
        let sandbox = hold(&options, how).adjourn();
        let mut file = rival(&sandbox, how, FlockOperation::LockExclusive).unwrap();
        let play = Play::resume(sandbox, &options, how);
        await_words(&play.job, "data is still locked");
        if changes {
            std::io::Write::write_all(&mut file, b"0050").unwrap();
        }
        drop(file);
        play.open("one");
        if changes {
            assert!(play.job.finish().failure().contains("data has changed"));
        } else {
            assert_holds_to_its_end(play, how);
        }
    }
}

fn saved_within_a_section(how: &str) -> Play {
    let play = Play::on(stage_of("tests/programs/guarded_looks.c"), OFTEN, how);
    await_checkpoint(&play.sandbox);
    play
}

#[test]
fn a_job_does_not_go_back_into_a_section_whose_work_another_has_done() {
    for how in ["list", "thread", "list,thread", "inner", "list,again", "polled", "twice"] {
        let options = format!("{NEVER} --data saved");
        let sandbox = Play::on(stage_of("tests/programs/guarded_looks.c"), &options, how).adjourn();
        sandbox.shell("touch shot.done").finish().success();
        let play = Play::resume(sandbox, &options, how);
        await_words(&play.job, " back to ");
        assert!(play.job.stderr().contains("shot.done has changed"), "{how}: {}", play.job.stderr());
    }
}

#[test]
fn nor_into_one_with_too_many_looks_to_compare() {
    let options = format!("{NEVER} --data saved");
    let sandbox = Play::on(stage_of("tests/programs/guarded_looks.c"), &options, "many").adjourn();
    let said = Play::resume(sandbox, &options, "many").job.finish().failure();
    assert!(said.contains("names under a lock, too many"), "{said}");
}

#[test]
fn nor_does_it_after_it_has_gone_back_there_before() {
    let options = format!("{OFTEN} --data saved");
    let play =
        Play::on(stage_of("tests/programs/guarded_looks.c"), &options, "plain").go_back_to_a_checkpoint();
    await_checkpoint(&play.sandbox);
    let sandbox = play.adjourn();
    sandbox.shell("touch shot.done").finish().success();
    let play = Play::resume(sandbox, &options, "plain");
    await_words(&play.job, " back to ");
    assert!(play.job.stderr().contains("shot.done has changed"), "{}", play.job.stderr());
}

#[test]
fn but_it_does_if_nothing_has_changed_that_it_found_in_that_section() {
    saved_within_a_section("list,thread,inner")
        .go_back_to_a_checkpoint()
        .go_back_to_a_checkpoint()
        .assert_right();
    let play = saved_within_a_section("list,before");
    play.open("shot.done");
    play.go_back();
    play.assert_right();
}

/// A job that has just taken a checkpoint within its section, and that a pipe keeps from taking another.
fn saved_for_the_last_time(how: &str) -> Play {
    let options = format!("{OFTEN} --data .lockclock-data");
    let play = Play::on(stage_of("tests/programs/guarded_looks.c"), &options, &format!("{how},piped"));
    await_checkpoint(&play.sandbox);
    play.open(".lockclock-pipe");
    await_words(&play.job, "has a pipe open");
    fs::remove_file(play.sandbox.path(".lockclock-pipe")).unwrap();
    play
}

#[test]
fn so_it_does_if_a_name_has_come_while_it_still_had_the_lock() {
    let play = saved_for_the_last_time("list");
    play.open("stray.log");
    let is_logged =
        || play.sandbox.shell("grep -qr /stray.log .lockclock-data/machine-0").finish().status.success();
    play.job.eventually("the name's record", || is_logged().then_some(()));
    play.go_back();
    play.assert_right();
    let play = saved_for_the_last_time("plain,gap");
    play.open("one");
    await_words(&play.job, "at two");
    play.go_back();
    play.await_times("at two", 2);
    let play = saved_for_the_last_time("list,gap");
    play.open("one");
    await_words(&play.job, "at two");
    play.open("shot.done");
    await_words(&play.job, "at three");
    play.assert_cannot_go_back("shot.done has changed");
}

#[test]
fn a_job_that_flock_has_started_goes_back() {
    let sandbox = stage();
    let run =
        format!("./lockclock run --name {} {RESTART} {OFTEN} -- ./relapses speaker", sandbox.job_name());
    let job = sandbox.shell(&format!("exec flock -F guard {run}"));
    await_words(&job, "at one");
    let play = Play { job, sandbox }.go_back_to_a_checkpoint();
    play.open("one");
    assert_eq!(play.job.finish().success(), "after\nright\n");
}

#[test]
fn a_lock_on_a_directory_puts_off_no_checkpoint() {
    Play::start(OFTEN, "locked_folder").go_back_to_a_checkpoint().assert_right();
}

#[test]
fn a_job_is_resumed_with_its_hdf5_and_netcdf_files_open() {
    let python = std::env::var("DEVITO_PYTHON")
        .unwrap_or("a Python with h5py and netCDF4, named by DEVITO_PYTHON".into());
    if !installed(&[&python]) {
        return;
    }
    let sandbox = Sandbox::new();
    fs::copy(
        lockclock_tests::repository().join("tests/programs/python/gathers.py"),
        sandbox.path("gathers.py"),
    )
    .unwrap();
    let run = |more| format!("run {RESTART} {NEVER} --data saved {more} -- {python} gathers.py");
    let job = sandbox.start(&run(""));
    await_words(&job, "at one");
    let sandbox = Play { job, sandbox }.adjourn();
    sandbox.shell("touch one two").finish().success();
    let finished = sandbox.run(&run("--resume"));
    assert!(!finished.stderr.contains("at one"), "{}", finished.stderr);
    assert_eq!(finished.success(), "right\n");
}
