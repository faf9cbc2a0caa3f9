//! Data races that merging must find, and ordered stores that look like them. Workers 2 and 3 are on machine 1, 4 and 5 on machine 2.
//!
//! The world fails by itself if a race is found before a story has made one.

use crate::story::{Story, after};
use lockclock_memory::{Address, Changes, EncodedDiff, Excerpts, Image, PAGE_SIZE, PageDiff, PageSet, Stamp};
use lockclock_protocol::call::{Access, Call};
use lockclock_protocol::job::{Consistency, Job, OnFailure, Regime};
use lockclock_protocol::node::Event;
use lockclock_protocol::node::engine::Engine;
use lockclock_protocol::race::{Kind, Label, OnRace};
use lockclock_protocol::request::{Request, Within, WriteBack};
use lockclock_protocol::types::view::View;
use lockclock_protocol::wire::{
    FromCoordinator, Lent, Message, RequestId, Resume, Seen, ToPageHome, ToPageUser, ToSharer, Update,
};
use lockclock_protocol::{Epoch, NodeId, WorkerId};
use lockclock_sim::program::{Patience, Thread};
use lockclock_sim::{Setup, SharedImage};

const RIVALS: [u32; 2] = [2, 4];
/// Whichever wins, the word is left with a byte of each.
const TEARING: [&[u8]; 2] = [&[1, 1, 0], &[0, 2, 2]];

/// A job under `release`, and the start of a page whose home is machine 3.
struct Track {
    story: Story,
    x: Address,
    /// Counts the stores that open pages.
    stores: u64,
}

impl Track {
    fn with(on_failure: OnFailure, adjust: impl FnOnce(&mut Setup)) -> Self {
        let story = Story::in_pairs_with(on_failure, |setup| {
            setup.job.consistency = Consistency::Release;
            adjust(setup);
        });
        Self { x: story.page_at(&[3, 4]), story, stores: 0 }
    }

    /// Its pages are never owned.
    fn homed() -> Self {
        Self::with(OnFailure::Continue, |_| {})
    }

    /// Machine 1 owns the page, and it and machine 2 send each other their diffs.
    fn shared() -> Self {
        Self::shared_with(|_| {})
    }

    fn shared_with(adjust: impl FnOnce(&mut Setup)) -> Self {
        let mut track = Self::with(OnFailure::Stop, adjust);
        for _ in 0..8 {
            RIVALS.into_iter().for_each(|worker| track.open(worker, track.x));
            track.story.meet_afresh(&RIVALS);
        }
        track
    }

    /// A worker stores to a word of its own on the page.
    fn open(&mut self, worker: u32, at: Address) {
        self.stores += 1;
        self.story.sets(worker, after(at.page().start(), 2048 + 8 * u64::from(worker)), self.stores);
    }

    fn race(&mut self, at: Address, values: [&[u8]; 2]) {
        RIVALS.into_iter().for_each(|worker| self.open(worker, at));
        self.store(at, values);
    }

    fn store(&mut self, at: Address, values: [&[u8]; 2]) {
        for (worker, bytes) in RIVALS.into_iter().zip(values) {
            self.story.world.store_racing(WorkerId(worker), at, bytes);
        }
    }

    /// Both publish, one after the other, and then meet.
    fn race_and_go_on(&mut self, at: Address, values: [&[u8]; 2]) {
        self.race(at, values);
        self.publish_in_turn(&RIVALS);
        assert_eq!(self.story.world.ending(), None);
        self.story.meet_afresh(&RIVALS);
    }

    fn publish_in_turn(&mut self, workers: &[u32]) {
        for &worker in workers {
            self.story.starts(worker, publish);
            self.story.settle();
        }
    }

    fn is_stopped(&mut self, harm: &str) {
        self.story.settle();
        let reason = self.story.world.ending().expect("the race has not stopped the job").reason.as_ref();
        assert!(reason.is_some_and(|it| it.starts_with("data race") && it.contains(harm)), "{reason:?}");
    }

    fn is_stopped_for_tearing(&mut self) {
        self.is_stopped("a word which nobody stored");
    }

    /// The page's home, in a job whose writes need no backup.
    fn lone_home(&self) -> Engine {
        let job = Job { regime: Regime::RunAhead, ..self.story.world.job().clone() };
        let view = View::first(&job);
        let home = view.primary(view.shard_of_block(self.x.page().block()));
        Engine::new(home, job, view, Box::new(SharedImage::default()), None)
    }

