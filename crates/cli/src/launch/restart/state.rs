//! What a warden's threads share, and the [`Term`] through which they reach it during one incarnation.
//!
//! There is one lock. Those who work for an incarnation wait on it in plain, blocking code, and every wait ends with
//! [`Over`] as soon as that incarnation has. So nothing of an old incarnation can change what a vote has reported.

use super::folder::Folder;
use super::input::Input;
use super::network::Network;
use super::nodes::NodeState;
use super::notes::{Heritage, Note, Order, Report};
use super::shares::Shares;
use super::warden::Streams;
use super::workers::WorkerState;
use crate::launch::setting::Setting;
use lockclock_protocol::job::Ending;
use lockclock_protocol::restart::{Agreement, Holding, Incarnation, Peer};
use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::Sender;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// One machine's warden.
pub struct Warden {
    pub setting: Setting,
    pub me: Peer,
    pub network: Network,
    pub streams: Streams,
    /// With `--data`.
    pub folder: Option<Folder>,
    started: Instant,
    state: Mutex<State>,
    changed: Condvar,
}

pub struct State {
    pub agreement: Agreement,
    /// Absent until a member that knows the incarnation's checkpoint has sent it.
    pub heritage: Option<Heritage>,
    /// As in [`Holding`], for as long as the heritage is the one that was read from disk.
    pub era: Option<u32>,
    pub shares: Shares,
    pub input: Input,
    pub run: Run,
}

/// What lasts for one incarnation.
#[derive(Default)]
pub struct Run {
    pub incarnation: Option<Arc<Incarnation>>,
    pub is_over: bool,
    /// What this machine saw go wrong.
    pub cause: Option<String>,
    pub orders: VecDeque<Order>,
    /// At the conductor: the answers to its last order, by the member's place, and the output that it holds back.
    pub reports: BTreeMap<usize, Report>,
    pub output: Vec<u8>,
    /// How many members have kept this one's last `Undo`.
    pub noted: usize,
    pub is_adjourning: bool,
    pub nodes: NodeState,
    pub workers: WorkerState,
    links: BTreeMap<u16, Sender<Note>>,
}

/// The incarnation has ended, or this machine's part in it has.
#[derive(Debug)]
pub struct Over;

impl State {
    pub fn holding(&self) -> Holding {
        let manifest = self.heritage.as_ref().map(|it| &it.manifest);
        let (checkpoint, share_count) = (manifest.map(|it| it.id), manifest.map_or(0, |it| it.share_count));
        Holding { checkpoint, share_count, era: self.era.unwrap_or(0), shares: self.shares.whole() }
    }

    /// Acts on what the agreement has come to. Whatever a new incarnation does not begin from is dropped.
    fn follow(&mut self, me: Peer, now: Duration) {
        let number = self.run.incarnation.as_ref().map(|it| it.number);
        if let Some(current) = self.agreement.current().filter(|current| Some(current.number) != number) {
            let checkpoint = current.place_of(me).map(|_| current.checkpoint);
            // A job that resumes begins as one that fails at once, and so chooses among what its machines have read.
            let is_resuming = self.era.is_some() && current.number == 0;
            if !is_resuming {
                let is_stale = self.era.take().is_some() && current.source != me;
                self.heritage.take_if(|heritage| is_stale || Some(heritage.manifest.id) != checkpoint);
                self.shares.keep_only(checkpoint);
            }
            let incarnation = Some(Arc::new(current.clone()));
            self.run = Run { incarnation, is_over: is_resuming || checkpoint.is_none(), ..Run::default() };
        }
        self.run.is_over |= self.agreement.must_stop(now) || self.agreement.ending().is_some();
    }
}

impl Warden {
    pub fn new(
        setting: Setting,
        me: Peer,
        network: Network,
        streams: Streams,
        folder: Option<Folder>,
    ) -> Self {
        let job = &setting.job;
        let mut agreement = Agreement::new(me, job.machines, job.copies.into(), job.failure_timeout);
        let (mut shares, input, run) = Default::default();
        let (mut era, mut heritage) = (None, Some(Heritage::default()));
        if let Some(folder) = folder.as_ref().filter(|_| setting.data.as_ref().is_some_and(|it| it.resume)) {
            let (incarnation, read) = folder.heritage().unzip();
            (era, heritage, shares) = (Some(incarnation.map_or(0, |it| it + 1)), read, folder.shares());
            agreement.note_shown(folder.shown());
        }
        let state = Mutex::new(State { agreement, heritage, era, shares, input, run });
        Self {
            setting,
            me,
            network,
            streams,
            folder,
            started: Instant::now(),
            state,
            changed: Condvar::new(),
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
        let result = change(&mut state);
        state.follow(self.me, self.now());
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
        Some(Term { warden: self.clone(), incarnation: self.lock().run.incarnation.clone()? })
    }
}

/// A warden during one incarnation.
#[derive(Clone)]
pub struct Term {
    pub warden: Arc<Warden>,
    pub incarnation: Arc<Incarnation>,
}

impl Term {
    pub fn is_current(&self, state: &State) -> bool {
        state.run.incarnation.as_ref().is_some_and(|it| it.number == self.incarnation.number)
    }

