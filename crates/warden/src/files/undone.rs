//! Copies of what a job loses by going back to the checkpoint from before a signal.
//!
//! That the program's failure was its answer to the signal is only a guess. If it is wrong, the job undoes what the signal had
//! asked for, and never does it again.

use super::survey::Duty;
use super::{TRUST_VARIABLE, look, make_private_directory, sync};
use lockclock_protocol::restart::Was;
use std::path::Path;
use std::{fs, io};

/// Copies each file that going back would change or remove into a `folder`, under its full name. Tells whether there was any.
pub fn keep(duty: &Duty, folder: &Path) -> Result<bool, String> {
    let (rewritten, mut made) = (duty.rewritten(), Vec::new());
    for (path, was) in duty.earliest() {
        let copy = folder.join(path.strip_prefix("/").unwrap_or(path));
        let mut keep = || {
            if look(path)?.is_some_and(|it| it.is_file()) {
                make_private_directory(copy.parent().expect("it is in the folder"))?;
                // An attempt that was cut short may have left one that cannot be written.
                look(&copy)?.map_or(Ok(()), |_| fs::remove_file(&copy))?;
                fs::copy(path, &copy)?;
                made.extend(copy.ancestors().take_while(|it| it.starts_with(folder)).map(Path::to_owned));
            }
            io::Result::Ok(())
        };
        if (rewritten.contains(path) || !matches!(was, Was::File(..)))
            && let Err(error) = keep()
        {
            // No file has been changed, so the copies only take room.
            let _ = fs::remove_dir_all(folder);
            return Err(format!(
                "{} would be undone, and no copy of it can be kept in --data: {error}; to do without, set {TRUST_VARIABLE}=1",
                path.display()
            ));
        }
    }
    made.sort();
    made.dedup();
    sync(made.iter().map(|it| &**it), true).map(|()| !made.is_empty())
}
