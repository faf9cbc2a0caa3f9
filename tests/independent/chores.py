#!/usr/bin/env python3
"""Checks the records of chores.c, and the files that its main opened: chores.py FOLDER

An operation is in doubt if its worker died before it returned. Then it may have happened once, or not at all.
"""

import struct
import sys
from collections import Counter, defaultdict
from pathlib import Path


def rows(path):
    """A last line that was cut short is left out."""
    return [line.split() for line in path.read_text().split("\n")[:-1]]


def ends_at_a_locked_ticket(folder: Path, worker: int) -> bool:
    """Whether the worker had begun to draw one in a section, and that section's unlock had not returned."""
    return [kind for kind, *_ in rows(folder / f"{worker}.record") if kind in ("j", "J")][-1:] == ["j"]


class Chores:
    def __init__(self, folder, finished=True):
        self.folder, self.finished, self.violations = Path(folder), finished, []
        self.lines = defaultdict(list)  # of each kind: the worker, and the line's numbers
        self.unsaved: dict[int, tuple[int, dict[str, tuple[int, ...]]]] = {}  # a worker's open section: its number and lines
        for path in self.folder.rglob("*.record"):
            for kind, *words in rows(path):
                if kind == "X":
                    self.violations.append((words[0], f"worker {path.stem}: {' '.join(words[1:])}"))
                elif kind != "K":
                    self.add(kind, (int(path.stem), *map(int, words)))
        self.survivors = {worker for (worker,) in self.lines["E"]}
        for check in self.tickets, self.exchanges, self.writes, self.signals:
            check()
        if finished:
            self.refuse("progress", "main did not finish", [] if self.lines["N"] else [self.folder])
            self.prints(), self.stores()
        names = {"T": "tickets", "Y": "exchanges", "D": "writes", "P": "prints", "G": "signals", "M": "stores"}
        self.figures = Counter({name: len(self.lines[kind]) for kind, name in names.items()})

    def add(self, kind: str, line: tuple[int, ...]) -> None:
        self.lines[kind].append(line)
        if kind == "j":
            self.unsaved[line[0]] = line[1], {}
        elif kind == "J":
            self.lines["saved"].append(self.unsaved.pop(line[0])[0])
        elif line[0] in self.unsaved:
            self.unsaved[line[0]][1][kind] = line

    def undo_unsaved_tickets(self) -> None:
        """A ticket shares the fate of its section, which was discarded if a saved one has its number. It was kept if it alone
        has that number, and a saved one has a later. Otherwise it is in doubt."""
        numbers = Counter(number for _, number in self.lines["j"])
        for number, lines in self.unsaved.values():
            is_kept = numbers[number] == 1 and number < max(self.lines["saved"], default=0)
            for kind in "tT" if number in self.lines["saved"] else "" if is_kept else "T":
                if kind in lines:
                    self.lines[kind].remove(lines[kind])

    def refuse(self, promise, complaint, cases):
        self.violations += [(promise, f"{complaint}: {case}") for case in sorted(cases)[:3]]

    def at_most_once(self, promise, what, happened, begun):
        self.refuse(promise, f"{what} twice", [case for case, times in Counter(happened).items() if times > 1])
        self.refuse(promise, f"{what}, but never begun", set(happened) - set(begun))

    def tickets(self):
        self.undo_unsaved_tickets()
        drawn = [(counter, ticket) for _, counter, ticket in self.lines["T"] + self.lines["N"]]
        self.at_most_once("atomics", "a ticket was drawn", drawn, drawn)
        for _, counter, final in self.lines["N"]:
            returned = [ticket for _, which, ticket in self.lines["T"] if which == counter]
            begun = sum(which == counter for _, which in self.lines["t"])
            if not max(returned, default=-1) < final <= begun:
                self.refuse("atomics", "a counter ends at the wrong number", [(counter, final, len(returned), begun)])

    def exchanges(self):
        """Each note is given back once, unless to a worker that died in its exchange."""
        given = [(worker, number) for _, worker, number in self.lines["Y"]]
        self.at_most_once("atomics", "a note was given back", given, [(0, 0), *self.lines["e"]])
        returned = Counter(worker for worker, _, _ in self.lines["Y"])
        saved = {(worker, number) for worker, number in self.lines["e"] if number <= returned[worker]}
        if self.finished and len(saved - set(given)) > len(self.lines["e"]) - len(saved):
            self.refuse("atomics", "an exchange is lost", saved - set(given))

    def pairs_in(self, name, dead: frozenset[int] = frozenset()):
        """Each of the `dead` may once have begun a line with its number, and never ended it."""
        lines, unused = rows(next(self.folder.rglob(name))), set(map(str, dead))
        for line in lines:
            while len(line) not in (0, 2) and line[0] in unused:
                unused.remove(line.pop(0))
        whole = [len(line) == 2 and "".join(line).isdigit() for line in lines]
        self.refuse("files", f"a line of {name} is torn", [line for line, good in zip(lines, whole) if not good])
        return [(int(line[0]), int(line[1])) for line, good in zip(lines, whole) if good]

    def writes(self):
        written = self.pairs_in("written")
        self.at_most_once("files", "a line was written", written, self.lines["w"])
        self.refuse("files", "a write is lost", set(self.lines["D"]) - set(written))

    def prints(self):
        """A dead holder's output is not undone, so only the lines of saved sections are in order."""
        dead = frozenset(int(path.stem) for path in self.folder.rglob("*.record")) - self.survivors
        printed, saved = self.pairs_in("printed", dead), set(self.lines["P"])
        turns = [turn for worker, turn in printed if (worker, turn) in saved]
        self.refuse("files", "turns are out of order", [pair for pair in zip(turns, turns[1:]) if pair[0] >= pair[1]])
        self.refuse("files", "a printed line is lost", saved - set(printed))

    def signals(self):
        handled = self.lines["G"]
        begun = [(receiver, sender, number) for sender, receiver, number in self.lines["s"]]
        self.at_most_once("signals", "a signal was handled", handled, begun)
        ends = {worker: time for worker, time in self.lines["Z"] if worker in self.survivors}
        owed = {(to, sender, number) for sender, to, number, time in self.lines["Q"] if time < ends.get(to, 0)}
        self.refuse("signals", "a signal is lost", owed - set(handled))

    def stores(self):
        content = next(self.folder.rglob("mapped")).read_bytes()
        for worker, saved in dict(self.lines["M"]).items():
            (kept,) = struct.unpack_from("Q", content, 8 * worker)
            if not saved <= kept <= saved + (worker not in self.survivors):
                self.refuse("mappings", "the file has another count than was saved", [(worker, kept, saved)])


if __name__ == "__main__":
    chores = Chores(sys.argv[1])
    for promise, evidence in chores.violations:
        print(f"VIOLATION of promise {promise}: {evidence}")
    print(dict(chores.figures), f"{len(chores.violations)} violations")
    sys.exit(bool(chores.violations))
