//! A threads program's named semaphores that have lost their names. Python's `multiprocessing` makes all its locks so, and tqdm and
//! `ThreadPool` use those between threads.
//!
//! A named semaphore exists on one machine, and no checkpoint can keep it. But once it is unlinked while no other process has it, none
//! can get it. So it is then replaced by an unnamed one in the shared heap, to which its address leads from every thread.
//!
//! Why it is safe. The kernel grants a lease for writing only on a file that nobody else has open or mapped. A later child loses its
//! semaphores at `exec`, and the job stops if it uses one before. No address of a named semaphore is used twice.

use super::machines_own::Name;
use crate::base::commons::{Place, Record};
use crate::base::context::{ProcessWide, in_program, is_child};
use crate::base::image;
use crate::base::interposers::interposers;
use crate::base::layout::ATTACHMENTS;
use crate::base::own_addresses::ALIGNMENT;
use crate::heap;
use crate::restart::effects;
use libc::{c_char, c_int, c_uint, sem_t};
use lockclock::{next, runtime};
use rustix::fs::{Mode, OFlags};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use std::ffi::CStr;
use std::os::fd::{AsRawFd, OwnedFd};

/// How glibc's name for a semaphore's file begins, and how it does for one of `multiprocessing`'s.
const FILES: &[u8] = b"/dev/shm/sem.";
const PYTHONS_FILES: &[u8] = b"/dev/shm/sem.mp-";

/// The file and the address of each `sem_open` of this thread's that has had no `sem_close`.
static OPEN: ProcessWide<Vec<(Vec<u8>, usize)>> = ProcessWide::new(Vec::new());

/// For each place of an attachment, the address of the semaphore that has replaced it.
// SAFETY: zero is none.
static REPLACEMENTS: Record<[usize; (ATTACHMENTS.end - ATTACHMENTS.start) / ALIGNMENT]> =
    unsafe { Record::at(Place::Semaphores) };

fn index_of(address: usize) -> Option<usize> {
    (ATTACHMENTS.contains(&address) && address.is_multiple_of(ALIGNMENT) && (in_program() || is_child()))
        .then(|| (address - ATTACHMENTS.start) / ALIGNMENT)
}

/// The object that the program means by this one, and is about to use.
#[inline]
pub(super) fn resolve<T>(object: *mut T) -> *mut T {
    let meant = replacement_of(object);
    if meant != object && is_child() {
        refuse_child();
    }
    meant
}

/// A child of `fork` has only a copy of the replacement, so its parent would miss what it did. Its trap stops the job at any call that waits.
#[cold]
fn refuse_child() -> ! {
    // SAFETY: it takes no pointer.
    unsafe { libc::syscall(libc::SYS_sched_yield) };
    unreachable!("a child's calls are trapped")
}

#[inline]
fn replacement_of<T>(object: *mut T) -> *mut T {
    match index_of(object.addr()).map(|index| REPLACEMENTS.glance_at(|all| all[index])) {
        None | Some(0) => object,
        Some(replacement) => replacement as *mut T,
    }
}

fn file_of(name: &CStr) -> Vec<u8> {
    FILES.iter().chain(name.to_bytes().iter().skip_while(|&&it| it == b'/')).copied().collect()
}

/// Python draws another name if one is taken, so going back need not free its names.
fn unrecorded_for_python<R>(file: &[u8], call: impl FnOnce() -> R) -> R {
    let is_python = || runtime::privately(|| image::objects().iter().any(image::Object::is_python));
    if file.starts_with(PYTHONS_FILES) && is_python() { effects::unrecorded(call) } else { call() }
}

/// Has `open` make a thread's `sem_open`.
pub(super) fn open(name: &CStr, flags: c_int, open: impl FnOnce() -> *mut sem_t) -> *mut sem_t {
    let file = file_of(name);
    let semaphore = if flags & libc::O_EXCL == 0 { open() } else { unrecorded_for_python(&file, open) };
    Name::Semaphore(&file).note_open(semaphore != libc::SEM_FAILED);
    if semaphore != libc::SEM_FAILED {
        let address = semaphore.expose_provenance();
        OPEN.with(move |open| open.push((file, address)));
    }
    semaphore
}

/// Whether the semaphore at `address` is all that anybody has of its `file`.
fn is_last_use(file: &OwnedFd, address: usize) -> bool {
    let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::FIXED);
    let maps = std::fs::read("/proc/self/maps").unwrap_or_default();
    let (start, inode) = (format!("{address:x}-"), rustix::fs::fstat(file).map(|it| it.st_ino.to_string()));
    // Another program may have given the name to a new semaphore.
    let is_its = |line: &str| line.starts_with(&start) && line.split(' ').nth(4) == inode.as_deref().ok();
    // SAFETY: the same bytes are mapped again. The old mapping would count as another user.
    String::from_utf8_lossy(&maps).lines().any(is_its)
        && unsafe {
            mmap(address as _, size_of::<sem_t>(), access, flags, file, 0).is_ok()
                && libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_WRLCK) == 0
        }
}

/// # Safety
/// This thread must have a named semaphore at `address`, and nobody else.
unsafe fn replace(address: usize, index: usize) {
    let mut words = [0; size_of::<sem_t>() / size_of::<c_uint>()];
    let opens = OPEN.with(move |open| open.extract_if(.., |it| it.1 == address).count());
    // SAFETY: the caller's promise. Both kinds of semaphore begin with their count.
    unsafe {
        words[0] = (address as *const c_uint).read();
        (*REPLACEMENTS.pointer())[index] = heap::copy_of(&words).expose_provenance();
        (0..opens).for_each(|_| _ = next!(fn sem_close(*mut sem_t) -> c_int)(address as _));
    }
}

fn unlink(name: &CStr, unlink: impl FnOnce() -> c_int) -> c_int {
    let path = file_of(name);
    Name::Semaphore(&path).note_unlink();
    let own = OPEN.with(|open| open.clone()).into_iter().rfind(|it| it.0 == path);
    let Some((index, (copy, address))) = own.and_then(|it| Some((index_of(it.1)?, it))) else {
        return unlink();
    };
    let open = move || rustix::fs::open(copy, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty());
    let file = runtime::on_private_stack(|| {
        runtime::privately(|| open().map(lockclock_sys::descriptor::out_of_the_way))
    });
    let status = unrecorded_for_python(&path, unlink);
    let is_ours = move || file.is_ok_and(|file| status == 0 && is_last_use(&file, address));
    if runtime::on_private_stack(|| runtime::privately(is_ours)) {
        // SAFETY: that has just been found.
        unsafe { replace(address, index) };
    }
    status
}

interposers! {
    fn [sem_unlink](name: *const c_char) -> c_int as real where in_program() => unlink(CStr::from_ptr(name), || real(name));
    fn [sem_close](semaphore: *mut sem_t) -> c_int as real => {
        if replacement_of(semaphore) != semaphore {
            return 0;
        } else if in_program() {
            let address = semaphore.addr();
            OPEN.with(move |open| open.extract_if(.., |it| it.1 == address).next());
        }
        real(semaphore)
    };
}
