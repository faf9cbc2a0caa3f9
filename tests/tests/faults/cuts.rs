//! Atomics and initialisers are saved at once, even within a section. Nobody is shown them without the rest of that.

use lockclock_tests::{Finished, Running, Sandbox, Signal, signal};

const CONTINUE: &str = "run --nodes 3 --on-failure continue --failure-timeout 1h";
const KINDS: [&str; 3] = ["word", "large", "once"];

fn start(options: &str, story: &str) -> (Sandbox, Running) {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/cut_sections.c", &["-latomic", "-llockclock"]);
    let name = sandbox.job_name();
    let job = sandbox.start(&format!("{options} --name {name} --ranks 3 -- ./cut_sections {story}"));
    (sandbox, job)
}

fn holder(job: &Running) -> u32 {
    job.eventually("the holder's id", || job.stdout().lines().find_map(|line| line.parse().ok()))
}

fn kill_holder(story: &str) -> Finished {
    let (_sandbox, job) = start(CONTINUE, story);
    signal(holder(&job), Signal::KILL);
    job.finish()
}

#[track_caller]
fn assert_stopped(job: &Finished) {
    assert_eq!(job.status.code(), Some(70), "{job:?}");
    assert!(job.stderr.contains("cannot be discarded") && !job.stdout.contains("found"), "{job:?}");
}

#[test]
fn a_death_before_the_unlock_stops_the_job_and_nobody_is_granted_the_lock() {
    for story in KINDS.map(|kind| format!("{kind} within")).into_iter().chain(["word beside".into()]) {
        assert_stopped(&kill_holder(&story));
    }
}

#[test]
fn so_does_the_loss_of_the_holders_machine() {
    let (sandbox, job) = start("run --nodes 3 --on-failure continue --failure-timeout 10s", "word within");
    let holder = holder(&job);
    let node = job.eventually("the holder's node", || {
        let has_holder = |node: &&serde_json::Value| node["workers"][0] == holder;
        sandbox.status()?["nodes"].as_array()?.iter().find(has_holder)?["pid"].as_u64()
    });
    signal(node as u32, Signal::KILL);
    assert_stopped(&job.finish());
}

#[test]
fn a_death_is_outlived_once_an_unlock_has_saved_the_rest() {
    for story in ["word after", "once after", "word inner", "word waits"] {
        assert_eq!(kill_holder(story).success().matches("found 1 1\n").count(), 2, "{story}");
    }
}

#[test]
fn a_rank_that_finishes_in_such_a_section_leaves_its_mutex_locked() {
    let (_sandbox, job) = start(CONTINUE, "word exits");
    job.finish().success();
}

#[test]
fn its_exit_saves_the_rest_and_the_next_holder_of_a_robust_mutex_is_told() {
    for (options, more) in [(CONTINUE, Some("word nested")), ("run --nodes 3", None)] {
        for story in ["word exits", "large exits", "word robust"].into_iter().chain(more) {
            let (_sandbox, job) = start(options, story);
            let job = job.finish();
            let counts = ["found 1 1\n", "repaired\n"].map(|line| job.stdout.matches(line).count());
            assert_eq!(counts, [2, usize::from(story == "word robust")], "{options} {story}: {job:?}");
            job.success();
        }
    }
}

#[track_caller]
fn assert_resumed_job_finds(story: &str, found: &str) {
    let options = "run --nodes 3 --data data --failure-timeout 1h";
    let (sandbox, job) = start(options, story);
    holder(&job);
    sandbox.black_out(job);
    let resumed = sandbox.run(&format!("{options} --resume --ranks 3 -- ./cut_sections once resumed"));
    assert_eq!(resumed.success(), format!("found {found}\n").repeat(3), "{story}");
}

#[test]
fn a_job_that_resumes_finds_nothing_of_such_a_section() {
    for story in ["once within", "word within", "large within", "word beside"] {
        assert_resumed_job_finds(story, "0 0");
    }
}

#[test]
fn it_finds_the_changes_whose_sections_were_saved_or_that_were_in_none() {
    for (story, found) in [
        ("word after", "1 1"),
        ("word inner", "1 1"),
        ("word waits", "1 1"),
        ("word added", "2 0"),
        ("word stored", "1 0"),
    ] {
        assert_resumed_job_finds(story, found);
    }
}

/// Asserts that each look found just the sections that had come to their unlocks. Gives how many workers died, and whether one did so
/// in a section that was cut.
fn check_record(record: &str) -> (usize, bool) {
    let (mut lists, mut deaths, mut is_cut) = ([(0, 0); 2], 0, false);
    for line in record.lines() {
        let (event, numbers) = line.split_once(' ').unwrap();
        let numbers = Vec::from_iter(numbers.split(' ').map(|it| it.parse::<usize>().unwrap()));
        let (sum, length) = &mut lists[numbers[1]];
        match event {
            "sees" => assert_eq!(
                numbers[2..],
                [*sum, *length, *length, usize::div_ceil(*length, 3)],
                "{line}:\n{record}"
            ),
            "unlocks" => (*sum, *length) = (*sum + numbers[2], *length + 1),
            _ => (deaths, is_cut) = (deaths + 1, is_cut || event == "dies-cut"),
        }
    }
    (deaths, is_cut)
}

fn keeps_the_promises_under_load(flags: &[&str], options: &str) {
    for seed in 0..5 {
        let sandbox = Sandbox::new();
        sandbox.compile_marked("tests/programs/recorded_cuts.c", flags);
        let job = sandbox.run(&format!("{CONTINUE} {options} -- ./recorded_cuts {seed}"));
        let record = std::fs::read_to_string(sandbox.path("record")).unwrap();
        match check_record(&record) {
            (_, true) => assert_stopped(&job),
            (deaths, false) => {
                assert!(
                    job.status.success() && deaths == 5 && record.contains("sees 7 1"),
                    "{job:?}\n{record}"
                )
            }
        }
    }
}

#[test]
fn ranks_under_load_keep_the_promises_while_holders_die() {
    keeps_the_promises_under_load(&["-DRANKS", "-llockclock"], "--ranks 7");
}

#[test]
fn so_do_threads() {
    keeps_the_promises_under_load(&["-llockclock"], "");
}
