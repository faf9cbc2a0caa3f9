//! A profile in seconds of the job's wall time, and in the program's own terms. Scripts rely on the names of its fields.

use crate::names::Names;
use crate::setting::Setting;
use crate::units::{show_count, show_size, show_time};
use lockclock_node::profile::{self, Kind, Measure, Profile};
use lockclock_protocol::job::Mode;
use lockclock_sys::channel::Site;
use lockclock_sys::source::Lines;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;

/// Beyond so many rows, only those that take much time are printed. The others are summed up in one.
const WORST_ROWS: usize = 10;
/// Faults that explain less of a row's loss are not described.
const MINOR_CAUSE: f64 = 0.05;
/// A share of the wall time that is not worth a row or a figure.
const NEGLIGIBLE: f64 = 0.005;
const NANOSECOND: f64 = 1e-9;

/// Where a job's time went.
#[derive(Serialize)]
pub struct Table {
    pub wall_s: f64,
    /// The computing of all workers together, as a multiple of the wall time.
    pub speedup: f64,
    /// The same if memory and synchronisation cost nothing.
    pub allowed_speedup: f64,
    /// Worst first, but for the last, which is the time outside the program.
    pub rows: Vec<Row>,
    pub advice: Option<String>,
}

/// One place in the program.
#[derive(Serialize)]
pub struct Row {
    pub kind: Kind,
    /// A file and line, or else a function.
    pub place: Option<String>,
    #[serde(flatten)]
    pub times: Times,
    pub passes: f64,
    /// The global or the allocation whose pages were waited for longest, and its size.
    pub data: Option<String>,
    pub data_bytes: Option<u64>,
    /// The line whose faults took longest.
    pub faults_at: Option<String>,
    /// The machine that most of the imbalance was spent waiting for, if there is one.
    pub slowest_host: Option<String>,
    /// Whether most of the imbalance was spent waiting for machines that compute more slowly than the others. That is then the worst.
    pub is_host_slow: bool,
    #[serde(skip)]
    pub is_dealt: bool,
    #[serde(skip)]
    pub lock: Option<u64>,
    #[serde(skip)]
    pub held_s: f64,
}

/// The figures of a row that add up.
#[derive(Default, Serialize)]
pub struct Times {
    /// The sum of the five that follow.
    pub wall_s: f64,
    pub computing_s: f64,
    pub imbalance_s: f64,
    pub faults_s: f64,
    pub locks_s: f64,
    pub barrier_s: f64,
    /// All but the computing that the workers shared.
    pub lost_s: f64,
    pub round_trips: f64,
    pub bytes: f64,
}

impl Times {
    fn add(&mut self, other: &Self) {
        self.wall_s += other.wall_s;
        self.computing_s += other.computing_s;
        self.imbalance_s += other.imbalance_s;
        self.faults_s += other.faults_s;
        self.locks_s += other.locks_s;
        self.barrier_s += other.barrier_s;
        self.lost_s += other.lost_s;
        self.round_trips += other.round_trips;
        self.bytes += other.bytes;
    }

    fn of_parts(kind: Kind, parts: [f64; 5]) -> Self {
        let (wall_s, [computing_s, imbalance_s, faults_s, locks_s, barrier_s]) = (parts.iter().sum(), parts);
        let lost_s = if kind == Kind::Serial { wall_s } else { wall_s - computing_s };
        Self { wall_s, computing_s, imbalance_s, faults_s, locks_s, barrier_s, lost_s, ..Self::default() }
    }

    fn of_locks(seconds: f64) -> Self {
        Self { wall_s: seconds, locks_s: seconds, lost_s: seconds, ..Self::default() }
    }
}

/// Gives a profile's sums their names and their weights.
struct Reader<'a> {
    profile: &'a Profile,
    setting: &'a Setting,
    names: Names,
    files: BTreeMap<u32, Option<Lines>>,
    /// The part of the wall time that one worker's time stands for.
    weight: f64,
    slow_hosts: BTreeSet<&'a str>,
}

