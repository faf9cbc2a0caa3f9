//! Cuts one worker's marks into phases.
//!
//! A phase ends at a barrier or with its worker. One of `main`'s also ends when `main` ceases or begins to be alone. A
//! phase that ends at no barrier is an episode with one member.

use super::episode::{Episode, Phase};
use super::{BULK, Fault, Kind, Location, Measure, Profile};
use lockclock_protocol::job::Mode;
use lockclock_protocol::{Slot, WorkerId};
use lockclock_sys::channel::{Change, Flow, Mark, Note, Site, State};

/// A wait counts as a round trip if it lasts so many nanoseconds, and the node sends or receives meanwhile.
const LEAST_ROUND_TRIP: u64 = 100_000;

/// What a worker is to the job.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    /// `main`, with so many threads that it has not yet joined. OpenMP's are not counted.
    Main(u32),
    /// A rank, or any other thread.
    Other,
    /// An OpenMP thread between two regions, whose time is its leader's.
    Idle,
}

/// What the latest mark has left a worker doing.
#[derive(Clone)]
pub struct Follower {
    worker: WorkerId,
    slot: Slot,
    incarnation: u64,
    role: Role,
    state: State,
    site: Option<Site>,
    /// The time and the node's flow at the latest mark.
    since: (u64, Flow),
    is_paused: bool,
    /// The locks that it holds, and where it took them.
    holds: Vec<(u64, Location)>,
    /// The OpenMP regions that it is in.
    regions: Vec<Option<Site>>,
    /// Whether its next barrier begins a region, for which the others are waiting already.
    is_forking: bool,
    /// Its latest episode, how many members that had, and the site of its barrier.
    latest: Option<(u64, u32, Option<Site>)>,
    /// Where `main` last read in bulk while it was alone, and the most bytes that it has fetched there.
    reading: Option<(Location, u64)>,
    phase: Phase,
}

impl Follower {
    pub fn new(worker: WorkerId, slot: Slot, mode: Mode, incarnation: u64) -> Self {
        Self {
            worker,
            slot,
            incarnation,
            role: if (mode, worker) == (Mode::Threads, WorkerId(0)) { Role::Main(0) } else { Role::Other },
            state: State::Starting,
            site: None,
            since: Default::default(),
            reading: None,
            is_paused: false,
            holds: Vec::new(),
            regions: Vec::new(),
            is_forking: false,
            latest: None,
            phase: Phase::default(),
        }
    }

    pub fn handle_mark(&mut self, mark: &Mark, profile: &mut Profile) {
        self.advance((mark.time, mark.flow), profile);
        match &mark.change {
            Change::State(state, site) => {
                self.leave_state(*state, profile);
                (self.state, self.site) = (*state, *site);
            }
            Change::Note(note) => self.handle_note(note, profile),
        }
    }

    /// Ends the phase that is under way. Unless it has come to a barrier, it is taken to be heading for the same as last time.
    pub fn cut_short(mut self, now: (u64, Flow), profile: &mut Profile) {
        self.advance(now, profile);
        match (self.state, self.latest) {
            (State::Barrier { .. }, _) => self.leave_state(State::Ended, profile),
            (_, Some((episode, members, site))) if !self.is_serial() && !self.is_forking => {
                let site = if self.regions.is_empty() { site } else { None };
                self.end_phase(self.location(site), Some((episode.wrapping_add(1), members)), profile)
            }
            _ => self.end_phase(self.location(None), None, profile),
        }
    }

    fn is_serial(&self) -> bool {
        self.role == Role::Main(0) && self.regions.is_empty()
    }

    /// The location of a phase that ends at this site.
    fn location(&self, site: Option<Site>) -> Location {
        match self.regions.last() {
            None if self.is_serial() => Location { kind: Kind::Serial, site },
            None if site.is_none() && !matches!(self.state, State::Barrier { .. }) => {
                Location { kind: Kind::End, site }
            }
            Some(&region) if site.is_none() || site == region => {
                Location { kind: Kind::Region, site: region }
            }
            _ => Location { kind: Kind::Barrier, site },
        }
    }

    /// Charges the time since the latest mark.
    fn advance(&mut self, now: (u64, Flow), profile: &mut Profile) {
        let (then, flow) = std::mem::replace(&mut self.since, now);
        let time = now.0.saturating_sub(then);
        let (sent, received) =
            (now.1.sent.saturating_sub(flow.sent), now.1.received.saturating_sub(flow.received));
        if self.is_paused && self.worker == WorkerId(0) {
            profile.row(Location { kind: Kind::Checkpoint, site: None }).of_job[Measure::Barrier] += time;
        }
        let has_no_program = matches!(self.state, State::Starting | State::Leave | State::Ended);
        if self.is_paused || has_no_program || self.role == Role::Idle {
            return;
        }
        if let Role::Main(1..) = self.role {
            profile.threaded += time;
            // The threads that it waits for say where this time went.
            if matches!(self.state, State::Join | State::Wait(_)) {
                return;
            }
            profile.main_threaded += time;
        }
        if let Some(&(_, location)) = self.holds.last()
            && matches!(self.state, State::InSection(_) | State::ReadFault(_) | State::WriteFault(_))
        {
            profile.row(location).held += time;
        }
        self.charge(time, sent + received);
        // Pages that are read again and again come with barriers, and no longer fault. Halos flow both ways.
        if let (State::Barrier { .. }, Some((reader, bytes))) = (self.state, self.reading)
            && (bytes / 2..bytes * 2).contains(&received.saturating_sub(sent))
        {
            self.phase.pushed = Some((reader, received - sent));
        }
    }

