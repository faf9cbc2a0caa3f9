//! The process's own pages, as the [`Memory`] of the page logic.

use super::holes::Holes;
use super::{census, space};
use lockclock_memory::{Address, Image, PAGE_SIZE, Page, PageBytes, PageDiff, PageMap};
use lockclock_protocol::call::{Access, Memory};
use lockclock_protocol::job::{Job, Mode, SHARED_BASE};
use lockclock_protocol::restart::Written;
use lockclock_sys::image::ImageFile;
use lockclock_sys::pages::{Mechanism, Pages, with_execution};
use rustix::mm::{MprotectFlags, mprotect};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;

/// Names the mechanism to use, `userfaultfd` or `mprotect`. Without it, the first of them that works.
const DETECTION_VARIABLE: &str = "LOCKCLOCK_DETECTION";

pub(super) struct SharedMemory {
    pages: Pages,
    pub image: ImageFile,
    pub holes: Holes,
    /// The part of the worker's stack that holds the program's frames.
    pub stack: Range<usize>,
    is_stack_shared: bool,
    /// Whether copies may keep their memory, which `--cache` would not count.
    may_keep: bool,
    /// In a job that takes checkpoints.
    tally: Option<Written>,
    /// The copies that have been compared in this call, and that the rank's other threads must not store to until it ends.
    sealed: RefCell<BTreeSet<Page>>,
    guarded: BTreeSet<Page>,
}

impl SharedMemory {
    /// Reserves the job's address space.
    pub fn new(job: &Job, mut image: ImageFile) -> io::Result<Self> {
        // What a dying worker scribbled there would be served to the others.
        if job.outlives_workers() {
            image.keep_windows_read_only();
        }
        // A rank's child would read zeroes for absent pages, so it had better fault.
        let with = |mechanism| Pages::new(mechanism, job.mode == Mode::Threads);
        let mut pages = match std::env::var(DETECTION_VARIABLE).as_deref() {
            Ok("userfaultfd") => with(Mechanism::Userfaultfd),
            Ok("mprotect") => with(Mechanism::Mprotect),
            Ok("") | Err(_) => with(Mechanism::Userfaultfd).or_else(|_| with(Mechanism::Mprotect)),
            Ok(_) => Err(io::Error::other(format!("{DETECTION_VARIABLE} must be userfaultfd or mprotect"))),
        }?;
        if job.mode != Mode::Threads {
            pages.expect_bystanders(census::test_for_threads());
        }
        let base = SHARED_BASE.0 as usize;
        let range = base..base + (job.memory as usize).next_multiple_of(PAGE_SIZE);
        pages.reserve(pages_of(&range))?;
        space::add(&range);
        let tally = std::env::var_os(lockclock_sys::warden::VARIABLE).map(|_| Written::default());
        Ok(Self {
            pages,
            image,
            holes: Holes::default(),
            stack: 0..0,
            is_stack_shared: false,
            may_keep: job.cache.is_none(),
            tally,
            sealed: RefCell::default(),
            guarded: BTreeSet::new(),
        })
    }

    pub fn is_tallied(&self) -> bool {
        self.tally.is_some()
    }

    /// The pages that may have been written since [`Self::prepare`].
    pub fn written(&self) -> PageMap {
        self.tally.as_ref().map(|it| it.since_checkpoint.clone()).unwrap_or_default()
    }

    /// Keeps what the holes hold, begins a new tally with the pages that have `unsent` writes, and gives the ranges.
    pub fn prepare(&mut self, unsent: PageMap) -> Vec<Range<usize>> {
        let tally = self.tally.get_or_insert_default();
        for page in
            Vec::from_iter(self.holes.pages().filter(|&page| tally.open.of(page.block()).contains(page)))
        {
            // SAFETY: the page is open.
            unsafe { self.holes.save(page..page.next()) };
        }
        tally.prepare(unsent);
        self.pages.ranges().iter().map(|it| it.start.start().0 as usize..it.end.start().0 as usize).collect()
    }

    /// In a copy of the process: the same memory, on another image.
    pub fn remake(&mut self, image: ImageFile) -> io::Result<Self> {
        // SAFETY: the copy has nothing of the shared ranges.
        let pages = unsafe { self.pages.remake() }?;
        Ok(Self {
            pages,
            image,
            holes: std::mem::take(&mut self.holes),
            stack: self.stack.clone(),
            is_stack_shared: self.is_stack_shared,
            may_keep: self.may_keep,
            tally: Some(Written::default()),
            sealed: RefCell::default(),
            guarded: BTreeSet::new(),
        })
    }

    /// A copy is about to be compared, and may then be dropped.
    fn seal(&self, page: Page) {
        if census::may_be_several() && self.sealed.borrow_mut().insert(page) {
            protect_copy(page, MprotectFlags::empty());
        }
    }

    /// A call has ended, or is blocked and will compare the copies again before it drops one.
    pub fn unseal_all(&mut self) {
        std::mem::take(self.sealed.get_mut())
            .difference(&self.guarded)
            .for_each(|&page| protect_copy(page, MprotectFlags::WRITE));
    }

    fn unseal(&mut self, page: Page) {
        if self.sealed.get_mut().remove(&page) | self.guarded.contains(&page) {
            protect_copy(page, MprotectFlags::WRITE);
        }
    }

