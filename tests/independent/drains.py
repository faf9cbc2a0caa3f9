"""Jobs with one command, as over ssh. Machines are drained, added and killed, and the command is lost and replaced by `attach`."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from functools import partial

from faults import Scenario
from machines import (
    HANG_S,
    LOCKCLOCK,
    Violation,
    cluster,
    crash,
    family,
    naming,
    send,
    status,
    wait_until,
)
from restart import LOADS, RESTARTING, RestartingJob, check_steps

FAULTS = {
    "planned": ("drain", "add", "drain", "drain", "add", "add"),
    "spoilt": ("drain-and-kill-node", "add-and-kill-node", "drain-and-kill", "add", "add-and-kill"),
    "attached": ("hang-up", "hang-up-and-kill-node", "drain", "hang-up-and-kill", "hang-up"),
}
CLIENTS = ("crew", "ranks-ledger", "mosaics-openmp", "patches", "tallies", "litter", "errands", "strict-crew")
REGROUPING_S = 0.5  # about how long that takes
# It stands in for ssh. The far end must be no descendant of the command, which ends those when it leaves.
SHELL = """import os, socket, sys, threading
def copy(source, sink):
    with open(sink, "wb") as file:
        while data := os.read(source, 65536):
            file.write(data), file.flush()
link = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
link.connect("door")
words, (down, up, errors) = sys.argv[1:], (os.pipe() for _ in range(3))
while words[0].startswith("-"):
    del words[0]
socket.send_fds(link, [" ".join(words).encode()], far := [down[0], up[1], errors[1]])
list(map(os.close, far))
threading.Thread(target=copy, args=(0, down[1]), daemon=True).start()
threading.Thread(target=copy, args=(errors[0], 2), daemon=True).start()
copy(up[0], 1)
os._exit(link.recv(1)[0])
"""


class Headed(RestartingJob):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        (self.folder / "shell.py").write_text(SHELL)
        shell = f"{sys.executable} -S {self.folder}/shell.py"
        self.environment = {**os.environ, "LOCKCLOCK_SSH": shell, "HOME": str(self.folder)}
        self.door, self.far_ends = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET), []
        self.door.bind(f"{self.folder}/door"), self.door.listen()
        threading.Thread(target=self.serve, daemon=True).start()
        self.output, self.errors, self.head = self.folder / "output", self.folder / "errors", None

    def command(self, verb, *words):
        words = [*self.machines[0].enter, LOCKCLOCK, verb, "--name", self.name, *words]
        with self.output.open("a") as output, self.errors.open("a") as errors:
            streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": errors}
            return subprocess.Popen(map(str, words), env=self.environment, cwd=self.folder, **streams)

    def serve(self):
        with self.door.accept()[0] as link:
            threading.Thread(target=self.serve, daemon=True).start()
            words, streams, *_ = socket.recv_fds(link, 1 << 16, 3)
            host, _, command = words.decode().partition(" ")
            enter = next(each.enter for each in self.machines if each.address == host)
            given = dict(zip(("stdin", "stdout", "stderr"), streams), env={**os.environ, "SSH_CONNECTION": f"{host} 1 {host} 22"})
            far_end = subprocess.Popen([*enter, "setsid", "sh", "-c", command], **given)
            self.far_ends.append((host, far_end))
            list(map(os.close, streams))
            with contextlib.suppress(OSError):
                link.send(bytes([far_end.wait() % 256]))

    def processes_on(self, host):
        return [pid for its, each in self.far_ends if its == host and each.returncode is None for pid in family(each.pid)]

    def said(self):
        return self.errors.read_text()

    def expect_running(self):
        if self.head and self.head.poll() is not None:
            raise Violation(f"the command ended with {self.head.returncode}, and said: {self.said()}")

    def nodes(self):
        self.expect_running()
        reports = (status(self.name, machine.enter) for machine in self.machines)
        return next((report["nodes"] for report in reports if report and report["nodes"]), [])

    def inflict(self, kind):
        first, _, second = kind.partition("-and-")
        time.sleep(self.random.uniform(0, 1))
        nodes = wait_until("the job runs", self.nodes)
        hosts = [node["host"] for node in nodes]
        absent = [each.address for each in self.machines if each.address not in hosts]
        host = self.random.choice(absent or hosts if first == "add" else [hosts[0], self.random.choice(hosts)])
        victim = self.random.choice([nodes[0], self.random.choice(nodes)])
        self.note(f"{kind} {host} ({victim['host']})")
        if first == "hang-up":
            request, self.head = self.head, None
            send([request.pid], signal.SIGHUP)
        else:
            request = self.command(first, host)
        time.sleep(self.random.uniform(0, REGROUPING_S) * self.random.random())
        there = self.processes_on(victim["host"])
        crash({"kill": there, "kill-node": [pid for pid in there if pid == victim["pid"]]}.get(second, []))
        wait_until(f"{first} returns", lambda: request.poll() is not None)
        if first == "hang-up":
            self.see_progress()
            time.sleep(self.random.uniform(0, 2))
            self.head = self.command("attach")
        elif not second:
            self.expect_change(first, host, request.returncode, absent)
        self.tally[kind] += 1
        self.see_progress()

    def expect_change(self, verb, host, outcome, absent):
        is_member = host in (node["host"] for node in wait_until("the job runs", self.nodes))
        if is_member != (verb == "add") or outcome and (absent or verb == "drain"):
            raise Violation(f"{verb} {host} ended with {outcome}, and the job said: {self.said()}")

    def run(self, _):
        scenario = self.scenario
        options = ["--hosts", ",".join(each.address for each in self.machines), "--on-failure", "restart", "--count-main"]
        options += ["--workers-per-node", scenario.per_node, "--failure-timeout", f"{scenario.timeout_s}s"]
        options += [*naming(scenario.consistency), *scenario.options, *(() if scenario.threads else ("--ranks", scenario.workers))]
        program = [self.build / (scenario.client.name + "_threads" * scenario.threads), f"job_seed={scenario.seed}", "unlocks_wait=0"]
        self.head = self.command("run", *options, "--", *program, *scenario.client.arguments(self.folder, 0, scenario.workers))
        self.see_progress()
        for kind in scenario.faults:
            before = (self.folder / "0.record").read_bytes()
            self.inflict(kind)
            if set(scenario.faults) <= {"drain", "add"} and not (self.folder / "0.record").read_bytes().startswith(before):
                raise Violation(f"work was lost by {kind}")
        (self.folder / "stop").touch()
        wait_until("the job ends", lambda: self.head.poll() is not None)
        if self.head.returncode:
            self.expect_running()

    def check_output(self, steps):
        check_steps(self.output.read_text(), self.said(), steps)


def run(scenario, build, folder):
    with cluster(scenario.machines, folder, True) as machines:
        job = Headed(scenario, machines, folder, build)
        try:
            job.run(True)
        finally:
            crash([pid for machine in machines for pid in job.processes_on(machine.address)])
            if job.head:
                job.head.kill(), job.head.wait(HANG_S)
    return job.judge()


def checks(build, full, isolated, explore):
    jobs = [(name, kind) for name in CLIENTS for kind in FAULTS if full and isolated]
    for seed, (name, kind) in enumerate(jobs, 1800 + explore):
        scenario = Scenario(f"drains-{name}-{kind}", seed, FAULTS[kind], **{**RESTARTING, **LOADS[name], "timeout_s": 4})
        yield scenario.name, partial(run, scenario, build)
