//! What a node knows of the job's data races, and what it does about them. [`crate::page`] finds them.
//!
//! Each node counts the bytes that it has seen race, and passes new ones on to the coordinator, which counts the whole job's.
//! Only that one tells the user, or stops the job. A node that has seen enough by itself meanwhile ends no publication and
//! acknowledges no diff, so that the program does not reach its end first.

use super::{Context, Event};
use crate::STACK_AREAS;
use crate::registry::{Ask, Registry};
use crate::types::job::{Consistency, Job, Mode};
use crate::types::labels::Labels;
use crate::types::race::{Kind, Label, OnRace, Race, TOLERATED_BYTES};
use crate::wire::ToCoordinator;
use lockclock_memory::{Address, Clash, Page};
use rangemap::RangeSet;
use std::collections::BTreeSet;

/// The most runs of one page that are named. They may be different variables.
const NAMED_RUNS: usize = 8;
/// Data without a name is told of once in each area of this size. Each of the heap's size classes has one.
const AREA_BYTES: u64 = 256 << 30;

pub(crate) struct Races {
    policy: OnRace,
    labels: Labels,
    /// Those that this node has found, and those that it has heard of as the coordinator.
    found: RacedBytes,
    heard: RacedBytes,
    /// The areas in which data without a name has been told of.
    told_areas: BTreeSet<u64>,
    /// The race for which this node waits for the job to be stopped.
    fatal: Option<Race>,
}

/// The bytes that have raced. Once they are too many, only their pages are kept.
#[derive(Default)]
struct RacedBytes {
    ranges: RangeSet<Address>,
    count: u64,
}

impl RacedBytes {
    /// Tells whether any byte of the race is new.
    fn add(&mut self, race: &Race) -> bool {
        let before = self.count;
        for run in &race.clash.runs {
            let run = race.address(run.start)..race.address(run.end);
            self.count += self.ranges.gaps(&run).map(|gap| gap.end.0 - gap.start.0).sum::<u64>();
            planted::bug!(RacedBytesCountedAgain => continue);
            self.ranges.insert(run);
        }
        if self.are_too_many() {
            self.ranges.insert(race.page.start()..race.page.next().start());
        }
        self.count > before
    }

    fn are_too_many(&self) -> bool {
        self.count > TOLERATED_BYTES
    }
}

impl Race {
    fn address(&self, offset: u16) -> Address {
        Address(self.page.start().0 + u64::from(offset))
    }

    /// The byte by which it is named.
    fn subject(&self) -> Address {
        self.address(self.clash.torn.unwrap_or(self.clash.runs[0].start))
    }
}

impl Races {
    /// Under the other consistencies a mutex need not pass on the stores that it orders, so merging proves nothing.
    pub fn new(policy: OnRace, job: &Job) -> Self {
        let policy = if job.consistency == Consistency::Release { policy } else { OnRace::Forgive };
        let (labels, found, heard, told_areas) = Default::default();
        Self { policy, labels, found, heard, told_areas, fatal: None }
    }

    pub fn label(&mut self, label: Label) {
        self.labels.add(label);
    }

    /// Looks for no more races: the job has turned strict, so that plain stores may be atomic ones, or it is over.
    pub fn forgive(&mut self) {
        self.policy = OnRace::Forgive;
    }

    pub fn are_sought(&self) -> bool {
        self.policy != OnRace::Forgive
    }

    /// Whether this node's stores to a page can count as racing. Whoever stores to a library's globals has labelled them.
    pub fn are_sought_on(&self, page: Page) -> bool {
        planted::bug!(TrustedLibraryBlamed => return self.are_sought());
        self.are_sought() && !self.labels.is_trusted(page)
    }

    /// Whether the program must get no further.
    pub fn are_fatal(&self) -> bool {
        planted::bug!(ProgramOutrunsItsRace => return false);
        self.fatal.is_some() && self.policy == OnRace::Stop
    }

    fn stops_for(&self, race: &Race) -> bool {
        planted::bug!(TornWordTolerated => return self.policy == OnRace::Stop && race.is_beyond_tolerance);
        self.policy == OnRace::Stop && (race.clash.torn.is_some() || race.is_beyond_tolerance)
    }
}

