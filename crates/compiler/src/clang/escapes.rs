//! Which local variables another thread could reach, going by a function's unoptimised IR.

use super::syntax::{Instruction, names};
use std::collections::{HashMap, HashSet};

/// The values that point into a variable whose address is used only to load and to store.
pub fn private_addresses<'a>(body: &[&'a str]) -> HashSet<&'a str> {
    let mut variables: HashMap<&str, &str> = HashMap::new();
    let mut passed_on: Vec<&str> = Vec::new();
    let keeps_nothing = regex!(r"@llvm\.(lifetime|dbg|memcpy|memmove|memset)\.|^ *(#dbg_|uselistorder )");
    for line in body.iter().filter(|line| !keeps_nothing.is_match(line)) {
        match Instruction::parse(line) {
            Some(Instruction { result: Some(variable), opcode: "alloca", .. }) => {
                variables.insert(variable, variable);
            }
            Some(Instruction { result: Some(part), opcode: "getelementptr" | "bitcast", .. }) => {
                let whole = names(line).find_map(|name| variables.get(name).copied());
                variables.extend(whole.map(|variable| (part, variable)));
            }
            Some(Instruction { opcode: "load" | "store", operands, .. }) => {
                passed_on.extend(names(operands[0]))
            }
            _ => passed_on.extend(names(line)),
        }
    }
    let escaped: HashSet<&str> = passed_on.iter().filter_map(|name| variables.get(name).copied()).collect();
    variables.into_iter().filter(|(_, variable)| !escaped.contains(variable)).map(|(name, _)| name).collect()
}
