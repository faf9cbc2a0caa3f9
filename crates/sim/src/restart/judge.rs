//! The promises of `--on-failure restart`, beyond those of the memory model.
//!
//! A checkpoint counts only when it is whole on all its machines, and holds just what had been written. Output that is
//! shown is never undone, and all of it comes once. Files are put back.
//! The job stops only if as many machines are lost as there are copies, and never while each share is on one that lives.
//! No sound machine is dropped for another's fault.

use super::files::Files;
use crate::World;
use crate::world::{Lineage, Moment};
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::restart::{CheckpointId, Incarnation, Manifest, Peer, Share, ShareId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Judge {
    copies: usize,
    /// Each attempt at a checkpoint that the job could still go back to, with the number of members that took it.
    moments: BTreeMap<CheckpointId, (Moment, usize)>,
    /// Their shares, with the members that have had them whole.
    shares: BTreeMap<ShareId, (Share, BTreeSet<Peer>)>,
    committed: BTreeSet<CheckpointId>,
    /// All that the program has printed, once a warden has committed its end.
    whole_output: Option<Lineage>,
    screen: Vec<u8>,
    /// Bytes that the user has been told may come twice, less those that have.
    may_repeat: u64,
    /// Whether the user has been told that, and whether any have.
    pub has_doubted: bool,
    pub has_repeated: bool,
    /// The members of the last incarnation to be launched, which had all its copies, and the machines lost since.
    holders: Vec<Peer>,
    lost: BTreeSet<u16>,
    /// The first incarnation since then that each of them was not in.
    left_out: BTreeMap<Peer, u32>,
    /// Its checkpoint and the fewest copies that a share of that has, if it has said that memory is short.
    shortfall: Option<(CheckpointId, usize)>,
    /// Whether a machine has been short of memory while the job ran, so that any share may have one copy.
    pub may_have_shed: bool,
    /// Until a job that resumes has been launched: how many disks had the latest commit, and all who have been members.
    resuming: Option<(usize, BTreeSet<Peer>)>,
    /// The latest interval in which the job has given up going back.
    pub barred_in: Option<CheckpointId>,
    /// For each fault of a machine or of the network, the machines that may be dropped for it.
    culprits: Vec<BTreeSet<u16>>,
}

/// Whether each worker's file has just the lines that it has printed.
fn are_printed(files: &Files, printed: &[[u8; 4]]) -> bool {
    let mut printed = printed.to_vec();
    printed.sort_by_key(|line| line[0]);
    files.values().flatten().eq(&printed)
}

impl Judge {
    pub fn new(copies: usize) -> Self {
        Self { copies, ..Self::default() }
    }

    /// How many checkpoints have been checked.
    pub fn checked(&self) -> u64 {
        self.committed.len() as u64
    }

    pub fn has_moment(&self, id: CheckpointId) -> bool {
        self.moments.contains_key(&id)
    }

    pub fn see_moment(&mut self, id: CheckpointId, moment: Moment, incarnation: &Incarnation) {
        // An attempt begins only when every member has taken the last commit.
        let last = self.committed.range(..id).rfind(|it| it.incarnation == id.incarnation).copied();
        let last = last.unwrap_or(incarnation.checkpoint);
        self.moments.retain(|&other, _| other == last);
        self.shares.retain(|other, _| other.0 == last);
        self.moments.insert(id, (moment, incarnation.members.len()));
    }

    /// A member has all of a share.
    pub fn see_share(&mut self, id: ShareId, share: &Share, holder: Peer) {
        let (first, holders) = self.shares.entry(id).or_insert_with(|| (share.clone(), BTreeSet::new()));
        assert!(first.pages == share.pages && first.processes == share.processes, "copies of {id:?} differ");
        holders.insert(holder);
    }

    /// A member has made a checkpoint its last.
    pub fn see_commit(&mut self, manifest: &Manifest, member: Peer, world: Option<&World>) {
        // It drops the one before, to which the others go back if it is left out before they hear of the commit.
        self.shares.range_mut(..(manifest.id, 0)).for_each(|(_, (_, holders))| _ = holders.remove(&member));
        if manifest.id == CheckpointId::default() || !self.committed.insert(manifest.id) {
            return;
        }
        if manifest.ending.is_some() {
            let world = world.expect("the program has run");
            self.whole_output = world.oracle().all_done().then(|| world.lineage().clone());
            return;
        }
        let (moment, members) = &self.moments[&manifest.id];
        let (mut pages, mut workers) = (BTreeMap::new(), Vec::new());
        for id in (0..manifest.savers.len()).map(|index| (manifest.id, index)) {
            let whole =
                self.shares.get(&id).filter(|(_, holders)| holders.len() >= self.copies.min(*members));
            let (share, _) =
                whole.unwrap_or_else(|| panic!("a checkpoint counts before {id:?} has its copies"));
            for (page, bytes) in share.of(None) {
                assert!(pages.insert(page, *bytes).is_none(), "{page:?} is in two shares");
            }
            workers.extend(share.processes.keys().copied());
        }
        workers.sort();
        assert!(
            workers.iter().copied().eq(moment.workers()),
            "a checkpoint has the processes of {workers:?}"
        );
        moment.unsent().for_each(|(page, diff)| diff.write_to(pages.entry(page).or_insert([0; PAGE_SIZE])));
        moment.oracle.check_checkpoint(&pages);
    }

    pub fn see_harm(&mut self, culprits: BTreeSet<u16>) {
        self.culprits.push(culprits);
    }

    pub fn is_unharmed(&self) -> bool {
        self.culprits.is_empty()
    }

    /// After several faults, the evidence may point to any machine.
    fn check_blame(&self, incarnation: &Incarnation) {
        let ([culprits], None) = (&self.culprits[..], &incarnation.obstacle) else { return };
        let Some(sound) = incarnation.silent.iter().find(|it| !culprits.contains(&it.machine)) else {
            return;
        };
        assert!(!culprits.is_empty(), "a machine is dropped for an outage of the whole network: {sound:?}");
        panic!("a sound machine is dropped in place of a bad one: {sound:?}, and not {culprits:?}");
    }

    /// The job has ended, since this incarnation lacks a part of its checkpoint. Every cut heals in time, so that part
    /// must have died.
    pub fn check_loss(&self, last: &Incarnation, lives: impl Fn(&Peer) -> bool) {
        let has_stayed = |peer: &Peer| self.left_out.get(peer).is_none_or(|&number| number == last.number);
        // The undo log grows while the job runs, so that of a machine which has once been left out is of no use.
        if self.resuming.is_some() || !self.holders.iter().any(|it| lives(it) && has_stayed(it)) {
            return;
        }
        let is_whole_on = |counts: &dyn Fn(&Peer) -> bool| {
            let mut shares = self.shares.iter().filter(|(id, _)| id.0 == last.checkpoint);
            shares.all(|(_, (_, holders))| holders.iter().any(|it| lives(it) && counts(it)))
        };
        assert!(!is_whole_on(&has_stayed), "a checkpoint is given up whose holders were only cut off");
        assert!(!is_whole_on(&|_| true), "a checkpoint is given up whose missing share a spare had");
    }

    /// A warden has learned of an incarnation.
    pub fn enter(&mut self, incarnation: &Incarnation) {
        self.check_blame(incarnation);
        if incarnation.number == 0 {
            // Machines that resume have their disks.
            self.holders
                .iter_mut()
                .for_each(|holder| *holder = incarnation.members[usize::from(holder.machine)]);
        }
        self.resuming.iter_mut().for_each(|(_, members)| members.extend(&incarnation.members));
        let lost = self.holders.iter().filter(|&&holder| incarnation.place_of(holder).is_none());
        for &holder in lost {
            self.lost.insert(holder.machine);
            self.left_out.entry(holder).or_insert(incarnation.number);
        }
    }

    /// An incarnation is launched. Gives the moment that it begins from, unless that is the job's start.
    pub fn go_back(&mut self, incarnation: &Incarnation, files: &Files) -> Option<Moment> {
        (self.holders, self.lost, self.whole_output) = (incarnation.members.clone(), BTreeSet::new(), None);
        (self.resuming, self.left_out) = Default::default();
        let id = incarnation.checkpoint;
        let moment = (id != CheckpointId::default()).then(|| {
            assert!(self.committed.contains(&id), "the job goes back to {id:?}, which was never committed");
            self.moments.get(&id).expect("the job goes back behind a checkpoint that all had").0.clone()
        });
        let printed = moment.as_ref().map_or(&[][..], |moment| &moment.lineage.printed);
        assert!(self.has_shown_only(printed), "output that has been shown is undone");
        assert!(are_printed(files, printed), "a file has not been put back");
        moment
    }

    /// The user has been told that an incarnation's checkpoint has fewer copies.
    pub fn allow_fewer_copies(&mut self, incarnation: &Incarnation) {
        let fewest = incarnation.shares.iter().map(|share| share.holders.len()).min();
        self.shortfall = fewest.map(|fewest| (incarnation.checkpoint, fewest));
    }

    pub fn allow_repeats(&mut self, bytes: u64) {
        (self.may_repeat, self.has_doubted) = (self.may_repeat + bytes, true);
    }

    /// How many bytes the user has seen.
    pub fn count_shown(&self) -> u64 {
        self.screen.len() as u64
    }

    /// The user sees these bytes, which are meant for this place in the job's output.
    pub fn show(&mut self, offset: u64, bytes: &[u8]) {
        let seen = self.screen.get(offset as usize..).expect("some output has been left out");
        let (again, new) = bytes.split_at(seen.len().min(bytes.len()));
        assert!(seen.starts_with(again), "output that has been shown is undone");
        self.may_repeat =
            self.may_repeat.checked_sub(again.len() as u64).expect("output comes twice without a warning");
        self.has_repeated |= !again.is_empty();
        self.screen.extend(new);
    }

    /// Whether each worker's lines on the screen are the first of those that it has printed.
    fn has_shown_only(&self, printed: &[[u8; 4]]) -> bool {
        let of =
            |lines: &[[u8; 4]], worker| Vec::from_iter(lines.iter().copied().filter(|it| it[0] == worker));
        let shown = self.screen.as_chunks().0;
        let workers = BTreeSet::from_iter(shown.iter().map(|line| line[0]));
        workers.into_iter().all(|worker| of(printed, worker).starts_with(&of(shown, worker)))
    }

    /// The job has ended well.
    pub fn check_success(&self, files: &Files) {
        let printed = &self.whole_output.as_ref().expect("the job ended well before its program did").printed;
        assert!(self.has_shown_only(printed), "the output is not the program's");
        assert_eq!(self.screen.len(), printed.as_flattened().len(), "some output was never shown");
        assert!(are_printed(files, printed), "the files are not the program's");
    }

    /// The job is resumed, and so many disks have its latest commit.
    pub fn resume(&mut self, disks: usize) {
        self.resuming = Some((disks, BTreeSet::new()));
    }

    /// Whether all the machines with those disks may have been lost before they could tell the others.
    pub fn may_fail_to_resume(&self, last: &Incarnation) -> bool {
        let is_lost = |peer: &&Peer| last.place_of(**peer).is_none();
        self.resuming
            .as_ref()
            .is_some_and(|(disks, members)| members.iter().filter(is_lost).count() >= *disks)
    }

    pub fn may_stop(&self) -> bool {
        let shortfall = self.shortfall.filter(|(id, _)| self.moments.contains_key(id));
        let copies = if self.may_have_shed { 1 } else { shortfall.map_or(self.copies, |it| it.1) };
        self.lost.len() >= copies.min(self.holders.len()).max(1)
    }
}
