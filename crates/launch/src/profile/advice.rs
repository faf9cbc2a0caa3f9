//! The causes of slowness that a profile's rows give away, and what to do about each.

use super::table::Row;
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
    /// Some threads have more to do.
    UnevenWork,
    /// The same, though each takes the next chunk when it is free.
    FewChunks,
    /// A loop's iterations are dealt round the threads, so nearly all of an array is halo.
    Interleaving,
    ShortSteps,
    /// Loops share out one array in different ways.
    Bouncing,
    /// A thread's part of an array is in many pieces, or was written by another first.
    Scattered,
    LargeSections,
    ManySections,
    ManyAtomics,
    SerialSweep,
    Reallocation,
}

/// A sentence on the worst row whose cause is known, and matters. `rows` are sorted.
pub fn for_rows(rows: &[Row], wall_s: f64, machines: u16, regime: Regime) -> Option<String> {
    let known: Vec<_> = rows.iter().filter_map(|row| Some((cause_of(row, machines)?, row))).collect();
    let mut losses = BTreeMap::<Cause, f64>::new();
    known.iter().for_each(|(cause, row)| *losses.entry(*cause).or_default() += row.times.lost_s);
    let &(cause, row) = known.iter().find(|(cause, _)| losses[cause] >= WORTH_A_WORD * wall_s)?;
    Some(sentence(cause, row, regime))
}

