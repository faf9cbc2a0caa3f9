//! System calls on a file that is also mapped. One that reads it must find the stores made to the mapping, and the
//! mapping must show what one has written.

use super::file::Occasion;
use super::header::Header;
use super::{Source, writers};
use crate::base::context::{Solo, is_alone};
use crate::base::spans::Span;
use crate::base::system_call::{SystemCall, borrow};
use crate::base::{commons, stop};
use crate::remote::descriptors;
use crate::remote::descriptors::regular;
use crate::remote::identity::Identity;
use crate::remote::mapped::{MAPPED, Mapped, are_any, foreign, seems_mapped, with_list_locked};
use crate::remote::opened::{Opened, Reopened};
use libc::c_int;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use rustix::fs::{Mode, OFlags, tell};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

/// The inodes of files that signal handlers have written to, without being sure that they were not mapped.
static HANDLERS_FILES: Solo<BTreeSet<u64>> = Solo::new();

/// Adds a shared mapping of this file to the job's list.
pub fn list(header: &Header) -> Result<(), Errno> {
    let (start, is_writable) = (header.range().start, header.twin_of(0..0).is_some());
    let mapped = Mapped { file: header.file.identity, start, is_writable, is_joinable: false };
    MAPPED.with(|list| list.try_push(mapped)).or(Err(Errno::NOMEM))
}

pub fn unlist(header: &Header) {
    MAPPED.with(|list| list.retain(|mapped| mapped.start != header.range().start));
}

/// Maps a part of a file once more, in an earlier mapping that has all of it, and gives its address there. If there is
/// none, `own` becomes such a mapping.
pub fn join_earlier((file, offset): Source, length: usize, own: Option<&Header>) -> Option<usize> {
    let (identity, length) = (Identity::of(file).ok()?, length.checked_next_multiple_of(PAGE_SIZE)?);
    let (offsets, may_offer) =
        (offset..offset.checked_add(length as u64)?, !commons::is_in_programs_section());
    let join = |header: &mut Header| {
        let part = header.showing(&offsets);
        let is_whole =
            part.len() == length && part.clone().step_by(PAGE_SIZE).all(|page| header.is_mapped(page));
        (is_whole && header.catch_up(part.clone(), file).is_ok()).then(|| {
            header.recount(part.clone(), |count| count + 1);
            part.start
        })
    };
    MAPPED.with(|list| {
        let mut joinable = list.iter().filter(|mapped| mapped.file == identity && mapped.is_joinable);
        let earlier = joinable.find_map(|mapped| Header::around(mapped.start)?.locked(join));
        if let (Some(own), None) = (own, earlier) {
            let (start, is_writable) = (own.range().start, own.twin_of(0..0).is_some());
            let mut others = list.iter().filter(|mapped| mapped.file == identity && mapped.start != start);
            if others.any(|other| is_rival(other, &offsets, is_writable)) {
                warn_of_rivals();
            }
            let listed = list.iter_mut().filter(|mapped| mapped.start == start);
            listed.for_each(|mapped| mapped.is_joinable = is_writable && may_offer);
        }
        earlier
    })
}

/// Whether stores to one of two mappings would be missing from the other. A mapping that is still being made does not
/// count, since it may yet join this one.
fn is_rival(other: &Mapped, offsets: &Range<u64>, is_writable: bool) -> bool {
    Header::around(other.start).is_some_and(|header| {
        let is_at_odds = other.is_joinable || is_writable && header.twin_of(0..0).is_none();
        is_at_odds && header.showing(offsets).step_by(PAGE_SIZE).any(|page| header.is_mapped(page))
    })
}

fn warn_of_rivals() {
    static ONCE: std::sync::Once = std::sync::Once::new();
    ONCE.call_once(|| {
        runtime::warn(format_args!(
            "two mappings of one file overlap, and neither will show what is stored to the other; first map all that \
             is needed, for writing"
        ))
    });
}

/// Runs `work` on each listed mapping that is `wanted`. Holding the list's lock keeps it from being released meanwhile.
fn for_each(wanted: impl Fn(&Mapped) -> bool, work: impl Fn(&mut Header)) {
    MAPPED.with(|list| {
        let starts = list.iter().filter(|mapped| wanted(mapped)).map(|mapped| mapped.start);
        starts.filter_map(Header::around).for_each(&work);
    });
}

/// Writes back all mappings, as the program exits.
pub fn before_exit() {
    if are_any() {
        for_each(|_| true, |header| header.write_back(header.range(), Occasion::Exiting));
    }
}

/// Writes them back for another program that is about to be started, and may read their files.
pub fn before_spawn() {
    if are_any() && !runtime::in_handler() {
        for_each(|mapped| mapped.is_writable, |header| header.write_back(header.range(), Occasion::Reading));
    }
}

/// An open file that has shared mappings.
pub struct MappedFile {
    file: BorrowedFd<'static>,
    /// What `file` borrows, if the program's descriptor is another thread's.
    reopened: Option<Reopened>,
    identity: Identity,
    size: u64,
}

