//! C++'s standard streams, and its [hooks](HOOKS). They are a private library's globals, so each process has its own.

use super::context::Flag;
use super::image::{self, Object};
use super::layout;
use libc::c_void;
use lockclock::runtime;
use serde::{Deserialize, Serialize};
use std::ffi::CStr;
use std::mem::transmute;
use std::sync::OnceLock;

const NAMES: [&CStr; 4] = [c"_ZSt4cout", c"_ZSt4cerr", c"_ZSt4clog", c"_ZSt3cin"];
pub const COUNT: usize = NAMES.len();
const COUT: usize = 0;
const CIN: usize = 3;

type Method = unsafe extern "C" fn(*mut c_void);
type Get = unsafe extern "C" fn() -> usize;
type Set = unsafe extern "C" fn(usize);

/// What gets and sets each function or object that the program can put in the place of the library's own.
pub const HOOKS: [[&CStr; 2]; 3] = [
    [c"_ZSt13get_terminatev", c"_ZSt13set_terminatePFvvE"],
    [c"_ZSt15get_new_handlerv", c"_ZSt15set_new_handlerPFvvE"],
    [c"_ZNSt3pmr20get_default_resourceEv", c"_ZNSt3pmr20set_default_resourceEPNS_15memory_resourceE"],
];

/// The address in one of those, or 0 unless the program is in C++.
pub fn hook(index: usize) -> usize {
    // SAFETY: it takes no argument.
    LIBRARY.get().and_then(|library| library.hooks[index]).map_or(0, |(get, _)| unsafe { get() })
}

/// # Safety
/// Another thread of the program must have had it in force.
pub unsafe fn set_hook(index: usize, address: usize) {
    // SAFETY: the caller's promise.
    LIBRARY.get().and_then(|library| library.hooks[index]).inspect(|(_, set)| unsafe { set(address) });
}

/// A `std::ios`, as libstdc++'s ABI fixes it.
#[repr(C)]
struct Ios {
    _methods: usize,
    precision: isize,
    _width: isize,
    flags: u32,
    _exceptions: u32,
    state: u32,
    _words: [u8; 172],
    locale: usize,
    _tie: usize,
    fill: u8,
    has_fill: bool,
    buffer: usize,
}

struct Library {
    cout: usize,
    flush: Method,
    /// The constructor of a `std::locale`, which copies the global one, and what that gave at first.
    copy_locale: Method,
    classic_locale: usize,
    /// The address of each stream's [`Ios`], and that of the buffer which it had at first.
    streams: [(usize, usize); COUNT],
    hooks: [Option<(Get, Set)>; HOOKS.len()],
}

static LIBRARY: OnceLock<Library> = OnceLock::new();
/// As of when `std::cin` was last looked at. The stream itself may lie in a shared page.
static IS_INPUT_PRIVATE: Flag = Flag::new();

/// What a program may have set in one of the streams.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Format {
    precision: isize,
    flags: u32,
    state: u32,
    fill: u8,
    /// One of those that the streams had at first, or one of the program's. `None` for one that only this process has.
    buffer: Option<usize>,
}

/// The streams are set up by the executable's constructors, which run only in `main`; so it is done here. That is
/// tried again whenever libraries have been loaded, since a plugin may bring the first C++. True if this has found it.
pub fn start() -> bool {
    let is_it = |library: &Object| image::stem(library.file_name()) == b"libstdc++";
    if is_there() {
        return false;
    }
    let library = runtime::privately(|| image::objects().into_iter().find(is_it));
    // SAFETY: the names are those of C++'s library, where these are their types.
    unsafe {
        // The executable's copy of a stream comes first. A plugin's libraries are not among those that `dlsym` searches.
        let objects = image::objects();
        let find = |name: &CStr| {
            objects.iter().take(1).chain(&library).find_map(|object| object.symbol(name)).unwrap_or(0)
                as *mut c_void
        };
        let method = |name| transmute::<*mut c_void, Option<Method>>(find(name));
        if let Some((set_up, flush)) = method(c"_ZNSt8ios_base4InitC1Ev").zip(method(c"_ZNSo5flushEv")) {
            set_up(std::ptr::dangling_mut());
            let streams = NAMES.map(find).map(|stream| {
                // The offset of a virtual base lies three words before the table of methods.
                let ios = stream.byte_offset(stream.cast::<*const isize>().read().sub(3).read());
                (ios.addr(), (*ios.cast::<Ios>()).buffer)
            });
            let hooks = HOOKS.map(|names| {
                let [get, set] = names.map(find);
                transmute::<*mut c_void, Option<Get>>(get).zip(transmute::<*mut c_void, Option<Set>>(set))
            });
            let copy_locale = method(c"_ZNSt6localeC1Ev").expect("every version has it");
            let (cout, classic_locale) = (find(NAMES[COUT]).addr(), global_locale(copy_locale));
            LIBRARY.get_or_init(|| Library { cout, flush, copy_locale, classic_locale, streams, hooks });
        }
    }
    is_there()
}

