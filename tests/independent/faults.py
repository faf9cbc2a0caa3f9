"""Runs a client while machines fail, and hands its records to its checker."""

import contextlib
import os
import random
import re
import shutil
import signal
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from clients import LEDGER, Client, write_input
from machines import CONSISTENCY, Violation, cluster, crash, send, status, wait_until
from scenes import STOPPED
from weather import FATES, spoil

CUTS = ("blink", "cut", "mute", "deafen", "cut-link", "cut-link-one-way", "split")
KINDS = ("kill", "kill-node", "kill-worker", "hiccup", "pause", *CUTS)
CUTS += ("cut-two",)  # not among KINDS, since it takes three copies to survive
DISK_STATES = ("good", "empty", "old", "damaged")
REPAIR_S, RESUME_S = 0.4, 0.3  # about how long these take, for blackouts that are to interrupt them
AIM_S = 0.5  # how long a fault waits for a worker to be in a section
WEATHER_S = 0.1, 2
TAIL = 20_000  # bytes that hold a record's last line, even before the zeroes of a mapped one
DETOUR, CALM = "cut-for-a-detour", "calm"
REBOOTS = ("reboot", "reboot-twice")


def open_records(pids):
    for pid in pids:
        with contextlib.suppress(OSError):
            files = [link.readlink() for link in Path(f"/proc/{pid}/fd").iterdir()]
            yield from ((pid, path) for path in files if path.suffix == ".record")


def last_line(path):
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - TAIL))
        return file.read().rstrip(b"\0\n").rpartition(b"\n")[2]


@dataclass
class Scenario:
    name: str
    seed: int
    faults: tuple = ()
    blackouts: tuple = ()  # the state in which one machine's disk is found after each, or what it interrupts
    threads: bool = False
    machines: int = 6
    workers: int = 18
    timeout_s: int = 1
    options: tuple = ()
    detection: str = None
    client: Client = LEDGER
    harmless: bool = False  # every fault is far shorter than the timeout, so no worker may be lost
    dither_s: float = 0  # each fault waits for up to this long, so as to fall anywhere in a long step
    cores: int = 0  # all machines share so few
    own_cores: int = 0  # each machine keeps to so many, which are its own if there are enough
    per_node: int = 1  # consecutive workers that stay together
    on_failure: str = "continue"
    consistency: str = CONSISTENCY
    fatal: str = None  # a last fault, which must end a job that does not outlive its workers
    kernels: int = 0  # the machines seem to run so many releases of Linux
    counter: str = None  # one of the job's own, which must have risen for the run to prove anything


class CutSectionError(Exception):
    """The job has stopped as it must, since a worker died between an atomic and the unlock of its section."""


