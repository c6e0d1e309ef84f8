"""Executes the commands of test/conformance/command, one JSON object per line of standard input."""

import asyncio
import dataclasses
import json
import math
import os
import sys
import threading
from collections.abc import Callable
from typing import Any

from meridian import Config, ElectorConfig, LockState, MeridianError, PrefixUpdate, aio

Message = dict[str, Any]


class Term:
    """A campaign that leads. It ends only on the command finishTerm."""

    def __init__(self, leadership: aio.Leadership) -> None:
        self.leadership, self.token, self.get_remaining = leadership, leadership.token, leadership.get_remaining
        self.stop_requested, self.finished = asyncio.Event(), asyncio.Event()

    async def wait_until_ended(self) -> MeridianError | None:
        await self.stop_requested.wait()
        return self.leadership.stop_cause

    async def report_stop(self) -> None:
        await self.leadership.wait_for_stop()
        self.stop_requested.set()


class ElectorHandle:
    elector: aio.Elector

    def __init__(self) -> None:
        self.terms: asyncio.Queue[Term] = asyncio.Queue()
        self._running_terms: dict[str, Term] = {}

    async def start(self, client: aio.Client, config: ElectorConfig) -> "ElectorHandle":
        self.elector = await client.start_elector(config, lead=self.lead, clean_up=self.clean_up)
        return self

    async def lead(self, leadership: aio.Leadership, election: str) -> None:
        term = self._running_terms[election] = Term(leadership)
        self.terms.put_nowait(term)
        leadership.create_task(term.report_stop())
        await term.finished.wait()

    async def clean_up(self, election: str) -> None:
        if term := self._running_terms.pop(election, None):
            term.stop_requested.set()
            await term.finished.wait()


def describe_output(output: object) -> Message:
    match output:
        case MeridianError():
            return {"error": output.code}
        case aio.Grant():
            return {"token": str(output.token), "slot": output.slot}
        case Term():
            return {"token": str(output.token), "text": output.leadership.election}
        case LockState(token=token, value=value, label=label, stale=stale):
            return {
                "token": str(token),
                "text": value.decode(),
                "label": label,
                "stale": stale,
                "holderCount": output.holder_count,
            }
        case PrefixUpdate():
            states = [f"{state.name}={state.token}" for state in output.locks]
            parts = ["restart"] * output.restart + states + ["complete"] * output.complete
            return {"text": ",".join(parts), "stale": output.stale}
        case float():
            return {"durationMs": math.ceil(output * 1000)}
    return {}


async def read_watch(watch: aio.Watch[Any]) -> object:
    if item := await watch.read_next():
        return item
    raise asyncio.CancelledError


class Driver:
    def __init__(self, client: aio.Client) -> None:
        self.client = client
        # Both are keyed by command ID.
        self.outputs: dict[int, Any] = {}
        self.tasks: dict[int, asyncio.Task[object]] = {}

    def start_command(self, command: Message) -> None:
        def print_result(task: asyncio.Task[object]) -> None:
            del self.tasks[command["id"]]
            result = {"error": "CANCELED"} if task.cancelled() else describe_output(task.result())
            print(json.dumps({"id": command["id"], **result}), flush=True)

        self.tasks[command["id"]] = task = asyncio.create_task(self.execute_command(command))
        task.add_done_callback(print_result)

    def cancel_command(self, command_id: int) -> None:
        if task := self.tasks.get(command_id):
            task.cancel()
        elif isinstance(watch := self.outputs.get(command_id), aio.Watch):
            watch.close()

    async def execute_command(self, command: Message) -> object:
        client, text, seconds = self.client, command["text"], command["durationMs"] / 1000
        paths: list[str] = command["paths"] or []
        target: Any = self.outputs.get(command["target"])
        options: dict[str, Any] = {"release_on_exit": True} if command["releaseOnExit"] else {}
        mode: dict[str, Any] = {"shared": command["shared"], "permits": command["permits"] or None}
        operations: dict[str, Callable[[], object]] = {
            "createSession": lambda: client.create_session(ttl=seconds, label=text, **options),
            "closeSession": lambda: target.close(),
            "acquire": lambda: target.acquire(paths, min_hold=seconds, **mode),
            "tryAcquire": lambda: target.try_acquire(paths, min_hold=seconds, **mode),
            "campaign": lambda: target.campaign(paths[0], text),
            "cancel": lambda: self.cancel_command(command["target"]),
            "release": lambda: target.release(successor=text),
            "proclaim": lambda: target.proclaim(text),
            "getRemaining": lambda: target.get_remaining(),
            "waitForEnd": lambda: target.wait_until_ended(),
            "get": lambda: client.get(paths[0]),
            "validateToken": lambda: client.validate_token(paths[0], int(command["token"]), **mode),
            "watch": lambda: client.watch(paths[0]),
            "readWatch": lambda: read_watch(target),
            "watchPrefix": lambda: client.watch_prefix(paths[0]),
            "readPrefix": lambda: read_watch(target),
            "startElector": lambda: ElectorHandle().start(
                client, ElectorConfig(paths[0], paths[1:], label=text, ttl=seconds, shutdown_timeout=seconds, **options)
            ),
            "setElections": lambda: target.elector.set_elections(paths),
            "closeElector": lambda: target.elector.close(),
            "readTerm": lambda: target.terms.get(),
            "finishTerm": lambda: target.finished.set(),
        }
        try:
            output = operations[command["operation"]]()
            self.outputs[command["id"]] = await output if asyncio.iscoroutine(output) else output
        except MeridianError as error:
            return error
        return self.outputs[command["id"]]


def look_up_host(host: str) -> list[str]:
    if host == "hanging.test":
        threading.Event().wait()
    return os.environ.get("CONFORMANCE_HOST_ADDRESSES", "").split(",")


async def serve_commands() -> None:
    config = dataclasses.replace(Config.from_environment(), lookup_host=look_up_host)
    async with await aio.Client.connect(config, wait_for_availability=True) as client:
        driver = Driver(client)
        while line := await asyncio.to_thread(sys.stdin.buffer.readline):
            driver.start_command(json.loads(line))


if __name__ == "__main__":
    print("{}", flush=True)
    asyncio.run(serve_commands())
