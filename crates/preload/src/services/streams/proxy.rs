//! A stream that stands for another thread's, at the same address.

use super::visit::{Description, Operation, Report, Visit, describe};
use super::*;
use crate::base::context::{Flag, MAIN, Solo, in_program, me};
use crate::base::neighbours::neighbours;
use crate::base::{arenas, layout, signals, stop};
use crate::remote::mapped;
use crate::{remote, synchronisation};
use libc::{c_char, c_void, off_t};
use lockclock::interpose::fail;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::WorkerId;
use std::collections::{BTreeMap, VecDeque};

/// The most that is gathered of one call's writes before they are sent.
const MAX_GATHERED: usize = 1 << 20;
const STATUS: c_int = AT_END | FAILED;

pub(super) struct Proxy {
    stream: usize,
    owner: WorkerId,
    /// What the real stream was like when this was built.
    real: Description,
    /// Whether its file had mappings then.
    is_mapped: bool,
    /// What the call in progress has written so far, if that `is_gathering`.
    gathered: Vec<u8>,
    pub is_gathering: bool,
    /// Bytes that have been read from the real stream, and not by the program.
    ahead: VecDeque<u8>,
    /// How many times the program has locked it, and whether the deputy holds the real lock.
    pub depth: usize,
    pub is_locked: bool,
}

#[repr(C)]
struct Functions {
    read: unsafe extern "C" fn(usize, *mut u8, usize) -> isize,
    write: unsafe extern "C" fn(usize, *const u8, usize) -> isize,
    seek: unsafe extern "C" fn(usize, *mut off_t, c_int) -> c_int,
    close: *const c_void,
}

unsafe extern "C" {
    fn fopencookie(cookie: usize, mode: *const c_char, functions: Functions) -> *mut FILE;
}

static PROXIES: Solo<BTreeMap<usize, Proxy>> = Solo::new();
/// False only if there is none. Every synchronisation asks.
static MAY_HAVE_ANY: Flag = Flag::new();
static HAS_NEWS: Flag = Flag::new();
/// Whether pushed-back bytes are being taken out of a proxy, which must then read no others.
static IS_DRAINING: Flag = Flag::new();

/// Has a thread's standard input ask for one byte at a time, as a proxy does.
pub fn start() {
    libcs_fcloseall();
    if me() != MAIN {
        // SAFETY: the stream has not been used.
        unsafe { libc::setvbuf(standard_input() as _, std::ptr::null_mut(), libc::_IONBF, 0) };
    }
}

/// Whether the program means another thread's stream by this.
pub fn is_foreign(stream: *mut FILE) -> bool {
    match stream.addr() {
        address if address == standard_input() => in_program() && me() != MAIN,
        address => pages::holds(address) && in_program() && !arenas::own().libc_area().contains(&address),
    }
}

/// Builds a proxy, if a fault at this address means that the program needs one.
pub fn build_at(address: usize) -> bool {
    let stream = address / PAGE_SIZE * PAGE_SIZE;
    let is_needed = is_foreign(stream as _) && !PROXIES.with(|proxies| proxies.contains_key(&stream));
    if is_needed {
        runtime::holding_handlers(|| build(stream));
    }
    is_needed
}

