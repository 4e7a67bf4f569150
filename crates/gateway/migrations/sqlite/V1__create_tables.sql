-- SQLite has no decimal type, so each number is stored as exact text, and computed as a REAL.

-- One row. The other tables hold exactly the blocks up to `height`.
CREATE TABLE mirror (
    id INTEGER PRIMARY KEY CHECK (id = 1),
    chain_id TEXT NOT NULL,
    member TEXT NOT NULL,
    height INTEGER NOT NULL,
    feed_cursor TEXT NOT NULL
);

-- The blocks that have a row in another table.
CREATE TABLE blocks (
    height INTEGER PRIMARY KEY,
    block_time TEXT NOT NULL,
    feed_cursor TEXT NOT NULL
);

CREATE TABLE results (
    height INTEGER NOT NULL,
    leaf_index INTEGER NOT NULL,
    block_time TEXT NOT NULL,
    result TEXT NOT NULL,
    submitter TEXT NOT NULL,
    trade_id TEXT NOT NULL,
    buyer TEXT NOT NULL,
    seller TEXT NOT NULL,
    zone TEXT NOT NULL,
    delivery_start TEXT NOT NULL,
    duration_min INTEGER NOT NULL,
    quantity_mwh_text TEXT NOT NULL,
    quantity_mwh REAL AS (CAST(quantity_mwh_text AS REAL)),
    price_per_mwh_text TEXT NOT NULL,
    price_per_mwh REAL AS (CAST(price_per_mwh_text AS REAL)),
    PRIMARY KEY (height, leaf_index)
) WITHOUT ROWID;

CREATE INDEX results_by_trade_id ON results (trade_id);

-- The block at `height` has reversed the result at `result_height` and `leaf_index`.
CREATE TABLE cancellations (
    result_height INTEGER NOT NULL,
    leaf_index INTEGER NOT NULL,
    height INTEGER NOT NULL,
    PRIMARY KEY (result_height, leaf_index)
);

CREATE VIEW trades AS
SELECT height, leaf_index, block_time, trade_id, buyer, seller, zone, delivery_start, duration_min,
    quantity_mwh, price_per_mwh, quantity_mwh_text, price_per_mwh_text
FROM results WHERE result = 'settled' AND NOT EXISTS (
    SELECT * FROM cancellations
    WHERE result_height = results.height AND cancellations.leaf_index = results.leaf_index
);

CREATE TABLE cash_entries (
    height INTEGER NOT NULL,
    entry_index INTEGER NOT NULL,
    block_time TEXT NOT NULL,
    participant TEXT NOT NULL,
    kind TEXT NOT NULL,
    amount_text TEXT NOT NULL,
    amount REAL AS (CAST(amount_text AS REAL)),
    reference TEXT,
    cycle TEXT,
    counterparty TEXT,
    zone TEXT,
    delivery_start TEXT,
    duration_min INTEGER,
    quantity_mwh_text TEXT,
    quantity_mwh REAL AS (CAST(quantity_mwh_text AS REAL)),
    PRIMARY KEY (height, entry_index)
) WITHOUT ROWID;

CREATE TABLE balances (
    participant TEXT PRIMARY KEY,
    cash_balance_text TEXT NOT NULL,
    cash_balance REAL AS (CAST(cash_balance_text AS REAL))
);

CREATE TABLE positions (
    participant TEXT NOT NULL,
    zone TEXT NOT NULL,
    delivery_start TEXT NOT NULL,
    net_quantity_mwh_text TEXT NOT NULL,
    net_quantity_mwh REAL AS (CAST(net_quantity_mwh_text AS REAL)),
    PRIMARY KEY (participant, zone, delivery_start)
) WITHOUT ROWID;
