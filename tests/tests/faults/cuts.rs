//! Atomics and initialisers are saved at once, even within a section. Nobody is shown them without the rest of that.

use lockclock_tests::{Finished, Running, Sandbox, Signal, signal};

const CONTINUE: &str = "run --nodes 3 --on-failure continue --failure-timeout 1h";
const DATA: &str = "run --nodes 3 --data data --failure-timeout 1h";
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
        for story in ["word exits", "large exits", "word robust", "word deepens"].into_iter().chain(more) {
            let (_sandbox, job) = start(options, story);
            let job = job.finish();
            let counts = ["found 1 1\n", "repaired\n"].map(|line| job.stdout.matches(line).count());
            assert_eq!(counts, [2, usize::from(story == "word robust")], "{options} {story}: {job:?}");
            job.success();
        }
    }
}

#[test]
fn with_data_such_an_exit_stops_the_job_unless_there_is_no_rest() {
    for options in [DATA.into(), format!("{DATA} --on-failure continue")] {
        let (_sandbox, job) = start(&options, "word exits");
        assert_stopped(&job.finish());
        let (_sandbox, job) = start(&options, "word exits early");
        assert_eq!(job.finish().success(), "found 1 0\n".repeat(2));
    }
}

#[test]
fn a_handlers_atomic_may_interrupt_an_unlock() {
    for options in ["run --nodes 3", DATA] {
        let sandbox = Sandbox::new();
        sandbox.compile_marked("tests/programs/ticking_sections.c", &["-llockclock"]);
        assert_eq!(
            sandbox.run(&format!("{options} --ranks 3 -- ./ticking_sections")).success(),
            "900\n".repeat(3)
        );
    }
}

#[test]
fn a_handler_may_load_an_open_sections_change_in_any_call() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/ticking_loads.c", &["-llockclock"]);
    assert_eq!(sandbox.run(&format!("{DATA} --ranks 3 -- ./ticking_loads")).success(), "120\n".repeat(3));
}

fn resume(story: &str) -> Finished {
    let (sandbox, job) = start(DATA, story);
    holder(&job);
    sandbox.black_out(job);
    sandbox.run(&format!("{DATA} --resume --ranks 3 -- ./cut_sections once resumed"))
}

#[track_caller]
fn assert_resumed_job_finds(story: &str, found: &str) {
    assert_eq!(resume(story).success(), format!("found {found}\n").repeat(3), "{story}");
}

#[test]
fn a_job_that_resumes_finds_nothing_of_such_a_section() {
    for story in ["word within", "large within", "word beside"] {
        assert_resumed_job_finds(story, "0 0");
    }
}

#[test]
fn it_finds_the_changes_whose_sections_were_saved_or_that_were_in_none() {
    for (story, found) in [("word after", "1 1"), ("word inner", "1 1"), ("word waits", "1 1")] {
        assert_resumed_job_finds(story, found);
    }
}

#[track_caller]
fn assert_barred(job: &Finished, output: &str, story: &str) {
    assert_eq!((job.status.code(), job.stdout.as_str()), (Some(70), output), "{story}: {job:?}");
    assert!(job.stderr.contains("only part of its section saved"), "{story}: {job:?}");
}

#[test]
fn it_is_not_granted_the_lock_of_a_section_that_cannot_be_taken_back() {
    for story in ["once within", "word added", "word stored"] {
        assert_barred(&resume(story), "", story);
    }
}

/// Ends a job of `resumed_cuts.c` where its story says. Gives what resumes it.
fn ended(story: &str) -> impl Fn(&str) -> Finished {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/resumed_cuts.c", &["-fopenmp", "-latomic", "-llockclock"]);
    let job =
        sandbox.start(&format!("{DATA} --name {} --ranks 2 -- ./resumed_cuts {story}", sandbox.job_name()));
    holder(&job);
    sandbox.black_out(job);
    move |manner| sandbox.run(&format!("{DATA} --resume --ranks 2 -- ./resumed_cuts {manner}"))
}

#[test]
fn all_of_a_sections_changes_stand_if_another_rank_has_loaded_one() {
    for story in ["loaded", "nested", "handler", "beside", "thread", "large"] {
        assert_barred(&ended(story)("resumed"), "1 1 1\n", story);
    }
}

#[test]
fn a_handlers_load_counts_though_its_rank_makes_no_later_call() {
    assert_barred(&ended("unsaved")("resumed"), "1 1 0\n", "unsaved");
}

#[test]
fn so_they_do_if_their_own_rank_has_saved_or_handed_over_anything_since() {
    for story in ["inner", "written", "posted", "barrier", "awaited"] {
        assert_barred(&ended(story)("resumed"), "1 1 1\n", story);
    }
}

#[test]
fn a_change_whose_old_value_is_not_known_bars_the_lock_too() {
    for (story, found) in
        [("plain", "1 2 0\n"), ("once", "0 1 1\n"), ("libgomp", "0 0 0\n"), ("huge", "1 1 0\n")]
    {
        assert_barred(&ended(story)("resumed"), found, story);
    }
}

#[test]
fn a_read_write_locks_own_bytes_let_no_change_stand() {
    assert_eq!(ended("tables")("resumed").success(), "0 0 0\nlocked\n");
}

#[test]
fn two_open_sections_changes_of_one_word_are_both_taken_back() {
    assert_eq!(ended("open")("resumed").success(), "0 0 0\nlocked\n");
}

#[test]
fn a_lock_stays_barred_in_later_jobs_until_it_is_set_up_anew() {
    let resume = ended("added");
    for turn in ["first", "second"] {
        assert_barred(&resume("resumed"), "1 2 0\n", turn);
    }
    for manner in ["repaired", "resumed"] {
        assert_eq!(resume(manner).success(), "1 2 0\nlocked\n");
    }
}

#[test]
fn a_job_that_resumes_one_without_atomics_complains_of_nothing() {
    let job = resume("none after");
    assert!(!job.stderr.contains("is full"), "{job:?}");
    job.success();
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