fn build(stream: usize) {
    let owner = if stream == standard_input() { MAIN } else { arenas::tenant_at(stream) };
    let lost = Description { flags: FAILED, descriptor: -2, orientation: -1, ..Description::default() };
    let Some(real) = remote::ask(owner, describe, stream).unwrap_or(Some(lost)) else {
        stop(format_args!("used a FILE at {stream:#x}, which has been closed"));
    };
    let is_mapped =
        mapped::refuse_deputy(real.descriptor, real.flags & NO_WRITES == 0, "another thread's FILE");
    if real.orientation > 0 {
        stop(format_args!(
            "used another thread's FILE that is of wide characters. That works only in the thread that opened it"
        ));
    }
    if real.is_read_ahead_by_cin {
        stop(format_args!(
            "used the standard input, which main's std::cin reads ahead after sync_with_stdio(false); leave that call out"
        ));
    }
    // SAFETY: the page is nobody's here, and libc makes a whole stream in it.
    unsafe {
        if stream != standard_input() {
            layout::map_private(&(stream..stream + PAGE_SIZE)).expect("no other worker's arena is mapped");
            let functions = Functions { read, write, seek, close: std::ptr::null() };
            let (made, _) = pages::placing(stream, || fopencookie(stream, c"r+".as_ptr(), functions));
            assert_eq!(made.addr(), stream, "a stream is the first thing that fopencookie allocates");
            next!(fn setvbuf(*mut FILE, *mut c_char, c_int, usize) -> c_int)(made, 0 as _, libc::_IONBF, 0);
            // A function on wide characters would fail silently. Now it faults, and that is explained.
            let Fields { descriptor, orientation, wide_data, .. } = fields(stream);
            (*descriptor, *orientation, *wide_data) =
                (real.descriptor, 0, stream - stream % layout::LIBC_BYTES);
        }
        let copied = STATUS | NO_READS | NO_WRITES;
        fields(stream).flags = fields(stream).flags & !copied | real.flags & copied;
    }
    let (gathered, ahead) = Default::default();
    let proxy = Proxy {
        stream,
        owner,
        real,
        is_mapped,
        gathered,
        is_gathering: false,
        ahead,
        depth: 0,
        is_locked: false,
    };
    MAY_HAVE_ANY.set(true);
    PROXIES.with(|proxies| proxies.insert(stream, proxy));
}

/// Runs `work` on the proxy of a foreign stream.
pub(super) fn with<R>(stream: usize, work: impl FnOnce(&mut Proxy) -> R) -> R {
    runtime::pause::catch_up();
    runtime::holding_handlers(|| {
        if !PROXIES.with(|proxies| proxies.contains_key(&stream)) {
            build(stream);
        }
        let work = |proxy: &mut Proxy| (work(proxy), proxy.is_mapped);
        let (result, is_mapped) =
            PROXIES.with(|proxies| work(proxies.get_mut(&stream).expect("it has been built")));
        if is_mapped {
            (neighbours().show_unseen_writes)();
        }
        result
    })
}

/// The same, again and again while it gives `ERESTART`. It is told whether it may, which is so if handlers can run in between.
pub(super) fn repeating<T, R>(
    stream: usize,
    work: impl Fn(&mut Proxy, bool) -> (T, Result<R, c_int>),
) -> (T, Result<R, c_int>) {
    let mut may_be_repeated = true;
    loop {
        match with(stream, |proxy| work(proxy, may_be_repeated)) {
            (_, Err(libc::ERESTART)) => may_be_repeated = !signals::is_signalled(),
            outcome => return outcome,
        }
    }
}

fn streams() -> Vec<usize> {
    PROXIES.with(|proxies| proxies.keys().copied().collect())
}

/// Ends the proxies, as the thread synchronises. Those that it has locked stay, and so do all in a signal handler,
/// which may have interrupted a function that is using one.
pub fn discard_all() {
    if MAY_HAVE_ANY.get() && !runtime::in_handler() {
        streams().into_iter().filter(|&stream| with(stream, |proxy| proxy.depth == 0)).for_each(discard);
        MAY_HAVE_ANY.set(!streams().is_empty());
    }
}

/// To be told of each interrupt. A plain load of a flag may now hand the thread a stream that another has changed.
pub fn note_news() {
    HAS_NEWS.set(true);
}

/// Ends the proxies if there has been one. To be called as a function on a stream begins.
pub fn discard_if_told() {
    if in_program() && !runtime::in_handler() && HAS_NEWS.replace(false) {
        discard_all();
    }
}

pub(super) fn discard(stream: usize) {
    runtime::holding_handlers(|| {
        with(stream, Proxy::settle);
        if stream != standard_input() {
            // SAFETY: it is ours, and the program's next touch of it builds another.
            unsafe {
                next!(fn fclose(*mut FILE) -> c_int)(stream as _);
                rustix::mm::munmap(stream as _, PAGE_SIZE).expect("it was mapped");
            }
        }
        PROXIES.with(|proxies| proxies.remove(&stream));
    });
}

