//! Carries requests and replies between the page logic and the line, one call at a time.
//!
//! A signal handler can interrupt a sleeping call and make one of its own, if only by faulting. It then
//! finishes the first call on its owner's behalf, and leaves the outcome to be picked up.

use super::fatal::warn;
use super::marks::Marks;
use super::memory::SharedMemory;
use super::site;
use lockclock_protocol::call::{Call, Outcome, Question};
use lockclock_protocol::job::Welcome;
use lockclock_protocol::worker::Worker;
use lockclock_sys::channel::{Garbled, Hints, Line, State};
use lockclock_sys::futex::{Deadline, Ticket};
use lockclock_sys::spin::{Manner, Spinner};
use std::time::Duration;

/// How long a worker may look for its answer before it sleeps: a few hops on one machine.
const SPIN: Duration = Duration::from_micros(200);
/// The same, for one that lets others have its core meanwhile: so many workers also queue at their nodes.
const TURNS: Duration = Duration::from_millis(1);
/// The same at a barrier, where it also waits for the slowest of its team, which would then have to wake it.
const BARRIER_SPIN: Duration = Duration::from_millis(1);

pub(super) struct Driver {
    worker: Worker,
    memory: SharedMemory,
    line: Line,
    /// Calls begun so far.
    begun: u64,
    current: Option<Current>,
    /// Outcomes not yet picked up: at most one for each interrupted call.
    finished: Vec<(u64, Outcome)>,
    has_service: bool,
    spinner: Spinner,
    /// With `--trace`.
    marks: Option<Marks>,
}

struct Current {
    deadline: Option<Deadline>,
    is_barrier: bool,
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
        let worker = Worker::new(welcome.worker, &welcome.job, welcome.outlives_workers);
        let marks = line.wants_marks().then(Marks::default);
        if marks.is_some() {
            line.mark(State::Computing);
        }
        Self {
            worker,
            memory,
            line,
            begun: 0,
            current: None,
            finished: Vec::new(),
            has_service: false,
            spinner: Spinner::default(),
            marks,
        }
    }

    pub fn worker(&self) -> &Worker {
        &self.worker
    }

    pub fn memory(&mut self) -> &mut SharedMemory {
        &mut self.memory
    }

    pub fn line(&self) -> &Line {
        &self.line
    }

    pub fn is_in_call(&self) -> bool {
        self.current.is_some()
    }

    /// True once: when the worker first has pages that its node may ask for at any time.
    pub fn take_need_of_service(&mut self) -> bool {
        let is_needed = !self.has_service && self.worker.has_exclusive_pages();
        self.has_service |= is_needed;
        is_needed
    }

    /// Takes a call as far as it can go without sleeping.
    pub fn advance(&mut self, turn: &mut Turn) -> Progress {
        // The ticket comes last, so that the node makes no system call for a worker that is awake.
        let mut ticket = None;
        loop {
            let flushed = self.exchange();
            match *turn {
                Turn::Waiting(..) if self.current.is_none() => {
                    self.begin(turn);
                    continue;
                }
                // A call is not over while the node lacks part of it: nobody would send the rest.
                Turn::Begun(number) if flushed => {
                    if let Some(index) = self.finished.iter().position(|&(done, _)| done == number) {
                        return Progress::Done(self.finished.swap_remove(index).1);
                    }
                }
                _ => {}
            }
            match ticket {
                None if self.spin() => {}
                None => ticket = Some(self.line.news().ticket()),
                Some(ticket) => {
                    return Progress::Sleep(ticket, self.current.as_ref().and_then(|c| c.deadline));
                }
            }
        }
    }

    /// Waits for the node without sleeping, if there is a core to spare or the answer is about to come.
    fn spin(&mut self) -> bool {
        let has_news = || self.line.has_news();
        match self.line.manner() {
            Manner::Spin if self.current.as_ref().is_some_and(|call| call.is_barrier) => {
                self.spinner.spin(BARRIER_SPIN, has_news)
            }
            Manner::Spin => self.spinner.spin(SPIN, has_news),
            Manner::Yield => self.spinner.take_turns(TURNS, has_news),
            Manner::Sleep => self.worker.is_next() && self.spinner.spin(SPIN, has_news),
        }
    }

    fn begin(&mut self, turn: &mut Turn) {
        self.begun += 1;
        let Turn::Waiting(call, deadline) = std::mem::replace(turn, Turn::Begun(self.begun)) else {
            unreachable!("a call begins once");
        };
        if let Some(marks) = &mut self.marks {
            self.line.mark(marks.begin(&call));
        }
        self.line.show(Hints { has_deadline: deadline.is_some(), site: site::take() });
        self.current =
            Some(Current { deadline, is_barrier: matches!(call, Call::Ask(Question::Barrier(_))) });
        self.worker.begin(call, &mut self.memory);
    }

    /// Handles all that has come, and sends all that is due. False if some must wait for room on the line.
    pub fn exchange(&mut self) -> bool {
        self.try_exchange().unwrap_or_else(|error| {
            // A crash and not an exit, whose status would become the job's.
            warn(format_args!("{error}"));
            std::process::abort()
        })
    }

    fn try_exchange(&mut self) -> Result<bool, Garbled> {
        self.collect()?;
        while let Some(reply) = self.line.receive()? {
            self.worker.handle_reply(reply, &mut self.memory);
            self.collect()?;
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
            self.line.flush()?;
        }
        if let Some(outcome) = self.worker.poll_outcome() {
            if let Some(marks) = &mut self.marks {
                self.line.mark(marks.end(&outcome));
            }
            self.current = None;
            self.finished.push((self.begun, outcome));
        }
        Ok(())
    }
}
