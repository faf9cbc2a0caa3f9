//! What one thread may change for the whole process, such as the working directory or the format of `std::cout`.
//!
//! A thread posts its changes before it synchronises, and follows those of others afterwards. That matters most to
//! OpenMP, whose threads are created once, and then serve regions between which `main` does all sorts of things.
//! In a strict job any store may be a flag, so changes are also [deposited](deposits) whenever stores are shown.

mod deposits;

use crate::base::commons::{Place, Record};
use crate::base::complaints::{Manner, error_message_count};
use crate::base::context::{Flag, IS_PROGRAMS, Solo, in_program, is_alone, me};
use crate::base::dispositions::Disposition;
use crate::base::image::{self, Object};
use crate::base::interposers::interposers;
use crate::base::iostreams::{self, Format};
use crate::base::program::environ;
use crate::base::rights::{self, Rights};
use crate::base::signal_set::SIGNALS;
use crate::base::stores::settle;
use crate::base::stream_fields::{_IO_2_1_stdout_, ARE_REDIRECTED, buffering, stderr, stdin, stdout};
use crate::base::system_call::SystemCall;
use crate::base::{asked_variables, registrations, stop};
use crate::synchronisation::{PRESENT_CALL, pass_on_if_ordered};
use deposits::Deposit;
use libc::{FILE, c_char, c_int, c_long, c_uint};
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use rustc_hash::FxBuildHasher;
use rustix::fs::Mode;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::ffi::{CStr, CString};
use std::hash::BuildHasher;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, compiler_fence};

/// More than there are kinds of setting.
const KINDS: usize = 128;
/// Room for the longest setting, which is a path.
const SETTING_BYTES: usize = 2 * libc::PATH_MAX as usize;

unsafe extern "C" {
    static mut timezone: c_long;
    static mut optind: c_int;
    static mut opterr: c_int;
    static mut optopt: c_int;
    static mut optarg: usize;
    static mut getdate_err: c_int;
}

