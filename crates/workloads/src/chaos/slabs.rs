//! The workload's pages that are rewritten without a lock, barrier after barrier, as a stencil's are.
//!
//! Plots are marked as scratch, so they may die with their node. Each page is read only where that is safe:
//! - a *halo*, which is not marked, by a few workers in every round;
//! - a *plot* by others only once its writer has saved a word on it, after which all of it must survive;
//! - a *step* by its writer's *crew*, consecutive ranks that have a barrier of their own and mostly one node.

use super::record::Event;
use super::witness::{Step, Witness};
use lockclock::{Barrier, Error, RawMutex};
use std::cell::Cell;
use std::ops::Range;

const PAGE_WORDS: usize = 512;
const HALO_WORDS: usize = 2 * PAGE_WORDS;
/// Each worker's plots, and the barriers for which it rewrites one before it goes on to the next.
const PLOTS: usize = 256;
const REWRITES: u64 = 8;
/// A crew's barriers in each round. All but the first can be passed within its node.
const CREW_STEPS: u64 = 3;

type Words = &'static [Cell<u64>];

/// One worker's view of the slabs of one run.
pub struct Slabs {
    rank: u32,
    halos: Words,
    plots: Words,
    /// How many plots each worker has finished, each under a lock of its own.
    finished: Words,
    locks: &'static [RawMutex],
    /// The plot that it is rewriting, and how often it has.
    plot: usize,
    rewrites: u64,
    steps: Words,
    step: u64,
    /// Empty once a death has broken its barrier.
    crew: Range<u32>,
    crew_barrier: &'static Barrier,
}

impl Slabs {
    /// Pages that stayed with an earlier run's nodes are lost, so each run has regions of its own.
    pub fn open(run: u16, crew_size: u32) -> Result<Self, Error> {
        let (rank, ranks) = (lockclock::rank(), lockclock::ranks());
        let (name, count) = (|what| format!("chaos {what} {run}"), ranks as usize);
        let first = rank - rank % crew_size;
        let barriers: &[Barrier] = lockclock::shared_slice(&name("barriers"), count)?;
        let slabs = Self {
            rank,
            halos: lockclock::shared_slice(&name("halos"), count * HALO_WORDS)?,
            plots: lockclock::shared_slice(&name("plots"), count * PLOTS * PAGE_WORDS)?,
            finished: lockclock::shared_slice(&name("finished plots"), count)?,
            locks: lockclock::shared_slice(&name("plot locks"), count)?,
            plot: 0,
            rewrites: 0,
            steps: lockclock::shared_slice(&name("steps"), count * 2 * PAGE_WORDS)?,
            step: 0,
            crew: first..ranks.min(first + crew_size),
            crew_barrier: &barriers[first as usize],
        };
        lockclock::mark_scratch(part(slabs.plots, rank as usize, PLOTS * PAGE_WORDS));
        Ok(slabs)
    }

    /// Rewrites the worker's plot for the barrier with this number. Its halo is read after each odd one, and must
    /// then do for the next as well.
    pub fn rewrite(&mut self, barrier: u64) {
        if barrier % 2 == 1 {
            fill(part(self.halos, self.rank as usize, HALO_WORDS), barrier + 1);
        }
        if self.plot < PLOTS && self.rewrites < REWRITES {
            self.rewrites += 1;
            fill(&self.plot_of(self.rank, self.plot)[1..], self.rewrites);
        }
    }

    /// Records the oldest word in the halos of the next rank and of a far one, as if it were their notes.
    pub fn read_halos(&self, witness: &mut Witness) -> Step {
        let ranks = lockclock::ranks();
        [1, ranks / 2].into_iter().map(|distance| (self.rank + distance) % ranks).try_for_each(|rank| {
            let oldest = part(self.halos, rank as usize, HALO_WORDS).iter().map(Cell::get).min();
            witness.log(Event::Note(rank, oldest.unwrap_or_default()))
        })
    }

    /// Saves a word on the worker's plot, if that has been rewritten often enough.
    pub fn finish_plot(&mut self) -> Step {
        if self.rewrites == REWRITES {
            let lock = &self.locks[self.rank as usize];
            lock.lock()?;
            self.plot_of(self.rank, self.plot)[0].set(REWRITES);
            (self.plot, self.rewrites) = (self.plot + 1, 0);
            self.finished[self.rank as usize].set(self.plot as u64);
            lock.unlock()?;
        }
        Ok(())
    }

    /// Records what is in the last plot that a worker has finished, dead or alive.
    pub fn inspect_plot(&self, rank: u32, witness: &mut Witness) -> Step {
        let lock = &self.locks[rank as usize];
        lock.lock()?;
        let last = (self.finished[rank as usize].get() as usize).checked_sub(1);
        let found = last.map(|plot| first_other(self.plot_of(rank, plot), REWRITES));
        lock.unlock()?;
        found.map_or(Ok(()), |found| witness.log(Event::Plot(rank, REWRITES, found)))
    }

    /// Takes a few steps with the crew, in two buffers that take turns.
    pub fn step_with_crew(&mut self, witness: &mut Witness) -> Step {
        if self.crew.is_empty() {
            return Ok(());
        }
        for _ in 0..CREW_STEPS {
            self.step += 1;
            let buffer = |rank: u32| part(self.steps, 2 * rank as usize + self.step as usize % 2, PAGE_WORDS);
            fill(buffer(self.rank), self.step);
            match self.crew_barrier.wait(self.crew.len() as u32) {
                Err(Error::OwnerDead) => {
                    self.crew = 0..0;
                    break;
                }
                outcome => _ = outcome?,
            }
            for rank in self.crew.clone() {
                witness.log(Event::Stepped(rank, self.step, first_other(buffer(rank), self.step)))?;
            }
        }
        Ok(())
    }

    fn plot_of(&self, rank: u32, plot: usize) -> Words {
        part(self.plots, rank as usize * PLOTS + plot, PAGE_WORDS)
    }
}

fn part(words: Words, index: usize, length: usize) -> Words {
    &words[index * length..][..length]
}

fn fill(words: &[Cell<u64>], value: u64) {
    words.iter().for_each(|word| word.set(value));
}

/// The first word that is not `wanted`, or else that.
fn first_other(words: &[Cell<u64>], wanted: u64) -> u64 {
    words.iter().map(Cell::get).find(|&word| word != wanted).unwrap_or(wanted)
}
