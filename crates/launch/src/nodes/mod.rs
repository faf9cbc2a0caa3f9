//! The processes of a job's nodes, here (`local`) or far away (`ssh` and `relay`), and their workers' output.

pub mod backlog;
pub mod console;
mod errors;
pub mod guard;
pub mod layout;
pub mod leftovers;
pub mod local;
pub mod logins;
pub mod output;
mod pieces;
mod pipes;
pub mod privileges;
pub mod relay;
pub mod rewrites;
pub mod sink;
pub mod spool;
pub mod ssh;
pub mod tether;

use super::cluster::Role;
use super::event::{Event, News};
use super::report::{Progress, Report};
use super::setting::Setting;
use super::shape::{Shape, is_one_place};
use super::signals::{self, Stage};
use crate::status::socket;
use console::Console;
use local::Local;
use lockclock_node::control::{Notice, Order};
use lockclock_protocol::Slot;
use lockclock_protocol::job::Mode;
use lockclock_protocol::restart::Rewrite;
use lockclock_sys::process::{FILES_VARIABLE, MACHINES_VARIABLE, NO_INPUT_VARIABLE};
use output::{Stream, Style};
use sink::Sink;
use std::collections::BTreeSet;
use std::env;
use std::ffi::OsString;
use std::io::{self, IsTerminal};
use std::process::Stdio;
use std::sync::Arc;
use std::sync::mpsc::Sender;

/// Tells workers, whose output is a socket, that it ends on a terminal and should come line by line.
const TERMINAL_VARIABLE: &str = "LOCKCLOCK_TERMINAL";
/// Tells threads that each is to write its own output, so that its lines bear its number and not `main`'s.
const TAGGED_VARIABLE: &str = "LOCKCLOCK_TAGGED";

/// The nodes that a launcher has started. Dropping this kills them, and waits for their last output.
pub trait Nodes {
    /// Sends an order without waiting. A node that is gone, or has long been stopped, misses it.
    fn order(&mut self, slot: Slot, order: &Order);
    /// Reaps processes that have ended.
    fn tidy(&mut self);
    /// Whether their news may be waiting behind output that its reader has yet to take.
    fn is_held_up(&self) -> bool {
        false
    }
    /// Waits for the last output of all but the `lost`, and names a node some of whose output may not have come.
    fn close(&mut self, _lost: &BTreeSet<Slot>) -> Option<Slot> {
        None
    }
    /// The program has ended by itself. So what it has started is to run on, and its output is still to be shown.
    fn spare_children(&mut self);
}

/// Starts this launcher's nodes. `socket` is where it answers `status`.
pub fn start(
    setting: &Setting,
    socket: &str,
    events: Sender<Event>,
    report: Arc<Report>,
) -> anyhow::Result<Box<dyn Nodes>> {
    let style = Style { merged: is_one_place(), ..style(setting) };
    let audience = Arc::new(Here { console: Console::new(events.clone()), events, report });
    let mut environment = environment(setting);
    Ok(if setting.cluster.role == Role::Head {
        Box::new(ssh::Remote::start(setting, environment, style, audience)?)
    } else {
        environment.push((socket::VARIABLE.into(), socket.into()));
        Box::new(Local::start(
            setting.own_slots(),
            &setting.program,
            environment,
            style,
            Stdio::inherit(),
            audience,
        )?)
    })
}

/// How a job's output is treated. One that has asked for `restart` keeps its two streams apart, so that errors wait for no checkpoint.
pub fn style(setting: &Setting) -> Style {
    let whole_lines = matches!(setting.job.mode, Mode::Ranks(2..));
    let file = if setting.checkpoints.is_some() { setting.ends.output_shape.clone() } else { Shape::own() };
    let errors_are_file = if setting.checkpoints.is_some() {
        setting.ends.errors_are_file
    } else {
        super::ends::errors_are_file()
    };
    Style {
        file: file.filter(|_| !whole_lines && !setting.tags_output),
        errors_are_file: errors_are_file && !whole_lines && !setting.tags_output,
        whole_lines,
        tagged: setting.tags_output,
        merged: setting.is_best_effort() && setting.ends.is_one_place,
        is_piped: setting.job.mode == Mode::Threads && !setting.tags_output,
        redraws: io::stdout().is_terminal() || setting.ends.is_terminal,
    }
}

/// What the workers of a job are given.
pub fn environment(setting: &Setting) -> Vec<(OsString, OsString)> {
    let machines = if setting.cluster.role == Role::Emulating { 1 } else { setting.job.machines };
    let terminal = io::stdout().is_terminal().then(|| (TERMINAL_VARIABLE.into(), "1".into()));
    let tagged = setting.tags_output.then(|| (TAGGED_VARIABLE.into(), "1".into()));
    let no_input = super::stdin::was_closed().then(|| (NO_INPUT_VARIABLE.into(), "1".into()));
    let are_files = super::ends::are_files();
    let files: String =
        ('0'..).zip(are_files).filter_map(|(digit, is_file)| is_file.then_some(digit)).collect();
    let own = || {
        env::vars_os()
            .filter(|(name, _)| name != NO_INPUT_VARIABLE)
            .chain([
                (MACHINES_VARIABLE.into(), machines.to_string().into()),
                (FILES_VARIABLE.into(), files.into()),
            ])
            .chain(terminal)
            .chain(tagged)
            .chain(no_input)
            .collect()
    };
    setting.environment.clone().unwrap_or_else(own)
}

/// Where news and output end up, from nodes near and far.
struct Here {
    events: Sender<Event>,
    console: Console,
    report: Arc<Report>,
}

impl Here {
    fn tell(&self, event: Event) {
        // Nobody listens once the job's status is settled.
        let _ = self.events.send(event);
    }
}

impl Sink for Here {
    fn hear(&self, slot: Slot, news: News) {
        if let News::Notice(notice) = &news {
            self.report.trace().hear(slot, notice);
            match notice {
                Notice::Joined => signals::note_begun(),
                Notice::Ended(ending) => signals::note_stage(Stage::Ended(ending.status)),
                _ => {}
            }
        }
        match news {
            News::Notice(Notice::Sample(_)) => {}
            News::Notice(Notice::Profile(update)) => self.report.hear(Progress::Profile(update)),
            news => self.tell(Event::News(slot, news)),
        }
    }

    fn rewrite(&self, rewrite: Result<Rewrite, String>) {
        rewrite.and_then(|it| rewrites::apply(&it)).unwrap_or_else(|reason| self.tell(Event::Spoilt(reason)));
    }

    fn is_own_streams(&self) -> bool {
        true
    }

    fn take_over(&self, leftovers: leftovers::Leftovers) {
        leftovers.show_here();
    }

    fn show(&self, stream: Stream, bytes: &[u8]) {
        self.console.write(stream, bytes);
    }
}
