import pytest

from end_to_end.workload import Workload


@pytest.fixture
def start_workload(unstarted_cluster, start_gateway):
    def start():
        workload = Workload(unstarted_cluster, start_gateway)
        workload.start_load()
        return workload

    return start


@pytest.fixture
def workload(cluster, start_workload):
    """Running load on both controllers of the cluster fixture."""
    return start_workload()
