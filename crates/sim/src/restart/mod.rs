//! One seed of `--on-failure restart`: wardens run a program to its end, while their machines fail.
//!
//! The wardens' agreement, state, initiator and member are the real ones, and so are the nodes and workers of each
//! incarnation, which is a [`World`](crate::World). A `fleet` of machines gives them what they ask of a driver (`term`) and of a `host`,
//! and they share `files`. The `faults` and `outages` are aimed at the steps of checkpoints and restarts, and the `judge` sees what is saved and what is shown.

mod changes;
mod faults;
mod files;
mod fleet;
mod host;
mod judge;
mod links;
mod outages;
mod pressure;
mod term;

use crate::program::{RandomProgram, Task, Thread};
use crate::trial::{draw_setup, draw_workers};
use crate::{Dice, Main, Setup, Tally, Trial, trace};
pub use faults::Harm;
use files::Recorder;
use fleet::Fleet;
use host::Machinery;
use lockclock_protocol::Limits;
use lockclock_protocol::job::{Consistency, Ending, Mode, Regime};
use lockclock_protocol::node::STRANDED_PATIENCE;
use lockclock_protocol::racks::Racks;
use lockclock_protocol::restart::Showing;
use lockclock_protocol::restart::{self, Driver, Peer};
use std::cell::RefCell;
use std::num::NonZeroU16;
use std::rc::Rc;
use std::task::{Context, Waker};
use std::time::Duration;
use term::Term;

/// Failure timeouts without a fault and without any call returning, after which a job has hung.
const TIMEOUTS_TO_HANG: u32 = 30;
/// The same, after which wardens that have lost their majority are given up.
const TIMEOUTS_TO_GIVE_UP: u32 = 3;

/// What befalls a story's job, though a random one seldom meets it.
#[derive(Clone, Copy, PartialEq)]
pub enum Twist {
    /// Nothing fails, but word of the program's end takes two failure timeouts to get from node to node.
    SlowEnd,
    /// The job has two machines, and the first node to learn of the end is killed before it can tell the other.
    KillAtEnd,
    /// Among the usual faults, most machines have no memory to spare, and give up every copy that they can.
    Shortage,
    /// Among the usual faults, this one of four machines has no memory to spare once the first incarnation has ended.
    Crowded(u16),
    /// Among the usual faults, the job has named no mode. Many checkpoints are put off, and memory is often short.
    Unnamed,
    /// Among the usual faults, machines are often crowded, attempts are hastened, and there is little room to go back.
    Pressed {
        /// Whether the job has named `restart`.
        is_named: bool,
    },
    /// Among the usual faults, drafts take several rounds, and one of four machines after another has no room for any of a checkpoint.
    Rounds,
    /// Among the usual faults, many checkpoints are put off, and the machines have room for only a few records and lines of output.
    Cramped {
        /// Whether the job has named `restart`.
        is_named: bool,
    },
    /// SIGTERM comes during a checkpoint whose pieces never arrive.
    Stuck,
    /// A commit reaches only the leader, which then crashes before it has told the next incarnation anything.
    LoneCommit,
    /// The fourth of five machines is cut off and dropped, and the fifth crashes before any share has been copied again.
    SecondLoss,
    /// One of twelve machines in four racks crashes. Once the job has gone back, so does a whole rack.
    RackLoss,
    /// The first so many of five machines are drained at once.
    Drain(u16),
    /// The first of five is drained, and comes back.
    Return,
    /// It is drained, and proves to have files that the job needs.
    Indispensable,
    /// The last so many of five are starved, and the others wait for them.
    Starved(u16),
    /// The last of five is, and they do not.
    StarvedAlone,
    /// The first of five is shut down, in a job with `--data`.
    Shutdown,
    /// The last of five is small, and runs out of memory.
    Undersized,
    /// The first two of five die together.
    DoubleLoss(Fallback),
    /// One of three machines crashes and comes back as a spare. Then this harm comes to one of the two members.
    AfterReturn(Harm),
}

/// What is left to a job that loses every copy of a share.
#[derive(Clone, Copy, PartialEq)]
pub enum Fallback {
    /// It has `--data`, on a disk that all can read.
    Disk,
    /// It has written nothing.
    Start,
    /// Neither.
    None,
}