    /// A node publishes one byte at a tick, having seen another, and that is no race.
    fn publish_by_hand(&self, home: &mut Engine, writer: NodeId, offset: usize, (tick, seen): (u64, u64)) {
        let (page, stamp) = (self.x.page(), Stamp::last_of(tick - 1).next(!writer.0));
        let diff =
            EncodedDiff::from(&Changes::from_iter([(page, PageDiff::written(offset, &[tick as u8], stamp))]));
        let seen = Seen::new(Some(Stamp::last_of(seen)), &diff);
        home.handle_message(
            writer,
            Message::PageHome(page.block(), ToPageHome::Publish(RequestId(tick), diff.into(), seen)),
        );
        let is_found = std::iter::from_fn(|| home.poll_event()).any(|event| matches!(event, Event::Raced(_)));
        assert!(!is_found, "a race was found, and the program has none");
    }

    /// A node of the same job, whose messages are given by hand.
    fn engine(&self, node: NodeId, image: &SharedImage) -> Engine {
        Engine::new(
            node,
            self.story.world.job().clone(),
            self.story.view().clone(),
            Box::new(image.clone()),
            None,
        )
    }
}

async fn publish(t: Thread) {
    t.just(Call::Publish).await;
}

#[test]
pub fn an_update_that_buries_a_store_is_a_race() {
    let mut track = Track::shared();
    track.race(track.x, TEARING);
    track.publish_in_turn(&[2]);
    track.is_stopped_for_tearing();
}

#[test]
pub fn a_fetch_that_buries_a_store_is_a_race() {
    let mut track = Track::homed();
    let elsewhere = after(track.x, 64);
    track.race(track.x, TEARING);
    track.publish_in_turn(&[2]);
    track.story.starts(5, async move |t| t.get(elsewhere).await);
    track.is_stopped_for_tearing();
}

/// Both begin to write a page of zeroes. One machine comes to own it, and the other goes on with the copy that it has.
fn first_writers() -> Track {
    let mut track = Track::with(OnFailure::Stop, |_| {});
    RIVALS.into_iter().for_each(|worker| _ = track.story.gets(worker, track.x));
    let own = |worker| (worker, after(track.x, 2048 + 8 * u64::from(worker)));
    let openings =
        RIVALS.map(own).map(|(worker, at)| track.story.starts(worker, async move |t| t.set(at, 1).await));
    openings.into_iter().for_each(|opening| track.story.finishes(opening));
    track.story.settle();
    track.store(track.x, TEARING);
    track
}

#[test]
pub fn a_loan_that_buries_a_store_is_a_race() {
    let mut track = first_writers();
    let elsewhere = after(track.x, 64);
    for neighbour in [3, 5] {
        track.story.starts(neighbour, async move |t| t.get(elsewhere).await);
    }
    track.is_stopped_for_tearing();
}

#[test]
pub fn a_private_copy_that_buries_a_store_is_a_race() {
    let x = Track::with(OnFailure::Stop, |_| {}).x;
    let mut track = Track::shared_with(|setup| setup.unshareable = vec![x.page()]);
    track.race(x, TEARING);
    track.publish_in_turn(&RIVALS);
    track.is_stopped_for_tearing();
}

#[test]
pub fn updates_that_cross_are_a_race() {
    let mut track = Track::shared();
    track.race(track.x, TEARING);
    RIVALS.into_iter().for_each(|worker| _ = track.story.starts(worker, publish));
    track.is_stopped_for_tearing();
}

#[test]
pub fn an_update_that_was_written_over_other_bytes_than_the_owner_has_is_a_race() {
    let mut track = first_writers();
    track.publish_in_turn(&RIVALS);
    track.is_stopped_for_tearing();
}

#[test]
pub fn a_publication_that_was_written_over_older_bytes_than_the_home_has_is_a_race() {
    for order in [[2, 4], [4, 2]] {
        let mut track = Track::homed();
        track.race(track.x, TEARING);
        track.publish_in_turn(&order);
        track.is_stopped_for_tearing();
    }
}

#[test]
fn so_is_one_whose_rival_has_yet_to_reach_its_backup() {
    let mut track = Track::homed();
    track.race(track.x, TEARING);
    track.story.cut(3, 4);
    track.publish_in_turn(&RIVALS);
    track.story.world.mend();
    track.story.stops();
    track.is_stopped_for_tearing();
}

