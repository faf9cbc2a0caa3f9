//! When a thread tries to offer a task, which takes round trips. It pauses at a site whose tasks have been too short for that, or
//! have found the team busy, and runs those at once meanwhile.

use crate::base::context::Solo;
use lockclock_sys::clock;
use rustc_hash::FxHashMap;
use std::time::Duration;

/// A site's pause doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(20), Duration::from_secs(2)];
/// It is at least as long as so many offers.
const OFFERS_PER_PAUSE: u32 = 16;
/// How long a thread waits for its team at first. After a pause, it waits for one part in so many of that.
const PATIENCE: Duration = Duration::from_secs(1);
const PARTS: u32 = 32;
/// The least that an offer is taken to cost. One slow offer can only double the estimate.
const LEAST_COST: Duration = Duration::from_micros(250);

#[derive(Default)]
struct Pacing {
    /// When each site's last pause began, and its length.
    pauses: FxHashMap<usize, (Duration, Duration)>,
    cost: Duration,
}

static PACING: Solo<Pacing> = Solo::new();

/// How long to wait for the team to come for a task of this site. `None` during a pause.
pub fn patience_at(site: usize) -> Option<Duration> {
    let Some((began, length)) = PACING.with(|it| it.pauses.get(&site).copied()) else {
        return Some(PATIENCE);
    };
    (clock::now().abs_diff(began) >= length).then(|| length / PARTS)
}

/// Notes whether more of a site's tasks are welcome.
pub fn note_answer(site: usize, is_welcome: bool) {
    let now = clock::now();
    PACING.with(|Pacing { pauses, cost }| {
        let last = pauses.remove(&site);
        if !is_welcome {
            let length = last.map_or(PAUSES[0], |(_, length)| 2 * length).max(*cost * OFFERS_PER_PAUSE);
            pauses.insert(site, (now, length.min(PAUSES[1])));
        }
    });
}

/// How long an offer takes.
pub fn cost() -> Duration {
    PACING.with(|it| it.cost).max(LEAST_COST)
}

pub fn note_cost(took: Duration) {
    let cost = took.min(2 * cost());
    PACING.with(|it| it.cost = cost);
}
