//! What the log says that children have changed under `--rerun-children`.
//!
//! Why it is safe. A name counts as a child's only if that child was seen to change it, and only while it is as the child has left it.
//! It is a *product* if a child had replaced it before anything of the job's had read it, so that a second run makes it again. In any
//! other case a child counts as another program, whose change stops going back.

use lockclock_protocol::restart::{ChildsDeed, Record, Trace};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

pub struct Children<'a>(BTreeMap<&'a Path, Work>);

#[derive(Default)]
struct Work {
    has_replaced: bool,
    is_product: bool,
    /// Unless a child may still have been at work on it.
    left: Option<Trace>,
}

/// What is under a name now. A folder's length and time change with what others put there.
pub fn trace_of(path: &Path) -> Trace {
    match path.symlink_metadata() {
        Err(_) => Trace::Nothing,
        Ok(it) if it.is_dir() => Trace::Directory,
        Ok(it) => Trace::File(it.len(), it.modified().expect("Linux has that")),
    }
}

impl<'a> Children<'a> {
    pub fn of(records: impl IntoIterator<Item = &'a Record>) -> Self {
        let (mut all, mut used) = (BTreeMap::<_, Work>::new(), BTreeSet::new());
        for record in records {
            match record {
                Record::Read(it) => used.extend(it.links.iter().map(|it| &it.0).chain([&it.target])),
                Record::Link(place, ..) => _ = used.insert(&place.path),
                Record::Workplace(path, ..) => _ = used.insert(path),
                Record::Childs(path, deed) => {
                    let (work, replaces) = (all.entry(Path::new(path)).or_default(), deed.replaces());
                    work.has_replaced |= replaces;
                    work.is_product |= replaces && !used.contains(path);
                    work.left = if let ChildsDeed::Leaves(trace) = deed { Some(*trace) } else { None };
                }
                _ => {}
            }
        }
        Self(all)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a child has put something under this name, or has taken away what was there.
    pub fn have_replaced(&self, path: &Path) -> bool {
        self.0.get(path).is_some_and(|it| it.has_replaced)
    }

    pub fn is_product(&self, path: &Path) -> bool {
        self.0.get(path).is_some_and(|it| it.is_product)
    }

    /// Whether a child has changed it in any way, and nobody has since.
    pub fn have_left(&self, path: &Path) -> bool {
        self.have_left_at(path, path)
    }

    /// The same for a name whose thing is now at that other `place`.
    pub fn have_left_at(&self, path: &Path, place: &Path) -> bool {
        self.0.get(path).is_some_and(|it| it.left.is_none_or(|left| left == trace_of(place)))
    }

    /// Whether what is there, or that nothing is, is all a child's doing.
    pub fn have_made(&self, path: &Path) -> bool {
        self.have_replaced(path) && self.have_left(path)
    }

    /// Whether it is a product that nobody else has changed.
    pub fn will_remake(&self, path: &Path) -> bool {
        self.is_product(path) && self.have_left(path)
    }
}
