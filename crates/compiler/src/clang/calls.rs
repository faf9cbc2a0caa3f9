//! Functions in LLVM IR that have the types of an atomic instruction, and call libatomic. They are always inlined.
//!
//! A value passes through a buffer, so that libatomic sees it as an integer, whatever its type.

use super::syntax::pointer_to;
use std::collections::BTreeSet;

#[derive(Clone, Copy, PartialEq)]
pub enum Operation<'a> {
    Load,
    Store,
    /// By libatomic's name for it, such as `fetch_add`.
    Update(&'a str),
    CompareExchange {
        failure_order: u32,
    },
}

/// One kind of access.
#[derive(Clone, Copy, PartialEq)]
pub struct Access<'a> {
    pub operation: Operation<'a>,
    pub value_type: &'a str,
    pub bytes: usize,
    /// The most that one call moves. A `volatile` access may go word by word, as it may in hardware.
    pub piece: usize,
    pub order: u32,
}

/// Those of one module.
#[derive(Default)]
pub struct Calls<'a> {
    accesses: Vec<Access<'a>>,
    declarations: BTreeSet<String>,
    definitions: String,
}

impl<'a> Calls<'a> {
    /// A call that makes `access`. `arguments` are the address and the values, each with its type.
    pub fn call(&mut self, access: Access<'a>, arguments: &[&str]) -> String {
        let returned = match access.operation {
            Operation::Store => "void".into(),
            Operation::CompareExchange { .. } => format!("{{ {}, i1 }}", access.value_type),
            _ => access.value_type.to_owned(),
        };
        let known = self.accesses.iter().position(|other| *other == access);
        let head = format!("{returned} @lockclock.access.{}", known.unwrap_or(self.accesses.len()));
        if known.is_none() {
            self.accesses.push(access);
            self.define(&head, access, arguments.len() - 1);
        }
        format!("call {head}({})", arguments.join(", "))
    }

    pub fn fence(&mut self, order: u32) -> String {
        self.library("void", "atomic_thread_fence", &[("i32", &order.to_string())])
    }

    /// A store of no bytes, by which the runtime is shown each end of a `volatile` copy to this address.
    pub fn edge_of_block(&mut self, address: &str) -> String {
        let (place, order) = (("i8*", address), crate::orders::VOLATILE_RELEASE.to_string());
        self.library("void", "__atomic_store", &[("i64", "0"), place, place, ("i32", &order)])
    }

    pub fn finish(self) -> String {
        self.definitions + &String::from_iter(self.declarations)
    }

    fn define(&mut self, head: &str, access: Access, values: usize) {
        let Access { operation, value_type: value, .. } = access;
        let pointer = pointer_to(value);
        let parameters: String = (0..values).map(|index| format!(", {value} %value{index}")).collect();
        let mut lines = vec![
            format!("define internal {head}({pointer} %typed{parameters}) alwaysinline nounwind {{\nentry:"),
            format!("%address = bitcast {pointer} %typed to i8*"),
        ];
        for index in 0..values.max(1) {
            lines.push(format!("%slot{index} = alloca {value}, align 16"));
            lines.push(format!("%buffer{index} = bitcast {pointer} %slot{index} to i8*"));
        }
        lines.extend(
            (0..values).map(|index| format!("store {value} %value{index}, {pointer} %slot{index}, align 16")),
        );
        let mut offset = 0;
        while offset < access.bytes {
            let size = 1 << (access.bytes - offset).min(access.piece).ilog2();
            lines.extend(self.piece(access, offset, size));
            offset += size;
        }
        lines.push(format!("%result = load {value}, {pointer} %slot0, align 16"));
        match operation {
            Operation::Store => lines.push("ret void".into()),
            Operation::CompareExchange { .. } => lines.extend([
                format!("%half = insertvalue {{ {value}, i1 }} undef, {value} %result, 0"),
                format!("%pair = insertvalue {{ {value}, i1 }} %half, i1 %swapped, 1"),
                format!("ret {{ {value}, i1 }} %pair"),
            ]),
            _ => lines.push(format!("ret {value} %result")),
        }
        self.definitions += &(lines.join("\n  ") + "\n}\n");
    }

    /// The call for `size` bytes at offset `at`, which takes its value from the buffers, and leaves its result in the first.
    fn piece(&mut self, access: Access, at: usize, size: usize) -> Vec<String> {
        let (word, place, given) = (format!("i{}", 8 * size), format!("%place{at}"), format!("%given{at}"));
        let mut lines = vec![
            format!("{place} = getelementptr i8, i8* %address, i64 {at}"),
            format!("%byte{at} = getelementptr i8, i8* %buffer0, i64 {at}"),
            format!("%word{at} = bitcast i8* %byte{at} to {word}*"),
        ];
        let order = access.order.to_string();
        let (place, value, order) = (("i8*", &*place), (&*word, &*given), ("i32", &*order));
        let give = format!("{given} = load {word}, {word}* %word{at}");
        let take = |call| format!("%taken{at} = {call}\n  store {word} %taken{at}, {word}* %word{at}");
        let name = |what| format!("__atomic_{what}_{size}");
        match access.operation {
            Operation::Load => lines.push(take(self.library(&word, &name("load"), &[place, order]))),
            Operation::Store => {
                lines.extend([give, self.library("void", &name("store"), &[place, value, order])])
            }
            Operation::Update(what) => {
                lines.extend([give, take(self.library(&word, &name(what), &[place, value, order]))])
            }
            Operation::CompareExchange { failure_order } => {
                let arguments =
                    [place, ("i8*", "%buffer0"), value, order, ("i32", &failure_order.to_string())];
                lines.extend([
                    format!("%desired = bitcast i8* %buffer1 to {word}*"),
                    format!("{given} = load {word}, {word}* %desired"),
                    format!(
                        "%swapped = {}",
                        self.library("zeroext i1", &name("compare_exchange"), &arguments)
                    ),
                ]);
            }
        }
        lines
    }

    fn library(&mut self, returned: &str, name: &str, arguments: &[(&str, &str)]) -> String {
        // The escape names the same symbol, and so cannot clash with the module's own declaration of it.
        let head = format!("{returned} @\"\\01{name}\"");
        let types: Vec<_> = arguments.iter().map(|argument| argument.0).collect();
        self.declarations.insert(format!("declare {head}({}) nounwind\n", types.join(", ")));
        let typed: Vec<_> = arguments.iter().map(|(kind, value)| format!("{kind} {value}")).collect();
        format!("call {head}({})", typed.join(", "))
    }
}
