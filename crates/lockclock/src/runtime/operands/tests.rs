//! Runs every form of instruction that the decoder knows to store, and that this processor has, and compares its stores with what is said of them.
//! It takes the process's signals, as the tests of windows do, so it needs a process of its own.

use super::*;
use libc::{
    REG_EFL, REG_RIP, REG_RSP, SA_SIGINFO, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGTRAP, c_int, siginfo_t,
};
use std::cell::RefCell;
use std::collections::BTreeMap;

const MIDDLE: usize = 4 * PAGE_SIZE;
const BREAKPOINT: u8 = 0xCC;
/// The parts of x87, SSE, AVX and AVX-512.
const VECTOR_PARTS: u64 = 0xE7;

#[repr(align(4096))]
struct Arena([u8; 2 * MIDDLE]);

/// One run of an instruction between two breakpoints.
#[derive(Default)]
struct Trial {
    middle: usize,
    seed: u64,
    /// The thread's own registers, once it has come to the first.
    kept: Option<([i64; 23], Vec<u8>)>,
    said: Option<Vec<(Range<Address>, Access)>>,
    has_run: bool,
}

thread_local! {
    static TRIAL: RefCell<Trial> = RefCell::default();
}

/// Small numbers of either sign, so that each does as an index and as a mask.
fn scramble(area: &mut [u8], seed: &mut u64) {
    for word in area.as_chunks_mut().0 {
        *seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        *word = (*seed as i64 >> 54).to_ne_bytes();
    }
}

extern "C" fn take_signal(signal: c_int, _: &siginfo_t, context: &mut ucontext_t) {
    let area = context.uc_mcontext.fpregs.cast::<u8>();
    // SAFETY: the kernel has stored that area with `xsave`, and says there how long it is.
    let area = unsafe { std::slice::from_raw_parts_mut(area, area.add(480).cast::<u32>().read() as usize) };
    TRIAL.with_borrow_mut(|trial| {
        let registers = &mut context.uc_mcontext.gregs;
        if let Some((own, vectors)) = trial.kept.take() {
            trial.has_run = signal == SIGTRAP;
            // The function's `ret` lies just before its first breakpoint.
            (*registers, registers[REG_RIP as usize]) = (own, own[REG_RIP as usize] - 2);
            return area.copy_from_slice(&vectors);
        }
        trial.kept = Some((*registers, area.to_vec()));
        for slot in GENERAL.into_iter().filter(|&slot| slot != REG_RSP) {
            registers[slot as usize] = trial.middle as i64;
        }
        // A bit's number, or the parts to save.
        (registers[libc::REG_RCX as usize], registers[libc::REG_RDX as usize]) = (-300, 0);
        registers[libc::REG_RAX as usize] = VECTOR_PARTS as i64;
        registers[REG_EFL as usize] &= !(emulator::DIRECTION_FLAG as i64);
        scramble(&mut area[32..416], &mut trial.seed);
        // SAFETY: there is `xsave`.
        let parts = unsafe { std::arch::x86_64::_xgetbv(0) } & VECTOR_PARTS;
        scramble(&mut area[576..saved::area_bytes(parts, false)], &mut trial.seed);
        area[512] |= parts as u8;
        trial.said = of(context, Address(trial.middle as u64), Access::Write);
    });
}

/// One encoding for each form that stores to `[rbx + 64]` or `[rdi]`, or to `[rbx + 8 * vector]`, with and without a mask.
fn forms() -> BTreeMap<(iced_x86::Code, bool, bool), Vec<u8>> {
    let mut starts = Vec::new();
    for (prefix, wide) in (0..4).flat_map(|prefix| [(prefix, 0), (prefix, 1)]) {
        let legacy = [&[][..], &[0x66], &[0xF3], &[0xF2]][prefix as usize];
        for escape in [&[][..], &[0x0F], &[0x0F, 0x38], &[0x0F, 0x3A]] {
            starts.push([legacy, &[0x40 | wide << 3], escape].concat());
        }
        for (map, length) in [1, 2, 3, 5, 6].into_iter().flat_map(|map| (0..3).map(move |it| (map, it))) {
            for other in [15, 10] {
                starts.push(vec![0xC4, 0xE0 | map, wide << 7 | other << 3 | (length & 1) << 2 | prefix]);
            }
            for (mask, low) in [(0, 8), (3, 8), (3, 0)] {
                starts.push(vec![0x62, 0xF0 | map, wide << 7 | 0x7C | prefix, length << 5 | low | mask]);
            }
        }
    }
    let (mut forms, mut factory) = (BTreeMap::new(), InstructionInfoFactory::new());
    for (start, operation) in starts.iter().flat_map(|start| (0..=u8::MAX).map(move |it| (start, it))) {
        for operands in
            (0..8).flat_map(|it| [[0x83 | it << 3, 64], [0x04 | it << 3, 0xE3], [0xC2 | it << 3, 0]])
        {
            let bytes = [start, &[operation][..], &operands, &[0; 12]].concat();
            let it = Decoder::new(64, &bytes, DecoderOptions::NONE).decode();
            let stores = |operand: &UsedMemory| {
                access_of(operand) == Access::Write
                    && [Register::RBX, Register::RDI].contains(&operand.base())
            };
            let is_plain = it.flow_control() == iced_x86::FlowControl::Next && !it.is_privileged();
            if is_plain
                && !it.is_stack_instruction()
                && !it.has_rep_prefix()
                && !it.has_repne_prefix()
                && factory.info(&it).used_memory().iter().any(stores)
            {
                let key = (it.code(), it.has_op_mask(), it.memory_index().number() >= 16);
                forms.entry(key).or_insert_with(|| bytes[..it.len()].to_vec());
            }
        }
    }
    forms
}

