//! Runs code natively, and again with two of its pages absent but for a window on each. Both runs must end alike.

use super::pieces::{self, Ending};
use super::translation::Part;
use super::views::Views;
use super::{Stretches, recover};
use crate::runtime::emulator::Registers;
use crate::runtime::operands;
use iced_x86::Register::{R12, R13, R14, R15, RAX, RCX, RDI, RIP, RSI, RSP};
use iced_x86::{
    Code, Decoder, DecoderOptions, Encoder, FlowControl, Instruction, InstructionInfoFactory, MemoryOperand,
    OpAccess, OpKind, Register,
};
use libc::{REG_RIP, SIGILL, SIGSEGV, c_int, c_void, siginfo_t, ucontext_t};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::Access;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};
use std::cell::RefCell;
use std::ops::Range;
use std::sync::{LazyLock, Mutex};

/// The second and third pages are the absent ones. Code follows the last.
const DATA: usize = 4 * PAGE_SIZE;
const ABSENT: Range<usize> = PAGE_SIZE..3 * PAGE_SIZE;
const SEAM: usize = 2 * PAGE_SIZE;
const CODE: usize = 3 * PAGE_SIZE;
const SEED_BYTES: usize = 24;

#[repr(align(64))]
struct Buffer([u8; DATA]);

/// The handler's state.
#[derive(Default)]
struct Rig {
    start: usize,
    windows: Vec<Range<usize>>,
    buffer: Option<Box<Buffer>>,
    is_read_only: bool,
    stretches: Stretches,
    faults: u32,
    has_breached: bool,
    /// The registers at an instruction that the processor has refused.
    refused: Option<Registers>,
}

thread_local! {
    static RIG: RefCell<Rig> = RefCell::default();
}

/// The address of the pages. Only one thread at a time may have translations.
static PAGES: LazyLock<Mutex<usize>> = LazyLock::new(|| {
    let access = ProtFlags::READ | ProtFlags::WRITE | ProtFlags::EXEC;
    // SAFETY: the kernel picks a free address, and the handler is of the right kind.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) =
            ((handle as *const ()).addr(), libc::SA_SIGINFO | libc::SA_NODEFER);
        [SIGSEGV, SIGILL].into_iter().for_each(|it| _ = libc::sigaction(it, &action, std::ptr::null_mut()));
        Mutex::new(
            mmap_anonymous(std::ptr::null_mut(), DATA + CODE, access, MapFlags::PRIVATE).unwrap().addr(),
        )
    }
});

/// An instruction that this processor lacks, or whose operand is not aligned, is left out of both runs.
extern "C" fn handle(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes both.
    let (info, context) = unsafe { (&*info, &mut *context.cast::<ucontext_t>()) };
    if recover(info, context) {
        return;
    }
    RIG.with_borrow_mut(|rig| {
        if signal == SIGILL || info.si_code == libc::SI_KERNEL {
            rig.refused = Registers::of(context);
            let next = &mut context.uc_mcontext.gregs[REG_RIP as usize];
            return *next = operands::decode(*next as usize).next_ip() as i64;
        }
        rig.faults += 1;
        let mut rest = &mut rig.buffer.as_mut().expect("only an absent page faults").0[..];
        let windows = rig.windows.iter().rev().map(|it| {
            (Address((rig.start + it.start) as u64), &mut rest.split_off_mut(it.start..).unwrap()[..it.len()])
        });
        let views = Views::new(windows, if rig.is_read_only { Access::Read } else { Access::Write });
        if pieces::run(context, &views, &mut rig.stretches) != Ending::Advanced {
            rig.has_breached = true;
            rig.make_present();
        }
    });
}

impl Rig {
    fn data(&mut self) -> &mut [u8] {
        // SAFETY: this thread has the pages.
        unsafe { std::slice::from_raw_parts_mut(self.start as *mut u8, DATA) }
    }

    fn protect(&self, access: MprotectFlags) {
        // SAFETY: as above.
        unsafe { mprotect((self.start + ABSENT.start) as _, ABSENT.len(), access) }.unwrap();
    }

    /// The buffer has other values beside the windows, which must be neither used nor changed.
    fn make_absent(&mut self) {
        let mut buffer = Box::new(Buffer([0xA5; DATA]));
        for window in self.windows.clone() {
            buffer.0[window.clone()].copy_from_slice(&self.data()[window]);
        }
        (self.buffer, self.faults, self.has_breached) = (Some(buffer), 0, false);
        self.protect(MprotectFlags::empty());
    }

