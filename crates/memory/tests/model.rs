//! Diffs against the simplest thing that could mean the same: a map with an entry for each byte.

use lockclock_memory::{Changes, Clock, Excerpts, PAGE_SIZE, Page, PageBytes, PageDiff, Stamp};
use proptest::collection::vec;
use proptest::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug)]
struct Byte {
    value: u8,
    stamp: Stamp,
    clock: Clock,
}

/// A diff, and what it should hold.
#[derive(Clone, Debug, Default)]
struct Pair {
    diff: PageDiff,
    model: BTreeMap<usize, Byte>,
}

impl Pair {
    fn merge(&mut self, other: &Self, clock: Option<Clock>) {
        let mut taken = false;
        for (&offset, byte) in &other.model {
            if self.model.get(&offset).is_none_or(|own| own.stamp < byte.stamp) {
                self.model.insert(offset, Byte { clock: clock.unwrap_or(byte.clock), ..*byte });
                taken = true;
            }
        }
        match clock {
            Some(clock) => assert_eq!(self.diff.merge_at(&other.diff, clock), taken),
            None => assert_eq!(self.diff.merge(&other.diff), taken),
        }
    }

    /// Checks that `diff` holds just the bytes of this model that are `kept`.
    fn check_part(&self, diff: PageDiff, kept: impl Fn(usize, &Byte) -> bool) {
        let mut model = self.model.clone();
        model.retain(|&offset, byte| kept(offset, byte));
        Self { diff, model }.check();
    }

