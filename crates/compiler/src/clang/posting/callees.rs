//! The small functions that a `critical` calls. They are inlined before it is looked at, as they are by then in GCC.

use super::function::is_remark;
use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

/// The most lines of a function, and how deep its own calls may go.
const MOST_LINES: usize = 400;
const MOST_DEPTH: usize = 4;

struct Module<'a> {
    lines: Vec<&'a str>,
    /// The bodies of the functions that may be inlined.
    bodies: HashMap<&'a str, Range<usize>>,
}

impl Module<'_> {
    /// The calls in these lines and all that those make, if nothing else is called.
    fn calls(&self, lines: Range<usize>, depth: usize) -> Option<Vec<usize>> {
        (lines.len() <= MOST_LINES && depth <= MOST_DEPTH).then_some(())?;
        let mut calls = Vec::new();
        for at in lines.filter(|&at| regex!(r"^  (%\S+ = )?(\w+ )?(call|invoke) ").is_match(self.lines[at])) {
            let line = self.lines[at];
            let (_, [callee]) = regex!(r"^  (?:%\S+ = )?call [^@]*(@[-\w.$]+)\(").captures(line)?.extract();
            if !is_remark(line) && !callee.starts_with("@llvm.") {
                calls.push(at);
                calls.extend(self.calls(self.bodies.get(callee)?.clone(), depth + 1)?);
            }
        }
        Some(calls)
    }
}

/// The module with those calls marked for inlining, if it has any.
pub fn mark(module: &str) -> Option<String> {
    // The step that inlines would also take coroutines apart.
    (module.contains("@__kmpc_critical") && !module.contains("@llvm.coro.")).then_some(())?;
    let lines = Vec::from_iter(module.lines());
    let keeps_apart = |line: &&str| line.starts_with("attributes #") && line.contains(" noinline ");
    let apart = BTreeSet::from_iter(
        lines.iter().copied().filter(keeps_apart).filter_map(|line| line.split(' ').nth(1)),
    );
    let end_of = |start: usize, end: &str| {
        Some(start + lines[start..].iter().position(|it| *it == "}" || it.contains(end))?)
    };
    let body = |(at, line): (usize, &&'_ str)| {
        let head =
            regex!(r"^define (?:internal|dso_local|linkonce_odr) [^@]*(@[-\w.$]+)\(").captures(lines[at])?;
        line.split(' ')
            .all(|word| !apart.contains(word))
            .then_some((head.get(1)?.as_str(), at + 1..end_of(at, "\n")?))
    };
    let bodies = lines.iter().enumerate().filter_map(body).collect();
    let starts = (0..lines.len()).filter(|&at| lines[at].starts_with("  call void @__kmpc_critical"));
    let sections = Vec::from_iter(starts.filter_map(|at| Some(at + 1..end_of(at, "@__kmpc_end_critical(")?)));
    let module = Module { lines, bodies };
    let calls =
        BTreeSet::from_iter(sections.into_iter().filter_map(|section| module.calls(section, 0)).flatten());
    let marked = |(at, line): (usize, &str)| match calls.contains(&at) {
        true => regex!(r"\)((?: #\d+)?(?:, !.*)?)$").replace(line, ") alwaysinline$1").into_owned() + "\n",
        false => format!("{line}\n"),
    };
    (!calls.is_empty()).then(|| module.lines.iter().copied().enumerate().map(marked).collect())
}
