//! The executable and its libraries, as the loader has laid them out.

use libc::{Elf64_Phdr, Elf64_Sym, c_char, c_int, c_void, dl_phdr_info};
use lockclock_memory::PAGE_SIZE;
use serde::{Deserialize, Serialize};
use std::ffi::{CStr, OsStr};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

const DT_PLTRELSZ: u64 = 2;
const DT_PLTGOT: u64 = 3;
const DT_SYMTAB: u64 = 6;
const DT_RELA: u64 = 7;
const DT_RELASZ: u64 = 8;
const DT_INIT: u64 = 12;
const DT_JMPREL: u64 = 23;
const DT_INIT_ARRAY: u64 = 25;
const DT_INIT_ARRAYSZ: u64 = 27;
const R_X86_64_COPY: u32 = 5;
const R_X86_64_GLOB_DAT: u32 = 6;
const R_X86_64_JUMP_SLOT: u32 = 7;
const WORD: usize = size_of::<usize>();
/// How a build id's note goes on after its two lengths: its type, and its owner's name.
const BUILD_ID_NOTE: &[u8] = b"\x03\0\0\0GNU\0";

/// What the loader calls before `main`.
pub type Constructor = unsafe extern "C" fn(c_int, *mut *mut c_char, *mut *mut c_char);

#[repr(C)]
struct Relocation {
    offset: usize,
    kind: u32,
    symbol: u32,
    addend: isize,
}

/// One loaded file. Those loaded at the start stay for the life of the process.
pub struct Object {
    name: &'static CStr,
    base: usize,
    headers: &'static [Elf64_Phdr],
}

/// What must be the same of a loaded file in all workers.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    pub name: String,
    pub base: usize,
    pub build: Vec<u8>,
}

/// Some pages of the executable's globals.
pub struct Globals {
    pub pages: Range<usize>,
    /// Beyond this they start as zeroes.
    pub initialised_end: usize,
}

/// All that are loaded. The executable is the first.
pub fn objects() -> Vec<Object> {
    unsafe extern "C" fn add(info: *mut dl_phdr_info, _: usize, objects: *mut c_void) -> c_int {
        // SAFETY: the loader describes one of its objects, and passes on our vector.
        unsafe {
            let dl_phdr_info { dlpi_name, dlpi_addr, dlpi_phdr, dlpi_phnum, .. } = *info;
            (*objects.cast::<Vec<Object>>()).push(Object {
                name: CStr::from_ptr(dlpi_name),
                base: dlpi_addr as usize,
                headers: std::slice::from_raw_parts(dlpi_phdr, dlpi_phnum.into()),
            });
        }
        0
    }
    let mut objects = Vec::new();
    // SAFETY: `add` expects that vector.
    unsafe { libc::dl_iterate_phdr(Some(add), (&raw mut objects).cast()) };
    objects
}

/// All the code of the file that holds `address`.
pub fn code_around(address: usize) -> Range<usize> {
    let object = objects().into_iter().find(|object| object.extent().contains(&address));
    object.map_or(0..0, |object| object.span(libc::PF_X))
}

impl Object {
    /// Its name, without the folder. The executable's is empty.
    pub fn file_name(&self) -> &[u8] {
        self.name.to_bytes().rsplit(|&byte| byte == b'/').next().unwrap_or_default()
    }

    /// A path that leads to it.
    pub fn path(&self) -> &Path {
        Path::new(if self.name.is_empty() {
            "/proc/self/exe".as_ref()
        } else {
            OsStr::from_bytes(self.name.to_bytes())
        })
    }

