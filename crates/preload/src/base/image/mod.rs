//! The executable and its libraries, as the loader has laid them out.

mod constructors;
mod dynamic;
mod globals;
mod namesakes;
mod static_tls;
mod stubs;
mod versions;

pub use constructors::{Constructor, Withheld, constructors_in_order};
pub use lockclock_marking::names::{file_name, stem};
pub use namesakes::stand_before_libc;
pub use static_tls::{__tls_get_addr, Index, own_record, use_static_tls};
pub use stubs::{ALLOCATOR, bypass_stubs, bypass_stubs_of};

use libc::{Elf64_Ehdr, Elf64_Phdr, Elf64_Sym, c_int, c_void, dl_phdr_info};
use lockclock_memory::PAGE_SIZE;
use object::NativeEndian;
use object::elf::*;
use object::read::elf::{GnuHashTable, HashTable, Note, NoteIterator};
use serde::{Deserialize, Serialize};
use std::ffi::{CStr, OsStr};
use std::hash::{DefaultHasher, Hasher};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::LazyLock;

type Elf = FileHeader64<NativeEndian>;

const WORD: usize = size_of::<usize>();

/// The runtimes of C, C++ and Fortran, by the stems of their names. Their globals describe one process.
const RUNTIMES: &str = "ld libc libm libmvec libdl libpthread libgcc_s libstdc++ libgfortran libquadmath libgomp libomp libiomp5 \
                        libatomic liblockclock linux-vdso";

/// The code that the kernel has put in the process. It is found at the start, since a handler may ask.
pub static VDSO: LazyLock<Range<usize>> = LazyLock::new(|| {
    // SAFETY: it takes no pointer.
    code_around(unsafe { libc::getauxval(libc::AT_SYSINFO_EHDR) } as usize)
});

/// One loaded file. Those loaded at the start stay for the life of the process.
#[derive(Clone)]
pub struct Object {
    pub name: &'static CStr,
    /// What the loader has added to each address in the file.
    pub base: usize,
    headers: &'static [Elf64_Phdr],
    /// The number of its thread-local data.
    pub module: usize,
}

/// What a file has for a symbol.
#[derive(Clone, Copy, PartialEq)]
pub enum Definition {
    None,
    Plain,
    /// All files use that of the first to be loaded, as for the statics of C++'s inline functions.
    Unique,
}

/// What must be the same of a loaded file in all workers.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    pub name: String,
    pub base: usize,
    /// Its build ID, or else a hash of the file.
    pub build: Vec<u8>,
}

/// All that are loaded. The executable is the first.
pub fn objects() -> Vec<Object> {
    unsafe extern "C" fn add(info: *mut dl_phdr_info, _: usize, objects: *mut c_void) -> c_int {
        // SAFETY: the loader describes one of its objects, and passes on our vector.
        unsafe {
            let dl_phdr_info { dlpi_name, dlpi_addr, dlpi_phdr, dlpi_phnum, dlpi_tls_modid, .. } = *info;
            (*objects.cast::<Vec<Object>>()).push(Object {
                name: CStr::from_ptr(dlpi_name),
                base: dlpi_addr as usize,
                headers: std::slice::from_raw_parts(dlpi_phdr, dlpi_phnum.into()),
                module: dlpi_tls_modid,
            });
        }
        0
    }
    let mut objects = Vec::<Object>::new();
    // SAFETY: `add` expects that vector.
    unsafe { libc::dl_iterate_phdr(Some(add), (&raw mut objects).cast()) };
    // Once lockclock has been installed again, a node preloads the old library by a descriptor's name.
    let by_descriptor = |it: &&mut Object| it.name.to_bytes().starts_with(b"/proc/") && it.is_this_library();
    objects.iter_mut().filter(by_descriptor).for_each(|it| it.name = c"liblockclock.so");
    objects
}

/// Runs `look` while no other thread can unmap a file. It must not wait for one that is loading, as `dlsym` would.
pub fn while_kept<T>(look: impl FnOnce() -> T) -> T {
    unsafe extern "C" fn visit(_: *mut libc::dl_phdr_info, _: usize, run: *mut libc::c_void) -> libc::c_int {
        // SAFETY: the loader passes on our closure.
        unsafe { (*run.cast::<&mut dyn FnMut()>())() };
        1
    }
    let (mut look, mut result) = (Some(look), None);
    let mut run: &mut dyn FnMut() = &mut || result = look.take().map(|look| look());
    // SAFETY: `visit` expects that closure.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut run).cast()) };
    result.expect("the executable is listed")
}

