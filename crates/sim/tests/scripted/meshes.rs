//! Barriers that a team's nodes pass among themselves. Workers 2 and 3 are on machine 1, 4 and 5 on machine 2, and so on.

use crate::story::{Errand, Story, TIMEOUT, barrier_of};
use lockclock_memory::Address;
use lockclock_protocol::call::{Call, Outcome, Question};
use lockclock_protocol::job::{Consistency, OnFailure};
use lockclock_protocol::{Epoch, WorkerId};

impl Story {
    /// These workers have a mesh. Worker 2 owns a page whose first word is 4, and `reader` subscribes to it.
    /// The sixth machine has no workers.
    pub fn with_a_mesh(team: &[u32], reader: u32) -> (Self, Address) {
        let mut story = Self::in_pairs_with(OnFailure::Stop, |setup| {
            (setup.job.machines, setup.job.limits.widest_stage) = (6, 2);
            // Under `release` an unlock would wait for the halo, and so could not overtake it.
            setup.job.consistency = Consistency::Entry;
        });
        let x = story.page_at(&[0, 4]);
        for value in 1..=4 {
            story.sets(2, x, value);
            story.meet(team);
            story.does(reader, async |t| t.just(Call::Alive(t.id)).await);
            assert_eq!(story.gets(reader, x), value);
        }
        story.meet_on_mesh(team);
        story.settle();
        (story, x)
    }

    /// These workers meet, and must do so without the registry.
    fn meet_on_mesh(&mut self, team: &[u32]) {
        let before = self.total(|it| it.mesh_meetings);
        self.meet(team);
        assert_eq!(self.total(|it| it.mesh_meetings), before + 1, "{team:?} did not meet on a mesh");
    }

    /// A whole team arrives. Gives the calls of those that must wait, who are the `late` ones and no others.
    fn meet_but_for(&mut self, team: &[u32], late: &[u32]) -> Vec<Errand<Outcome>> {
        let barrier = Question::Barrier(barrier_of(team));
        let arrive = |(worker, barrier)| (worker, self.starts(worker, async move |t| t.ask(barrier).await));
        let errands: Vec<_> = team.iter().map(|&worker| (worker, barrier.clone())).map(arrive).collect();
        self.settle();
        let (waiting, errands): (Vec<_>, _) = errands.into_iter().filter(|(_, it)| !self.is_done(it)).unzip();
        assert_eq!(waiting, late);
        errands
    }

    /// Worker 2 has passed a meeting at which worker 4 stays. That one reads `x` after the next.
    fn begin_serial_phase(&mut self, x: Address) -> Errand<u64> {
        let barrier = barrier_of(&[2, 4]);
        self.starts(5, async |t| t.just(Call::Ask(Question::Join(WorkerId(8)))).await);
        self.settle();
        let follower = self.blocks(4, async move |t| {
            t.just(Call::Stay).await;
            for _ in 0..2 {
                t.ask(Question::Barrier(barrier)).await.expect("nobody dies");
            }
            t.get(x).await
        });
        self.meet_at(barrier, &[2]);
        follower
    }

    fn mend_and_pass(&mut self, waiters: Vec<Errand<Outcome>>) {
        self.world.mend();
        waiters.into_iter().for_each(|waiter| assert!(self.finishes(waiter).is_ok()));
    }
}

#[test]
pub fn only_the_node_that_lacks_its_halo_waits_for_it() {
    // Machine 1 signals machines 2 and 3, so machine 4 hears of its arrival by way of those.
    let team = [2, 3, 4, 5, 6, 7, 8, 9];
    let (mut story, x) = Story::with_a_mesh(&team, 8);
    story.cut(1, 4);
    story.sets(2, x, 5);
    let waiters = story.meet_but_for(&team, &[8, 9]);
    story.mend_and_pass(waiters);

    assert_eq!(story.gets(8, x), 5);
    story.meet_on_mesh(&team);
}

#[test]
pub fn all_wait_for_a_borrower_outside_the_mesh() {
    let team = [2, 3, 4, 5];
    let (mut story, x) = Story::with_a_mesh(&team, 6);
    story.cut(1, 3);
    story.sets(2, x, 5);
    let waiters = story.meet_but_for(&team, &team);
    story.mend_and_pass(waiters);
}

