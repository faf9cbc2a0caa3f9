use super::*;

const A: Slot = Slot(0);
const B: Slot = Slot(1);

fn node(slot: Slot) -> Sealer {
    Sealer::new(slot, 3, JobKey::from_contents(b"secret"), [0; 32])
}

/// What a node sends back. It may refuse nothing, except an answer to a hello that it no longer has.
fn reply(to: &mut Sealer, packet: &[u8]) -> Option<Vec<u8>> {
    let (_, from) = to.sender(packet).unwrap();
    match (to.credentials.parse(from, packet).unwrap().0, to.handle_handshake(packet)) {
        (Kind::Answer(_), Err(Refusal::Replayed)) => None,
        (_, outcome) => outcome.unwrap().reply,
    }
}

/// Carries a hello and its answers back and forth, and gives them all.
fn converse<'a>(mut hello: Vec<u8>, mut to: &'a mut Sealer, mut from: &'a mut Sealer) -> Vec<Vec<u8>> {
    let mut record = vec![hello.clone()];
    while let Some(answer) = reply(to, &hello) {
        assert!(record.len() < 6, "the handshake does not end");
        record.push(answer.clone());
        (hello, to, from) = (answer, from, to);
    }
    record
}

fn meet(a: &mut Sealer, b: &mut Sealer) -> Vec<Vec<u8>> {
    converse(a.hello(b.me), b, a)
}

fn packet(from: &mut Sealer, to: Slot) -> Vec<u8> {
    let mut packet = Vec::new();
    from.seal(to, Lane::Link, Carrier::Datagram, b"a saved write", &mut packet);
    packet
}

fn open(to: &mut Sealer, packet: &[u8]) -> Result<Vec<u8>, Refusal> {
    to.open(Carrier::Datagram, &mut packet.to_vec()).map(<[u8]>::to_vec)
}

fn assert_connected(a: &mut Sealer, b: &mut Sealer) {
    assert_eq!(open(b, &packet(a, b.me)).unwrap(), b"a saved write");
    assert_eq!(open(a, &packet(b, a.me)).unwrap(), b"a saved write");
}

#[test]
fn three_packets_make_a_session_and_a_packet_opens_once() {
    let (mut a, mut b) = (node(A), node(B));
    assert_eq!(meet(&mut a, &mut b).len(), 3);
    let packet = packet(&mut a, B);
    assert_eq!(packet.len(), b"a saved write".len() + 22);
    assert!(!packet.windows(5).any(|text| text == b"saved"));
    assert!(b.open(Carrier::Stream, &mut packet.clone()).is_err());
    assert!(open(&mut a, &packet).is_err());
    assert!(open(&mut b, &packet).is_ok());
    assert_eq!(open(&mut b, &packet), Err(Refusal::Replayed));
}

/// Every way to flip one bit of a packet, or to cut it short.
fn damaged(whole: &[u8]) -> Vec<Vec<u8>> {
    let flip = |bit: usize| {
        let mut bytes = whole.to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes
    };
    (0..whole.len() * 8).map(flip).chain((0..whole.len()).map(|end| whole[..end].to_vec())).collect()
}

#[test]
fn every_changed_bit_and_every_truncation_is_refused() {
    let (mut a, mut b) = (node(A), node(B));
    let hello = meet(&mut a, &mut b).remove(0);
    let packet = packet(&mut a, B);
    assert!(damaged(&packet).iter().all(|bytes| open(&mut b, bytes).is_err()));
    assert!(damaged(&hello).iter().all(|bytes| b.handle_handshake(bytes).is_err()));
    assert!(open(&mut b, &packet).is_ok());
}

#[test]
fn damaged_answers_do_not_spoil_the_handshake() {
    let (mut a, mut b) = (node(A), node(B));
    let answer = reply(&mut b, &a.hello(B)).unwrap();
    assert!(damaged(&answer).iter().all(|bytes| a.handle_handshake(bytes).is_err()));
    assert_eq!(converse(answer, &mut a, &mut b).len(), 2);
    assert_connected(&mut a, &mut b);
}

#[test]
fn no_repeat_of_the_handshake_disturbs_its_session() {
    let (mut a, mut b) = (node(A), node(B));
    let record = meet(&mut b, &mut a);
    assert_eq!(record.len(), 4);
    let (there, back) = (packet(&mut a, B), packet(&mut b, A));
    for (index, packet) in record.into_iter().enumerate() {
        let (to, from) = if index % 2 == 0 { (&mut a, &mut b) } else { (&mut b, &mut a) };
        converse(packet, to, from);
    }
    assert!(open(&mut b, &there).is_ok() && open(&mut a, &back).is_ok());
}

