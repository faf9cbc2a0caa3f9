//! This process's part of each *view*: a [window](super::windows) that is only read, and so is the kernel's.
//!
//! A process that can open the file maps all of the window at its first fault there. Any other fetches pieces from the window's home.
//! Once a view has become a copy, its home keeps the kernel's mapping elsewhere as a *pin*. That reads the file under any name or
//! none, and unlike a descriptor it has no part in record locks, and does not count against `ulimit -n`.
//!
//! Nothing here touches shared memory, so a deputy can do all of it for another worker.

use super::PIECE_BYTES;
use crate::base::context::{ProcessWide, is_deputy};
use crate::base::layout::VIEWS;
use crate::base::system_call::SystemCall;
use crate::remote::coherence::{self, Want};
use crate::remote::identity::Identity;
use crate::remote::opened::Trail;
use crate::remote::parked;
use lockclock::runtime;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use rustix::io::Errno;
use rustix::mm::{self, MapFlags, MremapFlags, ProtFlags};
use serde_bytes::ByteBuf;
use std::collections::{BTreeMap, VecDeque};
use std::ffi::{CString, OsStr, OsString};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;

/// With so many fetched pieces in a process, the oldest is dropped for the next.
const MAX_PIECES: usize = 256;

/// A mapping of the kernel's, which ends when this is dropped.
pub struct Real(pub Range<usize>);

impl Drop for Real {
    fn drop(&mut self) {
        // SAFETY: the range is this value's. Whoever touches it later faults.
        unsafe { mm::munmap(self.0.start as _, self.0.len()) }.expect("it was mapped");
    }
}

impl Real {
    fn zeroes(length: usize, access: ProtFlags) -> Result<Self, Errno> {
        // SAFETY: the kernel picks a free address.
        let start = unsafe { mm::mmap_anonymous(std::ptr::null_mut(), length, access, MapFlags::PRIVATE) }?;
        Ok(Self(start.addr()..start.expose_provenance() + length))
    }

    /// Maps a file for reading, in one step with unmapping what is at `start`. Without that the kernel picks a place.
    fn of(file: BorrowedFd, offset: u64, start: Option<usize>, length: usize) -> Result<Self, Errno> {
        coherence::using(file, Want::Read, || ());
        // A client of NFS then finds that what it has cached is stale. `mmap` reports any real fault.
        _ = rustix::fs::statx(file, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, StatxFlags::CTIME);
        let flags = MapFlags::PRIVATE | start.map_or(MapFlags::empty(), |_| MapFlags::FIXED);
        // SAFETY: a window's addresses are for this alone.
        let start =
            unsafe { mm::mmap(start.unwrap_or(0) as _, length, ProtFlags::READ, flags, file, offset) }?;
        Ok(Self(start.addr()..start.expose_provenance() + length))
    }

    /// Moves it over whatever is at `start`.
    fn move_to(&mut self, start: usize) -> Result<(), Errno> {
        let length = self.0.len();
        // SAFETY: the callers own both places.
        unsafe { mm::mremap_fixed(self.0.start as _, length, length, MremapFlags::MAYMOVE, start as _) }?;
        self.0 = start..start + length;
        Ok(())
    }
}

struct Attached {
    /// At the window's addresses, unless it is a pin.
    real: Real,
    offset: u64,
    file: Identity,
    is_home: bool,
    /// Whether a deputy has mapped it, and the program's thread may have faulted there just before.
    is_unnoticed: bool,
}

impl Attached {
    /// By the file's present name.
    fn trail(&self) -> Option<Trail> {
        let link = format!("/proc/self/map_files/{:x}-{:x}", self.real.0.start, self.real.0.end);
        Some(Trail::by_name(self.file, rustix::fs::readlink(link, Vec::new()).ok()?))
    }
}

struct Views {
    /// By the start of the window.
    attached: BTreeMap<usize, Attached>,
    /// The oldest first.
    pieces: VecDeque<Real>,
    /// How often pieces have been found stale. One that was on its way meanwhile may be so too.
    droppings: u64,
}

impl Views {
    fn drop_pieces(&mut self, range: &Range<usize>) {
        self.pieces.retain(|Real(piece)| piece.end <= range.start || range.end <= piece.start);
        self.droppings += 1;
    }
}

static OWN: ProcessWide<Views> =
    ProcessWide::new(Views { attached: BTreeMap::new(), pieces: VecDeque::new(), droppings: 0 });

/// The kernel is given buffers on the stack, and a fault must not find the lock held.
fn with_own<R>(work: impl FnOnce(&mut Views) -> R) -> R {
    runtime::on_private_stack(move || OWN.with(work))
}

