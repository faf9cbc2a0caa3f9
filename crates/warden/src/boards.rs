//! Finds what is new on the [boards](lockclock_sys::signal_board) of `main` or of this machine's ranks.

use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::Record;
use lockclock_sys::signal_board::{Board, Steps};
use lockclock_sys::user_signal::{Mark, PASSED, UserSignal};
use lockclock_sys::warden::since_boot;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// One process's board.
pub struct Watched {
    pid: u32,
    address: u64,
    last: Board,
    past: Past,
    /// How many records it has given.
    records: usize,
    /// Whether it has been sent what it was owed at the deadline.
    is_settled: bool,
}

impl Watched {
    /// Beyond so many, a program that keeps blocking signals for a moment is logged as not having them blocked.
    const MANY_RECORDS: usize = 200;

    /// What it shows already is a checkpoint's.
    pub fn begin(pid: u32, address: u64, past: Past) -> Self {
        let last = Board::read(pid, address).unwrap_or(Board::blank());
        Self { pid, address, last, past, records: 0, is_settled: false }
    }

    fn changed(&self) -> io::Result<Option<Board>> {
        let shown = |board: &Board| {
            board.0.each_ref().map(|it| (it.steps(), it.direct(), it.is_ready(), it.is_waiting.load(Relaxed)))
        };
        Ok(Some(Board::read(self.pid, self.address)?).filter(|now| shown(now) != shown(&self.last)))
    }
}

/// What has changed since the last look.
#[derive(Default)]
pub struct News {
    pub records: Vec<Record>,
    /// The signals that have been sent straight to workers, each with those.
    pub direct: Vec<(UserSignal, BTreeSet<WorkerId>)>,
}

/// All that are watched. To read a process's memory may take long, so they have a lock of their own.
#[derive(Clone, Default)]
pub struct Boards(Arc<Mutex<BTreeMap<WorkerId, Watched>>>);

impl Boards {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<WorkerId, Watched>> {
        self.0.lock().expect("a panic aborts")
    }

    pub fn add(&self, worker: WorkerId, watched: Watched) {
        self.lock().insert(worker, watched);
    }

    /// It also forgets the processes that have gone, whose ids may be given to others.
    pub fn have_news(&self) -> bool {
        let mut have_news = false;
        self.lock().retain(|_, it| {
            let changed = it.changed().inspect(|board| have_news |= board.is_some());
            !changed.is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
        });
        have_news
    }

    /// As of the last look.
    pub fn stances(&self) -> Stances {
        let mut all = Stances::new();
        for (&worker, Watched { last, past, .. }) in self.lock().iter() {
            for ((number, entry), expected) in PASSED.into_iter().zip(&last.0).zip(past.steps) {
                let is_behind = entry.steps().lack(expected) && since_boot() < past.deadline;
                let outlived = past.outlived.get(&number).copied();
                let is_waiting = entry.is_waiting.load(Relaxed);
                all.insert(
                    (worker, number),
                    Stance { is_behind, is_waiting, is_ready: entry.is_ready(), outlived },
                );
            }
        }
        all
    }

    /// Sends the signals again that still wait for a program which has had the time to catch up.
    pub fn settle(&self) {
        for it in self.lock().values_mut().filter(|it| !it.is_settled && since_boot() > it.past.deadline) {
            let Ok(board) = Board::read(it.pid, it.address) else { continue };
            let mut owed =
                PASSED.into_iter().zip(&board.0).filter(|(_, entry)| entry.is_waiting.load(Relaxed));
            it.is_settled = owed.all(|(number, _)| {
                UserSignal::sent_by(number, std::process::id()).try_send(
                    it.pid as i32,
                    Mark::Admitted,
                    Duration::ZERO,
                )
            });
        }
    }

    /// A signal is left out if its sender `is_the_jobs`, and so would send it again.
    pub fn take_news(&self, is_the_jobs: impl Fn(u32) -> bool) -> News {
        let mut news = News::default();
        for (&worker, watched) in self.lock().iter_mut() {
            let Ok(Some(board)) = watched.changed() else { continue };
            for ((number, now), last) in PASSED.into_iter().zip(&board.0).zip(&watched.last.0) {
                let Steps([actions, is_blocked]) = now.steps();
                let tells_blocks = watched.records < Watched::MANY_RECORDS;
                let may_tell = watched.records < 2 * Watched::MANY_RECORDS || actions != last.steps().0[0];
                if now.steps() != last.steps() && may_tell {
                    watched.records += 1;
                    news.records.push(Record::Readied(
                        worker,
                        number,
                        [actions, is_blocked & u8::from(tells_blocks)],
                    ));
                }
                if now.direct() != last.direct() && now.is_ready() {
                    news.records.push(Record::Outlived(worker, number, false));
                }
                let (count, sender) = now.direct();
                for _ in (0..count.wrapping_sub(last.direct().0)).take_while(|_| !is_the_jobs(sender)) {
                    news.add_direct(UserSignal::sent_by(number, sender), worker);
                }
            }
            watched.last = board;
        }
        news
    }
}

impl News {
    /// Signals that come as fast as this are merged by the kernel too.
    const MOST_AT_ONCE: usize = 4;

    fn add_direct(&mut self, signal: UserSignal, worker: WorkerId) {
        let mut alike = Vec::from_iter(self.direct.iter_mut().filter(|it| it.0.number == signal.number));
        if !alike.iter_mut().any(|(_, workers)| workers.insert(worker)) && alike.len() < Self::MOST_AT_ONCE {
            self.direct.push((signal, [worker].into()));
        }
    }
}

/// What the log has of a worker, from before the job went back.
#[derive(Default)]
pub struct Past {
    pub steps: [Steps; PASSED.len()],
    /// Until when it may take those again, since boot.
    pub deadline: Duration,
    /// For each signal that it has outlived, whether it has always ignored that.
    outlived: BTreeMap<i32, bool>,
}

impl Past {
    pub fn new<'a>(records: impl Iterator<Item = &'a Record>, worker: WorkerId, deadline: Duration) -> Self {
        let mut past = Self { deadline, ..Self::default() };
        for record in records {
            match *record {
                Record::Readied(its, number, [actions, is_blocked]) if its == worker => {
                    let steps = past.steps.iter_mut().zip(PASSED).filter(|it| it.1 == number);
                    steps.for_each(|(it, _)| it.0 = [it.0[0].max(actions), is_blocked]);
                }
                Record::Outlived(its, number, is_ignored) if its == worker => {
                    *past.outlived.entry(number).or_insert(true) &= is_ignored
                }
                _ => {}
            }
        }
        past
    }
}

/// How one worker stands towards one signal.
#[derive(Clone, Copy, Default)]
pub struct Stance {
    pub is_behind: bool,
    pub is_ready: bool,
    /// Whether it may have one that the program has yet to get.
    pub is_waiting: bool,
    /// As in [`Past`].
    pub outlived: Option<bool>,
}

pub type Stances = BTreeMap<(WorkerId, i32), Stance>;
