// What stages, machines and gateways spend their time on, the room that is left, and the slowest links.
/** @import { Breakdown, Row, State } from "./types.js" */

import { bar, duration, element, fill, find, keys, percent, size } from "./dom.js";

const words = { model: "model", baton: "baton", core: "waiting for a core", network: "waiting for the network", disk: "waiting for the disk", idle: "idle" };
/** Machines and gateways come busiest first, and only so many. */
const mostRows = 6;

/** @param {Row} row */
const usesOf = ({ shares }) => Object.entries(words).map(([use, text]) => ({ kind: `in-${use}`, share: shares[use] ?? 0, title: `${percent(shares[use] ?? 0)} ${text}` }));

/** @param {Row} row */
export const useBar = (row) => bar(usesOf(row));

/** @param {Row} row */
const engineOf = ({ engine_cores: cores = 0, engine_bytes: bytes }) => (bytes ? [`engine: ${cores.toFixed(1)} cores, ${size(bytes)}`] : []);

/** @param {Row} row */
export const usesInWords = (row) => [...usesOf(row).flatMap(({ share, title }) => (share >= 0.005 ? [title] : [])), ...engineOf(row)].join(", ");

/** @param {Row} row */
function line(row) {
  const [largest] = usesOf(row).filter(({ kind }) => kind !== "in-idle").toSorted((a, b) => b.share - a.share);
  const note = Object.keys(row.shares).length ? [largest && largest.share >= 0.005 ? largest.title : "idle", ...engineOf(row)].join(", ") : "no answer";
  return [element("span", "", row.name), useBar(row), element("span", "quiet", note)];
}

/**
 * @param {string} title
 * @param {Row[]} rows
 * @param {number} most
 */
function group(title, rows, most) {
  const heading = element("h3", "", rows.length > most ? `${title}: the busiest ${most} of ${rows.length}` : title);
  const busiest = rows.length > most ? rows.toSorted((a, b) => (a.shares["idle"] ?? 0) - (b.shares["idle"] ?? 0)).slice(0, most) : rows;
  return rows.length ? [heading, ...busiest.flatMap(line)] : [];
}

/** @param {Breakdown} time */
function linkRows({ links }) {
  const rows = links.flatMap(({ ends, slow, round_trip, bytes_per_second }) => [
    element("span", slow ? "marked" : "", ends[0] === ends[1] ? `within ${ends[0]}` : ends.join(" ↔ ")),
    element("span", slow ? "amount marked" : "amount", duration(round_trip)),
    element("span", "amount quiet", `${size(bytes_per_second)}/s`),
  ]);
  return rows.length ? [element("h3", "", "Slowest links, by round trip"), ...rows] : [];
}

/** @param {State} state */
export function showUses({ time }) {
  fill(find("#use-keys", HTMLElement), keys(Object.fromEntries(Object.entries(words).map(([use, text]) => [`in-${use}`, text]))));
  const gateways = time?.processes.filter(({ name }) => name.startsWith("gateway/")) ?? [];
  const groups = time && [group("Stages", time.stages.slice(0, -1), Infinity), group("Gateways", gateways, mostRows), group("Machines", time.machines, mostRows)];
  fill(find("#uses", HTMLElement), groups?.flat() ?? []);
  fill(find("#links", HTMLElement), time ? linkRows(time) : []);
  const { load = "", loss = "", short = false, exposed = false } = time?.room ?? {};
  const room = [load && element("li", short ? "marked" : "", `${load}.`), loss && element("li", exposed ? "marked" : "", `${loss}.`)];
  fill(find("#room", HTMLElement), room.filter(Boolean));
}
