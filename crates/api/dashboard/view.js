// Renders the panels.

import { createLabel, formatAge, formatNumber, getElement, renderItems, renderTable } from "./elements.js";
import * as model from "./model.js";

/** @import {Item} from "./elements.js" */
/** @import {Column, Evidence, Overview, Validator} from "./model.js" */

const MAX_LAGGING_COUNT = 7;
const MAX_LABELLED_VALIDATORS = 200;
const RATE_WINDOW_MS = 5000;
const MAX_DATA_AGE_MS = 2500;
/** Older misbehaviour is only in the panel of evidence. */
const MAX_OFFENCE_AGE_MS = 3_600_000;
/** The latest block is old after this many block intervals. */
const OLD_BLOCK_INTERVALS = 4;
const NOT_FOLLOWING_NOTICE = "this node is not following the chain, so it has no current figures";

/** @param {Column | undefined} column */
function describeColumn(column) {
  if (!column?.block) return column ? `Slot ${column.slot}: no block` : "";
  const { slot, height, producer, trade_count } = column.block;
  return `Slot ${slot}, height ${height}: producer-${producer}, ${trade_count} trades, ${formatNumber(column.latency)} ms`;
}

/**
 * Returns one cell per slot, with the latest at the right.
 * @param {Column[]} columns
 * @param {(column: Column) => {kind: string, fraction?: number}} describe
 * @returns {Item[]}
 */
function createCells(columns, describe) {
  return Array.from({ length: model.SLOT_COUNT }, (_, index) => {
    const column = columns[index + columns.length - model.SLOT_COUNT];
    const { kind, fraction = 0 } = column ? describe(column) : { kind: "idle" };
    return { tag: "i", fraction, attributes: { "data-kind": kind, title: describeColumn(column) } };
  });
}

/**
 * @param {Column[]} columns
 * @param {Overview} overview
 */
function renderSlots(columns, { producers, diagnosis }) {
  const rows = producers.map((producer) => {
    const kinds = columns.map((column) => model.classifySlot(column, producer, producers));
    const builtCount = kinds.filter((kind) => kind === "primary" || kind === "backup").length;
    const reason = model.findUnavailability(diagnosis, `producer-${producer}`);
    const detail = reason ?? `${builtCount} built, ${kinds.filter((kind) => kind === "missed").length} missed`;
    const isFailing = reason !== undefined || kinds.findLast((kind) => kind !== "idle") === "missed";
    const cells = createCells(columns, (column) => ({
      kind: model.classifySlot(column, producer, producers),
    }));
    const children = [
      createLabel("div", `producer-${producer}`, detail, isFailing),
      { tag: "div", attributes: { class: "cells" }, children: cells },
    ];
    return { tag: "div", attributes: { class: "row" }, children };
  });
  renderItems(getElement("slots"), rows);
  renderTable("slot-table", () =>
    columns.toReversed().map(({ slot, block, latency }) => [
      `${slot}`,
      formatNumber(block?.height),
      block ? `producer-${block.producer}${block.producer_rank ? " (backup)" : ""}` : "no regular block",
      formatNumber(block?.trade_count),
      formatNumber(latency),
    ]),
  );
}

/**
 * @param {Column[]} columns
 * @param {number[]} latencies
 * @param {number} blockIntervalMs
 */
function renderLatency(columns, latencies, blockIntervalMs) {
  // One outlier, such as the first block of a chain, does not flatten the other bars.
  const scale = model.roundUpScale(Math.max(10, model.findQuantile(latencies, 0.97) ?? 0));
  const cells = createCells(columns, ({ block, latency }) => ({
    kind: block?.producer_rank ? "backup" : "primary",
    fraction: Math.min(1, (latency ?? 0) / scale),
  }));
  renderItems(getElement("latency"), cells);
  const ticks = [scale, scale / 2, 0].map((tick) => `${formatNumber(tick)} ms`);
  renderItems(getElement("latency-axis"), ticks.map((text) => ({ tag: "span", text })));
  const windowS = (model.SLOT_COUNT * blockIntervalMs) / 1000;
  const times = [3, 2, 1].map((thirds) => `${formatNumber((windowS * thirds) / 3)} s ago`);
  renderItems(getElement("time-axis"), [...times, "now"].map((text) => ({ tag: "span", text })));
}

/**
 * @param {Validator[]} validators
 * @param {number} blockCount
 * @param {number} quorum
 */
