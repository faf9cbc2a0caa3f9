//! All that a warden knows, and how it takes notes and follows the agreement.
//!
//! Why it is safe. A vote reports what is held here, and is cast only once the warden's part in the incarnation is
//! over. From then on it takes no note of that incarnation, and neither its initiator nor its member gets to change anything.

use super::outlet::{Outlet, Showing};
use super::tree::{Delivery, Letter, Tree};
use super::{Agreement, Beat, Heritage, Holding, Incarnation, Input, Manifest, Note, Order, Peer, Report};
use super::{Attempt, Birth, CheckpointId, Ranking, Reach, Record, ShareId, Shares, Termination};
use crate::job::{Ending, Job};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const HAS_LEFT: &str = "a machine has left the job, which runs on without it";

/// One warden's.
pub struct State {
    pub(super) me: Peer,
    ranking: Ranking,
    /// Its side of the agreement.
    pub agreement: Agreement,
    /// Absent until a member that knows the incarnation's checkpoint has sent it.
    pub heritage: Option<Heritage>,
    /// For as long as the heritage is the one that was read from disk.
    disk: Option<Disk>,
    /// What it has read from its disk, while it waits for a heritage with a longer undo log.
    reserve: Option<Heritage>,
    pub(super) shares: Shares,
    /// Those that are known to be on its disk too.
    pub(super) kept: BTreeSet<ShareId>,
    /// What it knows for sure of the output that has not been shown.
    pub outlet: Outlet,
    /// So many bytes had been shown when this warden first looked at the output's file. What it knows of that file is from before.
    pub shown_at_first: Option<u64>,
    /// The job's standard input.
    pub input: Input,
    /// The calls of this machine's workers that are known to have changed nothing, though the log may have their records.
    /// When another machine dies, those are the calls that were waiting for it.
    pub unmade: BTreeSet<Attempt>,
    /// Machines have left in good order, and no worker has been started since.
    pub has_parted: bool,
    /// Whether it has left in good order, and waits only until the job runs without it.
    pub is_dismissed: bool,
    /// As in [`Holding`].
    pub(super) is_urged: bool,
    /// What lasts for one incarnation.
    pub run: Run,
}

/// What a vote says of a disk that has been read, as in [`Holding`] and [`Saved`].
struct Disk {
    era: u32,
    origin: Option<Result<u64, String>>,
    shown: u64,
}

