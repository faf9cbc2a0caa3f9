//! Which machines are to run and to hold each share of a checkpoint, within the memory that they have.
//!
//! Running a share takes its size, and so does holding a copy. Running comes first: a machine that has no room for both
//! gives up copies, and is sent no more.
//!
//! Why it is safe. A copy is given up only if another machine holds that share. Fewer copies can make a later loss stop
//! the job, with the reason, and nothing worse.

use super::{CheckpointId, Holding, Peer, Size};
use crate::types::racks::{Ring, add_copies};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// The most shares into which a member cuts what it saves. More would spread a loss further, and cost more files.
const MAX_SHARES: usize = 16;
/// The most that all begin with together. Every member is told where each is.
const MAX_SHARES_IN_ALL: usize = 4096;
/// The most members with which one exchanges copies. The death of any of them at the same time as its own is fatal, but they
/// alone send its shares when it is lost (journal 1550).
const PARTNERS: usize = 3;

/// Keeps the fraction of a worker that falls to a core.
const SCALE: usize = 1 << 16;

/// Who is to have one share, as an incarnation begins.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keeping {
    /// Its size.
    pub bytes: u64,
    /// A member that has it, or can read it from `--data`.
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
    (members - 1).min(MAX_SHARES_IN_ALL / members).clamp(1, MAX_SHARES)
}

/// Who is given copies of whose shares, among some members.
pub(super) struct Deputies {
    /// In the order of the host list, so that most keep their partners when another comes or goes.
    members: Vec<Peer>,
    ring: Ring,
}

impl Deputies {
    pub fn among(members: &[Peer]) -> Self {
        let mut members = members.to_vec();
        members.sort_unstable();
        Self { ring: Ring::new(members.iter().map(|member| member.rack)), members }
    }

    /// The other members, in the order in which they are given copies of a share that `runner` runs.
    pub fn of(&self, runner: Peer, share: usize) -> impl Iterator<Item = Peer> + Clone {
        let place = self.members.binary_search(&runner).expect("it is one of them");
        self.ring.candidates(place, PARTNERS, share).map(|place| self.members[place])
    }
}

/// One for each share, given the machines that saved them. Nothing, if some share is on none of these machines.
pub(super) fn deal(
    machines: &[(Peer, Holding)],
    checkpoint: CheckpointId,
    savers: &[Peer],
    copies: usize,
) -> Option<Vec<Keeping>> {
    let mut found = vec![(Size::default(), Vec::new()); savers.len()];
    for (peer, has) in machines {
        for (&(_, index), &size) in has.shares.range((checkpoint, 0)..(checkpoint, savers.len())) {
            found[index].0 = size;
            found[index].1.push(*peer);
        }
    }
    let stays = |has: &Holding| has.intent.departure.is_none();
    let does_any_stay = machines.iter().any(|(_, has)| stays(has));
    let stayers = machines.iter().filter(|(_, has)| stays(has) || !does_any_stay);
    // A machine that was to leave runs workers rather than a guest.
    let reluctance = |has: &Holding| (has.intent.is_guest, !stays(has));
    let least = machines.iter().map(|(_, has)| reluctance(has)).min();
    let willing = || machines.iter().filter(|(_, has)| Some(reluctance(has)) == least);
    let running = Vec::from_iter(willing().map(|(peer, _)| *peer));
    let staying = Vec::from_iter(BTreeSet::from_iter(stayers.chain(willing()).map(|(peer, _)| *peer)));
    let cores = Vec::from_iter(willing().map(|(_, has)| has.cores.map_or(1, |it| it.get().into())));
    let mut sources = Vec::new();
    for (index, (size, holders)) in found.iter_mut().enumerate() {
        sources.push(match holders.first() {
            Some(&holder) => holder,
            None => {
                let (reader, bytes) = reader_of(machines, (checkpoint, index))?;
                // Only its file says how many workers it has.
                *size = Size { bytes, workers: 1 };
                reader
            }
        });
    }
    let mut runners = choose_runners(&running, &cores, savers, &found);
    if machines.iter().any(|(_, has)| has.intent.regrouping.as_ref().is_some_and(|it| !it.joiners.is_empty()))
    {
        rebalance(&running, &cores, &found, &mut runners);
    }
    for (guest, _) in machines.iter().filter(|(_, has)| has.intent.is_guest && stays(has)) {
        give_idle_share(*guest, &found, &mut runners);
    }
    let mut room: Room =
        machines.iter().map(|(peer, has)| (*peer, has.room.unwrap_or(u64::MAX).into())).collect();
    let mut shares = Vec::new();
    for (((Size { bytes, .. }, holders), runner), source) in found.into_iter().zip(runners).zip(sources) {
        let mut share = Keeping { bytes, source, runner, lacking: Vec::new(), holders };
        *room.entry(runner).or_default() -= i128::from(share.bytes);
        share.add_holder(runner, &mut room);
        shares.push(share);
    }
    shares.iter_mut().for_each(|share| share.shed(&mut room));
    let deputies = Deputies::among(&staying);
    for (index, share) in shares.iter_mut().enumerate() {
        let leavers = machines.iter().filter(|(_, has)| !stays(has)).map(|(peer, _)| *peer);
        share.replenish(deputies.of(share.runner, index).chain(leavers), copies, &mut room);
        let lacking = machines.iter().filter(|(_, has)| !has.shares.contains_key(&(checkpoint, index)));
        let needs = |peer: &Peer| *peer == share.runner || share.holders.contains(peer);
        share.lacking = lacking.map(|(peer, _)| *peer).filter(needs).collect();
    }
    Some(shares)
}

