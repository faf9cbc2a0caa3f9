//! A signal from outside, or from a timer, that `main` has blocked or has not stayed for. Any thread that has it unblocked is to take it.
//!
//! It is pending in `main`'s process, and no thread of the program knows of it. So a thread of the runtime's looks there now and
//! then. That can make no call, and so no RPC: it offers the signal by notes, which nobody waits for.
//!
//! A thread that has blocked a signal may only be putting it off, and must then see what a handler has stored elsewhere. It does in a strict
//! job, and if those stores are marked code's atomics. Plain ones must be published, which cannot be done for a section's. So except under
//! `release` the signal goes only to a thread that asks for it, or is [at ease](is_at_ease). Any other gets it only while `main` waits for other threads, or has ended.
//!
//! Nothing is offered while `main` takes itself to be [single](single_thread), since its stores are then neither ordered nor published.
//!
//! The signal of a thread's timer or child is pending in that thread's process. One that stays there, blocked, is offered to `main`'s
//! by the same rule. If `main` has blocked it too, it waits there for whoever comes first.
//!
//! A script that signals its parent means the program. If its thread has ended, the process that has stayed for it passes that on too.
//!
//! Why it is safe. The signal stays pending until a thread has said that it accepts it, and only one can take it from there.

use super::dying::Dying;
use super::{channels, delivery, processor_timers};
use crate::base::context::{Flag, MAIN, ProcessWide, is_posix, me};
use crate::base::dispositions::Disposition;
use crate::base::signal_set::{SIGNALS, Signals};
use crate::base::signals::{Sent, programs_thread};
use crate::base::single_thread;
use crate::base::system_call::SystemCall;
use crate::remote;
use crate::remote::pieces::Kind;
use crate::synchronisation::{A_WAIT, PRESENT_CALL};
use libc::c_int;
use lockclock::runtime::{self, Deadline, mail};
use lockclock_protocol::WorkerId;
use lockclock_protocol::wire::{Mail, Peer};
use rustix::process::Pid;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
/// A thread's process looks this often for a while after it has passed a signal on, since a timer may be ticking.
const BETWEEN_KEEN_LOOKS: Duration = Duration::from_millis(1);
const KEEN_LOOKS: u32 = 500;
/// At how many looks in a row `main` must be found in a wait, or in the same call, to count as waiting.
const LOOKS_AWAY: u32 = 3;
const MOST_LOOKS_BETWEEN_OFFERS: u32 = 8;

#[derive(Serialize, Deserialize)]
enum Note {
    /// To `main`: the sender is a thread, and this is its node.
    Here,
    /// To `main`: it has a `signalfd` for these.
    Reads(Signals),
    /// From `main`, with those of them that any thread may take.
    Pending(Signals, Signals),
    Accepted(Signals),
    Taken(Sent, Disposition),
    /// To `main` and back: the sender's process needs a thread that [looks](watch_own) too.
    HasSources,
    /// To `main`: the sender has blocked these. And back: it is to pass these on.
    Unclaimed(Signals),
    Wanted(Signals),
    /// To `main`: it is now pending for the program. With whether the thread that has blocked it lives.
    Stray(Sent, Disposition, bool),
    /// From `main`, while one of its [`processor_timers`] runs, and the answer.
    AsksForTime,
    Used(processor_timers::Used),
}

/// In `main`'s process: the other threads.
static THREADS: ProcessWide<BTreeMap<WorkerId, Peer>> = ProcessWide::new(BTreeMap::new());

/// And what any of them has had a `signalfd` for, with those of which that is news.
static READ: ProcessWide<(Signals, Signals)> = ProcessWide::new((Signals(0), Signals(0)));

/// And those that have passed a `SIGCHLD` on.
static PARENTS: ProcessWide<BTreeMap<WorkerId, Peer>> = ProcessWide::new(BTreeMap::new());

/// And the pending signals that a living thread has passed on, and may come back for.
static PUT_OFF: AtomicU64 = AtomicU64::new(0);