/// Whether the library at this path is one of the [`RUNTIMES`].
pub fn is_runtime(path: &[u8]) -> bool {
    RUNTIMES.split(' ').any(|name| name.as_bytes() == stem(path))
}

/// The file that holds `address`.
pub fn around(address: usize) -> Option<Object> {
    objects().into_iter().find(|object| object.extent().contains(&address))
}

/// All its code.
pub fn code_around(address: usize) -> Range<usize> {
    around(address).map_or(0..0, |object| object.span(libc::PF_X))
}

/// All the code of the system's loader.
pub fn loaders_code() -> Range<usize> {
    // SAFETY: it takes no pointer.
    code_around(unsafe { libc::getauxval(libc::AT_BASE) } as usize)
}

impl Object {
    /// Its name, without the folder. The executable's is empty.
    pub fn file_name(&self) -> &[u8] {
        file_name(self.name.to_bytes())
    }

    /// A path that leads to it.
    pub fn path(&self) -> &Path {
        let name = if self.name.is_empty() { c"/proc/self/exe" } else { self.name };
        Path::new(OsStr::from_bytes(name.to_bytes()))
    }

    /// Its segments of one kind, and where each lies.
    pub fn segments(&self, kind: u32) -> impl Iterator<Item = (&Elf64_Phdr, Range<usize>)> {
        self.headers.iter().filter(move |header| header.p_type == kind).map(|header| {
            let start = self.base + header.p_vaddr as usize;
            (header, start..start + header.p_memsz as usize)
        })
    }

    /// From the first of its loaded segments that have these flags to the last.
    pub fn span(&self, flags: u32) -> Range<usize> {
        let chosen = self.segments(libc::PT_LOAD).filter(|(header, _)| header.p_flags & flags == flags);
        chosen.map(|(_, range)| range).reduce(|first, last| first.start..last.end).unwrap_or_default()
    }

    /// Its segments of code.
    pub fn code(&self) -> impl Iterator<Item = Range<usize>> {
        self.segments(libc::PT_LOAD)
            .filter(|(header, _)| header.p_flags & libc::PF_X != 0)
            .map(|(_, range)| range)
    }

    /// From its first byte to its last.
    pub fn extent(&self) -> Range<usize> {
        self.span(0)
    }

    /// `None` for the kernel's own, which is no file.
    pub fn identity(&self) -> Option<Identity> {
        let hash = || {
            let mut hasher = DefaultHasher::new();
            hasher.write(&std::fs::read(self.path()).unwrap_or_default());
            hasher.finish().to_le_bytes().into()
        };
        let (name, build) =
            (self.name.to_string_lossy().into_owned(), || self.build_id().map_or_else(hash, Vec::from));
        (!name.starts_with("linux-vdso")).then(|| Identity { name, base: self.base, build: build() })
    }

    /// Whether it is `liblockclock.so`.
    pub fn is_this_library(&self) -> bool {
        self.extent().contains(&(objects as *const ()).addr())
    }

    /// Whether it is a part of Intel's MKL, under whichever name it was loaded.
    pub fn is_mkl(&self) -> bool {
        self.link_name().starts_with(b"libmkl_")
    }

    /// Whether it is the Python interpreter.
    pub fn is_python(&self) -> bool {
        self.symbol(c"Py_Initialize").is_some()
    }

    /// Whether it is the LLVM that Numba compiles with.
    pub fn is_llvmlite(&self) -> bool {
        stem(self.file_name()) == b"libllvmlite"
    }

    /// Whether that interpreter has the code at this address. An executable may have it linked in, beside code of its own. A linker
    /// keeps each library's code together, so the interpreter's lies between functions with Python's names.
    pub fn is_interpreter_at(&self, address: usize) -> bool {
        let is_pythons =
            |(name, _): (&CStr, usize)| [&b"Py"[..], b"_Py"].iter().any(|it| name.to_bytes().starts_with(it));
        let before =
            || self.functions().filter(|&(_, start)| start <= address).max_by_key(|&(_, start)| start);
        let after = || self.functions().filter(|&(_, start)| start > address).min_by_key(|&(_, start)| start);
        self.is_python()
            && (!self.name.is_empty() || before().is_some_and(is_pythons) && after().is_some_and(is_pythons))
    }

