//! The threads that do other workers' errands in this process.
//!
//! Each caller has a deputy of its own, for as long as it lives. So a call that blocks holds up nobody else, and a
//! lock that a caller takes on a stream or a unit is an ordinary lock, held by a thread. One more thread receives
//! the requests and deals them out.

use crate::base::context::IS_DEPUTY;
use crate::base::signals;
use crate::remote::descriptors;
use crate::remote::pieces::{Piece, Pieces};
use crate::remote::{INTERRUPT, Runner};
use crate::trap::dispatch;
use lockclock::runtime::{self, mail};
use lockclock_protocol::wire::{Mail, Peer};
use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, OnceLock};

const STACK_BYTES: usize = 1 << 20;

/// How many deputies have taken up a piece of an errand, and have yet to answer it.
static BUSY: AtomicUsize = AtomicUsize::new(0);

struct Deputy {
    pieces: Sender<(Peer, Piece)>,
    thread: Arc<OnceLock<libc::pid_t>>,
}

/// Whether an errand may have had its effect without its caller having been told.
pub fn is_any_busy() -> bool {
    BUSY.load(SeqCst) > 0
}

/// Begins to take errands. The caller must have all signals blocked, so that none goes to these threads.
pub fn start() {
    spawn(deal_requests);
}

fn spawn(work: impl FnOnce() + Send + 'static) {
    let run = || {
        runtime::forbid_faults();
        runtime::privately(work);
    };
    if let Err(error) = std::thread::Builder::new().stack_size(STACK_BYTES).spawn(run) {
        runtime::fatal(format_args!("cannot start a thread: {error}"));
    }
}

fn deal_requests() {
    let mut deputies = BTreeMap::new();
    loop {
        let (caller, mail) = mail::next_request();
        let Mail::Request(bytes) = mail else {
            deputies.remove(&caller.worker).inspect(Deputy::interrupt);
            continue;
        };
        let deputy = deputies.entry(caller.worker).or_insert_with(Deputy::hire);
        match Piece::decode(bytes) {
            Piece::Interrupt => deputy.interrupt(),
            piece => deputy.pieces.send((caller, piece)).expect("a deputy stays until it is dropped"),
        }
    }
}

impl Deputy {
    fn hire() -> Self {
        let ((pieces, queue), thread) = (mpsc::channel(), Arc::new(OnceLock::new()));
        let own = thread.clone();
        spawn(move || {
            IS_DEPUTY.set(true);
            own.get_or_init(signals::own_thread);
            dispatch::watch_thread();
            serve(queue);
            dispatch::stop_watching();
        });
        Self { pieces, thread }
    }

    fn interrupt(&self) {
        self.thread.get().inspect(|&&thread| signals::send_here(thread, INTERRUPT));
    }
}

fn serve(queue: Receiver<(Peer, Piece)>) {
    let (mut request, mut response) = (Vec::new(), Pieces::default());
    for (caller, piece) in queue {
        BUSY.fetch_add(1, SeqCst);
        if piece.add_to(&mut request) {
            response = Pieces::of(run(&std::mem::take(&mut request)));
        }
        let piece = response.next();
        let is_done = matches!(piece, Piece::Last(_));
        mail::send(caller, Mail::Response(piece.encode()));
        BUSY.fetch_sub(1, SeqCst);
        if is_done {
            descriptors::end_if_all_closed();
        }
    }
}

fn run(request: &[u8]) -> Vec<u8> {
    let (runner, errand) = request.split_first_chunk().expect("the same library wrote it");
    // SAFETY: a worker of this job took that address from this library, which lies at the same place here.
    unsafe { std::mem::transmute::<usize, Runner>(usize::from_ne_bytes(*runner))(errand) }
}
