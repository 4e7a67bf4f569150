# Changing operators, auditors and the threshold

The change had to leave the outcomes and roots of stored blocks as they were. The options were reasoned about, not measured.

Operators, auditors and the threshold were part of the chain id, so a departed operator kept its authority and its tokens.

| Option | Verdict |
|---|---|
| New fields in the directory | Changes every stored `state_root` |
| A trailing optional field | A snapshot manifest embeds the directory, so its encoding must be self-delimiting |
| A tagged list of the values that differ from genesis, behind an empty participant list as marker | Chosen at first. The list then [moved out of the directory](changeable-settings.md), because released clients refused it |
| One action that replaces a whole list | Of two concurrent proposals, the later would restore an operator that the earlier removed |

The cached verdict of a batch assumed that operators' keys never change, and compared only the first signer's key.

Requiring a token for the directory broke three things that had relied on it being public: an anonymous submitter's check of a
transaction, the proof that a client's own key was rotated, and a client with a slow clock, which learned the chain's time from it.
We had foreseen the first two, and a fault test found the third. The first two now rest on f + 1 validators, and the third on headers.
