"""The jobs of the short and the full round: a client, a cluster, and the faults that it suffers."""

import itertools

from clients import atlas, chains, chores, crew, flood, folios, gates, halos, parcels, peak, regions, relay, rumours
from clients import LEDGER, batons, couriers, gathers, mosaics, quilts, ripples, scribes, slates, stacks, stills, sweeps, turns
from faults import CALM, DETOUR, DISK_STATES, KINDS, REBOOTS, Scenario
from machines import DEFAULT
from weather import FORGERY, WEATHERS

LIGHT = {"machines": 4, "workers": 8, "timeout_s": 2}
SHORT = [
    Scenario("short-ranks", 1, ("kill-worker", "mute", "kill"), **LIGHT),
    Scenario("short-threads", 2, ("hiccup", "pause"), threads=True, **LIGHT),
    Scenario("short-disks", 3, blackouts=("old", "empty"), **LIGHT),
]
FULL = [
    *(Scenario(f"ranks-{at}", 10 + at, KINDS[at:] + KINDS[:at]) for at in range(0, len(KINDS), 2)),
    *(Scenario(f"threads-{at}", 30 + at, KINDS[at:] + KINDS[:at], threads=True) for at in (1, 4, 7)),
    Scenario("two-per-host", 50, KINDS[::-1], workers=24, options=("--nodes-per-host", 2)),
    Scenario("three-copies", 51, KINDS[::-1], options=("--copies", 3)),
    Scenario("two-at-once", 57, ("cut-two",) * 6, options=("--copies", 3)),
    Scenario("release", 52, KINDS, options=("--consistency", "release")),
    Scenario("small-cache", 53, KINDS, options=("--consistency", "entry", "--cache", "8M")),
    Scenario("mprotect", 54, KINDS, detection="mprotect"),
    Scenario("mprotect-threads", 55, KINDS[::-1], threads=True, detection="mprotect"),
    Scenario("crowded", 56, KINDS, machines=9, workers=72),
    Scenario("disks", 60, blackouts=DISK_STATES * 3),
    Scenario("disks-killed", 61, ("kill", "pause"), blackouts=DISK_STATES),
    Scenario("disks-cut", 62, ("deafen", "cut-link"), blackouts=DISK_STATES[::-1]),
]

# A machine that is dropped takes its ranks for good, so these jobs are many and short, and each starts otherwise.
DROPS = ("kill", "mute", "pause", "kill-node", "cut", "kill-worker", "cut-link-one-way", "deafen", "cut-link")
STORM = {"faults": (*WEATHERS, "hiccup", *WEATHERS, "blink"), "harmless": True, "timeout_s": 10}
DETOURS = {"machines": 4, "workers": 4, "harmless": True, "timeout_s": 30}  # too little traffic to go in bulk
SMALL_CACHE, PAIRS = ("--cache", "2M"), ("--nodes-per-host", 2)
LOADS = {
    "peak": {"client": peak(), "workers": 36},
    "peak-packed": {"client": peak(stride=320, skew=0.9), "workers": 24, "options": PAIRS},
    "peak-busy": {"client": peak(locks=4, stride=320), "workers": 72},
    "peak-one-lock": {"client": peak(locks=1), "workers": 48, "options": PAIRS},
    "peak-barriers": {"client": peak(locks=200, round_ms=5)},
    "peak-cache": {"client": peak(stride=4096), "options": SMALL_CACHE},
    "peak-threads": {"client": peak(locks=2000, stride=1000, skew=0.9), "threads": True},
    "halos-tiny": {"client": halos(edge=200)},
    "halos-small": {"client": halos(edge=8192, interior=65536), "machines": 4, "workers": 4},
    "halos-large": {"client": halos(edge=3 << 20, interior=1 << 20), "workers": 6},
    "halos-locks": {"client": halos(edge=10000, locks=1), "workers": 12},
    "halos-cache": {"client": halos(edge=1 << 20, interior=2 << 20, locks=1), "workers": 6, "options": SMALL_CACHE},
    "halos-pairs": {"client": halos(edge=16384, interior=65536, team=2), "workers": 12},
    "halos-trios": {"client": halos(edge=3000, team=3), "workers": 12, "options": PAIRS},
    "halos-one-node": {"client": halos(edge=8192, team=2, gap=6), "workers": 12},
    "halos-outsiders": {"client": halos(edge=8192, team=3, outsiders=6, locks=1)},
    "halos-threads": {"client": halos(edge=12288, interior=32768, team=2), "workers": 12, "threads": True},
    "halos-threads-large": {"client": halos(edge=2 << 20, team=2, locks=1), "workers": 6, "threads": True},
    "parcels": {"client": parcels(), "workers": 12, "threads": True},
    "parcels-cache": {"client": parcels(), "workers": 12, "threads": True, "options": SMALL_CACHE},
    "parcels-hoard": {"client": parcels(hoard=1), "workers": 12, "threads": True},
    "peak-lent": {"client": peak(locks=6, round_ms=20), "workers": 48, "options": PAIRS},
    "peak-lent-cache": {"client": peak(locks=2000, stride=4096, skew=0.99, round_ms=50), "options": SMALL_CACHE},
    "halos-copies": {"client": halos(edge=8192, team=2), "workers": 12, "options": ("--copies", 3)},
    "halos-rare-locks": {"client": halos(edge=8192, team=2, outsiders=2, locks=1, rest_ms=150), "workers": 8},
    "halos-quartets": {"client": halos(edge=4096, team=4), "workers": 12, "options": PAIRS},
    "halos-pairs-cache": {"client": halos(edge=32768, interior=2 << 20, team=2), "workers": 6, "options": SMALL_CACHE},
    "peak-margins": {"client": peak(locks=8, round_ms=15, margin_every=7), "workers": 24},
    "peak-lean": {"client": peak(mapped=1, first_glance=2, spared=2000, linger_us=50000, round_ms=500), "workers": 96},
}
for number, (name, load) in enumerate(LOADS.items()):
    for turn in range(2):
        drops = [DROPS[(number + 4 * turn + at) % len(DROPS)] for at in range(3)]
        faults = (WEATHERS[(number + turn) % len(WEATHERS)], *drops[:2], "hiccup", drops[2])
        FULL.append(Scenario(f"{name}-{turn}", 100 + 3 * number + turn, faults, **load))
    FULL.append(Scenario(f"{name}-storm", 102 + 3 * number, **STORM, **load))
