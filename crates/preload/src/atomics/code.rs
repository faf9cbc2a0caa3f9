//! Machine code, as it lies in this process.

use iced_x86::{Decoder, DecoderOptions};
use std::ops::Range;

pub fn decoder(code: &[u8]) -> Decoder<'_> {
    Decoder::with_ip(64, code, code.as_ptr().addr() as u64, DecoderOptions::NONE)
}

/// # Safety
/// The range must be readable for as long as the result is used.
pub unsafe fn bytes(range: Range<usize>) -> &'static [u8] {
    // SAFETY: the caller's promise.
    unsafe { std::slice::from_raw_parts(range.start as *const u8, range.len()) }
}
