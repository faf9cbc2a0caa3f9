//! What a broken node can do to another: forge messages, or change, repeat, lose and misdirect real ones.
//!
//! Three engines run a small program, and the input says what happens to their messages. An engine may refuse a
//! message, and its job may hang or go wrong, but it must not crash.

use crate::{job, pieces};
use lockclock_memory::{Address, Changes, Image, PageDiff, Stamp};
use lockclock_protocol::call::{Access, Barrier, Question};
use lockclock_protocol::job::{Exit, Job, Mode};
use lockclock_protocol::node::Event;
use lockclock_protocol::node::engine::Engine;
use lockclock_protocol::request::{Reply, Request, Unlocked, Within, WriteBack};
use lockclock_protocol::types::view::{Copy, View};
use lockclock_protocol::wire::{Message, PeerError};
use lockclock_protocol::{CondId, Epoch, Limits, LockId, NodeId, WorkerId};
use lockclock_sim::SharedImage;
use std::collections::{BTreeMap, VecDeque};

const NODES: u8 = 3;
const WORKERS: u8 = 4;

/// The first byte chooses the limits. Each piece is then a byte for the mischief, and its details.
pub fn peers(input: &[u8]) -> Vec<PeerError> {
    let Some((&first, input)) = input.split_first() else { return Vec::new() };
    let mut cluster = Cluster::new(if first % 2 == 0 { Limits::SHRUNK } else { Limits::USUAL });
    for piece in pieces(input) {
        let [mischief, detail, rest @ ..] = piece else { continue };
        let node = NodeId((detail % NODES).into());
        match mischief % 12 {
            0 => cluster.forge(node, NodeId((detail / NODES % NODES).into()), rest),
            1 => cluster.change(|bytes| overwrite(bytes, (*detail).into(), rest)),
            2 => cluster.change(|bytes| replace_byte(bytes, (*detail).into(), rest)),
            3 => cluster.flying.extend(cluster.flying.front().cloned()),
            4 => drop(cluster.flying.pop_front()),
            5 => cluster.flying.iter_mut().take(1).for_each(|(_, to, _)| *to = node),
            6 => cluster.drop_node(node),
            7 => cluster.kill(WorkerId((detail % WORKERS).into())),
            _ => cluster.run((*detail).into()),
        }
    }
    cluster.run(100);
    cluster.refusals
}

fn overwrite(bytes: &mut [u8], at: usize, with: &[u8]) {
    let at = at % bytes.len();
    bytes[at..].iter_mut().zip(with).for_each(|(byte, new)| *byte = *new);
}

/// Numbers are varints, so this is how a small one becomes huge.
fn replace_byte(bytes: &mut Vec<u8>, at: usize, with: &[u8]) {
    let at = at % bytes.len();
    bytes.splice(at..=at, with.iter().copied());
}

struct Cluster {
    view: View,
    engines: BTreeMap<NodeId, Engine>,
    images: BTreeMap<NodeId, SharedImage>,
    /// Messages on their way, each with its sender and its receiver.
    flying: VecDeque<(NodeId, NodeId, Message)>,
    /// The requests that each worker has made.
    progress: BTreeMap<WorkerId, u64>,
    refusals: Vec<PeerError>,
}

impl Cluster {
    fn new(limits: Limits) -> Self {
        let job = Job { machines: NODES.into(), limits, ..job(Mode::Ranks(WORKERS.into())) };
        let view = View::first(&job);
        let images: BTreeMap<_, _> = view.nodes().map(|node| (node, SharedImage::default())).collect();
        let engines = images
            .iter()
            .map(|(&node, image)| {
                (node, Engine::new(node, job.clone(), view.clone(), Box::new(image.clone()), None))
            })
            .collect();
        let (flying, progress, refusals) = Default::default();
        Self { view, engines, images, flying, progress, refusals }
    }

    /// Delivers so many messages, with a tick whenever none is on its way.
    fn run(&mut self, messages: usize) {
        for _ in 0..messages {
            self.collect_outputs();
            match self.flying.pop_front() {
                Some((from, to, message)) => self.deliver(from, to, message),
                None => self.engines.values_mut().for_each(Engine::handle_tick),
            }
        }
        self.collect_outputs();
    }

    fn deliver(&mut self, from: NodeId, to: NodeId, message: Message) {
        if let Some(engine) = self.engines.get_mut(&to).filter(|_| from != to) {
            engine.handle_message(from, message);
        }
    }

    /// Each worker makes its next request as soon as the last is answered, up to a limit: a lone one never waits.
    fn collect_outputs(&mut self) {
        for (&from, engine) in &mut self.engines {
            for _ in 0..100 {
                self.flying.extend(engine.outbox().drain(..).map(|(to, message)| (from, to, message)));
                match engine.poll_event() {
                    Some(Event::Start { worker, .. } | Event::Reply { worker, reply: Reply::Done(_) }) => {
                        let step = self.progress.entry(worker).or_default();
                        self.images[&from].clone().store(
                            address(*step % 3).page(),
                            &PageDiff::written(0, &[*step as u8], Stamp::ZERO),
                        );
                        engine.handle_request(worker, program(worker, *step));
                        *step += 1;
                    }
                    Some(Event::Refused(error)) => self.refusals.push(error),
                    Some(_) => {}
                    None => break,
                }
            }
        }
    }

    fn forge(&mut self, from: NodeId, to: NodeId, bytes: &[u8]) {
        if let Ok(message) = postcard::from_bytes(bytes) {
            self.deliver(from, to, message);
        }
    }

