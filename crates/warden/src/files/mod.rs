//! The job's own files: putting them back as they were at a checkpoint, and keeping them on disk with it.
//!
//! Before a worker changes anything, its warden's `recorder` notes what was there, and every member keeps that record.
//! To go back, a `survey` gives each file to one machine, which makes its `checks`, proves its `plan` and what that has `restored`,
//! and only then does the `undoing`.

mod aliases;
mod aside;
pub mod caches;
mod checks;
mod children;
pub mod claims;
pub mod drafts;
mod durable;
pub mod fences;
pub mod finished;
mod folders;
mod foreign;
pub mod gates;
pub mod given;
pub mod guards;
pub mod inodes;
mod inputs;
mod links;
mod lives;
pub mod locks;
pub mod looks;
mod names;
mod own;
mod owners;
mod pages;
mod plan;
pub mod premises;
mod present;
pub mod products;
mod recorder;
mod restored;
pub mod restorers;
mod room;
pub mod sections;
pub mod sight;
pub mod silence;
pub mod slips;
pub mod staged;
pub mod stash;
mod survey;
pub mod takings;
pub mod tallies;
mod traces;
mod traits;
mod turns;
mod uncopied;
mod undoing;
pub mod undone;
mod users;
mod versions;
pub mod wings;
mod workplaces;
pub mod written;

pub use aside::Aside;
pub use checks::{TRUST_VARIABLE, check_code, check_others, check_written, verify};
pub use children::trace_of;
pub use durable::{lengths, note_sound_disks, paths_in, sync, sync_all_disks};
pub use inputs::may_open_files_change;
pub use inputs::{check_inputs, to_be_remade};
pub use links::check_links;
pub use names::{is_local, resolve};
pub use plan::{check_new_links, check_nothing_is_taken, check_plan};
pub use recorder::Recorder;
pub use restored::check_restored;
pub use survey::{Duty, STARTED, Survey};
pub use undoing::{Undoing, copies, remove_lock_file};
pub use users::Users;
pub use workplaces::{FIRST_DIRECTORY, check_workplaces};

use lockclock_protocol::restart::{Birth, Stamp};
use rustix::io::Errno;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

/// What lies under a name, if anything does. If a symbolic link has taken the place of a directory on the way, the name
/// is another's. A failure of the disk or the server must not count as nothing, since going back acts on that.
fn look(path: &Path) -> io::Result<Option<fs::Metadata>> {
    match fs::symlink_metadata(path) {
        _ if path.ancestors().skip(1).any(Path::is_symlink) => Ok(None),
        Err(error) if [ErrorKind::NotFound, ErrorKind::NotADirectory].contains(&error.kind()) => Ok(None),
        found => found.map(Some),
    }
}

/// Makes a directory, and any on the way, which nobody else may enter. What it is to hold may be private.
fn make_private_directory(path: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Whether an error comes from a state of the disk or its server, which may pass.
fn may_pass(error: Errno) -> bool {
    use Errno as E;
    [E::IO, E::STALE, E::TIMEDOUT, E::NOTCONN, E::ROFS, E::NOMEM, E::NFILE, E::NOSPC, E::DQUOT]
        .contains(&error)
}

pub fn birth_of(status: &fs::Metadata) -> Birth {
    Birth { inode: status.ino(), time: status.created().ok() }
}

fn stamp_of(status: &fs::Metadata) -> Stamp {
    let (modified, changed) = (status.modified().expect("Linux has it"), versions::stamp_of(status).1);
    Stamp { birth: birth_of(status), length: status.len(), modified, changed }
}
