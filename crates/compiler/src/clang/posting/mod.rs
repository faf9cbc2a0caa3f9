//! Finds the updates from which their thread learns nothing, so that the runtime may post them.
//!
//! They are [relaxed atomics](atomics) and [additive sections](sections). Each keeps its instructions and its blocks. Where it is posted, a
//! call of the runtime is added, and its accesses to the word are skipped: the arithmetic then runs on a 1, and its result is dropped.

mod atomics;
pub mod callees;
pub mod exceptions;
mod function;
mod sections;
mod updates;

use super::escapes::private_addresses;
use super::syntax::{pointer_to, size_of, split_at_commas};
use function::{Function, value_of};
use lockclock_memory::{Operation, Posting};
use sections::Reading;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use updates::Update;

/// The runtime's functions, to which code refers weakly.
const DECLARATIONS: &str = "\
declare extern_weak void @__lockclock_post_word(i8*, i64, i32, i64) nounwind
declare extern_weak i64 @__lockclock_post_section(i8*, i32) nounwind
declare extern_weak i64 @__lockclock_post_load_word(i8*, i32) nounwind
declare extern_weak i64 @__lockclock_post_judge(i1 zeroext) nounwind
";
const IS_SERVED: &str = "icmp ne void (i8*, i64, i32, i64)* @__lockclock_post_word, null";
/// How the runtime numbers the locks of merges, and those that have names.
const MERGE: u32 = 1;
const NAMED: u32 = 2;
/// Added to that for a section which loads shared memory.
const READS: u32 = 4;

/// One update of a word.
struct Site<'a> {
    update: Update<'a>,
    /// With its type.
    address: &'a str,
    bytes: usize,
    /// The lines that load the word or store to it.
    accesses: Vec<usize>,
}

impl<'a> Site<'a> {
    fn new(update: Update<'a>, address: &'a str, word_type: &str, accesses: Vec<usize>) -> Option<Self> {
        let is_number = |name| matches!(name, "i8" | "i16" | "i32" | "i64" | "float" | "double");
        let (bytes, operand_bytes) = (size_of(word_type)?, size_of(update.operand_type)?);
        let fits = match update.operation {
            Operation::WideAdd | Operation::WideSubtract => (bytes, operand_bytes) == (4, 8),
            operation => bytes == operand_bytes || !operation.is_floating() && bytes < operand_bytes,
        };
        (is_number(word_type) && is_number(update.operand_type) && fits && !address.contains("addrspace"))
            .then_some(Self { update, address, bytes, accesses })
    }
}

/// The changes to one module.
#[derive(Default)]
pub struct Changes {
    /// What goes before a line, and what in its place, by its index in the module.
    pub before: BTreeMap<usize, String>,
    pub instead: BTreeMap<usize, String>,
    helpers: String,
    declarations: BTreeSet<String>,
    count: usize,
    /// For an `atomicrmw`, which has no flags of its own.
    may_regroup: bool,
}

impl Changes {
    pub fn new(may_regroup: bool) -> Self {
        Self { may_regroup, ..Self::default() }
    }

    /// Finds those of the function whose body begins at that line. It `fuses` if its processor multiplies and adds in one step.
    pub fn find(&mut self, start: usize, body: &[&str], fuses: bool) {
        if !body.iter().any(|line| regex!(r" monotonic|@__kmpc_(critical|reduce)").is_match(line)) {
            return;
        }
        let (function, private) = (Function::new(body, fuses), private_addresses(body));
        let mut editor = Editor { changes: self, function: &function, start, tails: BTreeMap::new() };
        for at in 0..body.len() {
            sections::needless_wait(&function, at, &private)
                .into_iter()
                .flatten()
                .for_each(|at| editor.drop_wait(at));
            if let Some(site) = atomics::site(&function, at, editor.changes.may_regroup) {
                let posts = editor.define(site.accesses[0], IS_SERVED);
                editor.post(&site, &posts, false);
            } else if let Some(section) = sections::section(&function, at, &private) {
                let mut posts =
                    editor.ask(at, section.name, if section.reading.is_some() { READS } else { 0 });
                if let Some(reading) = &section.reading {
                    posts = editor.allow_refusal(at, reading, &posts);
                }
                section.sites.iter().for_each(|site| editor.post(site, &posts, true));
            }
        }
        editor.rename_predecessors();
    }

