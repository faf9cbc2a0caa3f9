//! A child of `fork` on its way to `exec`.
//!
//! It is no worker, and cannot fetch pages. So it closes all shared memory, and asks its parent for each page
//! that it touches. The parent does nothing else until the child has gone, and so gives it memory as of the `fork`.
//!
//! The child sends back the pages that it has changed, since some of its stores are its parent's too. After `vfork` all are, so
//! it also asks its parent for the blocks that it allocates: a pointer to one of its own would dangle there.

use super::inheritance::Inheritance;
use crate::base::actions::change_action;
use crate::base::context::IS_CHILD;
use crate::base::layout::VIEWS;
use crate::base::program::strings;
use crate::base::signature::Argument;
use crate::base::stop;
use crate::base::system_call::{Emulated, SystemCall};
use crate::heap::{self, malloc};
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
use std::collections::BTreeSet;
use std::mem::{ManuallyDrop, MaybeUninit};
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::OnceLock;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

/// More than any encoded [`Request`].
const REQUEST_BYTES: usize = 32;

/// As long as a job waits before it reports any other deadlock.
const LONGEST_SLEEP: Timespec = Timespec { tv_sec: 10, tv_nsec: 0 };

/// No real thread has so high a number.
const UNSTARTED_THREAD: libc::pid_t = 1 << 29;

/// What a child says to its parent, over a socket that keeps messages apart.
#[derive(Serialize, Deserialize)]
enum Request {
    /// Answered by the contents of the page at this address.
    Page(usize),
    /// It is about to pass this descriptor on, which must be its parent's.
    Descriptor(c_int),
    Exec,
    /// It has made a thread, which has not been started.
    Thread,
    /// Followed by the page at this address as it was, and as it is.
    Changed(usize),
    /// Answered by the address of a block of zeroes, or by 0.
    Allocate {
        size: usize,
        alignment: usize,
    },
    Free(usize),
    /// It has work of its own, and ends.
    Refused,
}

struct Child {
    parent: OwnedFd,
    shared: Vec<Range<usize>>,
    /// The inode of what it has for the descriptors of other threads that it may not use.
    stand_in: Option<u64>,
    latest: AtomicPtr<Twin>,
}

/// A page as the parent knows it. Each is a mapping of its own, since another thread may have had the allocator at the `fork`.
struct Twin {
    bytes: PageBytes,
    address: usize,
    earlier: *mut Twin,
}

/// A page that a child has stored to.
pub struct Change {
    pub address: usize,
    pub before: Box<PageBytes>,
    pub after: Box<PageBytes>,
}

/// What a child has done to memory.
#[derive(Default)]
pub struct Legacy {
    pub changes: Vec<Change>,
    /// The blocks that it has both allocated and freed. They must not be dealt again until the changes are made.
    pub freed: Vec<usize>,
}

static CHILD: OnceLock<Child> = OnceLock::new();

/// What a child is given by its parent.
pub struct Birth {
    pub parent: OwnedFd,
    /// All of that worker's shared memory.
    pub shared: Vec<Range<usize>>,
    /// Private pages whose changes are to be sent back too.
    pub frames: Range<usize>,
    pub inheritance: Option<Inheritance>,
}

/// Makes this process a worker's child.
pub fn begin(Birth { parent, shared, frames, inheritance }: Birth) {
    // Another thread may have had the allocator at the `fork`.
    let inheritance = ManuallyDrop::new(inheritance);
    let stand_in = inheritance.as_ref().inspect(|it| it.take_up()).and_then(|it| inode_of(it.unusable()?));
    let child = CHILD.get_or_init(|| Child { parent, shared, stand_in, latest: AtomicPtr::default() });
    IS_CHILD.set(true);
    change_action(libc::SIGSEGV, |action| action.handler = (on_fault as *const ()).addr());
    for range in &child.shared {
        // SAFETY: the child is on a private stack, and its handler brings back what it touches.
        let _ = unsafe {
            let flags = MapFlags::PRIVATE | MapFlags::NORESERVE | MapFlags::FIXED;
            mmap_anonymous(range.start as *mut c_void, range.len(), ProtFlags::empty(), flags)
        };
    }
    // SAFETY: they are mapped.
    if !frames.step_by(PAGE_SIZE).all(|page| child.keep_twin(unsafe { &*(page as *const PageBytes) })) {
        runtime::at_once(libc::EXIT_FAILURE);
    }
    dispatch::start().expect("it worked in the parent");
}

