//! This process's mappings, as the kernel lists them.

use rustix::fs::{Mode, OFlags, open};
use rustix::io::{close, read, retry_on_intr};
use rustix::mm::MprotectFlags;
use std::io;
use std::ops::Range;
use std::os::fd::IntoRawFd;

/// One line of `/proc/self/maps`.
pub struct Mapping {
    /// Its addresses.
    pub pages: Range<usize>,
    /// What it allows.
    pub access: MprotectFlags,
    /// Whether it was made with `MAP_SHARED`.
    pub is_shared: bool,
    /// Its file's path, a name in brackets, or nothing.
    pub name: String,
}

/// All that there are now, in the order of their addresses.
pub fn own() -> io::Result<Vec<Mapping>> {
    let file = open(c"/proc/self/maps", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?;
    let (mut text, mut piece) = (Vec::new(), [0; 4096]);
    let outcome = loop {
        match retry_on_intr(|| read(&file, &mut piece)) {
            Ok(count @ 1..) => text.extend_from_slice(&piece[..count]),
            end => break end,
        }
    };
    // SAFETY: it is ours. To drop it would call libc's `close`, whose stand-in may need the loader's lock.
    unsafe { close(file.into_raw_fd()) };
    outcome?;
    let mappings: Option<_> = String::from_utf8_lossy(&text).lines().map(parse).collect();
    mappings.ok_or_else(|| io::ErrorKind::InvalidData.into())
}

fn parse(line: &str) -> Option<Mapping> {
    let mut fields = line.splitn(6, ' ');
    let ((start, end), rights) = (fields.next()?.split_once('-')?, fields.next()?);
    let [start, end] = [start, end].map(|address| usize::from_str_radix(address, 16).ok());
    let letters = [('r', MprotectFlags::READ), ('w', MprotectFlags::WRITE), ('x', MprotectFlags::EXEC)];
    Some(Mapping {
        pages: start?..end?,
        access: letters.into_iter().filter(|it| rights.contains(it.0)).map(|it| it.1).collect(),
        is_shared: rights.contains('s'),
        name: fields.nth(3).unwrap_or_default().trim_start().into(),
    })
}
