//! Stopping a process's threads so that their registers lie in its memory, and starting them again in a copy.
//!
//! The program's thread signals each of the others, whose handler then waits. The kernel has put that thread's
//! registers on its stack. All that is left to keep is a stack pointer, and where its thread-local data is.

use super::kernel_state;
use super::registrations::Registrations;
use crate::base::image::own_record;
use crate::base::system_call::SystemCall;
use crate::base::{image, signals};
use crate::trap::dispatch;
use lockclock::next;
use lockclock::runtime::Deadline;
use lockclock_sys::warden::PAUSE_SIGNAL;
use rustix::fs::{Mode, OFlags, RawDir};
use rustix::thread::futex;
use std::arch::{asm, naked_asm};
use std::ffi::CStr;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::LazyLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI32, AtomicU32, AtomicU64, AtomicUsize};
use std::time::Duration;

/// The most threads in a process that is saved. It has a deputy for each worker that uses its files, and a job has fewer workers.
const MAX_THREADS: usize = 1 << 16;
/// Linux gives no thread a higher id.
const MAX_ID: usize = 1 << 22;
/// How long a thread gets to stop if it sleeps. One that waits for a core or a disk gets the failure timeout.
const PATIENCE: Duration = Duration::from_millis(500);
/// How often the threads are counted.
const PACE: Duration = Duration::from_micros(20);
/// How far into its record of a thread libc may keep the thread's id.
const RECORD_WORDS: usize = 512;

/// A thread that stands still.
#[repr(C)]
struct Thread {
    stack: AtomicUsize,
    /// Where libc keeps its record and its thread-local data.
    record: AtomicUsize,
    /// Set last.
    id: AtomicI32,
}

// SAFETY: all its fields are integers.
static THREADS: [Thread; MAX_THREADS] = unsafe { std::mem::zeroed() };
static COUNT: AtomicUsize = AtomicUsize::new(0);
/// A bit for the id of each of those.
static HALTED: [AtomicU64; MAX_ID / 64] = [const { AtomicU64::new(0) }; MAX_ID / 64];
/// Odd while threads are to stand still.
static ROUND: AtomicU32 = AtomicU32::new(0);
/// Where in its record of a thread libc keeps the thread's id.
static ID_OFFSET: AtomicUsize = AtomicUsize::new(0);
/// The record of the process's first thread.
static FIRST_RECORD: AtomicUsize = AtomicUsize::new(0);
/// The signals that are pending for any thread that stands still.
static PENDING: AtomicU64 = AtomicU64::new(0);
/// Where libc and the system's loader keep their locks. They must be found before any pause.
pub static SYSTEMS_DATA: LazyLock<[Range<usize>; 2]> = LazyLock::new(|| {
    [image::loaders_code().start, libcs_address()]
        .map(|address| image::around(address).map_or(0..0, |it| it.span(libc::PF_W)))
});
/// libc's functions that read a thread's id, and only later store it in a lock. A copy would store the old one.
pub static LOCKING_CODE: LazyLock<[Range<usize>; 2]> = LazyLock::new(|| {
    let libc = image::around(libcs_address());
    [c"pthread_mutex_lock", c"pthread_rwlock_wrlock"]
        .map(|name| libc.as_ref().and_then(|it| it.definition(name)).unwrap_or(0..0))
});

fn libcs_address() -> usize {
    next!(fn gnu_get_libc_version() -> *const libc::c_char) as usize
}

/// Learns where libc keeps a thread's id, by asking for the clock of a record whose words are numbered. To search a real
/// record for the id will not do: half of a pointer can be the same number. To be called by the first thread.
pub fn find_id_word() {
    /// A thread's clock is the complement of its id, followed by so many bits.
    const KIND_BITS: u32 = 3;
    #[repr(C, align(64))]
    struct Record([i32; RECORD_WORDS]);
    let (record, mut clock) = (Record(std::array::from_fn(|index| index as i32)), 0);
    let get_clock = next!(fn pthread_getcpuclockid(*const Record, *mut libc::clockid_t) -> libc::c_int);
    // SAFETY: it reads nothing of the record but the id.
    unsafe { get_clock(&record, &mut clock) };
    let offset = !(clock >> KIND_BITS) as usize * size_of::<i32>();
    // SAFETY: the record is longer than that.
    let is_id = || unsafe { *((own_record() + offset) as *const i32) } == signals::own_thread();
    assert!(offset < size_of::<Record>() && is_id(), "libc keeps each thread's id in its record");
    ID_OFFSET.store(offset, SeqCst);
    FIRST_RECORD.store(own_record(), SeqCst);
}

