//! Stores to a mapping reach its file before anything that another program could take as a sign.
//! The jobs name `stop`, since their readers answer each line, which would otherwise wait for a checkpoint.

use lockclock_tests::{Sandbox, Signal, signal};
use std::fs;

fn gives_store(sandbox: &Sandbox, arguments: &str) {
    gives_store_under(sandbox, "", arguments);
}

fn gives_store_under(sandbox: &Sandbox, options: &str, arguments: &str) {
    let job = sandbox.start(&format!("run --on-failure stop {options} -- ./mapped_signs {arguments}"));
    job.eventually(arguments, || fs::read(sandbox.path("data")).ok()?.ends_with(b"\0x").then_some(()));
    signal(job.pid(), Signal::KILL);
    job.finish();
    fs::remove_file(sandbox.path("data")).unwrap();
}

#[test]
fn every_kind_of_sign_follows_the_stores() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/threads/mapped_signs.c", &[]);
    for sign in ["print", "stream", "write", "name", "unlock", "close", "signal", "wait"] {
        ["4", "4096 thread"].into_iter().for_each(|rest| gives_store(&sandbox, &format!("{sign} {rest}")));
    }
}

#[test]
fn a_thread_that_gives_no_sign_writes_back_before_it_waits_and_at_some_barrier() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/threads/mapped_signs.c", &[]);
    for arguments in ["sleep 4", "sleep 4096 thread", "read 4", "read 4096 thread", "barrier 4096"] {
        gives_store(&sandbox, arguments);
    }
}

/// Each takes ten seconds, so all run at once.
#[test]
fn the_stores_of_a_thread_that_only_computes_or_waits_for_one_or_has_ended_reach_the_file() {
    let stories = [
        "none 4",
        "none 4096 thread",
        "condition 4 thread",
        "meeting 4096 thread",
        "join 4 thread",
        "dozing 4 thread",
    ];
    std::thread::scope(|scope| {
        for (index, arguments) in stories.into_iter().enumerate() {
            scope.spawn(move || {
                let sandbox = Sandbox::new();
                sandbox.compile("tests/programs/threads/mapped_signs.c", &[]);
                gives_store_under(&sandbox, ["--nodes 2", "--nodes 2 --strict"][index % 2], arguments);
            });
        }
    });
}

#[test]
fn so_does_output_in_a_strict_job() {
    let sandbox = Sandbox::new();
    sandbox.compile_plain("tests/programs/threads/mapped_signs.c", &[]);
    ["print 4", "print 4 thread"].into_iter().for_each(|arguments| gives_store(&sandbox, arguments));
}

/// How many lines `many_signs.c` has printed in order, each after its store.
fn signs_taken(sandbox: &Sandbox, options: &str, arguments: &str) -> String {
    let script = format!(
        "./lockclock run --on-failure stop {options} -- ./many_signs {arguments} | ./many_signs read"
    );
    sandbox.shell(&script).finish().success()
}

fn follows_other_threads_stores(sandbox: &Sandbox, all_options: &[&str]) {
    for options in all_options {
        for way in ["barrier", "mutex", "flag"] {
            assert_eq!(signs_taken(sandbox, options, &format!("{way} 32 20000")), "89\n", "{options} {way}");
        }
    }
}

#[test]
fn after_a_long_log_a_sign_still_follows_every_threads_stores() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/threads/many_signs.c", &[]);
    follows_other_threads_stores(&sandbox, &["", "--workers-per-node 3"]);
}

#[test]
fn a_log_does_not_fetch_a_mapping_again_that_the_cache_has_no_room_for() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/threads/many_signs.c", &[]);
    assert_eq!(signs_taken(&sandbox, "--cache 16M", "print 64 100000"), "100000\n");
    for compile in [Sandbox::compile, Sandbox::compile_plain] {
        compile(&sandbox, "tests/programs/threads/many_signs.c", &[]);
        for way in ["mutex", "flag"] {
            assert_eq!(signs_taken(&sandbox, "--cache 16M", &format!("{way} 32 2000")), "89\n", "{way}");
        }
    }
}

/// It asks the others what they have stored while that is still being published. One run in twenty meets that moment.
#[test]
fn with_a_cache_a_thread_that_keeps_logging_passes_over_no_store() {
    let sandbox = Sandbox::new();
    sandbox.compile_plain("tests/programs/threads/many_signs.c", &[]);
    (0..25).for_each(|_| assert_eq!(signs_taken(&sandbox, "--cache 16M", "logger 1 0"), "5\n"));
}

