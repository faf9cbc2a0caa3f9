//! The functions of libc that return a pointer to its static data, which means other memory in every other worker.
//!
//! Each interposer returns a copy in the shared heap, which the same thread's next call overwrites. The strings that a result points
//! to are copied once each, and never freed.

use crate::base::context::{Solo, in_program};
use crate::base::interposers::interposers;
use crate::base::stop;
use crate::heap;
use libc::{
    addrinfo, c_char, c_double, c_int, c_long, group, hostent, lconv, mntent, passwd, protoent, servent,
    spwd, time_t, tm,
};
use lockclock::runtime;
use std::collections::BTreeMap;
use std::ffi::CStr;

/// What `asctime` gives, for any year of four digits.
type TimeText = [c_char; 26];

/// It is passed on the stack, as C's is, since it is longer.
#[repr(C)]
pub struct LongDouble([u64; 3]);

/// Each thread's copy of each function's result, by that function's address. None is ever freed.
static COPIES: Solo<BTreeMap<usize, usize>> = Solo::new();

/// The copies of strings and lists, by their bytes.
static PARTS: Solo<BTreeMap<Vec<u8>, usize>> = Solo::new();
/// The same for results that differ from call to call, by function: the room that each has, and its size.
static ROOMS: Solo<BTreeMap<usize, (usize, usize)>> = Solo::new();

/// What such a function gives.
pub trait Outcome: Copy {
    /// Has it point to shared copies.
    ///
    /// # Safety
    /// libc must have filled it.
    unsafe fn share_parts(&mut self) {}
}

fn shared(bytes: &[u8]) -> *mut c_char {
    // As words, so that a list of pointers is aligned.
    let copy = || {
        let copy = heap::copy_of(&vec![0_u64; bytes.len().div_ceil(size_of::<u64>())]).cast::<u8>();
        // SAFETY: it has room for them.
        unsafe { copy.copy_from(bytes.as_ptr(), bytes.len()) };
        copy.addr()
    };
    let copy = PARTS.with(|parts| {
        parts.get(bytes).copied().unwrap_or_else(|| *parts.entry(bytes.into()).or_insert_with(copy))
    }) as *mut u8;
    // Programs cut such strings, as with `dirname`, and libc fills its own afresh at each call.
    // SAFETY: it was made for these bytes.
    unsafe {
        if std::slice::from_raw_parts(copy, bytes.len()) != bytes {
            copy.copy_from(bytes.as_ptr(), bytes.len());
        }
    }
    copy.cast()
}

unsafe fn share_text(text: &mut *mut c_char) {
    if !text.is_null() {
        // SAFETY: it is a string of libc's.
        *text = shared(unsafe { CStr::from_ptr(*text) }.to_bytes_with_nul());
    }
}

/// The same for a list that ends with null.
unsafe fn share_list(list: &mut *mut *mut c_char, share: impl Fn(&mut *mut c_char)) {
    let mut bytes = Vec::new();
    // SAFETY: it is such a list of libc's.
    for mut item in (0..).map(|index| unsafe { *list.add(index) }).take_while(|item| !item.is_null()) {
        share(&mut item);
        bytes.extend(item.addr().to_ne_bytes());
    }
    bytes.extend(0_usize.to_ne_bytes());
    *list = shared(&bytes).cast();
}

impl<const BYTES: usize> Outcome for [c_char; BYTES] {}
impl Outcome for libc::utmpx {}

// SAFETY, for all of these: each field that is named is null, or what libc's manual says.
#[allow(clippy::undocumented_unsafe_blocks)]
impl Outcome for tm {
    unsafe fn share_parts(&mut self) {
        let mut zone = self.tm_zone.cast_mut();
        unsafe { share_text(&mut zone) };
        self.tm_zone = zone;
    }
}

