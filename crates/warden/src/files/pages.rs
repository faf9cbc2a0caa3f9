//! Reading a file's bytes by their offsets.

use lockclock_protocol::restart::tally::PAGE_BYTES;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

/// Cuts some bytes wherever their offset is a multiple of `step`.
pub fn runs_of(Range { start, end }: Range<u64>, step: u64) -> impl Iterator<Item = Range<u64>> {
    let runs = (start / step..end.div_ceil(step))
        .map(move |it| start.max(it * step)..end.min((it + 1).saturating_mul(step)));
    runs.filter(|it| !it.is_empty())
}

/// Fills a buffer from this offset on, with zeroes for what is beyond the file's end.
pub fn fill_padded(file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    let mut filled = 0;
    while filled < buffer.len()
        && let count @ 1.. = file.read_at(&mut buffer[filled..], offset + filled as u64)?
    {
        filled += count;
    }
    buffer[filled..].fill(0);
    Ok(())
}

/// The same for a new buffer.
pub fn read_padded(file: &File, bytes: Range<u64>) -> io::Result<Vec<u8>> {
    let mut all = vec![0; (bytes.end - bytes.start) as usize];
    fill_padded(file, bytes.start, &mut all).map(|()| all)
}

/// Those of some bytes whose pages are not all holes.
pub fn data_in(file: &File, mut bytes: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    let mut all = Vec::new();
    while !bytes.is_empty() {
        let data = match seek(file, SeekFrom::Data(bytes.start)) {
            Err(Errno::NXIO) => break,
            data => data?,
        };
        let hole = match seek(file, SeekFrom::Hole(data)) {
            Err(Errno::NXIO) => break,
            hole => hole?.max(data + 1).next_multiple_of(PAGE_BYTES),
        };
        all.extend(
            Some(bytes.start.max(data - data % PAGE_BYTES)..hole.min(bytes.end)).filter(|it| !it.is_empty()),
        );
        bytes.start = hole;
    }
    Ok(all)
}
