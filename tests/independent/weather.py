"""Bad weather on single links. The sender's frames go to an address that nobody has, and are passed on from here."""

import contextlib
import heapq
import math
import os
import random
import select
import socket
import time

from machines import NOWHERE

# For each frame: after how many seconds its copies arrive, given chance and the time that the weather has left.
FATES = {
    "stall": lambda chance, left: [left],
    "loss": lambda chance, left: [0] * (chance.random() > 0.3),
    "jumble": lambda chance, left: [chance.uniform(0, 0.02) for _ in range(chance.choice((1, 1, 2)))],
    "echo": lambda chance, left: [0, left],
    "forgery": lambda chance, left: [0],
}
*WEATHERS, FORGERY = FATES
FORGED, HEADER_BYTES = 0.1, 80  # the share of frames in which a bit is flipped, beyond the network's own headers
SOL_PACKET, PACKET_VNET_HDR, OFFLOAD_BYTES, ETH_P_ALL = 263, 15, 10, 3
LARGEST_FRAME, POLL_S = 1 << 17, 0.002
DESTINATION = slice(OFFLOAD_BYTES, OFFLOAD_BYTES + 6)


def octets(hardware):
    return bytes.fromhex(hardware.replace(":", ""))


def tap(machine):
    """Its port on the bridge. Each frame starts with a note of the checksums and splitting that are still to do."""
    port = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    port.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
    port.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
    port.bind((machine.port, ETH_P_ALL))
    return port


def spoil(links, weather, lasts, seed):
    """Each link is a sender and a receiver. Returns how many frames were caught."""
    chance, held, caught = random.Random(seed), [], 0
    with contextlib.ExitStack() as stack:
        ports = {machine: stack.enter_context(tap(machine)) for machine in links[0]}
        receivers = {ports[sender]: receiver for sender, receiver in links}
        for sender, receiver in links:
            sender.silence_towards([receiver])
        end = time.monotonic() + lasts
        while (now := time.monotonic()) < end:
            for port in select.select(receivers, [], [], POLL_S)[0]:
                frame, (_, _, kind, *_) = port.recvfrom(LARGEST_FRAME)
                frame, receiver = bytearray(frame), receivers[port]
                if kind != socket.PACKET_OUTGOING and frame[DESTINATION] == octets(NOWHERE):
                    frame[DESTINATION], caught = octets(receiver.hardware), caught + 1
                    if weather == FORGERY and len(frame) > HEADER_BYTES and chance.random() < FORGED:
                        frame[chance.randrange(HEADER_BYTES, len(frame))] ^= 1
                    for delay in FATES[weather](chance, end - now):
                        heapq.heappush(held, (now + delay, caught, frame, ports[receiver].fileno()))
            deliver(held, now)
        for sender, _ in links:
            sender.reconnect()
        deliver(held, math.inf)
    return caught


def deliver(held, now):
    while held and held[0][0] <= now:
        *_, frame, port = heapq.heappop(held)
        with contextlib.suppress(OSError):  # a full queue loses it, as any link may
            os.write(port, frame)
