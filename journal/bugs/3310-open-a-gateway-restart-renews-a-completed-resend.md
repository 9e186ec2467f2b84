# Open: a gateway restart renews a completed resend

A model that had not written the code found it. A client closed its connection with an unread write reply, and resent the write under the volume's other
export name. Another process wrote another block, and the gateway restarted. The client's new write of the same range and data got `EPERM`. b565d36 accepts it.

**Cause.** A handshake [takes expected resends from the record with the other export name](3211-open-a-resend-on-an-open-connection-is-admitted.md), but does not
replace it. `has_other_export_resends` is not stored in the file, so each new gateway process expects the resend again.

**Not fixed, and not tried.** An admitted or expired resend could be removed from that record too.

**Test.** `tests/reproducers/clients/gateway_restart_renews_completed_resend.py`, which is expected to fail.
