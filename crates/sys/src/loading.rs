//! Has a new process's loader do what `main`'s did, although files have changed since.
//!
//! Nothing of ours runs there before the loader has mapped every library, so its system calls are altered from outside, by `ptrace`.
//! That is done only for a process whose libraries would otherwise differ from `main`'s. Where it is not allowed, the process starts
//! as it is, and finds the difference itself.

use libc::{c_int, c_long, c_uint, pid_t, user_regs_struct};
use std::ffi::OsString;
use std::io;
use std::mem::MaybeUninit;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

const CACHE: &str = "/etc/ld.so.cache";
/// Far from wherever the kernel puts an executable or a library. The loader unmaps its cache before any of them runs.
const PLACE_OF_CACHE: u64 = 0x6000_0000_0000;
/// What [`finish`] closes.
const NO_DESCRIPTOR: c_int = c_int::MIN;
const RED_ZONE_BYTES: u64 = 128;
const SYSCALL_BYTES: u64 = 2;
const WORD: usize = size_of::<u64>();

/// The length of the loader's cache. The loader maps it between two libraries, so that decides where all later ones lie.
pub fn cache_bytes() -> u64 {
    rustix::fs::stat(CACHE).map_or(0, |status| status.st_size as u64)
}

/// Tells whoever steers this process that it has read its libraries.
pub fn finish() {
    // SAFETY: it closes nothing.
    unsafe {
        std::arch::asm!("syscall", inout("rax") libc::SYS_close => _, in("rdi") NO_DESCRIPTOR, out("rcx") _, out("r11") _);
    }
}

/// What a process is to find, until it calls [`finish`].
pub struct Steering {
    /// Paths, each with the one that is used in its place.
    pub substitutes: Vec<(PathBuf, PathBuf)>,
    /// The room that the cache is to take among the libraries, if that is not its length.
    pub cache_bytes: Option<u64>,
}

impl Steering {
    /// Whether it changes anything.
    pub fn is_needed(&self) -> bool {
        !self.substitutes.is_empty() || self.cache_bytes.is_some()
    }

    /// Alters the process's calls, and then lets it go. It fails only if that has died.
    pub(crate) fn steer(&self, process: &Traced) -> io::Result<()> {
        let (mut is_cache_open, mut room) = (false, 0);
        loop {
            let call = process.run_to_next_stop()?;
            let number = call.orig_rax as c_long;
            match (number, self.cache_bytes) {
                (libc::SYS_close, _) if call.rdi as c_int == NO_DESCRIPTOR => {
                    return process.request(libc::PTRACE_DETACH, 0, 0);
                }
                (libc::SYS_openat | libc::SYS_newfstatat, _) => {
                    let path = process.path_at(call.rsi);
                    is_cache_open |= number == libc::SYS_openat && path == Path::new(CACHE);
                    let substitute = self.substitutes.iter().find(|it| it.0 == path);
                    let rsi = substitute.and_then(|it| process.put_below(call.rsp, &it.1).ok());
                    let result =
                        process.make(&call, user_regs_struct { rsi: rsi.unwrap_or(call.rsi), ..call })?;
                    is_cache_open &= result as i64 >= 0;
                }
                (libc::SYS_mmap, Some(bytes)) if is_cache_open => {
                    room = process.make_first(&call, user_regs_struct { rsi: bytes, ..call })?;
                    process.make(&call, user_regs_struct { rdi: PLACE_OF_CACHE, ..call })?;
                }
                (libc::SYS_munmap, Some(bytes)) if call.rdi == PLACE_OF_CACHE => {
                    process.make_first(&call, user_regs_struct { rdi: room, rsi: bytes, ..call })?;
                    process.run_to_next_stop()?;
                }
                _ => {
                    is_cache_open &= number != libc::SYS_close;
                    process.run_to_next_stop()?;
                }
            }
        }
    }
}

/// A child that the calling thread traces. A call is given by the registers with which it begins.
pub(crate) struct Traced(pid_t);

impl Traced {
    const AT_CALL: c_int = libc::SIGTRAP | 0x80;
    const AT_EXEC: c_int = libc::SIGTRAP | libc::PTRACE_EVENT_EXEC << 8;

    /// The child runs on.
    pub fn seize(child: pid_t) -> io::Result<Self> {
        let options = libc::PTRACE_O_TRACESYSGOOD | libc::PTRACE_O_TRACEEXEC;
        Self(child).request(libc::PTRACE_SEIZE, 0, options as u64).map(|()| Self(child))
    }

