//! This machine's nodes, workers and files, as a member's orders reach them.

use super::budget::{self, Budget};
use super::files::guards::{Guards, Wanted};
use super::files::{self, Aside, Duty, Recorder, Survey, Undoing, Users, locks, sections, wings};
use super::inquiries;
use super::lineage::bears_mark;
use super::logging::record;
use super::nodes::Running;
use super::process;
use super::run::{Phase, Run, Worker};
use super::state::{State, Term, complete};
use super::streams::Streams;
use lockclock_launch::status::picture::Picture;
use lockclock_launch::terminal::say;
use lockclock_launch::threads;
use lockclock_memory::{PageMap, runs};
use lockclock_protocol::WorkerId;
use lockclock_protocol::disk::afresh::Listing;
use lockclock_protocol::job::Mode;
use lockclock_protocol::restart::{self, Census, CheckpointId, Chore, Driver, Failure, Findings};
use lockclock_protocol::restart::{Heritage, Host, LocalCheckpoint, Over, Place, Report, Share, Which};
use lockclock_protocol::restart::{Record, Was};
use lockclock_sys::file_locks;
use lockclock_sys::warden::{Preparation, ToWorker, ask_to_pause};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

/// How long workers get to stand still, before a census is reported without them.
const CENSUS_PATIENCE: Duration = Duration::from_millis(3);
/// How long the process of a thread that has ended gets to go.
const EXIT_PATIENCE: Duration = Duration::from_millis(200);
/// When the user is told of a wait for a lock on a file.
const LOCK_REMARK: Duration = Duration::from_secs(1);
/// The most threads that read a checkpoint. With more, starting them would take longer than a batch of pages does.
const MOST_READERS: usize = 8;

/// One machine in one incarnation.
struct Machine {
    term: Term,
    nodes: Option<Running>,
    /// Where the image of the node that was last to do a chore can be opened.
    image: PathBuf,
    /// Of the checkpoint that is being read.
    budget: Budget,
    /// While it goes back: what it has left for others to find, and then what falls to it.
    survey: Option<Survey>,
    duty: Duty,
    guards: Guards,
    /// As [`Undoing::lock_files`] has given them.
    lock_files: BTreeSet<PathBuf>,
    /// When its workers were last asked to stand still.
    paused_at: Option<SystemTime>,
}

/// Serves as a member. Returns when the incarnation is over, and nothing of it runs here, with the last picture of it.
pub fn serve(term: Term) -> Option<Picture> {
    let (nodes, image, survey, duty, guards, lock_files, paused_at) = Default::default();
    let mut machine = Machine {
        term: term.clone(),
        nodes,
        image,
        budget: Budget::new(1),
        survey,
        duty,
        guards,
        lock_files,
        paused_at,
    };
    let (me, incarnation) = (term.warden.me, term.incarnation.clone());
    if term.warden.streams == Streams::Own && [incarnation.founder, incarnation.heirs[0]].contains(&me) {
        let term = term.clone();
        threads::spawn(move || super::input::spread(&term));
    }
    if term.place() == 0 {
        super::dismissals::announce(&term);
        let term = term.clone();
        threads::spawn(move || complete(restart::conduct(&term)));
    }
    let paced = term.clone();
    // Without a free thread, nobody hears that this machine is starved.
    let _is_watched = threads::spawn_within(Duration::ZERO, move || super::pace::watch(&paced));
    complete(restart::serve(&term, &mut machine));
    machine.nodes?.kill()
}

/// For all that the job has changed since its checkpoint, or that going back has.
fn renew_caches(Heritage { undo, .. }: &Heritage) {
    let names = undo
        .records()
        .filter_map(|it| if let Record::Name(place, _) = it { Some(place.path()) } else { None });
    files::caches::renew(BTreeSet::from_iter(names));
}

/// Takes what was waited for, unless the job ended first.
fn unless_ended<T>(found: Result<Option<T>, Over>) -> Result<T, Failure> {
    found?.ok_or_else(|| Failure::Obstacle(restart::HAS_ENDED.into()))
}

/// Reads some things into shares. The workers stand still meanwhile, so it is done on many threads.
fn read_in_parts<T: Sync>(
    things: &[T],
    read: impl Fn(&T, &mut Share) -> Result<(), Failure> + Sync,
) -> Result<Vec<Share>, Failure> {
    let readers = thread::available_parallelism().map_or(1, usize::from).min(MOST_READERS);
    let read_part = |things: &[T]| {
        let mut part = Share::default();
        things.iter().try_for_each(|thing| read(thing, &mut part)).map(|()| part)
    };
    let parts = things.chunks(things.len().div_ceil(readers).max(1));
    threads::side_by_side(parts, read_part).into_iter().collect()
}

impl Machine {
    fn nodes(&self) -> &Running {
        self.nodes.as_ref().expect("the initiator has them launched first")
    }

    fn await_workers(&self, is_ready: impl Fn(&Phase) -> bool) -> Result<(), Failure> {
        unless_ended(
            self.nodes().wait(|run| run.workers.all.values().all(|it| is_ready(&it.phase)).then_some(())),
        )
    }

    fn prepared(&self) -> Result<Vec<(WorkerId, u32, Preparation)>, Over> {
        let describe = |(&id, worker): (&WorkerId, &Worker)| match (&worker.phase, &worker.line) {
            (Phase::Prepared(outcome), Some((pid, _))) => Some((id, *pid, outcome.clone())),
            _ => None,
        };
        self.term.with(|state| state.run.workers.all.iter().filter_map(describe).collect())
    }

