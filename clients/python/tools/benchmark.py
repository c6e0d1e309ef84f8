"""Times acquire and release in a closed loop, on the cluster that the MERIDIAN_ variables name.

Each worker has its own lock, or with --one-lock all use one. A wrong answer fails the run.
"""

import argparse
import asyncio
import contextlib
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import meridian
from meridian import aio

WARMUP = 1.0


class Recorder:
    def __init__(self, seconds: float, is_one_lock: bool) -> None:
        self.is_one_lock = is_one_lock
        """A holder then yields, so that a second holder could run."""
        self.cycle_times: list[float] = []
        self._start = time.monotonic() + WARMUP
        self._end = self._start + seconds
        self._last_tokens: dict[tuple[str, int], int] = {}

    def time_cycles(self) -> Iterator[None]:
        while (start := time.monotonic()) < self._end:
            yield
            if start >= self._start:
                self.cycle_times.append(time.monotonic() - start)

    @contextlib.contextmanager
    def check_grant(self, grant: meridian.Grant | aio.Grant) -> Iterator[None]:
        key = grant.path, grant.slot
        assert grant.shared or grant.token > self._last_tokens.get(key, 0), f"the token of {key} has not risen"
        self._last_tokens[key] = grant.token
        yield
        assert grant.shared or self._last_tokens[key] == grant.token, f"{key} had two holders"
        assert grant.is_valid(), f"the grant of {grant.path} ended before its release"


async def run_tasks(paths: list[str], value: bytes, mode: dict[str, Any], recorder: Recorder) -> None:
    async def run_worker(path: str) -> None:
        for _ in recorder.time_cycles():
            async with await (session.acquire(path, **mode) if mode else session.campaign(path, value)) as grant:
                with recorder.check_grant(grant):
                    if recorder.is_one_lock:
                        await asyncio.sleep(0)

    async with await aio.Client.connect() as client:
        session = client.create_session(label="benchmark")
        await asyncio.gather(*map(run_worker, paths))


def run_threads(paths: list[str], value: bytes, mode: dict[str, Any], recorder: Recorder) -> None:
    def run_worker(path: str) -> None:
        for _ in recorder.time_cycles():
            grant = session.acquire(path, **mode) if mode else session.campaign(path, value)
            with grant, recorder.check_grant(grant):
                if recorder.is_one_lock:
                    time.sleep(0)

    with meridian.Client.connect() as client, ThreadPoolExecutor(len(paths)) as pool:
        session = client.create_session(label="benchmark")
        list(pool.map(run_worker, paths))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--namespace", default="us-east")
    parser.add_argument("--concurrency", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=2)
    parser.add_argument("--one-lock", action="store_true")
    parser.add_argument("--mode", choices=("exclusive", "shared", "permit"), default="exclusive")
    parser.add_argument("--large", action="store_true", help="add 400 bytes to each name, and a value of 4 KiB")
    parser.add_argument("--blocking", action="store_true", help="use threads instead of asyncio")
    flags = parser.parse_args()
    prefix = f"{flags.namespace}/benchmark/{os.getpid()}" + "x" * (400 if flags.large else 0)
    value = bytes(4096 if flags.large else 0)
    paths = [prefix if flags.one_lock else f"{prefix}/{index}" for index in range(flags.concurrency)]
    recorder = Recorder(flags.seconds, flags.one_lock)
    modes: dict[str, dict[str, Any]] = {"exclusive": {}, "shared": {"shared": True}, "permit": {"permits": len(paths)}}
    if flags.blocking:
        run_threads(paths, value, modes[flags.mode], recorder)
    else:
        asyncio.run(run_tasks(paths, value, modes[flags.mode], recorder))
    times = sorted(recorder.cycle_times)
    p50, p99 = (1000 * times[int(quantile * len(times))] for quantile in (0.5, 0.99))
    print(f"{2 * len(times) / flags.seconds:.0f} operations/s; acquire + release: p50 {p50:.2f} ms, p99 {p99:.2f} ms")


if __name__ == "__main__":
    main()
