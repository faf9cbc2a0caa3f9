//! The far end of an ssh connection: starts one machine's nodes, and passes on all that concerns them.
//!
//! The plan, with the key in it, arrives on standard input. When that closes, everything here is killed. The relay's
//! last word says that all output has been sent, so a connection that ends without it may have lost some.

use super::Nodes;
use super::leftovers::{Farewell, Leftovers};
use super::local::Local;
use super::output::{Stream, Style};
use super::sink::Sink;
use super::tether::Tether;
use crate::event::News;
use crate::signals;
use crate::status::socket;
use crate::surroundings::Surroundings;
use crate::threads;
use anyhow::bail;
use lockclock_node::control::{self, Order};
use lockclock_protocol::Slot;
use lockclock_protocol::restart::Rewrite;
use lockclock_sys::descendants::end_descendants;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Write};
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

/// The relay's first line. What comes before it is the chatter of a shell's start-up files.
pub const GREETING: &str = "lockclock relay\n";
/// How often it looks whether the program has read all the input that there is.
const DRAIN_GAP: Duration = Duration::from_millis(20);

/// What a relay is to run. It is not on ssh's command line, which the user's login shell would interpret.
#[derive(Serialize, Deserialize)]
pub struct Start {
    pub name: String,
    pub slots: Range<u16>,
    pub program: Vec<OsString>,
    pub style: Style,
    pub surroundings: Surroundings,
    /// If not, the program's reads are to fail, as the head's would.
    pub has_readable_input: bool,
    /// Whether that is `/dev/null`, which the program is then to have too.
    pub has_null_input: bool,
    /// How long the head may be out of reach.
    pub patience: Duration,
}

/// From the head to a relay.
#[derive(Serialize, Deserialize)]
pub enum Down {
    /// The first message.
    Start(Box<Start>),
    Order(Slot, Order),
    /// The next piece follows [`Up::InputTaken`].
    Input(Input),
    /// The answer to [`Up::Query`], as JSON. It is empty if there is none.
    Picture(ByteBuf),
    /// See [`Nodes::spare_children`].
    SpareChildren,
    /// The answer to [`Up::Mark`].
    Marked,
}

/// The next that the job's input has.
#[derive(Serialize, Deserialize)]
pub enum Input {
    Piece(ByteBuf),
    End,
    /// Why the rest cannot be read.
    Failure(String),
}

/// From a relay to the head.
#[derive(Serialize, Deserialize)]
pub enum Up {
    News(Slot, News),
    Output(Stream, ByteBuf),
    Rewrite(Result<Rewrite, String>),
    InputTaken,
    /// The program has read so many bytes of its input.
    InputUsed(u64),
    /// The job must stop, for this reason.
    Stop(String),
    /// Someone on the relay's machine wants a picture of the job.
    Query,
    /// To be answered once all output before it has been shown.
    Mark,
    Beat,
    /// None of the job's nodes and workers is left here, and all their output has been sent.
    Closed,
    /// It may follow that, if the program has left children.
    Left(Farewell),
}

struct Head {
    input: Arc<Gauge>,
    leftovers: Mutex<Option<Leftovers>>,
}

impl Head {
    fn tell(message: &Up) {
        // If the head is gone, this process's input ends too.
        let _ = control::send(io::stdout().lock(), message);
    }
}

impl Sink for Head {
    fn hear(&self, slot: Slot, news: News) {
        Self::tell(&Up::News(slot, news));
    }

    fn show(&self, stream: Stream, bytes: &[u8]) {
        Self::tell(&Up::Output(stream, ByteBuf::from(bytes)));
    }

    fn rewrite(&self, rewrite: Result<Rewrite, String>) {
        match rewrite {
            Ok(whole) => super::rewrites::in_pieces(&[whole]).for_each(|it| Self::tell(&Up::Rewrite(Ok(it)))),
            failure => Self::tell(&Up::Rewrite(failure)),
        }
    }

    fn note_flushed(&self) {
        Self::tell(&Up::Mark);
    }

    fn input_pipe(&self) -> Option<PipeReader> {
        self.input.pipe.try_clone().ok()
    }

    fn input_used(&self) -> u64 {
        self.input.used()
    }

    fn take_over(&self, leftovers: Leftovers) {
        *self.leftovers.lock().expect("a panic aborts") = Some(leftovers);
    }
}

