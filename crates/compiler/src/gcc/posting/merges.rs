//! Proves, on the dump of a function's statements, that its merges take their operands from the thread's private copies.
//!
//! GCC puts a combiner of the user's into the merge as if it were its own, and that may add one part of `omp_out` to another. The RTL
//! shows that each store is an update, but not where a register has got its address. The statements do. If a stored value depends on
//! only one load that may be of shared memory, that load is the update's old value.

use std::collections::{BTreeSet, HashMap, HashSet};

/// How far the making of an address is followed.
const DEPTH: usize = 20;

/// Whether `expression` names a part of a Fortran array's descriptor. A user's type may have an `offset` too, but no bounds beside it.
pub fn is_descriptors(expression: &str, statements: &str) -> bool {
    let part = regex!(r"^(.*(?:\.|->))(?:data|offset|span|dim\[\d+\]\.(?:[lu]bound|stride)|dtype\.\w+)$");
    let has_bounds = |whole: &str| statements.contains(&format!(" {whole}dim[0]."));
    statements.contains("(kind=") && part.captures(expression).is_some_and(|it| has_bounds(&it[1]))
}

/// Whether that holds for every merge of the function.
pub fn have_private_operands(statements: &str) -> bool {
    let function = Function::new(statements);
    let Some(merged) = function.merged() else { return false };
    let assignments = Vec::from_iter(merged.into_iter().filter_map(|at| assignment(function.lines[at])));
    let made = HashMap::from_iter(assignments.iter().copied().filter(|it| is_value(it.0)));
    let mut stores = assignments.iter().filter(|it| !is_value(it.0));
    stores.all(|&(_, value)| function.has_one_shared_load(value, &made))
}

struct Function<'a> {
    statements: &'a str,
    lines: Vec<&'a str>,
    /// Of each value.
    definitions: HashMap<&'a str, &'a str>,
    /// Of each local variable.
    types: Vec<(&'a str, &'a str)>,
}

/// A statement's target and its source.
fn assignment(line: &str) -> Option<(&str, &str)> {
    let line = line.strip_prefix("# ").filter(|it| it.contains(" = PHI <")).unwrap_or(line);
    line.trim_end_matches(';').split_once(" = ").filter(|_| !line.starts_with('#'))
}

/// Whether it is a value that is assigned once, and no place in memory.
fn is_value(expression: &str) -> bool {
    regex!(r"^(?:[\w$]+(?:\.[\d_][\w$]*)*)?_\d+$").is_match(expression)
}

fn values(expression: &str) -> impl Iterator<Item = &str> {
    regex!(r"[\w.$]+").find_iter(expression).map(|it| it.as_str()).filter(|it| is_value(it))
}

/// Whether a statement's source is a place in memory.
fn is_load(source: &str) -> bool {
    let is_place = regex!(r"^[A-Za-z_$]([\w.$]|->|\(D\)|\[[^\]]*\])*$").is_match(source);
    is_place && !is_value(source.trim_end_matches("(D)"))
        || regex!(r"^(\*|\(\*|MEM|\.\w*(LOAD|GATHER)|__builtin_ia32_\w*(gather|load))").is_match(source)
        || wrapped(source).is_some_and(is_load)
}

/// What a source takes a part of, or sees as another type.
fn wrapped(source: &str) -> Option<&str> {
    let wrapper = regex!(
        r"^(?:(?:REAL|IMAG)PART_EXPR <(.*)>|BIT_FIELD_REF <(.*), \d+, \d+>|VIEW_CONVERT_EXPR<.*?>\((.*)\))$"
    );
    wrapper.captures(source)?.iter().skip(1).flatten().next().map(|it| it.as_str())
}

