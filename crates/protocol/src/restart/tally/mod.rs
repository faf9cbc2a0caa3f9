//! The *tally*: what each of the job's calls has done to a file's bytes, by which another program's are told from the job's.
//!
//! Before a call is made, its warden enters the checksums of each page's old and new bytes. After it, it enters the outcome. Entries
//! lie in a file on the same file system, so they outlive the machine and need no round of wardens.
//!
//! Why it is safe. The [checksum](sum) is linear. So a page at the checkpoint, and the old and new bytes of every call since, add up
//! to the page as it is now, in whatever order the calls were made. Another program's change is in no entry, and spoils that sum
//! even if the job has since written over it. An [`Account`] gives a [`Proof`] for each page, or none.

mod account;
mod bytewise;
mod placing;
mod sums;

pub use account::{Account, Caches, Proof};
pub use sums::{PAGE_BYTES, pages_of, sum, sums};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::collections::BTreeMap;
use std::ops::Range;

/// Nanoseconds on a machine's wall clock.
pub type Time = u64;

/// What a call does to one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Part {
    /// Its number in the file.
    pub page: u64,
    /// The [`sum`] of the call's bytes in it, as they were.
    pub old: u32,
    /// And as they are to be.
    pub new: u32,
}

/// The kinds of [`Call`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    /// It writes its bytes, and so may make the file longer.
    Write,
    /// The same, at the file's end.
    Append,
    /// It changes some of them through a mapping.
    Stores,
    /// It makes them zeroes.
    Blank {
        /// Whether it makes a file longer that ends before they do.
        may_grow: bool,
    },
    /// It changes none, and makes the file at least as long as they reach.
    Extend,
    /// It gives the file the length at which they begin.
    Cut,
}

/// A call that is about to be made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// The [burst](super::Burst) that it belongs to, which says what file it changes.
    pub burst: u64,
    /// Before its old bytes were read.
    pub begun: Time,
    /// What it does.
    pub kind: Kind,
    /// Where, unless another call comes first and [displaces](Outcome::Displaced) it.
    pub bytes: Range<u64>,
    /// In the order of their pages. Those whose sums are both 0 are left out.
    pub parts: Vec<Part>,
}

impl Call {
    /// The [`sum`] of all its new bytes.
    pub fn new_sum(&self) -> u32 {
        let to_end =
            |it: &Part| sums::shifted(it.new, self.bytes.end - sums::part_of(&self.bytes, it.page).end);
        self.parts.iter().map(to_end).fold(0, |all, it| all ^ it)
    }
}

/// Where a write's bytes have been found, and its parts there.
pub type Placed = (Range<u64>, Vec<Part>);

/// The very bytes of a short call at the start of a file. Threads often rewrite such a file with no lock, in more ways than a sum can forgive.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contents {
    /// As they were, from the call's start on. Any further ones were zeroes.
    pub old: ByteBuf,
    /// And as they are to be.
    pub new: ByteBuf,
}

impl Contents {
    /// Whether they are entered for such a call, on a file of this `length`. Databases write whole pages, and pay nothing.
    pub fn are_entered(kind: Kind, bytes: &Range<u64>, length: u64) -> bool {
        match kind {
            Kind::Write => bytes.end < PAGE_BYTES,
            Kind::Cut => bytes.start < PAGE_BYTES && length < PAGE_BYTES,
            Kind::Append | Kind::Stores | Kind::Blank { .. } | Kind::Extend => false,
        }
    }

    /// Leaves out the zeroes at their ends.
    pub fn new(old: &[u8], new: &[u8]) -> Self {
        Self { old: bytewise::trimmed(old).to_vec().into(), new: bytewise::trimmed(new).to_vec().into() }
    }
}

/// What a call has done.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// What was entered.
    Whole,
    /// Nothing.
    Failed,
    /// It has written only up to this offset.
    Short {
        /// That offset.
        end: u64,
        /// The [`sum`] of all that it was to write in that page, as that is now.
        last: u32,
    },
    /// It went to the file's end or to a shared offset, and another call has moved that meanwhile.
    Displaced {
        /// The file's length just after.
        length: u64,
    },
}