#[test]
fn a_strict_jobs_buffered_lines_keep_their_order_and_follow_their_stores() {
    let sandbox = Sandbox::new();
    sandbox.compile_plain("tests/programs/threads/many_signs.c", &[]);
    follows_other_threads_stores(&sandbox, &[""]);
    assert_eq!(signs_taken(&sandbox, "", "print 1 0"), "100000\n");
}

#[test]
fn a_large_mapping_shows_anothers_write_amid_a_quick_succession_of_locks() {
    let sandbox = super::Program::new("lock_file.c").sandbox;
    sandbox.shell("head -c 64M /dev/zero > table").finish().success();
    let job = sandbox.start("run --on-failure stop -- ./lock_file");
    job.eventually("the locks", || job.stderr().contains("ready\n").then_some(()));
    sandbox.shell("printf x 1<> table; : > written").finish().success();
    job.finish().success();
}

#[test]
fn so_it_does_a_store_that_leaves_the_files_time_alone() {
    let sandbox = super::Program::new("lock_file.c").sandbox;
    sandbox.shell("head -c 64M /dev/zero > table; mkfifo cue").finish().success();
    let script = "import mmap, os; table = mmap.mmap(os.open('table', os.O_RDWR), 0); table[0] = 1; \
                  print('mapped', flush=True); open('cue').read(); table[0] = ord('x'); open('written', 'w')";
    let other = sandbox.shell(&format!("python3 -c \"{script}\""));
    other.await_output("mapped");
    let job = sandbox.start("run --on-failure stop -- ./lock_file");
    job.eventually("the locks", || job.stderr().contains("ready\n").then_some(()));
    fs::write(sandbox.path("cue"), "").unwrap();
    other.finish().success();
    job.finish().success();
}

/// A pass for each turn would make 100 or more. The searches of `/proc` count too, and grow with the machine's other work.
#[test]
fn ordinary_calls_beside_a_large_mapping_do_not_read_its_file_again() {
    let program = super::Program::new("mapped_costs.c");
    for story in ["inputs", "header", "sleep", "pipe", "threads"] {
        for options in ["", "--on-failure restart --checkpoint-every 1000s"] {
            let passes: u32 = program.run(options, story).success().trim().parse().unwrap();
            assert!(passes < 20, "{options} {story}: {passes}");
        }
    }
}

#[test]
fn a_handlers_sign_follows_the_stores_whatever_it_has_interrupted() {
    let sandbox = Sandbox::new();
    for compile in [Sandbox::compile, Sandbox::compile_plain] {
        compile(&sandbox, "tests/programs/threads/signs_in_handlers.c", &[]);
        for way in ["alone", "loop", "mutex", "condition", "barrier"] {
            let script = format!(
                "./lockclock run --on-failure stop -- ./signs_in_handlers {way} | ./signs_in_handlers"
            );
            assert_eq!(sandbox.shell(&script).finish().success(), "20\n", "{way}");
        }
    }
}

const CONTINUE: &str = "--on-failure continue --failure-timeout 60s";

#[test]
fn a_sign_follows_the_stores_of_a_section_that_must_stay_whole() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/threads/mapped_signs.c", &[]);
    for sign in ["print", "stream", "write", "name", "unlock", "close", "signal", "wait"] {
        gives_store_under(&sandbox, CONTINUE, &format!("{sign} 4096 section"));
    }
}

#[test]
fn a_death_takes_back_what_its_sections_signs_had_brought_to_the_file() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/threads/signs_and_deaths.c", &[]);
    let job = sandbox.start(&format!("run {CONTINUE} -- ./signs_and_deaths"));
    let first_byte = || fs::read(sandbox.path("data")).unwrap()[0];
    for death in 0..8 {
        let victim =
            || job.stderr().lines().filter_map(|it| it.strip_prefix("kill ")?.parse().ok()).nth(death);
        let (victim, before) = (job.eventually("a thread", victim), first_byte());
        // It is then likely to be in the middle of a write-back.
        job.eventually("a write-back", || (0..10_000).any(|_| first_byte() != before).then_some(()));
        signal(victim, Signal::KILL);
    }
    job.finish().success();
}
