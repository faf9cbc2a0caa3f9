//! What a thread's child has in the place of those of other threads' files that cannot be handed to it.
//!
//! Each is an empty file in memory, which shows how it has been used. What is written in the place of the redirected output is
//! carried to `main`, when the child is waited for and whenever its thread synchronises, and from time to time once that has ended. Any other
//! use stops the job then, and a lock [at once](lockclock_sys::stand_in).

use super::{inodes, print};
use crate::base::context::{Flag, MAIN, ProcessWide, me};
use crate::base::stop;
use crate::base::system_call::SystemCall;
use crate::remote;
use crate::remote::handover::lift;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use lockclock_protocol::wire::Peer;
use rustix::fs::{
    FallocateFlags, MemfdFlags, Mode, OFlags, Timestamps, fallocate, fstat, futimens, memfd_create,
};
use rustix::io::{Errno, ioctl_fionread, pread};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

/// The most that is carried at once.
const PIECE_BYTES: usize = 1 << 20;

/// What a stand-in stands for.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Role {
    Input,
    /// Standard output (0) or error (1), and the inode of the file that `main` has put there.
    Output(usize, u64),
    Others,
}

struct StandIn {
    role: Role,
    file: OwnedFd,
    carried: u64,
    /// The children's own descriptor, for as long as this process has any child. It keeps a `flock` that one has taken.
    childs: Option<OwnedFd>,
}

static STAND_INS: ProcessWide<Vec<StandIn>> = ProcessWide::new(Vec::new());
static HAS_ANY: Flag = Flag::new();
/// In `main`'s process: the threads that have ended while a child could still write to one.
static ENDED: ProcessWide<Vec<Peer>> = ProcessWide::new(Vec::new());
/// In one of theirs: held from taking some bytes until `main` has them.
static CARRYING: ProcessWide<()> = ProcessWide::new(());

/// Gives a child's descriptor of one. That has a lock, which tells for how long any process has it.
///
/// Children share those from which nothing is carried, since the runtime may have only a few numbers to keep them under.
pub fn make(role: Role) -> Result<OwnedFd, Errno> {
    let share = |all: &mut Vec<StandIn>| {
        // One that is about to be forgotten is locked against that.
        all.iter_mut().filter(|it| it.role == role).find_map(|it| it.lend().ok())
    };
    if !matches!(role, Role::Output(..))
        && let Some(childs) = STAND_INS.with(share)
    {
        return Ok(childs);
    }
    let file = lift(memfd_create(lockclock_sys::stand_in::NAME, MemfdFlags::CLOEXEC)?)?;
    futimens(&file, &Timestamps { last_access: Default::default(), last_modification: Default::default() })?;
    let mut stand_in = StandIn { role, file, carried: 0, childs: None };
    let childs = stand_in.lend()?;
    STAND_INS.with(|all| {
        all.push(stand_in);
        HAS_ANY.set(true);
    });
    Ok(childs)
}

fn open_for_child(file: &OwnedFd) -> Result<OwnedFd, Errno> {
    let flags = OFlags::RDWR | OFlags::APPEND | OFlags::CLOEXEC;
    let childs =
        lift(rustix::fs::open(format!("/proc/self/fd/{}", file.as_raw_fd()), flags, Mode::empty())?)?;
    lock(&childs, libc::F_RDLCK)?;
    Ok(childs)
}

