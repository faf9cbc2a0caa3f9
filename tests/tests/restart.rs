//! `--on-failure restart`: programs with no handling of failure end as they do natively, though machines die.

use lockclock_tests::{
    Finished, Running, Sandbox, Signal, eventually, installed, is_alive, repository, signal,
};
use serde_json::Value;
use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;

const RESTART: &str = "--on-failure restart --failure-timeout 2s";
/// Far enough apart that none is taken.
const NO_CHECKPOINTS: &str = "--checkpoint-every 1h";
const CHECKPOINTS: &str = "--checkpoint-every 200ms";

fn field(pid: u32, name: &str) -> String {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(":\t")).unwrap().into()
}

fn parent(pid: u32) -> u32 {
    field(pid, "PPid").parse().unwrap()
}

fn await_status(sandbox: &Sandbox, what: &str, is_so: impl Fn(&Value) -> bool) -> Value {
    let has_main = |status: &Value| status["nodes"][0]["workers"][0].is_u64();
    eventually(what, || sandbox.status().filter(|status| has_main(status) && is_so(&status["restart"])))
}

/// Kills the warden of `main`'s machine, and with it all that the machine had.
fn kill_mains_machine(status: &Value) {
    signal(parent(status["nodes"][0]["pid"].as_u64().unwrap() as u32), Signal::KILL);
}

/// Runs `unwary` natively, and starts it on four machines. Both begin with files that it will change.
fn start_unwary(sandbox: &Sandbox, options: &str, arguments: &str) -> Running {
    sandbox.compile("tests/programs/unwary.c", &[]);
    let native = format!(
        "seq 99999 > input; mkdir native cluster; for to in native cluster; do cp input $to/table; echo old > $to/log; done
         cd native; ../unwary {arguments} < ../input > output || true"
    );
    sandbox.shell(&native).finish().success();
    let run = format!("../lockclock run --nodes 4 --name {} {RESTART} {options}", sandbox.job_name());
    sandbox.shell(&format!("cd cluster; cat ../input | {run} -- ../unwary {arguments} > output"))
}

/// Gives what the job said.
fn assert_as_native(sandbox: &Sandbox, job: Running, status: i32) -> String {
    let finished = job.finish();
    assert_eq!(finished.status.code(), Some(status), "{finished:?}");
    sandbox.shell("diff -r native cluster").finish().success();
    finished.stderr
}

#[test]
fn a_job_without_a_checkpoint_goes_back_to_its_start() {
    let sandbox = Sandbox::new();
    let job = start_unwary(&sandbox, NO_CHECKPOINTS, "40");
    let status = await_status(&sandbox, "main to run", |_| true);
    eventually("files to change", || sandbox.path("cluster/latest").exists().then_some(()));
    assert_eq!(fs::read_to_string(sandbox.path("cluster/output")).unwrap(), "");
    kill_mains_machine(&status);
    let said = assert_as_native(&sandbox, job, 3);
    assert!(said.contains("restart 1: 127.0.0.1 was lost; going back to the start"), "{said}");
}

#[test]
fn status_does_not_deny_a_job_that_goes_back() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/harness/count_until_told.c", &[]);
    let name = sandbox.job_name();
    let job = sandbox.start(&format!("run --nodes 4 --name {name} {RESTART} -- ./count_until_told"));
    kill_mains_machine(&await_status(&sandbox, "main to run", |_| true));
    eventually("the job to go back", || {
        let asked = sandbox.run(&format!("status --name {name}"));
        assert!(asked.status.success() || asked.stderr.contains("the job is running"), "{asked:?}");
        (asked.stdout.contains(" restarts") && !asked.stdout.contains(" 0 restarts")).then_some(())
    });
    fs::write(sandbox.path("finish"), "").unwrap();
    job.finish().success();
}

#[test]
fn a_job_leaves_the_descriptors_that_only_its_script_uses_alone() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/harness/count_until_told.c", &[]);
    let run = format!("./lockclock run --nodes 4 --name {} {RESTART} {CHECKPOINTS}", sandbox.job_name());
    let script = sandbox.shell(&format!(
        "seq 9 > shots; exec < shots 3< shots 4> log
        step() {{ read first; read second <&3; echo $first $second >&4; }}
        step; {run} -- ./count_until_told <&0 &
        until [ -e go ]; do sleep 0.01; done
        step; touch gone; wait $!; step"
    ));
    let status = await_status(&sandbox, "a checkpoint", |it| it["checkpoints"].as_u64() >= Some(1));
    // No further one can be taken.
    signal(status["nodes"][0]["workers"][0].as_u64().unwrap() as u32, Signal::STOP);
    fs::write(sandbox.path("go"), "").unwrap();
    eventually("the script to go on", || sandbox.path("gone").exists().then_some(()));
    kill_mains_machine(&status);
    fs::write(sandbox.path("finish"), "").unwrap();
    let finished = script.finish();
    assert!(finished.stderr.contains("going back to checkpoint"), "{finished:?}");
    assert_eq!(finished.success(), "sum is right\n");
    assert_eq!(fs::read_to_string(sandbox.path("log")).unwrap(), "1 1\n2 2\n3 3\n");
}

#[test]
fn a_nestable_lock_that_was_held_at_the_checkpoint_still_keeps_ranks_out() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/ranks/nested_turns.c", &["-fopenmp", "-llockclock"]);
    let name = sandbox.job_name();
    let job = sandbox.start(&format!(
        "run --nodes 4 --ranks 3 --name {name} {RESTART} {CHECKPOINTS} -- ./nested_turns count"
    ));
    eventually("the lock", || job.stderr().contains("held").then_some(()));
    let taken = await_status(&sandbox, "a status", |_| true)["restart"]["checkpoints"].as_u64().unwrap();
    kill_mains_machine(&await_status(&sandbox, "checkpoints", |it| {
        it["checkpoints"].as_u64() >= Some(taken + 2)
    }));
    await_status(&sandbox, "a restart", |it| it["restarts"].as_u64() >= Some(1));
    fs::write(sandbox.path("finish"), "").unwrap();
    assert_eq!(job.finish().success(), "ok\n".repeat(3));
}

#[test]
fn checkpoints_go_on_after_a_rank_has_exited_at_the_barrier() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/early_exit.c");
    let name = sandbox.job_name();
    let job = sandbox
        .start(&format!("run --nodes 4 --ranks 4 --name {name} {RESTART} {CHECKPOINTS} -- ./early_exit"));
    job.eventually("the exits", || job.stderr().contains("gone").then_some(()));
    let taken = await_status(&sandbox, "a status", |_| true)["restart"]["checkpoints"].as_u64().unwrap();
    kill_mains_machine(&await_status(&sandbox, "checkpoints", |it| {
        it["checkpoints"].as_u64() >= Some(taken + 2)
    }));
    await_status(&sandbox, "a restart", |it| it["restarts"].as_u64() >= Some(1));
    fs::write(sandbox.path("finish"), "").unwrap();
    assert_eq!(job.finish().success(), "1 2 3 4\n");
}

#[test]
fn checkpoints_wait_only_until_the_arrival_of_a_rank_that_has_exited_is_used() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/deserter.c");
    let name = sandbox.job_name();
    let job = sandbox.start(&format!("run --ranks 2 --name {name} {RESTART} {CHECKPOINTS} -- ./deserter"));
    let go_back = |status: Value| {
        signal(status["nodes"][0]["pid"].as_u64().unwrap() as u32, Signal::KILL);
        await_status(&sandbox, "a restart", |it| {
            it["restarts"].as_u64() > status["restart"]["restarts"].as_u64()
        })
    };
    job.eventually("a warning", || job.stderr().contains("a barrier that is still in use").then_some(()));
    go_back(await_status(&sandbox, "a status", |_| true));
    fs::write(sandbox.path("pass"), "").unwrap();
    job.eventually("the barrier", || job.stderr().contains("at finish").then_some(()));
    let taken = await_status(&sandbox, "a status", |_| true)["restart"]["checkpoints"].as_u64().unwrap();
    go_back(await_status(&sandbox, "checkpoints", |it| it["checkpoints"].as_u64() >= Some(taken + 2)));
    fs::write(sandbox.path("finish"), "").unwrap();
    assert_eq!(job.finish().success(), "7\n");
}

#[test]
fn signals_cost_threads_no_byte_of_mains_streams() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/threads/signalled_streams.c", &[]);
    let job = sandbox.run(&format!(
        "run --on-failure restart --failure-timeout 1h {NO_CHECKPOINTS} -- ./signalled_streams"
    ));
    assert_eq!(job.success(), "0 ends, 4000 whole rows\n");
}

#[test]
fn a_job_goes_on_from_its_checkpoints_though_mains_machine_dies_twice() {
    let sandbox = Sandbox::new();
    let job = start_unwary(&sandbox, CHECKPOINTS, "150");
    let first = await_status(&sandbox, "checkpoints", |it| it["checkpoints"].as_u64() >= Some(2));
    kill_mains_machine(&first);
    kill_mains_machine(&await_status(&sandbox, "a restart", |it| it["restarts"] == 1));
    let said = assert_as_native(&sandbox, job, 3);
    assert!(said.contains("restart 2: ") && said.contains("going back to checkpoint"), "{said}");
    assert!(!said.contains("its namespaces"), "{said}");
}

#[test]
fn a_limit_of_descriptors_that_is_too_low_for_the_wardens_is_raised_or_named() {
    let sandbox = Sandbox::new();
    let run =
        format!("./lockclock run --nodes 16 --name {} --on-failure restart -- true", sandbox.job_name());
    sandbox.shell(&format!("ulimit -S -n 64; exec {run}")).finish().success();
    let said = sandbox.shell(&format!("ulimit -n 64; exec {run}")).finish().failure();
    assert!(said.contains("ulimit -n"), "{said}");
}

#[test]
fn a_job_goes_back_though_its_limit_leaves_no_descriptor_above_its_own() {
    for limit in [1024, 256] {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/many_tables.c", &[]);
        let run = format!("./lockclock run --nodes 4 --name {} {RESTART} {CHECKPOINTS}", sandbox.job_name());
        let job = sandbox.shell(&format!("ulimit -n {limit}; exec {run} -- ./many_tables 30"));
        job.eventually("the mappings", || job.stderr().contains("mapped").then_some(()));
        for restarts in 0..2 {
            let begun = await_status(&sandbox, "it to run", |it| it["restarts"] == restarts);
            let before = begun["restart"]["checkpoints"].as_u64().unwrap_or(0);
            let is_saved = |it: &Value| it["checkpoints"].as_u64() >= Some(before + 2);
            kill_mains_machine(&await_status(&sandbox, "checkpoints", is_saved));
        }
        await_status(&sandbox, "the last restart", |it| it["restarts"] == 2);
        fs::write(sandbox.path("go"), "").unwrap();
        assert_eq!(job.finish().success(), "30\n");
    }
}

#[test]
fn a_ranks_child_finds_the_library() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/ranks/last_count.c");
    let mut command = sandbox.lockclock(&format!("run --ranks 1 {RESTART} {NO_CHECKPOINTS} -- sh -c"));
    let listing =
        Running::start(command.arg("ldd ./last_count; :").env_remove("LD_LIBRARY_PATH")).finish().success();
    assert!(listing.contains("liblockclock.so => /"), "{listing}");
}

