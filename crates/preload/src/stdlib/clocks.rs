//! Reading the clocks. libc does that without a system call, in code that the kernel has put in the process.
//!
//! That code, the vDSO, makes a system call after all where the machine's clock source needs one, and in a process that has gone on
//! under another kernel. The runtime reads clocks everywhere, in the handler of system calls too. So such a call is never taken for the
//! program's: it is [made at once](read_for_vdso), and has no more effect on the job than the vDSO's own reading would have.

use crate::base::interposers::interposers;
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::{clock, image};
use libc::{c_int, c_void, clockid_t, time_t, timespec, timeval};
use lockclock_sys::clock::on_one_machine;
use std::sync::LazyLock;

interposers! {
    fn [clock_gettime](clock: clockid_t, time: *mut timespec) -> c_int as real => {
        // The kernel is asked for some clocks, and could not reach a shared page.
        let mut reading = timespec { tv_sec: 0, tv_nsec: 0 };
        if clock::counts_from_boot(clock) && clock::is_programs() {
            reading = clock::now();
        } else if on_one_machine(|| real(clock, &mut reading)) != 0 {
            return -1;
        }
        time.write(reading);
        0
    };
    fn [gettimeofday](time: *mut timeval, zone: *mut c_void) -> c_int as real => on_one_machine(|| real(time, zone));
    fn [time](result: *mut time_t) -> time_t as real => on_one_machine(|| real(result));
}

/// Does a `clock_gettime` that the program has made as a system call, at `site`. One from the kernel's own code is on our behalf.
pub fn emulate(call: SystemCall, site: usize) -> Emulated {
    let [clock, time, ..] = call.arguments;
    let is_ours = call.number == libc::SYS_clock_gettime && clock::counts_from_boot(clock as clockid_t);
    (is_ours && time != 0 && clock::is_programs() && !image::VDSO.contains(&site))
        .then(|| {
            // SAFETY: the call's pointers are null or good.
            unsafe { (time as *mut timespec).write_unaligned(clock::now()) };
            0
        })
        .map(Ok)
}

/// Finds the vDSO, for us and for rustix, which would otherwise ask the loader at the first reading, perhaps in a handler.
pub fn prepare() {
    LazyLock::force(&image::VDSO);
    lockclock_sys::clock::kernels();
}

/// Makes a call, trapped at `site`, that only stands for a reading by the vDSO. Where the kernel has none, libc makes those.
pub fn read_for_vdso(call: SystemCall, site: usize) -> Emulated {
    let (clock, is_in_vdso) = (call.arguments[0] as clockid_t, image::VDSO.contains(&site));
    if !is_in_vdso && !image::VDSO.is_empty() {
        return None;
    }
    // The bytes that it writes at its first two arguments.
    let lengths = match call.number {
        libc::SYS_clock_gettime if !is_in_vdso && clock::counts_from_boot(clock) => return None,
        libc::SYS_clock_gettime | libc::SYS_clock_getres if !is_always_asked_for(clock) => {
            [0, size_of::<timespec>()]
        }
        libc::SYS_gettimeofday => [size_of::<timeval>(), size_of::<[c_int; 2]>()],
        libc::SYS_time => [size_of::<time_t>(), 0],
        libc::SYS_getcpu => [size_of::<c_int>(); 2],
        _ => return None,
    };
    // The kernel could not reach a shared page.
    let mut results = [[0u8; size_of::<timespec>()]; 2];
    let written = || (0..2).filter(|&index| lengths[index] != 0 && call.arguments[index] != 0);
    // SAFETY: each place has room for its result, and outlives the call.
    let own = written()
        .fold(call, |own, index| unsafe { own.with(index, results[index].as_mut_ptr().expose_provenance()) });
    Some(own.make_raw().inspect(|_| {
        for index in written() {
            // SAFETY: the vDSO would have written there itself.
            unsafe { (call.arguments[index] as *mut u8).copy_from(results[index].as_ptr(), lengths[index]) };
        }
    }))
}

/// Whether no vDSO reads this clock by itself: it counts processor time, or is named by a descriptor.
fn is_always_asked_for(clock: clockid_t) -> bool {
    clock < 0 || [libc::CLOCK_PROCESS_CPUTIME_ID, libc::CLOCK_THREAD_CPUTIME_ID].contains(&clock)
}
