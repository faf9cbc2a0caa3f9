//! The job's standard input, which every member keeps, so that `main` can read it again on any machine.

use serde::{Deserialize, Serialize};

/// Standard input so far.
#[derive(Default, getset::Getters)]
pub struct Input {
    /// Without a head, only the first machine knows this by itself.
    pub source: Option<Source>,
    /// From its start.
    #[getset(get = "pub")]
    bytes: Vec<u8>,
    /// What follows those.
    #[getset(get = "pub")]
    rest: Rest,
}

/// Where standard input comes from.
#[derive(Clone, Serialize, Deserialize)]
pub struct Source {
    /// Whether it is a file, and which, in the driver's own encoding.
    pub description: Vec<u8>,
    /// If it is a file too long to keep: a number that tells it from others, since its bytes cannot.
    pub stamp: Option<u64>,
    /// It is a terminal, at which much is typed that is not meant for the program.
    pub is_typed: bool,
}

/// What follows some bytes of standard input.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Rest {
    /// More may come.
    #[default]
    Awaited,
    /// It ends there.
    Nothing,
    /// There may be more, but it is not kept.
    Unkept,
    /// There may be more, but the job cannot have it. If the program asks for it, the job stops with this reason.
    Unreadable(String),
}

/// What a checkpoint keeps of the input, so that a job which resumes it can tell whether it has been given the same.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Digest {
    length: usize,
    checksum: u32,
    is_whole: bool,
    stamp: Option<u64>,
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

    /// The program has `read` so many bytes.
    pub(super) fn digest(&self, read: usize) -> Digest {
        let is_typed = self.source.as_ref().is_some_and(|source| source.is_typed);
        let bytes = self.bytes.get(..read).filter(|_| is_typed).unwrap_or(&self.bytes);
        // A batch job's empty input must not keep it from being resumed at a terminal.
        let is_whole = self.rest == Rest::Nothing && !bytes.is_empty() && bytes.len() == self.bytes.len();
        let stamp = self.source.as_ref().and_then(|source| source.stamp);
        Digest { length: bytes.len(), checksum: crc32fast::hash(bytes), is_whole, stamp }
    }

    /// Whether it is the input that had this digest, once enough has come to tell.
    pub(super) fn matches(&self, digest: Digest) -> Option<bool> {
        if digest.stamp.is_some() && self.source.as_ref()?.stamp != digest.stamp {
            return Some(false);
        }
        let needed = digest.length + usize::from(digest.is_whole);
        if self.bytes.len() < needed && self.rest == Rest::Awaited {
            return None;
        }
        let is_too_long = digest.is_whole && self.bytes.len() > digest.length;
        Some(!is_too_long && self.bytes.get(..digest.length).map(crc32fast::hash) == Some(digest.checksum))
    }
}
