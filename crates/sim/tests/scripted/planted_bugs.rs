//! The stories' own test: each of these must fail when its bug is switched on, and with its message if one is given.
//! They need the feature `planted-bugs`, which `make test` gives.

macro_rules! catches {
    ($($name:ident: $bug:ident by $story:ident $(saying $message:literal)?,)*) => {$(
        #[test]
        #[should_panic$((expected = $message))?]
        fn $name() {
            planted::switch_on(Some(planted::Bug::$bug));
            $story();
        }
    )*};
}

use crate::ahead::*;
use crate::bindings::*;
use crate::cuts::*;
use crate::data_races::*;
use crate::debts::*;
use crate::deposits::*;
use crate::discards::*;
use crate::disks::*;
use crate::failures::*;
use crate::first_use::*;
use crate::handovers::*;
use crate::held_back::*;
use crate::large::*;
use crate::lazy_grants::*;
use crate::loans::*;
use crate::long_sections::*;
use crate::meshes::*;
use crate::monitors::*;
use crate::neighbours::*;
use crate::overtaking::*;
use crate::overwrites::*;
use crate::pressure::*;
use crate::promises::*;
use crate::races::*;
use crate::racks::*;
use crate::regrouping::*;
use crate::restarts::*;
use crate::roll_calls::*;
use crate::seats::*;
use crate::sharing::*;
use crate::spills::*;
use crate::tallies::*;
use crate::tenure::*;
use crate::tries::*;
use crate::undo_log::*;
use crate::usual_pages::*;
use crate::windows::*;
use crate::witnesses::*;
use crate::working_sets::*;

