//! Loads and stores that the runtime makes for the program, at addresses that the program has come by.

use super::space::is_shared;
use lockclock_memory::PAGE_SIZE;
use std::ops::Range;

/// The parts of a run of bytes that each lie within a page: the address of each, and its place in the run.
pub(super) fn by_page(address: usize, length: usize) -> impl Iterator<Item = (usize, Range<usize>)> {
    let split = length.min(PAGE_SIZE - address % PAGE_SIZE);
    assert!(length - split <= PAGE_SIZE, "no operand is longer than a page");
    [0..split, split..length]
        .into_iter()
        .filter(|it| !it.is_empty())
        .map(move |it| (address.wrapping_add(it.start), it))
}

/// Whether the page of an address is private, and can be read.
pub(super) fn is_readable(address: usize) -> bool {
    !is_shared(address) && can_kernel_read(address)
}

/// Whether a variable of the program's can be read without a fault. That holds for as long as the caller stays inside the runtime.
pub fn is_at_hand(address: usize) -> bool {
    !is_shared(address) || can_kernel_read(address)
}

fn can_kernel_read(address: usize) -> bool {
    let result: isize;
    // SAFETY: the kernel reads a mask there, and then finds that it cannot tell what to do with it. This does without libc,
    // whose system calls a threads program traps.
    unsafe {
        std::arch::asm!(
            "syscall",
            inlateout("rax") libc::SYS_rt_sigprocmask as isize => result,
            in("rdi") -1_isize,
            in("rsi") address / PAGE_SIZE * PAGE_SIZE,
            in("rdx") 0_usize,
            in("r10") size_of::<u64>(),
            lateout("rcx") _,
            lateout("r11") _,
        );
    }
    result == -(libc::EINVAL as isize)
}

/// Copies an operand. One that could be an atomic variable is moved at one stroke.
///
/// # Safety
/// The program must be free to make this load and this store.
pub(super) unsafe fn copy(from: *const u8, to: *mut u8, length: usize) {
    macro_rules! moved {
        ($width:literal) => {
            std::arch::asm!(
                concat!("mov {value", $width, "}, [{from}]"),
                concat!("mov [{to}], {value", $width, "}"),
                from = in(reg) from, to = in(reg) to, value = out(reg) _,
            )
        };
    }
    // SAFETY: the caller's promise.
    unsafe {
        match length {
            2 => moved!(":x"),
            4 => moved!(":e"),
            8 => moved!(":r"),
            _ if length.is_multiple_of(8) => {
                (0..length).step_by(8).for_each(|at| copy(from.add(at), to.add(at), 8))
            }
            _ => (0..length).for_each(|at| to.add(at).write_volatile(from.add(at).read_volatile())),
        }
    }
}
