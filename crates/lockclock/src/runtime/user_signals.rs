//! Gives the program each sending of a signal that the command passes on once, however many of the job's processes it was sent to.
//!
//! Slurm, a terminal, or a `kill` of the process group, signals them all. `main` or a rank then gets the signal directly, and again from
//! the command. The two name the same sender, and whichever comes second is dropped. So is what another thread's process gets.
//!
//! Why it is safe. `main` and ranks drop a signal only against one that they have admitted from the same sender by the other
//! route. Signals that all take one route are never dropped.

use super::readiness::{self, BOARD};
use super::state::{is_child_of_vfork, joined};
use libc::{c_int, siginfo_t};
use lockclock_protocol::WorkerId;
use lockclock_protocol::job::Mode;
use lockclock_sys::ancestry;
use lockclock_sys::user_signal::{self, ENDING, Header, Mark, PASSED};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

const PAIRING_SECONDS: i16 = user_signal::PAIRING.as_secs() as i16;

/// So many senders are remembered.
const SENDERS: usize = 8;

/// For each of the signals, packed [`Unpaired`]s. A handler can take no lock.
static UNPAIRED: [[AtomicU64; SENDERS]; PASSED.len()] = [const { [const { AtomicU64::new(0) }; _] }; _];
static PAIRS_SIGTERM: AtomicBool = AtomicBool::new(true);
static IS_ADJOURNING: AtomicBool = AtomicBool::new(false);
static NEXT_SLOT: AtomicUsize = AtomicUsize::new(0);

/// Whether an admitted one has been made pending again. A duplicate that has come just before has swallowed it, and stands for it.
static IS_PUT_BACK: [AtomicBool; PASSED.len()] = [const { AtomicBool::new(false) }; _];

/// While there is one, SIGINT is counted as a sending and then dropped, unless the program has blocked it.
pub struct IgnoringInterrupts(usize);

static IGNORERS: AtomicUsize = AtomicUsize::new(0);
static IGNORED: AtomicUsize = AtomicUsize::new(0);

impl IgnoringInterrupts {
    /// Lasts until it is dropped.
    pub fn begin() -> Self {
        let this = Self(IGNORED.load(Relaxed));
        IGNORERS.fetch_add(1, Relaxed);
        this
    }

    /// Whether any has come to this process meanwhile.
    pub fn has_had_one(&self) -> bool {
        IGNORED.load(Relaxed) != self.0
    }
}

impl Drop for IgnoringInterrupts {
    fn drop(&mut self) {
        IGNORERS.fetch_sub(1, Relaxed);
    }
}

/// Tells whether a signal that has come is ignored in that way.
pub(super) fn ignore(signal: c_int) -> bool {
    let is_ignored = signal == libc::SIGINT && IGNORERS.load(Relaxed) > 0;
    IGNORED.fetch_add(is_ignored.into(), Relaxed);
    is_ignored
}

/// One sender's signals that have come by one route alone.
#[derive(Clone, Copy, Default)]
struct Unpaired {
    sender: c_int,
    /// Direct ones count up, and forwarded ones down.
    count: i16,
    /// When the last came.
    second: u16,
}

impl Unpaired {
    fn pack(self) -> u64 {
        u64::from(self.sender as u32) << 32 | u64::from(self.count as u16) << 16 | u64::from(self.second)
    }

    fn unpack(word: u64) -> Self {
        Self { sender: (word >> 32) as c_int, count: (word >> 16) as i16, second: word as u16 }
    }

    /// Adds the `next` signal, and tells whether that is a new sending.
    fn add(self, next: Self) -> (Self, bool) {
        let is_related =
            self.sender == next.sender && next.second.wrapping_sub(self.second) as i16 <= PAIRING_SECONDS;
        let before = if is_related { self.count } else { 0 };
        (Self { count: before.saturating_add(next.count), ..next }, before.signum() != -next.count)
    }
}

/// Says that SIGTERM asks for a last checkpoint, whichever process it is sent to. The command does not pass it on then.
pub(super) fn leave_sigterm_alone() {
    PAIRS_SIGTERM.store(false, Relaxed);
}

fn index_of(signal: c_int) -> Option<usize> {
    PASSED.iter().position(|&it| it == signal && (it != libc::SIGTERM || PAIRS_SIGTERM.load(Relaxed)))
}

/// Whether the program is to get a signal that this process has taken from the kernel. If so, it then looks as if `kill` had
/// sent it here, and is admitted wherever it is sent on.
pub fn admit(info: &mut siginfo_t) -> bool {
    let header = Header::of(info);
    let Some(index) = index_of(header.number) else { return true };
    IS_PUT_BACK[index].swap(false, Relaxed) | is_new(header, index)
}

