//! System calls on a file that is also mapped. One that reads it must find the stores made to the mapping, and the
//! mapping must show what one has written.

use super::access::File;
use super::contents::{Occasion, Writer};
use super::offsets::{UnderWay, passed};
use super::windows::{Window, for_each};
use super::{copies, publish_quietly, writers};
use crate::base::context::{Flag, Solo, is_alone};
use crate::base::spans::{Span, TO_END};
use crate::base::stop;
use crate::base::system_call::{SystemCall, borrow};
use crate::base::system_calls::Deed;
use crate::remote::descriptors;
use crate::remote::descriptors::regular;
use crate::remote::identity::Identity;
use crate::remote::mapped::{MAPPED, Mapped, are_any, foreign, seems_mapped};
use crate::remote::opened::{Opened, Reopened};
use crate::{remote, restart};
use libc::c_int;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Call, Question};
use rustix::fs::{Mode, OFlags, fcntl_getfl, tell};
use std::collections::BTreeSet;
use std::ffi::CStr;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// The inodes of files that signal handlers have written to, without being sure that they were not mapped.
static HANDLERS_FILES: Solo<BTreeSet<u64>> = Solo::new();

/// Has all mappings show what other programs have written to their files.
pub fn catch_up_with_outside() {
    copies::adopt();
    // No handler runs while the thread holds the list's lock, or a window's.
    if (!runtime::in_handler() || is_alone() || runtime::handlers::may_call()) && are_any() {
        for_each(|_| true, |window| window.locked(Window::catch_up_with_others));
        publish_quietly();
    }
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
        for_each(|mapped| mapped.is_writable, |window| _ = window.write_back(window.range.clone(), occasion));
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
        for_each(|_| true, |window| window.locked(Window::note_child));
    }
    remote::coherence::before_spawn();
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
    pub fn named(folder: c_int, path: &CStr) -> Option<Self> {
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

    /// Has the file hold what was stored to its mappings at these offsets, for a call of the program's.
    pub fn write_back(&self, offsets: Range<u64>) {
        let mut has_written = false;
        let write_back = |window: &mut Window| {
            window.locked(Window::check_proof);
            has_written |= window.write_back(window.showing(&offsets), Occasion::Reading);
        };
        for_each(|mapped| mapped.file == self.identity && mapped.is_writable, write_back);
        if has_written {
            show_to_private(self.identity, &offsets);
        }
    }

    /// Has its mappings look for it by the name under which it has just been found, unless theirs still leads to it.
    fn note_name(&self) {
        let Ok(found) = self.file.trail() else { return };
        let note = |window: &mut Window| {
            let path = window.trail.get().path;
            let inode = runtime::on_private_stack(move || rustix::fs::stat(path).map(|it| it.st_ino));
            if inode != Ok(self.identity.inode) {
                window.trail.set_path(found.path.clone());
            }
        };
        for_each(|mapped| mapped.file == self.identity, |window| window.locked(note));
    }

    /// Has its mappings show what has changed at these offsets.
    fn catch_up(&self, offsets: Range<u64>) {
        let catch_up = |window: &mut Window| {
            // Only those have had their proofs checked before the call.
            if window.state.twin.is_some() {
                window.note_own_call();
            }
            window.catch_up(&offsets, Writer::Program(Some(self.file)));
        };
        for_each(|mapped| mapped.file == self.identity, |window| window.locked(catch_up));
        publish_quietly();
    }
}

/// Has the private mappings of a file show what has been written back to it.
pub fn show_to_private(file: Identity, offsets: &Range<u64>) {
    let is_meant = |mapped: &Mapped| mapped.file == file && mapped.is_private;
    if MAPPED.glance_at(|list| list.followed().any(is_meant)) {
        for_each(is_meant, |window| window.locked(|it| it.catch_up(offsets, Writer::Other)));
        publish_quietly();
    }
}

pub fn folder_at(folder: c_int) -> BorrowedFd<'static> {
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
    let syncs_all = call.deed() == Deed::SyncAll;
    if restart::effects::may_matter(call) || call.source().is_some() || syncs_all {
        copies::adopt();
    }
    if syncs_all && !runtime::in_handler() {
        write_back_all(Occasion::Syncing);
    }
    if let Some((folder, path, length)) = call.named_truncation() {
        return Transfer { reading: None, target: Target::named(folder, path, length), new_name: None };
    }
    let dated = call.named_dating().filter(|_| !runtime::in_handler() && are_any());
    if let Some(mapped) = dated.and_then(|(folder, path)| MappedFile::named(folder, path)) {
        // A later write-back would give it another date.
        mapped.write_back(0..u64::MAX);
    }
    if call.deed() == Deed::Sync && MappedFile::of(call.arguments[0] as c_int).is_some() {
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
    if MAPPED.with(|list| list.followed().any(|it| !it.is_private && files.contains(&it.file.inode))) {
        stop(format_args!(
            "wrote to a mapped file in a signal handler, and the mapping may not show that; write outside the handler"
        ));
    }
}
