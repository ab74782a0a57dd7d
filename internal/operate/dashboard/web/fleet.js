// Replicas by stages. A small fleet gets a card for each process. A larger one gets a map with a
// column for each replica, and words only for the process under the pointer and those in trouble.
/** @import { Finding, Holder, Row, State } from "./types.js" */

import { counted, element, fill, find, folded, keys } from "./dom.js";
import { findingsByName } from "./findings.js";
import { useBar, usesInWords } from "./uses.js";

/**
 * @typedef {object} Place One stage of one replica.
 * @property {string} name
 * @property {string} state A process's state, or "vacant" if none is expected.
 * @property {number} [live] Unknown while the directory does not answer.
 * @property {Holder} [holder]
 * @property {Row} [time] What its holder has been doing.
 * @property {Finding} [finding] One that names its holder.
 * @property {Holder} [newcomer] The process that is taking the name over.
 */

const most = { cardReplicas: 8, numberedPlaces: 320, exceptions: 5 };
const replicasPerBlock = 10;
// In pixels.
const [narrowestCard, labelWidth] = [74, 20];

const fleet = find("#fleet", HTMLElement);
/** @type {Map<string, HTMLButtonElement>} */
const cells = new Map();
/** @type {Map<string, Place>} */
let places = new Map();
/** @type {string[]} */
let route = [];
let [layoutKey, chosen] = ["", ""];

/** @param {string} state */
export const wordFor = (state) => ({ gone: "missing", slowed: "slow" })[state] ?? state;

/** @param {string} name A holder's, which may be a guest's. */
const placeOf = (name) => name.replace(/\/guest-[^/]*$/, "");

/**
 * @param {State} state
 * @returns {{ replica: number, row: Place[] }[]}
 */
function placesOf({ cluster, model, stages, stale, time }) {
  const [rows, findings] = [new Map(time?.processes.map((row) => [row.name, row])), findingsByName(time)];
  const holders = cluster.endpoints.filter((holder) => holder.name.startsWith(`${model}/r`));
  const byName = Map.groupBy(holders, (holder) => holder.name);
  const byPlace = new Map(holders.map((holder) => [placeOf(holder.name), holder]));
  return [...new Set(holders.map((holder) => holder.replica))].map((replica) => ({
    replica,
    row: Array.from({ length: stages }, (_, stage) => {
      const name = `${model}/r${replica}/s${stage}`;
      const [holder, newcomer] = byName.get(name) ?? [byPlace.get(name)];
      const state = holder?.state === "serving" && holder.reason ? "doubted" : (holder?.state ?? "vacant");
      return { name, holder, newcomer, state, live: stale ? undefined : holder?.live, time: rows.get(holder?.name ?? ""), finding: findings.get(holder?.name ?? "") };
    }),
  }));
}

/** @param {number} [live] */
export const loadOf = (live) => (live === undefined ? "load unknown" : counted(live, "generation"));

/** @param {Holder} holder */
const processOf = (holder) => `${holder.host ?? "?"}, pid ${holder.pid}`;

/** @param {Holder} holder */
const termOf = (holder) => (placeOf(holder.name) === holder.name ? `epoch ${holder.epoch}` : "guest");

/** @param {Place} place */
function describe({ state, live, holder, newcomer }) {
  if (!holder) return "no process holds this name";
  if (state === "gone") return `missing · was on ${processOf(holder)}`;
  const moving = newcomer ? ` · moving to ${processOf(newcomer)}` : "";
  const why = holder.reason ? `: ${holder.reason}` : "";
  return `${holder.state}${why} · ${loadOf(live)} · ${termOf(holder)} · ${processOf(holder)}${moving}`;
}

function showDetail() {
  const place = places.get(chosen);
  fill(find("#detail", HTMLElement), place ? [element("b", "", place.name), ` ${describe(place)}`, place.time ? ` · ${usesInWords(place.time)}` : ""] : ["Point at a stage to see its holder."]);
}

/** @param {Place} place */
function newCell({ name }) {
  const cell = element("button", "");
  cell.dataset.name = name;
  for (const event of ["pointerenter", "focus"]) {
    cell.addEventListener(event, () => {
      chosen = name;
      showDetail();
    });
  }
  cells.set(name, cell);
  return cell;
}

/**
 * @param {ReturnType<typeof placesOf>} replicas
 * @param {number} stages
 * @param {string} density
 */
