# Any peer could make a node hold and decode 96 MiB

**Found** by reading, by a model. The only limit on the bulk lane was that of the largest block, so 33 faulty validators could each keep such a frame, and its decoded form, in a leader's memory.

**Fix.** The transport discards a frame above 1 MiB as it arrives, unless the node has asked that peer for final blocks, a part of a snapshot or a payload index in the last 60 s. A request admits one such frame,
and at most two count per peer. No other honest message is that long: evidence of an invalid block is never sent. Ending the session would punish an honest late answer.

**Cost.** A large answer that starts over 60 s late has to be requested again.

**Requested frames.** Each faulty peer that was asked could still send 96 MiB, or stall just before the end and leave that in memory. No lower limit is possible, because an honest block with its results can be as large.
All peers now share two permits for frames above 8 MiB, which are held until the message is processed. A peer that sends one at under 250 KB/s loses its session.
A faulty peer can so delay the fetching of blocks above 4 MiB by up to 400 s for each request, and no slower link can fetch them.

**Tests.** `reads_one_large_frame_for_each_request_and_discards_the_others` and `peers_that_stall_in_large_frames_hold_two_of_them…`.
