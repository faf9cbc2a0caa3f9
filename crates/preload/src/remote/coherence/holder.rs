//! The tokens that this process holds. Any of its threads may use them, and none of this touches shared memory.

use super::caches::Subject;
use super::messages::{Claim, Grant, Key, Message, Recall, Right, Want};
use super::post::{IS_OVER, send_to_manager};
use super::{claims, lengths};
use crate::base::context::ProcessWide;
use crate::base::system_call::borrow;
use crate::remote::caller::{INTERRUPT_POLL, Mortality, has_job_ended};
use crate::remote::{descriptors, handover};
use libc::c_int;
use lockclock::runtime::Deadline;
use lockclock_sys::clock;
use lockclock_sys::futex::Event;
use rustix::fs::{OFlags, fcntl_getfl, fdatasync};
use rustix::io::Errno;
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::OwnedFd;
use std::sync::LazyLock;

/// With more tokens than this, one whose file is closed is given back for each new one.
const MAX_TOKENS: usize = 4096;

#[derive(Default)]
struct Token {
    right: Right,
    /// How many calls are using it. A recall waits for those.
    calls: u32,
    /// Whether a thread is asking the manager, and the answer once that has come.
    is_asking: bool,
    answer: Option<Grant>,
    /// Whether a recall is being answered, and whether its calls have returned. Until then only a close may begin.
    is_yielding: bool,
    is_flushing: bool,
    /// Those by which it has been used, and which were open at the last recall. The runtime's own cannot be found otherwise.
    descriptors: BTreeSet<c_int>,
    /// Whether another machine keeps the file until it is closed here.
    is_removed: bool,
    /// The other way round.
    kept: Option<OwnedFd>,
    /// The error of a flush that the program did not ask for. The kernel reports it only once.
    owed: Option<Errno>,
}

impl Token {
    fn is_idle(&self) -> bool {
        self.calls == 0 && !self.is_asking && !self.is_yielding
    }
}

/// With the count of this process's moves. The manager forgets all when the job goes back.
static TOKENS: ProcessWide<(u32, BTreeMap<Key, Token>)> = ProcessWide::new((0, BTreeMap::new()));
static CHANGED: LazyLock<Event> = LazyLock::new(Event::default);

fn with_tokens<R>(work: impl FnOnce(&mut BTreeMap<Key, Token>) -> R) -> R {
    TOKENS.with(|(moves, tokens)| {
        if std::mem::replace(moves, clock::moves()) != *moves {
            tokens.clear();
        }
        work(tokens)
    })
}

/// Changes a token, and wakes those who wait for it. One that says nothing is forgotten.
fn change<R>(key: Key, work: impl FnOnce(&mut Token) -> R) -> R {
    let result = look(key, work);
    CHANGED.wake();
    result
}

fn look<R>(key: Key, work: impl FnOnce(&mut Token) -> R) -> R {
    with_tokens(|tokens| {
        let token = tokens.entry(key).or_default();
        let result = work(token);
        if token.is_idle()
            && token.right == Right::None
            && token.descriptors.is_empty()
            && token.kept.is_none()
            && token.owed.is_none()
        {
            tokens.remove(&key);
        }
        result
    })
}

/// Waits until `attempt` succeeds. `None` if the job has ended first.
fn wait<R>(key: Key, mut attempt: impl FnMut(&mut Token) -> Option<R>) -> Option<R> {
    let mut mortality = Mortality::default();
    look(key, &mut attempt).or_else(|| {
        loop {
            let ticket = CHANGED.ticket();
            let result = look(key, &mut attempt);
            if result.is_some() || IS_OVER.get() || has_job_ended() {
                return result;
            }
            mortality.heed();
            ticket.wait(Some(Deadline::after(INTERRUPT_POLL)));
        }
    })
}

/// Keeps a token here while a call uses it. Its thread must wait for no other token, and for no other thread of the program.
pub struct Use(Key);

impl Drop for Use {
    fn drop(&mut self) {
        change(self.0, |token| token.calls -= 1);
    }
}

/// Gets a right, or keeps the one that is here. If it has had to ask, `on_grant` runs first, and must renew a stale cache.
pub fn acquire(key: Key, want: Want, subject: Option<Subject>, on_grant: impl FnOnce(Grant)) -> Option<Use> {
    let begin = |token: &mut Token| {
        (!token.is_asking && !token.is_yielding).then(|| {
            let suffices = token.right >= want.right() && want != Want::Remove;
            token.descriptors.extend(subject.and_then(Subject::descriptor));
            (token.calls, token.is_asking) = (token.calls + u32::from(suffices), !suffices);
            suffices
        })
    };
    let grant = match wait(key, begin) {
        Some(true) => return Some(Use(key)),
        Some(false) => {
            make_room(key);
            ask(key, want)
        }
        None => None,
    };
    on_grant(grant.unwrap_or(Grant { is_stale: true, is_shared: true, ..Grant::default() }));
    if grant.is_some_and(|grant| grant.is_stale) {
        send_to_manager(key, Message::Done { is_open: true });
    }
    // Without a descriptor the file goes, as if another program had removed it.
    let keep = |subject: Subject| subject.reach().map(|file| handover::lift(&file).unwrap_or(file)).ok();
    let kept = subject.filter(|_| grant.is_some_and(|it| it.must_keep)).and_then(keep);
    change(key, |token| {
        token.is_asking = false;
        token.kept = kept.or(token.kept.take());
        grant.map(|_| {
            token.right = want.right();
            Use(key)
        })
    })
}

