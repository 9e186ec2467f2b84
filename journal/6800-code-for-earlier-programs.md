# Which code for earlier programs was deleted

[4701](4701-stored-clusters-replace-three-releases.md#code-that-only-talks-to-programs-before-6cec25df) lists the code that seemed to serve only programs before 6cec25df. Each case was compared with what 6cec25df sends and accepts.

| Cases | Decision |
|---|---|
| The second ID of a request, which was the hash of its bytes, and its keys in intents | Deleted. It cost up to two further reads of etcd's intents for each change of a volume whose body had unsorted keys. |
| Members that the command line omitted for old managers, a listing that it filtered again, and messages about release 0.1.0 | Deleted |
| Controllers without a wall clock, and `rolling-restart` of release 0.1.0 | Deleted |
| Refusals: `kMinMirrorFeatureLevel`, a shelf's identity, a nil target UUID | Kept. They stop a forgotten node from damaging a pool. |
| Claims, sessions, pinned hosts, unversioned etcd keys, and fields that a pool below level 3 withholds | Kept. They read stored data, and such a pool's level rises only after its first start. |
| Settings that generated files omit | Kept. The gateways of 6cec25df refuse most of those keys too. |
| Replies without pages | Kept. They are the bound for any query that asks for no page. |
