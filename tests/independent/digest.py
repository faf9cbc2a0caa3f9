#!/usr/bin/env python3
"""Checks the records of peak.c, in two steps, so that little has to leave each machine.

    digest.py reduce RECORDS FILE.digest    on each machine
    digest.py check FOLDER                  on all the digests, in any subfolders

A write moves its lock from one mark to the next, and marks are hashes. If the confirmed writes form one line from
zero to the final audit, their moves add up to the final mark, and their number is the final version. If one is
lost, doubled or made on stale data, they do not, but for a chance of one in two thousand million. So a machine
sends only a count and a sum for each lock, and each worker's last section if that did not finish. Such a section
is confirmed if something confirmed saw it. No machine's records may be missing. A thread may have none only if its
joiner was told that it died and nobody saw a write of its: it was dealt to a machine that had just failed.

A look moves nothing, so it is judged by time: exactly within a machine, and between machines for the busiest
locks, if the clocks agree to within a slice.
"""

import bisect
import errno
import json
import lzma
import sys
from collections import Counter, defaultdict, namedtuple
from pathlib import Path

MARKS = 1 << 32
WATCHED, SLICE_US, US_PER_S = 128, 250_000, 1_000_000
MOST_COMPLAINTS = 50

Step = namedtuple("Step", "lock version writer section mark new_mark")


def steps(numbers):
    return [Step._make(numbers[at : at + 6]) for at in range(0, len(numbers), 6)]


class Sums:
    """What confirmed sections wrote to each lock, and the latest section of each writer that they saw."""

    def __init__(self):
        self.writes, self.moves, self.witnessed = Counter(), Counter(), Counter()

    def witness(self, writer, section):
        if section > self.witnessed[writer]:
            self.witnessed[writer] = section

    def confirm(self, step):
        self.witness(step.writer, step.section)
        if step.new_mark != step.mark:
            self.writes[step.lock] += 1
            self.moves[step.lock] += step.new_mark - step.mark

    def columns(self):
        counters = self.writes, self.moves, self.witnessed
        return [[counter[at] % MARKS for at in range(max(counter, default=-1) + 1)] for counter in counters]

    def absorb(self, writes, moves, witnessed):
        self.writes.update(dict(enumerate(writes)))
        self.moves.update(dict(enumerate(moves)))
        for writer, section in enumerate(witnessed):
            self.witness(writer, section)


def stale(looks, saves):
    """The looks that missed a version saved before they began. Both map a lock to pairs of time and version."""
    for lock, seen in looks.items():
        times, highest = [], [0]
        for time, version in sorted(saves.get(lock, ())):
            times.append(time)
            highest.append(max(highest[-1], version))
        for time, version in seen:
            if version < (due := highest[bisect.bisect_left(times, time)]):
                yield "5", f"lock {lock} showed version {version} at {time}, after {due} was saved"


