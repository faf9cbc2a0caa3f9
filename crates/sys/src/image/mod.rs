//! A node's image as a sparse memory file, in which each byte lies at its own address.
//!
//! Workers map its pages where the program expects them (`pages`). The runtime and the node mostly copy in and out
//! with system calls, which cost them no page tables and allocate nothing for a page that is only read. The few
//! pages that section after section works on, or that barrier after barrier compares, go through `windows` instead.

mod holes;
mod prefault;
mod tripwires;
mod windows;

pub use tripwires::{Seen, Tripwires};

use crate::descriptor::out_of_the_way;
use holes::{Puncher, punch};
use lockclock_memory::{
    Address, BLOCK_PAGES, Block, ClockWords, Image, PAGE_SIZE, Page, PageBytes, PageDiff, Stamp, WORDS, Word,
};
use prefault::Prefaulter;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};
use rustix::io::{pread, pwrite, retry_on_intr};
use rustix::process::{Resource, getrlimit};
use rustix::thread::futex;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use windows::{Window, Windows};

const WORDS_BYTES: usize = WORDS as usize * size_of::<AtomicU32>();
/// All that lies beyond the last page.
const TAIL_BYTES: usize = WORDS_BYTES + LINE_BYTES + size_of::<Tripwires>();
/// The clock's words have a cache line to themselves.
const LINE_BYTES: usize = 64;
const _: () = assert!(size_of::<ClockWords>() <= LINE_BYTES);

/// One process's handle on an image. Its methods panic when the kernel refuses, which leaves no way on.
pub struct ImageFile {
    file: OwnedFd,
    /// They lie beyond the last page, where no fetch or eviction reaches. They stay mapped for the life of the process.
    words: &'static [AtomicU32],
    clock_words: &'static ClockWords,
    tripwires: &'static Tripwires,
    windows: Windows,
    /// Each is started when it is first wanted.
    prefaulter: Option<Prefaulter>,
    puncher: Option<Arc<Puncher>>,
}

impl ImageFile {
    /// An image of zeroes.
    pub fn create() -> io::Result<Self> {
        let size = Page::END.start().0 + TAIL_BYTES as u64;
        if getrlimit(Resource::Fsize).current.is_some_and(|limit| limit < size) {
            return Err(io::Error::other(
                "shared memory is a vast sparse file in memory; set `ulimit -f unlimited`",
            ));
        }
        let file = memfd_create(c"lockclock-image", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&file, size)?;
        // A worker that could shrink the file could kill its node with SIGBUS.
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::SEAL)?;
        Self::with(file).inspect(|image| image.tripwires.note_birth())
    }

    /// The image that a worker has inherited from its node.
    pub fn inherit(file: OwnedFd) -> io::Result<Self> {
        Self::with(out_of_the_way(file))
    }

    fn with(file: OwnedFd) -> io::Result<Self> {
        let window = std::mem::ManuallyDrop::new(Window::map(&file, Page::END.start().0, TAIL_BYTES, true)?);
        // SAFETY: the window is that long, aligned and never unmapped, and any bits are a valid atomic.
        let words = unsafe { std::slice::from_raw_parts(window.start.as_ptr().cast(), WORDS as usize) };
        // SAFETY: likewise.
        let (clock_words, tripwires) = unsafe {
            (
                window.start.add(WORDS_BYTES).cast().as_ref(),
                window.start.add(WORDS_BYTES + LINE_BYTES).cast().as_ref(),
            )
        };
        Ok(Self {
            file,
            words,
            clock_words,
            tripwires,
            windows: Windows::default(),
            prefaulter: None,
            puncher: None,
        })
    }

    /// From now on stores only by system calls. So no stray pointer of this process can reach a page that it has not been given.
    pub fn keep_windows_read_only(&mut self) {
        self.windows = Windows::read_only();
    }

    /// The same as [`Image::word`], for sleeping on.
    pub fn lasting_word(&self, word: Word) -> &'static AtomicU32 {
        &self.words[word.0 as usize]
    }

    /// Each change that is made through an image trips them.
    pub fn tripwires(&self) -> &'static Tripwires {
        self.tripwires
    }

    /// Stores in a page the bytes in which `now` differs from `twin`, and touches no others.
    pub fn store_changes(&mut self, page: Page, twin: &PageBytes, now: &PageBytes) {
        if !self.windows.are_writable {
            return self.store(page, &PageDiff::diff(twin, now, Stamp::ZERO));
        }
        self.prepare(page..page.next());
        // SAFETY: the window holds the page.
        unsafe { PageDiff::store_changes(twin, now, self.windows.on(&self.file, page.start())) };
        self.tripwires.trip_all(page..page.next());
    }
}

