//! A planned change of members: a last checkpoint, and a successor that begins from it at once.
//!
//! Why it is safe. To the agreement it is a failure like any other, in which every member votes. A machine that is to leave
//! stays, as a spare with all its shares, until it hears that workers run without it. By then every share has its copies again.
//! If the planned incarnation cannot begin, the next is chosen as after a failure, and takes those machines back.

use super::Peer;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Why a machine is to be no member.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Departure {
    /// The user has asked for that.
    Drain,
    /// It has had SIGTERM, and so cannot stay even if the job needs it.
    Notice,
    /// It holds the others back. It stays a spare, until the user adds it again.
    Straggler,
}

/// The change for which an incarnation was ended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Regrouping {
    /// The members that go.
    pub leavers: BTreeMap<Peer, Departure>,
    /// The spares that come.
    pub joiners: Vec<Peer>,
}

/// What a vote or an offer says of such changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Intent {
    /// This machine's.
    pub departure: Option<Departure>,
    /// It is one of the [guests](super::Incarnation::guests).
    pub is_guest: bool,
    /// The one that has ended this incarnation.
    pub regrouping: Option<Regrouping>,
    /// Why this incarnation, which was planned, could not begin.
    pub refusal: Option<String>,
}

impl Regrouping {
    /// In the user's words.
    pub(super) fn describe<'a>(&self, host: impl Fn(Peer) -> &'a str) -> String {
        let leavers = self.leavers.iter().map(|(&peer, departure)| match departure {
            Departure::Drain => format!("{} is drained", host(peer)),
            Departure::Notice => format!("{} has had SIGTERM", host(peer)),
            Departure::Straggler => format!("{} is set aside", host(peer)),
        });
        let joiners = self.joiners.iter().map(|&peer| format!("{} joins", host(peer)));
        Vec::from_iter(leavers.chain(joiners)).join(", ")
    }
}
