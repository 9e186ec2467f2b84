# Heavy packet loss delayed the takeover

**Found by** a model that had not written the code. An owner lost 65% of its packets on both networks, and hosts paused for up to 17 s.

**Cause.** The loss raised the timeout for a running owner to 11.2 s, which is meant for congestion. Each mailbox heartbeat that still arrived started it again.

**Fix.** The timeout of a single TCP connection, at most 2.8 s, applies if most datagram intervals lack an echo on both networks and the partner's own shelf paths are sound. Delay without loss, loss on one network, and loss that both controllers share keep the long timeout.

**Test.** `tests/reproducers/takeover/heavy_packet_loss_delays_takeover.py`.

**Cost.** Congestion that drops over a third of the owner's datagrams on both networks can now cost it its pools after 2.8 s of mailbox silence.