#[test]
pub fn all_wait_for_a_borrower_that_has_an_outsider_awake() {
    let team = [2, 3, 4];
    let (mut story, x) = Story::with_a_mesh(&team, 5);
    story.cut(1, 2);
    story.sets(2, x, 5);
    let waiters = story.meet_but_for(&team, &team);
    story.mend_and_pass(waiters);
}

#[test]
pub fn a_joiner_is_not_woken_on_a_node_that_lacks_its_halo() {
    let team = [2, 3, 4];
    let (mut story, x) = Story::with_a_mesh(&team, 5);
    let lock = story.lock_at(&[0, 4], story.page_at(&[4]));
    let joiner = story.blocks(5, async move |t| {
        t.just(Call::Ask(Question::Join(WorkerId(8)))).await;
        t.get(x).await
    });
    story.cut(1, 2);
    story.sets(2, x, 5);
    let waiters = story.meet_but_for(&team, &[4]);
    for worker in [2, 8] {
        story.reads(worker, lock, lock.0);
    }
    story.starts(8, async |t| t.just(Call::Ask(Question::Leave { value: 0 })).await);
    story.settle();
    story.mend_and_pass(waiters);

    assert_eq!(story.finishes(joiner), 5);
}

#[test]
pub fn a_member_that_has_used_a_lock_has_a_round_run_for_its_mesh() {
    let team = [2, 4];
    let (mut story, _) = Story::with_a_mesh(&team, 4);
    let (y, flag) = (story.page_at(&[3]), story.page_at(&[4]));
    let (first, second) = (story.lock_at(&[0], y), story.lock_at(&[3], y));
    assert_eq!(story.gets(4, y), 0);
    story.writes(6, first, y, 5);
    story.writes(6, second, flag, 1);
    assert_eq!(story.reads(2, second, flag), 1);
    story.meet_on_mesh(&team);

    assert_eq!(story.gets(4, y), 5);
    story.meet_on_mesh(&team);
}

#[test]
fn members_that_stay_pass_two_meetings_at_one_release() {
    let (mut story, x) = Story::with_a_mesh(&[2, 4], 4);
    let follower = story.begin_serial_phase(x);
    story.sets(2, x, 5);
    story.meet_at(barrier_of(&[2, 4]), &[2]);

    assert_eq!(story.finishes(follower), 5);
    story.meet_on_mesh(&[2, 4]);
}

#[test]
pub fn members_that_stay_still_wait_for_the_leader_if_their_mesh_is_closed() {
    let (mut story, x) = Story::with_a_mesh(&[2, 4], 4);
    let follower = story.begin_serial_phase(x);
    story.crash(5);
    story.until("the machine is dropped", |world| world.epoch() > Epoch::FIRST);
    story.settle();
    assert!(!story.is_done(&follower));
    story.sets(2, x, 5);
    story.meet_at(barrier_of(&[2, 4]), &[2]);

    assert_eq!(story.finishes(follower), 5);
}

#[test]
pub fn a_stranger_fills_the_barrier_for_a_member_that_waits_on_its_mesh() {
    let (mut story, _) = Story::with_a_mesh(&[2, 4], 4);
    story.meet_at(barrier_of(&[2, 4]), &[2, 6]);
    story.meet_at(barrier_of(&[2, 4]), &[4, 5]);
}

#[test]
pub fn a_member_does_not_leave_while_another_node_still_needs_its_signal() {
    let team = [2, 3, 4, 5];
    let (mut story, _) = Story::with_a_mesh(&team, 4);
    story.cut(1, 2);
    let waiters = story.meet_but_for(&team, &[4, 5]);
    let leaver = story.blocks(2, async |t| t.ask(Question::Leave { value: 0 }).await);
    story.mend_and_pass(waiters);

    assert!(story.finishes(leaver).is_ok());
}

#[test]
fn a_meeting_that_some_have_left_is_finished_in_a_new_epoch() {
    let team = [2, 3, 4, 5];
    let (mut story, x) = Story::with_a_mesh(&team, 4);
    story.crash(5);
    story.world.run_for(TIMEOUT * 3 / 4);
    story.cut(1, 2);
    story.sets(2, x, 5);
    let waiters = story.meet_but_for(&team, &[4, 5]);
    story.until("the machine is dropped", |world| world.epoch() > Epoch::FIRST);
    story.settle();
    story.mend_and_pass(waiters);

    assert_eq!(story.gets(4, x), 5);
    (0..2).for_each(|_| story.meet(&team));
    story.meet_on_mesh(&team);
}
