//! The process's own pages, as the [`Memory`] of the page logic.

use super::holes::Holes;
use super::space;
use lockclock_memory::{Address, Image, PAGE_SIZE, Page, PageBytes, PageDiff};
use lockclock_protocol::call::{Access, Memory};
use lockclock_protocol::job::{Job, Mode, SHARED_BASE};
use lockclock_sys::image::ImageFile;
use lockclock_sys::pages::{Mechanism, Pages};
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;

/// Names the mechanism to use, `userfaultfd` or `mprotect`. Without it, the first of them that works.
const DETECTION_VARIABLE: &str = "LOCKCLOCK_DETECTION";

pub(super) struct SharedMemory {
    pages: Pages,
    pub image: ImageFile,
    pub holes: Holes,
}

impl SharedMemory {
    /// Reserves the job's address space.
    pub fn new(job: &Job, image: ImageFile) -> io::Result<Self> {
        // A rank's child would read zeroes for absent pages, so it had better fault.
        let with = |mechanism| Pages::new(mechanism, job.mode == Mode::Threads);
        let mut pages = match std::env::var(DETECTION_VARIABLE).as_deref() {
            Ok("userfaultfd") => with(Mechanism::Userfaultfd),
            Ok("mprotect") => with(Mechanism::Mprotect),
            Ok("") | Err(_) => with(Mechanism::Userfaultfd).or_else(|_| with(Mechanism::Mprotect)),
            Ok(_) => Err(io::Error::other(format!("{DETECTION_VARIABLE} must be userfaultfd or mprotect"))),
        }?;
        let base = SHARED_BASE.0 as usize;
        let range = base..base + (job.memory as usize).next_multiple_of(PAGE_SIZE);
        pages.reserve(pages_of(&range))?;
        space::add(&range);
        Ok(Self { pages, image, holes: Holes::default() })
    }

    /// # Safety
    /// Nothing may rely on what the range held.
    pub unsafe fn share(&mut self, range: &Range<usize>) -> io::Result<()> {
        // SAFETY: the caller's promise.
        unsafe { self.pages.replace(pages_of(range)) }?;
        space::add(range);
        Ok(())
    }
}

fn pages_of(range: &Range<usize>) -> Range<Page> {
    Address(range.start as u64).page()..Address(range.end as u64).page()
}

// SAFETY, for all of these: the page logic names only pages of the ranges, and copies only where it has made them.
#[allow(clippy::undocumented_unsafe_blocks)]
impl Memory for SharedMemory {
    fn image(&mut self) -> &mut dyn Image {
        &mut self.image
    }

    fn ranges(&self) -> impl Iterator<Item = Range<Page>> {
        self.pages.ranges().iter().cloned()
    }

    fn unshareable(&self) -> impl Iterator<Item = Page> {
        self.holes.pages()
    }

    fn map(&mut self, pages: Range<Page>, access: Access) {
        unsafe { self.pages.map(pages, self.image.as_fd(), access == Access::Write) }
    }

    fn unmap(&mut self, pages: Range<Page>) {
        unsafe { self.pages.hide(pages) }
    }

    fn install(&mut self, page: Page, bytes: &PageBytes) {
        unsafe { self.pages.install(page, self.holes.fill(page, bytes)) }
    }

    fn bytes(&self, page: Page) -> &PageBytes {
        unsafe { self.holes.hide(page, &*(page.start().0 as *const PageBytes)) }
    }

    fn patch(&mut self, page: Page, diff: &PageDiff) {
        diff.write_to(unsafe { &mut *(page.start().0 as *mut PageBytes) });
    }

    fn discard(&mut self, pages: Range<Page>) {
        unsafe {
            self.holes.save(pages.clone());
            self.pages.discard(pages);
        }
    }

    fn vacate(&mut self, table: Range<Page>) {
        if self.ranges().any(|range| range.start <= table.start && table.end <= range.end) {
            unsafe { self.pages.vacate(table) }
        }
    }

    fn crowded(&self) -> bool {
        self.pages.is_crowded()
    }

    fn unmap_all(&mut self) {
        unsafe { self.pages.clear() }
    }
}
