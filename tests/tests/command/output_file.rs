//! Standard output that is a file stays a file.

use crate::support::*;
use lockclock_tests::{Running, Sandbox, Signal, eventually, signal};
use std::fs;

const RESTART: &str = "--on-failure restart --failure-timeout 60s";

fn with_filter() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/filter.c", &[]);
    sandbox
}

/// Runs a script with `$run` set to each way of starting a job.
fn in_every_mode(script: &str) {
    let sandbox = with_filter();
    for machines in ["", REMOTE] {
        for mode in ["--on-failure stop", RESTART] {
            let run = format!("./lockclock run {machines} {mode} --");
            let finished = remote_shell(&sandbox, &format!("run='{run}'; {script}")).finish();
            assert!(finished.status.success(), "{run}: {finished:?}");
        }
    }
}

#[test]
fn a_filter_finds_a_file_and_its_place_in_it() {
    in_every_mode(
        "for it in '' \"$run\"; do (echo before; $it ./filter ask; echo after) > out${it:+2}; done; cmp out out2",
    );
}

#[test]
fn it_may_fill_its_header_in_last_or_write_backwards() {
    in_every_mode(
        "for way in header backwards; do ./filter $way > native; $run ./filter $way > out; cmp native out; done",
    );
}

#[test]
fn or_put_zeroes_into_its_scripts_heading() {
    in_every_mode(
        "for it in '' \"$run\"; do (echo rows=????; $it ./filter zeroes) > out${it:+2}; done; cmp out out2",
    );
}

#[test]
fn so_may_a_single_rank() {
    in_every_mode("./filter header > native; ${run%--} --ranks 1 -- ./filter header > out; cmp native out");
}

#[test]
fn so_may_a_child() {
    in_every_mode("./filter header > native; $run ./filter './filter header' > out; cmp native out");
}

#[test]
fn a_childs_overwrite_is_made_or_stops_the_job_though_its_piece_is_being_freed() {
    let sandbox = with_filter();
    for _ in 0..3 {
        let finished =
            sandbox.shell(&format!("./lockclock run {RESTART} -- ./filter './filter marks' > out")).finish();
        if !(finished.status.code() == Some(70) && finished.stderr.contains("too far back")) {
            let kept = fs::read(sandbox.path("out")).unwrap().into_iter().filter(|&it| it == b'X').count();
            assert!(
                finished.status.success() && finished.stderr.lines().any(|it| it == kept.to_string()),
                "{kept}: {finished:?}"
            );
        }
    }
}

#[test]
fn the_long_lines_of_children_stay_whole() {
    in_every_mode(
        "children='for letter in a b c d; do ./filter records $letter & done; wait'
        $run ./filter \"$children\" > out; $run ./filter \"$children\" >> out
        [ $(wc -l < out) = 8000 ]; [ $(sort -u out | wc -l) = 4 ]",
    );
}

