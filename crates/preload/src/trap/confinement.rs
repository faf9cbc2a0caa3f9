//! seccomp's filters, Landlock's rules and `no_new_privs`, which a thread passes on to the threads that it creates.
//!
//! A new thread is started by its node, so the kernel passes nothing on. Each thread therefore remembers the steps by which it
//! has been confined, and a new one takes them again before its routine begins. What cannot be passed on stops the job.
//!
//! A call that confines all threads leaves its steps with each before it returns. Those take them before their next system call,
//! which is as soon as it could matter. A thread that is being created is either found, or its creator sees that it was missed.

use super::delivery;
use crate::base::context::{Flag, ProcessWide, Solo, is_alone, me};
use crate::base::stop;
use crate::base::system_call::{Emulated, SystemCall};
use crate::remote::{self, handover};
use crate::restart::{effects, files};
use libc::{SYS_landlock_add_rule, SYS_landlock_create_ruleset, SYS_landlock_restrict_self, SYS_prctl};
use libc::{SYS_seccomp, c_int, sock_fprog};
use lockclock::runtime;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CString;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

const ADD_FILTER: usize = libc::SECCOMP_SET_MODE_FILTER as usize;
/// The flags by which a call asks to confine all threads, and those that only go with that.
const FILTER_FOR_ALL: usize =
    (libc::SECCOMP_FILTER_FLAG_TSYNC | libc::SECCOMP_FILTER_FLAG_TSYNC_ESRCH) as usize;
