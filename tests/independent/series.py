#!/usr/bin/env python3
"""A series of jobs under faults, for eight real machines or more, whose clocks agree and which share no files.

    series.py build BIN                  puts the clients beside a copy of the build
    series.py faults                     lists the faults that must come from outside: cuts and losses of power
    series.py run --bin BIN ...          on each machine, and again with the same options after it has lost power
    series.py check FOLDER               on all machines' results, each in a subfolder
    series.py --brief ...                leaves out six jobs, and so ends within eleven minutes
    series.py --only A,B ...             keeps the jobs whose names start so

Each job has its own stretch of time, so machines need not talk. A machine kills and pauses its own processes.
"""

import argparse
import json
import re
import shutil
import signal
import subprocess
import sys
import time
import zlib
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

sys.dont_write_bytecode = True

import digest
from machines import BUILT, CONSISTENCY, LOCKCLOCK, Violation, crash, family, naming, send
from restart import check_steps
from run import compile_clients

OUTSIDE = ("cut", "blink", "power", "blackout")
LASTS_S = {"pause": 3, "hiccup": 1, "cut": 4, "blink": 1}
LONGER_S = 3  # than that, where the timeout is restart's
MOST_RUMOURS, CORES = 248, 4


@dataclass
class Job:
    name: str
    stretch_s: int
    options: str
    program: str
    faults: tuple = ()  # of the second, the kind and the machine
    ends: str = "well"  # or "badly", or in a "blackout"
    folder: str = None  # for records and disks, if it is an earlier job's
    disk: tuple = None  # what is first done to one machine's disk, and whose


