"""Jobs with `--on-failure restart` that fail while they go back or take a checkpoint, or when memory is short."""

import re
import signal
import time
from collections import Counter
from functools import partial

from clients import crew, judge_complaints
from faults import Scenario
from machines import Violation, cluster, crash, send, wait_until
from restart import LOADS, RESTARTING, RestartingJob
from scenes import STOPPED

GOING_BACK_S = 0.4  # about how long that takes
LOSSES = (("kill", "kill"), ("kill-node", "pause"), ("cut", "kill"), ("kill", "cut"), ("pause", "pause"))
STUMBLES = (("kill", "kill-node"), ("kill-node", "kill-node"), ("kill-node", "kill"), ("kill-node", "pause"))
PLENTY_MB, SPARE_MB = 8000, (24, 18, 14, 8)


class RelapsingJob(RestartingJob):
    """Each fault is a pair. The second comes while the first is being noticed, or as the job goes back."""

    most_down = 2

    def harm(self, kind, victim):
        """Returns what undoes it."""
        pids, others = victim.processes(), [each for each in self.machines if each is not victim]
        self.note(f"{kind} {victim.index}")
        if kind == "cut":
            victim.silence_towards(others)
            for other in others:
                other.silence_towards([victim])
            return lambda: [machine.reconnect() for machine in self.machines]
        if kind == "pause":
            send(pids, signal.SIGSTOP)
            return partial(send, pids, signal.SIGCONT)
        crash(pids[kind == "kill-node" :])
        return lambda: None

    def members(self):
        """Main's machine comes first."""
        hosts = [node["host"] for node in wait_until("the job runs", self.nodes)]
        return [machine for host in hosts for machine in self.machines if machine.address == host]

    def inflict(self, kinds):
        time.sleep(self.random.uniform(0, 1))
        members, before = self.members(), self.restarts()
        victims = self.random.sample(self.random.choice((members[:2], members)), 2)
        undo = [self.harm(kinds[0], victims[0])]
        if self.random.random() < 0.3:
            time.sleep(self.random.uniform(0, self.scenario.timeout_s))
        else:
            wait_until("the job goes back", lambda: self.expect_running() or self.restarts() > before)
            time.sleep(self.random.uniform(0, GOING_BACK_S) * self.random.random())
        undo.append(self.harm(kinds[1], victims[1]))
        time.sleep(self.scenario.timeout_s * self.random.uniform(1.2, 2.5))
        self.see_progress()
        for each in undo:
            each()
        self.tally["-then-".join(kinds)] += 1
        self.recover()


class PinchedJob(RelapsingJob):
    """Each fault is the loss of a machine, once the others have only so many megabytes to spare."""

    most_down = 1

    def await_checkpoints(self):
        """The second has surely begun after memory was plenty again."""
        for _ in range(2):
            before = self.checkpoints()
            wait_until("a checkpoint is whole", lambda: self.expect_running() or self.checkpoints() > before)

    def inflict(self, spare_mb):
        self.await_checkpoints()
        victim, before = self.random.choice(self.members()), self.restarts()
        self.tell_all(spare_mb)
        time.sleep(self.random.uniform(0, 1))
        self.harm("kill", victim)
        wait_until("the job goes back", lambda: self.expect_running() or self.restarts() > before)
        self.see_progress()
        self.tally["losses_in_a_shortage"] += 1
        self.tell_all(PLENTY_MB)
        self.recover()

    def tell_all(self, megabytes):
        self.note(f"{megabytes} MB are free")
        self.is_short = megabytes < PLENTY_MB
        for machine in self.machines:
            machine.tell_of_free_memory(megabytes)

    def run(self, isolated):
        """It may stop for want of memory, if it says so. What it has shown by then must be right, and come once."""
        self.tell_all(PLENTY_MB)
        try:
            super().run(isolated)
        except Violation:
            if not (self.is_short and re.search("for its part of the checkpoint", self.said())):
                raise
            wait_until("the job ends", lambda: not any(machine.running() for machine in self.machines))
            if {machine.launcher.returncode for machine in self.machines} - {STOPPED, -signal.SIGKILL}:
                raise
            self.tally["stopped_for_memory"] += 1
        self.tally["gave_up_copies"] += "fewer copies" in self.said()

    def judge(self):
        if not self.tally["stopped_for_memory"]:
            return super().judge()
        self.check_output(len(set(re.findall(r"(?m)^step \d+$", self.said()))))
        return judge_complaints(self.folder, finished=False) + self.tally + Counter(restarts=self.restarts())


def run(kind_of_job, scenario, build, folder):
    with cluster(scenario.machines, folder, True) as machines:
        job = kind_of_job(scenario, machines, folder, build)
        job.run(True)
    return job.judge()


def checks(build, full, isolated, explore):
    """Two machines may be lost together only if there are three copies."""
    jobs = []
    for number, name in enumerate(("crew", "files", "rumours", "ranks-ledger", "ranks-chains", "regions")):
        for turn, (pace, every) in enumerate({"often": "500ms", "always": "30ms"}.items()):
            seed, load = 1100 + 4 * number + 2 * turn + explore, {**RESTARTING, **LOADS[name], "machines": 7}
            load["options"] = "--checkpoint-every", every
            jobs.append((RelapsingJob, Scenario(f"relapse-{name}-{pace}-stumbles", seed, STUMBLES, **load)))
            load["options"] += "--copies", 3
            jobs.append((RelapsingJob, Scenario(f"relapse-{name}-{pace}-losses", seed + 1, LOSSES, **load)))
    for number, little in enumerate(SPARE_MB):
        load = {**RESTARTING, "client": crew(cells=3_000_000), "workers": 6, "timeout_s": 3}
        spare = little, PLENTY_MB, 2 * little, little
        jobs.append((PinchedJob, Scenario(f"relapse-memory-{spare[0]}", 1130 + number + explore, spare, **load)))
    for number, name in enumerate(("stacks-annexed", "ripples", "gathers")):
        load = {**RESTARTING, **LOADS[name], "machines": 7, "options": ("--checkpoint-every", "30ms")}
        jobs.append((RelapsingJob, Scenario(f"relapse-{name}-stumbles", 1140 + number + explore, STUMBLES, **load)))
    return ((scenario.name, partial(run, kind, scenario, build)) for kind, scenario in jobs if full and isolated)
