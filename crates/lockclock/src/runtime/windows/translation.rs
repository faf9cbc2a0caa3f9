//! Turns a stretch's instructions into code that runs on a [`Frame`], wherever it is put.

use super::entry::{Frame, STORE};
use crate::runtime::emulator::{SPARES, is_harmless, is_hint};
use crate::runtime::operands;
use iced_x86::Register::{FS, RCX, RIP, RSP};
use iced_x86::{
    Code, ConditionCode, Encoder, IcedError, Instruction, InstructionInfoFactory, MemoryOperand, Mnemonic,
    OpAccess, OpKind, Register,
};
use std::collections::BTreeMap;
use std::mem::offset_of;

const LONGEST_OPERAND: usize = 64;
const JUMP: u8 = 0xE9;
const JUMP_IF_NO_RCX: u8 = 0xE3;

/// What stands for one instruction.
#[derive(Default)]
pub(super) struct Part {
    code: Vec<u8>,
    /// Where in that it can fault, and the register that then stands in for another.
    access: (usize, Option<Register>),
    /// If it is a jump.
    pub target: Option<(ConditionCode, u64)>,
    /// The address after it.
    pub end: u64,
}

/// A place at which translated code can end.
#[derive(Clone, Copy)]
pub(super) struct Site {
    /// The program's next instruction.
    pub next: u64,
    pub spare: Option<Register>,
}

/// It begins at its first byte.
#[derive(Default)]
pub(super) struct Translation {
    pub code: Vec<u8>,
    /// By their places in that.
    pub sites: BTreeMap<u64, Site>,
}

fn slot(offset: usize) -> MemoryOperand {
    MemoryOperand::with_base_displ(RSP, offset as i64)
}

fn load(register: Register, offset: usize) -> Result<Instruction, IcedError> {
    Instruction::with2(Code::Mov_r64_rm64, register, slot(offset))
}

fn store(offset: usize, register: Register) -> Result<Instruction, IcedError> {
    Instruction::with2(Code::Mov_rm64_r64, slot(offset), register)
}

fn set(offset: usize, value: u32) -> Result<Instruction, IcedError> {
    Instruction::with2(Code::Mov_rm64_imm32, slot(offset), value)
}

/// None of the instructions may depend on where it lies.
fn encode<const COUNT: usize>(instructions: [Result<Instruction, IcedError>; COUNT]) -> Option<Vec<u8>> {
    let mut encoder = Encoder::new(64);
    instructions.into_iter().try_for_each(|it| encoder.encode(&it?, 0).map(drop)).ok()?;
    Some(encoder.take_buffer())
}

impl Part {
    /// `None` for an instruction that must run in the program's own code. One that moves the stack pointer is such, since the handler
    /// may be just below on the same stack.
    pub fn of(instruction: &Instruction, bytes: &[u8]) -> Option<Self> {
        let part = Self { end: instruction.next_ip(), ..Self::default() };
        if instruction.is_jcc_short_or_near() || instruction.is_jmp_short_or_near() {
            let target = Some((instruction.condition_code(), instruction.near_branch_target()));
            return (instruction.op0_kind() == OpKind::NearBranch64).then_some(Self { target, ..part });
        } else if is_hint(instruction) {
            return Some(part);
        }
        let mut factory = InstructionInfoFactory::new();
        let info = factory.info(instruction);
        let is_lea = instruction.mnemonic() == Mnemonic::Lea;
        let uses = |register| {
            info.used_registers().iter().filter(move |it| it.register().full_register() == register)
        };
        if !(is_lea || is_harmless(instruction, info))
            || operands::is_locked(instruction)
            || uses(RSP).any(|it| it.access() != OpAccess::Read)
        {
            return None;
        }
        let (base, index) = (instruction.memory_base(), instruction.memory_index());
        let is_plain = |it: Register| it == Register::None || it.is_gpr64();
        let names_memory = instruction.op_kinds().any(|it| it == OpKind::Memory);
        let is_threads = instruction.segment_prefix() == FS;
        if uses(RSP).next().is_none()
            && base != RIP
            && is_plain(base)
            && is_plain(index)
            && (!names_memory || is_lea || is_threads)
        {
            return Some(Self { code: bytes.into(), ..part });
        } else if !(is_plain(base) || base == RIP) || !is_plain(index) || is_threads {
            return None;
        }
        let spare = SPARES.into_iter().find(|&it| uses(it).next().is_none())?;
        let (before, changed) = match info.used_memory() {
            _ if uses(RSP).next().is_some() => off_stack(instruction, spare)?,
            [operand] => redirected(instruction, spare, operand.access())?,
            _ => (encode([address_into(spare, instruction)])?, through(spare, instruction)),
        };
        let before = [encode([store(offset_of!(Frame, spare), spare)])?, before].concat();
        let rest = encode([Ok(changed), load(spare, offset_of!(Frame, spare))])?;
        Some(Self { access: (before.len(), Some(spare)), code: [before, rest].concat(), ..part })
    }

    pub fn goes_on(&self) -> bool {
        self.target.is_none_or(|(condition, _)| condition != ConditionCode::None)
    }
}

