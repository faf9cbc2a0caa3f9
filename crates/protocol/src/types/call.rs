//! What a program asks of its worker's page logic, and what that logic needs of real memory.

use super::binding::Span;
use super::job::Place;
use crate::{CondId, LockId, NodeId, WaitId, WorkerId};
use lockclock_memory::{Address, Image, Page, PageBytes, PageDiff, PageMap, Stamp};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// One thing that a program does which plain loads and stores cannot. A worker makes one call at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// A load or store faulted. When the call is done, the access is to be tried again.
    Touch {
        /// Where.
        address: Address,
        /// What it needed. A fault on a page that is present counts as a write.
        access: Access,
        /// Whether [`Answer::Windowed`] would do.
        takes_window: bool,
        /// The bytes around that one which the instruction uses, once [`Answer::Sealed`] has asked for them.
        operand: Option<Span>,
    },
    /// Follows [`Answer::Watched`]: one instruction is about to use just these bytes, each range within a page. Waits while
    /// another worker holds any of them back. Their pages can then be touched, until the next call of another kind.
    Watch(Vec<(Range<Address>, Access)>),
    /// The same for the runtime, which is handed nothing: it sees the bytes from before their sections, and never waits.
    Glance(Vec<(Range<Address>, Access)>),
    /// A [`Call::Watch`] that is refused as [`Refusal::Busy`] if any of its pages may have held-back bytes, and so never waits.
    TryWatch(Vec<(Range<Address>, Access)>),
    /// In place of those, where other threads must not find the pages present. They stay absent, and the runtime does
    /// the instruction's work with [`Worker::peek`](crate::worker::Worker::peek) and its like.
    Borrow {
        /// The bytes, each range within a page.
        ranges: Vec<Range<Address>>,
        /// Those of them that are only stored to, and are to [overwrite](crate::worker::Worker::poke) what others hold back.
        overwritten: Vec<Range<Address>>,
        /// False as in [`Call::Glance`].
        waits: bool,
    },
    /// Asks what other workers have [`Handed`] over in an aligned word. The program must never be given that.
    Handed(Address),
    /// That instruction is over.
    Watched,
    /// Takes a mutex. Gives up with [`Refusal::TimedOut`] once the worker is told of a deadline.
    Lock(LockId),
    /// Takes a mutex if it is free, else [`Refusal::Busy`].
    TryLock(LockId),
    /// Ends a section, and is done when the section is saved.
    Unlock(LockId),
    /// The same for a lock of the runtime's own, which a signal that follows must not take for its mutex.
    UnlockOwn(LockId),
    /// Unlocks and waits for a signal or a deadline, then locks again in either case.
    Wait {
        /// What to wait on.
        cond: CondId,
        /// The mutex, which is held.
        lock: LockId,
        /// False for the runtime's own waits, which hand over nothing of the program's.
        publishes: bool,
    },
    /// The first part of a [`Call::Wait`]: joins the queue, and unlocks. The worker may then make other calls.
    Enqueue {
        /// What to wait on.
        cond: CondId,
        /// The mutex, which is held.
        lock: LockId,
        /// As for the whole call.
        publishes: bool,
        /// A name that no other wait of this worker's has.
        wait: WaitId,
    },
    /// The second part: waits for a signal or a deadline, and leaves the queue. If it has to
    /// [make way](crate::worker::Worker::make_way) first, it stays in the queue, and gives [`Refusal::Busy`].
    Sleep(WaitId),
    /// Wakes waiters.
    Signal {
        /// Whose.
        cond: CondId,
        /// All of them, or one.
        all: bool,
        /// False for the runtime's own signals, as in [`Call::Wait`].
        publishes: bool,
    },
    /// Stands for a signal if nobody waits. Otherwise it wakes nobody, and gives [`Refusal::Busy`].
    SignalNobody(CondId),
    /// Passes on all that the worker wrote or was shown. Its open sections are saved so far, unless the job
    /// [outlives](super::job::Job::outlives) it: then their writes are held back, and whoever uses those waits.
    Publish,
    /// For a worker that holds the readers of its ordered stores: the same, but the node may put off what none of them needs.
    Show,
    /// For the runtime's own ends: a [`Self::Publish`], but it hands over nothing that is written in the open sections.
    PublishAroundSections,
    /// Saves what an unlock of this lock would, and publishes that too. The lock stays held.
    PublishSection(LockId),
    /// Leaves what has been written under this lock to the sections around it, so that its own unlock saves nothing, and holds all
    /// their bytes back. It is for the lock of an atomic or an initialiser, in a job that outlives the worker. If another worker
    /// waits for those writes for long, the sections are *cut*: they are published so far, and this worker's death then ends the job.
    LeaveToOuter {
        /// The lock.
        lock: LockId,
        /// Others load those bytes without the lock. So the worker will now interrupt them all, and then give it up.
        interrupts: bool,
    },
    /// Part of this lock's section is about to be saved, by an inner lock that is not the program's. So it is cut, and can no longer
    /// be discarded.
    Cut(LockId),
    /// Counts these bytes as written now, later than `after`, whatever they hold: for reused memory. Stops
    /// with [`Refusal::Lost`] at the first page that has died with a node.
    Rewrite {
        /// The bytes.
        range: Range<Address>,
        /// The time of the worker that gave them up.
        after: Stamp,
    },
    /// Makes these pages zeroes everywhere, as if nobody had ever written them, and gives their memory back. All their
    /// writes must have come before this call, and nobody may use them until it is done. No section's loss takes it back,
    /// and if the worker dies meanwhile they may hold anything.
    Discard(Vec<Range<Page>>),
    /// Promises that after its next barrier the worker only reads, and comes straight back to that barrier. It may then be
    /// kept at the first meeting until the second is over. No checkpoint could be taken meanwhile.
    Stay,
    /// These pages have been freed. Takes back those of the worker's stores to them that have not reached the image.
    Undo(Range<Page>),
    /// These bytes, which were free, are being dealt again. Takes back the open sections' stores to them, and has the next
    /// unlock pass on what they hold, whatever the consistency.
    Renew(Range<Address>),
    /// Saves what was written before this lock was taken, under the others that are held, and publishes nothing. It is for
    /// memory that the lock's next holder may use anew, while those sections are still open.
    SaveOuter(LockId),
    /// These pages are about to be used, so the node should fetch them all at once. It does not wait for them.
    Foresee(PageMap),
    /// The program has been given these pages as one vast block. If it fills them, they may not fit into its machine.
    Allocated(Range<Page>),
    /// Answered by [`Answer::Alive`], without a message between nodes.
    Alive(WorkerId),
    /// A question for the job's registry. Barriers, spawns and leaving publish first.
    Ask(Question),
    /// Answered by [`Answer::Hops`], without a message between nodes.
    Hops,
}

