//! The program's signals, beside the runtime's.
//!
//! The kernel always sends `SIGSEGV` and `SIGBUS` to the runtime, which passes on the real ones; they are
//! never blocked. The program's other handlers are called through a relay, on the runtime's alternate stack
//! or [the one that they ask for](asked_stack), and never while the thread is inside the runtime.
//! The program sees the dispositions that it set.

use super::asked_stack::{self, is_on_handlers_stack, is_replaced};
use super::fatal::{FATAL_STATUS, at_once, fatal};
use super::fork_safe::ForkSafe;
use super::inside::{
    defer, holding_handlers, holds_handlers, inside, privately, put_off, puts_off_handlers, set_relocating,
};
use super::mask::{FAULTS, SIGNALS, change_mask, real_sigmask};
use super::state::{is_child_of_vfork, joined, on_private_stack, runtime};
use super::{alarm, exempt, overruns, pause, prologue, readiness, user_signals};
use crate::{Heap, next};
use libc::{SIG_DFL, SIG_IGN, c_int, c_void, sigaction, siginfo_t, stack_t};
use lockclock_sys::signal_board::Step;
use lockclock_sys::stack::{self, Stack};
use lockclock_sys::user_signal;
use lockclock_sys::warden::PAUSE_SIGNAL;
use std::cell::Cell;
use std::io;
use std::mem::{transmute, zeroed};
use std::ptr::null;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64, compiler_fence};
use std::sync::{Mutex, OnceLock};