    /// Describes a library that the loader is still at work on. `read` gives parts of its file.
    ///
    /// # Safety
    /// The file must be well formed, and its first segment mapped at `start`, for as long as the result is used.
    pub unsafe fn mapped_at(start: usize, name: &CStr, read: impl Fn(Range<usize>) -> Vec<u8>) -> Self {
        // SAFETY: the caller's promise.
        let headers: &[Elf64_Phdr] = unsafe {
            let beginning = read(0..size_of::<Elf64_Ehdr>());
            let file = beginning.as_ptr().cast::<Elf64_Ehdr>().read_unaligned();
            let (offset, size) = (file.e_phoff as usize, size_of::<Elf64_Phdr>());
            let table = read(offset..offset + usize::from(file.e_phnum) * size);
            let headers =
                table.chunks(size).map(|header| header.as_ptr().cast::<Elf64_Phdr>().read_unaligned());
            headers.collect::<Vec<_>>().leak()
        };
        let unmoved = Self { name: Box::leak(name.into()), base: 0, headers, module: 0 };
        Self { base: start - unmoved.extent().start / PAGE_SIZE * PAGE_SIZE, ..unmoved }
    }

    /// How much of its file the loader needs. What follows is for debuggers.
    pub fn loaded_file_bytes(&self) -> usize {
        self.headers.iter().map(|header| (header.p_offset + header.p_filesz) as usize).max().unwrap_or(0)
    }

    /// Whether the loader writes to its code.
    pub fn has_text_relocations(&self) -> bool {
        self.entry(DT_TEXTREL).is_some()
            || self.entry(DT_FLAGS).is_some_and(|flags| flags & DF_TEXTREL as usize != 0)
    }

    /// The name by which others ask for it.
    pub fn link_name(&self) -> &[u8] {
        self.entry(DT_SONAME).map_or(self.file_name(), |offset| self.text(offset).to_bytes())
    }

    /// The [`Self::link_name`]s of the libraries that it needs.
    pub fn needed(&self) -> impl Iterator<Item = &[u8]> {
        let entries = self.entries().iter().filter(|[tag, _]| *tag == DT_NEEDED.into());
        entries.map(|&[_, offset]| file_name(self.text(offset as usize).to_bytes()))
    }

    /// Where it has defined a symbol.
    pub fn symbol(&self, name: &CStr) -> Option<usize> {
        self.definition(name).map(|extent| extent.start)
    }

    /// All the addresses of a function or variable that it has defined.
    pub fn definition(&self, name: &CStr) -> Option<Range<usize>> {
        let symbols = self.symbols();
        let is_it = |symbol: &&Elf64_Sym| symbol.st_shndx != 0 && self.text(symbol.st_name as usize) == name;
        let symbol = symbols.iter().find(is_it)?;
        let start = self.base.wrapping_add(symbol.st_value as usize);
        Some(start..start + symbol.st_size as usize)
    }

    /// The stub by which an executable that is not position-independent stands for another file's function.
    pub fn stub(&self, name: &CStr) -> Option<usize> {
        self.stubs().find(|&(other, _)| other == name).map(|(_, address)| address)
    }

    fn stubs(&self) -> impl Iterator<Item = (&'static CStr, usize)> {
        let stubs = self.symbols().iter().filter(|it| it.st_shndx == 0 && it.st_value != 0);
        stubs.map(|it| (self.name_of(it), self.base + it.st_value as usize))
    }

    /// The functions that it offers to other files, with their addresses.
    pub fn functions(&self) -> impl Iterator<Item = (&'static CStr, usize)> {
        self.function_extents().map(|(name, code)| (name, code.start))
    }

    /// The same, each with all of its code.
    pub fn function_extents(&self) -> impl Iterator<Item = (&'static CStr, Range<usize>)> {
        let functions = self.symbols().iter().filter(|it| it.st_shndx != 0 && it.st_info & 0xF == STT_FUNC);
        functions.map(|symbol| {
            let start = self.base.wrapping_add(symbol.st_value as usize);
            (self.text(symbol.st_name as usize), start..start + symbol.st_size as usize)
        })
    }

