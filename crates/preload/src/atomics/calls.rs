//! libatomic's functions for words, which marked code calls in the place of each atomic access.

use super::foresight::{Caller, show_caller};
use super::operations::{self, Order};
use super::posted::{self, sections};
use super::word::Word;
use crate::base::stop;
use lockclock_memory::{Address, Operation, Posting};
use lockclock_protocol::posted::{Kind, Update};

/// Defines a function that is given its return address as `site`, in the register after its own arguments.
macro_rules! with_site {
    ($name:expr, $register:expr, |$($parameter:ident: $type:ty),*; $site:ident| -> $result:ty $body:block) => {
        const _: () = {
            #[allow(clippy::macro_metavars_in_unsafe, reason = "a body is unsafe code")]
            unsafe extern "C" fn serve($($parameter: $type,)* $site: usize) -> $result {
                // SAFETY: our caller has promised what libatomic's function asks.
                unsafe { $body }
            }
            #[unsafe(naked)]
            #[unsafe(export_name = $name)]
            unsafe extern "C" fn entry() {
                std::arch::naked_asm!(concat!("mov ", $register, ", [rsp]"), "jmp {}", sym serve)
            }
        };
    };
}
pub(super) use with_site;

/// Defines all the functions for words of one size. The registers are those after the order, in an update and in a compare-and-swap.
macro_rules! sized {
    ($($bytes:literal: $type:ty, $register:literal, $swaps_register:literal;)*) => {$(
        const _: () = {
            #[unsafe(export_name = concat!("__atomic_load_", $bytes))]
            unsafe extern "C" fn load(word: usize) -> $type {
                // SAFETY: the program asks for this load.
                operations::load(unsafe { Word::new(word, $bytes) }) as $type
            }

            #[inline(always)]
            unsafe fn update(word: usize, order: Order, site: usize, change: impl Fn($type) -> Option<$type> + Copy) -> $type {
                // SAFETY: the program asks for this update.
                let word = unsafe { Word::new(word, $bytes) };
                operations::update(word, order, site, move |old| change(old as $type).map(u128::from)) as $type
            }

            with_site!(
                concat!("__atomic_compare_exchange_", $bytes),
                $swaps_register,
                |word: usize, expected: *mut $type, value: $type, order: Order; site| -> bool {
                    let wanted = expected.read_unaligned();
                    let found = update(word, order, site, move |old| (old == wanted).then_some(value));
                    if found != wanted {
                        expected.write_unaligned(found);
                    }
                    found == wanted
                }
            );
            with_site!(concat!("__atomic_test_and_set_", $bytes), "rdx", |flag: usize, order: Order; site| -> bool {
                swap_flag(flag, true, order, site)
            });
            with_site!(concat!("__atomic_store_", $bytes), $register, |word: usize, value: $type, order: Order; site| -> () {
                operations::store(Word::new(word, $bytes), value.into(), order, site)
            });
            sized!(@update $bytes, $type, $register, "exchange", |_old, value| value, old);
            sized!(@both $bytes, $type, $register, "add", <$type>::wrapping_add);
            sized!(@both $bytes, $type, $register, "sub", <$type>::wrapping_sub);
            sized!(@both $bytes, $type, $register, "and", |old, value| old & value);
            sized!(@both $bytes, $type, $register, "or", |old, value| old | value);
            sized!(@both $bytes, $type, $register, "xor", |old, value| old ^ value);
            sized!(@both $bytes, $type, $register, "nand", |old, value| !(old & value));
        };
    )*};
    (@both $bytes:literal, $type:ty, $register:literal, $name:literal, $operation:expr) => {
        sized!(@update $bytes, $type, $register, concat!("fetch_", $name), $operation, old);
        sized!(@update $bytes, $type, $register, concat!($name, "_fetch"), $operation, new);
    };
    (@update $bytes:literal, $type:ty, $register:literal, $name:expr, $operation:expr, $result:ident) => {
        with_site!(concat!("__atomic_", $name, "_", $bytes), $register, |word: usize, value: $type, order: Order; site| -> $type {
            const OPERATION: fn($type, $type) -> $type = $operation;
            let old = update(word, order, site, move |old| Some(OPERATION(old, value)));
            sized!(@choose $result, old, OPERATION(old, value))
        });
    };
    (@choose old, $old:expr, $new:expr) => { $old };
    (@choose new, $old:expr, $new:expr) => { $new };
}

sized! {
    1: u8, "rcx", "r8";
    2: u16, "rcx", "r8";
    4: u32, "rcx", "r8";
    8: u64, "rcx", "r8";
    16: u128, "r8", "r9";
}

/// Where the second factor of a fused update lies among its operands.
const SECOND_FACTOR: usize = 16;