FULL += [
    Scenario("halos-disks", 200, blackouts=DISK_STATES, client=halos(edge=8192, interior=32768, team=2), workers=12),
    Scenario("halos-large-disks", 201, ("kill",), DISK_STATES[:2], client=halos(edge=1 << 20, locks=1), workers=6),
    Scenario("parcels-deaths", 75, ("kill-worker",) * 16 + ("kill",), client=parcels(hoard=1), threads=True),
    Scenario("halos-two-at-once", 82, ("cut-two",) * 3, client=halos(edge=8192, team=2), options=("--copies", 3)),
    Scenario("peak-lent-disks", 83, ("hiccup",), DISK_STATES * 2, client=peak(locks=6, round_ms=20), workers=24),
    Scenario("peak-packed-disks", 84, ("hiccup",), DISK_STATES * 2, client=peak(locks=40, stride=1400, skew=0.9)),
    Scenario("peak-margins-disks", 85, ("hiccup",), DISK_STATES * 2, client=peak(locks=4, round_ms=10, margin_every=3)),
    Scenario("ledger-storm", 70, **STORM),
    Scenario("halos-recall-storm", 71, **STORM, client=halos(edge=8192, interior=1 << 20, recall=1), workers=6),
    Scenario("halos-recall-pairs-storm", 72, **STORM, client=halos(edge=4096, interior=32768, recall=1, team=2)),
    Scenario("disks-interrupted", 76, blackouts=("repairing", "resuming") * 4),
    Scenario("peak-forged", 77, (FORGERY,) * 4, harmless=True, timeout_s=10, client=peak(stride=4096)),
    Scenario("halos-forged", 78, (FORGERY,) * 4, harmless=True, timeout_s=10, client=halos(edge=1 << 17), workers=6),
    Scenario("peak-disks", 73, ("kill",), blackouts=("old", "empty"), client=peak()),
    Scenario("peak-busy-disks", 74, ("mute",), blackouts=("empty", "good"), client=peak(locks=4), workers=48),
    Scenario("peak-detours", 86, (DETOUR,) * 8, client=peak(locks=4, stride=320), **DETOURS),
    Scenario("halos-detours", 87, (DETOUR,) * 8, client=halos(edge=200), **DETOURS),
]

FLOOD = {"client": flood(megabytes=288), "workers": 12, "dither_s": 1}
CRAMPED = {"faults": (CALM,) * 2, "harmless": True, "cores": 2}  # with the default timeout, of 1 s
for at in range(0, len(DROPS), 3):
    FULL.append(Scenario(f"flood-{at}", 210 + at, ("hiccup", *DROPS[at : at + 3]), **FLOOD))
FULL += [
    Scenario("flood-kills", 220, ("kill-worker",) * 3 + ("kill",) * 2, **FLOOD, options=PAIRS),
    Scenario("flood-cache", 221, ("kill", "cut", "kill-worker"), **FLOOD, options=("--cache", "8M")),
    Scenario("flood-storm", 222, **STORM, **FLOOD),
    Scenario("cramped", 223, **CRAMPED, client=flood(megabytes=512), workers=12),
    Scenario("cramped-crowd", 224, **CRAMPED, client=flood(megabytes=512), workers=64, machines=4, options=PAIRS),
]
FULL += [
    Scenario("turns-storm", 230, **STORM, client=turns(), workers=6),
    Scenario("turns-pairs-storm", 231, **STORM, client=turns(), workers=16, machines=4, options=PAIRS),
    Scenario("turns-threads-storm", 232, **STORM, client=turns(), workers=8, threads=True),
    Scenario("turns-cramped", 233, (CALM,) * 20, harmless=True, timeout_s=10, cores=1, client=turns(), workers=12),
    Scenario("turns-hasty", 234, (CALM,) * 20, harmless=True, timeout_s=10, client=turns(patience_us=200), workers=6),
]
LINES = {  # long lines of waiters, on nodes that have one core each
    "lines-one-lock": {"client": peak(locks=1), "workers": 96, "own_cores": 1},
    "lines-packed": {"client": peak(locks=4, stride=328, round_ms=20, margin_every=3), "workers": 96, "own_cores": 1},
    "lines-bound": {"client": peak(locks=40, skew=0.99, round_ms=50), "workers": 144, "own_cores": 2, "options": PAIRS},
    "lines-cache": {"client": peak(stride=4096, skew=0.99), "workers": 96, "own_cores": 1, "options": SMALL_CACHE},
    "lines-threads": {"client": peak(locks=8, stride=1000), "workers": 72, "own_cores": 1, "threads": True},
    "lines-ledger": {"workers": 72, "own_cores": 1},
}
for number, (name, load) in enumerate(LINES.items()):
    drops = [DROPS[(3 * number + at) % len(DROPS)] for at in range(3)]
    FULL.append(Scenario(name, 240 + 2 * number, ("kill-worker", "hiccup", "kill-worker", *drops), **load))
    FULL.append(Scenario(f"{name}-storm", 241 + 2 * number, **STORM, **load))