const RULES_FOR_ALL: usize = 1 << 3;
/// Landlock's kinds of rule.
const BENEATH: usize = 1;
const PORT: usize = 2;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Step {
    NoNewPrivileges,
    /// Each instruction is a word.
    Filter {
        flags: usize,
        code: Vec<u64>,
    },
    Restriction {
        flags: usize,
        ruleset: Ruleset,
    },
    /// With words that name it.
    Unrepeatable(String),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Ruleset {
    attributes: Vec<u8>,
    rules: Vec<Rule>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Rule {
    access: u64,
    flags: usize,
    object: Object,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Object {
    Beneath(CString),
    Port(u64),
}

/// The steps by which a thread has been confined, in order.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Confinement(Vec<Step>);

static OWN: Solo<Confinement> = Solo::new();
/// Those that this thread has made, by descriptor, if all their rules are understood.
static RULESETS: Solo<BTreeMap<c_int, Ruleset>> = Solo::new();
/// The steps that other threads have asked of this one, and whether there are any.
static DUE: ProcessWide<Vec<Step>> = ProcessWide::new(Vec::new());
static IS_ANY_DUE: Flag = Flag::new();

fn note(step: Step) {
    OWN.with(|own| own.0.push(step));
}

/// Makes a call of the program's that confines it, or prepares for that.
pub fn make(call: SystemCall) -> Emulated {
    let [first, second, third, ..] = call.arguments;
    match call.number {
        SYS_prctl if first as c_int == libc::PR_SET_NO_NEW_PRIVS => {
            Some(call.make_raw().inspect(|_| note(Step::NoNewPrivileges)))
        }
        SYS_prctl
            if first as c_int == libc::PR_SET_SECCOMP && second == libc::SECCOMP_MODE_FILTER as usize =>
        {
            add_filter(call, 0)
        }
        SYS_seccomp if first as u32 as usize == ADD_FILTER => add_filter(call, second as u32 as usize),
        SYS_landlock_create_ruleset if first != 0 => Some(call.make_staged().inspect(|&number| {
            // SAFETY: the kernel has just read them.
            let attributes = unsafe { std::slice::from_raw_parts(first as *const u8, second) }.to_vec();
            RULESETS.with(move |all| all.insert(number as c_int, Ruleset { attributes, rules: Vec::new() }));
        })),
        SYS_landlock_add_rule if third != 0 => Some(call.make_staged().inspect(|_| note_rule(call))),
        SYS_landlock_restrict_self if first as c_int >= 0 => Some(restrict(call)),
        _ => None,
    }
}

/// Has all other threads take those of this one's steps that are `wanted`.
fn spread(wanted: fn(&Step) -> bool) {
    let (Confinement(mut steps), mut told) = (OWN.with(|own| own.clone()), BTreeSet::from([me()]));
    steps.retain(|step| wanted(step) || matches!(step, Step::NoNewPrivileges | Step::Unrepeatable(_)));
    while !is_alone()
        && let Some(thread) = delivery::living_threads().find(|thread| !told.contains(thread))
    {
        told.insert(thread);
        remote::try_ask(thread, receive, steps.clone());
    }
}

fn receive(steps: Vec<Step>) {
    DUE.with(|due| {
        due.extend(steps);
        IS_ANY_DUE.set(true);
    });
}

/// Takes the steps that other threads have asked of this one. To be called before each system call of the program's.
pub fn catch_up() {
    if IS_ANY_DUE.replace(false) {
        let mut steps = DUE.with(std::mem::take);
        OWN.with(|own| steps.retain(|step| !own.0.contains(step)));
        Confinement(steps).adopt();
    }
}

/// The filter is the call's third argument.
fn add_filter(call: SystemCall, flags: usize) -> Emulated {
    // SAFETY: the program owes the kernel good pointers, or null ones.
    let code = unsafe {
        let given = (call.arguments[2] as *const sock_fprog).as_ref().filter(|it| !it.filter.is_null())?;
        Vec::from_iter(
            (0..given.len.into()).map(|index| given.filter.add(index).cast::<u64>().read_unaligned()),
        )
    };
    let result = with_filter(call, &code);
    if flags & libc::SECCOMP_FILTER_FLAG_NEW_LISTENER as usize != 0 && result.is_ok() {
        note(Step::Unrepeatable("a seccomp filter that has a listener".into()));
    } else if result == Ok(0) {
        note(Step::Filter { flags: flags & !FILTER_FOR_ALL, code });
    } else {
        return Some(result);
    }
    if flags & libc::SECCOMP_FILTER_FLAG_TSYNC as usize != 0 {
        spread(|step| matches!(step, Step::Filter { .. }));
    }
    Some(result)
}

/// A warden must make no call for this thread that it may not make itself, and a copy of it would be free.
fn prepare_for_restarts() {
    effects::note_confinement();
    files::connect_early();
}

fn with_filter(call: SystemCall, code: &[u64]) -> Result<usize, Errno> {
    prepare_for_restarts();
    if !handover::CALLS.iter().all(|&number| surely_allows(code, number)) {
        handover::IS_FORBIDDEN.set(true);
    }
    let filter = sock_fprog { len: code.len() as u16, filter: code.as_ptr().cast_mut().cast() };
    // SAFETY: it is whole and private, and the kernel only reads it.
    unsafe { call.with(2, (&raw const filter).expose_provenance()) }.make()
}

/// Runs a filter on a call of which only the number is known, and for `socket` that it is a local one. False if it asks for more.
fn surely_allows(code: &[u64], number: i64) -> bool {
    use libc::*;
    const LOAD: u32 = BPF_LD | BPF_W | BPF_ABS;
    const X86_64: u32 = 0xC000_003E;
    let (mut next, mut loaded) = (0, 0);
    while let Some(&word) = code.get(next) {
        let (operation, operand) = (u32::from(word as u16), (word >> 32) as u32);
        let branch = |holds| usize::from((word >> if holds { 16 } else { 24 }) as u8);
        next += 1;
        // What is loaded is named by its offset in `seccomp_data`.
        match (operation, operand) {
            (LOAD, 0) => loaded = number as u32,
            (LOAD, 4) => loaded = X86_64,
            (LOAD, 16) if number == SYS_socket => loaded = AF_UNIX as u32,
            (LOAD, 20) if number == SYS_socket => loaded = 0,
            (BPF_RET, _) => return [SECCOMP_RET_ALLOW, SECCOMP_RET_LOG].contains(&operand),
            _ if operation == BPF_JMP | BPF_JA => next += operand as usize,
            _ if operation == BPF_JMP | BPF_JEQ => next += branch(loaded == operand),
            _ if operation == BPF_JMP | BPF_JGT => next += branch(loaded > operand),
            _ if operation == BPF_JMP | BPF_JGE => next += branch(loaded >= operand),
            _ if operation == BPF_JMP | BPF_JSET => next += branch(loaded & operand != 0),
            _ => return false,
        }
    }
    false
}

fn note_rule(call: SystemCall) {
    let [number, kind, attributes, flags, ..] = call.arguments;
    let words = attributes as *const u64;
    // SAFETY: the kernel has just read a rule of that kind there.
    let rule = unsafe {
        let object = match kind as u32 as usize {
            BENEATH => {
                let link = format!("/proc/self/fd/{}", words.add(1).cast::<c_int>().read_unaligned());
                // Without its path the rule cannot be passed on, which matters only if a thread is created.
                rustix::fs::readlink(link, Vec::new()).ok().map(Object::Beneath)
            }
            PORT => Some(Object::Port(words.add(1).read_unaligned())),
            _ => None,
        };
        object.map(|object| Rule { access: words.read_unaligned(), flags, object })
    };
    RULESETS.with(move |all| match (all.get_mut(&(number as c_int)), rule) {
        (Some(ruleset), Some(rule)) => ruleset.rules.push(rule),
        _ => drop(all.remove(&(number as c_int))),
    });
}

fn restrict(call: SystemCall) -> Result<usize, Errno> {
    let (number, flags) = (call.arguments[0] as c_int, call.arguments[1] as u32 as usize);
    prepare_for_restarts();
    call.make().inspect(|_| {
        note(match RULESETS.with(move |all| all.get(&number).cloned()) {
            Some(ruleset) => Step::Restriction { flags: flags & !RULES_FOR_ALL, ruleset },
            None => Step::Unrepeatable("rules of Landlock that lockclock has not seen made".into()),
        });
        if flags & RULES_FOR_ALL != 0 {
            spread(|step| matches!(step, Step::Restriction { .. }));
        }
    })
}

impl Ruleset {
    fn build(&self) -> Result<OwnedFd, Errno> {
        let arguments = [self.attributes.as_ptr().expose_provenance(), self.attributes.len()];
        // SAFETY: they have that length, and nothing else knows of the new descriptor.
        let ruleset = unsafe {
            OwnedFd::from_raw_fd(SystemCall::new(SYS_landlock_create_ruleset, arguments).make_raw()? as c_int)
        };
        for Rule { access, flags, object } in &self.rules {
            let add = |kind: usize, object: u64| {
                let words = [*access, object];
                let arguments =
                    [ruleset.as_raw_fd() as usize, kind, words.as_ptr().expose_provenance(), *flags];
                // SAFETY: those are the words of either kind of rule.
                unsafe { SystemCall::new(SYS_landlock_add_rule, arguments) }.make_raw()
            };
            match object {
                &Object::Port(port) => add(PORT, port)?,
                Object::Beneath(path) => {
                    match rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) {
                        // There is nothing to allow on this machine.
                        Err(Errno::NOENT) => continue,
                        place => add(BENEATH, place?.as_raw_fd() as u64)?,
                    }
                }
            };
        }
        Ok(ruleset)
    }
}

impl Confinement {
    /// This thread's, for one that it is about to create.
    pub fn capture() -> Self {
        catch_up();
        OWN.with(|own| own.clone())
    }

    /// To be called once that thread has been created.
    pub fn refuse_if_outdated(&self) {
        if Self::capture() != *self {
            stop(format_args!(
                "created a thread just as another confined all threads; do one after the other"
            ));
        }
    }

    /// Takes these steps. A new thread does that last before its routine.
    pub fn adopt(&self) {
        OWN.with(|own| own.0.extend_from_slice(&self.0));
        if let Some(Step::Unrepeatable(what)) = self.0.iter().find(|it| matches!(it, Step::Unrepeatable(_))) {
            stop(format_args!("cannot be given {what}; confine each thread by itself"));
        }
        if let Err(error) = runtime::privately(|| self.repeat()) {
            stop(format_args!("cannot be confined by seccomp or Landlock as another thread is ({error})"));
        }
    }

    fn repeat(&self) -> Result<(), Errno> {
        // One step may forbid what it takes to prepare for the next.
        let mut rulesets = Vec::new();
        for step in &self.0 {
            if let Step::Restriction { ruleset, .. } = step {
                prepare_for_restarts();
                rulesets.push(ruleset.build()?);
            }
        }
        // SAFETY: it takes no pointer.
        let renounce =
            || unsafe { SystemCall::new(SYS_prctl, [libc::PR_SET_NO_NEW_PRIVS as usize, 1]) }.make_raw();
        let mut numbers = rulesets.iter().map(|ruleset| ruleset.as_raw_fd() as usize);
        for step in &self.0 {
            // SAFETY: the filter is put in before the call is made, and there is no other pointer.
            let take: &dyn Fn() -> Result<usize, Errno> = unsafe {
                match step {
                    Step::NoNewPrivileges => &renounce,
                    Step::Filter { flags, code } => {
                        &move || with_filter(SystemCall::new(SYS_seccomp, [ADD_FILTER, *flags]), code)
                    }
                    Step::Restriction { flags, .. } => &{
                        let arguments = [numbers.next().expect("each has been built"), *flags];
                        move || SystemCall::new(SYS_landlock_restrict_self, arguments).make()
                    },
                    Step::Unrepeatable(_) => unreachable!("the job has been stopped"),
                }
            };
            match take() {
                // The other thread took that step as root, and has given root up since.
                Err(Errno::ACCESS | Errno::PERM) => renounce().and_then(|_| take())?,
                result => result?,
            };
        }
        Ok(())
    }
}
