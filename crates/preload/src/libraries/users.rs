//! Which loaded files use which, as the system's loader sees it.

use super::loader::{DLOPEN, original};
use crate::base::image::{self, Definition, Object};
use libc::{c_char, c_int, c_void};
use rustc_hash::{FxHashMap, FxHashSet};
use std::ffi::{CStr, CString};

/// The file for which the loader has given this handle.
pub fn file_of(handle: *mut c_void) -> Object {
    // SAFETY: a handle is a `link_map`, whose third word is the address of the file's dynamic section.
    image::around(unsafe { *handle.cast::<usize>().add(2) }).expect("a handle's file is loaded")
}

/// The bases of the files with which each of the `loaded` was linked.
pub struct Needs(FxHashMap<usize, Vec<usize>>);

impl Needs {
    pub fn among(loaded: &[Object]) -> Self {
        let names =
            loaded.iter().flat_map(|file| [file.file_name(), file.link_name()].map(|name| (name, file.base)));
        // The first file of a name counts.
        let names: FxHashMap<_, _> = names.rev().collect();
        // The loader has matched any other name by its inode.
        let find = |name| names.get(name).copied().or_else(|| Some(loaded_as(name)?.base));
        Self(loaded.iter().map(|file| (file.base, file.needed().filter_map(find).collect())).collect())
    }

    pub fn has(&self, user: &Object, file: &Object) -> bool {
        self.0[&user.base].contains(&file.base)
    }
}

fn loaded_as(name: &[u8]) -> Option<Object> {
    type Open = unsafe extern "C" fn(*const c_char, c_int) -> *mut c_void;
    let name = CString::new(name).expect("it was a C string");
    // SAFETY: that is `dlopen`, which loads nothing with this flag.
    let handle = lockclock::interpose::keeping_dlerror(|| unsafe {
        std::mem::transmute::<usize, Open>(original(&DLOPEN))(
            name.as_ptr(),
            libc::RTLD_LAZY | libc::RTLD_NOLOAD,
        )
    });
    (!handle.is_null()).then(|| file_of(handle))
}

/// The symbols of `user` that are bound to `file`, since no earlier file of its `scope` defines them.
pub fn bound_names(user: &Object, file: &Object, scope: &[&Object]) -> impl Iterator<Item = &'static CStr> {
    let place = scope.iter().position(|other| other.base == file.base);
    let definitions = place.into_iter().flat_map(|_| file.names()).filter(|(_, it)| *it != Definition::None);
    let defined: FxHashSet<_> = definitions.map(|(name, _)| name).collect();
    let earlier = &scope[..place.unwrap_or_default()];
    user.relocated_names().filter(move |name| {
        defined.contains(name) && earlier.iter().all(|other| other.symbol(name).is_none())
    })
}

/// Moves to `users` each of the `others` that one of them `uses`, however indirectly.
pub fn take_used<'a>(
    users: &mut Vec<&'a Object>,
    others: &mut Vec<&'a Object>,
    uses: impl Fn(&Object, &Object) -> bool,
) {
    let mut next = 0;
    while let Some(&user) = users.get(next) {
        users.extend(others.extract_if(.., |file| uses(user, file)));
        next += 1;
    }
}
