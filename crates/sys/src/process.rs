//! Starts a worker's process without copying the node's page tables.
//!
//! `std::process` can prepare a child only after a `fork`, which takes longer the more the node stores
//! and then makes each of the node's pages fault once. Here the child borrows the caller's memory until
//! it calls `execve`, and only the calling thread waits.

use crate::loading::{Steering, Traced};
use crate::user_signal;
use rustix::fs::Mode;
use rustix::io::{Errno, FdFlags, fcntl_setfd};
use rustix::process::{Pid, Signal, WaitOptions, getpid, getppid, set_parent_process_death_signal, waitpid};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit, umask};
use serde::{Deserialize, Serialize};
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::io::{self, Read, Write};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::os::unix::net::UnixStream;

/// Set for the workers of a threads program, whose library then takes over from `main`.
pub const THREADS_VARIABLE: &str = "LOCKCLOCK_THREADS";
/// Gives a thread's worker the program's pointer guard, which it needs before libc starts, and so before it can be welcomed.
pub const GUARD_VARIABLE: &str = "LOCKCLOCK_POINTER_GUARD";
/// The length of that number.
pub const GUARD_BYTES: usize = 8;
/// The number of the job's real machines.
pub const MACHINES_VARIABLE: &str = "LOCKCLOCK_MACHINES";
/// The digits of those of the job's standard input and output that are files, although a worker may have a pipe instead.
pub const FILES_VARIABLE: &str = "LOCKCLOCK_STANDARD_FILES";
/// Set if the job's command was started with its standard input closed.
pub const NO_INPUT_VARIABLE: &str = "LOCKCLOCK_NO_INPUT";
/// The signal that has a threads program's worker flush its output and exit: the last of the real-time ones. A worker
/// sends it to its own thread too, to have that halt.
pub const JOB_ENDED: c_int = 64;

/// In a worker's `LD_PRELOAD`, only libraries that the program is linked with come after this.
pub const LINKED_SEPARATOR: &str = " :: ";

/// That list without those.
pub fn without_linked(preloaded: &[u8]) -> &[u8] {
    let end = preloaded.windows(LINKED_SEPARATOR.len()).rposition(|it| it == LINKED_SEPARATOR.as_bytes());
    &preloaded[..end.unwrap_or(preloaded.len())]
}

/// How what a thread is to start with begins. Its node reads this much, since the process needs it before it can be welcomed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Preamble {
    /// For [`GUARD_VARIABLE`].
    pub pointer_guard: [u8; GUARD_BYTES],
    /// [That length](crate::loading::cache_bytes), when `main` was loaded.
    pub cache_bytes: u64,
}

const CHILD_STACK_BYTES: usize = 64 << 10;

/// A process to start. It is killed when the thread that started it ends.
pub struct Recipe<'a> {
    /// The file to run.
    pub path: &'a CStr,
    /// Its arguments, from the name on.
    pub arguments: &'a [CString],
    /// Its whole environment, as `NAME=value`.
    pub environment: &'a [CString],
    /// Its standard input, if not the caller's.
    pub input: Option<BorrowedFd<'a>>,
    /// Whether it has none at all.
    pub lacks_input: bool,
    /// Descriptors that it inherits although they close on `exec`.
    pub inherited: &'a [BorrowedFd<'a>],
    /// How much to add to the caller's niceness.
    pub niceness: i32,
    /// Where its code, heap and stack lie.
    pub layout: Layout,
    /// Whether it starts with [the signals that the command passes on](crate::user_signal) blocked.
    pub blocks_user_signals: bool,
    /// What it has in the place of the caller's.
    pub attributes: Option<Attributes>,
    /// The id that it is to have, if that is free and the caller has the privilege.
    pub id: Option<libc::pid_t>,
    /// What its loader is to find, if not what is there.
    pub steering: Option<Steering>,
}

/// The limits that users set for their programs' sake. Those on memory, time and processes are left out: a login node's are often small
/// on purpose.
const LIMITS: [Resource; 2] = [Resource::Stack, Resource::Core];

/// The `umask` of a shell, and its soft limits on the stack and on cores.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attributes {
    umask: u32,
    limits: [Option<u64>; LIMITS.len()],
}

impl Attributes {
    /// This process's.
    pub fn own() -> Self {
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let shown =
            status.lines().find_map(|line| u32::from_str_radix(line.strip_prefix("Umask:")?.trim(), 8).ok());
        // Otherwise the mask can only be read by setting it. Nothing that is made meanwhile is open to others.
        let by_setting = || {
            let mask = umask(Mode::RWXG | Mode::RWXO);
            umask(mask);
            mask.bits()
        };
        Self {
            umask: shown.unwrap_or_else(by_setting),
            limits: LIMITS.map(|resource| getrlimit(resource).current),
        }
    }

