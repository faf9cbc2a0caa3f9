//! Programs that gain privileges, which Linux denies to a process that has been given a filter without any.

use rustix::fs::{StatVfsMountFlags, getxattr, statvfs};
use rustix::process::{getegid, geteuid};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Whether a thread would run this program without privileges that it would have had if it were not watched.
pub fn would_be_denied(program: &Path, thread: u32, parent: u32) -> bool {
    let Ok(status) = program.metadata() else { return false };
    let has = |bits| status.mode() & bits == bits;
    let gains = has(libc::S_ISUID) && status.uid() != geteuid().as_raw()
        || has(libc::S_ISGID | libc::S_IXGRP) && status.gid() != getegid().as_raw()
        || getxattr(program, "security.capability", &mut [0_u8; 0]).is_ok();
    let may_gain =
        |id| fs::read_to_string(format!("/proc/{id}/status")).is_ok_and(|it| it.contains("\nNoNewPrivs:\t0"));
    gains
        && status.is_file()
        && !statvfs(program).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::NOSUID))
        && may_gain(parent)
        && !may_gain(thread)
}

/// Why the job stops for that.
pub fn refusal(program: &Path) -> String {
    format!(
        "a child is about to run {}, which needs privileges that Linux denies to a child that is watched, as under --rerun-children, or \
         while another thread has a file open on another machine without O_CLOEXEC; run it before or after the job",
        program.display()
    )
}