#[test]
fn a_lost_machines_threads_go_to_all_the_others() {
    let sandbox = Sandbox::new();
    sandbox.compile("benchmarks/hoard.c", &["-lm"]);
    let options =
        format!("--nodes 4 --workers-per-node 3 --name {} {RESTART} {CHECKPOINTS}", sandbox.job_name());
    let job = sandbox
        .start(&format!("run {options} -- ./hoard --threads 12 --megabytes 12 --steps 60 --rest-ms 100"));
    let counts = |status: &Value| {
        Vec::from_iter(
            status["nodes"].as_array().unwrap().iter().map(|it| it["workers"].as_array().unwrap().len()),
        )
    };
    // A checkpoint can have that many bytes before the last thread is made, and the one under way may have begun earlier.
    let has_all = |status: &Value| counts(status).iter().sum::<usize>() == 13;
    let begun = eventually("all to run", || sandbox.status().filter(has_all));
    let before = begun["restart"]["checkpoints"].as_u64().unwrap_or(0);
    let status = await_status(&sandbox, "it to be saved", |it| {
        it["checkpoint_bytes"].as_u64() >= Some(12 << 20) && it["checkpoints"].as_u64() >= Some(before + 2)
    });
    signal(parent(status["nodes"][2]["pid"].as_u64().unwrap() as u32), Signal::KILL);
    let is_whole =
        |status: &Value| status["restart"]["restarts"] == 1 && counts(status).iter().sum::<usize>() == 13;
    let after = counts(&eventually("all to run again", || sandbox.status().filter(is_whole)));
    assert!(after.iter().all(|count| (4..=5).contains(count)), "{after:?}");
    assert!(job.finish().success().contains("\"ok\":true"));
}

/// The job has a mount namespace of its own, in which the kernel's release is a file of the test's.
#[test]
fn threads_go_on_under_another_kernel_and_are_saved_again_there() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/clocks.c", &[]);
    let run = format!("./lockclock run --nodes 5 --name {} {RESTART} {CHECKPOINTS}", sandbox.job_name());
    let mount = "touch release && mount --bind release /proc/sys/kernel/osrelease";
    let job =
        sandbox.shell(&format!("exec unshare -cm --keep-caps sh -c '{mount} && exec {run} -- ./clocks'"));
    let mut checkpoints = 0;
    for restarts in 0..2 {
        let status = await_status(&sandbox, "more checkpoints", |it| {
            it["restarts"] == restarts && it["checkpoints"].as_u64() >= Some(checkpoints + 3)
        });
        checkpoints = status["restart"]["checkpoints"].as_u64().unwrap();
        signal(parent(status["nodes"][0]["pid"].as_u64().unwrap() as u32), Signal::STOP);
        fs::write(sandbox.path("release"), format!("release {restarts}")).unwrap();
        kill_mains_machine(&status);
    }
    await_status(&sandbox, "the last restart", |it| it["restarts"] == 2);
    fs::write(sandbox.path("enough"), "").unwrap();
    assert_eq!(job.finish().success(), "every clock went on\n");
}

#[test]
fn a_crash_of_the_programs_own_ends_the_job_with_all_its_output() {
    let sandbox = Sandbox::new();
    let finished = start_unwary(&sandbox, CHECKPOINTS, "40 10").finish();
    assert_eq!(finished.status.code(), Some(139), "{finished:?}");
    assert!(finished.stderr.contains("SIGSEGV") && !finished.stderr.contains("restart"), "{finished:?}");
    sandbox.shell("diff <(grep -v thread native/output) <(grep -v thread cluster/output)").finish().success();
}

#[test]
fn output_to_a_terminal_does_not_wait_for_a_checkpoint() {
    if installed(&["script"]) {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/tethered.c", &[]);
        let run = format!("./lockclock run --quiet {RESTART} {NO_CHECKPOINTS} -- ./tethered watched");
        let job = sandbox.shell(&format!("exec script -qec '{run}' /dev/null"));
        job.await_output("awaiting");
        fs::write(sandbox.path("go"), "").unwrap();
        assert!(job.finish().success().ends_with("begun\r\ndone\r\n"));
    }
}

#[test]
fn an_inherited_terminal_or_here_string_puts_no_checkpoint_off() {
    for given in ["exec 3<> /dev/ptmx 4>&3", "seq 9 > text; exec 3< text 4<&3; rm text"] {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/harness/count_until_told.c", &[]);
        let run = format!("./lockclock run --nodes 4 --name {} {RESTART} {CHECKPOINTS}", sandbox.job_name());
        let job = sandbox.shell(&format!("{given}; exec {run} -- ./count_until_told"));
        kill_mains_machine(&await_status(&sandbox, "a checkpoint", |it| {
            it["checkpoints"].as_u64() >= Some(1)
        }));
        let before =
            await_status(&sandbox, "a restart", |it| it["restarts"] == 1)["restart"]["checkpoints"].as_u64();
        await_status(&sandbox, "another checkpoint", |it| it["checkpoints"].as_u64() > before);
        fs::write(sandbox.path("finish"), "").unwrap();
        assert_eq!(job.finish().success(), "sum is right\n");
    }
}

#[test]
fn tags_follow_workers_to_other_machines() {
    let sandbox = Sandbox::new();
    let job = start_unwary(&sandbox, &format!("{CHECKPOINTS} --tag-output"), "100");
    kill_mains_machine(&await_status(&sandbox, "checkpoints", |it| it["checkpoints"].as_u64() >= Some(2)));
    assert_eq!(job.finish().status.code(), Some(3));
    let untagged = "sed -n 's/^\\[[0-9]*\\] //p' cluster/output | sort";
    sandbox.shell(&format!("diff <(sort native/output) <({untagged})")).finish().success();
}

#[test]
fn output_that_cannot_be_written_ends_the_job_with_the_reason() {
    let sandbox = Sandbox::new();
    let said =
        sandbox.shell(&format!("./lockclock run {RESTART} -- echo full > /dev/full")).finish().failure();
    assert!(said.contains("cannot write the program's output: No space left"), "{said}");
}

/// Goes on with what [`start_unwary`] began, on one machine more.
fn resume_unwary(sandbox: &Sandbox, arguments: &str) -> Running {
    let run = format!("../lockclock run --nodes 5 --name {} {RESTART} {CHECKPOINTS}", sandbox.job_name());
    sandbox.shell(&format!(
        "cd cluster; exec {run} --data ../data --resume -- ../unwary {arguments} < ../input >> output"
    ))
}

#[test]
fn a_job_is_resumed_after_every_machine_dies_after_sigterm_and_despite_a_flipped_byte() {
    let sandbox = Sandbox::new();
    let job = start_unwary(&sandbox, &format!("{CHECKPOINTS} --data ../data"), "150");
    let status = await_status(&sandbox, "checkpoints", |it| it["checkpoints"].as_u64() >= Some(2));
    let nodes = status["nodes"].as_array().unwrap().iter().map(|it| it["pid"].as_u64().unwrap() as u32);
    let wardens: Vec<u32> = nodes.map(parent).collect();
    for which in [Signal::STOP, Signal::KILL] {
        wardens.iter().for_each(|&warden| signal(warden, which));
    }
    assert!(job.finish().failure().contains("every machine is gone"));

    let job = resume_unwary(&sandbox, "150");
    await_status(&sandbox, "the job to go on", |_| true);
    signal(job.pid(), Signal::TERM);
    let said = job.finish().failure();
    assert!(said.contains("with --resume to go on"), "{said}");

    let files = fs::read_dir(sandbox.path("data/machine-1")).unwrap().map(|it| it.unwrap().path());
    let share = files.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&share).unwrap();
    bytes[100_000] ^= 1;
    fs::write(share, bytes).unwrap();
    let said = assert_as_native(&sandbox, resume_unwary(&sandbox, "150"), 3);
    assert!(said.contains("is damaged") && said.contains("going back to checkpoint"), "{said}");
}

#[test]
fn a_job_does_not_resume_from_what_another_has_left() {
    let sandbox = Sandbox::new();
    let run = |options: &str, command: &str| {
        sandbox.shell(&format!("./lockclock run {RESTART} {options} -- {command}")).finish()
    };
    for folder in ["data", "mixed"] {
        assert_eq!(run(&format!("--data {folder}"), "cat -n <<< one").success(), "     1\tone\n");
    }
    sandbox.shell("rm -r mixed/machine-1; cp -r data/machine-1 mixed").finish().success();
    for (folder, command, reason) in [
        ("data", "wc -n <<< one", "another program"),
        ("data", "cat -b <<< one", "other arguments"),
        ("data", "cat -n <<< two", "another standard input"),
        ("data", "cat -n <<< $'one\\nmore'", "another standard input"),
        (
            "mixed",
            "cat -n <<< one",
            "not all of one job: one has machine-0, machine-2; another has machine-1",
        ),
    ] {
        let said = run(&format!("--data {folder} --resume"), command).failure();
        assert!(said.contains(reason), "{command}: {said}");
    }
    assert_eq!(run("--data data --resume", "cat -n <<< one").success(), "");
}

/// Slurm signals each process in turn, so a worker may get its own while it stands still for the last checkpoint.
#[test]
fn sigterm_to_a_worker_that_has_paused_does_not_put_the_last_checkpoint_off() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/patient.c", &[]);
    let options = format!("--name {} {RESTART} {NO_CHECKPOINTS} --data data", sandbox.job_name());
    let job = sandbox.start(&format!("run {options} -- ./patient"));
    job.eventually("the program to begin", || job.stderr().contains("ready").then_some(()));
    let main = await_status(&sandbox, "main to run", |_| true)["nodes"][0]["workers"][0].as_u64().unwrap();
    while is_alive(main as u32) {
        signal(main as u32, Signal::TERM);
        std::thread::sleep(std::time::Duration::from_micros(200));
    }
    let said = job.finish().failure();
    assert!(said.contains("stopped at checkpoint 1;"), "{said}");
}

#[test]
fn a_word_that_only_looks_like_a_threads_id_is_left_alone() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/decoy.c", &[]);
    let job = sandbox.start(&format!("run --name {} {RESTART} {CHECKPOINTS} -- ./decoy", sandbox.job_name()));
    job.eventually("the program to begin", || job.stderr().contains("ready").then_some(()));
    let before =
        await_status(&sandbox, "main to run", |_| true)["restart"]["checkpoints"].as_u64().unwrap_or(0);
    let status = await_status(&sandbox, "checkpoints", |it| it["checkpoints"].as_u64() >= Some(before + 2));
    signal(status["nodes"][0]["workers"][0].as_u64().unwrap() as u32, Signal::KILL);
    assert_eq!(job.finish().success(), "intact\n");
}

/// Stops a thread that has yet to flush a stream, has the program end, and then does something to the thread's process.
fn harm_an_unflushed_thread(sandbox: &Sandbox, options: &str, harm: fn(u32)) -> Finished {
    sandbox.compile("tests/programs/unflushed.c", &[]);
    let options = format!("--name {} --count-main {options}", sandbox.job_name());
    let job = sandbox.start(&format!("run {options} -- ./unflushed"));
    job.eventually("the thread to begin", || job.stderr().contains("ready").then_some(()));
    let thread = eventually("its process", || sandbox.status()?["nodes"][1]["workers"][0].as_u64()) as u32;
    signal(thread, Signal::STOP);
    eventually("it to stop", || field(thread, "State").starts_with('T').then_some(()));
    fs::write(sandbox.path("stop"), "").unwrap();
    eventually("the program to end", || is_told_of_the_end(thread).then_some(()));
    harm(thread);
    job.finish()
}

fn restarts_for_an_unflushed_thread(harm: fn(u32)) {
    let sandbox = Sandbox::new();
    let finished = harm_an_unflushed_thread(&sandbox, &format!("{RESTART} {NO_CHECKPOINTS}"), harm);
    assert!(finished.stderr.contains("restart 1: "), "{finished:?}");
    finished.success();
    assert_eq!(fs::read_to_string(sandbox.path("log")).unwrap(), "kept\n");
}

