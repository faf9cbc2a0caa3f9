//! A worker's open files, as a copy of it opens them again. Their contents have been put back by then.

use super::event_loops::{End, Interests};
use super::file_locks::Locks;
use super::pipes::Pipe;
use super::proofs::{KnownCopies, Proof};
use super::removed::Removed;
use super::spooled::{self, Spooled};
use super::{reopened, standard_files};
use crate::base::context::{MAIN, is_rank};
use crate::base::signals;
use crate::base::system_call::{SystemCall, borrow};
use crate::remote::descriptors;
use crate::remote::identity::Identity;
use crate::restart::aliases::{self, Numbers};
use crate::restart::inherited::{self, compare, identity, open_files};
use crate::restart::{inodes, untouched};
use lockclock_sys::descriptor::FIRST_PRIVATE;
use lockclock_sys::spool::is_for_errors;
use lockclock_sys::warden::NODES_FILES;
use rustix::fs::{FileType, Mode, OFlags, SeekFrom, Stat, fcntl_getfl, fstat, seek, tell};
use rustix::io::{DupFlags, Errno, FdFlags, dup3, fcntl_dupfd_cloexec, fcntl_getfd};
use rustix::process::{getpid, getppid};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, CString, OsStr, OsString};
use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStrExt;

/// Devices that are the same whenever they are opened.
const STATELESS: [&str; 5] = ["/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"];
/// What [`Descriptors::restore`] always needs for itself: copies of the three streams, and two for the file in hand.
const SPARE: usize = 5;

enum Source {
    /// One of the job's three streams, with its flags.
    Inherited(RawFd, OFlags),
    /// The job's standard input, if that is a file, with the offset in it.
    Input(u64),
    /// Another of the program's descriptors, with which it has one offset.
    SameAs(RawFd),
    Path {
        path: CString,
        flags: OFlags,
        offset: u64,
        proof: Proof,
        /// Which regular file it is, unless a lock is held through this descriptor.
        unlocked: Option<Identity>,
        /// What the program takes for its device and inode, if it is a regular file.
        numbers: Option<Numbers>,
        /// The number under which the job's command was given it. Then it has one offset with the shell and other ranks.
        given: Option<RawFd>,
        /// The same, though it has since been [`reopened`].
        first_given: Option<RawFd>,
        /// Whether it is among the [`untouched`], or has moved only while a child ran.
        is_untouched: bool,
        is_doubtful: bool,
        /// Another descriptor of the same open file, if this one is a mapping's. They have one `flock`.
        twin: Option<RawFd>,
    },
    Removed(Removed),
    /// A file without a name that the job has inherited and never used, such as a here-string. A copy keeps what it has inherited itself,
    /// and makes the file anew only if its command has none.
    Scripts(Removed),
    Epoll(Interests),
    /// A socket whose other end is this process's too.
    Pair(End),
    /// The first end of a pipe whose other end is this process's too, and that other end.
    Pipe(Pipe),
    OtherEnd,
    /// The first of `main`'s descriptors of the job's output, if that is a spool.
    Spool(Spooled),
    /// The spool as the program has opened it by name, with its own flags and offset.
    SpoolByName(OFlags, u64),
}

pub struct Descriptors(Vec<(RawFd, FdFlags, Source, Locks)>);

/// The number under which the job's command, and so this worker's node, has what is open as `number`.
fn given_as(number: RawFd, status: &Stat) -> Option<RawFd> {
    let same_file = inherited::extras().into_iter().filter(|it| it.1 == identity(status));
    same_file
        .map(|it| it.0)
        .find(|&its| getppid().and_then(|node| compare(number, node, its)).unwrap_or(its == number))
}

/// Whether it is as the job's command was given it, and no rank can have read it.
fn is_scripts(number: RawFd, status: &Stat) -> bool {
    untouched::has(number)
        && given_as(number, status).is_some()
        && (!has_other_ranks() || tell(borrow(number)) == Ok(0))
}

/// Whether moving one descriptor's offset moves the other's.
pub(super) fn share_offset(one: RawFd, other: RawFd) -> bool {
    // Another rank may have that offset too, and be reading it.
    if let Some(answer) = compare(one, getpid(), other) {
        return answer;
    }
    let Some(offset) = tell(borrow(one)).ok().filter(|&offset| tell(borrow(other)) == Ok(offset)) else {
        return false;
    };
    let is_shared =
        seek(borrow(one), SeekFrom::Start(offset + 1)).is_ok() && tell(borrow(other)) == Ok(offset + 1);
    seek(borrow(one), SeekFrom::Start(offset)).is_ok() && is_shared
}

