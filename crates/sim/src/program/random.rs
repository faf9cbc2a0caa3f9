//! A random program: stages that all workers go through in the same order, so that it cannot deadlock.

use super::arena::Arena;
use super::bulletin::Bulletin;
use super::cascade::Cascade;
use super::churn::Churn;
use super::depots::Depots;
use super::grid::Grid;
use super::ledger::Ledger;
use super::mix::{Habits, Mix};
use super::pot::Pot;
use super::reductions::Reductions;
use super::rota::Rota;
use super::scramble::Scramble;
use super::shots::Shots;
use super::stack::Stack;
use super::steps::Steps;
use super::team::Team;
use super::{Patience, Task, Thread};
use crate::Dice;
use lockclock_memory::{Address, Page};
use lockclock_protocol::call::{Barrier, Call, Question, Start};
use lockclock_protocol::job::Mode;
use lockclock_protocol::{CondId, Limits, LockId, WorkerId};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

/// Barriers after which a worker has closed a page that does not change.
const IDLE_BARRIERS: u32 = 18;

/// What every worker of one job runs.
pub struct RandomProgram {
    seed: u64,
    mode: Mode,
    workers: u32,
    arena: Arena,
    habits: Habits,
    stages: Vec<Stage>,
    /// The barrier of all workers.
    everyone: Barrier,
    /// No worker is in two.
    teams: Vec<Team>,
}

#[derive(Debug)]
enum Stage {
    /// This many random moves.
    Mix(u64),
    Barrier,
    TeamBarrier,
    /// Each worker marks its slab as scratch or, with this chance in a hundred, all memory.
    Marks(u32),
    Queue(Queue),
    /// Each worker rewrites its slab, barrier after barrier, and in the rounds marked reads from another's.
    Stencil(Vec<bool>),
    /// The same, but nearly every store is of the value that was there.
    Calm(Vec<bool>),
    Pot(Pot),
    /// These teams step at the same time, and all other workers watch the first.
    Steps(Vec<Steps>),
    Scramble(Scramble),
    Grid(Grid),
    Cascade(Cascade),
    Churn(Churn),
    Bulletin(Bulletin),
    Rota(Rota),
    Shots(Shots),
    Stack(Stack),
    Reductions(Box<Reductions>),
    Ledger(Ledger),
    Depots(Depots),
}

impl Stage {
    fn steps(&self) -> &[Steps] {
        if let Self::Steps(teams) = self { teams } else { &[] }
    }
}

/// Items that are only a count, with as many producers as consumers.
#[derive(Debug)]
struct Queue {
    lock: LockId,
    /// The count of items. It is also the condition variable's address.
    count: Address,
    producers: Vec<WorkerId>,
    consumers: Vec<WorkerId>,
}

