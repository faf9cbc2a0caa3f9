//! Reading the private memory of a worker that stands still, as a debugger would: its warden is its ancestor.

use super::budget::Budget;
use super::vdso;
use lockclock_memory::{Address, PAGE_SIZE, Page, PageBytes};
use lockclock_node::seal::fingerprint;
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{LocalCheckpoint, Share};
use lockclock_sys::warden::{Backing, Blueprint, Mapping, NODES_FILES};
use rustix::mm::ProtFlags;
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Mutex;

/// The bits of an entry in `/proc/PID/pagemap`.
const PRESENT: u64 = 1 << 63;
const SWAPPED: u64 = 1 << 62;
const OF_FILE: u64 = 1 << 61;
const EXCLUSIVE: u64 = 1 << 56;
/// How the names of files begin that lie in no folder, as a library does that another thread has loaded. A private mapping
/// of one is saved whole.
const MEMORY_FILES: &str = "/memfd:";

/// The type and the owner's name of the ELF note that holds a build ID.
const BUILD_ID_NOTE: &[u8] = b"\x03\0\0\0GNU\0";
/// The bytes of a file that are hashed at once, and the pages whose entries in `pagemap` are read at once.
const HASHED_BYTES: usize = 1 << 20;
const LISTED_PAGES: usize = 1 << 16;
/// Listing a larger mapping's pages takes longer than asking whether it has any.
const VAST_BYTES: usize = 16 << 30;

/// A hash of a whole file.
pub fn hash_of(path: &OsStr) -> io::Result<[u8; 32]> {
    hash_of_part(path, 0, usize::MAX)
}

/// A hash of those of these bytes that a file has, or of all of a program or library. It is worked out once for each version of the file.
pub fn hash_of_part(path: &OsStr, offset: u64, length: usize) -> io::Result<[u8; 32]> {
    static KNOWN: Mutex<BTreeMap<[i64; 7], [u8; 32]>> = Mutex::new(BTreeMap::new());
    let it = fs::metadata(path)?;
    if !it.is_file() {
        return Err(io::Error::other(format!("it has mapped {}, which is no file", path.display())));
    }
    let (file, mut magic) = (File::open(path)?, [0; 4]);
    let is_code = file.read_exact_at(&mut magic, 0).is_ok() && magic == *b"\x7FELF";
    let (offset, end) = if is_code { (0, it.len()) } else { (offset, it.len().min(offset + length as u64)) };
    let version = [
        it.dev() as i64,
        it.ino() as i64,
        it.len() as i64,
        it.ctime(),
        it.ctime_nsec(),
        offset as i64,
        end as i64,
    ];
    let mut known = KNOWN.lock().expect("a panic aborts");
    if let Some(hash) = known.get(&version) {
        return Ok(*hash);
    }
    let (mut hash, mut buffer) = ([0; 32], Vec::new());
    for start in (offset..end).step_by(HASHED_BYTES) {
        buffer.resize(hash.len() + HASHED_BYTES.min((end - start) as usize), 0);
        buffer[..hash.len()].copy_from_slice(&hash);
        file.read_exact_at(&mut buffer[hash.len()..], start)?;
        hash = fingerprint(&buffer);
    }
    known.insert(version, hash);
    Ok(hash)
}

/// One line of `/proc/PID/maps`.
struct Area {
    range: Range<usize>,
    access: String,
    offset: usize,
    name: String,
}

impl Area {
    /// All of a process's, but for the page of old system calls, which is outside its address space.
    fn all_of(pid: u32) -> io::Result<Vec<Self>> {
        let parse = |line: &str| {
            let fields: Vec<&str> = line.splitn(6, ' ').map(str::trim).collect();
            let number = |text: &str| usize::from_str_radix(text, 16).map_err(io::Error::other);
            let (start, end) = fields[0].split_once('-').ok_or(io::ErrorKind::InvalidData)?;
            let (access, name) = (fields[1].into(), fields.get(5).copied().unwrap_or_default().into());
            Ok(Self { range: number(start)?..number(end)?, access, offset: number(fields[2])?, name })
        };
        let maps = fs::read_to_string(format!("/proc/{pid}/maps"))?;
        maps.lines().filter(|line| !line.ends_with("[vsyscall]")).map(parse).collect()
    }

    fn is_kernels(&self) -> bool {
        self.name.starts_with("[vdso") || self.name.starts_with("[vvar")
    }

