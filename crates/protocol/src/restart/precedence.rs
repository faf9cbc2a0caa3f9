//! What the job had read under a name before it first changed that name.
//!
//! Going back restores what the first change found. Another program or a child may have come between a reading and that change, so
//! each such reading must be compared with what is restored, as any other is with what is there.
//!
//! Why it is safe. A change waits for its record, so a reading that precedes that record in the log was made before the change. A reader
//! does not wait, so its record may come late. It is then told by its file's time of change, which is older than any that the job has
//! found or left under that name.

use super::{Place, Reading, Record, Stamp, UndoLog, Version, Was};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::path::Path;

/// The job's first change to one name, and what came before it.
pub struct FirstChange<'a> {
    /// What it found there.
    pub was: &'a Was,
    /// The first file that it saw there, just before a call.
    pub found: Option<Stamp>,
    /// The readings of files that had this name before.
    pub readings: Vec<&'a Reading>,
    /// What this name said when it was followed as a symbolic link.
    pub link_texts: BTreeSet<&'a OsStr>,
}

/// What the log has about one name, whatever machine's it is.
#[derive(Default)]
struct Uses<'a> {
    /// Each with the disks of the machine that looked.
    readings: Vec<(u64, &'a Reading)>,
    link_texts: Vec<(u64, &'a OsStr)>,
}

/// The first changes to those of the names, that have yet to be put back, which are `chosen`.
pub fn first_changes(log: &UndoLog, chosen: impl Fn(&Place) -> bool) -> BTreeMap<&Path, FirstChange<'_>> {
    let (mut changes, mut uses) = (BTreeMap::new(), BTreeMap::<&Path, Uses>::new());
    let (mut late, mut disks) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, BTreeSet<_>>::new());
    let (mut names_of, mut childrens) = (BTreeMap::<u64, BTreeSet<_>>::new(), BTreeSet::new());
    for record in log.records() {
        let sight = match record {
            Record::Writing(burst) => Some((&burst.place, burst.found)),
            Record::Found(place, found) => Some((place, *found)),
            _ => None,
        };
        if let Some((place, found)) = sight.filter(|it| chosen(it.0)) {
            names_of.entry(found.birth.inode).or_default().insert(place.path());
            changes.entry(place.path()).and_modify(|it: &mut FirstChange| _ = it.found.get_or_insert(found));
        }
        let mut follow = |link, text, disks| {
            if !changes.contains_key(link) {
                uses.entry(link).or_default().link_texts.push((disks, text));
            }
        };
        match record {
            Record::Name(place, was) if chosen(place) => {
                let (readings, link_texts) = Default::default();
                changes.entry(place.path()).or_insert(FirstChange { was, found: None, readings, link_texts });
                disks.entry(place.path()).or_default().insert(place.disks);
            }
            Record::Link(place, text, seen) => follow(place.path(), &**text, seen.disks),
            Record::Read(reading) => {
                reading.links.iter().for_each(|(link, text)| follow(link.as_ref(), text, reading.seen.disks));
                let (target, used) = (Path::new(&reading.target), (reading.seen.disks, reading));
                match changes.contains_key(target) {
                    true => late.entry(target).or_default().push(used),
                    false => uses.entry(target).or_default().readings.push(used),
                }
            }
            Record::Childs(path, _) if changes.contains_key(Path::new(path)) => {
                childrens.insert(Path::new(path));
            }
            // What was restored then has been compared, and may have come back as a copy.
            Record::PutBack => {
                uses.retain(|path, _| !changes.contains_key(path));
                (changes, late, disks, names_of, childrens) = Default::default();
            }
            _ => {}
        }
    }
    for (path, change) in &mut changes {
        let Uses { mut readings, link_texts } = uses.remove(path).unwrap_or_default();
        // A file that a rename of its directory has brought here keeps its time.
        let has_come = |inode| names_of.get(&inode).is_some_and(|all| all.iter().any(|it| it != path));
        let is_older = |(_, reading): &(u64, &Reading)| {
            let Version { length, modified, stamp: (inode, changed), .. } = reading.version;
            let is_as_found = |it: Stamp| {
                (length, modified, inode, changed) == (it.length, it.modified, it.birth.inode, it.changed)
            };
            change.found.is_some_and(|it| {
                changed < it.changed && (inode == it.birth.inode || !has_come(inode))
                    || is_as_found(it) && matches!(change.was, Was::File(_, old) if old.inode == inode)
            })
        };
        planted::bug!(LateReadingIsJobsOwn => late.clear());
        readings.extend(
            late.remove(path).into_iter().flatten().filter(is_older).filter(|_| !childrens.contains(path)),
        );
        // Machines may have files of their own under one name. One that has read this very file has not.
        let is_this_file =
            |it: &Reading| matches!(change.was, Was::File(_, old) if old.inode == it.version.stamp.0);
        let sharers = readings.iter().filter(|it| it.1.place.disks.is_none() || is_this_file(it.1));
        let sharers = BTreeSet::from_iter(sharers.map(|it| Some(it.0)).chain(disks[path].iter().copied()));
        let shares = |disks: u64| sharers.contains(&None) || sharers.contains(&Some(disks));
        change.readings = readings.into_iter().filter(|it| shares(it.0)).map(|it| it.1).collect();
        change.link_texts = link_texts.into_iter().filter(|it| shares(it.0)).map(|it| it.1).collect();
    }
    changes.retain(|_, it| !(it.readings.is_empty() && it.link_texts.is_empty()));
    changes
}
