//! How libgomp's names come to us. Outside a threads program, such as in ranks, they go on to libgomp itself.

use crate::base::context::in_program;
use libc::c_void;
use lockclock::runtime;
use std::arch::naked_asm;
use std::ffi::CStr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicPtr, AtomicUsize};

/// Gives functions their names in libgomp's interface: `exports! { barrier: GOMP_barrier, GOMP_loop_end; }`.
macro_rules! exports {
    ($($ours:path: $($name:ident),+;)*) => {$($(
        const _: () = {
            use $crate::openmp::exports::{Export, dispatch};
            static EXPORT: Export = Export::new(concat!(stringify!($name), "\0"));
            #[unsafe(naked)]
            #[unsafe(export_name = stringify!($name))]
            unsafe extern "C" fn entry() {
                std::arch::naked_asm!(
                    "lea r10, [rip + {export}]",
                    "lea r11, [rip + {ours}]",
                    "jmp {dispatch}",
                    export = sym EXPORT, ours = sym $ours, dispatch = sym dispatch,
                )
            }
        };
    )+)*};
}
pub(super) use exports;

static CALL_SITE: AtomicUsize = AtomicUsize::new(0);

/// The place in the program from which it last called the interface.
pub fn call_site() -> usize {
    CALL_SITE.load(Relaxed)
}

pub fn set_call_site(return_address: usize) {
    CALL_SITE.store(return_address, Relaxed);
}

/// One name of the interface.
pub struct Export {
    name: &'static CStr,
    original: AtomicPtr<c_void>,
}

impl Export {
    /// `name` ends with a zero byte.
    pub const fn new(name: &'static str) -> Self {
        let Ok(name) = CStr::from_bytes_with_nul(name.as_bytes()) else { panic!("not a C string") };
        Self { name, original: AtomicPtr::new(std::ptr::null_mut()) }
    }

    /// The function that the program would have called without us. A linker that found every name in this
    /// library may have left libgomp out, so it is loaded if need be.
    pub fn original(&self) -> *mut c_void {
        let mut address = self.original.load(Relaxed);
        if address.is_null() {
            // SAFETY: both names are C strings.
            address = unsafe {
                let find =
                    |library| Some(libc::dlsym(library, self.name.as_ptr())).filter(|it| !it.is_null());
                let load = || {
                    Some(libc::dlopen(c"libgomp.so.1".as_ptr(), libc::RTLD_NOW)).filter(|it| !it.is_null())
                };
                find(libc::RTLD_NEXT).or_else(|| find(load()?)).unwrap_or_else(|| {
                    runtime::fatal(format_args!(
                        "no OpenMP runtime here has {:?}; install libgomp",
                        self.name
                    ))
                })
            };
            self.original.store(address, Relaxed);
        }
        address
    }
}

/// Goes on to the function that [`choose`] gives for `r10` and `r11`, with the caller's arguments untouched.
/// None of the interface's functions takes a floating-point one.
#[unsafe(naked)]
pub unsafe extern "C" fn dispatch() {
    naked_asm!(
        ".cfi_startproc",
        ".irp register, rdi, rsi, rdx, rcx, r8, r9, rax",
        "push \\register",
        ".cfi_adjust_cfa_offset 8",
        ".endr",
        "mov rdi, r10",
        "mov rsi, r11",
        "mov rdx, [rsp + 56]",
        "call {choose}",
        "mov r11, rax",
        ".irp register, rax, r9, r8, rcx, rdx, rsi, rdi",
        "pop \\register",
        ".cfi_adjust_cfa_offset -8",
        ".endr",
        "jmp r11",
        ".cfi_endproc",
        choose = sym choose,
    )
}

extern "C" fn choose(export: &Export, ours: *mut c_void, caller: usize) -> *mut c_void {
    if !in_program() {
        return export.original();
    }
    set_call_site(caller);
    ours
}