    /// The words of one of its fields in `/proc/PID/smaps`, which is slow to read.
    fn detail(&self, pid: u32, field: &str) -> io::Result<Vec<String>> {
        let smaps = fs::read(format!("/proc/{pid}/smaps"))?;
        let (smaps, start) = (String::from_utf8_lossy(&smaps), format!("{:08x}-", self.range.start));
        let mut own = smaps.lines().skip_while(|line| !line.starts_with(&start));
        let words = own.find_map(|line| line.strip_prefix(field)).ok_or(io::ErrorKind::InvalidData)?;
        Ok(words.split_whitespace().map(String::from).collect())
    }

    /// Whether it is a vast reservation that has no memory behind it.
    fn is_only_reserved(&self, pid: u32) -> io::Result<bool> {
        let is_none =
            |field| io::Result::Ok(self.detail(pid, field)?.first().is_some_and(|size| size == "0"));
        Ok(self.range.len() >= VAST_BYTES && is_none("Rss:")? && is_none("Swap:")?)
    }

    /// Of this part of it.
    fn backing(&self, pid: u32, part: &Range<usize>, memory: &File) -> io::Result<Backing> {
        let start = part.start;
        let (name, access) = (&*self.name, &self.access);
        let refusal = |what| Err(io::Error::other(format!("it has mapped {name}, which {what}")));
        let offset = (self.offset + start - self.range.start) as u64;
        match name {
            _ if access.contains('s') && access.contains('w') => refusal("other processes may write"),
            _ if name.starts_with(MEMORY_FILES) && access.contains('p') => Ok(Backing::Nothing),
            "/dev/zero" if access.contains('p') => Ok(Backing::Nothing),
            _ if name.starts_with('/') => {
                let path = name.strip_suffix(" (deleted)").unwrap_or(name);
                if path != name && !is_replaced_by_its_like(pid, self, path) {
                    return refusal("has been replaced or removed");
                }
                let may_store = access.contains('s') && self.detail(pid, "VmFlags:")?.contains(&"sh".into());
                let hash = hash_of_part(path.as_ref(), offset, part.len())?;
                Ok(Backing::File { path: path.into(), offset, hash, may_store })
            }
            _ if self.is_kernels() => {
                let mut code = vec![0; if access.contains('x') { self.range.len() } else { 0 }];
                memory.read_exact_at(&mut code, start as u64)?;
                Ok(Backing::Kernel { build: vdso::kernel(), code })
            }
            "[heap]" => Ok(Backing::Break),
            "[stack]" => Ok(Backing::Stack),
            _ => Ok(Backing::Nothing),
        }
    }
}

/// Whether a library that a process has mapped has been installed again, in the very same build. Its build ID lies in
/// its first page, which is mapped as it is in the file.
fn is_replaced_by_its_like(pid: u32, area: &Area, path: &str) -> bool {
    let compare = || {
        let first = Area::all_of(pid)?.into_iter().find(|it| it.name == area.name && it.offset == 0);
        let start = first.ok_or(io::ErrorKind::NotFound)?.range.start;
        let (mut mapped, mut present) = ([0; PAGE_SIZE], [0; PAGE_SIZE]);
        File::open(format!("/proc/{pid}/mem"))?.read_exact_at(&mut mapped, start as u64)?;
        File::open(path)?.read_exact_at(&mut present, 0)?;
        io::Result::Ok(mapped == present && mapped.windows(BUILD_ID_NOTE.len()).any(|it| it == BUILD_ID_NOTE))
    };
    area.access.contains('p') && compare().is_ok_and(|is_alike| is_alike)
}

/// Where a process has its vDSO, and the data of that.
pub fn kernels_ranges(pid: u32) -> io::Result<Vec<Range<usize>>> {
    Ok(Area::all_of(pid)?.into_iter().filter(Area::is_kernels).map(|area| area.range).collect())
}

/// The program and the libraries that a process has loaded.
pub fn code_of(pid: u32) -> io::Result<Vec<std::ffi::OsString>> {
    let is_code = |area: &Area| area.access.contains('x') && area.name.starts_with('/');
    Ok(Area::all_of(pid)?.into_iter().filter(is_code).map(|area| area.name.into()).collect())
}

