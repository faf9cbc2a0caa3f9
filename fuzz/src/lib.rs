//! Feeds arbitrary bytes to everything that reads from the network or from a worker. None may crash.
//!
//! `run.sh` drives these with libFuzzer. The test below gives each a short run of plain random inputs.

mod peers;
mod workers;

use lockclock_node::net::frames::Frames;
use lockclock_node::out_of_band::OutOfBand;
use lockclock_node::seal::{Carrier, JobKey, Sealer};
use lockclock_protocol::decoders;
use lockclock_protocol::job::{Consistency, Job, Mode, OnFailure};
use lockclock_protocol::request::Reply;
use lockclock_protocol::restart::{Beat, Note};
use lockclock_protocol::wire::Message;
use serde::{Serialize, de::DeserializeOwned};
use std::cell::RefCell;
use std::time::Duration;

/// Takes one input.
pub type Target = fn(&[u8]);

/// Every target, by name. The first two face anyone on the network, and the last two face the program.
pub const TARGETS: [(&str, Target); 13] = [
    ("sealed", sealed),
    ("frames", frames),
    ("link", |input| decoders::links(&job(Mode::Threads), pieces(input))),
    ("paths", |input| decoders::links(&Job { machines: 3, ..job(Mode::Threads) }, pieces(input))),
    ("note", decoders::control_message),
    ("message", round_trip::<Message>),
    ("peers", |input| drop(peers::peers(input))),
    ("aside", round_trip::<OutOfBand>),
    ("beat", round_trip::<Beat>),
    ("warden", round_trip::<Note>),
    ("reply", round_trip::<Reply>),
    ("ring", workers::ring),
    ("requests", workers::requests),
];

fn job(mode: Mode) -> Job {
    Job {
        machines: 2,
        nodes_per_host: 1,
        workers_per_node: std::num::NonZeroU16::MIN,
        count_main: true,
        copies: 2,
        mode,
        consistency: Consistency::Release,
        regime: OnFailure::Continue.into(),
        failure_timeout: Duration::from_secs(1),
        memory: 1 << 30,
        cache: None,
        limits: Default::default(),
        racks: Default::default(),
        crews: Default::default(),
    }
}

/// Cuts an input into pieces, each of which starts with its length.
fn pieces(mut input: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = usize::from(*input.split_off_first()?);
        input.split_off(..length.min(input.len()))
    })
}

/// Whatever decodes must encode to something that decodes.
fn round_trip<T: Serialize + DeserializeOwned>(input: &[u8]) {
    if let Ok(value) = postcard::from_bytes::<T>(input) {
        assert!(postcard::from_bytes::<T>(&postcard::to_stdvec(&value).unwrap()).is_ok());
    }
}

/// Without the key, nothing is accepted by a node that has a session.
fn sealed(input: &[u8]) {
    thread_local! {
        static NODE: RefCell<Sealer> = RefCell::new(Sealer::pair(&JobKey::fresh()).0);
    }
    NODE.with_borrow_mut(|node| {
        assert!(node.handle_handshake(input).is_err());
        assert!(node.open(Carrier::Datagram, &mut input.to_vec()).is_err());
    });
}

fn frames(input: &[u8]) {
    const LIMIT: usize = 300;
    let mut frames = Frames::default();
    for mut piece in pieces(input) {
        while frames.fill(&mut piece).unwrap() > 0 {
            loop {
                match frames.pop(LIMIT) {
                    Ok(Some(frame)) => assert!(frame.len() <= LIMIT),
                    Ok(None) => break,
                    Err(_) => return,
                }
            }
        }
    }
}

#[test]
fn every_target_survives_random_inputs() {
    let mut random = fastrand::Rng::with_seed(1);
    for (_, target) in TARGETS {
        for _ in 0..20_000 {
            // Mostly small numbers, which are far more often a valid tag or length.
            let length = random.usize(..200);
            target(
                &(0..length).map(|_| random.u8(..) >> [0, 4, 6, 7][random.usize(..4)]).collect::<Vec<_>>(),
            );
        }
    }
}
