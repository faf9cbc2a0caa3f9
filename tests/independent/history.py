#!/usr/bin/env python3
"""Checks the records of ledger.c or atlas.c against the five promises: history.py FOLDER

Every section names the write that it saw, and writes the next version. So all that is confirmed about an
account must fit one line of versions that ends at the final audit. A section is confirmed once its unlock has
returned, or once something confirmed has seen it; what any other saw may have been an early look. Records may
be gzipped, in subfolders, or missing, but not cut short. Times are compared only within one machine.
"""

import bisect
import errno
import gzip
import sys
from collections import Counter, defaultdict, namedtuple
from dataclasses import dataclass, field
from pathlib import Path

Head = namedtuple("Head", "account version writer section balance")


@dataclass
class Section:
    worker: int
    number: int
    began: int
    round: tuple
    amount: int
    saw: list
    unlocking: bool = False
    saved_at: int = None
    confirmed: bool = False

    def wrote(self):
        if not self.amount:
            return []
        moves = [0] if len(self.saw) == 1 else [-self.amount, self.amount]
        return [
            Head(head.account, head.version + 1, self.worker, self.number, head.balance + move)
            for head, move in zip(self.saw, moves)
        ]


@dataclass
class Record:
    worker: int
    run: int
    clock: str
    sections: list = field(default_factory=list)
    barriers: dict = field(default_factory=dict)
    glances: list = field(default_factory=list)
    finals: list = field(default_factory=list)
    complaints: list = field(default_factory=list)
    noted: int = 0
    count: int = 0
    total: int = 0
    ended: bool = False

    def take(self, kind, words):
        if kind in "XW":
            self.complaints.append((words[0], " ".join(words[1:])) if kind == "X" else ("rejoin", "ran twice"))
            return
        numbers = [int(number) for word in words for number in word.split(":")]
        if kind == "A":
            began, round_, amount, *seen = numbers
            saw = [Head(*seen[at : at + 5]) for at in range(0, len(seen), 5)]
            number = len(self.sections) + 1
            self.sections.append(Section(self.worker, number, began, (self.run, round_), amount, saw))
        elif kind == "U":
            self.sections[-1].unlocking = True
        elif kind == "S":
            self.sections[-1].saved_at = numbers[0]
        elif kind == "B":
            self.barriers[numbers[0]] = numbers[1], list(zip(numbers[2::3], numbers[3::3], numbers[4::3]))
        elif kind == "V":
            self.glances.append(((self.run, numbers[0]), Head(*numbers[1:])))
        elif kind == "F":
            self.finals.append(Head(*numbers))
        elif kind == "E":
            self.ended = True
        else:
            setattr(self, {"N": "noted", "C": "count", "T": "total"}[kind], numbers[0])


def parse(text):
    (_, worker, run, clock), *lines = (line.split() for line in text.split("\n")[:-1])
    record = Record(int(worker), int(run), clock)
    for kind, *words in lines:
        record.take(kind, words)
    return record


def load(folder):
    paths = sorted(Path(folder).rglob("*.record*"))
    texts = (gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes() for path in paths)
    return [parse(text.decode()) for text in texts if text]


class Highest:
    """For each account, the highest version among those with an earlier key."""

    def __init__(self, keyed_heads):
        self.steps = defaultdict(lambda: ([], [0]))
        for key, head in sorted(keyed_heads):
            keys, versions = self.steps[head.account]
            keys.append(key)
            versions.append(max(versions[-1], head.version))

    def before(self, key, account):
        keys, versions = self.steps[account]
        return versions[bisect.bisect_left(keys, key)]