#[test]
fn a_thread_or_a_node_that_is_killed_after_the_programs_end_has_failed() {
    restarts_for_an_unflushed_thread(|thread| signal(thread, Signal::KILL));
    restarts_for_an_unflushed_thread(|thread| signal(parent(thread), Signal::KILL));
}

#[test]
fn so_has_a_thread_that_stays_stopped_then() {
    restarts_for_an_unflushed_thread(|_| ());
}

#[test]
fn a_job_that_cannot_go_back_fails_for_such_a_thread() {
    let harms: [fn(u32); 3] =
        [|thread| signal(thread, Signal::KILL), |thread| signal(parent(thread), Signal::KILL), |_| ()];
    for options in ["--on-failure stop", "--on-failure continue"] {
        for harm in harms {
            let reason = harm_an_unflushed_thread(&Sandbox::new(), options, harm).failure();
            assert!(reason.contains("what it had buffered may be lost"), "{options}: {reason}");
        }
    }
}

#[test]
fn killing_the_process_of_a_thread_that_has_ended_loses_nothing_that_was_written_to_its_stream() {
    for (options, restarts) in [(RESTART, true), ("--on-failure stop", false)] {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/left_open.c", &[]);
        let name = sandbox.job_name();
        let job = sandbox.start(&format!("run --name {name} --count-main {options} -- ./left_open"));
        job.eventually("main to write", || job.stderr().contains("ready").then_some(()));
        let thread =
            eventually("the process", || sandbox.status()?["nodes"][1]["workers"][0].as_u64()) as u32;
        signal(thread, Signal::KILL);
        eventually("its end", || {
            (!is_alive(thread) && restarts == job.stderr().contains("restart 1: ")).then_some(())
        });
        fs::write(sandbox.path("stop"), "").unwrap();
        job.finish().success();
        assert_eq!(fs::read_to_string(sandbox.path("log")).unwrap(), "kept\n");
    }
}

#[test]
fn threads_that_only_write_to_anothers_file_stand_still_for_checkpoints() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/scribe.c", &[]);
    let job =
        sandbox.start(&format!("run --name {} {RESTART} {CHECKPOINTS} -- ./scribe", sandbox.job_name()));
    job.eventually("the threads to be created", || job.stderr().contains("ready").then_some(()));
    let count = |status: &Value| status["checkpoints"].as_u64().unwrap_or(0);
    let before = count(&await_status(&sandbox, "main to run", |_| true)["restart"]);
    await_status(&sandbox, "checkpoints", |status| count(status) >= before + 5);
    fs::write(sandbox.path("stop"), "").unwrap();
    job.finish().success();
}

/// A stopped worker has its node's signal pending then. Another may be pending from before it was stopped.
fn is_told_of_the_end(pid: u32) -> bool {
    const JOB_ENDED: u64 = 1 << (64 - 1);
    u64::from_str_radix(&field(pid, "SigPnd"), 16).unwrap() & JOB_ENDED != 0
}

fn start_tethered(sandbox: &Sandbox, options: &str, what: &str) -> (Running, Value) {
    sandbox.compile("tests/programs/tethered.c", &[]);
    let job =
        sandbox.start(&format!("run --name {} {RESTART} {options} -- ./tethered {what}", sandbox.job_name()));
    job.eventually("the program to begin", || job.stderr().contains("ready").then_some(()));
    (job, await_status(sandbox, "main to run", |_| true))
}

#[test]
fn a_pipe_puts_checkpoints_off_and_pauses_do_not_end_a_sleep() {
    let finished = start_tethered(&Sandbox::new(), CHECKPOINTS, "pipe").0.finish();
    assert!(finished.stderr.contains("put off, since the main thread has a pipe open"), "{finished:?}");
    assert_eq!(finished.success(), "begun\ndone\n");
}

#[test]
fn so_does_a_file_that_is_open_under_a_removed_name_though_it_has_another() {
    let finished = start_tethered(&Sandbox::new(), CHECKPOINTS, "linked").0.finish();
    assert!(finished.stderr.contains("/one (deleted) open"), "{finished:?}");
    assert_eq!(finished.success(), "begun\ndone\n");
}

#[test]
fn a_job_goes_back_however_few_descriptors_it_has_to_spare() {
    for spare in 3..=6 {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/crowded.c", &[]);
        let run = format!("./lockclock run --name {} {RESTART} {CHECKPOINTS}", sandbox.job_name());
        let job = sandbox.shell(&format!("ulimit -n 256; exec {run} -- ./crowded {spare}"));
        job.eventually("the program to begin", || job.stderr().contains("ready").then_some(()));
        let status = || await_status(&sandbox, "main to run", |_| true);
        let checkpoints = || status()["restart"]["checkpoints"].as_u64().unwrap_or(0);
        let (before, is_put_off) = (checkpoints(), || spare < 6 && job.stderr().contains("put off"));
        job.eventually("a checkpoint", || (is_put_off() || checkpoints() > before + 1).then_some(()));
        kill_mains_machine(&status());
        fs::write(sandbox.path("go"), "").unwrap();
        assert_eq!(job.finish().success(), "done\n", "{spare}");
    }
}

#[test]
fn what_another_program_did_is_never_done_twice() {
    let sandbox = Sandbox::new();
    let (job, status) = start_tethered(&sandbox, NO_CHECKPOINTS, "child");
    kill_mains_machine(&status);
    assert!(job.finish().failure().contains("ran another program since then, which cannot be undone"));
    assert_eq!(fs::read_to_string(sandbox.path("log")).unwrap(), "once\n");
}

#[test]
fn a_directory_goes_back_with_what_children_that_may_be_run_again_wrote_there() {
    let sandbox = Sandbox::new();
    let (job, status) = start_tethered(&sandbox, &format!("{NO_CHECKPOINTS} --rerun-children"), "cache");
    kill_mains_machine(&status);
    fs::write(sandbox.path("go"), "").unwrap();
    let finished = job.finish();
    assert!(finished.stderr.contains("restart 1: "), "{finished:?}");
    assert_eq!(finished.success(), "begun\ndone\n");
    assert_eq!(fs::read_to_string(sandbox.path("cache/log")).unwrap(), "once\n");
}

#[test]
fn a_program_that_has_changed_is_not_gone_on_with() {
    let sandbox = Sandbox::new();
    let (job, _) = start_tethered(&sandbox, CHECKPOINTS, "nothing");
    let status = await_status(&sandbox, "a checkpoint", |it| it["checkpoints"].as_u64() >= Some(1));
    sandbox.shell("cp tethered other; echo >> other; mv other tethered").finish().success();
    kill_mains_machine(&status);
    assert!(job.finish().failure().contains("tethered has changed"));
}

#[test]
fn nor_is_one_that_was_patched_some_checkpoints_ago_and_kept_its_build_id() {
    let sandbox = Sandbox::new();
    let (job, _) = start_tethered(&sandbox, CHECKPOINTS, "watched");
    let checkpoints =
        || await_status(&sandbox, "main to run", |_| true)["restart"]["checkpoints"].as_u64().unwrap_or(0);
    eventually("a checkpoint", || (checkpoints() > 0).then_some(()));
    sandbox
        .shell("sed s/begun/wrong/ tethered > other; chmod +x other; mv other tethered")
        .finish()
        .success();
    let (before, is_put_off) =
        (checkpoints(), || job.stderr().contains("tethered (deleted), which has been replaced"));
    eventually("more checkpoints", || (is_put_off() || checkpoints() > before + 1).then_some(()));
    kill_mains_machine(&await_status(&sandbox, "main to run", |_| true));
    fs::write(sandbox.path("go"), "").unwrap();
    assert!(job.finish().failure().contains("tethered has changed"));
}

/// Runs a scene of `set_back` natively, and on four machines, of which `main`'s dies where the scene says. Each run has a
/// folder that the shell's `setup` has filled, and the shell's `words` after the scene's name.
fn set_back(sandbox: &Sandbox, checkpoints: &str, setup: &str, words: &str) -> Running {
    set_back_after(sandbox, checkpoints, setup, words, ":")
}

/// The same, where another program runs the shell's `meddling` just before the machine dies.
fn set_back_after(sandbox: &Sandbox, checkpoints: &str, setup: &str, words: &str, meddling: &str) -> Running {
    sandbox.compile("tests/programs/set_back.c", &[]);
    let native = format!(
        "touch saved killed; for to in cluster native; do (mkdir $to; cd $to; {setup}); done
         cd native; ../set_back {words} > output; rm ../saved ../killed"
    );
    sandbox.shell(&native).finish().success();
    let run = format!("../lockclock run --nodes 4 --name {} {RESTART} {checkpoints}", sandbox.job_name());
    let job = sandbox.shell(&format!("cd cluster; exec {run} -- ../set_back {words} > output"));
    let awaits = |what: &str| job.stderr().contains(&format!("awaiting ../{what}"));
    eventually("the scene to begin", || (awaits("") || !is_alive(job.pid())).then_some(()));
    if awaits("saved") {
        let before = await_status(sandbox, "main to run", |_| true)["restart"]["checkpoints"].as_u64();
        await_status(sandbox, "checkpoints", |it| {
            it["checkpoints"].as_u64() >= Some(before.unwrap_or(0) + 2)
        });
        fs::write(sandbox.path("saved"), "").unwrap();
        eventually("the scene to go on", || awaits("killed").then_some(()));
    }
    if awaits("killed") {
        sandbox.shell(meddling).finish().success();
        kill_mains_machine(&await_status(sandbox, "main to run", |_| true));
        fs::write(sandbox.path("killed"), "").unwrap();
    }
    job
}

fn ends_as_natively(checkpoints: &str, setup: &str, words: &str) {
    let sandbox = Sandbox::new();
    assert_as_native(&sandbox, set_back(&sandbox, checkpoints, setup, words), 0);
}

fn is_stopped(checkpoints: &str, setup: &str, words: &str, reason: &str) {
    let said = set_back(&Sandbox::new(), checkpoints, setup, words).finish().failure();
    assert!(said.contains(reason), "{said}");
}

#[test]
fn a_pause_does_not_begin_a_timeout_again() {
    ends_as_natively(CHECKPOINTS, ":", "timeouts");
}

#[test]
fn a_thread_that_waits_for_signals_is_saved_and_still_takes_them() {
    ends_as_natively(CHECKPOINTS, ":", "signal_thread");
}

#[test]
fn a_signal_that_is_passed_between_threads_is_gone_back_over() {
    ends_as_natively(NO_CHECKPOINTS, ":", "passed_alarm");
}

#[test]
fn a_pause_does_not_cut_a_write_to_a_pipe_short() {
    ends_as_natively(CHECKPOINTS, ":", "long_write");
}

#[test]
fn standard_input_from_a_file_is_rewound_after_a_restart() {
    ends_as_natively(CHECKPOINTS, "seq 9999 > data", "two_passes < data");
}

/// The shell removes the file behind a long here-document at once, so no machine can open it.
#[test]
fn so_is_a_file_that_mains_machine_does_not_have() {
    ends_as_natively(CHECKPOINTS, ":", "two_passes <<< $(seq 99999)");
}

#[test]
fn an_error_in_reading_standard_input_is_not_taken_for_its_end() {
    let sandbox = Sandbox::new();
    let said = sandbox.shell(&format!("./lockclock run {RESTART} -- wc < .")).finish().failure();
    assert!(said.contains("cannot read standard input: Is a directory"), "{said}");
}

