//! What a broken worker can do to its node: scribble on its ring, or make requests that no runtime would.

use crate::{job, pieces};
use lockclock_protocol::job::{Exit, Mode};
use lockclock_protocol::node::Event;
use lockclock_protocol::node::engine::Engine;
use lockclock_protocol::request::Request;
use lockclock_protocol::types::view::View;
use lockclock_protocol::{NodeId, WorkerId};
use lockclock_sim::SharedImage;
use lockclock_sys::channel::Switchboard;
use std::cell::RefCell;
use std::collections::VecDeque;

const WORKERS: u8 = 4;

/// Writes each piece into a line's memory, where its first byte says. Positions and data both begin there.
pub fn ring(input: &[u8]) {
    thread_local! {
        static BOARD: RefCell<Switchboard> = RefCell::new(Switchboard::new(&lockclock_sys::image::ImageFile::create().unwrap()).unwrap());
    }
    BOARD.with_borrow_mut(|board| {
        let (line, plug) = board.connect(&()).unwrap();
        for (&place, bytes) in pieces(input).filter_map(<[u8]>::split_first).take(8) {
            rustix::io::pwrite(plug.descriptors()[0], bytes, u64::from(place) * 8).unwrap();
            board.sweep();
            while board.receive::<Request>().is_some() {}
            board.send(line, &bytes);
            board.flush(true);
        }
        board.disconnect::<Request>(line);
    });
}

/// Each piece is a worker's number and then its request, or its death if no request can be read.
pub fn requests(input: &[u8]) {
    let Some((&mode, input)) = input.split_first() else { return };
    let job = job(if mode % 2 == 0 { Mode::Ranks(WORKERS.into()) } else { Mode::Threads });
    let mut engines = [0, 1].map(|node| {
        Engine::new(NodeId(node), job.clone(), View::first(&job), Box::new(SharedImage::default()), None)
    });
    let mut flying = VecDeque::new();
    for (&who, bytes) in pieces(input).filter_map(<[u8]>::split_first) {
        let (worker, engine) = (WorkerId((who % WORKERS).into()), &mut engines[usize::from(who % 2)]);
        match postcard::from_bytes(bytes) {
            Ok(request) => engine.handle_request(worker, request),
            Err(_) => engine.handle_exit(worker, Exit::Signal(9)),
        }
        // The rest of that byte says how many messages arrive before the next request.
        for _ in 0..=who / WORKERS {
            for (from, engine) in (0..).map(NodeId).zip(&mut engines) {
                flying.extend(engine.outbox().drain(..).map(|(to, message)| (from, to, message)));
                while let Some(event) = engine.poll_event() {
                    if let Event::Refused(error) = event {
                        panic!("a worker has brought a node down: {error}");
                    }
                }
            }
            match flying.pop_front() {
                Some((from, NodeId(to), message)) => engines[to as usize].handle_message(from, message),
                None if engines.iter().any(Engine::wants_tick) => {
                    engines.iter_mut().for_each(Engine::handle_tick)
                }
                None => break,
            }
        }
    }
}
