//! The process's own pages, as the [`Memory`] of the page logic.

use super::holes::Holes;
use super::space;
use lockclock_memory::{Address, PAGE_SIZE, Page, PageBytes};
use lockclock_protocol::call::{Access, Memory};
use lockclock_protocol::job::{Job, Mode, SHARED_BASE};
use lockclock_sys::pages::{Mechanism, Pages};
use std::io;
use std::ops::Range;

/// Names the mechanism to use, `userfaultfd` or `mprotect`. Without it, the first of them that works.
const DETECTION_VARIABLE: &str = "LOCKCLOCK_DETECTION";

pub(super) struct SharedMemory {
    pages: Pages,
    pub holes: Holes,
    /// Addresses that count as shared, but whose pages are still the process's own.
    claimed: Range<usize>,
}

impl SharedMemory {
    /// Reserves the job's address space.
    pub fn new(job: &Job) -> io::Result<Self> {
        let mut pages = match std::env::var(DETECTION_VARIABLE).as_deref() {
            Ok("userfaultfd") => Pages::new(Mechanism::Userfaultfd),
            Ok("mprotect") => Pages::new(Mechanism::Mprotect),
            Ok("") | Err(_) => {
                Pages::new(Mechanism::Userfaultfd).or_else(|_| Pages::new(Mechanism::Mprotect))
            }
            Ok(_) => Err(io::Error::other(format!("{DETECTION_VARIABLE} must be userfaultfd or mprotect"))),
        }?;
        let base = SHARED_BASE.0 as usize;
        let range = base..base + (job.memory as usize).next_multiple_of(PAGE_SIZE);
        // A rank's child would read zeroes for absent pages, so it had better fault. A threaded program's
        // child needs the heap until it calls exec.
        pages.reserve(pages_of(&range), job.mode == Mode::Threads)?;
        space::add(&range);
        Ok(Self { pages, holes: Holes::default(), claimed: 0..0 })
    }

    pub fn mechanism(&self) -> Mechanism {
        self.pages.mechanism()
    }

    pub fn claim(&mut self, range: Range<usize>) {
        space::add(&range);
        self.claimed = range;
    }

    /// # Safety
    /// Nothing may rely on what the range held.
    pub unsafe fn share(&mut self, range: &Range<usize>) -> io::Result<()> {
        // SAFETY: the caller's promise.
        unsafe { self.pages.replace(pages_of(range)) }?;
        space::add(range);
        if *range == self.claimed {
            self.claimed = 0..0;
        }
        Ok(())
    }
}

fn pages_of(range: &Range<usize>) -> Range<Page> {
    Address(range.start as u64).page()..Address(range.end as u64).page()
}

impl Memory for SharedMemory {
    fn covers(&self, page: Page) -> bool {
        let address = page.start().0 as usize;
        space::is_shared(address) && !self.claimed.contains(&address)
    }

    fn bytes(&self, page: Page) -> &PageBytes {
        assert!(self.covers(page));
        // SAFETY: the page is mapped, and the page logic closes it before it reads what may be changing.
        // It looks at one page at a time.
        unsafe { self.holes.hide(page, &*(page.start().0 as *const PageBytes)) }
    }

    fn install(&mut self, page: Page, bytes: &PageBytes, access: Access) {
        assert!(self.covers(page));
        // SAFETY: shared pages are those of the ranges.
        unsafe { self.pages.install(page, self.holes.fill(page, bytes), access == Access::Write) }
    }

    fn overwrite(&mut self, page: Page, bytes: &PageBytes) {
        // SAFETY: the page is present and writable, and the program is waiting in a call.
        unsafe {
            self.holes.save(page..page.next());
            (page.start().0 as *mut PageBytes).copy_from_nonoverlapping(self.holes.fill(page, bytes), 1);
        }
    }

    fn protect(&mut self, pages: Range<Page>, access: Access) {
        // SAFETY: the pages are present, so each has passed the check in `install`.
        unsafe { self.pages.protect(pages, access == Access::Write) }
    }

    fn discard(&mut self, pages: Range<Page>) {
        // SAFETY: as for `protect`.
        unsafe {
            self.holes.save(pages.clone());
            self.pages.discard(pages);
        }
    }

    fn vacate(&mut self, pages: Range<Page>, table: Range<Page>) {
        let is_ours = space::holds(table.start.start().0 as usize..table.end.start().0 as usize);
        // SAFETY: either lies in one range. Linux frees a table only when all its pages are discarded at once.
        unsafe {
            self.holes.save(pages.clone());
            self.pages.discard(if is_ours { table } else { pages });
        }
    }

    fn crowded(&self) -> bool {
        self.pages.is_crowded()
    }
}
