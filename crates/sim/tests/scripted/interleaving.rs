//! Rows that are dealt round a team. Workers 2 and 3 are on machine 1, workers 4 and 5 on machine 2, and so on.

use crate::story::{Story, after};
use lockclock_memory::{Address, BLOCK_PAGES, PAGE_SIZE};
use lockclock_protocol::job::{OnFailure, SHARED_BASE};

fn story() -> Story {
    Story::in_pairs_with(OnFailure::Stop, |setup| setup.job.limits.interleaved_runs = 4)
}

fn page(number: u64) -> Address {
    after(SHARED_BASE, number * PAGE_SIZE as u64)
}

/// Stores to the same word of one page in every eight, through so many blocks.
fn write_rows(story: &mut Story, worker: u32, blocks: u64) {
    for number in (0..blocks * BLOCK_PAGES).step_by(8) {
        story.sets(worker, after(page(number), u64::from(worker) * 8), number + 1);
    }
}

#[test]
fn interleaved_rows_are_not_claimed_until_one_node_writes_their_whole_block() {
    let mut story = story();
    let last = 3 * BLOCK_PAGES;
    write_rows(&mut story, 2, 4);
    write_rows(&mut story, 4, 4);
    story.meet(&[2, 4, 6]);
    let claimed = story.total(|it| it.pages_claimed);
    assert!(claimed <= 2 * BLOCK_PAGES);

    (last..last + BLOCK_PAGES).for_each(|number| story.sets(6, page(number), 1));
    story.meet(&[2, 4, 6]);
    let published = story.total(|it| it.published_bytes);
    (last..last + BLOCK_PAGES).for_each(|number| story.sets(6, page(number), 2));
    story.meet(&[2, 4, 6]);
    assert_eq!(story.total(|it| it.published_bytes), published);
    assert_eq!([0, 16, 32].map(|offset| story.gets(2, after(page(last), offset))), [2, last + 1, last + 1]);
}

#[test]
fn a_lost_page_between_the_rows_holds_nobody_up() {
    let mut story = story();
    story.sets(8, page(BLOCK_PAGES + 3), 1);
    story.leave(&[8, 9]);
    story.crash(4);
    write_rows(&mut story, 2, 3);
}
