//! The simulator's own test: for each planted bug, some seed must fail with it and pass without it.
//!
//! Some bugs take thousands of seeds, so `catches.txt` remembers a case that has caught each. That is tried first, then
//! the same program with other timing, and only then every seed in turn.

use crate::case::{Case, name_of};
use crate::{Command, Options};
use clap::{Parser, ValueEnum};
use lockclock_sim::{Scale, Trial, variation};
use planted::Bug;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

/// How many variations of a remembered case are tried.
const VARIATIONS: u64 = 300;

/// Bugs that take hundreds of seeds, and that do no harm until something fails. Their hunts leave out the other kinds.
const NEED_FAULTS: &[Bug] = &[
    Bug::LeaseIgnored,
    Bug::ReleaseBeforeItsCauses,
    Bug::SavedPageNotPinned,
    Bug::TwinOutlivesItsSharers,
    Bug::UnmarkedPageOwned,
    Bug::UnsavedBytesPublished,
];

/// Bugs in checkpoints, which only a job that takes them can show, and those that such jobs show soonest.
const NEED_RESTARTS: &[Bug] = &[
    Bug::AbsentHolderGivenUp,
    Bug::ChangedBeforeLogged,
    Bug::CheckpointKeepsDeadBytes,
    Bug::CommitForgetsLaterChanges,
    Bug::CountedBeforeWhole,
    Bug::CutMissesRelease,
    Bug::CutSplitsBarrier,
    Bug::DoubtfulOutputRepeated,
    Bug::FirstMajorityGoesOn,
    Bug::ForgottenBlockAwaited,
    Bug::ListenerBlamed,
    Bug::OutputLetOutEarly,
    Bug::ProposalIgnored,
    Bug::PutOffForgetsWrites,
    Bug::OutdatedDraftKept,
    Bug::AbandonedDraftForgetsWrites,
    Bug::SpareForgetsShares,
];

/// Bugs that count as caught only by a failure with these words.
const MESSAGES: &[(Bug, &str)] = &[
    (Bug::AbsentHolderGivenUp, "whose holders were only cut off"),
    (Bug::DoubtfulOutputRepeated, "output comes twice without a warning"),
    (Bug::FirstMajorityGoesOn, "dropped for an outage of the whole network"),
    (Bug::ListenerBlamed, "dropped in place of a bad one"),
    (Bug::PageCacheTrusted, "a torn write was taken for damage"),
    (Bug::SpareForgetsShares, "whose missing share a spare had"),
];

/// Bugs in large sections.
const NEED_STACKS: &[Bug] = &[Bug::SectionStoredOverLockedBytes, Bug::StoredSectionUnpublished];

/// Bugs in what a mutex passes on under `release`.
const NEED_LEDGERS: &[Bug] = &[
    Bug::PageOutstaysItsToken,
    Bug::TokenForgetsItsDebt,
    Bug::TokenSkipsTheGate,
    Bug::UnboundCopyKept,
    Bug::UnlockedPageKeptForGood,
];

/// Bugs in the debts that tokens carry. Each must cause a wrong byte.
const NEED_DEPOTS: &[Bug] = &[
    Bug::CarriedDebtDropped,
    Bug::CarriedDebtLeavesNoGap,
    Bug::DebtLeavesAPageUnnamed,
    Bug::DebtTravelsWithUnlistedPages,
    Bug::GapOfALaterDebtClosed,
    Bug::OlderDebtHidesNewer,
    Bug::OlderPaymentTakenForNewer,
    Bug::ShownPagesUnnamed,
    Bug::UnusedTokenShedsItsDebts,
];

