//! Sight of a child's system calls, and of all its descendants', by a seccomp filter that has a listener.
//!
//! Whoever is to watch makes a [`Plan`], and listens at its door. A new child [joins](Plan::join): it installs the filter, and hands
//! the [`Listener`] over. From then on each call that the filter names waits until it is answered. That needs Linux 5.8 and no privilege.
//!
//! This is no sandbox: a child could change a name after it has been read. A filter cannot be taken off, and its calls fail once
//! the listener is closed, so that must be [kept](Listener::answer_all) for as long as any such process lives.
//!
//! A handler without `SA_RESTART` makes a waiting call fail with `EINTR`, which `dash` does not expect of `cd` or of a pattern. So each
//! handler of `SIGCHLD` is given that flag. No program can rely on its lack, since the signal may as well come just before a call.

pub mod locks;
pub mod names;
pub mod renewal;
mod tracer;

use crate::descriptor::{FIRST_PRIVATE, peers_user, receive_file, send_file};
use libc::{BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_LD, BPF_RET, BPF_W, c_ulong};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, fcntl_dupfd_cloexec, retry_on_intr};
use rustix::net::{self, AddressFamily, SendFlags, SocketAddrUnix, SocketFlags, SocketType};
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::io;
use std::mem::{ManuallyDrop, offset_of};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::time::Duration;

const X86_64: u32 = 0xC000_003E;
const I386: u32 = 0x4000_0003;
/// The calls of the x32 interface have this bit in their numbers.
const X32: u32 = 0x4000_0000;
/// Linux 6.6 can run the listener on the core of the process that waits for it.
const SET_FLAGS: c_ulong = 0x4008_2104;
const SYNC_WAKE_UP: usize = 1;
/// What a child sends in the place of a listener.
const NO_LISTENER: u8 = 1;
const PAGE_BYTES: u64 = lockclock_memory::PAGE_SIZE as u64;

/// Calls that are to be reported.
#[derive(Clone, Copy)]
pub enum Rule {
    /// All that have this number.
    Always(i64),
    /// Those of them whose argument at this index has this value in its lower half.
    When(i64, usize, u32),
}

/// What a child needs to have itself watched.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// The abstract name of a listening stream socket.
    door: String,
    ticket: Ticket,
    renews: bool,
    /// Each instruction is a word.
    filter: Vec<u64>,
}

/// Tells the watcher whose child has come. It means what the watcher likes.
pub type Ticket = [u32; 2];

fn instruction(code: u32, [yes, no]: [u64; 2], operand: u32) -> u64 {
    u64::from(code) | yes << 16 | no << 24 | u64::from(operand) << 32
}

fn load(offset: usize) -> u64 {
    instruction(BPF_LD | BPF_W | BPF_ABS, [0, 0], offset as u32)
}

impl Plan {
    /// Every call of a 32-bit program is reported too, since its numbers mean other things.
    pub fn new(door: String, ticket: Ticket, rules: impl IntoIterator<Item = Rule>) -> Self {
        let report = instruction(BPF_RET, [0, 0], libc::SECCOMP_RET_USER_NOTIF);
        let filter = vec![
            load(offset_of!(libc::seccomp_data, arch)),
            instruction(BPF_JMP | BPF_JEQ, [1, 0], X86_64),
            report,
            load(offset_of!(libc::seccomp_data, nr)),
            instruction(BPF_JMP | BPF_JGE, [0, 1], X32),
            report,
            instruction(BPF_RET, [0, 0], libc::SECCOMP_RET_ALLOW),
        ];
        let handlers = Rule::When(libc::SYS_rt_sigaction, 0, libc::SIGCHLD as u32);
        Self { door, ticket, renews: false, filter }.with(rules.into_iter().chain([handlers]))
    }

    /// The same, for a child that needs a [`Renewal`](renewal::Renewal).
    pub fn renewing(self) -> Self {
        Self { renews: true, ..self }.with(names::rules_for(|_| true))
    }

    fn with(mut self, rules: impl Iterator<Item = Rule>) -> Self {
        let skip_unless = |value: u32, count| instruction(BPF_JMP | BPF_JEQ, [0, count], value);
        let number = load(offset_of!(libc::seccomp_data, nr));
        let report = instruction(BPF_RET, [0, 0], libc::SECCOMP_RET_USER_NOTIF);
        let allow = self.filter.pop();
        for rule in rules {
            match rule {
                Rule::Always(call) => self.filter.extend([skip_unless(call as u32, 1), report]),
                Rule::When(call, index, value) => {
                    let argument = load(offset_of!(libc::seccomp_data, args) + index * size_of::<u64>());
                    let test = [skip_unless(call as u32, 4), argument, skip_unless(value, 1), report, number];
                    self.filter.extend(test)
                }
            }
        }
        self.filter.extend(allow);
        self
    }

