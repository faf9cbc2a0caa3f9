//! The round trips that OpenMP's constructs take, one after another. Nothing that all threads do may take a turn for each thread.

use lockclock_tests::Constructs;

#[test]
fn a_region_takes_one_trip_and_a_barrier_half_of_one() {
    Constructs::new("teams.c", &[]).take_at_most(&[("empty_region", 1), ("ten_barriers", 8)]);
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

/// Each of the 120 draws of a round took the generator's lock, and a trip or more in which no other thread could draw.
#[test]
fn threads_that_compute_for_long_between_calls_of_rand_take_no_turns() {
    let counts = Constructs::new("dealing.c", &[]).count(4, 1, &["slow_draws"]);
    assert!(counts.least("slow_draws") < 100, "{:?}", counts.hops);
}

#[test]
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
