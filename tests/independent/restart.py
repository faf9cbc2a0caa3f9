"""Jobs with `--on-failure restart`, in which any machine fails, main's most often.

Files are put back with the job, records included. So those must read as from one run in which nobody died.
"""

import re
import signal
import time
from collections import Counter
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from clients import atlas, chains, chores, crew, drawers, folios, gates, halos, ledger, parcels, peak, regions, relay
from clients import batons, quilts, rereads, rumours, scribes, sweeps
from faults import CUTS, DISK_STATES, Job, Scenario
from machines import DEFAULT, Violation, cluster, crash, send, status, wait_until
from scenarios import DEFAULTS, IMAGING

FAULTS = ("kill", "cut", "kill-worker", "pause", "kill-node", "mute", "deafen")
KILL_MAIN = "kill-main"  # its machine, once there is a checkpoint
OFTEN = ("--checkpoint-every", "500ms")
RESTARTING = {"threads": True, "on_failure": "restart", "timeout_s": 2, "options": OFTEN}
RANKS = {"threads": False, "workers": 12, "per_node": 2}
TERMINATIONS, TERMINATED = ("terminate-one", "terminate-commands", "terminate-all"), 128 + signal.SIGTERM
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
    "rumours": {"client": rumours(ways="lmsbae", mortal=0), "workers": 24, "per_node": 4},
    "rumours-spread": {"client": rumours(ways="lms", team=4, mortal=0), "workers": 12, "per_node": 2},
    "rumours-release": {
        "client": rumours(ways="lms", consistency="release", mortal=0),
        "workers": 12,
        "per_node": 2,
        "options": (*OFTEN, "--consistency", "release"),
    },
    "children": {"client": chores(only="ct"), "workers": 5, "options": (*OFTEN, "--rerun-children")},
    "ranks-ledger": {"client": ledger(), **RANKS},
    "ranks-peak": {"client": peak(locks=200, stride=328, round_ms=20, margin_every=3), **RANKS},
    "ranks-atlas": {"client": atlas(kilobytes=3000, dabs=8, locks=3, barriers=1), **RANKS},
    "ranks-halos": {"client": halos(edge=12288, interior=1 << 20, locks=1), **RANKS},
    "ranks-teams": {"client": halos(edge=12288, interior=65536, team=3, locks=1), **RANKS},
    "ranks-sweeps": {"client": sweeps(rows=2048), **RANKS},
    "ranks-rumours": {"client": rumours(mortal=0), **RANKS},
    "chains": {"client": chains(node=2, teams="px", mortal=0), "workers": 12, "per_node": 2},
    "ranks-chains": {"client": chains(node=2, teams="p", ways="bhk", plain=8, leg=6, polled=1, mortal=0), **RANKS},
    "rumours-handover": {"client": rumours(ways="lmms", handover=1, mortal=0), "workers": 12, "per_node": 2},
    "rumours-crowded": {"client": rumours(ways="lms", mortal=0), "workers": 36, "per_node": 6, "own_cores": 2},
    "regions": {"client": regions(odds=4), "workers": 12, "per_node": 2},
    "folios": {"client": folios(), "workers": 12, "per_node": 2},
    "crew-rare": {"client": crew(rare=1, cells=2000), "workers": 12, "per_node": 2},
    "gates": {"client": gates(style="bba"), "workers": 12, "per_node": 2},
    "drawers": {"client": drawers(), "workers": 12, "per_node": 2},
    "quilts": {"client": quilts(), "workers": 12, "per_node": 2},
    "quilts-renewed": {"client": quilts(renewed=11), "workers": 12, "per_node": 2},
    "ranks-quilts": {"client": quilts(), **RANKS},
    "batons": {"client": batons(), "workers": 12, "per_node": 2},
    "parcels-large": {"client": parcels(largest=600_000), "workers": 11, "per_node": 2},
    "scribes": {"client": scribes(), "workers": 12, "per_node": 2},
    "scribes-long": {"client": scribes(longest=4000), "workers": 6},
}
for name, load in IMAGING.items():
    LOADS[name] = {"workers": 12, "per_node": 2, **load, "options": (*OFTEN, *load.get("options", ()))}
