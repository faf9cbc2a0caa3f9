//! The list of planted bugs. Each is a mistake that would be easy to make, and that breaks a promise.

/// A planted bug. Search for its name to find where it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "armed", derive(clap::ValueEnum))]
pub enum Bug {
    /// A thread's posted updates are applied before its earlier writes are published.
    UpdateOvertakesWrites,
    /// A page stays mapped though its thread has posted an update for it.
    PostedPageStaysOpen,
    /// A page that is being shown with its posted updates misses a later one.
    ShownPageMissesUpdate,
    /// A worker that is brought back forgets the pages for which its thread has posted updates.
    WithholdingForgotten,
    /// An update is logged ahead of the earlier ones that have been summed in its page's shadow.
    UpdateOvertakesShadow,
    /// Floats are summed in a shadow, though their code does not allow regrouping.
    ExactSumsRegrouped,
    /// An update is applied with another rounding than its thread's.
    RoundingNotPosted,
    /// A thread waits at a barrier for ever with its posted updates.
    LogWaitsForBarrier,
    /// An arrival is refused for its deadline, but the registry still counts it.
    WithdrawnArrivalCounts,
    /// A thread settles the log that it had left for a barrier, and does not take its parcel away.
    SettledParcelLeft,
    /// The rounds of a large merge end when the leader has no more, though others have.
    RoundsEndWithLeaders,
    /// The parcel of an earlier meeting is applied again.
    OldParcelApplied,
    /// A member goes on before the others have applied their slices.
    SlicesNotAwaited,
    /// A slice is applied by every member that has posted to it.
    SliceAppliedByEveryPoster,
    /// A leader applies its team's parcels without a lock, though other threads are running.
    ReductionIgnoresOutsiders,
    /// A lock is taken in earnest, and its sections are still posted.
    TakenNameUnmarked,
    /// A lock's first real section begins while posted ones are being applied.
    SectionBesideSettling,
    /// A diff takes every 8-byte word that it touches, and with it the neighbours' bytes.
    DiffWidenedToWords,
    /// A new copy counts as filled though it was sent nothing, and later serves what it does not have.
    EmptyNodeServes,
    /// A log goes on after a frame that it can read, though the sync of that frame may have failed.
    PageCacheTrusted,
    /// In a job that outlives its workers, a node owns pages that it has not marked as scratch.
    UnmarkedPageOwned,
    /// A node merges a lock's bytes into a page that has been discarded since they were written.
    DeadLockBytesMerged,
    /// `main`'s node stores such bytes in a page that no other node has had since.
    DeadBytesKeptPrivately,
    /// A home takes in bytes of a page that has been discarded since they were written.
    DeadBytesReachHome,
    /// A large section's release does not wait until the bytes that its worker has stored are published.
    StoredSectionUnpublished,
    /// A large section is stored on a page that has bytes of a lock.
    SectionStoredOverLockedBytes,
    /// A lock is granted again, though its dead holder may have stored part of a large section.
    HalfStoredSectionFreed,
    /// A node merges what a page's frame lacked, though that frame has since become a twin.
    FetchOutlivesItsFrame,
    /// An owner lends a page whose other writer has died with a diff on its way.
    LentWithoutLostDiff,
    /// A node lets its members through a barrier without the updates that died with their writer.
    DeadWritersMarkerSkipped,
    /// A node looks for a large section's pages in a block that a sweep has forgotten.
    ForgottenBlockAwaited,
    /// A node keeps a loan that was on its way when its pages were discarded.
    DeadLoanKept,
    /// A node says that it has frozen pages, while their bytes are still on their way from it.
    FreezeAnsweredEarly,
    /// An owner clears discarded pages without a word, though other nodes have had them.
    LentPageClearedAlone,
    /// A node that loses the claim to a fresh page takes what its workers have written for the page's twin.
    LostFirstWrite,
    /// An owner keeps offering a page to writers that cannot take it.
    DeclinedPageOfferedAgain,
    /// A worker goes on reading zeroes in place of a page that has since been written on its own node.
    BlankPageKept,
    /// A discarded page is granted as blank before its old bytes have left the image.
    BlankPageUnprepared,
    /// A node that joins the job does not learn which pages have been discarded.
    JoinerLacksTombstones,
    /// A checkpoint keeps the old bytes of pages that have been discarded.
    CheckpointKeepsDeadBytes,
    /// A scratch page may stay with its node although it holds a saved write.
    SavedPageNotPinned,
    /// An owned page keeps its twin when its last sharer dies.
    TwinOutlivesItsSharers,
    /// A node's witness may be on its own machine, or on one that shares no shard with it.
    AnyWitnessWillDo,
    /// A release goes to the witness, though an earlier one of its lock is neither there nor saved.
    WitnessedOverAGap,
    /// Nor does a witness get those that another has been sent.
    WitnessesTakenForOne,
    /// A lock's home is the witness, though it shares no shard with the releaser.
    AnyHomeIsAWitness,
    /// It answers for a release whose predecessor has yet to come.
    HomeWitnessesOverAGap,
    /// A deposit waits for company, though a worker waits for it to be saved.
    DepositNotHurried,
    /// A witness is told to drop releases that are not saved yet.
    WitnessDropsUnsaved,
    /// A witness does not submit what it keeps when an epoch begins.
    WitnessKeepsSilent,
    /// It does so once, and forgets those releases though the job has not settled.
    WitnessSubmitsOnce,
    /// Publications and rounds do not wait for witnessed releases.
    FlushMissesWitnessed,
    /// Messages of earlier epochs are handled like any other.
    FenceRemoved,
    /// A barrier's round writes back only the locks that have nested releases.
    WriteBackSkipped,
    /// A sweep forgets gaps that reach beyond the write-back.
    GapForgottenDirty,
    /// Releases that gather at a node are not submitted when the one before them is saved.
    GatheredNeverSubmitted,
    /// Of the releases that gather at a node, only the first one's bytes are submitted.
    GatheredReleaseDropped,
    /// Memory that is reused within a section takes its node's values, though the worker sees its own.
    RewriteBuriesOwnBytes,
    /// A mutex goes to its next holder while the last one's unlocked writes are still on their way.
    UnlockOvertakesUnlockedWrites,
    /// A biased mutex does not pass on the unlocked writes that were made since the node last granted it.
    BiasedUnlockPassesNothingOn,
    /// A worker keeps the copy that it made from a bypass, as if the page were granted.
    BypassKept,
    /// A worker with many copies is not told where its node has written to the image.
    NodesWritesUnnamed,
    /// Nor where another worker of its node has.
    NeighboursStoresUnnamed,
    /// A hand-over holds back nothing that has been written since the section's last one.
    LaterWriteNotHeldBack,
    /// A release does not say that the bytes which it saves are no longer held back.
    ShrunkPageStaysHeldBack,
    /// A window lacks what the worker's open sections have stored there.
    WindowLacksOwnBytes,
    /// A window stays open through an acquire that the node has answered.
    WindowOutlastsAcquire,
    /// A window stays open through a barrier on a seat.
    WindowOutlastsBarrier,
    /// A worker keeps its bias, and so its window, though its node has had a notice for that page.
    WindowOutlastsNotice,
    /// A checkpoint is not told of a page that has been written only in windows.
    WindowStoreUntallied,
    /// An inner section's window has bytes of an outer one, so a store of their own values goes unseen.
    WindowShowsOuterBytes,
    /// A token leaves its node, though that has yet to write back the loose releases of other locks.
    TokenSkipsTheGate,
    /// A node that is shown another's loose release does not owe its write-back.
    TokenForgetsItsDebt,
    /// A debt names only the last page that has changed in each block.
    DebtLeavesAPageUnnamed,
    /// A debt travels though it has changed more blocks than it names.
    DebtTravelsWithUnlistedPages,
    /// A debt names the pages that were written at its node, and not those that its lock's token told of.
    ShownPagesUnnamed,
    /// A node owes the debts that a token brings, and goes on using their pages.
    CarriedDebtLeavesNoGap,
    /// A node makes gaps for the debts that a token brings, and does not owe them.
    CarriedDebtDropped,
    /// A node ignores the debt that a token brings, if it has met that lock before.
    OlderDebtHidesNewer,
    /// A token that no worker has taken goes on without the debts that it came with.
    UnusedTokenShedsItsDebts,
    /// A publication writes a lock back only as far as its token has told this node, though more is owed.
    PublicationLeavesCarriedDebts,
    /// A payment closes the gaps of a later debt of the same lock.
    GapOfALaterDebtClosed,
    /// A lock's home takes a debt for paid, if the lock has ever been written back.
    OlderPaymentTakenForNewer,
    /// A publication writes back only the locks that its own worker has used.
    PublicationLeavesDebts,
    /// A token that waited at a living node's gate is granted again as soon as a new epoch has voided it.
    EpochOpensTheGate,
    /// Recovery writes back no lock for being loose.
    DebtsDieWithTheirNode,
    /// It leaves out those whose tokens were at home.
    ReturnedDebtForgotten,
    /// A page is bound without a notice to the nodes that have it.
    OlderCopiesMissBinding,
    /// It is served with its binding while those notices are on their way.
    BindingServedEarly,
    /// A bound page stays ready after its lock's token has left.
    PageOutstaysItsToken,
    /// It stays so for the lock's last holder, whatever that learns later.
    UnlockedPageKeptForGood,
    /// A release counts as bound if its lock has any span on the page.
    BytesBesideASpanTakenForBound,
    /// A lock's release leaves out the bytes on its pages that only a nested release has carried.
    NestedBytesNotRepeated,
    /// A node keeps its copy of a page that has been unbound.
    UnboundCopyKept,
    /// A breach writes back only what has reached the lock's home.
    BreachMissesUnsavedReleases,
    /// It writes back only the bound locks, though a nested release has carried some of their bytes.
    BreachMissesNestedBytes,
    /// It writes back only the locks that the living name.
    BreachOmitsTheDead,
    /// It does not wait for the job to settle.
    BreachOutrunsRecovery,
    /// A node relies on bindings that have been lost with their home.
    LostBindingsTrusted,
    /// Recovery does not write back the locks that had those.
    LostBindingsLeftUnwritten,
    /// Their pages' new home serves before it has.
    MovedShardServesAtOnce,
    /// Under `release`, a lock is biased to a worker whose unlocked writes are still on their way.
    UnlockOutrunsFreedStores,
    /// A grant leaves out the oldest release that the acquirer lacks.
    GrantOneClockShort,
    /// A node serves its workers whether or not it holds its lease.
    LeaseIgnored,
    /// A page's home acknowledges a write before the nodes that cache the page have had their notices.
    NoticeNotAwaited,
    /// A refusal also counts for tries that began after it was asked for.
    RefusalReused,
    /// A dead node's lock is granted again before nested releases have been written back.
    RegrantBeforeWriteBack,
    /// A release is made although what its worker was shown under other locks is not yet saved.
    ReleaseBeforeItsCauses,
    /// The primary tells a releaser that it is saved, before the backup has the bytes.
    SavedBeforeBackup,
    /// A lazy grant names only one changed page of each block.
    ExtentForgetsAPage,
    /// A lazy grant from the home neither brings nor names a page of the last release that is too large to bring.
    GrantLeavesLastPageUnnamed,
    /// The same for a token that is passed on.
    TokenLeavesLastPageUnnamed,
    /// A token that has overtaken its catch-up is used at once.
    EarlyTokenTaken,
    /// A cell that is wanted under another lock is bound to that one, with no breach.
    CellGoesToAnotherLock,
    /// A cell is used where any one token of its lockset is.
    OneTokenOpensACell,
    /// A store to a cell counts as bound if any one lock of its lockset is held.
    OneLockCarriesACell,
    /// A section's store to a cell that has no lock counts as bound.
    UnlockedCellTakenForBound,
    /// A publication in a cell that all nodes may use sends no notice.
    SharedCellUnnoticed,
    /// A second node may use a cell, and is not told of the first one's publications there.
    CellSharedWithoutNotice,
    /// A round leaves out the notices that publications in cells were spared.
    RoundLeavesCellsUnnoticed,
    /// An unlock does not pass on what its worker had stored in cells, outside sections.
    StoreInCellsNotPassedOn,
    /// Bytes are taken to be in no cell, on the word of an inquiry from before their worker synchronised.
    OldInquiryTrusted,
    /// A worker goes ahead of its booking, though the bytes are known to be another's.
    BookingOfAnothersCellNotAwaited,
    /// A bound page that was opened only when it was wanted stays open after its token has left.
    PageOpenedLateOutstaysItsToken,
    /// Recovery does not write back a nested release of a page or two.
    SmallNestedReleaseDirty,
    /// A node fetches nothing while it waits for a busy lock.
    WaiterFetchesNothing,
    /// The pages of such a lock that a write notice has voided are not fetched again at once.
    VoidedPagesAwaitTheirFaults,
    /// A section that waits for a page does not send for its lock's other usual pages.
    UsualPagesFetchedOneByOne,
    /// A token does not say which those are.
    TokenForgetsUsualPages,
    /// One that has come is granted only at its own fault, if it is still valid then.
    ValidPageAwaitsItsFault,
    /// One that was granted ahead still serves after an inner acquire.
    EarlyGrantOutlastsAcquire,
    /// A section that waits near a page's edge never sends for the neighbouring page.
    StraddlingRecordWaitsTwice,
    /// The pages of a working set go into the image only at their faults.
    FetchedPagesStayOutOfImage,
    /// A token is kept for a revisit, though other nodes always take it first.
    TokenKeptInVain,
    /// A token leaves as soon as nobody at its node waits.
    TokenNeverLingers,
    /// It waits at each visit, though nobody ever comes back in time.
    TokenLingersInVain,
    /// A merge takes every byte that it is given, whatever the stamps say.
    StampIgnored,
    /// A sweep forgets a token that was used again after the write-back began.
    TokenForgottenDirty,
    /// A nested release leaves the outer section's bytes out of the words that it changes.
    TornWord,
    /// In a job that outlives its workers, what a barrier on a seat publishes stays on that node.
    SeatKeepsPublishedBytes,
    /// Silent machines are dropped at once, though they have every copy of a shard.
    LastCopiesDropped,
    /// The wait for such machines begins anew whenever a voter's report is late, and so never ends.
    PatienceBeginsAnew,
    /// An unlock returns though barriers that have no round would miss its writes.
    SavedBehindBarriers,
    /// A node's last worker leaves it the only copy of a page on which `main` has saved a write.
    IdleNodeKeepsSavedPage,
    /// A worker uses bytes that another has handed over and holds back.
    HeldBackBytesRead,
    /// It waits for such bytes though their page has been freed since.
    FreedBytesAwaited,
    /// A worker that passes a barrier on a seat is not told of such bytes.
    SeatHidesHeldBackBytes,
    /// Such bytes are let go at their worker's death, though it had saved them and they are not yet in their pages.
    HeldBackBytesDieUnpublished,
    /// Nobody asks for an atomic's change that another section holds back, however long the wait.
    SectionNeverCut,
    /// A section is cut as soon as anybody waits for its atomic.
    CutAtOnce,
    /// A long wait for any of its bytes cuts it.
    PlainBytesCutSection,
    /// Its bytes are published before the registry has logged the cut.
    CutPublishedUnlogged,
    /// They are let go before they are in their pages.
    CutBytesFreedUnpublished,
    /// Their worker is not told, and goes on seeing them over what others have stored since.
    HolderNotToldOfCut,
    /// An inner unlock ends the cut, though the outer section has published bytes that are unsaved.
    AnyUnlockEndsCut,
    /// The unlock returns before the registry has logged the cut's end.
    UnlockReturnsWhileCut,
    /// A new epoch drops the request to log either.
    CutNotAskedAgain,
    /// A job resumes from disks that have a part of a section.
    CutSectionResumed,
    /// A job resumes a killed one from a folder that has been put back, though no other can vouch for it.
    CopiedFolderTrusted,
    /// A resume does not count the missing disks of machines that the last known run had lost.
    DisksOutsideTheViewUncounted,
    /// A job starts afresh beside a used folder that is not its own machine's.
    OnlyOwnFolderForbidsAStart,
    /// It does so although a machine has not answered.
    UnheardDiskTakenForEmpty,
    /// The old bytes are stamped anew before a store over such bytes is made, so a death in between leaves them the latest.
    StampedBeforeOverwritten,
    /// Such a store is left to be found by comparing, which misses the values that were there.
    OverwriteUnstamped,
    /// Outer sections forget the bytes of a large release that has not been published.
    RepeatsForgottenUnpublished,
    /// A node whose waiters have given up refuses a try.
    TryRefusedByAPlace,
    /// A probe waits for the token at a place that is not the first.
    TryWaitsForAHolder,
    /// A worker takes a lock without publishing what a barrier on a seat has shown it.
    TeamNotPublished,
    /// It publishes its own writes, and not its team's.
    TeamPartlyPublished,
    /// A release's bytes leave with its node's next publication, saved or not.
    UnsavedBytesPublished,
    /// A worker that has used a lock passes a barrier on a seat, without a round.
    SeatTakenAfterLock,
    /// Where it may, its team's next barrier with other nodes has no round either.
    SeatedLockOwesNoRound,
    /// Or its team's next publication pays no debt.
    SeatedDebtsUnpaid,
    /// A worker that passes a barrier on a seat keeps its stale pages.
    SeatIgnoresInvalidations,
    /// A worker waits on a seat for ever, while a stranger waits for it at the registry.
    SeatWaitsForEver,
    /// A barrier ends while the changes to lent pages are still on their way.
    BarrierOvertakesUpdates,
    /// A node of a mesh lets its members go before it has had the updates that were sent to it.
    MeshOvertakesUpdates,
    /// A mesh does not wait for the updates to nodes outside it.
    MeshForgetsOtherBorrowers,
    /// A mesh passes in one exchange, though a node that lacks its updates has outsiders that are awake.
    MeshIgnoresOutsiders,
    /// A quiesced node lets a joiner or a new thread run.
    QuiescenceIgnored,
    /// A node that closes its mesh takes the members to the registry that others may have counted.
    MeshEntryTakenBack,
    /// A worker that has used a lock passes a barrier on a mesh, without a round.
    MeshTakenAfterLock,
    /// A mesh that is closed during a serial phase lets the members that stay pass the second meeting too.
    SerialPhaseEndsAsTwoMeetings,
    /// Two meetings that are passed at once count as two in a census, which then takes a team of two for level.
    DoublePassCountedTwice,
    /// A mesh is not closed when a stranger comes to its barrier.
    MeshIgnoresStrangers,
    /// A mesh's member leaves before its node's last signals have been received.
    LeavesBeforeItsSignals,
    /// A merge copies the whole frame into the image, over the unlocked writes that have yet to be found.
    MergeBuriesUnlockedWrite,
    /// An eviction drops the twin of a page that a worker is writing.
    EvictedUnderAWriter,
    /// A page's borrowers are not told that its owner has given it up.
    BorrowersNotTold,
    /// An owner lends a page while another writer's diff is on its way, and that writer has not heard of the reader.
    LentWithoutPause,
    /// A writer says that it has paused while one of its updates is still on its way.
    PausedWithUpdateOnItsWay,
    /// A diff from before a barrier is applied over one from after it, which has come first.
    OvertakenDiffApplied,
    /// Another node's diff goes into the image but not the twin, and so comes back as this node's own write.
    DiffMissesTwin,
    /// A page that is about to go home misses the diffs that its writers sent before they paused.
    LeavingPageMissesDiff,
    /// An owner offers a page that its own workers can still write.
    OfferedUnderAWriter,
    /// A node takes a page over without its list of sharers.
    HeirForgetsSharers,
    /// A home that has recalled a page from its last owner does not ask the new one.
    RecallMissesMovedPage,
    /// Unlocked writes to another node's page are not published before the section that follows them.
    SharersWritesStampedLate,
    /// An owner does not list a reader that it has sent to another reader.
    RelayedReaderUnlisted,
    /// An owner lends the zeroes that a page began with, though its stores have been published.
    PublishedPageLentBlank,
    /// Or though another writer's diffs have come.
    SharedPageLentBlank,
    /// A worker stores to a stale copy that it has given up.
    RevokedPageWritten,
    /// A stale loan that a worker begins to store to is taken for a blank page.
    KeptLoanCleared,
    /// An owner takes a store that has overtaken an earlier diff for one that raced with it.
    OvertakenDiffTakenForRace,
    /// A reader keeps a page from another reader, though the owner's notice came first.
    OvertakenLoanKept,
    /// With `--run-ahead`, a publication writes back only the releases that are known to be saved.
    PublishesOnlyWhatIsSaved,
    /// With `--run-ahead`, a round leaves out the releases that have not reached their homes.
    RoundMissesReleasesAhead,
    /// A lock's home writes back before the releases that were named have come.
    WriteBackOvertakesRelease,
    /// A token that is passed on leaves out all that is saved, and not only what is written back.
    PassForgetsSavedBytes,
    /// A worker takes a biased lock though it has unlocked writes that its node must stamp first.
    BiasLeavesWritesUnstamped,
    /// A worker maps or copies a page that still lacks the bytes that it has posted.
    PostedBytesForgotten,
    /// An unlocked write goes to the image before the posted bytes that it replaces.
    StoreOvertakesPostedBytes,
    /// A flush does not wait for the releases that workers have posted.
    FlushMissesPostedReleases,
    /// A worker keeps its bias though its pages have become stale.
    BiasHidesStalePages,
    /// A checkpoint is cut without a round, and misses the releases that are on their way to the pages.
    CutMissesRelease,
    /// No race is found where another node's bytes arrive over a store that has yet to be published.
    BuriedStoreUnseen,
    /// Nor where a worker's stores to a private copy go to an image that has changed meanwhile.
    StaleCopyUnseen,
    /// Nor where two nodes' updates cross.
    CrossedUpdatesUnseen,
    /// Nor where the owner has something else than an update was written over.
    OverwrittenWordsUnread,
    /// Nor where the home has a later byte than a publication was written over.
    HomeFindsNoRace,
    /// An update counts as crossing one that was answered long ago.
    AnsweredUpdateCrossed,
    /// An owner is taken to have all that a writer has heard from third nodes.
    HearsayTakenForProof,
    /// A publication races with whatever its home has, though its writer had seen that.
    SeenStampsIgnored,
    /// Or with bytes whose stamps a collapse has raised.
    CollapsedStampsTakenForProof,
    /// Or with bytes that its writer had from their owner, without stamps.
    ProvisionalStampsTakenForProof,
    /// Or with a later publication of the same node, which has overtaken it.
    OwnStampsTakenForRivals,
    /// Or with a later section of the same node, which has been written back.
    OwnSectionTakenForRival,
    /// A trusted library's races on its own globals count as the program's.
    TrustedLibraryBlamed,
    /// A job goes on with a word that nobody stored.
    TornWordTolerated,
    /// A byte counts anew each time that it races.
    RacedBytesCountedAgain,
    /// The bytes that different nodes have seen race are not added up.
    RacesNotAddedUp,
    /// A node lets the program go on, while its word of a fatal race is on its way.
    ProgramOutrunsItsRace,
    /// That word is not repeated in a new epoch.
    FatalRaceToldOnce,
    /// A checkpoint is cut while some of a barrier's waiters have yet to hear that they have passed.
    CutSplitsBarrier,
    /// A checkpoint is committed while its shares are on their way to their other holders.
    CountedBeforeWhole,
    /// Output is shown before every member has the checkpoint that covers it.
    OutputLetOutEarly,
    /// A job that resumes shows again what its reader may have, without asking.
    DoubtfulOutputRepeated,
    /// Only the members that have taken a commit count as knowing its checkpoint, and they may all be lost.
    ProposalIgnored,
    /// A checkpoint is given up as soon as every holder of one share is silent.
    AbsentHolderGivenUp,
    /// After an outage, the first machines that hear each other and have the checkpoint go on without the rest.
    FirstMajorityGoesOn,
    /// Of two members, the one that does not hear the other is left out, whatever the rest have heard.
    ListenerBlamed,
    /// A member's lease lasts its full time, though that of the monitor which has granted it does not.
    GrantOutlastsMonitorsLease,
    /// A member that is silent at one monitor counts as stopped, though another may be renewing its lease.
    OneMonitorExpiresLease,
    /// A member is waited for as long as any monitor hears it, though no monitor hears all.
    HeardByOneAwaited,
    /// When all monitors have died together, no other member gathers the votes.
    NobodyStandsIn,
    /// When no monitor can be heard, every warden beats to every other.
    EverybodyStandsIn,
    /// A stand-in leaves out the members whose votes have yet to reach it.
    StandInIsHasty,
    /// A cut between two members that are no monitors is never found.
    BrokenLinkNotWatched,
    /// A cut that breaks each connection at once is not given the time to be found.
    BrokenLinkUsesUpRestarts,
    /// Monitors are left out in place of a greater number of members that have bad links.
    MonitorsBlamed,
    /// A note for one member goes straight to that member, whoever sends it.
    NotesTakeShortCuts,
    /// A member answers for a record that waits for all, before those below it have that.
    KeptBeforeChildrenHave,
    /// The job goes back by the undo log of a member for which records did not wait.
    ShortLogInherited,
    /// In a large job the coordinator reports for a member whose locks and unsaved releases are still on their way.
    ReportOnlyByProxy,
    /// A machine that is left out drops its shares, though they have yet to get their copies again.
    SpareForgetsShares,
    /// A machine's copies go to the next machines, which are in its rack.
    CopiesShareRack,
    /// The voters are the first machines, which are in one rack.
    VotersShareRack,
    /// A new copy goes to the least loaded node, whatever its rack.
    RepairIgnoresRacks,
    /// No voter moves to a rack that has come back.
    VotersStayInOneRack,
    /// A share that has moved to its holder's rack gets no copy in another.
    HoldersShareRack,
    /// A machine that is drained leaves at once, though no other has some of its shares.
    LeaverTakesLastCopy,
    /// The workers run on after the checkpoint at which machines leave or join.
    WorkersRunOnAtRegrouping,
    /// What keeps a job from going on without a drained machine ends it.
    RefusalEndsJob,
    /// A machine that has come back waits for the next failure.
    SpareLeftWaiting,
    /// A machine that joins is given no worker.
    NewcomerLeftIdle,
    /// A starved machine is drained, though all the others are starved too.
    AnyStarvedMachineBlamed,
    /// Or though they go on at their own pace.
    StragglerBlamedThoughNobodyWaits,
    /// A job that has named no mode shows output from which it can still go back.
    OutputFlowsUnbarred,
    /// The undo log grows for as long as checkpoints are put off.
    LogHasNoBound,
    /// It is dropped, and the job may still go back.
    LogDroppedUnbarred,
    /// Only the initiator has the output that a checkpoint sends ahead of its manifest.
    OutputPiecesNotKept,
    /// A worker that fills fresh memory has its node borrow what another owns further on.
    FillingBorrowsAhead,
    /// After it has dropped its checkpoint, the next lacks the pages that have not changed.
    DroppedPagesForgotten,
    /// It drops the parcels of a draft too, and goes on with that attempt.
    DraftDroppedWithCheckpoint,
    /// Nodes spill in order to leave room for checkpoints, though the other machines may be as full.
    SpillsForCheckpoints,
    /// Workers go on filling a crowded machine while its warden makes room.
    FirstTouchesNotHeld,
    /// A crowded machine is heard only between attempts at a checkpoint.
    CrowdingAwaitsAttempt,
    /// A member makes its shares without the parcels that it has thrown away.
    CancelledParcelsUnmissed,
    /// The pages that a hastened draft has left unread are not read at the cut.
    UnreadDraftForgotten,
    /// A page that a later round of a draft reads is kept as an earlier round had read it too.
    EarlierRoundKept,
    /// A worker keeps its pages open at a cut, so every later one counts them as written.
    PagesStayOpenAtCut,
    /// A machine that has no room keeps its part of the second copies.
    FullMachineHoldsCopies,
    /// A share's new holder is sent only the difference from the last.
    NewHolderSentDifference,
    /// After the commit, a share's old holder is taken to have it.
    MovedHolderForgotten,
    /// A node goes on spreading what `main` has filled while a cut finds out where the pages are.
    SpreadsDuringPause,
    /// The pages that a draft is waiting for are spilled after those that are saved already.
    AwaitedSpillsGoLast,
    /// A node spills to a home that has said that it is short, though others have room.
    SpillsToShortHome,
    /// A model that cannot fit is spread only once it has filled `main`'s machine.
    OverfillUnforeseen,
    /// A job that has had SIGTERM sends its checkpoint for as long as that takes.
    LastCheckpointHasNoDeadline,
    /// A crowded holder gives up a share of which the runner has no copy.
    LastCopyShed,
    /// A holder is sent only the difference from a share that it has given up.
    ShedCopyTakenForBase,
    /// A machine that has no room to load its part stops the job, though it has second copies to give up.
    CopiesKeptSoonerThanGoOn,
    /// It gives a silent machine up after the short timeout, though it cannot go back.
    BarredJobIsImpatient,
    /// So do the members below the silent one in the tree, who lack the record that bars it.
    BarPassesOnlyAlongTheTree,
    /// A machine that is much smaller than the others ends the job when its memory runs out.
    SmallMachineEndsJob,
    /// A job goes back to its start, though it has changed files.
    RewindIgnoresFiles,
    /// A share is given to a machine that has no memory to run it, though others have.
    RunnersRoomIgnored,
    /// A spare does not say how much memory it has, and is taken to have enough.
    SparesRoomIgnored,
    /// A file is changed while the record of what was there is on its way to the other members.
    ChangedBeforeLogged,
    /// A write that has returned may be left out of its page's sum, as one may that was under way.
    LastWriteInDoubt,
    /// A write that was under way must be in its page's sum.
    WriteUnderWayCounted,
    /// Any two writes to one page count as having raced.
    EveryOverwriteRaces,
    /// A page's sum begins again at each cut, so what another program wrote before that is not noticed.
    CutForgivesAll,
    /// A byte of a page that threads have raced for may have any value that the job has ever written there.
    OverwrittenByteMayReturn,
    /// What racing calls have found there is not judged, but only what is there at the end.
    OnlyLastBytesJudged,
    /// A file's length is left to the sums of its pages, which cannot see zeroes.
    LengthUnchecked,
    /// A reading that comes after the job's first change of its name in the log counts as one of the job's own work.
    LateReadingIsJobsOwn,
    /// A directory that was gone when the job made it again counts as one that going back restores.
    RemadeDirectoryIsOld,
    /// Each call that takes a name away is believed to take the file that its record names.
    TakingsNeverRace,
    /// A commit empties the undo log, though the workers have changed files since they were let go.
    CommitForgetsLaterChanges,
    /// What was written before an attempt at a checkpoint that was put off is left out of the next.
    PutOffForgetsWrites,
    /// A page that was read while the workers ran stays in the checkpoint, though they have written it since.
    OutdatedDraftKept,
    /// The pages that were so read for an attempt that was put off are left out of the next.
    AbandonedDraftForgetsWrites,
    /// The pages of a share that its runner has given up are left out of the next checkpoint, unless they are written.
    GivenUpPagesForgotten,
    /// A worker that is brought back takes all its locks before it stores again what it had written.
    RedoneUnderAllLocks,
}
