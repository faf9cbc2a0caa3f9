//! Makes in the file that takes the job's output the changes that the program has made in its [`spool`](super::spool).

use super::layout::{self, Layout};
use lockclock_protocol::restart::Rewrite;
use rustix::fs::{OFlags, fcntl_getfl};
use std::fs::File;
use std::io::{self, Seek};
use std::os::fd::AsFd;

/// The same changes, each small enough for a message. All are for the file as long as the last has found it.
pub fn in_pieces(rewrites: &[Rewrite]) -> impl Iterator<Item = Rewrite> {
    let (extent, final_length) = rewrites.last().map(|it| (it.extent, it.final_length)).unwrap_or_default();
    let patches = rewrites.iter().flat_map(|it| &it.patches).map(|it| vec![it.clone()]);
    patches
        .chain([Vec::new()])
        .map(move |patches| Rewrite { extent, patches, final_length, ..Rewrite::default() })
        .filter(Rewrite::is_needed)
}

/// Changes this process's standard output. An error says why the job must stop.
pub fn apply(rewrite: &Rewrite) -> Result<(), String> {
    let apply = || {
        let mut given = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let (status, length) = (given.metadata()?, rewrite.final_length.unwrap_or(rewrite.extent));
        let (mut kept, mut plain) = (layout::own(), Layout::plain(status.len()));
        let layout = kept.as_mut().unwrap_or(&mut plain);
        if !status.is_file() || ![rewrite.extent, length].contains(&layout.length()) {
            return Err(io::Error::other(
                "its file does not hold just what main has written; open the file by name",
            ));
        }
        // A descriptor that appends ignores offsets.
        let appends = fcntl_getfl(&given)?.contains(OFlags::APPEND);
        let file =
            if appends { File::options().write(true).open("/proc/self/fd/1") } else { given.try_clone() }?;
        rewrite.patches.iter().try_for_each(|(offset, bytes)| layout.overwrite(&file, *offset, bytes))?;
        if length < rewrite.extent {
            layout.cut(&file, length)?;
            given.seek(io::SeekFrom::End(0))?;
        }
        Ok(())
    };
    apply()
        .map_err(|error| format!("the program has changed its earlier output, which cannot be done: {error}"))
}

/// The same, and syncs it if it `is_durable`.
pub fn commit(rewrite: &Rewrite, is_durable: bool) -> Result<(), String> {
    apply(rewrite)?;
    if is_durable { super::console::sync_output() } else { Ok(()) }
}
