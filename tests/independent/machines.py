"""Machines on one computer: a network namespace each, joined by a bridge, and the ways in which they fail."""

import contextlib
import itertools
import json
import os
import signal
import subprocess
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
BUILT = TARGET / os.environ.get("TESTED_PROFILE", "release")
LOCKCLOCK = str(BUILT / "lockclock")
CONSISTENCY = os.environ.get("TESTED_CONSISTENCY", "release")
DEFAULT = "default"  # in place of a consistency: the job names none
HANG_S = 120  # not a speed limit: after this long, a wait counts as a hang
NOWHERE = "02:00:00:00:00:99"
bridges = itertools.count()


class Violation(Exception):
    pass


def naming(consistency):
    return () if consistency == DEFAULT else ("--consistency", consistency)


def wait_until(what, condition):
    deadline = time.monotonic() + HANG_S
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise Violation(f"hang: waited {HANG_S} s until {what}")
        time.sleep(0.05)
    return result


def family(pid):
    """A process that was started here, and all its descendants."""
    children = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            children += path.read_text().split()
    return [pid] + [member for child in children for member in family(int(child))]


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def crash(pids):
    """Stops all first, so that none has time to tell of another's death."""
    send(pids, signal.SIGSTOP)
    send(pids, signal.SIGKILL)


def status(name, prefix=()):
    command = [*prefix, LOCKCLOCK, "status", "--name", name, "--json"]
    answer = subprocess.run(command, capture_output=True, timeout=HANG_S, check=False)
    return json.loads(answer.stdout) if answer.returncode == 0 else None


def ip(commands, prefix=()):
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Machine:
    def __init__(self, index, bridge, folder):
        self.index, self.launcher, self.disguise, self.input = index, None, [], Path(os.devnull)
        self.disk, self.log = folder / f"disk{index}", folder / f"machine{index}.log"
        self.address, self.enter, self.holder = f"127.0.0.{index + 1}", [], None
        if bridge:
            self.plug_into(bridge)

    def plug_into(self, bridge):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], **pipes)
        self.holder.stdout.readline()
        self.address = f"192.0.2.{self.index + 1}"
        self.enter = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]
        self.port, self.hardware = f"{bridge}p{self.index}", f"02:00:00:00:01:{self.index:02x}"
        add = f"link add name {self.port} type veth peer name eth0 address {self.hardware} netns {self.holder.pid}"
        ip([add, f"link set {self.port} master {bridge} up"])
        ip(["link set lo up", f"address add {self.address}/24 dev eth0", "link set eth0 up"], self.enter)

    def start(self, options, program, detection, cores=(), consistency=CONSISTENCY):
        setting = ["env", f"LOCKCLOCK_DETECTION={detection}"] if detection else []
        if cores:
            setting += ["taskset", "-c", ",".join(map(str, cores))]
        # A scenario's own options come later, and prevail.
        options = ["--workers-per-node", 1, "--count-main", "--rejoin", *naming(consistency), *options]
        command = [*self.enter, *self.disguise, *setting, LOCKCLOCK, "run", "--host-index", self.index, *options]
        command += ["--", *program]
        with self.log.open("a") as log, self.input.open() as given:
            self.launcher = subprocess.Popen(map(str, command), stdin=given, stdout=log, stderr=log)

    def tell_of_free_memory(self, megabytes):
        """From its next start on, its `/proc/meminfo` is a file that only this changes."""
        path = self.log.with_suffix(".meminfo")
        with path.open("r+" if path.exists() else "w") as file:
            file.write(f"MemTotal: {megabytes << 10:12} kB\nMemAvailable: {megabytes << 10:12} kB\n")
        self.substitute(path, "/proc/meminfo")

    def tell_of_release(self, release):
        """From its next start on, it seems to run that release of Linux."""
        path = self.log.with_suffix(".release")
        path.write_text(f"{release}\n")
        self.substitute(path, "/proc/sys/kernel/osrelease")

    def substitute(self, path, original):
        self.disguise = ["unshare", "--mount", "sh", "-c", f'mount --bind {path} {original} && exec "$@"', "-"]

    def running(self):
        return self.launcher is not None and self.launcher.poll() is None

    def processes(self):
        return family(self.launcher.pid) if self.running() else []

    def silence_towards(self, others):
        """What it sends them goes to a hardware address that nobody has, so it is lost without an error."""
        ip([f"neighbour replace {other.address} lladdr {NOWHERE} dev eth0" for other in others], self.enter)

    def reconnect(self):
        ip(["neighbour flush dev eth0 nud permanent"], self.enter)


@contextlib.contextmanager
def cluster(size, folder, isolated):
    bridge = f"b{next(bridges)}" if isolated else None
    if bridge:
        ip([f"link add name {bridge} type bridge", f"link set {bridge} up"])
    machines = [Machine(index, bridge, folder) for index in range(size)]
    try:
        yield machines
    finally:
        for machine in machines:
            crash(machine.processes())
            if machine.holder:
                machine.holder.communicate()