    fn charge(&mut self, time: u64, bytes: u64) {
        let (location, measure) = self.account();
        self.phase.duration += time;
        self.phase.bytes += bytes;
        let charge = self.phase.charge(location);
        if !matches!(measure, Measure::Computing | Measure::Imbalance)
            && bytes > 0
            && time >= LEAST_ROUND_TRIP
        {
            charge.cost[Measure::RoundTrips] += 1;
        }
        if measure == Measure::Barrier {
            return;
        }
        charge.cost[measure] += time;
        charge.cost[Measure::Bytes] += bytes;
        if let State::ReadFault(address) | State::WriteFault(address) = self.state {
            // The clock is as good as dice for this.
            if self.since.0 % charge.cost[Measure::Faults].max(1) <= time {
                charge.fault = Fault { address, site: self.site };
            }
            if location.is_some_and(|location| location.kind == Kind::SerialFault) {
                charge.cost[Measure::Passes] = 1;
            }
        }
        self.phase.busy += time;
    }

    /// To which location, if not the phase's own, the time in the present state belongs, and as what.
    fn account(&self) -> (Option<Location>, Measure) {
        let section = self.holds.last().map(|&(_, location)| location);
        let call = Some(Location { kind: Kind::Call, site: self.site });
        match self.state {
            State::ReadFault(_) | State::WriteFault(_) if section.is_none() && self.is_serial() => {
                (Some(Location { kind: Kind::SerialFault, site: self.site }), Measure::Faults)
            }
            State::ReadFault(_) | State::WriteFault(_) => (section, Measure::Faults),
            State::Discard => (Some(Location { kind: Kind::Discard, site: self.site }), Measure::Faults),
            State::Computing | State::InSection(_) | State::Unrecorded => (section, Measure::Computing),
            State::Barrier { .. } => (None, Measure::Barrier),
            State::Wait(_) | State::Join => (call, Measure::Imbalance),
            State::Unlock(lock) => {
                (self.holds.iter().rfind(|held| held.0 == lock).map(|held| held.1), Measure::Locks)
            }
            _ if self.site.is_none() && !matches!(self.state, State::Acquire(_)) => (section, Measure::Locks),
            _ => (call, Measure::Locks),
        }
    }

    fn leave_state(&mut self, next: State, profile: &mut Profile) {
        match (self.state, next) {
            (State::Barrier { episode, members }, _) => {
                self.latest = Some((episode, members, self.site));
                if std::mem::take(&mut self.is_forking) {
                    return self.end_phase(self.location(None), None, profile);
                }
                self.phase.charge(None).cost[Measure::Passes] = 1;
                self.end_phase(self.location(self.site), Some((episode, members)), profile);
            }
            (State::Acquire(lock), State::InSection(count)) if count as usize > self.holds.len() => {
                let location = Location { kind: Kind::Call, site: self.site };
                self.holds.push((lock, location));
                self.phase.charge(Some(location)).cost[Measure::Passes] += 1;
                profile.row(location).lock.get_or_insert(lock);
            }
            (State::Unlock(lock), _) => self.holds.retain(|held| held.0 != lock),
            _ => {}
        }
        if matches!(next, State::Leave | State::Ended) {
            self.end_phase(self.location(None), None, profile);
            self.latest = None;
        }
    }

    fn handle_note(&mut self, note: &Note, profile: &mut Profile) {
        match *note {
            Note::Region { site, is_leader: true } => {
                let location = if self.is_serial() {
                    self.location(site)
                } else {
                    Location { kind: Kind::Region, site }
                };
                self.end_phase(location, None, profile);
                if let Role::Main(threads) = &mut self.role {
                    *threads = 0;
                }
                self.regions.push(site);
                self.is_forking = true;
            }
            Note::Region { site, is_leader: false } => (self.role, self.regions) = (Role::Other, vec![site]),
            Note::Threads { count, site } => {
                if let Role::Main(before) = self.role {
                    if (before == 0) != (count == 0) {
                        self.end_phase(self.location(site), None, profile);
                    }
                    self.role = Role::Main(count);
                    profile.threads = profile.threads.max(count);
                }
            }
            Note::RegionEnd => drop(self.regions.pop()),
            Note::Idle => (self.role, self.phase) = (Role::Idle, Phase::default()),
            Note::Dealt => self.phase.is_dealt = true,
            Note::Paused(is_paused) => self.is_paused = is_paused,
            Note::Allocation { sites, ref range } => {
                profile.add_allocation(range.start, range.end, sites);
                profile.row(Location { kind: Kind::Call, site: sites[0] }).allocates = sites[0].is_some();
            }
            Note::File { file, ref path } => drop(profile.files.insert(file, path.clone())),
        }
    }

    fn end_phase(&mut self, location: Location, episode: Option<(u64, u32)>, profile: &mut Profile) {
        let phase = std::mem::take(&mut self.phase);
        if phase.duration == 0 {
            return;
        }
        if phase.bytes >= BULK
            && let Some(reader) = phase.worst_reader()
        {
            let earlier = self.reading.filter(|earlier| earlier.0 == reader).map_or(0, |earlier| earlier.1);
            self.reading = Some((reader, phase.bytes.max(earlier)));
        }
        let (number, members) = episode.unwrap_or((0, 1));
        let part = Episode::new(phase, location, self.slot, members, self.role == Role::Main(0));
        profile.add_arrivals(number ^ self.incarnation, part);
    }
}