/// Each line names a structure, its strings, and its lists of strings.
macro_rules! entries {
    ($($type:ty: $($text:ident),+ $([$list:ident])*;)*) => {$(
        #[allow(clippy::undocumented_unsafe_blocks)]
        impl Outcome for $type {
            unsafe fn share_parts(&mut self) {
                unsafe {
                    $(share_text(&mut self.$text);)+
                    $(share_list(&mut self.$list, |text| share_text(text));)*
                }
            }
        }
    )*};
}

entries! {
    passwd: pw_name, pw_passwd, pw_gecos, pw_dir, pw_shell;
    spwd: sp_namp, sp_pwdp;
    group: gr_name, gr_passwd [gr_mem];
    servent: s_name, s_proto [s_aliases];
    protoent: p_name [p_aliases];
    mntent: mnt_fsname, mnt_dir, mnt_type, mnt_opts;
    ShadowGroup: name, password [managers] [members];
    FileSystem: device, folder, kind, options, access;
    Terminal: name, command, kind, window, comment;
}

/// C's `aliasent`.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Alias {
    name: *mut c_char,
    count: usize,
    members: *mut *mut c_char,
    is_local: c_int,
}

#[allow(clippy::undocumented_unsafe_blocks)]
impl Outcome for Alias {
    unsafe fn share_parts(&mut self) {
        unsafe {
            let members = (0..self.count).map(|index| *self.members.add(index));
            let mut ended = Vec::from_iter(members.chain([std::ptr::null_mut()]));
            self.members = ended.as_mut_ptr();
            share_list(&mut self.members, |text| share_text(text));
            share_text(&mut self.name);
        }
    }
}

/// C's `sgrp`.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct ShadowGroup {
    name: *mut c_char,
    password: *mut c_char,
    managers: *mut *mut c_char,
    members: *mut *mut c_char,
}

/// C's `fstab`.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct FileSystem {
    device: *mut c_char,
    folder: *mut c_char,
    kind: *mut c_char,
    options: *mut c_char,
    access: *mut c_char,
    numbers: [c_int; 2],
}

/// C's `ttyent`.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Terminal {
    name: *mut c_char,
    command: *mut c_char,
    kind: *mut c_char,
    status: c_int,
    window: *mut c_char,
    comment: *mut c_char,
}

#[allow(clippy::undocumented_unsafe_blocks)]
impl Outcome for hostent {
    unsafe fn share_parts(&mut self) {
        let length = self.h_length as usize;
        unsafe {
            share_text(&mut self.h_name);
            share_list(&mut self.h_aliases, |text| share_text(text));
            share_list(&mut self.h_addr_list, |it| {
                *it = shared(std::slice::from_raw_parts(it.cast(), length))
            });
        }
    }
}

#[allow(clippy::undocumented_unsafe_blocks)]
impl Outcome for lconv {
    unsafe fn share_parts(&mut self) {
        const TEXTS: usize = 10;
        // It begins with all its strings.
        let texts = unsafe { &mut *std::ptr::from_mut(self).cast::<[*mut c_char; TEXTS]>() };
        texts.iter_mut().for_each(|text| unsafe { share_text(text) });
    }
}

/// Gives a string that the next call of `function` overwrites. One that is in the program's memory already stays there.
///
/// # Safety
/// It must be null, or a string.
unsafe fn copied_text(function: usize, text: *mut c_char) -> *mut c_char {
    /// What most results fit in, so that their place stays the same, as it does in libc.
    const LEAST_ROOM: usize = 512;
    if text.is_null() || runtime::is_shared(text.addr()) {
        return text;
    }
    // SAFETY: the caller's promise.
    let bytes = unsafe { CStr::from_ptr(text) }.to_bytes_with_nul();
    let room = ROOMS.with(|rooms| {
        let (room, size) = rooms.entry(function).or_default();
        if *size < bytes.len() {
            *size = LEAST_ROOM.max(2 * bytes.len());
            *room = heap::copy_of(&vec![0_u8; *size]).addr();
        }
        *room as *mut c_char
    });
    // SAFETY: it has that much room.
    unsafe { room.copy_from(text, bytes.len()) };
    room
}

