//! Encodes messages as `postcard` does, straight into a buffer.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

/// Most of a message is numbers of a few bytes, for each of which `postcard::to_io` would call `memcpy`.
const FEW_BYTES: usize = 4;

struct Appending<'a>(&'a mut Vec<u8>);

impl Flavor for Appending<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() <= FEW_BYTES {
            bytes.iter().for_each(|&byte| self.0.push(byte));
        } else {
            self.0.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends the encoding of `value`.
///
/// # Panics
/// If it has none, like a sequence of unknown length.
#[inline]
pub fn encode_into(value: &impl Serialize, out: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appending(out)).expect("every message can be encoded");
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn it_appends_what_postcard_gives(earlier: Vec<u8>, value: (u8, u16, Vec<u64>, String, Option<i32>)) {
            let mut out = earlier.clone();
            encode_into(&value, &mut out);
            prop_assert_eq!(out, [earlier, postcard::to_stdvec(&value).unwrap()].concat());
        }
    }
}
