//! A worker's shared pages: absent, mapped from its node's image, or private copies.
//!
//! The ranges are anonymous memory in which a touch faults, by `userfaultfd` or else by `mprotect`. A copy is such a
//! page, filled. Runs of the image are mapped over it, and are guarded by `mprotect` in either case: that needs no recent
//! kernel, and a run that it opens again does not fault page by page.
//!
//! A rank's other threads may touch a page at any moment. So none is ever accessible to them with other bytes than its own.

mod changes;
mod runs;
mod userfault;

pub use changes::Changes;

use lockclock_memory::{Block, PAGE_SIZE, Page, PageBytes, PageMap, PageSet};
use runs::{Kind, Runs};
use rustix::mm::{Advice, MapFlags, MprotectFlags, MremapFlags, ProtFlags};
use rustix::mm::{madvise, mmap, mmap_anonymous, mprotect, mremap_fixed};
use std::ffi::c_void;
use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use userfault::Userfault;

/// The kernel's limit on a process's mappings, where `/proc` does not tell.
const USUAL_MAPPING_LIMIT: usize = 65_530;

/// A run of at least so many copies keeps its memory when it is discarded, up to a number of pages in all. A section that
/// is that large will probably come again, and the kernel takes longer to free and find a page than we do to fill it.
const LEAST_KEPT_RUN: u64 = 16;
const MOST_KEPT_PAGES: usize = 8192;

const READ_WRITE: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);

/// Shared pages here can be executed whenever they can be read. It must be a range of its own.
pub const EXECUTABLE: Range<usize> = 20 << 40..(20 << 40) + (3 << 29);

/// What pages from `start` on allow, if they are to allow `flags`.
pub fn with_execution(start: *mut c_void, flags: MprotectFlags) -> MprotectFlags {
    let is_code = EXECUTABLE.contains(&start.addr()) && flags.contains(MprotectFlags::READ);
    if is_code { flags | MprotectFlags::EXEC } else { flags }
}

fn access_at(start: *mut c_void, access: ProtFlags) -> ProtFlags {
    ProtFlags::from_bits_retain(with_execution(start, MprotectFlags::from_bits_retain(access.bits())).bits())
}

/// How faults on absent pages are provoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mechanism {
    /// Empty entries in the page tables, which raise `SIGBUS`. Needs Linux 5.11, and no privilege.
    Userfaultfd,
    /// A mapping for each run of copies, and `SIGSEGV`. Works everywhere.
    Mprotect,
}

/// The ranges of this process that are shared.
///
/// Its methods take pages of those ranges only. They panic when the kernel refuses, which leaves no way on.
pub struct Pages {
    userfault: Option<Userfault>,
    /// Whether a child made by `fork` has the ranges. It never has the image.
    is_inherited: bool,
    /// Whether other threads may touch the ranges while a method runs.
    has_bystanders: fn() -> bool,
    ranges: Vec<Range<Page>>,
    runs: Runs,
    /// The absent pages that still have memory.
    kept: PageMap,
    /// The first page of each run that has been replaced. The kernel does not join two that were written while they were
    /// apart, so each may stay a mapping of its own, whatever comes to lie around it.
    seams: PageMap,
    seam_count: usize,
    /// Half the kernel's limit on mappings. The rest is for the program, and for splits made between two checks.
    most_runs: usize,
}

impl Pages {
    /// No ranges yet. Fails if this kernel or container does not allow the mechanism.
    pub fn new(mechanism: Mechanism, is_inherited: bool) -> io::Result<Self> {
        let userfault = (mechanism == Mechanism::Userfaultfd).then(Userfault::new).transpose()?;
        let limit = std::fs::read_to_string("/proc/sys/vm/max_map_count").ok();
        let limit = limit.and_then(|text| text.trim().parse().ok()).unwrap_or(USUAL_MAPPING_LIMIT);
        Ok(Self {
            userfault,
            is_inherited,
            has_bystanders: || false,
            ranges: Vec::new(),
            runs: Runs::default(),
            kept: PageMap::default(),
            seams: PageMap::default(),
            seam_count: 0,
            most_runs: limit / 2,
        })
    }

    /// Has `are_there` asked whether other threads may touch the ranges while a method runs.
    pub fn expect_bystanders(&mut self, are_there: fn() -> bool) {
        self.has_bystanders = are_there;
    }

