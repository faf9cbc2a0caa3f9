//! C++'s standard streams, and its [hooks](HOOKS). They are a private library's globals, so each process has its own.

use super::context::Flag;
use super::image::{self, Object};
use super::interposers::interposers;
use super::layout;
use libc::c_void;
use lockclock::interpose::Next;
use lockclock::runtime;
use serde::{Deserialize, Serialize};
use std::ffi::CStr;
use std::mem::transmute;
use std::sync::OnceLock;

const NAMES: [&CStr; 8] = [
    c"_ZSt4cout",
    c"_ZSt4cerr",
    c"_ZSt4clog",
    c"_ZSt5wcout",
    c"_ZSt5wcerr",
    c"_ZSt5wclog",
    c"_ZSt3cin",
    c"_ZSt4wcin",
];
pub const COUNT: usize = NAMES.len();
/// Those before it are for output.
const CIN: usize = 6;
/// The place of `sync` among a buffer's virtual methods.
const SYNC_SLOT: usize = 6;
/// A buffer that only calls stdio, as each stream has at first.
type FirstBuffer = [usize; 10];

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
    width: isize,
    flags: u32,
    exceptions: u32,
    state: u32,
    _words: [u8; 172],
    locale: usize,
    _tie: usize,
    /// A character of the stream's width, and whether that has been set.
    fill: [u8; 8],
    buffer: usize,
}

struct Library {
    /// The constructor of a `std::locale`, which copies the global one, and what that gave at first.
    copy_locale: Method,
    classic_locale: usize,
    /// The address of each stream's [`Ios`], and that of the buffer which it had at first.
    streams: [(usize, usize); COUNT],
    hooks: [Option<(Get, Set)>; HOOKS.len()],
}

static LIBRARY: OnceLock<Library> = OnceLock::new();
/// The buffers that `sync_with_stdio(false)` has given the streams. They lie at the same addresses in every process, and each
/// process has its own bytes there.
static OWN_BUFFERS: OnceLock<[usize; COUNT]> = OnceLock::new();
/// Copies of the input streams' first buffers, in a thread that has only followed another's `sync_with_stdio(false)`.
static FIRST_INPUTS: OnceLock<[usize; COUNT - CIN]> = OnceLock::new();
/// As of when `std::cin` was last looked at. The stream itself may lie in a shared page.
static IS_INPUT_PRIVATE: Flag = Flag::new();

