//! Which machines are to run and to hold each share of a checkpoint, within the memory that they have.
//!
//! Running a share takes its size, and so does holding a copy. Running comes first: a machine that has no room for both
//! gives up copies, and is sent no more.
//!
//! Why it is safe. A copy is given up only if another machine holds that share. Fewer copies can make a later loss stop
//! the job, with the reason, and nothing worse.

use super::{CheckpointId, Holding, Peer};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Who is to have one share, as an incarnation begins.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keeping {
    /// Its size.
    pub bytes: u64,
    /// A member that has it.
    pub source: Peer,
    /// The member that runs its workers.
    pub runner: Peer,
    /// The members that must be sent it.
    pub lacking: Vec<Peer>,
    /// Those that have it until the next checkpoint. The runner may have it only until it is loaded.
    pub holders: Vec<Peer>,
}

/// The bytes that each machine would have left, which may be fewer than none.
type Room = BTreeMap<Peer, i128>;

/// One for each share, given the `runners` that they had. Nothing, if some share is on none of these machines.
pub(super) fn deal(
    machines: &[(Peer, Holding)],
    checkpoint: CheckpointId,
    mut runners: Vec<Peer>,
    copies: usize,
) -> Option<Vec<Keeping>> {
    let peers = Vec::from_iter(machines.iter().map(|(peer, _)| *peer));
    let mut room: Room =
        machines.iter().map(|(peer, has)| (*peer, has.room.unwrap_or(u64::MAX).into())).collect();
    let mut shares = Vec::new();
    for index in 0..runners.len() {
        let found =
            machines.iter().filter_map(|(peer, has)| Some((*peer, *has.shares.get(&(checkpoint, index))?)));
        let (holders, sizes): (Vec<_>, Vec<_>) = found.unzip();
        // A share stays with the machine that ran it. The rest go to those that have least to run.
        let load = |peer: &Peer| runners.iter().filter(|&runner| runner == peer).count();
        let runner =
            *peers.iter().min_by_key(|&it| (*it != runners[index], load(it), !holders.contains(it)))?;
        let mut share =
            Keeping { bytes: *sizes.first()?, source: holders[0], runner, lacking: Vec::new(), holders };
        runners[index] = runner;
        *room.entry(runner).or_default() -= i128::from(share.bytes);
        share.add_holder(runner, &mut room);
        shares.push(share);
    }
    shares.iter_mut().for_each(|share| share.shed(&mut room));
    for (index, share) in shares.iter_mut().enumerate() {
        share.replenish(&peers, copies, &mut room);
        let lacking = machines.iter().filter(|(_, has)| !has.shares.contains_key(&(checkpoint, index)));
        let needs = |peer: &Peer| *peer == share.runner || share.holders.contains(peer);
        share.lacking = lacking.map(|(peer, _)| *peer).filter(needs).collect();
    }
    Some(shares)
}

impl Keeping {
    fn add_holder(&mut self, peer: Peer, room: &mut Room) {
        if !self.holders.contains(&peer) {
            self.holders.push(peer);
            *room.entry(peer).or_default() -= i128::from(self.bytes);
        }
    }

    /// Takes it from the holders that are short of memory, but not from all.
    fn shed(&mut self, room: &mut Room) {
        self.holders.sort_by_key(|peer| std::cmp::Reverse(room[peer]));
        while let [_, .., last] = self.holders[..]
            && room[&last] < 0
        {
            self.holders.pop();
            *room.entry(last).or_default() += i128::from(self.bytes);
        }
    }

    /// Gives it its copies again, where they fit. The machines after its runner come first: they will hold its next
    /// checkpoint too, and then need only what has changed.
    fn replenish(&mut self, peers: &[Peer], copies: usize, room: &mut Room) {
        let place = peers.iter().position(|&peer| peer == self.runner).expect("it is one of them");
        for &peer in peers[place + 1..].iter().chain(&peers[..place]) {
            if self.holders.len() < copies && room[&peer] >= self.bytes.into() {
                self.add_holder(peer, room);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES: u64 = 100;

    /// Five machines had two copies each, and the third is lost. Gives the machines that then hold each share.
    fn holders_after_a_loss(room: u64) -> Vec<Vec<u16>> {
        let (peers, id) =
            ([0, 1, 2, 3, 4].map(|machine| Peer { machine, boot: 0, disks: 0 }), CheckpointId::default());
        let holding = |place: usize| {
            let shares = [place, (place + 4) % 5].map(|index| ((id, index), BYTES)).into();
            (peers[place], Holding { shares, room: Some(room), ..Holding::default() })
        };
        let shares = deal(&[0, 1, 3, 4].map(holding), id, peers.into(), 2).unwrap();
        assert_eq!(Vec::from_iter(shares.iter().map(|share| share.runner.machine)), [0, 1, 3, 3, 4]);
        let machines = |share: &Keeping| {
            std::collections::BTreeSet::from_iter(share.holders.iter().map(|it| it.machine))
        };
        shares.iter().map(|share| Vec::from_iter(machines(share))).collect()
    }

    #[test]
    fn new_copies_go_where_the_next_checkpoint_will() {
        assert_eq!(holders_after_a_loss(3 * BYTES), [[0, 1], [1, 3], [3, 4], [3, 4], [0, 4]]);
    }

    #[test]
    fn they_pass_over_a_machine_that_has_no_room() {
        assert_eq!(holders_after_a_loss(2 * BYTES), [[0, 1], [1, 4], [0, 3], [3, 4], [0, 4]]);
    }

    #[test]
    fn a_machine_gives_up_a_copy_in_order_to_run_two_shares() {
        assert_eq!(holders_after_a_loss(BYTES), [vec![0, 1], vec![1], vec![3], vec![4], vec![0, 4]]);
    }
}
