//! A thread's child inherits the descriptors of `main` and of all other threads, which are in other processes.
//!
//! On their owner's machine it is [handed](crate::remote::handover) the files themselves. Elsewhere it has
//! [stand-ins](crate::services::output::stand_ins), and so it has anywhere for pipes and sockets beyond the standard three:
//! the owner may have those open only on its way to a child of its own, and would wait for ever for their end.
//!
//! The child puts all in place itself. A copy in its parent's process would drop that one's record locks as it was closed.

use crate::base::context::{MAIN, is_alone, me};
use crate::base::system_call::{SystemCall, borrow};
use crate::remote;
use crate::remote::descriptors::{self, is_channel, own_numbers};
use crate::remote::handover::{Name, Parcel, Parcels, lift};
use crate::restart::watched;
use crate::services::output;
use crate::services::output::stand_ins::{self, Role};
use libc::{STDERR_FILENO, STDIN_FILENO, c_int};
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use lockclock_sys::descriptor::FIRST_PRIVATE;
use rustix::fs::{FileType, Mode, OFlags, fstat};
use rustix::io::{Errno, FdFlags, fcntl_getfd};
use serde::{Deserialize, Serialize};
use std::os::fd::{AsRawFd, IntoRawFd, OwnedFd};
use std::ptr::null_mut;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

const DEV_NULL: libc::dev_t = libc::makedev(1, 3);

/// During a `clone`: what the child is to have.
static BEQUEATHED: AtomicPtr<Inheritance> = AtomicPtr::new(null_mut());

/// What a child is to have under one of another thread's numbers.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Bequest {
    Handed,
    /// The job's output or error, of which every worker has its own descriptor.
    Stream(c_int),
    Null,
    StandIn(Role),
}

/// What a child must do to have them.
#[derive(Default)]
pub struct Inheritance {
    parcels: Option<(Parcels, Name)>,
    /// Descriptors of this process, and the numbers that each is to have.
    copies: Vec<(Bequest, OwnedFd, Vec<c_int>)>,
    /// If it has a stand-in for something that can be locked.
    guard: Option<watched::Guard>,
    closed: Vec<c_int>,
}

/// In their owner's process: each descriptor that outlasts an `exec`, with its device and inode, and whether it is a file or a directory.
fn bequeath(inbox: Option<Name>) -> Vec<(c_int, Bequest, (u64, u64), bool)> {
    let (parcel, streams) = (inbox.and_then(|inbox| Parcel::to(inbox).ok()), output::jobs_inodes());
    let describe = |number: c_int| {
        let file = borrow(number);
        let status = (fcntl_getfd(file) == Ok(FdFlags::empty())).then(|| fstat(file).ok()).flatten()?;
        let is_stream = |&stream: &c_int| {
            (1..=STDERR_FILENO).contains(&stream) && streams[stream as usize - 1] == Some(status.st_ino)
        };
        let kind = FileType::from_raw_mode(status.st_mode);
        let bequest = match [number, 1, 2].into_iter().find(is_stream) {
            Some(stream) if matches!(kind, FileType::Socket | FileType::Fifo) => Bequest::Stream(stream),
            _ if is_channel(number) => Bequest::StandIn(Role::Others),
            _ if parcel.as_ref().is_some_and(|parcel| parcel.add(file, number).is_ok()) => Bequest::Handed,
            Some(stream) if kind.is_file() => Bequest::Stream(stream),
            _ if kind == FileType::CharacterDevice && status.st_rdev == DEV_NULL => Bequest::Null,
            _ if number == STDIN_FILENO => Bequest::StandIn(Role::Input),
            _ if number > STDERR_FILENO => Bequest::StandIn(Role::Others),
            // Both have one stand-in if they lead to one place, which keeps their order.
            _ if fstat(borrow(1)).is_ok_and(|it| it.st_ino == status.st_ino) => {
                Bequest::StandIn(Role::Output(0, status.st_ino))
            }
            _ => Bequest::StandIn(Role::Output(1, status.st_ino)),
        };
        Some((number, bequest, (status.st_dev, status.st_ino), kind.is_file() || kind.is_dir()))
    };
    own_numbers()
        .filter(|&number| number < FIRST_PRIVATE && descriptors::is_own(number))
        .filter_map(describe)
        .collect()
}

impl Inheritance {
    /// For a child that this thread is about to start. `None` if no other thread can have a descriptor.
    pub fn prepare() -> Option<Self> {
        if is_alone() {
            return None;
        }
        let gather = || {
            let mut owners = descriptors::owners();
            owners.remove(&me());
            let mut all = (!owners.is_empty()).then(Self::default)?;
            for owner in owners {
                if let Err(error) = all.gather(owner) {
                    let owner = runtime::welcome().job.name_of(owner);
                    runtime::warn(format_args!("a child lacks the descriptors of {owner} ({error})"));
                }
            }
            Some(all)
        };
        runtime::on_private_stack(move || runtime::privately(gather))
    }