impl Proxy {
    fn flags(&self) -> &'static mut c_int {
        // SAFETY: the stream lasts as long as this does, and only this thread uses it.
        unsafe { &mut fields(self.stream).flags }
    }

    /// Takes out what the program has pushed back. libc must not be in the middle of using the stream.
    pub fn drain(&mut self) {
        // SAFETY: as above.
        let Fields { flags, next_unread, end_of_unread, .. } = *unsafe { fields(self.stream) };
        if flags & HAS_PUSHBACK != 0 || next_unread < end_of_unread {
            // SAFETY: as above.
            let next = || u8::try_from(unsafe { getc_unlocked(self.stream as _) }).ok();
            self.ahead =
                IS_DRAINING.during(|| std::iter::from_fn(next).chain(self.ahead.drain(..)).collect());
            *self.flags() = *self.flags() & !STATUS | flags & STATUS;
        }
    }

    /// Leaves the real stream as the program thinks it is, and unlocked.
    pub fn settle(&mut self) {
        self.drain();
        let differs = (self.real.flags ^ *self.flags()) & STATUS != 0;
        if self.is_locked || differs || !self.ahead.is_empty() {
            // It writes nothing, so it fails only if the stream is gone, which the next call is told.
            _ = self.visit(Operation::Nothing);
        }
    }

    /// Forgets a stream that has been closed.
    pub fn note_closed(&mut self) {
        (self.depth, self.is_locked, self.real.flags) = (0, false, *self.flags());
    }

    fn pack(&mut self, operation: Operation, flags: c_int, may_be_repeated: bool) -> Visit {
        let may_be_repeated = may_be_repeated && self.ahead.is_empty();
        let (cleared, raised) = (self.real.flags & !flags & STATUS, flags & !self.real.flags & STATUS);
        let unread = Vec::from(std::mem::take(&mut self.ahead)).into();
        self.is_locked = self.depth > 0;
        // SAFETY: as above.
        let is_wide = unsafe { fields(self.stream) }.orientation > 0;
        Visit {
            is_wide,
            may_be_repeated,
            is_mapped: self.is_mapped,
            stream: self.stream,
            cleared,
            raised,
            unread,
            operation,
            keeps_lock: self.is_locked,
        }
    }

    /// Has the real stream catch up with this one, and then do `operation`. Gives its result, and what it has read.
    pub fn visit(&mut self, operation: Operation) -> (Result<i64, c_int>, Vec<u8>) {
        let is_repeated = matches!(operation, Operation::Lock | Operation::Read(_) | Operation::ReadAhead);
        self.try_visit(operation, is_repeated)
    }

    /// The same. If it `may_be_repeated`, it gives `ERESTART` when that is to be done once the handlers have run.
    pub fn try_visit(
        &mut self,
        operation: Operation,
        may_be_repeated: bool,
    ) -> (Result<i64, c_int>, Vec<u8>) {
        let gathered = std::mem::take(&mut self.gathered);
        let (report, read) = self.exchange(&gathered, operation, may_be_repeated);
        if report.result == Err(libc::ERESTART) {
            self.gathered = gathered;
        }
        (report.result, read)
    }

    fn exchange(&mut self, written: &[u8], operation: Operation, may_be_repeated: bool) -> (Report, Vec<u8>) {
        let reads = matches!(operation, Operation::Read(_) | Operation::ReadAhead);
        if self.real.is_output && !reads {
            (neighbours().flush_output)();
        }
        if self.real.is_channel && !reads {
            synchronisation::publish_in_passing();
        }
        let visit = self.pack(operation, *self.flags(), may_be_repeated);
        let (report, read) =
            remote::ask_with(self.owner, Visit::run, visit, &[written], signals::is_signalled).unwrap_or((
                Report { result: Err(libc::EIO), taken: 0, flags: FAILED, flushed: None },
                Vec::new(),
            ));
        if report.result == Err(libc::ERESTART) {
            self.is_locked = false;
            return (report, read);
        }
        report.flushed.iter().for_each(|it| (neighbours().note_unseen_write)(it.inode, it.offsets.clone()));
        self.real.flags = self.real.flags & !STATUS | report.flags & STATUS;
        *self.flags() = *self.flags() & !STATUS | report.flags & STATUS;
        if reads && report.result == Err(libc::EBADF) && self.real.descriptor == libc::STDIN_FILENO {
            remote::vacancies::refuse_missed_input();
        }
        if report.result == Err(libc::EPIPE) {
            signals::raise(libc::SIGPIPE);
        }
        if self.real.is_channel && reads {
            synchronisation::refresh();
        }
        (report, read)
    }

    /// Reads up to `count` bytes. An error is `None` if the read is to be made again once the handlers have run.
    pub fn read(&mut self, count: usize) -> (Vec<u8>, Result<(), Option<c_int>>) {
        if count == 1 && !self.ahead.is_empty() {
            return (self.ahead.drain(..1).collect(), Ok(()));
        }
        let operation =
            if count == 1 && self.depth > 0 { Operation::ReadAhead } else { Operation::Read(count) };
        let (result, mut read) = self.visit(operation);
        let wanted = count.min(read.len());
        self.ahead = read.split_off(wanted).into();
        let is_final =
            |&error: &c_int| error != libc::ERESTART && (error != libc::EINTR || !signals::is_restarted());
        (read, result.map(drop).map_err(|error| Some(error).filter(is_final)))
    }

    /// Gives how many of the bytes were taken, and the error if that is not all.
    fn write(&mut self, bytes: &[u8], may_be_repeated: bool) -> (usize, Result<(), c_int>) {
        if !self.is_gathering {
            let report = self.exchange(bytes, Operation::Nothing, may_be_repeated).0;
            return (report.taken, report.result.map(drop));
        }
        self.gathered.extend_from_slice(bytes);
        let result = if self.gathered.len() < MAX_GATHERED { Ok(()) } else { self.send_gathered(false) };
        (result.map_or(0, |()| bytes.len()), result)
    }

    pub fn send_gathered(&mut self, may_be_repeated: bool) -> Result<(), c_int> {
        if self.gathered.is_empty() {
            Ok(())
        } else {
            self.try_visit(Operation::Nothing, may_be_repeated).0.map(drop)
        }
    }
}

