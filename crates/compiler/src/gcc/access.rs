//! Reads, from an instruction and its RTL, whether it may synchronise, and which of libatomic's functions does the same.

use super::escapes::Escapes;
use crate::orders::{ACQUIRE, SEQ_CST, VOLATILE_RELEASE};
use std::collections::HashSet;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Operation {
    Load,
    Store,
    /// A `volatile` load and store in one instruction.
    LoadAndStore,
    /// By libatomic's name for it, such as `fetch_add`.
    Update(&'static str),
    CompareExchange,
    /// A store of no bytes, by which the runtime is shown each end of a `volatile` copy or filling of a whole object.
    EdgeOfBlock,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Access {
    pub operation: Operation,
    /// 0 if that is not known.
    pub bytes: usize,
    pub order: u32,
}

/// The function in which an instruction stands.
pub struct Scope<'a> {
    pub function: &'a str,
    pub escapes: &'a Escapes<'a>,
    /// The `LINE:COLUMN` of each statement that has a `volatile` operand, and a target that may be shared.
    pub volatile_places: &'a HashSet<&'a str>,
    /// Those of them at which a function makes its result in that target.
    pub result_places: &'a HashSet<&'a str>,
    pub atomic_volatile: bool,
}

impl Scope<'_> {
    /// The access that has to become a call, if the instruction makes one.
    pub fn access(&self, rtl: &str, instruction: &str) -> Option<Access> {
        if !rtl.contains("(mem/v") {
            return None;
        }
        let joined = regex!(r"\n#\s*").replace_all(rtl, " ");
        // What follows the pattern only describes it.
        let pattern = bracketed(&joined[joined[2..].find('(')? + 2..]);
        if regex!("UNSPEC_SP_|PROBE_STACK").is_match(pattern) {
            // The stack's canaries and probes are volatile too.
            return None;
        }

        let (mut loads, mut stores, mut built_in, mut bytes) = (false, false, false, 0);
        for head in regex!(r"\(mem/v[/\w]*:(\w+) ").captures_iter(pattern) {
            let (before, rest) = pattern.split_at(head.get_match().start());
            let operand = &bracketed(rest)[head[0].len()..];
            // That is the alias set of atomic built-in functions.
            built_in |= operand.contains(" [-1 ");
            // `BLK` is a fence, which the runtime finds in the machine code, or a [block](Self::stores_block).
            if &head[1] != "BLK"
                && !is_thread_local(operand)
                && (built_in || self.is_shared_volatile(operand))
            {
                let replaces = before.ends_with("(set ");
                loads |= !replaces;
                stores |= replaces || regex!(r"\(set \((zero_extract|strict_low_part)\S* $").is_match(before);
                bytes = size_of_mode(&head[1]);
            }
        }
        let operation = match (loads, stores) {
            (false, false) => return None,
            _ if regex!(r"\b(lock|xchg)").is_match(instruction.trim().split('\t').next()?) => {
                update(instruction)?
            }
            (true, false) => Operation::Load,
            (false, true) => Operation::Store,
            (true, true) => Operation::LoadAndStore,
        };
        // A load is the same instruction in every order, so its RTL names none. Higher bits are GCC's own flags.
        let named = || regex!(r"\(const_int (\d+) \S+ \] UNSPEC").captures(pattern)?[1].parse::<u32>().ok();
        let order = match operation {
            _ if built_in => named().map_or(SEQ_CST, |order| order & 7),
            Operation::Load => ACQUIRE,
            _ => VOLATILE_RELEASE,
        };
        Some(Access { operation, bytes, order })
    }

    /// If the instruction copies, fills or makes a whole object at `%rdi` for a `volatile` assignment: an address within that afterwards.
    pub fn stores_block(&self, rtl: &str, instruction: &str) -> Option<&'static str> {
        let is_among = |places: &HashSet<&str>| {
            let place = regex!(r#"":(\d+:\d+) "#).captures(rtl);
            place.map(|place| places.contains(&place[1]))
        };
        let is_shared = || is_among(self.volatile_places);
        if !self.atomic_volatile {
            None
        } else if regex!(r"^\trep\W+(movs|stos)").is_match(instruction) {
            let target = regex!(r"\(set \(mem/v.* \[\d+ (\w+)\+\d+ ").captures(rtl);
            let is_own = target.is_some_and(|it| self.escapes.is_private(self.function, &it[1]))
                && is_shared() == Some(false);
            (rtl.contains("(set (mem/v") && !is_own).then_some("-1(%rdi)")
        } else if instruction.starts_with("\tcall") {
            let is_copy = regex!(r"[ _]mem(cpy|move|set) S1 ").is_match(rtl);
            is_among(if is_copy { self.volatile_places } else { self.result_places })?.then_some("(%rax)")
        } else {
            None
        }
    }

    /// `operand` is an address, and then `[ALIAS_SET EXPRESSION+OFFSET SIZE ALIGNMENT ADDRESS_SPACE]`.
    fn is_shared_volatile(&self, operand: &str) -> bool {
        let (address, attributes) = operand.split_at(bracketed(operand).len());
        let in_frame = address.contains("(reg/f:DI 7 sp)") || address.contains("(reg/f:DI 6 bp)");
        let expression = regex!(r"^ \[\d+ (.*)\+").captures(attributes);
        self.atomic_volatile
            && !(in_frame && expression.is_some_and(|it| self.escapes.is_private(self.function, &it[1])))
    }
}

/// What a locked instruction does. The few that libatomic has no function for stay, and the runtime finds them in the machine code.
fn update(instruction: &str) -> Option<Operation> {
    Some(Operation::Update(match &regex!(r"^\t(?:lock )?([a-z]+)[bwlq]\t").captures(instruction)?[1] {
        "cmpxchg" => return Some(Operation::CompareExchange),
        "xchg" => "exchange",
        "add" | "xadd" | "inc" => "fetch_add",
        "sub" | "dec" => "fetch_sub",
        "and" => "fetch_and",
        "or" => "fetch_or",
        "xor" => "fetch_xor",
        _ => return None,
    }))
}

fn is_thread_local(operand: &str) -> bool {
    operand.ends_with(" AS1])") || operand.contains("UNSPEC_TP)")
}

/// The expression in round brackets that `text` begins with.
fn bracketed(text: &str) -> &str {
    let mut depth = 0;
    let end = text.bytes().position(|byte| {
        depth += i32::from(byte == b'(') - i32::from(byte == b')');
        depth == 0
    });
    end.and_then(|end| text.get(..=end)).unwrap_or(text)
}

/// The bytes of one of GCC's machine modes, such as `SI` or `V4DF`; 0 if it is not known.
pub fn size_of_mode(mode: &str) -> usize {
    let (lanes, scalar) = mode.split_at(mode.len().saturating_sub(2));
    let bytes = match scalar {
        "QI" => 1,
        "HI" | "HF" | "BF" => 2,
        "SI" | "SF" | "SD" => 4,
        "DI" | "DF" | "DD" => 8,
        "TI" | "TF" | "TD" | "XF" => 16,
        "OI" => 32,
        "XI" => 64,
        _ => 0,
    };
    bytes * lanes.trim_start_matches('V').parse().unwrap_or(1)
}
