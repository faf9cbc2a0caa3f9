//! What a file has the loader call before its code is used, and how the loader is kept from doing so.

use super::{Object, WORD};
use libc::{c_char, c_int};
use lockclock_memory::PAGE_SIZE;
use object::elf::{
    DF_1_NODELETE, DT_FINI_ARRAY, DT_FINI_ARRAYSZ, DT_FLAGS_1, DT_INIT, DT_INIT_ARRAY, DT_INIT_ARRAYSZ,
};
use rustix::mm::{MprotectFlags, mprotect};

/// It is given the arguments of `main`.
pub type Constructor = unsafe extern "C" fn(c_int, *mut *mut c_char, *mut *mut c_char);

/// What a file said of its constructors, before it was made to say that it has none.
#[derive(Clone, Copy)]
pub struct Withheld {
    first: Option<usize>,
    others: usize,
}

impl Object {
    /// Its constructors, in order.
    pub fn constructors(&self) -> Vec<Constructor> {
        self.constructors_of(&self.declared())
    }

    /// Its destructor functions, in order.
    pub fn destructors(&self) -> Vec<unsafe extern "C" fn()> {
        self.table(DT_FINI_ARRAY, DT_FINI_ARRAYSZ).iter().rev().copied().collect()
    }

    /// Whether it was linked with `-z nodelete`.
    pub fn is_never_unloaded(&self) -> bool {
        self.entry(DT_FLAGS_1).is_some_and(|flags| flags & DF_1_NODELETE as usize != 0)
    }

    /// Gives its destructor functions, and keeps the loader from calling them.
    pub fn withhold_destructors(&self) -> Vec<unsafe extern "C" fn()> {
        let destructors = self.destructors();
        // SAFETY: the seal is lifted.
        self.unsealed(|| unsafe { self.set_entry(DT_FINI_ARRAYSZ, 0) });
        destructors
    }

    /// # Safety
    /// The loader's table for the file must allow stores.
    unsafe fn set_entry(&self, tag: u32, value: usize) {
        if let Some(index) = self.entries().iter().position(|[found, _]| *found == tag.into()) {
            let place = self.entries().as_ptr().expose_provenance() + (2 * index + 1) * WORD;
            // SAFETY: the caller's promise.
            unsafe { (place as *mut usize).write_volatile(value) };
        }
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
        // SAFETY: the caller's promise.
        unsafe {
            self.set_entry(DT_INIT, (nothing as *const ()).addr().wrapping_sub(self.base));
            self.set_entry(DT_INIT_ARRAYSZ, 0);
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

/// The constructors of libraries that were loaded in this order. As in the loader, the last library comes first, but each after
/// all that it needs.
pub fn constructors_in_order(mut libraries: Vec<(&Object, &Withheld)>) -> Vec<Constructor> {
    fn take(index: usize, left: &mut Vec<(&Object, &Withheld)>, ordered: &mut Vec<Constructor>) {
        // It leaves the list first, since libraries may need each other in a circle.
        let (library, withheld) = left.remove(index);
        for name in library.needed() {
            if let Some(needed) = left.iter().position(|(other, _)| other.link_name() == name) {
                take(needed, left, ordered);
            }
        }
        ordered.extend(library.constructors_of(withheld));
    }
    let mut ordered = Vec::new();
    while let Some(last) = libraries.len().checked_sub(1) {
        take(last, &mut libraries, &mut ordered);
    }
    ordered
}
