//! Two nodes' links over a network that loses, repeats and reorders.

use super::*;
use crate::testing::{Dice, job};
use std::collections::BTreeMap;

const PACKET_LIMIT: usize = 200;
const STEP: Duration = Duration::from_micros(500);

/// What happens to a packet, in percent.
#[derive(Clone, Copy, Default)]
struct Weather {
    loss: u64,
    repeat: u64,
    /// The most steps that a small packet takes beyond the first. Bulk takes ten times as long.
    jitter: u64,
    /// What each byte for the second node takes on a narrow path, before which packets queue.
    per_byte: Duration,
}

struct Pair {
    ends: [Links; 2],
    received: [Vec<Vec<u8>>; 2],
    flight: BTreeMap<(Time, usize), Transmit>,
    packets: usize,
    /// When that queue will be empty.
    drained_at: Time,
    weather: Weather,
    dice: Dice,
    now: Time,
}

fn end(me: u32, peer: u32) -> Links {
    let mut links = Links::new(NodeId(me), &job(2, 1, 2), PACKET_LIMIT);
    links.set_members([NodeId(peer)].into_iter());
    links
}

impl Pair {
    fn new(weather: Weather, seed: u64) -> Self {
        let (received, flight) = Default::default();
        Self {
            ends: [end(0, 1), end(1, 0)],
            received,
            flight,
            packets: 0,
            drained_at: Time(0),
            weather,
            dice: Dice(seed),
            now: Time(0),
        }
    }

    fn step(&mut self) {
        self.now = self.now + STEP;
        while let Some(entry) = self.flight.first_entry().filter(|entry| entry.key().0 <= self.now) {
            let Transmit { to, bytes } = entry.remove();
            let deliver = |_, message: &[u8]| self.received[to.index()].push(message.to_vec());
            self.ends[to.index()].handle_packet(Slot(1 - to.0), &bytes, self.now, deliver).unwrap();
        }
        for side in 0..2 {
            self.ends[side].handle_timeout(self.now);
            while let Some(transmit) = self.ends[side].poll_transmit(self.now) {
                self.launch(&transmit);
            }
        }
    }

    fn launch(&mut self, transmit: &Transmit) {
        assert!(transmit.bytes.len() <= LARGEST_PACKET);
        for _ in 0..=u8::from(self.dice.chance(self.weather.repeat)) {
            self.packets += 1;
            let slowness = if transmit.bytes.len() > PACKET_LIMIT { 10 } else { 1 };
            let delay = STEP * (1 + self.dice.below(self.weather.jitter + 1) as u32) * slowness;
            let mut leaves = self.now;
            if transmit.to == Slot(1) {
                leaves = leaves.max(self.drained_at) + self.weather.per_byte * transmit.bytes.len() as u32;
                self.drained_at = leaves;
            }
            if !self.dice.chance(self.weather.loss) {
                self.flight.insert((leaves + delay, self.packets), transmit.clone());
            }
        }
    }

    fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.step();
        }
    }

    fn drain(&mut self) {
        let patience = self.now + Duration::from_secs(600);
        while !self.ends.iter().all(Links::are_drained) {
            assert!(self.now < patience, "the links are stuck");
            self.step();
        }
    }
}

#[test]
fn every_message_arrives_once_and_in_order() {
    for seed in 0..60 {
        let mut pair = Pair::new(
            Weather {
                loss: seed % 4 * 10,
                repeat: seed % 3 * 10,
                jitter: seed % 5 * 8,
                ..Weather::default()
            },
            seed,
        );
        let mut sent: [Vec<Vec<u8>>; 2] = Default::default();
        for number in 0..600_u32 {
            let to = pair.dice.below(2) as usize;
            let longest =
                if number % 300 == 299 { 900_000 } else { [3, 100, 300, 2_000][number as usize % 4] };
            let length = pair.dice.below(longest) as usize;
            let message: Vec<u8> = number.to_le_bytes().into_iter().cycle().take(length).collect();
            pair.ends[1 - to].send(NodeId(to as u32), &message);
            sent[to].push(message);
            (0..pair.dice.below(3)).for_each(|_| pair.step());
        }
        pair.drain();
        assert!(pair.received == sent, "seed {seed}");
    }
}

#[test]
fn bulk_keeps_no_long_queue_before_a_narrow_path_and_speeds_up_when_that_widens() {
    let mut pair = Pair::new(Weather { per_byte: Duration::from_micros(2), ..Weather::default() }, 0);
    let noise = Vec::from_iter((0..1 << 20).map(|_| pair.dice.below(256) as u8));
    (0..40).for_each(|_| _ = pair.ends[0].send(NodeId(1), &noise));
    pair.run(Duration::from_secs(12));
    for _ in 0..100 {
        pair.run(Duration::from_millis(100));
        assert!(pair.drained_at - pair.now < Duration::from_millis(800));
    }
    assert!(pair.received[1].len() >= 8);
    pair.weather.per_byte = Duration::ZERO;
    pair.run(Duration::from_secs(1));
    assert_eq!(pair.received[1].len(), 40);
}

