//! Seated teams that use locks between their barriers. Workers 2 and 3 are on machine 1, and 4 and 5 on machine 2.

use crate::story::{Story, after, barrier_of, read};
use lockclock_memory::Address;
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::job::{Consistency, OnFailure};
use lockclock_protocol::{CondId, LockId, WorkerId};
use lockclock_sim::program::{Patience, Thread};

struct Scene {
    story: Story,
    /// A word that every worker has read, and its lock.
    x: Address,
    lock: LockId,
    /// Two more of each, on other pages.
    flags: [(LockId, Address); 2],
}

impl Scene {
    /// Both teams are seated, and have heard nothing since.
    fn new(on_failure: OnFailure) -> Self {
        Self::under(Consistency::Release, on_failure)
    }

    fn under(consistency: Consistency, on_failure: OnFailure) -> Self {
        let mut story = Story::in_pairs_with(on_failure, |setup| setup.job.consistency = consistency);
        let (x, pages) = (story.page_at(&[3]), [story.page_at(&[0]), story.page_at(&[4])]);
        let lock = story.lock_at(&[0], x);
        let flags = pages.map(|page| (story.lock_at(&[3], page), page));
        story.seat(&[2, 3]);
        story.seat(&[4, 5]);
        for _ in 0..2 {
            story.meet_with_round(&[0, 1, 2, 3, 4, 5, 6, 7, 8, 9]);
        }
        (0..10).for_each(|worker| assert_eq!(story.gets(worker, x), 0));
        Self { story, x, lock, flags }
    }

    /// Worker 2 saves `x`, and its team's barrier publishes that.
    fn publish_x(&mut self) {
        self.story.writes(2, self.lock, self.x, 5);
        self.story.meet(&[2, 3]);
    }

    fn tell(&mut self, flag: usize, from: u32, to: u32) {
        let (lock, at) = self.flags[flag];
        self.story.writes(from, lock, at, 1);
        assert_eq!(self.story.reads(to, lock, at), 1);
    }
}

#[test]
fn teams_that_take_turns_at_a_queue_see_what_they_took() {
    let Scene { mut story, x, lock, .. } = Scene::new(OnFailure::Continue);
    for (shot, team) in (1..=20).zip([[2, 3], [4, 5]].iter().cycle()) {
        story.writes(team[0], lock, x, shot);
        story.meet(team);
        assert_eq!(story.gets(team[1], x), shot);
    }
}

#[test]
fn what_a_team_has_published_is_seen_through_a_chain_of_other_locks() {
    let mut scene = Scene::new(OnFailure::Continue);
    scene.publish_x();
    scene.tell(0, 3, 6);
    scene.tell(1, 6, 8);

    assert_eq!(scene.story.gets(8, scene.x), 5);
}

#[test]
fn what_a_team_has_published_is_seen_through_a_chain_that_begins_with_its_own_lock() {
    let mut scene = Scene::new(OnFailure::Stop);
    scene.publish_x();
    scene.story.reads(3, scene.lock, scene.x);
    scene.story.reads(6, scene.lock, scene.x);
    scene.tell(1, 6, 8);

    assert_eq!(scene.story.gets(8, scene.x), 5);
}

#[test]
fn what_a_team_has_published_is_seen_on_a_page_that_only_a_grant_has_brought() {
    let Scene { mut story, lock, flags: [(other, x), _], .. } = Scene::new(OnFailure::Stop);
    let flag = after(x, 64);
    story.writes(8, other, flag, 2);
    story.reads(6, other, after(x, 1 << 30));
    story.settle();
    story.writes(2, lock, x, 5);
    story.meet(&[2, 3]);
    story.writes(2, other, flag, 1);

    assert_eq!(story.reads(6, other, x), 5);
}

#[test]
fn a_neighbour_that_is_at_its_locks_passes_on_what_a_team_has_published() {
    let mut scene = Scene::new(OnFailure::Stop);
    let (shared, at) = scene.flags[0];
    scene.story.seat(&[2]);
    scene.story.meet_with_round(&[2]);
    scene.story.reads(3, scene.flags[1].0, scene.flags[1].1);
    scene.story.writes(2, scene.lock, scene.x, 5);
    scene.story.meet(&[2]);
    scene.story.does(2, async move |t| t.lock(shared).await);
    let neighbour = scene.story.blocks(3, async move |t| read(&t, shared, at).await);
    scene.story.does(2, async move |t| t.unlock(shared).await);
    scene.story.finishes(neighbour);
    scene.tell(1, 3, 6);

    assert_eq!(scene.story.gets(6, scene.x), 5);
}

#[test]
fn a_team_sees_what_one_member_has_heard_of() {
    for order in [[4, 5], [5, 4]] {
        let mut scene = Scene::new(OnFailure::Stop);
        scene.story.reads(5, scene.flags[1].0, scene.flags[1].1);
        scene.story.writes(2, scene.lock, scene.x, 5);
        scene.tell(0, 2, 4);
        scene.story.meet(&order);

        assert_eq!(scene.story.gets(5, scene.x), 5);
    }
}

#[test]
fn a_team_sees_what_another_has_published_before_one_member_s_lock() {
    let mut scene = Scene::new(OnFailure::Stop);
    scene.publish_x();
    scene.tell(0, 3, 4);
    scene.story.meet(&[4, 5]);

    assert_eq!(scene.story.gets(5, scene.x), 5);
}

