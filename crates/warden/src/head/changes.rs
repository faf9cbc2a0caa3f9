//! The head's part when machines leave and come: it passes `drain` on, and starts wardens for `add` and for machines that may be back.

use super::{Connection, Down, Head, start};
use lockclock_launch::cluster::{Cluster, Role};
use lockclock_launch::steering::{Answer, Asker, Request};
use lockclock_protocol::restart::Rest;
use serde_bytes::ByteBuf;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A machine that has been lost is tried again after the first of these times, and then twice as late each time, up to the second.
const RETRY_GAPS: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(120)];
/// A warden over ssh speaks every second. One that the job runs without, and that has been silent for so long, is gone.
const SILENCE: Duration = Duration::from_secs(3);

/// The ways to the wardens. Any thread may use them.
#[derive(Clone, Default)]
pub struct Wardens(Arc<Mutex<Lines>>);

#[derive(Default)]
struct Lines {
    senders: BTreeMap<u16, Sender<Down>>,
    /// For those that are started later.
    input: Vec<Down>,
}

impl Wardens {
    fn lock(&self) -> MutexGuard<'_, Lines> {
        self.0.lock().expect("a panic aborts")
    }

    /// False if it is gone.
    pub fn tell(&self, machine: u16, down: Down) -> bool {
        self.lock().senders.get(&machine).is_some_and(|it| it.send(down).is_ok())
    }

    pub fn tell_all(&self, down: &Down) {
        let mut lines = self.lock();
        lines.senders.retain(|_, it| it.send(down.clone()).is_ok());
        lines.input.extend(matches!(down, Down::Input(..) | Down::InputLost).then(|| down.clone()));
    }

    pub fn add(&self, machine: u16, sender: Sender<Down>) {
        let mut lines = self.lock();
        if lines.input.iter().all(|it| sender.send(it.clone()).is_ok()) {
            lines.senders.insert(machine, sender);
        }
    }
}

/// What the head keeps for this.
#[derive(Default)]
pub struct Changes {
    /// The machines whose connections have yet to close.
    pub connected: BTreeMap<u16, Connection>,
    heard: BTreeMap<u16, Instant>,
    /// The latest incarnation whose workers have run, and its machines.
    running: Option<(u32, Vec<u16>)>,
    /// For an heir that has yet to fetch the job's input: the machines that have it, and the one that has been asked.
    input_keepers: BTreeSet<u16>,
    input_giver: Option<u16>,
    /// Those whose wardens were started later, and have run no node yet. Alone they can do nothing.
    pub newcomers: BTreeSet<u16>,
    /// Those that are about to go, and the requests that wait for their places.
    pub leaving: BTreeSet<u16>,
    deferred: Vec<(Request, Asker)>,
    dismissed: BTreeSet<u16>,
    /// What the wardens know of that, for a later head.
    published: BTreeSet<u16>,
    /// For each that is lost: when it is tried next, and how long after the last try that is.
    retries: BTreeMap<u16, (Instant, Duration)>,
    /// Who waits for each machine, and the answer that is due once its warden has gone.
    askers: BTreeMap<u16, (Asker, Answer)>,
}

impl Changes {
    pub fn is_awaited(&self, machine: u16) -> bool {
        self.askers.contains_key(&machine)
    }

    /// Its warden runs nodes. If it was to leave, that has been taken back.
    pub fn note_member(&mut self, machine: u16) {
        self.newcomers.remove(&machine);
        self.leaving.remove(&machine);
    }

    pub fn note_heard(&mut self, machine: u16) {
        self.heard.insert(machine, Instant::now());
    }

    pub fn note_running(&mut self, incarnation: u32, members: Vec<u16>) {
        self.running = self.running.take().max(Some((incarnation, members)));
    }

    /// These machines ran the job under an earlier head.
    pub fn note_inherited(&mut self, machines: &BTreeSet<u16>) {
        self.input_keepers.clone_from(machines);
    }

    /// Whether a machine that has lost its power or its link keeps its place only because ssh has yet to give it up.
    fn is_dead(&self, machine: u16) -> bool {
        self.connected.contains_key(&machine)
            && self.running.as_ref().is_some_and(|(_, members)| !members.contains(&machine))
            && self.heard.get(&machine).is_some_and(|it| it.elapsed() > SILENCE)
    }

    pub fn note_dismissed(&mut self, machine: u16) {
        self.dismissed.insert(machine);
    }