    /// Changes the encoding of the next message.
    fn change(&mut self, change: impl FnOnce(&mut Vec<u8>)) {
        let Some((from, to, message)) = self.flying.pop_front() else { return };
        let mut bytes = postcard::to_stdvec(&message).unwrap();
        change(&mut bytes);
        self.forge(from, to, &bytes);
    }

    fn kill(&mut self, worker: WorkerId) {
        self.engines.values_mut().for_each(|engine| engine.handle_exit(worker, Exit::Signal(9)));
    }

    /// Starts a second epoch without a node. Its copies are made again on the other two.
    fn drop_node(&mut self, lost: NodeId) {
        if self.view.epoch != Epoch::FIRST {
            return;
        }
        let View { epoch, members, chains, .. } = &mut self.view;
        epoch.0 += 1;
        members.retain(|member| member.id != lost);
        for chain in chains {
            if chain.copies[0].node == lost {
                chain.primary_since = *epoch;
            }
            chain.copies.retain(|copy| copy.node != lost);
            if let [only] = chain.copies[..] {
                let others = members.iter().filter(|member| member.id != only.node);
                chain.copies.extend(others.map(|member| Copy { node: member.id, filled: false }));
            }
        }
        self.engines.remove(&lost);
        self.engines.values_mut().for_each(|engine| engine.handle_view(self.view.clone()));
    }
}

fn address(index: u64) -> Address {
    Address(0x2000_0000_0000 + index * 0x2_1000)
}

/// A worker's request at a step of its endless loop, which uses a little of everything.
fn program(worker: WorkerId, step: u64) -> Request {
    let (lock, other, cond) = (LockId(address(0)), LockId(address(worker.0.into())), CondId(address(1)));
    let written = |index| -> Changes {
        let stamp = Stamp(step << 14).next(worker.0);
        [(address(index).page(), PageDiff::written(step as usize % 64 * 16, &[1; 16], stamp))]
            .into_iter()
            .collect()
    };
    let acquire =
        |lock, wait| Request::Acquire { lock, wait, written: Vec::new(), unlocked: Within::Anywhere };
    let release = |lock, changes| {
        Request::Release(lockclock_protocol::request::Release {
            joined: 0,
            lock,
            changes,
            opened: Vec::new(),
            stack: lockclock_memory::Page(0)..lockclock_memory::Page(0),
            time: Stamp::ZERO,
            keep: false,
            leaves_cut_section: false,
            promise: lockclock_protocol::request::Promise::IfChanged,
            unlocked: Unlocked::PassedOn(Within::NOWHERE),
            is_posted: false,
        })
    };
    let ask = |question| Request::Ask { question, oldest: None };
    match step % 16 {
        0 => acquire(lock, true),
        1 | 9 => Request::Fetch {
            address: address(step % 3),
            access: Access::Read,
            takes_window: step.is_multiple_of(2),
            operand: None,
        },
        7 | 11 => Request::Fetch {
            address: address(step % 3),
            access: Access::Write,
            takes_window: step.is_multiple_of(2),
            operand: None,
        },
        2 => release(lock, written(step % 3)),
        3 => acquire(other, true),
        4 => release(other, written(3)),
        5 => Request::Signal { cond, all: true },
        6 => Request::Publish { write_back: WriteBack::Used { except: None }, within: Within::Anywhere },
        8 => ask(Question::Region { name: "grid".to_owned(), bytes: 4096 }),
        _ => Request::Arrive {
            barrier: Barrier::All,
            needs_round: step % 16 == 10,
            stays: step % 32 > 16,
            within: Within::Anywhere,
            oldest: None,
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lockclock_protocol::wire::Inconsistency::{Malformed, Misrouted, Unexpected};
    use lockclock_protocol::wire::{Extent, LockUpdate, ToLockUser};

    #[test]
    fn sound_nodes_get_through_the_program_and_refuse_nothing() {
        for lost in (0..NODES.into()).map(NodeId) {
            let mut cluster = Cluster::new(Limits::SHRUNK);
            cluster.run(1000);
            cluster.drop_node(lost);
            cluster.run(2000);
            assert_eq!(cluster.refusals, []);
            assert!(cluster.progress.values().any(|&steps| steps > 48), "{:?}", cluster.progress);
        }
    }

    #[test]
    fn an_extent_beyond_the_address_space_is_refused() {
        use lockclock_memory::{Block, Clock, PageSet};
        let through = Clock(1);
        let lazy = vec![Extent { block: Block(1 << 50), pages: PageSet::ALL, through }];
        let update = LockUpdate { saved: through, clock: through, lazy, ..LockUpdate::default() };
        let mut cluster = Cluster::new(Limits::USUAL);
        cluster.deliver(
            NodeId(1),
            NodeId(0),
            Message::LockUser(LockId(Address(0)), ToLockUser::CatchUp(update)),
        );
        cluster.run(0);
        assert!(matches!(
            cluster.refusals[..],
            [PeerError { from: NodeId(1), inconsistency: Malformed, .. }]
        ));
    }

    /// Plain random inputs would mostly be too short to get the program going.
    #[test]
    fn random_mischief_meets_every_kind_of_refusal() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut kinds = Vec::new();
        for _ in 0..2000 {
            let mut input = vec![random.u8(..)];
            for _ in 0..4 {
                let with =
                    if random.bool() { vec![random.u8(..8)] } else { [[0xff; 9].as_slice(), &[1]].concat() };
                input.extend([2, 8, random.u8(..), 2 + with.len() as u8, random.u8(..8), random.u8(..32)]);
                input.extend(with);
            }
            kinds.extend(peers(&input).into_iter().map(|error| error.inconsistency));
        }
        assert!([Malformed, Misrouted, Unexpected].iter().all(|kind| kinds.contains(kind)));
    }
}
