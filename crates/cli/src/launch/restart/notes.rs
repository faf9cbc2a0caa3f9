//! What the members of one incarnation say to each other, in order and without loss.

use super::files::{Place, Record, UndoLog};
use super::shares::Piece;
use lockclock_memory::PageMap;
use lockclock_protocol::job::Ending;
use lockclock_protocol::registry::Roster;
use lockclock_protocol::restart::{Census, CheckpointId, Claim, Peer};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

/// From one member to another.
#[derive(Serialize, Deserialize)]
pub enum Note {
    /// From the conductor, which gives the next when all have reported.
    Order(Order),
    Report(Report),
    /// For the conductor: what workers have written to standard output.
    Output(ByteBuf),
    /// Standard input from this offset on, and whether it ends there.
    Input(usize, ByteBuf, bool),
    /// For the conductor, which passes it on to all, so that all have one order: what a member is about to change.
    Undo(Peer, CheckpointId, Vec<Record>),
    /// Your `Undo` is kept here.
    Noted,
    /// For a member that does not know the checkpoint from which the incarnation begins.
    Heritage(Box<Heritage>),
    Piece(Piece),
    /// For the conductor: take a last checkpoint, and end the job.
    Adjourn,
}

/// What the conductor has every member do.
#[derive(Clone, Serialize, Deserialize)]
pub enum Order {
    /// Get what you must hold of the checkpoint, and put your files back.
    Recover,
    /// Start your nodes, and load the checkpoint's pages.
    Launch,
    /// Bring back the checkpoint's workers.
    Revive,
    /// Let the workers run.
    Go,
    /// Stop the workers, and take a census.
    Pause,
    /// Have all that they wrote published, and begin a new interval of the undo log.
    Prepare(CheckpointId),
    /// Make your share, with the pages that are dealt to your place.
    Save(Vec<PageMap>),
    /// Send it to its other keepers, and get the shares that you keep for others.
    Store,
    /// Wait until your workers have ended, and their output has been passed on.
    Finish,
    /// This checkpoint is whole.
    Commit(Box<Manifest>),
}

/// A member's answer to an order. It fills in what that order calls for.
#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    /// Why the order could not be carried out.
    pub obstacle: Option<String>,
    pub census: Census,
    pub claim: Claim,
    /// The files on its own disks that the job has written.
    pub files: BTreeSet<Place>,
    /// How much of standard input has been read, if `main` is there.
    pub input_read: usize,
    /// What it sent of its share to each other keeper, and what it keeps in all.
    pub bytes_sent: u64,
    pub bytes_kept: u64,
}

/// All of a checkpoint that is not in its shares. The default is the job's start.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub id: CheckpointId,
    pub share_count: usize,
    pub roster: Option<Roster>,
    /// The end of standard output so far, from where it was not known to have been shown.
    pub output_offset: u64,
    pub output: ByteBuf,
    pub input_read: usize,
    pub files: BTreeSet<Place>,
    /// In the last one, how the program ended.
    pub ending: Option<Ending>,
    pub cost: Cost,
}

/// What checkpoints have cost.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Cost {
    /// How many the job has taken.
    pub count: u32,
    /// The rest is of the last.
    pub taken: Option<SystemTime>,
    pub pause: Duration,
    pub bytes_sent: u64,
    pub bytes_kept: u64,
}

/// What every member keeps, in order to go back.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Heritage {
    pub manifest: Manifest,
    pub undo: UndoLog,
}