#[test]
fn a_child_that_outlasts_the_job_still_writes_there() {
    in_every_mode(
        "$run ./filter 'echo early; (until rm over 2> /dev/null; do sleep 0.05; done; echo late) &' > out 2> errors
        touch over; until grep -q late out; do sleep 0.05; done; [ \"$(echo $(cat out))\" = 'early late' ]",
    );
}

#[test]
fn the_program_and_its_child_find_there_what_it_has_flushed() {
    let sandbox = with_filter();
    let run = format!("./lockclock run {RESTART} -- ./filter review > out");
    sandbox
        .shell(&format!("./filter review > out; mv out native; {run}; diff native out"))
        .finish()
        .success();
}

#[test]
fn a_threads_child_prints_in_its_turn_though_output_is_held() {
    let sandbox = with_filter();
    let run = format!("./lockclock run {RESTART} -- ./filter alternate");
    let script = format!("./filter alternate > native; {run} > out; diff native out; {run} | diff native -");
    sandbox.shell(&script).finish().success();
}

#[test]
fn fortrans_threads_print_there_in_turn() {
    if !lockclock_tests::installed(&["gfortran"]) {
        return;
    }
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/ordered_lines.f90", &["-fopenmp"]);
    for mode in ["--on-failure stop", RESTART] {
        let run = format!("OMP_NUM_THREADS=3 ./lockclock run {mode} -- ./ordered_lines > out");
        sandbox.shell(&format!("{run}; OMP_NUM_THREADS=1 ./ordered_lines | cmp - out")).finish().success();
    }
}

#[test]
fn a_fortran_unit_on_dev_stdout_has_its_own_offset() {
    if !lockclock_tests::installed(&["gfortran"]) {
        return;
    }
    let sandbox = Sandbox::new();
    for program in ["named_unit", "long_records"] {
        sandbox.compile(&format!("tests/programs/{program}.f90"), &[]);
        let twice = |run: &str| {
            format!(
                "(echo before; {run} ./{program}) > out; cp out first; (echo again; {run} ./{program}) >> out"
            )
        };
        let [native, job] = ["", &format!("./lockclock run {RESTART} --")].map(twice);
        sandbox
            .shell(&format!("{native}; cat first out > native; {job}; cat first out | cmp native"))
            .finish()
            .success();
    }
}

#[test]
fn an_overwrite_is_made_in_a_file_that_takes_the_errors_too() {
    let sandbox = with_filter();
    for (way, wanted) in
        [("amends", "rows=1\n"), ("amends elsewhere", "rows=1\n"), ("appends", "rows=1\nend\n")]
    {
        let script =
            format!("./lockclock run {RESTART} -- ./filter {way} > out 2>&1; grep -v ^lockclock: out");
        assert_eq!(sandbox.shell(&script).finish().stdout, wanted, "{way}");
    }
}

#[test]
fn a_cut_of_a_log_is_made() {
    in_every_mode(
        "for way in cuts 'echo result; echo draft; truncate -s 15 /dev/stdout' 'echo old; echo new > /dev/stdout; echo newer'; do
            echo heading | tee native > out; ./filter \"$way\" >> native; $run ./filter \"$way\" >> out; cmp native out
        done",
    );
}

#[test]
fn or_stops_the_job_if_another_program_has_appended() {
    let sandbox = with_filter();
    let child = "echo result; until [ -e go ]; do sleep 0.05; done; truncate -s 2 /dev/stdout";
    let job = remote_shell(&sandbox, &format!("./lockclock run {REMOTE} -- ./filter '{child}' >> out"));
    job.eventually("the output", || fs::read(sandbox.path("out")).ok().filter(|it| it == b"result\n"));
    sandbox.shell("echo rival >> out; touch go").finish().success();
    let finished = job.finish();
    assert!(
        finished.status.code() == Some(70) && finished.stderr.contains("does not hold just"),
        "{finished:?}"
    );
    assert_eq!(fs::read_to_string(sandbox.path("out")).unwrap(), "result\nrival\n");
}

/// The later bytes lie where they would have, after zeroes. What came before is no longer at hand to be compared.
#[test]
fn or_if_it_has_cut_off_what_had_been_freed() {
    let sandbox = with_filter();
    let child = "yes | head -c 12000000; touch full; until [ -e go ]; do sleep 0.05; done; : > /dev/stdout; echo more";
    let job = remote_shell(&sandbox, &format!("./lockclock run {REMOTE} -- ./filter '{child}' > out"));
    job.eventually("the output", || {
        fs::metadata(sandbox.path("out")).ok().filter(|it| it.len() == 12_000_000)
    });
    fs::write(sandbox.path("go"), "").unwrap();
    let finished = job.finish();
    assert!(finished.status.code() == Some(70) && finished.stderr.contains("too far back"), "{finished:?}");
}

#[test]
fn the_long_lines_of_children_stay_whole_among_the_errors() {
    let children = "for letter in a b c d; do ./filter records $letter >&2 & done; wait";
    let script =
        format!("./lockclock run -- ./filter '{children}' 2> errors; wc -l < errors; sort -u errors | wc -l");
    assert_eq!(with_filter().shell(&script).finish().success(), "4000\n4\n");
}

fn with_reopener() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.compile("tests/programs/reopener.c", &[]);
    sandbox
}