/// Whether a descriptor of the file that is the job's input stands for that input.
fn is_input(number: RawFd) -> bool {
    let is_same = |kept| kept == number || !is_mappings(number) && share_offset(kept, number);
    number == libc::STDIN_FILENO || standard_files::input().is_some_and(is_same)
}

/// Whether a descriptor of the spool has the offset and the flags of the job's output.
fn is_output(number: RawFd) -> bool {
    number == standard_files::output() || share_offset(standard_files::output(), number)
}

/// For an epoll set or a socket that can be made again, among the process's `files`.
fn of_event_loop(number: RawFd, name: &str, status: &Stat, files: &[(RawFd, Stat)]) -> Option<Source> {
    let is_set = name == "anon_inode:[eventpoll]";
    // Without the kernel's word, a duplicate would come back as a thing of its own.
    if !is_set && !FileType::from_raw_mode(status.st_mode).is_socket()
        || compare(number, getpid(), number).is_none()
    {
        return None;
    } else if is_set {
        return Interests::capture(number).map(Source::Epoll);
    }
    let end = End::capture(borrow(number), status.st_ino)?;
    files.iter().any(|it| identity(&it.1) == (status.st_dev, end.peer)).then_some(Source::Pair(end))
}

/// For a pipe that the process has made and has both ends of, among its `files`.
fn of_pipe(number: RawFd, name: &str, status: &Stat, files: &[(RawFd, Stat)]) -> Option<Source> {
    let is_given =
        || inherited::streams().iter().chain(&inherited::extras()).any(|it| it.1 == identity(status));
    if !name.starts_with("pipe:") || is_given() {
        return None;
    }
    let mut firsts = Vec::new();
    for &(other, _) in files.iter().filter(|it| identity(&it.1) == identity(status)) {
        if !firsts.iter().any(|&first| share_offset(first, other)) {
            firsts.push(other);
        }
    }
    // A pipe that is no such one has been refused at its first descriptor.
    if number == firsts[0] { Pipe::capture(&firsts).map(Source::Pipe) } else { Some(Source::OtherEnd) }
}

