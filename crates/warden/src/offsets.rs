//! The offsets of the files that the job's command was given besides its three streams, and in which its script may go on.
//!
//! Where each machine has its own command, a worker that has moved no longer shares them with the script that started it. That script may
//! be cut off and go on at any moment, so the job stops before such a worker, or a child of its, uses an offset.
//!
//! The offsets that `main` has brought along still count at the job's end. So its warden keeps a descriptor of each, and sends them ahead
//! of its word that the job has ended. The first machine's warden waits for that word.

use super::beginnings::has_moved;
use super::files::TRUST_VARIABLE;
use super::files::sight::{descriptors_of, flags_of, identity_of, is_apart};
use super::logging::record;
use super::network::LastOffsets;
use super::run::{Followed, Parted};
use super::state::{State, Term, Warden};
use super::streams::Streams;
use lockclock_launch::terminal::say;
use lockclock_protocol::WorkerId;
use lockclock_protocol::job::Mode;
use lockclock_protocol::restart::{Driver, Over, Peer, Record};
use lockclock_sys::descriptor::{FIRST_PRIVATE, passed_on, receive_file};
use rustix::fs::{FileType, SeekFrom, fstat, seek, tell};
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::os::unix::net::UnixStream;

/// Whether going back has put this command's offsets back by the log alone. Another command's know nothing of the checkpoint.
pub fn are_logged(term: &Term) -> Result<bool, Over> {
    // The log does not say whose command's an offset is.
    let has_own_command = term.warden.streams == Streams::Own;
    let casts_doubt = |it: &Record| has_own_command && matches!(it, Record::Offset(..));
    term.with(|state| {
        state
            .logic
            .heritage
            .as_ref()
            .is_some_and(|it| it.manifest.savers.contains(&term.me()) && !it.undo.records().any(casts_doubt))
    })
}

/// Takes the descriptor that follows a [`FromWorker::Inherited`](lockclock_sys::warden::FromWorker::Inherited).
pub fn receive(
    term: &Term,
    socket: &UnixStream,
    number: RawFd,
    is_used: bool,
    is_shared: bool,
) -> Result<(), Over> {
    let file = receive_file(socket, &mut [0]);
    if term.warden.streams != Streams::Own || is_shared && (!is_used || term.me().machine == 0) {
        return Ok(());
    }
    let Some(file) = file else {
        say(format_args!("the offset of descriptor {number} cannot be followed, for want of descriptors"));
        return Ok(());
    };
    let unused_at = tell(&file).ok().filter(|_| !is_used);
    term.with(|state| _ = state.run.workers.followed.files.insert(number, (file, unused_at)))
}

/// Stops the job, unless the user vouches that no script goes on in the file that was given under this number.
fn refuse_parting(term: &Term, number: RawFd) -> Result<(), Over> {
    if term.warden.setting.variable(TRUST_VARIABLE).is_some() {
        return Ok(());
    }
    Err(term.stop(format!(
        "the program has moved to another machine, and would go on in the file on descriptor {number}, whose offset it had shared with \
         the script that started it; open that with >>, or by its name. If no script uses it again, set {TRUST_VARIABLE}=1"
    )))
}

/// To be called before a copy goes on from its offset in a `file` that it has had to open for itself.
pub fn before_parting(term: &Term, worker: WorkerId, file: (String, RawFd)) -> Result<(), Over> {
    refuse_parting(term, file.1)?;
    record(term, |_| vec![Record::Parted(worker, file.clone())])?;
    let is_rival = |it: &Record| matches!(it, Record::Parted(other, its) if *other != worker && *its == file);
    if term.with(|state| state.logic.heritage.iter().any(|it| it.undo.records().any(is_rival)))? {
        return Err(term.stop(format!(
            "ranks that had one offset in the file on descriptor {} have moved, and would each go on from the same place; open it \
             with >>, or use pread and pwrite",
            file.1
        )));
    }
    Ok(())
}

/// To be called before a worker or its child uses the offset of a file that this machine's command was given. After going back to
/// the start, a worker has those in the place of its first command's.
pub fn before_use(term: &Term, worker: WorkerId, pid: u32, file: RawFd) -> Result<(), Over> {
    let appends = || flags_of(pid, file).is_some_and(|it| it & libc::O_APPEND != 0);
    let may_have_moved = term.incarnation.number > 0 && term.warden.streams == Streams::Own;
    if may_have_moved && !appends() && has_moved(term, worker)? { refuse_parting(term, file) } else { Ok(()) }
}

