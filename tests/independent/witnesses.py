"""Locks that stay at their node, whose releases are at first only there and on the next machine. Both are aimed at."""

import time
from functools import partial

from clients import peak, sweeps
from faults import Job, Scenario
from machines import Violation, cluster, crash, status, wait_until
from scenes import STOPPED

LOADS = {
    "own": {"client": peak(locks=64, stride=1400, node=2, own=100, round_ms=700, linger_every=1000)},
    "mostly-own": {"client": peak(locks=64, stride=328, node=2, own=97, round_ms=1500, linger_every=1000)},
    "rounds": {"client": peak(locks=400, stride=4096, node=2, own=99, round_ms=30, margin_every=3)},
    "threads": {"client": peak(locks=32, stride=1000, node=2, own=99, round_ms=1500), "threads": True},
    "sweeps": {"client": sweeps(rows=1024, words=20)},
}
SURVIVED = {
    "hidden": ("hide", "hide-and-kill", "hide", "hide-and-kill", "hide-and-kill"),
    "forsaken": ("forsake", "hide-and-kill-witness", "forsake-and-kill", "hide-and-kill-witness"),
    "in-turn": ("one-then-witness", "witness-then-one"),
}
HIDDEN_S, REPAIR_S, TRIES = 0.5, 0.5, 6


class WitnessedJob(Job):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.spared, self.untouched = self.machines[:2], self.machines[2:-1]

    def choose_pair(self):
        """One that still has its workers, if any has, and the next."""
        one = self.random.choice(self.untouched or self.machines[2:-1])
        return one, self.machines[one.index + 1]

    def kill_machine(self, machine):
        crash(machine.processes())
        self.untouched = [each for each in self.untouched if each is not machine]

    def is_repaired_without(self, machine):
        self.expect_running()
        report = status(self.name, self.spared[0].enter) or {"nodes": [], "under_replicated": 1}
        states = [node["state"] for node in report["nodes"] if node["host"] == machine.address]
        return not report["under_replicated"] and set(states) <= {"down"}

    def inflict(self, kind):
        """To hide is to reach only one's witness, and to forsake is to reach all others."""
        wait_until("the witnesses are used", self.count)
        time.sleep(self.random.uniform(0, 1))
        one, witness = self.choose_pair()
        self.note(f"{kind} {one.index} ({witness.index})")
        first, second = (witness, one) if kind.startswith("witness") else (one, witness)
        if kind.startswith(("hide", "forsake")):
            unheard = [each for each in self.machines if each is not one and (each is witness) == ("forsake" in kind)]
            one.silence_towards(unheard)
            time.sleep(self.random.uniform(0, HIDDEN_S) * self.random.random())
            if "kill" in kind:
                self.kill_machine(witness if kind.endswith("witness") else one)
            one.reconnect()
        elif kind.endswith("too-soon"):
            self.kill_machine(first)
            time.sleep(self.random.choice((0, self.scenario.timeout_s)) + self.random.uniform(0, REPAIR_S))
            self.tally["more_failures_than_copies"] += 1
            self.kill_machine(second)
        else:
            self.kill_machine(first)
            wait_until("the copies are repaired", partial(self.is_repaired_without, first))
            self.kill_machine(second)
        self.tally[kind] += 1
        time.sleep(self.scenario.timeout_s / 2)
        self.recover()

    def has_stopped_for_a_loss(self):
        if not self.tally["more_failures_than_copies"]:
            return False
        wait_until("the job ends", lambda: not any(machine.running() for machine in self.spared))
        said = "".join(machine.log.read_text() for machine in self.spared)
        return "lost" in said and {machine.launcher.returncode for machine in self.spared} == {STOPPED}


def run(scenario, build, folder):
    """After more failures than copies a job may stop. If it goes on, no saved write may be missing."""
    with cluster(scenario.machines, folder, True) as machines:
        job = WitnessedJob(scenario, machines, folder, build)
        try:
            job.run(True)
        except Violation:
            if not job.has_stopped_for_a_loss() or any(b"\nX " in path.read_bytes() for path in folder.glob("*.record")):
                raise
            job.tally["stopped_for_a_loss"] += 1
            return job.tally
    return job.judge()


def checks(build, full, isolated, explore):
    faults = dict(SURVIVED)
    faults.update({f"too-soon-{at}": (("one-too-soon", "witness-too-soon")[at % 2],) for at in range(TRIES)})
    jobs = [(name, load, kind) for name, load in LOADS.items() for kind in faults if full and isolated]
    for seed, (name, load, kind) in enumerate(jobs, 1200 + explore):
        job = {"machines": 8, "workers": 16, "per_node": 2, "timeout_s": 2, "counter": "witnessed", **load}
        scenario = Scenario(f"witnesses-{name}-{kind}", seed, faults[kind], **job)
        yield scenario.name, partial(run, scenario, build)
