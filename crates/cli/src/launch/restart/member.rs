//! What each member does on the conductor's orders.

use super::files::{self, Recorder};
use super::folder::Folder;
use super::nodes::Running;
use super::notes::{Heritage, Manifest, Note, Order, Report};
use super::shares::Share;
use super::state::{Over, Run, State, Term};
use super::warden::Streams;
use super::workers::{Phase, Worker, add_to_claim};
use super::{conductor, input, process};
use crate::status::picture::Picture;
use lockclock_memory::{PageMap, runs};
use lockclock_node::control::Chore;
use lockclock_protocol::call::Access;
use lockclock_protocol::restart::{CheckpointId, Claim, ShareId};
use lockclock_protocol::{NodeId, WorkerId};
use lockclock_sys::warden::{Preparation, ToWorker, ask_to_pause};
use std::fs::{File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

/// How long workers get to stand still, before a census is reported without them.
const CENSUS_PATIENCE: Duration = Duration::from_millis(3);
/// How long the process of a thread that has ended gets to go.
const EXIT_PATIENCE: Duration = Duration::from_millis(200);
/// All of a machine's nodes, and its first.
const ALL: usize = usize::MAX;
const FIRST: usize = 1;

/// Why an order was not carried out.
enum Failure {
    Over,
    Obstacle(String),
}

impl From<Over> for Failure {
    fn from(_: Over) -> Self {
        Self::Over
    }
}

impl From<std::io::Error> for Failure {
    fn from(error: std::io::Error) -> Self {
        Self::Obstacle(error.to_string())
    }
}

/// Takes what was waited for, unless the job ended first.
fn unless_ended<T>(found: Result<Option<T>, Over>) -> Result<T, Failure> {
    found?.ok_or_else(|| Failure::Obstacle("the job has ended".into()))
}

/// One machine in one incarnation.
pub struct Member {
    term: Term,
    nodes: Option<Running>,
    /// All that this machine answers for of the last whole checkpoint, and its name if other keepers have just that.
    last: (Option<ShareId>, Arc<Share>),
    /// The attempt in progress, with its share once that is made.
    next: (CheckpointId, Arc<Share>),
    /// What has been written between those two.
    claim: Claim,
    /// What has been read for the next share, and the pages that were dealt to each machine for that.
    parts: Vec<Share>,
    dealt: Vec<PageMap>,
}

impl Member {
    /// Returns when the incarnation is over, and nothing of it runs here. Gives the last picture of it.
    pub fn serve(term: Term, status: &str) -> Option<Picture> {
        let (last, next, claim, parts, dealt) = Default::default();
        let mut member = Self { term: term.clone(), nodes: None, last, next, claim, parts, dealt };
        let (me, incarnation) = (term.warden.me, term.incarnation.clone());
        if term.warden.streams == Streams::Own && [incarnation.founder, incarnation.source].contains(&me) {
            let term = term.clone();
            thread::spawn(move || input::spread(&term));
        }
        if term.place() == 0 {
            thread::spawn(move || conductor::conduct(&term));
        }
        while member.obey(status).is_ok() {}
        member.nodes?.kill()
    }

    fn obey(&mut self, status: &str) -> Result<(), Over> {
        let mut report = Report::default();
        let outcome = match self.term.wait(|state| state.run.orders.pop_front())? {
            Order::Recover => self.recover(),
            Order::Launch => self.launch(status),
            Order::Revive => self.revive(),
            Order::Go => Ok(self.go()?),
            Order::Pause => self.pause(&mut report),
            Order::Prepare(id) => self.prepare(id, &mut report),
            Order::Save(pages) => self.save(&pages),
            Order::Store => self.store(&mut report),
            Order::Finish => Ok(self.nodes().await_end()?),
            Order::Commit(manifest) => self.commit(*manifest),
        };
        match outcome {
            Err(Failure::Over) => return Err(Over),
            Err(Failure::Obstacle(what)) => report.obstacle = Some(what),
            Ok(()) => {}
        }
        self.term.send(self.term.conductor(), Note::Report(report))
    }

    fn nodes(&self) -> &Running {
        self.nodes.as_ref().expect("the conductor has them launched first")
    }

    fn heritage<T>(&self, look: impl Fn(&Heritage) -> T) -> Result<T, Over> {
        self.term.wait(|state| state.heritage.as_ref().map(&look))
    }

    fn recover(&mut self) -> Result<(), Failure> {
        let (term, me) = (&self.term, self.term.warden.me);
        let (incarnation, heritage) = (&term.incarnation, self.heritage(Heritage::clone)?);
        if incarnation.source == me && incarnation.number > 0 {
            term.broadcast(|| Note::Heritage(Box::new(heritage.clone())))?;
        }
        let shares = || (0..).map(|index| (incarnation.checkpoint, index)).zip(&incarnation.shares);
        for (id, keeping) in shares().filter(|(_, keeping)| keeping.source == me) {
            let share = term.wait(|state| state.shares.get(id))?;
            for &keeper in &keeping.lacking {
                share.pieces(id, None).0.try_for_each(|piece| term.send(keeper, Note::Piece(piece)))?;
            }
        }
        for (id, _) in shares().filter(|(_, keeping)| keeping.lacking.contains(&me)) {
            self.await_share(id)?;
        }
        if incarnation.number == 0 && term.warden.folder.as_ref().is_some_and(Folder::is_used) {
            return Err(Failure::Obstacle("--data holds an earlier job; give --resume, or remove it".into()));
        }
        term.keep(|folder| folder.keep_heritage(incarnation.number, &heritage))?;
        if heritage.manifest.ending.is_some() {
            return Ok(());
        }
        heritage.undo.undo(&heritage.manifest.files, me, &incarnation.members).map_err(Failure::Obstacle)
    }

    fn launch(&mut self, status: &str) -> Result<(), Failure> {
        let (term, incarnation) = (self.term.clone(), self.term.incarnation.clone());
        let mut own = Share::default();
        term.with(|state| {
            let interval = CheckpointId { incarnation: incarnation.number, attempt: 0 };
            state.run.workers.recorder = Arc::new(Recorder::new(interval, term.warden.me.disks).into());
            for (index, _) in incarnation.shares.iter().enumerate().filter(|it| it.1.runner == term.warden.me)
            {
                let share = state.shares.get((incarnation.checkpoint, index)).expect("it has been recovered");
                let unborn = || Worker { phase: Phase::Unborn(share.clone()), line: None, thread: None };
                state.run.workers.all.extend(share.processes.keys().map(|&worker| (worker, unborn())));
                own.pages.extend(share.pages.clone());
            }
        })?;
        let (roster, input_read) =
            self.heritage(|it| (it.manifest.roster.clone(), it.manifest.input_read))?;
        let started = Running::start(&term, status, input_read);
        self.nodes = Some(started.map_err(|error| Failure::Obstacle(format!("{error:#}")))?);
        self.last = (None, Arc::new(own));
        let Some(mut roster) = roster else { return Ok(()) };
        // A share was made by the machine in its place, whose nodes had the numbers of their slots.
        let per_host = u32::from(term.warden.setting.job.nodes_per_host);
        for (worker, NodeId(slot)) in Vec::from_iter(roster.living()) {
            let runner = incarnation.place_of(incarnation.shares[(slot / per_host) as usize].runner);
            roster.relocate(
                worker,
                NodeId(runner.expect("it is a member") as u32 * per_host + slot % per_host),
            );
        }
        unless_ended(self.nodes().send(ALL, &Chore::Reinstate(roster)))?;
        self.load()
    }

    /// Writes this machine's shared pages, as a worker would.
    fn load(&self) -> Result<(), Failure> {
        let (nodes, share) = (self.nodes(), &self.last.1);
        let hold = Chore::Hold(share.of(None).map(|(page, _)| page).collect(), Access::Write);
        let image = OpenOptions::new().write(true).open(&unless_ended(nodes.send(FIRST, &hold))?[0].image)?;
        share.of(None).try_for_each(|(page, bytes)| image.write_all_at(&bytes[..], page.start().0))?;
        unless_ended(nodes.send(FIRST, &Chore::Publish))?;
        unless_ended(nodes.send(FIRST, &Chore::LetGo)).map(drop)
    }

    fn revive(&self) -> Result<(), Failure> {
        self.term.with(|state| state.run.workers.may_revive = true)?;
        if self.term.incarnation.shares.is_empty() {
            return Ok(());
        }
        self.await_workers(|phase| !matches!(phase, Phase::Unborn(_)))
    }

    fn await_workers(&self, is_ready: impl Fn(&Phase) -> bool) -> Result<(), Failure> {
        unless_ended(
            self.nodes().wait(|run| run.workers.all.values().all(|it| is_ready(&it.phase)).then_some(())),
        )
    }

    fn go(&self) -> Result<(), Over> {
        self.term.with(|state| {
            state.run.workers.is_pausing = false;
            let standing =
                state.run.workers.all.values_mut().filter(|it| !matches!(it.phase, Phase::Running));
            standing.for_each(|worker| worker.order(&ToWorker::Go, Phase::Running));
        })
    }

    fn pause(&self, report: &mut Report) -> Result<(), Failure> {
        self.term.with(|state| {
            state.run.workers.is_pausing = true;
            for worker in state.run.workers.all.values_mut() {
                match (&worker.phase, &worker.line) {
                    (Phase::Paused(it), _) if it.barrier.is_some() => {
                        worker.order(&ToWorker::LookAgain, Phase::Asked)
                    }
                    (Phase::Running, &Some((pid, _))) => {
                        worker.thread.into_iter().for_each(|it| ask_to_pause(pid, it))
                    }
                    _ => {}
                }
            }
        })?;
        let is_paused =
            |state: &mut State| state.run.workers.all.values().all(|it| matches!(it.phase, Phase::Paused(_)));
        self.term.wait_for(CENSUS_PATIENCE, |state| is_paused(state).then_some(()))?;
        self.await_workers(|phase| !matches!(phase, Phase::Asked))?;
        self.term.with(|state| {
            report.census = state.run.workers.departed.clone();
            for (&id, worker) in &state.run.workers.all {
                if let Phase::Paused(standing) = &worker.phase {
                    report.census.standing.insert(id, standing.barrier);
                    report.census.add_passes(&standing.tally.passes);
                }
            }
        })?;
        let findings = unless_ended(self.nodes().send(ALL, &Chore::ReadRoster))?;
        report.census.has_unregistered_threads = findings.iter().any(|it| it.has_unregistered_threads);
        report.census.roster = findings.into_iter().find_map(|it| it.roster);
        Ok(())
    }

    fn prepare(&mut self, id: CheckpointId, report: &mut Report) -> Result<(), Failure> {
        let (disks, job) = (self.term.warden.me.disks, &self.term.warden.setting.job);
        self.next.0 = id;
        self.term.with(|state| {
            let workers = &mut state.run.workers;
            for (&id, worker) in &mut workers.all {
                let Phase::Paused(standing) = &worker.phase else { unreachable!("the census was complete") };
                add_to_claim(&mut workers.claim, id, &standing.tally);
                worker.order(&ToWorker::Prepare, Phase::Asked);
            }
            self.claim
                .iter_mut()
                .zip(std::mem::take(&mut workers.claim))
                .for_each(|(all, new)| all.add(new.blocks()));
            workers.recorder = Arc::new(Recorder::new(id, disks).into());
            report.input_read = workers.feed.read();
        })?;
        report.claim = self.claim.clone();
        let places = self.heritage(|it| it.undo.places().into_iter().chain(it.manifest.files.clone()))?;
        report.files = files::on_own_disks(places, disks, self.term.warden.folder.is_some());
        self.await_workers(|phase| !matches!(phase, Phase::Asked))?;
        for (worker, _, prepared) in self.prepared()? {
            prepared.map_err(|what| Failure::Obstacle(format!("{} {what}", job.name_of(worker))))?;
        }
        let lingerer =
            |run: &Run| run.nodes.workers.values().copied().find(|it| !run.workers.all.contains_key(it));
        self.term.wait_for(EXIT_PATIENCE, |state| lingerer(&state.run).is_none().then_some(()))?;
        if let Some(worker) = self.term.with(|state| lingerer(&state.run))? {
            return Err(Failure::Obstacle(format!(
                "{} has ended, and left a file open or a child running",
                job.name_of(worker)
            )));
        }
        self.nodes().flush_output()?;
        unless_ended(self.nodes().send(ALL, &Chore::Publish))?;
        unless_ended(self.nodes().send(ALL, &Chore::LetGo)).map(drop)
    }

    fn prepared(&self) -> Result<Vec<(WorkerId, u32, Preparation)>, Over> {
        let describe = |(&id, worker): (&WorkerId, &Worker)| match (&worker.phase, &worker.line) {
            (Phase::Prepared(outcome), Some((pid, _))) => Some((id, *pid, outcome.clone())),
            _ => None,
        };
        self.term.with(|state| state.run.workers.all.iter().filter_map(describe).collect())
    }

    /// Reads what may have changed. The workers stand still meanwhile, so it is done on many threads.
    fn save(&mut self, dealt: &[PageMap]) -> Result<(), Failure> {
        let (own, earlier, job) = (&dealt[self.term.place()], &*self.last.1, &self.term.warden.setting.job);
        let image = File::open(
            &unless_ended(self.nodes().send(FIRST, &Chore::Hold(own.clone(), Access::Read)))?[0].image,
        )?;
        let (blocks, workers) = (Vec::from_iter(own.blocks()), self.prepared()?);
        let threads = workers.len().clamp(1, thread::available_parallelism().map_or(1, usize::from));
        let read = |index: usize| {
            let mut part = Share::default();
            for &(block, pages) in
                blocks.chunks(blocks.len().div_ceil(threads).max(1)).nth(index).unwrap_or_default()
            {
                runs(block.pages(pages)).try_for_each(|run| part.read(None, run, &image, earlier))?;
            }
            for (worker, pid, shared) in workers.iter().skip(index).step_by(threads) {
                process::read(*worker, *pid, shared.as_deref().unwrap_or_default(), &mut part, earlier)
                    .map_err(|error| {
                        Failure::Obstacle(format!("{} cannot be saved: {error}", job.name_of(*worker)))
                    })?;
            }
            Ok(part)
        };
        let parts: Result<Vec<Share>, Failure> = thread::scope(|scope| {
            let readers: Vec<_> = (0..threads).map(|index| scope.spawn(move || read(index))).collect();
            readers.into_iter().map(|reader| reader.join().expect("a panic aborts")).collect()
        });
        unless_ended(self.nodes().send(FIRST, &Chore::LetGo))?;
        (self.parts, self.dealt) = (parts?, dealt.to_vec());
        Ok(())
    }

    fn store(&mut self, report: &mut Report) -> Result<(), Failure> {
        let (term, copies) = (&self.term, usize::from(self.term.warden.setting.job.copies));
        let (id, (base, earlier)) = ((self.next.0, term.place()), &self.last);
        let mut changed = PageMap::default();
        self.dealt.drain(..).for_each(|pages| changed.add(pages.blocks()));
        let unchanged = earlier.of(None).filter(|(page, _)| !changed.of(page.block()).contains(*page));
        let mut share =
            Share { pages: unchanged.map(|it| ((None, it.0), it.1.clone())).collect(), ..Share::default() };
        for mut part in self.parts.drain(..) {
            share.pages.extend(part.pages);
            share.processes.append(&mut part.processes);
        }
        for keeper in term.incarnation.keepers(id.1, copies).skip(1) {
            let (mut pieces, bytes) = share.pieces(id, base.map(|base| (base, &**earlier)));
            pieces.try_for_each(|piece| term.send(keeper, Note::Piece(piece)))?;
            report.bytes_sent += bytes;
        }
        (report.bytes_kept, self.next.1) = (share.bytes(), Arc::new(share));
        term.with(|state| state.shares.insert(id, self.next.1.clone()))?;
        let places = 0..term.incarnation.members.len();
        let mut kept =
            places.filter(|&place| term.incarnation.keepers(place, copies).any(|it| it == term.warden.me));
        kept.try_for_each(|place| self.await_share((id.0, place)))
    }

    /// Returns when this machine has all of a share, on its disk too.
    fn await_share(&self, id: ShareId) -> Result<(), Failure> {
        let share = self.term.wait(|state| state.shares.get(id))?;
        Ok(self.term.keep(|folder| folder.keep_share(id, &share))?)
    }

    fn commit(&mut self, manifest: Manifest) -> Result<(), Failure> {
        let id = manifest.id;
        self.term.with(|state| {
            let heritage = state.heritage.as_mut().expect("it has been recovered");
            heritage.undo.forget_before(id);
            heritage.manifest = manifest;
            state.shares.keep_only(Some(id));
            // Under the lock, so that no record goes to the file that is being replaced.
            self.term.keep(|folder| folder.keep_heritage(self.term.incarnation.number, heritage))
        })??;
        (self.last, self.claim) =
            ((Some((id, self.term.place())), std::mem::take(&mut self.next.1)), Claim::default());
        Ok(())
    }
}
