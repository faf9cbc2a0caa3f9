//! A worker's part in `--on-failure restart`: standing still for its warden, and coming back as a copy of itself.
//!
//! The warden reads the private memory of a process that stands still. So the worker first puts there all that only
//! the kernel knows: its `threads`' registers, its `descriptors`, the rows of `kernel_state`, and the rest of its `surroundings`. A new process,
//! which has loaded the same files at the same addresses, overwrites itself with that memory by a `script`, and carries
//! on from the middle of [`stand_still`]. Meanwhile, the warden hears of each change to [`files`] before it is made.
//! All this holds for a `rank` too.

use crate::base::context::{MAIN, in_program, is_rank, me};
use crate::base::signal_set::{SIGNALS, Signals};
use crate::base::{actions, image, signals};
use crate::restart::{CONTROL, DOOR, IS_ACTIVE, REQUESTS, ask, ask_control, connect, files, is_active};
use crate::restart::{former_ids, inherited, inodes, tell_control, termination};
use crate::services::{mappings, output};
use crate::trap::{dispatch, strays};
use crate::{atomics, remote};
use descriptors::Descriptors;
use libc::{c_int, siginfo_t, ucontext_t};
use lockclock::runtime;
use lockclock::runtime::pause;
use lockclock_sys::channel::{LINE_VARIABLE, Line};
use lockclock_sys::warden;
use lockclock_sys::warden::{FromWorker, PAUSE_SIGNAL, ToWorker, encode};
use std::cell::Cell;
use std::env;
use std::ops::Range;
use std::os::fd::RawFd;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use surroundings::Surroundings;

thread_local! {
    /// Whether this thread answers for a `main` that has called `pthread_exit`.
    static OUTLIVES_MAIN: Cell<bool> = const { Cell::new(false) };
}

/// To be called before the process joins the job. It does not return if it is to be a worker of a checkpoint.
pub fn greet() {
    let Ok(door) = env::var(warden::VARIABLE) else { return };
    // The warden of another release would misread what follows.
    if let Ok(line) = env::var(LINE_VARIABLE)
        && let Err(error) = Line::check(&line)
    {
        runtime::fatal(format_args!("cannot join the job: {error}"));
    }
    *DOOR.lock().expect("never poisoned") = door.clone();
    CONTROL.store(connect(), Relaxed);
    let command = env::var(warden::COMMAND_VARIABLE).unwrap_or_default();
    let hides = env::var_os(warden::HIDES_VARIABLE).is_some();
    if let ToWorker::Become(blueprint) = ask_control(&FromWorker::Hello) {
        let handover =
            (CONTROL.load(Relaxed), door, env::var(LINE_VARIABLE).unwrap_or_default(), &command, hides);
        let Err(error) = script::run(&blueprint, handover.0, &encode(&handover));
        runtime::fatal(format_args!("cannot become a worker of the checkpoint: {error}"));
    }
    inodes::learn(CONTROL.load(Relaxed));
    inherited::note();
    if let Err(error) = standard_files::keep() {
        runtime::fatal(format_args!("cannot keep the job's input and output open: {error}"));
    }
    crate::restart::untouched::start();
    inherited::note_command(command);
    crate::restart::effects::HIDES.set(hides);
    threads::find_id_word();
    kernel_state::note_inherited();
    LazyLock::force(&threads::SYSTEMS_DATA);
    LazyLock::force(&threads::LOCKING_CODE);
    LazyLock::force(&registrations::SEQUENCES);
    termination::read_environment();
    show_board();
    IS_ACTIVE.set(true);
}

fn show_board() {
    runtime::readiness::learn(|address| match ask_control(&FromWorker::Board(address)) {
        ToWorker::Steps(all, deadline) => (all, deadline),
        _ => unreachable!("there is no other answer"),
    });
}

/// To be called by the program's thread, before it runs.
pub fn start() {
    if is_active() {
        pause::on_pause(take_pause);
        actions::keep_signal(PAUSE_SIGNAL, handle, libc::SA_RESTART);
        // A handler that ran within that one, and jumped out, could leave the signal blocked for good.
        actions::change_action(PAUSE_SIGNAL, |action| action.blocked = Signals::ALL_BUT_TRAPS.0);
        termination::start();
        Signals::blocked().without(PAUSE_SIGNAL).block();
        runtime::privately(|| ask_control(&FromWorker::Running(signals::own_thread())));
        if is_rank() || me() == MAIN {
            runtime::privately(files::tell_of_code);
        }
    }
}

