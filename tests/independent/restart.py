"""Jobs with `--on-failure restart`, in which any machine fails, main's most often.

Files are put back with the job, records included. So those must read as from one run in which nobody died.
"""

import re
import signal
import time
from functools import partial

from clients import chores, crew, halos, ledger, parcels, peak, relay, sweeps
from faults import CUTS, DISK_STATES, Job, Scenario
from machines import Violation, cluster, crash, send, status, wait_until

FAULTS = ("kill", "cut", "kill-worker", "pause", "kill-node", "mute", "deafen")
RESTARTING = {"threads": True, "on_failure": "restart", "timeout_s": 2, "options": ("--checkpoint-every", "500ms")}
LOADS = {
    "ledger": {"client": ledger(), "workers": 11, "per_node": 2},
    "peak": {"client": peak(locks=200, stride=328, round_ms=20, margin_every=3), "workers": 17, "per_node": 3},
    "halos": {"client": halos(edge=12288, interior=1 << 20, team=3, locks=1), "workers": 12, "per_node": 2},
    "parcels": {"client": parcels(hoard=1), "workers": 11, "per_node": 2},
    "relay": {"client": relay(), "workers": 12, "per_node": 2},
    "chores": {"client": chores(only="tewpsm"), "workers": 11, "per_node": 2},  # A child cannot be put back.
    "files": {"client": chores(only="wp"), "workers": 11, "per_node": 2},
    "mappings": {"client": chores(only="m"), "workers": 11, "per_node": 2},
    "atomics": {"client": chores(only="te"), "workers": 11, "per_node": 2},
    "crew": {"client": crew(), "workers": 12, "per_node": 2},
    "sweeps": {"client": sweeps(rows=2048), "workers": 11, "per_node": 2},
    "moves": {"client": chores(only="rt"), "workers": 11, "per_node": 2},
}


class RestartingJob(Job):
    def said(self):
        return "".join(machine.log.read_text() for machine in self.machines)

    def restarts(self):
        return max(map(int, re.findall(r"restart (\d+):", self.said())), default=0)

    def expect_running(self):
        if sum(not machine.running() for machine in self.machines) > 1:
            raise Violation(f"the job ended, and said: {self.said()}")

    def nodes(self):
        self.expect_running()
        reports = (status(self.name, machine.enter) for machine in self.machines if machine.running())
        return next((report["nodes"] for report in reports if report and report["nodes"]), [])

    def rounds_in(self, path):
        return path.read_bytes().count(b"\nC ")

    def recover(self):
        for machine in self.machines:
            if not machine.running():
                self.expect_running(), self.start(machine)
        self.see_progress()

    def inflict(self, kind):
        time.sleep(self.random.uniform(0, 1))
        nodes = [node for node in wait_until("the job runs", self.nodes) if node["workers"]]
        host = self.random.choice([nodes[0], self.random.choice(nodes)])["host"]
        victim, before = next(each for each in self.machines if each.address == host), self.restarts()
        self.note(f"{kind} {victim.index}")

        def await_restart():
            wait_until("the job goes back", lambda: self.expect_running() or self.restarts() > before)

        pids = victim.processes()
        if kind in CUTS:
            self.cut(kind, victim, None, 0, [], await_restart)
        elif kind == "pause":
            send(pids, signal.SIGSTOP), await_restart(), send(pids, signal.SIGCONT)
        else:
            node = next(node for node in nodes if node["host"] == host)
            crash({"kill": pids, "kill-node": [node["pid"]], "kill-worker": node["workers"][-1:]}[kind])
            await_restart()
        self.tally[kind] += 1
        self.recover()

    def resumes(self):
        return any(name.startswith("blackout") for name in self.tally)

    def black_out(self, state):
        """Output shows that a checkpoint is whole. The same workers then go on, so their records keep their numbers."""
        before = self.said().count("step ")
        wait_until("a checkpoint is whole", lambda: self.expect_running() or self.said().count("step ") > before)
        time.sleep(self.random.uniform(0, 1))
        super().black_out(state)
        self.first_worker = 0

    def finish(self):
        """A spare need not know how the job ended."""
        members = {node["host"] for node in wait_until("the job runs", self.nodes)}
        self.spared = [machine for machine in self.machines if machine.address in members]
        super().finish()

    def judge(self):
        figures, said = super().judge(), self.said()
        steps = sorted(map(int, re.findall(r"^step (\d+)$", said, re.MULTILINE)))
        if figures["workers_ended_early"]:
            raise Violation("a record shows a death")
        if (sorted(set(steps)) if "twice" in said else steps) != list(range(figures["steps"])):
            raise Violation(f"the output of {figures['steps']} steps is not that of one run: {steps}")
        figures.update(restarts=self.restarts(), from_a_checkpoint=len(re.findall(r"back to checkpoint", said)))
        return figures


def run(scenario, build, isolated, folder):
    with cluster(scenario.machines, folder, isolated) as machines:
        job = RestartingJob(scenario, machines, folder, build)
        job.run(isolated)
    return job.judge()


def checks(build, full, isolated, explore):
    scenarios = [Scenario("short-restart", 11 + explore, ("kill",), machines=4, workers=4, client=crew(), **RESTARTING)]
    for number, (name, load) in enumerate(LOADS.items() if full else ()):
        faults = (FAULTS * 2)[number % len(FAULTS) :][:5]
        scenarios.append(Scenario(f"restart-{name}", 600 + number + explore, faults, **RESTARTING, **load))
    for number, state in enumerate(DISK_STATES if full else ()):
        name, seed = f"restart-disks-{state}", 620 + number + explore
        scenarios.append(Scenario(name, seed, (), (state,) * 2, **RESTARTING, **LOADS["crew"]))
    return ((each.name, partial(run, each, build, isolated)) for each in scenarios)
