//! The shares of checkpoints that this machine keeps in its memory.
//!
//! A share holds some of the shared pages, and the private memory of some workers. It has in common with the same share of
//! the checkpoint before every page that did not change, so only the others take room and are sent. Zeroes take none.

use super::{CheckpointId, LocalCheckpoint, ShareId};
use crate::WorkerId;
use lockclock_memory::{PAGE_SIZE, Page, PageBytes};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteBuf;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

/// Pages that are sent together, and that are read together.
const PIECE_PAGES: usize = 256;
const READ_PAGES: usize = 64;
/// A *parcel* of pages that one member has read for another travels as a share does, with a number from this one up.
pub(super) const FIRST_PARCEL: usize = 1 << 32;

/// A page of one worker's own memory, or else of shared memory.
pub type Key = (Option<WorkerId>, Page);

/// A part of a checkpoint that is held, sent and run as a whole.
#[derive(Clone, Default)]
pub struct Share {
    /// Its memory.
    pub pages: BTreeMap<Key, Contents>,
    /// The rest of each worker, in whatever form its host likes.
    pub processes: BTreeMap<WorkerId, ByteBuf>,
}

/// What it takes to run a share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Size {
    /// Its memory.
    pub bytes: u64,
    /// How many workers it has.
    pub workers: usize,
}

/// Part of the difference between a share and the one before it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    id: ShareId,
    /// The checkpoint of the one before, unless the share is sent whole.
    base: Option<CheckpointId>,
    pages: Vec<(Key, Contents)>,
    /// In the last piece: the pages that are gone, and the processes.
    rest: Option<(Vec<Key>, BTreeMap<WorkerId, ByteBuf>)>,
}

impl Piece {
    pub(super) fn checkpoint(&self) -> CheckpointId {
        self.id.0
    }

    /// Whether it is of a parcel, and not of a share.
    pub fn is_parcel(&self) -> bool {
        self.id.1 >= FIRST_PARCEL
    }

    /// The share that its receiver must have.
    pub fn base(&self) -> Option<ShareId> {
        self.base.map(|it| (it, self.id.1))
    }
}

/// A page's bytes, which are copied only as they are sent. So pieces that wait for the network take no room.
#[derive(Clone, PartialEq)]
#[expect(
    clippy::redundant_allocation,
    reason = "beside its counts, a page would take a block that is a quarter larger"
)]
pub struct Contents(Arc<Box<PageBytes>>);

static ZEROES: LazyLock<Contents> = LazyLock::new(|| Contents(Arc::new(Box::new([0; PAGE_SIZE]))));

impl Contents {
    fn of(bytes: &[u8]) -> Option<Self> {
        if bytes.is_empty() || bytes == [0; PAGE_SIZE] {
            return Some(ZEROES.clone());
        }
        Some(Self(Arc::new(Box::<[u8]>::from(bytes).try_into().ok()?)))
    }

    /// What it takes room for: nothing, if it is all zeroes.
    fn stored(&self) -> &[u8] {
        if Arc::ptr_eq(&self.0, &ZEROES.0) { &[] } else { &self.0[..] }
    }
}

impl Serialize for Contents {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.stored())
    }
}

impl<'de> Deserialize<'de> for Contents {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::of(<&[u8]>::deserialize(deserializer)?)
            .ok_or_else(|| D::Error::custom("it is not as long as a page"))
    }
}

/// Those that one warden keeps.
#[derive(Default)]
pub struct Shares {
    whole: BTreeMap<ShareId, Arc<Share>>,
    partial: BTreeMap<ShareId, Share>,
}

impl Share {
    /// Reads a run of pages by `fill`, which is given the first of each part. One that is as it was in `earlier` is
    /// shared with that. A page of zeroes in shared memory is left out, since a new job begins with those.
    pub fn read<E>(
        &mut self,
        owner: Option<WorkerId>,
        pages: Range<Page>,
        mut fill: impl FnMut(Page, &mut [PageBytes]) -> Result<(), E>,
        earlier: &LocalCheckpoint,
    ) -> Result<(), E> {
        let mut buffer = vec![[0; PAGE_SIZE]; READ_PAGES.min((pages.end.0 - pages.start.0) as usize)];
        for first in (pages.start.0..pages.end.0).step_by(READ_PAGES) {
            let buffer = &mut buffer[..READ_PAGES.min((pages.end.0 - first) as usize)];
            fill(Page(first), buffer)?;
            for (key, bytes) in (first..).map(|page| (owner, Page(page))).zip(&*buffer) {
                match earlier.get(key) {
                    Some(known) if **known.0 == *bytes => self.pages.insert(key, known.clone()),
                    _ if owner.is_none() && *bytes == [0; PAGE_SIZE] => None,
                    _ => self.pages.insert(key, Contents::of(bytes).expect("it is a page")),
                };
            }
        }
        Ok(())
    }

