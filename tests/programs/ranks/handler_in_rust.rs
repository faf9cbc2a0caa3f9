//! Ranks count in a region under a mutex. Their handler sets a private flag, and blocks all signals.
use lockclock::{Mutex, barrier, shared};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};

const SIGUSR1: i32 = 10;
static FLAG: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

#[repr(C)]
struct Action {
    handler: extern "C" fn(i32),
    mask: [u64; 16],
    rest: [usize; 2],
}

unsafe extern "C" {
    safe fn sigfillset(mask: &mut [u64; 16]) -> i32;
    safe fn sigaction(signal: i32, action: &Action, old: Option<&mut Action>) -> i32;
    safe fn raise(signal: i32) -> i32;
}

extern "C" fn handler(_: i32) {
    FLAG.store(true, SeqCst);
}

fn main() {
    let mut action = Action { handler, mask: [0; 16], rest: [0; 2] };
    sigfillset(&mut action.mask);
    FLAG.store(false, SeqCst);
    sigaction(SIGUSR1, &action, None);
    let count = shared::<Mutex<usize>>("count").unwrap();
    *count.lock() += 1;
    raise(SIGUSR1);
    barrier().unwrap();
    let is_right = FLAG.load(SeqCst) && *count.lock() == 2;
    println!("{} flag and count", if is_right { "RIGHT" } else { "WRONG" });
}
