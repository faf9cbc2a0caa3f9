//! How a job with `--data` starts: before any worker does, every copy is whole on the disk where it belongs.
//!
//! Each founding node reads its folder, and sends an inventory to one of them, which takes the *census*: it chooses
//! the copy of each shard to start from. Each node then fetches the copies that it is to keep.
//!
//! Why it is safe. Nothing is written until the census has allowed it. After that a copy is only ever brought further
//! along its log, or replaced atomically by one that has every saved write, so the last run can still be resumed. The
//! new run begins, and copies that have moved are deleted, only when every disk is ready for it.

use crate::context::{Context, Event};
use crate::disk::census::{Census, Inventory, Opening, Plan};
use crate::disk::image::{Image, Kept};
use crate::disk::log_writer::{AfterSync, LogWriter};
use crate::disk::record::{Entry, Label, Record, Run};
use crate::disk::{DiskTask, Work};
use crate::store::{Key, Seq};
use crate::wire::{DiskMessage, Message};
use crate::{NodeId, ShardId};
use std::collections::BTreeMap;

/// The founder that takes the census.
const COUNTER: NodeId = NodeId(0);
/// Bytes of one shard that are on their way to a disk at one time.
const PART_BYTES: usize = 512 << 10;

/// The copies that a node starts with, or why it does not.
pub type Opened = Result<BTreeMap<ShardId, Kept>, String>;

/// How a node of a job with `--data` starts.
#[derive(Clone, Copy, Default)]
pub struct Data {
    /// What it does with the data that it finds.
    pub opening: Opening,
    /// Differs for each start.
    pub nonce: u64,
}

/// A node that has not begun.
#[derive(Default)]
pub struct Startup {
    data: Data,
    asked: bool,
    image: Option<Box<Image>>,
    plan: Option<Box<Plan>>,
    run: Option<Run>,
    refusal: Option<String>,
    /// Shards that have yet to come, and the pieces of those that are asked for.
    awaited: usize,
    keys: BTreeMap<ShardId, Vec<Key>>,
    /// Only at the node that takes the census.
    inventories: BTreeMap<NodeId, Inventory>,
    ready: usize,
}

impl Startup {
    pub fn new(data: Data) -> Self {
        Self { data, ..Self::default() }
    }

    /// A node that comes back to a running job is filled by the others, so it need not read what it had.
    pub fn poll_disk_task(&mut self, cx: &Context) -> Option<DiskTask> {
        let work = if self.data.opening.resume && cx.is_founder() { Work::Load } else { Work::Glance };
        (!std::mem::replace(&mut self.asked, true)).then_some(DiskTask(work))
    }

    pub fn handle_image(&mut self, image: Box<Image>, cx: &mut Context) {
        if cx.is_founder() {
            let inventory = Box::new(Inventory::of(&image, self.data.opening));
            cx.send(COUNTER, Message::Disk(DiskMessage::Inventory(inventory)));
        }
        self.image = Some(image);
    }

    /// If one founder cannot start, none does.
    pub fn refuse(&mut self, reason: String, cx: &mut Context) {
        if cx.is_founder() {
            cx.broadcast(&Message::Disk(DiskMessage::Refusal(reason.clone())));
        }
        self.refusal.get_or_insert(reason);
    }

    pub fn handle_message(&mut self, from: NodeId, message: DiskMessage, cx: &mut Context) {
        match message {
            DiskMessage::Inventory(inventory) => self.count(from, *inventory, cx),
            DiskMessage::Plan(plan) => self.follow(plan, cx),
            DiskMessage::Refusal(reason) => drop(self.refusal.get_or_insert(reason)),
            DiskMessage::WantChanges(shard, after) => {
                cx.send(from, Message::Disk(self.changes(shard, after)))
            }
            DiskMessage::WantPieces(shard, sent) => cx.send(from, Message::Disk(self.pieces(shard, sent))),
            DiskMessage::Give(shard, entries, more) => {
                entries.into_iter().for_each(|entry| self.write(Record::Copy(shard, entry), cx));
                let Some(sent) = more else { return self.arrived(cx) };
                let want = Message::Disk(DiskMessage::WantPieces(shard, sent));
                cx.log_writer().then(AfterSync::Send(from, want));
            }
            DiskMessage::Ready => {
                self.ready += 1;
                if self.ready == cx.view.members.len() {
                    cx.broadcast(&Message::Disk(DiskMessage::Open(Box::new(self.plan().run))));
                }
            }
            DiskMessage::Open(run) => self.run = Some(*run),
            DiskMessage::Observe(_) => {}
        }
    }

    fn image(&mut self) -> &mut Image {
        self.image.as_mut().expect("a plan follows every inventory")
    }

    fn plan(&self) -> &Plan {
        self.plan.as_ref().expect("copies move only by a plan")
    }

