//! A `DIR` works from any thread. Programs cannot look inside one, so each function on it is simply an errand.

use crate::base::context::{Solo, in_program};
use crate::base::layout::{self, Plot};
use crate::base::stand_ins::stand_ins;
use crate::base::{plots, stop};
use crate::remote::descriptors;
use crate::remote::{self, Errand};
use libc::{DIR, c_int, c_long, dirent64};
use lockclock::interpose::fail;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::collections::BTreeMap;
use std::ptr::null_mut;

#[derive(Serialize, Deserialize)]
struct Visit(usize, Operation);

#[derive(Serialize, Deserialize)]
enum Operation {
    Read,
    Rewind,
    Seek(c_long),
    Tell,
    Descriptor,
    Close,
}

/// The latest entry of each foreign folder that this thread reads.
static ENTRIES: Solo<BTreeMap<usize, Box<dirent64>>> = Solo::new(BTreeMap::new());

impl Errand for Visit {
    /// What the function returned and the entry that it read, or `errno`.
    /// `None` if the folder was made from a third thread's descriptor.
    type Outcome = Option<Result<(c_long, ByteBuf), c_int>>;

    fn run(self) -> Self::Outcome {
        // SAFETY: the program has this folder open.
        descriptors::is_own(unsafe { libc::dirfd(self.0 as _) }).then(|| self.apply())
    }
}

impl Visit {
    fn apply(self) -> Result<(c_long, ByteBuf), c_int> {
        let (folder, mut entry) = (self.0 as *mut DIR, ByteBuf::new());
        fail(0);
        // SAFETY: the program has this folder open, and an entry is as long as it says.
        let result = unsafe {
            match self.1 {
                Operation::Read => {
                    let _one_at_a_time = READING.lock();
                    let found = libc::readdir64(folder);
                    if !found.is_null() {
                        entry
                            .extend(std::slice::from_raw_parts(found.cast::<u8>(), (*found).d_reclen.into()));
                    }
                    0
                }
                Operation::Rewind => (libc::rewinddir(folder), 0).1,
                Operation::Seek(position) => (libc::seekdir(folder, position), 0).1,
                Operation::Tell => libc::telldir(folder),
                Operation::Descriptor => libc::dirfd(folder).into(),
                Operation::Close => libc::closedir(folder).into(),
            }
        };
        std::io::Error::last_os_error()
            .raw_os_error()
            .filter(|&error| error != 0)
            .map_or(Ok((result, entry)), Err)
    }
}

/// An entry must be copied before another deputy reads the next.
static READING: std::sync::Mutex<()> = std::sync::Mutex::new(());

fn is_foreign(folder: *mut DIR) -> bool {
    matches!(layout::plot_use(folder.addr()), Some(Plot::Libc))
        && in_program()
        && !plots::own().libc_area().contains(&folder.addr())
}

fn visit(folder: *mut DIR, operation: Operation) -> Result<(c_long, ByteBuf), c_int> {
    let outcome = remote::ask(plots::tenant_at(folder.addr()), &Visit(folder.addr(), operation));
    outcome.unwrap_or(Some(Err(libc::EBADF))).unwrap_or_else(|| {
        stop(format_args!(
            "used a DIR that one thread made from another's descriptor; open both in one thread"
        ))
    })
}

fn apply(folder: *mut DIR, operation: Operation) -> c_long {
    visit(folder, operation).map_or_else(|error| fail(error).into(), |(result, _)| result)
}

fn read(folder: *mut DIR) -> *mut dirent64 {
    let bytes = visit(folder, Operation::Read).map(|(_, bytes)| bytes).map_err(fail).unwrap_or_default();
    ENTRIES.with(|entries| {
        // SAFETY: all zeroes is an entry, and no more is copied than it holds.
        unsafe {
            let entry =
                &raw mut **entries.entry(folder.addr()).or_insert_with(|| Box::new(std::mem::zeroed()));
            entry
                .cast::<u8>()
                .copy_from_nonoverlapping(bytes.as_ptr(), bytes.len().min(size_of::<dirent64>()));
            if bytes.is_empty() { null_mut() } else { entry }
        }
    })
}

fn close(folder: *mut DIR) -> c_int {
    ENTRIES.with(|entries| entries.remove(&folder.addr()));
    apply(folder, Operation::Close) as c_int
}

stand_ins! {
    fn [readdir, readdir64](folder: *mut DIR) -> *mut dirent64 where is_foreign(folder) => read(folder);
    fn [rewinddir](folder: *mut DIR) where is_foreign(folder) => _ = apply(folder, Operation::Rewind);
    fn [seekdir](folder: *mut DIR, position: c_long) where is_foreign(folder) => _ = apply(folder, Operation::Seek(position));
    fn [telldir](folder: *mut DIR) -> c_long where is_foreign(folder) => apply(folder, Operation::Tell);
    fn [dirfd](folder: *mut DIR) -> c_int where is_foreign(folder) => apply(folder, Operation::Descriptor) as c_int;
    fn [closedir](folder: *mut DIR) -> c_int where is_foreign(folder) => close(folder);
}
