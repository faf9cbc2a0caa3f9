//! What one thread may change for the whole process, such as the working directory or the format of `std::cout`.
//!
//! A thread posts its changes before it synchronises, and follows those of others afterwards. That matters most to
//! OpenMP, whose threads are created once, and then serve regions between which `main` does all sorts of things.

use crate::base::commons::{Place, Record};
use crate::base::context::{Flag, Solo, in_program, is_alone};
use crate::base::dispositions::Disposition;
use crate::base::iostreams::{self, Format};
use crate::base::program::environ;
use crate::base::signal_set::SIGNALS;
use crate::base::stop;
use crate::base::stores::settle;
use crate::base::stream_fields::{stderr, stdin, stdout};
use libc::{FILE, c_long};
use lockclock::runtime;
use rustix::fs::Mode;
use serde::{Deserialize, Serialize};
use std::ffi::{CStr, CString};

/// More than there are kinds of setting.
const KINDS: usize = 128;
/// Room for the longest setting, which is a path.
const SETTING_BYTES: usize = 2 * libc::PATH_MAX as usize;

unsafe extern "C" {
    static mut timezone: c_long;
    safe fn tzset();
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Setting {
    /// Its address, which is in the shared heap.
    Environment(usize),
    TimeZone(c_long),
    Locale(CString),
    Folder(Option<CString>),
    FileMask(libc::mode_t),
    /// `stdin`, `stdout` and `stderr`, to which a program may assign streams of its own.
    Standard([usize; 3]),
    Iostream(usize, Option<Format>),
    Hook(usize, usize),
    Disposition(Disposition),
}

/// One setting of each kind, and how many posts they take account of.
#[derive(Clone, Serialize, Deserialize)]
pub struct Settings {
    all: Vec<Setting>,
    posts: u64,
}

#[repr(C)]
struct Board {
    posts: u64,
    /// For each kind, the number of its last post, and what that said.
    last_posts: [u64; KINDS],
    encoded: [[u8; SETTING_BYTES]; KINDS],
}

// SAFETY: zeroes mean that nothing has been posted.
static BOARD: Record<Board> = unsafe { Record::at(Place::Settings) };
/// What this thread's settings were when it last synchronised.
static KNOWN: Solo<Option<Settings>> = Solo::new();
/// Whether a system call may have changed a setting that only another can read.
static IS_KERNELS_CHANGED: Flag = Flag::new();
static IS_SUSPENDED: Flag = Flag::new();
static IS_PUT_OFF: Flag = Flag::new();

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
            Self::TimeZone(0),
            Self::Locale(CString::default()),
            Self::Standard([0; 3]),
        ];
        blanks.extend((0..iostreams::COUNT).map(|index| Self::Iostream(index, None)));
        blanks.extend((0..iostreams::HOOKS.len()).map(|index| Self::Hook(index, 0)));
        blanks.extend([Self::Folder(None), Self::FileMask(0)]);
        blanks.extend(SIGNALS.map(|signal| Self::Disposition(Disposition::of(signal))));
        blanks.into_iter().map(|blank| blank.successor().unwrap_or(blank)).collect()
    }

    /// What has taken its place in this process, if anything has.
    fn successor(&self) -> Option<Self> {
        // SAFETY: only this thread changes these variables.
        let current = unsafe {
            match self {
                Self::Locale(name) if name.as_c_str() == locale() => return None,
                Self::Environment(_) => Self::Environment(environ.addr()),
                Self::TimeZone(_) => Self::TimeZone(timezone),
                Self::Locale(_) => Self::Locale(locale().into()),
                Self::Folder(_) => Self::Folder(rustix::process::getcwd(Vec::new()).ok()),
                Self::FileMask(_) => Self::FileMask(file_mask().bits()),
                Self::Standard(_) => Self::Standard([stdin, stdout, stderr].map(<*mut FILE>::addr)),
                &Self::Iostream(index, _) => Self::Iostream(index, Format::of(index)),
                &Self::Hook(index, _) => Self::Hook(index, iostreams::hook(index)),
                Self::Disposition(known) => Self::Disposition(Disposition::of(known.signal())),
            }
        };
        if current == *self { None } else { Some(current) }
    }

    /// Puts it in force, and gives it as it then is here. An error is a complaint about the working directory.
    fn adopt(self) -> (Self, Result<(), String>) {
        if self.successor().is_none() {
            return (self, Ok(()));
        }
        let mut outcome = Ok(());
        // SAFETY: another thread of the same program had it in force.
        unsafe {
            match &self {
                &Self::Environment(address) => environ = address as _,
                Self::TimeZone(_) => tzset(),
                Self::Locale(name) => _ = libc::setlocale(libc::LC_ALL, name.as_ptr()),
                Self::Folder(Some(folder)) => {
                    outcome = rustix::process::chdir(folder).map_err(|error| {
                        format!(
                            "cannot enter {folder:?} ({error}); every machine needs the working directory"
                        )
                    });
                }
                &Self::FileMask(mask) => _ = rustix::process::umask(Mode::from_raw_mode(mask)),
                &Self::Standard([input, output, errors]) => {
                    settle(&raw mut stdin, input as _);
                    settle(&raw mut stdout, output as _);
                    settle(&raw mut stderr, errors as _);
                }
                Self::Iostream(index, Some(format)) => format.apply_to(*index),
                &Self::Hook(index, value) => iostreams::set_hook(index, value),
                Self::Disposition(disposition) => disposition.adopt(),
                Self::Folder(None) | Self::Iostream(_, None) => {}
            }
        }
        (self.successor().unwrap_or(self), outcome)
    }
}

