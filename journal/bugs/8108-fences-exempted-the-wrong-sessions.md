# Fences exempted the wrong sessions

A model that had not written the code found the first case, and the second by reading.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| After `volume unshare`, a gateway that had taken the claim got `EPERM` on its second connection. | The fence of the machine's library processes contains its gateways, and exempted only the session that wrote. | It spares all sessions of that gateway. | `UnsharingSparesEverySessionOfTheGatewayThatWritesFirst`, `clients/unshare_fences_holders_other_connections.py` |
| After a move and `volume unfence`, a renewed fence could miss the destination's session that had the exempt session's number. No run showed this. | The import kept `exempt_client_id`, which has no meaning in another pool. | The import clears it. | `MovedFenceExemptsNoSessionOfTheDestination` |

**Cost.** Both change a replay decision, so they apply from feature level 6, with `PoolMetadata.has_strict_catalog`.
