//! A readable account of one run: the simulator's and the protocol's log lines, each with its time and actor.

use lockclock_memory::Address;
use lockclock_protocol::{Slot, WorkerId};
use std::cell::{Cell, RefCell};
use std::fmt;
use std::sync::Once;
use std::time::Duration;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::fmt::format::{DefaultFields, FormatFields, Writer};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

/// Who is acting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Actor {
    /// Whatever makes machines fail.
    Fate,
    /// A machine's warden, by its place in the host list.
    Warden(u16),
    /// A node.
    Node(Slot),
    /// A worker.
    Worker(WorkerId),
}

/// One line of the account.
pub struct Line<'a> {
    /// True time.
    pub time: Duration,
    /// Who acted.
    pub actor: Actor,
    /// Programs, faults and views are `INFO`, rings and nodes' decisions `DEBUG`, and messages between nodes `TRACE`.
    pub level: Level,
    /// What happened.
    pub text: &'a str,
}

type Reader = Box<dyn FnMut(Line<'_>)>;

thread_local! {
    static TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static ACTOR: Cell<Actor> = const { Cell::new(Actor::Fate) };
    static READER: RefCell<Option<Reader>> = const { RefCell::new(None) };
}

pub(crate) fn set_time(time: Duration) {
    TIME.set(time);
}

pub(crate) fn set_actor(actor: Actor) {
    ACTOR.set(actor);
}

/// Hands `reader` every line of this thread from now on.
pub fn follow(reader: impl FnMut(Line<'_>) + 'static) {
    static SUBSCRIBE: Once = Once::new();
    SUBSCRIBE.call_once(|| {
        _ = tracing::subscriber::set_global_default(tracing_subscriber::registry().with(ToReader));
        // A line that another thread first met just now would stay switched off for good.
        tracing::callsite::rebuild_interest_cache();
    });
    READER.set(Some(Box::new(reader)));
}

struct ToReader;

impl<S: Subscriber> Layer<S> for ToReader {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        READER.with_borrow_mut(|reader| {
            let Some(reader) = reader else { return };
            let mut text = String::new();
            _ = DefaultFields::new().format_fields(Writer::new(&mut text), event);
            reader(Line {
                time: TIME.get(),
                actor: ACTOR.get(),
                level: *event.metadata().level(),
                text: &text,
            });
        });
    }
}

impl fmt::Display for Actor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Fate => f.pad("**"),
            Self::Warden(machine) => f.pad(&format!("m{machine}")),
            Self::Node(slot) => f.pad(&format!("n{}", slot.0)),
            Self::Worker(worker) => f.pad(&format!("w{}", worker.0)),
        }
    }
}

impl fmt::Display for Line<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:11.6} {:3} {}", self.time.as_secs_f64(), self.actor, self.text)
    }
}

/// Bytes at an address, with the place written as a patch writes it.
pub(crate) struct Bytes<'a>(pub Address, pub &'a [u8]);

impl fmt::Display for Bytes<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN: usize = 16;
        let Self(at, bytes) = *self;
        write!(f, "{}: {:?} ", at.page().0, at.offset()..at.offset() + bytes.len())?;
        write!(f, "{:?}{}", &bytes[..bytes.len().min(SHOWN)], if bytes.len() > SHOWN { "..." } else { "" })
    }
}
