//! What a program registers with libc for all its threads: conversions for `printf`, the domains of `gettext`, and the step of `erand48`.
//! libc keeps those in its private globals, so the job lists each call, and every process makes them all, in that order.
//!
//! A thread learns that the list has grown as it does of any other [setting](crate::services::settings).

use super::commons::{List, Place, Record};
use super::context::{in_program, is_child};
use super::interposers::interposers;
use super::stop;
use libc::{c_char, c_int};
use serde::{Deserialize, Serialize};
use std::ffi::CStr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

type Text = *const c_char;
type Function = unsafe extern "C" fn(usize, usize, usize) -> usize;

const MAX_BYTES: usize = 1 << 30;

/// A call of a function of libc's, which lies at one address in every worker.
#[derive(Serialize, Deserialize)]
struct Registration {
    function: usize,
    arguments: Vec<Argument>,
}

#[derive(Serialize, Deserialize)]
enum Argument {
    /// A number, or an address that the program keeps good.
    Word(usize),
    /// The bytes of a string of which libc makes a copy, with its end.
    Text(Vec<u8>),
}

// SAFETY: zeroes are an empty list.
static ENCODED: Record<List<u8, MAX_BYTES>> = unsafe { Record::at(Place::Registrations) };
/// How many of those bytes this process has acted on.
static IN_FORCE: AtomicUsize = AtomicUsize::new(0);

impl Registration {
    fn make(&self) -> usize {
        // A string of wide characters must be aligned, as our heap's blocks are.
        let value = |index| match self.arguments.get(index) {
            Some(&Argument::Word(word)) => word,
            Some(Argument::Text(text)) => text.as_ptr().expose_provenance(),
            None => 0,
        };
        // SAFETY: the program has made just this call, with at most three arguments.
        unsafe { std::mem::transmute::<usize, Function>(self.function)(value(0), value(1), value(2)) }
    }
}

pub fn in_force() -> usize {
    IN_FORCE.load(Relaxed)
}

/// Makes the calls that other threads have made, and gives how much is then [`in_force`].
pub fn catch_up() -> usize {
    ENCODED.with(|encoded| make_rest(encoded));
    in_force()
}

fn make_rest(encoded: &[u8]) {
    let mut rest = &encoded[IN_FORCE.swap(encoded.len(), Relaxed)..];
    while !rest.is_empty() {
        let registration: Registration;
        (registration, rest) = postcard::take_from_bytes(rest).expect("the same library wrote it");
        registration.make();
    }
}

fn register(function: usize, arguments: Vec<Argument>) -> usize {
    let registration = Registration { function, arguments };
    ENCODED.with(|encoded| {
        make_rest(encoded);
        if encoded
            .try_extend_from_slice(&postcard::to_stdvec(&registration).expect("it can be encoded"))
            .is_err()
        {
            stop(format_args!("has changed its text domain or the like too often"));
        }
        IN_FORCE.store(encoded.len(), Relaxed);
        registration.make()
    })
}

/// Has every process call a `function` that takes an array of 16-bit numbers, such as `lcong48`.
///
/// # Safety
/// It must be such a function of libc's.
pub unsafe fn register_numbers(function: usize, numbers: &[u16]) {
    if is_workers() {
        register(function, vec![Argument::Text(numbers.iter().flat_map(|it| it.to_ne_bytes()).collect())]);
    }
}

fn is_workers() -> bool {
    in_program() && !is_child()
}

/// # Safety
/// It must be a C string.
unsafe fn text(text: Text) -> Argument {
    // SAFETY: the caller's promise.
    Argument::Text(unsafe { CStr::from_ptr(text) }.to_bytes_with_nul().to_vec())
}

/// Whether a call would change a name that is now `current`. Null only asks, and libraries say the same again and again.
///
/// # Safety
/// Each must be null or a C string.
unsafe fn changes(name: Text, current: Text) -> bool {
    // SAFETY: the caller's promise.
    !name.is_null() && (current.is_null() || unsafe { libc::strcmp(name, current) } != 0)
}

interposers! {
    fn [textdomain](domain: Text) -> Text as real where is_workers() => {
        if !changes(domain, real(std::ptr::null())) {
            return real(domain);
        }
        register(real as usize, vec![text(domain)]) as Text
    };
    fn [bindtextdomain, bind_textdomain_codeset](domain: Text, value: Text) -> Text as real where is_workers() && !domain.is_null() => {
        if !changes(value, real(domain, std::ptr::null())) {
            return real(domain, value);
        }
        register(real as usize, vec![text(domain), text(value)]) as Text
    };
    fn [register_printf_specifier, register_printf_function](letter: usize, print: usize, describe: usize) -> c_int as real
        where is_workers() => register(real as usize, [letter, print, describe].map(Argument::Word).into()) as c_int;
    fn [register_printf_type](fetch: usize) -> c_int as real where is_workers() => register(real as usize, vec![Argument::Word(fetch)]) as c_int;
    fn [register_printf_modifier](name: *const libc::wchar_t) -> c_int as real where is_workers() => {
        let bytes = std::slice::from_raw_parts(name.cast(), (libc::wcslen(name) + 1) * size_of::<libc::wchar_t>());
        register(real as usize, vec![Argument::Text(bytes.to_vec())]) as c_int
    };
}