/// In any other: the signals that its timers and children send.
static EXPECTED: AtomicU64 = AtomicU64::new(0);

/// For how many more looks it is keen.
static KEENNESS: AtomicU32 = AtomicU32::new(0);
static IS_WATCHED: Flag = Flag::new();
static HAS_THREAD_ENDED: Flag = Flag::new();

/// The children that this process had when its thread ended.
static ORPHANS: OnceLock<Vec<Pid>> = OnceLock::new();

/// The signals that this process ignored at its start, as under `nohup`. So does its node, which therefore outlives them.
static FIRST_IGNORED: AtomicU64 = AtomicU64::new(0);

/// To be called before the program's dispositions are in force.
pub fn note_ignored() {
    let ignored = SIGNALS.filter(|&it| runtime::action_of(it).sa_sigaction == libc::SIG_IGN);
    FIRST_IGNORED.store(ignored.fold(Signals(0), Signals::with).0, Relaxed);
}

/// To be told when this process's thread has ended, if it has left any.
pub fn note_orphans() {
    runtime::privately(|| ORPHANS.get_or_init(lockclock_sys::descendants::children));
}

/// Passes on what those have sent. Anyone else who has signalled this process has done so to `main`'s too, as a terminal does.
///
/// So may a child that has signalled its whole group, which nothing here tells apart. It is likely to have if the signal was
/// [ignored at first](FIRST_IGNORED). Those are therefore left alone.
fn pass_on_orphans_signals() {
    use libc::*;
    let Some(orphans) = ORPHANS.get() else { return };
    let usual = [SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGALRM, SIGTERM]
        .into_iter()
        .fold(Signals(0), Signals::with);
    let wanted = Signals(usual.0 & !EXPECTED.load(Relaxed) & !FIRST_IGNORED.load(Relaxed));
    while let Some(sent) = delivery::take_here(wanted) {
        // One that has no origin is known to be a descendant's.
        if sent
            .origin
            .is_none_or(|[_, _, sender, ..]| orphans.iter().any(|it| it.as_raw_pid() == sender as pid_t))
        {
            send_to_main(&Note::Stray(sent, Disposition::of(sent.signal), false));
        }
    }
}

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
    crate::base::signalfd::note_set(signals);
    if me() != MAIN {
        delivery::note_reader();
        runtime::privately(|| remote::locate(MAIN).inspect(|&main| send(main, &Note::Reads(signals))));
    }
}

/// To be told when the kernel has been asked to send this process a signal.
pub fn expect(signal: c_int) {
    if me() != MAIN && (signal != libc::SIGCHLD || runtime::action_of(signal).sa_sigaction > libc::SIG_IGN) {
        single_thread::end_for_handlers();
    }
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

/// In `main`'s process.
fn send_to_others(note: &Note) {
    THREADS
        .with(|threads| Vec::from_iter(threads.values().copied()))
        .into_iter()
        .for_each(|to| send(to, note));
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
        KEENNESS.store(KEEN_LOOKS, Relaxed);
        send_to_main(&Note::Stray(sent, Disposition::of(sent.signal), !HAS_THREAD_ENDED.get()));
    }
}

/// To be called before the process of a thread that has ended exits.
pub fn pass_on_all() {
    runtime::privately(|| {
        pass_on(unclaimed());
        pass_on_orphans_signals();
    });
}

/// Whether to offer a signal that has been pending for so many looks. One that nobody takes is offered less often, but a
/// thread may become willing at any time.
fn is_due(age: u32) -> bool {
    age.is_power_of_two() || age != 0 && age.is_multiple_of(MOST_LOOKS_BETWEEN_OFFERS)
}

