//! A simulated machine's nodes and workers, as its member reaches them.

use super::Twist;
use super::faults::Harm;
use super::files::{self, Recorder};
use super::fleet::Fleet;
use super::term::Term;
use crate::World;
use lockclock_memory::{Image, PAGE_SIZE, Page, PageMap, runs};
use lockclock_protocol::restart::{Census, CheckpointId, Chore, Driver, Failure, Findings, Heritage};
use lockclock_protocol::restart::{HAS_ENDED, Host, LocalCheckpoint, Note, Over, Peer, Report, Share, Which};
use lockclock_protocol::restart::{Names, ShareId, Shares};
use lockclock_protocol::{Machine, WorkerId};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

/// How long workers get to stand still, before a census is reported without them.
const CENSUS_PATIENCE: Duration = Duration::from_millis(3);

pub struct Machinery {
    term: Term,
    /// The workers whose processes are in the shares that this machine runs.
    unborn: BTreeSet<WorkerId>,
    attempt: CheckpointId,
    is_dealing: bool,
    /// It has no room to load its part until it has given something up.
    is_tight: Cell<bool>,
    recorder: Rc<Recorder>,
}

impl Machinery {
    pub fn new(term: Term, recorder: Rc<Recorder>) -> Self {
        Self {
            term,
            unborn: BTreeSet::new(),
            attempt: CheckpointId::default(),
            is_dealing: false,
            is_tight: Cell::new(false),
            recorder,
        }
    }

    fn with<T>(&self, work: impl FnOnce(&mut World, Machine) -> T) -> Result<T, Over> {
        let mut fleet = self.term.fleet();
        let (world, machine) = fleet.world_of(self.term.me(), self.term.incarnation()).ok_or(Over)?;
        Ok(work(world, machine))
    }

    /// Waits for something that may never come if the program ends.
    async fn until<T>(&self, mut look: impl FnMut(&mut World, Machine) -> Option<T>) -> Result<T, Failure> {
        let found = self.term.watch(Duration::MAX, |state| {
            self.with(&mut look).ok()?.map(Some).or(state.run.ending.as_ref().map(|_| None))
        });
        found.await?.flatten().ok_or(Failure::Obstacle(HAS_ENDED.into()))
    }

    fn is_crowded(&self) -> bool {
        self.term.plan.crowds(self.term.me()) && self.term.incarnation().number > 0
    }

    fn meet_obstacle(&self) -> Result<(), Failure> {
        let is_there = self.term.fleet().dice.chance(self.term.plan.obstacles);
        if is_there { Err(Failure::Obstacle("something cannot be saved".into())) } else { Ok(()) }
    }
}

/// A real worker neither stands still nor ends in the middle of a write.
fn has_appended_all(world: &mut World, machine: Machine) -> bool {
    world.stations(machine).all(|station| station.appends.is_empty())
}

impl Host for Machinery {
    fn inspect(&mut self, heritage: &Heritage) -> Result<(), Failure> {
        let obstacle = heritage.undo.irreversible().filter(|_| heritage.manifest.ending.is_none());
        obstacle.map_or(Ok(()), |what| Err(Failure::Obstacle(what.into())))
    }

    fn verify(&mut self, _: &Heritage) -> Result<(), Failure> {
        let lacks_first = self.term.incarnation().members.iter().all(|it| it.machine != 0);
        match self.term.plan.twist {
            Some(Twist::Indispensable) if lacks_first => {
                Err(Failure::Obstacle("a file was on a lost machine's disk".into()))
            }
            _ => Ok(()),
        }
    }

    fn salvage(&self, id: ShareId, found: &mut Shares) {
        let fleet = &mut *self.term.fleet();
        let is_shared = self.term.plan.twist == Some(Twist::DoubleLoss(super::Fallback::Disk));
        if let Some(share) = fleet.disks.iter().filter(|_| is_shared).find_map(|disk| disk.shares.get(&id)) {
            share.pieces(id, None).0.for_each(|piece| found.take(piece));
        }
    }

    fn sync_files(&mut self) -> Result<(), Failure> {
        Ok(())
    }

