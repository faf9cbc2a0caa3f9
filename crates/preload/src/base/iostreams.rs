//! C++'s standard streams, and its [hooks](HOOKS). They are a private library's globals, so each process has its own.

use super::context::{Flag, ProcessWide, is_alone};
use super::image::{self, Object};
use super::interposers::{interposers, routed};
use super::layout;
use super::stream_words::{Notes, Words};
use libc::{c_int, c_void};
use lockclock::interpose::Next;
use lockclock::runtime;
use lockclock_memory::Address;
use lockclock_protocol::race::{Kind, Label};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ffi::CStr;
use std::mem::transmute;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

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
const IMBUE_SLOT: usize = 2;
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
    _callbacks_and_first_words: [usize; 19],
    words: Words,
    locale: usize,
    tie: usize,
    /// A character of the stream's width, and whether that has been set.
    fill: [u8; 8],
    buffer: usize,
}

/// A `std::streambuf`.
#[repr(C)]
struct Buffer {
    methods: *const unsafe extern "C" fn(*mut Buffer, *const usize),
    /// The start, the next place and the end for reading, and then for writing.
    areas: [usize; 6],
    locale: usize,
}

/// The beginning of a `std::filebuf`.
#[repr(C)]
struct FileBuffer {
    base: Buffer,
    _lock_file_mode_and_states: [usize; 11],
    _start: usize,
    /// In characters. With only one it is unbuffered.
    size: usize,
}

fn own_output(index: usize) -> Option<*mut Buffer> {
    Some(*OWN_BUFFERS.get()?[..CIN].get(index)? as _)
}

struct Library {
    /// An executable that has the library linked in may offer only a part of it.
    locales: Option<Locales>,
    /// The address of each stream's [`Ios`], and that of the buffer which it had at first.
    streams: [(usize, usize); COUNT],
    hooks: [Option<(Get, Set)>; HOOKS.len()],
    /// `std::wostream::flush`.
    flush_wide: Option<Method>,
}

/// What it takes to follow another thread's locale.
struct Locales {
    classic_locale: usize,
    /// `std::locale::global` and `ios_base::imbue`.
    set_global: unsafe extern "C" fn(*mut usize, *const usize),
    imbue: unsafe extern "C" fn(*mut usize, *mut Ios, *const usize),
    /// `basic_ios::_M_cache_locale`, for narrow and for wide characters.
    note_facets: [unsafe extern "C" fn(*mut Ios, *const usize); 2],
    /// `__gnu_cxx::__atomic_add`, which traps as the library's own changes of a count do.
    add_atomically: unsafe extern "C" fn(*mut i32, i32),
}

impl Locales {
    /// # Safety
    /// `find` must give the library's symbols.
    #[allow(clippy::missing_transmute_annotations, reason = "the fields have them")]
    unsafe fn find(find: impl Fn(&CStr) -> Option<usize>) -> Option<Self> {
        let narrow = find(c"_ZNSt9basic_iosIcSt11char_traitsIcEE15_M_cache_localeERKSt6locale")?;
        let wide = find(c"_ZNSt9basic_iosIwSt11char_traitsIwEE15_M_cache_localeERKSt6locale")?;
        // SAFETY: these are their types.
        unsafe {
            let classic =
                transmute::<usize, unsafe extern "C" fn() -> *const usize>(find(c"_ZNSt6locale7classicEv")?);
            keep_facets(*classic());
            Some(Self {
                classic_locale: *classic(),
                set_global: transmute(find(c"_ZNSt6locale6globalERKS_")?),
                imbue: transmute(find(c"_ZNSt8ios_base5imbueERKSt6locale")?),
                note_facets: [transmute(narrow), transmute(wide)],
                add_atomically: transmute(find(c"_ZN9__gnu_cxx12__atomic_addEPVii")?),
            })
        }
    }
}

fn locales() -> Option<&'static Locales> {
    LIBRARY.get()?.locales.as_ref()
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
    words: Notes,
    /// The character that `unget` would put back, if it reads through stdio.
    last_read: Option<u32>,
    /// The stream that it flushes first.
    tie: usize,
    /// Its locale, if others [can use that](is_lasting).
    locale: Option<usize>,
    /// The same for its buffer from `sync_with_stdio(false)`, which converts wide characters by that.
    buffers_locale: Option<usize>,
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
            let flush_wide = method(c"_ZNSt13basic_ostreamIwSt11char_traitsIwEE5flushEv");
            let locales = Locales::find(|name| Some(find(name).expose_provenance()).filter(|&it| it != 0));
            LIBRARY.get_or_init(|| Library { locales, streams, hooks, flush_wide });
        }
    }
    is_there()
}

/// Whether this process has C++'s library.
pub fn is_there() -> bool {
    LIBRARY.get().is_some()
}

/// Whether it has, and has a page of this stream. That may lie in shared ones.
pub fn is_at_hand(index: usize) -> bool {
    let has_part = |ios: usize| [ios, ios + size_of::<Ios>() - 1].into_iter().any(runtime::is_at_hand);
    LIBRARY.get().is_some_and(|library| has_part(library.streams[index].0))
}