/// Bugs in posted updates, with the words of the failures that they must cause.
const NEED_REDUCTIONS: &[(Bug, &str)] = &[
    (Bug::ExactSumsRegrouped, "own words"),
    (Bug::LogWaitsForBarrier, "never takes effect"),
    (Bug::OldParcelApplied, "sum is wrong"),
    (Bug::PostedPageStaysOpen, "own words"),
    (Bug::ReductionIgnoresOutsiders, "sum is wrong"),
    (Bug::RoundingNotPosted, "rounded wrongly"),
    (Bug::RoundsEndWithLeaders, "rounds"),
    (Bug::SectionBesideSettling, "sections' sum"),
    (Bug::SettledParcelLeft, "sum is wrong"),
    (Bug::ShownPageMissesUpdate, "own words"),
    (Bug::SlicesNotAwaited, "sum is wrong"),
    (Bug::SliceAppliedByEveryPoster, "sum is wrong"),
    (Bug::TakenNameUnmarked, "sections' sum"),
    (Bug::UpdateOvertakesShadow, "own words"),
    (Bug::UpdateOvertakesWrites, "has overtaken"),
    (Bug::WithdrawnArrivalCounts, "before all had come"),
    (Bug::WithholdingForgotten, "own words"),
];

/// Bugs whose races random programs seldom reach. `tests/scripted/planted_bugs.rs` has a story that catches each.
const LEFT_TO_STORIES: &[Bug] = &[
    Bug::AnsweredUpdateCrossed,
    Bug::AnyStarvedMachineBlamed,
    Bug::AnyUnlockEndsCut,
    Bug::AnyHomeIsAWitness,
    Bug::AnyWitnessWillDo,
    Bug::BarPassesOnlyAlongTheTree,
    Bug::BarredJobIsImpatient,
    Bug::BiasHidesStalePages,
    Bug::DroppedPagesForgotten,
    Bug::DraftDroppedWithCheckpoint,
    Bug::SpillsForCheckpoints,
    Bug::FirstTouchesNotHeld,
    Bug::CrowdingAwaitsAttempt,
    Bug::CancelledParcelsUnmissed,
    Bug::UnreadDraftForgotten,
    Bug::EarlierRoundKept,
    Bug::PagesStayOpenAtCut,
    Bug::FullMachineHoldsCopies,
    Bug::NewHolderSentDifference,
    Bug::MovedHolderForgotten,
    Bug::SpreadsDuringPause,
    Bug::AwaitedSpillsGoLast,
    Bug::SpillsToShortHome,
    Bug::OverfillUnforeseen,
    Bug::LastCheckpointHasNoDeadline,
    Bug::LastCopyShed,
    Bug::ShedCopyTakenForBase,
    Bug::CopiesKeptSoonerThanGoOn,
    Bug::OutputFlowsUnbarred,
    Bug::LogHasNoBound,
    Bug::LogDroppedUnbarred,
    Bug::OutputPiecesNotKept,
    Bug::FillingBorrowsAhead,
    Bug::BiasedUnlockPassesNothingOn,
    Bug::BindingServedEarly,
    Bug::BreachMissesNestedBytes,
    Bug::BreachMissesUnsavedReleases,
    Bug::BreachOmitsTheDead,
    Bug::BreachOutrunsRecovery,
    Bug::BrokenLinkNotWatched,
    Bug::BrokenLinkUsesUpRestarts,
    Bug::BuriedStoreUnseen,
    Bug::BytesBesideASpanTakenForBound,
    Bug::CollapsedStampsTakenForProof,
    Bug::CopiedFolderTrusted,
    Bug::DisksOutsideTheViewUncounted,
    Bug::OnlyOwnFolderForbidsAStart,
    Bug::UnheardDiskTakenForEmpty,
    Bug::CopiesShareRack,
    Bug::CrossedUpdatesUnseen,
    Bug::CutAtOnce,
    Bug::CutBytesFreedUnpublished,
    Bug::CutForgivesAll,
    Bug::CutNotAskedAgain,
    Bug::CutPublishedUnlogged,
    Bug::CutSectionResumed,
    Bug::DeadBytesKeptPrivately,
    Bug::DeadLoanKept,
    Bug::DeadWritersMarkerSkipped,
    Bug::DebtsDieWithTheirNode,
    Bug::DeclinedPageOfferedAgain,
    Bug::DoublePassCountedTwice,
    Bug::VoidedPagesAwaitTheirFaults,
    Bug::WaiterFetchesNothing,
    Bug::TokenNeverLingers,
    Bug::TokenLingersInVain,
    Bug::FetchedPagesStayOutOfImage,
    Bug::TokenKeptInVain,
    Bug::StraddlingRecordWaitsTwice,
    Bug::UsualPagesFetchedOneByOne,
    Bug::TokenForgetsUsualPages,
    Bug::ValidPageAwaitsItsFault,
    Bug::EarlyGrantOutlastsAcquire,
    Bug::EpochOpensTheGate,
    Bug::EveryOverwriteRaces,
    Bug::EverybodyStandsIn,
    Bug::FatalRaceToldOnce,
    Bug::FetchOutlivesItsFrame,
    Bug::FlushMissesPostedReleases,
    Bug::ForgottenBlockAwaited,
    Bug::GivenUpPagesForgotten,
    Bug::EarlyTokenTaken,
    Bug::PageOpenedLateOutstaysItsToken,
    Bug::OldInquiryTrusted,
    Bug::BookingOfAnothersCellNotAwaited,
    Bug::CellGoesToAnotherLock,
    Bug::OneTokenOpensACell,
    Bug::OneLockCarriesACell,
    Bug::UnlockedCellTakenForBound,
    Bug::SharedCellUnnoticed,
    Bug::CellSharedWithoutNotice,
    Bug::RoundLeavesCellsUnnoticed,
    Bug::StoreInCellsNotPassedOn,
    Bug::GrantLeavesLastPageUnnamed,
    Bug::TokenLeavesLastPageUnnamed,
    Bug::GrantOutlastsMonitorsLease,
    Bug::HalfStoredSectionFreed,
    Bug::HeardByOneAwaited,
    Bug::HearsayTakenForProof,
    Bug::HeldBackBytesDieUnpublished,
    Bug::HeldBackBytesRead,
    Bug::FreedBytesAwaited,
    Bug::HolderNotToldOfCut,
    Bug::HoldersShareRack,
    Bug::HomeFindsNoRace,
    Bug::IdleNodeKeepsSavedPage,
    Bug::JoinerLacksTombstones,
    Bug::KeptBeforeChildrenHave,
    Bug::KeptLoanCleared,
    Bug::LastCopiesDropped,
    Bug::LastWriteInDoubt,
    Bug::LateReadingIsJobsOwn,
    Bug::RemadeDirectoryIsOld,
    Bug::TakingsNeverRace,
    Bug::LeaseIgnored,
    Bug::LeaverTakesLastCopy,
    Bug::LeavesBeforeItsSignals,
    Bug::LengthUnchecked,
    Bug::LentWithoutLostDiff,
    Bug::LostBindingsLeftUnwritten,
    Bug::LostBindingsTrusted,
    Bug::MeshForgetsOtherBorrowers,
    Bug::MeshIgnoresOutsiders,
    Bug::MonitorsBlamed,
    Bug::NeighboursStoresUnnamed,
    Bug::NodesWritesUnnamed,
    Bug::LaterWriteNotHeldBack,
    Bug::ShrunkPageStaysHeldBack,
    Bug::MovedShardServesAtOnce,
    Bug::NestedBytesNotRepeated,
    Bug::NewcomerLeftIdle,
    Bug::NobodyStandsIn,
    Bug::NotesTakeShortCuts,
    Bug::OlderCopiesMissBinding,
    Bug::OneMonitorExpiresLease,
    Bug::OnlyLastBytesJudged,
    Bug::OverwriteUnstamped,
    Bug::OverwrittenByteMayReturn,
    Bug::OverwrittenWordsUnread,
    Bug::OwnSectionTakenForRival,
    Bug::OwnStampsTakenForRivals,
    Bug::PatienceBeginsAnew,
    Bug::PausedWithUpdateOnItsWay,
    Bug::PlainBytesCutSection,
    Bug::ProgramOutrunsItsRace,
    Bug::ProposalIgnored,
    Bug::ProvisionalStampsTakenForProof,
    Bug::PublicationLeavesCarriedDebts,
    Bug::PublicationLeavesDebts,
    Bug::OvertakenDiffTakenForRace,
    Bug::PublishedPageLentBlank,
    Bug::QuiescenceIgnored,
    Bug::RacedBytesCountedAgain,
    Bug::RacesNotAddedUp,
    Bug::RecallMissesMovedPage,
    Bug::RedoneUnderAllLocks,
    Bug::RefusalEndsJob,
    Bug::RegrantBeforeWriteBack,
    Bug::ReleaseBeforeItsCauses,
    Bug::RepairIgnoresRacks,
    Bug::ReportOnlyByProxy,
    Bug::ReturnedDebtForgotten,
    Bug::RevokedPageWritten,
    Bug::RewindIgnoresFiles,
    Bug::RunnersRoomIgnored,
    Bug::SavedBehindBarriers,
    Bug::SavedPageNotPinned,
    Bug::SeatedDebtsUnpaid,
    Bug::SeatedLockOwesNoRound,
    Bug::SeatHidesHeldBackBytes,
    Bug::SeatKeepsPublishedBytes,
    Bug::SectionNeverCut,
    Bug::SeenStampsIgnored,
    Bug::SerialPhaseEndsAsTwoMeetings,
    Bug::SharedPageLentBlank,
    Bug::SharersWritesStampedLate,
    Bug::ShortLogInherited,
    Bug::SmallMachineEndsJob,
    Bug::SmallNestedReleaseDirty,
    Bug::SpareForgetsShares,
    Bug::SpareLeftWaiting,
    Bug::StragglerBlamedThoughNobodyWaits,
    Bug::SparesRoomIgnored,
    Bug::StaleCopyUnseen,
    Bug::StampedBeforeOverwritten,
    Bug::StandInIsHasty,
    Bug::TeamNotPublished,
    Bug::TeamPartlyPublished,
    Bug::TokenForgottenDirty,
    Bug::TornWordTolerated,
    Bug::TrustedLibraryBlamed,
    Bug::TryRefusedByAPlace,
    Bug::UnlockOutrunsFreedStores,
    Bug::UnlockOvertakesUnlockedWrites,
    Bug::UnlockReturnsWhileCut,
    Bug::UnsavedBytesPublished,
    Bug::VotersShareRack,
    Bug::VotersStayInOneRack,
    Bug::WitnessDropsUnsaved,
    Bug::WitnessKeepsSilent,
    Bug::WitnessSubmitsOnce,
    Bug::WitnessedOverAGap,
    Bug::WitnessesTakenForOne,
    Bug::HomeWitnessesOverAGap,
    Bug::DepositNotHurried,
    Bug::WorkersRunOnAtRegrouping,
    Bug::WriteBackOvertakesRelease,
    Bug::WriteUnderWayCounted,
    Bug::WindowLacksOwnBytes,
    Bug::WindowOutlastsAcquire,
    Bug::WindowOutlastsBarrier,
    Bug::WindowOutlastsNotice,
    Bug::WindowShowsOuterBytes,
    Bug::WindowStoreUntallied,
];

