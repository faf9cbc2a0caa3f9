//! In a job that has named no mode, the spool is only ever appended to, wherever the machine has the output's own file.
//!
//! For anything else the warden *lends* that file: for a seek, a cut, a lock, an opening by name, and a child. It first shows all that
//! is held, and the job gives up going back. So none of the spool's limits can stop it. The next checkpoint ends the loan.
//! A call that only asks for the offset or the length needs none. The warden measures the file, and adds what is held.
//!
//! Why it is safe. The loan has the offset of the command's own descriptor, so what is shown later goes where the program has left off.
//! No checkpoint is taken while anything else can reach the file: a child, another opening of it, or a lock.

use super::{TURNS, is_spools};
use crate::base::context::{Flag, ProcessWide, is_rank};
use crate::base::system_call::{Emulated, SystemCall, borrow};
use crate::restart::{self, files, inherited};
use lockclock::runtime;
use lockclock_sys::descriptor::{FIRST_PRIVATE, is_runtimes};
use lockclock_sys::warden::Extent;
use rustix::fs::fstat;
use rustix::io::{Errno, FdFlags, fcntl_dupfd_cloexec, fcntl_getfd};
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};

/// What this process has, while it has a loan.
struct Loan {
    spool: OwnedFd,
    file: OwnedFd,
}

static LOAN: ProcessWide<Option<Loan>> = ProcessWide::new(None);
/// Whether the warden has no such file to lend, and whether it has ever lent it, so that the spool's length is out of date.
static IS_REFUSED: Flag = Flag::new();
static HAS_BORROWED: Flag = Flag::new();
/// Whether the program has done to the file what a checkpoint would undo.
static IS_FOR_GOOD: Flag = Flag::new();

/// Whether this process may have use for a loan.
pub(super) fn is_possible() -> bool {
    restart::is_active() && !is_rank() && !IS_REFUSED.get()
}

/// For a call on one of this process's descriptors that could have another outcome on the spool than on the file. If it only looks, it
/// is answered, by way of `make` or not. Otherwise the file is borrowed for it.
pub(super) fn before(call: SystemCall, make: fn(SystemCall) -> Result<usize, Errno>) -> Emulated {
    use libc::*;
    if !concerns(call) || !is_spools(borrow(call.arguments[0] as RawFd)) {
        return None;
    }
    match call.number {
        SYS_fstat | SYS_newfstatat | SYS_statx => {
            let Extent { length, .. } = measure()?;
            // SAFETY: it has succeeded.
            return Some(make(call).inspect(|_| unsafe { files::change_length(call, |_| length) }));
        }
        SYS_lseek => {
            let Extent { offset, length } = measure()?;
            let start = [(SEEK_SET, 0), (SEEK_CUR, offset), (SEEK_END, length)];
            let start = start.into_iter().find(|it| it.0 == call.arguments[2] as c_int);
            if start.and_then(|it| it.1.checked_add_signed(call.arguments[1] as i64)) == Some(offset) {
                return Some(Ok(offset as usize));
            }
        }
        _ => {}
    }
    take();
    None
}

/// False only if [`before`] would do nothing.
pub(super) fn concerns(call: SystemCall) -> bool {
    use libc::*;
    is_possible()
        && match call.number {
            SYS_lseek | SYS_pwrite64 | SYS_pwritev | SYS_pwritev2 | SYS_ftruncate | SYS_fallocate => true,
            SYS_fstat => HAS_BORROWED.get(),
            SYS_newfstatat | SYS_statx => HAS_BORROWED.get() && call.text(1).is_none_or(|it| it.is_empty()),
            _ => false,
        }
}

fn measure() -> Option<Extent> {
    let extent = runtime::on_private_stack(|| runtime::privately(files::measure_output));
    IS_REFUSED.set(extent.is_none());
    extent
}

