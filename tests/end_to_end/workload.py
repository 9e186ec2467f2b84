from harness.cluster import CONTROLLERS
from harness.writer import VerifyingWriter


class Workload:
    """One volume with a VerifyingWriter on each controller, attached through one gateway."""

    def __init__(self, cluster, start_gateway):
        volumes = {
            name: cluster.create_volume(f"{name}-data", controller=name) for name in CONTROLLERS
        }
        gateway = start_gateway(*volumes.values())
        self.writers = {
            name: VerifyingWriter(gateway.connect(volume), seed=volume)
            for name, volume in volumes.items()
        }

    def start_load(self):
        for writer in self.writers.values():
            writer.start_load()
        self.wait_for_progress()

    def wait_for_progress(self):
        for writer in self.writers.values():
            writer.wait_for_progress()

    def verify_contents(self):
        """Check that the load still proceeds, then stop it and read everything back."""
        self.wait_for_progress()
        for writer in self.writers.values():
            writer.verify_contents()

    def get_longest_pause_seconds(self):
        return max(writer.longest_pause_seconds for writer in self.writers.values())