/// To be called before a worker starts a child. Gives the descriptors whose offsets that may not use: those that the worker has
/// `reopened`, and those that it has of this machine's command in the place of its first command's.
pub fn note_parted(
    term: &Term,
    worker: WorkerId,
    pid: u32,
    mut reopened: Vec<(RawFd, RawFd)>,
) -> Result<Vec<RawFd>, Over> {
    if term.warden.setting.variable(TRUST_VARIABLE).is_some() {
        return Ok(Vec::new());
    } else if term.incarnation.number > 0 && has_moved(term, worker)? {
        for own in passed_on() {
            let Some(status) = fstat(own).ok().filter(|it| FileType::from_raw_mode(it.st_mode).is_file())
            else {
                continue;
            };
            let is_same = |&file: &RawFd| {
                (libc::STDERR_FILENO + 1..FIRST_PRIVATE).contains(&file)
                    && identity_of(pid, file) == Some((status.st_dev, status.st_ino))
                    && flags_of(pid, file).is_some_and(|it| it & libc::O_APPEND == 0)
                    && !is_apart((std::process::id(), own.as_raw_fd()), (pid, file))
            };
            reopened.extend(descriptors_of(pid).filter(is_same).map(|file| (file, own.as_raw_fd())));
        }
    }
    let describe = |(file, given)| Some(Parted { file, given, identity: identity_of(pid, file)? });
    let all = Vec::from_iter(BTreeMap::from_iter(reopened).into_iter().filter_map(describe));
    let files = all.iter().map(|it| it.file).collect();
    term.with(|state| state.run.workers.parted.insert(pid, all))?;
    Ok(files)
}

/// To be called before a `thread` of a child's uses the offset of a descriptor, or duplicates that. Its `parent` had `all` these.
pub fn before_childs_use(
    term: &Term,
    all: &[Parted],
    parent: u32,
    thread: u32,
    file: RawFd,
) -> Result<(), Over> {
    // The child may have opened the file by name, under the same number.
    let is_its_own = |it: &Parted| {
        identity_of(parent, it.file) == Some(it.identity) && is_apart((parent, it.file), (thread, file))
    };
    match all.iter().find(|it| it.file == file) {
        Some(it) if identity_of(thread, file) == Some(it.identity) && !is_its_own(it) => {
            refuse_parting(term, it.given)
        }
        _ => Ok(()),
    }
}

/// To be called when a worker uses an inherited file, so that its last offset is passed on.
pub fn note_use(term: &Term, worker: WorkerId, pid: u32, file: RawFd) -> Result<(), Over> {
    if term.command().0 == 0 || worker != WorkerId(0) {
        return Ok(());
    }
    // Its call is about to fail too.
    let Ok(used) = rustix::fs::stat(format!("/proc/{pid}/fd/{file}")) else { return Ok(()) };
    let used = (used.st_dev, used.st_ino);
    if term.with(|state| state.run.workers.followed.sought.insert(used))? {
        for own in passed_on().filter(|it| fstat(it).is_ok_and(|it| (it.st_dev, it.st_ino) == used)) {
            let number = own.as_raw_fd();
            match own.try_clone_to_owned() {
                Ok(copy) => term.with(|state| {
                    _ = state.run.workers.followed.files.entry(number).or_insert((copy, None))
                })?,
                Err(error) => {
                    say(format_args!("the offset of descriptor {number} cannot be followed: {error}"))
                }
            }
        }
    }
    Ok(())
}

fn name_of(file: BorrowedFd) -> Option<OsString> {
    fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).ok().map(Into::into)
}

/// The incarnation with which the job has ended, if it has.
fn last_incarnation(state: &State) -> Option<(Peer, u32)> {
    let agreement = &state.logic.agreement;
    let last = agreement.current().filter(|_| agreement.ending().is_some() && !agreement.has_given_up())?;
    Some((last.founder, last.number))
}

/// What this warden has to tell the first machine's.
pub fn last(state: &State) -> Option<LastOffsets> {
    let incarnation = last_incarnation(state)?;
    let files = state.run.workers.followed.files.iter().filter_map(|(&number, (file, unused_at))| {
        let offset = tell(file).ok().filter(|&it| Some(it) != *unused_at)?;
        Some(((number, name_of(file.as_fd())?), offset))
    });
    Some(LastOffsets { incarnation, files: files.collect() }).filter(|it| !it.files.is_empty())
}

/// To be called when this machine's workers are dead. If the job goes on, no lock of theirs may stay.
pub fn let_go(state: &mut State) {
    if last_incarnation(state).is_none() {
        state.run.workers.followed = Followed::default();
    }
}

/// At the job's end, moves the first machine's descriptors to where `main` has left them.
pub fn adopt(warden: &Warden) {
    let told = warden.with(|state| {
        let told = last(state).or(state.last_offsets.take());
        told.filter(|it| warden.me.machine == 0 && Some(it.incarnation) == last_incarnation(state))
    });
    for ((number, name), offset) in told.into_iter().flat_map(|it| it.files) {
        // One that is too short is this machine's own. Opening it makes a file server's client ask for the present length.
        let is_other = || File::open(&name).and_then(|it| it.metadata()).is_ok_and(|it| it.len() < offset);
        // Other ranks may have gone further, with this very descriptor.
        let is_ahead = |own| {
            matches!(warden.setting.job.mode, Mode::Ranks(2..)) && tell(own).is_ok_and(|it| it > offset)
        };
        if let Some(own) =
            passed_on().find(|it| it.as_raw_fd() == number && name_of(*it).as_ref() == Some(&name))
            && !is_other()
            && !is_ahead(own)
            && let Err(error) = seek(own, SeekFrom::Start(offset))
        {
            say(format_args!(
                "descriptor {number} cannot be moved to where the program has left it: {error}"
            ));
        }
    }
}
