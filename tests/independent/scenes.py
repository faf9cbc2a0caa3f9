"""Runs each scene of scenes.c in every kind of job that its rule covers, and injures the machines that it names."""

import itertools
import os
import re
import signal
import subprocess
import time
from collections import Counter
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from machines import DEFAULT, LOCKCLOCK, Violation, crash, family, send, status, wait_until

CONSISTENCIES = ("release", "entry")
LAYOUTS = {
    "one-node": ("--nodes", "1", "--copies", "1"),
    "two-nodes": ("--nodes", "2"),
    "small-cache": ("--cache", "2M"),
    "pairs": ("--workers-per-node", "2"),
    "together": ("--workers-per-node", "3"),
    "run-ahead": ("--run-ahead",),
}
STOPPED, NOT_ZERO = 70, -1
ABANDONED_S = 0.5


@dataclass
class Rule:
    consistencies: tuple = CONSISTENCIES
    options: tuple = ()
    ends: int = None  # the status with which the job must end, instead of finishing the scene
    finishes_with: int = 0
    may_stop: bool = False
    says: str = ""
    warns: str = ""
    reaches: str = ""  # a cue without which the scene has proved nothing
    too_late: str = ""  # a cue after which the job may no longer stop
    slow: bool = False
    apart: bool = False  # it injures the node of a role, so each role needs its own


SOON = ("--failure-timeout", "3s")
GO_ON = ("--on-failure", "continue", "--failure-timeout", "2s")
RULES = {
    "mapping_is_synced_beside_a_neighbour": Rule(options=("--workers-per-node", "2"), slow=True),
    "hand_made_queue": Rule(("release",)),
    "first_signal_after_unlock": Rule(("release",)),
    "release_is_transitive": Rule(("release",)),
    "publication_leaves_out_held_writes": Rule(("release",), GO_ON),
    "owned_page_dies_with_its_machine": Rule(options=GO_ON, may_stop=True, says="lost"),
    "a_death_stops_the_job": Rule(ends=NOT_ZERO, says=r"(rank|thread) \d.*(KILL|signal 9)"),
    "roamer_stays_within_the_cache": Rule(options=("--cache", "8M"), slow=True),
    "steps_outlive_both_workers": Rule(options=GO_ON),
    "deadlock": Rule(ends=STOPPED, says="deadlock", slow=True),
    "death_is_told_once": Rule(options=GO_ON, finishes_with=9),
    "writers_machine_dies": Rule(options=GO_ON),
    "writers_machine_dies+stop": Rule(options=("--failure-timeout", "2s"), ends=NOT_ZERO, says="rank 1|node 1"),
    "late_first_wait_misses_nothing": Rule(("release",), GO_ON),
    "plain_mutex_passes_on_unlocked_writes": Rule(("release",)),
    "first_machine_dies_too": Rule(options=GO_ON),
    "two_machines_die": Rule(options=(*GO_ON, "--nodes", "5"), may_stop=True, says="lost"),
    "two_machines_die+copies": Rule(options=(*GO_ON, "--nodes", "5", "--copies", "3")),
    "steps_outlive_two_machines": Rule(options=(*GO_ON, "--nodes", "5", "--copies", "3")),
    "paused_holder_is_fenced": Rule(options=GO_ON),
    "free_in_a_dead_section": Rule(options=GO_ON),
    "lost_pages_are_not_dealt_again": Rule(options=GO_ON, apart=True),
    "create_saves_no_part_of_a_section": Rule(options=GO_ON),
    "writer_of_a_rwlock_dies": Rule(options=GO_ON),
    "once_is_run_again": Rule(options=GO_ON),
    "cancel_is_refused": Rule(ends=NOT_ZERO, says="pthread_cancel"),
    "fork_is_refused": Rule(ends=NOT_ZERO, says="fork"),
    "mains_machine_dies": Rule(options=GO_ON, ends=NOT_ZERO, says="main", apart=True),
    "thread_calls_exit": Rule(ends=42, says="last words"),
    "joiner_does_not_count_for_a_barrier": Rule(slow=True),
    "ended_thread_does_not_count_for_a_barrier": Rule(slow=True),
    "team_hears_through_a_death": Rule(options=GO_ON),
    "team_hears_through_a_death_and_a_lock": Rule(options=GO_ON),
    "lockless_pair_hears_through_a_death": Rule(options=GO_ON),
    "lockless_loner_hears_through_a_death": Rule(options=GO_ON),
    "team_hears_what_the_dead_had_heard": Rule(options=GO_ON),
    "inner_mutex_saves_the_outer_section": Rule(("release",)),
    "early_unlock_is_never_missed": Rule(
        options=("--run-ahead", *SOON), ends=NOT_ZERO, says="rank|thread", reaches="did-abandon-1", apart=True
    ),
    "atomic_outlives_its_machine": Rule(options=GO_ON, apart=True),
    "atomic_in_a_dead_section": Rule(options=GO_ON),
    "used_atomic_in_a_dead_section": Rule(options=GO_ON, ends=STOPPED, says="cannot be discarded", too_late="granted"),
    "dies_just_after_a_failed_swap": Rule(options=GO_ON),
    "files_die_with_their_opener": Rule(options=GO_ON),
    "reader_is_freed_when_the_openers_machine_dies": Rule(options=GO_ON, apart=True),
    "dead_reader_takes_nothing": Rule(options=GO_ON, apart=True),
    "stream_is_unlocked_by_a_death": Rule(options=GO_ON),
    "dead_section_never_reaches_the_file": Rule(options=GO_ON),
    "output_follows_the_locks": Rule(warns="".join(f"line {number}\n" for number in range(60))),
    "deaths_are_named": Rule(options=GO_ON, warns=r"(?s)thread 1.*(KILL|signal 9).*only if the program handles deaths"),
    "ended_threads_machine_dies": Rule(options=SOON, may_stop=True, says="lost", apart=True),
    "only_copy_dies_untouched": Rule(options=SOON, may_stop=True, says="only copy", too_late="touching", apart=True),
    "idle_machine_dies_in_a_job_that_runs_ahead": Rule(
        options=("--run-ahead", "--nodes", "4", *SOON), ends=NOT_ZERO, says="lost", reaches="did-kill-3", apart=True
    ),
    "unwary_program_ends_with_its_thread": Rule(options=GO_ON, ends=NOT_ZERO, says=r"(?s)thread 1.*restart"),
}
BOTH = ("ranks", "threads")
FILES = {
    **dict.fromkeys(("sharing", "deaths", "steps", "stills", "teams"), BOTH),
    **dict.fromkeys(("threads", "atomics", "processes"), ("threads",)),
    "ranks": ("ranks",),
}


