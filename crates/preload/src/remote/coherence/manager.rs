//! The manager's side of the tokens. It runs in `main`'s process, and makes no system call.
//!
//! The requests for one file are served in turn. Each is granted once all whom it concerns have answered a recall.

use super::messages::{Cache, Grant, Key, Naming, Recall, Right, Want};
use super::paths::Paths;
use lockclock_protocol::WorkerId;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A worker, and the cache through which it uses a file.
pub type Client = (WorkerId, Cache);

/// A machine, and the device of a working directory there if that has tokens. Two mounts of one server have two caches.
pub type Site = (u64, Option<u64>);

#[derive(Debug, PartialEq)]
pub enum Order {
    Grant(Grant),
    Recall(Recall),
}

#[derive(Default)]
pub struct Manager {
    /// By inode, the files that some worker holds or wants.
    files: BTreeMap<u64, File>,
    /// By inode, the files that the job has written.
    written: BTreeMap<u64, History>,
    /// Whether that has been lost, so that a file which is not listed may have been written too.
    has_forgotten: bool,
    pub paths: Paths,
    /// Where children have been started, and whether any of their parents had met a file system that needs tokens.
    childrens_sites: BTreeSet<Site>,
    has_cached_children: bool,
    pub parents: Parents,
    /// The tokens that would not do.
    in_vain: BTreeSet<Key>,
    outbox: Vec<(WorkerId, Key, Order)>,
}

/// The workers that may have a child.
#[derive(Default)]
pub struct Parents {
    all: BTreeSet<WorkerId>,
    /// Those that have been told that no other has.
    unaware: BTreeSet<WorkerId>,
}

impl Parents {
    /// Gives those who must hear of that.
    pub fn enrol(&mut self, parent: WorkerId) -> Vec<WorkerId> {
        self.all.insert(parent);
        self.unaware.extract_if(.., |&it| it != parent).collect()
    }

    pub fn strike_off(&mut self, parent: WorkerId) {
        self.all.remove(&parent);
    }

    pub fn others_than(&mut self, asker: WorkerId) -> Vec<WorkerId> {
        let others = Vec::from_iter(self.all.iter().copied().filter(|&it| it != asker));
        self.unaware.extend(others.is_empty().then_some(asker));
        others
    }
}

#[derive(Default)]
struct History {
    /// The caches that have nothing old of the file.
    fresh: Vec<Cache>,
    is_shared: bool,
    length: Option<u64>,
}

#[derive(Default)]
struct File {
    /// One that has no right is listed for as long as it has the file open.
    holders: BTreeMap<Client, Right>,
    /// Those that keep the file for others, since they have removed it.
    keepers: BTreeSet<Client>,
    requests: VecDeque<(Client, Want)>,
    /// Once the first request has had its recalls: those who have yet to answer.
    awaited: Option<BTreeSet<Client>>,
    /// The one that is renewing its cache. No request begins meanwhile.
    renewer: Option<Client>,
    /// Whether one of those who have been asked about a lock has objected.
    is_contested: bool,
}

impl Manager {
    /// For a job that has gone back to a checkpoint.
    pub fn without_history() -> Self {
        Self { has_forgotten: true, ..Self::default() }
    }

    pub fn handle_want(&mut self, worker: WorkerId, key: Key, want: Want) {
        self.files.entry(key.inode).or_default().requests.push_back(((worker, key.cache), want));
        self.advance(key.inode);
    }

    pub fn handle_done(&mut self, worker: WorkerId, key: Key, is_open: bool) {
        let (client, Some(file)) = ((worker, key.cache), self.files.get_mut(&key.inode)) else { return };
        if file.renewer.take_if(|renewer| *renewer == client).is_some() {
            self.written.entry(key.inode).or_default().fresh.push(key.cache);
        } else if file.awaited.as_mut().is_some_and(|awaited| awaited.remove(&client))
            && !is_open
            && file.holders.get(&client) == Some(&Right::None)
        {
            file.holders.remove(&client);
        }
        self.advance(key.inode);
    }

