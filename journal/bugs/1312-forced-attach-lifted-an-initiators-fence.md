# A forced attach lifted the fence of the host's initiator

Found by a model that had not written the code. A gateway with a fenced host's file ran `attach --force`. The host's initiator then reconnected and overwrote another host's write.

Cause: one fence covered the whole host, and a forced attach lifts every fence that contains its writer. Fix: from feature level 4, an initiator that loses a claim also gets a fence of its own.

Test: `tests/reproducers/clients/forced_attach_lifts_fence_of_other_writer.py`, also with `--nvme`.

Cost: `volume show` lists both fences. `volume unfence VOLUME HOST` and `volume claim` lift both.
