"""An asyncio leader whose forked child exits through the blocks of the client. Arguments: endpoint, path."""

import asyncio
import os
import sys

from meridian import Config, ElectorConfig, aio


async def fork_and_exit():
    if (pid := os.fork()) == 0:
        sys.exit(0)
    assert os.waitpid(pid, 0)[1] == 0  # noqa: ASYNC222


async def run_leader(endpoint, path):
    terms: asyncio.Queue[aio.Leadership] = asyncio.Queue()

    async def lead(leadership, _):
        terms.put_nowait(leadership)
        await leadership.wait_for_stop()

    async with await aio.Client.connect(Config([endpoint])) as client:
        grant = await client.create_session().acquire(path)
        await client.start_elector(ElectorConfig(path, ["a"], label="worker"), lead=lead)
        leadership = await terms.get()
        await asyncio.create_task(fork_and_exit())
        assert (await client.get(path)).token == grant.token
        assert (await client.get(leadership.path)).token == leadership.token


if __name__ == "__main__":
    asyncio.run(run_leader(*sys.argv[1:]))
