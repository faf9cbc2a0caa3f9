//! Threads that are created while the registry cannot answer, because its backup has just died.

use crate::story::Story;
use lockclock_protocol::call::{Answer, Question, Refusal, Start};
use lockclock_protocol::job::Mode;
use lockclock_protocol::{ShardId, WorkerId};
use lockclock_sim::program::Thread;

const MAIN: WorkerId = WorkerId(0);

pub fn threads_program() -> Story {
    Story::with(5, 1, |setup| setup.job.mode = Mode::Threads)
}

fn stall_registry(story: &mut Story) {
    story.crash(story.chain_of(ShardId::REGISTRY)[1]);
}

pub async fn create(creator: &Thread, count: u32) {
    for _ in 0..count {
        let start = Start { bytes: vec![1], place: None };
        assert_eq!(creator.ask(Question::Spawn { start }).await, Ok(Answer::Done));
    }
}

/// The first thread is placed on the machine that has died, so the program must handle deaths.
#[test]
fn each_thread_is_made_once() {
    let mut story = threads_program();
    story.does(0, async |t| t.ask(Question::HandlesDeaths).await).unwrap();
    stall_registry(&mut story);
    let creation = story.blocks(0, async |t| create(&t, 12).await);
    story.finishes(creation);
    story.does(0, async |t| create(&t, 1).await);
    let last = story.does(0, async |t| t.ask(Question::Child(MAIN, 12)).await);
    assert_eq!(last, Ok(Answer::Spawned(WorkerId(13))));
}

#[test]
fn a_creator_that_the_job_can_outlive_waits_for_the_registry() {
    let mut story = threads_program();
    story.does(0, async |t| create(&t, 2).await);
    story.settle();
    let creator = if story.chain_of(ShardId::REGISTRY)[1] == 1 { 2 } else { 1 };
    stall_registry(&mut story);
    let creation = story.blocks(creator, async |t| create(&t, 1).await);
    story.finishes(creation);
}

#[test]
fn a_thread_that_has_left_is_joined_without_the_registry() {
    let mut story = threads_program();
    story.does(0, async |t| create(&t, 1).await);
    story.settle();
    story.does(1, async |t| _ = t.ask(Question::Leave { value: 7 }).await);
    story.settle();
    stall_registry(&mut story);
    let join = story.starts(0, async |t| t.ask(Question::Join(WorkerId(1))).await);
    story.settle();
    assert!(story.is_done(&join));
    assert_eq!(story.finishes(join), Ok(Answer::Joined(7)));
}

#[test]
fn a_section_leaves_a_page_with_mains_node_if_no_other_has_had_it() {
    let mut story = threads_program();
    let x = story.page_at(&[2]);
    let lock = story.lock_at(&[3], x);
    story.sets(MAIN.0, x, 1);
    story.settle();
    story.writes(MAIN.0, lock, x, 2);
    assert_eq!((story.gets(MAIN.0, x), story.total(|it| it.pages_surrendered)), (2, 0));
}

#[test]
fn a_threads_death_ends_a_program_that_has_not_said_that_it_handles_deaths() {
    for handles_deaths in [false, true] {
        let mut story = threads_program();
        if handles_deaths {
            story.does(0, async |t| t.ask(Question::HandlesDeaths).await).unwrap();
        }
        story.does(0, async |t| create(&t, 2).await);
        story.settle();
        story.crash(1);
        let join = story.starts(0, async |t| t.ask(Question::Join(WorkerId(1))).await);
        if handles_deaths {
            assert_eq!(story.finishes(join), Err(Refusal::OwnerDead));
        } else {
            assert!(story.stops().contains("--on-failure restart") && !story.is_done(&join));
        }
    }
}