impl<'a> Function<'a> {
    fn new(statements: &'a str) -> Self {
        let lines = Vec::from_iter(statements.lines().map(str::trim));
        let definitions =
            lines.iter().filter_map(|line| assignment(line)).filter(|it| is_value(it.0)).collect();
        let declared = |line: &&'a str| {
            let (_, [kind, name]) = regex!(r"^(\S.*) ([\w.$]+)(?:\[[^\]]*\])*;$").captures(line)?.extract();
            Some((name, kind))
        };
        let types = lines.iter().take_while(|it| !it.starts_with("<bb ")).filter_map(declared).collect();
        Self { statements, lines, definitions, types }
    }

    /// The lines that may run within a merge. `None` if there is none, or they cannot be followed.
    fn merged(&self) -> Option<BTreeSet<usize>> {
        let label = |at: usize| Some((regex!(r"^<bb \d+>").find(self.lines[at])?.as_str(), at));
        let blocks = HashMap::<_, _>::from_iter((0..self.lines.len()).filter_map(label));
        let starts = (0..self.lines.len()).filter(|&at| self.lines[at].contains("GOMP_atomic_start ("));
        let (mut ahead, mut found) = (Vec::from_iter(starts), BTreeSet::new());
        while let Some(at) = ahead.pop() {
            let line = *self.lines.get(at)?;
            if line.contains("GOMP_atomic_end (") || line == "}" || !found.insert(at) {
                continue;
            }
            for target in regex!(r"<bb \d+>").find_iter(line) {
                ahead.push(*blocks.get(target.as_str())?);
            }
            if !line.starts_with("goto ") || self.lines.get(at + 1) == Some(&"else") {
                ahead.push(at + 1);
            }
        }
        (!found.is_empty()).then_some(found)
    }

    /// `made` has the values that the merges make. The compiler may have put the results of several updates into one vector.
    fn has_one_shared_load(&self, stored: &'a str, made: &HashMap<&'a str, &'a str>) -> bool {
        if let Some(vector) = made.get(stored).filter(|it| it.starts_with('{')) {
            return values(vector).all(|lane| self.has_one_shared_load(lane, made));
        }
        let (mut ahead, mut seen, mut shared) = (vec![stored], HashSet::new(), 0);
        while let Some(value) = ahead.pop() {
            match made.get(value).filter(|_| seen.insert(value)) {
                Some(load) if is_load(load) => {
                    shared += usize::from(!is_descriptors(load, self.statements) && !self.is_own(load, &[]))
                }
                Some(source) => ahead.extend(values(source)),
                None => {}
            }
        }
        shared <= 1
    }

    /// Whether a place lies in a private copy.
    fn is_own(&self, place: &'a str, path: &[&'a str]) -> bool {
        let place = wrapped(place).unwrap_or(place);
        let pointer = regex!(r"^(?:MEM(?: <.*?>)? ?\[\(.*?[*&](?: \w+)?\)|\(?\*)(&?[\w$]+(?:\.\d[\w$]*)*)");
        match pointer.captures(place).and_then(|it| it.get(1)) {
            Some(pointer) => self.points_to_own(pointer.as_str(), path),
            // A global of the same name cannot be told from it. That is the reduction's own, of which a combiner gets one number.
            None => regex!(r"^([\w.$]+)(?:\[[^\]]*\])*$").captures(place).is_some_and(|it| {
                self.is_declared(&it[1], |kind| !regex!(r"\b(static|extern|struct|union)\b").is_match(kind))
            }),
        }
    }

    fn is_declared(&self, name: &str, accepts: impl Fn(&str) -> bool) -> bool {
        let mut kinds = self.types.iter().filter(|it| it.0 == name).peekable();
        kinds.peek().is_some() && kinds.all(|it| accepts(it.1))
    }

    /// Whether an address is that of a private copy. `path` has the values that are being followed to it, round any loops.
    fn points_to_own(&self, pointer: &'a str, path: &[&'a str]) -> bool {
        if let Some(place) = pointer.strip_prefix('&') {
            return self.is_own(place, path);
        } else if pointer == "0B" || path.contains(&pointer) {
            return true;
        }
        let Some(&source) = self.definitions.get(pointer).filter(|_| path.len() < DEPTH) else {
            return false;
        };
        let path = &[path, &[pointer]].concat();
        if let Some(arms) = source.strip_prefix("PHI <") {
            let mut arms = arms.split(", ").map(|arm| arm.rsplit_once('(').map_or(arm, |it| it.0));
            arms.all(|arm| self.points_to_own(arm, path))
        } else if is_load(source) {
            let is_array = |kind: &str| regex!(r"^struct array\d+_\w+\(kind=\d+\)$").is_match(kind);
            source.strip_suffix(".data").is_some_and(|array| self.is_declared(array, is_array))
        } else if source.starts_with('&') && !source.contains(" + ") || source.starts_with("&MEM") {
            self.points_to_own(source, path)
        } else if let Some(sum) = regex!(r"^(?:\(.*\) )?(&?[\w.$]+)(?: \+ (\S+))?$").captures(source) {
            sum.iter().skip(1).flatten().any(|term| self.points_to_own(term.as_str(), path))
        } else {
            regex!(r"^__builtin_(alloca\w*|malloc|calloc) \(").is_match(source)
        }
    }
}
