//! Between the names that the program knows and those that going back uses in its [wings](super::wings).

use lockclock_protocol::restart::Wing;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

#[derive(Default)]
pub struct Aliases {
    private: BTreeMap<PathBuf, PathBuf>,
    public: BTreeMap<PathBuf, PathBuf>,
}

fn translate(names: &BTreeMap<PathBuf, PathBuf>, path: &Path) -> PathBuf {
    let below = |top| Some(names.get(top)?.iter().chain(path.strip_prefix(top).ok()?).collect());
    path.ancestors().find_map(below).unwrap_or_else(|| path.into())
}

impl Aliases {
    pub fn add(&mut self, wing: &Wing) {
        self.private.extend(wing.moves().map(|[private, public]| (public, private)));
        self.public.extend(wing.moves().map(|[private, public]| (private, public)));
    }

    pub fn is_empty(&self) -> bool {
        self.public.is_empty()
    }

    pub fn private(&self, path: &Path) -> PathBuf {
        translate(&self.private, path)
    }

    pub fn public(&self, path: &Path) -> PathBuf {
        translate(&self.public, path)
    }
}
