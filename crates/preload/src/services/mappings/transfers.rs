//! System calls on a file that is also mapped. One that reads it must find the stores made to the mapping, and the
//! mapping must show what one has written.

use super::access::File;
use super::file::Occasion;
use super::header::{Header, Kind, for_each};
use super::offsets::{UnderWay, passed};
use super::{Source, copies, followed, writers};
use crate::base::context::{Flag, Solo, is_alone, me};
use crate::base::spans::{Span, TO_END};
use crate::base::system_call::{SystemCall, borrow};
use crate::base::{commons, stop};
use crate::remote::descriptors;
use crate::remote::descriptors::regular;
use crate::remote::identity::Identity;
use crate::remote::mapped::{MAPPED, Mapped, are_any, foreign, seems_mapped};
use crate::remote::opened::{Opened, Reopened, Trail};
use crate::remote::{self, parked};
use crate::restart;
use libc::c_int;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Call, Question};
use rustix::fs::{Mode, OFlags, fcntl_getfl, tell};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::ffi::CStr;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// The inodes of files that signal handlers have written to, without being sure that they were not mapped.
static HANDLERS_FILES: Solo<BTreeSet<u64>> = Solo::new();

/// Adds a shared mapping of this file to the job's list.
pub fn list(header: &Header) -> Result<(), Errno> {
    let (start, is_writable) = (header.name(), header.twin_of(0..0).is_some());
    let mapped = Mapped {
        file: header.file.identity,
        start,
        is_writable,
        is_private: header.file.is_followed,
        is_placed: header.is_placed(),
        has_margins: header.has_margins(),
        is_joinable: false,
    };
    MAPPED.with(|list| list.try_push(mapped)).or(Err(Errno::NOMEM))
}

pub fn unlist(header: &Header) {
    MAPPED.with(|list| list.retain(|mapped| mapped.start != header.name()));
}

/// Maps a part of a file once more, in an earlier mapping that has room for all of it, and gives its address there. If there is
/// none, `own` becomes such a mapping.
pub fn join_earlier((file, offset): Source, length: usize, own: Option<&Header>) -> Option<usize> {
    let (identity, length) = (file.identity().ok()?, length.checked_next_multiple_of(PAGE_SIZE)?);
    let (offsets, may_offer) =
        (offset..offset.checked_add(length as u64)?, is_alone() || commons::may_publish());
    let join = |header: &mut Header, suits: Suits| {
        let part = header.showing(&offsets);
        let fits = part.len() == length && !header.is_spent() && suits(header, part.clone(), file);
        (fits && header.map_again(part.clone(), file).is_ok()).then(|| (header.name(), part.start))
    };
    MAPPED.with(|list| {
        let find = |suits| {
            let mut joinable = list.iter().filter(|mapped| mapped.file == identity && mapped.is_joinable);
            joinable.find_map(|mapped| Header::around(mapped.start)?.locked(|header| join(header, suits)))
        };
        if let Some((_, start)) = find(shows_all) {
            return Some(start);
        }
        let earlier = find(may_show_more);
        let (name, is_writable) = match (earlier, own) {
            (Some((name, _)), _) => (name, true),
            (None, Some(own)) => (own.name(), own.twin_of(0..0).is_some()),
            (None, None) => return None,
        };
        let mut others = list.iter().filter(|mapped| mapped.file == identity && mapped.start != name);
        if others.any(|other| is_rival(other, &offsets, is_writable)) {
            warn_of_rivals();
        }
        if earlier.is_none() {
            let listed = list.iter_mut().filter(|mapped| mapped.start == name);
            listed.for_each(|mapped| mapped.is_joinable = is_writable && may_offer);
        }
        earlier.map(|(_, start)| start)
    })
}

/// Whether this part of a mapping's block will do for a new mapping.
type Suits = fn(&mut Header, Range<usize>, File) -> bool;

fn shows_all(header: &mut Header, part: Range<usize>, _: File) -> bool {
    part.step_by(PAGE_SIZE).all(|page| header.is_mapped(page))
}

/// Another thread than the opener joins only if it must, and can write its part back by a descriptor of its own.
fn may_show_more(header: &mut Header, part: Range<usize>, file: File) -> bool {
    header.file.opener == me() || header.is_any_mapped(part) && header.keep_too(file)
}

