//! The causes of slowness that a profile's rows give away, and what to do about each.

use super::table::Row;
use crate::launch::setting::Setting;
use crate::units::{show_count, show_size, show_time};
use lockclock_node::profile::{self, Kind};
use lockclock_protocol::job::Regime;

/// A row gets advice only if it loses this share of the wall time.
const WORTH_A_WORD: f64 = 0.15;
/// A place that is passed so often is in a loop.
const REPEATED: f64 = 4.0;
const BULK: f64 = profile::BULK as f64;

/// A sentence on the worst row whose cause is known.
pub fn for_rows(rows: &[Row], wall_s: f64, setting: &Setting) -> Option<String> {
    rows.iter().filter(|row| row.times.lost_s >= WORTH_A_WORD * wall_s).find_map(|row| match row.kind {
        Kind::Region | Kind::Barrier => for_step(row, setting),
        Kind::Allocation => Some(format!(
            "The allocation at {} waits for what other machines wrote to that memory before it was \
             freed: allocate once, and let each thread clear its own part.",
            row.place.as_ref()?
        )),
        Kind::Call if row.lock.is_some() => for_lock(row, setting),
        Kind::SerialFault => for_main(row),
        _ => None,
    })
}

fn for_step(row: &Row, setting: &Setting) -> Option<String> {
    let (times, place, passes) = (&row.times, row.place.as_ref()?, row.passes.max(1.0));
    if times.imbalance_s > times.lost_s / 2.0 {
        let host = row.slowest_host.as_ref().filter(|_| setting.job.machines > 1)?;
        return Some(format!(
            "At {place} the others wait for {host}: if its threads have no more work than theirs, that machine is slow or \
             busy, so leave it out."
        ));
    }
    let bytes = times.bytes / passes;
    if let (Some(data), Some(size)) = (&row.data, row.data_bytes)
        && bytes > BULK.max(size as f64 / f64::from(setting.job.machines))
    {
        return Some(format!(
            "Each pass of {place} moves {}, more than a machine's share of {data}: give each thread one contiguous block, \
             the same in every loop, as schedule(static) does and schedule(static, 1) or dynamic does not.",
            show_size(bytes)
        ));
    }
    if passes >= REPEATED && bytes < BULK && times.barrier_s > times.computing_s.max(times.lost_s / 2.0) {
        return Some(format!(
            "Each pass of {place} computes for {} and then waits {} for round trips: do more between two barriers, or run \
             this loop on one thread or one machine.",
            show_time(times.computing_s / passes),
            show_time(times.barrier_s / passes)
        ));
    }
    if passes >= REPEATED && times.faults_s > times.lost_s / 2.0 {
        return Some(format!(
            "Each pass of {place} waits {} times for pages of {}, which other machines use too: share out every loop \
             over it alike, with the same bounds and along the same axis.",
            show_count(times.round_trips / passes),
            row.data.as_ref()?
        ));
    }
    None
}

fn for_lock(row: &Row, setting: &Setting) -> Option<String> {
    let (times, lock) = (&row.times, row.title());
    if times.bytes / row.passes.max(1.0) > BULK {
        return Some(format!(
            "Each section of {lock} moves {}, one thread after another: have each thread add up its own part of the result instead.",
            show_size(times.bytes / row.passes.max(1.0))
        ));
    }
    if row.passes < REPEATED {
        return None;
    }
    let could_run_ahead = setting.job.regime == Regime::Stop;
    Some(format!(
        "A thread takes {lock} {} times: gather its changes privately and take the lock, or the `critical`, once after the loop{}.",
        show_count(row.passes),
        if could_run_ahead { ", or give --run-ahead so that unlocks do not wait" } else { "" }
    ))
}

fn for_main(row: &Row) -> Option<String> {
    let (place, data) = (row.place.as_ref()?, row.data.as_ref()?);
    let often = if row.passes >= REPEATED {
        format!(", {} times over", show_count(row.passes))
    } else {
        String::new()
    };
    Some(format!(
        "At {place} main alone goes through {data}{often}, and waits for pages that other machines have: do that in a \
         parallel loop, or less often."
    ))
}
