//! What a worker and its machine's *warden* say to each other, under `--on-failure restart`.
//!
//! The warden is the process that outlives failures, and keeps checkpoints. Each worker has one socket to it, on which
//! the worker speaks first.

use crate::file_locks::FileLock;
use lockclock_memory::PageMap;
use rustix::mm::ProtFlags;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ffi::{OsString, c_int};
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, RawFd};
use std::path::Path;
use std::time::{Duration, SystemTime};

/// Names the warden's socket, in the abstract namespace.
pub const VARIABLE: &str = "LOCKCLOCK_WARDEN";
/// Set if SIGTERM is to make the job take a last checkpoint. Slurm sends that to every process, so nodes and workers must
/// outlive it. They pass it on to their warden.
pub const ADJOURNS_VARIABLE: &str = "LOCKCLOCK_ADJOURNS";
/// The same for workers that one `lockclock run` has started, and that so share what they inherit from it. Only its first
/// word stays the same when the job is resumed.
pub const COMMAND_VARIABLE: &str = "LOCKCLOCK_COMMAND";
/// Set if going back has had to leave a directory which the program is not to find. Workers then tell of each [`Change::Look`].
pub const HIDES_VARIABLE: &str = "LOCKCLOCK_HIDES";
/// Asks a worker to stand still. Linux never raises this one, and several that are pending count as one.
pub const PAUSE_SIGNAL: c_int = libc::SIGSTKFLT;
/// A new file or directory for which another program may be racing has this bit in its mode, until the log says that it is the job's.
pub const CLAIM_MARK: u32 = libc::S_ISVTX;
/// How the names of the files begin in which wardens keep old bytes. The program finds none in a listing.
pub const STASH_PREFIX: &str = ".lockclock-stash-";
/// How the names of the memory files begin that a worker shares with its node.
pub const NODES_FILES: &str = "/memfd:lockclock";

/// Sends [`PAUSE_SIGNAL`] to a thread of a process.
pub fn ask_to_pause(process: u32, thread: i32) {
    // SAFETY: it takes no pointer.
    unsafe { libc::syscall(libc::SYS_tgkill, process, thread, PAUSE_SIGNAL) };
}

/// The clock on which a warden tells its workers of its lease. It goes on while the machine sleeps.
pub fn since_boot() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::Boottime).try_into().expect("it is never negative")
}

/// Whether a file is the kernel's, or one that the loader or the name service rewrites by itself. That is no input of the job's.
pub fn is_systems(path: &Path) -> bool {
    const KERNELS: [&str; 4] = ["/proc", "/sys", "/dev", "/etc/mtab"];
    const TABLES: [&str; 5] =
        ["/etc/ld.so.cache", "/etc/passwd", "/etc/group", "/etc/hosts", "/etc/resolv.conf"];
    const SERVICES: [&str; 5] =
        ["/run/systemd", "/run/nscd", "/var/run/nscd", "/var/cache/nscd", "/var/lib/sss"];
    !path.starts_with("/dev/shm")
        && KERNELS.iter().chain(&TABLES).chain(&SERVICES).any(|it| path.starts_with(it))
}

/// Whether it is that, or a part of the operating system's installation, of which each machine has its own version.
pub fn is_installed(path: &Path) -> bool {
    const TOPS: [&str; 4] = ["/etc", "/lib", "/lib64", "/var/cache"];
    const IN_USR: [&str; 8] = ["etc", "bin", "sbin", "lib", "lib64", "libexec", "include", "share"];
    let in_usr = path.strip_prefix("/usr/local").or(path.strip_prefix("/usr"));
    is_systems(path)
        || TOPS.iter().any(|it| path.starts_with(it))
        || in_usr.is_ok_and(|rest| IN_USR.iter().any(|it| rest.starts_with(it)))
}

/// A barrier's address, and the number of workers that fill it.
pub type BarrierName = (u64, u32);

/// The shared ranges of a worker's memory, or what it has that no checkpoint can keep.
pub type Preparation = Result<Vec<Range<usize>>, String>;