/// Whether stores to one of two mappings would be missing from the other. A mapping that is still being made does not
/// count, since it may yet join this one.
fn is_rival(other: &Mapped, offsets: &Range<u64>, is_writable: bool) -> bool {
    Header::around(other.start).is_some_and(|header| {
        let is_at_odds =
            other.is_joinable || is_writable && !other.is_private && header.twin_of(0..0).is_none();
        is_at_odds && header.is_any_mapped(header.showing(offsets))
    })
}

/// Whether the writable mapping of this name is still there, and shows any of these bytes of a file.
pub fn still_shows(name: usize, file: Identity, offsets: &Range<u64>) -> bool {
    let shows = |header: &mut Header| header.is_any_mapped(header.showing(offsets));
    MAPPED.with(|list| {
        let is_listed = list.iter().any(|it| it.start == name && it.file == file && it.is_writable);
        is_listed && Header::around(name).is_some_and(|header| header.locked(shows))
    })
}

fn warn_of_rivals() {
    static ONCE: std::sync::Once = std::sync::Once::new();
    ONCE.call_once(|| {
        runtime::warn(format_args!(
            "two mappings of one file overlap, and each shows what is stored to the other only after msync or munmap; \
             first map all that is needed, for writing"
        ))
    });
}

/// Writes a part of a mapping back for the program, and has other mappings of those bytes show it.
pub fn write_back_part(header: &mut Header, part: Range<usize>, occasion: Occasion) {
    header.write_back(part.clone(), occasion);
    if header.twin_of(0..0).is_some() {
        show_to_rivals(header.file.identity, &header.offsets_of(part), header.name());
    }
}

/// The mapping named `writer` has those bytes already.
fn show_to_rivals(file: Identity, offsets: &Range<u64>, writer: usize) {
    if MAPPED.glance_at(|list| list.iter().filter(|mapped| mapped.file == file).count()) > 1 {
        for_each(
            |mapped| mapped.file == file && mapped.start != writer,
            |it| it.catch_up_with_rival(offsets),
        );
        publish_quietly();
    }
}

/// Has all mappings show what other programs have written to their files.
pub fn catch_up_with_outside() {
    copies::adopt();
    // No handler runs while the thread holds the list's lock, or a mapping's.
    if (!runtime::in_handler() || is_alone() || runtime::handlers::may_call()) && are_any() {
        let pass = followed::Pass::new();
        for_each(
            |_| true,
            |it| if it.file.is_followed { pass.visit(it) } else { it.catch_up_with_outside() },
        );
        publish_quietly();
    }
}

/// What a mapping has caught up with was stored under the runtime's locks, so no mutex of the program's would pass it on.
/// The thread may be in the middle of a function on a stream.
pub(super) fn publish_quietly() {
    runtime::privately(super::publish_contents);
}

/// Takes a range that is being unmapped or replaced out of the mappings that were placed there. Gives those of which
/// nothing is left.
pub fn vacate(range: &Range<usize>) -> Vec<&'static mut Header> {
    if !MAPPED.glance_at(|list| list.iter().any(|mapped| mapped.is_placed)) {
        return Vec::new();
    }
    MAPPED.with(|list| {
        let placed = list.iter().filter(|mapped| mapped.is_placed).filter_map(|it| Header::around(it.start));
        let vacate = |header: &mut Header| {
            !header.clamp(range.clone()).is_empty() && header.recount(range.clone(), |_| -1)
        };
        placed.filter_map(|header| header.locked(vacate).then_some(header)).collect()
    })
}

static WERE_ANY_AT_BARRIER: Flag = Flag::new();
/// At how many barriers that has been so.
static BARRIERS: AtomicU64 = AtomicU64::new(0);

/// To be told of each call by which the program synchronises.
pub fn note_call(call: &Call) {
    if let Call::Ask(Question::Barrier(_)) = call {
        WERE_ANY_AT_BARRIER.set(MAPPED.glance_at(|list| list.iter().any(|mapped| mapped.is_writable)));
        // Should a signal end the program there, another thread must write those back, and this one could not ask where any is.
        if WERE_ANY_AT_BARRIER.get() && (BARRIERS.fetch_add(1, Relaxed) + 1).is_power_of_two() {
            (1..).map(WorkerId).find(|&thread| !remote::exists(thread));
        }
    }
}

/// Whether any file was mapped for writing when this thread last came to a barrier. It cannot look while it waits there.
pub fn were_any_at_barrier() -> bool {
    WERE_ANY_AT_BARRIER.get()
}

