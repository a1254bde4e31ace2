// The demo's addition to the status page: a switch for each link and node, and one for `precision: auto`.

import { html, show } from "../write.js";

const sites = html("div", { class: "sites" });
document.head.append(html("link", { rel: "stylesheet", href: "demo/switches.css" }));
document.querySelector("header").after(html("section", { id: "switches", class: "card" },
  html("h2", {}, "Break something", html("small", {}, "Click to cut a link or kill a node, and again to bring it back.")),
  sites));

// The button stays in place while the figures beside it change, so that no click is lost.
const auto = html("button", { role: "switch", "aria-checked": false, "data-switch": "auto" }, "precision: auto");
const readers = html("p", { id: "readers" });
auto.onclick = () => fetch(`demo/auto/${auto.ariaChecked === "true" ? "off" : "on"}`, { method: "POST" }).then(refresh);
document.querySelector("header").after(html("section", { id: "auto", class: "card" },
  html("h2", {}, "Make it fresher", html("small", {}, "Round each weight just enough to fit the thinnest link, and watch the staleness fall.")),
  html("div", {}, auto, readers)));

async function refreshAuto() {
  const { on, staleness } = await (await fetch("demo/auto")).json();
  auto.ariaChecked = on;
  show(readers, [html("span", {}, "Mean staleness that readers measure"), ...Object.entries(staleness).map(([region, seconds]) =>
    html("span", { "data-reader": region }, `${region} `, html("b", {}, seconds === null ? "refused" : `${seconds.toFixed(2)} s`)))]);
}

function button({ name, site, link, on }) {
  const element = html("button", { class: on ? "well" : "critical", role: "switch", "aria-checked": on, "data-switch": name },
    link ? "link" : name.replace(`${site}-`, ""));
  element.onclick = () => fetch(`demo/${name}/${on ? "off" : "on"}`, { method: "POST" }).then(refresh);
  return element;
}

async function refresh() {
  await refreshAuto();
  const switches = await (await fetch("demo/switches")).json();
  show(sites, Object.entries(Object.groupBy(switches, (one) => one.site))
    .map(([site, some]) => html("p", {}, html("span", {}, site), some.map(button))));
}

refresh();
setInterval(refresh, 1000);
