//! Raft's library logs with `slog`. This passes its lines on to `tracing`, under the target `raft`.

use slog::{Drain, KV, Key, Level, Logger, Never, OwnedKVList, Record, Serializer};
use std::fmt;

pub fn logger() -> Logger {
    Logger::root(ToTracing, slog::o!())
}

struct ToTracing;

impl Drain for ToTracing {
    type Ok = ();
    type Err = Never;

    fn log(&self, record: &Record, _: &OwnedKVList) -> Result<(), Never> {
        match record.level() {
            Level::Critical | Level::Error | Level::Warning => {
                tracing::warn!(target: "raft", "{}", Line(record))
            }
            Level::Info => tracing::info!(target: "raft", "{}", Line(record)),
            Level::Debug | Level::Trace => tracing::debug!(target: "raft", "{}", Line(record)),
        }
        Ok(())
    }
}

/// A record's message, and then its fields.
struct Line<'a>(&'a Record<'a>);

impl fmt::Display for Line<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.0.msg())?;
        self.0.kv().serialize(self.0, &mut Fields(f)).map_err(|_| fmt::Error)
    }
}

struct Fields<'a, 'b>(&'a mut fmt::Formatter<'b>);

impl Serializer for Fields<'_, '_> {
    fn emit_arguments(&mut self, key: Key, value: &fmt::Arguments) -> slog::Result {
        Ok(write!(self.0, " {key}={value}")?)
    }
}
