//! More machines die than there are copies.

use crate::support::{Fleet, await_status, kill};
use lockclock_tests::{Finished, Sandbox};
use std::fs;

#[test]
fn the_job_reads_what_only_they_had_from_their_folders() {
    let mut fleet = Fleet::start("--nodes 5 --data ../data");
    kill(&fleet.advance(), &[1, 2]);
    let said = fleet.finish();
    assert!(said.contains("have been read from --data; going back to checkpoint"), "{said}");
}

/// Kills two machines once a checkpoint has the program's first line.
fn lose_both_copies(habit: &str) -> Finished {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/second_run.c", &[]);
    let options = "--nodes 5 --on-failure restart --failure-timeout 10s --checkpoint-every 100ms";
    let job = sandbox.shell(&format!(
        "echo 41 | ./lockclock run --name {} {options} -- ./second_run {habit}",
        sandbox.job_name()
    ));
    job.await_output("begun");
    kill(&await_status(&sandbox, &job, |_| true), &[1, 2]);
    fs::write(sandbox.path("finish"), "").unwrap();
    job.finish()
}

#[test]
fn without_those_it_begins_again_and_its_output_comes_once() {
    let finished = lose_both_copies("none");
    assert!(finished.stderr.contains("going back to the start"), "{finished:?}");
    assert_eq!(finished.success(), "begun with 41\nended with 42\n");
}

#[test]
fn but_it_stops_if_it_has_written_a_file_or_prints_something_else() {
    for (habit, reason) in [("file", "nor can it begin again"), ("time", "has not printed again")] {
        let finished = lose_both_copies(habit);
        assert!(finished.status.code() == Some(70) && finished.stderr.contains(reason), "{finished:?}");
        assert_eq!(finished.stdout.lines().count(), 1);
    }
}

#[test]
fn machines_that_come_back_after_all_have_died_neither_begin_the_job_again_nor_delay_its_end() {
    let mut fleet = Fleet::start("--nodes 5");
    let status = fleet.advance();
    let survivors = [4, 5].map(|host| crate::support::warden(&status, host));
    kill(&status, &[1, 2, 3]);
    let _additions = [3, 2, 1].map(|host| {
        std::thread::sleep(std::time::Duration::from_secs(1));
        fleet.sandbox.start(&format!("add --name {} 127.0.0.{host}", fleet.sandbox.job_name()))
    });
    std::thread::sleep(std::time::Duration::from_secs(1));
    survivors.into_iter().for_each(|it| lockclock_tests::signal(it, lockclock_tests::Signal::KILL));
    let said = fleet.job.finish().failure();
    assert!(said.contains("every machine is gone from the job") && !said.contains("giving up"), "{said}");
}
