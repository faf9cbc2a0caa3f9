#!/usr/bin/env python3
"""Writes docs/KNOWN_ISSUES.md from the first line of each case in tests/known_bugs. With --check, fails if that would change it."""
import sys
from pathlib import Path

TOP = Path(__file__).resolve().parents[2]
PAGE = TOP / "docs/KNOWN_ISSUES.md"
KINDS = ["lost data", "wrong answer", "security", "broken promise", "crash", "hang"]
RANKS = {
    "1": "Plain use or an ordinary fault loses data, gives a wrong answer, breaks one of the five promises or ends a job under `restart`. Or it is a serious security hole.",
    "2": "The same with a less common feature, or a crash or hang in ordinary use.",
    "3": "A rare call, or little harm.",
}
OPENING = """# Known issues

Every bug that is known and not yet mended has a line here, the worst first. Each links to a script that shows it, with its trigger and its cause.
[LIMITS.md](reference/LIMITS.md) has what lockclock does not set out to do. `make known-issues` writes this page from [tests/known_bugs](../tests/known_bugs/README.md).
"""


def row(case):
    kind, what = (case / "README.md").read_text().splitlines()[0].removeprefix("# ").split(": ", 1)
    what = what.replace("|", "\\|")
    return KINDS.index(kind), f"| {kind} | [{case.parent.name}](../{case.relative_to(TOP)}/README.md) | {what} |"


def page():
    parts = [OPENING]
    for rank, meaning in RANKS.items():
        rows = [text for _, text in sorted(row(run.parent) for run in TOP.glob(f"tests/known_bugs/*/{rank}_*/run"))]
        table = ["| Harm | Case | What happens |", "|---|---|---|", *rows] if rows else ["None is known."]
        parts.append("\n".join([f"## Rank {rank}: {len(rows)} open", "", meaning, "", *table, ""]))
    return "\n".join(parts)


if sys.argv[1:] != ["--check"]:
    PAGE.write_text(page())
elif PAGE.read_text() != page():
    sys.exit("docs/KNOWN_ISSUES.md differs from tests/known_bugs; run `make known-issues`")