/// Whether a thread that stands still, or the caller, holds a lock that knows it by its id, as the loader's and the
/// locale's do.
fn is_any_owner() -> bool {
    let is_ours = |id| id == signals::own_thread() || is_halted(id);
    let is_mutex = |lock: &[i32]| matches!(*lock, [1..=2, _, owner, _, libc::PTHREAD_MUTEX_RECURSIVE, ..] if is_ours(owner));
    // Its state has the two bits of a writer, and both its futexes are taken. Ids can be small, so all of it must fit.
    let is_written = |lock: &[i32]| matches!(*lock, [state, _, 1 | 3, 1 | 3, 0, 0, writer, 0] if state & 3 == 3 && is_ours(writer));
    let [loaders, libcs] = SYSTEMS_DATA.clone().map(|data| {
        // SAFETY: the data can be read, and every other thread stands still.
        let words =
            || unsafe { std::slice::from_raw_parts((data.start / 8 * 8) as *const i32, data.len() / 4) };
        if data.is_empty() { &[] } else { words() }
    });
    crate::restart::owners::is_any_held()
        || loaders.windows(5).step_by(2).any(is_mutex)
        || libcs.windows(8).step_by(2).any(is_written)
}

/// The signals that the calling thread has blocked, and that are pending for it or for the process.
pub fn own_pending() -> u64 {
    let mut set = 0_u64;
    // SAFETY: the kernel fills that one word.
    let call =
        unsafe { SystemCall::new(libc::SYS_rt_sigpending, [(&raw mut set) as usize, size_of::<u64>()]) };
    call.make_raw().expect("its arguments are good");
    set
}

/// The signals that are pending for the threads that [`halt_others`] has halted.
pub fn pending() -> u64 {
    PENDING.load(SeqCst)
}

fn listed() -> &'static [Thread] {
    &THREADS[..COUNT.load(SeqCst).min(MAX_THREADS)]
}

fn mark(id: libc::pid_t, is_halted: bool) {
    let (word, bit) = (&HALTED[id as usize / 64], 1 << (id % 64));
    _ = if is_halted { word.fetch_or(bit, SeqCst) } else { word.fetch_and(!bit, SeqCst) };
}

fn is_halted(id: libc::pid_t) -> bool {
    HALTED.get(id as usize / 64).is_some_and(|word| word.load(SeqCst) >> (id % 64) & 1 == 1)
}

/// Lists the calling thread, and runs `wait`. True if it has returned in a copy of the process.
pub fn suspend(wait: &mut dyn FnMut()) -> bool {
    extern "C" fn run(work: &mut &mut dyn FnMut()) {
        work();
    }
    let (Some(thread), record, id) =
        (THREADS.get(COUNT.fetch_add(1, SeqCst)), own_record(), signals::own_thread())
    else {
        return false;
    };
    thread.record.store(record, SeqCst);
    let mut work = || {
        thread.id.store(id, SeqCst);
        mark(id, true);
        wait();
        // One that came too late for its round may be missing from the next one's list.
        mark(id, false);
    };
    let registrations = Registrations::capture(record, record + ID_OFFSET.load(SeqCst));
    let register = kernel_state::THREAD.capture();
    // SAFETY: it calls `run` with the last argument.
    let is_copy = unsafe { switch(thread, run, &mut (&mut work as &mut dyn FnMut())) };
    if is_copy {
        registrations.restore();
        register.restore();
    }
    is_copy
}

