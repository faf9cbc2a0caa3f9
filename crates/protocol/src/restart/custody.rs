//! Which machines are to run and to hold each share of a checkpoint, within the memory that they have.
//!
//! Running a share takes its size, and so does holding a copy. Running comes first, with room for the nodes and workers
//! themselves: a machine that has no room for both gives up copies, and is sent no more. One that has no room to run a share leaves that to another, even if it has saved it.
//! So one crowded machine stops no job that the others have room for.
//!
//! Why it is safe. A copy is given up only if another machine holds that share. Fewer copies can make a later loss stop
//! the job, with the reason, and nothing worse.

use super::{Changes, CheckpointId, Holding, Peer, Size};
use crate::racks::{Racks, Ring};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The most shares into which a member cuts what it saves. More would spread a loss further, and cost more files.
const MAX_SHARES: usize = 16;
/// Every member is told who has each share. So in a large job each has fewer, but never fewer than this.
const MIN_SHARES: usize = 4;
const SHARES_IN_ALL: usize = 4096;
/// A machine's room is measured while no node or worker runs. One part in this many of what it has for the job is left for those.
const RUNNING_SHARE: u64 = 15;
/// A lost machine's threads and pages are spread apart, and until they have met again a page may be in so many more places.
const COPIES_IN_TRANSIT: u64 = 2;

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

/// What one machine's memory allows, beside what it has been dealt so far.
struct Room {
    /// What it has to spare now.
    spare: u64,
    /// The shares that it is to be sent. They all come before it gives up any copy.
    incoming: u64,
    /// What it has to run shares in, if it gives up every copy.
    unused: i128,
    /// What it would have left, which may be less than nothing.
    left: i128,
}

type Rooms = BTreeMap<Peer, Room>;

impl Room {
    fn of(has: &Holding, checkpoint: CheckpointId) -> Self {
        let spare = has.room.unwrap_or(u64::MAX);
        let held: u64 = has.shares.iter().filter(|(id, _)| id.0 == checkpoint).map(|(_, it)| it.bytes).sum();
        // A machine with nothing to spare may lack any amount, so what it gives up makes no room.
        let left = if spare == 0 { -i128::from(u64::MAX) } else { spare.into() };
        let running = i128::from(spare.saturating_add(held) / RUNNING_SHARE);
        Self { spare, incoming: 0, unused: left + i128::from(held), left: left - running }
    }

    /// A share is loaded beside its copy, so that must fit into what is free even if the copy then goes.
    fn can_run(&self, bytes: u64, is_held: bool) -> bool {
        let is_loadable = if is_held { bytes <= self.spare } else { self.can_receive(bytes) };
        is_loadable && self.unused >= bytes.into()
    }

    fn can_receive(&self, bytes: u64) -> bool {
        self.incoming + bytes <= self.spare
    }

    fn run(&mut self, bytes: u64, is_held: bool) {
        self.unused -= i128::from(bytes);
        self.left -= i128::from(bytes);
        if !is_held {
            self.receive(bytes);
        }
    }

    /// It is not to run a share after all, and goes on holding that.
    fn give_up(&mut self, bytes: u64) {
        self.unused += i128::from(bytes);
        self.left += i128::from(bytes);
    }

    fn receive(&mut self, bytes: u64) {
        self.incoming += bytes;
        self.left -= i128::from(bytes);
    }

    fn is_short(&self) -> bool {
        self.left < 0
    }
}

/// How many shares a member begins with, among so many.
pub(super) fn shares_each(members: usize) -> usize {
    (members - 1).clamp(1, (SHARES_IN_ALL / members).clamp(MIN_SHARES, MAX_SHARES))
}

/// Some members, as the holders of copies.
pub(super) struct Holders {
    /// In the order of the host list.
    peers: Vec<Peer>,
    ring: Ring,
}

impl Holders {
    pub(super) fn new(members: &[Peer], copies: usize) -> Self {
        let mut peers = members.to_vec();
        peers.sort_unstable();
        Self { ring: Ring::new(peers.len(), Racks::named(peers.iter().map(|it| it.rack)), copies), peers }
    }

    fn place(&self, peer: Peer) -> usize {
        self.peers.binary_search(&peer).expect("it is one of them")
    }

    /// Whether a member would outlast the loss of any rack that has one of `others`.
    pub(super) fn is_apart(&self, peer: Peer, others: &[Peer]) -> bool {
        planted::bug!(HoldersShareRack => return !others.contains(&peer));
        self.ring.clashes(self.place(peer), others.iter().map(|&it| self.place(it))) == 0
    }

