import zlib

pytest_plugins = ["harness.fixtures"]


def pytest_collection_modifyitems(config, items):
    """Mix the tests in a fixed order, because xdist gives a worker dozens of consecutive ones.

    Those with a guest or a database take minutes, so none of them starts near the end.
    """
    def get_position(item):
        is_slow = "test_linux_" in item.nodeid or "/databases/" in item.nodeid
        return zlib.crc32(item.nodeid.encode()) * (0.6 if is_slow else 1)

    if hasattr(config, "workerinput"):
        items.sort(key=get_position)
