//! Counters of two bytes that each have a lock, on a page that comes to be sealed. The oracle judges every load.

use crate::story::{Story, after, read};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use lockclock_protocol::job::{OnFailure, Regime, SHARED_BASE};
use lockclock_sim::program::Thread;
use std::time::Duration;

const WORKERS: u32 = 4;
/// More than a page can have spans. The rows after these are left for the stories.
const ROWS: u64 = 150;
const SPARE: u64 = ROWS;
const REGIMES: [fn() -> Regime; 2] = [|| Regime::RunAhead, || OnFailure::Continue.into()];

fn lock(row: u64) -> LockId {
    LockId(after(SHARED_BASE, (1 << 30) + 40 * row))
}

/// Each worker has a turn with each row.
fn turns() -> impl Iterator<Item = (u32, u64)> {
    (0..ROWS).flat_map(|row| (0..WORKERS).map(move |worker| (worker, row)))
}

/// The rows lie in a column in no order.
#[derive(Clone, Copy)]
struct Column(Address);

impl Column {
    fn cell(self, row: u64) -> Address {
        after(self.0, row * 37 % 199 * 2)
    }

    async fn get(self, t: &Thread, row: u64) -> u16 {
        let bytes = t.load(self.cell(row)..after(self.cell(row), 2)).await;
        u16::from_le_bytes([bytes[0], bytes[1]])
    }

    async fn add(self, t: &Thread, row: u64) {
        let sum = self.get(t, row).await.wrapping_add(0x0101);
        t.store(self.cell(row), &sum.to_le_bytes()).await;
    }
}

struct Scene {
    story: Story,
    column: Column,
}

impl Scene {
    /// Every worker has been through all the rows, and machine 4 is home to the column.
    fn new(regime: Regime) -> Self {
        Self::with(regime, false)
    }

    fn with(regime: Regime, mortal: bool) -> Self {
        let story = Story::with(5, WORKERS, |setup| {
            (setup.job.regime, setup.mortal) = (regime, mortal);
        });
        let mut scene = Self { column: Column(story.page_at(&[4])), story };
        scene.go_round();
        scene.go_round();
        assert!(scene.story.total(|it| it.bookings) > 0, "the page is not sealed");
        scene
    }

    fn go_round(&mut self) {
        turns().for_each(|(worker, row)| self.adds(worker, &[row], &[row]));
    }

    /// A worker takes some rows' locks, and adds to some rows.
    fn adds(&mut self, worker: u32, locked: &[u64], rows: &[u64]) {
        let (column, locked, rows) = (self.column, locked.to_vec(), rows.to_vec());
        self.story.does(worker, async move |t| {
            for &row in &locked {
                t.lock(lock(row)).await;
            }
            for row in rows {
                column.add(&t, row).await;
            }
            for &row in locked.iter().rev() {
                t.unlock(lock(row)).await;
            }
        });
    }

    fn gets(&mut self, worker: u32, row: u64) -> u16 {
        let column = self.column;
        self.story.does(worker, async move |t| column.get(&t, row).await)
    }

    /// All that one worker has done now comes before all that another will do. That has a copy of the page, and no notice is sent for this.
    fn hands_over(&mut self, from: u32, to: u32) {
        self.adds(from, &[1], &[]);
        self.adds(to, &[1], &[]);
    }

    /// The loose releases, fetched pages, bookings and breaches of a part of a story.
    fn costs(&mut self, part: impl FnOnce(&mut Self)) -> [u64; 4] {
        let counts = |story: &Story| {
            let [loose, pages] = [story.total(|it| it.loose_releases), story.total(|it| it.pages_fetched)];
            [loose, pages, story.total(|it| it.bookings), story.total(|it| it.breaches)]
        };
        let before = counts(&self.story);
        part(self);
        let now = counts(&self.story);
        std::array::from_fn(|index| now[index] - before[index])
    }
}

fn scene() -> Scene {
    Scene::new(OnFailure::Continue.into())
}

#[test]
fn warm_sections_on_small_cells_cost_only_their_tokens() {
    for regime in REGIMES {
        assert_eq!(Scene::new(regime()).costs(Scene::go_round), [0; 4]);
    }
}

#[test]
fn a_new_cell_is_booked_once_by_each_node_and_voids_no_copy() {
    let costs = scene().costs(|scene| (0..8).for_each(|turn| scene.adds(turn % WORKERS, &[SPARE], &[SPARE])));
    assert_eq!(costs, [0, 0, WORKERS.into(), 0]);
}

