//! A handler with `SA_ONSTACK` runs on the alternate stack that the program has given its thread.
//!
//! The kernel never has that stack, which may have no room for the frames of faults and traps, or be shared memory. It puts each
//! signal's frame on the runtime's stack, and only the program's function is called on the program's.
//!
//! Why it is safe. The kernel begins at the top of its stack whenever the thread is elsewhere. So for as long as such a handler
//! runs, the kernel has only a *spare* part of the runtime's stack, in which no frame lives. The runtime's own work for that handler
//! is done there too. A nested handler begins below the place where the thread [left](left_at) the program's stack.

use libc::{SS_DISABLE, SS_ONSTACK, c_int, stack_t, ucontext_t};
use lockclock_sys::stack::{self, Stack};
use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::{Ordering::SeqCst, compiler_fence};

/// The thread has no alternate stack while a handler runs on this one.
const SS_AUTODISARM: c_int = 1 << 31;
/// What a function may use below its stack pointer.
const RED_ZONE: usize = 128;
/// Room for the frames that it takes to change stacks.
const SWITCH_BYTES: usize = 1024;
/// With less left of the program's stack, a nested handler stays on the runtime's. Natively its signal's frame would hardly fit.
const LEAST_REST: usize = 4096;
const DISABLED: stack_t = stack_t { ss_sp: std::ptr::null_mut(), ss_flags: SS_DISABLE, ss_size: 0 };

/// The addresses of a stack.
#[derive(Clone, Copy)]
struct Extent {
    bottom: usize,
    top: usize,
}

impl Extent {
    fn of(stack: stack_t) -> Self {
        let bottom = stack.ss_sp.expose_provenance();
        Self { bottom, top: bottom.saturating_add(stack.ss_size) }
    }

    /// The top counts: the first push on a shared stack may fault.
    fn has(self, pointer: usize) -> bool {
        self.bottom < pointer && pointer <= self.top
    }

    fn range(self) -> Range<usize> {
        self.bottom..self.top
    }
}

/// A handler's stay on the program's stack.
#[derive(Clone, Copy)]
struct Stay {
    programs: Extent,
    spare: Extent,
}

