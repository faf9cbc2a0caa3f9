//! A listing as a graph of instructions, in which the uses of a register can be followed.

use super::rtl::{Effects, Expression, Register};
use crate::gcc::dumps;
use crate::gcc::escapes::Escapes;
use crate::gcc::parts::Parts;
use std::cell::OnceCell;
use std::collections::{HashMap, HashSet};

/// The registers that a call keeps, and so hands to the code that catches an exception.
const KEPT: [&str; 6] = ["bx", "bp", "r12", "r13", "r14", "r15"];

/// Instructions and all else are known by the numbers of their parts of the listing.
pub struct Code<'a> {
    parts: &'a [&'a str],
    patterns: Vec<OnceCell<Option<Expression<'a>>>>,
    labels: HashMap<&'a str, usize>,
    /// By their first parts.
    functions: Vec<(usize, Function<'a>)>,
    escapes: Escapes<'a>,
    /// The symbols that stand for others.
    aliases: Vec<&'a str>,
}

#[derive(Default)]
struct Function<'a> {
    name: &'a str,
    statements: &'a str,
    labels: Vec<&'a str>,
    /// Those at which exceptions are caught.
    pads: Vec<&'a str>,
    has_frame_pointer: bool,
}

/// Where an instruction leads.
pub enum Flow {
    On,
    Call,
    /// One that is the function's last act.
    TailCall,
    Jump(usize),
    Branch(usize),
    Return,
    /// To any label.
    Unknown,
}

