//! Carries requests and replies between the page logic and the line, one call at a time.
//!
//! A signal handler can interrupt a sleeping call and make one of its own, if only by faulting. It then
//! finishes the first call on its owner's behalf, and leaves the outcome to be picked up. A join is given up
//! for that, and made again by its owner. A thread's other waits are [adjourned](adjourning). A rank's fault is served beside a wait for
//! a lock or a signal, and its handler's other calls adjourn that. For a rank's other threads, a sleep makes way and a barrier is adjourned.
//! Any other wait must end by itself.

mod adjourning;
mod mailbox;
mod rehearsal;
mod rejoin;

pub use rejoin::take_line;

use super::fatal::warn;
use super::marks::Marks;
use super::memory::SharedMemory;
use super::windows::Stretches;
use super::{census, hints, inside, waiting};
use lockclock_memory::PageMap;
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Access, Answer, Call, Outcome, Question, Refusal};
use lockclock_protocol::job::Welcome;
use lockclock_protocol::race::Label;
use lockclock_protocol::request::{Reply, Request};
use lockclock_protocol::restart;
use lockclock_protocol::types::labels::Labels;
use lockclock_protocol::worker::{Arrival, Stance, Worker};
use lockclock_sys::channel::{Garbled, Hints, Interrupt, Line, Stores, Wanted};
use lockclock_sys::corner::Corner;
use lockclock_sys::futex::{Deadline, Event, Ticket};
use lockclock_sys::spin::{Manner, Spinner};
use lockclock_sys::warden::BarrierName;
use mailbox::Mailbox;
use rehearsal::Rehearsal;
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

/// How long a worker may look for its answer before it sleeps: a few hops on one machine.
const SPIN: Duration = Duration::from_micros(200);
/// The same, for one that lets others have its core meanwhile: so many workers also queue at their nodes.
const TURNS: Duration = Duration::from_millis(1);
/// The same at a barrier, where it also waits for the slowest of its team, which would then have to wake it.
const BARRIER_SPIN: Duration = Duration::from_millis(1);
/// How long a worker waits on a seat before it takes its team to the registry, where the barrier may have other users.
const SEAT_PATIENCE: Duration = Duration::from_millis(200);
/// The least that a wait lasts before it is given up for a signal's handler.
const LEAST_WAIT: Duration = Duration::from_millis(10);
/// The same, as a multiple of the time that its lock took to get.
const WAIT_PER_TURN: u32 = 20;
/// How often a thread looks whether another has finished its atomic change.
const ATOMIC_PACE: Duration = Duration::from_micros(200);
/// How long a signal handler waits for the call that it interrupted, before the user is told.
const HANDLER_PATIENCE: Duration = Duration::from_secs(10);

pub(super) struct Driver {
    worker: Worker,
    memory: SharedMemory,
    line: Line,
    /// Replies that have been taken from the line. Only the program's thread handles them, since they change its pages.
    unread: VecDeque<Reply>,
    mailbox: Mailbox,
    /// Calls begun so far.
    begun: u64,
    current: Option<Current>,
    /// The innermost last.
    set_aside: Vec<adjourning::SetAside>,
    /// Outcomes not yet picked up: at most one for each interrupted call.
    finished: Vec<(u64, Outcome)>,
    /// As in a [`Tally`](lockclock_sys::warden::Tally).
    passes: BTreeMap<BarrierName, u32>,
    has_complained: bool,
    is_between_others: bool,
    /// When the last lock was asked for with handlers held back.
    asked_for_lock: Option<Instant>,
    spinner: Spinner,
    /// With `--trace` or `--profile`.
    marks: Option<Marks>,
    /// What the node has been told of shared memory. The node of a job that has gone back is told again.
    labels: Labels,
    stretches: Stretches,
    /// Made when it is first needed.
    rehearsal: Option<Rehearsal>,
}

struct Current {
    number: u64,
    /// Its owner is the thread that takes the worker's interrupts.
    is_programs: bool,
    /// Its owner's [tag](inside::thread_tag).
    thread: usize,
    deadline: Option<Deadline>,
    /// Its thread has been blocked in it for a while.
    is_long: bool,
    site: i32,
    is_barrier: bool,
    /// It is a barrier that is adjourned for any other thread's call.
    is_open: bool,
    /// A stand-in has given up pages during it, which other threads may need again.
    has_lost_pages: bool,
    is_passing: bool,
    may_be_left: bool,
    barrier: Option<BarrierName>,
    /// The earliest moment at which it may be given up for a signal's handler, if it may be at all.
    yields_from: Option<Deadline>,
    /// When to say that a handler is waiting for it.
    complaint: Option<Deadline>,
    /// When to stop waiting on a seat.
    impatience: Option<Deadline>,
}

