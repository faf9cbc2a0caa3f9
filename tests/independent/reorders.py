"""Machines that are suspended for their silence, or relieved for their slowness, and what else fails meanwhile."""

import signal
import time
from functools import partial

from clients import LEDGER, atlas, parcels, peak
from faults import Job, Scenario
from machines import cluster, crash, send, status

LOADS = {
    "peak": {"client": peak(locks=2000, stride=328, round_ms=3000, linger_every=200)},
    "busy": {"client": peak(locks=24, stride=1400, round_ms=400, margin_every=3)},
    "own": {"client": peak(locks=512, stride=1400, node=2, own=95, round_ms=3000)},
    "threads": {"client": peak(locks=500, stride=1000, round_ms=2000), "threads": True},
    "ledger": {"client": LEDGER},
    "atlas": {"client": atlas(kilobytes=400, locks=24, looks=50, naps=0)},
    "parcels": {"client": parcels(), "threads": True},
}
# Each is the way in which a machine falls silent, and what happens before it is heard again.
FAULTS = {
    "harmless": (("pause", None), ("cut", None), ("mute", "pause-other"), ("deafen", None), ("pause", "pause-other")),
    "deaths": (("pause", "kill-worker"), ("cut", "kill-other"), ("mute", "kill"), ("pause", "kill-other")),
    "slow": (("stutter", None), ("stutter", "kill-other"), ("stutter", "kill")),
}
PATIENCE_S, STUTTER_S, STUTTERS = 1.5, 0.04, 10


class Reordered(Job):
    def count(self):
        self.expect_running()
        return (status(self.name, self.spared[0].enter) or {}).get("reorderings", 0)

    def stutter(self, victim):
        for _ in range(STUTTERS):
            self.hold(victim, partial(time.sleep, STUTTER_S))
            time.sleep(STUTTER_S / 8)

    def hold(self, victim, meanwhile):
        pids = victim.processes()
        send(pids, signal.SIGSTOP), meanwhile(), send(pids, signal.SIGCONT)

    def inflict(self, kinds):
        way, sequel = kinds
        victim, other = self.random.sample([each for each in self.machines if each not in self.spared], 2)
        time.sleep(self.random.uniform(0, 1))
        before, holder = self.count(), self.catch_holder(other) if sequel == "kill-worker" else []
        send(holder, signal.SIGCONT)
        self.note(f"{way} {victim.index}, then {sequel} {other.index}")

        def follow(patience_s=PATIENCE_S, pester=lambda: None):
            deadline = time.monotonic() + patience_s
            while not (moved := self.count() > before) and time.monotonic() < deadline:
                pester()
            self.tally[f"homes_moved_for_a_{way}"] += moved
            crash({"kill": victim.processes(), "kill-other": other.processes(), "kill-worker": holder}.get(sequel, []))
            nap = partial(time.sleep, self.random.uniform(0, 1))
            self.hold(other, nap) if sequel == "pause-other" else nap()

        if way == "stutter":
            follow(10 * PATIENCE_S, partial(self.stutter, victim))
        elif way == "pause":
            self.hold(victim, follow)
        else:
            self.cut(way, victim, None, 0, [], follow)
        self.recover()


def run(scenario, build, folder):
    with cluster(scenario.machines, folder, True) as machines:
        job = Reordered(scenario, machines, folder, build)
        job.run(True)
    return job.judge()


def checks(build, full, isolated, explore):
    jobs = [(name, load, kind) for name, load in LOADS.items() for kind in FAULTS if full and isolated]
    for seed, (name, load, kind) in enumerate(jobs, 1700 + explore):
        harmless = kind == "harmless"
        job = {"machines": 8, "workers": 16, "per_node": 2, "timeout_s": 15 if harmless else 6, "counter": "reorderings"}
        scenario = Scenario(f"reorders-{name}-{kind}", seed, FAULTS[kind], harmless=harmless, **job, **load)
        yield scenario.name, partial(run, scenario, build)
