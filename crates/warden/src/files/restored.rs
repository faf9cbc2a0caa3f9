//! Files and links that the job has read and then changed. Going back would read what it restores, so that must be what was read.
//!
//! Why it is safe. A reading passes only if the job's first change found the very file that was read, untouched, or if the bytes that
//! going back would restore have its hash. Nothing is changed for that: they are put together from the log and the file as it is.

use super::children::Children;
use super::inputs::is_cached;
use super::links::Way;
use super::lives::{Life, Lives};
use super::pages::read_padded;
use super::survey::Duty;
use super::traits::open_anyhow;
use super::versions::{Source, Start, has_bytes_of};
use super::{TRUST_VARIABLE, stamp_of};
use lockclock_protocol::restart::{
    FirstChange, Reading, Record, Stamp, UndoLog, Version, Was, first_changes,
};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::path::Path;

/// A file as going back would leave it. Without a life it keeps its bytes, and without a file the log has them all.
struct OldFile<'a> {
    life: Option<&'a Life<'a>>,
    file: Option<File>,
    length: u64,
}

impl Source for OldFile<'_> {
    fn fill(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let bytes = offset..offset + buffer.len() as u64;
        let now = self.file.as_ref().map(|it| read_padded(it, bytes.clone())).transpose()?;
        let now = now.unwrap_or_else(|| vec![0; buffer.len()]);
        buffer.copy_from_slice(&match self.life {
            Some(life) => life.then(&bytes, &now)?,
            None => now,
        });
        Ok(())
    }
}

/// Judges the names of one duty.
struct Comparison<'a> {
    duty: &'a Duty,
    lives: Lives<'a>,
    rewritten: BTreeSet<&'a Path>,
    overhung: BTreeSet<&'a Path>,
}

/// Fails if going back would put something else under a name than the job had read there.
pub fn check_restored(duty: &Duty, log: &UndoLog) -> Result<(), String> {
    // An earlier attempt has proved this, and may have changed the files since.
    if duty.is_begun {
        return Ok(());
    }
    let (places, children) = (duty.places(), Children::of(log.records()));
    let mut changes = first_changes(log, |it| places.contains(it));
    changes.retain(|path, _| !children.is_product(path));
    if changes.is_empty() {
        return Ok(());
    }
    let overhung =
        log.records().filter_map(|it| if let Record::Overhung(it) = it { Some(it.as_ref()) } else { None });
    let comparison = Comparison {
        duty,
        lives: Lives::of(duty),
        rewritten: duty.rewritten(),
        overhung: overhung.collect(),
    };
    for (path, mut change) in changes {
        check_link(path, &change)?;
        // Programs renew what is stale in a cache, whoever has written it.
        change.readings.retain(|it| !is_cached(it));
        let what = match comparison.is_as_read(path, &change) {
            Ok(Some(true)) => continue,
            Ok(Some(false)) => "has changed since the program read it, and would be read again".into(),
            Ok(None) => format!(
                "has been touched, lengthened or replaced since the program read it, and was too large to be compared (if its bytes \
                 have not changed, set {TRUST_VARIABLE}=1)"
            ),
            Err(error) => format!("cannot be compared with what the program has read ({error})"),
        };
        return Err(format!("{} {what}; the files are left as they are", path.display()));
    }
    Ok(())
}

fn check_link(link: &Path, change: &FirstChange) -> Result<(), String> {
    let end = |text: &std::ffi::OsStr| Way::of(&link.with_file_name(text)).end;
    let is_restored = |text| matches!(change.was, Was::Link(old) if old == text || end(old) == end(text));
    change.link_texts.iter().find(|it| !is_restored(it)).map_or(Ok(()), |text| {
        Err(format!(
            "the link {} has changed since the program followed it to {}, and would be followed again; the files are left as they are",
            link.display(),
            text.display()
        ))
    })
}

impl Comparison<'_> {
    /// Whether it would come back with the bytes of each reading. `None` if only samples are known to be the same.
    fn is_as_read(&self, path: &Path, change: &FirstChange) -> io::Result<Option<bool>> {
        let Some(last) = change.readings.iter().max_by_key(|it| it.version.stamp.1) else {
            return Ok(Some(true));
        };
        let (Was::File(..), Some(index)) = (change.was, self.lives.bearers(path).next()) else {
            return Ok(Some(false));
        };
        let (life, elsewhere) =
            (&self.lives.all[index], self.duty.uncopied.get(path).and_then(|it| it.find()));
        let file = open_anyhow(elsewhere.as_ref().map_or(path, |it| it.0))?;
        let now = file.as_ref().map(File::metadata).transpose()?.map(|it| stamp_of(&it));
        // The judge sees to a file whose bytes the job has changed. One that it has only touched may have been edited since.
        let touched = now.filter(|_| !self.rewritten.contains(path) && !life.was_vacated);
        let old = match touched {
            Some(now) => OldFile { life: None, file, length: now.length },
            None => OldFile { life: Some(life), file, length: life.first_length },
        };
        // The job may have changed it first under another of its names.
        let sights = change.found.into_iter().chain(life.bursts.first().map(|it| it.found));
        let pristine = sights.min_by_key(|it| it.changed);
        let is_untouched = |then: &Version| {
            let stamp = |it: Stamp| (it.length, it.modified, (it.birth.inode, it.changed));
            // Times are all that is known of one that has no hash.
            let has_stayed = |now| then.whole.is_none() && self.lives.is_as_left(index, path, &now);
            pristine.map(stamp) == Some((then.length, then.modified, then.stamp))
                && touched.is_none_or(has_stayed)
        };
        let key = |it: &Reading| (it.version.length, it.version.modified, it.version.samples);
        let wholes =
            BTreeMap::from_iter(change.readings.iter().filter_map(|it| Some((key(it), it.version.whole?))));
        let (mut start, mut judged) = (Start::default(), BTreeSet::new());
        for reading in &change.readings {
            let whole = reading.version.whole.or(wholes.get(&key(reading)).copied());
            let then = Version { whole, ..reading.version };
            let is_followed = !last.version.is_like(&then) && !self.overhung.contains(path);
            if is_untouched(&then) {
                continue;
            } else if old.length < then.length || old.length > then.length && !is_followed {
                return Ok(Some(false));
            } else if judged.insert((key(reading), whole))
                && let verdict @ (None | Some(false)) = has_bytes_of(&old, &then, &mut start)?
            {
                return Ok(verdict);
            }
        }
        Ok(Some(true))
    }
}
