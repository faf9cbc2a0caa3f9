//! `--check` reports no writes that are ordered: a report would be a panic. Workers 2 and 3 are on machine 1, and worker 4 on machine 2.

use crate::story::{Story, after};
use lockclock_protocol::call::Call;
use lockclock_protocol::job::{Consistency, OnFailure};

fn checked() -> Story {
    Story::in_pairs_with(OnFailure::Stop, |setup| {
        (setup.job.is_checked, setup.job.consistency) = (true, Consistency::Release)
    })
}

#[test]
pub fn a_write_that_a_neighbour_passes_on_from_a_seat() {
    let mut story = checked();
    let (x, flag) = (story.page_at(&[3, 0]), story.page_at(&[0, 3]));
    let lock = story.lock_at(&[0, 3], flag);
    story.seat(&[2, 3]);
    story.sets(2, x, 1);
    story.meet_on_seat(&[2, 3]);
    story.writes(3, lock, flag, 1);
    assert_eq!(story.reads(4, lock, flag), 1);
    story.sets(4, x, 2);
    story.meet(&[2, 4]);
    assert_eq!(story.gets(2, x), 2);
}

#[test]
pub fn a_write_of_which_another_is_told_behind_the_nodes_backs() {
    let mut story = checked();
    let x = story.page_at(&[3, 0]);
    story.sets(2, x, 1);
    story.does(2, async |t| t.just(Call::Publish).await);
    story.does(4, async |t| t.just(Call::Alive(t.id)).await);
    story.sets(4, x, 2);
    story.meet(&[2, 4]);
    assert_eq!(story.gets(2, x), 2);
}

#[test]
pub fn a_write_that_an_outer_lock_saves_again_when_it_has_been_overwritten() {
    let mut story = checked();
    let page = story.page_at(&[3, 0]);
    let (outer, inner, x) = (story.lock_at(&[0], page), story.lock_at(&[4], page), after(page, 8));
    story.does(2, async move |t| t.lock(outer).await);
    story.writes(2, inner, x, 1);
    story.writes(4, inner, x, 2);
    story.does(2, async move |t| t.unlock(outer).await);
    story.settle();
    assert_eq!(story.reads(2, inner, x), 2);
}
