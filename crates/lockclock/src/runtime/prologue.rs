//! A handler that has interrupted the first instructions of a function of the vDSO, and has been saved in a checkpoint.
//!
//! Under another kernel, the warden puts a system call in the place of each such function's first eight bytes. The handler
//! would return into the middle of that, so what the function had done is taken back, and it begins again.

use libc::{REG_RBP, REG_RIP, REG_RSP, ucontext_t};
use lockclock_memory::PAGE_SIZE;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// The most bytes that can have run of those that are replaced, and the first of the new ones.
const BYTES: usize = 7;
const MOV_EAX: u8 = 0xB8;
/// The functions lie so near the vDSO's start.
const REACH: usize = 2 * PAGE_SIZE;

static VDSO: AtomicUsize = AtomicUsize::new(0);

pub(super) fn find_vdso() {
    // SAFETY: it takes no pointer.
    VDSO.store(unsafe { libc::getauxval(libc::AT_SYSINFO_EHDR) } as usize, Relaxed);
}

/// Runs the handler of a signal.
///
/// # Safety
/// `context` must be the signal's, and its instruction must not have faulted.
pub(super) unsafe fn around(context: *mut ucontext_t, handler: impl FnOnce()) {
    // SAFETY: the caller's promise. The code is read only in the page that was being run, and the stack where that had stored.
    unsafe {
        let place = || (*context).uc_mcontext.gregs[REG_RIP as usize] as usize;
        let (start, vdso) = (place(), VDSO.load(Relaxed));
        if vdso == 0 || start.wrapping_sub(vdso) >= REACH || start % PAGE_SIZE < BYTES {
            return handler();
        }
        let code = || ((start - BYTES) as *const [u8; BYTES]).read_volatile();
        let before = code();
        handler();
        let (now, is_unmoved) = (code(), place() == start);
        if let Some(entry) = (0..BYTES).find(|&it| before[it] != now[it])
            && now[entry] == MOV_EAX
            && is_unmoved
            && let Some((pushed, has_frame)) = effect_of(&before[entry..])
        {
            let registers = &mut (*context).uc_mcontext.gregs;
            if has_frame {
                registers[REG_RBP as usize] = (registers[REG_RBP as usize] as *const i64).read();
            }
            registers[REG_RSP as usize] += pushed;
            registers[REG_RIP as usize] -= (BYTES - entry) as i64;
        }
    }
}

/// How many bytes these instructions push, and whether they make `rbp` point to its old value, if they change nothing else.
fn effect_of(mut code: &[u8]) -> Option<(i64, bool)> {
    let (mut pushed, mut has_frame) = (0, false);
    loop {
        (code, pushed, has_frame) = match code {
            [] => return Some((pushed, has_frame)),
            // push rbp; mov rbp, rsp
            [0x55, 0x48, 0x89, 0xE5, rest @ ..] => (rest, pushed + 8, true),
            [0x50..=0x57, rest @ ..] | [0x41, 0x50..=0x57, rest @ ..] => (rest, pushed + 8, has_frame),
            // endbr64, and a comparison of the first argument
            [0xF3, 0x0F, 0x1E, 0xFA, rest @ ..] | [0x83, 0xFF, _, rest @ ..] => (rest, pushed, has_frame),
            _ => return None,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_function_whose_start_is_replaced_during_a_handler_begins_again() {
        #[repr(align(4096))]
        struct Page([u8; 32]);
        let stack = [0_i64, 0, 77];
        let frame = stack.as_ptr().expose_provenance() as i64 + 16;
        for (run, rbp, pushed) in [(1, 77, 8), (4, frame, 8), (6, frame, 16)] {
            let mut page = Page([0xCC; 32]);
            page.0[16..24].copy_from_slice(&[0x55, 0x48, 0x89, 0xE5, 0x41, 0x57, 0x41, 0x56]);
            let base = (&raw mut page.0).expose_provenance();
            VDSO.store(base, Relaxed);
            // SAFETY: zeroes are a valid context, whose registers then lead to the page and the stack above.
            let registers = unsafe {
                let mut context: ucontext_t = std::mem::zeroed();
                for (register, value) in
                    [(REG_RIP, base as i64 + 16 + run), (REG_RBP, rbp), (REG_RSP, 1000 - pushed)]
                {
                    context.uc_mcontext.gregs[register as usize] = value;
                }
                around(&mut context, || {
                    ((base + 16) as *mut [u8; 8]).write_volatile([MOV_EAX, 228, 0, 0, 0, 0x0F, 5, 0xC3])
                });
                [REG_RIP, REG_RBP, REG_RSP].map(|it| context.uc_mcontext.gregs[it as usize])
            };
            assert_eq!(registers, [base as i64 + 16, 77, 1000]);
        }
    }
}
