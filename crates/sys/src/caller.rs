//! Finds the place in the program that a call or a fault comes from, for `--profile`.
//!
//! Nothing here allocates, so a fault's handler may use it. Unwinding reads the stack, and so may fault itself.

use libc::{c_int, c_void, dl_phdr_info};
use std::ffi::CStr;

/// Libraries that only do what the program asks of them, by how their files' names begin.
const RUNTIMES: [&str; 8] =
    ["liblockclock.", "libc.", "libm.", "libpthread.", "libstdc++", "libgfortran", "libgcc_s", LOADER];
const LOADER: &str = "ld-linux";
/// Frames that are looked at before the search is given up.
const MAX_FRAMES: usize = 48;
const GO_ON: c_int = 0;
const STOP: c_int = 4;

unsafe extern "C" {
    fn _Unwind_Backtrace(visit: extern "C" fn(*mut c_void, *mut c_void) -> c_int, data: *mut c_void)
    -> c_int;
    fn _Unwind_GetIPInfo(frame: *mut c_void, was_interrupted: &mut c_int) -> usize;
}

/// An instruction of the program or of one of its libraries.
#[derive(Clone, Copy)]
pub struct Code {
    /// The library's path, which lasts while that is loaded. It is empty for the executable.
    pub file: &'static CStr,
    /// The instruction's address, as the file counts them.
    pub offset: u32,
}

impl Code {
    /// The instruction at `address`, unless it is a runtime's.
    pub fn at(address: usize) -> Option<Self> {
        Self::in_any_file(address).filter(|code| !code.is_in(&RUNTIMES))
    }

    fn in_any_file(address: usize) -> Option<Self> {
        extern "C" fn visit(object: *mut dl_phdr_info, _: usize, search: *mut c_void) -> c_int {
            // SAFETY: the loader describes an object that is loaded, and `search` is the one below.
            let (object, (address, found)) =
                unsafe { (&*object, &mut *search.cast::<(u64, Option<Code>)>()) };
            // SAFETY: as above.
            let (segments, file) = unsafe {
                (
                    std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()),
                    CStr::from_ptr(object.dlpi_name),
                )
            };
            let offset = address.wrapping_sub(object.dlpi_addr);
            if !segments
                .iter()
                .any(|it| it.p_type == libc::PT_LOAD && offset.wrapping_sub(it.p_vaddr) < it.p_memsz)
            {
                return GO_ON;
            }
            *found = Some(Code { file, offset: offset as u32 });
            STOP
        }
        let mut search = (address as u64, None::<Self>);
        // SAFETY: `visit` takes its argument for what it is.
        unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut search).cast()) };
        search.1
    }

    /// The innermost instructions on this thread's stack that are not a runtime's. It takes a few microseconds.
    pub fn callers<const N: usize>() -> [Option<Self>; N] {
        extern "C" fn visit<const N: usize>(frame: *mut c_void, search: *mut c_void) -> c_int {
            let mut was_interrupted = 0;
            // SAFETY: the unwinder passes its frame, and `search` is the one below.
            let (next, (frames, found)) = unsafe {
                (
                    _Unwind_GetIPInfo(frame, &mut was_interrupted),
                    &mut *search.cast::<(usize, [Option<Code>; N])>(),
                )
            };
            // A return address may belong to the line after its call.
            let code = Code::in_any_file(if was_interrupted == 0 { next.wrapping_sub(1) } else { next });
            // Our `dlopen` calls the loader with a borrowed return address, from which no unwinder finds its way on.
            if code.is_some_and(|code| code.is_in(&[LOADER])) {
                return STOP;
            }
            let code = code.filter(|code| !code.is_in(&RUNTIMES));
            *found.iter_mut().find(|it| it.is_none()).expect("the search is not over") = code;
            *frames += 1;
            if found[N - 1].is_some() || *frames == MAX_FRAMES { STOP } else { GO_ON }
        }
        // A Rust program has the runtime linked into it, and their frames cannot be told apart.
        if Self::at(visit::<N> as *const () as usize).is_some() {
            return [None; N];
        }
        let mut search = (0_usize, [None; N]);
        // SAFETY: `visit` takes its argument for what it is.
        unsafe { _Unwind_Backtrace(visit::<N>, (&raw mut search).cast()) };
        search.1
    }

    fn is_in(&self, libraries: &[&str]) -> bool {
        let name = self.file.to_bytes().rsplit(|&byte| byte == b'/').next().unwrap_or_default();
        libraries.iter().any(|library| name.starts_with(library.as_bytes()))
    }
}