/// A machine that can read a share from `--data`, and the bytes of that. Such machines take turns.
fn reader_of(machines: &[(Peer, Holding)], id: super::ShareId) -> Option<(Peer, u64)> {
    let readers = machines.iter().filter_map(|(peer, has)| Some((*peer, *has.stored.get(&id)?)));
    readers.clone().nth(id.1.checked_rem(readers.count())?)
}

/// A guest runs one share without workers, if another can spare one. It would otherwise get new ones in each incarnation.
fn give_idle_share(guest: Peer, found: &[(Size, Vec<Peer>)], runners: &mut [Peer]) {
    let is_spare = |&index: &usize| found[index].0.workers == 0 && runners[..index].contains(&runners[index]);
    if let Some(index) = (1..runners.len()).rfind(is_spare) {
        runners[index] = guest;
    }
}

/// Moves shares from the most crowded machines, for as long as that leaves their receivers less crowded than those were. `main` stays.
fn rebalance(peers: &[Peer], cores: &[usize], found: &[(Size, Vec<Peer>)], runners: &mut [Peer]) {
    let places = BTreeMap::from_iter(peers.iter().copied().zip(0..));
    let (mut workers, mut shares) = (vec![0; peers.len()], vec![Vec::new(); peers.len()]);
    for (index, runner) in runners.iter().enumerate() {
        let place: usize = places[runner];
        workers[place] += found[index].0.workers;
        shares[place].push(index);
    }
    loop {
        let crowding = |place: usize, more: usize| (workers[place] + more) * SCALE / cores[place];
        let to =
            (0..peers.len()).min_by_key(|&it| (crowding(it, 1), shares[it].len())).expect("there are some");
        let helps = |&(from, index): &(usize, usize)| match found[index].0.workers {
            // A member without a share would get new ones, and their number would grow with every machine that joins.
            0 => shares[to].is_empty() && shares[from].len() > 1,
            count => crowding(to, count) < crowding(from, 0),
        };
        let moves = (1..runners.len()).map(|index| (places[&runners[index]], index)).filter(helps);
        let best = moves
            .max_by_key(|&(from, index)| (found[index].0.workers > 0, crowding(from, 0), shares[from].len()));
        let Some((from, index)) = best else { return };
        workers[from] -= found[index].0.workers;
        workers[to] += found[index].0.workers;
        shares[from].retain(|&it| it != index);
        shares[to].push(index);
        runners[index] = peers[to];
    }
}