/// From a worker.
#[derive(Debug, Serialize, Deserialize)]
pub enum FromWorker {
    /// It has not yet joined the job. Answered by [`ToWorker::Go`] or [`ToWorker::Become`].
    Hello,
    /// It is about to do this, once it has a [`ToWorker::Lease`].
    Change(Change),
    /// The same for a change to one file, whose outcome it will tell.
    Write(Change, Writer),
    /// Not answered: that thread's call is over. If it went by a descriptor, this is how it has left the file.
    Wrote(i32, Ending, Option<Outcome>),
    /// The same as [`Self::Change`] for a call that fails if another program takes or frees the name first, or has the lock.
    Attempt {
        /// Tells it from the worker's others.
        number: u64,
        /// What it does.
        change: Change,
        /// Whether it may be answered by [`ToWorker::Mark`].
        can_mark: bool,
        /// If the warden may make this removal or rename itself, and answer by [`ToWorker::Took`]: the flags of `unlinkat` or `renameat2`.
        flags: Option<u32>,
    },
    /// It is about to make this name, or to change its mode or times. Answered by [`ToWorker::Way`].
    AskWay(Name),
    /// It is about to make this name on a file server. Answered by [`ToWorker::Gate`].
    AskGate(Name),
    /// Not answered: the change that it announces next, or flushes, has no way that going back can close. The number is as an [`Self::Attempt`]'s.
    Unfenced(u64),
    /// Not answered: that call is over.
    Returned(u64),
    /// Not answered: that call has been made, and stands.
    Kept(u64),
    /// Or else it has been refused, and has changed nothing. Answered by a lease.
    Refused(u64),
    /// It is about to look. Answered by [`ToWorker::Show`].
    Inquiry(Inquiry),
    /// Not answered: it has looked at the present, and has found this or nothing.
    Found(Inquiry, Option<Measure>),
    /// It contends for a file's lock, or for a name. Answered by [`ToWorker::Show`], with the present.
    Contending(Contest),
    /// Not answered: it asks for a lock on the file that has this inode. The time is given unless it may have one there already.
    Locking(u64, Option<SystemTime>),
    /// All that it has told of is to be in the log. Answered by a lease.
    Flush,
    /// The program has asked for its process id, and must keep this. Answered by [`ToWorker::Go`].
    KnowsId(i32),
    /// It has asked for variables with these [marks](marks_of_variable). Answered by [`ToWorker::Go`].
    Variables(Vec<u16>),
    /// It is `main`, has been brought back, and has this process id. Answered by [`ToWorker::Go`].
    OffersId(i32),
    /// Answered by [`ToWorker::Id`].
    AskId,
    /// Answered by [`ToWorker::OutputFile`].
    AskOutputFile,
    /// Its next step depends on what has been printed. Answered by [`ToWorker::Gathered`].
    Gather(Occasion),
    /// Its lease has run out before it could make its change. Answered by another.
    Renew,
    /// A SIGTERM from outside came at this time [`since_boot`]. Answered by [`ToWorker::Go`].
    Signalled(Duration),
    /// Its [board](crate::signal_board) is at this address. Answered by [`ToWorker::Steps`].
    Board(u64),
    /// It is about to start a child, which may know the program by this id that it has lost. It has these descriptors for
    /// inherited files that it has had to open for itself, each with the number under which that was given. Answered by [`ToWorker::Watch`].
    AskWatch(Option<u32>, Vec<(RawFd, RawFd)>),
    /// Another worker may be about to hear of what it has read. Answered by [`ToWorker::Lease`].
    Publishing,
    /// It has waited for a child. Answered by a lease.
    Reaped,
    /// With `--data`: this thread is about to start a child. Answered by a lease.
    Spawning(i32),
    /// The process with this id has sent SIGTERM, or is an ancestor of that. Answered by [`ToWorker::Descends`].
    AskDescent(u32),
    /// At this time a child has failed, or another program's pipe has ended, and the program sees that.
    /// Answered by a lease.
    ChildFailed(Suspicion, Duration),
    /// With `--data`: it is about to start a child whose status the kernel will drop. Answered by a lease.
    UnwatchedChild,
    /// It is being brought back, and has found copies in the place of these mapped files. Answered by [`ToWorker::Go`].
    Copies(Vec<(OsString, [u64; 2])>),
    /// Answered by [`ToWorker::Copies`].
    AskCopies,
    /// Answered by [`ToWorker::Lossless`].
    AskLossless,
    /// Answered by [`ToWorker::Inodes`].
    AskInodes,
    /// It has begun to read the pipe or socket that it has inherited under this number, or has found its end. Answered by a lease.
    Drawn(RawFd, bool),
    /// It is about to begin. Answered by [`ToWorker::DrawnBefore`].
    AskDrawn(RawFd),
    /// It is about to go on from its offset in the file that this command had given it under that number, and which it has since
    /// opened for itself. Answered by a lease.
    Parted(String, RawFd),
    /// Answered by [`ToWorker::Offsets`].
    AskOffsets,
    /// `main` has been brought back with this inherited file, whose descriptor follows. Answered by [`ToWorker::Go`].
    Inherited {
        /// The number under which the job was given it.
        number: RawFd,
        /// Whether the job has used it.
        is_used: bool,
        /// Whether it has one offset with this machine's command.
        is_shared: bool,
    },
    /// Not answered: it is about to wait for standard input.
    Starving,
    /// Not answered: whether it is on its way to standing still, and waits only for nodes.
    Settling(bool),
    /// It stands still, and takes orders until it is told to go.
    Paused(Standing),
    /// To prepare, it would copy so many bytes of a file into its memory. Answered by [`ToWorker::Room`].
    AskRoom(u64),
    /// It wants the output's own file. Answered by [`ToWorker::Lent`], or else as a [`Self::Gather`] is, and then it gets none.
    BorrowOutput,
    /// It only wants to know where the output stands in that file. Answered by [`ToWorker::Measured`], or else in the same way.
    MeasureOutput,
    /// Its memory may now be read.
    Prepared(Preparation),
    /// This thread is about to run the program, once it is told to go. If the worker has been brought back, it holds
    /// its locks again.
    Running(i32),
    /// It writes no more, and is about to leave the job.
    Leaving(Tally),
    /// It is ending the program, and has the other threads halt. None of them will pause again.
    Ending,
}