/// libm's variable, if this process has that library. The reference is weak, so that no other program loads libm for it.
fn signgam() -> Option<*mut c_int> {
    let address: *mut c_int;
    // SAFETY: it only reads what the loader has filled in.
    unsafe {
        std::arch::asm!(
            ".weak signgam",
            "mov {}, qword ptr [rip + signgam@GOTPCREL]",
            out(reg) address,
            options(pure, readonly, nostack, preserves_flags),
        );
    }
    if address.is_null() { LATE_SIGNGAM.get().map(|&it| it as _) } else { Some(address) }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Setting {
    /// Its address, which is in the shared heap.
    Environment(usize),
    /// Its offset from UTC, and the [`ZONE`].
    TimeZone(c_long, u64),
    Locale(CString),
    /// Its path, and the [`ENTRIES`] so far. Another directory may have come to have the same path.
    Folder(Option<CString>, u64),
    FileMask(libc::mode_t),
    Rights(Rights),
    /// The size of a new thread's stack, if the program has chosen a default.
    StackBytes(usize),
    /// `stdin`, `stdout` and `stderr`, to which a program may assign streams of its own.
    Standard([usize; 3]),
    /// How the job's standard output is [buffered](buffering).
    Buffering(c_int),
    /// Whether `sync_with_stdio(false)` has been called.
    Unsynced(bool),
    /// [`ARE_REDIRECTED`].
    Redirected([bool; 2]),
    Iostream(usize, Option<Format>),
    Hook(usize, usize),
    /// What `std::locale::global` was given, or 0.
    GlobalLocale(usize),
    /// How much of the job's [`registrations`] is in force.
    Registered(usize),
    /// `optind`, `opterr`, `optopt` and `optarg`.
    Options([c_int; 3], usize),
    /// [`signgam`], which `lgamma` sets.
    Sign(c_int),
    /// `getdate_err`.
    DateError(c_int),
    Complaints(Manner),
    /// `error_message_count`.
    Errors(c_uint),
    Disposition(Disposition),
}

/// One setting of each kind, and how many posts they take account of.
#[derive(Clone, Serialize, Deserialize)]
pub struct Settings {
    all: Vec<Setting>,
    posts: u64,
    /// The same for the [plain](Setting::is_plain) ones, if they take account of more.
    plain_posts: u64,
    /// All deposits before this one are marked or posted.
    marked: usize,
}

#[repr(C)]
struct Board {
    posts: u64,
    /// How many deposits have been posted.
    deposits: usize,
    /// For each kind, the [tag](tag_of) of the thread that has deposited its last post, or 0. That thread may have changed it again.
    depositors: [u64; KINDS],
    /// For each kind, the number of its last post, and what that said.
    last_posts: [u64; KINDS],
    encoded: [[u8; SETTING_BYTES]; KINDS],
}

impl Board {
    /// Posts a setting. A count has grown since it was `before`, and that is added to what others have posted.
    fn post(&mut self, kind: usize, setting: &Setting, before: Option<&Setting>, depositor: u64) {
        let before = before.filter(|_| self.last_posts[kind] > 0);
        let sum = before
            .and_then(|before| setting.added_to(before, &self.encoded[kind]))
            .filter(|sum| sum != setting);
        postcard::to_slice(sum.as_ref().unwrap_or(setting), &mut self.encoded[kind])
            .expect("there is room for it");
        self.posts += 1;
        self.last_posts[kind] = self.posts;
        self.depositors[kind] = if sum.is_some() { 0 } else { depositor };
    }

    fn post_deposits(&mut self) {
        if deposits::are_any_from(self.deposits) {
            let (all, next) = deposits::fetch_from(self.deposits);
            let decode = |bytes: &Vec<u8>| postcard::from_bytes(bytes).expect("it was deposited");
            for Deposit { author, kind, now, before } in all {
                self.post(kind, &decode(&now), before.as_ref().map(decode).as_ref(), tag_of(author));
            }
            // Others glance at both counts, and stores may be shown at any fault.
            compiler_fence(SeqCst);
            self.deposits = next;
        }
    }
}

fn tag_of(worker: WorkerId) -> u64 {
    u64::from(worker.0) + 1
}

/// The number of posts, or more if there are deposits still to be posted.
fn latest_post() -> u64 {
    let (posts, deposits) = BOARD.glance_at(|board| (board.posts, board.deposits));
    if deposits::are_any_from(deposits) { u64::MAX } else { posts }
}

// SAFETY: zeroes mean that nothing has been posted.
static BOARD: Record<Board> = unsafe { Record::at(Place::Settings) };
/// What this thread's settings were when it last synchronised.
static KNOWN: Solo<Option<Settings>> = Solo::new();
/// Whether a system call may have changed a setting that only another can read.
static IS_KERNELS_CHANGED: Flag = Flag::new();
/// How often this thread has changed its directory, or followed another's change.
static ENTRIES: AtomicU64 = AtomicU64::new(0);
/// The program's directory and why this thread cannot enter it, if it cannot. The flag says whether there is one.
static ASTRAY: Solo<Option<(CString, Errno)>> = Solo::new();
static IS_ASTRAY: Flag = Flag::new();
/// How often its directory or its mask may have changed.
static PLACE_CHANGES: AtomicU64 = AtomicU64::new(0);
/// A hash of `TZ`, as of the last `tzset`. Two zones may differ only in summer.
static ZONE: AtomicU64 = AtomicU64::new(0);
static STACK_BYTES: AtomicU64 = AtomicU64::new(0);
/// Whether an interrupt has come since this thread last looked at the plain settings, and at all of them.
static MAY_BE_BEHIND: Flag = Flag::new();
static ANY_MAY_BE_BEHIND: Flag = Flag::new();
static IS_SUSPENDED: Flag = Flag::new();
static IS_PUT_OFF: Flag = Flag::new();
/// The address of `signgam` in a libm that came by `dlopen`.
static LATE_SIGNGAM: OnceLock<usize> = OnceLock::new();

fn locale() -> &'static CStr {
    // SAFETY: it only asks, and the name is used before the locale next changes.
    unsafe { CStr::from_ptr(libc::setlocale(libc::LC_ALL, std::ptr::null())) }
}

pub fn file_mask() -> Mode {
    let mask = rustix::process::umask(Mode::RWXG | Mode::RWXO);
    rustix::process::umask(mask);
    mask
}