    /// The other members, in the order in which they are given copies of a share that `runner` runs: a copyset, then the rest of
    /// other racks, and last those of its own. Some come twice.
    pub(super) fn for_share(&self, runner: Peer, share: usize) -> impl Iterator<Item = Peer> {
        let (place, count) = (self.place(runner), self.peers.len());
        let set = self.ring.copyset(place, share);
        let first = set.first().copied().unwrap_or(place);
        let rest = move |is_near| {
            (first..first + count)
                .map(move |it| it % count)
                .filter(move |&it| it != place && self.ring.are_near(it, place) == is_near)
        };
        set.into_iter().chain(rest(false)).chain(rest(true)).map(|it| self.peers[it])
    }
}

/// One for each share, given the machines that saved them. Those that have joined relieve the others, and so do the idle ones
/// of a job that `is_resumed`. An error names those that are on none of these machines.
pub(super) fn deal(
    machines: &[(Peer, Holding)],
    checkpoint: CheckpointId,
    savers: &[Peer],
    copies: usize,
    changes: &Changes,
    is_resumed: bool,
) -> Result<Vec<Keeping>, Vec<usize>> {
    let peers = Vec::from_iter(machines.iter().map(|(peer, _)| *peer));
    let mut found = vec![(Size::default(), Vec::new()); savers.len()];
    for (peer, has) in machines {
        for (&(_, index), &size) in has.shares.range((checkpoint, 0)..(checkpoint, savers.len())) {
            found[index].0 = size;
            found[index].1.push(*peer);
        }
    }
    let missing = Vec::from_iter((0..found.len()).filter(|&index| found[index].1.is_empty()));
    if !missing.is_empty() {
        return Err(missing);
    }
    let mut rooms: Rooms = machines.iter().map(|(peer, has)| (*peer, Room::of(has, checkpoint))).collect();
    let mut runners = choose_runners(&peers, savers, &found, &mut rooms);
    let busy =
        BTreeSet::from_iter(runners.iter().zip(&found).filter(|it| it.1.0.workers > 0).map(|it| *it.0));
    let idle = Vec::from_iter(peers.iter().copied().filter(|it| !busy.contains(it)));
    relieve(machines, if is_resumed { &idle } else { &changes.joined }, &found, &mut runners, &mut rooms);
    let mut shares = Vec::new();
    for ((Size { bytes, .. }, mut holders), runner) in found.iter().cloned().zip(runners) {
        let source = holders[0];
        holders.extend(Some(runner).filter(|it| !holders.contains(it)));
        shares.push(Keeping { bytes, source, runner, lacking: Vec::new(), holders });
    }
    shares.iter_mut().for_each(|share| share.shed(&mut rooms));
    let all = Holders::new(&peers, copies);
    for (index, (share, (_, had))) in shares.iter_mut().zip(&found).enumerate() {
        share.replenish(&all, index, copies, &mut rooms);
        // They have just run as much beside these copies, and nobody has asked for a change that could cost the job.
        if changes.only_adds() {
            share.holders.extend(Vec::from_iter(had.iter().filter(|it| !share.holders.contains(it))));
        }
        let needy = BTreeSet::from_iter(share.holders.iter().copied().chain([share.runner]));
        share.lacking = needy.into_iter().filter(|it| !had.contains(it)).collect();
    }
    Ok(shares)
}

