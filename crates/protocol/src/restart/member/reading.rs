//! The reading of the pages that are dealt to a member: in a round of drafting, or while the workers stand at the last cut.
//!
//! Why it is safe. A draft's pages are read while the workers run, and may be torn. But every page that can have changed since the cut before
//! a round is reported as written at the cut after it, just as between two checkpoints. Whenever a page is dealt, every member drops
//! what it has of it, so only the last reading counts.

use super::Member;
use crate::call::Access;
use crate::restart::cut::pages_of;
use crate::restart::shares::FIRST_PARCEL;
use crate::restart::{Chore, Deal, Draft, Driver, Failure, Host, Report, Share, Which};
use lockclock_memory::{Block, PAGE_SIZE, PageMap, PageSet};

type Batch = Vec<(Block, PageSet)>;

fn pages_in(batch: &Batch) -> usize {
    batch.iter().map(|it| it.1.len()).sum()
}

impl<D: Driver, H: Host> Member<'_, D, H> {
    /// Reads pages that will probably stay as they are. It leaves unread those that its nodes spill, those that it has no room for
    /// after all, and all the rest once it is hastened.
    pub(super) async fn draft(&mut self, draft: &Draft, report: &mut Report) -> Result<(), Failure> {
        let (term, place, dealt) = (self.term, self.term.place(), pages_of(&draft.deals));
        self.restrain(draft.throttles[place], false);
        self.drafted.add(self.written.blocks().map(|(block, pages)| (block, pages & dealt.of(block))));
        self.written.remove(dealt.blocks());
        planted::bug!(EarlierRoundKept => let dealt = { self.dealt.add(dealt.blocks()); PageMap::default() });
        self.supersede(&dealt);
        let mut deal = draft.deals[place].clone();
        if draft.awaits_spills {
            self.leave_to_spills(&mut deal, report).await?;
        }
        let (start, mut has_room) = (term.now(), true);
        for (saver, mut batch) in self.batches(&deal) {
            let (is_hastened, is_kept) = (self.is_hastened()?, saver == place);
            if !is_hastened {
                has_room =
                    has_room && (!is_kept || self.host.afford((pages_in(&batch) * PAGE_SIZE) as u64).is_ok());
                self.note_spills().await?;
            }
            let is_left = is_hastened || is_kept && !has_room;
            report.unread.add(batch.extract_if(.., |it| is_left || !self.spilled.of(it.0).is_empty()));
            let (begun, timings) = (term.now(), &mut report.timings);
            (if is_kept { &mut timings.kept } else { &mut timings.passed }).pages += pages_in(&batch);
            self.read_batch(batch, saver, false).await?;
            timings.kept.time += if is_kept { term.now() - begun } else { Default::default() };
        }
        self.await_parcels_taken().await?;
        report.timings.passed.time = term.now() - start - report.timings.kept.time;
        planted::bug!(UnreadDraftForgotten => return Ok(()));
        self.written.add(report.unread.blocks());
        Ok(())
    }

    /// Takes the blocks out of a deal that its nodes are going to spill, and has those go first.
    async fn leave_to_spills(&mut self, deal: &mut Deal, report: &mut Report) -> Result<(), Failure> {
        for pages in deal.values_mut() {
            let leaving = Vec::from_iter(pages.blocks().filter(|it| !self.leaving.of(it.0).is_empty()));
            pages.remove(leaving.iter().copied());
            report.unread.add(leaving);
        }
        report.awaits_spills = !report.unread.is_empty();
        if report.awaits_spills {
            self.host.do_chore(Which::All, Chore::Expedite(report.unread.clone())).await?;
        }
        Ok(())
    }

    /// Reads what may have changed.
    pub(super) async fn save(&mut self, deals: &[Deal]) -> Result<(), Failure> {
        let (place, changed) = (self.term.place(), pages_of(deals));
        planted::bug!(OutdatedDraftKept => let changed = { self.dealt.add(changed.blocks()); PageMap::default() });
        self.supersede(&changed);
        self.read.extend(self.host.read_workers(&self.last)?);
        for (saver, batch) in self.batches(&deals[place]) {
            self.is_hastened()?;
            self.read_batch(batch, saver, saver == place).await?;
        }
        self.await_parcels_taken().await
    }

    /// These pages are about to be read, by any member.
    fn supersede(&mut self, pages: &PageMap) {
        self.read.iter_mut().for_each(|part| part.pages.retain(|&(_, page), _| !pages.contains(page)));
        self.dealt.add(pages.blocks());
    }

    /// Each with its saver. Those take turns, so that several connections are busy.
    fn batches(&self, deal: &Deal) -> impl Iterator<Item = (usize, Batch)> + use<D, H> {
        let (size, mut batches) = (self.term.rules().job.limits.checkpoint_blocks, Vec::new());
        for (&saver, pages) in deal {
            let blocks = Vec::from_iter(pages.blocks());
            batches.extend(blocks.chunks(size).enumerate().map(|(turn, it)| (turn, saver, it.to_vec())));
        }
        batches.sort_by_key(|&(turn, ..)| turn);
        batches.into_iter().map(|(_, saver, batch)| (saver, batch))
    }

    /// Fails if the attempt is of no more use.
    fn is_hastened(&self) -> Result<bool, Failure> {
        self.term.change(|state| {
            self.check_use(state).map(|()| state.run.interruptions.haste(self.attempt).is_some())
        })?
    }

    async fn note_spills(&mut self) -> Result<(), Failure> {
        let findings = self.host.do_chore(Which::All, Chore::TakeSpilled).await?;
        findings.iter().for_each(|found| self.spilled.add(found.spilled.blocks()));
        Ok(())
    }

    /// Reads some pages, and passes them on if another member is to save them.
    async fn read_batch(&mut self, batch: Batch, saver: usize, is_budgeted: bool) -> Result<(), Failure> {
        if batch.is_empty() {
            return Ok(());
        }
        let (place, mut pages) = (self.term.place(), PageMap::default());
        pages.add(batch);
        self.host.do_chore(Which::First, Chore::Hold(pages.clone(), Access::Read)).await?;
        let parts = self.host.read_pages(&pages, &self.last, is_budgeted);
        self.host.do_chore(Which::First, Chore::LetGo).await?;
        for part in parts? {
            if saver == place {
                self.read.push(part);
            } else {
                self.pass_on(&part, saver).await?;
            }
        }
        Ok(())
    }

    async fn pass_on(&mut self, part: &Share, saver: usize) -> Result<(), Failure> {
        self.parcels += 1;
        let parcel = (self.term.place() + 1) * FIRST_PARCEL + self.parcels % FIRST_PARCEL;
        let pieces = part.pieces((self.attempt, parcel), None).0;
        self.send([(self.term.incarnation().members[saver], pieces)].into()).await
    }

    async fn await_parcels_taken(&self) -> Result<(), Failure> {
        self.unless_ended(|state| (state.run.pieces_on_their_way == 0).then_some(())).await
    }
}