impl Setting {
    /// One of each kind, as it is in this process. The kernel's come last, from the folder on.
    fn all() -> Vec<Self> {
        let mut blanks = vec![
            Self::Environment(0),
            Self::TimeZone(0, 0),
            Self::Locale(CString::default()),
            Self::Standard([0; 3]),
            Self::Buffering(libc::_IOFBF),
            Self::Unsynced(false),
            Self::Redirected([false; 2]),
            Self::GlobalLocale(0),
            Self::Registered(0),
            Self::Options([0; 3], 0),
            Self::Complaints(Manner::current()),
            Self::Errors(0),
            Self::Sign(0),
            Self::DateError(0),
        ];
        blanks.extend((0..iostreams::COUNT).map(|index| Self::Iostream(index, None)));
        blanks.extend((0..iostreams::HOOKS.len()).map(|index| Self::Hook(index, 0)));
        blanks.extend([
            Self::Folder(None, u64::MAX),
            Self::FileMask(0),
            Self::Rights(Rights::default()),
            Self::StackBytes(0),
        ]);
        blanks.extend(SIGNALS.map(|signal| Self::Disposition(Disposition::of(signal))));
        blanks.into_iter().map(|blank| blank.successor().unwrap_or(blank)).collect()
    }

    /// Whether it can be put in force without a word to libc.
    fn is_plain(&self) -> bool {
        matches!(self, Self::Environment(_) | Self::Folder(..) | Self::FileMask(_))
    }

    /// What has taken its place in this process, if anything has.
    fn successor(&self) -> Option<Self> {
        // SAFETY: only this thread changes these variables.
        let current = unsafe {
            match self {
                Self::Locale(name) if name.as_c_str() == locale() => return None,
                &Self::Folder(_, entries) if entries == ENTRIES.load(Relaxed) => return None,
                // Until then it keeps what it has been told of those.
                Self::Iostream(..) | Self::Hook(..) | Self::GlobalLocale(_) if !iostreams::is_there() => {
                    return None;
                }
                Self::Environment(_) => Self::Environment(environ.addr()),
                Self::TimeZone(..) => Self::TimeZone(timezone, ZONE.load(Relaxed)),
                Self::Locale(_) => Self::Locale(locale().into()),
                Self::Folder(..) => Self::Folder(own_folder(), ENTRIES.load(Relaxed)),
                Self::FileMask(_) => Self::FileMask(file_mask().bits()),
                Self::Rights(_) => Self::Rights(Rights::current()),
                Self::StackBytes(_) => Self::StackBytes(STACK_BYTES.load(Relaxed) as usize),
                Self::Standard(_) => Self::Standard([stdin, stdout, stderr].map(<*mut FILE>::addr)),
                Self::Redirected(_) => Self::Redirected(ARE_REDIRECTED.each_ref().map(Flag::get)),
                Self::Buffering(_) => Self::Buffering(buffering(&raw mut _IO_2_1_stdout_)),
                Self::Unsynced(_) => Self::Unsynced(iostreams::are_unsynced()),
                &Self::Iostream(index, _) => Self::Iostream(index, Format::of(index)),
                &Self::Hook(index, _) => Self::Hook(index, iostreams::hook(index)),
                Self::GlobalLocale(_) => Self::GlobalLocale(iostreams::global_locale()),
                Self::Registered(_) => Self::Registered(registrations::in_force()),
                Self::Options(..) => Self::Options([optind, opterr, optopt], optarg),
                Self::Complaints(_) => Self::Complaints(Manner::current()),
                Self::Errors(_) => Self::Errors(error_message_count),
                Self::Sign(_) => Self::Sign(*signgam()?),
                Self::DateError(_) => Self::DateError(getdate_err),
                Self::Disposition(known) => Self::Disposition(Disposition::of(known.signal())),
            }
        };
        if current == *self { None } else { Some(current) }
    }