fn cause_of(row: &Row, machines: u16) -> Option<Cause> {
    let (times, machines) = (&row.times, f64::from(machines));
    let (bytes, is_repeated) = (times.bytes / row.passes.max(1.0), row.passes >= REPEATED);
    let dominates = |seconds: f64| seconds > times.lost_s / 2.0;
    let moves_its_share = row.data_bytes.is_some_and(|size| bytes > BULK.max(size as f64 / machines));
    match row.kind {
        Kind::Region | Kind::Barrier if dominates(times.imbalance_s) => {
            let uneven = if row.is_dealt { Cause::FewChunks } else { Cause::UnevenWork };
            Some(if row.is_host_slow && machines > 1.0 { Cause::SlowMachine } else { uneven })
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
        Kind::Atomic if is_repeated => Some(Cause::ManyAtomics),
        Kind::SerialFault if times.bytes > BULK => Some(Cause::SerialSweep),
        Kind::Allocation if times.bytes > BULK => Some(Cause::Reallocation),
        Kind::Discard => Some(Cause::Reallocation),
        _ => None,
    }
}

fn sentence(cause: Cause, row: &Row, regime: Regime) -> String {
    let (times, passes) = (&row.times, row.passes.max(1.0));
    let (place, data) =
        (row.place.as_deref().unwrap_or("an unknown line"), row.data.as_deref().unwrap_or("an array"));
    let bytes = show_size(times.bytes / passes);
    match cause {
        Cause::SlowMachine => format!(
            "At {place} the others wait for {}, whose cores are slower than theirs, or busy with something else: leave that \
             machine out{}.",
            row.slowest_host.as_deref().unwrap_or_default(),
            if row.is_dealt { "" } else { ", or let faster threads take more, as schedule(dynamic) does" }
        ),
        Cause::UnevenWork => format!(
            "At {place} some threads have more work than others, and no machine is slow: share it out evenly, or let each \
             thread take the next piece when it is free, as schedule(dynamic) does."
        ),
        Cause::FewChunks => format!(
            "At {place} the threads wait for the last chunks of a dynamic loop: cut it into more and smaller ones, or put \
             the longest first."
        ),
        Cause::ManyAtomics => format!(
            "A thread waits {} times for the atomic at {place}, which takes round trips: gather its changes privately or \
             by a reduction, and change the shared word once after the loop.",
            show_count(passes)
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
            let may_run_ahead = regime == Regime::Stop;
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

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: f64 = (1 << 20) as f64;

    /// The advice for a job of ten seconds on four machines.
    fn advice(rows: &[Row]) -> Option<String> {
        for_rows(rows, 10.0, 4, Regime::Stop)
    }

    #[track_caller]
    fn assert_advised(row: Row, words: &str) {
        let advice = advice(&[row]).unwrap();
        assert!(advice.contains(words), "{advice}");
    }

    fn passed(mut row: Row, passes: f64, bytes: f64) -> Row {
        (row.passes, row.times.bytes) = (passes, bytes);
        Row { data: Some("`u`".into()), data_bytes: Some(8 << 20), ..row }
    }

    fn late(seconds: f64) -> Row {
        let row = Row::sample(Kind::Barrier, [4.0, seconds, 0.0, 0.0, 0.0]);
        Row { slowest_host: Some("h3".into()), is_host_slow: true, ..passed(row, 5.0, 0.0) }
    }

    #[test]
    fn each_cause_has_its_advice() {
        let faulting = |kind| Row::sample(kind, [0.1, 0.1, 7.0, 0.0, 1.0]);
        let locking = || Row { lock: Some(1), ..Row::sample(Kind::Call, [1.0, 0.0, 0.0, 7.0, 0.0]) };
        let meeting = Row::sample(Kind::Region, [0.1, 0.1, 0.2, 0.0, 7.0]);
        assert_advised(late(4.0), "At p.c:1 the others wait for h3");
        assert_advised(Row { is_host_slow: false, ..late(4.0) }, "some threads have more work");
        assert_advised(Row { is_host_slow: false, is_dealt: true, ..late(4.0) }, "more and smaller");
        assert_advised(passed(Row { kind: Kind::Atomic, ..locking() }, 100.0, 80e3), "for the atomic at");
        assert_advised(passed(faulting(Kind::Region), 12.0, 64.0 * MIB), "schedule(static, 1)");
        assert_advised(passed(faulting(Kind::Region), 12.0, 12.0 * MIB), "share out every loop");
        assert_advised(passed(faulting(Kind::Region), 1.0, MIB), "in one piece");
        assert_advised(passed(meeting, 150.0, 50e3), "do more between two barriers");
        assert_advised(passed(locking(), 100.0, 80e3), "once after the loop, or give --run-ahead");
        assert_advised(passed(locking(), 4.0, 8.0 * MIB), "its own part of the result");
        assert_advised(passed(faulting(Kind::SerialFault), 12.0, 64.0 * MIB), "main alone goes through `u`");
        assert_advised(passed(faulting(Kind::Allocation), 1.0, MIB), "allocate it once");
        assert_advised(faulting(Kind::Discard), "allocate it once");
    }

    #[test]
    fn a_cause_matters_by_all_its_rows_together() {
        assert_eq!(advice(&[late(1.4)]), None);
        assert!(advice(&[late(1.6)]).is_some() && advice(&[late(0.8), late(0.8)]).is_some());
        assert_eq!(advice(&[late(0.8), Row::sample(Kind::Discard, [0.0, 0.0, 0.8, 0.0, 0.0])]), None);
    }

    #[test]
    fn the_worst_row_with_a_known_cause_is_named() {
        let (serial, discard) = ([4.0, 0.0, 0.0, 0.0, 0.0], [0.0, 0.0, 2.0, 0.0, 0.0]);
        let rows = [Row::sample(Kind::Serial, serial), late(3.0), Row::sample(Kind::Discard, discard)];
        assert!(advice(&rows).unwrap().contains("the others wait"));
    }

    #[test]
    fn losses_with_no_known_cause_get_no_advice() {
        assert!(!for_rows(&[late(4.0)], 10.0, 1, Regime::Stop).unwrap().contains("h3"));
        assert_eq!(advice(&[passed(Row::sample(Kind::Barrier, [6.0, 0.5, 0.5, 0.0, 2.0]), 5.0, 3e3)]), None);
        assert_eq!(
            advice(&[passed(Row::sample(Kind::SerialFault, [0.0, 0.0, 5.0, 0.0, 0.0]), 1.0, 3e3)]),
            None
        );
        assert_eq!(advice(&[Row::sample(Kind::Outside, [0.0, 0.0, 0.0, 0.0, 9.0])]), None);
    }
}
