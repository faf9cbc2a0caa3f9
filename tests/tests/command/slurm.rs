//! `srun lockclock run`, in a real Slurm cluster on loopback.

use crate::support::*;
use lockclock_tests::{Running, Sandbox, Signal, eventually, installed, signal};
use lockclock_workloads::chaos::Network;
use std::fs;
use std::os::unix::fs::PermissionsExt;

struct Site {
    _daemons: Running,
    _network: Network,
    sandbox: Sandbox,
}

impl Site {
    fn new() -> Option<Self> {
        installed(&["munged", "slurmctld", "slurmd", "srun"]).then_some(())?;
        let (sandbox, (_network, addresses)) = (furnished(), own_addresses(4));
        let _daemons = start_script(&sandbox, "slurm.sh", format!("{} {addresses}", free_ports()));
        let site = Self { _daemons, _network, sandbox };
        eventually("Slurm's settings", || site.sandbox.path("slurm/slurm.conf").exists().then_some(()));
        let is_idle = || site.run("sinfo -ho %D -t idle").finish().stdout == "4\n";
        eventually("Slurm's machines", || is_idle().then_some(()));
        Some(site)
    }

    fn run(&self, command: &str) -> Running {
        self.sandbox.shell(&format!("export SLURM_CONF=$PWD/slurm/slurm.conf; exec {command}"))
    }
}

#[test]
fn a_step_needs_no_option_and_survives_a_machine() {
    let Some(site) = Site::new() else { return };
    let (sandbox, slurm) = (&site.sandbox, |command: &str| site.run(command));
    let finished = slurm("srun -N4 -n8 --no-kill ./lockclock run --ranks 8 -- ./counter 25").finish();
    assert_eq!(finished.stderr, "");
    assert_eq!(finished.success(), "total 200\n");
    let key = fs::metadata(sandbox.path(".config/lockclock/key")).unwrap();
    assert_eq!(key.permissions().mode() & 0o777, 0o600);

    let fragile =
        slurm("srun -N3 ./lockclock run --ranks 1 --on-failure continue -- sh -c 'exit 5'").finish();
    assert_eq!(fragile.stderr.matches("give --no-kill").count(), 1, "{fragile:?}");
    assert_eq!(fragile.status.code(), Some(5));

    let launch = |arguments: &str| slurm(&format!("srun -N4 --no-kill ./lockclock run {arguments}"));
    image_despite_a_death(sandbox, RANKS, launch, |status| node_pid(status, 0));
    image_despite_a_death(sandbox, THREADS, launch, |status| node_pid(status, 1));
}

#[test]
fn srun_succeeds_though_a_machine_was_paused_until_the_job_had_ended() {
    let Some(site) = Site::new() else { return };
    let sandbox = &site.sandbox;
    let options = format!(
        "--ranks 4 --workers-per-node 1 --on-failure continue --failure-timeout 3s --name {}",
        sandbox.job_name()
    );
    let job = site.run(&format!("srun -N4 --no-kill ./lockclock run {options} -- ./counter stop"));
    let status = await_workers(sandbox, 4);
    let nodes = [0, 1, 2, 3].map(|slot| node_pid(&status, slot));
    let commands = nodes.map(parent);
    signal(nodes[3], Signal::STOP);
    job.eventually("the drop", || job.stderr().contains("was dropped").then_some(()));
    stop(sandbox);
    eventually("the job's end", || {
        commands[..3].iter().all(|&it| !lockclock_tests::is_alive(it)).then_some(())
    });
    // If it woke, it would wait for the others for half a minute, and then leave likewise.
    signal(nodes[3], Signal::KILL);
    assert!(job.finish().success().contains("total"));
}

#[test]
fn a_job_that_restarts_outlives_the_first_machine_and_takes_a_last_checkpoint_when_cancelled() {
    let Some(site) = Site::new() else { return };
    let sandbox = &site.sandbox;
    sandbox.compile("tests/programs/patient.c", &[]);
    let start = |options: &str| {
        let restart = format!("--on-failure restart --failure-timeout 2s --name {}", sandbox.job_name());
        site.run(&format!("srun -N4 --no-kill ./lockclock run {restart} {options} -- ./patient"))
    };
    let job = start("--checkpoint-every 1h --data data");
    job.eventually("the program to begin", || job.stderr().contains("ready").then_some(()));
    site.run("scancel --me").finish().success();
    let cancelled = job.finish();
    assert!(cancelled.stderr.contains("stopped at checkpoint 1;"), "{cancelled:?}");
    assert_eq!(cancelled.stdout, "begun\n");

    let job = start("--checkpoint-every 200ms --data data --resume");
    let status = await_workers(sandbox, 1);
    signal(parent(node_pid(&status, 0)), Signal::KILL);
    eventually("a restart", || job.stderr().contains("was lost; going back to checkpoint").then_some(()));
    stop(sandbox);
    let finished = job.finish();
    assert!(finished.stdout == "done\n" && !finished.stderr.contains("ready"), "{finished:?}");
}