/// What a process is to a window.
#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Role {
    Viewer,
    Home,
    HomeOfCopy,
}

/// Has the kernel map a window, which begins at this offset.
pub fn attach(file: BorrowedFd, (range, offset, role): (Range<usize>, u64, Role)) -> Result<(), Errno> {
    with_own(move |own| {
        // The program's thread may be reading there, and must find no gap.
        if let Some(attached) = own.attached.get_mut(&range.start) {
            attached.is_home |= role != Role::Viewer;
            return Ok(());
        }
        own.drop_pieces(&range);
        let real = Real::of(file, offset, (role != Role::HomeOfCopy).then_some(range.start), range.len())?;
        let attached = Attached {
            real,
            offset,
            file: Identity::of(file)?,
            is_home: role != Role::Viewer,
            is_unnoticed: is_deputy(),
        };
        own.attached.insert(range.start, attached);
        Ok(())
    })
}

/// The same by name. False if the file cannot be found here.
pub fn attach_by((trail, place): (Trail, (Range<usize>, u64, Role))) -> bool {
    let file = parked::take_readable(trail.identity).or_else(|| trail.follow(OFlags::RDONLY));
    file.is_some_and(|file| (attach(file.as_fd(), place).is_ok(), parked::close(file)).0)
}

/// Whether something was mapped at this address of a view, so that a fault there is the program's own.
pub fn was_present(address: usize) -> bool {
    with_own(move |own| {
        match own.attached.range_mut(..=address).next_back().filter(|(_, it)| it.real.0.contains(&address)) {
            Some((_, attached)) => !std::mem::take(&mut attached.is_unnoticed),
            None => own.pieces.iter().any(|Real(piece)| piece.contains(&address)),
        }
    })
}

pub fn detach(window: Range<usize>) {
    with_own(move |own| {
        own.attached.remove(&window.start);
        own.drop_pieces(&window);
    });
}

/// Frees the addresses of a view that has become a copy.
pub fn withdraw(window: Range<usize>) {
    with_own(move |own| {
        own.drop_pieces(&window);
        let Some(mut home) = own.attached.remove(&window.start).filter(|it| it.is_home) else { return };
        let move_aside = |room: Real| home.real.move_to(room.0.start).map(|()| std::mem::forget(room));
        // Without a pin the file is still found by its name.
        if Real::zeroes(window.len(), ProtFlags::empty()).and_then(move_aside).is_ok() {
            own.attached.insert(window.start, home);
        }
    });
}

/// For the program's thread: makes those addresses shared memory.
pub fn give_way(window: Range<usize>) {
    if !runtime::is_shared(window.start) {
        withdraw(window.clone());
        // SAFETY: nothing is mapped there now.
        unsafe { runtime::share(window) };
    }
}

/// Has the window at `start` show what another machine has written to a `part` of it. NFS promises that to whoever opens the file
/// afterwards. The new mapping also keeps no `flock` of the program's.
pub fn renew((start, part): (usize, Range<usize>)) {
    with_own(move |own| {
        own.drop_pieces(&part);
        let Some(attached) = own.attached.get_mut(&start) else { return };
        // No other machine can reach a file that has no name.
        let Some(file) = attached.trail().and_then(|trail| trail.follow(OFlags::RDONLY)) else { return };
        let Real(old) = &attached.real;
        match Real::of(file.as_fd(), attached.offset, Some(old.start), old.len()) {
            Ok(same_place) => std::mem::forget(same_place),
            Err(_) => drop(own.attached.remove(&start)),
        }
        if !part.is_empty() {
            coherence::drop_unmapped_pages(file.as_fd());
        }
        parked::close(file);
    });
}

/// For the home of the window at `start`: the way to its file now.
pub fn trail(start: usize) -> Option<Trail> {
    with_own(move |own| own.attached.get(&start)?.trail())
}

/// For that home: so many bytes from an offset, or those up to the end of the file's last page.
pub fn read((start, offset, length): (usize, u64, usize)) -> Option<ByteBuf> {
    with_own(move |own| {
        let attached = own.attached.get(&start)?;
        let mut bytes = vec![0_u8; length];
        let from = attached.real.0.start + (offset - attached.offset) as usize;
        let [to, from] = [bytes.as_mut_ptr().expose_provenance(), from].map(|start| [start, length]);
        let [to, from] = [&to, &from].map(|vector| vector.as_ptr().expose_provenance());
        let process = rustix::process::getpid().as_raw_pid() as usize;
        // SAFETY: each is one `iovec`. Beyond the file's end this stops short, where a load would raise `SIGBUS`.
        match unsafe { SystemCall::new(libc::SYS_process_vm_readv, [process, to, 1, from, 1]) }.make_raw() {
            Ok(count) => bytes.truncate(count),
            Err(Errno::FAULT) => bytes.clear(),
            Err(_) => return None,
        }
        Some(bytes.into())
    })
}

