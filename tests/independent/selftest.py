"""Shows that the check can fail: on forged records of each broken promise, and on systems that are really wrong."""

import json
import re
import shutil
import subprocess
from dataclasses import replace
from functools import partial

import faults
import onset
import relapse
import restart
import scenes
from clients import crew, flood, folios, judge_chores, judge_complaints, judge_digest, judge_flood, judge_history
from clients import ledger, stills, write_input
from command import require
from digest import Machine, Verdict
from history import History, load, parse
from machines import HANG_S, LOCKCLOCK, Violation, cluster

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
    "a look goes back": ("5", "A 1 1 5 0 0 0 0 0;U", "A 3 1 0 0 1 1 1 0;U;S 4;A 5 1 0 0 0 0 0 0;U;" + KEPT),
    "half a transfer": ("nested", TRANSFER, "F 0 1 1 1 -5;F 1 0 0 0 0"),
    "money appears": ("nested", "T 5", UNTOUCHED),
    "an unlocked write is not published": ("publication", "N 1;B 2 0", "B 2 0 1:1:0;" + UNTOUCHED),
    "a death is told to some": ("death", "B 2 130", "B 2 0;" + UNTOUCHED),
    "a death is told to none": ("death", "N 1", "B 4 0 1:0:0;" + UNTOUCHED),
    "a rank runs twice": ("rejoin", "W 1 0 here", UNTOUCHED),
    "nobody finishes": ("progress", SAVED, "C 0"),
}

WROTE = "A 1 0 0 0 0 0 7;U;S 2"  # in peak.c's words: worker 1 moves lock 0 from mark 0 to mark 7
NESTED = "A 1 1 0 0 0 0 9 0 0 0 0 0 7;U"  # and here lock 1 to mark 9 as well, in doubt
AT_7, AT_0, LATER = "F 0 1 1 1 7", "F 0 0 0 0 0", 600_000
DIED = f"B {~1} 130;"  # joining worker 1 gave EOWNERDEAD