#[test]
fn waiting_messages_share_a_packet_with_a_short_header() {
    let mut links = end(0, 1);
    (1..=10).for_each(|number| _ = links.send(NodeId(1), &[number; 9]));
    assert_eq!(links.poll_transmit(Time(0)).unwrap().bytes.len(), 3 + 10 * (1 + 9));
    assert_eq!(links.poll_transmit(Time(0)), None);
}

#[test]
fn acknowledgements_ride_on_traffic_the_other_way() {
    let mut pair = Pair::new(Weather::default(), 0);
    for turn in 0..400 {
        pair.ends[turn % 2].send(NodeId(1 - turn as u32 % 2), b"section");
        pair.run(Duration::from_millis(25));
    }
    let overhead = pair.ends[0].overhead();
    assert!(overhead.bare_acks <= ASKS_PER_CHANGE as u64);
    assert_eq!(overhead.resent_packets, 0);
}

#[test]
fn once_loss_is_seen_the_last_packet_is_resent_without_the_long_wait() {
    let mut pair = Pair::new(Weather::default(), 0);
    let mut lose_one = |wait| {
        (0..20).for_each(|_| {
            pair.ends[0].send(NodeId(1), b"arrives");
            pair.run(Duration::from_millis(5));
        });
        pair.drain();
        pair.weather.loss = 100;
        pair.ends[0].send(NodeId(1), b"lost");
        pair.step();
        pair.weather.loss = 0;
        pair.run(wait);
        let mended = pair.received[1].last().unwrap() == b"lost";
        pair.drain();
        mended
    };
    assert!(!lose_one(rtt_estimator::ACK_DELAY));
    assert!(lose_one(rtt_estimator::ACK_DELAY / 10));
}

#[test]
fn a_silent_peer_is_out_of_reach_until_it_answers() {
    let patience = Duration::from_secs(1);
    let mut pair = Pair::new(Weather { loss: 100, ..Weather::default() }, 0);
    pair.ends[0].send(NodeId(1), &[0; 5_000]);
    pair.run(patience / 2);
    assert_eq!(pair.ends[0].out_of_reach(patience).count(), 0);
    pair.run(patience);
    assert!(pair.ends[0].out_of_reach(patience).eq([NodeId(1)]));
    pair.weather.loss = 0;
    pair.drain();
    assert_eq!(pair.ends[0].out_of_reach(Duration::ZERO).count(), 0);
}

#[test]
fn packets_of_other_incarnations_are_refused() {
    let mut old = end(0, 1);
    old.send(NodeId(1), b"late");
    let packet = old.poll_transmit(Time(0)).unwrap().bytes;
    let offer =
        |mut links: Links, bytes| links.handle_packet(Slot(0), bytes, Time(0), |_, _| panic!("delivered"));
    assert_eq!(offer(end(1, 2), &packet), Err(Refusal::Stranger(NodeId(0))));
    assert_eq!(offer(end(3, 0), &packet), Err(Refusal::NotForMe));
    assert_eq!(offer(end(1, 0), &packet[..1]), Err(Refusal::Malformed));
}

#[test]
fn among_many_peers_further_notices_wait_for_the_answer_to_the_first() {
    let job = job(40, 1, 2);
    let new = |me| {
        let mut links = Links::new(NodeId(me), &job, PACKET_LIMIT);
        links.set_members((0..40).map(NodeId));
        links
    };
    let notify = |home: &mut Links, peers: u32| {
        (1..=peers).for_each(|peer| _ = home.send_notice(NodeId(peer), b"notice"));
        Vec::from_iter(std::iter::from_fn(|| home.poll_transmit(Time(0))))
    };
    let (mut home, mut peer) = (new(0), new(1));
    assert_eq!([(); 3].map(|()| notify(&mut home, 4).len()), [4, 4, 4]);

    home = new(0);
    let waves = [(); 3].map(|()| notify(&mut home, 39));
    assert_eq!(waves.each_ref().map(Vec::len), [39, 0, 0]);

    let mut heard = 0;
    peer.handle_packet(Slot(0), &waves[0][0].bytes, Time(0), |_, _| heard += 1).unwrap();
    peer.send(NodeId(0), b"answer");
    home.handle_packet(Slot(1), &peer.poll_transmit(Time(0)).unwrap().bytes, Time(0), |_, _| {}).unwrap();
    let rest = home.poll_transmit(Time(0)).unwrap();
    peer.handle_packet(Slot(0), &rest.bytes, Time(0), |_, _| heard += 1).unwrap();
    assert_eq!((heard, home.poll_transmit(Time(0))), (3, None));
}
