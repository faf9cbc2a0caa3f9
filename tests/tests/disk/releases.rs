//! What each release has stored: the archives of `tests/stored`.

use crate::bank::Bank;
use crate::stoppable::black_out;
use lockclock_tests::{Finished, eventually, installed, repository};
use std::fs;

/// Replaces the data with an archive's.
fn unpack(bank: &Bank, name: &str) {
    fs::copy(repository().join(format!("tests/stored/{name}.tar.xz")), bank.sandbox.path("old.tar.xz"))
        .unwrap();
    bank.shell("rm -rf data; tar -xJf old.tar.xz");
}

/// The count that the archive's own release has found in it.
fn stored_count(bank: &Bank) -> u64 {
    fs::read_to_string(bank.sandbox.path("count")).unwrap().trim().parse().unwrap()
}

/// No folder may have needed the others.
#[track_caller]
fn assert_whole(bank: &Bank, count: u64) {
    let job = bank.run("--resume --ranks 2", "show");
    assert!(!job.stderr.contains("data folder"), "{job:?}");
    assert_eq!(job.success(), format!("{count}\n"));
}

#[test]
fn what_a_job_that_ended_has_left_opens_whole_and_can_be_added_to() {
    if installed(&["xz"]) {
        let bank = Bank::new();
        for name in ["format-11", "format-13", "format-15"] {
            unpack(&bank, name);
            assert_whole(&bank, 60);
            bank.run("--resume --ranks 4", "work 10").success();
            assert_whole(&bank, 100);
        }
    }
}

#[test]
fn so_does_a_compacted_log_that_a_kill_has_left_and_its_files_go_at_the_next_compaction() {
    if installed(&["xz"]) {
        let bank = Bank::new();
        for name in [
            "format-11-killed",
            "format-13-killed",
            "format-13-late-killed",
            "format-15-killed",
            "format-16-killed",
        ] {
            unpack(&bank, name);
            let (count, old) = (stored_count(&bank), bank.files());
            for _ in 0..2 {
                assert!(bank.run("--ranks 2", "show").failure().contains("add --resume"));
                assert_whole(&bank, count);
            }
            assert_eq!(bank.run("--resume --ranks 2", "waves scratch").success(), "0\n0\n");
            bank.run("--resume --ranks 4", "work 10").success();
            bank.run("--resume --ranks 1", "churn").success();
            assert!(old.keys().any(|file| !file.exists()));
            assert_whole(&bank, count + 40);
        }
    }
}

/// Gives what resumes an archive of `resumed_cuts.c`, with these options and that program's argument.
fn with_ledger(name: &str) -> impl Fn(&str, &str) -> Finished {
    let bank = Bank::new();
    unpack(&bank, name);
    bank.sandbox.compile_marked("tests/programs/resumed_cuts.c", &["-fopenmp", "-latomic", "-llockclock"]);
    move |options, manner| {
        bank.sandbox.run(&format!("run --data data --resume {options} --ranks 2 -- ./resumed_cuts {manner}"))
    }
}

#[test]
fn the_changes_of_open_sections_that_a_ledger_lists_are_taken_back_once() {
    if installed(&["xz"]) {
        let resume = with_ledger("format-15-open");
        assert_eq!(resume("", "raised").success(), "0 0 0\nlocked\n");
        assert_eq!(resume("", "resumed").success(), "1 2 0\nlocked\n");
    }
}

#[test]
fn if_they_cannot_be_the_data_opens_only_for_repair() {
    if installed(&["xz"]) {
        let resume = with_ledger("format-15-cut");
        for _ in 0..2 {
            let job = resume("", "resumed");
            assert!(
                job.stdout.is_empty() && job.status.code() == Some(70) && job.stderr.contains("add --repair")
            );
        }
        for options in ["--repair", ""] {
            assert_eq!(resume(options, "resumed").success(), "1 2 0\nlocked\n");
        }
    }
}

#[test]
fn a_lock_that_its_release_has_barred_stays_so_until_it_is_set_up_anew() {
    if installed(&["xz"]) {
        let resume = with_ledger("format-15-barred");
        for _ in 0..2 {
            let job = resume("", "resumed");
            assert!(
                job.stdout == "1 2 0\n"
                    && job.status.code() == Some(70)
                    && job.stderr.contains("set the lock up anew")
            );
        }
        for manner in ["repaired", "resumed"] {
            assert_eq!(resume("", manner).success(), "1 2 0\nlocked\n");
        }
    }
}

#[test]
fn one_of_the_old_folders_may_be_missing() {
    if installed(&["xz"]) {
        let bank = Bank::new();
        for node in 0..3 {
            unpack(&bank, "format-11");
            bank.shell(&format!("rm -r data/node-{node}"));
            assert_eq!(bank.count(""), 60);
        }
    }
}

#[test]
fn a_backup_from_before_the_upgrade_that_is_put_over_the_folders_is_not_passed_over() {
    if installed(&["xz"]) {
        let bank = Bank::new();
        for name in ["format-11", "format-13"] {
            unpack(&bank, name);
            bank.run("--resume --ranks 4", "work 10").success();
            bank.shell("tar -xJf old.tar.xz");
            let complaint = bank.run("--resume --ranks 2", "show").failure();
            assert!(complaint.contains("damaged on machines 0, 1 and 2"), "{complaint}");
        }
    }
}

/// `strace` kills node 1 as it begins a system call on its folder, and then all are killed. The simulator cuts the power at such moments.
#[test]
fn a_kill_at_any_step_of_the_migration_spoils_nothing() {
    if installed(&["xz", "strace"]) {
        let bank = Bank::new();
        let files =
            ["", "/draft", "/00000001.log", "/00000002.log"].map(|it| format!("-P $PWD/data/node-1{it}"));
        let calls = [
            ("ftruncate", 1),
            ("fsync", 4),
            ("write", 1),
            ("/^renameat", 1),
            ("pwrite64", 3),
            ("fdatasync", 1),
        ];
        for (call, number) in
            calls.into_iter().flat_map(|(call, times)| (1..=times).map(move |it| (call, it)))
        {
            unpack(&bank, "format-11");
            let fault =
                format!("-e trace={call} -e inject={call}:signal=KILL:when={number} {}", files.join(" "));
            let job = bank.sandbox.shell(&format!(
                "exec strace -f -o data/trace {fault} ./lockclock run --data data --resume --ranks 1 -- ./bank show"
            ));
            let trace = || fs::read_to_string(bank.sandbox.path("data/trace")).unwrap_or_default();
            eventually(&format!("{call} {number}"), || trace().contains("killed by SIGKILL").then_some(()));
            black_out(job);
            assert_whole(&bank, 60);
        }
    }
}

#[test]
fn a_checkpoint_is_refused_unchanged_with_the_name_of_its_release() {
    if installed(&["xz"]) {
        let bank = Bank::new();
        let files = || Vec::from_iter(bank.files().into_iter().filter(|(path, _)| !path.ends_with(".lock")));
        for (name, release) in [("format-11-checkpoint", "0.3.0"), ("format-13-checkpoint", "0.3.1")] {
            unpack(&bank, name);
            let before = files();
            let run = |option| {
                bank.sandbox.run(&format!("run --data data --on-failure restart {option} -- true")).failure()
            };
            let complaint = run("--resume");
            assert!(complaint.contains(&format!("a checkpoint of lockclock {release},")), "{complaint}");
            assert!(run("").contains("--resume"));
            assert!(files() == before, "the data was changed");
        }
    }
}