#[test]
fn cells_that_are_first_used_under_several_locks_come_to_their_own() {
    for regime in REGIMES {
        let (mut scene, rows) = (Scene::new(regime()), [SPARE, SPARE + 1, SPARE + 2]);
        let go_round = |scene: &mut Scene| {
            for worker in 0..WORKERS {
                scene.adds(worker, &rows, &rows);
                rows.iter().for_each(|&row| scene.adds((worker + 1) % WORKERS, &[row], &[row]));
            }
        };
        assert!(matches!(scene.costs(go_round), [0, 0, _, 0]));
        assert_eq!(scene.costs(go_round), [0; 4]);
    }
}

#[test]
fn workers_that_keep_their_own_cells_there_with_no_lock_void_no_copy() {
    for regime in REGIMES {
        let costs = Scene::new(regime()).costs(|scene| {
            for turn in 0..3 * WORKERS {
                scene.adds(turn % WORKERS, &[], &[SPARE + u64::from(turn % WORKERS)]);
                scene.adds(turn % WORKERS, &[0], &[0]);
            }
        });
        assert_eq!(costs, [0, 0, WORKERS.into(), 0]);
    }
}

#[test]
pub fn a_cell_is_seen_under_another_lock() {
    let mut scene = scene();
    scene.adds(1, &[0], &[0]);
    scene.hands_over(1, 2);
    scene.adds(2, &[2], &[0]);
    scene.hands_over(2, 3);
    scene.adds(3, &[0], &[0]);
}

#[test]
pub fn a_cell_that_another_node_has_booked_since_is_not_taken_for_free() {
    let mut scene = scene();
    scene.adds(1, &[SPARE], &[SPARE]);
    scene.hands_over(1, 2);
    scene.adds(2, &[SPARE + 1], &[SPARE]);
}

#[test]
pub fn nor_is_one_that_is_known_to_be_another_s() {
    let mut scene = scene();
    scene.adds(1, &[SPARE], &[SPARE]);
    scene.hands_over(1, 2);
    scene.adds(2, &[SPARE + 1], &[SPARE + 1, SPARE]);
}

#[test]
fn a_section_that_books_many_cells_waits_once_and_then_at_its_unlock() {
    let mut scene = scene();
    let waits = |story: &Story| {
        [story.total(|it| it.quiet_waits.for_pages()), story.total(|it| it.quiet_waits.release)]
    };
    let before = waits(&scene.story);
    assert_eq!(scene.costs(|scene| scene.adds(1, &[SPARE], &Vec::from_iter(SPARE..SPARE + 7))), [0, 0, 7, 0]);
    assert_eq!(waits(&scene.story), before.map(|count| count + 1));
}

#[test]
fn and_under_none_though_its_writer_has_died() {
    let mut scene = Scene::with(OnFailure::Continue.into(), true);
    scene.adds(1, &[0], &[0]);
    scene.hands_over(1, 2);
    scene.story.crash(1);
    scene.story.mourns(2, 1);
    assert_eq!(scene.gets(2, 0), 9 * 0x0101);
}

#[test]
fn or_its_home_has() {
    let mut scene = Scene::with(OnFailure::Continue.into(), true);
    scene.adds(1, &[0], &[0]);
    scene.adds(1, &[], &[SPARE]);
    scene.hands_over(1, 2);
    scene.story.cut(4, 3);
    let column = scene.column;
    let booking = scene.story.blocks(3, async move |t| column.add(&t, SPARE + 1).await);
    scene.story.crash(4);
    scene.story.finishes(booking);
    assert_eq!((scene.gets(2, 0), scene.gets(2, SPARE)), (9 * 0x0101, 0x0101));
}

#[test]
pub fn a_node_that_knows_an_old_lockset_needs_all_of_it() {
    let (mut scene, [first, second]) = (scene(), [SPARE, SPARE + 1]);
    scene.adds(2, &[first, second], &[first]);
    scene.adds(3, &[first], &[first]);
    scene.adds(3, &[second], &[second]);
    scene.adds(2, &[second], &[first]);
}

#[test]
pub fn a_store_under_a_part_of_a_lockset_is_loose() {
    let (mut scene, [first, second]) = (scene(), [SPARE, SPARE + 1]);
    let column = scene.column;
    scene.story.does(1, async move |t| {
        t.lock(lock(first)).await;
        t.lock(lock(second)).await;
        column.get(&t, first).await;
        t.unlock(lock(second)).await;
        column.add(&t, first).await;
        t.unlock(lock(first)).await;
    });
    scene.hands_over(1, 2);
    scene.adds(2, &[second], &[first]);
}

#[test]
pub fn a_node_s_own_cell_is_seen_by_another() {
    let mut scene = scene();
    scene.adds(1, &[], &[SPARE]);
    scene.hands_over(1, 2);
    assert_eq!(scene.gets(2, SPARE), 0x0101);
}

