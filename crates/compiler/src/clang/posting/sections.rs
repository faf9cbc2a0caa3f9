//! Additive sections: those of `critical`, and those in which reductions are merged, if all that they do is update.
//!
//! Such a section runs without its lock, so it must not load what another section may have stored. A merge's other loads must be of the
//! function's own variables, which are the private copies. A `critical` that loads what other threads can reach is a *reading*
//! one. It tells the runtime of each such load, and may be refused until its end. So it must be able to begin again.

use super::Site;
use super::function::{Function, is_pure, is_remark, value_of};
use crate::clang::syntax::{names, size_of, split_at_commas};
use std::collections::{BTreeSet, HashSet};

pub struct Section<'a> {
    /// The operand that names a `critical`. A merge has none.
    pub name: Option<&'a str>,
    pub sites: Vec<Site<'a>>,
    pub reading: Option<Reading<'a>>,
}

pub struct Reading<'a> {
    /// The lines of the loads that must be noted, with their sizes.
    pub loads: Vec<(usize, usize)>,
    /// The variables that must be put back, each with its type.
    pub changed: BTreeSet<(&'a str, &'a str)>,
    /// The calls that end it.
    pub ends: Vec<usize>,
}

/// The runtime has room for the notes of so many loads.
const MOST_LOADS: usize = 256;

/// The section that the call at this line begins, if it is additive. `private` has the addresses that no other thread can reach.
pub fn section<'a>(function: &Function<'a>, call: usize, private: &HashSet<&str>) -> Option<Section<'a>> {
    let begin =
        regex!(r"^  (?:%\S+ = )?call \w+ @__kmpc_(critical|reduce)(?:_with_hint|_nowait)?\((.*)\)[^()]*$");
    let [kind, arguments] = begin.captures(function.lines[call])?.extract().1;
    let (name, entry, first) = match kind {
        "critical" => (Some(*split_at_commas(arguments).get(2)?), call, call + 1),
        // The switch on its result follows, and the runtime always chooses the first case.
        _ => (None, call + 2, function.target(function.lines.get(call + 2)?.strip_prefix("    i32 1, ")?)?),
    };
    let lines = explore(function, first, &format!("@__kmpc_end_{kind}"))?;
    let starts = lines.iter().filter(|&&at| at != call + 1 && function.block(at).start == at);
    starts.flat_map(|&at| function.entries(at)).all(|at| at == entry || lines.contains(&at)).then_some(())?;

    let accesses = |opcode| {
        let is_shared = move |at: &&usize| {
            function
                .at(**at)
                .is_some_and(|it| it.opcode == opcode && !private.contains(value_of(it.operands[1])))
        };
        lines.iter().filter(is_shared).copied()
    };
    let mut sites = Vec::new();
    for at in accesses("store") {
        let (stored, address) = (function.at(at)?.operands[0], function.at(at)?.operands[1]);
        let is_old = |old: &str| function.source(old) == Some(function.place(address));
        let update = function.arithmetic(stored, is_old).filter(|it| function.block(at).contains(&it.at));
        let update = update.or_else(|| function.extreme(at))?;
        let loads = update.olds.iter().map(|old| function.definition(old, &["load"]).map(|it| it.0));
        let loads =
            Option::<Vec<_>>::from_iter(loads).filter(|loads| loads.iter().all(|it| lines.contains(it)))?;
        // Two targets may be one, unless they are the parts of a complex number that is merged.
        let is_apart = |other| {
            name.is_none()
                && function.at(other).is_some_and(|it| function.are_fields(it.operands[1], address))
        };
        accesses("store").filter(|other| (loads[0]..at).contains(other)).all(is_apart).then_some(())?;
        (function.block(update.at).contains(&loads[0])).then_some(())?;
        // An extreme's address may be defined only later, and that of its first load is the same.
        let address = function.at(loads[0])?.operands[1];
        sites.push(Site::new(update, address, stored.split(' ').next()?, [&loads[..], &[at]].concat())?);
    }
    let is_noted = |at: &usize| !sites.iter().any(|site| site.accesses.contains(at));
    let mut loads = Vec::from_iter(accesses("load").filter(is_noted));
    if name.is_none() {
        // A combiner of the user's may have been inlined. It gets its addresses from memory, and may load or change either side.
        let is_own = |at| function.at(at).is_some_and(|it| function.is_in_frame(it.operands[1]));
        (loads.drain(..).all(is_own) && !accesses("store").any(is_own)).then_some(())?;
    }
    let reading = if loads.is_empty() { None } else { Some(reading(function, &lines, &loads, private)?) };
    (!sites.is_empty()).then_some(Section { name, sites, reading })
}

