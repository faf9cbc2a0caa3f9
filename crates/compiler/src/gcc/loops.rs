//! Reads, in GCC's dump of an optimised function, the loops of compare-and-swap that it makes of `omp atomic` and `reduction`.
//!
//! A loop is *plain* if it is relaxed, combines the word with one value from outside, and nothing after it uses what it has computed.
//! Nothing ties a statement of the dump to an instruction. So something is proved only if it holds for all of a function's loops of one width.

use std::collections::{BTreeSet, HashMap};

/// What is known of a function's loops of one width, which are all plain, and its only relaxed compare-and-swaps of that width.
/// Each of its atomic loads of that width only gives such a loop its first guess.
pub struct Plain<'a> {
    /// Their operators, as the dump writes them.
    pub operators: BTreeSet<&'a str>,
    /// Whether one multiplies by a constant. GCC may do that by adding the word to itself.
    pub scales: bool,
}

/// What a name stands for within a loop.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    Old,
    New,
    Outcome,
    Found,
}

/// That, if it is so of this function's words of `bytes`.
pub fn prove(function: &str, bytes: usize) -> Option<Plain<'_>> {
    let blocks: Vec<Vec<&str>> = function.split("\n  <bb ").skip(1).map(statements).collect();
    let uses = count_names(blocks.iter().flatten());
    let is_swap = |statement: &&str| {
        let size = regex!(r"\.ATOMIC_COMPARE_EXCHANGE \(.*, (\d+), \w+, \w+\)").captures(statement);
        size.is_some_and(|size| size[1].parse::<usize>().is_ok_and(|size| size & 0xff == bytes))
    };
    let (mut operators, mut beginnings, mut scales) = (BTreeSet::new(), Vec::new(), false);
    for block in blocks.iter().filter(|block| block.iter().any(is_swap)) {
        let (operator, roles) = read_loop(block)?;
        let within = count_names(block);
        roles.keys().all(|name| uses.get(name) == within.get(name)).then_some(())?;
        operators.insert(operator);
        scales |= block.iter().any(|it| regex!(r" \* -?\d|= -?\d\S* \* ").is_match(it));
        beginnings.push(block[1]);
    }
    let load = format!("__atomic_load_{bytes} (");
    let all = || blocks.iter().flatten().copied();
    for mut statement in all().filter(|statement| statement.contains(&load)) {
        while !beginnings.contains(&statement) {
            let (name, _) = statement.split_once(" = ").filter(|(name, _)| uses.get(name) == Some(&2))?;
            let passes_on =
                |other: &&str| other.split_once(" = ").is_some_and(|it| converted(it.1) == Some(name));
            let begins_with = |phi: &&str| names(phi).any(|other| other == name);
            statement = beginnings.iter().copied().find(begins_with).or_else(|| all().find(passes_on))?;
        }
    }
    (!function.contains("__atomic_compare_exchange")).then_some(Plain { operators, scales })
}

/// Whether a function has a fence that orders earlier accesses, and that is no instruction.
pub fn has_weak_release(function: &str) -> bool {
    regex!(r"__atomic_thread_fence \([^0125]").is_match(function)
}

/// The rest of a block's heading, and then what it does.
fn statements(block: &str) -> Vec<&str> {
    let lines = block.lines().map(|line| line.trim().trim_end_matches(';'));
    lines.filter(|line| !line.is_empty() && !line.starts_with("# DEBUG")).collect()
}

/// The names of values in static single assignment.
fn names(statement: &str) -> impl Iterator<Item = &str> {
    regex!(r"[\w.$]*_\d+\b").find_iter(statement).map(|name| name.as_str())
}

fn count_names<'a: 'b, 'b>(statements: impl IntoIterator<Item = &'b &'a str>) -> HashMap<&'a str, usize> {
    let mut counts = HashMap::new();
    statements.into_iter().flat_map(|it| names(it)).for_each(|name| *counts.entry(name).or_default() += 1);
    counts
}

/// The name that an expression copies or converts. The instructions show whether that changes its value.
fn converted(expression: &str) -> Option<&str> {
    let found =
        regex!(r"^(?:(?:\(.*\) )?([\w.$]+)|VIEW_CONVERT_EXPR<.*>\(([\w.$]+)\))$").captures(expression)?;
    found.get(1).or(found.get(2)).map(|name| name.as_str())
}

/// The operator of a block that is such a loop, and all the names that it sets.
fn read_loop<'a>(block: &[&'a str]) -> Option<(&'a str, HashMap<&'a str, Role>)> {
    let [heading, phi, body @ .., test, again, "else", _] = block else { return None };
    let (_, [old]) = regex!(r"^# (\S+) = PHI <").captures(phi)?.extract();
    let (mut roles, mut operator) = (HashMap::from([(old, Role::Old)]), None);
    for statement in body {
        let (name, expression) = statement.split_once(" = ")?;
        let role_of = |name: &str| roles.get(name).copied();
        let role = if let Some(source) = converted(expression) {
            role_of(source)?
        } else if let Some(part) = regex!(r"^REALPART_EXPR <(\S+)>$").captures(expression) {
            (role_of(&part[1])? == Role::Outcome).then_some(Role::Found)?
        } else if let Some(swap) =
            regex!(r"^\.ATOMIC_COMPARE_EXCHANGE \((.*), (\S+), (\S+), \d+, 0, 0\)$").captures(expression)
        {
            let is_fixed = names(&swap[1]).all(|name| role_of(name).is_none());
            let swaps = (role_of(&swap[2])?, role_of(&swap[3])?) == (Role::Old, Role::New);
            (is_fixed && swaps).then_some(Role::Outcome)?
        } else {
            let (sign, operands) = binary(expression)?;
            let takes_old_once = match operands.map(role_of) {
                [Some(Role::Old), None] => true,
                [None, Some(Role::Old)] => sign != "-",
                _ => false,
            };
            (takes_old_once && operator.replace(sign).is_none()).then_some(Role::New)?
        };
        roles.insert(name, role);
    }
    let (_, compared) = regex!(r"^if \((\S+) != (\S+)\)$").captures(test)?.extract();
    let compared = compared.map(|name| roles.get(name).copied());
    let is_retried =
        matches!(compared, [Some(Role::Old), Some(Role::Found)] | [Some(Role::Found), Some(Role::Old)])
            && again.starts_with(&format!("goto <bb {}>", heading.split('>').next()?));
    Some((operator.filter(|_| is_retried)?, roles))
}

fn binary(expression: &str) -> Option<(&str, [&str; 2])> {
    if let Some(found) = regex!(r"^(MIN|MAX)_EXPR <([^,]+), ([^,]+)>$").captures(expression) {
        let (_, [operator, left, right]) = found.extract();
        return Some((operator, [left, right]));
    }
    let (_, [left, operator, right]) = regex!(r"^(\S+) ([-+*]) (\S+)$").captures(expression)?.extract();
    Some((operator, [left, right]))
}