    /// For a new child. Returns once the watcher has [admitted](Arrival::admit) it, with a listener or without.
    ///
    /// The child may be running in its parent's memory, so this allocates nothing, and calls nothing of libc's.
    pub fn join(&self) -> io::Result<()> {
        let low =
            Raw::new(net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?);
        // The filter may name the number of a descriptor that the program has closed, and nobody could answer yet.
        let socket = Raw::new(fcntl_dupfd_cloexec(&low, FIRST_PRIVATE)?);
        let door = SocketAddrUnix::new_abstract_name(self.door.as_bytes())?;
        retry_on_intr(|| net::connect(&socket, &door))?;
        // Once the watcher is gone, any user can take its door's name.
        let owner = net::sockopt::socket_peercred(&socket)?.uid;
        if owner != rustix::process::geteuid() && !owner.is_root() {
            return Err(Errno::PERM.into());
        }
        let send = |bytes: &[u8]| retry_on_intr(|| net::send(&socket, bytes, SendFlags::NOSIGNAL));
        send([self.ticket[0], self.ticket[1], self.renews.into()].map(u32::to_ne_bytes).as_flattened())?;
        match self.install() {
            Ok(listener) => send_file(socket.as_fd(), listener.as_fd())?,
            Err(_) => drop(send(&[NO_LISTENER])?),
        }
        match retry_on_intr(|| rustix::io::read(&socket, &mut [0; 1]))? {
            0 => Err(Errno::CONNRESET.into()),
            _ => Ok(()),
        }
    }

    /// It fails if the process has a listener already, as in some containers, or if the filter is too long.
    fn install(&self) -> Result<Raw, Errno> {
        let len = self.filter.len().try_into().map_err(|_| Errno::INVAL)?;
        let program = libc::sock_fprog { len, filter: self.filter.as_ptr().cast_mut().cast() };
        let attempt = |more: c_ulong| {
            // Before Linux 5.16, a filter would otherwise slow the process down against speculation.
            let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW | more;
            let arguments =
                [libc::SECCOMP_SET_MODE_FILTER as usize, flags as usize, &raw const program as usize];
            // SAFETY: the kernel only reads the program, and nothing else knows of the new descriptor.
            unsafe { call(libc::SYS_seccomp, arguments).map(|it| Raw::new(OwnedFd::from_raw_fd(it as i32))) }
        };
        // From Linux 5.19 on, a handler need not interrupt a call that is being looked at.
        let best = || match attempt(libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV) {
            Err(Errno::INVAL) => attempt(0),
            outcome => outcome,
        };
        match best() {
            Err(Errno::ACCESS) => rustix::thread::set_no_new_privs(true).and_then(|()| best()),
            outcome => outcome,
        }
    }
}

/// A descriptor that is closed without libc.
struct Raw(ManuallyDrop<OwnedFd>);

impl Raw {
    fn new(file: OwnedFd) -> Self {
        Self(ManuallyDrop::new(file))
    }
}