function renderValidators(validators, blockCount, quorum) {
  const grid = getElement("validators");
  const isDense = validators.length > MAX_LABELLED_VALIDATORS;
  grid.dataset.dense = `${isDense}`;
  const formatLag = (/** @type {Validator} */ { lag, voteCount }) => `${voteCount ? "" : "≥ "}${lag}`;
  const cells = validators.map((validator) => {
    const { index, state, voteCount } = validator;
    const fraction = voteCount / Math.max(1, blockCount);
    const kind = state === "available" || state === "unknown" ? state : "unavailable";
    const title = `validator-${index}: ${state}, in ${voteCount} of ${blockCount} certificates, lag ${formatLag(validator)}`;
    return { tag: "i", text: `${index}`, fraction, attributes: { "data-kind": kind, title } };
  });
  renderItems(grid, cells);
  getElement("validator-note").textContent =
    `The leaders and producers report which validators answer. A certificate holds only the first ` +
    `${formatNumber(quorum)} votes, so an available validator may be in none of the last ${blockCount}.`;
  renderTable("validator-table", () =>
    validators.map((v) => [`validator-${v.index}`, v.state, `${v.voteCount} / ${blockCount}`, formatLag(v)]),
  );

  const isUnavailable = (/** @type {Validator} */ { state }) => state !== "available" && state !== "unknown";
  const lagging = validators
    .filter((validator) => isUnavailable(validator) || validator.lag > 0)
    .toSorted((a, b) => +isUnavailable(b) - +isUnavailable(a) || b.lag - a.lag || a.voteCount - b.voteCount);
  const rows = lagging.slice(0, MAX_LAGGING_COUNT).map((validator) => {
    const votes = `lag ${formatLag(validator)} · ${validator.voteCount}/${blockCount} votes`;
    const detail = isUnavailable(validator) ? validator.state : votes;
    return createLabel("li", `validator-${validator.index}`, detail, isUnavailable(validator));
  });
  const note = blockCount ? "None" : "This node has no recent block";
  renderItems(getElement("lagging"), rows.length ? rows : [createLabel("li", note, "", false)]);
}

/**
 * @param {Evidence[] | undefined} evidence
 * @param {Overview} overview
 */
function renderEvidence(evidence, overview) {
  const offenders = model.listOffenders(evidence ?? [], overview);
  const rows = offenders.map(({ name, kinds, count, ageMs }) => createLabel("li", name, `${kinds} (${count}), ${formatAge(ageMs)} ago`, true));
  const note = evidence ? "None on this node" : "Not available";
  renderItems(getElement("evidence"), rows.length ? rows : [createLabel("li", note, "", false)]);
}

/**
 * @param {Overview} overview
 * @param {Column[]} columns
 * @param {number[]} latencies
 */
function renderFigures(overview, columns, latencies) {
  const { status, height, block_age_ms, block_interval_ms, quorum_threshold, missing_block_count } = overview;
  const recent = columns.slice(-Math.ceil(RATE_WINDOW_MS / block_interval_ms));
  const tradeCount = recent.reduce((sum, { block }) => sum + (block?.trade_count ?? 0), 0);
  const recentS = (recent.length * block_interval_ms) / 1000;
  const [p50, p99] = [0.5, 0.99].map((q) => formatNumber(model.findQuantile(latencies, q)));
  const filledCount = columns.filter(({ block }) => block).length;
  const backupCount = columns.filter(({ block }) => block?.producer_rank).length;
  const isFollowing = model.isFollowingChain(overview);
  const lag = status.known_height - (height ?? status.sync_height ?? 0);
  const age = block_age_ms === null ? "no block yet" : `${formatAge(block_age_ms)} old`;
  const isOld = (block_age_ms ?? Infinity) > OLD_BLOCK_INTERVALS * Math.max(500, block_interval_ms);
  const count = overview.diagnosis.available_validator_count ?? undefined;
  const margin = count === undefined ? undefined : count - quorum_threshold;
  const hasAll = count === overview.validators.length;
  const marginLevel = margin === undefined || hasAll || margin > 0 ? "" : margin < 0 ? "critical" : "warning";
  const marginText = margin === undefined ? "unknown here" : margin < 0 ? `${-margin} too few` : `margin ${margin}`;
  const leaderFault = model.findUnavailability(overview.diagnosis, status.leader);
  const leaderDetail = leaderFault ? `${leaderFault}, last led term ${status.term}` : `term ${status.term}`;
  /** @type {[string, string, string, string][]} */
  const figures = [
    ["Final height", formatNumber(height ?? undefined), isFollowing || lag > 0 ? `${age}, lag ${lag}` : age, lag > 2 || isOld ? "warning" : ""],
    ["Trades per second", formatNumber(recentS ? tradeCount / recentS : undefined), recentS ? `over ${recentS} s` : "unknown here", ""],
    ["Finality, median", `${p50} ms`, `p99 ${p99} ms`, ""],
    ["Slots filled", `${filledCount} / ${columns.length}`, `${backupCount} by a backup`, filledCount < columns.length ? "warning" : ""],
    ["Validators available", `${formatNumber(count)} / ${formatNumber(overview.validators.length)}`, `quorum ${quorum_threshold}, ${marginText}`, marginLevel],
    ["Leader", isFollowing ? status.leader : formatNumber(undefined), isFollowing ? leaderDetail : "unknown here", isFollowing && leaderFault ? "critical" : ""],
  ];
  if (status.name.startsWith("archive-") || missing_block_count > 0) {
    const level = missing_block_count > 0 ? "warning" : "";
    figures.push(["Missing blocks", formatNumber(missing_block_count), "to fetch or repair", level]);
  }
  const items = figures.map(([name, value, detail, level]) => ({
    tag: "div",
    attributes: { "data-level": level },
    children: [{ tag: "dt", text: name }, { tag: "dd", text: value }, { tag: "dd", text: detail }],
  }));
  renderItems(getElement("figures"), items);
}

