//! Faults by `userfaultfd`, in the one way that needs no privilege and no handler thread: only the
//! program's own instructions are trapped, and the thread that faults gets `SIGBUS`.

use super::span;
use crate::descriptor::out_of_the_way;
use linux_raw_sys::general as kernel;
use linux_raw_sys::ioctl::{UFFDIO_API, UFFDIO_COPY, UFFDIO_REGISTER};
use lockclock_memory::{PAGE_SIZE, Page, PageBytes};
use rustix::ioctl::{Opcode, Updater, ioctl};
use rustix::mm::{MapFlags, ProtFlags, UserfaultfdFlags, mmap_anonymous, munmap, userfaultfd};
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;

const API: u64 = 0xAA;
const REGISTER_MISSING: u64 = 1 << 0;
const REGISTER_PROTECTED: u64 = 1 << 1;
const COPY_DONT_WAKE: u64 = 1 << 0;

pub(super) struct Userfault(OwnedFd);

impl Userfault {
    pub fn new() -> io::Result<Self> {
        let this = Self(out_of_the_way(Self::open(kernel::UFFD_FEATURE_SIGBUS)?.0));
        this.rehearse()?;
        Ok(this)
    }

    /// One by which the kernel only notes the writes to these pages, and nothing faults.
    pub fn noting_writes(pages: &Range<usize>) -> io::Result<Self> {
        let this = Self::open(kernel::UFFD_FEATURE_WP_ASYNC | kernel::UFFD_FEATURE_WP_UNPOPULATED)?;
        let range = kernel::uffdio_range { start: pages.start as u64, len: pages.len() as u64 };
        // SAFETY: the argument is this request's.
        unsafe {
            this.request::<UFFDIO_REGISTER, _>(kernel::uffdio_register {
                range,
                mode: REGISTER_PROTECTED,
                ioctls: 0,
            })
        }?;
        Ok(Self(out_of_the_way(this.0)))
    }

    fn open(features: u32) -> io::Result<Self> {
        let flags =
            UserfaultfdFlags::CLOEXEC | UserfaultfdFlags::from_bits_retain(kernel::UFFD_USER_MODE_ONLY);
        // SAFETY: it has no effect until a range is registered.
        let this = Self(unsafe { userfaultfd(flags) }?);
        let features = u64::from(features);
        // SAFETY: the argument is this request's.
        unsafe { this.request::<UFFDIO_API, _>(kernel::uffdio_api { api: API, features, ioctls: 0 }) }?;
        Ok(this)
    }

    /// Some kernels and sandboxes accept the handshake, and yet cannot fill a page.
    fn rehearse(&self) -> io::Result<()> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks a free address.
        let start = unsafe { mmap_anonymous(std::ptr::null_mut(), PAGE_SIZE, access, MapFlags::PRIVATE) }?;
        let page = Page(start as u64 / PAGE_SIZE as u64);
        let done = self.arm(&(page..page.next())).and_then(|()| self.install(page, &[[0; PAGE_SIZE]]));
        // SAFETY: mapped above, and known to nobody else.
        unsafe { munmap(start, PAGE_SIZE) }?;
        done
    }

    pub fn arm(&self, pages: &Range<Page>) -> io::Result<()> {
        let mode = REGISTER_MISSING;
        // SAFETY: the argument is this request's.
        unsafe {
            self.request::<UFFDIO_REGISTER, _>(kernel::uffdio_register {
                range: range(pages),
                mode,
                ioctls: 0,
            })
        }
    }

    pub fn install(&self, first: Page, pages: &[PageBytes]) -> io::Result<()> {
        let copy = kernel::uffdio_copy {
            dst: first.start().0,
            src: pages.as_ptr() as u64,
            len: size_of_val(pages) as u64,
            mode: COPY_DONT_WAKE,
            copy: 0,
        };
        // SAFETY: the argument is this request's, and the kernel fills only absent pages of an armed range.
        unsafe { self.request::<UFFDIO_COPY, _>(copy) }
    }

    /// # Safety
    /// `T` must be the argument that the kernel expects with `REQUEST`.
    unsafe fn request<const REQUEST: Opcode, T>(&self, mut argument: T) -> io::Result<()> {
        // SAFETY: the caller's promise.
        Ok(unsafe { ioctl(&self.0, Updater::<REQUEST, T>::new(&mut argument)) }?)
    }
}

fn range(pages: &Range<Page>) -> kernel::uffdio_range {
    let (start, length) = span(pages);
    kernel::uffdio_range { start: start as u64, len: length as u64 }
}