impl RandomProgram {
    /// A program for this many ranks, or threads with `main` among them.
    pub fn draw(mode: Mode, workers: u32, dice: &mut Dice) -> Self {
        let mut arena = Arena::draw(workers, dice);
        let mut ids: Vec<_> = (0..workers).map(WorkerId).collect();
        let mut counted = |count| Barrier::At { address: arena.word(), count, instance: 1 };
        let everyone = if mode == Mode::Threads || dice.chance(20) { counted(workers) } else { Barrier::All };
        dice.shuffle(&mut ids);
        let members = if dice.chance(40) { dice.roll(1..=workers.into()) as u32 } else { 0 };
        let team = Team::new(&ids[..members as usize], &mut arena);
        let mut teams = Vec::from_iter((members > 0).then_some(team));

        let mut stages = vec![Stage::TeamBarrier];
        let kinds: Vec<u8> = (0..5).filter(|_| dice.chance(50)).collect();
        let (most_stages, longest) = dice.pick(&[(6, [5, 20, 60]), (6, [5, 20, 60]), (20, [1, 4, 10])]);
        for _ in 0..dice.roll(1..=most_stages) {
            let most = dice.pick(&longest);
            stages.push(Stage::Mix(dice.roll(1..=most)));
            stages.extend(dice.any(&kinds).map(|kind| match kind {
                0 => Stage::Barrier,
                1 => Stage::TeamBarrier,
                2 => Stage::Queue(Queue::draw(&mut arena, &mut ids, dice)),
                3 => Stage::Pot(Pot::draw(&mut arena, dice)),
                _ => Stage::Stencil((0..dice.roll(2..=12)).map(|_| dice.chance(25)).collect()),
            }));
        }
        let (habits, seed) = (Habits::draw(dice), dice.roll(0..=u64::MAX));
        let dice = &mut Dice::new(!seed);
        let mut add = |stage, dice: &mut Dice| stages.insert(1 + dice.index(stages.len()), stage);
        for _ in 0..dice.pick(&[0, 0, 0, 1, 2]) {
            let (members, barrier) =
                teams.first().map_or((&ids, everyone), |team| (&team.members, team.barrier));
            add(Stage::Steps(vec![Steps::draw(members.clone(), barrier, &mut arena, dice)]), dice);
        }
        if teams.is_empty() && workers >= 4 && dice.chance(30) {
            // Consecutive workers tend to share a node, and so a seat.
            if dice.chance(60) {
                ids.sort();
            }
            teams = Team::draw_several(&ids, &mut arena, dice);
            add(Stage::Steps(Steps::draw_abreast(&teams, &mut arena, dice)), dice);
        }
        if dice.chance(10) {
            add(Stage::Scramble(Scramble::draw(&arena, dice)), dice);
        }
        if dice.chance(15) {
            add(Stage::Calm((0..dice.roll(4..=16)).map(|_| dice.chance(20)).collect()), dice);
        }
        if dice.chance(40) {
            add(Stage::Grid(Grid::draw(workers, &mut arena, dice)), dice);
        }
        if dice.chance(20) {
            add(Stage::Rota(Rota::draw(workers, &mut arena, dice)), dice);
        }
        if dice.chance(20) {
            add(Stage::Bulletin(Bulletin::draw(workers, &mut arena, dice)), dice);
        }
        if dice.chance(15) {
            // First, since that is where most faults fall.
            stages.insert(1, Stage::Cascade(Cascade::draw(workers, &mut arena, dice)));
        }
        tracing::info!("{workers} workers, {stages:?}, {habits:?}, {teams:?}");
        Self { seed, mode, workers, arena, habits, stages, everyone, teams }
    }

    /// A program whose teams go their own ways. They keep to a node if that has `per_node` consecutive workers.
    pub fn draw_teams(mode: Mode, workers: u32, per_node: usize, dice: &mut Dice) -> Self {
        let mut arena = Arena::draw(workers, dice);
        let everyone = Barrier::At { address: arena.word(), count: workers, instance: 1 };
        let (ids, mut teams) = (Vec::from_iter((0..workers).map(WorkerId)), Vec::new());
        for neighbours in ids.chunks(per_node) {
            let members = neighbours.chunks(dice.roll(1..=per_node as u64).max(dice.pick(&[1, 2])) as usize);
            teams.extend(members.filter(|_| dice.chance(85)).map(|members| Team::new(members, &mut arena)));
        }
        let stages = vec![Stage::TeamBarrier, Stage::Shots(Shots::draw(&mut arena, dice))];
        let (habits, seed) = (Habits::draw(dice), dice.roll(0..=u64::MAX));
        tracing::info!("{workers} workers, {stages:?}, {habits:?}, {teams:?}");
        Self { seed, mode, workers, arena, habits, stages, everyone, teams }
    }

    /// Has all workers step before they do anything else, so that the faults fall there.
    pub fn begin_with_steps(&mut self, dice: &mut Dice) {
        let workers: Vec<_> = (0..self.workers).map(WorkerId).collect();
        for _ in 0..3 {
            let steps = Steps::draw(workers.clone(), self.everyone, &mut self.arena, dice);
            self.stages.insert(1, Stage::Steps(vec![steps]));
        }
    }

