//! What must be true before any file is put back. If it is not, the job stops, and has changed nothing.

use super::look;
use super::survey::Duty;
use crate::launch::restart::process::hash_of;
use lockclock_protocol::restart::{Peer, Record, UndoLog, Was};
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;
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
    check_nothing_lacks(duty)?;
    if duty.has_spawned() { Ok(()) } else { check_nothing_is_added(duty) }
}

fn check_nothing_lacks(duty: &Duty) -> Result<(), String> {
    let mut pieces = BTreeMap::<&Path, Vec<Range<u64>>>::new();
    for record in &duty.records {
        if let Record::Bytes(place, offset, bytes) = record {
            pieces.entry(place.path()).or_default().push(*offset..offset + bytes.len() as u64);
        }
    }
    let rewritten = duty.rewritten();
    for (path, was) in duty.earliest() {
        let &Was::File(then, _) = was else { continue };
        let now = match length_of(path)? {
            Length::Missing => None,
            Length::Is(now) if rewritten.contains(path) => Some(now),
            Length::Is(_) | Length::Hidden => continue,
        };
        let mut pieces = pieces.remove(path).unwrap_or_default();
        pieces.sort_by_key(|piece| piece.start);
        let extend = |end: u64, piece: Range<u64>| if piece.start <= end { end.max(piece.end) } else { end };
        if pieces.into_iter().fold(now.unwrap_or(0), extend) < then {
            return Err(describe_lack(path, now, then));
        }
    }
    Ok(())
}

/// A file's length can be no more than it was and the job has claimed to append, at any point of the log and now.
fn check_nothing_is_added(duty: &Duty) -> Result<(), String> {
    let (earliest, rewritten) = (duty.earliest(), duty.rewritten());
    // Hard links have one account.
    let key = |path| match earliest.get(path) {
        Some(Was::File(_, traits)) => Ok(traits.inode),
        _ => Err(path),
    };
    let mut bounds = BTreeMap::new();
    for (&path, was) in &earliest {
        let bound: &mut u64 = bounds.entry(key(path)).or_default();
        *bound = (*bound).max(if let Was::File(length, _) = was { *length } else { 0 });
    }
    for record in &duty.records {
        if let Record::Grown(place) = record {
            bounds.remove(&key(place.path()));
        }
    }
    let refusal = |path: &Path| {
        Err(format!(
            "another program has added to {} since then, and going back would erase that; the file is left as it is",
            path.display()
        ))
    };
    for record in &duty.records {
        if let Record::Appended { place, unused, length, claimed } = record
            && let Some(bound) = bounds.get_mut(&key(place.path()))
        {
            *bound = bound.saturating_sub(*unused);
            if length > bound {
                return refusal(place.path());
            }
            *bound = bound.saturating_add(*claimed);
        }
    }
    for (&path, was) in &earliest {
        if (rewritten.contains(path) || !matches!(was, Was::File(..)))
            && let (Some(&bound), Length::Is(now)) = (bounds.get(&key(path)), length_of(path)?)
            && now > bound
        {
            return refusal(path);
        }
    }
    Ok(())
}

/// For a job that resumes: fails if a file that it had written is gone or shorter, as after a purge of scratch space. Or
/// if one of its own is longer, as when the checkpoint is a backup from which the job has gone on before.
pub fn check_written(duty: &Duty) -> Result<(), String> {
    let logged = duty.earliest();
    for (place, length) in duty.written.iter().filter(|(place, _)| !logged.contains_key(place.path())) {
        let (path, then) = (place.path(), length.bytes);
        let now = match length_of(path)? {
            Length::Is(now) if now < then || now > then && length.is_own && !duty.has_spawned() => Some(now),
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