class Job:
    """Two machines are spared all long faults, since a machine that rejoins runs no workers."""

    def __init__(self, scenario, machines, folder, build):
        self.scenario, self.machines, self.folder, self.build = scenario, machines, folder, build
        self.random = random.Random(scenario.seed)
        self.spared = machines[:2] if scenario.threads else self.random.sample(machines, 2)
        self.name = f"{scenario.name}-{os.getpid()}"
        self.first_worker, self.tally = 0, Counter()
        self.read_so_far, self.rounds_so_far = Counter(), Counter()
        (folder / "key").touch(0o600)
        (folder / "key").write_bytes(os.urandom(32))
        for machine in machines if scenario.kernels else ():
            machine.tell_of_release(f"7.{machine.index % scenario.kernels}.0")
        if lines := scenario.client.input_lines:
            machines[0].input = write_input(folder / "input", lines)
            for machine in machines[1:] if scenario.client.decoy else ():
                machine.input = write_input(folder / "decoy", lines, first=1)

    def start(self, machine):
        scenario = self.scenario
        options = ["--hosts", ",".join(each.address for each in self.machines), "--name", self.name]
        options += ["--key-file", self.folder / "key", "--on-failure", scenario.on_failure]
        options += ["--workers-per-node", scenario.per_node, *scenario.options]
        options += ["--failure-timeout", f"{scenario.timeout_s}s"]
        options += [] if scenario.threads else ["--ranks", scenario.workers]
        options += ["--data", machine.disk] if scenario.blackouts else []
        options += ["--resume", *self.answers()] if self.resumes() else []
        program = self.build / (scenario.client.name + "_threads" * scenario.threads)
        arguments = scenario.client.arguments(self.folder, self.first_worker, scenario.workers)
        runs_ahead = scenario.on_failure == "restart" or "--run-ahead" in scenario.options
        arguments += [f"job_seed={scenario.seed}", f"unlocks_wait={int(not runs_ahead)}"]
        machine.start(options, [program, *arguments], scenario.detection, self.cores_of(machine), scenario.consistency)

    def answers(self):
        return []

    def resumes(self):
        return self.first_worker > 0

    def cores_of(self, machine):
        cores, own = sorted(os.sched_getaffinity(0)), self.scenario.own_cores
        first = (self.scenario.seed * len(self.machines) + machine.index) * own
        return [cores[at % len(cores)] for at in range(first, first + own)] or cores[: self.scenario.cores]

    def expect_running(self):
        if not all(machine.running() for machine in self.spared):
            self.allow_for_cut_section()
            raise Violation("the job ended, though it had enough copies for the faults")

    def allow_for_cut_section(self):
        """The record of the thread that is named must bear that out."""
        if self.scenario.harmless:
            return
        said = "".join(machine.log.read_text() for machine in self.spared)
        named = re.search(r"thread (\d+) .* cannot be discarded", said)
        statuses = {machine.launcher.returncode for machine in self.spared if not machine.running()}
        if named and statuses == {STOPPED} and self.scenario.client.may_be_cut(self.folder, int(named[1]) - 1):
            raise CutSectionError

    def nodes(self):
        """All nodes, if the job can afford to lose a machine."""
        self.expect_running()
        report = status(self.name, self.spared[0].enter)
        nodes = report["nodes"] if report and not report["under_replicated"] else []
        return all(node["state"] == "up" and node["responding"] for node in nodes) and nodes

    def recover(self):
        def whole():
            for machine in self.machines:
                if not machine.running() and machine not in self.spared:
                    self.tally["rejoin"] += 1
                    self.note(f"rejoin {machine.index}, which had exited with {machine.launcher.returncode}")
                    self.start(machine)
            return self.nodes()

        wait_until("the job is whole", whole)
        self.see_progress()

    def see_progress(self):
        """Waits until some worker has done a whole round."""

        def rounds():
            self.expect_running()
            workers = range(self.first_worker, self.first_worker + self.scenario.workers)
            paths = (self.folder / f"{worker}.record" for worker in workers)
            return max((self.rounds_in(path) for path in paths if path.exists()), default=0)

        before = rounds()
        wait_until("the workers go on", lambda: rounds() > before + 1)

    def rounds_in(self, path):
        with path.open("rb") as file:
            file.seek(self.read_so_far[path])
            news = file.read().rpartition(b"\n")[0]
        self.read_so_far[path] += len(news)
        self.rounds_so_far[path] += news.count(b"\nC ")
        return self.rounds_so_far[path]

    def note(self, fault):
        with (self.folder / "faults.log").open("a") as log:
            print(f"{time.monotonic():.4f} {fault}", file=log)

    def spoil_link(self, kind):
        """The link may be a spared machine's only if the weather cannot cost either end its place."""
        ends = [each for each in self.machines if self.scenario.harmless or each not in self.spared]
        one, other = self.random.sample(ends, 2)
        links = [(one, other), (other, one)][: self.random.randint(1, 2)]
        lasts = self.random.uniform(*WEATHER_S)
        self.note(f"{kind} {one.index} ({other.index}) {lasts:.2f} s, {len(links)} ways")
        self.tally["packets_spoilt"] += spoil(links, kind, lasts, self.random.random())
        self.tally[kind] += 1
        time.sleep(0 if self.scenario.harmless else self.scenario.timeout_s / 2)
        self.recover()

    def force_detour(self, kind):
        """One link stays cut until the workers have gone on, which takes a detour or costs a machine."""
        one, other = self.random.sample(self.machines, 2)
        links = [(one, other), (other, one)][: self.random.randint(1, 2)]
        self.note(f"{kind} {one.index} ({other.index}) {len(links)} ways")
        for sender, receiver in links:
            sender.silence_towards([receiver])
        self.see_progress()
        one.reconnect(), other.reconnect()
        self.tally[kind] += 1
        self.recover()

    def reboot(self, kind):
        """A machine is started again as soon as it is killed, and must get in at that first try."""
        victim = self.random.choice([machine for machine in self.machines if machine not in self.spared])
        before = wait_until("the job is whole", self.nodes)
        old = {node["pid"] for node in before if node["host"] == victim.address}
        self.note(f"{kind} {victim.index}")
        time.sleep(self.random.uniform(0, self.scenario.dither_s))
        for again in range(1 + REBOOTS.index(kind)):
            time.sleep(again * self.random.uniform(0, 1.5 * self.scenario.timeout_s))
            crash(victim.processes())
            self.start(victim)

        def back():
            if not victim.running():
                raise Violation(f"machine {victim.index} was restarted at once, and did not get in")
            return (nodes := self.nodes()) and not old & {node["pid"] for node in nodes}

        wait_until("the restarted machine is up", back)
        self.tally[kind] += 1
        self.recover()

    def inflict(self, kind):
        exposed = [machine for machine in self.machines if machine not in self.spared]
        victim, partner = self.random.sample(exposed, 2)
        brief = kind in ("hiccup", "blink")
        lasts = self.scenario.timeout_s * (0.3 if brief else self.random.uniform(0.9, 3.2))
        voters = [node["host"] for node in wait_until("the job is whole", self.nodes) if node["voter"]]
        self.note(f"{kind} {victim.index} ({partner.index}) {lasts:.2f} s {voters}")
        if self.scenario.dither_s:
            time.sleep(self.random.uniform(0, self.scenario.dither_s))
        holder = self.catch_holder(victim) if self.random.random() < self.scenario.client.aimed else []
        if kind in CUTS:
            self.cut(kind, victim, partner, lasts, holder)
        elif kind in ("hiccup", "pause"):
            pids = victim.processes()
            send(pids, signal.SIGSTOP)
            time.sleep(lasts)
            send(pids, signal.SIGCONT)
        elif not self.kill(kind, victim, holder):
            return
        self.tally[kind] += 1
        time.sleep(0.3 if brief or kind == "kill-worker" else self.scenario.timeout_s / 2)
        self.recover()

    def catch_holder(self, victim):
        """Stops one of the victim's workers in a recorded section or its unlock, and returns its process id."""
        records = list(open_records(victim.processes()))
        deadline = time.monotonic() + AIM_S
        wanted = self.random.choice((b"A", b"U"))
        while records and time.monotonic() < deadline:
            for pid, path in records:
                if last_line(path).startswith(wanted):
                    send([pid], signal.SIGSTOP)
                    if last_line(path).startswith(wanted):
                        return [pid]
                    send([pid], signal.SIGCONT)
            time.sleep(0.001)
        return []

    def kill(self, kind, victim, holder):
        nodes = [node for node in wait_until("the job is whole", self.nodes) if node["host"] == victim.address]
        workers = holder + [pid for node in nodes for pid in node["workers"]]
        pids = {"kill": victim.processes(), "kill-node": [nodes[-1]["pid"]], "kill-worker": workers[:1]}[kind]
        crash(pids)
        return pids

    def cut(self, kind, victim, partner, lasts, holder, meanwhile=lambda: None):
        sides = (len(self.machines) + 1) // 2  # of two machines at most, so that none has three of five voters
        lost = {
            "mute": lambda sender, receiver: sender is victim,
            "deafen": lambda sender, receiver: receiver is victim,
            "blink": lambda *ends: victim in ends,
            "cut": lambda *ends: victim in ends,
            "cut-link": lambda *ends: victim in ends and partner in ends,
            "cut-link-one-way": lambda *ends: ends == (victim, partner),
            "cut-two": lambda sender, receiver: (sender in (victim, partner)) != (receiver in (victim, partner)),
            "split": lambda sender, receiver: sender.index % sides != receiver.index % sides,
        }[kind]
        for sender in self.machines:
            sender.silence_towards([each for each in self.machines if each is not sender and lost(sender, each)])
        send(holder, signal.SIGCONT)
        meanwhile()
        time.sleep(lasts)
        for machine in self.machines:
            machine.reconnect()

    def black_out(self, state):
        victim = self.random.choice(self.machines)
        backup = self.folder / "backup"
        if state == "old":
            pids = victim.processes()
            send(pids, signal.SIGSTOP)
            shutil.copytree(victim.disk, backup)
            send(pids, signal.SIGCONT)
            self.recover()
        if state == "repairing":
            crash(victim.processes())
            time.sleep(self.scenario.timeout_s + self.random.uniform(0, REPAIR_S))
        self.kill_all()
        if state in ("empty", "old"):
            shutil.rmtree(victim.disk)
        if state == "old":
            shutil.move(backup, victim.disk)
        if state == "damaged":
            largest = max((path for path in victim.disk.rglob("*") if path.is_file()), key=os.path.getsize)
            with largest.open("r+b") as file:
                file.seek(len(file.read().rstrip(b"\0")) // 2)
                file.write(b"damage" * 10)
        self.first_worker += self.scenario.workers
        if state == "resuming":
            for machine in self.machines:
                self.start(machine)
            time.sleep(self.random.uniform(0, RESUME_S))
            self.kill_all()
            self.first_worker += self.scenario.workers
        self.tally[f"blackout-{state}"] += 1

    def kill_all(self):
        crash([pid for machine in self.machines for pid in machine.processes()])
        for machine in self.machines:
            machine.launcher.wait()
        time.sleep(0.5)

    def run(self, isolated):
        faults = [kind for kind in self.scenario.faults if isolated or kind not in (*CUTS, *FATES, DETOUR)]
        ways = {DETOUR: self.force_detour, CALM: lambda _: self.recover(), **dict.fromkeys(FATES, self.spoil_link)}
        ways.update(dict.fromkeys(REBOOTS, self.reboot))
        for state in (*self.scenario.blackouts, None):
            for machine in self.machines:
                self.start(machine)
            self.recover()
            for kind in faults:
                ways.get(kind, self.inflict)(kind)
            if state:
                self.black_out(state)
        self.strike(self.scenario.fatal, isolated) if self.scenario.fatal else self.finish()

    def strike(self, kind, isolated):
        """The fault lasts until the job has ended, which must be with an error that names a worker."""
        mortal = [machine for machine in self.machines if machine not in self.spared]
        # A job outlives a machine that runs no worker. Some clients keep no record open.
        victim = self.random.choice([each for each in mortal if any(open_records(each.processes()))] or mortal)
        self.note(f"{kind} {victim.index}, for good")
        time.sleep(self.random.uniform(0, self.scenario.dither_s))

        def await_the_end():
            wait_until("the job ends", lambda: not any(machine.running() for machine in self.spared))

        if kind in CUTS and isolated:
            self.cut(kind, victim, None, 0, [], await_the_end)
        elif kind in (*CUTS, "pause"):
            send(victim.processes(), signal.SIGSTOP)
        else:
            self.kill(kind, victim, [])
        await_the_end()
        statuses = [machine.launcher.returncode for machine in self.spared]
        said = "".join(machine.log.read_text() for machine in self.machines)
        if not all(statuses) or not re.search(r"(rank|thread)s? \d|lost", said):
            raise Violation(f"after a death the launchers exited with {statuses}, and said: {said}")
        self.tally[f"fatal-{kind}"] += 1

    def count(self):
        return (status(self.name, self.spared[0].enter) or {}).get("counters", {}).get(self.scenario.counter)

    def finish(self):
        if self.scenario.counter:
            self.tally[self.scenario.counter] = wait_until(f"{self.scenario.counter} rises", self.count)
        (self.folder / "stop").touch()
        wait_until("the job ends", lambda: not any(machine.running() for machine in self.machines))
        statuses = [machine.launcher.returncode for machine in self.spared]
        if set(statuses) <= {0, STOPPED} and any(statuses) and self.lost_a_page():
            self.tally["stopped_for_a_lost_page"] += 1
        elif set(statuses) == {STOPPED} and self.doubts_its_output():
            self.tally["ended_in_doubt_of_its_output"] += 1
        elif any(statuses):
            self.allow_for_cut_section()
            raise Violation(f"the launchers exited with {statuses}")

    def doubts_its_output(self):
        return False

    def lost_a_page(self):
        """Only a client that has said so touches pages that may be lost, and only after its audit."""
        said = "".join(machine.log.read_text() for machine in self.spared)
        return (self.folder / "0.rash").exists() and not self.scenario.harmless and "lost" in said

    def judge(self):
        if self.scenario.fatal or self.tally["stopped_for_a_cut_section"]:
            return self.scenario.client.judge(self.folder, finished=False) + self.tally
        figures = self.scenario.client.judge(self.folder)
        if self.scenario.harmless and figures["workers_ended_early"]:
            raise Violation("workers were lost to faults that were shorter than the timeout")
        if self.scenario.harmless and self.tally["rejoin"]:
            raise Violation("machines were lost to faults that were shorter than the timeout")
        return figures + self.tally


def run(scenario, folder, build, isolated):
    """Returns the figures of a good run, and raises Violation for any other."""
    with cluster(scenario.machines, folder, isolated) as machines:
        job = Job(scenario, machines, folder, build)
        try:
            job.run(isolated)
        except CutSectionError:
            wait_until("the job ends", lambda: not any(machine.running() for machine in job.spared))
            job.tally["stopped_for_a_cut_section"] += 1
    return job.judge()
