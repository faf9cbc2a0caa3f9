//! In a strict job, buffered output must leave its thread whenever that shows its stores. No mapping can be written back at such a
//! moment, so no other program may see that output yet. It is *parked* in `main`'s process, which so stands for the one buffer of libc's.
//!
//! Why it is safe. Text is parked after the stores that came before it have been published, and before any thread can see those. Whoever
//! [releases](release) it first learns how much there is, then writes the mappings back, and releases no more than that.

use crate::base::context::{Flag, MAIN, ProcessWide, in_program, me};
use crate::base::neighbours::neighbours;
use crate::remote::{self, mapped};
use lockclock::runtime;
use lockclock_protocol::call::Call;
use serde_bytes::ByteBuf;

struct Parked {
    text: Vec<u8>,
    /// How much has come before that.
    released: usize,
}

static PARKED: ProcessWide<Parked> = ProcessWide::new(Parked { text: Vec::new(), released: 0 });
/// What this thread is about to park.
static OUTBOX: ProcessWide<Vec<u8>> = ProcessWide::new(Vec::new());
/// Whether this thread has ever known of a copy in a strict job.
static IS_IN_USE: Flag = Flag::new();
/// Whether it has found more parked than libc would buffer.
static IS_FULL: Flag = Flag::new();

pub(super) fn is_in_use() -> bool {
    IS_IN_USE.get()
}

pub(super) fn is_full() -> bool {
    IS_FULL.get()
}

/// To be called before this thread prints, or depends on what others have.
pub(super) fn look_for_copies() {
    let may_look = || runtime::ordering::has_begun() && in_program() && can_call();
    if !is_in_use() && may_look() && mapped::have_been_copies() {
        IS_IN_USE.set(true);
    }
}

fn can_call() -> bool {
    runtime::may_fault()
        && if runtime::in_handler() { runtime::handlers::may_call() } else { !runtime::is_in_call() }
}

/// Has some text parked as this thread's stores are shown.
pub(super) fn add(text: &[u8]) {
    crate::synchronisation::before_rpc();
    OUTBOX.with(|outbox| outbox.extend(text));
}

/// That moment has come.
pub fn post() {
    let park = |text: ByteBuf| PARKED.with(|parked| (parked.text.extend(text), parked.text.len()).1);
    if is_in_use() {
        runtime::privately(|| {
            let text = OUTBOX.with(std::mem::take);
            if !text.is_empty() {
                IS_FULL.set(remote::try_ask(MAIN, park, text.into()) >= Some(libc::BUFSIZ as usize));
            }
        });
    }
}

/// Gives a sign, and has `write` write all that is parked, up to the end that it is told.
pub(super) fn release(write: impl FnOnce(usize)) {
    runtime::ordering::show();
    let end = |()| PARKED.with(|it| (!it.text.is_empty()).then(|| it.released + it.text.len()));
    let end = remote::try_ask(MAIN, end, ()).flatten();
    if end.is_some() && in_program() && can_call() {
        // The interrupt that tells of another thread's stores may be held off.
        _ = runtime::call(Call::Alive(me()));
    }
    (neighbours().before_sign)();
    IS_FULL.set(false);
    if let Some(end) = end {
        write(end);
    }
}

/// In `main`'s process: takes what is parked, up to such an end.
pub(super) fn take(end: usize) -> Vec<u8> {
    PARKED.with(|Parked { text, released }| {
        let length = end.saturating_sub(*released).min(text.len());
        *released += length;
        text.drain(..length).collect()
    })
}