impl Current {
    /// A handler is waiting for this call to end.
    fn hasten(&mut self) {
        let moments = self.deadline.into_iter().chain(self.yields_from.take());
        self.deadline = moments.min_by_key(|moment| moment.left());
    }
}

/// Where one caller stands.
pub(super) enum Turn {
    Waiting(Call, Option<Deadline>),
    Begun(u64),
}

/// What that caller is to do next.
pub(super) enum Progress {
    Done(Outcome),
    Sleep(Ticket<'static>, Option<Deadline>),
}

impl Driver {
    pub fn new(welcome: &Welcome, mut line: Line, memory: SharedMemory) -> Self {
        let worker = Worker::new(welcome.worker, &welcome.job);
        let marks = (line.wanted_marks() != Wanted::Nothing).then(|| Marks::new(welcome, &mut line));
        hints::set_profiled(line.wanted_marks() == Wanted::Sites);
        Self {
            worker,
            memory,
            line,
            unread: VecDeque::new(),
            mailbox: Mailbox::default(),
            begun: 0,
            current: None,
            set_aside: Vec::new(),
            finished: Vec::new(),
            passes: BTreeMap::new(),
            has_complained: false,
            is_between_others: false,
            asked_for_lock: None,
            spinner: Spinner::default(),
            marks,
            labels: Labels::default(),
            stretches: Stretches::default(),
            rehearsal: None,
        }
    }

    /// Tells whether the label is new. If so, it leaves ahead of the next request.
    pub fn label(&mut self, label: Label) -> bool {
        let is_new = self.labels.at(label.range.start) != Some(&label);
        if is_new {
            self.line.send(&Request::Label(label.clone()));
            self.labels.add(label);
        }
        is_new
    }

    pub fn worker(&self) -> &Worker {
        &self.worker
    }

    pub fn memory(&mut self) -> &mut SharedMemory {
        &mut self.memory
    }

    /// The page logic with its memory.
    pub fn parts(&mut self) -> (&mut Worker, &mut SharedMemory) {
        (&mut self.worker, &mut self.memory)
    }

    /// The same, unless a call is in progress.
    pub fn between_calls(&mut self) -> Option<(&mut Worker, &mut SharedMemory)> {
        self.current.is_none().then_some((&mut self.worker, &mut self.memory))
    }

    /// The same, with the code that has been translated for its windows.
    pub fn for_windows(&mut self) -> Option<(&mut Worker, &mut SharedMemory, &mut Stretches)> {
        self.current.is_none().then_some((&mut self.worker, &mut self.memory, &mut self.stretches))
    }

    /// Tells whether some worker may have left a lock behind.
    pub fn note_programs_lock(&mut self, lock: LockId) -> bool {
        self.worker.note_programs_lock(lock);
        self.worker.has_orphans()
    }

    pub fn expect_order(&mut self) {
        self.worker.expect_order();
    }

    pub fn keep_stores_private(&mut self) {
        self.worker.keep_stores_private(&mut self.memory);
    }

    pub fn stop_keeping_private(&mut self) {
        self.worker.stop_keeping_private(&mut self.memory);
    }

    pub fn guard_copies(&mut self) {
        if self.worker.keeps_stores_private() {
            self.worker.guard_copies(&mut self.memory);
        }
    }

    pub fn set_filling(&mut self, is_filling: bool) {
        if is_filling { self.worker.begin_filling() } else { self.worker.end_filling(&mut self.memory) }
    }

    pub fn trip_stored(&mut self) {
        self.worker.trip_stored(&mut self.memory);
    }

    pub fn stored_since(&mut self, asking: u64) -> (Vec<lockclock_memory::Block>, u64) {
        self.worker.stored_since(asking)
    }

    pub fn close_alone(&mut self) {
        self.worker.close_alone(&mut self.memory);
    }

    /// Gives up the worker's exclusive pages, if it has any and is in no call. The request must be posted.
    pub fn cede(&mut self, is_retiring: bool) -> Option<Request> {
        self.line.interrupt().forget_reminder();
        (self.worker.has_exclusive_pages() && !self.is_in_call())
            .then(|| self.worker.cede(is_retiring, &mut self.memory))
    }

