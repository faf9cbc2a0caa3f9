//! Entering one call in the [tally](lockclock_protocol::restart::tally). The recorder is not locked meanwhile, so calls go side by side.

use super::pages::{data_in, fill_padded, runs_of};
use super::tallies::Sheet;
use lockclock_protocol::restart::Stamp;
use lockclock_protocol::restart::tally::{Call, Contents, Entry, Kind, Outcome, PAGE_BYTES, Part, sums};
use lockclock_sys::warden::{Ending, Source, Writer};
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind, IoSliceMut};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// So much is read at once. It stays in a core's cache.
const STEP_BYTES: u64 = 16 * PAGE_BYTES;
/// A call's own bytes are entered only up to so many.
const MOST_BYTES: u64 = 1 << 30;
/// A call that changes more pages cannot be undone.
const MOST_PAGES: usize = 1 << 26;

/// What the recorder knows of a call that is about to be made.
pub struct Slip {
    pub id: u64,
    pub burst: u64,
    /// Leads to the file, which was found so.
    pub file: PathBuf,
    pub found: Stamp,
    pub is_local: bool,
    /// Those that it may write.
    pub bytes: Range<u64>,
    pub kind: Kind,
    /// Whether another call is likely to displace it. If a death then cuts it short, only its bytes can tell where it is.
    pub is_contended: bool,
    /// As it has been entered.
    pub call: Option<Call>,
    pub must_last: bool,
    pub sheet: Option<Arc<Sheet>>,
    /// The job's token, if that has yet to hear of this burst.
    pub token: Option<Arc<File>>,
}

/// Gives a call's new bytes, one run after another. It fills less than a buffer only where the call will stop too.
type NewBytes<'a> = Box<dyn FnMut(&mut [u8]) -> io::Result<usize> + 'a>;

fn open(path: &Path) -> io::Result<File> {
    let open = |flags: OFlags| {
        File::options().read(true).custom_flags((flags | OFlags::NONBLOCK).bits() as i32).open(path)
    };
    open(OFlags::NOATIME).or_else(|_| open(OFlags::empty()))
}

/// Gives `note` the sum of each page's part of some bytes.
fn sum_pages(file: &File, bytes: Range<u64>, mut note: impl FnMut(u64, u32)) -> io::Result<()> {
    read_steps(file, bytes, |start, own| sums(start, own).for_each(|(page, sum)| note(page, sum)))
}

/// Gives `note` one run of some bytes after another, each with its offset. It reads whole pages.
fn read_steps(file: &File, bytes: Range<u64>, mut note: impl FnMut(u64, &[u8])) -> io::Result<()> {
    let mut buffer = Vec::new();
    for step in steps(bytes) {
        let first = step.start - step.start % PAGE_BYTES;
        buffer.resize((step.end.next_multiple_of(PAGE_BYTES) - first) as usize, 0);
        match fill_padded(file, first, &mut buffer) {
            // Not every file system can bypass its cache for any buffer. Those that cannot keep it coherent.
            Err(error) if error.kind() == ErrorKind::InvalidInput => {
                fcntl_setfl(file, fcntl_getfl(file)? - OFlags::DIRECT)?;
                fill_padded(file, first, &mut buffer)?
            }
            outcome => outcome?,
        }
        note(step.start, &buffer[(step.start - first) as usize..(step.end - first) as usize]);
    }
    Ok(())
}

/// Reads a process's memory, up to the first page that it could not read itself.
fn read_memory(pid: u32, address: u64, buffer: &mut [u8]) -> io::Result<usize> {
    let remote =
        libc::iovec { iov_base: std::ptr::without_provenance_mut(address as usize), iov_len: buffer.len() };
    // SAFETY: an `IoSliceMut` is an `iovec`, and only its bytes are written.
    let count = unsafe {
        libc::process_vm_readv(pid as i32, [IoSliceMut::new(buffer)].as_ptr().cast(), 1, &remote, 1, 0)
    };
    usize::try_from(count).or_else(|_| match Errno::from_io_error(&io::Error::last_os_error()) {
        Some(Errno::FAULT | Errno::SRCH) => Ok(0),
        // A container may forbid that call.
        _ => File::open(format!("/proc/{pid}/mem"))?.read_at(buffer, address),
    })
}