LOADS["rereads"] = {"client": rereads(), "workers": 6}
LOADS["rereads-stream"] = {"client": rereads(stream=1), "workers": 12, "per_node": 2}
LOADS["rereads-long"] = {"client": rereads(lines=3_000_000), "workers": 1}
LOADS["rereads-decoy"] = {"client": rereads(stream=1, decoy=True), "workers": 6}
for name in "crew", "atomics", "mosaics", "ranks-ledger":
    LOADS[f"kernels-{name}"] = {**LOADS[name], "kernels": 3}


def check_steps(output, said, count):
    """Each step is printed once, but for as many bytes as the job has said may come again."""
    steps = Counter(re.findall(r"(?m)^step \d+\n", output))
    repeated = sum(len(line) * (times - 1) for line, times in steps.items())
    announced = sum(map(int, re.findall(r"may have shown the next (\d+) bytes", said)))
    if set(steps) != {f"step {step}\n" for step in range(count)} or repeated > announced:
        raise Violation(f"the output of {count} steps is not that of one run: {steps}")


class RestartingJob(Job):
    most_down = 1

    def said(self):
        return "".join(machine.log.read_text() for machine in self.machines)

    def restarts(self):
        return max(map(int, re.findall(r"restart (\d+):", self.said())), default=0)

    def expect_running(self):
        if sum(not machine.running() for machine in self.machines) > self.most_down:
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
        nodes = wait_until("the job runs", lambda: [node for node in self.nodes() if node["workers"]])
        host = self.random.choice([nodes[0], self.random.choice(nodes)])["host"]
        if kind == KILL_MAIN:
            wait_until("a checkpoint is whole", self.last_checkpoint)
            kind, host = "kill", nodes[0]["host"]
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

    def answers(self):
        """After a power cut only the reader knows how much output has come."""
        if self.scenario.client.name != "crew":
            return []
        return ["--print-from", sum(map(len, re.findall(r"(?m)^step \d+\n", self.said())))]

    def terminate(self, how):
        """SIGTERM must end every command with 143, after a checkpoint that has all the rounds that came before it."""
        time.sleep(self.random.uniform(0, 1))
        commands = [machine.launcher.pid for machine in self.machines]
        everyone = [pid for machine in self.machines for pid in machine.processes()]
        (self.folder / "0.witness").write_bytes((self.folder / "0.record").read_bytes())
        send(dict(zip(TERMINATIONS, ([self.random.choice(commands)], commands, everyone)))[how], signal.SIGTERM)
        wait_until("the job ends", lambda: not any(machine.running() for machine in self.machines))
        statuses = [machine.launcher.returncode for machine in self.machines]
        if set(statuses) != {TERMINATED} or "--resume" not in self.said():
            raise Violation(f"after SIGTERM the commands exited with {statuses}, and said: {self.said()}")
        self.tally[f"blackout-{how}"] += 1

    def checkpoints(self):
        """Only crew has output, which shows that one is whole."""
        return self.said().count("step ") if self.scenario.client.name == "crew" else self.last_checkpoint()

    def last_checkpoint(self):
        self.expect_running()
        report = status(self.name, self.machines[0].enter) or {}
        return report.get("restart", {}).get("checkpoints", 0)

    def black_out(self, state):
        """The same workers then go on, so their records keep their numbers."""
        if state in TERMINATIONS:
            return self.terminate(state)
        before = self.checkpoints()
        wait_until("a checkpoint is whole", lambda: self.expect_running() or self.checkpoints() > before)
        time.sleep(self.random.uniform(0, 1))
        super().black_out(state)
        self.first_worker = 0

    def finish(self):
        """A spare need not know how the job ended."""
        members = {node["host"] for node in wait_until("the job runs", self.nodes)}
        self.spared = [machine for machine in self.machines if machine.address in members]
        super().finish()

    def doubts_its_output(self):
        """The machine that showed it was lost just then. All else is judged as usual."""
        return all(words in self.said() for words in ("may have shown the next", "the program has ended with 0, but"))

    def check_output(self, steps):
        check_steps(self.said(), self.said(), steps)

    def judge(self):
        figures, said = super().judge(), self.said()
        witness = self.folder / "0.witness"
        if witness.exists() and not (self.folder / "0.record").read_bytes().startswith(witness.read_bytes()):
            raise Violation("work that came before SIGTERM was done again")
        if figures["workers_ended_early"]:
            raise Violation("a record shows a death")
        self.check_output(figures["steps"])
        figures.update(restarts=self.restarts(), from_a_checkpoint=len(re.findall(r"back to checkpoint", said)))
        return figures