/// Whether any is now, even by a thread that this one has heard nothing from.
pub fn are_any_writable() -> bool {
    MAPPED.with(|list| list.iter().any(|mapped| mapped.is_writable))
}

/// Shows this thread every saved store, under whichever lock it was made. What is to be on the disk must have them all.
pub fn gather_saved_stores() {
    if !is_alone() {
        runtime::call(Call::Ask(Question::Round)).expect("a round is never refused");
    }
}

fn write_back_all(occasion: Occasion) {
    if are_any_writable() {
        gather_saved_stores();
        for_each(|mapped| mapped.is_writable, |header| header.write_back(header.range(), occasion));
    }
}

/// Writes back all mappings, as the program ends.
pub fn before_exit() {
    write_back_all(Occasion::Exiting);
}

/// Writes them back for another program that is about to be started, and may read their files.
pub fn before_spawn() {
    if are_any() && !runtime::in_handler() {
        write_back_all(Occasion::Reading);
    }
}

/// An open file that has shared mappings.
pub struct MappedFile {
    file: File<'static>,
    is_foreign: bool,
    /// What `file` borrows, if the program's descriptor is another thread's.
    reopened: Option<Reopened>,
    identity: Identity,
    size: u64,
}

impl MappedFile {
    /// Takes no lock. For a pipe or a socket, to which signal handlers write, it touches no shared memory either.
    pub fn of(descriptor: c_int) -> Option<Self> {
        if descriptors::is_own(descriptor) {
            return Self::at(File::Here(borrow(descriptor)));
        }
        let (file, reopened) = File::reach(foreign(descriptor)?);
        Self::at(file).map(|file| Self { is_foreign: true, reopened, ..file })
    }

    /// The same for a file that has been reached.
    pub fn at(file: File<'static>) -> Option<Self> {
        let (inode, size) = match file {
            File::Here(file) => regular(file.as_raw_fd()).map(|it| (it.st_ino, it.st_size as u64))?,
            File::There(holder) => (holder.identity.inode, file.facts().ok()?.size),
        };
        if !seems_mapped(inode) {
            return None;
        }
        Some(Self { file, is_foreign: false, reopened: None, identity: file.identity().ok()?, size })
    }

    /// The same for a file that a call names.
    fn named(folder: c_int, path: &CStr) -> Option<Self> {
        // Closing this kind of descriptor drops no record lock.
        let path = path.to_owned();
        let open = move || {
            rustix::fs::openat(folder_at(folder), path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
        };
        let reopened = Reopened::new(runtime::on_private_stack(open).ok()?);
        Self::at(File::Here(borrow(reopened.number()))).map(|file| Self { reopened: Some(reopened), ..file })
    }

    /// Where the program's descriptor is in the file now.
    fn position(&self, descriptor: c_int) -> Option<Position> {
        if self.is_foreign {
            return Opened::of(descriptor).map(|Opened { offset, appends, .. }| Position { offset, appends });
        }
        let file = borrow(descriptor);
        Some(Position { offset: tell(file).ok()?, appends: fcntl_getfl(file).ok()?.contains(OFlags::APPEND) })
    }

    /// Has the file hold what was stored to its mappings at these offsets.
    pub fn write_back(&self, offsets: Range<u64>) {
        let is_its = |mapped: &Mapped| mapped.file == self.identity;
        for_each(is_its, |header| header.write_back(header.showing(&offsets), Occasion::Reading));
        show_to_rivals(self.identity, &offsets, 0);
    }

    /// Has its mappings look for it by the name under which it has just been found, unless theirs still leads to it.
    fn note_name(&self) {
        let Ok(found) = self.file.run(|file, ()| Trail::of(file), ()) else { return };
        let note = |header: &mut Header| {
            let path = header.file.trail().path;
            let inode = runtime::on_private_stack(move || rustix::fs::stat(path).map(|it| it.st_ino));
            if inode != Ok(self.identity.inode) {
                header.file.set_path(found.path.clone());
            }
        };
        for_each(|mapped| mapped.file == self.identity, |header| header.locked(note));
    }

    /// Has its mappings show what has changed at these offsets.
    fn catch_up(&self, offsets: Range<u64>) {
        let read =
            |header: &mut Header, part, file: File| header.locked(|header| header.catch_up(part, file));
        let refresh = |header: &mut Header| {
            let part = header.showing(&offsets);
            if part.is_empty() {
                return;
            }
            // The program's descriptor may be for writing only.
            let reread = |header: &mut Header, error| {
                let File::Here(file) = self.file else { return Err(error) };
                let link = format!("/proc/self/fd/{}", file.as_raw_fd());
                let open = move || rustix::fs::open(link, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty());
                let file = parked::take(self.identity, OFlags::RDONLY)
                    .map_or_else(|| runtime::on_private_stack(open), Ok)?;
                (read(header, part.clone(), File::Here(file.as_fd())), parked::close(file)).0
            };
            // The program may have given up the right to open it for reading.
            let read_kept = |header: &mut Header, error| {
                let catch_up = |header: &mut Header, file: File| header.catch_up(part.clone(), file);
                header.locked(|header| header.with_file(OFlags::RDONLY, catch_up)).unwrap_or(Err(error))
            };
            let outcome = read(header, part.clone(), self.file)
                .or_else(|error| reread(header, error))
                .or_else(|error| read_kept(header, error));
            if let Err(error) = outcome
                && header.kind != Kind::PrivateFile
            {
                stop(format_args!("wrote to a file that is mapped, and cannot read it again ({error})"));
            }
        };
        for_each(|mapped| mapped.file == self.identity, refresh);
        publish_quietly();
    }
}

fn folder_at(folder: c_int) -> BorrowedFd<'static> {
    if folder == libc::AT_FDCWD { rustix::fs::CWD } else { borrow(folder) }
}

