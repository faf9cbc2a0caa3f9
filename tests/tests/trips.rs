//! The round trips that OpenMP's constructs take, one after another. Nothing that all threads do may take a turn for each thread.

use lockclock_tests::Constructs;

#[test]
fn a_region_takes_one_trip_and_a_barrier_half_of_one() {
    Constructs::new("teams.c", &[]).take_at_most(&[("empty_region", 1), ("ten_barriers", 8)]);
}

#[test]
fn reductions_and_posted_counters_take_no_turns() {
    Constructs::new("reductions.c", &[]).take_at_most(&[
        ("one_long", 2),
        ("one_double", 2),
        ("greatest", 2),
        ("several", 2),
        ("within_region", 4),
        ("array", 6),
        ("atomic_counter", 2),
        ("critical_counter", 2),
    ]);
}

#[test]
fn turns_that_threads_must_take_are_counted() {
    let counts = Constructs::new("teams.c", &[]).count(8, 1, &["turns"]);
    assert!(counts.most("turns") >= 4, "{:?}", counts.hops);
}

#[test]
fn a_chunk_takes_one_trip_and_fresh_memory_none() {
    Constructs::new("dealing.c", &[]).take_at_most(&[
        ("two_chunks_each", 4),
        ("first_malloc", 1),
        ("first_malloc_and_store", 3),
        ("later_malloc", 2),
    ]);
}

#[test]
fn chunks_and_fresh_memory_take_no_turns_on_64_nodes() {
    Constructs::new("dealing.c", &[]).scale_to_64(&[
        "two_chunks_each",
        "first_malloc",
        "first_malloc_and_store",
    ]);
}

/// Each of the 120 draws of a round took the generator's lock, and a trip or more in which no other thread could draw.
#[test]
fn threads_that_compute_for_long_between_calls_of_rand_take_no_turns() {
    let counts = Constructs::new("dealing.c", &[]).count(4, 1, &["slow_draws"]);
    assert!(counts.least("slow_draws") < 100, "{:?}", counts.hops);
}

#[test]
fn starting_and_ending_take_fewer_trips_than_there_are_threads() {
    const THREADS: u32 = 64;
    for arguments in [&[][..], &["exits"]] {
        let program = Constructs::new("lifetime.c", &[]);
        let counts = program.count(16, THREADS / 16, arguments);
        let ending = counts.report["counters"]["hops_to_end"].as_u64().unwrap() as u32 / 2;
        assert!(
            counts.most("start") < THREADS && (1..THREADS).contains(&ending),
            "{:?}, {ending}",
            counts.hops
        );
        let read = |name: &str| std::fs::read_to_string(program.sandbox.path(name)).unwrap();
        (0..THREADS).for_each(|thread| assert_eq!(read(&format!("part{thread}")), thread.to_string()));
        assert_eq!(read("common"), "321");
    }
}

/// A round in which the predictor has guessed the allocation from the earlier ones is rare, and proves nothing. Load can stretch any.
#[test]
fn the_first_use_of_an_allocation_takes_a_few_trips() {
    let targets = [("first_touch", 7), ("first_read", 9), ("first_slab", 9), ("mains_fill", 4)];
    let counts = Constructs::new("first_use.c", &[]).count(16, 1, &targets.map(|(construct, _)| construct));
    for (construct, target) in targets {
        let within = counts.hops[construct].iter().filter(|&&hops| hops <= 2 * target).count();
        assert!(within >= 3, "{construct} may take {target} trips: {:?}", counts.hops);
    }
}

#[test]
fn rows_that_lie_among_each_other_go_to_one_node_only() {
    const FILLED_BYTES: u64 = 8 * 16 * 640 * 400;
    let counts = Constructs::new("first_use.c", &[]).count(16, 1, &["interleaved"]);
    let published = counts.report["counters"]["published_bytes"].as_u64().unwrap();
    assert!((FILLED_BYTES / 2..4 * FILLED_BYTES).contains(&published), "{published}");
}

/// Granted one by one, the 16,000 rows take about 6,800 faults.
#[test]
fn narrow_rows_that_are_written_again_are_granted_many_at_a_time() {
    let report = Constructs::new("rows_again.c", &[]).count(2, 1, &[]).report;
    let faults = report["counters"]["faults"].as_u64().unwrap();
    assert!(faults < 3000, "{faults}");
}

#[test]
fn a_field_that_main_has_cleared_once_does_not_go_to_main_at_every_step() {
    let program = Constructs::new("cleared_field.c", &[]);
    let published =
        |story| program.count(4, 2, &[story]).report["counters"]["published_bytes"].as_u64().unwrap();
    const FIELD_BYTES: u64 = 850 * 325 * 8;
    let (by_team, by_main) = (published("team"), published("main"));
    assert!(by_main < by_team + 8 * FIELD_BYTES, "{by_main} bytes against {by_team}");
}

/// Its owners compared each page at every step that did not change it: 32 times for each clearing.
#[test]
fn nor_is_a_field_that_main_clears_for_each_shot_compared_at_every_step() {
    const CLEARED_PAGES: u64 = 5 * 4096;
    let program = Constructs::new("shots.c", &[]);
    let compared =
        |story| program.count(4, 2, &[story]).report["counters"]["pages_compared"].as_u64().unwrap();
    let (by_team, by_main) = (compared("team"), compared("main"));
    assert!(by_main < by_team + 14 * CLEARED_PAGES, "{by_main} pages against {by_team}");
}

/// A reduction under the atomics' lock sent all of a field's 512 pages home, and every later step's diffs after them.
#[test]
fn a_thread_that_has_woken_and_sleeps_again_leaves_a_reductions_pages_with_their_owners() {
    let report = Constructs::new("receivers.c", &[]).count(4, 2, &[]).report;
    assert!(report["counters"]["pages_surrendered"].as_u64().unwrap() < 128, "{}", report["counters"]);
}

#[test]
fn a_thread_that_keeps_waking_loses_a_reduction_no_update() {
    Constructs::new("receivers.c", &[]).count(4, 2, &["restless"]);
}

/// A thread that was shown the news while it computed fetched its rows again, and was then sent all the others' too.
#[test]
fn a_thread_that_only_computes_keeps_its_stale_pages() {
    const ROWS_BYTES: u64 = 4096 * 8 * 400;
    let report = Constructs::new("rows.c", &[]).count(8, 1, &[]).report;
    let sent = &report["bytes_by_purpose"];
    assert!(sent["publications"].as_u64().unwrap() < 3 * ROWS_BYTES, "{sent}");
}
