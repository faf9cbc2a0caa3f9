//! A window's passes over its whole file, and how it gets and keeps the [proofs](super::proofs) that spare those.

use super::access::File;
use super::contents::Writer;
use super::proofs::{Hearing, Proof};
use super::watch::{self, Stamp};
use super::windows::Window;
use crate::base::context::{MAIN, is_alone, me};
use crate::base::neighbours::neighbours;
use crate::remote;
use crate::remote::coherence::caches::machine;
use lockclock::runtime::{self, Deadline};
use lockclock_sys::holds::Hold;
use rustix::fs::OFlags;
use rustix::time::{ClockId, clock_gettime};
use std::ops::Range;
use std::time::Duration;

const ALL: Range<u64> = 0..u64::MAX;
/// A pass over so much costs about what its locks do.
const SMALL_BYTES: usize = 1 << 20;
/// A proof costs about as much as passes over so much.
const PROOF_BYTES: usize = 16 << 20;
/// Each proof that has spared no pass doubles the number of those before the next, up to so many times.
const MAX_DOUBLINGS: u32 = 20;
/// The longest tick of Linux's clock for files, and that of a file system whose times are whole seconds.
const TICK: Duration = Duration::from_millis(10);
pub const COARSE_TICK: Duration = Duration::from_secs(2);

/// The time of day, as files have it.
pub fn time_of_day() -> Duration {
    runtime::on_private_stack(|| clock_gettime(ClockId::RealtimeCoarse)).try_into().unwrap_or_default()
}

/// The window must be locked for all of these.
impl Window {
    /// Shows what other programs have written. Gives the proof that has spared a pass, if any has.
    pub(super) fn take_news(&mut self, hearing: &Hearing) -> Option<Proof> {
        let bytes = if self.state.is_view { usize::MAX } else { self.runs.bytes() };
        let latest = self.state.proofs.latest.map(|it| Proof { is_small: bytes <= SMALL_BYTES, ..it });
        let is_wanted = latest.is_none_or(|it| it.counts_at(hearing));
        self.state.proofs.latest = latest.map(|it| if is_wanted { self.searched(it) } else { it });
        let proofs = &mut self.state.proofs;
        if proofs.latest.is_some_and(|it| it.holds(hearing)) {
            proofs.attempts = 0;
            return proofs.latest;
        }
        proofs.passes += 1;
        if is_wanted && proofs.passes >= PROOF_BYTES / bytes.max(SMALL_BYTES) + (1 << proofs.attempts) {
            (proofs.passes, proofs.attempts) = (0, MAX_DOUBLINGS.min(proofs.attempts + 1));
            self.prove(Self::catch_up_with_others);
        } else {
            self.catch_up_with_others();
        }
        None
    }

    /// The same, whatever is proved.
    pub(super) fn catch_up_with_others(&mut self) {
        self.renew_cache();
        self.catch_up(&ALL, Writer::Other);
    }

    /// To be called before its first bytes are read in. That counts as the pass.
    pub(super) fn prove_in_advance(&mut self, bytes: usize) {
        self.state.proofs.latest = None;
        if bytes > PROOF_BYTES && !self.state.is_view {
            self.prove(|_| ());
        }
    }

    fn prove(&mut self, pass: impl FnOnce(&mut Self)) {
        self.state.proofs.latest = None;
        let begun = self.watch().filter(|proof| self.clean(proof.sight.stamp));
        pass(self);
        let proof =
            begun.and_then(|proof| proof.renewed(false).filter(|it| it.sight.stamp == proof.sight.stamp));
        // A child lets an inherited file go without a trace, so the search cannot wait.
        let search = |proof| if (neighbours().may_have_children)() { self.searched(proof) } else { proof };
        self.state.proofs.latest = proof.map(search);
    }

    /// The file is watched where it was opened, if that can be.
    fn watch(&mut self) -> Option<Proof> {
        let (window, inode) = (self.range.start, self.trail.get().identity.inode);
        let first = self.state.kept.map(|it| it.worker).or(self.state.home);
        let begin =
            |worker| Some((worker, remote::try_ask(worker, watch::begin, (window, self.trail.get()))??));
        let (watcher, is_in_memory) = first.into_iter().chain([MAIN, me()]).find_map(begin)?;
        self.add_user(watcher);
        let (sight, harmless) =
            (remote::try_ask(watcher, watch::look, window)??, (!is_in_memory).then_some(Hold::Mapped));
        Some(Proof { window, inode, watcher, sight, is_small: false, is_in_memory, harmless, found: None })
    }

    /// Sees to it that the next change gives the file another stamp. False if that cannot be done now.
    fn clean(&self, stamp: Stamp) -> bool {
        if stamp.changed + COARSE_TICK > time_of_day() {
            if stamp.changed.subsec_nanos() == 0 {
                return false;
            }
            let end = Deadline::after(TICK);
            while !end.has_passed() {
                end.sleep();
            }
        }
        let by_keeper = self.state.kept.is_some_and(|holder| File::There(holder).sync().is_ok());
        self.state.is_view
            || by_keeper
            || self.reach().with_file(OFlags::RDONLY, |it| it.sync()) == Some(Ok(()))
    }

    /// The same proof, with the holds of other processes if it depends on those. One that cannot be searched for may be any.
    fn searched(&mut self, proof: Proof) -> Proof {
        if proof.found.is_some() || !proof.depends_on_holds() || !proof.is_current() {
            return proof;
        }
        let identify = |()| runtime::on_private_stack(|| (machine(), rustix::process::getpid().as_raw_pid()));
        let there = remote::try_ask(proof.watcher, identify, ()).map(|(machine, _)| machine);
        let users = self.users().iter().filter_map(|&user| remote::try_ask(user, identify, ()));
        let own = Vec::from_iter(users.filter(|it| Some(it.0) == there).map(|(_, process)| process));
        let found = remote::try_ask(proof.watcher, watch::search, (proof.window, own)).flatten();
        Proof { found: found.or(Some(Some(Hold::Mapped))), ..proof }
    }

    /// Has this machine send a server its writes, and hear of others'. A file that it cannot reach is in no cache of its own.
    fn renew_cache(&self) {
        if self.state.is_networked && !self.state.is_view {
            self.reach().with_file(OFlags::PATH, |it| it.run(|file, ()| Stamp::of(file), ()));
        }
    }

    /// To be called before the job itself may change the file.
    pub(super) fn check_proof(&mut self) {
        // No watch reports a child's write on another machine.
        let is_blind = || self.state.is_networked && !is_alone() && (neighbours().may_have_children)();
        self.state.proofs.latest = self.state.proofs.latest.filter(|it| !is_blind() && it.is_current());
    }

    /// To follow a write-back.
    pub(super) fn note_own_stores(&mut self) {
        let Some(proof) = self.state.proofs.latest else { return };
        self.renew_cache();
        let harmless = proof.harmless.min(Some(Hold::Open));
        self.state.proofs.latest = Proof { harmless, ..proof }.renewed(false);
    }

    /// To follow a call of the program's that has written to the file. The kernel does not say whose write it reports.
    pub(super) fn note_own_call(&mut self) {
        let Some(proof) = self.state.proofs.latest else { return };
        self.renew_cache();
        self.state.proofs.latest = Proof { harmless: None, ..proof }.renewed(true);
    }

    /// Ends the proof, for the threads that have a copy of it too.
    pub(super) fn note_child(&mut self) {
        if let Some(proof) = self.state.proofs.latest.take() {
            remote::try_ask(proof.watcher, watch::note_child, proof.window);
        }
    }
}
