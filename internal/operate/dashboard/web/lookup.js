// The box that looks a request up.
/** @import { Story } from "./types.js" */

import { call, explain } from "./api.js";
import { find } from "./dom.js";

// Longer than the gateway waits for the others and then for its own disk.
const patienceMilliseconds = 8000;

const field = find("#request", HTMLInputElement);
const output = find("#story", HTMLElement);

/**
 * Puts the times that begin lines in the browser's zone, as are all the page's times.
 * @param {string} text
 */
const inLocalTime = (text) =>
  text.replace(/^(\S+) (\S+) UTC/gm, (_, day, time) => {
    const at = new Date(`${day}T${time}Z`);
    return new Date(at.getTime() - at.getTimezoneOffset() * 60_000).toISOString().slice(0, -1).replace("T", " ");
  });

/** @param {Story} story */
function tell({ text, partial }) {
  if (partial) return `${inLocalTime(text) || "Nothing was found. "}Some gateway could not be asked or could not read its history, so this may not be all.`;
  return inLocalTime(text) || "No such request. The id is wrong, the request was refused or ended over a day ago, or its gateway is down.\n";
}

export function startLookupBox() {
  /** @type {AbortController | undefined} */
  let running;

  async function run() {
    running?.abort();
    const { signal } = (running = new AbortController());
    output.hidden = false;
    output.textContent = "Looking…";
    try {
      const reply = await call(`live/trace?${new URLSearchParams({ id: field.value })}`, { signal: AbortSignal.any([signal, AbortSignal.timeout(patienceMilliseconds)]) });
      output.textContent = tell(/** @type {Story} */ (await reply.json()));
    } catch (error) {
      if (!signal.aborted) output.textContent = explain(error);
    }
  }

  find("#lookup", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    void run();
  });
}
