//! Which copy of each shard a job resumes from, or why it must not start.
//!
//! Why it is safe. A change is confirmed only when it is synced at every copy, and its view at every member. So
//! while most machines' disks are good, nothing was confirmed in a later view than the newest on any disk. Only
//! that view's own whole copies are *heirs*; each has every confirmed change unless its disk is an old one, and
//! then another heir is ahead of it. A shard with no heir is never taken from an earlier copy, and neither is
//! one whose only heir is known to be old. Restoring a backup makes a second history, whose numbers cannot be compared with
//! the first's. So the newest view counts only if more machines have its history than another.
//!
//! After a kill nobody has heard how far each disk had come in its last moments, so a copy of a folder that was made in those cannot be
//! told from a good one by what it holds. A shard whose heirs are all such copies is used only if all folders are, as in a backup.

use super::afresh::{self, Kind, Listing, Objection};
use super::image::Image;
use super::record::{Label, Lineage, Metadata, Run};
use crate::store::Seq;
use crate::types::job::Job;
use crate::types::view::{Chain, Copy};
use crate::{Epoch, NodeId, ShardId, Slot, WorkerId};
use lockclock_memory::Address;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The epoch of a disk whose node had not begun, or whose log does not say so yet.
const UNBEGUN: Epoch = Epoch(0);

/// What a job is to do with the data that it finds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// `--resume`: it goes on from there. Otherwise there must be none.
    pub resume: bool,
    /// `--resume=if-any`: it starts afresh if there is none.
    pub may_be_new: bool,
    /// `--repair`: it goes on even if saved writes may be missing, or a section is there in part.
    pub repair: bool,
}

/// What a founder has in its folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inventory {
    opening: Opening,
    lineage: Option<Lineage>,
    damage: Option<String>,
    standing: Metadata,
    /// As in its [`Image`].
    beside: Listing,
    is_copied: bool,
    has_ended: bool,
    /// Of each whole copy: the earliest place in the log from which it can bring another up, and its own.
    copies: BTreeMap<ShardId, (Seq, Seq)>,
    /// The scratch regions in its copy of the registry.
    scratch: Vec<Range<Address>>,
    /// The ranks there whose sections are cut.
    cut: Vec<WorkerId>,
}

/// Where a shard comes from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub node: NodeId,
    /// Those whose copies lack at most its last few changes.
    pub successors: Vec<NodeId>,
}

/// How a run starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub run: Run,
    /// One for each shard, or none if the job starts from nothing.
    pub sources: Vec<Source>,
    pub discarded: Vec<Range<Address>>,
}

/// Why a job does not start.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error("only some machines were given --resume or --repair; start the same command on every machine")]
    Disagreement,
    #[error(transparent)]
    NotAfresh(#[from] Objection),
    #[error(
        "the data folders of {0} hold an earlier job's data; add --resume to go on from there, or give --data \
         an empty folder"
    )]
    Used(String),
    #[error(
        "there is nothing to resume: the data folders hold no saved job; check --data, leave out --resume, or give --resume=if-any"
    )]
    Nothing,
    #[error(
        "the data folders of {0} belong to another job than the rest; put the right ones back, or remove them"
    )]
    Foreign(String),
    #[error(
        "the data folders of {0} and those of {1} have gone separate ways, as when a backup is restored, or are many \
         runs apart, so nothing was resumed or changed; move away those that are not wanted"
    )]
    Forked(String, String),
    #[error("the data folder of node {0} was written by node {1}; put each folder back under its own name")]
    Misplaced(u16, u16),
    #[error(
        "the data was saved by {machines} machines with --nodes-per-host {nodes_per_host} and --memory \
         {memory}; resume with the same machines and nodes, and at least that memory"
    )]
    Shape { machines: u16, nodes_per_host: u16, memory: u64 },
    #[error(
        "too few good disks to be sure of every saved write, so nothing was resumed or changed: {0}; put \
         those data folders back as the job left them"
    )]
    TooFew(String),
    #[error(
        "{0}, so nothing was resumed or changed; add --repair to open the data as a crash would have left it, with a \
         program that mends what that section was changing"
    )]
    Cut(String),
    #[error(
        "{0}, so nothing was resumed or changed; put all data folders back as the job left them, or add --repair to go on \
         from those that are there"
    )]
    Unvouched(String),
}