    /// Whether the call in progress is one before which no store is shown.
    pub fn is_in_passing_call(&self) -> bool {
        self.current.as_ref().is_some_and(|call| call.is_passing)
    }

    /// Whether the call in progress is one that a handler [may jump out of](may_be_left).
    pub fn may_leave_call(&self) -> bool {
        self.current.as_ref().is_some_and(|call| call.may_be_left)
    }

    /// Whether the call in progress waits for another worker.
    pub fn is_blocked(&self) -> bool {
        matches!(self.worker.stance(), Stance::Blocked { .. })
    }

    /// The cores on which its node may wake it, from the sleep that is due now.
    pub fn turn_cores(&self) -> Corner {
        if self.worker.awaits_turn() && !self.worker.is_next() {
            self.line.turn_cores()
        } else {
            Corner::NONE
        }
    }

    pub fn make_way(&mut self) {
        self.worker.make_way();
    }

    /// Whether this call is in progress, and was so when that was last asked.
    pub fn is_long_wait(&mut self, number: u64) -> bool {
        self.current
            .as_mut()
            .is_some_and(|call| call.number == number && std::mem::replace(&mut call.is_long, true))
    }

    /// Tells the node whether this call `may_end` though all workers are blocked.
    pub fn show_wait(&mut self, number: u64, may_end: bool) {
        if let Some(call) = self.current.as_ref().filter(|call| call.number == number) {
            self.line.show(Hints { has_deadline: may_end || call.deadline.is_some(), site: call.site });
        }
    }

    pub fn has_private_stores(&self) -> bool {
        self.worker.has_private_stores(&self.memory)
    }

    pub fn has_unpublished(&self) -> bool {
        self.worker.has_unpublished(&self.memory)
    }

    pub fn may_have_news(&mut self) -> bool {
        self.worker.may_have_news(&mut self.memory)
    }

    pub fn privately_stored(&self) -> PageMap {
        self.worker.privately_stored(&self.memory)
    }

    pub fn show_parting(&self) {
        self.line.show_parting();
    }

    /// Keeps the node told of what an end that passes no code of the runtime's would lose.
    pub fn show_stores(&self) {
        self.line.show_stores(if self.worker.may_store_privately() {
            Stores::MayBePrivate
        } else {
            Stores::Shown
        });
    }

    pub fn show_handing_in(&self) {
        self.line.show_stores(Stores::HandedIn);
    }

    pub fn is_in_call(&self) -> bool {
        self.current.is_some()
    }

    /// Hurries the call in progress to its end. True once there is none, and false if it waits at a barrier.
    pub fn give_up(&mut self) -> Option<bool> {
        let is_flushed = or_abort(self.exchange());
        match &self.current {
            None if self.has_set_aside() => self.take_up_last(),
            None => return is_flushed.then_some(true),
            Some(call) if call.is_barrier => return (self.worker.stance() != Stance::Busy).then_some(false),
            Some(_) => self.worker.give_up(),
        }
        or_abort(self.exchange());
        None
    }

    /// The worker's marks, if it leaves any, and the line on which it does.
    pub fn marks(&mut self) -> Option<(&mut Marks, &mut Line)> {
        Some((self.marks.as_mut()?, &mut self.line))
    }

