//! Which bytes of a loaded file are its global variables.

use super::{Object, WORD};
use libc::{Elf64_Rela, Elf64_Sym};
use lockclock_memory::PAGE_SIZE;
use object::elf::*;
use std::ffi::CStr;
use std::ops::Range;

/// Some pages of a file's globals.
pub struct Globals {
    pub pages: Range<usize>,
    /// Beyond this they start as zeroes.
    pub initialised_end: usize,
    /// What lies among them, yet belongs to the loader or a private library: the table of functions, which may
    /// be chosen to suit the processor, and variables such as `stdout` and `optarg`.
    pub private_parts: Vec<Range<usize>>,
}

impl Object {
    /// The pages that stay writable once the loader is done. `is_shared` is asked of each variable that a library
    /// has defined, and that lies here.
    pub fn globals(&self, is_shared: impl Fn(&CStr) -> bool) -> Vec<Globals> {
        let sealed = self.segments(libc::PT_GNU_RELRO).next().map_or(0, |(_, range)| range.end);
        let (shared, private): (Vec<_>, Vec<_>) = self.copies().partition(|(name, _)| is_shared(name));
        let mut private: Vec<_> =
            private.into_iter().map(|(_, bytes)| bytes).chain(self.loaders_parts()).collect();
        private.sort_by_key(|part| part.start);

        let writable = self.segments(libc::PT_LOAD).filter(|(header, _)| header.p_flags & libc::PF_W != 0);
        let variables =
            writable.enumerate().filter(|(index, (_, range))| *index == 0 || !self.has_tables_in(range));
        let globals = variables.map(|(_, (header, range))| {
            let skip = |start, part: &Range<usize>| if part.contains(&start) { part.end } else { start };
            let start = private.iter().fold(range.start.max(sealed), skip);
            let pages = start / PAGE_SIZE * PAGE_SIZE..range.end.next_multiple_of(PAGE_SIZE);
            let copied = shared.iter().map(|(_, bytes)| bytes.end).filter(|end| pages.contains(&(end - 1)));
            let is_within = |part: &&Range<usize>| part.start < pages.end && pages.start < part.end;
            Globals {
                initialised_end: copied.fold(range.start + header.p_filesz as usize, usize::max),
                private_parts: private.iter().filter(is_within).cloned().collect(),
                pages,
            }
        });
        globals.filter(|globals| !globals.pages.is_empty()).collect()
    }

    /// The tools that make Python's wheels move the loader's tables to writable segments of their own.
    fn has_tables_in(&self, segment: &Range<usize>) -> bool {
        let tables = [DT_STRTAB, DT_SYMTAB, DT_GNU_HASH].into_iter().filter_map(|tag| self.address(tag));
        let dynamic = self.segments(libc::PT_DYNAMIC).map(|(_, range)| range.start);
        tables.chain(dynamic).any(|table| segment.contains(&table))
    }

    pub(super) fn relocations(&self) -> impl Iterator<Item = &Elf64_Rela> {
        self.table::<Elf64_Rela>(DT_RELA, DT_RELASZ).iter().chain(self.table(DT_JMPREL, DT_PLTRELSZ))
    }

    /// The variables of libraries that the loader has moved here.
    fn copies(&self) -> impl Iterator<Item = (&'static CStr, Range<usize>)> {
        self.named_places(R_X86_64_COPY)
    }

    /// The words in which the loader has put the addresses of functions and variables, each with its symbol.
    pub(super) fn address_slots(&self) -> impl Iterator<Item = (&'static CStr, *mut usize)> {
        self.named_places(R_X86_64_GLOB_DAT).map(|(name, place)| (name, place.start as *mut usize))
    }