PEAK = "peak round_ms=0 first_glance=2 mapped=1 spared=2000 linger_every=32 linger_us=50000"
ROUNDS = "peak round_ms=3000 locks=3000 stride=1400 mapped=1 spared=300 linger_every=32 linger_us=20000"
RUMOURS = "threads={rumours} folder=- seconds=30"
CREW = "crew_threads threads={cores} folder=- cells=200000 seconds=62"
GO_ON, AHEAD = "--on-failure continue", "--run-ahead --failure-timeout 10s"
BACK = "--on-failure restart --failure-timeout 3s --checkpoint-every 2s"
DISKS = GO_ON + " --failure-timeout 2s --ranks {few} --data {disk}"
DEATHS = (8, "kill", 3), (14, "cut", 5), (22, "pause", 6)
HARMLESS = (8, "hiccup", 0), (12, "blink", 2), (16, "hiccup", 5), (20, "blink", 7)
OWN = "peak round_ms=5000 locks=8192 stride=1400 mapped=1 node=4 own=98"
CHAINS = "threads={cores} folder=- circle=16 teams=pnx leg=8"
MOSAICS = "threads={cores} folder=-"
SERIES = [
    Job("peak-own", 36, GO_ON + " --ranks {few}", OWN + " seconds=20", ((8, "kill", 4), (16, "cut", 3))),
    Job("chains-ranks", 44, GO_ON + " --ranks {cores}", "chains seconds=26 " + CHAINS, DEATHS),
    Job("chains-ahead", 32, AHEAD, "chains_threads mortal=0 seconds=20 " + CHAINS, HARMLESS),
    Job("regions", 24, "--failure-timeout 10s", "regions_threads threads={cores} folder=- seconds=10", HARMLESS[:1]),
    Job(
        "peak",
        75,
        GO_ON + " --nodes-per-host 4 --ranks {many}",
        PEAK + " seconds=55",
        ((14, "kill", 3), (23, "cut", 5), (33, "pause", 6), (42, "power", 2), (48, "kill-worker", 7)),
    ),
    Job("rumours-threads", 60, GO_ON, "rumours_threads " + RUMOURS, DEATHS),
    Job("rumours-ranks", 40, GO_ON + " --ranks {rumours}", "rumours team=4 shy=30 " + RUMOURS, DEATHS),
    Job("peak-ahead", 42, AHEAD + " --ranks {few}", ROUNDS + " seconds=26", HARMLESS),
    Job("rumours-ahead", 42, AHEAD, "rumours_threads mortal=0 shy=30 " + RUMOURS, HARMLESS),
    Job(
        "rumours-restart",
        70,
        BACK,
        "rumours_threads mortal=0 ways=llmsbae " + RUMOURS + " seconds=54",
        ((10, "kill", 0), (21, "cut", 5), (33, "pause", 1), (45, "power", 2)),
    ),
    Job("crew-restart", 36, BACK + " --data {disk}", CREW, ((14, "kill", 3), (31, "blackout", None)), "blackout"),
    Job("crew-resumed", 44, BACK + " --data {disk} --resume", CREW, (), "well", "crew-restart", ("empty", 4)),
    Job("disks", 34, DISKS, ROUNDS, ((12, "power", 2), (29, "blackout", None)), "blackout"),
    Job("disks-empty", 34, DISKS + " --resume", ROUNDS, ((29, "blackout", None),), "blackout", "disks", ("empty", 4)),
    Job("disks-old", 50, DISKS + " --resume", ROUNDS + " seconds=22", ((16, "kill", 3),), "well", "disks", ("old", 1)),
    Job(
        "halos",
        46,
        GO_ON + " --workers-per-node 1 --ranks {machines}",
        "halos folder=- edge=131072 interior=65536 seconds=36",
        ((7, "kill", 3), (14, "kill", 2), (21, "cut", 5), (29, "pause", 4)),
    ),
    Job(
        "mosaics-restart",
        62,
        BACK,
        "mosaics_openmp_threads seconds=48 " + MOSAICS,
        ((10, "kill", 0), (20, "cut", 5), (31, "pause", 1), (42, "power", 2)),
    ),
    Job("mosaics-ahead", 32, AHEAD, "mosaics_threads seconds=22 guards=mmmmohr " + MOSAICS, HARMLESS),
    Job("mosaics-stop", 22, "--failure-timeout 10s", "mosaics_threads seconds=12 " + MOSAICS, HARMLESS[:1]),
    Job(
        "stacks-ahead",
        26,
        "--run-ahead --failure-timeout 4s --workers-per-node 1",
        "stacks_threads threads={machines} folder=- turns=1 weave=70 nest_odds=10 annex=900000",
        ((6, "hiccup", 2), (15, "kill", 4)),
        "badly",
    ),
    Job(
        "rumours-stop",
        32,
        "--failure-timeout 4s --ranks {rumours}",
        "rumours mortal=0 team=8 " + RUMOURS,
        ((8, "hiccup", 2), (20, "kill", 4)),
        "badly",
    ),
]
NOT_BRIEF = ("chains-ahead", "peak-ahead", "rumours-threads", "rumours-ranks", "rumours-ahead", "halos")


def start_of(job):
    return sum(each.stretch_s for each in SERIES[: SERIES.index(job)])


def lasts(job, kind):
    return LASTS_S.get(kind, 0) + LONGER_S * ("restart" in job.options and kind in ("cut", "pause"))


def victims(job):
    return {machine for _, kind, machine in job.faults if kind in ("kill", "cut", "pause", "power")}


