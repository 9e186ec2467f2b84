# The CPU cost of CI

## Problem

CI must fit 90 minutes on 2 cores. It compiled up to 390 files in each of four build trees, and ran
clang-tidy on each file. Three sample files took these CPU seconds:

| Step | `ha/takeover.cc` | `manager/volume_routes.cc` | `stripes/scrubber.cc` |
|---|---|---|---|
| g++ | 9.7 | 10.4 | 4.6 |
| The same, only parsing | 5.9 | 6.1 | 3.7 |
| The same with a precompiled header | 7.5 | 11.0 | 2.5 |
| clang with ASan | 10.8 | 16.4 | 4.7 |
| The same with a precompiled header | 6.2 | 13.6 | 3.6 |
| The same, also at -O1 | 8.5 | 12.0 | 3.5 |
| clang-tidy 19 | 26.6 | 20.4 | 8.0 |
| clang-tidy 22, same checks | 10.2 | 9.0 | 5.9 |

## Choice

Precompiled headers and -O1 gain too little. A unity build parses the headers and instantiates their
templates once per directory, so the tests, the three test trees and clang-tidy use one. That needed
ten renamed constants and aliases. The release build still compiles each source file alone, which finds
missing includes. The sanitizer stage builds only what it runs, which saves 17% of its build.

## Result

Each step was timed once, on a busy machine, in CPU minutes. The figures before are the sample means
times the file count.

| Step | Before | After |
|---|---|---|
| Release build with tests (from 28 of its 335 files) | 50 | 24 |
| Simulator build and 2,000 seeds | not measured | 13 |
| ASan build, before the 17% | 70 | 27 |
| ASan unit tests | not measured | 15 |
| TSan build and tests | not measured | 10 |
| Model | unchanged | 4.5 |
| Lint | 120 | 10.5 |

The samples are heavier than the average file, so the first column is too high: lint was earlier
estimated at 60.

The system tests mostly wait. Their durations add up to 24 minutes. With two workers on 2 cores that
other jobs also used, all passed in 18 minutes. A whole run on 2 cores should therefore take 75 to 80
minutes, but none has been timed.
