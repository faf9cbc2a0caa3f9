//! Keeps users' signals from a program that has gone back, until it is as ready for them as it had been.
//!
//! A signal may come at any time, so to let it come later changes no answer that the program could not give natively. But a
//! user who has seen the program at work may count on its handler. So the program's steps are counted, and the wardens log them.
//! After going back it is *behind* until it has taken them again, or has had the time to.
//!
//! A new signal waits only while the program is behind and would die of it. One that the program has *outlived* before waits while
//! it is behind, and for as long as it has no handler.

use super::state::{is_child_of_vfork, joined};
use libc::{c_int, siginfo_t};
use lockclock_sys::signal_board::{Board, Step, Steps};
use lockclock_sys::user_signal::{self, ENDING, Header, Mark, PASSED};
use lockclock_sys::warden::since_boot;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64};
use std::time::Duration;

pub(super) static BOARD: Board = Board::blank();
/// For each signal, the bytes of the [`Steps`] that the program had taken.
static EXPECTED: [AtomicU16; PASSED.len()] = [const { AtomicU16::new(0) }; _];
/// Until when those are expected, in nanoseconds since boot.
static DEADLINE: AtomicU64 = AtomicU64::new(0);
/// The sender and the user of one that waits, and whether it has been outlived.
static WAITING: [AtomicU64; PASSED.len()] = [const { AtomicU64::new(NOBODY) }; _];
static IS_OUTLIVED: [AtomicBool; PASSED.len()] = [const { AtomicBool::new(false) }; _];
const NOBODY: u64 = u64::MAX;
/// Whether further actions may be set in answer to a signal. Nothing could wait for those.
static IS_ANSWERING: [AtomicBool; PASSED.len()] = [const { AtomicBool::new(false) }; _];

/// Has `ask` tell the warden the board's address, and give the steps that the program had taken before it went back, with the deadline.
pub fn learn(ask: impl FnOnce(u64) -> ([Steps; PASSED.len()], Duration)) {
    let (all, deadline) = ask((&raw const BOARD).addr() as u64);
    DEADLINE.store(deadline.as_nanos() as u64, SeqCst);
    EXPECTED.iter().zip(all).for_each(|(it, Steps(steps))| it.store(u16::from_ne_bytes(steps), SeqCst));
    (0..PASSED.len()).for_each(release_if_ready);
}

fn is_behind(index: usize) -> bool {
    BOARD.0[index].steps().lack(Steps(EXPECTED[index].load(SeqCst).to_ne_bytes()))
        && since_boot().as_nanos() < DEADLINE.load(SeqCst).into()
}

fn must_wait(index: usize) -> bool {
    let lacks_handler = !BOARD.0[index].has_handler.load(SeqCst);
    if IS_OUTLIVED[index].load(SeqCst) {
        lacks_handler || is_behind(index)
    } else {
        lacks_handler && is_behind(index)
    }
}

/// To be told of each change of an action.
pub(super) fn note_handler(signal: c_int, has_one: bool) {
    PASSED.iter().position(|&it| it == signal).inspect(|&it| BOARD.0[it].has_handler.store(has_one, SeqCst));
}

/// To be called when the program, outside its handlers, has taken a step for some signals.
pub(super) fn note_step(step_for: impl Fn(c_int) -> Option<Step>) {
    if !joined() || PASSED.into_iter().all(|it| step_for(it).is_none()) || is_child_of_vfork() {
        return;
    }
    for (index, step) in (0..PASSED.len()).filter_map(|it| Some((it, step_for(PASSED[it])?))) {
        if step != Step::Action || !IS_ANSWERING[index].load(SeqCst) {
            BOARD.0[index].add_step(step);
        }
        if step == Step::Block { release(index) } else { release_if_ready(index) }
    }
}

/// To be called when a signal from outside has been admitted.
pub(super) fn note_admitted(index: usize, is_outlived: bool) {
    IS_OUTLIVED[index].store(is_outlived, SeqCst);
    if !must_wait(index) {
        note_answering(index);
    }
}

fn note_answering(index: usize) {
    // A program that tidies up may set every action.
    let answered = (0..PASSED.len()).filter(|&it| it == index || ENDING.contains(&PASSED[index]));
    answered.filter(|&it| !is_behind(it)).for_each(|it| IS_ANSWERING[it].store(true, SeqCst));
}

/// Tells whether such a signal must wait. It is then made pending again when it need not.
pub(super) fn hold(header: &Header, index: usize) -> bool {
    let (must_wait, word) =
        (must_wait(index), u64::from(header.sender as u32) << 32 | u64::from(header.user));
    WAITING[index].store(if must_wait { word } else { NOBODY }, SeqCst);
    BOARD.0[index].is_waiting.store(must_wait, SeqCst);
    IS_OUTLIVED[index].fetch_and(must_wait, SeqCst);
    // Another thread may have taken the last step meanwhile.
    release_if_ready(index);
    must_wait
}

fn release_if_ready(index: usize) {
    if WAITING[index].load(SeqCst) != NOBODY && !must_wait(index) {
        note_answering(index);
        release(index);
    }
}

/// One that is blocked may be taken by a `sigwait`. If it is unblocked instead, it waits again.
fn release(index: usize) {
    let word = WAITING[index].swap(NOBODY, SeqCst);
    if word != NOBODY {
        BOARD.0[index].is_waiting.store(false, SeqCst);
        // SAFETY: all zeroes is valid information, and `SI_USER`.
        let mut info: siginfo_t = unsafe { std::mem::zeroed() };
        let header = Header::of(&mut info);
        (header.number, header.sender, header.user) = (PASSED[index], (word >> 32) as _, word as u32);
        header.set(Mark::Admitted);
        super::privately(|| user_signal::put_back(&info));
    }
}
