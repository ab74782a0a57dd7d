// Failovers and handovers, with one row for all that had one cause.
/** @import { State, Wave } from "./types.js" */

import { counted, element, fill, find } from "./dom.js";

const mostNamed = 2;
// The gateway remembers no more of a wave's holders than this.
const mostKnown = 64;

/** @param {string[]} names */
function listed(names) {
  const more = names.length - mostNamed;
  if (more <= 1) return names.toSorted().join(", ");
  return `${names.slice(0, mostNamed).join(", ")} and ${more}${names.length >= mostKnown ? " or" : ""} more`;
}

/** @param {Wave} wave */
function row({ began, reason, planned, count, from, to }) {
  return element(
    "li",
    planned ? "draining" : "gone",
    element("time", "quiet", new Date(began).toLocaleTimeString("en-GB")),
    element("span", "", element("b", "", listed(from)), `: ${reason}`),
    element("span", "quiet", `${counted(count, "move")} to ${listed(to)}`),
  );
}

/** @param {State} state */
export function showMoves({ moves }) {
  fill(find("#moves", HTMLElement), moves.length ? moves.map(row) : [element("li", "none quiet", "Nothing has moved yet.")]);
}