/// Maps the piece of a window around `address`, with the bytes that `fetch` gives for it, unless those may be stale already.
pub fn fetch_piece(
    window: &Range<usize>,
    address: usize,
    fetch: impl FnOnce(usize, &mut [u8]) -> Result<usize, Errno>,
) -> Result<(), Errno> {
    let start = address - (address - window.start) % PIECE_BYTES;
    let mut piece = Real::zeroes(PIECE_BYTES.min(window.end - start), ProtFlags::READ | ProtFlags::WRITE)?;
    let droppings = with_own(|own| own.droppings);
    // SAFETY: it has just been mapped, and nothing else knows of it.
    unsafe {
        fetch(start, super::bytes(piece.0.clone()))?;
        mm::mprotect(piece.0.start as _, piece.0.len(), mm::MprotectFlags::READ)?;
    }
    with_own(move |own| {
        if own.droppings == droppings {
            piece.move_to(start)?;
            own.pieces.push_back(piece);
            own.pieces.drain(..own.pieces.len().saturating_sub(MAX_PIECES));
        }
        Ok(())
    })
}

/// The starts of the windows of which this process is the home.
pub fn homes() -> Vec<usize> {
    with_own(|own| own.attached.iter().filter(|(_, it)| it.is_home).map(|(&start, _)| start).collect())
}

/// What a checkpoint has of this process's views and pins, whose bytes it leaves out: the files of those that it is the home of.
pub struct Saved {
    files: Vec<SavedFile>,
    pub left_out: Vec<Range<usize>>,
}

struct SavedFile {
    path: CString,
    inode: u64,
    length: i64,
    place: (Range<usize>, u64, Role),
}

impl Saved {
    /// An error says what the worker has that could not be mapped again.
    pub fn capture() -> Result<Self, String> {
        // This is the first part of a checkpoint to look at any file.
        coherence::renew_open_files();
        with_own(|own| {
            let mut saved = Self { files: Vec::new(), left_out: vec![VIEWS] };
            for (&start, home) in own.attached.iter().filter(|(_, it)| it.is_home) {
                let role = if home.real.0.start == start { Role::Home } else { Role::HomeOfCopy };
                saved.left_out.extend((role == Role::HomeOfCopy).then(|| home.real.0.clone()));
                let (path, inode) = (home.trail().map(|it| it.path).unwrap_or_default(), home.file.inode);
                let place = (start..start + home.real.0.len(), home.offset, role);
                match rustix::fs::stat(&path).ok().filter(|it| it.st_ino == inode) {
                    Some(status) => {
                        saved.files.push(SavedFile { path, inode, length: status.st_size, place })
                    }
                    None if role == Role::Home => {
                        return Err(format!("has {} mapped", path.to_string_lossy()));
                    }
                    None => {}
                }
            }
            Ok(saved)
        })
    }

    /// In a copy of the process: maps them again. Its warden has compared their contents. Gives those that have come back as
    /// copies, each with its old inode and its new.
    pub fn restore(&self) -> std::io::Result<Vec<(OsString, [u64; 2])>> {
        with_own(|own| {
            own.attached.clear();
            own.drop_pieces(&VIEWS);
        });
        // The checkpoint has left a blank there. The shared parts are about to be mapped again too.
        drop(Real(VIEWS));
        let mut copies = Vec::new();
        for saved in &self.files {
            match saved.restore() {
                Ok(inode) if inode == saved.inode => {}
                Ok(inode) => {
                    copies.push((OsStr::from_bytes(saved.path.to_bytes()).into(), [saved.inode, inode]))
                }
                // The checkpoint has all of a copy.
                Err(_) if saved.place.2 == Role::HomeOfCopy => {}
                Err(error) => {
                    let path = saved.path.to_string_lossy();
                    return Err(std::io::Error::other(format!("{path}, which it has mapped: {error}")));
                }
            }
        }
        Ok(copies)
    }
}

impl SavedFile {
    fn restore(&self) -> std::io::Result<u64> {
        let file = rustix::fs::open(&self.path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?;
        let status = rustix::fs::fstat(&file)?;
        // The warden has judged whether it may have grown.
        if status.st_size < self.length || status.st_size > self.length && status.st_ino != self.inode {
            return Err(std::io::Error::other(
                "it is not as long as it was; every machine needs the same file",
            ));
        }
        attach(file.as_fd(), self.place.clone())?;
        Ok(status.st_ino)
    }
}
