//! Counts the last digits of squares: `lockclock run --ranks 4 -- histogram`.

use lockclock::Mutex;

fn main() -> Result<(), lockclock::Error> {
    let bins = lockclock::shared_slice::<Mutex<u64>>("bins", 10)?;
    for n in (lockclock::rank()..1000).step_by(lockclock::ranks() as usize) {
        *bins[(n * n % 10) as usize].lock() += 1;
    }
    lockclock::barrier()?;
    if lockclock::rank() == 0 {
        println!("{:?}", bins.iter().map(|bin| *bin.lock()).collect::<Vec<_>>());
    }
    Ok(())
}