function layOut(replicas, stages, density) {
  cells.clear();
  fleet.className = density;
  fleet.style.setProperty("--stages", String(stages));
  const label = (/** @type {string} */ text) => element("span", "label quiet", text);
  if (replicas.length === 0) {
    fleet.replaceChildren(label("No stage is running."));
  } else if (density === "cards") {
    const headings = Array.from({ length: stages }, (_, stage) => label(`stage ${stage}`));
    fleet.replaceChildren(label(""), ...headings, ...replicas.flatMap(({ replica, row }) => [label(`r${replica}`), ...row.map(newCell)]));
  } else {
    const blocks = Map.groupBy(replicas, (_, index) => Math.floor(index / replicasPerBlock));
    fleet.replaceChildren(
      ...[...blocks.values()].map((block) =>
        element("div", "", label(`r${block[0]?.replica}–${block.at(-1)?.replica}`), element("div", "block", ...block.flatMap(({ row }) => row.map(newCell)))),
      ),
    );
  }
}

/**
 * @param {Place} place
 * @param {string} density
 */
function contentOf({ state, live, holder, newcomer, time, finding }, density) {
  if (!holder) return density === "cards" ? [element("small", "", "vacant")] : [];
  if (density !== "cards") return [state === "gone" ? "×" : density === "numbers" ? String(live ?? "?") : state === "serving" ? "" : "!"];
  return [
    element("span", "quiet", element("b", "", String(live ?? "?")), element("span", "unit", " live")),
    element("span", "state", newcomer ? "moving" : state === "serving" && finding ? "slow" : wordFor(state)),
    element("small", "", holder.host ?? "?"),
    element("small", "process", element("span", "", `pid ${holder.pid}`), " ", element("span", "", termOf(holder))),
    ...(time ? [useBar(time)] : []),
  ];
}

/** @param {number} busiest */
function showLegend(busiest) {
  const words = { load: `0 to ${counted(busiest, "generation")}`, draining: "draining", doubted: "slow or doubted", gone: "missing or unusable", routed: "your prompt" };
  fill(find("#legend", HTMLElement), keys(words));
}

/**
 * What an operator has asked for comes last, so that a cordoned zone hides no fault.
 * @param {Place} place
 */
const gravity = ({ state }) => (state === "gone" ? 3 : state === "doubted" ? 1 : ["cordoned", "draining", "joining"].includes(state) ? 0 : 2);

/** @param {Place[]} troubled */
function showExceptions(troubled) {
  const worstFirst = troubled.toSorted((a, b) => gravity(b) - gravity(a));
  const rows = worstFirst.map((place) => element("li", `key ${place.state}`, element("b", "", place.name), ` ${describe(place)}`));
  const rest = rows.splice(most.exceptions);
  if (rest.length) rows.push(element("li", "", folded("exceptions", `and ${rest.length} more`, element("ul", "", ...rest))));
  fill(find("#exceptions", HTMLElement), rows);
}

/**
 * Outlines the stages that run the operator's prompt.
 * @param {string[]} names
 */
export function showRoute(names) {
  for (const name of route) cells.get(name)?.removeAttribute("data-routed");
  route = names.map(placeOf);
  for (const name of route) cells.get(name)?.setAttribute("data-routed", "");
}

/** @param {State} state */
export function showFleet(state) {
  const replicas = placesOf(state);
  const all = replicas.flatMap(({ row }) => row);
  places = new Map(all.map((place) => [place.name, place]));
  const small = replicas.length <= most.cardReplicas && state.stages * narrowestCard <= fleet.clientWidth - labelWidth;
  const density = small ? "cards" : all.length <= most.numberedPlaces ? "numbers" : "dots";
  const key = [density, ...places.keys()].join();
  if (key !== layoutKey) {
    layoutKey = key;
    layOut(replicas, state.stages, density);
    showRoute(route);
  }

  const busiest = Math.max(1, ...all.map((place) => place.live ?? 0));
  for (const place of all) {
    const cell = cells.get(place.name);
    if (!cell) continue;
    cell.className = `cell ${place.state}${place.state === "serving" && place.finding ? " slowed" : ""}`;
    cell.ariaLabel = `${place.name}: ${describe(place)}`;
    cell.style.setProperty("--load", String((place.live ?? 0) / busiest));
    fill(cell, contentOf(place, density));
  }
  const troubled = all.filter((place) => place.holder && place.state !== "serving");
  showLegend(busiest);
  showDetail();
  showExceptions(small ? troubled.filter((place) => place.holder?.reason) : troubled);
  const holders = all.flatMap((place) => place.holder ?? []);
  return { serving: holders.filter((holder) => holder.state === "serving").length, expected: holders.length };
}