/// A question for the registry, the one replicated record of what concerns the whole job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// The address of a named region, which is made on first use. Answered by [`Answer::Address`].
    Region {
        /// Its name.
        name: String,
        /// Its size.
        bytes: u64,
    },
    /// The same for a scratch region, which does not outlive the job. Its name is not that of any region.
    Scratch {
        /// Its name.
        name: String,
        /// Its size.
        bytes: u64,
    },
    /// Lets these pages stay with this worker's node, and die with it, in a job that outlives its workers.
    MarkScratch(Range<Page>),
    /// The end of all the address space dealt so far. Answered by [`Answer::Address`].
    Frontier,
    /// Waits at a barrier. Answered by [`Answer::Passed`], or after a deadline by [`Refusal::TimedOut`]: that arrival has not counted.
    Barrier(Barrier),
    /// Only in logs of formats up to 15, under `auto`. It changes nothing.
    Publishing(LockId),
    /// Publishes, and has a thread started on some node. [`Question::Child`] tells its number.
    Spawn {
        /// What it is to be, and where.
        start: Start,
    },
    /// The thread that a worker started after so many others. Answered by [`Answer::Spawned`].
    Child(WorkerId, u32),
    /// Waits until a worker has left or died. Answered by [`Answer::Joined`] or [`Refusal::OwnerDead`].
    Join(WorkerId),
    /// The worker's last call. Sections still open are discarded.
    Leave {
        /// A thread's result, or a rank's exit status.
        value: u64,
    },
    /// Ends the whole job, as `exit` does in a threaded program. Never answered.
    End {
        /// The job's exit status.
        status: i32,
        /// What to tell the user, if anything.
        reason: Option<String>,
    },
    /// What a [`Question::Join`] becomes when it is given up: the same, but [`Refusal::Busy`] in place of waiting.
    TryJoin(WorkerId),
    /// The node that a worker runs on. Answered by [`Answer::Node`].
    Locate(WorkerId),
    /// Says that the program can go on without a worker that has died.
    HandlesDeaths,
    /// Says that a threads program's heap has grown to so many bytes.
    Allocated(u64),
    /// Answered after a round, so that the worker is shown every write that had been saved, under any lock.
    Round,
    /// Says that others may wait for this worker's writes without its locks, so that its death is announced only after a round.
    HoldsBack,
    /// Says that the join of this worker which follows has a deadline, so that the asker may yet come to a barrier.
    TimesJoin(WorkerId),
    /// Says that a barrier has just been set up, so that earlier deaths were not of its members.
    NewBarrier(Barrier),
    /// Says that `main` has written under a lock that it did not really take, since no other thread could run.
    SavedPrivately,
    /// Says which build of a library a rank has. Refused with [`Refusal::WrongSize`] if another rank has another.
    Library {
        /// Its path.
        name: String,
        /// Its build ID.
        build: Vec<u8>,
    },
    /// Says that a thread is ending while it holds a mutex, which later holders must then look up.
    Orphan,
    /// Takes back a [`Question::MarkScratch`], since these pages are being freed.
    UnmarkScratch(Range<Page>),
    /// Only in logs of format 15: says whether the worker has a section with a change in that format's ledger.
    HasLedgeredSection(bool),
    /// Refused with [`Refusal::WrongSize`] unless a region of this name has been made.
    HasRegion(String),
}