#[test]
fn each_opening_by_name_has_its_own_offset_and_flags() {
    let sandbox = with_reopener();
    for (way, sink) in
        ["copy", "thread", "own", "empty", "read"].into_iter().flat_map(|way| [">", ">>"].map(|it| (way, it)))
    {
        for machines in ["", REMOTE] {
            let run = |run: &str| {
                format!("echo heading > out; {run} ./reopener {way} {sink} out 2>&1; grep -av '^ready' out")
            };
            let [native, job] = ["", &format!("./lockclock run {machines} {RESTART} --")]
                .map(|it| remote_shell(&sandbox, &run(it)).finish().success());
            assert_eq!(job, native, "{way} {sink} {machines}");
        }
    }
}

#[test]
fn and_keeps_them_though_mains_node_dies() {
    let sandbox = with_reopener();
    sandbox.shell("./reopener rest > native; touch hold").finish().success();
    let options = format!("{RESTART} --checkpoint-every 200ms --name {}", sandbox.job_name());
    let job = sandbox.shell(&format!("exec ./lockclock run {options} -- ./reopener rest > out"));
    job.eventually("a checkpoint", || {
        fs::read_to_string(sandbox.path("out")).ok().filter(|it| it.ends_with("resting\n"))
    });
    assert_outlives_mains_node(&sandbox, job);
}

#[test]
fn what_a_stand_in_cannot_do_stops_the_job() {
    let sandbox = with_reopener();
    for (way, words) in [("flock", "for a lock"), ("lockf", "for a lock"), ("read-long", "read /dev/stdout")]
    {
        let finished = sandbox
            .shell(&format!("./lockclock run {RESTART} --count-main -- ./reopener {way} > out"))
            .finish();
        assert!(finished.status.code() == Some(70) && finished.stderr.contains(words), "{way}: {finished:?}");
    }
}

#[test]
fn a_program_may_reserve_more_than_the_spool_holds() {
    let sandbox = with_filter();
    let script = format!("./lockclock run {RESTART} -- ./filter reserves > out; cat out");
    assert_eq!(sandbox.shell(&script).finish().stdout, "done\n");
}

/// Returns once a checkpoint has all that the filter prints before it rests.
fn start_resting(sandbox: &Sandbox, options: &str, way: &str, length: u64) -> Running {
    sandbox.shell(&format!("./filter {way} > native; touch hold")).finish().success();
    let options = format!("{RESTART} --checkpoint-every 200ms --name {} {options}", sandbox.job_name());
    let job = sandbox.shell(&format!("exec ./lockclock run {options} -- ./filter {way} > out"));
    eventually("a checkpoint", || fs::metadata(sandbox.path("out")).ok().filter(|it| it.len() == length));
    job
}

fn assert_outlives_mains_node(sandbox: &Sandbox, job: Running) {
    signal(node_pid(&await_workers(sandbox, 1), 0), Signal::KILL);
    job.eventually("a restart", || job.stderr().contains("going back to checkpoint").then_some(()));
    fs::remove_file(sandbox.path("hold")).unwrap();
    job.finish().success();
    sandbox.shell("cmp native out").finish().success();
}

#[test]
fn the_file_is_that_of_one_run_though_mains_node_dies() {
    let sandbox = with_filter();
    assert_outlives_mains_node(&sandbox, start_resting(&sandbox, "", "header", 9_000_016));
}

