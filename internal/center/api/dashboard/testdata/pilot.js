// Drives the dashboard on the six neighborhoods that pilot_test.go describes.

import assert from "node:assert/strict";
import { after, describe } from "node:test";
import {
  browser,
  checkOnScreen,
  downloadCSV,
  PHONE,
  saveScreenshot,
  searchName,
  testPage,
  waitForText,
} from "./page.js";

/** @typedef {import("playwright-core").Page} Page */

const { PILOT_URL = "", CHANGING_URL = "", CONTROL_URL = "" } = process.env;
const METER_ID = "E0042/<b>&1";

/** @type {(action: "publish" | "advance" | "rename") => Promise<unknown>} */
const changeState = (action) => fetch(`${CONTROL_URL}/${action}`, { method: "POST" });

/** @type {(page: Page, path: string) => Promise<unknown>} */
const failRequests = (page, path) => page.route(`**/v1/${path}`, (route) => route.fulfill({ status: 503 }));

/** @type {(page: Page, chart: string, fraction: number) => Promise<void>} */
async function tapChart(page, chart, fraction) {
  const area = page.locator(`${chart} .u-over`);
  const width = (await area.boundingBox())?.width ?? 0;
  await area.tap({ position: { x: fraction * width, y: 20 } });
}

describe("pilot", () => {
  after(() => browser.close());

  testPage("judges each total by its own limit and deadline", PILOT_URL, async (page) => {
    await waitForText(page, "#summary", "max 130 s, 1 late");
    const states = await page
      .locator("#fleet-grid .cell")
      .evaluateAll((cells) => cells.map((cell) => cell.classList[1]));
    assert.deepEqual(states, ["published", "near-limit", "provisional", "pending", "overdue"]);
    assert.equal(await page.getAttribute("#dropout-chart", "aria-description"), "min limit 2%, max limit 10%");
    assert.match(
      (await page.getAttribute("#latency-chart", "aria-description")) ?? "",
      /max cutoff 70 s, min deadline 120 s, max deadline 180 s/,
    );
    await page.click('.cell[data-name="n1"]');
    await waitForText(page, "#missing-title", "the limit of 2%");
    await waitForText(page, "#history-readout", /A total needs 98\.\sPublished after 130 s\. Its deadline is 180 s/);
    await saveScreenshot(page, "pilot");
    await page.fill("#time", "2027-01-07T02:45");
    await waitForText(page, "#missing-title", "the limit of 10%");
    await page.locator('.cell.published[data-name="n1"]').waitFor();
  });

  testPage("counts silent meters, and blames the replicas that are down", PILOT_URL, async (page) => {
    await waitForText(page, "#findings h3", "Silent meters 5 meters in 2 neighborhoods");
    await waitForText(page, "#warning", /2 of 3\. Neighborhoods without a majority of their replicas.*: 2\./);
    await waitForText(page, "#fog-failures", "n4 1 of 3 replicas left");
    await waitForText(page, ".notice.overdue", /no majority.*Start or reconnect the absent replicas/);
  });

  testPage("shows that a neighborhood is closed", PILOT_URL, async (page) => {
    await page.fill("#search", "n2");
    await waitForText(page, "#search-results", "n2 neighborhood, closed since Jan 7, 04:00");
    await page.keyboard.press("Enter");
    await waitForText(page, "#history-title", "neighborhood n2 closed since Jan 7, 04:00");
    await waitForText(page, "#history-readout", /05:45\s–\s06:00 UTC\sNo meter is enrolled in this interval: closed/);
    await saveScreenshot(page, "closed");
    await page.getByRole("button", { name: "Go to its last total" }).click();
    await waitForText(page, "#history-readout", /03:45\s–\s04:00.*\s.*\(11,503 Wh\)/);
  });

  testPage("shows a feeder's exact energy", PILOT_URL, async (page) => {
    await searchName(page, "f0");
    await waitForText(
      page,
      "#history-readout",
      /98\.4 kW \(24,603 Wh\), from 99% of the meters\.\sSum of 2 totals\.\sFinal/,
    );
  });

  testPage("tells provisional from final, and shows a late total without a reload", CHANGING_URL, async (page) => {
    await searchName(page, "f1");
    await waitForText(page, "#summary", "Withheld11 provisional, 0 final");
    await waitForText(page, ".notice.provisional", /Withheld, provisional: dropout.*published by itself.*n3 50%/);
    await waitForText(page, "#history-readout", /Of 1 total: 1 withheld provisionally\.\sNot final/);
    await page.click(".notice.provisional button");
    await waitForText(page, "#history-readout", "Withheld, provisional.");
    assert.match(await downloadCSV(page), /,withheld,dropout,.*,false,false,+\n$/);
    await changeState("publish");
    await waitForText(page, "#history-readout", "(7,777 Wh)");
    await waitForText(page, "#summary", "0 provisional, 0 final");
    assert.equal(await page.locator("#attention .provisional, #fleet-grid .provisional").count(), 0);
    await page.fill("#time", "2027-01-07T01:00");
    await waitForText(page, "#summary", "0 provisional, 1 final");
    await waitForText(page, "#history-readout", "Withheld, final.");
    assert.doesNotMatch((await page.textContent(".notice.withheld")) ?? "", /published by itself/);
  });

  testPage(
    "keeps a tapped value readable, also when the live view moves on",
    CHANGING_URL,
    async (page) => {
      await searchName(page, "n0");
      await waitForText(page, "#history-title", "neighborhood n0");
      await waitForText(page, "#history-note", "Tap one to read it.");
      const url = page.url();
      await tapChart(page, "#load-chart", 8.5 / 24);
      const expectedText = /02:00\s–\s02:15 UTC\s43\.2 kW \(10,801 Wh\)/;
      await waitForText(page, "#history-readout", expectedText);
      await checkOnScreen(page, "#history-readout");
      await checkOnScreen(page, "#load-chart");
      await saveScreenshot(page, "phone-tap");
      await changeState("advance");
      await waitForText(page, "#interval-label", /06:00\s–\s06:15/);
      assert.match((await page.textContent("#history-readout")) ?? "", expectedText);
      assert.equal(await page.isVisible("#tooltip"), false);
      assert.equal(page.url(), url);

      await tapChart(page, "#missing-chart", 0.5 / 25);
      await waitForText(page, "#history-readout", "(10,001 Wh)");
      await page.getByRole("button", { name: "Go to this time" }).tap();
      await waitForText(page, "#interval-label", /00:00\s–\s00:15/);
      await tapChart(page, "#dropout-chart", 0.5 / 16);
      await waitForText(page, "#tooltip", /0% to 1% missing\sNeighborhoods: 6/);
      await tapChart(page, "#latency-chart", 0.25);
      await waitForText(page, "#tooltip", /45 s after the close\s4 of 6 published/);
      await checkOnScreen(page, "#tooltip");
    },
    PHONE,
  );

  testPage(
    "finds a meter, and shows the totals that contain it",
    PILOT_URL,
    async (page) => {
      await page.fill("#search", ` ${METER_ID} `);
      await page.getByRole("option", { name: `${METER_ID} meter in n1, quarantined` }).tap();
      await waitForText(page, "#meter-title", `Meter ${METER_ID} quarantined`);
      await checkOnScreen(page, "#meter-card");
      await waitForText(page, "#history-title", "neighborhood n1");
      await page.reload();
      await waitForText(
        page,
        "#meter",
        /Missing from 3 totals since\. Repair.*n2 from Jan 7, 00:00 until Jan 7, 04:00n1/,
      );
      await waitForText(page, "#meter .legend", "In the total: 21Not counted: 3");
      await page.locator("#meter .cell").first().tap();
      await waitForText(page, "#tooltip", /00:00\s–\s00:15 UTC\sIn the total\.\sn2: Published/);
      await saveScreenshot(page, "phone-meter");
      await page.locator("#collectors-card").scrollIntoViewIfNeeded();
      await saveScreenshot(page, "phone-collectors");
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
      await page.tap("#close-meter");
      await page.locator("#meter-card").waitFor({ state: "hidden" });
      await searchName(page, "E0042");
      await waitForText(page, "#search-results", "No name contains “E0042”. No meter has exactly this ID.");
    },
    PHONE,
  );

  testPage(
    "names the scope that a meter needs",
    PILOT_URL.replace(/\/#.*/, "/?meter=a#token=totals-only"),
    async (page) => {
      await waitForText(page, "#meter", "needs a token with the scope “meters”");
      await searchName(page, METER_ID);
      await waitForText(page, "#search-results", "needs a token with the scope “meters”");
      assert.equal(await page.isVisible("#collectors-card"), false);
    },
  );

  testPage("denies no name or meter because a request failed", PILOT_URL, async (page) => {
    await waitForText(page, "#summary", "Net load");
    await failRequests(page, "*");
    await page.fill("#search", "n3");
    await waitForText(page, "#search-results", "n3 neighborhood");
    await searchName(page, METER_ID);
    await waitForText(page, "#search-results", /^The search for a meter failed\. The center is unavailable/);
    await page.unrouteAll();
    await page.keyboard.press("Enter");
    await waitForText(page, "#meter-title", METER_ID);
  });

  testPage("finds a name that was given after the page loaded", CHANGING_URL, async (page) => {
    await waitForText(page, "#summary", "Net load");
    await changeState("rename");
    await searchName(page, "mill");
    await waitForText(page, "#history-title", "neighborhood Mill Lane");
  });

  testPage("says that a failed download is not retried", PILOT_URL, async (page) => {
    await waitForText(page, "#summary", "Net load");
    await failRequests(page, "*format=csv*");
    await page.click("#download");
    await waitForText(
      page,
      "#download-error",
      /^Nothing was downloaded\. The center is unavailable.*download it again\.$/,
    );
    assert.equal(await page.isVisible("#error"), false);
    assert.doesNotMatch((await page.textContent("#download-error")) ?? "", /keeps trying/);
    await page.unrouteAll();
    assert.match(await downloadCSV(page), /^neighborhood,/);
    assert.equal(await page.isVisible("#download-error"), false);
  });

  testPage("adds one history entry for a typed time", PILOT_URL, async (page) => {
    await waitForText(page, "#summary", "Net load");
    const entryCount = await page.evaluate(() => history.length);
    await page.focus("#time");
    await page.keyboard.type("010720270130");
    await waitForText(page, "#interval-label", /Jan 7, 2027, 01:30\s–\s01:45/);
    assert.equal(await page.evaluate(() => history.length), entryCount + 1);
    await page.goBack();
    await waitForText(page, "#interval-label", /05:45\s–\s06:00/);
  });

  testPage("flags the collectors that are late or close, and finds any other", PILOT_URL, async (page) => {
    await waitForText(page, "#collector-legend", "1 late2 close9 on time");
    assert.deepEqual(await page.locator("#collectors tr:first-child td").allTextContents(), [
      "s0 2001:db8:2::/64",
      "496 of 500",
      "4.48 link full",
      "2.23 s",
      "134 s of 120 s",
      "late in 1 of 4",
    ]);
    await waitForText(page, "#collectors tr:nth-child(2)", "107 s of 120 sclose");
    await page.fill("#collector-filter", "S2");
    assert.equal(await page.locator("#collectors tr").count(), 4);
    await page.fill("#collector-filter", "");
    await page.click("#collector-controls button");
    assert.equal(await page.locator("#collectors tr").count(), 12);
  });
});