/// # Safety
/// `function` must take this argument, or none, and give null or a good pointer.
unsafe fn copied<T: Outcome>(function: unsafe extern "C" fn(usize) -> *mut T, argument: usize) -> *mut T {
    // SAFETY: the caller's promise.
    unsafe { copy_of(function as usize, function(argument)) }
}

/// Gives a copy that the next call of `function` overwrites.
///
/// # Safety
/// `result` must be null, or what that has given.
pub unsafe fn copy_of<T: Outcome>(function: usize, result: *mut T) -> *mut T {
    // SAFETY: the caller's promise.
    let Some(&(mut result)) = (unsafe { result.as_ref() }) else { return std::ptr::null_mut() };
    // SAFETY: libc has filled it.
    unsafe { result.share_parts() };
    let copy =
        COPIES.with(|copies| *copies.entry(function).or_insert_with(|| heap::copy_of(&[result]).addr()));
    // SAFETY: it was made for such a result.
    unsafe { (copy as *mut T).write(result) };
    copy as _
}

/// A copy of a list of addresses in the shared heap, in the blocks that `freeaddrinfo` expects. Looking names up allocates much
/// that libc keeps, so that is not itself done there.
///
/// # Safety
/// It must be null, or such a list.
unsafe fn copied_addresses(list: *const addrinfo) -> *mut addrinfo {
    // SAFETY: the caller's promise.
    unsafe {
        let Some(&entry) = list.as_ref() else { return std::ptr::null_mut() };
        let bytes = size_of::<addrinfo>() + entry.ai_addrlen as usize;
        let copy = heap::wrappers::allocate_for_program(bytes).cast::<addrinfo>();
        if copy.is_null() {
            stop(format_args!("has run out of shared memory; raise --memory"));
        }
        let ai_addr = copy.add(1).cast::<libc::sockaddr>();
        ai_addr.cast::<u8>().copy_from(entry.ai_addr.cast(), entry.ai_addrlen as usize);
        let ai_canonname =
            if entry.ai_canonname.is_null() { entry.ai_canonname } else { libc::strdup(entry.ai_canonname) };
        copy.write(addrinfo { ai_addr, ai_canonname, ai_next: copied_addresses(entry.ai_next), ..entry });
        copy
    }
}

fn is_posixs_item(item: c_int) -> bool {
    use libc::*;
    matches!(item, ABDAY_1..=T_FMT_AMPM | CODESET | RADIXCHAR | THOUSEP | YESEXPR | NOEXPR | CRNCYSTR)
}