    fn make_present(&mut self) {
        let Some(mut buffer) = self.buffer.take() else { return };
        self.protect(MprotectFlags::READ | MprotectFlags::WRITE);
        for window in self.windows.clone() {
            assert!(!self.is_read_only || self.data()[window.clone()] == buffer.0[window.clone()]);
            self.data()[window.clone()].copy_from_slice(&buffer.0[window.clone()]);
            buffer.0[window].fill(0xA5);
        }
        assert!(buffer.0.iter().all(|&it| it == 0xA5), "a store has missed its window");
    }
}

/// Gives the faults of the run with windows, or `None` if that has had to breach. `work` is given the pages' address.
fn compare<T: PartialEq + std::fmt::Debug>(
    windows: &[Range<usize>],
    is_read_only: bool,
    seed: u64,
    work: impl Fn(usize) -> T,
) -> Option<u32> {
    let start = PAGES.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
    // Translations are kept from one program to the next, though each lies where the last did. Another thread's would be stale.
    static OWNER: Mutex<Option<std::thread::ThreadId>> = Mutex::new(None);
    let me = std::thread::current().id();
    if OWNER.lock().unwrap().replace(me) != Some(me) {
        RIG.set(Rig::default());
    }
    let [native, windowed] = [false, true].map(|has_windows| {
        RIG.with_borrow_mut(|rig| {
            (rig.start, rig.windows, rig.is_read_only) = (*start, windows.into(), is_read_only);
            let mut dice = Dice(seed);
            rig.data().chunks_mut(8).for_each(|it| it.copy_from_slice(&dice.roll().to_ne_bytes()));
            has_windows.then(|| rig.make_absent());
        });
        let result = run_apart(&work, *start);
        (result, RIG.with_borrow_mut(|rig| (rig.make_present(), rig.data().to_vec()).1))
    });
    assert_eq!(native.0, windowed.0);
    assert_eq!((0..DATA).find(|&at| native.1[at] != windowed.1[at]), None, "the memory differs there");
    RIG.with_borrow(|rig| (!rig.has_breached).then_some(rig.faults))
}

/// Both runs have the same stack pointer.
#[inline(never)]
fn run_apart<T>(work: &dyn Fn(usize) -> T, start: usize) -> T {
    work(start)
}

struct Dice(u64);

impl Dice {
    fn roll(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let word = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb) >> 7 ^ word << 32
    }

    fn below(&mut self, end: usize) -> usize {
        self.roll() as usize % end
    }
}

/// Random code. `r12` counts its turns, `r13` is a small index, `r14` points to the seam, and `r15` to the first page.
struct Program {
    start: usize,
    code: Vec<u8>,
}

impl Program {
    fn add(&mut self, instruction: &Instruction) -> Option<()> {
        let mut encoder = Encoder::new(64);
        encoder.encode(instruction, (self.start + DATA + self.code.len()) as u64).ok()?;
        self.code.extend(encoder.take_buffer());
        Some(())
    }

    fn add_valid(&mut self, instruction: Result<Instruction, iced_x86::IcedError>) {
        self.add(&instruction.unwrap()).unwrap();
    }

    /// Loads all vectors and masks from the first page, or stores them in the last.
    fn move_vectors(&mut self, stores: bool) {
        use Code::*;
        let kinds = [
            (Register::XMM0, 16, Movdqu_xmm_xmmm128, Movdqu_xmmm128_xmm),
            (Register::YMM0, 16, VEX_Vmovdqu_ymm_ymmm256, VEX_Vmovdqu_ymmm256_ymm),
            (Register::ZMM0, 32, EVEX_Vmovdqu64_zmm_k1z_zmmm512, EVEX_Vmovdqu64_zmmm512_k1z_zmm),
            (Register::K0, 8, VEX_Kmovq_kr_km64, VEX_Kmovq_m64_kr),
        ];
        for (first, count, load, store) in kinds {
            for (index, register) in (0..count).map(|index| (index, first + index)) {
                let at = 64 * index + if first == Register::K0 { 2048 } else { 0 };
                let place = |page: usize| MemoryOperand::with_base_displ(R15, page as i64 + i64::from(at));
                self.add_valid(match stores {
                    true => Instruction::with2(store, place(ABSENT.end), register),
                    false => Instruction::with2(load, register, place(0)),
                });
            }
        }
    }

    /// Any instruction that a stretch takes, found among random bytes.
    fn add_any(&mut self, dice: &mut Dice) {
        const OPENINGS: [&[u8]; 10] = [
            &[],
            &[0x48],
            &[0x66],
            &[0x0F],
            &[0x48, 0x0F],
            &[0x66, 0x0F],
            &[0xF3, 0x0F],
            &[0xC5],
            &[0xC4],
            &[0x62],
        ];
        let opening = OPENINGS[dice.below(OPENINGS.len())];
        loop {
            let bytes =
                Vec::from_iter(opening.iter().copied().chain((0..SEED_BYTES).map(|_| dice.roll() as u8)));
            let mut instruction = Decoder::new(64, &bytes, DecoderOptions::NONE).decode();
            if instruction.op_kinds().any(|it| it == OpKind::Memory) && !instruction.is_vsib() {
                self.aim(&mut instruction, dice);
            }
            let mut factory = InstructionInfoFactory::new();
            let is_kept = |it: &iced_x86::UsedRegister| {
                it.access() == OpAccess::Read
                    || ![R12, R13, R14, R15].contains(&it.register().full_register())
            };
            if factory.info(&instruction).used_registers().iter().all(is_kept)
                && instruction.flow_control() == FlowControl::Next
                && Part::of(&instruction, &bytes).is_some()
                && self.add(&instruction).is_some()
            {
                return;
            }
        }
    }

