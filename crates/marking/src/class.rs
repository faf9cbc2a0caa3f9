//! Whether a file is marked, trusted or unknown, and what the user is told of the last.

use crate::names::{file_name, python_package};
use crate::note::{self, Unmarked};
use crate::policy::{GENERATED, Policy, Sharing};
use crate::trusted::{self, Symbols};
use object::read::elf::ElfFile64;
use object::{LittleEndian, Object, ObjectSymbol, ReadRef};
use std::fmt;

/// The most names that one line offers to `--trust`.
const MAX_NAMES: usize = 4;

/// The name by which `--trust` means the code of a program that uses the Rust crate.
pub const RUST_CODE: &str = "rust-code";
/// The descriptor of the verdict that the Rust crate gives its program. That marks ranks, whose regions allow only the crate's own
/// synchronisation. Threads share all their memory.
pub const CRATES_DESCRIPTOR: &[u8] = b"rust-code\0has plain moves for its atomic loads and stores\0";

/// Whether this part of a verdict is the Rust crate's.
pub fn is_crates(part: &Unmarked) -> bool {
    note::encode(std::slice::from_ref(part)) == CRATES_DESCRIPTOR
}

/// What is known of a file's synchronisation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Class {
    /// The runtime sees all of it.
    Marked,
    /// It has none that the runtime needs to see, for this reason.
    Trusted(String),
    /// The same, but only the user says so, of all of it or of a part. Nobody has read it for what the runtime could miss.
    Vouched(String),
    /// It may use plain loads and stores.
    Unknown(Unknown),
}

/// Code that may synchronise by plain loads and stores.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Unknown {
    /// The file at this path, which `lockclock cc` did not link.
    File(String),
    /// These inputs of the file at this path. There is at least one.
    Parts(String, Vec<Unmarked>),
    /// A trusted file's plain copy of an inline function with atomics, which marked code may call through a pointer.
    InlineCopy {
        /// The file.
        path: String,
        /// The function.
        symbol: String,
    },
    /// The file at this path has bytes among its code that may be data, or an atomic instruction that only a computed jump reaches.
    HiddenAtomic(String),
    /// What the program has generated.
    Generated,
    /// The same, if it is trusted, but has an atomic instruction. Those are trapped only in files.
    GeneratedAtomic,
    /// Or may get one unseen, since its page must allow stores while it runs.
    GeneratedAmongData,
}

/// The name by which `--trust` says that a file's doubtful bytes are data.
pub fn name_for_data(path: &str) -> String {
    format!("data-of-{}", own_name(path))
}

/// The name by which it vouches for all of a file's inline functions, whoever calls them.
pub fn name_for_inlines(path: &str) -> String {
    format!("inlines-of-{}", own_name(path))
}

fn own_name(path: &str) -> String {
    python_package(path)
        .map_or_else(|| String::from_utf8_lossy(file_name(path.as_bytes())).into(), String::from)
}

/// Does [`classify`] for a file that is not loaded.
pub fn classify_file<'a>(
    path: &str,
    alias: Option<&str>,
    file: impl ReadRef<'a>,
    policy: &Policy,
    sharing: Sharing,
) -> Class {
    let symbols: Symbols = &|test| {
        ElfFile64::<LittleEndian, _>::parse(file).is_ok_and(|file| {
            file.dynamic_symbols().any(|it| it.name_bytes().is_ok_and(|name| test(name, !it.is_undefined())))
        })
    };
    classify(path, alias, note::verdict(file), symbols, policy, sharing)
}

/// Classifies a file by its [verdict](crate::note::verdict), its `path` and its `symbols`. An executable has an `alias` if it was run by way of a link.
pub fn classify(
    path: &str,
    alias: Option<&str>,
    mut verdict: Option<Vec<Unmarked>>,
    symbols: Symbols,
    policy: &Policy,
    sharing: Sharing,
) -> Class {
    if let (Some(parts), Sharing::Regions) = (&mut verdict, sharing) {
        parts.retain(|part| !is_crates(part));
    }
    if verdict.as_ref().is_some_and(Vec::is_empty) {
        return Class::Marked;
    } else if let Some(reason) = trusted::reason(path, Some(symbols), sharing) {
        return Class::Trusted(reason.into());
    } else if policy.trusts(path) || alias.is_some_and(|it| policy.trusts(it)) {
        return Class::Vouched("--trust names it".into());
    }
    let is_listed = |part: &Unmarked| trusted::reason(&part.input, None, sharing).is_some();
    let Some(parts) = verdict else { return Class::Unknown(Unknown::File(path.into())) };
    let (known, unknown): (Vec<_>, Vec<_>) =
        parts.into_iter().partition(|part| is_listed(part) || policy.trusts(&part.input));
    if !unknown.is_empty() {
        return Class::Unknown(Unknown::Parts(path.into(), unknown));
    }
    let reason = format!("all of it is marked but the trusted {}", inputs(&known).join(", "));
    if known.iter().all(is_listed) { Class::Trusted(reason) } else { Class::Vouched(reason) }
}

