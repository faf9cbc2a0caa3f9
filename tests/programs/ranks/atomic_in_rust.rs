//! Each rank counts by an atomic in a region. With an argument it holds a mutex meanwhile.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

fn main() -> Result<(), lockclock::Error> {
    let counter: &AtomicU64 = lockclock::shared("counter")?;
    let mutex: &lockclock::Mutex<u64> = lockclock::shared("mutex")?;
    let guard = std::env::args().nth(1).map(|_| mutex.lock());
    counter.fetch_add(1, SeqCst);
    drop(guard);
    lockclock::barrier()?;
    println!("{}", counter.load(SeqCst));
    Ok(())
}
