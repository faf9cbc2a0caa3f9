//! Counts the messages between nodes that lie one after another on a worker's critical path.
//!
//! Each input of a node has a [`Depth`], and so has all that the node does because of it. A message is one deeper than its cause, and a
//! worker is as deep as the deepest reply that it has had. So the count is that of a real chain of causes, and load does not stretch it
//! as it does a time. Where several inputs are awaited, only the last to come counts. The exceptions are a node's arrival at a
//! barrier and what its timer sends, which follow from its deepest worker, and the measurer's passing, which takes the deepest arrival.
//!
//! Nothing is counted, and nothing is sent for it, until a worker asks.

use super::Event;
use crate::types::call::Answer;
use crate::wire::request::{Done, Reply};
use crate::wire::{Depth, Message};
use crate::{NodeId, WorkerId};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct Hops {
    /// That of the input being handled.
    cause: Depth,
    workers: FxHashMap<WorkerId, Depth>,
    /// That of each peer's next message.
    announced: FxHashMap<NodeId, Depth>,
    /// The deepest that any of those has been, as of its latest request.
    deepest_worker: Depth,
    /// The deepest that any barrier's message has had.
    deepest_arrival: Depth,
    /// This node's worker that has last asked.
    measurer: Option<WorkerId>,
}

impl Hops {
    pub fn handle_announcement(&mut self, from: NodeId, depth: Depth) {
        self.announced.insert(from, depth);
    }

    pub fn handle_message(&mut self, from: NodeId, message: &Message) {
        self.cause = self.announced.remove(&from).unwrap_or_default();
        if matches!(message, Message::Mesh(..)) {
            self.deepest_arrival = self.deepest_arrival.max(self.cause);
        }
    }

    pub fn handle_request(&mut self, worker: WorkerId) {
        self.cause = self.workers.get(&worker).copied().unwrap_or_default();
        self.deepest_worker = self.deepest_worker.max(self.cause);
    }

    pub fn handle_tick(&mut self) {
        self.cause = self.deepest_worker;
    }

    pub fn handle_exit(&mut self, worker: WorkerId) {
        self.cause = self.workers.remove(&worker).unwrap_or_default();
    }

    /// The last arrival to be heard of may have set out before this measurement began.
    fn cause_at_barrier(&self) -> Depth {
        if self.cause.measurement < self.deepest_arrival.measurement {
            self.deepest_arrival
        } else {
            self.cause
        }
    }

    /// What must go ahead of a message that is about to be sent.
    pub fn announcement(&self, message: &Message) -> Option<Message> {
        let Depth { measurement, hops } = if matches!(message, Message::Mesh(..)) {
            self.cause_at_barrier().max(self.deepest_worker)
        } else {
            self.cause
        };
        (measurement > 0).then(|| Message::Depth(Depth { measurement, hops: hops.saturating_add(1) }))
    }

    /// To be told of all that the node emits. Gives the hops to the job's end, if this is that and the measurer is here.
    pub fn note(&mut self, event: &Event) -> Option<u32> {
        let (worker, depth) = match event {
            _ if self.cause.max(self.deepest_arrival).measurement == 0 => return None,
            Event::Reply { worker, reply: Reply::Done(Done { outcome: Ok(Answer::Passed { .. }), .. }) } => {
                let is_measurer = self.measurer == Some(*worker);
                (
                    worker,
                    if is_measurer { self.cause.max(self.deepest_arrival) } else { self.cause_at_barrier() },
                )
            }
            Event::Reply { worker, .. } | Event::Start { worker, .. } => (worker, self.cause),
            Event::Ended(_) => return self.measurer.map(|_| self.cause.hops),
            _ => return None,
        };
        let known = self.workers.entry(*worker).or_default();
        *known = depth.max(*known);
        None
    }

    /// Gives the hops since the worker last asked, and begins a new measurement.
    pub fn measure(&mut self, worker: WorkerId) -> u32 {
        let Depth { measurement, hops } = self.workers.get(&worker).copied().unwrap_or_default();
        self.cause = Depth { measurement: measurement.saturating_add(1), hops: 0 };
        self.measurer = Some(worker);
        hops
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MESSAGE: Message = Message::Interrupted(WorkerId(0));

    fn reply(worker: WorkerId) -> Event {
        Event::Reply { worker, reply: Reply::Done(Done::default()) }
    }

    fn deliver(from: &Hops, to: &mut Hops) {
        if let Some(Message::Depth(depth)) = from.announcement(&MESSAGE) {
            to.handle_announcement(NodeId(0), depth);
        }
        to.handle_message(NodeId(0), &MESSAGE);
    }

    #[test]
    fn a_round_trip_is_two_hops_whatever_else_its_nodes_have_done() {
        let (mut here, mut there, worker) = (Hops::default(), Hops::default(), WorkerId(0));
        here.handle_request(worker);
        assert_eq!(here.announcement(&MESSAGE), None);
        here.measure(worker);
        here.note(&reply(worker));
        for trips in [3, 1] {
            for _ in 0..trips {
                here.handle_request(worker);
                deliver(&here, &mut there);
                deliver(&there, &mut here);
                here.note(&reply(worker));
            }
            assert_eq!(here.measure(worker), 2 * trips);
            here.note(&reply(worker));
        }
    }
}
