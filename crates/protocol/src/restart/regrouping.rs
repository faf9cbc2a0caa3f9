//! Machines that leave and join in good order.
//!
//! The initiator takes a checkpoint after which no worker runs, and ends the incarnation with an [`Intent`] in its vote. All vote at
//! once, so nobody waits for a timeout, and the successor begins where the workers stand. One that leaves with the last copy of a
//! share stays for one more incarnation, which only copies that.
//!
//! Why it is safe. The successor is chosen from all the votes, as after a failure, and only then are the leavers taken out. They wait as
//! spares, with all that they held, until the workers run again. So if the job cannot go on without them, or with a newcomer, the
//! change is taken back, and that ends no job.
//!
//! The workers end with their incarnation, so their locks on files are free until their copies have them again. A change therefore
//! waits for a checkpoint without a lock that another program may be waiting for, and a few times for one without any.

use super::{CheckpointId, Holding, Incarnation, Peer, Record, Rest, State, UndoLog};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A job that resumes may lack one disk, which must not be the only one that is up to date.
const FEWEST_MEMBERS: usize = 2;
const TOO_FEW: &str = "a job keeps at least two machines";
/// How long a spare waits for others that come with it, if the failure timeout is no shorter.
const GATHERING: Duration = Duration::from_secs(1);
/// One that has been left out must be heard for so many failure timeouts, and twice as long after each further time.
const PROBATION_TIMEOUTS: u32 = 10;
const MAX_DOUBLINGS: u8 = 8;
/// How often a change waits for locks that nobody is known to want. Those that outlast this may be held for good, as HDF5's are.
const MAX_WAITS_FOR_LOCKS: u8 = 4;

/// What a member that has stopped wants of the successor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Intent {
    /// It is to be without some members, and with some spares.
    Regroup {
        /// The members.
        leavers: Vec<Peer>,
        /// The spares.
        invited: Vec<Peer>,
        /// Whether no worker has run since the checkpoint.
        is_lossless: bool,
    },
    /// The last such change is to be taken back, for this reason.
    Recall(String),
}

/// How an incarnation's members differ from earlier ones', but for failures.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Changes {
    /// Whether it begins where the workers stood.
    pub is_lossless: bool,
    /// The machines that have left and come since the workers last ran.
    pub left: Vec<Peer>,
    /// See there.
    pub joined: Vec<Peer>,
    /// The members that are here only to hand over what they hold.
    pub leaving: Vec<Peer>,
    /// The spares that are to go as soon as the workers run.
    pub dismissed: Vec<Peer>,
    /// The machines that may not leave or come after all, and why.
    pub refusal: Option<(Vec<Peer>, String)>,
    /// How often each machine's latest warden has been left out, or has been invited in vain.
    setbacks: BTreeMap<u16, (Peer, u8)>,
}

type Machines = Vec<(Peer, Holding)>;

impl Changes {
    /// Whether to take them back might remove an obstacle.
    pub fn can_be_recalled(&self) -> bool {
        self.refusal.is_none()
            && !(self.dismissed.is_empty() && self.leaving.is_empty() && self.joined.is_empty())
    }

    /// Whether machines have joined where the workers stood, and nothing else has happened.
    pub(super) fn only_adds(&self) -> bool {
        self.is_lossless && !self.joined.is_empty() && self.left.is_empty() && self.leaving.is_empty()
    }

    /// Those of the successor of `current`, and which of the `chosen` machines that has.
    pub(super) fn after(
        current: &Incarnation,
        chosen: &[(Peer, Holding)],
        latest: &Holding,
    ) -> (Self, Machines) {
        let (old, present) = (&current.changes, BTreeSet::from_iter(chosen.iter().map(|it| it.0)));
        let silent = Vec::from_iter(current.members.iter().copied().filter(|it| !present.contains(it)));
        let mut new = Self { setbacks: old.setbacks.clone(), ..Self::default() };
        let mut unwanted = BTreeSet::from_iter(old.dismissed.iter().chain(&old.leaving).copied());
        let mut recall = None;
        for intent in chosen.iter().filter_map(|it| it.1.intent.as_ref()) {
            match intent {
                Intent::Recall(why) => (recall, new.is_lossless) = (Some(why.clone()), old.is_lossless),
                Intent::Regroup { leavers, invited, is_lossless } => {
                    unwanted.extend(leavers);
                    new.is_lossless |= is_lossless;
                    invited.iter().filter(|it| !present.contains(it)).for_each(|&it| new.note_setback(it));
                }
            }
        }
        silent.iter().for_each(|&it| new.note_setback(it));
        new.is_lossless &= silent.is_empty();
        if let Some(why) = recall {
            new.refusal = Some((unwanted.iter().chain(&old.joined).copied().collect(), why));
            unwanted = old.joined.iter().copied().collect();
        }
        let (mut parting, mut machines): (Machines, Machines) =
            chosen.iter().cloned().partition(|it| unwanted.contains(&it.0));
        let is_too_few = machines.len() < FEWEST_MEMBERS;
        let needed = take_needed(&machines, &mut parting, latest);
        new.leaving = needed.iter().map(|it| it.0).collect();
        let is_stuck = silent.is_empty() && new.leaving.iter().any(|it| old.leaving.contains(it));
        if is_stuck || is_too_few && machines.len() < chosen.len() {
            let why = if is_stuck { "the other machines have too little memory" } else { TOO_FEW };
            (new.refusal, new.leaving) = (Some((unwanted.into_iter().collect(), why.into())), Vec::new());
            return (new, chosen.into());
        }
        new.dismissed = parting.iter().map(|it| it.0).collect();
        // No worker has run in an incarnation that has only handed shares over.
        if !old.leaving.is_empty() && new.refusal.is_none() {
            (new.left, new.joined) = (old.left.clone(), old.joined.clone());
            // One that has not been heard may not know yet that it is to go.
            new.dismissed.extend(old.dismissed.iter().filter(|it| !present.contains(it)));
        }
        let members = BTreeSet::from_iter(&current.members);
        new.left.extend(new.dismissed.iter().filter(|it| new.refusal.is_none() && members.contains(it)));
        if silent.is_empty() && latest.era == 0 && new.refusal.is_none() {
            new.joined.extend(machines.iter().map(|it| it.0).filter(|it| !members.contains(it)));
        }
        machines.extend(needed.into_iter().map(|(peer, has)| (peer, Holding { room: Some(0), ..has })));
        (new, machines)
    }

