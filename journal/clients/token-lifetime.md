# Bounding the lifetime of a token

The options were reasoned about, not measured.

A token has no time of issue, so its lifetime is bounded by refusing an expiry more than 24 h ahead. Adding that field would have
broken every program that signs tokens. An old long-lived token therefore works again during its last 24 h, unless its key is gone.

No verifier can close that window while it accepts released clients. Ed25519 is deterministic, so a token that was signed a year ago and
expires in five minutes has the same bytes as the one that a released client signs now. `hinterland token` issues no long token any more.

| Option | Why not |
|---|---|
| Nodes remember each token that they refused as too long | Its holder reads the expiry from the token, and does not present it earlier |
| A second format with a time of issue, and 1 h for the old one | The window shrinks to 1 h and stays open, and released programs with daily tokens break |
| Refusing a subject's old format once it has used the new one | It breaks a member that upgrades one of two programs, and needs state on the chain. A rotation has the same effect |

A time of issue would not bind the key's holder either, who could post-date it. The bound is therefore that no token works for more than 24 h
and 5 min in all, and the remedy against a holder is to remove or rotate the key, which ends all its tokens at once.
