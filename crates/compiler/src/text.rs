//! Assembly as text. It may be in any encoding, so each byte is taken for one character, and is written back as it was.

use anyhow::Context;
use std::fs;
use std::io::{self, Read, Write};
use std::path::Path;

/// How compilers name their standard input or output.
pub const STANDARD_STREAM: &str = "-";

pub fn read(path: &Path) -> anyhow::Result<String> {
    let bytes = if path == STANDARD_STREAM {
        let mut bytes = Vec::new();
        io::stdin().read_to_end(&mut bytes).map(|_| bytes)
    } else {
        fs::read(path)
    };
    Ok(bytes
        .with_context(|| format!("cannot read {}", path.display()))?
        .into_iter()
        .map(char::from)
        .collect())
}

pub fn write(path: &Path, text: &str) -> anyhow::Result<()> {
    let bytes: Vec<u8> = text.chars().map(|letter| letter as u8).collect();
    if path == STANDARD_STREAM { io::stdout().write_all(&bytes) } else { fs::write(path, bytes) }
        .with_context(|| format!("cannot write {}", path.display()))
}

/// The last part of a path, by which notes name a file.
pub fn file_name(path: impl AsRef<Path>) -> String {
    path.as_ref().file_name().unwrap_or_default().to_string_lossy().into_owned()
}
