//! Turns the atomic and `volatile` accesses of a module of LLVM IR into calls, and gives it its note.

use super::calls::{Access, Calls, Operation};
use super::escapes::private_addresses;
use super::posting::{Changes, exceptions};
use super::syntax::{Instruction, names, size_of, split_at_commas, type_of};
use crate::orders::{self, ACQUIRE, SEQ_CST, VOLATILE_RELEASE};
use crate::{handwritten, notes, text};
use std::collections::HashSet;

/// The same module, marked. `may_regroup` is what the options say of sums of floats.
pub fn mark(module: &str, atomic_volatile: bool, may_regroup: bool) -> String {
    if module.contains(&format!("\n@{} = ", notes::BITCODE_SYMBOL)) {
        return module.into();
    }
    let lines: Vec<&str> = module.lines().collect();
    let (mut output, mut calls, mut private) = (String::new(), Calls::default(), HashSet::new());
    let top_level: Vec<_> =
        lines.iter().filter_map(|line| line.strip_prefix("module asm ")).map(unquoted).collect();
    let mut obstacle = handwritten::obstacle(&top_level.join("\n"));

    let mut tests_exceptions = handwritten::reads_exceptions(&top_level.join("\n"));
    let mut posted = Changes::new(may_regroup);
    let fusing = HashSet::<&str>::from_iter(lines.iter().filter_map(|line| attributes_with_fma(line)));

    for (index, &line) in lines.iter().enumerate() {
        output.extend(posted.before.remove(&index));
        let mut replacement = None;
        if let Some(changed) = posted.instead.remove(&index) {
            replacement = Some(changed);
        } else if line.starts_with("define ") {
            let body = lines[index + 1..].split(|&line| line == "}").next().unwrap_or_default();
            let has_volatile =
                body.iter().any(|line| line.contains(" volatile ") || block_target(line).is_some());
            private = if has_volatile { private_addresses(body) } else { HashSet::new() };
            tests_exceptions |= exceptions::are_tested(body);
            posted.find(index + 1, body, line.split(' ').any(|word| fusing.contains(word)));
        } else if line.contains(" asm ") && line.starts_with("  ") {
            obstacle = obstacle.or_else(|| inline_obstacle(line));
        } else if let Some(target) = block_target(line) {
            if atomic_volatile && !is_own(target, &private) {
                let edge = calls.edge_of_block(target);
                replacement = Some(format!("  {edge}\n{line}\n  {edge}"));
            }
        } else if regex!(r" (volatile|atomic|atomicrmw|cmpxchg|fence) ").is_match(line)
            && let Some(instruction) = Instruction::parse(line)
            && may_synchronise(&instruction, atomic_volatile, &private)
        {
            replacement = as_call(&instruction, &mut calls);
            // Any other update stays a locked instruction, which the runtime finds in the machine code.
            if replacement.is_none() && matches!(instruction.opcode, "load" | "store") {
                obstacle.get_or_insert_with(|| {
                    format!("has an access that cannot be made a call (`{}`)", line.trim())
                });
            }
        }
        output.extend([replacement.as_deref().unwrap_or(line), "\n"]);
    }

    let source = lines.iter().find_map(|line| line.strip_prefix("source_filename = ")).map(unquoted);
    let name = text::file_name(source.unwrap_or_default());
    for line in notes::for_object(&name, obstacle, tests_exceptions).lines() {
        output += &format!("module asm \"{}\"\n", line.replace('"', "\\22"));
    }
    output
        + &calls.finish()
        + &posted.finish()
        + &format!("@{} = weak hidden constant i8 0\n", notes::BITCODE_SYMBOL)
}

/// The number of a group of attributes, if its functions are for a processor that multiplies and adds in one step.
fn attributes_with_fma(line: &str) -> Option<&str> {
    let group = regex!(r#"^attributes (#\d+) = .*"target-features"="[^"]*\+fma4?[,"]"#);
    Some(group.captures(line)?.get(1)?.as_str())
}

fn may_synchronise(instruction: &Instruction, atomic_volatile: bool, private: &HashSet<&str>) -> bool {
    let Some(address) = instruction.address_index().and_then(|index| instruction.operands.get(index)) else {
        // The runtime takes each store for a release and each load for an acquire, so weaker fences add nothing.
        return instruction.opcode == "fence" && instruction.operands[0] == "seq_cst";
    };
    !is_own(address, private) && (atomic_volatile || !is_only_volatile(instruction))
}

fn is_own(address: &str, private: &HashSet<&str>) -> bool {
    address.contains("addrspace(257)") || names(address).last().is_some_and(|it| private.contains(it))
}

/// Where a `volatile` copy or filling of a whole object stores, without its type.
fn block_target(line: &str) -> Option<&str> {
    let call =
        regex!(r"^  call void @llvm\.mem(?:cpy|move|set)\S*\((?:ptr|i8\*) (?:align \d+ )?(.*), i1 true\)");
    split_at_commas(call.captures(line)?.get(1)?.as_str()).first().copied()
}

fn is_only_volatile(instruction: &Instruction) -> bool {
    matches!(instruction.opcode, "load" | "store") && !instruction.modifiers.contains("atomic")
}

fn as_call<'a>(instruction: &Instruction<'a>, calls: &mut Calls<'a>) -> Option<String> {
    let call = if instruction.opcode == "fence" {
        calls.fence(SEQ_CST)
    } else {
        let (access, arguments) = access(instruction)?;
        calls.call(access, &arguments)
    };
    let result = instruction.result.map(|name| format!("{name} = ")).unwrap_or_default();
    let place = instruction.operands.iter().find(|it| it.starts_with("!dbg ")).map(|it| format!(", {it}"));
    Some(format!("  {result}{call}{}", place.unwrap_or_default()))
}