// For updates whose results are unused. Their operands lie at the program's stack pointer, with room to spare after them.
with_site!("__lockclock_post", "rcx", |first: usize, operands: *const u8, posting: u32; site| -> () {
    post(first, operands, posting, site)
});

/// The same for one word, from code that follows the usual conventions, as clang's does. `second` is the other factor of a fused update.
#[unsafe(naked)]
#[unsafe(no_mangle)]
unsafe extern "C" fn __lockclock_post_word(word: usize, operand: u64, posting: u32, second: u64) {
    std::arch::naked_asm!(
        ".cfi_startproc",
        "sub rsp, 72; .cfi_adjust_cfa_offset 72",
        "mov [rsp], rsi; mov [rsp + {second_factor}], rcx; mov [rsp + 64], rdi",
        "cmp dl, {fused}; jae 2f",
        "mov ecx, edx; call {quickly}; test rcx, rcx; jnz 3f",
        "2: mov rsi, rsp; mov rcx, [rsp + 72]; call {post}",
        "3: add rsp, 72; .cfi_adjust_cfa_offset -72",
        "ret",
        ".cfi_endproc",
        second_factor = const SECOND_FACTOR,
        fused = const Operation::FusedAdd as u8,
        quickly = sym posted::__lockclock_post_quickly,
        post = sym post,
    )
}

#[inline(always)]
unsafe extern "C" fn post(first: usize, operands: *const u8, posting: u32, site: usize) {
    let Some(Posting { operation, bytes, lanes, is_associative, .. }) = Posting::decode(posting) else {
        if posting == Posting::REFUSED {
            stop(format_args!(
                "combined a reduction into another place than it read from; make that reduction by itself"
            ));
        }
        stop(format_args!("ran code that a later release of lockclock has compiled; compile it again"));
    };
    let rounding = if operation.is_floating() { posted::rounding() } else { Some(Default::default()) };
    let kind = Kind::new(operation, bytes, rounding.unwrap_or_default());
    // SAFETY: the caller has put them there.
    let read =
        move |offset: usize| u128::from(unsafe { operands.add(offset).cast::<u64>().read_unaligned() });
    let operand = move |lane: usize| match operation.is_fused() {
        true => {
            let mask = u128::from(u64::MAX >> (64 - 8 * bytes));
            read(lane * bytes) & mask | (read(SECOND_FACTOR + lane * bytes) & mask) << (8 * bytes)
        }
        false => read(lane * bytes),
    };
    let update = Update { address: Address(first as u64), kind, operand: operand(0), is_associative };
    if sections::is_open() {
        return sections::post(&update, (0..lanes).map(operand));
    }
    if rounding.is_none() || !posted::post(&update, operands.addr()) {
        update_now(update, site);
    }
}

#[inline(never)]
fn update_now(update: Update, site: usize) {
    let bytes = update.kind.bytes();
    // SAFETY: the program asks for this update.
    let word = unsafe { Word::new(update.address.0 as usize, bytes) };
    let change = move |old| Some((update.apply(old as u64) & u64::MAX >> (64 - 8 * bytes)).into());
    operations::update(word, Order::RELAXED, site, change);
}

/// Exchanges an `int`, for a library whose spin locks are replaced.
///
/// # Safety
/// The library must have asked for it.
pub unsafe fn exchange(word: usize, value: u32, site: usize) -> u32 {
    // SAFETY: the caller's promise.
    operations::update(unsafe { Word::new(word, 4) }, Order::SEQ_CST, site, move |_| Some(value.into()))
        as u32
}

/// Sets or clears an `atomic_flag`, and tells whether it was set.
unsafe fn swap_flag(flag: usize, value: bool, order: Order, site: usize) -> bool {
    // SAFETY: the program asks for this update.
    operations::update(unsafe { Word::new(flag, 1) }, order, site, move |_| Some(value.into())) != 0
}

with_site!("atomic_flag_test_and_set", "rsi", |flag: usize; site| -> bool { swap_flag(flag, true, Order::SEQ_CST, site) });
with_site!("atomic_flag_clear", "rsi", |flag: usize; site| -> bool { swap_flag(flag, false, Order::SEQ_CST, site) });
with_site!("atomic_flag_test_and_set_explicit", "rdx", |flag: usize, order: Order; site| -> bool {
    swap_flag(flag, true, order, site)
});
with_site!("atomic_flag_clear_explicit", "rdx", |flag: usize, order: Order; site| -> bool {
    swap_flag(flag, false, order, site)
});

#[unsafe(naked)]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn atomic_thread_fence(order: Order) {
    extern "C" fn fence(caller: &Caller, order: Order) {
        operations::fence(order, caller);
    }
    show_caller!(fence)
}
