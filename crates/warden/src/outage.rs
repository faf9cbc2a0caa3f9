//! How long a warden waits that hears too few others.
//!
//! Silence does not tell a death from an outage, and to give up throws the checkpoint away. So it waits long, unless it
//! knows that no majority can come back, or that the job has gone on without it.

use super::dismissals::Dismissal;
use super::state::Warden;
use lockclock_launch::cluster::Role;
use lockclock_launch::stopwatch::Stopwatch;
use lockclock_launch::supervisor::mismatch;
use lockclock_launch::terminal::say;
use lockclock_protocol::node::STRANDED_PATIENCE;
use lockclock_protocol::restart::Agreement;
use std::time::Duration;

/// How long the machines may take to start.
const FORMING_PATIENCE: Duration = Duration::from_secs(60);
/// A job that is just ending may have the same ports for so long.
const MISMATCH_PATIENCE: Duration = Duration::from_secs(5);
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
    /// How the command of a machine that is missing at the start differs from this one, once that has been said.
    pub mismatch: Option<String>,
}

impl Outage {
    pub fn new() -> Self {
        let (waited, dismissal) = (Stopwatch::start(), Dismissal::default());
        Self { waited, has_remarked: false, dismissal, mismatch: None }
    }

    /// To be asked at every beat.
    pub fn next_step(&mut self, warden: &Warden, agreement: &Agreement) -> Step {
        let (waited, now) = (self.waited.elapsed(), warden.now());
        let Some(current) = agreement.current() else {
            if waited > MISMATCH_PATIENCE && self.mismatch.is_none() {
                self.mismatch = find_mismatch(warden, agreement.missing(now)).inspect(|it| say(it));
            }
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
        if waited > PATIENCE || is_in_the_way || !agreement.may_regain_majority(now) {
            Step::GiveUp
        } else if std::mem::replace(&mut self.has_remarked, true) {
            Step::Wait
        } else {
            Step::Remark
        }
    }
}

fn find_mismatch(warden: &Warden, mut missing: Vec<u16>) -> Option<String> {
    let name = |machine: u16| &*warden.setting.machine(machine).name;
    let contact = missing.iter().find_map(|&it| warden.network.hello_of(it))?;
    missing.retain(|&it| warden.network.hello_of(it) == Some(contact));
    let others = Vec::from_iter(missing.into_iter().map(name)).join(", ");
    mismatch(&warden.setting, contact, name(warden.me.machine), &others)
}
