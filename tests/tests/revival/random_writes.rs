//! Threads change files at random while their machines are killed and frozen, with and without another program beside them.

use super::*;
use std::io::Write;
use std::os::unix::fs::FileExt;

/// As in `random_writes.c`.
const STRIPE: u64 = 3000;
const GAP: u64 = 16;
const STRIPES: u64 = 12;
const MARK: &[u8] = b"! a rival's\n";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    KillNode,
    KillWorker,
    KillMachine,
    FreezeMachine,
}

/// Processes that wake when this is dropped.
struct Stopped(Vec<u32>);

impl Drop for Stopped {
    fn drop(&mut self) {
        self.0.iter().for_each(|&pid| signal(pid, Signal::CONT));
    }
}

struct Trial {
    play: Play,
    dice: fastrand::Rng,
    frozen: Vec<Stopped>,
}

fn seeds(count: u64) -> impl Iterator<Item = u64> {
    let first = lockclock_tests::seed();
    (0..count).map(move |it| first.wrapping_add(it)).inspect(|seed| println!("seed {seed}"))
}

fn length(sandbox: &Sandbox, name: &str) -> u64 {
    fs::metadata(sandbox.path(name)).unwrap().len()
}

fn pid(value: &Value) -> u32 {
    value.as_u64().unwrap() as u32
}

impl Trial {
    fn start(seed: u64, checkpoints: &str) -> Self {
        let sandbox = stage_of("tests/programs/random_writes.c");
        sandbox
            .shell(&format!("head -c {} /dev/zero | tee table >image; echo '!' >log", STRIPES * STRIPE))
            .finish()
            .success();
        let options = format!("--nodes 5 --on-failure restart --failure-timeout 4s {checkpoints}");
        let job = sandbox.start(&format!("run --name {} {options} -- ./relapses {seed}", sandbox.job_name()));
        await_words(&job, "at one");
        Self { play: Play { job, sandbox }, dice: fastrand::Rng::with_seed(seed), frozen: Vec::new() }
    }

    fn is_over(&self) -> bool {
        self.play.job.stderr().contains("cannot go back")
    }

    /// Waits until the threads have added some random amount to their log.
    fn let_it_work(&mut self) {
        let (mut left, mut last) = (self.dice.u64(50_000..500_000), u64::MAX);
        let Play { job, sandbox } = &self.play;
        job.eventually("more lines", || {
            let now = length(sandbox, "log");
            left = left.saturating_sub(now.saturating_sub(std::mem::replace(&mut last, now)));
            (left == 0 || self.is_over()).then_some(())
        });
    }

    /// The nodes that have workers in the present incarnation.
    fn busy_nodes(&self) -> Vec<Value> {
        let restarts = self.play.job.stderr().matches("going back to").count();
        self.play.job.eventually("the job's status", || {
            let status = self.play.sandbox.status().filter(|it| it["restart"]["restarts"] == restarts)?;
            let nodes = status["nodes"]
                .as_array()?
                .iter()
                .filter(|it| it["workers"][0].is_u64() && it["pid"].is_u64());
            Some(Vec::from_iter(nodes.cloned())).filter(|it| it.len() > 1)
        })
    }

    /// Returns once the job has begun to go back, or has stopped.
    fn strike(&mut self, fault: Fault, nodes: &[Value]) {
        let (node, restarts) =
            (self.dice.choice(nodes).unwrap(), self.play.job.stderr().matches(" back to ").count());
        let workers = Vec::from_iter(node["workers"].as_array().unwrap().iter().map(pid));
        let machine =
            [workers.clone(), vec![pid(&node["pid"]), warden(&serde_json::json!({ "nodes": [node] }), 0)]]
                .concat();
        println!("{fault:?} of {machine:?}");
        match fault {
            Fault::KillNode => signal(pid(&node["pid"]), Signal::KILL),
            Fault::KillWorker => signal(workers[0], Signal::KILL),
            Fault::KillMachine => signal(*machine.last().unwrap(), Signal::KILL),
            Fault::FreezeMachine => {
                machine.iter().for_each(|&it| signal(it, Signal::STOP));
                self.frozen.push(Stopped(machine));
            }
        }
        self.play.await_times(" back to ", restarts + 1);
    }

    fn suffer(&mut self, fault: Fault) {
        let nodes = self.busy_nodes();
        self.strike(fault, &nodes);
        self.let_it_work();
        self.frozen.clear();
    }

    fn any_fault(&mut self) -> Fault {
        self.dice.choice([Fault::KillNode, Fault::KillWorker, Fault::KillMachine]).unwrap()
    }
}

#[test]
fn a_job_that_is_alone_never_stops() {
    for seed in seeds(2) {
        let mut trial = Trial::start(seed, [NEVER, "--checkpoint-every 300ms"][seed as usize % 2]);
        let mut faults = [Fault::KillNode, Fault::KillWorker, Fault::KillMachine, Fault::FreezeMachine];
        trial.dice.shuffle(&mut faults);
        trial.let_it_work();
        for fault in faults {
            trial.suffer(fault);
            assert!(!trial.is_over(), "{}", trial.play.job.stderr());
        }
        trial.play.assert_right();
    }
}

/// The job stands still while the other writes, since no file system can compare and write.
#[test]
fn a_rivals_changed_byte_is_never_gone() {
    for seed in seeds(6) {
        let (name, is_in_gap) = [
            ("table", false),
            ("table", true),
            ("log", false),
            ("image", false),
            ("image", true),
            ("header", false),
        ][seed as usize % 6];
        // Only where the job never writes can it go on from a checkpoint that has the rival's bytes.
        let is_apart = is_in_gap || name == "log";
        let mut trial = Trial::start(seed, if is_apart && seed / 6 % 2 == 0 { OFTEN } else { NEVER });
        trial.let_it_work();
        let nodes = trial.busy_nodes();
        let workers =
            Stopped(nodes.iter().flat_map(|it| it["workers"].as_array().unwrap()).map(pid).collect());
        workers.0.iter().for_each(|&it| signal(it, Signal::STOP));
        eventually("the workers to stand still", || {
            workers.0.iter().all(|&it| has_only_stopped_threads(it)).then_some(())
        });
        let mut file = fs::File::options()
            .write(true)
            .append(name == "log")
            .open(trial.play.sandbox.path(name))
            .unwrap();
        let stripe = if name == "header" { 0 } else { trial.dice.u64(..STRIPES) * STRIPE };
        let offset = stripe + if is_in_gap { STRIPE - GAP } else { trial.dice.u64(..STRIPE - 2 * GAP) };
        if name == "log" { file.write_all(MARK) } else { file.write_all_at(MARK, offset) }.unwrap();
        if is_apart {
            drop(workers);
            trial.let_it_work();
            let fault = if seed % 6 == 1 { Fault::FreezeMachine } else { trial.any_fault() };
            trial.suffer(fault);
        } else {
            // The job would write over them itself. Its wardens kill the workers as they are.
            let fault = trial.any_fault();
            trial.strike(fault, &nodes);
            trial.let_it_work();
        }
        trial.play.open("one");
        let Play { job, sandbox } = trial.play;
        let finished = job.finish();
        let has_stopped =
            finished.status.code() == Some(70) && finished.stderr.contains("another program has");
        assert!(has_stopped || is_apart && finished.status.success(), "{finished:?}");
        let now = fs::read(sandbox.path(name)).unwrap();
        assert!(now.windows(MARK.len()).any(|it| it == MARK), "{finished:?}");
    }
}