    /// It comes before that holder's answer.
    pub fn handle_objection(&mut self, key: Key) {
        self.files.entry(key.inode).and_modify(|it| it.is_contested = true);
    }

    pub fn handle_naming(&mut self, key: Key, naming: Naming) {
        self.in_vain.extend((!self.paths.admits(key, naming)).then_some(key));
    }

    /// Notes that a child is about to start. True if its machine may not know what earlier ones have done to names.
    pub fn note_child(&mut self, site: Site, is_in_use: bool) -> bool {
        self.childrens_sites.insert(site);
        self.has_cached_children |= is_in_use;
        self.has_cached_children && (self.childrens_sites.len() > 1 || self.has_forgotten)
    }

    /// The workers that may have a regular file open.
    pub fn holders(&self) -> BTreeSet<WorkerId> {
        self.files.range(1..).flat_map(|(_, file)| file.holders.keys().map(|client| client.0)).collect()
    }

    pub fn handle_length(&mut self, key: Key, length: u64) {
        self.written.entry(key.inode).and_modify(|it| it.length = Some(length));
    }

    /// A process that has ended has closed its files, and so sent on what it wrote. Its requests stay in their places.
    pub fn handle_gone(&mut self, worker: WorkerId) {
        let mut concerned = Vec::new();
        for (&inode, file) in &mut self.files {
            let is_its = |client: &Client| client.0 == worker;
            let requesters = file.requests.iter().map(|(client, _)| client);
            let known = file.holders.keys().chain(&file.keepers).chain(file.awaited.iter().flatten());
            let its: BTreeSet<_> = known.chain(requesters).copied().filter(is_its).collect();
            file.holders.retain(|client, _| !is_its(client));
            file.keepers.retain(|client| !is_its(client));
            file.renewer.take_if(|client| is_its(client));
            file.awaited.iter_mut().for_each(|awaited| awaited.retain(|client| !is_its(client)));
            file.requests.iter_mut().filter(|it| is_its(&it.0)).for_each(|it| it.1 = Want::Close);
            concerned.extend((!its.is_empty()).then_some(inode));
            file.requests.extend(its.into_iter().map(|client| (client, Want::Close)));
        }
        concerned.into_iter().for_each(|inode| self.advance(inode));
    }

    /// The files of which a machine other than this may have writes that the server lacks.
    pub fn written_beyond(&self, machine: u64) -> Vec<u64> {
        let writes =
            |((_, cache), &right): (&Client, &Right)| right == Right::Write && cache.machine != machine;
        self.files.iter().filter(|(_, file)| file.holders.iter().any(writes)).map(|it| *it.0).collect()
    }

    /// What is to be sent, in this order.
    pub fn poll_orders(&mut self) -> Vec<(WorkerId, Key, Order)> {
        std::mem::take(&mut self.outbox)
    }

    fn advance(&mut self, inode: u64) {
        let mut file = self.files.remove(&inode).expect("it has a request");
        while let (Some(&(client, want)), None) = (file.requests.front(), file.renewer) {
            if file.awaited.is_none() {
                let recalls = file.recalls_for(client, want);
                file.awaited = Some(recalls.keys().copied().collect());
                let order = |((worker, cache), recall)| (worker, Key { inode, cache }, Order::Recall(recall));
                self.outbox.extend(recalls.into_iter().map(order));
            }
            if file.awaited.take_if(|awaited| awaited.is_empty()).is_none() {
                break;
            }
            file.requests.pop_front();
            let grant = self.grant(inode, &mut file, client, want);
            self.outbox.push((client.0, Key { inode, cache: client.1 }, Order::Grant(grant)));
        }
        if !(file.holders.is_empty() && file.keepers.is_empty() && file.requests.is_empty()) {
            self.files.insert(inode, file);
        }
    }

