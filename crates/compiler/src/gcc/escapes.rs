//! Which local variables another thread could reach, going by GCC's dump of the optimised functions.

use std::collections::HashMap;

/// Each function's text, by its name in assembly.
pub struct Escapes<'a>(HashMap<&'a str, &'a str>);

impl<'a> Escapes<'a> {
    pub fn new(dump: &'a str) -> Self {
        let named = dump.split("\n;; Function ").filter_map(|function| {
            let (names, body) = function.split_once(", funcdef_no=")?;
            Some((names.rsplit_once('(')?.1.trim_start_matches('*'), body))
        });
        Self(named.collect())
    }

    /// Whether `function` never takes the address of anything that is called `variable`.
    pub fn is_private(&self, function: &str, variable: &str) -> bool {
        let body = self.0.get(function.strip_suffix(".cold").unwrap_or(function));
        body.is_some_and(|body| {
            let mut after = body.split('&').skip(1).filter_map(|taken| taken.strip_prefix(variable));
            after.all(|rest| rest.starts_with(|letter: char| letter.is_alphanumeric() || letter == '_'))
        })
    }
}
