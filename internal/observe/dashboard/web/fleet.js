// Replicas by stages. A small fleet gets a card for each process. A larger one gets a map with a
// column for each replica, and words only for the process under the pointer and those in trouble.
/** @import { Holder, State } from "./types.js" */

import { counted, element, fill, find } from "./dom.js";

/**
 * @typedef {object} Place One stage of one replica.
 * @property {string} name
 * @property {string} state
 * @property {number} live
 * @property {Holder} [holder]
 * @property {Holder} [newcomer] The process that is taking the name over.
 */

const most = { cardReplicas: 8, cardStages: 6, numberedPlaces: 320, exceptions: 5, emptyReplicas: 32 };
const replicasPerBlock = 10;

const fleet = find("#fleet", HTMLElement);
/** @type {Map<string, HTMLButtonElement>} */
const cells = new Map();
/** @type {Map<string, Place>} */
let places = new Map();
/** @type {string[]} */
let route = [];
let [layoutKey, chosen] = ["", ""];

/**
 * Returns the replicas' numbers, gaps included, so that losing a whole replica shows as a hole.
 * @param {Holder[]} holders
 */
function replicasOf(holders) {
  const present = [...new Set(holders.map((holder) => holder.replica))];
  const span = (present.at(-1) ?? -1) + 1;
  return span - present.length > most.emptyReplicas ? present : Array.from({ length: span }, (_, replica) => replica);
}

/**
 * @param {State} state
 * @returns {{ replica: number, row: Place[] }[]}
 */
function placesOf({ cluster, doubts, model, stages }) {
  const byName = Map.groupBy(cluster.endpoints, (holder) => holder.name);
  const doubted = new Map(doubts.map((doubt) => [`${doubt.name} ${doubt.epoch}`, doubt.state]));
  return replicasOf(cluster.endpoints).map((replica) => ({
    replica,
    row: Array.from({ length: stages }, (_, stage) => {
      const name = `${model}/r${replica}/s${stage}`;
      const [holder, newcomer] = byName.get(name) ?? [];
      const state = holder ? (doubted.get(`${name} ${holder.epoch}`) ?? holder.state) : "gone";
      // The directory shows a dead holder's last load until its lease ends.
      return { name, holder, newcomer, state, live: holder && state !== "gone" ? holder.live : 0 };
    }),
  }));
}

/** @param {Holder} holder */
const processOf = (holder) => `${holder.host ?? "?"}, pid ${holder.pid}`;

/** @param {Place} place */
function describe({ state, live, holder, newcomer }) {
  if (!holder) return "no process holds this name";
  const moving = newcomer ? ` · moving to ${processOf(newcomer)}` : "";
  return `${state} · ${counted(live, "generation")} · epoch ${holder.epoch} · ${processOf(holder)}${moving}`;
}

function showDetail() {
  const place = places.get(chosen);
  fill(find("#detail", HTMLElement), place ? [element("b", "", place.name), ` ${describe(place)}`] : ["Point at a stage to see its holder."]);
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
function contentOf({ state, live, holder, newcomer }, density) {
  if (density !== "cards") return [state === "gone" ? "×" : density === "numbers" ? String(live) : state === "serving" ? "" : "!"];
  if (!holder) return [element("b", "", "–"), element("span", "state", "gone"), element("small", "", "no holder"), element("small", "", "\u00a0")];
  return [
    element("span", "quiet", element("b", "", String(live)), " live"),
    element("span", "state", newcomer ? "moving" : state),
    element("small", "", holder.host ?? "?"),
    element("small", "", `pid ${holder.pid} · epoch ${holder.epoch}`),
  ];
}

/** @param {number} busiest */
function showLegend(busiest) {
  const keys = { load: `0 to ${counted(busiest, "generation")}`, draining: "draining or joining", suspect: "slow or silent", gone: "gone", routed: "your prompt" };
  fill(find("#legend", HTMLElement), Object.entries(keys).map(([kind, text]) => element("span", `key ${kind}`, text)));
}

/** @param {Place[]} troubled */
function showExceptions(troubled) {
  const worstFirst = troubled.toSorted((a, b) => Number(b.state === "gone") - Number(a.state === "gone"));
  const rows = worstFirst.slice(0, most.exceptions).map((place) => element("li", `key ${place.state}`, element("b", "", place.name), ` ${describe(place)}`));
  if (troubled.length > rows.length) rows.push(element("li", "quiet", `and ${troubled.length - rows.length} more that are not serving`));
  fill(find("#exceptions", HTMLElement), rows);
}

/**
 * Outlines the stages that run the operator's prompt.
 * @param {string[]} names
 */
export function showRoute(names) {
  for (const name of route) cells.get(name)?.removeAttribute("data-routed");
  route = names.map((name) => name.replace(/\/incoming$/, ""));
  for (const name of route) cells.get(name)?.setAttribute("data-routed", "");
}

/** @param {State} state */
export function showFleet(state) {
  const replicas = placesOf(state);
  const all = replicas.flatMap(({ row }) => row);
  places = new Map(all.map((place) => [place.name, place]));
  const small = replicas.length <= most.cardReplicas && state.stages <= most.cardStages;
  const density = small ? "cards" : all.length <= most.numberedPlaces ? "numbers" : "dots";
  const key = ["places", ...places.keys()].join();
  if (key !== layoutKey) {
    layoutKey = key;
    layOut(replicas, state.stages, density);
    showRoute(route);
  }

  const busiest = Math.max(1, ...all.map((place) => place.live));
  for (const place of all) {
    const cell = cells.get(place.name);
    if (!cell) continue;
    cell.className = `cell ${place.state}`;
    cell.ariaLabel = `${place.name}: ${describe(place)}`;
    cell.style.setProperty("--load", String(place.live / busiest));
    fill(cell, contentOf(place, density));
  }
  const troubled = all.filter((place) => place.state !== "serving");
  showLegend(busiest);
  showDetail();
  showExceptions(small ? [] : troubled);
  return { serving: all.length - troubled.length, places: all.length };
}