/// Slurm keeps an unfinished line on the machine that wrote it, until that task ends.
#[test]
fn a_line_that_is_unfinished_at_a_checkpoint_outlives_the_first_machine() {
    let Some(site) = Site::new() else { return };
    let sandbox = &site.sandbox;
    sandbox.compile("tests/programs/half_line.c", &[]);
    let options = format!("--on-failure restart --checkpoint-every 100ms --name {}", sandbox.job_name());
    let job = site.run(&format!("srun -N4 --no-kill ./lockclock run {options} -- ./half_line"));
    job.eventually("the first line", || job.stdout().contains("begun").then_some(()));
    // Then every machine knows that this line has been shown.
    let count = || sandbox.status()?["restart"]["checkpoints"].as_u64();
    let first = eventually("a count", count);
    eventually("later checkpoints", || count().filter(|&it| it > first + 1));
    let warden = parent(node_pid(&await_workers(sandbox, 1), 0));
    signal(warden, Signal::STOP);
    eventually("a restart", || job.stderr().contains("was lost; going back to checkpoint").then_some(()));
    stop(sandbox);
    job.eventually("the last line", || job.stdout().contains("done").then_some(()));
    signal(warden, Signal::KILL);
    assert_eq!(job.finish().stdout, "begun\nall is done\n");
}

#[test]
fn tasks_that_have_nothing_to_do_stay_as_long_as_the_job_and_a_wait_time_is_warned_of() {
    let Some(site) = Site::new() else { return };
    let sandbox = &site.sandbox;
    sandbox.compile("tests/programs/patient.c", &[]);
    let options = format!("--on-failure restart --failure-timeout 30s --name {}", sandbox.job_name());
    let job = site.run(&format!("srun -N4 -n8 --no-kill --wait=600 ./lockclock run {options} -- ./patient"));
    job.eventually("the program to begin", || job.stderr().contains("ready").then_some(()));
    let daemon = parent(parent(node_pid(&await_workers(sandbox, 1), 0)));
    let tasks = fs::read_to_string(format!("/proc/{daemon}/task/{daemon}/children")).unwrap();
    assert_eq!(tasks.split_whitespace().count(), 2);
    stop(sandbox);
    let finished = job.finish();
    assert_eq!(finished.stderr.matches("give srun --wait=0").count(), 1, "{finished:?}");
    assert_eq!(finished.success(), "begun\ndone\n");
}

/// It would be lost with the machine. Here Slurm passes it on after all, so what is tested is that it comes again.
#[test]
fn output_that_waits_on_the_first_machine_for_srun_does_not_count_as_shown() {
    let Some(site) = Site::new() else { return };
    let sandbox = &site.sandbox;
    sandbox.compile("tests/programs/rising_lines.c", &[]);
    let options = format!("--on-failure restart --checkpoint-every 100ms --name {}", sandbox.job_name());
    let job = site.run(&format!("srun -N4 --no-kill ./lockclock run {options} -- ./rising_lines"));
    let warden = parent(node_pid(&await_workers(sandbox, 1), 0));
    // The four machines are one, so only its descriptors tell this connection from the others.
    let Ok(descriptors) = fs::read_dir(format!("/proc/{}/fd", parent(warden))) else { return };
    let sockets = Vec::from_iter(descriptors.flatten().flat_map(|it| fs::read_link(it.path())));
    // Not every kernel tells of connections.
    if !sandbox.shell("ss -ti").finish().stdout.contains("bytes_acked") {
        return;
    }
    signal(job.pid(), Signal::STOP);
    fs::write(sandbox.path("go"), "").unwrap();
    let awaits_room = |row: &str| {
        let fields = Vec::from_iter(row.split_whitespace());
        fields[5].starts_with("04:") && sockets.contains(&format!("socket:[{}]", fields[9]).into())
    };
    let table = || fs::read_to_string(format!("/proc/{warden}/net/tcp")).unwrap();
    eventually("the connection to be full", || table().lines().any(awaits_room).then_some(()));
    signal(warden, Signal::STOP);
    signal(job.pid(), Signal::CONT);
    stop(sandbox);
    eventually("a restart", || job.stderr().contains("was lost; going back to checkpoint").then_some(()));
    signal(warden, Signal::KILL);
    let finished = job.finish();
    assert!(finished.stderr.contains("may have shown the next"), "{}", finished.stderr);
}

#[test]
fn a_long_input_that_srun_sends_to_every_task_reaches_the_program() {
    let Some(site) = Site::new() else { return };
    site.sandbox.shell("seq 3000000 > input").finish().success();
    for mode in ["stop", "restart"] {
        let options = format!("--on-failure {mode} --failure-timeout 30s");
        let job = site.run(&format!("srun -N4 --no-kill ./lockclock run {options} -- wc -l < input"));
        assert_eq!(job.finish().success(), "3000000\n");
    }
}

#[test]
fn a_step_that_is_started_from_an_interactive_shell_runs_the_program_once() {
    let Some(site) = Site::new() else { return };
    let job = site.run("env SLURM_PTY_PORT=1 srun -N4 --no-kill ./lockclock run --ranks 8 -- ./counter 25");
    assert_eq!(job.finish().success(), "total 200\n");
}

