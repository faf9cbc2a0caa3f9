//! A thread that touches a growing heap's next huge pages before the node does.
//!
//! A virtual machine may have to get a fresh huge page from its host, which can take 20 ms. A node that
//! stands still for that long soon has every worker of the job waiting for it.

use rustix::mm::{Advice, madvise};
use std::ffi::c_void;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::{self, Thread};

const HUGE_PAGE: usize = 2 << 20;
/// Huge pages that are made ready beyond each that comes into use.
const LEAD: usize = 3;
/// The heap counts as growing once it has reached so many pages. An idle node's never does.
const SETTLED: usize = 4;
/// Huge pages that are told apart. In a larger heap, new ones pass for old ones and the prefaulter rests.
const KNOWN: usize = 1 << 15;
/// Reports that wait for the prefaulter. A later one may displace an earlier.
const REPORTS: usize = 64;

static REACHED: [AtomicBool; KNOWN] = [const { AtomicBool::new(false) }; KNOWN];
static REPORTED: [AtomicUsize; REPORTS] = [const { AtomicUsize::new(0) }; REPORTS];
static COUNT: AtomicUsize = AtomicUsize::new(0);
static PREFAULTER: OnceLock<Thread> = OnceLock::new();

/// Starts the thread. Without it the node is only slower.
pub fn start_prefaulter() {
    if let Ok(prefaulter) = thread::Builder::new().name("prefaulter".into()).spawn(explore) {
        PREFAULTER.get_or_init(|| prefaulter.thread().clone());
    }
}

/// The heap is in use up to this address. It is called by the allocator, so it neither allocates nor locks.
pub(super) fn note(address: usize) {
    let page = address / HUGE_PAGE;
    if !REACHED[page % KNOWN].load(Relaxed) {
        REACHED[page % KNOWN].store(true, Relaxed);
        let count = COUNT.fetch_add(1, Relaxed);
        REPORTED[count % REPORTS].store(page, Relaxed);
        if count >= SETTLED
            && let Some(prefaulter) = PREFAULTER.get()
        {
            prefaulter.unpark();
        }
    }
}

fn explore() {
    loop {
        thread::park();
        let pages: Vec<usize> =
            REPORTED.iter().map(|page| page.swap(0, Relaxed)).filter(|&it| it != 0).collect();
        for page in (1..=LEAD).flat_map(|ahead| pages.iter().map(move |page| page + ahead)) {
            if !REACHED[page % KNOWN].load(Relaxed) {
                // SAFETY: this advice changes no byte, and is refused where nothing writable is mapped.
                let _ = unsafe { madvise((page * HUGE_PAGE) as *mut c_void, 1, Advice::LinuxPopulateWrite) };
            }
        }
    }
}
