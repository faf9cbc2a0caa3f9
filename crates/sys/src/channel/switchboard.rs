//! The node's end of all its workers' lines.

use super::frames::{Inbox, Outbox};
use super::layout::{Board, MAX_LINES, Mapped, Wires};
use super::wake_thread::WakeThread;
use super::{Flow, Garbled, Hints, LINE_VARIABLE, Mark, Taker, Wanted};
use crate::corner::Corner;
use crate::image::ImageFile;
use crate::spin::Manner;
use rustix::event::{EventfdFlags, eventfd};
use rustix::process::Pid;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

/// One worker's line. The number is used again after [`Switchboard::disconnect`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LineId(pub usize);

/// The node's end of all its workers' lines. None of its methods ever blocks.
///
/// An event loop registers [`AsFd::as_fd`] for reading, edge-triggered (it need never be read), and then
/// repeats: [`receive`](Self::receive) until `None`, [`send`](Self::send), [`flush`](Self::flush),
/// and a poll that sleeps only if [`may_sleep`](Self::may_sleep).
pub struct Switchboard {
    board: Mapped<Board>,
    inherited: Arc<Inherited>,
    lines: Vec<Option<End>>,
    /// Lines that may have messages to receive.
    calling: VecDeque<LineId>,
    /// Whether the board has been read since `receive` last gave `None`.
    scanned: bool,
    /// Lines that may have bytes to flush.
    unflushed: Vec<LineId>,
    /// Lines whose receivers have yet to be woken.
    posted: Vec<LineId>,
    wake_thread: Option<WakeThread>,
    manner: Manner,
}

/// The descriptors that every worker gets.
struct Inherited {
    board: OwnedFd,
    bell: OwnedFd,
    image: OwnedFd,
}

/// What a process must inherit to find its line.
pub struct Plug {
    index: usize,
    wires: OwnedFd,
    inherited: Arc<Inherited>,
}

impl Plug {
    /// The descriptors, which it must get under the same numbers.
    pub fn descriptors(&self) -> [BorrowedFd<'_>; 4] {
        [&self.wires, &self.inherited.board, &self.inherited.bell, &self.inherited.image].map(AsFd::as_fd)
    }

    /// The entry for its environment. It has one length in every worker, so their stacks are laid out alike.
    pub fn variable(&self) -> String {
        let [a, b, c, d] = self.descriptors().map(|file| file.as_raw_fd());
        format!("{LINE_VARIABLE}={:07},{a:07},{b:07},{c:07},{d:07}", self.index)
    }
}

struct End {
    wires: Arc<Mapped<Wires>>,
    inbox: Inbox,
    outbox: Outbox,
    marks: Inbox,
    /// Whether the outbox holds something urgent.
    urgent: bool,
    garbled: bool,
}