STILLS = {
    "stills": {"client": stills(), "workers": 12},
    "stills-runs": {"client": stills(pages=1024, run=24), "workers": 6},
    "stills-cache": {"client": stills(pages=768, run=5), "workers": 6, "options": SMALL_CACHE},
    "stills-pairs": {"client": stills(pages=100, run=3, seldom=25), "workers": 24, "options": PAIRS},
    "stills-mprotect": {"client": stills(run=9), "workers": 6, "detection": "mprotect"},
}
ATLASES = {  # one lock over many pages
    "atlas-5m": {"client": atlas(kilobytes=5000)},
    "atlas-7m-dense": {"client": atlas(kilobytes=7000, dabs=100, barriers=1)},
    "atlas-3m-barriers": {"client": atlas(kilobytes=3200, barriers=1), "workers": 24, "options": PAIRS},
    "atlas-48m-sparse": {"client": atlas(kilobytes=48000, every=37), "workers": 12},
    "atlas-5m-cache": {"client": atlas(kilobytes=5000, dabs=8, locks=3), "options": SMALL_CACHE},
    "atlas-16m-cache": {"client": atlas(kilobytes=16000, dabs=4, barriers=1), "options": SMALL_CACHE},
    "atlas-many": {"client": atlas(kilobytes=2000, locks=8, every=5), "machines": 9, "workers": 27},
}
for number, (name, load) in enumerate({**STILLS, **ATLASES}.items()):
    for turn in range(2):
        drops = [DROPS[(number + 4 * turn + at) % len(DROPS)] for at in range(2)]
        faults = (WEATHERS[(number + turn) % len(WEATHERS)], CALM, "kill-worker", *drops, "hiccup", "kill")
        FULL.append(Scenario(f"{name}-{turn}", 300 + 2 * number + turn, faults, dither_s=1, **load))
LOOKS = {"machines": 9, "workers": 54, "client": atlas(kilobytes=4, looks=75, naps=0)}  # looks on the heels of writes
LOOKS_AT_MANY = {**LOOKS, "client": atlas(kilobytes=4, looks=50, naps=0, locks=24)}
FULL += [
    Scenario("stills-recall-storm", 330, **STORM, client=stills(recall=1), workers=6),
    Scenario("stills-cache-storm", 331, **STORM, client=stills(recall=1, pages=768, run=16), options=SMALL_CACHE),
    Scenario("stills-disks", 332, (CALM,) * 10, DISK_STATES, client=stills(), workers=6),
    Scenario("stills-killed-disks", 333, (CALM,) * 10 + ("kill",), DISK_STATES[:3], client=stills(run=12), workers=6),
    Scenario("atlas-storm", 334, **STORM, client=atlas(kilobytes=5000, dabs=4)),
    Scenario("atlas-disks", 335, ("hiccup",), DISK_STATES, client=atlas(kilobytes=5000)),
    Scenario("atlas-cache-disks", 336, ("kill",), DISK_STATES, client=atlas(kilobytes=9000), options=SMALL_CACHE),
    Scenario("looks-kills", 340, ("kill",) * 12, **LOOKS),
    Scenario("looks-drops", 341, DROPS, **LOOKS, options=PAIRS),
    Scenario("looks-many-kills", 342, ("kill",) * 12, **LOOKS_AT_MANY, options=PAIRS),
    Scenario("looks-many-drops", 343, DROPS[::-1], **LOOKS_AT_MANY),
    Scenario("looks-disks", 344, ("hiccup",), DISK_STATES * 2, **LOOKS_AT_MANY),
    Scenario("reboot-ledger", 350, REBOOTS * 4),
    Scenario("reboot-threads", 351, REBOOTS * 2, threads=True),
    Scenario("reboot-looks", 352, REBOOTS * 4, **LOOKS_AT_MANY, options=PAIRS),
    Scenario("reboot-flood", 353, REBOOTS * 2, **FLOOD),
    Scenario("reboot-patient", 354, REBOOTS, timeout_s=10, client=peak()),
    Scenario("reboot-disks", 355, REBOOTS, DISK_STATES[:3]),
]
SHORT += [
    Scenario("short-turns", 6, ("stall", CALM), harmless=True, timeout_s=10, client=turns(), machines=4, workers=6),
    Scenario("short-peak", 4, ("stall", "kill"), client=peak(locks=50, stride=320), **LIGHT),
    Scenario("short-halos", 5, ("loss", "kill"), client=halos(edge=8192, team=2), **LIGHT),
]

