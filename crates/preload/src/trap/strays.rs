//! A signal from outside, or from a timer, that `main` has blocked or has not stayed for. Any thread that has it unblocked is to take it.
//!
//! It is pending in `main`'s process, and no thread of the program knows of it. So a thread of the runtime's looks there now and
//! then. That can make no call, and so no RPC: it offers the signal by notes, which nobody waits for.
//!
//! While `main` runs or sleeps it may only be putting the signal off, and would never see what a handler stored in a thread that is
//! idle. So the signal then goes only to a thread that asks for it. Any other gets it only while `main` waits for other threads, or for long for input, or has ended.
//!
//! The signal of a thread's timer or child is pending in that thread's process. One that stays there, blocked, is passed on to `main`'s.
//!
//! Why it is safe. The signal stays pending until a thread has said that it accepts it, and only one can take it from there.

use super::delivery;
use crate::base::context::{Flag, MAIN, ProcessWide, me};
use crate::base::dispositions::Disposition;
use crate::base::signal_set::{SIGNALS, Signals};
use crate::base::signals::{Sent, programs_thread};
use crate::remote;
use crate::remote::pieces::Kind;
use crate::synchronisation::{A_WAIT, PRESENT_CALL};
use libc::c_int;
use lockclock::runtime::{self, Deadline, mail};
use lockclock_protocol::WorkerId;
use lockclock_protocol::wire::{Mail, Peer};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
/// At how many looks in a row `main` must be found in a wait, or in the same call, to count as waiting.
const LOOKS_AWAY: u32 = 3;
/// And at how many it must first be found in one system call that waits for input. A shorter one may be a step of its work.
const LOOKS_AT_INPUT: u32 = 12;

#[derive(Serialize, Deserialize)]
enum Note {
    /// To `main`: the sender is a thread, and this is its node.
    Here,
    /// To `main`: it has a `signalfd` for these.
    Reads(Signals),
    /// From `main`, with whether that is waiting or has ended.
    Pending(Signals, bool),
    Accepted(Signals),
    Taken(Sent, Disposition),
    /// To `main` and back: the sender's process needs a thread that [looks](watch_own) too.
    HasSources,
    /// To `main`: it is now pending for the program.
    Stray(Sent, Disposition),
}

/// In `main`'s process: the other threads.
static THREADS: ProcessWide<BTreeMap<WorkerId, Peer>> = ProcessWide::new(BTreeMap::new());

/// And what any of them has had a `signalfd` for, with those of which that is news.
static READ: ProcessWide<(Signals, Signals)> = ProcessWide::new((Signals(0), Signals(0)));

/// In any other: the signals that its timers and children send.
static EXPECTED: AtomicU64 = AtomicU64::new(0);

static IS_WATCHED: Flag = Flag::new();
static HAS_THREAD_ENDED: Flag = Flag::new();

/// To be told when this process's thread has ended.
pub fn note_ended() {
    HAS_THREAD_ENDED.set(true);
}

fn send(to: Peer, note: &Note) {
    mail::send(to, Mail::Request(Kind::Note.with(postcard::to_stdvec(note).expect("a note can be encoded"))));
}

/// To be called by a thread as it begins, and whenever it has moved.
pub fn greet() {
    if me() != MAIN {
        runtime::privately(|| remote::locate(MAIN).inspect(|&main| send(main, &Note::Here)));
        // The first such note may have been on its way when the checkpoint was taken.
        if EXPECTED.load(Relaxed) != 0 {
            runtime::privately(|| send_to_main(&Note::HasSources));
        }
    }
}

/// To be told before the program makes a `signalfd` for these signals. It would show only what is pending in this process.
pub fn note_reader(signals: Signals) {
    if me() != MAIN {
        delivery::note_reader();
        runtime::privately(|| remote::locate(MAIN).inspect(|&main| send(main, &Note::Reads(signals))));
    }
}

/// To be told when the kernel has been asked to send this process a signal.
pub fn expect(signal: c_int) {
    if me() != MAIN && SIGNALS.contains(&signal) && EXPECTED.fetch_or(Signals(0).with(signal).0, Relaxed) == 0
    {
        runtime::privately(|| send_to_main(&Note::HasSources));
    }
}

fn send_to_main(note: &Note) {
    runtime::welcome()
        .job
        .first_workers()
        .next()
        .inspect(|&(_, node)| send(Peer { worker: MAIN, node }, note));
}

/// Those of them that are pending, and that no `signalfd` here is for.
fn unclaimed() -> Signals {
    let pending = Signals(Signals::pending().0 & EXPECTED.load(Relaxed));
    SIGNALS.filter(|&it| pending.has(it) && !delivery::is_read_here(it)).fold(Signals(0), Signals::with)
}

fn pass_on(signals: Signals) {
    while signals.0 != 0
        && let Some(sent) = delivery::take_here(signals)
    {
        // The thread may unblock it later, and must then ask for it.
        delivery::look_again_for(signals);
        send_to_main(&Note::Stray(sent, Disposition::of(sent.signal)));
    }
}