fn inode_of(descriptor: c_int) -> Option<u64> {
    status_of(descriptor).map(|status| status.st_ino)
}

/// Whether a read of it waits for nobody, as libc's of a locale or of the list of users. A stand-in has no name.
fn is_named_file(descriptor: c_int) -> bool {
    status_of(descriptor).is_some_and(|it| it.st_mode & libc::S_IFMT == libc::S_IFREG && it.st_nlink > 0)
}

fn status_of(descriptor: c_int) -> Option<libc::stat> {
    // It is made in a handler, on the program's stack. No page is ever taken from a child, so touching that is enough.
    let mut status = std::hint::black_box(MaybeUninit::<libc::stat>::zeroed());
    // SAFETY: there is room for the answer, and zeroes are a status.
    unsafe {
        let arguments = [descriptor as usize, std::hint::black_box(status.as_mut_ptr()).expose_provenance()];
        SystemCall::new(libc::SYS_fstat, arguments).make_raw().ok().map(|_| status.assume_init())
    }
}

/// For a child of `vfork`. What it has done so far is kept from its parent: a real one would not have run the handlers of `pthread_atfork`.
pub fn share_parents_memory() {
    if let Some(child) = CHILD.get() {
        child.update_twins(|_| (), |_| ());
        malloc::LENDER.get_or_init(|| child);
    }
}

/// Answers a child until it has called `exec`, and stops the job if it goes elsewhere.
pub fn serve(child: &OwnedFd, process: libc::pid_t) -> Legacy {
    let (mut message, mut tried_exec) = ([0; REQUEST_BYTES], false);
    let (mut legacy, mut lent) = (Legacy::default(), BTreeSet::new());
    let receive_page = || {
        let mut page = Box::new([0; PAGE_SIZE]);
        (retry_on_intr(|| rustix::io::read(child, &mut *page)) == Ok(PAGE_SIZE)).then_some(page)
    };
    let mut may_spin = false;
    while let Ok(length @ 1..) = await_request(child, process, may_spin, &mut message) {
        match postcard::from_bytes(&message[..length]).expect("the same library wrote it") {
            Request::Page(address) => {
                // SAFETY: the child asks only for shared pages, which can always be read.
                let page = unsafe { (address as *const PageBytes).read_volatile() };
                _ = retry_on_intr(|| send(child, &page, SendFlags::NOSIGNAL));
            }
            Request::Descriptor(number) => descriptors::refuse_others(number, "gave a child"),
            Request::Exec => tried_exec = true,
            Request::Thread => may_spin = true,
            Request::Changed(address) => {
                let pages = receive_page().zip(receive_page());
                legacy.changes.extend(pages.map(|(before, after)| Change { address, before, after }));
            }
            Request::Allocate { size, alignment } => {
                let block = heap::allocate(size, alignment, true);
                lent.extend(block);
                _ = retry_on_intr(|| send(child, &block.unwrap_or(0).to_ne_bytes(), SendFlags::NOSIGNAL));
            }
            // libc's own globals, which are not sent back, may still point to any other.
            Request::Free(block) => legacy.freed.extend(lent.take(&block)),
            Request::Refused => refuse_fork(),
        }
    }
    if !tried_exec {
        refuse_fork();
    }
    legacy
}

