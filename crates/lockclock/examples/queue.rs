//! Rank 0 deals out numbers through one slot, and the others add them up: `lockclock run --ranks 4 -- queue`.

use lockclock::{Condvar, Mutex, Shareable};

const LAST: u64 = 100;

#[derive(Shareable)]
struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Shareable)]
struct State {
    offered: u64,
    taken: u64,
    sum: u64,
}

fn main() -> Result<(), lockclock::Error> {
    let queue = lockclock::shared::<Queue>("queue")?;
    let dealer = lockclock::rank() == 0;
    let mut state = queue.state.lock();
    while state.taken < LAST {
        match (dealer, state.offered > state.taken) {
            (true, false) => state.offered += 1,
            (false, true) => (state.taken, state.sum) = (state.offered, state.sum + state.offered),
            _ => {
                state = queue.changed.wait(state);
                continue;
            }
        }
        queue.changed.notify_all();
    }
    if dealer {
        println!("{}", state.sum);
    }
    Ok(())
}
