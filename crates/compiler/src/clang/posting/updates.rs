//! How a value that is stored follows from the word's old one.
//!
//! Each value on the way has no other use. So nothing else depends on the old one, and that includes the operand.

use super::function::{Function, value_of};
use crate::clang::syntax::{Instruction, size_of, split_at_commas};
use lockclock_memory::Operation::{self, *};

/// Through how many variables a value is followed.
const DEPTH: usize = 3;

/// An update, but for its word.
pub struct Update<'a> {
    /// The line at which its operands are known.
    pub at: usize,
    pub operation: Operation,
    pub operand_type: &'a str,
    /// One, or two factors.
    pub operands: Vec<&'a str>,
    pub is_associative: bool,
    /// The values that stand for the old one.
    pub olds: Vec<&'a str>,
}

/// An instruction's flags, and the type and the value of its first operand.
fn first_operand<'a>(instruction: &Instruction<'a>) -> Option<[&'a str; 3]> {
    let parts = regex!(r"^((?:[a-z]+ )*?)(i\d+|float|double) (.*)$").captures(instruction.operands[0])?;
    Some(parts.extract().1)
}

pub fn operation_named(opcode: &str) -> Option<Operation> {
    let all = [
        ("add", Add),
        ("sub", Subtract),
        ("mul", Multiply),
        ("and", And),
        ("or", Or),
        ("xor", Xor),
        ("min", Min),
        ("max", Max),
        ("umin", UnsignedMin),
        ("umax", UnsignedMax),
        ("fadd", FloatAdd),
        ("fsub", FloatSubtract),
        ("fmul", FloatMultiply),
    ];
    all.into_iter().find(|it| it.0 == opcode).map(|it| it.1)
}

impl<'a> Function<'a> {
    /// What a value is a copy of, by casts of its bits and by the temporaries of its block.
    fn original(&self, operand: &'a str) -> &'a str {
        let earlier = match self.sole(operand, &["bitcast", "load"]) {
            Some((_, cast)) if cast.opcode == "bitcast" => Some(cast.operands[0]),
            Some((at, load)) => self.stored_for(at, load.operands[1]),
            None => None,
        };
        earlier.map_or(value_of(operand), |earlier| self.original(earlier))
    }

    /// What the load at that line finds, if its variable has no other use than one store before it.
    fn stored_for(&self, load: usize, address: &str) -> Option<&'a str> {
        let variable = self.place(address);
        self.definition(&variable, &["alloca"])?;
        let accesses = |&user: &usize| match self.at(user) {
            Some(Instruction { opcode: "bitcast", result: Some(cast), .. }) => self.users(cast).to_vec(),
            _ => vec![user],
        };
        let mut accesses = Vec::from_iter(self.users(&variable).iter().flat_map(accesses));
        accesses.sort_unstable();
        let &[at, last] = &accesses[..] else { return None };
        let store =
            self.at(at).filter(|it| it.opcode == "store" && self.place(it.operands[1]) == variable)?;
        let bytes = |operand: &str| size_of(operand.split(' ').next()?);
        (last == load
            && self.block(load).contains(&at)
            && bytes(store.operands[0]) == bytes(self.at(load)?.operands[0]))
        .then_some(store.operands[0])
    }

    /// The update that gives `stored`, if that is one arithmetic operation on a value that `is_old` accepts.
    pub fn arithmetic(&self, stored: &'a str, is_old: impl Fn(&str) -> bool) -> Option<Update<'a>> {
        const OPCODES: [&str; 10] = ["add", "sub", "mul", "and", "or", "xor", "fadd", "fsub", "fmul", "call"];
        let stored = self.original(stored);
        let narrowing = self.sole(stored, &["trunc", "fptrunc"]).map(|it| it.1);
        let (at, instruction) = self.sole(narrowing.map_or(stored, |it| it.operands[0]), &OPCODES)?;
        let old_in = |operand: &'a str| {
            let widening = self.sole(operand, &["sext", "zext", "fpext"]).map(|it| it.1.operands[0]);
            (widening.is_some() == narrowing.is_some()).then_some(())?;
            Some(self.original(widening.unwrap_or(operand))).filter(|old| is_old(old))
        };
        let (flags, operand_type, operation, operands, old) = if instruction.opcode == "call" {
            let call = regex!(r"^([a-z ]*)(float|double) @llvm\.fmuladd\.\w+\((.*)\)");
            let [flags, kind, arguments] = call.captures(instruction.operands[0])?.extract().1;
            let &[one, other, addend] = &split_at_commas(arguments)[..] else { return None };
            (flags, kind, FusedAdd, vec![value_of(one), value_of(other)], old_in(addend)?)
        } else {
            let ([flags, kind, left], right) = (first_operand(instruction)?, instruction.operands[1]);
            let operation = operation_named(instruction.opcode)?;
            let (old, operand) = match old_in(left) {
                Some(old) => (old, right),
                None => (old_in(right).filter(|_| !matches!(operation, Subtract | FloatSubtract))?, left),
            };
            (flags, kind, operation, vec![operand], old)
        };
        let operation = match operation {
            _ if narrowing.is_none() || !operation.is_floating() => operation,
            FloatAdd => WideAdd,
            FloatSubtract => WideSubtract,
            _ => return None,
        };
        let is_associative = flags.contains("reassoc") || flags.contains("fast");
        let mut update = Update { at, operation, operand_type, operands, is_associative, olds: vec![old] };
        let is_sum = matches!(operation, FloatAdd | FloatSubtract | WideAdd | WideSubtract);
        // The back end then fuses a product that the optimiser has left beside the sum, if nothing else uses it.
        if is_sum && self.fuses && (flags.contains("contract") || flags.contains("fast")) {
            match self.sole(update.operands[0], &["fmul"]) {
                _ if !is_associative => (!self.may_be_product(update.operands[0], DEPTH)).then_some(())?,
                Some((_, product)) if narrowing.is_none() => {
                    update.operation = if operation == FloatAdd { FusedAdd } else { FusedSubtract };
                    update.operands = vec![first_operand(product)?[2], product.operands[1]];
                }
                _ => {}
            }
        }
        Some(update)
    }

