//! The promises, as rules about a history.
//!
//! Every rule argues from lines that are present, never from lines that are absent, so records may be cut short
//! or missing. The one exception is [`only_unlocked_sections_are_seen`], which is told whether it may.

use super::floor::Floors;
use super::history::{Fate, History, PageRead, Sighting, Way, author};
use super::{Promise, Records, Violation};
use crate::chaos::record::{CellId, Found, Version};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

/// Applies every rule.
pub fn apply(history: &History, records: Records) -> Vec<Violation> {
    let mut found = Findings(Vec::new());
    let kept = kept_versions(history, &mut found);
    cells_are_whole(history, &mut found);
    only_unlocked_sections_are_seen(history, records, &mut found);
    audits_find_everything(history, &kept, &mut found);
    nothing_stale_is_shown(history, &mut found);
    the_dead_save_nothing(history, &kept, &mut found);
    barriers_publish_notes(history, &mut found);
    barriers_tell_all_the_same(history, &mut found);
    pages_are_as_written(history, &mut found);
    if history.audits.is_empty() {
        found.add(Promise::Progress, "no worker finished".to_owned());
    }
    found.0
}

struct Findings(Vec<Violation>);

impl Findings {
    fn add(&mut self, promise: Promise, evidence: String) {
        self.0.push(Violation { promise, evidence });
    }

    fn add_sighting(&mut self, promise: Promise, sighting: &Sighting, version: Version, why: &str) {
        let Sighting { worker, cell, asked, .. } = sighting;
        self.add(
            promise,
            format!("at {}, worker {worker} found {version} in cell {cell}, {why}", asked.time),
        );
    }
}

/// The versions that must be in each cell's one line of descent, by cell and number.
type Kept = BTreeMap<(CellId, u64), Version>;

/// Collects what is proved saved, what that was built on, and the other halves of its transfers. Two of them with
/// one number mean that a section was built on a state that lacked the other.
fn kept_versions(history: &History, found: &mut Findings) -> Kept {
    let mut kept = Kept::new();
    let mut visited = HashSet::new();
    let mut pending: Vec<_> = history.proofs.iter().map(|proof| (proof.cell, proof.version)).collect();
    while let Some((cell, version)) = pending.pop() {
        if version.number == 0 || !visited.insert((cell, version)) {
            continue;
        }
        if let Some(rival) = kept.insert((cell, version.number), version) {
            let promise = if was_saved(history, version) && was_saved(history, rival) {
                Promise::SavedWritesSurvive
            } else {
                Promise::AcquirersSeeWholeSections
            };
            found.add(promise, format!("cell {cell} has both {version} and {rival}"));
        }
        pending.extend(history.sections.get(&author(version)).into_iter().flat_map(|section| &section.cells));
    }
    kept
}

fn was_saved(history: &History, version: Version) -> bool {
    history.sections.get(&author(version)).is_some_and(|section| section.fate == Fate::Saved)
}

fn whole_sightings(history: &History) -> impl Iterator<Item = (&Sighting, Version)> {
    history.sightings.iter().filter_map(|sighting| match sighting.found {
        Found::Whole(version) => Some((sighting, version)),
        Found::Draft(_) | Found::Torn(_) => None,
    })
}

fn cells_are_whole(history: &History, found: &mut Findings) {
    for sighting in &history.sightings {
        let (promise, version, why) = match (sighting.found, sighting.way) {
            (Found::Whole(_), _) => continue,
            (Found::Draft(version), _) => (Promise::UnfinishedSectionsVanish, version, "as a draft"),
            (Found::Torn(version), Way::Peek) => (Promise::BarriersPublish, version, "torn, after a barrier"),
            (Found::Torn(version), _) => (Promise::AcquirersSeeWholeSections, version, "torn"),
        };
        found.add_sighting(promise, sighting, version, why);
    }
}

fn only_unlocked_sections_are_seen(history: &History, records: Records, found: &mut Findings) {
    if records == Records::MayBeCut {
        return;
    }
    for (sighting, version) in whole_sightings(history).filter(|(_, version)| version.number > 0) {
        let unlocked = history.sections.get(&author(version)).is_some_and(|section| {
            section.fate != Fate::Open && section.cells.contains(&(sighting.cell, version))
        });
        if !unlocked {
            let why = "whose writer never began to unlock";
            found.add_sighting(Promise::UnfinishedSectionsVanish, sighting, version, why);
        }
    }
}

