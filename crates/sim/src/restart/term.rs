//! A simulated warden during one incarnation, as its initiator and its member reach it.

use super::fleet::{Event, Fleet, Input};
use super::{Plan, Twist};
use lockclock_protocol::restart::{
    Driver, Entry, Incarnation, Over, Peer, Remark, Rules, Showing, State, Wishes, unshown,
};
use std::cell::{RefCell, RefMut};
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, SystemTime};

/// The chance in a hundred that a thread is kept from running, when it could.
const DAWDLING: u32 = 10;

#[derive(Clone)]
pub struct Term {
    pub plan: Rc<Plan>,
    fleet: Rc<RefCell<Fleet>>,
    me: Peer,
    incarnation: Arc<Incarnation>,
    is_resuming: bool,
    print_from: Option<u64>,
}

impl Term {
    /// In the latest incarnation that the warden knows of.
    pub fn current(plan: &Rc<Plan>, fleet: &Rc<RefCell<Fleet>>, me: Peer) -> Option<Self> {
        let incarnation = fleet.borrow_mut().warden(me)?.state.run.incarnation.clone()?;
        let Fleet { is_resuming, print_from, .. } = *fleet.borrow();
        Some(Self { plan: plan.clone(), fleet: fleet.clone(), me, incarnation, is_resuming, print_from })
    }

    pub fn fleet(&self) -> RefMut<'_, Fleet> {
        self.fleet.borrow_mut()
    }

    fn check(&self) -> Result<(), Over> {
        self.fleet().warden(self.me).filter(|it| it.state.works_for(&self.incarnation)).map(drop).ok_or(Over)
    }

    /// Gives the time at which the warden's threads are polled again.
    fn set_alarm(&self, delay: Duration) -> Duration {
        let mut fleet = self.fleet();
        let time = fleet.now().saturating_add(delay);
        if time < Duration::MAX {
            fleet.agenda.at(time, Event::For(self.me, Input::Wake));
        }
        time
    }

    /// Now and then lets other threads go first.
    pub async fn dawdle(&self) {
        if self.fleet().dice.chance(DAWDLING) {
            let delay = self.fleet().dice.up_to(self.plan.lag);
            let end = self.set_alarm(delay);
            poll_fn(|_| if self.fleet().now() < end { Poll::Pending } else { Poll::Ready(()) }).await;
        }
    }

    /// Waits until `look` finds something, but no longer than `patience`, nor than the incarnation lasts.
    pub async fn wait<T>(
        &self,
        patience: Duration,
        mut look: impl FnMut() -> Option<T>,
    ) -> Result<Option<T>, Over> {
        let end = self.set_alarm(patience);
        let found = poll_fn(|_| match self.check().map(|()| look()) {
            Ok(None) if self.fleet().now() < end => Poll::Pending,
            found => Poll::Ready(found),
        });
        let found = found.await;
        self.dawdle().await;
        found
    }

    /// Lends the warden's state to a function that may itself use the fleet.
    fn lend<T>(&self, work: impl FnOnce(&mut State) -> T) -> T {
        let swap =
            |state| std::mem::replace(&mut self.fleet().warden(self.me).expect("it lives").state, state);
        let mut state = swap(State::new(self.me, &self.plan.setup.job, None));
        let result = work(&mut state);
        swap(state);
        result
    }
}

impl Driver for Term {
    fn me(&self) -> Peer {
        self.me
    }

    fn incarnation(&self) -> &Incarnation {
        &self.incarnation
    }

    fn rules(&self) -> Rules<'_> {
        let Plan { ref setup, every, has_data, has_head, .. } = *self.plan;
        Rules {
            output_file: None,
            empties_output: false,
            job: &setup.job,
            every: Some(every),
            has_data,
            is_best_effort: matches!(
                self.plan.twist,
                Some(
                    Twist::Unnamed | Twist::Pressed { is_named: false } | Twist::Cramped { is_named: false }
                )
            ),
            builds: None,
            kernel: self.me.machine.into(),
            is_resuming: self.is_resuming,
            wishes: Wishes { print_from: self.print_from, ..Wishes::default() },
            has_head,
            is_output_relayed: !has_head,
            needs_whole_lines: false,
        }
    }

    fn host(&self, peer: Peer) -> &str {
        &self.plan.hosts[usize::from(peer.machine)]
    }

    fn now(&self) -> Duration {
        let now = self.fleet().now();
        self.fleet().warden(self.me).expect("it lives").clock(now)
    }

    fn date(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + self.fleet().now()
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> Result<T, Over> {
        let result = self.check().map(|()| self.lend(change));
        self.fleet().with(self.me, |_, _| {});
        result
    }

    async fn watch<T>(
        &self,
        patience: Duration,
        mut look: impl FnMut(&mut State) -> Option<T>,
    ) -> Result<Option<T>, Over> {
        self.wait(patience, || self.lend(&mut look)).await
    }

    fn say(&self, remark: Remark) {
        tracing::info!("{remark:?}");
        match remark {
            Remark::MayRepeat(bytes) => self.fleet().judge.allow_repeats(bytes),
            Remark::FewerCopies => {
                assert!(self.plan.lacks_memory(), "copies are given up without need");
                self.fleet().judge.allow_fewer_copies(&self.incarnation);
            }
            Remark::Restart(..)
            | Remark::Regrouped(_)
            | Remark::Straggler { .. }
            | Remark::HadEnded(_)
            | Remark::HasEarlier(_)
            | Remark::AwaitsInput
            | Remark::AwaitsUnlock(_)
            | Remark::KeepsOutput(_)
            | Remark::Unprotected(_)
            | Remark::PutOff(_) => {}
        }
    }

    fn show(&self, offset: u64, output: &[u8]) {
        let (fleet, end) = (&mut *self.fleet(), offset + output.len() as u64);
        tracing::info!("shows {offset}..{end}");
        let (readers, shown) = match self.plan.has_head {
            true => (fleet.wardens.iter().flatten().map(|it| it.me).collect(), &mut fleet.shown_by_head),
            false => (vec![self.me], &mut fleet.warden(self.me).expect("it lives").shown),
        };
        let rest = unshown(output, offset, std::mem::replace(shown, end.max(*shown)));
        fleet.judge.show(end - rest.len() as u64, rest);
        readers.into_iter().for_each(|warden| fleet.soon(warden, Input::Shown(end)));
    }

    /// The judge sees each entry, whether or not there is a disk.
    fn keep(&self, entry: Entry) -> Result<(), String> {
        let fleet = &mut *self.fleet();
        if let Entry::Heritage(heritage) = entry {
            fleet.check_undoomed(heritage.manifest.id);
        }
        let disk = &mut fleet.disks[usize::from(self.me.machine)];
        match entry {
            Entry::Share(id, share) => {
                fleet.judge.see_share(id, share, self.me);
                disk.shares.insert(id, share.clone());
            }
            Entry::Heritage(heritage) => {
                fleet.judge.see_commit(
                    &heritage.manifest,
                    self.me,
                    fleet.world.as_ref().map(|(_, world)| world),
                );
                disk.heritage = Some((self.incarnation.number, heritage.clone()));
                disk.shares.retain(|id, _| id.0 == heritage.manifest.resumes_from());
            }
            Entry::Shown(bytes) => (disk.shown, disk.showing) = (bytes, Showing::UnderWay),
        }
        Ok(())
    }
}
