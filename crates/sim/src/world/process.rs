//! The runtime's part: drives a worker's page logic with a program's loads, stores and calls.

use super::handler::Handler;
use super::memory::Pages;
use super::pause::{Pause, Phase};
use super::{Event, World};
use crate::program::{Patience, Posting, Step, Task, Thread, replay};
use crate::trace;
use lockclock_memory::{Address, Page};
use lockclock_protocol::call::{Access, Answer, Call, Memory, Outcome, Refusal};
use lockclock_protocol::job::Exit;
use lockclock_protocol::request::{Reply, Request};
use lockclock_protocol::restart::{barrier_of, doubles_of, note_pass};
use lockclock_protocol::types::binding::Span;
use lockclock_protocol::worker::{Window, Worker};
use lockclock_protocol::{NodeId, Slot, WorkerId};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

/// Faults for one access, beyond which it will never succeed.
const MOST_FAULTS: u32 = 50;
/// After so many, an access that does not fit its window asks for the whole page.
const WINDOW_TRIES: u32 = 4;
/// How often a waiter looks whether those it waits for are still alive.
const VIGIL: Duration = Duration::from_millis(50);

/// How long a worker waits on a seat before it goes to the registry.
const SEAT_PATIENCE: Duration = Duration::from_millis(200);

/// A worker's process.
pub struct Process {
    pub slot: Slot,
    pub node: NodeId,
    pub paused_until: Duration,
    pub pause: Pause,
    pub handler: Handler,
    pub worker: Worker,
    pub memory: Pages,
    pub thread: Thread,
    task: Option<Task>,
    /// Whether it exits when its task is done.
    pub(super) is_main: bool,
    pub state: State,
    pub calls: u64,
    /// The last call in which it waited on a seat, and in which it asked its node for a barrier.
    sat_in: u64,
    arrived_in: u64,
    pub to_node: VecDeque<Result<Request, Exit>>,
    /// How many of the last of those the node has not been told of.
    uncalled: usize,
    pub to_worker: VecDeque<Reply>,
}

#[derive(Debug)]
pub enum State {
    /// Its program is ready, computing, or done.
    Running,
    /// It has a call to begin once the world allows more.
    Parked(Step),
    Calling(Call, Patience),
    /// It is taking one of its locks again, after a restart.
    Relocking,
    /// An access faulted, for the n-th time.
    Faulting(Step, u32),
    /// That was at a watched page, and it has named its bytes.
    Watching(Step, u32),
    /// It is a store over bytes that are held back, and needs their page.
    Borrowing(Step, u32),
    /// That store or a later access has been made to this page, and unlocked writes go to the node.
    Overwriting(Page),
    /// It has ended, perhaps while it waited for these pages.
    Gone(Vec<Page>),
}

impl Process {
    pub fn stop(&mut self) {
        self.state = State::Gone(self.wanted_pages());
    }

    pub fn wanted_pages(&self) -> Vec<Page> {
        match &self.state {
            State::Faulting(Step::Load(at, _) | Step::Store(at, _), _) => vec![at.page()],
            State::Borrowing(Step::Store(at, _), _) => vec![at.page()],
            State::Overwriting(page) => vec![*page],
            State::Gone(pages) => pages.clone(),
            _ => Vec::new(),
        }
    }
}

impl fmt::Display for Process {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "on {:?}, holding {:?}: ", self.slot, self.thread.held())?;
        match &self.state {
            State::Faulting(..) => write!(f, "waiting for {:?}", self.wanted_pages()),
            state => write!(f, "{state:?}"),
        }
    }
}

/// What comes out of a ring has been encoded and decoded.
fn through_ring<T: Serialize + DeserializeOwned>(message: &T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(message).expect("it encodes")).expect("it decodes")
}

impl World {
    pub(super) fn process(&mut self, id: WorkerId) -> &mut Process {
        self.processes.get_mut(&id).expect("the worker was started")
    }

    /// The workers whose processes are running.
    pub fn workers(&self) -> impl Iterator<Item = WorkerId> {
        self.processes
            .iter()
            .filter(|(_, process)| !matches!(process.state, State::Gone(_)))
            .map(|(&id, _)| id)
    }