/// To be called before the process of a thread that has ended exits.
pub fn pass_on_all() {
    runtime::privately(|| pass_on(unclaimed()));
}

/// The life of the thread that looks in another process than `main`'s. At first sight a signal may only be blocked for a moment.
pub fn watch_own() -> ! {
    let mut earlier = Signals(0);
    loop {
        Deadline::after(BETWEEN_LOOKS).sleep();
        let now = unclaimed();
        pass_on(Signals(now.0 & earlier.0));
        earlier = Signals(now.0 & !earlier.0);
    }
}

pub fn forget(thread: WorkerId) {
    THREADS.with(|threads| threads.remove(&thread));
}

/// For the thread that deals requests out.
pub fn receive(from: Peer, mail: &[u8], start_watching: impl FnOnce()) {
    match postcard::from_bytes(mail).expect("the same library wrote it") {
        Note::Here => _ = THREADS.with(|threads| threads.insert(from.worker, from)),
        Note::Reads(Signals(more)) => {
            READ.with(|(all, news)| (all.0, news.0) = (all.0 | more, news.0 | more))
        }
        Note::Pending(pending, is_main_away) => {
            let accepted = SIGNALS
                .filter(|&it| {
                    pending.has(it) && delivery::accepts(it) && (is_main_away || delivery::awaits(it))
                })
                .fold(Signals(0), Signals::with);
            if accepted.0 != 0 {
                send(from, &Note::Accepted(accepted));
            }
        }
        Note::Accepted(accepted) => {
            while let Some(sent) = delivery::take_here(accepted) {
                send(from, &Note::Taken(sent, Disposition::of(sent.signal)));
            }
        }
        Note::HasSources if me() == MAIN => send(from, &Note::HasSources),
        Note::HasSources if !IS_WATCHED.replace(true) => start_watching(),
        Note::HasSources => {}
        Note::Stray(sent, disposition) => {
            disposition.adopt();
            sent.deliver(None);
        }
        Note::Taken(sent, disposition) => delivery::deliver_here((sent, disposition)),
    }
}

/// If the program's thread is waiting for input, a number that changes whenever it has run.
fn wait_for_input() -> Option<u64> {
    use libc::*;
    let read = |name| std::fs::read_to_string(format!("/proc/self/task/{}/{name}", programs_thread())).ok();
    let number: i64 = read("syscall")?.split(' ').next()?.parse().ok()?;
    let polls = matches!(
        number,
        SYS_poll
            | SYS_ppoll
            | SYS_select
            | SYS_pselect6
            | SYS_epoll_wait
            | SYS_epoll_pwait
            | SYS_epoll_pwait2
    );
    (polls || matches!(number, SYS_read | SYS_readv | SYS_recvfrom | SYS_recvmsg | SYS_accept | SYS_accept4))
        .then_some(())?;
    read("status")?
        .lines()
        .find_map(|line| line.strip_prefix("voluntary_ctxt_switches:")?.trim().parse().ok())
}

/// The life of the thread that looks, which has every signal blocked. One that nobody takes is offered less and less often.
pub fn watch() -> ! {
    let mut ages = [0_u32; u64::BITS as usize];
    let (mut looks_away, mut last_call, mut last_wait) = (0_u32, 0, (0, 0));
    loop {
        Deadline::after(BETWEEN_LOOKS).sleep();
        let call = PRESENT_CALL.load(Relaxed);
        let wait = if Signals::pending().0 != 0 { wait_for_input() } else { None };
        last_wait = wait.map_or((0, 0), |wait| (wait, if wait == last_wait.0 { last_wait.1 + 1 } else { 0 }));
        let is_waiting = call == A_WAIT || call != 0 && call == last_call || last_wait.1 >= LOOKS_AT_INPUT;
        last_call = call;
        looks_away = if is_waiting || HAS_THREAD_ENDED.get() { looks_away.saturating_add(1) } else { 0 };
        if looks_away == LOOKS_AWAY {
            // More threads may take them now.
            ages.iter_mut().for_each(|age| *age = 1.min(*age));
        }
        let (pending, mut due) = (Signals::pending(), Signals(0));
        let (read, news) = READ.with(|(all, news)| (*all, std::mem::replace(news, Signals(0))));
        for (signal, age) in SIGNALS.zip(&mut ages) {
            let is_handled = || runtime::action_of(signal).sa_sigaction > libc::SIG_IGN;
            *age = if pending.has(signal) && !news.has(signal) && (read.has(signal) || is_handled()) {
                age.wrapping_add(1)
            } else {
                0
            };
            // At its first sight `main` may only have blocked it for a moment.
            if *age > 1 && age.is_power_of_two() {
                due = due.with(signal);
            }
        }
        if due.0 != 0 {
            THREADS
                .with(|threads| Vec::from_iter(threads.values().copied()))
                .into_iter()
                .for_each(|to| send(to, &Note::Pending(due, looks_away >= LOOKS_AWAY)));
        }
    }
}
