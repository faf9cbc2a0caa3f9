//! The entries of which the files in a folder of `--data` consist.

use super::writes::Paced;
use lockclock_node::seal::fingerprint;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};

pub const ENTRY_HEADER: usize = 8 + 8 + 32;

/// An entry is its length, that with every bit flipped, a hash, and the bytes.
pub fn append(file: &mut Paced, entry: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(entry).map_err(io::Error::other)?;
    let length = bytes.len() as u64;
    file.write_all(&[&length.to_le_bytes()[..], &(!length).to_le_bytes(), &fingerprint(&bytes)].concat())?;
    file.write_all(&bytes)
}

pub fn next<T: DeserializeOwned>(file: &mut impl Read) -> io::Result<T> {
    let (mut lengths, mut hash) = ([[0; 8]; 2], [0; 32]);
    file.read_exact(lengths.as_flattened_mut()).and_then(|()| file.read_exact(&mut hash))?;
    let [length, flipped] = lengths.map(u64::from_le_bytes);
    let mut bytes = vec![0; if length == !flipped { length as usize } else { 0 }];
    file.read_exact(&mut bytes)?;
    match postcard::from_bytes(&bytes) {
        Ok(value) if fingerprint(&bytes) == hash => Ok(value),
        _ => Err(io::Error::other("it is damaged")),
    }
}

/// Whether the entry at `start` is the last, and a power cut has left zeroes for all of it or for its last sectors.
pub fn is_unwritten(file: &mut (impl Read + Seek), start: u64) -> io::Result<bool> {
    const SECTOR: u64 = 512;
    let mut rest = Vec::new();
    file.seek(SeekFrom::Start(start)).and_then(|_| file.read_to_end(&mut rest))?;
    let Some(last) = rest.iter().rposition(|&byte| byte != 0) else { return Ok(true) };
    rest.truncate(((start + last as u64 + 1).next_multiple_of(SECTOR) - start) as usize);
    Ok(next::<()>(&mut &rest[..]).is_err_and(|error| error.kind() == ErrorKind::UnexpectedEof))
}