    /// Some worker that is waiting on a seat.
    pub fn seated_worker(&self) -> Option<WorkerId> {
        self.workers().find(|id| self.processes[id].worker.arrival().is_some())
    }

    /// Whether a worker has been started and has no task, or has finished it.
    pub fn is_idle(&self, id: WorkerId) -> bool {
        self.processes.get(&id).is_some_and(|process| process.task.is_none())
    }

    /// A worker's page logic.
    pub fn worker(&self, id: WorkerId) -> &Worker {
        &self.processes[&id].worker
    }

    /// How often a worker has read a page of its node's image, or one of its copies.
    pub fn looks_of(&self, id: WorkerId) -> u64 {
        self.processes[&id].memory.looks()
    }

    /// Whether a worker has a copy of a page, however old.
    pub fn has_page(&self, id: WorkerId, page: Page) -> bool {
        self.processes[&id].memory.has(page)
    }

    /// Whether a worker has been woken ahead of its turn at a lock.
    pub fn is_next(&self, id: WorkerId) -> bool {
        self.processes[&id].worker.is_next()
    }

    /// A signal handler stores a byte while its worker is in a call, to a page that is open.
    pub fn store_in_handler(&mut self, id: WorkerId, at: Address, value: u8) {
        assert!(self.oracle.borrow_mut().store(id, at, value), "the store would race");
        let memory = &mut self.process(id).memory;
        let mut page = memory.reach(at.page(), Access::Write).expect("the page is open");
        page[at.offset()] = value;
        memory.put_back(at.page(), &page);
    }

    /// A worker stores to a page that is open, though that may race. The oracle is not told, so nobody may load these bytes.
    pub fn store_racing(&mut self, id: WorkerId, at: Address, bytes: &[u8]) {
        self.has_raced = true;
        let memory = &mut self.process(id).memory;
        let mut page = memory.reach(at.page(), Access::Write).expect("the page is open");
        page[at.offset()..][..bytes.len()].copy_from_slice(bytes);
        memory.put_back(at.page(), &page);
    }

    /// A worker tells its node what some memory is.
    pub fn label(&mut self, id: WorkerId, label: lockclock_protocol::race::Label) {
        self.send(id, Ok(through_ring(&Request::Label(label))));
    }

    /// Gives an idle worker something to do.
    pub fn assign(&mut self, id: WorkerId, task: impl FnOnce(Thread) -> Task) {
        assert!(self.is_idle(id), "{id:?} is busy");
        let process = self.process(id);
        process.task = Some(task(process.thread.clone()));
        self.agenda.after(Duration::ZERO, Event::Resume(id));
    }

    /// Lets programs begin this many more calls in all. After that they compute, wherever they are.
    pub fn allow(&mut self, calls: u64) {
        self.allowance = calls;
        for id in std::mem::take(&mut self.parked) {
            self.agenda.after(self.dice.up_to(self.setup.weather.ring), Event::Resume(id));
        }
    }

    /// The calls that are left of those allowed.
    pub fn allowance(&self) -> u64 {
        self.allowance
    }

    pub(super) fn new_program(&self, id: WorkerId) -> (Thread, Option<Task>) {
        let thread = Thread::new(id, self.oracle.clone(), self.setup.mortal);
        (thread.clone(), (self.main)(thread))
    }

    pub(super) fn spawn(&mut self, id: WorkerId, slot: Slot) {
        let (thread, task) = self.program_of(id);
        let process = Process {
            slot,
            node: self
                .host(slot)
                .node
                .as_ref()
                .and_then(|node| node.status().id)
                .expect("only members start workers"),
            paused_until: Duration::ZERO,
            pause: self.pause_of(id),
            handler: Handler::None,
            worker: Worker::new(id, self.job()),
            memory: Pages::new(
                self.host(slot).image.clone(),
                self.setup.room,
                self.setup.unshareable.clone(),
            ),
            is_main: task.is_some(),
            thread,
            task,
            state: State::Running,
            calls: 0,
            sat_in: 0,
            arrived_in: 0,
            to_node: VecDeque::new(),
            uncalled: 0,
            to_worker: VecDeque::new(),
        };
        self.oracle.borrow_mut().start(id, process.node);
        if process.is_main {
            self.agenda.after(self.setup.weather.ring_delay(&mut self.dice), Event::Resume(id));
        }
        self.processes.insert(id, process);
    }

