//! A member's engine on its links: messages are encoded here, and the engine's tick is timed.

use super::Traffic;
use super::disk::Data;
use super::engine::{Engine, Output, TICK};
use crate::transport::{Links, Refusal};
use crate::types::job::Job;
use crate::types::view::View;
use crate::{Epoch, NodeId, Slot, Time};
use lockclock_memory::Image;

/// The encoding buffer is kept for the next message, unless it has grown beyond this.
const KEPT_BUFFER: usize = 1 << 20;

/// Why a packet had no effect, or too little.
#[derive(Debug, thiserror::Error)]
pub enum PacketError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(
        "node {0} sent a message that cannot be read; run the same version of lockclock on every machine"
    )]
    Unreadable(u32),
}

pub struct Service {
    pub me: NodeId,
    pub epoch: Epoch,
    pub engine: Engine,
    pub links: Links,
    tick_at: Option<Time>,
    buffer: Vec<u8>,
}

impl Service {
    pub fn new(
        me: NodeId,
        job: &Job,
        view: View,
        image: Box<dyn Image>,
        packet_limit: usize,
        data: Option<Data>,
    ) -> Self {
        let mut links = Links::new(me, job, packet_limit);
        links.set_members(view.nodes());
        let epoch = view.epoch;
        let engine = match data {
            Some(Data { resume, boot }) => Engine::with_disk(me, job.clone(), view, image, resume, boot),
            None => Engine::new(me, job.clone(), view, image),
        };
        Self { me, epoch, engine, links, tick_at: None, buffer: Vec::new() }
    }

    pub fn handle_view(&mut self, view: &View) {
        self.epoch = view.epoch;
        self.links.set_members(view.nodes());
        self.engine.handle_view(view.clone());
    }

    pub fn handle_packet(&mut self, from: Slot, bytes: &[u8], now: Time) -> Result<(), PacketError> {
        let mut outcome = Ok(());
        self.links.handle_packet(from, bytes, now, |peer, bytes| match postcard::from_bytes(bytes) {
            Ok(message) if outcome.is_ok() => self.engine.handle_message(peer, message),
            _ => outcome = Err(PacketError::Unreadable(peer.0)),
        })?;
        outcome
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.tick_at.into_iter().chain(self.links.poll_timeout()).min()
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.links.handle_timeout(now);
        if self.tick_at.take_if(|at| *at <= now).is_some() {
            self.engine.handle_tick();
        }
    }

    /// The engine's next output other than a message. Messages go into their links on the way.
    pub fn poll_output(&mut self, traffic: &mut Traffic, now: Time) -> Option<Output> {
        while let Some(output) = self.engine.poll_output() {
            let Output::Send { to, message } = output else { return Some(output) };
            let mut buffer = postcard::to_extend(&message, std::mem::take(&mut self.buffer))
                .expect("a message can be encoded");
            traffic.count_message(message.purpose(), self.links.send(to, &buffer));
            if buffer.capacity() <= KEPT_BUFFER {
                buffer.clear();
                self.buffer = buffer;
            }
        }
        if self.tick_at.is_none() && self.engine.wants_tick() {
            self.tick_at = Some(now + TICK);
        }
        None
    }
}
