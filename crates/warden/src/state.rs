//! What a warden's threads share, and the [`Term`] through which they reach it during one incarnation.
//!
//! There is one lock. Those who work for an incarnation wait on it in plain, blocking code, and every wait ends with
//! [`Over`] as soon as that incarnation has. So nothing of an old incarnation can change what a vote has reported.

mod scribe;
mod showing;

use super::files::stash;
use super::folder::Folder;
use super::network::{LastOffsets, Message, Network, NoteLink, Outgoing};
use super::run::Run;
use super::streams::{PIECE_BYTES, Streams, Up, tell};
use lockclock_launch::nodes::leftovers::Leftovers;
use lockclock_launch::nodes::rewrites;
use lockclock_launch::report::Progress;
use lockclock_launch::setting::Setting;
use lockclock_launch::terminal::say;
use lockclock_launch::turns::key_of;
use lockclock_launch::units::show_time;
use lockclock_protocol::restart::{
    self, Delivery, Driver, Entry, Failure, Incarnation, Note, Over, Peer, Remark, Rules, Saved, Wishes,
};
use serde_bytes::ByteBuf;
use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, RwLock};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant, SystemTime};

/// Passes on what the job's report must hear.
pub type Reporter = Box<dyn Fn(Progress) + Send + Sync>;

/// One machine's warden.
pub struct Warden {
    pub setting: Setting,
    pub me: Peer,
    /// Names the running kernel.
    kernel: u64,
    /// As in [`Rules::builds`](restart::Rules::builds).
    builds: [u8; 32],
    pub network: Network,
    pub streams: Streams,
    pub report: Reporter,
    /// With `--data`.
    pub folder: Option<Folder>,
    /// Held, before the state's lock, while the undo log or the heritage is changed both there and in memory.
    journal: Mutex<()>,
    /// Held for reading while it removes or renames for a worker.
    pub calls: RwLock<()>,
    /// The stashes that it has made, each with its interval. The log may never hear of one.
    stashes: Mutex<Vec<(restart::CheckpointId, PathBuf)>>,
    started: Instant,
    state: Mutex<State>,
    changed: Condvar,
}

pub struct State {
    pub logic: restart::State,
    pub run: Run,
    /// What the program has left running here. It is spared only if that end of the program's stands.
    pub leftovers: Option<Leftovers>,
    /// The children that are watched. They may outlive their incarnation, as those do.
    pub families: Vec<Arc<super::run::Family>>,
    /// The job is over, and the warden is about to leave those running.
    pub spares_leftovers: bool,
    /// The stashes that its last commit has made void.
    pub void_stashes: BTreeSet<PathBuf>,
    /// When a SIGTERM first reached this warden or a worker of its, since boot.
    signalled: Option<Duration>,
    /// When the head said that it has had one, likewise.
    pub asked_to_stop: Option<Duration>,
    /// Whether any that has reached this warden was not passed on by a worker.
    pub is_machine_signalled: bool,
    /// Whether its output can reach nobody any more, though Slurm still takes it.
    pub has_lost_srun: bool,
    /// The requests to leave or join that it has yet to answer.
    pub unanswered: usize,
    pub attachment: Attachment,
    /// Whether the head is gone that had the job's standard input.
    pub has_lost_input: bool,
    /// Whether a SIGTERM has told it to leave.
    pub has_notice: bool,
    /// The machines that have been drained, as the head has last said.
    pub drained: Vec<u16>,
    /// Whether the job has ever run without it.
    pub has_been_spare: bool,
    /// Why it has asked the job to go on without it, until the next incarnation.
    pub disk_error: Option<String>,
    /// What the warden of a `main` that has moved has sent.
    pub last_offsets: Option<LastOffsets>,
}

/// What a warden knows of its head.
#[derive(Default)]
pub struct Attachment {
    /// Counts its heads.
    pub number: u32,
    /// When it has last heard one.
    pub heard: Duration,
    /// Whether one has heard of the job's end, so that no other will come.
    pub knows_end: bool,
    /// The process that has brought the present one's streams stays for as long as this is open. sshd would close them when it ends.
    pub courier: Option<std::os::unix::net::UnixStream>,
}

