//! Stops the job before a child locks a [stand-in](lockclock_sys::stand_in), and [renews](lockclock_sys::watcher::renewal) the names that
//! one uses. Where there is a warden, that does so.

use super::leftovers::leave_to_answer;
use super::privileges;
use crate::threads;
use lockclock_node::control::{self, Order};
use lockclock_node::seal::random;
use lockclock_protocol::job::Ending;
use lockclock_sys::stand_in;
use lockclock_sys::watcher::{Arrival, Call, Listener, News, locks};
use rustix::io::Errno;
use std::io;
use std::os::fd::AsFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// How long the door rests when this process has no descriptor to spare.
const ACCEPT_GAP: Duration = Duration::from_millis(100);

/// Watches the children of one machine's workers.
pub struct Guard {
    /// That of its door.
    pub name: String,
    door: UnixListener,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The connections to the nodes, any of which can stop the job.
    nodes: Vec<UnixStream>,
    listeners: Vec<Arc<Listener>>,
    /// The calls for which the job is being stopped.
    held: Vec<(Arc<Listener>, Call)>,
    has_handed_over: bool,
}

impl Guard {
    pub fn open() -> io::Result<Arc<Self>> {
        let name = format!("{}{:016x}", stand_in::doors_prefix(), u64::from_le_bytes(random()));
        let door = UnixListener::bind_addr(&SocketAddr::from_abstract_name(&name)?)?;
        let guard = Arc::new(Self { name, door, state: Mutex::default() });
        let admitting = guard.clone();
        lockclock_sys::tasks::spawn("guard", move || admitting.admit())?;
        Ok(guard)
    }

    pub fn add_node(&self, connection: UnixStream) {
        self.state().nodes.push(connection);
    }

    /// Admits no more, and lets go of the nodes.
    pub fn close(&self) {
        self.state().nodes.clear();
        rustix::net::shutdown(&self.door, rustix::net::Shutdown::Both).expect("it is a local socket");
    }

    /// For a command that leaves children running. Their calls would fail without a listener.
    pub fn hand_over(&self) {
        let mut state = self.state();
        state.has_handed_over = true;
        state.held.iter().for_each(|(listener, call)| listener.answer(call, Some(Err(Errno::NOLCK))));
        let living = state.listeners.iter().filter(|it| it.wait(Some(Duration::ZERO)) != News::End);
        living.for_each(|listener| leave_to_answer(listener.as_fd()));
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic aborts")
    }

    fn admit(self: &Arc<Self>) {
        for socket in self.door.incoming() {
            match socket {
                Ok(socket) => {
                    let guard = self.clone();
                    threads::spawn(move || guard.watch(socket));
                }
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => return,
                Err(_) => std::thread::sleep(ACCEPT_GAP),
            }
        }
    }

    fn watch(&self, socket: UnixStream) {
        // It is a stranger, or has been killed.
        let Ok(mut arrival) = Arrival::read(socket.into()) else { return };
        if needs_tracing(&arrival) {
            return trace(arrival, |reason| self.state().stop(reason));
        }
        let mut renewal = arrival.renewal.take();
        let ([parent, _], child, mut state) = (arrival.ticket, arrival.process, self.state());
        let Some(listener) = arrival.admit().map(Arc::new) else { return };
        if state.has_handed_over {
            return leave_to_answer(listener.as_fd());
        }
        state.listeners.push(listener.clone());
        drop(state);
        while let news @ (News::Call | News::Nothing) = listener.wait(None) {
            let state = self.state();
            if state.has_handed_over {
                break;
            }
            let Some(call) = (news == News::Call).then(|| listener.take()).flatten() else { continue };
            // A server or another machine may be slow, and other children need not wait for it.
            drop(state);
            let contest = || locks::objection(&call, &listener, parent, child);
            match objection(&call, parent).map_or_else(contest, |reason| Ok(Some(reason))) {
                Ok(None) => {
                    renewal.iter_mut().for_each(|it| it.prepare(&call));
                    listener.answer(&call, None)
                }
                Ok(Some(reason)) => self.state().stop_at(reason, &listener, call),
                Err(error) => listener.answer(&call, Some(Err(error))),
            }
        }
        self.state().listeners.retain(|it| !Arc::ptr_eq(it, &listener));
    }
}

impl State {
    fn stop_at(&mut self, reason: String, listener: &Arc<Listener>, call: Call) {
        if self.has_handed_over {
            return listener.answer(&call, Some(Err(Errno::NOLCK)));
        }
        self.stop(reason);
        self.held.push((listener.clone(), call));
    }

    fn stop(&self, reason: String) {
        let order = Order::Stop(Ending { status: Ending::FAILED, reason: Some(reason) });
        // If no node is left, the job is over already.
        let _is_heard = self.nodes.iter().filter(|node| control::send(*node, &order).is_ok()).count();
    }
}

/// Whether a child has a stand-in and no listener. Its parent keeps the stand-in until the child has taken it up.
pub fn needs_tracing(arrival: &Arrival) -> bool {
    arrival.listener.is_none() && [arrival.ticket[0], arrival.process].into_iter().any(stand_in::is_open_in)
}

/// Guards such a child until its family has ended. `stop` stops the job.
pub fn trace(arrival: Arrival, stop: impl Fn(String)) {
    let [parent, ..] = arrival.ticket;
    if let Err(waiting) = arrival.trace(|call| objection(call, parent).map(&stop).is_none()) {
        stop(stand_in::UNWATCHED.into());
        // It would fail if it were let go of, and its parent might act on that before the job has stopped.
        std::mem::forget(waiting);
    }
}

/// Why a call must not be made. `parent` is the worker's process.
fn objection(call: &Call, parent: u32) -> Option<String> {
    if call.number != Some(libc::SYS_execve) {
        return stand_in::is_locked_by(call).then(|| stand_in::REFUSAL.into());
    }
    let name = call.path(0).ok()?;
    let program = Path::new(&format!("/proc/{}/cwd", call.thread)).join(&name);
    privileges::would_be_denied(&program, call.thread, parent).then(|| privileges::refusal(name.as_ref()))
}
