//! `ITIMER_VIRTUAL` and `ITIMER_PROF`, which count the whole program's processor time. They run in `main`'s process.
//!
//! The kernel counts only `main`'s process. So the thread that [looks](super::strays::watch) there asks the other threads for their times,
//! and takes what those have grown by off the timer. A thread's time before its first answer and after its last is missed, so the
//! timer may be late.
//!
//! A timer that `timer_create` has made on that clock is refused in a program with threads.

use crate::base::context::{Flag, ProcessWide, is_alone};
use crate::base::signals::Sent;
use crate::base::stop;
use crate::base::system_call::SystemCall;
use libc::c_int;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use std::collections::BTreeMap;

const MICROSECONDS: u64 = 1_000_000;
const TIMERS: [(c_int, c_int); 2] =
    [(libc::ITIMER_VIRTUAL, libc::SIGVTALRM), (libc::ITIMER_PROF, libc::SIGPROF)];

/// Microseconds, as each of the [`TIMERS`] counts them.
pub type Used = [u64; 2];

struct Accounts {
    latest: BTreeMap<WorkerId, Used>,
    /// What has yet to be taken off.
    owed: Used,
}

static ACCOUNTS: ProcessWide<Accounts> = ProcessWide::new(Accounts { latest: BTreeMap::new(), owed: [0; 2] });
static HAS_BEEN_SET: Flag = Flag::new();
static HAS_CREATED: Flag = Flag::new();

/// To be told in `main`'s process before the program sets one of them. No earlier time is then charged to it.
pub fn before_setting() {
    ACCOUNTS.with(|accounts| *accounts = Accounts { latest: BTreeMap::new(), owed: [0; 2] });
    HAS_BEEN_SET.set(true);
}

/// To be told before a `timer_create` on `CLOCK_PROCESS_CPUTIME_ID`.
pub fn before_creating() {
    HAS_CREATED.set(true);
    if !is_alone() {
        refuse_threads();
    }
}

/// Stops the job if it has made such a timer, which would not count another thread.
pub fn refuse_threads() {
    if HAS_CREATED.get() {
        stop(format_args!(
            "has both threads and a timer_create on CLOCK_PROCESS_CPUTIME_ID, which would count only one of them; use \
             setitimer with ITIMER_PROF, or CLOCK_THREAD_CPUTIME_ID"
        ));
    }
}

/// What this process has used.
pub fn used() -> Used {
    // SAFETY: zeroes are a valid value, which the kernel fills.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        let arguments = [libc::RUSAGE_SELF as usize, (&raw mut usage).expose_provenance()];
        SystemCall::new(libc::SYS_getrusage, arguments).make_raw().expect("its arguments are good");
        usage
    };
    let [program, kernel] =
        [usage.ru_utime, usage.ru_stime].map(|it| it.tv_sec as u64 * MICROSECONDS + it.tv_usec as u64);
    [program, program + kernel]
}

/// Takes a thread's answer. Its count begins again if it has been brought back from a checkpoint.
pub fn note_used(thread: WorkerId, used: Used) {
    ACCOUNTS.with(|Accounts { latest, owed }| {
        if let Some(before) = latest.insert(thread, used) {
            *owed = std::array::from_fn(|it| owed[it] + used[it].saturating_sub(before[it]));
        }
    });
}

/// Charges the answers so far to the timers. True if one is still running, so that the threads are to be asked again.
pub fn charge() -> bool {
    let charge_all = |accounts: &mut Accounts| {
        let owed = std::mem::take(&mut accounts.owed);
        [0, 1].map(|it| charge_to(TIMERS[it], owed[it])).contains(&true)
    };
    HAS_BEEN_SET.get() && ACCOUNTS.with(charge_all)
}

fn charge_to((timer, signal): (c_int, c_int), owed: u64) -> bool {
    let [period, left] = exchange(timer, None);
    if left == 0 || owed == 0 {
        return left > 0;
    }
    // It is stopped first, since it may have fired meanwhile.
    let [period, left] = exchange(timer, Some([period, 0]));
    let next = if left > owed { left - owed } else { period };
    exchange(timer, Some([period, next]));
    if (1..=owed).contains(&left) {
        runtime::handlers::always_publish();
        Sent::plain(signal).deliver(None);
    }
    next > 0
}

/// Gives a timer's period and the time that it has left, and then sets those to `times`, if they are given.
fn exchange(timer: c_int, times: Option<[u64; 2]>) -> [u64; 2] {
    let (new, mut old) =
        (times.map(|times| times.map(|it| [it / MICROSECONDS, it % MICROSECONDS])), [0_u64; 4]);
    let (timer, place) = (timer as usize, old.as_mut_ptr().expose_provenance());
    // SAFETY: each is the four words of an `itimerval`, and private.
    let call = unsafe {
        match &new {
            Some(new) => {
                SystemCall::new(libc::SYS_setitimer, [timer, new.as_ptr().expose_provenance(), place])
            }
            None => SystemCall::new(libc::SYS_getitimer, [timer, place]),
        }
    };
    call.make_raw().expect("its arguments are good");
    [0, 2].map(|at| old[at].saturating_mul(MICROSECONDS).saturating_add(old[at + 1]))
}