/// The bytes that the instruction at `code` changes on either of two backgrounds, and those that it is said to store to.
fn try_out(code: *const u8, arena: &mut Arena, seed: u64) -> Option<[Vec<usize>; 2]> {
    let (start, mut changed) = (arena.0.as_mut_ptr().expose_provenance(), Vec::new());
    for background in [0x55, 0xAA] {
        arena.0.fill(background);
        TRIAL.set(Trial { middle: start + MIDDLE, seed, ..Trial::default() });
        // SAFETY: the handler puts all registers back, and the instruction stores only to the arena.
        unsafe { std::mem::transmute::<*const u8, extern "C" fn(*mut Arena)>(code)(arena) };
        changed.extend((0..arena.0.len()).filter(|&at| arena.0[at] != background));
    }
    let trial = Some(TRIAL.take()).filter(|it| it.has_run)?;
    let said = trial.said.expect("its bytes can be told").into_iter().filter(|it| it.1 == Access::Write);
    let said = said.flat_map(|(range, _)| range.start.0 as usize - start..range.end.0 as usize - start);
    Some([changed, said.collect()].map(|it| Vec::from_iter(std::collections::BTreeSet::from_iter(it))))
}

#[test]
fn every_instruction_that_stores_is_said_to_store_just_its_bytes() {
    use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};
    if !is_x86_feature_detected!("xsave") {
        return;
    }
    // SAFETY: all zeroes is an action, and the kernel picks a free address.
    let page = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) = ((take_signal as *const ()).addr(), SA_SIGINFO);
        for signal in [SIGTRAP, SIGILL, SIGSEGV, SIGBUS, SIGFPE] {
            let real =
                crate::next!(fn sigaction(c_int, *const libc::sigaction, *mut libc::sigaction) -> c_int);
            real(signal, &action, std::ptr::null_mut());
        }
        let rights = ProtFlags::READ | ProtFlags::WRITE | ProtFlags::EXEC;
        let page = mmap_anonymous(std::ptr::null_mut(), PAGE_SIZE, rights, MapFlags::PRIVATE).unwrap();
        std::slice::from_raw_parts_mut(page.cast::<u8>(), PAGE_SIZE)
    };
    let (mut arena, mut tried, mut wrong) = (Box::new(Arena([0; _])), 0, Vec::new());
    for ((form, ..), bytes) in forms() {
        let code = [&[0xC3, BREAKPOINT][..], &bytes, &[BREAKPOINT]].concat();
        page[..code.len()].copy_from_slice(&code);
        let instruction = decode(page[2..].as_ptr().addr());
        // An update or a move may store what was there, and an area of saved state has gaps.
        let has_gaps = is_update(&instruction)
            || InstructionInfoFactory::new().info(&instruction).used_memory().len() > 1
            || instruction.is_save_restore_instruction()
            || instruction.memory_size().size() > 64
            || matches!(instruction.mnemonic(), Mnemonic::Fnstenv | Mnemonic::Sgdt | Mnemonic::Sidt);
        for [changed, said] in (1..5).filter_map(|seed| try_out(page[1..].as_ptr(), &mut arena, seed)) {
            tried += 1;
            if if has_gaps { !changed.iter().all(|at| said.contains(at)) } else { changed != said } {
                wrong.push(format!("{form:?} {bytes:02x?} stores to {changed:?}, and not {said:?}"));
                break;
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
    assert!(tried > 1000, "only {tried} have run");
}
