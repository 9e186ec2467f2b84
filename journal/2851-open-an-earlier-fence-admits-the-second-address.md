# Open: a fence from b565d36 admits the second address

A model that had not written the code found it. b565d36 fenced a replaced host with two networks. After the upgrade and a takeover, that host overwrote its replacement's write from its second address.

**Cause.** That release never recorded the address, so it looks like a new boot. A fence of every address [refused the holder](2842-an-earlier-fence-refused-the-holder.md).

**Not fixed, and not tried.** Such a fence could refuse every address on the other controller except the holder's recorded one.

**Test.** `clients/earlier_boot_fence_admits_second_address.py`, which is expected to fail.
