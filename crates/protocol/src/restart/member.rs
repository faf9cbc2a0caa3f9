//! What each member does on the conductor's orders.
//!
//! Why it is safe. A member reports only when it has done what it was told, and no order follows until all have. So no
//! page is read until every node has published, and nobody drops the last checkpoint until all have stored the next.

use super::{CheckpointId, Chore, Claim, Driver, Entry, Failure, Heritage, Host, Note, Order, Over};
use super::{Report, Share, ShareId, Which};
use crate::NodeId;
use crate::call::Access;
use crate::registry::Roster;
use lockclock_memory::PageMap;
use std::sync::Arc;
use tracing::debug;

/// One machine in one incarnation.
struct Member<'a, D, H> {
    term: &'a D,
    host: &'a mut H,
    /// All that this machine answers for of the last whole checkpoint, and its name if other holders have just that.
    last: (Option<ShareId>, Arc<Share>),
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
            Order::Store => self.store(&mut report).await,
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
        let usual_bytes = heritage.manifest.cost.bytes_kept / shares().count().max(1) as u64;
        // They are on their way already, so this cannot wait for the other members' reports.
        self.host.afford(usual_bytes * lacking().count() as u64).map_err(|what| term.stop(what))?;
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
        let (incarnation, me) = (self.term.incarnation(), self.term.me());
        let own = incarnation.shares.iter().enumerate().filter(|(_, keeping)| keeping.runner == me);
        let shares: Vec<_> = self.term.change(|state| {
            let share = |index| state.shares.get((incarnation.checkpoint, index));
            own.map(|(index, _)| share(index).expect("it has been recovered")).collect()
        })?;
        let (roster, input_read) =
            self.heritage(|it| (it.manifest.roster.clone(), it.manifest.input_read)).await?;
        self.host.afford(shares.iter().map(|share| share.bytes()).sum()).map_err(Failure::Obstacle)?;
        self.host.start(&shares, input_read).await?;
        let pages = shares.iter().flat_map(|share| share.pages.clone()).collect();
        self.last = (None, Arc::new(Share { pages, ..Share::default() }));
        let Some(roster) = roster else { return Ok(()) };
        self.host.do_chore(Which::All, Chore::Reinstate(self.relocate(roster))).await?;
        self.load().await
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

    /// Writes this machine's shared pages, as a worker would.
    async fn load(&mut self) -> Result<(), Failure> {
        let pages = self.last.1.of(None).map(|(page, _)| page).collect();
        let start = self.term.now();
        self.host.do_chore(Which::First, Chore::Hold(pages, Access::Write)).await?;
        let held = self.term.now();
        self.host.write_pages(&self.last.1)?;
        let written = self.term.now();
        self.publish(Which::First).await?;
        let (claim, write, publish) = (held - start, written - held, self.term.now() - written);
        debug!(pages = self.last.1.pages.len(), ?claim, ?write, ?publish, "loaded its shares");
        Ok(())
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

    /// What has been read, and those pages of the last share that no machine was dealt.
    fn compose_share(&mut self) -> Share {
        let mut changed = PageMap::default();
        self.dealt.drain(..).for_each(|pages| changed.add(pages.blocks()));
        let mut share = Share { pages: self.last.1.pages.clone(), ..Share::default() };
        share.pages.retain(|&(owner, page), _| owner.is_none() && !changed.of(page.block()).contains(page));
        for mut part in self.parts.drain(..) {
            share.pages.extend(part.pages);
            share.processes.append(&mut part.processes);
        }
        share
    }

    async fn store(&mut self, report: &mut Report) -> Result<(), Failure> {
        let (term, copies) = (self.term, usize::from(self.term.rules().job.copies));
        let (id, share, incarnation) =
            ((self.next.0, term.place()), self.compose_share(), term.incarnation());
        let (base, earlier) = &self.last;
        for holder in incarnation.holders(id.1, copies).skip(1) {
            let (mut pieces, bytes) = share.pieces(id, base.map(|base| (base, &**earlier)));
            pieces.try_for_each(|piece| term.send(holder, Note::Piece(piece)))?;
            report.bytes_sent += bytes;
        }
        (report.bytes_kept, self.next.1) = (share.bytes(), Arc::new(share));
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
            ((Some((id, self.term.place())), std::mem::take(&mut self.next.1)), Claim::default());
        kept.map_err(Failure::Obstacle)
    }
}
