//! Which machines are to run and to hold each share of a checkpoint, within the memory that they have.
//!
//! Running a share takes its size, and so does holding a copy. Running comes first: a machine that has no room for both
//! gives up copies, and is sent no more.
//!
//! Why it is safe. A copy is given up only if another machine holds that share. Fewer copies can make a later loss stop
//! the job, with the reason, and nothing worse.

use super::{CheckpointId, Holding, Peer, Size};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The most shares into which a member cuts what it saves. More would spread a loss further, and cost more files.
const MAX_SHARES: usize = 16;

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

/// How many shares a member begins with, among so many.
pub(super) fn shares_each(members: usize) -> usize {
    (members - 1).clamp(1, MAX_SHARES)
}

/// The other members, in the order in which they are given copies of a share that `runner` runs. It begins at another
/// member for each of the runner's shares.
pub(super) fn deputies(members: &[Peer], runner: Peer, share: usize) -> impl Iterator<Item = Peer> {
    let place = members.iter().position(|&peer| peer == runner).expect("it is one of them");
    let others = members[place + 1..].iter().chain(&members[..place]).copied();
    others.cycle().skip(share % shares_each(members.len())).take(members.len() - 1)
}

/// One for each share, given the machines that saved them. Nothing, if some share is on none of these machines.
pub(super) fn deal(
    machines: &[(Peer, Holding)],
    checkpoint: CheckpointId,
    savers: &[Peer],
    copies: usize,
) -> Option<Vec<Keeping>> {
    let peers = Vec::from_iter(machines.iter().map(|(peer, _)| *peer));
    let mut found = vec![(Size::default(), Vec::new()); savers.len()];
    for (peer, has) in machines {
        for (&(_, index), &size) in has.shares.range((checkpoint, 0)..(checkpoint, savers.len())) {
            found[index].0 = size;
            found[index].1.push(*peer);
        }
    }
    let runners = choose_runners(&peers, savers, &found);
    let mut room: Room =
        machines.iter().map(|(peer, has)| (*peer, has.room.unwrap_or(u64::MAX).into())).collect();
    let mut shares = Vec::new();
    for ((Size { bytes, .. }, holders), runner) in found.into_iter().zip(runners) {
        let mut share = Keeping { bytes, source: *holders.first()?, runner, lacking: Vec::new(), holders };
        *room.entry(runner).or_default() -= i128::from(share.bytes);
        share.add_holder(runner, &mut room);
        shares.push(share);
    }
    shares.iter_mut().for_each(|share| share.shed(&mut room));
    for (index, share) in shares.iter_mut().enumerate() {
        share.replenish(deputies(&peers, share.runner, index), copies, &mut room);
        let lacking = machines.iter().filter(|(_, has)| !has.shares.contains_key(&(checkpoint, index)));
        let needs = |peer: &Peer| *peer == share.runner || share.holders.contains(peer);
        share.lacking = lacking.map(|(peer, _)| *peer).filter(needs).collect();
    }
    Some(shares)
}

/// A share stays with the machine that saved it. Each of the rest goes to a machine that has least to run, and if it can to
/// one of its holders.
fn choose_runners(peers: &[Peer], savers: &[Peer], found: &[(Size, Vec<Peer>)]) -> Vec<Peer> {
    let staying = savers.iter().map(|&saver| place_of_saver(peers, savers, saver));
    let mut places: Vec<Option<usize>> = staying.collect();
    let (mut workers, mut shares) = (vec![0; peers.len()], vec![0; peers.len()]);
    let mut order = Vec::from_iter(0..savers.len());
    order.sort_by_key(|&index| places[index].is_none());
    for index in order {
        let (size, holders) = &found[index];
        let load = |&place: &usize| {
            let rivals = if size.workers > 0 { workers[place] } else { 0 };
            (rivals, shares[place], !holders.contains(&peers[place]))
        };
        let place =
            *places[index].get_or_insert_with(|| (0..peers.len()).min_by_key(load).expect("there are some"));
        workers[place] += size.workers;
        shares[place] += 1;
    }
    places.into_iter().flatten().map(|place| peers[place]).collect()
}