    /// In a copy of this process: the same ranges, in place of whatever is mapped there, with every page absent.
    ///
    /// # Safety
    /// Nothing may rely on what the ranges hold.
    pub unsafe fn remake(&self) -> io::Result<Self> {
        let mechanism = if self.userfault.is_some() { Mechanism::Userfaultfd } else { Mechanism::Mprotect };
        let mut pages = Self::new(mechanism, self.is_inherited)?;
        pages.expect_bystanders(self.has_bystanders);
        // SAFETY: the caller's promise.
        self.ranges.iter().try_for_each(|range| unsafe { pages.replace(range.clone()) })?;
        Ok(pages)
    }

    /// Whether `userfaultfd` is what makes pages absent.
    pub fn has_userfault(&self) -> bool {
        self.userfault.is_some()
    }

    /// The ranges.
    pub fn ranges(&self) -> &[Range<Page>] {
        &self.ranges
    }

    /// Adds a range of absent pages where nothing is mapped yet. It costs no memory, and no room in a core dump.
    pub fn reserve(&mut self, pages: Range<Page>) -> io::Result<()> {
        // SAFETY: with this flag the kernel replaces nothing.
        unsafe { self.make_absent(&pages, MapFlags::FIXED_NOREPLACE) }?;
        self.ranges.push(pages);
        Ok(())
    }

    /// Adds a range of absent pages in place of whatever is mapped there.
    ///
    /// # Safety
    /// Nothing may rely on what the range held.
    pub unsafe fn replace(&mut self, pages: Range<Page>) -> io::Result<()> {
        // SAFETY: the caller's promise.
        unsafe { self.make_absent(&pages, MapFlags::FIXED) }?;
        self.ranges.push(pages);
        Ok(())
    }

    unsafe fn make_absent(&self, pages: &Range<Page>, placement: MapFlags) -> io::Result<()> {
        let (start, length) = span(pages);
        let is_closed = (self.has_bystanders)();
        let access = if is_closed { ProtFlags::empty() } else { access_at(start, READ_WRITE) };
        // SAFETY: the caller answers for `placement`. The rest touches only what has just been mapped.
        unsafe {
            if self.map_private(start, length, access, placement)? != start {
                return Err(io::ErrorKind::AddrInUse.into());
            }
            if let Some(userfault) = &self.userfault {
                userfault.arm(pages)?;
                if is_closed {
                    mprotect(start, length, MprotectFlags::READ | MprotectFlags::WRITE)?;
                }
                return Ok(());
            }
            if is_closed {
                return Ok(());
            }
            // Pieces of a mapping merge again only if it was written before it was first split.
            start.cast::<u8>().write_volatile(0);
            madvise(start, length, Advice::LinuxDontNeed)?;
            Ok(mprotect(start, length, MprotectFlags::empty())?)
        }
    }

    unsafe fn map_private(
        &self,
        start: *mut c_void,
        length: usize,
        access: ProtFlags,
        placement: MapFlags,
    ) -> io::Result<*mut c_void> {
        // SAFETY: the caller answers for `placement`, and the advice is on what has just been mapped.
        unsafe {
            let start =
                mmap_anonymous(start, length, access, MapFlags::PRIVATE | MapFlags::NORESERVE | placement)?;
            madvise(start, length, Advice::LinuxDontDump)?;
            if !self.is_inherited {
                madvise(start, length, Advice::LinuxDontFork)?;
            }
            Ok(start)
        }
    }

    /// Maps the image's pages at these, which are no copies, or changes what they allow.
    ///
    /// # Safety
    /// As for every method below, the pages must lie in the ranges.
    pub unsafe fn map(&mut self, pages: Range<Page>, image: BorrowedFd, writable: bool) {
        let access = if writable { READ_WRITE } else { ProtFlags::READ };
        let fresh = Block::covering(pages.clone())
            .flat_map(|(block, among)| block.pages(among & !self.runs.of_image(block)));
        let mut is_all_fresh = false;
        for run in lockclock_memory::runs(fresh) {
            let (start, length) = span(&run);
            let flags = MapFlags::SHARED | MapFlags::FIXED | MapFlags::POPULATE;
            // SAFETY: the caller's promise.
            let mapped = unsafe {
                mmap(start, length, access_at(start, access), flags, image, start as u64)
                    .and_then(|_| madvise(start, length, Advice::LinuxDontFork))
            };
            mapped.expect("cannot map shared pages; is memory exhausted?");
            is_all_fresh = run == pages;
        }
        if !is_all_fresh {
            // SAFETY: the caller's promise.
            unsafe { protect(&pages, MprotectFlags::from_bits_retain(access.bits())) };
        }
        self.kept.remove(Block::covering(pages.clone()));
        self.runs.set(pages, if writable { Kind::Writable } else { Kind::Readable });
    }

