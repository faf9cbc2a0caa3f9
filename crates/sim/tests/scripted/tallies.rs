//! The tally against a model of one file: writers whose calls overlap in time, a death that tears some, and another program.

use lockclock_protocol::restart::tally::*;
use lockclock_sim::Dice;
use std::convert::Infallible;
use std::ops::Range;

const PAGE: usize = PAGE_BYTES as usize;
const MOST_BYTES: u64 = 4 * PAGE_BYTES;
const SEEDS: u64 = 4000;

#[derive(Clone)]
enum Act {
    Write(u64, Vec<u8>),
    Append(Vec<u8>),
    /// The old bytes XOR the new.
    Store(u64, Vec<u8>),
    Cut(u64),
}

struct Model {
    dice: Dice,
    then: Vec<u8>,
    file: Vec<u8>,
    /// Each machine's. Their clocks agree.
    tallies: [Vec<u8>; 2],
    time: Time,
    /// Whether no offset tells where an append has gone.
    shares_offsets: bool,
    /// The file after each call.
    states: Vec<Vec<u8>>,
}

fn read(file: &[u8], bytes: Range<u64>) -> Vec<u8> {
    let mut all =
        file.get(bytes.start as usize..file.len().min(bytes.end as usize)).unwrap_or_default().to_vec();
    all.resize((bytes.end - bytes.start) as usize, 0);
    all
}

fn put(file: &mut Vec<u8>, start: u64, bytes: &[u8]) {
    file.resize(file.len().max(start as usize + bytes.len()), 0);
    file[start as usize..][..bytes.len()].copy_from_slice(bytes);
}

fn xor(one: &[u8], other: &[u8]) -> Vec<u8> {
    one.iter().zip(other).map(|(one, other)| one ^ other).collect()
}

impl Model {
    fn new(seed: u64) -> Self {
        let (tallies, then, file, states) = Default::default();
        let mut model = Self {
            dice: Dice::new(seed),
            then,
            file,
            tallies,
            time: 0,
            shares_offsets: seed % 4 < 2,
            states,
        };
        model.then = if model.dice.chance(30) { Vec::new() } else { model.noise(MOST_BYTES) };
        (model.file, model.states) = (model.then.clone(), vec![model.then.clone()]);
        model
    }

    fn noise(&mut self, most: u64) -> Vec<u8> {
        let (length, mut bytes) = (self.dice.roll(1..=most), Vec::new());
        let mut random = fastrand::Rng::with_seed(self.dice.roll(0..=u64::MAX));
        bytes.resize_with(length as usize, || random.u8(1..));
        bytes
    }

    fn record(&mut self) -> Vec<u8> {
        let most = self.dice.pick(&[40, 3 * PAGE_BYTES]);
        [self.noise(most), vec![0xaa; 8]].concat()
    }

    fn enter(&mut self, id: u64, entry: Entry) {
        let tally = &mut self.tallies[id as usize % 2];
        tally.append(&mut entry.frame(tally.len() as u64));
    }

    /// Enters a call as a warden does, and gives its number and its bytes.
    fn begin(&mut self, act: &Act) -> (u64, Range<u64>) {
        let length = self.file.len() as u64;
        let (kind, start, new) = match act {
            Act::Write(start, new) => (Kind::Write, *start, new.clone()),
            Act::Append(new) => (Kind::Append, length, new.clone()),
            Act::Store(start, changes) => (Kind::Stores, *start, xor(&self.file[*start as usize..], changes)),
            &Act::Cut(start) => {
                (Kind::Cut, start, vec![0; (length.max(start).next_multiple_of(PAGE_BYTES) - start) as usize])
            }
        };
        let mut bytes = start..start + new.len() as u64;
        let part = |(page, it): (u64, Range<u64>)| {
            let new = sum(&read(&new, it.start - start..it.end - start));
            Part { page, old: sum(&read(&self.file, it)), new }
        };
        let parts = pages_of(&bytes).map(part).filter(|it| (it.old, it.new) != (0, 0)).collect();
        if let Act::Cut(_) = act {
            bytes.end = u64::MAX;
        }
        self.time += 1;
        let id = self.time;
        self.enter(id, Entry::Begun(id, Call { burst: 0, begun: id, kind, bytes: bytes.clone(), parts }));
        if Contents::are_entered(kind, &bytes, length) {
            let old = read(&self.file, start..bytes.end.min(PAGE_BYTES));
            self.enter(id, Entry::Contents(id, Contents::new(&old, &new)));
        }
        if let Act::Append(own) | Act::Store(_, own) = act {
            self.enter(id, Entry::Bytes(id, own.clone().into()));
        }
        (id, bytes)
    }

