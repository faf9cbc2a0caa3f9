//! What the program has changed of its user, its groups and its limits. Those are [settings](crate::services::settings) of
//! the whole program. What it has left alone may differ between machines, and stays as it is on each.

use super::context::{Flag, IS_PROGRAMS, MAIN, ProcessWide, is_alone, is_child, me};
use super::interposers::interposers;
use super::stop;
use super::system_call::{Emulated, SystemCall};
use libc::{c_char, c_int, gid_t, uid_t};
use lockclock::runtime;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;

/// More groups do not fit in a setting.
const MAX_GROUPS: usize = 1024;
const KERNELS_MAX_GROUPS: usize = 1 << 16;
/// A thread's descriptors have high numbers however few they are, so it follows a limit on those no lower than this.
const LEAST_DESCRIPTORS: u64 = 1024;
const LIMITS_ON_MEMORY: [usize; 2] = [libc::RLIMIT_AS as usize, libc::RLIMIT_DATA as usize];

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Rights {
    ids: Option<Ids>,
    /// The soft and the hard limit, by resource.
    limits: BTreeMap<usize, [u64; 2]>,
}

/// The real, effective and saved ones, and the other groups.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Ids {
    users: [uid_t; 3],
    groups: [gid_t; 3],
    others: Vec<gid_t>,
}

static CHANGED: ProcessWide<Rights> = ProcessWide::new(Rights { ids: None, limits: BTreeMap::new() });
static HAS_LIMITED_MEMORY: Flag = Flag::new();
static HAS_OWN_ROOT: Flag = Flag::new();

/// Whether a call of this number may change them.
pub fn may_change(number: i64) -> bool {
    use libc::*;
    matches!(
        number,
        SYS_setuid | SYS_setgid | SYS_setreuid | SYS_setregid | SYS_setresuid | SYS_setresgid | SYS_setgroups
    ) || matches!(number, SYS_setrlimit | SYS_prlimit64)
}

/// Makes a call of the program's that does, or that changes its root.
pub fn make(call: SystemCall) -> Emulated {
    let [first, second, third, ..] = call.arguments;
    let resource = match call.number {
        libc::SYS_setrlimit => Some(first),
        libc::SYS_prlimit64 if first == 0 && third != 0 => Some(second),
        libc::SYS_prlimit64 => return None,
        libc::SYS_chroot | libc::SYS_pivot_root => return Some(call.make_staged().inspect(|_| note_root())),
        number if may_change(number) => None,
        _ => return None,
    };
    let resource = resource.map(|resource| resource as c_int as usize);
    resource.into_iter().for_each(note_limit);
    Some(call.make_staged().inspect(|_| {
        CHANGED.with(|changed| match resource {
            Some(resource) => _ = changed.limits.insert(resource, limit(resource)),
            None => changed.ids = Some(Ids::own()),
        })
    }))
}

/// To be called before the limit is set, since one of the runtime's threads may run into it at once.
fn note_limit(resource: usize) {
    if LIMITS_ON_MEMORY.contains(&resource) {
        HAS_LIMITED_MEMORY.set(true);
    }
}

fn note_root() {
    HAS_OWN_ROOT.set(true);
    if !is_alone() {
        refuse_own_root();
    }
}

/// Whether the program has changed its user or groups, and so may have files open that it could not open again.
pub fn has_changed_user() -> bool {
    CHANGED.with(|changed| changed.ids.is_some())
}

/// To be called before a thread is started, since its node starts that outside.
pub fn refuse_own_root() {
    if HAS_OWN_ROOT.get() {
        stop(format_args!(
            "has changed its root directory, which other threads cannot follow; run lockclock itself under chroot"
        ));
    }
}

fn limit(resource: usize) -> [u64; 2] {
    let mut limit = [0; 2];
    // SAFETY: those are the words of an `rlimit`.
    let get =
        unsafe { SystemCall::new(libc::SYS_getrlimit, [resource, limit.as_mut_ptr().expose_provenance()]) };
    get.make_raw().expect("it has just been set");
    limit
}

impl Ids {
    fn own() -> Self {
        let (mut users, mut groups, mut others) = ([0; 3], [0; 3], vec![0; MAX_GROUPS]);
        let ([a, b, c], [d, e, f]) = (&mut users, &mut groups);
        // SAFETY: each pointer is to what the kernel fills.
        let count = unsafe {
            libc::getresuid(a, b, c);
            libc::getresgid(d, e, f);
            libc::getgroups(MAX_GROUPS as c_int, others.as_mut_ptr())
        };
        let Ok(count) = usize::try_from(count) else { stop(format_args!("has over {MAX_GROUPS} groups")) };
        others.truncate(count);
        Self { users, groups, others }
    }

