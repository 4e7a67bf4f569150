# Any peer could make a node hold and decode 96 MiB

**Found** by reading, by a model. The only limit on the bulk lane was that of the largest block, so 33 faulty validators could each keep such a frame, and its decoded form, in a leader's memory.

**Fix.** The transport discards a frame above 1 MiB as it arrives, unless the node has asked that peer for final blocks, a part of a snapshot or a payload index in the last 60 s. A request admits one such frame,
and at most two count per peer. No other honest message is that long: evidence of an invalid block is never sent. Ending the session would punish an honest late answer.

**Cost.** A large answer that starts over 60 s late has to be requested again.

**Not covered.** A faulty peer that is asked can still answer with 96 MiB, and a faulty producer can cause requests for its payload indexes.

**Test.** `reads_one_large_frame_for_each_request_and_discards_the_others`.
