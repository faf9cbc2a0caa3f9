//! Up to a thousand wardens, whose machines run nothing. Their agreement, state, initiator and member are the real ones.
//!
//! Time passes in steps, and a message takes one. All that a warden sends is counted. Two things are checked throughout: no member
//! has a lease once its successor is chosen, and none goes back by a log that lacks a record for which a change has waited.

use crate::story::Story;
use lockclock_memory::PageMap;
use lockclock_protocol::Machine;
use lockclock_protocol::job::{Ending, Job, Regime};
use lockclock_protocol::restart::{self, *};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, SystemTime};

pub const TIMEOUT: Duration = Duration::from_secs(5);
const STEP: Duration = Duration::from_millis(10);
const CHECKPOINT_GAP: Duration = Duration::from_secs(2);
/// How long a story waits for anything.
const PATIENCE: Duration = Duration::from_secs(200);

/// Whether the path from one machine to another is meant.
type Paths = Box<dyn Fn(u16, u16) -> bool>;
type Task = Pin<Box<dyn Future<Output = ()>>>;

pub struct Crowd {
    common: Rc<Common>,
    wardens: Vec<Option<Running>>,
    beats: Vec<(u16, Beat)>,
    /// The connections for notes, by incarnation, sender and receiver, that have letters on their way.
    links: BTreeMap<(u32, u16, u16), Link>,
    /// Nothing passes on these, and a connection for notes breaks once it has waited for so long.
    pub cut: Paths,
    pub link_patience: Duration,
    /// Letters wait on these.
    pub stalled: Paths,
    pub counts: Vec<Counts>,
}

/// What one warden has sent.
#[derive(Clone, Default)]
pub struct Counts {
    pub beats: usize,
    pub letters: usize,
    pub bytes: usize,
    pub beaten_to: BTreeSet<u16>,
    pub written_to: BTreeSet<u16>,
}

#[derive(Default)]
struct Link {
    opening: Option<Beat>,
    letters: VecDeque<Letter>,
    waited: Duration,
}

struct Common {
    job: Job,
    now: Cell<Duration>,
    /// The records for which changes have waited, since the job last went back.
    logged: RefCell<Vec<Record>>,
}

struct Warden {
    me: Peer,
    common: Rc<Common>,
    state: RefCell<State>,
    /// When its tasks may next get further.
    alarm: Cell<Duration>,
    /// How long it takes to kill its workers.
    killing_time: Cell<Duration>,
}

struct Running {
    warden: Rc<Warden>,
    served: Option<u32>,
    tasks: Vec<Task>,
    /// The machines to which it has connections for notes in that incarnation.
    connected: BTreeSet<u16>,
}

#[derive(Clone)]
struct Term(Rc<Warden>, Arc<Incarnation>);

impl Crowd {
    /// Returns once the job has taken a checkpoint.
    pub fn start(machines: u16, adjust: impl FnOnce(&mut Job)) -> Self {
        let mut job =
            Job { regime: Regime::RunAhead, failure_timeout: TIMEOUT, ..Story::setup(machines, 1).job };
        adjust(&mut job);
        let common = Rc::new(Common { job, now: Cell::default(), logged: RefCell::default() });
        let boot = |machine: u16| {
            let mut dice = fastrand::Rng::with_seed(machine.into());
            let me = Peer {
                machine,
                boot: dice.u64(..),
                disks: dice.u64(..),
                rack: common.job.racks.of(Machine(machine)),
            };
            let state = State::new(me, &common.job, None).into();
            let warden = Rc::new(Warden {
                me,
                common: common.clone(),
                state,
                alarm: Cell::default(),
                killing_time: Cell::default(),
            });
            Some(Running { warden, served: None, tasks: Vec::new(), connected: BTreeSet::new() })
        };
        let mut crowd = Self {
            wardens: (0..machines).map(boot).collect(),
            counts: vec![Counts::default(); machines.into()],
            common,
            beats: Vec::new(),
            links: BTreeMap::new(),
            cut: Box::new(|_, _| false),
            link_patience: 2 * TIMEOUT,
            stalled: Box::new(|_, _| false),
        };
        crowd.await_checkpoint_in(0);
        crowd
    }

    /// The machines in the order in which they get duties. The first are the monitors, and the holders.
    pub fn ranking(&self) -> Vec<u16> {
        let latest = self.latest().expect("the job has formed");
        Ranking::places(&latest).into_iter().map(|it| latest.members[it].machine).collect()
    }

    pub fn kill(&mut self, machines: impl IntoIterator<Item = u16>) {
        machines.into_iter().for_each(|machine| self.wardens[usize::from(machine)] = None);
    }