    fn note_setback(&mut self, peer: Peer) {
        self.setbacks.insert(peer.machine, (peer, MAX_DOUBLINGS.min(self.setbacks_of(peer) + 1)));
    }

    fn setbacks_of(&self, peer: Peer) -> u8 {
        self.setbacks.get(&peer.machine).filter(|it| it.0 == peer).map_or(0, |it| it.1)
    }

    /// How long a spare must have been heard before the job stops to take it in. One whose link comes and goes would fail it each time.
    fn probation(&self, spare: Peer, is_urged: bool, timeout: Duration) -> Duration {
        match self.setbacks_of(spare) {
            count @ 1.. if !is_urged => timeout.saturating_mul(PROBATION_TIMEOUTS << (count - 1)),
            count => GATHERING.min(timeout) * (1 << count),
        }
    }
}

/// Takes those of the `parting` that have something of the `latest` checkpoint which the `staying` lack.
fn take_needed(staying: &[(Peer, Holding)], parting: &mut Machines, latest: &Holding) -> Machines {
    planted::bug!(LeaverTakesLastCopy => return Vec::new());
    let parts = |has: &Holding| {
        let shares = has.shares.keys().filter(|id| Some(id.0) == latest.checkpoint).map(|id| Some(id.1));
        Vec::from_iter(shares.chain(has.knows(latest).then_some(None)))
    };
    let mut kept = BTreeSet::from_iter(staying.iter().flat_map(|it| parts(&it.1)));
    parting
        .extract_if(.., |it| parts(&it.1).into_iter().filter(|&part| kept.insert(part)).count() > 0)
        .collect()
}

/// At the initiator: what calls for a change.
#[derive(Default)]
pub(super) struct Calls {
    pub leavers: BTreeSet<Peer>,
    /// The spares that are heard, each with since when, and whether any has waited long enough.
    spares: BTreeMap<Peer, Duration>,
    is_any_ripe: bool,
    looked: Duration,
    /// Something has been in the way of the checkpoint, so no other is tried before this time.
    pub not_before: Duration,
    /// The longest that a leaver waits for that. It grows with each attempt.
    pub haste: Duration,
    waits_for_locks: u8,
}

/// Why a change cannot go on from a checkpoint that is whole.
#[derive(Debug, PartialEq)]
pub(super) enum Locked {
    /// A worker may be in a short section.
    Perhaps,
    /// Another program would get into its section on this file.
    Contended(std::ffi::OsString),
}

impl Calls {
    /// Takes the checkpoint that was made for a change, and says whether the workers must go on as they are.
    pub fn handle_checkpoint(&mut self, log: &UndoLog, checkpoint: CheckpointId) -> Option<Locked> {
        for record in log.records_after(checkpoint) {
            if let Record::Contended(path) = record {
                return Some(Locked::Contended(path.clone()));
            }
        }
        log.held_at(checkpoint).next().filter(|_| self.waits_for_locks < MAX_WAITS_FOR_LOCKS)?;
        self.waits_for_locks += 1;
        Some(Locked::Perhaps)
    }
}

impl State {
    /// At the initiator: whether the members are to change now.
    pub(super) fn is_regrouping_due(&mut self, timeout: Duration, now: Duration) -> bool {
        let (calls, changes) =
            (&mut self.run.calls, &self.run.incarnation.as_ref().expect("it has one").changes);
        if now >= calls.looked + GATHERING.min(timeout) / 10 {
            let mut spares = self.agreement.spares(now);
            planted::bug!(SpareLeftWaiting => spares.clear());
            spares.retain(|it| !changes.dismissed.contains(&it.0));
            let since = |spare| calls.spares.get(&spare).copied().unwrap_or(now);
            calls.is_any_ripe = spares
                .iter()
                .any(|&(it, has)| now - since(it) >= changes.probation(it, has.is_urged, timeout));
            (calls.spares, calls.looked) = (spares.iter().map(|it| (it.0, since(it.0))).collect(), now);
        }
        now >= calls.not_before && (calls.is_any_ripe || !calls.leavers.is_empty())
    }