def injure(folder, name, first_report):
    """Does what the files kill-N, drop-N, abandon-N, pause-N and wake-N ask.

    A drop is a kill that the job has acted on. A pause stops the nodes and not their workers. An abandoned node is
    killed while all others are paused. A scene cannot do that step by step, since threads stall with their nodes.
    """
    for cue in os.listdir(folder):
        action, *victims = cue.split("-")
        if action in ("kill", "drop", "abandon", "pause", "wake") and not (folder / f"did-{cue}").exists():
            first_report.update(first_report or wait_until("status answers", lambda: status(name)))
            pids = [first_report["nodes"][int(victim)]["pid"] for victim in victims]
            if action == "abandon":
                abandon(folder, pids, [node["pid"] for node in first_report["nodes"] if node["pid"] not in pids])
            elif action in ("kill", "drop"):
                kill(pids)
            else:
                send(pids, signal.SIGSTOP if action == "pause" else signal.SIGCONT)
            if action == "drop":
                wait_until("the node is dropped", partial(has_dropped, name, first_report["epoch"]))
            (folder / f"did-{cue}").touch()


def kill(nodes):
    crash([member for pid in nodes for member in family(pid)])


def abandon(folder, victims, others):
    send(others, signal.SIGSTOP)
    (folder / "abandoned").touch()
    time.sleep(ABANDONED_S)
    kill(victims)
    send(others, signal.SIGCONT)


def has_dropped(name, epoch):
    report = status(name)
    return not report or report["epoch"] > epoch


def play(build, scene, style, options, rule, folder):
    name, first_report = f"{os.getpid()}-{folder.name}", {}
    ranks = ["--ranks", "3"] if style != "threads" else []
    command = [
        LOCKCLOCK,
        "run",
        "--name",
        name,
        *(ranks or ["--count-main"]),
        *options,
        *rule.options,
        "--",
        build / f"scenes_{style}",
        scene,
    ]
    with (folder / "log").open("w") as log:
        job = subprocess.Popen(command, cwd=folder, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    goes_on = folder / "goes-on"  # A long scene leaves this now and then, since slowness is no hang.

    def over():
        injure(folder, name, first_report)
        return job.poll() is not None or (folder / "failed").exists()

    try:
        while wait_until("the scene ends", lambda: over() or goes_on.exists()) and not over():
            goes_on.unlink()
    finally:
        if job.poll() is None:
            crash(family(job.pid))
    judge(rule, job.wait(), folder)
    return Counter(scenes=1)


def judge(rule, code, folder):
    said = (folder / "log").read_text()
    if (folder / "failed").exists():
        raise Violation((folder / "failed").read_text())
    if not (folder / rule.reaches).exists():
        raise Violation(f"the job ended before {rule.reaches}, and said: {said}")
    if code and rule.too_late and (folder / rule.too_late).exists():
        raise Violation(f"the job stopped only after {rule.too_late}, and said: {said}")
    if rule.ends is None and not (rule.may_stop and code == STOPPED):
        good = code == rule.finishes_with and (folder / "done").exists() and re.search(rule.warns, said)
    else:
        good = code != 0 and rule.ends in (None, NOT_ZERO, code) and re.search(rule.says, said)
    if not good:
        raise Violation(f"the job ended with {code}, and said: {said}")


def settings(file, style, rule, full):
    """The short round plays a scene one way. The full one tries each consistency, and roles that share a node."""
    consistencies = rule.consistencies if full and not rule.slow else rule.consistencies[:1]
    yield from ((consistency, ("--consistency", consistency)) for consistency in consistencies)
    # Threads get `release` without asking, unless the job goes on after deaths.
    if style == "threads" and "release" in consistencies and "continue" not in rule.options:
        yield DEFAULT, ()
    for name, options in LAYOUTS.items() if full and file != "ranks" and not rule.slow and not rule.apart else ():
        if name != "run-ahead" or "continue" not in rule.options:
            yield name, ("--consistency", consistencies[0], *options)


def checks(build, full):
    for file, styles in FILES.items():
        source = (Path(__file__).parent / f"scenes_{file}.h").read_text()
        for scene in re.findall(r"^SCENE\((\w+)\)", source, re.MULTILINE):
            variants = {label: rule for label, rule in RULES.items() if label.split("+")[0] == scene}
            variants = variants or {scene: Rule(options=GO_ON if file in ("deaths", "stills") else ())}
            for (label, rule), style in itertools.product(variants.items(), styles):
                for name, options in settings(file, style, rule, full) if full or not rule.slow else ():
                    yield f"scene-{label}-{style}-{name}", partial(play, build, scene, style, options, rule)
