//! The event loop: one turn takes all the input that is ready, and only then sends, so that messages batch.

mod monitoring;

use crate::clock::now;
use crate::control::{Notice, Order};
use crate::disk::Disk;
use crate::keepalive::Keepalive;
use crate::launcher::Launcher;
use crate::net::Network;
use crate::out_of_band::{Farewell, OutOfBand};
use crate::plan::Plan;
use crate::profile::{Profiler, Update};
use crate::scripts::Scripts;
use crate::seal::{Lane, random};
use crate::sendings::{self, Sendings};
use crate::shortage::Gauge;
use crate::source::Source;
use crate::trace::Recorder;
use crate::workers::{Stop, Workers};
use lockclock_protocol::call::{Answer, Refusal};
use lockclock_protocol::job::{Exit, Mode, Shortage, Welcome};
use lockclock_protocol::node::{Event, Node, linger};
use lockclock_protocol::request::{Done, Reply, Request};
use lockclock_protocol::restart::{Chore, Chores, Findings};
use lockclock_protocol::wire::Peer;
use lockclock_protocol::{Slot, Time, WorkerId};
use lockclock_sys::image::ImageFile;
use lockclock_sys::spin::Spinner;
use mio::{Events, Poll};
use std::collections::BTreeSet;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::path::PathBuf;
use std::time::Duration;
use tracing::{info, trace, warn};

/// Events taken from the kernel in one turn.
const MAX_EVENTS: usize = 256;
/// How long a node with a core to itself looks for more input before it sleeps.
const SPIN: Duration = Duration::from_micros(100);
/// The same while its workers step from barrier to barrier: a short step would otherwise end with three wake-ups.
/// The same again if its workers and threads all have cores too, since a section would begin with as many.
const LONG_SPIN: Duration = Duration::from_millis(1);
/// How often a busy node asks the kernel for its rarer inputs, such as bulk and exits.
const POLL_GAP: Duration = Duration::from_micros(50);
/// Turns with an awaited lock that are served before the node's other workers and packets have theirs.
const EXPRESS_ROUNDS: usize = 16;
/// How long workers that have left may take over their exit, once the node itself is finished. A script that runs on after
/// its rank may take any time, if the job has ended well.
const EXIT_GRACE: Duration = Duration::from_secs(10);
/// The longest sleep while the node is winding down.
const ENDING_PACE: Duration = Duration::from_millis(20);
/// How a worker ends whose process could not be started, as in a shell.
const NOT_STARTED: Exit = Exit::Status(126);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Running,
    /// The job is over, and others may still need this node to learn that.
    Ended,
    /// The protocol has no more need of this node, since that time.
    Finished(Time),
    /// The node is out of the job.
    Left,
}

/// A running node.
pub struct Daemon<'a> {
    slot: Slot,
    plan: Plan,
    node: Node,
    network: Network,
    workers: Workers,
    disk: Option<Disk>,
    launcher: &'a Launcher,
    farewell: Farewell,
    scripts: Scripts,
    sendings: Sendings,
    /// With `--profile`, until the job ends.
    profiler: Option<Profiler>,
    /// What goes with this node's last word.
    last_update: Option<Box<Update>>,
    phase: Phase,
    /// Whether the program has ended the job itself.
    is_programs_end: bool,
    spinner: Spinner,
    gauge: Gauge,
    /// When a worker last passed a barrier.
    stepped: Time,
    /// When the kernel was last asked for events, while spinning.
    polled: Time,
    /// The workers whose interrupts some ranks' stand-ins have yet to serve. Each sends one at a time.
    interrupts: Vec<(Peer, Vec<(WorkerId, u32)>)>,
    /// Where the launcher can open the image.
    image_path: PathBuf,
    /// One that waits for this node to be a member.
    chore: Option<Chore>,
    chores: Chores,
    /// Nodes that have lost their launcher, and count as cut off.
    shunned: BTreeSet<Slot>,
    /// Nodes whose commands may be a turn behind this one's. It takes no part in forming the job while there are any.
    doubted: BTreeSet<Slot>,
}

