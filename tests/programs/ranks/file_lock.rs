//! Ranks on one machine count in a region under a file's lock, which they give up by closing it.

use lockclock::{barrier, rank, shared};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

fn main() {
    let count: &AtomicU64 = shared("count").expect("there is room");
    barrier().expect("no rank dies");
    for _ in 0..50 {
        let file = std::fs::File::create("lock").expect("the folder is ours");
        file.lock().expect("it can be locked");
        count.store(count.load(Relaxed) + 1, Relaxed);
        drop(file);
        std::thread::sleep(Duration::from_micros(300));
    }
    barrier().expect("no rank dies");
    if rank() == 0 {
        println!("{}", count.load(Relaxed));
    }
}