    fn write(&mut self, record: Record, cx: &mut Context) {
        self.image().replay(&record).expect("a copy's entries come in order");
        cx.log_writer().write(record);
    }

    fn count(&mut self, from: NodeId, inventory: Inventory, cx: &mut Context) {
        self.inventories.insert(from, inventory);
        if self.inventories.len() < cx.view.members.len() {
            return;
        }
        let disks: Vec<_> = std::mem::take(&mut self.inventories).into_values().collect();
        match (Census { job: &cx.job, disks: &disks }).decide(self.data.nonce) {
            Ok((plan, warnings)) => {
                warnings.into_iter().for_each(|warning| cx.emit(Event::Warning(warning)));
                cx.broadcast(&Message::Disk(DiskMessage::Plan(Box::new(plan))));
            }
            Err(refusal) => self.refuse(refusal.to_string(), cx),
        }
    }

    /// Sends for each copy that this node keeps in the first view, as far as it lacks it.
    fn follow(&mut self, plan: Box<Plan>, cx: &mut Context) {
        *cx.log_writer() = LogWriter::after(self.image());
        let is_used = self.image().lineage == Some(plan.run.lineage);
        self.write(if is_used { Record::Attempt } else { Record::Blank(plan.run.lineage) }, cx);
        for shard in cx.view.shards() {
            if cx.view.chain(shard).copies.iter().all(|copy| copy.node != cx.me) {
                continue;
            }
            match plan.sources.get(usize::from(shard.0)) {
                None => {
                    self.write(Record::Copy(shard, Entry::Seed(Seq(0), Box::default())), cx);
                    self.write(Record::Copy(shard, Entry::Whole), cx);
                }
                Some(source) if source.node == cx.me => {}
                Some(source) => {
                    let want = if source.successors.contains(&cx.me) {
                        DiskMessage::WantChanges(shard, self.image().whole[&shard].seq)
                    } else {
                        DiskMessage::WantPieces(shard, 0)
                    };
                    cx.send(source.node, Message::Disk(want));
                    self.awaited += 1;
                }
            }
        }
        // The plan is counted like one more shard, so that a node which expects no shard also finishes.
        (self.plan, self.awaited) = (Some(plan), self.awaited + 1);
        self.arrived(cx);
    }

    fn arrived(&mut self, cx: &mut Context) {
        self.awaited -= 1;
        if self.awaited == 0 {
            self.write(Record::Ready(self.plan().run), cx);
            cx.log_writer().then(AfterSync::Send(COUNTER, Message::Disk(DiskMessage::Ready)));
        }
    }

    fn changes(&mut self, shard: ShardId, after: Seq) -> DiskMessage {
        let Kept { seq, recent, .. } = &self.image().whole[&shard];
        let numbered =
            (seq.0 + 1 - recent.len() as u64..).map(Seq).zip(recent).filter(|&(seq, _)| seq > after);
        let entries =
            numbered.map(|(seq, op)| Entry::Append { seq, op: op.clone(), unconfirmed: usize::MAX });
        DiskMessage::Give(shard, entries.collect(), None)
    }

    fn pieces(&mut self, shard: ShardId, sent: usize) -> DiskMessage {
        let Kept { store, seq, .. } = &self.image.as_ref().expect("a source has an image").whole[&shard];
        let keys = self.keys.entry(shard).or_insert_with(|| store.keys());
        let pieces = store.pieces(keys[sent..].iter().copied(), PART_BYTES).0;
        let more = Some(sent + pieces.len()).filter(|&sent| sent < keys.len());
        let seed = (sent == 0).then(|| Entry::Seed(*seq, Box::new(store.registry.clone())));
        let entries = [seed, Some(Entry::Pieces(pieces)), more.is_none().then_some(Entry::Whole)];
        DiskMessage::Give(shard, entries.into_iter().flatten().collect(), more)
    }

    /// The outcome, once there is one. The node's log then has its label.
    pub fn poll_opened(&mut self, cx: &mut Context) -> Option<Opened> {
        if let Some(reason) = self.refusal.take() {
            return Some(Err(reason));
        }
        let (run, lineage) = (self.run?, self.image.as_ref()?.lineage);
        if lineage.is_some_and(|lineage| lineage != run.lineage) {
            let remedy = "remove it, or give --data another folder";
            return Some(Err(format!("its data folder belongs to another job; {remedy}")));
        }
        if !cx.is_founder() {
            self.write(Record::Blank(run.lineage), cx);
        }
        let label = Label { run, node: cx.me, job: cx.job.clone(), view: cx.view.clone() };
        self.write(Record::Entered(Box::new(label)), cx);
        if let Some(plan) = self.plan.take() {
            self.write(Record::Reopen(plan.discarded), cx);
        }
        Some(Ok(std::mem::take(&mut self.image().whole)))
    }
}
