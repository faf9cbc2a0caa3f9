//! What the initiator and the members need of the world.
//!
//! A real warden gives each of the two a thread, and blocks in every `async` function here. The simulator polls them.
#![allow(async_fn_in_trait, reason = "no future is sent to another thread")]

use super::{Census, CheckpointId, Chore, Claim, Cost, Findings, Heritage, Incarnation, Note, Peer};
use super::{Intent, LocalCheckpoint, Reach, Record, Report, Share, ShareId, Shares, State};
use crate::disk::afresh::Listing;
use crate::job::{Ending, Job};
use lockclock_memory::PageMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

/// The incarnation has ended, or this machine's part in it has.
#[derive(Debug)]
pub struct Over;

/// Why an order was not carried out.
#[derive(Debug)]
pub enum Failure {
    /// As [`Over`].
    Over,
    /// What was in the way, in the user's words.
    Obstacle(String),
}

/// What is in the way of any wait for nodes or workers, once the program has ended.
pub const HAS_ENDED: &str = "the job has ended";
/// How the obstacle ends that no waiting removes: the signal that stops the job has changed the program's course.
pub const HAS_SEEN_SIGTERM: &str = "has seen a child fail, or a pipe or socket end, as SIGTERM came";
/// What is in the way of a checkpoint that does not fit.
pub const IS_TOO_LARGE: &str = "a machine has too little memory free for what has changed";

/// The most records in one note. Each may have a piece of a file.
const RECORDS_PER_NOTE: usize = 64;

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

/// What the user has asked for.
#[derive(Clone, Copy)]
pub struct Rules<'a> {
    /// With all the machines of the host list, and the copies that a checkpoint is to have.
    pub job: &'a Job,
    /// The time between checkpoints, unless that is to follow from their cost.
    pub every: Option<Duration>,
    /// Whether the job has named no mode, and so gives up going back where that would hold its program up.
    pub is_best_effort: bool,
    /// Whether the job has `--data`.
    pub has_data: bool,
    /// A hash of the builds of lockclock and the program that this machine had when its warden started.
    pub builds: Option<[u8; 32]>,
    /// The same for all machines that share their cores.
    pub kernel: u64,
    /// Whether it has `--resume`.
    pub is_resuming: bool,
    /// If so, what the user has said besides.
    pub wishes: Wishes<'a>,
    /// Whether all output goes through one command, which drops what it has seen before.
    pub has_head: bool,
    /// Whether the SIGTERM that stops the job may cut its output off further on, where no write would fail.
    pub is_output_relayed: bool,
    /// Whether what takes its output keeps an unfinished line to itself, and so may lose that.
    pub needs_whole_lines: bool,
    /// The file that takes its output, if one does.
    pub output_file: Option<super::Destination<'a>>,
    /// Whether the same command would empty that file, or may empty one that is hidden.
    pub empties_output: bool,
}

/// What only the user of a job that resumes can know.
#[derive(Clone, Copy, Default)]
pub struct Wishes<'a> {
    /// The folder of `--data`.
    pub folder: Option<&'a std::path::Path>,
    /// It may run from its start, if there is nothing to go on from.
    pub may_be_new: bool,
    /// It is to begin from before a signal.
    pub wants_earlier: bool,
    /// The reader has so many bytes of its output.
    pub print_from: Option<u64>,
}

impl Rules<'_> {
    /// Whether the output may go to a file that cannot be seen from here, by way of another machine's `srun`.
    pub fn is_output_hidden(&self) -> bool {
        self.output_file.is_none() && self.empties_output
    }
}

