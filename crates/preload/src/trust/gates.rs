//! The code of this process that may be kept from running. A gate is *closed* while its code can be read, but not executed.
//!
//! A writable page of generated code that was found harmless is *sealed*: it can be executed, but a store faults and closes its gate again.
//!
//! A checkpoint keeps each mapping's protection, so a copy of the process has the same gates closed.

use super::{files, generated};
use crate::base::context::{ACTIVE, Flag, ProcessWide};
use crate::base::image::{self, Object};
use crate::base::{layout, stop};
use lockclock::runtime;
use lockclock_marking::class::Unknown;
use lockclock_memory::PAGE_SIZE;
use rangemap::{RangeMap, RangeSet};
use rustix::io::Errno;
use rustix::mm::{MprotectFlags, mprotect};
use std::collections::BTreeMap;
use std::ops::Range;

/// A page has room for so many small functions. One that is written more often holds variables, and would crawl if it stayed sealed.
const MOST_SEALINGS: usize = PAGE_SIZE / 8;
const LONGEST_INSTRUCTION: usize = 15;

/// Pages of code.
struct Segment {
    pages: Range<usize>,
    /// What they allow besides being read and executed.
    more: MprotectFlags,
}

pub(super) struct File {
    segments: Vec<Segment>,
    /// `None` for a marked one.
    code: Option<Unknown>,
    is_closed: bool,
}

struct Gates {
    files: Vec<File>,
    /// All generated code that has been closed. The program may have unmapped it since, so a page is opened only if it is jumped to.
    generated: RangeMap<usize, MprotectFlags>,
    /// Whether some may be executable.
    has_open_generated: bool,
    sealed: RangeSet<usize>,
    /// How often each page has been sealed since it was mapped.
    sealings: BTreeMap<usize, usize>,
    closings: u64,
}

static GATES: ProcessWide<Gates> = ProcessWide::new(Gates {
    files: Vec::new(),
    generated: RangeMap::new(),
    has_open_generated: false,
    sealed: RangeSet::new(),
    sealings: BTreeMap::new(),
    closings: 0,
});
static HAS_SEALED: Flag = Flag::new();

/// A gate, as a fault has found it.
pub struct Gate {
    /// `None` for marked code.
    pub code: Option<Unknown>,
    closings: u64,
}

impl Segment {
    fn allow(&self, execution: MprotectFlags) {
        // SAFETY: only the right to execute changes, and a fault for want of that is served.
        let outcome = unsafe {
            mprotect(self.pages.start as _, self.pages.len(), MprotectFlags::READ | self.more | execution)
        };
        match outcome {
            // Another thread of a rank has unmapped it.
            Ok(()) | Err(Errno::NOMEM) => {}
            Err(error) => stop(format_args!("cannot change the protection of its code ({error})")),
        }
    }
}

impl File {
    pub(super) fn new((object, code): (Object, Option<Unknown>)) -> Self {
        let segments = object.segments(libc::PT_LOAD).filter(|(header, _)| header.p_flags & libc::PF_X != 0);
        let segments = segments.map(|(header, bytes)| Segment {
            pages: files::pages_of(bytes),
            more: if header.p_flags & libc::PF_W == 0 {
                MprotectFlags::empty()
            } else {
                MprotectFlags::WRITE
            },
        });
        Self { segments: segments.collect(), code, is_closed: false }
    }

    pub(super) fn has(&self, address: usize) -> bool {
        self.segments.iter().any(|segment| segment.pages.contains(&address))
    }

    pub(super) fn set(&mut self, is_closed: bool) {
        let execution = if is_closed { MprotectFlags::empty() } else { MprotectFlags::EXEC };
        if std::mem::replace(&mut self.is_closed, is_closed) != is_closed {
            self.segments.iter().for_each(|segment| segment.allow(execution));
        }
    }
}

impl Gates {
    fn close_all(&mut self) {
        self.closings += 1;
        self.files.iter_mut().for_each(|file| file.set(true));
        if std::mem::take(&mut self.has_open_generated) {
            for (pages, more) in generated::find() {
                self.generated.insert(pages.clone(), more);
                Segment { pages, more }.allow(MprotectFlags::empty());
            }
        }
    }

    fn open(&mut self, address: usize) {
        if let Some(file) = self.files.iter_mut().find(|file| file.has(address)) {
            file.set(false);
        } else if let Some(&more) = self.generated.get(&address) {
            let page = address / PAGE_SIZE * PAGE_SIZE;
            Segment { pages: page..page + PAGE_SIZE, more }.allow(MprotectFlags::EXEC);
            self.generated.remove(page..page + PAGE_SIZE);
            self.has_open_generated = true;
        }
    }