    /// Has all workers add to images before they do anything else.
    pub fn begin_with_stacks(&mut self, limits: &Limits, dice: &mut Dice) {
        self.stages.truncate(3);
        for _ in 0..dice.roll(1..=3) {
            let stack = Stack::draw(self.workers, limits, &mut self.arena, dice);
            tracing::info!("{stack:?}");
            self.stages.insert(1, Stage::Stack(stack));
        }
    }

    /// Has all workers keep ledgers before they do anything else.
    pub fn begin_with_ledgers(&mut self, dice: &mut Dice) {
        self.stages.truncate(3);
        for _ in 0..dice.roll(1..=2) {
            let ledger = Ledger::draw(&mut self.arena, dice);
            tracing::info!("{ledger:?}");
            self.stages.insert(1, Stage::Ledger(ledger));
        }
    }

    /// Has all workers stock depots before they do anything else.
    pub fn begin_with_depots(&mut self) {
        self.stages.truncate(2);
        let depots = Depots::draw(self.workers, &mut self.arena, &mut Dice::new(self.seed.rotate_left(8)));
        tracing::info!("{depots:?}");
        self.stages.insert(1, Stage::Depots(depots));
    }

    /// Has the workers post updates and reduce them before they do anything else. Their job must end with any of them.
    pub fn begin_with_reductions(&mut self, limits: Limits, may_stay: bool) {
        self.stages.truncate(2);
        let dice = &mut Dice::new(self.seed.rotate_left(16));
        let reductions = Reductions::draw(self.workers, limits, may_stay, &mut self.arena, dice);
        tracing::info!("{reductions:?}");
        self.stages.insert(1, Stage::Reductions(reductions.into()));
    }

    /// Has most programs begin by marking scratch memory, without which a job that outlives its workers owns no page.
    pub fn begin_with_marks(&mut self) {
        let dice = &mut Dice::new(self.seed);
        if dice.chance(75) {
            self.stages.insert(1, Stage::Marks(dice.pick(&[0, 0, 20, 100])));
        }
    }

    /// Has some programs discard pages, which a job with disks cannot.
    #[must_use]
    pub fn with_discards(mut self) -> Self {
        let dice = &mut Dice::new(self.seed.rotate_left(32));
        for _ in 0..dice.pick(&[0, 0, 0, 1, 2]) {
            let churn = Churn::draw(self.workers, &mut self.arena, dice);
            tracing::info!("{churn:?}");
            self.stages.insert(1 + dice.index(self.stages.len()), Stage::Churn(churn));
        }
        self
    }

    /// For a job that takes checkpoints, whose workers never stay at a barrier.
    #[must_use]
    pub fn without_regions(mut self) -> Self {
        for stage in &mut self.stages {
            if let Stage::Steps(teams) = stage {
                teams.iter_mut().for_each(|steps| steps.has_regions = false);
            }
        }
        self
    }

    /// None of its pages, or one or two.
    pub fn draw_pages(&self, dice: &mut Dice) -> Vec<Page> {
        let ranges: Vec<_> =
            self.arena.fields.iter().map(|field| &field.bytes).chain(&self.arena.slabs).collect();
        (0..dice.pick(&[0, 0, 1, 2])).map(|_| dice.pick(&ranges).start.page()).collect()
    }

    /// Whether it can end if a worker dies now. A barrier of some workers only notices the deaths of its users.
    pub fn bears_deaths(&self) -> bool {
        self.teams.iter().all(|team| team.has_met.get())
    }

    /// Makes it ready for another job on the same memory.
    pub fn begin_run(&self) {
        self.teams.iter().for_each(|team| team.has_met.set(false));
    }