/// The instruction with `spare` for the stack pointer, and the code before it. No window lies on the stack.
fn off_stack(original: &Instruction, spare: Register) -> Option<(Vec<u8>, Instruction)> {
    let mut instruction = *original;
    for index in 0..original.op_count() {
        match (original.op_kind(index), original.op_register(index)) {
            (OpKind::Memory, _) if original.memory_base() == RSP => instruction.set_memory_base(spare),
            (OpKind::Register, RSP) => instruction.set_op_register(index, spare),
            (OpKind::Register, other) if other.full_register() == RSP => return None,
            (OpKind::Memory, _) => return None,
            _ => {}
        }
    }
    Some((encode([load(spare, offset_of!(Frame, general) + RSP.number() * size_of::<u64>())])?, instruction))
}

/// The instruction with its operand at `spare`, and the code that points that into a window.
fn redirected(
    instruction: &Instruction,
    spare: Register,
    access: OpAccess,
) -> Option<(Vec<u8>, Instruction)> {
    let size = Some(instruction.memory_size().size()).filter(|it| (1..=LONGEST_OPERAND).contains(it))?;
    let is_load = matches!(access, OpAccess::Read | OpAccess::CondRead);
    let before = encode([
        address_into(spare, instruction),
        store(offset_of!(Frame, operand), spare),
        set(offset_of!(Frame, size), size as u32 + if is_load { 0 } else { STORE }),
        Instruction::with1(Code::Call_rm64, slot(offset_of!(Frame, redirect))),
        load(spare, offset_of!(Frame, operand)),
    ])?;
    Some((before, through(spare, instruction)))
}

fn address_into(spare: Register, instruction: &Instruction) -> Result<Instruction, IcedError> {
    let (base, index, scale) =
        (instruction.memory_base(), instruction.memory_index(), instruction.memory_index_scale());
    let displacement = instruction.memory_displacement64();
    if base == RIP || [base, index] == [Register::None; 2] {
        return Instruction::with2(Code::Mov_r64_imm64, spare, displacement);
    }
    let operand = MemoryOperand::with_base_index_scale_displ_size(base, index, scale, displacement as i64, 8);
    Instruction::with2(Code::Lea_r64_m, spare, operand)
}

fn through(spare: Register, original: &Instruction) -> Instruction {
    let mut instruction = *original;
    crate::runtime::emulator::point_at(&mut instruction, spare);
    instruction
}

impl Translation {
    /// Joins the parts of the instructions at these addresses. Wherever they lead to another, it ends.
    pub fn of(first: u64, parts: &BTreeMap<u64, Part>) -> Self {
        let mut this = Self::default();
        // The end of each jump, where it leads, and whether that is back.
        let mut jumps = vec![(this.jump(ConditionCode::None), first, false)];
        let mut places = BTreeMap::new();
        for (&address, part) in parts {
            places.insert(address, this.code.len());
            let site = Site { next: address, spare: part.access.1 };
            if !part.code.is_empty() {
                this.sites.insert((this.code.len() + part.access.0) as u64, site);
            }
            this.code.extend(&part.code);
            if let Some((condition, target)) = part.target {
                jumps.push((this.jump(condition), target, target <= address));
            }
            if part.goes_on() && parts.range(address + 1..).next().is_none_or(|(&next, _)| next != part.end) {
                jumps.push((this.jump(ConditionCode::None), part.end, false));
            }
        }
        for (jump, target, is_back) in jumps {
            let place = match places.get(&target) {
                Some(&place) if is_back => this.count_turn(place, target),
                Some(&place) => place,
                None => this.leave(Site { next: target, spare: None }),
            };
            this.land(jump, place);
        }
        this
    }

    /// Adds one that must yet be made to [land](Self::land), and gives its end.
    fn jump(&mut self, condition: ConditionCode) -> usize {
        match condition {
            ConditionCode::None => self.code.push(JUMP),
            // They are listed in the processor's order.
            _ => self.code.extend([0x0F, 0x80 + (condition as u8 - ConditionCode::o as u8)]),
        }
        self.code.extend([0; size_of::<i32>()]);
        self.code.len()
    }

    fn land(&mut self, jump: usize, place: usize) {
        self.code[jump - size_of::<i32>()..jump].copy_from_slice(&(place as i32 - jump as i32).to_le_bytes());
    }

    /// Adds code that ends the stretch, and gives its place.
    fn leave(&mut self, site: Site) -> usize {
        let place = self.code.len();
        self.sites.insert(place as u64, site);
        let leave = Instruction::with1(Code::Jmp_rm64, slot(offset_of!(Frame, leave)));
        self.code
            .extend(encode([set(offset_of!(Frame, site), place as u32), leave]).expect("they are valid"));
        place
    }

    /// The same for code that goes back to the instruction `next`, at `place`, unless that has been done too often. It changes no flag.
    fn count_turn(&mut self, place: usize, next: u64) -> usize {
        let (start, spare, turns) =
            (self.code.len(), offset_of!(Frame, spare), offset_of!(Frame, turns_left));
        let less = Instruction::with2(Code::Lea_r64_m, RCX, MemoryOperand::with_base_displ(RCX, -1));
        self.code.extend(
            encode([store(spare, RCX), load(RCX, turns), less, store(turns, RCX)]).expect("they are valid"),
        );
        self.code.extend([JUMP_IF_NO_RCX, 0]);
        let skipped = self.code.len();
        self.code.extend(encode([load(RCX, spare)]).expect("it is valid"));
        let back = self.jump(ConditionCode::None);
        self.land(back, place);
        self.code[skipped - 1] = (back - skipped) as u8;
        self.leave(Site { next, spare: Some(RCX) });
        start
    }
}