impl State {
    pub fn note_sigterm(&mut self, time: Duration) {
        self.signalled = Some(self.signalled.map_or(time, |earlier| earlier.min(time)));
    }

    pub fn has_had_sigterm(&self) -> bool {
        self.signalled.or(self.asked_to_stop).is_some()
    }

    /// Fails if the checkpoint that is being taken has an end which that signal may have caused.
    pub fn check_sigterm(&self) -> Result<(), Failure> {
        let is_cause = |time: Option<Duration>, on_this_machine| {
            time.is_some_and(|it| it < self.run.saved_failures.doubtful_until(on_this_machine))
        };
        if is_cause(self.signalled, true) || is_cause(self.asked_to_stop, false) {
            return Err(Failure::Obstacle(format!("the program {}", restart::HAS_SEEN_SIGTERM)));
        }
        Ok(())
    }
}

/// Runs the initiator or the member to its end. Each of its waits blocks, so it need be polled only once.
pub fn complete<T>(task: impl Future<Output = T>) -> T {
    match std::pin::pin!(task).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(result) => result,
        Poll::Pending => unreachable!("a warden's waits block"),
    }
}

impl Warden {
    pub fn new(
        setting: Setting,
        me: Peer,
        network: Network,
        streams: Streams,
        report: Reporter,
        folder: Option<Folder>,
    ) -> Self {
        let resumes = setting.data.as_ref().is_some_and(|it| it.resume);
        let mut logic = restart::State::new(me, &setting.job, resumes.then(Saved::default));
        logic.agreement.patience = setting.patience();
        let state = Mutex::new(State {
            logic,
            run: Run::default(),
            last_offsets: None,
            leftovers: None,
            families: Vec::new(),
            spares_leftovers: false,
            void_stashes: BTreeSet::new(),
            signalled: None,
            asked_to_stop: None,
            is_machine_signalled: false,
            has_lost_srun: false,
            unanswered: 0,
            attachment: Attachment::default(),
            has_lost_input: false,
            has_notice: false,
            drained: Vec::new(),
            has_been_spare: false,
            disk_error: None,
        });
        let changed = Condvar::new();
        Self {
            builds: super::label::Label::of(&setting).builds(),
            setting,
            me,
            kernel: key_of(&std::fs::read("/proc/sys/kernel/random/boot_id").ok()),
            network,
            streams,
            report,
            folder,
            journal: Mutex::new(()),
            calls: RwLock::default(),
            stashes: Mutex::default(),
            started: Instant::now(),
            state,
            changed,
        }
    }

    /// With `--resume`, reads the folder. That may take minutes, so the warden must be beating already.
    pub fn read_folder(&self) {
        if let Some(folder) = self.folder.as_ref().filter(|_| self.setting.data.iter().any(|it| it.resume)) {
            // Once the job has formed, every machine has locked its own folder, and none can take another's for an orphan.
            let is_formed = |state: &mut State| {
                state.logic.number().is_some() || state.logic.agreement.ending().is_some()
            };
            self.wait(Duration::MAX, |state| is_formed(state).then_some(()));
            let wants_earlier = self.setting.checkpoints.is_some_and(|it| it.wants_earlier);
            let may_be_new = self.setting.data.iter().any(|it| it.may_be_new);
            let saved =
                folder.writes.watch(|| folder.saved(self.setting.job.machines, wants_earlier, may_be_new));
            if self.setting.variable(super::files::TRUST_VARIABLE).is_some() {
                folder.search().forgive();
            }
            self.with(|state| state.logic.handle_saved(saved));
        }
    }

    /// Kills what the program had left running at an end that no longer stands.
    pub fn end_leftovers(&self) {
        self.with(|state| state.leftovers.take()).into_iter().for_each(Leftovers::end);
    }

    /// To be told of each stash that it makes. A head removes those if the job is interrupted.
    pub fn note_stash(&self, interval: restart::CheckpointId, path: PathBuf) {
        if self.streams == Streams::Heads && self.folder.is_none() {
            tell(&Up::Stash(path.clone().into()));
        }
        self.stashes.lock().expect("a panic aborts").push((interval, path));
    }

