//! A job that goes back finds again what it had looked for, measured and listed, though others have changed that.

use super::*;
use lockclock_tests::{installed, repository};

/// The pauses only keep files clear of a child's time.
const DELIVERY: &str = "sleep 0.3; mv shots/b shots/c; echo 4567 >> traces; touch override; rm note";
const THEN: &str = "a b traces=4 override=0 note=2\n";
const NOW: &str = "a c traces=9 override=1 note=-1\n";

fn survey() -> Sandbox {
    let sandbox = stage_of("tests/programs/onlooker.c");
    sandbox
        .shell("mkdir shots; touch shots/{a,b} producing; echo 123 > traces; echo 1 > note; sleep 0.1")
        .finish()
        .success();
    sandbox
}

fn deliver(sandbox: &Sandbox) {
    sandbox.shell(DELIVERY).finish().success();
}

/// The gate is open by the time that the job has gone back.
fn go_back_to_an_open_gate(play: Play) -> String {
    let main =
        await_restart_status(&play.sandbox, |_| true)["nodes"][0]["workers"][0].as_u64().unwrap() as u32;
    signal(main, Signal::STOP);
    eventually("main to stop", || has_only_stopped_threads(main).then_some(()));
    play.open("one");
    signal(main, Signal::KILL);
    let finished = play.job.finish();
    assert!(finished.stderr.contains("restart 1:"), "{finished:?}");
    finished.success()
}

#[test]
fn the_past_is_shown_once_more_and_then_the_present() {
    let scenes =
        [("", "plain"), ("--ranks 1", "plain"), ("--count-main", "thread"), ("--rerun-children", "child")];
    for (options, scene) in scenes {
        let play = Play::on(survey(), &format!("{NEVER} {options}"), scene);
        deliver(&play.sandbox);
        assert_eq!(go_back_to_an_open_gate(play), [THEN, NOW].concat(), "{options}");
    }
}

#[test]
fn every_rank_is_shown_it_each_time_that_the_job_goes_back() {
    let play = Play::on(survey(), &format!("{NEVER} --ranks 3"), "plain");
    play.await_times("at one", 3);
    deliver(&play.sandbox);
    for times in [6, 9] {
        play.go_back();
        play.await_times("at one", times);
    }
    play.open("one");
    let output = play.job.finish().success();
    assert_eq!([THEN, NOW].map(|it| output.matches(it).count()), [3, 3], "{output}");
}

#[test]
fn a_job_that_had_seen_the_change_sees_it_at_the_same_look() {
    let play = Play::on(survey(), NEVER, "twice");
    deliver(&play.sandbox);
    play.open("one");
    await_words(&play.job, "at two");
    play.go_back();
    play.open("two");
    assert_eq!(play.job.finish().success(), [THEN, NOW].concat());
}

#[test]
fn a_job_that_waits_for_a_delivery_sees_all_of_it() {
    for scene in ["poll", "producer"] {
        let sandbox = survey();
        let producer = fs::File::open(sandbox.path("producing")).unwrap();
        producer.lock().unwrap();
        let play = Play::on(sandbox, NEVER, scene);
        deliver(&play.sandbox);
        producer.unlock().unwrap();
        assert_eq!(go_back_to_an_open_gate(play), NOW, "{scene}");
    }
}

#[test]
fn a_job_that_has_failed_for_want_of_a_file_finds_it_when_it_is_resumed() {
    let (sandbox, options) = (survey(), format!("{NEVER} --data saved"));
    assert_eq!(sandbox.run(&format!("run {RESTART} {options} -- ./relapses demand")).status.code(), Some(3));
    deliver(&sandbox);
    assert_eq!(Play::resume(sandbox, &options, "demand").job.finish().success(), NOW);
}

#[test]
fn an_input_that_was_still_there_when_a_child_had_ended_is_missed() {
    let sandbox = survey();
    sandbox.shell("touch override; sleep 0.3").finish().success();
    let play = Play::on(sandbox, &format!("{NEVER} --rerun-children"), "child");
    fs::remove_file(play.sandbox.path("override")).unwrap();
    play.assert_cannot_go_back("override has changed");
}

#[test]
fn python_goes_back_in_a_folder_that_has_gained_files() {
    if installed(&["/usr/bin/python3"]) {
        let sandbox = Sandbox::new();
        fs::copy(repository().join("tests/programs/python/onlooker.py"), sandbox.path("script.py")).unwrap();
        let job = sandbox.start(&format!(
            "run --name {} {RESTART} {NEVER} -- /usr/bin/python3 script.py",
            sandbox.job_name()
        ));
        await_words(&job, "at one");
        sandbox.shell("echo 1 | tee next.shot override job.log").finish().success();
        assert_eq!(go_back_to_an_open_gate(Play { job, sandbox }), "[] False\n['next.shot', 'own.shot'] 2\n");
    }
}

#[test]
fn no_past_is_shown_to_a_job_that_has_a_lock_or_a_claim() {
    for scene in ["flock", "lockf", "excl", "mkdir"] {
        let play = Play::on(survey(), NEVER, scene);
        deliver(&play.sandbox);
        assert_eq!(go_back_to_an_open_gate(play), [NOW, NOW].concat(), "{scene}");
    }
}

#[test]
fn a_claim_that_has_been_given_up_does_not_end_the_past() {
    let play = Play::on(survey(), NEVER, "scratch");
    deliver(&play.sandbox);
    assert_eq!(go_back_to_an_open_gate(play), [THEN, NOW].concat());
}

#[test]
fn a_name_that_was_looked_for_again_and_again_is_missing_as_often() {
    let play = Play::on(survey(), NEVER, "often");
    deliver(&play.sandbox);
    assert_eq!(go_back_to_an_open_gate(play), format!("0 found\n{NOW}"));
}
