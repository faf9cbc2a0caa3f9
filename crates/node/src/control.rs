//! What a launcher and a node on the same machine say to each other.
//!
//! The launcher sends [`Order::Bind`] until every node has answered [`Notice::Bound`], and then
//! [`Order::Go`]. When the connection closes, the node kills its workers and exits.

use crate::net::frames;
use crate::plan::Plan;
use crate::profile::Update;
use crate::sendings::Claim;
use crate::snapshot::Snapshot;
use crate::trace::Sample;
use lockclock_protocol::job::{Death, Ending, Exit};
use lockclock_protocol::restart::{Chore, Findings};
use lockclock_protocol::types::view::Member;
use lockclock_protocol::{Slot, WorkerId};
use lockclock_sys::user_signal::UserSignal;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io::{self, BufReader, Read, Write};
use std::path::PathBuf;

/// The longest control message. A longer one means that the stream is something else.
const MAX_MESSAGE: usize = 64 << 20;

/// From a launcher to a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Listen as this plan says, and let go of any earlier ports.
    Bind(Box<Plan>),
    /// Form or join the job.
    Go,
    /// Send a snapshot, and ask these other nodes for theirs.
    Survey {
        /// Comes back in each snapshot.
        round: u64,
        /// Nodes that the launcher cannot ask itself.
        others: Vec<Slot>,
    },
    /// End the job on every node that can be reached, for a reason that the protocol cannot see.
    Stop(Ending),
    /// Hear no more from this node, whose output can no longer be shown, so that the job drops it.
    Shun(Slot),
    /// The same, because the job does not form. If it turns out to be running, only this node ends.
    GiveUp(Ending),
    /// Do this for a checkpoint, while every worker stands still. The next follows [`Notice::ChoreDone`].
    Chore(Chore),
    /// What the warden asks of the machine's memory.
    Claim(lockclock_protocol::restart::Claim),
    /// Pass this on to `main`, or to each rank.
    Signal(UserSignal),
    /// For the first node of a launcher that is apart: tell the other machines of this signal.
    Announce(Claim),
}

/// From a node to its launcher.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// It listens.
    Bound,
    /// It cannot listen.
    Unbound {
        /// Whether another port might do.
        port_taken: bool,
        /// What happened, and the remedy.
        reason: String,
    },
    /// It has become a member of the job.
    Joined,
    /// One turn of its loop is taking long, so it answers no survey. It says so again and again.
    Busy,
    /// Its machine [is undersized](crate::plan::Plan::is_undersized), and has run out of memory.
    Exhausted,
    /// The program needs the memory that checkpoints have on its machine. It says so again and again.
    Crowded,
    /// A worker's process runs.
    Started {
        /// Which worker.
        worker: WorkerId,
        /// Its process.
        pid: u32,
    },
    /// A worker's process has ended.
    Exited {
        /// Which worker.
        worker: WorkerId,
        /// How.
        exit: Exit,
        /// False if it had left, or the job was over.
        died: bool,
    },
    /// The job goes on without a worker, which may have been on any node.
    Died(Death),
    /// The job has new members or chains.
    Changed {
        /// The nodes that were dropped.
        lost: Vec<Member>,
        /// The nodes that have taken the slots of such.
        joined: Vec<Member>,
    },
    /// Its own state, or another node's.
    Snapshot(Box<Snapshot>),
    /// With `--trace`: what it and its workers have done lately.
    Sample(Box<Sample>),
    /// With `--profile`: its own update, or another node's.
    Profile(Box<Update>),
    /// For the user, about the job.
    Warning(String),
    /// For the user, about something on this machine.
    Trouble(String),
    /// A [`Chore`] is done. The node's image can be opened at this path.
    ChoreDone(Box<Findings>, PathBuf),
    /// A process whose parent had ended has failed, or may have answered SIGTERM with 0.
    OrphanFailed,
    /// The job has ended well, and the node stays for a rank's script that runs on. It says so again and again.
    AwaitsScript,
    /// A rank's script has ended so, and not with 0, after its program had left.
    ScriptFailed(WorkerId, Exit),
    /// So has one on another node, whose launcher says that.
    ScriptFailedElsewhere(WorkerId, Exit),
    /// This rank has left, and its script has yet to end.
    ScriptRunsOn(WorkerId),
    /// This signal has been sent to the whole job, and the launcher has yet to pass it on.
    Signalled(UserSignal),
    /// The job is over.
    Ended(Ending),
    /// The node has passed the job's end on, and given its workers time to exit. Now it exits itself.
    Finished,
    /// This node stops, though the job may go on. The text says why, after the node's name.
    Left(String),
}

/// Writes one message.
pub fn send(mut stream: impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut bytes = Vec::new();
    frames::append(&mut bytes, |out| {
        postcard::to_io(message, out).expect("a vector has room for any message");
    });
    stream.write_all(&bytes)?;
    stream.flush()
}

/// The messages on a stream, until it ends or holds something else.
pub fn messages<M: DeserializeOwned>(stream: impl Read) -> impl Iterator<Item = M> {
    let mut stream = BufReader::new(stream);
    std::iter::from_fn(move || receive(&mut stream))
}

/// The next of those. It reads no byte beyond it.
pub fn receive<M: DeserializeOwned>(mut stream: impl Read) -> Option<M> {
    let mut length = [0; 4];
    stream.read_exact(&mut length).ok()?;
    let mut bytes = vec![0; Some(u32::from_le_bytes(length) as usize).filter(|&n| n <= MAX_MESSAGE)?];
    stream.read_exact(&mut bytes).ok()?;
    postcard::from_bytes(&bytes).ok()
}

/// Encodes a path by its bytes. Serde's own way refuses one that is not UTF-8.
pub mod any_path {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use std::ffi::OsString;
    use std::path::{Path, PathBuf};

    /// For `#[serde(with)]`.
    pub fn serialize<S: Serializer>(path: &Path, serializer: S) -> Result<S::Ok, S::Error> {
        path.as_os_str().serialize(serializer)
    }

    /// Likewise.
    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<PathBuf, D::Error> {
        OsString::deserialize(deserializer).map(PathBuf::from)
    }
}
