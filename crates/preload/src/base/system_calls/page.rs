//! Keeps `docs/reference/SYSTEM_CALLS.md` equal to the table.

use super::table::ROWS;
use super::{Effect, Row, Support};

const OPENING: &str = "# System calls

Every system call of a [threads program](THREADS.md) is supported, harmless or refused. Those of its children, and of ranks, go to the kernel.
The last column matters only under [`restart`](RESTART.md), and holds for ranks too.

`UPDATE_EXPECT=1 cargo test -p lockclock-preload` writes this page from [the runtime's table](../../crates/preload/src/base/system_calls/table.rs).
";

const PARTS: [&str; 4] = [
    "Supported\n\nThe runtime makes these act as in one process, within [the limits](LIMITS.md), or [stops the job](THREADS.md#what-does-not-run) where it cannot, as at `membarrier` and at a `chroot` beside threads.",
    "Harmless\n\nThe kernel makes these in the calling thread's own process, on its machine. If a rare one cannot reach a buffer in shared memory, the job stops and says so.",
    "Refused with `ENOSYS`\n\nThese fail as on an older kernel, and so does every call that this page does not name.",
    "Refused with a stop\n\nThese stop the job with status 70 and the reason, before they are made.",
];

fn part_of(row: &Row) -> usize {
    match row.support {
        Support::Supported(_) => 0,
        Support::Harmless => 1,
        Support::Absent => 2,
        Support::Refused(_) => 3,
    }
}

fn meaning(effect: Effect) -> &'static str {
    match effect {
        Effect::Repeatable => "goes back",
        Effect::Undone => "goes back, and undoes it",
        Effect::Judged => "goes back, unless it has reached another program or changed a file for good",
        Effect::Confining => "has had no checkpoint since",
        Effect::Irreversible(_) | Effect::Unknown => "stops, unless a checkpoint has followed",
    }
}

fn table(part: usize) -> String {
    let mut lines = std::collections::BTreeMap::<_, std::collections::BTreeSet<_>>::new();
    for row in ROWS.iter().filter(|row| part_of(row) == part) {
        lines
            .entry(meaning(row.effect))
            .or_default()
            .extend(row.calls.iter().map(|call| format!("`{}`", row.name_of(call.0))));
    }
    let line = |(meaning, names)| format!("| {} | {meaning} |\n", Vec::from_iter(names).join(", "));
    let lines = String::from_iter(lines.into_iter().map(line));
    format!("\n## {}\n\n| Calls | After a failure the job |\n|---|---|\n{lines}", PARTS[part])
}

#[test]
fn the_manual_has_the_table() {
    let page = OPENING.to_owned() + &String::from_iter((0..PARTS.len()).map(table));
    expect_test::expect_file!["../../../../../docs/reference/SYSTEM_CALLS.md"].assert_eq(&page);
}
