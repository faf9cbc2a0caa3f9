//! What each member does on the initiator's orders.
//!
//! Why it is safe. A member reports only when it has done what it was told, and no order follows until all have. So no
//! page is read until every node has published, and nobody drops the last checkpoint until all have stored the next.

mod holdings;
mod reading;
mod room;

use super::interruption::would_be_late;
use super::placement::{Layout, Shipment};
use super::{
    Attempt, CheckpointId, Chore, Driver, Entry, Failure, Heritage, Host, Manifest, Note, Order, Over,
};
use super::{Cancellation, HAS_ENDED, LocalCheckpoint, Peer, Piece, Report, Share, ShareId, State, Which};
use crate::NodeId;
use crate::call::Access;
use crate::registry::Roster;
use lockclock_memory::{PAGE_SIZE, PageMap};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// The most pieces that a member has on their way. Orders, output and the undo log wait behind those.
const WINDOW_PIECES: u64 = 32;
/// Each takes a few megabytes meanwhile. So a machine that is nearly full has one for so many bytes of its room, and at least so many.
const ROOM_PER_PIECE: u64 = 16 << 20;
const LEAST_PIECES: u64 = 4;

/// One machine in one incarnation.
struct Member<'a, D, H> {
    term: &'a D,
    host: &'a mut H,
    /// Of the last whole checkpoint, or as [`Incarnation::layout`](super::Incarnation::layout) gives it; and what the next changes in that.
    layout: Layout,
    moves: BTreeMap<usize, Vec<Peer>>,
    /// What this machine answers for of the last whole checkpoint, and of the attempt in progress once that is composed.
    last: LocalCheckpoint,
    next: LocalCheckpoint,
    attempt: CheckpointId,
    /// What its workers may have written or discarded since the last.
    written: PageMap,
    /// The part of that which a draft has taken over, until the attempt is whole or abandoned.
    drafted: PageMap,
    /// What has been read for the next, and the pages that were dealt to any machine for that.
    read: Vec<Share>,
    dealt: PageMap,
    /// The pages that its nodes have spilled since the last cut, as far as it has asked.
    spilled: PageMap,
    /// Those that they were going to spill when it last asked.
    leaving: PageMap,
    /// How many parcels it has sent.
    parcels: usize,
    /// The most pieces that it has room for on their way, by its last look.
    window: usize,
    concessions: room::Concessions,
}

/// Obeys the initiator until the incarnation is over. Then the nodes are to be killed, and after that comes the vote.
pub async fn serve(term: &impl Driver, host: &mut impl Host) {
    let layout = term.incarnation().layout(term.rules().job.copies.into());
    let (last, next, attempt, written, drafted, read, dealt, spilled, parcels) = Default::default();
    let concessions = room::Concessions::new(term.rules().is_best_effort);
    let mut member = Member {
        term,
        host,
        layout,
        moves: BTreeMap::new(),
        last,
        next,
        attempt,
        written,
        drafted,
        read,
        dealt,
        spilled,
        leaving: PageMap::default(),
        parcels,
        window: WINDOW_PIECES as usize,
        concessions,
    };
    while member.obey().await.is_ok() {}
}