    /// Makes some calls side by side. If the job `dies`, any of them may be left out, torn, or without its outcome.
    fn make(&mut self, acts: &[Act], dies: bool) {
        let mut calls = Vec::from_iter(acts.iter().map(|it| (self.begin(it), it)));
        self.dice.shuffle(&mut calls);
        let mut is_any_store_torn = false;
        for ((id, entered), act) in calls {
            let (is_over, start) = (!dies || self.dice.chance(30), self.file.len() as u64);
            let mut part = |start: u64, bytes: &[u8], step: u64| {
                let end = self.dice.roll(start..=start + 2 * bytes.len() as u64) / step * step;
                bytes[..if is_over {
                    bytes.len()
                } else {
                    bytes.len().min(end.saturating_sub(start) as usize)
                }]
                    .to_vec()
            };
            let (start, new) = match act {
                Act::Write(start, new) => (*start, part(*start, new, PAGE_BYTES)),
                Act::Append(new) => (start, part(start, new, PAGE_BYTES)),
                Act::Store(start, changes) => {
                    let step = if std::mem::replace(&mut is_any_store_torn, true) { PAGE_BYTES } else { 1 };
                    (*start, xor(&self.file[*start as usize..], &part(*start, changes, step)))
                }
                &Act::Cut(length) => {
                    if is_over || self.dice.chance(50) {
                        self.file.resize(length as usize, 0);
                    }
                    (0, Vec::new())
                }
            };
            if !new.is_empty() {
                put(&mut self.file, start, &new);
            }
            self.states.push(self.file.clone());
            self.time += 1;
            let is_displaced = matches!(act, Act::Append(_)) && self.file.len() as u64 != entered.end;
            let outcome = if is_displaced {
                Outcome::Displaced { length: self.file.len() as u64 }
            } else {
                Outcome::Whole
            };
            if is_over {
                self.enter(id, Entry::Ended(id, self.time, outcome));
                if is_displaced && !self.shares_offsets {
                    let parts = sums(start, &new).map(|(page, new)| Part { page, old: 0, new }).collect();
                    self.enter(id, Entry::Seen(id, (start..start + new.len() as u64, parts)));
                }
            }
        }
    }

    /// Calls that a program without races may make at once.
    fn some_acts(&mut self, first_end: u64) -> Vec<Act> {
        let (count, length) = (self.dice.roll(1..=3), self.file.len() as u64);
        let mut borders = Vec::from_iter((0..2 * count).map(|_| self.dice.roll(0..=first_end)));
        borders.sort();
        let parts = Vec::from_iter(borders.chunks(2).map(|it| it[0]..it[1]).filter(|it| !it.is_empty()));
        match self.dice.roll(0..=5) {
            0 if self.shares_offsets => vec![Act::Cut(0)],
            0 => vec![Act::Cut(self.dice.roll(0..=first_end) * self.dice.roll(0..=1))],
            1 => (0..count).map(|_| Act::Append(self.record())).collect(),
            2 => vec![Act::Append(self.record()); count as usize],
            3 => parts
                .iter()
                .filter(|it| it.end <= length)
                .map(|it| Act::Store(it.start, self.noise(it.end - it.start)))
                .collect(),
            4 => {
                let same = parts.first().map(|it| Act::Write(it.start, self.noise(it.end - it.start)));
                vec![same; count as usize].into_iter().flatten().collect()
            }
            _ => parts.iter().map(|it| Act::Write(it.start, self.noise(it.end - it.start))).collect(),
        }
    }

