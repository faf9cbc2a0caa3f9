//! What must be true before any file is put back. If it is not, the job stops, and has changed nothing.

use super::children::Children;
use super::foreign::Judge;
use super::guards::Guards;
use super::owners::Owners;
use super::stash::MAX_RUN_BYTES;
use super::survey::Duty;
use super::uncopied::reach;
use super::users::Users;
use super::{birth_of, look, room, stash};
use crate::process::hash_of;
use lockclock_protocol::restart::{OldBytes, Peer, Place, Record, UndoLog, Was};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Set by a user who has changed a stopped job's finished files on purpose.
pub const TRUST_VARIABLE: &str = "LOCKCLOCK_TRUST_FILES";
/// Where machines have libraries of their own, which need not be alike.
const SYSTEMS_FOLDERS: [&str; 3] = ["/usr", "/lib", "/lib64"];

/// What is known of the length of a file.
enum Length {
    Missing,
    Is(u64),
    /// The program has closed a directory on the way.
    Hidden,
}

fn length_of(path: &Path) -> Result<Length, String> {
    match look(path) {
        Ok(Some(now)) if now.is_file() => Ok(Length::Is(now.len())),
        Ok(_) => Ok(Length::Missing),
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(Length::Hidden),
        Err(error) => Err(format!("{} cannot be looked at: {error}", path.display())),
    }
}

fn describe_lack(path: &Path, now: Option<u64>, then: u64) -> String {
    let state = now.map_or("is missing".into(), |now| format!("has {now} bytes"));
    format!(
        "{} {state}, and had {then} bytes at the checkpoint; put it back as the job left it",
        path.display()
    )
}

/// Fails unless going back can give each file all its old bytes, and takes away none but the job's.
pub fn verify(duty: &Duty) -> Result<(), String> {
    check_nothing_has_moved(duty)?;
    check_no_name_is_a_strangers(duty)?;
    check_nothing_lacks(duty)?;
    check_nothing_is_delivered(duty)?;
    if duty.is_begun { Ok(()) } else { room::check(duty) }
}

/// Fails if going back would erase what another program has written, or take a file from under it.
pub fn check_others(duty: &Duty, users: &Users, guards: &Guards) -> Result<(), String> {
    if duty.is_trusted {
        return Ok(());
    }
    // This may wait, so it comes first. But what another has written is the better reason.
    let is_unused = check_nothing_is_in_use(duty, users, guards);
    Judge::new(duty)?.check().map_err(|why| match duty.is_resumed {
        true => format!("{why}. If they have only been copied, set {TRUST_VARIABLE}=1"),
        false => why,
    })?;
    is_unused
}

/// Fails if another program uses a file that the job has made, and that going back can neither remove nor leave.
fn check_nothing_is_in_use(duty: &Duty, users: &Users, guards: &Guards) -> Result<(), String> {
    let (shareable, mut vacated, mut moved) = (duty.shareable(), BTreeSet::new(), BTreeSet::new());
    for record in &duty.records {
        if let Record::Moved(from, birth, _) = record {
            vacated.insert(from.path());
            moved.insert(*birth);
        }
    }
    for (path, was) in duty.earliest() {
        if (!matches!(was, Was::File(..)) || vacated.contains(path))
            && !(shareable.contains(path) || guards.has(path))
            && let Ok(Some(now)) = look(path)
            && now.is_file()
            && !moved.contains(&birth_of(&now))
            && users.has_lasting_other(path, &now)
        {
            return Err(format!(
                "another program has locked {} or is writing to it, and going back would remove it; the files are left as they are",
                path.display()
            ));
        }
    }
    Ok(())
}

/// No logged name led through a link. One that another program has made since would stay, and lead to files that are not put back.
fn check_nothing_has_moved(duty: &Duty) -> Result<(), String> {
    let (earliest, children) = (duty.earliest(), Children::of(&duty.records));
    for path in earliest.keys() {
        let link = path.ancestors().skip(1).filter(|it| it.is_symlink()).last();
        let is_foreign =
            |link: &&Path| !link.ancestors().any(|it| earliest.contains_key(it)) && !children.have_made(link);
        if let Some(link) = link.filter(is_foreign).filter(|_| path.symlink_metadata().is_ok()) {
            return Err(format!(
                "{} has become a link, so its files cannot be put back; put the folder itself there, or mount it there",
                link.display()
            ));
        }
    }
    Ok(())
}

/// Fails if another user has made a file or directory under a name that the job has freed, and that going back would keep and fill.
fn check_no_name_is_a_strangers(duty: &Duty) -> Result<(), String> {
    let (earliest, owners) = (duty.earliest(), Owners::of(&duty.records));
    for record in &duty.records {
        if let Record::Vacated { place, .. } = record
            && let Some(Was::File(..) | Was::Directory(_)) = earliest.get(place.path())
            && let Ok(Some(now)) = look(place.path())
            && (now.is_file() || now.is_dir())
        {
            owners
                .check(place.path(), &now)
                .map_err(|error| format!("{error}; the files are left as they are"))?;
        }
    }
    Ok(())
}