TOGETHER = {  # neighbours share a node, and so its image
    "ledger": {"workers": 24, "per_node": 4},
    "ledger-threads": {"workers": 23, "per_node": 4, "threads": True},
    "peak": {"client": peak(locks=200, stride=328, round_ms=20, margin_every=3), "workers": 24, "per_node": 4},
    "atlas": {"client": atlas(kilobytes=3000, dabs=8, locks=3, barriers=1), "per_node": 3},
    "halos": {"client": halos(edge=8192, interior=65536, locks=1), "per_node": 3},
    "halos-teams": {"client": halos(edge=10000, team=3, locks=1), "workers": 12, "per_node": 2},
    "parcels": {"client": parcels(), "workers": 17, "per_node": 3, "threads": True},
    "relay": {"client": relay(), "per_node": 3},
    "relay-threads": {"client": relay(), "workers": 12, "per_node": 2, "threads": True},
    "chores": {"client": chores(), "workers": 11, "per_node": 2, "threads": True},
    "atomics": {"client": chores(only="te"), "workers": 17, "per_node": 3, "threads": True},
}
# Those two may stop at a section that a ticket has cut. These must finish.
UNCUT = {"chores": chores(only="uewpsmc"), "atomics": chores(only="ue")}
STOPPING = {**TOGETHER, "crew": {"client": crew(), "workers": 12, "per_node": 2, "threads": True}}
AHEAD, ENDINGS = ("--run-ahead",), ("kill", "cut", "pause", "mute", "kill-worker", "deafen", "kill-node")
SQUALL = {**STORM, "faults": (*WEATHERS, "hiccup", "blink"), "timeout_s": 5, "on_failure": "stop"}
for number, (name, load) in enumerate(TOGETHER.items()):
    for turn in range(2):
        drops = [DROPS[(number + 4 * turn + at) % len(DROPS)] for at in range(2)]
        faults = (WEATHERS[(number + turn) % len(WEATHERS)], "kill-worker", *drops, "hiccup", "kill")
        FULL.append(Scenario(f"together-{name}-{turn}", 400 + 2 * number + turn, faults, **load))
        if name in UNCUT:
            twin = {**load, "client": UNCUT[name]}
            FULL.append(Scenario(f"together-{name}-uncut-{turn}", 400 + 2 * number + turn, faults, **twin))
    if not load.get("threads"):
        FULL.append(Scenario(f"together-{name}-disks", 430 + number, ("hiccup",), ("old", "empty"), **load))
for number, (name, load) in enumerate(STOPPING.items()):
    for turn, (mode, options) in enumerate({"stop": (), "ahead": AHEAD}.items()):
        seed, fatal = 450 + 4 * number + 2 * turn, ENDINGS[(number + 3 * turn) % len(ENDINGS)]
        FULL.append(Scenario(f"{mode}-{name}-storm", seed, **SQUALL, **load, options=options))
        if name != "peak":  # Its proof needs the final audit.
            ending = {"on_failure": "stop", "fatal": fatal, "timeout_s": 3, "dither_s": 1, "options": options}
            FULL.append(Scenario(f"{mode}-{name}-{fatal}", seed + 1, (CALM,) * 3, **ending, **load))
for number, fatal in enumerate(ENDINGS):  # busy locks, whose saves are surely on their way
    ending = {"on_failure": "stop", "fatal": fatal, "timeout_s": 2, "dither_s": 1, "options": AHEAD, "per_node": 2}
    client = atlas(kilobytes=4, looks=30, naps=0, locks=24)
    FULL.append(Scenario(f"ahead-looks-{fatal}", 510 + number, (CALM,), client=client, workers=12, **ending))
SWEEPS = {
    "wide": {"client": sweeps(rows=4096), "workers": 12, "per_node": 2},
    "packed": {"client": sweeps(rows=2048, words=20), "workers": 6},
    "threads": {"client": sweeps(words=1100), "workers": 11, "per_node": 2, "threads": True},
    "cache": {"client": sweeps(rows=4096), "workers": 12, "per_node": 2, "options": SMALL_CACHE},
    "mprotect": {"client": sweeps(rows=1024, words=100), "workers": 12, "per_node": 2, "detection": "mprotect"},
}
for number, (name, load) in enumerate(SWEEPS.items()):
    seed, ahead = 530 + 3 * number, {**load, "options": (*AHEAD, *load.get("options", ()))}
    ending = {"on_failure": "stop", "fatal": ENDINGS[number], "timeout_s": 3, "dither_s": 1}
    FULL.append(Scenario(f"sweeps-{name}", seed, ("loss", "kill-worker", DROPS[number], "hiccup", "kill"), **load))
    FULL.append(Scenario(f"sweeps-{name}-ahead-storm", seed + 1, **SQUALL, **ahead))
    FULL.append(Scenario(f"sweeps-{name}-ahead-{ENDINGS[number]}", seed + 2, (CALM,) * 3, **ending, **ahead))
for number, drop in enumerate(DROPS[:4]):
    load = {"client": stills(restless=1, run=1 + 4 * number), "workers": 12, "dither_s": 1}
    FULL.append(Scenario(f"stills-restless-{drop}", 550 + number, (CALM, "kill-worker", drop, "kill"), **load))
