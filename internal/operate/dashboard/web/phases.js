// The phases of a token and of a first token, at each stage and at the gateways.
/** @import { Row, Spread, State } from "./types.js" */

import { bar, duration, element, fill, find, keys, number } from "./dom.js";

const words = { network: "on the network", unread: "waiting to be read", queue: "queued", model: "in the model", sending: "waiting to be sent" };
/** @type {(keyof Spread)[]} */
const columns = ["typical", "slowest"];

/**
 * @param {Row} row
 * @param {string} prefix Of the phases that differ for a first token.
 * @param {keyof Spread} column
 */
const partsOf = ({ phases = {} }, prefix, column) =>
  Object.entries(words).map(([phase, text]) => ({ phase, text, seconds: phases[["queue", "model"].includes(phase) ? prefix + phase : phase]?.[column] ?? 0 }));

/** @param {{ seconds: number }[]} parts */
const sum = (parts) => parts.reduce((total, { seconds }) => total + seconds, 0);

/**
 * @param {string} title
 * @param {Spread} whole
 * @param {Row[]} rows
 * @param {string} prefix
 */
function table(title, whole, rows, prefix) {
  // With no tokens the rows stay, or the boxes below would move whenever load came and went.
  const amount = (/** @type {number} */ seconds) => (whole.typical ? duration(seconds) : "–");
  const headings = columns.map((column) => element("span", "heading quiet", `${column === "typical" ? "typical" : "slowest 1%"}: `, element("b", "", amount(whole[column])), " in all"));
  // Bars are to the scale of their column, in which a stage that takes the whole wait fills it.
  const scales = columns.map((column) => Math.max(whole[column], ...rows.map((row) => sum(partsOf(row, prefix, column)))));
  const lines = rows.flatMap((row) => [
    element("span", "", row.name),
    ...columns.flatMap((column, i) => {
      const parts = partsOf(row, prefix, column);
      const pieces = parts.map(({ phase, text, seconds }) => ({ kind: `in-${phase}`, share: whole.typical ? seconds / (scales[i] ?? 1) : 0, title: `${duration(seconds)} ${text}` }));
      return [element("span", "amount", amount(sum(parts))), bar(pieces)];
    }),
  ]);
  return [element("h3", "", title), element("span", ""), ...headings, ...lines];
}

/** @param {State} state */
export function showPhases({ time }) {
  fill(find("#phase-keys", HTMLElement), keys(Object.fromEntries(Object.entries(words).map(([phase, text]) => [`in-${phase}`, text]))));
  const partial = time && time.heard < time.running ? ` ${number(time.heard)} of ${number(time.running)} processes have answered so far.` : "";
  const summary = !time ? "Asking the processes…" : time.findings.length ? "Over the last 10 s." : `${time.summary}.`;
  fill(find("#summary", HTMLElement), [summary + partial]);
  fill(find("#token-phases", HTMLElement), time ? table("From one token to the next", time.token, time.stages, "") : []);
  fill(find("#first-phases", HTMLElement), time ? table("To the first token", time.first_token, time.stages, "first_") : []);
}