#[test]
fn what_has_passed_through_another_programs_pipe_is_not_gone_back_over() {
    is_stopped(NO_CHECKPOINTS, ":", "named_pipe 3< <(seq 100 999)", "opened the pipe");
    is_stopped(
        NO_CHECKPOINTS,
        ":",
        "inherited 3< <(seq 100 999) 4> copy",
        "a pipe or socket that it inherited",
    );
    is_stopped(NO_CHECKPOINTS, "seq 100 999 > data", "inherited 3< data 4> >(cat)", "that it inherited");
}

#[test]
fn nor_is_an_inherited_pipe_read_again_by_a_job_that_is_resumed() {
    let resume = |options: &str, scene: &str| {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/programs/set_back.c", &[]);
        let start = |more: &str| {
            let run = format!(
                "../lockclock run {RESTART} {NO_CHECKPOINTS} --data ../data {options} {more} -- ../set_back {scene}"
            );
            sandbox.shell(&format!("mkdir -p cluster; cd cluster; exec 3< <(echo list); exec {run}"))
        };
        let stop = || {
            let job = start("");
            job.eventually("it to read", || job.stderr().contains("awaiting").then_some(()));
            // Any sooner, and the signal could be what has ended the pipe.
            std::thread::sleep(std::time::Duration::from_secs(2));
            signal(job.pid(), Signal::TERM);
            job.finish()
        };
        assert!(stop().stderr.contains("stopped at checkpoint 1"));
        fs::write(sandbox.path("saved"), "").unwrap();
        start("--resume").finish()
    };
    assert!(resume("", "begun_pipe").failure().contains("descriptor 3"));
    assert_eq!(resume("", "ended_pipe").success(), "0 more\n");
    assert_eq!(resume("", "probed_pipe").success(), "1 more\n");
    assert!(resume("--ranks 2", "others_begun_pipe").failure().contains("descriptor 3"));
    assert_eq!(resume("--ranks 2", "others_ended_pipe").success(), "0 more\n");
}

#[test]
fn a_folder_that_has_been_moved_behind_a_link_is_not_passed_over() {
    let (setup, meddling) = ("mkdir old", "cd cluster; mv old larger; ln -s larger old");
    let said =
        set_back_after(&Sandbox::new(), NO_CHECKPOINTS, setup, "new_result", meddling).finish().failure();
    assert!(said.contains("old has become a link"), "{said}");
}

#[test]
fn what_is_set_aside_is_closed_to_other_users() {
    let sandbox = Sandbox::new();
    set_back(&sandbox, &format!("{NO_CHECKPOINTS} --rerun-children"), ":", "private_folder")
        .finish()
        .success();
    assert_eq!(sandbox.shell("stat -c %a cluster/.lockclock-aside-*").finish().success(), "700\n");
}

#[test]
fn a_change_that_the_warden_cannot_see_is_not_made_twice() {
    is_stopped(NO_CHECKPOINTS, ":", "undumpable", "could not be looked into");
    is_stopped(NO_CHECKPOINTS, ":", "deep_folder", "cannot be reached by its full name");
    let first_name_gone = "add_to_inherited 3>> log < $(ln log other; rm log; echo /dev/null)";
    is_stopped(NO_CHECKPOINTS, ":", first_name_gone, "cannot be reached by its full name");
}

#[test]
fn a_file_that_was_cut_under_its_other_name_is_put_back() {
    ends_as_natively(NO_CHECKPOINTS, "seq 99999 > data; ln data snapshot", "cut_twin");
}

#[test]
fn a_childs_change_to_a_large_renamed_file_is_not_made_twice() {
    // Within the clocks' margin, the file would pass for one that the child has made.
    let setup = "echo 0 > stack.part; truncate -s 800M stack.part; sleep 0.1";
    let options = format!("{NO_CHECKPOINTS} --rerun-children");
    is_stopped(&options, setup, "renamed_and_changed", "another program has written to");
    ends_as_natively(&options, setup, "renamed_and_read");
}

#[test]
fn a_folders_failed_rename_onto_a_link_is_gone_back_over() {
    let setup = "mkdir new old; echo 1 > new/result; echo 0 > old/result; ln -s old latest";
    for scene in ["folder_onto_link", "folder_in_place_of_link"] {
        ends_as_natively(NO_CHECKPOINTS, setup, scene);
    }
}

#[test]
fn inherited_files_go_back_to_their_offsets() {
    ends_as_natively(NO_CHECKPOINTS, "seq 100 999 > data", "inherited 3< data 4> copy");
    ends_as_natively(CHECKPOINTS, "seq 100 999 > data", "inherited_and_saved 3< data 4> copy");
}

#[test]
fn a_directorys_mode_and_a_resource_limit_are_put_back() {
    ends_as_natively(CHECKPOINTS, "mkdir -m 755 old", "settings");
}

#[test]
fn what_has_reached_beyond_the_programs_files_is_not_gone_back_over() {
    is_stopped(NO_CHECKPOINTS, ":", "local_service", "talked to a local service");
    is_stopped(NO_CHECKPOINTS, ":", "system_v", "used a System V object");
    is_stopped(NO_CHECKPOINTS, "mkfifo fifo", "removed_pipe", "which is a pipe or socket");
    is_stopped(NO_CHECKPOINTS, ":", "own_output", "which takes the job's own output");
}

#[test]
fn one_of_a_files_two_names_cannot_be_put_back() {
    is_stopped(NO_CHECKPOINTS, "echo old > data; ln data snapshot", "hard_link", "which has hard links");
}

#[test]
fn nothing_is_removed_through_a_symbolic_link_that_took_a_directorys_place() {
    ends_as_natively(NO_CHECKPOINTS, "mkdir old; echo good > old/result", "symbolic_link");
}

#[test]
fn a_file_that_creat_has_made_is_removed() {
    ends_as_natively(NO_CHECKPOINTS, ":", "mark");
}

#[test]
fn a_childs_file_in_a_folder_that_the_job_has_made_and_removed_does_not_come_back() {
    ends_as_natively(&format!("{NO_CHECKPOINTS} --rerun-children"), ":", "childs_scratch");
}

#[test]
fn a_file_that_was_only_opened_is_left_alone() {
    ends_as_natively(NO_CHECKPOINTS, "touch -d 2001-01-01 input", "input");
}

#[test]
fn a_file_that_was_emptied_through_its_descriptors_name_is_put_back() {
    ends_as_natively(NO_CHECKPOINTS, "echo old > data", "reopened");
}

#[test]
fn a_mapping_stays_tied_to_a_file_that_was_renamed() {
    ends_as_natively(CHECKPOINTS, ":", "mapped_and_renamed");
}

#[test]
fn a_mapping_is_tied_to_the_copy_of_a_file_that_was_removed() {
    ends_as_natively(CHECKPOINTS, ":", "mapped_and_removed");
}

#[test]
fn a_scratch_file_that_an_ended_thread_has_mapped_puts_no_checkpoint_off() {
    ends_as_natively(CHECKPOINTS, ":", "threads_scratch");
}

#[test]
fn a_thread_syncs_a_mapping_whose_file_is_renamed_after_going_back() {
    ends_as_natively(CHECKPOINTS, ":", "renamed_after_going_back");
}

#[test]
fn a_mapping_stays_tied_to_a_file_whose_old_name_is_taken_again() {
    ends_as_natively(CHECKPOINTS, ":", "mapped_and_rotated");
}

#[test]
fn what_another_program_has_appended_is_not_erased() {
    for scene in ["shared_log", "flooded_log"] {
        ends_as_natively(NO_CHECKPOINTS, "echo old > log", scene);
        let sandbox = Sandbox::new();
        let job = set_back_after(&sandbox, NO_CHECKPOINTS, "echo old > log", scene, "echo x >> cluster/log");
        let said = job.finish().failure();
        assert!(said.contains("another program has added to") && said.contains("cluster/log"), "{said}");
        assert!(fs::read_to_string(sandbox.path("cluster/log")).unwrap().ends_with("job's\nx\n"));
    }
}

#[test]
fn nor_is_a_file_that_it_has_made_where_the_job_had_found_none() {
    let sandbox = Sandbox::new();
    assert_as_native(
        &sandbox,
        set_back_after(&sandbox, NO_CHECKPOINTS, ":", "failed_removal", "touch {cluster,native}/cue"),
        0,
    );
}

#[test]
fn nor_is_its_file_in_a_folder_that_the_job_has_made() {
    for options in ["", "--rerun-children"] {
        let (sandbox, options) = (Sandbox::new(), format!("{NO_CHECKPOINTS} {options}"));
        let meddling = "touch {cluster,native}/results/others";
        assert_as_native(&sandbox, set_back_after(&sandbox, &options, ":", "common_folder", meddling), 0);
    }
}

/// The pause only keeps the other program's file clear of the child's time.
#[test]
fn nor_is_it_moved_if_a_child_had_run_before() {
    let (sandbox, options) = (Sandbox::new(), format!("{NO_CHECKPOINTS} --rerun-children"));
    let meddling = "sleep 0.3; touch {cluster,native}/results/others delivered";
    assert_as_native(
        &sandbox,
        set_back_after(&sandbox, &options, ":", "common_folder_and_child", meddling),
        0,
    );
}

#[test]
fn nor_is_it_lost_if_a_child_was_running() {
    let (sandbox, options) = (Sandbox::new(), format!("{NO_CHECKPOINTS} --rerun-children"));
    let meddling =
        "for to in cluster native; do mkdir $to/results/job; echo 7 | tee $to/results/{,job/}others; done";
    let job = set_back_after(&sandbox, &options, ":", "common_folder_and_running_child", meddling);
    assert_as_native(&sandbox, job, 0);
}

#[test]
fn nothing_can_be_made_in_a_hidden_folder() {
    for other in ["results/others", "results/own/others"] {
        let (sandbox, meddling) = (Sandbox::new(), format!("touch {{cluster,native}}/{other}"));
        assert_as_native(
            &sandbox,
            set_back_after(&sandbox, NO_CHECKPOINTS, ":", "deepest_first", &meddling),
            0,
        );
    }
}

#[test]
fn nor_is_its_file_that_the_job_had_failed_to_claim() {
    let (sandbox, meddling) = (Sandbox::new(), "echo result | tee {cluster,native}/claimed");
    let job = set_back_after(&sandbox, NO_CHECKPOINTS, "touch claimed own", "refused_claims", meddling);
    assert_as_native(&sandbox, job, 0);
}

#[test]
fn nor_is_its_file_under_a_name_that_the_job_had_freed() {
    let scenes = [("removed_batch", "batch"), ("renamed_batch", "batch"), ("two_batches", "second")];
    for (scene, place) in scenes.into_iter().chain([("two_batches_in_haste", "second"); 4]) {
        let sandbox = Sandbox::new();
        let meddling =
            format!("cd cluster; echo 2 > draft; mv draft batch; until [ -e {place} ]; do sleep 0.05; done");
        let job = set_back_after(&sandbox, NO_CHECKPOINTS, "echo 1 > batch", scene, &meddling);
        assert!(job.finish().failure().contains("another program has made a new"), "{scene}");
        assert_eq!(fs::read_to_string(sandbox.path("cluster").join(place)).unwrap(), "2\n");
    }
}

#[test]
fn an_input_that_has_changed_is_not_read_again() {
    for (checkpoints, scene, name) in
        [(NO_CHECKPOINTS, "parameters", "parameters"), (CHECKPOINTS, "open_model", "model")]
    {
        let (setup, replace) =
            (format!("echo 1 > {name}"), |text| format!("echo {text} > new; mv new cluster/{name}"));
        let sandbox = Sandbox::new();
        let said = set_back_after(&sandbox, checkpoints, &setup, scene, &replace(2)).finish().failure();
        assert!(said.contains(name) && said.contains("changed"), "{said}");
        let sandbox = Sandbox::new();
        assert_as_native(&sandbox, set_back_after(&sandbox, checkpoints, &setup, scene, &replace(1)), 0);
    }
}