impl Descriptors {
    /// All but the runtime's `own`. An error says what the worker has that cannot be opened again.
    pub fn capture(own: &[RawFd]) -> Result<Self, String> {
        untouched::take_back();
        let (files, inherited, mut kept) = (open_files(), inherited::streams(), Vec::new());
        let (mut first_input, mut last_spool) = (None, None);
        for (index, &(number, status)) in files.iter().enumerate().filter(|(_, file)| !own.contains(&file.0))
        {
            let path =
                rustix::fs::readlink(format!("/proc/self/fd/{number}"), Vec::new()).unwrap_or_default();
            let (name, kind) = (path.to_string_lossy().into_owned(), FileType::from_raw_mode(status.st_mode));
            let locks = Locks::capture(number).ok_or_else(|| format!("has a lease on {name}"))?;
            let needs_twin = !is_mappings(number) || locks.has(|it| !it.is_posix);
            let is_twin = |(other, its): &&(RawFd, Stat)| {
                identity(its) == identity(&status) && needs_twin && share_offset(*other, number)
            };
            let any_twin = files[..index].iter().find(is_twin).map(|twin| twin.0);
            let twin = any_twin.filter(|_| !is_mappings(number));
            let source = match (kind, inherited.iter().find(|it| it.1 == identity(&status))) {
                _ if name.starts_with(NODES_FILES) || name == "anon_inode:[userfaultfd]" => continue,
                (_, Some(&(original, _)))
                    if original > libc::STDERR_FILENO && inherited.contains(&(number, identity(&status))) =>
                {
                    continue;
                }
                (FileType::RegularFile, Some((0, _))) if is_input(number) => {
                    match *first_input.get_or_insert(number) {
                        first if first == number => Source::Input(tell(borrow(number)).unwrap_or(0)),
                        first => Source::SameAs(first),
                    }
                }
                (FileType::RegularFile, _) if twin == Some(0) => Source::SameAs(0),
                (FileType::RegularFile, Some((1, _))) if status.st_nlink == 0 && !is_output(number) => {
                    let state = fcntl_getfl(borrow(number)).and_then(|it| Ok((it, tell(borrow(number))?)));
                    let (flags, offset) =
                        state.map_err(|error| format!("cannot read its output ({error})"))?;
                    twin.map_or(Source::SpoolByName(flags, offset), Source::SameAs)
                }
                (FileType::RegularFile, Some((1, _))) if status.st_nlink == 0 => {
                    match last_spool.replace(number) {
                        None if lockclock::runtime::welcome().worker == MAIN => Source::Spool(
                            Spooled::capture(borrow(number))
                                .map_err(|error| format!("cannot read its output ({error})"))?,
                        ),
                        _ => Source::Inherited(libc::STDOUT_FILENO, OFlags::empty()),
                    }
                }
                (FileType::RegularFile, Some((2, _))) if is_for_errors(borrow(number)) => {
                    Source::Inherited(libc::STDERR_FILENO, OFlags::empty())
                }
                (_, Some(&(original @ 0..=2, _))) if !kind.is_file() && !STATELESS.contains(&&*name) => {
                    Source::Inherited(original, fcntl_getfl(borrow(number)).unwrap_or(OFlags::empty()))
                }
                (FileType::RegularFile, _)
                    if status.st_nlink == 0
                        && is_scripts(number, &status)
                        && let Some(kept) = Removed::capture_inherited(borrow(number), &name) =>
                {
                    twin.map_or(Source::Scripts(kept), Source::SameAs)
                }
                _ if status.st_nlink == 0 && kind.is_file() || name.ends_with(" (deleted)") => {
                    let is_alone = || files[..index].iter().all(|it| identity(&it.1) != identity(&status));
                    let may_be_kept =
                        || is_alone() && !is_mappings(number) && inherited::kind_of_extra(number).is_none();
                    let keep = || may_be_kept().then(|| Removed::capture(borrow(number), &name)).flatten();
                    twin.map(Source::SameAs)
                        .or_else(|| keep().map(Source::Removed))
                        .ok_or(format!("has {name} open"))?
                }
                _ if !is_mappings(number)
                    && let Some(source) = of_event_loop(number, &name, &status, &files)
                        .or_else(|| of_pipe(number, &name, &status, &files)) =>
                {
                    twin.map_or(source, Source::SameAs)
                }
                // Its proof would open and close it, and so drop the lock.
                (FileType::Directory, _) if locks.has(|it| it.is_posix) && tell(borrow(number)) != Ok(0) => {
                    return Err(format!("is listing {name}, and has a record lock on it"));
                }
                _ if !matches!(kind, FileType::RegularFile | FileType::Directory)
                    && !STATELESS.contains(&&*name) =>
                {
                    return Err(format!(
                        "has a {} open, as descriptor {number}",
                        name.split(':').next().unwrap_or_default()
                    ));
                }
                _ => twin.map(Source::SameAs).unwrap_or(Source::Path {
                    proof: match kind.is_file() && is_mappings(number) {
                        true => Proof::of_mapped(borrow(number), &status),
                        false
                            if untouched::has(number)
                                && fcntl_getfl(borrow(number))
                                    .is_ok_and(|it| it & OFlags::RWMODE == OFlags::WRONLY) =>
                        {
                            Proof::Nothing
                        }
                        false => Proof::of(number, &status, &path, &locks),
                    },
                    unlocked: (kind.is_file() && !locks.has(|_| true))
                        .then(|| Identity::of(borrow(number)).ok())
                        .flatten(),
                    twin: any_twin,
                    is_untouched: untouched::has(number),
                    is_doubtful: untouched::is_doubtful(number),
                    first_given: given_as(number, &status)
                        .or(reopened::given_as(number, &status))
                        .filter(|_| !is_mappings(number)),
                    numbers: kind
                        .is_file()
                        .then(|| aliases::shown(inodes::shown((status.st_dev, status.st_ino)))),
                    given: given_as(number, &status),
                    path: in_own_terms(path),
                    flags: fcntl_getfl(borrow(number)).unwrap_or(OFlags::RDONLY),
                    offset: tell(borrow(number)).unwrap_or(0),
                }),
            };
            kept.push((number, fcntl_getfd(borrow(number)).unwrap_or(FdFlags::empty()), source, locks));
        }
        let ends =
            kept.iter().filter(|it| matches!(it.2, Source::Pair(_) | Source::Pipe(_) | Source::OtherEnd));
        let spare = SPARE + inherited::extras().len() + ends.count();
        if (files.len() + spare) as u64 > limit_of_a_copy() {
            return Err(format!("has fewer than {spare} descriptors to spare under `ulimit -Hn`"));
        }
        Ok(Self(kept))
    }

