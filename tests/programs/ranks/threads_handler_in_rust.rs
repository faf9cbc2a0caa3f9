//! A handler stores to a region, in a second thread that has not used one yet.
use std::ptr::null_mut;
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

#[global_allocator]
static HEAP: lockclock::Heap = lockclock::Heap;
static PLACE: AtomicPtr<u8> = AtomicPtr::new(null_mut());
const SIGALRM: i32 = 14;

unsafe extern "C" {
    safe fn signal(number: i32, handler: extern "C" fn(i32)) -> usize;
    safe fn raise(number: i32) -> i32;
}

extern "C" fn tick(_: i32) {
    // With AVX-512 the store alone is enough.
    std::hint::black_box(&mut [0u8; 6000]);
    // SAFETY: the byte is this rank's own.
    unsafe { *PLACE.load(Relaxed) += 1 };
}

fn main() -> Result<(), lockclock::Error> {
    let ticks = lockclock::shared_slice::<std::cell::Cell<u8>>("ticks", 2)?;
    PLACE.store(ticks[lockclock::rank() as usize].as_ptr(), Relaxed);
    signal(SIGALRM, tick);
    for _ in 0..2 {
        std::thread::spawn(|| raise(SIGALRM) + raise(SIGALRM)).join().expect("it does not panic");
    }
    lockclock::barrier()?;
    if lockclock::rank() == 0 {
        println!(
            "{}",
            if ticks.iter().all(|tick| tick.get() == 4) {
                "RIGHT both have ticked"
            } else {
                "WRONG a tick is lost"
            }
        );
    }
    Ok(())
}
