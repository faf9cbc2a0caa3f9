//! One budget for a machine's memory, by which its nodes and its warden both go. The program comes first.
//!
//! | Free | What happens |
//! |---|---|
//! | under a quarter | Nodes give up their copies of pages, to leave room for checkpoints. That costs no other machine anything |
//! | under a sixteenth | The warden takes no more, and nodes spill what the program could not keep here anyway, to machines that have more |
//! | under a twentieth | The machine is *crowded*: first touches wait, while the warden gives up all that it can |
//! | under a thirty-second | The job ends, once the warden has nothing left to give up |
//!
//! Why it is safe. A spilled page takes more room at its home than it did here, so spills make equally full machines fuller. In a job that
//! has named no mode, nodes therefore spill only what they would under `stop`, and the checkpoint goes first.

use crate::job::Lack;
use lockclock_memory::PAGE_SIZE;
use serde::{Deserialize, Serialize};

/// Unless the user has said, one part in this many of the memory is to stay free.
const FREE_SHARE: u64 = 16;
/// So much is left for checkpoints. Whatever the warden has of that, half as much stays free for the next.
const CHECKPOINTS_SHARE: u64 = 4;
const CROWDED_SHARE: u64 = 20;
/// The job ends when less than one part in this many is free, but not while so many bytes are.
const FATAL_SHARE: u64 = 32;
const FATAL_BYTES: u64 = 512 << 20;
/// Wardens that have less than one part in this many are not worth their checkpoint, until the job would otherwise end.
const TRIFLING_SHARE: u64 = 64;
/// A spilled page takes three times its size more until its home has it. So many times those that are on their way must fit into what the
/// margin has above the fatal level, and a node whose spills keep pace may be so far into that.
const SPILLING_FACTOR: u64 = 4;
const SPILLING_LAG: u64 = SPILLING_FACTOR * (32 << 20);
const LEAST_WINDOW: u64 = 2 << 20;
/// What a node takes besides as it begins to spill, for its buffers. With what a fast worker fills meanwhile, that is more than a small
/// machine's margin has.
const SPILLING_BUFFERS: u64 = 48 << 20;
const SPILLING_HEADROOM: u64 = 128 << 20;

/// What a warden asks of its machine's memory. The default is that of a job without checkpoints.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    /// Whether nodes are to leave room for checkpoints.
    pub wants_room: bool,
    /// Whether they may spill for that, since the other machines have been found to have plenty.
    pub may_spill: bool,
    /// Whether the warden has something that it would give up if the machine were crowded.
    pub can_yield: bool,
    /// Whether it does so sooner than have the nodes spill.
    pub yields_first: bool,
    /// The most bytes that a node's workers are to fill in a second, so that a draft can catch up with them.
    pub throttle: Option<u64>,
    /// Whether the workers stand still for a cut. A page that is spilled then would have to be fetched back while they do.
    pub is_cutting: bool,
}

impl Claim {
    /// As an incarnation begins.
    pub fn first(is_best_effort: bool) -> Self {
        Self { wants_room: true, can_yield: true, yields_first: is_best_effort, ..Self::default() }
    }
}

/// One look at a machine's memory, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Ledger {
    /// All that the job could have.
    pub size: u64,
    /// What it could still have.
    pub free: u64,
    /// What is to stay free, if the user has said.
    pub keep_free: Option<u64>,
    /// What must stay free besides, for what the nodes have promised.
    pub owed: u64,
    /// What the job's wardens have here.
    pub wardens: u64,
}

impl Ledger {
    /// The bytes of checkpoints and of the program's data that a machine of this size is planned to take.
    pub fn capacity(&self) -> u64 {
        self.size - self.size / CHECKPOINTS_SHARE
    }

    /// Whether the verdicts depend on [`Self::wardens`], which takes time to find out.
    pub fn is_tight(&self) -> bool {
        self.free <= self.size / CHECKPOINTS_SHARE
    }

    fn margin(&self) -> u64 {
        self.keep_free.unwrap_or(self.size / FREE_SHARE + self.owed)
    }

    fn fatal(&self) -> u64 {
        (self.size / FATAL_SHARE).min(FATAL_BYTES).min(self.margin() / 2)
    }

    /// What a warden may take.
    pub fn spare(&self) -> u64 {
        self.free.saturating_sub(self.margin())
    }

    /// What the nodes try to keep free.
    pub fn goal(&self, claim: Claim) -> u64 {
        let room = self.size / CHECKPOINTS_SHARE;
        match claim.wants_room && self.keep_free.is_none() {
            true => room - self.wardens.min(room / 2),
            false => self.margin(),
        }
    }

    /// What the warden would give up before a page is spilled.
    fn yielded_first(&self, claim: Claim) -> u64 {
        let is_worth_it = self.wardens >= self.size / TRIFLING_SHARE;
        if claim.can_yield && claim.yields_first && is_worth_it { self.wardens } else { 0 }
    }

    /// Whether the program needs memory that the warden would give up.
    pub fn is_crowded(&self, claim: Claim) -> bool {
        let lag = if self.yielded_first(claim) > 0 { 0 } else { SPILLING_LAG };
        let is_trifling = claim.yields_first && self.yielded_first(claim) == 0;
        let level = (self.size / CROWDED_SHARE).min(self.margin().saturating_sub(lag));
        claim.can_yield && self.free < self.fatal().max(if is_trifling { 0 } else { level })
    }

    /// Whether Linux would soon kill a process, though it may have so much swap.
    pub fn is_exhausted(&self, swap: impl FnOnce() -> u64) -> bool {
        self.free < self.fatal() && self.free + swap() < self.fatal()
    }

