//! Going back undoes only what the job has written, and removes no file from under another program.

use super::*;
use rustix::fs::{FlockOperation, flock};
use std::os::unix::fs::FileExt;

fn stage_with_data() -> Sandbox {
    let sandbox = stage_of("tests/programs/shared_files.c");
    sandbox.shell("printf 0000 > data").finish().success();
    sandbox
}

fn play(scene: &str) -> Play {
    Play::on(stage_with_data(), NEVER, scene)
}

fn open(sandbox: &Sandbox, name: &str) -> fs::File {
    fs::File::options().read(true).write(true).open(sandbox.path(name)).unwrap()
}

/// Waits for the job to stop after a failure, and gives what is left of its data.
fn assert_stops(Play { job, sandbox }: Play, reason: &str) -> String {
    let said = job.finish().failure();
    assert!(said.contains(reason), "{said}");
    fs::read_to_string(sandbox.path("data")).unwrap()
}

fn assert_goes_back(play: Play) -> Sandbox {
    play.go_back();
    play.open("one");
    play.assert_right()
}

#[test]
fn a_neighbours_bytes_in_the_same_page_are_not_undone() {
    let play = play("own_part");
    open(&play.sandbox, "data").write_all_at(b"7", 3).unwrap();
    play.kill_a_node();
    assert_eq!(assert_stops(play, "another program has written to"), "1007");
}

#[test]
fn nor_are_those_beside_what_the_job_has_stored_through_a_mapping_or_printed() {
    for (scene, outcome) in [("mapped", "1007"), ("printed", "1\n07")] {
        let play = play(scene);
        await_later_time(&play.sandbox);
        open(&play.sandbox, "data").write_all_at(b"7", 3).unwrap();
        play.kill_a_node();
        await_words(&play.job, " back to ");
        play.open("one");
        assert_eq!(assert_stops(play, "another program has written to"), outcome);
    }
}

#[test]
fn a_job_that_is_alone_with_such_a_file_goes_back() {
    for (scene, outcome) in [("mapped", "1000"), ("printed", "1\n00"), ("scattered", "0000")] {
        let sandbox = stage_with_data();
        sandbox.shell("truncate -s 2M pages").finish().success();
        let sandbox = assert_goes_back(Play::on(sandbox, NEVER, scene));
        assert_eq!(fs::read_to_string(sandbox.path("data")).unwrap(), outcome);
    }
}

#[test]
fn nor_is_a_change_between_two_of_the_jobs() {
    let sandbox = stage_with_data();
    let job = sandbox
        .start(&format!("run --name {} {RESTART} {NEVER} -- ./relapses add_twice", sandbox.job_name()));
    let play = Play { job, sandbox };
    await_words(&play.job, "at half");
    await_later_time(&play.sandbox);
    open(&play.sandbox, "data").write_all_at(b"5", 0).unwrap();
    play.open("half");
    await_words(&play.job, "at one");
    play.kill_a_node();
    assert_eq!(assert_stops(play, "another program has written to"), "6000");
}

/// Some kernels give files the same time for a whole tick of their clock.
fn await_later_time(sandbox: &Sandbox) {
    let time = |name| fs::metadata(sandbox.path(name)).unwrap().modified().unwrap();
    eventually("the clock to tick", || {
        fs::write(sandbox.path("clock"), "tick").unwrap();
        (time("clock") > time("data")).then_some(())
    });
}

#[test]
fn going_back_waits_for_a_program_that_has_read_under_the_jobs_lock() {
    for (writes, outcome) in [(true, "2000"), (false, "1000")] {
        let play = play("add");
        let guard = open(&play.sandbox, "guard");
        flock(&guard, FlockOperation::LockExclusive).unwrap();
        play.kill_a_node();
        await_words(&play.job, "guard is still locked");
        if writes {
            open(&play.sandbox, "data").write_all_at(b"2", 0).unwrap();
        }
        drop(guard);
        play.open("one");
        let data = match writes {
            true => assert_stops(play, "another program has written to"),
            false => fs::read_to_string(play.assert_right().path("data")).unwrap(),
        };
        assert_eq!(data, outcome);
    }
}

#[test]
fn a_file_that_the_job_must_be_the_first_to_make_is_not_removed_from_under_a_writer() {
    let play = play("exclusive");
    let _writer = open(&play.sandbox, "made");
    play.kill_a_node();
    assert_stops(play, "made or is writing to it");
}

#[test]
fn but_one_is_that_another_only_reads() {
    for scene in ["new", "new_and_locked"] {
        let play = play(scene);
        let _reader = fs::File::open(play.sandbox.path("made")).unwrap();
        assert_goes_back(play);
    }
}

#[test]
fn the_log_does_not_name_every_lock_at_every_write() {
    let play = Play::on(stage_with_data(), &format!("{NEVER} --data saved"), "gathers");
    let mentions = play.sandbox.shell("grep -rao gather99 saved/machine-0").finish().success();
    assert!(mentions.lines().count() < 100, "{mentions}");
    assert_goes_back(play);
}

#[test]
fn the_jobs_own_racing_threads_are_not_taken_for_another_program() {
    let sandbox = assert_goes_back(play("scribble"));
    assert_eq!(fs::read_to_string(sandbox.path("data")).unwrap(), "same");
}

#[test]
fn nor_are_its_writes_that_have_failed_or_were_cut_short() {
    assert_goes_back(play("cut_short"));
}

#[test]
fn a_file_that_was_published_by_a_link_and_then_emptied_is_not_made_again() {
    let play = play("linked");
    open(&play.sandbox, "made").set_len(0).unwrap();
    play.kill_a_node();
    assert_stops(play, "another program has cut or replaced");
}

#[test]
fn an_older_file_may_grow_between_two_runs_unless_the_checkpoint_is_a_backup() {
    let options = format!("{NEVER} --data saved");
    let sandbox = Play::on(stage_with_data(), &options, "add").adjourn();
    sandbox.shell("cp -a saved backup; printf 5 >>data").finish().success();
    let sandbox = Play::resume(sandbox, &options, "add").assert_right();
    sandbox.shell("rm -r saved; mv backup saved").finish().success();
    assert_stops(Play::resume(sandbox, &options, "add"), "has 5 bytes, and had 4");
}

#[test]
fn a_hard_link_is_undone_if_its_file_is_new() {
    let sandbox = assert_goes_back(play("linked"));
    assert_eq!(sandbox.shell("cat data made twin; [ ! -e partial ]").finish().success(), "000011");
    let sandbox = stage_with_data();
    fs::write(sandbox.path("latest"), "5").unwrap();
    assert_goes_back(Play::on(sandbox, NEVER, "relinked"));
    play("linked_old").assert_cannot_go_back("made a hard link");
}

#[test]
fn a_call_that_would_take_nothing_gives_its_native_error() {
    play("errors").assert_right();
}
