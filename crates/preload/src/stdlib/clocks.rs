//! Reading the clocks. libc does that without a system call, in code that the kernel has put in the process.

use crate::base::interposers::interposers;
use crate::base::system_call::{Emulated, SystemCall};
use crate::base::{clock, image};
use libc::{c_int, c_void, clockid_t, time_t, timespec, timeval};
use lockclock_sys::clock::on_one_machine;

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
