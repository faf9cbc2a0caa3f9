//! Which local variables another thread could reach, going by GCC's dump of the optimised functions.

use super::dumps;
use std::collections::{HashMap, HashSet};

/// Each function's text, by its name in assembly.
pub struct Escapes<'a>(HashMap<&'a str, &'a str>);

impl<'a> Escapes<'a> {
    pub fn new(dump: &'a str) -> Self {
        Self(dumps::functions(dump).collect())
    }

    /// Each `volatile` statement whose target may be shared, in the same `dump` with the flag `lineno`. A dump does not
    /// tell a local variable from a global of its name, so that must be no part of a symbol that the `listing` uses.
    pub fn shared_statements<'d>(&self, dump: &'d str, listing: &str) -> Vec<&'d str> {
        let symbols = std::cell::LazyCell::new(|| {
            let all = regex!(r#"\(symbol_ref\S* \("([^"]+)"\)"#).captures_iter(listing);
            all.map(|it| it.extract::<1>().1[0]).collect::<HashSet<_>>()
        });
        let is_own = |function: &str, statement: &str| {
            let statement = dumps::without_places(statement);
            let name = variable(statement.split_once("={v}")?.0)?;
            let mut declared =
                regex!(r"(?m)^  (\w+) (?:[^=\n]* )?(\w+)(?:\[\d+\])*;$").captures_iter(self.0.get(function)?);
            let is_own = !name.starts_with('_')
                && declared.any(|it| it[2] == *name && !matches!(&it[1], "static" | "extern" | "return"))
                && self.is_private(function, name)
                && !symbols.iter().any(|it| {
                    *it == name
                        || it.contains(&format!("{}{name}", name.len()))
                        || it.starts_with(&format!("{name}."))
                });
            is_own.then_some(())
        };
        let shared = dumps::functions(dump).flat_map(|(function, body)| {
            dumps::volatile_accesses(body).filter(move |it| is_own(function, it).is_none())
        });
        shared.collect()
    }

    /// Whether no other thread can reach what the RTL of `function` calls `expression`, which lies in its frame and is `volatile`.
    pub fn is_private(&self, function: &str, expression: &str) -> bool {
        self.is_private_among(function, expression, |body| {
            let operands = dumps::volatile_accesses(body).flat_map(|line| line.split("={v}"));
            operands.map(|it| (!it.contains('&')).then(|| variable(it).unwrap_or_default())).collect()
        })
    }

    /// The same for any access.
    pub fn is_always_private(&self, function: &str, expression: &str) -> bool {
        self.is_private_among(function, expression, |body| {
            // All are declared before the first block.
            Some(words(body.split("\n  <bb ").next()?).collect())
        })
    }

    /// `candidates` gives, from the function's text, the variables that an expression without a name may be, if it can.
    fn is_private_among(
        &self,
        function: &str,
        expression: &str,
        candidates: fn(&str) -> Option<Vec<&str>>,
    ) -> bool {
        let Some(body) = self.0.get(function.strip_suffix(".cold").unwrap_or(function)) else { return false };
        // A function that makes its result in place is given the address too.
        let results = body.lines().filter(|line| dumps::is_made_in_place(line)).map(str::trim_start);
        let taken = body.split('&').skip(1).chain(results);
        let lent = HashSet::<_>::from_iter(
            taken.filter_map(|it| words(it).next().filter(|word| it.starts_with(word))),
        );
        let is_lent = |name| lent.contains(name);
        match regex!(r"^MEM.*\*\)(_\d+)").captures(expression) {
            // Variables that share a place lose their names to a pointer that the dump does not know. It may be any of them.
            Some(pointer) => {
                words(body).all(|word| *word != pointer[1])
                    && candidates(body).is_some_and(|all| !all.into_iter().any(is_lent))
            }
            None => variable(expression).is_some_and(|name| !is_lent(name)),
        }
    }
}

/// The variable that an expression is a part of, unless it goes through a pointer.
fn variable(expression: &str) -> Option<&str> {
    words(expression).next().filter(|&first| first != "MEM" && !expression.contains(['*', '>']))
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    regex!(r"\w+").find_iter(text).map(|word| word.as_str())
}