impl Switchboard {
    /// A switchboard with no lines, whose workers will all have this image.
    pub fn new(image: &ImageFile) -> io::Result<Self> {
        let (board, file) = Mapped::create()?;
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self {
            board,
            inherited: Arc::new(Inherited { board: file, bell, image: image.as_fd().try_clone_to_owned()? }),
            lines: Vec::new(),
            calling: VecDeque::new(),
            scanned: false,
            unflushed: Vec::new(),
            posted: Vec::new(),
            wake_thread: None,
            manner: Manner::Sleep,
        })
    }

    /// Leaves the waking of workers to another thread whenever there is much of it. That takes a core,
    /// so it is not done while they take turns on the spare ones.
    pub fn start_wake_thread(&mut self) -> io::Result<()> {
        self.wake_thread = Some(WakeThread::hire()?);
        Ok(())
    }

    /// Makes a line for a process that is about to be started, with `welcome` as its first message.
    pub fn connect(&mut self, welcome: &impl Serialize) -> io::Result<(LineId, Plug)> {
        let index = self.lines.iter().position(Option::is_none).unwrap_or(self.lines.len());
        if index == MAX_LINES {
            return Err(io::Error::other(format!("a node runs at most {MAX_LINES} workers; add nodes")));
        }
        let (wires, file) = Mapped::create()?;
        self.lines.resize_with(self.lines.len().max(index + 1), || None);
        let (inbox, outbox, marks) = Default::default();
        self.lines[index] =
            Some(End { wires: Arc::new(wires), inbox, outbox, marks, urgent: false, garbled: false });
        self.send(LineId(index), welcome);
        self.flush(false);
        Ok((LineId(index), Plug { index, wires: file, inherited: Arc::clone(&self.inherited) }))
    }

    /// Closes the line of a process that has ended, and gives the whole messages that it left there.
    pub fn disconnect<M: DeserializeOwned>(&mut self, line: LineId) -> Vec<M> {
        let Some(mut end) = self.lines[line.0].take() else { return Vec::new() };
        if end.garbled || end.inbox.drain(&end.wires.to_node).is_err() {
            return Vec::new();
        }
        std::iter::from_fn(|| end.inbox.pop().ok()?).collect()
    }

    /// The next message from any worker. [`Garbled`] comes once, and that worker should then be killed.
    ///
    /// Between two `None`s each line gives at most one ring's worth, so no worker can hold up the node.
    pub fn receive<M: DeserializeOwned>(&mut self) -> Option<(LineId, Result<M, Garbled>)> {
        if !std::mem::replace(&mut self.scanned, true) {
            self.scan();
        }
        while let Some(&line) = self.calling.front() {
            if let Some(end) = &mut self.lines[line.0] {
                let message = if end.garbled { Some(Err(Garbled)) } else { end.inbox.pop().transpose() };
                if let Some(Err(Garbled)) = message {
                    end.garbled = true;
                    self.calling.pop_front();
                }
                if let Some(message) = message {
                    return Some((line, message));
                }
            }
            self.calling.pop_front();
        }
        self.scanned = false;
        None
    }

    /// Has a line looked at as if its worker had called.
    pub fn look_at(&self, line: LineId) {
        self.board.call(line.0);
    }

    /// Looks at every line. Call it now and then: one worker can wipe the others' calls off the board.
    pub fn sweep(&mut self) {
        (0..self.lines.len()).for_each(|line| self.attend(LineId(line)));
    }

    fn scan(&mut self) {
        self.woke();
        for word in 0..self.lines.len().div_ceil(64) {
            let calling = &self.board.calling.0[word];
            let mut bits = if calling.load(SeqCst) == 0 { 0 } else { calling.swap(0, SeqCst) };
            while bits != 0 {
                self.attend(LineId(word * 64 + bits.trailing_zeros() as usize));
                bits &= bits - 1;
            }
        }
    }

    fn attend(&mut self, line: LineId) {
        let Some(Some(end @ End { garbled: false, .. })) = self.lines.get_mut(line.0) else { return };
        match end.inbox.fill(&end.wires.to_node) {
            Ok(true) => end.wires.news.wake(),
            Ok(false) => {}
            Err(Garbled) => end.garbled = true,
        }
        if end.inbox.can_fill(&end.wires.to_node) {
            self.board.call(line.0);
        }
        self.calling.push_back(line);
        if !end.outbox.is_empty() {
            self.unflushed.push(line);
        }
    }

    /// Queues a message until the next [`flush`](Self::flush).
    pub fn send(&mut self, line: LineId, message: &impl Serialize) {
        let Some(end) = &mut self.lines[line.0] else { return };
        if end.outbox.is_empty() {
            self.unflushed.push(line);
        }
        end.outbox.push(message);
    }

    /// Has what was sent so far reach the worker even if it is not in a call.
    pub fn make_urgent(&mut self, line: LineId) {
        let Some(end) = &mut self.lines[line.0] else { return };
        end.urgent = true;
        self.unflushed.push(line);
    }

    /// Interrupts a worker's program, at once. If it `is_held`, it stands still until an interrupt that is not.
    pub fn interrupt(&self, line: LineId, is_held: bool) {
        self.lines[line.0].iter().for_each(|end| end.wires.interrupt.send(is_held));
    }

    /// The number of a worker's latest interrupt.
    pub fn latest_interrupt(&self, line: LineId) -> u32 {
        self.lines[line.0].as_ref().map_or(0, |end| end.wires.interrupt.latest())
    }

    /// Whether its stand-in has yet to serve that. One whose process is being replaced never will.
    pub fn owes_interrupt(&self, line: LineId, number: u32) -> bool {
        self.lines[line.0]
            .iter()
            .any(|end| end.wires.interrupt.is_owed(number) && end.wires.is_parting.load(SeqCst) == 0)
    }

    /// Interrupts it to say that another worker waits for one of its pages.
    pub fn remind(&self, line: LineId, is_urgent: bool) {
        self.lines[line.0].iter().for_each(|end| end.wires.interrupt.remind(is_urgent));
    }

    /// Hands over what was sent, and wakes each receiver once. What does not fit follows in later flushes.
    /// The wake thread does the waking if there is a `spare_core` for it.
    pub fn flush(&mut self, spare_core: bool) {
        self.post();
        for line in self.posted.drain(..) {
            match (&self.lines[line.0], &mut self.wake_thread) {
                (Some(end), Some(wake_thread)) if spare_core && self.manner != Manner::Yield => {
                    wake_thread.wake(&end.wires)
                }
                (Some(end), _) => end.wires.news.wake(),
                (None, _) => {}
            }
        }
    }

    /// Wakes one receiver of what has been posted, ahead of the others.
    pub fn wake(&mut self, line: LineId) {
        self.lines[line.0].iter().for_each(|end| end.wires.news.wake());
        self.posted.retain(|&other| other != line);
    }

    /// The first half of a flush, which is all that a receiver that is awake needs.
    pub fn post(&mut self) {
        for line in self.unflushed.drain(..) {
            let Some(end @ End { garbled: false, .. }) = &mut self.lines[line.0] else { continue };
            match end.outbox.flush(&end.wires.to_worker) {
                Ok(true) => self.posted.push(line),
                Ok(false) => {}
                Err(Garbled) => {
                    end.garbled = true;
                    self.calling.push_back(line);
                }
            }
            if end.urgent {
                end.wires.alarm.wake();
                end.urgent = !end.outbox.is_empty();
            }
        }
    }

    /// What the worker shows of its latest call.
    pub fn hints(&self, line: LineId) -> Hints {
        let Some(End { wires, .. }) = &self.lines[line.0] else { return Hints::default() };
        Hints { has_deadline: wires.has_deadline.load(SeqCst) != 0, site: wires.site.load(SeqCst) as i32 }
    }

    /// The process that has taken up a line, if any has.
    pub fn taker(&self, line: LineId) -> Option<Taker> {
        let wires = &self.lines[line.0].as_ref()?.wires;
        let namespace = wires.namespace.load(SeqCst);
        let process = Pid::from_raw(i32::try_from(wires.process.load(SeqCst)).ok()?)?;
        let may_have_stores = wires.stores.load(SeqCst) == super::Stores::MayBePrivate as u32;
        Some(Taker { process, namespace, is_parting: wires.is_parting.load(SeqCst) != 0, may_have_stores })
    }

    /// Has the workers that start from now on leave marks.
    pub fn ask_for_marks(&mut self, wanted: Wanted) {
        self.board.wanted_marks.store(wanted as u32, SeqCst);
    }

    /// Says how many bytes the node has sent and received, for the marks that are made from now on.
    pub fn show_flow(&self, flow: Flow) {
        self.board.sent.store(flow.sent, Relaxed);
        self.board.received.store(flow.received, Relaxed);
    }

    /// The marks that a worker has left since this was last asked: at most one ring's worth.
    pub fn take_marks(&mut self, line: LineId) -> Vec<Mark> {
        let Some(end) = &mut self.lines[line.0] else { return Vec::new() };
        end.marks.take_all(&end.wires.marks)
    }

    /// Whether there is nothing to receive or flush. If so, the next message makes the descriptor readable.
    pub fn may_sleep(&mut self) -> bool {
        self.board.asleep.store(1, SeqCst);
        self.is_quiet()
    }

    /// Whether there is nothing to receive or flush.
    pub fn is_quiet(&self) -> bool {
        let words = &self.board.calling.0[..self.lines.len().div_ceil(64)];
        self.calling.is_empty() && self.unflushed.is_empty() && words.iter().all(|w| w.load(SeqCst) == 0)
    }

    /// Tells the workers how they may wait.
    pub fn set_manner(&mut self, manner: Manner) {
        self.manner = manner;
        self.board.manner.store(manner as u32, SeqCst);
    }

    /// Tells them where.
    pub fn set_corner(&self, corner: Corner) {
        self.board.corner.store(corner.to_word(), SeqCst);
    }

    /// Tells them where they may be pinned.
    pub fn set_turn_cores(&self, cores: Corner) {
        self.board.turn_cores.store(cores.to_word(), SeqCst);
    }

    /// Has a worker wake on this core, if it is on offer and its ids are of this `namespace`. Tells whether it will.
    pub fn pin(&self, line: LineId, core: usize, namespace: u64) -> bool {
        let is_known = |end: &&End| namespace != 0 && end.wires.namespace.load(SeqCst) == namespace;
        self.lines[line.0].iter().filter(is_known).any(|end| end.wires.offer.pin(core))
    }

    /// Says that the poll has returned, which spares workers a system call. Receiving says so too.
    pub fn woke(&mut self) {
        if self.board.asleep.load(SeqCst) != 0 {
            self.board.asleep.store(0, SeqCst);
        }
    }
}

impl AsFd for Switchboard {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.inherited.bell.as_fd()
    }
}
