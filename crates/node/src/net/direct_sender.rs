//! A way out for single datagrams that does not pass through the event loop.

use crate::seal::{Carrier, Lane, Outlet};
use socket2::Socket;
use std::net::SocketAddr;
use std::sync::Arc;

/// Sends to one run of one peer, from any thread.
pub struct DirectSender {
    pub(super) outlet: Arc<Outlet>,
    pub(super) socket: Arc<Socket>,
    pub(super) address: SocketAddr,
    /// What must follow each text.
    pub(super) trailer: &'static [u8],
}

impl DirectSender {
    /// Sends one of the protocol's packets at once. Like any other, it may be lost.
    pub fn send(&self, text: &[u8]) {
        let mut packet = Vec::new();
        self.outlet.seal(Lane::Link, Carrier::Datagram, &[text, self.trailer].concat(), &mut packet);
        self.socket.send_to(&packet, &self.address.into()).ok();
    }
}
