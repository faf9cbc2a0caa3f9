//! Switches between rival designs, so that one build can measure them side by side. Not to be kept.

use std::sync::LazyLock;

fn setting(name: &str) -> Option<usize> {
    std::env::var(name).ok()?.parse().ok()
}

/// Sections that a token serves in one visit.
pub static TURNS: LazyLock<Option<usize>> = LazyLock::new(|| setting("TURNS"));
/// Machines that are lined up for a token. A large number is first come, first served.
pub static AHEAD: LazyLock<Option<usize>> = LazyLock::new(|| setting("AHEAD"));
/// The most saved bytes that are pushed with a grant.
pub static PUSH: LazyLock<Option<usize>> = LazyLock::new(|| setting("PUSH"));
/// The releasing node is the second copy until the home has fed its backup, in batches.
pub static SECOND: LazyLock<bool> = LazyLock::new(|| setting("SECOND").is_some());
/// All messages between nodes go by TCP.
pub static TCP: LazyLock<bool> = LazyLock::new(|| setting("TCP").is_some());
/// The next waiters are woken early even without a spare core.
pub static DECK: LazyLock<bool> = LazyLock::new(|| setting("DECK").is_some());
