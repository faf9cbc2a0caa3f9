//! Judging a file's first page byte by byte, where the job's calls have raced in too many ways for a sum.
//!
//! Why it is safe. Each byte must behave as a regular register whose only writers are the job's calls. Every call has read the bytes
//! that it was about to change, and the page is read now. Each such reading must give the value of a call that had begun by its end, and
//! that no other had surely written over by its beginning. So another program's byte passes only if the job's own calls could have left
//! just that value there at that moment, however many have raced.

use super::{Contents, Deed, PAGE_BYTES, Time};

/// Without the zeroes at their end.
pub(super) fn trimmed(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.iter().rposition(|&it| it != 0).map_or(0, |it| it + 1)]
}

/// What a call has done to one byte.
struct Access {
    begun: Time,
    ended: Time,
    old: u8,
    new: u8,
}

impl Access {
    fn of(deed: &Deed, contents: &Contents, offset: u64) -> Option<Self> {
        let at = |bytes: &[u8]| bytes.get((offset - deed.call.bytes.start) as usize).copied().unwrap_or(0);
        deed.call.bytes.contains(&offset).then(|| Self {
            begun: deed.call.begun,
            ended: deed.ended(),
            old: at(&contents.old),
            new: at(&contents.new),
        })
    }
}

/// Whether the `calls`, in the order of their beginnings, explain all that they have read of a byte, and its change from `then` to `now`.
fn is_regular(calls: &[Access], then: u8, now: u8) -> bool {
    // By each call's end, the latest beginning of any that had ended. Whatever had ended before that beginning is written over.
    let mut horizons = Vec::from_iter(calls.iter().map(|it| (it.ended, it.begun)));
    horizons.sort_unstable();
    (1..horizons.len()).for_each(|at| horizons[at].1 = horizons[at].1.max(horizons[at - 1].1));
    // For each value, the indices of the calls that write it, each with the latest end so far.
    let mut writers = vec![Vec::<(usize, Time)>::new(); 1 << u8::BITS];
    for (index, call) in calls.iter().enumerate() {
        let its = &mut writers[usize::from(call.new)];
        its.push((index, its.last().map_or(call.ended, |it| it.1.max(call.ended))));
    }
    let may_read = |value: u8, begun: Time, ended: Time, reader: Option<usize>| {
        let horizon = horizons[..horizons.partition_point(|it| it.0 < begun)].last().map(|it| it.1);
        planted::bug!(OverwrittenByteMayReturn => let horizon = horizon.map(|_| 0));
        let its = &writers[usize::from(value)];
        let earlier = its[..its.partition_point(|it| calls[it.0].begun <= ended)].iter().rev();
        horizon.is_none() && value == then
            || earlier
                .take_while(|it| Some(it.1) >= horizon)
                .any(|it| Some(it.0) != reader && Some(calls[it.0].ended) >= horizon)
    };
    let is_last = may_read(now, Time::MAX, Time::MAX, None);
    planted::bug!(OnlyLastBytesJudged => return is_last);
    is_last && calls.iter().enumerate().all(|(index, it)| may_read(it.old, it.begun, it.ended, Some(index)))
}

/// Whether these `calls`, in the order of their beginnings, can have made the first page what it is `now` from what it was `then`.
pub(super) fn explain(calls: &[(&Deed, &Contents)], then: &[u8], now: &[u8]) -> bool {
    let reach =
        |(deed, it): &(&Deed, &Contents)| deed.call.bytes.start as usize + it.old.len().max(it.new.len());
    let used = calls.iter().map(reach).fold(trimmed(then).len().max(trimmed(now).len()), usize::max);
    (0..used.min(PAGE_BYTES as usize)).all(|at| {
        let accesses = Vec::from_iter(calls.iter().filter_map(|(deed, it)| Access::of(deed, it, at as u64)));
        is_regular(&accesses, then[at], now[at])
    })
}
