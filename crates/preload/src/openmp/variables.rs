//! The values of the `OMP_` variables, as the program's own runtime would read them. libomp accepts more than libgomp does.

use super::exports::is_llvms;
use super::schedule::{Kind, Schedule};
use crate::base::context::{MAIN, me};
use crate::base::cores::processors;
use lockclock::runtime;

/// libomp's words for each truth, with how many of their letters it needs.
const TRUE: [(&str, usize); 7] =
    [("true", 1), ("on", 2), ("1", 1), (".true.", 2), (".t.", 2), ("yes", 1), ("enabled", 7)];
const FALSE: [(&str, usize); 7] =
    [("false", 1), ("off", 2), ("0", 1), (".false.", 2), (".f.", 2), ("no", 1), ("disabled", 8)];

/// A variable's value. libgomp has complained of one that makes no sense, but libomp is never started.
pub fn read<T>(name: &str, parse: impl FnOnce(&str) -> Option<T>) -> Option<T> {
    let text = std::env::var(name).ok()?;
    let value = parse(&normalised(&text));
    if value.is_none() && me() == MAIN && is_llvms() {
        runtime::warn(format_args!("{name}={text} is not understood, and is ignored"));
    }
    value
}

pub fn normalised(text: &str) -> String {
    text.replace(char::is_whitespace, "").to_lowercase()
}

pub fn positive(text: &str) -> Option<u32> {
    text.parse().ok().filter(|&number| number > 0 || is_llvms()).map(|number: u32| number.max(1))
}

pub fn boolean(text: &str) -> Option<bool> {
    let fits = |&(word, least): &(&str, usize)| {
        text.len() >= least && (word.starts_with(text) || text.starts_with(word))
    };
    let loosely =
        || [(TRUE, true), (FALSE, false)].into_iter().find(|it| it.0.iter().any(fits)).map(|it| it.1);
    if is_llvms() { loosely() } else { text.parse().ok() }
}

/// Such as `4,2`. For libomp, a level that is left empty has the size of the one before.
pub fn sizes(list: &str) -> Option<Vec<u32>> {
    if !is_llvms() {
        return list.split(',').map(positive).collect();
    }
    let mut last = processors();
    let size =
        |text: &str| if text.is_empty() { Some(last) } else { positive(text) }.inspect(|&size| last = size);
    list.split_terminator(',').map(size).collect::<Option<Vec<_>>>().filter(|sizes| !sizes.is_empty())
}

/// Whether `OMP_PROC_BIND` has a policy for an inner level, which turns nesting on.
pub fn binds_several_levels() -> bool {
    let is_policy = |it: &str| ["master", "primary", "close", "spread"].contains(&it);
    read("OMP_PROC_BIND", |list| Some(list.contains(',') && list.split(',').all(is_policy))) == Some(true)
}

/// Such as `monotonic:dynamic,4`.
pub fn schedule(text: &str) -> Option<Schedule> {
    let (modifier, text) = text.split_once(':').unwrap_or(("", text));
    let (kind, chunk) = text.split_once(',').unwrap_or((text, "0"));
    let kind = match kind {
        "static" => Kind::Static,
        "dynamic" => Kind::Dynamic,
        "static_steal" if is_llvms() => Kind::Dynamic,
        "guided" => Kind::Guided,
        "auto" => Kind::Auto,
        _ => return None,
    };
    let monotonic = modifier == "monotonic" || modifier.is_empty() && kind == Kind::Static && !is_llvms();
    Some(Schedule { monotonic, ..Schedule::new(kind, chunk.parse().ok()?) })
}

/// The two runtimes rank the three variables in opposite orders.
pub fn stack_bytes() -> Option<usize> {
    let mut variables = [("OMP_STACKSIZE", 10), ("GOMP_STACKSIZE", 10), ("KMP_STACKSIZE", 0)];
    if is_llvms() {
        variables.reverse();
    }
    variables.into_iter().find_map(|(name, shift)| read(name, |text| bytes(text, shift)))
}

/// Such as `64m`, or `64mb` for libomp. A bare number is shifted by so many bits.
fn bytes(text: &str, bare_shift: usize) -> Option<usize> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let shift = match unit {
        "" => bare_shift,
        "b" => 0,
        _ if is_llvms() => {
            10 + 10
                * ["k", "m", "g", "t"].iter().position(|&it| it == unit.strip_suffix('b').unwrap_or(unit))?
        }
        _ => 10 + 10 * ["k", "m", "g"].iter().position(|&it| it == unit)?,
    };
    number.parse::<usize>().ok()?.checked_mul(1 << shift)
}