/// What a program may have set in one of the streams.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Format {
    precision: isize,
    width: isize,
    flags: u32,
    exceptions: u32,
    state: u32,
    fill: u32,
    /// The character that `unget` would put back, if it reads through stdio.
    last_read: Option<u32>,
    /// `None` for one that has read ahead for this process alone, or that no other has.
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
        if let Some(set_up) = method(c"_ZNSt8ios_base4InitC1Ev") {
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
            let classic_locale = global_locale(copy_locale);
            LIBRARY.get_or_init(|| Library { copy_locale, classic_locale, streams, hooks });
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

fn buffer_of(library: &Library, index: usize) -> usize {
    // SAFETY: the stream is set up.
    unsafe { (*(library.streams[index].0 as *const Ios)).buffer }
}

/// # Safety
/// It must be a stream's buffer.
unsafe fn empty(buffer: usize) {
    // SAFETY: the caller's promise. A buffer keeps what it cannot write, so the program's own flush fails too.
    unsafe { (*(*(buffer as *const *const Method)).add(SYNC_SLOT))(buffer as _) };
}

/// Empties the buffers that only this process has.
pub fn flush_own_buffers() {
    // SAFETY: they are never destroyed.
    OWN_BUFFERS.get().into_iter().flat_map(|all| &all[..CIN]).for_each(|&buffer| unsafe { empty(buffer) });
}

/// Flushes the streams as the library does when the last `ios_base::Init` is destroyed. That count is each process's
/// own, so it never comes to that. A buffer that `is_gone` is left out.
pub fn flush_at_exit(is_gone: impl Fn(usize) -> bool) {
    let Some(library) = LIBRARY.get() else { return };
    for buffer in (0..CIN).map(|index| buffer_of(library, index)) {
        if is_programs(buffer) && !is_gone(buffer) {
            // SAFETY: the program has left it in the stream.
            unsafe { empty(buffer) };
        }
    }
    flush_own_buffers();
}

/// Whether the streams have buffers of their own here.
pub fn are_unsynced() -> bool {
    OWN_BUFFERS.get().is_some()
}

/// Does here what another thread's `sync_with_stdio(false)` has done there, so that a pointer to an output stream's buffer
/// is good in both. Input goes on through stdio, since what is read ahead here would be lost to other threads.
pub fn follow_unsynced() {
    let Some(library) = LIBRARY.get().filter(|_| !are_unsynced()) else { return };
    // SAFETY: the first buffers are whole, and own nothing. The call destroys them, and the program is not using a stream.
    unsafe {
        let copy =
            |index: usize| Box::into_raw(Box::new(*(library.streams[CIN + index].1 as *const FirstBuffer)));
        let copies =
            FIRST_INPUTS.get_or_init(|| std::array::from_fn(|index| copy(index).expose_provenance()));
        _ZNSt8ios_base15sync_with_stdioEb(false);
        for (&(ios, _), &copy) in library.streams[CIN..].iter().zip(copies) {
            (*(ios as *mut Ios)).buffer = copy;
        }
    }
}

/// The address of one of the library's functions that this one stands in for. The library may have come with `dlopen`, and
/// then lies outside the scope that `RTLD_NEXT` searches.
pub fn library_function(function: &Next) -> usize {
    let find = |name: &CStr| {
        let mut libraries = image::objects().into_iter().skip(1).filter(|it| !it.is_this_library());
        libraries.find_map(|library| library.symbol(name)).expect("its caller was linked with it")
            as *mut c_void
    };
    function.found_by(|name| runtime::privately(|| find(name))).expose_provenance()
}

interposers! {
    fn [_ZNSt8ios_base15sync_with_stdioEb](is_synced: bool) -> bool => {
        static REAL: Next = Next::new("_ZNSt8ios_base15sync_with_stdioEb\0");
        let was_synced = transmute::<usize, unsafe extern "C" fn(bool) -> bool>(library_function(&REAL))(is_synced);
        if let Some(library) = LIBRARY.get().filter(|_| was_synced && !is_synced) {
            OWN_BUFFERS.get_or_init(|| std::array::from_fn(|index| buffer_of(library, index)));
        }
        was_synced
    };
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
        let &Ios { precision, width, flags, exceptions, state, fill, buffer, .. } =
            unsafe { &*(streams[index].0 as *const Ios) };
        let is_first = streams.iter().any(|&(_, first)| first == buffer);
        let is_own_output = OWN_BUFFERS.get().is_some_and(|all| all[..CIN].contains(&buffer));
        let buffer = if FIRST_INPUTS.get().is_some_and(|copies| copies.contains(&buffer)) {
            None
        } else {
            (is_first || is_own_output || buffer == 0 || is_programs(buffer)).then_some(buffer)
        };
        if index == CIN {
            IS_INPUT_PRIVATE.set(buffer.is_none() && FIRST_INPUTS.get().is_none());
        }
        // SAFETY: the buffer is whole.
        let last_read = last_read_of(index).map(|place| unsafe { *place });
        let (bytes, mut character) = (character_bytes(index), [0; 4]);
        character[..bytes].copy_from_slice(&fill[..bytes]);
        let fill = if fill[bytes] == 0 { b' '.into() } else { u32::from_le_bytes(character) };
        Some(Self { precision, width, flags, exceptions, state, fill, last_read, buffer })
    }

    pub fn apply_to(&self, index: usize) {
        let Some(library) = LIBRARY.get() else { return };
        // SAFETY: the stream is set up, and the program is not in the middle of using it.
        let ios = unsafe { &mut *(library.streams[index].0 as *mut Ios) };
        (ios.precision, ios.width, ios.flags) = (self.precision, self.width, self.flags);
        (ios.exceptions, ios.state) = (self.exceptions, self.state);
        let bytes = character_bytes(index);
        ios.fill[..bytes].copy_from_slice(&self.fill.to_le_bytes()[..bytes]);
        ios.fill[bytes] = true.into();
        // Once the streams have buffers of their own, the first ones have been destroyed.
        let first = FIRST_INPUTS.get().and_then(|copies| copies.get(index.checked_sub(CIN)?).copied());
        let usual = first.or(OWN_BUFFERS.get().map(|all| all[index])).unwrap_or(library.streams[index].1);
        let is_destroyed =
            |buffer| are_unsynced() && library.streams.iter().any(|&(_, first)| first == buffer);
        ios.buffer = self.buffer.filter(|&buffer| !is_destroyed(buffer)).unwrap_or(usual);
        if let Some((place, character)) = last_read_of(index).zip(self.last_read) {
            // SAFETY: the buffer is whole, and not in use either.
            unsafe { *place = character };
        }
    }
}

/// Where an input stream's first buffer keeps the last character that was read. That is its last member.
fn last_read_of(index: usize) -> Option<*mut u32> {
    let first = LIBRARY.get()?.streams[index].1;
    (index >= CIN && !are_unsynced()).then(|| (first + size_of::<FirstBuffer>() - size_of::<usize>()) as _)
}

fn character_bytes(index: usize) -> usize {
    if NAMES[index].to_bytes().contains(&b'w') { size_of::<libc::wchar_t>() } else { 1 }
}
