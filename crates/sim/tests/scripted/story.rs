//! The means to tell a story: a still network, workers that do as they are told, and data placed at will.

use lockclock_memory::{Address, BLOCK_PAGES, Block, PAGE_SIZE, Page};
use lockclock_protocol::call::{Answer, Barrier, Call, Question};
use lockclock_protocol::job::{Consistency, Job, Mode, OnFailure, SHARED_BASE};
use lockclock_protocol::membership::STRANDED_PATIENCE;
use lockclock_protocol::node::engine::Counters;
use lockclock_protocol::race::OnRace;
use lockclock_protocol::types::view::View;
use lockclock_protocol::{LockId, Machine, ShardId, WorkerId};
use lockclock_sim::program::{Patience, Thread};
use lockclock_sim::{Dice, Setup, Weather, World};
use std::cell::Cell;
use std::num::NonZeroU16;
use std::rc::Rc;
use std::time::Duration;

pub const TIMEOUT: Duration = Duration::from_secs(1);
/// Long enough for every message to arrive that can, and too short for anyone to be suspected.
const MOMENT: Duration = Duration::from_millis(30);

/// Unless adjusted, each machine has one node, and worker `w` runs on machine `w % machines`.
/// The oracle watches throughout.
pub struct Story {
    pub world: World,
}

/// What a worker was told to do, and in time its result.
pub struct Errand<T>(u32, Rc<Cell<Option<T>>>);

impl Story {
    /// A job of two copies, whose workers may die.
    pub fn new(machines: u16, ranks: u32) -> Self {
        Self::with(machines, ranks, |_| {})
    }

    /// The same where no lock is written back but by the rule that the story is about.
    pub fn under_entry(machines: u16, ranks: u32) -> Self {
        Self::with(machines, ranks, |setup| setup.job.consistency = Consistency::Entry)
    }

    /// Five machines with two workers each, in order.
    pub fn in_pairs(on_failure: OnFailure) -> Self {
        Self::in_pairs_with(on_failure, |_| {})
    }

    pub fn in_pairs_with(on_failure: OnFailure, adjust: impl FnOnce(&mut Setup)) -> Self {
        Self::with(5, 10, |setup| {
            setup.job.workers_per_node = NonZeroU16::new(2).expect("it is not zero");
            (setup.job.regime, setup.mortal) = (on_failure.into(), on_failure == OnFailure::Continue);
            adjust(setup);
        })
    }

    pub fn with(machines: u16, ranks: u32, adjust: impl FnOnce(&mut Setup)) -> Self {
        let mut setup = Self::setup(machines, ranks);
        adjust(&mut setup);
        Self::formed(World::new(setup, Dice::new(0), Box::new(|_| None)), ranks)
    }

    pub fn formed(world: World, ranks: u32) -> Self {
        let mut story = Self { world };
        story.until("the job forms", |world| world.workers().count() == ranks as usize && world.is_healthy());
        story
    }

    pub fn setup(machines: u16, ranks: u32) -> Setup {
        let job = Job {
            machines,
            nodes_per_host: 1,
            workers_per_node: NonZeroU16::MIN,
            count_main: true,
            copies: 2,
            mode: Mode::Ranks(ranks),
            consistency: Consistency::Release,
            regime: OnFailure::Continue.into(),
            failure_timeout: TIMEOUT,
            memory: 1 << 36,
            cache: None,
            limits: lockclock_protocol::Limits { neighbourhood_bits: 0, ..Default::default() },
            racks: Default::default(),
            crews: Default::default(),
        };
        Setup {
            job,
            weather: Weather::STILL,
            packet_limit: 1400,
            room: usize::MAX,
            shortages: 0,
            signals: 0,
            unshareable: Vec::new(),
            mortal: true,
            races: OnRace::Stop,
        }
    }

    pub fn until(&mut self, what: &str, done: impl FnMut(&World) -> bool) {
        assert!(
            self.world.run_until(TIMEOUT * 20, done),
            "waited in vain until {what}{}",
            self.world.describe()
        );
    }

