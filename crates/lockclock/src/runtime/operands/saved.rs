//! The vector and mask registers of a thread that has faulted, and the layout in which `xsave` stores those.

use iced_x86::Register;
use libc::ucontext_t;
use std::arch::x86_64::__cpuid_count;
use std::sync::LazyLock;

/// In what `xsave` stores: x87's status word and registers, those of SSE, and the word that says which parts are not all zeroes.
const STATUS: usize = 2;
const X87: usize = 32;
const SSE: usize = 160;
const PARTS_IN_USE: usize = 512;
/// Where the other parts can begin.
const HEADER_END: usize = 576;
/// The parts with the upper halves of `ymm0` to `ymm15`, the masks, the upper halves of `zmm0` to `zmm15`, and the other `zmm`s.
const YMM_PART: usize = 2;
const MASKS_PART: usize = 5;
const ZMM_PART: usize = 6;
const HIGH_ZMM_PART: usize = 7;

#[derive(Clone, Copy)]
struct Part {
    offset: usize,
    size: usize,
    /// In the compacted form it begins on a line.
    is_aligned: bool,
}

/// Asking takes tens of microseconds in a virtual machine.
static PARTS: LazyLock<[Part; 32]> = LazyLock::new(|| {
    std::array::from_fn(|number| {
        let leaf = __cpuid_count(0xD, number as u32);
        Part { offset: leaf.ebx as usize, size: leaf.eax as usize, is_aligned: leaf.ecx & 2 != 0 }
    })
});

/// # Safety
/// The processor must have that part. It then has `xsave`, whose whole area the kernel gives to a handler.
unsafe fn read_part(context: &ucontext_t, part: usize, index: usize, bytes: &mut [u8]) {
    let area = context.uc_mcontext.fpregs.cast::<u8>();
    // SAFETY: the caller's promise.
    unsafe {
        if area.add(PARTS_IN_USE).cast::<u64>().read() >> part & 1 == 1 {
            area.add(PARTS[part].offset + index * bytes.len()).copy_to(bytes.as_mut_ptr(), bytes.len());
        }
    }
}

/// A mask register that the faulting instruction names.
pub(super) fn mask(register: Register, context: &ucontext_t) -> u64 {
    let mut bytes = [0; 8];
    // SAFETY: the processor has begun to run an instruction with that register.
    unsafe { read_part(context, MASKS_PART, register.number(), &mut bytes) };
    u64::from_ne_bytes(bytes)
}

/// A vector that it names, and zeroes after that.
pub(super) fn vector(register: Register, context: &ucontext_t) -> [u8; 64] {
    let (area, number, mut bytes) = (context.uc_mcontext.fpregs.cast::<u8>(), register.number(), [0; 64]);
    // SAFETY: as above, and the kernel gives a handler at least the first 512 bytes.
    unsafe {
        if register.is_mm() {
            let top = usize::from(area.add(STATUS).cast::<u16>().read() >> 11);
            area.add(X87 + 16 * (number.wrapping_sub(top) % 8)).copy_to(bytes.as_mut_ptr(), 8);
        } else if number >= 16 {
            read_part(context, HIGH_ZMM_PART, number - 16, &mut bytes);
        } else {
            area.add(SSE + 16 * number).copy_to(bytes.as_mut_ptr(), 16);
            if register.size() > 16 {
                read_part(context, YMM_PART, number, &mut bytes[16..32]);
            }
            if register.size() > 32 {
                read_part(context, ZMM_PART, number, &mut bytes[32..]);
            }
        }
    }
    bytes
}

/// The length of the area that an `xsave` of these parts takes up.
pub(super) fn area_bytes(wanted: u64, is_compacted: bool) -> usize {
    // SAFETY: the processor has begun to run an `xsave`.
    let parts = wanted & unsafe { std::arch::x86_64::_xgetbv(0) };
    let parts = PARTS.iter().enumerate().skip(YMM_PART).filter(|(number, _)| parts >> number & 1 == 1);
    parts.fold(HEADER_END, |end, (_, part)| match is_compacted {
        true => end.next_multiple_of(if part.is_aligned { 64 } else { 1 }) + part.size,
        false => end.max(part.offset + part.size),
    })
}
