//! A file that is mapped for reading is in no checkpoint. It is an input, and is mapped again after going back.

use super::*;

fn read(options: &str, size: &str, how: &str) -> Play {
    let sandbox = stage_of("tests/programs/mapped_input.c");
    sandbox.shell(&format!("printf trace > survey; truncate -s {size} survey")).finish().success();
    Play::on(sandbox, options, how)
}

#[test]
fn a_file_far_larger_than_memory_is_read_on_after_going_back() {
    for how in ["plain", "loader,renamed"] {
        read(OFTEN, "100G", how).go_back_to_a_checkpoint().go_back_to_a_checkpoint().assert_right();
    }
}

#[test]
fn and_after_resume() {
    let options = format!("{NEVER} --data saved");
    Play::resume(read(&options, "100G", "plain").adjourn(), &options, "plain").assert_right();
}

#[test]
fn a_small_one_that_the_program_has_removed_is_in_the_checkpoint() {
    for how in ["removed", "loader,removed"] {
        read(OFTEN, "1M", how).go_back_to_a_checkpoint().go_back_to_a_checkpoint().assert_right();
    }
}

#[test]
fn a_vast_one_that_it_has_removed_puts_checkpoints_off() {
    let play = read(OFTEN, "100G", "removed");
    await_words(&play.job, "survey (deleted) mapped");
    play.assert_right();
}

#[test]
fn the_job_does_not_go_back_if_another_program_has_changed_it() {
    let options = format!("{NEVER} --data saved");
    let sandbox = read(&options, "100K", "plain").adjourn();
    sandbox.shell("printf other 1<> survey; touch one").finish().success();
    let complaint = Play::resume(sandbox, &options, "plain").job.finish().failure();
    assert!(complaint.contains("survey has changed"), "{complaint}");
}

/// Returns when the program has loaded from what its input has gained, `edit` has been run, and it has opened the file again.
fn follow(options: &str, how: &str, edit: &str) -> Play {
    let sandbox = stage_of("tests/programs/growing_view.c");
    sandbox.shell("truncate -s 1M traces").finish().success();
    let play = Play::on(sandbox, options, how);
    if options == OFTEN {
        await_checkpoint(&play.sandbox);
    }
    for (script, gate, next) in
        [(":", "one", "two"), ("truncate -s 3M traces", "two", "three"), (edit, "three", "four")]
    {
        play.sandbox.shell(script).finish().success();
        play.open(gate);
        await_words(&play.job, &format!("at {next}"));
    }
    play
}

#[test]
fn nor_if_another_has_changed_what_the_file_had_gained() {
    let ranks = format!("{NEVER} --ranks 1");
    let ways = ["ahead", "anew", "extended"].into_iter().flat_map(|how| [(NEVER, how), (&*ranks, how)]);
    for (options, how) in ways.chain([(OFTEN, "ahead")]) {
        let edit = "printf x | dd of=traces bs=1 seek=2010000 conv=notrunc status=none";
        follow(options, how, edit).assert_cannot_go_back("traces has changed");
    }
}

#[test]
fn but_one_may_grow_if_it_is_mapped_no_further_than_its_end() {
    for how in ["anew", "extended"] {
        let play = follow(NEVER, how, ":");
        play.go_back();
        play.open("four");
        play.assert_right();
    }
}