/// Whether this process has C++'s library.
pub fn is_there() -> bool {
    LIBRARY.get().is_some()
}

fn global_locale(copy_locale: Method) -> usize {
    let mut locale = 0;
    // SAFETY: a `std::locale` is one pointer. The copy is never destroyed.
    unsafe { copy_locale((&raw mut locale).cast()) };
    locale
}

/// Warns, once, if the program has given C++'s library a locale. Other threads cannot follow, since it has parts
/// that belong to one process.
pub fn warn_of_locale() {
    static HAS_WARNED: Flag = Flag::new();
    let (Some(library), false) = (LIBRARY.get(), HAS_WARNED.get()) else { return };
    // SAFETY: the streams are set up.
    let imbued = library.streams.map(|(ios, _)| unsafe { (*(ios as *const Ios)).locale });
    if imbued.into_iter().chain([global_locale(library.copy_locale)]).any(|it| it != library.classic_locale) {
        HAS_WARNED.set(true);
        runtime::warn(format_args!(
            "std::locale::global, and imbue on a standard stream, hold only for the thread that calls them, so others \
             may format and parse differently; call them in each thread"
        ));
    }
}

fn is_programs(buffer: usize) -> bool {
    runtime::is_shared(buffer) || layout::arena_use(buffer).is_some()
}

/// Empties `std::cout`, unless the program has given it a buffer that other threads may be using.
pub fn flush() {
    if let Some(library) = LIBRARY.get() {
        // SAFETY: the stream is set up.
        unsafe {
            if !is_programs((*(library.streams[COUT].0 as *const Ios)).buffer) {
                (library.flush)(library.cout as _);
            }
        }
    }
}

/// Whether `std::cin` reads ahead into a buffer that no other process has. A deputy may ask.
pub fn is_input_private() -> bool {
    IS_INPUT_PRIVATE.get()
}

impl Format {
    /// `None` unless the program is in C++.
    pub fn of(index: usize) -> Option<Self> {
        let streams = LIBRARY.get()?.streams;
        // SAFETY: the stream is set up.
        let &Ios { precision, flags, state, fill, has_fill, buffer, .. } =
            unsafe { &*(streams[index].0 as *const Ios) };
        let is_first = streams.iter().any(|&(_, first)| first == buffer);
        let buffer = if is_first || buffer == 0 || is_programs(buffer) { Some(buffer) } else { None };
        if index == CIN {
            IS_INPUT_PRIVATE.set(buffer.is_none());
        }
        Some(Self { precision, flags, state, fill: if has_fill { fill } else { b' ' }, buffer })
    }

    pub fn apply_to(&self, index: usize) {
        let Some(library) = LIBRARY.get() else { return };
        // A process that has a buffer of its own has destroyed the first.
        let has_own = Self::of(index).is_some_and(|own| own.buffer.is_none());
        // SAFETY: the stream is set up, and the program is not in the middle of using it.
        let ios = unsafe { &mut *(library.streams[index].0 as *mut Ios) };
        (ios.precision, ios.flags, ios.state) = (self.precision, self.flags, self.state);
        (ios.fill, ios.has_fill) = (self.fill, true);
        let buffer = self.buffer.unwrap_or(library.streams[index].1);
        if !has_own || is_programs(buffer) {
            ios.buffer = buffer;
        }
    }
}
