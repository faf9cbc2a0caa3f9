//! Round-trip times, and the retransmission timeouts that follow from them. A node has one estimate for all its
//! links, since a single link carries too few packets to measure.
//!
//! An acknowledgement usually waits for other traffic to carry it. A packet can instead *ask* to be acknowledged at
//! once, which finds a loss sooner but doubles the packets.

use crate::Time;
use crate::types::job::Job;
use std::time::Duration;

/// How long an acknowledgement waits for a packet to ride on. A busy node's packets are spread over all its links, so
/// in a large job it waits up to twice as long.
pub const ACK_DELAY: Duration = Duration::from_millis(200);
const ACK_DELAY_PER_NODE: Duration = Duration::from_micros(1500);

/// How long a bulk segment may be on its way before it is sent again, at least and at most.
const BULK_WAIT: Duration = Duration::from_millis(500);
const BULK_DOUBLINGS: u32 = 3;
/// A bulk segment that is slow is nearly always queued, not lost, and sending it again only lengthens the queue. So
/// when one arrives, the timeout for the others becomes this multiple of the time that it took, and then decays.
const BULK_MARGIN: u32 = 4;

const FIRST_ROUND_TRIP: Duration = Duration::from_millis(10);
const SHORTEST_RETRY: Duration = Duration::from_millis(3);
const LONGEST_RETRY: Duration = Duration::from_millis(250);
/// At least so many retransmissions fit into one failure timeout, so that mere loss never looks like a partition.
const RETRIES_PER_TIMEOUT: u32 = 20;

/// Packets that ask for an acknowledgement after each proven loss. Asking doubles the packets, so
/// this makes its cost proportional to the loss rate: 2% more at one loss in 10,000, all at 1 in 200.
const ASKS_PER_LOSS: usize = 200;
const MOST_ASKS_OWED: usize = 2_000;

#[derive(Debug, Default, getset::CopyGetters)]
pub struct RttEstimator {
    pub ack_delay: Duration,
    #[getset(get_copy = "pub")]
    round_trip: Duration,
    deviation: Duration,
    /// How long to wait for an acknowledgement that was asked for.
    #[getset(get_copy = "pub")]
    retry: Duration,
    longest_backoff: Duration,
    asks: usize,
    bulk_slow_until: Time,
    /// The least time in which any segment has been acknowledged. Without losses nothing asks for that, and `round_trip` stays a guess.
    pub shortest_trip: Option<Duration>,
    /// The job is ending: speed matters now, and packets no longer do.
    pub hurried: bool,
}

impl RttEstimator {
    pub fn new(job: &Job) -> Self {
        Self {
            ack_delay: (ACK_DELAY_PER_NODE * job.slots().into()).clamp(ACK_DELAY, 2 * ACK_DELAY),
            round_trip: FIRST_ROUND_TRIP,
            deviation: FIRST_ROUND_TRIP / 2,
            retry: FIRST_ROUND_TRIP * 3,
            longest_backoff: (job.failure_timeout / RETRIES_PER_TIMEOUT).min(LONGEST_RETRY),
            ..Self::default()
        }
    }

    /// A segment has been acknowledged, perhaps in its peer's own time.
    pub fn handle_any_trip(&mut self, time: Duration) {
        self.shortest_trip = Some(self.shortest_trip.map_or(time, |it| it.min(time)));
    }

    pub fn handle_round_trip(&mut self, sample: Duration) {
        let sample = sample.min(LONGEST_RETRY);
        self.deviation = (self.deviation * 3 + self.round_trip.abs_diff(sample)) / 4;
        self.round_trip = (self.round_trip * 7 + sample) / 8;
        self.retry = (self.round_trip + self.deviation * 4).clamp(SHORTEST_RETRY, LONGEST_RETRY);
    }

    /// A bulk segment has been acknowledged without having been sent again, so its time is a valid sample.
    pub fn handle_bulk_trip(&mut self, sent: Time, now: Time) {
        self.bulk_slow_until = self.bulk_slow_until.max(now + (now - sent) * BULK_MARGIN);
    }

    pub fn handle_loss(&mut self) {
        self.ask_for(ASKS_PER_LOSS);
    }

    /// Makes so many more packets ask to be acknowledged at once.
    pub fn ask_for(&mut self, packets: usize) {
        self.asks = (self.asks + packets).min(MOST_ASKS_OWED);
    }

    /// Whether the next packet asks for an acknowledgement.
    pub fn take_ask(&mut self) -> bool {
        let asks = self.asks > 0 || self.hurried;
        self.asks = self.asks.saturating_sub(1);
        asks
    }

    /// How much longer to wait for one that was not.
    pub fn unasked_wait(&self) -> Duration {
        self.ack_delay + ACK_DELAY / 4
    }

    /// How long a bulk segment may take, having been sent again so many times.
    pub fn bulk_retry(&self, resends: u32, now: Time) -> Duration {
        let [least, most] =
            [resends.min(BULK_DOUBLINGS), BULK_DOUBLINGS].map(|times| BULK_WAIT * (1 << times));
        (self.bulk_slow_until - now).clamp(least, most)
    }

    /// How long to wait after so many retransmissions that went unanswered.
    pub fn backoff(&self, tries: u32) -> Duration {
        let retry = self.retry();
        retry.saturating_mul(2u32.saturating_pow(tries)).min(self.longest_backoff.max(retry))
    }
}