/// See [`State::run`].
#[derive(Default)]
pub struct Run {
    /// Which.
    pub incarnation: Option<Arc<Incarnation>>,
    /// How the program has ended, as this machine's nodes tell it.
    pub ending: Option<Ending>,
    /// At the initiator: every worker seems to be blocked for good. The nodes must stay quiet until that is certain.
    pub is_still: bool,
    /// At the initiator, which runs `main`: what that has changed in its earlier output since the last commit.
    pub rewrites: Vec<super::Rewrite>,
    /// The initiator wants all that the workers have written, for the next commit. After SIGTERM it may not have shown the last.
    pub is_output_wanted: bool,
    /// It has asked for that since it last let the workers go, so no bound on what is held may be in its way.
    is_flushing: bool,
    /// At the initiator: the bytes of output beyond which the program waits for a checkpoint.
    pub(super) most_output: Option<usize>,
    /// About how many bytes have been added to the undo log since the last commit, or since it was dropped.
    pub(super) logged: u64,
    /// The name of the file that takes the job's output, if one is known to.
    pub output_file: Option<std::ffi::OsString>,
    /// At the initiator: the [`Note::Gather`]s that it has yet to answer.
    pub(super) gatherings: Vec<(Peer, super::Gathering)>,
    /// At the initiator: whether another member has sent any, as it does before it starts a child.
    pub has_gathered_for_others: bool,
    /// How many this member has sent, and how many of those have been answered.
    gathered: (u64, u64),
    /// As in the last answer.
    held_bytes: u64,
    /// The files and lengths of the [`Record::Uncopied`] that have come, until this machine's recorder takes them.
    pub uncopied: Vec<(Birth, u64)>,
    /// A [`Record::ManyReadings`] has come since the last attempt at a checkpoint.
    pub(super) has_many_readings: bool,
    /// The latest interval in which the program has done what cannot be undone.
    pub(super) exposed_in: Option<CheckpointId>,
    /// The latest for which that is in the log, and the latest for which an [`Order::Bar`] has put it there.
    barred_in: Option<CheckpointId>,
    pub(super) barred_by_order: Option<CheckpointId>,
    /// At the initiator: `main` has begun to wait for standard input.
    pub awaits_input: bool,
    /// At the initiator: the members whose [`Note::Crowded`] has yet to be answered.
    pub(super) crowded: BTreeSet<Peer>,
    pub(super) interruptions: super::interruption::Interruptions,
    /// When it first [was adjourning](Self::is_adjourning).
    pub(super) adjourning_since: Option<Duration>,
    /// At the initiator: output that no checkpoint has is waiting for its reader.
    pub(super) is_flowing: bool,
    /// How many holders have answered this member's last [`Note::Undo`].
    pub(super) noted: usize,
    /// For each member whose `Undo` waits for all: how many have kept that, of this one and its children.
    kept: BTreeMap<Peer, usize>,
    /// Whether a change may have been made whose record has not come here.
    pub(super) may_lack_records: bool,
    pub(super) tree: Tree,
    /// Whether every member has answered an order, and so knows of the incarnation.
    is_known_to_all: bool,
    pub(super) pieces_on_their_way: usize,
    is_over: bool,
    /// What this machine saw go wrong.
    cause: Option<String>,
    /// The checkpoint that is about to be committed.
    pub(super) proposal: Option<Manifest>,
    /// Its output, as far as that has come ahead of it.
    pub(super) proposed_output: Option<Arc<serde_bytes::ByteBuf>>,
    pub(super) orders: VecDeque<Order>,
    /// The answers to the last order from this member down, by place. At the initiator: the output that it holds back.
    pub(super) reports: BTreeMap<usize, Report>,
    pub(super) output: Vec<u8>,
    /// At the initiator: the members that have asked for a last checkpoint, each with its latest reason.
    pub(super) terminations: BTreeMap<Peer, Termination>,
    /// At the initiator: what calls for other members, and whether a [`Note::Starved`] has come.
    pub(super) calls: super::regrouping::Calls,
    pub(super) has_complaint: bool,
    /// This machine's, at the last look.
    pub pace: super::Pace,
    /// Whether this machine is to [leave](State::leave_at_once) if its memory runs out, where that would end the job.
    pub is_undersized: bool,
    /// For its vote.
    pub(super) intent: Option<super::Intent>,
    /// The members that cannot write to `--data`.
    pub unwritable: BTreeSet<Peer>,
    /// At the initiator: no more changes to files are logged, and so none is made.
    pub(super) is_log_closed: bool,
    /// The last admitted record of something that cannot be undone, which may still be on its way to the disk.
    pub(super) irreversible: Option<(CheckpointId, String)>,
    outbox: VecDeque<Delivery>,
}

impl Run {
    /// Whether the job is known to be about to stop at a checkpoint.
    pub fn is_adjourning(&self) -> bool {
        !self.terminations.is_empty()
    }

    /// Whether the program must wait for the reader of its output, though no checkpoint does, or for a checkpoint to take that.
    pub fn is_output_backed_up(&self) -> bool {
        const MAX_BACKLOG: usize = 1 << 20;
        self.is_flowing && self.output.len() > MAX_BACKLOG || self.is_output_full() && !self.is_flushing
    }

    /// Whether so much output is held that the program waits for a checkpoint. Every member is sent that.
    pub(super) fn is_output_full(&self) -> bool {
        self.most_output.is_some_and(|most| self.output.len() > most)
    }

    /// At the initiator: whether the job is to stop, or a machine to leave.
    pub(super) fn is_urgent(&self) -> bool {
        self.is_adjourning() || !self.calls.leavers.is_empty()
    }
}