impl Table {
    pub fn new(mut profile: Profile, setting: &Setting, wall_s: f64) -> Self {
        let sums = std::mem::take(&mut profile.rows);
        let mut reader = Reader::new(&profile, setting, sums.values());
        let span: f64 = sums.values().map(|sums| reader.weigh(sums, Measure::Span)).sum();
        // The compiler makes several instructions of one line.
        let mut by_name = BTreeMap::<_, profile::Row>::new();
        for (place, sums) in sums {
            let kind = match sums.lock {
                _ if sums.allocates => Kind::Allocation,
                // The runtime's locks for atomic words have odd names.
                Some(lock) if !lock.is_multiple_of(2) => Kind::Atomic,
                _ => place.kind,
            };
            by_name.entry((kind, reader.line(&[place.site]))).or_default().merge(sums);
        }
        let mut rows: Vec<_> =
            by_name.into_iter().map(|((kind, place), sums)| reader.row(kind, place, &sums)).collect();
        blame_holders(&mut rows);
        rows.retain(|row| row.times.wall_s > 0.0);
        rows.sort_by(|a, b| b.times.lost_s.total_cmp(&a.times.lost_s));
        let outside = (wall_s - rows.iter().map(|row| row.times.wall_s).sum::<f64>()).max(0.0);
        let times = Times { wall_s: outside, lost_s: outside, ..Times::default() };
        rows.push(Row { times, ..reader.row(Kind::Outside, None, &profile::Row::default()) });
        let work = profile.work as f64;
        Self {
            wall_s,
            speedup: work * NANOSECOND / wall_s,
            allowed_speedup: work / span.max(1.0),
            rows,
            advice: None,
        }
    }
}

/// Several places may take one lock, as all unnamed `critical`s do. Those that hold it make the others wait.
fn blame_holders(rows: &mut [Row]) {
    rows.sort_by_key(|row| row.lock);
    for sharers in rows.chunk_by_mut(|a, b| a.lock.is_some() && a.lock == b.lock) {
        let held: f64 = sharers.iter().map(|row| row.held_s).sum();
        let holder = (0..sharers.len()).max_by(|&a, &b| sharers[a].held_s.total_cmp(&sharers[b].held_s));
        let holder = holder.expect("a chunk is not empty");
        let (share, mut left) = (sharers[holder].held_s / held.max(NANOSECOND), sharers[holder].held_s);
        for waiter in (0..sharers.len()).filter(|&waiter| waiter != holder) {
            let moved = left.min(sharers[waiter].times.locks_s * share);
            left -= moved;
            sharers[waiter].times.add(&Times::of_locks(-moved));
            sharers[holder].times.add(&Times::of_locks(moved));
        }
    }
}

/// The machines with a node whose pace explains over half of all the time that others have waited for it.
fn slow_hosts<'a, 's>(
    profile: &Profile,
    setting: &'a Setting,
    sums: impl Iterator<Item = &'s profile::Row> + Clone,
) -> BTreeSet<&'a str> {
    let paces = Vec::from_iter(profile.paces.values().copied());
    let awaited = |slot| sums.clone().filter_map(|row| row.laggards.get(slot)).sum::<u64>();
    let slow = profile.paces.iter().filter(|(slot, pace)| pace.delay_among(&paces) > awaited(*slot) / 2);
    slow.map(|(&slot, _)| setting.host(slot)).collect()
}

