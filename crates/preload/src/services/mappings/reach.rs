//! The ways by which any thread gets at the file of a window, in the order in which they are tried.

use super::access::File;
use super::windows::Window;
use super::{kept, views};
use crate::base::rights;
use crate::base::system_call::borrow;
use crate::remote::descriptors::regular;
use crate::remote::opened::{Holder, Trail};
use crate::remote::{self, parked};
use crate::restart;
use lockclock_protocol::WorkerId;
use rustix::fs::{OFlags, Stat};
use rustix::io::Errno;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;

/// It needs no lock, so it may be kept while much is read.
pub struct Reach {
    window: usize,
    pub trail: Trail,
    home: Option<WorkerId>,
    /// Another process's descriptor, if the file may be found in no other way.
    lender: Option<Holder>,
}

impl Window {
    /// The window must be locked.
    pub fn reach(&self) -> Reach {
        // After going back, the trail's link names a process that is gone, or frozen.
        let may_ask = self.state.is_lent || rights::has_changed_user() || restart::is_active();
        Reach {
            window: self.range.start,
            trail: self.trail.get(),
            home: self.state.home,
            lender: self.state.kept.filter(|_| may_ask),
        }
    }
}

/// Nothing for a file that going back has replaced by a copy. The link of a frozen process still leads to that, and a checkpoint may
/// have caught this thread after it had [looked for copies](super::copies::adopt).
fn follow(trail: &Trail, access: OFlags) -> Option<OwnedFd> {
    let file = trail.follow(access)?;
    let is_replaced =
        |it: Stat| it.st_nlink == 0 && restart::files::copies().iter().any(|(_, [old, _])| *old == it.st_ino);
    if restart::REVIVALS.load(Relaxed) > 0 && regular(file.as_raw_fd()).is_some_and(is_replaced) {
        parked::close(file);
        return None;
    }
    Some(file)
}

impl Reach {
    /// The trail by the name that the window's home now knows.
    pub fn latest_trail(&self) -> Option<Trail> {
        remote::try_ask(self.home?, views::trail, self.window)?
    }

    /// Runs `work` with a descriptor of the file. `None` if this thread can have none.
    pub fn with_file<R>(&self, access: OFlags, work: impl FnOnce(File) -> R) -> Option<R> {
        if let Some(own) = kept::number_of(self.window) {
            return Some(work(File::Here(borrow(own))));
        }
        let open = (access == OFlags::RDONLY).then(|| parked::take_readable(self.trail.identity)).flatten();
        let found =
            open.or_else(|| follow(&self.trail, access)).or_else(|| follow(&self.latest_trail()?, access));
        if let Some(file) = found {
            return Some((work(File::Here(file.as_fd())), parked::close(file)).0);
        }
        self.lender.map(File::There).filter(|lent| lent.facts().is_ok()).map(work)
    }

    /// Fills private memory from an offset, and gives how much the file had for that. A descriptor that is `given` is tried first,
    /// though it may be for writing only. It fails with `ENOENT` if nothing leads to the file.
    pub fn read(&self, given: Option<File>, offset: u64, into: &mut [u8]) -> Result<usize, Errno> {
        if let Some(Ok(count)) = given.map(|file| file.read(into, offset)) {
            return Ok(count);
        }
        let by_descriptor = |into: &mut [u8]| self.with_file(OFlags::RDONLY, |file| file.read(into, offset));
        let by_home = |into: &mut [u8]| {
            let bytes = remote::try_ask(self.home?, views::read, (self.window, offset, into.len()))??;
            into[..bytes.len()].copy_from_slice(&bytes);
            Some(Ok(bytes.len()))
        };
        let by_given = |into: &mut [u8]| {
            let File::Here(file) = given? else { return None };
            let file = kept::open_again(file, OFlags::RDONLY).ok()?;
            Some((File::Here(file.as_fd()).read(into, offset), parked::close(file)).0)
        };
        let is_kept_here = kept::number_of(self.window).is_some();
        let first = if is_kept_here { None } else { by_home(into) };
        first.or_else(|| by_descriptor(into)).or_else(|| by_given(into)).unwrap_or(Err(Errno::NOENT))
    }
}