/// What the initiator tells the user.
#[derive(Debug)]
pub enum Remark<'a> {
    /// The job goes back, for this cause, to the checkpoint that had this cost.
    Restart(&'a str, Cost),
    /// It goes on from that checkpoint, with the incarnation's [changes](super::Changes).
    Regrouped(Cost),
    /// A machine's workers get little of the processor time that they could use.
    Straggler {
        /// Which.
        machine: Peer,
        /// How little.
        percent: u8,
        /// Whether it is made to leave.
        is_drained: bool,
    },
    /// The job that is resumed had ended, with this status.
    HadEnded(i32),
    /// There is no room for all the copies of that checkpoint.
    FewerCopies,
    /// So many of the next bytes of output may have been shown before.
    MayRepeat(u64),
    /// The program has failed, and a checkpoint from before this signal has been kept too.
    HasEarlier(i32),
    /// So many bytes of output are left for the job that resumes.
    KeepsOutput(u64),
    /// The job that is resumed had had more standard input than has come yet.
    AwaitsInput,
    /// The machines cannot change while the program has its lock on this file.
    AwaitsUnlock(&'a std::path::Path),
    /// This is in the way of a checkpoint.
    PutOff(&'a str),
    /// The same in a job that has named no mode, and runs on without one.
    Unprotected(&'a str),
}

/// What a job with `--data` has on disk before it goes on.
pub enum Entry<'a> {
    /// All of a share.
    Share(ShareId, &'a Share),
    /// It replaces the one before, and the shares of every checkpoint but the one that it [resumes from](super::Manifest::resumes_from).
    Heritage(&'a Heritage),
    /// So many bytes of output have been shown.
    Shown(u64),
}

/// One warden during one incarnation. Every wait ends with [`Over`] as soon as that incarnation has.
pub trait Driver {
    /// Which warden.
    fn me(&self) -> Peer;

    /// Which incarnation.
    fn incarnation(&self) -> &Incarnation;

    /// What the user has asked for.
    fn rules(&self) -> Rules<'_>;

    /// How messages name a member.
    fn host(&self, peer: Peer) -> &str;

    /// These bytes of the file that takes the output, if that can be read here.
    fn read_output_file(&self, _bytes: std::ops::Range<u64>) -> Option<Vec<u8>> {
        None
    }

    /// The time since the warden began.
    fn now(&self) -> Duration;

    /// The time of day, which is only ever told to the user.
    fn date(&self) -> SystemTime;

    /// Changes the state, and delivers the notes that it then has, in order.
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> Result<T, Over>;

    /// Waits until `look` finds something, but no longer than `patience`.
    async fn watch<T>(
        &self,
        patience: Duration,
        look: impl FnMut(&mut State) -> Option<T>,
    ) -> Result<Option<T>, Over>;

    /// Tells the user something, at once.
    fn say(&self, remark: Remark);

    /// Lets out the output that begins at `offset`, but for what this warden has let out before. The agreement is told
    /// once it is known to be out.
    fn show(&self, offset: u64, output: &[u8]);
    /// Returns once the file that takes the output has been changed so. Only a driver whose output is a file is asked.
    fn rewrite(&self, _rewrites: &[super::Rewrite]) -> Result<(), Over> {
        unreachable!("this driver's output is no file")
    }

    /// Returns once every member has logged that the program has done this, which cannot be undone. It is asked as `rewrite` is, or with `--data`.
    fn bar(&self, _what: &str) -> Result<(), Over> {
        unreachable!("this driver's output is no file")
    }

    /// Returns once it is too late for a SIGTERM to have caused an end, of a child or a pipe, that the checkpoint has.
    /// If one comes before, that is an obstacle.
    fn outwait_sigterm(&self) -> Result<(), Failure> {
        Ok(())
    }

    /// Writes to this machine's disk, if the job has `--data`.
    fn keep(&self, entry: Entry) -> Result<(), String>;

    /// Makes the checkpoint that has been proposed the last, and keeps the heritage that results. No record may go to
    /// the file that is being replaced.
    fn commit(&self) -> Result<Result<(), String>, Over> {
        self.change(|state| self.keep(Entry::Heritage(state.commit())))
    }

    /// Waits until `look` finds something.
    async fn until<T>(&self, look: impl FnMut(&mut State) -> Option<T>) -> Result<T, Over> {
        self.watch(Duration::MAX, look).await?.ok_or(Over)
    }

    /// This member's place.
    fn place(&self) -> usize {
        self.incarnation().place_of(self.me()).expect("only a member has work to do")
    }

    /// The member that conducts.
    fn initiator(&self) -> Peer {
        self.incarnation().members[0]
    }

    /// Sends a note to a member, which may be this one.
    fn send(&self, to: Peer, note: Note) -> Result<(), Over> {
        self.change(|state| state.post(to, note))
    }

    /// Sends one to every member.
    fn broadcast(&self, note: Note) -> Result<(), Over> {
        self.change(|state| state.broadcast(note))
    }

    /// Returns once these records are in the undo log of every member [that needs them](Reach). A warden logs one change at a time.
    async fn log(&self, interval: CheckpointId, records: Vec<Record>) -> Result<(), Over> {
        for records in records.chunks(RECORDS_PER_NOTE) {
            let reach = Reach::of(records, self.incarnation(), self.rules().has_data);
            self.change(|state| state.run.noted = 0)?;
            self.send(self.initiator(), Note::Undo(self.me(), interval, records.to_vec(), reach))?;
            planted::bug!(ChangedBeforeLogged => continue);
            self.until(|state| (state.run.noted == state.run.tree.log_holders()).then_some(())).await?;
        }
        Ok(())
    }

    /// Ends the incarnation, so that another is chosen.
    fn fail(&self, cause: String) {
        let _ = self.change(|state| state.fail(self.incarnation().number, cause));
    }

    /// For what keeps the incarnation from beginning. Takes its changes of members back, or else ends the job for this `reason`.
    fn refuse(&self, what: String, reason: impl FnOnce(String) -> String) -> Over {
        planted::bug!(RefusalEndsJob => return self.stop(reason(what)));
        if !self.incarnation().changes.can_be_recalled() {
            return self.stop(reason(what));
        }
        let (Ok(()) | Err(Over)) = self.change(|state| state.end_with(Intent::Recall(what.clone()), what));
        Over
    }

    /// Ends the job, which cannot be carried on.
    fn stop(&self, reason: String) -> Over {
        let _ = self.change(|state| state.agreement.end(Ending::failed(reason)));
        Over
    }
}

/// Some of a machine's nodes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Which {
    /// The one through whose image pages are saved and loaded.
    First,
    /// Every one.
    All,
}

/// One machine's nodes, workers and files during one incarnation. A wait fails with [`HAS_ENDED`] if it must.
pub trait Host {
    /// Fails if `--data` holds another job. Begins to find out which machines see the same files.
    fn inspect(&mut self, heritage: &Heritage) -> Result<(), Failure>;

    /// What this machine finds of other jobs in all of `--data`.
    fn list_data(&self) -> Listing {
        Listing::Unused
    }

    /// Fails if the files that fall to this machine cannot be put back without loss. Every member has inspected.
    fn verify(&mut self, heritage: &Heritage) -> Result<(), Failure>;

    /// Reads a share from any other machine's folder of `--data` that can be seen from here.
    fn salvage(&self, id: ShareId, found: &mut Shares);

    /// The bytes of memory that this machine has.
    fn size(&self) -> u64;

    /// The bytes that it has to spare.
    fn room(&self) -> u64;

    /// Says so if it has no room for so many more bytes.
    fn afford(&self, bytes: u64) -> Result<(), String>;

    /// Gives the machine back the memory that the warden has freed, and will not soon need again.
    fn return_memory(&self);

    /// Tells the nodes what the warden asks of the memory from now on. They begin with [`Claim::first`].
    fn claim(&self, _claim: Claim) {}

    /// Fails if the workers in these shares could not be brought back here, though the files were put back. None has been yet.
    fn check_workers(&self, _heritage: &Heritage, _shares: &[Arc<Share>]) -> Result<(), Failure> {
        Ok(())
    }

    /// Fails if another program has come to use those files since they were verified. The checkpoint may have taken long to copy.
    fn confirm(&self, _heritage: &Heritage) -> Result<(), Failure> {
        Ok(())
    }

    /// Puts back those of the files that fall to this machine, and with `--data` syncs them.
    ///
    /// Each change needs the warden's lease. One that has been paused may wake when a later incarnation is writing them.
    async fn undo(&mut self, heritage: &Heritage, report: &mut Report) -> Result<(), Failure>;

    /// Empties the [wings that are due](super::UndoLog::due_wings), and sets aside what children have made.
    /// Only a host that makes wings or watches children is asked.
    fn hand_back(&mut self, _heritage: &Heritage) -> Result<(), Failure> {
        unreachable!("this host makes no wing")
    }

    /// Obeys [`Order::Tidy`](super::Order::Tidy). Only a host that makes stashes is asked.
    fn remove_void_stashes(&mut self) -> Result<(), Over> {
        unreachable!("this host makes no stash")
    }

    /// Starts the nodes. They are to run the workers whose processes are in these shares, and `main` has read so much of its input.
    async fn start(&mut self, shares: Vec<Share>, input_read: usize) -> Result<(), Failure>;

    /// Has nodes do a chore, and gives what each has found.
    async fn do_chore(&mut self, nodes: Which, chore: Chore) -> Result<Vec<Findings>, Failure>;

    /// Writes a share's shared pages into the first node's image.
    fn write_pages(&mut self, share: &Share) -> Result<(), Failure>;

    /// Brings back the workers of the shares, and waits until each holds its locks again.
    async fn revive(&mut self) -> Result<(), Failure>;

    /// Lets the workers run.
    fn go(&mut self) -> Result<(), Over>;

    /// Obeys [`Order::Probe`](super::Order::Probe).
    fn check_childless(&self) -> Result<(), Failure> {
        Ok(())
    }

    /// Obeys [`Order::SpareLog`](super::Order::SpareLog).
    fn check_past(&self) -> Result<(), Failure> {
        Ok(())
    }

    /// The undo log has been dropped. Until the next interval only names are recorded, and those are logged only as it begins, with these.
    fn keep_names(&mut self, names: super::Names) -> Result<(), Over>;

    /// Asks the workers to stand still, and those at barriers to look again. Soon gives those that do stand.
    async fn pause(&mut self) -> Result<Census, Failure>;

    /// Has the workers prepare, which halts all their threads. Adds the pages that they have `written`, even if it then fails.
    async fn halt(&mut self, written: &mut PageMap) -> Result<(), Failure>;

    /// Does that unless they are ranks, which have halted on every machine by now. Begins an interval of the undo log, and
    /// fills in the files and the input of `report`. If a file cannot be synced, it stops the job.
    async fn prepare(
        &mut self,
        id: CheckpointId,
        written: &mut PageMap,
        report: &mut Report,
    ) -> Result<(), Failure>;

    /// Returns once all that the workers have written to standard output has been sent to the initiator.
    async fn flush_output(&mut self) -> Result<(), Over>;

    /// Reads the workers' processes, in any number of parts. A checkpoint begins with those.
    fn read_workers(&mut self, earlier: &LocalCheckpoint) -> Result<Vec<Share>, Failure>;

    /// The same for these pages of the first node's image. If that `is_budgeted`, it fails sooner than leave no room for others' shares.
    fn read_pages(
        &mut self,
        pages: &PageMap,
        earlier: &LocalCheckpoint,
        is_budgeted: bool,
    ) -> Result<Vec<Share>, Failure>;

    /// Returns once the program has ended here, and its output has been sent.
    async fn await_end(&mut self) -> Result<(), Over>;

    /// Syncs the files that have been changed since the last checkpoint, as [`Self::prepare`] does.
    fn sync_files(&mut self) -> Result<(), Failure>;

    /// Obeys [`Order::Account`](super::Order::Account), by filling in the files and the premises of `report`.
    fn account(&mut self, _report: &mut Report) -> Result<(), Failure> {
        Ok(())
    }

    /// Obeys [`Order::Review`](super::Order::Review). What has changed is an obstacle.
    fn review(&self, _heritage: &Heritage) -> Result<(), Failure> {
        Ok(())
    }
}
