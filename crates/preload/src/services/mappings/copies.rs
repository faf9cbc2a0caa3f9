//! Mappings whose files were removed after a checkpoint and have come back as copies, or have been restored from a backup.
//!
//! A mapping knows its file by its identity, which a copy lacks. No lock can be taken while workers are brought back, so
//! each sees to this before it next uses a mapped file. A writable mapping has the copy open by then, or has stopped the job.

use super::access::File;
use super::header::Header;
use crate::base::context::in_program;
use crate::remote::identity::status;
use crate::remote::mapped::{MAPPED, Mapped, are_any};
use crate::remote::parked;
use crate::restart::{self, files};
use lockclock::runtime;
use rustix::fs::{Mode, OFlags};
use std::ffi::OsString;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;

/// Ties each such mapping to the copy.
pub fn adopt() {
    let is_due = restart::is_active() && !restart::KNOWS_COPIES.get();
    if !is_due || !in_program() || runtime::in_handler() || !are_any() {
        return;
    }
    restart::KNOWS_COPIES.set(true);
    let copies = files::copies();
    if !copies.is_empty() {
        MAPPED.with(|list| list.iter_mut().for_each(|it| _ = retie(it, &copies)));
    }
}

fn retie(mapped: &mut Mapped, copies: &[(OsString, [u64; 2])]) -> Option<()> {
    Header::around(mapped.start)?.locked(|header| {
        let path = header.file.trail().path;
        let inodes =
            Vec::from_iter(copies.iter().filter(|it| it.0.as_bytes() == path.to_bytes()).map(|it| it.1));
        inodes.iter().find(|[old, _]| *old == mapped.file.inode)?;
        // The program may have removed or replaced it again, and then cannot write to it by that name either.
        let open = move || rustix::fs::open(&path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty());
        let copy = runtime::on_private_stack(open).ok()?;
        let is_copy = status(copy.as_fd()).is_ok_and(|now| inodes.iter().any(|[_, new]| *new == now.st_ino));
        let outcome = is_copy.then(|| match mapped.is_writable {
            true => header.file.note_copy(File::Here(copy.as_fd())),
            false => header.tie_to(File::Here(copy.as_fd()), header.file.offset),
        });
        parked::close(copy);
        mapped.file = header.file.identity;
        outcome?.ok()
    })
}