/// Prints a case that catches each bug, and tells whether there always was one. It can `remember` them for next time.
pub fn catches_all(seeds: u64, remember: bool, options: &Options) -> bool {
    let (start, stories) = (Instant::now(), include_str!("../tests/scripted/planted_bugs.rs"));
    if let Some(&bug) = LEFT_TO_STORIES.iter().find(|bug| !stories.contains(&format!(": {bug:?} by "))) {
        println!("NO STORY: {}", name_of(bug));
        return false;
    }
    let hunted = Bug::value_variants().iter().copied().filter(|bug| !LEFT_TO_STORIES.contains(bug));
    let bugs = options.bug.map_or(hunted.collect(), |bug| vec![bug]);
    let caught: Vec<Case> = bugs.iter().filter_map(|&bug| catch(bug, seeds, options)).collect();
    println!("{} of {} planted bugs were caught in {:.1?}", caught.len(), bugs.len(), start.elapsed());
    if remember {
        let others = remembered().filter(|old| caught.iter().all(|new| new.bug != old.bug));
        let mut cases: Vec<Case> = others.chain(caught.iter().copied()).collect();
        cases.sort_by_key(|case| case.bug.map(name_of));
        let text: String = cases.iter().map(|case| format!("{case}\n")).collect();
        std::fs::write(concat!(env!("CARGO_MANIFEST_DIR"), "/catches.txt"), text).expect("it can be written");
    }
    caught.len() == bugs.len()
}