    /// Tells the workers to prepare, and adds the pages that they and those that have left have `written`.
    fn order_preparation(&self, written: &mut PageMap) -> Result<(), Failure> {
        self.term.with(|state| {
            let workers = &mut state.run.workers;
            written.add(std::mem::take(&mut workers.written).blocks());
            for (&id, worker) in &workers.all {
                // The census was complete, so the registry has it down as gone.
                let Phase::Paused(standing) = &worker.phase else {
                    let name = self.term.warden.setting.job.name_of(id);
                    return Err(Failure::Obstacle(format!("{name} has ended in the middle of a call")));
                };
                written.add(standing.tally.written.blocks());
            }
            // All or none: an answer that nobody awaits would come after the order to go on, and be taken for the worker's phase.
            workers.all.values_mut().for_each(|worker| worker.order(&ToWorker::Prepare, Phase::Asked));
            Ok(())
        })?
    }

    /// Has the ranks look at their open files again. Only now have the threads of all of them halted, on every machine.
    fn refresh_ranks(&self) -> Result<(), Failure> {
        if !matches!(self.term.warden.setting.job.mode, Mode::Ranks(_)) {
            return Ok(());
        }
        self.term.with(|state| {
            let prepared =
                state.run.workers.all.values_mut().filter(|it| matches!(it.phase, Phase::Prepared(Ok(_))));
            prepared.for_each(|worker| worker.order(&ToWorker::LookAgain, Phase::Asked));
        })?;
        self.await_workers(|phase| !matches!(phase, Phase::Asked))
    }

    /// Logs the locks that workers have on files, and what those guard. Only now has every machine flushed what it has written to those.
    fn log_held_locks(&self) -> Result<(), Over> {
        let workers = self.prepared()?.into_iter().map(|(worker, pid, _)| (worker, pid));
        let (recorder, disks) =
            (self.term.with(|state| state.run.workers.recorder.clone())?, self.term.me().disks);
        let interval = recorder.lock().expect("a panic aborts").interval;
        let open = self.term.with(|state| {
            let log = &state.logic.heritage.as_ref()?.undo;
            Some((
                sections::earliest(log, interval, disks, self.paused_at?),
                sections::has_turn_at(log, interval),
            ))
        })?;
        let (since, has_turn) = open.unwrap_or_default();
        record(&self.term, |it| {
            [it.note_held_locks(workers), it.sections.records(since, has_turn, disks)].concat()
        })
        .map(drop)
    }

    /// Waits until every process here is that of a worker which can be saved.
    fn await_prepared(&self) -> Result<(), Failure> {
        let job = &self.term.warden.setting.job;
        self.await_workers(|phase| !matches!(phase, Phase::Asked))?;
        for (worker, _, prepared) in self.prepared()? {
            prepared.map_err(|what| Failure::Obstacle(format!("{} {what}", job.name_of(worker))))?;
        }
        self.check_past()?;
        let lingerer =
            |run: &Run| run.nodes.workers.values().copied().find(|it| !run.workers.all.contains_key(it));
        self.term.wait_for(EXIT_PATIENCE, |state| lingerer(&state.run).is_none().then_some(()))?;
        if let Some(worker) = self.term.with(|state| lingerer(&state.run))? {
            return Err(Failure::Obstacle(format!(
                "{} has ended, and left a file open or a child running",
                job.name_of(worker)
            )));
        }
        // Going back would kill it, and not start it again.
        if self.nodes().has_orphans()? {
            return Err(Failure::Obstacle(
                "a program that the job has started runs in the background".into(),
            ));
        }
        Ok(())
    }

    /// Syncs what has been changed here since the last checkpoint, begins the `next` interval of the undo log, and gives
    /// those names. Without `--data`, only a file system that may be shared is flushed, so that other machines see the same.
    fn sync_changes(&self, next: Option<CheckpointId>) -> Result<BTreeSet<Place>, Failure> {
        let (term, durable) = (&self.term, self.term.warden.folder.is_some());
        let recorder = term.with(|state| state.run.workers.recorder.clone())?;
        let mut recorder = recorder.lock().expect("a panic aborts");
        let (lacks_names_since, unlogged) = (recorder.lacks_names_since(), recorder.release_names());
        complete(term.log(recorder.interval, unlogged))?;
        if let Some(next) = next {
            let records = [recorder.settle(), recorder.strike_off_locks()].concat();
            complete(term.log(recorder.interval, records))?;
            let last = term.with(|state| state.logic.heritage.as_ref().map(|it| it.manifest.id))?;
            recorder.begin(next, last.expect("it has been recovered"));
            let written = term.with(|state| {
                let places = |it: &Heritage| {
                    it.undo.places().into_iter().chain(it.manifest.files.keys().cloned()).collect::<Vec<_>>()
                };
                state.logic.heritage.iter().flat_map(places).map(|it| it.path.into()).collect()
            })?;
            let workers = self.prepared()?.into_iter().map(|(worker, pid, _)| (worker, pid));
            complete(term.log(next, recorder.note_open_files(workers, &written)))?;
        }
        let mut places = term.with(|state| state.logic.heritage.as_ref().map(|it| it.undo.places()))?;
        let mut places = places.take().expect("it has been recovered");
        self.settle_aside(&places, next.is_none());
        places.retain(|place| place.disks.is_none_or(|disks| disks == term.me().disks));
        let unsynced = places.iter().filter(|place| durable || !files::is_local(place.path()));
        files::sync(unsynced.map(Place::path), durable).map_err(Failure::Obstacle)?;
        if let Some(since) = lacks_names_since.filter(|_| durable) {
            files::sync_all_disks(&self.known_paths(&places)?, since).map_err(Failure::Obstacle)?;
        }
        Ok(places)
    }

