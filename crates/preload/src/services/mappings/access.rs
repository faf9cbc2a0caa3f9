//! How a thread gets at a mapped file: by a descriptor in its own process, or by one in another's.
//!
//! A program that has given up root may have a file open that it could not open again. That process's deputy then reads
//! and writes it for the others. The program may close that descriptor at any time, so the deputy works on no file but the
//! one that is meant, and a mapping that is to be written back has a copy of its own *lent* there.

use crate::base::context::me;
use crate::base::system_call::borrow;
use crate::remote::coherence::{self, Want};
use crate::remote::identity::{Identity, status};
use crate::remote::opened::{Holder, Opened, Reopened, Trail};
use crate::remote::{self, Carried};
use crate::restart;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::WorkerId;
use lockclock_sys::file_systems::Kind;
use rustix::fs::{OFlags, SealFlags, fcntl_get_seals, fcntl_getfl, fstatfs};
use rustix::io::{Errno, pread};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::os::fd::{AsRawFd, BorrowedFd};

#[derive(Clone, Copy)]
pub enum File<'a> {
    Here(BorrowedFd<'a>),
    There(Holder),
}

#[derive(Serialize, Deserialize)]
pub struct Facts {
    pub size: u64,
    pub is_linked: bool,
    mode: u32,
}

pub use restart::files::Stores;

impl Facts {
    fn of(file: BorrowedFd) -> Result<Self, Errno> {
        let status = coherence::using(file, Want::Read, || status(file))?;
        Ok(Self {
            size: status.st_size as u64,
            is_linked: status.st_nlink > 0,
            mode: (fcntl_getfl(file)? & OFlags::RWMODE).bits(),
        })
    }

    /// Whether its descriptor is for reading, writing or both.
    pub fn access(&self) -> OFlags {
        OFlags::from_bits_retain(self.mode)
    }
}

impl File<'_> {
    /// The file of another thread's descriptor, and what must be kept while that is in use.
    pub fn reach(opened: Opened) -> (Self, Option<Reopened>) {
        match opened.reopen() {
            Ok(reopened) => (Self::Here(borrow(reopened.number())), Some(reopened)),
            Err(holder) => (Self::There(holder), None),
        }
    }

    pub fn identity(self) -> Result<Identity, Errno> {
        match self {
            Self::Here(file) => Identity::of(file),
            Self::There(holder) => Ok(holder.identity),
        }
    }

    pub fn facts(self) -> Result<Facts, Errno> {
        self.run(|file, ()| Facts::of(file), ())
    }

    /// Whether only the mappings that it has already can store to it.
    pub fn is_sealed(self) -> bool {
        self.run(|file, ()| fcntl_get_seals(file).map(|it| it.contains(SealFlags::FUTURE_WRITE)), ())
            == Ok(true)
    }

    pub fn is_local(self) -> bool {
        let look =
            |file: BorrowedFd, ()| runtime::on_private_stack(move || fstatfs(file)).map(|it| it.f_type);
        self.run(look, ()).is_ok_and(|kind| Kind::of(kind) == Kind::Local)
    }

    /// The worker whose process has the descriptor.
    pub fn holder(self) -> WorkerId {
        if let Self::There(holder) = self { holder.worker } else { me() }
    }

    pub fn trail(self) -> Result<Trail, Errno> {
        self.run(|file, ()| Trail::of(file), ())
    }

    pub fn sync(self) -> Result<(), Errno> {
        self.run(|file, ()| coherence::sync(file), ())
    }

    /// Fills private memory from an offset, and gives how much the file had for that.
    pub fn read(self, into: &mut [u8], offset: u64) -> Result<usize, Errno> {
        if let Self::Here(file) = self {
            return coherence::using(file, Want::Read, || {
                let mut done = 0;
                while done < into.len()
                    && let count @ 1.. = pread(file, &mut into[done..], offset + done as u64)?
                {
                    done += count;
                }
                Ok(done)
            });
        }
        let read = |file: BorrowedFd, (offset, length)| {
            let mut piece = vec![0; length];
            let count = File::Here(file).read(&mut piece, offset)?;
            piece.truncate(count);
            Ok(ByteBuf::from(piece))
        };
        let piece = self.run(read, (offset, into.len()))?;
        into[..piece.len()].copy_from_slice(&piece);
        Ok(piece.len())
    }

    /// Makes stores that lie within the file. They go through a real mapping, since `pwrite` may only append.
    pub fn store(self, pages: Vec<Stores>) -> Result<(), Errno> {
        self.run(|file, pages| coherence::using(file, Want::Write, || store_here(file, pages)), pages)
    }

    /// Runs `work` where the descriptor is. It fails with `ENOENT` if that has been closed, or its process has ended.
    pub fn run<A: Carried, R: Carried>(self, work: Work<A, R>, argument: A) -> Result<R, Errno> {
        let holder = match self {
            Self::Here(file) => return work(file, argument),
            Self::There(holder) => holder,
        };
        let serve = |(holder, work, argument): (Holder, usize, A)| {
            // SAFETY: it is the caller's function, and this library lies at the same place here.
            let work = unsafe { std::mem::transmute::<usize, Work<A, R>>(work) };
            let file = borrow(holder.descriptor);
            let is_meant = Identity::of(file) == Ok(holder.identity);
            is_meant.then(|| work(file, argument).map_err(Errno::raw_os_error))
        };
        let result = remote::try_ask(holder.worker, serve, (holder, work as usize, argument)).flatten();
        result.ok_or(Errno::NOENT)?.map_err(Errno::from_raw_os_error)
    }
}

fn store_here(file: BorrowedFd, pages: Vec<Stores>) -> Result<(), Errno> {
    restart::files::storing(file.as_raw_fd(), &pages, |pages| {
        for (offset, stores) in pages {
            let access = ProtFlags::READ | ProtFlags::WRITE;
            // SAFETY: the kernel picks a free address, and each place is within the page and the file.
            unsafe {
                let real = mmap(std::ptr::null_mut(), PAGE_SIZE, access, MapFlags::SHARED, file, *offset)?;
                restart::files::hold_lease();
                stores.iter().for_each(|&(at, byte)| real.cast::<u8>().add(at.into()).write_volatile(byte));
                munmap(real, PAGE_SIZE)?;
            }
        }
        restart::files::after_stores(file.as_raw_fd())
    })
}

type Work<A, R> = fn(BorrowedFd, A) -> Result<R, Errno>;