    /// Notes again what other ranks can change: their threads may have run on after [`Self::capture`].
    pub fn refresh(&mut self) {
        for (number, _, source, _) in &mut self.0 {
            let file = borrow(*number);
            if let Source::Input(offset) | Source::Path { offset, given: Some(_), .. } = source {
                *offset = tell(file).unwrap_or(*offset);
            }
            if let Source::Path { proof, .. } = source {
                proof.refresh(file);
            }
        }
    }

    /// Opens and locks them all. The runtime's `own` descriptors are moved out of their way. What the original had inherited, the copy
    /// inherits too unless some `other_command` had started that. Gives the mapped files that are copies, each with its old
    /// inode and its new.
    pub fn restore(
        &self,
        own: &mut [RawFd],
        other_command: Option<&str>,
        known: &KnownCopies,
        are_offsets_logged: bool,
    ) -> io::Result<Vec<(OsString, [u64; 2])>> {
        inherited::note();
        let needed = self.0.iter().map(|it| it.0).collect();
        let aside = |file: BorrowedFd| copy_aside(file, &needed);
        // SAFETY: these were left for this process, and nothing else owns them.
        let lift = |number| aside(unsafe { OwnedFd::from_raw_fd(number) }.as_fd());
        for number in own {
            *number = lift(*number)?.into_raw_fd();
        }
        let streams = [lift(0)?, lift(1)?, lift(2)?];
        let extras = inherited::extras().into_iter().filter(|_| other_command.is_none());
        let extras = extras.map(|(number, _)| Ok((number, aside(borrow(number))?)));
        let extras: BTreeMap<_, _> = extras.collect::<io::Result<_>>()?;
        // The program's standard error may not be open yet.
        let complain = |why: String| (rustix::stdio::dup2_stderr(&streams[2]), io::Error::other(why)).1;
        let (mut renumbered, mut copies, mut other_ends) = (Vec::new(), Vec::new(), BTreeMap::new());
        let mut pipe_ends = BTreeMap::new();
        for (number, flags, source, _) in &self.0 {
            let is_given = || inherited::extras().iter().any(|it| it.0 == *number);
            // Even an unused one may have been read, through `/dev/fd`.
            if let Source::Scripts(kept) | Source::Removed(kept) = source
                && known.is_resumed
                && is_given()
                && kept.is_input_unlike(borrow(*number))
            {
                return Err(complain(format!(
                    "the file that is open as descriptor {number} has changed since the job began"
                )));
            }
            let file = match source {
                Source::Inherited(original, flags) => {
                    let stream = &streams[*original as usize];
                    // Other workers share it, and one that has not seen the flag set must not clear it.
                    if flags.contains(OFlags::NONBLOCK) {
                        rustix::io::ioctl_fionbio(stream, true)?;
                    }
                    aside(stream.as_fd())?
                }
                Source::Input(offset) => {
                    let advice = "its standard input was a file; redirect it from that file again";
                    seek(&streams[0], SeekFrom::Start(*offset)).map_err(|_| complain(advice.into()))?;
                    aside(streams[0].as_fd())?
                }
                Source::Spool(spooled) => {
                    spooled.restore(streams[1].as_fd())?;
                    aside(streams[1].as_fd())?
                }
                Source::SpoolByName(flags, offset) => {
                    aside(spooled::reopen(streams[1].as_fd(), *flags, *offset)?.as_fd())?
                }
                Source::Scripts(kept) if is_given() => aside(borrow(*number))?,
                // They may have had one offset in it.
                Source::Scripts(_) if has_other_ranks() => {
                    return Err(complain(format!(
                        "it had inherited a file as descriptor {number}; give that to every command"
                    )));
                }
                Source::SameAs(other) => aside(borrow(*other))?,
                Source::Path {
                    path,
                    flags,
                    offset,
                    proof,
                    numbers,
                    given,
                    is_untouched,
                    is_doubtful,
                    twin,
                    ..
                } => {
                    let explain = |error| complain(format!("{}: {error}", path.to_string_lossy()));
                    let parted = other_command.zip(*given).filter(|_| !flags.contains(OFlags::APPEND));
                    let given =
                        twin.map(borrow).or(given.and_then(|number| extras.get(&number)).map(AsFd::as_fd));
                    // A rank that has ended may have used it, and a new command's offset knows nothing of that.
                    let may_be_anothers =
                        known.is_resumed && has_other_ranks() && given.map(tell) == Some(Ok(0));
                    let is_scripts = *is_untouched || *is_doubtful && are_offsets_logged;
                    let is_jobs = !is_mappings(*number) && (!is_scripts || may_be_anothers);
                    let file = match (reopen(path, *flags, *offset, given, is_jobs), given) {
                        (Err(_), Some(given)) if *is_untouched => aside(given)?,
                        (outcome, _) => outcome.map_err(explain)?,
                    };
                    let now = fstat(&file)?;
                    if let Some((command, given)) = parted {
                        inherited::note_parted(now.st_ino, *number, command, given);
                    }
                    if let Proof::Identity(old, _) = proof
                        && Identity::of(file.as_fd())? != *old
                    {
                        copies.push((OsStr::from_bytes(path.to_bytes()).into(), [old.inode, now.st_ino]));
                    }
                    renumbered.extend(numbers.map(|then| (inodes::shown((now.st_dev, now.st_ino)), then)));
                    aside(file.as_fd())?
                }
                Source::Epoll(_) => aside(Interests::empty_set()?.as_fd())?,
                Source::Pair(end) => {
                    if !other_ends.contains_key(&end.inode) {
                        let (one, other) = End::pair()?;
                        other_ends
                            .extend([(end.inode, aside(one.as_fd())?), (end.peer, aside(other.as_fd())?)]);
                    }
                    let socket = other_ends.remove(&end.inode).expect("it has been made");
                    end.shape(socket.as_fd()).map(|()| socket)?
                }
                Source::Pipe(pipe) => {
                    let explain = |error| complain(format!("a pipe cannot be made again: {error}"));
                    for (number, end) in pipe.ends.into_iter().zip(pipe.restore().map_err(explain)?) {
                        pipe_ends.insert(number, aside(end.as_fd())?);
                    }
                    pipe_ends.remove(number).expect("it is one of them")
                }
                Source::OtherEnd => pipe_ends.remove(number).expect("the first end has a lower number"),
                Source::Removed(removed) | Source::Scripts(removed) => {
                    let explain = |error| complain(format!("a temporary file cannot be made again: {error}"));
                    aside(removed.restore().map_err(explain)?.as_fd())?
                }
            };
            let flags = if flags.contains(FdFlags::CLOEXEC) { DupFlags::CLOEXEC } else { DupFlags::empty() };
            // SAFETY: the number is the program's, and it is not closed here.
            dup3(file, &mut ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(*number) }), flags)?;
            if let Source::Path { is_untouched: true, .. } | Source::Scripts(_) = source {
                untouched::note(*number);
            } else if let Source::Path { is_doubtful: true, .. } = source {
                untouched::note_doubtful(*number);
            }
        }
        aliases::replace(&renumbered);
        drop(extras);
        for (number, _, source, locks) in &self.0 {
            match source {
                // Whoever has had the lock meanwhile may have changed the file.
                Source::Path { path, offset, proof, unlocked, given, .. } => locks
                    .take_again(*number, given.is_some())
                    .and_then(|()| proof.check(borrow(*number), path, *offset, *unlocked, known))
                    .map_err(|error| complain(format!("{}: {error}", path.to_string_lossy())))?,
                Source::Epoll(interests) => interests.add_to(borrow(*number))?,
                Source::SameAs(_) => {}
                _ => locks.take_again(*number, true)?,
            }
        }
        Ok(copies)
    }

    /// To follow [`Self::restore`]. Among several ranks, only the first is known to have begun on the first machine.
    pub fn show_inherited(&self) {
        if lockclock::runtime::welcome().worker != MAIN {
            return;
        }
        for &(number, _, ref source, _) in &self.0 {
            if let Source::Path { first_given: Some(given), is_untouched, is_doubtful, .. } = *source
                && let Ok(status) = fstat(borrow(number))
            {
                let is_used = !is_untouched && !is_doubtful;
                reopened::show(number, &status, given, is_used, given_as(number, &status).is_some());
            }
        }
    }
}

