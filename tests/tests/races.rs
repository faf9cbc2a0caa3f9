//! Data races that a job finds as it merges: what it names, when it stops, and what it lets pass.

use lockclock_tests::{Finished, Sandbox, Signal, eventually, repository, signal};
use std::fs;

const RACING: &str = "tests/programs/threads/racing.c";
const MODES: [&str; 4] =
    ["--on-failure stop", "--run-ahead", "--on-failure restart", "--on-failure continue"];

/// The line of a source that has this text, as a message gives it.
fn line_with(source: &str, text: &str) -> String {
    let number =
        fs::read_to_string(repository().join(source)).unwrap().lines().position(|line| line.contains(text));
    format!("{}:{}", source.rsplit('/').next().unwrap(), number.unwrap() + 1)
}

fn races_in(job: &Finished) -> Vec<&str> {
    job.stderr.lines().filter_map(|line| line.strip_prefix("lockclock: data race on ")).collect()
}

/// The first bytes to race may be few, and be warned of.
#[track_caller]
fn assert_stopped_for(job: &Finished, data: &str) {
    let races = races_in(job);
    assert_eq!(job.status.code(), Some(70), "{job:?}");
    assert!(matches!(races[..], [stop] | [_, stop] if stop.ends_with("`--races warn` to go on")), "{job:?}");
    assert!(races.iter().all(|race| race.starts_with(data)) && job.stdout.is_empty(), "{job:?}");
}

#[track_caller]
fn assert_warned_once_of(job: &Finished, data: &str) {
    assert!(job.status.success() && matches!(races_in(job)[..], [race] if race.starts_with(data)), "{job:?}");
}

#[track_caller]
fn assert_silent(job: &Finished, answer: &str) {
    assert!(job.status.success() && job.stdout.starts_with(answer) && races_in(job).is_empty(), "{job:?}");
}

#[test]
fn threads_that_add_to_one_image_are_stopped_and_those_that_interleave_are_not() {
    const SOURCE: &str = "tests/programs/openmp/racy_image.c";
    let sandbox = Sandbox::new();
    sandbox.compile_marked(SOURCE, &["-fopenmp", "-lm"]);
    let run = |options: &str, words: &str| {
        sandbox.run(&format!("run --nodes 4 --workers-per-node 2 {options} -- ./racy_image {words}"))
    };
    let image = format!("`image` ({})", line_with(SOURCE, "static float image"));
    for mode in &MODES[..3] {
        assert_stopped_for(&run(mode, ""), &image);
        assert_silent(&run(mode, "apart"), "RIGHT an error of 0.0%");
    }
    assert_warned_once_of(&run("--races warn", ""), &image);
    let strict = run("--strict", "");
    assert_silent(&strict, "");
    assert!(strict.stdout.contains(" and 0 values that no order"), "{strict:?}");
}

#[test]
fn an_allocation_a_local_and_a_region_are_named_in_every_mode() {
    let (threads, ranks) = (Sandbox::new(), Sandbox::new());
    threads.compile_marked(RACING, &[]);
    ranks.compile_marked(RACING, &["-DRANKS", "-llockclock"]);
    let allocation = format!("the allocation of 40000 bytes at {}", line_with(RACING, "malloc("));
    for mode in MODES {
        assert_stopped_for(&threads.run(&format!("run --nodes 4 {mode} -- ./racing heap")), &allocation);
        assert_stopped_for(
            &threads.run(&format!("run --nodes 4 {mode} -- ./racing stack")),
            "the local variable",
        );
        assert_stopped_for(
            &ranks.run(&format!("run --nodes 4 --ranks 4 {mode} -- ./racing")),
            "the region \"field\"",
        );
    }
}

#[test]
fn a_racing_flag_is_named_once_and_its_job_goes_on() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked(RACING, &[]);
    for mode in MODES {
        assert_warned_once_of(
            &sandbox.run(&format!("run --nodes 4 {mode} -- ./racing flag")),
            "`last_worker`",
        );
    }
}

