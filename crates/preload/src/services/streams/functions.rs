//! The functions of libc that a proxy alone would not serve: those that open, lock, flush or close a stream.

use super::proxy::{self, is_foreign};
use super::visit::{Operation, open};
use super::{AT_END, FAILED, buffers, count_pending, drop_buffered, fields, retired, standard_input};
use crate::base::context::{in_program, is_deputy, me};
use crate::base::interposers::interposers;
use crate::base::neighbours::neighbours;
use crate::base::stop;
use crate::heap::{libcs, pages};
use crate::remote;
use crate::remote::{descriptors, vacancies};
use libc::{FILE, c_char, c_int};
use lockclock::interpose::fail;
use lockclock::runtime;
use std::cell::Cell;
use std::ffi::CStr;

type Text = *const c_char;

thread_local! {
    static IS_OPENING: Cell<bool> = const { Cell::new(false) };
}

/// Whether libc is opening a stream for this thread. Its descriptor must then be in this process too.
pub fn is_opening() -> bool {
    IS_OPENING.get()
}

/// Runs a function that opens a stream, and gives the stream a page of its own.
pub fn opening(open: impl FnOnce() -> *mut FILE) -> *mut FILE {
    let page = if in_program() || is_deputy() { libcs::reserve_page() } else { None };
    let Some(page) = page else {
        return open();
    };
    let was_opening = IS_OPENING.replace(true);
    let placed = pages::placing(page, open);
    IS_OPENING.set(was_opening);
    match placed {
        (stream, _) if stream.addr() == page => pages::list(page),
        (stream, is_used) => return if is_used { stream } else { (libcs::free(page), stream).1 },
    }
    page as _
}

/// Runs `freopen`, which can replace only a stream that is here.
pub fn reopening(stream: *mut FILE, reopen: impl FnOnce() -> *mut FILE) -> *mut FILE {
    if is_foreign(stream) {
        stop(format_args!(
            "called freopen on another thread's FILE; that works only in the thread that opened it"
        ));
    }
    vacancies::ignoring(reopen)
}

/// The real lock is taken by the first RPC that follows.
pub fn lock(stream: *mut FILE) {
    proxy::with(stream.addr(), |proxy| proxy.depth += 1);
}

/// Takes the real lock at once. False if it `is_try`, and another thread has it.
pub fn lock_now(stream: *mut FILE, is_try: bool) -> bool {
    let attempt = |proxy: &mut proxy::Proxy| {
        if is_try && !proxy.is_locked {
            // A visit that is refused must carry nothing.
            proxy.settle();
        }
        proxy.depth += 1;
        let operation = if is_try { Operation::Try } else { Operation::Lock };
        let error = if proxy.is_locked { None } else { (proxy.drain(), proxy.visit(operation).0).1.err() };
        if let Some(libc::EBUSY | libc::ERESTART) = error {
            (proxy.depth, proxy.is_locked) = (proxy.depth - 1, false);
        }
        error
    };
    loop {
        match proxy::with(stream.addr(), attempt) {
            Some(libc::ERESTART) => {}
            error => return error != Some(libc::EBUSY),
        }
    }
}

/// `fopen` of a name such as `/dev/stdin`, if that stands for another thread's descriptor, or of a file that is to have
/// one of `main`'s numbers. The stream is made where its descriptor is.
///
/// # Safety
/// Both must be C strings.
pub unsafe fn open_by_descriptors_name(path: Text, mode: Text) -> Option<*mut FILE> {
    // SAFETY: the caller's promise.
    unsafe {
        // A foreign stream cannot do all that one's own can, and only a plain one for reading is likely meant as the input.
        let is_meant = |vacancy| {
            let mode = CStr::from_ptr(mode).to_bytes();
            vacancy != libc::STDIN_FILENO || mode.starts_with(b"r") && !mode.contains(&b',')
        };
        let is_elsewhere = || {
            descriptors::owner_by_name(CStr::from_ptr(path)).is_some()
                || vacancies::first().is_some_and(is_meant)
        };
        (in_program() && !path.is_null() && is_elsewhere()).then_some(())?;
        let letters = CStr::from_ptr(mode).to_bytes().split(|&letter| letter == b',').next()?;
        let flags = match letters.first()? {
            b'r' => 0,
            b'w' => libc::O_CREAT | libc::O_TRUNC,
            b'a' => libc::O_CREAT | libc::O_APPEND,
            _ => return None,
        };
        let access = match (letters.contains(&b'+'), flags) {
            (true, _) => libc::O_RDWR,
            (false, 0) => libc::O_RDONLY,
            (false, _) => libc::O_WRONLY,
        };
        let closing = if letters.contains(&b'e') { libc::O_CLOEXEC } else { 0 };
        let exclusive = if letters.contains(&b'x') { libc::O_EXCL } else { 0 };
        let descriptor = libc::open(path, flags | access | closing | exclusive, 0o666);
        if descriptor >= 0 && access == libc::O_WRONLY && flags & libc::O_APPEND != 0 {
            // `fopen` does so, and `fdopen` does not. It fails for a pipe, which has no end to go to.
            libc::lseek(descriptor, 0, libc::SEEK_END);
        }
        Some(if descriptor < 0 { std::ptr::null_mut() } else { fdopen(descriptor, mode) })
    }
}

pub fn unlock(stream: *mut FILE) {
    proxy::with(stream.addr(), |proxy| {
        proxy.depth = proxy.depth.saturating_sub(1);
        if proxy.depth == 0 && proxy.is_locked {
            proxy.settle();
        }
    });
}