    /// What the module needs at its end.
    pub fn finish(self) -> String {
        self.helpers + if self.count == 0 { "" } else { DECLARATIONS } + &String::from_iter(self.declarations)
    }
}

struct Editor<'e, 'a> {
    changes: &'e mut Changes,
    function: &'e Function<'a>,
    start: usize,
    /// For each block that has been cut, by its first line: where its last part begins, and that one's label.
    tails: BTreeMap<usize, (usize, String)>,
}

/// The type of an operand, with any attributes.
fn type_in(operand: &str) -> &str {
    regex!(r"^(ptr|.*?\*+) ").captures(operand).map_or("ptr", |it| it.extract::<1>().1[0])
}

impl Editor<'_, '_> {
    fn name(&mut self) -> String {
        self.changes.count += 1;
        format!("lockclock.post.{}", self.changes.count)
    }

    /// Where the source has that line. A call that can be inlined must say.
    fn origin(&self, at: usize) -> &str {
        regex!(r", !dbg !\d+").find(self.function.lines[at]).map_or("", |found| found.as_str())
    }

    fn insert(&mut self, at: usize, instruction: &str) {
        let line = format!("  {instruction}{}\n", self.origin(at));
        self.changes.before.entry(self.start + at).or_default().push_str(&line);
    }

    /// Gives the name of an instruction's value, which it puts before that line.
    fn define(&mut self, at: usize, instruction: &str) -> String {
        let name = format!("%{}", self.name());
        self.insert(at, &format!("{name} = {instruction}"));
        name
    }

    /// A call of a new function that is always inlined. It runs one of two lists of instructions, each of which ends with a `ret`.
    /// Its `arguments` are known there as `%a0` and so on, and come with their types.
    fn either(
        &mut self,
        returned: &str,
        condition: &str,
        arguments: &[(&str, &str)],
        [yes, no]: [&str; 2],
    ) -> String {
        let head = format!("{returned} @{}(i1", self.name());
        let parameters = String::from_iter(
            arguments.iter().enumerate().map(|(index, it)| format!(", {} %a{index}", it.0)),
        );
        write!(
            self.changes.helpers,
            "define internal {head} %condition{parameters}) alwaysinline nounwind {{\n\
             entry:\n  br i1 %condition, label %yes, label %no\nyes:\n  {yes}\nno:\n  {no}\n}}\n"
        )
        .expect("a string takes anything");
        format!(
            "call {head} {condition}{})",
            String::from_iter(arguments.iter().map(|(kind, value)| format!(", {kind} {value}")))
        )
    }

    /// Makes the call at that line the one that `nowait` would have given.
    fn drop_wait(&mut self, at: usize) {
        let call = regex!(r"^(.*call )(\w+) @(\w+)\((.*)\)([^()]*)$").captures(self.function.lines[at]);
        let [start, returned, name, arguments, rest] = call.expect("it is a call").extract().1;
        // The escape names the same symbol, and so cannot clash with the module's own declaration of it.
        let head = format!("{returned} @\"\\01{name}_nowait\"");
        let types = split_at_commas(arguments)
            .into_iter()
            .map(|it| it.strip_suffix(value_of(it)).unwrap_or(it).trim_end());
        self.changes
            .declarations
            .insert(format!("declare {head}({}) nounwind\n", Vec::from_iter(types).join(", ")));
        self.changes.instead.insert(self.start + at, format!("{start}{head}({arguments}){rest}"));
    }