/// To be called by the thread that waits for the others once `main` has ended. It cannot be saved, but must say so at each attempt, or
/// all those would stand still for as long as the warden waits for an answer.
pub fn outlive_main() {
    if is_active() {
        OUTLIVES_MAIN.set(true);
        runtime::privately(|| ask_control(&FromWorker::Running(signals::own_thread())));
    }
}

/// To be called when the worker will write no more shared memory. It never pauses after that.
pub fn leave() {
    if is_active() {
        runtime::privately(|| (files::before_checkpoint(), files::process_id::keep_if_known()));
        let tally = pause::tally();
        runtime::privately(|| ask_control(&FromWorker::Leaving(tally)));
    }
}

extern "C" fn handle(_: c_int, _: &siginfo_t, context: &mut ucontext_t) {
    REQUESTS.fetch_add(1, Relaxed);
    let place = context.uc_mcontext.gregs[libc::REG_RIP as usize] as usize;
    match signals::is_programs_thread() || OUTLIVES_MAIN.get() {
        // It might go on under another kernel, and would under another id. It will be asked again.
        _ if image::VDSO.contains(&place)
            || threads::LOCKING_CODE.iter().any(|code| code.contains(&place)) => {}
        // A rank's other threads go on last in a copy, so they must hold nothing of the runtime's.
        false if is_rank() && pause::is_busy() => {}
        false => threads::halt(),
        true if is_rank() || in_program() || runtime::inside() => {
            runtime::leaving_deferred(pause::request);
            end_call_for_other_signals(context);
        }
        // Once its routine has returned, libc is taking the thread apart.
        true => {}
    }
}

/// The kernel is to make the call again that the request has interrupted. But a signal that has come since would have ended it.
fn end_call_for_other_signals(context: &mut ucontext_t) {
    let waiting = Signals(Signals::pending().0 & !Signals::from(context.uc_sigmask).0);
    if SIGNALS.filter(|&signal| waiting.has(signal)).any(|signal| actions::action_of(signal).ends_calls()) {
        runtime::interrupt_call(context);
    }
}

/// The program's signals wait until the pause is wholly over. A repeated request that comes during it is answered by it.
fn take_pause() {
    // It could not be saved with the loader's lock and files, and would spoil the attempt. It will be asked again.
    if crate::libraries::loader::IS_AT_WORK.get() {
        return;
    }
    Signals::ALL_BUT_TRAPS.without(PAUSE_SIGNAL).during(libc::SIG_BLOCK, || {
        pause::during(|| if is_rank() { rank::take_pause(stand_still) } else { stand_still() })
    });
}

/// Does what the warden says, until it says go.
fn stand_still() {
    runtime::privately(|| {
        let blocked = Signals::ALL_BUT_TRAPS.block_exactly();
        let mut order = ToWorker::LookAgain;
        while let ToWorker::LookAgain = order {
            order = ask_control(&FromWorker::Paused(settle()));
        }
        match order {
            ToWorker::Prepare if OUTLIVES_MAIN.get() => refuse("has called pthread_exit".into()),
            ToWorker::Prepare => prepare(),
            _ => {}
        }
        blocked.block_exactly();
    });
}

/// Finishes what the worker is in the middle of. The warden hears whether that is worth waiting for.
fn settle() -> warden::Standing {
    let mut told = false;
    runtime::ordering::settle(&mut |is_settling| {
        if std::mem::replace(&mut told, is_settling) != is_settling {
            tell_control(&FromWorker::Settling(is_settling));
        }
    })
}

/// Tells the warden why the worker cannot be saved, and returns when that says go.
fn refuse(obstacle: String) {
    ask_control(&FromWorker::Prepared(Err(obstacle)));
}

/// Halts the other threads, and gives what the kernel knows of the process.
fn capture(bell: RawFd) -> Result<(Surroundings, Descriptors), String> {
    let capture = || {
        files::before_checkpoint();
        files::process_id::keep_if_known();
        output::loan::give_back(descriptors::share_offset)?;
        let own = [CONTROL.load(Relaxed), files::socket(), bell];
        Ok((Surroundings::capture(termination::before_saving())?, Descriptors::capture(&own)?))
    };
    // A rank's threads change all that until they are halted. The runtime's do not, but may be halted while they allocate.
    if is_rank() {
        threads::halt_others().and_then(|()| capture().inspect_err(|_| threads::release()))
    } else {
        capture().and_then(|kept| threads::halt_others().map(|()| kept))
    }
}

