//! Tells a process that ran out of memory from one that failed in another way.

/// The exit status of this command, in any of its roles, when it cannot allocate: `EX_OSERR`.
pub const EXHAUSTED: i32 = 71;
/// What to do about it.
pub const REMEDY: &str = "use more machines, or raise the memory limit";

/// How many processes the kernel has killed on this machine for want of memory.
pub fn kills() -> u64 {
    let counters = std::fs::read_to_string("/proc/vmstat").unwrap_or_default();
    counters.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok()).unwrap_or(0)
}