class Machine:
    def __init__(self, settings):
        self.settings, self.launcher = settings, None

    def clock(self, job):
        return time.time() - self.settings.begin - start_of(job)

    def note(self, job, **what):
        with (self.settings.results / f"{job.name}.notes").open("a") as notes:
            print(json.dumps({"machine": self.settings.index, "at": round(self.clock(job), 1), **what}), file=notes)

    def places(self, job):
        return (root / (job.folder or job.name) for root in (self.settings.records, self.settings.disks))

    def start(self, job):
        settings, (records, disk) = self.settings, self.places(job)
        machines = len(settings.hosts.split(","))
        sizes = {"many": 128 * machines, "few": 16 * machines, "cores": CORES * machines, "disk": disk}
        sizes.update(machines=machines, rumours=min(CORES * machines, MOST_RUMOURS))
        earlier = [each for each in SERIES[: SERIES.index(job)] if job.folder == (each.folder or each.name)]
        client, *arguments = job.program.format(**sizes).split()
        defaults = [f"folder={records}", f"first={len(earlier) * sizes['few'] * (client == 'peak')}", "seconds=3600"]
        defaults.append(f"job_seed={zlib.crc32(f'{settings.begin} {records.name}'.encode())}")  # the same when resumed
        command = [settings.bin / "lockclock", "run", "--hosts", settings.hosts, "--host-index", str(settings.index)]
        command += ["--key-file", settings.key_file, "--name", job.name, "--workers-per-node", str(CORES)]
        command += naming(CONSISTENCY)  # A job's own comes later, and prevails.
        command += ["--rejoin", "--count-main", *job.options.format(**sizes).split(), "--", settings.bin / client]
        command += [*reversed(arguments), *defaults]  # A client takes the first of two settings.
        with (settings.results / f"{job.name}.out").open("a") as out:
            with (settings.results / f"{job.name}.log").open("a") as log:
                self.launcher = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=out, stderr=log, cwd="/")

    def prepare(self, job):
        """An old disk is as it was before the last job."""
        records, disk = self.places(job)
        records.mkdir(parents=True, exist_ok=True)
        backup = records.with_suffix(".backup")
        if job.disk and job.disk[1] == self.settings.index:
            shutil.rmtree(disk)
            if job.disk[0] == "old":
                shutil.copytree(backup, disk)
            self.note(job, fault=f"{job.disk[0]} disk")
        if any(each.disk == ("old", self.settings.index) for each in SERIES[SERIES.index(job) + 1 :][:1]):
            shutil.copytree(disk, backup)

    def suffer(self, job, kind):
        pids = family(self.launcher.pid)
        self.note(job, fault=kind)
        if kind in LASTS_S:
            send(pids, signal.SIGSTOP), time.sleep(lasts(job, kind)), send(pids, signal.SIGCONT)
        else:
            crash(pids[-1:] if kind == "kill-worker" else pids)

    def take_part(self, job):
        time.sleep(max(0, -self.clock(job)))
        if not (self.settings.results / f"{job.name}.log").exists():
            self.prepare(job)
        due = [fault for fault in job.faults if fault[2] == self.settings.index and fault[1] not in OUTSIDE]
        due = [fault for fault in due if fault[0] > self.clock(job)]
        returns = self.settings.index in victims(job) and job.ends != "badly"
        self.start(job)
        while self.clock(job) < job.stretch_s - 1:
            time.sleep(0.05)
            if self.launcher.poll() is not None:
                self.note(job, status=self.launcher.returncode)
                if not (returns and self.launcher.returncode):
                    return
                returns = False
                time.sleep(1), self.start(job)
            elif due and due[0][0] <= self.clock(job):
                self.suffer(job, due.pop(0)[1])
        crash(family(self.launcher.pid))
        self.note(job, status="overdue")

    def run(self):
        self.settings.results.mkdir(parents=True, exist_ok=True)
        for job in SERIES:
            if self.clock(job) < job.stretch_s - 5:
                self.take_part(job)
        for job in SERIES:
            if job.program.startswith("peak") and not job.folder:
                digest.reduce(self.settings.records / job.name, self.settings.results / f"{job.name}.digest")
        (self.settings.results / "done").touch()


def gathered(folder, job, kind):
    jobs = [job.name] if kind == "notes" else [job.folder, job.name]
    return "".join(path.read_text() for name in jobs for path in sorted(folder.rglob(f"{name}.{kind}")))


