//! Deposits: how a team keeps its seat in a job that outlives its workers.
//!
//! There, published bytes must be on two machines before anything that follows from them leaves their node. A meeting on a seat
//! sends nothing, so it leaves a *debt*. Each member has the node publish before it tells anybody anything, which pays that. But a
//! publication is many messages, and has the bytes of many steps. If the node died amid them, a survivor could find a counter
//! that says step 5, beside data of step 1. So all those bytes are first *deposited* with one other machine, the witness.
//!
//! Why it is safe. When any unlocked byte or release is about to leave a node with a debt, the node closes its seats, finds all that
//! their members have written, and sends its witness every diff that is in flight. No other message leaves until the witness has
//! them all. If the node dies before that, none of those bytes is ever seen. If it dies later, the witness replays them before it
//! has recovered, and so before the death is announced. A replay changes nothing that had arrived: it has the same stamps, and
//! the depositor holds the low watermark below them until the witness has dropped them. A new epoch makes the deposit anew.

use super::Agent;
use crate::NodeId;
use crate::context::Context;
use crate::types::job::Mode;
use crate::wire::{Deposit, Message, RequestId};
use lockclock_memory::{Block, EncodedDiff, Stamp};
use std::collections::BTreeMap;
use std::sync::Arc;

type Diffs = Vec<(Block, Arc<EncodedDiff>)>;

/// This node's latest deposit, until the homes have its bytes.
struct Own {
    witness: NodeId,
    through: RequestId,
    is_witnessed: bool,
}

/// What this node keeps for another.
#[derive(Default)]
struct Kept {
    arriving: Diffs,
    whole: Option<(u64, Diffs)>,
}

#[derive(Default)]
pub(crate) struct Deposits {
    /// How many this node has made, which is the number of the latest.
    made: u64,
    own: Option<Own>,
    /// The earliest stamp of each that its witness may still keep.
    undropped: BTreeMap<u64, (NodeId, Stamp)>,
    kept: BTreeMap<NodeId, Kept>,
    /// The messages that may leave while all others wait for the witness.
    pub express: Vec<(NodeId, Message)>,
}

impl Deposits {
    /// Whether only [`Self::express`] may leave the node.
    pub fn holds_outbox(&self) -> bool {
        planted::bug!(DepositOvertaken => return false);
        self.own.as_ref().is_some_and(|own| !own.is_witnessed)
    }

    pub fn oldest(&self) -> Option<Stamp> {
        self.undropped.values().map(|&(_, oldest)| oldest).min()
    }

    pub fn handle_message(&mut self, from: NodeId, message: Deposit) {
        match message {
            Deposit::Part(block, diff) => self.kept.entry(from).or_default().arriving.push((block, diff)),
            Deposit::End(number) => {
                let kept = self.kept.entry(from).or_default();
                kept.whole = Some((number, std::mem::take(&mut kept.arriving)));
                self.express.push((from, Message::Deposit(Deposit::Kept(number))));
            }
            Deposit::Kept(number) => {
                self.own.iter_mut().for_each(|own| own.is_witnessed |= number == self.made)
            }
            Deposit::Drop(number) => {
                self.kept.entry(from).or_default().whole.take_if(|&mut (kept, _)| kept <= number);
                self.express.push((from, Message::Deposit(Deposit::Dropped(number))));
            }
            Deposit::Dropped(number) => _ = self.undropped.remove(&number),
        }
    }

    /// This goes by the outbox, and so only once any deposit that replaces this one has been witnessed.
    fn drop_own(&mut self, cx: &mut Context) {
        if let Some(own) = self.own.take() {
            cx.send(own.witness, Message::Deposit(Deposit::Drop(self.made)));
        }
    }
}

/// If it shares a shard with this node, the job stops should both die.
fn choose_witness(cx: &Context) -> Option<NodeId> {
    let chains = cx.view.chains.iter().filter(|chain| chain.copies.iter().any(|copy| copy.node == cx.me));
    let mut nodes = chains.flat_map(|chain| &chain.copies).map(|copy| copy.node).chain(cx.view.nodes());
    nodes.find(|&node| cx.job.machine_of_node(node) != cx.job.machine_of_node(cx.me))
}

impl Agent {
    /// To be called last for each input, before any of its messages leaves the node. Tells whether it has sent any itself.
    pub fn advance_deposits(&mut self, cx: &mut Context) -> bool {
        let is_over = |own: &Own| own.is_witnessed && self.pages.in_flight.are_published(own.through);
        if self.deposits.own.as_ref().is_some_and(is_over) {
            self.deposits.drop_own(cx);
        }
        // No job outlives the node of its `main`.
        let has_main = |cx: &Context| {
            cx.job.mode == Mode::Threads && cx.job.first_workers().any(|(_, node)| node == cx.me)
        };
        if !std::mem::take(&mut cx.has_sent_bytes) || !self.seating.has_debt(&*cx.image) || has_main(cx) {
            return false;
        }
        let debtors = self.seating.collect_debts(&*cx.image);
        planted::bug!(DepositLacksTeam => let debtors = Vec::new());
        self.pages.publish_at_once(&debtors, cx);
        self.deposit(cx);
        true
    }

    fn deposit(&mut self, cx: &mut Context) {
        let (deposits, in_flight) = (&mut self.deposits, &self.pages.in_flight);
        deposits.drop_own(cx);
        let Some((witness, oldest)) = choose_witness(cx).zip(in_flight.oldest()) else { return };
        deposits.made += 1;
        cx.counters.deposits += 1;
        let parts = in_flight.diffs().map(|(block, diff)| Deposit::Part(block, diff.clone()));
        let messages = parts.chain([Deposit::End(deposits.made)]);
        deposits.express.extend(messages.map(|message| (witness, Message::Deposit(message))));
        deposits.undropped.insert(deposits.made, (witness, oldest));
        deposits.own = Some(Own { witness, through: in_flight.last(), is_witnessed: false });
    }

    /// Replays the deposits of the dead. This node's own witness may be among those.
    pub(super) fn enter_deposits(&mut self, cx: &mut Context) {
        let deposits = &mut self.deposits;
        deposits.undropped.retain(|_, (witness, _)| cx.view.has(*witness));
        deposits.express.retain(|&(to, _)| cx.view.has(to));
        for (dead, kept) in Vec::from_iter(deposits.kept.extract_if(.., |&node, _| !cx.view.has(node))) {
            planted::bug!(DepositNotReplayed => continue);
            for (block, diff) in kept.whole.into_iter().flat_map(|(_, diffs)| diffs) {
                self.pages.replay(dead, block, diff, cx);
            }
        }
        if self.deposits.own.is_some() {
            self.deposit(cx);
        }
    }
}
