//! Ranks note their progress, claim shots by an atomic beside that, and count under a mutex how many they have done.
use lockclock::{Mutex, barrier, rank, shared};
use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

const SHOTS: usize = 100;

fn main() {
    let is_control = std::env::args().any(|it| it == "control");
    let [next, progress @ ..] = shared::<[Cell<usize>; 4]>("survey").unwrap();
    // SAFETY: the word is aligned, is never unmapped, and is used in no other way.
    let next = unsafe { AtomicUsize::from_ptr(next.as_ptr()) };
    let total = shared::<Mutex<usize>>("total").unwrap();
    barrier().unwrap();
    let mut done = 0;
    for _ in 0..SHOTS {
        progress[rank() as usize].set(done);
        let _guard = is_control.then(|| total.lock());
        done += usize::from(next.fetch_add(1, SeqCst) < SHOTS);
    }
    *total.lock() += done;
    barrier().unwrap();
    let total = *total.lock();
    println!("{} {total} shots were done, of {SHOTS}", if total == SHOTS { "RIGHT" } else { "WRONG" });
}