/// A child that sleeps for long, as in opening a named pipe or filling a pipe, may be waiting for its parent to return from `fork`.
/// So may one that has stopped. One that has made a thread `may_spin` for that.
fn await_request(
    child: &OwnedFd,
    process: libc::pid_t,
    may_spin: bool,
    message: &mut [u8],
) -> rustix::io::Result<usize> {
    let is_asleep = || {
        std::fs::read_to_string(format!("/proc/{process}/status"))
            .is_ok_and(|it| ["S", "T", "t"].iter().any(|state| it.contains(&format!("State:\t{state}"))))
    };
    while retry_on_intr(|| poll(&mut [PollFd::new(child, PollFlags::IN)], Some(&LONGEST_SLEEP)))? == 0 {
        if may_spin || is_asleep() {
            refuse_fork();
        }
    }
    retry_on_intr(|| rustix::io::read(child, &mut *message))
}

extern "C" fn on_fault(signal: c_int, info: &libc::siginfo_t, context: &mut libc::ucontext_t) {
    if info.si_code == libc::SI_KERNEL
        && (crate::atomics::serve(context) || crate::libraries::newer_python::serve(context))
    {
        return;
    }
    // SAFETY: the kernel passes an address with every fault.
    let address = unsafe { info.si_addr() }.addr();
    let is_jump = context.uc_mcontext.gregs[libc::REG_RIP as usize] as usize == address;
    if !crate::trust::serve(address, context)
        && !CHILD.get().filter(|child| child.is_shared(address)).is_some_and(|child| {
            if is_jump { crate::base::trampolines::step_over(context) } else { child.fetch(address) }
        })
    {
        change_action(signal, |action| action.handler = libc::SIG_DFL);
    }
}

impl malloc::Lender for Child {
    fn allocate(&self, size: usize, alignment: usize) -> Option<usize> {
        self.tell(Request::Allocate { size, alignment });
        // It may lie on the program's stack, whose page must be fetched first.
        let mut answer = [0; size_of::<usize>()];
        retry_on_intr(|| rustix::io::read(&self.parent, std::hint::black_box(&mut answer))).ok()?;
        let block = Some(usize::from_ne_bytes(answer)).filter(|&block| block != 0)?;
        // The parent has just cleared it, and some of its pages may have been fetched before.
        for twin in self.twins() {
            let [start, end] =
                [block, block + size].map(|edge| edge.saturating_sub(twin.address).min(PAGE_SIZE));
            twin.bytes[start..end].fill(0);
            // SAFETY: that page has been fetched, and those bytes are the block's.
            unsafe { ((twin.address + start) as *mut u8).write_bytes(0, end - start) };
        }
        Some(block)
    }

    fn free(&self, block: usize) {
        self.tell(Request::Free(block));
    }
}

