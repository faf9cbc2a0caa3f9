//! Ranks note their progress, claim shots by an atomic beside that, and count under a mutex how many they have done.
#![forbid(unsafe_code)]
use lockclock::{Mutex, barrier, rank, shared};
use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

const SHOTS: usize = 100;

#[derive(zerocopy::FromBytes)]
struct Survey {
    next: AtomicUsize,
    progress: [Cell<usize>; 3],
}

fn main() {
    let is_control = std::env::args().any(|it| it == "control");
    let (survey, total) = (shared::<Survey>("survey").unwrap(), shared::<Mutex<usize>>("total").unwrap());
    barrier().unwrap();
    let mut done = 0;
    for _ in 0..SHOTS {
        std::thread::sleep(std::time::Duration::from_millis(5));
        survey.progress[rank() as usize].set(done);
        let _guard = is_control.then(|| total.lock());
        done += usize::from(survey.next.fetch_add(1, SeqCst) < SHOTS);
    }
    *total.lock() += done;
    barrier().unwrap();
    let total = *total.lock();
    println!("{} {total} shots were done, of {SHOTS}", if total == SHOTS { "RIGHT" } else { "WRONG" });
}