/// Where the job's output stands in its file.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    /// Of the command's descriptor.
    pub offset: u64,
    /// Of the file.
    pub length: u64,
}

/// Why a worker needs the job's output gathered.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Occasion {
    /// It is about to use the file that takes that.
    Look,
    /// It is about to ask for the length of that file.
    Measure,
    /// It is about to start a child.
    Spawn,
    /// It has waited for a child, which may have printed on another machine than `main`'s.
    Wait,
}

/// To a worker.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToWorker {
    /// Carry on.
    Go,
    /// No other incarnation can begin before this time [`since_boot`], so files may be changed until then.
    Lease(Duration),
    /// The same, and the thing is to be made with [`CLAIM_MARK`].
    Mark(Duration),
    /// The same, and the bytes are to leave the machine before the call returns.
    Flush(Duration),
    /// The call has been made, and has failed with this error, if any.
    Took(Option<i32>),
    /// Until the next checkpoint, names on that file system are to begin with this way to the root, which going back removes. It says whether
    /// that is sure to keep a late call out.
    Way(Option<(OsString, bool)>),
    /// Until then, the files of that folder are to be made in this directory, and linked to their names.
    Gate(Option<OsString>),
    /// The name is taken. The call must not be made, since it might find that free by then, of which the log has nothing.
    Taken,
    /// The directory is there already, since going back could not remove it. Tell the program that it has made it.
    Made,
    /// The name is such a directory, which the program has yet to make again, or is in one. Tell it that nothing is there.
    Hidden,
    /// The program's new process id, unless it keeps its old one.
    Id(Option<i32>),
    /// The name, device and inode of the file that takes the job's output, if one does.
    OutputFile(Option<(OsString, [u64; 2])>),
    /// So many bytes of output are still held. None if a checkpoint is in the way, and may need to halt the thread that asks.
    Gathered(Option<u64>),
    /// What it is to find.
    Show(Showing),
    /// The files that going back has made anew, each with its old inode and its new.
    Copies(Vec<(OsString, [u64; 2])>),
    /// The inodes that the program is to see in the place of these devices' real ones.
    Inodes(BTreeMap<(u64, u64), u64>),
    /// If any worker has read that descriptor of an earlier command, whether that came to its end.
    DrawnBefore(Option<bool>),
    /// Whether the undo log has had every move that the job has made in its command's files since the checkpoint.
    Offsets(bool),
    /// Whether no worker has run since the checkpoint, and none had a file's lock there.
    Lossless(bool),
    /// How far it had got ready for each of the users' signals, before the job went back, and until when [`since_boot`] they wait for that.
    Steps([crate::signal_board::Steps; crate::user_signal::PASSED.len()], Duration),
    /// How that child is to have itself watched.
    Watch {
        /// None if it need not be.
        plain: Option<crate::watcher::Plan>,
        /// If it is given a [stand-in](crate::stand_in) for a file.
        guarded: crate::watcher::Plan,
    },
    /// Whether it has descended from the program, if that is known.
    Descends(Option<bool>),
    /// Take whatever answer has come for your call, and say again where you stand. To a rank that has prepared: all
    /// have halted, so look at your open files again.
    LookAgain,
    /// Put into your memory all that the kernel knows of you, and start a new [`Tally`].
    Prepare,
    /// Whether it may.
    Room(bool),
    /// A descriptor follows.
    Lent,
    /// What the file would say if it had all that is held.
    Measured(Extent),
    /// Become the process of a checkpoint. The bytes of its mappings' runs follow, in order.
    Become(Blueprint),
}