interposers! {
    fn [getaddrinfo](host: usize, service: usize, hints: usize, found: *mut *mut addrinfo) -> c_int as real where in_program() => {
        let error = real(host, service, hints, found);
        if error == 0 {
            libc::freeaddrinfo(found.replace(copied_addresses(*found)));
        }
        error
    };
    fn [gmtime, localtime, getdate](time: usize) -> *mut tm as real where in_program() => copied(real, time);
    fn [asctime, ctime](time: usize) -> *mut TimeText as real where in_program() => copied(real, time);
    fn [localeconv](unused: usize) -> *mut lconv as real where in_program() => copied(real, unused);
    fn [getpwnam, getpwuid, fgetpwent](key: usize) -> *mut passwd as real where in_program() => copied(real, key);
    fn [getspnam, getspent, fgetspent, sgetspent](key: usize) -> *mut spwd as real where in_program() => copied(real, key);
    fn [getgrnam, getgrgid, fgetgrent](key: usize) -> *mut group as real where in_program() => copied(real, key);
    fn [getsgnam, getsgent, fgetsgent, sgetsgent](key: usize) -> *mut ShadowGroup as real where in_program() => copied(real, key);
    fn [getfsent, getfsfile, getfsspec](key: usize) -> *mut FileSystem as real where in_program() => copied(real, key);
    fn [getttyent, getttynam](key: usize) -> *mut Terminal as real where in_program() => copied(real, key);
    fn [getaliasent, getaliasbyname](key: usize) -> *mut Alias as real where in_program() => copied(real, key);
    fn [getmntent](file: usize) -> *mut mntent as real where in_program() => copied(real, file);
    fn [ether_aton](text: usize) -> *mut [c_char; 6] as real where in_program() => copied(real, text);
    fn [getutent, getutid, getutline, getutxent, getutxid, getutxline](key: usize) -> *mut libc::utmpx as real
        where in_program() => copied(real, key);
    fn [gethostbyname, gethostbyname2, gethostbyaddr, gethostent](first: usize, second: usize, third: usize) -> *mut hostent as real
        where in_program() => copy_of(real as usize, real(first, second, third));
    fn [getservbyname, getservbyport, getservent](first: usize, second: usize) -> *mut servent as real
        where in_program() => copy_of(real as usize, real(first, second));
    /// The entries of networks and of remote procedures are laid out alike.
    fn [
        getprotobyname, getprotobynumber, getprotoent, getnetbyname, getnetbyaddr, getnetent, getrpcbyname, getrpcbynumber, getrpcent
    ](first: usize, second: usize) -> *mut protoent as real where in_program() => copy_of(real as usize, real(first, second));

    fn [getnetgrent](host: *mut *mut c_char, user: *mut *mut c_char, domain: *mut *mut c_char) -> c_int as real where in_program() => {
        let has_found = real(host, user, domain);
        [host, user, domain].into_iter().filter(|_| has_found != 0).for_each(|text| share_text(&mut *text));
        has_found
    };

    /// These fill the caller's structure, but with the name of a zone that lies in libc's own heap.
    fn [localtime_r](time: *const time_t, result: *mut tm) -> *mut tm as real where in_program() => {
        let result = real(time, result);
        result.as_mut().into_iter().for_each(|result| result.share_parts());
        result
    };
    fn [mktime, timelocal](time: *mut tm) -> time_t as real where in_program() => {
        let result = real(time);
        if result != -1 {
            (*time).share_parts();
        }
        result
    };

    /// A locale's files are mapped wherever each process has room. GNU's further items need not be strings.
    fn [nl_langinfo](item: c_int) -> *mut c_char as real where in_program() && is_posixs_item(item) => {
        let mut text = real(item);
        share_text(&mut text);
        text
    };
    /// So are those of translations. Without one, each gives an argument back.
    fn [gettext, dgettext, dcgettext, ngettext, dngettext, dcngettext, catgets](
        first: usize, second: usize, third: usize, fourth: usize, fifth: usize,
    ) -> *mut c_char as real where in_program() => {
        let mut text = real(first, second, third, fourth, fifth);
        if ![first, second, third, fourth].contains(&text.addr()) {
            crate::base::errors::keeping_error(|| share_text(&mut text));
        }
        text
    };
    fn [ecvt, fcvt](number: c_double, digits: c_int, point: *mut c_int, sign: *mut c_int) -> *mut c_char as real
        where in_program() => copied_text(real as usize, real(number, digits, point, sign));
    fn [qecvt, qfcvt](number: LongDouble, digits: c_int, point: *mut c_int, sign: *mut c_int) -> *mut c_char as real
        where in_program() => copied_text(real as usize, real(number, digits, point, sign));
    fn [l64a, getusershell, ttyname, ptsname, inet_ntoa, ether_ntoa, getlogin, getpass](argument: c_long) -> *mut c_char as real
        where in_program() => copied_text(real as usize, real(argument));
    fn [inet_nsap_ntoa](length: c_int, address: usize, room: *mut c_char) -> *mut c_char as real
        where in_program() && room.is_null() => copied_text(real as usize, real(length, address, room));
    fn [ctermid, cuserid, tmpnam](room: *mut c_char) -> *mut c_char as real
        where in_program() && room.is_null() => copied_text(real as usize, real(room));
}