    fn size(&self) -> u64 {
        let is_small = self.term.me().machine == super::changes::SMALL
            && self.term.fleet().plan.twist == Some(super::Twist::Undersized);
        if is_small { 1 << 30 } else { self.term.plan.size }
    }

    /// Now and then there is none as the pages are dealt, so that other members save this one's.
    fn room(&self) -> u64 {
        if self.term.plan.twist == Some(Twist::Rounds) {
            let (members, turn) = (self.term.incarnation().members.len(), self.attempt.attempt as usize / 3);
            return if members > 2 && turn % members == self.term.place() { 0 } else { u64::MAX };
        }
        if self.is_crowded() || self.is_dealing && self.term.fleet().dice.chance(20) { 0 } else { u64::MAX }
    }

    fn afford(&self, bytes: u64) -> Result<(), String> {
        if bytes > 0 && self.is_crowded() || self.is_tight.get() {
            Err("a machine has no memory to spare".into())
        } else {
            Ok(())
        }
    }

    fn return_memory(&self) {
        self.is_tight.set(false);
        self.term.fleet().judge.may_have_shed |= self.term.plan.is_pressed();
    }

    async fn undo(&mut self, heritage: &Heritage, _: &mut Report) -> Result<(), Failure> {
        if self.term.place() == 0 {
            let undo = || {
                let now = self.term.now();
                self.term.fleet().warden(self.term.me())?.state.agreement.lease_left(now)?;
                files::undo(&heritage.undo, &mut self.term.fleet().files);
                Some(())
            };
            self.term.wait(Duration::MAX, undo).await?;
        }
        Ok(())
    }

    async fn start(&mut self, shares: Vec<Share>, _: usize) -> Result<(), Failure> {
        self.unborn = shares.iter().flat_map(|share| share.processes.keys().copied()).collect();
        self.term.fleet().launch(self.term.incarnation());
        let may_be_tight = self.term.plan.is_pressed() && !self.term.incarnation().changes.can_be_recalled();
        self.is_tight.set(may_be_tight && self.term.fleet().dice.chance(50));
        Ok(self.with(World::restart)?)
    }

    async fn do_chore(&mut self, nodes: Which, chore: Chore) -> Result<Vec<Findings>, Failure> {
        let count = if nodes == Which::All { self.term.rules().job.nodes_per_host.into() } else { 1 };
        self.with(|world, machine| world.assign_chore(machine, count, &chore))?;
        self.until(|world, machine| {
            let is_done = world.stations(machine).take(count).all(|it| it.findings.is_some());
            is_done.then(|| world.stations(machine).filter_map(|it| it.findings.take()).collect())
        })
        .await
    }

    fn write_pages(&mut self, share: &Share) -> Result<(), Failure> {
        let mut image = self.with(|world, machine| world.image_on(machine))?;
        share.of(None).for_each(|(page, bytes)| image.write(page.start(), &bytes[..]));
        Ok(())
    }

    async fn revive(&mut self) -> Result<(), Failure> {
        self.until(|world, machine| world.revive(machine, &self.unborn).then_some(())).await
    }

    fn keep_names(&mut self, _: Names) -> Result<(), Over> {
        self.recorder.give_up();
        Ok(())
    }

    fn go(&mut self) -> Result<(), Over> {
        self.term.fleet().changes_of_machines.run_after =
            Some(self.attempt.max(self.term.incarnation().attempt(0)));
        self.with(World::go)
    }

    async fn pause(&mut self) -> Result<Census, Failure> {
        self.with(World::ask_to_pause)?;
        let all_stand = || self.with(|world, machine| world.all_stand(machine).then_some(())).ok()?;
        self.term.wait(CENSUS_PATIENCE, all_stand).await?;
        self.until(|world, machine| world.census(machine)).await
    }

    /// A simulated rank has no other threads.
    async fn halt(&mut self, _: &mut PageMap) -> Result<(), Failure> {
        Ok(())
    }

