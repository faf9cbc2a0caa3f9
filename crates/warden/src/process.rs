//! Reading the private memory of a worker that stands still, as a debugger would: its warden is its ancestor.

use super::budget::Budget;
use super::vdso;
use lockclock_memory::{Address, PAGE_SIZE, Page, PageBytes};
use lockclock_node::seal::fingerprint;
use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::{LocalCheckpoint, Share};
use lockclock_sys::holds::VIEWS;
use lockclock_sys::warden::{Backing, Blueprint, Mapping, NODES_FILES, is_systems};
use rustix::mm::ProtFlags;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::{LazyLock, Mutex};

/// The bits of an entry in `/proc/PID/pagemap`.
const PRESENT: u64 = 1 << 63;
const SWAPPED: u64 = 1 << 62;
const OF_FILE: u64 = 1 << 61;
const GUARD: u64 = 1 << 58;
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

/// Fails if a file that a process had mapped has changed, among those that are `chosen`.
pub fn check_backing(blueprint: &Blueprint, chosen: impl Fn(&OsStr) -> bool) -> Result<(), String> {
    for mapping in &blueprint.mappings {
        if let Backing::File { path, offset, hash, .. } = &mapping.backing
            && chosen(path)
            && hash_of_part(path, *offset, mapping.range.len()).ok() != Some(*hash)
        {
            return Err(format!("{} has changed", path.display()));
        }
    }
    Ok(())
}

/// A hash of those of these bytes that a file has, or of all of a program or library. It is worked out once for each version of the file.
pub fn hash_of_part(path: &OsStr, offset: u64, length: usize) -> io::Result<[u8; 32]> {
    static KNOWN: Mutex<BTreeMap<[i64; 7], [u8; 32]>> = Mutex::new(BTreeMap::new());
    // Opening a pipe or a device could wait, or change it.
    if !fs::metadata(path)?.is_file() {
        return Err(io::Error::other(format!("it has mapped {}, which is no file", path.display())));
    }
    let (file, mut magic) = (File::open(path)?, [0; 4]);
    let it = file.metadata()?;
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
    /// The device and the inode of its file.
    file: String,
    /// As it can be shown, and as it is.
    name: String,
    path: OsString,
}

impl Area {
    fn all_of(pid: u32) -> io::Result<Vec<Self>> {
        Self::some_of(pid, |_| true)
    }

    /// Those of a process's that are `wanted`, but for the page of old system calls, which is outside its address space.
    /// A worker that writes scattered pages of shared memory has tens of thousands.
    fn some_of(pid: u32, wanted: impl Fn(&Range<usize>) -> bool) -> io::Result<Vec<Self>> {
        let (maps, mut areas) = (fs::read(format!("/proc/{pid}/maps"))?, Vec::new());
        let lines = maps.split(|&byte| byte == b'\n');
        for line in lines.filter(|line| !line.is_empty() && !line.ends_with(b"[vsyscall]")) {
            let mut numbers = line.split(|byte| b"- ".contains(byte)).map(hexadecimal);
            let mut next = || numbers.next().ok_or(io::ErrorKind::InvalidData)?;
            let range = next()?..next()?;
            if wanted(&range) {
                areas.push(Self::parse(range, line)?);
            }
        }
        Ok(areas)
    }

    fn parse(range: Range<usize>, bytes: &[u8]) -> io::Result<Self> {
        let line = String::from_utf8_lossy(bytes);
        let path = bytes.splitn(6, |&byte| byte == b' ').nth(5).unwrap_or_default().trim_ascii_start();
        let fields: Vec<&str> = line.splitn(6, ' ').map(str::trim).collect();
        Ok(Self {
            range,
            access: fields[1].into(),
            offset: hexadecimal(fields[2].as_bytes())?,
            file: fields[3..5].join(" "),
            name: fields.get(5).copied().unwrap_or_default().into(),
            path: OsStr::from_bytes(path).into(),
        })
    }