fn lock(file: &OwnedFd, kind: libc::c_int) -> Result<usize, Errno> {
    let whole = libc::flock { l_type: kind as _, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    let arguments =
        [file.as_raw_fd() as usize, libc::F_OFD_SETLK as usize, (&raw const whole).expose_provenance()];
    // SAFETY: it is a whole `flock`, on a private stack.
    unsafe { SystemCall::new(libc::SYS_fcntl, arguments) }.make_raw()
}

impl StandIn {
    fn lend(&mut self) -> Result<OwnedFd, Errno> {
        match &self.childs {
            Some(childs) => lift(childs),
            None if self.role == Role::Others => lift(self.childs.insert(open_for_child(&self.file)?)),
            None => open_for_child(&self.file),
        }
    }

    /// For a child that could not be watched. A try would itself make a child's fail.
    fn has_flock(&self) -> bool {
        let about = |it: &OwnedFd| std::fs::read_to_string(format!("/proc/self/fdinfo/{}", it.as_raw_fd()));
        self.childs.iter().flat_map(about).any(|it| it.contains("FLOCK"))
    }

    /// What has been written since the last look, or no bytes if it has been used in a way that cannot be carried.
    fn look(&mut self) -> Result<Option<Vec<u8>>, Errno> {
        let status = fstat(&self.file)?;
        let Role::Output(..) = self.role else {
            return Ok((status.st_atime != 0 || status.st_size != 0).then(Vec::new));
        };
        // `>/dev/stdout` empties it.
        self.carried = if (status.st_size as u64) < self.carried { 0 } else { self.carried };
        let mut piece = vec![0; PIECE_BYTES.min((status.st_size as u64 - self.carried) as usize)];
        let count = pread(&self.file, &mut piece[..], self.carried)?;
        if count == 0 {
            return Ok(None);
        }
        piece.truncate(count);
        self.carried += count as u64;
        fallocate(&self.file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, self.carried)?;
        Ok(Some(piece))
    }
}

/// The next use of any of this process's. It forgets those that no child has any more.
fn next_use((): ()) -> Option<(Role, ByteBuf)> {
    STAND_INS.with(|all| {
        let mut found = None;
        all.retain_mut(|stand_in| {
            let is_deserted = stand_in.childs.is_some() && !lockclock_sys::ancestry::has_children();
            if found.is_none() && stand_in.has_flock() {
                found = Some((stand_in.role, ByteBuf::new()));
            } else if found.is_none() && is_deserted {
                stand_in.childs = None;
            }
            let is_held = lock(&stand_in.file, libc::F_WRLCK).is_err();
            if found.is_some() {
                return true;
            }
            let look = stand_in.look().unwrap_or_else(|error| {
                runtime::fatal(format_args!("cannot read what a child has written: {error}"))
            });
            found = look.map(|bytes| (stand_in.role, bytes.into()));
            found.as_ref().is_none_or(|_| stand_in.role != Role::Input) && (is_held || found.is_some())
        });
        HAS_ANY.set(!all.is_empty());
        found
    })
}

/// Acts on what the children of a worker have done with their stand-ins.
pub fn attend_to(parent: WorkerId) {
    if parent == me() && !HAS_ANY.get() {
        return;
    }
    let next = move || runtime::on_private_stack(move || remote::try_ask(parent, next_use, ()).flatten());
    while let Some((role, bytes)) = next() {
        match role {
            Role::Output(index, inode) => carry(index, inode, bytes),
            Role::Input => refuse_input(),
            Role::Others => stop(format_args!(
                "found that a child has used a descriptor of another thread's that it could not inherit: a pipe, a socket, or \
                 a file on another machine. Start that child in the thread that has opened it, or give it the file's name"
            )),
        }
    }
}

fn carry(index: usize, inode: u64, bytes: ByteBuf) {
    let write = |(index, inode, bytes): (usize, u64, ByteBuf)| {
        (inodes()[index] == Some(inode)).then(|| print((false, index, bytes, false)).map(drop))
    };
    match remote::try_ask(MAIN, write, (index, inode, bytes.clone())) {
        // The child would have died of that, and its reader does not want the rest.
        None | Some(Some(Ok(()) | Err(libc::EPIPE))) => {}
        Some(Some(Err(error))) => stop(format_args!(
            "cannot write a child's output to where the program has redirected that ({})",
            Errno::from_raw_os_error(error)
        )),
        Some(None) => {
            runtime::warn(format_args!(
                "main has redirected its output again while a child on another machine still wrote there, so the rest goes \
                 to the job's output; start that child in main"
            ));
            // Nobody is left to be told.
            _ = runtime::privately(|| print((false, index, bytes, false)));
        }
    }
}

/// A child that has found the input empty was right if it is.
fn refuse_input() {
    let has_bytes = |()| ioctl_fionread(rustix::stdio::stdin()).is_ok_and(|count| count > 0);
    if remote::try_ask(MAIN, has_bytes, ()) == Some(true) {
        stop(format_args!(
            "found that a thread's child has read the standard input, which is on another machine. Start that child in \
             main, or give it </dev/null"
        ));
    }
    let may_get_more = |()| {
        let input = rustix::stdio::stdin();
        let mut ready = [rustix::event::PollFd::new(&input, rustix::event::PollFlags::IN)];
        rustix::event::poll(&mut ready, Some(&Default::default())) == Ok(0)
    };
    if remote::try_ask(MAIN, may_get_more, ()) == Some(true) {
        runtime::warn(format_args!(
            "a thread's child has found the standard input empty, since that is on another machine; start it in main"
        ));
    }
}

fn are_any_outputs() -> bool {
    HAS_ANY.get() && STAND_INS.with(|all| all.iter().any(|it| matches!(it.role, Role::Output(..))))
}

/// To be called as this thread ends.
pub fn before_leaving() {
    attend_to(me());
    if are_any_outputs() {
        remote::try_ask(MAIN, |own: Option<Peer>| ENDED.with(|all| all.extend(own)), remote::locate(me()));
    }
}

/// And by its process afterwards. It returns when no child can write to the output any more.
pub fn after_leaving() {
    const POLL: Duration = Duration::from_millis(20);
    while are_any_outputs() {
        runtime::Deadline::after(POLL).sleep();
        CARRYING.with(|()| attend_to(me()));
    }
}

/// To be called by each thread as the program ends.
pub fn before_end() {
    attend_to(me());
    let mut is_outlasted = are_any_outputs();
    for Peer { worker: thread, node } in ENDED.with(std::mem::take) {
        // This thread may be unable to make a call.
        remote::suppose_at(thread, node);
        let settle = move || remote::try_ask(thread, |()| CARRYING.with(|()| are_any_outputs()), ());
        attend_to(thread);
        is_outlasted |= runtime::on_private_stack(settle) == Some(true);
    }
    if is_outlasted {
        runtime::warn(format_args!(
            "a child outlasts the program, on another machine than its redirected output, so what it still writes \
             there may be lost; start it in main"
        ));
    }
}

/// Whether another thread that waits for one of this process's children may yet ask.
pub fn are_any_used() -> bool {
    let is_used = |it: &StandIn| fstat(&it.file).is_ok_and(|status| status.st_size as u64 > it.carried);
    STAND_INS.with(|all| all.iter().any(is_used))
}
