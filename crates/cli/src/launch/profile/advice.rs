//! The causes of slowness that a profile's rows give away, and what to do about each.

use super::table::Row;
use crate::launch::setting::Setting;
use crate::units::{show_count, show_size, show_time};
use lockclock_node::profile::{self, Kind};
use lockclock_protocol::job::Regime;
use std::collections::BTreeMap;

/// A cause gets advice only if its rows together lose this share of the wall time.
const WORTH_A_WORD: f64 = 0.15;
/// A place that is passed so often is in a loop.
const REPEATED: f64 = 4.0;
const BULK: f64 = profile::BULK as f64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    SlowMachine,
    /// A loop's iterations are dealt round the threads, so nearly all of an array is halo.
    Interleaving,
    ShortSteps,
    /// Loops share out one array in different ways.
    Bouncing,
    /// A thread's part of an array is in many pieces, or was written by another first.
    Scattered,
    LargeSections,
    ManySections,
    SerialSweep,
    Reallocation,
}

/// A sentence on the worst row whose cause is known, and matters. `rows` are sorted.
pub fn for_rows(rows: &[Row], wall_s: f64, setting: &Setting) -> Option<String> {
    let known: Vec<_> = rows.iter().filter_map(|row| Some((cause_of(row, setting)?, row))).collect();
    let mut losses = BTreeMap::<Cause, f64>::new();
    known.iter().for_each(|(cause, row)| *losses.entry(*cause).or_default() += row.times.lost_s);
    let &(cause, row) = known.iter().find(|(cause, _)| losses[cause] >= WORTH_A_WORD * wall_s)?;
    Some(sentence(cause, row, setting))
}

fn cause_of(row: &Row, setting: &Setting) -> Option<Cause> {
    let (times, machines) = (&row.times, f64::from(setting.job.machines));
    let (bytes, is_repeated) = (times.bytes / row.passes.max(1.0), row.passes >= REPEATED);
    let dominates = |seconds: f64| seconds > times.lost_s / 2.0;
    let moves_its_share = row.data_bytes.is_some_and(|size| bytes > BULK.max(size as f64 / machines));
    match row.kind {
        Kind::Region | Kind::Barrier if dominates(times.imbalance_s) => {
            (row.slowest_host.is_some() && machines > 1.0).then_some(Cause::SlowMachine)
        }
        Kind::Region | Kind::Barrier if !is_repeated => {
            (dominates(times.faults_s) && times.bytes > BULK).then_some(Cause::Scattered)
        }
        Kind::Region | Kind::Barrier if moves_its_share => Some(Cause::Interleaving),
        Kind::Region | Kind::Barrier if dominates(times.faults_s) => Some(Cause::Bouncing),
        Kind::Region | Kind::Barrier if bytes < BULK && times.barrier_s > times.computing_s => {
            Some(Cause::ShortSteps)
        }
        Kind::Call if row.lock.is_some() && bytes > BULK => Some(Cause::LargeSections),
        Kind::Call if row.lock.is_some() && is_repeated => Some(Cause::ManySections),
        Kind::SerialFault if times.bytes > BULK => Some(Cause::SerialSweep),
        Kind::Allocation if times.bytes > BULK => Some(Cause::Reallocation),
        Kind::Discard => Some(Cause::Reallocation),
        _ => None,
    }
}

fn sentence(cause: Cause, row: &Row, setting: &Setting) -> String {
    let (times, passes) = (&row.times, row.passes.max(1.0));
    let (place, data) =
        (row.place.as_deref().unwrap_or("an unknown line"), row.data.as_deref().unwrap_or("an array"));
    let bytes = show_size(times.bytes / passes);
    match cause {
        Cause::SlowMachine => format!(
            "At {place} the others wait for {}: if its threads have no more work than theirs, that machine is slow or \
             busy, so leave it out.",
            row.slowest_host.as_deref().unwrap_or_default()
        ),
        Cause::Interleaving => format!(
            "Each pass of {place} moves {bytes}, more than a machine's share of {data}: give each thread one contiguous \
             block, as schedule(static) does and schedule(static, 1) or dynamic does not."
        ),
        Cause::ShortSteps => format!(
            "Each pass of {place} computes for {} and then waits {} for round trips: do more between two barriers, or run \
             this loop on one thread or one machine.",
            show_time(times.computing_s / passes),
            show_time(times.barrier_s / passes)
        ),
        Cause::Bouncing => format!(
            "Each pass of {place} waits for pages of {data}, which other machines use too: share out every loop over it \
             alike, with the same bounds and along the same axis."
        ),
        Cause::Scattered => format!(
            "At {} a thread waits {} times for pieces of {data}: keep each thread's part of it in one piece, and let \
             that thread be the first to write it.",
            row.faults_at.as_deref().unwrap_or(place),
            show_count(times.round_trips)
        ),
        Cause::LargeSections => format!(
            "Each section at {place} moves {bytes}, for one thread after another: have each thread add up its own part of \
             the result instead."
        ),
        Cause::ManySections => {
            let may_run_ahead = setting.job.regime == Regime::Stop;
            format!(
                "A thread takes the lock at {place} {} times: gather its changes privately, and take the lock or the \
                 `critical` once after the loop{}.",
                show_count(passes),
                if may_run_ahead { ", or give --run-ahead so that unlocks do not wait" } else { "" }
            )
        }
        Cause::SerialSweep => format!(
            "At {place} main alone goes through {data}, whose pages must come from other machines: do that in a parallel \
             loop, or less often."
        ),
        Cause::Reallocation => format!(
            "At {place} a thread waits for other machines, which have used memory that is now freed: allocate it once, \
             and let each thread clear its own part."
        ),
    }
}