#[test]
fn stores_of_one_value_and_stores_to_neighbouring_bytes_are_no_race() {
    for mut track in [Track::homed(), Track::shared()] {
        track.race_and_go_on(track.x, [&[7; 100], &[7; 100]]);
        track.race_and_go_on(after(track.x, 200), [&[1, 0, 1, 0], &[0, 2, 0, 2]]);
        assert_eq!(track.story.world.warnings, [""; 0]);
    }
}

#[test]
pub fn a_few_bytes_may_race_again_and_again_and_are_told_of_once() {
    for mut track in [Track::homed(), Track::shared()] {
        (1..10).for_each(|turn| track.race_and_go_on(track.x, [&[2 * turn; 64], &[2 * turn + 1; 64]]));
        assert_eq!(track.story.world.warnings.len(), 1);
    }
}

#[test]
pub fn the_sixty_fifth_byte_stops_the_job_though_another_node_finds_it() {
    let mut track = Track::homed();
    track.race_and_go_on(track.x, [&[1; 64], &[2; 64]]);
    track.race(track.story.page_at(&[4, 3]), [&[1], &[2]]);
    track.publish_in_turn(&RIVALS);
    track.is_stopped("more than 64 bytes");
}

#[test]
fn a_job_that_only_warns_goes_on_and_one_that_forgives_says_nothing() {
    for (races, warnings) in [(OnRace::Warn, 1), (OnRace::Forgive, 0)] {
        let mut track = Track::with(OnFailure::Continue, |setup| setup.races = races);
        track.race_and_go_on(track.x, TEARING);
        track.race_and_go_on(after(track.x, PAGE_SIZE as u64), [&[1; 1000], &[2; 1000]]);
        assert_eq!(track.story.world.warnings.len(), warnings);
    }
}

#[test]
pub fn a_trusted_library_may_race_on_its_own_globals() {
    for mut track in [Track::homed(), Track::shared()] {
        let kind = Kind::Trusted;
        let label = Label { range: track.x..after(track.x, 100), kind };
        RIVALS.into_iter().for_each(|worker| track.story.world.label(WorkerId(worker), label.clone()));
        track.race_and_go_on(track.x, TEARING);
        assert_eq!(track.story.world.warnings, [""; 0]);
    }
}

#[test]
fn a_race_is_named_by_the_label_that_its_finder_has() {
    let mut track = Track::shared();
    let kind = Kind::File { path: "libtaper.so".into(), base: track.x };
    track.story.world.label(WorkerId(4), Label { range: track.x..after(track.x, 100), kind });
    track.race(after(track.x, 16), TEARING);
    track.publish_in_turn(&[2]);
    track.is_stopped("<data libtaper.so+0x11>");
}

#[test]
pub fn neither_rival_goes_on_while_the_word_of_their_race_is_on_its_way() {
    for (mut track, finder) in [(Track::homed(), 3), (Track::shared(), 2)] {
        track.race(track.x, TEARING);
        track.story.cut(finder, 0);
        track.publish_in_turn(&RIVALS);
        assert!(!track.story.world.is_idle(WorkerId(4)), "the program has gone on with a torn word");
        track.story.world.mend();
        track.story.stops();
        track.is_stopped_for_tearing();
    }
}

#[test]
pub fn a_race_stops_the_job_though_the_coordinator_dies_before_it_hears() {
    let mut track = Track::homed();
    track.race(track.x, TEARING);
    track.story.crash(0);
    track.publish_in_turn(&RIVALS);
    track.story.world.run_for(crate::story::TIMEOUT * 10);
    track.is_stopped_for_tearing();
}

#[test]
pub fn stores_that_barriers_order_are_no_race() {
    for mut track in [Track::homed(), Track::shared()] {
        for value in 1..9 {
            track.story.sets(RIVALS[value % 2], track.x, value as u64);
            track.story.meet_afresh(&RIVALS);
        }
        assert_eq!(track.story.gets(4, track.x), 8);
    }
}

#[test]
pub fn a_stamp_that_a_collapse_has_raised_proves_no_race() {
    let track = Track::with(OnFailure::Stop, |setup| setup.job.limits.stamps_per_page = 1);
    let (mut home, first, second) = (track.lone_home(), NodeId(1), NodeId(2));
    track.publish_by_hand(&mut home, first, 0, (1, 0));
    track.publish_by_hand(&mut home, first, 8, (2, 0));
    let round = FromCoordinator::Round { time: Stamp::last_of(2), low_watermark: Stamp::last_of(2) };
    home.handle_message(NodeId(0), Message::FromCoordinator(round));
    track.publish_by_hand(&mut home, first, 16, (3, 0));
    track.publish_by_hand(&mut home, second, 0, (4, 1));
}

