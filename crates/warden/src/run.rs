//! What a warden knows of its machine's processes and connections in one incarnation. The next begins with none of it.

use super::boards::Boards;
use super::files::Recorder;
use super::lineage::Lineage;
use super::network::NoteLink;
use lockclock_launch::event::Event;
use lockclock_launch::nodes::spool::Spool;
use lockclock_memory::PageMap;
use lockclock_protocol::restart::{Census, Findings, Note, Past, Peer, Share};
use lockclock_protocol::{Slot, WorkerId};
use lockclock_sys::warden::{self, Extent, Preparation, Standing, Suspicion, ToWorker, encode};
use lockclock_sys::watcher::{Call, Listener};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::PipeReader;
use std::os::fd::{OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

/// The state of one incarnation on this machine.
#[derive(Default)]
pub struct Run {
    pub nodes: NodeState,
    pub workers: WorkerState,
    pub failures: ChildFailures,
    /// Those that the checkpoint has which is being taken.
    pub saved_failures: ChildFailures,
    pub links: BTreeMap<u16, NoteLink>,
    /// To the thread that writes the undo log to `--data`, with the member from which each note has come.
    pub scribe: Option<Sender<(Peer, Note)>>,
}

/// How much sooner than a warden another process may get a SIGTERM that is for them all.
pub const SIGNALLING_TIME: Duration = Duration::from_secs(2);

/// How much sooner a script's own child may, if the script has then ended with 0 and without it. Whoever signals a job's processes
/// takes microseconds for each.
const SWEEPING_TIME: Duration = Duration::from_millis(100);

/// When the program has last seen each kind of end, of a child, a pipe or a socket, since boot.
#[derive(Clone, Default)]
pub struct ChildFailures {
    last: BTreeMap<Suspicion, Duration>,
    /// The workers that ignore their children's ends, and had some at the last look.
    heedless: BTreeSet<u32>,
}

impl ChildFailures {
    pub fn note(&mut self, suspicion: Suspicion, time: Duration) {
        let last = self.last.entry(suspicion).or_default();
        *last = time.max(*last);
    }

    /// Notes whether a worker that ignores its children's ends has any. Each such end counts as a failure.
    pub fn note_look(&mut self, worker: u32, has_children: bool) {
        if has_children {
            self.heedless.insert(worker);
        } else if self.heedless.remove(&worker) {
            self.note(Suspicion::Strong, warden::since_boot());
        }
    }

    /// The time until which a SIGTERM may be the cause of one: a SIGTERM `on_this_machine`, or else to the command alone.
    pub fn doubtful_until(&self, on_this_machine: bool) -> Duration {
        let end = |(&suspicion, &time): (&Suspicion, &Duration)| {
            let lead = if suspicion == Suspicion::Weak { SWEEPING_TIME } else { SIGNALLING_TIME };
            (on_this_machine || suspicion == Suspicion::Ended).then_some(time + lead)
        };
        let unseen =
            (on_this_machine && !self.heedless.is_empty()).then(|| warden::since_boot() + SIGNALLING_TIME);
        self.last.iter().filter_map(end).chain(unseen).max().unwrap_or_default()
    }
}

/// What has been heard from the nodes.
#[derive(Default)]
pub struct NodeState {
    /// Which worker each process is.
    pub workers: BTreeMap<u32, WorkerId>,
    pub finished: BTreeSet<Slot>,
    pub chores_done: Vec<(Findings, PathBuf)>,
    pub is_flushed: bool,
    /// The head has made the last change to the output that it was asked for.
    pub is_rewritten: bool,
    pub spool: Option<Arc<Spool>>,
    /// The last answer to a worker that has asked where the output stands.
    pub measured: Option<Measured>,
    pub is_gone: bool,
    pub supervisor: Option<Sender<Event>>,
}

/// How much output was held, when its file and the spool were like this.
#[derive(Clone, Copy)]
pub struct Measured {
    pub held: u64,
    pub file: Extent,
    pub spooled: u64,
}

/// What a worker is doing.
pub enum Phase {
    /// It is to become the process that this share has.
    Unborn(Arc<Share>),
    Running,
    /// It has been asked something, and stands still.
    Asked,
    Paused(Standing),
    Prepared(Preparation),
    Restored,
}

/// A worker that has not left.
pub struct Worker {
    pub phase: Phase,
    /// Its process and its socket, once it has said hello.
    pub line: Option<(u32, Arc<UnixStream>)>,
    /// Its program's thread, once that can be asked to pause.
    pub thread: Option<i32>,
}

/// One incarnation's workers on this machine.
#[derive(Default)]
pub struct WorkerState {
    pub boards: Boards,
    pub signals: lockclock_protocol::restart::SignalLedger,
    pub all: BTreeMap<WorkerId, Worker>,
    /// Those that have been asked to stand still, and will as soon as their nodes have answered.
    pub settling: BTreeSet<WorkerId>,
    pub may_revive: bool,
    pub is_pausing: bool,
    /// The bytes of large temporary files that they have been allowed to copy during this pause.
    pub copied: u64,
    /// A thread is ending the program, so there will be no other checkpoint.
    pub is_ending: bool,
    /// The passes of those that have left.
    pub departed: Census,
    /// What those that have left since the last attempt at a checkpoint had written.
    pub written: PageMap,
    pub feed: Feed,
    pub recorder: Arc<Mutex<Recorder>>,
    pub past: Past,
    pub lineage: Lineage,
    pub followed: Followed,
    /// The name of the socket at which children that are to be watched hand themselves over.
    pub childrens_door: String,
    /// For each worker's process, what its next child inherits and may not go on in.
    pub parted: BTreeMap<u32, Vec<Parted>>,
}

/// A descriptor of a worker that has moved, for a file whose offset it had shared with the script that started it.
#[derive(Clone, Copy)]
pub struct Parted {
    pub file: std::os::fd::RawFd,
    /// The number under which the command was given it.
    pub given: std::os::fd::RawFd,
    /// Its device and inode.
    pub identity: (u64, u64),
}

/// A child that is watched, with all its descendants.
pub struct Family {
    /// The child's process id.
    pub child: u32,
    pub listener: Listener,
    /// The calls that have been taken after their incarnation was over. None once another process has the listener.
    /// It is locked from the taking of a call to its answer.
    pub held: Mutex<Option<Vec<Call>>>,
    /// Set once its watcher has had the last look at its files.
    pub followed: OnceLock<()>,
}

/// The inherited files in which `main` goes on here.
#[derive(Default)]
pub struct Followed {
    /// By the numbers under which they were given. One that the job had not used has its offset then.
    pub files: BTreeMap<RawFd, (OwnedFd, Option<u64>)>,
    /// The devices and inodes that have been looked for among this command's.
    pub sought: BTreeSet<(u64, u64)>,
}

impl Worker {
    /// Gives an order to a worker that stands still. If it has died, its node says so.
    pub fn order(&mut self, order: &ToWorker, phase: Phase) {
        self.line.iter().for_each(|(_, socket)| drop(warden::send(socket, &encode(order))));
        self.phase = phase;
    }
}

/// How far `main`'s pipe has been filled.
#[derive(Default)]
pub struct Feed {
    pub position: usize,
    /// `main` has been found waiting since then.
    pub is_starving: bool,
    /// It has read all that is kept, and is given the rest as it comes.
    pub has_overflowed: bool,
    /// The head's next piece of that.
    pub more: Option<Result<serde_bytes::ByteBuf, String>>,
    pub pipe: Option<PipeReader>,
    /// What it has instead of a pipe, with the same offset.
    pub file: Option<File>,
}

impl Feed {
    /// How far `main` has come in its input, of either kind.
    pub fn used(&self) -> u64 {
        self.file.as_ref().and_then(|file| rustix::fs::tell(file).ok()).unwrap_or(self.read() as u64)
    }

    /// How much `main` has read. It must be standing still.
    pub fn read(&self) -> usize {
        self.position
            - self.pipe.as_ref().map_or(0, |pipe| rustix::io::ioctl_fionread(pipe).unwrap_or(0) as usize)
    }
}