    /// Has a machine take so long to kill its workers, and so to vote.
    pub fn slow_down(&mut self, machine: u16, time: Duration) {
        self.term(machine).0.killing_time.set(time);
    }

    /// Has every warden wait so long for a silent member, while the job cannot go back.
    pub fn be_patient(&mut self, patience: Duration) {
        self.link_patience = patience;
        self.living().for_each(|it| it.warden.change(|state| state.agreement.patience = patience));
    }

    /// Has a machine see one of its workers die.
    pub fn fail(&mut self, machine: u16) {
        let term = self.term(machine);
        term.fail("a worker was killed".into());
    }

    /// Has a member begin to log a record. Tells whether it may make its change.
    pub fn log(&mut self, machine: u16, record: Record) -> Rc<Cell<bool>> {
        let (term, is_logged) = (self.term(machine), Rc::<Cell<bool>>::default());
        let answer = is_logged.clone();
        term.0.alarm.take();
        self.wardens[usize::from(machine)].as_mut().expect("it lives").tasks.push(Box::pin(async move {
            // No checkpoint makes it void.
            if term.log(term.1.attempt(u32::MAX), vec![record.clone()]).await.is_ok() {
                term.0.common.logged.borrow_mut().push(record);
                is_logged.set(true);
            }
        }));
        answer
    }

    /// The machines that are no members of the latest incarnation.
    pub fn left_out(&self) -> BTreeSet<u16> {
        let members =
            BTreeSet::from_iter(self.latest().iter().flat_map(|it| &it.members).map(|it| it.machine));
        (0..self.common.job.machines).filter(|it| !members.contains(it)).collect()
    }

    pub fn reset_counts(&mut self) {
        self.counts.fill(Counts::default());
    }

    /// Returns once every member of this incarnation, or of a later one, has committed a new checkpoint of that.
    pub fn await_checkpoint_in(&mut self, number: u32) {
        let last = |it: &Running| it.warden.state.borrow().heritage.as_ref().map(|it| it.manifest.id);
        let before = self.living().filter_map(last).max();
        self.until("a checkpoint", |crowd| {
            if let Some(ending) =
                crowd.living().find_map(|it| it.warden.state.borrow().agreement.ending().cloned())
            {
                panic!("the job has ended: {ending:?}");
            }
            crowd.latest().is_some_and(|latest| {
                let has_new = |member: &Peer| {
                    let last = crowd.wardens[usize::from(member.machine)].as_ref().and_then(last);
                    last > before && last.is_some_and(|it| it.incarnation == latest.number && it.attempt > 0)
                };
                latest.number >= number && latest.members.iter().all(has_new)
            })
        });
    }

    /// Has the program end, and sees that every warden learns of that.
    pub fn finish(&mut self) {
        let good = Ending { status: 0, reason: None };
        for running in self.living() {
            running.warden.change(|state| state.run.ending = Some(good.clone()));
        }
        let members = self.latest().expect("the job has formed").members.clone();
        self.until("the end", |crowd| {
            let mut members = members.iter().flat_map(|it| &crowd.wardens[usize::from(it.machine)]);
            members.all(|it| it.warden.state.borrow().agreement.ending() == Some(&good))
        });
    }

    pub fn until(&mut self, what: &str, is_so: impl Fn(&Self) -> bool) {
        let end = self.now() + PATIENCE;
        while !is_so(self) {
            assert!(self.now() < end, "the story has waited in vain for {what}");
            self.step();
        }
    }

    pub fn run_for(&mut self, time: Duration) {
        (0..time.div_duration_f64(STEP) as u32).for_each(|_| self.step());
    }

    pub fn now(&self) -> Duration {
        self.common.now.get()
    }

    fn living(&self) -> impl Iterator<Item = &Running> {
        self.wardens.iter().flatten()
    }

    pub fn latest(&self) -> Option<Arc<Incarnation>> {
        self.living()
            .filter_map(|it| it.warden.state.borrow().run.incarnation.clone())
            .max_by_key(|it| it.number)
    }

    fn term(&self, machine: u16) -> Term {
        self.wardens[usize::from(machine)].as_ref().and_then(Running::term).expect("it is in the job")
    }

    fn step(&mut self) {
        self.common.now.set(self.now() + STEP);
        for (to, beat) in std::mem::take(&mut self.beats) {
            if let Some(running) =
                self.wardens[usize::from(to)].as_ref().filter(|_| !(self.cut)(beat.from.machine, to))
            {
                running.warden.change(|state| state.agreement.handle_beat(beat, self.now()));
            }
        }
        self.carry_letters();
        (0..self.common.job.machines).for_each(|machine| self.run(machine));
        let latest = self.latest().map(|it| it.number);
        for state in self.living().map(|it| it.warden.state.borrow()).filter(|it| it.number() != latest) {
            assert!(
                state.agreement.lease_left(self.now()).is_none(),
                "a replaced member may still change files"
            );
        }
    }