impl AsFd for Raw {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Drop for Raw {
    fn drop(&mut self) {
        let number = self.0.as_raw_fd();
        // The filter may report a `close`, when nobody listens but by this very descriptor.
        // SAFETY: it is owned, and is not used again.
        unsafe {
            if call(libc::SYS_close_range, [number as usize, number as usize, 0]).is_err() {
                rustix::io::close(number)
            }
        }
    }
}

/// # Safety
/// The arguments must be good for that system call.
unsafe fn call(number: i64, [first, second, third]: [usize; 3]) -> Result<usize, Errno> {
    let result: isize;
    // SAFETY: the caller's promise.
    unsafe {
        std::arch::asm!(
            "syscall",
            inout("rax") number as isize => result, in("rdi") first, in("rsi") second, in("rdx") third,
            out("rcx") _, out("r11") _, options(nostack),
        );
    }
    usize::try_from(result).map_err(|_| Errno::from_raw_os_error(-result as i32))
}

/// A child at the watcher's door.
pub struct Arrival {
    socket: OwnedFd,
    /// Its process id.
    pub process: u32,
    /// That of its [`Plan`].
    pub ticket: Ticket,
    /// If its plan is [`Plan::renewing`].
    pub renewal: Option<renewal::Renewal>,
    /// None, if the kernel has refused it one.
    pub listener: Option<Listener>,
}

impl Arrival {
    /// Reads what a child of this user's has to say on a new connection.
    pub fn read(socket: OwnedFd) -> io::Result<Self> {
        if peers_user(&socket)? != rustix::process::geteuid() {
            return Err(Errno::PERM.into());
        }
        let process = net::sockopt::socket_peercred(&socket)?.pid.as_raw_pid() as u32;
        let mut words = [[0; 4]; 3];
        retry_on_intr(|| net::recv(&socket, words.as_flattened_mut(), net::RecvFlags::WAITALL))?;
        let mut byte = [0];
        let listener = receive_file(&socket, &mut byte).map(Listener::new);
        if listener.is_none() && byte != [NO_LISTENER] {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let [ticket @ .., renews] = words.map(u32::from_ne_bytes);
        Ok(Self { socket, process, ticket, renewal: (renews != 0).then(Default::default), listener })
    }

    /// Lets it go on. Nothing comes of that if it has been killed meanwhile.
    pub fn admit(self) -> Option<Listener> {
        retry_on_intr(|| net::send(&self.socket, &[0], SendFlags::NOSIGNAL)).ok().and(self.listener)
    }
}

/// Where the calls of one child and its descendants wait.
pub struct Listener(OwnedFd);

/// What a listener has.
#[derive(Debug, PartialEq)]
pub enum News {
    /// A call, which is to be [taken](Listener::take).
    Call,
    /// Nothing yet.
    Nothing,
    /// All its processes have ended, and have been reaped.
    End,
}

/// A system call that has yet to be made.
#[derive(Clone, Copy, Debug)]
pub struct Call {
    id: u64,
    /// The id of the thread that makes it.
    pub thread: u32,
    /// None if it is not a 64-bit program's.
    pub number: Option<i64>,
    /// Its number if it is a 32-bit program's.
    pub narrow_number: Option<u32>,
    /// As they are in the registers.
    pub arguments: [u64; 6],
}

impl Listener {
    /// Takes the descriptor of one.
    pub fn new(file: OwnedFd) -> Self {
        let listener = Self(file);
        // SAFETY: it takes no pointer. An older kernel refuses it, which only costs time.
        let _is_quick = unsafe { listener.control(SET_FLAGS, SYNC_WAKE_UP) };
        listener
    }

    /// # Safety
    /// The argument must be good for that request.
    unsafe fn control(&self, request: c_ulong, argument: usize) -> Result<usize, Errno> {
        // SAFETY: the caller's promise.
        retry_on_intr(|| unsafe {
            call(libc::SYS_ioctl, [self.0.as_raw_fd() as usize, request as usize, argument])
        })
    }

    /// Waits for news, but no longer than any `patience`.
    pub fn wait(&self, patience: Option<Duration>) -> News {
        let (mut ready, patience) =
            ([PollFd::new(self, PollFlags::IN)], patience.and_then(|it| it.try_into().ok()));
        match poll(&mut ready, patience.as_ref()).map(|_| ready[0].revents()) {
            Ok(events) if events.contains(PollFlags::IN) => News::Call,
            Ok(events) if events.contains(PollFlags::HUP) => News::End,
            _ => News::Nothing,
        }
    }

    /// Takes the call of which [`Self::wait`] has told, unless a signal has ended it or no rule had asked for it. It must then be answered.
    pub fn take(&self) -> Option<Call> {
        // SAFETY: the kernel wants zeroes, and fills them in.
        let note = unsafe {
            let mut note: libc::seccomp_notif = std::mem::zeroed();
            self.control(libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut note as usize).ok()?;
            note
        };
        let call = Call::new(note.id, note.pid, note.data.arch, note.data.nr as u32, note.data.args);
        if call.number != Some(libc::SYS_rt_sigaction) {
            return Some(call);
        }
        self.ask_for_restarts(&call);
        self.answer(&call, None);
        None
    }

    /// Adds `SA_RESTART` to the action of a `sigaction`. libc gives the kernel a copy of its own, on the stack.
    fn ask_for_restarts(&self, call: &Call) {
        let (action, mut words) = (call.arguments[1], [[0; size_of::<usize>()]; 2]);
        let is_read = call.read(action, words.as_flattened_mut()).is_ok();
        let [handler, flags] = words.map(usize::from_ne_bytes);
        if is_read && ![libc::SIG_DFL, libc::SIG_IGN].contains(&handler) && self.is_waiting(call) {
            // If this fails, the action stays as the program has made it.
            let flags = flags | libc::SA_RESTART as usize;
            let _is_written = call.write(action + size_of::<usize>() as u64, &flags.to_ne_bytes());
        }
    }

    /// Whether a call still waits. If so, all that has been found under its thread's id so far was that thread's.
    pub fn is_waiting(&self, call: &Call) -> bool {
        // SAFETY: the kernel only reads the id.
        unsafe { self.control(libc::SECCOMP_IOCTL_NOTIF_ID_VALID, &raw const call.id as usize) }.is_ok()
    }

