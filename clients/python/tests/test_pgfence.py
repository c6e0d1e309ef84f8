from unittest import mock

import pytest

from meridian import InvalidArgumentError, pgfence


def test_lock_name_of_type_bytes_is_rejected():
    """PostgreSQL would store it in hexadecimal, as another lock. test/conformance has the tests with a database."""
    with pytest.raises(InvalidArgumentError, match="must be a non-empty str"):
        pgfence._check_arguments(mock.Mock(), b"orders/book")  # type: ignore[arg-type]
