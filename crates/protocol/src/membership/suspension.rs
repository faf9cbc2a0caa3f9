//! When a voter would suspend a machine, and reinstate it.
//!
//! Heartbeats are too rare to find a death within a fraction of a second, but a busy job's own packets do. A node whose worker waits
//! for a machine that does not answer *accuses* it. Each voter then probes it, and after a few probes in vain the leader proposes
//! to suspend it. An idle job sends none of this.
//!
//! No promise rests on any of it. A false alarm costs two epochs, and doubles the patience for the next.

use super::configuration::{Configuration, ViewChange};
use super::control_message::ControlMessage;
use super::failure_detector::FailureDetector;
use super::step::Step;
use crate::{Machine, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// The time between two probes, unless a round trip takes longer, and how many must go unanswered.
const PROBE_GAP: Duration = Duration::from_millis(10);
const PROBES: u32 = 4;
/// How long a machine stays suspended at least, in case it falls silent again.
const PROBATION: Duration = Duration::from_secs(2);
/// Each false alarm doubles those two, so many times at most. One is forgiven whenever there has been none for so long.
const MOST_DOUBLINGS: u32 = 5;
const FORGIVENESS: Duration = Duration::from_secs(30);

struct Inquiry {
    due: Time,
    probes: u32,
    /// Whether another machine has accused it, so that the fault is not this voter's own.
    is_seconded: bool,
}

#[derive(Default)]
pub struct Suspensions {
    inquiries: BTreeMap<Machine, Inquiry>,
    /// The last machine to be suspended, until it is heard again or dropped.
    unheard: Option<Machine>,
    suspended_at: Time,
    false_alarms: u32,
    alarmed_at: Time,
}

impl Suspensions {
    fn doublings(&self, now: Time) -> u32 {
        planted::bug!(FalseAlarmsForgotten => return 0);
        self.false_alarms.saturating_sub((now - self.alarmed_at).div_duration_f32(FORGIVENESS) as u32)
    }

    pub fn handle_accusation(&mut self, machine: Machine, is_from_afar: bool, now: Time) {
        if self.unheard != Some(machine) {
            let inquiry = Inquiry { due: now, probes: 0, is_seconded: false };
            self.inquiries.entry(machine).or_insert(inquiry).is_seconded |= is_from_afar;
        }
    }

    /// Some message has come from this machine.
    pub fn handle_heard(&mut self, machine: Machine, now: Time) {
        self.inquiries.remove(&machine);
        if self.unheard.take_if(|suspended| *suspended == machine).is_some() {
            (self.false_alarms, self.alarmed_at) = (MOST_DOUBLINGS.min(self.doublings(now) + 1), now);
        }
    }

    pub fn follow(&mut self, view_change: &ViewChange, now: Time) {
        match *view_change {
            ViewChange::Suspend(machine) => {
                self.inquiries.remove(&machine);
                (self.unheard, self.suspended_at) = (Some(machine), now);
            }
            ViewChange::Drop(_) => self.unheard = None,
            _ => {}
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.inquiries.values().map(|inquiry| inquiry.due).min()
    }

    /// Sends the probes that are due. An inquiry that has led to nothing ends, until the next accusation.
    pub fn handle_timeout(&mut self, round_trip: Duration, step: &mut Step) {
        let (now, most) = (step.now, 4 * (PROBES << self.doublings(step.now)));
        self.inquiries.retain(|_, inquiry| inquiry.probes < most);
        for (&machine, inquiry) in self.inquiries.iter_mut().filter(|(_, inquiry)| inquiry.due <= now) {
            (inquiry.due, inquiry.probes) = (now + PROBE_GAP.max(round_trip), inquiry.probes + 1);
            for node in Vec::from_iter(step.configuration.nodes_on(machine)) {
                step.send(node, ControlMessage::Probe);
            }
        }
    }

    /// The silent machine, if there is just one. With two, no home would serve before the other had reported.
    fn silent(&self, now: Time) -> Option<Machine> {
        let mut doubtful = self.inquiries.iter().filter(|(_, inquiry)| inquiry.probes > PROBES / 2);
        let (&machine, inquiry) = doubtful.next().filter(|_| doubtful.next().is_none())?;
        (inquiry.probes > PROBES << self.doublings(now) && self.unheard.is_none()).then_some(machine)
    }

    /// Whether this machine is the silent one, and another has accused it since this last said so.
    pub fn take_seconded(&mut self, machine: Machine, now: Time) -> bool {
        self.silent(now) == Some(machine)
            && self
                .inquiries
                .get_mut(&machine)
                .is_some_and(|inquiry| std::mem::take(&mut inquiry.is_seconded))
    }

    /// What the leader should propose.
    pub fn decide(
        &self,
        configuration: &Configuration,
        detector: &FailureDetector,
        now: Time,
    ) -> Option<ViewChange> {
        let silent = self.silent(now);
        let has_served = now - self.suspended_at > PROBATION * (1 << self.doublings(now));
        let view_change = match silent {
            Some(machine)
                if configuration.nodes_on(machine).any(|node| !configuration.view().is_suspended(node)) =>
            {
                ViewChange::Suspend(machine)
            }
            None if configuration.has_suspended() && has_served && self.unheard.is_none() => {
                ViewChange::Reinstate
            }
            _ => return None,
        };
        let will_report =
            |node| detector.is_prompt(node) || Some(configuration.job().machine_of_node(node)) == silent;
        (configuration.view().nodes().all(will_report) && configuration.placement().is_reversible())
            .then_some(view_change)
    }
}