    /// Maps the kernel's page of zeroes at each of these, which are absent.
    ///
    /// # Safety
    /// See [`Self::map`].
    pub unsafe fn map_zeroes(&mut self, pages: Range<Page>) {
        let (start, length) = span(&pages);
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE | MapFlags::FIXED | MapFlags::POPULATE;
        // SAFETY: the caller's promise.
        let mapped = unsafe {
            mmap_anonymous(start, length, access_at(start, ProtFlags::READ), flags)
                .and_then(|_| madvise(start, length, Advice::LinuxDontFork))
        };
        mapped.expect("cannot map zeroes; is memory exhausted?");
        self.kept.remove(Block::covering(pages.clone()));
        self.runs.set(pages, Kind::Zeroes);
    }

    /// Makes mapped pages absent.
    ///
    /// # Safety
    /// See [`Self::map`].
    pub unsafe fn hide(&mut self, pages: Range<Page>) {
        let zeroes = Block::covering(pages.clone())
            .flat_map(|(block, among)| block.pages(among & !self.runs.of_image(block)));
        let zeroes = Vec::from_iter(lockclock_memory::runs(zeroes));
        // SAFETY: the caller's promise.
        unsafe { protect(&pages, MprotectFlags::empty()) };
        self.runs.set(pages, Kind::Hidden);
        for run in zeroes {
            // SAFETY: the caller's promise.
            unsafe { self.make_absent(&run, MapFlags::FIXED) }.expect("cannot drop shared pages");
            self.note_replaced(run);
        }
    }

    fn note_replaced(&mut self, run: Range<Page>) {
        self.note_seam(run.start);
        self.runs.set(run, Kind::Replaced);
    }

    fn note_seam(&mut self, page: Page) {
        if !self.seams.contains(page) {
            self.seams.add_run(page..page.next());
            self.seam_count += 1;
        }
    }

    /// Fills copies elsewhere, and puts them in place at one stroke.
    unsafe fn move_in(
        &mut self,
        pages: Range<Page>,
        bytes: &[PageBytes],
        access: MprotectFlags,
    ) -> io::Result<()> {
        let (start, length) = span(&pages);
        // SAFETY: the kernel picks a free address for the bytes, and the caller answers for the pages.
        unsafe {
            let apart = self.map_private(std::ptr::null_mut(), length, READ_WRITE, MapFlags::empty())?;
            apart.cast::<PageBytes>().copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
            if !access.contains(MprotectFlags::WRITE) {
                mprotect(apart, length, access)?;
            }
            mremap_fixed(apart, length, length, MremapFlags::MAYMOVE, start)?;
        }
        self.kept.remove(Block::covering(pages.clone()));
        self.note_seam(pages.start);
        self.note_seam(pages.end);
        self.runs.set(pages, Kind::Copy);
        Ok(())
    }

    /// Makes consecutive absent pages private copies.
    ///
    /// # Safety
    /// See [`Self::map`].
    pub unsafe fn install(&mut self, first: Page, bytes: &[PageBytes]) {
        // SAFETY: the caller's promise.
        unsafe { self.install_with(first, bytes, MprotectFlags::READ | MprotectFlags::WRITE) }
    }

    /// The same for one that no other thread can store to, even for a moment.
    ///
    /// # Safety
    /// See [`Self::map`].
    pub unsafe fn install_read_only(&mut self, page: Page, bytes: &PageBytes) {
        // SAFETY: the caller's promise.
        unsafe { self.install_with(page, std::slice::from_ref(bytes), MprotectFlags::READ) }
    }

