// Elements and words. Text from the cluster only ever becomes text nodes, never markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter(Boolean));
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Replaces an element's children only if they differ, so that text which stands still can be selected.
// A list inside it stays where it was scrolled to.
export function show(parent, children) {
  const same = children.length === parent.children.length && children.every((child, i) => child.isEqualNode(parent.children[i]));
  if (same) return;
  const { scrollLeft = 0, scrollTop = 0 } = parent.querySelector(".rows") ?? {};
  parent.replaceChildren(...children);
  parent.querySelector(".rows")?.scrollTo(scrollLeft, scrollTop);
}

// A protobuf duration such as "1.5s". An absent one is NaN, which no comparison passes.
export const seconds = (text) => parseFloat(text);

export function duration(total) {
  if (total < 10) return `${+total.toFixed(1)} s`;
  const whole = Math.round(total);
  if (whole < 120) return `${whole} s`;
  const [major, minor, units] = whole < 7200 ? [whole, "s", "min"] : [Math.round(whole / 60), "min", "h"];
  return `${Math.floor(major / 60)} ${units}` + (major % 60 ? ` ${major % 60} ${minor}` : "");
}

export const count = (n) => Number(n).toLocaleString("en", Number(n) < 1e6 ? {} : { notation: "compact", maximumSignificantDigits: 3 });
export const plural = (n, word) => `${count(n)} ${word}${Number(n) === 1 ? "" : "s"}`;
export const percent = (share) => `${Math.round(100 * share)}%`;

export function rate(bits) {
  const [scale, unit] = bits >= 1e9 ? [1e9, "Gbps"] : bits >= 1e6 ? [1e6, "Mbps"] : [1e3, "kbps"];
  return `${+(bits / scale).toPrecision(3)} ${unit}`;
}
