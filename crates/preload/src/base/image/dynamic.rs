//! A file's dynamic section, which says where its tables are, and the first values of its thread-local data.
//!
//! Without RELRO those share a page with the file's variables. The runtime and the loader read them where they may not fault, so both are given
//! private copies before that page is shared. Such a file is never unloaded.

use super::{Object, WORD};
use lockclock::runtime;
use std::ops::Range;
use std::sync::OnceLock;

type Entries = &'static [[u64; 2]];

/// A list that handlers can read.
struct Moved {
    original: usize,
    entries: Entries,
    next: OnceLock<&'static Moved>,
}

static FIRST: OnceLock<&'static Moved> = OnceLock::new();

/// The start of glibc's `link_map`.
#[repr(C)]
struct LinkMap {
    _base_and_name: [usize; 2],
    dynamic: usize,
    next: *mut LinkMap,
    _others: [usize; 4],
    /// `l_info`, which points to the entry for each tag. Later versions have a few more, for tags that are used only during a load.
    by_tag: [usize; 77],
}

/// More words than a `link_map` has.
const MAP_WORDS: usize = 256;

unsafe extern "C" {
    /// Its second word leads to the executable's `link_map`.
    static _r_debug: [*mut LinkMap; 2];
}

fn all_moved() -> impl Iterator<Item = &'static Moved> {
    std::iter::successors(FIRST.get().copied(), |moved| moved.next.get().copied())
}

impl Object {
    pub(super) fn entries(&self) -> Entries {
        let Some((_, range)) = self.segments(libc::PT_DYNAMIC).next() else { return &[] };
        // SAFETY: the segment is loaded, and holds tags and their values.
        let loaded = || unsafe { std::slice::from_raw_parts(range.start as _, range.len() / (2 * WORD)) };
        all_moved().find(|moved| moved.original == range.start).map_or_else(loaded, |moved| moved.entries)
    }

    /// To be called before these pages are shared.
    ///
    /// # Safety
    /// No other thread may be loading a file, or starting a thread.
    pub unsafe fn move_loaders_data_from(&self, pages: &Range<usize>) {
        let among_pages =
            |kind| self.segments(kind).find(|(_, it)| it.start < pages.end && pages.start < it.end);
        // SAFETY: the caller's promise.
        runtime::privately(|| unsafe {
            among_pages(libc::PT_DYNAMIC).inspect(|(_, place)| self.move_entries(place));
            if let Some((header, place)) = among_pages(libc::PT_TLS).filter(|(header, _)| header.p_filesz > 0)
            {
                self.move_first_values(&place, header.p_filesz as usize);
            }
        });
    }

    unsafe fn link_map(&self) -> Option<*mut LinkMap> {
        let (_, dynamic) = self.segments(libc::PT_DYNAMIC).next()?;
        // SAFETY: the loader's list stays as it is.
        unsafe {
            let maps = std::iter::successors(Some(_r_debug[1]), |&map| Some(map.as_ref()?.next));
            maps.take_while(|map| !map.is_null()).find(|&map| (*map).dynamic == dynamic.start)
        }
    }

    unsafe fn move_entries(&self, place: &Range<usize>) {
        let entries = self.entries().to_vec().leak();
        let moved = &*Box::leak(Box::new(Moved { original: place.start, entries, next: OnceLock::new() }));
        all_moved().last().map_or(&FIRST, |last| &last.next).get_or_init(|| moved);
        // SAFETY: the copy has the same entries, for good.
        let pointers = unsafe { self.link_map().into_iter().flat_map(|map| &mut (*map).by_tag) };
        for pointer in pointers.filter(|pointer| place.contains(pointer)) {
            *pointer = moved.entries.as_ptr().expose_provenance() + (*pointer - place.start);
        }
    }

    /// `l_tls_initimage` moves from version to version, but the two sizes always follow it.
    unsafe fn move_first_values(&self, place: &Range<usize>, bytes: usize) {
        // SAFETY: the search ends at that field, and the segment begins with so many bytes.
        unsafe {
            let Some(map) = self.link_map() else { return };
            let mut fields = (0..MAP_WORDS).map(|at| map.cast::<usize>().add(at).cast::<[usize; 3]>());
            if let Some(field) = fields.find(|&field| *field == [place.start, bytes, place.len()]) {
                let copy = std::slice::from_raw_parts(place.start as *const u8, bytes).to_vec().leak();
                (*field)[0] = copy.as_ptr().expose_provenance();
            }
        }
    }
}