/// How many descriptors a copy may have. It begins with its node's limit, whatever the program has made of its own.
fn limit_of_a_copy() -> u64 {
    let node = getppid().map_or(0, |it| it.as_raw_pid() as usize);
    let mut limit = libc::rlimit { rlim_cur: libc::RLIM_INFINITY, rlim_max: libc::RLIM_INFINITY };
    let arguments = [node, libc::RLIMIT_NOFILE as usize, 0, &raw mut limit as usize];
    // SAFETY: it writes only the limit.
    _ = unsafe { SystemCall::new(libc::SYS_prlimit64, arguments) }.make_raw();
    limit.rlim_max
}

/// A copy of a descriptor under none of the numbers that are `needed`. It is above them all, unless the process's limit is in the way.
fn copy_aside(file: BorrowedFd, needed: &BTreeSet<RawFd>) -> Result<OwnedFd, Errno> {
    let from = |mut least: RawFd| loop {
        least = (least..).find(|number| !needed.contains(number)).expect("only so many are needed");
        let copy = fcntl_dupfd_cloexec(file, least)?;
        if !needed.contains(&copy.as_raw_fd()) {
            return Ok(copy);
        }
        least = copy.as_raw_fd();
    };
    let above = needed.last().map_or(0, |&last| last).max(FIRST_PRIVATE) + 1;
    from(above).or_else(|_: Errno| from(FIRST_PRIVATE)).or_else(|_| from(libc::STDERR_FILENO + 1))
}