#[derive(Clone, Copy)]
struct Position {
    offset: u64,
    appends: bool,
}

/// A mapped file that has been written back for a call.
struct Prepared {
    mapped: MappedFile,
    /// Where the descriptor was, if the call names no offset.
    position: Option<Position>,
    under_way: Option<UnderWay>,
}

/// What a call writes to, with that file if it is known to be mapped.
struct Target {
    span: Span,
    prepared: Option<Prepared>,
}

/// What is to be done for mappings after a call. It must be kept until that has been made.
pub struct Transfer {
    reading: Option<UnderWay>,
    target: Option<Target>,
    /// The name that it gives to a file.
    new_name: Option<(c_int, &'static CStr)>,
}

impl Transfer {
    pub fn is_needed(&self) -> bool {
        self.reading.is_some() || self.target.is_some() || self.new_name.is_some()
    }

    /// Has the mappings show what the call has written, given its result.
    pub fn show(self, result: usize) {
        self.target.into_iter().for_each(|target| target.show(result as u64));
        self.new_name.and_then(|(folder, path)| MappedFile::named(folder, path)).inspect(|it| it.note_name());
    }
}

/// Writes back what a call is about to read, or to overwrite: another thread could write those stores back just after it.
pub fn before(call: SystemCall) -> Transfer {
    // By a rename or a removal, the name may come to mean another file.
    if restart::effects::may_matter(call)
        || call.source().is_some()
        || call.number == libc::SYS_fsync
        || call.number == libc::SYS_fdatasync
    {
        copies::adopt();
    }
    if let Some((folder, path, length)) = call.named_truncation() {
        return Transfer { reading: None, target: Target::named(folder, path, length), new_name: None };
    }
    let dated = call.named_dating().filter(|_| !runtime::in_handler() && are_any());
    if let Some(mapped) = dated.and_then(|(folder, path)| MappedFile::named(folder, path)) {
        // A later write-back would give it another date.
        mapped.write_back(0..u64::MAX);
    }
    let syncs = [libc::SYS_fsync, libc::SYS_fdatasync].contains(&call.number);
    if syncs && MappedFile::of(call.arguments[0] as c_int).is_some() {
        gather_saved_stores();
    }
    let reading = call.source().and_then(prepare).and_then(|prepared| prepared.under_way);
    // A job that restarts has no pins, and the processes that keep its files may have new ids.
    let new_name = call.new_name().filter(|_| restart::is_active() && !runtime::in_handler() && are_any());
    Transfer { reading, target: call.target().and_then(Target::of), new_name }
}

/// Runs `work`, which writes anywhere to these descriptors where no trap sees it.
pub fn around_unseen_writes<R>(descriptors: &[c_int], work: impl FnOnce() -> R) -> R {
    let all_of = |&descriptor| Target::of(Span { descriptor, offset: Some(0), length: TO_END });
    let targets: Vec<_> = descriptors.iter().filter_map(all_of).collect();
    let result = work();
    targets.into_iter().for_each(|target| target.show(0));
    result
}

/// Gives the file, if it is mapped.
fn prepare(Span { descriptor, offset, length }: Span) -> Option<Prepared> {
    let mapped = MappedFile::of(descriptor)?;
    if let Some(start) = offset {
        mapped.write_back(start..start.saturating_add(length));
        return Some(Prepared { mapped, position: None, under_way: None });
    }
    let write_back = |length: u64| {
        mapped
            .position(descriptor)
            .inspect(|it| mapped.write_back(it.offset..it.offset.saturating_add(length)))
    };
    let is_writable = |it: &Mapped| it.file == mapped.identity && it.is_writable;
    if is_alone() || runtime::in_handler() || !MAPPED.glance_at(|list| list.iter().any(is_writable)) {
        return Some(Prepared { position: write_back(length), mapped, under_way: None });
    }
    // The thread that writes back for this call may be another.
    publish_quietly();
    let (under_way, position) = UnderWay::begin(mapped.identity, length, write_back);
    Some(Prepared { mapped, position, under_way: Some(under_way) })
}

impl Target {
    /// `None` unless it is a file that is mapped, or may be once it has been written.
    fn of(span @ Span { descriptor, .. }: Span) -> Option<Self> {
        let is_watched =
            writers::may_enrol() && (!descriptors::is_own(descriptor) || regular(descriptor).is_some());
        if is_watched {
            writers::enrol();
        }
        let prepared = prepare(span);
        if prepared.is_none() && runtime::in_handler() && !is_alone() {
            note_handlers_write(descriptor);
        }
        (is_watched || prepared.is_some()).then_some(Self { span, prepared })
    }

