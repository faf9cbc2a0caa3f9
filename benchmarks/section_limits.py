#!/usr/bin/env python3
"""Gives the sections a second that the lock benchmarks could make if no holder ever waited for a page.

It simulates their choices of locks. A request takes one hop to its lock's home, and a token one hop from there or from
the node ahead in the queue, with all that the section needs. A turn takes 0.1 ms, and nothing else takes any time.

    benchmarks/section_limits.py --nodes 16 --round-trip 20 --items 300 rain tiles
    benchmarks/section_limits.py --nodes 64 --round-trip 3 --threads 500 tape
"""

import argparse
import functools
import heapq
import itertools
import random
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field

TURN = 0.1  # milliseconds, like all times here
TURNS_PER_VISIT = 32
SECTIONS = 200_000

# What a thread does next, in order: take a lock, give one up, or take a turn.
Script = list[tuple[str, int]]


def nested(locks: list[int], within: Script) -> Script:
    return [*(("lock", it) for it in locks), *within, *(("unlock", it) for it in reversed(locks))]


def section(*locks: int) -> Script:
    return nested(sorted(set(locks)), [("turn", 0)])


def skewed(count: int, skew: float) -> int:
    first, last = 3 ** (1 - skew), (count + 3) ** (1 - skew)
    return int(random.uniform(first, last) ** (1 / (1 - skew))) - 3


def stock(depots: int) -> Script:
    first = 2 * random.randrange(12) if random.random() < 0.4 else random.randrange(depots)
    return section(first, *(first + random.randrange(7) for _ in range(random.choice([0, 0, 0, 0, 1, 2]))))


def bank(accounts: int) -> Script:
    pair = [skewed(accounts, 0.85) * 4799 % accounts, random.randrange(accounts)]
    branches = [step for account in pair for step in section(-1 - hash((account, 0)) % 1500)]
    return nested(sorted(set(pair)), branches)


# Each benchmark's step, and its usual number of items.
BENCHMARKS: dict[str, tuple[Callable[[int], Script], int]] = {
    "rain": (lambda basins: section(int(basins * random.random() ** 2.2)), 6000),
    "tape": (lambda _: section(0), 1),
    "stock": (stock, 12000),
    "tiles": (lambda tiles: section(skewed(tiles, 0.6)), 4000),
    "mail": (lambda _: section(0), 1),
    "bank": (bank, 30000),
}


@dataclass
class Lock:
    """`queue` has the nodes that have asked, each with the time when its request is known. The first has the token, or is sent it."""

    queue: deque[tuple[int, float]] = field(default_factory=deque)
    waiters: defaultdict[int, deque[int]] = field(default_factory=lambda: defaultdict(deque))
    turns: int = 0


class Model:
    def __init__(self, step: Callable[[], Script], nodes: int, threads: int, hop: float) -> None:
        self.step, self.nodes, self.hop = step, nodes, hop
        self.locks: defaultdict[int, Lock] = defaultdict(Lock)
        self.scripts: list[deque[tuple[str, int]]] = [deque() for _ in range(threads)]
        self.events: list[tuple[float, int, Callable[[int], None], int]] = []
        self.order = itertools.count()
        self.now, self.sections = 0.0, 0
        for thread in range(threads):
            self.at(0, self.go_on, thread)

    def at(self, time: float, action: Callable[[int], None], argument: int) -> None:
        heapq.heappush(self.events, (time, next(self.order), action, argument))

    def go_on(self, thread: int) -> None:
        script, node = self.scripts[thread], thread % self.nodes
        while True:
            script.extend([] if script else self.step())
            action, name = script.popleft()
            if action == "turn":
                return self.at(self.now + TURN, self.go_on, thread)
            if action == "lock":
                self.locks[name].waiters[node].append(thread)
                return self.ask(name, node)
            self.sections += 1
            self.at(self.now, self.give_turn, name)

    def ask(self, name: int, node: int) -> None:
        queue = self.locks[name].queue
        if all(queued != node for queued, _ in queue):
            queue.append((node, self.now + self.hop))
            if len(queue) == 1:
                self.at(self.now + 2 * self.hop, self.give_turn, name)

    def give_turn(self, name: int) -> None:
        lock = self.locks[name]
        node = lock.queue[0][0]
        if lock.waiters[node] and lock.turns < TURNS_PER_VISIT:
            lock.turns += 1
            return self.go_on(lock.waiters[node].popleft())
        lock.queue.popleft()
        lock.turns = 0
        if lock.queue:
            self.at(max(self.now, lock.queue[0][1]) + self.hop, self.give_turn, name)
        if lock.waiters[node]:
            self.ask(name, node)

    def run(self, sections: int) -> None:
        while self.sections < sections:
            self.now, _, action, argument = heapq.heappop(self.events)
            action(argument)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="+", choices=BENCHMARKS)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--threads", type=int, help="four to a node, unless given")
    parser.add_argument("--round-trip", type=float, default=20, help="in milliseconds")
    parser.add_argument("--items", type=int, help="as --basins, --depots, --tiles or --accounts")
    options = parser.parse_args()
    for name in options.names:
        step, items = BENCHMARKS[name]
        threads = options.threads or 4 * options.nodes
        model = Model(functools.partial(step, options.items or items), options.nodes, threads, options.round_trip / 2)
        model.run(SECTIONS)
        print(f"{name}: {model.sections / model.now * 1e3:.0f} sections/s")


if __name__ == "__main__":
    main()