/// The kernel names a file of `/proc/self` by the process's number, and a copy has another.
fn in_own_terms(path: CString) -> CString {
    let Some(rest) = path.to_bytes().strip_prefix(format!("/proc/{}", getpid()).as_bytes()) else {
        return path;
    };
    let own_task = format!("/task/{}", signals::own_thread());
    let is_whole = |rest: &&[u8]| rest.is_empty() || rest.starts_with(b"/");
    let parts = match rest.strip_prefix(own_task.as_bytes()).filter(is_whole) {
        Some(rest) => [&b"/proc/thread-self"[..], rest],
        None if is_whole(&rest) => [&b"/proc/self"[..], rest],
        None => return path,
    };
    CString::new(parts.concat()).expect("a path has no zero byte")
}

/// Whether it is the descriptor that a mapping keeps of its file, which uses no offset.
fn is_mappings(number: RawFd) -> bool {
    !is_rank() && number >= FIRST_PRIVATE && !descriptors::is_own(number)
}

fn has_other_ranks() -> bool {
    matches!(lockclock::runtime::welcome().job.mode, lockclock_protocol::job::Mode::Ranks(2..))
}

/// Opens a file that the program had open, though its mode may forbid that by now, as for a copy that `cp` is making.
fn open_despite_mode(path: &CStr, flags: OFlags) -> Result<OwnedFd, Errno> {
    /// Other workers may be lending themselves the same rights, and taking them back.
    const TRIES: usize = 100;
    let (open, rights) = (|| rustix::fs::open(path, flags, Mode::empty()), Mode::RUSR | Mode::WUSR);
    let mut outcome = open();
    for _ in 0..TRIES {
        if outcome.as_ref().err() != Some(&Errno::ACCESS) {
            break;
        }
        let mode = Mode::from_raw_mode(rustix::fs::stat(path)?.st_mode);
        let is_lent = !mode.contains(rights) && rustix::fs::chmod(path, mode | rights).is_ok();
        outcome = open();
        if is_lent {
            rustix::fs::chmod(path, mode)?;
        }
    }
    outcome
}

/// If the same file has been `given` to this process in the same way, that descriptor is taken. It is moved only if its offset `is_jobs`.
fn reopen(
    path: &CStr,
    flags: OFlags,
    offset: u64,
    given: Option<BorrowedFd>,
    is_jobs: bool,
) -> io::Result<OwnedFd> {
    let is_same = |given: &BorrowedFd| {
        let [its, wanted] = [fstat(given), rustix::fs::stat(path)].map(|it| it.map(|it| identity(&it)));
        let manner = OFlags::ACCMODE | OFlags::APPEND;
        its.is_ok() && its == wanted && fcntl_getfl(given).is_ok_and(|it| it & manner == flags & manner)
    };
    let given = given.filter(is_same);
    let file = given.map_or_else(
        || Ok(open_despite_mode(path, flags)?),
        |it| Ok::<_, io::Error>(fcntl_dupfd_cloexec(it, 0)?),
    )?;
    if given.map_or(offset > 0, |_| is_jobs) {
        seek(&file, SeekFrom::Start(offset))?;
    }
    Ok(file)
}
