//! How a node gets the attention of a worker whose program is running.
//!
//! Why it is safe. By the time that `tgkill` returns, the kernel has interrupted the core that the thread runs on. So the
//! thread's handler runs before its program can see anything that the node does afterwards. No signal is sent while one
//! is pending, so a thread that sleeps through many interrupts has only one to handle.
//!
//! The other threads of a rank run on. So its node waits until a *stand-in* has given up the stale pages for them.

use crate::futex::{Event, Ticket};
use rustix::thread::futex;
use std::sync::atomic::{AtomicI32, AtomicU32, Ordering::SeqCst};

/// glibc keeps this signal for `pthread_cancel`, so no program can block, await or handle it.
pub const INTERRUPT_SIGNAL: i32 = 32;

const REMINDED: u32 = 1;
const PRESSED: u32 = 2;

/// Lies in a worker's line.
#[repr(C)]
pub struct Interrupt {
    /// The process and the thread that take the signal, once one does.
    process: AtomicI32,
    thread: AtomicI32,
    is_pending: AtomicU32,
    is_held: AtomicU32,
    is_reminded: AtomicU32,
    /// Woken by each interrupt, also while an earlier one is pending.
    sent: Event,
    has_stand_in: AtomicU32,
    /// The number of the latest interrupt, and of the latest that the stand-in has served. They wrap round.
    latest: AtomicU32,
    served: AtomicU32,
}

impl Interrupt {
    /// For the worker: has the signal sent to the calling thread. It must then act as if one had come.
    pub fn accept(&self) {
        self.process.store(rustix::process::getpid().as_raw_pid(), SeqCst);
        self.thread.store(rustix::thread::gettid().as_raw_pid(), SeqCst);
    }

    /// For the worker: has it sent to the process's first thread instead. The caller must then act as if one had come.
    pub fn leave_to_first_thread(&self) {
        self.thread.store(rustix::process::getpid().as_raw_pid(), SeqCst);
    }

    /// For the worker: whether there has been an interrupt since it last asked.
    pub fn take(&self) -> bool {
        self.is_pending.swap(0, SeqCst) != 0
    }

    /// For another of its threads: the right to sleep until the next interrupt.
    pub fn ticket(&self) -> Ticket<'_> {
        self.sent.ticket()
    }

    /// For the worker: says whether it has such a thread.
    pub fn set_stand_in(&self, has_one: bool) -> bool {
        self.has_stand_in.swap(has_one.into(), SeqCst) != 0
    }

    /// The number of the latest interrupt.
    pub fn latest(&self) -> u32 {
        self.latest.load(SeqCst)
    }

    pub(super) fn note_served(&self, number: u32) {
        self.served.store(number, SeqCst);
    }

    /// For the node: whether a stand-in has yet to serve the interrupt with this number.
    pub(super) fn is_owed(&self, number: u32) -> bool {
        self.has_stand_in.load(SeqCst) != 0 && (number.wrapping_sub(self.served.load(SeqCst)) as i32) > 0
    }

    /// Whether the thread that takes the signal has yet to.
    pub fn is_pending(&self) -> bool {
        self.is_pending.load(SeqCst) != 0
    }

    /// For the worker: sends the signal of a pending interrupt once more. Unlike libc's, it does not come by `tgkill`.
    pub fn signal_again(&self) {
        // SAFETY: all zeroes is valid information.
        let mut info: libc::siginfo_t = unsafe { std::mem::zeroed() };
        (info.si_signo, info.si_code) = (INTERRUPT_SIGNAL, libc::SI_QUEUE);
        let (thread, process) = (self.thread.load(SeqCst), self.process.load(SeqCst));
        if self.is_pending() {
            // SAFETY: the information is whole. It fails only if the thread has ended.
            unsafe { libc::syscall(libc::SYS_rt_tgsigqueueinfo, process, thread, INTERRUPT_SIGNAL, &info) };
        }
    }

    /// For the worker: sleeps for as long as it is to stand still. It must give up its stale pages afterwards. Gives false sooner if it
    /// [is pressed](Self::is_pressed).
    pub fn await_leave(&self) -> bool {
        while self.is_held.load(SeqCst) != 0 {
            if self.is_pressed() {
                return false;
            }
            // A reminder that comes just now is repeated.
            Ticket::on(&self.is_held, 1).wait(None);
        }
        true
    }

    /// For another of its threads: sleeps for as long, and gives the number of the latest interrupt.
    pub fn await_end_of_hold(&self) -> u32 {
        loop {
            let (ticket, number) = (self.ticket(), self.latest());
            if self.is_held.load(SeqCst) == 0 {
                return number;
            }
            ticket.wait(None);
        }
    }

    /// For the worker: whether another stands still until it has ceded its pages.
    pub fn is_pressed(&self) -> bool {
        self.is_reminded.load(SeqCst) & PRESSED != 0
    }

    /// For the worker: whether another waits for a page that it has exclusively.
    pub fn is_reminded(&self) -> bool {
        self.is_reminded.load(SeqCst) != 0
    }

    /// For the worker, which has ceded those pages.
    pub fn forget_reminder(&self) {
        self.is_reminded.store(0, SeqCst);
    }

    pub(super) fn remind(&self, is_urgent: bool) {
        self.is_reminded.fetch_or(if is_urgent { PRESSED } else { REMINDED }, SeqCst);
        self.signal();
        if is_urgent {
            self.wake();
        }
    }

    fn wake(&self) {
        futex::wake(&self.is_held, futex::Flags::empty(), 1).expect("the word is mapped");
    }

    /// For the node.
    pub(super) fn send(&self, is_held: bool) {
        let was_held = self.is_held.swap(is_held.into(), SeqCst) != 0;
        self.latest.fetch_add(1, SeqCst);
        self.signal();
        self.sent.wake();
        if was_held && !is_held {
            self.wake();
        }
    }

    fn signal(&self) {
        if self.is_pending.swap(1, SeqCst) == 0 {
            let (thread, process) = (self.thread.load(SeqCst), self.process.load(SeqCst));
            // SAFETY: it takes no pointer. It fails unless the two numbers belong together, so scribbles harm nobody.
            unsafe { libc::syscall(libc::SYS_tgkill, process, thread, INTERRUPT_SIGNAL) };
        }
    }
}