/// The beginning of what a `std::locale` points to.
#[repr(C)]
struct Locale {
    users: i32,
    facets: *const *mut Facet,
    count: usize,
    caches: *const *mut Facet,
}

#[repr(C)]
struct Facet {
    _methods: usize,
    users: i32,
}

/// Added to a count of users, so that it never comes to 0 whatever the other processes count.
const FOR_GOOD: i32 = 1 << 26;
/// The locales of which this process knows that they have been given that.
static KEPT: ProcessWide<BTreeSet<usize>> = ProcessWide::new(BTreeSet::new());
static HAS_KEPT: Flag = Flag::new();
/// What `std::locale::global` was last given here, or 0 for the classic locale.
static GLOBAL_LOCALE: AtomicUsize = AtomicUsize::new(0);

/// The classic facets are each process's own. A locale that one thread has made of them may be destroyed by another, whose
/// counts would then run out.
///
/// # Safety
/// It must be the classic locale.
unsafe fn keep_facets(classic: usize) {
    // SAFETY: the caller's promise. Both lists have that length, and only this thread uses them.
    unsafe {
        let &Locale { facets, count, caches, .. } = &*(classic as *const Locale);
        let all = [facets, caches].into_iter().flat_map(|list| std::slice::from_raw_parts(list, count));
        all.filter_map(|facet| facet.as_mut()).for_each(|facet| facet.users += FOR_GOOD);
    }
}

/// Whether other threads can put a locale in force. They do so within the runtime, where its count is not changed atomically.
fn is_lasting(locale: usize) -> bool {
    // SAFETY: a stream or the library is using it.
    let users = || unsafe { (*(locale as *const Locale)).users };
    locales().is_some_and(|it| it.classic_locale == locale)
        || stand_in_for_count(locale).is_some()
        || layout::is_heap(locale) && users() > FOR_GOOD / 2
}

/// Makes the global locale and those of the standard streams last as long as the job. To be called outside the runtime.
pub fn keep_locales() {
    let Some(library) = LIBRARY.get() else { return };
    // SAFETY: the streams are set up.
    let imbued = library.streams.map(|(ios, _)| unsafe { (*(ios as *const Ios)).locale });
    imbued.into_iter().chain([global_locale()]).for_each(keep_locale);
}

/// The same for one that is about to be put in force.
pub fn keep_locale(locale: usize) {
    if let Some(library) = locales().filter(|_| layout::is_heap(locale) && !is_lasting(locale)) {
        // SAFETY: it is in use, and begins with its count.
        unsafe { (library.add_atomically)(locale as _, FOR_GOOD) };
    }
    note_kept(locale);
}

/// The runtime changes such a count with no lock, as it puts the locale in force for this worker. That race is not the program's.
fn note_kept(locale: usize) {
    if layout::is_heap(locale) && locales().is_some() && KEPT.with(move |kept| kept.insert(locale)) {
        HAS_KEPT.set(true);
        let count = Address(locale as u64)..Address((locale + size_of::<i32>()) as u64);
        runtime::label(Label { range: count, kind: Kind::Trusted });
    }
}

/// If a word is the count of a locale that lasts for good, what an atomic instruction may be given in its place. Every stream that
/// is made changes that count several times.
pub fn stand_in_for_count(word: usize) -> Option<i32> {
    (HAS_KEPT.get() && KEPT.with(move |kept| kept.contains(&word))).then_some(FOR_GOOD)
}

pub fn is_standard_stream(ios: usize) -> bool {
    LIBRARY.get().is_some_and(|library| library.streams.iter().any(|&(standard, _)| standard == ios))
}

pub fn global_locale() -> usize {
    GLOBAL_LOCALE.load(Relaxed)
}

pub fn note_global_locale(locale: usize) {
    GLOBAL_LOCALE.store(if layout::is_heap(locale) { locale } else { 0 }, Relaxed);
}

/// Leaves C's locale as it is, since that is a setting of its own.
///
/// # Safety
/// Another thread must have [kept](keep_locales) it, and given it as its [`global_locale`].
pub unsafe fn set_global_locale(locale: usize) {
    let Some(library) = locales() else { return };
    note_kept(locale);
    // SAFETY: the caller's promise. A `std::locale` is one pointer, and the former one need not be destroyed.
    unsafe {
        let name = CStr::from_ptr(libc::setlocale(libc::LC_ALL, std::ptr::null())).to_owned();
        (library.set_global)(&mut 0, if locale == 0 { &library.classic_locale } else { &locale });
        libc::setlocale(libc::LC_ALL, name.as_ptr());
    }
    note_global_locale(locale);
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
    let Some((library, buffers)) = LIBRARY.get().zip(OWN_BUFFERS.get()) else { return };
    for (index, &buffer) in buffers[..CIN].iter().enumerate() {
        // A conversion that fails throws, which only the stream would catch.
        let may_throw = character_bytes(index) > 1 && buffer_of(library, index) == buffer;
        // SAFETY: they are never destroyed. An output stream's `Ios` follows its one word.
        unsafe {
            let [.., start, next, _] = (*(buffer as *const Buffer)).areas;
            match library.flush_wide.filter(|_| may_throw) {
                Some(flush) if next != start => flush((library.streams[index].0 - size_of::<usize>()) as _),
                Some(_) => {}
                None => empty(buffer),
            }
        }
    }
}