class Machine:
    """The reduction of one machine's records."""

    def __init__(self, texts):
        self.sums, self.looks, self.saves = Sums(), defaultdict(list), defaultdict(list)
        self.per_second, self.figures, self.barriers = Counter(), Counter(), Counter()
        self.workers, self.finals, self.complaints, self.posts, self.epoch = [], [], [], {}, 0
        for text in texts:
            self.read(*text.split("\n")[:-1])
        self.complaints += stale(self.looks, self.saves)

    def read(self, header, *lines):
        worker, run, workers, self.epoch = map(int, header.split()[1:])
        began, held, unlocking, sections = 0, [], False, 0
        for line in lines:
            if line == "U":
                unlocking = True
            elif line[0] == "A":
                began, *seen = map(int, line[2:].split())
                held, unlocking, sections = steps(seen), False, sections + 1
            elif line[0] == "S":
                self.saved(began, int(line[2:]), held)
                held = []
            else:
                self.note(worker, run, *line.split())
        for step in held:
            self.looks[step.lock].append((began, step.version))
        self.workers.append((worker, run, workers, sections, unlocking, held))
        self.figures.update(workers=1, workers_ended_early=lines[-1:] != ("E",))

    def saved(self, began, ended, held):
        self.per_second[(ended + self.epoch) // US_PER_S] += 1
        if len(held) == 2:
            self.figures["nested"] += 1
        for step in held:
            self.sums.confirm(step)
            if step.new_mark == step.mark:
                self.looks[step.lock].append((began, step.version))
            else:
                self.saves[step.lock].append((ended, step.version + 1))

    def note(self, worker, run, kind, *words):
        if kind == "X":
            self.complaints.append((words[0], f"worker {worker}: {' '.join(words[1:])}"))
        elif kind == "W":
            self.complaints.append(("rejoin", f"worker {worker} ran twice"))
        elif kind == "B":
            self.barriers[(run, *map(int, words))] += 1
        elif kind == "P":
            key, seen = (run, int(words[0])), int(words[1])
            self.posts[key] = min(seen, self.posts.get(key, seen))
        elif kind == "F":
            self.finals.append(list(map(int, words)))

    def sliced(self, events, best):
        kept = {}
        for lock in range(WATCHED):
            for time, version in events.get(lock, ()):
                key = lock, (time + self.epoch) // SLICE_US
                kept[key] = best(version, kept.get(key, version))
        return rows(kept)

    def digest(self):
        return {
            "sums": self.sums.columns(),
            "workers": self.workers,
            "finals": self.finals,
            "looks": self.sliced(self.looks, min),
            "saves": self.sliced(self.saves, max),
            "barriers": rows(self.barriers),
            "posts": rows(self.posts),
            "per_second": list(self.per_second.items()),
            "figures": self.figures,
            "complaints": self.complaints[:MOST_COMPLAINTS],
        }


def rows(table):
    return [(*key, value) for key, value in sorted(table.items())]


class Verdict:
    """The judgement of all machines' digests."""

    def __init__(self, digests):
        self.digests, self.sums, self.figures, self.per_second = digests, Sums(), Counter(), Counter()
        for digest in digests:
            self.sums.absorb(*digest["sums"])
            self.figures.update(digest["figures"])
            self.per_second.update(dict(digest["per_second"]))
        self.figures.update(sections=sum(self.per_second.values()))
        checks = (
            self.all("complaints"),
            self.unfinished(),
            self.absent(),
            self.lines(),
            self.freshness(),
            self.barriers(),
        )
        self.violations = [tuple(violation) for check in checks for violation in check]

    def all(self, name):
        return (row for digest in self.digests for row in digest[name])

    def unfinished(self):
        """Confirms the sections in doubt that were seen, and then those that they saw."""
        for _, _, writer, section, _ in self.all("finals"):
            self.sums.witness(writer, section)
        pending = {(worker, last): held for worker, _, _, last, began, held in self.all("workers") if held and began}
        self.figures.update(in_doubt=len(pending))
        while kept := [(worker, last) for worker, last in pending if self.sums.witnessed[worker] == last]:
            self.figures.update(in_doubt_kept=len(kept))
            for step in (step for key in kept for step in pending.pop(key)):
                self.sums.confirm(Step(*step))
        for worker, _, _, last, unlocking, held in self.all("workers"):
            holding = bool(held) and not unlocking
            self.figures.update(died_holding=holding)
            if self.sums.witnessed[worker] > last - holding:
                yield "3", f"worker {worker}'s section {self.sums.witnessed[worker]} was seen, but never unlocked"

    def absent(self):
        expected = set()
        for run, workers in {(run, workers) for _, run, workers, *_ in self.all("workers")}:
            expected.update(range(run, run + workers))
        absent = expected - {worker for worker, *_ in self.all("workers")}
        dead = {~number for _, number, result, _ in self.all("barriers") if number < 0 and result == errno.EOWNERDEAD}
        seen = {writer for writer, section in self.sums.witnessed.items() if section}
        held = (Step(*step) for *_, last_steps in self.all("workers") for step in last_steps)
        seen.update(step.writer for step in held if step.section)
        unborn = absent & (dead - seen)
        self.figures.update(never_started=len(unborn))
        if missing := absent - unborn:
            yield "records", f"{len(missing)} workers' records are missing, such as {min(missing)}'s"

    def lines(self):
        finals = [(lock, version, mark) for lock, version, _, _, mark in self.all("finals")]
        unaudited = {lock for lock, writes in self.sums.writes.items() if writes} - {lock for lock, *_ in finals}
        if unaudited or not finals:
            yield "progress", f"the final audit is not whole: it lacks {len(unaudited)} locks"
        for lock, version, mark in finals:
            writes = self.sums.writes[lock]
            if writes != version:
                yield "1" if writes > version else "3", f"lock {lock} has version {version} after {writes} writes"
            elif self.sums.moves[lock] % MARKS != mark:
                yield "2", f"the {writes} writes to lock {lock} are not one line"

    def freshness(self):
        looks, saves = defaultdict(list), defaultdict(list)
        for lock, slice_, version in self.all("looks"):
            looks[lock].append((slice_ - 1, version))
        for lock, slice_, version in self.all("saves"):
            saves[lock].append((slice_, version))
        return stale(looks, saves)

    def barriers(self):
        results, passed = defaultdict(set), Counter()
        for run, number, result, count in self.all("barriers"):
            results[run, number].add(result)
            passed[run, number] += count
        self.figures.update(barriers=sum(number >= 0 for _, number in results))
        for (_, number), found in results.items():
            if len(found) > 1:
                yield "death", f"barrier {number} gave different results: {found}"
        for run, round_, seen in self.all("posts"):
            if seen < passed[run, 2 * round_]:
                yield "publication", f"{passed[run, 2 * round_]} passed barrier {2 * round_}, and one saw {seen} posts"


def reduce(records, file):
    texts = (path.read_text().replace("\0", "") for path in Path(records).glob("*.record"))
    digest = Machine(text for text in texts if "\n" in text).digest()
    Path(file).write_bytes(lzma.compress(json.dumps(digest, separators=(",", ":")).encode(), preset=1))


def load(path):
    return json.loads(lzma.decompress(path.read_bytes()))


def check(folder):
    verdict = Verdict(list(map(load, Path(folder).rglob("*.digest"))))
    seconds = range(min(verdict.per_second, default=0), max(verdict.per_second, default=-1) + 1)
    print(f"sections in each second from {seconds.start}:", *(verdict.per_second[second] for second in seconds))
    for promise, evidence in verdict.violations[:20]:
        print(f"VIOLATION of promise {promise}: {evidence}")
    print(f"{len(verdict.digests)} digests, {len(verdict.violations)} violations")
    print(json.dumps(verdict.figures))
    sys.exit(bool(verdict.violations))


if __name__ == "__main__":
    {"reduce": reduce, "check": check}[sys.argv[1]](*sys.argv[2:])
