//! What a launcher knows of each node, and the rounds of questions by which it finds out.

use crate::stopwatch::Stopwatch;
use lockclock_node::control::Order;
use lockclock_node::figures::Figures;
use lockclock_node::snapshot::Snapshot;
use lockclock_protocol::{Slot, WorkerId};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

/// When a round asks again, by way of another node. From then on it does not wait for the usual absentees.
const RETRY: Duration = Duration::from_millis(100);
/// When a round gives up on those that have not answered.
const PATIENCE: Duration = Duration::from_millis(600);

/// What is known of one slot.
#[derive(Default)]
pub struct Known {
    /// The latest word from it.
    pub snapshot: Option<Snapshot>,
    /// Whether it has answered the latest round.
    pub answered: bool,
    /// Whether it missed the round before that.
    absentee: bool,
    /// The time since the first of the rounds that it has missed.
    silence: Option<Stopwatch>,
    /// How its process ended. This and the rest are known only of the launcher's own nodes.
    pub gone: Option<String>,
    /// Whether it knows that the job is over.
    pub ended: bool,
    pub workers: BTreeSet<WorkerId>,
}

struct Round {
    began: Instant,
    retried: bool,
    /// Whether it also asks the nodes of other launchers.
    wide: bool,
}

/// What is known of every slot.
pub struct Survey {
    pub slots: Vec<Known>,
    /// The figures of nodes whose slots have since been taken again.
    pub earlier: Figures,
    own: Range<u16>,
    rounds: u64,
    round: Option<Round>,
}

impl Survey {
    pub fn new(slots: u16, own: Range<u16>) -> Self {
        let slots = (0..slots).map(|_| Known::default()).collect();
        Self { slots, earlier: Figures::default(), own, rounds: 0, round: None }
    }

    pub fn at(&mut self, slot: Slot) -> &mut Known {
        &mut self.slots[usize::from(slot.0)]
    }

    /// The launcher's own nodes.
    pub fn own(&self) -> impl Iterator<Item = (Slot, &Known)> {
        self.own.clone().map(|slot| (Slot(slot), &self.slots[usize::from(slot)]))
    }

    /// Those of them that are running.
    pub fn living(&self) -> Vec<Slot> {
        self.own().filter(|(_, known)| known.gone.is_none()).map(|(slot, _)| slot).collect()
    }

    /// The answers to the latest round.
    pub fn answers(&self) -> impl Iterator<Item = &Snapshot> {
        self.slots.iter().filter(|known| known.answered).filter_map(|known| known.snapshot.as_ref())
    }

    /// The snapshot with the newest view, and among those the least hopeful.
    pub fn best(&self) -> Option<&Snapshot> {
        let known = self.slots.iter().filter_map(|known| Some((known.snapshot.as_ref()?, known.answered)));
        let rank = |&(snapshot, answered): &(&Snapshot, bool)| {
            (snapshot.status.epoch, answered, snapshot.status.leased, snapshot.status.under_replicated)
        };
        known.max_by_key(rank).map(|(snapshot, _)| snapshot)
    }

    pub fn record(&mut self, snapshot: Snapshot) {
        let known = &mut self.slots[usize::from(snapshot.slot.0)];
        known.silence = None;
        known.answered |= snapshot.round.is_none_or(|round| round == self.rounds);
        let replaced = |old: &Snapshot| old.status.id.is_some() && old.status.id != snapshot.status.id;
        if let Some(old) = known.snapshot.take().filter(replaced) {
            self.earlier.add(&old.figures);
        }
        known.snapshot = Some(snapshot);
    }

    /// A node is in a long turn. It is slow, and not silent.
    pub fn excuse(&mut self, slot: Slot) {
        self.at(slot).silence = None;
    }

    /// To be asked after each round: for each of the launcher's own nodes that has missed it, the time since it first did, or was last excused.
    pub fn mute(&mut self) -> Vec<Duration> {
        let missing = Vec::from_iter(self.missing(false));
        missing
            .into_iter()
            .map(|it| self.at(it).silence.get_or_insert_with(Stopwatch::start).elapsed())
            .collect()
    }

    pub fn is_asking(&self) -> bool {
        self.round.is_some()
    }

    /// Begins a round, and gives the orders to send.
    pub fn begin(&mut self, wide: bool) -> Vec<(Slot, Order)> {
        for known in &mut self.slots {
            known.absentee = !std::mem::take(&mut known.answered) && known.absentee;
        }
        self.rounds += 1;
        self.round = Some(Round { began: Instant::now(), retried: false, wide });
        self.orders(wide, 0)
    }

    fn missing(&self, wide: bool) -> impl Iterator<Item = Slot> {
        let asked = if wide { 0..self.slots.len() as u16 } else { self.own.clone() };
        asked.map(Slot).filter(|slot| {
            matches!(self.slots[usize::from(slot.0)], Known { answered: false, gone: None, .. })
        })
    }

    fn orders(&self, wide: bool, attempt: u64) -> Vec<(Slot, Order)> {
        let (own, others): (Vec<_>, Vec<_>) = self.missing(wide).partition(|slot| self.own.contains(&slot.0));
        let order = |others| Order::Survey { round: self.rounds, others };
        let living = self.living();
        let messenger = if others.is_empty() { None } else { living.iter().cycle().nth(attempt as usize) };
        let direct = own.into_iter().filter(|slot| attempt == 0 && Some(slot) != messenger);
        direct
            .map(|slot| (slot, order(Vec::new())))
            .chain(messenger.map(|&slot| (slot, order(others))))
            .collect()
    }

    /// The orders to send again, if it is time to.
    pub fn poll_retry(&mut self) -> Vec<(Slot, Order)> {
        let Some(round) =
            self.round.as_mut().filter(|round| !round.retried && round.began.elapsed() >= RETRY)
        else {
            return Vec::new();
        };
        round.retried = true;
        let wide = round.wide;
        self.orders(wide, 1)
    }

    /// Ends the round if all have answered or time is up, and says whether it was a wide one.
    pub fn poll_finished(&mut self) -> Option<bool> {
        let &Round { began, wide, .. } = self.round.as_ref()?;
        let patience =
            |slot: Slot| if self.slots[usize::from(slot.0)].absentee { RETRY * 2 } else { PATIENCE };
        if self.missing(wide).any(|slot| began.elapsed() < patience(slot)) {
            return None;
        }
        for slot in self.missing(wide).collect::<Vec<_>>() {
            self.at(slot).absentee = true;
        }
        self.round = None;
        Some(wide)
    }
}
