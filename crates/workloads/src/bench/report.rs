//! A benchmark's verdict and figures, as JSON and for people. benchmarks/README.md explains each.

use super::Settings;
use super::histogram::Histogram;
use super::meter::Wire;
use super::tally::{TICK, Tally, Worker};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;

/// The purposes of the bytes that bring a lock's data to the node that acquires it.
const ACQUIRER_PURPOSES: [&str; 2] = ["grants", "fetches"];

/// What a benchmark found, over the workers that lived to its end.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Whether every answer was right.
    pub ok: bool,
    /// What was wrong, if anything.
    error: Option<String>,
    #[serde(flatten)]
    settings: Settings,
    workers: u32,
    dead_workers: u32,
    sections: u64,
    sections_per_s: u64,
    steps: u64,
    /// `acquire_p50_us` and its like.
    #[serde(flatten)]
    times: BTreeMap<String, u64>,
    changed_bytes: u64,
    halo_bytes: u64,
    wire_bytes: Option<u64>,
    acquirer_bytes: Option<u64>,
    bytes_by_purpose: BTreeMap<String, u64>,
    timeline: Timeline,
    by_worker: Vec<Worker>,
}

#[derive(Debug, Serialize)]
struct Timeline {
    start_unix_ms: u64,
    tick_ms: u64,
    sections_per_s: Vec<u64>,
    longest_section_us: Vec<u64>,
}

/// The dead may have saved sections that nobody counted; nothing else excuses a difference.
fn verdict(total: &Tally, dead_workers: u32) -> Option<String> {
    let (run, found) = (total.all_sections, total.audited_sections);
    if let Some(first) = &total.first_wrong_answer {
        Some(format!("{} wrong answers, such as {first}", total.wrong_answers))
    } else if found < run || (found > run && dead_workers == 0) {
        Some(format!("{run} sections were saved, but the data shows {found}"))
    } else {
        None
    }
}

fn times(total: &Tally) -> BTreeMap<String, u64> {
    let histograms: [(&str, &Histogram); 7] = [
        ("acquire", &total.acquire),
        ("hold", &total.hold),
        ("unlock", &total.unlock),
        ("barrier", &total.barrier),
        ("empty_barrier", &total.empty_barrier),
        ("step", &total.step),
        ("setup", &total.setup),
    ];
    let mut times = BTreeMap::new();
    for (name, histogram) in histograms {
        for (label, share) in [("p50", 0.5), ("p99", 0.99), ("max", 1.0)] {
            times.insert(format!("{name}_{label}_us"), histogram.quantile_us(share));
        }
    }
    times
}

impl Report {
    pub(super) fn new(settings: &Settings, mut total: Tally, wire: Option<Wire>) -> Self {
        let dead_workers = lockclock::ranks() - total.workers.len() as u32;
        let error = verdict(&total, dead_workers);
        let ticks = (settings.seconds / TICK.as_secs_f64()).round() as usize;
        total.timeline.resize(total.timeline.len().max(ticks), Default::default());
        total.workers.sort_by_key(|worker| worker.rank);
        let sections = total.sections();
        let per_second = |sections: u64, seconds: f64| (sections as f64 / seconds).round() as u64;
        let to_acquirers = |wire: &Wire| {
            ACQUIRER_PURPOSES.iter().filter_map(|&purpose| wire.bytes_by_purpose.get(purpose)).sum()
        };
        Self {
            ok: error.is_none(),
            error,
            settings: settings.clone(),
            workers: lockclock::ranks(),
            dead_workers,
            sections,
            sections_per_s: per_second(sections, settings.seconds),
            steps: total.step.count() / total.workers.len() as u64,
            times: times(&total),
            changed_bytes: total.changed_bytes,
            halo_bytes: total.halo_bytes,
            wire_bytes: wire.as_ref().map(|wire| wire.wire_bytes),
            acquirer_bytes: wire.as_ref().map(to_acquirers),
            bytes_by_purpose: wire.map(|wire| wire.bytes_by_purpose).unwrap_or_default(),
            timeline: Timeline {
                start_unix_ms: total.start_unix_ms,
                tick_ms: TICK.as_millis() as u64,
                sections_per_s: total
                    .timeline
                    .iter()
                    .map(|t| per_second(t.sections, TICK.as_secs_f64()))
                    .collect(),
                longest_section_us: total.timeline.iter().map(|tick| tick.longest_us).collect(),
            },
            by_worker: total.workers,
        }
    }

    fn write_times(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:<16}{:>12}{:>12}{:>12}", "microseconds", "median", "p99", "longest")?;
        for name in ["acquire", "hold", "unlock", "setup", "step", "barrier", "empty_barrier"] {
            let [median, p99, longest] =
                ["p50", "p99", "max"].map(|label| self.times[&format!("{name}_{label}_us")]);
            if longest > 0 {
                writeln!(f, "{:<16}{median:>12}{p99:>12}{longest:>12}", name.replace('_', " "))?;
            }
        }
        Ok(())
    }

    fn write_bytes(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Some(wire) = self.wire_bytes else { return Ok(()) };
        let (kind, base) =
            if self.steps > 0 { ("halo", self.halo_bytes) } else { ("changed", self.changed_bytes) };
        let ratio = |bytes: u64| bytes as f64 / base.max(1) as f64;
        writeln!(f, "{:.2} bytes on the wire for each of {base} {kind} bytes", ratio(wire))?;
        for (purpose, &bytes) in self.bytes_by_purpose.iter().filter(|&(_, &bytes)| ratio(bytes) >= 0.005) {
            writeln!(f, "{:>8.2} {purpose}", ratio(bytes))?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Settings { seconds, warmup_seconds, .. } = self.settings;
        write!(f, "{} workers, {seconds} s after a warm-up of {warmup_seconds} s: ", self.workers)?;
        if self.steps > 0 {
            write!(f, "{} steps, ", self.steps)?;
        }
        writeln!(f, "{} sections/s", self.sections_per_s)?;
        self.write_times(f)?;
        self.write_bytes(f)?;
        if self.dead_workers > 0 {
            writeln!(f, "{} workers died, and are left out of these figures", self.dead_workers)?;
        }
        match &self.error {
            Some(error) => write!(f, "WRONG: {error}"),
            None => write!(f, "every answer was right"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_death_excuses_extra_sections_and_nothing_excuses_lost_ones() {
        let found = |audited_sections| Tally { all_sections: 10, audited_sections, ..Tally::default() };
        let right = |sections, dead| verdict(&found(sections), dead).is_none();
        assert!(right(10, 0) && right(10, 1) && right(11, 1));
        assert!(!right(9, 0) && !right(9, 1) && !right(11, 0));
    }
}
