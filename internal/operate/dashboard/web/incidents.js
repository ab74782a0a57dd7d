// The list of incidents, each with its cost.
/** @import { Incident, State } from "./types.js" */

import { bar, counted, duration, element, fill, find, folded } from "./dom.js";

/** The kinds that last, as opposed to those that happen at one moment. */
const lasting = ["no-lease", "outage", "overload", "unexplained", "rebalancing", "member-down", "no-directory"];

/** @param {Incident} incident */
function costOf({ kind, began, ended, cost: { moves, cut, held, longestWait, failed, refused } }) {
  const parts = [
    lasting.includes(kind) && ended - began >= 1000 && `for ${duration((ended - began) / 1000)}`,
    cut && `${counted(cut, "stream")} cut`,
    held && `${counted(held, "stream")} held up or cut`,
    moves && counted(moves, "move"),
    longestWait && `longest wait ${duration(longestWait)}`,
    failed && `${counted(failed, "request")} failed`,
    refused && `${counted(refused, "request")} refused`,
  ].filter(Boolean);
  if (kind === "member-down" || kind === "no-directory") return parts.join(" · ");
  if (kind === "outage" && !refused) parts.push("none came");
  if (kind === "stage-lost" && !moves) return "no stream was moved";
  if (kind === "gateway-lost" && !cut && !held) return "no streams known to be cut";
  return [...parts, ...(failed || cut || held ? [] : ["none failed"])].join(" · ");
}

/**
 * @param {Incident} incident
 * @param {number} now
 */
function timeOf(incident, now) {
  const at = new Date(incident.at);
  const today = at.toDateString() === new Date(now).toDateString();
  const day = today ? "" : `${at.toLocaleDateString("en-GB", { day: "numeric", month: "short" })}\n`;
  return day + at.toLocaleTimeString("en-GB");
}

/** @param {Incident} incident */
function namesOf({ kind, began, title, names }) {
  return names.every((name) => title.includes(name)) || kind === "rebalancing" ? "" : folded(`${kind} ${began}`, "which", names.join(", "));
}

/**
 * The times count from when the lost process was last heard, or from the first move if it had not gone silent.
 * @param {Incident} incident
 */
function timelineOf({ kind, planned, timeline }) {
  if (!timeline) return "";
  const { noticed, fenced, takenOver, streams, half, most, all, waiting } = timeline;
  const after = (/** @type {number} */ milliseconds) => duration(milliseconds / 1000);
  const resumed = kind === "gateway-lost";
  const steps = [
    !planned && !resumed && (noticed ? `noticed after ${after(noticed)}` : "noticed at once"),
    fenced > 0 && `fenced after ${after(fenced)}`,
    resumed ? `counting from the first resume, the last came after ${after(takenOver)}` : `taken over after ${after(takenOver)}`,
  ].filter(Boolean);
  const tokens = `of ${counted(streams, "stream")}, half had a token after ${after(half)}, 90% after ${after(most)} and ${waiting ? "some still wait" : `all after ${after(all)}`}`;
  /** @type {[string, string, number][]} */
  const ends = [["gone", "until it was noticed", noticed], ["doubted", "until it was fenced", fenced], ["draining", "until all was taken over", takenOver], ["load", "until 90% had a token", most], ["first", "until all had", all]];
  let reached = 0;
  const parts = ends.map(([tone, title, end]) => {
    const share = Math.max(end - reached, 0) / Math.max(all, takenOver, 1);
    reached = Math.max(reached, end);
    return { kind: tone, share, title };
  });
  return element("div", "timeline quiet", bar(parts), [steps.join(", "), ...(streams ? [tokens] : [])].join("; "));
}

/** @param {State} state */
export function showIncidents({ incidents, now }) {
  const rows = incidents.map((incident) =>
    element(
      "li",
      incident.planned ? "draining" : "gone",
      element("time", "quiet", timeOf(incident, now)),
      element("div", "", element("b", "", incident.title), incident.why && `: ${incident.why}`, namesOf(incident)),
      element("span", "quiet", costOf(incident)),
      timelineOf(incident),
    ),
  );
  const end = rows.length ? "That is all. Incidents are kept for a week, up to 200 failures." : "Nothing has happened yet.";
  fill(find("#incidents", HTMLElement), [...rows, element("li", "none quiet", end)]);
}