    /// Makes some rounds of calls. What has been appended side by side at a shared offset is not written over, unless it has been cut off.
    fn work(&mut self, rounds: u64, dies: bool) {
        let mut first_end = MOST_BYTES;
        for round in 1..=rounds {
            let (acts, length) = (self.some_acts(first_end), self.file.len() as u64);
            self.make(&acts, dies && round == rounds);
            match acts[..] {
                [Act::Append(_), _, ..] if self.shares_offsets => first_end = first_end.min(length),
                [Act::Cut(_)] => first_end = MOST_BYTES,
                _ => {}
            }
        }
    }

    /// Threads empty the file and write a line to it, with no lock.
    fn rewrite(&mut self, rounds: u64, are_equal: bool, dies: bool) {
        for round in 1..=rounds {
            let count = self.dice.roll(2..=8);
            let mut act = |_| match self.dice.roll(0..=2000) {
                ..1000 => Act::Cut(0),
                shot => Act::Write(
                    0,
                    format!("shot {} is done\n", if are_equal { 7 } else { shot - 1000 }).into(),
                ),
            };
            let acts = Vec::from_iter((0..count).map(&mut act));
            self.make(&acts, dies && round == rounds);
        }
    }

    fn with_short_file(seed: u64) -> Self {
        let mut model = Self::new(seed);
        model.then.truncate(30);
        model.file = model.then.clone();
        model
    }

    fn is_explained(&self, caches: Caches) -> bool {
        let entries =
            (0..).zip(&self.tallies).flat_map(|(clock, it)| Entry::all_in(it).map(move |it| (clock, it)));
        let [then, now] = [&self.then, &self.file].map(|it| it.len() as u64);
        let present = |bytes| Ok::<_, Infallible>(read(&self.file, bytes));
        let Ok(account) = Account::new(Deed::all_of(entries).collect(), caches, now, present);
        let end = account.pages().map(|it| (it + 1) * PAGE_BYTES).fold(then.max(now), u64::max);
        let explains = |(page, it): (u64, Range<u64>)| {
            account.explain(page, &read(&self.then, it.clone()), &read(&self.file, it)).is_some()
        };
        account.explains_length(then, now) && pages_of(&(0..end.next_multiple_of(PAGE_BYTES))).all(explains)
    }

    /// Another program's change, which no call of the job's could make.
    fn intrude(&mut self) {
        let length = self.file.len() as u64;
        match self.dice.roll(0..=3) {
            0 if length > 0 => {
                let start = self.dice.roll(0..=length - 1);
                let noise = [vec![0x55; 8], self.noise(99)].concat();
                put(&mut self.file, start, &noise);
            }
            _ => {
                let noise = self.record();
                self.file.extend(noise);
            }
        }
    }
}

#[test]
pub fn a_job_that_is_alone_is_always_explained() {
    for seed in 0..SEEDS {
        let mut model = Model::new(seed);
        model.work(1 + seed % 7, true);
        assert!(model.is_explained(Caches::Kept), "a lone job is stopped, with seed {seed}");
    }
}

#[test]
pub fn a_rivals_change_after_the_death_never_is() {
    for seed in 0..SEEDS {
        let mut model = Model::new(seed);
        model.work(1 + seed % 7, true);
        model.intrude();
        assert!(!model.is_explained(Caches::Kept), "a rival is missed, with seed {seed}");
    }
}

#[test]
pub fn nor_is_one_that_the_job_has_since_written_over_or_cut_off() {
    for seed in 0..SEEDS {
        let mut model = Model::new(seed);
        model.work(seed % 2, false);
        let before = model.file.clone();
        model.file.extend([0x55; 8]);
        model.make(&[Act::Cut(before.len() as u64)], false);
        let record = model.record();
        model.make(&[Act::Write(before.len() as u64, record)], seed % 2 == 0);
        assert!(!model.is_explained(Caches::Kept), "a rival is missed, with seed {seed}");
    }
}

#[test]
pub fn nor_one_that_brings_back_what_the_job_had_written_before() {
    for seed in 0..SEEDS / 10 {
        let mut model = Model::new(seed);
        (1..=4).for_each(|count| model.make(&[Act::Write(7, vec![count])], false));
        model.file[7] = 1 + seed as u8 % 3;
        assert!(!model.is_explained(Caches::Kept), "a rival is missed, with seed {seed}");
    }
}