    /// Fills in the files and the premises for which this member answers, given the names that have been `changed` here since the last checkpoint.
    fn report_files(&self, changed: &BTreeSet<Place>, report: &mut Report) -> Result<(), Failure> {
        let (term, durable) = (&self.term, self.term.warden.folder.is_some());
        let members = &term.incarnation.members;
        let is_own = |place: &&Place| {
            members.iter().find(|it| place.disks.is_none_or(|disks| disks == it.disks)).unwrap_or(&members[0])
                == &term.me()
        };
        let mut written = term.with(|state| {
            let Heritage { manifest, undo } = state.logic.heritage.as_ref().expect("it has been recovered");
            let earlier = manifest.files.iter().filter(|(place, _)| is_own(place) || changed.contains(place));
            let mut written = BTreeMap::from_iter(earlier.map(|(place, it)| (place.clone(), it.is_own)));
            for record in undo.outstanding() {
                if let Some(place) = record.place().filter(|place| changed.contains(place)) {
                    *written.entry(place.clone()).or_default() |=
                        matches!(record, Record::Name(_, Was::Nothing) | Record::Grown(_));
                }
            }
            written
        })?;
        // What takes the job's output goes on growing.
        let outputs = term.warden.setting.ends.outputs();
        written.retain(|it, _| {
            (durable || it.disks.is_some()) && !outputs.iter().any(|output| output == it.path())
        });
        report.files = files::lengths(written.into_iter());
        if durable {
            let heritage = term.with(|state| state.logic.heritage.clone())?.expect("it has been recovered");
            files::written::add_versions(&mut report.files, &heritage.manifest.files);
            report.premises =
                files::premises::gather(term, &term.warden.setting, &heritage, |place| is_own(&place));
        }
        Ok(())
    }

    /// Where the job's children are likely to write: beside what it has `changed` lately or before, beside its checkpoints
    /// and outputs, and wherever its arguments and variables point.
    fn known_paths(&self, changed: &BTreeSet<Place>) -> Result<Vec<PathBuf>, Over> {
        let setting = &self.term.warden.setting;
        let environment = setting.environment.clone().unwrap_or_else(|| std::env::vars_os().collect());
        let values = environment.into_iter().map(|(_, value)| value);
        let mut paths = files::paths_in(setting.program.iter().cloned().chain(values));
        paths.push(setting.variable("TMPDIR").unwrap_or("/tmp".into()).into());
        paths.extend(setting.data.iter().map(|it| it.path.clone()));
        paths.extend(setting.ends.outputs().iter().map(PathBuf::from));
        self.term.with(|state| {
            let earlier = state.logic.heritage.iter().flat_map(|it| it.manifest.files.keys());
            paths.extend(changed.iter().chain(earlier).map(|it| it.path().to_owned()));
        })?;
        Ok(paths)
    }

    /// Waits for as long as `obstacle` finds something in the way of going back. If that lasts, it fails with that and this advice.
    fn outlast(
        &self,
        advice: &str,
        mut obstacle: impl FnMut() -> Result<Option<String>, Failure>,
    ) -> Result<(), Failure> {
        let (term, start, mut told) = (&self.term, self.term.now(), None);
        while let Some(what) = obstacle()? {
            let is_stopped =
                term.wait_for(file_locks::POLL, |state| state.has_had_sigterm().then_some(()))?;
            if is_stopped.is_some() || term.now() - start > file_locks::PATIENCE {
                return Err(Failure::Obstacle(format!("{what}; {advice}")));
            } else if term.now() - start > LOCK_REMARK && told.as_ref() != Some(&what) {
                say(format_args!("{what}; waiting up to {} s for it", file_locks::PATIENCE.as_secs()));
                told = Some(what);
            }
        }
        Ok(())
    }

    /// The same while `locked` finds a file.
    fn outlast_lock(
        &self,
        mut locked: impl FnMut() -> Result<Option<PathBuf>, Failure>,
    ) -> Result<(), Failure> {
        let describe = |path: PathBuf| {
            format!("{} is still locked, by a machine that was lost or by another program", path.display())
        };
        self.outlast("end the process that has the lock", || Ok(locked()?.map(describe)))
    }

    /// Waits until the locks are free that the workers of an earlier incarnation may have had on files, and takes those under which
    /// they have written. A thread waits for these in the kernel, since a busy one is never found free.
    fn await_locks(&self, heritage: &Heritage) -> Result<Guards, Failure> {
        let (me, members, wanted) =
            (self.term.me(), &self.term.incarnation.members, Wanted::of(&heritage.undo));
        let mut all = locks::in_the_way(&heritage.undo, heritage.manifest.id, me, members);
        self.outlast_lock(|| {
            all.retain(|lock| !wanted.has(lock.path()) && lock.remains(me));
            Ok(all.first().map(|lock| lock.path().into()))
        })?;
        let wanted = wanted.part_of(me, members);
        let (sender, awaited) = std::sync::mpsc::channel();
        let taker = threads::spawn(move || wanted.take(|path| _ = sender.send(path.to_owned())));
        let mut last = awaited.recv().ok();
        self.outlast_lock(|| {
            last = awaited.try_iter().last().or(last.take());
            Ok(last.clone().filter(|_| !taker.is_finished()))
        })?;
        Ok(taker.join().expect("a panic aborts")?)
    }