catches! {
    freed_stores: UnlockOutrunsFreedStores by stores_to_a_freed_block_do_not_race_with_its_next_life saying "the program has none",
    unsaved_at_a_breach: BreachMissesUnsavedReleases by a_breach_waits_for_a_release_that_has_yet_to_reach_its_home saying "wrong byte",
    unnamed_store: NeighboursStoresUnnamed by it_sees_what_a_neighbour_has_published saying "missed a store",
    unnamed_write: NodesWritesUnnamed by and_what_another_node_has saying "missed a store",
    later_write: LaterWriteNotHeldBack by each_hand_over_holds_back_what_is_new_until_the_unlock saying "wrong byte",
    never_let_go: ShrunkPageStaysHeldBack by each_hand_over_holds_back_what_is_new_until_the_unlock saying "waited in vain",
    unnamed_by_the_home: GrantLeavesLastPageUnnamed by a_lazy_grant_brings_the_count_and_names_the_rest saying "wrong byte",
    unnamed_by_a_token: TokenLeavesLastPageUnnamed by so_does_a_token_that_is_passed_on saying "wrong byte",
    early_token: EarlyTokenTaken by a_token_that_overtakes_its_catch_up_waits_for_it saying "went on",
    no_gate: TokenSkipsTheGate by a_mutex_passes_on_what_was_written_under_another saying "wrong byte",
    idle_waiter: WaiterFetchesNothing by the_holder_of_a_busy_lock_finds_its_pages_there saying "holders wait",
    voided_pages: VoidedPagesAwaitTheirFaults by also_those_that_a_write_back_has_voided saying "holders wait",
    one_by_one: UsualPagesFetchedOneByOne by a_node_that_is_new_to_a_lock_waits_once_for_all_its_pages saying "page by page",
    unnamed_usual_pages: TokenForgetsUsualPages by a_node_that_is_new_to_a_lock_waits_once_for_all_its_pages saying "page by page",
    late_grant: ValidPageAwaitsItsFault by a_page_that_has_come_serves_though_it_goes_stale_before_its_fault saying "page by page",
    lasting_grant: EarlyGrantOutlastsAcquire by but_not_beyond_the_next_acquire saying "wrong byte",
    straddling: StraddlingRecordWaitsTwice by a_record_that_straddles_two_pages_is_waited_for_once saying "page by page",
    shown_debt: TokenForgetsItsDebt by and_what_its_holder_was_only_shown saying "wrong byte",
    neighbours_debt: PublicationLeavesDebts by a_publication_passes_on_what_a_neighbour_wrote_under_a_lock_that_it_never_took saying "wrong byte",
    dead_debtor: DebtsDieWithTheirNode by a_token_that_dies_at_the_gate_still_passes_the_write_on saying "wrong byte",
    returned_debt: ReturnedDebtForgotten by a_token_that_dies_at_the_gate_still_passes_the_write_on saying "wrong byte",
    voided_gate: EpochOpensTheGate by so_does_one_that_a_new_epoch_voids_there saying "wrong byte",
    older_copies_miss_binding: OlderCopiesMissBinding by a_new_binding_voids_older_copies saying "wrong byte",
    binding_served_early: BindingServedEarly by and_is_not_relied_on_until_it_has saying "wrong byte",
    nested_bytes_not_repeated: NestedBytesNotRepeated by a_lock_repeats_what_another_has_saved_on_its_page saying "wrong byte",
    breach_misses_nested_bytes: BreachMissesNestedBytes by a_breach_finds_bytes_that_only_an_inner_lock_has_carried saying "wrong byte",
    breach_outruns_recovery: BreachOutrunsRecovery by it_does_so_though_their_writer_has_died saying "wrong byte",
    breach_omits_the_dead: BreachOmitsTheDead by a_breach_finds_what_only_a_dead_node_had_written saying "wrong byte",
    lost_bindings_left_unwritten: LostBindingsLeftUnwritten by a_bound_word_outlives_its_page_s_home saying "wrong byte",
    moved_shard_serves_at_once: MovedShardServesAtOnce by the_next_home_waits_for_its_write_back saying "wrong byte",
    lost_bindings_trusted: LostBindingsTrusted by a_section_that_outlasts_that_home_is_loose saying "wrong byte",
    page_outstays_its_token: PageOutstaysItsToken by a_bound_word_is_seen_without_its_lock_by_a_node_that_has_had_the_token saying "wrong byte",
    beside_a_span: BytesBesideASpanTakenForBound by a_write_beside_a_lock_s_span_is_loose saying "taken for bound",
    outer_bytes_in_a_window: WindowShowsOuterBytes by an_inner_section_s_window_leaves_out_the_outer_one_s_bytes saying "wrong byte",
    outsiders_save: SavedBehindBarriers by a_barrier_of_some_shows_what_an_outsider_has_saved,
    last_copies: LastCopiesDropped by a_split_that_parts_both_copies_from_the_voters_is_waited_out,
    last_write: LastWriteInDoubt by nor_one_that_brings_back_what_the_job_had_written_before saying "a rival is missed",
    write_under_way: WriteUnderWayCounted by a_job_that_is_alone_is_always_explained saying "a lone job is stopped",
    overwrites: EveryOverwriteRaces by nor_one_that_brings_back_what_the_job_had_written_before saying "a rival is missed",
    forgiving_cut: CutForgivesAll by nor_is_one_that_the_job_has_since_written_over_or_cut_off saying "a rival is missed",
    returning_byte: OverwrittenByteMayReturn by but_no_rivals_byte_among_or_after_them saying "a rival is missed",
    last_bytes: OnlyLastBytesJudged by but_no_rivals_byte_among_or_after_them saying "a rival is missed",
    unchecked_length: LengthUnchecked by nor_a_length_that_differs_only_by_zeroes saying "a rival is missed",
    idle_owner: IdleNodeKeepsSavedPage by a_node_that_falls_idle_sends_home_the_pages_that_it_took_over,
    seated_bytes: SeatKeepsPublishedBytes by what_a_team_on_one_node_has_published_outlives_that_node,
    held_back_read: HeldBackBytesRead by a_reader_waits_for_the_unlock_but_not_for_a_neighbour,
    held_back_and_freed: FreedBytesAwaited by nobody_waits_for_them_once_their_page_is_freed,
    held_back_on_a_seat: SeatHidesHeldBackBytes by the_word_of_them_passes_through_a_seat,
    held_back_by_the_dead: HeldBackBytesDieUnpublished by a_reader_finds_what_was_saved_just_before_its_holder_died,
    uncut_cycle: SectionNeverCut by a_holder_may_wait_in_any_way_for_one_that_needs_its_change saying "waited in vain",
    hasty_cut: CutAtOnce by a_death_discards_a_change_that_another_waits_for saying "the job has stopped",
    needless_cut: PlainBytesCutSection by a_long_wait_for_other_bytes_cuts_nothing saying "the job has stopped",
    unlogged_cut: CutPublishedUnlogged by nobody_goes_on_from_a_cut_that_the_registry_has_not_logged saying "went on",
    stale_cut: CutBytesFreedUnpublished by nobody_goes_on_before_the_change_is_in_its_page saying "went on",
    deaf_holder: HolderNotToldOfCut by the_holder_sees_later_changes_and_its_unlock_undoes_none saying "its own change",
    short_cut: AnyUnlockEndsCut by a_cut_lasts_until_all_that_was_published_is_saved saying "waited in vain until the job stops",
    long_cut: UnlockReturnsWhileCut by a_machine_may_die_as_soon_as_the_unlock_has_returned saying "the job has stopped",
    dropped_cut: CutNotAskedAgain by a_cut_outlasts_the_registrys_machine saying "waited in vain",
    resumed_cut: CutSectionResumed by data_with_a_cut_section_opens_only_for_repair saying "was resumed",
    outsiders_disks: DisksOutsideTheViewUncounted by one_old_disk_is_not_trusted_though_its_run_had_lost_a_machine saying "a saved write is lost",
    own_folder_only: OnlyOwnFolderForbidsAStart by no_job_starts_afresh_beside_a_folder_that_one_machine_has_under_another_number saying "started afresh",
    unheard_disk: UnheardDiskTakenForEmpty by nor_does_one_that_may_be_new_without_an_answer_from_every_machine saying "started afresh",
    copied_folder: CopiedFolderTrusted by a_folder_from_just_before_a_kill_is_not_trusted_alone,
    early_stamp: StampedBeforeOverwritten by a_kill_at_any_moment_of_the_store_leaves_the_saved_write_or_the_store saying "wrong byte",
    unstamped_store: OverwriteUnstamped by a_store_of_the_value_from_before_the_section_counts saying "wrong byte",
    torn_word: TornWord by an_inner_unlock_saves_what_it_stored_to_and_no_neighbour_in_the_word,
    stale_bias: BiasHidesStalePages by an_acquire_of_a_biased_lock_shows_what_has_been_published,
    missed_post: FlushMissesPostedReleases by a_round_waits_for_a_posted_release_whose_page_has_yet_to_get_home,
    half_stored: HalfStoredSectionFreed by a_lock_whose_holder_dies_with_its_section_half_stored_is_never_granted,
    unpublished_store: StoredSectionUnpublished by the_next_holder_gives_up_a_copy_that_it_read_during_a_large_section,
    early_release: ReleaseBeforeItsCauses by a_release_waits_for_the_unsaved_one_that_its_maker_was_shown,
    unpublished_team: TeamNotPublished by what_a_seat_has_shown_is_published_before_a_lock_leaves_the_node,
    partly_published_team: TeamPartlyPublished by what_a_seat_has_shown_is_published_before_a_lock_leaves_the_node,
    leaked_section: UnsavedBytesPublished by no_part_of_an_unsaved_section_leaves_with_a_page,
    endless_wait: SeatWaitsForEver by halves_of_two_seated_teams_fill_the_barrier_that_they_share,
    buried_write: MergeBuriesUnlockedWrite by a_late_write_back_does_not_bury_a_newer_unlocked_write,
    lost_twin: EvictedUnderAWriter by an_eviction_leaves_a_page_to_the_neighbour_that_writes_it,
    overtaken_loan: OvertakenLoanKept by a_page_that_a_borrower_passes_on_is_dropped_if_its_owner_s_notice_overtakes_it,
    unpaused_loan: LentWithoutPause by a_new_reader_gets_the_diff_that_was_on_its_way_to_the_owner,
    overtaken_diff: OvertakenDiffApplied by a_diff_from_after_a_barrier_does_not_overtake_one_from_before_it,
    echoed_diff: DiffMissesTwin by a_diff_that_is_merged_under_a_writer_does_not_come_back,
    diff_left_behind: LeavingPageMissesDiff by a_page_that_a_section_takes_home_has_the_diff_that_was_on_its_way,
    late_stamp: SharersWritesStampedLate by a_section_overwrites_what_its_worker_stored_to_another_node_s_page,
    forgotten_sharers: HeirForgetsSharers by a_page_moves_with_its_readers_once_its_owner_has_long_stopped_writing_it,
    hasty_offer: OfferedUnderAWriter by a_page_stays_with_an_owner_that_is_still_writing_it,
    frameless_fetch: FetchOutlivesItsFrame by an_owner_s_admission_may_overtake_a_fetch_that_brings_only_what_a_frame_lacked,
    lost_diff: LentWithoutLostDiff by a_page_is_not_lent_without_the_diff_that_died_with_its_writer,
    lost_marker: DeadWritersMarkerSkipped by an_owner_does_not_pass_a_barrier_without_the_diff_that_died_with_its_writer,
    seated_round: SeatedLockOwesNoRound by what_a_member_wrote_under_a_lock_is_passed_on_by_another_ones_barrier,
    seated_debt: SeatedDebtsUnpaid by and_by_its_publication_after_a_failed_try,
    missed_round: SeatTakenAfterLock by a_member_that_has_used_a_lock_brings_its_team_what_was_saved_before,
    buried_reuse: RewriteBuriesOwnBytes by a_block_that_is_reused_within_a_section_keeps_the_bytes_that_equal_its_old_ones,
    early_unlock: UnlockOvertakesUnlockedWrites by a_mutex_does_not_overtake_the_buffer_that_it_hands_over,
    silent_bias: BiasedUnlockPassesNothingOn by a_biased_mutex_passes_on_a_buffer_that_was_lent_meanwhile,
    near_witness: AnyWitnessWillDo by a_witness_is_on_another_machine,
    witnessed_gap: WitnessedOverAGap by a_witness_does_not_answer_for_an_earlier_release_that_it_lacks,
    inherited_gap: WitnessedOverAGap by no_witness_answers_without_the_release_that_came_with_the_token saying "wrong byte",
    gap_at_home: HomeWitnessesOverAGap by no_witness_answers_without_the_release_that_came_with_the_token saying "wrong byte",
    far_home: AnyHomeIsAWitness by and_both_its_node_and_a_home_that_is_no_partner saying "wrong byte",
    second_witness: WitnessesTakenForOne by a_new_witness_gets_what_the_last_has_not_answered_for saying "wrong byte",
    slow_deposit: DepositNotHurried by a_deposit_waits_for_no_company_once_a_worker_waits_for_it saying "inner section took",
    silent_witness: WitnessKeepsSilent by a_witnessed_release_outlives_either_machine,
    forgotten_block: ForgottenBlockAwaited by a_section_fetches_again_the_pages_that_were_spilled_before_it_used_them,
    ignored_proposal: ProposalIgnored by a_checkpoint_outlives_the_only_member_that_took_its_commit,
    restarted_patience: PatienceBeginsAnew by last_copies_are_given_up_though_the_voters_are_sometimes_late,
    hasty_witness: WitnessDropsUnsaved by a_witness_keeps_an_unsaved_release_when_the_next_one_comes,
    unflushed_witness: FlushMissesWitnessed by a_publication_shows_a_release_that_only_the_witness_has_had,
    early_write_back: WriteBackOvertakesRelease by a_write_back_waits_for_a_release_that_the_token_has_overtaken,
    split_barrier: CutSplitsBarrier by a_checkpoint_does_not_split_two_meetings_that_are_passed_at_once,
    early_pause: PausedWithUpdateOnItsWay by a_page_does_not_move_to_an_heir_that_lacks_a_diff,
    forgetful_witness: WitnessSubmitsOnce by a_witness_submits_again_until_the_job_has_settled,
    unmarked_page: UnmarkedPageOwned by a_page_that_its_writer_has_not_marked_outlives_that_node,
    orphaned_twin: TwinOutlivesItsSharers by a_page_whose_reader_has_died_is_lent_as_it_is_now,
    unpinned_page: SavedPageNotPinned by a_long_section_keeps_its_page_from_staying_with_a_node,
    stale_seat: SeatIgnoresInvalidations by a_member_passes_on_what_another_barrier_has_shown_it,
    overtaken_halo: MeshOvertakesUpdates by only_the_node_that_lacks_its_halo_waits_for_it,
    forgotten_borrower: MeshForgetsOtherBorrowers by all_wait_for_a_borrower_outside_the_mesh,
    forgotten_outsider: MeshIgnoresOutsiders by all_wait_for_a_borrower_that_has_an_outsider_awake,
    broken_quiescence: QuiescenceIgnored by a_joiner_is_not_woken_on_a_node_that_lacks_its_halo,
    withdrawn_entry: MeshEntryTakenBack by a_joiner_is_not_woken_on_a_node_that_lacks_its_halo,
    mesh_without_round: MeshTakenAfterLock by a_member_that_has_used_a_lock_has_a_round_run_for_its_mesh,
    premature_fork: SerialPhaseEndsAsTwoMeetings by members_that_stay_still_wait_for_the_leader_if_their_mesh_is_closed,
    split_region: DoublePassCountedTwice by a_checkpoint_does_not_split_two_meetings_that_are_passed_at_once,
    ignored_stranger: MeshIgnoresStrangers by a_stranger_fills_the_barrier_for_a_member_that_waits_on_its_mesh,
    lost_signal: LeavesBeforeItsSignals by a_member_does_not_leave_while_another_node_still_needs_its_signal,
    published_blank: PublishedPageLentBlank by a_page_that_is_opened_again_is_lent_with_what_has_been_published,
    shared_blank: SharedPageLentBlank by a_page_that_is_being_filled_is_lent_with_what_another_writer_has_published,
    cleared_loan: KeptLoanCleared by a_worker_stores_to_a_stale_loan_without_borrowing_it_again,
    revoked_loan: RevokedPageWritten by but_not_once_it_has_synchronised,
    overtaken_race: OvertakenDiffTakenForRace by a_store_that_overtakes_a_stale_writer_s_diff_is_no_race,
    unlisted_reader: RelayedReaderUnlisted by a_second_reader_has_the_page_from_the_first_and_its_notice_from_the_owner,
    untold_borrower: BorrowersNotTold by a_page_that_a_section_takes_home_has_the_diff_that_was_on_its_way,
    endless_offers: DeclinedPageOfferedAgain by writers_that_have_evicted_a_page_do_not_keep_each_other_from_publishing,
    buried_by_update: BuriedStoreUnseen by an_update_that_buries_a_store_is_a_race saying "has not stopped the job",
    buried_by_fetch: BuriedStoreUnseen by a_fetch_that_buries_a_store_is_a_race saying "has not stopped the job",
    buried_by_loan: BuriedStoreUnseen by a_loan_that_buries_a_store_is_a_race saying "has not stopped the job",
    stale_copy: StaleCopyUnseen by a_private_copy_that_buries_a_store_is_a_race saying "has not stopped the job",
    crossed_updates: CrossedUpdatesUnseen by updates_that_cross_are_a_race saying "has not stopped the job",
    unread_words: OverwrittenWordsUnread by an_update_that_was_written_over_other_bytes_than_the_owner_has_is_a_race saying "has not stopped the job",
    blind_home: HomeFindsNoRace by a_publication_that_was_written_over_older_bytes_than_the_home_has_is_a_race saying "has not stopped the job",
    tolerated_tear: TornWordTolerated by an_update_that_buries_a_store_is_a_race saying "has not stopped the job",
    separate_counts: RacesNotAddedUp by the_sixty_fifth_byte_stops_the_job_though_another_node_finds_it saying "has not stopped the job",
    lost_race: FatalRaceToldOnce by a_race_stops_the_job_though_the_coordinator_dies_before_it_hears saying "has not stopped the job",
    outrun_race: ProgramOutrunsItsRace by neither_rival_goes_on_while_the_word_of_their_race_is_on_its_way saying "has gone on with a torn word",
    recounted_bytes: RacedBytesCountedAgain by a_few_bytes_may_race_again_and_again_and_are_told_of_once saying "data race",
    blamed_library: TrustedLibraryBlamed by a_trusted_library_may_race_on_its_own_globals saying "data race",
    answered_update: AnsweredUpdateCrossed by stores_that_barriers_order_are_no_race saying "the program has none",
    ignored_sight: SeenStampsIgnored by stores_that_barriers_order_are_no_race saying "the program has none",
    collapsed_proof: CollapsedStampsTakenForProof by a_stamp_that_a_collapse_has_raised_proves_no_race saying "the program has none",
    provisional_proof: ProvisionalStampsTakenForProof by an_owner_does_not_race_with_the_bytes_that_it_has_sent_home saying "the program has none",
    own_section: OwnSectionTakenForRival by a_store_does_not_race_with_its_worker_s_section_that_reaches_the_home_first saying "the program has none",
    own_publication: OwnStampsTakenForRivals by a_publication_does_not_race_with_its_node_s_next_that_has_overtaken_it saying "the program has none",
    hearsay: HearsayTakenForProof by an_owner_is_not_held_to_what_a_writer_has_heard_from_a_third_node saying "hearsay",
    dead_grant: DeadLockBytesMerged by a_grant_does_not_bring_back_the_bytes_of_a_discarded_page,
    dead_repeat: DeadBytesKeptPrivately by an_outer_section_does_not_bring_back_the_bytes_of_a_discarded_page,
    lasting_blank: BlankPageKept by a_reader_of_a_discarded_page_s_zeroes_sees_its_first_write,
    unprepared_blank: BlankPageUnprepared by a_section_finds_zeroes_in_a_page_whose_memory_has_yet_to_be_given_back,
    dead_write_back: DeadBytesReachHome by a_write_back_does_not_bring_back_the_bytes_of_a_discarded_page,
    dead_publication: FreezeAnsweredEarly by a_publication_that_is_on_its_way_does_not_outlast_a_discard,
    dead_loan: DeadLoanKept by a_loan_that_is_on_its_way_does_not_outlast_a_discard,
    lone_clearing: LentPageClearedAlone by a_discard_reaches_the_sharers_of_its_own_node_s_page,
    ignorant_joiner: JoinerLacksTombstones by a_node_that_joins_later_refuses_the_bytes_of_a_discarded_page,
    private_twice: LostFirstWrite by of_two_first_writers_of_a_discarded_page_neither_loses_its_bytes,
    early_regrant: RegrantBeforeWriteBack by releases_that_are_saved_as_one_are_nested_if_any_of_them_is,
    dirty_nested_release: SmallNestedReleaseDirty by releases_that_are_saved_as_one_are_nested_if_any_of_them_is,
    needless_refusal: TryRefusedByAPlace by a_free_lock_is_taken_while_its_token_visits_those_who_gave_up,
    ignored_lease: LeaseIgnored by a_node_that_is_cut_off_grants_nothing_once_its_lease_is_out,
    lost_recall: RecallMissesMovedPage by a_recall_that_finds_the_page_gone_is_sent_again_to_its_heir,
    swept_token: TokenForgottenDirty by a_sweep_keeps_a_token_that_was_used_while_it_waited,
    given_up_pages: GivenUpPagesForgotten by a_job_goes_on_with_fewer_copies_where_memory_is_short,
    copies_in_one_rack: CopiesShareRack by the_loss_of_any_rack_loses_no_saved_write,
    voters_in_one_rack: VotersShareRack by the_loss_of_any_rack_loses_no_saved_write saying "waited in vain",
    repair_in_one_rack: RepairIgnoresRacks by nor_does_that_of_a_second_once_the_first_is_back,
    voters_left_in_one_rack: VotersStayInOneRack by nor_does_that_of_a_second_once_the_first_is_back saying "waited in vain",
    holders_in_one_rack: HoldersShareRack by a_job_goes_back_after_the_loss_of_a_machine_and_then_of_a_rack,
    grant_outlasts_monitors_lease: GrantOutlastsMonitorsLease by a_monitor_that_is_cut_off_with_some_members_grants_them_no_more_than_it_has saying "may still change files",
    one_monitor_expires_lease: OneMonitorExpiresLease by a_member_that_one_monitor_misses_may_have_a_lease_from_another saying "may still change files",
    heard_by_one_awaited: HeardByOneAwaited by members_that_only_one_monitor_each_can_hear_are_left_out saying "waited in vain",
    nobody_stands_in: NobodyStandsIn by a_job_outlives_the_death_of_all_its_monitors_and_the_next_in_line saying "waited in vain",
    stand_in_is_hasty: StandInIsHasty by a_job_outlives_the_death_of_all_its_monitors_and_the_next_in_line saying "are left out",
    everybody_stands_in: EverybodyStandsIn by an_outage_brings_no_beats_from_all_to_all_and_costs_no_machine saying "beats in an outage",
    broken_link_not_watched: BrokenLinkNotWatched by a_cut_between_two_ordinary_members_costs_one_of_them saying "failed 10 times",
    broken_link_uses_up_restarts: BrokenLinkUsesUpRestarts by so_does_one_that_refuses_each_connection_at_once saying "failed 10 times",
    monitors_blamed: MonitorsBlamed by many_members_with_bad_links_are_left_out_and_not_the_monitors saying "are left out",
    notes_take_short_cuts: NotesTakeShortCuts by nor_do_its_connections_when_every_machine_changes_a_file saying "connections for notes",
    kept_before_children_have: KeptBeforeChildrenHave by only_a_record_that_members_read_waits_for_all_of_them saying "has not waited",
    short_log_inherited: ShortLogInherited by a_member_that_a_record_has_not_reached_goes_back_by_a_holders_log saying "lacks a record",
    hasty_leaver: LeaverTakesLastCopy by so_do_most_machines_though_they_have_every_copy_of_some_shares,
    lost_work: WorkersRunOnAtRegrouping by a_drained_machine_leaves_at_once_and_no_work_is_lost saying "work is lost",
    fatal_refusal: RefusalEndsJob by a_machine_that_the_job_cannot_do_without_stays saying "stopped without need",
    waiting_spare: SpareLeftWaiting by a_machine_that_comes_back_is_given_work saying "the wrong machines",
    idle_newcomer: NewcomerLeftIdle by a_machine_that_comes_back_is_given_work saying "runs nothing",
    blamed_straggler: AnyStarvedMachineBlamed by starved_machines_are_drained_if_they_are_a_minority saying "the wrong machines",
    harmless_straggler: StragglerBlamedThoughNobodyWaits by but_not_while_nobody_waits_for_them saying "the wrong machines",
    unbarred_flow: OutputFlowsUnbarred by a_job_that_has_named_no_mode_stops_only_if_it_has_given_up_going_back saying "is undone",
    boundless_log: LogHasNoBound by a_job_whose_log_and_output_have_no_room_stops_only_if_it_has_given_up_going_back saying "outgrows its machine",
    unbarred_drop: LogDroppedUnbarred by a_job_whose_log_and_output_have_no_room_stops_only_if_it_has_given_up_going_back saying "has not been put back",
    lone_output: OutputPiecesNotKept by a_job_whose_log_and_output_have_no_room_stops_only_if_it_has_given_up_going_back saying "output",
    dropped_pages: DroppedPagesForgotten by a_job_that_has_named_no_mode_stops_only_if_it_has_given_up_going_back,
    dropped_draft: DraftDroppedWithCheckpoint by or_its_checkpoint_if_the_job_has_named_no_mode saying "wrong byte",
    needless_spills: SpillsForCheckpoints by nothing_is_spilled_to_leave_room_for_checkpoints saying "sooner than under",
    unheld_touches: FirstTouchesNotHeld by a_first_touch_waits_while_the_warden_makes_room saying "fills a crowded",
    unheard_crowding: CrowdingAwaitsAttempt by or_its_checkpoint_if_the_job_has_named_no_mode saying "was crowded",
    unmissed_parcels: CancelledParcelsUnmissed by a_crowded_machine_gives_up_an_attempt_and_then_its_second_copies,
    unread_draft: UnreadDraftForgotten by a_crowded_machine_gives_up_an_attempt_and_then_its_second_copies,
    last_copy_shed: LastCopyShed by a_crowded_machine_gives_up_an_attempt_and_then_its_second_copies saying "is shed",
    shed_base: ShedCopyTakenForBase by a_crowded_machine_gives_up_an_attempt_and_then_its_second_copies saying "has shed its base",
    copies_before_the_job: CopiesKeptSoonerThanGoOn by a_crowded_machine_gives_up_an_attempt_and_then_its_second_copies saying "without need",
    no_deadline: LastCheckpointHasNoDeadline by a_job_whose_checkpoint_cannot_be_sent_stops_in_time_at_the_one_before saying "SIGKILL comes first",
    impatience: BarredJobIsImpatient by a_job_that_has_named_no_mode_outwaits_an_outage_and_a_silence_that_it_could_not_go_back_from saying "has not waited",
    uninformed_impatience: BarPassesOnlyAlongTheTree by so_it_does_if_it_is_barred_while_a_member_with_others_below_it_is_silent saying "has not waited",
    fatal_smallness: SmallMachineEndsJob by a_small_machine_that_runs_out_of_memory_leaves saying "by a small machine",
    careless_rewind: RewindIgnoresFiles by a_job_that_loses_both_copies_goes_back_to_its_disks_or_its_start_if_it_can saying "is undone",
    report_by_proxy: ReportOnlyByProxy by a_home_waits_for_the_locks_that_a_member_carries_over,
    crowded_runner: RunnersRoomIgnored by one_crowded_machine_stops_no_job saying "stopped without need",
    crowded_spare: SparesRoomIgnored by one_crowded_machine_stops_no_job saying "stopped without need",
    empty_spare: SpareForgetsShares by a_machine_that_was_dropped_brings_back_the_last_copy_of_a_share saying "a spare had",
    rebound_write: RedoneUnderAllLocks by an_inner_unlock_after_a_restart_saves_nothing_of_the_outer_section,
    window_lacks_own_bytes: WindowLacksOwnBytes by a_window_that_is_opened_again_has_the_sections_own_stores saying "wrong byte",
    window_outlasts_acquire: WindowOutlastsAcquire by a_window_does_not_outlast_an_acquire saying "wrong byte",
    window_outlasts_barrier: WindowOutlastsBarrier by nor_a_barrier saying "wrong byte",
    window_outlasts_notice: WindowOutlastsNotice by but_not_once_another_node_has_published_there saying "wrong byte",
    window_store_untallied: WindowStoreUntallied by a_checkpoint_has_what_was_stored_in_windows,
    late_reading: LateReadingIsJobsOwn by a_late_reading_counts_only_if_its_file_is_older_than_the_jobs_change saying "the wrong readings",
    remade_directory: RemadeDirectoryIsOld by a_directory_that_the_job_has_had_to_make_again_is_lost saying "the wrong directories",
    raced_taking: TakingsNeverRace by no_file_is_expected_under_a_name_for_which_two_threads_have_raced saying "the wrong files",
}