    /// Makes them this process's, as far as its hard limits allow, and tells whether that on the stack has. It allocates nothing.
    pub fn adopt(&self) -> io::Result<bool> {
        umask(Mode::from_bits_truncate(self.umask));
        for (resource, wanted) in LIMITS.into_iter().zip(self.limits) {
            let maximum = getrlimit(resource).maximum;
            setrlimit(resource, Rlimit { current: wanted.into_iter().chain(maximum).min(), maximum })?;
        }
        Ok(getrlimit(Resource::Stack).current == self.limits[0])
    }
}

/// Whether a process's addresses are randomised. Containers often do not allow that to be turned off.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Layout {
    /// As the system is set up.
    Random,
    /// The same in every process, or else as the system is set up.
    FixedIfAllowed,
    /// The same in every process, or else it is not started.
    Fixed,
}

/// A running child.
pub struct Process {
    /// Its id.
    pub pid: Pid,
    /// A pidfd, which becomes readable when the process ends.
    pub handle: OwnedFd,
}

impl Process {
    /// Sends [`JOB_ENDED`] to its first thread, which is the runtime's.
    pub fn tell_job_ended(&self) {
        let pid = self.pid.as_raw_pid();
        // SAFETY: it takes no pointer.
        unsafe { libc::syscall(libc::SYS_tgkill, pid, pid, JOB_ENDED) };
    }
}

/// What the child works from, and where it leaves its error.
struct Birth<'a> {
    recipe: &'a Recipe<'a>,
    parent: Pid,
    /// It sends its id there, and waits for a byte.
    tracer: Option<&'a UnixStream>,
    arguments: Vec<*const c_char>,
    environment: Vec<*const c_char>,
    error: Option<io::Error>,
}

fn pointers(strings: &[CString]) -> Vec<*const c_char> {
    strings.iter().map(|string| string.as_ptr()).chain([std::ptr::null()]).collect()
}

fn checked(result: c_int) -> io::Result<c_int> {
    if result == -1 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

impl Recipe<'_> {
    /// Returns once the program has replaced the child, or has failed to.
    pub fn start(&self) -> io::Result<Process> {
        let Some(steering) = &self.steering else { return self.start_for(None) };
        let (mut tracers_end, childs_end) = UnixStream::pair()?;
        let trace = move || {
            let mut id = [0; size_of::<libc::pid_t>()];
            tracers_end.read_exact(&mut id)?;
            let child = Traced::seize(libc::pid_t::from_ne_bytes(id));
            tracers_end.write_all(&[0])?;
            child.and_then(|child| child.await_exec().and_then(|()| steering.steer(&child)))
        };
        // This thread sleeps until the `execve`, so it could not pass on a signal that stopped the child before.
        std::thread::scope(|scope| {
            std::thread::Builder::new().name("tracer".into()).spawn_scoped(scope, trace)?;
            let process = self.start_for(Some(&childs_end));
            drop(childs_end);
            process
        })
    }

    fn start_for(&self, tracer: Option<&UnixStream>) -> io::Result<Process> {
        let (arguments, environment) = (pointers(self.arguments), pointers(self.environment));
        let mut birth = Birth { recipe: self, parent: getpid(), tracer, arguments, environment, error: None };
        let mut stack = Box::<[u128]>::new_uninit_slice(CHILD_STACK_BYTES / size_of::<u128>());
        let stack = stack.as_mut_ptr_range();
        let flags = libc::CLONE_VM | libc::CLONE_VFORK | libc::CLONE_PIDFD | libc::SIGCHLD;
        let mut handle: c_int = -1;
        // SAFETY: this thread sleeps until the child has left our memory, so `birth` and the stack are the
        // child's alone meanwhile. The child makes system calls and neither allocates nor takes a lock.
        let pid = unsafe {
            let birth = (&raw mut birth).cast();
            let chosen = self.id.and_then(|id| clone_as(id, flags, stack.clone(), birth, &raw mut handle));
            chosen.unwrap_or_else(|| libc::clone(child, stack.end.cast(), flags, birth, &raw mut handle))
        };
        let pid = Pid::from_raw(checked(pid)?).expect("a child's id is positive");
        if handle < 0 {
            return Err(io::Error::other("the kernel has no pidfd; Linux 5.3 or later is needed"));
        }
        // SAFETY: the kernel has just opened it for us.
        let handle = unsafe { OwnedFd::from_raw_fd(handle) };
        match birth.error {
            None => Ok(Process { pid, handle }),
            Some(error) => {
                waitpid(Some(pid), WaitOptions::empty())?;
                Err(error)
            }
        }
    }
}

