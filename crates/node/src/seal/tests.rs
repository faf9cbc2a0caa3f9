use super::*;

const A: Slot = Slot(0);
const B: Slot = Slot(1);

fn node(slot: Slot) -> Sealer {
    Sealer::new(slot, 3, JobKey::from_contents(b"secret"), [0; 32])
}

/// Carries a hello and its answers back and forth, and gives them all.
fn converse<'a>(mut hello: Vec<u8>, mut to: &'a mut Sealer, mut from: &'a mut Sealer) -> Vec<Vec<u8>> {
    let mut record = vec![hello.clone()];
    while let Some(answer) = to.handle_hello(&hello).unwrap().answer {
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
fn three_hellos_make_a_session_and_a_packet_opens_once() {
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

#[test]
fn every_changed_bit_and_every_truncation_is_refused() {
    let (mut a, mut b) = (node(A), node(B));
    let hello = meet(&mut a, &mut b).remove(0);
    let packet = packet(&mut a, B);
    let damaged = |whole: &[u8]| -> Vec<Vec<u8>> {
        let flip = |bit: usize| {
            let mut bytes = whole.to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        };
        (0..whole.len() * 8).map(flip).chain((0..whole.len()).map(|end| whole[..end].to_vec())).collect()
    };
    assert!(damaged(&packet).iter().all(|bytes| open(&mut b, bytes).is_err()));
    assert!(damaged(&hello).iter().all(|bytes| b.handle_hello(bytes).is_err()));
    assert!(open(&mut b, &packet).is_ok());
}

#[test]
fn a_recording_of_an_earlier_job_with_the_same_key_opens_nothing() {
    let (mut a, mut b) = (node(A), node(B));
    let hellos = meet(&mut a, &mut b);
    let packet = packet(&mut a, B);
    let mut later = node(B);
    for hello in hellos {
        assert!(!later.handle_hello(&hello).is_ok_and(|greeted| greeted.began));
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
fn a_session_that_returns_still_refuses_what_it_took_before() {
    let (mut old, mut b) = (node(A), node(B));
    meet(&mut old, &mut b);
    let (taken, first) = (packet(&mut old, B), packet(&mut b, A));
    assert!(open(&mut b, &taken).is_ok());
    meet(&mut node(A), &mut b);
    meet(&mut old, &mut b);
    assert_eq!(open(&mut b, &taken), Err(Refusal::Replayed));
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
                flying.extend(nodes[to].handle_hello(&hello).unwrap().answer.map(|answer| (1 - to, answer)));
            }
        }
        let [a, b] = &mut nodes;
        meet(a, b);
        assert_connected(a, b);
    }
}

#[test]
fn another_key_and_another_job_are_told_apart() {
    let other_key = Sealer::new(A, 3, JobKey::fresh(), [0; 32]);
    let other_job = Sealer::new(A, 3, JobKey::from_contents(b"secret"), [1; 32]);
    assert_eq!(node(B).handle_hello(&other_key.hello(B)).unwrap_err(), Refusal::OtherKey);
    assert_eq!(node(B).handle_hello(&other_job.hello(B)).unwrap_err(), Refusal::OtherJob);
    assert_eq!(node(B).handle_hello(&node(A).hello(Slot(2))).unwrap_err(), Refusal::Noise);
}
