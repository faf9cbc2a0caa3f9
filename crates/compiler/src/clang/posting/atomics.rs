//! Relaxed atomic updates whose results are unused: an `atomicrmw`, or a loop of one block that ends with a `cmpxchg`.

use super::Site;
use super::function::{Function, is_pure, is_remark, value_of};
use super::updates::{Update, operation_named};

/// The update that this line makes, if it can be posted.
pub fn site<'a>(function: &Function<'a>, at: usize, may_regroup: bool) -> Option<Site<'a>> {
    let instruction = function.at(at).filter(|it| !it.modifiers.contains("volatile"))?;
    match (instruction.opcode, &instruction.operands[..]) {
        ("atomicrmw", &[address, operand, ..]) if function.users(instruction.result?).is_empty() => {
            let ((name, address), (operand_type, operand)) =
                (address.split_once(' ')?, operand.split_once(' ')?);
            let (operation, operands) = (operation_named(name)?, vec![operand.strip_suffix(" monotonic")?]);
            let update = Update {
                at,
                operation,
                operand_type,
                operands,
                is_associative: may_regroup,
                olds: Vec::new(),
            };
            Site::new(update, address, operand_type, vec![at])
        }
        ("cmpxchg", &[address, expected, desired, ..]) => {
            swapped(function, at, address, expected, desired.strip_suffix(" monotonic monotonic")?)
        }
        _ => None,
    }
}

/// Such a loop may always succeed at its first try.
fn swapped<'a>(
    function: &Function<'a>,
    at: usize,
    address: &'a str,
    expected: &'a str,
    desired: &'a str,
) -> Option<Site<'a>> {
    let (block, pair) = (function.block(at), function.at(at)?.result?);
    let (phi, _) = function.definition(expected, &["phi"]).filter(|it| it.0 == block.start)?;
    let arms = regex!(r"^[^\[]*\[ (%\S+), %\S+ \], \[ (%\S+), %\S+ \][^\[]*$");
    let [first, found] = arms.captures(function.lines[phi])?.extract().1;
    let (load, loading) = function.sole(first, &["load"])?;
    let branch = function.at(block.end - 1).filter(|it| it.opcode == "br" && it.operands.len() >= 3)?;
    let is_part = |value, index| {
        let part = function.sole(value, &["extractvalue"]);
        part.is_some_and(|(_, it)| value_of(it.operands[0]) == pair && it.operands[1] == index)
    };
    let update = function.arithmetic(desired, |old| old == value_of(expected))?;
    // The only stores are those to the temporaries that the old value and the new one pass through.
    let is_harmless = |line| match function.at(line) {
        _ if line == at || line == block.end - 1 || is_remark(function.lines[line]) => true,
        Some(it) if it.opcode == "store" => {
            function.definition(&function.place(it.operands[1]), &["alloca"]).is_some()
        }
        Some(it) => {
            is_pure(it) || it.opcode == "extractvalue" || it.opcode == "load" && it.modifiers.is_empty()
        }
        None => false,
    };
    let is_loop = function.place(loading.operands[1].strip_suffix(" monotonic")?) == function.place(address)
        && !loading.modifiers.contains("volatile")
        && function.users(expected).len() == 2
        && function.users(pair).len() == 2
        && is_part(found, "0")
        && is_part(branch.operands[0], "1")
        && function.target(branch.operands[2]) == Some(block.start)
        && block.contains(&update.at)
        && block.clone().all(is_harmless);
    let word_type = expected.split(' ').next()?;
    is_loop.then(|| Site::new(Update { at, ..update }, address, word_type, vec![load, at]))?
}