HICCUPS = {"faults": ("hiccup",) * 12, "harmless": True, "timeout_s": 5}
FULL.append(Scenario("together-hiccups", 520, **HICCUPS, **LOADS["halos-one-node"]))
PAIRED = {**LIGHT, "per_node": 2}
SHORT += [
    Scenario("short-relay", 7, ("stall", "kill"), client=relay(team=2, gap=4), **PAIRED),
    Scenario("short-chores", 8, ("kill-worker", "kill"), client=chores(), threads=True, **PAIRED),
    # Its tickets are unlocked and cut no section, so this one must finish.
    Scenario("short-chores-uncut", 8, ("kill-worker", "kill"), client=chores(only="uewpsmc"), threads=True, **PAIRED),
    Scenario("short-crew", 9, ("stall", CALM), client=crew(), threads=True, on_failure="stop", fatal="kill", **PAIRED),
    Scenario("short-sweeps", 12, ("loss",), client=sweeps(), on_failure="stop", options=AHEAD, **PAIRED),
    Scenario("short-ahead", 10, ("stall",), on_failure="stop", options=AHEAD, fatal="cut", **PAIRED),
]

RUMOURS = {  # the client's settings, and the job's
    "pairs": ({}, {"workers": 24, "per_node": 4}),
    "locks": ({"ways": "l", "shy": 30}, {"workers": 24, "per_node": 4}),
    "mail": ({"ways": "lm", "shy": 30, "interleaved": 1}, {"workers": 12, "per_node": 2}),
    "bridges": ({"ways": "lb", "team": 3, "shy": 20}, {"workers": 18, "per_node": 3}),
    "spread": ({"team": 4, "ways": "lms"}, {"workers": 12, "per_node": 2}),
    "mixed": ({"team": 2, "interleaved": 1, "shy": 3, "reach": 9}, {"workers": 18, "per_node": 3}),
    "threads": ({}, {"workers": 24, "per_node": 4, "threads": True}),
    "pipes": ({"ways": "lpg", "shy": 20}, {"workers": 12, "per_node": 2, "threads": True}),
    "errands": ({"ways": "le", "shy": 4}, {"workers": 12, "per_node": 2, "threads": True}),
    "atomics": ({"ways": "las", "team": 3, "interleaved": 1}, {"workers": 18, "per_node": 3, "threads": True}),
}
for number, (name, (settings, job)) in enumerate(RUMOURS.items()):
    seed, name = 700 + 10 * number, f"rumours-{name}"
    mortal, immortal = rumours(**settings), rumours(**settings, mortal=0)
    for turn in range(2):
        drops = [DROPS[(number + 4 * turn + at) % len(DROPS)] for at in range(2)]
        faults = (WEATHERS[(number + turn) % len(WEATHERS)], *drops, "kill-worker", "hiccup", "kill")
        FULL.append(Scenario(f"{name}-{turn}", seed + turn, faults, client=mortal, dither_s=1, **job))
    for turn, (mode, options) in enumerate({"continue": (), "stop": (), "ahead": AHEAD}.items()):
        storm = {**SQUALL, "on_failure": "stop" if turn else "continue", "options": options}
        FULL.append(Scenario(f"{name}-{mode}-storm", seed + 2 + turn, **storm, client=immortal, **job))
    ending = {"on_failure": "stop", "fatal": ENDINGS[number % len(ENDINGS)], "timeout_s": 3, "options": AHEAD}
    FULL.append(Scenario(f"{name}-ahead-fatal", seed + 5, (CALM,) * 3, **ending, client=immortal, **job))
for number, ahead in enumerate(((), AHEAD)):
    name, options = f"rumours-release{'-ahead' * bool(ahead)}", ("--consistency", "release", *ahead)
    load = {"client": rumours(consistency="release", mortal=0), "workers": 12, "per_node": 2, "threads": True}
    FULL.append(Scenario(name, 810 + number, **SQUALL, **load, options=options))
TEAMS = {"workers": 24, "per_node": 4}
FULL += [
    Scenario("rumours-cache", 820, ("loss", "kill", "cut"), client=rumours(), options=SMALL_CACHE, **TEAMS),
    Scenario("rumours-disks", 821, ("hiccup", "kill"), ("old", "empty"), client=rumours(), **TEAMS),
    Scenario("rumours-mprotect", 822, ("pause", "kill"), client=rumours(), detection="mprotect", **TEAMS),
]
SHORT.append(Scenario("short-rumours", 13, ("stall", "kill"), client=rumours(), threads=True, **PAIRED))
SHORT_OF_MEMORY = ("--keep-free", "1000G")  # more than there is, so that nodes pass on all but some tens of megabytes
SPILLS = {
    "halos": {"client": halos(edge=12288, interior=40 << 20, locks=1, recall=1), "workers": 4},
    "halos-together": {"client": halos(edge=12288, interior=20 << 20, team=2, recall=1), "workers": 8, "per_node": 2},
    "flood": {"client": flood(megabytes=288), "workers": 4},
    "crew": {"client": crew(cells=8_000_000), "workers": 4, "threads": True},
}
for number, (name, load) in enumerate(SPILLS.items()):
    job = {**SQUALL, "machines": 4, "options": SHORT_OF_MEMORY, "timeout_s": 10, "counter": "pages_spilled"}
    FULL.append(Scenario(f"spill-{name}", 830 + number, **job, **load))