impl Context {
    /// Takes what comparing two unordered diffs of a page has shown.
    pub fn note_clash(&mut self, page: Page, clash: Option<Clash>) {
        let Some(clash) = clash.filter(|_| self.races.fatal.is_none()) else { return };
        let mut race = Race { page, clash, is_beyond_tolerance: false, label: None };
        let is_new = self.races.found.add(&race);
        race.is_beyond_tolerance = self.races.found.are_too_many();
        race.label = self.races.labels.at(race.subject()).cloned();
        self.races.fatal = self.races.stops_for(&race).then(|| race.clone());
        if is_new || self.races.fatal.is_some() {
            self.emit(Event::Raced(race.subject()));
            self.tell_coordinator(ToCoordinator::Raced(Box::new(race)));
        }
    }

    /// What the coordinator was told in the last epoch may be lost.
    pub fn repeat_fatal_race(&mut self) {
        planted::bug!(FatalRaceToldOnce => return);
        if let Some(race) = self.races.fatal.clone() {
            self.tell_coordinator(ToCoordinator::Raced(Box::new(race)));
        }
    }

    /// The coordinator's part.
    pub fn judge_race(&mut self, mut race: Race, registry: &Registry) {
        let is_new = self.races.heard.add(&race) && !self.races.are_fatal();
        planted::bug!(RacesNotAddedUp => self.races.heard = RacedBytes::default());
        race.is_beyond_tolerance |= self.races.heard.are_too_many();
        if self.races.stops_for(&race) {
            let harm = match race.clash.torn {
                Some(_) => "that would leave a word which nobody stored".to_owned(),
                None => format!("more than {TOLERATED_BYTES} bytes have raced"),
            };
            let data = self.name(race.subject(), &race, registry).unwrap_or_else(|| nameless(race.subject()));
            let reason = format!(
                "{}, and {harm}; {}, or `--races warn` to go on",
                self.finding(&data),
                self.remedies()
            );
            self.races.fatal.get_or_insert(race);
            return self.ask_registry(Ask::Stop(reason));
        }
        let others = race
            .clash
            .runs
            .iter()
            .take(NAMED_RUNS)
            .chain(race.clash.runs.last())
            .map(|run| race.address(run.start));
        let mut told = BTreeSet::new();
        for address in std::iter::once(race.subject()).chain(others).filter(|_| is_new) {
            let name = self.name(address, &race, registry);
            let name = name
                .or_else(|| self.races.told_areas.insert(address.0 / AREA_BYTES).then(|| nameless(address)));
            if let Some(data) = name.filter(|name| told.insert(name.clone())) {
                self.emit(Event::Warning(format!(
                    "{}, so results may be wrong; {}",
                    self.finding(&data),
                    self.remedies()
                )));
            }
        }
    }

    fn finding(&self, data: &str) -> String {
        let workers = if self.job.mode == Mode::Threads { "threads" } else { "ranks" };
        format!(
            "data race on {data}: two {workers} have stored different values there, with nothing to order their stores"
        )
    }

    fn remedies(&self) -> &'static str {
        match self.job.mode {
            Mode::Ranks(_) => "use a mutex or an atomic, or give each rank its own copy",
            Mode::Threads if self.job.outlives_workers() => {
                "use a mutex, an atomic or a reduction, or give each thread its own copy"
            }
            Mode::Threads => {
                "use a mutex, an atomic or a reduction, give each thread its own copy, or run with `--strict`, which \
                 forgives races as one machine does"
            }
        }
    }

    /// What the program calls the data at an address. The launcher reads the files, and replaces what is in angle brackets.
    fn name(&self, address: Address, race: &Race, registry: &Registry) -> Option<String> {
        let labels = &self.races.labels;
        let in_file = |label: &Label, address: Address| match &label.kind {
            Kind::File { path, base } => Some(format!("{path}+{:#x}", address.0.wrapping_sub(base.0))),
            _ => None,
        };
        match race.label.as_ref().filter(|label| label.range.contains(&address)).or(labels.at(address)) {
            Some(&Label { ref range, kind: Kind::Allocation { site } }) => {
                let place = labels.at(site).and_then(|file| in_file(file, site));
                let place =
                    place.map_or_else(|| format!("{:#x}", range.start.0), |it| format!("<code {it}>"));
                Some(format!("the allocation of {} bytes at {place}", range.end.0 - range.start.0))
            }
            Some(label) => Some(format!("<data {}>", in_file(label, address)?)),
            None => registry.region_at(address).map(|name| format!("the region {name:?}")),
        }
    }
}

fn nameless(address: Address) -> String {
    let is_on_stack = STACK_AREAS.iter().any(|area| area.contains(&address));
    format!("{} at {:#x}", if is_on_stack { "the local variable" } else { "the data" }, address.0)
}