/// A share stays with the machine that saved it. Each of the rest goes, the largest first, to a machine that then has fewest workers for
/// each of its cores, and if it can to one of its holders.
fn choose_runners(
    peers: &[Peer],
    cores: &[usize],
    savers: &[Peer],
    found: &[(Size, Vec<Peer>)],
) -> Vec<Peer> {
    let staying = savers.iter().map(|&saver| place_of_saver(peers, savers, saver));
    let mut places: Vec<Option<usize>> = staying.collect();
    let (mut workers, mut shares) = (vec![0; peers.len()], vec![0; peers.len()]);
    let mut order = Vec::from_iter(0..savers.len());
    order.sort_by_key(|&index| places[index].is_none().then_some(Reverse(found[index].0.workers)));
    for index in order {
        let (size, holders) = &found[index];
        let load = |&place: &usize| {
            let crowding =
                if size.workers > 0 { (workers[place] + size.workers) * SCALE / cores[place] } else { 0 };
            (crowding, shares[place], !holders.contains(&peers[place]))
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
        self.holders.sort_by_key(|peer| Reverse(room[peer]));
        while let [_, .., last] = self.holders[..]
            && room[&last] < 0
        {
            self.holders.pop();
            *room.entry(last).or_default() += i128::from(self.bytes);
        }
    }

    /// Gives it its copies again, in as many racks, where they fit.
    fn replenish(&mut self, deputies: impl Iterator<Item = Peer> + Clone, copies: usize, room: &mut Room) {
        let mut holders = self.holders.clone();
        add_copies(&mut holders, copies, deputies.filter(|peer| room[peer] >= self.bytes.into()), |it| {
            it.rack
        });
        holders.into_iter().for_each(|peer| self.add_holder(peer, room));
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
    fn each_share_of_a_lost_machine_is_run_by_another_machine_and_has_two_holders_again() {
        let shares = shares_after_a_loss(100, false);
        assert_eq!(Vec::from_iter(shares[8..12].iter().map(|it| it.runner.machine)), [4, 0, 1, 3]);
        assert!(shares.iter().all(|it| it.holders.len() == 2 && it.holders.contains(&it.runner)));
    }

    #[test]
    fn a_share_stays_with_its_savers_disks_when_the_machines_come_in_another_order() {
        let peers = |disks: [u64; 3]| {
            Vec::from_iter((0..).zip(disks).map(|(machine, disks)| Peer {
                machine,
                disks,
                ..Peer::default()
            }))
        };
        let runners = |then, now| {
            let runners = choose_runners(&peers(now), &[1; 3], &peers(then), &vec![Default::default(); 3]);
            Vec::from_iter(runners.iter().map(|it| it.machine))
        };
        assert_eq!(runners([7, 8, 9], [8, 9, 7]), [2, 0, 1]);
        assert_eq!(runners([7, 8, 9], [8, 5, 7]), [2, 0, 1]);
        assert_eq!(runners([7, 7, 7], [7, 7, 7]), [0, 1, 2]);
        assert_eq!(runners([7, 8, 9], [4, 5, 6]), [0, 1, 2]);
    }

    #[test]
    fn a_lost_machines_workers_go_where_they_have_most_of_a_core() {
        let savers = [0, 1, 2, 3, 3].map(|machine| Peer { machine, ..Peer::default() });
        let found = [1, 1, 4, 1, 1].map(|workers| (Size { bytes: BYTES, workers }, Vec::new()));
        let runners = choose_runners(&savers[..3], &[1, 1, 4], &savers, &found);
        assert_eq!(Vec::from_iter(runners.iter().map(|it| it.machine)), [0, 1, 2, 2, 2]);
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
