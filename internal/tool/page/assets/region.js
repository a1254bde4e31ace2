// One region's card. Its size does not depend on the number of hosts.

import { bar, chart } from "./chart.js";
import { count, duration, html, percent, plural, rate, seconds } from "./write.js";

const causes = {
  UNREADY_CAUSE_GONE: ["gone", "gone"],
  UNREADY_CAUSE_STALE: ["critical", "too stale to answer"],
  UNREADY_CAUSE_CATCHING_UP: ["warning", "catching up after a start"],
  UNREADY_CAUSE_IN_TRANSITION: ["warning", "starting or stopping"],
};
const causeOf = (hosts) => causes[hosts.cause] ?? ["warning", "not ready"];

export function regionCard(region, { status, history, span }) {
  const limits = { span, target: seconds(status.target), bound: seconds(status.bound) };
  const [kind, state] = condition(region, status.warnings, limits);
  return html("section", { class: "card", "data-region": region.name },
    html("h2", {}, region.name, html("span", { class: `pill ${kind}` }, state)),
    staleness(region),
    chart(region.name, history ?? [], limits),
    hosts(region),
    outlasts(region, seconds(status.bound)),
    status.links.filter((link) => link.to === region.name).map((link) => inbound(link, status.links, region)),
    fact("Backlog", plural(region.backlogRows, "row")),
    region.catchUp && catchUp(region.catchUp),
    fact("Holds", region.relaysUp ? plural(region.rows, "row") : "unknown"),
    fact("Relays", `${region.relaysUp} of ${region.relays} reporting`));
}

function condition(region, warnings, { target, bound }) {
  const has = (code) => warnings.some((warning) => warning.subject === region.name && warning.code === code);
  if (!region.relaysUp) return ["critical", "silent"];
  if (has("rows_unserved")) return ["critical", "refusing lookups"];
  if (has("shard_silent")) return ["critical", "partly silent"];
  if (!region.frontierAge) return [bound ? "critical" : "warning", "no proof yet"];
  if (has("bound_passed")) return ["critical", "past the bound"];
  if (has("bound_near")) return ["critical", "near the bound"];
  return seconds(region.frontierAge) > target ? ["warning", "over the target"] : ["well", "fresh"];
}

function staleness({ frontierAge, silence, relaysUp }) {
  const age = frontierAge ?? silence?.worstAge;
  let note = age ? "stale at worst" : "staleness";
  if (!relaysUp) note += silence ? `; silent for ${duration(seconds(silence.duration))}` : "; not heard from";
  return html("p", { class: "staleness" }, html("b", {}, age ? duration(seconds(age)) : "unknown"), " ", note);
}

function hosts(region) {
  if (!region.relaysUp) return [fact("Hosts", "unknown"), bar([["idle", 1]])];
  return [
    fact("Hosts", `${count(region.hostsReady)} of ${count(region.hosts)} ready`),
    bar([["well", region.hostsReady], ...region.unready.map((some) => [causeOf(some)[0], some.count])]),
    html("ul", { class: "unready" }, region.unready.map((some) => html("li", { class: causeOf(some)[0] },
      html("b", {}, `${count(some.count)} ${causeOf(some)[1]}`),
      some.examples.slice(0, 2).map((example) => html("small", { title: example }, example))))),
  ];
}

const share = (link) => link.usedBitsPerSecond / link.budgetBitsPerSecond;

function inbound(link, links, region) {
  const back = links.find((other) => other.from === link.to && other.to === link.from);
  const used = Math.round(100 * share(link));
  return html("div", { class: "link" },
    fact(`From ${link.from}`, `${used}% of ${rate(link.budgetBitsPerSecond)}${link.unconfirmedBy?.length ? " (unconfirmed)" : ""}`,
      back && region.relaysUp && html("small", {}, ` · ${percent(share(back))} back`)),
    bar([["flow", used], ["idle", 100 - used]]));
}

// How long the region would go on serving if it were cut off now.
function outlasts({ frontierAge }, bound) {
  if (!bound || !frontierAge) return null;
  return fact("Outlasts a cut of", duration(Math.max(0, bound - seconds(frontierAge))));
}

function catchUp({ progress, remaining }) {
  return fact("Catch-up", `${percent(progress)}, ${remaining ? `about ${duration(seconds(remaining))} to go` : "not gaining"}`);
}

const fact = (name, ...value) => html("p", { class: "fact" }, html("span", {}, name), html("span", {}, value));
