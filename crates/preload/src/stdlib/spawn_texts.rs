//! Private copies of the strings that a spawned child reads. It runs in its parent's memory, and cannot fault.

use crate::base::context::in_program;
use crate::base::program::{environ, strings};
use crate::base::single_thread::IS_RUNNING_SHELL;
use crate::restart::files;
use crate::services::{mappings, settings};
use libc::{c_char, c_int, posix_spawn_file_actions_t};
use lockclock::runtime;
use std::ffi::{CStr, CString, OsStr};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr::null;

/// Runs a function of libc's that spawns a shell, with nothing for that child to read in shared memory.
pub fn running_shell<R>(run: impl FnOnce() -> R) -> R {
    if !in_program() {
        return run();
    }
    files::before(lockclock_sys::warden::Change::Spawn);
    mappings::transfers::before_spawn();
    // SAFETY: the environment is a list of strings, and it is put back before the program goes on.
    settings::suspended(|| unsafe {
        let (shared, private) = (environ, PrivateTexts::of(environ.cast()));
        environ = private.pointers.as_ptr() as _;
        let result = IS_RUNNING_SHELL.during(|| runtime::on_private_stack(run));
        environ = shared;
        result
    })
}

/// What `posix_spawnp` would try for `name`, in order. Its child could not read `PATH`, since even the variable `environ` may be shared.
///
/// # Safety
/// libc must have filled the actions.
pub unsafe fn on_path(name: &CStr, actions: Option<&posix_spawn_file_actions_t>) -> Vec<CString> {
    if !in_program() || name.is_empty() || name.to_bytes().contains(&b'/') {
        return vec![name.to_owned()];
    }
    // SAFETY: the caller's promise.
    let moves = actions.is_some_and(|it| unsafe { PrivateActions::of(it) }.changes_directory());
    let search = std::env::var_os("PATH").unwrap_or("/bin:/usr/bin".into());
    let (mut found, mut refused) = (Vec::new(), None);
    for folder in std::env::split_paths(&search) {
        if moves && folder.is_relative() {
            found.push(name.to_owned());
            break;
        }
        let file = Path::new(".").join(folder).join(OsStr::from_bytes(name.to_bytes()));
        let text = CString::new(file.as_os_str().as_bytes()).expect("a variable has no zero byte");
        if file.is_file() && rustix::fs::access(&file, rustix::fs::Access::EXEC_OK).is_ok() {
            found.push(text);
        } else if refused.is_none() || file.exists() {
            refused = Some(text);
        }
    }
    if found.is_empty() { Vec::from_iter(refused) } else { found }
}

pub type Texts = *const *const c_char;

/// A private copy of a list of strings.
pub struct PrivateTexts {
    pub pointers: Vec<*const c_char>,
    _texts: Vec<CString>,
}

impl PrivateTexts {
    /// # Safety
    /// As for [`strings`].
    pub unsafe fn of(list: Texts) -> Self {
        // SAFETY: the caller's promise.
        let texts: Vec<_> = unsafe { strings(list) }.map(CStr::to_owned).collect();
        Self { pointers: texts.iter().map(|text| text.as_ptr()).chain([null()]).collect(), _texts: texts }
    }
}

/// A private copy of what a child is to do with its files.
pub struct PrivateActions {
    pub head: posix_spawn_file_actions_t,
    list: Vec<Action>,
    _paths: Vec<CString>,
}

/// As glibc keeps one: its kind, and then its arguments.
type Action = [usize; 4];
const OPEN: c_int = 2;
const CHDIR: c_int = 3;
const FCHDIR: c_int = 4;

impl PrivateActions {
    fn changes_directory(&self) -> bool {
        self.list.iter().any(|action| [CHDIR, FCHDIR].contains(&(action[0] as c_int)))
    }

    /// # Safety
    /// libc must have filled them.
    pub unsafe fn of(&(mut head): &posix_spawn_file_actions_t) -> Self {
        #[repr(C)]
        struct Head {
            room: c_int,
            count: c_int,
            list: *const Action,
        }
        let mut paths = Vec::new();
        // SAFETY: the caller's promise.
        unsafe {
            let fields = &mut *(&raw mut head).cast::<Head>();
            let mut list = Vec::from_iter((0..fields.count as usize).map(|index| *fields.list.add(index)));
            for action in &mut list {
                let path = match action[0] as c_int {
                    OPEN => &mut action[2],
                    CHDIR => &mut action[1],
                    _ => continue,
                };
                let copy = CStr::from_ptr(*path as _).to_owned();
                *path = copy.as_ptr().expose_provenance();
                paths.push(copy);
            }
            fields.list = list.as_ptr();
            Self { head, list, _paths: paths }
        }
    }
}
