//! Which pages of some private memory have been written, by the program or the kernel. The kernel keeps track of that itself, from Linux 6.7 on.

use super::userfault::Userfault;
use crate::descriptor::out_of_the_way;
use linux_raw_sys::general as kernel;
use rustix::fs::{Mode, OFlags};
use rustix::ioctl::{Ioctl, IoctlOutput, Opcode, ioctl, opcode};
use std::ffi::c_void;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;

/// The runs of pages that one request can name.
const MOST_RUNS: usize = 64;

/// Keeps track for as long as it lives. A worker keeps it for life, like all its descriptors.
pub struct Changes {
    _registration: Userfault,
    map: OwnedFd,
}

struct Scan<'a>(&'a mut kernel::pm_scan_arg);

// SAFETY: that is the request's number and argument, and it gives the number of runs.
unsafe impl Ioctl for Scan<'_> {
    type Output = usize;
    const IS_MUTATING: bool = true;

    fn opcode(&self) -> Opcode {
        opcode::read_write::<kernel::pm_scan_arg>(b'f', 16)
    }

    fn as_ptr(&mut self) -> *mut c_void {
        std::ptr::from_mut(self.0).cast()
    }

    unsafe fn output_from_ptr(runs: IoctlOutput, _: *mut c_void) -> rustix::io::Result<usize> {
        Ok(runs as usize)
    }
}

impl Changes {
    /// Begins to keep track of whole pages. All count as written so far.
    pub fn of(pages: &Range<usize>) -> io::Result<Self> {
        let registration = Userfault::noting_writes(pages)?;
        let map = rustix::fs::open(c"/proc/self/pagemap", OFlags::CLOEXEC, Mode::empty())?;
        Ok(Self { _registration: registration, map: out_of_the_way(map) })
    }

    /// Shows `take` each run of these pages that has been written since it was last shown.
    pub fn take(&self, mut pages: Range<usize>, mut take: impl FnMut(Range<usize>)) -> io::Result<()> {
        let mut runs = [kernel::page_region { start: 0, end: 0, categories: 0 }; MOST_RUNS];
        while !pages.is_empty() {
            let mut scan = kernel::pm_scan_arg {
                size: size_of::<kernel::pm_scan_arg>() as u64,
                flags: (kernel::PM_SCAN_WP_MATCHING | kernel::PM_SCAN_CHECK_WPASYNC).into(),
                start: pages.start as u64,
                end: pages.end as u64,
                walk_end: 0,
                vec: runs.as_mut_ptr().expose_provenance() as u64,
                vec_len: MOST_RUNS as u64,
                max_pages: 0,
                category_inverted: 0,
                category_mask: kernel::PAGE_IS_WRITTEN.into(),
                category_anyof_mask: 0,
                return_mask: kernel::PAGE_IS_WRITTEN.into(),
            };
            // SAFETY: there is room for so many runs.
            let count = unsafe { ioctl(&self.map, Scan(&mut scan)) }?;
            runs[..count].iter().for_each(|run| take(run.start as usize..run.end as usize));
            pages.start = scan.walk_end as usize;
        }
        Ok(())
    }
}