    /// Has the kernel make a call, or else gives it this `outcome` without that.
    pub fn answer(&self, call: &Call, outcome: Option<Result<i64, Errno>>) {
        let (val, error, flags) = match outcome {
            None => (0, 0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
            Some(Ok(value)) => (value, 0, 0),
            Some(Err(error)) => (0, -error.raw_os_error(), 0),
        };
        let answer = libc::seccomp_notif_resp { id: call.id, val, error, flags };
        // SAFETY: the kernel only reads it. It fails if a signal has ended the call, which then needs no answer.
        let _has_waited = unsafe { self.control(libc::SECCOMP_IOCTL_NOTIF_SEND, &raw const answer as usize) };
    }

    /// Has every call made for which no error is given, until all the processes have ended.
    pub fn answer_all(&self, error_of: impl Fn(&Call) -> Option<Errno>) {
        loop {
            match self.wait(None) {
                News::Call => self.take().iter().for_each(|call| self.answer(call, error_of(call).map(Err))),
                News::Nothing => {}
                News::End => return,
            }
        }
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Call {
    fn new(id: u64, thread: u32, architecture: u32, raw: u32, arguments: [u64; 6]) -> Self {
        let number = (architecture == X86_64 && raw < X32).then_some(raw.into());
        Self { id, thread, number, narrow_number: (architecture == I386).then_some(raw), arguments }
    }

    /// Reads the caller's memory. It fails with `EFAULT` where the call itself will, and otherwise if that is closed to this process.
    pub fn read(&self, address: u64, bytes: &mut [u8]) -> Result<(), Errno> {
        let own = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
        let its = libc::iovec { iov_base: address as *mut _, iov_len: bytes.len() };
        // SAFETY: it writes only those bytes.
        match usize::try_from(unsafe { libc::process_vm_readv(self.thread as i32, &own, 1, &its, 1, 0) }) {
            Ok(count) if count == bytes.len() => Ok(()),
            Ok(_) => Err(Errno::FAULT),
            Err(_) => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)),
        }
    }

    /// Writes to it.
    pub fn write(&self, address: u64, bytes: &[u8]) -> Result<(), Errno> {
        let own = libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
        let its = libc::iovec { iov_base: address as *mut _, iov_len: bytes.len() };
        // SAFETY: it only reads this process's memory.
        let count = unsafe { libc::process_vm_writev(self.thread as i32, &own, 1, &its, 1, 0) };
        if count == bytes.len() as isize { Ok(()) } else { Err(Errno::FAULT) }
    }

    /// Reads the path to which an argument points. One that is too long counts as a fault.
    pub fn path(&self, index: usize) -> Result<OsString, Errno> {
        let mut text = Vec::new();
        while text.len() < libc::PATH_MAX as usize {
            // The next page may not be there.
            let (known, address) = (text.len(), self.arguments[index].wrapping_add(text.len() as u64));
            text.resize(known + (PAGE_BYTES - address % PAGE_BYTES) as usize, 0);
            self.read(address, &mut text[known..])?;
            if let Some(length) = text.iter().position(|&byte| byte == 0) {
                text.truncate(length);
                return Ok(OsString::from_vec(text));
            }
        }
        Err(Errno::FAULT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::linux::net::SocketAddrExt;
    use std::os::unix::net::{SocketAddr, UnixListener};
    use std::os::unix::process::CommandExt;
    use std::process::Command;

    #[test]
    fn a_grandchilds_calls_are_seen_and_can_be_answered() {
        let name = format!("lockclock-test/{}", std::process::id());
        let door = UnixListener::bind_addr(&SocketAddr::from_abstract_name(&name).unwrap()).unwrap();
        let rules = [Rule::Always(libc::SYS_openat), Rule::When(libc::SYS_kill, 0, 1 << 30)];
        let plan = Plan::new(name, [7, 8], rules);
        let mut shell = Command::new("sh");
        shell.args(["-c", "cat /dev/$(echo null) && kill -0 $$ && kill -0 1073741824"]);
        // SAFETY: it only makes system calls.
        unsafe { shell.pre_exec(move || plan.join()) };
        let parent = std::thread::spawn(move || shell.status().unwrap());
        let arrival = Arrival::read(door.accept().unwrap().0.into()).unwrap();
        assert_eq!(arrival.ticket, [7, 8]);
        let (listener, mut opened, mut kills) = (arrival.admit().unwrap(), Vec::new(), 0);
        while listener.wait(None) != News::End {
            let Some(call) = listener.take() else { continue };
            let is_kill = call.number == Some(libc::SYS_kill);
            opened.extend((!is_kill).then(|| call.path(1).unwrap()));
            kills += usize::from(is_kill);
            listener.answer(&call, is_kill.then_some(Ok(0)));
        }
        assert!(parent.join().unwrap().success());
        assert!(opened.contains(&"/dev/null".into()) && kills == 1, "{opened:?}, {kills}");
    }
}
