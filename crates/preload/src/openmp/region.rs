//! A region, as each member of its team runs it.

use super::lineage::Lineage;
use super::loops::{self, Plan};
use super::settings::Settings;
use super::task_reductions::Reductions;
use super::team::Team;
use super::{Body, Task, continuations};
use lockclock::runtime;

/// All that a thread needs to take part in a region.
#[derive(Clone, Copy)]
pub struct Region {
    pub body: Body,
    pub team: Team,
    pub settings: Settings,
    pub lineage: Lineage,
    /// In a combined construct, such as `parallel for`, the loop has begun when the body does.
    pub first_loop: Option<Plan>,
    pub reductions: Reductions,
    /// Its leader is `main`, and no thread outside it was running as it began.
    pub was_single: bool,
}

impl Region {
    /// The address of its body.
    pub fn address(&self) -> usize {
        self.body.0 as usize
    }

    /// A thread `stays` if it will next wait for its orders at this team's barrier. The region's end and the next one's
    /// beginning then take one hop to the leader's machine, and one back.
    pub fn take_part(&self, number: u32, stays: bool) {
        let team = self.team.seen_by(number);
        if number > 0 {
            runtime::note_region(self.address(), false);
        }
        let (lineage, region) = (self.lineage.within(team), self.address());
        Task { lineage, team, region, reductions: self.reductions, ..Task::initial(self.settings) }.run(
            || {
                self.first_loop.inspect(|&plan| loops::begin(plan));
                continuations::run(self.body, team, self.was_single, stays);
            },
        );
    }
}
