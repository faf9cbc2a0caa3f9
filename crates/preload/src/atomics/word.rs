//! A word of the program's, and the processor's own atomic accesses to it.

use std::arch::asm;
use std::arch::x86_64::__m128i;
use std::ops::Range;

/// It has 1, 2, 4, 8 or 16 bytes. Only the last kind need be aligned, which Rust's atomic types would ask of all.
#[derive(Clone, Copy)]
pub struct Word {
    address: usize,
    bytes: usize,
}

impl Word {
    pub const WIDEST: usize = 16;

    /// # Safety
    /// The program must be about to make the accesses that are made through the result.
    pub unsafe fn new(address: usize, bytes: usize) -> Self {
        Self { address, bytes }
    }

    /// Whether an object can be one.
    pub fn fits(address: usize, bytes: usize) -> bool {
        matches!(bytes, 1 | 2 | 4 | 8) || bytes == Self::WIDEST && address.is_multiple_of(Self::WIDEST)
    }

    pub fn address(self) -> usize {
        self.address
    }

    pub fn range(self) -> Range<usize> {
        self.address..self.address + self.bytes
    }

    /// One instruction, which does not write.
    #[inline(always)]
    pub fn load(self) -> u128 {
        let (word, value): (_, u64);
        word = self.address;
        // SAFETY: the promise of `new`.
        unsafe {
            match self.bytes {
                1 => asm!("movzx {:e}, byte ptr [{}]", lateout(reg) value, in(reg) word),
                2 => asm!("movzx {:e}, word ptr [{}]", lateout(reg) value, in(reg) word),
                4 => asm!("mov {:e}, [{}]", lateout(reg) value, in(reg) word),
                8 => asm!("mov {}, [{}]", lateout(reg) value, in(reg) word),
                _ => return self.load_widest(),
            }
        }
        value.into()
    }

    /// Only processors with AVX promise that such a load is whole. Other workers change a shared word only while this one stands still.
    fn load_widest(self) -> u128 {
        if !is_x86_feature_detected!("avx") && !lockclock::runtime::is_shared(self.address) {
            return self.compare_and_swap(0, 0);
        }
        let value: __m128i;
        // SAFETY: the promise of `new`, and any 16 bytes are a number.
        unsafe {
            asm!("movdqu {}, [{}]", out(xmm_reg) value, in(reg) self.address);
            std::mem::transmute::<__m128i, u128>(value)
        }
    }

    /// One instruction, with release order.
    #[inline(always)]
    pub fn store(self, value: u128) {
        let (word, low) = (self.address, value as u64);
        // SAFETY: the promise of `new`.
        unsafe {
            match self.bytes {
                1 => asm!("mov [{}], {:l}", in(reg) word, in(reg) low),
                2 => asm!("mov [{}], {:x}", in(reg) word, in(reg) low),
                4 => asm!("mov [{}], {:e}", in(reg) word, in(reg) low),
                8 => asm!("mov [{}], {}", in(reg) word, in(reg) low),
                _ => _ = self.update(|_| Some(value)),
            }
        }
    }

    /// Gives the value that it has found.
    #[inline(always)]
    fn compare_and_swap(self, expected: u128, value: u128) -> u128 {
        let (word, new) = (self.address, value as u64);
        let (mut low, mut high) = (expected as u64, (expected >> 64) as u64);
        // SAFETY: the promise of `new`. Rust keeps `rbx` for itself, so that is put back.
        unsafe {
            match self.bytes {
                1 => asm!("lock cmpxchg [{}], {:l}", in(reg) word, in(reg) new, inout("rax") low),
                2 => asm!("lock cmpxchg [{}], {:x}", in(reg) word, in(reg) new, inout("rax") low),
                4 => asm!("lock cmpxchg [{}], {:e}", in(reg) word, in(reg) new, inout("rax") low),
                8 => asm!("lock cmpxchg [{}], {}", in(reg) word, in(reg) new, inout("rax") low),
                _ => asm!(
                    "xchg rbx, rsi", "lock cmpxchg16b [rdi]", "mov rbx, rsi",
                    in("rdi") word, inout("rsi") new => _, in("rcx") (value >> 64) as u64,
                    inout("rax") low, inout("rdx") high,
                ),
            }
        }
        u128::from(high) << 64 | u128::from(low)
    }

    /// Atomically puts what `change` makes of its value, if anything, in the place of that. Gives the old value.
    #[inline(always)]
    pub fn update(self, change: impl Fn(u128) -> Option<u128>) -> u128 {
        let mut old = self.load();
        while let Some(new) = change(old) {
            let found = self.compare_and_swap(old, new);
            if std::mem::replace(&mut old, found) == found {
                break;
            }
        }
        old
    }
}