def run(scenario, build, isolated, folder):
    """The machines' own disks are not the file system of the job's files, whose tally would otherwise be lost with one."""
    with TemporaryDirectory(dir="/dev/shm") as disks, cluster(scenario.machines, folder, isolated) as machines:
        for machine in machines:
            machine.disk = Path(disks, machine.disk.name)
        job = RestartingJob(scenario, machines, folder, build)
        job.run(isolated)
    return job.judge()


def checks(build, full, isolated, explore):
    scenarios = [Scenario("short-restart", 11 + explore, ("kill",), machines=4, workers=4, client=crew(), **RESTARTING)]
    cached = {**RESTARTING, **LOADS["stacks-cache"], "machines": 4, "workers": 4, "per_node": 1}
    scenarios.append(Scenario("short-restart-cache", 17 + explore, ("kill",), **cached))
    reading = {**RESTARTING, "client": rereads(lines=20_000, decoy=True), "machines": 3, "workers": 3}
    scenarios.append(Scenario("short-restart-input", 19 + explore, (KILL_MAIN,), **reading))
    posix = {**RESTARTING, "client": rumours(ways="lms", consistency="release", mortal=0), "consistency": DEFAULT}
    scenarios.append(Scenario("short-restart-default", 21 + explore, ("kill",), machines=4, workers=4, **posix))
    for number, (name, load) in enumerate(LOADS.items() if full else ()):
        faults = (FAULTS * 2)[number % len(FAULTS) :][:5]
        scenarios.append(Scenario(f"restart-{name}", 600 + number + explore, faults, **{**RESTARTING, **load}))
    for number, state in enumerate(DISK_STATES if full else ()):
        name, seed = f"restart-disks-{state}", 620 + number + explore
        scenarios.append(Scenario(name, seed, (), (state,) * 2, **RESTARTING, **LOADS["crew"]))
    for number, name in enumerate(("crew", "rumours", "ranks-ledger", "ranks-rumours") if full else ()):
        job, seed = {**RESTARTING, **LOADS[name]}, 640 + 2 * number + explore
        seldom = {**job, "options": ("--checkpoint-every", "1000s")}
        scenarios.append(Scenario(f"restart-terminated-{name}", seed, (), TERMINATIONS, **seldom))
        if name != "crew":
            scenarios.append(Scenario(f"restart-disks-{name}", seed + 1, (), ("empty", "old"), **job))
    for number, name in enumerate(("drawers", "scribes", "rereads", "mosaics-locked") if full else ()):
        job = {**RESTARTING, **LOADS[name]}
        scenarios.append(Scenario(f"restart-disks-{name}", 650 + number + explore, (), ("empty", "old"), **job))
    for number, name in enumerate(("chains-nested", "crew", "folios", "mosaics-openmp") if full else ()):
        job = {**RESTARTING, "client": DEFAULTS[name], "consistency": DEFAULT, "workers": 12, "per_node": 2}
        scenarios.append(Scenario(f"restart-default-{name}", 660 + number + explore, FAULTS[number:][:4], **job))
    return ((each.name, partial(run, each, build, isolated)) for each in scenarios)
