//! The log that `LOCKCLOCK_LOG` asks for. Without it no subscriber is installed, and a statement costs one comparison.

use anyhow::Context;
use std::{env, fmt, io};
use tracing::{Event, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::{FormatEvent, FormatFields, Writer};
use tracing_subscriber::fmt::time::{FormatTime, SystemTime};
use tracing_subscriber::fmt::{FmtContext, layer};
use tracing_subscriber::prelude::*;
use tracing_subscriber::registry::LookupSpan;

const VARIABLE: &str = "LOCKCLOCK_LOG";

/// Sends this process's log to standard error, if one is asked for. Each line names the process as `speaker`.
pub fn start(speaker: String) -> anyhow::Result<()> {
    let Some(choice) = env::var(VARIABLE).ok().filter(|choice| !choice.is_empty()) else { return Ok(()) };
    let targets = parse(&choice).with_context(|| {
        format!(
            "{VARIABLE}={choice} is not understood; try `debug`, or `info,lockclock_protocol::lock=debug`"
        )
    })?;
    let lines = layer().with_writer(io::stderr).log_internal_errors(false).event_format(Line { speaker });
    Ok(tracing::subscriber::set_global_default(tracing_subscriber::registry().with(targets).with(lines))?)
}

/// A word that is neither a level nor one of our modules would choose nothing, so it must be a mistake.
fn parse(choice: &str) -> Option<Targets> {
    let is_ours = |(target, _): (&str, _)| target.starts_with("lockclock") || target == "raft";
    choice.parse().ok().filter(|targets: &Targets| targets.iter().all(is_ours))
}

/// The time, the level, the process, the module, and then the statement.
struct Line {
    speaker: String,
}

impl<S: Subscriber + for<'a> LookupSpan<'a>, N: for<'a> FormatFields<'a> + 'static> FormatEvent<S, N>
    for Line
{
    fn format_event(&self, context: &FmtContext<S, N>, mut out: Writer, event: &Event) -> fmt::Result {
        SystemTime.format_time(&mut out)?;
        write!(out, " {:5} {} {}: ", event.metadata().level(), self.speaker, event.metadata().target())?;
        context.format_fields(out.by_ref(), event)?;
        writeln!(out)
    }
}