    /// Removes the stashes of a job that has ended, unless it may be resumed.
    pub fn remove_stashes(&self) {
        if self.folder.is_none() {
            let named = self.lock().logic.heritage.as_ref().map(|it| it.undo.stashes());
            stash::remove(named.iter().flatten());
            stash::remove(self.stashes.lock().expect("a panic aborts").iter().map(|it| &it.1));
            let wings = |it: &restart::Heritage| {
                Vec::from_iter(it.undo.due_wings().chain(it.undo.wings_in_use()).cloned())
            };
            let wings = self.lock().logic.heritage.as_ref().map(wings);
            wings.iter().flatten().for_each(super::files::wings::abandon);
        }
    }

    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic aborts")
    }

    /// Changes the state, and wakes all who wait.
    pub fn with<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.lock();
        state.logic.agreement.note_awake(self.now());
        let result = change(&mut state);
        let now = self.now();
        state.logic.agreement.note_awake(now);
        if state.logic.follow(now) {
            state.run = Run::default();
        }
        self.changed.notify_all();
        result
    }

    /// Waits until `look` finds something, but no longer than `patience`.
    pub fn wait<T>(&self, patience: Duration, mut look: impl FnMut(&mut State) -> Option<T>) -> Option<T> {
        let mut found = None;
        let waited = self.changed.wait_timeout_while(self.lock(), patience, |state| {
            found = look(state);
            found.is_none()
        });
        drop(waited);
        found
    }

    /// The current incarnation, if there is one.
    pub fn term(self: &Arc<Self>) -> Option<Term> {
        Some(Term { warden: self.clone(), incarnation: self.lock().logic.run.incarnation.clone()? })
    }
}

/// A warden during one incarnation.
#[derive(Clone)]
pub struct Term {
    pub warden: Arc<Warden>,
    pub incarnation: Arc<Incarnation>,
}

impl Term {
    fn check(&self, state: &State) -> Result<(), Over> {
        if state.logic.works_for(&self.incarnation) { Ok(()) } else { Err(Over) }
    }

    /// Changes the state, and delivers the notes that come of that.
    pub fn with<T>(&self, change: impl FnOnce(&mut State) -> T) -> Result<T, Over> {
        self.warden.with(|state| {
            let result = self.check(state).map(|()| change(state))?;
            while let Some(delivery) = state.logic.poll_delivery() {
                match delivery {
                    Delivery::Here(from, note) => self.take(state, from, note),
                    Delivery::Away(hops, letter) => {
                        let letter = Outgoing::new(Message::Note(Box::new(letter)));
                        hops.into_iter().for_each(|to| self.link(state, to).send(letter.clone()));
                    }
                }
            }
            Ok(result)
        })
    }

    pub fn wait_for<T>(
        &self,
        patience: Duration,
        mut look: impl FnMut(&mut State) -> Option<T>,
    ) -> Result<Option<T>, Over> {
        self.warden.wait(patience, |state| self.check(state).map(|()| look(state)).transpose()).transpose()
    }

    pub fn wait<T>(&self, look: impl FnMut(&mut State) -> Option<T>) -> Result<T, Over> {
        self.wait_for(Duration::MAX, look)?.ok_or(Over)
    }

    /// Writes to this machine's folder, if the job has `--data`.
    fn write(&self, write: impl FnOnce(&Folder) -> io::Result<()>) -> Result<(), String> {
        let explain = |error| format!("cannot write to --data on {}: {error}", self.host(self.warden.me));
        self.warden
            .folder
            .as_ref()
            .map_or(Ok(()), |folder| folder.writes.watch(|| write(folder)))
            .map_err(explain)
            .inspect_err(|why| _ = self.step_aside(why))
    }

    /// Has the job go on without this machine, whose warden falls silent as if its disk hung, or else stops it. Returns when the
    /// incarnation is over. If that was so already, the next may have a use for this machine's vote.
    fn step_aside(&self, why: &str) -> Result<(), Over> {
        self.with(|state| state.disk_error = Some(why.into()))?;
        self.broadcast(Note::Unwritable)?;
        let copies = self.warden.setting.job.copies.into();
        let are_too_many =
            |state: &State| !self.incarnation.can_spare(state.logic.run.unwritable.len(), copies);
        self.wait(|state| are_too_many(state).then_some(()))?;
        Err(self.stop(why.into()))
    }

