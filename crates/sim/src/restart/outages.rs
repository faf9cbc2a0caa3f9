//! What befalls the network between a fleet's machines. Wardens and nodes have the same.

use super::faults::Blow;
use super::fleet::{Event, Fleet};
use lockclock_protocol::Machine;
use std::collections::BTreeSet;
use std::time::Duration;

/// From one machine to another.
pub type Path = (u16, u16);

/// Paths that lose packets. TCP hides a few losses, and waits ever longer after several, so they stall now and then.
pub struct Loss {
    /// These stall together, though each comes back in its own time.
    paths: Vec<Path>,
    /// The longest time between two stalls.
    respite: Duration,
    until: Duration,
}

impl Fleet {
    pub fn is_cut(&self, from: u16, to: u16) -> bool {
        self.cuts.get(&(from, to)).is_some_and(|&until| self.now() < until)
    }

    pub fn cut(&mut self, paths: impl IntoIterator<Item = Path>, until: Duration) {
        self.cut_unevenly(paths, until, Duration::ZERO);
    }

    /// The paths come back one by one, within `spread` of that time.
    fn cut_unevenly(&mut self, paths: impl IntoIterator<Item = Path>, until: Duration, spread: Duration) {
        for path in paths.into_iter().filter(|(from, to)| from != to) {
            let until = until + self.dice.up_to(spread);
            tracing::info!("{path:?} is cut until {until:?}");
            self.cuts.entry(path).and_modify(|it| *it = until.max(*it)).or_insert(until);
            self.agenda.at(until, Event::Blow(Blow::Mend));
            self.disturbed = self.disturbed.max(until);
        }
        self.apply_cuts();
    }

    /// The paths from these machines to the others, or those back, or both.
    pub fn paths_around(&mut self, side: &BTreeSet<u16>) -> Vec<Path> {
        let others = (0..self.job().machines).filter(|it| !side.contains(it));
        let pairs = others.flat_map(|other| side.iter().map(move |&own| [(own, other), (other, own)]));
        let (first, count) = self.dice.pick(&[(0, 2), (0, 2), (0, 1), (1, 1)]);
        pairs.flat_map(|pair| pair.into_iter().skip(first).take(count)).collect()
    }

    /// Cuts every path, or those around two machines or half of them. Gives the machines that may be dropped for it.
    pub fn begin_outage(&mut self, first: u16, until: Duration) -> BTreeSet<u16> {
        let machines = self.job().machines;
        let count = self.dice.pick(&[0, 2, machines / 2]).min(machines / 2);
        let side = BTreeSet::from_iter((first..first + count).map(|it| it % machines));
        let paths = match count {
            0 => (0..machines).flat_map(|from| (0..machines).map(move |to| (from, to))).collect(),
            _ => self.paths_around(&side),
        };
        self.cut_unevenly(paths, until, self.job().failure_timeout / 2);
        side
    }

    /// Has a machine's link lose packets, and tells whether all the others must notice that.
    pub fn begin_loss(&mut self, machine: u16, until: Duration) -> bool {
        let (paths, is_bursty) = (self.paths_around(&[machine].into()), self.dice.chance(50));
        let respite = self.job().failure_timeout * self.dice.pick(&[1, 3, 10]) / 5;
        for paths in paths.chunks(if is_bursty { paths.len() } else { 1 }) {
            let loss = Loss { paths: paths.to_vec(), respite, until };
            if is_bursty { self.stall(loss) } else { self.await_stall(loss, self.now()) }
        }
        is_bursty
    }

    /// Most stalls are shorter than the failure timeout, but one path may have worse luck.
    pub fn stall(&mut self, loss: Loss) {
        let timeout = self.job().failure_timeout;
        let (end, spread) = (self.now() + timeout * 6 / 10, timeout * self.dice.pick(&[2, 4, 10]) / 10);
        self.cut_unevenly(loss.paths.clone(), end, spread);
        let unlucky = self.dice.chance(8 * loss.paths.len() as u32).then(|| self.dice.pick(&loss.paths));
        self.cut_unevenly(unlucky, end, timeout * 4);
        self.await_stall(loss, end + spread);
    }

    fn await_stall(&mut self, loss: Loss, earliest: Duration) {
        let time = earliest + self.dice.up_to(loss.respite);
        if time < loss.until {
            self.agenda.at(time, Event::Blow(Blow::Stall(loss)));
        }
    }

    /// Gives the nodes the same network as their wardens have.
    pub fn apply_cuts(&mut self) {
        let now = self.now();
        self.cuts.retain(|_, until| now < *until);
        let Some((incarnation, world)) = &mut self.world else { return };
        let place = |machine| {
            incarnation.members.iter().position(|it| it.machine == machine).map(|it| Machine(it as u16))
        };
        world.mend();
        self.cuts
            .keys()
            .filter_map(|&(from, to)| place(from).zip(place(to)))
            .for_each(|(from, to)| world.cut(from, to));
    }
}