/// Each line is the arguments of `replay`. One whose bug is gone is left out.
fn remembered() -> impl Iterator<Item = Case> {
    include_str!("../catches.txt").lines().filter_map(|line| {
        let options = Options::try_parse_from(["", "replay"].into_iter().chain(line.split(' '))).ok()?;
        if let Command::Replay { seed, .. } = options.command { Some(options.case(seed)) } else { None }
    })
}

fn catch(bug: Bug, seeds: u64, options: &Options) -> Option<Case> {
    let again = remembered().find(|case| case.bug == Some(bug)).and_then(|case| {
        let vary = |turn| Case { seed: variation(case.seed, turn), ..case };
        failure_of(case).map(|reason| (case, reason)).or_else(|| first_failure(VARIATIONS, vary, options))
    });
    let kinds = kinds_for(bug);
    let count = kinds.len() as u64;
    let afresh = |turn| {
        let (trial, scale) = kinds[(turn % count) as usize];
        Case { seed: turn / count, trial, scale, bug: Some(bug) }
    };
    let Some((case, reason)) = again.or_else(|| first_failure(seeds * count, afresh, options)) else {
        println!("NOT CAUGHT: {}", name_of(bug));
        return None;
    };
    if (Case { bug: None, ..case }).run().is_err() {
        println!("NOT PROVEN: {}, since seed {} fails without it too", name_of(bug), case.seed);
        return None;
    }
    println!("{:<66} {:.60}", case.to_string(), reason.lines().next().unwrap_or_default());
    Some(case)
}

