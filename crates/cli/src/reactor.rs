//! The few threads on which a launcher or a warden serves all its connections, however many machines the job has.

use std::io;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::OnceLock;
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};

/// How long it waits when no connection can be taken, as for want of descriptors.
pub const ACCEPT_GAP: Duration = Duration::from_millis(50);

static RUNTIME: OnceLock<Runtime> = OnceLock::new();

/// Starts so many threads, unless they run already.
pub fn start(threads: usize) -> &'static Runtime {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads).thread_name("reactor").enable_all();
    RUNTIME.get_or_init(|| builder.build().expect("a process can start a thread and open a few descriptors"))
}

/// The runtime, with one thread unless more have been started.
pub fn reactor() -> &'static Runtime {
    RUNTIME.get().unwrap_or_else(|| start(1))
}

/// A task that is ended by dropping this.
pub struct Task(tokio::task::AbortHandle);

impl Task {
    pub fn spawn(work: impl Future<Output: Send> + Send + 'static) -> Self {
        Self(reactor().spawn(work).abort_handle())
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Hands each connection to `accept`, which must not wait for long. The connections themselves block.
pub async fn take_connections(listener: UnixListener, mut accept: impl FnMut(UnixStream)) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let listener = tokio::net::UnixListener::from_std(listener)?;
    loop {
        let stream = listener.accept().await.and_then(|(stream, _)| stream.into_std());
        match stream.and_then(|stream| stream.set_nonblocking(false).map(|()| stream)) {
            Ok(stream) => accept(stream),
            Err(_) => tokio::time::sleep(ACCEPT_GAP).await,
        }
    }
}
