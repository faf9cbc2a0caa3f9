//! Steers the system's loader, through its system calls, while it serves one `dlopen`.
//!
//! It does the searching, the relocating and the thread-local data as ever. But a file of the catalogue is read from
//! there, every file is mapped at its own place, and the constructors of all but private libraries are withheld.

use super::catalogue::{self, File, Request, Stored};
use super::is_private;
use crate::base::context::{Flag, Solo, me};
use crate::base::image::{self, Object, Withheld};
use crate::base::own_addresses::for_library;
use crate::base::stop;
use crate::base::system_call::{Emulated, SystemCall};
use libc::{c_char, c_int, c_void};
use lockclock::interpose::{Next, beyond_namesakes};
use rustix::fs::{MemfdFlags, memfd_create};
use std::arch::naked_asm;
use std::ffi::{CStr, CString, OsStr};
use std::io::{self, Seek, Write};
use std::ops::Range;
use std::os::fd::{FromRawFd, IntoRawFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;

const RET: u8 = 0xC3;
/// How much of a file passes through private memory at a time.
const PIECE_BYTES: usize = 1 << 20;

/// A library that the loader has mapped.
pub struct Arrival {
    pub object: Object,
    /// `None` for a private library, whose constructors the loader runs.
    pub constructors: Option<Withheld>,
    /// If the catalogue does not have it yet.
    pub new_file: Option<File>,
}

/// The file that the loader has open. It deals with one at a time.
struct Opened {
    path: CString,
    real_path: Option<CString>,
    listed: Option<File>,
    /// Whether the loader reads the catalogue's copy.
    is_copy: bool,
    place: Option<Range<usize>>,
    /// Where its first segment has been mapped.
    start: Option<usize>,
}

#[derive(Default)]
struct Progress {
    /// The files that the same request brought in for another worker.
    expected: Vec<File>,
    opened: Option<Opened>,
    arrivals: Vec<Arrival>,
}

pub(super) static DLOPEN: Next = Next::new("dlopen\0");
static PROGRESS: Solo<Option<Progress>> = Solo::new();
/// Whether the program's thread is within an [`open`].
pub static IS_AT_WORK: Flag = Flag::new();
static LOADERS_CODE: OnceLock<Range<usize>> = OnceLock::new();

/// Has the loader serve the request. If it fails, `dlerror` says why.
pub fn open(request: &Request, expected: Vec<File>) -> Option<(*mut c_void, Vec<Arrival>)> {
    LOADERS_CODE.get_or_init(image::loaders_code);
    let name = request.name.as_deref().map_or(std::ptr::null(), CStr::as_ptr);
    let outer = PROGRESS.with(|progress| progress.replace(Progress { expected, ..Progress::default() }));
    // SAFETY: the name is null or a C string.
    let load = || unsafe { open_for(request.caller, name, request.mode) };
    // It runs the constructors of private libraries, whose blocks a deputy must be able to use.
    let was_at_work = IS_AT_WORK.replace(true);
    let handle = crate::heap::malloc::unshared(load);
    IS_AT_WORK.set(was_at_work);
    let progress = PROGRESS.with(|progress| std::mem::replace(progress, outer))?;
    if handle.is_null() { None } else { Some((handle, progress.arrivals)) }
}

/// Calls libc's `dlopen` as the code at `caller` would have.
///
/// # Safety
/// As that asks.
pub(super) unsafe fn open_for(caller: usize, name: *const c_char, mode: c_int) -> *mut c_void {
    let way_back = lockclock::runtime::privately(|| ret_near(caller));
    // SAFETY: these are `dlopen` and its arguments.
    unsafe { call_from(name, mode, original(&DLOPEN), way_back) }
}

/// One of the loader's own functions. It is found in libc's table of symbols, since asking `dlsym` would lead back here.
pub(super) fn original(function: &Next) -> usize {
    let find = |name: &CStr| {
        let mut later = image::objects().into_iter().skip_while(|object| !object.is_this_library()).skip(1);
        // A rank may have loaded this library after libc.
        let earlier = || {
            image::objects().iter().rev().filter(|it| !it.is_this_library()).find_map(|it| it.symbol(name))
        };
        beyond_namesakes(name)
            .or_else(|| later.find_map(|it| it.symbol(name)))
            .or_else(earlier)
            .expect("libc has it") as _
    };
    function.found_by(|name| lockclock::runtime::privately(|| find(name))).addr()
}

/// Why the last [`open`] failed.
pub fn complaint() -> String {
    // SAFETY: after a failure there is a message.
    unsafe { CStr::from_ptr(libc::dlerror()) }.to_string_lossy().into_owned()
}

/// A `ret` instruction in the file that holds `caller`, or else in the executable.
fn ret_near(caller: usize) -> usize {
    let object = image::around(caller).unwrap_or_else(|| image::objects().swap_remove(0));
    // SAFETY: code can be read.
    let is_ret = |&address: &usize| unsafe { *(address as *const u8) } == RET;
    object.code().flatten().find(is_ret).expect("all code returns somewhere")
}

/// Calls `function` so that it returns by way of the `ret` at `way_back`, and takes that file for its caller.
#[unsafe(naked)]
unsafe extern "C" fn call_from(
    name: *const c_char,
    mode: c_int,
    function: usize,
    way_back: usize,
) -> *mut c_void {
    naked_asm!("lea rax, [rip + 2f]", "push rax", "push rcx", "jmp rdx", "2:", "ret")
}

/// Makes a system call whose instruction is at `site`, if it is the loader's during an [`open`].
pub fn steer(call: SystemCall, site: usize) -> Emulated {
    if !LOADERS_CODE.get()?.contains(&site) {
        return None;
    }
    PROGRESS.with(|progress| progress.as_mut().map(|progress| progress.make(call)))
}

impl Progress {
    fn make(&mut self, call: SystemCall) -> rustix::io::Result<usize> {
        use libc::{SYS_close, SYS_fstat, SYS_mmap, SYS_newfstatat, SYS_openat, SYS_stat};
        let [first, second, third, ..] = call.arguments;
        // SAFETY: the call's pointers are good, and so is the one that is put in.
        unsafe {
            match (call.number, &mut self.opened) {
                (SYS_openat, _) => self.open_file(call, call.text(1).unwrap_or_default().into()),
                (SYS_mmap, Some(opened)) => opened.map(call),
                (SYS_fstat, Some(opened)) => opened.describe(call, second as _),
                (SYS_newfstatat, Some(opened)) => opened.describe(call, third as _),
                // The loader never again searches a folder that it has found missing, and here one may well be.
                (SYS_stat, None) => call.with(0, c"/".as_ptr().addr()).make_staged(),
                (SYS_newfstatat, None) => call.with(1, c"/".as_ptr().addr()).make_staged(),
                (SYS_close, _) => {
                    self.arrivals.extend(self.opened.take().and_then(|it| it.arrive(first as _)));
                    call.make_staged()
                }
                _ => call.make_staged(),
            }
        }
    }

    fn open_file(&mut self, call: SystemCall, path: CString) -> rustix::io::Result<usize> {
        let real_path = std::fs::canonicalize(OsStr::from_bytes(path.to_bytes())).ok();
        let real_path = real_path.and_then(|path| CString::new(path.into_os_string().into_vec()).ok());
        let (listed, is_copy) = match catalogue::file_at(&path, real_path.as_deref()) {
            Some((maker, file)) => (Some(file), maker != me()),
            None => (self.last_resort(path.to_bytes()), true),
        };
        let is_copy = is_copy && listed.is_some();
        let descriptor = match &listed {
            Some(file) if is_copy => in_memory(file.contents)
                .unwrap_or_else(|error| stop(format_args!("cannot copy {path:?}: {error}")))
                .into_raw_fd() as usize,
            _ => {
                crate::restart::files::before_loading(call);
                call.make_staged()?
            }
        };
        self.opened = Some(Opened { path, real_path, listed, is_copy, place: None, start: None });
        Ok(descriptor)
    }

    /// If a folder was missing when this process started, the loader skips it, and goes on to the system's.
    fn last_resort(&self, path: &[u8]) -> Option<File> {
        let has_its_name = |file: &&File| image::file_name(file.path.to_bytes()) == image::file_name(path);
        let is_systems = path.starts_with(b"/lib") || path.starts_with(b"/usr/lib");
        self.expected.iter().find(|file| is_systems && has_its_name(file)).cloned()
    }
}

/// A file with these contents, in no folder.
fn in_memory(contents: Stored) -> io::Result<std::fs::File> {
    let mut file = std::fs::File::from(memfd_create("library", MemfdFlags::CLOEXEC)?);
    for piece in contents.bytes().chunks(PIECE_BYTES).map(<[u8]>::to_vec) {
        file.write_all(&piece)?;
    }
    file.rewind()?;
    Ok(file)
}

impl Opened {
    /// The loader knows a file that it has already by its device and inode, so every copy of one must have the same.
    unsafe fn describe(&self, call: SystemCall, status: *mut libc::stat) -> rustix::io::Result<usize> {
        // SAFETY: the caller's promise.
        unsafe {
            call.make_staged()?;
            if self.is_copy
                && let Some(file) = &self.listed
            {
                ((*status).st_dev, (*status).st_ino) = (libc::dev_t::MAX, file.place.start as _);
            }
        }
        Ok(0)
    }

    /// A library's first mapping reserves all of its addresses, and the others replace parts of that.
    fn map(&mut self, mut call: SystemCall) -> rustix::io::Result<usize> {
        let [_, bytes, access, flags, ..] = call.arguments;
        let is_of_library = flags as c_int & libc::MAP_DENYWRITE != 0;
        if self.place.is_none() && (is_of_library || access as c_int == libc::PROT_NONE) {
            let place = self.listed.as_ref().map_or_else(|| for_library(bytes), |it| it.place.clone());
            let flags = flags | libc::MAP_FIXED_NOREPLACE as usize;
            // SAFETY: with that flag the kernel replaces nothing.
            call = unsafe { call.with(0, self.place.insert(place).start).with(3, flags) };
        }
        let start = call.make_staged()?;
        if is_of_library {
            self.start.get_or_insert(start);
        }
        Ok(start)
    }

    /// Gives `None` if the loader has not mapped the file, but only looked at it.
    unsafe fn arrive(self, descriptor: c_int) -> Option<Arrival> {
        let (place, start) = self.place.zip(self.start)?;
        // SAFETY: the loader has it open, and will close it.
        let file = std::mem::ManuallyDrop::new(unsafe { std::fs::File::from_raw_fd(descriptor) });
        let read = |range: Range<usize>| {
            let mut bytes = vec![0; range.len()];
            let outcome = file.read_exact_at(&mut bytes, range.start as u64);
            outcome.unwrap_or_else(|error| stop(format_args!("cannot read {:?}: {error}", self.path)));
            bytes
        };
        // SAFETY: the loader has checked the file's headers, and mapped its segments.
        let object = unsafe { Object::mapped_at(start, &self.path, read) };
        let new_file = self.listed.is_none().then(|| File {
            link_name: object.link_name().into(),
            contents: Stored::copy_of(&read(0..object.loaded_file_bytes())),
            path: self.path.clone(),
            real_path: self.real_path,
            place,
        });
        let path = self.listed.as_ref().map_or(&self.path, |file| &file.path);
        // SAFETY: nothing is sealed until the library has been relocated.
        let constructors =
            (!is_private(path.to_bytes(), &object)).then(|| unsafe { object.withhold_constructors() });
        Some(Arrival { object, constructors, new_file })
    }
}