#[test]
pub fn an_owner_does_not_race_with_the_bytes_that_it_has_sent_home() {
    let mut track = Track::with(OnFailure::Stop, |_| {});
    let lock = track.story.lock_at(&[4, 3], after(track.x, PAGE_SIZE as u64));
    track.story.sets(2, track.x, 1);
    track.story.meet_afresh(&RIVALS);
    track.open(2, track.x);
    track.story.writes(8, lock, after(track.x, 64), 5);
    track.story.sets(2, track.x, 2);
    track.story.meet_afresh(&RIVALS);
    assert_eq!(track.story.gets(4, track.x), 2);
}

#[test]
pub fn a_store_does_not_race_with_its_worker_s_section_that_reaches_the_home_first() {
    let Track { mut story, x, .. } = Track::with(OnFailure::Stop, |_| {});
    let [outer, inner] = [1, 2].map(|pages| story.lock_at(&[1, 0], after(x, pages * PAGE_SIZE as u64)));
    story.world.publish_eagerly(WorkerId(4));
    story.writes(4, outer, after(x, 8), 5);
    story.meet_afresh(&RIVALS);
    story.sets(4, x, 1);
    story.does(4, async move |t| {
        t.call(Call::TryLock(outer), Patience::Endless).await.expect("the lock is free");
        t.set(x, 2).await;
        t.lock(inner).await;
    });
    story.cut(2, 3);
    let saving = story.blocks(4, async move |t| {
        t.unlock(inner).await;
        t.unlock(outer).await;
    });
    story.world.mend();
    story.finishes(saving);
    assert_eq!(story.reads(2, outer, x), 2);
}

#[test]
pub fn a_publication_does_not_race_with_its_node_s_next_that_has_overtaken_it() {
    let track = Track::with(OnFailure::Stop, |_| {});
    let mut home = track.lone_home();
    track.publish_by_hand(&mut home, NodeId(2), 0, (2, 1));
    track.publish_by_hand(&mut home, NodeId(2), 0, (1, 0));
}

/// The third node's own update may still be on its way to the owner, behind a mesh's barrier, or may have died with it.
#[test]
pub fn an_owner_is_not_held_to_what_a_writer_has_heard_from_a_third_node() {
    let track = Track::with(OnFailure::Stop, |_| {});
    let (owner, writer, home, third, worker) = (NodeId(1), NodeId(2), NodeId(3), NodeId(4), WorkerId(4));
    let (address, page, time) = (track.x, track.x.page(), Stamp(1 << 20));
    let pages = PageSet::of(page);
    for sender in [owner, third] {
        let mut image = SharedImage::default();
        let mut engine = track.engine(writer, &image);
        engine.handle_request(
            worker,
            Request::Fetch { address, access: Access::Write, takes_window: false, operand: None },
        );
        let resume =
            Resume { pages, sharers: Vec::new(), claimed: pages, epoch: Epoch::FIRST, offer: None, time };
        let diff = (&Changes::from_iter([(page, PageDiff::written(0, &[1], time))])).into();
        let (unchanged, stale) = (PageSet::NONE, PageSet::NONE);
        let update = Update { diff, unchanged, stale, is_contested: true, time, beneath: None };
        for (from, message) in [
            (
                owner,
                ToPageUser::Lent(Lent { asked: pages, given: pages, contents: Excerpts::default(), time }),
            ),
            (owner, ToPageUser::Sharing(ToSharer::Resume(Box::new(resume)))),
            (sender, ToPageUser::Sharing(ToSharer::Update(RequestId(1), update))),
            (home, ToPageUser::WriteNotice { notice_batch: 1, pages }),
        ] {
            engine.handle_message(from, Message::PageUser(page.block(), message));
        }
        image.write(address, &[2]);
        engine.handle_request(
            worker,
            Request::Publish { write_back: WriteBack::Nothing, within: Within::Anywhere },
        );
        let has_proof = engine.outbox().iter().find_map(|(_, message)| match message {
            Message::PageUser(_, ToPageUser::Sharing(ToSharer::Update(_, it))) => Some(it.beneath.is_some()),
            _ => None,
        });
        assert_eq!(has_proof, Some(sender == owner), "hearsay is offered as proof");
    }
}
