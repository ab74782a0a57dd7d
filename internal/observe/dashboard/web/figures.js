// The figures at the top, and the gateways and directory members under the fleet.
/** @import { State } from "./types.js" */

import { counted, duration, element, fill, find, number } from "./dom.js";
import { promisedWait } from "./waits.js";

/**
 * @param {string} label
 * @param {string} value
 * @param {boolean} worrying
 */
function figure(label, value, worrying = false) {
  return element("div", worrying ? "panel worrying" : "panel", element("dt", "quiet", label), element("dd", "", value));
}

/**
 * @param {State} state
 * @param {{ serving: number, places: number }} fleet
 */
export function showFigures(state, { serving, places }) {
  const longest = Math.max(0, ...state.seconds.map((second) => second.longest));
  fill(find("#figures", HTMLElement), [
    figure("Stages serving", `${number(serving)} of ${number(places)}`, serving < places || places === 0),
    figure("Generations in the cluster", number(state.cluster.gateways.reduce((sum, gateway) => sum + gateway.live, 0))),
    figure("Tokens a second here", number(state.seconds.at(-1)?.tokens ?? 0)),
    figure("Longest wait, last 2 min", longest ? duration(longest) : "none", longest > promisedWait),
    figure("Lacking a standby copy", number(state.exposed), state.exposed > 0),
    figure("Failed / refused here", `${number(state.failed)} / ${number(state.refused)}`, state.failed > 0),
  ]);
}

/** @param {State} state */
export function showControlPlane({ cluster }) {
  /**
   * @param {Node | string} name
   * @param {string} state
   * @param {string} note
   */
  const chip = (name, state, note) =>
    element("li", `chip ${state}`, name, " ", element("span", "quiet", state === "serving" ? note : `${state}, ${note}`));
  const gateways = cluster.gateways.map(({ name, state, live, url = "" }) => {
    const link = element("a", "", name);
    if (/^https?:\/\//.test(url)) link.href = url;
    return chip(link, state, counted(live, "generation"));
  });
  const members = cluster.directories.map(({ name, state, leader }) => chip(name, state, leader ? "leader" : "member"));
  fill(find("#control", HTMLElement), [...gateways, ...members]);
}
