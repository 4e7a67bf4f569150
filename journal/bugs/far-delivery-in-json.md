# A delivery on 9999-12-31 had no readable JSON form

Found by a tester (a model). One such trade, refused as `outside_window`, made its signer's JSON feed unreadable past that block.

**Cause.** The timestamp type ends on 9999-12-30, and the fallback text `quarter-hour N` had no parser.

**Fix.** Times are RFC 3339 to the end of 9999. Beyond it the fallback forms stay, and are documented and parsed. The API refuses no such
trade, because that would void the other trades of its batch.

**Cost.** None in speed or stored format. A JSON reader must accept the fallback forms beyond the year 9999.

**Test.** `every_time_that_a_block_can_hold_survives_json` failed before the fix.
