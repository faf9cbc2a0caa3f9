//! The recording workload: what each rank does, round after round.
//!
//! A round is a burst of random sections, a hand-over through a condition queue, some steps with the crew, a barrier,
//! a look at the board while nobody writes, and another barrier. Sections dawdle, so that faults find locks held.

use super::board::{Board, CONTROL, QUEUE};
use super::record::{CellId, Event, Recorder};
use super::slabs::Slabs;
use super::witness::{Edit, Reading, Step, Witness};
use fastrand::Rng;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// Workers that wait for an item in each round. The job hangs unless one more is alive to bring the items.
pub const CONSUMERS: u32 = 2;
/// How long the rounds' bursts last, in turn. Were each worker to choose, most faults would find it at the barrier.
const BURST_MILLIS: [u64; 5] = [0, 150, 5, 40, 150];
/// Sections of a worker in a round, at most.
const LONGEST_BURST: u32 = 200;
/// How long a section dawdles at each stage, at most.
const LONGEST_PAUSE_MICROS: u64 = 2000;
/// Cells, and notes, that a worker looks at between the barriers.
const PEEKS: usize = 12;
/// Keeps apart the workers' numbers of two runs on the same regions.
const WORKERS_PER_RUN: u32 = 100_000;

/// The file whose presence among the records tells the workers to finish.
pub fn stop_file(records: &Path) -> PathBuf {
    records.join("stop")
}

/// The options of one worker.
#[derive(Clone, Debug, clap::Args)]
pub struct Workload {
    /// The folder for this machine's records; make a file `stop` in it to finish early
    #[arg(long, value_name = "DIR")]
    pub records: PathBuf,
    /// Finish after this long [default: when told to]
    #[arg(long)]
    pub seconds: Option<u64>,
    /// Decides what each worker does
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// How many runs came before on the same regions, for a job that is resumed
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub run: u16,
    /// How many consecutive ranks also step with a barrier of their own: best as many as share a node
    #[arg(long, value_name = "K", default_value = "2")]
    pub crew: NonZeroU16,
}

impl Workload {
    /// Does one rank's part, to the end.
    pub fn work(&self) -> Step {
        lockclock::handles_deaths();
        let (rank, ranks) = (lockclock::rank(), lockclock::ranks());
        let first_worker = u32::from(self.run) * WORKERS_PER_RUN;
        let recorder = Recorder::create(&self.records, first_worker + rank)?;
        let mut player = Player {
            options: self,
            witness: Witness::new(Board::open(ranks)?, recorder, first_worker + rank),
            slabs: Slabs::open(self.run, self.crew.get().into())?,
            rng: Rng::with_seed(self.seed ^ (u64::from(first_worker + rank) << 32)),
            started: Instant::now(),
            barrier: u64::from(self.run) << 32,
            first_worker,
            living: (0..ranks).collect(),
            last_account: CONTROL + 1,
        };
        player.pass_barrier()?;
        while !player.look_around()? {
            player.pass_barrier()?;
            player.round()?;
            player.pass_barrier()?;
        }
        player.audit()
    }
}

struct Player<'a> {
    options: &'a Workload,
    witness: Witness,
    slabs: Slabs,
    rng: Rng,
    started: Instant,
    /// The number of the last barrier passed.
    barrier: u64,
    first_worker: u32,
    living: Vec<u32>,
    last_account: CellId,
}

