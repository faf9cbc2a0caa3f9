//! A warden that is frozen as it puts files back may wake within a call, when the job has long gone on without it. Nothing fences that call.
//!
//! Why it is safe. It has a *flag* beside the stashes of those files from before it looks at its lease until it has finished, or waits for
//! another lease. Whoever takes its files over looks for that flag once the lease is over, and stops unless that warden is known to be dead.

use super::silence::{Wardens, own_process};
use super::survey::Duty;
use super::{FIRST_DIRECTORY, TRUST_VARIABLE, caches, stash};
use lockclock_protocol::restart::{Incarnation, Peer, Process, UndoLog};
use lockclock_sys::warden::STASH_PREFIX;
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// For each of a duty's folders, the directories of its file system that may have a flag, the best first.
fn places(duty: &Duty) -> BTreeSet<Vec<PathBuf>> {
    let paths = Vec::from_iter(duty.paths().map(|it| duty.wings.public(it)));
    let device = |it: &Path| it.metadata().ok().map(|it| it.dev());
    let (mut folders, mut devices) = (BTreeSet::new(), BTreeSet::new());
    let above = |path: &PathBuf| {
        let own = path.ancestors().skip(1).find_map(device).filter(|&it| devices.insert(it))?;
        let all = stash::hiding_places(path, FIRST_DIRECTORY.as_deref()).into_iter();
        Some(all.filter(|it| device(it) == Some(own)).map(Into::into).collect())
    };
    paths.iter().filter(|it| folders.insert(it.parent())).filter_map(above).collect()
}

fn name(incarnation: &Incarnation, machine: u16) -> String {
    format!("{STASH_PREFIX}{:x}-{machine}-restores", incarnation.origin)
}

/// One warden's. Dropping this lowers them.
pub struct Flags {
    places: BTreeSet<Vec<PathBuf>>,
    name: String,
    text: Vec<u8>,
    raised: RefCell<Option<Vec<PathBuf>>>,
}

impl Flags {
    pub fn new(duty: &Duty, incarnation: &Incarnation, me: Peer) -> Self {
        let text = postcard::to_stdvec(&own_process(me)).expect("it can be encoded");
        Self { places: places(duty), name: name(incarnation, me.machine), text, raised: RefCell::default() }
    }

    /// A disk on which no file can be made gets none.
    pub fn raise(&self) {
        let make = |folder: &PathBuf| {
            let path = folder.join(&self.name);
            let mut file = File::options().write(true).create_new(true).mode(0o600).open(&path).ok()?;
            file.write_all(&self.text)
                .unwrap_or_else(|error| tracing::debug!(?path, "it stays empty: {error}"));
            Some(path)
        };
        self.raised
            .borrow_mut()
            .get_or_insert_with(|| self.places.iter().filter_map(|it| it.iter().find_map(make)).collect());
    }

    pub fn lower(&self) {
        stash::remove(self.raised.take().iter().flatten());
    }
}

impl Drop for Flags {
    fn drop(&mut self) {
        self.lower();
    }
}

/// Fails if a silent machine was putting these files back, unless files are `trusted`. Removes the flags of the others.
pub fn check(
    duty: &Duty,
    log: &UndoLog,
    incarnation: &Incarnation,
    me: Peer,
    machines: u16,
    is_trusted: bool,
) -> Result<(), String> {
    if !duty.is_begun {
        return Ok(());
    }
    let wardens = Wardens::of(log, me, &incarnation.members);
    for folder in places(duty).into_iter().flatten() {
        let flags =
            Vec::from_iter((0..machines).map(|machine| (machine, folder.join(name(incarnation, machine)))));
        caches::renew(flags.iter().map(|it| &*it.1));
        for (machine, flag) in flags {
            let Ok(text) = fs::read(&flag) else { continue };
            let has_ended = incarnation.members.iter().any(|it| it.machine == machine)
                || postcard::from_bytes::<Process>(&text).is_ok_and(|it| wardens.has_ended(&it));
            if !has_ended && !is_trusted {
                return Err(format!(
                    "a machine has fallen silent as it put files back, and may yet change one. If it is down, set {TRUST_VARIABLE}=1, or remove {}",
                    flag.display()
                ));
            }
            stash::remove([&flag]);
        }
    }
    Ok(())
}
