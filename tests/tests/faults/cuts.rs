//! An atomic or an initialiser within a section is a part of that. The section is cut only once another worker has long waited for it.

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

fn stories(manner: &str) -> impl Iterator<Item = String> {
    let stories = KINDS.map(|kind| format!("{kind} within")).into_iter().chain(["word beside".into()]);
    stories.map(move |story| format!("{story} {manner}"))
}

#[test]
fn a_death_before_the_unlock_discards_it_with_the_rest() {
    for story in stories("") {
        assert_eq!(kill_holder(&story).success().matches("found 0 0\n").count(), 2, "{story}");
    }
}

#[test]
fn once_another_has_gone_on_from_it_that_death_stops_the_job_and_nobody_is_granted_the_lock() {
    stories("cut").for_each(|story| assert_stopped(&kill_holder(&story)));
}

fn lose_holders_machine(story: &str) -> Finished {
    let (sandbox, job) = start("run --nodes 3 --on-failure continue --failure-timeout 10s", story);
    let holder = holder(&job);
    let node = job.eventually("the holder's node", || {
        let has_holder = |node: &&serde_json::Value| node["workers"][0] == holder;
        sandbox.status()?["nodes"].as_array()?.iter().find(has_holder)?["pid"].as_u64()
    });
    signal(node as u32, Signal::KILL);
    job.finish()
}

#[test]
fn the_loss_of_the_holders_machine_counts_as_its_death() {
    assert_eq!(lose_holders_machine("word within").success().matches("found 0 0\n").count(), 2);
    assert_stopped(&lose_holders_machine("word within cut"));
}

#[test]
fn a_death_is_outlived_once_an_unlock_has_saved_the_rest() {
    for story in ["word after", "once after", "word inner", "word waits"] {
        for story in [story, &format!("{story} cut")] {
            assert_eq!(kill_holder(story).success().matches("found 1 1\n").count(), 2, "{story}");
        }
    }
}

#[test]
fn an_exit_discards_such_a_section_too() {
    for options in [CONTINUE, DATA] {
        let (_sandbox, job) = start(options, "word exits");
        assert_eq!(job.finish().success(), "found 0 0\n".repeat(2));
    }
}

#[test]
fn if_that_is_cut_the_exit_saves_the_rest_and_the_next_holder_of_a_robust_mutex_is_told() {
    for (options, more) in [(CONTINUE, Some("word nested")), ("run --nodes 3", None)] {
        for story in ["word exits", "large exits", "word robust", "word deepens"].into_iter().chain(more) {
            let manner = if options == CONTINUE { "cut" } else { "" };
            let (_sandbox, job) = start(options, &format!("{story} {manner}"));
            let job = job.finish();
            let counts = ["found 1 1\n", "repaired\n"].map(|line| job.stdout.matches(line).count());
            assert_eq!(counts, [2, usize::from(story == "word robust")], "{options} {story}: {job:?}");
            job.success();
        }
    }
}