thread_local! {
    /// The alternate stack that the program believes this thread has, if it really has the runtime's.
    static PROGRAMS: Cell<Option<stack_t>> = const { Cell::new(None) };
    static OWN: Cell<Extent> = const { Cell::new(Extent { bottom: 0, top: 0 }) };
    /// The innermost. It outlasts a handler that is left by a jump, until the thread is [found elsewhere](left_at).
    static STAY: Cell<Option<Stay>> = const { Cell::new(None) };
    /// The thread's last stack pointer on the program's stack, while it is on the runtime's.
    static LEFT_AT: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Notes that the kernel is given `own` for this thread, in the place of the program's.
pub(super) fn note_replaced(programs: stack_t, own: Stack) {
    PROGRAMS.set(Some(stack_t { ss_flags: programs.ss_flags & !SS_ONSTACK, ..programs }));
    OWN.set(Extent { bottom: own.bottom().addr(), top: own.bottom().addr() + Stack::BYTES });
}

/// Whether that has happened.
pub(crate) fn is_replaced() -> bool {
    OWN.get().top != 0
}

/// Whether this thread's handlers have their frames there.
pub fn is_on_handlers_stack(pointer: usize) -> bool {
    OWN.get().has(pointer) || stay_at(pointer).is_some()
}

fn stay_at(pointer: usize) -> Option<Stay> {
    STAY.get().filter(|stay| stay.programs.has(pointer))
}

/// Whether the caller is on the program's alternate stack.
pub(crate) fn is_on_programs_stack() -> bool {
    stay_at(stack::pointer()).is_some()
}

/// The part of the runtime's stack that is free, if the caller is on the program's.
pub(super) fn spare() -> Option<Range<usize>> {
    stay_at(stack::pointer()).map(|stay| stay.spare.range())
}

/// Runs `work` there.
///
/// # Safety
/// No frame may live there, and it must be the kernel's stack for signals.
#[inline(never)]
pub(super) unsafe fn run_on_spare<T>(spare: Range<usize>, work: impl FnOnce() -> T) -> T {
    let lowest = stack::pointer() - SWITCH_BYTES - 2 * (size_of_val(&work) + size_of::<T>());
    // SAFETY: a signal that uses it is over before the thread moves there, or else finds the thread on it.
    with_left_at(Some(lowest), || unsafe { stack::run_within(spare, work) })
}

/// `sigaltstack` for a thread whose stack [is replaced](is_replaced): gives the old one, or the error.
pub(crate) fn exchange(new: Option<stack_t>) -> Result<stack_t, c_int> {
    let mut old = PROGRAMS.get().unwrap_or(DISABLED);
    let is_on_it = old.ss_flags & SS_AUTODISARM == 0 && Extent::of(old).has(stack::pointer());
    old.ss_flags |= if is_on_it { SS_ONSTACK } else { 0 };
    let Some(new) = new else { return Ok(old) };
    PROGRAMS.set(Some(match new.ss_flags & !SS_AUTODISARM {
        _ if is_on_it => return Err(libc::EPERM),
        SS_DISABLE => DISABLED,
        0 | SS_ONSTACK if new.ss_size < libc::MINSIGSTKSZ => return Err(libc::ENOMEM),
        0 | SS_ONSTACK => stack_t { ss_flags: new.ss_flags & SS_AUTODISARM, ..new },
        _ => return Err(libc::EINVAL),
    }));
    if !is_on_handlers_stack(stack::pointer()) {
        STAY.set(None);
    }
    Ok(old)
}

/// Runs `work` of the runtime's, for a thread that has come to the runtime's stack from this stack pointer.
pub fn left_at<T>(pointer: usize, work: impl FnOnce() -> T) -> T {
    if !is_on_handlers_stack(pointer) {
        STAY.set(None);
        LEFT_AT.set(None);
    }
    if stay_at(pointer).is_some() { with_left_at(Some(pointer), work) } else { work() }
}

/// Runs `work` on the runtime's stack, for a signal whose frame the kernel has put on the program's.
///
/// # Safety
/// Nothing may be running on that stack.
pub(super) unsafe fn move_to(own: Stack, work: impl FnOnce()) {
    // SAFETY: the caller's promise.
    unsafe { run_on_spare(own.bottom().addr()..own.bottom().addr() + Stack::BYTES, work) }
}

fn with_left_at<T>(pointer: Option<usize>, work: impl FnOnce() -> T) -> T {
    let outer = LEFT_AT.replace(pointer);
    compiler_fence(SeqCst);
    let result = work();
    compiler_fence(SeqCst);
    LEFT_AT.set(outer);
    result
}

/// The part of the program's stack on which a handler can begin, if there is one.
fn room(programs: stack_t, context: &ucontext_t) -> Option<Extent> {
    let whole = Extent::of(programs);
    let has_frames = whole.has(std::ptr::from_ref(context).addr())
        || STAY
            .get()
            .is_some_and(|stay| stay.programs.bottom < whole.top && whole.bottom < stay.programs.top);
    if !has_frames {
        return Some(whole).filter(|_| programs.ss_flags & SS_DISABLE == 0);
    }
    let top = LEFT_AT.get().filter(|&it| whole.has(it))? - RED_ZONE;
    Some(Extent { top, ..whole }).filter(|it| it.bottom + LEAST_REST <= it.top)
}

/// The larger part of the runtime's stack that has no frames. Outside a stay, all frames are in the kernel's part, which
/// is not the whole if a handler has been left by a jump.
fn find_spare(kernels: Extent) -> Extent {
    let below = Extent { top: stack::pointer() - 4 * SWITCH_BYTES, ..kernels };
    let own = OWN.get();
    let all_below = Extent { bottom: own.bottom, ..below };
    let above = Extent { bottom: kernels.top, ..own };
    match STAY.get().is_none() {
        true if above.range().len() > all_below.range().len() => above,
        true => all_below,
        false => below,
    }
}

/// Runs the handler of the signal that has this context, on the program's stack if it `asks` for that and there is one.
///
/// # Safety
/// The context must be that of the signal which the caller is handling.
pub(super) unsafe fn run(asks: bool, context: *mut ucontext_t, handler: impl FnOnce()) {
    let programs = PROGRAMS.get().filter(|_| asks && OWN.get().has(stack::pointer()));
    // SAFETY: the caller's promise.
    let Some((programs, room)) = programs.and_then(|it| Some((it, room(it, unsafe { &*context })?))) else {
        return handler();
    };
    // SAFETY: likewise.
    let kernels = Extent::of(unsafe { (*context).uc_stack });
    let stay = Stay { programs: Extent::of(programs), spare: find_spare(kernels) };
    let disarms = programs.ss_flags & SS_AUTODISARM != 0;
    if disarms {
        PROGRAMS.set(Some(DISABLED));
    }
    with_left_at(Some(room.top - SWITCH_BYTES), || {
        let outer = enter(stay.spare, Some(stay));
        // SAFETY: the program has set that memory aside for this, and no frame lives in this part.
        unsafe { stack::run_within(room.range(), || with_left_at(None, handler)) };
        enter(kernels, outer);
    });
    if disarms {
        PROGRAMS.set(Some(programs));
    }
}

/// Gives the kernel a stack, and notes the stay that goes with it, in one step. Gives the one before.
fn enter(kernels: Extent, stay: Option<Stay>) -> Option<Stay> {
    let stack = stack_t { ss_sp: kernels.bottom as _, ss_flags: 0, ss_size: kernels.top - kernels.bottom };
    // SAFETY: it is a part of the runtime's stack, and either has no frames, or the caller is on it.
    stack::without_signals(|| unsafe {
        stack::give_kernel(&stack);
        STAY.replace(stay)
    })
}
