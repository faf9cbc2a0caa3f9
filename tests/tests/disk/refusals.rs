//! Each bad case is told clearly, and changes nothing on disk.

use crate::bank::Bank;
use lockclock_tests::installed;

#[track_caller]
fn assert_refused(bank: &Bank, options: &str, words: &str) {
    let before = bank.files();
    let job = bank.run(options, "work 1");
    assert!(job.stdout.is_empty() && job.stderr.contains(words), "{job:?}");
    job.failure();
    assert!(bank.files() == before, "the data was changed");
}

#[test]
fn a_used_folder_needs_resume_and_an_empty_one_cannot_have_it() {
    let bank = Bank::new();
    assert_refused(&bank, "--resume --ranks 3", "nothing to resume");
    assert!(!bank.sandbox.path("data").exists());
    bank.run("--ranks 3", "work 1").success();
    assert_refused(&bank, "--ranks 3", "add --resume");
}

#[test]
fn no_job_starts_afresh_beside_regions_of_another_number_or_mode() {
    let bank = Bank::used();
    for option in ["", "--resume=if-any"] {
        let before = bank.files();
        let said = bank.run(&format!("--ranks 1 --on-failure restart {option}"), "show").failure();
        assert!(said.contains("regions that ranks have saved") && bank.files() == before, "{said}");
    }
    bank.shell("for old in 0 1 2; do mv data/node-$old data/node-1$old; done");
    for option in ["", "--resume=if-any"] {
        let before = bank.files();
        let said = bank.run(&format!("--ranks 1 {option}"), "show").failure();
        assert!(said.contains("node-10") && bank.files() == before, "{said}");
    }
}

#[test]
fn a_job_of_another_shape_is_not_resumed() {
    let bank = Bank::used();
    assert_refused(&bank, "--resume", "threads program");
    assert_refused(&bank, "--resume --ranks 3 --nodes 4", "saved by 3 machines");
    assert_refused(&bank, "--resume --ranks 3 --nodes 2", "saved by 3 machines");
    assert_refused(&bank, "--resume --ranks 3 --memory 1G", "at least that memory");
}

#[test]
fn a_threads_program_has_nothing_to_save_to_disk() {
    let complaint = Bank::new().sandbox.run("run --data data -- true").failure();
    assert!(complaint.contains("--data needs --ranks"), "{complaint}");
}

#[test]
fn folders_of_another_job_or_node_are_not_used() {
    let bank = Bank::used();
    bank.shell("mv data other");
    bank.run("--ranks 3", "work 1").success();
    bank.shell("mv data/node-1 own; mv other/node-1 data");
    assert_refused(&bank, "--resume --ranks 3", "machine 1 belong to another job");
    bank.shell("rm -r data/node-1; mv data/node-2 data/node-1; mv own data/node-2");
    assert_refused(&bank, "--resume --ranks 3", "under its own name");
}

#[test]
fn a_folder_of_another_version_is_not_used() {
    let bank = Bank::used();
    bank.edit(1, |bytes| {
        bytes[8] += 1;
        let checksum = crc32fast::hash(&[&1_u64.to_le_bytes(), &[0; 8], &bytes[..20]].concat());
        bytes[20..24].copy_from_slice(&checksum.to_le_bytes());
    });
    assert_refused(&bank, "--resume --ranks 3", "another version");
}

#[test]
fn a_folder_in_use_is_left_alone() {
    let bank = Bank::used();
    let job = bank.start("--resume --ranks 3", "work");
    bank.await_progress(&job);
    assert!(
        bank.sandbox.run("run --data data --resume --ranks 1 -- ./bank show").failure().contains("in use")
    );
    bank.await_progress(&job);
}

#[test]
fn two_bad_disks_are_too_many() {
    let bank = Bank::used();
    bank.shell("cp -r data old");
    bank.run("--resume --ranks 3", "work 1").success();
    bank.shell("cp -r data good; rm -r data/node-0");
    bank.flip(1, 500);
    assert_refused(&bank, "--resume --ranks 3", "too few good disks");
    bank.shell("rm -r data/node-1; cp -r old/node-1 data");
    assert_refused(&bank, "--resume --ranks 3", "node 1 is an old one");
    bank.shell("cp -r good/node-0 data");
    assert_eq!(bank.count(""), 63);
}

#[test]
fn a_folder_from_before_a_restore_does_not_overrule_the_newer_ones() {
    let bank = Bank::used();
    let work = || bank.run("--resume --ranks 3", "work 1").success();
    bank.shell("cp -r data monday");
    work();
    work();
    bank.shell("mv data tuesday; cp -r monday data");
    work();
    let odd_one = "rm -r data/node-1; cp -r tuesday/node-1 data";
    bank.shell(odd_one);
    assert_refused(&bank, "--resume --ranks 3", "machine 1 and those of machines 0");
    bank.shell("rm -r data/node-1");
    assert_eq!(bank.count(""), 63);
    // It is merely old once the others have come further.
    work();
    bank.shell(odd_one);
    assert_eq!(bank.count(""), 66);
}