    /// Has it use another address for each symbol of another file's for which `find` gives one.
    ///
    /// # Safety
    /// What is there must serve as well.
    pub unsafe fn rebind(&self, find: impl Fn(&'static CStr) -> Option<usize>) {
        let slots = self.named_places(R_X86_64_JUMP_SLOT).chain(self.named_places(R_X86_64_GLOB_DAT));
        let changes: Vec<_> =
            slots.filter_map(|(name, place)| Some((place.start as *mut usize, find(name)?))).collect();
        // SAFETY: the loader has written each slot, and the rest is the caller's promise.
        let change = |(slot, address): (*mut usize, usize)| unsafe { slot.write_volatile(address) };
        self.unsealed(|| changes.into_iter().for_each(change));
    }

    /// Does those of its relocations again for which the loader has found `name` at `old`. Lazy calls have yet to look it up.
    ///
    /// # Safety
    /// None of its code may have run, and `new` must give a definition of that name.
    pub(super) unsafe fn relocate_again(&self, name: &CStr, old: usize, new: impl Fn() -> usize) {
        let symbols = self.address(DT_SYMTAB).unwrap_or(0) as *const Elf64_Sym;
        for relocation in self.relocations().filter(|it| it.r_info >> u32::BITS != 0) {
            let (place, addend) = (self.base + relocation.r_offset as usize, relocation.r_addend as isize);
            // SAFETY: the relocation names a symbol of the table, and a place that the loader has written.
            unsafe {
                let (symbol, word) =
                    (&*symbols.add((relocation.r_info >> u32::BITS) as usize), place as *mut usize);
                match relocation.r_info as u32 {
                    _ if self.name_of(symbol) != name => {}
                    R_X86_64_JUMP_SLOT | R_X86_64_GLOB_DAT | R_X86_64_64
                        if word.read_unaligned() == old.wrapping_add_signed(addend) =>
                    {
                        self.unsealed(|| word.write_unaligned(new().wrapping_add_signed(addend)))
                    }
                    R_X86_64_COPY => {
                        self.unsealed(|| word.cast::<u8>().copy_from(new() as _, symbol.st_size as usize))
                    }
                    _ => {}
                }
            }
        }
    }

    /// Changes each word of its variables that holds an address of `old` to the one at that index of `new`.
    ///
    /// # Safety
    /// What is there must serve as well, and nothing may be using those words.
    pub unsafe fn replace_pointers(&self, old: &[usize], new: &[usize]) {
        let writable = self.segments(libc::PT_LOAD).filter(|(header, _)| header.p_flags & libc::PF_W != 0);
        let words = writable.flat_map(|(_, range)| {
            (range.start.next_multiple_of(WORD)..range.end / WORD * WORD).step_by(WORD)
        });
        // SAFETY: the words are loaded, and the rest is the caller's promise.
        let replace = |word: *mut usize| unsafe {
            old.iter()
                .position(|&it| it == word.read_volatile())
                .inspect(|&index| word.write_volatile(new[index]));
        };
        self.unsealed(|| words.for_each(|word| replace(word as _)));
    }

    /// The words in which the loader puts a symbol's address, now or at its first use, each after that symbol.
    pub fn named_slots(&self) -> impl Iterator<Item = (&'static CStr, usize)> {
        let slots = self.named_places(R_X86_64_JUMP_SLOT).chain(self.named_places(R_X86_64_GLOB_DAT));
        slots.map(|(name, place)| (name, place.start))
    }

    /// The weak functions that it defines and takes the address of. Each has its name, the address of its own copy, and the address that
    /// the loader chose. That is missing where it was put in a variable, which the program may have changed.
    pub fn pointers_to_weak_functions(&self) -> impl Iterator<Item = (&'static CStr, usize, Option<usize>)> {
        let symbols = self.symbols();
        self.relocations().filter_map(move |relocation| {
            let symbol = symbols.get((relocation.r_info >> u32::BITS) as usize)?;
            if symbol.st_shndx == 0 || symbol.st_info != STB_WEAK << 4 | STT_FUNC {
                return None;
            }
            let bound = match relocation.r_info as u32 {
                R_X86_64_GLOB_DAT => {
                    // SAFETY: the loader has written the slot.
                    Some(unsafe { *((self.base + relocation.r_offset as usize) as *const usize) })
                }
                R_X86_64_64 => None,
                _ => return None,
            };
            Some((self.text(symbol.st_name as usize), self.base + symbol.st_value as usize, bound))
        })
    }

    /// Whether it uses something of this name that it does not define.
    pub fn imports(&self, name: &CStr) -> bool {
        self.named_slots().any(|(used, _)| used == name) && self.symbol(name).is_none()
    }

    /// The symbols whose addresses the loader looks up for it, be they its own or another file's.
    pub fn relocated_names(&self) -> impl Iterator<Item = &'static CStr> {
        let kinds = [R_X86_64_JUMP_SLOT, R_X86_64_GLOB_DAT, R_X86_64_64, R_X86_64_DTPMOD64];
        kinds.into_iter().flat_map(|kind| self.named_places(kind)).map(|(name, _)| name)
    }

    /// Whether its symbol of this name is weak, as an inline function's is.
    pub fn is_weak(&self, name: &CStr) -> bool {
        self.symbols().iter().any(|it| it.st_info >> 4 == STB_WEAK && self.text(it.st_name as usize) == name)
    }

    fn named_places(&self, kind: u32) -> impl Iterator<Item = (&'static CStr, Range<usize>)> {
        let symbols = self.address(DT_SYMTAB).unwrap_or(0) as *const Elf64_Sym;
        self.relocations().filter(move |it| it.r_info as u32 == kind).map(move |relocation| {
            // SAFETY: such a relocation names a symbol of the table.
            let symbol = unsafe { *symbols.add((relocation.r_info >> u32::BITS) as usize) };
            let start = self.base + relocation.r_offset as usize;
            (self.text(symbol.st_name as usize), start..start + symbol.st_size as usize)
        })
    }

    fn loaders_parts(&self) -> impl Iterator<Item = Range<usize>> {
        let words = |relocation: &Elf64_Rela| match relocation.r_info as u32 {
            R_X86_64_GLOB_DAT | R_X86_64_JUMP_SLOT | R_X86_64_IRELATIVE | R_X86_64_DTPMOD64
            | R_X86_64_TPOFF64 => Some(1),
            R_X86_64_TLSDESC => Some(2),
            _ => None,
        };
        self.relocations()
            .filter_map(move |relocation| {
                Some((self.base + relocation.r_offset as usize, words(relocation)?))
            })
            .chain(self.address(DT_PLTGOT).map(|table| (table, 3)))
            .map(|(start, words)| start..start + words * WORD)
            .chain(self.segments(libc::PT_DYNAMIC).map(|(_, range)| range))
    }
}