    /// One worker's whole life.
    pub fn task(self: Rc<Self>, thread: Thread) -> Task {
        Box::pin(async move {
            let earlier_runs = thread.oracle.borrow().earlier_runs;
            let mut dice = Dice::new(self.seed ^ earlier_runs << 32 ^ u64::from(thread.id.0));
            let mut mix = Mix { thread: &thread, arena: &self.arena, habits: &self.habits, dice: &mut dice };
            if self.mode == Mode::Threads && thread.id == WorkerId(0) {
                return self.main(&mut mix).await;
            }
            _ = thread.ask(Question::Region { name: format!("r{}", mix.dice.index(2)), bytes: 100 }).await;
            if earlier_runs > 0 {
                for field in &self.arena.fields {
                    thread.load(field.bytes.clone()).await;
                }
            }
            self.work(&mut mix).await;
            if mix.dice.chance(15) {
                mix.leave_sections_open().await;
            }
            let value = if self.mode == Mode::Threads { u64::from(thread.id.0) + 7 } else { 0 };
            _ = thread.ask(Question::Leave { value }).await;
        })
    }

    async fn main(&self, mix: &mut Mix<'_>) {
        if mix.dice.chance(90) {
            _ = mix.thread.ask(Question::HandlesDeaths).await;
        }
        let is_burst = mix.dice.chance(50);
        for _ in 1..self.workers {
            if is_burst {
                mix.use_field().await;
            } else {
                mix.run(3).await;
            }
            _ = mix.thread.ask(Question::Spawn { start: Start { bytes: vec![1], place: None } }).await;
        }
        self.work(mix).await;
        for child in 1..self.workers {
            _ = mix.thread.ask(Question::Child(mix.thread.id, child - 1)).await;
            _ = mix.thread.ask(Question::Join(WorkerId(child))).await;
        }
        self.survey(mix).await;
        _ = mix.thread.ask(Question::End { status: 0, reason: None }).await;
    }

    async fn work(&self, mix: &mut Mix<'_>) {
        for stage in &self.stages {
            match stage {
                Stage::Mix(moves) => mix.run(*moves).await,
                Stage::Barrier => self.meet(mix, self.everyone).await,
                Stage::TeamBarrier => self.meet_team(mix).await,
                Stage::Marks(daring) => self.mark_scratch(mix, *daring).await,
                Stage::Queue(queue) if queue.producers.contains(&mix.thread.id) => queue.produce(mix).await,
                Stage::Queue(queue) if queue.consumers.contains(&mix.thread.id) => queue.consume(mix).await,
                Stage::Queue(_) => {}
                Stage::Stencil(rounds) => self.stencil(mix, rounds, 0).await,
                Stage::Calm(rounds) => self.calm(mix, rounds).await,
                Stage::Steps(teams) => {
                    teams.iter().find(|steps| steps.has(mix.thread.id)).unwrap_or(&teams[0]).run(mix).await
                }
                Stage::Grid(grid) => grid.run(mix, self.everyone).await,
                Stage::Rota(rota) => rota.run(mix, self.everyone).await,
                Stage::Bulletin(bulletin) => bulletin.run(mix, self.everyone).await,
                Stage::Cascade(cascade) => cascade.run(mix, self.everyone).await,
                Stage::Churn(churn) => churn.run(mix, self.everyone).await,
                Stage::Shots(shots) => shots.run(mix, self.team_of(mix.thread.id).map(|it| it.barrier)).await,
                Stage::Stack(stack) => stack.run(mix, self.everyone).await,
                Stage::Ledger(ledger) => ledger.run(mix).await,
                Stage::Depots(depots) => depots.run(mix, self.everyone).await,
                Stage::Reductions(reductions) => reductions.run(mix, self.everyone).await,
                Stage::Scramble(scramble) => scramble.run(mix).await,
                Stage::Pot(pot) => {
                    for &chance in &pot.steps {
                        pot.step(mix, chance).await;
                        self.meet(mix, self.everyone).await;
                    }
                }
            }
        }
        for &lock in &self.arena.locks {
            mix.thread.lock(lock).await;
            mix.thread.unlock(lock).await;
        }
        _ = mix.thread.ask(Question::Barrier(self.everyone)).await;
        for steps in self.stages.iter().flat_map(Stage::steps) {
            steps.review(mix).await;
        }
        self.inherit(mix).await;
        if mix.dice.chance(50) {
            self.survey(mix).await;
        }
        mix.run(2).await;
    }

