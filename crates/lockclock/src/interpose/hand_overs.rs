//! Ranks may hand a region's data over by a pipe, a socket, a signal or a file. So under `release`, a function that another
//! process could notice publishes first, and one that may have noticed something then looks for news.
//!
//! Nothing says whether a rank is at the other end, or a log. So each hands over the open sections too, as a post does. But none makes
//! a call unless it has something to pass on or to learn.

use super::rebind::{self, StandIn, StandIns};
use super::{in_libc, kernel_locks};
use crate::runtime::{self, out_of_turn};
use libc::{FILE, c_int, c_void};
use lockclock_protocol::call::Call;
use lockclock_protocol::job::Consistency;
use std::ffi::CStr;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

/// The words of one of glibc's tables of a stream's methods.
const METHODS: usize = 21;

/// None of the functions here has more arguments, or any outside these registers.
type Function = unsafe extern "C" fn(usize, ...) -> usize;

/// What stands in for a function, and where that finds the one that it replaces.
struct Wrapper {
    name: &'static CStr,
    inner: &'static AtomicUsize,
    outer: usize,
}

/// Gives a [`Wrapper`] for each function. It runs the first closure on the first argument beforehand, and the second afterwards.
macro_rules! wrappers {
    ($($before:expr, $after:expr => $($name:ident)+;)*) => {
        [$($({
            static INNER: AtomicUsize = AtomicUsize::new(0);
            unsafe extern "C" fn outer(a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> usize {
                let (before, after): (fn(usize), fn()) = ($before, $after);
                before(a);
                // SAFETY: the function gets its caller's arguments, in the same registers, and ignores the rest.
                let result = unsafe { std::mem::transmute::<usize, Function>(INNER.load(SeqCst))(a, b, c, d, e, f) };
                after();
                result
            }
            let name = super::Next::new(concat!(stringify!($name), "\0")).name();
            Wrapper { name, inner: &INNER, outer: (outer as *const ()).addr() }
        }),+),*]
    };
}

fn concern_the_job() -> bool {
    runtime::welcome().job.consistency == Consistency::Release && kernel_locks::has_other_ranks()
}

/// Whether the caller has anything to do here.
pub fn apply() -> bool {
    runtime::joined() && !runtime::inside() && concern_the_job() && out_of_turn::is_possible()
}

/// To be called before anything that another process could notice.
pub fn tell() {
    if apply() {
        out_of_turn::make_if(&Call::Publish, out_of_turn::Need::Unpublished);
        kernel_locks::catch_up();
    }
}

/// The same for what is written to a descriptor. Standard output and error go to the command.
pub fn tell_by(descriptor: c_int) {
    if descriptor > libc::STDERR_FILENO {
        tell();
    }
}

/// To be called after anything that may have noticed another process. Even a failure may have.
pub fn hear() {
    if apply() {
        out_of_turn::make_if(&Call::Alive(runtime::welcome().worker), out_of_turn::Need::News);
        kernel_locks::catch_up();
    }
}

fn for_functions() -> impl Iterator<Item = Wrapper> {
    let all = wrappers! {
        |_| tell(), || () => shutdown sendmmsg eventfd_write listen kill killpg sigqueue msync truncate truncate64 ftruncate
            ftruncate64 chmod fchmod fchmodat utime utimes utimensat futimens setxattr fsetxattr posix_spawn posix_spawnp popen
            fork _Fork forkpty;
        |_| tell(), hear => open open64 __open_2 __open64_2 openat openat64 __openat_2 __openat64_2 creat creat64 fopen fopen64
            freopen freopen64 mkstemp mkstemp64 mkostemp mkostemp64 mkdtemp mkdir mkdirat mkfifo mkfifoat mknod mknodat link linkat
            symlink symlinkat unlink unlinkat rmdir remove rename renameat renameat2 connect bind accept accept4 sendfile
            sendfile64 splice vmsplice tee copy_file_range system pclose;
        |_| (), hear => access faccessat euidaccess eaccess stat stat64 lstat lstat64 fstat fstat64 fstatat fstatat64 statx __xstat
            __xstat64 __lxstat __lxstat64 __fxstat __fxstat64 __fxstatat __fxstatat64 readlink readlinkat realpath opendir readdir
            readdir64 scandir scandir64 getdents64 glob glob64 getxattr fgetxattr lseek lseek64 recvmmsg eventfd_read poll
            __poll_chk ppoll __ppoll_chk select pselect epoll_wait epoll_pwait epoll_pwait2 pause sigsuspend sigwait sigwaitinfo
            sigtimedwait wait waitpid wait4 waitid;
    };
    all.into_iter()
}

/// Wraps the stand-in for a function that only a library's wrapper will call, if it is such a function. Gives what to call.
pub fn around(name: &CStr, stand_in: usize) -> usize {
    let wrapper = for_functions().find(|it| it.name == name);
    wrapper.inspect(|it| it.inner.store(stand_in, SeqCst)).map_or(stand_in, |it| it.outer)
}

/// Adds to some stand-ins, or wraps them, for all such functions that this crate does not define itself. Streams are seen to at once.
pub fn with_stand_ins(mut stand_ins: StandIns) -> StandIns {
    if runtime::joined() && !concern_the_job() {
        return stand_ins;
    }
    for Wrapper { name, inner, outer } in for_functions() {
        if let Some(StandIn { real, ours }) = stand_ins.get(name).copied().or_else(|| preferred(name)) {
            inner.store(ours, SeqCst);
            stand_ins.insert(name, StandIn { real, ours: outer });
        }
    }
    wrap_streams();
    runtime::signals::on_message(hear);
    stand_ins
}

/// The function that the loader has bound a name to, if that is libc's or this library's. One of the program's may take other arguments,
/// or be a stub that leads back to the wrapper.
fn preferred(name: &CStr) -> Option<StandIn> {
    const RTLD_DL_SYMENT: c_int = 1;
    let mut symbol: *mut c_void = std::ptr::null_mut();
    // SAFETY: the name is a C string, all zeroes is a description, and the symbol is null or one of a loaded file's, which has a name.
    unsafe {
        let (found, mut file) = (libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()), std::mem::zeroed());
        libc::dladdr1(found, &mut file, &mut symbol, RTLD_DL_SYMENT);
        let is_stub = symbol.cast::<libc::Elf64_Sym>().as_ref()?.st_shndx == 0;
        let defines = |mark: &CStr| {
            let mut other: libc::Dl_info = std::mem::zeroed();
            libc::dladdr(libc::dlsym(libc::RTLD_DEFAULT, mark.as_ptr()), &mut other);
            other.dli_fbase == file.dli_fbase
        };
        let is_known = defines(c"gnu_get_libc_version") || defines(c"lockclock_region");
        (is_known && !is_stub).then_some(StandIn { real: found.addr(), ours: found.addr() })
    }
}

/// A stream makes its system calls within libc, but by way of a table.
fn wrap_streams() {
    // SAFETY: a method's first argument is its stream.
    const TELL: fn(usize) = |stream| tell_by(unsafe { libc::fileno(stream as *mut FILE) });
    let wrappers = wrappers! {
        TELL, || () => _IO_file_write;
        |_| tell(), || () => _IO_file_close;
        |_| (), hear => _IO_file_read;
    };
    let tables = [c"_IO_file_jumps", c"_IO_wfile_jumps"].map(in_libc);
    // SAFETY: each is null, or such a table.
    let slots =
        tables.iter().filter_map(|it| unsafe { it.cast::<[AtomicUsize; METHODS]>().as_ref() }).flatten();
    for Wrapper { name, inner, outer } in wrappers {
        let real = in_libc(name).addr();
        inner.store(real, SeqCst);
        slots
            .clone()
            .filter(|slot| real != 0 && slot.load(SeqCst) == real)
            .for_each(|slot| rebind::replace(slot, outer));
    }
}
