"""The programs of the last two releases, and the stored data of each earlier one."""

import contextlib

import pytest

from harness.gateway import Gateway
from harness.releases import PREVIOUS_RELEASE, RELEASES, build_release, make_release_view
from harness.writer import VerifyingWriter


@pytest.fixture(params=RELEASES)
def release(request):
    """For load_cluster(). A test that parametrizes `release` itself selects some."""
    return request.param


@pytest.fixture
def built_release():
    """The release whose programs the following fixtures run. A test can parametrize it."""
    return PREVIOUS_RELEASE


@pytest.fixture
def release_directory(built_release):
    return build_release(built_release)


@pytest.fixture
def unstarted_released(unstarted_cluster, built_release):
    """The test's cluster, as the commands of built_release see it."""
    return make_release_view(unstarted_cluster, built_release)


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
