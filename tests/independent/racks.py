"""Whole racks that are killed, paused or cut off, and outages of the whole network that outlast the timeout."""

import signal
import time
from functools import partial

from clients import LEDGER, halos, peak, rumours
from faults import Job, Scenario
from machines import cluster, crash, send, wait_until
from restart import LOADS, RESTARTING, RestartingJob

MACHINES, RACKS = 9, 3
LOSSES, OUTAGE = ("kill-rack", "cut-rack", "pause-rack", "mute-rack", "deafen-rack"), "outage"
GOING_ON = {
    "ledger": {"client": LEDGER, "workers": 27},
    "peak": {"client": peak(locks=400, stride=328), "workers": 27},
    "own": {"client": peak(locks=64, stride=1400, node=2, own=98, round_ms=700), "workers": 18, "per_node": 2},
    "threads": {"client": peak(locks=200, stride=1000), "workers": 18, "threads": True},
    "halos": {"client": halos(edge=8192, team=2, locks=1), "workers": 18},
    "rumours": {"client": rumours(), "workers": 18, "per_node": 2},
    "disks": {"client": LEDGER, "workers": 18, "blackouts": ("good",)},
}
GOING_BACK = ("crew", "ledger", "ranks-peak", "mosaics-openmp", "patches", "tallies", "strict-crew")


class RackFaults:
    def racks(self):
        size = MACHINES // RACKS
        return [self.machines[first : first + size] for first in range(0, MACHINES, size)]

    def fail(self, kind, rack, await_the_loss):
        time.sleep(self.random.uniform(0, 1))
        self.note(f"{kind} {[machine.index for machine in rack]}")
        pids = [pid for machine in rack for pid in machine.processes()]
        ways = {"cut-rack": ((True, False), (False, True)), "mute-rack": ((True, False),), "deafen-rack": ((False, True),)}
        for sender in self.machines:
            others = [each for each in self.machines if each is not sender]
            lost = [each for each in others if kind == OUTAGE or (sender in rack, each in rack) in ways.get(kind, ())]
            sender.silence_towards(lost)
        crash(pids if kind == "kill-rack" else [])
        send(pids if kind == "pause-rack" else [], signal.SIGSTOP)
        time.sleep(self.scenario.timeout_s * self.random.uniform(1.5, 3))
        if kind != OUTAGE:
            await_the_loss()
        send(pids if kind == "pause-rack" else [], signal.SIGCONT)
        for machine in self.random.sample(self.machines, MACHINES):
            machine.reconnect()
        self.tally[kind] += 1
        time.sleep(self.scenario.timeout_s / 2)
        self.recover()


class GoingOn(RackFaults, Job):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.spared = self.racks()[0 if self.scenario.threads else self.random.randrange(RACKS)]

    def inflict(self, kind):
        self.fail(kind, self.random.choice([rack for rack in self.racks() if rack != self.spared]), lambda: None)


class GoingBack(RackFaults, RestartingJob):
    most_down = MACHINES // RACKS

    def inflict(self, kind):
        """A job is as safe as before only once its lost rack is back."""
        wait_until("every machine is a member", lambda: len(self.nodes()) == MACHINES)
        self.see_progress()
        main, before = wait_until("the job runs", self.nodes)[0]["host"], self.restarts()
        mains = [rack for rack in self.racks() if main in (machine.address for machine in rack)]
        await_restart = partial(wait_until, "the job goes back", lambda: self.expect_running() or self.restarts() > before)
        self.fail(kind, self.random.choice(mains + self.racks()), await_restart)


def run(kind_of_job, scenario, build, folder):
    with cluster(MACHINES, folder, True) as machines:
        job = kind_of_job(scenario, machines, folder, build)
        job.run(True)
    return job.judge()


def checks(build, full, isolated, explore):
    jobs = [(GoingOn, f"racks-{name}", {"timeout_s": 2, **load}) for name, load in GOING_ON.items()]
    jobs += [(GoingBack, f"racks-restart-{name}", {**RESTARTING, **LOADS[name]}) for name in GOING_BACK]
    for number, (kind, name, load) in enumerate(jobs if full and isolated else ()):
        load.update(machines=MACHINES, options=(*load.get("options", ()), "--racks", RACKS))
        # One that is dropped twice stays a spare, so only a kill may come before another loss.
        faults = {"outage": (OUTAGE,), "losses": (LOSSES[0], LOSSES[1 + number % (len(LOSSES) - 1)])}
        for turn, (ending, some) in enumerate(faults.items()):
            scenario = Scenario(f"{name}-{ending}", 1600 + 2 * number + turn + explore, some, **load)
            yield scenario.name, partial(run, kind, scenario, build)
