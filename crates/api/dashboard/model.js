// Derives what the dashboard shows from the responses of /v1/overview.

/**
 * @typedef {{epoch: number, height: number, slot: number, timestamp_ms: number, published_ms: number,
 *   was_syncing: boolean, producer: number, producer_rank: number, is_fallback: boolean, trade_count: number,
 *   signers: string}} Block
 * @typedef {{name: string, state: string, term: number, leader: string, finalized_height: number | null,
 *   sync_height?: number, known_height: number}} Status
 * @typedef {{kind: string, is_critical: boolean, message: string}} Problem
 * @typedef {{problems: Problem[], available_validator_count: number | null,
 *   unavailable_nodes: {node: string, reason: string}[], clock_offset_ms: number | null}} Diagnosis
 * @typedef {{chain_id: string, status: Status, current_slot: number, block_interval_ms: number,
 *   epoch: number, producers: number[], validators: number[], quorum_threshold: number,
 *   height: number | null, block_age_ms: number | null, missing_block_count: number,
 *   diagnosis: Diagnosis, blocks: Block[]}} Overview
 * @typedef {{data: {block: {slot: number}}}} SignedView
 * @typedef {{offender: string, kind: string, header?: {header: {slot: number}},
 *   headers?: {header: {slot: number}}[], proposals?: SignedView[], votes?: SignedView[]}} Evidence
 * @typedef {{slot: number, block: Block | undefined, latency: number | undefined}} Column
 * @typedef {{index: number, voteCount: number, lag: number, state: string}} Validator
 */

export const SLOT_COUNT = 90;
/** A slot counts as missed once this many later slots have started. */
const GRACE_SLOTS = 3;
/** No slot of a block this much higher starts before a block is final. */
const MAX_PIPELINE_DEPTH = 4;
/** A producer gets a warning after this many bad slots in a row. */
const BAD_SLOT_COUNT = 3;
/** Beside blocks with this many trades, an empty one is no chance. */
const MIN_BUSY_TRADE_COUNT = 10;

/**
 * Returns whether the node's blocks and leader are those of the chain at present.
 * @param {Overview} overview
 */
export function isFollowingChain({ status, diagnosis }) {
  const isExcluded = diagnosis.problems.some(({ kind }) => kind === "not_member" || kind === "isolated");
  return !isExcluded && (status.state === "active" || status.state === "stalled");
}

/**
 * Returns the finality latency of each block, or undefined for one that this node received while it
 * caught up: that time is the node's lag, not the chain's latency.
 * @param {Block[]} blocks
 */
export function listLatencies(blocks) {
  let caughtUpAt = 0;
  return blocks.map(({ timestamp_ms, published_ms, was_syncing }, index) => {
    const laterSlotStart = blocks[index + MAX_PIPELINE_DEPTH]?.timestamp_ms ?? Infinity;
    if (was_syncing || laterSlotStart < published_ms) caughtUpAt = published_ms;
    return timestamp_ms < caughtUpAt ? undefined : Math.max(0, published_ms - timestamp_ms);
  });
}

/**
 * Returns the latest decided slots, oldest first. A slot before the first known block is unknown,
 * not missed, so it is left out. A fallback block ends a stall, so its slot counts as empty.
 * @param {Overview} overview
 * @returns {Column[]}
 */
export function listColumns({ blocks, current_slot }) {
  const lastSlot = Math.max(blocks.at(-1)?.slot ?? 0, current_slot - GRACE_SLOTS);
  const firstSlot = Math.max(blocks[0]?.slot ?? Infinity, lastSlot - SLOT_COUNT + 1);
  const latencies = listLatencies(blocks);
  const indexes = new Map(blocks.map(({ slot, is_fallback }, index) => [slot, is_fallback ? -1 : index]));
  return Array.from({ length: Math.max(0, lastSlot - firstSlot + 1) }, (_, offset) => {
    const index = indexes.get(firstSlot + offset) ?? -1;
    return { slot: firstSlot + offset, block: blocks[index], latency: latencies[index] };
  });
}

/**
 * A primary has missed a slot only if a backup has filled it. An empty slot is a stall of the chain.
 * @param {Column} column
 * @param {number} producer
 * @param {number[]} producers
 */
