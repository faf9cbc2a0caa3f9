//! What an incarnation is, and what the next should be, given what its machines hold.

use super::custody::{self, Holders, Keeping};
use super::{Changes, Intent, Manifest, Size};
use crate::WorkerId;
use crate::job::{Job, Mode};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat_n;

/// Restarts in a row that may go back to one checkpoint although no machine was lost that had not been before.
const MAX_FUTILE: u8 = 10;
/// So many of those are kept for when a bad link has steadied.
const LAST_TRIES: u8 = 3;

/// The [obstacle](Incarnation::obstacle) of a job that has nothing to go back to.
pub(super) const NO_CHECKPOINT: &str = "no machine has one";

/// One run of one machine's warden. It remembers nothing of any other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    /// Its place in the host list.
    pub machine: u16,
    /// Differs for each start.
    pub boot: u64,
    /// The same for wardens that see the same local disks.
    pub disks: u64,
    /// As [`Racks::of`](crate::racks::Racks::of) gives it.
    pub rack: u16,
}

/// Later checkpoints are greater. The default is the job's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckpointId {
    /// The incarnation in which it was taken.
    pub incarnation: u32,
    /// Counts that incarnation's attempts.
    pub attempt: u32,
    /// The [`Peer::boot`] of that incarnation's founder. Two jobs that resume from copies of one folder count alike.
    pub founder: u64,
}

/// A share of a checkpoint, by its number. That stays the same from one checkpoint to the next. The first has `main`.
pub type ShareId = (CheckpointId, usize);

/// What a member has, once it has stopped. A spare has only shares.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holding {
    /// The last checkpoint that it knows to be whole.
    pub checkpoint: Option<CheckpointId>,
    /// For each share of that, the machine that saved it.
    pub savers: std::sync::Arc<[Peer]>,
    /// A later one that it has been proposed. That counts only if some member knows it to be whole.
    pub proposal: Option<CheckpointId>,
    /// If it has read this from its disk: one more than the last incarnation that it was in.
    pub era: u32,
    /// If it has read its disk: the [origin](Incarnation::origin) of what is there, or why this job may not use that.
    pub origin: Option<Result<u64, String>>,
    /// How many records its undo log is good for. One from a disk that has been put back to an older copy may lack its end.
    pub records: usize,
    /// Whether it may lack the record of a change that has been made, since that did not [wait](super::Reach) for it.
    pub may_lack_records: bool,
    /// The shares of which it has a whole copy, with their sizes.
    pub shares: BTreeMap<ShareId, Size>,
    /// The bytes of memory that its machine has to spare beside those, if that is known.
    pub room: Option<u64>,
    /// Whether the job has written files on its machine's own disks.
    pub has_own_files: bool,
    /// What it wants, if it has stopped for no failure.
    pub intent: Option<Intent>,
    /// Whether the user has asked for this spare to be taken in.
    pub is_urged: bool,
}

impl Holding {
    /// Whether it has the manifest and the undo log of the checkpoint that the best informed member holds.
    pub(super) fn knows(&self, latest: &Self) -> bool {
        planted::bug!(ProposalIgnored if self.checkpoint != latest.checkpoint => return false);
        planted::bug!(ShortLogInherited if self.may_lack_records => return Self { may_lack_records: false, ..self.clone() }.knows(latest));
        latest.checkpoint.is_some()
            && !self.may_lack_records
            && self.era == latest.era
            && [self.checkpoint, self.proposal].contains(&latest.checkpoint)
    }
}

/// One attempt to run the job to its end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Incarnation {
    /// The first is 0.
    pub number: u32,
    /// The first runs `main`, and leads the checkpoints.
    pub members: Vec<Peer>,
    /// The warden that led the first incarnation, which names the job.
    pub founder: Peer,
    /// Names the job and all that resume it.
    pub origin: u64,
    /// Where it begins.
    pub checkpoint: CheckpointId,
    /// The members that know that checkpoint. The first tells the others.
    pub heirs: Vec<Peer>,
    /// Those whose disks have it with a shorter undo log. They keep that until they are told, in case the heirs are lost first.
    pub reserves: Vec<Peer>,
    /// One for each of its shares.
    pub shares: Vec<Keeping>,
    /// The members of the one before that were left out.
    pub silent: Vec<Peer>,
    /// How often each machine has been left out since the checkpoint was taken. It keeps its shares, if it lives.
    pub(super) drops: BTreeMap<Peer, usize>,
    /// The member whose links last seemed to be at fault.
    pub(super) suspect: Option<Peer>,
    /// What else went wrong in that one.
    pub cause: String,
    /// Why the job cannot go on after all.
    pub obstacle: Option<String>,
    /// If that is only the loss of some shares: which.
    pub(super) missing: Vec<usize>,
    /// Who has left or come in good order.
    pub changes: Changes,
    pub(super) futile: u8,
}