    /// Groups are changed first, and as root if that can be had back.
    fn adopt(&self) -> io::Result<()> {
        let own = Self::own();
        let ([real, effective, saved], [group, effective_group, saved_group]) = (self.users, self.groups);
        // SAFETY: the list has that length, and the rest take no pointer.
        let has_failed = unsafe {
            own != *self
                && (own.users[1] != 0 && own.users.contains(&0) && libc::seteuid(0) != 0
                    || own.others != self.others
                        && libc::geteuid() == 0
                        && libc::setgroups(self.others.len(), self.others.as_ptr()) != 0
                    || libc::setresgid(group, effective_group, saved_group) != 0
                    || libc::setresuid(real, effective, saved) != 0)
        };
        if has_failed { Err(io::Error::last_os_error()) } else { Ok(()) }
    }
}

impl Rights {
    pub fn current() -> Self {
        CHANGED.with(|changed| changed.clone())
    }

    /// Puts another thread's changes in force. A limit that this machine does not allow to be raised so far stays as it is.
    pub fn adopt(&self) {
        for (&resource, wanted) in &self.limits {
            let least =
                if resource == libc::RLIMIT_NOFILE as usize && me() != MAIN { LEAST_DESCRIPTORS } else { 0 };
            note_limit(resource);
            let wanted = &wanted.map(|wanted| wanted.max(least));
            let allowed = wanted.map(|wanted| wanted.min(limit(resource)[1]));
            let set = |limit: &[u64; 2]| {
                let arguments = [resource, limit.as_ptr().expose_provenance()];
                // SAFETY: those are the words of an `rlimit`.
                unsafe { SystemCall::new(libc::SYS_setrlimit, arguments) }.make_raw()
            };
            if let Err(error) = set(wanted).or_else(|_| set(&allowed)) {
                stop(format_args!("cannot follow another thread's setrlimit ({error})"));
            }
        }
        if let Some(Err(error)) = self.ids.as_ref().map(Ids::adopt) {
            stop(format_args!(
                "cannot follow another thread's change of user ({error}); start every node as the same user"
            ));
        }
        CHANGED.with(|changed| *changed = self.clone());
    }
}

/// libc has every thread of the process make such a change, and leaves their orders on the caller's stack. The others are the
/// runtime's, and cannot use shared memory.
fn in_all_threads(change: impl FnOnce() -> c_int) -> c_int {
    runtime::holding_handlers(|| runtime::on_private_stack(change))
}

fn has_shared_stack() -> bool {
    IS_PROGRAMS.get() && !is_child()
}

interposers! {
    fn [setuid, setgid, seteuid, setegid](id: u32) -> c_int as real where has_shared_stack() => in_all_threads(move || real(id));
    fn [setreuid, setregid](first: u32, second: u32) -> c_int as real where has_shared_stack()
        => in_all_threads(move || real(first, second));
    fn [setresuid, setresgid](first: u32, second: u32, third: u32) -> c_int as real where has_shared_stack()
        => in_all_threads(move || real(first, second, third));
    fn [initgroups](user: *const c_char, group: gid_t) -> c_int as real where has_shared_stack()
        => in_all_threads(move || real(user, group));
    /// The kernel refuses a longer list without reading it.
    fn [setgroups](count: usize, groups: *const gid_t) -> c_int as real where has_shared_stack() => {
        let is_read = (1..=KERNELS_MAX_GROUPS).contains(&count) && !groups.is_null();
        let copy = is_read.then(|| std::slice::from_raw_parts(groups, count).to_vec());
        let groups = copy.as_ref().map_or(groups, Vec::as_ptr);
        in_all_threads(move || real(count, groups))
    };
}

/// Ends the worker if the program has set a limit that counts the runtime's reserved addresses. For a call of the runtime's that has found no memory.
pub fn blame_limit_on_memory() {
    let is_limited = |resource| limit(resource)[0] != libc::RLIM_INFINITY;
    if HAS_LIMITED_MEMORY.get() && runtime::privately(|| LIMITS_ON_MEMORY.into_iter().any(is_limited)) {
        runtime::fatal_without_memory(
            "lockclock: the program has run into its own limit on address space or data, which counts all that lockclock has \
             reserved; leave that setrlimit out, and use --memory\n",
        );
    }
}
