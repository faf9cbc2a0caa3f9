//! What grows with the job, and goes to many wardens, is encoded and compressed once. Most of it is the same few names again and again.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::marker::PhantomData;
use std::sync::Arc;

/// No block of LZ4's stands for more than so many times its length.
const MAX_RATIO: usize = 255;

/// A `T` as it travels. A receiver that has it already need not unpack it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Packed<T>(Arc<ByteBuf>, PhantomData<T>);

impl<T: Serialize + DeserializeOwned> Packed<T> {
    pub fn new(value: &T) -> Self {
        let encoded = postcard::to_stdvec(value).expect("a vector has room for it");
        Self::from_bytes(lz4_flex::block::compress_prepend_size(&encoded))
    }

    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Self(Arc::new(bytes.into()), PhantomData)
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// Nothing, unless it was made by [`Self::new`].
    pub fn unpack(&self) -> Option<T> {
        let (size, block) = lz4_flex::block::uncompressed_size(&self.0).ok()?;
        let encoded = lz4_flex::block::decompress(block, size.min(MAX_RATIO * block.len())).ok()?;
        postcard::from_bytes(&encoded).ok()
    }
}