    async fn prepare(
        &mut self,
        id: CheckpointId,
        written: &mut PageMap,
        _: &mut Report,
    ) -> Result<(), Failure> {
        (self.attempt, self.is_dealing) = (id, true);
        if !self.term.fleet().judge.has_moment(id) {
            let moment = self.with(|world, _| world.moment())?;
            self.term.fleet().judge.see_moment(id, moment, self.term.incarnation());
        }
        self.with(|world, machine| world.prepare(machine, written))?;
        self.meet_obstacle()?;
        self.until(|world, at| (world.leavers_are_gone(at) && has_appended_all(world, at)).then_some(()))
            .await?;
        self.recorder.begin(id);
        Ok(())
    }

    async fn flush_output(&mut self) -> Result<(), Over> {
        self.term.fleet().pass_on_output(self.term.me());
        Ok(())
    }

    fn read_pages(
        &mut self,
        pages: &PageMap,
        earlier: &LocalCheckpoint,
        _: bool,
    ) -> Result<Vec<Share>, Failure> {
        let (mut image, mut share) = (self.with(|world, at| world.image_on(at))?, Share::default());
        self.term.fleet().press_reader(self.term.me(), self.attempt);
        for run in runs(pages.pages()) {
            let fill = |first, bytes: &mut _| {
                image.read(first, bytes);
                Ok::<_, Failure>(())
            };
            share.read(None, run, fill, earlier)?;
        }
        Ok(vec![share])
    }

    /// A worker's process is kept by the judge. The share has its name, and one private page that now and then changes.
    fn read_workers(&mut self, earlier: &LocalCheckpoint) -> Result<Vec<Share>, Failure> {
        self.is_dealing = false;
        let (workers, mut share) = (self.with(|world, at| world.standing_on(at))?, Share::default());
        for worker in workers {
            let fill = |_, bytes: &mut [_]| {
                bytes.fill([(self.attempt.attempt / 2) as u8; PAGE_SIZE]);
                Ok::<_, Failure>(())
            };
            share.read(Some(worker), Page(0)..Page(1), fill, earlier)?;
            share.processes.insert(worker, Default::default());
        }
        self.meet_obstacle().map(|()| vec![share])
    }

    async fn await_end(&mut self) -> Result<(), Over> {
        let is_down = || {
            self.with(|world, machine| {
                (world.is_down(machine) && has_appended_all(world, machine)).then_some(())
            })
            .ok()?
        };
        self.term.wait(Duration::MAX, is_down).await?;
        self.flush_output().await
    }
}

impl Fleet {
    /// Takes the news of a warden's nodes. Their output may stay in its pipes for now.
    pub fn hear_nodes(&mut self, me: Peer) {
        let Some(number) = self.world.as_ref().map(|(incarnation, _)| incarnation.number) else { return };
        let Some((world, machine)) = self.latest_world(me) else { return };
        let ending = world.stations(machine).find_map(|it| it.ending.clone());
        if world.stations(machine).any(|it| it.has_failed) {
            self.fail(me, number, "a node or a worker failed");
        } else if let Some(ending) = ending {
            self.with(me, |state, _| {
                if state.number() == Some(number) {
                    state.run.ending.get_or_insert(ending);
                }
            });
            if self.plan.twist == Some(Twist::KillAtEnd) && self.tally.faults == 0 {
                self.harm(Harm::Kill, me.machine, me.machine);
            }
        }
        if self.plan.twist == Some(Twist::Unnamed) && self.dice.chance(1) {
            self.with(me, |state, _| {
                let current = state.run.incarnation.clone().filter(|it| state.works_for(it));
                current.into_iter().for_each(|it| state.post(it.members[0], Note::Crowded));
            });
        }
        if self.plan.is_pressed() && self.dice.chance(10) {
            self.crowd(me, 1);
        }
        if self.dice.chance(30) {
            self.pass_on_output(me);
        }
    }

    fn pass_on_output(&mut self, me: Peer) {
        let Some((incarnation, world)) = &mut self.world else { return };
        let Some(place) = incarnation.place_of(me) else { return };
        let output = Vec::from_iter(world.stations(Machine(place as u16)).flat_map(|it| it.output.drain(..)));
        let incarnation = incarnation.clone();
        self.with(me, |state, _| {
            if !output.is_empty() && state.works_for(&incarnation) {
                state.post(incarnation.members[0], Note::Output(output.into()));
            }
        });
    }
}
