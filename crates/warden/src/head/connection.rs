//! The process through which a head speaks with one warden: its ssh client, or else the warden itself.

use std::process::Child;
use std::sync::{Arc, Mutex};
use tracing::info;

/// Any thread may end it.
#[derive(Clone)]
pub struct Connection(Arc<Mutex<Option<Child>>>);

impl Connection {
    pub fn new(child: Child) -> Self {
        Self(Arc::new(Mutex::new(Some(child))))
    }

    /// Ends it without a word to the far end. Its streams then close.
    pub fn hang_up(&self) {
        if let Some(Err(error)) = self.0.lock().expect("a panic aborts").as_mut().map(Child::kill) {
            info!("a connection stays open: {error}");
        }
    }

    /// Waits for its end, since a long job may start many. The command's end may have reaped it already.
    pub fn reap(&self) {
        let child = self.0.lock().expect("a panic aborts").take();
        let _status = child.map(|mut it| it.wait());
    }
}