/// The life of the thread that looks in another process than `main`'s. At first sight a signal may only be blocked for a moment.
pub fn watch_own() -> ! {
    let (mut earlier, mut age) = (Signals(0), 0_u32);
    loop {
        let is_keen = KEENNESS.fetch_update(Relaxed, Relaxed, |looks| looks.checked_sub(1)).is_ok();
        Deadline::after(if is_keen { BETWEEN_KEEN_LOOKS } else { BETWEEN_LOOKS }).sleep();
        let now = Signals(unclaimed().0 & !runtime::take_handled());
        let is_ticking = is_keen && now.0 != 0;
        age = if now.0 == earlier.0 { age.wrapping_add(1) } else { 0 };
        if HAS_THREAD_ENDED.get() {
            pass_on(now);
            pass_on_orphans_signals();
        } else if now.0 != 0 && (is_ticking || is_due(age)) {
            // Without a handler it ends the program, unless all threads have blocked it.
            let is_fatal = |it| it != libc::SIGCHLD && runtime::action_of(it).sa_sigaction == libc::SIG_DFL;
            pass_on(SIGNALS.filter(|&it| now.has(it) && is_fatal(it)).fold(Signals(0), Signals::with));
            send_to_main(&Note::Unclaimed(now));
        }
        earlier = now;
    }
}

/// In `main`'s process: whether a signal that another thread has blocked can be made pending here.
fn is_wanted(signal: c_int) -> bool {
    HAS_THREAD_ENDED.get() || delivery::usual_mask().has(signal) || is_at_ease()
}

/// Whether all would see what a handler stored in the program's thread.
fn is_at_ease() -> bool {
    if runtime::ordering::is_on() || is_posix() && (me() != MAIN || single_thread::allows_handlers()) {
        return true;
    }
    // A process that has changed its user may not look, and then its thread has to ask.
    let call =
        std::fs::read_to_string(format!("/proc/self/task/{}/syscall", programs_thread())).unwrap_or_default();
    let is_long = |number| {
        // SAFETY: it is never made.
        let call = unsafe { SystemCall::new(number, []) };
        match PRESENT_CALL.load(Relaxed) {
            0 => channels::lasts(call) && number != libc::SYS_futex,
            call => call == A_WAIT,
        }
    };
    call.split(' ').next().and_then(|number| number.parse().ok()).is_some_and(is_long)
        && runtime::inspect(|worker| worker.held().next().is_none())
}

pub fn forget(thread: WorkerId) {
    THREADS.with(|threads| threads.remove(&thread));
    PARENTS.with(|parents| parents.remove(&thread));
}

/// The other workers of whose children a handler here may have been told. Neither finding nor asking them takes a call.
pub fn parents() -> Vec<WorkerId> {
    let known = |()| PARENTS.with(|parents| Vec::from_iter(parents.values().copied()));
    let mut parents = remote::try_ask(MAIN, known, ()).unwrap_or_default();
    parents.iter().for_each(|parent| remote::suppose_at(parent.worker, parent.node));
    parents.retain(|parent| parent.worker != me());
    // `main`'s own may have been given to this thread.
    parents.into_iter().map(|parent| parent.worker).chain((me() != MAIN).then_some(MAIN)).collect()
}