    /// Whether its file still has the name under which it was listed. To ask for that one area is far quicker, where it is allowed.
    fn has_kept_name(&self, pid: u32) -> io::Result<bool> {
        let link = format!("/proc/{pid}/map_files/{:x}-{:x}", self.range.start, self.range.end);
        Ok(fs::read_link(link).is_ok_and(|path| path.as_os_str() == self.path)
            || Self::some_of(pid, |range| *range == self.range)?.iter().any(|it| it.name == self.name))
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

    /// Where this address of it lies in its file.
    fn offset_of(&self, address: usize) -> u64 {
        (self.offset + address - self.range.start) as u64
    }

    /// The hash of what `path` holds for this part of it, unless the path has come to name another file that is not the
    /// very same. A program or a library may be installed again while a job runs.
    fn hash_at(
        &self,
        path: &OsStr,
        pid: u32,
        part: &Range<usize>,
        memory: &File,
    ) -> io::Result<Option<[u8; 32]>> {
        /// For each part of a file that has been mapped, the hash that it was last known to have.
        static MAPPED: Mutex<BTreeMap<(String, u64, usize), [u8; 32]>> = Mutex::new(BTreeMap::new());
        let is_replaced = path != self.path;
        if is_replaced && !self.has_build_of(path, pid, memory) {
            return Ok(None);
        }
        let offset = self.offset_of(part.start);
        let hash = hash_of_part(path, offset, part.len())?;
        let (mut mapped, key) =
            (MAPPED.lock().expect("a panic aborts"), (self.file.clone(), offset, part.len()));
        let is_same = match mapped.get(&key) {
            Some(known) if *known == hash => true,
            Some(_) if is_replaced => false,
            None if is_replaced => self.has_bytes_of(path, pid, part, memory)?,
            // It may have been replaced since the areas were listed.
            _ => self.has_kept_name(pid)?,
        };
        if is_same {
            mapped.insert(key, hash);
        }
        Ok(is_same.then_some(hash))
    }

    /// Whether it is of a program or a library with the build ID of the one at `path`. That lies in the first page, which
    /// is mapped as it is in the file.
    fn has_build_of(&self, path: &OsStr, pid: u32, memory: &File) -> bool {
        let compare = || {
            let first = Self::all_of(pid)?.into_iter().find(|it| it.file == self.file && it.offset == 0);
            let start = first.ok_or(io::ErrorKind::NotFound)?.range.start;
            let (mut mapped, mut present) = ([0; PAGE_SIZE], [0; PAGE_SIZE]);
            memory.read_exact_at(&mut mapped, start as u64)?;
            File::open(path)?.read_exact_at(&mut present, 0)?;
            let has_id = mapped.windows(BUILD_ID_NOTE.len()).any(|it| it == BUILD_ID_NOTE);
            io::Result::Ok(mapped == present && has_id)
        };
        self.access.contains('p') && compare().is_ok_and(|is_alike| is_alike)
    }

    /// Whether each page of this part that would come back from `path` would come back as it is. A patch keeps the build ID.
    fn has_bytes_of(&self, path: &OsStr, pid: u32, part: &Range<usize>, memory: &File) -> io::Result<bool> {
        let file = File::open(path)?;
        let (size, saved) = (
            file.metadata()?.len(),
            OwnPages::of(part, &File::open(format!("/proc/{pid}/pagemap"))?, memory, false)?,
        );
        let saved = [saved.written, saved.guards].concat();
        let is_saved = |start: &usize| saved.iter().any(|run| run.contains(&Address(*start as u64).page()));
        // The gaps between a library's segments may lie beyond its end.
        for start in
            part.clone().step_by(PAGE_SIZE).filter(|it| !is_saved(it) && !self.access.starts_with("---"))
        {
            let (mut mapped, mut present, offset) = ([0; PAGE_SIZE], [0; PAGE_SIZE], self.offset_of(start));
            memory.read_exact_at(&mut mapped, start as u64)?;
            file.read_exact_at(&mut present[..PAGE_SIZE.min(size.saturating_sub(offset) as usize)], offset)?;
            if mapped != present {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Of this part of it.
    fn backing(&self, pid: u32, part: &Range<usize>, memory: &File) -> io::Result<Backing> {
        let start = part.start;
        let (name, access) = (&*self.name, &self.access);
        let refusal = |what| Err(io::Error::other(format!("it has mapped {name}, which {what}")));
        let offset = self.offset_of(start);
        match name {
            _ if access.contains('s') && access.contains('w') => refusal("other processes may write"),
            _ if name.starts_with(MEMORY_FILES) && access.contains('p') => Ok(Backing::Nothing),
            "/dev/zero" if access.contains('p') => Ok(Backing::Nothing),
            _ if name.starts_with('/') => {
                let path =
                    self.path.as_bytes().strip_suffix(b" (deleted)").map_or(&*self.path, OsStr::from_bytes);
                let Some(hash) = self.hash_at(path, pid, part, memory)? else {
                    return refusal("has been replaced or removed");
                };
                let may_store = access.contains('s') && self.detail(pid, "VmFlags:")?.contains(&"sh".into());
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

fn hexadecimal(digits: &[u8]) -> io::Result<usize> {
    usize::from_str_radix(str::from_utf8(digits).map_err(io::Error::other)?, 16).map_err(io::Error::other)
}

/// Where a process has its vDSO, and the data of that.
pub fn kernels_ranges(pid: u32) -> io::Result<Vec<Range<usize>>> {
    Ok(Area::all_of(pid)?.into_iter().filter(Area::is_kernels).map(|area| area.range).collect())
}

/// The program and the libraries that a process has loaded.
pub fn code_of(pid: u32) -> io::Result<Vec<OsString>> {
    let is_code = |area: &Area| area.access.contains('x') && area.name.starts_with('/');
    Ok(Area::all_of(pid)?.into_iter().filter(is_code).map(|area| area.path).collect())
}

/// The files that a worker has mapped for reading, and would map again after going back.
pub fn viewed_files(pid: u32) -> BTreeSet<PathBuf> {
    // A process that cannot be looked into cannot be saved either.
    let views = Area::some_of(pid, |range| VIEWS.contains(&range.start)).into_iter().flatten();
    views.map(|area| PathBuf::from(area.path)).filter(|path| path.is_file() && !is_systems(path)).collect()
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
    let is_shared =
        |area: &Range<usize>| shared.iter().any(|it| it.start <= area.start && area.end <= it.end);
    for area in Area::some_of(pid, |area| !is_shared(area))? {
        let (access, name) = (&area.access, &area.name);
        for range in outside(area.range.clone(), shared) {
            if name.starts_with(NODES_FILES) {
                // A thread may be asleep on a word there. It must find that the word has changed.
                mappings.push(Mapping::blank(range, ProtFlags::READ | ProtFlags::WRITE));
                continue;
            }
            let backing = area.backing(pid, &range, &memory)?;
            let OwnPages { written, guards } = match backing {
                Backing::Kernel { .. } => OwnPages::default(),
                _ if name.starts_with(MEMORY_FILES) && access.contains('r') => {
                    OwnPages { written: vec![pages_in(&range)], guards: Vec::new() }
                }
                _ if area.is_only_reserved(pid)? => OwnPages::default(),
                Backing::File { .. } | Backing::Stack => OwnPages::of(&range, &pagemap, &memory, false)?,
                Backing::Nothing | Backing::Break => OwnPages::of(&range, &pagemap, &memory, true)?,
            };
            written.iter().try_for_each(|run| {
                share.read(Some(worker), run.clone(), pages_of(&memory, Some(budget)), earlier)
            })?;
            let allowed =
                [('r', ProtFlags::READ), ('w', ProtFlags::WRITE), ('x', ProtFlags::EXEC)].into_iter();
            let protection = allowed.filter(|it| access.contains(it.0)).map(|it| it.1.bits() as i32).sum();
            let addresses = |run: Range<Page>| run.start.start().0 as usize..run.end.start().0 as usize;
            let [runs, guards] = [written, guards].map(|runs| runs.into_iter().map(addresses).collect());
            mappings.push(Mapping { range, protection, backing, runs, guards });
        }
    }
    mappings.extend(shared.iter().map(|range| Mapping::blank(range.clone(), ProtFlags::empty())));
    let blueprint = Blueprint { mappings, processor: super::processor::features() };
    share.processes.insert(worker, postcard::to_stdvec(&blueprint).map_err(io::Error::other)?.into());
    Ok(())
}

/// What [`read`] has added for a worker.
pub fn blueprint(worker: WorkerId, share: &Share) -> Blueprint {
    postcard::from_bytes(&share.processes[&worker]).expect("this build has encoded it")
}

/// A way to read pages from a file in which each lies at its address.
pub fn pages_of(file: &File, budget: Option<&Budget>) -> impl Fn(Page, &mut [PageBytes]) -> io::Result<()> {
    move |first, pages| {
        budget.map_or(Ok(()), |it| it.spend(pages.len()))?;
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

/// Whether the kernel has guard regions, and does not say which pages those are. On any other, a page that cannot be read is lost.
static HAS_UNMARKED_GUARDS: LazyLock<bool> = LazyLock::new(|| {
    let entry_of = |address: usize| {
        let mut entry = [0; 8];
        File::open("/proc/self/pagemap")?.read_exact_at(&mut entry, (address / PAGE_SIZE * 8) as u64)?;
        io::Result::Ok(u64::from_ne_bytes(entry))
    };
    lockclock_sys::guards::with_one(entry_of).is_some_and(|entry| entry.is_ok_and(|it| it & GUARD == 0))
});

/// The runs of a mapping's pages that would not come back by mapping it again.
#[derive(Default)]
struct OwnPages {
    /// The process has a copy of its own of these.
    written: Vec<Range<Page>>,
    /// These cannot be read. glibc 2.42 and later put such a region below each thread's stack.
    guards: Vec<Range<Page>>,
}

impl OwnPages {
    /// If the range `is_blank` when it comes back, pages that have only been read are left out: they are all the kernel's one page of zeroes.
    fn of(range: &Range<usize>, pagemap: &File, memory: &File, is_blank: bool) -> io::Result<Self> {
        let (all, mut found) = (pages_in(range), Self::default());
        let read = |page: Page| {
            let mut bytes = [0; PAGE_SIZE];
            memory.read_exact_at(&mut bytes, page.start().0).map(|()| bytes)
        };
        // Linux 6.13 and 6.14 lack that bit, and show a guard as a page that has been swapped out and cannot be read.
        let is_guard = |page, entry| {
            entry & GUARD != 0 || entry & SWAPPED != 0 && *HAS_UNMARKED_GUARDS && read(page).is_err()
        };
        for first in (all.start.0..all.end.0).step_by(LISTED_PAGES) {
            let mut entries = vec![[0; 8]; LISTED_PAGES.min((all.end.0 - first) as usize)];
            pagemap.read_exact_at(entries.as_flattened_mut(), first * 8)?;
            for (page, entry) in (first..).map(Page).zip(entries.into_iter().map(u64::from_ne_bytes)) {
                let runs = match () {
                    _ if entry & (PRESENT | SWAPPED) == 0 || entry & OF_FILE != 0 => continue,
                    _ if is_guard(page, entry) => &mut found.guards,
                    _ if is_blank && entry & (EXCLUSIVE | SWAPPED) == 0 && read(page)? == [0; PAGE_SIZE] => {
                        continue;
                    }
                    _ => &mut found.written,
                };
                match runs.last_mut().filter(|run| run.end == page) {
                    Some(run) => run.end = Page(page.0 + 1),
                    None => runs.push(page..Page(page.0 + 1)),
                }
            }
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{Read, Write};
    use std::process::{Command, Stdio};

    /// Runs a copy of `cat`, lists its areas if that `is_early`, and installs it again with its code `patched` or not.
    /// Tells whether a checkpoint would then rely on the new file.
    fn is_relied_on(is_early: bool, is_patched: bool) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let (path, new) = (folder.path().canonicalize().unwrap().join("cat"), folder.path().join("new"));
        // Another test's child could inherit a descriptor of ours, and so keep the copy from being run.
        assert!(Command::new("cp").arg("/bin/cat").arg(&path).status().unwrap().success());
        let mut cat = Command::new(&path).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        cat.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
        cat.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let (pid, name) = (cat.id(), path.to_str().unwrap());
        let is_code = |area: &Area| area.name.starts_with(name) && area.access.contains('x');
        let code = || Area::all_of(pid).unwrap().into_iter().find(is_code).unwrap();
        let (early, mut bytes) = (code(), fs::read(&path).unwrap());
        bytes[early.offset + PAGE_SIZE] ^= u8::from(is_patched);
        fs::write(&new, bytes).and_then(|()| fs::rename(&new, &path)).unwrap();
        let (area, memory) =
            (if is_early { early } else { code() }, File::open(format!("/proc/{pid}/mem")).unwrap());
        let hash = area.hash_at(name.as_ref(), pid, &area.range, &memory).unwrap();
        cat.wait().unwrap();
        hash.is_some()
    }

    #[test]
    fn a_program_that_is_installed_again_is_relied_on_only_if_it_is_the_same() {
        assert!(!is_relied_on(false, true));
        assert!(!is_relied_on(true, true));
        assert!(is_relied_on(false, false));
    }
}