    /// At the initiator: ends the incarnation, for the changes that are called for.
    pub(super) fn regroup(&mut self, is_lossless: bool, cause: String) {
        let Calls { leavers, spares, .. } = std::mem::take(&mut self.run.calls);
        let (leavers, invited) = (leavers.into_iter().collect(), spares.into_keys().collect());
        self.end_with(Intent::Regroup { leavers, invited, is_lossless }, cause);
    }

    /// Has the job go back to its last checkpoint without this machine, whose workers cannot be saved any more.
    pub fn leave_at_once(&mut self, cause: String) {
        self.part_with(vec![self.me], false, cause);
    }

    /// Ends the incarnation, so that the next is without these members.
    pub(super) fn part_with(&mut self, leavers: Vec<Peer>, is_lossless: bool, cause: String) {
        self.end_with(Intent::Regroup { leavers, invited: Vec::new(), is_lossless }, cause);
    }

    /// Ends this member's part in its incarnation, unless that is over.
    pub(super) fn end_with(&mut self, intent: Intent, cause: String) {
        if let Some(incarnation) = self.run.incarnation.clone().filter(|it| self.works_for(it)) {
            self.run.intent = Some(intent);
            self.fail(incarnation.number, cause);
        }
    }

    /// Why a member cannot leave, as far as is known beforehand.
    pub(super) fn objection_to_leaving(&self, member: Peer, has_head: bool) -> Option<&'static str> {
        let current = self.run.incarnation.as_ref()?;
        if !has_head && member == current.founder && *self.input.rest() == Rest::Awaited {
            return Some("the job's standard input comes through that machine, and has not ended");
        }
        (current.members.len() <= FEWEST_MEMBERS).then_some(TOO_FEW)
    }

    /// The incarnation whose workers are known to run, unless a later one has been chosen.
    fn running(&self) -> Option<&Incarnation> {
        self.run.incarnation.as_deref().filter(|it| self.agreement.running() == Some(it.number))
    }

    /// Why a change of this machine has been taken back since that incarnation, if it has.
    fn refusal_of(&self, machine: u16, asked_in: Option<u32>) -> Option<String> {
        let (peers, why) =
            self.running().filter(|it| Some(it.number) > asked_in)?.changes.refusal.as_ref()?;
        peers.iter().any(|it| it.machine == machine).then(|| why.clone())
    }

    /// How the draining of a machine stands, which was `asked_in` some incarnation. This warden goes, if it is that machine's.
    pub fn poll_drain(&mut self, machine: u16, asked_in: Option<u32>, has_head: bool) -> Draining {
        let Some(current) = self.run.incarnation.clone() else { return Draining::Waits };
        let Some(&member) = current.members.iter().find(|it| it.machine == machine) else {
            self.is_dismissed |= machine == self.me.machine;
            return if self.running().is_some() { Draining::Done } else { Draining::Waits };
        };
        let objection = || self.objection_to_leaving(member, has_head).filter(|_| self.running().is_some());
        match self.refusal_of(machine, asked_in).or_else(|| objection().map(String::from)) {
            Some(why) => Draining::Refused(why),
            None if current.place_of(self.me).is_some() => Draining::Asks(member),
            None if self.is_dismissed => Draining::Waits,
            None => Draining::Refused("this machine is only a spare; ask on another".into()),
        }
    }

    /// Has this spare taken in without probation. Gives the outcome, once there is one.
    pub fn poll_join(&mut self, asked_in: Option<u32>) -> Option<Result<(), String>> {
        if !std::mem::replace(&mut self.is_urged, true) {
            self.offer_if_spare();
        }
        let is_member = || self.running()?.place_of(self.me).map(|_| Ok(()));
        let outcome = is_member().or_else(|| self.refusal_of(self.me.machine, asked_in).map(Err));
        self.is_urged = outcome.is_none();
        outcome
    }

    /// Gives that up, so that this spare's next try has its probation.
    pub fn withdraw_join(&mut self) {
        self.is_urged = false;
    }

    /// Whether this warden has left the job in good order, and is no longer needed.
    pub fn may_go(&self) -> bool {
        self.is_dismissed && self.running().is_some()
    }
}

/// See [`State::poll_drain`].
#[derive(Debug, PartialEq)]
pub enum Draining {
    /// The initiator is to be sent a [`Note::Drain`](super::Note::Drain) for this member, if it has had none.
    Asks(Peer),
    /// Nothing is to be done just now.
    Waits,
    /// The workers run without it.
    Done,
    /// It stays, for this reason.
    Refused(String),
}