#[test]
fn a_biased_lock_does_not_carry_such_a_cell() {
    let mut scene = Scene::new(Regime::RunAhead);
    let costs = scene.costs(|scene| {
        for _ in 0..20 {
            scene.adds(1, &[], &[SPARE]);
            scene.adds(1, &[0], &[0]);
            scene.story.settle();
        }
    });
    assert_eq!(costs, [0, 0, 1, 0]);
}

/// Two nodes have read the spare cell with no lock. One then adds to it under these locks, and the other must see that.
fn shared_cell_is_seen(locked: &[u64]) {
    let mut scene = scene();
    [1, 2, 1].into_iter().for_each(|worker| _ = scene.gets(worker, SPARE));
    // Its node learns that the cell is shared.
    scene.adds(1, &[SPARE + 1], &[SPARE + 1]);
    scene.adds(1, locked, &[SPARE]);
    scene.hands_over(1, 2);
    assert_eq!(scene.gets(2, SPARE), 0x0101);
}

#[test]
pub fn so_is_each_later_store_there() {
    shared_cell_is_seen(&[]);
}

#[test]
pub fn and_the_next_unlock_waits_for_its_notices() {
    let mut scene = scene();
    [1, 2, 1].into_iter().for_each(|worker| _ = scene.gets(worker, SPARE));
    scene.adds(1, &[], &[SPARE]);
    let (column, flag) = (scene.column, scene.story.page_at(&[0]));
    let mutex = scene.story.lock_at(&[0, 3], flag);
    scene.story.cut(4, 2);
    scene.story.starts(1, async move |t| _ = read(&t, mutex, flag).await);
    scene.story.world.run_for(Duration::from_millis(2));
    let reader = scene.story.starts(2, async move |t| {
        read(&t, mutex, flag).await;
        column.get(&t, SPARE).await
    });
    scene.story.settle();
    scene.story.world.mend();
    assert_eq!(scene.story.finishes(reader), 0x0101);
}

#[test]
pub fn even_a_section_s() {
    shared_cell_is_seen(&[0]);
}

/// A frame merges its stamps below the low watermark, and an old byte would then pass for later than the store that it has missed.
#[test]
pub fn a_round_sends_the_notices_that_were_left_out() {
    let mut scene = scene();
    let publishes =
        |scene: &mut Scene, worker| scene.story.does(worker, async |t| t.just(Call::Publish).await);
    scene.adds(1, &[], &[SPARE]);
    scene.story.meet_with_round(&[0, 1, 2, 3]);
    scene.gets(2, SPARE + 1);
    scene.adds(1, &[], &[SPARE]);
    scene.story.meet(&[1, 2]);
    for row in SPARE + 1..SPARE + 12 {
        scene.adds(2, &[], &[row]);
        publishes(&mut scene, 2);
    }
    (0..4).for_each(|_| scene.story.meet_with_round(&[0, 1, 2, 3]));
    scene.adds(2, &[], &[SPARE + 1]);
    publishes(&mut scene, 2);
    assert_eq!(scene.gets(2, SPARE), 2 * 0x0101);
}

#[test]
fn a_constant_that_all_sections_read_costs_one_breach() {
    let mut scene = scene();
    let (column, constant) = (scene.column, after(scene.column.0, PAGE_SIZE as u64 - 8));
    let go_round = |scene: &mut Scene| {
        for (worker, row) in turns() {
            scene.story.does(worker, async move |t| {
                t.lock(lock(row)).await;
                t.get(constant).await;
                column.add(&t, row).await;
                t.unlock(lock(row)).await;
            });
        }
    };
    let costs = scene.costs(go_round);
    assert!(matches!(costs, [..10, ..30, ..20, 1]), "{costs:?}");
    // That pays the debts of those releases, after which each node fetches the page once.
    scene.story.meet_with_round(&[0, 1, 2, 3]);
    let costs = scene.costs(go_round);
    assert!(matches!(costs, [0, ..=4, 0, 0]), "{costs:?}");
}

#[test]
fn the_cells_outlast_a_scan() {
    let mut scene = scene();
    scene.story.meet(&[0, 1, 2, 3]);
    (0..ROWS).for_each(|row| assert_eq!(scene.gets(0, row), 8 * 0x0101));
    scene.story.meet(&[0, 1, 2, 3]);
    let costs = scene.costs(Scene::go_round);
    assert!(matches!(costs, [..10, ..30, ..10, 0]), "{costs:?}");
}

#[test]
fn a_page_whose_cells_have_no_one_lock_is_soon_left_alone() {
    let mut scene = scene();
    let [.., breaches] = scene.costs(|scene| {
        for turn in 0..2000 {
            scene.adds(turn as u32 / 3 % WORKERS, &[turn % ROWS], &[turn * 7 % 101]);
        }
    });
    assert!(breaches < 20, "{breaches} breaches");
}