    /// Ends a process. Its node hears of it after the requests that are in the ring.
    pub(super) fn exit(&mut self, id: WorkerId, exit: Exit) {
        self.process(id).stop();
        self.send(id, Err(exit));
    }

    /// Stops a process whose node is gone.
    pub(super) fn orphan(&mut self, id: WorkerId) {
        self.process(id).stop();
        self.process(id).to_node.clear();
    }

    /// A process that is killed may not have got as far as writing its last requests.
    pub(super) fn tear_ring(&mut self, id: WorkerId) {
        let unread = self.process(id).to_node.len();
        let written = self.dice.index(unread + 1);
        self.process(id).to_node.truncate(written);
    }

    fn send(&mut self, id: WorkerId, message: Result<Request, Exit>) {
        let is_posted = message.as_ref().is_ok_and(Request::is_posted);
        self.process(id).to_node.push_back(message);
        self.process(id).uncalled += 1;
        if !is_posted {
            self.collect(id);
        }
    }

    /// The node is to read all that is on a worker's line.
    pub fn collect(&mut self, id: WorkerId) {
        for _ in 0..std::mem::take(&mut self.process(id).uncalled) {
            self.agenda.after(self.setup.weather.ring_delay(&mut self.dice), Event::ToNode(id));
        }
    }

    pub(super) fn ring_to_node(&mut self, id: WorkerId) {
        let process = self.process(id);
        let (slot, Some(mut message)) = (process.slot, process.to_node.pop_front()) else { return };
        while let (Ok(request), Some(Ok(next))) = (&mut message, process.to_node.front())
            && request.join(next)
        {
            process.to_node.pop_front();
        }
        if self.setup.shortages > 0 && self.dice.chance(self.setup.shortages) {
            let pages = self.dice.pick(&[0, 1, 1000]);
            self.run_short(slot, pages);
        }
        self.call_warden_if(message.is_err(), slot);
        self.input(slot, |node, now| {
            tracing::debug!("from worker {}: {message:?}", id.0);
            match message {
                Ok(request) => node.handle_request(id, request, now),
                Err(exit) => node.handle_exit(id, exit, now),
            }
        });
    }

    pub(super) fn reply(&mut self, id: WorkerId, reply: &Reply) {
        self.process(id).to_worker.push_back(through_ring(reply));
        self.agenda.after(self.setup.weather.ring_delay(&mut self.dice), Event::ToWorker(id));
    }

    pub(super) fn ring_to_worker(&mut self, id: WorkerId) {
        let process = self.process(id);
        let reply = process.to_worker.pop_front().expect("each reply has its event");
        if !matches!(process.state, State::Gone(_)) {
            trace::set_actor(trace::Actor::Worker(id));
            tracing::debug!("from its node: {reply:?}");
            process.worker.handle_reply(reply, &mut process.memory);
            self.follow_up(id);
        }
    }

    pub(super) fn deadline(&mut self, id: WorkerId, call: u64) {
        let process = &self.processes[&id];
        let patience = match &process.state {
            _ if process.calls != call => return,
            State::Calling(..) if matches!(process.handler, Handler::Running(..)) => {
                return self.agenda.after(VIGIL, Event::Deadline(id, call));
            }
            State::Calling(_, patience) => patience,
            State::Watching(..) | State::Borrowing(..) => &Patience::Endless,
            _ => return,
        };
        if matches!(patience, Patience::WhileAlive(others) if !others.iter().any(|&other| self.oracle().may_be_dead(other)))
        {
            return self.agenda.after(VIGIL, Event::Deadline(id, call));
        }
        trace::set_actor(trace::Actor::Worker(id));
        tracing::info!("the deadline passes");
        self.process(id).worker.handle_deadline();
        self.follow_up(id);
    }

    fn sleep_on_seat(&mut self, id: WorkerId) {
        let process = self.process(id);
        let (slot, call) = (process.slot, process.calls);
        if let Some(arrival) = process.worker.arrival() {
            arrival.prepare_sleep(process.memory.image()).expect("it has just looked at its seat");
            if std::mem::replace(&mut process.sat_in, call) != call {
                self.agenda.after(SEAT_PATIENCE, Event::Impatience(id, call));
            }
        }
        self.wake_seats(slot);
    }