    fn aim(&self, instruction: &mut Instruction, dice: &mut Dice) {
        let near = (dice.below(256) as i64 - 160) & if dice.below(2) == 0 { !0 } else { !63 };
        let (base, index, displacement) = match dice.below(8) {
            0 => (RSP, Register::None, -128),
            1 => (RIP, Register::None, (self.start + SEAM) as i64 + near),
            2 => (R15, R13, near + 256),
            3 => (R14, R13, near),
            _ => (R14, Register::None, near),
        };
        instruction.set_segment_prefix(Register::None);
        instruction.set_memory_base(base);
        instruction.set_memory_index(index);
        instruction.set_memory_index_scale(if index == R13 { 1 << dice.below(4) } else { 1 });
        instruction.set_memory_displ_size(8);
        instruction.set_memory_displacement64(displacement as u64);
    }

    fn add_string(&mut self, dice: &mut Dice) {
        const STRINGS: [&[u8]; 6] =
            [b"\xF3\xA4", b"\xF3\x48\xA5", b"\xF3\xAA", b"\xF3\x48\xAB", b"\x48\xA5", b"\xFD\xF3\xA5\xFC"];
        for pointer in [RSI, RDI] {
            let (base, middle) = [(R14, -64), (R14, -64), (R15, 1024)][dice.below(3)];
            let place = MemoryOperand::with_base_displ(base, middle + dice.below(64) as i64);
            self.add_valid(Instruction::with2(Code::Lea_r64_m, pointer, place));
        }
        self.add_valid(Instruction::with2(Code::Mov_r64_imm64, RCX, dice.below(16) as u64));
        self.code.extend(STRINGS[dice.below(STRINGS.len())]);
    }

    fn add_step(&mut self, dice: &mut Dice) {
        let is_conditional = dice.below(5) == 0;
        self.code.extend([0x70 + dice.below(16) as u8, 0].into_iter().filter(|_| is_conditional));
        let begins = self.code.len();
        match dice.below(24) {
            0 => self.add_string(dice),
            // `push rax; pop rcx`, which end a stretch.
            1 => self.code.extend([0x50, 0x59]),
            _ => self.add_any(dice),
        }
        if is_conditional {
            self.code[begins - 1] = (self.code.len() - begins) as u8;
        }
    }

    /// It begins just before the end of a page.
    fn of(start: usize, steps: &[u64], lead: usize) -> Self {
        let mut program = Self { start, code: Vec::new() };
        program.move_vectors(false);
        for at in (-128..-64).step_by(8) {
            program.add_valid(Instruction::with2(
                Code::Mov_rm64_r64,
                MemoryOperand::with_base_displ(RSP, at),
                RAX,
            ));
        }
        program.code.resize(PAGE_SIZE - lead, 0x90);
        let top = (start + DATA + program.code.len()) as u64;
        steps.iter().for_each(|&seed| program.add_step(&mut Dice(seed)));
        // `pushfq; pop rdx`, so that the last flags count too.
        program.code.extend([0x9C, 0x5A].into_iter().filter(|_| lead.is_multiple_of(2)));
        program.add_valid(Instruction::with1(Code::Dec_rm64, R12));
        program.add_valid(Instruction::with_branch(Code::Jne_rel32_64, top));
        program.move_vectors(true);
        program.code.push(0xC3);
        program
    }

    /// Gives the general registers and the flags.
    fn run(&self, turns: u64, seed: u64) -> Vec<u64> {
        // SAFETY: the handler takes the registers, and goes on.
        unsafe { std::arch::asm!("ud2") };
        let mut registers = RIG.with_borrow_mut(|rig| rig.refused.take()).expect("there is `xsave`");
        let (mut dice, general) = (Dice(seed), (0..16).map(|index| RAX + index));
        general.clone().for_each(|it| registers.set(it, dice.roll()));
        let fixed =
            [(R12, turns), (R13, seed % 8), (R14, (self.start + SEAM) as u64), (R15, self.start as u64)];
        fixed.into_iter().for_each(|(register, value)| registers.set(register, value));
        registers.flags = dice.roll() & 0x8D5;
        let code = (self.start + DATA) as *mut u8;
        assert!(self.code.len() <= CODE);
        // SAFETY: there is room, and the code keeps to the pages and its red zone.
        unsafe {
            code.copy_from_nonoverlapping(self.code.as_ptr(), self.code.len());
            registers.call(code);
        }
        general.map(|it| registers.get(it)).chain([registers.flags]).collect()
    }
}

