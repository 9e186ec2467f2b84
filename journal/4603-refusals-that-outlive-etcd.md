# Refusals that outlive etcd and frozen managers

## A refusal that no pool stored

A deletion of an absent host was refused while no pool answered. The host was created, etcd was lost, and the repeated request deleted the host.

| Option | Result |
|---|---|
| Answer 503 until a pool has the refusal | Correct by the contract, but it tells the client to repeat the request, which then deletes the new host all the same. |
| Keep the refusal in the manager's directory until a pool has it | Chosen. It goes to the pools before that manager confirms any change, and otherwise within 2 s. |
| The request names its target | Also built: `uuid` for a volume, `credential_id` for a host. The command line does not look it up itself, because it repeats a request only within one run. |

If etcd and that manager are both lost before a pool returns, no node has a trace. The request is then identical to a new one that arrives after
the host's creation, which must succeed. Only the client can tell them apart, by naming its target.

## A frozen manager after a refusal

The epoch and the incarnation fence a late takeover, giveback or pool creation only if another attempt has succeeded. A refusal changes neither.
Each controller now has a request fence, which a manager advances after it has stored a refusal and before it responds. An attempt reads the fence before its last
look for a response, so it either sees the response or carries an old fence.

A controller that does not answer cannot be fenced. Answering 503 then would turn every refused takeover of a dead controller into an unknown outcome.
What remains needs a frozen manager, and a running controller that the other manager cannot reach.