    /// Wakes the workers of a node that sleep on words which have been woken.
    pub(super) fn wake_seats(&mut self, slot: Slot) {
        for word in self.host(slot).image.take_woken() {
            let sleeps = |process: &Process| {
                process.slot == slot && process.worker.arrival().is_some_and(|it| it.seat.word() == word)
            };
            for (&id, _) in self.processes.iter().filter(|(_, process)| sleeps(process)) {
                self.agenda.after(self.setup.weather.ring_delay(&mut self.dice), Event::SeatWoken(id));
            }
        }
    }

    pub(super) fn look_at_seat(&mut self, id: WorkerId) {
        if matches!(self.processes[&id].state, State::Calling(..)) {
            trace::set_actor(trace::Actor::Worker(id));
            self.follow_up(id);
        }
    }

    pub(super) fn lose_patience(&mut self, id: WorkerId, call: u64) {
        let process = self.process(id);
        if process.calls == call && matches!(process.state, State::Calling(..)) {
            process.worker.handle_impatience(&mut process.memory);
            self.look_at_seat(id);
        }
    }

    /// Passes on what the page logic has to say: requests to the node, and an outcome to the program.
    pub(super) fn follow_up(&mut self, id: WorkerId) {
        self.go_on_adjourning(id);
        while let Process { worker, memory, .. } = self.process(id)
            && let Some(request) = worker.poll_request(memory)
        {
            if let Request::Arrive { .. } = request {
                self.process(id).arrived_in = self.process(id).calls;
            }
            self.send(id, Ok(through_ring(&request)));
        }
        self.sleep_on_seat(id);
        if self.is_in_handler(id) {
            return;
        }
        if let Some(outcome) = self.process(id).worker.poll_outcome() {
            self.process(id).handler = Handler::None;
            // A wait for held-back bytes is only interrupted by its deadline, and may be part of a hang.
            if outcome.is_ok()
                || !matches!(self.process(id).state, State::Watching(..) | State::Borrowing(..))
            {
                self.last_outcome = self.now();
            }
            self.finish(id, outcome);
        }
        self.take_chance_to_pause(id);
    }

    fn finish(&mut self, id: WorkerId, outcome: Outcome) {
        match std::mem::replace(&mut self.process(id).state, State::Running) {
            State::Faulting(access, faults) if outcome == Ok(Answer::Watched) => {
                self.watch(id, access, faults)
            }
            State::Faulting(..) if matches!(outcome, Ok(Answer::Withheld(_))) => {
                self.process(id).thread.mailbox.outcome.set(Some(outcome));
                self.agenda.after(Duration::ZERO, Event::Resume(id));
            }
            State::Faulting(access, faults) if outcome == Ok(Answer::Windowed) => {
                self.access_window(id, access, faults)
            }
            State::Faulting(access, faults) if outcome == Ok(Answer::Sealed) => {
                self.fault_with_operand(id, access, faults)
            }
            State::Watching(access, faults) | State::Borrowing(access, faults) if outcome.is_err() => {
                self.give_up_race(id, access, faults)
            }
            State::Borrowing(access, faults) => self.overwrite(id, access, faults),
            State::Overwriting(_) => {
                assert!(outcome.is_ok(), "a watched access of {id:?} ended with {outcome:?}");
                self.agenda.after(Duration::ZERO, Event::Resume(id));
            }
            State::Faulting(access, faults) | State::Watching(access, faults) => {
                assert!(outcome.is_ok(), "a fault of {id:?} ended with {outcome:?}");
                self.access(id, access, faults);
            }
            State::Relocking => {
                assert!(outcome.is_ok(), "{id:?} was refused a lock that it had held: {outcome:?}");
                self.agenda.after(Duration::ZERO, Event::Resume(id));
            }
            State::Calling(call, _) => {
                if let Some(barrier) = barrier_of(&call).filter(|_| outcome != Err(Refusal::TimedOut)) {
                    if self.process(id).worker.counts_pass() {
                        note_pass(&mut self.process(id).pause.passes, barrier);
                    }
                    if self.process(id).worker.has_heard_of_double() {
                        note_pass(&mut self.process(id).pause.passes, doubles_of(barrier));
                    }
                }
                self.print(id);
                tracing::info!("{call:?} returns {outcome:?}");
                let is_local = self.process(id).arrived_in != self.process(id).calls;
                self.tally.meetings += u64::from(is_local && outcome == Ok(Answer::Passed { serial: true }));
                self.oracle.borrow_mut().end(id, outcome);
                self.process(id).thread.mailbox.outcome.set(Some(outcome));
                self.agenda.after(Duration::ZERO, Event::Resume(id));
            }
            state => panic!("{id:?} got {outcome:?} while {state:?}"),
        }
    }