/// The thief plays the second node to the recorded handshake, and even takes its own offer on trust.
#[test]
fn the_key_does_not_open_a_recording() {
    let (mut a, mut b, mut thief) = (node(A), node(B), node(B));
    let record = meet(&mut a, &mut b);
    reply(&mut thief, &record[0]).unwrap();
    let peer = &mut thief.peers[A.index()];
    let offer = peer.offer.take().unwrap();
    peer.begin(offer.session);
    assert_eq!(open(&mut thief, &packet(&mut a, B)), Err(Refusal::Unreadable));
}

#[test]
fn a_recording_of_an_earlier_job_with_the_same_key_opens_nothing() {
    let (mut a, mut b) = (node(A), node(B));
    let hellos = meet(&mut a, &mut b);
    let packet = packet(&mut a, B);
    let mut later = node(B);
    for hello in hellos {
        assert!(!later.handle_handshake(&hello).is_ok_and(|greeted| greeted.began));
    }
    assert_eq!(open(&mut later, &packet), Err(Refusal::Unreadable));
}

#[test]
fn a_restarted_peer_replaces_its_session_and_a_replay_cannot_bring_the_old_one_back() {
    let (mut old, mut b) = (node(A), node(B));
    let hellos = meet(&mut old, &mut b);
    let unseen = packet(&mut old, B);
    let mut new = node(A);
    meet(&mut new, &mut b);
    for hello in hellos.into_iter().step_by(2) {
        converse(hello, &mut b, &mut new);
    }
    assert!(open(&mut b, &unseen).is_err());
    assert_connected(&mut new, &mut b);
}

#[test]
fn a_peer_that_returns_still_refuses_what_it_took_before() {
    let (mut old, mut b) = (node(A), node(B));
    meet(&mut old, &mut b);
    let (taken, first) = (packet(&mut old, B), packet(&mut b, A));
    assert!(open(&mut b, &taken).is_ok());
    meet(&mut node(A), &mut b);
    meet(&mut old, &mut b);
    assert_eq!(open(&mut b, &taken), Err(Refusal::Unreadable));
    assert_ne!(packet(&mut b, A), first, "a nonce was used twice");
    assert_connected(&mut old, &mut b);
}

#[test]
fn handshakes_that_cross_are_lost_or_repeat_still_settle() {
    for seed in 0..500 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut nodes = [node(A), node(B)];
        let mut flying = vec![(1, nodes[0].hello(B)), (0, nodes[1].hello(A))];
        while !flying.is_empty() {
            let (to, hello) = flying.swap_remove(random.usize(..flying.len()));
            for _ in 0..[0, 1, 1, 1, 2][random.usize(..5)] {
                flying.extend(reply(&mut nodes[to], &hello).map(|answer| (1 - to, answer)));
            }
        }
        let [a, b] = &mut nodes;
        meet(a, b);
        assert_connected(a, b);
    }
}

#[test]
fn another_key_and_another_job_are_told_apart() {
    let mut other_key = Sealer::new(A, 3, JobKey::fresh(), [0; 32]);
    let mut other_job = Sealer::new(A, 3, JobKey::from_contents(b"secret"), [1; 32]);
    assert_eq!(node(B).handle_handshake(&other_key.hello(B)).unwrap_err(), Refusal::OtherKey);
    assert_eq!(node(B).handle_handshake(&other_job.hello(B)).unwrap_err(), Refusal::OtherJob);
    assert_eq!(node(B).handle_handshake(&node(A).hello(Slot(2))).unwrap_err(), Refusal::Garbage);
}

#[test]
fn another_protocol_or_build_is_named() {
    let own = Version::own();
    for version in [Version { protocol: own.protocol + 1, ..own }, Version { build: [7; 8], ..own }] {
        let mut other = node(A);
        other.credentials.version = version;
        assert_eq!(node(B).handle_handshake(&other.hello(B)).unwrap_err(), Refusal::OtherVersion(version));
    }
}

/// Either end may restart, while packets of every earlier run are still on their way or are replayed.
#[test]
fn handshakes_settle_after_any_mix_of_restarts_and_replays() {
    for seed in 0..100 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (mut nodes, mut record) = ([node(A), node(B)], Vec::<(usize, Vec<u8>)>::new());
        for _ in 0..60 {
            let one = random.usize(..2);
            match random.usize(..12) {
                0 => nodes[one] = node([A, B][one]),
                choice if choice < 3 || record.is_empty() => {
                    record.push((1 - one, nodes[one].hello([B, A][one])))
                }
                choice => {
                    let age = random.usize(..record.len().min(if choice < 9 { 2 } else { usize::MAX }));
                    let (to, packet) = record[record.len() - 1 - age].clone();
                    record.extend(reply(&mut nodes[to], &packet).map(|reply| (1 - to, reply)));
                }
            }
        }
        random.shuffle(&mut nodes);
        let [one, other] = &mut nodes;
        meet(one, other);
        assert_connected(one, other);
    }
}
