//! Named semaphores, message queues and System V objects are each machine's own. Threads that opened one name on two machines would
//! have two objects, and so exclude or reach nobody. The job stops instead.

use crate::base::commons::{List, Place, Record};
use crate::base::context::in_program;
use crate::base::interposers::interposers;
use crate::base::stop;
use libc::{c_char, c_int, c_uint, key_t};
use lockclock::runtime;
use std::ffi::CStr;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

/// Later ones are not listed.
const MAX_NAMES: usize = 1 << 16;

/// The hash of each name, with that of the place where it has been opened.
// SAFETY: zeroes are an empty list.
static OPENED: Record<List<(u64, u64), MAX_NAMES>> = unsafe { Record::at(Place::MachinesOwn) };

#[derive(Clone, Copy, Hash)]
pub(super) enum Name<'a> {
    Semaphore(&'a [u8]),
    Queue(&'a CStr),
    SystemV(&'static str, key_t),
}

fn hash_of(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

impl Name<'_> {
    /// The same for all processes that would find the same object.
    fn place(self) -> u64 {
        let root = if let Self::Semaphore(_) = self { c"/dev/shm" } else { c"/proc/self/ns/ipc" };
        let look = move || {
            let root = rustix::fs::stat(root).map(|it| (it.st_dev, it.st_ino));
            hash_of((std::fs::read("/proc/sys/kernel/random/boot_id").ok(), root.ok()))
        };
        runtime::on_private_stack(move || runtime::privately(look))
    }

    /// To be told when the program has tried to open it, before it can use the result.
    pub fn note_open(self, has_succeeded: bool) {
        let (name, place) = (hash_of(self), self.place());
        let first = OPENED.with(|all| {
            let first = all.iter().find(|it| it.0 == name).map(|it| it.1);
            if first.is_none() && has_succeeded {
                _ = all.try_push((name, place));
            }
            first
        });
        if first.is_some_and(|first| first != place) {
            let kind = match self {
                Self::Semaphore(_) => "named semaphore",
                Self::Queue(_) => "message queue",
                Self::SystemV(kind, _) => kind,
            };
            stop(format_args!(
                "opened a {kind} that the program has opened on another machine, and each has its own; use sem_init and \
                 ordinary memory between threads"
            ));
        }
    }

    /// To be told when it has tried to remove it.
    pub fn note_unlink(self) {
        let name = hash_of(self);
        OPENED.with(|all| all.retain(|it| it.0 != name));
    }
}

fn noted(name: Name, result: c_int) -> c_int {
    if !matches!(name, Name::SystemV(_, libc::IPC_PRIVATE)) {
        name.note_open(result >= 0);
    }
    result
}

interposers! {
    /// Its last two arguments may be missing, and their registers are then passed on as they are.
    fn [mq_open](name: *const c_char, flags: c_int, mode: c_uint, attributes: usize) -> c_int as real where in_program()
        => noted(Name::Queue(CStr::from_ptr(name)), real(name, flags, mode, attributes));
    fn [mq_unlink](name: *const c_char) -> c_int as real where in_program() => {
        Name::Queue(CStr::from_ptr(name)).note_unlink();
        real(name)
    };
    fn [semget](key: key_t, count: c_int, flags: c_int) -> c_int as real where in_program()
        => noted(Name::SystemV("System V semaphore", key), real(key, count, flags));
    fn [msgget](key: key_t, flags: c_int) -> c_int as real where in_program()
        => noted(Name::SystemV("System V queue", key), real(key, flags));
    fn [shmget](key: key_t, size: usize, flags: c_int) -> c_int as real where in_program()
        => noted(Name::SystemV("System V segment", key), real(key, size, flags));
}
