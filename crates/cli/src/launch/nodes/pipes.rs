//! Gathers output that needs no tags and no mending of lines, as a threads program's.
//!
//! All workers write to one pipe, which keeps the order of their writes. Unlike a socket it can be opened by name, as a
//! child's `>/dev/stderr` does. But it carries nothing else, so questions come on a socket beside it. Each is answered when all
//! that the pipe held at that time has been handed on.

use super::output::{CHUNK_BYTES, Gatherer, RELIEF_POLL};
use lockclock_node::seal::random;
use lockclock_sys::descriptor::send_file;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::fstat;
use rustix::io::{ioctl_fionread, read, retry_on_intr};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use std::io::{self, IoSliceMut, PipeReader};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::atomic::Ordering::Relaxed;

/// Where the gatherer of a pipe takes questions.
pub enum Questions {
    /// From this process. Any byte has it call `flushed`.
    Own(OwnedFd),
    /// Under this name, from a worker that [asks](lockclock_sys::descriptor::ask_for_output) for this process's standard output.
    Named(String),
}

/// As [`gather`](super::output::gather).
pub fn gather(
    gives_file: bool,
    sink: impl Fn(&[u8]) + Send + 'static,
    flushed: impl Fn() + Send + 'static,
) -> io::Result<(OwnedFd, Questions, Gatherer)> {
    let (reader, writer) = io::pipe()?;
    let (inbox, questions) = if gives_file {
        let name = format!("lockclock-output/{:016x}", u64::from_le_bytes(random()));
        (UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(&name)?)?, Questions::Named(name))
    } else {
        UnixDatagram::pair().map(|(inbox, own)| (inbox, Questions::Own(own.into())))?
    };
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
            let (question, is_last) =
                (has_question.then(|| files_in(&inbox)).flatten(), is_relieved.load(Relaxed));
            if question.is_some() || is_last {
                let mut left = ioctl_fionread(&reader).expect("it is a pipe") as usize;
                while left > 0
                    && let count @ 1.. = pass_on(left)
                {
                    left -= count;
                }
            } else if has_bytes && pass_on(CHUNK_BYTES) == 0 {
                break;
            }
            match question.as_deref() {
                // With no answer it goes on writing here.
                Some([proof, asker]) if gives_file && is_end_of(proof, &reader) => {
                    _ = send_file(asker.as_fd(), io::stdout().as_fd())
                }
                Some(_) if !gives_file => flushed(),
                _ => {}
            }
            if is_last {
                break;
            }
        }
        reader.into()
    })?;
    Ok((writer.into(), questions, gatherer))
}

/// Takes a question, and gives the descriptors that came with it.
fn files_in(inbox: &UnixDatagram) -> Option<Vec<OwnedFd>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
    recvmsg(inbox, &mut [IoSliceMut::new(&mut [0])], &mut control, flags).ok()?;
    let files =
        |message| if let RecvAncillaryMessage::ScmRights(files) = message { Some(files) } else { None };
    Some(control.drain().filter_map(files).flatten().collect())
}

/// Anyone can send to a name. Only a process of the job's has its pipe.
fn is_end_of(proof: &OwnedFd, pipe: &PipeReader) -> bool {
    let [its, own] = [proof.as_fd(), pipe.as_fd()].map(|it| fstat(it).map(|it| (it.st_dev, it.st_ino)));
    its.is_ok() && its == own
}
