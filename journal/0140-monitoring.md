# Metrics, events and the console

All figures come from a 32-core machine that was shared, with a load average of 20 to 150.

**Counters.** prometheus-cpp only formats the text. Each event loop keeps plain counters, and a scrape
posts one request for a copy of them, which is also the health check. A request's arrival time is the
loop's wake time, so only its reply reads the clock. `LoadMeter::record_reply` took 43 to 51 ns of CPU
time in three runs of 10 million calls.

**Events are log records.** Polling the status for changes would miss short states and their reasons,
and separate event calls would repeat each log line. A logger is instead tagged with an event type, and
its records also go to a bounded list in the controller. The cost is that a restart loses the list.

The first version passed a temporary tagged logger to `DiskLogWriter`, which kept a reference. A fenced
former owner then crashed when it logged a refused disk log write. The test of a resumed owner failed
in 12 of 24 runs, and in 0 of 8 once the writer owned its logger.

**The console keeps no state in the manager.** The browser computes rates from cumulative counters.
With 40 pairs, one `GET /v1/status` returned 109 KB in 71 ms; the median seen by the browser under
load was 345 ms, with compression.

**Responses are not compressed.** With 9,000 volumes the volume page took over 5 s to load, although a
script fetched the same 1.8 MB in 0.1 s: cpp-httplib answers a browser with Brotli. Without compression
the page loads in 0.18 s on 8 pairs, and a search keystroke takes 10 to 19 ms.

One uncompressed `GET /v1/volumes` on the 40 pairs did not finish within 10 s. The cause was not
determined. That cluster ran the version with the dangling logger, and a listing waits 15 s for an
offline pool unless the client asks for less, as the console does.