impl AsFd for ImageFile {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl Image for ImageFile {
    fn read(&mut self, first: Page, pages: &mut [PageBytes]) {
        self.prepare(first..Page(first.0 + pages.len() as u64));
        let (mut rest, mut at) = (pages.as_flattened_mut(), first.start().0);
        while !rest.is_empty() {
            let count = retry_on_intr(|| pread(&self.file, &mut *rest, at)).expect("cannot read the image");
            assert!(count > 0, "{first:?} lies outside the image");
            (rest, at) = (&mut rest[count..], at + count as u64);
        }
    }

    fn write(&mut self, Address(mut at): Address, mut bytes: &[u8]) {
        let pages = Address(at).page()..Page((at + bytes.len() as u64).div_ceil(PAGE_SIZE as u64));
        self.prepare(pages.clone());
        if Address(at).offset() + bytes.len() <= PAGE_SIZE
            && bytes.len() < PAGE_SIZE
            && self.windows.are_writable
            && let Some(start) = self.windows.if_frequent(&self.file, Address(at))
        {
            // SAFETY: the bytes lie within one page, which the window holds.
            unsafe { start.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
            bytes = &[];
        }
        while !bytes.is_empty() {
            let count = retry_on_intr(|| pwrite(&self.file, bytes, at))
                .expect("cannot fill the image; is memory exhausted?");
            (bytes, at) = (&bytes[count..], at + count as u64);
        }
        self.tripwires.trip_all(pages);
    }

    fn busy_page(&mut self, page: Page) -> PageBytes {
        self.prepare(page..page.next());
        let Some(start) = self.windows.if_frequent(&self.file, page.start()) else { return self.page(page) };
        // SAFETY: the window holds the page, and any bits are valid bytes.
        unsafe { start.cast::<PageBytes>().read() }
    }

    fn has(&mut self, page: Page, bytes: &PageBytes) -> bool {
        self.prepare(page..page.next());
        let Some(start) = self.windows.if_frequent(&self.file, page.start()) else {
            return self.page(page) == *bytes;
        };
        // SAFETY: the window holds the page.
        unsafe { libc::memcmp(start.cast(), bytes.as_ptr().cast(), PAGE_SIZE) == 0 }
    }

    fn store(&mut self, page: Page, diff: &PageDiff) {
        if !self.windows.are_writable {
            return diff.runs().for_each(|(at, run)| self.write(Address(page.start().0 + at as u64), run));
        }
        self.prepare(page..page.next());
        // SAFETY: the window holds the page.
        unsafe { diff.store_to(self.windows.on(&self.file, page.start())) };
        self.tripwires.trip_all(page..page.next());
    }

    fn armed(&self) -> Range<Block> {
        self.tripwires.bounds()
    }

    fn trip(&self, block: Block) -> bool {
        self.tripwires.trip(block)
    }

    fn expect(&mut self, pages: Range<Page>) {
        self.prepare(pages.clone());
        if self.prefaulter.is_none() {
            self.prefaulter = Prefaulter::start(&self.file).ok();
        }
        if let Some(prefaulter) = &mut self.prefaulter {
            prefaulter.ask(pages);
        }
    }

    fn free(&mut self, pages: Range<Page>) {
        let is_large = pages.end.0 - pages.start.0 >= BLOCK_PAGES;
        if is_large && self.puncher.is_none() {
            self.puncher = Puncher::start(&self.file).ok();
        }
        match &self.puncher {
            Some(puncher) if is_large => puncher.ask(pages.clone()),
            _ => punch(&self.file, pages.clone()),
        }
        if let Some(prefaulter) = &mut self.prefaulter {
            prefaulter.forget(pages);
        }
    }

    fn prepare(&mut self, pages: Range<Page>) {
        if let Some(puncher) = &self.puncher {
            puncher.finish(pages);
        }
    }

    fn word(&self, word: Word) -> &AtomicU32 {
        self.lasting_word(word)
    }

    fn clock_words(&self) -> &ClockWords {
        self.clock_words
    }

    fn wake(&self, word: Word) {
        futex::wake(self.word(word), futex::Flags::empty(), i32::MAX as u32).expect("the word is mapped");
    }
}