impl Inventory {
    pub(crate) fn of(image: &Image, opening: Opening) -> Self {
        let release_batch = |kept: &super::Kept| (Seq(kept.seq.0 - kept.recent.len() as u64), kept.seq);
        let registry = image.whole.get(&ShardId::REGISTRY).map(|kept| &kept.store.registry);
        Self {
            opening,
            lineage: image.lineage,
            damage: image.damage.clone(),
            standing: image.standing.clone(),
            beside: image.beside.clone(),
            is_copied: image.is_copied,
            has_ended: image.has_ended,
            copies: image.whole.iter().map(|(&shard, kept)| (shard, release_batch(kept))).collect(),
            scratch: registry.into_iter().flat_map(|registry| registry.scratch()).collect(),
            cut: registry.into_iter().flat_map(|registry| registry.cut_workers()).collect(),
        }
    }
}

/// Whether the `last` view must really be the last. Two or more machines whose disks are now bad may have gone
/// on by themselves, unless the good ones outnumber them.
fn has_quorum(last: &Label, good: &BTreeMap<NodeId, Epoch>) -> bool {
    let machines = |only_bad: bool| {
        let nodes = last.view.nodes().filter(|node| !(only_bad && good.contains_key(node)));
        nodes.map(|node| last.job.machine_of_node(node)).collect::<BTreeSet<_>>().len()
    };
    machines(true) < 2 || 2 * machines(true) < machines(false)
}

/// The inventories of all slots, in order.
pub struct Census<'a> {
    pub job: &'a Job,
    pub disks: &'a [Inventory],
}

