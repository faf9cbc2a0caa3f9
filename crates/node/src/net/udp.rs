//! A UDP socket that moves many datagrams with each system call.

use super::send_thread::SendThread;
use smallvec::SmallVec;
use socket2::{Domain, SockAddr, Socket, Type};
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, Mutex, MutexGuard};

/// The largest IP packet that a node sends by UDP, whatever the route allows: a jumbo frame.
pub const MAX_MTU: usize = 9000;
/// Datagrams in one system call. Each call prepares so many headers, and most move only a few.
const BATCH: usize = 16;
/// The socket buffers to ask for. The kernel gives at most `net.core.rmem_max` and `wmem_max`.
const BUFFER_BYTES: usize = 16 << 20;
/// Bytes kept while the kernel's buffer is full. Beyond that they are dropped, and the link sends again.
const MAX_BACKLOG: usize = 4 << 20;

/// The bytes of IP and UDP headers on a datagram.
pub fn header_bytes(address: SocketAddr) -> usize {
    if address.is_ipv4() { 20 + 8 } else { 40 + 8 }
}

/// What the socket has sent and failed to send.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sent {
    pub datagrams: u64,
    /// Headers included.
    pub bytes: u64,
    pub dropped: u64,
}

/// Room for one batch of received datagrams.
pub struct Inbox {
    buffers: Box<[[u8; MAX_MTU]]>,
    lengths: Vec<usize>,
}

impl Inbox {
    pub fn new() -> Self {
        Self { buffers: vec![[0; MAX_MTU]; BATCH].into(), lengths: Vec::with_capacity(BATCH) }
    }

    pub fn is_empty(&self) -> bool {
        self.lengths.is_empty()
    }

    /// Whether the last batch may have left more in the socket.
    pub fn is_full(&self) -> bool {
        self.lengths.len() == BATCH
    }

    pub fn take_datagrams(&mut self) -> impl Iterator<Item = &mut [u8]> {
        self.lengths.drain(..).zip(&mut self.buffers).map(|(length, buffer)| &mut buffer[..length])
    }
}

/// A node's one UDP socket, and the datagrams waiting to leave by it.
pub struct Udp {
    socket: Arc<Socket>,
    exit: Arc<Exit>,
    backlog: Backlog,
    send_thread: Option<SendThread<Backlog>>,
}

#[derive(Default)]
struct Backlog {
    /// The waiting datagrams, one after another.
    bytes: Vec<u8>,
    /// Each one's peer and length.
    waiting: Vec<(usize, usize)>,
}

/// The socket's sending side, which either thread may use.
struct Exit {
    socket: Arc<Socket>,
    peers: Vec<SockAddr>,
    header_bytes: usize,
    sent: Mutex<Sent>,
}

fn message(data: &mut libc::iovec) -> libc::mmsghdr {
    // SAFETY: the struct has private padding on some targets, and all zeroes is a valid value of it.
    let mut message: libc::mmsghdr = unsafe { std::mem::zeroed() };
    message.msg_hdr.msg_iov = data;
    message.msg_hdr.msg_iovlen = 1;
    message
}

