//! Whether this thread is running the runtime's code or the program's, and the signals that wait meanwhile.

use super::mask::{SIGNALS, change_mask};
use libc::{c_int, c_void, siginfo_t};
use std::cell::Cell;
use std::sync::atomic::{Ordering::SeqCst, compiler_fence};
use std::thread::LocalKey;

/// Whether a thread's stores are [exempt](super::exempt).
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Exemption {
    None,
    Runtime,
    /// It runs a handler, or has jumped out of one.
    Handler {
        asks_for_pages: bool,
    },
}

impl Exemption {
    pub fn covers_stores(self) -> bool {
        !matches!(self, Self::None | Self::Handler { asks_for_pages: true })
    }
}

thread_local! {
    pub(super) static EXEMPTION: Cell<Exemption> = const { Cell::new(Exemption::None) };
    /// Whether this thread takes the worker's interrupts. No other could be reminded to cede a page.
    pub(super) static IS_INTERRUPTIBLE: Cell<bool> = const { Cell::new(false) };
    /// How many calls have been interrupted by the [handlers](super::handlers) that it is in.
    pub(super) static BENEATH_HANDLER: Cell<u32> = const { Cell::new(0) };
    static INSIDE: Cell<bool> = const { Cell::new(false) };
    static HOLDS_HANDLERS: Cell<bool> = const { Cell::new(false) };
    /// A bit for each signal that came while either was so, and is blocked until neither is.
    static DEFERRED: Cell<u64> = const { Cell::new(0) };
    static PUTS_OFF: Cell<bool> = const { Cell::new(false) };
    static MAY_BE_RELOCATING: Cell<bool> = const { Cell::new(false) };
    /// The same for the signals that came while either of those was so.
    static PUT_OFF: Cell<u64> = const { Cell::new(0) };
    /// What is to be told that it has entered the runtime, and that it is about to leave, while it is [loading](super::loading) a library.
    pub(super) static ON_CROSSING: Cell<Option<fn(bool)>> = const { Cell::new(None) };
    /// What is to serve an [interrupt](super::interrupts) that has come.
    pub(super) static INTERRUPT: Cell<Option<fn()>> = const { Cell::new(None) };
}

/// Whether this thread is inside the runtime. If so, what it asks of libc must go to libc's own functions.
pub fn inside() -> bool {
    INSIDE.get()
}

/// Differs between any two living threads.
pub(super) fn thread_tag() -> usize {
    INSIDE.with(|it| it.as_ptr().addr())
}

/// Runs `work` [`inside`] the runtime: the program's signal handlers wait until it ends, and `errno` is kept.
///
/// If `work` holds a lock that the runtime needs too, such as its allocator's, it must not fault.
pub fn privately<T>(work: impl FnOnce() -> T) -> T {
    if inside() {
        return work();
    }
    // SAFETY: libc gives every thread an `errno` that lasts as long as the thread.
    let errno = unsafe { Cell::from_mut(&mut *libc::__errno_location()) };
    let kept = errno.get();
    set_inside(true);
    ON_CROSSING.get().inspect(|tell| tell(true));
    let result = work();
    ON_CROSSING.get().inspect(|tell| tell(false));
    set_inside(false);
    serve_interrupts();
    deliver_deferred();
    errno.set(kept);
    result
}

/// The same with signals blocked, between two of the program's instructions. It serves nothing that has been put off.
pub(super) fn unnoticed<T>(work: impl FnOnce() -> T) -> T {
    // SAFETY: as above.
    let errno = unsafe { Cell::from_mut(&mut *libc::__errno_location()) };
    let (kept, was_inside) = (errno.get(), inside());
    set_inside(true);
    let result = work();
    set_inside(was_inside);
    errno.set(kept);
    result
}

/// Runs `work`, which may make calls and touch shared memory, as one step: the program's signal handlers wait until
/// it ends. So that they do not wait for long, a signal soon ends a `Call::Wait`, as if its time were up.
pub fn holding_handlers<T>(work: impl FnOnce() -> T) -> T {
    let was = HOLDS_HANDLERS.replace(true);
    compiler_fence(SeqCst);
    let result = work();
    compiler_fence(SeqCst);
    HOLDS_HANDLERS.set(was);
    compiler_fence(SeqCst);
    deliver_deferred();
    result
}