/// As libc's `clone` of [`child`], but for a process with this `id`. Only `clone3` takes one, and libc has no function for that.
///
/// # Safety
/// As for `clone`.
unsafe fn clone_as(
    id: libc::pid_t,
    flags: c_int,
    stack: Range<*mut MaybeUninit<u128>>,
    birth: *mut c_void,
    handle: *mut c_int,
) -> Option<libc::pid_t> {
    let arguments = libc::clone_args {
        flags: (flags & !libc::CSIGNAL) as u64,
        exit_signal: (flags & libc::CSIGNAL) as u64,
        pidfd: handle as u64,
        stack: stack.start as u64,
        stack_size: stack.end as u64 - stack.start as u64,
        set_tid: (&raw const id) as u64,
        set_tid_size: 1,
        child_tid: 0,
        parent_tid: 0,
        tls: 0,
        cgroup: 0,
    };
    let result: i64;
    // SAFETY: the caller's promise. The child begins on its own stack, with these registers, and never leaves this block.
    unsafe {
        std::arch::asm!(
            "syscall",
            "test rax, rax",
            "jnz 2f",
            "mov rdi, rdx",
            "call {child}",
            "mov edi, eax",
            "mov eax, {exit}",
            "syscall",
            "2:",
            child = sym child,
            exit = const libc::SYS_exit,
            inout("rax") libc::SYS_clone3 => result,
            in("rdi") &raw const arguments,
            in("rsi") size_of_val(&arguments),
            in("rdx") birth,
            out("rcx") _,
            out("r11") _,
        );
    }
    (result > 0).then_some(result as libc::pid_t)
}

/// From now on the calling thread, and every process that it starts, waits for a core when it wakes instead
/// of taking one from a running task. Where that is not allowed, nothing changes.
pub fn never_preempt() {
    // SAFETY: the parameter is all integers, for which zeroes are valid, and it outlives the call.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
}

extern "C" fn child(birth: *mut c_void) -> c_int {
    // SAFETY: `start` passed its `Birth`, and does not touch it until this process has gone.
    let birth = unsafe { &mut *birth.cast::<Birth>() };
    birth.error = birth.execute().err();
    1
}

impl Birth<'_> {
    fn execute(&self) -> io::Result<()> {
        let recipe = self.recipe;
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() != Some(self.parent) {
            return Err(Errno::SRCH.into());
        }
        if let Some(mut tracer) = self.tracer {
            tracer.write_all(&getpid().as_raw_pid().to_ne_bytes())?;
            tracer.read_exact(&mut [0])?;
        }
        if let Some(attributes) = recipe.attributes {
            attributes.adopt()?;
        }
        for file in recipe.inherited {
            fcntl_setfd(file, FdFlags::empty())?;
        }
        // SAFETY: these calls change only this process's own descriptors, signals and attributes. Both
        // arrays end in null, and point to strings that the recipe keeps alive.
        unsafe {
            if recipe.lacks_input {
                checked(libc::close(libc::STDIN_FILENO))?;
            } else if let Some(input) = recipe.input {
                checked(libc::dup2(input.as_raw_fd(), libc::STDIN_FILENO))?;
            }
            if recipe.layout != Layout::Random {
                let fixed = checked(libc::personality(u32::MAX.into()))
                    .and_then(|current| checked(libc::personality((current | libc::ADDR_NO_RANDOMIZE) as _)));
                if recipe.layout == Layout::Fixed {
                    fixed?;
                }
            }
            libc::nice(recipe.niceness);
            // A Rust program ignores this signal, and the worker would inherit that.
            libc::signal(libc::SIGPIPE, libc::SIG_DFL);
            user_signal::block_only(if recipe.blocks_user_signals { &user_signal::PASSED } else { &[] });
            libc::execve(recipe.path.as_ptr(), self.arguments.as_ptr(), self.environment.as_ptr());
        }
        Err(io::Error::last_os_error())
    }
}

/// Makes this thread's writes beyond `ulimit -f` fail with an error, instead of killing the process.
pub fn survive_file_limit() {
    // SAFETY: no crate in use masks signals. The set is initialised before it is read, and outlives the calls.
    unsafe {
        let mut set = std::mem::zeroed();
        libc::sigemptyset(&mut set);
        libc::sigaddset(&mut set, libc::SIGXFSZ);
        libc::pthread_sigmask(libc::SIG_BLOCK, &set, std::ptr::null_mut());
    }
}

/// Names the namespace of this process's id, which is another in a container. Zero if `/proc` does not tell.
pub fn namespace_of_ids() -> u64 {
    rustix::fs::stat(c"/proc/self/ns/pid").map_or(0, |link| link.st_ino)
}