    /// The barriers keep the marks apart from all sections. A death breaks a barrier, and then nothing is marked.
    async fn mark_scratch(&self, mix: &mut Mix<'_>, daring: u32) {
        let (thread, own) = (mix.thread, &self.arena.slabs[mix.thread.id.0 as usize]);
        let pages =
            if mix.dice.chance(daring) { self.arena.pages() } else { own.start.page()..own.end.page() };
        if thread.ask(Question::Barrier(self.everyone)).await.is_ok() {
            _ = thread.ask(Question::MarkScratch(pages)).await;
        }
        _ = thread.ask(Question::Barrier(self.everyone)).await;
    }

    /// Frees and reuses the slab of the next worker, if that has died. It must never stop the job.
    async fn inherit(&self, mix: &mut Mix<'_>) {
        let next = (mix.thread.id.0 + 1) % self.workers;
        if mix.thread.oracle.borrow().is_dead(WorkerId(next)) {
            mix.recycle(self.arena.slabs[next as usize].clone()).await;
        }
    }

    fn team_of(&self, worker: WorkerId) -> Option<&Team> {
        self.teams.iter().find(|team| team.members.contains(&worker))
    }

    async fn meet_team(&self, mix: &mut Mix<'_>) {
        if let Some(team) = self.team_of(mix.thread.id) {
            self.meet(mix, team.barrier).await;
            team.has_met.set(true);
        }
    }

    /// Waits at a barrier, now and then in the middle of a section.
    async fn meet(&self, mix: &mut Mix<'_>, barrier: Barrier) {
        let own = mix.dice.chance(10).then_some(self.arena.own_locks[mix.thread.id.0 as usize]);
        if let Some(lock) = own {
            mix.thread.lock(lock).await;
            mix.use_field().await;
        }
        _ = mix.thread.ask(Question::Barrier(barrier)).await;
        if let Some(lock) = own {
            mix.use_field().await;
            mix.thread.unlock(lock).await;
        }
    }

    /// Opens the slab, and leaves it unchanged for long enough that its pages are closed.
    async fn calm(&self, mix: &mut Mix<'_>, rounds: &[bool]) {
        let (thread, own) = (mix.thread, &self.arena.slabs[mix.thread.id.0 as usize]);
        for start in (own.start.0..own.end.0).step_by(2048).map(Address) {
            thread.set(start, thread.get(start).await).await;
        }
        for _ in 0..IDLE_BARRIERS {
            _ = thread.ask(Question::Barrier(self.everyone)).await;
        }
        self.stencil(mix, rounds, 97).await;
    }

    /// `silent` is each store's chance in a hundred of being meant to change nothing.
    async fn stencil(&self, mix: &mut Mix<'_>, rounds: &[bool], silent: u32) {
        let (thread, own) = (mix.thread, &self.arena.slabs[mix.thread.id.0 as usize]);
        let (most_moves, resting) = mix.dice.pick(&[(0, 0), (3, 0), (3, 85)]);
        let neighbour = mix.dice.pick(&self.arena.slabs);
        let halo = mix.dice.chance(50).then(|| piece(&neighbour, 2048, mix.dice));
        for &looks in rounds {
            let moves = mix.dice.roll(0..=most_moves);
            for start in (own.start.0..own.end.0).step_by(2048) {
                if silent > 0 && mix.dice.chance(silent) {
                    thread.set(Address(start), thread.get(Address(start)).await).await;
                    continue;
                }
                let part = piece(&(Address(start)..own.end), 2048, mix.dice);
                thread.store(part.start, &self.habits.values(&part, mix.dice)).await;
            }
            let rests = mix.dice.chance(resting);
            mix.run(if rests { 0 } else { moves }).await;
            self.meet(mix, self.everyone).await;
            if let Some(halo) = &halo {
                thread.load(halo.clone()).await;
            }
            if looks {
                self.visit(mix).await;
            }
        }
    }

