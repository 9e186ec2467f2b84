# Open: `--allow-multiple-addresses` refuses a gateway beside the initiator

A model that had not written the code found it. A gateway on the machine of an active NVMe initiator was refused as a second writer.

**Cause.** Only the IP address links an initiator to a gateway, and with that option the initiator's session states none.

**Not fixed, and not tried.** The session would have to state its addresses apart from its identity.

**Test.** `clients/multiple_addresses_option_refuses_gateway.py`, which is expected to fail.