fn from_memory(pid: u32, mut pieces: Vec<Range<u64>>) -> NewBytes<'static> {
    pieces.reverse();
    Box::new(move |buffer| {
        let mut filled = 0;
        while let Some(piece) = pieces.last_mut().filter(|_| filled < buffer.len()) {
            let wanted = (buffer.len() - filled).min((piece.end - piece.start) as usize);
            let count = read_memory(pid, piece.start, &mut buffer[filled..][..wanted])?;
            (filled, piece.start) = (filled + count, piece.start + count as u64);
            if count < wanted {
                pieces.clear();
            }
            pieces.pop_if(|it| it.is_empty());
        }
        Ok(filled)
    })
}

fn from_file(file: File, mut offset: u64) -> NewBytes<'static> {
    Box::new(move |buffer| {
        let mut filled = 0;
        while let count @ 1.. = file.read_at(&mut buffer[filled..], offset)? {
            (filled, offset) = (filled + count, offset + count as u64);
        }
        Ok(filled)
    })
}

/// Cuts some bytes of a file into steps.
fn steps(bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    runs_of(bytes, STEP_BYTES)
}

impl Slip {
    /// Enters the call. Gives the entries that the log must take instead, or why there can be none.
    pub fn enter(&mut self, pid: u32, writer: Writer) -> io::Result<Vec<Entry>> {
        if let Some(token) = self.token.take() {
            // One that is out of date proves less.
            token
                .write_all_at(&self.burst.to_le_bytes(), 0)
                .unwrap_or_else(|error| tracing::debug!("{error}"));
        }
        let (mut parts, mut own_bytes) = (BTreeMap::new(), None);
        let has_contents = Contents::are_entered(self.kind, &self.bytes, self.found.length);
        let new = match writer.source {
            Source::Memory(_, Some(sums)) if !self.is_contended => {
                parts.extend((self.bytes.start / PAGE_BYTES..).zip(sums).map(|(page, it)| (page, [0, it])));
                None
            }
            Source::Memory(pieces, _) => Some(from_memory(pid, pieces)),
            Source::File(file, offset) => {
                Some(from_file(open(format!("/proc/{pid}/fd/{file}").as_ref())?, offset))
            }
            Source::Stores(changes) => {
                own_bytes = Some(changes);
                None
            }
            _ => None,
        };
        match (new, &own_bytes) {
            (Some(new), _) => own_bytes = self.sum_new(new, has_contents, &mut parts)?,
            (_, Some(changes)) => {
                parts.extend(sums(self.bytes.start, changes).map(|(page, it)| (page, [0, it])))
            }
            _ => {}
        }
        let is_of_stores = self.kind == Kind::Stores;
        let mut old_bytes = Vec::new();
        self.read_old(|start, bytes| {
            if has_contents && start == self.bytes.start {
                old_bytes = bytes[..bytes.len().min((PAGE_BYTES - start) as usize)].into();
            }
            for (page, old) in sums(start, bytes) {
                let [its, new] = parts.entry(page).or_default();
                (*its, *new) = (old, if is_of_stores { *new ^ old } else { *new });
            }
        })?;
        let contents =
            has_contents.then(|| Contents::new(&old_bytes, own_bytes.as_deref().unwrap_or_default()));
        let own_bytes = own_bytes.filter(|_| self.is_contended || is_of_stores);
        if parts.len() > MOST_PAGES {
            return Err(ErrorKind::FileTooLarge.into());
        }
        let parts =
            parts.into_iter().filter(|it| it.1 != [0, 0]).map(|(page, [old, new])| Part { page, old, new });
        let (burst, kind, bytes) = (self.burst, self.kind, self.bytes.clone());
        let call = self.call.insert(Call { burst, begun: writer.time, kind, bytes, parts: parts.collect() });
        let begun = Entry::Begun(self.id, call.clone());
        let entries = [begun].into_iter().chain(contents.map(|it| Entry::Contents(self.id, it)));
        Ok(self.add(entries.chain(own_bytes.map(|it| Entry::Bytes(self.id, it.into()))).collect()))
    }

    /// A client's cache may have old bytes. And of a page that it has, it sends the whole, over what other machines have written there.
    fn open(&self) -> io::Result<File> {
        let file = open(&self.file)?;
        if !self.is_local {
            fcntl_setfl(&file, fcntl_getfl(&file)? | OFlags::DIRECT)
                .unwrap_or_else(|error| tracing::debug!("{error}"));
        }
        Ok(file)
    }

