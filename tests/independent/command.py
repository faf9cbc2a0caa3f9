"""What the documents promise of the command: statuses, streams, reports, refusals, and leaving nothing behind."""

import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from functools import partial
from pathlib import Path

from machines import HANG_S, LOCKCLOCK, Violation, family, send, status, wait_until

BENCH_FIELDS = "ok sections_per_s acquire_p50_us acquire_p99_us unlock_p99_us changed_bytes wire_bytes"
ADDR_NO_RANDOMIZE = 0x40000
BAD_OPTIONS = (
    "--nodes 0",
    "--ranks 0",
    "--copies 0",
    "--nodes-per-host 0",
    "--nodes -1",
    "--consistency weak",
    "--on-failure maybe",
    "--failure-timeout soon",
    "--failure-timeout 0s",
    "--memory lots",
    "--memory 0",
    "--memory 99999999999999999999G",
    "--port 70000",
    "--host-index 0",
    "--hosts 127.0.0.1,127.0.0.2 --host-index 2 --key-file /dev/null",
    "--hosts @/no/such/file",
    "--key-file /no/such/file",
    "--key-file /dev/null",
    "--resume",
    "--workers-per-node 0",
    "--run-ahead --on-failure continue",
    "--run-ahead --ranks 2 --data data",
    "--no-such-option",
)


def require(condition, evidence):
    if not condition:
        raise Violation(str(evidence))


def lockclock(folder, *arguments, given=""):
    command = [LOCKCLOCK, *map(str, arguments)]
    try:
        return subprocess.run(
            command, cwd=folder, input=given, capture_output=True, text=True, timeout=HANG_S, check=False
        )
    except subprocess.TimeoutExpired as expired:
        raise Violation(f"hang: {command}") from expired


def streams_and_statuses(build, folder):
    for style in ([], ["--ranks", 1]):
        for how, wanted in (("0", 0), ("7", 7), ("255", 255), ("-15", 143), ("-11", 139)):
            job = lockclock(folder, "run", *style, "--", build / "echo", how, given="in\nput")
            require(job.returncode == wanted and job.stdout.rstrip("\n") == "in\nput", job)
            require(all(line.startswith("lockclock:") for line in job.stderr.splitlines()), job)
    job = lockclock(folder, "run", "--ranks", 4, "--tag-output", "--", build / "echo", 0, given="x\n")
    require(job.stdout == "[0] x\n", job)


def bad_input(build, folder):
    for options in BAD_OPTIONS:
        job = lockclock(folder, "run", *options.split(), "--", build / "echo", 0)
        require(job.returncode in (1, 2) and job.stderr and not job.stdout and "panicked" not in job.stderr, job)
    for program in ("./missing", folder):
        require((job := lockclock(folder, "run", "--", program)).returncode == 1, job)
    require((job := lockclock(folder, "status", "--name", "no such job")).returncode != 0, job)


def report(build, folder):
    job = lockclock(folder, "run", "--ranks", 3, "--report", "report", "--", build / "scenes_ranks", "neighbours")
    figures = json.loads((folder / "report").read_text())
    require(job.returncode == figures["exit_status"] == 0 and figures["sections"] >= 900, figures)
    require({"waits", "bytes_by_purpose", "failures"} <= set(figures) and not figures["failures"], figures)


def ended_by(number, build, folder):
    name = f"{os.getpid()}-{folder.name}"
    command = [LOCKCLOCK, "run", "--name", name, "--nodes", "4", "--ranks", "1", "--", build / "echo", "0"]
    with subprocess.Popen(command, cwd=folder, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL) as job:
        wait_until("a worker runs", lambda: (seen := status(name)) and seen["nodes"][0]["workers"])
        seen, pids = status(name), family(job.pid)
        require(seen["under_replicated"] == 0 and len({node["host"] for node in seen["nodes"]}) == 4, seen)
        require(all(node["state"] == "up" and node["pid"] in pids and "id" in node for node in seen["nodes"]), seen)
        job.send_signal(number)
        require(job.wait() in (128 + number, -number), job)
        wait_until("all its processes end", lambda: not any(Path(f"/proc/{pid}/exe").exists() for pid in pids))
    require(not os.listdir(folder), os.listdir(folder))


def is_randomised(pid):
    return not int(Path(f"/proc/{pid}/personality").read_text(), 16) & ADDR_NO_RANDOMIZE


def randomisation(options, wanted, build, folder):
    """On one core, so that two ranks outnumber the cores. Rank 0, or main, waits for its input."""
    name, core = f"{os.getpid()}-{folder.name}", str(min(os.sched_getaffinity(0)))
    command = ["taskset", "-c", core, LOCKCLOCK, "run", "--name", name, *options.split(), "--", build / "echo", "0"]
    with subprocess.Popen(command, cwd=folder, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL) as job:

        def workers():
            pids = seen["nodes"][0]["workers"] if (seen := status(name)) else []
            return [pid for pid in pids if Path(f"/proc/{pid}/comm").read_text() == "echo\n"]

        require(is_randomised(wait_until("a worker runs", workers)[0]) == wanted, f"randomised is not {wanted}")
        require(all(is_randomised(node["pid"]) for node in status(name)["nodes"]), "a node is not randomised")
    require(job.returncode == 0, job)


