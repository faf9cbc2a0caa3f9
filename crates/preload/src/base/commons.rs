//! The runtime's own records in shared memory, each under a lock of its own.
//!
//! They are ordinary shared data, so the job's promises cover them: a worker that dies leaves no record half
//! changed, and none locked.

use super::context::{is_alone, is_child};
use super::layout::COMMONS;
use lockclock::runtime;
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use lockclock_protocol::job::Consistency;
use std::marker::PhantomData;

/// The address space of one record. Only what is touched costs anything.
const RECORD_BYTES: usize = 1 << 34;

/// Which record.
#[derive(Clone, Copy)]
pub enum Place {
    Depot,
    Keys,
    ExitHandlers,
    MainsResult,
    Stalled,
    Random,
    Rand48,
    Descriptors,
    Attachments,
    MappedFiles,
    FirstStores,
    Windows,
    ExecutableMappings,
    WindowAddresses,
    Arenas,
    LargeStacks,
    HashTable,
    OnceMarks,
    StandardUnits,
    Children,
    ChildIds,
    UnlistedChildren,
    OwnThreads,
    Loads,
    LibraryPlaces,
    /// Only a lock, like the next two.
    Lending,
    Atomics,
    Loading,
    /// Only a lock.
    LocaleCaches,
    UnsavedStores,
    FileWriters,
    Settings,
    FortransRandom,
    Tokens,
    Crawling,
    Strictness,
    IntervalTimer,
    Timers,
    ScratchBlocks,
    QuickExitHandlers,
    RecordLocks,
    OpenFileLocks,
    CxxIndices,
    Locales,
    Registrations,
    ForkHandlers,
    ThreadNames,
    FutexWaiters,
    RenewableLoads,
    UsersOfThreadData,
    FileOffsets,
    OptionScan,
    SystemLog,
    AccountLists,
    Semaphores,
    MachinesOwn,
    /// Only a lock, like the next.
    StandardOutput,
    StandardError,
    AffinityFormat,
    Provisos,
    Stacks,
    DepositedSettings,
    Posted,
    Threadprivate,
    Allocators,
    Mkl,
    CxxTables,
    GeneratedCode,
}

impl Place {
    fn address(self) -> usize {
        COMMONS.start + self as usize * RECORD_BYTES
    }

    pub fn lock(self) -> LockId {
        LockId(Address(self.address() as u64))
    }
}

/// A record that starts as all zeroes.
pub struct Record<T>(Place, PhantomData<fn() -> T>);

impl<T> Record<T> {
    /// # Safety
    /// All zeroes must be a valid `T`, and no other record may have this place.
    pub const unsafe fn at(place: Place) -> Self {
        assert!(size_of::<T>() <= RECORD_BYTES);
        Self(place, PhantomData)
    }

    /// What `look` finds in the record, as of what has been published to this worker. A part that is being changed must only
    /// give a wrong answer.
    pub fn glance_at<R>(&self, look: impl FnOnce(&T) -> R) -> R {
        // SAFETY: the place is this record's. The compiler cannot know that it is the same as last time.
        look(unsafe { &*std::hint::black_box(self.0.address() as *const T) })
    }

    /// For a record that stands for a global of libc's, which the program guards as it does its own.
    pub fn pointer(&self) -> *mut T {
        self.0.address() as *mut T
    }

    /// For a record that all its users guard with some other lock than its own.
    pub fn set_under_another_lock(&self, value: T) {
        // SAFETY: the place is this record's.
        unsafe { (self.0.address() as *mut T).write_volatile(value) }
    }

    /// Runs `work` on the record, with signal handlers held off. Until there is a second thread this takes
    /// no lock, since the first `pthread_create` publishes what was written.
    pub fn with<R>(&self, work: impl FnOnce(&mut T) -> R) -> R {
        // SAFETY: the place is this record's, and no other worker uses it while we hold its lock.
        locked(self.0.address(), || work(unsafe { &mut *(self.0.address() as *mut T) }))
    }

    /// The same for a change that others only [glance at](Self::glance_at). It is published at once, since a mutex that does
    /// not publish would not hand over what was written under the record's lock.
    pub fn announce<R>(&self, work: impl FnOnce(&mut T) -> R) -> R {
        let result = self.with(work);
        if !is_alone() && runtime::welcome().job.consistency != Consistency::Release {
            runtime::call(Call::PublishAroundSections).expect("a publication is never refused");
        }
        result
    }
}

/// Whether the program has asked for this lock. Those of atomic words have odd names.
pub fn is_programs(LockId(Address(name)): LockId) -> bool {
    name.is_multiple_of(2) && !COMMONS.contains(&(name as usize))
}

/// Whether this worker holds a lock that is not a record's.
pub fn is_in_programs_section() -> bool {
    runtime::inspect(|worker| worker.held().any(|lock| !COMMONS.contains(&(lock.0.0 as usize))))
}

/// Whether a publication shows others what this worker has just written. In the program's sections it may be held back.
pub fn may_publish() -> bool {
    !(is_alone() || runtime::welcome().job.outlives_workers() && is_in_programs_section())
}

/// Runs `work` under the runtime's own lock of this name, as [`Record::with`] does.
pub fn locked<R>(name: usize, work: impl FnOnce() -> R) -> R {
    let lock = LockId(Address(name as u64));
    runtime::privately(|| {
        // A child has a copy of all memory to itself.
        if is_alone() || is_child() {
            return work();
        }
        call(Call::Lock(lock));
        let result = work();
        call(Call::UnlockOwn(lock));
        result
    })
}

fn call(call: Call) {
    runtime::call(call).expect("a record's lock is taken and given up in turn");
}

/// A list with room for `LIMIT` items, for use in a record. Zeroes are an empty one.
pub type List<T, const LIMIT: usize> = arrayvec::ArrayVec<T, LIMIT>;
