# How long faulty leaders can omit trades

A producer whose batches wait for 7 s makes the validators move to the next standby. The 7 s restarted with every leader. Three faulty dedicated leaders could each stop
just short of it between any two standbys, so the honest one led only after about 200 s in the model. A random schedule with six faulty producers left 1,123 trades unsettled after 30 s.

| Option | Outcome |
|---|---|
| Move to the standby of the producer that complains | Rejected: faulty producers complain too, and validators could split between targets |
| A shorter timeout | Rejected: an honest leader needs 3.5 s to give seven producers a slot each |
| Restart the 7 s only when a standby begins to lead | Chosen |

Each rotation then takes 7 s, however many leaders share it. Nine attacking leaders delay the first trade by 30, 48 and 53 s when they give up after 3.5 s, after 6.5 s and never.
An honest dedicated leader that takes over late in the 7 s can lose its term, and gets it back 3 s later.

## Asking every producer after a fallback block

The model asks every producer after a fallback block, and the code did after two. Removing that rule failed no test: a producer that was late once already gets a backup
100 ms into its slot. The rule is gone, and a test covers the early backup instead.

The search for such a test found another weakness, which was [removed later](late-blocks.md#the-loops). A chain that is two slots behind asks for a slot that is up to 1.5 s old, and gives it up at 1.7 s.
A slow producer's block then arrives just too late, and the leader asks again for the current slot.