    fn grant(&mut self, inode: u64, file: &mut File, client @ (_, cache): Client, want: Want) -> Grant {
        let is_contested = std::mem::take(&mut file.is_contested);
        if want == Want::Close {
            return Grant::default();
        } else if let Want::Lock(_) = want {
            file.holders.entry(client).or_default();
            return Grant { is_contested, ..Grant::default() };
        }
        let is_stale = self.written.get(&inode).map_or(self.has_forgotten, |it| !it.fresh.contains(&cache));
        file.renewer = is_stale.then_some(client);
        file.holders.insert(client, want.right());
        if want.right() == Right::Write {
            self.written.entry(inode).or_default().fresh = Vec::from_iter((!is_stale).then_some(cache));
        }
        if is_stale {
            self.written.entry(inode).or_default().is_shared = true;
        }
        let is_shared = self.written.get(&inode).is_some_and(|it| it.is_shared);
        let must_keep = want == Want::Remove && file.holders.keys().any(|other| other.1 != cache);
        file.keepers.extend(must_keep.then_some(client));
        let length = self.written.get(&inode).and_then(|it| it.length).filter(|_| is_stale);
        Grant {
            is_stale,
            is_shared,
            must_keep,
            length,
            is_in_vain: self.in_vain.contains(&Key { inode, cache }),
            is_contested: false,
        }
    }
}