#[test]
fn nor_is_one_that_was_inherited_unless_only_its_name_has_gone_to_another() {
    let meddle = |sandbox: &Sandbox, meddling| {
        set_back_after(sandbox, NO_CHECKPOINTS, "echo 1 > given", "given_parameters 3< given", meddling)
    };
    let said = meddle(&Sandbox::new(), "echo 2 > cluster/given").finish().failure();
    assert!(said.contains("descriptor 3, has changed"), "{said}");
    let sandbox = Sandbox::new();
    assert_as_native(&sandbox, meddle(&sandbox, "rm */given; echo 2 | tee native/given > cluster/given"), 0);
}

#[test]
fn nor_is_one_that_a_link_now_leads_to_or_that_a_busy_program_has_read() {
    let setup = "echo 1 > one; echo 2 > two; ln -s one parameters; touch control";
    for (scene, meddling) in
        [("parameters", "ln -sf two cluster/parameters"), ("polled_parameters", "echo 3 > cluster/one")]
    {
        let said = set_back_after(&Sandbox::new(), NO_CHECKPOINTS, setup, scene, meddling).finish().failure();
        assert!(said.contains("parameters has changed"), "{said}");
    }
}

#[test]
fn nor_is_the_last_of_several_versions_unless_it_has_only_grown() {
    let start = |sandbox, change| {
        let meddling = format!("cd cluster; {change}; touch replaced; until [ -e log ]; do sleep 0.05; done");
        set_back_after(sandbox, NO_CHECKPOINTS, "echo 1 > parameters", "new_parameters", &meddling)
    };
    let sandboxes = [Sandbox::new(), Sandbox::new()];
    assert!(
        start(&sandboxes[0], "echo 22 > parameters").finish().failure().contains("parameters has changed")
    );
    start(&sandboxes[1], "echo 2 >> parameters").finish().success();
}

#[test]
fn a_plugin_is_loaded_again_only_if_it_is_the_same() {
    let build =
        |value| format!("echo 'int velocity = {value};' | $CC -shared -xc - -o new.so; mv new.so kernel.so");
    ends_as_natively(NO_CHECKPOINTS, &build(1), "plugin");
    let meddling = format!("cd cluster; {}", build(2));
    let said =
        set_back_after(&Sandbox::new(), NO_CHECKPOINTS, &build(1), "plugin", &meddling).finish().failure();
    assert!(said.contains("kernel.so has changed"), "{said}");
}

#[test]
fn a_link_to_the_program_that_has_been_turned_is_not_followed_again() {
    let setup = "echo 1 > parameters; cd ..; [ -L set_back ] || { mv set_back old; ln -s old set_back; }";
    ends_as_natively(NO_CHECKPOINTS, setup, "parameters");
    let meddling = "cp old new; ln -sf new set_back";
    let said =
        set_back_after(&Sandbox::new(), NO_CHECKPOINTS, setup, "parameters", meddling).finish().failure();
    assert!(said.contains("set_back has changed since the program followed it"), "{said}");
}

#[test]
fn a_job_does_not_go_back_into_the_next_jobs_directory() {
    for (checkpoints, scene) in [(NO_CHECKPOINTS, "parameters"), (CHECKPOINTS, "saved_and_parameters")] {
        let sandbox = Sandbox::new();
        let meddling =
            "mv cluster first; mkdir cluster; cp first/parameters cluster; echo next > cluster/log";
        let said =
            set_back_after(&sandbox, checkpoints, "echo 1 > parameters", scene, meddling).finish().failure();
        assert!(said.contains("cluster is no longer the directory"), "{said}");
        assert_eq!(fs::read_to_string(sandbox.path("cluster/log")).unwrap(), "next\n");
    }
}

#[test]
fn a_large_input_may_be_copied_again() {
    let (sandbox, meddling) = (Sandbox::new(), "cp cluster/parameters copy; mv copy cluster/parameters");
    let job = set_back_after(&sandbox, NO_CHECKPOINTS, "seq 200000 > parameters", "parameters", meddling);
    assert_as_native(&sandbox, job, 0);
}

#[test]
fn but_not_with_a_change_between_its_samples() {
    for (checkpoints, scene, name) in
        [(NO_CHECKPOINTS, "parameters", "parameters"), (CHECKPOINTS, "open_model", "model")]
    {
        let (setup, edit) = (
            format!("seq 2000000 > {name}"),
            format!("echo | dd of=cluster/{name} bs=1 seek=10000 conv=notrunc"),
        );
        let said = set_back_after(&Sandbox::new(), checkpoints, &setup, scene, &edit).finish().failure();
        assert!(said.contains(&format!("{name} has changed since")), "{said}");
        let sandbox = Sandbox::new();
        assert_as_native(
            &sandbox,
            set_back_after(&sandbox, checkpoints, &setup, scene, &format!("touch cluster/{name}")),
            0,
        );
    }
}

#[test]
fn a_link_to_an_input_is_excused_only_if_the_job_has_changed_that_link() {
    let (options, setup) = (
        format!("{NO_CHECKPOINTS} --rerun-children"),
        "echo 1 > one; echo 2 > two; ln -s one parameters; ln -s one next",
    );
    for scene in ["parameters_beside_a_child", "parameters_beside_a_link"] {
        let said = set_back_after(&Sandbox::new(), &options, setup, scene, "ln -sf two cluster/parameters")
            .finish()
            .failure();
        assert!(said.contains("parameters has changed"), "{said}");
    }
    ends_as_natively(&options, setup, "relinked_parameters");
    is_stopped(&options, setup, "parameters_that_a_child_relinks", "next has changed");
}

#[test]
fn an_input_that_is_open_for_update_is_compared_too() {
    let (replace, edit) =
        ("echo 2 > new; mv new cluster/model", "echo | dd of=cluster/model bs=1 seek=10000 conv=notrunc");
    for (setup, meddling) in [("echo 1 > model", replace), ("seq 2000000 > model", edit)] {
        let said = set_back_after(&Sandbox::new(), CHECKPOINTS, setup, "model_for_update", meddling)
            .finish()
            .failure();
        assert!(said.contains("model has changed since"), "{said}");
    }
}

#[test]
fn but_it_may_be_copied_again_and_a_log_may_grow() {
    let (setup, meddling) = (
        "seq 2000000 > model; touch common",
        "cp cluster/model new; mv new cluster/model; echo 1 | tee -a {cluster,native}/common",
    );
    for scene in ["model_for_update", "common_log"] {
        let sandbox = Sandbox::new();
        assert_as_native(&sandbox, set_back_after(&sandbox, CHECKPOINTS, setup, scene, meddling), 0);
    }
}

#[test]
fn an_inputs_old_time_and_length_do_not_excuse_other_bytes() {
    for (checkpoints, scene, name) in
        [(NO_CHECKPOINTS, "parameters", "parameters"), (CHECKPOINTS, "open_model", "model")]
    {
        let (setup, replace) = (format!("echo 1 > {name}"), |text| {
            format!("echo {text} > new; touch -r cluster/{name} new; cp -p new cluster/{name}")
        });
        let said =
            set_back_after(&Sandbox::new(), checkpoints, &setup, scene, &replace(2)).finish().failure();
        assert!(said.contains(name) && said.contains("changed"), "{said}");
        let sandbox = Sandbox::new();
        assert_as_native(&sandbox, set_back_after(&sandbox, checkpoints, &setup, scene, &replace(1)), 0);
    }
}

#[test]
fn a_missing_input_is_put_down_to_a_child_only_if_one_had_made_it() {
    // The pause only keeps the inputs clear of the child's time.
    let (options, setup) =
        (format!("{NO_CHECKPOINTS} --rerun-children"), "echo 1 | tee one once parameters; sleep 0.1");
    let sandbox = Sandbox::new();
    let job = set_back_after(&sandbox, &options, setup, "parameters_after_a_child", "rm cluster/parameters");
    assert!(job.finish().failure().contains("parameters has changed"));
    ends_as_natively(&options, setup, "passing_parameters");
    let sandbox = Sandbox::new();
    let job = set_back_after(&sandbox, &options, setup, "consumed_parameters", ":");
    assert!(job.finish().failure().contains("once has changed"));
}

const TWO_JOBS: &str =
    "mkdir first second; echo old > first/result; echo next > second/result; ln -s first current";

#[test]
fn a_link_that_has_been_turned_is_not_followed_again() {
    let scenes = ["create", "write", "update", "open_at", "resolve", "enter"];
    for (way, options) in
        scenes.map(|it| (it, "")).into_iter().chain([("resolve", "--ranks 1"), ("enter", "--ranks 1")])
    {
        let (sandbox, options, scene) =
            (Sandbox::new(), format!("{NO_CHECKPOINTS} {options}"), format!("link_to_{way}"));
        let said = set_back_after(&sandbox, &options, TWO_JOBS, &scene, "ln -sfn second cluster/current")
            .finish()
            .failure();
        assert!(said.contains("current has changed since the program followed it to first"), "{way}: {said}");
        assert_eq!(sandbox.shell("cat cluster/{first,second}/result").finish().success(), "own\nnext\n");
    }
}

#[test]
fn but_one_is_that_leads_to_the_same_or_that_the_job_has_turned() {
    let sandbox = Sandbox::new();
    let job = set_back_after(
        &sandbox,
        NO_CHECKPOINTS,
        TWO_JOBS,
        "link_to_resolve",
        "ln -sfn $PWD/cluster/first cluster/current",
    );
    assert_as_native(&sandbox, job, 0);
    ends_as_natively(NO_CHECKPOINTS, TWO_JOBS, "link_to_turn");
    let options = format!("{NO_CHECKPOINTS} --rerun-children");
    ends_as_natively(&options, TWO_JOBS, "link_that_children_turn");
    is_stopped(&options, TWO_JOBS, "link_for_a_child_to_turn", "current has changed");
}

/// Runs `local_parameters` on three machines, each with its folder `diskI` as `local`, and loses the first.
fn lose_a_disk_after(setup: &str) -> Finished {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/set_back.c", &[]);
    sandbox.write_key("key", format!("the key of {}", sandbox.job_name()));
    let disks = "mkdir -p cluster local disk{0,1,2}/__pycache__; for i in 0 1 2; do echo $i > disk$i/__pycache__/module; done";
    sandbox.shell(&format!("{disks}; {setup}; echo 1 > disk0/parameters")).finish().success();
    let port = std::net::TcpListener::bind("127.0.97.1:0").unwrap().local_addr().unwrap().port();
    let options = format!(
        "--hosts 127.0.97.1,127.0.97.2,127.0.97.3 --port {port} --key-file ../key --name {} {RESTART} {NO_CHECKPOINTS}",
        sandbox.job_name()
    );
    let [first, second, third] = [0, 1, 2].map(|index| {
        let enter = format!("hostname node{index} && mount --bind disk{index} local && cd cluster");
        let run = format!(
            "../lockclock run {options} --host-index {index} -- ../set_back local_parameters < /dev/null"
        );
        sandbox.shell(&format!("exec unshare -cmu --keep-caps sh -c '{enter} && exec {run}'"))
    });
    first.eventually("the reading", || first.stderr().contains("awaiting ../killed").then_some(()));
    drop(first);
    eventually("the loss", || {
        (second.stderr().contains("was lost") || !is_alive(second.pid())).then_some(())
    });
    fs::write(sandbox.path("killed"), "").unwrap();
    drop(third.finish());
    second.finish()
}