    fn check(&self, state: &State) -> Result<(), Over> {
        (self.is_current(state) && !state.run.is_over).then_some(()).ok_or(Over)
    }

    pub fn with<T>(&self, change: impl FnOnce(&mut State) -> T) -> Result<T, Over> {
        self.warden.with(|state| self.check(state).map(|()| change(state)))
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

    /// This member's place.
    pub fn place(&self) -> usize {
        self.incarnation.place_of(self.warden.me).expect("only a member has work to do")
    }

    pub fn conductor(&self) -> Peer {
        self.incarnation.members[0]
    }

    /// Ends the incarnation, so that another is chosen.
    pub fn fail(&self, cause: String) {
        let _ = self.with(|state| (state.run.is_over, state.run.cause) = (true, Some(cause)));
    }

    /// Ends the job, which cannot be carried on.
    pub fn stop(&self, reason: String) -> Over {
        let _ =
            self.with(|state| state.agreement.end(Ending { status: Ending::FAILED, reason: Some(reason) }));
        Over
    }

    /// Writes to this machine's folder, if the job has `--data`.
    pub fn keep(&self, write: impl FnOnce(&Folder) -> std::io::Result<()>) -> std::io::Result<()> {
        let explain = |error| {
            std::io::Error::other(format!("cannot write to --data on {}: {error}", self.host(self.warden.me)))
        };
        self.warden.folder.as_ref().map_or(Ok(()), write).map_err(explain)
    }

    /// How messages name a member.
    pub fn host(&self, peer: Peer) -> &str {
        &self.warden.setting.cluster.hosts[usize::from(peer.machine)].name
    }

    pub fn send(&self, to: Peer, note: Note) -> Result<(), Over> {
        self.with(|state| self.post(state, to, note))
    }

    pub fn broadcast(&self, note: impl Fn() -> Note) -> Result<(), Over> {
        self.with(|state| self.incarnation.members.iter().for_each(|&to| self.post(state, to, note())))
    }

    fn post(&self, state: &mut State, to: Peer, note: Note) {
        if to == self.warden.me {
            return self.take(state, to, note);
        }
        let link = state.run.links.entry(to.machine).or_insert_with(|| {
            let (term, first) = (self.clone(), state.agreement.beat_for(to.machine, self.warden.now()));
            let fail = move || term.fail(format!("a connection to {} broke", term.host(to)));
            self.warden.network.notes_to(to.machine, first, fail)
        });
        let _ = link.send(note);
    }

    /// Takes a member's note.
    pub fn take(&self, state: &mut State, from: Peer, note: Note) {
        match note {
            Note::Order(order) => state.run.orders.push_back(order),
            Note::Report(report) => {
                state.run.reports.extend(self.incarnation.place_of(from).map(|it| (it, report)))
            }
            Note::Output(bytes) => state.run.output.extend_from_slice(&bytes),
            Note::Input(offset, bytes, is_whole) => state.input.add(offset, &bytes, is_whole),
            Note::Undo(origin, interval, records) => {
                if self.place() == 0 {
                    let others = self.incarnation.members[1..].iter();
                    others
                        .for_each(|&to| self.post(state, to, Note::Undo(origin, interval, records.clone())));
                }
                if let Err(error) = self.keep(|folder| folder.keep_records(interval, &records)) {
                    return state
                        .agreement
                        .end(Ending { status: Ending::FAILED, reason: Some(error.to_string()) });
                }
                state
                    .heritage
                    .as_mut()
                    .expect("workers run only when all have it")
                    .undo
                    .add(interval, records);
                self.post(state, origin, Note::Noted);
            }
            Note::Adjourn => state.run.is_adjourning = true,
            Note::Noted => state.run.noted += 1,
            Note::Heritage(heritage) => _ = state.heritage.get_or_insert(*heritage),
            Note::Piece(piece) => state.shares.take(piece),
        }
    }
}
