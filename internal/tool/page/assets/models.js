// The cards of a cluster that has several models, or several releases. Each has a column for every region.

import { duration, html, percent, seconds } from "./write.js";

function card(title, headings, rows) {
  return html("section", { class: "card" },
    html("h2", {}, title),
    html("div", { class: "rows even" }, html("table", {},
      html("tr", {}, headings.map((heading) => html("th", {}, heading))),
      rows.map((cells) => html("tr", {}, cells.map((cell) => html("td", {}, cell)))))));
}

export function modelsCard(models) {
  const regions = models[0].regions.map((region) => `Staleness in ${region.name}`);
  return card("Models", ["Model", "Share", "Target", "Bound", ...regions], models.map((model) => [
    model.name, percent(model.share), duration(seconds(model.target)), seconds(model.bound) ? duration(seconds(model.bound)) : "off",
    ...model.regions.map((region) => staleness(seconds(region.frontierAge), seconds(model.target))),
  ]));
}

function staleness(age, target) {
  if (Number.isNaN(age)) return "unknown";
  return html("span", age > target ? { class: "warning" } : {}, duration(age));
}

export function releasesCard(releases) {
  const regions = releases[0].regions.map((there) => there.region);
  return card("Releases", ["Release", "Model", "State", ...regions], releases.map((release) => [
    release.name, release.model || "base", release.state.replace("RELEASE_STATE_", "").toLowerCase(), ...release.regions.map(standing),
  ]));
}

function standing({ live, ready, next, read, silent }) {
  const words = [live ? "live" : ready && "ready", silent && "silent", next && "next", read && "in use"];
  return words.filter(Boolean).join(", ") || "not ready";
}
