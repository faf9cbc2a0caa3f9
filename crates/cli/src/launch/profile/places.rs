//! Names for the sites and the addresses in a profile.

use crate::launch::names::Names;
use crate::launch::setting::Setting;
use lockclock_sys::channel::Site;
use lockclock_sys::source::Lines;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

/// Some memory, and the sites that asked for it.
pub type Allocation = (Range<u64>, [Option<Site>; 2]);

pub struct Places<'a> {
    paths: &'a BTreeMap<u32, String>,
    names: Names,
    files: BTreeMap<u32, Option<Lines>>,
}

impl<'a> Places<'a> {
    pub fn new(paths: &'a BTreeMap<u32, String>, setting: &Setting) -> Self {
        Self { paths, names: Names::new(setting), files: BTreeMap::new() }
    }

    /// Names the first of some nested sites, and the line that it was called from if that is known.
    pub fn line(&mut self, sites: &[Option<Site>]) -> Option<String> {
        let mut lines = Vec::new();
        for &Site { file, offset } in sites.iter().flatten() {
            let path = Path::new(self.paths.get(&file)?);
            let source = self.files.entry(file).or_insert_with(|| Lines::of(path));
            lines.extend(source.iter().flat_map(|source| source.inlined_at(offset.into())));
            if lines.is_empty() {
                lines.push(format!("{}+{offset:#x}", path.file_name()?.display()));
            }
        }
        match &lines[..] {
            [line, caller, ..] if caller != "_start" => Some(format!("{line} from {caller}")),
            lines => lines.first().cloned(),
        }
    }

    /// The name and the addresses of the allocation that has an address, or else of the global there.
    pub fn data_at(&mut self, address: u64, allocation: Option<Allocation>) -> Option<(String, Range<u64>)> {
        match allocation {
            Some((range, sites)) => Some((format!("the allocation at {}", self.line(&sites)?), range)),
            None => self.names.variable_at(address).map(|(name, range)| (format!("`{name}`"), range)),
        }
    }
}