impl Player<'_> {
    fn round(&mut self) -> Step {
        let round = self.barrier / 2;
        self.slabs.finish_plot()?;
        self.slabs.inspect_plot(self.rng.u32(0..lockclock::ranks()), &mut self.witness)?;
        let end = Instant::now() + Duration::from_millis(BURST_MILLIS[round as usize % BURST_MILLIS.len()]);
        for _ in (0..LONGEST_BURST).take_while(|_| Instant::now() < end) {
            self.notice_deaths()?;
            match self.rng.u32(0..10) {
                0..=3 => self.update(),
                4..=6 => self.transfer(),
                7..=8 => self.read(),
                _ => self.update_if_free(),
            }?;
        }
        let turn = (u64::from(lockclock::rank()) + round) % u64::from(lockclock::ranks());
        if turn >= u64::from(CONSUMERS) {
            self.produce()?;
        } else if self.living.len() > CONSUMERS as usize {
            self.consume()?;
        }
        if self.is_time_to_finish() {
            let control = self.witness.lock(CONTROL)?;
            self.replace(control, &self.stop_mark())?;
            self.witness.unlock(CONTROL)?;
        }
        self.slabs.step_with_crew(&mut self.witness)
    }

    fn read(&mut self) -> Step {
        let cell = self.pick_account();
        self.witness.lock(cell)?;
        self.dawdle();
        self.witness.unlock(cell)
    }

    fn update(&mut self) -> Step {
        let is_loner = self.rng.u32(0..4) == 0;
        let cell = if is_loner { self.rng.u32(self.witness.board.loners()) } else { self.pick_account() };
        let old = self.witness.lock(cell)?;
        self.rewrite_and_unlock(cell, old)
    }

    fn update_if_free(&mut self) -> Step {
        let (cell, patience) = (self.pick_account(), Duration::from_millis(self.rng.u64(0..3)));
        match self.witness.lock_within(cell, patience)? {
            Some(old) => self.rewrite_and_unlock(cell, old),
            None => Ok(()),
        }
    }

    fn rewrite_and_unlock(&mut self, cell: CellId, old: Reading) -> Step {
        let mut edit = self.scribble(old, 0);
        self.witness.finish(&mut edit)?;
        self.dawdle();
        self.witness.unlock(cell)
    }

    /// Moves an amount between two cells. The outer one is drafted before the inner lock is taken, and the one
    /// that is unlocked last is spoiled again in between: neither must ever be seen.
    fn transfer(&mut self) -> Step {
        let (one, other) = (self.pick_account(), self.rng.u32(self.witness.board.accounts()));
        if one == other {
            return Ok(());
        }
        let (outer, inner, amount) = (one.min(other), one.max(other), self.rng.i64(-1000..=1000));
        let old = self.witness.lock(outer)?;
        let debit = self.scribble(old, -amount);
        let old = self.witness.lock(inner)?;
        let mut halves = [(outer, debit), (inner, self.scribble(old, amount))];
        for (_, edit) in &mut halves {
            self.witness.finish(edit)?;
        }
        self.rng.shuffle(&mut halves);
        let [(first, _), (last, mut edit)] = halves;
        self.witness.unlock(first)?;
        self.witness.flip(&mut edit);
        self.dawdle();
        self.witness.flip(&mut edit);
        self.witness.unlock(last)
    }

    /// Brings items, one signal each, until this round has one for each consumer. Nothing else wakes them.
    fn produce(&mut self) -> Step {
        loop {
            let old = self.witness.lock(QUEUE)?;
            let queue = Queue::read(&old, self.barrier);
            if u32::from(queue.brought) == CONSUMERS {
                return self.witness.unlock(QUEUE);
            }
            self.replace(old, &Queue { brought: queue.brought + 1, ..queue }.bytes())?;
            self.witness.board.arrival.notify_one();
            self.witness.unlock(QUEUE)?;
        }
    }

    fn consume(&mut self) -> Step {
        let mut old = self.witness.lock(QUEUE)?;
        loop {
            let queue = Queue::read(&old, self.barrier);
            if queue.taken < queue.brought {
                self.replace(old, &Queue { taken: queue.taken + 1, ..queue }.bytes())?;
                return self.witness.unlock(QUEUE);
            }
            old = self.witness.wait(QUEUE)?;
        }
    }

    /// Reads cells and notes without locks. True if some worker has called for the finish.
    fn look_around(&mut self) -> Step<bool> {
        self.slabs.read_halos(&mut self.witness)?;
        self.witness.peek(self.rng.u32(self.witness.board.loners()))?;
        for _ in 0..PEEKS {
            self.witness.peek(self.rng.u32(self.witness.board.cells()))?;
            let seat = self.rng.u32(0..lockclock::ranks());
            self.witness.log(Event::Note(seat, self.witness.board.note(seat)))?;
        }
        Ok(self.witness.peek(CONTROL)?.body().starts_with(&self.stop_mark()))
    }

    fn audit(&mut self) -> Step {
        self.witness.log(Event::Audit)?;
        for cell in self.witness.board.cells() {
            self.witness.lock(cell)?;
            self.witness.unlock(cell)?;
        }
        (0..lockclock::ranks()).try_for_each(|rank| self.slabs.inspect_plot(rank, &mut self.witness))?;
        self.witness.log(Event::End)
    }

    fn pass_barrier(&mut self) -> Step {
        self.barrier += 1;
        self.slabs.rewrite(self.barrier);
        self.witness.barrier(lockclock::rank(), self.barrier)
    }

    fn notice_deaths(&mut self) -> Step {
        for rank in self.living.extract_if(.., |&mut rank| !lockclock::alive(rank)) {
            self.witness.log(Event::Dead(self.first_worker + rank))?;
        }
        Ok(())
    }

    /// One hot cell, the same cell again so that tokens stay put, large cells, and all the rest.
    fn pick_account(&mut self) -> CellId {
        let board = &self.witness.board;
        self.last_account = match self.rng.u32(0..10) {
            0 => board.accounts().start,
            1..=3 => self.last_account,
            4 => self.rng.u32(board.large_accounts()),
            _ => self.rng.u32(board.accounts()),
        };
        self.last_account
    }

    /// Drafts a version with noise in a random part of the body.
    fn scribble(&mut self, old: Reading, credit: i64) -> Edit {
        let offset = self.rng.usize(0..old.body().len());
        let mut noise = vec![0; self.rng.usize(0..=old.body().len() - offset)];
        self.rng.fill(&mut noise);
        let edit = self.witness.draft(old, offset, &noise, credit);
        self.dawdle();
        edit
    }

    fn replace(&mut self, old: Reading, body: &[u8]) -> Step {
        let mut edit = self.witness.draft(old, 0, body, 0);
        self.witness.finish(&mut edit)
    }

    fn dawdle(&mut self) {
        if self.rng.u32(0..4) == 0 {
            std::thread::sleep(Duration::from_micros(self.rng.u64(0..LONGEST_PAUSE_MICROS)));
        }
    }

    fn is_time_to_finish(&self) -> bool {
        self.options.seconds.is_some_and(|seconds| self.started.elapsed().as_secs() >= seconds)
            || stop_file(&self.options.records).exists()
    }

    fn stop_mark(&self) -> [u8; 4] {
        (u32::from(self.options.run) + 1).to_le_bytes()
    }
}

/// The body of the queue's cell. It starts empty in each round.
#[derive(Clone, Copy)]
struct Queue {
    round: u64,
    brought: u8,
    taken: u8,
}

impl Queue {
    fn read(cell: &Reading, round: u64) -> Self {
        match cell.body().strip_prefix(&round.to_le_bytes()) {
            Some(&[brought, taken, ..]) => Self { round, brought, taken },
            _ => Self { round, brought: 0, taken: 0 },
        }
    }

    fn bytes(self) -> Vec<u8> {
        [&self.round.to_le_bytes()[..], &[self.brought, self.taken]].concat()
    }
}
