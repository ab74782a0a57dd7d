// What slows the fleet, under the top line.
/** @import { Breakdown, State } from "./types.js" */

import { element, fill, find } from "./dom.js";

/** @param {Breakdown | null} time */
export const findingsByName = (time) => new Map(time?.findings.flatMap((finding) => finding.names.map((name) => [name, finding])));

/** @param {State} state */
export function showFindings({ time }) {
  const rows = (time?.findings ?? []).map(({ what, evidence, advice }) =>
    element("li", "", element("b", "", what), `${evidence}. `, element("span", "quiet", `${advice}.`)),
  );
  fill(find("#findings", HTMLElement), rows);
}
