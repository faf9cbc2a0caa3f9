//! What each member does on the conductor's orders.
//!
//! Why it is safe. A member reports only when it has done what it was told, and no order follows until all have. So no
//! page is read until every node has published, and nobody drops the last checkpoint until all have stored the next.

use super::{CheckpointId, Chore, Claim, Driver, Entry, Failure, Heritage, Host, Note, Order, Over};
use super::{IS_TOO_LARGE, Peer, Piece, Report, Share, ShareId, Which};
use crate::NodeId;
use crate::call::Access;
use crate::registry::Roster;
use lockclock_memory::{PAGE_SIZE, PageMap};
use std::collections::BTreeMap;
use std::sync::Arc;
use tracing::debug;

/// Shares that a machine runs, by their names.
type Named = BTreeMap<ShareId, Arc<Share>>;

/// One machine in one incarnation.
struct Member<'a, D, H> {
    term: &'a D,
    host: &'a mut H,
    /// What this machine answers for of the last whole checkpoint, and the shares of which that is the union.
    last: (Vec<ShareId>, Arc<Share>),
    /// The attempt in progress, with its share once that is made.
    next: (CheckpointId, Arc<Share>),
    /// What has been written between those two.
    claim: Claim,
    /// What has been read for the next share, and the pages that were dealt to each machine for that.
    parts: Vec<Share>,
    dealt: Vec<PageMap>,
}

/// Obeys the conductor until the incarnation is over. Then the nodes are to be killed, and after that comes the vote.
pub async fn serve(term: &impl Driver, host: &mut impl Host) {
    let (last, next, claim, parts, dealt) = Default::default();
    let mut member = Member { term, host, last, next, claim, parts, dealt };
    while member.obey().await.is_ok() {}
}