/// Runs a call that writes to a foreign stream in pieces, and sends those together. It gives -1 if that fails.
pub fn gathering(stream: *mut FILE, call: impl FnOnce() -> c_int) -> c_int {
    let was_gathering = proxy::with(stream.addr(), |proxy| {
        proxy.depth += 1;
        std::mem::replace(&mut proxy.is_gathering, true)
    });
    let result = call();
    let ((), sent) = proxy::repeating(stream.addr(), |proxy, may_be_repeated| {
        (proxy.depth, proxy.is_gathering) = (proxy.depth - 1, was_gathering);
        let sent = proxy.send_gathered(may_be_repeated);
        proxy.depth += usize::from(sent == Err(libc::ERESTART));
        if proxy.depth == 0 && proxy.is_locked {
            proxy.settle();
        }
        ((), sent)
    });
    sent.map_or_else(fail, |()| result)
}

/// `setvbuf` of a foreign stream.
pub fn set_buffering(stream: *mut FILE, mode: c_int, size: Option<usize>) -> c_int {
    apply(stream, Operation::Buffer(mode, size))
}

/// `fread` of a foreign stream, in bytes.
pub fn read_foreign(stream: *mut FILE, mut rest: &mut [u8]) -> usize {
    let count = rest.len();
    while !rest.is_empty() {
        let (read, result) = proxy::with(stream.addr(), |proxy| (proxy.drain(), proxy.read(rest.len())).1);
        rest.split_off_mut(..read.len()).expect("no more is read than is asked for").copy_from_slice(&read);
        let flag = match result {
            Ok(()) if !rest.is_empty() => AT_END,
            Err(Some(error)) => (fail(error), FAILED).1,
            _ => continue,
        };
        // SAFETY: it is a proxy.
        unsafe { fields(stream.addr()).flags |= flag };
        break;
    }
    count - rest.len()
}

pub(super) fn visit(stream: *mut FILE, operation: Operation) -> Result<i64, c_int> {
    proxy::repeating(stream.addr(), |proxy, may| (proxy.drain(), proxy.try_visit(operation, may).0)).1
}

fn apply(stream: *mut FILE, operation: Operation) -> c_int {
    (neighbours().before_sign)();
    visit(stream, operation).map_or_else(fail, |result| result as c_int)
}

/// `fclose`, or `pclose` if it `is_pipe`.
pub fn close(stream: *mut FILE, is_pipe: bool, close_own: impl FnOnce() -> c_int) -> c_int {
    let operation = if is_pipe { Operation::ClosePipe } else { Operation::Close };
    if !is_foreign(stream) {
        pages::unlist(stream.addr());
        return buffers::closing(stream, close_own);
    }
    runtime::holding_handlers(|| {
        let result = apply(stream, operation);
        proxy::with(stream.addr(), proxy::Proxy::note_closed);
        proxy::discard(stream.addr());
        result
    })
}

interposers! {
    fn [fdopen](descriptor: c_int, mode: Text) -> *mut FILE as real => {
        // A deputy could not write to a descriptor that is elsewhere, so the stream is opened where that is.
        let attempt = || match in_program().then(|| descriptors::owner_of(descriptor)).flatten() {
            Some(owner) => Some(remote::ask(owner, open, (descriptor, CStr::from_ptr(mode).into()))??.map_err(fail).unwrap_or(0) as _),
            None => Some(opening(|| real(descriptor, mode))),
        };
        descriptors::with_owners(attempt).unwrap_or_else(|| (fail(libc::EBADF), std::ptr::null_mut()).1)
    };
    fn [tmpfile, tmpfile64]() -> *mut FILE as real => opening(|| real());
    fn [__fpending](stream: *mut FILE) -> usize => {
        // It has no way to fail. A visit does so only if the stream is gone, with all that it had to write, and sets its error flag.
        if is_foreign(stream) { visit(stream, Operation::CountPending).unwrap_or(0) as usize } else { count_pending(stream) }
    };
    fn [__fpurge](stream: *mut FILE) => if is_foreign(stream) { _ = visit(stream, Operation::Purge) } else { drop_buffered(stream) };
    /// The flags of `stdin` are always there, so no fault says that its proxy must be built.
    fn [feof, feof_unlocked, ferror, ferror_unlocked, clearerr, clearerr_unlocked, getc, fgetc, _IO_getc, __uflow](stream: *mut FILE)
        -> c_int as real => (catch_up(stream), real(stream)).1;
    fn [ungetc](byte: c_int, stream: *mut FILE) -> c_int as real => (catch_up(stream), real(byte, stream)).1;
    fn [getchar]() -> c_int as real => (catch_up(standard_input() as _), real()).1;
}

fn catch_up(stream: *mut FILE) {
    if stream.addr() == standard_input() && is_foreign(stream) {
        proxy::with(stream.addr(), |_| ());
    }
}

/// `fflush`. With null, it reaches every thread's streams.
pub fn flush(stream: *mut FILE, flush_own: impl FnOnce() -> c_int) -> c_int {
    if is_foreign(stream) {
        return apply(stream, Operation::Flush);
    } else if !(stream.is_null() && in_program()) {
        return flush_own();
    }
    let flush_there = |()| {
        let mut result = retired::take_owed(0);
        retired::flush_own(|_, error| result = Err(error));
        result
    };
    (neighbours().before_sign)();
    let others = descriptors::owners().into_iter().filter(|&owner| owner != me());
    // A process that is gone has closed its streams, or else its death is the program's news.
    let flush_in = |owner| {
        let files = remote::try_ask(owner, |()| retired::unflushed_files(), ())?;
        let mut result = None;
        (neighbours().around_unseen_writes)(&files, &mut || result = remote::try_ask(owner, flush_there, ()));
        result
    };
    let results: Vec<_> = others.filter_map(flush_in).collect();
    let own = flush_own();
    results.into_iter().find_map(Result::err).map_or(own, fail)
}