/// Does the `read` by which libc fills a thread's standard input. It is told from the program's own by its buffer.
pub fn read_input(buffer: usize) -> Option<Result<usize, rustix::io::Errno>> {
    let stream = standard_input();
    (me() != MAIN && (stream..stream + size_of::<Fields>()).contains(&buffer)).then(|| {
        // SAFETY: the buffer holds one byte.
        let result = unsafe { read_byte(stream, buffer as _) };
        result.map_err(rustix::io::Errno::from_raw_os_error)
    })
}

unsafe fn read_byte(stream: usize, buffer: *mut u8) -> Result<usize, c_int> {
    while !IS_DRAINING.get() {
        match with(stream, |proxy| proxy.read(1)) {
            (read, Ok(())) => {
                // SAFETY: the caller's promise.
                unsafe { buffer.copy_from_nonoverlapping(read.as_ptr(), read.len()) };
                return Ok(read.len());
            }
            (_, Err(Some(error))) => return Err(error),
            (_, Err(None)) => {}
        }
    }
    Ok(0)
}

unsafe extern "C" fn read(stream: usize, buffer: *mut u8, _: usize) -> isize {
    // SAFETY: libc's buffer holds at least one byte.
    unsafe { read_byte(stream, buffer) }.map_or_else(|error| fail(error) as isize, |count| count as isize)
}

unsafe extern "C" fn write(stream: usize, bytes: *const u8, count: usize) -> isize {
    // SAFETY: libc passes that many bytes.
    let bytes = unsafe { std::slice::from_raw_parts(bytes, count) };
    (neighbours().before_sign)();
    let (taken, result) = repeating(stream, |proxy, may| proxy.write(bytes, may));
    if let Err(error) = result {
        fail(error);
    }
    taken as isize
}

unsafe extern "C" fn seek(stream: usize, position: *mut off_t, from: c_int) -> c_int {
    // SAFETY: libc passes a good pointer.
    let position = unsafe { &mut *position };
    let result = with(stream, |proxy| {
        // A seek by nothing is how libc asks for the position. The program's own do not come here.
        if (*position, from) != (0, libc::SEEK_CUR) {
            proxy.visit(Operation::Seek(*position, from)).0?;
        }
        proxy.visit(Operation::Tell).0
    });
    result.map_or_else(fail, |found| {
        *position = found;
        0
    })
}