fn round_seam(before: usize, after: usize) -> [Range<usize>; 2] {
    [SEAM - before..SEAM, SEAM..SEAM + after]
}

/// The compiler must not know which of libc's functions it calls.
fn libcs<T: Copy>(function: T) -> T {
    std::hint::black_box(function)
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn random_code_ends_as_it_does_natively(
        steps in vec(any::<u64>(), 1..40),
        (lead, turns, seed) in (0..400_usize, prop_oneof![1..4_u64, 100..300_u64], any::<u64>()),
        reach in prop_oneof![4 => Just((512, 512)), 1 => (1..200_usize, 1..200_usize)],
        is_read_only in prop::bool::weighted(0.1),
    ) {
        let work = |start| Program::of(start, &steps, lead).run(turns, seed);
        let faults = compare(&round_seam(reach.0, reach.1), is_read_only, seed, work);
        prop_assert!(faults.is_some() || is_read_only || reach != (512, 512), "all of it lay in the windows");
    }

    /// The windows have just the bytes that are used.
    #[test]
    fn libc_copies_and_fills_records_without_a_breach(
        before in prop_oneof![1..400_usize, 1..PAGE_SIZE], after in prop_oneof![Just(0), 0..400_usize], seed: u64,
    ) {
        type Copier = unsafe extern "C" fn(*mut c_void, *const c_void, usize) -> *mut c_void;
        type Filler = unsafe extern "C" fn(*mut c_void, c_int, usize) -> *mut c_void;
        let (windows, length) = (round_seam(before, after), before + after);
        // SAFETY: all of it is within the pages, or the vector.
        let work = |start: usize| unsafe {
            let (record, mut seen) = ((start + SEAM - before) as *mut c_void, vec![0_u8; length]);
            libcs::<Copier>(libc::memcpy)(seen.as_mut_ptr().cast(), record, length);
            libcs::<Filler>(libc::memset)(record, 7, length);
            libcs::<Copier>(libc::memcpy)(record.byte_add(length / 2), seen.as_ptr().cast(), length / 2);
            libcs::<Copier>(libc::memmove)(record.byte_add(length / 3), record, length - length / 3);
            seen
        };
        prop_assert!(compare(&windows, false, seed, work).is_some());
    }

    /// A short comparison may load beyond its bytes.
    #[test]
    fn libc_compares_records_without_a_breach(before in 32..800_usize, after in 0..400_usize, seed: u64) {
        type Comparer = unsafe extern "C" fn(*const c_void, *const c_void, usize) -> c_int;
        let length = before + after;
        // SAFETY: as above.
        let work = |start: usize| unsafe {
            let record = (start + SEAM - before) as *const u8;
            let mut other = std::slice::from_raw_parts(record, length).to_vec();
            other[seed as usize % length] ^= (seed >> 32) as u8 & 1;
            libcs::<Comparer>(libc::memcmp)(record.cast(), other.as_ptr().cast(), length)
        };
        prop_assert!(compare(&round_seam(before, after + 32), true, seed, work).is_some());
    }
}

#[test]
fn a_loop_over_a_window_takes_one_fault_and_a_spin_does_not_stay() {
    // SAFETY: the words are in the first window.
    let word = |start: usize, index: usize| unsafe { ((start + PAGE_SIZE) as *mut u64).add(index) };
    let add_up = |turns: usize| {
        move |start| {
            let mut sum = 0_u64;
            // SAFETY: as above.
            unsafe {
                std::arch::asm!(
                    "2:", "add {sum}, [{word}]", "inc qword ptr [{word}]", "dec {left}", "jnz 2b",
                    sum = inout(reg) sum, word = in(reg) word(start, 3), left = inout(reg) turns => _,
                );
            }
            sum
        }
    };
    let windows = round_seam(PAGE_SIZE, 0);
    assert_eq!(compare(&windows, false, 1, add_up(1000)), Some(1));
    assert!(compare(&windows, false, 1, add_up(100_000)) > Some(10));
}

#[test]
fn a_masked_store_across_two_windows_leaves_the_other_elements() {
    /// It leads to `vmaskmovps [r14 - 7], ymm12, ymm0`.
    const STEP: u64 = 3_443_725_481_048_717_979;
    assert!(
        compare(&round_seam(512, 512), false, 0, |start| Program::of(start, &[STEP], 0).run(1, 0)).is_some()
    );
}
