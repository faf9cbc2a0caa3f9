//! What the members of one incarnation say to each other, in order and without loss.

use super::{
    Attempt, Census, CheckpointId, Deal, Digest, Lengths, Masters, Peer, Piece, Place, Reach, Record, Rest,
    Source, UndoLog,
};
use crate::WorkerId;
use crate::disk::afresh::Listing;
use crate::job::Ending;
use crate::registry::Roster;
use lockclock_memory::PageMap;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

/// From one member to another.
#[derive(Clone, Serialize, Deserialize)]
pub enum Note {
    /// From the initiator, which gives the next when all have reported.
    Order(Order),
    /// For the sender's parent: the answers of all from the sender down, each with its member's place.
    Report(Vec<(usize, Report)>),
    /// For the initiator: what workers have written to standard output.
    Output(ByteBuf),
    /// Standard input from this offset on, and what follows it.
    Input(usize, ByteBuf, Rest),
    /// Where that comes from.
    InputSource(Source),
    /// For the initiator, which passes it on to all, so that all have one order: what a member is about to change.
    Undo(Peer, CheckpointId, Vec<Record>, Reach),
    /// For the sender's parent: this member's `Undo` is kept by all from the sender down.
    Kept(Peer),
    /// From a holder of the log: your `Undo` is kept here, and if it is for all, by all below.
    Noted,
    /// For a member that does not know the checkpoint from which the incarnation begins.
    Heritage(Box<Heritage>),
    /// For a holder of its share.
    Piece(Piece),
    /// Your `Piece` has come.
    Taken,
    /// For the initiator: take a last checkpoint, for this reason. From it: the next is the last.
    Adjourn(Termination),
    /// For the initiator: this member is to leave, and no work is to be lost.
    Drain(Peer),
    /// For the initiator: the sender [is starved](super::Pace::is_starved).
    Starved,
    /// For the initiator: the program needs the memory that checkpoints have on the sender's machine.
    Crowded,
    /// That attempt at a checkpoint is given up.
    Cancel(CheckpointId, super::Cancellation),
    /// From the initiator: that attempt is to draft no more. If it has only so much time, whoever would be late cancels it.
    Hasten(CheckpointId, Option<Duration>),
    /// The sender cannot write to `--data`.
    Unwritable,
    /// From the initiator: the name of the file that takes the job's output.
    OutputFile(OsString),
    /// For the initiator: a worker waits until all that has been printed, on any machine, has come so far.
    Gather(Gathering),
    /// It has, and so many bytes are still held.
    Gathered(u64),
}

/// How far output must have come.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Gathering {
    /// To the initiator, so that what is printed next comes after it.
    Hold,
    /// The same, unless the file's length cannot be told from the number of bytes that are held.
    Measure,
    /// Into its file.
    Show,
}

/// What a warden knows of a SIGTERM.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Termination {
    /// It has reached the job's command, and so ends the job.
    Command,
    /// So far it has reached only workers here. If it stays so, it ends the job too.
    Workers,
    /// It has reached lockclock's own processes here, as when the machine shuts down.
    Machine,
}