/// Returns when the warden says go: in this process, or in a copy of it.
fn prepare() {
    let bell = pause::bell();
    let wait = |ranges: Vec<Range<usize>>| {
        let views = (!is_rank()).then(mappings::before_saving).transpose().map_err(refuse).ok()?;
        let left_out = views.iter().flat_map(|views| views.left_out.clone());
        let message = encode(&FromWorker::Prepared(Ok(left_out.chain(ranges).collect())));
        let (surroundings, mut descriptors) = capture(bell).map_err(refuse).ok()?;
        let is_copy = threads::suspend(&mut || {
            script::forget();
            while let ToWorker::LookAgain = ask(CONTROL.load(Relaxed), &message) {
                descriptors.refresh();
            }
        });
        if is_copy {
            let come_back = || come_back(&surroundings, &descriptors, views.as_ref());
            return Some(remote::coherence::without_manager(come_back));
        }
        threads::release();
        None
    };
    runtime::freeze(wait, || {
        signals::note_moved();
        remote::forget_nodes();
        atomics::spinning::restart();
        files::process_id::offer();
        drop(ask_control(&FromWorker::Running(signals::own_thread())));
        files::process_id::adopt();
        files::tell_of_readers();
        files::tell_of_waits();
        if is_rank() {
            threads::release();
        } else {
            strays::greet();
        }
    });
}

/// In the copy: tells the kernel all that it knew of the original. Gives the description of the new line.
fn come_back(
    surroundings: &Surroundings,
    descriptors: &Descriptors,
    views: Option<&mappings::Saved>,
) -> String {
    crate::restart::REVIVALS.fetch_add(1, Relaxed);
    surroundings.restore_signals();
    if !is_rank() {
        threads::release();
    }
    let (control, door, line, command, hides): (RawFd, String, String, String, bool) =
        script::take_handover();
    crate::restart::effects::HIDES.set(hides);
    let ToWorker::Copies(put_back) = ask(control, &encode(&FromWorker::AskCopies)) else {
        unreachable!("there is no other answer")
    };
    let is_lossless = matches!(ask(control, &encode(&FromWorker::AskLossless)), ToWorker::Lossless(true));
    let known = proofs::KnownCopies { is_resumed: inherited::is_resumed_by(&command), is_lossless, put_back };
    let are_offsets_logged =
        matches!(ask(control, &encode(&FromWorker::AskOffsets)), ToWorker::Offsets(true));
    inodes::learn(control);
    let other_command = inherited::note_command(command);
    let mut numbers: Vec<RawFd> = line.split(',').filter_map(|it| it.parse().ok()).chain([control]).collect();
    // Closing their files would drop the record locks that the descriptors are about to take.
    let viewed = views.map_or(Ok(Vec::new()), mappings::Saved::restore);
    // The first number in a line's description is no descriptor.
    let restored =
        descriptors.restore(&mut numbers[1..], other_command.as_deref(), &known, are_offsets_logged);
    let restored = restored.and_then(|copies| Ok([copies, viewed?].concat()));
    let copies =
        restored.and_then(|copies| surroundings.restore().map(|()| copies)).unwrap_or_else(|error| {
            runtime::fatal(format_args!("a worker of the checkpoint cannot go on: {error}"))
        });
    *DOOR.lock().expect("never poisoned") = door;
    CONTROL.store(numbers.pop().expect("it was added"), Relaxed);
    descriptors.show_inherited();
    if !copies.is_empty() {
        ask_control(&FromWorker::Copies(copies));
    }
    if is_rank() {
        former_ids::add(threads::renumbered().collect());
    }
    files::forget_socket();
    output::loan::forget_refusal();
    crate::restart::KNOWS_COPIES.set(false);
    termination::forget();
    show_board();
    dispatch::start().expect("it could be started before");
    numbers.iter().map(RawFd::to_string).collect::<Vec<_>>().join(",")
}
pub mod descriptors;
mod event_loops;
mod file_locks;
mod kernel_state;
mod pipes;
mod proofs;
pub mod rank;
mod registrations;
mod removed;
mod reopened;
pub mod script;
pub mod spooled;
mod standard_files;
mod surroundings;
pub mod threads;
