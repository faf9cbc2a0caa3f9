//! The sending half of a link: cuts the stream into segments, and keeps each until it is acknowledged.

use super::LARGEST_PACKET;
use super::framing::Framer;
use super::packet::{Ack, Flags, HEADER_ROOM};
use super::rtt_estimator::RttEstimator;
use super::window::Window;
use crate::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// The most segments that may be unacknowledged. At this limit or that of the [`Window`], messages wait in the stream and leave
/// later in bulk.
pub const WINDOW_SEGMENTS: usize = 256;
/// A backlog of more small packets than this leaves in bulk. Fewer are not worth a TCP connection.
const SMALL_BURST: usize = 4;
/// Segments sent again at once when a loss has been proven.
const RESEND_BURST: usize = 32;
/// After so many sendings of one bulk segment the peer counts as out of reach, though small packets pass.
const BULK_TRIES: u32 = 10;
/// Room for a message's length, and for a small message or two behind it.
const SPARE_BYTES: usize = 64;
/// The first is often only the sender's time, and a record follows.
const LEAST_BYTES: usize = 512;

#[derive(Debug)]
struct Segment {
    bytes: Vec<u8>,
    bulk: bool,
    asked: bool,
    arrived: bool,
    resends: u32,
    /// The bytes that were in flight when it left, its own among them.
    flight_bytes: usize,
    first_sent: Time,
    last_sent: Time,
    due: Time,
}

impl Segment {
    fn patience(&self, now: Time, rtt: &RttEstimator) -> Duration {
        if self.bulk { rtt.bulk_retry(self.resends, now) } else { rtt.retry() }
    }
}

/// What the sender wants in the next packet.
pub struct Outgoing<'a> {
    pub flags: Flags,
    pub segment: Option<(u64, &'a [u8])>,
}

#[derive(Debug, Default, getset::CopyGetters)]
pub struct Sender {
    framer: Framer,
    /// Framed messages. The first `cut` bytes are already in segments.
    stream: Vec<u8>,
    cut: usize,
    /// Until then the stream waits for company, if all its messages can.
    waits_until: Option<Time>,
    /// The sequence number of the first segment in flight.
    first: u64,
    flight: VecDeque<Segment>,
    flight_bytes: usize,
    flight_bulks: usize,
    window: Window,
    to_resend: VecDeque<u64>,
    to_probe: bool,
    retry_at: Option<Time>,
    tries: u32,
    last_progress: Option<Time>,
    /// How long the peer has not answered. It is summed from the waits between retransmissions, so a pause of this
    /// node adds nothing.
    #[getset(get_copy = "pub")]
    unanswered: Duration,
}

impl Sender {
    pub fn push(&mut self, message: &[u8]) -> usize {
        self.stop_waiting();
        if self.cut > self.stream.len() / 2 {
            self.stream.drain(..std::mem::take(&mut self.cut));
        }
        if self.stream.is_empty() {
            self.stream = Vec::with_capacity(LEAST_BYTES.max(message.len() + SPARE_BYTES));
        }
        self.framer.put(message, &mut self.stream)
    }

    /// The same for a message that need not leave before `due`, unless others do or its packet is half full.
    pub fn push_patiently(&mut self, message: &[u8], room: usize, due: Time) -> usize {
        let due = if self.stream.is_empty() { Some(due) } else { self.waits_until.map(|it| it.min(due)) };
        let length = self.push(message);
        self.waits_until = due.filter(|_| self.stream.len() < room / 2);
        length
    }

    pub fn stop_waiting(&mut self) {
        self.waits_until = None;
    }

    pub fn is_used(&self) -> bool {
        self.first > 0 || !self.is_drained()
    }

    pub fn is_drained(&self) -> bool {
        self.flight.is_empty() && self.stream.is_empty()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        Time::earlier(self.retry_at, self.waits_until)
    }

    pub fn handle_timeout(&mut self, now: Time, rtt: &RttEstimator) {
        if self.retry_at.is_none_or(|at| now < at) {
            return;
        }
        if self.flight[0].bulk {
            self.to_probe = true;
        } else {
            self.resend(0, now);
        }
        self.tries += 1;
        let wait = rtt.backoff(self.tries);
        self.unanswered += wait;
        self.retry_at = Some(now + wait);
    }

    /// Gives the time at which the newest segment that this acknowledges was first sent.
    pub fn handle_ack(&mut self, ack: Ack, flags: Flags, now: Time, rtt: &mut RttEstimator) -> Option<Time> {
        let arrived = ack.next.checked_sub(self.first).filter(|&n| n <= self.flight.len() as u64)?;
        let newest = (arrived as usize).checked_sub(1).map(|index| &self.flight[index]);
        let sent = newest.map(|newest| newest.first_sent);
        if let Some(newest) = newest {
            rtt.handle_any_trip(now - newest.first_sent);
            let timed =
                flags.contains(Flags::ANSWER) && !flags.contains(Flags::MENDED) && self.flight_bulks == 0;
            if timed && newest.asked {
                rtt.handle_round_trip(now - newest.first_sent);
            }
            self.retire(arrived as usize, now, rtt);
        } else if flags.contains(Flags::ANSWER) {
            self.handle_empty_answer(now, rtt);
        }
        if ack.beyond != 0 {
            self.fill_gaps(ack.beyond, now, rtt);
        }
        if flags.contains(Flags::MENDED) {
            rtt.handle_loss();
            self.resend_burst(now, |segment| now - segment.last_sent > segment.patience(now, rtt));
        }
        sent
    }

