//! The imaging job gives the image of a sequential run, bit for bit, however it is spread and whatever dies.

use lockclock_tests::{Running, Sandbox, Signal, eventually, signal};
use std::fs;

const SURVEY: &str = "--width 320 --depth 128 --shots 12";
const MACHINES: usize = 4;

/// Both programs, and what one thread makes of the survey without lockclock.
struct Imaging {
    sandbox: Sandbox,
    digest: String,
}

impl Imaging {
    fn new() -> Self {
        let sandbox = Sandbox::new();
        sandbox.compile("examples/rtm.c", &["-O3", "-llockclock", "-lm"]);
        let mut native = sandbox.command(sandbox.compile("examples/rtm_threads.c", &["-O3", "-lm"]));
        native.args(SURVEY.split(' ')).args(["--threads", "1", "--out", "sequential.png"]);
        let digest = Running::start(&mut native).finish().success();
        Self { sandbox, digest }
    }

    fn start(&self, options: &str, program: &str) -> Running {
        let _ = fs::remove_file(self.sandbox.path("rtm.png"));
        let name = self.sandbox.job_name();
        self.sandbox.start(&format!("run --name {name} {options} -- {program} {SURVEY} --progress"))
    }

    #[track_caller]
    fn assert_right(&self, job: Running) {
        assert_eq!(job.finish().success(), self.digest);
        let picture = |name| fs::read(self.sandbox.path(name)).unwrap();
        assert!(picture("rtm.png") == picture("sequential.png"), "the pictures differ");
    }

    /// Kills a machine once the first shot is done.
    #[track_caller]
    fn assert_survives(&self, machine: usize, options: &str, program: &str) {
        let job = self.start(&format!("--nodes {MACHINES} --on-failure continue {options}"), program);
        let node =
            eventually("the node to start", || self.sandbox.status()?["nodes"][machine]["pid"].as_u64());
        job.eventually("the first shot", || job.stderr().contains("/12 shots").then_some(()));
        signal(node as u32, Signal::KILL);
        self.assert_right(job);
    }
}

#[test]
fn ranks_make_the_sequential_image_in_teams_of_any_size() {
    let imaging = Imaging::new();
    for (ranks, team) in [(1, 1), (4, 1), (7, 3), (4, 4)] {
        imaging.assert_right(
            imaging.start(&format!("--nodes 3 --ranks {ranks}"), &format!("./rtm --team {team}")),
        );
    }
}

#[test]
fn ranks_make_the_same_image_whichever_machine_is_killed() {
    let imaging = Imaging::new();
    for machine in 0..MACHINES {
        imaging.assert_survives(machine, "--ranks 6", "./rtm --team 2");
    }
}

#[test]
fn the_shot_of_a_team_that_dies_whole_is_redone() {
    Imaging::new().assert_survives(0, "--ranks 4", "./rtm --team 1");
}

#[test]
fn ranks_make_the_same_image_though_all_are_killed_three_times() {
    let imaging = Imaging::new();
    for (ranks, resume) in [(4, ""), (6, "--resume"), (3, "--resume")] {
        let job = imaging.start(&format!("--ranks {ranks} --data data {resume}"), "./rtm --team 6");
        job.eventually("a shot", || job.stderr().contains("/12 shots").then_some(()));
        imaging.sandbox.black_out(job).failure();
    }
    imaging.assert_right(imaging.start("--ranks 4 --data data --resume", "./rtm --team 2"));
}

#[test]
fn threads_make_the_sequential_image() {
    let imaging = Imaging::new();
    imaging.assert_right(imaging.start("--nodes 3", "./rtm_threads --threads 5 --team 3"));
}

#[test]
fn threads_make_the_same_image_whichever_machine_but_main_s_is_killed() {
    let imaging = Imaging::new();
    for machine in 1..MACHINES {
        imaging.assert_survives(machine, "", "./rtm_threads --threads 6 --team 2");
    }
}