    /// Takes a call as far as it can go without sleeping.
    pub fn advance(&mut self, turn: &mut Turn) -> Progress {
        // The ticket comes last, so that the node makes no system call for a worker that is awake.
        let mut ticket = None;
        loop {
            // A wake-up that has come must not take the call beneath a handler on to its mutex.
            if let Turn::Waiting(ref call, _) = *turn
                && self.may_adjourn_for(call)
                && self.is_blocked()
            {
                self.worker.adjourn(call, &mut self.memory);
            }
            if match *turn {
                Turn::Waiting(..) => true,
                Turn::Begun(number) => self.is_due(number),
            } {
                self.worker.make_way();
            }
            let flushed = or_abort(self.exchange());
            match *turn {
                Turn::Waiting(ref call, None) if self.current.is_none() && self.would_stall_atomic(call) => {
                    return Progress::Sleep(self.line.news().ticket(), Some(Deadline::after(ATOMIC_PACE)));
                }
                Turn::Waiting(ref call, _) if self.current.is_none() => {
                    if self.admits(call) {
                        self.begin(turn)
                    } else {
                        self.take_up_last()
                    }
                    continue;
                }
                Turn::Waiting(ref call, _) if self.may_adjourn_for(call) => {
                    self.worker.adjourn(call, &mut self.memory);
                    if self.worker.has_requests() {
                        continue;
                    }
                    self.wait_behind();
                }
                Turn::Waiting(Call::Touch { address, access, .. }, _) if self.may_interpose(access) => {
                    match self.interpose(Call::Touch { address, access, takes_window: false, operand: None })
                    {
                        Some(outcome) => return Progress::Done(outcome),
                        None => continue,
                    }
                }
                Turn::Waiting(Call::Touch { address, access, .. }, _)
                    if !census::are_several()
                        && self.worker.touch_while_blocked(address, access, &mut self.memory) =>
                {
                    self.memory.unseal_all();
                    return Progress::Done(Ok(Answer::Done));
                }
                // That may have asked for the call to be adjourned.
                Turn::Waiting(..) if self.worker.has_requests() => continue,
                Turn::Waiting(..) if self.is_second_arrival(turn) => {}
                Turn::Waiting(..) => self.wait_behind(),
                Turn::Begun(number) if self.is_due(number) && self.take_up(number) => continue,
                // A call is not over while the node lacks part of it: nobody would send the rest.
                Turn::Begun(number) if flushed => {
                    if let Some(index) = self.finished.iter().position(|&(done, _)| done == number) {
                        return Progress::Done(self.finished.swap_remove(index).1);
                    }
                }
                _ => {}
            }
            if let Some(arrival) = self.worker.arrival() {
                match self.wait_on_seat(arrival) {
                    Some(sleep) => return sleep,
                    None => continue,
                }
            }
            match ticket {
                None if self.spin(|driver| driver.line.has_news()) => {}
                None => ticket = Some(self.line.news().ticket()),
                Some(ticket) => {
                    let end = self.current.as_ref().and_then(|c| c.deadline.or(c.complaint));
                    let ends = end.into_iter().chain(self.next_look(turn));
                    return Progress::Sleep(ticket, ends.min_by_key(|it| it.left()));
                }
            }
        }
    }

    /// Whether a call could wait for held-back bytes while another of the rank's threads is making an atomic change. That thread could then
    /// not give its lock up, for which their holder may be waiting.
    fn would_stall_atomic(&self, call: &Call) -> bool {
        matches!(call, Call::Watch(_) | Call::TryWatch(_) | Call::Borrow { waits: true, .. })
            && waiting::NEVER_UNDER.get().is_some_and(|&lock| self.worker.holds(lock))
    }

    /// For a stand-in: gives up the stale pages, and tells the node. False if it cannot yet. The node is told even so, since the call that is
    /// in the way may be waiting for the interrupt's sender.
    pub fn serve_for_others(&mut self, refresh: Call) -> bool {
        let number = self.interrupt().latest();
        let has_served = self.interpose(refresh).is_some();
        self.line.note_served(number);
        has_served
    }

    /// Makes a call that waits for no other worker, without letting go of the driver. One in progress is finished first, or adjourned
    /// meanwhile. `None` if neither can be.
    pub fn interpose(&mut self, call: Call) -> Option<Outcome> {
        let waiting = self.current.as_mut().map(|current| {
            current.has_lost_pages = true;
            current.number
        });
        let mut turn = Turn::Waiting(call, None);
        self.is_between_others = true;
        let outcome = loop {
            match self.advance(&mut turn) {
                Progress::Sleep(..)
                    if matches!(turn, Turn::Waiting(..))
                        && self.worker.may_await_another()
                        && !self.is_blocked() =>
                {
                    break None;
                }
                Progress::Sleep(ticket, deadline) => ticket.wait(deadline),
                Progress::Done(outcome) => break Some(outcome),
            }
        };
        self.is_between_others = false;
        lockclock_sys::corner::leave();
        if let Some(number) = waiting {
            self.take_up(number);
            // Its thread may be asleep for an answer that has been taken.
            self.line.news().wake();
        }
        outcome
    }

    /// Whether another thread's fault is served during the wait in progress. A store must not be during one for a lock, since to ask
    /// for that again closes its page.
    fn may_interpose(&self, access: Access) -> bool {
        let allows = |it: &Current| it.has_lost_pages && (access == Access::Read || it.is_barrier);
        self.current.as_ref().is_some_and(allows) && self.is_blocked() && !self.is_between_others
    }