# The same for digest.py, where the two workers are on different machines.
DIGEST_FORGERIES = {
    "a saved write": (None, WROTE, AT_7),
    "in doubt and whole": (None, NESTED, AT_7 + ";F 1 1 1 1 9"),
    "in doubt and absent": (None, NESTED, AT_0 + ";F 1 0 0 0 0"),
    "in doubt, and seen by another in doubt": (None, "A 1 0 0 0 0 0 7;U", "F 0 2 2 1 8;A 3 0 1 1 1 7 8;U"),
    "a look within the clocks' error": (None, WROTE, "A 90000 0 0 0 0 0 0;U;S 90001;" + AT_7),
    "a saved write is lost": ("1", WROTE, AT_0),
    "two holders at once": ("1", WROTE, "A 1 0 0 0 0 0 5;U;S 2;F 0 1 2 1 5"),
    "a confirmed look is taken back": ("1", "A 1 0 0 0 0 0 7;U", "A 3 0 1 1 1 7 7;U;S 4;" + AT_0),
    "half of a nested section": ("1", NESTED, AT_7 + ";F 1 0 0 0 0"),
    "a write on data that nobody wrote": ("2", WROTE, "A 3 0 1 1 1 6 8;U;S 4;F 0 2 2 1 8"),
    "a complaint": ("2", "X 2 lock 0 is torn", AT_0),
    "a write counts twice": ("3", WROTE, "F 0 2 1 1 14"),
    "a dead holder's write is kept": ("3", "A 1 0 0 0 0 0 7", AT_7),
    "a dead holder's write is glimpsed": ("3", "A 1 0 0 0 0 0 7", "A 3 0 1 1 1 7 7;U;S 4;" + AT_0),
    "a stale look on one machine": ("5", WROTE + ";A 3 0 0 0 0 0 0;U;S 4", AT_7),
    "a stale look on another": ("5", WROTE, f"A {LATER} 0 0 0 0 0 0;U;S {LATER};" + AT_7),
    "a stale grant to the cut-off": ("5", WROTE + ";" + AT_7, f"A {LATER} 0 0 0 0 0 5;U"),
    "a post is not published": ("publication", "B 2 0;P 1 2", "B 2 0;P 1 1;" + AT_0),
    "a death is told to some": ("death", "B 2 130", "B 2 0;" + AT_0),
    "a rank runs twice": ("rejoin", "W 1 1 2 0", AT_0),
    "a lock is not audited": ("progress", WROTE, "F 1 0 0 0 0"),
    "a machine's records are missing": ("records", None, AT_0),
    "a thread died before it began": (None, None, DIED + AT_0),
    "no record, and another thread died": ("records", None, f"B {~3} 130;" + AT_0),
    "no record, and the join failed otherwise": ("records", None, f"B {~1} 22;" + AT_0),
    "no record, and a barrier broke": ("records", None, "B 1 130;" + AT_0),
    "no record of a dead thread whose write is kept": ("records", None, DIED + AT_7),
    "no record of one whose write was looked at": ("records", None, DIED + "A 3 0 1 1 1 7 7;U;S 4;" + AT_0),
    "no record of one whose write a holder saw": ("records", None, DIED + AT_0 + ";A 3 0 1 1 1 7 8"),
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
        seconds = 1 if good else HANG_S - 30  # a complaint ends the program
        settings = [f"folder={records}", f"seconds={seconds}", "recorded_per_s=100000", "round_ms=50", "threads=16"]
        subprocess.run([build / program, *settings], timeout=HANG_S, check=False)
        found = broken_by(load(records))
        require(not found if good else found & {"1", "2"}, f"{program}: the checker found {found}")


def digest_forgeries(_build, _folder):
    for story, (promise, *records) in DIGEST_FORGERIES.items():
        texts = [f"W {at + 1} 1 2 0;{lines};".replace(";", "\n") for at, lines in enumerate(records) if lines]
        verdict = Verdict([json.loads(json.dumps(Machine([text]).digest())) for text in texts])
        found = {promise for promise, _ in verdict.violations}
        require(promise in found if promise else not found, f"{story}: the checker found {verdict.violations}")


def objection(check, *arguments):
    try:
        check(*arguments)
    except Violation as violation:
        return str(violation)
    return ""


def wrong_systems(build, folder):
    """Each client passes on libc alone, and fails where something is taken away, or claimed and not done."""
    entry = (LOCKCLOCK, "run", "--count-main", "--consistency", "entry", "--")
    trials = [
        ((), "peak_threads", None, None),
        ((), "halos_threads", None, None),
        ((), "parcels_threads", None, None),
        ((), "turns_threads", None, None),
        ((), "turns_no_trylock", None, "promise trylock .* 0 got the free mutex"),
        ((), "peak_no_locks", None, "VIOLATION of promise [124]"),
        ((), "halos_no_barriers", None, "promise publication"),
        ((), "halos_threads", "3.passed", "promise publication"),
        ((), "halos_threads", "0.told", "promise 4"),
        ((), "parcels_no_heap", None, "promise"),
        (entry, "parcels_threads", None, "promise publication"),
        ((), "relay_threads", None, None),
        ((), "relay_boastful", None, "promise teams"),
        ((), "sweeps_threads", None, None),
        ((), "sweeps_no_locks", None, "promise [12]"),
        ((), "sweeps_threads", "0.told", "promise 1"),
        ((), "crew_threads", None, None),
        ((), "crew_no_barriers", None, "promise (openmp|atomics)"),
    ]
    for at, (launcher, program, boast, wanted) in enumerate(trials):
        records = folder / f"{at}-{program}"
        records.mkdir()
        if boast:
            (records / boast).write_text("|" * (10**7 if "sweeps" in program else 1000))
        seconds = HANG_S - 30 if wanted and not boast else 0.3  # a complaint ends the program
        settings = [f"folder={records}", f"seconds={seconds}", "round_ms=50", "locks=4", "team=2"]
        settings += ["gap=2"] * ("relay" in program) + ["sent=1100", "largest=1024"] * (launcher == entry)
        subprocess.run([*launcher, build / program, *settings], timeout=HANG_S, capture_output=True, check=False)
        said = objection(judge_digest if "peak" in program else judge_complaints, records)
        require(re.search(wanted, said) if wanted else not said, f"{records.name}: the checker said: {said}")


def wrong_rumours(build, folder):
    """It passes on libc alone, and fails if it tells of what it never wrote, or trusts mutexes more than the job says."""
    boasts = {"entries": "teams", "notes": "note", "pulses": "pulse", "bulletins": "safety", "batons": "changing-lock"}
    trials = [(None, [], None), *((None, [f"boast={what}"], wanted) for what, wanted in boasts.items())]
    trials += [
        ("entry", ["ways=m"], "promise (publication|safety|changing-lock|teams)"),
        ("entry", ["ways=l", "consistency=release"], "promise (publication|safety|teams)"),
    ]
    for at, (consistency, settings, wanted) in enumerate(trials):
        records = folder / str(at)
        records.mkdir()
        launcher = [LOCKCLOCK, "run", "--count-main", "--workers-per-node", "2", "--consistency", consistency, "--"]
        program = [build / "rumours_threads", f"folder={records}", f"seconds={30 if wanted else 0.3}", "threads=6"]
        command = [*(launcher if consistency else ()), *program, "mortal=0", "shy=1", *settings]
        subprocess.run(command, timeout=HANG_S, capture_output=True, check=False)
        said = objection(judge_complaints, records)
        require(re.search(wanted, said) if wanted else not said, f"{consistency} {settings}: the checker said: {said}")


def wrong_chains(build, folder):
    """It passes on libc alone. It fails for a write that is not made, and if it trusts more than is promised."""
    trials = [
        (None, [], None),
        (None, ["trust=writes"], "promise chains"),
        ("entry", ["trust=hearsay", "ways=hk", "opening=", "plain=8"], "promise chains"),
        ("entry", ["ways=uk", "opening=", "plain=0"], "promise chains"),
    ]
    for at, (consistency, settings, wanted) in enumerate(trials):
        records = folder / str(at)
        records.mkdir()
        launcher = [LOCKCLOCK, "run", "--count-main", "--workers-per-node", "4", "--consistency", consistency, "--"]
        program = [build / "chains_threads", f"folder={records}", f"seconds={60 if wanted else 0.3}", "threads=12"]
        command = [*(launcher if consistency else ()), *program, "mortal=0", *settings]
        subprocess.run(command, timeout=HANG_S, capture_output=True, check=False)
        said = objection(judge_complaints, records)
        require(re.search(wanted, said) if wanted else not said, f"{consistency} {settings}: the checker said: {said}")


def wrong_regions(build, folder):
    """It passes on libc alone. It fails for a write that main does not make, and for sums merged under no lock."""
    trials = [
        ("regions_threads", (), ["seconds=1"], None),
        ("regions_boastful", (), ["seconds=60"], "promise openmp cell"),
        ("regions_no_criticals", (LOCKCLOCK, "run", "--"), ["seconds=60", "always=2"], "promise openmp"),
    ]
    for program, launcher, settings, wanted in trials:
        records = folder / program
        records.mkdir()
        command = [*launcher, build / program, f"folder={records}", *settings]
        subprocess.run(command, timeout=HANG_S, capture_output=True, check=False)
        said = objection(judge_complaints, records)
        require(wanted in said if wanted else not said, f"{program}: the checker said: {said}")


def wrong_folios(build, folder):
    """It passes on libc alone. It fails for a write that is not made, and for a file that lacks the last word."""
    for program, seconds, wanted in ("folios_threads", 1, None), ("folios_boastful", 60, "promise mappings byte"):
        records = folder / program
        records.mkdir()
        command = [build / program, f"folder={records}", f"seconds={seconds}"]
        subprocess.run(command, timeout=HANG_S, capture_output=True, check=False)
        said = objection(folios().judge, records)
        require(wanted in said if wanted else not said, f"{program}: the checker said: {said}")
    (folder / "folios_threads" / "folio").write_bytes(bytes(100))
    require("last stores" in objection(folios().judge, folder / "folios_threads"), "the last word was not missed")


def wrong_gates_and_drawers(build, folder):
    """They pass on libc alone. They fail for a change that is not made, and gates where its mutex does not publish."""
    trials = [
        ("drawers_threads", (), ["seconds=1"], None),
        ("drawers_boastful", (), ["seconds=60"], "promise files the mode"),
        ("scribes_threads", (), ["seconds=1"], None),
        ("scribes_boastful", (), ["seconds=60"], "promise files scroll"),
        ("gates_threads", (), ["seconds=1", "style=bact"], None),
        ("gates_boastful", (), ["seconds=60"], "promise publication word"),
        ("gates_threads", (LOCKCLOCK, "run", "--consistency", "entry", "--"), ["seconds=60"], "promise publication"),
    ]
    try_clients(build, folder, trials)


def wrong_quilts_and_batons(build, folder):
    """They pass on libc alone. Quilts fail for stores that are not made, and batons where a mutex carries only its own."""
    trials = [
        ("quilts_threads", (), ["seconds=1", "renewed=3", "threads=3"], None),
        ("quilts_boastful", (), ["seconds=60", "threads=3"], "promise publication byte"),
        ("batons_threads", (), ["seconds=1", "threads=3"], None),
        ("batons_threads", (LOCKCLOCK, "run", "--consistency", "entry", "--"), ["seconds=60"], "promise plain-mutex"),
    ]
    try_clients(build, folder, trials)


def wrong_images(build, folder):
    """They pass on libc alone, and fail for stores that are not made."""
    complaints = {"stacks": "image:", "ripples": "the cell at", "gathers": "the word at", "couriers": "promise files"}
    complaints.update(slates="promise heap the byte", mosaics="promise mosaic")
    trials = [(f"{name}_threads", (), ["seconds=0.5", "threads=2"], None) for name in complaints]
    trials += [(f"{name}_boastful", (), ["seconds=60", "threads=2"], wanted) for name, wanted in complaints.items()]
    try_clients(build, folder, trials)


def wrong_input(build, folder):
    """It passes on libc alone, and fails for a seek that is not made."""
    write_input(folder / "input", 2000)
    launcher, settings = ("sh", "-c", f'exec "$@" < {folder / "input"}', "-"), ["seconds=0.5", "lines=2000"]
    trials = [("rereads_threads", launcher, [*settings, f"stream={stream}"], None) for stream in (0, 1)]
    try_clients(build, folder, [*trials, ("rereads_boastful", launcher, settings, "promise input")])


def try_clients(build, folder, trials):
    for number, (program, launcher, settings, wanted) in enumerate(trials):
        records = folder / str(number)
        records.mkdir()
        command = [*launcher, build / program, f"folder={records}", *settings]
        subprocess.run(command, timeout=HANG_S, capture_output=True, check=False)
        said = objection(judge_complaints, records)
        require(wanted in said if wanted else not said, f"{program}: the checker said: {said}")


def too_many_losses(build, folder):
    """With one copy of a checkpoint, a relapse ends the job, and that is noticed."""
    job = {**restart.RESTARTING, "client": crew(), "workers": 5, "options": (*restart.OFTEN, "--copies", 1)}
    scenario = faults.Scenario("fragile", 1, (("kill", "kill"),) * 3, machines=5, **job)
    with cluster(5, folder, False) as machines:
        said = objection(relapse.RelapsingJob(scenario, machines, folder, build).run, False)
    require("the job ended" in said, f"the end was not noticed: {said}")


# A file of a good run of chores.c, what is done to its text, and the complaint that must follow.
TAMPERINGS = (
    ("0.record", r"(?m)^(T .*\n)", r"\1\1", "ticket was drawn twice"),
    ("2.record", r"N 0 \d+", "N 0 0", "wrong number"),
    ("2.record", r"N 0 ", "N 0 99", "wrong number"),
    ("0.record", r"(?m)^(Y .*\n)", r"\1\1", "given back twice"),
    ("2.record", r"(?m)^Y .*\n", "", "exchange is lost"),
    ("written", r"(.*\n)", r"\1\1", "written twice"),
    ("written", r".*\n", "", "write is lost"),
    ("written", r"\n", " ", "torn"),
    ("printed", r"(.*\n)(.*\n)", r"\2\1", "out of order"),
    ("printed", r".*\n", "", "printed line is lost"),
    ("0.record", r"(?m)^(G .*\n)", r"\1\1", "handled twice"),
    ("0.record", r"(?m)^G .*\n", "", "signal is lost"),
    ("mapped", r"(?s).{8}", "\0" * 8, "another count"),
)


def wrong_chores(build, folder):
    """It passes on libc alone, and fails if additions are not atomic, or once any of its files is tampered with."""
    for program, wanted in ("chores_no_atomics", "drawn twice"), ("chores_threads", None):
        records = folder / program
        records.mkdir()
        settings = [f"folder={records}", "seconds=0.5", "least=1000", *(["only=t"] if wanted else ["threads=2"])]
        subprocess.run([build / program, *settings], timeout=HANG_S, check=False)
        said = objection(judge_chores, records)
        require(wanted in said if wanted else not said, f"{program}: the checker said: {said}")
    for name, pattern, replacement, wanted in TAMPERINGS:
        text = (records / name).read_bytes()
        (records / name).write_bytes(re.sub(pattern.encode(), replacement.encode(), text, count=1))
        require(wanted in objection(judge_chores, records), f"{name}: {wanted} was not noticed")
        (records / name).write_bytes(text)


def dead_holders_tickets(build, folder):
    """A dead holder's ticket is dealt again if its section was discarded, and only then."""
    trials = (1, 0, 1, None), (2, 1, 2, None), (2, 0, 1, "drawn twice"), (1, 1, 2, "wrong number")
    for section, ticket, final, wanted in trials:
        (folder / "0.record").write_text("j 1\nt 0\nT 0 0\n")
        (folder / "1.record").write_text(f"j {section}\nt 0\nT 0 {ticket}\nJ\nN 0 {final}\nE\n")
        (folder / "written").touch()
        said = objection(judge_chores, folder, False)
        require(wanted in said if wanted else not said, f"section {section} drew {ticket}, and the checker said: {said}")


def survived_death(build, folder):
    """A job that goes on after a fault that should have ended it is noticed, and one that ends is still judged."""
    scenario = faults.Scenario("survivor", 1, machines=4, workers=4, fatal="kill-worker", client=ledger(seconds=2))
    require("after a death" in objection(faults.run, scenario, folder, build, False), "the status was not noticed")
    with (folder / "0.record").open("a") as record:
        record.write("X 2 the head is torn\n")
    require("torn" in objection(judge_history, folder, False), "a job that was cut short was not judged")


def wrong_restarts(build, folder):
    """After a good run that went back, a line of output that comes twice is noticed, and so is a record's lost end."""
    scenario = faults.Scenario("repeat", 1, ("kill",), machines=4, workers=4, client=crew(), **restart.RESTARTING)
    with cluster(4, folder, False) as machines:
        job = restart.RestartingJob(scenario, machines, folder, build)
        job.run(False)
    job.judge()
    for path, line, wanted in (machines[0].log, "step 0\n", "one run"), (folder / "1.record", "C 1\n", "a death"):
        path.write_text(path.read_text() + line)
        require(wanted in objection(job.judge), f"{line} was not noticed")
    (folder / "0.witness").write_text("C 0\n")
    require("done again" in objection(job.judge), "a record that went back was not noticed")


def dying_writers(build, folder):
    """What a dead writer had not published may be there in part, but not as garbage. What it had must be there."""
    trials = {"old": (1, "", None), "garbled": (7, "", "promise safety"), "boastful": (1, "|", "promise publication")}
    for death, (wave, boast, wanted) in trials.items():
        records = folder / death
        records.mkdir()
        (records / "1.passed").write_text(boast)
        program = [build / "flood_no_publication", f"folder={records}", "megabytes=3", "seconds=3"]
        command = ["env", f"LAST_BYTE={wave}", LOCKCLOCK, "run", "--ranks", "3", *scenes.GO_ON, "--", *program]
        subprocess.run(command, timeout=HANG_S, capture_output=True, check=False)
        said = objection(judge_flood, records)
        require(wanted in said if wanted else not said, f"{death}: the checker said: {said}")
    (folder / "old" / "1.record").write_text("W 1 0 3 0\n" * 2)
    require("ran twice" in objection(judge_flood, folder / "old"), "a rank that ran twice was not noticed")


def harmful_floods(build, folder):
    """A machine that is really dropped from a heavy job, or at its onset, is noticed, and so is a job that ends."""
    job = {"machines": 4, "workers": 4, "client": flood(megabytes=16), "harmless": True}
    scenario = faults.Scenario("harmful-flood", 1, ("kill",), **job, cores=2)
    fragile = replace(scenario, harmless=False, options=("--copies", 1))
    trials = {
        "cramped": (partial(faults.run, scenario, build=build, isolated=False), "were lost"),
        "onset": (partial(onset.run, scenario, "first-wave", 1, build, False), "were lost"),
        "one-copy": (partial(onset.run, fragile, "first-wave", 1, build, False), "the job ended"),
    }
    for name, (trial, wanted) in trials.items():
        (folder / name).mkdir()
        require(wanted in objection(trial, folder / name), f"{name}: the loss was not noticed")


def rolled_back_disks(build, folder):
    """Putting back all disks really loses saved writes, and the clients must say so."""
    trials = {
        "peak": (judge_digest, "promise 1"),
        "halos": (judge_complaints, "publication"),
        "stills": (judge_complaints, "publication"),
        "atlas": (judge_history, "promise"),
    }
    for client, (judge, wanted) in trials.items():
        records = folder / client
        data, backup = records / "data", records / "backup"
        records.mkdir()
        for run in range(3):
            options = ["--ranks", "3", "--data", data, *["--resume"] * bool(run)]
            program = [build / client, f"folder={records}", f"first={3 * run}", "seconds=0", "locks=9"]
            subprocess.run(
                [LOCKCLOCK, "run", *options, "--", *program], timeout=HANG_S, capture_output=True, check=False
            )
            if run == 0:
                shutil.copytree(data, backup)
            if run == 1:
                shutil.rmtree(data)
                backup.rename(data)
        require(wanted in objection(judge, records), f"{client} did not notice the loss")


def wrong_atlases(build, folder):
    """It passes as it is, and fails without mutexes, or if one byte that was written long ago goes back to zero."""
    for program, wanted in ("atlas", None), ("atlas_no_locks", "promise"), ("atlas_no_memory", "promise 2: .* byte"):
        records = folder / program
        records.mkdir()
        command = [LOCKCLOCK, "run", "--ranks", "3", "--", build / program, f"folder={records}", "seconds=2"]
        subprocess.run([*command, "kilobytes=400"], timeout=HANG_S, capture_output=True, check=False)
        said = objection(judge_history, records)
        require(re.search(wanted, said) if wanted else not said, f"{program}: the checker said: {said}")


def misplaced_trust(build, folder):
    """If a page that must be safe is lost, the stop is not excused. So private pages really do stay with their rank."""
    faulty = (faults.CALM,) * 20 + ("kill",)
    scenario = faults.Scenario("trust", 1, faulty, machines=4, workers=4, client=stills(trusting=1, restless=1))
    require("exited with" in objection(faults.run, scenario, folder, build, False), "the loss was not noticed")


def failed_reboot(build, folder):
    """A machine that comes back without the job's key does not get in."""
    with cluster(4, folder, False) as machines:
        job = faults.Job(faults.Scenario("keyless", 1, machines=4, workers=4), machines, folder, build)
        for machine in machines:
            job.start(machine)
        job.recover()
        (folder / "key").unlink()
        require("did not get in" in objection(job.reboot, "reboot"), "the machine was not missed")


def no_cache_limit(build, folder):
    said = objection(scenes.play, build, "roamer_stays_within_the_cache", "ranks", (), scenes.Rule(), folder)
    require("most_resident_bytes" in said, "the scene did not notice")


def harmful_fault(build, folder):
    scenario = faults.Scenario("harmful", 1, ("kill-worker",), machines=4, workers=4, timeout_s=10, harmless=True)
    require("were lost" in objection(faults.run, scenario, folder, build, False), "the loss was not noticed")


def weaker_consistency(build, folder):
    """A scene that needs publishing mutexes must fail in a job that has none."""
    try:
        scenes.play(build, "release_is_transitive", "ranks", ("--consistency", "entry"), scenes.Rule(), folder)
    except Violation:
        if (folder / "failed").exists():
            return
    raise Violation("the scene did not notice")


def teams_that_never_meet(build, folder):
    """Without its own barrier, a role is not shown what it has only heard of."""
    chosen = dict.fromkeys(("team_hears_through_a_signal_and_a_lock", "team_is_shown_in_a_system_call"), ())
    for scene, options in {**chosen, "lockless_loner_hears_through_a_death": scenes.GO_ON}.items():
        (folder / scene).mkdir()
        entry = "--consistency", "entry"
        said = objection(scenes.play, build, scene, "no_teams", entry, scenes.Rule(options=options), folder / scene)
        require("not 0x7" in said, f"{scene} did not notice: {said}")


def checks(build, full):
    short = forgeries, digest_forgeries, native_mutexes, wrong_systems, weaker_consistency, wrong_chores
    short += (dead_holders_tickets, wrong_rumours, wrong_quilts_and_batons, wrong_images)
    long = rolled_back_disks, no_cache_limit, harmful_fault, dying_writers, harmful_floods
    long += (teams_that_never_meet, wrong_chains, wrong_regions, too_many_losses)
    long += (wrong_folios, wrong_gates_and_drawers, wrong_input)
    chosen = short + (*long, wrong_atlases, misplaced_trust, failed_reboot, survived_death, wrong_restarts) * full
    return ((f"selftest-{check.__name__}", partial(check, build)) for check in chosen)