/// Says whether the job is about to stop at a last checkpoint.
pub fn set_adjourning(is_so: bool) {
    IS_ADJOURNING.store(is_so, Relaxed);
}

/// Whether an admitted signal is kept from the program: until that is [ready](readiness), or for good if it asks for an end that
/// is coming anyway. The last checkpoint must not have the answer to that.
pub(super) fn withhold(info: &mut siginfo_t) -> bool {
    let header = Header::of(info);
    let is_needless = IS_ADJOURNING.load(Relaxed) && ENDING.contains(&header.number);
    index_of(header.number).is_some_and(|index| {
        let is_others = || header.sender != rustix::process::getpid().as_raw_pid();
        header.is(Mark::Admitted) && is_others() && (is_needless || readiness::hold(header, index))
    })
}

/// Takes the signal if it is pending, and makes it pending again unless it is a duplicate. True if it has dropped one.
pub fn drop_duplicate(signal: c_int) -> bool {
    let Some(index) = index_of(signal) else {
        return false;
    };
    // Otherwise these calls would be trapped, and served as the program's.
    super::privately(|| {
        let Some(mut info) = user_signal::take_pending(signal) else { return false };
        let is_admitted = admit(&mut info);
        if is_admitted {
            IS_PUT_BACK[index].store(true, Relaxed);
            user_signal::put_back(&info);
        }
        !is_admitted
    })
}

fn is_new(header: &mut Header, index: usize) -> bool {
    let is_harmless = header.is(Mark::Harmless);
    let is_forwarded = header.is(Mark::Forwarded) || is_harmless;
    let is_direct = [libc::SI_USER, libc::SI_KERNEL].contains(&header.code) && !header.is(Mark::Admitted);
    if !(is_forwarded || is_direct) || !joined() || is_child_of_vfork() {
        return true;
    }
    if is_forwarded {
        header.code = libc::SI_USER;
    }
    header.set(Mark::Admitted);
    let (sender, own, welcome) = (header.sender, rustix::process::getpid().as_raw_pid(), super::welcome());
    if welcome.job.mode == Mode::Threads && welcome.worker != WorkerId(0) {
        return may_descend(sender, own);
    }
    let second = if is_direct { lockclock_sys::warden::since_boot().as_secs() } else { header.second } as u16;
    let add =
        |word| Unpaired::unpack(word).add(Unpaired { sender, count: if is_direct { 1 } else { -1 }, second });
    let known = UNPAIRED[index].iter().find(|slot| Unpaired::unpack(slot.load(Relaxed)).sender == sender);
    let slot = known.unwrap_or_else(|| &UNPAIRED[index][NEXT_SLOT.fetch_add(1, Relaxed) % SENDERS]);
    let before = slot.fetch_update(Relaxed, Relaxed, |word| Some(add(word).0.pack()));
    let is_new = add(before.expect("it always changes")).1;
    // What the program or its child has sent would be sent again.
    if is_new && (is_forwarded || !may_descend(sender, own)) {
        readiness::note_admitted(index, is_harmless);
        if is_direct {
            BOARD.0[index].add_direct(sender as u32);
        }
    }
    is_new || is_direct && sender == own
}

/// A thread's script that signals its parent means the program, and signals no other process.
fn may_descend(sender: c_int, own: c_int) -> bool {
    match ancestry::line_of(sender).find(|&it| it == own || it == 0) {
        Some(found) => found == own,
        None => ancestry::has_children() || ancestry::has_reaped(own),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admitted(signals: &[(c_int, i16, u16)]) -> usize {
        let verdicts = signals.iter().scan(0, |word, &(sender, count, second)| {
            let (after, is_new) = Unpaired::unpack(*word).add(Unpaired { sender, count, second });
            *word = after.pack();
            Some(is_new)
        });
        verdicts.filter(|&is_new| is_new).count()
    }

    #[test]
    fn only_one_senders_signals_by_both_routes_at_one_time_are_paired() {
        assert_eq!(admitted(&[(7, 1, 5), (7, -1, 5), (7, -1, 6), (7, 1, 6)]), 2);
        assert_eq!(admitted(&[(7, 1, 5), (7, 1, 5), (7, -1, 6), (7, -1, 6)]), 2);
        assert_eq!(admitted(&[(7, -1, 5), (7, -1, 5), (7, -1, 5)]), 3);
        assert_eq!(admitted(&[(7, 1, 5), (8, -1, 5)]), 2);
        assert_eq!(admitted(&[(7, 1, 5), (7, -1, 60)]), 2);
    }
}
