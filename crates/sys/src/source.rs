//! Places in a program's code, in the terms of its source.

use addr2line::Loader;
use std::path::Path;

/// Where the headers of C and C++ lie, and where Rust's standard library says that it does.
const SYSTEM_SOURCES: [&str; 2] = ["/usr/", "/rustc/"];

/// What an executable or a library says of its source.
pub struct Lines(Loader);

impl Lines {
    /// `None` if the file cannot be read.
    pub fn of(file: &Path) -> Option<Self> {
        Loader::new(file).ok().map(Self)
    }

    /// The source line, or else the function, of the code at this address in the file.
    pub fn at(&self, address: u64) -> Option<String> {
        self.inlined_at(address).into_iter().next()
    }

    /// The same, followed by the lines into which that one was inlined.
    pub fn inlined_at(&self, address: u64) -> Vec<String> {
        let mut frames = self.0.find_frames(address).ok();
        // Locks and atomics are often used through several inlined functions of the system's.
        let own = std::iter::from_fn(|| frames.as_mut()?.next().ok()?).filter_map(|frame| {
            let location = frame.location?;
            let file = location.file.filter(|file| !SYSTEM_SOURCES.iter().any(|it| file.starts_with(it)))?;
            Some(format!("{}:{}", Path::new(file).file_name()?.display(), location.line?))
        });
        let lines: Vec<_> = own.collect();
        if lines.is_empty() { Vec::from_iter(self.0.find_symbol(address).map(demangled)) } else { lines }
    }
}

/// A symbol as the source spells it.
pub fn demangled(name: &str) -> String {
    // Any other would be read as a type's code, and a C variable `c` be called `char`.
    let is_mangled = name.starts_with("_Z") || name.starts_with("_R");
    if is_mangled { addr2line::demangle_auto(name.into(), None).into_owned() } else { name.into() }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_short_name_in_c_is_not_taken_for_a_type() {
        assert_eq!(["c", "_ZN4pool4lockE"].map(super::demangled), ["c", "pool::lock"]);
    }
}
