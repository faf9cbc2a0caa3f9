//! The places within this library from which the program's system calls are really made.
//!
//! A stub makes the call and jumps back to one site, so it needs no state.

use std::arch::naked_asm;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// The most places from which calls are made. libc has about 500.
const STUBS: usize = 4096;
const STUB_BYTES: usize = 16;

/// For each stub, the address to go back to.
static ROUTES: [AtomicU64; STUBS] = [const { AtomicU64::new(0) }; STUBS];

/// The stub for the call that is made by the instruction that ends at `site`.
pub fn find(site: u64) -> usize {
    (stubs as *const ()).addr() + STUB_BYTES * claim(&ROUTES, site)
}

/// The index of the route that leads back to `site`. It takes a free one if none does.
pub fn claim(routes: &[AtomicU64], site: u64) -> usize {
    let first = site as usize;
    let index = (first..first + routes.len()).map(|probe| probe % routes.len()).find(|&index| {
        routes[index].compare_exchange(0, site, Relaxed, Relaxed).unwrap_or_else(|taken| taken ^ site) == 0
    });
    index.expect("system calls are made from too many places")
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
        "mov r11b, 0",
        "mov rcx, [rip + {routes} + 8 * .Lstub]",
        "jmp rcx",
        ".set .Lstub, .Lstub + 1",
        ".endr",
        stubs = const STUBS,
        bytes = const STUB_BYTES,
        routes = sym ROUTES,
    )
}
