# The audit log records its gaps

## Problem

Found by a model that had not written the code.
On a full file system, 25 of 42 changes had no audit record, nothing said so, and the next record was appended to a partial line.

## Cause

spdlog reported the errors only on standard error.

## Fix

A failed write is truncated and counted, and the count precedes the next record. It survives a restart as the size of a sparse file.

## Test

`tests/reproducers/daemon/full_log_and_audit_file_system.py` and `AuditLogTest`.