impl<'a> Reader<'a> {
    fn new<'s>(
        profile: &'a Profile,
        setting: &'a Setting,
        sums: impl Iterator<Item = &'s profile::Row> + Clone,
    ) -> Self {
        let slow_hosts = slow_hosts(profile, setting, sums.clone());
        use Measure::{Barrier, Computing, Faults, Imbalance, Locks};
        let weight = match setting.job.mode {
            Mode::Ranks(ranks) => 1.0 / f64::from(ranks),
            Mode::Threads => {
                // Threads may have threads of their own, which `main` knows nothing of.
                let times = sums.flat_map(|row| {
                    [Computing, Imbalance, Faults, Locks, Barrier].map(|it| row.of_workers[it])
                });
                let room = profile.threaded * u64::from(profile.threads) + profile.main_threaded;
                profile.threaded as f64 / room.max(times.sum()).max(1) as f64
            }
        };
        Self { profile, setting, names: Names::new(setting), files: BTreeMap::new(), weight, slow_hosts }
    }

    fn weigh(&self, sums: &profile::Row, measure: Measure) -> f64 {
        sums.of_job[measure] as f64 + sums.of_workers[measure] as f64 * self.weight
    }

    /// Names the first of some nested sites, and the line that it was called from if that is known.
    fn line(&mut self, sites: &[Option<Site>]) -> Option<String> {
        let mut lines = Vec::new();
        for &Site { file, offset } in sites.iter().flatten() {
            let path = Path::new(self.profile.files.get(&file)?);
            let source = self.files.entry(file).or_insert_with(|| Lines::of(path));
            lines.extend(source.iter().flat_map(|source| source.inlined_at(offset.into())));
            if lines.is_empty() {
                lines.push(format!("{}+{offset:#x}", path.file_name()?.display()));
            }
        }
        match &lines[..] {
            [line, caller, ..] if caller != "_start" => Some(format!("{line} from {caller}")),
            lines => lines.first().cloned(),
        }
    }

    fn row(&mut self, kind: Kind, place: Option<String>, sums: &profile::Row) -> Row {
        use Measure::{Barrier, Bytes, Computing, Faults, Imbalance, Locks, Passes, RoundTrips};
        let parts =
            [Computing, Imbalance, Faults, Locks, Barrier].map(|it| self.weigh(sums, it) * NANOSECOND);
        let [round_trips, bytes, passes] = [RoundTrips, Bytes, Passes].map(|it| self.weigh(sums, it).round());
        let (data, data_bytes) =
            heaviest(sums.faults.iter().map(|(fault, &time)| (self.data_at(fault.address), time)), 0.0)
                .flatten()
                .unzip();
        let faults_at =
            heaviest(sums.faults.iter().map(|(fault, &time)| (self.line(&[fault.site]), time)), 0.0)
                .flatten();
        let laggards = sums.laggards.iter().map(|(&slot, &time)| (self.setting.host(slot), time));
        let slow = laggards.clone().filter(|(host, _)| self.slow_hosts.contains(host));
        let is_host_slow = 2 * slow.clone().map(|(_, time)| time).sum::<u64>() > sums.laggards.values().sum();
        let slowest_host = if is_host_slow { heaviest(slow, 0.0) } else { heaviest(laggards, 0.75) };
        Row {
            kind,
            place,
            times: Times { round_trips, bytes, ..Times::of_parts(kind, parts) },
            passes,
            data,
            data_bytes,
            faults_at,
            slowest_host: slowest_host.map(String::from),
            is_host_slow,
            is_dealt: sums.is_dealt,
            lock: sums.lock,
            held_s: sums.held as f64 * NANOSECOND,
        }
    }

    /// The name and the size of the allocation or the global at an address.
    fn data_at(&mut self, address: u64) -> Option<(String, u64)> {
        match self.profile.allocations.range(..=address).next_back() {
            Some((start, (end, sites))) if address < *end => {
                Some((format!("the allocation at {}", self.line(sites)?), end - start))
            }
            _ => self
                .names
                .variable_at(address)
                .map(|(name, range)| (format!("`{name}`"), range.end - range.start)),
        }
    }
}

/// The key that weighs most, if it has more than this share of the whole.
fn heaviest<K: Ord>(parts: impl Iterator<Item = (K, u64)>, share: f64) -> Option<K> {
    let mut sums = BTreeMap::<K, u64>::new();
    parts.for_each(|(key, weight)| *sums.entry(key).or_default() += weight);
    let least = sums.values().sum::<u64>() as f64 * share;
    sums.into_iter().filter(|&(_, sum)| sum as f64 > least).max_by_key(|&(_, sum)| sum).map(|(key, _)| key)
}

impl Row {
    /// The place in words.
    pub fn title(&self) -> String {
        let place = self.place.as_deref().unwrap_or("an unknown line");
        match self.kind {
            Kind::Region => format!("the region at {place}"),
            Kind::Barrier => format!("up to the barrier at {place}"),
            Kind::End => "workers, up to their end".into(),
            Kind::Call if self.lock.is_some() => format!("the lock at {place}"),
            Kind::Call => format!("the call at {place}"),
            Kind::Atomic => format!("the atomic at {place}"),
            Kind::Allocation => format!("the allocation at {place}"),
            Kind::Discard => format!("giving back freed memory, at {place}"),
            Kind::Serial if self.place.is_none() => "main alone, up to its end".into(),
            Kind::Serial => format!("main alone, up to {place}"),
            Kind::SerialFault => format!("main alone, at {place}"),
            Kind::Checkpoint => "checkpoints".into(),
            Kind::Outside => "starting, restarting and ending the job and its threads".into(),
        }
    }