class History:
    def __init__(self, records):
        self.records = {record.worker: record for record in records}
        self.sections = [section for record in records for section in record.sections]
        self.saved = [section for section in self.sections if section.saved_at is not None]
        self.finals = {head.account: head for record in records for head in record.finals}
        self.line = {}
        self.violations = []
        for check in self.inline, self.one_line, self.audit, self.freshness, self.glances, self.barriers:
            check()

    def broken(self, promise, evidence):
        self.violations.append((str(promise), evidence))

    def inline(self):
        for record in self.records.values():
            for promise, complaint in record.complaints:
                self.broken(promise, f"worker {record.worker}: {complaint}")
            if record.total:
                self.broken("nested", f"worker {record.worker}: the balances add up to {record.total}")

    def author(self, head):
        """The section that wrote a confirmed head, if its record is here."""
        if head.version == 0 or head.writer not in self.records:
            return None
        sections = self.records[head.writer].sections
        section = sections[head.section - 1] if 0 < head.section <= len(sections) else None
        if section is None or head not in section.wrote():
            return self.broken(2, f"nobody wrote {head}")
        if not section.unlocking:
            return self.broken(3, f"{head} was seen, but its unlock never began")
        return section

    def one_line(self):
        pending = [head for record in self.records.values() for head in record.finals]
        pending += [head for record in self.records.values() for _, head in record.glances]
        for section in self.saved:
            section.confirmed = True
            pending += section.saw + section.wrote()
        while pending:
            head = pending.pop()
            known = self.line.setdefault(head[:2], head)
            if known != head:
                self.broken(2, f"two writes have one version, so one is lost or saw stale data: {known}, {head}")
            section = self.author(head)
            if section and not section.confirmed:
                section.confirmed = True
                pending += section.saw + section.wrote()

    def audit(self):
        if not self.finals:
            self.broken("progress", "no worker reached the final audit")
        for record in self.records.values():
            for head in record.finals:
                if head != self.finals[head.account]:
                    self.broken(4, f"the audits differ: {head}, {self.finals[head.account]}")
        for section in self.sections:
            for head in section.wrote() if section.confirmed else []:
                final = self.finals.get(head.account)
                if final and final.version < head.version:
                    self.broken("nested" if section.saved_at is None else 1, f"{head} is lost: the end is {final}")

    def freshness(self):
        """An acquire, even one whose unlock never returned, shows all that was saved before it began.

        That includes what a look was shown, once the look's unlock has returned.
        """
        by_clock = defaultdict(list)
        for section in self.saved:
            heads = section.wrote() or section.saw
            by_clock[self.records[section.worker].clock] += [(section.saved_at, head) for head in heads]
        highest = {clock: Highest(heads) for clock, heads in by_clock.items()}
        for section in self.sections:
            saved = highest.get(self.records[section.worker].clock)
            for head in section.saw if saved else []:
                if head.version < saved.before(section.began, head.account):
                    self.broken(5, f"worker {section.worker} was served stale {head} at {section.began}")

    def glances(self):
        """Between two barriers nobody writes, so a glance sees exactly the rounds so far."""
        confirmed = (section for section in self.sections if section.confirmed)
        highest = Highest((section.round, head) for section in confirmed for head in section.wrote())
        for record in self.records.values():
            for (run, round_), head in record.glances:
                if head.version < highest.before((run, round_ + 1), head.account):
                    self.broken(4 if round_ else "resume", f"worker {record.worker} saw old {head} in round {round_}")

    def barriers(self):
        results, deaths = {}, defaultdict(set)
        for record in self.records.values():
            for number, (result, _) in record.barriers.items():
                if results.setdefault((record.run, number), result) != result:
                    self.broken("death", f"barrier {number} gave worker {record.worker} another result: {result}")
                if result == errno.EOWNERDEAD:
                    deaths[record.run].add(number)
        for record in self.records.values():
            for number, (_, behind) in record.barriers.items():
                for other, note, post in behind:
                    self.absence(record, number, other, note, post)
                if behind and number > 2 and not any(death <= number for death in deaths[record.run]):
                    self.broken("death", f"barrier {number} left out {behind}, and no death was told")

    def absence(self, record, number, other, note, post):
        round_, writer = number // 2, self.records.get(other)
        evidence = f"after barrier {number}, worker {record.worker} saw note {note} and post {post} of {other}"
        if writer and note != round_ and writer.noted >= round_:
            self.broken(4, evidence)
        if writer and post != round_ and number in writer.barriers:
            self.broken("publication", evidence)
        later = record.barriers.get(number + 2)
        if later and other not in (worker for worker, _, _ in later[1]):
            self.broken(4, evidence + ", who lived on")

    def figures(self):
        doubtful = [section for section in self.sections if section.unlocking and section.saved_at is None]
        return Counter(
            workers=len(self.records),
            workers_ended_early=sum(not record.ended for record in self.records.values()),
            sections=sum(record.count for record in self.records.values()),
            recorded=len(self.sections),
            transfers=sum(len(section.saw) == 2 for section in self.sections),
            died_holding=sum(not section.unlocking for section in self.sections),
            in_doubt=len(doubtful),
            in_doubt_kept=sum(section.confirmed for section in doubtful),
            barriers=len({(record.run, number) for record in self.records.values() for number in record.barriers}),
            glances=sum(len(record.glances) for record in self.records.values()),
        )


if __name__ == "__main__":
    history = History(load(sys.argv[1]))
    for promise, evidence in history.violations[:20]:
        print(f"VIOLATION of promise {promise}: {evidence}")
    print(dict(history.figures()), f"{len(history.violations)} violations")
    sys.exit(bool(history.violations))
