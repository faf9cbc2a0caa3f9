//! The program as it was loaded: its `main`, its files and its environment.

use super::image::{self, Constructor, Identity, Object};
use libc::{c_char, c_int, c_void};
use lockclock::next;
use lockclock_marking::policy::Policy;
use lockclock_sys::channel::LINE_VARIABLE;
use lockclock_sys::process::{GUARD_VARIABLE, MACHINES_VARIABLE, THREADS_VARIABLE, without_linked};
use std::env;
use std::ffi::{CStr, CString};
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;

pub type Strings = *mut *mut c_char;
pub type Main = unsafe extern "C" fn(c_int, Strings, Strings) -> c_int;

unsafe extern "C" {
    pub static mut environ: Strings;
}

/// What is known of the program from its start.
pub struct Program {
    pub main: Main,
    pub constructors: Vec<Constructor>,
    /// How many of those are the libraries', which come first.
    pub library_constructors: usize,
    /// How many arguments the process was given, and the address of their list.
    pub arguments: (c_int, usize),
    pub executable: Object,
    /// The files loaded at the start.
    pub files: Vec<Identity>,
    /// How many real machines the job has.
    pub machines: u16,
}

impl Program {
    /// Notes what has been loaded. `constructors` are those of the libraries whose globals are shared, and `construct`
    /// is how an older C library has all the constructors run.
    pub fn record(
        main: Main,
        arguments: (c_int, usize),
        mut constructors: Vec<Constructor>,
        construct: Option<Constructor>,
    ) {
        let machines = env::var(MACHINES_VARIABLE).ok().and_then(|value| value.parse().ok()).unwrap_or(1);
        let objects = image::objects();
        let files = objects.iter().filter_map(Object::identity).collect();
        let executable = objects.into_iter().next().expect("the executable is loaded");
        let library_constructors = constructors.len();
        constructors.extend(construct.map_or_else(|| executable.constructors(), |all| vec![all]));
        PROGRAM.get_or_init(|| Self {
            main,
            constructors,
            library_constructors,
            arguments,
            executable,
            files,
            machines,
        });
    }
}

static PROGRAM: OnceLock<Program> = OnceLock::new();

pub fn program() -> &'static Program {
    PROGRAM.get().expect("it is set before the program runs")
}

/// The name that the process was given, which is private. It is empty if the program's start was not seen.
pub fn first_argument() -> &'static CStr {
    // SAFETY: the list lies on the process's first stack, which stays.
    PROGRAM
        .get()
        .and_then(|it| unsafe { strings(it.arguments.1 as *const *const c_char) }.next())
        .unwrap_or_default()
}

/// The environment that the process began with, which is private.
pub fn first_environment() -> impl Iterator<Item = &'static CStr> {
    let (count, arguments) = program().arguments;
    // SAFETY: it follows the arguments on the process's first stack, which stays.
    unsafe { strings((arguments as *const *const c_char).add(count as usize + 1)) }
}

/// The value of one of its variables.
pub fn first_variable(name: &[u8]) -> Option<&'static CStr> {
    let value = |entry: &'static CStr| entry.to_bytes_with_nul().strip_prefix(name)?.strip_prefix(b"=");
    CStr::from_bytes_with_nul(first_environment().find_map(value)?).ok()
}

/// The strings of a list that ends with null.
///
/// # Safety
/// It must be such a list, or null, and last as long as the result.
pub unsafe fn strings<'a>(list: *const *const c_char) -> impl Iterator<Item = &'a CStr> {
    // SAFETY: the caller's promise.
    (0..).map_while(move |index| unsafe {
        let text = *list.as_ref().map(|_| list.add(index))?;
        (!text.is_null()).then(|| CStr::from_ptr(text))
    })
}

pub type Routine = unsafe extern "C" fn(*mut c_void) -> *mut c_void;

const PRELOAD_VARIABLE: &str = "LD_PRELOAD";

/// Programs that this one runs are no part of the job.
///
/// It calls libc's own functions. A program may have others of those names, as `bash` does, which do nothing before its `main`.
pub fn hide_from_children() {
    use lockclock_sys::warden::{ADJOURNS_VARIABLE, COMMAND_VARIABLE, HIDES_VARIABLE, VARIABLE};
    let text = |bytes: &[u8]| CString::new(bytes).expect("the environment has no zeroes");
    // SAFETY: the name is a C string, and the process has only this thread.
    let remove =
        |name: &str| unsafe { _ = next!(fn unsetenv(*const c_char) -> c_int)(text(name.as_ref()).as_ptr()) };
    let preloaded = env::var_os(PRELOAD_VARIABLE).unwrap_or_default();
    match without_linked(preloaded.as_bytes()).splitn(2, |&byte| byte == b':').nth(1) {
        Some(others) => {
            let (name, others) = (text(PRELOAD_VARIABLE.as_ref()), text(others));
            // SAFETY: the same.
            let status = unsafe {
                next!(fn setenv(*const c_char, *const c_char, c_int) -> c_int)(
                    name.as_ptr(),
                    others.as_ptr(),
                    1,
                )
            };
            assert_eq!(status, 0, "there is memory for a variable");
        }
        None => remove(PRELOAD_VARIABLE),
    }
    let wardens = [VARIABLE, COMMAND_VARIABLE, HIDES_VARIABLE, ADJOURNS_VARIABLE];
    [
        THREADS_VARIABLE,
        GUARD_VARIABLE,
        LINE_VARIABLE,
        Policy::VARIABLE,
        lockclock_sys::stand_in::DOOR_VARIABLE,
    ]
    .into_iter()
    .chain(wardens)
    .for_each(remove);
}

/// For the first worker, just before the program runs: closes the standard input if the job's command had none.
pub fn close_missing_input() {
    if std::env::var_os(lockclock_sys::process::NO_INPUT_VARIABLE).is_some() {
        // SAFETY: nothing owns that descriptor.
        super::own_calls::for_program(|| unsafe { libc::close(libc::STDIN_FILENO) });
    }
}