/// What a creator says of a new thread.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    /// Handed to the new worker's process as they are.
    pub bytes: Vec<u8>,
    /// Where it is to run, if not in the place that its number gives it.
    pub place: Option<Place>,
}

/// Which barrier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Barrier {
    /// The one of all living ranks.
    All,
    /// A `pthread_barrier_t`.
    At {
        /// Its address.
        address: Address,
        /// Workers that fill it.
        count: u32,
        /// Tells one initialisation at this address from another.
        instance: u64,
    },
}

/// How a call ended.
pub type Outcome = Result<Answer, Refusal>;

/// What a call that succeeded gives back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// Nothing more to say.
    Done,
    /// Where a region starts.
    Address(Address),
    /// The barrier is complete.
    Passed {
        /// True for exactly one of its waiters.
        serial: bool,
    },
    /// The new thread.
    Spawned(WorkerId),
    /// The value that the worker left with.
    Joined(u64),
    /// False once nothing more of that worker can be saved.
    Alive(bool),
    /// Where a worker runs.
    Node(NodeId),
    /// The page that was touched is still absent, since each use of it needs a [`Call::Watch`].
    Watched,
    /// What [`Call::Handed`] has asked.
    Handed(Handed),
    /// The page that was touched is still absent, and the byte lies in one of the worker's [windows](crate::worker::Worker::windows).
    Windowed,
    /// The messages between nodes that have led here, one after another, since the worker last asked.
    Hops(u32),
    /// The page that was touched for this is still absent, since it is [withheld](crate::worker::Worker::withhold).
    Withheld(Access),
    /// The page that was touched is [sealed](super::cell). It must be touched again, with the operand.
    Sealed,
}

/// The bytes of a word that other workers have handed over, and hold back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Handed {
    /// These, which may be none.
    Known {
        /// A bit for each.
        which: u8,
        /// What they will hold if their section is saved as it was handed over.
        values: [u8; Self::BYTES],
    },
    /// Some, whose values the node has not been told.
    Untold,
}

impl Handed {
    /// The size of such a word.
    pub const BYTES: usize = 8;

