//! The caller's end of an RPC.

use super::pieces::{Kind, Line, Message};
use crate::base::context::{MAIN, Solo};
use crate::base::signals::{own_process, own_thread};
use lockclock::runtime::{self, Deadline, mail};
use lockclock_protocol::call::{Answer, Call, Question};
use lockclock_protocol::wire::{Mail, Peer};
use lockclock_protocol::{NodeId, WorkerId};
use lockclock_sys::process::JOB_ENDED;
use serde_bytes::ByteBuf;
use std::collections::BTreeMap;
use std::time::Duration;

/// How often a caller looks whether its RPC should be interrupted, and says so again if it should.
pub const INTERRUPT_POLL: Duration = Duration::from_millis(10);
/// How long a fatal signal waits for an RPC that cannot be interrupted. Then the process dies without its last words.
const DYING_PATIENCE: Duration = Duration::from_secs(1);
/// How long a thread keeps its pages while its output is being written. Whoever reads that may need one of them.
const WITHHOLDING_PATIENCE: Duration = Duration::from_secs(2);

static NODES: Solo<BTreeMap<WorkerId, NodeId>> = Solo::new();

/// Says that workers may have moved, as they do when the job restarts.
pub fn forget_nodes() {
    NODES.with(BTreeMap::clear);
}

/// The workers whose nodes this one has asked for.
pub fn located() -> Vec<WorkerId> {
    NODES.with(|nodes| nodes.keys().copied().collect())
}

/// Has requests for a worker go to this node, unless it is known to be at another. It seems to have ended if it is not there.
pub fn suppose_at(worker: WorkerId, node: NodeId) {
    NODES.with(|nodes| _ = nodes.entry(worker).or_insert(node));
}

/// Any thread of the process may ask this.
pub fn main() -> Peer {
    let (_, node) = runtime::welcome().job.first_workers().next().expect("a job has a first worker");
    Peer { worker: MAIN, node }
}

/// Finding `main` takes no call, so a signal handler can print while its thread waits.
pub fn locate(worker: WorkerId) -> Option<Peer> {
    let ask = || match runtime::call(Call::Ask(Question::Locate(worker))) {
        Ok(Answer::Node(node)) => Some(node),
        _ => None,
    };
    let node = match NODES.with(|nodes| nodes.get(&worker).copied()) {
        _ if worker == MAIN => return Some(main()),
        Some(node) => node,
        None => ask().inspect(|&node| _ = NODES.with(|nodes| nodes.insert(worker, node)))?,
    };
    Some(Peer { worker, node })
}

pub struct Caller<'a> {
    peer: Peer,
    interrupts: &'a dyn Fn() -> bool,
    /// When to give the other up.
    deadline: Option<Deadline>,
}

impl<'a> Caller<'a> {
    pub fn new(peer: Peer, interrupts: &'a dyn Fn() -> bool, deadline: Option<Deadline>) -> Self {
        mail::expect([peer.worker].into());
        Self { peer, interrupts, deadline }
    }

    /// Sends a request to its deputy, and gives the response.
    pub fn call(&mut self, head: &[u8], bulk: &[&[u8]]) -> Option<Message> {
        self.send_whole(head, bulk)?;
        self.receive_whole()
    }

    /// One that only sends. The responses are [collected](super::ask_all) together.
    pub fn beside_others(peer: Peer) -> Self {
        Self { peer, interrupts: &|| false, deadline: None }
    }
}

impl Line for Caller<'_> {
    fn send(&mut self, mail: ByteBuf) {
        mail::send(self.peer, Mail::Request(mail));
    }

    fn receive(&mut self) -> Option<ByteBuf> {
        let (mut mortality, withholds_until) = (Mortality::default(), Deadline::after(WITHHOLDING_PATIENCE));
        loop {
            if withholds_until.has_passed() {
                runtime::ordering::stop_withholding();
            }
            mortality.heed();
            match mail::response(Some(Deadline::after(INTERRUPT_POLL))) {
                Some((_, Mail::Response(mail))) => return Some(mail),
                Some(_) => return None,
                None if has_job_ended() || self.deadline.is_some_and(Deadline::has_passed) => return None,
                None if (self.interrupts)() => self.send(Kind::Interrupt.with(Vec::new())),
                None => {}
            }
        }
    }
}

/// Lets a fatal signal end a thread that waits for another process, with its handlers held off.
#[derive(Default)]
pub struct Mortality(Option<Deadline>);

impl Mortality {
    /// To be called now and then.
    pub fn heed(&mut self) {
        if let Some(signal) = runtime::deferred_fatal()
            && self.0.get_or_insert_with(|| Deadline::after(DYING_PATIENCE)).has_passed()
        {
            runtime::die(signal);
        }
    }
}

/// The node tells a process's first thread. For any other, that signal means that it is to halt.
pub fn has_job_ended() -> bool {
    runtime::deferred().any(|signal| signal == JOB_ENDED) && own_thread() == own_process()
}
