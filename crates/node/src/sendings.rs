//! Signals to a job whose launchers are apart. One sending may reach all of those, or only one.
//!
//! One node of each machine, or its warden, tells the others of each signal that it has had. Each then knows whether the signal is
//! the program's. It is if any launcher says so, or if most machines have had it. Otherwise those machines are shutting down.

use lockclock_protocol::{Slot, Time};
use lockclock_sys::user_signal::UserSignal;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Signals that reach different machines within this time are one sending. A node tells of its own for as long.
const SPREAD: Duration = Duration::from_secs(2);
/// How often it does so.
pub const REPEAT: Duration = Duration::from_millis(200);

/// A signal that has reached one launcher.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Claim {
    /// Which.
    pub signal: UserSignal,
    /// Whether it is the program's, whatever other machines have had. That launcher has then passed it on itself.
    pub is_decisive: bool,
}

/// What is known of one signal's latest sending.
struct Sending {
    signal: UserSignal,
    /// Those that it has on the machines that have had it.
    ids: BTreeSet<u64>,
    since: Time,
    /// The first nodes of the machines that have had it.
    receivers: BTreeSet<Slot>,
    is_decided: bool,
    /// Whether this node's launcher has passed it on, or has been told to.
    is_passed_on: bool,
}

/// What one machine knows. Each is named by a slot of its own.
#[derive(Default)]
pub struct Sendings {
    latest: BTreeMap<i32, Sending>,
    /// The claims of this node's launcher that are still being told, with the times that name them.
    own: Vec<(Claim, Time)>,
    next: Option<Time>,
    /// Those that one launcher has had for the whole job. No copy of them can follow here.
    sole: Vec<UserSignal>,
    /// The last claim that each other node has made for each signal.
    heard: BTreeMap<(Slot, i32), Time>,
}

impl Sendings {
    /// Takes the claim of this machine's launcher.
    pub fn handle_own(&mut self, me: Slot, claim: Claim, now: Time) {
        self.own.retain(|(it, _)| it.signal.number != claim.signal.number);
        self.own.push((claim, now));
        self.next = Some(now);
        if claim.signal.is_for_job {
            return;
        }
        let sending = self.add(me, claim, now);
        sending.is_passed_on |= claim.is_decisive;
        // Its sender may have signalled the workers here too, and they know a duplicate by that.
        sending.signal = claim.signal;
    }

    /// Takes the claim that has this `name` on its own machine.
    pub fn handle_others(&mut self, from: Slot, claim: Claim, name: Time, now: Time) {
        let key = (from, claim.signal.number);
        if self.heard.insert(key, name) == Some(name) {
        } else if claim.signal.is_for_job {
            self.sole.push(claim.signal.elsewhere());
        } else {
            self.add(from, Claim { signal: claim.signal.elsewhere(), ..claim }, now);
        }
    }

    fn add(&mut self, from: Slot, claim: Claim, now: Time) -> &mut Sending {
        let Claim { signal, is_decisive } = claim;
        let is_over = |it: &Sending| it.is_passed_on && it.receivers.contains(&from);
        self.latest.retain(|&number, it| number != signal.number || !is_over(it));
        let sending = self.latest.entry(signal.number).or_insert(Sending {
            signal,
            ids: BTreeSet::new(),
            since: now,
            receivers: BTreeSet::new(),
            is_decided: false,
            is_passed_on: false,
        });
        sending.receivers.insert(from);
        sending.ids.insert(signal.id);
        sending.is_decided |= is_decisive;
        sending
    }

    /// For each signal's latest sending, the ids that it is known by so far.
    pub fn ids(&self) -> impl Iterator<Item = &BTreeSet<u64>> {
        self.latest.values().map(|it| &it.ids)
    }

    /// Whether it need not be polled.
    pub fn is_idle(&self) -> bool {
        self.latest.is_empty() && self.own.is_empty() && self.sole.is_empty()
    }

    /// The claims to tell the other machines of, with their names, if it is time to.
    pub fn poll_claims(&mut self, now: Time) -> Vec<(Claim, Time)> {
        self.own.retain(|&(_, since)| now < since + SPREAD);
        if self.next.is_none_or(|next| now < next) {
            return Vec::new();
        }
        self.next = Some(now + REPEAT);
        self.own.clone()
    }

    /// The signals that the launcher is to pass on now, in a job that has so many `machines` left. One that it has not had itself
    /// waits, since it may yet.
    pub fn poll_due(&mut self, me: Slot, machines: usize, now: Time) -> Vec<UserSignal> {
        let is_old = |it: &Sending| now >= it.since + SPREAD;
        let mut due = std::mem::take(&mut self.sole);
        for sending in self.latest.values_mut().filter(|it| it.receivers.contains(&me) || is_old(it)) {
            let is_for_job = sending.is_decided || 2 * sending.receivers.len() > machines;
            if is_for_job && !std::mem::replace(&mut sending.is_passed_on, true) {
                due.push(sending.signal);
            }
        }
        self.latest.retain(|_, it| !is_old(it));
        due
    }
}
