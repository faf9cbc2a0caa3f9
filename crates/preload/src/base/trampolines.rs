//! The code that GCC writes on the stack for a pointer to a nested function, such as a Fortran internal procedure that
//! is passed as an argument. No stack here can be executed, so a call of one faults, and its work is done for it.

use super::layout::{self, Arena};
use iced_x86::{Code, Decoder, DecoderOptions, Register};
use libc::{REG_R10, REG_RIP, ucontext_t};

/// The longest trampoline.
const BYTES: usize = 28;

/// Goes on to the nested function, if the fault at `address` came of calling a trampoline.
pub fn follow(address: usize, context: &mut ucontext_t) -> bool {
    let registers = &mut context.uc_mcontext.gregs;
    if registers[REG_RIP as usize] as usize != address
        || !matches!(layout::arena_use(address), Some(Arena::Stack))
    {
        return false;
    }
    // SAFETY: a frame's return address lies above it. If that stack is out of reach, this faults in its turn.
    let code = unsafe { (address as *const [u8; BYTES]).read_volatile() };
    let Some((function, enclosing_frame)) = decode(&code) else { return false };
    registers[REG_R10 as usize] = enclosing_frame as i64;
    registers[REG_RIP as usize] = function as i64;
    true
}

/// A trampoline puts the function in `r11` and the frame around it in `r10`, and jumps to the first.
fn decode(code: &[u8]) -> Option<(u64, u64)> {
    let (mut function, mut frame) = (None, None);
    for instruction in Decoder::new(64, code, DecoderOptions::NONE) {
        let value = instruction.try_immediate(1).ok();
        match (instruction.code(), instruction.op0_register()) {
            (Code::Endbr64, _) => {}
            (Code::Mov_r64_imm64 | Code::Mov_r32_imm32, Register::R11 | Register::R11D) => function = value,
            (Code::Mov_r64_imm64 | Code::Mov_r32_imm32, Register::R10 | Register::R10D) => frame = value,
            (Code::Jmp_rm64, Register::R11) => return function.zip(frame),
            _ => break,
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trampoline_gives_its_function_and_its_frame_and_other_code_nothing() {
        let function = [0x41, 0xBB, 1, 0, 0, 0];
        let frame = [0x49, 0xBA, 2, 0, 0, 0, 0, 0, 0, 0];
        let jump = [0x49, 0xFF, 0xE3];
        assert_eq!(decode(&[&function[..], &frame, &jump].concat()), Some((1, 2)));
        assert_eq!(decode(&[&function[..], &jump].concat()), None);
        assert_eq!(decode(&[0; BYTES]), None);
    }
}
