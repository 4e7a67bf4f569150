# A change of the nodes left clients without a producer

A tester (a model) found it. One of two producers was down, and a change replaced the other by a node with a mistyped `api_url`. `transaction submit` sent it, and afterwards neither a trade nor the correction could be submitted.

**Cause.** The command probed only the nodes that the change sets, and assumed that all others answer. It did not check a removal at all.

**Fix.** It probes every node of a role in which the change has a new URL or a removal. It refuses if too few answer and the change costs clients a node. A change that only removes dead nodes still goes, because it may be the remedy.

**Cost.** A node that is silent delays such a change by 2 s.

**Test.** `a_change_is_not_sent_if_the_producers_that_it_keeps_are_down`.
