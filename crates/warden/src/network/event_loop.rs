//! One thread that serves any number of a warden's connections.

use super::directory::{Directory, HELLO_GAP};
use super::message::{Message, Outgoing};
use lockclock_node::emulation::now;
use lockclock_node::seal::{Progress, SealedStream};
use mio::net::TcpListener;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::ops::ControlFlow;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// The least time that a connection is given to answer.
const MIN_PATIENCE: Duration = Duration::from_millis(500);
/// Connections that have not yet shown the key, beyond two for each machine. One more closes the oldest.
const MAX_STRANGERS: usize = 256;
/// How long it waits when no connection can be taken, as for want of descriptors.
pub const ACCEPT_GAP: Duration = Duration::from_millis(50);
/// A connection for beats that has had nothing to send for so long is closed.
const IDLE_LIFE: Duration = Duration::from_secs(3);
/// The most beats that wait for a connection. Any more are dropped.
const MAX_WAITING_BEATS: usize = 64;
/// The pieces that a connection may move before the others have their turn.
const STEPS_PER_TURN: usize = 16;

const MAIL: Token = Token(0);
const TIMER: Token = Token(1);
const LISTENER: Token = Token(2);

/// Names a connection within its loop. Later ones are greater.
pub type Connection = Token;
/// Takes the messages that come over one connection, and may have it closed.
pub type Hearer = Box<dyn FnMut(Message) -> ControlFlow<()> + Send>;

pub enum Command {
    /// To this machine, by its connection for beats.
    Send(u16, Arc<Outgoing>),
    /// A connection for notes to this machine, with what to do if it breaks.
    Open(Connection, u16, Box<dyn FnOnce() + Send>),
    Note(Connection, Arc<Outgoing>),
    Close(Connection),
    /// Serve this one from now on.
    Adopt(Box<SealedStream>, Hearer),
}

/// How other threads reach a loop.
#[derive(Clone)]
pub struct Mailbox(Arc<Mail>);

struct Mail {
    commands: Mutex<Vec<Command>>,
    waker: Waker,
    next_connection: AtomicUsize,
}

impl Mailbox {
    pub fn post(&self, command: Command) {
        let mut commands = self.0.commands.lock().expect("a panic aborts");
        commands.push(command);
        if commands.len() == 1 {
            self.0.waker.wake().expect("an eventfd can be written");
        }
    }

    pub fn name_connection(&self) -> Connection {
        Token(self.0.next_connection.fetch_add(1, Relaxed))
    }
}

enum Purpose {
    Hearing(Hearer),
    Beats(u16),
    /// With what to do if it breaks.
    Notes(Box<dyn FnOnce() + Send>),
    /// It ends once all has been sent.
    Closing,
}

struct Link {
    stream: SealedStream,
    purpose: Purpose,
    waiting: VecDeque<Arc<Outgoing>>,
    /// It is closed at this time: if its handshake has not ended, or if it is for beats and has been idle.
    deadline: Option<u64>,
    /// Its entry among the alarms.
    alarm: Option<u64>,
}

/// How a connection's turn has ended.
enum Turn {
    Waits,
    Unfinished,
    Done,
    /// It carries notes, which another loop is to take.
    HasNotes,
}

struct Door {
    listener: TcpListener,
    hearer: Box<dyn Fn() -> Hearer + Send>,
    /// The loops for notes, of which the first has the next turn.
    others: VecDeque<Mailbox>,
}

pub struct EventLoop {
    directory: Arc<Directory>,
    poll: Poll,
    mailbox: Mailbox,
    /// `--link` needs finer waits than `epoll_wait` has. This is set to the time beside it.
    timer: (OwnedFd, Option<u64>),
    alarms: BTreeSet<(u64, Token)>,
    ready: BTreeSet<Token>,
    door: Option<Door>,
    links: BTreeMap<Connection, Link>,
    /// Those that have come, and have yet to show the key.
    strangers: BTreeSet<Connection>,
    beats: BTreeMap<u16, Connection>,
    introduced: BTreeMap<u16, Instant>,
}

fn after(time: Duration) -> u64 {
    now().saturating_add(time.as_nanos().try_into().unwrap_or(u64::MAX))
}

impl EventLoop {
    pub fn new(directory: Arc<Directory>) -> io::Result<Self> {
        let poll = Poll::new()?;
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
        let (waker, next_connection) = (Waker::new(poll.registry(), MAIL)?, (LISTENER.0 + 1).into());
        let mailbox = Mailbox(Arc::new(Mail { commands: Mutex::default(), waker, next_connection }));
        let (alarms, ready, door, links, strangers, beats, introduced) = Default::default();
        let timer = (timer, None);
        Ok(Self { directory, poll, mailbox, timer, alarms, ready, door, links, strangers, beats, introduced })
    }

    pub fn mailbox(&self) -> Mailbox {
        self.mailbox.clone()
    }

