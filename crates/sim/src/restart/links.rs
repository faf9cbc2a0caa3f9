//! What passes between wardens. Beats may be lost or overtaken. Notes come in order, until their connection breaks.

use super::fleet::{Event, Fleet, Input};
use lockclock_protocol::restart::{Beat, Delivery, Letter, Note, Peer};
use std::collections::VecDeque;
use std::time::Duration;

/// How long a connection waits before it tries a cut path again, and its chance in a hundred of then breaking.
const RETRY: Duration = Duration::from_millis(200);
const BREAKAGE: u32 = 5;
/// How much later than it has asked a warden is woken, so that one whose clock is slow gets on.
const LATENESS: Duration = Duration::from_micros(100);

/// One member's connection to another, for one incarnation.
pub struct Link {
    /// It begins with this.
    beat: Option<Beat>,
    letters: VecDeque<Letter>,
    /// The most that a note takes on it. Some are much slower than others.
    delay: Duration,
    is_broken: bool,
}

impl Fleet {
    pub fn beat(&mut self, me: Peer, is_regular: bool) {
        let room = if self.plan.crowds(me) { 0 } else { u64::MAX };
        let (beats, is_waiting, rest) = self.with(me, |state, now| {
            state.agreement.renew_offer(|| room);
            let beats = state.agreement.poll_beats(now);
            (
                beats,
                !state.agreement.awaited(now).is_empty(),
                state.agreement.poll_timeout().saturating_sub(now),
            )
        });
        self.has_waited |= is_waiting;
        for (machine, beat) in beats {
            if let Some(to) = self.wardens[usize::from(machine)].as_ref().map(|it| it.me)
                && !self.is_cut(me.machine, machine)
                && !self.dice.chance(self.plan.setup.weather.loss)
            {
                self.soon(to, Input::Beat(Box::new(beat)));
            }
        }
        if is_regular {
            self.agenda.after(rest + LATENESS, Event::For(me, Input::Tick(true)));
        }
    }

    pub fn send_notes(&mut self, me: Peer) {
        while let Some(delivery) = self.warden(me).and_then(|warden| warden.state.poll_delivery()) {
            match delivery {
                Delivery::Here(from, note) => {
                    if from == me {
                        self.watch_for(&note, me, me);
                    }
                    self.take(from, me, note);
                }
                Delivery::Away(hops, letter) => {
                    hops.into_iter().for_each(|to| self.send(me, to, letter.clone()))
                }
            }
        }
    }

    fn send(&mut self, me: Peer, to: Peer, letter: Letter) {
        self.watch_for(&letter.note, me, to);
        self.check_shares(&letter.note, to);
        let warden = self.wardens[usize::from(me.machine)].as_mut().expect("it lives");
        let (number, now) =
            (warden.state.number().expect("it works for one"), warden.clock(self.agenda.now()));
        let link = self.links.entry((me, to, number)).or_insert_with(|| Link {
            beat: Some(warden.state.opening_for(to, now)),
            letters: VecDeque::new(),
            is_broken: false,
            delay: self.plan.lag * if self.dice.chance(self.plan.slow_links) { 8 } else { 1 },
        });
        link.letters.push_back(letter);
        let delay = self.plan.setup.weather.latency + self.dice.up_to(link.delay);
        self.agenda.after(delay, Event::For(to, Input::Note(me, number)));
    }

    /// Has the next note on a connection arrive, if it can.
    pub fn deliver(&mut self, from: Peer, me: Peer, number: u32) {
        let (is_cut, is_senders_dead) = (self.is_cut(from.machine, me.machine), self.warden(from).is_none());
        let Some(link) = self.links.get_mut(&(from, me, number)).filter(|link| !link.is_broken) else {
            return;
        };
        if is_senders_dead && (is_cut || self.dice.chance(20)) {
            return link.is_broken = true;
        }
        if is_cut && self.dice.chance(BREAKAGE) {
            link.is_broken = true;
            return self.agenda.after(Duration::ZERO, Event::For(from, Input::Break(me, number)));
        }
        if is_cut {
            return self.agenda.after(RETRY, Event::For(me, Input::Note(from, number)));
        }
        let (beat, letter) = (link.beat.take(), link.letters.pop_front().expect("it has one"));
        beat.into_iter().for_each(|beat| self.with(me, |state, now| state.agreement.handle_beat(beat, now)));
        if self.intercepts(&letter.note, from, number) {
            return;
        }
        self.watch_for(&letter.note, from, me);
        self.press_receiver(&letter.note, me);
        let state = &self.warden(me).expect("it lives").state;
        if state.run.incarnation.as_ref().is_some_and(|it| it.number == number && state.works_for(it)) {
            self.with(me, |state, _| state.handle_letter(letter));
        }
    }

    fn take(&mut self, from: Peer, me: Peer, note: Note) {
        if let (Note::Undo(_, interval, records, _), Some((_, heritage))) =
            (&note, &mut self.disks[usize::from(me.machine)].heritage)
        {
            heritage.undo.add(*interval, records.clone());
        }
        self.warden(me).expect("it lives").state.handle_note(from, note);
    }
}
