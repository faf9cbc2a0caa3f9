//! Where fields and mutexes lie: packed so that strangers share words and pages, or far apart.

use crate::dice::Dice;

/// The bytes of the arenas of `player.c`: globals, a library's globals, `main`'s stack, a heap block and a mapping.
pub const ARENAS: [usize; 5] = [1 << 20, 1 << 20, 1 << 20, 64 << 20, 64 << 20];
const MUTEX_BYTES: usize = 96;
const PAGE: usize = 4096;

/// An outpost is a few small fields, far from all others, so that an incident can take place on a page that nobody has had.
const OUTPOSTS: usize = 40;
const OUTPOST_FIELDS: usize = 5;

#[derive(Clone, Copy)]
pub struct Place {
    pub arena: usize,
    pub offset: usize,
}

pub struct FieldShape {
    /// `None` for a block of its own, which can be freed.
    pub place: Option<Place>,
    pub length: usize,
    pub style: usize,
}

pub struct Layout {
    pub fields: Vec<FieldShape>,
    /// How many of those come before the outposts.
    pub settled: usize,
    pub mutexes: Vec<Place>,
    /// The limits from which the length of a field is drawn.
    pub lengths: &'static [usize],
}

impl Layout {
    pub fn choose(dice: &mut Dice, mutexes: usize) -> Self {
        let (count, lengths): (_, &[_]) = match dice.below(8) {
            0..3 => (dice.pick(&[24, 80, 200]), &[1, 8, 60, 600]),
            3..6 => (dice.pick(&[24, 60, 120]), &[8, 300, 5000, 14_000]),
            6 => (dice.pick(&[20, 40]), &[100, 10_000, 80_000]),
            _ => (20, &[4000, 70_000, 600_000]),
        };
        let mut layout = Self { fields: Vec::new(), settled: count, mutexes: Vec::new(), lengths };
        let mut arenas = Arenas::default();
        let (blocks, gaps) = (dice.pick(&[0, 15, 40, 90]), dice.pick(&[0, 5, 30]));
        let (embedded, flat) = (dice.pick(&[0, 0, 50]), dice.pick(&[0, 70]));
        for _ in 0..count {
            if dice.percent(8) {
                arenas.current = dice.below(ARENAS.len());
            }
            if dice.percent(gaps) {
                arenas.take(dice.pick(&[0, 3 * PAGE, 70 * PAGE]), PAGE);
            }
            let length = dice.up_to_one_of(lengths);
            layout.fields.push(if dice.percent(blocks) {
                FieldShape {
                    place: None,
                    length,
                    style: if dice.percent(flat) { FLAT } else { dice.style() },
                }
            } else {
                FieldShape { place: Some(arenas.take(length, 1)), length, style: dice.style() }
            });
            if layout.mutexes.len() < mutexes && dice.percent(embedded) {
                layout.mutexes.push(arenas.take(MUTEX_BYTES, 8));
            }
        }
        let spacing = dice.pick(&[8, 1024, PAGE]);
        layout.mutexes.resize_with(mutexes, || arenas.take(MUTEX_BYTES, spacing));
        arenas.current = dice.pick(&[3, 4]);
        for _ in 0..OUTPOSTS {
            arenas.take(dice.pick(&[PAGE, 80 * PAGE, 80 * PAGE]), PAGE);
            for _ in 0..OUTPOST_FIELDS {
                let length = dice.up_to_one_of(&[8, 400]);
                layout.fields.push(FieldShape { place: Some(arenas.take(length, 1)), length, style: 0 });
            }
        }
        layout
    }

    /// The middle field of the `nth` outpost.
    pub fn outpost(&self, nth: usize) -> usize {
        self.settled + nth % OUTPOSTS * OUTPOST_FIELDS + OUTPOST_FIELDS / 2
    }
}

/// The style in which a block that is dealt again often holds the right bytes already.
const FLAT: usize = 6;

#[derive(Default)]
struct Arenas {
    used: [usize; ARENAS.len()],
    current: usize,
}

impl Arenas {
    fn take(&mut self, bytes: usize, alignment: usize) -> Place {
        loop {
            let (arena, offset) = (self.current, self.used[self.current].next_multiple_of(alignment));
            if offset + bytes <= ARENAS[arena] {
                self.used[arena] = offset + bytes;
                return Place { arena, offset };
            }
            self.current = (arena + 1) % ARENAS.len();
        }
    }
}