    fn check_others(&self, duty: &Duty, heritage: &Heritage) -> Result<(), String> {
        files::check_others(duty, &Users::new(&heritage.undo, &self.is_own_process()), &self.guards)?;
        files::check_plan(duty)?;
        files::check_nothing_is_taken(duty, &heritage.undo, self.term.me())?;
        files::check_new_links(duty)
    }

    /// Tells the recorder of the files that the job has `written`, of which this machine looks after some.
    fn note_written(&self, written: &restart::Lengths) -> Result<(), Over> {
        let (members, me) = (&self.term.incarnation.members, self.term.me());
        let first_with =
            |place: &Place| members.iter().find(|it| place.disks.is_none_or(|disks| disks == it.disks));
        record(&self.term, |it| {
            it.note_written(written, |place| *first_with(place).unwrap_or(&members[0]) == me)
        })
        .map(drop)
    }

    /// If the job is about to go back to before a signal, says so, and [keeps](files::undone) what that undoes.
    fn announce_earlier(&self, duty: &Duty, heritage: &Heritage, is_trusted: bool) -> Result<(), String> {
        let term = &self.term;
        let Some((signal, data)) = heritage.undo.signal_to_forget().zip(term.warden.setting.data.as_ref())
        else {
            return Ok(());
        };
        let folder =
            data.path.join(format!("undone-{:x}-{}", term.incarnation.founder.boot, term.me().machine));
        let has_kept = !is_trusted && files::undone::keep(duty, &folder)?;
        let signal = signal_hook::low_level::signal_name(signal).unwrap_or("a signal");
        if term.place() == 0 {
            say(format_args!("the program goes on from before {signal}, and is not given that again"));
        }
        if has_kept {
            say(format_args!(
                "the files that it has written since {signal} are kept in {} on {}; remove that if they are of no use",
                folder.display(),
                term.host(term.me())
            ));
        }
        Ok(())
    }

    fn await_lease(&self) -> Result<(), Over> {
        self.term.wait(|state| state.logic.agreement.lease_left(self.term.now())).map(drop)
    }

    fn leave_wings(&self, heritage: &Heritage) -> Result<(), Failure> {
        let (members, durable) = (&self.term.incarnation.members, self.term.warden.folder.is_some());
        self.outlast("move it back yourself", || {
            wings::leave(&heritage.undo, self.term.me(), members, durable, || self.await_lease())
        })
    }

    /// Has a duty use [`wings`].
    fn enter_wings(&self, duty: &mut Duty, heritage: &Heritage) -> Result<(), Failure> {
        self.await_lease()?;
        let (new, durable) = (wings::make(duty, &heritage.undo), self.term.warden.folder.is_some());
        files::sync(new.iter().map(|it| it.path.as_ref()).filter(|_| durable), durable)
            .map_err(Failure::Obstacle)?;
        let records = new.iter().map(|it| Record::Wing(Box::new(it.clone())));
        complete(self.term.log(self.term.incarnation.attempt(0), records.collect()))?;
        wings::enter(duty, &new).map_err(Failure::Obstacle)
    }

    fn is_own_process(&self) -> impl Fn(u32) -> bool + use<> {
        let (_, founder) = self.term.command();
        move |pid| bears_mark(pid, founder)
    }

    /// Sees to what going back has set aside, given the names that the job has `changed` since the last checkpoint.
    fn settle_aside(&self, changed: &BTreeSet<Place>, is_end: bool) {
        let (incarnation, me) = (&self.term.incarnation, self.term.me());
        if incarnation.number == 0 || incarnation.members.iter().find(|it| it.disks == me.disks) != Some(&me)
        {
            return;
        }
        let mut folders = vec![Aside::new(incarnation.origin, me.disks)];
        if self.term.place() == 0 {
            let living = Vec::from_iter(incarnation.members.iter().map(|it| it.disks));
            folders.extend(Aside::of_lost(incarnation.origin, &living));
        }
        let changed = BTreeSet::from_iter(changed.iter().map(Place::path));
        let temporary = PathBuf::from(self.term.warden.setting.variable("TMPDIR").unwrap_or("/tmp".into()));
        let temporary = temporary.canonicalize().ok().filter(|_| is_end);
        for aside in folders {
            if aside.settle(&|path| changed.contains(path), temporary.as_deref()) && is_end {
                say(format_args!(
                    "{} has what children had written before going back, and have not written again; remove it if that is of no use",
                    aside.path().display()
                ));
            }
        }
    }
}

fn announce_aside(aside: &Aside, was_there: bool) {
    if !was_there && aside.path().exists() {
        say(format_args!(
            "what children have made since then is kept in {} until they have written it again",
            aside.path().display()
        ));
    }
}

