//! Chain replication of each shard's log, and the filling of new copies.
//!
//! Why it is safe. A change flows from the primary to the last copy, which confirms it, and every copy
//! applies a change only when it is confirmed. So a store holds nothing that one crash can take back, and
//! each copy's log is a prefix of the one before. Copies keep their order through every epoch, so a new
//! primary has all that the others have, and each copy need only send its unconfirmed changes on again.

mod durable;

use crate::context::Context;
use crate::disk::{Entry, Record};

use crate::registry::Registry;
use crate::store::{Effect, Key, LockState, Store};
use crate::wire::{Message, Op, RequestId, Seq, ToCopy, ToLockUser};
use crate::{LockId, NodeId, ShardId};
use std::collections::{BTreeMap, VecDeque};
use tracing::debug;

/// What the primary does when a change is confirmed. It is dropped with its epoch.
pub(crate) enum Then {
    /// With the sender of a write. A write-back has no number of its own.
    Acknowledge(NodeId, RequestId),
    /// With the answer to a claim, unless the pages have moved.
    Owned(RequestId, Option<crate::wire::Claimed>),
    WriteBack,
    Recover,
}

/// When the messages that follow from a change leave.
#[derive(Clone, Copy, PartialEq)]
enum Pace {
    AtOnce,
    WithCompany,
}

/// A confirmed change that has just been applied at its primary.
pub(crate) struct Applied {
    pub shard: ShardId,
    pub op: Op,
    pub effect: Effect,
    pub then: Option<Then>,
}

#[derive(Default)]
struct Replica {
    store: Store,
    /// The changes after `applied`.
    log: VecDeque<(Op, Option<Then>)>,
    applied: Seq,
    confirmed: Seq,
    whole: bool,
    /// What the next copy has yet to be sent, while this one fills it.
    unsent: Vec<Key>,
    synced: durable::Synced,
    /// With `--data`, once the copy is seeded: the last change in the node's log.
    recorded: Option<Seq>,
}

impl Replica {
    fn received(&self) -> Seq {
        Seq(self.applied.0 + self.log.len() as u64)
    }
}

/// This node's place in a chain.
struct Place {
    before: Option<NodeId>,
    after: Option<crate::types::view::Copy>,
    filled: bool,
}

fn place(shard: ShardId, cx: &Context) -> Option<Place> {
    let copies = &cx.view.chain(shard).copies;
    let index = copies.iter().position(|copy| copy.node == cx.me)?;
    let before = index.checked_sub(1).map(|before| copies[before].node);
    Some(Place { before, after: copies.get(index + 1).copied(), filled: copies[index].filled })
}

/// Nothing is confirmed that is on one machine only, unless the job asks for no more.
fn has_enough_copies(shard: ShardId, cx: &Context) -> bool {
    cx.view.chain(shard).copies.len() >= usize::from(cx.job.chain_length().min(2))
}

/// At a new copy, which has taken in some pieces.
fn acknowledge_pieces(shard: ShardId, last: bool, cx: &mut Context) {
    if last {
        debug!(shard = shard.0, "this node's new copy is filled");
        cx.report_filled(shard);
    } else if let Some(before) = place(shard, cx).and_then(|place| place.before) {
        cx.send(before, Message::Copy(shard, ToCopy::More));
    }
}

/// The copies that this node keeps.
#[derive(Default)]
pub(crate) struct Chains {
    replicas: Vec<Option<Box<Replica>>>,
    /// Shards with changes that are confirmed and not yet applied.
    ripe: Vec<ShardId>,
    /// Shards whose other copies have not been told how far the log is confirmed, and by how many changes.
    untold: BTreeMap<ShardId, u32>,
    ticks: usize,
}

impl Chains {
    pub fn new(cx: &Context) -> Self {
        let replica = |shard| {
            let mut replica = Box::new(Replica { whole: place(shard, cx)?.filled, ..Replica::default() });
            if shard == ShardId::REGISTRY {
                replica.store.registry = Registry::new(&cx.job);
            }
            Some(replica)
        };
        Self { replicas: cx.view.shards().map(replica).collect(), ..Self::default() }
    }

    fn replica(&self, shard: ShardId) -> &Replica {
        self.replicas[usize::from(shard.0)].as_ref().expect("this node keeps the shard")
    }

    fn replica_mut(&mut self, shard: ShardId) -> &mut Replica {
        self.replicas[usize::from(shard.0)].as_mut().expect("this node keeps the shard")
    }

    pub fn store(&self, shard: ShardId) -> &Store {
        &self.replica(shard).store
    }

    pub fn registry(&self) -> &Registry {
        &self.store(ShardId::REGISTRY).registry
    }