    /// Has this page lack the right to be written when it is opened. False if it cannot do without that.
    fn seal(&mut self, page: Range<usize>) -> bool {
        let sealings = self.sealings.entry(page.start).or_default();
        if *sealings == MOST_SEALINGS {
            return false;
        }
        *sealings += 1;
        self.generated.insert(page.clone(), MprotectFlags::empty());
        self.sealed.insert(page);
        HAS_SEALED.set(true);
        true
    }

    /// Leaves those of these pages that are sealed writable and closed.
    fn unseal(&mut self, within: Range<usize>) {
        for sealed in self.sealed.overlapping(&within) {
            let pages = sealed.start.max(within.start)..sealed.end.min(within.end);
            self.generated.insert(pages.clone(), MprotectFlags::WRITE);
            Segment { pages, more: MprotectFlags::WRITE }.allow(MprotectFlags::empty());
        }
        self.sealed.remove(within);
    }
}

/// Gives these files gates, and no others. All are then closed.
pub fn replace(files: Vec<(Object, Option<Unknown>)>) {
    GATES.with(|gates| {
        gates.files.iter_mut().filter(|file| file.code.is_none()).for_each(|file| file.set(false));
        gates.files = files.into_iter().map(File::new).collect();
        gates.close_all();
    });
}

/// To be called once memory may have been made executable. A thread's is searched even if it is trusted.
pub fn note_generated() {
    if ACTIVE.get() || !files::policy().trusts_generated() {
        GATES.with(|gates| gates.has_open_generated = true);
    }
}

pub fn close_all() {
    GATES.with(Gates::close_all);
}

pub fn count() -> usize {
    GATES.with(|gates| gates.files.len() + gates.generated.len())
}

/// The gate of the code at `address`, if it has one.
pub fn at(address: usize) -> Option<Gate> {
    GATES.with(|gates| {
        let code = match gates.files.iter().find(|file| file.has(address)) {
            Some(file) => file.code.clone(),
            None => gates.generated.get(&address).map(|_| Some(generated::doubt()))?,
        };
        Some(Gate { code, closings: gates.closings })
    })
}

pub fn open(address: usize) {
    GATES.with(|gates| gates.open(address));
}

/// The same for generated code that needs no gate, until more is generated. False, and it stays closed, if that would not be seen.
pub fn open_harmless(address: usize) -> bool {
    // The runtime sets the protection of these itself.
    let is_runtimes = runtime::is_shared(address) || layout::arena_use(address).is_some();
    GATES.with(|gates| {
        let is_writable = gates.generated.get(&address) == Some(&MprotectFlags::WRITE);
        if is_writable && (is_runtimes || !gates.seal(files::pages_of(address..address + 1))) {
            return false;
        }
        let had_open = gates.has_open_generated;
        gates.open(address);
        gates.has_open_generated = had_open;
        true
    })
}

pub fn has_sealed() -> bool {
    HAS_SEALED.get()
}

/// To be called before the kernel writes these bytes, or changes their mapping.
pub fn unseal(bytes: Range<usize>) {
    if !bytes.is_empty() && bytes.end <= isize::MAX as usize {
        GATES.with(|gates| gates.unseal(files::pages_of(bytes)));
    }
}

/// To be called when these bytes are unmapped, since other code may come in their place.
pub fn forget_sealings(bytes: Range<usize>) {
    GATES.with(|gates| gates.sealings.extract_if(bytes, |_, _| true).for_each(drop));
}

/// Lets the instruction at `next` store to `address`, if a seal is what kept it from that.
pub fn admit_store(next: usize, address: usize) -> bool {
    GATES.with(|gates| {
        if !gates.sealed.contains(&address) {
            return false;
        }
        let page = files::pages_of(address..address + 1);
        gates.unseal(page.clone());
        // One that stores to its own page needs both rights at once.
        if next < page.end && next + LONGEST_INSTRUCTION > page.start {
            gates.sealings.insert(page.start, MOST_SEALINGS);
        }
        true
    })
}

/// Opens the file at `address`, if there is one. It passed for generated code while it was being mapped, as do the modules that libc loads.
pub fn open_if_loaded(address: usize) -> bool {
    let Some(object) = runtime::privately(|| image::around(address)) else { return false };
    GATES.with(|gates| {
        for segment in File::new((object, None)).segments {
            segment.allow(MprotectFlags::EXEC);
            gates.generated.remove(segment.pages);
        }
    });
    true
}

/// Leaves it closed if another thread has had them all closed since the fault, which then comes again.
pub fn open_unless_closed_since(&Gate { closings, .. }: &Gate, address: usize) {
    GATES.with(|gates| {
        if gates.closings == closings {
            gates.open(address);
        }
    });
}

/// Opens those of all files, for good.
pub fn remove_files() {
    GATES.with(|gates| gates.files.drain(..).for_each(|mut file| file.set(false)));
}
