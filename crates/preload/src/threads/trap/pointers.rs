//! Makes the shared pages that a system call will use present and open, since the kernel cannot fault them in.

use super::SystemCall;
use libc::iovec;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use std::arch::asm;
use std::ops::Range;

/// The answer to one fault can take other pages away, so all are touched this many times.
const PASSES: usize = 2;

/// The entries of a list of `iovec`s.
///
/// # Safety
/// There must be such a list, when the result is used.
pub unsafe fn vectors(list: usize, count: usize) -> impl Iterator<Item = iovec> {
    // SAFETY: the caller's promise.
    (0..count.min(libc::UIO_MAXIOV as usize)).map(move |index| unsafe { *(list as *const iovec).add(index) })
}

/// # Safety
/// The call's pointers must be good.
pub unsafe fn fetch_for(call: SystemCall) {
    use libc::*;
    let [first, second, third, fourth, ..] = call.arguments;
    // SAFETY: the caller's promise.
    let pieces = || unsafe { vectors(second, third) }.map(|piece| (piece.iov_base.addr(), piece.iov_len));
    for _ in 0..PASSES {
        #[allow(non_upper_case_globals)]
        match call.number {
            SYS_rt_sigreturn | SYS_mmap | SYS_munmap | SYS_brk | SYS_close | SYS_lseek | SYS_sched_yield => {}
            SYS_getpid | SYS_gettid | SYS_mprotect | SYS_madvise | SYS_exit | SYS_exit_group => {}
            SYS_clock_nanosleep => {
                [third, fourth].into_iter().for_each(|time| store(time, size_of::<timespec>()))
            }
            SYS_write | SYS_pwrite64 => load(second, third),
            SYS_writev | SYS_pwritev => pieces().for_each(|(start, length)| load(start, length)),
            SYS_read | SYS_pread64 | SYS_getdents64 => store(second, third),
            SYS_readv | SYS_preadv => pieces().for_each(|(start, length)| store(start, length)),
            SYS_getrandom | SYS_getcwd => store(first, second),
            number => {
                // No other call takes more than a page by one pointer, but for these two lists.
                match number {
                    SYS_poll | SYS_ppoll => store(first, second.saturating_mul(size_of::<pollfd>())),
                    SYS_epoll_wait | SYS_epoll_pwait => {
                        store(second, third as u32 as usize * size_of::<epoll_event>())
                    }
                    _ => {}
                }
                call.arguments.into_iter().for_each(|maybe_pointer| store(maybe_pointer, PAGE_SIZE));
            }
        }
    }
}

/// Makes these ranges present.
pub fn fetch_all(ranges: &[Range<usize>]) {
    (0..PASSES).flat_map(|_| ranges).for_each(|range| load(range.start, range.len()));
}

/// One address in each page, for as long as the pages are shared.
fn pages(start: usize, length: usize) -> impl Iterator<Item = usize> {
    let later = (start | (PAGE_SIZE - 1)).saturating_add(1)..start.saturating_add(length);
    let all = (length > 0).then_some(start).into_iter().chain(later.step_by(PAGE_SIZE));
    all.take_while(|&address| runtime::is_shared(address))
}

fn load(start: usize, length: usize) {
    // SAFETY: shared memory can always be read.
    pages(start, length).for_each(|address| _ = unsafe { (address as *const u8).read_volatile() });
}

fn store(start: usize, length: usize) {
    // SAFETY: shared memory can always be written, and this changes no value.
    let open = |address: usize| unsafe { asm!("or byte ptr [{}], 0", in(reg) address, options(nostack)) };
    pages(start, length).for_each(|address| runtime::as_precaution(|| open(address)));
}