    fn retire(&mut self, count: usize, now: Time, rtt: &mut RttEstimator) {
        for segment in self.flight.drain(..count) {
            if segment.bulk && segment.resends == 0 {
                rtt.handle_bulk_trip(segment.first_sent, now);
            }
            if segment.bulk {
                self.window.handle_trip(segment.flight_bytes, now - segment.first_sent, rtt.round_trip());
            }
            self.flight_bytes -= segment.bytes.len();
            self.flight_bulks -= usize::from(segment.bulk);
        }
        self.first += count as u64;
        self.tries = 0;
        self.unanswered = Duration::ZERO;
        self.last_progress = Some(now);
        let ends = self.flight.front().zip(self.flight.back());
        self.retry_at = ends.map(|(front, back)| front.due.min(back.due).max(now + rtt.retry()));
    }

    /// The peer answers, yet lacks the first segment in flight. If that is bulk, it is slow or its TCP connection
    /// broke.
    fn handle_empty_answer(&mut self, now: Time, rtt: &RttEstimator) {
        let Some(front) = self.flight.front() else { return };
        if !front.bulk || front.resends < BULK_TRIES {
            self.unanswered = Duration::ZERO;
        }
        let since = self.last_progress.map_or(front.last_sent, |progress| progress.max(front.last_sent));
        if front.bulk && now - since > front.patience(now, rtt) {
            self.resend(0, now);
        }
    }

    fn fill_gaps(&mut self, beyond: u64, now: Time, rtt: &RttEstimator) {
        let reported = (beyond.ilog2() as usize + 2).min(self.flight.len());
        for index in 0..reported {
            let segment = &mut self.flight[index];
            segment.arrived |= index > 0 && beyond >> (index - 1) & 1 == 1;
            let untried = segment.resends == 0 || now - segment.last_sent > rtt.retry();
            if !segment.arrived && !segment.bulk && untried {
                self.resend(index, now);
            }
        }
    }

    /// Sends again the first segments that have not arrived, if they are `chosen`.
    fn resend_burst(&mut self, now: Time, chosen: impl Fn(&Segment) -> bool) {
        for index in 0..self.flight.len().min(RESEND_BURST) {
            if !self.flight[index].arrived && chosen(&self.flight[index]) {
                self.resend(index, now);
            }
        }
    }

    /// A detour to the peer has begun, so what is in flight is worth sending again.
    pub fn resend_small(&mut self, now: Time) {
        self.resend_burst(now, |segment| !segment.bulk);
    }

    fn resend(&mut self, index: usize, now: Time) {
        let segment = &mut self.flight[index];
        segment.resends += 1;
        segment.last_sent = now;
        self.to_resend.push_back(self.first + index as u64);
    }

    /// The next thing to send, in packets that carry `room` bytes unless they are bulk.
    pub fn poll(&mut self, room: usize, now: Time, rtt: &mut RttEstimator) -> Option<Outgoing<'_>> {
        let behind = Flags::BEHIND_BULK.when(self.flight_bulks > 0);
        while let Some(sequence) = self.to_resend.pop_front() {
            if let Some(index) = sequence.checked_sub(self.first) {
                if self.tries == 0 && !self.flight[index as usize].bulk {
                    self.retry_by(now + rtt.retry());
                }
                let segment = Some((sequence, &self.flight[index as usize].bytes[..]));
                return Some(Outgoing { flags: Flags::RESENT | Flags::ASK | behind, segment });
            }
        }
        if std::mem::take(&mut self.to_probe) {
            return Some(Outgoing { flags: Flags::ASK, segment: None });
        }
        self.waits_until.take_if(|due| *due <= now);
        if self.stream.is_empty()
            || self.waits_until.is_some()
            || self.flight.len() >= WINDOW_SEGMENTS
            || self.flight_bytes >= self.window.bytes()
        {
            return None;
        }
        let sequence = self.first + self.flight.len() as u64;
        let segment = self.launch(room, now, rtt);
        Some(Outgoing {
            flags: Flags::ASK.when(segment.asked) | behind,
            segment: Some((sequence, &segment.bytes)),
        })
    }

    fn launch(&mut self, room: usize, now: Time, rtt: &mut RttEstimator) -> &Segment {
        let bulk = self.stream.len() - self.cut > SMALL_BURST * room;
        let largest = (self.window.bytes() / 2).max(SMALL_BURST * room).min(LARGEST_PACKET - HEADER_ROOM);
        let bytes = self.cut_off(if bulk { largest } else { room });
        self.flight_bytes += bytes.len();
        self.flight_bulks += usize::from(bulk);
        let asked = bulk || rtt.take_ask();
        let prompt = asked && self.flight_bulks == 0;
        let due = now + rtt.retry() + if prompt { Duration::ZERO } else { rtt.unasked_wait() };
        if self.tries == 0 {
            self.retry_by(due);
        }
        let segment = Segment {
            bytes,
            bulk,
            asked,
            arrived: false,
            resends: 0,
            flight_bytes: self.flight_bytes,
            first_sent: now,
            last_sent: now,
            due,
        };
        self.flight.push_back_mut(segment)
    }

    fn retry_by(&mut self, due: Time) {
        self.retry_at = Some(self.retry_at.map_or(due, |at| at.min(due)));
    }

    fn cut_off(&mut self, most: usize) -> Vec<u8> {
        if self.cut == 0 && self.stream.len() <= most {
            return std::mem::take(&mut self.stream);
        }
        let end = self.stream.len().min(self.cut + most);
        let bytes = self.stream[self.cut..end].to_vec();
        self.cut = end;
        if end == self.stream.len() {
            (self.stream, self.cut) = (Vec::new(), 0);
        }
        bytes
    }
}
