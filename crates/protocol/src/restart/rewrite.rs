//! Changes to standard output that has been passed on already, which a program can make if that is a file.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// What has changed since the last look. To apply it twice does no harm.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rewrite {
    /// How long the file is once it has all the output so far, if nothing else has written there.
    pub extent: u64,
    /// New bytes, each with their offset.
    pub patches: Vec<(u64, ByteBuf)>,
    /// At the program's end: the length that it has left the file with.
    pub final_length: Option<u64>,
    /// For a job that goes back: the offsets of the pieces that the program may still overwrite.
    pub kept: Vec<u64>,
    /// And whether it has sought, so that more of them are kept.
    pub has_sought: bool,
    /// And how long the file was when the job began.
    pub first_length: u64,
}

impl Rewrite {
    /// Whether it changes anything.
    pub fn is_needed(&self) -> bool {
        !self.patches.is_empty() || self.final_length.is_some_and(|it| it < self.extent)
    }
}