#[test]
fn a_machine_that_leaves_one_job_of_a_loop_waits_for_the_next() {
    let Some(site) = Site::new() else { return };
    let sandbox = &site.sandbox;
    sandbox.compile("tests/programs/patient.c", &[]);
    let run =
        format!("../lockclock run --name {} --on-failure restart --failure-timeout 5s", sandbox.job_name());
    let script = format!("for shot in 1 2; do (cd $shot; {run} -- ../patient); echo $shot $? >> ends; done");
    site.run("mkdir 1 2").finish().success();
    fs::write(sandbox.path("2/stop"), "").unwrap();
    let job = site.run(&format!("srun -N4 --no-kill sh -c '{script}'"));
    signal(parent(node_pid(&await_workers(sandbox, 1), 2)), Signal::KILL);
    eventually("a restart", || job.stderr().contains("was lost; going back").then_some(()));
    fs::write(sandbox.path("1/stop"), "").unwrap();
    assert_eq!(job.finish().success().matches("done\n").count(), 2);
    let ends = sandbox.shell("sort ends").finish().success();
    assert_eq!(ends, ["1 0\n".repeat(3), "1 137\n".into(), "2 0\n".repeat(4)].concat());
}

#[test]
fn the_warning_of_a_time_limit_reaches_the_program_once() {
    let Some(site) = Site::new() else { return };
    crate::user_signals::with_programs(&site.sandbox);
    for mode in ["stop", "restart"] {
        for (program, receivers) in [("-- ./warned", 1), ("--ranks 4 -- ./ranks", 4)] {
            let options = format!("--on-failure {mode} --failure-timeout 60s --workers-per-node 1 {program}");
            let job = site.run(&format!("srun -N4 -n8 --no-kill ./lockclock run {options}"));
            crate::user_signals::warn_thrice(job, receivers, |name| {
                site.run(&format!("scancel --signal={name} $(squeue -h --steps --format=%i)"))
                    .finish()
                    .success();
            });
        }
    }
}

#[test]
fn so_does_the_limit_itself() {
    let Some(site) = Site::new() else { return };
    crate::ending_signals::add_programs(&site.sandbox);
    for mode in ["stop", "restart"] {
        let options = format!("--on-failure {mode} --failure-timeout 60s --workers-per-node 1");
        let job = site.run(&format!("srun -N4 -n8 --no-kill ./lockclock run {options} -- ./asked"));
        let output = crate::ending_signals::ask(&site.sandbox, vec![job], 1, &["TERM"], |name| {
            site.run(&format!("scancel --signal={name} $(squeue -h --steps --format=%i)")).finish().success();
        });
        assert_eq!(output, "0 0 1\n");
    }
}

#[test]
fn a_batch_script_that_a_step_has_submitted_is_no_part_of_that_step() {
    let Some(site) = Site::new() else { return };
    let submit = "sbatch -N1 -o said --wrap './lockclock run --ranks 2 -- ./counter 25'";
    site.run(&format!(r#"srun -N3 sh -c "[ \$SLURM_NODEID != 0 ] || {submit}""#)).finish().success();
    let said = || std::fs::read_to_string(site.sandbox.path("said")).ok();
    let said =
        eventually("the script", || said().filter(|it| it.contains("total") || it.contains("waiting")));
    assert!(said.contains("total 50"), "{said}");
}

#[test]
fn a_batch_script_that_was_written_for_one_machine_uses_all_of_its_allocation() {
    let Some(site) = Site::new() else { return };
    site.sandbox.compile("tests/programs/team_size.c", &["-fopenmp"]);
    let batch = |threads: &str| {
        let line = format!(
            "OMP_NUM_THREADS={threads} ./lockclock run --on-failure restart --summary -- ./team_size"
        );
        site.run(&format!("sbatch --wait --no-kill -N4 -c2 -o said -e errors --wrap '{line}'"))
            .finish()
            .success();
        ["said", "errors"].map(|name| fs::read_to_string(site.sandbox.path(name)).unwrap())
    };
    let [said, errors] = batch("$SLURM_CPUS_PER_TASK");
    let (team, processors) = said.trim().split_once(" of ").unwrap();
    assert!(
        team == processors && errors.contains("on 4 nodes") && !errors.contains("warning"),
        "{said}{errors}"
    );
    assert_eq!(errors.matches("OMP_NUM_THREADS is SLURM_CPUS_PER_TASK").count(), 1, "{errors}");
    assert_eq!(batch("3")[0], format!("3 of {processors}\n"));
}

#[test]
fn a_step_whose_variables_have_been_cleared_does_not_run_the_program_on_each_machine() {
    let Some(site) = Site::new() else { return };
    let finished = site.run("srun -N2 env -i ./lockclock run --ranks 2 -- ./counter 25").finish();
    assert_eq!(finished.stdout, "");
    assert!(finished.failure().contains("its variables are gone"));
}