export function classifySlot({ slot, block }, producer, producers) {
  if (block?.producer === producer) return block.producer_rank === 0 ? "primary" : "backup";
  if (producers[slot % producers.length] !== producer) return "idle";
  return block ? "missed" : "empty";
}

/**
 * Returns why `node` is unavailable, or undefined.
 * @param {Diagnosis} diagnosis
 * @param {string} node
 */
export function findUnavailability(diagnosis, node) {
  return diagnosis.unavailable_nodes.find((entry) => entry.node === node)?.reason.replace("_", " ");
}

/**
 * Returns each validator's state, its votes in the certificates, and the blocks since its last.
 * @param {Overview} overview
 * @returns {Validator[]}
 */
export function listValidators({ blocks, validators, diagnosis }) {
  const defaultState = diagnosis.available_validator_count === null ? "unknown" : "available";
  return validators.map((index) => {
    const state = findUnavailability(diagnosis, `validator-${index}`) ?? defaultState;
    const offset = 2 * (index >> 3);
    const votes = blocks.map(
      ({ signers }) => (parseInt(signers.slice(offset, offset + 2), 16) >> (index & 7)) & 1,
    );
    const voteCount = votes.reduce((sum, vote) => sum + vote, 0);
    return { index, state, voteCount, lag: votes.length - 1 - votes.lastIndexOf(1) };
  });
}

/**
 * Returns the kinds of proven misbehaviour of each offender, and the age of the latest slot that they concern.
 * @param {Evidence[]} evidence
 * @param {Overview} overview
 */
export function listOffenders(evidence, { current_slot, block_interval_ms }) {
  return [...new Set(evidence.map(({ offender }) => offender))].map((name) => {
    const records = evidence.filter(({ offender }) => offender === name);
    const kinds = [...new Set(records.map(({ kind }) => kind.replace("_", " ")))].join(", ");
    const slots = records.flatMap(({ header, headers = [], proposals = [], votes = [] }) => [
      ...[...headers, ...(header ? [header] : [])].map((signed) => signed.header.slot),
      ...[...proposals, ...votes].map((signed) => signed.data.block.slot),
    ]);
    const ageMs = Math.max(0, current_slot - Math.max(...slots)) * block_interval_ms;
    return { name, kinds, count: records.length, ageMs };
  });
}

/**
 * Describes the producers that send heartbeats and do not do their work. The diagnosis names the others.
 * @param {Overview} overview
 */
export function listProducerWarnings(overview) {
  const { producers, diagnosis } = overview;
  const columns = listColumns(overview).filter(({ block }) => block);
  return producers.flatMap((producer) => {
    const name = `producer-${producer}`;
    const turns = columns.filter(({ slot }) => producers[slot % producers.length] === producer).slice(-BAD_SLOT_COUNT);
    if (findUnavailability(diagnosis, name) || turns.length < BAD_SLOT_COUNT) return [];
    if (turns.every(({ block }) => block?.producer !== producer)) {
      return [`${name} answers, but has missed its last ${BAD_SLOT_COUNT} slots`];
    }
    const recent = columns.filter(({ slot }) => slot >= (turns[0]?.slot ?? 0));
    const listCounts = (/** @type {number} */ index) => recent.flatMap(({ block }) => (block?.producer === index ? [block.trade_count] : []));
    const busyCount = producers.map(listCounts).filter((counts) => counts.length > 0 && Math.min(...counts) >= MIN_BUSY_TRADE_COUNT).length;
    const isSuspect = Math.max(...listCounts(producer)) === 0 && 2 * busyCount >= producers.length;
    return isSuspect ? [`${name} may be censoring: its last ${BAD_SLOT_COUNT} blocks have no trade, and those of most others have many`] : [];
  });
}

/**
 * @param {number[]} values
 * @param {number} fraction
 * @returns {number | undefined}
 */
export function findQuantile(values, fraction) {
  return values.toSorted((first, second) => first - second)[Math.ceil(fraction * values.length) - 1];
}

/**
 * Returns the least number of the form 1, 2 or 5 times a power of 10 that is at least `value`.
 * @param {number} value
 */
export function roundUpScale(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([1, 2, 5].find((factor) => factor * power >= value) ?? 10);
}
