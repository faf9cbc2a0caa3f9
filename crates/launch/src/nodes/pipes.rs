//! Gathers output that needs no tags and no mending of lines, as a threads program's.
//!
//! All workers write to one pipe, which keeps the order of their writes. Unlike a socket it can be opened by name, as a
//! child's `>/dev/stderr` does. But it carries nothing else, so a request to flush comes on a socket beside it. That is answered when all
//! that the pipe held at that time has been handed on.

use super::output::{CHUNK_BYTES, Gatherer, RELIEF_POLL};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{ioctl_fionread, read, retry_on_intr};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixDatagram;
use std::sync::atomic::Ordering::Relaxed;

/// As [`gather`](super::output::gather). Gives the end for the workers, and the socket on which a byte has `flushed` called.
pub fn gather(
    sink: impl Fn(&[u8]) + Send + 'static,
    flushed: impl Fn() + Send + 'static,
) -> io::Result<(OwnedFd, OwnedFd, Gatherer)> {
    let (reader, writer) = io::pipe()?;
    let (inbox, bell) = UnixDatagram::pair()?;
    let gatherer = Gatherer::start(move |is_relieved| {
        let (mut buffer, patience) = (vec![0; CHUNK_BYTES], RELIEF_POLL.try_into().ok());
        let mut pass_on = |most: usize| {
            let count =
                retry_on_intr(|| read(&reader, &mut buffer[..most.min(CHUNK_BYTES)])).expect("it is a pipe");
            sink(&buffer[..count]);
            count
        };
        loop {
            let mut ready = [PollFd::new(&reader, PollFlags::IN), PollFd::new(&inbox, PollFlags::IN)];
            retry_on_intr(|| poll(&mut ready, patience.as_ref())).expect("both are open");
            let [has_bytes, has_question] = ready.map(|it| !it.revents().is_empty());
            let (is_asked, is_last) =
                (has_question && inbox.recv(&mut [0]).is_ok(), is_relieved.load(Relaxed));
            if is_asked || is_last {
                let mut left = ioctl_fionread(&reader).expect("it is a pipe") as usize;
                while left > 0
                    && let count @ 1.. = pass_on(left)
                {
                    left -= count;
                }
            } else if has_bytes && pass_on(CHUNK_BYTES) == 0 {
                break;
            }
            if is_asked {
                flushed();
            }
            if is_last {
                break;
            }
        }
        reader.into()
    })?;
    Ok((writer.into(), bell.into(), gatherer))
}