    fn gather(&mut self, owner: WorkerId) -> Result<(), Errno> {
        if self.parcels.is_none() {
            self.parcels = match Parcels::open() {
                Err(Errno::PERM) => None,
                opened => Some(opened?),
            };
        }
        let name = self.parcels.as_ref().map(|it| it.1);
        // A process that has gone has no descriptors.
        let Some(bequests) = remote::try_ask(owner, bequeath, name) else { return Ok(()) };
        if owner == MAIN {
            self.closed =
                (0..=STDERR_FILENO).filter(|&number| bequests.iter().all(|it| it.0 != number)).collect();
        }
        let is_replaced = |stream: c_int| {
            me() == MAIN
                && fstat(borrow(stream)).ok().map(|it| it.st_ino)
                    != output::jobs_inodes()[stream as usize - 1]
        };
        for (number, bequest, identity, can_be_locked) in bequests {
            let bequest = match bequest {
                Bequest::Stream(stream) if is_replaced(stream) => Bequest::StandIn(Role::Others),
                _ => bequest,
            };
            // Every worker has what the job's command was given on its machine.
            let is_here = || fstat(borrow(number)).is_ok_and(|it| (it.st_dev, it.st_ino) == identity);
            if matches!(bequest, Bequest::StandIn(_)) && can_be_locked && !is_here() {
                // A thread that may have no parcels may have no local sockets at all.
                self.guard.get_or_insert_with(|| watched::Guard::raise(name.is_some()));
            }
            if let Some((.., numbers)) = self.copies.iter_mut().find(|it| it.0 == bequest && !is_here()) {
                numbers.push(number);
                continue;
            }
            let file = match bequest {
                Bequest::Handed => continue,
                Bequest::Stream(stream) if stream == number => continue,
                Bequest::Stream(stream) => lift(borrow(stream))?,
                _ if is_here() => continue,
                Bequest::Null => {
                    lift(rustix::fs::open(c"/dev/null", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?)?
                }
                Bequest::StandIn(role) => stand_ins::make(role)?,
            };
            self.copies.push((bequest, file, vec![number]));
        }
        Ok(())
    }

    /// The stand-in that the child may not use, if it has one.
    pub fn unusable(&self) -> Option<c_int> {
        self.copies.iter().find(|it| it.0 == Bequest::StandIn(Role::Others)).map(|it| it.1.as_raw_fd())
    }

    /// For the child. It may be running in its parent's memory, so this allocates nothing, and calls nothing of libc's.
    pub fn take_up(&self) {
        let make = |number, arguments: [c_int; 3]| {
            // SAFETY: none takes a pointer. Each is on open descriptors and numbers below theirs, so it cannot fail.
            _ = unsafe { SystemCall::new(number, arguments.map(|it| it as usize)) }.make_raw();
        };
        for (_, file, numbers) in &self.copies {
            numbers.iter().for_each(|&number| make(libc::SYS_dup2, [file.as_raw_fd(), number, 0]));
        }
        let parcels = std::iter::from_fn(|| self.parcels.as_ref()?.0.next());
        for (file, number) in parcels.flat_map(|parcel| std::iter::from_fn(|| parcel.take())) {
            let file = file.into_raw_fd();
            if file == number {
                make(libc::SYS_fcntl, [file, libc::F_SETFD, 0]);
            } else {
                make(libc::SYS_dup2, [file, number, 0]);
                make(libc::SYS_close, [file, 0, 0]);
            }
        }
        self.closed.iter().for_each(|&number| make(libc::SYS_close, [number, 0, 0]));
    }
}

/// For a `clone` for which its caller stands still. Tells whether there is an inheritance, so that it must be followed by [`after_clone`].
pub fn before_clone(call: SystemCall) -> bool {
    let stands_still = |flags| flags & libc::CLONE_VFORK != 0 && flags & libc::CLONE_FILES == 0;
    let Some(inheritance) = call.clone_flags().is_some_and(stands_still).then(Inheritance::prepare).flatten()
    else {
        return false;
    };
    BEQUEATHED.store(runtime::privately(|| Box::into_raw(Box::new(inheritance))), Relaxed);
    true
}

/// For both the parent and the child.
pub fn after_clone(is_child: bool) {
    let Some(mut inheritance) = std::ptr::NonNull::new(BEQUEATHED.load(Relaxed)) else { return };
    // SAFETY: it was boxed for this call, and the parent goes on only when the child has done with it.
    unsafe {
        if is_child {
            inheritance.as_ref().take_up();
        } else {
            BEQUEATHED.store(null_mut(), Relaxed);
            runtime::privately(|| drop(Box::from_raw(inheritance.as_mut())));
        }
    }
}
