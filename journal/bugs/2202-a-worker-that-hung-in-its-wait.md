# A store worker that hung in its wait counted as idle

**Found by** a model that had not written the code. The store worker was stopped during a checkpoint. The journal filled, and no takeover followed.

**Cause.** Hang detection took a worker that was blocked without callbacks for idle, although its timers and sockets were ready.

**Fix.** A worker or reader that has made no progress for 1 s gets an empty callback, which it must run within the usual hang timeout. A wait for a slow disk does not block that callback.

**Tests.** `WorkerMonitorTest`, `tests/reproducers/takeover/hung_store_worker_is_not_detected.py`.

**Cost.** An idle worker thread wakes once per second.
