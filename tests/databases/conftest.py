import contextlib
from typing import Iterator

import pytest

from harness.namespace import Namespace


@pytest.fixture
def namespace() -> Iterator[Namespace]:
    with contextlib.closing(Namespace()) as result:
        yield result