    pub(crate) fn of(bytes: [Option<u8>; Self::BYTES]) -> Self {
        let which = bytes.iter().rev().fold(0, |higher, byte| higher << 1 | u8::from(byte.is_some()));
        Self::Known { which, values: bytes.map(Option::unwrap_or_default) }
    }
}

/// Why a call did not succeed. Each has a POSIX error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// `EBUSY`.
    #[error("the mutex is held by another worker")]
    Busy,
    /// `ETIMEDOUT`.
    #[error("the deadline passed")]
    TimedOut,
    /// `EPERM`.
    #[error("this worker does not hold the mutex")]
    NotHeld,
    /// `EDEADLK`.
    #[error("this worker would wait for itself")]
    Deadlock,
    /// `EOWNERDEAD`. A barrier that gives this has still published.
    #[error("a worker died")]
    OwnerDead,
    /// `ENOMEM`.
    #[error("the shared address space is full; raise --memory")]
    NoSpace,
    /// `EINVAL`.
    #[error("the size is zero, or not the one that the region was made with")]
    WrongSize,
    /// `ESRCH`.
    #[error("there is no such worker")]
    NoSuchWorker,
    /// `ENOTRECOVERABLE`.
    #[error("a dead node kept the only copy of this page")]
    Lost(Page),
}

/// What a page allows, or an instruction needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// Loads only.
    Read,
    /// Loads and stores.
    Write,
}

/// A worker's view of the shared address space.
///
/// Every page starts absent, and faults when touched. It can be *mapped*, and is then the image's own page, or be a
/// private *copy*, which always allows writes.
pub trait Memory {
    /// The image of the worker's node.
    fn image(&mut self) -> &mut dyn Image;

    /// The pages that are part of it. A grant may reach beyond them.
    fn ranges(&self) -> impl Iterator<Item = Range<Page>>;

    /// The few pages that can never be mapped, because some of their bytes are the worker's own.
    fn unshareable(&self) -> impl Iterator<Item = Page>;

    /// The pages of the worker's own stack, once other workers can reach them.
    fn stack(&self) -> Range<Page>;

    /// Maps pages that are absent, or changes what mapped ones allow.
    fn map(&mut self, pages: Range<Page>, access: Access);

    /// Maps zeroes that cannot be written, and cost no memory, at pages that are absent.
    fn map_zeroes(&mut self, pages: Range<Page>);

    /// Makes mapped pages absent.
    fn unmap(&mut self, pages: Range<Page>);

    /// Makes consecutive absent pages copies. Where the worker has bytes of its own, they replace those in `pages`.
    fn install(&mut self, first: Page, pages: &mut [PageBytes]);

    /// The same for one copy that is [guarded](Self::guard) from the start.
    fn install_guarded(&mut self, page: Page, bytes: &mut PageBytes) {
        self.install(page, std::slice::from_mut(bytes));
        self.guard(page, true);
    }

    /// Whether other threads than the one that makes a call may use the pages that are present.
    fn has_bystanders(&self) -> bool {
        false
    }

    /// Has a store to a copy fault, or no longer. A new copy is not guarded.
    fn guard(&mut self, page: Page, is_guarded: bool);

    /// Learns that the program has stored to a page that is absent.
    fn note_stored(&mut self, page: Page);

    /// The contents of a copy.
    fn bytes(&self, page: Page) -> &PageBytes;

    /// Stores a diff's bytes in a copy, and touches no others.
    fn patch(&mut self, page: Page, diff: &PageDiff);

    /// Stores in the image the bytes in which a copy differs from its `twin`, and touches no others.
    fn store_changes(&mut self, page: Page, twin: &PageBytes);

    /// Makes copies absent.
    /// The other pages `around` them are absent. If those fill a page table, it is freed too.
    fn discard(&mut self, pages: Range<Page>, around: Range<Page>);

    /// Frees the page table of these pages, which are all absent.
    fn vacate(&mut self, table: Range<Page>);

    /// Whether so many scattered pages are present that all should go before another comes.
    fn crowded(&self) -> bool;

    /// Makes every page absent, once there are no copies.
    fn unmap_all(&mut self);
}
