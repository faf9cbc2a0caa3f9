//! Reads the code with which GCC merges a reduction of several variables: plain instructions, between two calls that take and give up a lock.
//!
//! # Why it is safe
//!
//! The instructions are followed symbolically, four bytes at a time, and any that is not known here ends the attempt. It succeeds only if
//! they do nothing but replace some distinct words by an operator's result for that word and a value of the thread's own, and take down the
//! frame. The same updates are then offered to the runtime, which takes all or none. If it takes none, the instructions run as they are.

use lockclock_memory::{Operation, Operator};
use std::collections::HashMap;
use std::rc::Rc;

/// The runtime's function. It takes a table of address, operand and code, and the number of its rows, and tells whether it has posted them.
pub const MERGE_SYMBOL: &str = "__lockclock_merge";
const CELL: i64 = 4;
const KEPT_BY_CALLS: [&str; 6] = ["bx", "bp", "12", "13", "14", "15"];

/// An address: instructions that put its base in `%rax`, given the stack pointer in `%rdx`, and an offset from that.
#[derive(Clone, PartialEq)]
struct Place {
    base: String,
    offset: i64,
}

/// What four bytes of a register hold. A half is 0 or 1.
#[derive(Clone, Default, PartialEq)]
enum Cell {
    #[default]
    Unknown,
    Register(&'static str, usize),
    Memory(Place),
    Result(Rc<Combination>, usize),
}

#[derive(PartialEq)]
struct Combination {
    operation: Operation,
    /// `min` and `max` give the second if either is NaN.
    operands: [Vec<Cell>; 2],
}

#[derive(Default)]
pub struct Merge<'a> {
    registers: HashMap<&'a str, Vec<Cell>>,
    /// What the flags have compared, the second with the first.
    compared: Option<[Vec<Cell>; 2]>,
    /// Each word that is stored to, what is done to it, and instructions that put the operand in `%rax`.
    updates: Vec<(Place, Operation, String)>,
    /// The instructions that take down the frame, or count in a register.
    pub leaving: String,
}

/// The name that all sizes of a register share.
fn register(operand: &str) -> Option<&str> {
    let found = regex!(r"^%(?:[er]([a-z]{2})|r(\d+)d?|[xy](mm\d+))$").captures(operand)?;
    found.iter().skip(1).flatten().next().map(|name| name.as_str())
}

/// How many cells an operand has, if it is a vector register.
fn width(operand: &str) -> Option<usize> {
    [("%xmm", 4), ("%ymm", 8)].into_iter().find(|(kind, _)| operand.starts_with(kind)).map(|(_, cells)| cells)
}

impl Place {
    fn after(&self, cells: usize) -> Self {
        Self { base: self.base.clone(), offset: self.offset + CELL * cells as i64 }
    }

    fn is_in_frame(&self) -> bool {
        self.base == "movq %rdx, %rax" || self.base == "movq %rbp, %rax" && self.offset < 0
    }
}

/// Instructions that put these cells in `%rax`, if they are a value that was there at the start.
fn fetch(cells: &[Cell]) -> Option<String> {
    match cells {
        [Cell::Register(name, 0)] => Some(format!("movq %r{name}, %rax")),
        [Cell::Register(name, 0), Cell::Register(same, 1)] if name == same => fetch(&cells[..1]),
        [Cell::Memory(at)] => Some(format!("{}; movl {}(%rax), %eax", at.base, at.offset)),
        [Cell::Memory(at), Cell::Memory(next)] if at.after(1) == *next => {
            Some(format!("{}; movq {}(%rax), %rax", at.base, at.offset))
        }
        _ => None,
    }
}

fn combine(operator: Operator, operands: [&[Cell]; 2]) -> Vec<Cell> {
    let (operation, cells) = (Operation { operator, is_wide: operands[0].len() == 2 }, operands[0].len());
    let combination = Rc::new(Combination { operation, operands: operands.map(Vec::from) });
    (0..cells).map(|half| Cell::Result(combination.clone(), half)).collect()
}

impl<'a> Merge<'a> {
    /// Follows these instructions, each a mnemonic and its operands.
    pub fn of(instructions: impl Iterator<Item = (&'a str, &'a str)>) -> Option<Self> {
        let mut merge = Self::default();
        for name in KEPT_BY_CALLS {
            merge.registers.insert(name, vec![Cell::Register(name, 0), Cell::Register(name, 1)]);
        }
        for (mnemonic, operands) in instructions {
            merge.follow(mnemonic, operands)?;
        }
        (!merge.updates.is_empty()).then_some(merge)
    }

