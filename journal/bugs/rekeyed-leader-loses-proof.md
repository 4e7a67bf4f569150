# A rekeyed leader's peers missed its epoch proof

Found by a model in the logs of `nodes-rekeyed` with 100 validators on 12 cores. The others entered the epoch 0.5 to 1.2 s after the leader, and the chain paused for about 2.3 s.

**Cause.** The leader wrote the proof, loaded its new key and closed its sessions within milliseconds. A busy peer saw the end of a data lane first, and discarded the unread control frames. It then refused the new key until the proof was pushed.

**Fix.** If only the node's own key changes, a session lasts up to 1 s longer. The peer ends it as soon as it has the proof. A session still ends at once if the peer's key or address changes,
because that key may be stolen. So a peer that the same change rekeys or removes can still need a push, which comes every 250 ms.

**Cost.** A peer that does not accept the proof keeps its session for 1 s more. It could not have opened a new one.

**Test.** `busy_peer_receives_the_last_frame_before_a_rekeyed_node_ends_the_session` failed before the fix.
