//! A `DIR` works from any thread. Programs cannot look inside one, so each function on it is simply an RPC.

use crate::base::context::{Solo, in_program, is_child};
use crate::base::errors::last_error;
use crate::base::interposers::interposers;
use crate::base::layout::{self, Arena};
use crate::base::{arenas, stop};
use crate::remote::descriptors;
use crate::{heap, remote};
use libc::{DIR, c_int, c_long, dirent64};
use lockclock::interpose::fail;
use lockclock::next;
use serde_bytes::ByteBuf;
use std::collections::BTreeMap;

/// Any of libc's functions on a folder. Most ignore the position.
type Function = unsafe extern "C" fn(*mut DIR, c_long) -> c_long;

/// As much as libc reads of a folder at a time, on most file systems.
const KEPT_BYTES: usize = 32 << 10;
/// Some file systems allow longer names than a `dirent` has room for, but none longer than a path.
const LONGEST_ENTRY: usize = size_of::<dirent64>() + libc::PATH_MAX as usize;

/// A block of the shared heap with the latest entries that this thread has read of a folder, so that it can hand them on.
/// Many programs keep an entry for longer than POSIX allows, and get away with that until libc's buffer is full.
struct Entries {
    block: usize,
    used: usize,
}

static ENTRIES: Solo<BTreeMap<usize, Entries>> = Solo::new();

/// An entry must be copied before another deputy reads the next.
static READING: std::sync::Mutex<()> = std::sync::Mutex::new(());

fn is_foreign(folder: *mut DIR) -> bool {
    matches!(layout::arena_use(folder.addr()), Some(Arena::Libc))
        && in_program()
        && !arenas::own().libc_area().contains(&folder.addr())
}

/// Gives a shared copy of an entry.
fn keep(folder: *mut DIR, entry: &[u8]) -> c_long {
    let folder = folder.addr();
    let Entries { block, used } = ENTRIES.with(move |entries| entries.remove(&folder)).unwrap_or_else(|| {
        let block = heap::allocate(KEPT_BYTES + LONGEST_ENTRY, align_of::<dirent64>(), false);
        Entries {
            block: block
                .unwrap_or_else(|| stop(format_args!("has run out of shared memory; raise --memory"))),
            used: 0,
        }
    });
    let start = if used > KEPT_BYTES { 0 } else { used };
    // SAFETY: the block is this thread's, and has room for the longest entry from there.
    unsafe { entry.as_ptr().copy_to_nonoverlapping((block + start) as _, entry.len().min(LONGEST_ENTRY)) };
    let used = start + entry.len();
    ENTRIES.with(move |entries| entries.insert(folder, Entries { block, used }));
    (block + start) as c_long
}

fn forget(folder: *mut DIR) {
    let folder = folder.addr();
    ENTRIES.with(move |entries| entries.remove(&folder)).inspect(|entries| heap::free(entries.block));
}

/// For a deputy: gives what the function returned and the entry that it has read, or `errno`.
/// `None` if the folder was made from a third thread's descriptor.
fn run(
    (function, folder, position, reads): (usize, usize, c_long, bool),
) -> Option<Result<(c_long, ByteBuf), c_int>> {
    // SAFETY: the program has this folder open, libc lies at one address in every worker, and an entry is as long as it says.
    unsafe {
        descriptors::is_own(libc::dirfd(folder as _)).then(|| {
            let _one_at_a_time = READING.lock();
            fail(0);
            let result = std::mem::transmute::<usize, Function>(function)(folder as _, position);
            let entry = if reads { (result as *const dirent64).as_ref() } else { None };
            let bytes =
                entry.map_or(&[][..], |entry| std::slice::from_raw_parts(result as _, entry.d_reclen.into()));
            if last_error() == 0 { Ok((result, ByteBuf::from(bytes))) } else { Err(last_error()) }
        })
    }
}

fn visit(function: Function, folder: *mut DIR, position: c_long, reads: bool) -> (c_long, ByteBuf) {
    let owner = arenas::tenant_at(folder.addr());
    let outcome = remote::ask(owner, run, (function as usize, folder.addr(), position, reads));
    let Some(outcome) = outcome.unwrap_or(Some(Err(libc::EBADF))) else {
        stop(format_args!(
            "used a DIR that one thread made from another's descriptor; open both in one thread"
        ));
    };
    outcome.unwrap_or_else(|error| (fail(error).into(), ByteBuf::new()))
}

/// For a deputy: `fdopendir`. `None` if the descriptor is not this worker's.
fn open(descriptor: c_int) -> Option<Result<usize, c_int>> {
    // SAFETY: it takes no pointer.
    let folder = descriptors::is_own(descriptor).then(|| unsafe { libc::fdopendir(descriptor) })?;
    Some(if folder.is_null() { Err(last_error()) } else { Ok(folder.addr()) })
}

interposers! {
    /// It is made where its descriptor is, since only that process stays for as long as it is open.
    fn [fdopendir](descriptor: c_int) -> *mut DIR as real where in_program() => {
        let attempt = || match descriptors::owner_of(descriptor) {
            Some(owner) => Some(remote::ask(owner, open, descriptor)??.map_err(fail).unwrap_or(0) as _),
            None => Some(real(descriptor)),
        };
        descriptors::with_owners(attempt).unwrap_or_else(|| (fail(libc::EBADF), std::ptr::null_mut()).1)
    };
    fn [readdir, readdir64](folder: *mut DIR, unused: c_long) -> c_long as real where in_program() && !is_child() => {
        if is_foreign(folder) {
            let (_, entry) = visit(real, folder, 0, true);
            return if entry.is_empty() { 0 } else { keep(folder, &entry) };
        }
        let entry = real(folder, 0) as *const dirent64;
        if entry.is_null() { 0 } else { keep(folder, std::slice::from_raw_parts(entry.cast(), (*entry).d_reclen.into())) }
    };
    fn [readdir_r, readdir64_r](folder: *mut DIR, room: *mut dirent64, found: *mut *mut dirent64) -> c_int where is_foreign(folder) => {
        let (result, entry) = visit(next!(fn readdir(*mut DIR, c_long) -> c_long), folder, 0, true);
        room.cast::<u8>().copy_from_nonoverlapping(entry.as_ptr(), entry.len().min(size_of::<dirent64>()));
        *found = if entry.is_empty() { std::ptr::null_mut() } else { room };
        if result == -1 { last_error() } else { 0 }
    };
    fn [rewinddir, seekdir, telldir, dirfd](folder: *mut DIR, position: c_long) -> c_long as real where is_foreign(folder)
        => visit(real, folder, position, false).0;
    fn [closedir](folder: *mut DIR, unused: c_long) -> c_long as real where in_program() && !is_child() => {
        forget(folder);
        if is_foreign(folder) { visit(real, folder, 0, false).0 } else { real(folder, 0) }
    };
}