impl<'a> Code<'a> {
    /// `statements` is the dump of the optimised functions.
    pub fn new(parts: &'a [&'a str], statements: &'a str) -> Self {
        let bodies = HashMap::<_, _>::from_iter(dumps::functions(statements));
        let (mut labels, mut functions) = (HashMap::new(), vec![(0, Function::default())]);
        for (at, &part) in parts.iter().enumerate() {
            let name = part.strip_prefix("\t.type\t").and_then(|it| it.strip_suffix(", @function\n"));
            if let Some(name) = name.filter(|name| !regex!(r"\.cold(\.\d+)?$").is_match(name)) {
                let statements = bodies.get(name).copied().unwrap_or_default();
                functions.push((at, Function { name, statements, ..Function::default() }));
            }
            let (_, function) = functions.last_mut().expect("there is a first");
            if let Some(label) = part.strip_suffix(":\n").filter(|it| regex!(r"^\.L\d+$").is_match(it)) {
                labels.insert(label, at);
                function.labels.push(label);
            } else if part.starts_with("\t.uleb128 .L") {
                function.pads.extend(regex!(r"\.L\d+").find(part).map(|it| it.as_str()));
            }
            function.has_frame_pointer |= part.starts_with("#(insn/f") && part.contains("\tmovq\t%rsp, %rbp");
        }
        let patterns = parts.iter().map(|_| OnceCell::new()).collect();
        let alias =
            |part: &&'a str| Some(regex!(r"^\t\.(?:set|weakref)\t([^,]+),").captures(part)?.get(1)?.as_str());
        let aliases = parts.iter().filter_map(alias).collect();
        Self { parts, patterns, labels, functions, escapes: Escapes::new(statements), aliases }
    }

    /// Whether the base of an address may have a symbol that stands for another.
    pub fn may_be_alias(&self, base: &str) -> bool {
        self.aliases.iter().any(|it| base.contains(it))
    }

    fn function(&self, at: usize) -> &Function<'a> {
        &self.functions[self.functions.partition_point(|function| function.0 <= at) - 1].1
    }

    pub fn part(&self, at: usize) -> &'a str {
        self.parts[at]
    }

    /// `None` if it is no instruction of the compiler's, or is not understood.
    pub fn pattern(&self, at: usize) -> Option<&Expression<'a>> {
        let part = self.parts[at];
        self.patterns[at]
            .get_or_init(|| Expression::pattern(part).filter(|_| part.starts_with("#(")))
            .as_ref()
    }

    pub fn effects(&self, at: usize) -> Option<Effects<'_, 'a>> {
        self.pattern(at).map(Effects::of)
    }

    /// Its assembly, if that is one line.
    pub fn text(&self, at: usize) -> Option<&'a str> {
        let mut lines = self.parts[at].lines().filter(|line| !line.starts_with('#'));
        let (Some(line), None) = (lines.next(), lines.next()) else { return None };
        line.split("\t#").next()
    }

    /// Its one operand in memory, if `lea` can give that one's address.
    pub fn memory_operand(&self, at: usize) -> Option<&'a str> {
        let Parts { mnemonic, memory, .. } = Parts::of(self.text(at)?)?;
        (!mnemonic.starts_with("movabs") && !regex!(r"%[xyz]mm|:|@|\*").is_match(memory)).then_some(memory)
    }

    /// The first code at or after a part, unless its function ends first.
    pub fn first_from(&self, at: usize) -> Option<usize> {
        let is_end =
            |at: &usize| self.parts[*at].starts_with("\t.size\t") || self.parts[*at] == "\t.cfi_endproc\n";
        let is_code = |at: &usize| regex!(r"^(#\(|#APP|\t[a-z])").is_match(self.parts[*at]);
        (at..self.parts.len()).take_while(|at| !is_end(at)).find(is_code)
    }

    pub fn next(&self, at: usize) -> Option<usize> {
        self.first_from(at + 1)
    }

    /// The parts between an instruction and the code before it.
    fn gap_before(&self, at: usize) -> &'a [&'a str] {
        let start =
            self.parts[..at].iter().rposition(|part| part.starts_with('#')).map_or(0, |before| before + 1);
        &self.parts[start..at]
    }

    /// The directives there that say how the frame has changed.
    pub fn unwinding_before(&self, at: usize) -> impl Iterator<Item = &'a str> {
        let is_change = |it: &&str| regex!(r"^\t\.cfi_(def_cfa|adjust_cfa|restore )").is_match(it);
        let follows_move =
            self.previous(at).and_then(|it| self.effects(it)).is_some_and(|it| it.moves_stack());
        self.gap_before(at).iter().map(|it| it.trim_end()).filter(is_change).filter(move |_| follows_move)
    }

    /// Up to so many instructions that have always run just before this one, in their order.
    pub fn past(&self, at: usize, most: usize) -> Vec<usize> {
        let mut past =
            Vec::from_iter(std::iter::successors(self.previous(at), |&at| self.previous(at)).take(most));
        past.reverse();
        past
    }

    fn previous(&self, at: usize) -> Option<usize> {
        let gap = self.gap_before(at);
        let is_inert = |part: &&str| regex!(r"^(\t\.(loc|p2align|cfi_[dor])|\.L[A-Z]+\d+:)").is_match(part);
        let before = (at - gap.len()).checked_sub(1).filter(|_| gap.iter().all(is_inert))?;
        (matches!(self.flow(before), Flow::On) && self.effects(before).is_some_and(|it| !it.is_strange))
            .then_some(before)
    }

    fn target(&self, label: &str) -> Option<usize> {
        self.first_from(*self.labels.get(label)?)
    }

    pub fn flow(&self, at: usize) -> Flow {
        let (part, text) = (self.parts[at], self.text(at).unwrap_or_default());
        let target = regex!(r"^\tj\w+\t(\.L\d+)$").captures(text).and_then(|it| self.target(&it[1]));
        match target {
            _ if text == "\tvzeroupper" || part.starts_with("#(insn") => Flow::On,
            _ if part.starts_with("#(call_insn/j") => Flow::TailCall,
            _ if part.starts_with("#(call_insn") => Flow::Call,
            Some(target) if text.starts_with("\tjmp") => Flow::Jump(target),
            Some(target) => Flow::Branch(target),
            None if regex!(r"\((simple_)?return\)").is_match(part) => Flow::Return,
            None => Flow::Unknown,
        }
    }

    /// Whether nothing reads the value that a register has before this instruction.
    pub fn is_dead(&self, register: Register, from: usize) -> bool {
        let function = self.function(from);
        let targets = |labels: &[&str]| Vec::from_iter(labels.iter().filter_map(|label| self.target(label)));
        let (mut ahead, mut seen) = (vec![from], HashSet::new());
        while let Some(at) = ahead.pop() {
            if !seen.insert(at) {
                continue;
            }
            let Some(effects) = self.effects(at) else { return false };
            let flow = self.flow(at);
            let is_call = matches!(flow, Flow::Call | Flow::TailCall);
            if effects.reads(register) || is_call && self.is_argument(register, at) {
                return false;
            }
            match flow {
                _ if effects.ends(register) => {}
                Flow::On => ahead.extend(self.next(at)),
                // A callee of the same file may be known to leave any register alone.
                Flow::Call => {
                    ahead.extend(self.next(at));
                    ahead.extend(if KEPT.contains(&register.name) {
                        targets(&function.pads)
                    } else {
                        vec![]
                    });
                }
                Flow::TailCall => {}
                Flow::Jump(target) => ahead.push(target),
                Flow::Branch(target) => ahead.extend(self.next(at).into_iter().chain([target])),
                Flow::Return if function.results().contains(&register.name) => return false,
                Flow::Return => {}
                Flow::Unknown => ahead.extend(targets(&function.labels).into_iter().chain(self.next(at))),
            }
        }
        true
    }

    /// A call's arguments are listed after its pattern.
    fn is_argument(&self, register: Register, call: usize) -> bool {
        let mut uses = self.parts[call].match_indices("(use (").map(|(at, _)| &self.parts[call][at..]);
        uses.any(|text| Expression::pattern(text).is_none_or(|argument| argument.uses(register)))
    }

    /// The dump of its function.
    pub fn statements(&self, at: usize) -> &'a str {
        self.function(at).statements
    }

    pub fn is_fortran(&self, at: usize) -> bool {
        self.function(at).statements.contains("(kind=")
    }

    /// Whether a `mem` lies in its function's frame.
    pub fn is_in_frame(&self, memory: &Expression, at: usize) -> bool {
        let is_base =
            |it: Register| it.name == "sp" || it.name == "bp" && self.function(at).has_frame_pointer;
        memory.all().into_iter().filter_map(Expression::register).any(is_base)
    }

    /// Whether it does, and no other thread can reach it.
    pub fn is_private(&self, memory: &Expression, at: usize) -> bool {
        let is_own =
            |name: &str| name == "%sfp" || self.escapes.is_always_private(self.function(at).name, name);
        let is_popped = memory.operands[0].is("post_inc");
        self.is_in_frame(memory, at) && (is_popped || memory.name().is_some_and(is_own))
    }

    /// Whether a `mem` is one of the variables that a region is given, and that it can change in no way.
    pub fn is_fixed_for_region(&self, memory: &Expression, at: usize) -> bool {
        let field =
            memory.name().and_then(|it| regex!(r"^\*?\.omp_data_i\w*\(D\)(?:\.|->)([\w.]+)$").captures(it));
        let (Some(field), statements) = (field, self.function(at).statements) else { return false };
        let is_load = |line: &str| {
            regex!(r"^\s*(# DEBUG |[\w.]+ = \*?\.omp_data_i\w*\(D\)(\.|->)[\w.]+;$)").is_match(line)
        };
        let is_other_field = |line: &str| {
            let names = regex!(r"\.omp_data_i\w*\(D\)(?:(?:\.|->)([\w.]+))?").captures_iter(line);
            names.map(|it| it.get(1)).all(|name| name.is_some_and(|name| *name.as_str() != field[1]))
        };
        !statements.is_empty() && statements.lines().all(|line| is_load(line) || is_other_field(line))
    }
}

impl Function<'_> {
    /// The registers in which it may give its result.
    fn results(&self) -> &'static [&'static str] {
        let head = self.statements.split_once("\n{\n").and_then(|it| it.0.lines().next_back());
        match head.unwrap_or_default() {
            head if regex!(r"^void [\w.]").is_match(head) => &[],
            head if regex!(r"^((long |short |unsigned )*int|integer\(kind=[48]\)|void \*) ")
                .is_match(head) =>
            {
                &["ax"]
            }
            head if regex!(r"^(float|double|real\(kind=[48]\)) [\w.]").is_match(head) => &["xmm0"],
            _ => &["ax", "dx", "xmm0", "xmm1"],
        }
    }
}