/// Whether a lock conflicts with one on another machine. `None` if the job has ended.
pub fn is_contested(key: Key, claim: Claim) -> Option<bool> {
    wait(key, |token| (!token.is_asking).then(|| token.is_asking = true))?;
    let grant = ask(key, Want::Lock(claim));
    change(key, |token| (token.is_asking, token.calls) = (false, token.calls - u32::from(grant.is_some())));
    grant.map(|it| it.is_contested)
}

/// The answer counts as a call. `None` if the job has ended.
fn ask(key: Key, want: Want) -> Option<Grant> {
    if IS_OVER.get() {
        return None;
    }
    send_to_manager(key, Message::Want(want));
    wait(key, |token| token.answer.take())
}

pub fn handle_grant(key: Key, grant: Grant) {
    change(key, |token| (token.answer, token.calls) = (Some(grant), token.calls + 1));
}

/// For a call that closes a descriptor of the file. That flushes it, and a recall must not find it gone before that is done.
pub fn keep_while_closing(key: Key) -> Option<Use> {
    wait(key, |token| {
        (!token.is_flushing).then(|| {
            token.calls += 1;
            Use(key)
        })
    })
}

/// To follow such a call.
pub fn after_closing(key: Key) {
    if look(key, |token| token.is_removed) {
        give_back_if_closed(key);
    }
}

pub fn take_owed(key: Key) -> Result<(), Errno> {
    look(key, |token| token.owed.take()).map_or(Ok(()), Err)
}

fn make_room(new: Key) {
    let next = |tokens: &mut BTreeMap<Key, Token>| {
        let mut others = tokens.range(new..).skip(1).chain(tokens.range(..new));
        others.next().filter(|_| tokens.len() > MAX_TOKENS).map(|(&key, _)| key)
    };
    with_tokens(next).inspect(|&key| give_back_if_closed(key));
}

fn give_back_if_closed(key: Key) {
    let begin = |token: &mut Token| {
        let is_idle = token.is_idle();
        token.is_asking |= is_idle;
        is_idle
    };
    if !look(key, begin) {
        return;
    }
    let is_given = open_descriptors(key).is_empty()
        && claims::of_children(key).is_empty()
        && ask(key, Want::Close).is_some();
    change(key, |token| {
        token.is_asking = false;
        if is_given {
            (token.right, token.is_removed, token.calls) = (Right::None, false, token.calls - 1);
            token.descriptors.clear();
        }
    });
}

fn open_descriptors(key: Key) -> Vec<c_int> {
    let mut numbers = look(key, |token| token.descriptors.clone());
    numbers.extend(descriptors::own_numbers());
    let is_its = |&number: &c_int| {
        fcntl_getfl(borrow(number)).is_ok_and(|flags| !flags.contains(OFlags::PATH))
            && Subject::of_descriptor(number).is_known_as(key)
    };
    numbers.into_iter().filter(is_its).collect()
}

/// Closing any descriptor that is for writing has flushed the file, so nothing is left to do without one.
fn flush(key: Key, open: &[c_int]) {
    let may_write =
        |&number: &c_int| fcntl_getfl(borrow(number)).is_ok_and(|it| it & OFlags::RWMODE != OFlags::RDONLY);
    if let Some(Err(error)) = open.iter().copied().find(may_write).map(|number| fdatasync(borrow(number)))
        && error != Errno::BADF
    {
        look(key, |token| token.owed = token.owed.or(Some(error)));
    }
}

pub fn right_to(key: Key) -> Right {
    look(key, |token| token.right)
}

/// Answers a recall. It takes a thread of its own, since it waits for calls and for the server.
pub fn handle_recall(key: Key, recall: Recall) {
    let left = match recall {
        Recall::Lock(claim) => return judge(key, claim),
        Recall::Kept => Right::Write,
        Recall::Writing => Right::Read,
        Recall::All | Recall::ForRemoval => Right::None,
    };
    change(key, |token| token.is_yielding = true);
    let lower = |token: &mut Token| {
        let right = token.right;
        (token.calls == 0).then(|| {
            (token.right, token.is_flushing) = (right.min(left), true);
            (right == Right::Write && left < right, token.kept.take_if(|_| recall == Recall::Kept))
        })
    };
    let Some((has_written, kept)) = wait(key, lower) else { return };
    drop(kept);
    let open = open_descriptors(key);
    if has_written {
        flush(key, &open);
        open.first().inspect(|&&number| lengths::report(key, Subject::of_descriptor(number)));
    }
    let is_open = !open.is_empty() || !claims::of_children(key).is_empty();
    change(key, |token| {
        token.descriptors = open.into_iter().collect();
        token.is_removed |= is_open && recall == Recall::ForRemoval;
        (token.is_yielding, token.is_flushing) = (false, false);
    });
    send_to_manager(key, Message::Done { is_open });
}

fn judge(key: Key, claim: Claim) {
    let own = open_descriptors(key).into_iter().flat_map(claims::held_through);
    if own.chain(claims::of_children(key)).any(|it| claims::conflict(it, claim)) {
        send_to_manager(key, Message::Objection);
    }
    send_to_manager(key, Message::Done { is_open: true });
}

pub fn keeps_any() -> bool {
    with_tokens(|tokens| tokens.values().any(|token| token.kept.is_some()))
}
