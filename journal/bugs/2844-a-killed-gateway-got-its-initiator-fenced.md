# A killed gateway got its machine's initiator fenced

A model that had not written the code found it. A host with two networks had been through a takeover and a giveback, and a gateway of the same machine was killed. The next takeover fenced the initiator.

**Cause.** A [former path](2000-a-former-path-took-its-claim-back.md) was fenced whichever holder excluded it. Here that was the dead gateway, with the other network's address.

**Fix.** It is fenced only if an initiator excludes it.

**Test.** `clients/killed_gateway_fences_initiator_at_takeover.py` and `InitiatorClaimRulesTest`.

**Cost.** The initiator waits for 10 s and fences the gateway, as in b565d36.
