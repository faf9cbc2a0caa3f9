//! Ranks on one machine count in a region under a file's lock, which they give up by closing it.

use lockclock::{barrier, rank, shared};
use std::cell::Cell;
use std::time::Duration;

fn main() {
    let count: &Cell<u64> = shared("count").expect("there is room");
    barrier().expect("no rank dies");
    for _ in 0..50 {
        let file = std::fs::File::create("lock").expect("the folder is ours");
        file.lock().expect("it can be locked");
        count.set(count.get() + 1);
        drop(file);
        std::thread::sleep(Duration::from_micros(300));
    }
    barrier().expect("no rank dies");
    if rank() == 0 {
        println!("{}", count.get());
    }
}
