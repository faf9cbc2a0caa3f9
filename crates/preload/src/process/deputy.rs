//! The threads that do other workers' RPCs in this process.
//!
//! Each caller has a deputy of its own, for as long as it lives. So a call that blocks holds up nobody else, and a
//! lock that a caller takes on a stream or a unit is an ordinary lock, held by a thread. One more thread receives
//! the requests and deals them out.

use crate::base::context::{IS_DEPUTY, MAIN, me};
use crate::base::rights;
use crate::base::signal_set::Signals;
use crate::base::signals::{own_process, own_thread, programs_thread};
use crate::remote::pieces::{Kind, Line};
use crate::remote::{self, INTERRUPT, coherence, descriptors};
use crate::trap::{dispatch, strays};
use lockclock::next;
use lockclock::runtime::{self, mail};
use lockclock_protocol::wire::{Mail, Peer};
use lockclock_sys::tasks;
use lockclock_sys::user_signal::ENDING;
use serde_bytes::ByteBuf;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, OnceLock};
use std::thread::Builder;

const STACK_BYTES: usize = 1 << 20;

/// How many deputies have taken up an RPC, and have yet to answer it.
static BUSY: AtomicUsize = AtomicUsize::new(0);

struct Deputy {
    pieces: Sender<(Peer, ByteBuf)>,
    /// libc's name for it. The kernel's changes when the process is brought back from a checkpoint.
    thread: Arc<OnceLock<libc::pthread_t>>,
}

/// Whether an RPC may have had its effect without its caller having been told.
pub fn is_any_busy() -> bool {
    BUSY.load(SeqCst) > 0
}

/// Begins to take RPCs. The caller must have all signals blocked, so that none goes to these threads.
pub fn start() {
    coherence::start();
    spawn(deal_requests);
    if me() == MAIN {
        spawn(|| strays::watch());
    }
}

fn spawn(work: impl FnOnce() + Send + 'static) {
    let run = || {
        runtime::forbid_faults();
        runtime::privately(work);
    };
    let start = tasks::starter(run);
    let attempt =
        || start(Builder::new().stack_size(STACK_BYTES)).inspect_err(|_| rights::blame_limit_on_memory());
    if let Err(error) = insist(attempt) {
        runtime::fatal(format_args!("cannot start a thread: {error}"));
    }
}

/// Waits for a free process, as [`tasks::insist`] does. Until `main` has begun, no thread would take a signal that asks for an end.
pub(super) fn insist<T>(mut attempt: impl FnMut() -> std::io::Result<T>) -> std::io::Result<T> {
    let is_starting = me() == MAIN && [programs_thread(), own_process()].contains(&own_thread());
    tasks::insist(|| {
        attempt().inspect_err(|_| {
            let is_fatal =
                |&it: &_| Signals::pending().has(it) && runtime::action_of(it).sa_sigaction == libc::SIG_DFL;
            ENDING.into_iter().filter(|_| is_starting).filter(is_fatal).for_each(runtime::die);
        })
    })
}

fn deal_requests() {
    let mut deputies = BTreeMap::new();
    loop {
        let (caller, mail) = mail::next_request();
        let Mail::Request(bytes) = mail else {
            deputies.remove(&caller.worker).inspect(Deputy::interrupt);
            strays::forget(caller.worker);
            coherence::forget(caller.worker);
            super::timers::inherit_from(caller.worker);
            continue;
        };
        if Kind::of(&bytes) == Kind::Note {
            strays::receive(caller, &bytes, || spawn(|| strays::watch_own()));
            continue;
        } else if Kind::of(&bytes) == Kind::Token {
            coherence::receive(caller, &bytes, spawn);
            continue;
        } else if Kind::of(&bytes) == Kind::Brief {
            remote::run_briefly(caller, bytes);
            continue;
        }
        let deputy = deputies.entry(caller.worker).or_insert_with(|| Deputy::hire(caller));
        match Kind::of(&bytes) {
            Kind::Interrupt => deputy.interrupt(),
            _ => deputy.pieces.send((caller, bytes)).expect("a deputy stays until it is dropped"),
        }
    }
}

impl Deputy {
    fn hire(caller: Peer) -> Self {
        let ((pieces, queue), thread) = (mpsc::channel(), Arc::new(OnceLock::new()));
        let own = thread.clone();
        spawn(move || {
            IS_DEPUTY.set(true);
            // SAFETY: it takes no pointer.
            own.get_or_init(|| unsafe { next!(fn pthread_self() -> libc::pthread_t)() });
            serve(ToCaller { caller, queue });
            dispatch::stop_watching();
        });
        Self { pieces, thread }
    }

    fn interrupt(&self) {
        let kill = next!(fn pthread_kill(libc::pthread_t, libc::c_int) -> libc::c_int);
        // SAFETY: a deputy's thread stays until this is dropped.
        self.thread.get().inspect(|&&thread| _ = unsafe { kill(thread, INTERRUPT) });
    }
}

struct ToCaller {
    /// As of its latest mail, since it may be on another node after a restart.
    caller: Peer,
    queue: Receiver<(Peer, ByteBuf)>,
}

impl Line for ToCaller {
    fn send(&mut self, mail: ByteBuf) {
        mail::send(self.caller, Mail::Response(mail));
    }

    fn receive(&mut self) -> Option<ByteBuf> {
        let mail;
        (self.caller, mail) = self.queue.recv().ok()?;
        Some(mail)
    }
}

fn serve(mut line: ToCaller) {
    while let Some(request) = line.receive_whole() {
        BUSY.fetch_add(1, SeqCst);
        if !dispatch::is_watched() {
            dispatch::watch_thread();
        }
        let response = remote::run(request);
        line.send_whole(&response.head, &[&response.bulk]);
        BUSY.fetch_sub(1, SeqCst);
        descriptors::end_if_all_closed();
    }
}