    fn link<'a>(&self, state: &'a mut State, to: Peer) -> &'a NoteLink {
        state.run.links.entry(to.machine).or_insert_with(|| {
            let (term, first) = (self.clone(), state.logic.opening_for(to, self.warden.now()));
            let fail = move || {
                term.warden.with(|state| state.logic.agreement.note_broken(to, term.now()));
                term.fail(format!("a connection to {} broke", term.host(to)))
            };
            self.warden.network.notes_to(to.machine, first, fail)
        })
    }

    /// Which `lockclock run` has started this machine's workers. Only the first part stays the same when the job is resumed.
    pub fn command(&self) -> (u16, u64) {
        let machine = if self.warden.streams == Streams::Own { self.warden.me.machine } else { 0 };
        (machine, self.incarnation.founder.boot)
    }

    /// Keeps all output beyond what has been `shown` for the job that resumes. That count `is_exact`, or the reader may have more.
    pub fn cut_output(&self, shown: u64, is_exact: bool) {
        if let Err(why) = self.keep(Entry::Shown(shown)) {
            let Over = self.stop(why);
        }
        self.warden.with(|state| {
            state.logic.agreement.note_shown(shown);
            state.logic.outlet.cut(is_exact);
        });
    }

    fn lock_journal(&self) -> MutexGuard<'_, ()> {
        self.warden.journal.lock().expect("a panic aborts")
    }

    /// Takes a member's note. The state's lock is held, which beats need too, so this never waits for the disk.
    fn take(&self, state: &mut State, from: Peer, note: Note) {
        match &note {
            Note::Undo(_, interval, records, _) if self.warden.folder.is_some() => {
                if state.logic.admit(*interval, records) {
                    // The scribe leaves only when the incarnation is over.
                    let _ = state
                        .run
                        .scribe
                        .get_or_insert_with(|| scribe::start(self.clone()))
                        .send((from, note));
                }
            }
            _ => state.logic.handle_note(from, note),
        }
    }
}

impl Driver for Term {
    fn me(&self) -> Peer {
        self.warden.me
    }

    fn incarnation(&self) -> &Incarnation {
        &self.incarnation
    }