/// What a warden that resumes has read from its disk.
#[derive(Default)]
pub struct Saved {
    /// With the last incarnation that its machine was in.
    pub heritage: Option<(u32, Heritage)>,
    /// As in [`Holding`]. An empty disk has none.
    pub origin: Option<Result<u64, String>>,
    /// Of any checkpoint.
    pub shares: Shares,
    /// Bytes of output that were shown.
    pub shown: u64,
    /// What is known of the rest.
    pub showing: Showing,
    /// The user has asked for the checkpoint from before a signal.
    pub wants_earlier: bool,
    /// The user would have the job start afresh if no machine has anything.
    pub may_be_new: bool,
    /// Some of it is from other folders than this warden's own, so it is to be written again.
    pub is_adopted: bool,
}

impl State {
    /// A warden that has just started, at time zero.
    pub fn new(me: Peer, job: &Job, saved: Option<Saved>) -> Self {
        let mut agreement = Agreement::new(me, Ranking::of(job), job.copies.into(), job.failure_timeout);
        agreement.is_resuming = saved.is_some();
        let (disk, reserve, shares, kept, input, unmade, run) = Default::default();
        let heritage = Some(Heritage::default());
        let mut state = Self {
            me,
            ranking: Ranking::of(job),
            agreement,
            heritage,
            disk,
            reserve,
            shares,
            kept,
            input,
            unmade,
            run,
            outlet: Outlet::default(),
            shown_at_first: None,
            has_parted: false,
            is_dismissed: false,
            is_urged: false,
        };
        saved.into_iter().for_each(|saved| state.adopt(saved));
        state
    }

    fn adopt(
        &mut self,
        Saved { heritage, origin, shares, shown, showing, wants_earlier, may_be_new, is_adopted }: Saved,
    ) {
        let (incarnation, heritage) = heritage.unzip();
        self.disk = Some(Disk { era: incarnation.map_or(0, |it| it + 1), origin, shown });
        // Any disk that has a checkpoint has a later era. If none has, the initiator takes a census before the job starts.
        let heritage = heritage.or(may_be_new.then(Heritage::default));
        self.heritage = heritage.map(|it| it.reopened(wants_earlier));
        self.outlet.left = showing;
        (self.kept, self.shares) = (shares.sizes().into_keys().filter(|_| !is_adopted).collect(), shares);
    }

    /// For a warden that began as if its disk were empty, so that it could beat while it read that. It must not have voted.
    /// If the job has gone on without it meanwhile, the disk is of no use.
    pub fn handle_saved(&mut self, saved: Saved) {
        if self.disk.is_some() {
            self.adopt(saved);
        }
    }

    /// What is to be on disk with the count of the bytes that have been shown.
    pub fn showing(&self) -> Showing {
        self.outlet.showing(&self.agreement)
    }

    /// The number of the incarnation that it has last acted on.
    pub fn number(&self) -> Option<u32> {
        self.run.incarnation.as_ref().map(|it| it.number)
    }

    /// Whether it still works for an incarnation.
    pub fn works_for(&self, incarnation: &Incarnation) -> bool {
        self.number() == Some(incarnation.number) && !self.run.is_over
    }

    /// To follow every change. Acts on what the agreement has come to, and tells whether that is a new incarnation.
    /// Whatever that does not begin from is dropped. A spare keeps the shares that it does, in case their other copies are lost.
    pub fn follow(&mut self, now: Duration) -> bool {
        let new = self.agreement.shared_current().filter(|current| Some(current.number) != self.number());
        let is_new = new.map(|incarnation| self.enter(incarnation)).is_some();
        if self.run.is_adjourning() {
            self.run.adjourning_since.get_or_insert(now);
        }
        if self.may_go() {
            self.agreement.give_up(Ending { status: 0, reason: Some(HAS_LEFT.into()) });
        }
        let barred_in = self.agreement.note_barred(self.run.barred_in);
        let is_barred = self.heritage.as_ref().is_some_and(|it| barred_in >= Some(it.manifest.id));
        self.run.is_over |= self.agreement.must_stop(is_barred, now) || self.agreement.ending().is_some();
        is_new
    }

