//! A file system that all machines share, in which each worker appends what it prints to a file of its own.

use super::term::Term;
use lockclock_protocol::restart::{CheckpointId, Driver, Over, Place, Record, UndoLog, Was};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

/// The lines of each.
pub type Files = BTreeMap<Place, Vec<[u8; 4]>>;

/// Logs what one machine's workers are about to change, in one incarnation.
#[derive(Default)]
pub struct Recorder {
    /// The last attempt at a checkpoint, and the files that have been logged since.
    interval: Cell<Option<CheckpointId>>,
    logged: RefCell<BTreeSet<Place>>,
    /// The log has been dropped since then.
    has_given_up: Cell<bool>,
}

/// They sort as the workers do.
fn place_of(worker: u8) -> Place {
    Place { disks: None, path: format!("{worker:03}").into() }
}

pub fn undo(log: &UndoLog, files: &mut Files) {
    for (place, was) in log.earliest() {
        let &Was::File(length, _) = was else { unreachable!("each is there from the start") };
        files.entry(place.clone()).or_default().truncate(length as usize);
    }
}

impl Recorder {
    pub fn begin(&self, interval: CheckpointId) {
        self.interval.set(Some(interval));
        self.logged.take();
        self.has_given_up.set(false);
    }

    pub fn give_up(&self) {
        self.has_given_up.set(true);
    }

    /// Makes the workers' appends, each once it is logged and while the warden has its lease.
    pub async fn serve(self: Rc<Self>, term: Term) -> Result<(), Over> {
        let (me, incarnation) = (term.me(), term.incarnation());
        let start = incarnation.attempt(0);
        loop {
            let next = || {
                let fleet = &mut *term.fleet();
                let (world, machine) = fleet.world_of(me, incarnation)?;
                world.stations(machine).enumerate().find_map(|(node, it)| Some((node, *it.appends.front()?)))
            };
            let (node, line) = term.wait(Duration::MAX, next).await?.ok_or(Over)?;
            let place = place_of(line[0]);
            if !self.has_given_up.get() && self.logged.borrow_mut().insert(place.clone()) {
                let length = term.fleet().files.get(&place).map_or(0, Vec::len) as u64;
                let record = Record::Name(place.clone(), Was::File(length, Default::default()));
                term.log(self.interval.get().unwrap_or(start), vec![record]).await?;
            }
            let append = || {
                let now = term.now();
                let fleet = &mut *term.fleet();
                fleet.warden(me)?.state.agreement.lease_left(now)?;
                fleet.files.entry(place.clone()).or_default().push(line);
                if let Some((world, machine)) = fleet.world_of(me, incarnation) {
                    world.stations(machine).nth(node).map(|station| station.appends.pop_front());
                }
                Some(())
            };
            term.wait(Duration::MAX, append).await?;
        }
    }
}
