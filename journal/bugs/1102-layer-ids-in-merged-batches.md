# Trims of many clones exhausted the layer IDs

**Found by** a model that had not written the code. 8,000 clones trimmed 4 MiB each in 16 rounds. Both controllers aborted, again at every start.

**Cause.** Each deferred trim adds a layer. The limit on unswept layers was applied once per checkpoint, which can merge many batches.

**Fix.** The limit is applied before each step that adds layers: a deferred trim or a copy. The records are unchanged, so a pool that
aborted replays its journal and continues.

**Tests.** `LayerLimitTest`, `tests/reproducers/store/trimmed_clones_exhaust_layer_ids.py`.

**Not covered.** A trim of over 1 GiB below a detached ownership page keeps its layer until that page returns. Tens of thousands of them would still exhaust the IDs.
