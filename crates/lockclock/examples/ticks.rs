//! A timer's handler counts in shared memory while its rank allocates: `lockclock run --ranks 4 -- ticks`.

use std::cell::Cell;
use std::hint::black_box;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicPtr, AtomicUsize, Ordering::SeqCst};

/// A handler's fault takes memory, perhaps in the middle of an allocation. This allocator allows for that.
#[global_allocator]
static HEAP: lockclock::Heap = lockclock::Heap;

const TICKS: usize = 200;
/// Each tick has a page of its own, so each is a fault.
type Page = [Cell<u8>; 4096];

static OWN_PAGES: AtomicPtr<Page> = AtomicPtr::new(null_mut());
static TICKED: AtomicUsize = AtomicUsize::new(0);

extern "C" fn tick(_: libc::c_int) {
    if let count @ ..TICKS = TICKED.fetch_add(1, SeqCst) {
        // SAFETY: the rank has so many pages, and does not use them until the ticks are over.
        unsafe { (*OWN_PAGES.load(SeqCst).add(count))[0].set(1) };
    }
}

fn set_timer(microseconds: libc::suseconds_t) {
    let period = libc::timeval { tv_sec: 0, tv_usec: microseconds };
    // SAFETY: the handler only counts, and the timer's setting is a whole value.
    unsafe {
        libc::signal(libc::SIGALRM, tick as extern "C" fn(libc::c_int) as libc::sighandler_t);
        libc::setitimer(
            libc::ITIMER_REAL,
            &libc::itimerval { it_interval: period, it_value: period },
            null_mut(),
        );
    }
}

fn main() -> Result<(), lockclock::Error> {
    let pages = lockclock::shared_slice::<Page>("ticks", TICKS * lockclock::ranks() as usize)?;
    OWN_PAGES.store(pages[TICKS * lockclock::rank() as usize..].as_ptr().cast_mut(), SeqCst);
    set_timer(1000);
    while TICKED.load(SeqCst) < TICKS {
        black_box(Vec::<u8>::with_capacity(5000));
    }
    set_timer(0);
    lockclock::barrier()?;
    if lockclock::rank() == 0 {
        let count = |own: &[Page]| own.iter().filter(|page| page[0].get() == 1).count();
        println!("{:?}", pages.chunks(TICKS).map(count).collect::<Vec<_>>());
    }
    Ok(())
}