    fn carry_letters(&mut self) {
        let now = self.now();
        self.links.retain(|&(number, from, to), link| {
            let [sender, receiver] =
                [from, to].map(|it| self.wardens[usize::from(it)].as_ref().map(|it| &it.warden));
            let Some((sender, receiver)) = sender.zip(receiver) else { return false };
            if (self.cut)(from, to) || (self.cut)(to, from) {
                link.waited += STEP;
                if link.waited >= self.link_patience {
                    sender.change(|state| {
                        state.agreement.note_broken(receiver.me, now);
                        state.fail(number, "a connection broke".into());
                    });
                }
                return link.waited < self.link_patience;
            } else if (self.stalled)(from, to) {
                return true;
            }
            link.opening
                .take()
                .into_iter()
                .for_each(|it| receiver.change(|state| state.agreement.handle_beat(it, now)));
            receiver.change(|state| {
                if state.run.incarnation.as_ref().is_some_and(|it| it.number == number && state.works_for(it))
                {
                    link.letters.drain(..).for_each(|letter| state.handle_letter(letter));
                }
            });
            false
        });
    }

    /// Lets a warden do all that it can.
    fn run(&mut self, machine: u16) {
        let (now, counts) = (self.now(), &mut self.counts[usize::from(machine)]);
        let Some(running) = &mut self.wardens[usize::from(machine)] else { return };
        let warden = running.warden.clone();
        if warden.state.borrow().agreement.poll_timeout() <= now {
            for (to, beat) in warden.change(|state| state.agreement.poll_beats(now)) {
                (counts.beats, counts.bytes) = (counts.beats + 1, counts.bytes + size_of_message(&beat));
                counts.beaten_to.insert(to);
                self.beats.push((to, beat));
            }
        }
        while warden.alarm.get() <= now {
            warden.alarm.set(Duration::MAX);
            running.begin();
            running
                .tasks
                .retain_mut(|task| task.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
            let state = &mut *warden.state.borrow_mut();
            while let Some(delivery) = state.poll_delivery() {
                let (hops, letter) = match delivery {
                    Delivery::Here(from, note) => {
                        warden.alarm.take();
                        state.handle_note(from, note);
                        continue;
                    }
                    Delivery::Away(hops, letter) => (hops, letter),
                };
                counts.bytes += hops.len() * size_of_message(&letter);
                for to in hops {
                    let link = self
                        .links
                        .entry((state.number().expect("it has one"), machine, to.machine))
                        .or_default();
                    if running.connected.insert(to.machine) {
                        counts.bytes += size_of_message(link.opening.insert(state.opening_for(to, now)));
                    }
                    link.letters.push_back(letter.clone());
                    counts.letters += 1;
                    counts.written_to.insert(to.machine);
                }
            }
        }
    }
}

fn size_of_message(message: &impl serde::Serialize) -> usize {
    postcard::experimental::serialized_size(message).expect("it can be encoded")
}

impl Warden {
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let state = &mut *self.state.borrow_mut();
        let result = change(state);
        state.follow(self.common.now.get());
        self.alarm.take();
        result
    }

    async fn wait<T>(&self, patience: Duration, mut look: impl FnMut() -> Option<T>) -> Option<T> {
        let end = self.common.now.get().saturating_add(patience);
        poll_fn(|_| match look() {
            None if self.common.now.get() < end => {
                self.alarm.set(self.alarm.get().min(end));
                Poll::Pending
            }
            found => Poll::Ready(found),
        })
        .await
    }
}

impl Running {
    fn term(&self) -> Option<Term> {
        Some(Term(self.warden.clone(), self.warden.state.borrow().run.incarnation.clone()?))
    }

    /// Starts the tasks of a new incarnation.
    fn begin(&mut self) {
        let Some(term) = self.term().filter(|it| self.served != Some(it.1.number)) else { return };
        (self.served, self.tasks, self.connected) = (Some(term.1.number), Vec::new(), BTreeSet::new());
        let (place, initiator) = (term.1.place_of(term.me()), term.clone());
        if place == Some(0) {
            self.tasks.push(Box::pin(async move { _ = restart::conduct(&initiator).await }));
        }
        if place.is_some() {
            self.tasks.push(Box::pin(async move {
                restart::serve(&term, &mut Idle(term.0.common.clone())).await;
                term.0.wait(term.0.killing_time.get(), || None::<()>).await;
                term.0.change(|state| state.vote(&term.1, u64::MAX, term.now()));
            }));
        }
    }
}

