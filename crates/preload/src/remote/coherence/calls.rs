//! Which tokens a system call needs.

use super::caches::Subject;
use super::folders::Change;
use super::holder::{self, Use};
use super::messages::{Cache, Key, Message, Naming, Right, Want};
use super::post::{IS_OVER, send_to_manager};
use super::{devices, lengths, names};
use crate::base::file_systems::known_kind;
use crate::base::stop;
use crate::base::system_call::SystemCall;
use crate::base::system_calls::Deed;
use libc::c_int;
use rustix::io::Errno;

/// What is left to do for a call once it has been made.
#[derive(Default)]
pub struct Sequel {
    /// The cache in which it changes names.
    changes_names: Option<Cache>,
    changes: Vec<Change>,
    /// The right that is needed for the file that it opens.
    opens: Option<Want>,
    /// The descriptor that it writes to without keeping the token.
    writes: Option<c_int>,
    /// The file whose failed flush it is to report, and whether it closes that.
    reports: Option<Key>,
    closes: bool,
}

/// Gets the token of a regular file, if it has one.
pub fn acquire(subject: Subject, want: Want) -> Option<Use> {
    acquire_found(subject, subject.regular()?, want, false)
}

/// A call that `discards` the file's bytes does not depend on their number.
fn acquire_found(subject: Subject, key: Key, want: Want, discards: bool) -> Option<Use> {
    if want != Want::Remove && holder::right_to(key) < want.right() && !IS_OVER.get() {
        name_if_in_doubt(subject, key, want);
    }
    holder::acquire(key, want, Some(subject), |grant| {
        if grant.is_in_vain && want != Want::Remove {
            stop(format_args!(
                "uses {:?} on a second machine, and one writes to it. They would not see the same bytes, since this file system uses \
                 FS-Cache or invents its inode numbers; mount it without fsc or noserverino, or with use_ino, or give each thread a \
                 file of its own",
                subject.path().unwrap_or_default()
            ));
        }
        grant.is_stale.then(|| subject.renew());
        grant.length.filter(|_| !discards).inspect(|&length| lengths::check(subject, length));
    })
}

/// NFS's inode numbers are always the server's.
fn name_if_in_doubt(subject: Subject, key: Key, want: Want) {
    let is_cached_on_disk = devices::is_cached_on_disk(key.cache.device);
    if (is_cached_on_disk || known_kind(key.cache.device) != Some(libc::NFS_SUPER_MAGIC))
        && let Some(path) = subject.path().filter(|it| !it.to_bytes().ends_with(b" (deleted)"))
    {
        send_to_manager(
            key,
            Message::Naming(Naming { path, writes: want == Want::Write, is_cached_on_disk }),
        );
    }
}

/// What a call is about: its last name, or else its first descriptor.
fn subject(call: SystemCall) -> Option<Subject<'static>> {
    let descriptor = || match call.deed() {
        Deed::Close(_) => call.ended().filter(|&number| number >= 0),
        _ => call.descriptors().next(),
    };
    let follows = !matches!(call.deed(), Deed::Remove | Deed::Rename | Deed::Create);
    call.names()
        .last()
        .map(|name| Subject(name, follows))
        .or_else(|| descriptor().map(Subject::of_descriptor))
}

pub fn uses_files(call: SystemCall) -> bool {
    use Deed::*;
    match call.deed() {
        Read { .. }
        | Write { .. }
        | Copy
        | Close(_)
        | Sync
        | Resize
        | Open
        | Examine
        | Date
        | Alter
        | Create
        | Remove
        | Rename => true,
        Seek => ![libc::SEEK_SET, libc::SEEK_CUR].contains(&(call.arguments[2] as c_int)),
        SyncAll => true,
        Receive | Send | Shutdown | Lock | Meet | Signal | AwaitEvent | Sleep | Wait | Toil | Nothing => {
            false
        }
    }
}

/// False only if the call needs no token.
pub fn may_need_any(call: SystemCall) -> bool {
    let is_cached = |subject: Subject| subject.find().is_some_and(|found| found.key.is_some());
    uses_files(call)
        && (call.deed() == Deed::SyncAll
            || call.deed() == Deed::Examine && devices::is_beyond_first_machine()
            || call.descriptors().map(Subject::of_descriptor).any(is_cached)
            || call.names().any(|name| Subject(name, true).descriptor().is_none())
            || subject(call).is_some_and(is_cached))
}