#[test]
fn nor_does_one_that_is_too_many_runs_ahead_to_remember_where_they_parted() {
    let bank = Bank::new();
    let work = |options: &str| bank.run(&format!("--nodes 2 --ranks 1 {options}"), "work 1").success();
    work("");
    bank.shell("cp -r data monday");
    (0..34).for_each(|_| _ = work("--resume"));
    bank.shell("mv data tuesday; mv monday data");
    work("--resume");
    bank.shell("rm -r data/node-0; mv tuesday/node-0 data");
    assert_refused(&bank, "--nodes 2 --resume --ranks 1", "machine 0 and those of machine 1");
    bank.shell("rm -r data/node-0");
    assert_eq!(bank.count("--nodes 2"), 2);
}

#[test]
fn an_old_disk_of_the_same_run_does_not_stand_in_for_a_missing_one() {
    let bank = Bank::used();
    let job = bank.start("--resume --ranks 3", "work");
    bank.await_progress(&job);
    bank.shell("cp -r data/node-1 old || true");
    // Witnesses are told ten times a second.
    for _ in 0..5 {
        std::thread::sleep(std::time::Duration::from_millis(100));
        bank.await_progress(&job);
    }
    bank.sandbox.black_out(job);
    bank.shell("rm -r data/node-0 data/node-1; mv old data/node-1");
    assert_refused(&bank, "--resume --ranks 3", "too few good disks");
}

#[test]
fn damage_to_the_only_copy_is_reported() {
    let bank = Bank::new();
    bank.run("--copies 1 --ranks 3", "work 5").success();
    bank.flip(2, 1000);
    assert_refused(&bank, "--copies 1 --resume --ranks 3", "node 2 is damaged");
}

#[test]
fn nor_does_one_that_lacks_only_the_last_moment_of_a_job_that_ended_well() {
    let bank = Bank::new();
    bank.sandbox.compile_ranks("tests/programs/last_word.c");
    let job = bank.sandbox.start("run --data data --ranks 1 -- ./last_word");
    job.await_output("resting");
    // Until then its nodes are still telling each other how far they have come.
    std::thread::sleep(std::time::Duration::from_millis(500));
    bank.shell("cp -r data old; touch go");
    job.finish().success();
    for (old, missing) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let kept = 3 - old - missing;
        bank.shell(&format!("rm -rf mixed; mkdir mixed; cp -r old/node-{old} data/node-{kept} mixed"));
        let job = bank.sandbox.run("run --data mixed --resume --ranks 1 -- ./last_word");
        assert!(job.stdout.starts_with("found 2") || job.stderr.contains("too few good disks"), "{job:?}");
    }
}

/// `strace` poses a file system that cannot lock directories.
#[test]
fn a_folder_in_use_is_left_alone_though_no_directory_can_be_locked() {
    if installed(&["strace"]) {
        let bank = Bank::used();
        let folders = "-P $PWD/data/node-0 -P $PWD/data/node-1 -P $PWD/data/node-2";
        let strace = format!(
            "strace -f --seccomp-bpf -o /dev/null -e trace=flock -e inject=flock:error=ENOSYS {folders}"
        );
        let job = bank.start("--resume --ranks 3", "work");
        bank.await_progress(&job);
        let other = bank
            .sandbox
            .shell(&format!("{strace} ./lockclock run --data data --resume --ranks 1 -- ./bank show"));
        assert!(other.finish().failure().contains("in use"));
    }
}

#[test]
fn a_job_keeps_to_its_folders_when_another_takes_their_name() {
    let bank = Bank::new();
    bank.sandbox.compile_ranks("tests/programs/last_word.c");
    let job = bank.sandbox.start("run --data data --ranks 1 -- ./last_word 20");
    job.await_output("resting");
    bank.shell("mv data earlier");
    bank.run("--ranks 3", "work 20").success();
    let before = bank.files();
    bank.shell("touch go");
    job.finish().success();
    assert!(bank.files() == before, "the data was changed");
    assert!(
        bank.sandbox
            .run("run --data earlier --resume --ranks 1 -- ./last_word")
            .success()
            .starts_with("found 2")
    );
}

#[test]
fn no_other_user_can_read_a_folder() {
    let bank = Bank::new();
    bank.shell("umask 0; mkdir -p data/node-1; ./lockclock run --data data --ranks 1 -- ./bank work 1");
    bank.shell("test -z \"$(find data/* -perm /077)\"");
}

/// `strace` fills the disk of node 1 at its first log's second sync, when the others have begun theirs.
#[test]
fn a_first_start_that_failed_can_be_made_again() {
    if installed(&["strace"]) {
        let bank = Bank::new();
        let fault = "-e trace=fdatasync -e inject=fdatasync:error=ENOSPC:delay_enter=1s -P $PWD/data/node-1/00000001.log";
        let script = format!(
            "strace -f --seccomp-bpf -o /dev/null {fault} ./lockclock run --data data --ranks 3 -- ./bank work 1"
        );
        assert!(bank.sandbox.shell(&script).finish().failure().contains("node 1"));
        bank.run("--ranks 3", "work 1").success();
        assert_eq!(bank.count(""), 3);
    }
}