for number, client in enumerate((halos(edge=8192, interior=40 << 20, locks=1), flood(megabytes=400))):
    job = {"client": client, "workers": 6, "options": SHORT_OF_MEMORY, "timeout_s": 2, "dither_s": 1}
    FULL.append(Scenario(f"spill-{client.name}-deaths", 840 + number, (CALM, CALM, "cut", CALM, "kill"), **job))
NEIGHBOURS = {  # one machine after another is lost, so a halo's writer and its reader both are
    "dense": {"client": halos(edge=65536, interior=65536), "workers": 7},
    "pairs": {"client": halos(edge=32768, team=2), "workers": 14},
    "locks": {"client": halos(edge=20000, locks=1), "workers": 7},
    "together": {"client": halos(edge=32768, interior=32768), "workers": 14, "per_node": 2},
}
for number, (name, load) in enumerate(NEIGHBOURS.items()):
    for turn, drop in enumerate(("kill", "cut", "pause")):
        faults, seed = (CALM, drop, CALM, "kill") * 4, 850 + 3 * number + turn
        FULL.append(Scenario(f"neighbours-{name}-{drop}", seed, faults, machines=7, dither_s=0.5, **load))

SEATED = {"teams": "p", "plain": 8, "walks": 1, "leg": 6, "shy": 30}  # nothing but these teams' barriers publishes
CHAINS = {  # the client's settings, and the job's
    "handed": ({**SEATED, "ways": "hk"}, {}),
    "handed-threads": ({**SEATED, "ways": "hk", "teams": "n"}, {"threads": True}),
    "teams": ({**SEATED, "ways": "bblhk", "opening": "lk", "walks": 2, "stride": 1024}, {}),
    "overlapping": ({**SEATED, "ways": "bbhkn", "teams": "pno", "leg": 12, "burst": 30}, {"threads": True}),
    "unlocked": ({**SEATED, "ways": "bhkus", "opening": "ulb", "repeats": 6, "stride": 72}, {}),
    "polled": ({"polled": 1, "teams": "pn"}, {"threads": True}),
    "every-way": ({"leg": 40, "walks": 3}, {"threads": True}),
    "crowded": ({"circle": 24, "node": 8, "teams": "p", "burst": 200, "walks": 8}, {"per_node": 8, "own_cores": 2}),
    "crowded-polled": (
        {"circle": 24, "node": 8, "teams": "p", "burst": 200, "walks": 8, "polled": 1},
        {"per_node": 8, "own_cores": 2, "threads": True},
    ),
}
for number, (name, (settings, job)) in enumerate(CHAINS.items()):
    job = {"per_node": 4, **job}
    seed, name, job["workers"] = 900 + 10 * number, f"chains-{name}", 6 * job["per_node"]
    drops = [DROPS[(2 * number + at) % len(DROPS)] for at in range(2)]
    faults = (WEATHERS[number % len(WEATHERS)], CALM, *drops, "kill-worker", "hiccup", "kill")
    FULL.append(Scenario(name, seed, faults, client=chains(**settings, seed=seed), dither_s=1, **job))
    for turn, (mode, options) in enumerate({"continue": (), "stop": (), "ahead": AHEAD}.items(), 1):
        storm = {**SQUALL, "on_failure": "continue" if mode == "continue" else "stop", "options": options}
        client = chains(**settings, seed=seed + turn, mortal=0)
        FULL.append(Scenario(f"{name}-{mode}-storm", seed + turn, **storm, client=client, **job))
    ending = {"on_failure": "stop", "fatal": ENDINGS[number % len(ENDINGS)], "timeout_s": 3, "options": AHEAD}
    FULL.append(Scenario(f"{name}-ahead-fatal", seed + 4, (CALM,) * 3, **ending, client=client, **job))
THREADED = {"threads": True, "workers": 12, "per_node": 2}
NESTING = {"node": 2, "ways": "bhknnnce", "plain": 2, "mortal": 0}  # A section sleeps until others' are over.
CROWDED = {"workers": 48, "per_node": 8, "own_cores": 2}  # more teams than cores
STORMS = {
    "chains-release": {"client": chains(node=2, plain=0, mortal=0), "options": ("--consistency", "release"), **THREADED},
    "chains-nested": {"client": chains(**NESTING), "options": ("--consistency", "release"), **THREADED},
    "chains-handover": {"client": chains(**NESTING, handover=1), **THREADED},
    "rumours-handover": {"client": rumours(ways="lmmsb", handover=1, mortal=0), **THREADED},
    "rumours-crowded": {"client": rumours(mortal=0), **CROWDED},
    "rumours-crowded-threads": {"client": rumours(ways="llmsbae", team=4, mortal=0), "threads": True, **CROWDED},
    "regions-calm": {"client": regions(odds=40), **THREADED},
    "regions-restless": {"client": regions(odds=3), **THREADED},
    "regions-reduction": {"client": regions(always=1), **THREADED},
    "regions-reductions": {"client": regions(always=2, slab=20000), **THREADED},
    "regions-alone": {"client": regions(slab=1024), "threads": True, "workers": 6},
    "crew-rare": {"client": crew(rare=1, cells=2000), **THREADED},
    "gates-plain": {"client": gates(sums=0, words=4096), "threads": True, "workers": 24, "per_node": 4},
    "gates-sums": {"client": gates(), "threads": True, "workers": 24, "per_node": 4},
    "gates-styles": {"client": gates(style="bact"), **THREADED},
    "gates-teams": {"client": gates(style="bbac", team=4, words=100), "threads": True, "workers": 24, "per_node": 3},
}
for number, (name, load) in enumerate(STORMS.items()):
    seed, ahead = 1000 + 3 * number, {**load, "options": (*AHEAD, *load.get("options", ()))}
    ending = {"on_failure": "stop", "fatal": ENDINGS[number % len(ENDINGS)], "timeout_s": 3, "dither_s": 1}
    FULL.append(Scenario(f"{name}-stop-storm", seed, **SQUALL, **load))
    FULL.append(Scenario(f"{name}-ahead-storm", seed + 1, **SQUALL, **ahead))
    FULL.append(Scenario(f"{name}-fatal", seed + 2, (CALM,) * 3, **ending, **load))
