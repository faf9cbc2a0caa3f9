//! How long a warden waits that hears too few others.
//!
//! Silence does not tell a death from an outage, and to give up throws the checkpoint away. So it waits long, unless it
//! knows that no majority can come back, or that the job has gone on without it.

use super::dismissals::Dismissal;
use super::state::Warden;
use crate::launch::cluster::Role;
use crate::launch::stopwatch::Stopwatch;
use lockclock_protocol::node::STRANDED_PATIENCE;
use lockclock_protocol::restart::Agreement;
use std::time::Duration;

/// How long the machines may take to start.
const FORMING_PATIENCE: Duration = Duration::from_secs(60);
/// It is long enough for a switch to boot.
pub const PATIENCE: Duration = Duration::from_secs(600);

/// What to do about the machines that do not answer.
pub enum Step {
    Wait,
    /// Say that it goes on waiting.
    Remark,
    GiveUp,
}

/// The time since a warden last heard a majority.
pub struct Outage {
    waited: Stopwatch,
    has_remarked: bool,
    dismissal: Dismissal,
}

impl Outage {
    pub fn new() -> Self {
        let (waited, dismissal) = (Stopwatch::start(), Dismissal::default());
        Self { waited, has_remarked: false, dismissal }
    }

    /// To be asked at every beat. A machine `is_refused` if it answers, and has no warden.
    pub fn next_step(
        &mut self,
        warden: &Warden,
        agreement: &Agreement,
        is_refused: impl Fn(u16) -> bool,
    ) -> Step {
        let (waited, now) = (self.waited.elapsed(), warden.now());
        let Some(current) = agreement.current() else {
            return if waited > FORMING_PATIENCE { Step::GiveUp } else { Step::Wait };
        };
        if agreement.hears_majority(now) {
            *self = Self::new();
            return Step::Wait;
        } else if waited <= STRANDED_PATIENCE {
            return Step::Wait;
        }
        // `srun` waits for every task, also for one that the job has ended without.
        let is_in_the_way = matches!(warden.setting.cluster.role, Role::Task(_))
            && (current.place_of(warden.me).is_none() || self.dismissal.poll(warden, current.number));
        if waited > PATIENCE || is_in_the_way || !agreement.may_regain_majority(is_refused, now) {
            Step::GiveUp
        } else if std::mem::replace(&mut self.has_remarked, true) {
            Step::Wait
        } else {
            Step::Remark
        }
    }
}
