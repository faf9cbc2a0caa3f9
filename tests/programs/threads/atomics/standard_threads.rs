//! Rust's own threads, in a program that knows nothing of lockclock. The argument names one part.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Barrier, Condvar, Mutex, OnceLock, RwLock, mpsc};
use std::thread;
use std::time::Duration;

const TEAM: usize = 6;
const ROUNDS: usize = 20;
const LETTERS: usize = 100;

fn team(body: impl Fn(usize) + Sync) {
    thread::scope(|scope| {
        for number in 0..TEAM {
            let body = &body;
            scope.spawn(move || body(number));
        }
    });
}

fn mutex() {
    static DROPS: AtomicUsize = AtomicUsize::new(0);
    struct Tally(Mutex<BTreeMap<String, usize>>);
    impl Drop for Tally {
        fn drop(&mut self) {
            println!("{:?}", self.0.get_mut().unwrap());
            DROPS.fetch_add(1, Relaxed);
        }
    }

    let tally = Arc::new(Tally(Mutex::default()));
    let spawn = |number: usize| {
        let tally = Arc::clone(&tally);
        thread::spawn(move || {
            for round in 0..ROUNDS {
                *tally.0.lock().unwrap().entry(format!("key {}", (round + number) % 7)).or_default() += 1;
            }
            number * number
        })
    };
    let threads: Vec<_> = (0..TEAM).map(spawn).collect();
    drop(tally);
    let results: Vec<_> = threads.into_iter().map(|thread| thread.join().unwrap()).collect();
    println!("{results:?} {DROPS:?}");
}

fn condvar() {
    let (queue, changed, sum) = (Mutex::new(VecDeque::new()), Condvar::new(), AtomicUsize::new(0));
    team(|number| {
        for round in 0..ROUNDS {
            if number % 2 == 0 {
                changed.wait_while(queue.lock().unwrap(), |queue| queue.len() == 2).unwrap().push_back(round);
            } else {
                let mut queue = changed.wait_while(queue.lock().unwrap(), |queue| queue.is_empty()).unwrap();
                sum.fetch_add(queue.pop_front().unwrap(), Relaxed);
            }
            changed.notify_all();
        }
    });
    let (_queue, result) =
        changed.wait_timeout_while(queue.lock().unwrap(), Duration::from_millis(2), |_| true).unwrap();
    println!("{sum:?} {}", result.timed_out());
}

fn channels() {
    let (orders, ordered) = mpsc::channel::<String>();
    let (answers, answered) = mpsc::sync_channel(2);
    let ordered = Mutex::new(ordered);
    thread::scope(|scope| {
        scope.spawn(move || (0..TEAM * ROUNDS).for_each(|it| orders.send(format!("order {it}")).unwrap()));
        for _ in 0..TEAM {
            let (answers, next) = (answers.clone(), || ordered.lock().unwrap().recv().ok());
            scope.spawn(move || std::iter::from_fn(next).for_each(|it| answers.send(it.to_uppercase()).unwrap()));
        }
        drop(answers);
        let mut all: Vec<_> = answered.iter().collect();
        all.sort();
        println!("{all:?}");
    });
}

/// A bounded channel marks a slot as full with a plain store, and these slots cover several pages.
fn bulky_messages() {
    let (sender, receiver) = mpsc::sync_channel(3);
    thread::scope(|scope| {
        for number in 0..4 {
            let sender = sender.clone();
            scope.spawn(move || (0..LETTERS).for_each(|it| sender.send([1000 * number + it; 1500]).unwrap()));
        }
        drop(sender);
        println!("{}", receiver.iter().flatten().sum::<usize>());
    });
}

fn others() {
    let (pair, step, once) = (RwLock::new((0, Box::new(0))), Barrier::new(TEAM), OnceLock::new());
    let begun = AtomicUsize::new(0);
    team(|number| {
        assert_eq!(once.get_or_init(|| vec![begun.fetch_add(1, Relaxed); 3]), &[0; 3]);
        for round in 0..ROUNDS {
            if (round + number) % 3 == 0 {
                let mut pair = pair.write().unwrap();
                *pair = (pair.0 + 1, Box::new(*pair.1 + 1));
            } else {
                let pair = pair.read().unwrap();
                assert_eq!(pair.0, *pair.1);
            }
        }
        step.wait();
        println!("{:?}", pair.read().unwrap());
    });
}

fn panics() {
    let mutex = Arc::new(Mutex::new(0));
    let theirs = Arc::clone(&mutex);
    let panicked = thread::spawn(move || {
        let held = theirs.lock();
        panic!("holding {held:?}");
    });
    println!("{:?} {}", panicked.join().unwrap_err().downcast::<String>(), mutex.is_poisoned());
}

fn main() {
    match std::env::args().nth(1).as_deref() {
        Some("mutex") => mutex(),
        Some("condvar") => condvar(),
        Some("channels") => channels(),
        Some("bulky") => bulky_messages(),
        Some("others") => others(),
        Some("panics") => panics(),
        other => panic!("there is no part {other:?}"),
    }
}
