"""A job of steps.c over real ssh, whose commands all append to one output and one file of errors."""
import os
import re
import signal
import subprocess
from pathlib import Path

from rig import Rig


class Remote(Rig):
    def __init__(self, machines, steps):
        super().__init__(on_tmpfs=True)
        del self.env["LOCKCLOCK_ON_FAILURE"]
        self.program, self.steps, self.hosts = self.compile("steps.c"), steps, self.machines(machines).split(",")
        self.real_ssh()
        self.work = Path(self.dir, "home", "work")
        self.work.mkdir(parents=True)

    def command(self, *words, **options):
        with open(f"{self.dir}/out", "ab") as out, open(f"{self.dir}/err", "ab") as err:
            return self.start([self.lockclock, words[0], "--name", self.name, *words[1:]], cwd=self.work, stdout=out, stderr=err, **options)

    def job(self, hosts, *options):
        return self.command("run", "--hosts", ",".join(hosts), "--workers-per-node", 1, *options, "--", self.program, self.steps)

    def reach(self, step):
        self.until(lambda: f"at {step}\n" in Path(self.dir, "err").read_text(), 70, f"step {step}")

    def said(self, count=2):
        return re.findall(r"lockclock: (.*)", Path(self.dir, "err").read_text())[-count:]

    def printed(self):
        return [int(line.split()[1]) for line in Path(self.dir, "out").read_text().splitlines()]

    def is_right(self):
        return self.printed() == list(range(self.steps))

    def processes(self, machine):
        """Those of the job on this machine."""
        def is_its(pid):
            try:
                return os.readlink(f"/proc/{pid}/ns/net") == network and os.readlink(f"/proc/{pid}/exe") in (self.lockclock, self.program)
            except OSError:
                return False
        network = os.readlink(f"/proc/{self.holders[machine]}/ns/net")
        return [int(pid) for pid in os.listdir("/proc") if pid.isdigit() and is_its(pid)]

    def crash(self, machine):
        if pids := self.processes(machine):
            subprocess.run(["kill", "-KILL", *map(str, pids)], check=False, capture_output=True)

    def cut_connections(self, command):
        """Ends the command's ssh clients, as an outage of its network does after a while."""
        for child in Path(f"/proc/{command.pid}/task/{command.pid}/children").read_text().split():
            os.kill(int(child), signal.SIGKILL)