/// Serves the head until it hangs up.
pub fn serve() -> anyhow::Result<u8> {
    signals::start(false);
    signals::follow_head();
    io::stdout().write_all(GREETING.as_bytes())?;
    let mut messages = control::messages(io::stdin());
    let Some(Down::Start(start)) = messages.next() else {
        bail!("a relay is started by `lockclock run --hosts`");
    };
    let Start { name, slots, program, style, surroundings, has_readable_input, has_null_input, patience } =
        *start;
    let mut environment = surroundings.enter()?;
    let tether = Tether::new(patience, || Head::tell(&Up::Beat), || false);
    let (asked, askers) = mpsc::channel();
    let status =
        socket::listen(&name, move |asker| asked.send(asker).map_or((), |()| Head::tell(&Up::Query)))?;
    environment.push((socket::VARIABLE.into(), status.into()));
    let (pipe, writer) = io::pipe()?;
    rustix::io::ioctl_fionbio(&writer, true)?;
    let gauge = Arc::new(Gauge { pipe: pipe.try_clone()?, written: Mutex::new(0) });
    let input = match (has_readable_input, has_null_input) {
        (true, false) => pipe.into(),
        (true, true) => File::open("/dev/null")?.into(),
        (false, _) => File::create("/dev/null")?.into(),
    };
    let (head, has_input) =
        (Arc::new(Head { input: gauge.clone(), leftovers: Mutex::default() }), slots.start == 0);
    let ((marked, marks), keeps_turns) = (mpsc::channel(), style.is_piped);
    let mut nodes = Local::start(slots, &program, environment, style, input, head.clone())?;
    if keeps_turns {
        nodes.open_turnstile(move |flushes| {
            Head::tell(&Up::Mark);
            marks.iter().take(flushes + 1).for_each(drop);
        })?;
    }
    let ((inputs, to_feed), fed) = (mpsc::channel(), gauge.clone());
    threads::spawn(move || feed(writer, &fed, &to_feed));
    let is_busy = Arc::new(AtomicBool::new(true));
    let busy = is_busy.clone();
    let close = move |nodes: Local| {
        drop(nodes);
        busy.store(false, SeqCst);
        if has_input {
            Head::tell(&Up::InputUsed(gauge.used()));
        }
        Head::tell(&Up::Closed);
        let leftovers = head.leftovers.lock().expect("a panic aborts").take();
        leftovers.map_or(Ok(()), |it| it.send_on(Up::Left))
    };
    while let Some(message) = messages.next() {
        tether.note_heard();
        match message {
            Down::Order(slot, order) => {
                if let Order::Signal(signal) = order {
                    signals::note_for_job(signal.number);
                }
                nodes.order(slot, &order)
            }
            Down::SpareChildren => {
                nodes.spare_children();
                // A child may read on, so the head does not hang up until the relay has closed.
                if has_input {
                    threads::spawn(move || pass_input_on(messages, &inputs, &is_busy));
                    return Ok(close(nodes).map(|()| 0)?);
                }
            }
            // The feeder leaves at the input's end.
            Down::Input(input) => drop(inputs.send(input)),
            Down::Picture(json) => socket::send(askers.try_recv().into_iter().collect(), json.into_vec()),
            Down::Marked => marked.send(())?,
            Down::Start(_) => bail!("the head said start twice"),
        }
        nodes.tidy();
    }
    close(nodes)?;
    Ok(0)
}

/// After the program's end: takes the head's messages for the sake of the input alone. If the head hangs up while the
/// relay is `busy`, all ends, since a child must not take that for the end of its input.
fn pass_input_on(messages: impl Iterator<Item = Down>, inputs: &Sender<Input>, busy: &AtomicBool) {
    for message in messages {
        if let Down::Input(input) = message {
            // The feeder leaves at the input's end.
            drop(inputs.send(input));
        }
    }
    if busy.load(SeqCst) {
        end_descendants(&[]);
        std::process::exit(1);
    }
}

/// Tells how much the program has taken from its pipe.
struct Gauge {
    pipe: PipeReader,
    /// It is locked during each write.
    written: Mutex<u64>,
}

impl Gauge {
    fn unread(&self) -> u64 {
        rustix::io::ioctl_fionread(&self.pipe).expect("it is a pipe")
    }

    fn used(&self) -> u64 {
        let written = self.written.lock().expect("a panic aborts");
        written.saturating_sub(self.unread())
    }

    fn await_use(&self) {
        while self.unread() > 0 {
            thread::sleep(DRAIN_GAP);
        }
    }

    fn write(&self, pipe: &PipeWriter, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            retry_on_intr(|| poll(&mut [PollFd::new(pipe, PollFlags::OUT)], None))?;
            let mut written = self.written.lock().expect("a panic aborts");
            match rustix::io::write(pipe, bytes) {
                Ok(count) => (bytes, *written) = (&bytes[count..], *written + count as u64),
                Err(Errno::AGAIN) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

/// Fills the program's pipe. Closing that says that the input is complete, so only [`Input::End`] does.
fn feed(pipe: PipeWriter, gauge: &Gauge, inputs: &Receiver<Input>) {
    for (index, input) in inputs.iter().enumerate() {
        match input {
            Input::Piece(piece) => match gauge.write(&pipe, &piece) {
                Err(error) => Head::tell(&Up::Stop(format!("cannot pass on standard input: {error}"))),
                Ok(()) => {
                    // The head may only have looked at the first piece.
                    if index == 0 {
                        gauge.await_use();
                        Head::tell(&Up::InputUsed(gauge.used()));
                    }
                    Head::tell(&Up::InputTaken);
                }
            },
            Input::End => return,
            Input::Failure(reason) => {
                // A program that ends before it has read so far would not have met the error.
                gauge.await_use();
                Head::tell(&Up::Stop(reason));
            }
        }
    }
    std::mem::forget(pipe);
}
