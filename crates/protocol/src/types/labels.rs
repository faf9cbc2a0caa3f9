//! The [labels](Label) that hold at present, by address.

use super::race::{Kind, Label};
use lockclock_memory::{Address, Page};
use rangemap::{RangeMap, RangeSet};

/// A later name replaces those that it overlaps. Trust lasts.
#[derive(Clone, Debug, Default)]
pub struct Labels {
    names: RangeMap<Address, Label>,
    trusted: RangeSet<Address>,
}

impl Labels {
    /// Takes in a label, which must not be empty.
    pub fn add(&mut self, label: Label) {
        match label.kind {
            Kind::Trusted => self.trusted.insert(label.range),
            Kind::Unlabelled => {
                let is_alike = |it: &Label| {
                    matches!(it.kind, Kind::Allocation { .. }) && it.size_order() == label.size_order()
                };
                self.names =
                    std::mem::take(&mut self.names).into_iter().filter(|(_, it)| !is_alike(it)).collect();
            }
            Kind::File { .. } | Kind::Allocation { .. } => {
                let outdated =
                    Vec::from_iter(self.names.overlapping(&label.range).map(|(range, _)| range.clone()));
                outdated.into_iter().for_each(|range| self.names.remove(range));
                self.names.insert(label.range.clone(), label);
            }
        }
    }

    /// The label that names a byte.
    pub fn at(&self, address: Address) -> Option<&Label> {
        self.names.get(&address)
    }

    /// Whether a page has some of a trusted library's globals.
    pub fn is_trusted(&self, page: Page) -> bool {
        self.trusted.overlaps(&(page.start()..page.next().start()))
    }

    /// Labels that say all that these do.
    pub fn all(&self) -> impl Iterator<Item = Label> {
        let trusted = self.trusted.iter().map(|range| Label { range: range.clone(), kind: Kind::Trusted });
        self.names.iter().map(|(_, label)| label.clone()).chain(trusted)
    }
}
