//! The code that GCC writes on the stack for a pointer to a nested function, such as a Fortran internal procedure that
//! is passed as an argument. No stack here can be executed, so a call of one faults, and its work is done for it. So is that of
//! libffi's, which lie in shared memory, or in a rank would count as generated code.

use super::layout::{self, Arena};
use arrayvec::ArrayVec;
use iced_x86::{Code, Decoder, DecoderOptions, Instruction, Register};
use libc::{REG_R10, REG_RIP, ucontext_t};

/// The longest trampoline.
const BYTES: usize = 28;

/// Goes on to the nested function, if the fault at `address` came of calling a trampoline.
pub fn follow(address: usize, context: &mut ucontext_t) -> bool {
    context.uc_mcontext.gregs[REG_RIP as usize] as usize == address
        && (matches!(layout::arena_use(address), Some(Arena::Stack))
            || lockclock::runtime::is_shared(address))
        && step_over(context)
}

/// The same for code anywhere, which can be read but not executed. False if it is no trampoline.
pub fn step_over(context: &mut ucontext_t) -> bool {
    let registers = &mut context.uc_mcontext.gregs;
    let address = registers[REG_RIP as usize] as usize;
    // The next page may not be mapped, so no byte is read beyond an instruction that is needed.
    // SAFETY: the program was about to execute them. If a stack is out of reach, this faults in its turn.
    let mut bytes = (address..address + BYTES).map(|byte| unsafe { (byte as *const u8).read_volatile() });
    let Some((function, data)) = decode(&mut bytes, address as u64) else { return false };
    registers[REG_R10 as usize] = data as i64;
    registers[REG_RIP as usize] = function as i64;
    true
}

/// GCC's puts the function in `r11` and the frame around it in `r10`, and jumps to the first. libffi's puts its closure in `r10`, and
/// jumps to the address that follows its code.
fn decode(bytes: &mut impl Iterator<Item = u8>, mut address: u64) -> Option<(u64, u64)> {
    let (mut function, mut data) = (None, None);
    loop {
        let instruction = next_instruction(bytes, address)?;
        let value = instruction.try_immediate(1).ok();
        let nearby = instruction.is_ip_rel_memory_operand().then(|| instruction.ip_rel_memory_address());
        match (instruction.code(), instruction.op0_register()) {
            (Code::Endbr64, _) => {}
            (Code::Mov_r64_imm64 | Code::Mov_r32_imm32, Register::R11 | Register::R11D) => function = value,
            (Code::Mov_r64_imm64 | Code::Mov_r32_imm32, Register::R10 | Register::R10D) => data = value,
            (Code::Lea_r64_m, Register::R10) => data = nearby,
            (Code::Jmp_rm64, Register::R11) => return function.zip(data),
            (Code::Jmp_rm64, Register::None) => {
                // SAFETY: the jump would have read it.
                return nearby
                    .zip(data)
                    .map(|(word, data)| (unsafe { (word as *const u64).read_unaligned() }, data));
            }
            _ => return None,
        }
        address = instruction.next_ip();
    }
}

fn next_instruction(bytes: &mut impl Iterator<Item = u8>, address: u64) -> Option<Instruction> {
    let mut code = ArrayVec::<u8, BYTES>::new();
    bytes.find_map(|byte| {
        code.push(byte);
        Some(Decoder::with_ip(64, &code, address, DecoderOptions::NONE).decode())
            .filter(|it| !it.is_invalid())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trampoline_gives_its_function_and_its_frame_and_other_code_nothing() {
        let decode = |code: &[u8]| decode(&mut code.iter().copied(), 0);
        let function = [0x41, 0xBB, 1, 0, 0, 0];
        let frame = [0x49, 0xBA, 2, 0, 0, 0, 0, 0, 0, 0];
        let jump = [0x49, 0xFF, 0xE3];
        assert_eq!(decode(&[&function[..], &frame, &jump].concat()), Some((1, 2)));
        assert_eq!(decode(&[&function[..], &jump].concat()), None);
        assert_eq!(decode(&[0; BYTES]), None);
    }
}