    /// Has it take connections, and pass those that carry notes on to the `others`, if there are any.
    pub fn listen(
        &mut self,
        listener: std::net::TcpListener,
        hearer: Box<dyn Fn() -> Hearer + Send>,
        others: Vec<Mailbox>,
    ) -> io::Result<()> {
        let mut listener = TcpListener::from_std(listener);
        self.poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        self.door = Some(Door { listener, hearer, others: others.into() });
        Ok(())
    }

    pub fn run(mut self) {
        let mut events = Events::with_capacity(256);
        loop {
            self.set_timer();
            match self.poll.poll(&mut events, (!self.ready.is_empty()).then_some(Duration::ZERO)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                outcome => outcome.expect("an epoll can be waited for"),
            }
            self.ready.extend(events.iter().map(|it| it.token()));
            let due = self.alarms.extract_if(..=(now(), Token(usize::MAX)), |_| true);
            self.ready.extend(due.map(|(_, token)| token));
            let commands = std::mem::take(&mut *self.mailbox.0.commands.lock().expect("a panic aborts"));
            commands.into_iter().for_each(|command| self.obey(command));
            for token in std::mem::take(&mut self.ready) {
                match token {
                    MAIL => {}
                    TIMER => self.timer.1 = None,
                    LISTENER => self.accept(),
                    connection => self.serve(connection),
                }
            }
        }
    }

    /// A timer that goes off too soon does no harm, so it is only ever brought forward.
    fn set_timer(&mut self) {
        let Some(&(time, _)) = self.alarms.first().filter(|it| self.timer.1.is_none_or(|set| it.0 < set))
        else {
            return;
        };
        let it_value = Timespec::try_from(Duration::from_nanos(time)).expect("any such time fits");
        let setting = Itimerspec { it_value, it_interval: Timespec::default() };
        time::timerfd_settime(&self.timer.0, TimerfdTimerFlags::ABSTIME, &setting)
            .expect("the time is valid");
        self.timer.1 = Some(time);
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Send(machine, message) => self.send(machine, message),
            Command::Open(connection, machine, fail) => {
                let patience = MIN_PATIENCE.max(2 * self.directory.timeout).max(self.directory.patience);
                let stream = self.directory.connect(machine, patience);
                self.add(connection, stream, Purpose::Notes(fail), patience);
            }
            Command::Note(connection, note) => self.enqueue(connection, note),
            Command::Close(connection) => {
                self.links.entry(connection).and_modify(|link| link.purpose = Purpose::Closing);
                self.ready.insert(connection);
            }
            Command::Adopt(stream, hearer) => {
                self.add(self.mailbox.name_connection(), Ok(*stream), Purpose::Hearing(hearer), Duration::MAX)
            }
        }
    }

    fn send(&mut self, machine: u16, message: Arc<Outgoing>) {
        if !self.beats.contains_key(&machine) {
            // TCP waits ever longer between its tries, so a new connection finds a healed path sooner.
            let patience = MIN_PATIENCE.max(self.directory.timeout / 4);
            let connection = self.mailbox.name_connection();
            self.beats.insert(machine, connection);
            self.add(
                connection,
                self.directory.connect(machine, patience),
                Purpose::Beats(machine),
                patience,
            );
            self.directory.standing.clone().into_iter().for_each(|it| self.enqueue(connection, it));
        }
        if let Some(&connection) = self.beats.get(&machine)
            && (!message.is_beat() || self.links[&connection].waiting.len() < MAX_WAITING_BEATS)
        {
            self.enqueue(connection, message);
        }
    }

    /// Nothing more can be sent on a connection that has broken.
    fn enqueue(&mut self, connection: Connection, message: Arc<Outgoing>) {
        if let Some(link) = self.links.get_mut(&connection) {
            link.waiting.push_back(message);
            self.ready.insert(connection);
        }
    }

    /// A sender has its `patience` once to connect, and once more for the handshake.
    fn add(
        &mut self,
        token: Connection,
        stream: io::Result<SealedStream>,
        purpose: Purpose,
        patience: Duration,
    ) {
        let registered = stream.and_then(|mut stream| {
            self.poll.registry().register(stream.socket(), token, Interest::READABLE | Interest::WRITABLE)?;
            Ok(stream)
        });
        match registered {
            Ok(stream) => {
                let turns = if matches!(purpose, Purpose::Hearing(_)) { 1 } else { 2 };
                let deadline = Some(after(patience.saturating_mul(turns)));
                self.links
                    .insert(token, Link { stream, purpose, waiting: VecDeque::new(), deadline, alarm: None });
                self.ready.insert(token);
            }
            Err(error) => self.handle_failure(purpose, false, &error),
        }
    }

    fn accept(&mut self) {
        let door = self.door.as_ref().expect("it listens");
        let (stream, hearer) = match door.listener.accept() {
            Ok((stream, _)) => (self.directory.accept(stream), (door.hearer)()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return,
            Err(_) => return self.alarms.extend([(after(ACCEPT_GAP), LISTENER)]),
        };
        let connection = self.mailbox.name_connection();
        self.add(connection, stream, Purpose::Hearing(hearer), MIN_PATIENCE.max(self.directory.patience));
        self.strangers.insert(connection);
        if self.strangers.len() > MAX_STRANGERS + 2 * self.directory.machines()
            && let Some(oldest) = self.strangers.pop_first()
        {
            self.remove(oldest);
        }
        self.ready.insert(LISTENER);
    }

    fn remove(&mut self, connection: Connection) -> Option<Link> {
        self.strangers.remove(&connection);
        let link = self.links.remove(&connection)?;
        link.alarm.inspect(|&time| _ = self.alarms.remove(&(time, connection)));
        if let Purpose::Beats(machine) = link.purpose {
            self.beats.remove(&machine);
        }
        Some(link)
    }

    fn serve(&mut self, connection: Connection) {
        let Some(link) = self.links.get_mut(&connection) else { return };
        let was_open = link.stream.is_open();
        let turn = link.take_turn(&self.directory, self.door.iter().any(|it| !it.others.is_empty()));
        let is_open = link.stream.is_open();
        if is_open {
            self.strangers.remove(&connection);
        }
        if let (Purpose::Beats(machine), false, true) = (&link.purpose, was_open, is_open) {
            self.directory.note_try(*machine, false);
        }
        match turn {
            Ok(Turn::Unfinished) => _ = self.ready.insert(connection),
            Ok(Turn::Waits) => {
                link.alarm.inspect(|&time| _ = self.alarms.remove(&(time, connection)));
                link.alarm = link.stream.held_until().into_iter().chain(link.deadline).min();
                self.alarms.extend(link.alarm.map(|time| (time, connection)));
            }
            Ok(Turn::Done) => drop(self.remove(connection)),
            Ok(Turn::HasNotes) => self.hand_over(connection),
            Err(error) => {
                let link = self.remove(connection).expect("it has had its turn");
                self.handle_failure(link.purpose, is_open, &error);
            }
        }
    }

    fn hand_over(&mut self, connection: Connection) {
        let Some(Link { mut stream, purpose: Purpose::Hearing(hearer), .. }) = self.remove(connection) else {
            unreachable!("a note has been heard on it")
        };
        self.poll.registry().deregister(stream.socket()).expect("it has been registered");
        let others = &mut self.door.as_mut().expect("it has accepted that").others;
        others[0].post(Command::Adopt(Box::new(stream), hearer));
        others.rotate_left(1);
    }

    fn handle_failure(&mut self, purpose: Purpose, was_open: bool, error: &io::Error) {
        match purpose {
            Purpose::Notes(fail) => fail(),
            Purpose::Beats(machine) => {
                self.beats.remove(&machine);
                self.directory.note_try(machine, error.kind() == ErrorKind::ConnectionRefused);
                let is_due = self.introduced.get(&machine).is_none_or(|it| it.elapsed() > HELLO_GAP);
                if !was_open && error.kind() == ErrorKind::UnexpectedEof && is_due {
                    self.introduced.insert(machine, Instant::now());
                    let stream = self.directory.introduce_to(machine, MIN_PATIENCE);
                    self.add(self.mailbox.name_connection(), stream, Purpose::Closing, MIN_PATIENCE);
                }
            }
            Purpose::Hearing(_) | Purpose::Closing => {}
        }
    }
}