    /// The size of the table, a multiple of 16, and instructions that fill it at the top of the stack, and then call the runtime.
    pub fn call(&self) -> (usize, String) {
        let mut code = String::new();
        for ((place, operation, operand), at) in self.updates.iter().zip((0..).step_by(24)) {
            code += &format!("\t{}; addq ${}, %rax; movq %rax, {at}(%rsp)\n", place.base, place.offset);
            code += &format!(
                "\t{operand}; movq %rax, {}(%rsp); movq ${}, {}(%rsp)\n",
                at + 8,
                operation.code(),
                at + 16
            );
        }
        let rows = self.updates.len();
        code += &format!("\tmovq %rsp, %rdi; movl ${rows}, %esi; call *{MERGE_SYMBOL}@GOTPCREL(%rip)\n");
        ((24 * rows).next_multiple_of(16), code)
    }

    fn follow(&mut self, mnemonic: &'a str, all: &'a str) -> Option<()> {
        let operands = Vec::from_iter(all.split(", "));
        let (&source, &target) = (operands.first()?, operands.last()?);
        if matches!((mnemonic, target), ("popq" | "leave" | "vzeroupper", _) | ("addq" | "leaq", "%rsp")) {
            return self.leave(mnemonic, all);
        }
        if regex!(r"^(add|sub)[lq]$").is_match(mnemonic)
            && source.starts_with('$')
            && register(target).is_some()
        {
            return self.leave(mnemonic, all);
        }
        // A form with three operands leaves its target out of the result.
        let other = if operands.len() == 3 { operands[1] } else { target };
        let (name, vector) = (mnemonic.trim_start_matches('v'), width(target).or(width(source)));
        let value = match (name, operands.len()) {
            ("movl" | "movd", 2) => self.read(source, 1)?,
            ("movq", 2) => self.read(source, 2)?,
            ("movss", 2) if width(source).and(width(target)).is_none() => self.read(source, 1)?,
            ("movsd" | "movlps" | "movlpd", 2) if width(source).and(width(target)).is_none() => {
                self.read(source, 2)?
            }
            ("movaps" | "movapd" | "movups" | "movupd" | "movdqa" | "movdqu", 2) => {
                self.read(source, vector?)?
            }
            ("movhps" | "movhpd", 2) if width(target).is_none() => self.read(source, 4)?.split_off(2),
            ("movhps" | "movhpd" | "movlhps" | "unpcklpd" | "punpcklqdq", _) if vector == Some(4) => {
                [self.read(other, 2)?, self.read(source, 2)?].concat()
            }
            ("unpcklps" | "punpckldq", _) if vector == Some(4) => {
                self.read(other, 2)?.into_iter().zip(self.read(source, 2)?).flat_map(<[_; 2]>::from).collect()
            }
            ("cmpl" | "cmpq", 2) => {
                let cells = if name == "cmpl" { 1 } else { 2 };
                self.compared = Some([self.read(source, cells)?, self.read(target, cells)?]);
                return Some(());
            }
            (_, 2) if name.starts_with("cmov") => self.choose(name, source, target)?,
            _ => self.compute(name, source, other, vector)?,
        };
        self.write(target, value)
    }

    fn leave(&mut self, mnemonic: &str, operands: &str) -> Option<()> {
        let is_known = regex!(r"^(|%r\w+|\$\d+, %\w+|-\d+\(%rbp\), %rsp)$").is_match(operands);
        self.leaving += &format!("\t{mnemonic} {operands}\n");
        self.compared = None;
        self.registers.remove(operands.rsplit(", ").next().and_then(register).unwrap_or("bp"));
        self.registers.values_mut().for_each(|cells| cells.truncate(4));
        is_known.then_some(())
    }

    fn compute(&mut self, name: &str, source: &str, other: &str, vector: Option<usize>) -> Option<Vec<Cell>> {
        let (operator, form) = [
            ("padd", Operator::Add),
            ("add", if vector.is_some() { Operator::FloatAdd } else { Operator::Add }),
            ("pmins", Operator::SignedMin),
            ("pmaxs", Operator::SignedMax),
            ("pminu", Operator::UnsignedMin),
            ("pmaxu", Operator::UnsignedMax),
            ("and", Operator::And),
            ("or", Operator::Or),
            ("xor", Operator::Xor),
            ("mul", Operator::FloatMultiply),
            ("min", Operator::FloatMin),
            ("max", Operator::FloatMax),
        ]
        .into_iter()
        .find_map(|(start, operator)| Some((operator, name.strip_prefix(start)?)))?;
        let (cells, each) = match (operator >= Operator::FloatAdd, vector, form) {
            (false, None, "l") | (true, Some(_), "ss") => (1, 1),
            (false, None, "q") | (true, Some(_), "sd") => (2, 2),
            (false, Some(all), "d") | (true, Some(all), "ps") => (all, 1),
            (false, Some(all), "q") | (true, Some(all), "pd") => (all, 2),
            _ => return None,
        };
        self.compared.take_if(|_| vector.is_none());
        let (first, second) = (self.read(other, cells)?, self.read(source, cells)?);
        Some(
            first
                .chunks(each)
                .zip(second.chunks(each))
                .flat_map(|(x, y)| combine(operator, [x, y]))
                .collect(),
        )
    }