fn audits_find_everything(history: &History, kept: &Kept, found: &mut Findings) {
    for (sighting, version) in whole_sightings(history).filter(|(sighting, _)| sighting.way == Way::Audit) {
        let mut later = kept.range((sighting.cell, version.number + 1)..=(sighting.cell, u64::MAX));
        if let Some((_, lost)) = later.next_back() {
            let why = format!("at the end, so {lost} is lost");
            found.add_sighting(Promise::SavedWritesSurvive, sighting, version, &why);
        }
    }
    for (worker, sum) in history.audits.iter().filter(|(_, sum)| *sum != 0) {
        let evidence = format!("worker {worker} found half a transfer: the balances add up to {sum}");
        found.add(Promise::AcquirersSeeWholeSections, evidence);
    }
}

/// A version was saved before a reading if a barrier lies between them, or if one machine's clock says so.
fn nothing_stale_is_shown(history: &History, found: &mut Findings) {
    let proofs = || history.proofs.iter();
    let by_barrier = Floors::new(proofs().map(|proof| (proof.cell, proof.by.barrier, proof.version)));
    let by_time =
        Floors::new(proofs().map(|proof| ((proof.cell, proof.by.clock), proof.by.time, proof.version)));
    for (sighting, version) in whole_sightings(history) {
        let Sighting { cell, asked, way, confirmed, .. } = *sighting;
        let mut missed = by_barrier.missed(&cell, asked.barrier, version);
        if way != Way::Peek {
            missed = missed.or_else(|| by_time.missed(&(cell, asked.clock), asked.time, version));
        }
        let promise = match way {
            Way::Peek => Promise::BarriersPublish,
            _ if confirmed => Promise::AcquirersSeeWholeSections,
            _ => Promise::NothingStaleIsServed,
        };
        if let Some(missed) = missed {
            found.add_sighting(promise, sighting, version, &format!("though {missed} was saved before"));
        }
    }
}

/// Whoever has been told of a death and then takes a lock finds all that the dead worker ever saves under it.
fn the_dead_save_nothing(history: &History, kept: &Kept, found: &mut Findings) {
    let last_by: HashMap<_, _> =
        kept.iter().map(|(&(cell, _), &version)| ((cell, version.worker), version)).collect();
    for (sighting, version) in whole_sightings(history).filter(|(sighting, _)| sighting.way != Way::Peek) {
        let dead = &history.deaths[&sighting.worker][..sighting.deaths_known];
        let mut theirs = dead.iter().filter_map(|&worker| last_by.get(&(sighting.cell, worker)));
        if let Some(late) = theirs.find(|last| last.number > version.number) {
            let why = format!("and {late} was saved later, by a worker known to be dead");
            found.add_sighting(Promise::UnfinishedSectionsVanish, sighting, version, &why);
        }
    }
}

fn barriers_publish_notes(history: &History, found: &mut Findings) {
    let published: BTreeSet<_> =
        history.passages.iter().map(|passage| (passage.seat, passage.barrier)).collect();
    for read in &history.notes {
        let latest = published.range((read.seat, 0)..=(read.seat, read.barrier)).next_back();
        if let Some((seat, wanted)) = latest.filter(|(_, wanted)| read.value < *wanted) {
            let evidence = format!(
                "after barrier {}, worker {} read {} in the note of seat {seat}, which was set to {wanted}",
                read.barrier, read.worker, read.value
            );
            found.add(Promise::BarriersPublish, evidence);
        }
    }
}

fn pages_are_as_written(history: &History, findings: &mut Findings) {
    for &PageRead { worker, writer, promise, wanted, found } in &history.pages {
        if found != wanted {
            findings.add(
                promise,
                format!("worker {worker} read {found} on a page that rank {writer} had filled with {wanted}"),
            );
        }
    }
}

fn barriers_tell_all_the_same(history: &History, found: &mut Findings) {
    let mut first = HashMap::new();
    for passage in &history.passages {
        let other = *first.entry(passage.barrier).or_insert(passage);
        if other.died != passage.died {
            let evidence = format!(
                "barrier {} told only one of workers {} and {} of a death",
                passage.barrier, other.worker, passage.worker
            );
            found.add(Promise::BarriersPublish, evidence);
        }
    }
}
