"""The names of this machine and this process."""

import os
import socket
from pathlib import Path

from meridian._generated import wire_pb2 as wire
from meridian._wire import check_text

MAX_HOST_ID_SIZE = 128
_BOOT_ID_FILE = Path("/proc/sys/kernel/random/boot_id")


def read_host_id(configured_id: str) -> str:
    host_id = configured_id or os.environ.get("MERIDIAN_HOST_ID", "")
    try:
        host_id = host_id or _BOOT_ID_FILE.read_text().strip()
    except OSError:
        host_id = socket.gethostname()[:MAX_HOST_ID_SIZE]
    return check_text("host_id", host_id, MAX_HOST_ID_SIZE)


def read_process_name() -> wire.ProcessName | None:
    """Returns the name by which a host agent identifies this process, or None without Linux's /proc."""
    try:
        boot_id, pid_namespace = _BOOT_ID_FILE.read_text().strip(), Path("/proc/self/ns/pid").stat().st_ino
    except OSError:
        return None
    return wire.ProcessName(boot_id=boot_id, pid_namespace=pid_namespace, pid=os.getpid())