    /// The symbols that it defines or uses, each with whether it defines that, and as one for the whole process.
    pub fn names(&self) -> impl Iterator<Item = (&'static CStr, Definition)> {
        self.symbols().iter().map(|symbol| {
            let definition = match symbol.st_info >> 4 {
                _ if symbol.st_shndx == 0 => Definition::None,
                STB_GNU_UNIQUE => Definition::Unique,
                _ => Definition::Plain,
            };
            (self.text(symbol.st_name as usize), definition)
        })
    }

    /// The places at which the loader, or another file, may enter its code.
    pub fn entries_to_code(&self) -> impl Iterator<Item = usize> {
        // SAFETY: it takes no pointer.
        let start = self.name.is_empty().then(|| unsafe { libc::getauxval(libc::AT_ENTRY) } as usize);
        self.functions().map(|(_, address)| address).chain(start).chain(self.address(DT_INIT))
    }

    /// The function that linkers put after all its other code.
    pub fn finaliser(&self) -> Option<usize> {
        self.address(DT_FINI)
    }

    fn symbols(&self) -> &'static [Elf64_Sym] {
        let Some((start, count)) = self.address(DT_SYMTAB).zip(self.symbol_count()) else { return &[] };
        // SAFETY: the table has that many.
        unsafe { std::slice::from_raw_parts(start as *const Elf64_Sym, count) }
    }

    /// The hash tables tell. But GNU's is empty in a file that defines nothing, and then the relocations name all that matter.
    fn symbol_count(&self) -> Option<usize> {
        let table = |tag| self.loaded_from(self.address(tag)?);
        let count = match table(DT_GNU_HASH) {
            Some(table) => {
                let hashed =
                    GnuHashTable::<Elf>::parse(NativeEndian, table).ok()?.symbol_table_length(NativeEndian);
                hashed.or_else(|| self.relocations().map(|it| (it.r_info >> u32::BITS) as u32 + 1).max())?
            }
            None => HashTable::<Elf>::parse(NativeEndian, table(DT_HASH)?).ok()?.symbol_table_length(),
        };
        Some(count as usize)
    }

    /// The bytes of each segment of notes, and their alignment.
    pub fn notes(&self) -> impl Iterator<Item = (&'static [u8], u64)> {
        self.segments(PT_NOTE).filter_map(|(header, place)| {
            Some((self.loaded_from(place.start)?.get(..place.len())?, header.p_align))
        })
    }

    fn build_id(&self) -> Option<&'static [u8]> {
        self.notes().find_map(|(notes, align)| {
            let mut notes = NoteIterator::<Elf>::new(NativeEndian, align, notes).ok()?.flatten();
            let is_id =
                |it: &Note<Elf>| it.name() == ELF_NOTE_GNU && it.n_type(NativeEndian) == NT_GNU_BUILD_ID;
            notes.find(is_id).map(|note| note.desc())
        })
    }

    /// Its bytes from `start` to the end of that segment.
    pub fn loaded_from(&self, start: usize) -> Option<&'static [u8]> {
        let (_, segment) = self.segments(PT_LOAD).find(|(_, range)| range.contains(&start))?;
        // SAFETY: the segment is loaded.
        Some(unsafe { std::slice::from_raw_parts(start as *const u8, segment.end - start) })
    }

    fn name_of(&self, symbol: &Elf64_Sym) -> &'static CStr {
        self.text(symbol.st_name as usize)
    }

    fn text(&self, offset: usize) -> &'static CStr {
        // SAFETY: the offset is one into the table of strings.
        unsafe { CStr::from_ptr((self.address(DT_STRTAB).unwrap_or(0) + offset) as _) }
    }

    fn entry(&self, tag: u32) -> Option<usize> {
        self.entries().iter().find(|[found, _]| *found == tag.into()).map(|&[_, value]| value as usize)
    }

    /// The loader has relocated some entries, and not others.
    fn address(&self, tag: u32) -> Option<usize> {
        self.entry(tag).map(|value| if value < self.base { self.base + value } else { value })
    }

    fn table<T>(&self, start: u32, bytes: u32) -> &'static [T] {
        let Some((start, bytes)) = self.address(start).zip(self.entry(bytes)) else { return &[] };
        // SAFETY: the two entries describe a loaded table of `T`.
        unsafe { std::slice::from_raw_parts(start as *const T, bytes / size_of::<T>()) }
    }
}