    /// The pages of one owner, in order.
    pub fn of(&self, owner: Option<WorkerId>) -> impl Iterator<Item = (Page, &PageBytes)> {
        self.pages.range((owner, Page(0))..(owner, Page(u64::MAX))).map(|(key, bytes)| (key.1, &**bytes.0))
    }

    /// Only what its workers' processes have to themselves.
    pub(super) fn private_part(&self) -> Self {
        let pages =
            self.pages.range((Some(WorkerId(0)), Page(0))..).map(|(key, bytes)| (*key, bytes.clone()));
        Self { pages: pages.collect(), processes: self.processes.clone() }
    }

    pub(super) fn bytes(&self) -> u64 {
        self.pages.values().map(|bytes| bytes.stored().len() as u64).sum()
    }

    /// What makes this share of `base`, for a machine that has that. Gives the bytes in the pieces too.
    pub fn pieces(
        &self,
        id: ShareId,
        base: Option<(CheckpointId, &Self)>,
    ) -> (impl Iterator<Item = Piece> + use<'_>, u64) {
        let earlier = base.map(|(_, share)| &share.pages);
        let is_new = |key, bytes: &Contents| {
            earlier.and_then(|it| it.get(key)).is_none_or(|known| !Arc::ptr_eq(&known.0, &bytes.0))
        };
        let new: Vec<_> = self.pages.iter().filter(|&(key, bytes)| is_new(key, bytes)).collect();
        let gone = earlier.into_iter().flat_map(BTreeMap::keys).filter(|key| !self.pages.contains_key(key));
        let mut rest = Some((gone.copied().collect(), self.processes.clone()));
        let base = base.map(|it| it.0);
        let (last, bytes) = (new.len() / PIECE_PAGES, new.iter().map(|it| it.1.stored().len() as u64).sum());
        let pieces = (0..=last).map(move |index| {
            let pages = new[index * PIECE_PAGES..].iter().take(PIECE_PAGES);
            let pages = pages.map(|&(key, bytes)| (*key, bytes.clone())).collect();
            Piece { id, base, pages, rest: rest.take_if(|_| index == last) }
        });
        (pieces, bytes)
    }
}

impl Shares {
    pub(super) fn sizes(&self) -> BTreeMap<ShareId, Size> {
        let size = |share: &Share| Size { bytes: share.bytes(), workers: share.processes.len() };
        self.whole.iter().map(|(&id, share)| (id, size(share))).collect()
    }

    pub(super) fn get(&self, id: ShareId) -> Option<Arc<Share>> {
        self.whole.get(&id).cloned()
    }

    pub(super) fn insert(&mut self, id: ShareId, share: Arc<Share>) {
        self.whole.insert(id, share);
    }

    pub(super) fn remove(&mut self, id: ShareId) -> Option<Arc<Share>> {
        self.whole.remove(&id)
    }

    pub(super) fn remove_all(&mut self, checkpoint: CheckpointId) {
        planted::bug!(DraftDroppedWithCheckpoint => self.whole.clear());
        self.whole.retain(|id, _| id.0 != checkpoint);
    }

    /// Gives those of one attempt, and drops any of an earlier.
    pub(super) fn take_parcels(&mut self, attempt: CheckpointId) -> Vec<Share> {
        let parcels = self.whole.extract_if(.., |&(_, number), _| number >= FIRST_PARCEL);
        parcels.filter(|(id, _)| id.0 == attempt).map(|(_, parcel)| Arc::unwrap_or_clone(parcel)).collect()
    }

    pub(super) fn keep_only(&mut self, checkpoint: CheckpointId) {
        self.whole.retain(|id, _| id.0 == checkpoint);
        self.partial.clear();
    }

    /// Takes the next piece of a share.
    pub fn take(&mut self, Piece { id, base, pages, rest }: Piece) {
        let begin = || match base {
            Some(base) => self.whole.get(&(base, id.1)).map(|it| Share::clone(it)),
            None => Some(Share::default()),
        };
        // The base may be gone if the program ended while this was on its way.
        let Some(mut share) = self.partial.remove(&id).or_else(begin) else { return };
        share.pages.extend(pages);
        let Some((gone, processes)) = rest else { return drop(self.partial.insert(id, share)) };
        gone.iter().for_each(|key| drop(share.pages.remove(key)));
        self.insert(id, Arc::new(Share { processes, ..share }));
    }
}