/// An end that the program has seen, and that a SIGTERM at about that time may have caused. No checkpoint may then keep it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Suspicion {
    /// That of a child which has ended with 0, and which the signal would have killed. It may have missed the death of a child of its own.
    Weak,
    /// That of a child which could have turned the signal into its status.
    Strong,
    /// That of another program's pipe or socket, or a child's death by SIGTERM. It counts too if only the job's command has the signal.
    Ended,
}

/// Where a worker stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    /// The barrier at which it waits.
    pub barrier: Option<BarrierName>,
    /// What it has done.
    pub tally: Tally,
}

/// What a worker has done that a checkpoint must know.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// How often it has passed each barrier, modulo the number that fill it.
    pub passes: BTreeMap<BarrierName, u32>,
    /// The shared pages that it may have written since it last prepared.
    pub written: PageMap,
}

/// The text of a [`Change::Irreversible`] that only a job which has named no mode takes for one.
pub const KILLED_ITSELF: &str = "sent itself SIGKILL";

/// Something outside the job's memory that a worker is about to change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// These bytes of an open file, and its length.
    Bytes(RawFd, Range<u64>),
    /// The length of a file that is open for appending: these bytes are added, if nobody else's come first.
    Append(RawFd, Range<u64>),
    /// That nothing lies under a name. If something does, it is left as it is.
    Creation(Name),
    /// The same, for a directory. It may be answered by [`ToWorker::Made`].
    Directory(Name),
    /// None, but it looks at this name. It may be answered by [`ToWorker::Hidden`].
    Look(Name),
    /// None, but it opens this file to read it, and would do so again after going back.
    Read(Name),
    /// None, but it follows or reads the symbolic links in this name, and would do so again after going back.
    Follow(Name),
    /// The mode or the times of what lies under a name.
    Mode(Name),
    /// All that lies under a name.
    Removal(Name),
    /// Both of those, for a thing that gets another name.
    Move(Name, Name),
    /// That nothing lies under the second name, which the first one's file is to have too.
    Link(Name, Name),
    /// The offset in a file that the program has inherited, and so shares with its warden.
    InheritedOffset(RawFd),
    /// The locks on an open file, by a call that fails if another has one.
    Lock(RawFd, FileLock),
    /// Whatever the program that it is about to start will do.
    Spawn,
    /// Something that cannot be put back. The text follows "the program".
    Irreversible(String),
    /// None, but it maps this file to read it, up to this offset.
    Mapping(Name, u64),
    /// None, but the symbolic link that it is about to make says this.
    Pointing(OsString),
}

