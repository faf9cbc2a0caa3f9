//! Keeps users' signals from a program that has gone back, until it is as ready for them as it had been.
//!
//! A signal may come at any time, so to let it come later changes no answer that the program could not give natively. But a
//! user who has seen the program at work may count on its handler. So the program's steps are counted, the wardens log how many
//! it has taken, and after going back a signal waits here until it has taken as many again.

use super::state::{is_child_of_vfork, joined};
use libc::siginfo_t;
use lockclock_sys::signal_board::{Board, Step, Steps};
use lockclock_sys::user_signal::{self, ENDING, Header, Mark, PASSED};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64};

pub(super) static BOARD: Board = Board::blank();
/// For each signal, the bytes of the [`Steps`] that the program had taken.
static EXPECTED: [AtomicU16; PASSED.len()] = [const { AtomicU16::new(0) }; _];
/// The sender and the user of one that waits.
static WAITING: [AtomicU64; PASSED.len()] = [const { AtomicU64::new(NOBODY) }; _];
const NOBODY: u64 = u64::MAX;
/// Whether further steps may be the answer to a signal. Nothing could wait for those.
static IS_ANSWERING: [AtomicBool; PASSED.len()] = [const { AtomicBool::new(false) }; _];

/// Has `ask` tell the warden the board's address, and give the steps that the program had taken before it went back.
pub fn learn(ask: impl FnOnce(u64) -> [Steps; PASSED.len()]) {
    let all = ask((&raw const BOARD).addr() as u64);
    EXPECTED.iter().zip(all).for_each(|(it, Steps(steps))| it.store(u16::from_ne_bytes(steps), SeqCst));
    (0..PASSED.len()).for_each(release_if_ready);
}

fn is_behind(index: usize) -> bool {
    BOARD.0[index].steps().lack(Steps(EXPECTED[index].load(SeqCst).to_ne_bytes()))
}

/// To be called when the program, outside its handlers, has taken a step for the signals for which `is_for` holds.
pub(super) fn note_step(step: Step, is_for: impl Fn(libc::c_int) -> bool) {
    for index in (0..PASSED.len()).filter(|&it| is_for(PASSED[it]) && joined() && !is_child_of_vfork()) {
        if !IS_ANSWERING[index].load(SeqCst) {
            BOARD.0[index].add_step(step);
        }
        release_if_ready(index);
    }
}

/// To be called when a signal from outside has been admitted.
pub(super) fn note_admitted(index: usize) {
    // A program that tidies up may set every action.
    let answered = (0..PASSED.len()).filter(|&it| it == index || ENDING.contains(&PASSED[index]));
    answered
        .filter(|&it| !is_behind(index) && !is_behind(it))
        .for_each(|it| IS_ANSWERING[it].store(true, SeqCst));
}

/// Tells whether such a signal must wait. It is then made pending again when it need not.
pub(super) fn hold(header: &Header, index: usize) -> bool {
    let must_wait = is_behind(index);
    if must_wait {
        WAITING[index].store(u64::from(header.sender as u32) << 32 | u64::from(header.user), SeqCst);
        // Another thread may have taken the last step meanwhile.
        release_if_ready(index);
    }
    must_wait
}

fn release_if_ready(index: usize) {
    let word = if is_behind(index) { NOBODY } else { WAITING[index].swap(NOBODY, SeqCst) };
    if word != NOBODY {
        // SAFETY: all zeroes is valid information, and `SI_USER`.
        let mut info: siginfo_t = unsafe { std::mem::zeroed() };
        let header = Header::of(&mut info);
        (header.number, header.sender, header.user) = (PASSED[index], (word >> 32) as _, word as u32);
        header.set(Mark::Admitted);
        note_admitted(index);
        super::privately(|| user_signal::put_back(&info));
    }
}
