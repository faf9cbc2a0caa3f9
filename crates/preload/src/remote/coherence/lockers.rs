//! With `nolock`, `local_lock` or most of FUSE, a child's lock keeps out only its own machine. So the job stops before a child takes
//! one that conflicts with another machine's, and before a thread goes on with one that conflicts with such a child's.
//!
//! Why it is safe. Each child is watched, and its call waits while its watcher [asks here](lockclock_sys::watcher::locks). A lock is
//! [known](super::claims) in its own process before it is put to the others that have the file. So of two, the later finds the other.

use super::caches::{Subject, open_files};
use super::locks::File;
use super::messages::{Cache, Claim, Key, Message};
use super::{busily, claims, devices, holder, post, privately};
use crate::base::context::{ProcessWide, me};
use crate::base::signature::Name;
use crate::base::stop;
use crate::remote::handover::lift;
use crate::remote::locate;
use lockclock::runtime::Deadline;
use lockclock_sys::ancestry::has_children;
use lockclock_sys::watcher::Listener;
use lockclock_sys::watcher::locks::{self, Question};
use std::ffi::CString;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

/// How often the door is shut if another thread has waited for the last child. No checkpoint can be taken while it is open.
const IDLE_POLL: Duration = Duration::from_millis(40);
const CLOSING_POLL: Duration = Duration::from_micros(200);

struct Door {
    socket: Arc<OwnedFd>,
    /// Whether a child may be about to start.
    is_expecting: bool,
}

static DOOR: ProcessWide<Option<Door>> = ProcessWide::new(None);

/// To be called before a child is started that is to be watched for its locks.
pub fn expect_child() {
    let open = |door: &mut Option<Door>| match door {
        Some(door) => {
            door.is_expecting = true;
            Ok(false)
        }
        None => {
            *door = Some(Door { socket: Arc::new(lift(locks::open_door()?)?), is_expecting: true });
            Ok::<_, rustix::io::Errno>(true)
        }
    };
    match privately(move || DOOR.with(open)).map(|is_new| is_new.then(|| locate(me())).flatten()) {
        Ok(None) => {}
        Ok(Some(own)) => privately(move || {
            post::send(own, Key { inode: 0, cache: Cache { machine: 0, device: 0 } }, Message::Listen)
        }),
        Err(error) => stop(format_args!(
            "cannot watch its child's locks, which a mount of this machine keeps from the others ({error})"
        )),
    }
}

/// To be called when a child has been waited for.
pub fn after_wait() {
    privately(|| {
        let is_spent = |door: &mut Door| {
            door.is_expecting = false;
            !claims::are_any() && !has_children()
        };
        let Some(Door { socket, .. }) = DOOR.with(|door| door.take_if(is_spent)) else { return };
        rustix::net::shutdown(&*socket, rustix::net::Shutdown::Both).expect("it is a local socket");
        while Arc::strong_count(&socket) > 1 {
            Deadline::after(CLOSING_POLL).sleep();
        }
    });
}

/// For a thread of the runtime's. Answers the watchers until the door is shut.
pub fn listen() {
    let Some(socket) = DOOR.with(|door| door.as_ref().map(|it| it.socket.clone())) else { return };
    let is_open = |door: &mut Option<Door>| {
        let is_idle = |it: &mut Door| {
            let has_any = has_children();
            it.is_expecting &= !has_any;
            !(it.is_expecting || has_any || claims::are_any())
        };
        door.take_if(is_idle);
        door.as_ref().is_some_and(|it| Arc::ptr_eq(&it.socket, &socket))
    };
    busily(|| {
        while DOOR.with(is_open) {
            locks::answer(socket.as_fd(), IDLE_POLL, is_contested);
        }
    });
}

/// `None` if that cannot be told.
fn is_contested(question: Question, listener: OwnedFd) -> Option<bool> {
    let Question { child, is_flock, is_exclusive, .. } = question;
    let path = CString::new(question.path()).expect("it has no zero byte");
    let found = Subject(Name { folder: libc::AT_FDCWD, path: &path }, true).find();
    let Some(key) = found.and_then(|it| it.key).filter(|it| devices::keeps_own_locks(it.cache.device)) else {
        return Some(false);
    };
    let claim = Claim { is_flock, is_exclusive, is_childs: true };
    let is_new = claims::add(child, Listener::new(lift(listener).ok()?), key, claim);
    if is_new { holder::is_contested(key, claim) } else { Some(false) }
}

/// Whether a lock that this process holds on a file conflicts with that of a child on another machine.
pub fn has_contested((inode, device): File) -> bool {
    privately(move || {
        let is_its = |key: &Key| {
            key.inode == inode
                && devices::shown(key.cache.device) == device
                && devices::keeps_own_locks(key.cache.device)
        };
        open_files().into_iter().filter(|it| is_its(&it.0)).any(|(key, subject)| {
            let mut held = subject.descriptor().into_iter().flat_map(claims::held_through);
            held.any(|claim| holder::is_contested(key, claim) == Some(true))
        })
    })
}