impl Settings {
    /// Those of this thread, for one that it is about to create.
    pub fn capture() -> Self {
        KNOWN.with(|known| {
            iostreams::warn_of_locale();
            let all = Setting::all();
            let posts = known.get_or_insert_with(|| Self { all: all.clone(), posts: 0 }).posts;
            Self { all, posts }
        })
    }

    /// To be called by the program's thread, before it begins.
    pub fn restore(&self) {
        let adopt = |setting: Setting| match runtime::privately(|| setting.adopt()) {
            (setting, Ok(())) => setting,
            (_, Err(complaint)) => stop(format_args!("{complaint}")),
        };
        let all = self.all.iter().cloned().map(adopt).collect();
        KNOWN.with(|known| *known = Some(Self { all, posts: self.posts }));
    }

    fn post_changes(&mut self) {
        iostreams::warn_of_locale();
        let asks_kernel = IS_KERNELS_CHANGED.get();
        IS_KERNELS_CHANGED.set(false);
        let may_differ = |setting: &&mut Setting| asks_kernel || !matches!(setting, Setting::Folder(_));
        for (kind, setting) in self.all.iter_mut().take_while(may_differ).enumerate() {
            let Some(successor) = setting.successor() else { continue };
            *setting = successor;
            BOARD.with(|board| {
                postcard::to_slice(setting, &mut board.encoded[kind]).expect("there is room for it");
                self.posts += u64::from(self.posts == board.posts);
                board.posts += 1;
                board.last_posts[kind] = board.posts;
            });
        }
    }

    fn follow(&mut self) {
        let news: Vec<(usize, Setting)> = BOARD.with(|board| {
            let seen = std::mem::replace(&mut self.posts, board.posts);
            let decode = |kind: usize| postcard::from_bytes(&board.encoded[kind]).expect("it was posted");
            (0..KINDS)
                .filter(|&kind| board.last_posts[kind] > seen)
                .map(|kind| (kind, decode(kind)))
                .collect()
        });
        for (kind, setting) in news {
            let outcome;
            (self.all[kind], outcome) = setting.adopt();
            // The directory may have been left and removed since it was posted, so this need not be an error.
            if let Err(complaint) = outcome {
                runtime::warn(format_args!("a thread stays where it was, since it {complaint}"));
            }
        }
    }
}

/// A handler may have interrupted a function that is using a setting.
fn is_time() -> bool {
    in_program() && !is_alone() && !runtime::in_handler() && !IS_SUSPENDED.get()
}

/// To be told of each system call of the program's.
pub fn note_system_call(number: i64) {
    if [libc::SYS_chdir, libc::SYS_fchdir, libc::SYS_umask, libc::SYS_rt_sigaction].contains(&number) {
        IS_KERNELS_CHANGED.set(true);
    }
}

/// To be called before the program synchronises.
pub fn post_changes() {
    if is_time() {
        KNOWN.with(|known| known.as_mut().map(Settings::post_changes));
    }
}

/// To be called after it has synchronised.
pub fn follow() {
    if is_time() && !IS_PUT_OFF.get() {
        let posts = BOARD.glance_at(|board| board.posts);
        KNOWN.with(|known| known.as_mut().filter(|known| known.posts < posts).map(Settings::follow));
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
