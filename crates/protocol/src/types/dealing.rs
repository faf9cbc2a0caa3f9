//! How many consecutive workers stay together on each node, which by default is as many as it has cores.

use crate::Machine;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;
use std::num::NonZeroU16;

/// The most runs of like machines, so that the list fits a datagram. With more, all count as having the cores of the smallest.
const MAX_RUNS: usize = 64;

/// The workers of each node in one round of the dealing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Dealing {
    /// `--workers-per-node`.
    given: Option<NonZeroU16>,
    /// The machines are loopback addresses of one. Unless their commands have been given unequal cores, each node has one worker.
    are_posed: bool,
    /// So many consecutive machines have so many cores each. Empty if one command emulates them all.
    runs: Vec<(NonZeroU16, NonZeroU16)>,
}

impl From<NonZeroU16> for Dealing {
    fn from(workers_per_node: NonZeroU16) -> Self {
        Self::new(Some(workers_per_node))
    }
}

impl Dealing {
    /// One for machines whose cores are not known. Unless a number is given, each node then has one worker.
    pub fn new(workers_per_node: Option<NonZeroU16>) -> Self {
        Self { given: workers_per_node, ..Self::default() }
    }

    /// The same for machines that may be loopback addresses of one.
    #[must_use]
    pub fn posed_if(self, are_posed: bool) -> Self {
        Self { are_posed: are_posed && self.given.is_none(), ..self }
    }

    /// The same for machines with these cores.
    #[must_use]
    pub fn with_cores(&self, machines: impl IntoIterator<Item = NonZeroU16>) -> Self {
        let cores = Vec::from_iter(machines);
        let run = |like: &[NonZeroU16]| Some((NonZeroU16::new(like.len() as u16)?, *like.iter().min()?));
        let mut runs = Vec::from_iter(cores.chunk_by(|a, b| a == b).filter_map(run));
        if runs.len() > MAX_RUNS {
            runs = Vec::from_iter(run(&cores));
        }
        Self { runs, ..*self }
    }

    /// Whether the two differ only in what they know of cores.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.given == other.given
    }

    /// `--workers-per-node`, if that was given.
    pub fn given(&self) -> Option<NonZeroU16> {
        self.given
    }

    /// Each real machine's cores, in order.
    pub fn cores(&self) -> impl Iterator<Item = NonZeroU16> {
        self.runs.iter().flat_map(|&(machines, cores)| std::iter::repeat_n(cores, machines.get().into()))
    }

    /// One real machine's.
    pub fn cores_of(&self, Machine(machine): Machine) -> Option<NonZeroU16> {
        let mut end = 0;
        let reaches = |(machines, _): &&(NonZeroU16, _)| {
            end += u32::from(machines.get());
            end > machine.into()
        };
        self.runs.iter().find(reaches).map(|&(_, cores)| cores)
    }

    /// Those of all together.
    pub fn total_cores(&self) -> Option<u32> {
        self.cores().map(|cores| u32::from(cores.get())).reduce(u32::saturating_add)
    }

    /// The workers of one of a machine's `nodes`, which share its cores as evenly as they can. Each has at least one.
    pub(super) fn workers_on(&self, machine: Machine, position: u16, nodes: u16) -> u32 {
        let share = |cores: NonZeroU16| cores.get() / nodes + u16::from(position < cores.get() % nodes);
        self.given
            .or((self.are_posed && self.runs.len() == 1).then_some(NonZeroU16::MIN))
            .map(NonZeroU16::get)
            .or_else(|| self.cores_of(machine).map(share))
            .unwrap_or(1)
            .max(1)
            .into()
    }
}

/// A plain number is encoded as that, which is how the folders of `--data` have always had it. Any other is a zero and the fields.
impl Serialize for Dealing {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.given {
            Some(number) if self.runs.is_empty() => (number,).serialize(serializer),
            _ => (0u16, (self.given, self.are_posed, &self.runs)).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Dealing {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Parts;
        impl<'de> Visitor<'de> for Parts {
            type Value = Dealing;

            fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
                out.write_str("a number of workers, or a zero and a list of cores")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Dealing, A::Error> {
                let missing = || de::Error::invalid_length(0, &self);
                if let Some(number) = NonZeroU16::new(parts.next_element()?.ok_or_else(missing)?) {
                    return Ok(number.into());
                }
                let (given, are_posed, runs): (_, _, Vec<_>) = parts.next_element()?.ok_or_else(missing)?;
                if runs.len() > MAX_RUNS {
                    return Err(de::Error::invalid_length(runs.len(), &self));
                }
                Ok(Dealing { given, are_posed, runs })
            }
        }
        deserializer.deserialize_tuple(2, Parts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::job::{Job, Place};

    fn job(cores: &[u16], nodes_per_host: u16) -> Job {
        let dealing = Dealing::default().with_cores(cores.iter().map(|&it| NonZeroU16::new(it).unwrap()));
        Job { dealing, ..crate::testing::job(cores.len() as u16, nodes_per_host, 1) }
    }

    fn slots(job: &Job, places: u32) -> Vec<u16> {
        (0..places).map(|place| job.slot_of_place(Place(place)).0).collect()
    }

    #[test]
    fn each_machine_has_a_place_for_each_core_and_then_the_dealing_begins_again() {
        assert_eq!(slots(&job(&[4, 2, 1, 1], 1), 10), [0, 0, 0, 0, 1, 1, 2, 3, 0, 0]);
        assert_eq!(slots(&job(&[1, 1, 2, 4], 1), 10), [0, 1, 2, 2, 3, 3, 3, 3, 0, 1]);
    }

    #[test]
    fn a_machines_nodes_share_its_cores_and_none_goes_without() {
        assert_eq!(slots(&job(&[3, 1], 2), 6), [0, 0, 1, 2, 3, 0]);
    }

    #[test]
    fn too_many_kinds_of_machine_count_as_the_smallest() {
        let cores = Vec::from_iter((0..=MAX_RUNS as u16).map(|machine| 2 + machine % 2));
        assert_eq!(job(&cores, 1).dealing.total_cores(), Some(2 * cores.len() as u32));
    }

    #[test]
    fn a_number_is_read_as_earlier_versions_wrote_it() {
        let (number, uneven) = (NonZeroU16::new(300).unwrap(), job(&[4, 2], 1).dealing);
        let old = postcard::to_allocvec(&(number, true)).unwrap();
        assert_eq!(postcard::from_bytes(&old), Ok((Dealing::from(number), true)));
        let new = postcard::to_allocvec(&(&uneven, true)).unwrap();
        assert_eq!(postcard::from_bytes(&new), Ok((uneven, true)));
    }
}
