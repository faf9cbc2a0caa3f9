//! `--check`: gathers the races that the nodes have found, and names their data and their lines.

use super::places::{Allocation, Places};
use crate::launch::setting::Setting;
use lockclock_memory::Address;
use lockclock_node::profile::Profile;
use lockclock_protocol::STACK_AREAS;
use lockclock_protocol::wire::{Clue, Finding, Race};
use serde::Serialize;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

/// A race's allocation is looked up after so long. Its node has told of it by then, and the memory has seldom been used again.
const SETTLING: Duration = Duration::from_millis(300);
/// The races that are kept, and those that are printed.
const MOST_KEPT: usize = 4096;
const MOST_SHOWN: usize = 20;
/// In data whose bounds are unknown, a recent store is taken for a clue if it is this near.
const NEAR: u64 = 4096;

/// One race is kept for each of these: its allocation's start or else its own address, and its sites.
type Kind = (u64, [Option<u64>; 2]);

/// The findings so far.
#[derive(Default)]
pub struct Findings {
    unsettled: VecDeque<(Instant, Race)>,
    settled: BTreeMap<Kind, (Race, Option<Allocation>)>,
    is_strict: bool,
}

/// What a check has found.
#[derive(Serialize)]
pub struct Check {
    /// Whether the job turned strict, after which nothing was checked.
    strict: bool,
    races: Vec<NamedRace>,
}

#[derive(Serialize)]
struct NamedRace {
    data: String,
    /// From the start of the data, if that is known.
    offset: Option<u64>,
    address: u64,
    writers: [Writer; 2],
}

#[derive(Serialize, PartialEq, Eq, PartialOrd, Ord)]
struct Writer {
    line: Option<String>,
    node: u32,
    /// Whether that line was seen to store to this very byte, since the node's last acquire.
    certain: bool,
}

impl Findings {
    /// Takes those that have been merged into the profile.
    pub fn take_from(&mut self, profile: &mut Profile) {
        for finding in std::mem::take(&mut profile.findings) {
            match finding {
                Finding::Race(race) => self.unsettled.push_back((Instant::now(), race)),
                Finding::Strict => self.is_strict = true,
            }
        }
        self.settle(SETTLING, profile);
    }

    fn settle(&mut self, age: Duration, profile: &Profile) {
        while let Some((_, race)) = self.unsettled.pop_front_if(|(heard, _)| heard.elapsed() >= age) {
            let allocation = profile.allocation_at(race.address.0);
            let key = (allocation.as_ref().map_or(race.address.0, |(range, _)| range.start), race.sites());
            let is_better = |(kept, _): &(Race, _)| race.certainty() > kept.certainty();
            if self.settled.get(&key).map_or(self.settled.len() < MOST_KEPT, is_better) {
                self.settled.insert(key, (race, allocation));
            }
        }
    }

    pub fn finish(mut self, profile: &Profile, setting: &Setting) -> Check {
        self.settle(Duration::ZERO, profile);
        let mut places = Places::new(&profile.files, setting);
        let mut all = Vec::from_iter(self.settled.into_values().map(|it| NamedRace::new(it, &mut places)));
        all.sort_by_key(|race| (race.doubt(), race.address));
        let mut races = Vec::<NamedRace>::new();
        for race in all {
            if !races.iter().any(|better| race.repeats(better)) {
                races.push(race);
            }
        }
        Check { strict: self.is_strict, races }
    }
}

impl NamedRace {
    fn new((Race { address, writers }, allocation): (Race, Option<Allocation>), places: &mut Places) -> Self {
        let (name, range) = places.data_at(address.0, allocation).unzip();
        let data = name.unwrap_or_else(|| {
            let is_local = STACK_AREAS.iter().any(|area| area.contains(&address));
            if is_local { "a local variable" } else { "memory with no known name" }.into()
        });
        let mut writers = writers.map(|(node, clues)| {
            let clue = clues.iter().find(|clue| is_in_same_data(clue, address, range.as_ref()));
            let line = clue.and_then(|clue| places.line(&[Some(clue.store.site.into())]));
            Writer {
                certain: line.is_some() && clue.is_some_and(|it| it.is_certain(address)),
                line,
                node: node.0,
            }
        });
        writers.sort();
        Self { data, offset: range.map(|it| address.0 - it.start), address: address.0, writers }
    }

    fn doubt(&self) -> usize {
        self.writers.iter().map(|it| usize::from(!it.certain) + usize::from(it.line.is_none())).sum()
    }

    /// Whether it tells of no data and no line that the other does not.
    fn repeats(&self, other: &Self) -> bool {
        let is_told = |own: &Writer| own.line.is_none() || other.writers.iter().any(|it| it.line == own.line);
        self.data == other.data && self.writers.iter().all(is_told)
    }

    fn describe(&self) -> String {
        let place = match self.offset {
            Some(offset) => format!("at byte {offset}"),
            None => format!("at {:#x}", self.address),
        };
        let [one, other] = self.writers.each_ref().map(|Writer { line, node, certain }| match line {
            Some(line) if *certain => format!("node {node} wrote it at {line}"),
            Some(line) => format!("node {node} wrote it, probably at {line}"),
            None => format!("node {node} wrote it at an unknown line"),
        });
        format!("data race on {}, {place}\n    {one}\n    {other}", self.data)
    }
}

fn is_in_same_data(clue: &Clue, address: Address, data: Option<&Range<u64>>) -> bool {
    let is_near = clue.is_recent && clue.distance(address) <= NEAR;
    clue.distance(address) == 0 || data.map_or(is_near, |it| it.contains(&clue.store.address.0))
}

impl Check {
    /// What the user is told.
    pub fn messages(&self) -> Vec<String> {
        let mut messages = Vec::from_iter(self.races.iter().take(MOST_SHOWN).map(NamedRace::describe));
        let count = match self.races.len() {
            0 => "no data race".to_owned(),
            1 => "1 data race".to_owned(),
            many if many > MOST_SHOWN => format!("{many} data races, all of which --report lists"),
            many => format!("{many} data races"),
        };
        messages.push(if self.strict {
            format!("--check found {count} before the job turned strict, and could check nothing after that")
        } else {
            format!("--check found {count}; it sees only bytes that two nodes both change, and no loads")
        });
        messages
    }
}
