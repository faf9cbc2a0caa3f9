//! The far end of an ssh connection: starts one machine's nodes, and passes on all that concerns them.
//!
//! The plan, with the key in it, arrives on standard input. When that closes, everything here is killed.

use super::Nodes;
use super::local::{Local, Sink};
use super::output::{Stream, Style};
use crate::launch::event::News;
use anyhow::{Context, bail};
use lockclock_node::control::{self, Order};
use lockclock_protocol::Slot;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::ffi::OsString;
use std::io::{self, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread;

/// The relay's first line. What comes before it is the chatter of a shell's start-up files.
pub const GREETING: &str = "lockclock relay\n";

/// From the head to a relay.
#[derive(Serialize, Deserialize)]
pub enum Down {
    /// The first message.
    Start {
        slots: Range<u16>,
        style: Style,
        directory: PathBuf,
        environment: Vec<(OsString, OsString)>,
    },
    Order(Slot, Order),
    /// The job's input, or its end if empty. The next piece follows [`Up::InputTaken`].
    Input(ByteBuf),
}

/// From a relay to the head.
#[derive(Serialize, Deserialize)]
pub enum Up {
    News(Slot, News),
    Output(Stream, ByteBuf),
    InputTaken,
}

struct Head;

impl Head {
    fn tell(message: &Up) {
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
}

/// Serves the head until it hangs up.
pub fn serve(program: &[OsString]) -> anyhow::Result<u8> {
    io::stdout().write_all(GREETING.as_bytes())?;
    let mut messages = control::messages(io::stdin());
    let Some(Down::Start { slots, style, directory, environment }) = messages.next() else {
        bail!("a relay is started by `lockclock run --hosts`");
    };
    std::env::set_current_dir(&directory).with_context(|| {
        format!("the working directory must exist on every machine, and {} does not", directory.display())
    })?;
    let (input, mut feed) = io::pipe()?;
    let mut nodes = Local::start(slots, program, environment, style, input.into(), Arc::new(Head))?;
    let (pieces, to_feed) = mpsc::channel::<ByteBuf>();
    thread::spawn(move || {
        for piece in to_feed.iter().take_while(|piece| !piece.is_empty()) {
            feed.write_all(&piece)?;
            Head::tell(&Up::InputTaken);
        }
        io::Result::Ok(())
    });
    for message in messages {
        match message {
            Down::Order(slot, order) => nodes.order(slot, &order),
            Down::Input(piece) => drop(pieces.send(piece)),
            Down::Start { .. } => bail!("the head said start twice"),
        }
        nodes.tidy();
    }
    Ok(0)
}
