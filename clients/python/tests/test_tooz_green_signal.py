"""Under gevent, the signal handler of an idle process runs in the hub, which cannot wait."""

import subprocess
import sys
from typing import Any

from tests.polling import TIMEOUT

PROGRAM = """
from gevent import monkey
monkey.patch_all()
import signal, sys, time
from tooz import coordination
namespace, name = sys.argv[2].split("/", 1)
coordinator = coordination.get_coordinator(f"meridian://{sys.argv[1]}/{namespace}?ttl=3", b"holder")
coordinator.start()
lock = coordinator.get_lock(name)
lock.acquire()
signal.signal(signal.SIGALRM, lambda *_: coordinator.stop())
signal.setitimer(signal.ITIMER_REAL, 0.1)
while lock.is_still_owner():
    time.sleep(0.5)
coordinator.start()
assert coordinator.get_lock(name).acquire()
"""


def test_stop_in_a_green_signal_handler_ends_the_renewals(server: Any, path: str) -> None:
    subprocess.run([sys.executable, "-c", PROGRAM, server.config.endpoints[0], path], check=True, timeout=TIMEOUT)