/// Has those buffers keep nothing from now on, if they are empty. What the program puts there is no call of ours, so in a strict job a
/// flag could overtake it.
pub fn unbuffer_own() {
    for buffer in (0..CIN).filter_map(own_output) {
        // SAFETY: it is such a buffer, and the program is not using it.
        let FileBuffer { base, size, .. } = unsafe { &mut *buffer.cast() };
        let [.., start, next, _] = base.areas;
        if *size > 1 && next == start {
            (*size, base.areas) = (1, [0; _]);
        }
    }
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
            if runtime::ordering::has_begun() && !is_alone() {
                unbuffer_own();
            }
        }
        was_synced
    };
}

static GROW_WORDS: Next = Next::new("_ZNSt8ios_base13_M_grow_wordsEib\0");

/// `ios_base::_M_grow_words`, for a standard stream.
unsafe extern "C" fn grow_words(ios: *mut Ios, index: c_int, is_number: bool) -> usize {
    type Grow = unsafe extern "C" fn(*mut Ios, c_int, bool) -> usize;
    // SAFETY: that is its type, and the stream is set up.
    unsafe {
        let word = transmute::<usize, Grow>(library_function(&GROW_WORDS))(ios, index, is_number);
        (*ios).words.fill_in();
        word
    }
}

routed! {
    _ZNSt8ios_base13_M_grow_wordsEib = |ios, _| match is_standard_stream(ios) {
        true => (grow_words as *const ()).addr(),
        false => library_function(&GROW_WORDS),
    };
}

/// `copyfmt` reads one stream's words and replaces another's, so none of those may still be waiting.
fn before_copying(streams: [usize; 2], function: &Next) -> usize {
    for ios in streams.into_iter().filter(|&it| is_standard_stream(it)).map(|it| it as *mut Ios) {
        // SAFETY: it is set up, and its list does not reach that index.
        unsafe { (*ios).words.last_waiting().map(|index| grow_words(ios, index as c_int, true)) };
    }
    library_function(function)
}

routed! {
    with_second _ZNSt9basic_iosIcSt11char_traitsIcEE7copyfmtERKS2_ = |to, _, from| {
        static REAL: Next = Next::new("_ZNSt9basic_iosIcSt11char_traitsIcEE7copyfmtERKS2_\0");
        before_copying([to, from], &REAL)
    };
    with_second _ZNSt9basic_iosIwSt11char_traitsIwEE7copyfmtERKS2_ = |to, _, from| {
        static REAL: Next = Next::new("_ZNSt9basic_iosIwSt11char_traitsIwEE7copyfmtERKS2_\0");
        before_copying([to, from], &REAL)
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
        let ios = unsafe { &*(streams[index].0 as *const Ios) };
        let &Ios { precision, width, flags, exceptions, state, locale, tie, fill, buffer, .. } = ios;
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
        let locale = is_lasting(locale).then_some(locale);
        // SAFETY: the buffer is whole.
        let buffers_locale =
            own_output(index).map(|own| unsafe { (*own).locale }).filter(|&it| is_lasting(it));
        Some(Self {
            precision,
            width,
            flags,
            exceptions,
            state,
            fill,
            words: ios.words.notes(),
            last_read,
            tie,
            locale,
            buffers_locale,
            buffer,
        })
    }

    pub fn apply_to(&self, index: usize) {
        let Some(library) = LIBRARY.get() else { return };
        // SAFETY: the stream is set up, and the program is not in the middle of using it.
        let ios = unsafe { &mut *(library.streams[index].0 as *mut Ios) };
        (ios.precision, ios.width, ios.flags) = (self.precision, self.width, self.flags);
        (ios.exceptions, ios.state, ios.tie) = (self.exceptions, self.state, self.tie);
        ios.words.adopt(&self.words);
        let bytes = character_bytes(index);
        if let Some((library, locale)) = locales().zip(self.locale.filter(|&locale| locale != ios.locale)) {
            note_kept(locale);
            // SAFETY: it lasts. The stream's buffer has been given it already, if that is the program's.
            unsafe {
                (library.imbue)(&mut 0, ios, &locale);
                library.note_facets[usize::from(bytes > 1)](ios, &locale);
            }
        }
        if let Some((own, locale)) = own_output(index).zip(self.buffers_locale) {
            // SAFETY: that is what `pubimbue` does, but for counting. The locale lasts.
            unsafe {
                if (*own).locale != locale {
                    (*(*own).methods.add(IMBUE_SLOT))(own, &locale);
                    (*own).locale = locale;
                }
            }
        }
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