    pub fn settle(&mut self) {
        self.world.run_for(MOMENT);
    }

    /// One of the counters, summed over the nodes.
    pub fn total(&self, counter: impl Fn(&Counters) -> u64) -> u64 {
        self.world
            .nodes()
            .filter_map(|(_, node)| node.engine())
            .map(|engine| counter(engine.counters()))
            .sum()
    }

    pub fn view(&self) -> &View {
        self.world
            .nodes()
            .filter_map(|(_, node)| node.view())
            .max_by_key(|view| view.epoch)
            .expect("it is formed")
    }

    /// The machines that keep a shard, the primary's first.
    pub fn chain_of(&self, shard: ShardId) -> Vec<u16> {
        self.view().chain(shard).copies.iter().map(|copy| self.world.job().slot_of(copy.node).0).collect()
    }

    /// The start of a block whose chain starts with these machines.
    pub fn page_at(&self, chain: &[u16]) -> Address {
        let mut blocks = (SHARED_BASE.page().block().0..).take(10_000).map(Block);
        let block = blocks.find(|&block| self.chain_of(self.view().shard_of_block(block)).starts_with(chain));
        Page(block.expect("some shard has that chain").0 * BLOCK_PAGES).start()
    }

    /// A lock whose chain starts with these machines. It lies in the second half of the page that starts at `page`.
    pub fn lock_at(&self, chain: &[u16], page: Address) -> LockId {
        let mut locks =
            (PAGE_SIZE / 2..PAGE_SIZE).step_by(8).map(|offset| LockId(after(page, offset as u64)));
        let lock = locks.find(|&lock| self.chain_of(self.view().shard_of_lock(lock)).starts_with(chain));
        lock.expect("some shard has that chain")
    }