    fn enter(&mut self, incarnation: Arc<Incarnation>) {
        self.outlet.enter(incarnation.number, incarnation.members.first() == Some(&self.me));
        let checkpoint = incarnation.place_of(self.me).map(|_| incarnation.checkpoint);
        // A job that resumes begins as one that fails at once, and so chooses among what its machines have read.
        let is_resuming = self.disk.is_some() && incarnation.number == 0;
        if !is_resuming {
            let is_heir = incarnation.heirs.contains(&self.me);
            let reserve = self.reserve.take();
            self.heritage = self.heritage.take().or(reserve);
            if is_heir && self.run.proposal.as_ref().map(|it| it.id) == checkpoint {
                self.commit();
            }
            self.disk = None;
            let given_up = if is_heir { None } else { self.heritage.take() };
            self.reserve = if incarnation.reserves.contains(&self.me) { given_up } else { None };
            self.shares.keep_only(incarnation.checkpoint);
        }
        planted::bug!(SpareForgetsShares if checkpoint.is_none() => self.shares = Shares::default());
        self.is_dismissed =
            checkpoint.is_none() && (self.is_dismissed || incarnation.changes.dismissed.contains(&self.me));
        let is_over = is_resuming || checkpoint.is_none();
        let tree = Tree::new(self.me, &incarnation, self.ranking).unwrap_or_default();
        self.run = Run { incarnation: Some(incarnation), tree, is_over, ..Run::default() };
        self.offer_if_spare();
    }

    pub(super) fn offer_if_spare(&mut self) {
        if self.run.incarnation.as_ref().is_some_and(|it| it.place_of(self.me).is_none()) {
            self.agreement.offer(Holding {
                shares: self.shares.sizes(),
                is_urged: self.is_urged,
                ..Holding::default()
            });
        }
    }

    /// Whether the program has done what cannot be undone since the last checkpoint, as far as this member has heard.
    pub fn is_barred(&self) -> bool {
        self.heritage.as_ref().is_some_and(|it| self.run.barred_in >= Some(it.manifest.id))
    }

    /// Whether the job could go on from its checkpoint if this incarnation failed now, as far as this member can tell.
    pub fn can_go_back(&self, now: Duration) -> bool {
        !self.is_barred() && self.agreement.is_with_majority(now)
    }

    /// Whether it has all of that share in its memory.
    pub fn has_share(&self, id: ShareId) -> bool {
        self.shares.get(id).is_some()
    }

    /// Notes that this warden's head has gone. A checkpoint that has only been proposed here may have been committed.
    pub fn lose_reader(&mut self) {
        let manifests = self.heritage.iter().map(|it| &it.manifest).chain(&self.run.proposal);
        let due = manifests.map(|it| it.output_offset + it.due_output().len() as u64).max();
        self.outlet.lose_reader(due.unwrap_or(0));
    }

    pub(super) fn owes_output(&self) -> bool {
        self.heritage.as_ref().is_some_and(|it| it.manifest.footprint.owes_output())
    }

    /// Obeys an [`Order::Bar`].
    pub(super) fn bar(&mut self, interval: CheckpointId, what: String) {
        let (run, undo) = (&mut self.run, &mut self.heritage.as_mut().expect("it has been recovered").undo);
        undo.add(interval, vec![Record::Irreversible(what)]);
        for latest in [&mut run.exposed_in, &mut run.barred_in, &mut run.barred_by_order] {
            *latest = Some(interval).max(*latest);
        }
    }

    /// Gives its checkpoint up for the job's start.
    pub(super) fn rewind(&mut self, start: Heritage) {
        (self.heritage, self.reserve, self.shares) = (Some(start), None, Shares::default());
    }

    /// Makes the checkpoint that has been proposed the last, and drops what only the one before it needs.
    pub fn commit(&mut self) -> &Heritage {
        let heritage = self.heritage.as_mut().expect("it has been recovered");
        heritage.advance(self.run.proposal.take().expect("one has been proposed"));
        self.kept.retain(|id| id.0 == heritage.manifest.id);
        self.shares.keep_only(heritage.manifest.id);
        heritage
    }

    /// Ends its part in an incarnation, if it still works for that, so that another is chosen.
    pub fn fail(&mut self, number: u32, cause: String) {
        if self.number() == Some(number) && !self.run.is_over {
            (self.run.is_over, self.run.cause) = (true, Some(cause));
        }
    }

