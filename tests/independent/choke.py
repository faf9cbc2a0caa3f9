"""Narrows links until the job's own bulk queues for seconds. Only a machine that really fails may be dropped."""

import json
import re
import signal
import subprocess
import time
from collections import Counter
from functools import partial

from clients import flood
from faults import CUTS, Job, Scenario
from machines import Violation, cluster, crash, ip, send, wait_until

NARROW, WIDE = 60_000_000, 30_000_000_000  # bits a second
QUEUE_BYTES, BURST_BYTES, JUMBO = 1 << 27, 1 << 17, 9000
SPELL_S, POLL_S = 6, 0.25
NODES_PER_HOST = 4
KINDS = ("kill", "kill-node", "pause", "pause-node", "cut")

# Where frames queue: on their way into the machine that is to fail, out of it, into another, or into all.
PLACES = ("in", "out", "beside", "all")


def tc(machine, way, verb, *words):
    prefix, device = (machine.enter, "eth0") if way == "out" else ((), machine.port)
    command = [*prefix, "tc", "-s", "-json", "qdisc", verb, "dev", device, *map(str, words)]
    return subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout


class Choked(Job):
    def __init__(self, place, *arguments):
        super().__init__(*arguments)
        self.victim = self.random.choice([each for each in self.machines if each not in self.spared])
        self.bystanders = [each for each in self.machines if each is not self.victim]
        narrow = {"beside": [self.random.choice(self.bystanders)], "all": self.machines}.get(place, [self.victim])
        self.ends = [(each, "out" if place == "out" else "in") for each in narrow]
        self.longest_queue = 0

    def limit(self, rate):
        """A queue that is widened, and not removed, loses no frame."""
        for end in self.ends:
            tc(*end, "replace", "root", "tbf", "rate", rate, "burst", BURST_BYTES, "limit", QUEUE_BYTES)

    def watch_queues(self):
        deadline = time.monotonic() + SPELL_S
        while time.monotonic() < deadline:
            queues = [json.loads(tc(*end, "show"))[0]["backlog"] for end in self.ends]
            self.longest_queue = max(self.longest_queue, *queues)
            time.sleep(POLL_S)

    def told(self, news, machine, about):
        return re.findall(rf"node (\d+) on {re.escape(about.address)} .*{news}", machine.log.read_text())

    def dropped(self):
        """Each machine is told of by the others."""
        pairs = ((one, other) for one in self.machines for other in self.machines if one is not other)
        return {about for machine, about in pairs if self.told("dropped", machine, about)}

    def await_the_drop(self):
        began = time.monotonic()
        wait_until("the failed machine is dropped", lambda: self.expect_running() or self.victim in self.dropped())
        self.tally["ms_until_dropped"] = round(1000 * (time.monotonic() - began))

    def strike(self, kind, node):
        pids = [node] if kind.endswith("-node") else self.victim.processes()
        self.note(f"{kind} {self.victim.index}")
        self.tally[kind] += 1
        if kind in CUTS:
            self.cut(kind, self.victim, None, 0, [], self.await_the_drop)
        elif kind.startswith("kill"):
            crash(pids), self.await_the_drop()
        else:
            send(pids, signal.SIGSTOP), self.await_the_drop(), send(pids, signal.SIGCONT)

    def suffer(self, kind):
        for machine in self.machines:
            ip([f"link set eth0 mtu {JUMBO}"], machine.enter), ip([f"link set {machine.port} mtu {JUMBO}"])
        for machine in self.machines:
            self.start(machine)
        nodes = wait_until("the job is whole", self.nodes)
        self.see_progress()
        self.limit(NARROW)
        self.watch_queues()
        self.expect_dropped(set())
        if kind:
            self.strike(kind, [node["pid"] for node in nodes if node["host"] == self.victim.address][-1])
        self.watch_queues()
        self.limit(WIDE)
        self.recover()
        self.finish()
        self.expect_dropped({self.victim} if kind else set())

    def expect_dropped(self, failed):
        if living := sorted(machine.index for machine in self.dropped() - failed):
            raise Violation(f"living machines were dropped while their links were flooded: {living}")

    def expect_told_once(self):
        for news in "dropped", "rejoined":
            first, *others = (self.told(news, machine, self.victim) for machine in self.bystanders)
            if len(first) != NODES_PER_HOST or len(set(first)) != NODES_PER_HOST or any(others):
                raise Violation(f"the machines that were left named as {news}: {[first, *others]}")


def run(scenario, place, kind, build, folder):
    with cluster(scenario.machines, folder, isolated=True) as machines:
        job = Choked(place, scenario, machines, folder, build)
        job.suffer(kind)
    figures = job.judge()
    if kind:
        job.expect_told_once()
    if figures["audits"] < scenario.workers - scenario.workers // scenario.machines:
        raise Violation("more workers were lost than the failed machine had")
    return figures + Counter(chokes=1, longest_queue_ms=job.longest_queue * 8000 // NARROW)


def checks(build, full, isolated, explore):
    cases = [(place, kind) for kind in (None, *KINDS) for place in PLACES]
    load = {"client": flood(megabytes=192), "workers": 96, "options": ("--nodes-per-host", NODES_PER_HOST)}
    for at, (place, kind) in enumerate(cases if full and isolated else ()):
        name = f"choke-{place}-{kind or 'alive'}"
        yield name, partial(run, Scenario(name, 400 + at + explore, harmless=not kind, **load), place, kind, build)
