import assert from "node:assert/strict";
import { test } from "node:test";

import { listProducerWarnings } from "./model.js";

/** @param {number[]} tradeCounts The trades in each block of each producer */
function listSuspects(tradeCounts) {
  const producers = [...tradeCounts.keys()];
  const blocks = Array.from({ length: 40 }, (_, slot) => ({ slot, producer: slot % producers.length, trade_count: tradeCounts[slot % producers.length] }));
  const overview = /** @type {any} */ ({ producers, blocks, current_slot: 40, diagnosis: { unavailable_nodes: [] } });
  return listProducerWarnings(overview).map((warning) => warning.split(" ")[0]);
}

test("empty blocks are suspect only beside full ones, also those of two producers", () => {
  assert.deepEqual(listSuspects([1, 0, 2, 1, 1, 3, 1]), []);
  assert.deepEqual(listSuspects([50, 0, 50, 50, 0, 50, 50]), ["producer-1", "producer-4"]);
  assert.deepEqual(listSuspects([50, 0, 0, 0, 0, 0, 0]), []);
});