/// Runs a handler of the runtime's own. The signals that were deferred before it are left to the code that it has interrupted, since its
/// return would block them again for good.
pub fn leaving_deferred(handler: impl FnOnce()) {
    let was = HOLDS_HANDLERS.replace(HOLDS_HANDLERS.get() || DEFERRED.get() != 0);
    compiler_fence(SeqCst);
    handler();
    compiler_fence(SeqCst);
    HOLDS_HANDLERS.set(was);
}

/// Runs `work` with the program's handlers put off, or with that ended. Unlike [`holding_handlers`], this hastens no call, and lets a
/// signal end the process.
pub(super) fn putting_off<T>(puts_off: bool, work: impl FnOnce() -> T) -> T {
    let was = set_puts_off(puts_off);
    let result = work();
    set_puts_off(was);
    result
}

fn set_puts_off(puts_off: bool) -> bool {
    set_reason(&PUTS_OFF, puts_off)
}

/// Says whether the loader may have files half relocated, for which handlers are put off too. Gives what was said before.
pub(super) fn set_relocating(may_be: bool) -> bool {
    set_reason(&MAY_BE_RELOCATING, may_be)
}

fn set_reason(reason: &'static LocalKey<Cell<bool>>, holds: bool) -> bool {
    compiler_fence(SeqCst);
    let was = reason.replace(holds);
    compiler_fence(SeqCst);
    if !puts_off_handlers() && PUT_OFF.get() != 0 {
        privately(|| DEFERRED.set(DEFERRED.get() | PUT_OFF.take()));
    }
    was
}

pub(super) fn puts_off_handlers() -> bool {
    PUTS_OFF.get() || MAY_BE_RELOCATING.get()
}

/// Has [`ON_CROSSING`] take all of `work` for one stay in the runtime. That must run none of the program's code, and touch no region.
pub(super) fn as_one_stay(work: impl FnOnce()) {
    let Some(tell) = ON_CROSSING.get() else { return work() };
    privately(|| ON_CROSSING.set(None));
    work();
    privately(|| ON_CROSSING.set(Some(tell)));
}

/// To be called whenever the thread may have left the runtime.
pub(super) fn serve_interrupts() {
    compiler_fence(SeqCst);
    if let Some(serve) = INTERRUPT.get() {
        serve();
    }
}

/// Whether a store that faults now need not have its page.
pub(super) fn is_store_exempt() -> bool {
    EXEMPTION.get().covers_stores() || !IS_INTERRUPTIBLE.get()
}

/// Whether this is anything but the program's thread, outside its handlers.
pub(super) fn is_exempt() -> bool {
    EXEMPTION.get() != Exemption::None || !IS_INTERRUPTIBLE.get()
}

pub(super) fn holds_handlers() -> bool {
    HOLDS_HANDLERS.get()
}

/// The signals whose handlers are waiting to run.
pub fn deferred() -> impl Iterator<Item = c_int> {
    let deferred = DEFERRED.get();
    (1..SIGNALS as c_int).filter(move |signal| deferred >> (signal - 1) & 1 == 1)
}

fn set_inside(inside: bool) {
    compiler_fence(SeqCst);
    INSIDE.set(inside);
    compiler_fence(SeqCst);
}

/// Makes the signal pending again, and has it stay blocked when the relay returns.
pub(super) fn defer(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    DEFERRED.set(DEFERRED.get() | 1 << (signal - 1));
    send_again(signal, info, context);
}

/// The same, for as long as handlers are [put off](putting_off).
pub(super) fn put_off(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    PUT_OFF.set(PUT_OFF.get() | 1 << (signal - 1));
    send_again(signal, info, context);
}

fn send_again(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    change_mask(libc::SIG_BLOCK, [signal]);
    // SAFETY: both pointers are the kernel's, for this delivery.
    unsafe {
        libc::sigaddset(&mut (*context.cast::<libc::ucontext_t>()).uc_sigmask, signal);
        libc::syscall(
            libc::SYS_rt_tgsigqueueinfo,
            rustix::process::getpid().as_raw_pid(),
            rustix::thread::gettid().as_raw_pid(),
            signal,
            info,
        );
    }
}

fn deliver_deferred() {
    if DEFERRED.get() != 0 && !inside() && !holds_handlers() {
        let signals = deferred();
        DEFERRED.set(0);
        change_mask(libc::SIG_UNBLOCK, signals);
    }
}