#[test]
fn another_machines_copy_of_an_input_must_be_the_same() {
    for setup in ["echo 2 | tee disk{1,2}/parameters", ":"] {
        let said = lose_a_disk_after(setup).failure();
        assert!(
            said.contains("parameters has changed") && said.contains("every machine needs the same"),
            "{said}"
        );
    }
}

#[test]
fn but_not_on_a_machine_that_will_not_read_it_nor_in_a_cache() {
    let finished = lose_a_disk_after("echo 1 > disk1/parameters; echo 2 > disk2/parameters");
    assert_eq!(finished.success(), "it is for 1\n");
}

#[test]
fn a_folder_is_listed_again_as_it_is_now() {
    let setup = "mkdir shots; touch shots/a shots/b.part producing";
    let delivery = "cd cluster; mv shots/b.part shots/b; touch shots/c; rm producing";
    for options in [NO_CHECKPOINTS.into(), format!("{NO_CHECKPOINTS} --ranks 1")] {
        let sandbox = Sandbox::new();
        set_back_after(&sandbox, &options, setup, "produced_shots", delivery).finish().success();
        assert_eq!(fs::read_to_string(sandbox.path("cluster/output")).unwrap(), "3 shots\n");
    }
}

#[test]
fn so_it_is_if_the_program_has_heard_that_more_has_come() {
    let (sandbox, delivery) = (Sandbox::new(), "touch cluster/shots/b complete");
    set_back_after(&sandbox, NO_CHECKPOINTS, "mkdir shots; touch shots/a", "awaited_shots", delivery)
        .finish()
        .success();
    assert_eq!(fs::read_to_string(sandbox.path("cluster/output")).unwrap(), "2 shots\n");
}

#[test]
fn the_threads_own_lock_file_is_not_taken_for_another_programs() {
    ends_as_natively(&format!("{NO_CHECKPOINTS} --count-main"), ":", "lock_file");
}

#[test]
fn nor_is_what_a_child_has_drafted_linked_or_moved() {
    for scene in ["childs_drafts", "childs_names", "childs_move"] {
        ends_as_natively(&format!("{NO_CHECKPOINTS} --rerun-children"), "echo old | tee mesh result", scene);
    }
}

#[test]
fn a_read_only_mapping_follows_a_file_that_has_come_back_as_a_copy() {
    ends_as_natively(CHECKPOINTS, "echo old > data", "read_only_mapping");
}

#[test]
fn nor_is_an_input_that_the_job_had_polled_for() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/set_back.c", &[]);
    let run = format!("../lockclock run --name {} {RESTART} {NO_CHECKPOINTS}", sandbox.job_name());
    let job = sandbox.shell(&format!("mkdir cluster; cd cluster; exec {run} -- ../set_back polled_input"));
    job.eventually("the first try", || job.stderr().contains("awaiting ../saved").then_some(()));
    sandbox.shell("echo work > cluster/incoming; touch saved").finish().success();
    job.eventually("the claim", || job.stderr().contains("awaiting ../killed").then_some(()));
    kill_mains_machine(&await_status(&sandbox, "main to run", |_| true));
    fs::write(sandbox.path("killed"), "").unwrap();
    job.finish().success();
    assert_eq!(fs::read_to_string(sandbox.path("cluster/claimed")).unwrap(), "work\n");
}

#[test]
fn changes_by_fchmodat2_and_through_proc_are_put_back() {
    ends_as_natively(NO_CHECKPOINTS, "echo old > data", "other_ways");
}

#[test]
fn a_childs_folder_goes_back_though_another_machine_has_made_it() {
    ends_as_natively(&format!("{NO_CHECKPOINTS} --rerun-children --count-main"), ":", "childrens_folders");
}

#[test]
fn a_file_that_is_too_large_for_the_log_is_renamed_back_and_gets_its_old_bytes() {
    ends_as_natively(&format!("{CHECKPOINTS} --count-main"), "mkdir work", "large_result");
}

#[test]
fn unless_another_program_has_taken_it_away() {
    let (sandbox, meddling) = (Sandbox::new(), "mv cluster/image taken");
    let said =
        set_back_after(&sandbox, CHECKPOINTS, "mkdir work", "large_result", meddling).finish().failure();
    assert!(said.contains("draft is missing"), "{said}");
}

#[test]
fn an_empty_file_comes_back_empty_though_its_renamed_folder_has_another_of_that_name() {
    ends_as_natively(NO_CHECKPOINTS, "mkdir work; touch work/mark", "namesake");
}

#[test]
fn what_pwritev2_has_appended_by_its_flag_is_taken_back() {
    ends_as_natively(NO_CHECKPOINTS, "echo the first > log", "flagged_append");
}

#[test]
fn random_changes_to_trees_of_files_are_put_back() {
    ends_as_natively(&format!("{CHECKPOINTS} --count-main"), ":", "shuffle");
}

#[test]
fn a_folder_that_could_not_be_removed_is_hidden_or_else_fails_the_job() {
    let (sandbox, meddling) = (Sandbox::new(), "touch {cluster,native}/results/others");
    assert_as_native(
        &sandbox,
        set_back_after(&sandbox, CHECKPOINTS, ":", "common_folder_and_saved", meddling),
        0,
    );
    let sandbox = Sandbox::new();
    assert_as_native(&sandbox, set_back_after(&sandbox, NO_CHECKPOINTS, ":", "sought_folder", meddling), 0);
    let said =
        set_back_after(&Sandbox::new(), NO_CHECKPOINTS, ":", "listed_folder", meddling).finish().failure();
    assert!(said.contains("may have taken that work for done"), "{said}");
}

#[test]
fn a_files_time_is_put_back() {
    ends_as_natively(NO_CHECKPOINTS, "touch -d 2001-01-01 data stamp", "times");
}

#[test]
fn results_that_are_read_only_are_put_back_and_opened_again() {
    ends_as_natively(CHECKPOINTS, ":", "read_only");
}

#[test]
fn only_a_real_change_of_owner_keeps_a_job_from_going_back() {
    ends_as_natively(NO_CHECKPOINTS, ":", "same_owner");
    is_stopped(NO_CHECKPOINTS, ":", "other_owner", "changed a file's owner");
}

#[test]
fn files_keep_their_attributes_and_a_renamed_directory_its_files() {
    ends_as_natively(CHECKPOINTS, "mkdir old; echo 1 > old/data; echo 2 > other", "attributes");
}

#[test]
fn modes_are_put_back_by_whatever_name_they_were_changed() {
    ends_as_natively(NO_CHECKPOINTS, "echo old > data; ln data snapshot; mkdir -p old/inner", "modes");
}

#[test]
fn a_file_is_put_back_that_another_machine_has_replaced_by_a_directory() {
    ends_as_natively(NO_CHECKPOINTS, "echo old > data", "other_kind");
}

#[test]
fn an_inherited_file_without_a_name_goes_back_to_its_offset() {
    ends_as_natively(NO_CHECKPOINTS, ":", "inherited 3<<< $(seq 100 99999) 4> copy");
}

#[test]
fn a_program_that_has_been_built_again_is_not_started_again() {
    let sandbox = Sandbox::new();
    let rebuild = "cp set_back other; echo >> other; mv other set_back";
    let said = set_back_after(&sandbox, NO_CHECKPOINTS, ":", "failed_removal", rebuild).finish().failure();
    assert!(said.contains("set_back has changed"), "{said}");
}

#[test]
fn a_machine_that_wakes_within_an_open_does_not_empty_the_file() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/set_back.c", &[]);
    let server = sandbox.shell("mkdir cluster; cd cluster; echo old > result; exec ../set_back lease");
    server.eventually("the lease", || server.stderr().contains("leased").then_some(()));
    let run =
        format!("../lockclock run --count-main --name {} {RESTART} {NO_CHECKPOINTS}", sandbox.job_name());
    let job = sandbox.shell(&format!("cd cluster; exec {run} -- ../set_back late_open"));
    server.eventually("the thread to wait", || server.stderr().contains("awaiting").then_some(()));
    let thread = eventually("its process", || sandbox.status()?["nodes"][1]["workers"][0].as_u64()) as u32;
    let machine = [thread, parent(thread), parent(parent(thread))];
    machine.into_iter().for_each(|pid| signal(pid, Signal::STOP));
    let tasks = || fs::read_dir(format!("/proc/{thread}/task")).unwrap().map(|it| it.unwrap().file_name());
    let is_stopped =
        |task: std::ffi::OsString| field(task.to_str().unwrap().parse().unwrap(), "State").starts_with('T');
    eventually("it to stop", || tasks().all(is_stopped).then_some(()));
    fs::write(sandbox.path("frozen"), "").unwrap();
    job.eventually("the job to write it again", || job.stderr().contains("awaiting ../woken").then_some(()));
    signal(thread, Signal::CONT);
    std::thread::sleep(std::time::Duration::from_millis(500));
    machine.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    fs::write(sandbox.path("woken"), "").unwrap();
    job.finish().success();
    assert_eq!(fs::read_to_string(sandbox.path("cluster/result")).unwrap(), "new\n");
}

/// Lets `turns` be saved, and has `kill` end a machine after its second round.
fn interrupt_turns(sandbox: &Sandbox, job: &Running, kill: impl FnOnce()) {
    job.eventually("the first round", || job.stderr().contains("awaiting saved").then_some(()));
    let count = || sandbox.status()?["restart"]["checkpoints"].as_u64();
    let before = eventually("the job's status", count);
    eventually("checkpoints", || count().filter(|&count| count >= before + 2));
    fs::write(sandbox.path("saved"), "").unwrap();
    job.eventually("the second round", || job.stderr().contains("awaiting killed").then_some(()));
    kill();
    eventually("a restart", || (job.stderr().contains("restart 1") || !is_alive(job.pid())).then_some(()));
    fs::write(sandbox.path("killed"), "").unwrap();
}

const ALL_TURNS: &str = "00\n01\n02\n10\n11\n12\n20\n21\n22\n";

#[test]
fn ranks_and_the_shell_still_share_the_offset_of_an_inherited_file() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/turns.c");
    let run =
        format!("./lockclock run --nodes 4 --ranks 3 --name {} {RESTART} {CHECKPOINTS}", sandbox.job_name());
    let job = sandbox.shell(&format!("exec 3> log; {run} -- ./turns; echo end >&3"));
    interrupt_turns(&sandbox, &job, || kill_mains_machine(&await_status(&sandbox, "rank 0", |_| true)));
    job.finish().success();
    assert_eq!(fs::read_to_string(sandbox.path("log")).unwrap(), format!("{ALL_TURNS}end\n"));
}

/// Each machine has a host name of its own, as containers have that share a volume. The one that is lost has written too.
#[test]
fn one_machine_puts_back_a_file_that_several_took_for_their_own() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/turns.c");
    sandbox.write_key("key", format!("the key of {}", sandbox.job_name()));
    let port = std::net::TcpListener::bind("127.0.7.1:0").unwrap().local_addr().unwrap().port();
    let hosts = "127.0.7.1,127.0.7.2,127.0.7.3,127.0.7.4";
    let options = format!(
        "--hosts {hosts} --port {port} --key-file key --name {} {RESTART} {CHECKPOINTS}",
        sandbox.job_name()
    );
    let start = |index: usize| {
        let run = format!(
            "./lockclock run {options} --host-index {index} --ranks 3 --workers-per-node 1 -- ./turns log"
        );
        sandbox.shell(&format!("exec unshare -cu --keep-caps sh -c 'hostname node{index} && exec {run}'"))
    };
    let mut machines = Vec::from_iter((0..4).map(start));
    let (lost, first) = (machines.remove(2), machines.remove(0));
    interrupt_turns(&sandbox, &first, || drop(lost));
    first.finish().success();
    assert_eq!(fs::read_to_string(sandbox.path("log")).unwrap(), ALL_TURNS);
    machines.into_iter().for_each(|machine| drop(machine.finish()));
    assert_eq!(sandbox.shell("find -name '.lockclock-*'").finish().success(), "");
}

