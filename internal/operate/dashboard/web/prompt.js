// The box that sends a prompt and shows its route.
/** @import { Progress } from "./types.js" */

import { Refused, call, explain, lines } from "./api.js";
import { counted, element, fill, find } from "./dom.js";
import { showRoute } from "./fleet.js";

const answer = find("#answer", HTMLElement);
const outcome = find("#outcome", HTMLElement);

/**
 * Shows a route, and marks in the text where it changed.
 * @param {string[]} route
 * @param {string[]} before
 */
function reroute(route, before) {
  route.forEach((name, stage) => {
    if (before[stage] !== undefined && before[stage] !== name) answer.append(" ", element("mark", "", `${before[stage]} → ${name}`));
  });
  fill(find("#route", HTMLElement), route.map((name) => element("span", "chip", name)));
  showRoute(route);
}

/**
 * Returns how the generation ended.
 * @param {AbortSignal} signal
 */
async function generate(signal) {
  const prompt = find("#prompt", HTMLInputElement).value;
  const maxTokens = find("#length", HTMLInputElement).valueAsNumber;
  const completion = find("#completion", HTMLElement);
  completion.textContent = outcome.textContent = "";
  answer.replaceChildren(element("b", "", prompt));
  answer.hidden = false;
  reroute([], []);

  const reply = await call("live/generate", { method: "POST", body: JSON.stringify({ prompt, maxTokens }), signal });
  const decoder = new TextDecoder();
  /** @type {string[]} */
  let route = [];
  for await (const line of lines(reply)) {
    const progress = /** @type {Progress} */ (JSON.parse(line));
    const following = answer.scrollTop + answer.clientHeight >= answer.scrollHeight - 4;
    fill(completion, [`baton trace ${progress.id}`]);
    reroute(progress.route, route);
    route = progress.route;
    answer.append(decoder.decode(Uint8Array.from(atob(progress.text ?? ""), (byte) => byte.charCodeAt(0)), { stream: !progress.done }));
    if (following) answer.scrollTop = answer.scrollHeight;
    if (progress.error) throw new Refused(progress.error);
    if (progress.done) return `completed, ${counted(progress.tokens, "token")}`;
    outcome.textContent = counted(progress.tokens, "token");
  }
  throw new Error("the connection ended early");
}

export function startPromptBox() {
  const send = find("#send", HTMLButtonElement);
  /** @type {AbortController | undefined} */
  let running;

  async function run() {
    const { signal } = (running = new AbortController());
    send.textContent = "Stop";
    try {
      outcome.textContent = await generate(signal);
    } catch (error) {
      outcome.textContent = signal.aborted ? "stopped" : `failed: ${explain(error)}`;
    }
    running = undefined;
    send.textContent = "Send";
    showRoute([]);
  }

  find("#ask", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    if (running) running.abort();
    else void run();
  });
}