    unsafe fn install_with(&mut self, first: Page, bytes: &[PageBytes], access: MprotectFlags) {
        let pages = first..Page(first.0 + bytes.len() as u64);
        let restrict = |pages: &_| {
            if !access.contains(MprotectFlags::WRITE) {
                // SAFETY: the caller's promise.
                unsafe { protect(pages, access) }
            }
        };
        let has_bystanders = (self.has_bystanders)();
        if has_bystanders && self.userfault.is_none() {
            // SAFETY: the caller's promise.
            return unsafe { self.move_in(pages, bytes, access) }
                .expect("cannot copy a shared page; is memory exhausted?");
        }
        let is_kept = !has_bystanders
            && Block::covering(pages.clone()).all(|(block, among)| (among & !self.kept.of(block)).is_empty());
        let is_in_the_way = |(block, among): (Block, PageSet)| {
            !((self.runs.of_image(block) | self.kept.of(block)) & among).is_empty()
        };
        if !is_kept && Block::covering(pages.clone()).any(is_in_the_way) {
            // SAFETY: the caller's promise, and the pages are absent.
            unsafe { self.make_absent(&pages, MapFlags::FIXED) }.expect("cannot replace a shared page");
            self.note_replaced(pages.clone());
        }
        self.kept.remove(Block::covering(pages.clone()));
        if let Some(userfault) = self.userfault.as_ref().filter(|_| !is_kept) {
            restrict(&pages);
            // One request fills only one mapping, and the kernel does not always join those that could be one.
            let one_by_one = |_| {
                (first.0..)
                    .map(Page)
                    .zip(bytes.chunks(1))
                    .try_for_each(|(page, bytes)| userfault.install(page, bytes).or_else(already_filled))
            };
            return userfault
                .install(first, bytes)
                .or_else(one_by_one)
                .expect("cannot copy a shared page; is memory exhausted?");
        }
        // SAFETY: the caller's promise, and the pages are writable when they are written.
        unsafe {
            protect(&pages, MprotectFlags::READ | MprotectFlags::WRITE);
            span(&pages).0.cast::<PageBytes>().copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
        }
        restrict(&pages);
        self.runs.set(pages, Kind::Copy);
    }

    /// Makes copies absent, and tells whether it has. Their memory stays, if they are worth that.
    ///
    /// # Safety
    /// See [`Self::map`].
    pub unsafe fn keep(&mut self, pages: Range<Page>) -> bool {
        let count = pages.end.0 - pages.start.0;
        if (self.has_bystanders)()
            || count < LEAST_KEPT_RUN
            || self.kept.len() + count as usize > MOST_KEPT_PAGES
        {
            return false;
        }
        // SAFETY: the caller's promise.
        unsafe { protect(&pages, MprotectFlags::empty()) };
        self.kept.add_run(pages.clone());
        self.runs.set(pages, Kind::Kept);
        true
    }

    /// Makes copies absent, and frees their memory, with what is kept for the absent pages `around` them.
    ///
    /// # Safety
    /// See [`Self::map`].
    pub unsafe fn discard(&mut self, pages: Range<Page>, around: Range<Page>) {
        let has_kept = Block::covering(around.clone()).any(|(block, _)| !self.kept.of(block).is_empty());
        let around = if has_kept { pages.clone() } else { around };
        // SAFETY: the caller's promise.
        unsafe {
            if self.userfault.is_none() {
                protect(&pages, MprotectFlags::empty());
                self.runs.set(pages, Kind::Absent);
            }
            self.vacate(around);
        }
    }

    /// Frees what the process has for pages that are absent and not [kept](Self::keep). Linux frees a page table when given all its pages at once.
    ///
    /// # Safety
    /// See [`Self::map`].
    pub unsafe fn vacate(&mut self, pages: Range<Page>) {
        let (start, length) = span(&pages);
        // SAFETY: the caller's promise.
        unsafe { madvise(start, length, Advice::LinuxDontNeed) }.expect("cannot drop shared pages");
    }

    /// Whether the kernel's limit on mappings is near.
    pub fn is_crowded(&self) -> bool {
        self.runs.edges() + self.seam_count > self.most_runs
    }

    /// Makes every page absent, and each range one mapping again.
    ///
    /// # Safety
    /// Nothing may rely on what the copies held.
    pub unsafe fn clear(&mut self) {
        for range in &self.ranges {
            // SAFETY: the caller's promise.
            unsafe { self.make_absent(range, MapFlags::FIXED) }.expect("cannot drop shared pages");
        }
        (self.runs, self.kept, self.seams, self.seam_count) = Default::default();
    }
}

/// A request for several pages may have filled some before it failed.
fn already_filled(error: io::Error) -> io::Result<()> {
    if error.kind() == io::ErrorKind::AlreadyExists { Ok(()) } else { Err(error) }
}

unsafe fn protect(pages: &Range<Page>, flags: MprotectFlags) {
    let (start, length) = span(pages);
    // SAFETY: the caller's promise.
    unsafe { mprotect(start, length, with_execution(start, flags)) }
        .expect("cannot change the protection of shared pages");
}

fn span(pages: &Range<Page>) -> (*mut c_void, usize) {
    (pages.start.start().0 as *mut c_void, (pages.end.0 - pages.start.0) as usize * PAGE_SIZE)
}