type Handler = extern "C" fn(c_int, *mut siginfo_t, *mut c_void);
/// Gives false if the signal is the program's.
type Taker = fn(&siginfo_t) -> bool;
/// Runs one of the program's handlers.
type Runner = fn(&dyn Fn());
/// What runs before a signal ends the process, and for which signals beside faults and crashes.
type LastWords = (fn(), &'static [c_int]);

// SAFETY: all zeroes is the default disposition.
const DEFAULT: sigaction = unsafe { zeroed() };
/// What the program asked for.
static ACTIONS: ForkSafe<[sigaction; SIGNALS]> = ForkSafe::new([DEFAULT; SIGNALS]);
/// Whether each of those is the default. A handler that another may interrupt must not hold their lock.
static IS_DEFAULT: [AtomicBool; SIGNALS] = [const { AtomicBool::new(true) }; _];
/// What the kernel is to call for faults, whatever the program asks for.
static ON_FAULT: OnceLock<Handler> = OnceLock::new();
/// Sees each SIGTERM that the program would handle, and tells whether it has taken it instead.
static DIVERSION: OnceLock<fn(&siginfo_t) -> bool> = OnceLock::new();
/// Whether the program handles that without `SA_RESTART`.
static INTERRUPTS_CALLS: AtomicBool = AtomicBool::new(false);
/// What it has asked to be blocked meanwhile.
static DIVERTEDS_MASK: AtomicU64 = AtomicU64::new(0);
/// A signal that the runtime sends too, and what takes it first.
static RESERVED: OnceLock<(c_int, Taker)> = OnceLock::new();
static RUNNER: OnceLock<Runner> = OnceLock::new();
/// What tidies up once a thread is found to have jumped out of those.
static AFTER_JUMP: OnceLock<fn()> = OnceLock::new();
/// A bit for each signal whose handler has begun lately.
static HANDLED: AtomicU64 = AtomicU64::new(0);
/// The last signal that has asked for an end and found no handler, or 0.
static FATAL_REQUEST: AtomicI32 = AtomicI32::new(0);
static AROUND_ACTIONS: OnceLock<[fn(c_int); 2]> = OnceLock::new();
static ON_CRASH: OnceLock<LastWords> = OnceLock::new();
static ON_MESSAGE: OnceLock<fn()> = OnceLock::new();
static ON_EXHAUSTION: OnceLock<fn()> = OnceLock::new();
/// Whether the kernel's action for `SIGSYS` stays as it is, whatever the program asks for.
static KEEPS_SIGSYS: AtomicBool = AtomicBool::new(false);

/// The signals, other than faults, that a thread brings on itself.
const CRASHES: [c_int; 4] = [libc::SIGABRT, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP];
/// The others that end a process which does not handle them, and are in common use.
const TERMINATIONS: [c_int; 10] = {
    use libc::*;
    [SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGPIPE, SIGALRM, SIGTERM, SIGXCPU, SIGXFSZ]
};

thread_local! {
    static RELAYED: Cell<u64> = const { Cell::new(0) };
    /// It stays set if a handler is left by `siglongjmp`.
    static IN_HANDLER: Cell<bool> = const { Cell::new(false) };
    static HAS_ENDED: Cell<bool> = const { Cell::new(false) };
}

fn real_sigaltstack() -> unsafe extern "C" fn(*const stack_t, *mut stack_t) -> c_int {
    next!(fn sigaltstack(*const stack_t, *mut stack_t) -> c_int)
}

/// Gives the calling thread the alternate stack that faults need. The thread that joined the job has it already.
pub fn adopt_thread() -> io::Result<()> {
    give_stack().map(drop)
}

fn give_stack() -> io::Result<Stack> {
    let stack = Stack::new()?;
    let ours = stack_t { ss_sp: stack.bottom().cast(), ss_flags: 0, ss_size: Stack::BYTES };
    let mut programs = ours;
    // SAFETY: the stack is mapped for good.
    if unsafe { real_sigaltstack()(&ours, &mut programs) } != 0 {
        return Err(io::Error::last_os_error());
    }
    asked_stack::note_replaced(programs, stack);
    Ok(stack)
}

/// For a handler. If it runs on an alternate stack of the program's, which may be as small as Rust's, gives the thread one of the
/// runtime's, and returns that. The caller is to do its work there, or to let the instruction fault again.
pub(super) fn leave_programs_stack(context: &mut libc::ucontext_t) -> Option<Stack> {
    let programs = context.uc_stack;
    let is_on_it = |pointer: usize| pointer.wrapping_sub(programs.ss_sp.addr()) < programs.ss_size;
    let interrupted = context.uc_mcontext.gregs[libc::REG_RSP as usize] as usize;
    if is_replaced()
        || programs.ss_size >= Stack::BYTES
        || !is_on_it(stack::pointer())
        || is_on_it(interrupted)
    {
        return None;
    }
    // The kernel lets no thread change the stack that it is on, and meanwhile a signal's frame would overwrite this one.
    // They stay blocked until the handler returns.
    change_mask(libc::SIG_BLOCK, 1..SIGNALS as c_int);
    let stack =
        Stack::new().unwrap_or_else(|error| fatal(format_args!("cannot map a stack for faults: {error}")));
    asked_stack::note_replaced(programs, stack);
    context.uc_stack = stack_t { ss_sp: stack.bottom().cast(), ss_flags: 0, ss_size: Stack::BYTES };
    // SAFETY: nothing else runs on the stack, which is mapped for good.
    let result = unsafe { stack.run(|| real_sigaltstack()(&context.uc_stack, std::ptr::null_mut())) };
    assert_eq!(result, 0, "a thread may change the alternate stack that it is not on");
    // A lock's instructions may trap, for which the program's stack had no room.
    change_mask(libc::SIG_UNBLOCK, FAULTS.into_iter().chain([libc::SIGSYS]));
    free_after_thread(stack);
    Some(stack)
}

/// To follow the program's `sigaltstack`: gives the thread one of the runtime's in its place. No handler could do so in
/// time, since the kernel puts the frames of all pending signals there before it runs any.
pub(crate) fn replace_programs_stack() {
    let mut now = stack_t { ss_sp: std::ptr::null_mut(), ss_flags: 0, ss_size: 0 };
    if !joined() || inside() || may_be_in_handler() || is_child_of_vfork() {
        return;
    }
    privately(|| {
        // SAFETY: it only fills that.
        let is_set = unsafe { real_sigaltstack()(null(), &mut now) } == 0 && now.ss_flags == 0;
        // If no stack can be mapped, the thread keeps its own, and its first signal or fault tries again and reports that.
        if is_set && let Ok(stack) = give_stack() {
            free_after_thread(stack);
        }
    });
}

/// Has a stack freed once the calling thread has ended.
fn free_after_thread(stack: Stack) {
    static GIVEN: Mutex<Vec<(c_int, Stack)>> = Mutex::new(Vec::new());
    privately(|| {
        let mut given = GIVEN.lock().expect("never poisoned");
        let process = rustix::process::getpid().as_raw_pid();
        // SAFETY: it takes no pointer, and sends nothing.
        let has_ended = |thread: c_int| unsafe { libc::syscall(libc::SYS_tgkill, process, thread, 0) } != 0;
        // SAFETY: nothing runs on an ended thread's.
        given.extract_if(.., |it| has_ended(it.0)).for_each(|(_, stack)| unsafe { stack.free() });
        given.push((rustix::thread::gettid().as_raw_pid(), stack));
    });
}

/// Puts the runtime in front of the handlers that the process has so far.
pub(super) fn take_over(on_fault: Handler, runner: Runner, after_jump: fn()) -> io::Result<()> {
    AFTER_JUMP.get_or_init(|| after_jump);
    RUNNER.get_or_init(|| runner);
    ON_FAULT.get_or_init(|| on_fault);
    adopt_thread()?;
    extern "C" fn in_child() {
        // SAFETY: a child has one thread, which was not within the runtime. An entry that is half set is still an action.
        unsafe { ACTIONS.free() }
    }
    // SAFETY: the handler only stores to memory.
    unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
    for signal in 1..SIGNALS as c_int {
        if let Some(action) = kernel_action(signal, None) {
            replace_action(signal, Some(action));
        }
    }
    change_mask(libc::SIG_UNBLOCK, FAULTS);
    Ok(())
}

/// Has `handler` take this signal first, whatever the program asks for, and wherever a handler of the program's could run.
pub fn reserve_signal(signal: c_int, handler: Taker) {
    RESERVED.get_or_init(|| (signal, handler));
    replace_action(signal, Some(action_of(signal)));
}

/// For a rank's thread that is about to have its system calls trapped: gives it the runtime's stack for handlers, and lets no thread
/// change what the kernel does with `SIGSYS`.
pub fn keep_sigsys() -> io::Result<()> {
    privately(|| {
        let _actions = ACTIONS.lock();
        KEEPS_SIGSYS.store(true, Relaxed);
    });
    if is_replaced() { Ok(()) } else { adopt_thread() }
}

/// Does with a `SIGSYS` that is no such trap what the program has asked for.
pub fn pass_on_sigsys(info: &siginfo_t, context: &mut libc::ucontext_t) {
    let (info, context) = (std::ptr::from_ref(info).cast_mut(), std::ptr::from_mut(context).cast());
    if inside()
        || super::windows::are_in_use()
        || !run_handler(libc::SIGSYS, info, context) && action_of(libc::SIGSYS).sa_sigaction == SIG_DFL
    {
        die(libc::SIGSYS);
    }
}

/// Has `last_words` run, as a handler would, before a signal ends the process. It is left out for a crash within the runtime.
pub fn on_crash(last_words: fn()) {
    set_last_words(last_words, &TERMINATIONS);
}

/// The same, but only for faults and the other signals that a thread brings on itself.
pub fn on_own_crash(last_words: fn()) {
    set_last_words(last_words, &[]);
}

/// Has `explain` run first if a thread aborts for want of memory, as libc and Rust's allocator do. It takes effect with [`on_crash`].
pub fn on_exhaustion(explain: fn()) {
    ON_EXHAUSTION.get_or_init(|| explain);
}

fn set_last_words(last_words: fn(), others: &'static [c_int]) {
    ON_CRASH.get_or_init(|| (last_words, others));
    CRASHES.iter().chain(others).for_each(|&signal| _ = replace_action(signal, Some(action_of(signal))));
}

fn reserved_handler(signal: c_int) -> Option<Taker> {
    RESERVED.get().filter(|&&(reserved, _)| reserved == signal).map(|&(_, handler)| handler)
}

/// `sigaction` for the program: gives the old disposition, or `None` if the signal cannot have this one.
pub(crate) fn replace_action(signal: c_int, new: Option<sigaction>) -> Option<sigaction> {
    on_private_stack(move || {
        privately(|| {
            let mut actions = ACTIONS.lock();
            let action = actions.get_mut(signal as usize)?;
            if is_child_of_vfork() {
                // The table is its parent's. Its own actions are the kernel's alone, but for faults, which stay the runtime's.
                return kernel_action(signal, new.as_ref().filter(|_| !FAULTS.contains(&signal)))
                    .map(|_| *action);
            }
            if signal != libc::SIGSYS || !KEEPS_SIGSYS.load(Relaxed) {
                kernel_action(signal, new.map(|new| interposed(signal, new)).as_ref())?;
            }
            if let (libc::SIGTERM, Some(new)) = (signal, &new) {
                INTERRUPTS_CALLS.store(has_handler(new) && new.sa_flags & libc::SA_RESTART == 0, Relaxed);
                DIVERTEDS_MASK.store(first_word(&new.sa_mask), Relaxed);
            }
            if let Some(new) = &new {
                readiness::note_handler(signal, has_handler(new));
                IS_DEFAULT[signal as usize].store(new.sa_sigaction == SIG_DFL, Relaxed);
            }
            Some(std::mem::replace(action, new.unwrap_or(*action)))
        })
    })
}

/// What the kernel is told when the program asks for `action`.
fn interposed(signal: c_int, action: sigaction) -> sigaction {
    // A checkpoint must not have a process that is on its way to die. Every copy would do the same.
    let kills = action.sa_sigaction == SIG_DFL && TERMINATIONS.contains(&signal);
    let mut action = relayed(signal, action);
    // A signal that is diverted must end no call, and no checkpoint may have it half way through the relay.
    if is_diverted(signal) && has_handler(&action) {
        action.sa_flags |= libc::SA_RESTART;
        // SAFETY: the set is whole.
        held_off().for_each(|other| _ = unsafe { libc::sigaddset(&mut action.sa_mask, other) });
    } else if (kills || holds_pause_off(signal)) && has_handler(&action) {
        // SAFETY: likewise.
        unsafe { libc::sigaddset(&mut action.sa_mask, PAUSE_SIGNAL) };
    }
    action
}

/// Whether a signal may be kept from the program for the sake of the last checkpoint. A copy could not tell that any more.
fn holds_pause_off(signal: c_int) -> bool {
    user_signal::ENDING.contains(&signal) && DIVERSION.get().is_some()
}

/// The signals that wait while one is diverted. Another's handler would let a pause in.
pub fn held_off() -> impl Iterator<Item = c_int> {
    TERMINATIONS.into_iter().filter(|&it| it != libc::SIGTERM).chain([libc::SIGCHLD, PAUSE_SIGNAL])
}

fn is_diverted(signal: c_int) -> bool {
    signal == libc::SIGTERM && DIVERSION.get().is_some()
}

/// For a signal that is the program's after all: takes back what [`interposed`] has added to its action.
fn undivert(signal: c_int, context: &mut libc::ucontext_t) {
    if is_diverted(signal) && INTERRUPTS_CALLS.load(Relaxed) {
        interrupt_call(context);
    }
    let asked = if is_diverted(signal) { DIVERTEDS_MASK.load(Relaxed) } else { u64::MAX };
    let blocked = first_word(&context.uc_sigmask) | asked & !(1 << (PAUSE_SIGNAL - 1));
    change_mask(libc::SIG_UNBLOCK, held_off().filter(|other| blocked >> (other - 1) & 1 == 0));
}

/// It is the kernel's whole set.
fn first_word(set: &libc::sigset_t) -> u64 {
    // SAFETY: a set is made of words.
    unsafe { *std::ptr::from_ref(set).cast() }
}

/// If the kernel has stepped back to make a call again that was waiting, has that fail with `EINTR` instead.
pub fn interrupt_call(context: &mut libc::ucontext_t) {
    use libc::*;
    const SYSCALL: [u8; 2] = [0x0f, 0x05];
    #[rustfmt::skip]
    const WAITS: &[i64] = &[
        SYS_read, SYS_readv, SYS_write, SYS_writev, SYS_splice, SYS_tee, SYS_sendfile, SYS_ioctl, SYS_open, SYS_openat,
        SYS_flock, SYS_wait4, SYS_waitid, SYS_mq_timedsend, SYS_mq_timedreceive, SYS_accept, SYS_accept4, SYS_connect,
        SYS_recvfrom, SYS_recvmsg, SYS_recvmmsg, SYS_sendto, SYS_sendmsg, SYS_sendmmsg,
    ];
    let registers = &mut context.uc_mcontext.gregs;
    let [place, sequel, number, second] =
        [REG_RIP, REG_RCX, REG_RAX, REG_RSI].map(|it| registers[it as usize]);
    let waits = match number {
        libc::SYS_futex => [FUTEX_WAIT, FUTEX_WAIT_BITSET].contains(&(second as c_int & FUTEX_CMD_MASK)),
        libc::SYS_fcntl => [F_SETLKW, F_OFD_SETLKW].contains(&(second as c_int)),
        _ => WAITS.contains(&number),
    };
    // The instruction has left the address of the next in that register.
    // SAFETY: the thread is to go on with the code there.
    if waits && sequel == place + SYSCALL.len() as i64 && unsafe { *(place as *const [u8; 2]) } == SYSCALL {
        (registers[REG_RIP as usize], registers[REG_RAX as usize]) = (sequel, -i64::from(EINTR));
    }
}

fn relayed(signal: c_int, action: sigaction) -> sigaction {
    let flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
    if let Some(&on_fault) = ON_FAULT.get()
        && FAULTS.contains(&signal)
    {
        sigaction { sa_sigaction: on_fault as usize, sa_flags: flags | libc::SA_NODEFER, ..DEFAULT }
    } else if reserved_handler(signal).is_some()
        || action.sa_sigaction == SIG_DFL && is_relayed_by_default(signal)
    {
        sigaction { sa_sigaction: relay as Handler as usize, sa_flags: flags | libc::SA_RESTART, ..DEFAULT }
    } else if has_handler(&action) {
        let sa_flags = action.sa_flags & !libc::SA_RESETHAND | flags;
        let mut sa_mask = action.sa_mask;
        // A fault, or a system call that is trapped, while its signal is blocked kills the process. gprof's handler blocks every signal.
        // SAFETY: the set is whole.
        FAULTS.iter().chain(&[libc::SIGSYS]).for_each(|&it| _ = unsafe { libc::sigdelset(&mut sa_mask, it) });
        sigaction { sa_sigaction: relay as Handler as usize, sa_flags, sa_mask, ..action }
    } else {
        action
    }
}

/// Whether the runtime must see a signal that the program has no handler for, and then has the process die of it.
fn is_relayed_by_default(signal: c_int) -> bool {
    has_last_words(signal) || is_diverted(signal) || user_signal::PASSED.contains(&signal)
}

fn has_last_words(signal: c_int) -> bool {
    ON_CRASH.get().is_some_and(|(_, others)| CRASHES.contains(&signal) || others.contains(&signal))
}

fn kernel_action(signal: c_int, new: Option<&sigaction>) -> Option<sigaction> {
    let mut old = DEFAULT;
    let real = next!(fn sigaction(c_int, *const sigaction, *mut sigaction) -> c_int);
    // SAFETY: both point to whole values, and every handler that we install is sound.
    (unsafe { real(signal, new.map_or(null(), std::ptr::from_ref), &mut old) } == 0).then_some(old)
}

fn has_handler(action: &sigaction) -> bool {
    ![SIG_DFL, SIG_IGN].contains(&action.sa_sigaction)
}

/// The disposition that the program has asked for. It takes no system call.
pub fn action_of(signal: c_int) -> sigaction {
    super::on_private_stack(move || privately(|| ACTIONS.lock()[signal as usize]))
}

/// Whether the program has a handler for `signal`.
pub(super) fn is_handled(signal: c_int) -> bool {
    has_handler(&action_of(signal))
}

/// How many of the program's signals this thread has been sent.
pub fn signals_relayed() -> u64 {
    RELAYED.get()
}

/// The signals whose handlers have begun in this process since it last asked, as a bit for each.
pub fn take_handled() -> u64 {
    HANDLED.swap(0, Relaxed)
}

/// Has `divert` see each SIGTERM before the program's handler, which is not called if that gives true.
pub fn divert_termination(divert: fn(&siginfo_t) -> bool) {
    DIVERSION.get_or_init(|| divert);
    user_signals::leave_sigterm_alone();
    user_signal::ENDING.into_iter().for_each(|it| _ = replace_action(it, Some(action_of(it))));
}

extern "C" fn relay(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    if lockclock_sys::pinning::has_offered() && joined() {
        runtime().offer().withdraw();
    }
    if !inside() {
        lockclock_sys::corner::leave();
    }
    // The action's mask holds a pause off only until a change of the mask is trapped.
    let work = || deliver_on_own_stack(signal, info, context);
    if is_fatal(signal) { pause::forbidden(work) } else { work() }
}

fn deliver_on_own_stack(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    // Leaving a stack allocates. A signal that is deferred comes here again.
    let may_leave =
        || Heap::is_in_use() && joined() && !inside() && !holds_handlers() && !is_child_of_vfork();
    if !is_replaced() && may_leave() {
        let mask = change_mask(libc::SIG_BLOCK, []);
        // SAFETY: the kernel passes it to a handler with `SA_SIGINFO`.
        if let Some(stack) = leave_programs_stack(unsafe { &mut *context.cast() }) {
            let work = || {
                // SAFETY: the set is whole.
                unsafe { real_sigmask()(libc::SIG_SETMASK, &mask, std::ptr::null_mut()) };
                deliver(signal, info, context);
            };
            // SAFETY: the stack is new, and the kernel has it.
            return unsafe { asked_stack::move_to(stack, work) };
        }
    }
    // SAFETY: likewise.
    let interrupted =
        unsafe { (*context.cast::<libc::ucontext_t>()).uc_mcontext.gregs[libc::REG_RSP as usize] };
    asked_stack::left_at(interrupted as usize, || deliver(signal, info, context));
}

fn deliver(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    if signal == libc::SIGABRT && std::io::Error::last_os_error().raw_os_error() == Some(libc::ENOMEM) {
        ON_EXHAUSTION.get().inspect(|explain| explain());
    }
    // SAFETY: the kernel passes it to a handler with `SA_SIGINFO`.
    if alarm::has_sent(unsafe { &*info }) {
        return answer_alarm();
    }
    // SAFETY: likewise.
    if is_dropped(unsafe { &mut *info }) {
        return;
    }
    // SAFETY: likewise.
    if signal == libc::SIGTERM && joined() && DIVERSION.get().is_some_and(|divert| divert(unsafe { &*info }))
    {
        return;
    } else if is_fatal_request(signal) {
        if !has_last_words(signal) {
            return die(signal);
        }
        FATAL_REQUEST.store(signal, Relaxed);
    } else if holds_pause_off(signal) {
        // SAFETY: likewise.
        undivert(signal, unsafe { &mut *context.cast() });
    }
    RELAYED.set(RELAYED.get() + 1);
    if holds_handlers() {
        // The kernel may take up the sleep again, which is now to end.
        runtime().news().wake();
    }
    if inside() || holds_handlers() {
        // The instruction would only be tried again, and `abort` would go on to other means.
        // SAFETY: the kernel passes it.
        let is_own =
            unsafe { (*info).si_code > 0 || (*info).si_pid() == rustix::process::getpid().as_raw_pid() };
        if CRASHES.contains(&signal)
            && is_own
            && ACTIONS.try_lock().is_some_and(|it| !has_handler(&it[signal as usize]))
        {
            return die(signal);
        }
        // A threads program's trap would take those system calls for the program's, and publish in the middle of this step.
        return privately(|| defer(signal, info, context));
    }
    // SAFETY: the kernel passes both.
    if puts_off_handlers() && unsafe { is_awaited(&*info, &*context.cast()) } {
        // The loader neither sleeps nor sends signals, so within a load this is a constructor.
        set_relocating(false);
    }
    if puts_off_handlers() && !CRASHES.contains(&signal) && is_handled(signal) {
        return privately(|| put_off(signal, info, context));
    }
    // The handler's mask, or that of a `sigsuspend`, may have blocked them.
    change_mask(libc::SIG_UNBLOCK, FAULTS);
    // SAFETY: the kernel passes it.
    let is_taken = reserved_handler(signal).is_some_and(|handler| as_handler(|| handler(unsafe { &*info })));
    let kills = || is_relayed_by_default(signal) || reserved_handler(signal).is_some();
    if !is_taken
        && !run_handler(signal, info, context)
        && kills()
        && action_of(signal).sa_sigaction == SIG_DFL
    {
        if has_last_words(signal) || !user_signal::PASSED.contains(&signal) {
            say_last_words();
        }
        die(signal);
    }
}

/// Whether a signal asks for an end, and [is fatal](is_fatal).
fn is_fatal_request(signal: c_int) -> bool {
    user_signal::ENDING.contains(&signal) && is_fatal(signal)
}

/// Whether the program has no other answer to one of [`TERMINATIONS`] than to die.
fn is_fatal(signal: c_int) -> bool {
    TERMINATIONS.contains(&signal) && IS_DEFAULT[signal as usize].load(Relaxed) && !is_child_of_vfork()
}

/// Such a signal, if the process is on its way to die of one.
pub fn fatal_request() -> Option<c_int> {
    let signal = FATAL_REQUEST.load(Relaxed);
    is_fatal_request(signal).then_some(signal)
}

/// Has `ask` called before the program is given a signal's action, and `tell` whenever it has given one another handler.
pub fn around_actions(ask: fn(c_int), tell: fn(c_int)) {
    AROUND_ACTIONS.get_or_init(|| [ask, tell]);
}

/// [`replace_action`], when the program itself has asked for that.
pub(crate) fn change_action(signal: c_int, new: Option<sigaction>) -> Option<sigaction> {
    AROUND_ACTIONS.get().inspect(|[ask, _]| ask(signal));
    let old = replace_action(signal, new)?;
    // Within a load this is a constructor, which may go on to wait for its handler.
    set_relocating(false);
    note_step(|it| new.filter(|_| it == signal).map(|_| Step::Action));
    if new.is_some_and(|new| new.sa_sigaction != old.sa_sigaction) {
        AROUND_ACTIONS.get().inspect(|[_, tell]| tell(signal));
    }
    Some(old)
}

/// Counts a step towards [`readiness`]. How many a handler takes depends on when its signals come.
pub(crate) fn note_step(step_for: impl Fn(c_int) -> Option<Step>) {
    if !in_handler() {
        readiness::note_step(step_for);
    }
}

/// Whether a signal is a duplicate, is ignored or withheld for now, or is an echo and finds no handler.
fn is_dropped(info: &mut siginfo_t) -> bool {
    let signal = info.si_signo as usize;
    is_echo(info) && ACTIONS.try_lock().is_some_and(|it| !has_handler(&it[signal]))
        || !user_signals::admit(info) | user_signals::ignore(info.si_signo)
        || user_signals::withhold(info)
}

fn as_handler<R>(work: impl FnOnce() -> R) -> R {
    let was = IN_HANDLER.replace(true);
    let result = exempt::in_handler(work);
    IN_HANDLER.set(was);
    result
}

fn say_last_words() {
    if let Some(&(last_words, _)) = ON_CRASH.get().filter(|_| joined() && !inside() && !holds_handlers()) {
        as_handler(last_words);
    }
}

/// A signal that waits for this thread to leave the runtime, and will then end the process.
pub fn deferred_fatal() -> Option<c_int> {
    super::inside::deferred()
        .find(|&signal| has_last_words(signal) && action_of(signal).sa_sigaction == SIG_DFL)
}

/// Has the kernel do with a signal what it does by default.
pub fn die(signal: c_int) {
    privately(|| {
        kernel_action(signal, Some(&DEFAULT));
        change_mask(libc::SIG_UNBLOCK, [signal]);
        // SAFETY: it takes no pointer.
        unsafe {
            libc::syscall(
                libc::SYS_tgkill,
                rustix::process::getpid().as_raw_pid(),
                rustix::thread::gettid().as_raw_pid(),
                signal,
            )
        };
    });
}

/// The value of a queued signal whose handler has run in another thread. It only ends a sleep, as that handler would have.
pub const ECHO: usize = usize::from_le_bytes(*b"lc:echo!");

fn is_echo(info: &siginfo_t) -> bool {
    // SAFETY: a queued signal has a value.
    info.si_code == libc::SI_QUEUE && unsafe { info.si_value() }.sival_ptr.addr() == ECHO
}

/// For a thread that is ending its process: any signal that it would handle from now on counts as having come too late.
pub(super) fn handle_no_more() {
    HAS_ENDED.set(true);
    compiler_fence(SeqCst);
}

/// Calls the program's handler. False if it has none.
fn run_handler(signal: c_int, info: *mut siginfo_t, context: *mut c_void) -> bool {
    let action = action_of(signal);
    // SAFETY: the kernel passes it.
    if is_echo(unsafe { &*info }) {
        run(&|| ());
        return true;
    } else if !has_handler(&action) {
        return false;
    }
    let is_crash = CRASHES.contains(&signal) || FAULTS.contains(&signal);
    if HAS_ENDED.get() && !is_crash {
        return true;
    }
    HANDLED.fetch_or(1 << (signal - 1), Relaxed);
    if action.sa_flags & libc::SA_RESETHAND != 0 {
        replace_action(signal, Some(DEFAULT));
    }
    // SAFETY: the program installed it as a handler. One that takes only the signal ignores the rest, as
    // it does when the kernel calls it.
    let handler = || unsafe { transmute::<usize, Handler>(action.sa_sigaction)(signal, info, context) };
    // SAFETY: the kernel passes it.
    let handler =
        || unsafe { asked_stack::run(action.sa_flags & libc::SA_ONSTACK != 0, context.cast(), handler) };
    let handler = || match is_crash {
        true => handler(),
        // SAFETY: the kernel passes it, and this signal is no fault's.
        false => unsafe { prologue::around(context.cast(), handler) },
    };
    let handler = || {
        // SAFETY: the kernel passes it.
        if is_from_another_process(unsafe { &*info }) {
            super::note_news();
            ON_MESSAGE.get().inspect(|hear| hear());
        }
        handler()
    };
    // SAFETY: the kernel passes it.
    unsafe { overruns::watch(info, || run(&handler)) };
    true
}

/// Whether this process has sent the signal, if that names a sender.
fn is_sent_by_self(info: &siginfo_t) -> Option<bool> {
    let names_sender =
        [libc::SI_USER, libc::SI_QUEUE, libc::SI_TKILL, libc::SI_MESGQ].contains(&info.si_code);
    // SAFETY: such a signal has that field.
    names_sender.then(|| unsafe { info.si_pid() } == rustix::process::getpid().as_raw_pid())
}

/// Whether the signal tells of something that another process has done.
fn is_from_another_process(info: &siginfo_t) -> bool {
    is_sent_by_self(info) == Some(false)
        || [libc::SIGCHLD, libc::SIGIO, libc::SIGURG].contains(&info.si_signo)
}

/// Whether the signal has interrupted a sleep, or was sent by the call that has just ended. Its thread may then count on the handler.
fn is_awaited(info: &siginfo_t, context: &libc::ucontext_t) -> bool {
    let [rip, rcx, rax] =
        [libc::REG_RIP, libc::REG_RCX, libc::REG_RAX].map(|it| context.uc_mcontext.gregs[it as usize]);
    // A `syscall` has two bytes, and leaves its end in `rcx`. The kernel steps back over one that is to be made again.
    rcx == rip + 2 || rcx == rip && (rax == -i64::from(libc::EINTR) || is_sent_by_self(info) == Some(true))
}

/// Has `hear` run before the handler of each such signal.
pub(crate) fn on_message(hear: fn()) {
    ON_MESSAGE.get_or_init(|| hear);
}

fn run(handler: &dyn Fn()) {
    pause::noting_depth(|| as_handler(|| RUNNER.get().map_or_else(handler, |runner| runner(handler))));
}

/// The runtime's own alarm counts as a signal whose handler does nothing, but the program is never told of it.
fn answer_alarm() {
    if inside() || holds_handlers() || puts_off_handlers() {
        return alarm::put_off();
    }
    change_mask(libc::SIG_UNBLOCK, FAULTS);
    run(&alarm::put_off);
}

/// Whether the thread has begun a handler that has not returned. It may have jumped out of that.
pub fn may_be_in_handler() -> bool {
    IN_HANDLER.get()
}

/// For a trap, a fault or a tick that has interrupted the program's code, with this stack pointer. If that is not on the handlers'
/// stack, the thread has left any handler by a jump. The runtime's own handlers run on that stack, and could not tell later.
pub fn note_programs_stack(stack_pointer: usize) {
    let has_left = IN_HANDLER.get() && is_replaced() && !is_on_handlers_stack(stack_pointer);
    if has_left && !pause::has_gone_deeper() && joined() && !is_child_of_vfork() {
        holding_handlers(|| {
            IN_HANDLER.set(false);
            AFTER_JUMP.get().inspect(|tidy_up| tidy_up());
            exempt::leave_handler();
        });
    }
}

/// Whether the caller is one of the program's signal handlers, which may have interrupted libc anywhere.
pub fn in_handler() -> bool {
    is_in_handler(stack::pointer())
}

/// The same, for code of this thread's that had this stack pointer when it was trapped.
pub fn is_in_handler(stack_pointer: usize) -> bool {
    IN_HANDLER.get() && is_on_handlers_stack(stack_pointer)
}

/// The runtime allocates, and a handler may have interrupted any allocator but [`Heap`] halfway.
pub(super) fn refuse_unsafe_handler() {
    if is_unsafe_handler() {
        let reason = "lockclock: a signal handler used shared memory, and may have interrupted the allocator that \
                      this needs; make lockclock::Heap the program's #[global_allocator]\n";
        let _ = rustix::io::write(io::stderr(), reason.as_bytes());
        at_once(FATAL_STATUS);
    }
}

pub(super) fn is_unsafe_handler() -> bool {
    in_handler() && !Heap::is_in_use()
}

/// Does with a `SIGSEGV` or `SIGBUS` what would have been done without the runtime.
pub(super) fn pass_on_fault(signal: c_int, info: &mut siginfo_t, context: *mut c_void) {
    let was_sent = info.si_code <= 0;
    if !(inside() || super::windows::are_in_use())
        && (run_handler(signal, info, context) || was_sent && action_of(signal).sa_sigaction == SIG_IGN)
    {
        return;
    }
    say_last_words();
    // The instruction faults again on our return, and this time the kernel ends the process there.
    kernel_action(signal, Some(&DEFAULT));
    if was_sent {
        // SAFETY: it takes no pointer.
        unsafe { libc::raise(signal) };
    }
}
