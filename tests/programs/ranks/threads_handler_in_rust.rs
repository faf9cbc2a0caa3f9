//! A handler stores to a region, in a second thread that has not used one yet. With `together` two signals come at once.
use std::ptr::null_mut;
use std::sync::Barrier;
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

#[global_allocator]
static HEAP: lockclock::Heap = lockclock::Heap;
static PLACE: AtomicPtr<u8> = AtomicPtr::new(null_mut());
const SIGALRM: i32 = 14;
const SIGCHLD: i32 = 17;
const SIG_BLOCK: i32 = 0;
const SIG_UNBLOCK: i32 = 1;

unsafe extern "C" {
    safe fn signal(number: i32, handler: extern "C" fn(i32)) -> usize;
    safe fn raise(number: i32) -> i32;
    safe fn pthread_sigmask(how: i32, set: &[u64; 16], old: usize) -> i32;
}

extern "C" fn tick(_: i32) {
    // With AVX-512 the store alone is enough.
    std::hint::black_box(&mut [0u8; 6000]);
    // SAFETY: the byte is this rank's own.
    unsafe { *PLACE.load(Relaxed) += 1 };
}

fn take_two() {
    let mut set = [0; 16];
    if std::env::args().any(|word| word == "together") {
        set[0] = 1 << (SIGALRM - 1) | 1 << (SIGCHLD - 1);
    }
    pthread_sigmask(SIG_BLOCK, &set, 0);
    raise(SIGALRM);
    raise(SIGCHLD);
    pthread_sigmask(SIG_UNBLOCK, &set, 0);
}

fn main() -> Result<(), lockclock::Error> {
    // With `early` the first thread begins before the rank has joined its job.
    static MEETING: Barrier = Barrier::new(2);
    let is_early = std::env::args().any(|word| word == "early");
    let early = is_early.then(|| {
        let thread = std::thread::spawn(|| (MEETING.wait(), MEETING.wait(), take_two()).2);
        MEETING.wait();
        thread
    });
    let ticks = lockclock::shared_slice::<std::cell::Cell<u8>>("ticks", 2)?;
    PLACE.store(ticks[lockclock::rank() as usize].as_ptr(), Relaxed);
    signal(SIGALRM, tick);
    signal(SIGCHLD, tick);
    if is_early {
        MEETING.wait();
    }
    early.unwrap_or_else(|| std::thread::spawn(take_two)).join().expect("it does not panic");
    std::thread::spawn(take_two).join().expect("it does not panic");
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
