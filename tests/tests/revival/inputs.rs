//! An input passes only if it is untouched, or if all that the job can have read has its hash.

use super::*;

const PROGRAM: &str = "tests/programs/followed_input.c";

fn stage_with_traces() -> Sandbox {
    let sandbox = stage_of(PROGRAM);
    sandbox.shell("truncate -s 1M traces").finish().success();
    sandbox
}

/// The job reads what its open input has gained. After this `meddling` that grows again, and is opened again.
fn follow(reader: &str, meddling: &str) -> Play {
    let play = Play::on(stage_with_traces(), NEVER, reader);
    play.sandbox.shell("truncate -s 3M traces; touch one").finish().success();
    await_words(&play.job, "at two");
    play.sandbox.shell(&format!("{meddling}; echo more >> traces; touch two")).finish().success();
    await_words(&play.job, "at three");
    play
}

#[test]
fn a_change_to_what_an_input_has_gained_while_it_was_open_stops_the_job() {
    for reader in ["main", "thread"] {
        follow(reader, "printf 1 | dd of=traces bs=1 seek=2010000 conv=notrunc status=none")
            .assert_cannot_go_back("traces has changed");
    }
}

#[test]
fn but_it_may_grow() {
    let play = follow("main", ":");
    play.go_back();
    play.open("three");
    play.assert_right();
}

#[test]
fn a_reading_is_in_the_log_before_another_program_can_see_any_sign_of_it() {
    for sign in ["file", "pipe"] {
        let run = format!("run {RESTART} {NEVER} --data saved -- ./relapses {sign}");
        assert_eq!(stage_with_traces().run(&run).success(), "right\n", "{sign}");
    }
}
