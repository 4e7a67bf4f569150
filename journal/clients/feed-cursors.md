# Feed cursors that identify their block

After a restore of the whole network, new blocks take the heights after the backup, and a cursor that was a height skipped their events.
A cursor now has its block's id. A node's refusal would have no proof, so the clients compare the id with the `parent_id` of the next
verified header, on every page and on the submitting Rust client's stream. A cursor without an id is still accepted, and is refused
only if the chain is not that high.