FULL.append(Scenario("rumours-crowded-deaths", 1040, ("loss", "kill-worker", "cut", "kill"), client=rumours(), **CROWDED))
FOLIOS = {  # the ways, and the job
    "every-way": ("ulnwrmy", THREADED),
    "stores": ("ulrmy", THREADED),
    "writes": ("uwwrm", {**THREADED, "per_node": 3, "machines": 4}),
    "sections": ("lnnr", {**THREADED, "workers": 6}),
    "apart": ("ulnwrmy", {"threads": True, "workers": 6}),
}
for number, (name, (ways, job)) in enumerate(FOLIOS.items()):
    seed, name = 1100 + 5 * number, f"folios-{name}"
    for turn, (mode, options) in enumerate({"continue": (), "stop": (), "ahead": AHEAD}.items()):
        storm = {**SQUALL, "on_failure": "stop" if turn else "continue", "options": options}
        FULL.append(Scenario(f"{name}-{mode}-storm", seed + turn, **storm, client=folios(ways=ways), **job))
    faults = (CALM, "kill-worker", DROPS[number], "hiccup", DROPS[number + 4], "kill")
    FULL.append(Scenario(f"{name}-deaths", seed + 3, faults, client=folios(ways=ways, rounds=0), dither_s=1, **job))
FULL.append(Scenario("gates-continue-storm", 1130, **STORM, client=gates(style="bact"), **THREADED))
for number, (passes, drop) in enumerate(itertools.product((1, 5), DROPS[:3])):
    load = {"client": stills(restless=1, pages=2600, run=1 + 20 * (number % 3), passes=passes), "workers": 6}
    faults = (*(CALM,) * 6, "kill-worker", drop, *(CALM,) * 6, "kill")
    FULL.append(Scenario(f"stills-passes-{passes}-{drop}", 1140 + number, faults, dither_s=1, **load))

UNLOCKED = {  # pages that several machines write outside locks, and large blocks that are freed
    "quilts": {"client": quilts(), **THREADED},
    "quilts-renewed": {"client": quilts(renewed=11), **THREADED},
    "quilts-ranks": {"client": quilts(pages=24), "workers": 6},
    "quilts-crowded": {"client": quilts(pages=6, renewed=40), "threads": True, "workers": 12, "machines": 12},
    "quilts-cache": {"client": quilts(pages=128, renewed=17), "options": SMALL_CACHE, **THREADED},
    "quilts-mprotect": {"client": quilts(renewed=23), "detection": "mprotect", **THREADED},
    "batons": {"client": batons(), **THREADED},
    "batons-small": {"client": batons(words=150, shelves=8), "threads": True, "workers": 6},
    "parcels-large": {"client": parcels(largest=600_000), **THREADED},
}
for number, (name, load) in enumerate(UNLOCKED.items()):
    for turn, (mode, options) in enumerate({"stop": (), "ahead": AHEAD}.items()):
        seed, job = 1200 + 4 * number + 2 * turn, {**load, "options": (*options, *load.get("options", ()))}
        ending = {**SQUALL, "faults": ("loss", "hiccup"), "fatal": ENDINGS[(number + 3 * turn) % len(ENDINGS)]}
        FULL.append(Scenario(f"{name}-{mode}-storm", seed, **SQUALL, **job))
        FULL.append(Scenario(f"{name}-{mode}-fatal", seed + 1, **ending, **job))
for number, drop in enumerate(DROPS[:3]):
    faults, job = ("loss", "kill-worker", drop, "hiccup", "kill"), {"workers": 12, "per_node": 2, "dither_s": 1}
    FULL.append(Scenario(f"quilts-deaths-{drop}", 1250 + number, faults, client=quilts(), **job))
    client = parcels(largest=600_000)
    FULL.append(Scenario(f"parcels-large-deaths-{drop}", 1253 + number, faults, client=client, threads=True, **job))
    client = quilts(marked=1, frail=1)
    FULL.append(Scenario(f"quilts-marked-{drop}", 1256 + number, (CALM,) * 5, fatal=drop, client=client, **job))