    fn covers(&self, pages: &Range<Page>) -> bool {
        self.ranges().any(|range| range.start <= pages.start && pages.end <= range.end)
    }

    fn note(&mut self, pages: &Range<Page>, is_writable: bool) {
        self.tally.iter_mut().for_each(|tally| tally.note(pages, is_writable));
    }

    /// # Safety
    /// Nothing may rely on what the range held.
    pub unsafe fn share(&mut self, range: &Range<usize>) -> io::Result<()> {
        // SAFETY: the caller's promise.
        unsafe { self.pages.replace(pages_of(range)) }?;
        space::add(range);
        self.is_stack_shared |= range.start < self.stack.end && self.stack.start < range.end;
        Ok(())
    }
}

fn protect_copy(page: Page, more: MprotectFlags) {
    let start = page.start().0 as _;
    // SAFETY: the page is a private copy, and a store that this refuses is made again after its fault.
    unsafe { mprotect(start, PAGE_SIZE, with_execution(start, MprotectFlags::READ | more)) }
        .expect("cannot protect a copy of a page");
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

    fn stack(&self) -> Range<Page> {
        if self.is_stack_shared { pages_of(&self.stack) } else { Page(0)..Page(0) }
    }

    fn map(&mut self, pages: Range<Page>, access: Access) {
        self.note(&pages, access == Access::Write);
        unsafe { self.pages.map(pages, self.image.as_fd(), access == Access::Write) }
    }

    fn map_zeroes(&mut self, pages: Range<Page>) {
        unsafe { self.pages.map_zeroes(pages) }
    }

    fn unmap(&mut self, pages: Range<Page>) {
        self.note(&pages, false);
        unsafe { self.pages.hide(pages) }
    }

    fn install(&mut self, first: Page, pages: &mut [PageBytes]) {
        self.note(&(first..Page(first.0 + pages.len() as u64)), true);
        for (page, bytes) in (first.0..).map(Page).zip(&mut *pages) {
            self.holes.fill(page, bytes);
        }
        unsafe { self.pages.install(first, pages) }
    }

    fn install_guarded(&mut self, page: Page, bytes: &mut PageBytes) {
        self.note(&(page..page.next()), true);
        self.holes.fill(page, bytes);
        self.guarded.insert(page);
        unsafe { self.pages.install_read_only(page, bytes) }
    }

    fn has_bystanders(&self) -> bool {
        census::may_be_several()
    }

    fn note_stored(&mut self, page: Page) {
        self.tally.iter_mut().for_each(|tally| tally.since_checkpoint.add_run(page..page.next()));
    }

    fn bytes(&self, page: Page) -> &PageBytes {
        self.seal(page);
        unsafe { self.holes.hide(page, &*(page.start().0 as *const PageBytes)) }
    }

    fn patch(&mut self, page: Page, diff: &PageDiff) {
        // To open a guarded copy would let another thread store there unseen.
        if self.guarded.contains(&page) && census::may_be_several() {
            let mut bytes = unsafe { *(page.start().0 as *const PageBytes) };
            diff.write_to(&mut bytes);
            unsafe { self.pages.discard(page..page.next(), page..page.next()) };
            return unsafe { self.pages.install_read_only(page, &bytes) };
        }
        self.unseal(page);
        unsafe { diff.store_to(page.start().0 as *mut u8) };
        if self.guarded.contains(&page) {
            protect_copy(page, MprotectFlags::empty());
        }
    }

    fn guard(&mut self, page: Page, is_guarded: bool) {
        if is_guarded && self.guarded.insert(page) {
            protect_copy(page, MprotectFlags::empty());
        } else if !is_guarded && self.guarded.remove(&page) && !self.sealed.get_mut().contains(&page) {
            protect_copy(page, MprotectFlags::WRITE);
        }
    }

    fn store_changes(&mut self, page: Page, twin: &PageBytes) {
        self.seal(page);
        let now = unsafe { self.holes.hide(page, &*(page.start().0 as *const PageBytes)) };
        self.image.store_changes(page, twin, now);
    }

    fn discard(&mut self, pages: Range<Page>, around: Range<Page>) {
        let around = if self.covers(&around) { around } else { pages.clone() };
        self.note(&pages, false);
        // Another thread's store must not find the page open just before it goes.
        for page in self.guarded.extract_if(pages.clone(), |_| true) {
            if census::may_be_several() {
                self.sealed.get_mut().insert(page);
            } else {
                protect_copy(page, MprotectFlags::WRITE);
            }
        }
        unsafe {
            self.holes.save(pages.clone());
            if !(self.may_keep && self.pages.keep(pages.clone())) {
                self.pages.discard(pages.clone(), around);
            }
        }
        // Only `userfaultfd` tells absent pages by other means than their protection.
        for page in self.sealed.get_mut().extract_if(pages, |_| true).filter(|_| self.pages.has_userfault()) {
            protect_copy(page, MprotectFlags::WRITE);
        }
    }

    fn vacate(&mut self, table: Range<Page>) {
        if self.covers(&table) {
            unsafe { self.pages.vacate(table) }
        }
    }

    fn crowded(&self) -> bool {
        self.pages.is_crowded()
    }

    fn unmap_all(&mut self) {
        self.tally.iter_mut().for_each(|tally| tally.open = PageMap::default());
        unsafe { self.pages.clear() }
    }
}