    /// A machine that has been drained may be added again as soon as the user has been told. So its ports must be free by then.
    pub fn handle_answer(&mut self, machine: u16, answer: Answer, has_left: bool) {
        if answer.is_err() && has_left {
            self.dismissed.remove(&machine);
        }
        match self.askers.remove(&machine) {
            Some((asker, _)) if has_left && answer.is_ok() => {
                _ = self.askers.insert(machine, (asker, answer))
            }
            found => found.into_iter().for_each(|(asker, _)| asker.answer(answer.clone())),
        }
    }

    pub fn note_closed(&mut self, machine: u16) {
        self.connected.remove(&machine);
        self.heard.remove(&machine);
        self.input_keepers.remove(&machine);
        self.input_giver.take_if(|it| *it == machine);
        self.leaving.remove(&machine);
        self.askers.remove(&machine).into_iter().for_each(|(asker, answer)| asker.answer(answer));
        let gap = self.retries.get(&machine).map_or(RETRY_GAPS[0], |it| RETRY_GAPS[1].min(it.1 * 2));
        self.retries.insert(machine, (Instant::now() + gap, gap));
    }
}

impl Head<'_> {
    pub(super) fn handle_request(&mut self, request: Request, asker: Asker) {
        self.free_place_for(&request);
        let Changes { leaving, connected, .. } = &self.changes;
        let must_wait = |host| match self.setting.machine_named(host) {
            Ok(machine) => leaving.contains(&machine),
            Err(_) => !leaving.is_empty() && connected.len() == usize::from(self.setting.job.machines),
        };
        let is_being_freed = |host| self.setting.machine_named(host).is_ok_and(|it| self.changes.is_dead(it));
        let is_deferred = match &request {
            Request::Add(host) => must_wait(host),
            Request::Drain(host) => self.setting.cluster.role == Role::Head && is_being_freed(host),
        };
        if is_deferred {
            return self.changes.deferred.push((request, asker));
        }
        let machine = match &request {
            _ if self.end.is_some() || self.is_adjourning => Err("the job is ending".into()),
            _ if !self.unheard.is_empty() => Err("the job is still starting".into()),
            Request::Drain(host) => self.setting.machine_named(host),
            Request::Add(host) => self.setting.machine_named(host).or_else(|_| self.make_room_for(host)),
        };
        let outcome = machine.and_then(|machine| match request {
            _ if self.changes.askers.contains_key(&machine) => {
                Err("it is being drained or added already".into())
            }
            Request::Drain(_) => {
                self.changes.note_dismissed(machine);
                self.leavers.insert(machine);
                let is_there =
                    self.changes.connected.contains_key(&machine) && self.wardens.tell(machine, Down::Leave);
                Ok(is_there.then(|| (machine, "it was lost meanwhile".to_owned())))
            }
            Request::Add(host) => {
                self.changes.dismissed.remove(&machine);
                self.leavers.remove(&machine);
                if !self.changes.connected.contains_key(&machine) {
                    self.start_again(machine, false).map_err(|error| format!("{error:#}"))?;
                }
                self.wardens.tell(machine, Down::Join);
                Ok(Some((machine, format!("lockclock could not be run on {host}; the job's errors say why"))))
            }
        });
        match outcome {
            Ok(Some((machine, failure))) => _ = self.changes.askers.insert(machine, (asker, Err(failure))),
            outcome => asker.answer(outcome.map(drop)),
        }
    }

    /// Hangs up on a dead machine that the request names, or whose place it needs.
    fn free_place_for(&mut self, request: &Request) {
        let (Request::Add(host) | Request::Drain(host)) = request;
        let (changes, machines) = (&mut self.changes, self.setting.job.machines);
        let needs_place = matches!(request, Request::Add(_))
            && changes.connected.len() == usize::from(machines)
            && changes.leaving.is_empty();
        let dead = match self.setting.machine_named(host) {
            Ok(machine) => Some(machine).filter(|&it| changes.is_dead(it)),
            Err(_) => (0..machines).find(|&it| needs_place && changes.is_dead(it)),
        };
        if let Some(machine) = dead.filter(|_| self.setting.cluster.role == Role::Head) {
            changes.connected[&machine].hang_up();
            changes.leaving.insert(machine);
        }
    }

    /// Has an heir ask for the job's input, once some machine needs it. If its giver is lost, the next is asked.
    pub(super) fn fetch_old_input(&mut self) {
        let changes = &mut self.changes;
        let is_needed = changes.connected.keys().any(|it| !changes.input_keepers.contains(it))
            || !changes.leaving.is_empty();
        if is_needed && changes.input_giver.is_none() {
            let mut keepers = changes.input_keepers.iter().copied().filter(|&it| !changes.is_dead(it));
            changes.input_giver = keepers.find(|&it| self.wardens.tell(it, Down::GiveInput));
        }
    }

    /// Takes a piece of it, for all wardens that run or will.
    pub(super) fn pass_old_input(&mut self, giver: u16, offset: usize, bytes: ByteBuf, rest: Rest) {
        if self.changes.input_giver == Some(giver) {
            let is_last = bytes.is_empty();
            self.wardens.tell_all(&Down::Input(offset, bytes, rest));
            if is_last {
                self.wardens.tell_all(&Down::InputLost);
                self.changes.input_keepers.clear();
            }
        }
    }

    pub(super) fn take_up_deferred(&mut self) {
        for (request, asker) in std::mem::take(&mut self.changes.deferred) {
            self.handle_request(request, asker);
        }
    }

    /// Gives a new host the place of one that is gone.
    fn make_room_for(&mut self, name: &str) -> Result<u16, String> {
        let hosts = Cluster::of_hosts(name, Role::Head).map_err(|error| format!("{error:#}"))?.hosts;
        let (machines, first) = (self.setting.job.machines, self.setting.machine(0).ip);
        let [mut host] = <[_; 1]>::try_from(hosts).map_err(|_| "add one host at a time")?;
        if let Some(machine) = (0..machines).find(|&it| self.setting.machine(it).ip == host.ip) {
            return Ok(machine);
        } else if (host.ip.is_loopback(), host.ip.is_ipv4()) != (first.is_loopback(), first.is_ipv4()) {
            return Err(format!("the job's machines could not reach it at {}", host.ip));
        }
        let listed = self.setting.cluster.hosts.iter().find(|it| it.ip == host.ip);
        host.rack = host.rack.or_else(|| listed?.rack.clone());
        let vacant = (0..machines).filter(|it| !self.changes.connected.contains_key(it));
        let is_in_its_rack = |&machine: &u16| self.setting.machine(machine).rack == host.rack;
        let machine = vacant.min_by_key(|it| (!is_in_its_rack(it), !self.changes.dismissed.contains(it)));
        let machine =
            machine.ok_or_else(|| format!("the job has all its {machines} machines; drain one first"))?;
        self.wardens.tell_all(&Down::Replace(machine, host.clone()));
        self.setting.replacements.insert(machine, host);
        if let Some(Err(error)) = self.bookmark.as_ref().map(|it| it.note_hosts(self.setting)) {
            tracing::info!("attach may need --host: {error}");
        }
        Ok(machine)
    }

    /// The others hear of it only once it has spoken. It then has its port, so no earlier warden runs there.
    fn start_again(&mut self, machine: u16, is_quiet: bool) -> anyhow::Result<()> {
        let (sender, connection) =
            start(self.setting, Some(&self.surroundings), machine, self.events.clone(), is_quiet, None)?;
        self.wardens.add(machine, sender);
        self.changes.connected.insert(machine, connection);
        self.changes.newcomers.insert(machine);
        self.absent.insert(machine, false);
        self.wardens.tell(machine, Down::Begun);
        self.wardens.tell(machine, Down::Drained(self.changes.published.iter().copied().collect()));
        let gone = (0..self.setting.job.machines).filter(|it| *it != machine && !self.living.contains(it));
        gone.map(Down::Shun)
            .chain([Down::Shown(self.shown)])
            .for_each(|down| _ = self.wardens.tell(machine, down));
        Ok(())
    }

    /// Tries the real machines that have been lost, when that is due. The wardens are told which are not to be.
    pub(super) fn try_lost_machines(&mut self) {
        if self.changes.published != self.changes.dismissed {
            self.changes.published.clone_from(&self.changes.dismissed);
            self.wardens.tell_all(&Down::Drained(self.changes.published.iter().copied().collect()));
        }
        let Changes { retries, connected, dismissed, .. } = &self.changes;
        let is_wanted = self.setting.cluster.role == Role::Head && self.end.is_none() && !self.is_adjourning;
        let is_due = |(machine, (time, _)): &(&u16, &(Instant, _))| {
            is_wanted
                && !connected.contains_key(machine)
                && !dismissed.contains(machine)
                && *time <= Instant::now()
        };
        for machine in Vec::from_iter(retries.iter().filter(is_due).map(|it| *it.0)) {
            if self.start_again(machine, true).is_err() {
                self.changes.note_closed(machine);
            }
        }
    }
}
