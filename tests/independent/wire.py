"""What can be seen of a job from the network: its frames, and the state of its connections."""

import os
import re
import select
import subprocess
import sys
from functools import partial

from command import require
from machines import cluster, wait_until
from weather import LARGEST_FRAME, tap

SHOUT = "import socket, sys; socket.socket(type=socket.SOCK_DGRAM).sendto(sys.argv[1].encode(), (sys.argv[2], 9))"


def frames(ports):
    while ready := select.select(ports, [], [], 0)[0]:
        yield from (port.recv(LARGEST_FRAME) for port in ready)


def nothing_in_the_clear(build, folder):
    """Threads on other machines read main's arguments, so those cross the network. The last frame is a control."""
    secret, control, key, heard = os.urandom(16).hex(), os.urandom(16).hex(), os.urandom(32), bytearray()
    (folder / "key").touch(0o600)
    (folder / "key").write_bytes(key)
    with cluster(3, folder, isolated=True) as machines:
        ports = [tap(machine) for machine in machines]
        options = ["--hosts", ",".join(each.address for each in machines), "--key-file", folder / "key"]
        program = [build / "parcels_threads", f"secret={secret}", f"folder={folder}", "seconds=0"]
        for machine in machines:
            machine.start(options, program, None)

        def listen_until(condition):
            heard.extend(b"".join(frames(ports)))
            return condition()

        wait_until("the job ends", partial(listen_until, lambda: not any(each.running() for each in machines)))
        require(not any(each.launcher.returncode for each in machines), "the job failed")
        subprocess.run([*machines[0].enter, sys.executable, "-c", SHOUT, control, machines[1].address], check=True)
        wait_until("the control is heard", partial(listen_until, lambda: control.encode() in heard))
    require(secret.encode() not in heard and key not in heard, "the job's memory or key crossed in the clear")


def bulk_keeps_from_bbr(build, folder):
    """After a stall and some loss, BBR can crawl until a healthy machine is dropped. That comes too seldom for a
    fault to find it reliably, so this looks for the cause. It can fail only where BBR is the kernel's default."""
    (folder / "key").touch(0o600)
    (folder / "key").write_bytes(os.urandom(32))
    with cluster(2, folder, isolated=True) as machines:
        options = ["--hosts", ",".join(each.address for each in machines), "--key-file", folder / "key", "--ranks", 2]
        for machine in machines:
            machine.start(options, [build / "halos", f"folder={folder}", "edge=1000000", "seconds=3600"], None)

        def busy_connections():
            listing = subprocess.check_output([*machines[0].enter, "ss", "--tcp", "--info"], text=True)
            return re.findall(r".*bytes_sent:\d{7}.*", listing)

        require(not any("bbr" in each for each in wait_until("bulk flows", busy_connections)), "bulk goes by BBR")


def checks(build, full):
    if full and os.environ.get("CHECK_ISOLATED"):
        for check in nothing_in_the_clear, bulk_keeps_from_bbr:
            yield f"wire-{check.__name__}", partial(check, build)
