//! The register of what a process or a thread can tell the kernel to keep for it. Each row asks the kernel for its value, and gives that back.
//!
//! A copy gets a value back only if the original had changed it. What that had inherited, as from `numactl`, belongs to its machine.
//! Nothing here allocates or goes through libc, since other threads may be halted anywhere.
//!
//! [`Surroundings`](super::surroundings::Surroundings) has signals, timers and limits, which can put a checkpoint off, and
//! [`registrations`](super::registrations) has the addresses that the kernel writes to.

use crate::base::system_call::SystemCall;
use crate::restart::effects;
use libc::*;
use lockclock_memory::PAGE_SIZE;
use rustix::io::Errno;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

type Value = [usize; 3];

struct Row {
    /// What the program must not go on without, if it is more than a matter of speed.
    need: Option<&'static str>,
    /// An error says that this kernel has no such thing.
    capture: fn(&mut Value) -> Result<(), Errno>,
    restore: fn(&Value) -> Result<(), Errno>,
}

/// Some rows, and the values with which the process began.
pub struct Register<const N: usize> {
    rows: [Row; N],
    inherited: [[AtomicUsize; 3]; N],
}

/// The values that a copy is to be given.
pub struct Saved<const N: usize>(&'static Register<N>, [Option<Value>; N]);

pub type OfProcess = Saved<6>;

const ARCH_SET_GS: usize = 0x1001;
const ARCH_GET_GS: usize = 0x1004;
const ARCH_GET_XCOMP_PERM: usize = 0x1022;
const ARCH_REQ_XCOMP_PERM: usize = 0x1023;
const MEMBARRIER_GET_REGISTRATIONS: usize = 1 << 9;
/// `MEMBARRIER_CMD_PRIVATE_EXPEDITED` and its two variants. The command that registers for each is the next bit.
const PRIVATE_FENCES: [usize; 3] = [1 << 3, 1 << 5, 1 << 7];
const PROTECTION_KEYS: usize = 16;
/// The memory nodes that a value has room for, and one more, as the kernel counts them.
const NODES: usize = 2 * usize::BITS as usize + 1;

/// A row for a number that `prctl` gives as its result.
macro_rules! option {
    ($need:expr, $get:expr, $set:expr) => {
        Row {
            need: $need,
            capture: |value| call(SYS_prctl, [$get as usize]).map(|it| value[0] = it),
            restore: |value| tell(SYS_prctl, [$set as usize, value[0]]),
        }
    };
}

pub static PROCESS: Register<6> = Register::of([
    Row {
        need: Some("its registration for membarrier"),
        capture: |value| {
            value[0] = call(SYS_membarrier, [MEMBARRIER_GET_REGISTRATIONS]).unwrap_or_else(|_| {
                // Before Linux 6.3, only a refusal tells.
                PRIVATE_FENCES
                    .into_iter()
                    .filter(|&it| call(SYS_membarrier, [it]).is_ok())
                    .map(|it| it << 1)
                    .sum()
            });
            Ok(())
        },
        restore: |&[commands, ..]| bits_of(commands).try_for_each(|bit| tell(SYS_membarrier, [1 << bit])),
    },
    Row {
        need: Some("its permission to use the processor's AMX"),
        capture: |value| tell(SYS_arch_prctl, [ARCH_GET_XCOMP_PERM, address(value)]),
        restore: |&[features, ..]| {
            let mut given = Value::default();
            tell(SYS_arch_prctl, [ARCH_GET_XCOMP_PERM, address(&mut given)])?;
            // The last is the one that must be asked for, and it brings those that it needs.
            bits_of(features & !given[0])
                .last()
                .map_or(Ok(()), |bit| tell(SYS_arch_prctl, [ARCH_REQ_XCOMP_PERM, bit]))
        },
    },
    Row {
        need: Some("its protection keys"),
        capture: |value| {
            let is_allocated = |page, key| tell(SYS_pkey_mprotect, [page, PAGE_SIZE, 0, key]).is_ok();
            with_new_page(|page| {
                (1..PROTECTION_KEYS).filter(|&it| is_allocated(page, it)).map(|it| 1 << it).sum()
            })
            .map(|keys| value[0] = keys)
        },
        restore: |&[keys, ..]| {
            let mut allocated = 0;
            while keys & !allocated != 0 {
                allocated |= 1 << call(SYS_pkey_alloc, [0, 0])?;
            }
            bits_of(allocated & !keys).try_for_each(|key| tell(SYS_pkey_free, [key]))
        },
    },
    // `mlockall(MCL_FUTURE)`. The kernel refuses to discard a locked page.
    Row {
        need: None,
        capture: |value| {
            with_new_page(|page| call(SYS_madvise, [page, PAGE_SIZE, MADV_DONTNEED as usize]).is_err())
                .map(|is_locked| value[0] = is_locked.into())
        },
        restore: |_| tell(SYS_mlockall, [(MCL_FUTURE | MCL_ONFAULT) as usize]),
    },
    Row {
        need: Some("its role as a subreaper"),
        capture: |value| tell(SYS_prctl, [PR_GET_CHILD_SUBREAPER as usize, address(value)]),
        restore: |value| tell(SYS_prctl, [PR_SET_CHILD_SUBREAPER as usize, value[0]]),
    },
    Row {
        need: None,
        capture: |value| call(SYS_prctl, [PR_GET_THP_DISABLE as usize]).map(|it| value[0] = it),
        restore: |value| tell(SYS_prctl, [PR_SET_THP_DISABLE as usize, value[0] & 1, value[0] & !1]),
    },
]);

pub static THREAD: Register<7> = Register::of([
    Row {
        need: Some("its name"),
        capture: |value| tell(SYS_prctl, [PR_GET_NAME as usize, address(value)]),
        restore: |value| tell(SYS_prctl, [PR_SET_NAME as usize, value.as_ptr().expose_provenance()]),
    },
    Row {
        need: Some("the base of its segment GS"),
        capture: |value| tell(SYS_arch_prctl, [ARCH_GET_GS, address(value)]),
        restore: |value| tell(SYS_arch_prctl, [ARCH_SET_GS, value[0]]),
    },
    Row {
        need: Some("its personality"),
        capture: |value| call(SYS_personality, [u32::MAX as usize]).map(|it| value[0] = it),
        restore: |value| tell(SYS_personality, [value[0]]),
    },
    // Another machine may lack those nodes.
    Row {
        need: None,
        capture: |value| tell(SYS_get_mempolicy, [address(value), address(&mut value[1..]), NODES]),
        restore: |value| tell(SYS_set_mempolicy, [value[0], value[1..].as_ptr().expose_provenance(), NODES]),
    },
    option!(Some("its promise to gain no privileges"), PR_GET_NO_NEW_PRIVS, PR_SET_NO_NEW_PRIVS),
    option!(Some("its wish to keep its capabilities"), PR_GET_KEEPCAPS, PR_SET_KEEPCAPS),
    option!(None, PR_GET_TIMERSLACK, PR_SET_TIMERSLACK),
]);

fn call<const N: usize>(number: i64, arguments: [usize; N]) -> Result<usize, Errno> {
    // SAFETY: each pointer leads to a value, which has room for what the kernel uses, or to a page that nothing else knows of.
    unsafe { SystemCall::new(number, arguments) }.make_raw()
}

fn tell<const N: usize>(number: i64, arguments: [usize; N]) -> Result<(), Errno> {
    call(number, arguments).map(drop)
}

fn address(words: &mut [usize]) -> usize {
    words.as_mut_ptr().expose_provenance()
}

fn bits_of(set: usize) -> impl Iterator<Item = usize> {
    (0..usize::BITS as usize).filter(move |bit| set & 1 << bit != 0)
}

fn with_new_page<R>(look: impl FnOnce(usize) -> R) -> Result<R, Errno> {
    let page = call(SYS_mmap, [0, PAGE_SIZE, PROT_NONE as usize, (MAP_PRIVATE | MAP_ANONYMOUS) as usize])?;
    let found = look(page);
    tell(SYS_munmap, [page, PAGE_SIZE]).map(|()| found)
}

/// To be called by the first thread, as the process begins or becomes a copy.
pub fn note_inherited() {
    PROCESS.note_inherited();
    THREAD.note_inherited();
}

impl Row {
    fn value(&self) -> Option<Value> {
        let mut value = Value::default();
        (self.capture)(&mut value).ok().map(|()| value)
    }
}

impl<const N: usize> Register<N> {
    const fn of(rows: [Row; N]) -> Self {
        Self { rows, inherited: [const { [const { AtomicUsize::new(0) }; 3] }; N] }
    }

    fn note_inherited(&self) {
        for (row, inherited) in self.rows.iter().zip(&self.inherited) {
            inherited
                .iter()
                .zip(row.value().unwrap_or_default())
                .for_each(|(word, value)| word.store(value, Relaxed));
        }
    }

    /// Of the calling thread. A process that has confined itself is never saved, and its filter may forbid these questions.
    pub fn capture(&'static self) -> Saved<N> {
        let changed = |index: usize| {
            let inherited = self.inherited[index].each_ref().map(|it| it.load(Relaxed));
            self.rows[index].value().filter(|&it| it != inherited)
        };
        Saved(self, if effects::is_confined() { [None; N] } else { std::array::from_fn(changed) })
    }
}

impl<const N: usize> Saved<N> {
    /// In the copy of that thread.
    pub fn restore(&self) {
        for (row, value) in self.0.rows.iter().zip(&self.1) {
            if let (Some(Err(error)), Some(need)) = (value.as_ref().map(row.restore), row.need) {
                lockclock::runtime::fatal(format_args!(
                    "a worker of the checkpoint cannot go on, since this machine refuses it {need}: {error}"
                ));
            }
        }
    }
}
