//! Programs that only tell something about the machine, as those do that Python's packages run when they are imported. Running one
//! twice does no harm, so the warden need not hear of it.
//!
//! Nothing here allocates, since a child of `fork` uses it.

use std::ffi::CStr;

const SYSTEMS_FOLDERS: [&str; 4] = ["/bin", "/sbin", "/usr/bin", "/usr/sbin"];
const COMPILERS: &str =
    "cc c++ gcc g++ gfortran clang clang++ icx icpx ifx lockclock-cc lockclock-c++ lockclock-fc";
const VERSION_OPTIONS: &str = "--version -v -dumpversion -dumpfullversion -dumpmachine";

/// Whether the program at `path` is one, with these `arguments` after its name.
pub fn is_query<'a>(path: &CStr, mut arguments: impl Iterator<Item = &'a CStr>) -> bool {
    let Some((folder, name)) = path.to_str().ok().and_then(|it| it.rsplit_once('/')) else { return false };
    let has = |list: &str, word: &[u8]| list.split(' ').any(|it| it.as_bytes() == word);
    let first_three = [(); 3].map(|()| arguments.next().map(CStr::to_bytes));
    match (name, first_three) {
        (_, [Some(option), None, _]) if has(COMPILERS, name.as_bytes()) => has(VERSION_OPTIONS, option),
        _ if !SYSTEMS_FOLDERS.contains(&folder) => false,
        ("arch" | "getconf" | "id" | "lscpu" | "nproc" | "uname" | "which" | "whoami", _) => true,
        ("hostname", [None, ..]) | ("ldconfig", [Some(b"-p"), None, _]) => true,
        ("file", [Some(b"-b"), Some([b'/', ..]), None]) => true,
        _ => false,
    }
}
