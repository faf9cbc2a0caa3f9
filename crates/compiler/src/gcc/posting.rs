//! Finds the atomic updates that the runtime may post: those that are relaxed, that commute, and whose results are unused.
//!
//! # Why it is safe
//!
//! A locked instruction such as `lock add` has no result but its flags, and its RTL says whether those are used. Any other update is a loop
//! of compare-and-swap, which [`loops`] proves plain. Such a loop is right whatever its first guess. It is given the operator's identity, so
//! the value that it then tries to store is its operand, computed by its own instructions. The runtime takes that for an operand only if
//! the identity is what it expects. All that is read from the instructions is which of the proved operators they are, and for what type.

use super::access::{Access, Operation, Scope};
use super::loops;
use super::merges::Merge;
use lockclock_memory::{Operation as Posted, Operator};
use std::cell::LazyCell;
use std::collections::HashMap;

/// How many lines are followed from an update, to the end of its loop or to a barrier.
const FURTHEST: usize = 200;

/// A part of a listing: an instruction after its RTL, or anything else with no RTL.
#[derive(Clone, Copy)]
pub struct Part<'a> {
    pub function: &'a str,
    pub rtl: &'a str,
    pub code: &'a str,
}

struct Flow<'a> {
    parts: &'a [Part<'a>],
    labels: HashMap<&'a str, usize>,
}

/// What is to take the place of some of these parts' accesses, by their indices.
pub fn find<'a>(parts: &'a [Part<'a>], scope: Scope<'a>) -> HashMap<usize, Access> {
    let flow = Flow::new(parts);
    let (mut found, mut proofs) = (HashMap::new(), HashMap::new());
    let access_at =
        |at: usize| Scope { function: parts[at].function, ..scope }.access(parts[at].rtl, parts[at].code);
    for (at, part) in parts.iter().enumerate().filter(|(_, part)| part.rtl.contains(" [-1 ")) {
        let Some(access @ Access { bytes: bytes @ (4 | 8), .. }) = access_at(at) else { continue };
        let posted = |operator| Posted { operator, is_wide: bytes == 8 };
        if let (Operation::Update(name), 0) = (access.operation, access.order)
            && let Some(operator) = without_result(name, part)
        {
            let (negates, is_last) = (name == "fetch_sub", flow.leads_to_barrier(at + 1));
            let operation = Operation::Post { posted: posted(operator), negates, is_last };
            found.insert(at, Access { operation, ..access });
        } else if access.operation == Operation::Load
            && let Some((body, end)) = flow.loop_after(at)
            && let Some(swap @ Access { operation: Operation::CompareExchange, order: 0, .. }) =
                access_at(end)
            && swap.bytes == bytes
            && let Some(plain) = proofs
                .entry((part.function, bytes))
                .or_insert_with(|| loops::prove(scope.escapes.text_of(part.function)?, bytes))
            && let Some(posted) = operator_of(&body, bytes, plain).map(posted)
        {
            let is_last = flow.exit_of_loop(end).is_some_and(|exit| flow.leads_to_barrier(exit));
            found.insert(at, Access { operation: Operation::Guess(posted.identity()), ..access });
            found.insert(end, Access { operation: Operation::PostSwap { posted, is_last }, ..swap });
        }
    }
    found
}

/// The merges of several variables that a barrier follows, by the indices of their first calls. Each has that of its last, unless that returns too.
pub fn find_merges<'a>(parts: &'a [Part<'a>]) -> HashMap<usize, (Merge<'a>, Option<usize>)> {
    let flow = LazyCell::new(|| Flow::new(parts));
    let read = |start: usize| {
        let (end, how, callee) =
            flow.from(start + 1).find(|(_, word, _)| regex!("^(j|call|ret)").is_match(word))?;
        let is_last = match (how, callee.trim_end_matches("@PLT")) {
            ("jmp", "GOMP_atomic_end") => parts[end].function.contains("._omp_fn."),
            ("call", "GOMP_atomic_end") => flow.leads_to_barrier(end + 1),
            _ => false,
        };
        let body = flow
            .from(start + 1)
            .take_while(|&(at, ..)| at != end)
            .filter(|(_, word, _)| !word.ends_with(':'));
        let merge = Merge::of(body.map(|(_, word, operands)| (word, operands))).filter(|_| is_last)?;
        Some((start, (merge, (how == "call").then_some(end))))
    };
    (0..parts.len())
        .filter(|&at| parts[at].code.starts_with("\tcall\tGOMP_atomic_start"))
        .filter_map(read)
        .collect()
}

fn without_result(name: &str, part: &Part) -> Option<Operator> {
    if !regex!(r"\{atomic_(add|sub|and|or|xor)[sd]i\}").is_match(part.rtl) {
        return None;
    }
    let operators =
        [("add", Operator::Add), ("sub", Operator::Add), ("and", Operator::And), ("_or", Operator::Or)];
    let operators = operators.into_iter().chain([("xor", Operator::Xor)]);
    operators.into_iter().find(|(ending, _)| name.ends_with(ending)).map(|(_, operator)| operator)
}

