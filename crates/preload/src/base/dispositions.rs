//! What is done with each signal. That is the whole program's choice, so it is one of the [`settings`](crate::services::settings).
//!
//! A signal can overtake those, so it brings its sender's disposition along. Each is numbered, and the later one holds.

use super::context::ProcessWide;
use super::signal_set::Signals;
use libc::{c_int, sigaction};
use lockclock::runtime;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Action {
    handler: usize,
    flags: c_int,
    blocked: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Disposition {
    signal: c_int,
    action: Action,
    /// How many changes have led to it.
    changes: u64,
}

/// Each signal's, as of when this process last looked.
static LATEST: ProcessWide<BTreeMap<c_int, Disposition>> = ProcessWide::new(BTreeMap::new());

fn with_current<R>(signal: c_int, work: impl FnOnce(&mut Disposition) -> R) -> R {
    let sigaction { sa_sigaction: handler, sa_flags: flags, sa_mask, .. } = runtime::action_of(signal);
    let action = Action { handler, flags, blocked: Signals::from(sa_mask).0 };
    LATEST.with(|latest| {
        let current = latest.entry(signal).or_insert(Disposition { signal, action, changes: 0 });
        if current.action != action {
            *current = Disposition { signal, action, changes: current.changes + 1 };
        }
        work(current)
    })
}

impl Disposition {
    pub fn of(signal: c_int) -> Self {
        with_current(signal, |current| *current)
    }

    pub fn signal(self) -> c_int {
        self.signal
    }

    /// Puts it in force, unless this process has a later one.
    pub fn adopt(self) {
        with_current(self.signal, |current| {
            if self.changes < current.changes {
                return;
            }
            if self.action != current.action {
                let Action { handler: sa_sigaction, flags: sa_flags, blocked } = self.action;
                let action =
                    sigaction { sa_sigaction, sa_flags, sa_mask: Signals(blocked).into(), sa_restorer: None };
                // SAFETY: another thread of the same program had it in force.
                runtime::privately(|| unsafe { libc::sigaction(self.signal, &action, std::ptr::null_mut()) });
            }
            *current = self;
        });
    }
}