#[test]
fn its_lock_stays_locked_in_later_jobs_until_it_is_set_up_anew() {
    for (story, found) in [("word exits cut", "found 1 1\n"), ("word exits cut early", "found 1 0\n")] {
        let (sandbox, job) = start(DATA, story);
        assert_eq!(job.finish().success(), found.repeat(2));
        let resume = |story| sandbox.run(&format!("{DATA} --resume --ranks 3 -- ./cut_sections {story}"));
        for _ in 0..2 {
            assert!(resume("resumed").failure().contains("set the lock up anew"));
        }
        for story in ["anew", "resumed"] {
            assert_eq!(resume(story).success(), found.repeat(3));
        }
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
    stories("").for_each(|story| assert_resumed_job_finds(&story, "0 0"));
}

#[test]
fn it_finds_the_changes_whose_sections_were_saved() {
    for story in ["word after", "word inner", "word waits", "word after cut", "once inner cut"] {
        assert_resumed_job_finds(story, "1 1");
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
    move |option| sandbox.run(&format!("{DATA} --resume {option} --ranks 2 -- ./resumed_cuts resumed"))
}

#[track_caller]
fn assert_needs_repair(story: &str, found: &str) {
    let resume = ended(story);
    let (refused, repaired) = (resume(""), resume("--repair"));
    assert_eq!((refused.status.code(), refused.stdout.as_str()), (Some(70), ""), "{story}: {refused:?}");
    for said in [&refused.stderr, &repaired.stderr] {
        assert!(said.contains("rank 1 was in a critical section"), "{story}: {said}");
    }
    for job in [repaired, resume("")] {
        assert_eq!(job.success(), format!("{found}\nlocked\n"), "{story}");
    }
}

#[test]
fn the_data_opens_only_for_repair_if_another_rank_has_loaded_a_change() {
    for story in ["loaded", "nested", "handler", "beside", "thread", "large", "posted", "barrier"] {
        assert_needs_repair(story, "1 1 1");
    }
    assert_needs_repair("unsaved", "1 1 0");
}

#[test]
fn so_it_does_if_another_has_added_to_one_or_needed_an_initialiser() {
    for (story, found) in [("added", "1 2 0"), ("open", "1 1 0"), ("awaited", "1 1 1"), ("summed", "0 0 2")] {
        assert_needs_repair(story, found);
    }
}

#[test]
fn it_opens_whole_whatever_else_the_section_has_done() {
    for (stories, found) in
        [(&["plain", "libgomp", "huge", "tables"][..], 0), (&["inner", "written", "once"], 1)]
    {
        for story in stories {
            assert_eq!(ended(story)("").success(), format!("0 0 {found}\nlocked\n"), "{story}");
        }
    }
}

#[test]
fn a_job_that_resumes_one_without_atomics_complains_of_nothing() {
    let job = resume("none after");
    assert!(!job.stderr.contains("is full"), "{job:?}");
    job.success();
}

/// Asserts that each look found just the sections that had come to their unlocks. Gives how many workers died.
fn check_record(record: &str) -> usize {
    let (mut lists, mut deaths) = ([(0, 0); 2], 0);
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
            _ => deaths += 1,
        }
    }
    deaths
}

fn keeps_the_promises_under_load(flags: &[&str], options: &str) {
    for seed in 0..5 {
        let sandbox = Sandbox::new();
        sandbox.compile_marked("tests/programs/recorded_cuts.c", flags);
        let job = sandbox.run(&format!("{CONTINUE} {options} -- ./recorded_cuts {seed}"));
        let record = std::fs::read_to_string(sandbox.path("record")).unwrap();
        let deaths = check_record(&record);
        assert!(job.status.success() && deaths == 5 && record.contains("sees 7 1"), "{job:?}\n{record}");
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

/// Runs a story of `awaited_changes.c` with threads and with ranks.
fn awaits(story: &str, expected: &str) {
    for (flag, options) in [("-DTHREADS", ""), ("-DRANKS", "--ranks 3")] {
        let sandbox = Sandbox::new();
        sandbox.compile_marked("tests/programs/awaited_changes.c", &[flag, "-latomic", "-llockclock"]);
        for kind in KINDS {
            let job = sandbox.run(&format!("{CONTINUE} {options} -- ./awaited_changes {kind} {story}"));
            assert_eq!(job.success(), expected, "{flag} {kind}");
        }
    }
}

#[test]
fn two_sections_may_need_each_others_changes() {
    awaits("crossed", "1 1\n");
}

#[test]
fn a_holder_may_wait_for_the_lock_of_one_that_needs_its_change() {
    awaits("lock", "1 0\n");
}

#[test]
fn or_wait_for_it_at_a_barrier() {
    awaits("barrier", "1 0\n");
}

#[test]
fn or_in_the_kernel() {
    awaits("pipe", "1 0\n");
}

#[test]
fn if_it_then_ends_there_the_rest_is_saved() {
    awaits("ends", "1 2\n");
}