/// A share stays with the machine that saved it, if that has room. Each of the rest goes to a machine that has room and least to
/// run, and if it can to one of its holders. One that fits nowhere is dealt as if all had room, and its runner says what it lacks.
fn choose_runners(
    peers: &[Peer],
    savers: &[Peer],
    found: &[(Size, Vec<Peer>)],
    rooms: &mut Rooms,
) -> Vec<Peer> {
    let distinct = Vec::from_iter(BTreeSet::from_iter(savers.iter().copied()));
    let homes = BTreeMap::from_iter(distinct.iter().map(|&it| (it, place_of_saver(peers, &distinct, it))));
    let homes = Vec::from_iter(savers.iter().map(|saver| homes[saver]));
    let mut places = vec![None; savers.len()];
    let (mut workers, mut shares) = (vec![0; peers.len()], vec![0; peers.len()]);
    for may_move in [false, true] {
        for (index, chosen) in places.iter_mut().enumerate().filter(|(_, chosen)| chosen.is_none()) {
            let (size, holders) = &found[index];
            let is_held = |place: usize| holders.contains(&peers[place]);
            let fits = |&place: &usize| {
                planted::bug!(RunnersRoomIgnored => return true);
                rooms[&peers[place]].can_run(size.bytes, is_held(place))
            };
            let load = |place: &usize| {
                let rivals = if size.workers > 0 { workers[*place] } else { 0 };
                (!fits(place), Some(*place) != homes[index], rivals, shares[*place], !is_held(*place))
            };
            *chosen = if may_move { (0..peers.len()).min_by_key(load) } else { homes[index].filter(fits) };
            if let Some(place) = *chosen {
                workers[place] += size.workers;
                shares[place] += 1;
                let room = rooms.get_mut(&peers[place]).expect("each has one");
                room.run(size.bytes, is_held(place));
                if homes[index] != Some(place) && homes.contains(&Some(place)) {
                    room.left -= i128::from(size.bytes * COPIES_IN_TRANSIT);
                }
            }
        }
    }
    places.into_iter().flatten().map(|place| peers[place]).collect()
}

