//! Finding where the writes went that others have displaced, as when threads append to one file.
//!
//! Such a write begins where it was announced or where another call has left the file's end or the offset. So those places are tried in
//! order, and each is given to at most one write. A wrong guess can only spoil a sum.

use super::sums::{part_of, sum, sums};
use super::{Deed, Kind, Outcome, PAGE_BYTES, Part, Placed};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A write whose place is not known.
struct Seeker<'a> {
    index: usize,
    deed: &'a Deed,
    /// It lies within these bytes.
    window: Range<u64>,
    length: u64,
    /// Of all its bytes.
    sum: u32,
}

/// The bytes within which a write lies, unless its place is known.
pub(super) fn window(deed: &Deed, cuts: &[&Deed]) -> Option<Range<u64>> {
    let end = match deed.end {
        Some((_, Outcome::Displaced { length })) => length,
        None if deed.call.kind == Kind::Append || deed.call.kind == Kind::Write && deed.bytes.is_some() => {
            u64::MAX
        }
        _ => return None,
    };
    let racing = cuts.iter().filter(|cut| !cut.precedes(deed) && !deed.precedes(cut));
    Some(racing.filter_map(|it| it.cut()).fold(deed.call.bytes.start, u64::min)..end)
}

/// Whether a cut has taken away all that a call has written from `start` on.
fn buries(cut: &Deed, deed: &Deed, start: u64) -> bool {
    cut.end.is_some() && deed.precedes(cut) && cut.cut() <= Some(start)
}

impl<'a> Seeker<'a> {
    /// Nothing for a write that a later cut has taken away, since its bytes may have been written again.
    fn of(index: usize, deed: &'a Deed, cuts: &[&Deed]) -> Option<Self> {
        let (window, bytes) = (window(deed, cuts)?, &deed.call.bytes);
        let is_buried = cuts.iter().any(|cut| buries(cut, deed, window.start));
        (!is_buried).then(|| Self {
            index,
            deed,
            length: bytes.end - bytes.start,
            window,
            sum: deed.call.new_sum(),
        })
    }

    /// How many of its bytes the file has from `start` on. Only a write that was under way may be there in part.
    fn found_at<E>(
        &self,
        start: u64,
        length: u64,
        read: &impl Fn(Range<u64>) -> Result<Vec<u8>, E>,
    ) -> Result<u64, E> {
        let now = read(start..length.min(start + self.length))?;
        if now.len() as u64 == self.length && sum(&now) == self.sum {
            return Ok(self.length);
        }
        let own = self.deed.bytes.iter().flat_map(|it| it.iter());
        let end = start + own.zip(&now).take_while(|(own, now)| own == now).count() as u64;
        Ok((end - end % PAGE_BYTES).saturating_sub(start))
    }
}

/// Those of the `deeds` that are found in a file of this `length`, by their indices.
pub(super) fn place<E>(
    deeds: &[Deed],
    length: u64,
    read: &impl Fn(Range<u64>) -> Result<Vec<u8>, E>,
) -> Result<BTreeMap<usize, Placed>, E> {
    let cuts = Vec::from_iter(deeds.iter().filter(|it| it.cut().is_some()));
    let mut waiting =
        Vec::from_iter(deeds.iter().enumerate().filter_map(|(at, it)| Seeker::of(at, it, &cuts)));
    waiting.sort_by_key(|it| std::cmp::Reverse(it.window.start));
    let (mut starts, mut fixed) =
        (BTreeSet::from_iter(waiting.iter().map(|it| it.window.start)), BTreeMap::new());
    for deed in deeds.iter().filter(|_| !waiting.is_empty()) {
        starts.insert(deed.cut().unwrap_or(deed.call.bytes.end));
        starts.extend(deed.seen.iter().flat_map(|it| [it.0.start, it.0.end]));
        if matches!(deed.call.kind, Kind::Write | Kind::Append) && window(deed, &[]).is_none() {
            fixed.entry(deed.call.bytes.start).or_insert_with(Vec::new).push(deed);
        }
    }
    let (mut placed, mut active, mut free) = (BTreeMap::new(), Vec::new(), 0);
    while let Some(start) = starts.pop_first().filter(|&it| it < length) {
        active.extend(std::iter::from_fn(|| waiting.pop_if(|it| it.window.start <= start)));
        active.retain(|it| start + it.length <= it.window.end);
        if active.is_empty() || start < free {
            continue;
        }
        // Equal bytes of two writes lie in two places.
        let is_buried = |it: &Deed| cuts.iter().any(|cut| buries(cut, it, start));
        for deed in fixed.get(&start).into_iter().flatten().filter(|it| !is_buried(it)) {
            let first = part_of(&deed.call.bytes, start / PAGE_BYTES);
            let new =
                deed.call.parts.first().filter(|it| it.page == start / PAGE_BYTES).map_or(0, |it| it.new);
            if first.end <= length && sum(&read(first)?) == new {
                let later = cuts
                    .iter()
                    .filter(|cut| cut.end.is_some() && deed.precedes(cut))
                    .filter_map(|it| it.cut());
                free = free.max(later.fold(deed.call.bytes.end, u64::min));
            }
        }
        active.sort_by_key(|it| it.window.end);
        let (mut best, mut most) = (None, 0);
        for (at, seeker) in active.iter().enumerate().take_while(|_| start >= free) {
            let count = seeker.found_at(start, length, read)?;
            if count > most {
                (best, most) = (Some(at), count);
            }
            if count > 0 && seeker.deed.end.is_some() {
                break;
            }
        }
        if let Some(at) = best {
            let (bytes, now) = (start..start + most, read(start..start + most)?);
            let parts = sums(start, &now).map(|(page, new)| Part { page, old: 0, new });
            free = bytes.end;
            starts.insert(free);
            placed.insert(active[at].index, (bytes, parts.collect()));
            active.remove(at);
        }
    }
    Ok(placed)
}
