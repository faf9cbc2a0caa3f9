//! Two signals come at once to a thread that is older than the rank's first call, and their handler stores to one.
use std::ptr::null_mut;
use std::sync::Barrier;
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

#[global_allocator]
static HEAP: lockclock::Heap = lockclock::Heap;
static PLACE: AtomicPtr<u8> = AtomicPtr::new(null_mut());
static MEETING: Barrier = Barrier::new(2);
/// SIGALRM and SIGCHLD.
const SIGNALS: [i32; 2] = [14, 17];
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

fn take_both() {
    MEETING.wait();
    MEETING.wait();
    let mut set = [0; 16];
    set[0] = SIGNALS.iter().map(|number| 1 << (number - 1)).sum();
    pthread_sigmask(SIG_BLOCK, &set, 0);
    SIGNALS.into_iter().for_each(|number| _ = raise(number));
    pthread_sigmask(SIG_UNBLOCK, &set, 0);
}

fn main() -> Result<(), lockclock::Error> {
    if std::env::args().any(|it| it == "control") {
        lockclock::barrier()?;
    }
    let thread = std::thread::spawn(take_both);
    MEETING.wait();
    let ticks = lockclock::shared_slice::<std::cell::Cell<u8>>("ticks", 2)?;
    PLACE.store(ticks[lockclock::rank() as usize].as_ptr(), Relaxed);
    SIGNALS.into_iter().for_each(|number| _ = signal(number, tick));
    MEETING.wait();
    thread.join().expect("it does not panic");
    lockclock::barrier()?;
    if lockclock::rank() == 0 {
        let is_right = ticks.iter().all(|tick| tick.get() == 2);
        println!("{}", if is_right { "RIGHT both have ticked" } else { "WRONG a tick is lost" });
    }
    Ok(())
}