    /// Runs a program up to its next step, and begins that.
    pub(super) fn resume(&mut self, id: WorkerId) {
        trace::set_actor(trace::Actor::Worker(id));
        if self.process(id).pause.phase == Phase::Reviving {
            return self.redo(id);
        }
        let process = self.processes.get_mut(&id).expect("the worker was started");
        let step = match std::mem::replace(&mut process.state, State::Running) {
            State::Parked(step) => step,
            gone @ State::Gone(_) => return process.state = gone,
            State::Running => {
                let Some(task) = &mut process.task else { return };
                process.thread.mailbox.time.set(process.worker.time());
                let mailbox = &process.thread.mailbox;
                let mail = self.ward.as_mut().map(|ward| ward.note_turn(id, mailbox.copy()));
                let Some(step) = mailbox.poll(task, mail) else {
                    process.task = None;
                    return if process.is_main {
                        self.exit(id, Exit::Status(0))
                    };
                };
                step
            }
            state => unreachable!("{id:?} was resumed while {state:?}"),
        };
        match step {
            Step::Compute(time) => self.agenda.after(time, Event::Resume(id)),
            Step::Posting(step) => {
                let Process { worker, memory, .. } = self.process(id);
                match step {
                    Posting::Withhold(page) => worker.withhold(page, memory),
                    Posting::WithholdNothing => worker.withhold_nothing(memory),
                    Posting::Show(page, runs) => {
                        worker.show_withheld(page, |bytes| replay(&runs, bytes), memory)
                    }
                    Posting::Amend(it) => {
                        worker.amend_shown(it.address.page(), |bytes| it.apply_to(bytes), memory)
                    }
                }
                self.agenda.after(Duration::ZERO, Event::Resume(id));
            }
            Step::Call(..) if self.allowance == 0 => {
                self.process(id).state = State::Parked(step);
                self.parked.push(id);
            }
            Step::Call(call, patience) => self.call(id, call, patience),
            Step::Load(..) | Step::Store(..) => self.access(id, step, 0),
        }
    }

    fn call(&mut self, id: WorkerId, call: Call, patience: Patience) {
        tracing::info!("{call:?}");
        self.allowance -= 1;
        self.oracle.borrow_mut().begin(id, &call);
        self.note_leaving(id, &call);
        self.process(id).calls += 1;
        self.set_deadline(id, &patience);
        self.may_signal(id);
        self.begin(id, call.clone(), State::Calling(call, patience));
    }

    pub(super) fn set_deadline(&mut self, id: WorkerId, patience: &Patience) {
        let deadline = Event::Deadline(id, self.process(id).calls);
        match *patience {
            Patience::Endless => {}
            Patience::For(time) => self.agenda.after(time, deadline),
            Patience::WhileAlive(_) => self.agenda.after(VIGIL, deadline),
        }
    }

    pub(super) fn begin(&mut self, id: WorkerId, call: Call, state: State) {
        let process = self.process(id);
        process.state = state;
        process.worker.begin(call, &mut process.memory);
        self.follow_up(id);
    }

