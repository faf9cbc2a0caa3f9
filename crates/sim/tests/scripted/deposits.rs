//! A team that defers its publications on a seat, in a job that outlives its workers. Workers 2 and 3 are on machine 1.

use crate::story::{Story, TIMEOUT, barrier_of};
use lockclock_memory::Address;
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::job::OnFailure;
use lockclock_sim::World;

const STEPS: u64 = 5;

fn meet(story: &mut Story, deferring: &[u32]) {
    deferring.iter().for_each(|&worker| story.does(worker, async |t| t.just(Call::MayDefer).await));
    story.meet_on_seat(&[2, 3]);
}

/// In each step worker 2 writes the data, and worker 3 then counts that step. Their pages have these chains.
fn stepped(chains: [[u16; 2]; 2]) -> (Story, Address, Address) {
    let mut story = Story::in_pairs_with(OnFailure::Continue, |setup| setup.job.limits.publishing_pages = 1);
    let [data, counter] = chains.map(|chain| story.page_at(&chain));
    story.seat(&[2, 3]);
    for step in 1..=STEPS {
        story.sets(2, data, step);
        meet(&mut story, &[2, 3]);
        story.sets(3, counter, step);
        meet(&mut story, &[2, 3]);
    }
    assert_eq!(story.total(|it| it.published_bytes), 0);
    (story, data, counter)
}

#[test]
fn the_next_publication_has_all_that_was_deferred() {
    let (mut story, data, counter) = stepped([[3, 4], [0, 2]]);
    story.does(3, async |t| t.just(Call::Publish).await);
    story.crash(1);
    story.mourns(0, 2);
    assert_eq!([data, counter].map(|at| story.gets(0, at)), [STEPS; 2]);
}

#[test]
fn a_member_that_does_not_defer_publishes_as_it_leaves_the_seat() {
    let (mut story, data, _) = stepped([[3, 4], [0, 2]]);
    story.does(2, async |t| t.just(Call::MayDefer).await);
    let arrive =
        async |t: lockclock_sim::program::Thread| _ = t.ask(Question::Barrier(barrier_of(&[2, 3]))).await;
    story.starts(2, arrive);
    story.does(3, arrive);
    story.crash(1);
    story.mourns(0, 2);
    assert_eq!(story.gets(0, data), STEPS);
}

/// Whichever machine has not heard from the node, and whenever that dies, a survivor finds all of the publication or none.
#[test]
pub fn a_machine_that_dies_while_it_publishes_leaves_no_counter_ahead_of_its_data() {
    let mut found = std::collections::BTreeSet::new();
    for chains in [[[3, 4], [0, 2]], [[0, 2], [3, 4]]] {
        for (unheard, hops) in [0, 2, 3, 4].into_iter().flat_map(|it| [0, 1, 64].map(|hops| (it, hops))) {
            let (mut story, data, counter) = stepped(chains);
            story.cut(1, unheard);
            story.starts(3, async |t| t.just(Call::Publish).await);
            story.world.run_for(TIMEOUT * hops / 1000);
            story.crash(1);
            story.mourns(0, 2);
            let [data, counter] = [data, counter].map(|at| story.gets(0, at));
            assert_eq!(data, counter, "the publication is torn");
            found.insert(data);
        }
    }
    assert_eq!(Vec::from_iter(found), [0, STEPS]);
}

#[test]
fn the_publication_ends_whichever_other_machine_dies() {
    for other in [0, 2, 3, 4] {
        let (mut story, data, counter) = stepped([[3, 4], [0, 2]]);
        story.crash(other);
        story.does(3, async |t| t.just(Call::Publish).await);
        story.until("the job is repaired", World::is_healthy);
        story.crash(1);
        let survivor = if other == 0 { 4 } else { 0 };
        story.mourns(survivor, 2);
        assert_eq!([data, counter].map(|at| story.gets(survivor, at)), [STEPS; 2]);
    }
}
