//! Stand-ins for variadic functions, which stable Rust cannot define.

/// Defines a variadic function by the one that takes a `va_list`, in the register after its fixed arguments.
macro_rules! variadic {
    ($(fn $name:ident = $listed:ident, $fixed:literal, $register:literal;)*) => {$(
        #[unsafe(naked)]
        #[unsafe(no_mangle)]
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