impl<D: Driver, H: Host> Member<'_, D, H> {
    async fn obey(&mut self) -> Result<(), Over> {
        let mut report = Report::default();
        let outcome = match self.term.until(|state| state.run.orders.pop_front()).await? {
            Order::Recover => self.recover().await,
            Order::Launch => self.launch().await,
            Order::Revive => self.host.revive().await,
            Order::Go => Ok(self.host.go()?),
            Order::Pause => self.pause(&mut report).await,
            Order::Prepare(id) => self.prepare(id, &mut report).await,
            Order::Save(pages) => self.save(pages).await,
            Order::Compose => {
                self.compose(&mut report);
                Ok(())
            }
            Order::Admit(bytes_for) => self.admit(&bytes_for),
            Order::Abandon => {
                (self.parts, self.next.1) = Default::default();
                self.host.return_memory();
                Ok(())
            }
            Order::Store => self.store().await,
            Order::Finish => Ok(self.host.await_end().await?),
            Order::Propose(manifest) => Ok(self.term.change(|state| state.run.proposal = Some(*manifest))?),
            Order::Commit => self.commit(),
        };
        match outcome {
            Err(Failure::Over) => return Err(Over),
            Err(Failure::Obstacle(what)) => report.obstacle = Some(what),
            Ok(()) => {}
        }
        self.term.send(self.term.conductor(), Note::Report(report))
    }

    async fn heritage<T>(&self, look: impl Fn(&Heritage) -> T) -> Result<T, Over> {
        self.term.until(|state| state.heritage.as_ref().map(&look)).await
    }

    async fn recover(&mut self) -> Result<(), Failure> {
        let (term, me) = (self.term, self.term.me());
        let (incarnation, heritage) = (term.incarnation(), self.heritage(Heritage::clone).await?);
        if incarnation.heirs[0] == me && incarnation.number > 0 {
            term.broadcast(|| Note::Heritage(Box::new(heritage.clone())))?;
        }
        let shares = || (0..).map(|index| (incarnation.checkpoint, index)).zip(&incarnation.shares);
        for (id, keeping) in shares().filter(|(_, keeping)| keeping.source == me) {
            let share = term.until(|state| state.shares.get(id)).await?;
            for &holder in &keeping.lacking {
                share.pieces(id, None).0.try_for_each(|piece| term.send(holder, Note::Piece(piece)))?;
            }
        }
        let lacking = || shares().filter(|(_, keeping)| keeping.lacking.contains(&me));
        // They are on their way already, so this cannot wait for the other members' reports.
        self.host
            .afford(lacking().map(|(_, keeping)| keeping.bytes).sum())
            .map_err(|what| term.stop(what))?;
        for (id, _) in lacking() {
            self.await_share(id).await?;
        }
        if incarnation.number == 0 && self.host.has_earlier_job() {
            return Err(Failure::Obstacle("--data holds an earlier job; give --resume, or remove it".into()));
        }
        term.keep(Entry::Heritage(&heritage)).map_err(Failure::Obstacle)?;
        if heritage.manifest.ending.is_some() {
            return Ok(());
        }
        self.host.undo(&heritage).await
    }

    async fn launch(&mut self) -> Result<(), Failure> {
        let (passing, lasting) = self.take_own_shares()?;
        let (roster, input_read) =
            self.heritage(|it| (it.manifest.roster.clone(), it.manifest.input_read)).await?;
        let processes = Vec::from_iter(passing.iter().chain(lasting.values()).map(|it| it.private_part()));
        let private_bytes = processes.iter().map(Share::bytes).sum();
        self.host.start(processes, input_read).await?;
        let Some(roster) = roster else { return Ok(()) };
        self.host.do_chore(Which::All, Chore::Reinstate(self.relocate(roster))).await?;
        // Each of these makes room for the next. No copy of its pages stays here, so the next checkpoint must read them all.
        for share in passing {
            let pages = self.load(&share).await?;
            drop(share);
            self.host.return_memory();
            planted::bug!(GivenUpPagesForgotten => continue);
            self.claim[0].add(pages.blocks());
        }
        for share in lasting.values() {
            self.load(share).await?;
        }
        self.last =
            (lasting.keys().copied().collect(), Arc::new(Share::union(lasting.values().map(|it| &**it))));
        self.host.afford(private_bytes).map_err(Failure::Obstacle)
    }

    /// Gives up the copies that it is not to hold. Gives the shares that it runs: those that were among them, and the rest.
    fn take_own_shares(&self) -> Result<(Vec<Arc<Share>>, Named), Over> {
        let (incarnation, me) = (self.term.incarnation(), self.term.me());
        self.term.change(|state| {
            let (mut passing, mut lasting) = (Vec::new(), BTreeMap::new());
            for (id, keeping) in (0..).map(|index| (incarnation.checkpoint, index)).zip(&incarnation.shares) {
                let own =
                    (keeping.runner == me).then(|| state.shares.get(id).expect("it has been recovered"));
                if keeping.holders.contains(&me) {
                    lasting.extend(own.map(|share| (id, share)));
                } else {
                    passing.extend(own);
                    state.shares.remove(id);
                }
            }
            (passing, lasting)
        })
    }

    /// A share was made by the machine in its place, whose nodes had the numbers of their slots.
    fn relocate(&self, mut roster: Roster) -> Roster {
        let (incarnation, per_host) =
            (self.term.incarnation(), u32::from(self.term.rules().job.nodes_per_host));
        for (worker, NodeId(slot)) in Vec::from_iter(roster.living()) {
            let runner = incarnation.place_of(incarnation.shares[(slot / per_host) as usize].runner);
            roster.relocate(
                worker,
                NodeId(runner.expect("it is a member") as u32 * per_host + slot % per_host),
            );
        }
        roster
    }

    /// Writes a share's shared pages, as a worker would, and says which they are.
    async fn load(&mut self, share: &Share) -> Result<PageMap, Failure> {
        let pages: PageMap = share.of(None).map(|(page, _)| page).collect();
        let (count, start) = (pages.pages().count(), self.term.now());
        self.host.afford((count * PAGE_SIZE) as u64).map_err(Failure::Obstacle)?;
        self.host.do_chore(Which::First, Chore::Hold(pages.clone(), Access::Write)).await?;
        let held = self.term.now();
        self.host.write_pages(share)?;
        let written = self.term.now();
        self.publish(Which::First).await?;
        let (claim, write, publish) = (held - start, written - held, self.term.now() - written);
        debug!(pages = count, ?claim, ?write, ?publish, "loaded a share");
        Ok(pages)
    }

    async fn publish(&mut self, nodes: Which) -> Result<(), Failure> {
        self.host.do_chore(nodes, Chore::Publish).await?;
        self.host.do_chore(nodes, Chore::LetGo).await.map(drop)
    }

    async fn pause(&mut self, report: &mut Report) -> Result<(), Failure> {
        report.census = self.host.pause().await?;
        let findings = self.host.do_chore(Which::All, Chore::ReadRoster).await?;
        report.census.has_unregistered_threads = findings.iter().any(|it| it.has_unregistered_threads);
        report.census.roster = findings.into_iter().find_map(|it| it.roster);
        Ok(())
    }

    async fn prepare(&mut self, id: CheckpointId, report: &mut Report) -> Result<(), Failure> {
        self.next.0 = id;
        planted::bug!(PutOffForgetsWrites => self.claim = Claim::default());
        self.host.prepare(id, &mut self.claim, report).await?;
        report.claim = self.claim.clone();
        self.host.flush_output().await?;
        self.publish(Which::All).await
    }

    /// Reads what may have changed.
    async fn save(&mut self, dealt: Vec<PageMap>) -> Result<(), Failure> {
        let (own, start) = (&dealt[self.term.place()], self.term.now());
        self.host.do_chore(Which::First, Chore::Hold(own.clone(), Access::Read)).await?;
        let (held, parts) = (self.term.now(), self.host.read(own, &self.last.1));
        debug!(pages = own.pages().count(), fetch = ?(held - start), read = ?(self.term.now() - held), "read its share");
        self.host.do_chore(Which::First, Chore::LetGo).await?;
        (self.parts, self.dealt) = (parts?, dealt);
        Ok(())
    }

    /// The next share is what has been read, and those pages of the last that no machine was dealt.
    fn compose(&mut self, report: &mut Report) {
        let mut changed = PageMap::default();
        self.dealt.drain(..).for_each(|pages| changed.add(pages.blocks()));
        let mut share = Share { pages: self.last.1.pages.clone(), ..Share::default() };
        share.pages.retain(|&(owner, page), _| owner.is_none() && !changed.of(page.block()).contains(page));
        for mut part in self.parts.drain(..) {
            share.pages.extend(part.pages);
            share.processes.append(&mut part.processes);
        }
        (report.bytes_kept, self.next.1) = (share.bytes(), Arc::new(share));
        report.bytes_for = self.other_holders().map(|holder| (holder, self.pieces_for(holder).1)).collect();
    }

    fn other_holders(&self) -> impl Iterator<Item = Peer> {
        self.term.incarnation().holders(self.term.place(), self.term.rules().job.copies.into()).skip(1)
    }

    /// Those of the next share, and their bytes. A holder that has the last is sent only what has changed.
    fn pieces_for(&self, holder: Peer) -> (impl Iterator<Item = Piece>, u64) {
        let (incarnation, (ids, last)) = (self.term.incarnation(), &self.last);
        let has = |id: &ShareId| {
            id.0 != incarnation.checkpoint || incarnation.shares[id.1].holders.contains(&holder)
        };
        self.next.1.pieces((self.next.0, self.term.place()), ids.iter().all(has).then_some((ids, last)))
    }

    fn admit(&self, bytes_for: &[(Peer, u64)]) -> Result<(), Failure> {
        let bytes = bytes_for.iter().filter(|it| it.0 == self.term.me()).map(|it| it.1).sum();
        self.host.afford(bytes).map_err(|_| Failure::Obstacle(IS_TOO_LARGE.into()))
    }

    async fn store(&mut self) -> Result<(), Failure> {
        let (term, copies) = (self.term, usize::from(self.term.rules().job.copies));
        let (id, incarnation) = ((self.next.0, term.place()), term.incarnation());
        for holder in self.other_holders() {
            self.pieces_for(holder).0.try_for_each(|piece| term.send(holder, Note::Piece(piece)))?;
        }
        term.change(|state| state.shares.insert(id, self.next.1.clone()))?;
        planted::bug!(CountedBeforeWhole => return Ok(()));
        let is_kept = |&place: &usize| incarnation.holders(place, copies).any(|it| it == term.me());
        for place in (0..incarnation.members.len()).filter(is_kept) {
            self.await_share((id.0, place)).await?;
        }
        Ok(())
    }

    /// Returns when this machine has all of a share, on its disk too.
    async fn await_share(&self, id: ShareId) -> Result<(), Failure> {
        let share = self.term.until(|state| state.shares.get(id)).await?;
        self.term.keep(Entry::Share(id, &share)).map_err(Failure::Obstacle)
    }

    fn commit(&mut self) -> Result<(), Failure> {
        // Within the change, so that no record goes to the file that is being replaced.
        let (id, kept) = self.term.change(|state| {
            let heritage = state.commit();
            (heritage.manifest.id, self.term.keep(Entry::Heritage(heritage)))
        })?;
        (self.last, self.claim) =
            ((vec![(id, self.term.place())], std::mem::take(&mut self.next.1)), Claim::default());
        kept.map_err(Failure::Obstacle)
    }
}