/// Which operator the instructions of a plain loop compute, going by their mnemonics.
fn operator_of(body: &[&str], bytes: usize, plain: &loops::Plain) -> Option<Operator> {
    let only_moves = regex!(r"^(v?(mov([lqd]|s[sd]|ap[sd]|dqa)|pxor|xorp[sd])|movabsq|nop)$");
    let work = Vec::from_iter(
        body.iter().map(|it| it.trim_start_matches('v')).filter(|it| !only_moves.is_match(it)),
    );
    let has = |operator| plain.operators.contains(operator);
    let either = |min, max| (has("MIN") != has("MAX")).then(|| if has("MIN") { min } else { max });
    match (bytes, &work[..]) {
        (4, ["addss" | "subss"] | ["cvtss2sd", "addsd" | "subsd", "cvtsd2ss"]) | (8, ["addsd" | "subsd"]) => {
            ((has("+") || has("-")) && !plain.scales).then_some(Operator::FloatAdd)
        }
        (4, ["mulss"]) | (8, ["mulsd"]) => has("*").then_some(Operator::FloatMultiply),
        (4, ["minss"]) | (8, ["minsd"]) => has("MIN").then_some(Operator::FloatMin),
        (4, ["maxss"]) | (8, ["maxsd"]) => has("MAX").then_some(Operator::FloatMax),
        (4, ["cmpl", choice]) | (8, ["cmpq", choice]) => match choice.strip_prefix("cmov")? {
            "g" | "ge" | "l" | "le" => either(Operator::SignedMin, Operator::SignedMax),
            "a" | "nb" | "b" | "be" => either(Operator::UnsignedMin, Operator::UnsignedMax),
            _ => None,
        },
        _ => None,
    }
}

impl<'a> Flow<'a> {
    fn new(parts: &'a [Part<'a>]) -> Self {
        let labels =
            parts.iter().enumerate().filter_map(|(at, it)| Some((it.code.trim_end().strip_suffix(':')?, at)));
        Self { parts, labels: labels.collect() }
    }

    /// The labels and instructions that are passed from `start` on, if no branch is taken. Each has its index, its first word and the rest.
    fn from(&self, start: usize) -> impl Iterator<Item = (usize, &'a str, &'a str)> {
        let words = |at: usize| {
            let line = self.parts[at].code.split("\t#").next().unwrap_or_default().trim();
            line.split_once('\t').unwrap_or((line, ""))
        };
        let next = move |&at: &usize| match words(at) {
            ("jmp", target) => self.labels.get(target).copied(),
            _ => Some(at + 1).filter(|&next| next < self.parts.len()),
        };
        let passed =
            std::iter::successors(Some(start).filter(|&it| it < self.parts.len()), next).take(FURTHEST);
        passed.map(move |at| (at, words(at).0, words(at).1)).filter(|&(at, word, operands)| {
            let is_directive = word.starts_with('.') && !word.ends_with(':');
            let is_remark =
                word.is_empty() || word.starts_with('#') && !self.parts[at].code.starts_with("#APP");
            !(is_directive || is_remark || word == "jmp" && self.labels.contains_key(operands))
        })
    }

    /// The mnemonics of the loop that an atomic load leads straight to, up to its compare-and-swap, and where that is.
    fn loop_after(&self, load: usize) -> Option<(Vec<&'a str>, usize)> {
        let mut body = None;
        for (at, word, operands) in self.from(load + 1) {
            let doubles = word.contains("adds")
                && matches!(Vec::from_iter(operands.split(", "))[..], [a, b, ..] if a == b);
            if word.starts_with("lock cmpxchg") {
                return Some((body?, at));
            } else if regex!(r"^\.L\d+:$").is_match(word) {
                body = Some(Vec::new());
            } else if doubles || regex!(r"^(j|call|ret|lock|#)").is_match(word) {
                break;
            } else if let Some(body) = body.as_mut().filter(|_| !word.ends_with(':')) {
                body.push(word);
            }
        }
        None
    }

    /// Where the code goes on when a compare-and-swap has succeeded.
    fn exit_of_loop(&self, swap: usize) -> Option<usize> {
        match self.from(swap + 1).find(|(_, word, _)| word.starts_with('j'))? {
            (at, "jne", _) => Some(at + 1),
            (_, "je", target) => self.labels.get(target).copied(),
            _ => None,
        }
    }

    /// Whether the code comes to a barrier from here, or to the end of a construct's body, before it uses memory.
    fn leads_to_barrier(&self, start: usize) -> bool {
        let mut rest =
            self.from(start).skip_while(|&(_, word, operands)| stays_in_registers(word, operands)).peekable();
        if let Some((_, "call" | "jmp", callee)) = rest.peek() {
            return regex!(r"^GOMP_(barrier|loop_end)(@PLT)?$").is_match(callee);
        }
        // A body gives no result, so what it loads now can only be a register that it has saved.
        let restores =
            |word, operands| word == "movq" && regex!(r"^-?\d*\(%r[bs]p\), %r\w+$").is_match(operands);
        let end = rest
            .find(|&(_, word, operands)| !stays_in_registers(word, operands) && !restores(word, operands));
        matches!(end, Some((at, "ret", _)) if self.parts[at].function.contains("._omp_fn."))
    }
}

/// Whether a line is a label, or uses no memory but the registers that its function has saved.
fn stays_in_registers(word: &str, operands: &str) -> bool {
    let computes = regex!(r"^(v?(mov|pxor|xor)\w*|(add|sub|cmp|inc|dec)[lq]|popq)$").is_match(word);
    word.ends_with(':')
        || matches!(word, "leave" | "leaq" | "leal" | "nop" | "vzeroupper")
        || computes && regex!(r"^((%\w+|\$-?\d+)(, |$))+$").is_match(operands)
}