/// Those come at once, and so lie between the pieces of the output.
#[test]
fn though_the_file_takes_the_errors_too() {
    for (way, length) in [("header", 9_000_016), ("shorter", 20_000)] {
        let sandbox = with_filter();
        sandbox.shell(&format!("./filter {way} > native; touch hold")).finish().success();
        let options = format!("{RESTART} --checkpoint-every 200ms --name {}", sandbox.job_name());
        let job = sandbox.shell(&format!("exec ./lockclock run {options} -- ./filter {way} > out 2>&1"));
        let out = || fs::read_to_string(sandbox.path("out")).unwrap_or_default();
        eventually("a checkpoint", || (out().len() >= length).then_some(()));
        signal(node_pid(&await_workers(&sandbox, 1), 0), Signal::KILL);
        eventually("a restart", || out().contains("going back to checkpoint").then_some(()));
        fs::remove_file(sandbox.path("hold")).unwrap();
        job.finish().success();
        let compare = "grep -q ready out; grep -q 'going back' out; sed -zE 's/(ready|lockclock: [^\\n]*)\\n//g' out | cmp native";
        sandbox.shell(compare).finish().success();
    }
}

#[test]
fn though_it_overwrites_the_scripts_heading() {
    let sandbox = with_filter();
    let script = |run: &str| format!("exec > out; echo rows=????; exec {run} ./filter zeroes");
    sandbox.shell(&format!("({}); mv out native; touch hold", script(""))).finish().success();
    let options = format!("{RESTART} --checkpoint-every 200ms --name {}", sandbox.job_name());
    let job = sandbox.shell(&script(&format!("./lockclock run {options} --")));
    job.eventually("a checkpoint", || fs::metadata(sandbox.path("out")).ok().filter(|it| it.len() > 20_000));
    assert_outlives_mains_node(&sandbox, job);
}

#[test]
fn though_it_had_gaps_at_the_checkpoint() {
    let sandbox = with_filter();
    assert_outlives_mains_node(&sandbox, start_resting(&sandbox, "", "gaps", 12_000_004));
}

#[test]
fn though_the_program_had_shortened_it() {
    let sandbox = with_filter();
    let job = start_resting(&sandbox, "", "shorter", 20_000);
    fs::write(sandbox.path("shown"), "").unwrap();
    job.eventually("a later checkpoint", || {
        fs::read(sandbox.path("out")).unwrap().starts_with(b"best\n").then_some(())
    });
    assert_outlives_mains_node(&sandbox, job);
}

/// Nothing is printed twice, though some has been shown before its checkpoint.
#[test]
fn though_the_program_had_looked_at_it() {
    let sandbox = with_filter();
    sandbox.shell("./filter review > out; mv out native; touch hold").finish().success();
    let options = format!("{RESTART} --checkpoint-every 200ms --name {}", sandbox.job_name());
    let job = sandbox.shell(&format!("exec ./lockclock run {options} -- ./filter review > out"));
    // Only a checkpoint shows the last of these.
    let lines = || fs::read_to_string(sandbox.path("out")).unwrap_or_default().lines().count();
    job.eventually("a checkpoint", || (lines() == 8).then_some(()));
    assert_outlives_mains_node(&sandbox, job);
}

/// The file is shorter than a page, and grows by what that checkpoint shows.
#[test]
fn though_the_program_had_it_open_at_the_checkpoint() {
    let sandbox = with_filter();
    sandbox.shell("./filter follow > out; mv out native; touch hold").finish().success();
    let options = format!("{RESTART} --checkpoint-every 2s --name {}", sandbox.job_name());
    let job = sandbox.shell(&format!("exec ./lockclock run {options} -- ./filter follow > out"));
    job.eventually("a checkpoint", || {
        fs::read_to_string(sandbox.path("out")).is_ok_and(|it| it.contains("second")).then_some(())
    });
    assert_outlives_mains_node(&sandbox, job);
}