impl Incarnation {
    /// The first, on every machine that has started.
    pub fn first(members: Vec<Peer>) -> Self {
        let founder = members[0];
        Self { heirs: members.clone(), members, founder, origin: founder.boot, ..Self::default() }
    }

    /// The ordinary job that it is. Its saved writes need no second copy, since any failure ends it.
    pub fn job(&self, whole: &Job) -> Job {
        let mode = match whole.mode {
            // No rank starts by itself: the checkpoint says which are left, and where they run.
            Mode::Ranks(_) if !self.shares.is_empty() => Mode::Ranks(0),
            mode => mode,
        };
        Job {
            machines: self.members.len() as u16,
            copies: 1,
            mode,
            racks: Default::default(),
            ..whole.clone()
        }
    }

    /// The member that is to run a worker. One that the checkpoint does not have is dealt by its number, unless its creator
    /// names a place. So for such a thread this is a guess, which is made only if the members have changed.
    pub fn likely_runner(&self, worker: WorkerId, manifest: &Manifest, whole: &Job) -> Option<Peer> {
        if let Some(&share) = manifest.workers.get(&worker) {
            return self.shares.get(share).map(|it| it.runner);
        }
        let job = self.job(whole);
        let machine = job.machine_of(job.slot_of_place(job.place_of(worker)));
        let is_first = job.mode != Mode::Threads || worker == WorkerId(0);
        (is_first || self.has_lost()).then(|| self.members[usize::from(machine.0)])
    }

    /// The name of one of its attempts at a checkpoint. Its beginning counts as attempt 0.
    pub fn attempt(&self, attempt: u32) -> CheckpointId {
        CheckpointId { incarnation: self.number, attempt, founder: self.founder.boot }
    }

    /// Whether it begins at the start of a job that goes on from no other.
    pub fn is_afresh(&self) -> bool {
        self.checkpoint == CheckpointId::default() && self.origin == self.founder.boot
    }

    /// A member's place.
    pub fn place_of(&self, peer: Peer) -> Option<usize> {
        self.members.iter().position(|&member| member == peer)
    }

    /// Whether any machine has been left out since the checkpoint was taken. It may have shown that checkpoint's output.
    pub fn has_lost(&self) -> bool {
        !self.drops.is_empty()
    }

    /// Whether the job is about to stop for failures that point to a member which it could not drop.
    pub(super) fn is_among_last_tries(&self) -> bool {
        self.suspect.is_some() && self.futile >= MAX_FUTILE - LAST_TRIES
    }

    /// Whether the job has gone back to its checkpoint as often as it will without losing a machine.
    pub fn is_last_try(&self) -> bool {
        self.futile + 1 >= MAX_FUTILE
    }

    /// Whether so many are most of its members.
    pub fn is_majority(&self, count: usize) -> bool {
        2 * count > self.members.len()
    }

    /// Whether any so many of its members leave a majority, and a copy of each share.
    pub fn can_spare(&self, count: usize, copies: usize) -> bool {
        2 * count < self.members.len() && count < copies
    }

    /// For each share of the checkpoints that it takes, the members that hold it. The first is the one that saves it.
    ///
    /// The shares that it begins from go on, where they are. A member that runs none of those gets new ones.
    pub fn layout(&self, copies: usize) -> Vec<Vec<Peer>> {
        let (all, runners) = (
            Holders::new(&self.members, copies),
            BTreeSet::from_iter(self.shares.iter().map(|it| it.runner)),
        );
        let idle = self.members.iter().filter(|member| !runners.contains(member));
        let new =
            idle.flat_map(|&member| repeat_n((member, &[][..]), custody::shares_each(self.members.len())));
        let shares = self.shares.iter().map(|it| (it.runner, &it.holders[..])).chain(new);
        let holders = |(index, (runner, old)): (usize, (Peer, &[Peer]))| {
            let mut holders = vec![runner];
            // An old holder need be sent only what changes.
            for &peer in old {
                holders.extend((holders.len() < copies && all.is_apart(peer, &holders)).then_some(peer));
            }
            for must_be_apart in [true, false] {
                let mut others = all.for_share(runner, index);
                while holders.len() < copies
                    && let Some(peer) = others.next()
                {
                    let fits =
                        if must_be_apart { all.is_apart(peer, &holders) } else { !holders.contains(&peer) };
                    holders.extend(fits.then_some(peer));
                }
            }
            holders
        };
        shares.enumerate().map(holders).collect()
    }

    /// Whether some share of its checkpoint has fewer copies than it should, for lack of memory.
    pub fn lacks_copies(&self, copies: usize) -> bool {
        self.shares.iter().any(|share| share.holders.len() < copies.min(self.members.len()))
    }