impl Udp {
    pub fn bind(address: SocketAddr, peers: &[SocketAddr]) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        socket.set_send_buffer_size(BUFFER_BYTES)?;
        socket.bind(&address.into())?;
        let (socket, peers) = (Arc::new(socket), peers.iter().map(|&peer| peer.into()).collect());
        let exit = Exit {
            socket: socket.clone(),
            peers,
            header_bytes: header_bytes(address),
            sent: Mutex::default(),
        };
        Ok(Self { socket, exit: Arc::new(exit), backlog: Backlog::default(), send_thread: None })
    }

    /// What the kernel has no room for is lost there, and the link sends it again.
    pub fn start_send_thread(&mut self, is_eager: bool) -> io::Result<()> {
        let exit = self.exit.clone();
        let send = move |backlog: &mut Backlog| {
            exit.flush(backlog);
            if !backlog.waiting.is_empty() {
                exit.sent().dropped += std::mem::take(backlog).waiting.len() as u64;
            }
        };
        self.send_thread = Some(SendThread::start(send, is_eager)?);
        Ok(())
    }

    pub fn send_thread(&self) -> Option<&SendThread<impl Sized>> {
        self.send_thread.as_ref()
    }

    pub fn sent(&self) -> Sent {
        *self.exit.sent()
    }

    pub fn socket(&self) -> &Arc<Socket> {
        &self.socket
    }

    pub fn fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }

    /// Fills `inbox` with what has arrived, if it is empty. Senders' addresses prove nothing, and are not asked for.
    pub fn receive(&self, inbox: &mut Inbox) {
        if !inbox.is_empty() {
            return;
        }
        let mut data: [_; BATCH] = std::array::from_fn(|index| libc::iovec {
            iov_base: inbox.buffers[index].as_mut_ptr().cast(),
            iov_len: MAX_MTU,
        });
        let mut messages = data.each_mut().map(message);
        let (no_flags, no_timeout) = (0_usize, std::ptr::null_mut::<libc::timespec>());
        // SAFETY: no safe wrapper of this call is free of allocation, and libc's makes it a point of cancellation, at
        // two atomic operations. Each of the `BATCH` messages points to a buffer of the stated length, and all of them
        // outlive the call.
        let count = unsafe {
            libc::syscall(libc::SYS_recvmmsg, self.fd(), messages.as_mut_ptr(), BATCH, no_flags, no_timeout)
        };
        inbox.lengths.extend(messages[..count.max(0) as usize].iter().map(|one| one.msg_len as usize));
    }

    /// Queues the datagram that `write` appends to a buffer.
    pub fn queue(&mut self, peer: usize, write: impl FnOnce(&mut Vec<u8>)) {
        let Backlog { bytes, waiting } = &mut self.backlog;
        let start = bytes.len();
        if start >= MAX_BACKLOG {
            self.exit.sent().dropped += 1;
            return;
        }
        write(bytes);
        waiting.push((peer, bytes.len() - start));
        if waiting.len() == BATCH {
            self.exit.flush(&mut self.backlog);
        }
    }

    /// Whether the kernel had no room for something, so that [`Self::flush`] is due again soon.
    pub fn has_backlog(&self) -> bool {
        !self.backlog.waiting.is_empty()
    }

    /// Sends as much as the kernel takes, after all that came before.
    pub fn flush(&mut self) {
        self.send_thread.iter().for_each(SendThread::catch_up);
        self.exit.flush(&mut self.backlog);
    }

    /// The same, but the send thread may do it, in its own time.
    pub fn hand_over(&mut self) {
        if !self.has_backlog() {
            return;
        }
        let thread = self.send_thread.as_mut().and_then(|thread| thread.is_wanted().then_some(thread));
        match thread {
            Some(thread) => thread.give(&mut self.backlog),
            None => self.exit.flush(&mut self.backlog),
        }
    }
}

impl Exit {
    fn sent(&self) -> MutexGuard<'_, Sent> {
        self.sent.lock().expect("never poisoned")
    }

    fn flush(&self, Backlog { bytes: backlog, waiting }: &mut Backlog) {
        let (mut done, mut offset) = (0, 0);
        while done < waiting.len() {
            let batch = &waiting[done..waiting.len().min(done + BATCH)];
            let (count, delivered) = match self.send(batch, &backlog[offset..]) {
                Ok(count) => (count, true),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                // No route, or a firewall: to the link this is one more lost packet.
                Err(_) => (1, false),
            };
            let bytes: usize = batch[..count].iter().map(|&(_, length)| length).sum();
            (done, offset) = (done + count, offset + bytes);
            let mut sent = self.sent();
            if delivered {
                sent.datagrams += count as u64;
                sent.bytes += (bytes + count * self.header_bytes) as u64;
            } else {
                sent.dropped += 1;
            }
        }
        waiting.drain(..done);
        backlog.drain(..offset);
    }

    fn send(&self, batch: &[(usize, usize)], mut bytes: &[u8]) -> io::Result<usize> {
        let datagram = |&(_, length): &(usize, usize)| {
            let datagram = bytes.split_off(..length).expect("the backlog holds every waiting datagram");
            libc::iovec { iov_base: datagram.as_ptr().cast_mut().cast(), iov_len: length }
        };
        let mut data: SmallVec<[_; BATCH]> = batch.iter().map(datagram).collect();
        let mut messages: SmallVec<[_; BATCH]> = data.iter_mut().map(message).collect();
        for (message, &(peer, _)) in messages.iter_mut().zip(batch) {
            message.msg_hdr.msg_name = self.peers[peer].as_ptr().cast_mut().cast();
            message.msg_hdr.msg_namelen = self.peers[peer].len();
        }
        // SAFETY: as in `receive`. The messages point to live datagrams and addresses,
        // which the kernel only reads.
        let count =
            unsafe { libc::sendmmsg(self.socket.as_raw_fd(), messages.as_mut_ptr(), batch.len() as _, 0) };
        usize::try_from(count).map_err(|_| io::Error::last_os_error())
    }
}
