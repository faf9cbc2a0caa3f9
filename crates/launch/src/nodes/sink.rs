//! What a launcher, a relay or a warden does with all that comes from its machine's nodes.

use super::leftovers::Leftovers;
use super::output::Stream;
use crate::event::News;
use lockclock_protocol::Slot;
use lockclock_protocol::restart::Rewrite;
use std::io::PipeReader;

/// Where the news and the output of a machine's nodes go. Any thread may call it.
pub trait Sink: Send + Sync + 'static {
    fn hear(&self, slot: Slot, news: News);
    fn show(&self, stream: Stream, bytes: &[u8]);
    /// The program has changed output that has been shown. An error says why the job must stop instead.
    fn rewrite(&self, rewrite: Result<Rewrite, String>);
    /// Whether `main` is to be brought back here from a checkpoint, with what its [`Spool`](super::spool::Spool) held.
    fn revives_main(&self) -> bool {
        false
    }
    /// All that was written before `Local::flush_output` has been shown.
    fn note_flushed(&self) {}
    /// Whether output is shown at once on this process's own streams, so that a worker could write there itself.
    fn is_own_streams(&self) -> bool {
        false
    }
    /// The program has ended by itself, and all that its workers wrote has been shown.
    fn take_over(&self, leftovers: Leftovers);
    /// The pipe through which this process gives the program its input, if it does.
    fn input_pipe(&self) -> Option<PipeReader> {
        None
    }
    /// How many bytes have been read from that.
    fn input_used(&self) -> u64 {
        0
    }
}
