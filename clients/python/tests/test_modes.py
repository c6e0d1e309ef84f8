import pytest

import meridian


def test_readers_are_read_listed_and_validated(client, path):
    name = path.removeprefix("test/")
    session = client.create_session(label="audit")
    grants = [session.acquire(path, shared=True, timeout=0) for _ in range(20)]
    tokens = [grant.token for grant in grants]
    assert {(grant.shared, grant.permits, grant.slot) for grant in grants} == {(True, 0, 0)}

    state = client.get(path)
    assert (state.shared, state.holder_count, state.token, state.newest_token) == (True, 20, tokens[0], tokens[-1])
    holders = sorted(client.list_holders("test", name), key=lambda holder: holder.token)
    assert [(holder.name, holder.token, holder.label, holder.shared) for holder in holders] == [
        (name, token, "audit", True) for token in tokens
    ]
    assert state.holders == tuple(holders[:16])
    assert client.validate_token(path, tokens[1], shared=True) > 0
    with pytest.raises(meridian.NotHeldError):
        client.validate_token(path, tokens[1])
    with pytest.raises(meridian.FailedPreconditionError):
        grants[0].proclaim("value")


def test_permits_have_slots(client, path):
    session = client.create_session()
    permits = [session.acquire(path, permits=2), session.try_acquire(path, permits=2)]
    assert [(permit.shared, permit.permits, permit.slot) for permit in permits] == [(False, 2, 0), (False, 2, 1)]
    assert [(holder.permits, holder.slot) for holder in client.get(path).holders] == [(2, 0), (2, 1)]
    slot, validity = client.validate_permit(path, permits[1].token, 2)
    assert slot == 1
    assert validity > 0
    with pytest.raises(TimeoutError):
        session.acquire(path, permits=2, timeout=0)


@pytest.mark.parametrize("permits", [0, True, 2.5, "2"])
def test_rejects_invalid_permits(client, path, permits):
    with pytest.raises(meridian.InvalidArgumentError, match="permits"):
        client.create_session().acquire(path, permits=permits)