#[test]
fn though_the_program_has_measured_it_since_the_checkpoint() {
    let sandbox = with_filter();
    sandbox.shell("./filter measure > out; mv out native; touch hold").finish().success();
    let options = format!("{RESTART} --checkpoint-every 1h --name {}", sandbox.job_name());
    let job = sandbox.shell(&format!("exec ./lockclock run {options} -- ./filter measure > out"));
    job.eventually("it to rest", || job.stderr().contains("ready").then_some(()));
    signal(node_pid(&await_workers(&sandbox, 1), 0), Signal::KILL);
    job.eventually("the job's verdict", || job.stderr().contains(" back to ").then_some(()));
    fs::remove_file(sandbox.path("hold")).unwrap();
    job.finish().success();
    sandbox.shell("cmp native out").finish().success();
}

#[test]
fn or_the_job_is_stopped_and_resumed() {
    let sandbox = with_filter();
    let job = start_resting(&sandbox, "--data data", "header", 9_000_016);
    signal(job.pid(), Signal::TERM);
    assert_eq!(job.finish().status.code(), Some(143));
    let resume = format!("./lockclock run {RESTART} --data data --resume -- ./filter header >> out");
    sandbox.shell(&format!("rm hold; {resume}; cmp native out")).finish().success();
}

/// The folders are left as by a job that is killed between its checkpoint and the showing of that one's output.
#[test]
fn and_a_node_may_die_before_the_next_checkpoint() {
    let sandbox = with_filter();
    let run =
        format!("./lockclock run {RESTART} --name {} --data data --checkpoint-every 1h", sandbox.job_name());
    sandbox.shell("./filter plain > native; touch hold").finish().success();
    let job = sandbox.shell(&format!("exec {run} -- ./filter plain > out"));
    job.eventually("its rest", || job.stderr().contains("ready").then_some(()));
    signal(job.pid(), Signal::TERM);
    assert_eq!(job.finish().status.code(), Some(143));
    sandbox.shell("rm data/*/shown; : > out").finish().success();
    let job = sandbox.shell(&format!("exec {run} --resume -- ./filter plain >> out"));
    signal(node_pid(&await_workers(&sandbox, 1), 0), Signal::KILL);
    job.eventually("a restart", || job.stderr().contains("restart 2").then_some(()));
    fs::remove_file(sandbox.path("hold")).unwrap();
    job.finish().success();
    sandbox.shell("cmp native out").finish().success();
}

/// A script may print something of its own first, and Slurm opens for appending what it has emptied.
#[test]
fn but_not_into_a_file_that_has_lost_its_output() {
    let sandbox = with_filter();
    let job = start_resting(&sandbox, "--data data", "plain", 1_000_000);
    signal(job.pid(), Signal::TERM);
    assert_eq!(job.finish().status.code(), Some(143));
    sandbox.shell("cp out kept; rm hold").finish().success();
    let resume = format!("./lockclock run {RESTART} --data data --resume -- ./filter plain >> out");
    for damage in [": > out", "date > out", "head -c -1 kept > out", "seq 200000 > out"] {
        let finished = sandbox.shell(&format!("{damage}; {resume}")).finish();
        assert!(
            finished.status.code() == Some(70) && finished.stderr.contains("emptied"),
            "{damage}: {finished:?}"
        );
    }
    sandbox
        .shell(&format!("cp kept out; echo again >> out; {resume}; grep -v again out | cmp native"))
        .finish()
        .success();
}

#[test]
fn a_change_that_cannot_be_made_in_the_file_stops_the_job() {
    for (way, length, meanwhile, words) in [
        ("middle", 12_000_000, ":", "too far back"),
        ("header", 9_000_016, "truncate -s 20M out", "does not hold just"),
    ] {
        let sandbox = with_filter();
        let job = start_resting(&sandbox, "", way, length);
        sandbox.shell(&format!("{meanwhile}; rm hold")).finish().success();
        let finished = job.finish();
        assert!(finished.status.code() == Some(70) && finished.stderr.contains(words), "{finished:?}");
    }
}