impl<D: Driver, H: Host> Member<'_, D, H> {
    async fn obey(&mut self) -> Result<(), Over> {
        let mut report = Report::default();
        let outcome = match self.term.until(|state| state.run.orders.pop_front()).await? {
            Order::Inspect => self.inspect(&mut report).await,
            Order::Salvage => self.salvage().await,
            Order::Rewind(start) => Ok(self.term.change(|state| state.rewind(*start))?),
            Order::Verify(unmade) => self.verify(&unmade).await,
            Order::Recover => self.recover().await,
            Order::Confirm => self.host.confirm(&self.heritage(Heritage::clone).await?),
            Order::Undo => self.host.undo(&self.heritage(Heritage::clone).await?, &mut report).await,
            Order::HandBack => self.host.hand_back(&self.heritage(Heritage::clone).await?),
            Order::Excuse(small) => {
                let (me, has_head) = (self.term.me(), self.term.rules().has_head);
                Ok(self.term.change(|state| {
                    state.run.is_undersized =
                        small.contains(&me) && state.objection_to_leaving(me, has_head).is_none()
                })?)
            }
            Order::Launch => self.launch(&mut report).await,
            Order::Revive => self.host.revive().await,
            Order::Go => {
                self.restrain(None, false);
                Ok(self.host.go()?)
            }
            Order::Weigh => self.locate(&mut report).await,
            Order::Pace => Ok(self.term.change(|state| report.pace = state.run.pace)?),
            Order::Probe => self.host.check_childless(),
            Order::Flush => Ok(self.host.flush_output().await?),
            Order::Pause => self.pause(&mut report).await,
            Order::Halt => self.host.halt(&mut self.written).await,
            Order::Prepare(id) => self.prepare(id, &mut report).await,
            Order::HandOver(members, most) => {
                self.hand_over(&members, most, &mut report);
                Ok(())
            }
            Order::Draft(draft) => self.draft(&draft, &mut report).await,
            Order::Save(deals) => self.save(&deals).await,
            Order::Compose => self.compose(&mut report),
            Order::Abandon => Ok(self.free_attempt().and_then(|()| self.end_attempt())?),
            Order::Store(moves) => self.store(moves).await,
            Order::Finish => {
                self.host.await_end().await?;
                self.host.sync_files()
            }
            Order::Account => self.host.account(&mut report),
            Order::Review => self.host.review(&self.heritage(Heritage::clone).await?),
            Order::Hold(length, bytes) => Ok(self.hold_output(length, &bytes)?),
            Order::Propose(manifest) => Ok(self.take_proposal(*manifest)?),
            Order::Commit => self.commit(),
            Order::Tidy => Ok(self.host.remove_void_stashes()?),
            Order::Bar(interval, what) => Ok(self.term.change(|state| state.bar(interval, what))?),
            Order::DropShares => self.drop_shares(),
            Order::SpareLog => self.host.check_past(),
            Order::DropLog => Ok(self.drop_log()?),
            Order::Shed(members) => Ok(self.shed(&members, &mut report)?),
            Order::AllowSpills(is_so) => Ok(self.allow_spills(is_so)?),
            Order::Part => Ok(self.term.change(|state| state.has_parted = true)?),
        };
        match outcome {
            Err(Failure::Over) => return Err(Over),
            Err(Failure::Obstacle(what)) => {
                // The order to abandon the attempt may wait for seconds, behind the pieces that are on their way.
                if self.term.change(|state| state.run.interruptions.is_doomed())? {
                    self.free_attempt()?;
                }
                report.obstacle = Some(what)
            }
            Ok(()) => {}
        }
        self.term.send(self.term.me(), Note::Report(vec![(self.term.place(), report)]))
    }

    async fn heritage<T>(&self, look: impl Fn(&Heritage) -> T) -> Result<T, Over> {
        self.term.until(|state| state.heritage.as_ref().map(&look)).await
    }

    async fn learn_heritage(&self) -> Result<Heritage, Over> {
        let (incarnation, heritage) = (self.term.incarnation(), self.heritage(Heritage::clone).await?);
        if incarnation.heirs[0] == self.term.me() && incarnation.number > 0 {
            self.term.broadcast(Note::Heritage(Box::new(heritage.clone())))?;
        }
        Ok(heritage)
    }

    async fn salvage(&mut self) -> Result<(), Failure> {
        self.learn_heritage().await?;
        let (term, incarnation) = (self.term, self.term.incarnation());
        for &index in incarnation.missing.iter().skip(term.place()).step_by(incarnation.members.len()) {
            let (id, mut found) = ((incarnation.checkpoint, index), super::Shares::default());
            self.host.salvage(id, &mut found);
            let share = found.get(id).ok_or_else(|| Failure::Obstacle("no folder has it".into()))?;
            term.change(|state| state.shares.insert(id, share))?;
        }
        Ok(())
    }

    async fn inspect(&mut self, report: &mut Report) -> Result<(), Failure> {
        let heritage = self.learn_heritage().await?;
        self.host.inspect(&heritage)?;
        report.unmade = self.term.change(|state| state.unmade.iter().copied().collect())?;
        report.has_begun = self.term.change(|state| state.outlet.has_begun)?;
        report.has_parted = self.term.change(|state| state.has_parted)?;
        report.size = self.host.size();
        if self.term.incarnation().is_afresh() && !report.has_begun {
            report.listing = self.host.list_data();
        }
        (report.builds, report.kernel) = (self.term.rules().builds, self.term.rules().kernel);
        Ok(())
    }

    async fn verify(&mut self, unmade: &[Attempt]) -> Result<(), Failure> {
        self.term.change(|state| {
            let undo = &mut state.heritage.as_mut().expect("it has been inspected").undo;
            unmade.iter().for_each(|&attempt| undo.withdraw(attempt));
        })?;
        self.host.verify(&self.heritage(Heritage::clone).await?)
    }

    async fn recover(&mut self) -> Result<(), Failure> {
        let (term, me) = (self.term, self.term.me());
        let (incarnation, heritage) = (term.incarnation(), self.heritage(Heritage::clone).await?);
        let shares = || (0..).map(|index| (incarnation.checkpoint, index)).zip(&incarnation.shares);
        let lacking = || shares().filter(|(_, keeping)| keeping.lacking.contains(&me));
        // They are on their way already, so this cannot wait for the other members' reports.
        self.host
            .afford(lacking().map(|(_, keeping)| keeping.bytes).sum())
            .map_err(|what| term.refuse(what, |what| what))?;
        let mut sources = Vec::new();
        for (id, keeping) in shares().filter(|(_, keeping)| keeping.source == me) {
            let share = term.until(|state| state.shares.get(id)).await?;
            sources.extend(keeping.lacking.iter().map(|&holder| (holder, id, share.clone())));
        }
        self.send(sources.iter().map(|(to, id, share)| (*to, share.pieces(*id, None).0)).collect()).await?;
        for (id, keeping) in shares() {
            // One that came during an incarnation which then failed may not have reached the disk.
            let is_unkept =
                keeping.holders.contains(&me) && !term.change(|state| state.kept.contains(&id))?;
            if keeping.lacking.contains(&me) || is_unkept {
                self.await_share(id).await?;
            }
        }
        term.keep(Entry::Heritage(&heritage)).map_err(Failure::Obstacle)?;
        term.change(|state| state.outlet.has_begun = true)?;
        term.change(|state| {
            state.run.may_lack_records = !term.rules().has_data && !state.run.tree.holds_log()
        })?;
        if heritage.manifest.ending.is_some() {
            return Ok(());
        }
        let own = self.layout.iter().enumerate().filter(|(_, holders)| holders[0] == me);
        let own = term.change(|state| {
            Vec::from_iter(own.filter_map(|(index, _)| state.shares.get((incarnation.checkpoint, index))))
        })?;
        self.host.check_workers(&heritage, &own)
    }

    async fn launch(&mut self, report: &mut Report) -> Result<(), Failure> {
        self.term.change(|state| (state.unmade, state.has_parted) = Default::default())?;
        let passing = self.take_own_shares()?;
        let (roster, input_read) =
            self.heritage(|it| (self.relocate(&it.manifest), it.manifest.input_read)).await?;
        let lasting = Vec::from_iter(self.last.shares().iter().map(|(_, share)| share.clone()));
        let processes = Vec::from_iter(passing.iter().chain(&lasting).map(|it| it.private_part()));
        let private_bytes = processes.iter().map(Share::bytes).sum();
        self.host.start(processes, input_read).await?;
        let Some(roster) = roster else { return Ok(()) };
        self.host.do_chore(Which::All, Chore::Reinstate(roster)).await?;
        // Each of these makes room for the next. No copy of its pages stays here, so the next checkpoint must read them all.
        for share in passing {
            let pages = self.load(&share, report).await?;
            drop(share);
            self.host.return_memory();
            planted::bug!(GivenUpPagesForgotten => continue);
            self.written.add(pages.blocks());
        }
        for share in &lasting {
            self.load(share, report).await?;
        }
        self.make_room_for(private_bytes, report)
    }

    /// Gives up the copies that it is not to hold, and gives those among them that it runs. The rest of what it runs
    /// becomes its last local checkpoint.
    fn take_own_shares(&mut self) -> Result<Vec<Arc<Share>>, Over> {
        let (incarnation, me) = (self.term.incarnation(), self.term.me());
        let (mut passing, mut lasting) = (Vec::new(), Vec::new());
        self.term.change(|state| {
            for (index, holders) in self.layout.iter().enumerate() {
                let id = (incarnation.checkpoint, index);
                let mut share = state.shares.get(id);
                if !incarnation.shares.get(index).is_some_and(|it| it.holders.contains(&me)) {
                    state.shares.remove(id);
                    passing.extend(share.take_if(|_| holders[0] == me));
                }
                if holders[0] == me {
                    lasting.push((index, share.unwrap_or_default()));
                }
            }
        })?;
        self.last = LocalCheckpoint::new(incarnation.checkpoint, lasting);
        Ok(passing)
    }

    /// A worker goes to the machine that runs its share, and keeps its node's position on the machine.
    fn relocate(&self, manifest: &Manifest) -> Option<Roster> {
        let (mut roster, per_host) =
            (manifest.roster.clone()?, u32::from(self.term.rules().job.nodes_per_host));
        for (worker, NodeId(slot)) in Vec::from_iter(roster.living()) {
            let runner = self.layout[manifest.workers[&worker]][0];
            let place = self.term.incarnation().place_of(runner).expect("it is a member") as u32;
            roster.relocate(worker, NodeId(place * per_host + slot % per_host));
        }
        Some(roster)
    }

    /// Writes a share's shared pages, as a worker would, and says which they are.
    async fn load(&mut self, share: &Share, report: &mut Report) -> Result<PageMap, Failure> {
        let pages: PageMap = share.of(None).map(|(page, _)| page).collect();
        self.make_room_for((pages.pages().count() * PAGE_SIZE) as u64, report)?;
        self.host.do_chore(Which::First, Chore::Hold(pages.clone(), Access::Write)).await?;
        self.host.write_pages(share)?;
        self.publish(Which::First).await?;
        Ok(pages)
    }

    async fn locate(&mut self, report: &mut Report) -> Result<(), Failure> {
        let findings = self.host.do_chore(Which::All, Chore::Locate).await?;
        self.leaving = PageMap::default();
        for found in findings {
            self.leaving.add(found.leaving.blocks());
            report.open.add(found.open.blocks());
            self.spilled.add(found.spilled.blocks());
            for (machine, pages) in found.masters {
                report.masters.entry(machine).or_default().add(pages.blocks());
            }
            planted::bug!(CheckpointKeepsDeadBytes => continue);
            self.written.add(found.discarded.blocks());
        }
        (report.size, report.room) = (self.host.size(), self.host.room());
        self.window = (report.room / ROOM_PER_PIECE).clamp(LEAST_PIECES, WINDOW_PIECES) as usize;
        Ok(())
    }

    async fn publish(&mut self, nodes: Which) -> Result<(), Failure> {
        self.host.do_chore(nodes, Chore::Publish).await?;
        self.host.do_chore(nodes, Chore::LetGo).await.map(drop)
    }

    async fn pause(&mut self, report: &mut Report) -> Result<(), Failure> {
        self.restrain(None, true);
        report.census = self.host.pause().await?;
        let findings = self.host.do_chore(Which::All, Chore::ReadRoster).await?;
        report.census.roster = findings.into_iter().find_map(|it| it.roster);
        Ok(())
    }

    async fn prepare(&mut self, id: CheckpointId, report: &mut Report) -> Result<(), Failure> {
        let draft = if self.dealt.is_empty() { Ok(()) } else { self.collect_parcels() };
        self.attempt = id;
        self.term.change(|state| state.run.interruptions.attempt = Some(id))?;
        self.renew_claim()?;
        planted::bug!(PutOffForgetsWrites => self.written = PageMap::default());
        self.host.prepare(id, &mut self.written, report).await?;
        self.host.flush_output().await?;
        self.publish(Which::All).await?;
        self.locate(report).await?;
        self.spilled = PageMap::default();
        report.written = self.written.clone();
        draft
    }

    /// Takes what the others have read for this member. All of them have reported since.
    fn collect_parcels(&mut self) -> Result<(), Failure> {
        self.read.extend(self.term.change(|state| state.shares.take_parcels(self.attempt))?);
        planted::bug!(CancelledParcelsUnmissed => return Ok(()));
        self.term.change(|state| state.run.interruptions.check(self.attempt))?
    }

    fn compose(&mut self, report: &mut Report) -> Result<(), Failure> {
        self.collect_parcels()?;
        let changed = std::mem::take(&mut self.dealt);
        self.next = self.last.successor(self.attempt, &changed, std::mem::take(&mut self.read));
        report.bytes_kept = self.next.shares().iter().map(|(_, share)| share.bytes()).sum();
        self.moves.clear();
        let shipment = |(share, holder, whole, (_, bytes)): (_, _, &Share, _)| Shipment {
            share,
            holder,
            bytes,
            whole: whole.bytes(),
        };
        report.shipments = self.deliveries().map(shipment).collect();
        (report.workers, report.size, report.room) =
            (self.next.workers().collect(), self.host.size(), self.host.room());
        Ok(())
    }

    /// Those of one of the next shares.
    fn holders_of(&self, index: usize) -> &[Peer] {
        self.moves.get(&index).unwrap_or(&self.layout[index])
    }

    /// Each of the next shares with its number, for each of its other holders, with the pieces for that one and their bytes. A holder
    /// that has the last is sent only what has changed.
    fn deliveries(&self) -> impl Iterator<Item = (usize, Peer, &Share, (impl Iterator<Item = Piece>, u64))> {
        let (incarnation, base) = (self.term.incarnation(), self.last.checkpoint());
        self.next.shares().iter().zip(self.last.shares()).flat_map(move |((index, next), (_, last))| {
            self.holders_of(*index)[1..].iter().map(move |holder| {
                let has_kept = self.has_kept(*holder, *index);
                planted::bug!(ShedCopyTakenForBase => let has_kept = true);
                let is_old = self.layout[*index].contains(holder);
                planted::bug!(NewHolderSentDifference => let is_old = true);
                let is_based = !last.pages.is_empty()
                    && is_old
                    && has_kept
                    && (base != incarnation.checkpoint
                        || incarnation.shares[*index].holders.contains(holder));
                (
                    *index,
                    *holder,
                    &**next,
                    next.pieces((self.attempt, *index), is_based.then_some((base, last))),
                )
            })
        })
    }

    /// Sends pieces to each of these members in turn, so that all their connections are busy.
    async fn send(&self, mut turns: VecDeque<(Peer, impl Iterator<Item = Piece>)>) -> Result<(), Failure> {
        let (all, start) = (turns.iter().map(|it| it.1.size_hint().0).sum::<usize>(), self.term.now());
        let (mut sent, mut deadline) = (0_usize, None);
        while let Some((to, mut pieces)) = turns.pop_front() {
            let Some(piece) = pieces.next() else { continue };
            self.unless_ended(|state| (state.run.pieces_on_their_way < self.window).then_some(())).await?;
            let now = self.term.now();
            self.term.change(|state| {
                let haste = state.run.interruptions.haste(self.attempt).flatten();
                deadline = deadline.or(haste.map(|left| now + left));
                let taken = sent.saturating_sub(state.run.pieces_on_their_way);
                if deadline
                    .is_some_and(|it| would_be_late(taken, now - start, all - taken, it.saturating_sub(now)))
                {
                    return state.cancel(self.attempt, Cancellation::Time);
                }
                sent += 1;
                state.run.pieces_on_their_way += 1;
                state.post(to, Note::Piece(piece));
            })?;
            turns.push_back((to, pieces));
        }
        Ok(())
    }

    /// Fails if the attempt has been cancelled. A program that has ended has no use for a checkpoint either.
    fn check_use(&self, state: &State) -> Result<(), Failure> {
        match state.run.ending {
            Some(_) => Err(Failure::Obstacle(HAS_ENDED.into())),
            None => state.run.interruptions.check(self.attempt),
        }
    }

    /// Waits until `look` finds something, or the attempt is of no more use.
    async fn unless_ended<T>(&self, look: impl Fn(&State) -> Option<T>) -> Result<T, Failure> {
        self.term.until(|state| self.check_use(state).map(|()| look(state)).transpose()).await?
    }

    async fn store(&mut self, moves: BTreeMap<usize, Vec<Peer>>) -> Result<(), Failure> {
        self.moves = moves;
        self.send(self.deliveries().map(|(_, holder, _, (pieces, _))| (holder, pieces)).collect()).await?;
        for (index, share) in self.next.shares() {
            self.term.change(|state| state.shares.insert((self.attempt, *index), share.clone()))?;
        }
        planted::bug!(CountedBeforeWhole => return Ok(()));
        for index in (0..self.layout.len()).filter(|&it| self.holders_of(it).contains(&self.term.me())) {
            self.await_share((self.attempt, index)).await?;
        }
        self.term.outwait_sigterm()
    }

    /// Returns when this machine has all of a share, on its disk too.
    async fn await_share(&self, id: ShareId) -> Result<(), Failure> {
        let share = self.unless_ended(|state| state.shares.get(id)).await?;
        self.term.keep(Entry::Share(id, &share)).map_err(Failure::Obstacle)?;
        Ok(self.term.change(|state| _ = state.kept.insert(id))?)
    }

    /// Frees all of the attempt, and whatever is still to come of it.
    fn free_attempt(&mut self) -> Result<(), Over> {
        (self.read, self.next, self.dealt, self.moves) = Default::default();
        let drafted = std::mem::take(&mut self.drafted);
        planted::bug!(AbandonedDraftForgetsWrites => let drafted = PageMap::default());
        self.written.add(drafted.blocks());
        let last = self.last.checkpoint();
        self.term.change(|state| {
            if let Some(id) = state.run.interruptions.attempt {
                state.run.interruptions.cancel(id, Cancellation::Memory);
            }
            state.kept.retain(|id| id.0 == last);
            state.shares.keep_only(last);
        })?;
        self.host.return_memory();
        Ok(())
    }

    fn end_attempt(&mut self) -> Result<(), Over> {
        self.restrain(None, false);
        self.term.change(|state| state.run.interruptions.attempt = None)?;
        self.renew_claim()
    }

    fn commit(&mut self) -> Result<(), Failure> {
        let kept = self.term.commit()?;
        self.last = std::mem::take(&mut self.next);
        (self.written, self.drafted) = Default::default();
        planted::bug!(MovedHolderForgotten => self.moves.clear());
        std::mem::take(&mut self.moves).into_iter().for_each(|(index, holders)| self.layout[index] = holders);
        self.concessions.note_commit();
        self.end_attempt()?;
        kept.map_err(Failure::Obstacle)
    }
}
