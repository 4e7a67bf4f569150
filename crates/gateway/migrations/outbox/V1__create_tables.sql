-- One row.
CREATE TABLE owner (
    chain_id TEXT NOT NULL,
    member TEXT NOT NULL
) STRICT;

CREATE TABLE submissions (
    id INTEGER PRIMARY KEY,
    -- 64 bits of the digest of (buyer, seller, trade_id).
    identity_hash INTEGER NOT NULL,
    -- In Borsh.
    trade BLOB NOT NULL,
    intent TEXT NOT NULL,
    allow_id_reuse INTEGER NOT NULL,
    idempotency_key TEXT,
    accepted_at_ms INTEGER NOT NULL,
    -- The slot by which the ledger orders it.
    first_expiry INTEGER NOT NULL,
    status TEXT NOT NULL,
    -- Whether it has ever been pending or had a final result, even on an abandoned branch.
    was_executed INTEGER NOT NULL DEFAULT 0,
    -- The highest verified height when the status was set.
    recorded_height INTEGER,
    -- The location of a final result.
    height INTEGER,
    leaf_index INTEGER,
    proof_id INTEGER
) STRICT;

CREATE INDEX submissions_by_identity ON submissions (identity_hash);
CREATE INDEX unsettled_submissions ON submissions (status) WHERE status <> 'settled';

-- Results of one block with their shared proof, in Borsh. Receipts are cut from them.
CREATE TABLE proofs (
    id INTEGER PRIMARY KEY,
    content BLOB NOT NULL
) STRICT;

-- The blocks on which a status depends.
CREATE TABLE blocks (
    height INTEGER PRIMARY KEY,
    cursor TEXT NOT NULL
) STRICT;