/// What the initiator has every member do.
#[derive(Clone, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "lowercase")]
pub enum Order {
    /// Learn which checkpoint it is, and see that your folder is not another job's. Change nothing yet.
    Inspect,
    /// Learn which checkpoint it is, and read your part of its missing shares from the lost machines' folders.
    Salvage,
    /// Give that checkpoint, or the job's end, up for this, the job's start.
    Rewind(Box<Heritage>),
    /// Withdraw the records of these calls, and see that your files can be put back. Change none yet.
    Verify(Vec<Attempt>),
    /// Get what you must hold of the checkpoint.
    Recover,
    /// See that no other program has changed or opened your files meanwhile.
    Confirm,
    /// Put them back.
    Undo,
    /// Let other programs have those that wait under private names.
    HandBack,
    /// These members are much smaller than most. One of them that runs out of memory is to leave.
    Excuse(Vec<Peer>),
    /// Start your nodes, and load the checkpoint's pages.
    Launch,
    /// Bring back the checkpoint's workers.
    Revive,
    /// Let the workers run.
    Go,
    /// Say where the master copies of pages are, while the workers run.
    Weigh,
    /// Say how your workers have fared lately.
    Pace,
    /// Fail if the program has a child, which would be in the way of a checkpoint.
    Probe,
    /// Pass on all that they have printed.
    Flush,
    /// Stop the workers, and take a census.
    Pause,
    /// Have your ranks halt their other threads, which may change files until then.
    Halt,
    /// Have all that they wrote published, and begin a new interval of the undo log.
    Prepare(CheckpointId),
    /// These members are to count the pages that they have saved as written, and report those, so that a draft gives those to others.
    /// The others have room for so many of each.
    HandOver(Vec<Peer>, usize),
    /// Do the pages' part of [`Self::Save`] while the workers run. Another [`Self::Prepare`] will tell which have changed meanwhile.
    Draft(Draft),
    /// Read your workers' processes, and the pages that are dealt to your place. Pass on those that others are to save.
    Save(Vec<Deal>),
    /// Make your shares of that, and say how much each of their other holders needs, and what you have to spare.
    Compose,
    /// Drop them, since the checkpoint is put off.
    Abandon,
    /// Send them to their other holders, and get the shares that you keep for others. These shares have new holders.
    Store(BTreeMap<usize, Vec<Peer>>),
    /// Wait until your workers have ended, and their output has been passed on. Sync what they have written.
    Finish,
    /// All have, and the program has ended with 0. Say what it has written, and what it has taken in.
    Account,
    /// The job that is resumed had ended with 0. Say if any of that has changed.
    Review,
    /// Keep this piece of the next manifest's output, which has so many bytes in all.
    Hold(usize, Arc<ByteBuf>),
    /// Keep this manifest beside the last, in case another member takes the commit and is then lost.
    Propose(Box<Manifest>),
    /// That checkpoint is whole.
    Commit,
    /// Every member has taken that commit, so remove the stashes that it has made void.
    Tidy,
    /// Log for this interval that the program has done this, so that the job cannot go back.
    Bar(CheckpointId, String),
    /// All have, so free the last checkpoint's memory, and set none aside until the next is whole.
    DropShares,
    /// Fail if your workers still need the undo log, to be shown what they had found before going back.
    SpareLog,
    /// None has failed, and all have logged that the job cannot go back. So drop that log.
    DropLog,
    /// These members are to give up every copy of a share that another keeps.
    Shed(Vec<Peer>),
    /// Tell your nodes whether they may spill in order to leave room for checkpoints.
    AllowSpills(bool),
    /// Remember that SIGTERM is what ends this incarnation, since some machines are about to leave.
    Part,
}

/// One pass of a [round](super::rounds).
#[derive(Clone, Serialize, Deserialize)]
pub struct Draft {
    /// One for each member.
    pub deals: Vec<Deal>,
    /// For each, its [throttle](super::Claim::throttle) until the next cut.
    pub throttles: Vec<Option<u64>>,
    /// Whether pages that are about to be spilled are left for a later pass.
    pub awaits_spills: bool,
}

/// A member's answer to an order. It fills in what that order calls for.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Report {
    /// Why the order could not be carried out.
    pub obstacle: Option<String>,
    /// As in [`Rules::builds`](super::Rules::builds).
    pub builds: Option<[u8; 32]>,
    /// What it finds in `--data`, if the job is to start afresh.
    pub listing: Listing,
    /// As in [`Rules::kernel`](super::Rules::kernel).
    pub kernel: u64,
    /// As in [`Host::size`](super::Host::size).
    pub size: u64,
    /// How its workers have fared lately.
    pub pace: super::Pace,
    /// Where its workers stand.
    pub census: Census,
    /// What they may have written since the last checkpoint.
    pub written: PageMap,
    /// The pages that were dealt to it for a draft, and that it has left unread.
    pub unread: PageMap,
    /// Whether some of those have yet to be spilled.
    pub awaits_spills: bool,
    /// How long the others have taken.
    pub timings: super::rounds::Timings,
    /// Whether it has given up copies of the last checkpoint's shares.
    pub has_shed: bool,
    /// What its workers can write without asking their nodes.
    pub open: PageMap,
    /// Of the pages whose homes are there.
    pub masters: Masters,
    /// The bytes of memory that its machine has to spare.
    pub room: u64,
    /// Those of the files that the job has written for which it answers.
    pub files: Lengths,
    /// Likewise.
    pub premises: super::Premises,
    /// As in [`State::unmade`](super::State::unmade).
    pub unmade: Vec<Attempt>,
    /// As in [`State::has_parted`](super::State::has_parted).
    pub has_parted: bool,
    /// Whether this command has recovered a checkpoint before, and so may have shown output.
    pub has_begun: bool,
    /// The directories that it could not remove in going back.
    pub spared: Vec<Place>,
    /// The files that came back as copies, each with its old inode and its new.
    pub copies: Vec<(Place, [u64; 2])>,
    /// How much of standard input has been read, if `main` is there.
    pub input_read: usize,
    /// What it is to send of each of its shares to each other holder.
    pub shipments: Vec<super::placement::Shipment>,
    /// The size of those shares.
    pub bytes_kept: u64,
    /// The share that has each of its workers.
    pub workers: Vec<(WorkerId, usize)>,
}