def disk_refusals(build, folder):
    def ledger(*options, first=0):
        settings = "seconds=0", "recorded_per_s=100", "round_ms=50", f"first={first}"
        return lockclock(folder, "run", "--data", "data", *options, "--", build / "ledger", *settings)

    def contents():
        return {path: path.read_bytes() for path in (folder / "data").rglob("*") if path.is_file()}

    def refused(*options):
        before, job = contents(), ledger(*options, first=100)
        require(job.returncode != 0 and job.stderr and contents() == before, job)

    refused("--ranks", 3, "--resume")
    require((job := ledger("--ranks", 3)).returncode == 0, job)
    refused("--ranks", 3)
    refused("--resume")
    refused("--ranks", 3, "--resume", "--nodes", 4)
    require((job := ledger("--ranks", 5, "--resume", "--copies", 3, first=3)).returncode == 0, job)
    require((job := ledger("--ranks", 2, "--resume", first=8)).returncode == 0, job)
    for node in (0, 1):
        shutil.rmtree(folder / "data" / f"node-{node}")
    refused("--ranks", 3, "--resume")


def placement(build, folder):
    """Consecutive workers stay together, and main is not counted."""
    for style, program, wanted in ((["--ranks", "7"], "relay", [3, 3, 1]), ([], "relay_threads", [4, 3, 1])):
        name, records = f"{os.getpid()}-{program}", folder / program
        records.mkdir()
        command = [LOCKCLOCK, "run", "--name", name, "--workers-per-node", "3", *style, "--", build / program]
        with subprocess.Popen([*command, "threads=7", "team=7", "gap=1"], cwd=records) as job:
            wait_until("all have met", lambda: (path := records / "6.record").exists() and "B -2" in path.read_text())
            counts = [len(node["workers"]) for node in status(name)["nodes"]]
            (records / "stop").touch()
        require(counts == wanted and job.returncode == 0, (counts, job))


def openmp_needs_all_its_threads(build, folder):
    job = lockclock(folder, "run", "--on-failure", "continue", "--", build / "crew_threads", "seconds=0")
    require(job.returncode != 0 and "OpenMP" in job.stderr and not os.listdir(folder), job)


def logging(build, folder):
    command = ["env", "LOCKCLOCK_LOG=debug", LOCKCLOCK, "run", "--", build / "echo", "0"]
    job = subprocess.run(command, cwd=folder, input="in\n", capture_output=True, text=True, timeout=HANG_S, check=False)
    require(job.returncode == 0 and job.stdout == "in\n" and "DEBUG" in job.stderr.upper(), job)


def input_is_given_again(style, build, folder):
    """The program is killed after each of its first lines of input, and must still copy all of them once."""
    name, lines = f"{os.getpid()}-{folder.name}", [f"line {number}\n" * 3000 for number in range(6)]
    options = ["--name", name, "--on-failure", "restart", "--checkpoint-every", "300ms", *style]
    command = [LOCKCLOCK, "run", *options, "--", build / "echo", "0"]

    def reader(restarts):
        seen = status(name)
        return seen and seen["restart"]["restarts"] == restarts and seen["nodes"] and seen["nodes"][0]["workers"]

    with (folder / "out").open("w") as out, (folder / "log").open("w") as log:
        with subprocess.Popen(command, cwd=folder, stdin=subprocess.PIPE, stdout=out, stderr=log, text=True) as job:
            for restarts, line in enumerate(lines):
                pids = wait_until("the program runs", partial(reader, restarts))
                job.stdin.write(line), job.stdin.flush(), time.sleep(0.1 * restarts)
                send(pids, signal.SIGKILL)
            wait_until("the program runs", partial(reader, len(lines)))
    require(job.returncode == 0 and (folder / "out").read_text() == "".join(lines), job)


def port_in_use(_build, folder):
    """As if a node that was killed kept its port for another second."""
    with socket.create_server(("", 0)) as holder:
        port = holder.getsockname()[1]
        threading.Timer(1, holder.close).start()
        require((job := lockclock(folder, "run", "--port", port, "--", "true")).returncode == 0, job)


def bench(workload, _build, folder):
    job = lockclock(folder, "bench", *workload.split(), "--workers", 6, "--seconds", 1, "--seed", 1, "--json")
    require(job.returncode == 0, job)
    figures = json.loads(job.stdout.splitlines()[-1])
    require(set(BENCH_FIELDS.split()) <= set(figures) and figures["ok"] is True, figures)


def checks(build, full):
    found = {check.__name__: check for check in (streams_and_statuses, bad_input, report, disk_refusals)}
    found |= {check.__name__: check for check in (placement, openmp_needs_all_its_threads, logging)}
    found |= {number.name: partial(ended_by, number) for number in (signal.SIGINT, signal.SIGKILL)}
    workloads = (
        "records --skew 1 --barrier-ms 50",
        "records --layout spread --rate 500",
        "scatter",
        "hot --ring 1M",
        "stencil",
    )
    found |= {f"bench{at}": partial(bench, workload) for at, workload in enumerate(workloads) if full}
    found |= {"port_in_use": port_in_use} if full else {}
    found |= {f"input{at}": partial(input_is_given_again, ["--ranks", "1"] * at) for at in range(2) if full}
    layouts = {"": False, "--ranks 1": True, "--ranks 2": False, "--ranks 2 --random-addresses": True}
    found |= {f"addresses{at}": partial(randomisation, *each) for at, each in enumerate(layouts.items()) if full}
    return ((f"command-{name}", partial(check, build)) for name, check in found.items())
