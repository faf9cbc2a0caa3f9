//! Rank 0 stores a word and raises an atomic flag, for which rank 1 waits. In the control both hold a mutex to use the flag.
#![forbid(unsafe_code)]
use lockclock::{Mutex, barrier, rank, shared};
use std::sync::atomic::{AtomicUsize, Ordering::*};
use std::time::{Duration, Instant};

fn main() {
    let is_control = std::env::args().any(|it| it == "control");
    let ([word, flag], mutex) =
        (shared::<[AtomicUsize; 2]>("words").unwrap(), shared::<Mutex<u8>>("mutex").unwrap());
    let guard = || is_control.then(|| mutex.lock());
    let comes = |value, seconds| {
        let end = Instant::now() + Duration::from_secs(seconds);
        while (guard(), flag.load(Acquire)).1 != value && Instant::now() < end {
            std::thread::sleep(Duration::from_millis(5));
        }
        Instant::now() < end
    };
    assert_eq!(flag.load(Acquire), 0);
    barrier().unwrap();
    if rank() == 0 {
        word.store(42, Relaxed);
        drop((guard(), flag.store(1, Release)));
        comes(2, 20);
    } else {
        let is_right = comes(1, 10) && word.load(Relaxed) == 42;
        println!("{}", if is_right { "RIGHT word" } else { "WRONG no word was handed over within 10 s" });
        drop((guard(), flag.store(2, Release)));
    }
}
