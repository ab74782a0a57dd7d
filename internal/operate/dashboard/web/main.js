// Polls the gateway, and hands its state to each panel.
/** @import { State } from "./types.js" */

import { Locked, adoptToken, call, explain, hasToken, setToken } from "./api.js";
import { find } from "./dom.js";
import { showControlPlane, showFigures } from "./figures.js";
import { showFindings } from "./findings.js";
import { showFleet } from "./fleet.js";
import { showIncidents } from "./incidents.js";
import { startLookupBox } from "./lookup.js";
import { showPhases } from "./phases.js";
import { startPromptBox } from "./prompt.js";
import { showUses } from "./uses.js";
import { showVerdict } from "./verdict.js";
import { showWaits } from "./waits.js";

const pollMilliseconds = 1000;
// Longer than the gateway waits for a directory that has no quorum.
const patienceMilliseconds = 5000;

const main = find("main", HTMLElement);
const signIn = find("#sign-in", HTMLFormElement);
let hasOthers = false;

/** @param {string} text */
function showProblem(text) {
  const banner = find("#problem", HTMLElement);
  if (banner.textContent !== text) banner.textContent = text;
  banner.hidden = text === "";
}

/** @param {State} state */
function show(state) {
  [main.hidden, signIn.hidden] = [false, true];
  main.className = state.stale ? "old-fleet" : "";
  find("#subject", HTMLElement).textContent = `model ${state.model}, seen from ${state.gateway}, times in ${new Intl.DateTimeFormat().resolvedOptions().timeZone}`;
  hasOthers = state.cluster.gateways.some(({ name, url }) => name !== state.gateway && url);
  showProblem("");
  showVerdict(state.verdict, state.missing);
  showFindings(state);
  showFigures(state, showFleet(state));
  showControlPlane(state);
  showWaits(state);
  showPhases(state);
  showUses(state);
  showIncidents(state);
}

async function refresh() {
  try {
    if (!hasToken()) throw new Locked("");
    const reply = await call(document.hidden ? "live/state?hidden" : "live/state", { signal: AbortSignal.timeout(patienceMilliseconds) });
    show(/** @type {State} */ (await reply.json()));
  } catch (error) {
    if (error instanceof Locked) {
      [main.hidden, signIn.hidden] = [true, false];
      document.title = "baton";
      showProblem(error.message);
    } else if (main.hidden) {
      showProblem(explain(error));
    } else {
      main.className = "old";
      const links = hasOthers ? ["the links below lead to the others"] : [];
      showVerdict({ level: "unknown", reasons: ["no news from this gateway, so the page is as it last was", ...links] }, []);
    }
  }
}

signIn.addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(find("#token", HTMLInputElement).value);
  signIn.reset();
});
addEventListener("hashchange", adoptToken);
adoptToken();
startLookupBox();
startPromptBox();
for (;;) {
  await refresh(); // in a background tab too, whose title shows the verdict
  await new Promise((wake) => setTimeout(wake, pollMilliseconds));
}