    /// What the nodes are to give back. First touches wait if it `holds`.
    pub fn lack(&self, claim: Claim, holds: bool) -> Lack {
        let pages = |level: u64, free: u64| level.saturating_sub(free) as usize / PAGE_SIZE;
        let wanted = pages(self.goal(claim), self.free);
        let for_spills = (self.margin() - self.fatal()).saturating_sub(SPILLING_BUFFERS);
        let window = Some(pages(LEAST_WINDOW.max(for_spills / SPILLING_FACTOR), 0));
        let programs = self.free.saturating_add(self.yielded_first(claim));
        let may_spill = claim.may_spill && !claim.is_cutting;
        planted::bug!(SpillsForCheckpoints => let may_spill = true);
        let needed = if may_spill { wanted } else { pages(self.margin(), programs) };
        let early = (self.fatal() + SPILLING_HEADROOM).min(self.size / CHECKPOINTS_SHARE);
        let advisable = needed.max(pages(self.keep_free.unwrap_or(early), programs));
        let deficit = if self.keep_free.is_none() { pages(self.margin(), programs) } else { 0 };
        let is_dire = self.keep_free.is_some() || self.free < self.margin().midpoint(self.fatal());
        let (size, spare, rests) = (pages(self.size, 0), pages(programs, self.margin()), claim.is_cutting);
        Lack {
            wanted,
            needed,
            advisable,
            holds,
            window,
            allowance: None,
            rests,
            deficit,
            is_dire,
            size,
            spare,
        }
    }
}

/// Whether spills would make room for checkpoints, given each machine's size and what it has to spare: some machine lacks that room,
/// or has `been_short` of it, and half of them are half empty.
pub(super) fn would_spills_help(machines: &[(u64, u64)], has_been_short: bool) -> bool {
    let is_short = |&(size, spare): &(u64, u64)| spare < size / CHECKPOINTS_SHARE - size / FREE_SHARE;
    let roomy = machines.iter().filter(|&&(size, spare)| spare >= size / 2).count();
    2 * roomy >= machines.len() && (has_been_short || machines.iter().any(is_short))
}

/// How many machines of this size a job needs in order to take checkpoints, also after it has lost one. The last has so many bytes,
/// and stays until the next is whole.
pub(super) fn machines_needed(size: u64, copies: u64, kept: u64, written: u64) -> u64 {
    let bytes = kept.max(written) + copies * (kept + written);
    // As much again as stays free goes to the nodes and workers themselves.
    bytes.checked_div(size - 2 * size / FREE_SHARE).map_or(0, |filled| filled + 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;

    fn ledger(free: u64, wardens: u64) -> Ledger {
        Ledger { size: 16_000 * MB, free: free * MB, keep_free: None, owed: 0, wardens: wardens * MB }
    }

    /// The megabytes that are wanted and needed, and whether it is crowded.
    fn verdict(claim: Claim, free: u64, wardens: u64) -> (usize, usize, bool) {
        let Lack { wanted, needed, .. } = ledger(free, wardens).lack(claim, false);
        (wanted / 256, needed / 256, ledger(free, wardens).is_crowded(claim))
    }

    #[test]
    fn a_job_that_names_no_mode_spills_no_sooner_than_under_stop() {
        let (unnamed, stop) = (Claim::first(true), Claim::default());
        for (free, wardens) in (0..5000).step_by(50).flat_map(|free| [0, 100, 3000].map(|it| (free, it))) {
            assert!(verdict(unnamed, free, wardens).1 <= verdict(stop, free, 0).1);
        }
        assert_eq!(verdict(unnamed, 3000, 0), (1000, 0, false));
        assert_eq!(verdict(unnamed, 900, 3000), (1100, 0, false));
        assert_eq!(verdict(unnamed, 700, 3000), (1300, 0, true));
    }

    #[test]
    fn a_small_checkpoint_is_kept_until_the_job_would_end() {
        assert_eq!(verdict(Claim::first(true), 700, 10), (3290, 300, false));
        assert!(verdict(Claim::first(true), 400, 10).2);
    }

    #[test]
    fn a_named_restart_spills_before_it_gives_anything_up() {
        let named = Claim::first(false);
        assert_eq!(verdict(named, 900, 3000), (1100, 100, false));
        assert_eq!(verdict(Claim { may_spill: true, ..named }, 900, 3000), (1100, 1100, false));
        assert!(verdict(named, 700, 3000).2 && !verdict(Claim { can_yield: false, ..named }, 100, 3000).2);
    }

    #[test]
    fn a_job_that_rewrites_all_its_data_needs_five_times_that() {
        assert_eq!(machines_needed(16_000, 2, 63_000, 63_000), 24);
        assert_eq!(machines_needed(16_000, 2, 63_000, 0), 15);
    }

    #[test]
    fn spills_on_their_way_do_not_fill_a_small_machine() {
        let small = Ledger { size: 1536 * MB, ..ledger(90, 0) };
        assert_eq!(small.lack(Claim::default(), false).window, Some(2 * 256));
        assert_eq!(small.lack(Claim::default(), false).advisable, 86 * 256);
        assert_eq!(ledger(1001, 0).lack(Claim::default(), false).advisable, 0);
    }

    #[test]
    fn spills_help_only_where_others_have_room() {
        assert!(would_spills_help(&[(100, 10), (100, 90)], false));
        assert!(!would_spills_help(&[(100, 10), (100, 30), (100, 90)], true));
        assert!(!would_spills_help(&[(100, 30), (100, 90)], false));
    }
}