    /// The same for a file that is cut short by name.
    fn named(folder: c_int, path: &CStr, length: u64) -> Option<Self> {
        writers::enrol();
        let mapped = (!runtime::in_handler() && are_any()).then(|| MappedFile::named(folder, path))??;
        mapped.write_back(length..u64::MAX);
        let span =
            Span { descriptor: mapped.reopened.as_ref()?.number(), offset: Some(length), length: TO_END };
        Some(Self { span, prepared: Some(Prepared { mapped, position: None, under_way: None }) })
    }

    fn show(self, count: u64) {
        let Span { descriptor, offset, length } = self.span;
        let Some(Prepared { mapped, position, .. }) = self.prepared else {
            // Of a file that has been mapped meanwhile, nothing is known from before the call.
            if let Some(mapped) = writers::enrol().then(|| MappedFile::of(descriptor)).flatten() {
                mapped.catch_up(0..u64::MAX);
            }
            return;
        };
        let size = mapped.file.facts().map_or(u64::MAX, |facts| facts.size);
        let written = match (offset, position) {
            (Some(start), _) => start..start.saturating_add(length),
            (None, Some(Position { appends: true, .. })) => passed(mapped.size, size, count),
            (None, before) => before
                .zip(mapped.position(descriptor))
                .map_or(0..u64::MAX, |(before, after)| passed(before.offset, after.offset, count)),
        };
        let end = written.end.min(size.max(mapped.size)).max(written.start);
        mapped.catch_up(written.start..end);
        // With `O_APPEND` or `RWF_APPEND`, Linux writes at the end whatever the offset.
        let may_have_appended = count > 0 && size >= mapped.size.saturating_add(count);
        if may_have_appended && (mapped.size < written.start || end < size) {
            mapped.catch_up(mapped.size..size);
        }
    }
}

/// A handler cannot take the lock that would tell it of a new mapping.
fn note_handlers_write(descriptor: c_int) {
    let inode = if descriptors::is_own(descriptor) {
        regular(descriptor).map(|status| status.st_ino)
    } else {
        Opened::of(descriptor).map(|opened| opened.trail.identity.inode)
    };
    if let Some(inode) = inode {
        HANDLERS_FILES.with(|files| files.insert(inode));
    }
}

/// Stops the job if a mapping may have missed what one of this thread's signal handlers wrote to its file.
pub fn refuse_handlers_writes() {
    if runtime::in_handler() || HANDLERS_FILES.with(|files| files.is_empty()) {
        return;
    }
    let files = HANDLERS_FILES.with(std::mem::take);
    if MAPPED.with(|list| list.iter().any(|it| !it.is_private && files.contains(&it.file.inode))) {
        stop(format_args!(
            "wrote to a mapped file in a signal handler, and the mapping may not show that; write outside the handler"
        ));
    }
}
