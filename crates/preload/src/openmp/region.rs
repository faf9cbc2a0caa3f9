//! A region, as each member of its team runs it.

use super::exports::set_call_site;
use super::lineage::Lineage;
use super::loops::{self, Plan};
use super::settings::Settings;
use super::task_reductions::Reductions;
use super::team::Team;
use super::{Body, Task, affinity};
use crate::base::single_thread;
use crate::remote::sleepers;
use lockclock::runtime;
use lockclock_protocol::posted::Meeting;

/// All that a thread needs to take part in a region.
#[derive(Clone, Copy)]
pub struct Region {
    pub body: Body,
    /// How that is given its variables.
    pub call: fn(Body),
    pub team: Team,
    pub settings: Settings,
    pub lineage: Lineage,
    /// In a combined construct, such as `parallel for`, the loop has begun when the body does.
    pub first_loop: Option<Plan>,
    pub reductions: Reductions,
}

impl Region {
    /// The address of its body.
    pub fn address(&self) -> usize {
        self.body.0 as usize
    }

    /// A thread `stays` if it will next wait for its orders at this team's barrier. The region's end and the next one's
    /// beginning then take one hop to the leader's machine, and one back. The leader may `summon` the others for a [reduction](Team::reduce).
    pub fn take_part(&self, number: u32, stays: bool, summon: fn(Team, u64)) {
        if number > 0 {
            runtime::note_region(self.address(), false);
        }
        self.task_of(number).run(|| {
            if self.settings.displays_affinity {
                affinity::display_if_changed();
            }
            self.first_loop.inspect(|&plan| loops::begin(plan));
            (self.call)(self.body);
            // The last barrier has no call of its own, and is named as if by one at the body's first byte.
            set_call_site(self.address() + 1);
            pass_last_barrier(self.team.seen_by(number), stays, summon);
        });
    }

    /// The implicit task of that member.
    pub(super) fn task_of(&self, number: u32) -> Task {
        let team = self.team.seen_by(number);
        let (lineage, region) = (self.lineage.within(team), self.address());
        Task { lineage, team, region, reductions: self.reductions, ..Task::initial(self.settings) }
    }
}

fn pass_last_barrier(team: Team, stays: bool, summon: fn(Team, u64)) {
    if team.is_alone() {
        return;
    }
    if !team.is_leader() && single_thread::before_idling() {
        sleepers::before_surprise();
    }
    team.reduce(Meeting::End { others_stay: stays }, summon);
}