impl Term {
    fn check(&self) -> Result<(), Over> {
        self.0.state.borrow().works_for(&self.1).then_some(()).ok_or(Over)
    }
}

impl Driver for Term {
    fn me(&self) -> Peer {
        self.0.me
    }

    fn incarnation(&self) -> &Incarnation {
        &self.1
    }

    fn rules(&self) -> Rules<'_> {
        Rules {
            kernel: 0,
            job: &self.0.common.job,
            every: Some(CHECKPOINT_GAP),
            has_data: false,
            is_best_effort: false,
            builds: None,
            is_resuming: false,
            wishes: Wishes::default(),
            has_head: true,
            is_output_relayed: false,
            needs_whole_lines: false,
            output_file: None,
            empties_output: false,
        }
    }

    fn host(&self, _: Peer) -> &str {
        "a machine"
    }

    fn now(&self) -> Duration {
        self.0.common.now.get()
    }

    fn date(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + self.now()
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> Result<T, Over> {
        self.check().map(|()| self.0.change(change))
    }

    async fn watch<T>(
        &self,
        patience: Duration,
        mut look: impl FnMut(&mut State) -> Option<T>,
    ) -> Result<Option<T>, Over> {
        let look = || self.check().map(|()| look(&mut self.0.state.borrow_mut())).transpose();
        self.0.wait(patience, look).await.transpose()
    }

    fn say(&self, _: Remark) {}

    fn show(&self, _: u64, output: &[u8]) {
        assert!(output.is_empty(), "nothing has been printed");
    }

    fn keep(&self, _: Entry) -> Result<(), String> {
        Ok(())
    }
}

/// A machine that has no workers.
struct Idle(Rc<Common>);

impl Host for Idle {
    fn keep_names(&mut self, _: lockclock_protocol::restart::Names) -> Result<(), Over> {
        Ok(())
    }

    fn salvage(&self, _: restart::ShareId, _: &mut restart::Shares) {}

    fn size(&self) -> u64 {
        0
    }

    fn inspect(&mut self, _: &Heritage) -> Result<(), Failure> {
        Ok(())
    }

    fn verify(&mut self, _: &Heritage) -> Result<(), Failure> {
        Ok(())
    }

    fn room(&self) -> u64 {
        u64::MAX
    }

    fn afford(&self, _: u64) -> Result<(), String> {
        Ok(())
    }

    fn return_memory(&self) {}

    async fn undo(&mut self, heritage: &Heritage, _: &mut Report) -> Result<(), Failure> {
        let encoded = |record| postcard::to_stdvec(record).expect("it can be encoded");
        let (log, logged) =
            (BTreeSet::from_iter(heritage.undo.records().map(encoded)), self.0.logged.borrow());
        assert!(
            logged.iter().all(|it| log.contains(&encoded(it))),
            "a member lacks a record as it goes back"
        );
        Ok(())
    }

    async fn start(&mut self, _: Vec<Share>, _: usize) -> Result<(), Failure> {
        self.0.logged.take();
        Ok(())
    }

    async fn do_chore(&mut self, _: Which, chore: Chore) -> Result<Vec<Findings>, Failure> {
        let roster = matches!(chore, Chore::ReadRoster).then(Default::default);
        Ok(vec![Findings { roster, ..Findings::default() }])
    }

    fn write_pages(&mut self, _: &Share) -> Result<(), Failure> {
        Ok(())
    }

    async fn revive(&mut self) -> Result<(), Failure> {
        Ok(())
    }

    fn go(&mut self) -> Result<(), Over> {
        Ok(())
    }

    async fn pause(&mut self) -> Result<Census, Failure> {
        Ok(Census::default())
    }

    async fn halt(&mut self, _: &mut PageMap) -> Result<(), Failure> {
        Ok(())
    }

    async fn prepare(&mut self, _: CheckpointId, _: &mut PageMap, _: &mut Report) -> Result<(), Failure> {
        Ok(())
    }

    async fn flush_output(&mut self) -> Result<(), Over> {
        Ok(())
    }

    fn read_workers(&mut self, _: &LocalCheckpoint) -> Result<Vec<Share>, Failure> {
        Ok(Vec::new())
    }

    fn read_pages(&mut self, _: &PageMap, _: &LocalCheckpoint, _: bool) -> Result<Vec<Share>, Failure> {
        Ok(Vec::new())
    }

    async fn await_end(&mut self) -> Result<(), Over> {
        Ok(())
    }

    fn sync_files(&mut self) -> Result<(), Failure> {
        Ok(())
    }
}
