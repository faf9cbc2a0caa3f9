//! What travels between wardens.

use lockclock_node::sendings::Claim;
use lockclock_node::standing::Standing;
use lockclock_protocol::restart::{Beat, CheckpointId, Letter, Peer};
use lockclock_protocol::{Time, WorkerId};
use lockclock_sys::user_signal::UserSignal;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::fd::RawFd;
use std::sync::{Arc, OnceLock};

#[derive(serde::Serialize, serde::Deserialize)]
pub enum Message {
    Beat(Box<Beat>),
    /// In the incarnation of the beat with which the connection began.
    Note(Box<Letter>),
    /// This machine has had a signal, at this time by its clock.
    Signalled(u16, Claim, Time),
    /// That of this machine's command. It comes before a connection's first beat.
    Standing(u16, Standing),
    SignalTaken(Taken),
    /// To the first machine, before each beat that tells of the job's end.
    Offsets(LastOffsets),
}

/// A signal that has been sent straight to the processes of some workers.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Taken {
    pub signal: UserSignal,
    pub workers: BTreeSet<WorkerId>,
    /// The last checkpoint to have been attempted by then.
    pub follows: CheckpointId,
}

/// Where `main` has left its inherited files.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct LastOffsets {
    /// The founder and the number of the job's last incarnation.
    pub incarnation: (Peer, u32),
    pub files: BTreeMap<(RawFd, OsString), u64>,
}

/// A message that waits for one or more connections. It is encoded only when the first is ready for it, and only once.
pub struct Outgoing {
    message: Message,
    encoded: OnceLock<Arc<Vec<u8>>>,
}

impl Outgoing {
    pub fn new(message: Message) -> Arc<Self> {
        Arc::new(Self { message, encoded: OnceLock::new() })
    }

    pub fn is_beat(&self) -> bool {
        matches!(self.message, Message::Beat(_))
    }

    pub fn encoded(&self) -> Arc<Vec<u8>> {
        let encode = || Arc::new(postcard::to_stdvec(&self.message).expect("a vector has room for it"));
        self.encoded.get_or_init(encode).clone()
    }
}