    fn rules(&self) -> Rules<'_> {
        let setting = &self.warden.setting;
        Rules {
            job: &setting.job,
            every: setting.checkpoints.and_then(|it| it.every),
            is_best_effort: setting.is_best_effort(),
            has_data: self.warden.folder.is_some(),
            builds: Some(self.warden.builds),
            kernel: self.warden.kernel,
            is_resuming: setting.data.as_ref().is_some_and(|data| data.resume),
            wishes: Wishes {
                folder: setting.data.as_ref().filter(|it| it.resume).map(|it| &*it.path),
                may_be_new: setting.data.as_ref().is_some_and(|it| it.may_be_new),
                wants_earlier: setting.checkpoints.is_some_and(|it| it.wants_earlier),
                print_from: setting.checkpoints.and_then(|it| it.print_from),
            },
            has_head: self.warden.streams == Streams::Heads,
            is_output_relayed: setting.ends.is_relayed,
            needs_whole_lines: setting.ends.is_slurms && super::relay::may_keep_lines(),
            output_file: showing::destination(&self.warden),
            empties_output: setting.ends.is_emptied,
        }
    }

    fn host(&self, peer: Peer) -> &str {
        &self.warden.setting.machine(peer.machine).name
    }

    fn read_output_file(&self, bytes: std::ops::Range<u64>) -> Option<Vec<u8>> {
        // A head's file may not be the one that this machine finds.
        let (name, length) = self.warden.setting.ends.output_file.as_ref()?;
        let (file, mut found) =
            (std::fs::File::open(name).ok()?, vec![0; (bytes.end - bytes.start) as usize]);
        file.metadata().ok().filter(|it| it.len() >= *length)?;
        std::os::unix::fs::FileExt::read_exact_at(&file, &mut found, bytes.start).ok().map(|()| found)
    }

    fn now(&self) -> Duration {
        self.warden.now()
    }

    fn date(&self) -> SystemTime {
        SystemTime::now()
    }

    fn change<T>(&self, change: impl FnOnce(&mut restart::State) -> T) -> Result<T, Over> {
        self.with(|state| change(&mut state.logic))
    }

    async fn watch<T>(
        &self,
        patience: Duration,
        mut look: impl FnMut(&mut restart::State) -> Option<T>,
    ) -> Result<Option<T>, Over> {
        self.wait_for(patience, |state| look(&mut state.logic))
    }

    fn say(&self, remark: Remark) {
        match remark {
            Remark::Restart(_, cost)
                if self.incarnation.number == 1
                    && cost.taken.is_none()
                    && self.warden.setting.data.iter().any(|it| it.may_be_new) =>
            {
                say("--data has no checkpoint, so the job runs from its start")
            }
            Remark::HasEarlier(signal) => say(format_args!(
                "if the program has failed in answer to {}, --resume=before-signal goes on from before that",
                signal_hook::low_level::signal_name(signal).unwrap_or("a signal")
            )),
            Remark::Restart(cause, cost) => {
                let since = |taken: SystemTime| show_time(taken.elapsed().unwrap_or_default().as_secs_f64());
                let whither = match cost.taken {
                    Some(taken) => format!("checkpoint {}, of {} ago", cost.count, since(taken)),
                    None => format!("the start, {} ago", show_time(self.now().as_secs_f64())),
                };
                let (number, machines) = (self.incarnation.number, self.incarnation.members.len());
                say(format_args!(
                    "restart {number}: {cause}; going back to {whither}, on {machines} machines"
                ));
            }
            Remark::Regrouped(cost) => {
                let Incarnation { number, members, changes, .. } = &*self.incarnation;
                let tell = |peers: &[Peer], deed| {
                    let hosts = Vec::from_iter(peers.iter().map(|&it| self.host(it))).join(", ");
                    (!peers.is_empty())
                        .then(|| format!("{hosts} {} {deed}; ", if peers.len() > 1 { "have" } else { "has" }))
                };
                let refusal = changes
                    .refusal
                    .as_ref()
                    .map(|it| format!("the machines stay as they were, since {}; ", it.1));
                let news = String::from_iter(
                    [tell(&changes.left, "left"), tell(&changes.joined, "joined"), refusal]
                        .into_iter()
                        .flatten(),
                );
                say(format_args!(
                    "restart {number}: {news}going on from checkpoint {}, on {} machines",
                    cost.count,
                    members.len()
                ));
            }
            Remark::Straggler { machine, percent, is_drained } => say(format_args!(
                "{} holds the job back: its workers get {percent}% of the processor time that they could use{}",
                self.host(machine),
                if is_drained { ", so it is drained" } else { "; see what else runs there" }
            )),
            Remark::HadEnded(status) => say(format_args!(
                "this job had already ended with {status}, so nothing is run; remove its --data to run it anew"
            )),
            Remark::FewerCopies => say(
                "memory is short, so parts of that checkpoint have fewer copies until the next; another loss may stop the job",
            ),
            Remark::MayRepeat(bytes) => say(format_args!(
                "a lost machine may have shown the next {bytes} bytes of output already, so the job will not end with 0"
            )),
            Remark::KeepsOutput(bytes) => say(format_args!(
                "the signal may have cut the job's output off, so its last {bytes} bytes are kept for --resume to show"
            )),
            Remark::AwaitsInput => {
                say("waiting for the standard input that the job had before it was stopped")
            }
            Remark::AwaitsUnlock(path) => say(format_args!(
                "no machine leaves or joins until the program has unlocked {}, for which another may be waiting",
                path.display()
            )),
            Remark::PutOff(what) => say(format_args!("a checkpoint is put off, since {what}")),
            Remark::Unprotected(what) => say(format_args!(
                "no checkpoint can be taken for now, since {what}; the job runs on, but the loss of a machine may end it"
            )),
        }
    }

    fn show(&self, offset: u64, output: &[u8]) {
        self.warden.folder.iter().for_each(|folder| folder.search().note_output(offset, output));
        if self.warden.streams == Streams::Own {
            showing::show(self, offset, output);
        } else if !self.warden.lock().logic.outlet.is_cut() {
            let doubt = self.warden.lock().logic.outlet.offered_by_lost();
            if offset < doubt {
                tell(&Up::Offered(doubt));
            }
            let pieces = (offset..).step_by(PIECE_BYTES).zip(output.chunks(PIECE_BYTES));
            pieces.for_each(|(offset, piece)| tell(&Up::Output(offset, ByteBuf::from(piece))));
        }
    }

    fn rewrite(&self, all: &[restart::Rewrite]) -> Result<(), Over> {
        rewrites::in_pieces(all).try_for_each(|rewrite| {
            if self.warden.streams == Streams::Own {
                return rewrites::commit(&rewrite, self.warden.setting.syncs_output())
                    .map_err(|why| self.stop(why));
            }
            loop {
                let reader = self.wait(|state| state.logic.outlet.reader())?;
                tell(&Up::Rewrite(self.incarnation.number, rewrite.clone()));
                let answer = |state: &mut State| match std::mem::take(&mut state.run.nodes.is_rewritten) {
                    false => (state.logic.outlet.reader() != Some(reader)).then_some(false),
                    true => Some(true),
                };
                if self.wait(answer)? {
                    return Ok(());
                }
            }
        })
    }

    fn bar(&self, what: &str) -> Result<(), Over> {
        // Its lock keeps this warden to one change at a time.
        let recorder = self.with(|state| state.run.workers.recorder.clone())?;
        let recorder = recorder.lock().expect("a panic aborts");
        complete(self.log(recorder.interval, vec![restart::Record::Irreversible(what.into())]))
    }

    fn outwait_sigterm(&self) -> Result<(), Failure> {
        if self.warden.folder.is_none() {
            return Ok(());
        }
        let end = self.with(|state| state.run.saved_failures.doubtful_until(true))?;
        let verdict = self.wait_for(end.saturating_sub(lockclock_sys::warden::since_boot()), |state| {
            if state.logic.run.ending.is_some() && end > lockclock_sys::warden::since_boot() {
                return Some(Err(Failure::Obstacle(restart::HAS_ENDED.into())));
            }
            Some(state.check_sigterm()).filter(Result::is_err)
        })?;
        verdict.unwrap_or(Ok(()))
    }

    fn commit(&self) -> Result<Result<(), String>, Over> {
        let _journal = self.lock_journal();
        let (heritage, checkpoint, mut void, needed) = self.change(|state| {
            let earlier = state.heritage.as_ref().map(|it| it.undo.stashes()).unwrap_or_default();
            let heritage = state.commit();
            let needed = heritage.undo.stashes();
            let void = &earlier - &needed;
            (
                self.warden.folder.as_ref().map(|_| heritage.clone()),
                heritage.manifest.resumes_from(),
                void,
                needed,
            )
        })?;
        let keep = |heritage| self.write(|folder| folder.keep_heritage(&self.incarnation, &heritage));
        Ok(heritage.map_or(Ok(()), keep).inspect(|()| {
            let mut own = self.warden.stashes.lock().expect("a panic aborts");
            void.extend(own.extract_if(.., |it| it.0 < checkpoint && !needed.contains(&it.1)).map(|it| it.1));
            self.warden.lock().void_stashes.append(&mut void);
        }))
    }

    fn keep(&self, entry: Entry) -> Result<(), String> {
        let _journal = matches!(entry, Entry::Heritage(_)).then(|| self.lock_journal());
        let shown = if let Entry::Shown(bytes) = entry { Some(bytes) } else { None };
        let keepers = self.warden.folder.as_ref().zip(shown).map(|(folder, shown)| {
            let is_last = self.warden.lock().logic.agreement.ending().is_some();
            folder.search().keepers(&self.warden.setting, shown, is_last)
        });
        self.write(|folder| match entry {
            Entry::Share(id, share) => folder.keep_share(&self.incarnation, id, share),
            Entry::Heritage(heritage) => folder.keep_heritage(&self.incarnation, heritage),
            Entry::Shown(bytes) => {
                let showing = self.warden.lock().logic.showing();
                folder.keep_shown(&self.incarnation, (bytes, showing), &keepers.unwrap_or_default())
            }
        })
    }
}
