//! A region, as each member of its team runs it.

use super::exports::set_call_site;
use super::lineage::Lineage;
use super::loops::{self, Plan};
use super::settings::Settings;
use super::task_reductions::Reductions;
use super::team::Team;
use super::{Body, Task, tasks};
use crate::base::single_thread;
use crate::posted::{self, riding};
use crate::services::settings;
use lockclock::runtime;
use lockclock_protocol::call::Call;

/// All that a thread needs to take part in a region.
#[derive(Clone, Copy)]
pub struct Region {
    /// That of the program's function, by which it is known.
    pub address: usize,
    pub body: Body,
    pub team: Team,
    pub settings: Settings,
    pub lineage: Lineage,
    /// In a combined construct, such as `parallel for`, the loop has begun when the body does.
    pub first_loop: Option<Plan>,
    pub reductions: Reductions,
    /// Whether its posted updates may ride on its barriers.
    pub rides: bool,
}

impl Region {
    /// The implicit task of the member with this number.
    pub fn task_of(&self, number: u32) -> Task {
        let (team, region) = (self.team.seen_by(number), self.address);
        Task {
            lineage: self.lineage.within(team),
            team,
            region,
            reductions: self.reductions,
            ..Task::initial(self.settings)
        }
    }

    /// A thread `stays` if it will next wait for its orders at this team's barrier. The region's end and the next one's
    /// beginning then take one hop to the leader's machine, and one back.
    ///
    /// The leader is told whether the team must still [merge](Self::merging) the region's posted updates.
    pub fn take_part(&self, number: u32, stays: bool) -> bool {
        let team = self.team.seen_by(number);
        if number > 0 {
            runtime::note_region(self.address, false);
        }
        let mut must_merge = false;
        self.task_of(number).run(|| {
            self.first_loop.inspect(|&plan| loops::begin(plan));
            let exchange = team.exchange().filter(|_| self.rides);
            match exchange {
                Some(exchange) => {
                    posted::in_team(|| riding::run_body(exchange, number, || self.body.run_at_top()))
                }
                None if team.is_alone() => self.body.run(),
                None => posted::in_team(|| self.body.run()),
            }
            // The last barrier has no call of its own, and is named as if by one at the body's first byte.
            set_call_site(self.address + 1);
            let end = || tasks::finishing_all(team, || pass_last_barrier(team, stays));
            match exchange {
                Some(_) => must_merge = riding::end_region(end),
                None => end(),
            }
        });
        must_merge
    }

    /// The region in which the same team merges what this one has posted.
    pub fn merging(self) -> Self {
        extern "C" fn merge(_: *mut libc::c_void) {
            riding::merge_share(|| super::team().barrier());
        }
        let body = Body(merge, std::ptr::null_mut());
        Self { address: body.0 as usize, body, first_loop: None, rides: false, ..self }
    }
}

fn pass_last_barrier(team: Team, stays: bool) {
    if team.is_alone() {
        return;
    }
    if !team.is_leader() {
        single_thread::before_idling();
    }
    if stays {
        runtime::call(Call::Stay).expect("a promise is never refused");
        settings::putting_off(|| team.barrier());
    } else {
        team.barrier();
    }
}
