//! What a job would take on more machines of the same kind, with threads in proportion, given where its time went.
//!
//! Computing is shared out, and what `main` does alone is not. One run cannot tell how the other losses change: a fault may be for a
//! thread's own part of an array, which shrinks, or for a table that every machine needs. So each has a best, a likely and a worst course.

use super::table::{Forecast, Row};
use lockclock_node::profile::Kind;

/// The forecast is for so many times the job's machines.
const FACTORS: [u32; 4] = [2, 4, 8, 16];
/// A thread that takes a lock no more often than this between two barriers does so for being a thread, as when it adds up its result.
const ONCE: f64 = 1.5;

/// In each course, a time is multiplied by the factor of machines to this power.
type Course = [f64; 3];
const SHARED_OUT: Course = [-1.0; 3];
const FIXED: Course = [0.0; 3];
/// Imbalance and waits for locks shrink with a thread's work, unless they are for the last item or for a busy lock.
const PARTLY_SHARED_OUT: Course = [-1.0, -0.5, 0.0];
/// A thread's own part of an array shrinks. Halos, tables and its own copy of a result do not, and pages may have more sharers.
const FETCHED: Course = [-1.0, 0.0, 0.5];
/// Barriers, checkpoints and the start of threads involve every machine, mostly at once.
const COLLECTIVE: Course = [0.0, 0.25, 0.5];
/// `main` fetches a result that is spread over the machines, or one from each.
const GATHERED: Course = [0.0, 0.5, 1.0];
/// Each thread waits for all that come before it.
const QUEUED_UP: Course = [0.0, 1.0, 1.0];

/// None for a job on one machine, which has measured no network.
pub fn from_rows(rows: &[Row], machines: u16) -> Vec<Forecast> {
    let forecast = |factor: u32| {
        let more = u32::from(machines) * factor;
        // On more machines, more of what a thread needs lies elsewhere.
        let remoteness = (1.0 - 1.0 / f64::from(more)) / (1.0 - 1.0 / f64::from(machines));
        let [best_s, likely_s, worst_s] = [0, 1, 2].map(|course| {
            wall_time(rows, remoteness, |powers: Course| f64::from(factor).powf(powers[course]))
        });
        Forecast { machines: more, best_s, likely_s, worst_s }
    };
    FACTORS.into_iter().filter(|_| machines > 1).map(forecast).collect()
}

fn wall_time(rows: &[Row], remoteness: f64, scale: impl Fn(Course) -> f64) -> f64 {
    let (mut serial, mut parallel, mut longest_held) = (0.0, 0.0, 0.0f64);
    for row in rows {
        let times = &row.times;
        // With a core for each thread, nobody waits for one.
        let computing = (times.computing_s - (times.queued_s - row.crowding_s)).max(0.0);
        let imbalance = times.imbalance_s - row.crowding_s;
        let (faults, locks) = (times.faults_s * remoteness, times.locks_s * remoteness);
        match row.kind {
            Kind::Serial => {
                serial += computing + imbalance + faults + locks + times.barrier_s * scale(COLLECTIVE)
            }
            Kind::SerialFault => serial += times.wall_s * scale(GATHERED).max(remoteness),
            Kind::Checkpoint | Kind::Outside => serial += times.wall_s * scale(COLLECTIVE),
            Kind::Call if row.lock.is_some() && row.passes <= ONCE * row.phases => {
                parallel += (computing + faults) * scale(FIXED) + times.locks_s * scale(QUEUED_UP);
            }
            _ => {
                parallel += computing * scale(SHARED_OUT)
                    + (imbalance + locks) * scale(PARTLY_SHARED_OUT)
                    + faults * scale(FETCHED)
                    + times.barrier_s * scale(COLLECTIVE);
            }
        }
        longest_held = longest_held.max(row.one_lock_held_s);
    }
    // One lock's sections run one after another, however many machines there are.
    serial + parallel.max(longest_held)
}
