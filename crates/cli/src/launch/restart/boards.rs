//! Finds what is new on the [boards](lockclock_sys::signal_board) of `main` or of this machine's ranks.

use lockclock_protocol::WorkerId;
use lockclock_protocol::restart::Record;
use lockclock_sys::signal_board::{Board, Steps};
use lockclock_sys::user_signal::{PASSED, UserSignal};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

/// One process's board.
pub struct Watched {
    pid: u32,
    address: u64,
    last: Board,
    /// The steps that its worker had taken before the job went back.
    expected: [Steps; PASSED.len()],
}

impl Watched {
    /// What it shows already is a checkpoint's.
    pub fn begin(pid: u32, address: u64, expected: [Steps; PASSED.len()]) -> Self {
        Self { pid, address, expected, last: Board::read(pid, address).unwrap_or(Board::blank()) }
    }

    fn changed(&self) -> io::Result<Option<Board>> {
        let shown = |board: &Board| board.0.each_ref().map(|it| (it.steps(), it.direct()));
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

    /// The workers that were not yet ready again at the last look, each with the signal.
    pub fn behind(&self) -> BTreeSet<(WorkerId, i32)> {
        let mut behind = BTreeSet::new();
        for (&worker, it) in self.lock().iter() {
            let lacks = |&index: &usize| it.last.0[index].steps().lack(it.expected[index]);
            behind.extend((0..PASSED.len()).filter(lacks).map(|index| (worker, PASSED[index])));
        }
        behind
    }

    /// A signal is left out if its sender `is_the_jobs`, and so would send it again.
    pub fn take_news(&self, is_the_jobs: impl Fn(u32) -> bool) -> News {
        let mut news = News::default();
        for (&worker, watched) in self.lock().iter_mut() {
            let Ok(Some(board)) = watched.changed() else { continue };
            for ((number, now), last) in PASSED.into_iter().zip(&board.0).zip(&watched.last.0) {
                if now.steps() != last.steps() {
                    news.records.push(Record::Readied(worker, number, now.steps().0));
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

/// The most steps that these records have of a worker, for each signal.
pub fn logged_steps<'a>(
    records: impl Iterator<Item = &'a Record>,
    worker: WorkerId,
) -> [Steps; PASSED.len()] {
    let mut all = BTreeMap::<_, Steps>::new();
    for record in records {
        if let Record::Readied(its, number, steps) = *record
            && its == worker
        {
            let most = all.entry(number).or_default();
            *most = most.join(Steps(steps));
        }
    }
    PASSED.map(|number| all.remove(&number).unwrap_or_default())
}