#[test]
pub fn nor_a_length_that_differs_only_by_zeroes() {
    for seed in 0..SEEDS / 10 {
        let mut model = Model::new(seed);
        model.make(&[Act::Cut(5)], false);
        model.make(&[Act::Append(vec![0; 2 * PAGE])], false);
        assert!(model.is_explained(Caches::Kept));
        model.file.resize([6, PAGE, 3 * PAGE][seed as usize % 3], 0);
        assert!(!model.is_explained(Caches::Kept), "a rival is missed, with seed {seed}");
    }
}

#[test]
pub fn writers_that_race_for_the_same_bytes_are_explained() {
    for seed in 0..SEEDS / 10 {
        let mut model = Model::new(seed);
        let acts = [Act::Write(9, vec![1; PAGE]), Act::Write(9, vec![2; PAGE]), Act::Write(9, vec![3; PAGE])];
        model.make(&acts, false);
        model.make(&[Act::Write(20, vec![4; 5])], true);
        assert!(model.is_explained(Caches::Kept), "a lone job is stopped, with seed {seed}");
    }
}

#[test]
fn so_are_any_number_that_rewrite_a_short_file() {
    for seed in 0..SEEDS / 4 {
        let mut model = Model::with_short_file(seed);
        model.rewrite(40, seed % 2 == 0, true);
        assert!(model.is_explained(Caches::Kept), "a lone job is stopped, with seed {seed}");
    }
}

#[test]
fn so_are_equal_lines_at_a_shared_offset_whichever_is_given_the_first_place() {
    let mut model = Model::new(0);
    (model.then, model.file) = Default::default();
    let line = Act::Write(0, b"line\n".into());
    let (first, _) = model.begin(&line);
    model.file.extend(b"line\n");
    let (second, _) = model.begin(&line);
    model.file.extend(b"line\n".repeat(2));
    let (third, _) = model.begin(&Act::Write(5, b"line\n".into()));
    for (id, length) in [(second, 10), (first, 15), (third, 15)] {
        model.enter(id, Entry::Ended(id, 9, Outcome::Displaced { length }));
    }
    assert!(model.is_explained(Caches::Kept));
}

/// The rival's byte is one that the job had written there itself, but that none of its later calls writes.
#[test]
pub fn but_no_rivals_byte_among_or_after_them() {
    for seed in 0..SEEDS / 4 {
        let mut model = Model::with_short_file(seed);
        model.rewrite(20, false, false);
        model.make(&[Act::Write(0, b"shot a".into()), Act::Write(0, b"shot b".into())], false);
        model.make(&[Act::Write(0, b"shot c".into()), Act::Write(0, b"shot d".into())], false);
        model.file[5] = b'a';
        model.rewrite(seed % 2 * 20, false, true);
        assert!(!model.is_explained(Caches::Kept), "a rival is missed, with seed {seed}");
    }
}

#[test]
pub fn after_a_power_cut_each_page_may_be_at_any_earlier_call() {
    for seed in 0..SEEDS / 4 {
        let mut model = Model::new(seed);
        for _ in 0..6 {
            let act = Act::Write(model.dice.roll(0..=MOST_BYTES), model.record());
            model.make(&[act], false);
        }
        for (_, page) in pages_of(&(0..model.file.len() as u64)) {
            let state = model.dice.pick(&model.states);
            put(&mut model.file, page.start, &read(&state, page));
        }
        assert!(model.is_explained(Caches::MayBeLost), "a lone job is stopped, with seed {seed}");
        model.intrude();
        assert!(!model.is_explained(Caches::MayBeLost), "a rival is missed, with seed {seed}");
    }
}

#[test]
fn a_tally_is_read_up_to_its_first_frame_that_is_not_whole() {
    let mut model = Model::new(0);
    model.make(&[Act::Cut(1), Act::Cut(2)], false);
    let tally = &model.tallies[0];
    let counts = Vec::from_iter((0..=tally.len()).map(|length| Entry::all_in(&tally[..length]).count()));
    assert!(counts.is_sorted() && counts.ends_with(&[2, 3]), "{counts:?}");
    assert_eq!(Entry::all_in(&[&tally[..], &tally[..]].concat()).count(), 3);
}
