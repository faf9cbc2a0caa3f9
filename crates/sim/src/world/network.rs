//! What the wires and the rings do to what they carry.

use crate::Dice;
use lockclock_protocol::Slot;
use lockclock_protocol::node::Signal;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The noise that a job must bear without anyone being dropped.
#[derive(Clone, Debug)]
pub struct Weather {
    /// The least time that a packet takes.
    pub latency: Duration,
    /// The most that a packet usually adds to that.
    pub jitter: Duration,
    /// Packets lost, in a hundred.
    pub loss: u32,
    /// Packets that arrive twice, in a hundred.
    pub repeats: u32,
    /// Packets and ring messages that are held up, in a hundred.
    pub stragglers: u32,
    /// The most that a straggler is held up.
    pub straggle: Duration,
    /// Packets, in a thousand, that begin a jam: nothing moves in their direction for up to three times that.
    pub jams: u64,
    /// The most that a message usually takes between a worker and its node.
    pub ring: Duration,
    /// The most that a node gathers inputs before it sends.
    pub batch: Duration,
    /// The most that a machine's clock runs fast or slow, in parts per million.
    pub drift: u64,
}

impl Weather {
    /// No chance at all: every packet takes 100 µs, and nothing else takes any time.
    pub const STILL: Self = Self {
        latency: Duration::from_micros(100),
        jitter: Duration::ZERO,
        loss: 0,
        repeats: 0,
        stragglers: 0,
        straggle: Duration::ZERO,
        jams: 0,
        ring: Duration::ZERO,
        batch: Duration::ZERO,
        drift: 0,
    };

    /// Weather in which each kind of noise may be absent, mild or strong.
    pub fn draw(dice: &mut Dice) -> Self {
        let micros = Duration::from_micros;
        Self {
            latency: micros(dice.pick(&[10, 100, 600, 4000])),
            jitter: micros(dice.pick(&[0, 50, 500, 2000, 10_000])),
            loss: dice.pick(&[0, 0, 1, 5, 10]),
            repeats: dice.pick(&[0, 2, 20]),
            stragglers: dice.pick(&[0, 1, 5]),
            straggle: micros(dice.pick(&[2000, 20_000])),
            jams: dice.pick(&[0, 0, 5, 30]),
            ring: micros(dice.pick(&[0, 20, 20, 1000, 8000])),
            batch: micros(dice.pick(&[0, 10, 300])),
            drift: dice.pick(&[0, 500, 90_000]),
        }
    }

    fn delay(&self, usual: Duration, dice: &mut Dice) -> Duration {
        let most = if dice.chance(self.stragglers) { self.straggle } else { usual };
        dice.up_to(most)
    }

    pub(super) fn ring_delay(&self, dice: &mut Dice) -> Duration {
        self.delay(self.ring, dice)
    }
}

pub struct Network {
    weather: Weather,
    jammed_until: BTreeMap<(Slot, Slot), Duration>,
    /// The directions in which nothing gets through, not even by a detour.
    pub cuts: BTreeSet<(Slot, Slot)>,
    /// The directions in which nothing gets straight through.
    pub stalls: BTreeSet<(Slot, Slot)>,
}

impl Network {
    pub fn new(weather: Weather) -> Self {
        Self { weather, jammed_until: BTreeMap::new(), cuts: BTreeSet::new(), stalls: BTreeSet::new() }
    }

    /// When each copy of a packet arrives.
    pub fn carry(
        &mut self,
        from: Slot,
        to: Slot,
        packet: &[u8],
        now: Duration,
        dice: &mut Dice,
    ) -> Vec<Duration> {
        let weather = &self.weather;
        let departure = self.jammed_until.entry((from, to)).or_default();
        if *departure <= now {
            let jams = dice.roll(1..=1000) <= weather.jams;
            *departure = if jams { now + dice.up_to(weather.straggle * 3) } else { now };
        }
        let ends = if let Some(Signal::Detour { from, to, .. }) = Signal::decode(packet) {
            (from, to)
        } else {
            (from, to)
        };
        let blocked =
            self.cuts.contains(&(from, to)) || self.cuts.contains(&ends) || self.stalls.contains(&(from, to));
        let lost = blocked || dice.chance(weather.loss);
        let copies = if lost { 0 } else { 1 + usize::from(dice.chance(weather.repeats)) };
        (0..copies).map(|_| *departure + weather.latency + weather.delay(weather.jitter, dice)).collect()
    }
}
