# The lookup of an old trade gave an earlier result, or none

Testers (models) found both on chains without archives, with no faulty node.

**Two results in one block.** After an outage, one block expired an id's old terms and settled its new ones. The search kept the first match of a block, so `trade` printed `expired`.
Results are now ordered by height and leaf, also between the answers of different nodes.

**The other party's withdrawal.** If the validators' search took over 1 s, the client read its own feed instead, and took that as proof of absence. A feed lacks the other party's `withdrawn`,
so 17 to 21 of 30 lookups printed `unknown`. The feed no longer completes that search. The first fix also took it from `withdraw`, which asks only about the member's own terms, and an existing test showed that it then needed both archives.

**Cost.** If an archive is down and the validators have pruned the blocks, the lookup of an old trade fails, where the feed gave an answer that was usually right.

**Tests.** `latest_result_is_the_last_one_of_its_block` and `feed_confirms_no_absence_of_a_later_result`.