    /// Leaves it stopped before its new program's first instruction.
    pub fn await_exec(&self) -> io::Result<()> {
        self.await_stop(Self::AT_EXEC, libc::PTRACE_CONT)?;
        self.run_to_next_stop().map(drop)
    }

    fn request(&self, request: c_uint, address: u64, data: u64) -> io::Result<()> {
        // SAFETY: where `data` is a pointer, it is to a local of the type that the request has.
        let result =
            unsafe { libc::syscall(libc::SYS_ptrace, u64::from(request), self.0 as u64, address, data) };
        if result == -1 { Err(io::Error::last_os_error()) } else { Ok(()) }
    }

    /// Signals take their usual effect meanwhile, after which the child goes on by `resumption`. If it dies, it is left for its parent to bury.
    fn await_stop(&self, wanted: c_int, resumption: c_uint) -> io::Result<()> {
        loop {
            let mut event = MaybeUninit::<libc::siginfo_t>::zeroed();
            let options = libc::WEXITED | libc::WNOWAIT;
            // SAFETY: the kernel fills it in, as for a child.
            let (cause, status) = unsafe {
                if libc::waitid(libc::P_PID, self.0 as _, event.as_mut_ptr(), options) == -1 {
                    match io::Error::last_os_error() {
                        error if error.kind() == io::ErrorKind::Interrupted => continue,
                        error => return Err(error),
                    }
                }
                (event.assume_init().si_code, event.assume_init().si_status())
            };
            match (status >> 8, status & 0xff) {
                _ if cause != libc::CLD_TRAPPED => return Err(io::Error::from_raw_os_error(libc::ESRCH)),
                _ if status == wanted => return Ok(()),
                (0, signal) => self.request(resumption, 0, signal as u64)?,
                (_, libc::SIGTRAP) => self.request(resumption, 0, 0)?,
                // It stays suspended until `SIGCONT`.
                _ => self.request(libc::PTRACE_LISTEN, 0, 0)?,
            }
        }
    }

    /// It stops as each call begins, and as that ends.
    fn run_to_next_stop(&self) -> io::Result<user_regs_struct> {
        self.request(libc::PTRACE_SYSCALL, 0, 0)?;
        self.await_stop(Self::AT_CALL, libc::PTRACE_SYSCALL)?;
        let mut registers = MaybeUninit::<user_regs_struct>::uninit();
        self.request(libc::PTRACE_GETREGS, 0, registers.as_mut_ptr() as u64)?;
        // SAFETY: the kernel has filled them in.
        Ok(unsafe { registers.assume_init() })
    }

    fn set(&self, registers: user_regs_struct) -> io::Result<()> {
        self.request(libc::PTRACE_SETREGS, 0, (&raw const registers) as u64)
    }

    /// Makes `other` in the place of the `call` that is beginning, and gives the result.
    fn make(&self, call: &user_regs_struct, other: user_regs_struct) -> io::Result<u64> {
        self.set(other)?;
        let rax = self.run_to_next_stop()?.rax;
        self.set(user_regs_struct { rax, ..*call }).map(|()| rax)
    }

    /// The same, but then `call` begins again.
    fn make_first(&self, call: &user_regs_struct, other: user_regs_struct) -> io::Result<u64> {
        let result = self.make(call, other)?;
        self.set(user_regs_struct { rip: call.rip - SYSCALL_BYTES, rax: call.orig_rax, ..*call })?;
        self.run_to_next_stop().map(|_| result)
    }

    fn path_at(&self, start: u64) -> PathBuf {
        let word_at = |address| {
            let mut word = [0u8; WORD];
            self.request(libc::PTRACE_PEEKDATA, address, word.as_mut_ptr() as u64).ok().map(|()| word)
        };
        let skipped = start % WORD as u64;
        let bytes = (start - skipped..).step_by(WORD).map_while(word_at).flatten().skip(skipped as usize);
        OsString::from_vec(bytes.take_while(|&byte| byte != 0).collect()).into()
    }

    /// Copies a path to the unused part of a stack, and gives its address.
    fn put_below(&self, stack_pointer: u64, path: &Path) -> io::Result<u64> {
        let text = [path.as_os_str().as_bytes(), &[0; WORD]].concat();
        let start = stack_pointer - RED_ZONE_BYTES - text.len() as u64;
        for (address, &word) in (start..).step_by(WORD).zip(text.as_chunks().0) {
            self.request(libc::PTRACE_POKEDATA, address, u64::from_ne_bytes(word))?;
        }
        Ok(start)
    }
}