/**
 * Renders the top of the page: the state, the age of the data, and the problems.
 * @param {Overview | undefined} overview The latest response
 * @param {Evidence[] | undefined} evidence
 * @param {number} ageMs The time since that response
 */
export function renderSummary(overview, evidence, ageMs) {
  const isStale = ageMs > MAX_DATA_AGE_MS;
  const state = isStale ? "unreachable" : (overview?.status.state ?? "connecting");
  document.body.dataset.state = state;
  const stateElement = getElement("node-state");
  // Writing the same text again would make a screen reader repeat it.
  if (stateElement.textContent !== state) stateElement.textContent = state;
  getElement("data-age").textContent = overview ? `updated ${formatAge(ageMs)} ago` : "";
  const offenders = overview ? model.listOffenders(evidence ?? [], overview) : [];
  // The age is in whole minutes, so that a screen reader does not repeat the problem every second.
  const offences = offenders
    .filter((offender) => offender.ageMs < MAX_OFFENCE_AGE_MS)
    .map((offender) => `${offender.name} (${offender.kinds}) within the last ${Math.floor(offender.ageMs / 60_000) + 1} min`);
  const staleNotice = `this node does not answer${overview ? ", so everything below is out of date" : ""}`;
  const problems = [
    ...(isStale ? [{ is_critical: true, message: staleNotice }] : []),
    ...(overview?.diagnosis.problems ?? []),
    ...(overview && !model.isFollowingChain(overview) ? [{ is_critical: false, message: NOT_FOLLOWING_NOTICE }] : []),
    ...(overview ? model.listProducerWarnings(overview) : []).map((message) => ({ is_critical: false, message })),
    ...(offences.length ? [{ is_critical: true, message: `proven misbehaviour of ${offences.join(", ")}` }] : []),
  ].toSorted((first, second) => +second.is_critical - +first.is_critical);
  const items = problems.map(({ is_critical, message }) => ({
    tag: "li",
    attributes: { "data-level": is_critical ? "critical" : "warning" },
    children: [{ tag: "strong", text: is_critical ? "Critical" : "Warning" }, { tag: "span", text: message }],
  }));
  renderItems(getElement("problems"), items);
}

/**
 * @param {Overview} overview
 * @param {Evidence[] | undefined} evidence
 */
export function renderPanels(overview, evidence) {
  const columns = model.listColumns(overview);
  const latencies = columns.flatMap(({ latency }) => latency ?? []);
  document.title = `${overview.status.name} · Hinterland`;
  getElement("node-name").textContent = overview.status.name;
  getElement("chain-id").textContent = `chain ${overview.chain_id.slice(0, 16)}`;
  renderFigures(overview, columns, latencies);
  renderSlots(columns, overview);
  renderLatency(columns, latencies, overview.block_interval_ms);
  renderValidators(model.listValidators(overview), overview.blocks.length, overview.quorum_threshold);
  renderEvidence(evidence, overview);
}