impl Change {
    /// Whether it can set the time of a file that keeps its name, and so is to be told of as a [`FromWorker::Write`].
    pub fn is_write(&self) -> bool {
        matches!(
            self,
            Self::Bytes(..) | Self::Append(..) | Self::Mode(_) | Self::Removal(Name { follows: true, .. })
        )
    }

    /// Whether it is to be told of as a [`FromWorker::Attempt`].
    pub fn is_contestable(&self) -> bool {
        match self {
            Self::Creation(name) | Self::Directory(name) | Self::Removal(name) => !name.follows,
            other => matches!(other, Self::Move(..) | Self::Link(..) | Self::Lock(..)),
        }
    }
}

/// Who is about to change a file, and how.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Writer {
    /// The id of the thread.
    pub thread: i32,
    /// How often its process has asked for a lock on a file.
    pub lock_requests: u64,
    /// Nanoseconds on the wall clock.
    pub time: u64,
    /// What the file is to get.
    pub source: Source,
}

/// Where the new bytes of a file come from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Source {
    /// These pieces of the worker's memory. It may give the tally's checksum of what each page of the file is to get, which spares a copy.
    Memory(Vec<Range<u64>>, Option<Vec<u32>>),
    /// Another of its open files, from this offset on.
    File(RawFd, u64),
    /// Stores to a mapping. These are the old bytes XOR the new.
    Stores(#[serde(with = "serde_bytes")] Vec<u8>),
    /// They are zeroes.
    Zeroes {
        /// Up to here.
        end: u64,
        /// Whether a shorter file is given that length.
        may_grow: bool,
    },
    /// There are none, but a shorter file is given this length.
    Extend(u64),
    /// There are none, and the file is given this length.
    Cut(u64),
    /// The call changes no byte, and no length.
    Nothing,
    /// They cannot be known before the call, as those of a pipe.
    Unknown,
}

/// How a call on a file has ended.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ending {
    /// As in [`Writer`].
    pub time: u64,
    /// Its result, unless it has failed.
    pub count: Option<u64>,
    /// The file's length and the descriptor's offset, if another call has moved either, so that this may have written further on.
    pub displaced: Option<[u64; 2]>,
}

/// A file just after a call has changed it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Outcome {
    /// In bytes.
    pub length: u64,
    /// When it was last modified.
    pub modified: SystemTime,
    /// When its inode last changed.
    pub changed: SystemTime,
}

/// A call that looks for a name, measures a file or lists a directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inquiry {
    /// The absolute name.
    pub path: OsString,
    /// Which kind of call.
    pub manner: Manner,
    /// When it is made.
    pub time: SystemTime,
    /// How often its thread has slept or waited so far. None if the worker is waiting for another program even now.
    pub waits: Option<u64>,
}

/// The kinds of [`Inquiry`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Manner {
    /// As `stat` and `access`.
    Follow,
    /// As `lstat`.
    NoFollow,
    /// It uses what it finds, as `open`, `chdir`, `readlink` and `rename` do.
    Open,
    /// It begins a listing.
    List,
}

/// A call by which programs keep each other out.
#[derive(Debug, Serialize, Deserialize)]
pub enum Contest {
    /// It has made this absolute name, which was free.
    Made(OsString),
    /// It has found that taken.
    Refused(OsString),
    /// It has removed that.
    Removed(OsString),
    /// Any other.
    Lasting,
}