    /// Asks the runtime whether the section that begins at that line may be posted.
    fn ask(&mut self, at: usize, name: Option<&str>, reads: u32) -> String {
        let is_served = self.define(at, IS_SERVED);
        let (kind, address) = match name {
            Some(name) => (NAMED | reads, self.define(at, &format!("bitcast {name} to i8*"))),
            None => (MERGE, "null".into()),
        };
        let asking = format!(
            "%answer = call i64 @__lockclock_post_section(i8* %a0, i32 {kind})\n  %may = icmp ne i64 %answer, 0\n  ret i1 %may"
        );
        let call = self.either("i1", &is_served, &[("i8*", &address)], [&asking, "ret i1 false"]);
        self.define(at, &call)
    }

    /// Begins a new block before that line, after an instruction that ends the last one.
    fn cut(&mut self, at: usize, terminator: &str, label: &str) {
        self.insert(at, terminator);
        self.changes.before.entry(self.start + at).or_default().push_str(&format!("{label}:\n"));
        let tail = self.tails.entry(self.function.block(at).start).or_default();
        if at >= tail.0 {
            *tail = (at, label.into());
        }
    }

    /// Has each `phi` name the last part of a block that has been cut. Only the function's first block may lack a label.
    fn rename_predecessors(&mut self) {
        let is_phi = |&at: &usize| self.function.at(at).is_some_and(|it| it.opcode == "phi");
        for at in (0..self.function.lines.len()).filter(is_phi).filter(|_| !self.tails.is_empty()) {
            let renamed = regex!(r#", (%[-\w.$]+|%"[^"]*") \]"#).replace_all(
                self.function.lines[at],
                |arm: &regex::Captures| {
                    let tail = self.tails.get(&self.function.target(&arm[1]).unwrap_or(0));
                    tail.map_or(arm[0].to_owned(), |(_, label)| format!(", %{label} ]"))
                },
            );
            self.changes.instead.insert(self.start + at, renamed.into_owned());
        }
    }

    /// Lets the runtime send a reading section back to its beginning at that line, where it then takes its lock. Gives whether it is
    /// being posted, which at first is what it `was_told`.
    fn allow_refusal(&mut self, at: usize, reading: &Reading, was_told: &str) -> String {
        let [first, refused, again] = [(); 3].map(|()| self.name());
        let keep = |&(kind, variable)| {
            let pointer = pointer_to(kind);
            let value = self.define(at, &format!("load {kind}, {pointer} {variable}"));
            format!("store {kind} {value}, {pointer} {variable}")
        };
        let restoring = Vec::from_iter(reading.changed.iter().map(keep));
        self.cut(at, &format!("br label %{first}"), &refused);
        restoring.iter().for_each(|store| self.insert(at, store));
        self.cut(at, &format!("br label %{again}"), &first);
        self.cut(at, &format!("br label %{again}"), &again);
        let posts = self.define(at, &format!("phi i1 [ {was_told}, %{first} ], [ false, %{refused} ]"));

        let notes = reading.loads.iter().enumerate().map(|(site, &(at, bytes))| {
            let address = self.function.at(at).expect("it is a load").operands[1];
            (at, format!("__lockclock_post_load_word(i8* %a0, i32 {})", site | bytes << 8), address)
        });
        let ends =
            reading.ends.iter().map(|&at| (at, "__lockclock_post_judge(i1 zeroext true)".into(), "i8* null"));
        for (at, question, address) in Vec::from_iter(notes.chain(ends)) {
            let asking = format!(
                "%answer = call i64 @{question}\n  %is_refused = icmp ne i64 %answer, 0\n  ret i1 %is_refused"
            );
            let address = self.define(at, &format!("bitcast {address} to i8*"));
            let call = self.either("i1", &posts, &[("i8*", &address)], [&asking, "ret i1 false"]);
            let (is_refused, on) = (self.define(at, &call), self.name());
            self.cut(at, &format!("br i1 {is_refused}, label %{refused}, label %{on}"), &on);
        }
        posts
    }

