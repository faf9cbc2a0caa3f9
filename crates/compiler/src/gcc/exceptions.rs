//! Tells code that looks at the exception flags of MXCSR from code that reads the register only to change its modes.
//!
//! A posted update raises no flag in its thread, so nothing is posted in a program that looks. To flush denormals is no such look.

use super::dumps;
use std::collections::HashSet;

const READ: &str = "__builtin_ia32_stmxcsr";
const FLAGS: i64 = 0x3f;

/// Whether flags that are read in this `dump` of optimised functions can reach anything but MXCSR itself.
pub fn are_tested(dump: &str) -> bool {
    dump.contains(READ)
        && dumps::functions(&dumps::without_places(dump)).any(|(_, body)| body.contains(READ) && tests(body))
}

fn tests(body: &str) -> bool {
    let (head, code) = body.split_once("\n  <bb ").unwrap_or(("", body));
    let locals = HashSet::<&str>::from_iter(names(head));
    // A value in a register is a version of a local variable, or a temporary. Other names are memory.
    let is_value = |name: &str| {
        let variable = regex!(r"^(.*?)(\.\d+)?_\d+$").captures(name).and_then(|it| it.get(1));
        variable.is_some_and(|it| it.is_empty() || name.contains('.') || locals.contains(it.as_str()))
    };
    let mut holders = HashSet::from([READ]);
    loop {
        let known = holders.len();
        for statement in code.lines().map(str::trim).filter(|line| !line.starts_with("# DEBUG")) {
            if !names(statement).any(|name| holders.contains(name)) || drops_flags(statement) {
                continue;
            }
            match copy_made_by(statement).filter(|name| is_value(name)) {
                Some(name) => holders.insert(name),
                None => return true,
            };
        }
        if holders.len() == known {
            return false;
        }
    }
}

fn names(text: &str) -> impl Iterator<Item = &str> {
    regex!(r"[A-Za-z_][\w.$]*").find_iter(text).map(|name| name.as_str())
}

fn drops_flags(statement: &str) -> bool {
    let mask = regex!(r"^\S+ = \S+ & (-?\d+);$").captures(statement).and_then(|it| it[1].parse().ok());
    mask.is_some_and(|mask: i64| mask & FLAGS == 0)
        || statement.starts_with("__builtin_ia32_ldmxcsr (")
        || statement.starts_with(READ)
}

/// The target of a statement that leaves each bit in its place, and has no other effect.
fn copy_made_by(statement: &str) -> Option<&str> {
    let copy = regex!(
        r"^(?:# )?([\w.$]+) = (?:__builtin_ia32_stmxcsr \(\);|PHI <.*>|(?:\([a-z ]*int\) )?[\w.$]+(?: [&|^] \S+)?;)$"
    );
    Some(copy.captures(statement)?.get(1)?.as_str())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_test(statements: &str) -> bool {
        are_tested(&format!(
            "\n;; Function f (f, funcdef_no=1)\n{{\n  int old;\n\n  <bb 2> :\n  _1 = {READ} ();\n{statements}\n}}"
        ))
    }

    #[test]
    fn to_change_restore_or_ask_for_a_mode_is_no_test() {
        assert!(!is_test(
            "_2 = _1 & 4294934527;\n_3 = _2 | 32768;\n__builtin_ia32_ldmxcsr (_3); [tail call]"
        ));
        assert!(!is_test("old_2 = (int) _1;\n# DEBUG old => old_2\ng ();\n__builtin_ia32_ldmxcsr (old_2);"));
        assert!(!is_test("_2 = _1 & 24576;\nreturn _2;"));
    }

    #[test]
    fn any_other_use_is_one() {
        for statements in [
            "_2 = _1 & 8;\nif (_2 != 0)",
            "saved = _1;",
            "saved_2 = _1;",
            "_2 = _1 << 8;\n__builtin_ia32_ldmxcsr (_2);",
            "g (_3);\n# _3 = PHI <0(2), _1(3)>",
        ] {
            assert!(is_test(statements), "{statements}");
        }
    }
}