    /// Uses part of any slab, which its writer's node may own, and may be being rewritten.
    async fn visit(&self, mix: &mut Mix<'_>) {
        let (thread, slabs) = (mix.thread, self.slabs_to_use(mix));
        let Some(slab) = mix.dice.any(slabs) else { return };
        let part = piece(slab, u64::MAX, mix.dice);
        let lock = mix.dice.chance(20).then(|| mix.dice.pick(&self.arena.locks));
        if let Some(lock) = lock {
            thread.lock(lock).await;
        }
        thread.load(part.clone()).await;
        if mix.dice.chance(30) {
            thread.store(part.start, &self.habits.values(&part, mix.dice)).await;
        }
        if let Some(lock) = lock {
            thread.unlock(lock).await;
        }
    }

    /// Touching a dead worker's slab may well stop the job, so that is seldom risked.
    fn slabs_to_use(&self, mix: &mut Mix<'_>) -> Vec<&Range<Address>> {
        let (oracle, daring) = (mix.thread.oracle.borrow(), mix.dice.chance(5));
        let owned = (0..).map(WorkerId).zip(&self.arena.slabs);
        owned.filter(|&(owner, _)| daring || !oracle.is_dead(owner)).map(|(_, slab)| slab).collect()
    }

    /// Loads all the data.
    async fn survey(&self, mix: &mut Mix<'_>) {
        for bytes in self.arena.fields.iter().map(|field| &field.bytes).chain(self.slabs_to_use(mix)) {
            mix.thread.load(bytes.clone()).await;
        }
    }
}

/// A short piece of a range that starts within `reach` of its start.
pub(super) fn piece(range: &Range<Address>, reach: u64, dice: &mut Dice) -> Range<Address> {
    let start = range.start.0 + dice.roll(0..=reach.min(range.end.0 - range.start.0) - 1);
    Address(start)..range.end.min(Address(start + dice.roll(1..=300)))
}

impl Queue {
    fn draw(arena: &mut Arena, workers: &mut [WorkerId], dice: &mut Dice) -> Self {
        dice.shuffle(workers);
        let (producers, rest) = workers.split_at(workers.len() / 2);
        let (producers, consumers) = (producers.to_vec(), rest[..producers.len()].to_vec());
        Self { lock: dice.pick(&arena.locks), count: arena.word(), producers, consumers }
    }

    async fn produce(&self, mix: &mut Mix<'_>) {
        let (thread, all, inside) = (mix.thread, mix.dice.chance(30), mix.dice.chance(50));
        thread.compute(mix.dice.up_to(Duration::from_millis(5))).await;
        mix.use_field().await;
        thread.lock(self.lock).await;
        thread.set(self.count, thread.get(self.count).await.wrapping_add(1)).await;
        if inside {
            thread.signal(CondId(self.count), all).await;
        }
        thread.unlock(self.lock).await;
        if !inside {
            thread.signal(CondId(self.count), all).await;
        }
    }

    /// Hangs if a wake-up is lost, unless one of the queue's own workers has died.
    async fn consume(&self, mix: &mut Mix<'_>) {
        let (thread, users) = (mix.thread, [&self.producers[..], &self.consumers].concat());
        let wait = Call::Wait { cond: CondId(self.count), lock: self.lock, publishes: mix.dice.chance(80) };
        let mut timed = mix.dice.pick(&[0, 0, 1, 3]);
        thread.lock(self.lock).await;
        loop {
            if let Some(rest) = thread.get(self.count).await.checked_sub(1) {
                break thread.set(self.count, rest).await;
            }
            if users.iter().any(|&user| thread.oracle.borrow().may_be_dead(user)) {
                break;
            }
            mix.use_field().await;
            let brief = Patience::For(mix.dice.up_to(Duration::from_millis(5)));
            _ = thread
                .call(wait.clone(), if timed > 0 { brief } else { Patience::WhileAlive(users.clone()) })
                .await;
            timed -= 1;
        }
        thread.unlock(self.lock).await;
    }
}