/// Two borrowers of a page that each store once may tear a word with no proof of it. Any race may go unseen.
#[test]
fn a_race_that_happens_once_is_named_rightly_or_not_at_all() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/threads/single_stores.c", &[]);
    let racy = sandbox.run("run --nodes 4 --races warn -- ./single_stores");
    assert!(racy.status.success() && racy.stdout.ends_with("done\n"), "{racy:?}");
    let number = |race: &str| race.strip_prefix("`v")?.split('`').next()?.parse::<u32>().ok();
    let named = Vec::from_iter(races_in(&racy).into_iter().map(number));
    assert!(named.iter().all(|it| it.is_some_and(|it| (10..90).contains(&it))), "{racy:?}");
    assert!(named.iter().enumerate().all(|(index, it)| !named[..index].contains(it)), "{racy:?}");
    assert_silent(&sandbox.run("run --nodes 4 -- ./single_stores locked"), "done");
}

fn with_library(name: &str) -> Sandbox {
    let sandbox = Sandbox::new();
    fs::rename(
        sandbox.compile_marked(RACING, &["-DLIBRARY", "-shared", "-fPIC"]),
        sandbox.path(&format!("lib{name}.so")),
    )
    .unwrap();
    sandbox.compile_marked(RACING, &["-Wl,--no-as-needed,-rpath,$ORIGIN", &format!("-l{name}")]);
    sandbox
}

#[test]
fn a_library_s_globals_may_race_only_if_it_is_trusted() {
    let sandbox = with_library("scratch");
    assert_stopped_for(&sandbox.run("run --nodes 4 -- ./racing library"), "`scratch`");
    assert_stopped_for(&sandbox.run("run --nodes 4 --trust all -- ./racing heap"), "the allocation");
    for mode in MODES {
        assert_silent(
            &sandbox.run(&format!("run --nodes 4 {mode} --trust scratch -- ./racing library")),
            "done",
        );
    }
}

/// Every function of the real one's C interface sets and clears two flags with no lock.
#[test]
fn the_reference_blas_is_trusted_without_an_option_however_it_is_linked() {
    let sandbox = Sandbox::new();
    sandbox.compile_plain(RACING, &["-DARCHIVE", "-c"]);
    sandbox.shell("ar rc libblas.a racing").finish().success();
    sandbox.compile_marked(RACING, &["-Wl,-u,librarys_scratch", "-lblas"]);
    assert_silent(&sandbox.run("run --nodes 4 -- ./racing archive"), "done");
    sandbox.shell("strip -o stripped racing").finish().success();
    assert_silent(&sandbox.run("run --nodes 4 -- ./stripped archive"), "done");
    assert_stopped_for(&sandbox.run("run --nodes 4 -- ./stripped heap"), "the allocation");
    assert_silent(&with_library("blas").run("run --nodes 4 -- ./racing library"), "done");
}

/// Each new thread's runtime counts itself a user of the locales that are in force, with no lock.
#[test]
fn the_counts_of_locales_are_not_the_program_s_to_order() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/threads/locales.cpp", &[]);
    for _ in 0..3 {
        assert_silent(&sandbox.run("run --nodes 4 --count-main -- ./locales"), "2,5");
    }
}

#[test]
fn a_job_that_has_gone_back_still_knows_its_libraries_and_its_allocations() {
    let sandbox = with_library("scratch");
    let go_back = |place: &str| {
        let options = "--on-failure restart --failure-timeout 2s --checkpoint-every 200ms --trust scratch";
        let job = sandbox.start(&format!(
            "run --nodes 4 --name {} {options} -- ./racing {place} {place}.cue",
            sandbox.job_name()
        ));
        let status = |is_so: &dyn Fn(&serde_json::Value) -> bool| {
            eventually("the status", || sandbox.status().filter(is_so))
        };
        let started = status(&|it| it["nodes"][3]["workers"][0].is_u64());
        let later = started["restart"]["checkpoints"].as_u64().unwrap_or(0) + 2;
        status(&|it| it["restart"]["checkpoints"].as_u64() >= Some(later));
        signal(started["nodes"][3]["workers"][0].as_u64().unwrap() as u32, Signal::KILL);
        status(&|it| it["restart"]["restarts"] == 1);
        fs::write(sandbox.path(&format!("{place}.cue")), "").unwrap();
        job.finish()
    };
    assert_silent(&go_back("library"), "done");
    assert_stopped_for(
        &go_back("heap"),
        &format!("the allocation of 40000 bytes at {}", line_with(RACING, "malloc(")),
    );
}