    pub fn lock_state(&self, lock: LockId, cx: &Context) -> &LockState {
        self.store(cx.view.shard_of_lock(lock)).lock_state(lock)
    }

    pub fn store_mut(&mut self, shard: ShardId) -> &mut Store {
        &mut self.replica_mut(shard).store
    }

    /// The changes that are logged and not yet applied.
    pub fn unconfirmed(&self, shard: ShardId) -> impl DoubleEndedIterator<Item = &Op> {
        self.replica(shard).log.iter().map(|(op, _)| op)
    }

    pub fn enter(&mut self, cx: &mut Context) {
        self.untold.clear();
        for shard in cx.view.shards() {
            let replica = &mut self.replicas[usize::from(shard.0)];
            match place(shard, cx) {
                None => *replica = None,
                Some(Place { filled: false, .. }) => *replica = Some(Box::default()),
                Some(_) => {
                    let replica =
                        replica.as_mut().filter(|replica| replica.whole).expect("a filled copy is whole");
                    replica.log.iter_mut().for_each(|(_, then)| *then = None);
                    self.resume(shard, cx);
                    self.begin_filling(shard, cx);
                }
            }
        }
        self.record_view(cx);
    }

    /// Starts the log flowing to the next copy.
    fn resume(&mut self, shard: ShardId, cx: &mut Context) {
        let Some(next) = place(shard, cx).and_then(|place| place.after) else { return };
        let replica = self.replica(shard);
        debug!(shard = shard.0, next = next.node.0, unconfirmed = replica.log.len(), "resuming a chain");
        if !next.filled {
            let seed = ToCopy::Seed(replica.applied, Box::new(replica.store.registry.clone()));
            cx.send(next.node, Message::Copy(shard, seed));
        }
        for (seq, (op, _)) in (replica.applied.0 + 1..).zip(&replica.log) {
            cx.send(next.node, Message::Copy(shard, ToCopy::Append(Seq(seq), op.clone())));
        }
    }

    /// Logs a change, and sends it down the chain.
    pub fn append(&mut self, shard: ShardId, op: Op, then: Option<Then>, cx: &mut Context) {
        self.log(shard, op, then, Pace::AtOnce, cx);
    }

    /// The same for releases that nobody waits for. Any later change takes them along.
    pub fn deposit(&mut self, shard: ShardId, op: Op, cx: &mut Context) {
        self.log(shard, op, None, Pace::WithCompany, cx);
    }

    fn log(&mut self, shard: ShardId, op: Op, then: Option<Then>, pace: Pace, cx: &mut Context) {
        let seq = Seq(self.replica(shard).received().0 + 1);
        if let Some(next) = place(shard, cx).and_then(|place| place.after) {
            let message = if pace == Pace::AtOnce { ToCopy::Append } else { ToCopy::Deposit };
            cx.send(next.node, Message::Copy(shard, message(seq, op.clone())));
        } else if cx.log_writer.is_none() && has_enough_copies(shard, cx) {
            self.confirm(shard, seq, &op, pace, cx);
        }
        self.replica_mut(shard).log.push_back((op, then));
        self.record_change(shard, cx);
    }

    /// At the last copy. A releaser hears at once; the primary can usually wait.
    fn confirm(&mut self, shard: ShardId, seq: Seq, op: &Op, pace: Pace, cx: &mut Context) {
        self.replica_mut(shard).confirmed = seq;
        self.ripe.push(shard);
        if let Op::Save(lock, release_batch, releaser) = op {
            let message = if pace == Pace::AtOnce { ToLockUser::Saved } else { ToLockUser::Deposited };
            cx.tell_lock_user(*releaser, *lock, message(release_batch.through));
        }
        if op.is_urgent() {
            self.tell_confirmed(shard, cx);
        } else {
            *self.untold.entry(shard).or_default() += 1;
        }
    }

    /// The last copy tells each of the others.
    fn tell_confirmed(&mut self, shard: ShardId, cx: &mut Context) {
        self.untold.remove(&shard);
        for index in 0..cx.view.chain(shard).copies.len() - 1 {
            let confirmed = Message::Copy(shard, ToCopy::Confirmed(self.replica(shard).confirmed));
            cx.send(cx.view.chain(shard).copies[index].node, confirmed);
        }
    }

    /// Makes sure that the primary soon hears of all that is logged.
    pub fn hurry(&mut self, shard: ShardId, cx: &mut Context) {
        if self.unconfirmed(shard).next_back().is_some_and(|last| !last.is_urgent()) {
            self.append(shard, Op::Mark, None, cx);
        }
    }

