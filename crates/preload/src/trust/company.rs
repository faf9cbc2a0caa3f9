//! Whether `main` has *company*: another thread that may be running marked code.
//!
//! It asks only when it faults at a gate, so threads pay nothing to start and to end.

use super::{files, gates};
use crate::base::context::{MAIN, ProcessWide, Solo, is_alone, me};
use crate::base::{image, single_thread};
use crate::remote;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use lockclock_protocol::call::{Answer, Call};
use serde::{Deserialize, Serialize};

/// What a thread is, as far as that makes it company.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Role {
    /// The program has created it.
    Programs,
    /// It runs only while its leader leads a region, or has ended.
    Idle,
    /// The Python interpreter or a package on the trusted list has created it, and it has run only trusted code. Marked code has gates in its process too.
    Background,
}

/// What `main` has found out.
#[derive(Default)]
struct Census {
    /// So many threads, from the first on, are no company unless they are listed below.
    counted: u32,
    background: Vec<WorkerId>,
}

struct Own {
    role: Role,
    /// Whether this thread has created any but those of its pools.
    has_children: bool,
}

static OWN: ProcessWide<Own> = ProcessWide::new(Own { role: Role::Programs, has_children: false });
static CENSUS: Solo<Census> = Solo::new();

/// The role of a thread that the program is about to create for this routine.
pub fn role_for(routine: usize) -> Role {
    OWN.with(|own| own.has_children = true);
    let is_pythons = |it: image::Object| it.is_interpreter_at(routine) || files::is_trusted_package(&it);
    let is_pythons = runtime::privately(|| image::around(routine).is_some_and(is_pythons));
    if is_pythons && !files::runtime_calls_marked_code() { Role::Background } else { Role::Programs }
}

/// To be called before this process answers RPCs, and again when its thread has ended.
pub fn set_role(role: Role) {
    OWN.with(|own| own.role = role);
}

fn role((): ()) -> Role {
    OWN.with(|own| own.role)
}

pub(super) fn is_in_background() -> bool {
    role(()) == Role::Background
}

/// Makes the caller company, if it is in the background.
pub(super) fn join() {
    if is_in_background() {
        set_role(Role::Programs);
        remote::ask(MAIN, |()| gates::close_all(), ());
    }
}

/// Whether this is `main`'s process, and can tell without a call that it has no company.
pub(super) fn is_surely_absent() -> bool {
    // A team's thread may have created one, which only the program's thread can look up.
    let may_have_threads = || {
        OWN.with(|own| own.has_children)
            || runtime::may_fault() && !runtime::inside() && single_thread::may_have_own_threads()
    };
    is_alone() || me() == MAIN && !single_thread::is_leading() && !may_have_threads()
}

/// Whether the caller is `main`, and has no company. A thread has a higher number than its creator, so none is missed.
pub(super) fn is_absent() -> bool {
    if me() != MAIN || single_thread::is_leading() {
        return false;
    }
    runtime::holding_handlers(|| {
        let mut census = CENSUS.with(std::mem::take);
        let is_absent = census.finds_nobody();
        CENSUS.with(|kept| *kept = census);
        is_absent
    })
}

impl Census {
    fn finds_nobody(&mut self) -> bool {
        if self.background.iter().any(|&thread| role_of(thread) == Some(Role::Programs)) {
            return false;
        }
        self.background.retain(|&thread| may_be_alive(thread));
        loop {
            let thread = WorkerId(self.counted + 1);
            match role_of(thread) {
                None => return true,
                Some(Role::Programs) => return false,
                Some(Role::Background) => self.background.push(thread),
                Some(Role::Idle) => {}
            }
            self.counted += 1;
        }
    }
}

fn may_be_alive(thread: WorkerId) -> bool {
    runtime::call(Call::Alive(thread)) != Ok(Answer::Alive(false))
}

/// `None` if there has been no such thread.
fn role_of(thread: WorkerId) -> Option<Role> {
    if !may_be_alive(thread) {
        return Some(Role::Idle);
    }
    remote::exists(thread).then(|| remote::try_ask(thread, role, ()).unwrap_or(Role::Idle))
}
