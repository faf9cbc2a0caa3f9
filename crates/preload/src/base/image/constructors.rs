//! What a file has the loader call before its code is used, and how the loader is kept from doing so.

use super::{Object, WORD};
use libc::{c_char, c_int};
use lockclock_memory::PAGE_SIZE;
use object::elf::{DT_INIT, DT_INIT_ARRAY, DT_INIT_ARRAYSZ};
use rustix::mm::{MprotectFlags, mprotect};

/// It is given the arguments of `main`.
pub type Constructor = unsafe extern "C" fn(c_int, *mut *mut c_char, *mut *mut c_char);

/// What a file said of its constructors, before it was made to say that it has none.
pub struct Withheld {
    first: Option<usize>,
    others: usize,
}

impl Object {
    /// Its constructors, in order.
    pub fn constructors(&self) -> Vec<Constructor> {
        self.constructors_of(&self.declared())
    }

    fn declared(&self) -> Withheld {
        Withheld { first: self.address(DT_INIT), others: self.entry(DT_INIT_ARRAYSZ).unwrap_or(0) / WORD }
    }

    fn constructors_of(&self, &Withheld { first, others }: &Withheld) -> Vec<Constructor> {
        let array = self.address(DT_INIT_ARRAY).unwrap_or(0) as *const usize;
        // SAFETY: the array is that long, and each entry is a function's address once the file has been relocated.
        let addresses = first.into_iter().chain((0..others).map(|index| unsafe { *array.add(index) }));
        // SAFETY: as above.
        addresses.map(|address| unsafe { std::mem::transmute::<usize, Constructor>(address) }).collect()
    }

    /// # Safety
    /// The loader's table for the file must allow stores.
    pub unsafe fn withhold_constructors(&self) -> Withheld {
        extern "C" fn nothing() {}
        let declared = self.declared();
        let Some((_, table)) = self.segments(libc::PT_DYNAMIC).next() else { return declared };
        for (tag, value) in
            [(DT_INIT, (nothing as *const ()).addr().wrapping_sub(self.base)), (DT_INIT_ARRAYSZ, 0)]
        {
            if let Some(index) = self.entries().iter().position(|[found, _]| *found == tag.into()) {
                // SAFETY: the caller's promise.
                unsafe { (table.start as *mut usize).add(2 * index + 1).write_volatile(value) };
            }
        }
        declared
    }

    /// Runs `work` while the pages that the loader has made read-only allow stores.
    pub fn unsealed<T>(&self, work: impl FnOnce() -> T) -> T {
        let allow = |more| {
            for (_, sealed) in self.segments(libc::PT_GNU_RELRO) {
                let [start, end] = [sealed.start, sealed.end].map(|address| address / PAGE_SIZE * PAGE_SIZE);
                // SAFETY: the pages can be read all the while.
                unsafe { mprotect(start as _, end - start, MprotectFlags::READ | more) }
                    .expect("they are mapped");
            }
        };
        allow(MprotectFlags::WRITE);
        let result = work();
        allow(MprotectFlags::empty());
        result
    }
}

/// The constructors of libraries that were loaded in this order, each library's after those of all that it needs.
pub fn constructors_in_order(mut libraries: Vec<(&Object, &Withheld)>) -> Vec<Constructor> {
    let mut ordered = Vec::new();
    while !libraries.is_empty() {
        let is_ready = |(library, _): &(&Object, _)| {
            library.needed().all(|name| libraries.iter().all(|(other, _)| other.link_name() != name))
        };
        // Libraries may need each other in a circle.
        let next = libraries.iter().rposition(is_ready).unwrap_or(libraries.len() - 1);
        let (library, withheld) = libraries.remove(next);
        ordered.extend(library.constructors_of(withheld));
    }
    ordered
}