impl<'a> Daemon<'a> {
    pub fn new(
        slot: Slot,
        plan: Plan,
        image: ImageFile,
        network: Network,
        workers: Workers,
        disk: Option<Disk>,
        launcher: &'a Launcher,
    ) -> Self {
        let image_path: PathBuf =
            format!("/proc/{}/fd/{}", std::process::id(), image.as_fd().as_raw_fd()).into();
        let boot = u64::from_le_bytes(random());
        let mut node =
            Node::new(slot, plan.job.clone(), Box::new(image), boot, network.packet_limit(), now())
                .with_races(plan.races);
        if plan.standing != crate::standing::Standing::Any {
            node.only_found();
        }
        if let Some(data) = &plan.data {
            node = node.with_disk(data.opening(), boot);
        }
        Self {
            slot,
            profiler: plan.profile.then(|| Profiler::new(slot, &plan, boot)),
            last_update: None,
            doubted: (0..plan.job.slots())
                .map(Slot)
                .filter(|&it| it != slot && plan.standing.is_ahead())
                .collect(),
            gauge: Gauge::of_node(&plan, &image_path),
            plan,
            node,
            network,
            workers,
            disk,
            launcher,
            farewell: Farewell::default(),
            scripts: Scripts::default(),
            sendings: Sendings::default(),
            phase: Phase::Running,
            is_programs_end: false,
            spinner: Spinner::default(),
            stepped: Time(0),
            polled: Time(0),
            interrupts: Vec::new(),
            image_path,
            chore: None,
            chores: Chores::default(),
            shunned: BTreeSet::new(),
        }
    }

    /// Serves until the job is over, or goes on without this node.
    pub fn run(&mut self, mut poll: Poll) -> io::Result<()> {
        let mut events = Events::with_capacity(MAX_EVENTS);
        let mut keepalive = Keepalive::start(self.node.heartbeat_interval(), self.launcher)?;
        if self.slot == Slot(0) {
            // Those that started earlier have their join requests ready, and would otherwise wait to repeat them.
            (1..self.plan.job.slots()).for_each(|other| self.network.greet(Slot(other), now()));
        }
        if self.workers.reserve().is_possible() {
            self.network.start_send_thread(self.workers.reserve().is_feigned())?;
        }
        let (mut turned, mut has_joined) = (now(), false);
        loop {
            keepalive.visit(&self.node, &self.network, turned);
            if self.node.view().is_some() {
                if !std::mem::replace(&mut has_joined, true) {
                    self.launcher.tell(Notice::Joined);
                }
                self.network.meet_another(turned);
                let findings = self.chore.take().and_then(|it| self.chores.begin(it, &mut self.node, now()));
                self.report_chore(findings);
            }
            self.share_signals();
            self.transmit();
            self.sample_if_due();
            if self.is_done() {
                self.finish();
                return Ok(());
            }
            self.wait(&mut poll, &mut events)?;
            self.workers.woke();
            for event in &events {
                match event.token().into() {
                    Source::Exit(worker) => self.bury(worker),
                    Source::Thread => self.attend_threads(),
                    _ => self.network.handle_event(event),
                }
            }
            self.receive_packets();
            self.receive_requests();
            self.answer_interrupts();
            turned = now();
            self.workers.adapt_to_load(self.network.send_thread(), turned);
            if self.workers.sweep_if_due(turned) {
                self.bury_orphans();
                self.report_scripts();
                self.workers.send_signals();
            }
            self.disk.iter_mut().for_each(|disk| disk.report(&mut self.node, turned));
            self.gauge.poll(turned).inspect(|&shortage| match shortage {
                Shortage::Fatal { .. } if self.plan.is_undersized => self.launcher.tell(Notice::Exhausted),
                _ => self.node.handle_shortage(shortage, turned),
            });
            if std::mem::take(&mut self.gauge.is_crowded) {
                self.launcher.tell(Notice::Crowded);
            }
            if self.node.poll_timeout().is_some_and(|due| due <= turned) {
                self.node.handle_timeout(turned);
            }
        }
    }

