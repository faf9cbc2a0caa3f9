//! `getopt` and its kin, whose place in the arguments is the whole program's, like any global.
//!
//! Their four public variables are a [setting](crate::services::settings). libc keeps the rest in a record that has no symbol: its
//! place within a word such as `-abc`, and the operands that it has passed. Each call begins with the job's copy of that.

use crate::base::commons::{Place, Record};
use crate::base::context::{Solo, in_program};
use crate::base::image;
use crate::base::interposers::interposers;
use libc::{c_char, c_int, c_void};
use lockclock::runtime;

type Text = *const c_char;
type Getopt = unsafe extern "C" fn(c_int, *const Text, Text) -> c_int;

unsafe extern "C" {
    static mut optind: c_int;
    static mut opterr: c_int;
    static mut optopt: c_int;
    static mut optarg: Text;
}

/// glibc's `struct _getopt_data`.
#[derive(Clone, Copy)]
#[repr(C)]
struct Scan {
    index: c_int,
    complains: c_int,
    letter: c_int,
    _argument: Text,
    has_begun: c_int,
    /// What is left of the word, or null.
    rest: Text,
    _order_and_operands: [c_int; 4],
}

// SAFETY: zeroes are a scan that has not begun.
static SCAN: Record<Scan> = unsafe { Record::at(Place::OptionScan) };
/// Where libc has its record, once this thread has looked. Another libc may have none that we know.
static LIBCS: Solo<Option<Option<usize>>> = Solo::new();

/// Has libc scan a word of ours, and finds its record by the pointer to the rest of that. With the program's own `letters`, a record
/// that is not found is left as the program's first call would have set it up.
///
/// # Safety
/// Those must be a string.
unsafe fn find(letters: Text) -> Option<usize> {
    const UNKNOWN: c_int = 1;
    let words = [c"".as_ptr(), c"-\x01\x02".as_ptr(), std::ptr::null()];
    let files = runtime::privately(image::objects);
    let file = files.iter().find(|it| image::stem(it.file_name()) == b"libc")?;
    let function = file.symbol(c"getopt")?;
    let is_it = |place: &usize| {
        // SAFETY: it lies within libc's variables.
        let Scan { index, complains, letter, has_begun, rest, .. } = unsafe { *(*place as *const Scan) };
        (index, complains, letter, has_begun, rest) == (1, 0, UNKNOWN, 1, words[1].wrapping_add(2))
    };
    let variables = file.segments(libc::PT_LOAD).filter(|(header, _)| header.p_flags & libc::PF_W != 0);
    let mut places = variables.flat_map(|(_, it)| {
        (it.start.next_multiple_of(align_of::<Scan>())..=it.end - size_of::<Scan>())
            .step_by(align_of::<Scan>())
    });
    // SAFETY: that is the function's type, and the variables are the caller's for the length of its call.
    unsafe {
        let scan = || std::mem::transmute::<usize, Getopt>(function)(2, words.as_ptr(), letters);
        let before = (optind, opterr, optopt, optarg);
        (optind, opterr) = (0, 0);
        scan();
        let found = places.find(is_it);
        scan();
        (optind, opterr, optopt, optarg) = before;
        found
    }
}

/// # Safety
/// `letters` must be a string, and `call` a call of such a function.
unsafe fn continuing(letters: Text, call: impl FnOnce() -> c_int) -> c_int {
    // SAFETY: the caller's promise.
    let place = LIBCS.with(|known| *known).unwrap_or_else(|| unsafe { find(letters) });
    LIBCS.with(move |known| *known = Some(place));
    let Some(own) = place.map(|place| place as *mut Scan) else { return call() };
    let before = SCAN.glance_at(|&scan| scan);
    // SAFETY: that is libc's record, and a rest that the call has changed lies in one of its words.
    unsafe {
        own.write(before);
        let (letter, mut after) = (call(), own.read());
        // The word may lie on a stack that is gone when the next thread would look at its end.
        if after.rest != before.rest && after.rest.as_ref() == Some(&0) {
            after.rest = std::ptr::null();
        }
        SCAN.set_under_another_lock(after);
        letter
    }
}

interposers! {
    fn [getopt, __posix_getopt](count: c_int, words: *const Text, letters: Text) -> c_int as real where in_program() && !letters.is_null()
        => continuing(letters, || real(count, words, letters));
    fn [getopt_long, getopt_long_only](count: c_int, words: *const Text, letters: Text, names: *const c_void, found: *mut c_int) -> c_int
        as real where in_program() && !letters.is_null() => continuing(letters, || real(count, words, letters, names, found));
}