/// All of a checkpoint that is not in its shares. The default is the job's start.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// Which checkpoint.
    pub id: CheckpointId,
    /// For each of its shares, the machine that saved it.
    pub savers: Vec<Peer>,
    /// The share that has each worker's process.
    pub workers: BTreeMap<WorkerId, usize>,
    /// Its workers.
    pub roster: Option<Roster>,
    /// Bytes of standard output that were known to have been shown.
    pub output_offset: u64,
    /// The rest of standard output so far. Every member is sent it, so its copies share it.
    pub output: Arc<ByteBuf>,
    /// So many of its last bytes begin a line, and wait for a later checkpoint to finish that.
    pub unfinished: usize,
    /// What is to be changed in its file once that has been shown.
    pub rewrites: Arc<Vec<super::Rewrite>>,
    /// The warden whose output goes through a filter that may still have some of what had been shown.
    pub filtered_at: Option<Peer>,
    /// The file that took it, if one did.
    pub output_file: Option<super::OutputFile>,
    /// Bytes of standard input that had been read.
    pub input_read: usize,
    /// Of all that had come, whether or not it had been read.
    pub input: Digest,
    /// The files that the job had written: with `--data` all, and otherwise those on machines' own disks.
    pub files: Lengths,
    /// With `--data`: what a job that resumes must not have changed.
    pub premises: super::Premises,
    /// In the last one, how the program ended.
    pub ending: Option<Ending>,
    /// If it ended badly in a job with `--data`: the checkpoint before, which is kept for `--resume`.
    pub fallback: Option<Box<Manifest>>,
    /// What keeps the job from beginning again.
    pub footprint: super::Footprint,
    /// What it cost.
    pub cost: Cost,
}

impl Manifest {
    /// The checkpoint whose shares and undo log a job that resumes will need.
    pub fn resumes_from(&self) -> CheckpointId {
        self.fallback.as_ref().map_or(self.id, |it| it.id)
    }

    /// The part of its output that its commit lets out.
    pub fn due_output(&self) -> &[u8] {
        if self.footprint.owes_output() { &[] } else { &self.output[..self.output.len() - self.unfinished] }
    }

    /// What a job that resumes begins from. Output that the bad end had not yet shown still comes first.
    pub(super) fn reopened(self) -> Self {
        match self.fallback {
            Some(fallback) => Self {
                output: self.output,
                output_offset: self.output_offset,
                unfinished: self.unfinished,
                ..*fallback
            },
            None => self,
        }
    }
}

/// What checkpoints have cost.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cost {
    /// How many the job has taken.
    pub count: u32,
    /// When the last was taken.
    pub taken: Option<SystemTime>,
    /// How long the workers stood still for it.
    pub pause: Duration,
    /// What was sent of it.
    pub bytes_sent: u64,
    /// Its size.
    pub bytes_kept: u64,
}

/// What every member keeps, in order to go back.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Heritage {
    /// Of the last whole checkpoint.
    pub manifest: Manifest,
    /// What has been changed since.
    pub undo: UndoLog,
}
