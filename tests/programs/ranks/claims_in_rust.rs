//! Ranks change an atomic in a region whose page is open, in the way that the argument names. First, threads use private atomics, and
//! that one under a mutex.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

fn main() -> Result<(), lockclock::Error> {
    let words: &[AtomicUsize] = lockclock::shared_slice("words", 8)?;
    let private = std::sync::Arc::new(AtomicUsize::new(0));
    let count = || {
        let mutex: &lockclock::Mutex<u64> = lockclock::shared("mutex").expect("there is room");
        for _ in 0..10 {
            private.fetch_add(1, Relaxed);
            let _guard = mutex.lock();
            words[0].fetch_add(1, Relaxed);
        }
    };
    for _ in 0..2 {
        // There only the first thread may use a region.
        if std::env::args().any(|it| it == "restart") {
            count();
            count();
        } else {
            std::thread::scope(|scope| _ = [scope.spawn(count), scope.spawn(count)]);
        }
    }
    assert!(std::process::Command::new("true").status().is_ok_and(|it| it.success()));
    lockclock::barrier()?;
    words[1 + lockclock::rank() as usize].store(1, Relaxed);
    let total = match std::env::args().nth(1).as_deref() {
        Some("swap") => words[0].swap(0, Relaxed),
        Some("add") => words[0].fetch_add(1, Relaxed),
        _ => words[0].load(Relaxed),
    };
    println!("{} {total}", private.load(Relaxed));
    Ok(())
}
