# An HTTP server that slow clients cannot block

## Problem

The API and the metrics ports used the server of cpp-httplib 0.11.4. It gives each connection a thread,
applies its timeout to each read, and stores any number of headers. The metrics port needs no
credential and is part of every controller.

## Options

| Option | Judgement |
|---|---|
| Subclass cpp-httplib's server and wrap its stream | Bounds size and time, but a slow client still holds a thread. Not built. |
| libmicrohttpd | Event-driven and bounded, but brings a second TLS library. Not built. |
| Boost.Beast's parser on the project's event loop | Chosen. It is header-only, and reuses the listeners and TLS of the other protocols. |

Only a complete request reaches a thread. cpp-httplib remained as the client at first. That made two HTTP
libraries, and its errors were one word, such as "Connection", so the client now uses Beast too.

## Result

One run each against a controller's `/health` on loopback. A slow client sends one byte every 0.3 s.

| Input | Before | After |
|---|---|---|
| 1,000,000 headers (6 MB) | All stored, then 200 | 431 after 16 KiB |
| A request beside 4 slow clients | No answer in 10 s | 3 ms |
| The same beside 500, above the limit of 128 connections | No answer in 10 s | 3 ms |

At its connection limit the server closes the oldest connection that is still transferring. Refusing
the newest would let idle connections exclude every client.
