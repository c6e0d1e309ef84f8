import pytest

import meridian


def test_grant_of_several_locks_has_no_single_path(client, path):
    with client.create_session() as session:
        grant = session.acquire([f"{path}/b", f"{path}/a"])
        with pytest.raises(meridian.FailedPreconditionError):
            _ = grant.path
        assert grant.paths == [f"{path}/a", f"{path}/b"]