    /// The same for one that is only a variable, and so can be read anywhere. A page that this thread lacks has not been stored to.
    fn changed_variable(&self) -> Option<Self> {
        // SAFETY: only this thread changes these variables.
        let current = unsafe {
            match self {
                &Self::Environment(known) => Self::Environment(at_hand((&raw const environ).cast(), known)),
                &Self::Standard([input, output, errors]) => Self::Standard([
                    at_hand((&raw const stdin).cast(), input),
                    at_hand((&raw const stdout).cast(), output),
                    at_hand((&raw const stderr).cast(), errors),
                ]),
                &Self::Options([index, complains, letter], argument) => Self::Options(
                    [
                        at_hand(&raw const optind, index),
                        at_hand(&raw const opterr, complains),
                        at_hand(&raw const optopt, letter),
                    ],
                    at_hand(&raw const optarg, argument),
                ),
                &Self::Errors(known) => Self::Errors(at_hand(&raw const error_message_count, known)),
                &Self::Sign(known) => Self::Sign(at_hand(signgam()?, known)),
                &Self::DateError(known) => Self::DateError(at_hand(&raw const getdate_err, known)),
                &Self::Iostream(index, _) if iostreams::is_at_hand(index) => return self.successor(),
                Self::Buffering(_)
                | Self::Unsynced(_)
                | Self::Hook(..)
                | Self::GlobalLocale(_)
                | Self::Complaints(_) => {
                    return self.successor();
                }
                _ => return None,
            }
        };
        if current == *self { None } else { Some(current) }
    }

    /// For a count that has grown since it was `before`: the sum of that growth and of what another thread has `posted` meanwhile.
    fn added_to(&self, before: &Self, posted: &[u8]) -> Option<Self> {
        let (&Self::Errors(now), &Self::Errors(before)) = (self, before) else { return None };
        let Ok(Self::Errors(posted)) = postcard::from_bytes(posted) else { return None };
        Some(Self::Errors(posted.wrapping_add(now.checked_sub(before)?)))
    }

    /// Puts it in force, and gives it as it then is here.
    fn adopt(self) -> Self {
        if let Self::Folder(folder, _) = self {
            enter(folder.clone().unwrap_or_default());
            return Self::Folder(folder, ENTRIES.load(Relaxed));
        } else if let Self::Registered(1..) = self {
            // Two threads may have posted in another order than they registered, so the number tells little.
            return Self::Registered(registrations::catch_up());
        } else if self.successor().is_none() {
            return self;
        }
        // SAFETY: another thread of the same program had it in force.
        unsafe {
            match &self {
                &Self::Environment(address) => environ = address as _,
                &Self::TimeZone(offset, _) => {
                    tzset();
                    settle(&raw mut timezone, offset);
                }
                Self::Locale(name) => _ = libc::setlocale(libc::LC_ALL, name.as_ptr()),
                &Self::FileMask(mask) => {
                    rustix::process::umask(Mode::from_raw_mode(mask));
                    PLACE_CHANGES.fetch_add(1, Relaxed);
                }
                Self::Rights(rights) => rights.adopt(),
                &Self::StackBytes(bytes) => {
                    let mut attributes = std::mem::zeroed();
                    libc::pthread_attr_init(&mut attributes);
                    libc::pthread_attr_setstacksize(&mut attributes, bytes);
                    pthread_setattr_default_np(&attributes);
                }
                &Self::Standard([input, output, errors]) => {
                    settle(&raw mut stdin, input as _);
                    settle(&raw mut stdout, output as _);
                    settle(&raw mut stderr, errors as _);
                }
                Self::Redirected(now) => {
                    ARE_REDIRECTED.iter().zip(now).for_each(|(flag, &it)| flag.set(flag.get() || it))
                }
                &Self::Buffering(mode) => {
                    _ = libc::setvbuf(&raw mut _IO_2_1_stdout_, std::ptr::null_mut(), mode, 0)
                }
                Self::Unsynced(true) => iostreams::follow_unsynced(),
                Self::Iostream(index, Some(format)) => format.apply_to(*index),
                &Self::Hook(index, value) => iostreams::set_hook(index, value),
                &Self::GlobalLocale(locale) => iostreams::set_global_locale(locale),
                &Self::Options([index, complains, letter], argument) => {
                    settle(&raw mut optind, index);
                    settle(&raw mut opterr, complains);
                    settle(&raw mut optopt, letter);
                    settle(&raw mut optarg, argument);
                }
                Self::Complaints(manner) => manner.adopt(),
                &Self::Errors(count) => settle(&raw mut error_message_count, count),
                &Self::Sign(sign) => signgam().into_iter().for_each(|it| settle(it, sign)),
                &Self::DateError(error) => settle(&raw mut getdate_err, error),
                Self::Disposition(disposition) => disposition.adopt(),
                Self::Folder(..) | Self::Registered(_) | Self::Unsynced(false) | Self::Iostream(_, None) => {}
            }
        }
        self.successor().unwrap_or(self)
    }
}