/// Adds a worker's process to a share. Its `shared` ranges are left out.
pub fn read(
    worker: WorkerId,
    pid: u32,
    shared: &[Range<usize>],
    share: &mut Share,
    earlier: &LocalCheckpoint,
    budget: &Budget,
) -> io::Result<()> {
    let open = |name| File::open(format!("/proc/{pid}/{name}"));
    let (pagemap, memory, mut mappings) = (open("pagemap")?, open("mem")?, Vec::new());
    for area in Area::all_of(pid)? {
        let (access, name) = (&area.access, &area.name);
        for range in outside(area.range.clone(), shared) {
            if name.starts_with(NODES_FILES) {
                // A thread may be asleep on a word there. It must find that the word has changed.
                mappings.push(Mapping::blank(range, ProtFlags::READ | ProtFlags::WRITE));
                continue;
            }
            let backing = area.backing(pid, &range, &memory)?;
            let written = match backing {
                Backing::Kernel { .. } => Vec::new(),
                _ if name.starts_with(MEMORY_FILES) && access.contains('r') => vec![pages_in(&range)],
                _ if area.is_only_reserved(pid)? => Vec::new(),
                Backing::File { .. } | Backing::Stack => written(&range, &pagemap, None)?,
                Backing::Nothing | Backing::Break => written(&range, &pagemap, Some(&memory))?,
            };
            written.iter().try_for_each(|run| {
                share.read(Some(worker), run.clone(), pages_of(&memory, budget), earlier)
            })?;
            let allowed =
                [('r', ProtFlags::READ), ('w', ProtFlags::WRITE), ('x', ProtFlags::EXEC)].into_iter();
            let protection = allowed.filter(|it| access.contains(it.0)).map(|it| it.1.bits() as i32).sum();
            let runs =
                written.iter().map(|run| run.start.start().0 as usize..run.end.start().0 as usize).collect();
            mappings.push(Mapping { range, protection, backing, runs });
        }
    }
    mappings.extend(shared.iter().map(|range| Mapping::blank(range.clone(), ProtFlags::empty())));
    share
        .processes
        .insert(worker, postcard::to_stdvec(&Blueprint { mappings }).map_err(io::Error::other)?.into());
    Ok(())
}

/// What [`read`] has added for a worker.
pub fn blueprint(worker: WorkerId, share: &Share) -> Blueprint {
    postcard::from_bytes(&share.processes[&worker]).expect("this build has encoded it")
}

/// A way to read pages from a file in which each lies at its address.
pub fn pages_of(file: &File, budget: &Budget) -> impl Fn(Page, &mut [PageBytes]) -> io::Result<()> {
    |first, pages| {
        budget.spend(pages.len())?;
        file.read_exact_at(pages.as_flattened_mut(), first.start().0)
    }
}

/// The parts of `range` that none of the `others` covers.
fn outside(range: Range<usize>, others: &[Range<usize>]) -> Vec<Range<usize>> {
    others.iter().fold(vec![range], |parts, other| {
        let cut =
            |part: Range<usize>| [part.start..part.end.min(other.start), part.start.max(other.end)..part.end];
        parts.into_iter().flat_map(cut).filter(|part| !part.is_empty()).collect()
    })
}

fn pages_in(range: &Range<usize>) -> Range<Page> {
    Address(range.start as u64).page()..Address(range.end as u64).page()
}

/// The runs of pages that the process has a copy of its own of. If the range would come back as zeroes and its `memory`
/// is given, pages that have only been read are left out: they are all the kernel's one page of zeroes.
fn written(range: &Range<usize>, pagemap: &File, memory: Option<&File>) -> io::Result<Vec<Range<Page>>> {
    let (all, mut found) = (pages_in(range), Vec::<Range<Page>>::new());
    for first in (all.start.0..all.end.0).step_by(LISTED_PAGES) {
        let mut entries = vec![[0; 8]; LISTED_PAGES.min((all.end.0 - first) as usize)];
        pagemap.read_exact_at(entries.as_flattened_mut(), first * 8)?;
        for (page, entry) in (first..).map(Page).zip(entries.into_iter().map(u64::from_ne_bytes)) {
            if entry & (PRESENT | SWAPPED) == 0 || entry & OF_FILE != 0 {
                continue;
            }
            if let Some(memory) = memory.filter(|_| entry & (EXCLUSIVE | SWAPPED) == 0) {
                let mut bytes = [0; PAGE_SIZE];
                memory.read_exact_at(&mut bytes, page.start().0)?;
                if bytes == [0; PAGE_SIZE] {
                    continue;
                }
            }
            match found.last_mut().filter(|run| run.end == page) {
                Some(run) => run.end = Page(page.0 + 1),
                None => found.push(page..Page(page.0 + 1)),
            }
        }
    }
    Ok(found)
}