impl Twist {
    /// Whether it is one of the [`changes`], which come with no other fault.
    fn is_change(self) -> bool {
        matches!(
            self,
            Self::Drain(_)
                | Self::Return
                | Self::Indispensable
                | Self::Starved(_)
                | Self::StarvedAlone
                | Self::Shutdown
                | Self::Undersized
                | Self::DoubleLoss(_)
        )
    }
}

/// All that is fixed about a seed's job.
struct Plan {
    /// With every machine, and the copies of a checkpoint.
    setup: Setup,
    /// Gives the same each time, as it is before it has run.
    program: Box<dyn Fn() -> Main>,
    every: Duration,
    has_data: bool,
    has_head: bool,
    /// The most that a note usually takes, and that a warden's thread is kept waiting.
    lag: Duration,
    /// Connections that are much slower than that, in a hundred.
    slow_links: u32,
    /// Steps of a checkpoint that meet an obstacle, in a hundred.
    obstacles: u32,
    /// Of each machine, as its warden finds it.
    size: u64,
    hosts: Vec<String>,
    twist: Option<Twist>,
}

/// A warden's threads.
#[derive(Default)]
struct Threads {
    /// Which warden's, and the last incarnation that it has served in.
    served: Option<(Peer, u32)>,
    member: Option<Task>,
    initiator: Option<Task>,
    writer: Option<Task>,
}

struct Run {
    plan: Rc<Plan>,
    fleet: Rc<RefCell<Fleet>>,
    threads: Vec<Threads>,
}

impl Plan {
    /// Whether the twist is all that befalls the job, and comes as its program ends.
    fn twists_the_end(&self) -> bool {
        matches!(self.twist, Some(Twist::SlowEnd | Twist::KillAtEnd))
    }

    fn lacks_memory(&self) -> bool {
        matches!(self.twist, Some(Twist::Shortage | Twist::Crowded(_))) || self.is_pressed()
    }

    fn is_pressed(&self) -> bool {
        matches!(self.twist, Some(Twist::Pressed { .. }))
    }

    fn crowds(&self, peer: Peer) -> bool {
        self.twist == Some(Twist::Crowded(peer.machine))
    }

    fn draw(mut setup: Setup, program: Box<dyn Fn() -> Main>, dice: &mut Dice) -> Self {
        (setup.job.regime, setup.mortal) = (Regime::RunAhead, false);
        let (weather, lag) = (&setup.weather, Duration::from_micros(dice.pick(&[0, 100, 1000, 10_000])));
        let hop = weather.latency + weather.jitter + weather.ring + weather.batch;
        let straggle = weather.straggle * (weather.stragglers + weather.loss + weather.jams as u32 / 3) / 30;
        let plan = Self {
            every: (hop + straggle) * dice.pick(&[10, 30, 100, 300]),
            hosts: (0..setup.job.machines).map(|machine| format!("m{machine}")).collect(),
            has_data: dice.chance(30),
            has_head: dice.chance(50),
            slow_links: dice.pick(&[0, 25, 100]),
            obstacles: dice.pick(&[0, 0, 5]),
            size: 4 << 30,
            twist: None,
            setup,
            program,
            lag,
        };
        let Self { setup, every, has_data, has_head, .. } = &plan;
        tracing::info!(?every, has_data, has_head, ?lag, "{setup:?}");
        plan
    }
}

/// Runs a random program, which begins with reductions or depots if the trial is of those.
pub fn run(limits: Limits, signals: u32, trial: Trial, mut dice: Dice) -> Tally {
    let (workers, seed) = (draw_workers(&mut dice), dice.roll(0..=u64::MAX));
    let mut setup = draw_setup(workers, Trial::Restarts, limits, &mut dice);
    setup.signals = signals;
    setup.job.mode = dice.pick(&[Mode::Threads, Mode::Ranks(workers)]);
    if trial == Trial::Depots {
        setup.job.consistency = Consistency::Release;
    }
    let mode = setup.job.mode;
    let draw = move || {
        let mut program =
            RandomProgram::draw(mode, workers, &mut Dice::new(seed)).with_discards().without_regions();
        match trial {
            Trial::Reductions => program.begin_with_reductions(limits, false),
            Trial::Depots => program.begin_with_depots(),
            _ => {}
        }
        Rc::new(program)
    };
    setup.unshareable = draw().draw_pages(&mut dice);
    let program = move || {
        let program = draw();
        Box::new(move |thread| Some(program.clone().task(thread))) as Main
    };
    play(Plan::draw(setup, Box::new(program), &mut dice), dice)
}

