// The figures at the top, and the gateways and directory members under the fleet.
/** @import { State } from "./types.js" */

import { withToken } from "./api.js";
import { duration, element, fill, find, number } from "./dom.js";
import { findingsByName } from "./findings.js";
import { loadOf, wordFor } from "./fleet.js";
import { promisedWait } from "./waits.js";

const control = find("#control", HTMLElement);

/**
 * @param {string} label
 * @param {string} value
 * @param {boolean} worrying
 * @param {string} period
 */
function figure(label, value, worrying = false, period = "") {
  const amount = element("dd", "", value, " ", element("small", "quiet", period));
  return element("div", worrying ? "panel worrying" : "panel", element("dt", "quiet", label), amount);
}

/**
 * @param {State} state
 * @param {{ serving: number, expected: number }} fleet
 */
export function showFigures(state, { serving, expected }) {
  const longest = Math.max(0, ...state.seconds.map((second) => second.longest));
  const total = (/** @type {"failed" | "refused"} */ count) => state.seconds.reduce((sum, second) => sum + second[count], 0);
  const [failed, refused] = [total("failed"), total("refused")];
  // The samples go back only to the start of the oldest gateway.
  const period = `in ${duration(Math.ceil((state.now - (state.seconds[0]?.at ?? state.now) + 1) / 1000))}`;
  const running = state.cluster.gateways.reduce((sum, gateway) => sum + gateway.live, 0);
  fill(find("#figures", HTMLElement), [
    figure("Stages serving", state.stale ? "unknown" : `${number(serving)} of ${number(expected)}`, serving < expected || expected === 0),
    figure("Generations", state.stale ? "unknown" : number(running)),
    figure("Tokens a second", number(state.tokensPerSecond)),
    figure("Longest wait", longest ? duration(longest) : "none", longest > promisedWait, period),
    figure("Lacking a standby", number(state.exposed), state.exposed > 0),
    figure("Failed / refused", `${number(failed)} / ${number(refused)}`, failed + refused > 0, period),
  ]);
}

/** @param {State} state */
export function showControlPlane({ cluster, stale, time }) {
  const findings = findingsByName(time);
  /**
   * @param {Node | string} name
   * @param {string} state
   * @param {string} note
   */
  const chip = (name, state, note) =>
    element("li", `chip ${state}`, name, " ", element("span", "quiet", state === "serving" ? note : `${wordFor(state)}, ${note}`));
  const gateways = cluster.gateways.map(({ name, state, live, host = "?", url = "" }) => {
    const link = element("a", "", name);
    if (/^https?:\/\//.test(url)) link.href = url;
    return chip(link, state === "serving" && findings.has(name) ? "slowed" : state, state === "gone" ? `was on ${host}` : loadOf(stale ? undefined : live));
  });
  const members = cluster.directories.map(({ name, state, leader }) => chip(name, state, leader ? "leader" : "member"));
  fill(control, [...gateways, ...members]);
}

/**
 * Adds the token only as a link is followed, so that it is not shown or copied with the link.
 * @param {MouseEvent} event
 */
function followLink(event) {
  const link = event.target;
  if (!(link instanceof HTMLAnchorElement) || !link.href || event.button > 1) return;
  event.preventDefault();
  const newTab = event.button === 1 || event.ctrlKey || event.metaKey || event.shiftKey;
  open(withToken(link.href), newTab ? "_blank" : "_self", "noopener");
}

control.addEventListener("click", followLink);
control.addEventListener("auxclick", followLink);
