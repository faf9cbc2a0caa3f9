//! The stencil of `lockclock bench`, on plain threads of one machine, to compare against.
//!
//! `native_stencil THREADS MEBIBYTES_EACH SECONDS` prints the median time of a step, as JSON.

use lockclock_workloads::bench::stencil::{Grid, Slab};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};
use std::ptr::{self, NonNull};
use std::sync::Barrier;
use std::sync::atomic::{AtomicPtr, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

struct Ring {
    grid: Grid,
    cells: AtomicPtr<f32>,
    barrier: Barrier,
    /// The step to stop after, once the time is up.
    last_step: AtomicUsize,
}

/// Zeroed memory in huge pages, as a tuned program would have it.
fn allocate(bytes: usize) -> *mut f32 {
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: a fresh mapping disturbs nothing, and the advice does not change its contents.
    unsafe {
        let memory = mmap_anonymous(ptr::null_mut(), bytes, access, MapFlags::PRIVATE).expect("no memory");
        let _ = madvise(memory, bytes, Advice::LinuxHugepage);
        memory.cast()
    }
}

/// Gives the time of each step.
fn work(ring: &Ring, index: usize, time: Duration) -> Vec<Duration> {
    let cells = NonNull::new(ring.cells.load(Relaxed)).unwrap();
    // SAFETY: the memory is never unmapped, and each thread has an index of its own.
    let mut slab = unsafe { Slab::new(ring.grid, cells, index, 1) };
    ring.barrier.wait();
    let (start, mut steps) = (Instant::now(), Vec::new());
    while steps.len() != ring.last_step.load(Relaxed) {
        let began = Instant::now();
        // SAFETY: all threads met after the last step.
        slab.planes().for_each(|plane| unsafe { slab.advance(plane) });
        slab.finish_step();
        if start.elapsed() > time {
            ring.last_step.store(steps.len() + 1, Relaxed);
        }
        ring.barrier.wait();
        steps.push(began.elapsed());
    }
    slab.check().unwrap();
    steps
}

fn main() {
    let numbers: Result<Vec<usize>, _> = std::env::args().skip(1).map(|text| text.parse()).collect();
    let Ok(&[threads @ (1..), mebibytes, seconds]) = numbers.as_deref() else {
        eprintln!("usage: native_stencil THREADS MEBIBYTES_EACH SECONDS");
        std::process::exit(2);
    };
    let grid = Grid::new((mebibytes as u64) << 20, threads);
    let cells = allocate(grid.cells() * size_of::<f32>()).into();
    let ring = &Ring { grid, cells, barrier: Barrier::new(threads), last_step: usize::MAX.into() };
    let time = Duration::from_secs(seconds as u64);
    let mut steps = std::thread::scope(|scope| {
        for index in 1..threads {
            scope.spawn(move || work(ring, index, time));
        }
        work(ring, 0, time)
    });
    steps.sort();
    println!(r#"{{"ok":true,"steps":{},"step_p50_us":{}}}"#, steps.len(), steps[steps.len() / 2].as_micros());
}
