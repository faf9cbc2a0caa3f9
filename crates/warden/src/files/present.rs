//! What a worker's look at a name would find now.

use super::caches;
use super::looks::{answer_of, list};
use lockclock_protocol::restart::{Answer, Question};
use lockclock_sys::warden::Measure;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// What cannot be looked at has none, and proves nothing.
pub(super) fn present_answer(path: &Path, question: Question) -> Option<Answer> {
    caches::renew([path]);
    let found = match question {
        Question::Entries => return Some(Answer::Entries(list(path).ok()?.into())),
        Question::Name => fs::symlink_metadata(path),
        Question::Target => fs::metadata(path),
    };
    Some(answer_of(match found {
        Ok(it) => {
            Some(Measure { mode: it.mode(), length: it.len(), modified: (it.mtime(), it.mtime_nsec()) })
        }
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        Err(_) => return None,
    }))
}
