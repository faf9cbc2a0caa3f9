//! Both ends of the channel in one process, each asleep whenever it may be: a lost wake-up hangs.

use lockclock_sys::channel::{Change, Garbled, Line, LineId, State, Switchboard, Wanted};
use rustix::event::{PollFd, PollFlags, poll};
use serde::{Serialize, de::DeserializeOwned};
use std::os::fd::IntoRawFd;

fn connect(switchboard: &mut Switchboard) -> (LineId, Line) {
    let (id, plug) = switchboard.connect(&"welcome").unwrap();
    let [a, b, c, d] = plug.descriptors().map(|file| file.try_clone_to_owned().unwrap().into_raw_fd());
    // SAFETY: the three copies belong to nobody else.
    let (mut line, _) = unsafe { Line::inherit(&format!("{},{a},{b},{c},{d}", id.0)) }.unwrap();
    assert_eq!(line.receive::<String>(), Ok(Some("welcome".into())));
    (id, line)
}

fn ask<M: Serialize + DeserializeOwned>(line: &mut Line, message: &M) -> M {
    line.send(message);
    loop {
        let ticket = line.news().ticket();
        line.flush().unwrap();
        match line.receive().unwrap() {
            Some(answer) => return answer,
            None => ticket.wait(None),
        }
    }
}

#[test]
fn messages_of_any_size_come_back_whole_and_in_order() {
    const WORKERS: usize = 5;
    const MESSAGES: usize = 2000;
    let mut switchboard = Switchboard::new(&lockclock_sys::image::ImageFile::create().unwrap()).unwrap();
    std::thread::scope(|scope| {
        for worker in 0..WORKERS {
            let (_, mut line) = connect(&mut switchboard);
            scope.spawn(move || {
                for number in 0..MESSAGES {
                    let repeats = if number % 500 == 7 { 400_000 } else { number };
                    let message = format!("{worker}:{number};").repeat(repeats);
                    assert!(ask(&mut line, &message) == message);
                }
            });
        }
        let mut echoed = 0;
        while echoed < WORKERS * MESSAGES {
            if switchboard.may_sleep() {
                poll(&mut [PollFd::new(&switchboard, PollFlags::IN)], None).unwrap();
                rustix::io::read(&switchboard, &mut [0; 8]).unwrap();
            }
            while let Some((id, message)) = switchboard.receive::<String>() {
                switchboard.send(id, &message.unwrap());
                echoed += 1;
            }
            switchboard.flush(true);
        }
    });
}

#[test]
fn a_garbled_line_is_reported_once_and_harms_no_other() {
    let mut switchboard = Switchboard::new(&lockclock_sys::image::ImageFile::create().unwrap()).unwrap();
    let [(bad, mut bad_line), (good, mut good_line)] = [(); 2].map(|()| connect(&mut switchboard));
    for _ in 0..2 {
        bad_line.send(&u8::MAX);
        bad_line.flush().unwrap();
    }
    good_line.send(&true);
    good_line.flush().unwrap();
    let received: Vec<_> = std::iter::from_fn(|| switchboard.receive::<bool>()).collect();
    assert_eq!(received, [(bad, Err(Garbled)), (good, Ok(true))]);
    assert_eq!(switchboard.receive::<bool>(), None);
}

#[test]
fn a_dead_worker_leaves_only_whole_messages() {
    let mut switchboard = Switchboard::new(&lockclock_sys::image::ImageFile::create().unwrap()).unwrap();
    let (id, mut line) = connect(&mut switchboard);
    line.send(&"whole");
    line.send(&"torn".repeat(1 << 20));
    assert_eq!(line.flush(), Ok(false));
    assert_eq!(switchboard.disconnect::<String>(id), ["whole"]);
}

#[test]
fn marks_that_nobody_takes_leave_a_gap_and_hold_up_nothing() {
    const MANY: u64 = 1 << 20;
    let mut switchboard = Switchboard::new(&lockclock_sys::image::ImageFile::create().unwrap()).unwrap();
    let (id, mut line) = connect(&mut switchboard);
    assert_eq!(line.wanted_marks(), Wanted::Nothing);
    switchboard.ask_for_marks(Wanted::States);
    assert_eq!(line.wanted_marks(), Wanted::States);
    let to = |state| Change::State(state, None);
    (0..MANY).for_each(|lock| line.mark(to(State::Acquire(lock))));
    let states = Vec::from_iter(switchboard.take_marks(id).into_iter().map(|mark| mark.change));
    let gap = states.iter().position(|state| *state == to(State::Unrecorded)).unwrap();
    assert!(states[..gap].iter().cloned().eq((0..gap as u64).map(State::Acquire).map(to)));
    assert!(states[gap..].iter().all(|state| *state == to(State::Unrecorded)));
    line.mark(to(State::Join));
    assert!(switchboard.take_marks(id).into_iter().map(|mark| mark.change).eq([to(State::Join)]));
}