#[test]
fn a_team_passes_on_what_it_has_heard_of_from_a_neighbour() {
    let mut scene = Scene::new(OnFailure::Stop);
    let (shared, at) = scene.flags[0];
    scene.story.seat(&[3]);
    scene.story.writes(2, scene.lock, scene.x, 5);
    scene.story.does(2, async move |t| t.lock(shared).await);
    let neighbour = scene.story.blocks(3, async move |t| read(&t, shared, at).await);
    scene.story.does(2, async move |t| t.unlock(shared).await);
    scene.story.finishes(neighbour);
    scene.story.meet(&[3]);
    scene.tell(1, 3, 6);

    assert_eq!(scene.story.gets(6, scene.x), 5);
}

#[test]
fn a_member_s_publication_passes_on_what_its_team_has_shown_it() {
    let mut scene = Scene::new(OnFailure::Stop);
    scene.publish_x();
    let (lock, at) = scene.flags[0];
    scene
        .story
        .does(3, async |t| t.call(Call::Publish, Patience::Endless).await)
        .expect("it is never refused");
    scene.story.reads(6, lock, at);

    assert_eq!(scene.story.gets(6, scene.x), 5);
}

#[test]
fn a_barrier_with_another_node_passes_on_what_a_team_has_published() {
    let mut scene = Scene::new(OnFailure::Stop);
    scene.publish_x();
    scene.story.meet(&[3, 6]);

    assert_eq!(scene.story.gets(6, scene.x), 5);
}

#[test]
fn what_a_team_has_published_is_not_lost_with_a_token() {
    for machine in [1, 3, 4] {
        let mut scene = Scene::new(OnFailure::Continue);
        scene.publish_x();
        let (lock, at) = scene.flags[0];
        scene.story.writes(3, lock, at, 1);
        scene.story.crash(machine);
        let epoch = scene.story.view().epoch;
        scene.story.until("the view changes", |world| {
            world.nodes().any(|(_, it)| it.view().is_some_and(|it| it.epoch > epoch))
        });
        let x = scene.x;
        let seen = scene.story.does(4, async move |t| (read(&t, lock, at).await, t.get(x).await));

        assert_eq!(seen, (1, 5));
    }
}

#[test]
fn a_team_on_one_node_comes_to_own_only_what_it_has_marked() {
    let mut story = Story::in_pairs(OnFailure::Continue);
    let (marked, other) = (story.page_at(&[3]), story.page_at(&[4]));
    story.marks(2, marked);
    story.seat(&[2, 3]);
    for step in 1..=90 {
        story.does(2, async move |t| {
            t.set(marked, step).await;
            t.set(other, step).await;
        });
        story.settle();
        story.meet(&[2, 3]);
    }

    assert_eq!(story.total(|it| it.pages_claimed), 1);
}

#[test]
fn a_team_sees_what_was_saved_while_a_woken_member_waited_for_its_mutex() {
    let Scene { mut story, x, lock, flags: [(mutex, _), _] } = Scene::new(OnFailure::Stop);
    let cond = CondId(mutex.0);
    let waiter = story.blocks(2, async move |t| {
        t.lock(mutex).await;
        t.just(Call::Wait { cond, lock: mutex, publishes: false }).await;
        t.unlock(mutex).await;
    });
    story.does(4, async move |t| {
        t.lock(mutex).await;
        t.just(Call::Signal { cond, all: false, publishes: false }).await;
    });
    story.settle();
    for _ in 0..3 {
        story.meet_with_round(&[6, 8]);
    }
    story.writes(7, lock, x, 5);
    story.does(4, async move |t| t.unlock(mutex).await);
    story.finishes(waiter);
    story.meet(&[2, 3]);
    assert_eq!(story.gets(3, x), 5);
}

#[test]
fn a_rank_s_death_needs_no_round_until_a_team_meets() {
    // Under `release` recovery would write the lock back, since its release was loose.
    let Scene { mut story, x, lock, .. } = Scene::under(Consistency::Entry, OnFailure::Continue);
    story.writes(8, lock, x, 5);
    story.crash(4);
    story.mourns(2, 8);
    assert_eq!(story.total(|counters| counters.written_back_bytes), 0);

    story.meet(&[2, 3]);
    assert_eq!(story.gets(3, x), 5);
    story.meet_on_seat(&[2, 3]);
}

#[test]
fn a_team_that_is_seated_after_a_death_sees_what_the_dead_saved_during_its_round() {
    let mut story = Story::in_pairs(OnFailure::Continue);
    let (x, y) = (story.page_at(&[1]), story.page_at(&[2]));
    let (lock, other) = (story.lock_at(&[3], x), story.lock_at(&[1], y));
    assert_eq!((story.gets(3, x), story.gets(8, y)), (0, 0));
    story.writes(0, other, y, 1);
    // The round cannot end until machine 4 is heard to have had its notice.
    story.cut(4, 2);
    let barrier = barrier_of(&[2, 3]);
    let meet = async move |t: Thread| t.ask(Question::Barrier(barrier)).await;
    let errands = [2, 3].map(|worker| story.blocks(worker, meet));
    story.writes(6, lock, x, 5);
    story.world.kill(WorkerId(6));
    story.settle();
    story.world.mend();
    errands.into_iter().for_each(|errand| _ = story.finishes(errand));
    story.mourns(3, 6);
    story.meet(&[2, 3]);

    assert_eq!(story.gets(3, x), 5);
}
