"""Prints the token of the lock that the argument names."""

import sys
from importlib import resources

import meridian

for name in ("py.typed", "_sql/schema.sql", "_lua/fence.lua"):
    assert resources.files(meridian).joinpath(name).is_file(), name
with meridian.Client.connect() as client, client.create_session().acquire(sys.argv[1]) as grant:
    print(grant.token)
