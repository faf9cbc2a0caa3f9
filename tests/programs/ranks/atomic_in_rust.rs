//! Each rank counts by an atomic in a region, which only unsafe code can have. With an argument it holds a mutex meanwhile.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

fn main() -> Result<(), lockclock::Error> {
    // SAFETY: the region is aligned, long enough and never unmapped.
    let counter = unsafe { AtomicU64::from_ptr(lockclock::region("counter", 8)?.as_ptr().cast()) };
    let mutex: &lockclock::Mutex<u64> = lockclock::shared("mutex")?;
    let guard = std::env::args().nth(1).map(|_| mutex.lock());
    counter.fetch_add(1, SeqCst);
    drop(guard);
    lockclock::barrier()?;
    println!("{}", counter.load(SeqCst));
    Ok(())
}
