//! Which members are to hold the second copies of a checkpoint's shares, given the room that each has now.
//!
//! A share keeps its holders if it can, since those are sent only what has changed. But one machine that the program has filled
//! must not put every checkpoint off, nor be given copies that it would soon have to give up.
//!
//! Why it is safe. Going back finds a share wherever the votes say that it is. A new holder is sent all of the share, and the old one
//! keeps the last checkpoint's until the commit.

use super::custody::Holders;
use super::{Peer, Report};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// For each share, the members that hold it. The first is the one that saves it.
pub(super) type Layout = Vec<Vec<Peer>>;

/// What one holder needs of a share that has been composed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shipment {
    /// The share's number.
    pub share: usize,
    /// The holder.
    pub holder: Peer,
    /// The bytes that it would be sent, and those that any other member would.
    pub bytes: u64,
    /// See `bytes`.
    pub whole: u64,
}

/// How full a machine is, beside the median one.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(super) enum Fullness {
    Usual,
    /// Its free part is under three quarters of that one's. It is given nothing new.
    Filled,
    /// Under half. It also hands over what it has, or the program's next growth there would cost the job its checkpoint.
    Cramped,
}

/// That of each member.
pub(super) fn compare_fullness(reports: &[Report]) -> Vec<Fullness> {
    let free = |it: &Report| it.room.min(it.size) as f64 / it.size.max(1) as f64;
    let mut all = Vec::from_iter(reports.iter().map(free));
    all.sort_by(f64::total_cmp);
    let median = all[(all.len() - 1) / 2];
    let judge = |report| match free(report) {
        free if free < 0.5 * median => Fullness::Cramped,
        free if free < 0.75 * median => Fullness::Filled,
        _ => Fullness::Usual,
    };
    reports.iter().map(judge).collect()
}

/// The shares that are to have other holders than in `layout`, and the bytes that all holders are then sent. `None` if those do not fit.
/// The reports are the answers to [`Order::Compose`](super::Order::Compose).
pub(super) fn place(
    layout: &Layout,
    members: &[Peer],
    reports: &[Report],
) -> Option<(BTreeMap<usize, Vec<Peer>>, u64)> {
    let shipments = || reports.iter().flat_map(|it| &it.shipments);
    let rooms =
        BTreeMap::from_iter(members.iter().zip(reports).map(|(&peer, it)| (peer, i128::from(it.room))));
    let fullness = BTreeMap::from_iter(members.iter().copied().zip(compare_fullness(reports)));
    let (mut left, mut moves, mut sent) = (rooms.clone(), BTreeMap::new(), 0);
    shipments().for_each(|it| *left.entry(it.holder).or_default() -= i128::from(it.bytes));
    let all = Holders::new(members, layout[0].len());
    for &Shipment { share, holder, bytes, whole } in shipments() {
        // To move a share that is sent whole anyway costs nothing.
        let is_fuller =
            fullness[&holder] >= if bytes == whole { Fullness::Filled } else { Fullness::Cramped };
        let is_unwelcome = is_fuller || 2 * left[&holder] < rooms[&holder];
        planted::bug!(FullMachineHoldsCopies => let is_unwelcome = false);
        let holders: &Vec<Peer> = moves.get(&share).unwrap_or(&layout[share]);
        let others = Vec::from_iter(holders.iter().copied().filter(|&it| it != holder));
        let is_better = |peer: &Peer| {
            let after = left[peer] - i128::from(whole);
            let is_exposed = all.is_apart(holder, &others) && !all.is_apart(*peer, &others);
            let is_roomier = after > 2 * left[&holder] || is_fuller && after > left[&holder];
            !holders.contains(peer) && after >= 0 && is_roomier && !is_exposed
        };
        let heir = is_unwelcome.then(|| members.iter().copied().filter(is_better).max_by_key(|it| left[it]));
        let Some(heir) = heir.flatten() else {
            sent += bytes;
            continue;
        };
        left.extend([(holder, left[&holder] + i128::from(bytes)), (heir, left[&heir] - i128::from(whole))]);
        moves.insert(share, [others, vec![heir]].concat());
        sent += whole;
    }
    left.values().all(|&it| it >= 0).then_some((moves, sent))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::restart::Incarnation;

    /// Four machines of 1,000 bytes have so much room. Each share has 30, of which so many have changed. Gives the second copies that each gets.
    fn copies(rooms: [u64; 4], bytes: u64) -> Option<[usize; 4]> {
        let peers = [0, 1, 2, 3].map(|machine| Peer { machine, ..Peer::default() });
        let mut layout = Incarnation::first(peers.into()).layout(2);
        let report = |(saver, room)| {
            let own = layout.iter().enumerate().filter(|it| it.1[0] == saver);
            let shipments =
                own.map(|(share, it)| Shipment { share, holder: it[1], bytes, whole: 30 }).collect();
            Report { size: 1000, room, shipments, ..Report::default() }
        };
        let (moves, _) = place(&layout, &peers, &Vec::from_iter(peers.into_iter().zip(rooms).map(report)))?;
        moves.into_iter().for_each(|(share, holders)| layout[share] = holders);
        assert!(layout.iter().all(|it| it.len() == 2 && it[0] != it[1]));
        Some(peers.map(|peer| layout.iter().filter(|it| it[1] == peer).count()))
    }

    #[test]
    fn a_full_machine_holds_no_second_copy() {
        assert_eq!(copies([0, 500, 500, 500], 30), Some([0, 4, 4, 4]));
        assert_eq!(copies([0, 500, 500, 500], 1), Some([0, 4, 4, 4]));
    }

    #[test]
    fn one_that_is_filling_up_keeps_only_what_it_has_and_later_nothing() {
        assert_eq!(copies([600, 900, 900, 900], 30), Some([0, 4, 4, 4]));
        assert_eq!(copies([600, 900, 900, 900], 1), Some([3; 4]));
        assert_eq!(copies([400, 900, 900, 900], 1), Some([0, 4, 4, 4]));
    }

    #[test]
    fn equal_machines_keep_their_shares_or_have_no_room() {
        assert_eq!(copies([100; 4], 30), Some([3; 4]));
        assert_eq!(copies([80; 4], 30), None);
    }
}
