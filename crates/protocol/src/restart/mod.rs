//! The logic of `--on-failure restart`, which lives outside the job that it restarts.
//!
//! Each machine has a *warden*, a process that outlives failures. The wardens run the job as a series of
//! [`Incarnation`]s, each an ordinary job with fresh nodes. They agree on the next when one fails (`agreement`, `election`, `witness`), by a `beat` to
//! their `audience`, and
//! choose its machines (`selection`, `lapses`), its checkpoint (`succession`), and where each part of that is to be held and run (`custody`).
//! Machines also leave and join in good order (`regrouping`), as `stragglers` are made to. If every copy of a part is lost, the job may `rewind`.
//!
//! In each incarnation, the first member is the `initiator`. It gives one order at a time to every `member`, itself
//! included, by `notes`, which pass along a `tree`. A checkpoint is taken at a moment that `cut` finds consistent, and nodes do `chores` for it.
//! An attempt drafts in `rounds`, chooses its holders by `placement`, stays within each machine's `budget`, and is open to `interruption`.
//! What must outlive a machine is in the `state` of several: the `shares` of a checkpoint, of which each member saves a `local_checkpoint`, the `undo` log, standard
//! `input`, and output that has not been shown. The log tells what must still be there (`inventory`), and what was read before it was changed (`precedence`).
//!
//! The initiator and the member are long sequences of steps, so they are written as `async` functions, of which the
//! compiler makes the state machines. They reach the world only through a [`Driver`] and a [`Host`].

mod agreement;
mod allowance;
mod audience;
mod beat;
mod budget;
mod bursts;
mod chores;
mod custody;
mod cut;
mod driver;
mod dropping;
mod earlier;
mod election;
mod initiator;
mod input;
mod interruption;
mod inventory;
mod lapses;
mod local_checkpoint;
mod member;
mod notes;
mod outlet;
mod output_file;
mod packed;
mod past;
mod placement;
mod precedence;
mod premises;
mod ranking;
mod reach;
mod regrouping;
mod rewind;
mod rewrite;
mod rounds;
mod selection;
mod shares;
mod signals;
mod state;
mod stragglers;
mod succession;
pub mod tally;
#[cfg(test)]
mod tests;
mod tree;
mod undo;
mod witness;

pub use agreement::Agreement;
pub use allowance::Allowance;
pub use beat::Beat;
pub use budget::{Claim, Ledger};
pub use bursts::{Burst, BurstEnd, Stamp, TallyFile};
pub use chores::{Chore, Chores, Findings};
pub use custody::Keeping;
pub use cut::{
    BarrierName, Census, Deal, Masters, Written, barrier_of, doubles_of, note_desertion, note_pass,
};
pub use driver::{
    Driver, Entry, Failure, HAS_ENDED, HAS_SEEN_SIGTERM, Host, IS_TOO_LARGE, Over, Remark, Rules, Which,
    Wishes,
};
pub use dropping::Names;
pub use initiator::{conduct, unshown};
pub use input::{Digest, Input, Rest, Source};
pub use interruption::Cancellation;
pub use inventory::{Inventory, KeptFile};
pub use local_checkpoint::LocalCheckpoint;
pub use member::serve;
pub use notes::{Cost, Draft, Gathering, Heritage, Manifest, Note, Order, Report, Termination};
pub use outlet::{Outlet, Showing};
pub use output_file::{Destination, OutputFile};
pub use past::{Answer, Difference, Look, Past, Question, Stake, View};
pub use precedence::{FirstChange, first_changes};
pub use premises::Premises;
pub use ranking::Ranking;
pub use reach::Reach;
pub use regrouping::{Changes, Draining, Intent};
pub use rewind::Footprint;
pub use rewrite::Rewrite;
pub use shares::{Contents, Piece, Share, Shares, Size};
pub use signals::{MAX_KEPT_SIGNALS, SignalLedger};
pub use state::{Run, Saved, State};
pub use stragglers::{PACE_GAP, Pace};
pub use succession::{CheckpointId, Holding, Incarnation, Peer, ShareId};
pub use tree::{Delivery, Letter};
pub use undo::{
    Attempt, Birth, Copies, Draw, Length, Lengths, Lock, OldBytes, Place, Process, Reading, Record, Seen,
    Taking, Traits, UndoLog, Version, Was, Wing,
};
pub use undo::{ChildsDeed, RAN_A_CHILD, Trace};
