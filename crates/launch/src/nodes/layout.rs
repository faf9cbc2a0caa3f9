//! Where the job's output lies in a file that takes its errors too. Those come between, and the program's offsets leave them out.

use crate::shape::is_one_place;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Mutex, MutexGuard};

/// Beyond so many stretches it is given up.
const MAX_STRETCHES: usize = 1 << 16;

static OWN: Mutex<Option<Layout>> = Mutex::new(None);

/// The stretches of the file that have the output, in order. The first has what was there before.
#[derive(Clone)]
pub struct Layout(Vec<Range<u64>>);

/// That of this process's standard output, if it is being kept.
pub fn own() -> MutexGuard<'static, Option<Layout>> {
    OWN.lock().expect("a panic aborts")
}

/// Keeps it from now on, if errors go to that file too. The program will find the file this long.
pub fn keep(length: u64) {
    *own() = is_one_place().then(|| Layout::plain(length));
}

/// Writes the next bytes of output.
pub fn write(mut file: &File, bytes: &[u8]) -> io::Result<()> {
    if bytes.is_empty() || own().is_none() {
        return file.write_all(bytes);
    }
    let start = file.metadata()?.len();
    file.write_all(bytes)?;
    let (place, mut own) = (find(bytes, start..file.stream_position()?), own());
    *own = own.take().zip(place).and_then(|(layout, place)| layout.with(place));
    Ok(())
}

/// Errors may have been written just before or after these bytes.
fn find(bytes: &[u8], around: Range<u64>) -> Option<Range<u64>> {
    let length = around.end.checked_sub(around.start)? as usize;
    if length == bytes.len() {
        return Some(around);
    }
    let mut all = vec![0; length];
    reader().ok()?.read_exact_at(&mut all, around.start).ok()?;
    let start = around.start + memchr::memmem::find(&all, bytes)? as u64;
    Some(start..start + bytes.len() as u64)
}

fn reader() -> io::Result<File> {
    File::open("/proc/self/fd/1")
}

impl Layout {
    /// That of a file which has nothing else.
    pub fn plain(length: u64) -> Self {
        Self(Vec::from_iter(Some(0..length)))
    }

    fn with(mut self, next: Range<u64>) -> Option<Self> {
        match self.0.last_mut().filter(|last| last.end == next.start) {
            Some(last) => last.end = next.end,
            None => self.0.push(next),
        }
        (self.0.len() <= MAX_STRETCHES).then_some(self)
    }

    /// The output's.
    pub fn length(&self) -> u64 {
        self.0.iter().map(|it| it.end - it.start).sum()
    }

    /// Where a part of the output lies.
    fn places(&self, part: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let places = self.0.iter().scan(0, move |offset, it| {
            let place = |at: u64| it.end.min(it.start + at.saturating_sub(*offset));
            let found = place(part.start)..place(part.end);
            *offset += it.end - it.start;
            Some(found)
        });
        places.filter(|it| !it.is_empty())
    }

    pub fn overwrite(&self, file: &File, offset: u64, mut bytes: &[u8]) -> io::Result<()> {
        self.places(offset..offset + bytes.len() as u64).try_for_each(|it| {
            file.write_all_at(bytes.split_off(..(it.end - it.start) as usize).expect("they add up"), it.start)
        })
    }

    /// Shortens the output. The errors that came after its new end move up.
    pub fn cut(&mut self, file: &File, length: u64) -> io::Result<()> {
        let dropped = Vec::from_iter(self.places(length..self.length()));
        let (Some(first), mut errors) = (dropped.first(), Vec::new()) else { return Ok(()) };
        let ends = dropped[1..].iter().map(|it| it.start).chain([file.metadata()?.len()]);
        for (start, end) in dropped.iter().map(|it| it.end).zip(ends).filter(|(start, end)| start < end) {
            let mut piece = vec![0; (end - start) as usize];
            reader()?.read_exact_at(&mut piece, start)?;
            errors.append(&mut piece);
        }
        file.write_all_at(&errors, first.start)?;
        self.0 = self.places(0..length).collect();
        file.set_len(first.start + errors.len() as u64)
    }
}
