//! The file behind a shared mapping, which a thread on any machine may have to find again.

use crate::remote::identity::{Identity, status};
use crate::remote::opened;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::WorkerId;
use rustix::fs::OFlags;
use rustix::io::Errno;
use std::ffi::{CStr, CString};
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};

/// Which file a mapping shows, and the ways to find it.
#[repr(C)]
pub struct SharedFile {
    pub offset: u64,
    pub identity: Identity,
    /// The worker that made the mapping.
    pub opener: WorkerId,
    /// Whether the file had a name, when the opener last looked.
    pub is_linked: bool,
    /// The name of the opener's descriptor, for workers on its machine.
    link: [u8; 48],
    path: [u8; PAGE_SIZE - 128],
}

fn text(bytes: &[u8]) -> CString {
    CStr::from_bytes_until_nul(bytes).unwrap_or_default().to_owned()
}

/// Leaves an empty string if there is no room.
fn set_text(place: &mut [u8], text: &[u8]) {
    let text = if text.len() < place.len() { text } else { &[] };
    place[..text.len()].copy_from_slice(text);
    place[text.len()] = 0;
}

impl SharedFile {
    pub fn note_names(&mut self, kept: BorrowedFd) -> Result<(), Errno> {
        let link = format!("/proc/{}/fd/{}", std::process::id(), kept.as_raw_fd());
        set_text(&mut self.link, link.as_bytes());
        let path = runtime::on_private_stack(move || rustix::fs::readlink(link, Vec::new()));
        set_text(&mut self.path, path.unwrap_or_default().as_bytes());
        self.is_linked = status(kept)?.st_nlink > 0;
        Ok(())
    }

    pub fn path(&self) -> CString {
        text(&self.path)
    }

    pub fn find(&self) -> Option<OwnedFd> {
        let open = |name| opened::find(name, self.identity, OFlags::RDWR | OFlags::CLOEXEC);
        [text(&self.link), text(&self.path)].into_iter().find_map(open)
    }
}