    /// What the loader has added to each address in the file.
    pub fn base(&self) -> usize {
        self.base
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

    /// From its first byte to its last.
    pub fn extent(&self) -> Range<usize> {
        self.span(0)
    }

    /// `None` for the kernel's own, which is no file.
    pub fn identity(&self) -> Option<Identity> {
        let notes = self.segments(libc::PT_NOTE).map(|(_, range)| {
            // SAFETY: notes lie in a loaded segment.
            unsafe { std::slice::from_raw_parts(range.start as *const u8, range.len()) }
        });
        let build = notes.filter_map(build_id).next().map(<[u8]>::to_vec);
        let sizes = || self.headers.iter().flat_map(|header| header.p_memsz.to_le_bytes()).collect();
        let name = self.name.to_string_lossy().into_owned();
        (!name.starts_with("linux-vdso")).then(|| Identity {
            name,
            base: self.base,
            build: build.unwrap_or_else(sizes),
        })
    }

    /// The pages that stay writable once the loader is done.
    pub fn globals(&self) -> Vec<Globals> {
        let sealed = self.segments(libc::PT_GNU_RELRO).next().map_or(0, |(_, range)| range.end);
        let writable = self.segments(libc::PT_LOAD).filter(|(header, _)| header.p_flags & libc::PF_W != 0);
        let globals = writable.map(|(header, range)| Globals {
            pages: range.start.max(sealed) / PAGE_SIZE * PAGE_SIZE..range.end.next_multiple_of(PAGE_SIZE),
            initialised_end: range.start + header.p_filesz as usize,
        });
        globals.filter(|globals| !globals.pages.is_empty()).collect()
    }

    /// What lies among the globals, yet belongs to the loader or a library: the table of functions, which
    /// may be chosen to suit the processor, and variables such as `stdout` and `optarg`.
    pub fn private_parts(&self) -> Vec<Range<usize>> {
        let symbols = self.address(DT_SYMTAB).unwrap_or(0) as *const Elf64_Sym;
        let size = |relocation: &Relocation| match relocation.kind {
            // SAFETY: such a relocation names a symbol of the table.
            R_X86_64_COPY => Some(unsafe { (*symbols.add(relocation.symbol as usize)).st_size } as usize),
            R_X86_64_GLOB_DAT | R_X86_64_JUMP_SLOT => Some(WORD),
            _ => None,
        };
        let relocations =
            self.table::<Relocation>(DT_RELA, DT_RELASZ).iter().chain(self.table(DT_JMPREL, DT_PLTRELSZ));
        relocations
            .filter_map(|relocation| Some((self.base + relocation.offset, size(relocation)?)))
            .chain(self.address(DT_PLTGOT).map(|table| (table, 3 * WORD)))
            .map(|(start, size)| start..start + size)
            .chain(self.segments(libc::PT_DYNAMIC).map(|(_, range)| range))
            .collect()
    }

    /// What runs before `main`, in order.
    pub fn constructors(&self) -> Vec<Constructor> {
        // SAFETY: the entry is a function's address.
        let first = self.address(DT_INIT).map(|address| unsafe { std::mem::transmute(address) });
        first
            .into_iter()
            .chain(self.table::<Constructor>(DT_INIT_ARRAY, DT_INIT_ARRAYSZ).iter().copied())
            .collect()
    }

    fn entry(&self, tag: u64) -> Option<usize> {
        let (_, range) = self.segments(libc::PT_DYNAMIC).next()?;
        // SAFETY: the segment is loaded, and holds tags and their values.
        let entries =
            unsafe { std::slice::from_raw_parts(range.start as *const [u64; 2], range.len() / (2 * WORD)) };
        entries.iter().find(|[found, _]| *found == tag).map(|&[_, value]| value as usize)
    }

    /// The loader has relocated some entries, and not others.
    fn address(&self, tag: u64) -> Option<usize> {
        self.entry(tag).map(|value| if value < self.base { self.base + value } else { value })
    }

    fn table<T>(&self, start: u64, bytes: u64) -> &'static [T] {
        let Some((start, bytes)) = self.address(start).zip(self.entry(bytes)) else { return &[] };
        // SAFETY: the two entries describe a loaded table of `T`.
        unsafe { std::slice::from_raw_parts(start as *const T, bytes / size_of::<T>()) }
    }
}

fn build_id(notes: &[u8]) -> Option<&[u8]> {
    let at = notes.windows(BUILD_ID_NOTE.len()).position(|window| window == BUILD_ID_NOTE)?;
    let length = notes[at.checked_sub(size_of::<u32>())?];
    notes[at + BUILD_ID_NOTE.len()..].get(..length.into())
}