    pub fn wants_tick(&self) -> bool {
        !self.untold.is_empty()
    }

    pub fn handle_tick(&mut self, cx: &mut Context) {
        self.ticks += 1;
        let is_time = self.ticks.is_multiple_of(cx.view.members.len().div_ceil(cx.job.limits.nodes_per_tick));
        let due = self.untold.iter().filter(|&(_, &saves)| is_time || saves >= cx.job.limits.untold_saves);
        for shard in Vec::from_iter(due.map(|(&shard, _)| shard)) {
            self.tell_confirmed(shard, cx);
        }
    }

    /// A log has no gaps, and a copy is seeded once, before anything else.
    pub fn expects(&self, shard: ShardId, message: &ToCopy) -> bool {
        let replica = self.replica(shard);
        match *message {
            ToCopy::Append(seq, _) | ToCopy::Deposit(seq, _) => seq.0 <= replica.received().0 + 1,
            ToCopy::Seed(..) => replica.received() == Seq(0) && !replica.whole,
            ToCopy::Fill { .. } => !replica.whole,
            // A confirmation takes a shorter way than the log, and may reach a new copy first.
            ToCopy::Confirmed(_) | ToCopy::More | ToCopy::Synced(_) => true,
        }
    }

    pub fn handle_message(&mut self, shard: ShardId, message: ToCopy, cx: &mut Context) {
        let replica = self.replica_mut(shard);
        let pace = if matches!(message, ToCopy::Deposit(..)) { Pace::WithCompany } else { Pace::AtOnce };
        match message {
            ToCopy::Append(seq, _) | ToCopy::Deposit(seq, _) if seq <= replica.received() => {}
            ToCopy::Append(seq, op) | ToCopy::Deposit(seq, op) => {
                assert_eq!(seq.0, replica.received().0 + 1, "a log has no gaps");
                self.log(shard, op, None, pace, cx);
                self.ripe.push(shard);
            }
            ToCopy::Confirmed(seq) => {
                replica.confirmed = replica.confirmed.max(seq);
                self.ripe.push(shard);
            }
            ToCopy::Seed(seq, registry) => {
                if let Some(log_writer) = &mut cx.log_writer {
                    log_writer.write(Record::Copy(shard, Entry::Seed(seq, registry.clone())));
                    replica.recorded = Some(seq);
                }
                (replica.applied, replica.store.registry) = (seq, *registry);
                self.resume(shard, cx);
            }
            ToCopy::Fill { pieces, last } => {
                pieces.iter().for_each(|piece| replica.store.absorb(piece));
                replica.whole = last;
                match &mut cx.log_writer {
                    Some(log_writer) => log_writer.absorb(shard, pieces, last),
                    None => acknowledge_pieces(shard, last, cx),
                }
                if last {
                    self.begin_filling(shard, cx);
                }
            }
            ToCopy::More => self.send_pieces(shard, cx),
            ToCopy::Synced(seq) => self.handle_synced_before(shard, seq, cx),
        }
    }

    fn begin_filling(&mut self, shard: ShardId, cx: &mut Context) {
        if place(shard, cx).and_then(|place| place.after).is_some_and(|next| !next.filled) {
            self.replica_mut(shard).unsent = self.store(shard).keys();
            planted::bug!(EmptyNodeServes => self.replica_mut(shard).unsent.clear());
            debug!(shard = shard.0, keys = self.replica(shard).unsent.len(), "filling the next copy");
            self.send_pieces(shard, cx);
        }
    }

    fn send_pieces(&mut self, shard: ShardId, cx: &mut Context) {
        let next = place(shard, cx).and_then(|place| place.after).expect("a copy is being filled");
        let replica = self.replica_mut(shard);
        let (pieces, _) =
            replica.store.pieces(std::iter::from_fn(|| replica.unsent.pop()), cx.job.limits.fill_bytes);
        cx.send(next.node, Message::Copy(shard, ToCopy::Fill { pieces, last: replica.unsent.is_empty() }));
    }

    /// Applies confirmed changes, as far as the next one that this node must act on as primary.
    pub fn poll_applied(&mut self, cx: &Context) -> Option<Applied> {
        while let Some(&shard) = self.ripe.last() {
            let replica = self.replica_mut(shard);
            let next = if replica.applied < replica.confirmed { replica.log.pop_front() } else { None };
            let Some((op, then)) = next else {
                self.ripe.pop();
                continue;
            };
            replica.applied.0 += 1;
            let effect = replica.store.apply(replica.applied, &op, replica.whole, &cx.job);
            if cx.is_primary(shard) {
                return Some(Applied { shard, op, effect, then });
            }
        }
        None
    }
}
