//! Finds the longest Collatz sequence, a batch of numbers at a time: `lockclock run --ranks 4 -- collatz 100`.
//!
//! It has no handling of failure, and needs none with `--on-failure restart`.

use lockclock::{Mutex, Shareable};

const BATCH: u64 = 100_000;

#[derive(Shareable)]
struct Search {
    next_batch: u64,
    batches_done: u64,
    longest: u64,
    start: u64,
}

fn length(start: u64) -> u64 {
    let next =
        |&number: &u64| (number > 1).then(|| if number % 2 == 0 { number / 2 } else { 3 * number + 1 });
    std::iter::successors(Some(start), next).count() as u64
}

fn main() -> Result<(), lockclock::Error> {
    let batches = std::env::args().nth(1).and_then(|text| text.parse().ok()).unwrap_or(10);
    let search = lockclock::shared::<Mutex<Search>>("search")?;
    let take_batch = || {
        let mut search = search.lock();
        search.next_batch += 1;
        (search.next_batch <= batches).then_some(search.next_batch - 1)
    };
    while let Some(batch) = take_batch() {
        let best = (batch * BATCH..(batch + 1) * BATCH).map(|start| (length(start), start)).max();
        let mut search = search.lock();
        (search.longest, search.start) = best.unwrap_or_default().max((search.longest, search.start));
        search.batches_done += 1;
    }
    lockclock::barrier()?;
    if lockclock::rank() == 0 {
        let Search { batches_done, longest, start, .. } = *search.lock();
        println!("{start} takes {longest} steps, the most of {} numbers", batches_done * BATCH);
    }
    Ok(())
}
