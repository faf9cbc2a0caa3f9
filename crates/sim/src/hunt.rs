//! The simulator's own test: for each planted bug, some seed must fail with it and pass without it.

use crate::Options;
use crate::case::{Case, name_of};
use clap::ValueEnum;
use lockclock_sim::{Scale, Trial};
use planted::Bug;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

/// The kinds of run that take turns in a hunt.
const KINDS: [(Trial, Scale); 4] = [
    (Trial::Noise, Scale::Shrunk),
    (Trial::Faults, Scale::Shrunk),
    (Trial::Noise, Scale::Usual),
    (Trial::Faults, Scale::Usual),
];

/// Bugs that take hundreds of seeds, and that do no harm until something fails. Their hunts leave out the other kinds.
const NEED_FAULTS: [Bug; 6] = [
    Bug::DebtDiesWithItsWorker,
    Bug::GoesOnWithoutReleases,
    Bug::LeaseIgnored,
    Bug::ReleaseBeforeItsCauses,
    Bug::SpawnsNotAskedAgain,
    Bug::UnsavedBytesPublished,
];

/// Bugs in checkpoints, which only a job that takes them can show.
const NEED_RESTARTS: [Bug; 6] = [
    Bug::CountedBeforeWhole,
    Bug::CutMissesRelease,
    Bug::CutSplitsBarrier,
    Bug::OutputLetOutEarly,
    Bug::ProposalIgnored,
    Bug::PutOffForgetsWrites,
];

/// Bugs in keepers, which do harm only if a machine fails while its workers step.
const NEED_HALOS: [Bug; 3] = [Bug::KeeperOnSameMachine, Bug::KeptPagesLeftWithOneCopy, Bug::SparesNotKept];

/// Bugs whose races random programs seldom reach. `tests/scripted/planted_bugs.rs` has a story that catches each.
const LEFT_TO_STORIES: [Bug; 17] = [
    Bug::BiasHidesStalePages,
    Bug::DeferredRoundLostWithItsEpoch,
    Bug::FlushMissesPostedReleases,
    Bug::HeardRangesNotPassedOn,
    Bug::HeardWritesIgnored,
    Bug::LastUnlockForgotten,
    Bug::LeavesBeforeItsSignals,
    Bug::MeshForgetsOtherBorrowers,
    Bug::NeighboursLocksNotOwed,
    Bug::PublicationLeavesRoundDeferred,
    Bug::RedoneUnderAllLocks,
    Bug::RoundUnderWayTrusted,
    Bug::SampledOnce,
    Bug::SealIgnored,
    Bug::TokenLeavesOwedRangesBehind,
    Bug::VoidUpdateCountsAsKept,
    Bug::WithheldOnlyFromTheHolder,
];

/// Prints the first case that catches each bug, and tells whether there always was one.
pub fn catches_all(seeds: u64, options: &Options) -> bool {
    let start = Instant::now();
    let hunted = Bug::value_variants().iter().copied().filter(|bug| !LEFT_TO_STORIES.contains(bug));
    let bugs = options.bug.map_or(hunted.collect(), |bug| vec![bug]);
    let caught = bugs.iter().filter(|&&bug| catches(bug, seeds, options)).count();
    println!("{caught} of {} planted bugs were caught in {:.1?}", bugs.len(), start.elapsed());
    caught == bugs.len()
}

fn catches(bug: Bug, seeds: u64, options: &Options) -> bool {
    let Some((case, reason)) = first_failure(bug, seeds, options) else {
        println!("NOT CAUGHT: {}", name_of(bug));
        return false;
    };
    if (Case { bug: None, ..case }).run().is_err() {
        println!("NOT PROVEN: {}, since seed {} fails without it too", name_of(bug), case.seed);
        return false;
    }
    println!("{:<66} {:.60}", case.to_string(), reason.lines().next().unwrap_or_default());
    true
}

/// Cases are begun in order and always finished, so the answer does not depend on the number of threads.
fn first_failure(bug: Bug, seeds: u64, options: &Options) -> Option<(Case, String)> {
    let kinds = KINDS.len() as u64;
    let (next, end) = (AtomicU64::new(0), AtomicU64::new(seeds * kinds));
    let failures = options.in_parallel(|| {
        let turns = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        turns.take_while(|&turn| turn < end.load(Relaxed)).find_map(|turn| {
            let (trial, scale) = KINDS[(turn % kinds) as usize];
            if trial == Trial::Noise && NEED_FAULTS.contains(&bug) {
                return None;
            }
            if trial == Trial::Noise && (NEED_RESTARTS.contains(&bug) || NEED_HALOS.contains(&bug)) {
                return None;
            }
            let trial = if NEED_RESTARTS.contains(&bug) { Trial::Restarts } else { trial };
            let trial = if NEED_HALOS.contains(&bug) { Trial::Halos } else { trial };
            let case = Case { seed: turn / kinds, trial, scale, bug: Some(bug) };
            let reason = case.run_quietly().err()?;
            end.fetch_min(turn, Relaxed);
            Some((turn, case, reason))
        })
    });
    failures.into_iter().flatten().min_by_key(|&(turn, ..)| turn).map(|(_, case, reason)| (case, reason))
}