    /// The next, on these machines. `latest` is what the best informed of a majority holds.
    pub(super) fn successor(&self, machines: &[(Peer, Holding)], latest: &Holding, copies: usize) -> Self {
        let checkpoint = latest.checkpoint;
        let (changes, machines) = Changes::after(self, machines, latest);
        let machines = &machines[..];
        let members: Vec<Peer> = machines.iter().map(|(peer, _)| *peer).collect();
        let silent = Vec::from_iter(
            self.members
                .iter()
                .copied()
                .filter(|it| !members.contains(it) && !changes.dismissed.contains(it)),
        );
        let mut drops = self.drops_since(latest);
        let is_futile = checkpoint == Some(self.checkpoint) && silent.iter().all(|it| drops.contains_key(it));
        silent.iter().for_each(|&peer| *drops.entry(peer).or_default() += 1);
        let knowing = || machines.iter().filter(|(_, has)| has.knows(latest));
        let longest = knowing().map(|(_, has)| has.records).max();
        let heirs: Vec<Peer> = knowing().filter(|it| Some(it.1.records) == longest).map(|it| it.0).collect();
        let reserves = knowing().map(|it| it.0).filter(|peer| !heirs.contains(peer)).collect();
        let checkpoint = checkpoint.unwrap_or_default();
        let shares = custody::deal(machines, checkpoint, &latest.savers, copies, &changes, latest.era > 0);
        // Files that no heritage goes with are not taken for this job's, and so forbid its start.
        let origin = self.common_origin(machines).map(|its| if latest.era == 0 { self.origin } else { its });
        let mut next = Self {
            number: latest.era.max(self.number + 1),
            founder: self.founder,
            origin: origin.clone().unwrap_or_default(),
            checkpoint,
            silent,
            drops,
            changes,
            futile: if is_futile { self.futile + 1 } else { 0 },
            ..Self::first(members)
        };
        match (heirs.is_empty(), shares) {
            _ if origin.is_err() => next.obstacle = origin.err(),
            _ if next.futile >= MAX_FUTILE => {
                next.obstacle = Some(format!("it has failed {MAX_FUTILE} times since its last checkpoint"));
            }
            (true, _) if checkpoint == CheckpointId::default() => next.obstacle = Some(NO_CHECKPOINT.into()),
            (false, Ok(shares)) => (next.heirs, next.reserves, next.shares) = (heirs, reserves, shares),
            (false, Err(missing)) if latest.era == 0 => {
                (next.heirs, next.reserves, next.missing) = (heirs, reserves, missing);
                next.obstacle = Some("every copy of a part of it is lost or damaged".into())
            }
            _ => next.obstacle = Some("every copy of a part of it is lost or damaged".into()),
        }
        let mains = next.shares.first().map(|share| share.runner);
        next.members.sort_by_key(|&member| Some(member) != mains);
        next
    }

    /// Its [`drops`](Self::drops), unless it has taken a checkpoint, of which those machines have nothing.
    pub(super) fn drops_since(&self, latest: &Holding) -> BTreeMap<Peer, usize> {
        let is_same = latest.checkpoint.is_none_or(|it| it == self.checkpoint);
        if is_same { self.drops.clone() } else { BTreeMap::new() }
    }

    /// That of the disks which these machines have read, if they have. It must be the same for all.
    fn common_origin(&self, machines: &[(Peer, Holding)]) -> Result<u64, String> {
        let mut jobs = BTreeMap::<u64, Vec<String>>::new();
        for (peer, has) in machines {
            if let Some(origin) = has.origin.clone().transpose()? {
                jobs.entry(origin).or_default().push(format!("machine-{}", peer.machine));
            }
        }
        if jobs.len() > 1 {
            let mut folders = Vec::from_iter(jobs.values().map(|it| it.join(", ")));
            folders.sort();
            return Err(format!(
                "the folders in --data are not all of one job: one has {}; move away those that are not to go on",
                folders.join("; another has ")
            ));
        }
        Ok(jobs.into_keys().next().unwrap_or(self.origin))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_lacks_the_end_of_the_undo_log_is_no_heir() {
        let peers = [0, 1, 2].map(|machine| Peer { machine, ..Peer::default() });
        let checkpoint = Some(CheckpointId { attempt: 1, ..CheckpointId::default() });
        let holding = |records| Holding { checkpoint, era: 1, records, ..Holding::default() };
        let machines = Vec::from_iter(peers.into_iter().zip([2, 5, 5].map(holding)));
        let next = Incarnation::first(peers.into()).successor(&machines, &holding(2), 2);
        assert_eq!(next.heirs, peers[1..]);
        assert_eq!(next.reserves, peers[..1]);
    }
}