    /// Also finds how many bytes there are, and gives those if it is contended or `has_contents`.
    fn sum_new(
        &mut self,
        mut new: NewBytes,
        has_contents: bool,
        parts: &mut BTreeMap<u64, [u32; 2]>,
    ) -> io::Result<Option<Vec<u8>>> {
        let mut buffer = vec![0; STEP_BYTES.min(self.bytes.end - self.bytes.start) as usize];
        let mut all = (self.is_contended || has_contents).then(Vec::new);
        for step in steps(self.bytes.clone()) {
            let count = new(&mut buffer[..(step.end - step.start) as usize])?;
            parts.extend(sums(step.start, &buffer[..count]).map(|(page, it)| (page, [0, it])));
            all.take_if(|it| it.len() as u64 > MOST_BYTES);
            all.iter_mut().for_each(|it| it.extend(&buffer[..count]));
            if (count as u64) < step.end - step.start {
                self.bytes.end = step.start + count as u64;
                break;
            }
        }
        Ok(all)
    }

    fn read_old(&self, mut note: impl FnMut(u64, &[u8])) -> io::Result<()> {
        let Range { start, end } = self.bytes;
        let is_beyond = self.found.length <= start;
        if matches!(self.kind, Kind::Append | Kind::Extend) || is_beyond && self.is_local {
            return Ok(());
        }
        // Opening it makes a file server's client ask for the present length.
        let file = match self.open() {
            Err(error) if is_beyond && error.kind() == ErrorKind::PermissionDenied => return Ok(()),
            file => file?,
        };
        if matches!(self.kind, Kind::Write | Kind::Stores) && self.is_local {
            return read_steps(&file, start..end.min(self.found.length.next_multiple_of(PAGE_BYTES)), note);
        }
        // Others may reach far beyond the file's end, or over vast holes.
        let end = end.min(file.metadata()?.len().next_multiple_of(PAGE_BYTES));
        let all = if end > start + STEP_BYTES {
            data_in(&file, start..end)?
        } else {
            Vec::from_iter(Some(start..end))
        };
        all.into_iter().try_for_each(|it| read_steps(&file, it, &mut note))
    }

    /// Enters how the call has ended, if that is known. Gives the entry if the log must take it instead.
    pub fn conclude(&self, ending: Ending) -> Vec<Entry> {
        let (is_counted, length) =
            (matches!(self.kind, Kind::Write | Kind::Append), self.bytes.end - self.bytes.start);
        let short = |end| {
            let (page, mut last) = (end / PAGE_BYTES * PAGE_BYTES, 0);
            let part = self.bytes.start.max(page)..self.bytes.end.min(page + PAGE_BYTES);
            sum_pages(&self.open().ok()?, part, |_, sum| last = sum)
                .ok()
                .map(|()| Outcome::Short { end, last })
        };
        let outcome = match (ending.count, ending.displaced) {
            // It may have done a part.
            (None, _) => {
                matches!(self.kind, Kind::Write | Kind::Append | Kind::Cut).then_some(Outcome::Failed)
            }
            _ if !is_counted => Some(Outcome::Whole),
            (Some(0), _) => Some(Outcome::Failed),
            (Some(count), None) if count < length => short(self.bytes.start + count),
            (Some(count), _) if count != length => None,
            (_, None) => Some(Outcome::Whole),
            (_, Some([length, _])) => Some(Outcome::Displaced { length }),
        };
        // A program that serves FUSE may keep writes until their file is closed, and be lost with them.
        let is_sent = || !self.sheet.as_ref().is_some_and(|it| it.is_on_fuse) || open(&self.file).is_ok();
        let Some(outcome) = outcome.filter(|_| is_sent()) else { return Vec::new() };
        let seen = ending
            .displaced
            .filter(|_| matches!(outcome, Outcome::Displaced { .. }))
            .and_then(|[_, end]| self.seen_before(end));
        self.add([Entry::Ended(self.id, ending.time, outcome)].into_iter().chain(seen).collect())
    }

    /// An [`Entry::Seen`], if the call's bytes lie just before this offset.
    fn seen_before(&self, end: u64) -> Option<Entry> {
        let (file, bytes) = (self.open().ok()?, end.checked_sub(self.bytes.end - self.bytes.start)?..end);
        let mut there = Call { bytes: bytes.clone(), parts: Vec::new(), ..*self.call.as_ref()? };
        sum_pages(&file, bytes, |page, new| there.parts.push(Part { page, old: 0, new })).ok()?;
        (there.new_sum() == self.call.as_ref()?.new_sum())
            .then_some(Entry::Seen(self.id, (there.bytes, there.parts)))
    }

    fn add(&self, entries: Vec<Entry>) -> Vec<Entry> {
        let must_last = self.must_last && matches!(entries[0], Entry::Begun(..));
        match self.sheet.as_ref().map(|it| it.add(&entries, must_last)) {
            Some(Ok(())) => Vec::new(),
            _ => entries,
        }
    }
}