/// Gets the tokens. One that it gives must be kept until the call has been made, which then waits for nothing but a server.
pub fn prepare(call: SystemCall) -> (Option<Use>, Sequel) {
    let (used, mut sequel) = get_tokens(call);
    if sequel.changes_names.is_some() && !matches!(call.deed(), Deed::Date | Deed::Alter) {
        let may_lose_file = matches!(call.deed(), Deed::Remove | Deed::Rename);
        sequel.changes = call.names().filter_map(|name| Change::begin(name, may_lose_file)).collect();
    }
    (used, sequel)
}

fn get_tokens(call: SystemCall) -> (Option<Use>, Sequel) {
    let mut sequel = Sequel::default();
    if call.deed() == Deed::Copy {
        return (prepare_copy(call, &mut sequel), sequel);
    }
    let Some(subject) = subject(call) else { return (None, sequel) };
    if call.names().count() > 1 {
        // What is renamed or linked takes its writes along.
        let first = Subject(call.names().next().expect("there are two"), false);
        names::look_up(first).inspect(|_| _ = acquire(first, Want::Read));
    }
    let is_by_name = subject.descriptor().is_none();
    let found = subject.find();
    let is_plain = found.is_some_and(|it| it.key.is_none() && !it.kind.is_symlink() && subject.1);
    let needs_lookup = !is_plain && (is_by_name || found.is_some_and(|it| it.kind.is_dir()));
    let cache =
        (needs_lookup && !matches!(call.deed(), Deed::Close(_))).then(|| names::look_up(subject)).flatten();
    let found = if cache.is_some() { subject.find() } else { found };
    let file = found.filter(|found| found.kind.is_file()).and_then(|found| found.key);
    let want = match call.deed() {
        Deed::Close(_) => {
            (sequel.reports, sequel.closes) = (file, true);
            let used = file.and_then(holder::keep_while_closing);
            file.filter(|&key| holder::right_to(key) == Right::Write)
                .inspect(|&key| lengths::report(key, subject));
            return (used, sequel);
        }
        Deed::Sync => {
            sequel.reports = file;
            Want::Read
        }
        Deed::Open => {
            let flags = call.open_flags().unwrap_or(0);
            let creates = flags & libc::O_CREAT != 0 && found.is_none();
            let want = if creates || flags & libc::O_TRUNC != 0 { Want::Write } else { Want::Read };
            (sequel.changes_names, sequel.opens) = (cache.filter(|_| creates), cache.map(|_| want));
            want
        }
        Deed::Date | Deed::Alter if file.is_some() => Want::Write,
        Deed::Date | Deed::Alter | Deed::Create => {
            sequel.changes_names = cache;
            return (None, sequel);
        }
        Deed::Remove | Deed::Rename => {
            sequel.changes_names = cache;
            Want::Remove
        }
        Deed::Write { .. } | Deed::Resize => Want::Write,
        _ => Want::Read,
    };
    let discards = want == Want::Remove || call.deed() == Deed::Open && want == Want::Write;
    (file.and_then(|key| acquire_found(subject, key, want, discards)), sequel)
}

/// Such a call may wait for a pipe, at whose other end is a thread that needs the token. So that is kept only between two files.
fn prepare_copy(call: SystemCall, sequel: &mut Sequel) -> Option<Use> {
    let source = Subject::of_descriptor(call.source()?.descriptor);
    drop(acquire(source, Want::Read));
    let target = call.target()?.descriptor;
    let used = acquire(Subject::of_descriptor(target), Want::Write)?;
    let may_wait = source.find().is_some_and(|found| !found.kind.is_file());
    sequel.writes = may_wait.then_some(target);
    (!may_wait).then_some(used)
}

impl Sequel {
    /// Takes the call's result, and gives the one that the program is to see.
    pub fn follow(self, call: SystemCall, result: Result<usize, Errno>) -> Result<usize, Errno> {
        let owed = self.reports.map_or(Ok(()), holder::take_owed);
        self.reports.filter(|_| self.closes).inspect(|&key| holder::after_closing(key));
        let value = result?;
        self.opens.map(|want| acquire(Subject::of_descriptor(value as c_int), want));
        self.writes.map(|target| acquire(Subject::of_descriptor(target), Want::Write));
        self.changes.iter().for_each(Change::report_made);
        self.changes_names.into_iter().for_each(names::announce);
        self.changes.iter().for_each(Change::set_apart);
        // `dup2` reports no error of the file that it closes.
        owed.map(|()| value)
            .or_else(|error| if call.deed() == Deed::Close(1) { Ok(value) } else { Err(error) })
    }
}