    /// Tells the senders whose interrupts have reached every thread here.
    fn answer_interrupts(&mut self) {
        let is_served = |(_, owed): &mut (_, Vec<_>)| !owed.iter().any(|&it| self.workers.is_owed(it));
        for (sender, _) in self.interrupts.extract_if(.., is_served) {
            self.node.handle_interrupted(sender, now());
        }
    }

    /// Whether the program has ended by itself, and no worker is left.
    pub fn has_ended_well(&self) -> bool {
        self.is_programs_end && self.workers.count() == 0
    }

    /// Returns when there is input, or something is due.
    fn wait(&mut self, poll: &mut Poll, events: &mut Events) -> io::Result<()> {
        if (self.workers.leave_room() || self.workers.reserve().is_on()) && self.spin(poll, events) {
            return Ok(());
        }
        self.network.watch()?;
        // After a stop, the wait is interrupted. What has arrived must be seen before any timeout.
        loop {
            match poll.poll(events, self.sleep()) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                outcome => return outcome,
            }
        }
    }

    /// Whether input has come while the node looked for it without sleeping.
    fn spin(&mut self, poll: &mut Poll, events: &mut Events) -> bool {
        if self.workers.fill_the_cores() || self.network.due().is_some() {
            return false;
        }
        let (is_stepping, has_plenty) = (now() < self.stepped + LONG_SPIN, self.workers.leave_plenty());
        let poll_gap = if self.workers.reserve().is_on() { POLL_GAP } else { Duration::ZERO };
        let has_input = || {
            let now = now();
            events.clear();
            if now >= self.polled + poll_gap {
                self.polled = now;
                if poll.poll(events, Some(Duration::ZERO)).is_err() {
                    return self.network.look();
                }
            }
            self.network.look() || !(events.is_empty() && self.workers.are_quiet())
        };
        if self.workers.reserve().is_on() {
            self.spinner.spin(LONG_SPIN, has_input)
        } else if self.workers.turns().expect_token(now()) {
            self.spinner.take_turns(LONG_SPIN, has_input)
        } else if self.workers.take_turns() {
            // No core is idle then, so a node that slept would be woken on the core of the node that woke it.
            self.spinner.take_turns(LONG_SPIN, has_input)
        } else if is_stepping && has_plenty {
            self.spinner.spin_apart(LONG_SPIN, has_input)
        } else {
            self.spinner.spin(if is_stepping || has_plenty { LONG_SPIN } else { SPIN }, has_input)
        }
    }

    fn is_done(&self) -> bool {
        match self.phase {
            Phase::Running | Phase::Ended => false,
            Phase::Finished(since) => {
                let is_overdue = || now() >= since + EXIT_GRACE && !self.awaits_script();
                self.farewell.is_over(now())
                    && (self.scripts.is_over(now()) || !self.is_programs_end)
                    && (self.workers.count() == 0 || is_overdue())
            }
            Phase::Left => true,
        }
    }

    fn awaits_script(&self) -> bool {
        self.is_programs_end && self.workers.scripts().any(|(_, is_done)| is_done)
    }

    /// Tells the launcher which scripts it is to miss if this node is lost, and whether the node stays for any.
    fn report_scripts(&mut self) {
        self.workers.scripts().for_each(|(worker, _)| self.launcher.tell(Notice::ScriptRunsOn(worker)));
        while let Some(worker) = self.scripts.poll_lost(linger(self.plan.job.failure_timeout), now()) {
            self.launcher.tell(Notice::ScriptFailed(worker, Exit::MachineLost));
        }
        if self.awaits_script() || self.is_programs_end && self.scripts.awaits_others() {
            self.launcher.tell(Notice::AwaitsScript);
        }
    }

    /// Where no one launcher hears of all scripts, the nodes tell each other. Wardens agree on the end by themselves.
    fn share_scripts(&mut self) {
        if self.plan.apart && self.is_programs_end && self.plan.checkpoint_copies == 0 {
            let others =
                self.node.status().nodes.iter().map(|it| it.slot).filter(|&it| it != self.slot).collect();
            self.scripts.begin(others, self.workers.scripts().next().is_some(), now());
            // Before the others can learn that this node knows of the end.
            self.tell_of_scripts(now());
        }
    }

    fn tell_of_scripts(&mut self, time: Time) {
        let own = || self.workers.scripts().map(|(worker, _)| worker).min();
        if let Some((word, others)) = self.scripts.poll_due(own, time) {
            others.into_iter().for_each(|other| self.send_out_of_band(other, &word));
        }
    }

    fn finish(&mut self) {
        for (worker, _) in self.workers.scripts().filter(|_| self.is_programs_end) {
            self.launcher.tell(Notice::ScriptFailed(worker, Exit::Signal(libc::SIGKILL)));
        }
        self.sample();
        self.launcher.tell(Notice::Snapshot(self.snapshot(None)));
        match (self.phase, self.workers.find_stopped()) {
            (Phase::Left, _) => {}
            (_, None) => self.launcher.tell(Notice::Finished),
            (_, Some(WorkerId(id))) => {
                self.complain(format!("worker {id} is stopped, so it has not flushed its streams"));
                self.launcher.tell(Notice::Left("gave up waiting for a stopped worker".into()));
            }
        }
    }

    /// How long the next poll may sleep.
    fn sleep(&mut self) -> Option<Duration> {
        let protocol = self.node.poll_timeout().map(|due| due - now());
        let ending = (self.phase != Phase::Running).then_some(ENDING_PACE);
        let sample = self.workers.recorder.as_ref().map(Recorder::sleep);
        let signal = self.workers.send_signals().then_some(lockclock_sys::user_signal::DELAY);
        let sending = (!self.sendings.is_idle()).then_some(sendings::REPEAT);
        let cores = self.workers.reserve().is_on().then_some(crate::reserve::SPAN);
        let turns = self.workers.turns().is_on().then_some(crate::turns::SPAN);
        let huddle = self.workers.are_huddled().then_some(crate::huddle::SPAN);
        let sleep = [protocol, self.network.due(), cores, turns, huddle, ending, sample, signal, sending]
            .into_iter()
            .flatten()
            .min();
        if sleep == Some(Duration::ZERO) || self.workers.may_sleep() { sleep } else { Some(Duration::ZERO) }
    }

    fn receive_packets(&mut self) {
        let mut out_of_band_packets = Vec::new();
        self.network.receive(|lane, from, bytes, now| match lane {
            _ if self.shunned.contains(&from) => {}
            Lane::Link if !self.doubted.is_empty() => {}
            Lane::Link => {
                self.workers.count_bytes(0, bytes.len());
                self.node.handle_packet(from, bytes, now);
            }
            Lane::OutOfBand => {
                out_of_band_packets.extend(postcard::from_bytes(bytes).map(|out_of_band| (from, out_of_band)))
            }
            Lane::Handshake | Lane::Preface => {}
        });
        for (from, out_of_band) in out_of_band_packets {
            self.handle_out_of_band(from, out_of_band);
        }
    }

    /// A posted release waits until the next request is read, in case the two can be joined.
    fn receive_requests(&mut self) {
        let mut posted: Option<(WorkerId, Request)> = None;
        while let Some((worker, request)) = self.workers.receive() {
            trace!("from worker {}: {request:?}", worker.0);
            let request = match request {
                Ok(request) => request,
                Err(garbled) => {
                    self.complain(format!("worker {} is stopped: {garbled}", worker.0));
                    continue;
                }
            };
            if posted.as_mut().is_some_and(|(from, last)| *from == worker && last.join(&request)) {
                continue;
            }
            self.pass_on(&mut posted);
            if request.is_posted() {
                posted = Some((worker, request));
            } else {
                self.node.handle_request(worker, request, self.workers.last_heard());
            }
        }
        self.pass_on(&mut posted);
    }

    fn pass_on(&mut self, posted: &mut Option<(WorkerId, Request)>) {
        if let Some((worker, request)) = posted.take() {
            self.node.handle_request(worker, request, self.workers.last_heard());
        }
    }

    fn transmit(&mut self) {
        self.post();
        for _ in 0..EXPRESS_ROUNDS {
            if !self.workers.make_way() {
                break;
            }
            self.receive_requests();
            self.post();
        }
        self.disk.iter_mut().for_each(|disk| disk.feed(&mut self.node, now()));
        self.workers.flush();
    }

    /// Sends all packets, and shows all replies to the workers that are awake.
    fn post(&mut self) {
        let mut time = now();
        while let Some(event) = self.node.poll_event(time).or_else(|| self.send_packets(time)) {
            self.handle_event(event, time);
            time = now();
        }
        if let Some(gatherer) = self.farewell.poll_due(time) {
            self.send_out_of_band(gatherer, &OutOfBand::Tell(self.snapshot(None), self.last_update.clone()));
        }
        self.tell_of_scripts(time);
        // Packets before wake-ups: they have further to go, and a worker that wakes may take this core.
        self.workers.post();
        if self.workers.reserve().is_on() { self.network.hand_over() } else { self.network.flush() }
    }

    /// Gives an event that has waited for the packets to leave.
    fn send_packets(&mut self, now: Time) -> Option<Event> {
        while let Some(transmit) = self.node.poll_transmit(now) {
            if !self.doubted.is_empty() {
                self.ask_doubted();
                continue;
            }
            self.workers.count_bytes(transmit.bytes.len(), 0);
            self.network.send(transmit.to, Lane::Link, transmit.bytes, now);
        }
        self.node.take_last_event()
    }

    fn bury_orphans(&mut self) {
        if self.workers.bury_orphans() {
            self.launcher.tell(Notice::OrphanFailed);
        }
    }

    fn report_chore(&mut self, findings: Option<Findings>) {
        if let Some(findings) = findings {
            // The warden must know of those before it completes a checkpoint.
            self.bury_orphans();
            self.launcher.tell(Notice::ChoreDone(Box::new(findings), self.image_path.clone()));
        }
    }

    fn handle_event(&mut self, event: Event, time: Time) {
        match event {
            Event::Reply { worker: WorkerId::CHECKPOINTER, reply } => {
                let findings = self.chores.handle_reply(reply, &mut self.node, now());
                self.report_chore(findings);
            }
            Event::Reply { worker, reply } => {
                trace!("to worker {}: {reply:?}", worker.0);
                match &reply {
                    // Many programs ignore a failed allocation, and then only crash.
                    Reply::Done(Done { outcome: Err(full @ Refusal::NoSpace), .. }) => {
                        self.complain(full.to_string())
                    }
                    Reply::Done(Done { outcome: Ok(Answer::Passed { .. }), .. }) => self.stepped = time,
                    _ => {}
                }
                self.workers.send(worker, &reply, time);
            }
            Event::Collect(worker) => self.workers.collect(worker),
            Event::Remind { worker, is_urgent } => self.workers.remind(worker, is_urgent),
            Event::Interrupt { worker, is_held } => self.workers.interrupt(worker, is_held),
            Event::Interrupted(sender) => {
                self.interrupts.push((sender, self.workers.owed_interrupts()));
                self.answer_interrupts();
            }
            Event::Start { worker, start, run } if self.phase == Phase::Running => {
                let job = self.node.job().clone();
                let repairs = self.plan.data.as_ref().is_some_and(|data| data.repair);
                if let Err(error) = self.workers.start(&Welcome { worker, job, start, run, repairs }) {
                    self.fail_to_start(worker, &error);
                }
            }
            Event::Start { .. } => {}
            Event::PageLost(page) => info!(address = page.start().0, "a page that is needed has been lost"),
            Event::Raced(address) => info!(address = address.0, "a data race has been found"),
            Event::Warning(text) => self.launcher.tell(Notice::Warning(text)),
            Event::Died(death) => self.launcher.tell(Notice::Died(death)),
            Event::NewView { lost, joined, .. } => {
                // The trace dates a change by the sample before it.
                self.sample();
                self.launcher.tell(Notice::Changed { lost, joined });
            }
            Event::Ended(_) if self.phase != Phase::Running => {}
            Event::Ended(ending) => {
                (self.phase, self.is_programs_end) = (Phase::Ended, ending.reason.is_none());
                self.end_profile();
                self.launcher.tell(Notice::Snapshot(self.snapshot(None)));
                self.report_scripts();
                self.launcher.tell(Notice::Ended(ending));
                self.share_scripts();
                self.workers.stop(match self.plan.job.mode {
                    Mode::Threads => Stop::AfterFlush,
                    Mode::Ranks(_) => Stop::AtOnce,
                });
                if self.plan.apart {
                    self.farewell.begin(self.slot, &self.node.status(), now());
                }
            }
            Event::Finished => self.phase = Phase::Finished(now()),
            Event::Expelled => self.leave("was dropped from the job, having been silent or cut off".into()),
            Event::GaveUp(why) => self.leave(format!("gave up: {why}")),
            Event::Refused(error) => self.leave(format!("gave up: {error}")),
        }
    }

    fn leave(&mut self, how: String) {
        warn!("this node {how}");
        self.phase = Phase::Left;
        self.workers.stop(Stop::AtOnce);
        self.launcher.tell(Notice::Left(how));
    }

    fn complain(&self, text: String) {
        self.launcher.tell(Notice::Trouble(text));
    }

    fn fail_to_start(&mut self, worker: WorkerId, error: &io::Error) {
        let remedy = match error.raw_os_error() {
            Some(libc::EMFILE) => "; raise `ulimit -n`, or use more nodes",
            Some(libc::EAGAIN) => "; raise `ulimit -u`, or use more machines",
            Some(libc::EPERM) => {
                "; a container must allow personality(), which turns address randomisation off (see `lockclock doctor`)"
            }
            _ => "",
        };
        self.complain(format!("cannot start the program: {error}{remedy}"));
        self.node.handle_exit(worker, NOT_STARTED, now());
    }

    fn bury(&mut self, worker: WorkerId) {
        let Some(remains) = self.workers.reap(worker) else { return };
        // A worker that dies because its whole machine is going must not be reported as dying by itself.
        if self.launcher.is_gone() {
            return;
        }
        info!(worker = worker.0, exit = ?remains.exit, died = remains.died, "a worker's process has ended");
        for request in remains.requests {
            self.node.handle_request(worker, request, now());
        }
        self.node.handle_exit(worker, remains.exit, now());
        if remains.has_script_failed {
            self.launcher.tell(Notice::ScriptFailed(worker, remains.exit));
            self.scripts.note_own_failure((worker, remains.exit));
        }
        self.launcher.tell(Notice::Exited { worker, exit: remains.exit, died: remains.died });
    }

    fn attend_threads(&mut self) {
        while let Some((worker, started)) = self.workers.poll_started() {
            match started {
                Ok(pid) => {
                    info!(worker = worker.0, pid, "a worker has started");
                    self.launcher.tell(Notice::Started { worker, pid });
                }
                Err(error) => self.fail_to_start(worker, &error),
            }
        }
        while let Ok(order) = self.launcher.orders.try_recv() {
            match order {
                Order::Survey { round, others } => self.survey(round, &others),
                Order::Stop(ending) => self.stop(ending),
                Order::Shun(slot) => _ = self.shunned.insert(slot),
                Order::GiveUp(ending) => self.stop_as(None, ending),
                Order::Claim(claim) => self.gauge.set_claim(claim),
                Order::Chore(chore) => self.chore = Some(chore),
                Order::Signal(signal) => self.workers.forward(signal),
                Order::Announce(claim) => self.sendings.handle_own(self.slot, claim, now()),
                Order::Bind(_) | Order::Go => {}
            }
        }
    }
}