    /// Sets a worker going, and lets no time pass.
    pub fn starts<T: 'static>(
        &mut self,
        worker: u32,
        task: impl AsyncFnOnce(Thread) -> T + 'static,
    ) -> Errand<T> {
        let result = Rc::new(Cell::new(None));
        let errand = Errand(worker, result.clone());
        self.world
            .assign(WorkerId(worker), |thread| Box::pin(async move { result.set(Some(task(thread).await)) }));
        errand
    }

    /// Sets a worker going, and checks that it has to wait.
    pub fn blocks<T: 'static>(
        &mut self,
        worker: u32,
        task: impl AsyncFnOnce(Thread) -> T + 'static,
    ) -> Errand<T> {
        let errand = self.starts(worker, task);
        self.settle();
        assert!(!self.is_done(&errand), "worker {worker} should have had to wait");
        errand
    }

    pub fn is_done<T>(&self, errand: &Errand<T>) -> bool {
        self.world.is_idle(WorkerId(errand.0))
    }

    pub fn has_no_result<T>(&self, errand: &Errand<T>) -> bool {
        errand.1.take().is_none()
    }

    pub fn finishes<T>(&mut self, Errand(worker, result): Errand<T>) -> T {
        self.until(&format!("worker {worker} is done"), |world| world.is_idle(WorkerId(worker)));
        result.take().expect("it is done")
    }

    pub fn does<T: 'static>(&mut self, worker: u32, task: impl AsyncFnOnce(Thread) -> T + 'static) -> T {
        let errand = self.starts(worker, task);
        self.finishes(errand)
    }

    /// A whole section that stores a number.
    pub fn writes(&mut self, worker: u32, lock: LockId, at: Address, value: u64) {
        self.does(worker, async move |t| write(&t, lock, at, value).await);
    }

    /// A whole section that loads a number.
    pub fn reads(&mut self, worker: u32, lock: LockId, at: Address) -> u64 {
        self.does(worker, async move |t| read(&t, lock, at).await)
    }

    /// A store outside any section.
    pub fn sets(&mut self, worker: u32, at: Address, value: u64) {
        self.does(worker, async move |t| t.set(at, value).await);
    }

    /// A worker marks a page as scratch.
    pub fn marks(&mut self, worker: u32, page: Address) {
        let mark = Question::MarkScratch(page.page()..page.page().next());
        self.does(worker, async move |t| t.just(Call::Ask(mark)).await);
    }

    /// A load outside any section.
    pub fn gets(&mut self, worker: u32, at: Address) -> u64 {
        self.does(worker, async move |t| t.get(at).await)
    }

    /// These workers of one node meet until they have a seat.
    pub fn seat(&mut self, workers: &[u32]) {
        self.meet(workers);
        self.meet_on_seat(workers);
    }

    /// These workers meet, and must do so without the registry.
    pub fn meet_on_seat(&mut self, workers: &[u32]) {
        let before = self.world.tally().meetings;
        self.meet(workers);
        assert_eq!(self.world.tally().meetings, before + 1, "{workers:?} did not meet on a seat");
    }

    /// These workers meet at a barrier of their own.
    pub fn meet(&mut self, workers: &[u32]) {
        self.meet_at(barrier_of(workers), workers);
    }

    pub fn meet_at(&mut self, barrier: Barrier, workers: &[u32]) {
        let arrive = async move |t: Thread| t.ask(Question::Barrier(barrier)).await;
        let errands: Vec<_> = workers.iter().map(|&worker| self.starts(worker, arrive)).collect();
        errands.into_iter().for_each(|errand| assert!(self.finishes(errand).is_ok()));
    }

    /// These workers meet after the first of them has used a lock of its own. So every saved write is then shown.
    pub fn meet_with_round(&mut self, workers: &[u32]) {
        let own = LockId(after(SHARED_BASE, (1 << 35) + 8 * u64::from(workers[0])));
        self.does(workers[0], async move |t| {
            t.lock(own).await;
            t.unlock(own).await;
        });
        self.meet_afresh(workers);
    }

    /// These workers meet at a barrier that is new, so they have neither a seat nor a mesh.
    pub fn meet_afresh(&mut self, workers: &[u32]) {
        let (address, instance) = (Address(u64::MAX), self.world.tally().barriers);
        self.meet_at(Barrier::At { address, count: workers.len() as u32, instance }, workers);
    }

    /// A worker waits until it is told that another has died.
    pub fn mourns(&mut self, worker: u32, dead: u32) {
        self.does(worker, async move |t| {
            while t.call(Call::Alive(WorkerId(dead)), Patience::Endless).await != Ok(Answer::Alive(false)) {
                t.compute(MOMENT).await;
            }
        });
    }

    pub fn cut(&mut self, from: u16, to: u16) {
        self.world.cut(Machine(from), Machine(to));
    }

    pub fn crash(&mut self, machine: u16) {
        self.world.crash(Machine(machine));
    }

    /// Why the job stopped.
    pub fn stops(&mut self) -> String {
        // Silent machines that have the last copies are first waited for.
        self.world.run_until(STRANDED_PATIENCE, |world| world.ending().is_some());
        self.until("the job stops", |world| world.ending().is_some());
        let ending = self.world.ending().expect("it has stopped");
        assert_ne!(ending.status, 0);
        ending.reason.clone().expect("a job that stops says why")
    }
}

pub fn after(start: Address, offset: u64) -> Address {
    Address(start.0 + offset)
}

/// The barrier of just these workers.
pub fn barrier_of(workers: &[u32]) -> Barrier {
    let members: u64 = workers.iter().map(|worker| 1 << worker).sum();
    Barrier::At { address: Address(members), count: workers.len() as u32, instance: 0 }
}

pub async fn write(t: &Thread, lock: LockId, at: Address, value: u64) {
    t.lock(lock).await;
    t.set(at, value).await;
    t.unlock(lock).await;
}

pub async fn read(t: &Thread, lock: LockId, at: Address) -> u64 {
    t.lock(lock).await;
    let value = t.get(at).await;
    t.unlock(lock).await;
    value
}
