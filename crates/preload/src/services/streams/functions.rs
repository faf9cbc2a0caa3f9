//! The functions of libc that a proxy alone would not serve: those that open, lock, flush or close a stream.

use super::proxy::{self, is_foreign};
use super::visit::{Operation, open};
use super::{AT_END, FAILED, fields, standard_input};
use crate::base::context::{in_program, is_deputy, me};
use crate::base::interposers::interposers;
use crate::base::stop;
use crate::heap::{libcs, pages};
use crate::remote;
use crate::remote::descriptors;
use libc::{FILE, c_char, c_int};
use lockclock::interpose::fail;
use lockclock::runtime;
use std::ffi::CStr;

type Text = *const c_char;

/// Runs a function that opens a stream, and gives the stream a page of its own.
pub fn opening(open: impl FnOnce() -> *mut FILE) -> *mut FILE {
    let page = if in_program() || is_deputy() { libcs::reserve_page() } else { None };
    let Some(page) = page else {
        return open();
    };
    match pages::placing(page, open) {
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
    reopen()
}

/// The real lock is taken by the first RPC that follows, so this always gives success.
pub fn lock(stream: *mut FILE) -> c_int {
    proxy::with(stream.addr(), |proxy| proxy.depth += 1);
    0
}

pub fn unlock(stream: *mut FILE) {
    proxy::with(stream.addr(), |proxy| {
        proxy.depth = proxy.depth.saturating_sub(1);
        if proxy.depth == 0 && proxy.is_locked {
            proxy.settle();
        }
    });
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
    proxy::with(stream.addr(), |proxy| (proxy.drain(), proxy.visit(operation).0).1)
}

fn apply(stream: *mut FILE, operation: Operation) -> c_int {
    visit(stream, operation).map_or_else(fail, |result| result as c_int)
}

fn close(stream: *mut FILE, operation: Operation, close_own: impl FnOnce() -> c_int) -> c_int {
    if !is_foreign(stream) {
        pages::unlist(stream.addr());
        return close_own();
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
        let Some(owner) = in_program().then(|| descriptors::owner_of(descriptor)).flatten() else {
            return opening(|| real(descriptor, mode));
        };
        // A deputy could not write to a descriptor that is elsewhere, so the stream is opened where that is.
        let opened = remote::ask(owner, open, (descriptor, CStr::from_ptr(mode).into()));
        opened.unwrap_or(Err(libc::EBADF)).map_err(fail).unwrap_or(0) as _
    };
    fn [tmpfile, tmpfile64]() -> *mut FILE as real => opening(|| real());
    fn [fflush, fflush_unlocked](stream: *mut FILE) -> c_int as real => {
        if stream.is_null() && in_program() {
            flush_others();
        }
        if is_foreign(stream) { apply(stream, Operation::Flush) } else { real(stream) }
    };
    fn [fclose](stream: *mut FILE) -> c_int as real => close(stream, Operation::Close, || real(stream));
    fn [pclose](stream: *mut FILE) -> c_int as real => close(stream, Operation::ClosePipe, || real(stream));
}

/// `fflush(NULL)` reaches every thread's streams.
fn flush_others() {
    let outputs = proxy::streams().into_iter().filter(|&stream| stream != standard_input());
    outputs.for_each(|stream| _ = apply(stream as _, Operation::Flush));
    for owner in descriptors::owners().into_iter().filter(|&owner| owner != me()) {
        remote::try_ask(owner, |()| super::flush_own(), ());
    }
}