impl MappedFile {
    /// Takes no lock. For a pipe or a socket, to which signal handlers write, it touches no shared memory either.
    pub fn of(descriptor: c_int) -> Option<Self> {
        let reopened =
            if descriptors::is_own(descriptor) { None } else { Some(foreign(descriptor)?.reopen()) };
        Self::here(reopened.as_ref().map_or(descriptor, Reopened::number))
            .map(|file| Self { reopened, ..file })
    }

    /// The same for a descriptor that is open in this process.
    pub fn here(descriptor: c_int) -> Option<Self> {
        let (file, status) = (borrow(descriptor), regular(descriptor)?);
        if !seems_mapped(status.st_ino) {
            return None;
        }
        Some(Self { file, reopened: None, identity: Identity::of(file).ok()?, size: status.st_size as u64 })
    }

    /// Where the program's descriptor is in the file now.
    fn offset(&self, descriptor: c_int) -> Option<u64> {
        if self.reopened.is_some() { Some(Opened::of(descriptor)?.offset) } else { tell(self.file).ok() }
    }

    /// Has the file hold what was stored to its mappings at these offsets.
    pub fn write_back(&self, offsets: Range<u64>) {
        let is_its = |mapped: &Mapped| mapped.file == self.identity;
        for_each(is_its, |header| header.write_back(header.showing(&offsets), Occasion::Reading));
    }

    /// Has its mappings show what has changed at these offsets.
    fn catch_up(&self, offsets: Range<u64>) {
        let read =
            |header: &mut Header, part, file: BorrowedFd| header.locked(|header| header.catch_up(part, file));
        let refresh = |header: &mut Header| {
            let (part, link) = (header.showing(&offsets), format!("/proc/self/fd/{}", self.file.as_raw_fd()));
            if part.is_empty() {
                return;
            }
            // The program's descriptor may be for writing only.
            let outcome = read(header, part.clone(), self.file).or_else(|_| {
                let open = move || rustix::fs::open(link, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty());
                runtime::privately(|| read(header, part, runtime::on_private_stack(open)?.as_fd()))
            });
            if let Err(error) = outcome {
                stop(format_args!("wrote to a file that is mapped, and cannot read it again ({error})"));
            }
        };
        for_each(|mapped| mapped.file == self.identity, refresh);
    }
}

/// What a call writes to, with that file if it is known to be mapped.
pub struct Target {
    span: Span,
    mapped: Option<MappedFile>,
    truncates: bool,
}

/// Writes back what a call is about to read, or to overwrite: another thread could write those stores back just after it.
/// Gives its target, if that is a file that is mapped, or may be by then.
pub fn before(call: SystemCall) -> Option<Target> {
    let (source, target) = (call.source(), call.target());
    source.and_then(write_back);
    let span @ Span { descriptor, .. } = target?;
    let is_watched =
        writers::may_enrol() && (!descriptors::is_own(descriptor) || regular(descriptor).is_some());
    if is_watched {
        writers::enrol();
    }
    let mapped = write_back(span);
    if mapped.is_none() && runtime::in_handler() && !is_alone() {
        note_handlers_write(descriptor);
    }
    let truncates = call.number == libc::SYS_ftruncate;
    if is_watched || mapped.is_some() { Some(Target { span, mapped, truncates }) } else { None }
}

/// Gives the file, if it is mapped.
fn write_back(Span { descriptor, offset, length }: Span) -> Option<MappedFile> {
    let mapped = MappedFile::of(descriptor)?;
    let start = offset.or_else(|| mapped.offset(descriptor))?;
    mapped.write_back(start..start.saturating_add(length));
    Some(mapped)
}

impl Target {
    /// Has the mappings show what the call has written, given its result.
    pub fn show(self, result: usize) {
        let Span { descriptor, offset, length } = self.span;
        // Its size before the call is not known then.
        let mapped_meanwhile = || Some(MappedFile { size: u64::MAX, ..MappedFile::of(descriptor)? });
        let Some(mapped) = self.mapped.or_else(|| if writers::enrol() { mapped_meanwhile() } else { None })
        else {
            return;
        };
        match offset {
            Some(start) if self.truncates => mapped.catch_up(start..mapped.size.max(start)),
            Some(start) => mapped.catch_up(start..start.saturating_add(length)),
            None => mapped
                .offset(descriptor)
                .into_iter()
                .for_each(|end| mapped.catch_up(end.saturating_sub(result as u64)..end)),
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
    if with_list_locked(|| HANDLERS_FILES.with(std::mem::take).into_iter().any(seems_mapped)) {
        stop(format_args!(
            "wrote to a mapped file in a signal handler, and the mapping may not show that; write outside the handler"
        ));
    }
}

/// Whether this thread can write to files with no look at their mappings, until it calls [`after_unwatched_writes`].
pub fn are_surely_none() -> bool {
    writers::is_enrolled() && !are_any()
}

/// Has the mappings that were made meanwhile show what has been written through these descriptors.
pub fn after_unwatched_writes(descriptors: impl Iterator<Item = c_int>) {
    if !are_surely_none() {
        writers::enrol();
        descriptors.filter_map(MappedFile::of).for_each(|mapped| mapped.catch_up(0..u64::MAX));
    }
}