    pub(super) fn access(&mut self, id: WorkerId, step: Step, faults: u32) {
        let (Range { start: at, .. }, needed) = bytes_of(&step);
        let mut page = match self.process(id).memory.reach(at.page(), needed) {
            Ok(page) => page,
            Err(access) => return self.fault(id, step, access, true, faults),
        };
        self.use_bytes(id, &step, &mut page[at.offset()..]);
        let process = self.process(id);
        if needed == Access::Write {
            process.memory.put_back(at.page(), &page);
        }
        process.worker.begin(Call::Watched, &mut process.memory);
        // A worker that has overwritten held-back bytes now takes all its unlocked writes to the image, and may lack their pages.
        let Some(outcome) = process.worker.poll_outcome() else {
            process.state = State::Overwriting(at.page());
            return self.follow_up(id);
        };
        outcome.expect("it is never refused");
        self.agenda.after(Duration::ZERO, Event::Resume(id));
    }

    fn fault(&mut self, id: WorkerId, step: Step, access: Access, takes_window: bool, faults: u32) {
        assert!(faults < MOST_FAULTS, "{id:?} faults for ever on {step:?}");
        let touch = Call::Touch { address: bytes_of(&step).0.start, access, takes_window, operand: None };
        self.begin(id, touch, State::Faulting(step, faults + 1));
    }

    fn fault_with_operand(&mut self, id: WorkerId, step: Step, faults: u32) {
        assert!(faults < MOST_FAULTS, "{id:?} faults for ever on {step:?}");
        let (Range { start: address, end }, access) = bytes_of(&step);
        let operand = Some(Span::beginning(address, end.0 - address.0));
        let touch = Call::Touch { address, access, takes_window: true, operand };
        self.begin(id, touch, State::Faulting(step, faults + 1));
    }

    /// Makes an access in a window, or asks for the whole page if it does not fit there.
    fn access_window(&mut self, id: WorkerId, step: Step, faults: u32) {
        let (range, needed) = bytes_of(&step);
        let has = |it: &Window| it.addresses().start <= range.start && range.end <= it.addresses().end;
        let Some(index) = self.process(id).worker.windows().0.iter().position(has) else {
            let is_in_cells = |it: &Window| it.is_of_cells && it.addresses().contains(&range.start);
            if faults < WINDOW_TRIES && self.process(id).worker.windows().0.iter().any(is_in_cells) {
                return self.fault_with_operand(id, step, faults);
            }
            return self.fault(id, step, needed, false, faults);
        };
        let window = &mut self.process(id).worker.windows().0[index];
        let (offset, mut bytes) =
            ((range.start.0 - window.addresses().start.0) as usize, window.bytes().to_vec());
        self.use_bytes(id, &step, &mut bytes[offset..]);
        let Process { worker, memory, .. } = self.process(id);
        worker.windows().0[index].bytes().copy_from_slice(&bytes);
        worker.bind_windows(memory);
        self.agenda.after(Duration::ZERO, Event::Resume(id));
    }

    /// Makes an access, whose bytes begin these.
    fn use_bytes(&mut self, id: WorkerId, step: &Step, bytes: &mut [u8]) {
        let (Range { start: at, .. }, needed) = bytes_of(step);
        let (process, mut oracle) = (&self.processes[&id], self.oracle.borrow_mut());
        oracle.touch(id, at.page(), needed);
        match *step {
            // The oracle has seen this store before.
            Step::Store(_, ref values) if process.pause.phase == Phase::Reviving => {
                bytes[..values.len()].copy_from_slice(values);
            }
            Step::Load(_, length) => {
                tracing::info!("loads {}", trace::Bytes(at, &bytes[..length]));
                oracle.load(id, at, &bytes[..length]);
                process.thread.mailbox.loaded.set(bytes[..length].to_vec());
            }
            Step::Store(_, ref values) => {
                let targets = bytes.iter_mut().zip((at.0..).map(Address)).zip(values.iter().copied());
                targets
                    .filter(|&((_, at), value)| oracle.store(id, at, value))
                    .for_each(|((byte, _), value)| *byte = value);
                tracing::info!("stores {}", trace::Bytes(at, &bytes[..values.len()]));
            }
            _ => {}
        }
    }
}

pub(super) fn bytes_of(step: &Step) -> (Range<Address>, Access) {
    match *step {
        Step::Load(at, length) => (at..Address(at.0 + length as u64), Access::Read),
        Step::Store(at, ref values) => (at..Address(at.0 + values.len() as u64), Access::Write),
        _ => unreachable!("{step:?} is no access"),
    }
}
