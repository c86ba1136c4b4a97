// Checks the feeders, and each case in which the page could look healthier than the system.
// browser_test.go starts the server, with 48 neighborhoods on 12 feeders.

import assert from "node:assert/strict";
import { after, describe } from "node:test";
import { browser, checkOnScreen, PHONE, saveScreenshot, testPage, waitForText } from "./page.js";

/** @typedef {import("playwright-core").Page} Page */

const { FLEET_URL = "" } = process.env;

/** @type {(page: Page, path: string, rows: object[]) => Promise<unknown>} */
const replaceRows = (page, path, rows) => page.route(`**/v1/${path}*`, (route) => route.fulfill({ json: { rows } }));

/** @type {(node: number, state: string, neighborhoods: string[]) => object} */
const createNode = (node, state, neighborhoods) => ({ node, name: "", state, neighborhoods });

describe("health", () => {
  after(() => browser.close());

  for (const [name, device] of Object.entries({ desktop: {}, phone: PHONE })) {
    testPage(
      `ranks the feeders on the first screen of a ${name}`,
      FLEET_URL,
      async (page) => {
        await waitForText(page, "#feeder-legend", "1 overloaded2 high2 incomplete6 normal1 unrated");
        const tiles = await page.locator(".feeder").allTextContents();
        assert.match(tiles[0], /^f31\d\d% overloaded1\.\d+ MW of 1\.52 MW$/);
        assert.match(tiles[1], /^f29\d% high/);
        assert.deepEqual(tiles.slice(3, 5), ["f11incompletelacks a total", "f4incompletelacks a total"]);
        await checkOnScreen(page, ".feeder.overloaded");
        await saveScreenshot(page, `feeders-${name}`);
        await page.click("#feeder-peak");
        await waitForText(page, ".feeder.overloaded", /of 1\.52 MW at Jan 7, 18:\d\d/);
        await page.click("#feeder-controls button");
        await waitForText(page, '.feeder[data-name="f4"]', /^f4incomplete.*, 12 intervals incomplete$/);
        await saveScreenshot(page, `feeders-peak-${name}`);
        await page.reload();
        await page.locator('#feeder-peak[aria-pressed="true"]').waitFor();
        await page.click(".feeder.overloaded");
        await waitForText(page, "#history-title", "feeder f3");
        assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
      },
      device,
    );
  }

  testPage("lists the withheld totals of other intervals", FLEET_URL, async (page) => {
    await waitForText(page, "#summary", "1 provisional, 0 final, and 17 at other times");
    await replaceRows(page, "overdue", []);
    await page.fill("#time", "2027-01-06T22:05");
    await waitForText(page, "#interval-label", /Jan 6, 2027, 22:00/);
    await waitForText(page, "#summary", "0 provisional, 0 final, and 18 at other times");
    await waitForText(page, ".notice.backlog", /n19 12 totals since Jan 7, 16:30n7 6 totals since/);
    assert.doesNotMatch((await page.textContent("#attention")) ?? "", /No total/);
  });

  testPage("says that a node's state is unknown after a restart", FLEET_URL, async (page) => {
    await replaceRows(page, "fog-nodes", [createNode(0, "unknown", ["n0"]), createNode(1, "serving", ["n0"])]);
    await waitForText(page, "#warning", "Fog nodes not heard from since the center restarted: 1 of 2.");
    await waitForText(page, "#fog-legend", "1 unknown1 serving");
    assert.doesNotMatch((await page.textContent("#fog-failures")) ?? "", /Every node/);
  });

  testPage("lists a neighborhood without any replica before it cuts a list", FLEET_URL, async (page) => {
    const served = Array.from({ length: 11 }, (_, index) => `n${index + 10}`);
    const stopped = Array.from({ length: 30 }, (_, node) => createNode(node, "down", served));
    await replaceRows(page, "fog-nodes", [
      ...stopped,
      createNode(30, "down", [...served, "n40"]),
      createNode(31, "serving", served),
    ]);
    await waitForText(page, "#fog-failures .notice:first-child", /^fog-30 is down.*replicas\.n40 no replica leftn10/);
  });

  testPage("collapses 4,800 collectors again", FLEET_URL, async (page) => {
    const collector = { prefix: "nat", state: "on_time", meter_count: 9, report_count: 9, deadline_ms: 120_000 };
    const rows = Array.from({ length: 4800 }, (_, index) => ({ ...collector, mesh: `s${index}`, completion_ms: 900 }));
    const withheld = { state: "withheld", report_count: 0, completion_ms: 0, withheld_count: 2, interval_count: 4 };
    await replaceRows(page, "collectors", [...rows, { ...collector, mesh: "dark", ...withheld }]);
    await page.reload();
    await waitForText(page, "#collectors tr:first-child", "dark nat0 of 9– –– of 120 swithheld in 2 of 4");
    await page.click("#collector-controls button");
    assert.equal(await page.locator("#collectors tr").count(), 4801);
    await checkOnScreen(page, "#collector-controls button");
    await page.keyboard.press("Enter");
    assert.equal(await page.locator("#collectors tr").count(), 7);
    await checkOnScreen(page, "#collector-controls button");
  });

  for (const [path, cardID] of Object.entries({
    totals: "fleet-card",
    overdue: "attention-card",
    provisional: "attention-card",
    feeders: "feeders-card",
    rollups: "history-card",
    "fog-nodes": "fog-card",
    findings: "findings-card",
    collectors: "collectors-card",
  })) {
    testPage(`loses only its own card if the request for ${path} fails`, FLEET_URL, async (page) => {
      await waitForText(page, "#summary", "Net load");
      await page.route(`**/v1/${path}*`, (route) => route.fulfill({ status: 500 }));
      await page.reload();
      await waitForText(page, `#${cardID} .failure`, "its state is unknown");
      await page.locator(`#${cardID}.unavailable:not([hidden])`).waitFor();
      await waitForText(page, "#partial", /^Not loaded: [a-z ]+\. The center could not answer/);
      await page.locator(path === "totals" ? "#load-chart canvas" : "#fleet-grid").waitFor();
      if (path === "overdue") await waitForText(page, "#summary", "Overdue now–");
      if (path === "totals") await waitForText(page, "#summary", "Withheld–unavailable");
      await saveScreenshot(page, `failed-${path}`);
      await page.unrouteAll();
      await page.locator("#partial").waitFor({ state: "hidden" });
      await page.locator(".failure").first().waitFor({ state: "detached" });
      assert.ok(((await page.locator("#load-chart canvas").boundingBox())?.width ?? 0) > 500);
    });
  }

  testPage("keeps refreshing while one request hangs, and shows its late answer", FLEET_URL, async (page) => {
    await waitForText(page, "#summary", "Net load");
    /** @type {import("playwright-core").Route[]} */
    const heldRoutes = [];
    await page.route("**/v1/fog-nodes*", (route) => void heldRoutes.push(route));
    await waitForText(page, "#partial", "Not loaded: fog nodes. The center has not answered yet.");
    await waitForText(page, "#fog-card .failure", "its state is unknown");
    for (let count = 0; count < 3; count++) await page.waitForRequest("**/v1/overdue*");
    assert.equal(heldRoutes.length, 1);
    await heldRoutes[0].continue();
    await page.locator("#partial").waitFor({ state: "hidden" });
  });

  testPage("marks its data as stale while the center hangs", FLEET_URL, async (page) => {
    await waitForText(page, "#summary", "Net load");
    /** @type {import("playwright-core").Route[]} */
    const heldRoutes = [];
    await page.route("**/v1/info*", (route) => void heldRoutes.push(route));
    await waitForText(page, "#error", /^The center has not answered yet.*The data below is from/);
    await heldRoutes[0].continue();
    await page.locator("#error").waitFor({ state: "hidden" });
  });

  testPage("keeps the focus on a feeder whose tile changes and moves", FLEET_URL, async (page) => {
    await page.focus('.feeder[data-name="f3"]');
    const load = { state: "high", load_kw: 90, rating_kw: 100, loading_percent: 90, incomplete_count: 0 };
    await replaceRows(page, "feeders", [
      { ...load, feeder: "f2" },
      { ...load, feeder: "f3" },
    ]);
    await waitForText(page, "#feeder-legend", /^2 high$/);
    await page.keyboard.press("Enter");
    await waitForText(page, "#history-title", "feeder f3");
  });

  testPage("keeps the keyboard's cursor on its interval when the curve moves", FLEET_URL, async (page) => {
    await waitForText(page, "#history-note", "Of 96 intervals");
    await page.focus("#load-chart");
    for (const key of ["End", "ArrowLeft", "ArrowLeft"]) await page.keyboard.press(key);
    await page.route("**/v1/info*", async (route) => {
      const info = await (await route.fetch()).json();
      await route.fulfill({ json: { ...info, now: new Date(Date.parse(info.now) - info.interval_ms).toISOString() } });
    });
    await waitForText(page, "#history-note", "Of 95 intervals");
    await page.keyboard.press("Enter");
    await waitForText(page, "#interval-label", /18:45\s–\s19:00/);
  });

  testPage(
    "shows a tapped value whole, and both arrows in one row, on a small phone",
    FLEET_URL,
    async (page) => {
      await page.click('.cell[data-name="n9"]');
      await waitForText(page, "#phase-readout", "Imbalance");
      await page.locator("#load-chart").evaluate((chart) => chart.scrollIntoView({ block: "end" }));
      await page.tap("#load-chart .u-over");
      await page.getByRole("button", { name: "Go to this time" }).waitFor();
      await saveScreenshot(page, "tapped");
      await checkOnScreen(page, "#history-readout");
      await page.locator("#phase-chart").evaluate((chart) => chart.scrollIntoView({ block: "end" }));
      await page.tap("#phase-chart .u-over");
      await checkOnScreen(page, "#phase-readout");
      const [previous, next] = await Promise.all(["#previous", "#next"].map((id) => page.locator(id).boundingBox()));
      assert.equal(previous?.y, next?.y);
    },
    { ...PHONE, viewport: { width: PHONE.viewport.width, height: 664 }, timezoneId: "Australia/Adelaide" },
  );

  testPage("asks for no sign-in after a reload during an outage", FLEET_URL, async (page) => {
    await waitForText(page, "#summary", "Net load");
    await page.route("**/v1/*", (route) => route.fulfill({ status: 503 }));
    await page.reload();
    await waitForText(page, "#error", /^The center is unavailable.*keeps trying/);
    assert.equal(await page.isVisible("#sign-in"), false);
    await page.unrouteAll();
    await waitForText(page, "#summary", "Net load");
  });

  testPage("reaches each cell of the grid by keyboard", FLEET_URL, async (page) => {
    await page.focus("#feeder-controls button");
    await page.keyboard.press("Tab");
    await waitForText(page, "#tooltip", "n0 on feeder f0");
    for (const key of ["End", "ArrowLeft"]) await page.keyboard.press(key);
    await waitForText(page, "#tooltip", "n46 on feeder f11");
    const getTop = async () => (await page.locator("#fleet-grid .cursor").boundingBox())?.y ?? 0;
    const bottom = await getTop();
    await page.keyboard.press("ArrowUp");
    assert.ok((await getTop()) < bottom);
    for (const key of ["Home", "ArrowLeft", "ArrowRight", "ArrowRight"]) await page.keyboard.press(key);
    const activeID = await page.getAttribute("#fleet-grid", "aria-activedescendant");
    assert.match((await page.getAttribute(`#${activeID}`, "aria-label")) ?? "", /^n2 on feeder f0/);
    await saveScreenshot(page, "grid-keyboard");
    await page.keyboard.press("Enter");
    await waitForText(page, "#history-title", /neighborhood n2$/);
  });
});
