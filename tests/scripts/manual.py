#!/usr/bin/env python3
"""Fails if a link in a Markdown file leads nowhere, or if the manual has outgrown its limit."""
import re
import subprocess
import sys
from pathlib import Path

TOP = Path(__file__).resolve().parents[2]
MOST_WORDS = 25_000


def prose(page: Path) -> str:
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(page: Path, link: str) -> bool:
    name, _, anchor = link.partition("#")
    target = page.parent / name if name else page
    return target.exists() and (not anchor or target.suffix != ".md" or anchor in anchors(target))


def main() -> None:
    names = subprocess.check_output(["git", "ls-files", "*.md"], cwd=TOP, text=True).splitlines()
    faults = [
        f"{name}: {link} leads nowhere"
        for name in names
        if not name.startswith("journal/")
        for link in re.findall(r"\]\(([^)\s:]+)\)", re.sub(r"`[^`\n]*`", "", prose(TOP / name)))
        if not leads_somewhere(TOP / name, link)
    ]
    words = sum(len((TOP / name).read_text().split()) for name in names if name == "README.md" or name.startswith("docs/"))
    if words > MOST_WORDS:
        faults.append(f"the manual has {words} words, and may have {MOST_WORDS}")
    if faults:
        sys.exit("\n".join(faults))


main()
