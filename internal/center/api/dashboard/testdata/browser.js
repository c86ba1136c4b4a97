// Drives the dashboard in Chromium. browser_test.go starts the servers and sets the environment.

import assert from "node:assert/strict";
import { after, describe } from "node:test";
import { browser, checkOnScreen, downloadCSV, saveScreenshot, searchName, testPage, waitForText } from "./page.js";

const { FLEET_URL = "", SMALL_FLEET_URL = "", EMPTY_FLEET_URL = "" } = process.env;

describe("dashboard", () => {
  after(() => browser.close());

  testPage("shows 4,800 neighborhoods on one screen, with every reason", FLEET_URL, async (page) => {
    await waitForText(page, "#history-note", "Of 96 intervals, 0 without a total (shaded) and 18 with a partial sum");
    assert.equal(new URL(page.url()).hash, "");
    assert.deepEqual((await page.locator("#summary strong").allTextContents()).slice(1, 4), ["4,774", "22", "8"]);
    for (const [state, expectedCount] of Object.entries({
      cell: 4800,
      provisional: 22,
      "near-limit": 132,
      overdue: 4,
    })) {
      assert.equal(await page.locator(`#fleet-grid .${state}`).count(), expectedCount, state);
    }
    const lastCell = await page.locator("#fleet-grid .cell").last().boundingBox();
    const feedersHeight = (await page.locator("#feeders-card").boundingBox())?.height ?? 0;
    assert.ok(lastCell && lastCell.width >= 6 && lastCell.y - feedersHeight < 700, JSON.stringify(lastCell));
    await checkOnScreen(page, "#fleet-grid");
    await waitForText(page, ".notice.overdue", "n4797 2 totals since Jan 7, 19:00");
    await waitForText(page, "#fog-legend", "1,196 serving1 degraded3 down");
    await waitForText(page, ".notice.provisional", /published by itself.*relieve its link first.*Repair the meters/);
    await waitForText(page, "#findings", /Repair or swap the meters.*n9 .* meter-9-4/);
    await waitForText(page, "#findings", "fog-2 Its clock is 41 s ahead.");
    await checkOnScreen(page, "#feeders-card");
    await saveScreenshot(page, "fleet");

    await page.click('.cell[data-name="n7"]');
    await waitForText(page, "#history-note", "6 without a total");
    await page.mouse.move(0, 0);
    await page.evaluate(() => scrollTo(0, 0));
    await saveScreenshot(page, "dashboard");
    await page.locator(".notice.provisional").getByRole("button", { name: "15 more" }).click();
    assert.equal(await page.locator(".notice.provisional [data-name]").count(), 22);
  });

  testPage("shows the phases of a neighborhood and of its feeder", SMALL_FLEET_URL, async (page) => {
    await page.click('.cell[data-name="n9"]');
    // In the last interval phase A has 40% of the load, which is 20% above a third.
    await waitForText(page, "#phase-readout", /Phase A: .* Wh\)\sPhase B: .*\sPhase C: .*\sImbalance: 19\.9\d?%$/);
    await page.getByRole("button", { name: "feeder f2" }).click();
    await waitForText(page, "#phase-readout", /Imbalance: 19\.9\d?%\sNot included: 1 total without phases/);
    await page.hover("#phase-chart .u-over");
    await waitForText(page, "#tooltip", /Phase C: .*\sImbalance: /);
    await saveScreenshot(page, "phases");
    await page.click('.cell[data-name="n3"]');
    await page.locator("#phases").waitFor({ state: "hidden" });
  });

  testPage("navigates between groups and intervals, and exports", SMALL_FLEET_URL, async (page) => {
    await page.hover('.cell[data-name="n19"]');
    await waitForText(page, "#tooltip", /n19 on feeder f4\sWithheld, provisional\. More of the enrolled meters/);
    await page.click(".notice.provisional button");
    await page.getByRole("button", { name: "feeder f4" }).click();
    await waitForText(page, "#history-note", "12 with a partial sum");
    await page.emulateMedia({ colorScheme: "dark" });
    await saveScreenshot(page, "small-dark");

    await page.selectOption("#range", "24");
    await waitForText(page, "#history-note", "Of 24 intervals");
    assert.equal((await downloadCSV(page)).match(/^,f4,/gm)?.length, 24);

    await page.click("#load-chart .u-over", { position: { x: 8, y: 40 } });
    await waitForText(page, "#interval-label", /13:30\s–\s13:45/);
    assert.equal(await page.locator(".notice.provisional").count(), 0);
    await waitForText(page, "#summary", "Overdue now8");
    await page.click("#next");
    await waitForText(page, "#interval-label", /13:45\s–\s14:00/);
    await page.click("#live");
    await waitForText(page, "#interval-label", /19:15\s–\s19:30/);
  });

  testPage("keeps the view in the URL", SMALL_FLEET_URL, async (page) => {
    await searchName(page, "N3");
    await waitForText(page, "#history-title", /neighborhood n3$/);
    await page.selectOption("#range", "24");
    await page.click("#previous");
    await page.reload();
    await waitForText(page, "#history-title", /neighborhood n3$/);
    await waitForText(page, "#history-note", "Of 24 intervals");
    await waitForText(page, "#interval-label", /19:00\s–\s19:15/);
    await page.goBack();
    await waitForText(page, "#interval-label", /19:15\s–\s19:30/);
    await page.goBack();
    await waitForText(page, "#history-note", "Of 96 intervals");
    await page.goto(new URL("?feeder=none&time=never&range=7", page.url()).href);
    await waitForText(page, "#history-note", "No feeder is named “none”");
  });

  testPage("ends the curve and the CSV at the chosen time", SMALL_FLEET_URL, async (page) => {
    await searchName(page, "s2");
    await waitForText(page, "#history-title", "substation s2");
    await page.fill("#time", "2027-01-06T22:05");
    await waitForText(page, "#interval-label", /Jan 6, 2027, 22:00\s–\s22:15/);
    await waitForText(page, "#history-note", "Of 11 intervals");
    assert.match(
      await downloadCSV(page),
      /\n,,2027-01-06T22:00:00Z,.*,s2,[\d.]+,0,true,,0,0,,,(,[\d.]+){3},2027-01-06T22:00:00Z,[\d.]+\n$/,
    );
  });

  testPage("finds parts of names, and shows long ones whole", SMALL_FLEET_URL, async (page) => {
    await page.fill("#search", "GARDENS zurich");
    await waitForText(page, "#search-results", /East.*West/);
    await saveScreenshot(page, "search");
    await page.keyboard.press("ArrowDown");
    await page.keyboard.press("Enter");
    await waitForText(page, "#history-title", "neighborhood Zürichberg Gardens West");
    const cell = page.locator('.cell[data-name="n5"]', { hasText: "Gardens West" });
    assert.ok(await cell.evaluate((e) => e.scrollWidth <= e.clientWidth && e.scrollHeight <= e.clientHeight));
  });

  testPage("reaches the values of a curve by keyboard", SMALL_FLEET_URL, async (page) => {
    await waitForText(page, "#history-note", "Of 96 intervals");
    await page.focus("#download");
    for (const key of ["Tab", "Home", "ArrowRight", "ArrowRight", "ArrowLeft"]) await page.keyboard.press(key);
    await waitForText(
      page,
      "#tooltip",
      /Jan 6, 19:45\s–\s20:00 UTC\s[\d.]+ MW \([\d,]+ Wh\), from 9[\d.]+% of the meters/,
    );
    assert.match((await page.getAttribute("#load-chart", "aria-valuetext")) ?? "", /19:45/);
    await page.keyboard.press("Enter");
    await waitForText(page, "#interval-label", /Jan 6, 2027, 19:45/);
  });

  testPage("names what a down node affects, and updates an open tooltip", SMALL_FLEET_URL, async (page) => {
    const node = { node: 0, name: "north", state: "down", neighborhoods: ["n4"], member_count: 0, leader_count: 0 };
    await page.route("**/v1/fog-nodes*", (route) => route.fulfill({ json: { rows: [node] } }));
    await waitForText(page, "#warning", /Fog nodes down: 1 of 1.*no replica left.*: 1/);
    await waitForText(page, "#fog-failures", "Zürichberg Gardens East no replica left");
    await page.hover("#fog-grid .cell");
    await waitForText(page, "#tooltip", "down");
    node.state = "unregistered";
    await waitForText(page, "#tooltip", "unregistered");
    node.state = "serving";
    await page.locator("#warning").waitFor({ state: "hidden" });
  });

  testPage("keeps the form after a server error", EMPTY_FLEET_URL.split("#")[0], async (page) => {
    await page.route("**/v1/info*", (route) => route.fulfill({ status: 503, body: "dial tcp: connection refused" }));
    await page.fill("#token", EMPTY_FLEET_URL.split("#token=")[1]);
    await page.keyboard.press("Enter");
    await waitForText(page, "#error", /^The center is unavailable.*Run fogsum status/);
    assert.equal(await page.isVisible("#sign-in"), true);
    await page.unrouteAll();
    await waitForText(page, "#summary", "Net load");
  });

  testPage("keeps markup in a name as text", SMALL_FLEET_URL, async (page) => {
    const name = '<img src=x onerror=alert(1)>&"';
    await searchName(page, name);
    await waitForText(page, "#history-title", `neighborhood ${name}`);
    assert.equal(await page.locator("main img").count(), 0);
  });

  testPage("fits a phone", SMALL_FLEET_URL, async (page) => {
    await page.setViewportSize({ width: 390, height: 800 });
    await searchName(page, "f11");
    await waitForText(page, "#history-title", "feeder f11");
    await checkOnScreen(page, "#load-chart");
    await saveScreenshot(page, "phone");
    await page.context().setOffline(true);
    await waitForText(page, "#error", "The data below is from");
    await checkOnScreen(page, "#error");
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  });

  testPage("marks its data as stale while the center is unreachable", SMALL_FLEET_URL, async (page) => {
    await waitForText(page, "#summary", "Net load");
    await page.context().setOffline(true);
    await waitForText(page, "#error", "The data below is from");
    await page.context().setOffline(false);
    await page.locator("#error").waitFor({ state: "hidden" });
  });

  testPage("signs in to an empty deployment, and out", EMPTY_FLEET_URL.split("#")[0], async (page) => {
    await page.fill("#token", "wrong");
    await page.keyboard.press("Enter");
    await waitForText(page, "#error", "the token is unknown, expired or revoked");
    await saveScreenshot(page, "sign-in");
    await page.fill("#token", EMPTY_FLEET_URL.split("#token=")[1]);
    await page.keyboard.press("Enter");
    await waitForText(page, "#fleet-grid", "No neighborhood is enrolled");
    assert.equal(await page.locator("#summary strong").first().textContent(), "–");
    assert.equal(await page.isVisible("#error"), false);
    await page.click("#load-chart");
    await saveScreenshot(page, "empty");
    await page.click("#sign-out");
    await page.reload();
    await page.locator("#sign-in").waitFor();
  });
});
