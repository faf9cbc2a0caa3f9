//! What the user has said of a job's code, and how that reaches its workers.

use crate::names::{file_name, python_package, stem};
use serde::{Deserialize, Serialize};

/// The name by which `--trust` means generated code.
pub const GENERATED: &str = "jit";
const ALL: &str = "all";

/// What a job's workers share, on which some libraries' safety depends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sharing {
    /// They are ranks.
    Regions,
    /// They are threads.
    Everything {
        /// Whether the job has `--consistency release`.
        mutexes_publish: bool,
    },
}

/// `--strict` and `--trust`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// Whether the job is strict, whatever its code.
    pub is_strict: bool,
    /// Sorted, so that two policies which mean the same are equal.
    names: Vec<String>,
}

impl Policy {
    /// The variable in which a node gives it to its workers.
    pub const VARIABLE: &str = "LOCKCLOCK_POLICY";

    /// Each of the `lists` has names with commas between them.
    pub fn new<'a>(is_strict: bool, lists: impl IntoIterator<Item = &'a str>) -> Self {
        let names = lists.into_iter().flat_map(|list| list.split(',')).map(str::trim);
        let mut names: Vec<_> = names.filter(|name| !name.is_empty()).map(String::from).collect();
        names.sort();
        names.dedup();
        Self { is_strict, names }
    }

    /// The value of [`Self::VARIABLE`].
    pub fn encode(&self) -> String {
        format!("{}:{}", self.is_strict, self.names.join(","))
    }

    /// Reads that.
    pub fn decode(value: &str) -> Option<Self> {
        let (is_strict, names) = value.split_once(':')?;
        Some(Self::new(is_strict.parse().ok()?, [names]))
    }

    /// Whether the user vouches for generated code.
    pub fn trusts_generated(&self) -> bool {
        self.names.iter().any(|name| name == GENERATED || name == ALL)
    }

    /// Whether the user vouches for this file. Folders do not count, and nor does a library's version.
    pub fn trusts(&self, path: &str) -> bool {
        let (own_name, own_stem) = (file_name(path.as_bytes()), stem(path.as_bytes()));
        let is_library = |name: &[u8]| name.ends_with(b".a") || name.windows(3).any(|part| part == b".so");
        self.names.iter().filter(|&name| name != GENERATED).any(|name| {
            let given = file_name(name.as_bytes());
            let given_stem = if is_library(given) { stem(given) } else { given };
            let has_stem = own_stem == given_stem || own_stem.strip_prefix(b"lib") == Some(given);
            name == ALL
                || own_name == given
                || is_library(own_name) && has_stem
                || python_package(path).is_some_and(|package| package.eq_ignore_ascii_case(name))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_policy_reaches_a_worker_as_it_was_given() {
        for policy in [Policy::default(), Policy::new(true, ["b, a:c", "", "b"])] {
            assert_eq!(Policy::decode(&policy.encode()), Some(policy));
        }
    }

    #[test]
    fn a_library_has_several_names_and_a_program_one() {
        let trusts = |name, path| Policy::new(false, [name]).trusts(path);
        for name in ["libfoo.so.1", "libfoo.so", "./libfoo.so.1.2", "libfoo", "foo", "all"] {
            assert!(trusts(name, "/lib/libfoo.so.1"), "{name}");
        }
        for name in ["libfo", "libfoo2.so", "lib", "jit"] {
            assert!(!trusts(name, "/lib/libfoo.so.1"), "{name}");
        }
        assert!(trusts("./solver-2", "/home/solver-2"));
        assert!(!trusts("solver", "/home/solver-2"));
        assert!(trusts("scipy", "/site-packages/scipy.libs/libx.so"));
    }
}
