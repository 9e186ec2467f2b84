"""The programs of the previous release, and the stored data of each earlier one."""

import contextlib

import pytest

from harness.gateway import Gateway
from harness.releases import RELEASES, build_release, make_release_view
from harness.writer import VerifyingWriter


@pytest.fixture(params=RELEASES)
def release(request):
    """For load_cluster(). A test that parametrizes `release` itself selects some."""
    return request.param


@pytest.fixture
def release_directory():
    return build_release()


@pytest.fixture
def unstarted_released(unstarted_cluster):
    """The test's cluster, as the commands of the previous release see it."""
    return make_release_view(unstarted_cluster)


@pytest.fixture
def released(unstarted_released):
    """The same, after the release has started it."""
    return unstarted_released.start(
        settings={"giveback.automatic": False, "checkpoint.interval": "1h"})


@pytest.fixture
def start_writer():
    """A function that starts verified load on a volume, through a gateway of the given view."""
    with contextlib.ExitStack() as stack:

        def start(view, volume):
            gateway = stack.enter_context(Gateway(view, [volume]))
            writer = VerifyingWriter(gateway.connect(volume), seed=volume)
            writer.start_load()
            stack.callback(writer.stop_load)
            writer.wait_for_progress()
            return writer

        yield start
