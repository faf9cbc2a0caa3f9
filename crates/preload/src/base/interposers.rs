//! The ways in which this library defines a function in the place of another's.

use std::arch::naked_asm;

/// Stands in for functions of libc. A line gives some names, their signature, and what they do.
///
/// ```text
/// fn [pthread_self]() -> pthread_t where in_program() => own();
/// fn [strdup, __strdup](text: Text) -> Text as real => handing(|| real(text));
/// ```
///
/// A call that fails the condition after `where` goes to libc's own function. `as` gives that function a name. A line is
/// unsafe code, and may rely on just what libc's function asks of its caller.
macro_rules! interposers {
    ($($(#[doc = $doc:literal])* fn $names:tt $parameters:tt $(-> $result:ty)?
        $(as $real:ident)? $(where $is_ours:expr)? => $body:expr;)*) => {
        $(interposers!(@each $names ($parameters [$($result)?] [$($real)?] [$($is_ours)?] $body));)*
    };
    (@each [$($name:ident),+] $definition:tt) => { $(interposers!(@one $name $definition);)+ };
    (@one $name:ident (
        ($($parameter:ident: $type:ty),* $(,)?) [$($result:ty)?] [$($real:ident)?] [$($is_ours:expr)?] $body:expr
    )) => {
        #[unsafe(no_mangle)]
        #[inline(never)]
        #[allow(unused, clippy::macro_metavars_in_unsafe, reason = "a line uses what it needs")]
        pub unsafe extern "C" fn $name($($parameter: $type),*) $(-> $result)? {
            let find_real = || lockclock::next!(fn $name($($type),*) $(-> $result)?);
            $(let $real = find_real();)?
            // SAFETY: our caller has promised what libc's function asks.
            unsafe { if true $(&& $is_ours)? { $body } else { find_real()($($parameter),*) } }
        }
    };
}
pub(crate) use interposers;

/// Defines functions that jump to an address which is chosen at each call, given the first argument and the return address,
/// and also the second argument if the line begins with `with_second`.
/// They leave no frame, so the function there sees who has called it, and may throw or return twice.
macro_rules! routed {
    ($($name:ident = $choice:expr;)*) => {$(
        $crate::base::interposers::routed! { with_second $name = |first, caller, _| {
            let choice: fn(usize, usize) -> usize = $choice;
            choice(first, caller)
        }; }
    )*};
    ($(with_second $name:ident = $choice:expr;)*) => {$(
        const _: () = {
            extern "C" fn choose_target(first: usize, caller: usize, second: usize) -> usize {
                let choice: fn(usize, usize, usize) -> usize = $choice;
                choice(first, caller, second)
            }
            #[unsafe(naked)]
            #[unsafe(export_name = stringify!($name))]
            unsafe extern "C" fn entry() {
                std::arch::naked_asm!("lea r11, [rip + {}]", "jmp {}", sym choose_target, sym $crate::base::interposers::route)
            }
        };
    )*};
}
pub(crate) use routed;

/// Goes on to where the function in `r11` says, with the caller's arguments untouched. None may be a floating-point one.
#[unsafe(naked)]
pub unsafe extern "C" fn route() {
    naked_asm!(
        ".cfi_startproc",
        ".irp register, rdi, rsi, rdx, rcx, r8, r9, rax",
        "push \\register",
        ".cfi_adjust_cfa_offset 8",
        ".endr",
        "mov rdx, rsi",
        "mov rsi, [rsp + 56]",
        "call r11",
        "mov r11, rax",
        ".irp register, rax, r9, r8, rcx, rdx, rsi, rdi",
        "pop \\register",
        ".cfi_adjust_cfa_offset -8",
        ".endr",
        "jmp r11",
        ".cfi_endproc",
    )
}

/// Defines functions that pass their return address to another, in the register after their own arguments.
macro_rules! with_caller {
    ($(fn $name:ident($($type:ty),*) -> $result:ty = $inner:ident, $register:literal;)*) => {$(
        #[unsafe(naked)]
        #[unsafe(no_mangle)]
        pub unsafe extern "C" fn $name($(_: $type),*) -> $result {
            std::arch::naked_asm!(concat!("mov ", $register, ", [rsp]"), "jmp {inner}", inner = sym $inner)
        }
    )*};
}
pub(crate) use with_caller;

/// Defines a variadic function, which stable Rust cannot, by the one that takes a `va_list` in the register after its fixed
/// arguments. One that is `hidden` is not exported.
macro_rules! variadic {
    ($(fn $name:ident = $listed:ident, $fixed:literal, $register:literal;)*) => {$(
        variadic!(#[unsafe(no_mangle)] hidden fn $name = $listed, $fixed, $register;);
    )*};
    ($($(#[$export:meta])? hidden fn $name:ident = $listed:ident, $fixed:literal, $register:literal;)*) => {$(
        #[unsafe(naked)]
        $(#[$export])?
        unsafe extern "C" fn $name() -> c_int {
            std::arch::naked_asm!(
                "sub rsp, 216",
                "mov [rsp + 40], rsi",
                "mov [rsp + 48], rdx",
                "mov [rsp + 56], rcx",
                "mov [rsp + 64], r8",
                "mov [rsp + 72], r9",
                ".irp n, 0, 1, 2, 3, 4, 5, 6, 7",
                r"movaps [rsp + 80 + 16 * \n], xmm\n",
                ".endr",
                // The list: its places among the saved registers, the arguments on the stack, and those registers.
                "mov dword ptr [rsp], 8 * {fixed}",
                "mov dword ptr [rsp + 4], 48",
                "lea rax, [rsp + 224]",
                "mov [rsp + 8], rax",
                "lea rax, [rsp + 32]",
                "mov [rsp + 16], rax",
                concat!("mov ", $register, ", rsp"),
                "call {listed}",
                "add rsp, 216",
                "ret",
                fixed = const $fixed,
                listed = sym $listed,
            )
        }
    )*};
}
pub(crate) use variadic;