/// Pushes the registers that a call must keep, stores the stack pointer, and calls `run`. Gives false, unless it
/// returns by [`resume`].
#[unsafe(naked)]
#[allow(improper_ctypes_definitions)]
unsafe extern "C" fn switch(
    thread: &Thread,
    run: extern "C" fn(&mut &mut dyn FnMut()),
    work: &mut &mut dyn FnMut(),
) -> bool {
    naked_asm!(
        ".irp register, rbp, rbx, r12, r13, r14, r15",
        "push \\register",
        ".endr",
        "sub rsp, 8",
        "stmxcsr [rsp]",
        "fnstcw [rsp + 4]",
        "mov [rdi], rsp",
        "mov rdi, rdx",
        "call rsi",
        "add rsp, 56",
        "xor eax, eax",
        "ret",
    )
}

/// Returns from the [`switch`] that left this stack.
#[unsafe(naked)]
unsafe extern "C" fn resume(stack: usize) -> ! {
    naked_asm!(
        "mov rsp, rdi",
        "ldmxcsr [rsp]",
        "fldcw [rsp + 4]",
        "add rsp, 8",
        ".irp register, r15, r14, r13, r12, rbx, rbp",
        "pop \\register",
        ".endr",
        "mov eax, 1",
        "ret",
    )
}

/// For the signal's handler in any thread but the program's: waits until [`release`]. The program's signals are blocked there, or
/// their handlers would change its memory while that is read.
pub fn halt() {
    let round = ROUND.load(SeqCst);
    let mut wait = || {
        while ROUND.load(SeqCst) == round {
            let _ = futex::wait(&ROUND, futex::Flags::PRIVATE, round, None);
        }
    };
    if round.is_multiple_of(2) {
        return;
    }
    // No call here may go through libc: one that is trapped says that a child which was announced has been started.
    PENDING.fetch_or(own_pending(), SeqCst);
    if suspend(&mut wait) {
        wait();
        dispatch::watch_again();
    }
}

/// In a copy whose threads have yet to be released: the id that each had, and the one that it has.
pub fn renumbered() -> impl Iterator<Item = (libc::pid_t, libc::pid_t)> {
    listed().iter().map(|thread| {
        let word = thread.record.load(SeqCst) + ID_OFFSET.load(SeqCst);
        // SAFETY: the thread stands still, so its record is there, and [`revive`] has renewed that word.
        (thread.id.load(SeqCst), unsafe { *(word as *const libc::pid_t) })
    })
}

/// Lets the other threads go on.
pub fn release() {
    ROUND.fetch_add(1, SeqCst);
    let _ = futex::wake(&ROUND, futex::Flags::PRIVATE, i32::MAX as u32);
}

/// Has every other thread stand still until [`release`]. One of the runtime's may be in the middle of allocating.
pub fn halt_others() -> Result<(), String> {
    listed().iter().for_each(|thread| mark(thread.id.swap(0, SeqCst), false));
    COUNT.store(0, SeqCst);
    PENDING.store(0, SeqCst);
    ROUND.fetch_add(1, SeqCst);
    let obstacle = match await_halts() {
        Err(obstacle) => obstacle,
        Ok(()) if is_any_owner() => {
            "is loading a library or a locale, or holds a private read-write lock or recursive mutex"
        }
        Ok(()) => return Ok(()),
    };
    release();
    Err(obstacle.into())
}

/// Signals the other threads until all stand still. It gives up once none has halted for a while, and the rest sleep.
fn await_halts() -> Result<(), &'static str> {
    let timeout = Deadline::after(lockclock::runtime::welcome().job.failure_timeout);
    let (mut deadline, mut halted) = (Deadline::after(PATIENCE), 0);
    loop {
        let (is_late, mut has_hope) = (deadline.has_passed(), false);
        let left = for_each_unhalted(|id, folder, name| {
            has_hope = has_hope || is_late && is_held_up(folder, name).unwrap_or(true);
            signals::send_here(id, PAUSE_SIGNAL);
        });
        // The caller needs a place too.
        if listed().len() == MAX_THREADS {
            return Err("has more threads than a checkpoint can keep");
        } else if left == Ok(0) {
            return Ok(());
        } else if is_late {
            has_hope |= std::mem::replace(&mut halted, listed().len()) < halted;
            if !has_hope || timeout.has_passed() {
                return Err("has a thread that does not stand still");
            }
            deadline = Deadline::after(PATIENCE);
        }
        let _ = rustix::thread::nanosleep(&PACE.try_into().expect("it is short"));
    }
}