/// Runs a program of two threads, on the machines and with the faults that a seed stands for.
///
/// # Panics
/// As [`run`](crate::run).
pub fn run_restarting(seed: u64, program: fn(Thread) -> Task) -> Tally {
    run_twisted(seed, None, program)
}

/// The same, with a twist.
///
/// # Panics
/// As [`run`](crate::run).
pub fn run_twisted(seed: u64, twist: Option<Twist>, program: fn(Thread) -> Task) -> Tally {
    run_under(Consistency::Release, seed, twist, program)
}

/// The same, under any consistency.
///
/// # Panics
/// As [`run`](crate::run).
pub fn run_under(
    consistency: Consistency,
    seed: u64,
    twist: Option<Twist>,
    program: fn(Thread) -> Task,
) -> Tally {
    let mut dice = Dice::new(seed);
    let mut setup = draw_setup(2, Trial::Restarts, Limits::USUAL, &mut dice);
    let job = &mut setup.job;
    (job.mode, job.consistency, job.count_main) = (Mode::Threads, consistency, true);
    job.workers_per_node = NonZeroU16::MIN;
    if twist == Some(Twist::KillAtEnd) {
        (job.machines, job.nodes_per_host, job.copies) = (2, 1, 2);
    }
    if twist == Some(Twist::SecondLoss) || twist.is_some_and(Twist::is_change) {
        (job.machines, job.copies) = (5, 2);
    }
    if twist == Some(Twist::RackLoss) {
        (job.machines, job.nodes_per_host, job.copies, job.racks) = (12, 1, 2, Racks::equal(12, 4));
    }
    if matches!(twist, Some(Twist::Crowded(_))) {
        (job.machines, job.copies) = (4, 2);
    }
    if matches!(twist, Some(Twist::Pressed { .. } | Twist::Rounds | Twist::Stuck)) {
        (job.machines, job.copies, job.limits.drafted_pages, job.limits.checkpoint_blocks) = (4, 2, 1, 1);
    }
    if twist == Some(Twist::Rounds) {
        (job.racks, job.limits.pages_closed_at_cut) = (Racks::default(), 1);
    }
    if matches!(twist, Some(Twist::AfterReturn(_))) {
        (job.machines, job.copies) = (3, 2);
    }
    let plan = Plan::draw(setup, Box::new(move || Box::new(move |thread| Some(program(thread)))), &mut dice);
    let plan = match twist {
        Some(twist) if twist.is_change() => {
            let (has_data, every) = (
                matches!(twist, Twist::Shutdown | Twist::DoubleLoss(Fallback::Disk)),
                plan.setup.job.failure_timeout / 2,
            );
            Plan { has_data, every, has_head: true, ..plan }
        }
        Some(Twist::Unnamed) => Plan { has_data: false, obstacles: 10, ..plan },
        Some(Twist::Cramped { .. }) => {
            Plan { has_data: false, obstacles: dice.pick(&[0, 5, 20]), size: dice.pick(&[256, 2048]), ..plan }
        }
        Some(Twist::Pressed { is_named }) => Plan { has_data: plan.has_data && is_named, ..plan },
        Some(Twist::Rounds) => Plan { has_data: false, ..plan },
        Some(Twist::Stuck) => Plan { has_data: true, obstacles: 0, every: Duration::from_secs(1), ..plan },
        _ => plan,
    };
    play(Plan { twist, ..plan }, dice)
}

