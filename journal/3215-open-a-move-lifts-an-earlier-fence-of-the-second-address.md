# Open: a move lifts the earlier fence of a second address

A model that had not written the code found it. b565d36 had fenced a replaced host with two networks, and the upgraded pool had recorded both addresses of the
replacement. After a move to another pair, the fenced machine overwrote the replacement's write from its second address.

**Cause.** The fence [covers that address](2851-an-earlier-fence-admitted-the-second-address.md) only while the holder has a partner path, which `import_volume()` clears.

**Not fixed, and not tried.** The fence could store the holder's address once it is known. The holder may reach another pair from other addresses, however, which the fence would then refuse.

**Test.** `tests/reproducers/clients/move_lifts_earlier_fence_of_second_address.py`, which is expected to fail.
