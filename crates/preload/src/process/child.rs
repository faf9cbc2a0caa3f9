//! A child of `fork` on its way to `exec`.
//!
//! It is no worker, and cannot fetch pages. So it closes all shared memory, and asks its parent for each page
//! that it touches. The parent does nothing else until the child has gone, and so gives it memory as of the `fork`.

use crate::base::actions::change_action;
use crate::base::context::IS_CHILD;
use crate::base::program::strings;
use crate::base::signature::Argument;
use crate::base::stop;
use crate::base::system_call::{Emulated, SystemCall};
use crate::remote::descriptors;
use crate::trap::dispatch;
use libc::{c_int, c_void};
use lockclock::runtime;
use lockclock_memory::{PAGE_SIZE, PageBytes};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};
use rustix::net::{SendFlags, send};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::OnceLock;

/// More than any encoded [`Request`].
const REQUEST_BYTES: usize = 16;

/// As long as a job waits before it reports any other deadlock.
const LONGEST_SLEEP: Timespec = Timespec { tv_sec: 10, tv_nsec: 0 };

/// What a child says to its parent, over a socket that keeps messages apart.
#[derive(Serialize, Deserialize)]
enum Request {
    /// Answered by the contents of the page at this address.
    Page(usize),
    /// It is about to pass this descriptor on, which must be its parent's.
    Descriptor(c_int),
    Exec,
    /// It has work of its own, and ends.
    Refused,
}

struct Child {
    parent: OwnedFd,
    shared: Vec<Range<usize>>,
}

static CHILD: OnceLock<Child> = OnceLock::new();

/// Makes this process a worker's child. `shared` is all of that worker's shared memory.
pub fn begin(parent: OwnedFd, shared: Vec<Range<usize>>) {
    let child = CHILD.get_or_init(|| Child { parent, shared });
    IS_CHILD.set(true);
    change_action(libc::SIGSEGV, |action| action.handler = (on_fault as *const ()).addr());
    for range in &child.shared {
        // SAFETY: the child is on a private stack, and its handler brings back what it touches.
        let _ = unsafe {
            let flags = MapFlags::PRIVATE | MapFlags::NORESERVE | MapFlags::FIXED;
            mmap_anonymous(range.start as *mut c_void, range.len(), ProtFlags::empty(), flags)
        };
    }
    dispatch::start().expect("it worked in the parent");
}

/// Answers a child until it has called `exec`, and stops the job if it goes elsewhere.
pub fn serve(child: &OwnedFd, process: libc::pid_t) {
    let (mut message, mut tried_exec) = ([0; REQUEST_BYTES], false);
    while let Ok(length @ 1..) = await_request(child, process, &mut message) {
        match postcard::from_bytes(&message[..length]).expect("the same library wrote it") {
            Request::Page(address) => {
                // SAFETY: the child asks only for shared pages, which can always be read.
                let page = unsafe { (address as *const PageBytes).read_volatile() };
                _ = retry_on_intr(|| send(child, &page, SendFlags::NOSIGNAL));
            }
            Request::Descriptor(number) => descriptors::refuse_others(number, "gave a child"),
            Request::Exec => tried_exec = true,
            Request::Refused => refuse_fork(),
        }
    }
    if !tried_exec {
        refuse_fork();
    }
}

/// A child that sleeps for long, as in opening a named pipe or filling a pipe, may be waiting for its parent to return from `fork`.
fn await_request(child: &OwnedFd, process: libc::pid_t, message: &mut [u8]) -> rustix::io::Result<usize> {
    let is_asleep = || {
        std::fs::read_to_string(format!("/proc/{process}/status")).is_ok_and(|it| it.contains("State:\tS"))
    };
    while retry_on_intr(|| poll(&mut [PollFd::new(child, PollFlags::IN)], Some(&LONGEST_SLEEP)))? == 0 {
        if is_asleep() {
            refuse_fork();
        }
    }
    retry_on_intr(|| rustix::io::read(child, &mut *message))
}

extern "C" fn on_fault(signal: c_int, info: &libc::siginfo_t, context: &mut libc::ucontext_t) {
    if info.si_code == libc::SI_KERNEL && crate::atomics::serve(context) {
        return;
    }
    // SAFETY: the kernel passes an address with every fault.
    let address = unsafe { info.si_addr() }.addr();
    if !CHILD.get().is_some_and(|child| child.is_shared(address) && child.fetch(address)) {
        change_action(signal, |action| action.handler = libc::SIG_DFL);
    }
}

