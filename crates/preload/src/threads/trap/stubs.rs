//! The places within this library from which the program's system calls are really made.
//!
//! A stub makes one kind of call and jumps back to one site, so it needs no state. If the call fails with
//! `EFAULT` it is made once more, from the site: another worker may have recalled a page in the meantime.

use std::arch::naked_asm;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The most pairs of a site and a call. libc has about 500.
const STUBS: usize = 4096;
const STUB_BYTES: usize = 16;
const SITE_BITS: u32 = 48;
/// Added to the number of a call that is being made again.
pub const AGAIN: i64 = 1 << 15;

/// For each stub, the number of its call, and below that the address to go back to.
static ROUTES: [AtomicU64; STUBS] = [const { AtomicU64::new(0) }; STUBS];

/// The stub for the call with this number, made by the instruction that ends at `site`.
pub fn find(site: u64, number: i64) -> usize {
    let (route, first) = ((number as u64) << SITE_BITS | site, site as usize);
    let index = (first..first + STUBS).map(|probe| probe % STUBS).find(|&index| {
        ROUTES[index].compare_exchange(0, route, Relaxed, Relaxed).unwrap_or_else(|taken| taken ^ route) == 0
    });
    (stubs as *const ()).addr() + STUB_BYTES * index.expect("system calls are made from too many places")
}

/// Uses only `rcx` and `r11`, which a system call destroys anyway.
#[unsafe(naked)]
unsafe extern "C" fn stubs() {
    naked_asm!(
        "2:",
        ".set .Lstub, 0",
        ".rept {stubs}",
        ".org 2b + {bytes} * .Lstub, 0xCC",
        "syscall",
        "mov r11, [rip + {routes} + 8 * .Lstub]",
        "jmp 3f",
        ".set .Lstub, .Lstub + 1",
        ".endr",
        "3:",
        "mov rcx, r11",
        "shl rcx, 64 - {site_bits}",
        "shr rcx, 64 - {site_bits}",
        "shr r11, {site_bits}",
        "cmp rax, -{fault}",
        "jne 4f",
        "test r11, {again}",
        "jnz 4f",
        "lea rax, [r11 + {again}]",
        "sub rcx, 2",
        "4:",
        "jmp rcx",
        stubs = const STUBS,
        bytes = const STUB_BYTES,
        site_bits = const SITE_BITS,
        fault = const libc::EFAULT,
        again = const AGAIN,
        routes = sym ROUTES,
    )
}
