//! [`Ledger::add_nearby`](lockclock_protocol::posted::Ledger::add_nearby) for the sums of inner loops, in a form that keeps the caller's registers.
//!
//! Saving those for a function of Rust's takes several times as long as the update itself. This does only what that function would, for a
//! word that already has a sum in a line that was lately used. The caller goes the long way for all else.

use super::hot::OWNER;
use crate::moments::{IS_FENCED, LOADS};
use lockclock::runtime::{HAS_DEFERRED, IS_BRIEF};
use lockclock_memory::{Operation, Operator};
use lockclock_protocol::posted::{Ledger, Line};
use std::mem::offset_of;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

static LINES: AtomicUsize = AtomicUsize::new(0);
static COUNT: AtomicUsize = AtomicUsize::new(0);
static RECENT: AtomicUsize = AtomicUsize::new(0);

/// To be called whenever the ledger may have moved, grown or shrunk.
pub fn follow(ledger: &mut Ledger) {
    let (lines, recent) = ledger.parts();
    LINES.store(lines.as_mut_ptr().expose_provenance(), Relaxed);
    COUNT.store(lines.len(), Relaxed);
    RECENT.store(recent.as_ptr().expose_provenance(), Relaxed);
}

/// The code is in `ecx`, and must be a sum's. The caller's stack has the value that it expects, and at 64 and 72 bytes the address and
/// the operand. It sets the zero flag if it has made the update, and changes nothing else but the other flags.
#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C" fn __lockclock_post_nearby() {
    std::arch::naked_asm!(
        ".cfi_startproc",
        "sub rsp, 40; .cfi_adjust_cfa_offset 40",
        "mov [rsp + 16], rax; mov [rsp + 24], rdx",
        "mov rax, fs:0; cmp rax, [rip + {owner}]; jne 8f",
        "mov byte ptr [rip + {is_brief}], 1",
        "cmp byte ptr [rip + {is_fenced}], 0; jne 7f",
        // The line, and then the cell.
        "mov rdx, [rsp + {address}]; shr rdx, {line_bits}; and edx, {recent_lines} - 1",
        "mov rax, [rip + {recent}]; mov eax, [rax + 4 * rdx]; cmp rax, [rip + {count}]; jae 7f",
        "imul rax, rax, {line_size}; add rax, [rip + {lines}]",
        "mov rdx, [rsp + {address}]; sub rdx, [rax + {start}]; test rdx, ~((1 << {line_bits}) - 4); jnz 7f",
        "shr edx, 2; cmp cl, [rax + rdx + {codes}]; jne 7f",
        "lea rax, [rax + 4 * rdx + {sums}]",
        "test cl, 1; jnz 3f",
        "cmp cl, {integer}; je 2f",
        "cmp dword ptr [rsp + {expected}], 1 << 31; jne 7f",
        "movups [rsp], xmm0; movss xmm0, [rax]; addss xmm0, [rsp + {operand}]; movss [rax], xmm0; movups xmm0, [rsp]",
        "mov edx, 1 << 31; jmp 5f",
        "2: mov edx, [rsp + {operand}]; add [rax], edx; xor edx, edx; jmp 5f",
        "3: test dl, 1; jnz 7f",
        "cmp cl, {integer} + 1; je 4f",
        "movabs rdx, 1 << 63; cmp rdx, [rsp + {expected}]; jne 7f",
        "movups [rsp], xmm0; movsd xmm0, [rax]; addsd xmm0, [rsp + {operand}]; movsd [rax], xmm0; movups xmm0, [rsp]; jmp 5f",
        "4: mov rdx, [rsp + {operand}]; add [rax], rdx; xor edx, edx",
        // The long way delivers a signal that has come meanwhile. It is left the identity to add.
        "5: mov dword ptr [rip + {loads}], 0; mov byte ptr [rip + {is_brief}], 0",
        "cmp byte ptr [rip + {has_deferred}], 0; je 8f",
        "mov [rsp + {operand}], rdx; jmp 8f",
        "7: mov byte ptr [rip + {is_brief}], 0; test rsp, rsp",
        "8: mov rax, [rsp + 16]; mov rdx, [rsp + 24]",
        "lea rsp, [rsp + 40]; .cfi_adjust_cfa_offset -40",
        "ret",
        ".cfi_endproc",
        expected = const 48,
        address = const 48 + 64,
        operand = const 48 + 72,
        integer = const Operation { operator: Operator::Add, is_wide: false }.code(),
        line_bits = const Line::BYTES.ilog2(),
        line_size = const size_of::<Line>(),
        recent_lines = const Ledger::RECENT_LINES,
        start = const offset_of!(Line, start),
        codes = const offset_of!(Line, codes),
        sums = const offset_of!(Line, sums),
        owner = sym OWNER,
        is_brief = sym IS_BRIEF,
        has_deferred = sym HAS_DEFERRED,
        is_fenced = sym IS_FENCED,
        loads = sym LOADS,
        lines = sym LINES,
        count = sym COUNT,
        recent = sym RECENT,
    )
}
