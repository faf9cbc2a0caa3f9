"""Shows that the check can fail: on forged records of each broken promise, and on systems that are really wrong."""

import subprocess
from functools import partial

import scenes
from command import require
from history import History, load, parse
from machines import HANG_S, Violation

SAVED = "A 1 1 5 0 0 0 0 0;U;S 2"  # worker 1 writes version 1 of account 0
TRANSFER = "A 1 1 5 0 0 0 0 0 1 0 0 0 0;U"  # and here moves 5 from account 0 to 1, in doubt
KEPT, UNTOUCHED = "F 0 1 1 1 0", "F 0 0 0 0 0"

# The promise that is broken, or None, and the records of workers 1 and 2.
FORGERIES = {
    "a saved write": (None, SAVED, KEPT),
    "in doubt and whole": (None, TRANSFER, "F 0 1 1 1 -5;F 1 1 1 1 5"),
    "in doubt and absent": (None, TRANSFER, "F 0 0 0 0 0;F 1 0 0 0 0"),
    "an early look that is never confirmed": (None, "A 1 1 5 0 0 0 0 0;U", "A 3 1 0 0 1 1 1 0;U;" + UNTOUCHED),
    "a saved write is lost": ("1", SAVED, UNTOUCHED),
    "a confirmed look is taken back": ("nested", "A 1 1 5 0 0 0 0 0;U", "A 3 1 0 0 1 1 1 0;U;S 4;" + UNTOUCHED),
    "two holders at once": ("2", SAVED, "A 1 1 5 0 0 0 0 0;U;S 2;F 0 1 2 1 0"),
    "a value that nobody wrote": ("2", SAVED, "F 0 1 1 1 99"),
    "a complaint": ("2", "X 2 the head is torn", UNTOUCHED),
    "a dead holder's write is kept": ("3", "A 1 1 5 0 0 0 0 0", KEPT),
    "old data after a barrier": ("4", SAVED, "V 1 0 0 0 0 0;" + KEPT),
    "an old note after a barrier": ("4", "N 1", "B 2 0 1:0:1;" + UNTOUCHED),
    "audits differ": ("4", SAVED + ";" + UNTOUCHED, KEPT),
    "a stale read": ("5", SAVED, "A 3 1 0 0 0 0 0 0;U;S 4;" + KEPT),
    "half a transfer": ("nested", TRANSFER, "F 0 1 1 1 -5;F 1 0 0 0 0"),
    "money appears": ("nested", "T 5", UNTOUCHED),
    "an unlocked write is not published": ("publication", "N 1;B 2 0", "B 2 0 1:1:0;" + UNTOUCHED),
    "a death is told to some": ("death", "B 2 130", "B 2 0;" + UNTOUCHED),
    "a death is told to none": ("death", "N 1", "B 4 0 1:0:0;" + UNTOUCHED),
    "a rank runs twice": ("rejoin", "W 1 0 here", UNTOUCHED),
    "nobody finishes": ("progress", SAVED, "C 0"),
}


def forge(worker, lines, run=0):
    return parse(f"W {worker} {run} here;{lines};".replace(";", "\n"))


def broken_by(records):
    return {promise for promise, _ in History(records).violations}


def forgeries(_build, _folder):
    for story, (promise, one, other) in FORGERIES.items():
        found = broken_by([forge(1, one), forge(2, other)])
        require(promise in found if promise else not found, f"{story}: the checker found {found}")
    found = broken_by([forge(1, SAVED), forge(2, "V 0 0 0 0 0 0;" + KEPT, run=2)])
    require(found == {"resume"}, f"a resumed job starts from old data: the checker found {found}")


def native_mutexes(build, folder):
    """The same client, without lockclock: it passes with libc's mutexes and fails with none."""
    for program, good in (("ledger_threads", True), ("ledger_no_locks", False)):
        records = folder / program
        records.mkdir()
        subprocess.run([build / program, records, "1", "100000", "50", "0", "16"], timeout=HANG_S, check=False)
        found = broken_by(load(records))
        require(not found if good else found & {"1", "2"}, f"{program}: the checker found {found}")


def weaker_consistency(build, folder):
    """A scene that needs publishing mutexes must fail in a job that has none."""
    try:
        scenes.play(build, "release_is_transitive", "ranks", ("--consistency", "entry"), scenes.Rule(), folder)
    except Violation:
        if (folder / "failed").exists():
            return
    raise Violation("the scene did not notice")


def checks(build, _full):
    return (
        (f"selftest-{check.__name__}", partial(check, build))
        for check in (forgeries, native_mutexes, weaker_consistency)
    )
