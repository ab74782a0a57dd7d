// Builds the page from nodes and never from HTML, so that text stays text.

/**
 * @template {Element} T
 * @param {string} selector
 * @param {new () => T} type
 * @returns {T}
 */
export function find(selector, type) {
  const found = document.querySelector(selector);
  if (!(found instanceof type)) throw new Error(`the page has no ${selector}`);
  return found;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/**
 * Replaces children only if they differ, so that a refresh does not undo a selection or a focus.
 * @param {Element} parent
 * @param {(Node | string)[]} children
 */
export function fill(parent, children) {
  const next = /** @type {Element} */ (parent.cloneNode());
  next.append(...children);
  if (!next.isEqualNode(parent)) parent.replaceChildren(...next.childNodes);
}

/** @type {Set<string>} */
const unfolded = new Set();

/**
 * Hides children behind a summary. What the reader has opened under a key stays open through refreshes.
 * @param {string} key
 * @param {string} summary
 * @param {...(Node | string)} children
 */
export function folded(key, summary, ...children) {
  const details = element("details", "", element("summary", "quiet", summary), ...children);
  details.open = unfolded.has(key);
  details.addEventListener("toggle", () => (details.open ? unfolded.add(key) : unfolded.delete(key)));
  return details;
}

/** @param {number} count */
export const number = (count) => count.toLocaleString("en");

/**
 * @param {number} count
 * @param {string} noun
 */
export const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds >= 7200) return `${Math.round(seconds / 3600)} h`;
  if (seconds >= 120) return `${Math.round(seconds / 60)} min`;
  if (seconds > 0 && seconds < 0.00995) return seconds < 0.00005 ? "0 ms" : `${Number((seconds * 1000).toFixed(1))} ms`;
  return seconds < 1 ? `${Math.round(seconds * 1000)} ms` : `${Number(seconds.toFixed(1))} s`;
}

/** @param {number} share From 0 to 1. */
export const percent = (share) => `${Math.round(share * 100)}%`;

/** @param {number} bytes */
export function size(bytes) {
  const power = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), 3);
  return `${Number((bytes / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB"][power]}`;
}

/**
 * A bar of parts side by side. Each has a class, a share of the bar's width, and words for the pointer.
 * @param {{ kind: string, share: number, title: string }[]} parts
 */
export function bar(parts) {
  const pieces = parts.map(({ kind, share, title }) => {
    const piece = element("i", kind);
    piece.style.width = `${(100 * share).toFixed(1)}%`;
    piece.title = title;
    return piece;
  });
  return element("span", "bar", ...pieces);
}

/** @param {Record<string, string>} words By class. */
export const keys = (words) => Object.entries(words).map(([kind, text]) => element("span", `key ${kind}`, text));