def check_statuses(folder, job):
    """A machine that was spared must end as the job should, and only once."""
    notes, statuses = list(map(json.loads, gathered(folder, job, "notes").splitlines())), defaultdict(list)
    for note in notes:
        statuses[note["machine"]] += [note["status"]] if "status" in note else []
    for machine in set(range(len(list(folder.rglob("done"))))) - victims(job):
        ended = statuses[machine]
        good = {"well": ended == [0], "badly": len(ended) == 1 and ended[0] not in (0, "overdue")}
        if not good.get(job.ends, ended in ([], ["overdue"])):
            raise Violation(f"machine {machine} ended with {ended}")
    return Counter(note["fault"] for note in notes if "fault" in note)


def check_output(job, output, said):
    if complaint := re.search(r"(?m)^X .*", output):
        raise Violation(complaint[0])
    figures = Counter()
    for what, count in re.findall(r"(?m)^K (\w+) (\d+)$", output):
        figures[what] += int(count)
    if job.ends == "well":
        check_steps(output, said, figures["steps"])
    if job.ends == "well" and not figures["audits"]:
        raise Violation("no worker finished the final audit")
    return figures


def check_digests(paths):
    verdict = digest.Verdict(list(map(digest.load, paths)))
    if verdict.violations:
        raise Violation("\n".join(f"promise {promise}: {evidence}" for promise, evidence in verdict.violations[:10]))
    return verdict.figures + Counter(most_in_a_second=max(verdict.per_second.values()))


def check_job(folder, job):
    figures, said = check_statuses(folder, job), gathered(folder, job, "log")
    if not job.program.startswith("peak"):
        figures += check_output(job, gathered(folder, job, "out"), said)
    elif job.ends == "well":
        figures += check_digests(folder.rglob(f"{job.folder or job.name}.digest"))
    if not victims(job) and not job.folder and figures["workers_ended_early"]:
        raise Violation("workers were lost to faults that were shorter than the timeout")
    return figures + Counter(restarts=len(set(re.findall(r"restart \d+:", said))))


def check(folder):
    failed = 0
    for job in SERIES:
        try:
            print("ok", job.name, dict(check_job(folder, job)))
        except Violation as violation:
            failed += 1
            print(f"FAILED {job.name}: {violation}")
    print(f"{len(SERIES)} jobs, {failed} failed")
    sys.exit(bool(failed))


def build(folder):
    folder.mkdir(parents=True, exist_ok=True)
    compile_clients(folder, lambda name: any(name == job.program.split()[0] for job in SERIES))
    shutil.copy(LOCKCLOCK, folder), shutil.copy(BUILT / "liblockclock.so", folder)


def list_faults():
    for job in SERIES:
        for second, kind, machine in (fault for fault in job.faults if fault[1] in OUTSIDE):
            whose = "all machines" if machine is None else f"machine {machine}"
            print(f"at {start_of(job) + second} s: {kind} of {whose}, for {lasts(job, kind) or 3} s")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--brief", action="store_true", help="give it to every command, or to none")
    parser.add_argument("--only", default="", help="likewise")
    commands = parser.add_subparsers(dest="command", required=True)
    for name in "build", "check":
        commands.add_parser(name).add_argument("folder", type=lambda name: Path(name).resolve())
    commands.add_parser("faults")
    run = commands.add_parser("run")
    for name in "--bin", "--key-file", "--records", "--disks", "--results":
        run.add_argument(name, type=Path, required=True, help="an absolute path")
    run.add_argument("--hosts", required=True, help="with commas between them")
    run.add_argument("--index", type=int, required=True, help="this machine's place among them")
    run.add_argument("--begin", type=float, required=True, help="in seconds since 1970, the same on all")
    settings = parser.parse_args()
    SERIES[:] = [job for job in SERIES if not (settings.brief and job.name.startswith(NOT_BRIEF))]
    SERIES[:] = [job for job in SERIES if job.name.startswith(tuple(settings.only.split(",")))]
    if settings.command == "run":
        Machine(settings).run()
    elif settings.command == "faults":
        list_faults()
    else:
        {"build": build, "check": check}[settings.command](settings.folder)


if __name__ == "__main__":
    main()
