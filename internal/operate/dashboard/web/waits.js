// The chart of waits. Its scale is logarithmic, so that a usual wait and the promise both show.
/** @import { Second, State } from "./types.js" */

import { duration, find } from "./dom.js";

/** The longest wait for a token, in seconds, while a healthy peer exists. */
export const promisedWait = 5;

const [shortest, longest, spanSeconds] = [0.002, 30, 120];
const margin = { left: 50, right: 8, top: 6, bottom: 22 };

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string | number>} attributes
 */
function shape(tag, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, String(value));
  made.textContent = text;
  return made;
}

/** @param {State} state */
export function showWaits({ now, seconds, incidents }) {
  const chart = find("#waits", SVGSVGElement);
  chart.setAttribute("viewBox", `0 0 ${chart.clientWidth} ${chart.clientHeight}`); // it then follows a resize until it is next drawn
  const [left, right, top, bottom] = [margin.left, chart.clientWidth - margin.right, margin.top, chart.clientHeight - margin.bottom];
  const x = (/** @type {number} */ at) => right - ((now - at) / 1000 / spanSeconds) * (right - left);
  const y = (/** @type {number} */ wait) =>
    bottom - (Math.log(Math.min(Math.max(wait, shortest), longest) / shortest) / Math.log(longest / shortest)) * (bottom - top);

  const levels = [0.01, 0.1, 1, promisedWait].flatMap((wait) => [
    shape("path", { class: wait === promisedWait ? "promise" : "rule", d: `M${left} ${y(wait)}H${right}` }),
    shape("text", { x: left - 6, y: y(wait) + 4, "text-anchor": "end" }, duration(wait)),
  ]);
  const times = (right - left < 340 ? [120, 60, 0] : [120, 90, 60, 30, 0]).map((ago) =>
    shape("text", { x: x(now - ago * 1000), y: bottom + 16, "text-anchor": ago ? "middle" : "end" }, ago ? `${ago} s ago` : "now"),
  );
  const marks = incidents
    .filter(({ planned, began }) => !planned && x(began) >= left)
    .map(({ began }) => shape("path", { class: "incident", d: `M${x(began)} ${top}V${bottom}` }));

  /**
   * A second with no tokens leaves a gap. "h0" makes a lone second a dot.
   * @param {string} name
   * @param {(second: Second) => number} wait
   */
  const series = (name, wait) => {
    const shown = seconds.filter((second) => x(second.at) >= left);
    const steps = shown.map((second, i) => {
      const before = shown[i - 1];
      return wait(second) ? `${before && wait(before) ? "L" : "M"}${x(second.at)} ${y(wait(second))}h0` : "";
    });
    return shape("path", { class: `series ${name}`, d: steps.join("") });
  };
  chart.replaceChildren(
    ...levels,
    ...times,
    ...marks,
    shape("path", { class: "rule", d: `M${left} ${bottom}H${right}` }),
    shape("text", { x: left + 4, y: y(promisedWait) - 5 }, "the promise"),
    series("first", (second) => second.longestFirst),
    series("longest", (second) => second.longest),
    series("mean", (second) => second.mean),
  );
}