/// A variable's value, or the `known` one if to read it would fault.
///
/// # Safety
/// No other thread may be changing it.
unsafe fn at_hand<T>(variable: *const T, known: T) -> T {
    // SAFETY: the caller's promise.
    if runtime::is_at_hand(variable.addr()) { unsafe { variable.read() } } else { known }
}

/// `None` if it has been removed.
fn own_folder() -> Option<CString> {
    rustix::process::getcwd(Vec::new()).ok()
}

/// Follows another thread into a directory. That may have been left and removed since, so a failure need not matter.
fn enter(folder: CString) {
    let error = rustix::process::chdir(&folder).err().filter(|_| own_folder().as_ref() != Some(&folder));
    PLACE_CHANGES.fetch_add(1, Relaxed);
    IS_ASTRAY.set(error.is_some());
    ASTRAY.with(|astray| *astray = error.map(|error| (folder, error)));
}

/// To be told when a call of the program's has changed its directory.
pub fn note_entry() {
    ENTRIES.fetch_add(1, Relaxed);
    PLACE_CHANGES.fetch_add(1, Relaxed);
    IS_ASTRAY.set(false);
    ASTRAY.with(Option::take);
}

/// Stops the job if this call would use the directory that the thread has had to stay in.
pub fn refuse_if_astray(call: SystemCall) {
    if IS_ASTRAY.get() && call.uses_working_directory() {
        stop_if_astray();
    }
}

/// The same for something that surely would.
pub fn stop_if_astray() {
    if let Some((folder, error)) = ASTRAY.with(|astray| astray.clone()) {
        stop(format_args!("cannot enter {folder:?} ({error}); every machine needs the working directory"));
    }
}

/// A number that changes whenever [`place`] does.
pub fn place_changes() -> u64 {
    PLACE_CHANGES.load(Relaxed)
}

/// The program's working directory and its mask for new files, as this thread knows them.
pub fn place() -> (Option<CString>, libc::mode_t) {
    ASTRAY.with(|astray| (astray.clone().map(|(folder, _)| folder).or_else(own_folder), file_mask().bits()))
}

interposers! {
    fn [getenv](name: *const c_char) -> *const c_char as real => {
        name.as_ref().inspect(|&it| asked_variables::note(CStr::from_ptr(it).to_bytes()));
        if MAY_BE_BEHIND.get() {
            follow_after_interrupt();
        }
        real(name)
    };
    fn [tzset]() as real where IS_PROGRAMS.get() => {
        let name = libc::getenv(c"TZ".as_ptr()).as_ref().map(|name| CStr::from_ptr(name));
        let zone = FxBuildHasher.hash_one(name);
        let is_new = ZONE.swap(zone, Relaxed) != zone;
        real();
        if is_new && is_time() {
            pass_on_if_ordered();
        }
    };
    fn [setlocale](category: c_int, name: *const c_char) -> *mut c_char as real where !name.is_null() && is_time() => {
        let before = FxBuildHasher.hash_one(locale());
        let result = real(category, name);
        if FxBuildHasher.hash_one(locale()) != before {
            pass_on_if_ordered();
        }
        result
    };
    fn [pthread_setattr_default_np](attributes: *const libc::pthread_attr_t) -> c_int as real where IS_PROGRAMS.get() => {
        let (error, mut bytes) = (real(attributes), 0);
        if error == 0 && libc::pthread_attr_getstacksize(attributes, &mut bytes) == 0 {
            STACK_BYTES.store(bytes as u64, Relaxed);
            IS_KERNELS_CHANGED.set(true);
        }
        error
    };
}