/// Puts the file in the place of each of the program's descriptors of the spool, if it can be had.
pub(super) fn take() {
    if is_possible() {
        runtime::on_private_stack(|| runtime::privately(|| files::with_output_file(spools_number, exchange)));
    }
}

/// The same, if this descriptor is one.
pub(super) fn take_for(descriptor: RawFd) {
    if is_spools(borrow(descriptor)) {
        take();
    }
}

/// The same for a lock, which the closing of any descriptor of the file may give up.
pub(super) fn take_for_lock(descriptor: RawFd) {
    take_for(descriptor);
    let is_lent = move |loan: &mut Option<Loan>| {
        loan.as_ref().is_some_and(|it| identity_of(&it.file) == identity_of(borrow(descriptor)))
    };
    if runtime::on_private_stack(move || LOAN.with(is_lent)) {
        IS_FOR_GOOD.set(true);
    }
}

fn identity_of(file: impl AsFd) -> Result<inherited::Identity, Errno> {
    fstat(file).map(|it| inherited::identity(&it))
}

fn programs_numbers(identity: inherited::Identity) -> Vec<RawFd> {
    let all = inherited::open_files().into_iter().filter(|it| inherited::identity(&it.1) == identity);
    all.map(|it| it.0).filter(|&it| !is_runtimes(it)).collect()
}

fn spools_number() -> Option<RawFd> {
    let (_, identity) = inherited::streams().into_iter().find(|it| it.0 == libc::STDOUT_FILENO)?;
    programs_numbers(identity).into_iter().find(|&it| is_spools(borrow(it)))
}

fn exchange(number: RawFd, file: Option<OwnedFd>) {
    let Some(file) = file else { return IS_REFUSED.set(true) };
    let _turns = TURNS.each_ref().map(|it| it.lock().expect("never poisoned"));
    let lent = LOAN.with(|loan| {
        // Another of this process's threads may have been quicker.
        if loan.is_none() {
            let spool = fcntl_dupfd_cloexec(borrow(number), FIRST_PRIVATE)?;
            let file = fcntl_dupfd_cloexec(file, FIRST_PRIVATE)?;
            replace(&spool, &file)?;
            *loan = Some(Loan { spool, file });
            HAS_BORROWED.set(true);
        }
        Ok::<_, Errno>(())
    });
    lent.unwrap_or_else(|error| runtime::fatal(format_args!("cannot take over the output's file: {error}")));
}

fn replace(old: &OwnedFd, by: &OwnedFd) -> Result<(), Errno> {
    for number in programs_numbers(identity_of(old)?).into_iter().filter(|&it| it != old.as_raw_fd()) {
        let flags = if fcntl_getfd(borrow(number))?.contains(FdFlags::CLOEXEC) { libc::O_CLOEXEC } else { 0 };
        // SAFETY: it takes no pointer, and that number stays open.
        unsafe { SystemCall::new(libc::SYS_dup3, [by.as_raw_fd(), number, flags].map(|it| it as usize)) }
            .make_raw()?;
    }
    inherited::note_replaced(identity_of(old)?, identity_of(by)?);
    Ok(())
}

/// To be called as the worker prepares for a checkpoint. An error says what it has that cannot be saved.
pub fn give_back(share_offset: fn(RawFd, RawFd) -> bool) -> Result<(), String> {
    LOAN.with(|loan| {
        let Some(Loan { spool, file }) = loan else { return Ok(()) };
        let explain = |error| format!("cannot give its output's file back ({error})");
        let is_lent = |number| number == file.as_raw_fd() || share_offset(file.as_raw_fd(), number);
        if IS_FOR_GOOD.get()
            || !programs_numbers(identity_of(&*file).map_err(explain)?).into_iter().all(is_lent)
        {
            return Err("has locked its output's file, or has opened it again".to_owned());
        }
        replace(file, spool).map_err(explain)?;
        *loan = None;
        Ok(())
    })
}

/// To be called when the worker has been brought back, perhaps on another machine.
pub fn forget_refusal() {
    IS_REFUSED.set(false);
}