    /// Says that nothing of an incarnation runs on this machine any more, which leaves it `room` for so many bytes.
    pub fn vote(&mut self, incarnation: &Incarnation, room: u64, now: Duration) {
        if self.number() == Some(incarnation.number) && self.agreement.ending().is_none() {
            let heritage = self.heritage.as_ref().or(self.reserve.as_ref());
            let (manifest, is_from_disk) =
                (heritage.map(|it| &it.manifest), self.disk.is_some() || self.heritage.is_none());
            let holding = Holding {
                checkpoint: manifest.map(|it| it.id),
                savers: manifest.map(|it| it.savers[..].into()).unwrap_or_default(),
                proposal: self.run.proposal.as_ref().map(|it| it.id),
                era: self.disk.as_ref().map_or(0, |disk| disk.era),
                origin: self.disk.as_ref().and_then(|disk| disk.origin.clone()),
                records: match heritage {
                    Some(heritage) if is_from_disk => heritage.undo.records().count(),
                    _ => usize::MAX,
                },
                may_lack_records: self.run.may_lack_records,
                shares: self.shares.sizes(),
                room: Some(room),
                has_own_files: manifest
                    .is_some_and(|it| it.files.keys().any(|it| it.disks == Some(self.me.disks))),
                intent: self.run.intent.clone(),
                is_urged: false,
            };
            // Only now, since a disk that comes too late to vote may be another job's.
            self.agreement.note_shown(self.disk.as_ref().map_or(0, |disk| disk.shown));
            self.agreement.vote(self.run.cause.clone(), holding, now);
        }
    }

    /// Whether the records of a [`Note::Undo`] are to be kept. If so, they must be written to any disk and then handled.
    pub fn admit(&mut self, interval: CheckpointId, records: &[Record]) -> bool {
        for record in records.iter().filter(|_| !self.run.is_log_closed) {
            if let Record::Irreversible(what) = record {
                self.run.irreversible = Some((interval, what.clone()));
            }
        }
        !self.run.is_log_closed
    }

    /// Has a note sent to a member, which may be this one.
    pub fn post(&mut self, to: Peer, note: Note) {
        self.handle_letter(Letter { from: self.me, to: Some(to), note });
    }

    /// Has one sent to every member.
    pub fn broadcast(&mut self, note: Note) {
        self.handle_letter(Letter { from: self.me, to: None, note });
    }

    /// Takes a letter of the incarnation that it works for. It may be for this member, or for others, or both.
    pub fn handle_letter(&mut self, letter: Letter) {
        let (hops, outbox) = (self.run.tree.next_hops(&letter), &mut self.run.outbox);
        if hops.is_empty() {
            return outbox.push_back(Delivery::Here(letter.from, letter.note));
        }
        let own = letter.to.is_none().then(|| Delivery::Here(letter.from, letter.note.clone()));
        outbox.extend([Delivery::Away(hops, letter)].into_iter().chain(own));
    }

    /// The beat with which a connection to a member is to begin.
    pub fn opening_for(&mut self, member: Peer, now: Duration) -> Beat {
        self.agreement.opening_for(member.machine, !self.run.is_known_to_all, now)
    }

    /// Asks the initiator to gather the output. Gives what tells whether that has been done.
    pub fn gather(&mut self, how: super::Gathering) -> impl Fn(&Self) -> Option<u64> + use<> {
        self.post(self.run.incarnation.as_ref().expect("it works for one").members[0], Note::Gather(how));
        self.run.gathered.0 += 1;
        let number = self.run.gathered.0;
        move |state| (state.run.gathered.1 >= number).then_some(state.run.held_bytes)
    }

    /// What to do next with a note.
    pub fn poll_delivery(&mut self) -> Option<Delivery> {
        self.run.outbox.pop_front()
    }