/// For the thread that deals requests out.
pub fn receive(from: Peer, mail: &[u8], start_watching: impl FnOnce()) {
    match postcard::from_bytes(mail).expect("the same library wrote it") {
        Note::Here => _ = THREADS.with(|threads| threads.insert(from.worker, from)),
        Note::Reads(Signals(more)) => {
            READ.with(|(all, news)| (all.0, news.0) = (all.0 | more, news.0 | more))
        }
        Note::Pending(pending, for_any) => {
            let accepted = SIGNALS
                .filter(|&it| {
                    pending.has(it)
                        && delivery::accepts(it)
                        && (for_any.has(it) || is_fatal(it) || delivery::awaits(it) || is_at_ease())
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
        Note::AsksForTime => send(from, &Note::Used(processor_timers::used())),
        Note::Used(used) => processor_timers::note_used(from.worker, used),
        Note::Unclaimed(offered) => {
            let wanted =
                SIGNALS.filter(|&it| offered.has(it) && is_wanted(it)).fold(Signals(0), Signals::with);
            if wanted.0 != 0 {
                send(from, &Note::Wanted(wanted));
            }
        }
        // The thread may have woken to take one meanwhile.
        Note::Wanted(wanted) => pass_on(
            SIGNALS.filter(|&it| wanted.has(it) && !delivery::accepts(it)).fold(Signals(0), Signals::with),
        ),
        Note::Stray(sent, disposition, is_put_off) => {
            if sent.signal == libc::SIGCHLD {
                PARENTS.with(|parents| parents.insert(from.worker, from));
            }
            runtime::handlers::always_publish();
            disposition.adopt();
            let mark = if is_put_off { Signals(0).with(sent.signal).0 } else { 0 };
            // The thread that looks must not find it unmarked, and wipes the mark if it does not find it.
            PUT_OFF.fetch_or(mark, Relaxed);
            sent.deliver(None);
            PUT_OFF.fetch_or(mark, Relaxed);
        }
        Note::Taken(sent, disposition) => {
            runtime::handlers::always_publish();
            delivery::deliver_here((sent, disposition))
        }
    }
}

/// Whether a signal from outside ends the program, in whichever thread has not blocked it.
fn is_fatal(signal: c_int) -> bool {
    lockclock_sys::user_signal::PASSED.contains(&signal)
        && runtime::action_of(signal).sa_sigaction == libc::SIG_DFL
}

/// The life of the thread that looks, which has every signal blocked.
pub fn watch() -> ! {
    let mut ages = [0_u32; u64::BITS as usize];
    let (mut looks_away, mut last_call, mut dying) = (0_u32, 0, Dying::default());
    loop {
        Deadline::after(BETWEEN_LOOKS).sleep();
        dying.look();
        let call = PRESENT_CALL.load(Relaxed);
        let is_waiting = call == A_WAIT || call != 0 && call == last_call;
        last_call = call;
        looks_away = if is_waiting || HAS_THREAD_ENDED.get() { looks_away.saturating_add(1) } else { 0 };
        if looks_away == LOOKS_AWAY {
            // More threads may take them now.
            ages.iter_mut().for_each(|age| *age = 1.min(*age));
        }
        let (put_off, taken) = (PUT_OFF.load(Relaxed), delivery::newly_taken());
        let (pending, mut due) = (Signals::pending(), Signals(0));
        PUT_OFF.fetch_and(pending.0 | !put_off, Relaxed);
        // Handlers are slower here. A fast timer's next signal would often find `main` in one, and go to another thread.
        let pending = Signals(pending.0 & !runtime::take_handled());
        let may_offer = single_thread::allows_handlers() || HAS_THREAD_ENDED.get();
        let pending = if may_offer { pending } else { Signals(0) };
        let for_any = Signals(if looks_away >= LOOKS_AWAY { !put_off } else { 0 });
        let (read, news) = READ.with(|(all, news)| (*all, std::mem::replace(news, Signals(0))));
        let blocked =
            if pending.0 == 0 || HAS_THREAD_ENDED.get() { pending } else { delivery::programs_mask() };
        for (signal, age) in SIGNALS.zip(&mut ages) {
            if taken.has(signal) {
                *age = 0;
            }
            let has_handler = || runtime::action_of(signal).sa_sigaction > libc::SIG_IGN;
            // Linux leaves it to `main`, however long that is held up, and a handler that jumps relies on that.
            if pending.has(signal) && !blocked.has(signal) && has_handler() {
                *age = 1.min(*age);
                continue;
            }
            let is_handled = || has_handler() || is_fatal(signal);
            *age = if pending.has(signal) && !news.has(signal) && (read.has(signal) || is_handled()) {
                age.wrapping_add(1)
            } else {
                0
            };
            // At its first sight `main` may only have blocked it for a moment.
            if *age > 1 && is_due(*age) {
                due = due.with(signal);
            }
        }
        if due.0 != 0 && (single_thread::allows_offer() || HAS_THREAD_ENDED.get()) {
            send_to_others(&Note::Pending(due, for_any));
        }
        if processor_timers::charge() {
            send_to_others(&Note::AsksForTime);
        }
    }
}
