//! How much of a machine's [budget](super::budget) the undo log and held output may take. Every member keeps both, so the smallest counts.

const MB: u64 = 1 << 20;
/// Each may take one part in this many of a machine.
const SHARE: u64 = 8;
/// And the log one in so many, once the program has needed the checkpoint's memory.
const YIELDED_SHARE: u64 = 64;
/// An ordinary checkpoint takes so much output, and one that has more of the job's own data up to the second.
const LEAST_BATCH: u64 = 64 * MB;
const MOST_BATCH: u64 = 256 * MB;
const PIECES_PER_BATCH: usize = 16;
/// The most old bytes of files that one machine puts in the log itself, where it could stash them.
const MOST_UNSTASHED: u64 = 128 * MB;

/// Those bounds, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// That of the smallest machine.
    pub size: u64,
}

impl Default for Allowance {
    fn default() -> Self {
        Self { size: u64::MAX }
    }
}

impl Allowance {
    /// Beyond this the log is dropped, unless a checkpoint can be taken.
    pub(super) fn log(self, has_yielded: bool) -> u64 {
        self.size / if has_yielded { YIELDED_SHARE } else { SHARE }
    }

    /// The old bytes that each of so many members may put there, which together is too little to call for a checkpoint.
    pub fn unstashed(self, members: usize) -> u64 {
        MOST_UNSTASHED.min(self.log(false) / 4 / members as u64)
    }

    /// The output at which the program waits for a checkpoint, if the last had so many bytes for each member. It then spends no longer
    /// on sending its data than its output.
    pub(super) fn output_batch(self, kept: u64) -> usize {
        (kept.clamp(LEAST_BATCH, MOST_BATCH).min(self.size / SHARE / 4)) as usize
    }

    /// More output than this is sent in pieces of this size.
    pub(super) fn output_piece(self) -> usize {
        self.output_batch(0).div_ceil(PIECES_PER_BATCH)
    }

    /// The most output that is held while checkpoints are put off.
    pub(super) fn output(self) -> usize {
        (self.size / SHARE) as usize
    }
}
