// The line at the top: healthy, degraded or down, and why.
/** @import { Verdict } from "./types.js" */

import { call } from "./api.js";
import { element, fill, find } from "./dom.js";

const banner = find("#verdict", HTMLElement);
const dismiss = find("#dismiss", HTMLButtonElement);
/** @type {string[]} */
let dismissible = [];

/** @param {string} word */
const capitalised = (word) => word.charAt(0).toUpperCase() + word.slice(1);

/**
 * @param {Verdict} verdict
 * @param {string[]} missing
 */
export function showVerdict({ level, reasons }, missing) {
  banner.className = level;
  fill(find("#verdict p", HTMLElement), [element("b", "", capitalised(level)), `: ${reasons.join("; ")}.`]);
  document.title = `baton · ${level}`;
  dismissible = missing;
  dismiss.hidden = missing.length === 0;
}

dismiss.addEventListener("click", () => {
  // If this fails, the names stay on the page, and so does the button.
  call("live/dismiss", { method: "POST", body: JSON.stringify(dismissible) }).catch(() => {});
});
