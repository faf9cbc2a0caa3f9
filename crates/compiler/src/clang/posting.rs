//! Offers the runtime the `omp atomic` updates that it may post: those that are relaxed, that commute, and whose results are unused.
//!
//! # Why it is safe
//!
//! Most are one `atomicrmw`. A floating-point sum may be a loop of compare-and-swap instead, which is right whatever its first guess. As
//! with GCC, it is given the identity, so the value that it tries to store is its operand. The loop is read instruction by instruction, and is
//! left alone if it does anything else, or if anything outside it names a value or a temporary that comes from the word.

use super::syntax::{Instruction, names};
use lockclock_memory::{Operation, Operator};
use std::cell::LazyCell;
use std::collections::HashMap;

const DECLARATIONS: &str = "declare extern_weak i64 @__lockclock_post(i64, i64, i32, i64) nounwind
declare extern_weak zeroext i1 @__lockclock_merge(i64*, i64) nounwind\n";
const IF_IN_JOB: &str = "%in.job = icmp ne i64 (i64, i64, i32, i64)* @__lockclock_post, null
br i1 %in.job, label %job, label %native";

/// A module's functions that do one thing in a job and another natively. They are always inlined.
#[derive(Default)]
pub struct Helpers {
    count: usize,
    definitions: String,
}

impl Helpers {
    /// Defines one, and gives a call of it. Its parameters are `%0` and on, and `parts` are its beginning and its two ends.
    pub fn call(&mut self, returned: &str, types: &[String], arguments: &[&str], parts: [&str; 3]) -> String {
        self.count += 1;
        let (head, [entry, job, native]) = (format!("{returned} @lockclock.posting.{}", self.count), parts);
        self.definitions += &format!(
            "define internal {head}({}) alwaysinline nounwind {{\nentry:\n{entry}\n{IF_IN_JOB}\njob:\n{job}\nnative:\n{native}\n}}\n",
            types.join(", ")
        );
        format!("call {head}({})", arguments.join(", "))
    }

    pub fn finish(self) -> String {
        if self.count > 0 { self.definitions + DECLARATIONS } else { self.definitions }
    }
}

/// The operation that an instruction of this name makes on this type.
pub fn operation(name: &str, value_type: &str) -> Option<Operation> {
    let operator = match name {
        "add" => Operator::Add,
        "and" => Operator::And,
        "or" => Operator::Or,
        "xor" => Operator::Xor,
        "min" | "slt" => Operator::SignedMin,
        "max" | "sgt" => Operator::SignedMax,
        "umin" | "ult" => Operator::UnsignedMin,
        "umax" | "ugt" => Operator::UnsignedMax,
        "fadd" => Operator::FloatAdd,
        "fmul" => Operator::FloatMultiply,
        "olt" => Operator::FloatMin,
        "ogt" => Operator::FloatMax,
        _ => return None,
    };
    let index = ["i32", "float", "i64", "double"].iter().position(|&it| it == value_type)?;
    Some(Operation { operator, is_wide: index >= 2 })
}

/// Instructions that leave the bits of a typed `value` in the `i64` of this name.
pub fn bits(name: &str, value: &str, operation: Operation) -> String {
    match operation.is_wide {
        true => format!("{name} = bitcast {value} to i64\n"),
        false => format!("{name}.half = bitcast {value} to i32\n{name} = zext i32 {name}.half to i64\n"),
    }
}

/// Instructions that post a typed `operand` to the word at `%0`, and leave what was found there in `%found`.
fn post(word: &str, operand: &str, operation: Operation, expected: &str) -> String {
    bits("%operand", operand, operation)
        + &format!(
            "%address = ptrtoint {word}* %0 to i64\n\
             %found = call i64 @__lockclock_post(i64 %address, i64 %operand, i32 {}, i64 {expected})\n",
            operation.code()
        )
}

fn uses<'a>(lines: &[&'a str]) -> HashMap<&'a str, usize> {
    let mut counts = HashMap::new();
    lines.iter().flat_map(|line| names(line)).for_each(|name| *counts.entry(name).or_default() += 1);
    counts
}

/// What is to take the place of some lines of a function's body, by their indices.
pub fn find(body: &[&str], helpers: &mut Helpers) -> Vec<(usize, String)> {
    let (all_uses, mut found) = (LazyCell::new(|| uses(body)), Vec::new());
    for (at, line) in body.iter().enumerate().filter(|(_, line)| line.contains(" monotonic")) {
        match Instruction::parse(line) {
            Some(update @ Instruction { result: Some(result), opcode: "atomicrmw", modifiers: "", .. })
                if all_uses[result] == 1 =>
            {
                found.extend(as_post(update, helpers).map(|call| (at, call)));
            }
            Some(load @ Instruction { opcode: "load", modifiers: "atomic ", .. }) => {
                if let Some((distance, swap)) = sum_after(&body[at..], &all_uses) {
                    found.extend(
                        [at, at + distance]
                            .into_iter()
                            .zip(as_posting_loop(load, swap, helpers).into_iter().flatten()),
                    );
                }
            }
            _ => {}
        }
    }
    found
}

