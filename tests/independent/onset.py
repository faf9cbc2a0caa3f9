"""Fails one machine while a job forms, or in its first moments. If a rank of another has begun, the job must go on."""

import signal
import time
from collections import Counter
from dataclasses import replace
from functools import partial

from clients import flood
from faults import CUTS, Job, Scenario
from machines import HANG_S, Violation, cluster, send, wait_until

KINDS = ("kill", "pause", "cut", "mute", "deafen", "hiccup", "blink")
BRIEF = ("hiccup", "blink")
SETTLE_S, POLL_S = 0.3, 0.0002  # by which the first machines are waiting for the last

# How long the fault may come after: the others have waited for the last machine; that one starts; a rank begins.
MOMENTS = {"waiting": 0, "forming": 0.03, "begun": 0.005, "first-wave": 0.3}


class Onset(Job):
    def __init__(self, moment, victim, *arguments):
        super().__init__(*arguments)
        self.moment, self.victim = moment, self.machines[victim]
        self.bystanders = [machine for machine in self.machines if machine is not self.victim]
        self.spared = self.bystanders

    def begun(self):
        return any("began" in machine.log.read_text() for machine in self.bystanders)

    def await_a_rank(self):
        deadline = time.monotonic() + HANG_S
        while not any(self.folder.glob("*.record")) and time.monotonic() < deadline:
            time.sleep(POLL_S)

    def strike(self, kind, meanwhile):
        lasts = self.scenario.timeout_s * (0.3 if kind in BRIEF else self.random.uniform(1.5, 3))
        self.note(f"{kind} {self.victim.index} {lasts:.2f} s")
        self.tally["struck_after_a_rank_began" if any(self.folder.glob("*.record")) else "struck_before"] += 1
        if kind in CUTS:
            self.cut(kind, self.victim, None, lasts, [], meanwhile)
            return
        pids = self.victim.processes()
        send(pids, signal.SIGSTOP)
        send(pids if kind == "kill" else [], signal.SIGKILL)
        meanwhile()
        time.sleep(lasts)
        send(pids if kind != "kill" else [], signal.SIGCONT)

    def start_under_fire(self, kind):
        last = self.random.choice(self.bystanders)
        for machine in self.machines:
            if machine is not last:
                self.start(machine)
        time.sleep(SETTLE_S)
        if self.moment == "waiting":
            self.strike(kind, partial(self.start, last))
            return
        self.start(last)
        if self.moment != "forming":
            self.await_a_rank()
        time.sleep(self.random.uniform(0, MOMENTS[self.moment]))
        self.strike(kind, lambda: None)

    def forms(self):
        """A job that has not formed may fail, but not hang, nor claim success."""

        def decided():
            if not self.victim.running() and self.tally["restarts_while_forming"] < 1 and not self.begun():
                self.tally["restarts_while_forming"] += 1
                self.start(self.victim)
            return self.begun() or not any(machine.running() for machine in self.bystanders)

        wait_until("the job forms or fails", decided)
        if not self.begun() and not all(machine.launcher.returncode for machine in self.bystanders):
            raise Violation("a launcher exited with 0, though none of its ranks began")
        return self.begun()


def run(scenario, moment, victim, build, isolated, folder):
    (kind,) = scenario.faults
    if kind in CUTS and not isolated:
        return None
    with cluster(scenario.machines, folder, isolated) as machines:
        job = Onset(moment, victim, scenario, machines, folder, build)
        job.start_under_fire(kind)
        if not job.forms():
            if kind in BRIEF:
                raise Violation("the job did not form, after a fault that was shorter than the timeout")
            return job.tally + Counter(never_formed=1)
        job.recover()
        job.finish()
    figures = job.judge()
    if figures["audits"] < scenario.workers - scenario.workers // scenario.machines:
        raise Violation("more workers were lost than the failed machine had")
    return figures + Counter([kind])


def cases(full):
    """The victim is the first machine, which forms the job, or another."""
    if not full:
        yield "first-wave", "kill", 1
        return
    yield from ((moment, kind, victim) for moment in MOMENTS for kind in KINDS for victim in (0, 3))


def checks(build, full, isolated, explore):
    for at, (moment, kind, victim) in enumerate(cases(full)):
        name, pairs = f"onset-{moment}-{kind}-{victim}", ("--nodes-per-host", 2) * (at % 4 in (1, 2))
        scenario = Scenario(name, 300 + at + explore, (kind,), machines=4, workers=8, timeout_s=2, options=pairs)
        megabytes = 256 if full and moment == "first-wave" else 16
        scenario = replace(scenario, client=flood(megabytes=megabytes), harmless=kind in BRIEF)
        yield name, partial(run, scenario, moment, victim, build, isolated)