/// What `stat` says of a thing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Measure {
    /// Its kind and permissions.
    pub mode: u32,
    /// In bytes.
    pub length: u64,
    /// In seconds and nanoseconds.
    pub modified: (i64, i64),
}

/// What an [`Inquiry`] is to find.
#[derive(Debug, Serialize, Deserialize)]
pub enum Showing {
    /// What is there.
    Present {
        /// So will all later ones of this process.
        is_for_good: bool,
    },
    /// What was there, if anything was.
    Thing(Option<Measure>),
    /// The entries that are there, but for these. Each has the `d_type` that it had, or none if it was not there.
    Entries(BTreeMap<OsString, Option<u8>>),
}

/// A path as a system call takes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Name {
    /// What a relative path starts from.
    pub directory: RawFd,
    /// The path.
    pub path: OsString,
    /// Whether a symbolic link at its end is followed.
    pub follows: bool,
}

/// A process's private address space.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Blueprint {
    /// Its mappings, in order.
    pub mappings: Vec<Mapping>,
    /// The features of the processor that it ran on.
    pub processor: std::collections::BTreeSet<String>,
}

/// One private mapping.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mapping {
    /// Its addresses.
    pub range: Range<usize>,
    /// As `mmap` takes it.
    pub protection: c_int,
    /// What it shows where it has not been written.
    pub backing: Backing,
    /// Where it has been.
    pub runs: Vec<Range<usize>>,
    /// The pages on which `MADV_GUARD_INSTALL` has made every access fault.
    pub guards: Vec<Range<usize>>,
}

impl Mapping {
    /// One of zeroes.
    pub fn blank(range: Range<usize>, protection: ProtFlags) -> Self {
        let (runs, guards) = Default::default();
        Self { range, protection: protection.bits() as c_int, backing: Backing::Nothing, runs, guards }
    }
}

/// What lies behind a mapping.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Backing {
    /// Zeroes.
    Nothing,
    /// A file.
    File {
        /// Its name.
        path: OsString,
        /// Where in it the mapping begins.
        offset: u64,
        /// Of the bytes that are mapped, or of all of a program or library.
        hash: [u8; 32],
        /// Whether stores would reach the file, once the mapping allowed them.
        may_store: bool,
    },
    /// Zeroes, up to the program break.
    Break,
    /// The first thread's stack, which grows by itself.
    Stack,
    /// The kernel's vDSO, or the data that goes with it.
    Kernel {
        /// Which kernel.
        build: String,
        /// The vDSO's bytes, or none for data.
        code: Vec<u8>,
    },
}

/// A message as it is sent.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(message, vec![0; 4]).expect("a vector has room for any message");
    let length = bytes.len() as u32 - 4;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    bytes
}

/// Sends all the bytes, without libc.
pub fn send(socket: impl AsFd, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        let send = || rustix::net::send(&socket, bytes, rustix::net::SendFlags::NOSIGNAL);
        bytes = &bytes[rustix::io::retry_on_intr(send)?..];
    }
    Ok(())
}

/// Receives one message and not a byte more. It allocates nothing until that has begun to come.
pub fn receive<M: DeserializeOwned>(socket: impl AsFd) -> io::Result<M> {
    let fill = |mut buffer: &mut [u8]| {
        while !buffer.is_empty() {
            match rustix::io::retry_on_intr(|| rustix::io::read(&socket, &mut *buffer))? {
                0 => return Err(io::Error::from(io::ErrorKind::UnexpectedEof)),
                count => buffer = &mut buffer[count..],
            }
        }
        Ok(())
    };
    let mut length = [0; 4];
    fill(&mut length)?;
    let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
    fill(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

/// Two hashes of a variable's name. They are parts of its FNV-1a, whose low bits are folded with the high.
pub fn marks_of_variable(name: &[u8]) -> [u16; 2] {
    let hash = name
        .iter()
        .fold(0xcbf2_9ce4_8422_2325, |it: u64, &byte| (it ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3));
    [0, 16].map(|shift| ((hash ^ hash >> 32) >> shift) as u16)
}