    fn choose(&self, name: &str, source: &str, target: &str) -> Option<Vec<Cell>> {
        let [right, left] = self.compared.as_ref()?;
        (target.starts_with("%e") || target.ends_with('d')).eq(&(left.len() == 1)).then_some(())?;
        let (taken, kept) = (self.read(source, left.len())?, self.read(target, left.len())?);
        let takes_left = [(left, right), (right, left)].iter().position(|&it| it == (&taken, &kept))? == 0;
        let operator = match (name.strip_prefix("cmov")?, takes_left) {
            ("l" | "le", true) | ("g" | "ge", false) => Operator::SignedMin,
            ("l" | "le" | "g" | "ge", _) => Operator::SignedMax,
            ("b" | "be", true) | ("a" | "nb", false) => Operator::UnsignedMin,
            ("b" | "be" | "a" | "nb", _) => Operator::UnsignedMax,
            _ => return None,
        };
        Some(combine(operator, [left, right]))
    }

    fn place(&self, operand: &str) -> Option<Place> {
        if let Some(found) =
            regex!(r"^(?:(\d+)\+)?([A-Za-z_.][\w.]*(?:@GOTPCREL)?)(?:\+(\d+))?\(%rip\)$").captures(operand)
        {
            let offset = found.get(1).or(found.get(3)).map_or(Some(0), |it| it.as_str().parse().ok())?;
            return Some(Place { base: format!("leaq {}(%rip), %rax", &found[2]), offset });
        }
        let (_, [offset, base]) = regex!(r"^(-?\d*)\((%r\w+)\)$").captures(operand)?.extract();
        let base = match base {
            "%rsp" if regex!("pop|leave|%rsp").is_match(&self.leaving) => return None,
            "%rsp" => "movq %rdx, %rax".into(),
            _ => fetch(&self.read(base, 2)?)?,
        };
        Some(Place { base, offset: if offset.is_empty() { 0 } else { offset.parse().ok()? } })
    }

    fn is_stored(&self, place: &Place) -> bool {
        let covers = |at: &Place, bytes| {
            at.base == place.base && (at.offset - CELL + 1..at.offset + bytes).contains(&place.offset)
        };
        self.updates.iter().any(|(at, operation, _)| covers(at, operation.bytes() as i64))
    }

    fn read(&self, operand: &str, cells: usize) -> Option<Vec<Cell>> {
        if let Some(name) = register(operand) {
            let mut value = self.registers.get(name).cloned().unwrap_or_default();
            value.resize(cells, Cell::Unknown);
            return Some(value);
        }
        let place = self.place(operand)?;
        (0..cells)
            .map(|cell| Some(place.after(cell)).filter(|it| !self.is_stored(it)).map(Cell::Memory))
            .collect()
    }

    fn write(&mut self, operand: &'a str, value: Vec<Cell>) -> Option<()> {
        if let Some(name) = register(operand) {
            self.registers.insert(name, value);
            return (name != "sp" && !KEPT_BY_CALLS.contains(&name)).then_some(());
        }
        let (mut place, mut rest) = (self.place(operand).filter(|place| !place.is_in_frame())?, &value[..]);
        while let Some(first) = rest.first() {
            let Cell::Result(combination, 0) = first else { return None };
            let Combination { operation, operands } = &**combination;
            let word = rest.split_off(..operands[0].len())?;
            (word.last() == Some(&Cell::Result(combination.clone(), word.len() - 1))).then_some(())?;
            let old = Vec::from_iter((0..word.len()).map(|cell| Cell::Memory(place.after(cell))));
            let position = operands.iter().position(|operand| *operand == old)?;
            let own = &operands[1 - position];
            let is_own = !matches!(&own[0], Cell::Memory(at) if !at.is_in_frame());
            (is_own && !self.is_stored(&place) && !self.is_stored(&place.after(word.len() - 1)))
                .then_some(())?;
            let operand = fetch(own)? + &if position == 1 { without_nan(*operation) } else { String::new() };
            self.updates.push((place.clone(), *operation, operand));
            place = place.after(word.len());
        }
        Some(())
    }
}

/// Instructions that replace `%rax` by the identity if it is NaN, as the operand of a `min` or `max` that would keep its word then.
fn without_nan(operation: Operation) -> String {
    let name = match operation.operator {
        Operator::FloatMin => "min",
        Operator::FloatMax => "max",
        _ => return String::new(),
    };
    let (form, identity) = (if operation.is_wide { "sd" } else { "ss" }, operation.identity() as i64);
    format!(
        "; movq %rax, %xmm0; movabsq ${identity}, %rax; movq %rax, %xmm1; {name}{form} %xmm1, %xmm0; movq %xmm0, %rax"
    )
}