fn inputs(parts: &[Unmarked]) -> Vec<&str> {
    let mut inputs: Vec<_> = parts.iter().map(|part| &*part.input).collect();
    inputs.dedup();
    inputs
}

impl fmt::Display for Unknown {
    /// Names the code, and says why it is unknown.
    fn fmt(&self, text: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::File(path) => write!(text, "{path} is neither marked nor trusted"),
            Self::InlineCopy { path, symbol } => {
                write!(text, "{path} gives marked code its unmarked copy of the inline function {symbol}")
            }
            Self::HiddenAtomic(path) => {
                write!(text, "{path} has data among its code that may hide an atomic instruction")
            }
            Self::GeneratedAmongData => write!(text, "generated code shares a page with variables"),
            Self::Generated => write!(text, "generated code is neither marked nor trusted"),
            Self::GeneratedAtomic => write!(text, "generated code has an atomic instruction"),
            Self::Parts(path, parts) => {
                let Unmarked { input, reason } = &parts[0];
                let others = match parts.len() - 1 {
                    0 => String::new(),
                    count => format!(", and `lockclock doctor` lists {count} more"),
                };
                write!(text, "{path} is neither marked nor trusted ({input} {reason}{others})")
            }
        }
    }
}

impl Unknown {
    /// The line for a job that this code makes strict.
    pub fn notice(&self) -> String {
        format!("{self}, so the job is strict, which is slower; {}", self.remedies())
    }

    /// The line for a job that cannot be strict.
    pub fn refusal(&self) -> String {
        format!("{self}, so ranks and jobs that outlive their workers cannot run it; {}", self.remedies())
    }

    /// The inputs that make a file unknown, if `lockclock cc` has linked it.
    pub fn parts(&self) -> &[Unmarked] {
        if let Self::Parts(_, parts) = self { parts } else { &[] }
    }

    /// What the user can do about it.
    pub fn remedies(&self) -> String {
        let (rebuild, name) = match self {
            Self::Generated => ("compile it ahead of time", GENERATED.into()),
            Self::GeneratedAtomic | Self::GeneratedAmongData => {
                return "compile it ahead of time with `lockclock cc`".into();
            }
            Self::HiddenAtomic(path) => {
                let name = name_for_data(path);
                return format!(
                    "move the data to a section of its own, or give `--trust {name}` if it hides none"
                );
            }
            Self::InlineCopy { path, symbol } => {
                return format!(
                    "rebuild it with `lockclock cc`, or give `--trust {symbol}` if that has no atomic load or store, or `--trust {}` \
                     if none of them has",
                    name_for_inlines(path)
                );
            }
            Self::Parts(_, parts) if parts.len() <= MAX_NAMES => ("rebuild it", inputs(parts).join(",")),
            Self::File(path) | Self::Parts(path, _) => ("rebuild it", own_name(path)),
        };
        format!(
            "{rebuild} with `lockclock cc`, or give `--trust {name}` if it hands nothing between threads by atomic \
             loads and stores"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn class_of(inputs: Option<&[&str]>, trusted: &str) -> Class {
        let part = |&input: &&str| Unmarked { input: input.into(), reason: "is plain".into() };
        let verdict = inputs.map(|inputs| inputs.iter().map(part).collect());
        let sharing = Sharing::Everything { mutexes_publish: true };
        classify("/bin/solver", Some("./link"), verdict, &|_| false, &Policy::new(false, [trusted]), sharing)
    }

    #[test]
    fn only_an_empty_verdict_marks_a_file() {
        assert_eq!(class_of(Some(&[]), ""), Class::Marked);
        assert_eq!(class_of(None, ""), Class::Unknown(Unknown::File("/bin/solver".into())));
    }

    #[test]
    fn a_file_is_trusted_as_a_whole_or_in_all_its_unmarked_parts() {
        for trusted in ["solver", "link", "a.o", "all"] {
            assert!(
                matches!(class_of(Some(&["libfftw3.a", "a.o"]), trusted), Class::Vouched(_)),
                "{trusted}"
            );
        }
        let Class::Unknown(unknown) = class_of(Some(&["libfftw3.a", "a.o", "b.o"]), "a.o") else {
            panic!("b.o is unknown")
        };
        assert!(unknown.notice().contains("(b.o is plain)") && unknown.refusal().contains("`--trust b.o`"));
    }
}