impl Host for Machine {
    fn inspect(&mut self, heritage: &Heritage) -> Result<(), Failure> {
        let (term, incarnation) = (&self.term, &self.term.incarnation);
        // A job's first census is stricter, but misses a machine that comes later.
        let has_census = incarnation.is_afresh() && incarnation.number == u32::from(term.rules().is_resuming);
        if let Some(folder) = term.warden.folder.as_ref().filter(|_| !has_census)
            && folder.has_other_job(incarnation.origin)?
        {
            let host = term.host(term.me());
            return Err(Failure::Obstacle(format!("--data on {host} holds another job; move that away")));
        }
        let is_opening = term.rules().is_resuming && !term.with(|state| state.logic.outlet.has_begun)?;
        if let Some(later) =
            term.warden.folder.iter().filter(|_| is_opening).find_map(|it| it.later_than(incarnation))
        {
            return Err(Failure::Obstacle(format!(
                "{} on {} is newer than any folder that could be had; stop the job that is using it, or move it away if it is damaged",
                later.display(),
                term.host(term.me())
            )));
        }
        // The others have read their disks, but only this machine's may say how much output has been shown.
        let id = heritage.manifest.id;
        let is_earlier_jobs = id != CheckpointId::default() && id.founder != incarnation.founder.boot;
        if is_earlier_jobs && term.me() == incarnation.founder && !term.rules().is_resuming {
            let host = term.host(term.me());
            return Err(Failure::Obstacle(format!(
                "the command on {host} lacks --resume; give that on every machine"
            )));
        }
        if heritage.manifest.ending.is_some() {
            return Ok(());
        }
        term.warden.end_leftovers();
        super::attempts::await_calls(&term.warden);
        self.outlast("the files are left as they are", || {
            Ok(super::attempts::close_gates(term, &heritage.undo))
        })?;
        if let Some(what) = heritage.undo.irreversible() {
            return Err(Failure::Obstacle(format!("the program {what} since then, which cannot be undone")));
        }
        if term.warden.setting.variable(files::TRUST_VARIABLE).is_none() {
            // The files are looked at after this, since they may change during a long wait.
            self.guards = self.await_locks(heritage)?;
        }
        // The last incarnation may have ended just then.
        self.leave_wings(heritage)?;
        renew_caches(heritage);
        let lost = files::claims::lost_to_others(&heritage.undo, term.me(), &incarnation.members);
        term.with(|state| state.logic.unmade.extend(lost))?;
        self.survey = Some(Survey::begin(heritage, incarnation, term.me(), term.rules().is_resuming));
        Ok(())
    }

    fn list_data(&self) -> Listing {
        self.term
            .warden
            .folder
            .as_ref()
            .map(|it| it.list_all(self.term.incarnation.origin))
            .unwrap_or_default()
    }

    fn verify(&mut self, heritage: &Heritage) -> Result<(), Failure> {
        let (Some(survey), incarnation) = (&self.survey, &self.term.incarnation) else { return Ok(()) };
        let is_trusted = self.term.warden.setting.variable(files::TRUST_VARIABLE).is_some();
        // Only now have the workers of every member ended, and so flushed their writes.
        renew_caches(heritage);
        let verify = || {
            let mut duty = survey.conclude(heritage)?;
            wings::enter(&mut duty, heritage.undo.wings_in_use())?;
            let is_resumed = heritage.manifest.id.founder != incarnation.founder.boot;
            (duty.is_resumed, duty.is_trusted) =
                (is_resumed && self.term.rules().is_resuming, is_resumed && is_trusted);
            duty.may_be_backup = duty.is_resumed && !files::tallies::is_latest(&heritage.undo);
            files::verify(&duty)?;
            // A machine that has been started again has the old name for its disks, but perhaps not the old files.
            let mut neighbours = incarnation.members.iter().filter(|it| it.disks == self.term.me().disks);
            let has_new_disks = !neighbours.any(|it| heritage.manifest.savers.contains(it));
            if !is_trusted {
                files::check_written(&duty, |place| is_resumed || has_new_disks && place.disks.is_some())?;
                files::claims::check(&duty, &heritage.undo, self.term.me(), &incarnation.members)?;
                files::check_workplaces(&heritage.undo, self.term.me(), incarnation.founder)?;
            }
            if is_resumed && !is_trusted {
                super::output::check_file(&self.term, heritage)?;
                files::premises::check(&self.term, &self.term.warden.setting, heritage)?;
                files::written::check_versions(&duty)?;
            }
            if !is_trusted {
                let (me, job) = (self.term.me(), &self.term.warden.setting.job);
                let runs_here =
                    |worker| incarnation.likely_runner(worker, &heritage.manifest, job) == Some(me);
                files::check_inputs(&heritage.undo, me, incarnation.changes.is_lossless, runs_here)?;
                if incarnation.changes.can_be_recalled() && incarnation.changes.is_lossless {
                    files::staged::check(&heritage.undo, me.disks, runs_here)?;
                }
                files::products::check(&heritage.undo, me, &incarnation.members)?;
                if heritage.manifest.roster.is_none() {
                    files::given::check(&heritage.undo, me)?;
                }
                sections::check(
                    heritage,
                    me,
                    &incarnation.members,
                    &self.term.warden.setting.ends.outputs(),
                )?;
                files::check_links(&heritage.undo, me, &incarnation.members)?;
            }
            self.check_others(&duty, heritage)?;
            if is_trusted {
                duty.silent.clear();
            } else {
                files::check_restored(&duty, &heritage.undo)?;
            }
            let machines = self.term.warden.setting.job.machines;
            files::restorers::check(
                &duty,
                &heritage.undo,
                incarnation,
                self.term.me(),
                machines,
                is_trusted,
            )?;
            files::fences::check(&mut duty, &heritage.undo, &self.is_own_process())?;
            files::check_code(&heritage.undo, self.term.me(), &incarnation.members)?;
            self.announce_earlier(&duty, heritage, is_trusted).map(|()| duty)
        };
        self.duty = verify().map_err(Failure::Obstacle)?;
        Ok(())
    }