impl Child {
    fn twins(&self) -> impl Iterator<Item = &'static mut Twin> {
        // SAFETY: twins are never unmapped, and the child has one thread.
        let follow = |link: *mut Twin| unsafe { link.as_mut() };
        std::iter::successors(follow(self.latest.load(Relaxed)), move |twin| follow(twin.earlier))
    }

    fn is_shared(&self, address: usize) -> bool {
        self.shared.iter().chain([&VIEWS]).any(|range| range.contains(&address))
    }

    fn is_stand_in(&self, descriptor: c_int) -> bool {
        self.stand_in.is_some() && inode_of(descriptor) == self.stand_in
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
            // Of a view that its parent has not mapped, it has not even the addresses.
            let flags = MapFlags::PRIVATE | MapFlags::FIXED_NOREPLACE;
            let is_view = !self.shared.iter().any(|range| range.contains(&address));
            if is_view && mmap_anonymous(page.cast(), PAGE_SIZE, ProtFlags::empty(), flags).is_err() {
                return false;
            }
            mprotect(page.cast(), PAGE_SIZE, MprotectFlags::READ | MprotectFlags::WRITE).is_ok() && {
                self.tell(Request::Page(page.addr()));
                retry_on_intr(|| rustix::io::read(&self.parent, &mut *page)) == Ok(PAGE_SIZE)
                    && self.keep_twin(&*page)
            }
        }
    }

    fn keep_twin(&self, page: &PageBytes) -> bool {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks a free address, and zeroes are a twin.
        let twin = unsafe {
            mmap_anonymous(std::ptr::null_mut(), size_of::<Twin>(), access, MapFlags::PRIVATE)
                .map(|place| &mut *place.cast::<Twin>())
        };
        let Ok(twin) = twin else { return false };
        twin.bytes.copy_from_slice(page);
        (twin.address, twin.earlier) = (page.as_ptr().addr(), self.latest.load(Relaxed));
        self.latest.store(twin, Relaxed);
        true
    }

    /// Brings each twin that differs from its page up to date, and hands it to `before` and `after` that.
    fn update_twins(&self, before: impl Fn(&Twin), after: impl Fn(&Twin)) {
        for twin in self.twins() {
            // SAFETY: it has been fetched.
            let page = unsafe { &*(twin.address as *const PageBytes) };
            if *page != twin.bytes {
                before(twin);
                twin.bytes.copy_from_slice(page);
                after(twin);
            }
        }
    }

    fn send_changes(&self) {
        // Only a parent that has gone does not take it.
        let send_twin =
            |twin: &Twin| _ = retry_on_intr(|| send(&self.parent, &twin.bytes, SendFlags::NOSIGNAL));
        let announce = |twin: &Twin| {
            self.tell(Request::Changed(twin.address));
            send_twin(twin);
        };
        self.update_twins(announce, send_twin);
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

    /// `clone`, for a thread that is never given a turn. Natively too the child may call `exec` before that, as it does when a library's
    /// fork handler has started a helper again. If it waits for the thread, the job stops.
    fn feign_thread(&self, call: SystemCall, flags: c_int) -> Result<usize, Errno> {
        /// The index of `parent_tid` among the words of `clone3`'s arguments.
        const PLACE_OF_NUMBER: usize = 3;
        // SAFETY: the call's pointers are good.
        unsafe {
            let place = match call.number {
                libc::SYS_clone3 => (call.arguments[0] as *const usize).add(PLACE_OF_NUMBER).read(),
                _ => call.arguments[2],
            };
            // A join would take a thread that has no number for one that has ended.
            if flags & libc::CLONE_PARENT_SETTID != 0 {
                (place as *mut libc::pid_t).write(UNSTARTED_THREAD);
            }
        }
        self.tell(Request::Thread);
        Ok(UNSTARTED_THREAD as usize)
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
    if let Some(flags) = call.clone_flags().filter(|flags| flags & CLONE_THREAD != 0) {
        return Some(child.feign_thread(call, flags));
    }
    match call.number {
        SYS_close if first == child.parent.as_raw_fd() => return Some(Ok(0)),
        SYS_rt_sigaction if first == SIGSEGV => return Some(Ok(0)),
        SYS_close_range => return Some(child.close_around(call)),
        SYS_dup2 | SYS_dup3 if !descriptors::is_open(first) || child.is_stand_in(first) => {
            child.tell(Request::Descriptor(first))
        }
        SYS_execve | SYS_execveat => {
            let lists = if call.number == SYS_execve { 1..3 } else { 2..4 };
            // SAFETY: the call's pointers are null or good. Measuring a string makes it present.
            let texts = call.arguments[lists].iter().flat_map(|&list| unsafe { strings(list as _) });
            texts.for_each(|text| _ = std::hint::black_box(text));
            child.send_changes();
            child.tell(Request::Exec);
        }
        SYS_exit | SYS_exit_group => child.send_changes(),
        SYS_futex if call.arguments[1] as c_int & FUTEX_CMD_MASK == FUTEX_WAKE => {}
        SYS_read if is_named_file(first) => {}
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
        "called fork without exec, or its child waited for something first, or used an unlinked semaphore. A child \
         process cannot share the program's memory; use a thread, or posix_spawn"
    ))
}