    fn check(&self) {
        let Self { diff, model } = self;
        let layers: BTreeSet<_> = model.values().map(|byte| (byte.stamp, byte.clock)).collect();
        assert_eq!(
            (diff.len(), diff.is_empty(), diff.layers()),
            (model.len(), model.is_empty(), layers.len())
        );
        assert_eq!(diff.oldest(), layers.first().map(|layer| layer.0));
        assert_eq!(diff.latest(), layers.last().map_or(Stamp::ZERO, |layer| layer.0));
        assert_eq!(diff.clock(), layers.iter().map(|layer| layer.1).max().unwrap_or_default());

        let over =
            |background| std::array::from_fn(|at| model.get(&at).map_or(background, |byte| byte.value));
        let mut page: PageBytes = [0xa5; PAGE_SIZE];
        diff.write_to(&mut page);
        assert_eq!(page, over(0xa5));
        assert_eq!(diff.page(), over(0));
        page.fill(0xa5);
        diff.runs().for_each(|(offset, bytes)| page[offset..][..bytes.len()].copy_from_slice(bytes));
        assert_eq!(page, over(0xa5));
        let mut excerpts = Excerpts::default();
        [Page(65), Page(66), Page(70)].into_iter().for_each(|page| excerpts.add(page, &over(0)));
        assert!(round_trip(&excerpts).is_sound());
        assert_eq!(
            [Page(66), Page(67)].map(|page| round_trip(&excerpts).page(page)),
            [over(0), [0; PAGE_SIZE]]
        );

        let mut rebuilt = PageDiff::default();
        for (&offset, byte) in model {
            rebuilt.merge_at(&PageDiff::written(offset, &[byte.value], byte.stamp), byte.clock);
        }
        assert_eq!(*diff, rebuilt);
        assert_eq!(*diff, round_trip(diff));
    }
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

fn round_trip<T: serde::Serialize + serde::de::DeserializeOwned>(value: &T) -> T {
    postcard::from_bytes(&encode(value)).unwrap()
}

fn stamp() -> impl Strategy<Value = Stamp> {
    prop_oneof![8 => 0..8_u64, 1 => any::<u64>()].prop_map(Stamp)
}

fn clock() -> impl Strategy<Value = Clock> {
    prop_oneof![8 => 0..6_u64, 1 => any::<u64>()].prop_map(Clock)
}

/// The diff of a solid or ragged write, likely to overlap others and to reach an end of the page.
fn diff() -> impl Strategy<Value = Pair> {
    let offset = prop_oneof![0..200_usize, 0..PAGE_SIZE, PAGE_SIZE - 200..PAGE_SIZE];
    let flips = prop_oneof![vec(any::<u8>(), 0..400), vec(0..2_u8, 0..200), vec(1..=255_u8, 0..10)];
    (offset, flips, stamp()).prop_map(|(offset, flips, stamp)| {
        let twin: PageBytes = std::array::from_fn(|at| (at % 3) as u8);
        let mut now = twin;
        now[offset..].iter_mut().zip(flips).for_each(|(byte, flip)| *byte ^= flip);
        let changed = (0..PAGE_SIZE).filter(|&at| now[at] != twin[at]);
        let model = changed.map(|at| (at, Byte { value: now[at], stamp, clock: Clock::ZERO })).collect();
        Pair { diff: PageDiff::diff(&twin, &now, stamp), model }
    })
}

fn layered() -> impl Strategy<Value = Pair> {
    vec((diff(), clock()), 0..8).prop_map(|writes| {
        let mut pair = Pair::default();
        writes.iter().for_each(|(write, clock)| pair.merge(write, Some(*clock)));
        pair
    })
}

proptest! {
    #[test]
    fn a_diff_is_exact(pair in diff()) {
        pair.check();
    }

    #[test]
    fn a_part_is_compared_as_its_page_is(pair in diff(), start in 0..PAGE_SIZE, length in 0..PAGE_SIZE) {
        let (twin, now, part) = ([0; PAGE_SIZE], pair.diff.page(), start..PAGE_SIZE.min(start + length));
        let mut only_part = twin;
        only_part[part.clone()].copy_from_slice(&now[part.clone()]);
        let diff = PageDiff::diff_of_part(start, &twin[part.clone()], &now[part], Stamp(1));
        prop_assert_eq!(diff, PageDiff::diff(&twin, &only_part, Stamp(1)));
    }

    #[test]
    fn written_bytes_all_count(offset in 0..=PAGE_SIZE, mut bytes in vec(0..2_u8, 0..PAGE_SIZE), stamp in stamp()) {
        bytes.truncate(PAGE_SIZE - offset);
        let model = (offset..).zip(bytes.iter().map(|&value| Byte { value, stamp, clock: Clock::ZERO })).collect();
        Pair { diff: PageDiff::written(offset, &bytes, stamp), model }.check();
    }

    #[test]
    fn the_later_stamp_wins(mut pair in layered(), other in layered(), clock in proptest::option::of(clock())) {
        pair.merge(&other, clock);
        pair.check();
        prop_assert!(!pair.diff.merge(&other.diff));
    }

    #[test]
    fn news_are_the_values_that_a_merge_changes(mut pair in layered(), other in layered(), clock in clock()) {
        let (before, mut merged) = (pair.diff.page(), pair.diff.clone());
        let news = merged.merge_news(&other.diff, clock);
        pair.merge(&other, Some(clock));
        prop_assert_eq!(&merged, &pair.diff);
        prop_assert_eq!(&news, &PageDiff::diff(&before, &merged.page(), Stamp::ZERO));
        let (mut page, (offset, bytes)) = (before, merged.around(&news));
        page[offset..][..bytes.len()].copy_from_slice(bytes);
        prop_assert_eq!(page, merged.page());
    }

    #[test]
    fn clocks_select_bytes(mut pair in layered(), clock in clock()) {
        let newer = pair.diff.since(clock);
        prop_assert_eq!(pair.diff.len_since(clock), newer.len());
        let mut forgetful = pair.diff.clone();
        forgetful.forget_through(clock);
        prop_assert_eq!(&forgetful, &newer);
        pair.check_part(newer, |_, byte| byte.clock > clock);

        pair.diff.set_clock(clock);
        pair.model.values_mut().for_each(|byte| byte.clock = clock);
        pair.check();
    }

    #[test]
    fn stamps_select_bytes(pair in layered(), other in layered(), stamp in stamp()) {
        pair.check_part(pair.diff.stamped_after(stamp), |_, byte| byte.stamp > stamp);
        let mut rest = pair.diff.clone();
        rest.drop_covered(&other.diff);
        assert_eq!(pair.diff.is_covered(&other.diff), rest.is_empty());
        assert!(pair.diff.is_covered(&pair.diff));
        pair.check_part(rest, |at, byte| other.model.get(&at).is_none_or(|rival| rival.stamp < byte.stamp));
    }

    #[test]
    fn words_select_bytes(pair in layered(), other in layered()) {
        let touched = |at: usize| other.model.range(at & !7..=at | 7).next().is_some();
        pair.check_part(pair.diff.in_words_of(&other.diff), |at, _| touched(at));
    }

    #[test]
    fn old_layers_collapse(mut pair in layered(), low_watermark in stamp()) {
        pair.diff.collapse(low_watermark);
        let old: Vec<_> = pair.model.values_mut().filter(|byte| byte.stamp < low_watermark).collect();
        let stamp = old.iter().map(|byte| byte.stamp).max().unwrap_or_default();
        let clock = old.iter().map(|byte| byte.clock).max().unwrap_or_default();
        old.into_iter().for_each(|byte| *byte = Byte { stamp, clock, ..*byte });
        pair.check();
    }

    #[test]
    fn changes_are_diffs_by_page(parts in vec((0..4_u64, layered()), 0..5), clock in clock()) {
        let mut changes = Changes::default();
        let mut model = BTreeMap::<Page, PageDiff>::new();
        for (page, pair) in parts {
            model.entry(Page(page << 20)).or_default().merge(&pair.diff);
            changes.merge(&Changes::from_iter([(Page(page << 20), pair.diff)]));
        }
        model.retain(|_, diff| !diff.is_empty());
        prop_assert_eq!(&round_trip(&changes).into_iter().collect::<BTreeMap<_, _>>(), &model);

        let newer: Changes = model.iter().map(|(&page, diff)| (page, diff.since(clock))).collect();
        prop_assert_eq!(&changes.since(clock), &newer);
        prop_assert_eq!(changes.len_since(clock), newer.len());
        changes.forget_through(clock);
        prop_assert_eq!(changes, newer);
    }

    #[test]
    fn damaged_input_is_refused_or_sound(pair in layered(), damage in vec((0..40_usize, any::<u8>()), 1..4)) {
        let mut bytes = encode(&pair.diff);
        for (at, value) in damage {
            let at = at % bytes.len();
            bytes[at] = value;
        }
        if let Ok(diff) = postcard::from_bytes::<PageDiff>(&bytes) {
            let mut merged = PageDiff::default();
            merged.merge(&diff);
            prop_assert_eq!(round_trip(&merged), diff);
        }
        if let Ok(excerpts) = postcard::from_bytes::<Excerpts>(&bytes) && excerpts.is_sound() {
            excerpts.page(Page(0));
        }
    }
}

#[test]
fn a_record_of_three_layers_costs_little_more_than_its_bytes() {
    let mut record = PageDiff::default();
    for (age, (offset, length)) in (0..).zip([(3000, 320), (3000, 200), (3100, 8)]) {
        let stamp = Stamp((1_000_000 + 5000 * age) << 14).next(77);
        record.merge_at(&PageDiff::written(offset, &vec![1; length], stamp), Clock(70_000 + age));
    }
    assert_eq!((record.len(), record.layers()), (320, 3));
    assert!(encode(&record).len() < 360, "{} bytes", encode(&record).len());
}

#[test]
fn a_ragged_page_costs_a_bit_for_each_byte() {
    let floats: PageBytes = std::array::from_fn(|at| u8::from(at % 4 != 3));
    let diff = PageDiff::diff(&[0; PAGE_SIZE], &floats, Stamp(1));
    assert!(encode(&diff).len() < diff.len() + PAGE_SIZE / 8 + 16);
}