    fn salvage(&self, id: restart::ShareId, found: &mut restart::Shares) {
        self.term
            .warden
            .folder
            .iter()
            .for_each(|folder| folder.salvage(self.term.incarnation.origin, id, found));
    }

    fn size(&self) -> u64 {
        lockclock_node::shortage::Gauge::of_warden().size()
    }

    fn room(&self) -> u64 {
        budget::room()
    }

    fn afford(&self, bytes: u64) -> Result<(), String> {
        budget::afford(bytes, self.term.host(self.term.me()))
    }

    fn return_memory(&self) {
        lockclock_launch::heap::trim();
    }

    fn claim(&self, claim: restart::Claim) {
        self.nodes().claim(claim);
    }

    fn check_workers(&self, heritage: &Heritage, shares: &[Arc<Share>]) -> Result<(), Failure> {
        let logged = BTreeSet::from_iter(heritage.undo.places().into_iter().map(|it| it.path));
        let stays = |path: &std::ffi::OsStr| {
            !std::path::Path::new(path).ancestors().any(|it| logged.contains(it.as_os_str()))
        };
        let mut workers =
            shares.iter().flat_map(|share| share.processes.keys().map(move |&worker| (worker, share)));
        let checked = workers.try_for_each(|(worker, share)| {
            let blueprint = process::blueprint(worker, share);
            super::processor::check(&blueprint.processor)
                .and_then(|()| process::check_backing(&blueprint, stays))
        });
        checked.map_err(|what| Failure::Obstacle(format!("{what} on {}", self.term.host(self.term.me()))))
    }

    fn confirm(&self, heritage: &Heritage) -> Result<(), Failure> {
        files::caches::renew(self.duty.paths());
        self.check_others(&self.duty, heritage).map_err(Failure::Obstacle)
    }

    async fn undo(&mut self, heritage: &Heritage, report: &mut Report) -> Result<(), Failure> {
        self.survey = None;
        let (term, mut duty) = (&self.term, std::mem::take(&mut self.duty));
        self.enter_wings(&mut duty, heritage)?;
        let aside = Aside::new(term.incarnation.origin, term.me().disks);
        let was_there = aside.path().exists();
        let (is_own, mut guards) = (self.is_own_process(), std::mem::take(&mut self.guards));
        let users = Users::new(&heritage.undo, &is_own);
        let undoing = Undoing::new(&duty, &users, &aside).map_err(Failure::Obstacle)?;
        let flags = files::restorers::Flags::new(&duty, &term.incarnation, term.me());
        let await_lease = || loop {
            flags.raise();
            if term.with(|state| state.logic.agreement.lease_left(term.warden.now()).is_some())? {
                return Ok(());
            }
            flags.lower();
            self.await_lease()?;
        };
        // The log may have the only copy of some files, and would end with the job.
        self.outlast("some files may be neither as they were nor as the program has left them", || {
            match undoing.run(&heritage.undo, &mut guards, await_lease) {
                Ok(spared) => report.spared = spared,
                Err(Failure::Obstacle(what)) if undoing.may_succeed_later() => return Ok(Some(what)),
                Err(failure) => return Err(failure),
            }
            Ok(None)
        })?;
        drop(flags);
        // Other members may have yet to put back what these guard.
        (self.guards, self.lock_files) = (guards, undoing.lock_files());
        report.copies = files::copies(&duty);
        announce_aside(&aside, was_there);
        // The log is about to say that they have been put back.
        let durable = term.warden.folder.is_some();
        files::sync(duty.paths().filter(|_| durable), durable).map_err(Failure::Obstacle)
    }

    fn hand_back(&mut self, heritage: &Heritage) -> Result<(), Failure> {
        self.leave_wings(heritage)?;
        let is_own = self.is_own_process();
        let users = Users::new(&heritage.undo, &is_own);
        for path in std::mem::take(&mut self.lock_files) {
            self.await_lease()?;
            files::remove_lock_file(&path, &mut self.guards, &users)
                .unwrap_or_else(|error| tracing::warn!(?path, "it stays, empty: {error}"));
        }
        let (incarnation, me) = (&self.term.incarnation, self.term.me());
        let aside = Aside::new(incarnation.origin, me.disks);
        let was_there = aside.path().exists();
        self.await_lease()?;
        files::products::set_aside(&heritage.undo, me, &incarnation.members, &users, &aside).map_err(
            |error| Failure::Obstacle(format!("what children have made cannot be set aside: {error}")),
        )?;
        announce_aside(&aside, was_there);
        Ok(())
    }

    fn remove_void_stashes(&mut self) -> Result<(), Over> {
        let mut void = Vec::from_iter(self.term.with(|state| std::mem::take(&mut state.void_stashes))?);
        // Each member begins at another, and finds most of the rest gone.
        let first = void.len() * self.term.place() / self.term.incarnation.members.len();
        void.rotate_left(first);
        files::stash::remove(&void);
        Ok(())
    }