/// `None` if the section with these lines changes a private variable that is not one number or pointer.
fn reading<'a>(
    function: &Function<'a>,
    lines: &BTreeSet<usize>,
    loads: &[usize],
    private: &HashSet<&str>,
) -> Option<Reading<'a>> {
    let starts =
        lines.iter().map(|&at| function.lines[at]).filter(|line| line.contains("@llvm.lifetime.start"));
    let inner = HashSet::<_>::from_iter(starts.flat_map(names).map(|name| function.place(name)));
    let mut changed = BTreeSet::new();
    for store in lines.iter().filter_map(|&at| function.at(at)).filter(|it| it.opcode == "store") {
        let address = value_of(store.operands[1]);
        if private.contains(address) && !inner.contains(address) {
            let (_, variable) =
                function.definition(address, &["alloca"]).filter(|it| !lines.contains(&it.0))?;
            let is_single = variable.operands.get(1).is_some_and(|it| it.starts_with("align "));
            size_of(variable.operands[0]).filter(|_| is_single)?;
            changed.insert((variable.operands[0], variable.result?));
        }
    }
    let sized = |&at: &usize| {
        let load = function.at(at).filter(|it| !it.operands[1].contains("addrspace"))?;
        Some((at, size_of(load.operands[0])?))
    };
    let ends =
        lines.iter().flat_map(|&at| successors(function, at)).flatten().filter(|at| !lines.contains(at));
    let (loads, ends) = (Option::<Vec<_>>::from_iter(loads.iter().map(sized))?, BTreeSet::from_iter(ends));
    (loads.len() <= MOST_LOADS).then_some(Reading { loads, changed, ends: ends.into_iter().collect() })
}

/// The calls that begin and end a merge at this line, if they wait for the team although nothing but a barrier follows.
pub fn needless_wait(function: &Function, call: usize, private: &HashSet<&str>) -> Option<Vec<usize>> {
    function.lines[call].contains(" call i32 @__kmpc_reduce(").then_some(())?;
    let (_, [label]) =
        regex!(r"^  switch .*, (label \S+) \[$").captures(function.lines.get(call + 1)?)?.extract();
    let sequel = function.target(label)?;
    let is_shared_store = |&at: &usize| {
        function.at(at).is_some_and(|it| it.opcode == "store" && !private.contains(value_of(it.operands[1])))
    };
    let ends = function.entries(sequel).into_iter().filter(|&at| at != call + 1).map(|branch| branch - 1);
    let calls = Vec::from_iter([call].into_iter().chain(ends));
    let is_end = |&at: &usize| function.lines[at].starts_with("  call void @__kmpc_end_reduce(");
    (calls[1..].iter().all(is_end)
        && !explore(function, sequel, "@__kmpc_barrier(")?.iter().any(is_shared_store))
    .then_some(calls)
}

/// The lines from `first` on. `None` if they do anything but compute, load and store, or can be left otherwise than by a call of `end`.
fn explore(function: &Function, first: usize, end: &str) -> Option<BTreeSet<usize>> {
    let (mut lines, mut ahead) = (BTreeSet::new(), vec![first]);
    while let Some(at) = ahead.pop() {
        let line = function.lines.get(at)?;
        if line.contains(end) || !lines.insert(at) {
            continue;
        }
        ahead.extend(successors(function, at)?);
    }
    Some(lines)
}

/// The lines that may follow one, if that only computes, loads, stores or branches.
fn successors(function: &Function, at: usize) -> Option<Vec<usize>> {
    let line = function.lines[at];
    match function.at(at) {
        _ if is_remark(line) || line.starts_with("  call void @llvm.stackrestore") => Some(vec![at + 1]),
        Some(branch) if branch.opcode == "br" => branch
            .operands
            .iter()
            .filter(|it| it.starts_with("label "))
            .map(|it| function.target(it))
            .collect(),
        Some(it) if is_pure(it) || matches!(it.opcode, "load" | "store") && it.modifiers.is_empty() => {
            Some(vec![at + 1])
        }
        _ => None,
    }
}