FULL += [
    Scenario("quilts-marked-storm", 1260, **STORM, client=quilts(marked=1), workers=12, per_node=2),
    Scenario("quilts-marked-workers", 1261, ("kill-worker", CALM) * 5, client=quilts(marked=1), workers=12, per_node=2),
    Scenario("quilts-renewed-continue-storm", 1262, **STORM, client=quilts(renewed=11), **THREADED),
    Scenario("quilts-renewed-marked-storm", 1263, **STORM, client=quilts(renewed=11, marked=1), **THREADED),
    Scenario("scribes-storm", 1264, **SQUALL, client=scribes(), **THREADED),
]
STOPS = {"on_failure": "stop", "threads": True, **PAIRED}
SHORT += [
    Scenario("short-quilts", 14, ("loss", CALM), client=quilts(pages=24, renewed=11), **STOPS),
    Scenario("short-batons", 15, ("stall", CALM), client=batons(), **STOPS),
]

CACHED, APART = ("--cache", "4M"), {"workers": 6, "per_node": 1}
IMAGING = {
    "stacks": {"client": stacks()},
    "stacks-woven": {"client": stacks(weave=1, waits=1)},
    "stacks-annexed": {"client": stacks(weave=70, waits=1, posts=1, annex=1_500_000)},
    "stacks-openmp": {"client": stacks(openmp=True, weave=300, annex=900_000)},
    "stacks-one": {"client": stacks(images=1, stripes=4000, weave=4000, turns=40)},
    "stacks-cache": {"client": stacks(weave=300, annex=900_000), "options": CACHED},
    "stacks-spilled": {"client": stacks(stripe=20_001, turns=4), "options": SHORT_OF_MEMORY, **APART},
    "stacks-mprotect": {"client": stacks(weave=70, annex=900_000), "detection": "mprotect"},
    "ripples": {"client": ripples()},
    "ripples-apart": {"client": ripples(pages=8, spell=150), **APART},
    "gathers": {"client": gathers()},
    "gathers-cache": {"client": gathers(megabytes=16), "options": CACHED},
    "gathers-spilled": {"client": gathers(megabytes=300), "options": SHORT_OF_MEMORY, **APART},
    "couriers": {"client": couriers(), "workers": 8},
    "stacks-flat": {"client": stacks(weave=70, nest_odds=1000, waits=3, annex=900_000)},
    "stacks-renewed": {"client": stacks(renewed=1, nest_odds=10, turns=2), **APART},
    "slates": {"client": slates(), **APART},
    "mosaics": {"client": mosaics(children=40)},
    "mosaics-locked": {"client": mosaics(guards="mmmmohr")},
    "mosaics-unlocked": {"client": mosaics(guards="ohh", kilobytes=300)},
    "mosaics-openmp": {"client": mosaics(openmp=True)},
    "mosaics-cache": {"client": mosaics(), "options": CACHED, **APART},
}
for number, (name, load) in enumerate(IMAGING.items()):
    for turn, (mode, options) in enumerate({"stop": (), "ahead": AHEAD}.items()):
        seed, job = 1300 + 4 * number + 2 * turn, {**THREADED, **load, "options": (*options, *load.get("options", ()))}
        ending = {**SQUALL, "faults": ("loss", "hiccup"), "fatal": ENDINGS[(number + 3 * turn) % len(ENDINGS)]}
        FULL.append(Scenario(f"{name}-{mode}-storm", seed, **SQUALL, **job))
        FULL.append(Scenario(f"{name}-{mode}-fatal", seed + 1, **{**ending, "harmless": False}, **job))
for number, name in enumerate(("stacks-annexed", "stacks-cache", "stacks-renewed", "slates")):
    FULL.append(Scenario(f"{name}-continue-storm", 1370 + number, **STORM, **{**THREADED, **IMAGING[name]}))
for number, guards in enumerate(("ohrmmmwsac", "mmmmohr")):  # There a plain mutex hands on no unlocked writes.
    FULL.append(Scenario(f"mosaics-{number}-continue-storm", 1400 + number, **STORM, client=mosaics(guards=guards), **THREADED))
SHORT.append(Scenario("short-stacks", 16, ("loss", CALM), options=AHEAD, **STOPS, **IMAGING["stacks-annexed"]))
WIPES = {**STOPS, "machines": 3, "workers": 6, "client": slates(ways="cma")}
SHORT.append(Scenario("short-slates", 18, (CALM,) * 16, **WIPES, options=AHEAD))

# Threads that name no `--consistency` are promised all that `release` gives.
DEFAULTS = {
    "rumours": rumours(consistency="release", mortal=0),
    "chains": chains(node=2, plain=0, mortal=0),
    "chains-nested": chains(**NESTING),
    "ledger": LEDGER,
    "crew": crew(rare=1, cells=2000),
    "gates": gates(style="bact"),
    "folios": folios(),
    "stacks": stacks(weave=70, waits=1, posts=1, annex=1_500_000),
    "mosaics": mosaics(children=40),
    "mosaics-openmp": mosaics(openmp=True),
}
for number, (name, client) in enumerate(DEFAULTS.items()):
    seed, job = 1500 + 2 * number, {**THREADED, "client": client, "consistency": DEFAULT}
    ending = {**SQUALL, "faults": ("loss", "hiccup"), "harmless": False, "fatal": ENDINGS[number % len(ENDINGS)]}
    FULL.append(Scenario(f"default-{name}-storm", seed, **SQUALL, **job))
    FULL.append(Scenario(f"default-{name}-ahead-fatal", seed + 1, **ending, **job, options=AHEAD))
SHORT.append(Scenario("short-default", 20, ("loss", CALM), client=DEFAULTS["rumours"], consistency=DEFAULT, **STOPS))