    async fn start(&mut self, shares: Vec<Share>, input_read: usize) -> Result<(), Failure> {
        (self.guards, self.survey) = Default::default();
        let term = &self.term;
        let (interval, setting, disks) =
            (term.incarnation.attempt(0), &term.warden.setting, term.warden.me.disks);
        let reruns_children = setting.checkpoints.is_some_and(|it| it.reruns_children);
        let unstashed = restart::Allowance { size: self.size() }.unstashed(term.incarnation.members.len());
        let mut recorder =
            Recorder::new(interval, disks, &setting.ends.outputs(), reruns_children, unstashed);
        recorder.stashes.data =
            setting.data.as_ref().map(|it| it.path.canonicalize().unwrap_or_else(|_| it.path.clone()));
        recorder.stashes.is_data_private =
            term.warden.folder.iter().any(|it| it.is_private(&term.incarnation));
        let heritage = term.with(|state| state.logic.heritage.clone())?;
        heritage.iter().for_each(renew_caches);
        heritage.iter().for_each(|it| recorder.sections.inherit(it, term.me(), &term.incarnation.members));
        heritage.iter().for_each(|it| files::tallies::remove_old(&it.undo));
        let (members, manifest) = (&term.incarnation.members, heritage.as_ref().map(|it| &it.manifest));
        let runs_here = |worker| {
            manifest.and_then(|it| term.incarnation.likely_runner(worker, it, &setting.job))
                == Some(term.me())
        };
        recorder.staged = files::staged::Staged::of(
            heritage
                .as_ref()
                .map(|it| &it.undo)
                .filter(|_| setting.variable(files::TRUST_VARIABLE).is_none()),
            members.iter().any(|it| it.disks != disks),
            runs_here,
        );
        let signals = heritage.as_ref().map(|it| restart::SignalLedger::at(&it.undo, it.manifest.id));
        let (log, written) = heritage.map(|it| (it.undo, it.manifest.files)).unzip();
        let in_doubt = log.iter().flat_map(|it| locks::in_doubt(it, term.me(), &term.incarnation.members));
        complete(term.log(interval, in_doubt.collect()))?;
        let log = log.filter(|_| setting.variable(files::TRUST_VARIABLE).is_none());
        recorder.to_be_remade = log.as_ref().map(files::to_be_remade).unwrap_or_default();
        recorder.drafts = log.as_ref().map(files::drafts::Drafts::of).unwrap_or_default();
        let past = log.map(|log| files::looks::past(&log, disks)).unwrap_or_default();
        term.with(|state| {
            state.run.workers.past = past;
            state.run.workers.signals = signals.unwrap_or_default();
            state.run.workers.recorder = Arc::new(recorder.into());
            for share in shares.into_iter().map(Arc::new) {
                let unborn = || Worker { phase: Phase::Unborn(share.clone()), line: None, thread: None };
                state.run.workers.all.extend(share.processes.keys().map(|&worker| (worker, unborn())));
            }
        })?;
        self.note_written(&written.unwrap_or_default())?;
        let started = Running::start(term, input_read);
        self.nodes = Some(started.map_err(|error| Failure::Obstacle(format!("{error:#}")))?);
        Ok(())
    }

    async fn do_chore(&mut self, nodes: Which, chore: Chore) -> Result<Vec<Findings>, Failure> {
        let (findings, mut images): (_, Vec<_>) =
            unless_ended(self.nodes().send(nodes, chore))?.into_iter().unzip();
        self.image = images.pop().expect("a machine has a node");
        Ok(findings)
    }

    fn write_pages(&mut self, share: &Share) -> Result<(), Failure> {
        let image = OpenOptions::new().write(true).open(&self.image)?;
        Ok(share.of(None).try_for_each(|(page, bytes)| image.write_all_at(&bytes[..], page.start().0))?)
    }

    async fn revive(&mut self) -> Result<(), Failure> {
        self.term.with(|state| state.run.workers.may_revive = true)?;
        if self.term.incarnation.shares.is_empty() {
            return Ok(());
        }
        self.await_workers(|phase| !matches!(phase, Phase::Unborn(_)))?;
        // Only now do the workers have their locks again.
        let (term, setting) = (&self.term, &self.term.warden.setting);
        let is_in_section = |it: &&Heritage| it.undo.has_section_at(it.manifest.id);
        match term.with(|state| state.logic.heritage.as_ref().filter(is_in_section).cloned())? {
            Some(heritage) if setting.variable(files::TRUST_VARIABLE).is_none() => {
                sections::check(&heritage, term.me(), &term.incarnation.members, &setting.ends.outputs())
                    .map_err(Failure::Obstacle)
            }
            _ => Ok(()),
        }
    }

    fn check_childless(&self) -> Result<(), Failure> {
        let workers = self.term.with(|state| Vec::from_iter(state.run.nodes.workers.keys().copied()))?;
        let mut workers = workers.into_iter().filter_map(|it| rustix::process::Pid::from_raw(it as i32));
        let is_parent = workers.any(|it| !lockclock_sys::descendants::children_of(it).is_empty());
        match is_parent || self.nodes().has_orphans()? {
            true => Err(Failure::Obstacle("the program has a child".into())),
            false => Ok(()),
        }
    }

    fn check_past(&self) -> Result<(), Failure> {
        inquiries::obstacle(&self.term)?.map_or(Ok(()), |what| Err(Failure::Obstacle(what)))
    }

    fn keep_names(&mut self, names: restart::Names) -> Result<(), Over> {
        let recorder = self.term.with(|state| state.run.workers.recorder.clone())?;
        recorder.lock().expect("a panic aborts").take_over(names);
        Ok(())
    }

    fn go(&mut self) -> Result<(), Over> {
        self.term.with(|state| {
            (state.run.workers.is_pausing, state.run.workers.copied) = (false, 0);
            let standing =
                state.run.workers.all.values_mut().filter(|it| !matches!(it.phase, Phase::Running));
            standing.for_each(|worker| worker.order(&ToWorker::Go, Phase::Running));
        })
    }