    fn post(&mut self, site: &Site, posts: &str, is_in_section: bool) {
        let &Update { at, mut operation, operand_type: kind, ref operands, is_associative, .. } =
            &site.update;
        let mut operands = Vec::from_iter(operands.iter().map(|&it| it.to_owned()));
        if operation == Operation::FusedAdd && !self.function.fuses {
            operation = Operation::FloatAdd;
            operands = vec![self.define(at, &format!("fmul {kind} {}", operands.join(", ")))];
        }
        let mut words = ["0".to_owned(), "0".to_owned()];
        for (word, operand) in words.iter_mut().zip(operands) {
            let integer = format!("i{}", 8 * size_of(kind).expect("it is a number"));
            let bits = self.define(at, &format!("bitcast {kind} {operand} to {integer}"));
            *word = if integer == "i64" {
                bits
            } else {
                self.define(at, &format!("zext {integer} {bits} to i64"))
            };
        }
        let address = self.define(at, &format!("bitcast {} to i8*", site.address));
        let posting =
            u32::from(Posting { operation, bytes: site.bytes, lanes: 1, is_associative, is_in_section });
        let posting =
            format!("call void @__lockclock_post_word(i8* %a0, i64 %a1, i32 {posting}, i64 %a2)\n  ret void");
        let arguments = [("i8*", &*address), ("i64", &words[0]), ("i64", &words[1])];
        let call = self.either("void", posts, &arguments, [&posting, "ret void"]);
        self.insert(at, &call);
        site.accesses.iter().for_each(|&at| self.skip(at, posts));
    }

    /// Has the access at that line made only if its update is not posted.
    fn skip(&mut self, at: usize, posts: &str) {
        let access = self.function.at(at).expect("it is an instruction");
        let (mut arguments, mut operands) = (Vec::new(), Vec::new());
        for (index, &operand) in access.operands.iter().enumerate().filter(|it| !it.1.starts_with('!')) {
            let is_address = Some(index) == access.address_index();
            let parts =
                regex!(r"^([a-z]+ )??((?:ptr|i\d+|float|double)\** .*?)((?: monotonic)*)$").captures(operand);
            let Some(parts) = parts.filter(|_| is_address || !operand.starts_with("align ")) else {
                operands.push(operand.to_owned());
                continue;
            };
            let [before, typed, orders] = [1, 2, 3].map(|part| parts.get(part).map_or("", |it| it.as_str()));
            let kind = if is_address { type_in(typed) } else { typed.split(' ').next().unwrap_or(typed) };
            operands.push(format!("{before}{kind} %a{}{orders}", arguments.len()));
            arguments.push((kind, &typed[kind.len() + 1..]));
        }
        let kind = if access.opcode == "load" { access.operands[0] } else { arguments[1].0 };
        let one = if kind.starts_with('i') { "1" } else { "1.0" };
        let (returned, stand_in) = match access.opcode {
            "store" => ("void".into(), String::new()),
            "cmpxchg" => (format!("{{ {kind}, i1 }}"), format!("{{ {kind} 1, i1 true }}")),
            _ => (kind.to_owned(), one.into()),
        };
        let (result, value) = if access.opcode == "store" { ("", "") } else { ("%value = ", "%value") };
        let made = format!(
            "{result}{} {}{}\n  ret {returned} {value}",
            access.opcode,
            access.modifiers,
            operands.join(", ")
        );
        let call = self.either(&returned, posts, &arguments, [&format!("ret {returned} {stand_in}"), &made]);
        let result = access.result.map(|name| format!("{name} = ")).unwrap_or_default();
        let line = format!("  {result}{call}{}", self.origin(at));
        self.changes.instead.insert(self.start + at, line);
    }
}