/// Moves shares from the busiest machines to the newcomers, while that evens out their workers, and then their shares. `main` stays,
/// and so do workers that may have files on their machine's own disks.
fn relieve(
    machines: &[(Peer, Holding)],
    newcomers: &[Peer],
    found: &[(Size, Vec<Peer>)],
    runners: &mut [Peer],
    rooms: &mut Rooms,
) {
    planted::bug!(NewcomerLeftIdle => return);
    let bound = BTreeSet::from_iter(machines.iter().filter(|it| it.1.has_own_files).map(|it| it.0));
    for moves_workers in [true, false] {
        let weight = |index: usize| if moves_workers { found[index].0.workers } else { 1 };
        let mut loads = BTreeMap::from_iter(machines.iter().map(|it| (it.0, 0)));
        runners
            .iter()
            .enumerate()
            .for_each(|(index, runner)| *loads.entry(*runner).or_default() += weight(index));
        let mut takers = Vec::from_iter(newcomers.iter().copied().filter(|it| loads.contains_key(it)));
        while let Some(taker) = takers.iter().copied().min_by_key(|it| loads[it]) {
            let may_move = |&index: &usize| {
                let ((size, holders), giver) = (&found[index], runners[index]);
                (size.workers > 0) == moves_workers
                    && loads[&giver] >= loads[&taker] + 2 * weight(index)
                    && holders.contains(&giver)
                    && !(moves_workers && bound.contains(&giver) && giver.disks != taker.disks)
                    && rooms[&taker].can_run(size.bytes, holders.contains(&taker))
            };
            let Some(index) = (1..found.len()).filter(may_move).max_by_key(|&it| loads[&runners[it]]) else {
                takers.retain(|&it| it != taker);
                continue;
            };
            let ((size, holders), giver) = (&found[index], std::mem::replace(&mut runners[index], taker));
            rooms.get_mut(&giver).expect("each has one").give_up(size.bytes);
            rooms.get_mut(&taker).expect("each has one").run(size.bytes, holders.contains(&taker));
            loads.extend([(giver, loads[&giver] - weight(index)), (taker, loads[&taker] + weight(index))]);
        }
    }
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
    /// Takes it from the holders that are short of memory, but not from all.
    fn shed(&mut self, rooms: &mut Rooms) {
        self.holders.sort_by_key(|peer| std::cmp::Reverse(rooms[peer].left));
        while let [_, .., last] = self.holders[..]
            && let Some(room) = rooms.get_mut(&last).filter(|room| room.is_short())
        {
            self.holders.pop();
            room.left += i128::from(self.bytes);
        }
    }

    /// Gives it its copies again, where they fit, and one more if all are in one rack. A last holder that is short of memory hands
    /// its own over.
    fn replenish(&mut self, all: &Holders, index: usize, copies: usize, rooms: &mut Rooms) {
        for peer in all.for_share(self.runner, index) {
            let lasting = Vec::from_iter(self.holders.iter().copied().filter(|it| !rooms[it].is_short()));
            let is_exposed = copies > 1 && lasting.iter().all(|&it| !all.is_apart(it, &lasting[..1]));
            if lasting.len() >= copies && !is_exposed {
                return;
            }
            let is_wanted = lasting.len() < copies || all.is_apart(peer, &lasting[..1]);
            let room = rooms.get_mut(&peer).expect("each has one");
            let fits = room.left >= self.bytes.into() && room.can_receive(self.bytes);
            if is_wanted && fits && !self.holders.contains(&peer) {
                room.receive(self.bytes);
                self.holders.push(peer);
                self.shed(rooms);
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
        shares_within([room; 4], has_spare.then_some(100))
    }

    /// The same, with a room for each that is left, and for a spare if there is one.
    fn shares_within(rooms: [u64; 4], spare: Option<u64>) -> Vec<Keeping> {
        let peers = [0, 1, 2, 3, 4].map(|machine| Peer { machine, ..Peer::default() });
        let (layout, id) = (Incarnation::first(peers.into()).layout(2), CheckpointId::default());
        let holding = |(place, room): (usize, u64)| {
            let peer = peers[place];
            let held = (0..).zip(&layout).filter(|(_, holders)| holders.contains(&peer));
            let shares = held.map(|(index, _)| ((id, index), Size { bytes: BYTES, workers: 1 })).collect();
            (peer, Holding { shares, room: Some(room * BYTES), ..Holding::default() })
        };
        let mut machines = Vec::from_iter([0, 1, 3, 4].into_iter().zip(rooms).map(holding));
        if let Some(room) = spare {
            let holding = Holding { room: Some(room * BYTES), ..Holding::default() };
            machines.push((Peer { machine: 5, ..Peer::default() }, holding));
        }
        deal(
            &machines,
            id,
            &Vec::from_iter(layout.iter().map(|holders| holders[0])),
            2,
            &Changes::default(),
            false,
        )
        .unwrap()
    }

    #[test]
    fn no_copy_is_given_up_to_take_a_machine_in() {
        let peers = [0, 1, 2, 3].map(|machine| Peer { machine, ..Peer::default() });
        let (layout, id) = (Incarnation::first(peers[..3].into()).layout(2), CheckpointId::default());
        let machines = peers.map(|peer| {
            let held = (0..).zip(&layout).filter(|(_, holders)| holders.contains(&peer));
            let shares = held.map(|(index, _)| ((id, index), Size { bytes: BYTES, workers: 1 })).collect();
            (peer, Holding { shares, room: Some(BYTES), ..Holding::default() })
        });
        let (savers, mut changes) =
            (Vec::from_iter(layout.iter().map(|holders| holders[0])), Changes::default());
        changes.joined.push(peers[3]);
        for is_lossless in [false, true] {
            changes.is_lossless = is_lossless;
            let shares = deal(&machines, id, &savers, 2, &changes, false).unwrap();
            assert_eq!(shares.iter().all(|it| it.holders.len() >= 2), is_lossless);
        }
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
            Vec::from_iter((0..).zip(disks).map(|(machine, disks)| Peer {
                machine,
                disks,
                ..Peer::default()
            }))
        };
        let runners = |then, now| {
            let room = |peer| (peer, Room::of(&Holding::default(), CheckpointId::default()));
            let mut rooms = peers(now).into_iter().map(room).collect();
            let runners = choose_runners(&peers(now), &peers(then), &vec![Default::default(); 3], &mut rooms);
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
    fn a_crowded_machine_runs_and_holds_nothing_and_each_share_keeps_its_copies() {
        let is_spared = |machine, shares: Vec<Keeping>| {
            let has_part =
                |it: &Keeping| it.holders.iter().chain([&it.runner]).any(|it| it.machine == machine);
            shares.iter().all(|it| it.holders.len() == 2 && !has_part(it))
        };
        assert!(is_spared(0, shares_within([0, 100, 100, 100], None)));
        assert!(is_spared(1, shares_within([100, 0, 100, 100], None)));
        assert!(is_spared(5, shares_within([100; 4], Some(0))));
    }

    #[test]
    fn a_machine_is_sent_no_more_than_it_has_to_spare() {
        for room in 1..8 {
            let shares = shares_within([100, room, 100, 100], Some(room));
            for machine in [1, 5] {
                let sent = shares.iter().filter(|it| it.lacking.iter().any(|it| it.machine == machine));
                assert!(sent.count() as u64 <= room, "{shares:?}");
            }
        }
    }

    #[test]
    fn a_machine_gives_up_copies_in_order_to_run_one_more_share_but_never_the_last() {
        let copies = Vec::from_iter(shares_after_a_loss(4, false).iter().map(|it| it.holders.len()));
        assert!(copies.iter().sum::<usize>() <= 4 * 7 && !copies.contains(&0), "{copies:?}");
    }
}
