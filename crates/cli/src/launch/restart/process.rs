//! Reading the private memory of a worker that stands still, as a debugger would: its warden is its ancestor.

use super::budget::Budget;
use super::vdso;
use lockclock_memory::{Address, PAGE_SIZE, Page, PageBytes, runs};
use lockclock_node::seal::fingerprint;
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{LocalCheckpoint, Share};
use lockclock_sys::warden::{Backing, Blueprint, Mapping, NODES_FILES};
use rustix::mm::ProtFlags;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Mutex;

/// The bits of an entry in `/proc/PID/pagemap`.
const PRESENT: u64 = 1 << 63;
const SWAPPED: u64 = 1 << 62;
const OF_FILE: u64 = 1 << 61;
/// How the names of files begin that lie in no folder, as a library does that another thread has loaded. A private mapping
/// of one is saved whole.
const MEMORY_FILES: &str = "/memfd:";

/// A hash of a program or library. It is worked out once for each version of the file.
pub fn hash_of(path: &std::ffi::OsStr) -> io::Result<[u8; 32]> {
    static KNOWN: Mutex<BTreeMap<[i64; 5], [u8; 32]>> = Mutex::new(BTreeMap::new());
    let it = fs::metadata(path)?;
    let version = [it.dev() as i64, it.ino() as i64, it.len() as i64, it.ctime(), it.ctime_nsec()];
    let mut known = KNOWN.lock().expect("a panic aborts");
    let hash =
        known.get(&version).copied().map_or_else(|| fs::read(path).map(|bytes| fingerprint(&bytes)), Ok)?;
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

    /// Of the part that begins at `start`.
    fn backing(&self, start: usize, memory: &File) -> io::Result<Backing> {
        let (name, access) = (&*self.name, &self.access);
        let refusal = |what| Err(io::Error::other(format!("it has mapped {name}, which {what}")));
        let offset = (self.offset + start - self.range.start) as u64;
        match name {
            _ if access.contains('s') && access.contains('w') => refusal("other processes may write"),
            _ if name.starts_with(MEMORY_FILES) && access.contains('p') => Ok(Backing::Nothing),
            _ if name.ends_with(" (deleted)") => refusal("has been replaced or removed"),
            _ if name.starts_with('/') => Ok(Backing::File(name.into(), offset, hash_of(name.as_ref())?)),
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
            let backing = area.backing(range.start, &memory)?;
            let written = match backing {
                Backing::Kernel { .. } => Vec::new(),
                _ if name.starts_with(MEMORY_FILES) && access.contains('r') => vec![pages_in(&range)],
                _ => written(&range, &pagemap)?,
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

/// The runs of pages that the process has a copy of its own of.
fn written(range: &Range<usize>, pagemap: &File) -> io::Result<Vec<Range<Page>>> {
    let (first, mut entries) = (pages_in(range).start.0, vec![[0; 8]; range.len() / PAGE_SIZE]);
    pagemap.read_exact_at(entries.as_flattened_mut(), first * 8)?;
    let is_own = |entry: u64| entry & (PRESENT | SWAPPED) != 0 && entry & OF_FILE == 0;
    Ok(runs((first..).zip(entries).filter(|it| is_own(u64::from_ne_bytes(it.1))).map(|it| Page(it.0)))
        .collect())
}
