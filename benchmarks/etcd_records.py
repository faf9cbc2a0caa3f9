#!/usr/bin/env python3
"""`records` on etcd: its lock service, a read, and one transaction that writes and unlocks.

    etcd_records.py FIRST_PORT MEMBERS WORKERS LOCKS SKEW SECONDS

Needs Debian's etcd-server. It goes through etcd's JSON gateway, which costs etcd more than gRPC would.
"""

import base64
import hashlib
import http.client
import itertools
import json
import multiprocessing
import os
import random
import sys
import time

SECONDS_TO_CONNECT = 2


def encode(data):
    return base64.b64encode(data).decode()


def record_of(lock, count):
    return count.to_bytes(8, "little") + hashlib.shake_128(f"{lock} {count}".encode()).digest(312)


def count_in(pair):
    return int.from_bytes(base64.b64decode(pair["value"])[:8], "little")


class Member:
    def __init__(self, port):
        self.connection = http.client.HTTPConnection("127.0.0.1", port)

    def call(self, method, **request):
        self.connection.request("POST", f"/v3/{method}", json.dumps(request).encode())
        reply = json.load(self.connection.getresponse())
        if "error" in reply:
            raise RuntimeError(reply["error"])
        return reply

    def run_section(self, prefix, lock, lease):
        held = self.call("lock/lock", name=encode(f"{prefix}/lock/{lock}".encode()), lease=lease)["key"]
        key, count = encode(f"{prefix}/record/{lock}".encode()), 0
        for pair in self.call("kv/range", key=key).get("kvs", []):
            count = count_in(pair)
            assert pair["value"] == encode(record_of(lock, count)), f"record {lock} is torn"
        write = {"request_put": {"key": key, "value": encode(record_of(lock, count + 1))}}
        self.call("kv/txn", success=[write, {"request_delete_range": {"key": held}}])


def work(port, prefix, popularity, start, end):
    """Gives the sections that ended in time, and all of them."""
    member = Member(port)
    lease = member.call("lease/grant", TTL=3600)["ID"]
    time.sleep(max(0, start - time.monotonic()))
    timely = every = 0
    while time.monotonic() < end:
        member.run_section(prefix, random.choices(range(len(popularity)), cum_weights=popularity)[0], lease)
        every += 1
        timely += time.monotonic() < end
    return timely, every


def main():
    if len(sys.argv) != 7:
        sys.exit(__doc__)
    first_port, members, workers, locks = map(int, sys.argv[1:5])
    skew, seconds = map(float, sys.argv[5:])
    prefix = f"run{os.getpid()}"
    popularity = list(itertools.accumulate((lock + 1) ** -skew for lock in range(locks)))
    with multiprocessing.Pool(workers) as pool:
        start = time.monotonic() + SECONDS_TO_CONNECT
        jobs = [
            (first_port + i % members, prefix, popularity, start, start + seconds) for i in range(workers)
        ]
        timely, every = map(sum, zip(*pool.starmap(work, jobs, chunksize=1)))
    span = {"key": encode(f"{prefix}/record/".encode()), "range_end": encode(f"{prefix}/record0".encode())}
    counted = sum(map(count_in, Member(first_port).call("kv/range", **span).get("kvs", [])))
    print(json.dumps({"ok": counted == every, "sections_per_s": round(timely / seconds)}))
    sys.exit(counted != every)


if __name__ == "__main__":
    main()