#[test]
fn containers_that_share_a_network_run_one_job() {
    let sandbox = Sandbox::new();
    sandbox.write_key("key", format!("the key of {}", sandbox.job_name()));
    let port = std::net::TcpListener::bind("127.0.216.1:0").unwrap().local_addr().unwrap().port();
    let options = format!(
        "--hosts 127.0.216.1,127.0.216.2,127.0.216.3 --port {port} --key-file key --name {} {RESTART}",
        sandbox.job_name()
    );
    let commands = [0, 1, 2].map(|index| {
        let container = "unshare -cp --keep-caps --mount-proc --kill-child";
        sandbox.shell(&format!("exec {container} ./lockclock run {options} --host-index {index} -- echo ran"))
    });
    assert_eq!(commands.map(|command| command.finish().success()), ["ran\n", "", ""]);
}

/// A file system in memory lists entries by their age, so those that are put back come in other places.
#[test]
fn a_directory_is_not_read_on_from_a_place_that_has_lost_its_meaning() {
    let memory = tempfile::tempdir_in("/dev/shm").unwrap();
    fs::set_permissions(memory.path(), fs::Permissions::from_mode(0o777)).unwrap();
    let setup =
        format!("ln -s $(mktemp -dp {}) spool; touch spool/{{1..300}}-{:0200}", memory.path().display(), 0);
    is_stopped(CHECKPOINTS, &setup, "spool", "its entries are not in the order");
}

/// Runs `hoard` with 32 MB on each of four machines, and loses one once each has only so many megabytes to spare.
///
/// The job has a mount namespace of its own, in which `/proc/meminfo` is a file of the test's.
fn lose_a_machine_with(spare_megabytes: u64) -> Finished {
    let sandbox = Sandbox::new();
    sandbox.compile("benchmarks/hoard.c", &["-lm"]);
    let meminfo = |megabytes: u64| format!("MemTotal: 0 kB\nMemAvailable: {:12} kB\n", megabytes << 10);
    fs::write(sandbox.path("meminfo"), meminfo(1000)).unwrap();
    let run = format!("./lockclock run --nodes 4 --name {} {RESTART} {CHECKPOINTS}", sandbox.job_name());
    let hoard = "./hoard --megabytes 128 --steps 100 --rest-ms 100";
    let job = sandbox.shell(&format!(
        "exec unshare -cm --keep-caps sh -c 'mount --bind meminfo /proc/meminfo && exec {run} -- {hoard}'"
    ));
    let status =
        await_status(&sandbox, "it to be saved", |it| it["checkpoint_bytes"].as_u64() >= Some(128 << 20));
    let file = fs::File::options().write(true).open(sandbox.path("meminfo")).unwrap();
    file.write_all_at(meminfo(spare_megabytes).as_bytes(), 0).unwrap();
    kill_mains_machine(&status);
    job.finish()
}

/// Loses a machine once the flags in `/proc/cpuinfo` have changed in this way.
fn lose_a_machine_as_flags_change(saved: &str, now: &str) -> Finished {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/harness/count_until_told.c", &[]);
    let set_flags =
        |flags| fs::write(sandbox.path("cpuinfo"), format!("flags\t\t: fpu sse2 {flags}\n")).unwrap();
    set_flags(saved);
    let run = format!("./lockclock run --nodes 4 --name {} {RESTART} {CHECKPOINTS}", sandbox.job_name());
    let job = sandbox.shell(&format!(
        "exec unshare -cm --keep-caps sh -c 'mount --bind cpuinfo /proc/cpuinfo && exec {run} -- ./count_until_told'"
    ));
    let status = await_status(&sandbox, "a checkpoint", |it| it["checkpoints"].as_u64() >= Some(1));
    // So that no checkpoint has the new flags.
    signal(parent(status["nodes"][0]["pid"].as_u64().unwrap() as u32), Signal::STOP);
    set_flags(now);
    kill_mains_machine(&status);
    fs::write(sandbox.path("finish"), "").unwrap();
    job.finish()
}

#[test]
fn a_worker_is_not_brought_back_on_a_processor_that_lacks_its_instructions() {
    let finished = lose_a_machine_as_flags_change("avx2 avx512bw", "avx2");
    assert_eq!(finished.status.code(), Some(70), "{finished:?}");
    assert!(finished.stderr.contains("processor had avx512bw, and there is no such one on"), "{finished:?}");
    lose_a_machine_as_flags_change("avx2 ibrs", "avx2 avx512bw").success();
}

#[test]
fn survivors_with_little_memory_give_up_copies_and_go_on() {
    let finished = lose_a_machine_with(48);
    assert!(finished.stderr.contains("parts of that checkpoint have fewer copies"), "{finished:?}");
    assert!(finished.success().contains("\"ok\":true"));
}

#[test]
fn survivors_with_too_little_memory_stop_the_job_with_the_reason() {
    let finished = lose_a_machine_with(8);
    assert_eq!((finished.status.code(), &*finished.stdout), (Some(70), ""), "{finished:?}");
    assert!(finished.stderr.contains("for its part of the checkpoint, and has 8"), "{finished:?}");
    assert!(!finished.stderr.contains("restart 2"), "{finished:?}");
}

/// Each machine has a mount namespace and a `/proc/meminfo` of its own. The crowded one has the last copy of a part of the checkpoint.
#[test]
fn a_crowded_machine_leaves_its_part_to_those_that_have_room() {
    for (crowded, victim) in [(1, 2), (0, 2), (1, 0)] {
        let sandbox = Sandbox::new();
        sandbox.compile("tests/harness/count_until_told.c", &[]);
        sandbox.write_key("key", [7; 32]);
        let set_free = |machine: usize, megabytes: u64| {
            let mut file = fs::File::options();
            let file =
                file.write(true).create(true).open(sandbox.path(&format!("meminfo{machine}"))).unwrap();
            let text = format!("MemTotal: {} kB\nMemAvailable: {:12} kB\n", 16 << 20, megabytes << 10);
            file.write_all_at(text.as_bytes(), 0).unwrap();
        };
        let run = format!(
            "./lockclock run --name {} {RESTART} {CHECKPOINTS} --hosts 127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4 \
             --key-file key --workers-per-node 1",
            sandbox.job_name()
        );
        let start = |machine| {
            set_free(machine, 15_000);
            sandbox.shell(&format!(
                "exec unshare -cm --keep-caps sh -c 'mount --bind meminfo{machine} /proc/meminfo && \
                 exec {run} --host-index {machine} -- ./count_until_told'"
            ))
        };
        let mut commands = Vec::from_iter((0..4).map(start));
        await_status(&sandbox, "checkpoints", |it| it["checkpoints"].as_u64() >= Some(2));
        set_free(crowded, 900);
        signal(commands[victim].pid(), Signal::KILL);
        let status = await_status(&sandbox, "a restart", |it| it["restarts"] == 1);
        let taken = status["restart"]["checkpoints"].as_u64().unwrap();
        await_status(&sandbox, "another checkpoint", |it| it["checkpoints"].as_u64() > Some(taken));
        fs::write(sandbox.path("finish"), "").unwrap();
        commands.remove(victim).finish();
        assert_eq!(String::from_iter(commands.into_iter().map(|it| it.finish().success())), "sum is right\n");
    }
}

#[test]
fn a_job_that_gives_up_pages_all_the_time_goes_back_to_its_checkpoints() {
    let sandbox = Sandbox::new();
    let job =
        start_unwary(&sandbox, &format!("{CHECKPOINTS} --cache 64K --keep-free 1000T --shrunk-limits"), "30");
    kill_mains_machine(&await_status(&sandbox, "checkpoints", |it| it["checkpoints"].as_u64() >= Some(2)));
    let said = assert_as_native(&sandbox, job, 3);
    assert!(said.contains("going back to checkpoint"), "{said}");
}

#[test]
fn a_model_is_read_while_its_threads_run_and_change_it() {
    for is_marked in [true, false] {
        let (sandbox, source) = (Sandbox::new(), "tests/programs/drafted.c");
        if is_marked {
            sandbox.compile_marked(source, &[])
        } else {
            sandbox.compile_plain(source, &[])
        };
        let run = format!(
            "./lockclock run --nodes 4 --name {} {RESTART} --checkpoint-every 2s",
            sandbox.job_name()
        );
        let job = sandbox.shell(&format!("{run} -- ./drafted"));
        kill_mains_machine(&await_status(&sandbox, "a checkpoint of the model", |it| {
            it["checkpoint_bytes"].as_u64() > Some(98_000_000)
        }));
        fs::write(sandbox.path("finish"), "").unwrap();
        let job = job.finish();
        assert!(job.status.success() && job.stdout == "0 wrong\n", "{job:?}");
        assert!(job.stderr.contains("going back to checkpoint"), "{job:?}");
    }
}

#[test]
fn snapshots_that_are_overwritten_between_the_rounds_of_a_draft_are_saved_again() {
    let sandbox = Sandbox::new();
    sandbox.compile_marked("tests/programs/snapshots.c", &[]);
    let job = sandbox.shell(&format!(
        "LOCKCLOCK_LOG=lockclock_protocol::restart::initiator::draft=debug \
         ./lockclock run --nodes 4 --name {} {RESTART} --checkpoint-every 2s -- ./snapshots",
        sandbox.job_name()
    ));
    let status = await_status(&sandbox, "a checkpoint of both rings", |it| {
        it["checkpoint_bytes"].as_u64() > Some(280_000_000)
    });
    assert!(job.stderr().contains("a round begins"), "{}", job.stderr());
    kill_mains_machine(&status);
    fs::write(sandbox.path("finish"), "").unwrap();
    let job = job.finish();
    assert!(job.status.success() && job.stdout == "0 wrong\n", "{job:?}");
    assert!(job.stderr.contains("going back to checkpoint"), "{job:?}");
}

/// Every machine seems to have 64 MB, and then almost none of it free.
#[test]
fn a_job_that_does_not_fit_stops_once_and_says_what_it_needs() {
    let sandbox = Sandbox::new();
    sandbox.compile("benchmarks/hoard.c", &["-lm"]);
    let meminfo = |free: u64| format!("MemTotal: 65536 kB\nMemAvailable: {free:12} kB\n");
    for (on_failure, machines) in [("stop", 13), ("continue", 13), ("restart", 19)] {
        fs::write(sandbox.path("meminfo"), meminfo(60_000)).unwrap();
        let run = format!("./lockclock run --name {} --on-failure {on_failure}", sandbox.job_name());
        let hoard = "./hoard --megabytes 384 --steps 1000 --rest-ms 100";
        let job = sandbox.shell(&format!(
            "exec unshare -cm --keep-caps sh -c 'mount --bind meminfo /proc/meminfo && exec {run} -- {hoard}'"
        ));
        eventually("a thread", || sandbox.status().filter(|it| it["nodes"][1]["workers"][0].is_u64()));
        let file = fs::File::options().write(true).open(sandbox.path("meminfo")).unwrap();
        file.write_all_at(meminfo(100).as_bytes(), 0).unwrap();
        let finished = job.finish();
        assert_eq!((finished.status.code(), finished.stderr.lines().count()), (Some(70), 1), "{finished:?}");
        assert!(finished.stderr.contains(&format!("would fill {machines} such machines")), "{finished:?}");
    }
}