impl Link {
    fn take_turn(&mut self, directory: &Directory, hands_notes_over: bool) -> io::Result<Turn> {
        for _ in 0..STEPS_PER_TURN {
            match self.stream.step()? {
                Progress::Moved => {}
                Progress::Blocked if !self.stream.is_open() && self.is_overdue() => {
                    return Err(ErrorKind::TimedOut.into());
                }
                Progress::Blocked => {
                    self.deadline.take_if(|_| self.stream.is_open());
                    return Ok(Turn::Waits);
                }
                Progress::Idle => match self.waiting.pop_front() {
                    Some(message) => {
                        self.stream.send(message.encoded());
                        self.deadline = None;
                    }
                    None => return Ok(self.rest()),
                },
                Progress::Introduction(packet) => {
                    directory.handle_introduction(&packet);
                    return Ok(Turn::Done);
                }
                Progress::Received(bytes) => {
                    let Purpose::Hearing(hear) = &mut self.purpose else {
                        unreachable!("a sender receives nothing")
                    };
                    let message = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
                    let is_note = matches!(message, Message::Note(_));
                    drop(bytes);
                    if hear(message).is_break() {
                        return Ok(Turn::Done);
                    } else if is_note && hands_notes_over {
                        return Ok(Turn::HasNotes);
                    }
                }
            }
        }
        Ok(Turn::Unfinished)
    }

    /// For a sender that has sent all.
    fn rest(&mut self) -> Turn {
        match self.purpose {
            Purpose::Closing => return Turn::Done,
            Purpose::Beats(_) if self.is_overdue() => return Turn::Done,
            Purpose::Beats(_) => _ = self.deadline.get_or_insert_with(|| after(IDLE_LIFE)),
            Purpose::Notes(_) | Purpose::Hearing(_) => self.deadline = None,
        }
        Turn::Waits
    }

    fn is_overdue(&self) -> bool {
        self.deadline.is_some_and(|it| it <= now())
    }
}
