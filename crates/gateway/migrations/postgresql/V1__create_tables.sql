-- One row. The other tables hold exactly the blocks up to `height`.
CREATE TABLE mirror (
    id integer PRIMARY KEY CHECK (id = 1),
    chain_id text NOT NULL,
    member text NOT NULL,
    height bigint NOT NULL,
    feed_cursor text NOT NULL
);

-- The blocks that have a row in another table.
CREATE TABLE blocks (
    height bigint PRIMARY KEY,
    block_time timestamptz NOT NULL,
    feed_cursor text NOT NULL
);

CREATE TABLE results (
    height bigint NOT NULL,
    leaf_index bigint NOT NULL,
    block_time timestamptz NOT NULL,
    result text NOT NULL,
    submitter text NOT NULL,
    trade_id text COLLATE "C" NOT NULL,
    buyer text NOT NULL,
    seller text NOT NULL,
    zone text NOT NULL,
    delivery_start timestamptz NOT NULL,
    duration_min integer NOT NULL,
    quantity_mwh numeric NOT NULL,
    price_per_mwh numeric NOT NULL,
    PRIMARY KEY (height, leaf_index)
);

CREATE INDEX results_by_trade_id ON results (trade_id);

-- The block at `height` has reversed the result at `result_height` and `leaf_index`.
CREATE TABLE cancellations (
    result_height bigint NOT NULL,
    leaf_index bigint NOT NULL,
    height bigint NOT NULL,
    PRIMARY KEY (result_height, leaf_index)
);

CREATE VIEW trades AS
SELECT height, leaf_index, block_time, trade_id, buyer, seller, zone, delivery_start, duration_min,
    quantity_mwh, price_per_mwh
FROM results WHERE result = 'settled' AND NOT EXISTS (
    SELECT * FROM cancellations
    WHERE result_height = results.height AND cancellations.leaf_index = results.leaf_index
);

CREATE TABLE cash_entries (
    height bigint NOT NULL,
    entry_index bigint NOT NULL,
    block_time timestamptz NOT NULL,
    participant text NOT NULL,
    kind text NOT NULL,
    amount numeric NOT NULL,
    reference text,
    cycle text,
    counterparty text,
    zone text,
    delivery_start timestamptz,
    duration_min integer,
    quantity_mwh numeric,
    PRIMARY KEY (height, entry_index)
);

CREATE TABLE balances (
    participant text PRIMARY KEY,
    cash_balance numeric NOT NULL
);

CREATE TABLE positions (
    participant text NOT NULL,
    zone text NOT NULL,
    delivery_start timestamptz NOT NULL,
    net_quantity_mwh numeric NOT NULL,
    PRIMARY KEY (participant, zone, delivery_start)
);
