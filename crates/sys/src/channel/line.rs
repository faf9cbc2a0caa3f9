//! The worker's end of its line.

use super::frames::{Inbox, Outbox};
use super::layout::{Board, MAX_LINES, Mapped, Wires};
use super::marks::Marker;
use super::{Change, Flow, Garbled, Hints, Interrupt, Wanted};
use crate::corner::Corner;
use crate::descriptor::out_of_the_way;
use crate::futex::Event;
use crate::image::ImageFile;
use crate::pinning::Offer;
use crate::spin::Manner;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io;
use std::os::fd::{FromRawFd, OwnedFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

/// The node is told of one in so many quiet flushes, so that it reads them while the worker goes on.
const QUIET_FLUSHES: u32 = 32;

/// The worker's end of its line. Its methods never block: sleep on [`Line::news`].
pub struct Line {
    index: usize,
    wires: &'static Wires,
    board: Mapped<Board>,
    bell: OwnedFd,
    inbox: Inbox,
    outbox: Outbox,
    quiet_flushes: u32,
    marker: Marker,
}

fn parse(description: &str) -> io::Result<[u32; 5]> {
    let numbers: Option<Vec<u32>> = description.split(',').map(|number| number.parse().ok()).collect();
    numbers.and_then(|it| it.try_into().ok()).ok_or(io::ErrorKind::InvalidInput.into())
}

impl Line {
    /// Fails if the node of the line that `description` names is of another release, as [`Self::inherit`] would.
    pub fn check(description: &str) -> io::Result<()> {
        let [_, wires, ..] = parse(description)?;
        // SAFETY: it is only asked for its length.
        Mapped::<Wires>::check(unsafe { std::os::fd::BorrowedFd::borrow_raw(wires as i32) })
    }

    /// Takes up the line that `description`, the value of [`super::LINE_VARIABLE`], names, and gives the node's image too.
    ///
    /// # Safety
    /// The descriptors that it names become the line's own, so nothing else may own them.
    pub unsafe fn inherit(description: &str) -> io::Result<(Self, ImageFile)> {
        let [index, wires, board, bell, image] = parse(description)?;
        // SAFETY: the caller's promise. They are closed only once they have proved to be ours.
        let [wires, board, bell, image] = [wires, board, bell, image]
            .map(|number| std::mem::ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(number as i32) }));
        let mapped = (Mapped::<Wires>::open(&*wires)?, Mapped::open(&*board)?);
        let [_, _, bell, image] = [wires, board, bell, image].map(std::mem::ManuallyDrop::into_inner);
        let line = Self {
            index: index as usize % MAX_LINES,
            wires: Box::leak(Box::new(mapped.0)),
            board: mapped.1,
            bell: out_of_the_way(bell),
            inbox: Inbox::default(),
            outbox: Outbox::default(),
            quiet_flushes: 0,
            marker: Marker::default(),
        };
        line.wires.process.store(rustix::process::getpid().as_raw_pid() as u32, SeqCst);
        line.wires.namespace.store(crate::process::namespace_of_ids(), SeqCst);
        Ok((line, ImageFile::inherit(image)?))
    }

    /// Woken when a message comes, and when there is room for more of what was sent.
    pub fn news(&self) -> &'static Event {
        &self.wires.news
    }

    /// Woken when an urgent message comes.
    pub fn alarm(&self) -> &'static Event {
        &self.wires.alarm
    }

    /// By which the node stops the worker's program.
    pub fn interrupt(&self) -> &'static Interrupt {
        &self.wires.interrupt
    }

    /// Tells the node that a stand-in has served the interrupts up to this one.
    pub fn note_served(&self, number: u32) {
        self.wires.interrupt.note_served(number);
        self.call_node();
    }

    /// The descriptor by which the node is woken.
    pub fn bell(&self) -> std::os::fd::RawFd {
        std::os::fd::AsRawFd::as_raw_fd(&self.bell)
    }

    /// Whether there is something to receive.
    pub fn has_news(&self) -> bool {
        self.inbox.can_fill(&self.wires.to_worker)
    }

    /// The cores to which it should keep while it waits.
    pub fn corner(&self) -> Corner {
        Corner::from_word(self.board.corner.load(SeqCst))
    }

    /// Those to which the node may pin it, if it waits for a lock.
    pub fn turn_cores(&self) -> Corner {
        Corner::from_word(self.board.turn_cores.load(Relaxed))
    }

    /// By which it allows that.
    pub fn offer(&self) -> &'static Offer {
        &self.wires.offer
    }

    /// How the node says that its workers may wait.
    pub fn manner(&self) -> Manner {
        let number = self.board.manner.load(Relaxed);
        [Manner::Yield, Manner::Spin].into_iter().find(|&it| it as u32 == number).unwrap_or(Manner::Sleep)
    }

    /// Describes the call that is beginning.
    pub fn show(&self, hints: Hints) {
        self.wires.has_deadline.store(hints.has_deadline.into(), Relaxed);
        self.wires.site.store(hints.site as u32, Relaxed);
    }

    /// Says that the process goes on after all.
    pub fn forget_parting(&self) {
        self.wires.is_parting.store(0, Relaxed);
    }

    /// Says that the process is about to end well, or to be replaced, with all its writes handed in.
    pub fn show_parting(&self) {
        self.wires.is_parting.store(1, SeqCst);
    }

    /// Says what its end would do to its stores.
    pub fn show_stores(&self, stores: super::Stores) {
        if ![stores as u32, super::Stores::HandedIn as u32].contains(&self.wires.stores.load(Relaxed)) {
            self.wires.stores.store(stores as u32, Relaxed);
        }
    }

    /// Which marks the node wants.
    pub fn wanted_marks(&self) -> Wanted {
        let number = self.board.wanted_marks.load(Relaxed);
        [Wanted::States, Wanted::Sites].into_iter().find(|&it| it as u32 == number).unwrap_or(Wanted::Nothing)
    }

    /// Leaves a mark. If the ring of marks is full or overwritten, this is lost.
    pub fn mark(&mut self, change: Change) {
        let flow = Flow { sent: self.board.sent.load(Relaxed), received: self.board.received.load(Relaxed) };
        let _ = self.marker.mark(&self.wires.marks, change, flow);
    }

    /// Queues a message until the next [`Line::flush`].
    pub fn send(&mut self, message: &impl Serialize) {
        self.outbox.push(message);
    }

    /// Hands over as much as fits. True if nothing is left.
    pub fn flush(&mut self) -> Result<bool, Garbled> {
        if self.outbox.flush(&self.wires.to_node)? {
            self.call_node();
        }
        Ok(self.outbox.is_empty())
    }

    /// The same, but the node is told only now and then, or if it has to make room.
    pub fn flush_quietly(&mut self) -> Result<(), Garbled> {
        self.outbox.flush(&self.wires.to_node)?;
        self.quiet_flushes = (self.quiet_flushes + 1) % QUIET_FLUSHES;
        if self.quiet_flushes == 0 || !self.outbox.is_empty() {
            self.call_node();
        }
        Ok(())
    }

    /// The next message, if all of it has come.
    pub fn receive<M: DeserializeOwned>(&mut self) -> Result<Option<M>, Garbled> {
        loop {
            let message = self.inbox.pop()?;
            if message.is_some() || !self.inbox.can_fill(&self.wires.to_worker) {
                return Ok(message);
            }
            if self.inbox.fill(&self.wires.to_worker)? {
                self.call_node();
            }
        }
    }

    /// Runs the code that would send one message and receive another, and touches the ring. Nothing passes.
    pub fn rehearse<M: Serialize + DeserializeOwned>(&self, sent: &impl Serialize, received: &M) -> M {
        std::hint::black_box((Inbox::of(sent), self.wires.to_node.has_more(0)));
        Inbox::of(received).pop().ok().flatten().expect("it has just been encoded")
    }

    fn call_node(&self) {
        self.board.call(self.index);
        if self.board.asleep.load(SeqCst) != 0 && self.board.asleep.swap(0, SeqCst) != 0 {
            rustix::io::write(&self.bell, &1u64.to_ne_bytes())
                .expect("the program closed a descriptor that is not its own");
        }
    }
}
