//! Key files. Whoever has a job's key can run code as its user, and a short one is found from one recorded handshake.

use anyhow::{anyhow, ensure};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

const MIN_BYTES: usize = 16;
const MAX_BYTES: usize = 64 << 20;
/// Any access by the file's group or by others.
const OPEN_TO_OTHERS: u32 = 0o077;

/// The contents of a key file, unless it is unfit for one.
pub fn read(path: &Path) -> anyhow::Result<Vec<u8>> {
    let name = path.display();
    let remedy = format!("make one with: (umask 077; head -c 32 /dev/urandom > {name})");
    let read = || {
        let (file, mut contents) = (File::open(path)?, Vec::new());
        (&file).take(MAX_BYTES as u64 + 1).read_to_end(&mut contents)?;
        io::Result::Ok((contents, file.metadata()?.mode()))
    };
    let (contents, mode) =
        read().map_err(|error| anyhow!("cannot read the key file {name}: {error}; {remedy}"))?;
    ensure!(
        contents.len() <= MAX_BYTES,
        "the key file {name} has over {} MB; make a short one with: (umask 077; head -c 32 /dev/urandom > key)",
        MAX_BYTES >> 20
    );
    ensure!(!contents.is_empty(), "the key file {name} is empty; {remedy}");
    ensure!(contents.len() >= MIN_BYTES, "the key file {name} has fewer than {MIN_BYTES} bytes; {remedy}");
    ensure!(
        mode & OPEN_TO_OTHERS == 0,
        "the key file {name} is open to other users; remove it, and {remedy}"
    );
    Ok(contents)
}