/// One entry. Those of one call have its number, which is unique in the job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// It is about to be made.
    Begun(u64, Call),
    /// Its bytes, since a death may stop it where no [`Part`] tells. Those of stores are the old XOR the new. Once it has ended they
    /// are of no use, and may be written over.
    Bytes(u64, ByteBuf),
    /// It has returned.
    Ended(u64, Time, Outcome),
    /// It was displaced, and its bytes then lay just before its descriptor's offset. They may have been another's equal ones.
    Seen(u64, Placed),
    /// Its old and new bytes, which stay.
    Contents(u64, Contents),
}

/// All that is known of one call.
#[derive(Clone, Debug)]
pub struct Deed {
    /// As it was entered.
    pub call: Call,
    /// Is the same for calls that were timed by one clock.
    pub clock: u64,
    /// Nothing, if it may have been under way.
    pub end: Option<(Time, Outcome)>,
    /// As in [`Entry::Bytes`].
    pub bytes: Option<ByteBuf>,
    /// As in [`Entry::Seen`].
    pub seen: Option<Placed>,
    /// As in [`Entry::Contents`].
    pub contents: Option<Contents>,
}

/// A frame begins with the length of its entry, and a checksum.
const HEAD_BYTES: usize = 8;

/// It depends on the frame's place, so that nothing passes for a frame which is left of one that was written over.
fn seal(offset: u64, body: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&(!offset).to_le_bytes());
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}

impl Entry {
    /// As it is to lie at this offset of a tally.
    pub fn frame(&self, offset: u64) -> Vec<u8> {
        let mut frame = postcard::to_extend(self, vec![0; HEAD_BYTES]).expect("a vector has room for any");
        let (head, body) = frame.split_at_mut(HEAD_BYTES);
        head[..4].copy_from_slice(&u32::try_from(body.len()).expect("no call is so large").to_le_bytes());
        head[4..].copy_from_slice(&seal(offset, body));
        frame
    }

    /// When it was made, if it says.
    pub fn time(&self) -> Option<Time> {
        match self {
            Self::Begun(_, Call { begun: time, .. }) | Self::Ended(_, time, _) => Some(*time),
            Self::Bytes(..) | Self::Seen(..) | Self::Contents(..) => None,
        }
    }

    /// Those of a tally, up to the first that is not whole.
    pub fn all_in(tally: &[u8]) -> impl Iterator<Item = Self> {
        let mut offset = 0;
        std::iter::from_fn(move || {
            let (length, rest) = tally[offset..].split_first_chunk()?;
            let (checksum, rest) = rest.split_first_chunk()?;
            let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
            let entry = (seal(offset as u64, body) == *checksum).then(|| postcard::from_bytes(body))?;
            offset += HEAD_BYTES + body.len();
            entry.ok()
        })
    }
}

impl Deed {
    /// Joins the entries of each call, which come with their clocks. A call's beginning comes first.
    pub fn all_of(entries: impl IntoIterator<Item = (u64, Entry)>) -> impl Iterator<Item = Self> {
        let mut deeds = BTreeMap::new();
        for (clock, entry) in entries {
            match entry {
                Entry::Begun(id, call) => {
                    _ = deeds
                        .insert(id, Self { call, clock, end: None, bytes: None, seen: None, contents: None })
                }
                Entry::Bytes(id, bytes) => _ = deeds.entry(id).and_modify(|it| it.bytes = Some(bytes)),
                Entry::Seen(id, seen) => _ = deeds.entry(id).and_modify(|it| it.seen = Some(seen)),
                Entry::Contents(id, all) => _ = deeds.entry(id).and_modify(|it| it.contents = Some(all)),
                Entry::Ended(id, time, outcome) => {
                    deeds.entry(id).and_modify(|it| (it.end, it.bytes) = (Some((time, outcome)), None));
                }
            }
        }
        deeds.into_values()
    }

    /// When it had returned.
    fn ended(&self) -> Time {
        self.end.map_or(Time::MAX, |it| it.0)
    }

    fn precedes(&self, other: &Self) -> bool {
        self.ended() < other.call.begun
    }

    /// The length that it gives its file, if it is a cut.
    fn cut(&self) -> Option<u64> {
        (self.call.kind == Kind::Cut).then_some(self.call.bytes.start)
    }
}