fn check_nothing_lacks(duty: &Duty) -> Result<(), String> {
    let (earliest, rewritten) = (duty.earliest(), duty.rewritten());
    // What is put back under one name of a file comes back under its others too.
    let linked = BTreeMap::from_iter(earliest.iter().filter_map(|(&path, was)| {
        let Was::File(_, traits) = was else { return None };
        let now = look(path).ok()?.filter(|it| it.nlink() > 1 && it.ino() == traits.inode)?;
        Some((path, (now.dev(), now.ino())))
    }));
    let key = |path| linked.get(path).ok_or(path);
    let mut pieces = BTreeMap::<_, Vec<Range<u64>>>::new();
    for record in &duty.records {
        if let Record::Bytes(place, offset, bytes, _) = record {
            if let OldBytes::Stashed { .. } = bytes {
                stash::load(bytes)
                    .map_err(|why| format!("{} cannot be put back: {why}", place.path().display()))?;
            }
            pieces.entry(key(place.path())).or_default().push(*offset..offset + bytes.length());
        }
    }
    for (path, was) in earliest {
        let &Was::File(then, _) = was else { continue };
        let now = match length_of(path)? {
            _ if duty.uncopied.contains_key(path) => duty.uncopied[path].find().map(|(_, now)| now.len()),
            Length::Missing => None,
            Length::Is(now) if rewritten.contains(path) => Some(now),
            Length::Is(_) | Length::Hidden => continue,
        };
        if reach(now.unwrap_or(0), pieces.get(&key(path)).cloned().unwrap_or_default()) < then {
            return Err(describe_lack(path, now, then));
        }
    }
    Ok(())
}

/// Fails if another program has put a file under a name that the job frees and never fills, whether or not the job has taken that one too.
fn check_nothing_is_delivered(duty: &Duty) -> Result<(), String> {
    let refusal = |path: &Path| {
        Err(format!(
            "another program has made a new {} since then, and going back would erase that; the files are left as they are",
            path.display()
        ))
    };
    // One thread's announcement may come before another's removal, and its call after that. So their order tells nothing.
    let filled = BTreeSet::from_iter(
        duty.records.iter().filter_map(|it| if let Record::Filled(path) = it { Some(path) } else { None }),
    );
    let children = Children::of(&duty.records);
    let (mut free, mut known, mut pieces) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
    for record in &duty.records {
        match record {
            Record::Vacated { place, birth, .. } if filled.contains(&place.path) => _ = known.insert(birth),
            Record::Vacated { place, birth, has_bytes } => {
                let (was_free, is_new) = (!free.insert(place.path()), known.insert(birth));
                if was_free && is_new && *has_bytes && !children.have_replaced(place.path()) {
                    return refusal(place.path());
                }
            }
            Record::Bytes(place, offset, bytes, _) => {
                pieces.entry(place.path()).or_default().push((*offset, bytes))
            }
            _ => {}
        }
    }
    for path in free {
        // `check_nothing_lacks` has dealt with what cannot be looked at.
        let Ok(Some(now)) = look(path) else { continue };
        let is_foreign = now.is_file() && !known.contains(&birth_of(&now)) && !children.have_made(path);
        if is_foreign
            && !is_partly_put_back(path, pieces.get(path).map_or(&[], Vec::as_slice)).unwrap_or(false)
        {
            return refusal(path);
        }
    }
    Ok(())
}

/// Whether a file has nothing but holes and these pieces, as when an earlier attempt to go back has been cut short.
fn is_partly_put_back(path: &Path, pieces: &[(u64, &OldBytes)]) -> io::Result<bool> {
    let (file, mut now) = (File::open(path)?, Vec::new());
    for offset in (0..file.metadata()?.len()).step_by(MAX_RUN_BYTES as usize) {
        now.clear();
        (&file).take(MAX_RUN_BYTES).read_to_end(&mut now)?;
        for &(start, old) in pieces
            .iter()
            .filter(|(start, old)| *start < offset + MAX_RUN_BYTES && offset < start + old.length())
        {
            let old = stash::load(old)?;
            let overlap = now.iter_mut().skip(start.saturating_sub(offset) as usize);
            let pairs = overlap.zip(&old[offset.saturating_sub(start) as usize..]);
            pairs.filter(|(now, old)| *now == *old).for_each(|(explained, _)| *explained = 0);
        }
        if now.iter().any(|&byte| byte != 0) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// For disks that nobody has watched: fails if a file that the job had written there is gone or shorter, as after a purge of scratch space. Or
/// if one of its own is longer. So is any, if the checkpoint may be a backup from which the job has gone on before.
pub fn check_written(duty: &Duty, is_unwatched: impl Fn(&Place) -> bool) -> Result<(), String> {
    let (logged, children) = (duty.earliest(), Children::of(&duty.records));
    let is_doubtful = |place: &Place| is_unwatched(place) && !logged.contains_key(place.path());
    for (place, length) in duty.written.iter().filter(|(place, _)| is_doubtful(place)) {
        let (path, then) = (place.path(), length.bytes);
        let now = match length_of(path)? {
            Length::Is(now)
                if now < then
                    || now > then
                        && (length.is_own || duty.may_be_backup && length.version.is_some())
                        && !children.have_left(path) =>
            {
                Some(now)
            }
            Length::Missing if then > 0 || matches!(look(path), Ok(None)) => None,
            _ => continue,
        };
        return Err(format!("{}, or set {TRUST_VARIABLE}=1", describe_lack(path, now, then)));
    }
    Ok(())
}

/// For a job that goes back to its start: fails if the program or a library is not the one that it began with.
pub fn check_code(log: &UndoLog, me: Peer, members: &[Peer]) -> Result<(), String> {
    for record in log.records() {
        let Record::Code(place, hash) = record else { continue };
        let is_lost = members.iter().all(|it| place.disks.is_some_and(|disks| disks != it.disks));
        let is_systems = SYSTEMS_FOLDERS.iter().any(|folder| place.path().starts_with(folder));
        let is_here = place.disks.is_none_or(|disks| disks == me.disks) || is_lost && !is_systems;
        // If it cannot be read, it cannot be run either.
        if is_here && hash_of(&place.path).is_ok_and(|now| now != *hash) {
            return Err(format!("{} has changed", place.path().display()));
        }
    }
    Ok(())
}