/// Starts `scratch_files` on machines that seem to have 32 MB, and waits until its log has been dropped.
fn drop_log(sandbox: &Sandbox, options: &str) -> Running {
    sandbox.compile("tests/programs/scratch_files.c", &[]);
    let job = start_cramped(sandbox, options);
    for words in ["awaits go", "changes to files has no more room"] {
        job.eventually(words, || job.stderr().contains(words).then_some(()));
    }
    job
}

fn start_cramped(sandbox: &Sandbox, options: &str) -> Running {
    fs::write(sandbox.path("meminfo"), "MemTotal: 32768 kB\nMemAvailable: 99999999 kB\n").unwrap();
    let run = format!("./lockclock run --nodes 3 --name {} {RESTART} {options}", sandbox.job_name());
    sandbox.shell(&format!(
        "exec unshare -cm --keep-caps sh -c 'mount --bind meminfo /proc/meminfo && exec {run} -- ./scratch_files'"
    ))
}

fn finish_scratch_files(sandbox: &Sandbox, job: Running) {
    ["add", "finish"].iter().for_each(|name| fs::write(sandbox.path(name), "").unwrap());
    job.finish().success();
    assert_eq!(
        sandbox.shell("cat kept_* | wc -l; ls | grep -c scratch_0 || true").finish().success(),
        "8\n0\n"
    );
}

#[test]
fn a_job_whose_log_has_been_dropped_stops_at_a_failure() {
    let sandbox = Sandbox::new();
    let job = drop_log(&sandbox, "");
    kill_mains_machine(&await_status(&sandbox, "its status", |_| true));
    let said = job.finish().failure();
    assert!(said.contains("changed more files than the machines had memory"), "{said}");
}

#[test]
fn and_goes_back_again_after_its_next_checkpoint() {
    let sandbox = Sandbox::new();
    let job = drop_log(&sandbox, "");
    fs::write(sandbox.path("go"), "").unwrap();
    let status = await_status(&sandbox, "a checkpoint", |it| it["checkpoints"].as_u64() >= Some(1));
    fs::write(sandbox.path("add"), "").unwrap();
    job.eventually("its additions", || job.stderr().contains("awaits finish").then_some(()));
    kill_mains_machine(&status);
    await_status(&sandbox, "a restart", |it| it["restarts"].as_u64() >= Some(1));
    finish_scratch_files(&sandbox, job);
}

#[test]
fn that_checkpoint_knows_the_files_that_the_dropped_log_had_and_those_that_followed() {
    let sandbox = Sandbox::new();
    let job = drop_log(&sandbox, "--data data");
    fs::write(sandbox.path("go"), "").unwrap();
    job.eventually("the timer to go", || job.stderr().contains("awaits add").then_some(()));
    signal(job.pid(), Signal::TERM);
    assert_eq!(job.finish().status.code(), Some(143));
    for name in ["kept_0", "kept_3000"] {
        fs::rename(sandbox.path(name), sandbox.path("aside")).unwrap();
        let said = start_cramped(&sandbox, "--data data --resume").finish().failure();
        assert!(said.contains(name), "{said}");
        fs::rename(sandbox.path("aside"), sandbox.path(name)).unwrap();
    }
    finish_scratch_files(&sandbox, start_cramped(&sandbox, "--data data --resume"));
}

#[test]
fn a_deadlock_is_named_however_often_checkpoints_are_due() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/trouble.c");
    let options = format!("--on-failure restart --failure-timeout 1h {CHECKPOINTS}");
    let message = sandbox.run(&format!("run {options} --ranks 4 -- ./trouble embrace")).failure();
    assert!(message.contains("deadlock") && message.contains("held by rank 1"), "{message}");
}

fn weathers(sandbox: &Sandbox, options: &str) {
    let report = sandbox.run(&format!("chaos restart --failure-timeout 2s --machines 5 {options}")).success();
    assert!(report.contains("PASSED"), "{report}");
}

#[test]
fn threads_weather_kills_pauses_and_cuts() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/unwary.c", &[]);
    weathers(&sandbox, "--seed 1 --faults 3 --workers-per-node 2 --status 3 ./unwary 150");
}

#[test]
fn openmp_in_fortran_weathers_them_too() {
    if installed(&["gfortran"]) {
        let sandbox = Sandbox::new();
        sandbox.compile("examples/openmp/quake.f90", &["-fopenmp"]);
        weathers(&sandbox, "--seed 2 --faults 2 ./quake 1536");
    }
}

#[test]
fn ranks_in_c_weather_them_and_leave_one_by_one() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/unwary_ranks.c");
    weathers(&sandbox, "--seed 3 --faults 3 --ranks 6 ./unwary_ranks 600");
}

#[test]
fn ranks_in_rust_weather_them() {
    let sandbox = Sandbox::new();
    sandbox.install("examples/collatz");
    weathers(&sandbox, "--seed 4 --faults 2 --ranks 3 ./collatz 1000");
}

#[test]
fn ranks_read_their_input_once_and_are_resumed_without_those_that_have_left() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/unwary_ranks.c");
    let start = |folder: &str, options: &str| {
        let run = format!("../lockclock run --name {} --ranks 6 {options}", sandbox.job_name());
        sandbox.shell(&format!(
            "mkdir -p {folder}; cd {folder}; exec {run} -- ../unwary_ranks 400 < ../input >> output"
        ))
    };
    sandbox.shell("seq 99999 > input").finish().success();
    start("native", "").finish().success();
    let options = format!("{RESTART} {CHECKPOINTS} --data ../data");
    let job = start("cluster", &format!("{options} --nodes 4"));
    kill_mains_machine(&await_status(&sandbox, "checkpoints", |it| it["checkpoints"].as_u64() >= Some(2)));
    let has_left = || fs::read_to_string(sandbox.path("cluster/output")).unwrap().contains("\n140 5 ");
    eventually("a rank to leave", || (has_left() || !is_alive(job.pid())).then_some(()));
    signal(job.pid(), Signal::TERM);
    let said = job.finish().failure();
    assert!(said.contains("restart 1: ") && said.contains("with --resume to go on"), "{said}");
    let said = assert_as_native(&sandbox, start("cluster", &format!("{options} --nodes 3 --resume")), 0);
    assert!(said.contains("going back to checkpoint"), "{said}");
}

#[test]
fn a_rank_whose_second_thread_uses_shared_memory_is_stopped() {
    let sandbox = Sandbox::new();
    sandbox.compile_ranks("tests/programs/second_thread.c");
    let said = sandbox.run(&format!("run --ranks 2 {RESTART} -- ./second_thread")).failure();
    assert!(said.contains("only a rank's first thread may"), "{said}");
}

#[test]
fn devito_weathers_them_with_a_kernel_that_it_has_compiled() {
    let python =
        std::env::var("DEVITO_PYTHON").unwrap_or("a Python with Devito, named by DEVITO_PYTHON".into());
    if installed(&[&python]) {
        let sandbox = Sandbox::new();
        fs::copy(repository().join("examples/devito/shot.py"), sandbox.path("shot.py")).unwrap();
        let storm = "chaos restart --failure-timeout 2s --machines 5 --seed 5 --faults 3 --rerun-children";
        sandbox.install_compiler();
        let variables = "TMPDIR=$PWD CC=$PWD/lockclock-cc DEVITO_LANGUAGE=openmp OMP_NUM_THREADS=4";
        let job = sandbox.shell(&format!("{variables} ./lockclock {storm} {python} $PWD/shot.py 64 3000"));
        assert!(job.finish().success().contains("PASSED"));
    }
}

/// What has been dealt is kept by `main`'s process, and a checkpoint may come between any two of its answers.
#[test]
fn no_chunk_block_or_random_number_is_dealt_twice_after_going_back() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/openmp/dealt.c", &["-fopenmp"]);
    let options = format!("--nodes 4 --name {} {RESTART} {CHECKPOINTS}", sandbox.job_name());
    let job = sandbox.start(&format!("run {options} -- ./dealt"));
    job.eventually("the loop", || job.stderr().contains("it has begun").then_some(()));
    let two_more_checkpoints = || {
        let before =
            await_status(&sandbox, "its status", |_| true)["restart"]["checkpoints"].as_u64().unwrap();
        await_status(&sandbox, "checkpoints", |it| it["checkpoints"].as_u64() >= Some(before + 2))
    };
    kill_mains_machine(&two_more_checkpoints());
    await_status(&sandbox, "a restart", |it| it["restarts"].as_u64() >= Some(1));
    two_more_checkpoints();
    fs::write(sandbox.path("enough"), "").unwrap();
    job.finish().success();
}

#[test]
fn an_openmp_team_goes_back_into_a_loop_with_a_floating_update() {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/openmp/sources.c", &["-fopenmp"]);
    let options = format!("--nodes 4 --name {} {RESTART} {CHECKPOINTS}", sandbox.job_name());
    let job = sandbox.start(&format!("run {options} -- ./sources"));
    job.eventually("the loop", || job.stderr().contains("it has begun").then_some(()));
    let before = await_status(&sandbox, "its status", |_| true)["restart"]["checkpoints"].as_u64().unwrap();
    kill_mains_machine(&await_status(&sandbox, "checkpoints", |it| {
        it["checkpoints"].as_u64() >= Some(before + 3)
    }));
    await_status(&sandbox, "a restart", |it| it["restarts"] == 1);
    fs::write(sandbox.path("enough"), "").unwrap();
    job.finish().success();
}

#[test]
fn a_team_goes_back_with_the_updates_that_it_had_posted() {
    goes_back_with_posted_updates(Sandbox::compile_marked, "posted_stories", "image_until_told");
}

#[test]
fn a_team_goes_back_with_the_images_that_it_had_added_under_critical() {
    goes_back_with_posted_updates(Sandbox::compile_marked, "posted_readers", "images_until_told");
}

#[test]
fn a_team_goes_back_amid_the_rounds_of_a_large_reduction() {
    goes_back_with_posted_updates(Sandbox::compile_marked, "posted_merges", "until_told");
}

#[test]
fn so_does_one_that_clang_has_built() {
    if installed(&["clang"]) {
        goes_back_with_posted_updates(Sandbox::compile_by_clang, "posted_readers", "images_until_told");
    }
}

#[track_caller]
fn goes_back_with_posted_updates(
    compile: fn(&Sandbox, &str, &[&str]) -> PathBuf,
    program: &str,
    story: &str,
) {
    let sandbox = Sandbox::new();
    compile(&sandbox, &format!("tests/programs/openmp/{program}.c"), &["-fopenmp"]);
    let options = format!("--nodes 4 --name {} {RESTART} {CHECKPOINTS}", sandbox.job_name());
    let job = sandbox.shell(&format!(
        "ulimit -s 32768; OMP_NUM_THREADS=4 OMP_STACKSIZE=32M exec ./lockclock run {options} -- ./{program} {story}"
    ));
    job.eventually("the loop", || job.stderr().contains("it has begun").then_some(()));
    let before = await_status(&sandbox, "its status", |_| true)["restart"]["checkpoints"].as_u64().unwrap();
    kill_mains_machine(&await_status(&sandbox, "checkpoints", |it| {
        it["checkpoints"].as_u64() >= Some(before + 2)
    }));
    await_status(&sandbox, "a restart", |it| it["restarts"].as_u64() >= Some(1));
    fs::write(sandbox.path("enough"), "").unwrap();
    assert_eq!(job.finish().success(), "right\n");
}