/// Why a case fails, unless that is not what its bug should cause.
fn failure_of(case: Case) -> Option<String> {
    let expected = MESSAGES.iter().chain(NEED_REDUCTIONS).find(|(bug, _)| Some(*bug) == case.bug);
    let is_of_depots = case.bug.is_some_and(|bug| NEED_DEPOTS.contains(&bug));
    let expected = expected.map(|&(_, words)| words).or(is_of_depots.then_some("wrong byte"));
    case.run_quietly().err().filter(|reason| expected.is_none_or(|words| reason.contains(words)))
}

/// The kinds of run that take turns in a bug's hunt.
fn kinds_for(bug: Bug) -> Vec<(Trial, Scale)> {
    let trials: &[Trial] = match bug {
        Bug::PageCacheTrusted => &[Trial::Disks],
        _ if NEED_RESTARTS.contains(&bug) => &[Trial::Restarts],
        // With the usual limits, such a seed takes six times as long.
        _ if NEED_STACKS.contains(&bug) => return vec![(Trial::Stacks, Scale::Shrunk)],
        _ if NEED_REDUCTIONS.iter().any(|it| it.0 == bug) => return vec![(Trial::Reductions, Scale::Shrunk)],
        _ if NEED_LEDGERS.contains(&bug) => &[Trial::Ledgers],
        _ if NEED_DEPOTS.contains(&bug) => &[Trial::Depots],
        _ if NEED_FAULTS.contains(&bug) => &[Trial::Faults],
        _ => &[Trial::Noise, Trial::Faults],
    };
    [Scale::Shrunk, Scale::Usual]
        .into_iter()
        .flat_map(|scale| trials.iter().map(move |&trial| (trial, scale)))
        .collect()
}

/// Cases are begun in order and always finished, so the answer does not depend on the number of threads.
fn first_failure(count: u64, case: impl Fn(u64) -> Case + Sync, options: &Options) -> Option<(Case, String)> {
    let (next, end) = (AtomicU64::new(0), AtomicU64::new(count));
    let failures = options.in_parallel(|| {
        let turns = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        turns.take_while(|&turn| turn < end.load(Relaxed)).find_map(|turn| {
            let reason = failure_of(case(turn))?;
            end.fetch_min(turn, Relaxed);
            Some((turn, reason))
        })
    });
    failures.into_iter().flatten().min().map(|(turn, reason)| (case(turn), reason))
}
