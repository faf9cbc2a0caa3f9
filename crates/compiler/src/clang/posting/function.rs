//! A function's unoptimised IR, with the definition and the uses of each value.

use crate::clang::syntax::{Instruction, names};
use std::collections::{HashMap, HashSet};
use std::ops::Range;

/// Its lines are known by their indices.
pub struct Function<'a> {
    pub lines: &'a [&'a str],
    /// Whether its processor multiplies and adds in one step.
    pub fuses: bool,
    instructions: Vec<Option<Instruction<'a>>>,
    /// Of values, and of labels, whose names lack the `%`.
    definitions: HashMap<&'a str, usize>,
    uses: HashMap<&'a str, Vec<usize>>,
}

/// The value of an operand that is a local one, a global or a number, without its type and flags.
pub fn value_of(operand: &str) -> &str {
    let operand = regex!(r"^(.*) to [^()]*$").captures(operand).map_or(operand, |it| it.extract::<1>().1[0]);
    regex!(r#"(?:^| )([%@]"[^"]*"|[-+\w.$%@]+)$"#)
        .captures(operand)
        .map_or(operand, |it| it.extract::<1>().1[0])
}

impl<'a> Function<'a> {
    pub fn new(lines: &'a [&'a str], fuses: bool) -> Self {
        let instructions = Vec::from_iter(lines.iter().map(|line| Instruction::parse(line)));
        let (mut definitions, mut uses) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
        for (at, (line, instruction)) in lines.iter().zip(&instructions).enumerate() {
            let result = instruction.as_ref().and_then(|it| it.result);
            definitions.extend(result.or_else(|| label_in(line)).map(|name| (name, at)));
            if line.starts_with(' ') && !is_remark(line) {
                names(line).skip(result.iter().len()).for_each(|name| uses.entry(name).or_default().push(at));
            }
        }
        Self { lines, fuses, instructions, definitions, uses }
    }

    pub fn at(&self, at: usize) -> Option<&Instruction<'a>> {
        self.instructions.get(at)?.as_ref()
    }

    /// The line that defines an operand's value, if that has one of these opcodes.
    pub fn definition(&self, operand: &str, opcodes: &[&str]) -> Option<(usize, &Instruction<'a>)> {
        let at = *self.definitions.get(value_of(operand)).filter(|_| value_of(operand).starts_with('%'))?;
        Some((at, self.at(at).filter(|it| opcodes.contains(&it.opcode))?))
    }

    /// The same, if nothing else uses the value.
    pub fn sole(&self, operand: &str, opcodes: &[&str]) -> Option<(usize, &Instruction<'a>)> {
        self.definition(operand, opcodes).filter(|_| self.users(operand).len() == 1)
    }

    pub fn users(&self, operand: &str) -> &[usize] {
        self.uses.get(value_of(operand)).map_or(&[], Vec::as_slice)
    }

    /// The first line of the block that an operand names.
    pub fn target(&self, operand: &str) -> Option<usize> {
        Some(self.definitions.get(value_of(operand).strip_prefix('%')?)? + 1)
    }

    /// The lines of the block that has this one.
    pub fn block(&self, at: usize) -> Range<usize> {
        let is_inside = |&at: &usize| self.lines[at].starts_with(' ');
        let first = (0..=at).rev().take_while(is_inside).last().unwrap_or(at);
        first..(at..self.lines.len()).take_while(is_inside).last().unwrap_or(at) + 1
    }

    /// The lines that lead to that block.
    pub fn entries(&self, at: usize) -> Vec<usize> {
        let label = self.block(at).start.checked_sub(1).and_then(|at| label_in(self.lines[at]));
        let users = label.map_or(&[][..], |label| self.users(&format!("%{label}")));
        users.iter().copied().filter(|&user| self.at(user).is_none_or(|it| it.opcode != "phi")).collect()
    }

    /// Whether an address lies in one of the function's own variables, however it is reached.
    pub fn is_in_frame(&self, address: &str) -> bool {
        let (mut ahead, mut seen) = (vec![address], HashSet::new());
        while let Some(address) = ahead.pop() {
            match self.definition(address, &["alloca", "bitcast", "getelementptr", "phi"]) {
                None => return false,
                Some((at, it)) if it.opcode == "alloca" || !seen.insert(at) => {}
                Some((at, it)) if it.opcode == "phi" => {
                    let arms = regex!(r"\[ (.+?), %\S+ \]").captures_iter(self.lines[at]);
                    ahead.extend(arms.map(|it| it.extract::<1>().1[0]));
                }
                Some((_, it)) => ahead.push(it.operands[usize::from(it.opcode == "getelementptr")]),
            }
        }
        true
    }

    /// Whether two addresses are those of different fields of one struct.
    pub fn are_fields(&self, one: &str, other: &str) -> bool {
        let [one, other] = [one, other].map(|address| self.place(address));
        let field = regex!(r#"^(.*i32 0"?, "?i32 )\d+("\]|\))$"#);
        one != other && field.captures(&one).zip(field.captures(&other)).is_some_and(|(a, b)| a[1] == b[1])
    }

    /// A text that two addresses of one block have in common only if they are equal.
    pub fn place(&self, address: &str) -> String {
        match self.definition(address, &["bitcast", "getelementptr"]) {
            Some((_, cast)) if cast.opcode == "bitcast" => self.place(cast.operands[0]),
            Some((_, element)) => {
                let indices = element.operands[2..].iter().filter(|it| !it.starts_with('!'));
                format!(
                    "{} ({}) {:?}",
                    element.operands[0],
                    self.place(element.operands[1]),
                    Vec::from_iter(indices)
                )
            }
            None => value_of(address).into(),
        }
    }
}

fn label_in(line: &str) -> Option<&str> {
    Some(regex!(r#"^([-\w.$]+|"[^"]*"):"#).captures(line)?.get(1)?.as_str())
}

/// Whether a line only tells the debugger or the optimiser something.
pub fn is_remark(line: &str) -> bool {
    regex!(r"^ *(call void @llvm\.(lifetime|dbg|experimental\.noalias)\.|#dbg_|uselistorder )").is_match(line)
}

/// Whether it neither touches memory nor leaves its block.
pub fn is_pure(instruction: &Instruction) -> bool {
    const OPCODES: &str = "add sub mul udiv sdiv urem srem shl lshr ashr and or xor fadd fsub fmul fdiv fneg trunc zext sext \
                           fptrunc fpext fptoui fptosi uitofp sitofp ptrtoint inttoptr bitcast getelementptr icmp fcmp phi select";
    OPCODES.split_whitespace().any(|opcode| opcode == instruction.opcode)
        || instruction.opcode == "call"
            && regex!(r"@llvm\.(fmuladd|fabs)\.").is_match(instruction.operands[0])
}
