# Pending confirmations exceeded their bound after admissions

Found by a tester (a model). Three participants filled their shares and the pool, and six new ones each filled its share: 1,248,930 units,
against a bound of 1,000,000.

**Cause.** An admission lowers the shares and frees nothing, and no units were left for new members.

**Fix.** From rules version 3 the pool has 500,000 units instead of 750,000. Without admissions the sum is then at most 750,000, and the
bound holds while the participants grow up to 2.7-fold within the life of a confirmation.

**Cost.** Large members together reach `quota_exceeded` 250,000 units earlier. A `pending_quota` of 750,000 restores the old pool.

**What stays open.** The k-th participant is promised 250,000 / k units whatever the others hold. From 3 to 10,000 participants these shares
sum to 2.2 million, so no pool keeps both promises without cancelling confirmations. A limit on the sum would refuse members within their
shares. Refusing the admission would let two members block it for as long as they keep confirmations pending. We kept the shares, because only the operators admit members.

**Tests.** `admitted_participants_get_their_fair_shares_within_the_bound_on_the_sum` failed before the fix.
`the_bound_on_the_sum_holds_while_the_participants_quadruple` is an expected failure.