    fn description(&self) -> String {
        let (mut text, times) = (self.title(), &self.times);
        if times.faults_s > MINOR_CAUSE * times.lost_s {
            if let Some(line) = self.faults_at.as_ref().filter(|&line| Some(line) != self.place.as_ref()) {
                text += &format!("; faults at {line}");
            }
            if let Some(data) = &self.data {
                text += &format!("; pages of {data}");
            }
        }
        if let Some(host) = &self.slowest_host
            && times.imbalance_s > times.lost_s / 2.0
        {
            text +=
                &format!("; waiting for {host}{}", if self.is_host_slow { ", which is slow" } else { "" });
        }
        text
    }
}

impl fmt::Display for Table {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "where the job's {} went, worst first", show_time(self.wall_s))?;
        writeln!(
            out,
            "    WALL     LOST  COMPUTE  SLOWER  FAULTS   LOCKS BARRIER   TRIPS      BYTES  PLACE"
        )?;
        let mut line = |times: &Times, place: &str| {
            let share = |seconds: f64| format!("{:.0}%", 100.0 * seconds / self.wall_s);
            write!(out, "{:>8} {:>8} ", show_time(times.wall_s), show_time(times.lost_s))?;
            for part in [times.computing_s, times.imbalance_s, times.faults_s, times.locks_s, times.barrier_s]
            {
                write!(out, "{:>8}", if part < NEGLIGIBLE * self.wall_s { "-".into() } else { share(part) })?;
            }
            writeln!(out, "{:>8} {:>10}  {place}", show_count(times.round_trips), show_size(times.bytes))
        };
        let (outside, places) = self.rows.split_last().expect("one row is always there");
        let is_shown = |&(index, row): &(usize, &Row)| {
            row.times.wall_s >= if index < WORST_ROWS { NEGLIGIBLE } else { MINOR_CAUSE } * self.wall_s
        };
        let (shown, rest): (Vec<_>, Vec<_>) = places.iter().enumerate().partition(is_shown);
        shown.iter().try_for_each(|(_, row)| line(&row.times, &row.description()))?;
        if !rest.is_empty() {
            let mut sum = Times::default();
            rest.iter().for_each(|(_, row)| sum.add(&row.times));
            line(&sum, "other places")?;
        }
        line(&outside.times, &outside.title())?;
        write!(
            out,
            "The program's serial part and imbalance allow {:.1} times the speed of one thread, and this run had {:.2}.",
            self.allowed_speedup, self.speedup
        )?;
        self.advice.iter().try_for_each(|advice| write!(out, "\n{advice}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Row {
        /// A row with these seconds of computing, imbalance, faults, locks and barrier.
        pub fn sample(kind: Kind, parts: [f64; 5]) -> Self {
            Self {
                kind,
                place: Some("p.c:1".into()),
                times: Times::of_parts(kind, parts),
                passes: 0.0,
                data: None,
                data_bytes: None,
                faults_at: None,
                slowest_host: None,
                is_host_slow: false,
                is_dealt: false,
                lock: None,
                held_s: 0.0,
            }
        }
    }

    #[test]
    fn computing_is_lost_only_where_main_is_alone() {
        let times = [Kind::Region, Kind::Serial].map(|it| Times::of_parts(it, [16.0, 8.0, 4.0, 2.0, 1.0]));
        assert_eq!(times.map(|it| (it.wall_s, it.lost_s)), [(31.0, 15.0), (31.0, 31.0)]);
    }

    #[test]
    fn the_wait_for_a_lock_belongs_to_the_place_that_holds_it() {
        let taker = |lock, held_s| Row {
            lock: Some(lock),
            held_s,
            ..Row::sample(Kind::Call, [0.0, 0.0, 0.0, 4.0, 0.0])
        };
        let mut rows = [taker(1, 2.0), taker(1, 6.0), taker(2, 1.0)];
        blame_holders(&mut rows);
        assert_eq!(rows.map(|it| (it.times.locks_s, it.times.lost_s)), [(1.0, 1.0), (7.0, 7.0), (4.0, 4.0)]);
    }
}
