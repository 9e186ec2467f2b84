import time
from typing import Callable, Optional, TypeVar

T = TypeVar("T")

# Generous, because tests share the machine. Speed targets belong to the benchmarks.
DEFAULT_TIMEOUT_SECONDS = 60.0


def poll_until(predicate: Callable[[], Optional[T]], timeout: float,
               interval: float = 0.05) -> Optional[T]:
    """Return the first truthy result of predicate, or None after timeout seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() >= deadline:
            return None
        time.sleep(interval)
    return result


def wait_until(
    predicate: Callable[[], Optional[T]],
    description: str = "the condition holds",
    timeout: float = DEFAULT_TIMEOUT_SECONDS,
    interval: float = 0.05,
) -> T:
    """Return the first truthy result of predicate. Raise TimeoutError after timeout seconds."""
    if (result := poll_until(predicate, timeout, interval)) is None:
        raise TimeoutError(f"timeout after {timeout} s while waiting until {description}")
    return result