/// Visits the other threads that do not yet stand still, with their folders in `/proc`, and counts them.
fn for_each_unhalted(mut visit: impl FnMut(libc::pid_t, BorrowedFd, &CStr)) -> rustix::io::Result<usize> {
    let tasks = rustix::fs::open(c"/proc/self/task", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
    let (mut buffer, mut count) = ([MaybeUninit::uninit(); 4096], 0);
    let (mut entries, own) = (RawDir::new(&tasks, &mut buffer), signals::own_thread());
    while let Some(entry) = entries.next().transpose()? {
        let id = entry.file_name().to_str().ok().and_then(|name| name.parse().ok());
        if let Some(id) = id.filter(|&id| id != own && !is_halted(id)) {
            visit(id, tasks.as_fd(), entry.file_name());
            count += 1;
        }
    }
    Ok(count)
}

/// Whether a thread wants a core or waits for a disk. It allocates nothing, since a halted thread may have the heap's lock.
fn is_held_up(tasks: BorrowedFd, name: &CStr) -> rustix::io::Result<bool> {
    let folder = rustix::fs::openat(tasks, name, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
    // The state follows the id and a name of up to 15 bytes, in brackets. All the rest are numbers.
    let mut start = [0; 64];
    rustix::io::read(rustix::fs::openat(folder, c"stat", OFlags::CLOEXEC, Mode::empty())?, &mut start)?;
    Ok(matches!(start.rsplit(|&byte| byte == b')').next(), Some([_, b'R' | b'D', ..])))
}

/// Where a copy begins, as the first thread, with all signals blocked. It starts every other thread, and then becomes
/// the one that was first.
pub extern "C" fn revive() -> ! {
    use libc::*;
    const FLAGS: c_int = CLONE_VM
        | CLONE_FS
        | CLONE_FILES
        | CLONE_SIGHAND
        | CLONE_THREAD
        | CLONE_SYSVSEM
        | CLONE_SETTLS
        | CLONE_PARENT_SETTID;
    let id_word = |thread: &Thread| thread.record.load(SeqCst) + ID_OFFSET.load(SeqCst);
    const ARCH_SET_FS: usize = 0x1002;
    // SAFETY: that record has come back with the rest, and nothing has used this thread's since it was overwritten.
    let moved =
        unsafe { SystemCall::new(SYS_arch_prctl, [ARCH_SET_FS, FIRST_RECORD.load(SeqCst)]) }.make_raw();
    moved.expect("the record's address is a user's");
    kernel_state::note_inherited();
    let is_first = |thread: &&Thread| thread.record.load(SeqCst) == own_record();
    let first = listed().iter().find(is_first).expect("the first thread stood still too");
    // SAFETY: each thread goes on where it stood, with its own stack and record, and libc's note of its id is renewed.
    unsafe {
        let id = SystemCall::new(SYS_gettid, []).make_raw();
        *(id_word(first) as *mut i32) = id.expect("it never fails") as i32;
        for thread in listed().iter().filter(|thread| !is_first(thread)) {
            let start = || {
                let (id_word, mut result) = (id_word(thread), SYS_clone);
                asm!(
                    "syscall", "test rax, rax", "jnz 2f", "mov rdi, rsp", "jmp {resume}", "2:",
                    resume = sym resume, inout("rax") result, in("rdi") FLAGS as usize, in("rsi") thread.stack.load(SeqCst),
                    in("rdx") id_word, in("r8") thread.record.load(SeqCst), out("rcx") _, out("r11") _,
                );
                if result > 0 { Ok(()) } else { Err(std::io::Error::from_raw_os_error(-result as i32)) }
            };
            lockclock_sys::tasks::insist(start).expect("cannot start a thread; raise `ulimit -u`");
        }
        resume(first.stack.load(SeqCst))
    }
}