fn as_post(update: Instruction, helpers: &mut Helpers) -> Option<String> {
    let ((name, address), value) =
        (update.operands[0].split_once(' ')?, update.operands.get(1)?.strip_suffix(" monotonic")?);
    let kind = value.split(' ').next()?;
    let (operator, operand) = match name {
        "sub" => ("add", format!("sub {kind} 0, %1")),
        "fsub" => ("fadd", format!("fneg {kind} %1")),
        _ => (name, format!("bitcast {kind} %1 to {kind}")),
    };
    let operation = operation(operator, kind)?;
    let post =
        post(kind, &format!("{kind} %term"), operation, &operation.identity().cast_signed().to_string());
    let job = format!("%term = {operand}\n{post}ret {kind} undef");
    let native = format!("%old = atomicrmw {name} {kind}* %0, {kind} %1 monotonic\nret {kind} %old");
    let call = helpers.call(kind, &[format!("{kind}*"), kind.into()], &[address, value], ["", &job, &native]);
    Some(update.replaced_by(&call))
}

fn as_posting_loop(load: Instruction, swap: Instruction, helpers: &mut Helpers) -> Option<[String; 2]> {
    let word = Some(load.operands[0]).filter(|it| it.starts_with('i'))?;
    let (operation, pair) = (operation("fadd", word)?, format!("{{ {word}, i1 }}"));
    let (address, desired) = (
        load.operands.get(1)?.strip_suffix(" monotonic")?,
        swap.operands.get(2)?.strip_suffix(" monotonic monotonic")?,
    );
    let types = [format!("{word}*"), word.into(), word.into()];

    let job = format!("ret {word} -{}", operation.identity());
    let native = format!(
        "%old = load atomic {word}, {word}* %0 monotonic, align {}\nret {word} %old",
        operation.bytes()
    );
    let guess = helpers.call(word, &types[..1], &[address], ["", &job, &native]);

    let job = format!(
        "{}{}%old = {} i64 %found to {word}\n%swapped = icmp eq {word} %old, %1\n\
         %half = insertvalue {pair} undef, {word} %old, 0\n%both = insertvalue {pair} %half, i1 %swapped, 1\nret {pair} %both",
        bits("%expected", &format!("{word} %1"), operation),
        post(word, &format!("{word} %2"), operation, "%expected"),
        if operation.is_wide { "bitcast" } else { "trunc" },
    );
    let native =
        format!("%pair = cmpxchg {word}* %0, {word} %1, {word} %2 monotonic monotonic\nret {pair} %pair");
    let post =
        helpers.call(&pair, &types, &[swap.operands[0], swap.operands[1], desired], ["", &job, &native]);
    Some([load.replaced_by(&guess), swap.replaced_by(&post)])
}

/// How a value comes from the word, or what a temporary holds.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    Guess,
    Old,
    Sum,
    Outcome,
}

/// If these lines begin with an atomic load and a loop that only adds to that word: the loop's compare-and-swap, with its index.
fn sum_after<'a>(lines: &[&'a str], all_uses: &HashMap<&str, usize>) -> Option<(usize, Instruction<'a>)> {
    use Role::*;
    let mut roles = HashMap::from([(Instruction::parse(lines[0])?.result?, Guess)]);
    let (mut casts, mut swap) = (HashMap::new(), None);
    lines.get(1).filter(|it| it.starts_with("  br label "))?;
    for (at, line) in lines.iter().enumerate().skip(2).filter(|(_, line)| line.starts_with("  ")) {
        let instruction = Instruction::parse(line)?;
        let name = |index: usize| {
            names(instruction.operands.get(index)?).next().map(|it| *casts.get(it).unwrap_or(&it))
        };
        let is_float = regex!(r"(^| )(float|double) \S+$").is_match(instruction.operands[0]);
        let (target, role) =
            match (instruction.opcode, [0, 1, 2].map(|index| roles.get(name(index)?).copied())) {
                ("bitcast", [None, ..]) => {
                    casts.extend(instruction.result.zip(name(0)));
                    continue;
                }
                ("phi", [Some(Guess), ..])
                    if instruction.operands.iter().filter(|it| it.ends_with(']')).count() == 2 =>
                {
                    (instruction.result, Old)
                }
                ("bitcast" | "fpext" | "fptrunc", [Some(role), ..]) | ("load", [None, Some(role), _]) => {
                    (instruction.result, role)
                }
                ("store", [Some(role), None, _]) => (name(1), role),
                ("fadd" | "fsub", [Some(Old), None, _]) | ("fadd", [None, Some(Old), _]) if is_float => {
                    (instruction.result, Sum)
                }
                ("cmpxchg", [None, Some(Old), Some(Sum)]) if swap.replace(at).is_none() => {
                    (instruction.result, Outcome)
                }
                ("extractvalue", [Some(Outcome), ..]) => (instruction.result, Outcome),
                ("br", [Some(Outcome), ..]) => {
                    // A temporary is also named where it is allocated.
                    let (own_uses, is_defined) = (uses(&lines[..=at]), |name| {
                        lines[..at].iter().any(|it| it.starts_with(&format!("  {name} = ")))
                    });
                    roles
                        .keys()
                        .all(|it| all_uses[it] == own_uses[it] + usize::from(!is_defined(it)))
                        .then_some(())?;
                    return Some((swap?, Instruction::parse(lines[swap?])?));
                }
                _ => return None,
            };
        instruction.modifiers.is_empty().then_some(())?;
        roles.insert(target?, role);
    }
    None
}
