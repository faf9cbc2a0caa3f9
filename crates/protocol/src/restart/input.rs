//! The job's standard input, which every member keeps, so that `main` can read it again on any machine.

use serde::{Deserialize, Serialize};

/// Standard input so far.
#[derive(Default, getset::Getters)]
pub struct Input {
    /// Whether it is a file, and which, in the driver's own encoding. Only the first machine knows that by itself.
    pub source: Option<Vec<u8>>,
    /// From its start.
    #[getset(get = "pub")]
    bytes: Vec<u8>,
    /// What follows those.
    #[getset(get = "pub")]
    rest: Rest,
}

/// What follows some bytes of standard input.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Rest {
    /// More may come.
    #[default]
    Awaited,
    /// It ends there.
    Nothing,
    /// There may be more, but the job cannot have it. If the program asks for it, the job stops with this reason.
    Unreadable(String),
}

/// What a checkpoint keeps of the input, so that a job which resumes it can tell whether it has been given the same.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Digest {
    length: usize,
    checksum: u32,
    is_whole: bool,
}

impl Input {
    /// Takes a piece, which may be known already.
    pub fn add(&mut self, offset: usize, bytes: &[u8], rest: Rest) {
        if let Some(new) = self.bytes.len().checked_sub(offset).and_then(|known| bytes.get(known..)) {
            self.bytes.extend_from_slice(new);
            if self.rest == Rest::Awaited {
                self.rest = rest;
            }
        }
    }

    pub(super) fn digest(&self) -> Digest {
        // A batch job's empty input must not keep it from being resumed at a terminal.
        let is_whole = self.rest == Rest::Nothing && !self.bytes.is_empty();
        Digest { length: self.bytes.len(), checksum: crc32fast::hash(&self.bytes), is_whole }
    }

    /// Whether it is the input that had this digest, once enough has come to tell.
    pub(super) fn matches(&self, digest: Digest) -> Option<bool> {
        let needed = digest.length + usize::from(digest.is_whole);
        if self.bytes.len() < needed && self.rest == Rest::Awaited {
            return None;
        }
        let is_too_long = digest.is_whole && self.bytes.len() > digest.length;
        Some(!is_too_long && self.bytes.get(..digest.length).map(crc32fast::hash) == Some(digest.checksum))
    }
}
