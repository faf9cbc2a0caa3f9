//! Finds the `volatile` variables whose data gfortran treats as any other.
//!
//! Of one that is reached through an address, it makes only the address volatile. Natively that has the data loaded afresh too, but
//! nothing in the assembly tells those accesses from the rest.

use super::dumps;
use crate::step::Step;
use std::collections::HashMap;
use std::path::Path;
use std::process::Stdio;

/// Why a file with these [`symbols`] cannot be marked. `statements` is its dump, from before they were optimised.
pub fn obstacle(symbols: Option<String>, statements: &str) -> Option<String> {
    let Some(symbols) = symbols else {
        return Some(
            "has variables that gfortran cannot list, so that a volatile one could be missed".into(),
        );
    };
    let name = dumps::functions(statements)
        .find_map(|(_, body)| behind_pointer(body).map(String::from))
        .or_else(|| named_plainly(&symbols, statements))?;
    Some(format!("has a volatile variable, `{name}`, whose accesses gfortran does not show"))
}

/// A variable of this function's that is a dummy argument, a pointer, allocatable, automatic, an alias, or one that OpenMP shares by its address.
fn behind_pointer(body: &str) -> Option<&str> {
    let declarations = regex!(r"(?m)^  (volatile )?(?:kind=|[^=;\n])* [*&] (?:restrict )?([\w.]*_\d+);$")
        .captures_iter(body);
    let to_volatile: HashMap<_, _> =
        declarations.filter_map(|it| Some((it.get(2)?.as_str(), it.get(1).is_some()))).collect();
    let is_followed_plainly =
        |pointer| body.contains(&format!("  *{pointer} = ")) || body.contains(&format!(" = *{pointer};"));
    let mut loads = regex!(r"(?m)^  (\S+) =(\{v\}|) (.*);$").captures_iter(body).map(|it| it.extract().1);
    let [.., source] = loads.find(|&[pointer, volatile, source]| {
        !source.contains("CLOBBER")
            && to_volatile
                .get(pointer)
                .is_some_and(|&is_so| !volatile.is_empty() || is_so && is_followed_plainly(pointer))
    })?;
    let variable = source.rsplit("->").next()?;
    Some(variable.strip_suffix(".data").unwrap_or(variable))
}

/// The front end's list of each procedure's symbols and code. That takes another run, for which a pipe is no source. It
/// must come first, since it empties the files that options such as `--coverage` ask for.
pub fn symbols(compiler: &Step) -> Option<String> {
    compiler.arguments.first().filter(|source| Path::new(source).is_file())?;
    let lister = compiler.with_value("-o", "/dev/null").with(["-fsyntax-only", "-fdump-fortran-original"]);
    let listed = lister.output(Stdio::piped(), Stdio::null()).ok().filter(|it| it.status.success())?;
    Some(String::from_utf8_lossy(&listed.stdout).into_owned())
}

/// Whether the front end's `code` names this variable, as it does by `SCOPE:VARIABLE`.
fn uses(code: &str, variable: &str) -> bool {
    regex!(r"\w:(\w+)").captures_iter(code).any(|it| it[1] == *variable)
}

/// A volatile text, a variable that a `READ` stores to, or one that only the user of its module has declared volatile.
fn named_plainly(symbols: &str, statements: &str) -> Option<String> {
    let is_plain_in = |procedure: &str, variable: &str| {
        let is_it = |operand: &str| regex!(r"^\w+").find(operand).is_some_and(|it| it.as_str() == variable);
        let is_procedures = |name: &str| name.contains(procedure) || name.starts_with("MAIN__");
        let bodies = dumps::functions(statements).filter(|(name, _)| is_procedures(name));
        let mut assignments =
            bodies.flat_map(|(_, body)| regex!(r"(?m)^  (\S+) = (\S+);$").captures_iter(body));
        // A name such as `flag.1_2` is that of a value which has been loaded.
        assignments
            .any(|it| it.extract::<2>().1.iter().any(|it| is_it(it) && !regex!(r"^\w+\.\d").is_match(it)))
    };
    let reads = regex!(r"(?m)^[ \d]+READ (.*)((?s:.*?))DT_END").captures_iter(symbols);
    let (controls, lists): (String, String) =
        reads.map(|it| it.extract::<2>().1.into()).unzip::<&str, &str, _, _>();
    symbols.split("procedure name = ").find_map(|scope| {
        let procedure = scope.lines().next()?;
        let entries = regex!(r"symbol: '(\w+)'.*\n(.*)\n.*attributes: .* VOLATILE(.*)").captures_iter(scope);
        let [name, ..] = entries.map(|it| it.extract().1).find(|[name, kind, attributes]| {
            let is_modules = attributes.contains("USE-ASSOC");
            kind.contains("CHARACTER") && (!is_modules || uses(symbols, name))
                || is_modules && is_plain_in(procedure, name)
                || uses(&lists, name)
                || attributes.contains("IN-NAMELIST") && controls.contains(" NML=")
        })?;
        Some(name.into())
    })
}