    /// Takes a note from a member of the incarnation that it works for. With `--data`, an undo record must be on disk first.
    pub fn handle_note(&mut self, from: Peer, note: Note) {
        let incarnation = self.run.incarnation.clone().expect("it works for one");
        match note {
            Note::Order(order) => {
                self.run.is_known_to_all |= !matches!(order, Order::Inspect);
                match order {
                    Order::Pause | Order::Finish => self.run.is_output_wanted = true,
                    Order::Commit => (self.run.is_output_wanted, self.run.logged) = (false, 0),
                    _ => {}
                }
                match order {
                    Order::Pause | Order::Finish | Order::Flush => self.run.is_flushing = true,
                    Order::Go => self.run.is_flushing = false,
                    _ => {}
                }
                self.run.orders.push_back(order)
            }
            Note::Report(reports) => {
                self.run.reports.extend(reports);
                let is_whole = self.run.reports.len() == self.run.tree.subtree_size();
                if let Some(parent) = self.run.tree.parent().filter(|_| is_whole) {
                    let reports = std::mem::take(&mut self.run.reports);
                    self.post(parent, Note::Report(reports.into_iter().collect()));
                }
            }
            Note::Output(bytes) => self.run.output.extend_from_slice(&bytes),
            Note::Input(offset, bytes, rest) => self.input.add(offset, &bytes, rest),
            Note::InputSource(source) => self.input.source = Some(source),
            Note::Undo(origin, interval, records, reach) => {
                let is_initiator = incarnation.members[0] == self.me;
                if is_initiator {
                    let letter = Letter {
                        from: self.me,
                        to: None,
                        note: Note::Undo(origin, interval, records.clone(), reach),
                    };
                    self.run.outbox.push_back(Delivery::Away(self.run.tree.children().to_vec(), letter));
                }
                for record in &records {
                    self.run.logged += record.bytes();
                    self.run.has_many_readings |= matches!(record, Record::ManyReadings);
                    if matches!(record, Record::Irreversible(_) | Record::Exposed) {
                        self.run.exposed_in = self.run.exposed_in.max(Some(interval));
                    }
                    if matches!(record, Record::Irreversible(_)) {
                        self.run.barred_in = self.run.barred_in.max(Some(interval));
                    }
                    if let &Record::Uncopied(_, birth, length) = record.unwrapped() {
                        self.run.uncopied.push((birth, length));
                    }
                }
                let heritage = self.heritage.as_mut().expect("workers run only when all have it");
                heritage.undo.add(interval, records);
                if reach == Reach::All && !is_initiator {
                    self.note_kept(origin);
                } else if self.run.tree.holds_log() {
                    self.post(origin, Note::Noted);
                }
            }
            Note::Kept(origin) => self.note_kept(origin),
            Note::Adjourn(termination) => _ = self.run.terminations.insert(from, termination),
            Note::Drain(member) => {
                self.run.calls.leavers.extend(incarnation.place_of(member).map(|_| member))
            }
            Note::Starved => self.run.has_complaint = true,
            Note::Crowded => _ = self.run.crowded.insert(from),
            Note::Cancel(id, why) => self.run.interruptions.cancel(id, why),
            Note::Hasten(id, left) => self.run.interruptions.hastened = Some((id, left)),
            Note::Unwritable => _ = self.run.unwritable.insert(from),
            Note::OutputFile(name) => self.run.output_file = Some(name),
            Note::Gather(how) => {
                self.run.has_gathered_for_others |= from != self.me;
                self.run.gatherings.push((from, how))
            }
            Note::Gathered(held) => {
                (self.run.gathered.1, self.run.held_bytes) = (self.run.gathered.1 + 1, held)
            }
            Note::Noted => self.run.noted += 1,
            Note::Heritage(heritage) => _ = self.heritage.get_or_insert(*heritage),
            Note::Piece(piece) => {
                if !self.run.interruptions.is_cancelled(piece.checkpoint()) {
                    self.shares.take(piece);
                }
                self.post(from, Note::Taken);
            }
            Note::Taken => self.run.pieces_on_their_way -= 1,
        }
    }

    /// A member's record that waits for all is kept here, or by one child and all below that.
    fn note_kept(&mut self, origin: Peer) {
        let count = self.run.kept.entry(origin).or_default();
        *count += 1;
        planted::bug!(KeptBeforeChildrenHave => *count = self.run.tree.children().len() + 1);
        if *count > self.run.tree.children().len() {
            self.run.kept.remove(&origin);
            match self.run.tree.parent().filter(|_| !self.run.tree.holds_log()) {
                Some(parent) => self.post(parent, Note::Kept(origin)),
                None => self.post(origin, Note::Noted),
            }
        }
    }
}