/// What an instruction does, and its address and values.
fn access<'a>(instruction: &Instruction<'a>) -> Option<(Access<'a>, Vec<&'a str>)> {
    let (operation, orders, arguments) = match (instruction.opcode, &instruction.operands[..]) {
        ("load", &[_, address, ..]) => {
            let (address, orders) = without_orders(address);
            (Operation::Load, orders, vec![address])
        }
        ("store", &[value, address, ..]) => {
            let (address, orders) = without_orders(address);
            (Operation::Store, orders, vec![address, value])
        }
        ("atomicrmw", &[address, value, ..]) => {
            const UPDATES: [&str; 6] =
                ["fetch_add", "fetch_sub", "fetch_and", "fetch_nand", "fetch_or", "fetch_xor"];
            let ((what, address), (value, orders)) = (address.split_once(' ')?, without_orders(value));
            let named = UPDATES.into_iter().find(|name| name.strip_prefix("fetch_") == Some(what));
            (
                Operation::Update(named.or((what == "xchg").then_some("exchange"))?),
                orders,
                vec![address, value],
            )
        }
        ("cmpxchg", &[address, expected, desired, ..]) => {
            let (desired, orders) = without_orders(desired);
            (
                Operation::CompareExchange { failure_order: *orders.get(1)? },
                orders,
                vec![address, expected, desired],
            )
        }
        _ => return None,
    };
    let value_type = type_of(arguments.get(1).unwrap_or(&instruction.operands[0]), arguments[0])?;
    let bytes = size_of(value_type)?;
    let (piece, order) = match orders.first() {
        Some(&order) => (bytes.is_power_of_two().then_some(bytes)?, order),
        None => (8, if operation == Operation::Load { ACQUIRE } else { VOLATILE_RELEASE }),
    };
    Some((Access { operation, value_type, bytes, piece, order }, arguments))
}

/// An operand, and the memory orders that follow it.
fn without_orders(mut operand: &str) -> (&str, Vec<u32>) {
    let mut found = Vec::new();
    while let Some((rest, order)) =
        operand.rsplit_once(' ').and_then(|(rest, last)| Some((rest, orders::named(last)?)))
    {
        found.insert(0, order);
        operand = rest;
    }
    (operand, found)
}

/// Reads a call of inline assembly, with a register or an address for each operand, as its constraints allow.
fn inline_obstacle(line: &str) -> Option<String> {
    let (_, [template, constraints]) =
        regex!(r#" asm [a-z ]*("[^"]*"), "([^"]*)""#).captures(line)?.extract();
    let constraints: Vec<&str> = constraints.split(',').collect();
    let template = unquoted(template);
    let one_dialect = regex!(r"\$\((.*?)(\$\|.*?)?\$\)").replace_all(&template, "$1");
    let assembly =
        regex!(r"\$\$|\$(\d+)|\$\{(\d*)[^}]*\}").replace_all(&one_dialect, |operand: &regex::Captures| {
            let index =
                operand.get(1).or(operand.get(2)).and_then(|index| index.as_str().parse::<usize>().ok());
            match index.and_then(|index| constraints.get(index)) {
                Some(allowed)
                    if regex!(r"^[^{]*[*moVgXp]").is_match(allowed) || operand[0].ends_with(":a}") =>
                {
                    "(%rdi)"
                }
                Some(_) => "%rax",
                None => "$",
            }
        });
    handwritten::obstacle(&assembly)
}

fn unquoted(string: &str) -> String {
    let byte =
        |code: &regex::Captures| char::from(u8::from_str_radix(&code[1], 16).unwrap_or(b'\\')).to_string();
    regex!(r"\\([0-9A-F]{2}|\\)").replace_all(string.trim_matches('"'), byte).into_owned()
}