/// A job may resume with its machines in another order, and its workers may have files on their own disks. So a machine is
/// known by its disks where those tell it from all others, and otherwise by its place in the host list.
fn place_of_saver(peers: &[Peer], savers: &[Peer], saver: Peer) -> Option<usize> {
    let is_distinct = |disks: u64| {
        let is_ones = |all: &[Peer]| {
            let mut machines = all.iter().filter(|it| it.disks == disks).map(|it| it.machine);
            machines.next().is_some_and(|first| machines.all(|other| other == first))
        };
        is_ones(peers) && is_ones(savers)
    };
    if is_distinct(saver.disks) {
        return peers.iter().position(|peer| peer.disks == saver.disks);
    }
    peers.iter().position(|peer| peer.machine == saver.machine).filter(|&it| !is_distinct(peers[it].disks))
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

    /// Gives it its copies again, where they fit.
    fn replenish(&mut self, deputies: impl Iterator<Item = Peer>, copies: usize, room: &mut Room) {
        for peer in deputies {
            if self.holders.len() < copies && room[&peer] >= self.bytes.into() {
                self.add_holder(peer, room);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::restart::Incarnation;

    const BYTES: u64 = 100;

    /// Five machines had four shares each, with a worker in each, and the third is lost. Those that are left have room for
    /// so many shares, and there may be a spare.
    fn shares_after_a_loss(room: u64, has_spare: bool) -> Vec<Keeping> {
        let peers = [0, 1, 2, 3, 4].map(|machine| Peer { machine, ..Peer::default() });
        let (layout, id) = (Incarnation::first(peers.into()).layout(2), CheckpointId::default());
        let holding = |peer: Peer| {
            let held = (0..).zip(&layout).filter(|(_, holders)| holders.contains(&peer));
            let shares = held.map(|(index, _)| ((id, index), Size { bytes: BYTES, workers: 1 })).collect();
            (peer, Holding { shares, room: Some(room * BYTES), ..Holding::default() })
        };
        let mut machines = Vec::from([0, 1, 3, 4].map(|place| holding(peers[place])));
        if has_spare {
            machines.push((Peer { machine: 5, ..Peer::default() }, Holding::default()));
        }
        deal(&machines, id, &Vec::from_iter(layout.iter().map(|holders| holders[0])), 2).unwrap()
    }

    #[test]
    fn each_share_of_a_lost_machine_is_run_by_its_other_holder_and_gets_another() {
        let shares = shares_after_a_loss(100, false);
        assert_eq!(Vec::from_iter(shares[8..12].iter().map(|it| it.runner.machine)), [3, 4, 0, 1]);
        assert!(shares.iter().all(|it| it.holders.len() == 2 && !it.lacking.contains(&it.runner)));
    }

    #[test]
    fn a_share_stays_with_its_savers_disks_when_the_machines_come_in_another_order() {
        let peers = |disks: [u64; 3]| {
            Vec::from_iter((0..).zip(disks).map(|(machine, disks)| Peer { machine, boot: 0, disks }))
        };
        let runners = |then, now| {
            let runners = choose_runners(&peers(now), &peers(then), &vec![Default::default(); 3]);
            Vec::from_iter(runners.iter().map(|it| it.machine))
        };
        assert_eq!(runners([7, 8, 9], [8, 9, 7]), [2, 0, 1]);
        assert_eq!(runners([7, 8, 9], [8, 5, 7]), [2, 0, 1]);
        assert_eq!(runners([7, 7, 7], [7, 7, 7]), [0, 1, 2]);
        assert_eq!(runners([7, 8, 9], [4, 5, 6]), [0, 1, 2]);
    }

    #[test]
    fn a_spare_runs_them_all() {
        assert!(shares_after_a_loss(100, true)[8..12].iter().all(|it| it.runner.machine == 5));
    }

    #[test]
    fn a_machine_gives_up_copies_in_order_to_run_one_more_share_but_never_the_last() {
        let copies = Vec::from_iter(shares_after_a_loss(4, false).iter().map(|it| it.holders.len()));
        assert!(copies.iter().sum::<usize>() <= 4 * 7 && !copies.contains(&0), "{copies:?}");
    }
}