impl File {
    /// Takes the rights that stand in the way of a request, and gives who must be told.
    fn recalls_for(&mut self, client: Client, want: Want) -> BTreeMap<Client, Recall> {
        let (recall, least, left) = match want {
            Want::Read => (Recall::Writing, Right::Write, Right::Read),
            Want::Write => (Recall::All, Right::Read, Right::None),
            Want::Remove => (Recall::ForRemoval, Right::None, Right::None),
            Want::Lock(claim) => {
                let others = self.holders.keys().filter(|other| other.1 != client.1);
                return others.map(|&other| (other, Recall::Lock(claim))).collect();
            }
            Want::Close => {
                self.holders.remove(&client);
                let is_needed = |keeper: &Client| self.holders.keys().any(|holder| holder.1 != keeper.1);
                let spare = self.keepers.extract_if(.., |keeper| !is_needed(keeper));
                return spare.map(|keeper| (keeper, Recall::Kept)).collect();
            }
        };
        let rivals = self.holders.iter_mut().filter(|(other, it)| other.1 != client.1 && **it >= least);
        let take = |(&other, right): (&Client, &mut Right)| {
            *right = left;
            (other, recall)
        };
        rivals.map(take).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Workers 0 and 1 are on one machine, 2 and 3 on another, and so on.
    fn key(worker: u32) -> Key {
        Key { inode: 7, cache: Cache { machine: u64::from(worker / 2), device: 1 } }
    }

    fn orders(manager: &mut Manager) -> Vec<(u32, Order)> {
        manager.poll_orders().into_iter().map(|(worker, _, order)| (worker.0, order)).collect()
    }

    fn want(manager: &mut Manager, worker: u32, want: Want) -> Vec<(u32, Order)> {
        manager.handle_want(WorkerId(worker), key(worker), want);
        orders(manager)
    }

    fn answer(manager: &mut Manager, worker: u32, is_open: bool) -> Vec<(u32, Order)> {
        manager.handle_done(WorkerId(worker), key(worker), is_open);
        orders(manager)
    }

    const FRESH: Order = Order::Grant(Grant {
        is_stale: false,
        is_shared: false,
        must_keep: false,
        length: None,
        is_in_vain: false,
        is_contested: false,
    });
    const STALE: Order = Order::Grant(Grant {
        is_stale: true,
        is_shared: true,
        must_keep: false,
        length: None,
        is_in_vain: false,
        is_contested: false,
    });

    #[test]
    fn readers_anywhere_and_writers_on_one_machine_disturb_nobody() {
        let (readers, writers) = (&mut Manager::default(), &mut Manager::default());
        (0..6).for_each(|worker| assert_eq!(want(readers, worker, Want::Read), [(worker, FRESH)]));
        (0..2).for_each(|worker| assert_eq!(want(writers, worker, Want::Write), [(worker, FRESH)]));
    }

    #[test]
    fn a_reader_waits_for_every_writer_of_another_machine_and_then_drops_its_cache() {
        let manager = &mut Manager::default();
        (0..2).for_each(|worker| _ = want(manager, worker, Want::Write));
        assert_eq!(want(manager, 2, Want::Read), [0, 1].map(|it| (it, Order::Recall(Recall::Writing))));
        assert_eq!(want(manager, 4, Want::Read), []);
        assert_eq!(answer(manager, 0, true), []);
        manager.handle_gone(WorkerId(1));
        assert_eq!(orders(manager), [(2, STALE)]);
        assert_eq!(answer(manager, 2, true), [(4, STALE)]);
        answer(manager, 4, true);
        assert_eq!(
            want(manager, 3, Want::Read),
            [(3, Order::Grant(Grant { is_shared: true, ..Grant::default() }))]
        );
    }

    #[test]
    fn a_removed_file_is_kept_until_the_last_other_machine_has_closed_it() {
        let manager = &mut Manager::default();
        [2, 4].into_iter().for_each(|worker| _ = want(manager, worker, Want::Read));
        assert_eq!(want(manager, 0, Want::Remove), [2, 4].map(|it| (it, Order::Recall(Recall::ForRemoval))));
        assert_eq!(answer(manager, 2, false), []);
        assert_eq!(
            answer(manager, 4, true),
            [(0, Order::Grant(Grant { must_keep: true, ..Grant::default() }))]
        );
        assert_eq!(want(manager, 4, Want::Close), [(0, Order::Recall(Recall::Kept))]);
        assert_eq!(answer(manager, 0, false), [(4, FRESH)]);
    }

    #[test]
    fn nothing_is_left_of_a_worker_that_ends_while_it_waits() {
        let manager = &mut Manager::default();
        want(manager, 0, Want::Write);
        want(manager, 2, Want::Write);
        manager.handle_gone(WorkerId(2));
        answer(manager, 0, false);
        assert!(manager.files.is_empty());
    }

    #[test]
    fn a_lock_is_put_to_every_holder_of_another_cache_and_takes_no_right() {
        let claim = super::super::messages::Claim { is_flock: true, is_exclusive: true, is_childs: true };
        let mut manager = Manager::default();
        [0, 3].into_iter().for_each(|worker| drop(want(&mut manager, worker, Want::Read)));
        assert_eq!(want(&mut manager, 2, Want::Lock(claim)), [(0, Order::Recall(Recall::Lock(claim)))]);
        manager.handle_objection(key(0));
        let contested = Order::Grant(Grant { is_contested: true, ..Grant::default() });
        assert_eq!(answer(&mut manager, 0, true), [(2, contested)]);
        assert_eq!(want(&mut manager, 0, Want::Lock(claim)).len(), 2);
        assert_eq!(
            (answer(&mut manager, 2, true), answer(&mut manager, 3, true)),
            (vec![], vec![(0, FRESH)])
        );
        assert_eq!(want(&mut manager, 0, Want::Write), [(3, Order::Recall(Recall::All))]);
    }

    #[test]
    fn whoever_was_told_of_no_parents_hears_of_the_next_once() {
        let (mut parents, [one, other]) = (Parents::default(), [1, 2].map(WorkerId));
        assert_eq!((parents.others_than(one), parents.others_than(other)), (vec![], vec![]));
        assert_eq!((parents.enrol(one), parents.enrol(one)), (vec![other], vec![]));
        assert_eq!((parents.others_than(other), parents.enrol(other)), (vec![one], vec![one]));
    }
}