impl Settings {
    /// Those of this thread, for one that it is about to create.
    pub fn capture() -> Self {
        iostreams::keep_locales();
        // The new thread would otherwise take these for news, and let them undo its own first changes.
        post_changes();
        follow();
        KNOWN.with(|known| {
            let all = Setting::all();
            let posts = known
                .get_or_insert_with(|| Self { all: all.clone(), posts: 0, plain_posts: 0, marked: 0 })
                .posts;
            Self { all, posts, plain_posts: 0, marked: BOARD.glance_at(|board| board.deposits) }
        })
    }

    /// To be called by the program's thread, before it begins.
    pub fn restore(&self) {
        let all = runtime::privately(|| self.all.iter().cloned().map(Setting::adopt).collect());
        if self.all.iter().any(|setting| matches!(setting, Setting::Folder(Some(_), _))) {
            stop_if_astray();
        }
        KNOWN.with(|known| *known = Some(Self { all, ..*self }));
        // A flag may have been set since, when no interrupt could tell this thread of that.
        if runtime::ordering::has_begun() {
            follow();
        }
    }

    fn post_changes(&mut self) {
        let asks_kernel = IS_KERNELS_CHANGED.get();
        IS_KERNELS_CHANGED.set(false);
        let may_differ = |setting: &&mut Setting| asks_kernel || !matches!(setting, Setting::Folder(..));
        for (kind, setting) in self.all.iter_mut().take_while(may_differ).enumerate() {
            let Some(successor) = setting.successor() else { continue };
            let before = std::mem::replace(setting, successor);
            BOARD.announce(|board| {
                board.post_deposits();
                let is_behind = board.last_posts[kind] > self.posts;
                self.posts += u64::from(self.posts == board.posts);
                board.post(kind, setting, is_behind.then_some(&before), 0);
            });
        }
    }

    fn deposit_changes(&mut self) {
        let encode = |setting: &Setting| postcard::to_allocvec(setting).expect("any can be encoded");
        let change = |(kind, setting): (usize, &mut Setting)| {
            let before = std::mem::replace(setting, setting.changed_variable()?);
            let before = matches!(before, Setting::Errors(_)).then(|| encode(&before));
            Some(Deposit { author: me(), kind, now: encode(setting), before })
        };
        let changes: Vec<_> = self.all.iter_mut().enumerate().filter_map(change).collect();
        if !changes.is_empty()
            && let Some(number) = deposits::make(changes)
        {
            deposits::mark(self.marked..=number);
            self.marked = number + 1;
        }
    }

    fn follow(&mut self, only_plain: bool) {
        let news: Vec<(usize, Setting)> = BOARD.with(|board| {
            board.post_deposits();
            self.marked = self.marked.max(board.deposits);
            let plain_seen = std::mem::replace(&mut self.plain_posts, board.posts).max(self.posts);
            let other_seen =
                if only_plain { u64::MAX } else { std::mem::replace(&mut self.posts, board.posts) };
            let seen = |kind: usize| if self.all[kind].is_plain() { plain_seen } else { other_seen };
            let decode = |kind: usize| postcard::from_bytes(&board.encoded[kind]).expect("it was posted");
            (0..self.all.len())
                .filter(|&kind| board.last_posts[kind] > seen(kind) && board.depositors[kind] != tag_of(me()))
                .map(|kind| (kind, decode(kind)))
                .collect()
        });
        for (kind, setting) in news {
            self.all[kind] = setting.adopt();
        }
    }
}

/// To be told when a plugin has brought C++'s library into this process, which then follows what others have set there.
pub fn note_cxx() {
    let adopt = |setting: &mut Setting| match setting {
        Setting::Iostream(_, None) | Setting::Hook(_, 0) => {
            *setting = setting.successor().unwrap_or(setting.clone())
        }
        Setting::Iostream(..) | Setting::Hook(..) | Setting::GlobalLocale(_) => {
            *setting = setting.clone().adopt()
        }
        _ => {}
    };
    KNOWN.with(|known| known.iter_mut().flat_map(|known| &mut known.all).for_each(adopt));
}