    async fn pause(&mut self) -> Result<Census, Failure> {
        self.paused_at = Some(SystemTime::now());
        if self.term.with(|state| state.run.workers.feed.has_overflowed)? {
            return Err(Failure::Obstacle(format!("the program {}", super::input::HAS_OVERFLOWED)));
        }
        if self.term.with(|state| state.run.workers.is_ending)? {
            return Err(Failure::Obstacle(restart::HAS_ENDED.into()));
        }
        super::user_signals::check_passed_on(&self.term)?;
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
        Ok(self.term.with(|state| {
            let mut census = state.run.workers.departed.clone();
            census.has_settling = !state.run.workers.settling.is_empty();
            for (&id, worker) in &state.run.workers.all {
                if let Phase::Paused(standing) = &worker.phase {
                    census.add_standing(id, standing.barrier, &standing.tally.passes);
                }
            }
            census
        })?)
    }

    async fn halt(&mut self, written: &mut PageMap) -> Result<(), Failure> {
        self.order_preparation(written)?;
        self.await_prepared()
    }

    async fn prepare(
        &mut self,
        id: CheckpointId,
        written: &mut PageMap,
        report: &mut Report,
    ) -> Result<(), Failure> {
        if !matches!(self.term.rules().job.mode, Mode::Ranks(_)) {
            self.halt(written).await?;
        }
        let (term, durable) = (&self.term, self.term.warden.folder.is_some());
        super::user_signals::check_passed_on(term)?;
        super::user_signals::read_boards(term)?;
        // A later attempt would find nothing left to sync, and take the lost bytes for saved.
        let changed = self.sync_changes(Some(id)).map_err(|failure| match failure {
            Failure::Obstacle(what) => term.stop(what),
            Failure::Over => Over,
        })?;
        super::user_signals::log_ledger(term)?;
        report.input_read = term.with(|state| state.run.workers.feed.read())?;
        self.report_files(&changed, report)?;
        if durable {
            record(term, |it| it.note_written(&report.files, |_| true))?;
        }
        Ok(())
    }

    async fn flush_output(&mut self) -> Result<(), Over> {
        self.nodes().flush_output()
    }

    fn read_workers(&mut self, earlier: &LocalCheckpoint) -> Result<Vec<Share>, Failure> {
        self.refresh_ranks()?;
        self.log_held_locks()?;
        let job = &self.term.warden.setting.job;
        // Every node has done a chore since the workers stopped, so it has told of its orphans.
        self.term.with(|state| {
            state.run.saved_failures = state.run.failures.clone();
            state.check_sigterm()
        })??;
        self.budget = Budget::new(job.copies);
        read_in_parts(&self.prepared()?, |(worker, pid, shared), part| {
            process::read(*worker, *pid, shared.as_deref().unwrap_or_default(), part, earlier, &self.budget)
                .map_err(|error| {
                    Failure::Obstacle(format!("{} cannot be saved: {error}", job.name_of(*worker)))
                })
        })
    }

    fn read_pages(
        &mut self,
        pages: &PageMap,
        earlier: &LocalCheckpoint,
        is_budgeted: bool,
    ) -> Result<Vec<Share>, Failure> {
        let image = File::open(&self.image)?;
        read_in_parts(&Vec::from_iter(pages.blocks()), |&(block, pages), part| {
            let fill = process::pages_of(&image, is_budgeted.then_some(&self.budget));
            Ok(runs(block.pages(pages)).try_for_each(|run| part.read(None, run, &fill, earlier))?)
        })
    }

    async fn await_end(&mut self) -> Result<(), Over> {
        self.nodes.as_ref().map_or(Ok(()), Running::await_end)
    }

    fn sync_files(&mut self) -> Result<(), Failure> {
        let signals = [libc::SIGHUP, libc::SIGINT, libc::SIGKILL, libc::SIGTERM];
        let status = self.term.with(|state| state.logic.run.ending.as_ref().map_or(0, |it| it.status))?;
        if self.term.warden.folder.is_some() && status != 0 && signals.iter().all(|it| status != 128 + it) {
            record(&self.term, |recorder| [recorder.settle(), vec![Record::Failed]].concat())?;
        } else if self.term.warden.folder.is_some() && status == 0 {
            record(&self.term, Recorder::settle)?;
        }
        self.sync_changes(None).map(drop)
    }

    fn account(&mut self, report: &mut Report) -> Result<(), Failure> {
        let changed = self.term.with(|state| state.logic.heritage.as_ref().map(|it| it.undo.places()))?;
        let mut changed = changed.expect("it has been recovered");
        changed.retain(|place| place.disks.is_none_or(|disks| disks == self.term.me().disks));
        self.report_files(&changed, report)
    }

    fn review(&self, heritage: &Heritage) -> Result<(), Failure> {
        let (term, setting) = (&self.term, &self.term.warden.setting);
        if setting.variable(files::TRUST_VARIABLE).is_some() {
            return Ok(());
        }
        let doubt =
            || files::finished::doubt(term, setting, heritage).filter(|_| term.rules().wishes.may_be_new);
        let what = files::finished::change(term, setting, heritage)
            .or_else(|| {
                Some(format!("{} has lost its output", super::output::lost_file(term, heritage)?.display()))
            })
            .or_else(doubt);
        what.map_or(Ok(()), |what| Err(Failure::Obstacle(what)))
    }
}
