//! Reading a file into its window, and turning a view into a copy.
//!
//! Why it is safe. The window is followed before its file is read, so each write that the reading may have missed is noted in it, and
//! those offsets are read again under its lock. Other threads go on with their views until the copy has been published.

use super::access::File;
use super::addresses::{self, Area};
use super::contents::Writer;
use super::runs::total;
use super::windows::{Claim, Window, may_fill};
use super::{
    PIECE_BYTES, bytes, copy_changed, copy_to_zeroes, pieces, pristine, publish_contents, views, writers,
};
use crate::base::stop;
use crate::heap;
use lockclock::runtime;
use rustix::io::Errno;
use std::ops::Range;

pub fn refuse_section() {
    if !may_fill() {
        stop(format_args!(
            "mapped a file with MAP_SHARED, or made a file's mapping writable, while it held a lock. With --on-failure continue, \
             other threads could not be told of that in time; do it outside the critical section"
        ));
    }
}

impl Window {
    /// How many bytes of shared memory each mapped one takes.
    pub fn copies(&self) -> usize {
        usize::from(!self.state.is_view) + usize::from(self.state.twin.is_some())
    }
}

impl Claim {
    /// From now on every write to the file is passed on to the window.
    pub fn follow(&mut self) {
        if !self.listed.is_followed {
            self.relist(|listed| listed.is_followed = true);
            writers::strike_off_all();
        }
    }

    /// Maps a part once more.
    pub fn add(&mut self, part: &Range<usize>, file: Option<File>) -> Result<(), Errno> {
        let (gaps, shown, copies) = self.locked(|it| (it.runs.gaps(part), it.runs.shown(part), it.copies()));
        if copies == 0 {
            self.locked(|window| window.runs.map(part));
            return Ok(());
        }
        if !self.listed.is_private {
            refuse_section();
        }
        self.make_sums()?;
        heap::charge(if self.listed.is_placed { 0 } else { copies * total(&gaps) }).ok_or(Errno::NOMEM)?;
        self.fill(&gaps, file, |window| {
            window.runs.map(part);
            // Another program may have written there since it was first mapped.
            for run in shown {
                window.catch_up(
                    &(window.offset_of(run.start)..window.offset_of(run.end)),
                    Writer::Program(file),
                );
            }
        });
        Ok(())
    }

    /// Makes it a copy, if it is a view.
    pub fn take_over(&mut self, file: Option<File>) -> Result<(), Errno> {
        let (is_view, runs) = self.locked(|it| (it.state.is_view, it.runs.shown(&it.range)));
        if !is_view {
            return Ok(());
        }
        refuse_section();
        self.make_sums()?;
        heap::charge(total(&runs)).ok_or(Errno::NOMEM)?;
        addresses::retire().inspect_err(|_| heap::refund(total(&runs)))?;
        self.follow();
        self.locked(|window| window.state.is_retired = true);
        views::give_way(self.range.clone());
        self.fill(&runs, file, |window| {
            window.state.is_view = false;
            window.ask_users(views::withdraw, window.range.clone());
        });
        Ok(())
    }

    fn make_sums(&mut self) -> Result<(), Errno> {
        if self.listed.is_private && self.locked(|window| window.state.sums.is_none()) {
            let sums = addresses::take(Area::Shared, pristine::sums_bytes(self.range.len()))?.start;
            self.locked(|window| window.state.sums = Some(sums));
        }
        Ok(())
    }

    /// Has stores reach the file from now on.
    pub fn make_writable(&mut self, file: Option<File>) -> Result<(), Errno> {
        if self.locked(|window| window.state.twin.is_none()) {
            refuse_section();
            self.take_over(file)?;
            self.make_twin(file)?;
        }
        self.relist(|listed| listed.is_writable = true);
        writers::have_stores_noted(self.range.clone());
        super::routine::note_copy();
        Ok(())
    }

    fn make_twin(&mut self, file: Option<File>) -> Result<(), Errno> {
        let (runs, mapped_bytes) = self.locked(|window| {
            window.state.changed = None;
            (window.runs.shown(&window.range), window.runs.bytes())
        });
        heap::charge(mapped_bytes).ok_or(Errno::NOMEM)?;
        let twin = addresses::take(Area::Shared, self.range.len())
            .inspect_err(|_| heap::refund(mapped_bytes))?
            .start;
        for run in runs {
            // SAFETY: the run is mapped, and the twin is new.
            unsafe { copy_to_zeroes(bytes(run.clone()), bytes(self.in_twin(twin, &run))) };
        }
        self.conclude(file, |window| window.state.twin = Some(twin));
        Ok(())
    }

    /// Reads the file into ranges that no other thread uses yet. Then `open` lets them, under the window's lock.
    fn fill(&mut self, ranges: &[Range<usize>], file: Option<File>, open: impl FnOnce(&mut Window)) {
        let (reach, twin, is_soiled) = self.locked(|window| {
            window.state.changed = None;
            if window.runs.is_empty() || window.state.is_view {
                window.prove_in_advance(total(ranges));
            }
            (window.reach(), window.state.twin, window.state.is_soiled)
        });
        let copy = if is_soiled { copy_changed } else { copy_to_zeroes };
        let read_in = |window: &mut Window| {
            let mut extent = 0;
            ranges.iter().for_each(|range| window.forget_stores(range));
            for piece in ranges.iter().flat_map(|range| pieces(range.clone(), PIECE_BYTES)) {
                let (offset, mut read) = (window.offset_of(piece.start), vec![0; piece.len()]);
                match reach.read(file, offset, &mut read) {
                    Ok(0) if !is_soiled => break,
                    Ok(count) => extent = offset + count as u64,
                    Err(error) => {
                        stop(format_args!("cannot read the mapped file {:?} ({error})", reach.trail.path))
                    }
                }
                window.note_pristine(&piece, &read);
                for place in twin.map(|twin| window.in_twin(twin, &piece)).into_iter().chain([piece]) {
                    // SAFETY: it is the window's.
                    copy(&read, unsafe { bytes(place) });
                }
            }
            extent
        };
        let extent = match (self.listed.is_private, may_fill()) {
            (false, _) => read_in(self),
            (true, true) => runtime::filling(|| read_in(self)),
            // Nothing can be published, so the window's lock must carry the bytes.
            (true, false) => self.locked(|window| runtime::filling(|| read_in(window))),
        };
        self.conclude(file, |window| {
            window.state.extent = window.state.extent.max(extent);
            open(window);
        });
    }

    fn conclude(&mut self, file: Option<File>, open: impl FnOnce(&mut Window)) {
        publish_contents();
        self.locked(|window| {
            let changed = window.state.changed.take();
            open(window);
            changed.inspect(|offsets| window.catch_up(offsets, Writer::Program(file)));
        });
        publish_contents();
    }
}