/// To be told of each library that `dlopen` has brought into this process. If it is libm, it gets the sign that others have set there.
pub fn note_library(library: &Object) {
    let is_first_libm = image::stem(library.file_name()) == b"libm" && signgam().is_none();
    let Some(address) = is_first_libm.then(|| library.symbol(c"signgam")).flatten() else { return };
    LATE_SIGNGAM.get_or_init(|| address);
    KNOWN.with(|known| {
        let signs =
            known.iter_mut().flat_map(|known| &mut known.all).filter(|it| matches!(it, Setting::Sign(_)));
        signs.for_each(|sign| *sign = sign.clone().adopt());
    });
}

/// A handler may have interrupted a function that is using a setting.
fn is_time() -> bool {
    in_program() && !is_alone() && !runtime::in_handler() && !IS_SUSPENDED.get()
}

/// To be told of each system call of the program's.
pub fn note_system_call(number: i64) {
    if [libc::SYS_chdir, libc::SYS_fchdir, libc::SYS_umask, libc::SYS_rt_sigaction].contains(&number)
        || rights::may_change(number)
    {
        IS_KERNELS_CHANGED.set(true);
    }
    if number == libc::SYS_umask {
        PLACE_CHANGES.fetch_add(1, Relaxed);
    }
}

/// To be called before the program synchronises.
pub fn post_changes() {
    if is_time() {
        before_locking();
        KNOWN.with(|known| known.as_mut().map(Settings::post_changes));
    }
}

/// To be called before a strict job's thread shows its stores or cedes its pages. It may be anywhere.
pub fn deposit_changes() {
    if IS_PROGRAMS.get() && !is_alone() && !IS_SUSPENDED.get() {
        KNOWN.unless_in_use(|known| known.as_mut().map(Settings::deposit_changes));
    }
}

/// To take the board's lock shows this thread's stores, at a moment when it cannot look for changes.
fn before_locking() {
    if runtime::ordering::is_on() {
        runtime::ordering::withholding(deposit_changes);
    }
}

/// Follows what has been posted, unless this thread has `seen` all of that.
fn follow_news(only_plain: bool, seen: fn(&Settings) -> u64) {
    let posts = latest_post();
    if KNOWN.with(|known| known.as_ref().is_some_and(|known| seen(known) < posts)) {
        before_locking();
        KNOWN.with(|known| known.as_mut().map(|known| known.follow(only_plain)));
    }
}

/// To be called after it has synchronised.
pub fn follow() {
    if is_time() && !IS_PUT_OFF.get() {
        follow_news(false, |known| known.posts);
    }
}

/// To be told of each interrupt. A plain load may now show the thread that another has gone on from a change.
pub fn note_interrupt() {
    MAY_BE_BEHIND.set(true);
    ANY_MAY_BE_BEHIND.set(true);
}

/// Whether [`follow`] has something to do, and no call is under way that would end with that.
pub fn has_news() -> bool {
    let is_behind = || {
        let posts = latest_post();
        KNOWN.with(|known| known.as_ref().is_some_and(|known| known.posts < posts))
    };
    in_program() && !is_alone() && PRESENT_CALL.load(Relaxed) == 0 && is_behind()
}

/// To be called after each atomic load of marked code. That is a call of the program's, so libc is not using any setting.
#[inline(always)]
pub fn follow_after_load() {
    #[cold]
    fn catch_up() {
        if is_time() && !IS_PUT_OFF.get() {
            ANY_MAY_BE_BEHIND.set(false);
            follow();
        }
    }
    if ANY_MAY_BE_BEHIND.get() {
        catch_up();
    }
}

/// To be called before the program uses a [plain](Setting::is_plain) setting. It may be in the middle of any function of libc's.
pub fn follow_after_interrupt() {
    if MAY_BE_BEHIND.get() && is_time() && !IS_PUT_OFF.get() {
        MAY_BE_BEHIND.set(false);
        follow_news(true, |known| known.posts.max(known.plain_posts));
    }
}

/// Runs `work`, which changes a setting for itself and puts it back, without posting or following.
pub fn suspended<R>(work: impl FnOnce() -> R) -> R {
    IS_SUSPENDED.during(work)
}

/// Runs `work` without following, which takes a lock.
pub fn putting_off<T>(work: impl FnOnce() -> T) -> T {
    IS_PUT_OFF.during(work)
}
