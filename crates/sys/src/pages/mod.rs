//! Pages that fault when they are absent, or written while closed: by `userfaultfd`, or else by `mprotect`.

mod huge;
mod mprotect;
mod userfault;

use huge::HugePages;
use lockclock_memory::{PAGE_SIZE, Page, PageBytes};
use mprotect::Mprotect;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};
use std::ffi::c_void;
use std::io;
use std::ops::Range;
use userfault::Userfault;

/// How faults are provoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mechanism {
    /// Bits in the page tables, which raise `SIGBUS`. Needs Linux 5.11, and no privilege.
    Userfaultfd,
    /// A mapping for each run of like pages, which raises `SIGSEGV`. Works everywhere.
    Mprotect,
}

/// The ranges of this process in which pages can be absent or closed to writes.
///
/// Its methods take pages of those ranges only. They panic when the kernel refuses, which leaves no way on.
pub struct Pages {
    trap: Trap,
    huge: HugePages,
}

enum Trap {
    Userfault(Userfault),
    Mprotect(Mprotect),
}

impl Pages {
    /// No ranges yet. Fails if this kernel or container does not allow the mechanism.
    pub fn new(mechanism: Mechanism) -> io::Result<Self> {
        let trap = match mechanism {
            Mechanism::Userfaultfd => Trap::Userfault(Userfault::new()?),
            Mechanism::Mprotect => Trap::Mprotect(Mprotect::new()),
        };
        Ok(Self { trap, huge: HugePages::default() })
    }

    /// The mechanism in use.
    pub fn mechanism(&self) -> Mechanism {
        match self.trap {
            Trap::Userfault(_) => Mechanism::Userfaultfd,
            Trap::Mprotect(_) => Mechanism::Mprotect,
        }
    }

    /// Adds a range of absent pages where nothing is mapped yet. It costs no memory, and no room in a
    /// core dump. A child made by `fork` gets it only if it is `inherited`.
    pub fn reserve(&mut self, pages: Range<Page>, inherited: bool) -> io::Result<()> {
        // SAFETY: with this flag the kernel replaces nothing.
        unsafe { self.map(&pages, MapFlags::FIXED_NOREPLACE) }?;
        let (start, length) = span(&pages);
        // SAFETY: neither advice changes what the mapping holds.
        unsafe {
            madvise(start, length, Advice::LinuxDontDump)?;
            madvise(start, length, if inherited { Advice::LinuxDoFork } else { Advice::LinuxDontFork })?;
        }
        Ok(())
    }

    /// Adds a range of absent pages in place of whatever is mapped there.
    ///
    /// # Safety
    /// Nothing may rely on what the range held.
    pub unsafe fn replace(&mut self, pages: Range<Page>) -> io::Result<()> {
        // SAFETY: the caller's promise.
        unsafe { self.map(&pages, MapFlags::FIXED) }
    }

    unsafe fn map(&mut self, pages: &Range<Page>, placement: MapFlags) -> io::Result<()> {
        let (start, length) = span(pages);
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE | placement;
        // SAFETY: the caller answers for `placement`.
        if unsafe { mmap_anonymous(start, length, ProtFlags::READ | ProtFlags::WRITE, flags) }? != start {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        match &mut self.trap {
            Trap::Userfault(trap) => trap.arm(pages),
            // SAFETY: just mapped, and writable.
            Trap::Mprotect(trap) => unsafe { trap.arm(pages) },
        }
    }

    /// Makes an absent page present.
    ///
    /// # Safety
    /// The page must lie in one of the ranges.
    pub unsafe fn install(&mut self, page: Page, bytes: &PageBytes, writable: bool) {
        let done = match &mut self.trap {
            Trap::Userfault(trap) => trap.install(page, bytes, writable),
            // SAFETY: the caller's promise.
            Trap::Mprotect(trap) => unsafe { trap.install(page, bytes, writable) },
        };
        done.expect("cannot fill a shared page; is memory exhausted?");
    }

    /// Opens present pages to writes, or closes them. A long run that is opened moves into huge pages.
    ///
    /// # Safety
    /// The pages must lie in the ranges.
    pub unsafe fn protect(&mut self, pages: Range<Page>, writable: bool) {
        let done = match &mut self.trap {
            Trap::Userfault(trap) => trap.protect(&pages, writable),
            // SAFETY: the caller's promise.
            Trap::Mprotect(trap) => unsafe { trap.protect(&pages, writable) },
        };
        done.expect("cannot change the protection of shared pages");
        self.huge.protected(&pages, writable);
    }

    /// Makes pages absent, and frees their memory.
    ///
    /// # Safety
    /// The pages must lie in the ranges.
    pub unsafe fn discard(&mut self, pages: Range<Page>) {
        self.huge.discarded(&pages);
        let (start, length) = span(&pages);
        // SAFETY: the caller's promise.
        unsafe {
            if let Trap::Mprotect(trap) = &mut self.trap {
                trap.hide(&pages).expect("cannot change the protection of shared pages");
            }
            madvise(start, length, Advice::LinuxDontNeed).expect("cannot drop shared pages");
        }
    }

    /// Whether the kernel's limit on mappings is near.
    pub fn is_crowded(&self) -> bool {
        matches!(&self.trap, Trap::Mprotect(trap) if trap.is_crowded())
    }
}

fn span(pages: &Range<Page>) -> (*mut c_void, usize) {
    (pages.start.start().0 as *mut c_void, (pages.end.0 - pages.start.0) as usize * PAGE_SIZE)
}