fn play(plan: Plan, dice: Dice) -> Tally {
    let (threads, plan) = (plan.hosts.iter().map(|_| Threads::default()).collect(), Rc::new(plan));
    let mut run = Run { fleet: Rc::new(RefCell::new(Fleet::new(plan.clone(), dice))), plan, threads };
    loop {
        let ending = run.await_ending();
        let mut fleet = run.fleet.borrow_mut();
        fleet.check_loss();
        fleet.check_promptness(ending.as_ref());
        if !fleet.may_resume(ending.as_ref()) {
            return fleet.verdict(ending);
        }
        // The wardens that have seen the end write down what they know of the output.
        let Fleet { wardens, disks, .. } = &mut *fleet;
        for (warden, disk) in wardens.iter().zip(disks) {
            if let Some(state) = warden.as_ref().map(|it| &it.state)
                && let showing @ Showing::Settled(_) = state.showing()
            {
                (disk.shown, disk.showing) = (state.agreement.shown(), showing);
            }
        }
        fleet.black_out();
        fleet.print_from = fleet::asks_for_count(ending.as_ref()).then(|| fleet.judge.count_shown());
    }
}

impl Run {
    /// Runs until a warden knows how the job has ended, or too few of them are left.
    fn await_ending(&mut self) -> Option<Ending> {
        let timeout = self.plan.setup.job.failure_timeout;
        loop {
            let woken = self.fleet.borrow_mut().step();
            woken.into_iter().for_each(|machine| self.poll(machine));
            woken.into_iter().for_each(|machine| self.fleet.borrow_mut().let_go(machine));
            let fleet = self.fleet.borrow();
            if let Some(ending) =
                woken.and_then(|machine| fleet.wardens[machine].as_ref()?.state.agreement.ending())
            {
                return Some(ending.clone());
            }
            if fleet.stalled_for() > timeout * TIMEOUTS_TO_GIVE_UP && !fleet.has_majority() {
                return None;
            }
            let patience = timeout * TIMEOUTS_TO_HANG + STRANDED_PATIENCE * fleet.has_waited.into();
            assert!(fleet.stalled_for() < patience, "the job hangs{}", fleet.describe());
        }
    }

    /// Runs a warden's threads for as long as they change anything.
    fn poll(&mut self, machine: usize) {
        let (threads, context) = (&mut self.threads[machine], &mut Context::from_waker(Waker::noop()));
        let Some(me) = self.fleet.borrow().wardens[machine].as_ref().map(|warden| warden.me) else { return };
        if threads.served.is_some_and(|(peer, _)| peer != me) {
            *threads = Threads::default();
        }
        loop {
            trace::set_actor(trace::Actor::Warden(me.machine));
            let changes = self.fleet.borrow().changes;
            threads.initiator.take_if(|thread| thread.as_mut().poll(context).is_ready());
            threads.writer.take_if(|thread| thread.as_mut().poll(context).is_ready());
            threads.member.take_if(|thread| thread.as_mut().poll(context).is_ready());
            let term = Term::current(&self.plan, &self.fleet, me);
            let is_new = |term: &Term| threads.served != Some((me, term.incarnation().number));
            if let Some(term) = term.filter(|term| threads.member.is_none() && is_new(term)) {
                *threads = Threads::start(term);
            } else if self.fleet.borrow().changes == changes {
                return;
            }
        }
    }
}

impl Threads {
    fn start(term: Term) -> Self {
        let (served, place) =
            ((term.me(), term.incarnation().number), term.incarnation().place_of(term.me()));
        tracing::info!("{:?}", term.incarnation());
        term.fleet().judge.enter(term.incarnation());
        let initiator = term.clone();
        let conduct = async move { _ = restart::conduct(&initiator).await };
        let recorder = Rc::new(Recorder::default());
        let write = recorder.clone().serve(term.clone());
        let serve = async move {
            restart::serve(&term, &mut Machinery::new(term.clone(), recorder)).await;
            term.fleet().stop_nodes(term.me(), term.incarnation());
            term.dawdle().await;
            let is_short = (term.plan.twist == Some(Twist::Shortage) || term.plan.is_pressed())
                && term.fleet().dice.chance(70);
            let room = if is_short || term.plan.crowds(term.me()) { 0 } else { u64::MAX };
            term.fleet().with(term.me(), |state, now| state.vote(term.incarnation(), room, now));
        };
        Self {
            served: Some(served),
            member: place.map(|_| Box::pin(serve) as _),
            writer: place.map(|_| Box::pin(async move { _ = write.await }) as _),
            initiator: (place == Some(0)).then(|| Box::pin(conduct) as _),
        }
    }
}