    /// Whether the optimiser may find that a value is a product.
    fn may_be_product(&self, operand: &str, depth: usize) -> bool {
        const OTHERS: [&str; 6] = ["fadd", "fsub", "sitofp", "uitofp", "fpext", "fptrunc"];
        let Some((_, load)) = self.definition(operand, &["load"]).filter(|_| depth > 0) else {
            return value_of(operand).starts_with('%') && self.definition(operand, &OTHERS).is_none();
        };
        let stores_product = |&user: &usize| {
            self.at(user)
                .is_some_and(|it| it.opcode == "store" && self.may_be_product(it.operands[0], depth - 1))
        };
        match self.definition(load.operands[1], &["alloca"]) {
            Some(_) => self.users(load.operands[1]).iter().any(stores_product),
            None => self.is_in_frame(load.operands[1]),
        }
    }

    /// Where a value has been loaded from, if nothing else uses it.
    pub fn source(&self, operand: &str) -> Option<String> {
        self.sole(operand, &["load"])
            .filter(|it| it.1.modifiers.is_empty())
            .map(|it| self.place(it.1.operands[1]))
    }

    /// The branch that alone leads to the block of this line, if the block only loads, and perhaps makes that `store`.
    fn branch_to(&self, at: usize, store: usize) -> Option<(usize, &Instruction<'a>)> {
        let is_idle = |at| at == store || self.at(at).is_some_and(|it| matches!(it.opcode, "load" | "br"));
        let &[branch] = &self.entries(at)[..] else { return None };
        let instruction =
            self.at(branch).filter(|it| it.opcode == "br" && it.operands[0].starts_with("i1 "))?;
        self.block(at).all(is_idle).then_some((branch, instruction))
    }

    /// The update that the `store` at this line makes, if that keeps the greater or the lesser of its word and another variable.
    pub fn extreme(&self, store: usize) -> Option<Update<'a>> {
        let (stored, word) = (self.at(store)?.operands[0], self.place(self.at(store)?.operands[1]));
        let mut olds = Vec::new();
        // In C++ it is the address that is chosen.
        let late_load = self.sole(stored, &["load"]).map(|it| it.1.operands[1]);
        let (branch, if_true, if_false) = match self.sole(late_load.unwrap_or(stored), &["phi"]) {
            Some((at, _)) => {
                let arms = regex!(r"\[ (.+?), (%\S+) \]").captures_iter(self.lines[at]);
                let arm = |[value, block]: [&'a str; 2]| {
                    let place = if late_load.is_some() { self.place(value) } else { self.source(value)? };
                    olds.extend((late_load.is_none() && place == word).then_some(value));
                    let (branch, instruction) = self.branch_to(self.target(block)?, usize::MAX)?;
                    Some((value_of(instruction.operands[1]) == block, branch, place))
                };
                let mut arms = Option::<Vec<_>>::from_iter(arms.map(|it| it.extract().1).map(arm))?;
                arms.sort();
                let [(false, other, if_false), (true, branch, if_true)] = <[_; 2]>::try_from(arms).ok()?
                else {
                    return None;
                };
                olds.extend(late_load.map(|_| value_of(stored)));
                (other == branch && self.block(at).contains(&store)).then_some(())?;
                (branch, if_true, if_false)
            }
            None => {
                let (branch, instruction) = self.branch_to(store, store)?;
                let sequel = self.at(self.block(store).end - 1)?.operands[0];
                let is_if = self.target(instruction.operands[1])? == self.block(store).start
                    && value_of(instruction.operands[2]) == value_of(sequel)
                    && self.at(self.target(sequel)?)?.opcode != "phi";
                is_if.then_some((branch, self.source(stored)?, word.clone()))?
            }
        };

        let (at, comparison) = self.sole(self.at(branch)?.operands[0], &["icmp", "fcmp"])?;
        let ([flags, operand_type, left], right) = (first_operand(comparison)?, comparison.operands[1]);
        let is_swapped = self.source(left)? != word;
        let (old, operand) = if is_swapped { (right, left) } else { (left, right) };
        let (other, keeps_old) = (self.source(operand)?, if_true == word);
        let is_choice = self.source(old)? == word && other != word && [&if_true, &if_false].contains(&&other);
        (is_choice && (keeps_old || if_false == word)).then_some(())?;
        let (_, [kind, order, strictness]) = regex!(r"\b([suo])([lg])([te]) $").captures(flags)?.extract();
        let is_greatest = ((order == "g") != is_swapped) == keeps_old;
        let [least, greatest] = match (comparison.opcode, kind, strictness) {
            ("icmp", "s", _) => [Min, Max],
            ("icmp", "u", _) => [UnsignedMin, UnsignedMax],
            ("fcmp", "o", "t") if keeps_old => [FloatMin, FloatMax],
            ("fcmp", "o", "t") => [FloatMinOrOld, FloatMaxOrOld],
            _ => return None,
        };
        olds.insert(0, old);
        let operation = if is_greatest { greatest } else { least };
        Some(Update { at, operation, operand_type, operands: vec![operand], is_associative: false, olds })
    }
}
