// Calls the gateway with the operator's token. The token arrives in the URL's fragment, which no
// server sees, and stays in this tab's storage, which no other origin can read.

const storageKey = "baton-operator-token";

/** The gateway wants another token. */
export class Locked extends Error {}

/** The gateway has said no, and why. */
export class Refused extends Error {}

const silence = "the gateway does not answer";

/** @param {string} token */
export function setToken(token) {
  sessionStorage.setItem(storageKey, encodeURIComponent(token.trim())); // so that a stray character cannot break a header
}

export const hasToken = () => sessionStorage.getItem(storageKey) !== null;

/** Takes a token out of the address bar, where others could see it. */
export function adoptToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token !== null) {
    setToken(token);
    history.replaceState(null, "", location.pathname);
  }
}

/**
 * Returns the link that signs this tab's operator in at another gateway, whose storage is its own.
 * @param {string} url
 */
export const withToken = (url) => new URL(`#token=${sessionStorage.getItem(storageKey) ?? ""}`, url).href;

/**
 * @param {string} path
 * @param {RequestInit} options
 */
export async function call(path, options) {
  const reply = await fetch(path, { ...options, headers: { Authorization: `Bearer ${sessionStorage.getItem(storageKey) ?? ""}` } });
  if (reply.status === 401) throw new Locked("That is not this cluster’s operator token.");
  if (!reply.ok) {
    // The gateway explains itself in plain text. Anything else is a proxy's page.
    const plain = reply.headers.get("Content-Type")?.startsWith("text/plain");
    throw new Refused(plain ? (await reply.text()).trim().slice(0, 300) : silence);
  }
  return reply;
}

/**
 * Yields each whole line of a reply as it arrives.
 * @param {Response} reply
 */
export async function* lines(reply) {
  const reader = reply.body?.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (let part = await reader?.read(); part && !part.done; part = await reader?.read()) {
    const whole = (rest + part.value).split("\n");
    rest = whole.pop() ?? "";
    yield* whole;
  }
}

/**
 * Says what went wrong, and never in the browser's own words.
 * @param {unknown} error
 */
export const explain = (error) => (error instanceof Refused || error instanceof Locked ? error.message : silence);