    /// A handler's call must wait for the one that it interrupted. That may depend on what the handler is about to
    /// do, and then nothing but a warning would explain the hang.
    fn wait_behind(&mut self) {
        let Some(current) = self.current.as_mut().filter(|_| !self.is_between_others) else { return };
        current.hasten();
        if !self.has_complained
            && current.complaint.get_or_insert_with(|| Deadline::after(HANDLER_PATIENCE)).has_passed()
        {
            (current.complaint, self.has_complained) = (None, true);
            warn(format_args!(
                "a signal handler needs shared memory, and cannot have it while its thread waits for a mutex, a \
                 condition variable or a barrier; if the job hangs, let that thread wait on a semaphore"
            ));
        }
    }

    /// Waits for the rest of a team that is all on this node. Gives how to sleep, unless the wait is over.
    fn wait_on_seat(&mut self, arrival: Arrival) -> Option<Progress> {
        if self.spin(|driver| arrival.is_over(&driver.memory.image)) {
            return None;
        }
        let impatience =
            *self.current.as_mut()?.impatience.get_or_insert_with(|| Deadline::after(SEAT_PATIENCE));
        if impatience.has_passed() {
            self.worker.handle_impatience(&mut self.memory);
        }
        let seen = arrival.prepare_sleep(&self.memory.image)?;
        Some(Progress::Sleep(
            Ticket::on(self.memory.image.lasting_word(arrival.seat.word()), seen),
            Some(impatience),
        ))
    }

    /// Waits without sleeping, if there is a core to spare or the answer is about to come.
    fn spin(&mut self, is_over: impl Fn(&Self) -> bool) -> bool {
        self.line.corner().enter();
        let mut spinner = std::mem::take(&mut self.spinner);
        let is_over = || {
            self.line.corner().enter();
            is_over(self)
        };
        let came = match self.line.manner() {
            Manner::Spin if self.current.as_ref().is_some_and(|call| call.is_barrier) => {
                spinner.spin_apart(BARRIER_SPIN, is_over)
            }
            Manner::Spin => spinner.spin(SPIN, is_over),
            Manner::Yield => spinner.take_turns(TURNS, is_over),
            Manner::Sleep => self.worker.is_next() && spinner.take_turns(TURNS, is_over),
        };
        self.spinner = spinner;
        came
    }

    fn begin(&mut self, turn: &mut Turn) {
        self.begun += 1;
        let Turn::Waiting(call, deadline) = std::mem::replace(turn, Turn::Begun(self.begun)) else {
            unreachable!("a call begins once");
        };
        if let Some(marks) = &mut self.marks {
            marks.begin(&call, &mut self.line);
        }
        let site = hints::take_site();
        self.line.show(Hints { has_deadline: deadline.is_some(), site });
        // An interrupt may come at any moment.
        if !matches!(call, Call::Alive(_)) {
            self.line.forget_parting();
        }
        self.current = Some(Current {
            number: self.begun,
            is_programs: inside::IS_INTERRUPTIBLE.get(),
            thread: inside::thread_tag(),
            deadline,
            is_long: false,
            site,
            is_barrier: matches!(call, Call::Ask(Question::Barrier(_))),
            is_open: false,
            has_lost_pages: false,
            is_passing: matches!(call, Call::Touch { .. } | Call::Alive(_)),
            may_be_left: may_be_left(&call),
            barrier: if self.memory.is_tallied() { restart::barrier_of(&call) } else { None },
            yields_from: self.least_wait(&call, deadline.is_some()).map(Deadline::after),
            complaint: None,
            impatience: None,
        });
        self.worker.set_exempt(inside::is_store_exempt() && matches!(call, Call::Touch { .. }));
        self.worker.expect_deadline(deadline.is_some());
        self.worker.begin(call, &mut self.memory);
    }

    /// How long a call lasts before it yields to a signal's handler, if it ever does.
    ///
    /// To leave a wait and come back takes turns at its lock. Were that not rare, the waiters of a program with a fast
    /// timer would crowd out the one who is to wake them. So it is made rarer, the longer the lock took to get.
    fn least_wait(&mut self, call: &Call, has_deadline: bool) -> Option<Duration> {
        match call {
            Call::Ask(Question::Join(_)) => return Some(LEAST_WAIT),
            _ if !inside::holds_handlers() => {}
            Call::Ask(Question::Barrier(_)) if has_deadline => return Some(LEAST_WAIT),
            Call::Lock(_) => self.asked_for_lock = Some(Instant::now()),
            Call::Wait { .. } | Call::Sleep(_) => {
                let took = self.asked_for_lock.take().map_or(Duration::ZERO, |asked| asked.elapsed());
                return Some(LEAST_WAIT.max(took * WAIT_PER_TURN));
            }
            _ => {}
        }
        None
    }

