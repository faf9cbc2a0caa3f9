//! Two ranks take turns at a count, and each says by a new file that it has had its turn.

use lockclock::{barrier, rank, shared};
use std::cell::Cell;
use std::time::Duration;

fn main() {
    let count: &Cell<u32> = shared("count").expect("there is room");
    barrier().expect("no rank dies");
    for turn in 0..20 {
        if turn % 2 == rank() {
            count.set(count.get() + 1);
            std::fs::create_dir(turn.to_string()).expect("the folder is ours");
        }
        while !std::fs::exists(turn.to_string()).expect("the folder is ours") {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
    println!("{}", count.get());
}
