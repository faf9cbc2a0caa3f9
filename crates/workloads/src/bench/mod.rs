//! The benchmarks: programs of ranks that time critical sections and barriers, and check every answer.
//!
//! Every rank calls [`run`]. They start together, work through a warm-up and then a measured window,
//! audit what was written, and pool their tallies. Any of them may die on the way: the report is then
//! that of the survivors, and the lowest of those returns it.

mod gather;
mod histogram;
mod hot;
mod meter;
mod record;
mod report;
mod roll;
mod scatter;
mod sections;
pub mod stencil;
mod table;
mod tally;
mod traffic;
mod window;

pub use report::Report;

use meter::Meter;
use sections::{Guarded, Sections};
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};
use tally::Tally;
use window::{Rounds, Window};

/// Steps of the stencil that are timed apart from the rest.
const SETUP_STEPS: u32 = 12;

/// What to run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settings {
    /// What a section, or a step, does.
    #[serde(flatten)]
    pub workload: Workload,
    /// Locks to choose from, except in [`Workload::Hot`].
    pub locks: u32,
    /// The length of the measured window.
    pub seconds: f64,
    /// Work before the window, which is checked but not measured.
    pub warmup_seconds: f64,
    /// Decides every worker's choices.
    pub seed: u64,
    /// The Zipf exponent of the choice of lock. At zero, all are equally likely.
    pub skew: f64,
    /// The share of a worker's sections that go to locks of its own.
    pub affinity: f64,
    /// Sections that arrive each second, at all workers together. Without it, a worker never pauses.
    pub rate: Option<f64>,
    /// How the arrivals are divided among equal groups of consecutive workers. Without any, they are divided evenly.
    pub shares: Vec<f64>,
    /// Whether workers never pause in the warm-up, and the arrivals begin with the window.
    pub unpaced_warmup: bool,
    /// How often all workers meet at a barrier between their sections.
    pub barrier_ms: Option<u64>,
}

/// What a section, or a step, does.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(tag = "workload", rename_all = "lowercase")]
pub enum Workload {
    /// Checks and rewrites the record of one lock.
    Records {
        /// Whether the records lie 3.2 MB apart, rather than side by side.
        spread: bool,
        /// Whether the space between them is written before the start, and checked at the end.
        filled: bool,
    },
    /// Checks and rewrites one of the 10,000 records of one lock.
    Scatter,
    /// Under the only lock, checks the newest record and writes the next.
    Hot {
        /// The size of the ring that records are appended to. Without one, the record is rewritten.
        ring_bytes: Option<u64>,
    },
    /// Steps a wave on one slab for each worker. With a rate, packed records are rewritten meanwhile.
    Stencil {
        /// The size of a slab.
        slab_bytes: u64,
    },
}

impl Settings {
    /// The shared address space that so many workers need, with room to spare for their bookkeeping.
    pub fn shared_bytes(&self, workers: u32) -> u64 {
        let rows = |row: usize| u64::from(self.locks) * row as u64;
        let data = match self.workload {
            Workload::Records { spread: false, .. } => rows(size_of::<table::Row<1>>()),
            Workload::Records { .. } | Workload::Scatter => rows(size_of::<table::Row<{ record::WIDE }>>()),
            Workload::Hot { ring_bytes } => ring_bytes.unwrap_or(0),
            Workload::Stencil { slab_bytes } => {
                (stencil::Grid::new(slab_bytes, workers as usize).cells() * size_of::<f32>()) as u64
            }
        };
        data.saturating_add(gather::BOOKKEEPING_BYTES)
    }
}

/// Why a benchmark could not be run to its end.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The runtime refused a call.
    #[error(transparent)]
    Refused(#[from] lockclock::Error),
    /// The stencil lost a slab.
    #[error("a worker died, and the stencil cannot go on without its slab")]
    SlabLost,
    /// The tallies outgrew the room that they are pooled in.
    #[error("the tallies cannot be pooled ({0}); run for fewer --seconds")]
    Pool(#[from] postcard::Error),
}

/// Does this rank's part. One rank gets the report.
pub fn run(settings: &Settings) -> Result<Option<Report>, Error> {
    let guarded: Box<dyn Guarded> = match settings.workload {
        Workload::Records { spread: true, .. } => Box::new(table::Table::<{ record::WIDE }>::open(settings)?),
        Workload::Records { .. } | Workload::Stencil { .. } => Box::new(table::Table::<1>::open(settings)?),
        Workload::Scatter => Box::new(scatter::Scatter::open(settings)?),
        Workload::Hot { ring_bytes } => Box::new(hot::Hot::open(ring_bytes)?),
    };
    let mut tally = Tally::default();
    let slab = match settings.workload {
        Workload::Stencil { slab_bytes } => Some(set_up_slab(slab_bytes, settings.seed, &mut tally)?),
        _ => None,
    };
    let rounds = Rounds::open()?;
    let window = Window::agree(settings, &mut tally)?;
    lockclock::handles_deaths();
    let meter = (lockclock::rank() == 0).then(|| Meter::start(window));

    let mut sections = Sections::new(settings, guarded, window);
    match slab {
        Some(slab) => run_steps(settings, slab, &mut sections, rounds, window, &mut tally)?,
        None => run_sections(settings, &mut sections, rounds, window, &mut tally)?,
    }
    let wire = meter.and_then(Meter::finish);
    let total = gather::audit_and_pool(&sections, &tally)?;
    Ok(total.map(|total| Report::new(settings, total, wire)))
}

/// Fills this rank's slab and takes the first steps, in which all of it is still diffed and replicated.
fn set_up_slab(bytes: u64, seed: u64, tally: &mut Tally) -> Result<stencil::Slab, Error> {
    let began = Instant::now();
    let mut slab = stencil::shared_slab(bytes, seed)?;
    for _ in 0..SETUP_STEPS {
        lockclock::barrier().map_err(|_| Error::SlabLost)?;
        // SAFETY: all workers have just met, each having finished as many steps as this one.
        slab.planes().for_each(|plane| unsafe { slab.advance(plane) });
        slab.finish_step();
    }
    tally.setup.add(began.elapsed());
    Ok(slab)
}

fn run_sections(
    settings: &Settings,
    sections: &mut Sections,
    mut rounds: Rounds,
    window: Window,
    tally: &mut Tally,
) -> Result<(), Error> {
    let Some(period) = settings.barrier_ms.map(Duration::from_millis) else {
        return sections.run_until(window.end, tally);
    };
    while !rounds.over() {
        sections.run_until(window.next_multiple(period), tally)?;
        // A death does not stop the others, and shows in the final roll call.
        let _ = rounds.meet(window, tally);
    }
    Ok(())
}

fn run_steps(
    settings: &Settings,
    mut slab: stencil::Slab,
    sections: &mut Sections,
    mut rounds: Rounds,
    window: Window,
    tally: &mut Tally,
) -> Result<(), Error> {
    while !rounds.over() {
        let began = Instant::now();
        for plane in slab.planes() {
            // SAFETY: the slabs of other workers are at the same step, since all met after the last one.
            unsafe { slab.advance(plane) };
            if settings.rate.is_some() {
                sections.run_those_due(tally)?;
            }
        }
        slab.finish_step();
        rounds.meet(window, tally).map_err(|_| Error::SlabLost)?;
        if window.contains(Instant::now()) {
            tally.step.add(began.elapsed());
            tally.changed_bytes += slab.bytes_per_step();
            tally.halo_bytes += slab.halo_bytes_per_step();
        }
    }
    tally.note(slab.check());
    Ok(())
}