impl Child {
    fn is_shared(&self, address: usize) -> bool {
        self.shared.iter().any(|range| range.contains(&address))
    }

    fn tell(&self, request: Request) {
        let mut message = [0; REQUEST_BYTES];
        let message = postcard::to_slice(&request, &mut message).expect("there is room");
        _ = retry_on_intr(|| send(&self.parent, message, SendFlags::NOSIGNAL));
    }

    fn fetch(&self, address: usize) -> bool {
        let page = (address / PAGE_SIZE * PAGE_SIZE) as *mut PageBytes;
        // SAFETY: the page is the child's own copy of a shared one, and has not been used.
        unsafe {
            mprotect(page.cast(), PAGE_SIZE, MprotectFlags::READ | MprotectFlags::WRITE).is_ok() && {
                self.tell(Request::Page(page.addr()));
                retry_on_intr(|| rustix::io::read(&self.parent, &mut *page)) == Ok(PAGE_SIZE)
            }
        }
    }

    fn touch(&self, start: usize, length: usize) {
        let pages = (start / PAGE_SIZE * PAGE_SIZE..start.saturating_add(length)).step_by(PAGE_SIZE);
        // SAFETY: shared memory can always be read.
        let load = |page| _ = unsafe { (page as *const u8).read_volatile() };
        pages.take_while(|&page| self.is_shared(page)).for_each(load);
    }

    /// No page is ever taken from a child, so touching what a call points to is enough.
    fn touch_arguments(&self, call: SystemCall) {
        for (index, (argument, value)) in call.described().enumerate() {
            match argument {
                Argument::Number | Argument::Descriptor => {}
                Argument::Pointer(_) => {
                    call.places(index).for_each(|place| self.touch(place.as_ptr().addr(), place.len()))
                }
                _ => self.touch(value, libc::PATH_MAX as usize),
            }
        }
    }

    /// `close_range`, which must spare the socket to the parent.
    fn close_around(&self, call: SystemCall) -> Result<usize, Errno> {
        let ([first, last, ..], spared) =
            (call.arguments.map(|it| it as u32), self.parent.as_raw_fd() as u32);
        for (first, last) in [(first, last.min(spared - 1)), (first.max(spared + 1), last)] {
            if first <= last {
                // SAFETY: the program has asked for these to be closed.
                unsafe { call.with(0, first as usize).with(1, last as usize) }.make()?;
            }
        }
        Ok(0)
    }
}

/// Sees each system call of a child. One that waits, or has children itself, has work of its own.
pub fn watch(call: SystemCall) -> Emulated {
    use libc::*;
    let (child, first) = (CHILD.get()?, call.arguments[0] as c_int);
    match call.number {
        SYS_close if first == child.parent.as_raw_fd() => return Some(Ok(0)),
        SYS_rt_sigaction if first == SIGSEGV => return Some(Ok(0)),
        SYS_close_range => return Some(child.close_around(call)),
        SYS_dup2 | SYS_dup3 if !descriptors::is_open(first) => child.tell(Request::Descriptor(first)),
        SYS_execve | SYS_execveat => {
            let lists = if call.number == SYS_execve { 1..3 } else { 2..4 };
            // SAFETY: the call's pointers are null or good. Measuring a string makes it present.
            let texts = call.arguments[lists].iter().flat_map(|&list| unsafe { strings(list as _) });
            texts.for_each(|text| _ = std::hint::black_box(text));
            child.tell(Request::Exec);
        }
        SYS_read | SYS_clock_nanosleep | SYS_nanosleep | SYS_pause | SYS_rt_sigsuspend | SYS_wait4
        | SYS_poll | SYS_pselect6 | SYS_accept | SYS_recvfrom | SYS_futex | SYS_sched_yield | SYS_clone
        | SYS_clone3 | SYS_fork | SYS_vfork => {
            child.tell(Request::Refused);
            runtime::at_once(EXIT_FAILURE)
        }
        _ => {}
    }
    child.touch_arguments(call);
    None
}

/// Stops the job for a `fork` that is not followed by `exec`.
pub fn refuse_fork() -> ! {
    stop(format_args!(
        "called fork without exec, or its child waited for something first. A child process cannot share the \
         program's memory; use a thread, or posix_spawn"
    ))
}