impl Census<'_> {
    /// The plan, with what the user should know of disks that it does without.
    pub fn decide(&self, nonce: u64) -> Result<(Plan, Vec<String>), Refusal> {
        if self.disks.iter().any(|disk| disk.opening != self.disks[0].opening) {
            return Err(Refusal::Disagreement);
        }
        // Nothing is confirmed until every disk has its label, so a first start that failed before that has left nothing.
        let used = self.machines(|disk| disk.standing.label.is_some() || disk.damage.is_some());
        let opening = self.disks[0].opening;
        if let Some(used) = used {
            return if opening.resume { self.resume(nonce) } else { Err(Refusal::Used(used)) };
        }
        let answer = |(slot, disk): (Slot, &Inventory)| {
            (self.job.name_machines([slot].into_iter()), Some(disk.beside.clone()))
        };
        afresh::decide(Kind::Regions, opening, self.slots().map(answer))?;
        if opening.resume && !opening.may_be_new {
            return Err(Refusal::Nothing);
        }
        let run = Run::first(nonce);
        Ok((Plan { run, sources: Vec::new(), discarded: Vec::new() }, Vec::new()))
    }

    fn slots(&self) -> impl Iterator<Item = (Slot, &Inventory)> {
        (0..).map(Slot).zip(self.disks)
    }

    fn labels(&self) -> impl Iterator<Item = (Slot, &Label)> {
        self.slots().filter_map(|(slot, disk)| Some((slot, disk.standing.label.as_ref()?)))
    }

    fn machines(&self, chosen: impl Fn(&Inventory) -> bool) -> Option<String> {
        let mut slots = self.slots().filter(|(_, disk)| chosen(disk)).map(|(slot, _)| slot).peekable();
        slots.peek().is_some().then(|| self.job.name_machines(slots))
    }

    fn resume(&self, nonce: u64) -> Result<(Plan, Vec<String>), Refusal> {
        self.check_belonging()?;
        let labels = self.labels().map(|(_, label)| label);
        let Some(last) = labels.max_by_key(|label| (label.run.number, label.view.epoch)) else {
            let damaged = self.machines(|disk| disk.damage.is_some());
            return Err(damaged.map_or(Refusal::Nothing, |it| Refusal::TooFew(format!("damaged on {it}"))));
        };
        self.check_shape(&last.job)?;
        self.check_history(&last.run)?;
        let mut good = BTreeMap::new();
        let mut bad = Vec::new();
        for member in &last.view.members {
            match self.judge(&self.disks[member.slot.index()], member.id, last) {
                Ok(epoch) => drop(good.insert(member.id, epoch)),
                Err(flaw) => bad.push(format!("the data folder of node {} is {flaw}", member.slot.0)),
            }
        }
        let sources = last.view.shards().map(|shard| self.source(shard, last, &good));
        let (true, Some(sources)) = (has_quorum(last, &good), sources.collect::<Option<Vec<_>>>()) else {
            return Err(Refusal::TooFew(bad.join(", ")));
        };
        let tried = self.disks.iter().flat_map(|disk| &disk.standing.ready_for).map(|run| run.number);
        let run = last.run.successor(tried.fold(last.run.number, u32::max) + 1, nonce);
        let registry = &self.disks[sources[usize::from(ShardId::REGISTRY.0)].node.0 as usize];
        let restored =
            bad.into_iter().map(|what| format!("{what}; it is being restored from the other copies"));
        let warnings = restored
            .chain(self.check_outsiders(last, &good)?)
            .chain(self.check_copies(last, &good)?)
            .chain(self.check_sections(&registry.cut, &last.job)?)
            .collect();
        Ok((Plan { run, sources, discarded: registry.scratch.clone() }, warnings))
    }

    /// A later run would have had all machines again, and not only those of the `last` view. So the bad disks outside that count too.
    /// Gives a warning if they may have had such a run, and the data may be opened all the same.
    fn check_outsiders(
        &self,
        last: &Label,
        good: &BTreeMap<NodeId, Epoch>,
    ) -> Result<Option<String>, Refusal> {
        planted::bug!(DisksOutsideTheViewUncounted => return Ok(None));
        let is_bad =
            |&(slot, disk): &(Slot, &Inventory)| match last.view.members.iter().find(|it| it.slot == slot) {
                Some(member) => !good.contains_key(&member.id),
                None => disk.lineage.is_none(),
            };
        let bad = Vec::from_iter(self.slots().filter(is_bad).map(|it| it.0));
        let machines = BTreeSet::from_iter(bad.iter().map(|&it| self.job.machine_of(it))).len();
        if machines < 2 || 2 * machines < self.job.machines.into() {
            return Ok(None);
        }
        let doubt = format!(
            "too few good disks to be sure of every saved write: the data folders of {} are missing, old or damaged, and a later job may \
             have gone on in those",
            self.job.name_machines(bad.into_iter())
        );
        if self.disks[0].opening.repair { Ok(Some(doubt)) } else { Err(Refusal::Unvouched(doubt)) }
    }

    /// Gives a warning if some saved writes may be missing, and the data may be opened all the same.
    fn check_copies(&self, last: &Label, good: &BTreeMap<NodeId, Epoch>) -> Result<Option<String>, Refusal> {
        planted::bug!(CopiedFolderTrusted => return Ok(None));
        let disk = |node: &NodeId| &self.disks[last.job.slot_of(*node).index()];
        let is_of_run = |disk: &Inventory| disk.standing.label.as_ref().is_some_and(|it| it.run == last.run);
        let has_ended = good.keys().map(disk).any(|disk| disk.has_ended && is_of_run(disk));
        let is_backup = last.view.nodes().all(|node| good.contains_key(&node) && disk(&node).is_copied);
        let heirs = |chain: &Chain| {
            let whole = chain.copies.iter().filter(|it| it.filled && good.contains_key(&it.node));
            Vec::from_iter(whole.map(|it| it.node))
        };
        let unvouched =
            last.view.chains.iter().map(heirs).filter(|it| it.iter().all(|node| disk(node).is_copied));
        let slots = BTreeSet::from_iter(unvouched.flatten().map(|node| last.job.slot_of(node)));
        if has_ended || is_backup || slots.is_empty() {
            return Ok(None);
        }
        let doubt = format!(
            "the last job was killed, and some of its last writes could only be in the data folders of {}, which are copies and may be older",
            self.job.name_machines(slots.into_iter())
        );
        if self.disks[0].opening.repair { Ok(Some(doubt)) } else { Err(Refusal::Unvouched(doubt)) }
    }

    /// Gives a warning for each of these workers, if the data may be opened with their sections cut.
    fn check_sections(&self, cut: &[WorkerId], earlier: &Job) -> Result<Vec<String>, Refusal> {
        planted::bug!(CutSectionResumed => return Ok(Vec::new()));
        let describe = |&worker: &WorkerId| {
            format!(
                "the last job ended while {} was in a critical section, and others had gone on from a part of that",
                earlier.name_of(worker)
            )
        };
        match cut.first() {
            Some(worker) if !self.disks[0].opening.repair => Err(Refusal::Cut(describe(worker))),
            _ => Ok(cut.iter().map(|it| format!("{}; the rest of it is lost", describe(it))).collect()),
        }
    }

    fn check_shape(&self, earlier: &Job) -> Result<(), Refusal> {
        let &Job { machines, nodes_per_host, memory, .. } = earlier;
        let is_alike = (machines, nodes_per_host) == (self.job.machines, self.job.nodes_per_host);
        if is_alike && memory <= self.job.memory {
            Ok(())
        } else {
            Err(Refusal::Shape { machines, nodes_per_host, memory })
        }
    }

    fn check_history(&self, last: &Run) -> Result<(), Refusal> {
        let slots = |is_wanted: &dyn Fn(&Run) -> bool| {
            Vec::from_iter(self.labels().filter(|(_, label)| is_wanted(&label.run)).map(|(slot, _)| slot))
        };
        let machines =
            |slots: &[Slot]| BTreeSet::from_iter(slots.iter().map(|&it| self.job.machine_of(it))).len();
        let (own, others) = (slots(&|run| run == last), slots(&|run| !last.may_follow(run)));
        if machines(&own) > machines(&others) {
            return Ok(());
        }
        let [own, others] = [own, others].map(|slots| self.job.name_machines(slots.into_iter()));
        Err(Refusal::Forked(own, others))
    }

    fn check_belonging(&self) -> Result<(), Refusal> {
        let share =
            |lineage: &Lineage| self.disks.iter().filter(|disk| disk.lineage == Some(*lineage)).count();
        let usual = self.disks.iter().filter_map(|disk| disk.lineage).max_by_key(share);
        if let Some(foreign) = self.machines(|disk| disk.lineage.is_some() && disk.lineage != usual) {
            return Err(Refusal::Foreign(foreign));
        }
        let mut writers = self.labels().map(|(slot, label)| (slot, label.job.slot_of(label.node)));
        writers
            .find(|(slot, writer)| slot != writer)
            .map_or(Ok(()), |(slot, by)| Err(Refusal::Misplaced(slot.0, by.0)))
    }

    /// The epoch that the disk of a member of the `last` view had reached, or what is wrong with it.
    fn judge(&self, disk: &Inventory, node: NodeId, last: &Label) -> Result<Epoch, String> {
        let of_run =
            |standing: &&Metadata| standing.label.as_ref().is_some_and(|label| label.run == last.run);
        let is_entrusted = |chain: &Chain| chain.copies.contains(&Copy { node, filled: true });
        let (epoch, progress) = match (&disk.damage, &disk.standing.label) {
            (Some(damage), _) => return Err(format!("damaged ({damage})")),
            (_, Some(label)) if (label.run, label.node) == (last.run, node) => {
                (label.view.epoch, disk.standing.progress)
            }
            _ if disk.standing.ready_for.contains(&last.run) && last.job.generation_of(node) == 0 => {
                (UNBEGUN, 0)
            }
            // It was just coming back, and nothing had been entrusted to it.
            _ if disk.lineage.is_some() && !last.view.chains.iter().any(is_entrusted) => (UNBEGUN, 0),
            (_, None) => return Err("missing or empty".to_owned()),
            (_, Some(_)) => return Err("an old one".to_owned()),
        };
        let observers = self.disks.iter().map(|disk| &disk.standing).filter(of_run);
        let known = observers.filter_map(|observer| observer.observed.get(&node)).max();
        if known.is_some_and(|&known| known > progress) { Err("an old one".to_owned()) } else { Ok(epoch) }
    }

    /// The heir that has come furthest. Epochs count first: one that left the chain and came back may, on an
    /// old disk, have changes that were never confirmed in places that others have since taken.
    fn source(&self, shard: ShardId, last: &Label, good: &BTreeMap<NodeId, Epoch>) -> Option<Source> {
        let heir = |&Copy { node, filled }: &Copy| {
            let (slot, &epoch) = (last.job.slot_of(node), good.get(&node)?);
            let &(oldest, seq) = self.disks[slot.index()].copies.get(&shard)?;
            (filled || epoch == last.view.epoch).then_some((epoch, seq, oldest, self.job.node_in(slot, 0)))
        };
        let heirs = || last.view.chain(shard).copies.iter().filter_map(heir);
        let (latest, _, oldest, node) = heirs().max_by_key(|&(epoch, seq, ..)| (epoch, seq))?;
        let near = heirs().filter(|&(epoch, seq, ..)| epoch == latest && epoch != UNBEGUN && seq >= oldest);
        Some(Source { node, successors: near.map(|(.., node)| node).collect() })
    }
}
