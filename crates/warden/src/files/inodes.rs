//! The inodes that the program is shown, once going back has made files anew.
//!
//! Why it is safe. Numbers are only ever exchanged, so no two files are shown with one, though a new file is given an old inode.

use lockclock_protocol::restart::Copies;
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// By device and real inode, after these goings back.
pub fn shown(all: &[Copies]) -> BTreeMap<(u64, u64), u64> {
    let mut devices = BTreeMap::<&Path, Option<u64>>::new();
    let mut device_of = |path| {
        let directory = Path::parent(path)?;
        *devices
            .entry(directory)
            .or_insert_with(|| directory.ancestors().find_map(|it| Some(it.metadata().ok()?.dev())))
    };
    let mut exchange = Exchange::default();
    for copies in all {
        exchange.add(
            copies.iter().filter_map(|(place, inodes)| Some((device_of(place.path())?, *inodes))).collect(),
        );
    }
    exchange.shown.retain(|(_, real), shown| real != shown);
    exchange.shown
}

/// A permutation of each device's inodes, and its inverse.
#[derive(Default)]
struct Exchange {
    shown: BTreeMap<(u64, u64), u64>,
    real: BTreeMap<(u64, u64), u64>,
}

impl Exchange {
    /// Has each new inode shown as its old one was, all at once.
    fn add(&mut self, copies: Vec<(u64, [u64; 2])>) {
        let of = |map: &BTreeMap<_, u64>, device, inode| map.get(&(device, inode)).copied().unwrap_or(inode);
        let wanted = Vec::from_iter(
            copies.into_iter().map(|(device, [old, new])| (device, new, of(&self.shown, device, old))),
        );
        for (device, new, wanted) in wanted {
            let (other, freed) = (of(&self.real, device, wanted), of(&self.shown, device, new));
            for (real, shown) in [(other, freed), (new, wanted)] {
                self.shown.insert((device, real), shown);
                self.real.insert((device, shown), real);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_that_have_each_others_inodes_keep_their_first_ones_through_two_restarts() {
        let mut exchange = Exchange::default();
        exchange.add(vec![(0, [1, 2]), (0, [2, 3])]);
        assert_eq!(Vec::from_iter(exchange.shown.values().copied()), [3, 1, 2]);
        exchange.add(vec![(0, [2, 3]), (0, [3, 4])]);
        assert_eq!(Vec::from_iter(exchange.shown.values().copied()), [3, 4, 1, 2]);
    }
}
