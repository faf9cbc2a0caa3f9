//! The last step of the job's output where no head takes it.
//!
//! Why it is safe. Bytes count as shown only once they have left this machine's care: they are in a pipe, in a synced file, or with
//! `srun`. The others stay in the manifest, from which the next initiator or the job that resumes shows them.

use super::{Term, Warden};
use crate::relay::{self, Delivery, Relay};
use crate::streams::Streams;
use lockclock_launch::event::Interrupted;
use lockclock_launch::nodes::backlog::write_or_keep;
use lockclock_launch::nodes::console::{Cut, sync_output, write_output_in_steps};
use lockclock_launch::terminal::say;
use lockclock_protocol::job::Ending;
use lockclock_protocol::restart::{Destination, Driver, Note, Over, Termination, unshown};
use signal_hook::consts::SIGPIPE;
use std::io;

const NO_SRUN: &str = "the connection to srun has ended, so the job's output has nowhere to go";
const NO_DAEMON: &str = "Slurm's process on this machine has died, so the machine leaves the job";

/// Writes the output that begins at `offset` to this process's own, but for what has been shown.
pub fn show(term: &Term, offset: u64, output: &[u8]) {
    let warden = &term.warden;
    match warden.with(|state| (state.has_lost_srun, state.logic.outlet.is_cut())) {
        (true, _) => return adjourn(term),
        (_, true) => return,
        _ => {}
    }
    // The initiator of an earlier incarnation may still be writing the same bytes to a slow reader.
    let _turn = io::stdout().lock();
    let rest = unshown(output, offset, warden.with(|state| state.logic.agreement.shown()));
    let start = offset + (output.len() - rest.len()) as u64;
    // If this machine is lost, the others show again whatever they have not heard of.
    let relay = (warden.setting.ends.is_slurms && !rest.is_empty()).then(Relay::own).flatten();
    let awaits_sync = warden.setting.ends.output_file.is_some() || warden.setting.ends.piped_file.is_some();
    let note = |count: usize| {
        if relay.is_none() && !awaits_sync {
            warden.with(|state| state.logic.agreement.note_shown(start + count as u64));
        }
    };
    let is_stopping = || warden.with(|state| state.has_had_sigterm());
    let written = match warden.setting.is_best_effort() {
        true => write_or_keep(rest, note),
        false => write_output_in_steps(rest, note, is_stopping),
    };
    let outcome = match written {
        Err(Cut::Stalled(count)) => {
            return term.cut_output(start + relay.map_or(count as u64, |_| 0), relay.is_none() || count == 0);
        }
        Err(Cut::Broken(count)) if is_stopping() => {
            return warden.with(|state| state.logic.outlet.cut(count == 0));
        }
        Err(Cut::Broken(_)) => Err(Ending { status: Interrupted(SIGPIPE).status(), reason: None }),
        Ok(()) if !rest.is_empty() => sync_output().map_err(Ending::failed),
        Ok(()) => Ok(()),
    };
    if let (Some(relay), Ok(())) = (relay, &outcome) {
        let ends = &warden.setting.ends;
        let printer = (ends.is_relayed || ends.output_file.is_some()).then(relay::local_srun).flatten();
        match relay.await_delivery(printer, is_stopping) {
            Delivery::Done => {}
            Delivery::Unconfirmed => return term.cut_output(start, false),
            Delivery::NoSrun if warden.folder.is_some() => {
                say(NO_SRUN);
                term.cut_output(start, false);
                warden.with(|state| state.has_lost_srun = true);
                return adjourn(term);
            }
            Delivery::NoSrun => {
                let Over = term.stop(NO_SRUN.into());
                return;
            }
            Delivery::NoDaemon => {
                return warden.with(|state| state.logic.agreement.give_up(Ending::failed(NO_DAEMON.into())));
            }
        }
    }
    let outcome = outcome.and_then(|()| match rest {
        [] => Ok(()),
        _ => warden.setting.ends.sync_indirect_output().map_err(Ending::failed),
    });
    let filtered_at = relay.filter(|it| it.may_have_kept_some()).map(|_| warden.me);
    warden.with(|state| match outcome {
        Ok(()) => state.logic.agreement.note_filtered(offset + output.len() as u64, filtered_at),
        Err(ending) => state.logic.agreement.end(ending),
    });
}

/// Has a job that has lost `srun` stop at a last checkpoint, which keeps the output. Each incarnation must be asked anew.
fn adjourn(term: &Term) {
    // If this one is over, the next begins by showing.
    let _ = term.send(term.initiator(), Note::Adjourn(Termination::Command));
}

/// The file that takes this machine's output, if one is known to.
pub fn destination(warden: &Warden) -> Option<Destination<'_>> {
    let ends = &warden.setting.ends;
    let is_for_all = warden.streams == Streams::Heads || ends.is_slurms || ends.are_commands;
    let (name, length) = ends.output_file.as_ref()?;
    Some(Destination { name, length: *length, disks: (!is_for_all).then_some(warden.me.disks) })
}
