//! What a checkpoint knows of the file that has taken the job's output, so that no job resumes into one that has lost it.
//!
//! Others may write there too, as Slurm and the job's script do. So what is known is a least length, and how the output begins.

use super::Manifest;
use serde::{Deserialize, Serialize};
use std::ffi::{OsStr, OsString};
use std::ops::Range;

/// The most that is kept of the first line. Slurm passes on so much in one piece.
const SAMPLE_BYTES: usize = 64;
/// So much that others have written is searched for the output.
const MOST_FOREIGN_BYTES: u64 = 16 << 20;

/// The file that takes a command's output, as that command has found it.
#[derive(Clone, Copy, Debug)]
pub struct Destination<'a> {
    /// Its path.
    pub name: &'a OsStr,
    /// Its length when the command began.
    pub length: u64,
    /// Where each machine has a file of its own: the name of this one's disks.
    pub disks: Option<u64>,
}

/// A file that has taken all the job's output from some point on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutputFile {
    name: OsString,
    disks: Option<u64>,
    /// It had at least so many bytes before it took any.
    start: u64,
    /// So many bytes of output went elsewhere.
    offset: u64,
    /// The beginning of the first line that it has taken, and where that ends in the output. It is empty if the program may
    /// have overwritten it.
    sample: Option<(Vec<u8>, u64)>,
}

impl Manifest {
    /// To be called when it has new output.
    pub(super) fn note_output(&mut self) {
        let mut file = self.output_file.take();
        file.iter_mut().for_each(|it| it.note(self));
        self.output_file = file;
    }
}

impl OutputFile {
    /// The record of an incarnation whose output goes to `destination`, once so many bytes have been `shown`. The file of a head or of
    /// `srun` `may_be_same` without proof: within one command, or if this machine cannot see it. Its length is that
    /// from when only the bytes `at_first` had been shown.
    pub(super) fn after(
        old: Option<Self>,
        destination: Option<Destination>,
        [at_first, shown]: [u64; 2],
        may_be_same: bool,
    ) -> Option<Self> {
        let holds = |old: &Self| match destination {
            _ if may_be_same => old.disks.is_none(),
            Some(it) => old.is(it) && !old.is_cut(it, at_first),
            None => false,
        };
        let new = |Destination { name, length, disks }| Self {
            name: name.into(),
            disks,
            start: length,
            offset: shown,
            sample: None,
        };
        old.filter(holds).or(destination.map(new))
    }

    fn note(&mut self, manifest: &Manifest) {
        if manifest.rewrites.iter().any(|it| it.is_needed()) {
            self.sample = Some(Default::default());
        }
        let rest = super::unshown(manifest.due_output(), manifest.output_offset, self.offset);
        if let Some(first) = rest.iter().position(|&it| it != b'\n').filter(|_| self.sample.is_none()) {
            let line = Vec::from_iter(
                rest[first..].iter().copied().take_while(|&it| it != b'\n').take(SAMPLE_BYTES),
            );
            let end = manifest.output_offset.max(self.offset) + (first + line.len()) as u64;
            self.sample = Some((line, end));
        }
    }

    /// Whether `destination` is this file.
    pub fn is(&self, destination: Destination) -> bool {
        self.name == destination.name && self.disks == destination.disks
    }

    /// Whether `destination` has its name, and is too short for what it has taken of the bytes that have been `shown`.
    pub fn is_cut(&self, destination: Destination, shown: u64) -> bool {
        // That of another machine may be another file.
        let least = if self.is(destination) { self.start + shown.saturating_sub(self.offset) } else { 1 };
        self.name == destination.name && shown > self.offset && destination.length < least
    }

    /// How many bytes of the output that follows the `shown` ones `destination` has, if it is this file and proves that. `read` reads it.
    pub(super) fn count_taken(
        &self,
        destination: Destination,
        (shown, rest): (u64, &[u8]),
        read: impl Fn(Range<u64>) -> Option<Vec<u8>>,
    ) -> Option<u64> {
        let least = Some(self.start + shown.checked_sub(self.offset)?).filter(|_| self.is(destination))?;
        let surplus = destination.length.saturating_sub(least);
        if surplus == 0 {
            return Some(0);
        }
        // What others have written moves the output up, so the surplus may be the end of what had been shown.
        let start = least.saturating_sub(surplus);
        let bytes = (surplus <= rest.len() as u64 + MOST_FOREIGN_BYTES)
            .then(|| read(start..destination.length))??;
        let (before, surplus) = bytes.split_at((least - start) as usize);
        let (count, first) = (surplus.len().min(rest.len()), &rest[..rest.len().min(SAMPLE_BYTES)]);
        let first = first.split_inclusive(|&it| it == b'\n').next()?;
        let may_begin = |at| surplus[at..].starts_with(first) || first.starts_with(&surplus[at..]);
        if surplus[..count] == rest[..count] {
            (!before.ends_with(&surplus[..count])).then_some(count as u64)
        } else {
            (!(0..surplus.len()).any(may_begin)).then_some(0)
        }
    }

    /// Some bytes that it must have once so many have been `shown`, and an offset at or after which they lie.
    pub fn sample(&self, shown: u64) -> Option<(&[u8], u64)> {
        let (line, _) = self.sample.as_ref().filter(|(line, end)| !line.is_empty() && *end <= shown)?;
        Some((line, self.start))
    }
}
