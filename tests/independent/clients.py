"""The clients that run under faults: how each is started, and how its records are judged."""

import json
import subprocess
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from chores import Chores, ends_at_a_locked_ticket
from history import History, load
from machines import Violation

FOREVER_S = 3600
DIGEST = [sys.executable, Path(__file__).with_name("digest.py")]


@dataclass(frozen=True)
class Client:
    name: str
    arguments: Callable  # of the records' folder, the first worker's number, and the number of workers
    judge: Callable  # of the folder, and whether the job finished: returns figures, or raises Violation
    aimed: float  # the share of faults that wait for a worker to be in a section
    input_lines: int = 0  # numbered lines, in a file that is the first machine's standard input
    decoy: bool = False  # the other machines have another file of that length, and not an empty input
    may_be_cut: Callable = lambda _folder, _worker: False  # whether its record ends by an atomic within a section


def write_input(path, lines, first=0):
    path.write_text("".join(f"{number:015}\n" for number in range(first, first + lines)))
    return path


def named_arguments(settings, folder, first, workers):
    settings = {"folder": folder, "first": first, "threads": workers, "seconds": FOREVER_S, **settings}
    return [f"{name}={value}" for name, value in settings.items()]


def judge_history(folder, finished=True):
    history = History(load(folder))
    violations = [(promise, evidence) for promise, evidence in history.violations if finished or promise != "progress"]
    if violations:
        raise Violation("\n".join(f"promise {promise}: {evidence}" for promise, evidence in violations[:10]))
    return history.figures()


def judge_digest(folder):
    """With the commands that real machines use."""
    subprocess.run([*DIGEST, "reduce", folder, folder / "all.digest"], check=True)
    verdict = subprocess.run([*DIGEST, "check", folder], stdout=subprocess.PIPE, text=True, check=False)
    if verdict.returncode:
        raise Violation(verdict.stdout)
    return Counter(json.loads(verdict.stdout.splitlines()[-1]))


def judge_complaints(folder, finished=True):
    """For clients that check all they read on the spot. They count their work in lines `K what how_many`."""
    figures, results = Counter(), {}
    for path in folder.glob("*.record"):
        kind = run = None
        for kind, *words in map(str.split, path.read_text().splitlines()):
            if kind == "X":
                raise Violation(f"worker {path.stem}: promise {' '.join(words)}")
            if kind == "W":
                run = words[1]
            if kind == "B" and results.setdefault((run, words[0]), words[1]) != words[1]:
                raise Violation(f"promise death: barrier {words[0]} gave different results")
            if kind == "K":
                figures[words[0]] += int(words[1])
        figures.update(workers=1, workers_ended_early=kind != "E", died_in_a_barrier=kind == "U")
    if finished and not figures["audits"]:
        raise Violation("promise progress: no worker finished the final audit")
    return figures + Counter(barriers=len(results))


def judge_flood(folder, finished=True):
    """A machine that is started again while the job forms must not run a rank a second time."""
    for path in folder.glob("*.record"):
        if "\nW " in path.read_text():
            raise Violation(f"promise rejoin: worker {path.stem} ran twice")
    return judge_complaints(folder, finished)


def judge_chores(folder, finished=True):
    figures, chores = judge_complaints(folder, finished), Chores(folder, finished)
    if chores.violations:
        raise Violation("\n".join(f"promise {promise}: {evidence}" for promise, evidence in chores.violations[:10]))
    return figures + chores.figures


def judge_folios(folder, finished=True):
    figures = judge_complaints(folder, finished)
    if finished and b"farewell" not in (folder / "folio").read_bytes():
        raise Violation("promise mappings: main's last stores are not in the file")
    return figures


def ledger(**settings):
    return Client("ledger", partial(named_arguments, settings), judge_history, aimed=0.7)


LEDGER = ledger()


def peak(**settings):
    settings = {"round_ms": 200, "linger_every": 32, **settings}
    return Client("peak", partial(named_arguments, settings), judge_digest, aimed=0.4)


def halos(**settings):
    """Unaimed: stopping a worker first would let the barrier's messages drain before the fault."""
    return Client("halos", partial(named_arguments, settings), judge_complaints, aimed=0)


def flood(**settings):
    return Client("flood", partial(named_arguments, settings), judge_flood, aimed=0)


def stills(**settings):
    return Client("stills", partial(named_arguments, settings), judge_flood, aimed=0)


def atlas(**settings):
    return Client("atlas", partial(named_arguments, settings), judge_history, aimed=0.5)


def turns(**settings):
    return Client("turns", partial(named_arguments, settings), judge_complaints, aimed=0)


def parcels(**settings):
    return Client("parcels", partial(named_arguments, settings), judge_complaints, aimed=0)


def relay(**settings):
    return Client("relay", partial(named_arguments, settings), judge_complaints, aimed=0)


def chores(**settings):
    return Client("chores", partial(named_arguments, settings), judge_chores, aimed=0, may_be_cut=ends_at_a_locked_ticket)


def folios(**settings):
    return Client("folios", partial(named_arguments, settings), judge_folios, aimed=0)


def gates(**settings):
    return Client("gates", partial(named_arguments, settings), judge_complaints, aimed=0)


def drawers(**settings):
    return Client("drawers", partial(named_arguments, settings), judge_complaints, aimed=0)


def crew(**settings):
    return Client("crew", partial(named_arguments, settings), judge_complaints, aimed=0)


def sweeps(**settings):
    return Client("sweeps", partial(named_arguments, settings), judge_complaints, aimed=0)


def rumours(**settings):
    return Client("rumours", partial(named_arguments, settings), judge_complaints, aimed=0)


def chains(**settings):
    return Client("chains", partial(named_arguments, settings), judge_complaints, aimed=0)


def regions(**settings):
    return Client("regions", partial(named_arguments, settings), judge_complaints, aimed=0)


def quilts(**settings):
    return Client("quilts", partial(named_arguments, settings), judge_complaints, aimed=0)


def batons(**settings):
    return Client("batons", partial(named_arguments, settings), judge_complaints, aimed=0)


def scribes(**settings):
    return Client("scribes", partial(named_arguments, settings), judge_complaints, aimed=0)


def stacks(openmp=False, **settings):
    name = "stacks_openmp" if openmp else "stacks"
    return Client(name, partial(named_arguments, settings), judge_complaints, aimed=0)


def ripples(**settings):
    return Client("ripples", partial(named_arguments, settings), judge_complaints, aimed=0)


def gathers(**settings):
    return Client("gathers", partial(named_arguments, settings), judge_complaints, aimed=0)


def couriers(**settings):
    return Client("couriers", partial(named_arguments, settings), judge_complaints, aimed=0)


def slates(**settings):
    return Client("slates", partial(named_arguments, settings), judge_complaints, aimed=0)


def mosaics(openmp=False, **settings):
    name = "mosaics_openmp" if openmp else "mosaics"
    return Client(name, partial(named_arguments, settings), judge_complaints, aimed=0)


def rereads(lines=200_000, decoy=False, **settings):
    arguments = partial(named_arguments, {"lines": lines, **settings})
    return Client("rereads", arguments, judge_complaints, aimed=0, input_lines=lines, decoy=decoy)
