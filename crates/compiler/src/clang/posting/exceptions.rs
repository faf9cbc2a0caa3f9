//! Tells code that looks at the exception flags of MXCSR, which a posted update does not raise, from code that only changes its modes.

use super::function::{Function, value_of};
use crate::handwritten;
use std::collections::HashSet;

const READ: &str = "@llvm.x86.sse.stmxcsr(";
const WRITE: &str = "@llvm.x86.sse.ldmxcsr(";

/// Whether flags that a function reads can reach anything but MXCSR itself.
pub fn are_tested(body: &[&str]) -> bool {
    let is_other_read = |line: &&str| {
        line.contains(" asm ") && handwritten::reads_exceptions(line)
            || regex!(r"@llvm\.(x86\.f?xsave|get\.fpenv)").is_match(line)
    };
    body.iter().any(is_other_read)
        || body.iter().any(|line| line.contains(READ)) && stay_within(&Function::new(body, false)).is_none()
}

/// Follows the variables that hold them, and the values that are made of those bit by bit.
fn stay_within(function: &Function) -> Option<()> {
    let variable = |address: &str| function.definition(&function.place(address), &["alloca"])?.1.result;
    let reads = function.lines.iter().filter_map(|line| line.split_once(READ)?.1.split(')').next());
    let (mut ahead, mut seen) = (Option::<Vec<_>>::from_iter(reads.map(variable))?, HashSet::new());
    while let Some(name) = ahead.pop() {
        let is_address = variable(name).is_some();
        for &user in function.users(name).iter().filter(|&&user| seen.insert((name, user))) {
            let instruction = function.at(user)?;
            ahead.extend(match (instruction.opcode, is_address) {
                ("bitcast" | "load", true) | ("and" | "or" | "xor", false) => instruction.result,
                ("store", true) if value_of(instruction.operands[0]) != name => None,
                ("store", false) => Some(variable(instruction.operands[1])?),
                ("call", true) if [READ, WRITE].iter().any(|it| function.lines[user].contains(it)) => None,
                _ => return None,
            });
        }
    }
    Some(())
}