    /// Woken when a request comes.
    pub fn alarm(&self) -> &'static Event {
        self.line.alarm()
    }

    pub fn mailbox(&mut self) -> &mut Mailbox {
        &mut self.mailbox
    }

    pub fn interrupt(&self) -> &'static Interrupt {
        self.line.interrupt()
    }

    /// Sends a request that is no part of a call. False if some of it must wait for room on the line.
    pub fn post(&mut self, request: &Request) -> bool {
        self.line.send(request);
        or_abort(self.line.flush())
    }

    /// For any thread: puts the mail that has come in the mailbox, and touches no page. False as above.
    pub fn sort_mail(&mut self) -> bool {
        or_abort(self.receive().and_then(|()| self.line.flush()))
    }

    fn receive(&mut self) -> Result<(), Garbled> {
        while let Some(reply) = self.line.receive()? {
            match reply {
                Reply::Mail(from, mail) => self.mailbox.put(from, mail),
                reply => self.unread.push_back(reply),
            }
        }
        Ok(())
    }

    /// Handles all that has come, and sends all that is due. False if some must wait for room on the line.
    fn exchange(&mut self) -> Result<bool, Garbled> {
        self.collect()?;
        while let Some(reply) = self.receive().map(|()| self.unread.pop_front())? {
            let is_cold = matches!(reply, Reply::Next) && self.line.turn_cores() != Corner::NONE;
            self.worker.handle_reply(reply, &mut self.memory);
            if is_cold && self.unread.is_empty() && !self.line.has_news() {
                let rehearsal = self.rehearsal.get_or_insert_with(|| Rehearsal::new(super::welcome()));
                rehearsal.run(&self.line, &mut self.memory);
            }
            self.collect()?;
        }
        if inside::holds_handlers() && inside::deferred().next().is_some() {
            self.current.iter_mut().for_each(Current::hasten);
        }
        if let Some(current) = &mut self.current
            && current.deadline.take_if(|deadline| deadline.has_passed()).is_some()
        {
            self.worker.handle_deadline();
            self.collect()?;
        }
        self.line.flush()
    }

    fn collect(&mut self) -> Result<(), Garbled> {
        while let Some(request) = self.worker.poll_request(&mut self.memory) {
            self.line.send(&request);
            if request.is_posted() {
                self.line.flush_quietly()?;
            } else {
                self.line.flush()?;
            }
        }
        if let Some(rest) = self.worker.poll_adjourned() {
            self.set_aside(rest);
        } else if let Some(outcome) = self.worker.poll_outcome() {
            let call = self.current.take().expect("only a call has an outcome");
            if let Some(marks) = &mut self.marks {
                marks.end(&outcome, &mut self.line);
            }
            if let Some(barrier) = call.barrier.filter(|_| outcome != Err(Refusal::TimedOut)) {
                if self.worker.counts_pass() {
                    restart::note_pass(&mut self.passes, barrier);
                }
                if self.worker.has_heard_of_double() {
                    restart::note_pass(&mut self.passes, restart::doubles_of(barrier));
                }
            }
            self.memory.unseal_all();
            self.finished.push((call.number, outcome));
        }
        Ok(())
    }
}

/// Whether the next call can bring this one to its end, whatever other workers' programs do. A join is given up for that.
fn may_be_left(call: &Call) -> bool {
    match call {
        Call::Lock(_) | Call::Wait { .. } | Call::Sleep(_) | Call::Watch(_) | Call::TryWatch(_) => false,
        Call::Ask(Question::Barrier(_) | Question::Leave { .. } | Question::End { .. }) => false,
        Call::Borrow { waits, .. } => !waits,
        _ => true,
    }
}

fn or_abort<T>(result: Result<T, Garbled>) -> T {
    result.unwrap_or_else(|error| {
        // A crash and not an exit, whose status would become the job's.
        warn(format_args!("{error}"));
        std::process::abort()
    })
}
