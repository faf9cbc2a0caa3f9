//! Where the compiler finds `lockclock.h`.

use anyhow::Context;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::{env, fs};

const NAME: &str = "lockclock.h";
const TEXT: &[u8] = include_bytes!("../../../include/lockclock.h");

/// A folder that holds this version's header: the installed one, the source tree's, or one in the user's cache.
///
/// The path ends up in lists of dependencies, so `scratch`, which does not last, is the last resort.
pub fn folder(scratch: &Path) -> anyhow::Result<PathBuf> {
    let command = env::current_exe()?;
    let mut nearby = command.ancestors().skip(2).take(2).map(|above| above.join("include"));
    let cached = || cache().filter(|folder| holds_it(folder) || put_in(folder).is_ok());
    if let Some(folder) = nearby.find(|folder| holds_it(folder)).or_else(cached) {
        return Ok(folder);
    }
    put_in(scratch).with_context(|| format!("cannot write {NAME} in {}", scratch.display()))?;
    Ok(scratch.into())
}

fn cache() -> Option<PathBuf> {
    let named = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let home = || Some(env::home_dir().filter(|home| home.is_dir())?.join(".cache"));
    let version = BuildHasherDefault::<DefaultHasher>::default().hash_one(TEXT);
    Some(named.or_else(home)?.join(format!("lockclock/include-{version:016x}")))
}

fn holds_it(folder: &Path) -> bool {
    fs::read(folder.join(NAME)).is_ok_and(|text| text == TEXT)
}

/// Writes it whole or not at all, since other compilers may be reading it.
fn put_in(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    file.write_all(TEXT)?;
    file.persist(folder.join(NAME))?;
    Ok(())
}
